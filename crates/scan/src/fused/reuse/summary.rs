//! The groups of some rows of one part, and which rows those are.
//!
//! A summary carries no LSN and no count of tombstones. It remembers the masks that it counted, and any query that
//! wants other rows of the part takes the difference:
//!
//! ```text
//! counted   1 1 1 0 1 1 │ 1 1 1 1 │
//! wanted    1 0 1 1 1 1 │         │ 1 1 0 1
//!             −   +       − − − −   + +   +
//! ```
//!
//! That one rule covers a later snapshot, an earlier one, a chunk that has grown, a window that has slid, and stripes
//! that now go to another node. A block in which nothing has died still has the very same mask, and costs nothing.

use datafusion::arrow::buffer::{BooleanBuffer, Buffer, ScalarBuffer};
use itertools::{EitherOrBoth, Itertools};

use super::recipe::Layer;
use crate::leaf::PlannedBlock;
use crate::reader::BlockId;

const STRETCH_WORDS: usize = 16;

#[derive(Default)]
pub struct Summary {
    counted: Vec<CountedBlock>,
    /// They add up to the groups of the counted rows. None is empty.
    pub layers: Vec<Layer>,
    groups: usize,
    size_bytes: usize,
}

/// The rows of one block that are in a summary.
struct CountedBlock {
    block: u32,
    rows: u32,
    live: Option<BooleanBuffer>,
    live_rows: u32,
}

/// What takes a summary to the rows that a query wants.
#[derive(Default)]
pub struct Difference {
    pub added: Vec<PlannedBlock>,
    pub taken_back: Vec<PlannedBlock>,
}

impl Difference {
    pub fn blocks(&self) -> impl Iterator<Item = &PlannedBlock> {
        self.added.iter().chain(&self.taken_back)
    }

    pub fn rows(&self) -> usize {
        self.blocks().map(|block| block.live_rows as usize).sum()
    }
}

impl Summary {
    /// `wanted` must be of one part, in rising blocks.
    pub fn new(wanted: &[PlannedBlock], mut layers: Vec<Layer>) -> Self {
        let counted = wanted.iter().map(|PlannedBlock { id, live, live_rows, .. }| CountedBlock {
            block: id.block,
            rows: id.rows,
            live: live.clone(),
            live_rows: *live_rows,
        });
        layers.retain(|layer| layer.groups() > 0);
        let counted = counted.collect_vec();
        let block =
            |it: &CountedBlock| size_of::<CountedBlock>() + it.live.as_ref().map_or(0, |live| live.inner().len());
        let size_bytes = counted.iter().map(block).chain(layers.iter().map(Layer::size_bytes)).sum();
        Self { groups: layers.iter().map(Layer::groups).sum(), size_bytes, counted, layers }
    }

    pub fn groups(&self) -> usize {
        self.groups
    }

    /// Its masks are counted in full, though the reader and other summaries often share them.
    pub fn size_bytes(&self) -> usize {
        self.size_bytes
    }

    pub fn has_the_blocks_of(&self, other: &Self) -> bool {
        self.counted.iter().map(|it| it.block).eq(other.counted.iter().map(|it| it.block))
    }

    /// A guess at how many rows of each block differ, without looking at the masks. `None` if it has counted rows that
    /// the query's snapshot cannot read, because they came later.
    pub fn distance(&self, wanted: &[&PlannedBlock]) -> Option<Vec<u32>> {
        let rows = |pair: EitherOrBoth<&CountedBlock, &PlannedBlock>| match pair {
            EitherOrBoth::Both(counted, wanted) if counted.rows > wanted.id.rows => None,
            EitherOrBoth::Both(counted, wanted) => {
                let grown = wanted.id.rows - counted.rows;
                Some(grown + (counted.live_rows + grown).abs_diff(wanted.live_rows))
            }
            EitherOrBoth::Left(counted) => Some(counted.live_rows),
            EitherOrBoth::Right(wanted) => Some(wanted.live_rows),
        };
        self.beside(wanted.iter().copied()).map(rows).collect()
    }

    /// For blocks that it has a [distance](Self::distance) to.
    pub fn difference(&self, wanted: &[PlannedBlock]) -> Difference {
        let mut difference = Difference::default();
        for pair in self.beside(wanted) {
            match pair {
                EitherOrBoth::Both(counted, wanted) if counted.is_surely(wanted) => {}
                EitherOrBoth::Both(counted, wanted) => {
                    let [added, taken_back] = compare(counted, wanted);
                    difference.added.extend(added);
                    difference.taken_back.extend(taken_back);
                }
                EitherOrBoth::Left(&CountedBlock { block, rows, ref live, live_rows }) => {
                    let id = BlockId { block, rows, ..wanted[0].id.clone() };
                    difference.taken_back.push(PlannedBlock { id, live: live.clone(), live_rows, ..wanted[0] });
                }
                EitherOrBoth::Right(wanted) => difference.added.push(wanted.clone()),
            }
        }
        difference
    }

    fn beside<'a>(
        &'a self,
        wanted: impl IntoIterator<Item = &'a PlannedBlock>,
    ) -> impl Iterator<Item = EitherOrBoth<&'a CountedBlock, &'a PlannedBlock>> {
        self.counted.iter().merge_join_by(wanted, |counted, wanted| counted.block.cmp(&wanted.id.block))
    }
}

