//! Adds blocks up by their keys. Summing rows, merging runs and answering a reader all come to this.
//!
//! The codes of a cell's keys are the digits of one number. If there are few such numbers, that is the cell's slot in an array.
//! Otherwise the numbers are sorted, and the distinct ones are the slots. Either way the result is in order, and has no zeros.

use itertools::Itertools;
use silt_core::Result;

use crate::block::{BLOCK_CELLS, CellBlock};
use crate::key_column::{CodedKey, KeyDomain, KeyRecoding};
use crate::sums::SlotTotals;

/// Clearing this many totals and looking through them costs about as much as sorting a cell.
const TOTALS_PER_CELL: usize = 16;
const FREE_TOTALS: usize = 2048;
const MAX_TOTALS: usize = 1 << 23;
/// The counts of a digit of this many bits stay in the processor's first-level cache.
const MAX_DIGIT_BITS: u32 = 11;
const MIN_RADIX_SORTED: usize = 256;

/// Whether an array of so many totals is the quicker way to add up so many cells.
fn is_worth_an_array(totals: usize, cells: usize) -> bool {
    totals <= MAX_TOTALS.min(FREE_TOTALS + TOTALS_PER_CELL * cells)
}

/// One key of several blocks: all their values, and the way there from each block's codes.
type SharedDomain = (KeyDomain, Vec<KeyRecoding>);

/// A slot for every combination of the keys of some blocks, which may be added one at a time.
pub(crate) struct CellArray {
    keys: Vec<SharedDomain>,
    totals: SlotTotals,
}

impl CellArray {
    /// Gives the keys back if an array is not worth having for so many cells.
    pub fn new(keys: Vec<SharedDomain>, measures: usize, cells: usize, bound: u64) -> Result<Self, Vec<SharedDomain>> {
        let slots = keys.iter().fold(1_usize, |slots, (domain, _)| slots.saturating_mul(domain.len() as usize + 1));
        if !is_worth_an_array(slots.saturating_mul(measures), cells) {
            return Err(keys);
        }
        Ok(Self { keys, totals: SlotTotals::new(slots, measures, bound) })
    }

    /// `source` says which of the blocks that the domains came from it is, or was picked from.
    pub fn add(&mut self, source: usize, block: &CellBlock) -> Result<()> {
        let mut slots = vec![0_u32; block.cells];
        for (key, (domain, recodings)) in block.keys.iter().zip(&self.keys) {
            let base = domain.len() + 1;
            recodings[source]
                .apply(&key.codes, &mut slots, |slot, code| *slot = slot.wrapping_mul(base).wrapping_add(code));
        }
        self.totals.add(&slots, &block.measures)
    }

