//! Brings together the two records that stand for a change of key in PostgreSQL.
//!
//! ```text
//! partition 0    update 1 ── delete 1 ── tombstone 1 ── create 1
//! partition 2    delete 2 ── create 2, whose large values are left out
//! ```
//!
//! The new row needs the old one's large values as they were just then. So a partition that comes to one half waits there until the other
//! half is next in its own, and the two are then written as one change. Debezium sends all its records in one order, so the earliest
//! pair can always meet. A half that has lost the other, by a crash or by compaction, is at last written alone.

use std::collections::BTreeMap;

use silt_core::UnixMillis;

use super::batches::KeyChangeHalf;
use super::partition::PartitionReader;

/// How much later than one half the other may reach Kafka.
const PATIENCE_MILLIS: u64 = 30_000;
/// In one partition, a tombstone lies between the two.
pub(super) const PAIR_RECORDS: usize = 3;

#[derive(Clone, Copy)]
pub(super) struct WaitingHalf {
    pub half: KeyChangeHalf,
    /// Both halves have the same.
    pub lsn: u64,
    pub sent_at: UnixMillis,
}

/// By the indexes of the readers that wait.
#[derive(Default)]
pub(super) struct WaitingHalves(pub BTreeMap<usize, WaitingHalf>);

impl WaitingHalves {
    /// The reader that waits with the other half, which it then does no longer.
    pub fn take_partner(&mut self, readers: &[PartitionReader], place: usize, own: WaitingHalf) -> Option<usize> {
        let is_partner = |index: usize, other: &WaitingHalf| {
            readers[index].place == place && other.lsn == own.lsn && other.half != own.half
        };
        let partner = *self.0.iter().find(|(index, other)| is_partner(**index, other))?.0;
        self.0.remove(&partner);
        Some(partner)
    }

    /// A reader that need wait no longer, because every partition of its topic is waiting too, or has got well past its half.
    pub fn take_forsaken(&mut self, readers: &[PartitionReader]) -> Option<usize> {
        let is_forsaken = |&(&own, half): &(&usize, &WaitingHalf)| {
            let deadline = Some(UnixMillis(half.sent_at.0 + PATIENCE_MILLIS));
            let mut of_topic = readers.iter().enumerate().filter(|(_, reader)| reader.place == readers[own].place);
            of_topic.all(|(index, reader)| match self.0.get(&index) {
                Some(waiting) if waiting.half == KeyChangeHalf::Create => true,
                Some(_) => reader.records_seen() >= PAIR_RECORDS || reader.drained_at > deadline,
                None => reader.is_at_limit() || reader.current_at > deadline,
            })
        };
        let forsaken = *self.0.iter().filter(is_forsaken).min_by_key(|(_, half)| (half.sent_at, half.lsn))?.0;
        self.0.remove(&forsaken);
        Some(forsaken)
    }
}
