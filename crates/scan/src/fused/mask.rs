//! A bit for each row of a block, set while the row is wanted, and then the list of those rows.

use std::ops::Range;

use datafusion::arrow::buffer::{BooleanBuffer, NullBuffer};
use silt_part::prefetch_ahead;
use silt_part::vector::{Code, Codes};

use super::simd::{CodeTest, SET_BITS, bits_at, bits_of, widest};

const LINE_BYTES: usize = 64;

#[derive(Clone)]
pub struct SelectionMask {
    words: Vec<u64>,
    /// How many bits are set, and have not been turned into rows.
    count: usize,
    /// How many words have been turned into rows.
    taken: usize,
}

impl SelectionMask {
    pub fn new(rows: usize, live: Option<&BooleanBuffer>) -> Self {
        let Some(live) = live else { return Self::new(rows, Some(&BooleanBuffer::new_set(rows))) };
        let chunks = live.bit_chunks();
        let mut words = Vec::with_capacity(rows.div_ceil(64));
        match live.inner().as_chunks().0.get(..chunks.chunk_len()).filter(|_| live.offset() == 0) {
            Some(whole) => words.extend(whole.iter().copied().map(u64::from_le_bytes)),
            None => words.extend(chunks.iter()),
        }
        words.extend((chunks.remainder_len() > 0).then(|| chunks.remainder_bits()));
        let mut mask = Self { words, count: 0, taken: 0 };
        mask.recount();
        mask
    }

    /// One in which no row is wanted.
    pub fn empty(rows: usize) -> Self {
        Self { words: vec![0; rows.div_ceil(64)], count: 0, taken: 0 }
    }

    pub fn count(&self) -> usize {
        self.count
    }

    /// Its bits. No rows may have been taken yet.
    pub fn words(&self) -> &[u64] {
        assert_eq!(self.taken, 0, "taking rows does not clear their bits");
        &self.words
    }

    /// A code for each row, which is one if it is wanted and otherwise zero.
    pub fn to_codes(&self) -> Codes {
        const ONES: u64 = u64::MAX / 255;
        // Each of the eight copies of the byte keeps one of its bits, which the addition carries to the top.
        let spread = |byte: u8| (((u64::from(byte) * ONES) & 0x8040_2010_0804_0201) + 0x7f * ONES) >> 7 & ONES;
        let codes = self.words.iter().map(|word| word.to_le_bytes().map(|byte| spread(byte).to_le_bytes()));
        Codes::U8(Vec::from_iter(codes).into_flattened().into_flattened().into())
    }

    /// The mask of a block that is made of these rows, in this order. This block has `own_rows`.
    pub fn at_rows(&self, rows: &[u16], own_rows: usize) -> Self {
        if self.count == own_rows {
            return Self::new(rows.len(), None);
        }
        let mut mask = Self { words: bits_at(self.words(), rows), count: 0, taken: 0 };
        mask.recount();
        mask
    }

    pub fn into_buffer(self, rows: usize) -> BooleanBuffer {
        BooleanBuffer::new(self.words.into(), 0, rows)
    }

    fn recount(&mut self) {
        self.count = widest(
            #[inline(always)]
            || self.words.iter().map(|word| word.count_ones() as usize).sum(),
        );
    }

    #[inline]
    pub fn contains(&self, row: u32) -> bool {
        self.words[row as usize / 64] >> (row % 64) & 1 == 1
    }

    pub fn keep_rows(&mut self, rows: Range<usize>) {
        let [first, last] = [rows.start, rows.end].map(|row| (row / 64).min(self.words.len()));
        self.words[..first].fill(0);
        self.words[first..].iter_mut().take(1).for_each(|word| *word &= u64::MAX << (rows.start % 64));
        if let Some((word, later)) = self.words[last..].split_first_mut() {
            *word &= !(u64::MAX << (rows.end % 64));
            later.fill(0);
        }
        self.recount();
    }

    pub fn keep_valid(&mut self, valid: &NullBuffer) {
        self.words.iter_mut().zip(valid.inner().bit_chunks().iter_padded()).for_each(|(word, valid)| *word &= valid);
        self.recount();
    }

