//! Looks ahead in a topic's partitions for the places where Connect has gone back, and sent PostgreSQL's changes again.
//!
//! The merge sees only each partition's first record. If a crash has lost a change and its key has then moved, the change lies behind
//! later ones, which may need its large values, or may wait for it as their other half:
//!
//! ```text
//! partition 0    1  4  6 │ 3  4  7      3 was lost from partition 1
//! partition 1    2       │ 5  6  8
//! ```
//!
//! The *rewind* to 3 proves that every later change comes again. So 4 and 6 can be *put off*: passed now, and taken when they return.

use std::cmp::Ordering;
use std::collections::BTreeMap;
use std::ops::ControlFlow;

use silt_core::catalog::{ChangeVersion, OriginTable};
use silt_core::{Result, UnixMillis};
use tokio::time::Instant;

use super::batches::{KafkaRecord, KeyChangeHalf};
use super::cluster::KafkaCluster;
use super::envelope::TopicReader;
use super::partition::{FetchTime, PartitionReader};
use super::samples::{self, RecordRange};
use super::stamp::{compare, is_postgres};
use crate::run::is_lasting;

/// A search goes so far ahead of each reader, and serves until that has come half of the way.
const SEARCHED_OFFSETS: i64 = 200_000;

#[derive(Clone, Copy)]
struct SeenChange {
    version: ChangeVersion,
    half: Option<KeyChangeHalf>,
    /// Of this change and those before it.
    latest_micros: u64,
}

#[derive(Default)]
struct SearchedPartition {
    next_offset: i64,
    limit: i64,
    /// By log.
    last: BTreeMap<u32, SeenChange>,
    /// By offset.
    rewinds: BTreeMap<i64, ChangeVersion>,
    /// By offset, the first change after each run of a snapshot's rows.
    behind_rows: BTreeMap<i64, ChangeVersion>,
    is_amid_rows: bool,
}

impl SearchedPartition {
    fn see(&mut self, &KafkaRecord { offset, half, .. }: &KafkaRecord, version: ChangeVersion) {
        self.next_offset = offset + 1;
        if !is_postgres(&version) {
            return;
        }
        let follows_rows = std::mem::replace(&mut self.is_amid_rows, version.is_snapshot);
        if version.is_snapshot {
            return;
        }
        if follows_rows {
            self.behind_rows.insert(offset, version);
        }
        let mut latest_micros = version.changed_at_micros;
        if let Some(last) = self.last.get(&version.log) {
            let goes_back = match compare(&version, &last.version) {
                Some(Ordering::Equal) => half.is_some() && half <= last.half,
                order => order == Some(Ordering::Less),
            };
            // An early position with a new time is from a database that has gone back, and nothing comes again.
            if goes_back && latest_micros <= last.latest_micros {
                self.rewinds.insert(offset, version);
            }
            latest_micros = latest_micros.max(last.latest_micros);
        }
        self.last.insert(version.log, SeenChange { version, half, latest_micros });
    }
}

/// Its methods take the readers of one topic.
#[derive(Default)]
pub(super) struct TopicRewinds {
    partitions: Vec<SearchedPartition>,
    searched_at: Option<FetchTime>,
}

impl TopicRewinds {
    /// When the last search began, if that still reaches far enough.
    pub fn searched_at(&self, readers: &[PartitionReader]) -> Option<FetchTime> {
        let mut both = self.partitions.iter().zip(readers);
        self.searched_at.filter(|_| both.all(|(it, reader)| it.limit - reader.taken.next_offset > SEARCHED_OFFSETS / 2))
    }

    /// It reads no record that an earlier search has read.
    pub async fn search(
        &mut self,
        cluster: &mut KafkaCluster,
        table: &OriginTable,
        records: &mut TopicReader,
        readers: &[PartitionReader],
        now: UnixMillis,
    ) -> Result<()> {
        self.searched_at = Some(FetchTime { unix_millis: now, instant: Instant::now() });
        self.partitions.resize_with(readers.len(), SearchedPartition::default);
        let mut ranges = Vec::new();
        for (partition, reader) in self.partitions.iter_mut().zip(readers) {
            let first = reader.taken.next_offset;
            partition.rewinds = partition.rewinds.split_off(&first);
            partition.behind_rows = partition.behind_rows.split_off(&first);
            partition.limit = first.saturating_add(SEARCHED_OFFSETS);
            ranges.push(RecordRange::new(reader.number, first.max(partition.next_offset)..partition.limit));
        }
        let see = |at: usize, record: &KafkaRecord| {
            self.partitions[at].see(record, records.stamp(record).version);
            ControlFlow::Continue(())
        };
        match samples::visit(cluster, table, ranges, see).await {
            // A batch that cannot be read stops the source only when its own turn comes.
            Err(error) if is_lasting(&error) => Ok(()),
            outcome => outcome,
        }
    }

    /// Puts off the changes that stand before a rewind to that of reader `own`, or to an earlier one. Returns whether there were any.
    /// Only a reader whose first change was sent before that time moves, and `own` only if no other does: it holds up later changes.
    pub fn uncover(&self, readers: &mut [PartitionReader], own: usize, sent_before_micros: u64) -> bool {
        let Some(wanted) = readers[own].stamp.map(|stamp| stamp.version) else { return false };
        let mut put_off = |at: usize| {
            let (first, stamp) =
                readers[at].first().filter(|(_, stamp)| stamp.version.sent_at_micros < sent_before_micros)?;
            compare(&stamp.version, &wanted).filter(|order| order.is_ge())?;
            let SearchedPartition { rewinds, behind_rows, .. } = &self.partitions[at];
            // A quiet partition has no change that would show its rewind. Only rows stand before this one, so nothing need come again.
            let next_change = behind_rows.range(first.offset + 1..).next().filter(|_| stamp.version.is_snapshot);
            let mut ahead =
                rewinds.range(first.offset + 1..).chain(next_change.filter(|_| sent_before_micros == u64::MAX));
            let (&end, _) = ahead.find(|(_, version)| compare(version, &wanted).is_some_and(Ordering::is_le))?;
            // A snapshot's row may not come again, so it stays first until it is taken.
            if stamp.version.is_snapshot && end <= readers[at].taken.put_off.until {
                return None;
            }
            let offsets = first.offset..end;
            readers[at].put_off(wanted.log, offsets);
            Some(())
        };
        let others = (0..self.partitions.len()).filter(|&at| at != own);
        others.filter_map(&mut put_off).count() > 0 || put_off(own).is_some()
    }
}
