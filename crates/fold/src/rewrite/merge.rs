//! Merging sorted runs, a piece of each at a time, into the blocks of each split range.
//!
//! The run whose piece ends first says how far it is safe to go. Everything up to there is taken from every run and
//! sorted, and that run then needs its next piece:
//!
//! ```text
//! run 0   [1 4 6] [9 …        the bound is 6:   1 2 3 4 5 6  go out,
//! run 1   [2 3 8] [12 …                         run 0 is refilled
//! run 2   [5 7]                                 (a run's last piece bounds nothing)
//! ```
//!
//! Every entry of every piece goes out exactly once, whatever their order. So a run that is not sorted, because its
//! file was written under another `order_by`, makes for a file that prunes badly, and nothing worse.

use std::sync::Arc;

use itertools::Itertools;
use silt_core::{HashRange, KeyHash};
use silt_part::BLOCK_ROWS;

use super::sorted_block::{SortEntry, SortedBlock};

pub(super) struct Merge {
    runs: Vec<Option<RunCursor>>,
    split_ranges: Vec<HashRange>,
    /// The block that each split range is filling.
    filling: Vec<OutputBlock>,
    block_bytes: u64,
}

struct RunCursor {
    input: Arc<SortedBlock>,
    taken: usize,
    is_last: bool,
}

/// The rows of one output block, still where they were read.
#[derive(Default)]
pub(super) struct OutputBlock {
    pub range: usize,
    pub inputs: Vec<Arc<SortedBlock>>,
    /// An index into `inputs`, and a row there.
    pub picks: Vec<(u32, u32)>,
    pub plain_bytes: u64,
}

impl Merge {
    pub fn new(runs: usize, split_ranges: Vec<HashRange>, block_bytes: u64) -> Self {
        let filling = (0..split_ranges.len()).map(|range| OutputBlock { range, ..OutputBlock::default() }).collect();
        Self { runs: (0..runs).map(|_| None).collect(), split_ranges, filling, block_bytes }
    }

    /// The runs that need a piece before the next [`Self::step`]. None do when the merge is over.
    pub fn runs_needing_input(&self) -> Vec<usize> {
        let is_spent = |cursor: &RunCursor| !cursor.is_last && cursor.rest().is_empty();
        self.runs.iter().positions(|run| run.as_ref().is_none_or(is_spent)).collect()
    }

    pub fn feed(&mut self, run: usize, input: SortedBlock, is_last: bool) {
        self.runs[run] = Some(RunCursor { input: Arc::new(input), taken: 0, is_last });
    }

    /// Goes as far as is safe, and returns the blocks that this filled. The last step returns the short ones too.
    pub fn step(&mut self) -> Vec<OutputBlock> {
        if !self.runs_needing_input().is_empty() {
            return Vec::new();
        }
        let inputs = self.runs.iter().flatten().map(|cursor| cursor.input.clone()).collect_vec();
        let unfinished = self.runs.iter().flatten().zip(&inputs).filter(|(cursor, _)| !cursor.is_last);
        let bound = unfinished.filter_map(|(_, input)| Some(input.sort_key(input.entries.last()?.row))).min();

        let mut entries = Vec::new();
        for (cursor, input) in self.runs.iter_mut().flatten().zip(0..) {
            let is_due = |entry: &SortEntry| bound.is_none_or(|bound| cursor.input.sort_key(entry.row) <= bound);
            let due = cursor.rest().partition_point(is_due);
            entries.extend(cursor.rest()[..due].iter().map(|entry| entry.of_input(input)));
            cursor.taken += due;
        }
        // The stable sort finds the runs, and only merges them.
        entries.sort_by(|a, b| a.compare(b, || (&inputs[a.input as usize], &inputs[b.input as usize])));

        let mut blocks = self.distribute(&inputs, &entries);
        if bound.is_none() {
            blocks.extend(self.filling.drain(..).filter(|block| !block.picks.is_empty()));
        }
        blocks
    }

    fn distribute(&mut self, inputs: &[Arc<SortedBlock>], entries: &[SortEntry]) -> Vec<OutputBlock> {
        let mut full = Vec::new();
        // For each split range, what its block calls each piece.
        let mut input_indexes = vec![vec![None; inputs.len()]; self.split_ranges.len()];
        for entry in entries {
            let input = &inputs[entry.input as usize];
            let range =
                if self.split_ranges.len() == 1 { 0 } else { range_of(&self.split_ranges, input.key(entry.row)) };
            let block = &mut self.filling[range];
            let input_index =
                *input_indexes[range][entry.input as usize].get_or_insert_with(|| block.index_of_input(input));
            block.picks.push((input_index, entry.row));
            block.plain_bytes += input.plain_bytes(entry.row);
            if block.picks.len() == BLOCK_ROWS as usize || block.plain_bytes >= self.block_bytes {
                full.push(std::mem::replace(block, OutputBlock { range, ..OutputBlock::default() }));
                input_indexes[range].fill(None);
            }
        }
        full
    }
}

/// Which of a tablet's split ranges holds one of its keys.
pub(super) fn range_of(split_ranges: &[HashRange], key: &[u8]) -> usize {
    let hash = KeyHash::of(key);
    split_ranges.partition_point(|range| range.last < hash).min(split_ranges.len() - 1)
}

impl RunCursor {
    fn rest(&self) -> &[SortEntry] {
        &self.input.entries[self.taken..]
    }
}

impl OutputBlock {
    fn index_of_input(&mut self, input: &Arc<SortedBlock>) -> u32 {
        let known = self.inputs.iter().position(|ours| Arc::ptr_eq(ours, input));
        known.unwrap_or_else(|| {
            self.inputs.push(input.clone());
            self.inputs.len() - 1
        }) as u32
    }
}
