//! Reads the rows by which a summary changes: whole ranges of files, and the scattered rows that have died.

use std::sync::Arc;

use datafusion::common::Result;
use futures::TryStreamExt;
use itertools::Itertools;
use silt_core::Column;
use silt_part::{BLOCK_ROWS, Vector};
use silt_sql::error::to_datafusion;

use super::recipe::SignedSum;
use super::rows::{FileAt, RowRanges};
use crate::leaf::{Condition, ResolvedSlice, ScanExec, ScanSpec};
use crate::reader::{Part, ReadContext, ReadCounters, ReadPriority, TableReader};

/// It reads only files, whose rows never change. So it needs no snapshot, and fails if a file has been collected.
#[derive(Clone)]
pub struct FileRows {
    pub reader: TableReader,
    /// Any scan of the table.
    pub scan: Arc<ScanSpec>,
    pub priority: ReadPriority,
}

impl FileRows {
    pub fn context(&self) -> ReadContext {
        self.reader.read_context(self.scan.at, ReadCounters::default()).with_priority(self.priority)
    }

    /// Adds the rows that are live in these ranges, and returns how many they were.
    pub async fn add_live(&self, pieces: &[(FileAt, RowRanges)], sum: &mut SignedSum<'_>) -> Result<u64> {
        if pieces.is_empty() {
            return Ok(0);
        }
        let context = self.context();
        let mut resolved = Vec::new();
        for (FileAt { part, tombstones }, ranges) in pieces {
            let footer = context.footer(part).await.map_err(to_datafusion)?;
            resolved.push(ResolvedSlice { slice: ranges.slice_of(part), footer, tombstones: Some(tombstones.clone()) });
        }
        let spec = self.scan.of(resolved.iter().map(|it| it.slice.clone()).collect());
        let spec =
            ScanSpec { columns: sum.columns().to_vec(), condition: Condition::All(Vec::new()), partitions: 1, ..spec };
        let scan = ScanExec::new(self.reader.clone(), Arc::new(spec), None).with_priority(self.priority);
        let planned = scan.plan_slices(&resolved, 1).map_err(to_datafusion)?.concat();
        let live_rows = planned.iter().map(|block| u64::from(block.live_rows)).sum();
        let mut blocks = scan.read(planned);
        while let Some(block) = blocks.try_next().await.map_err(to_datafusion)? {
            sum.add(block.id.rows as usize, block.live.as_ref(), block.vectors)?;
        }
        Ok(live_rows)
    }

    /// A vector of the batch's rows for each column.
    pub async fn gather(&self, batch: &RowBatch, columns: &[Column]) -> Result<Vec<Arc<Vector>>> {
        if columns.is_empty() {
            return Ok(Vec::new());
        }
        let vectors = self.context().gather(self.scan.table, &batch.pieces, columns).await.map_err(to_datafusion)?;
        Ok(vectors.into_iter().map(Arc::new).collect())
    }
}

/// The rising positions in `ranges` whose rows are live in `earlier`, and dead in `later`.
pub fn died_between(earlier: &FileAt, later: &FileAt, ranges: &RowRanges) -> Result<Vec<u32>> {
    let died = later.tombstones.died_since(&earlier.tombstones, ranges.blocks());
    let died = died.map_err(|error| to_datafusion(error.context(later.part.id)))?;
    Ok(ranges.places_in(&died).map(|places| &died[places]).collect_vec().concat())
}

/// Scattered rows of files, no more than fill a block.
#[derive(Default)]
pub struct RowBatch {
    /// Each has rising positions.
    pub pieces: Vec<(Arc<Part>, Vec<u32>)>,
    pub rows: usize,
}

impl RowBatch {
    /// Takes at most a block of rows. If they do not fit, it first returns those that it had.
    pub fn push(&mut self, part: &Arc<Part>, positions: &[u32]) -> Option<Self> {
        let full = (self.rows + positions.len() > BLOCK_ROWS as usize).then(|| std::mem::take(self));
        self.pieces.push((part.clone(), positions.to_vec()));
        self.rows += positions.len();
        full
    }
}
