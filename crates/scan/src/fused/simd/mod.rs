//! The places where plain loops, compiled for any processor, were measured to be too slow.
//!
//! Elsewhere a scan gathers and scatters, or waits for memory, and wider instructions do not help.

#[cfg(target_arch = "x86_64")]
mod avx512;

use silt_part::BLOCK_ROWS;
use silt_part::vector::Code;
pub use silt_part::widest;

/// How many more places than rows [`pack`] needs.
pub const PACKING_SLACK: usize = 72;

/// Puts the low 32 bits of each code whose bit is set in `words` side by side, at the start of `out`.
pub fn pack<C: Code>(codes: &[C], words: &[u64], out: &mut [u32]) {
    #[cfg(target_arch = "x86_64")]
    if size_of::<C>() <= size_of::<u32>() && avx512::is_available() {
        let whole = words.len().min(codes.len() / 64);
        // SAFETY: the processor has just said that it has those.
        let packed = unsafe { avx512::pack(codes.as_chunks().0, words, out) };
        return pack_singly(&codes[whole * 64..], &words[whole..], &mut out[packed..]);
    }
    pack_without_avx512(codes, words, out);
}

fn pack_without_avx512<C: Code>(codes: &[C], words: &[u64], out: &mut [u32]) {
    #[cfg(target_arch = "x86_64")]
    if is_x86_feature_detected!("avx2") && is_x86_feature_detected!("popcnt") {
        let whole = words.len().min(codes.len() / 64);
        // SAFETY: the processor has just said that it has those.
        let packed = unsafe { pack_by_eights(codes.as_chunks().0, words, out) };
        return pack_singly(&codes[whole * 64..], &words[whole..], &mut out[packed..]);
    }
    pack_singly(codes, words, out);
}

fn pack_singly<C: Code>(codes: &[C], words: &[u64], out: &mut [u32]) {
    let mut packed = 0;
    for (&word, codes) in words.iter().zip(codes.chunks(64)) {
        let mut left = word;
        while left != 0 {
            out[packed] = codes[left.trailing_zeros() as usize].wide() as u32;
            packed += 1;
            left &= left - 1;
        }
    }
}

/// Returns how many codes it has packed.
#[cfg(target_arch = "x86_64")]
#[target_feature(enable = "avx2,popcnt")]
fn pack_by_eights<C: Code>(codes: &[[C; 64]], words: &[u64], out: &mut [u32]) -> usize {
    use std::arch::x86_64::{_mm256_loadu_si256, _mm256_permutevar8x32_epi32, _mm256_storeu_si256};
    let mut packed = 0;
    for (&word, codes) in words.iter().zip(codes) {
        for row in (0..64).step_by(64 / size_of::<C>()) {
            silt_part::prefetch_ahead(codes, row);
        }
        if word == 0 {
            continue;
        }
        let places = &mut out[packed..packed + PACKING_SLACK];
        let mut next = 0;
        for (byte, eight) in word.to_le_bytes().into_iter().zip(codes.as_chunks::<8>().0) {
            let mut wide = [0; 8];
            for (wide, code) in wide.iter_mut().zip(eight) {
                *wide = code.wide() as u32;
            }
            let (order, places) = (&SET_BITS[usize::from(byte)], &mut places[next % 64..][..8]);
            // SAFETY: each of the three has eight integers of 32 bits, and need not be aligned.
            unsafe {
                let [wide, order] =
                    [_mm256_loadu_si256(wide.as_ptr().cast()), _mm256_loadu_si256(order.as_ptr().cast())];
                _mm256_storeu_si256(places.as_mut_ptr().cast(), _mm256_permutevar8x32_epi32(wide, order));
            }
            next += byte.count_ones() as usize;
        }
        packed += next;
    }
    packed
}

/// The bit that `words` has for each of these rows, side by side.
pub fn bits_at(words: &[u64], rows: &[u16]) -> Vec<u64> {
    let mut bits = Vec::with_capacity(rows.len().div_ceil(64));
    #[cfg(target_arch = "x86_64")]
    if let Ok(words) = words.try_into()
        && avx512::is_available()
    {
        // SAFETY: the processor has just said that it has those.
        unsafe { avx512::bits_at(words, rows.as_chunks().0, &mut bits) };
    }
    let bit = |&row: &u16| words[usize::from(row / 64)] >> (row % 64) & 1;
    let rest = rows[bits.len() * 64..].chunks(64);
    bits.extend(rest.map(|rows| rows.iter().rev().fold(0, |word, row| word << 1 | bit(row))));
    bits
}

/// Up to this many codes are compared with, which is done many rows at a time. More are looked up, a row at a time.
pub const MAX_COMPARISONS: usize = 4;

