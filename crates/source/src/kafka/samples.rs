//! Reads a few of a topic's records, apart from following it.

use std::ops::{ControlFlow, Range};

use silt_core::catalog::OriginTable;
use silt_core::{Result, UnixMillis};

use super::batches::KafkaRecord;
use super::cluster::{EARLIEST, KafkaCluster};
use super::fetches::{BrokerFetches, FetchTerms};
use super::partition::PartitionReader;
use super::position::PartitionPosition;

pub(super) struct RecordRange {
    pub partition: i32,
    pub offsets: Range<i64>,
    /// That of its first record, if the broker is to check that it has not lost it. Otherwise -1.
    pub leader_epoch: i32,
}

impl RecordRange {
    pub fn new(partition: i32, offsets: Range<i64>) -> Self {
        Self { partition, offsets, leader_epoch: -1 }
    }
}

/// Visits the records that Kafka still has. Each comes with the place of its range.
pub(super) async fn visit(
    cluster: &mut KafkaCluster,
    table: &OriginTable,
    ranges: Vec<RecordRange>,
    mut visitor: impl FnMut(usize, &KafkaRecord) -> ControlFlow<()>,
) -> Result<()> {
    let earliest = cluster.offsets_at(&table.topic.name, EARLIEST).await?;
    let mut readers = Vec::from_iter(ranges.into_iter().map(|RecordRange { partition, offsets, leader_epoch }| {
        let start = match earliest[&partition] {
            first if first < offsets.start => {
                PartitionPosition { leader_epoch, ..PartitionPosition::at(offsets.start) }
            }
            first => PartitionPosition::at(first),
        };
        let mut reader = PartitionReader::new(table, 0, partition, start);
        reader.limit = offsets.end;
        reader
    }));
    let mut fetches = BrokerFetches::default();
    let has_more = |reader: &PartitionReader| reader.drained_at.is_none() && !reader.is_at_limit();
    while readers.iter().any(has_more) {
        let terms = FetchTerms { now: UnixMillis(0), max_bytes: 1 << 20, max_wait_ms: 0 };
        fetches.start(cluster, &readers, |index| has_more(&readers[index]), terms).await?;
        fetches.receive(cluster, &mut readers).await?;
        for (place, reader) in readers.iter_mut().enumerate() {
            let end = reader.limit;
            while let Some(record) = reader.peek(0)?.filter(|record| record.offset < end) {
                if visitor(place, record).is_break() {
                    return Ok(());
                }
                reader.advance();
            }
        }
    }
    Ok(())
}

/// The last so many offsets that each reader has passed.
pub(super) fn tails(readers: &[PartitionReader], offsets: i64) -> Vec<RecordRange> {
    readers.iter().map(|it| RecordRange::new(it.number, it.taken.next_offset - offsets..it.taken.next_offset)).collect()
}
