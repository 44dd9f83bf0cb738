//! Turns a prefix of a part's tombstones into masks of its live rows.
//!
//! Nearly every query sees a different number of tombstones, and reads only some of the part's blocks. So tombstones
//! are filed by block as they arrive, and each block keeps one mask, which is moved to a query's count only when that
//! query asks for it. A newer snapshot clears a few more bits, and an older one sets a few again:
//!
//! ```text
//! bitmap {3}, then tombstones 7, 40, 8      at count 4: {3, 7, 8, 40} are dead      at count 2: {3, 7} are dead
//! ```
//!
//! A mask that has been handed out never changes: it is copied first if another query is still reading it. A row has at
//! most one tombstone, and a second one is reported as corruption.

use std::sync::Arc;

use datafusion::arrow::buffer::{BooleanBuffer, Buffer};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use silt_core::{Error, Result};
use silt_part::BLOCK_ROWS;

const BLOCK_WORDS: usize = BLOCK_ROWS as usize / 64;

/// The first `count` tombstones of one part. It has no `Default`, because "not loaded yet" must never be mistaken for
/// "nothing deleted".
#[derive(Clone)]
pub struct TombstonePrefix {
    count: u32,
    /// Shared with longer and shorter prefixes of the same part. It is only appended to, and always has at least
    /// `count` tombstones.
    history: Arc<Mutex<TombstoneHistory>>,
    /// Its size when it was made. The cache needs a weight that never changes.
    pub(super) size_bytes: usize,
}

struct TombstoneHistory {
    /// How many tombstones came from a bitmap. Their order is unknown, so no shorter prefix can be served.
    base: u32,
    count: u32,
    blocks: Vec<BlockTombstones>,
}

#[derive(Default)]
struct BlockTombstones {
    /// The block's tombstones that came after the bitmap, in order. Each is its number among the part's, and its row in
    /// the block.
    tombstones: Vec<(u32, u16)>,
    /// A bit for each row, set if the row is live after the bitmap and the first `applied` of `tombstones`. It is
    /// absent until some row is dead.
    mask: Option<Buffer>,
    applied: usize,
    dead_in_bitmap: u32,
}

/// The live rows of a block in which some have died.
pub struct LiveMask {
    pub live: BooleanBuffer,
    pub dead: u32,
}

impl TombstonePrefix {
    pub(super) fn none() -> Self {
        Self::of_masks(Vec::new())
    }

    /// Makes the prefix that a delete bitmap holds, for a part of `rows` rows.
    pub(super) fn from_bitmap(dead: impl IntoIterator<Item = u32>, rows: u32) -> Result<Self> {
        let mut masks = vec![None; rows.div_ceil(BLOCK_ROWS) as usize];
        for position in dead {
            let (block, row) = place(position, rows)?;
            flip(masks[block].get_or_insert_with(all_live), row, true)?;
        }
        Ok(Self::of_masks(masks))
    }

    fn of_masks(masks: Vec<Option<Vec<u64>>>) -> Self {
        let block = |mask: Option<Vec<u64>>| BlockTombstones {
            dead_in_bitmap: mask.iter().flatten().map(|word| word.count_zeros()).sum(),
            mask: mask.map(Buffer::from_vec),
            ..BlockTombstones::default()
        };
        let blocks = Vec::from_iter(masks.into_iter().map(block));
        let count = blocks.iter().map(|block| block.dead_in_bitmap).sum();
        let size_bytes = blocks.iter().map(BlockTombstones::size_bytes).sum();
        Self { count, history: Arc::new(Mutex::new(TombstoneHistory { base: count, count, blocks })), size_bytes }
    }

    /// Returns this prefix followed by tombstones for `positions`, in a part of `rows` rows.
    pub(super) fn extended(&self, positions: &[u32], rows: u32) -> Result<Self> {
        let history = &mut *self.history.lock();
        assert!(self.count <= history.count, "a prefix is never longer than the history that it shares");
        let blocks = history.blocks.len().max(rows.div_ceil(BLOCK_ROWS) as usize);
        history.blocks.resize_with(blocks, BlockTombstones::default);
        // Another query may have brought some of them already.
        for &position in positions.iter().skip((history.count - self.count) as usize) {
            let (block, row) = place(position, rows)?;
            history.blocks[block].tombstones.push((history.count, row));
            history.count += 1;
        }
        let size_bytes = history.blocks.iter().map(BlockTombstones::size_bytes).sum();
        Ok(Self { count: self.count + positions.len() as u32, history: self.history.clone(), size_bytes })
    }

    /// Returns the first `count` tombstones, or `None` if that is more than this prefix has or fewer than its bitmap
    /// had.
    pub(super) fn first(&self, count: u32) -> Option<Self> {
        let is_in_reach = (self.history.lock().base..=self.count).contains(&count);
        is_in_reach.then(|| Self { count, ..self.clone() })
    }

