//! The loops that gain by AVX-512's masks. Each takes 64 rows a turn, of codes that have up to four bytes.

use std::arch::x86_64::*;

use silt_part::vector::Code;

use super::{CellSum, CodeTest, MAX_MASKED_CELLS};

/// A lane takes 4,096 codes of a block, and holds their sum if they are all less than this.
const MIN_WIDE_CODE: u32 = 1 << 20;

/// The processors that have all of these also keep their speed while they use them, which earlier ones did not.
pub fn is_available() -> bool {
    is_x86_feature_detected!("avx512f")
        && is_x86_feature_detected!("avx512bw")
        && is_x86_feature_detected!("avx512vbmi2")
        && is_x86_feature_detected!("popcnt")
}

/// Returns how many codes it has packed. They are packed at their own width, and only then widened.
#[target_feature(enable = "avx512f,avx512bw,avx512vbmi2,popcnt")]
pub fn pack<C: Code>(codes: &[[C; 64]], words: &[u64], out: &mut [u32]) -> usize {
    let mut packed = 0;
    for (&word, codes) in words.iter().zip(codes) {
        prefetch_ahead(codes);
        if word == 0 {
            continue;
        }
        let places = &mut out[packed..packed + 64];
        let mut put = |place: u32, wide: __m512i| {
            // SAFETY: the store is to those sixteen places, which need not be aligned.
            unsafe { _mm512_storeu_si512(places[place as usize..][..16].as_mut_ptr().cast(), wide) }
        };
        let before = |row: u32| (word & !(u64::MAX << row)).count_ones();
        match size_of::<C>() {
            1 => {
                let wanted = _mm512_maskz_compress_epi8(word, line(codes, 0));
                put(0, _mm512_cvtepu8_epi32(_mm512_castsi512_si128(wanted)));
                if word.count_ones() > 16 {
                    put(16, _mm512_cvtepu8_epi32(_mm512_extracti32x4_epi32::<1>(wanted)));
                    put(32, _mm512_cvtepu8_epi32(_mm512_extracti32x4_epi32::<2>(wanted)));
                    put(48, _mm512_cvtepu8_epi32(_mm512_extracti32x4_epi32::<3>(wanted)));
                }
            }
            2 => {
                for row in [0, 32] {
                    let wanted = _mm512_maskz_compress_epi16((word >> row) as u32, line(codes, row));
                    put(before(row), _mm512_cvtepu16_epi32(_mm512_castsi512_si256(wanted)));
                    put(before(row) + 16, _mm512_cvtepu16_epi32(_mm512_extracti64x4_epi64::<1>(wanted)));
                }
            }
            4 => {
                for row in [0, 16, 32, 48] {
                    put(before(row), _mm512_maskz_compress_epi32((word >> row) as u16, line(codes, row)));
                }
            }
            _ => unreachable!("these codes are too wide"),
        }
        packed += word.count_ones() as usize;
    }
    packed
}

#[target_feature(enable = "avx512f,avx512bw,avx512vbmi2,popcnt")]
pub fn bits_at(words: &[u64; 1 << 10], rows: &[[u16; 64]], out: &mut Vec<u64>) {
    for rows in rows {
        prefetch_ahead(rows);
        let mut bits = 0;
        for first in [0, 16, 32, 48] {
            let rows = widened(rows, first);
            // SAFETY: a row has sixteen bits, and the words have a bit for every such number.
            let halves = unsafe { _mm512_i32gather_epi32::<4>(_mm512_srli_epi32::<5>(rows), words.as_ptr().cast()) };
            bits |= u64::from(_mm512_test_epi32_mask(_mm512_rorv_epi32(halves, rows), _mm512_set1_epi32(1))) << first;
        }
        out.push(bits);
    }
}

#[target_feature(enable = "avx512f,avx512bw,avx512vbmi2,popcnt")]
pub fn keep<C: Code>(codes: &[[C; 64]], words: &mut [u64], test: CodeTest<C>) {
    match test {
        CodeTest::Between { low, width } => {
            let (low, width) = (repeated(low), repeated(width));
            keep_by(codes, words, |codes| match size_of::<C>() {
                1 => _mm512_cmple_epu8_mask(_mm512_sub_epi8(codes, low), width),
                2 => _mm512_cmple_epu16_mask(_mm512_sub_epi16(codes, low), width).into(),
                _ => _mm512_cmple_epu32_mask(_mm512_sub_epi32(codes, low), width).into(),
            });
        }
        CodeTest::Among { few: [a, b, c, d], is_wanted } => {
            let [a, b, c, d] = [repeated(a), repeated(b), repeated(c), repeated(d)];
            let flipped = if is_wanted { 0 } else { u64::MAX >> (64 - 64 / size_of::<C>()) };
            let equal = |codes, one| match size_of::<C>() {
                1 => _mm512_cmpeq_epi8_mask(codes, one),
                2 => _mm512_cmpeq_epi16_mask(codes, one).into(),
                _ => _mm512_cmpeq_epi32_mask(codes, one).into(),
            };
            keep_by(codes, words, |it| (equal(it, a) | equal(it, b) | equal(it, c) | equal(it, d)) ^ flipped);
        }
    }
}

