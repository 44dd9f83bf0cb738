//! Which rows of a part are live, at any count of its tombstones.
//!
//! Nearly every query sees a different count, so masks are never built afresh. They are kept at the highest count
//! that this node has seen, beside the tombstones that led there. A newer snapshot clears a few more bits and an
//! older one sets a few again, and either copies only the blocks that it changes.
//!
//! ```text
//! bitmap {3}, then 7 40 8       kept at 4: {3, 7, 8, 40} dead       at 2: revive 40 and 8
//! ```

use datafusion::arrow::buffer::{BooleanBuffer, Buffer};
use serde::{Deserialize, Serialize};
use silt_core::{Error, Result};
use silt_part::BLOCK_ROWS;

const BLOCK_WORDS: usize = BLOCK_ROWS as usize / 64;

/// The first tombstones of one part. It has no `Default`: "not loaded yet" is not "nothing deleted".
#[derive(Clone)]
pub(super) struct Tombstones {
    /// How many came as a bitmap, whose order is unknown. No lower count can be served.
    base: u32,
    /// The positions of the rest, in the order that they died.
    tail: imbl::Vector<u32>,
    masks: Masks,
}

/// A bit for each row of each block, set while the row lives. A block in which nothing has died has no mask.
#[derive(Clone)]
pub struct Masks(Vec<Option<Buffer>>);

impl Tombstones {
    /// From the positions in a published bitmap, which may be none.
    pub fn from_bitmap(dead: impl IntoIterator<Item = u32>, rows: u32) -> Result<Self> {
        let mut masks = Masks::all_live();
        let mut base = 0;
        masks.flip(dead.into_iter().inspect(|_| base += 1), rows, true)?;
        Ok(Self { base, tail: imbl::Vector::new(), masks })
    }

    pub fn count(&self) -> u32 {
        self.base + self.tail.len() as u32
    }

    /// With the tombstones that come next, in a part of this many rows.
    pub fn extended(&self, positions: &[u32], rows: u32) -> Result<Self> {
        let mut extended = self.clone();
        extended.masks.flip(positions.iter().copied(), rows, true)?;
        extended.tail.extend(positions.iter().copied());
        Ok(extended)
    }

    /// The masks under the first `dead` tombstones, unless that count is out of reach.
    pub fn masks_at(&self, dead: u32) -> Option<Masks> {
        let later = self.count().checked_sub(dead).filter(|_| dead >= self.base)?;
        let mut masks = self.masks.clone();
        masks.flip(self.tail.iter().rev().take(later as usize).copied(), u32::MAX, false).ok()?;
        Some(masks)
    }

    /// Only the first `dead`, as if they had come in a bitmap.
    pub fn first(&self, dead: u32) -> Option<Self> {
        Some(Self { base: dead, tail: imbl::Vector::new(), masks: self.masks_at(dead)? })
    }

    pub fn size_bytes(&self) -> usize {
        let masks = self.masks.0.iter().flatten().count() * BLOCK_WORDS * size_of::<u64>();
        masks + self.masks.0.len() * size_of::<Buffer>() + self.tail.len() * size_of::<u32>()
    }
}

impl Masks {
    pub fn all_live() -> Self {
        Self(Vec::new())
    }

    /// The live ones among the first `rows` rows of a block. `None` means all of them.
    pub fn block(&self, block: u32, rows: u32) -> Option<BooleanBuffer> {
        let mask = self.0.get(block as usize)?.clone()?;
        Some(BooleanBuffer::new(mask, 0, rows as usize))
    }

    /// Kills live rows, or revives dead ones. Every bit must change, which is what makes the dead count exact.
    fn flip(&mut self, positions: impl Iterator<Item = u32>, rows: u32, were_live: bool) -> Result<()> {
        let mut copies: Vec<Option<Vec<u64>>> = Vec::new();
        for position in positions {
            if position >= rows {
                return Err(Error::corrupt(format!("a tombstone names row {position} of {rows}")));
            }
            let (block, row) = ((position / BLOCK_ROWS) as usize, (position % BLOCK_ROWS) as usize);
            if block >= copies.len() {
                copies.resize(block + 1, None);
                self.0.resize(self.0.len().max(block + 1), None);
            }
            let words = copies[block].get_or_insert_with(|| match &self.0[block] {
                Some(mask) => mask.typed_data().to_vec(),
                None => vec![u64::MAX; BLOCK_WORDS],
            });
            let (word, bit) = (&mut words[row / 64], 1 << (row % 64));
            if (*word & bit != 0) != were_live {
                return Err(Error::corrupt(format!("row {position} has two tombstones")));
            }
            *word ^= bit;
        }
        for (mask, copy) in self.0.iter_mut().zip(copies) {
            if let Some(words) = copy {
                *mask = Some(Buffer::from_vec(words));
            }
        }
        Ok(())
    }
}

/// The form that the disk cache holds.
#[derive(Serialize, Deserialize)]
pub(super) struct Flat(u32, imbl::Vector<u32>, Vec<Option<Vec<u64>>>);

impl From<&Tombstones> for Flat {
    fn from(Tombstones { base, tail, masks }: &Tombstones) -> Self {
        Self(*base, tail.clone(), masks.0.iter().map(|mask| Some(mask.as_ref()?.typed_data().to_vec())).collect())
    }
}

impl From<Flat> for Tombstones {
    fn from(Flat(base, tail, masks): Flat) -> Self {
        Self { base, tail, masks: Masks(masks.into_iter().map(|words| words.map(Buffer::from_vec)).collect()) }
    }
}

#[cfg(test)]
mod tests {
    use itertools::Itertools;
    use proptest::prelude::*;

    use super::*;

    const ROWS: u32 = 2 * BLOCK_ROWS + 100;

    fn dead_rows(masks: &Masks) -> Vec<u32> {
        let dead = |block: u32| {
            let dead = masks.block(block, BLOCK_ROWS).map(|live| Vec::from_iter((!&live).set_indices_u32()));
            dead.into_iter().flatten().map(move |row| block * BLOCK_ROWS + row)
        };
        (0..3).flat_map(dead).collect()
    }

    proptest! {
        #[test]
        fn every_count_from_the_bitmap_on_is_a_prefix(order in prop::collection::vec(0..ROWS, 5..40), step in 1_usize..9) {
            let order = Vec::from_iter(order.into_iter().unique());
            let mut kept = vec![Tombstones::from_bitmap(order[..2].iter().copied(), ROWS).unwrap()];
            for next in order[2..].chunks(step) {
                kept.push(kept.last().unwrap().extended(next, ROWS).unwrap());
            }
            kept.push(Flat::from(kept.last().unwrap()).into());
            // The earlier ones are checked too: queries still hold them, so extending must not have changed them.
            for (tombstones, dead) in kept.iter().cartesian_product(0..=order.len()) {
                let served = (2..=tombstones.count() as usize).contains(&dead);
                let expected = served.then(|| Vec::from_iter(order[..dead].iter().copied().sorted()));
                prop_assert_eq!(tombstones.masks_at(dead as u32).as_ref().map(dead_rows), expected);
            }
        }
    }

    #[test]
    fn a_tombstone_that_would_spoil_the_count_is_refused() {
        let tombstones = Tombstones::from_bitmap([3], 10).unwrap();
        assert!(tombstones.extended(&[9], 10).is_ok());
        for spoiled in [&[3][..], &[4, 4], &[10]] {
            assert!(tombstones.extended(spoiled, 10).is_err());
        }
    }
}
