//! How fast a table changes, how its values are spread, and how many cells a rollup of it would have.

use std::collections::BTreeMap;
use std::sync::Arc;

use datafusion::common::hash_utils::{RandomState, create_hashes};
use futures::TryStreamExt;
use itertools::Itertools;
use silt_core::{Column, Error, PartId, Result, TabletId};
use silt_rollup::RollupDefinition;
use silt_scan::leaf::{ScanExec, ScanSpec, SiltTable};
use silt_sql::error::from_datafusion;
use silt_sql::functions::bins::digits_of;
use tokio::time::Instant;

const SAMPLE_ROWS: u64 = 1 << 18;
/// A column is divided into this many equal shares. More would make more cells, and fewer would leave more rows in a cut bin.
const SHARES: usize = 32;
const SAMPLED_BLOCKS: usize = 8;
/// One value in this many is taken from those.
const SAMPLING_STEP: usize = 17;
const BATCH_ROWS: usize = 4096;

/// The rows and tombstones of each of a table's parts, at one moment.
pub(crate) struct PartCounts {
    counts: BTreeMap<(TabletId, PartId), u64>,
    taken: Instant,
}

impl PartCounts {
    pub fn of(parts: &ScanSpec) -> Self {
        let parts = parts.slices.iter().map(|slice| &slice.part);
        let counts = parts.map(|part| ((part.tablet, part.id), u64::from(part.rows) + u64::from(part.dead)));
        Self { counts: counts.collect(), taken: Instant::now() }
    }

    /// About how many rows have been born or have died since `earlier`. A new file has only rows that were moved.
    pub fn changes_since(&self, earlier: &Self) -> u64 {
        let changes = self.counts.iter().map(|(part, &count)| match (earlier.counts.get(part), part.1) {
            (Some(&before), _) => count.saturating_sub(before),
            (None, PartId::Chunk(_)) => count,
            (None, PartId::File(_)) => 0,
        });
        changes.sum()
    }

    /// The same, for each second.
    pub fn change_rate(&self, earlier: &Self) -> f64 {
        self.changes_since(earlier) as f64 / (self.taken - earlier.taken).as_secs_f64().max(1e-3)
    }
}

/// The distinct digits that divide a column of numbers into equal shares, by a few blocks from all over the biggest parts.
pub(crate) async fn quantiles(table: &SiltTable, parts: &ScanSpec, column: &Column) -> Result<Vec<i64>> {
    let biggest = parts.slices.iter().enumerate().k_largest_by_key(SAMPLED_BLOCKS, |(_, slice)| slice.live_rows());
    let biggest = biggest.sorted_by_key(|&(at, _)| at).map(|(_, slice)| slice.clone()).collect();
    let spec = ScanSpec { columns: vec![column.clone()], ..parts.of(biggest) };
    let scan = ScanExec::new(table.reader().clone(), Arc::new(spec), None);
    let blocks = scan.plan_blocks().await?.concat();
    let step = blocks.len().div_ceil(SAMPLED_BLOCKS).max(1);
    let (mut batches, mut values) =
        (scan.read_batches(blocks.into_iter().step_by(step).collect(), BATCH_ROWS), Vec::new());
    while let Some(batch) = batches.try_next().await? {
        values.extend(digits_of(batch.column(0))?.iter().flatten().step_by(SAMPLING_STEP));
    }
    values.sort_unstable();
    Ok((1..SHARES).filter_map(|share| values.get(share * values.len() / SHARES).copied()).dedup().collect())
}

/// Estimates a rollup's cells for each row of the table, from the first rows of the biggest of these parts. `time` is its key of
/// buckets, if it has one.
pub(crate) async fn cells_per_row(
    table: &SiltTable,
    parts: &ScanSpec,
    definition: &Arc<RollupDefinition>,
    time: Option<usize>,
    rows_per_bucket: f64,
) -> Result<f64> {
    let biggest =
        parts.slices.iter().max_by_key(|slice| slice.live_rows()).ok_or_else(|| Error::retry("it is empty"))?;
    let spec = ScanSpec { columns: definition.columns_read().to_vec(), ..parts.of(vec![biggest.clone()]) };
    let scan = ScanExec::new(table.reader().clone(), Arc::new(spec), None);
    let (mut blocks, mut sampled) = (Vec::new(), 0);
    for block in scan.plan_blocks().await?.concat() {
        if sampled < SAMPLE_ROWS {
            sampled += u64::from(block.live_rows);
            blocks.push(block);
        }
    }

    let (mut cells, mut times) = (Vec::new(), Vec::new());
    let mut batches = definition.inputs(scan.read_batches(blocks, BATCH_ROWS)).map_err(from_datafusion)?;
    while let Some(batch) = batches.try_next().await.map_err(from_datafusion)? {
        for (keys, all) in
            [(0..definition.shape().keys.len(), &mut cells), (time.map_or(0..0, |at| at..at + 1), &mut times)]
        {
            let mut hashes = vec![0; batch.num_rows()];
            create_hashes(&batch.columns()[keys], &RandomState::default(), &mut hashes).map_err(from_datafusion)?;
            all.extend(hashes);
        }
        tokio::task::yield_now().await;
    }
    let distinct = |hashes: &mut dyn Iterator<Item = &u64>| hashes.sorted_unstable().dedup().count().max(1) as f64;
    // The parity of a row's number's bits picks half of them, and follows no cycle of their values.
    let in_half = distinct(&mut cells.iter().enumerate().filter(|(row, _)| row.count_ones() % 2 == 0).map(|it| it.1));
    let (in_sample, sampled_buckets) = (distinct(&mut cells.iter()), distinct(&mut times.iter().dedup()));
    let sampled = sampled.max(1) as f64;
    let fuller = (rows_per_bucket / (sampled / sampled_buckets)).max(1.0);
    Ok(in_sample * growth((in_sample / in_half).log2().clamp(0.0, 1.0), fuller) / (sampled * fuller))
}

/// How many times more values there are in `times` as many rows, if doubling the sample has multiplied them by two to the power `exponent`.
/// That power is taken to fall with each further doubling, and the faster the lower it is, as it does when values run out.
fn growth(mut exponent: f64, mut times: f64) -> f64 {
    let mut growth = 1.0;
    while times > 1.0 {
        exponent = exponent.powf(1.25);
        growth *= times.min(2.0).powf(exponent);
        times /= 2.0;
    }
    growth
}
