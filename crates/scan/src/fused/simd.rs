//! The places where plain loops, compiled for any processor, were measured to be too slow.
//!
//! Elsewhere a scan gathers and scatters, or waits for memory, and wider instructions do not help.

use silt_part::vector::Code;
pub use silt_part::widest;

/// How many more places than rows [`pack`] needs.
pub const PACKING_SLACK: usize = 72;

/// Puts the low 32 bits of each code whose bit is set in `words` side by side, at the start of `out`.
pub fn pack<C: Code>(codes: &[C], words: &[u64], out: &mut [u32]) {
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
        for eighth in 0..8 {
            let byte = (word >> (8 * eighth)) as u8;
            let wide = widened(&codes.as_chunks().0[eighth]);
            let (order, places) = (&SET_BITS[usize::from(byte)], &mut places[next % 64..][..8]);
            // SAFETY: each of the two has eight integers of 32 bits, and need not be aligned.
            unsafe {
                let order = _mm256_loadu_si256(order.as_ptr().cast());
                _mm256_storeu_si256(places.as_mut_ptr().cast(), _mm256_permutevar8x32_epi32(wide, order));
            }
            next += byte.count_ones() as usize;
        }
        packed += next;
    }
    packed
}

/// The low 32 bits of each code. Left to itself, the compiler moves narrow codes one at a time.
#[cfg(target_arch = "x86_64")]
#[target_feature(enable = "avx2")]
#[inline]
fn widened<C: Code>(codes: &[C; 8]) -> std::arch::x86_64::__m256i {
    use std::arch::x86_64::{
        _mm_loadl_epi64, _mm_loadu_si128, _mm256_cvtepu8_epi32, _mm256_cvtepu16_epi32, _mm256_loadu_si256,
    };
    // SAFETY: each load is of the bytes of eight codes, and need not be aligned.
    unsafe {
        match size_of::<C>() {
            1 => _mm256_cvtepu8_epi32(_mm_loadl_epi64(codes.as_ptr().cast())),
            2 => _mm256_cvtepu16_epi32(_mm_loadu_si128(codes.as_ptr().cast())),
            4 => _mm256_loadu_si256(codes.as_ptr().cast()),
            _ => _mm256_loadu_si256(codes.map(|code| code.wide() as u32).as_ptr().cast()),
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
    use super::*;

    fn check_packing<C: Code>(rows: &[(u64, bool)]) {
        let (codes, wanted): (Vec<_>, Vec<_>) =
            rows.iter().map(|&(code, is_wanted)| (C::narrow(code), is_wanted)).unzip();
        let word = |bits: &[bool]| bits.iter().rev().fold(0, |word, &bit| word << 1 | u64::from(bit));
        let words = Vec::from_iter(wanted.chunks(64).map(word));
        let expected = Vec::from_iter(codes.iter().zip(&wanted).filter(|row| *row.1).map(|row| row.0.wide() as u32));
        for pack in [pack, pack_singly] {
            let mut out = vec![0; expected.len() + PACKING_SLACK];
            pack(&codes, &words, &mut out);
            assert_eq!(out[..expected.len()], expected);
        }
    }

    proptest::proptest! {
        #[test]
        fn every_processor_packs_the_same_codes(rows: Vec<(u64, bool)>, repeats in 1..5_usize) {
            for check in [check_packing::<u8>, check_packing::<u16>, check_packing::<u32>, check_packing::<u64>] {
                check(&rows.repeat(repeats));
            }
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
