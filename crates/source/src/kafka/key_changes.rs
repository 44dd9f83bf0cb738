//! Brings together the two records that stand for a change of key in PostgreSQL.
//!
//! ```text
//! partition 0    update 1 ── delete 1 ── tombstone 1 ── create 1
//! partition 2    delete 2 ── create 2, whose large values are left out
//! ```
//!
//! The new row needs the old one's large values as they were just then. So a partition that comes to one half waits there until the other
//! half is next in its own, and the two are then written as one change. Debezium sends all its records in one order, so the earliest
//! pair can meet, if need be by a [rewind](super::rewinds). A half that has lost the other, as by compaction, is at last written alone.

use std::cmp::Ordering;
use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use silt_core::UnixMillis;
use tokio::time::Instant;

use super::batches::KeyChangeHalf;
use super::partition::PartitionReader;
use super::stamp::{RecordStamp, compare, precedes, sort_key};

/// How much later than one half the other may reach Kafka. If a crash has lost it, it comes once Connect is back.
const PATIENCE_MILLIS: u64 = 600_000;
/// The same where the other half may well be gone for good.
const SHORT_PATIENCE_MILLIS: u64 = 30_000;
/// In one partition, a tombstone lies between the two.
pub(super) const PAIR_RECORDS: usize = 3;

#[derive(Clone, Copy)]
pub(super) struct WaitingHalf {
    pub half: KeyChangeHalf,
    /// Both halves have the same LSN.
    pub stamp: RecordStamp,
    pub sent_at: UnixMillis,
    pub since: Instant,
}

impl WaitingHalf {
    fn order(&self) -> impl Ord + use<> {
        (sort_key(&self.stamp.version), self.sent_at, self.stamp.lsn)
    }
}

/// By the indexes of the readers that wait. Those of one topic are a range.
#[derive(Default)]
pub(super) struct WaitingHalves(pub BTreeMap<usize, WaitingHalf>);

impl WaitingHalves {
    /// The reader that waits with the other half, which it then does no longer.
    pub fn take_partner(&mut self, topic: Range<usize>, own: WaitingHalf) -> Option<usize> {
        let is_partner = |other: &WaitingHalf| other.stamp.lsn == own.stamp.lsn && other.half != own.half;
        let partner = *self.0.range(topic).find(|(_, other)| is_partner(other))?.0;
        self.0.remove(&partner);
        Some(partner)
    }

    /// Whether the reader's next change comes after one that waits.
    pub fn hold_up(&self, topic: Range<usize>, reader: &PartitionReader) -> bool {
        reader.first().is_some_and(|(_, RecordStamp { version, .. })| {
            !version.is_snapshot && self.0.range(topic).any(|(_, half)| precedes(&half.stamp.version, version))
        })
    }

    /// The reader with the earliest half, if that has waited for so long.
    pub fn earliest_if_older(&self, topic: Range<usize>, age: Duration) -> Option<usize> {
        let (&index, half) = self.0.range(topic).min_by_key(|(_, half)| half.order())?;
        (half.since.elapsed() >= age).then_some(index)
    }

    /// A reader that need wait no longer, because every partition of its topic is waiting too, or has got past its half.
    pub fn forsaken(&self, topic: Range<usize>, readers: &[PartitionReader]) -> Option<usize> {
        let is_forsaken = |(_, half): &(&usize, &WaitingHalf)| {
            let version = &half.stamp.version;
            let is_sure_to_come = version.log != 0 && !readers[topic.clone()].iter().any(|it| it.may_lack_records);
            let patience = if is_sure_to_come { PATIENCE_MILLIS } else { SHORT_PATIENCE_MILLIS };
            let deadline = Some(UnixMillis(half.sent_at.0 + patience));
            topic.clone().zip(&readers[topic.clone()]).all(|(index, reader)| {
                match (self.0.get(&index), reader.first()) {
                    (Some(waiting), _) if waiting.half == KeyChangeHalf::Create => true,
                    (Some(_), _) => reader.records_seen() >= PAIR_RECORDS || reader.drained_at > deadline,
                    _ if reader.is_at_limit() => true,
                    (None, Some((_, next))) if let Some(order) = compare(version, &next.version) => {
                        order == Ordering::Less && !next.version.is_snapshot
                    }
                    (None, None) if version.log != 0 => reader.drained_at > deadline,
                    _ => reader.current_at > deadline,
                }
            })
        };
        self.0.range(topic.clone()).filter(is_forsaken).min_by_key(|(_, half)| half.order()).map(|(&index, _)| index)
    }
}
