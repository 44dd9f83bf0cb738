//! LEB128 integers, and length-prefixed bytes. Readers advance the slice, and never panic on bad input.

use crate::{Error, Result};

#[inline(always)]
pub fn put(out: &mut Vec<u8>, value: u64) {
    if value >> 56 != 0 || out.capacity() - out.len() < 8 {
        return put_bytewise(out, value);
    }
    // As in `take`, there is no branch on the length. Eight bytes are written, and those that are not needed are cut off.
    let fours = value & 0x0fff_ffff | (value & 0x00ff_ffff_f000_0000) << 4;
    let pairs = fours & 0x0000_3fff_0000_3fff | (fours & 0x0fff_c000_0fff_c000) << 2;
    let bytes = pairs & 0x007f_007f_007f_007f | (pairs & 0x3f80_3f80_3f80_3f80) << 1;
    let last = (bytes | 1).ilog2() / 8;
    let end = out.len().wrapping_add(last as usize + 1);
    out.extend_from_slice(&(bytes | 0x8080_8080_8080_8080 & !(u64::MAX << (8 * last))).to_le_bytes());
    out.truncate(end);
}

fn put_bytewise(out: &mut Vec<u8>, mut value: u64) {
    while value >= 0x80 {
        out.push(value as u8 | 0x80);
        value >>= 7;
    }
    out.push(value as u8);
}

#[inline]
pub fn put_signed(out: &mut Vec<u8>, value: i64) {
    put(out, ((value << 1) ^ (value >> 63)) as u64);
}

#[inline]
pub fn put_bytes(out: &mut Vec<u8>, bytes: &[u8]) {
    match u8::try_from(bytes.len()) {
        Ok(len @ ..0x80) => out.push(len),
        _ => put(out, bytes.len() as u64),
    }
    out.extend_from_slice(bytes);
}

#[inline]
pub fn take(input: &mut &[u8]) -> Result<u64> {
    // This decodes up to eight bytes at once, because the exit of a loop over bytes is a branch that predicts badly.
    let word = input.first_chunk().map_or(u64::MAX, |&bytes| u64::from_le_bytes(bytes));
    let ends = !word & 0x8080_8080_8080_8080;
    if ends == 0 {
        return take_bytewise(input);
    }
    *input = &input[ends.trailing_zeros() as usize / 8 + 1..];
    let bytes = word & (ends ^ (ends - 1));
    let pairs = bytes & 0x007f_007f_007f_007f | (bytes & 0x7f00_7f00_7f00_7f00) >> 1;
    let fours = pairs & 0x0000_3fff_0000_3fff | (pairs & 0x3fff_0000_3fff_0000) >> 2;
    Ok(fours & 0x0fff_ffff | (fours & 0x0fff_ffff_0000_0000) >> 4)
}

#[inline]
fn take_bytewise(input: &mut &[u8]) -> Result<u64> {
    let mut value = 0;
    for (index, &byte) in input.iter().take(10).enumerate() {
        value |= u64::from(byte & 0x7f) << (7 * index);
        if byte < 0x80 {
            *input = &input[index + 1..];
            return Ok(value);
        }
    }
    Err(cut_short())
}

#[inline]
pub fn take_signed(input: &mut &[u8]) -> Result<i64> {
    take(input).map(unzigzag)
}

#[inline]
pub(crate) fn unzigzag(zigzag: u64) -> i64 {
    (zigzag >> 1) as i64 ^ -((zigzag & 1) as i64)
}

#[inline]
pub fn take_slice<'a>(input: &mut &'a [u8], len: usize) -> Result<&'a [u8]> {
    input.split_off(..len).ok_or_else(cut_short)
}

#[inline]
pub fn take_bytes<'a>(input: &mut &'a [u8]) -> Result<&'a [u8]> {
    let len = take_bytewise(input)?;
    take_slice(input, len as usize)
}

#[inline]
pub fn take_array<const N: usize>(input: &mut &[u8]) -> Result<[u8; N]> {
    let (array, rest) = input.split_first_chunk().ok_or_else(cut_short)?;
    *input = rest;
    Ok(*array)
}

#[cold]
fn cut_short() -> Error {
    Error::corrupt("a change is cut short")
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn an_integer_of_any_length_comes_back_whatever_follows(bits: u64, shift in 0..64, rest: Vec<u8>) {
            let (mut bytes, mut bytewise) = (Vec::with_capacity(10), Vec::new());
            put(&mut bytes, bits >> shift);
            put_bytewise(&mut bytewise, bits >> shift);
            prop_assert_eq!(&bytes, &bytewise);
            let rest = &rest[..rest.len() % 10];
            let mut input = &[&bytes, rest].concat()[..];
            prop_assert_eq!((take(&mut input), input), (Ok(bits >> shift), rest));
        }
    }
}
