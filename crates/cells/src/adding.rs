//! Adds blocks up by their keys. Summing rows, merging runs and answering a reader all come to this.
//!
//! The codes of a cell's keys are the digits of one number. If there are few such numbers, that is the cell's slot in an array.
//! Otherwise the numbers are sorted, and the distinct ones are the slots. Either way the result is in order, and has no zeros.

use itertools::Itertools;
use silt_core::Result;

use crate::block::{BLOCK_CELLS, CellBlock, bound_of};
use crate::key_column::{CodedKey, KeyDomain, KeyRecoding};
use crate::loops::{at_ascending, mapped, update_each};
use crate::ranks::{RankedNumbers, bits_below};
use crate::sums::SlotTotals;

/// Clearing this many totals and looking through them costs about as much as sorting a cell.
const TOTALS_PER_CELL: usize = 10;
const FREE_TOTALS: usize = 2048;
const MAX_TOTALS: usize = 1 << 24;

/// Whether an array of so many totals is the quicker way to add up so many cells.
fn is_worth_an_array(totals: usize, cells: usize) -> bool {
    totals <= MAX_TOTALS.min(FREE_TOTALS + TOTALS_PER_CELL * cells)
}

/// One key of several blocks: all their values, and the way there from each block's codes.
pub(crate) struct SharedKey {
    domain: KeyDomain,
    recodings: Vec<KeyRecoding>,
    /// Every code is below this.
    base: u32,
}

impl SharedKey {
    /// Returns `None` if the domains have no [union](KeyDomain::union).
    pub fn of(keys: &[&CodedKey]) -> Result<Option<Self>> {
        KeyDomain::check_bytes(keys.iter().map(|key| key.domain.size_bytes()))?;
        let has_nulls = keys.iter().any(|key| key.has_nulls);
        let union = KeyDomain::union(&keys.iter().map(|key| &key.domain).collect_vec());
        Ok(union.map(|(domain, recodings)| Self {
            base: (domain.len() + u32::from(has_nulls)).max(1),
            domain,
            recodings,
        }))
    }

    /// As [`Self::of`], but it codes the blocks' keys anew if it must, or if their domains are far longer than they are.
    fn made_for(blocks: &mut [CellBlock], key: usize) -> Result<Self> {
        let shared = |blocks: &[CellBlock]| Self::of(&blocks.iter().map(|block| &block.keys[key]).collect_vec());
        for block in &mut *blocks {
            if let Some(tightened) = block.keys[key].tightened() {
                block.keys[key] = tightened;
            }
        }
        if let Some(shared) = shared(blocks)? {
            return Ok(shared);
        }
        blocks.iter_mut().for_each(|block| block.keys[key] = block.keys[key].listed());
        Ok(shared(blocks)?.expect("no domain is a span"))
    }

    fn bits(&self) -> u32 {
        bits_below(self.base as usize)
    }
}

/// A slot for every combination of the keys of some blocks, which may be added one at a time.
pub(crate) struct CellArray {
    keys: Vec<SharedKey>,
    totals: SlotTotals,
}

impl CellArray {
    /// Gives the keys back if an array is not worth having for so many cells.
    pub fn new(keys: Vec<SharedKey>, bounds: &[u64], cells: usize) -> Result<Self, Vec<SharedKey>> {
        let slots = keys.iter().fold(1_usize, |slots, key| slots.saturating_mul(key.base as usize));
        if !is_worth_an_array(slots.saturating_mul(bounds.len()), cells) {
            return Err(keys);
        }
        Ok(Self { keys, totals: SlotTotals::new(slots, bounds) })
    }

    /// `source` says which of the blocks that the keys came from it is, or was picked from.
    pub fn add(&mut self, source: usize, block: &CellBlock) -> Result<()> {
        let mut slots = Vec::new();
        for (own, &SharedKey { base, ref recodings, .. }) in block.keys.iter().zip(&self.keys) {
            slots.resize(block.cells, 0_u32);
            recodings[source]
                .apply(&own.codes, &mut slots, move |slot, code| *slot = slot.wrapping_mul(base).wrapping_add(code));
        }
        self.totals.add(&slots, &block.measures)
    }