/// A test that can be made of many codes at once.
#[derive(Clone, Copy, Debug)]
pub enum CodeTest<C> {
    Between { low: C, width: C },
    Among { few: [C; MAX_COMPARISONS], is_wanted: bool },
}

impl<C: Code> CodeTest<C> {
    pub fn between(low: u64, high: u64) -> Self {
        Self::Between { low: C::narrow(low), width: C::narrow(high - low) }
    }

    /// Passes the codes that are among these, or else those that are not. There must be at least one.
    pub fn among(few: &[usize], is_wanted: bool) -> Self {
        assert!(few.len() <= MAX_COMPARISONS, "no code may be left out");
        Self::Among { few: std::array::from_fn(|index| C::narrow(few[index % few.len()] as u64)), is_wanted }
    }

    #[inline(always)]
    pub fn passes(self, code: C) -> bool {
        match self {
            // A code below `low` wraps round to past the width.
            Self::Between { low, width } => C::narrow(code.wide().wrapping_sub(low.wide())) <= width,
            Self::Among { few, is_wanted } => few.iter().fold(false, |found, &one| found | (code == one)) == is_wanted,
        }
    }

    /// Clears the bits of the codes that fail, if the processor can compare straight into a mask. Returns how many of the words
    /// it has dealt with.
    pub fn keep_by_masks(self, codes: &[C], words: &mut [u64]) -> usize {
        let done =
            if has_masks() && size_of::<C>() <= size_of::<u32>() { words.len().min(codes.len() / 64) } else { 0 };
        #[cfg(target_arch = "x86_64")]
        if done > 0 {
            // SAFETY: the processor has just said that it has those.
            unsafe { avx512::keep(codes.as_chunks().0, words, self) };
        }
        done
    }
}

/// The most cells that [`masked_sums`] tells apart.
pub const MAX_MASKED_CELLS: usize = 8;

/// How many rows a cell has, and the sum of their codes.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct CellSum {
    pub rows: u64,
    pub sum: u64,
}

/// Whether the processor can compare many codes into a mask, and add them under one.
pub fn has_masks() -> bool {
    #[cfg(target_arch = "x86_64")]
    return avx512::is_available();
    #[cfg(not(target_arch = "x86_64"))]
    false
}

/// Adds up the codes of a block whose bits are set in `words`, where they lie. No code is above `highest`. Each row goes to the
/// sum that its byte of `cells` names, or without those to the first.
pub fn masked_sums<C: Code>(codes: &[C], highest: u32, words: &[u64], cells: Option<&[u8]>, sums: &mut [CellSum]) {
    assert!(words.len() * 64 <= BLOCK_ROWS as usize && sums.len() <= MAX_MASKED_CELLS, "no lane can overflow");
    let whole = words.len().min(codes.len() / 64).min(cells.map_or(usize::MAX, <[u8]>::len) / 64);
    let done = if has_masks() && size_of::<C>() <= size_of::<u32>() { whole } else { 0 };
    #[cfg(target_arch = "x86_64")]
    if done > 0 {
        let cells = cells.map(|cells| cells.as_chunks().0);
        // SAFETY: the processor has just said that it has those.
        unsafe { avx512::masked_sums(codes.as_chunks().0, highest, &words[..done], cells, sums) };
    }
    for (index, &word) in words.iter().enumerate().skip(done) {
        for row in (0..64).filter(|bit| word >> bit & 1 == 1).map(|bit| index * 64 + bit) {
            debug_assert!(codes[row].wide() <= highest.into());
            let CellSum { rows, sum } = &mut sums[cells.map_or(0, |cells| cells[row].into())];
            (*rows, *sum) = (*rows + 1, *sum + codes[row].wide());
        }
    }
}

/// For each byte, the numbers of its set bits.
pub static SET_BITS: [[u32; 8]; 256] = {
    let (mut table, mut index) = ([[0; 8]; 256], 0);
    while index < 256 * 8 {
        let byte = index / 8;
        let bit = index % 8;
        if byte >> bit & 1 == 1 {
            table[byte][(byte & ((1_usize << bit) - 1)).count_ones() as usize] = bit as u32;
        }
        index += 1;
    }
    table
};

/// A bit for each byte, which must be all zeros or all ones.
#[cfg(target_arch = "x86_64")]
#[inline(always)]
pub fn bits_of(bytes: [u8; 16]) -> u16 {
    use std::arch::x86_64::{_mm_loadu_si128, _mm_movemask_epi8};
    // SAFETY: every x86-64 has these instructions, and the load is of the sixteen bytes.
    unsafe { _mm_movemask_epi8(_mm_loadu_si128(bytes.as_ptr().cast())) as u16 }
}