impl CountedBlock {
    fn is_surely(&self, wanted: &PlannedBlock) -> bool {
        self.rows == wanted.id.rows
            && match (&self.live, &wanted.live) {
                (Some(counted), Some(wanted)) => counted.ptr_eq(wanted),
                (counted, wanted) => counted.is_none() && wanted.is_none(),
            }
    }
}

/// The rows of a block that are only in the new mask, and those that are only in the old.
fn compare(old: &CountedBlock, new: &PlannedBlock) -> [Option<PlannedBlock>; 2] {
    let count = new.id.rows.div_ceil(64) as usize;
    let old_words = words(&old.live, old.rows, count);
    let new_words = words(&new.live, new.id.rows, count);
    let mut sides = [(Vec::new(), 0), (Vec::new(), 0)];
    let stretches =
        old_words.chunks(STRETCH_WORDS).zip(new_words.chunks(STRETCH_WORDS)).zip((0..).step_by(STRETCH_WORDS));
    // Most stretches are the same in both, and many of their words can be compared at a time.
    for ((old, new), start) in stretches.filter(|((old, new), _)| old != new) {
        for (index, (&old, &new)) in (start..).zip(old.iter().zip(new)).filter(|(_, (old, new))| old != new) {
            for ((words, rows), word) in sides.iter_mut().zip([new & !old, old & !new]).filter(|&(_, word)| word != 0) {
                words.resize(count, 0);
                words[index] = word;
                *rows += word.count_ones();
            }
        }
    }
    sides.map(|(words, live_rows)| {
        let live = || Some(BooleanBuffer::new(Buffer::from_vec(words), 0, new.id.rows as usize));
        (live_rows > 0).then(|| PlannedBlock { id: new.id.clone(), live: live(), live_rows, ..*new })
    })
}

/// A mask of `rows` rows, padded with zeros to `count` words. A whole block's is usually just that already.
fn words(live: &Option<BooleanBuffer>, rows: u32, count: usize) -> ScalarBuffer<u64> {
    let live = live.clone().unwrap_or_else(|| BooleanBuffer::new_set(rows as usize));
    if live.offset() == 0 && live.len() == 64 * count && live.inner().as_ptr().cast::<u64>().is_aligned() {
        return ScalarBuffer::new(live.into_inner(), 0, count);
    }
    live.bit_chunks().iter_padded().chain(std::iter::repeat(0)).take(count).collect()
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;
    use std::sync::Arc;

    use proptest::prelude::*;

    use super::*;
    use crate::reader::Part;

    /// For each of three blocks, its mask if it is wanted. Only the last can be short, and grow.
    fn blocks(masks: &[Option<Vec<bool>>], last_rows: usize) -> Vec<PlannedBlock> {
        let part = Arc::new(Part::made_up(1, 1));
        let block = |(block, mask): (u32, &Option<Vec<bool>>)| {
            let mask = &mask.as_ref()?[..if block == 2 { last_rows } else { 128 }];
            let id = BlockId { part: part.clone(), block, rows: mask.len() as u32, footer: None };
            let live_rows = mask.iter().filter(|&&is_live| is_live).count() as u32;
            Some(PlannedBlock { live: (live_rows < id.rows).then(|| mask.into()), id, live_rows, size_bytes: 0 })
        };
        (0..).zip(masks).filter_map(block).collect()
    }

    fn rows(blocks: &[PlannedBlock]) -> BTreeSet<(u32, u32)> {
        let rows = |it: &PlannedBlock| {
            let live = (0..it.id.rows).filter(|&row| it.live.as_ref().is_none_or(|live| live.value(row as usize)));
            let live = live.map(|row| (it.id.block, row)).collect_vec();
            assert_eq!(live.len(), it.live_rows as usize);
            live
        };
        blocks.iter().flat_map(rows).collect()
    }

    fn masks() -> impl Strategy<Value = Vec<Option<Vec<bool>>>> {
        let mask = prop_oneof![Just(vec![true; 128]), prop::collection::vec(prop::bool::weighted(0.98), 128)];
        prop::collection::vec(prop::option::weighted(0.8, mask), 3)
    }

    proptest! {
        #[test]
        fn a_difference_is_just_the_rows_that_differ(
            old in masks(), new in masks(), old_rows in 60..=128_usize, new_rows in 60..=128_usize,
        ) {
            let has_shrunk = old[2].is_some() && new[2].is_some() && new_rows < old_rows;
            let (old, new) = (blocks(&old, old_rows), blocks(&new, new_rows));
            let summary = Summary::new(&old, Vec::new());
            prop_assert_eq!(summary.distance(&new.iter().collect_vec()).is_none(), has_shrunk);
            if !has_shrunk && !new.is_empty() {
                let Difference { added, taken_back } = summary.difference(&new);
                prop_assert_eq!(rows(&added), &rows(&new) - &rows(&old));
                prop_assert_eq!(rows(&taken_back), &rows(&old) - &rows(&new));
            }
        }
    }
}
