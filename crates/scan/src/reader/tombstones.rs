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
//!
//! A tombstone in order takes eight bytes, and a mask a bit for each row. So the history is [trimmed](super::trimming) now and
//! then: it starts again from a later count, and may *lack* the blocks that other nodes read. A block that is lacking is never
//! taken to have no dead rows, and asking for its mask is an error.

mod stored;
#[cfg(test)]
mod tests;

use std::sync::Arc;

use datafusion::arrow::buffer::{BooleanBuffer, Buffer};
use parking_lot::Mutex;
use silt_core::{Error, Result};
use silt_part::BLOCK_ROWS;

pub(super) use self::stored::StoredTombstones;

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
    /// How many tombstones came from a bitmap, or have been trimmed. Their order is unknown, so no shorter prefix can be served.
    base: u32,
    count: u32,
    /// `None` for a block that is lacking, which never changes. No row has died in a block beyond the end.
    blocks: Vec<Option<BlockTombstones>>,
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
    /// How many sweeps have passed since a query asked for its mask, if any has.
    idle_sweeps: Option<u8>,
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
        let blocks = Vec::from_iter(masks.into_iter().map(BlockTombstones::of_mask));
        let count = blocks.iter().map(|block| block.dead_in_bitmap).sum();
        Self::of_history(TombstoneHistory { base: count, count, blocks: blocks.into_iter().map(Some).collect() })
    }

    fn of_history(history: TombstoneHistory) -> Self {
        Self { count: history.count, size_bytes: history.size_bytes(), history: Arc::new(Mutex::new(history)) }
    }

    /// Puts together the first `count` tombstones of a part of `rows` rows, without their order. Each block comes from the first
    /// piece that has it.
    pub(super) fn joined(pieces: &[Self], count: u32, rows: u32) -> Result<Self> {
        let mut blocks = Vec::from_iter((0..rows.div_ceil(BLOCK_ROWS)).map(|_| None));
        for piece in pieces {
            if piece.count != count {
                return Err(Error::corrupt(format!("{} tombstones stand for {count}", piece.count)));
            }
            let history = &mut *piece.history.lock();
            for (index, block) in blocks.iter_mut().enumerate().filter(|(_, block)| block.is_none()) {
                *block = match history.blocks.get_mut(index) {
                    Some(own) => own.as_mut().map(|own| own.between(count, count)).transpose()?,
                    None => Some(BlockTombstones::default()),
                };
            }
        }
        TombstoneHistory { base: count, count, blocks }.checked().map(Self::of_history)
    }

    /// About the memory that a file's tombstones take, if one node has all its blocks.
    pub(crate) fn estimated_bytes(rows: u32, dead: u32, published: u32) -> u64 {
        let masks = rows.div_ceil(BLOCK_ROWS).min(dead) as usize * BLOCK_WORDS * size_of::<u64>();
        (masks + dead.saturating_sub(published) as usize * size_of::<(u32, u16)>()) as u64
    }

    /// Returns this prefix followed by tombstones for `positions`, in a part of `rows` rows.
    pub(super) fn extended(&self, positions: &[u32], rows: u32) -> Result<Self> {
        let history = &mut *self.history.lock();
        assert!(self.count <= history.count, "a prefix is never longer than the history that it shares");
        let blocks = history.blocks.len().max(rows.div_ceil(BLOCK_ROWS) as usize);
        history.blocks.resize_with(blocks, || Some(BlockTombstones::default()));
        // Another query may have brought some of them already.
        for &position in positions.iter().skip((history.count - self.count) as usize) {
            let (block, row) = place(position, rows)?;
            if let Some(block) = &mut history.blocks[block] {
                block.tombstones.push((history.count, row));
            }
            history.count += 1;
        }
        let size_bytes = history.size_bytes();
        Ok(Self { count: self.count + positions.len() as u32, history: self.history.clone(), size_bytes })
    }

    /// Returns the first `count` tombstones, or `None` if that is more than this prefix has or fewer than its bitmap
    /// had.
    pub(super) fn first(&self, count: u32) -> Option<Self> {
        let is_in_reach = (self.history.lock().base..=self.count).contains(&count);
        is_in_reach.then(|| Self { count, ..self.clone() })
    }

    /// Whether it has all of these blocks.
    pub fn has(&self, blocks: impl IntoIterator<Item = u32>) -> bool {
        let history = self.history.lock();
        blocks.into_iter().all(|block| !matches!(history.blocks.get(block as usize), Some(None)))
    }

    pub(super) fn is_whole(&self) -> bool {
        self.history.lock().blocks.iter().all(Option::is_some)
    }

    /// Returns the same tombstones of some blocks as a bitmap would give them, which is all that a peer borrows.
    pub(super) fn without_order(&self, keep: impl Fn(u32) -> bool) -> Result<Self> {
        let mut history = self.history.lock().between(self.count, self.count, |block, _| keep(block))?;
        history.blocks.iter_mut().flatten().for_each(|block| block.idle_sweeps = None);
        Ok(Self::of_history(history))
    }

    /// Counts one more sweep, and returns the fewest that any block has gone unread for.
    pub(super) fn note_sweep(&self) -> Option<u8> {
        let mut history = self.history.lock();
        let counts = history.blocks.iter_mut().flatten().filter_map(|block| block.idle_sweeps.as_mut());
        counts.fold(None, |fewest, sweeps| {
            *sweeps = sweeps.saturating_add(1);
            Some(fewest.unwrap_or(u8::MAX).min(*sweeps))
        })
    }

    /// Returns the same prefix without the order of its first `base` tombstones, and with only the blocks to `keep`, which is told
    /// for how many sweeps each has gone unread. It is `None` if that would free nothing. Other prefixes are not affected.
    pub(super) fn trimmed(&self, base: u32, keep: impl Fn(u32, Option<u8>) -> bool) -> Result<Option<Self>> {
        let mut history = self.history.lock();
        let base = base.clamp(history.base, self.count);
        let keeps_all =
            (0..).zip(&history.blocks).all(|(at, it)| it.as_ref().is_none_or(|it| keep(at, it.idle_sweeps)));
        if base == history.base && keeps_all {
            return Ok(None);
        }
        Ok(Some(Self::of_history(history.between(base, self.count, keep)?)))
    }

    /// Returns the mask of a block of `rows` rows, or `None` if all of them are live.
    pub fn mask(&self, block: u32, rows: u32) -> Result<Option<LiveMask>> {
        let mut history = self.history.lock();
        let Some(block) = history.read_block(block)? else { return Ok(None) };
        block.bring_to(self.count)?;
        let dead = block.dead_in_bitmap + block.applied as u32;
        let mask = block.mask.clone().filter(|_| dead > 0);
        Ok(mask.map(|mask| LiveMask { live: BooleanBuffer::new(mask, 0, rows as usize), dead }))
    }

    /// The rising positions in these rising blocks whose rows are dead here, and live in a prefix of the same part that is no longer.
    /// It costs what has died between the two, unless the order of that has been trimmed.
    pub fn died_since(&self, earlier: &Self, blocks: impl Iterator<Item = u32>) -> Result<Vec<u32>> {
        assert!(earlier.count <= self.count, "rows only die");
        let mut positions = Vec::new();
        let mut history = self.history.lock();
        if history.base > earlier.count {
            drop(history);
            for block in blocks {
                let Some(now) = self.mask(block, BLOCK_ROWS)? else { continue };
                let died = !&now.live;
                let died = earlier.mask(block, BLOCK_ROWS)?.map_or(died.clone(), |then| &then.live & &died);
                positions.extend(died.set_indices_u32().map(|row| block * BLOCK_ROWS + row));
            }
            return Ok(positions);
        }
        for block in blocks {
            let Some(kept) = history.read_block(block)? else { break };
            if earlier.count < self.count {
                let start = positions.len();
                let since = kept.tombstones.iter().rev().take_while(|&&(number, _)| number >= earlier.count);
                let between = since.filter(|&&(number, _)| number < self.count);
                positions.extend(between.map(|&(_, row)| block * BLOCK_ROWS + u32::from(row)));
                positions[start..].sort_unstable();
            }
        }
        match positions.windows(2).find(|pair| pair[0] == pair[1]) {
            Some(pair) => Err(Error::corrupt(format!("row {} has two tombstones", pair[0]))),
            None => Ok(positions),
        }
    }

    pub fn size_bytes(&self) -> usize {
        self.size_bytes
    }
}