/// `passing` gives a bit for each code in 64 bytes.
#[inline]
#[target_feature(enable = "avx512f,avx512bw,avx512vbmi2,popcnt")]
fn keep_by<C: Code>(codes: &[[C; 64]], words: &mut [u64], passing: impl Fn(__m512i) -> u64) {
    for (word, codes) in words.iter_mut().zip(codes).filter(|(word, _)| **word != 0) {
        prefetch_ahead(codes);
        let mut bits = 0;
        for index in 0..size_of::<C>() {
            let row = (index * 64 / size_of::<C>()) as u32;
            bits |= passing(line(codes, row)) << row;
        }
        *word &= bits;
    }
}

#[inline]
#[target_feature(enable = "avx512f")]
fn repeated<C: Code>(code: C) -> __m512i {
    match size_of::<C>() {
        1 => _mm512_set1_epi8(code.wide() as i8),
        2 => _mm512_set1_epi16(code.wide() as i16),
        4 => _mm512_set1_epi32(code.wide() as i32),
        _ => unreachable!("these codes are too wide"),
    }
}

#[target_feature(enable = "avx512f,avx512bw,avx512vbmi2,popcnt")]
pub fn masked_sums<C: Code>(
    codes: &[[C; 64]],
    highest: u32,
    words: &[u64],
    cells: Option<&[[u8; 64]]>,
    sums: &mut [CellSum],
) {
    let is_wide = size_of::<C>() > 2 && highest >= MIN_WIDE_CODE;
    // Where the sums of the codes may wrap, those of their upper halves tell by how much.
    let mut totals = [(0, _mm512_setzero_si512(), _mm512_setzero_si512()); MAX_MASKED_CELLS];
    let totals = &mut totals[..sums.len()];
    for (index, (&word, codes)) in words.iter().zip(codes).enumerate() {
        prefetch_ahead(codes);
        if word == 0 {
            continue;
        }
        let wide = [widened(codes, 0), widened(codes, 16), widened(codes, 32), widened(codes, 48)];
        let row_cells = cells.map(|cells| &cells[index]).inspect(|cells| prefetch_ahead(cells));
        for (cell, (rows, wrapped, upper)) in (0..).zip(&mut *totals) {
            let mask = match row_cells {
                Some(cells) => _mm512_mask_cmpeq_epi8_mask(word, line(cells, 0), _mm512_set1_epi8(cell)),
                None => word,
            };
            *rows += u64::from(mask.count_ones());
            for (quarter, &codes) in wide.iter().enumerate() {
                let mask = (mask >> (16 * quarter)) as u16;
                *wrapped = _mm512_mask_add_epi32(*wrapped, mask, *wrapped, codes);
                if is_wide {
                    *upper = _mm512_mask_add_epi32(*upper, mask, *upper, _mm512_srli_epi32::<16>(codes));
                }
            }
        }
    }
    for (sum, &(rows, wrapped, upper)) in sums.iter_mut().zip(&*totals) {
        sum.rows += rows;
        for (wrapped, upper) in lanes_of(wrapped).into_iter().zip(lanes_of(upper)) {
            sum.sum += (u64::from(upper) << 16) + u64::from(wrapped.wrapping_sub(upper << 16));
        }
    }
}

#[inline(always)]
fn prefetch_ahead<C>(codes: &[C; 64]) {
    for line in 0..size_of::<C>() {
        silt_part::prefetch_ahead(codes, line * 64 / size_of::<C>());
    }
}

/// The 64 bytes from this row on.
#[inline]
#[target_feature(enable = "avx512f")]
fn line<C: Code>(codes: &[C; 64], row: u32) -> __m512i {
    let codes = &codes[row as usize..][..64 / size_of::<C>()];
    // SAFETY: the load is of those codes, which need not be aligned.
    unsafe { _mm512_loadu_si512(codes.as_ptr().cast()) }
}

/// Sixteen codes from this row on.
#[inline]
#[target_feature(enable = "avx512f")]
fn widened<C: Code>(codes: &[C; 64], row: u32) -> __m512i {
    let sixteen = codes[row as usize..][..16].as_ptr();
    // SAFETY: each load is of those sixteen codes, which need not be aligned.
    unsafe {
        match size_of::<C>() {
            1 => _mm512_cvtepu8_epi32(_mm_loadu_si128(sixteen.cast())),
            2 => _mm512_cvtepu16_epi32(_mm256_loadu_si256(sixteen.cast())),
            4 => _mm512_loadu_si512(sixteen.cast()),
            _ => unreachable!("these codes are too wide"),
        }
    }
}

#[inline(always)]
fn lanes_of(vector: __m512i) -> [u32; 16] {
    // SAFETY: both are 64 plain bytes.
    unsafe { std::mem::transmute(vector) }
}