#[cfg(not(target_arch = "x86_64"))]
pub use self::bits_by_product as bits_of;

/// The product gathers the low bits of eight bytes in its top one.
#[cfg(any(test, not(target_arch = "x86_64")))]
#[inline(always)]
pub fn bits_by_product(bytes: [u8; 16]) -> u16 {
    let gather = |eight: u64| ((eight & (u64::MAX / 255)).wrapping_mul(0x0102_0408_1020_4080) >> 56) as u8;
    let sixteen = u128::from_le_bytes(bytes);
    u16::from_le_bytes([gather(sixteen as u64), gather((sixteen >> 64) as u64)])
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::seq::IndexedRandom;
    use rand::{Rng, SeedableRng};

    use super::*;

    fn words_of(wanted: &[bool]) -> Vec<u64> {
        wanted.chunks(64).map(|bits| bits.iter().rev().fold(0, |word, &bit| word << 1 | u64::from(bit))).collect()
    }

    fn check_packing<C: Code>(codes: &[u64], wanted: &[bool]) {
        let codes = Vec::from_iter(codes.iter().copied().map(C::narrow));
        let expected = Vec::from_iter(codes.iter().zip(wanted).filter(|row| *row.1).map(|row| row.0.wide() as u32));
        for pack in [pack, pack_without_avx512, pack_singly] {
            let mut out = vec![0; expected.len() + PACKING_SLACK];
            pack(&codes, &words_of(wanted), &mut out);
            assert_eq!(out[..expected.len()], expected);
        }
    }

    proptest::proptest! {
        #[test]
        fn every_processor_packs_the_same_codes(rows: Vec<(u64, u8)>, repeats in 1..5_usize, density: u8) {
            let rows = rows.repeat(repeats).into_iter().map(|(code, chance)| (code, chance <= density));
            let (codes, wanted): (Vec<_>, Vec<_>) = rows.unzip();
            for check in [check_packing::<u8>, check_packing::<u16>, check_packing::<u32>, check_packing::<u64>] {
                check(&codes, &wanted);
            }
        }
    }

    #[test]
    fn the_bits_at_some_rows_are_those_of_a_plain_loop() {
        let random = &mut StdRng::seed_from_u64(0);
        for (own_rows, count) in [(65_536, 0), (65_536, 63), (65_536, 9000), (65_500, 128), (700, 300)] {
            let wanted = Vec::from_iter((0..own_rows).map(|_| random.random_bool(0.5)));
            let rows = Vec::from_iter((0..count).map(|_| random.random_range(0..own_rows) as u16));
            let expected = Vec::from_iter(rows.iter().map(|&row| wanted[usize::from(row)]));
            assert_eq!(bits_at(&words_of(&wanted), &rows), words_of(&expected));
        }
    }

    fn check_sums<C: Code>(random: &mut StdRng, highest: u32) {
        let rows = *[65_536, 65_500, 130, 7].choose(random).unwrap();
        let (count, density) = (random.random_range(1..=MAX_MASKED_CELLS), *[0.01, 0.7, 1.0].choose(random).unwrap());
        let lowest = *[0, highest].choose(random).unwrap();
        let codes = Vec::from_iter((0..rows).map(|_| C::narrow(random.random_range(lowest..=highest).into())));
        let cells = Vec::from_iter((0..rows).map(|_| random.random_range(0..count as u8)));
        let wanted = Vec::from_iter((0..rows - random.random_range(0..3)).map(|_| random.random_bool(density)));
        let (mut found, mut expected) = (vec![CellSum::default(); count], vec![CellSum::default(); count]);
        for row in (0..wanted.len()).filter(|&row| wanted[row]) {
            expected[usize::from(cells[row])].rows += 1;
            expected[usize::from(cells[row])].sum += codes[row].wide();
        }
        masked_sums(&codes, highest, &words_of(&wanted), (count > 1).then_some(&cells[..]), &mut found);
        assert_eq!(found, expected, "{rows} codes up to {highest}");
    }

    #[test]
    fn masked_sums_are_those_of_a_plain_loop() {
        let random = &mut StdRng::seed_from_u64(0);
        for _ in 0..150 {
            check_sums::<u8>(random, u8::MAX.into());
            check_sums::<u16>(random, u16::MAX.into());
            [(1 << 20) - 1, 1 << 20, u32::MAX].into_iter().for_each(|highest| check_sums::<u32>(random, highest));
        }
    }

    #[test]
    fn every_processor_gathers_the_same_bits() {
        for bits in 0..=u16::MAX {
            let bytes = std::array::from_fn(|bit| if bits >> bit & 1 == 1 { u8::MAX } else { 0 });
            assert_eq!([bits_of(bytes), bits_by_product(bytes)], [bits; 2]);
        }
    }
}