    pub fn into_blocks(self) -> impl Iterator<Item = CellBlock> {
        blocks_of(self.totals, move |slots| {
            let mut rest = slots.to_vec();
            let key = |(at, (domain, _)): (usize, &SharedDomain)| {
                let base = domain.len() + 1;
                let last_digit = |rest: &mut u32| std::mem::replace(rest, *rest / base) % base;
                let codes = if at == 0 { std::mem::take(&mut rest) } else { rest.iter_mut().map(last_digit).collect() };
                CodedKey::pruned(domain, &codes)
            };
            let mut keys = self.keys.iter().enumerate().rev().map(key).collect_vec();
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
    let measures = first.measures.len();
    let keys = (0..first.keys.len()).map(|key| share_domain(&mut blocks, key)).try_collect()?;
    let cells = blocks.iter().map(|block| block.cells).sum();
    let bound = blocks.iter().map(CellBlock::bound).fold(0, u64::saturating_add);
    let keys = match CellArray::new(keys, measures, cells, bound) {
        Ok(mut array) => {
            blocks.iter().enumerate().try_for_each(|(source, block)| array.add(source, block))?;
            return Ok(array.into_blocks().collect());
        }
        Err(keys) => keys,
    };

    let starts = blocks.iter().scan(0, |start, block| Some(std::mem::replace(start, *start + block.cells)));
    let placed = blocks.iter().zip(starts).collect_vec();
    let column = |(key, (domain, recodings)): (usize, SharedDomain)| {
        let mut codes = vec![0; cells];
        for (&(block, start), recoding) in placed.iter().zip(recodings) {
            recoding.apply(&block.keys[key].codes, &mut codes[start..], |target, code| *target = code);
        }
        (domain, codes)
    };
    let columns = keys.into_iter().enumerate().map(column).collect_vec();
    let SortedCells { slots, examples } = SortedCells::by(&columns, cells);
    let mut totals = SlotTotals::new(examples.len(), measures, bound);
    placed.iter().try_for_each(|&(block, start)| totals.add(&slots[start..], &block.measures))?;
    let keys_of = |slots: &[u32]| {
        let cells = slots.iter().map(|&slot| examples[slot as usize]).collect_vec();
        let key = |(domain, codes): &(KeyDomain, Vec<u32>)| {
            let codes = &codes[..];
            CodedKey::pruned(domain, &cells.iter().map(|&cell| codes[cell as usize]).collect_vec())
        };
        columns.iter().map(key).collect()
    };
    Ok(blocks_of(totals, keys_of).collect())
}

fn share_domain(blocks: &mut [CellBlock], key: usize) -> Result<SharedDomain> {
    let union = |blocks: &[CellBlock]| KeyDomain::union(&blocks.iter().map(|it| &it.keys[key].domain).collect_vec());
    for block in &mut *blocks {
        if let Some(tightened) = block.keys[key].tightened() {
            block.keys[key] = tightened;
        }
    }
    KeyDomain::check_bytes(blocks.iter().map(|block| block.keys[key].domain.size_bytes()))?;
    Ok(union(blocks).unwrap_or_else(|| {
        blocks.iter_mut().for_each(|block| block.keys[key] = block.keys[key].listed());
        union(blocks).expect("no domain is a span")
    }))
}

struct SortedCells {
    /// For each cell, how many distinct keys are less than its own.
    slots: Vec<u32>,
    /// For each slot, one of its cells.
    examples: Vec<u32>,
}

impl SortedCells {
    /// Each cell becomes one integer, with the codes of its keys in the high bits and its position in the low ones. When no more
    /// codes fit, those so far are replaced by their rank.
    fn by(columns: &[(KeyDomain, Vec<u32>)], cells: usize) -> Self {
        let bits_of = |highest: usize| usize::BITS - highest.leading_zeros();
        let cell_bits = bits_of(cells - 1);
        let (mut numbers, mut key_bits) = (vec![0_u64; cells], 0);
        for (domain, codes) in columns {
            let bits = bits_of(domain.len() as usize);
            if key_bits + bits + cell_bits > u64::BITS {
                let so_far = Self::by_number(numbers, key_bits, cell_bits);
                key_bits = bits_of(so_far.examples.len() - 1);
                numbers = so_far.slots.into_iter().map(u64::from).collect();
            }
            numbers.iter_mut().zip(codes).for_each(|(number, &code)| *number = *number << bits | u64::from(code));
            key_bits += bits;
        }
        Self::by_number(numbers, key_bits, cell_bits)
    }

    fn by_number(mut numbers: Vec<u64>, key_bits: u32, cell_bits: u32) -> Self {
        if key_bits + cell_bits > u64::BITS {
            return Self::in_order(numbers.into_iter().zip(0..).sorted_unstable());
        }
        numbers.iter_mut().enumerate().for_each(|(cell, number)| *number = *number << cell_bits | cell as u64);
        let sorted = radix_sorted(numbers, cell_bits, key_bits);
        Self::in_order(sorted.iter().map(|number| (number >> cell_bits, (number & ((1 << cell_bits) - 1)) as u32)))
    }

    fn in_order(sorted: impl ExactSizeIterator<Item = (u64, u32)>) -> Self {
        let (mut slots, mut examples) = (vec![0; sorted.len()], vec![0; sorted.len()]);
        let mut sorted = sorted.peekable();
        let mut last = sorted.peek().map_or(0, |&(key, _)| key);
        let mut slot = 0_u32;
        sorted.for_each(|(key, cell)| {
            slot = slot.wrapping_add((key != last).into());
            last = key;
            slots[cell as usize] = slot;
            examples[slot as usize] = cell;
        });
        examples.truncate(slot as usize + 1);
        Self { slots, examples }
    }
}

/// Sorts by the `bits` bits that lie above the lowest `skipped`.
fn radix_sorted(mut numbers: Vec<u64>, skipped: u32, bits: u32) -> Vec<u64> {
    if numbers.len() < MIN_RADIX_SORTED {
        numbers.sort_unstable();
        return numbers;
    }
    let passes = bits.div_ceil(MAX_DIGIT_BITS.min(numbers.len().ilog2()));
    let mut other = vec![0; numbers.len()];
    for pass in 0..passes {
        let digit_bits = bits.div_ceil(passes);
        let shift = skipped + pass * digit_bits;
        let mask = ((1 << digit_bits) - 1) % (1 << MAX_DIGIT_BITS);
        let digit = |number: u64| number.unbounded_shr(shift) as usize & mask;
        let mut places = [0_u32; 1 << MAX_DIGIT_BITS];
        numbers.iter().for_each(|&number| places[digit(number)] = places[digit(number)].wrapping_add(1));
        places[..=mask].iter_mut().fold(0, |start, place| start + std::mem::replace(place, start));
        let sorted = &mut other[..];
        for &number in &numbers {
            let place = &mut places[digit(number)];
            sorted[*place as usize] = number;
            *place = place.wrapping_add(1);
        }
        std::mem::swap(&mut numbers, &mut other);
    }
    numbers
}
