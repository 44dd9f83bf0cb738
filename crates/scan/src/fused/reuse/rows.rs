//! Names sets of rows without listing them: ranges of positions in files, less a prefix of each file's tombstones.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use itertools::Itertools;
use silt_core::PartId;
use silt_part::BLOCK_ROWS;

use crate::leaf::{PartSlice, ResolvedSlice, SliceRows};
use crate::reader::{Part, TombstonePrefix};

/// What a map spends on an entry with a few ranges, roughly.
const ENTRY_BYTES: usize = 96;

/// Positions in one file. The ranges rise, and none is empty or touches another.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct RowRanges(Vec<Range<u32>>);

impl FromIterator<Range<u32>> for RowRanges {
    fn from_iter<I: IntoIterator<Item = Range<u32>>>(ranges: I) -> Self {
        let sorted = ranges.into_iter().filter(|range| !range.is_empty()).sorted_by_key(|range| range.start);
        Self(
            sorted
                .coalesce(|a, b| if b.start <= a.end { Ok(a.start..a.end.max(b.end)) } else { Err((a, b)) })
                .collect(),
        )
    }
}

impl RowRanges {
    /// A look-up by key has none.
    pub fn of_slice(slice: &PartSlice) -> Self {
        match &slice.rows {
            SliceRows::LiveIn(ranges) => ranges.iter().cloned().collect(),
            SliceRows::At(_) => Self::default(),
        }
    }

    pub fn slice_of(&self, part: &Arc<Part>) -> PartSlice {
        PartSlice { part: part.clone(), rows: SliceRows::LiveIn(self.0.clone()) }
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn rows(&self) -> u64 {
        self.0.iter().map(|range| range.len() as u64).sum()
    }

    pub fn iter(&self) -> impl Iterator<Item = Range<u32>> {
        self.0.iter().cloned()
    }

    /// Its ranges, cut wherever a block ends, each with its block.
    pub fn by_block(&self) -> impl Iterator<Item = (u32, Range<u32>)> {
        self.iter().flat_map(|range| {
            (range.start / BLOCK_ROWS..range.end.div_ceil(BLOCK_ROWS)).map(move |block| {
                (block, range.start.max(block * BLOCK_ROWS)..range.end.min((block + 1).saturating_mul(BLOCK_ROWS)))
            })
        })
    }

    pub fn blocks(&self) -> impl Iterator<Item = u32> {
        self.by_block().map(|(block, _)| block).dedup()
    }

    /// For each of its ranges that has any of these rising positions, the places of those.
    pub fn places_in(&self, positions: &[u32]) -> impl Iterator<Item = Range<usize>> {
        let place = |end| positions.partition_point(|&position| position < end);
        self.iter().map(move |range| place(range.start)..place(range.end)).filter(|places| !places.is_empty())
    }

    pub fn without(&self, other: &Self) -> Self {
        let mut left = Vec::new();
        for range in self.iter() {
            let mut start = range.start;
            for gap in other.iter().filter(|gap| gap.end > range.start && gap.start < range.end) {
                left.extend((start < gap.start).then_some(start..gap.start));
                start = gap.end;
            }
            left.extend((start < range.end).then_some(start..range.end));
        }
        Self(left)
    }

    pub fn within(&self, other: &Self) -> Self {
        self.without(&self.without(other))
    }
}

/// Some positions of each of some files.
#[derive(Clone, Default)]
pub struct Coverage(pub BTreeMap<PartId, RowRanges>);

impl Coverage {
    pub fn of(&self, file: PartId) -> &RowRanges {
        static NONE: RowRanges = RowRanges(Vec::new());
        self.0.get(&file).unwrap_or(&NONE)
    }

    pub fn rows(&self) -> u64 {
        self.0.values().map(RowRanges::rows).sum()
    }

    /// The rows that are in both, as a fraction of the larger.
    pub fn likeness(&self, other: &Self) -> f64 {
        let lacking: u64 = self.0.iter().map(|(&file, ranges)| ranges.without(other.of(file)).rows()).sum();
        let rows = self.rows();
        (rows - lacking) as f64 / rows.max(other.rows()).max(1) as f64
    }

    pub fn size_bytes(&self) -> usize {
        self.0.len() * ENTRY_BYTES
    }
}

/// A file as some snapshot had it.
#[derive(Clone)]
pub struct FileAt {
    pub part: Arc<Part>,
    pub tombstones: TombstonePrefix,
}

impl FileAt {
    /// A chunk is not one: it is gone within a minute, and nothing then keeps its rows for taking them back.
    pub fn of(resolved: &ResolvedSlice) -> Option<Self> {
        let part = Some(&resolved.slice.part).filter(|part| matches!(part.id, PartId::File(_)))?;
        Some(Self { part: part.clone(), tombstones: resolved.tombstones.clone()? })
    }

    /// About how many of these positions have live rows.
    pub fn live_rows_in(&self, ranges: &RowRanges) -> u64 {
        ranges.rows() * u64::from(self.part.live_rows()) / u64::from(self.part.rows)
    }

    /// About how many of these positions are live in only one of the two.
    pub fn changes_from(&self, other: &Self, ranges: &RowRanges) -> u64 {
        ranges.rows() * u64::from(self.part.dead.abs_diff(other.part.dead)) / u64::from(self.part.rows)
    }
}

pub type FilesAt = BTreeMap<PartId, FileAt>;

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::prelude::*;

    use super::*;

    fn ranges() -> impl Strategy<Value = RowRanges> {
        prop::collection::vec((0..60_u32, 0..12_u32), 0..6)
            .prop_map(|all| all.into_iter().map(|(start, rows)| start..start + rows).collect())
    }

    fn listed(ranges: &RowRanges) -> BTreeSet<u32> {
        assert_eq!(*ranges, ranges.iter().collect(), "it is in its one form");
        ranges.iter().flatten().collect()
    }

    proptest! {
        #[test]
        fn ranges_behave_as_the_sets_of_their_positions(
            a in ranges(), b in ranges(), some in prop::collection::btree_set(0..72_u32, 0..20),
        ) {
            prop_assert_eq!(listed(&a.without(&b)), &listed(&a) - &listed(&b));
            prop_assert_eq!(listed(&a.within(&b)), &listed(&a) & &listed(&b));
            let positions = Vec::from_iter(some.iter().copied());
            let found = BTreeSet::from_iter(a.places_in(&positions).flatten().map(|place| positions[place]));
            prop_assert_eq!(found, &listed(&a) & &some);
        }
    }
}
