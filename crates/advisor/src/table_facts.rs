//! How fast a table changes, and how many cells a rollup of it would have.

use std::collections::BTreeMap;
use std::sync::Arc;

use datafusion::common::hash_utils::{RandomState, create_hashes};
use futures::TryStreamExt;
use itertools::Itertools;
use silt_core::{Error, PartId, Result, TabletId};
use silt_rollup::RollupDefinition;
use silt_scan::leaf::{ScanExec, ScanSpec, SiltTable};
use silt_sql::error::from_datafusion;
use tokio::time::Instant;

const SAMPLE_ROWS: u64 = 1 << 18;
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

    /// About how many rows a second have been born or have died since `earlier`. A new file has only rows that were moved.
    pub fn change_rate(&self, earlier: &Self) -> f64 {
        let changes = self.counts.iter().map(|(part, &count)| match (earlier.counts.get(part), part.1) {
            (Some(&before), _) => count.saturating_sub(before),
            (None, PartId::Chunk(_)) => count,
            (None, PartId::File(_)) => 0,
        });
        changes.sum::<u64>() as f64 / (self.taken - earlier.taken).as_secs_f64().max(1e-3)
    }
}

/// Estimates a rollup's cells from the first rows of the table's biggest part. `time` is its key of buckets, if it has one, and
/// `buckets` how many the whole table has.
pub(crate) async fn expected_cells(
    table: &SiltTable,
    definition: &Arc<RollupDefinition>,
    time: Option<usize>,
    buckets: f64,
) -> Result<f64> {
    let parts = table.prune(&[]).await?;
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
    let (rows, sampled) = (parts.live_rows() as f64, sampled.max(1) as f64);
    let fuller = (rows / buckets / (sampled / sampled_buckets)).max(1.0);
    Ok(in_sample * growth((in_sample / in_half).log2().clamp(0.0, 1.0), fuller) * rows / (sampled * fuller))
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
