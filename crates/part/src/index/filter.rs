//! A blocked Bloom filter: a key's eight bits lie in one block of 32 bytes, so a probe costs one cache miss.

use silt_core::KeyHash;

use crate::prefetch;

const BLOCK_BYTES: usize = 32;
const BITS_PER_KEY: usize = 12;

pub fn build(hashes: &[KeyHash]) -> Vec<u8> {
    let mut filter = vec![0; (hashes.len() * BITS_PER_KEY).div_ceil(8 * BLOCK_BYTES) * BLOCK_BYTES];
    let (blocks, _) = filter.as_chunks_mut::<BLOCK_BYTES>();
    for &hash in hashes {
        let block = &mut blocks[block_of(hash, blocks.len())];
        bits_of(hash).for_each(|bit| block[bit / 8] |= 1 << (bit % 8));
    }
    filter
}

/// The 32 bytes of a filter that hold one key's bits. Locating them does not read them, so they can be prefetched.
#[derive(Clone, Copy)]
pub struct FilterBlock<'a>(&'a [u8; BLOCK_BYTES]);

impl<'a> FilterBlock<'a> {
    const UNKNOWN: Self = Self(&[0xff; BLOCK_BYTES]);

    #[inline]
    pub fn of(filter: &'a [u8], hash: KeyHash) -> Self {
        let (blocks, _) = filter.as_chunks();
        blocks.get(block_of(hash, blocks.len())).map_or(Self::UNKNOWN, Self)
    }

    #[inline]
    pub fn prefetch(self) {
        prefetch(self.0);
    }

    #[inline]
    pub fn may_contain(self, hash: KeyHash) -> bool {
        let (words, _) = self.0.as_chunks();
        bits_of(hash).zip(words).fold(1, |all, (bit, word)| all & u32::from_le_bytes(*word) >> (bit % 32)) == 1
    }
}

/// From the low half of the hash: all the keys of a tablet share its top bits.
#[inline]
fn block_of(hash: KeyHash, blocks: usize) -> usize {
    ((u64::from(hash.0 as u32) * blocks as u64) >> 32) as usize
}

/// One bit in each of the block's 32-bit words.
#[inline]
fn bits_of(hash: KeyHash) -> impl Iterator<Item = usize> {
    let mixed = hash.0.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 24;
    (0..8).map(move |word| word * 32 + ((mixed >> (5 * word)) & 31) as usize)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn under_one_absent_key_in_a_hundred_passes_even_within_one_tablet() {
        let mut hashes = (0_u64..).map(|n| KeyHash::of(&n.to_be_bytes())).filter(|hash| hash.0 >> 59 == 5);
        let present: Vec<_> = hashes.by_ref().take(8192).collect();
        let filter = build(&present);
        let may_contain = |hash| FilterBlock::of(&filter, hash).may_contain(hash);
        assert!(present.iter().all(|&hash| may_contain(hash)));
        assert!(hashes.take(50_000).filter(|&hash| may_contain(hash)).count() < 500);
    }
}
