//! Answers a request: finds its cells in every run, and adds them up by the keys that it asks for.
//!
//! The runs are never merged for this. A row that was born in one and died in another cancels in the sum.

use arrow::array::RecordBatch;
use itertools::Itertools;
use silt_core::Result;
use silt_host::ByteBudget;
use tokio::task::yield_now;

use crate::adding::{CellArray, SharedKey};
use crate::block::{BLOCK_CELLS, CellBlock, CellPicks, bound_of};
use crate::cells::RollupCells;
use crate::ends::{CELLS_AT_AN_END, marked_ends, unmarked_ends};
use crate::layout::CellLayout;
use crate::request::SliceRequest;
use crate::run::CellRun;
use crate::search::{CellSearch, FoundCells};

/// An estimate searches about this many blocks of a run.
const SAMPLED_BLOCKS: usize = 4;
/// It does not search the smallest runs, up to this many cells in all, but takes them to be like the others.
const UNSEARCHED_CELLS: u64 = 1 << 16;
/// The smallest runs come first, and were written a moment ago by another core.
const PREFETCHED_BLOCKS: usize = 16;
/// Reading this many cells takes about a millisecond.
const CELLS_PER_YIELD: usize = 1 << 18;
/// Making a cell of the answer costs about as much as reading this many.
const READS_PER_CELL_MADE: usize = 4;
/// The domains of all the blocks are joined only if they list no more values than this, and one for so many cells.
const FREE_LISTED_VALUES: usize = 1024;
const CELLS_PER_LISTED_VALUE: usize = 4;
const MAX_LISTED_VALUES: usize = 1 << 18;

/// Gives other tasks a turn after so much work.
#[derive(Default)]
struct Turns {
    cells: usize,
}

impl Turns {
    async fn spend(&mut self, cells: usize) {
        self.cells += cells;
        if self.cells >= CELLS_PER_YIELD {
            self.cells = 0;
            yield_now().await;
        }
    }
}

impl RollupCells {
    /// About how many cells [`Self::slice`] would read.
    pub fn cells_visited(&self, request: &SliceRequest) -> u64 {
        let Ok(search) = CellSearch::new(self.layout(), request) else { return self.cells() };
        let in_run = |run: &CellRun| {
            let blocks = search.blocks_of(&run.blocks).collect_vec();
            let of_stretch = |blocks: &[&CellBlock]| blocks.len() * search.search(blocks[blocks.len() / 2]).cells();
            blocks.chunks(blocks.len().div_ceil(SAMPLED_BLOCKS).max(1)).map(of_stretch).sum::<usize>() as u64
        };
        let all = self.cells();
        let (mut visited, mut unsearched) = (0, 0);
        for run in self.runs() {
            if unsearched + run.cells() <= UNSEARCHED_CELLS.min(all / 3) {
                unsearched += run.cells();
            } else {
                visited += in_run(run);
            }
        }
        visited + visited * unsearched / (all - unsearched).max(1)
    }

    /// One row for each group that has rows, in the order of its keys, with the columns of [`schema_of`](crate::CellLayout::schema_of).
    /// It fails if more rows of some group have died than were born.
    pub async fn slice(&self, request: &SliceRequest) -> Result<Vec<RecordBatch>> {
        let run = self.slice_run(request).await?;
        let schema = self.layout().schema_of(request);
        let (mut batches, mut turns) = (Vec::new(), Turns::default());
        for block in &*run.blocks {
            batches.push(self.layout().batch_of(block, request, schema.clone())?);
            turns.spend(block.cells).await;
        }
        Ok(batches)
    }

