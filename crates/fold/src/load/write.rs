//! Writes the base files of one **stretch**: as many of one tablet's rows, consecutive in the input, as a task can sort in
//! memory.
//!
//! It is a fold whose input is parcels instead of chunks. So a load's files overlap in the sort order only as far as its
//! input is out of that order, and compactions treat them as they would a fold's.

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use serde::{Deserialize, Serialize};
use silt_core::catalog::File;
use silt_core::change::{Action, Batch};
use silt_core::row::RowReader;
use silt_core::{Error, KeyHash, Result, Schema};
use silt_host::rpc::{Lane, Request};
use silt_part::{BLOCK_ROWS, VectorBuilder};

use super::shuffle::{ShuffleParcel, least_row_bytes};
use super::tasks::{LoadTask, TableLoader};
use crate::rewrite::{OutputShape, Rewrite, SortedBlock, SortedRun};

const SEGMENTS_AT_ONCE: usize = 16;
/// A stretch that needs this much memory makes a file that compaction leaves alone, even in a tablet of any size.
const AMPLE_STRETCH_BYTES: u64 = 1536 << 20;
/// What sorting and indexing a row takes beyond its values.
const ROW_OVERHEAD_BYTES: u64 = 200;
/// Rows are turned into columns this many at a time, so that they stay in the processor's cache.
const ROWS_AT_ONCE: usize = 512;

#[derive(Serialize, Deserialize)]
pub(crate) struct WriteFiles {
    pub(super) shape: OutputShape,
    pub(super) parcels: Vec<ShuffleParcel>,
}

impl Request for WriteFiles {
    const METHOD: &'static str = "load.write_files";
    const LANE: Lane = Lane::Bulk;
    type Reply = Vec<Arc<File>>;
}

impl LoadTask for WriteFiles {
    fn memory_bytes(&self) -> u64 {
        self.parcels.iter().map(|parcel| memory_for(parcel, &self.shape.schema)).sum()
    }

    fn input_bytes(&self) -> u64 {
        self.parcels.iter().map(|parcel| u64::from(parcel.size.plain_bytes)).sum()
    }
}

/// A parcel's values are held as rows or as columns, and then again in the file and in the blocks on their way to it.
fn memory_for(parcel: &ShuffleParcel, schema: &Schema) -> u64 {
    let rows = u64::from(parcel.size.rows);
    (3 * u64::from(parcel.size.plain_bytes)).max(2 * rows * least_row_bytes(schema)) + ROW_OVERHEAD_BYTES * rows
}

/// Small files would all be written again, so large stretches come before a task for each core. But a node can always run two.
pub(super) fn max_stretch_bytes(node_memory_bytes: u64) -> u64 {
    AMPLE_STRETCH_BYTES.min(node_memory_bytes / 2)
}

/// Divides a tablet's parcels into stretches of about equal size, which each need at most `max_memory_bytes` or so.
pub(super) fn stretches(
    parcels: Vec<ShuffleParcel>,
    schema: &Schema,
    max_memory_bytes: u64,
) -> Vec<Vec<ShuffleParcel>> {
    let total_bytes: u64 = parcels.iter().map(|parcel| memory_for(parcel, schema)).sum();
    let count = total_bytes.div_ceil(max_memory_bytes.max(1));
    let mut before_bytes = 0;
    let numbered = parcels.into_iter().chunk_by(|parcel| {
        let stretch = u128::from(before_bytes) * u128::from(count) / u128::from(total_bytes);
        before_bytes += memory_for(parcel, schema);
        stretch
    });
    numbered.into_iter().map(|(_, parcels)| parcels.collect()).collect()
}

pub(super) async fn write_files(loader: TableLoader, task: WriteFiles) -> Result<Vec<Arc<File>>> {
    let _memory = loader.reserve(task.memory_bytes()).await?;
    let input_bytes = task.input_bytes();
    let cores = &loader.context.host.cores;
    let batches: Vec<_> = loader.read_parcels(task.parcels, SEGMENTS_AT_ONCE).try_collect().await?;
    let (winners, batches) = cores.background(move || (winners(&batches), batches)).await;
    let winners = winners?;
    let rows: usize = winners.iter().map(Vec::len).sum();

    let sorts = batches.into_iter().zip(winners).map(|(batch, starts)| {
        let schema = task.shape.schema.clone();
        cores.background(move || -> Result<Vec<_>> {
            starts.chunks(BLOCK_ROWS as usize).map(|starts| sorted_block(&schema, &batch, starts)).collect()
        })
    });
    let blocks: Vec<_> = stream::iter(sorts.collect_vec()).buffered(cores.background_threads()).try_concat().await?;
    let runs = blocks.into_iter().map(|block| SortedRun::of([block])).collect();
    loader.rewrite(task.shape, runs, input_bytes, rows as u64).await
}

impl TableLoader {
    /// Merges runs into files, and checks that all their `rows` came out. They are at most `input_bytes` in a file.
    pub(super) async fn rewrite(
        &self,
        shape: OutputShape,
        runs: Vec<SortedRun>,
        input_bytes: u64,
        rows: u64,
    ) -> Result<Vec<Arc<File>>> {
        let crate::Context { host, log, store, settings, .. } = &self.context;
        let (epoch, file_bytes) = (log.latest().catalog.epoch, input_bytes.min(settings.max_file_bytes));
        let mut rewrite = Rewrite::new(shape, epoch, file_bytes, host, store.clone(), settings.clone());
        rewrite.merge(runs).await?;
        let files = rewrite.finish().await?;
        let rows_out: u64 = files.iter().map(|file| u64::from(file.rows)).sum();
        if rows_out != rows {
            return Err(Error::internal(format!("a task of a load read {rows} rows, and wrote {rows_out}")));
        }
        Ok(files)
    }
}

