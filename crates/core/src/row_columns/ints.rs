//! Integers as offsets from their minimum, each in as many bits as the largest needs.

use bytes::Bytes;

use crate::varint;

/// An offset is read with one load of eight bytes, which starts up to seven bits before it. Wider ones take whole words.
const MAX_PACKED_BITS: u32 = 56;
/// What must follow the last integer of a stream, so that it too can be read that way.
pub(super) const SLACK: [u8; 8] = [0; 8];

#[derive(Debug, PartialEq)]
pub struct PackedInts {
    min: i64,
    width_bits: usize,
    mask: u64,
    /// With at least [`SLACK`] after the last.
    offsets: Bytes,
}

impl PackedInts {
    pub(super) fn write(ints: &[i64], out: &mut Vec<u8>) {
        let first = ints.first().copied().unwrap_or(0);
        let (min, max) = ints.iter().fold((first, first), |(min, max), &int| (min.min(int), max.max(int)));
        let width = match u64::BITS - max.abs_diff(min).leading_zeros() {
            width @ ..=MAX_PACKED_BITS => width as usize,
            _ => 64,
        };
        varint::put_signed(out, min);
        out.push(width as u8);
        if width == 64 {
            out.extend(ints.iter().flat_map(|int| int.wrapping_sub(min).to_le_bytes()));
        } else if width > 0 {
            let (mut at, end) = (out.len(), out.len() + (ints.len() * width).div_ceil(8));
            out.resize(end + SLACK.len(), 0);
            let (bytes, mut word, mut bits) = (&mut out[..], 0, 0_usize);
            for int in ints {
                word |= (int.wrapping_sub(min) as u64).wrapping_shl(bits as u32);
                bits = bits.wrapping_add(width);
                bytes[at..][..8].copy_from_slice(&word.to_le_bytes());
                at = at.wrapping_add(bits / 8);
                word = word.wrapping_shr(bits as u32 & !7);
                bits %= 8;
            }
            out.truncate(end);
        }
    }

    /// Takes so many from the front of `input`, which is a part of `stream`.
    pub(super) fn read(stream: &Bytes, input: &mut &[u8], count: usize) -> Option<Self> {
        let min = varint::take_signed(input).ok()?;
        let width = u32::from(*input.split_off_first()?);
        if width > MAX_PACKED_BITS && width != 64 {
            return None;
        }
        let size_bytes = count.checked_mul(width as usize)?.div_ceil(8);
        let offsets = stream.slice_ref(input.get(..size_bytes + SLACK.len())?);
        *input = &input[size_bytes..];
        Some(Self { min, width_bits: width as usize, mask: u64::MAX.checked_shr(64 - width).unwrap_or(0), offsets })
    }

    #[inline(always)]
    pub fn get(&self, index: usize) -> i64 {
        let bit = index.wrapping_mul(self.width_bits);
        let word = self.offsets[bit / 8..].first_chunk().expect("slack follows the last");
        self.min.wrapping_add((u64::from_le_bytes(*word) >> (bit % 8) & self.mask) as i64)
    }
}