    /// Also keeps the rows of another mask of the same block.
    pub fn include(&mut self, other: &Self) {
        self.words.iter_mut().zip(&other.words).for_each(|(word, other)| *word |= other);
        self.recount();
    }

    /// Moves these rows to a mask of their own, unless none of them is wanted. They may lie past the end of this one.
    pub fn split_off(&mut self, rows: impl Iterator<Item = u32>) -> Option<Self> {
        let mut moved: Option<Self> = None;
        for row in rows {
            let (index, bit) = (row as usize / 64, 1 << (row % 64));
            if self.words().get(index).is_some_and(|word| word & bit != 0) {
                let moved = moved.get_or_insert_with(|| Self::empty(self.words.len() * 64));
                (self.words[index], self.count) = (self.words[index] & !bit, self.count - 1);
                (moved.words[index], moved.count) = (moved.words[index] | bit, moved.count + 1);
            }
        }
        moved
    }

    /// Takes back the rows of `before` that are null.
    pub fn restore_nulls(&mut self, before: &Self, valid: &NullBuffer) {
        let nulls = before.words.iter().zip(valid.inner().bit_chunks().iter_padded());
        self.words.iter_mut().zip(nulls).for_each(|(word, (before, valid))| *word |= before & !valid);
        self.recount();
    }

    /// Keeps the rows whose codes pass. There may be more codes than rows, if a later snapshot has extended the chunk.
    pub fn keep<C: Code>(&mut self, codes: &[C], test: CodeTest<C>) {
        let done = test.keep_by_masks(codes, &mut self.words);
        // Each kind of test has a loop of its own, which can then be vectorised.
        match test {
            CodeTest::Between { low, width } => {
                self.keep_from(done, codes, move |code| CodeTest::Between { low, width }.passes(code));
            }
            CodeTest::Among { few, is_wanted } => {
                self.keep_from(done, codes, move |code| CodeTest::Among { few, is_wanted }.passes(code));
            }
        }
    }

    /// Leaves the words before `first_word` as they are.
    fn keep_from<C: Code>(&mut self, first_word: usize, codes: &[C], passes: impl Fn(C) -> bool) {
        let (whole, rest) = codes.as_chunks::<64>();
        widest(
            #[inline(always)]
            || {
                for (word, codes) in self.words[first_word..].iter_mut().zip(&whole[first_word..]) {
                    if *word != 0 {
                        (0..64).step_by(LINE_BYTES / size_of::<C>()).for_each(|row| prefetch_ahead(codes, row));
                        *word &= bits(codes, &passes);
                    }
                }
            },
        );
        if let Some(word) = self.words.get_mut(whole.len()) {
            *word &= rest.iter().rev().fold(0, |bits, &code| bits << 1 | u64::from(passes(code)));
        }
        self.recount();
    }

    /// The same, for a test that cannot be made of many rows at once. It is made only of those that are wanted.
    pub fn keep_each<C: Code>(&mut self, codes: &[C], passes: impl Fn(C) -> bool) {
        if self.count * 4 > codes.len() {
            return self.keep_from(0, codes, passes);
        }
        for (word, codes) in self.words.iter_mut().zip(codes.chunks(64)) {
            let mut left = std::mem::take(word);
            while left != 0 {
                let bit = left.trailing_zeros();
                *word |= u64::from(passes(codes[bit as usize])) << bit;
                left &= left - 1;
            }
        }
        self.recount();
    }

    /// Makes `rows` the next wanted ones, about `most` of them, and says whether there were any.
    pub fn take_rows(&mut self, most: usize, rows: &mut Vec<u32>) -> bool {
        let has_rows = self.count > 0;
        if has_rows {
            widest(
                #[inline(always)]
                || self.list(most, rows),
            );
        }
        has_rows
    }

