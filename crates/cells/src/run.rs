//! A run, and the merging of several.
//!
//! A merge takes the lowest keys of its inputs, a block or so at a time. Since runs are only ever added together, what it has made
//! and what is left of its inputs are at every step the same rollup. So a merge can pause anywhere, and frees its inputs as it goes.

use std::sync::Arc;

use arrow::array::RecordBatch;
use itertools::Itertools;
use silt_core::Result;
use silt_host::ByteBudget;

use crate::adding::add_up;
use crate::block::{BLOCK_CELLS, CellBlock};
use crate::key_column::{KeyValue, partition_point};
use crate::layout::{CellLayout, RowChange};
use crate::request::SliceRequest;

/// The most rows that are sorted at once.
const SUMMED_ROWS: usize = 2 * BLOCK_CELLS;

/// Cells in the order of their keys, of which no two are equal and none is all zeros. Clones share their memory.
#[derive(Clone, Debug, Default)]
pub struct CellRun {
    pub(crate) blocks: Arc<[Arc<CellBlock>]>,
    cells: u64,
}

impl CellRun {
    pub(crate) fn of(blocks: impl IntoIterator<Item = Arc<CellBlock>>) -> Self {
        let blocks: Arc<[_]> = blocks.into_iter().collect();
        Self { cells: blocks.iter().map(|block| block.cells as u64).sum(), blocks }
    }

    pub(crate) fn adding_up(blocks: Vec<CellBlock>, budget: &ByteBudget) -> Result<Self> {
        add_up(blocks)?.into_iter().map(|block| block.kept_in(budget)).process_results(|blocks| Self::of(blocks))
    }

    /// Adds up rows that were born, less rows that died. A batch has the layout's keys, and then its measures, which are `Int64` or
    /// `Decimal128` and never null.
    pub fn sum(layout: &CellLayout, rows: &[(RowChange, RecordBatch)], budget: &ByteBudget) -> Result<Self> {
        let (mut runs, mut blocks, mut cells) = (Vec::new(), Vec::new(), 0);
        for (change, batch) in rows {
            for start in (0..batch.num_rows()).step_by(SUMMED_ROWS) {
                let count = SUMMED_ROWS.min(batch.num_rows() - start);
                if cells + count > SUMMED_ROWS {
                    runs.push(Self::adding_up(std::mem::take(&mut blocks), budget)?);
                    cells = 0;
                }
                blocks.push(layout.block_of(*change, &batch.slice(start, count))?);
                cells += count;
            }
        }
        runs.push(Self::adding_up(blocks, budget)?);
        RunMerge::of(runs).finish(budget)
    }

    /// The sum of runs of this layout.
    pub fn merge(layout: &CellLayout, runs: &[Self], budget: &ByteBudget) -> Result<Self> {
        runs.iter().for_each(|run| run.assert_layout(layout));
        RunMerge::of(runs.to_vec()).finish(budget)
    }

    /// Joins runs of which each has only higher keys than the one before.
    pub fn end_to_end(runs: &[Self]) -> Self {
        Self::of(runs.iter().flat_map(|run| &*run.blocks).cloned())
    }

    pub(crate) fn assert_layout(&self, layout: &CellLayout) {
        assert!(self.blocks.first().is_none_or(|block| layout.describes(block)), "the run is of another rollup");
    }

    pub fn cells(&self) -> u64 {
        self.cells
    }

    pub fn is_empty(&self) -> bool {
        self.cells == 0
    }

    /// What it holds of its budget.
    pub fn size_bytes(&self) -> u64 {
        self.blocks.iter().map(|block| block.size_bytes()).sum()
    }

    /// The rows of a run that [answers](crate::RollupCells::slice_run) this request of a rollup with this layout.
    pub fn to_batches(&self, layout: &CellLayout, request: &SliceRequest) -> Result<Vec<RecordBatch>> {
        layout.check(request)?;
        let schema = layout.schema_of(request);
        self.blocks.iter().map(|block| layout.batch_of(block, request, schema.clone())).collect()
    }
}

/// A merge that is under way. Every key of `merged` is below every key that is left in `inputs`.
#[derive(Clone, Debug)]
pub(crate) struct RunMerge {
    pub merged: CellRun,
    /// None is empty.
    pub inputs: Vec<CellRun>,
}

