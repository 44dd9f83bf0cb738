//! Merges the partitions of a topic into the database's order.
//!
//! A key may have changes in several partitions, so the next record is the earliest of their first ones. A partition with nothing
//! fetched might have an earlier one still. It holds up every record that arrived after it was last found to have no more.

use std::collections::BTreeSet;

use tokio::time::Instant;

use super::batches::KafkaRecord;
use super::partition::PartitionReader;
use super::stamp::{RecordKind, RecordStamp, is_postgres, precedes, sort_key};

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct FirstRecord {
    /// One more than its log, or zero if it has no envelope.
    group: u64,
    order: [u64; 3],
    unix_millis: u64,
    reader: usize,
}

#[derive(Default)]
pub(super) struct TopicMerge {
    firsts: BTreeSet<FirstRecord>,
    /// For those that are changes in PostgreSQL: the log, when Debezium made the record, and the reader.
    sendings: BTreeSet<(u32, u64, usize)>,
    /// Of the readers that have nothing, if there are any, the earliest [`PartitionReader::drained_since`].
    horizon: Option<Option<Instant>>,
}

impl TopicMerge {
    /// Call it for each reader, and again when that has moved.
    pub fn offer(&mut self, index: usize, reader: &PartitionReader) {
        match reader.first() {
            _ if reader.is_at_limit() => {}
            Some((record, RecordStamp { kind, version, .. })) => {
                if is_postgres(version) && !version.is_snapshot {
                    self.sendings.insert((version.log, version.sent_at_micros, index));
                }
                let has_envelope = !matches!(kind, RecordKind::Tombstone | RecordKind::Unreadable);
                self.firsts.insert(FirstRecord {
                    group: if has_envelope { u64::from(version.log) + 1 } else { 0 },
                    order: sort_key(version),
                    unix_millis: record.unix_millis.max(0) as u64,
                    reader: index,
                });
            }
            None => self.horizon = Some(self.horizon.map_or(reader.drained_since, |it| it.min(reader.drained_since))),
        }
    }

    /// The reader has moved out of its turn.
    pub fn withdraw(&mut self, index: usize) {
        self.firsts.retain(|first| first.reader != index);
        self.sendings.retain(|&(.., reader)| reader != index);
    }

    /// Whether a change that is still to come was sent before that of the reader whose turn it is.
    pub fn has_any_sent_before(&self, reader: &PartitionReader) -> bool {
        reader.stamp.is_some_and(|RecordStamp { version, .. }| {
            let mut earlier = self.sendings.range((version.log, 0, 0)..(version.log, version.sent_at_micros, 0));
            !version.is_snapshot && earlier.next().is_some()
        })
    }

    /// Whether a reader that has nothing may yet get a record from before another's first.
    pub fn awaits_fetch(&self, readers: &[PartitionReader]) -> bool {
        self.firsts
            .iter()
            .filter_map(|first| readers[first.reader].first())
            .any(|(record, _)| self.is_past_horizon(record))
    }

    fn is_past_horizon(&self, record: &KafkaRecord) -> bool {
        self.horizon.is_some_and(|horizon| horizon < Some(record.arrival.at))
    }

    /// A half may wait for one that lies behind a snapshot's rows, so those must get past the change that is held up meanwhile. That
    /// happens if the snapshot came in the middle of a transaction, whose rest still sorts before it, or just before a rewind.
    fn snapshot_before(&self, held: &FirstRecord, readers: &[PartitionReader]) -> Option<&FirstRecord> {
        let change = readers[held.reader].stamp?.version;
        self.firsts.range(held..).take_while(|it| it.group == held.group).find(|it| {
            let reader = &readers[it.reader];
            reader.first().is_some_and(|(record, RecordStamp { version: row, .. })| {
                let is_before_rewind = record.offset < reader.taken.put_off.until;
                row.is_snapshot
                    && (is_before_rewind || precedes(row, &change) || row.sent_at_micros < change.sent_at_micros)
            })
        })
    }

    /// Takes out the reader whose turn it is. Between records that have no common order, Kafka's times decide.
    pub fn pop(&mut self, readers: &[PartitionReader], is_held_up: impl Fn(usize) -> bool) -> Option<usize> {
        let first_from = |group| self.firsts.range(FirstRecord { group, ..FirstRecord::default() }..).next();
        let earliest = std::iter::successors(first_from(0), |last| first_from(last.group + 1));
        let unheld =
            earliest.filter_map(|it| if is_held_up(it.reader) { self.snapshot_before(it, readers) } else { Some(it) });
        let next = *unheld.min_by_key(|it| (it.unix_millis, it.group == 0))?;
        let (record, RecordStamp { version, .. }) = readers[next.reader].first()?;
        if self.is_past_horizon(record) {
            return None;
        }
        self.firsts.remove(&next);
        self.sendings.remove(&(version.log, version.sent_at_micros, next.reader));
        Some(next.reader)
    }
}
