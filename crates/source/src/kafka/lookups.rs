//! Looks up in the topic what a table has taken for keys that it no longer [remembers](super::repeats).
//!
//! The topic is itself the record of every key's latest change. It has no index, so one look-up serves all the keys that are about to
//! come with old changes. It reads each partition backwards, until the records are from before the earliest of those.

use std::cmp::Ordering;
use std::collections::HashMap;
use std::ops::ControlFlow;

use silt_core::Result;
use silt_core::catalog::{ChangeVersion, OriginTable};

use super::batches::KafkaRecord;
use super::cluster::{EARLIEST, KafkaCluster};
use super::envelope::TopicReader;
use super::partition::PartitionReader;
use super::repeats::{LookedUpKeys, TakenChanges};
use super::samples::{self, RecordRange};
use super::stamp::{RecordKind, RecordStamp, compare_at_best, precedes};
use crate::run::is_lasting;

/// In all of a topic's partitions together.
const OFFSETS_AHEAD: usize = 100_000;
/// Each step back is twice as long as the one before.
const FIRST_STEP_OFFSETS: i64 = 256;

/// How far back one partition has been read.
struct BackwardReading<'a> {
    reader: &'a PartitionReader,
    mark: ChangeVersion,
    offset: i64,
    /// Before that, an early change may be a repeat, with later ones in front of it.
    has_met_mark: bool,
    /// The first record of the last step.
    first: Option<ChangeVersion>,
    records: i64,
}

fn is_change_in(log: u32, stamp: &RecordStamp) -> bool {
    matches!(stamp.kind, RecordKind::Upsert | RecordKind::Delete)
        && !stamp.version.is_snapshot
        && stamp.version.log == log
}

/// A fingerprint is looked up as if it were another key.
fn names(stamp: &RecordStamp) -> impl Iterator<Item = u64> {
    stamp.key.into_iter().chain(stamp.fingerprint)
}

/// Looks up the key of `next`, and those of the other old changes of its log that the topic's `readers` are coming to.
pub(super) async fn find_keys(
    cluster: &mut KafkaCluster,
    table: &OriginTable,
    records: &mut TopicReader,
    readers: &[PartitionReader],
    taken: &TakenChanges,
    next: &RecordStamp,
) -> Result<LookedUpKeys> {
    let log = next.version.log;
    let mut latest = HashMap::from_iter(names(next).map(|name| (name, None)));
    let mut since = next.version;
    let want = |_, record: &KafkaRecord| {
        let stamp = records.stamp(record);
        if is_change_in(log, &stamp) && !taken.is_later_in_time(&stamp.version) {
            latest.extend(names(&stamp).map(|name| (name, None)));
            if precedes(&stamp.version, &since) {
                since = stamp.version;
            }
        }
        ControlFlow::Continue(())
    };
    let share = OFFSETS_AHEAD.div_ceil(readers.len()) as i64;
    let ahead =
        readers.iter().map(|it| RecordRange::new(it.number, it.taken.next_offset..it.taken.next_offset + share));
    match samples::visit(cluster, table, ahead.collect(), want).await {
        // A batch that cannot be read stops the source only when its own turn comes.
        Err(error) if is_lasting(&error) => {}
        outcome => outcome?,
    }

    let mut is_whole = true;
    let mut readings = Vec::from_iter(readers.iter().filter_map(|reader| {
        let mark = *taken.mark(reader.number, log).filter(|mark| !precedes(mark, &since))?;
        Some(BackwardReading {
            reader,
            mark,
            offset: reader.taken.next_offset,
            has_met_mark: false,
            first: None,
            records: 0,
        })
    }));
    let mut step = FIRST_STEP_OFFSETS;
    while !readings.is_empty() {
        let ranges =
            readings.iter().map(|it| RecordRange::new(it.reader.number, it.offset - step..it.offset)).collect();
        let see = |at: usize, record: &KafkaRecord| {
            let (reading, stamp) = (&mut readings[at], records.stamp(record));
            reading.records += 1;
            if stamp.version.log != 0 {
                reading.first.get_or_insert(stamp.version);
            }
            if is_change_in(log, &stamp) {
                reading.has_met_mark |= !precedes(&stamp.version, &reading.mark);
                let was_taken = !precedes(&reading.mark, &stamp.version)
                    && !reading.reader.passes_over(record.offset, &stamp, true);
                for name in names(&stamp).filter(|_| was_taken) {
                    if let Some(last) = latest.get_mut(&name)
                        && last.is_none_or(|last| precedes(&last, &stamp.version))
                    {
                        *last = Some(stamp.version);
                    }
                }
            }
            ControlFlow::Continue(())
        };
        samples::visit(cluster, table, ranges, see).await?;
        let earliest = cluster.offsets_at(&table.topic.name, EARLIEST).await?;
        // An earlier crash may have left later changes further back, but none was sent before it was made.
        let is_too_early = |first: ChangeVersion| {
            compare_at_best(&first, &since) == Ordering::Less && first.sent_at_micros < since.changed_at_micros
        };
        readings.retain_mut(|reading| {
            // Compaction has removed none of them if every offset has a record.
            let offsets = step.min(reading.offset - earliest[&reading.reader.number]);
            is_whole &= std::mem::take(&mut reading.records) == offsets || !reading.reader.may_lack_records;
            reading.offset -= step;
            !(reading.first.take().is_some_and(is_too_early) && reading.has_met_mark)
        });
        for exhausted in readings.extract_if(.., |it| it.offset <= earliest[&it.reader.number]) {
            is_whole &= earliest[&exhausted.reader.number] == 0;
        }
        step *= 2;
    }
    Ok(LookedUpKeys { since, latest, is_whole })
}
