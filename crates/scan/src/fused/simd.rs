//! The two places where plain loops, compiled for any processor, were measured to be too slow.
//!
//! Elsewhere a scan gathers and scatters, or waits for memory, and wider instructions do not help.

pub use silt_part::widest;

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

    #[test]
    fn every_processor_gathers_the_same_bits() {
        for bits in 0..=u16::MAX {
            let bytes = std::array::from_fn(|bit| if bits >> bit & 1 == 1 { u8::MAX } else { 0 });
            assert_eq!([bits_of(bytes), bits_by_product(bytes)], [bits; 2]);
        }
    }
}