    pub fn into_blocks(self) -> impl Iterator<Item = CellBlock> {
        blocks_of(self.totals, move |slots| {
            let mut rest = slots.to_vec();
            let last_digits = |&SharedKey { base, ref domain, .. }: &SharedKey| {
                // Doubles are divided several at a time, and are exact for integers of this size.
                let higher = mapped(&rest, move |slot| (f64::from(slot) / f64::from(base)) as u32);
                update_each(&mut rest, &higher, move |slot, higher| {
                    *slot = slot.wrapping_sub(higher.wrapping_mul(base))
                });
                CodedKey::pruned(domain, &std::mem::replace(&mut rest, higher))
            };
            let mut keys = self.keys.iter().rev().map(last_digits).collect_vec();
            keys.reverse();
            keys
        })
    }
}

/// The filled slots, in blocks of equal size.
fn blocks_of(totals: SlotTotals, keys_of: impl Fn(&[u32]) -> Vec<CodedKey>) -> impl Iterator<Item = CellBlock> {
    let filled = totals.filled();
    let blocks = filled.len().div_ceil(BLOCK_CELLS);
    (0..blocks).map(move |block| {
        let slots = &filled[block * filled.len() / blocks..(block + 1) * filled.len() / blocks];
        CellBlock::new(slots.len(), keys_of(slots), totals.at(slots))
    })
}

/// The sum of blocks that have the same columns. It is meant for up to a few times [`BLOCK_CELLS`].
pub(crate) fn add_up(mut blocks: Vec<CellBlock>) -> Result<Vec<CellBlock>> {
    let Some(first) = blocks.first() else { return Ok(Vec::new()) };
    let bounds = (0..first.measures.len()).map(|measure| bound_of(blocks.iter(), measure)).collect_vec();
    let keys = (0..first.keys.len()).map(|key| SharedKey::made_for(&mut blocks, key)).try_collect()?;
    let cells = blocks.iter().map(|block| block.cells).sum();
    match CellArray::new(keys, &bounds, cells) {
        Ok(mut array) => {
            blocks.iter().enumerate().try_for_each(|(source, block)| array.add(source, block))?;
            Ok(array.into_blocks().collect())
        }
        Err(keys) => add_by_sorting(&blocks, &keys, &bounds, cells),
    }
}

/// The codes of a cell's keys are packed into one integer. Whenever no more fit, those so far are replaced by their rank.
fn add_by_sorting(blocks: &[CellBlock], keys: &[SharedKey], bounds: &[u64], cells: usize) -> Result<Vec<CellBlock>> {
    let starts = blocks.iter().scan(0, |start, block| Some(std::mem::replace(start, *start + block.cells)));
    let placed = blocks.iter().zip(starts).collect_vec();
    let (mut numbers, mut key_bits) = (vec![0_u64; cells], 0);
    // For each key, the distinct numbers that were replaced by their ranks just before it was packed.
    let mut replaced = vec![None; keys.len()];
    for (at, key) in keys.iter().enumerate().filter(|(_, key)| key.bits() > 0) {
        let bits = key.bits();
        if key_bits + bits + bits_below(cells) > u64::BITS {
            let RankedNumbers { ranks, distinct } = RankedNumbers::of(numbers, key_bits);
            key_bits = bits_below(distinct.len());
            numbers = mapped(&ranks, u64::from);
            replaced[at] = Some(distinct);
        }
        for (&(block, start), recoding) in placed.iter().zip(&key.recodings) {
            let pack = move |number: &mut u64, code| *number = number.wrapping_shl(bits) | u64::from(code);
            recoding.apply(&block.keys[at].codes, &mut numbers[start..], pack);
        }
        key_bits += bits;
    }
    let RankedNumbers { ranks, distinct } = RankedNumbers::of(numbers, key_bits);
    let mut totals = SlotTotals::new(distinct.len(), bounds);
    placed.iter().try_for_each(|&(block, start)| totals.add(&ranks[start..], &block.measures))?;

    let keys_of = |slots: &[u32]| {
        let (mut numbers, mut shift) = (at_ascending(&distinct, slots), 0);
        let unpack = |(key, replaced): (&SharedKey, &Option<Vec<u64>>)| {
            let mask = (1 << key.bits()) - 1;
            let codes = mapped(&numbers, move |number| number.wrapping_shr(shift) as u32 & mask);
            shift += key.bits();
            if let Some(replaced) = replaced {
                numbers = mapped(&numbers, |number| replaced[(number >> shift) as usize]).into();
                shift = 0;
            }
            CodedKey::pruned(&key.domain, &codes)
        };
        let mut keys = keys.iter().zip(&replaced).rev().map(unpack).collect_vec();
        keys.reverse();
        keys
    };
    Ok(blocks_of(totals, keys_of).collect())
}