    /// Returns the same tombstones as a bitmap would give them, which is all that a peer borrows.
    pub(super) fn without_order(&self) -> Result<Self> {
        let blocks = self.history.lock().blocks.len() as u32;
        let words = |mask: LiveMask| mask.live.inner().typed_data().to_vec();
        let masks = (0..blocks).map(|block| Ok(self.mask(block, BLOCK_ROWS)?.map(words)));
        Ok(Self::of_masks(masks.collect::<Result<_>>()?))
    }

    /// Returns the mask of a block of `rows` rows, or `None` if all of them are live.
    pub fn mask(&self, block: u32, rows: u32) -> Result<Option<LiveMask>> {
        let mut history = self.history.lock();
        let Some(block) = history.blocks.get_mut(block as usize) else { return Ok(None) };
        block.bring_to(self.count)?;
        let dead = block.dead_in_bitmap + block.applied as u32;
        let mask = block.mask.clone().filter(|_| dead > 0);
        Ok(mask.map(|mask| LiveMask { live: BooleanBuffer::new(mask, 0, rows as usize), dead }))
    }
}

impl BlockTombstones {
    /// Its size in memory, including a mask that has yet to be built.
    fn size_bytes(&self) -> usize {
        let mask_words = if self.mask.is_some() || !self.tombstones.is_empty() { BLOCK_WORDS } else { 0 };
        size_of::<Self>() + mask_words * size_of::<u64>() + self.tombstones.capacity() * size_of::<(u32, u16)>()
    }

    /// Applies or undoes tombstones until the mask reflects exactly the part's first `count`.
    fn bring_to(&mut self, count: u32) -> Result<()> {
        // Most blocks of a large table have had no tombstone lately, and each step of a search misses the processor's cache.
        let wanted = match self.tombstones.last() {
            Some(&(last, _)) if last >= count => self.tombstones.partition_point(|&(number, _)| number < count),
            _ => self.tombstones.len(),
        };
        if wanted == self.applied {
            return Ok(());
        }
        let own = |mask: Buffer| mask.into_vec().unwrap_or_else(|shared| shared.typed_data().to_vec());
        let mut words = self.mask.take().map_or_else(all_live, own);
        let mut outcome = Ok(());
        while outcome.is_ok() && self.applied != wanted {
            let kills = self.applied < wanted;
            let next = if kills { self.applied } else { self.applied - 1 };
            outcome = flip(&mut words, self.tombstones[next].1, kills);
            if outcome.is_ok() {
                self.applied = next + usize::from(kills);
            }
        }
        self.mask = Some(Buffer::from_vec(words));
        outcome
    }
}

fn all_live() -> Vec<u64> {
    vec![u64::MAX; BLOCK_WORDS]
}

/// Splits a position into its block and its row in that block.
fn place(position: u32, rows: u32) -> Result<(usize, u16)> {
    if position >= rows {
        return Err(Error::corrupt(format!("a tombstone names row {position} of {rows}")));
    }
    Ok(((position / BLOCK_ROWS) as usize, (position % BLOCK_ROWS) as u16))
}

/// Marks a live row dead, or a dead row live. It fails unless the bit changes, which keeps the count of dead rows
/// exact.
#[inline]
fn flip(words: &mut [u64], row: u16, was_live: bool) -> Result<()> {
    let word = &mut words[usize::from(row / 64)];
    let bit = 1 << (row % 64);
    if (*word & bit != 0) != was_live {
        return Err(Error::corrupt(format!("row {row} of a block has two tombstones")));
    }
    *word ^= bit;
    Ok(())
}

/// Tombstones as the disk cache holds them and peers lend them. They keep their order, so that after a time on disk they
/// still serve the snapshots that they served before.
#[derive(Serialize, Deserialize)]
pub(super) struct StoredTombstones {
    /// The bitmap, as one mask for each block.
    masks: Result<Vec<Option<Vec<u64>>>>,
    /// The positions of the tombstones that follow it.
    tail: Vec<u32>,
}

impl From<&TombstonePrefix> for StoredTombstones {
    fn from(tombstones: &TombstonePrefix) -> Self {
        let history = tombstones.history.lock();
        let mut tail = vec![0; (tombstones.count - history.base) as usize];
        for (index, block) in (0..).zip(&history.blocks) {
            for &(number, row) in block.tombstones.iter().take_while(|(number, _)| *number < tombstones.count) {
                tail[(number - history.base) as usize] = index * BLOCK_ROWS + u32::from(row);
            }
        }
        // The masks are wound back on copies, because queries want them where they are.
        let of_bitmap = |block: &BlockTombstones| {
            let Some(mask) = block.mask.as_ref().filter(|_| block.dead_in_bitmap > 0) else { return Ok(None) };
            let mut words = mask.typed_data().to_vec();
            block.tombstones[..block.applied].iter().try_for_each(|&(_, row)| flip(&mut words, row, false))?;
            Ok(Some(words))
        };
        Self { masks: history.blocks.iter().map(of_bitmap).collect(), tail }
    }
}