    /// The same as a run, with the layout [of the request](crate::CellLayout::of_slice). Its memory is the reader's to count.
    pub async fn slice_run(&self, request: &SliceRequest) -> Result<CellRun> {
        let search = CellSearch::new(self.layout(), request)?;
        let (mut found, mut turns) = (Vec::new(), Turns::default());
        let blocks = self.runs().flat_map(|run| search.blocks_of(&run.blocks)).collect_vec();
        blocks.iter().take(PREFETCHED_BLOCKS).for_each(|block| search.prefetch(block));
        for block in blocks {
            found.extend(Some(search.search(block)).filter(|found| found.cells() > 0));
            turns.spend(block.cells / 16).await;
        }
        let last_column = request.keys.last().map(|&key| self.layout().column_of(key));
        if request.needs_only_ends
            && found.first().is_some_and(|it| last_column.is_some_and(|at| at + 1 == it.block.keys.len()))
        {
            for count in CELLS_AT_AN_END {
                let marked = |found: FoundCells| {
                    let block = found.block;
                    marked_ends(found, count, |picks| self.picked(block, picks, request))
                };
                let sum = sort(self.layout().of_slice(request).with_another_measure(), found.clone(), marked).await?;
                if let Some(ends) = unmarked_ends(&sum).await? {
                    return Ok(ends);
                }
            }
        }
        let pick = |found: FoundCells| self.picked(found.block, &found.into_picks(), request);
        let Some(mut array) = self.array_for(&found, request) else {
            return sort(self.layout().of_slice(request), found, pick).await;
        };
        for (source, found) in found.into_iter().enumerate() {
            turns.spend(found.cells()).await;
            pick(found).map_or(Ok(()), |block| array.add(source, &block))?;
        }
        let (mut blocks, unbounded) = (Vec::new(), ByteBudget::default());
        for block in array.into_blocks() {
            turns.spend(READS_PER_CELL_MADE * block.cells).await;
            blocks.push(block.kept_in(&unbounded)?);
        }
        Ok(CellRun::of(blocks))
    }

    fn picked(&self, block: &CellBlock, picks: &CellPicks, request: &SliceRequest) -> Option<CellBlock> {
        let keys = request.keys.iter().map(|&key| self.layout().column_of(key));
        (picks.len() > 0).then(|| block.picked(picks, keys, request.summed_measures()))
    }

    /// One array for all the groups, if they are dense enough.
    fn array_for(&self, found: &[FoundCells], request: &SliceRequest) -> Option<CellArray> {
        let cells = found.iter().map(FoundCells::cells).sum::<usize>();
        let blocks = found.iter().map(|found| found.block);
        let shared = |&key: &usize| {
            let keys = blocks.clone().map(|block| &block.keys[self.layout().column_of(key)]).collect_vec();
            let listed: usize = keys.iter().map(|key| key.domain.listed_values()).sum();
            let is_cheap = listed <= MAX_LISTED_VALUES.min(FREE_LISTED_VALUES + cells / CELLS_PER_LISTED_VALUE);
            is_cheap.then(|| SharedKey::of(&keys).ok())??
        };
        let keys = request.keys.iter().map(shared).collect::<Option<_>>()?;
        let bounds = request.summed_measures().map(|measure| bound_of(blocks.clone(), measure)).collect_vec();
        CellArray::new(keys, &bounds, cells).ok()
    }
}

/// Adds up what `pick` takes from each block, as a rollup of its own with this layout.
async fn sort(
    layout: CellLayout,
    found: Vec<FoundCells<'_>>,
    pick: impl Fn(FoundCells) -> Option<CellBlock>,
) -> Result<CellRun> {
    let unbounded = ByteBudget::default();
    let mut groups = RollupCells::new(layout, unbounded.clone());
    let (mut blocks, mut cells, mut turns) = (Vec::new(), 0, Turns::default());
    for found in found {
        turns.spend(found.cells()).await;
        let Some(block) = pick(found) else { continue };
        cells += block.cells;
        blocks.push(block);
        if cells >= BLOCK_CELLS {
            groups.push(CellRun::adding_up(std::mem::take(&mut blocks), &unbounded)?);
            cells = 0;
            while groups.merge_step()? {
                yield_now().await;
            }
        }
    }
    groups.push(CellRun::adding_up(blocks, &unbounded)?);
    groups.settled().await
}
