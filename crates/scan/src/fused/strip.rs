//! A few hundred wanted rows of a block, whose codes are packed side by side so that arithmetic takes many rows at a time.

use silt_part::vector::Codes;
use silt_part::with_codes;

use super::chain::FilteredBlock;
use super::formula::integers;
use super::simd::{PACKING_SLACK, pack, widest};
use super::term::{Arithmetic, Term};

/// A strip's cells and values stay in the processor's first cache, beside the totals.
pub const STRIP_ROWS: usize = 512;

/// Some consecutive words of a block's mask, in which about [`STRIP_ROWS`] rows are wanted.
pub struct Strip<'a> {
    block: &'a FilteredBlock,
    words: &'a [u64],
    first_row: usize,
    pub rows: usize,
}

impl<'a> Strip<'a> {
    /// It has no rows until it is advanced.
    pub fn before(block: &'a FilteredBlock) -> Self {
        Self { block, words: &[], first_row: 0, rows: 0 }
    }

    /// Moves on to the next strip, and says whether there is one.
    #[inline(always)]
    pub fn advance(&mut self) -> bool {
        self.first_row += self.words.len() * 64;
        let rest = &self.block.mask.words()[self.first_row / 64..];
        let (mut taken, mut rows) = (0, 0);
        while rows < STRIP_ROWS && taken < rest.len() {
            rows += rest[taken].count_ones() as usize;
            taken += 1;
        }
        (self.words, self.rows) = (&rest[..taken], rows);
        rows > 0
    }

    #[inline(never)]
    pub fn pack(&self, codes: &Codes, out: &mut [u32]) {
        with_codes!(codes, codes => pack(&codes[self.first_row..], self.words, out));
    }

    /// Computes a term for each row, modulo 2³². What it returns must still be added to each value in `out`.
    pub fn evaluate(&self, term: &Term, out: &mut [u32], spare: &mut Vec<Vec<u32>>) -> u32 {
        let (left, arithmetic, right) = match term {
            Term::Column(column) => {
                assert_eq!(column.table, 0, "the mask is of the scanned table's rows");
                let (min, _, offsets) = integers(&self.block.vectors[column.vector]);
                self.pack(offsets, out);
                return min as u32;
            }
            &Term::Constant(constant) => {
                out[..self.rows].fill(0);
                return constant as u32;
            }
            Term::Within(term, _) => return self.evaluate(term, out, spare),
            Term::Arithmetic(left, arithmetic, right) => (left, arithmetic, right),
        };
        let mut rights = take_buffer(spare);
        let shifts = [self.evaluate(left, out, spare), self.evaluate(right, &mut rights, spare)];
        let lefts = &mut out[..self.rows];
        match arithmetic {
            Arithmetic::Add => combine(lefts, &rights, shifts, u32::wrapping_add),
            Arithmetic::Subtract => combine(lefts, &rights, shifts, u32::wrapping_sub),
            Arithmetic::Multiply => combine(lefts, &rights, shifts, u32::wrapping_mul),
        }
        spare.push(rights);
        0
    }
}

fn combine(lefts: &mut [u32], rights: &[u32], [left_shift, right_shift]: [u32; 2], by: impl Fn(u32, u32) -> u32) {
    widest(
        #[inline(always)]
        move || {
            for (left, right) in lefts.iter_mut().zip(rights) {
                *left = by(left.wrapping_add(left_shift), right.wrapping_add(right_shift));
            }
        },
    );
}

/// Returns room for the packed codes of any strip.
pub fn take_buffer(spare: &mut Vec<Vec<u32>>) -> Vec<u32> {
    spare.pop().unwrap_or_else(|| vec![0; STRIP_ROWS + 64 + PACKING_SLACK])
}

/// Calls `add` with each value and its place, in a loop that the compiler would not unroll by itself.
#[inline(always)]
pub fn scatter<V: Copy>(places: &[u32], values: &[V], mut add: impl FnMut(u32, V)) {
    let (places, last_places) = places[..values.len()].as_chunks::<8>();
    let (values, last_values) = values.as_chunks::<8>();
    for (places, values) in places.iter().zip(values) {
        for (&place, &value) in places.iter().zip(values) {
            add(place, value);
        }
    }
    for (&place, &value) in last_places.iter().zip(last_values) {
        add(place, value);
    }
}
