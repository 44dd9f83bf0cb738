//! A k-way merge of sorted runs into output blocks. It holds one input block of each run at a time.
//!
//! The smallest last key of those blocks is the *bound*: no block still to come has anything smaller. Each step takes
//! the rows up to the bound from every run and sorts them. The run that set the bound then needs its next block:
//!
//! ```text
//! run 0   [1 4 6] [9 …        the bound is 6:   1 2 3 4 5 6  go out,
//! run 1   [2 3 8] [12 …                         run 0 is refilled
//! run 2   [5 7]                                 (a run's last block sets no bound)
//! ```
//!
//! Every input row goes out exactly once, whatever the order. So a run that is not sorted, because its file was written
//! under another `order_by`, only produces a file that prunes badly.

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

/// The rows of one output block, as references into the inputs. No value has been copied yet.
#[derive(Default)]
pub(super) struct OutputBlock {
    pub range: usize,
    pub inputs: Vec<Arc<SortedBlock>>,
    /// For each row, an index into `inputs` and a row of that input.
    pub picks: Vec<(u32, u32)>,
    pub plain_bytes: u64,
}

impl Merge {
    pub fn new(runs: usize, split_ranges: Vec<HashRange>, block_bytes: u64) -> Self {
        let filling = (0..split_ranges.len()).map(|range| OutputBlock { range, ..OutputBlock::default() }).collect();
        Self { runs: (0..runs).map(|_| None).collect(), split_ranges, filling, block_bytes }
    }

    /// The runs that need their next block before the next [`Self::step`]. There are none once the merge is over.
    pub fn runs_needing_input(&self) -> Vec<usize> {
        let is_spent = |cursor: &RunCursor| !cursor.is_last && cursor.rest().is_empty();
        self.runs.iter().positions(|run| run.as_ref().is_none_or(is_spent)).collect()
    }

    pub fn feed(&mut self, run: usize, input: SortedBlock, is_last: bool) {
        assert!(
            self.runs[run].as_ref().is_none_or(|cursor| cursor.rest().is_empty()),
            "run {run} has rows left to merge"
        );
        self.runs[run] = Some(RunCursor { input: Arc::new(input), taken: 0, is_last });
    }

    /// Merges up to the bound, and returns the blocks that this filled. The last step also returns the partial ones.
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
        // The standard library's stable sort detects sorted runs, so this costs only a merge.
        entries.sort_by(|a, b| a.compare(b, || (&inputs[a.input as usize], &inputs[b.input as usize])));

        let mut blocks = self.distribute(&inputs, &entries);
        if bound.is_none() {
            blocks.extend(self.filling.drain(..).filter(|block| !block.picks.is_empty()));
        }
        blocks
    }

    /// Appends each row to the block of its split range, and returns the blocks that became full.
    fn distribute(&mut self, inputs: &[Arc<SortedBlock>], entries: &[SortEntry]) -> Vec<OutputBlock> {
        let mut full = Vec::new();
        // For each split range, the index that each input has in that range's current block.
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
