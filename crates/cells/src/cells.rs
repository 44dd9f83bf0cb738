//! A rollup at one snapshot: a list of shared runs, and the rule for merging them.
//!
//! All but the largest run are the *tail*. Runs of about one size are merged when there are [`RUNS_MERGED`] of them, so a change is
//! rewritten once for each power of that number, and a reader has few runs to search. The whole tail is merged into the largest
//! run when it has half as many cells, which bounds both the memory and the reading that dead cells cost.

use itertools::Itertools;
use silt_core::Result;
use silt_host::ByteBudget;

use crate::layout::CellLayout;
use crate::run::{CellRun, RunMerge};

const RUNS_MERGED: usize = 8;
/// Below this many cells, a merge costs the same whatever its size.
const FEW_CELLS: u64 = 64;
/// A step may take a block of each input.
const MAX_RUNS_MERGED: usize = 16;

/// Clones share their runs, and then change apart. So one can be kept for each recent snapshot.
#[derive(Clone, Debug)]
pub struct RollupCells {
    layout: CellLayout,
    budget: ByteBudget,
    /// The runs that no merge has taken, from the smallest.
    idle: Vec<CellRun>,
    merges: Vec<RunMerge>,
}

impl RollupCells {
    /// A rollup of no rows. What its merges make is counted in `budget`.
    pub fn new(layout: CellLayout, budget: ByteBudget) -> Self {
        Self { layout, budget, idle: Vec::new(), merges: Vec::new() }
    }

    pub fn layout(&self) -> &CellLayout {
        &self.layout
    }

    /// Adds a run, and merges nothing.
    pub fn push(&mut self, run: CellRun) {
        run.assert_layout(&self.layout);
        if !run.is_empty() {
            self.idle.insert(self.idle.partition_point(|other| other.cells() <= run.cells()), run);
        }
    }

    /// Runs whose sum it is.
    pub fn runs(&self) -> impl Iterator<Item = &CellRun> {
        let merging = self.merges.iter().flat_map(|merge| merge.inputs.iter().chain([&merge.merged]));
        self.idle.iter().chain(merging).filter(|run| !run.is_empty())
    }

    /// A key counts once for each run that has it.
    pub fn cells(&self) -> u64 {
        self.runs().map(CellRun::cells).sum()
    }

    pub fn size_bytes(&self) -> u64 {
        self.runs().map(CellRun::size_bytes).sum()
    }

    /// Does about a millisecond of the merging that is due, and returns whether there was any. Small merges go before large ones.
    pub fn merge_step(&mut self) -> Result<bool> {
        let tier = |run: &CellRun| (run.cells() / FEW_CELLS).checked_ilog(RUNS_MERGED as u64);
        let tail_is_long = self.idle.last().is_some_and(|largest| 2 * self.cells() >= 3 * largest.cells());
        if self.merges.is_empty() && tail_is_long {
            self.begin_merge(0..self.idle.len());
        } else if let Some(start) = self.idle.windows(RUNS_MERGED).position(|runs| runs.iter().map(tier).all_equal()) {
            let end = self.idle.partition_point(|run| tier(run) <= tier(&self.idle[start]));
            self.begin_merge(start..end);
        }
        self.advance()
    }

    /// As [`Self::merge_step`], but merging is due until there is one run. Then nothing is left of any row that has died.
    pub fn settle_step(&mut self) -> Result<bool> {
        if self.merges.is_empty() && self.idle.len() > 1 {
            self.begin_merge(0..self.idle.len());
        }
        self.advance()
    }

    pub fn into_run(mut self) -> Result<CellRun> {
        while self.settle_step()? {}
        Ok(self.idle.pop().unwrap_or_default())
    }

    /// As [`Self::into_run`], but it yields between steps.
    pub async fn settled(mut self) -> Result<CellRun> {
        while self.settle_step()? && self.runs().nth(1).is_some() {
            tokio::task::yield_now().await;
        }
        self.into_run()
    }

    /// The run of [`Self::into_run`], about a block at a time, so that it need never be in memory at once. No budget counts them.
    pub fn into_pieces(self) -> impl Iterator<Item = Result<CellRun>> {
        let mut merge = RunMerge { merged: CellRun::default(), inputs: self.runs().cloned().collect() };
        std::iter::from_fn(move || {
            let step = (!merge.inputs.is_empty()).then(|| merge.step(&ByteBudget::default()))?;
            Some(step.map(|()| std::mem::take(&mut merge.merged)))
        })
    }

    fn begin_merge(&mut self, runs: std::ops::Range<usize>) {
        let runs = runs.start..runs.end.min(runs.start + MAX_RUNS_MERGED);
        self.merges.push(RunMerge::of(self.idle.drain(runs).collect()));
    }

    fn advance(&mut self) -> Result<bool> {
        let Some(nearest) = self.merges.iter().position_min_by_key(|merge| merge.cells_left()) else {
            return Ok(false);
        };
        self.merges[nearest].step(&self.budget)?;
        if self.merges[nearest].inputs.is_empty() {
            let merge = self.merges.swap_remove(nearest);
            self.push(merge.merged);
        }
        Ok(true)
    }
}