impl TombstoneHistory {
    /// Notes that a block is in use. It is `None` if no row has died in it, or in any later one.
    fn read_block(&mut self, block: u32) -> Result<Option<&mut BlockTombstones>> {
        let Some(kept) = self.blocks.get_mut(block as usize) else { return Ok(None) };
        let kept =
            kept.as_mut().ok_or_else(|| Error::internal(format!("the tombstones of block {block} are lacking")))?;
        kept.idle_sweeps = Some(0);
        Ok(Some(kept))
    }

    fn size_bytes(&self) -> usize {
        self.blocks.iter().map(|block| block.as_ref().map_or(size_of_val(block), BlockTombstones::size_bytes)).sum()
    }

    /// A history of some of its blocks, that starts from `base` and ends at `count`.
    fn between(&mut self, base: u32, count: u32, keep: impl Fn(u32, Option<u8>) -> bool) -> Result<Self> {
        assert!(self.base <= base && base <= count && count <= self.count, "a history can only be cut shorter");
        let blocks = (0..).zip(&mut self.blocks).map(|(index, block)| {
            block.as_mut().filter(|block| keep(index, block.idle_sweeps)).map(|it| it.between(base, count)).transpose()
        });
        Ok(Self { base, count, blocks: blocks.collect::<Result<_>>()? })
    }

