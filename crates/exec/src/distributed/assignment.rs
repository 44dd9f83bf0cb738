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

    /// Makes an assignment of each list of slices that is not empty, and returns them with their indexes. The lists must
    /// be a division of this assignment's own slices. If it has none, there is still one portion, to run the fragment.
    pub fn in_portions(&self, slices: Vec<Vec<PartSlice>>) -> Vec<(usize, Self)> {
        let rows = self.rows_visited();
        let first = slices.iter().position(|slices| !slices.is_empty()).unwrap_or(0);
        let wanted = slices.into_iter().enumerate().filter(|(index, slices)| *index == first || !slices.is_empty());
        let portion = |(index, slices): (usize, Vec<PartSlice>)| {
            let partitions = self.partitions;
            (index, Self { slices, partitions, parts_pruned: if index == first { self.parts_pruned } else { 0 } })
        };
        let portions = Vec::from_iter(wanted.map(portion));
        let rows_in_portions: u64 = portions.iter().map(|(_, portion)| portion.rows_visited()).sum();
        assert!(
            !portions.is_empty() && rows_in_portions == rows,
            "the portions of an assignment must have all of its rows"
        );
        portions
    }
}
