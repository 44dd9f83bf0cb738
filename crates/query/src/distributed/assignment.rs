//! One node's part of a scan that is spread over several.

use serde::{Deserialize, Serialize};
use silt_scan::leaf::PartSlice;

/// All that differs between the nodes that run the same fragment of a plan.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Assignment {
    pub slices: Vec<PartSlice>,
    /// How many threads the rows are worth.
    pub partitions: usize,
    /// How many parts the coordinator pruned, for `EXPLAIN ANALYZE`. Only one assignment of a scan carries the count.
    pub parts_pruned: usize,
}

impl Assignment {
    pub fn rows_visited(&self) -> u64 {
        self.slices.iter().map(PartSlice::rows_visited).sum()
    }
}
