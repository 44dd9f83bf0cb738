//! A Bloom filter of the integers in one vector. A scan for one customer among a million finds nothing in most blocks, and with this
//! it reads one word of each in place of a column.

use silt_part::vector::{Code, Codes};
use silt_part::with_codes;

/// With a byte for each row, about one in thirty of the values that a vector lacks seems to be in it.
const ROWS_PER_WORD: usize = 8;

pub struct BloomFilter(Box<[u64]>);

impl BloomFilter {
    pub fn size_bytes(rows: usize) -> usize {
        rows.div_ceil(ROWS_PER_WORD) * size_of::<u64>()
    }

    /// There must be at least one offset.
    pub fn new(offsets: &Codes) -> Self {
        let mut members = Self(vec![0; offsets.len().div_ceil(ROWS_PER_WORD)].into());
        with_codes!(offsets, offsets => for offset in offsets {
            let (word, bits) = members.place(offset.wide());
            members.0[word] |= bits;
        });
        members
    }

    pub fn may_have(&self, offset: u64) -> bool {
        let (word, bits) = self.place(offset);
        self.0[word] & bits == bits
    }

    #[inline(always)]
    fn place(&self, offset: u64) -> (usize, u64) {
        let product = u128::from(offset ^ 0x243f_6a88_85a3_08d3) * 0x9e37_79b9_7f4a_7c15;
        let hash = (product >> 64) as u64 ^ product as u64;
        let word = ((hash >> 32) * self.0.len() as u64) >> 32;
        (word as usize, 1 << (hash % 64) | 1 << ((hash >> 6) % 64) | 1 << ((hash >> 12) % 64))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_has_every_offset_and_few_others() {
        for step in [2, 14, 1 << 20, 1 << 40] {
            let offsets = || (0..1 << 16).map(|row: u64| row * step);
            let members = BloomFilter::new(&Codes::narrowest(step << 16, offsets()));
            assert!(offsets().all(|offset| members.may_have(offset)));
            let others = offsets().filter(|offset| members.may_have(offset + step / 2)).count();
            assert!(others < 4000, "{others} others, {step} apart");
        }
    }
}