impl RunMerge {
    pub fn of(mut inputs: Vec<CellRun>) -> Self {
        inputs.retain(|run| !run.is_empty());
        let merged = if inputs.len() == 1 { inputs.remove(0) } else { CellRun::default() };
        Self { merged, inputs }
    }

    pub fn cells_left(&self) -> u64 {
        self.inputs.iter().map(CellRun::cells).sum()
    }

    fn finish(mut self, budget: &ByteBudget) -> Result<CellRun> {
        while !self.inputs.is_empty() {
            self.step(budget)?;
        }
        Ok(self.merged)
    }

    /// Makes about one block. After an error nothing has changed.
    pub fn step(&mut self, budget: &ByteBudget) -> Result<()> {
        let mut cursors = self.inputs.iter().map(|run| MergeCursor { run, block: 0, cell: 0 }).collect_vec();
        let (mut taken, left) = (0, self.cells_left() as usize);
        if left <= BLOCK_CELLS {
            cursors.iter_mut().for_each(|cursor| cursor.block = cursor.run.blocks.len());
        }
        // A few last cells are taken too, or they would be left as a tiny block.
        while (taken < BLOCK_CELLS / 2 || left - taken < BLOCK_CELLS / 4)
            && let Some(last) = next_stop(&cursors, left)
        {
            taken += cursors.iter_mut().map(|cursor| cursor.pass(&last)).sum::<usize>();
        }
        let passed = cursors.iter().flat_map(MergeCursor::passed).collect_vec();
        let made = match &passed[..] {
            [only] if !only.is_picked => CellRun::of(passed),
            _ => CellRun::adding_up(passed.into_iter().map(Arc::unwrap_or_clone).collect(), budget)?,
        };
        self.inputs = cursors.iter().map(MergeCursor::rest).filter(|run| !run.is_empty()).collect();
        self.merged = CellRun::of(self.merged.blocks.iter().chain(&*made.blocks).cloned());
        Ok(())
    }
}

/// The end of a block that no other overlaps, or else a key up to which the inputs have at most about a block's cells together.
fn next_stop<'a>(cursors: &[MergeCursor<'a>], cells_left: usize) -> Option<Vec<KeyValue<'a>>> {
    let unfinished = cursors.iter().filter_map(|cursor| Some((cursor, cursor.block()?)));
    let end =
        unfinished.clone().map(|(_, block)| block.key_at(block.cells - 1)).min_by(|a, b| a.clone().cmp(b.clone()))?;
    if unfinished.clone().filter(|(cursor, block)| block.key_at(cursor.cell).le(end.clone())).count() == 1 {
        return Some(end.collect());
    }
    let after_share = |(cursor, block): (&MergeCursor, &'a CellBlock)| {
        let share = cursor.run.cells as usize * BLOCK_CELLS / cells_left;
        block.key_at((cursor.cell + share).min(block.cells - 1)).collect()
    };
    unfinished.map(after_share).min()
}

struct MergeCursor<'a> {
    run: &'a CellRun,
    block: usize,
    cell: usize,
}

impl<'a> MergeCursor<'a> {
    fn block(&self) -> Option<&'a CellBlock> {
        self.run.blocks.get(self.block).map(Arc::as_ref)
    }

    /// Passes the keys up to `last`, which is no later than the end of this cursor's block. Returns how many those were.
    fn pass(&mut self, last: &[KeyValue]) -> usize {
        let Some(block) = self.block() else { return 0 };
        let start = self.cell;
        let end = partition_point(start..block.cells, |cell| block.key_at(cell).le(last.iter().copied()));
        self.block += end / block.cells;
        self.cell = end % block.cells;
        end - start
    }

    fn passed(&self) -> impl Iterator<Item = Arc<CellBlock>> {
        let begun = self.block().filter(|_| self.cell > 0).map(|block| Arc::new(block.slice(0..self.cell)));
        self.run.blocks[..self.block].iter().cloned().chain(begun)
    }

    fn rest(&self) -> CellRun {
        let begun = self.block().filter(|_| self.cell > 0).map(|block| Arc::new(block.slice(self.cell..block.cells)));
        let whole = &self.run.blocks[self.block + usize::from(begun.is_some())..];
        CellRun::of(begun.into_iter().chain(whole.iter().cloned()))
    }
}