    /// Refuses blocks that came from elsewhere, unless they add up.
    fn checked(self) -> Result<Self> {
        let kept = || self.blocks.iter().flatten();
        let in_masks: u64 = kept().map(|block| u64::from(block.dead_in_bitmap)).sum();
        let in_order: u64 = kept().map(|block| block.tombstones.len() as u64).sum();
        let is_whole = kept().count() == self.blocks.len();
        let adds_up = |found: u64, all: u32| found == u64::from(all) || !is_whole && found < u64::from(all);
        let is_in_order = |block: &BlockTombstones| {
            block.tombstones.is_sorted_by(|a, b| a.0 < b.0)
                && block.tombstones.iter().all(|(number, _)| (self.base..self.count).contains(number))
        };
        let is_sound = self.base <= self.count
            && adds_up(in_masks, self.base)
            && adds_up(in_order, self.count - self.base)
            && kept().all(is_in_order);
        if is_sound { Ok(self) } else { Err(Error::corrupt("the tombstones of a part's blocks do not add up")) }
    }
}

impl BlockTombstones {
    fn of_mask(mask: Option<Vec<u64>>) -> Self {
        let dead_in_bitmap = mask.iter().flatten().map(|word| word.count_zeros()).sum();
        Self { dead_in_bitmap, mask: mask.map(Buffer::from_vec), ..Self::default() }
    }

    /// The same block with the part's first `base` tombstones in its bitmap, and none after the first `count`.
    fn between(&mut self, base: u32, count: u32) -> Result<Self> {
        self.bring_to(count)?;
        let before = self.tombstones.partition_point(|&(number, _)| number < base);
        Ok(Self {
            tombstones: self.tombstones[before..self.applied].to_vec(),
            mask: self.mask.clone(),
            applied: self.applied - before,
            dead_in_bitmap: self.dead_in_bitmap + before as u32,
            idle_sweeps: self.idle_sweeps,
        })
    }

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