impl TryFrom<StoredTombstones> for TombstonePrefix {
    type Error = Error;

    fn try_from(StoredTombstones { masks, tail }: StoredTombstones) -> Result<Self> {
        let masks = masks?;
        if masks.iter().flatten().any(|mask| mask.len() != BLOCK_WORDS) {
            return Err(Error::corrupt("a mask of tombstones does not cover one block"));
        }
        let rows = (masks.len() as u32).saturating_mul(BLOCK_ROWS);
        Self::of_masks(masks).extended(&tail, rows)
    }
}

#[cfg(test)]
mod tests {
    use itertools::Itertools;
    use proptest::prelude::*;

    use super::*;

    const ROWS: u32 = 2 * BLOCK_ROWS + 100;

    #[test]
    fn a_short_mask_from_a_peer_is_refused() {
        let stored = StoredTombstones { masks: Ok(vec![Some(vec![0])]), tail: Vec::new() };
        assert!(TombstonePrefix::try_from(stored).is_err());
    }

    fn masks(tombstones: &TombstonePrefix) -> Vec<Option<LiveMask>> {
        (0..3).map(|block| tombstones.mask(block, BLOCK_ROWS).unwrap()).collect()
    }

    fn dead_rows(masks: &[Option<LiveMask>]) -> Vec<u32> {
        let mut rows = Vec::new();
        for (block, LiveMask { live, dead }) in
            (0..).zip(masks).filter_map(|(block, mask)| Some((block, mask.as_ref()?)))
        {
            assert_eq!(live.count_set_bits() as u32 + dead, BLOCK_ROWS);
            rows.extend((!live).set_indices_u32().map(|row| block * BLOCK_ROWS + row));
        }
        rows
    }

    proptest! {
        #[test]
        fn every_count_from_the_bitmap_on_is_a_prefix(
            order in prop::collection::vec(0..ROWS, 5..40),
            steps in prop::collection::vec((any::<prop::sample::Index>(), 0_usize..9), 1..20),
            counts in prop::collection::vec(0_u32..40, 1..20),
        ) {
            let order = Vec::from_iter(order.into_iter().unique());
            let first = |count: u32| Vec::from_iter(order[..count as usize].iter().copied().sorted());
            let mut kept = vec![TombstonePrefix::from_bitmap(order[..2].iter().copied(), ROWS).unwrap()];
            // Any prefix may be extended, not only the longest.
            for (which, more) in steps {
                let next = Vec::from_iter(order[which.get(&kept).count as usize..].iter().copied().take(more));
                kept.push(which.get(&kept).extended(&next, ROWS).unwrap());
            }
            let mut held = Vec::new();
            for (tombstones, &count) in kept.iter().cartesian_product(&counts) {
                let served = tombstones.first(count);
                prop_assert_eq!(served.is_some(), (2..=tombstones.count).contains(&count));
                let Some(served) = served else { continue };
                let from_disk = TombstonePrefix::try_from(StoredTombstones::from(&served)).unwrap();
                prop_assert_eq!(from_disk.count, count);
                for earlier in [count, 2, count / 2 + 1] {
                    prop_assert_eq!(dead_rows(&masks(&from_disk.first(earlier).unwrap())), first(earlier));
                }
                let flattened = served.without_order().unwrap();
                prop_assert_eq!((flattened.count, dead_rows(&masks(&flattened))), (count, first(count)));
                prop_assert_eq!(dead_rows(&masks(&served)), first(count));
                held.extend((count % 3 == 0).then(|| (count, masks(&served))));
            }
            // Queries were still reading these, so nothing since may have changed them.
            for (count, masks) in held {
                prop_assert_eq!(dead_rows(&masks), first(count));
            }
        }
    }

    #[test]
    fn a_tombstone_that_would_spoil_the_count_is_refused() {
        let is_refused = |next: &[u32]| {
            let before = TombstonePrefix::from_bitmap([3], 10).unwrap();
            let outcome = before.extended(next, 10).and_then(|after| after.mask(0, 10));
            assert_eq!(dead_rows(&masks(&before)), [3]);
            outcome.is_err()
        };
        assert_eq!([&[9][..], &[3], &[4, 4], &[10]].map(is_refused), [false, true, true, true]);
    }
}
