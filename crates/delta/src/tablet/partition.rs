//! Divides key hashes among the split ranges of a tablet. A tablet that is not being split has one.

use std::ops::RangeInclusive;

use itertools::Itertools;
use silt_core::{HashRange, KeyHash};

/// Holds the first hash of each range but the first.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Partition(Vec<KeyHash>);

impl Partition {
    pub fn new(ranges: impl Iterator<Item = HashRange>) -> Self {
        Self(ranges.map(|range| range.first).sorted().dedup().skip(1).collect())
    }

    pub fn ranges(&self) -> usize {
        self.0.len() + 1
    }

    #[inline]
    pub fn range_of(&self, hash: KeyHash) -> usize {
        self.0.partition_point(|&first| first <= hash)
    }

    pub fn overlapping(&self, hashes: HashRange) -> RangeInclusive<usize> {
        self.range_of(hashes.first)..=self.range_of(hashes.last)
    }
}