/// Keeps one change for each key: the one with the highest version, and of those the last. Returns where the changes that
/// it keeps start in each batch, in order.
fn winners(batches: &[Batch]) -> Result<Vec<Vec<u32>>> {
    let mut starts: Vec<Vec<u32>> = batches.iter().map(Batch::starts).try_collect()?;
    let places = batches
        .iter()
        .zip(0_u32..)
        .flat_map(|(batch, number)| batch.hashes.iter().zip(0_u32..).map(move |(hash, row)| (hash, number, row)));
    let mut places: Vec<(KeyHash, u32, u32)> = places.collect();
    places.sort_unstable();

    const LOST: u32 = u32::MAX;
    let mut rivals = Vec::new();
    for same_hash in places.chunk_by(|a, b| a.0 == b.0).filter(|same_hash| same_hash.len() > 1) {
        rivals.clear();
        for &(_, batch, row) in same_hash {
            let (batch, row) = (batch as usize, row as usize);
            let change = batches[batch].change_at(starts[batch][row])?;
            rivals.push((change.key, change.version, batch, row));
        }
        rivals.sort_unstable();
        for (&(key, _, batch, row), &(next_key, ..)) in rivals.iter().tuple_windows() {
            if key == next_key {
                starts[batch][row] = LOST;
            }
        }
    }
    starts.iter_mut().for_each(|starts| starts.retain(|&start| start != LOST));
    Ok(starts)
}

/// Turns the rows that start at these places into columns, and sorts them.
fn sorted_block(schema: &Schema, batch: &Batch, starts: &[u32]) -> Result<SortedBlock> {
    let mut columns = schema.columns.iter().map(|column| VectorBuilder::new(column.ty.class())).collect_vec();
    let mut rows = Vec::with_capacity(ROWS_AT_ONCE);
    for starts in starts.chunks(ROWS_AT_ONCE) {
        rows.clear();
        for &start in starts {
            let Action::Upsert { row } = batch.change_at(start)?.action else {
                return Err(Error::internal("a bulk load has only upserts"));
            };
            rows.push(RowReader::new(row, schema.columns.len())?);
        }
        for (index, column) in columns.iter_mut().enumerate() {
            column.push_from(&mut rows, index)?;
        }
    }
    let vectors = columns.iter().map(VectorBuilder::finish).collect();
    Ok(SortedBlock::new(schema, vectors, (0..starts.len() as u32).collect()))
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::prelude::*;
    use silt_core::change::{BatchBuilder, Change};
    use silt_core::{ColumnType, Datum, Extent, FileId, JobId, ObjectName, SchemaVersion, TableId};

    use super::*;
    use crate::FoldSettings;
    use crate::load::shuffle::ParcelSize;
    use crate::plan::compaction::Candidate;

    #[test]
    fn a_node_of_eight_gibibytes_writes_files_of_narrow_rows_that_stay_when_a_seventh_of_them_are_dead() {
        let names = Vec::from_iter((0..19).map(|column| format!("c{column}")));
        let schema = Schema::new(&Vec::from_iter(names.iter().map(|name| (&**name, ColumnType::BigInt))), 1);
        let extent = Extent { object: ObjectName::cluster(), bytes: 0..1 };
        let parcel = ShuffleParcel { extent, size: ParcelSize { stored_bytes: 1, plain_bytes: 750_000, rows: 10_000 } };
        let stretches = stretches(vec![parcel; 1600], &schema, max_stretch_bytes(2976 << 20));
        let settings = FoldSettings::default();
        for keys in stretches.iter().map(|parcels| 10_000 * parcels.len() as u64) {
            let file = Candidate {
                id: FileId { job: JobId(1), serial: 0 },
                size_bytes: 28 * keys,
                block_bytes: 1,
                keys,
                markers: 0,
                dead_fraction: 1.0 / 7.0,
                min: Datum::Null,
                max: Datum::Null,
            };
            assert!(keys <= settings.max_file_keys && !file.is_small(settings.max_file_bytes, &settings), "{keys}");
        }
    }

    proptest! {
        #[test]
        fn the_highest_version_wins_and_then_the_last(
            input in prop::collection::vec(prop::collection::vec((0_u8..8, -1_i64..2), 0..12), 0..4),
        ) {
            let mut expected = BTreeMap::new();
            let mut number = 0_u8;
            let batches = Vec::from_iter(input.iter().map(|changes| {
                let mut batch = BatchBuilder::default();
                for &(key, version) in changes {
                    number += 1;
                    batch.push(Change { key: &[key], version: Some(version), action: Action::Upsert { row: &[number] } });
                    let best = expected.entry(key).or_insert((version, number));
                    *best = (version, number).max(*best);
                }
                batch.finish(TableId(1), SchemaVersion::ZERO)
            }));
            let kept = batches.iter().zip(winners(&batches).unwrap()).flat_map(|(batch, starts)| {
                starts.into_iter().map(|start| batch.change_at(start).unwrap())
            });
            let kept = kept.map(|change| {
                let Action::Upsert { row } = change.action else { unreachable!() };
                (change.key[0], (change.version.unwrap(), row[0]))
            });
            prop_assert_eq!(kept.sorted().collect_vec(), expected.into_iter().collect_vec());
        }
    }
}