    /// More places are written than are kept, so that hardly any branch depends on which rows are wanted.
    #[inline(always)]
    fn list(&mut self, most: usize, rows: &mut Vec<u32>) {
        let most = most.min(self.count);
        let is_sparse = self.count < (self.words.len() - self.taken) * 6;
        let mut count = 0;
        let mut taken = self.taken;
        rows.resize(most + 64, 0);
        while let Some(&word) = self.words.get(taken).filter(|_| count < most) {
            let first = taken as u32 * 64;
            let places = &mut rows[count..count + 64];
            taken += 1;
            if word == 0 {
                continue;
            }
            let ends = running_counts(word);
            count += usize::from(ends[7]);
            if is_sparse && ends[7] <= 8 {
                let mut left = word;
                for row in &mut places[..8] {
                    *row = first + (left | 1 << 63).trailing_zeros();
                    left &= left.wrapping_sub(1);
                }
                continue;
            }
            let starts = (u64::from_le_bytes(ends) << 8).to_le_bytes();
            for (index, (byte, start)) in word.to_le_bytes().into_iter().zip(starts).enumerate() {
                let set = SET_BITS[usize::from(byte)].map(|bit| first + index as u32 * 8 + bit);
                places[usize::from(start)..][..8].copy_from_slice(&set);
            }
        }
        (self.taken, self.count) = (taken, self.count - count);
        rows.truncate(count);
    }
}

/// For each byte of a word, how many bits are set in it and in those below it.
#[inline(always)]
fn running_counts(word: u64) -> [u8; 8] {
    const ONES: u64 = u64::MAX / 255;
    let twos = word - (word >> 1 & (ONES * 0x55));
    let fours = (twos & (ONES * 0x33)) + (twos >> 2 & (ONES * 0x33));
    ((fours + (fours >> 4)) & (ONES * 0x0f)).wrapping_mul(ONES).to_le_bytes()
}

/// A byte for each row vectorises, where a bit would not.
#[inline(always)]
fn bits<C: Code>(codes: &[C; 64], passes: impl Fn(C) -> bool) -> u64 {
    let (mut bytes, mut bits) = ([0; 64], 0);
    for (byte, &code) in bytes.iter_mut().zip(codes) {
        *byte = u8::from(passes(code)).wrapping_neg();
    }
    for (index, &sixteen) in bytes.as_chunks().0.iter().enumerate() {
        bits |= u64::from(bits_of(sixteen)) << (16 * index);
    }
    bits
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn check<C: Code>(codes: &[u64], live: &BooleanBuffer, few: &[usize], is_wanted: bool) {
        let codes = Vec::from_iter(codes.iter().copied().map(C::narrow));
        let ends = [few[0], few[few.len() - 1]].map(|end| C::narrow(end as u64).wide());
        let (low, high) = (ends[0].min(ends[1]), ends[0].max(ends[1]));
        let check = |test: CodeTest<C>, passes: &dyn Fn(C) -> bool| {
            let mut mask = SelectionMask::new(live.len(), Some(live));
            mask.keep(&codes, test);
            let expected = BooleanBuffer::collect_bool(live.len(), |row| live.value(row) && passes(codes[row]));
            assert_eq!((mask.count(), mask.into_buffer(live.len())), (expected.count_set_bits(), expected));
        };
        check(CodeTest::between(low, high), &|code| (low..=high).contains(&code.wide()));
        check(CodeTest::among(few, is_wanted), &|code| few.iter().any(|&it| C::narrow(it as u64) == code) == is_wanted);
    }

    proptest! {
        #[test]
        fn a_mask_keeps_exactly_the_rows_that_pass(
            rows in prop::collection::vec((-4..4_i64, any::<bool>()), 1..400),
            few in prop::collection::vec(-4..4_isize, 1..=4), is_wanted: bool, later_rows in 0..100_usize,
            start in 0..450_usize, end in 0..450_usize,
        ) {
            let live = BooleanBuffer::from_iter(rows.iter().map(|row| row.1));
            let codes = Vec::from_iter(rows.iter().map(|row| row.0 as u64).chain(std::iter::repeat_n(0, later_rows)));
            let few = Vec::from_iter(few.into_iter().map(isize::cast_unsigned));
            for check in [check::<u8>, check::<u16>, check::<u32>, check::<u64>] {
                check(&codes, &live, &few, is_wanted);
            }
            let mut mask = SelectionMask::new(live.len(), Some(&live));
            mask.keep_rows(start..end);
            let expected = BooleanBuffer::collect_bool(live.len(), |row| live.value(row) && (start..end).contains(&row));
            prop_assert_eq!((mask.count(), mask.into_buffer(live.len())), (expected.count_set_bits(), expected));
        }
    }
}
