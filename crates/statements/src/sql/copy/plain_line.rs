//! Finds the fields of a line in one pass, 64 bytes at a time, if none of them is quoted or escaped.
//!
//! Nearly all lines are like that. Searching for one field after another would make each search wait for the last, and would
//! look at every byte twice more: for the line's end, and for its encoding.

use std::ops::Range;

use silt_core::{ColumnType, Datum};
use wide::u8x16;

use super::options::{CopyFormat, CopyOptions};

const BLOCK_BYTES: usize = 64;

/// What was found in a line, besides where its fields end.
pub(super) struct ScannedLine {
    /// With its line feed.
    pub size_bytes: usize,
    /// How many of its bytes are carriage returns, or begin a quote or an escape.
    specials: usize,
    /// Whether it has only ASCII, and no zero.
    pub is_ascii: bool,
}

/// A bit for each of a block's bytes.
#[derive(Default)]
struct BlockBits {
    feeds: u64,
    delimiters: u64,
    specials: u64,
    not_ascii: u64,
}

impl BlockBits {
    #[inline(always)]
    fn of(block: &[u8; BLOCK_BYTES], delimiter: u8, special: u8) -> Self {
        let mut bits = Self::default();
        for (index, &bytes) in block.as_chunks::<16>().0.iter().enumerate() {
            let bytes = u8x16::new(bytes);
            let equal = |byte| bytes.cmp_eq(u8x16::splat(byte));
            let top_bits = |bytes: u8x16| u64::from(bytes.move_mask() as u16) << (16 * index);
            bits.feeds |= top_bits(equal(b'\n'));
            bits.delimiters |= top_bits(equal(delimiter));
            bits.specials |= top_bits(equal(special) | equal(b'\r'));
            bits.not_ascii |= top_bits(bytes | equal(0));
        }
        bits
    }
}

/// Fills `ends` with where each field of the first line ends. Returns `None` unless that line is whole, is not the end marker, has
/// exactly so many fields, and has no quote and no escape but those of its nulls.
#[inline]
pub(super) fn split(input: &[u8], options: &CopyOptions, ends: &mut [usize]) -> Option<ScannedLine> {
    let special = if options.format == CopyFormat::Csv { options.quote } else { b'\\' };
    if input.starts_with(b"\\.") {
        return None;
    }
    let mut line = scan(input, options.delimiter, special, ends)?;
    if input[..line.size_bytes].ends_with(b"\r\n") {
        line.specials -= 1;
        *ends.last_mut()? -= 1;
    }
    if line.specials > 0 {
        let escaped_nulls = fields(ends).filter(|field| input[field.clone()] == *b"\\N").count();
        if special != b'\\' || options.null != "\\N" || escaped_nulls != line.specials {
            return None;
        }
    }
    Some(line)
}

#[inline]
pub(super) fn fields(ends: &[usize]) -> impl Iterator<Item = Range<usize>> {
    ends.iter().scan(0, |start, &end| Some(std::mem::replace(start, end + 1)..end))
}

/// The value that the first `len` bytes spell, for the commonest types and spellings. `is_ascii` is that of their line.
#[inline(always)]
pub(super) fn quick_value(ty: ColumnType, bytes: &[u8], len: usize, is_ascii: bool) -> Option<Datum<'_>> {
    let int = |max: i64| digits(bytes, len).filter(|&int| int <= max).map(Datum::Int);
    match ty {
        ColumnType::BigInt => int(i64::MAX),
        ColumnType::Int => int(i32::MAX.into()),
        ColumnType::SmallInt => int(i16::MAX.into()),
        ColumnType::Text | ColumnType::Varchar { max_chars: None } if is_ascii => Some(Datum::Bytes(&bytes[..len])),
        _ => None,
    }
}

/// Fills `ends` with the places of the first line's delimiters and line feed. Returns `None` unless that line is whole, and has
/// exactly so many.
#[inline]
fn scan(input: &[u8], delimiter: u8, special: u8, ends: &mut [usize]) -> Option<ScannedLine> {
    let (mut line, mut unfilled) = (ScannedLine { size_bytes: 0, specials: 0, is_ascii: true }, ends.iter_mut());
    for (bytes, start) in input.chunks(BLOCK_BYTES).zip((0_usize..).step_by(BLOCK_BYTES)) {
        let bits = match bytes.try_into() {
            Ok(block) => BlockBits::of(block, delimiter, special),
            Err(_) => {
                let mut block = [0; BLOCK_BYTES];
                block[..bytes.len()].copy_from_slice(bytes);
                BlockBits::of(&block, delimiter, special)
            }
        };
        let in_line = bits.feeds ^ bits.feeds.wrapping_sub(1);
        if bits.specials & in_line != 0 {
            line.specials += (bits.specials & in_line).count_ones() as usize;
        }
        line.is_ascii &= bits.not_ascii & in_line == 0;
        let mut found = (bits.delimiters | bits.feeds) & in_line;
        while found != 0 {
            *unfilled.next()? = start | found.trailing_zeros() as usize;
            found &= found.wrapping_sub(1);
        }
        if bits.feeds != 0 {
            line.size_bytes = start + bits.feeds.trailing_zeros() as usize + 1;
            return unfilled.next().is_none().then_some(line);
        }
    }
    None
}

/// The number that the first `len` bytes spell, if they are from one to sixteen digits, and eight bytes can be loaded.
#[inline(always)]
fn digits(bytes: &[u8], len: usize) -> Option<i64> {
    match len {
        1..=8 => eight_digits(*bytes.first_chunk()?, len),
        9..=16 => {
            let (high, low) = (*bytes.first_chunk()?, *bytes[len - 8..].first_chunk()?);
            Some(eight_digits(high, len - 8)? * 100_000_000 + eight_digits(low, 8)?)
        }
        _ => None,
    }
}

#[inline(always)]
fn eight_digits(bytes: [u8; 8], len: usize) -> Option<i64> {
    const ONES: u64 = u64::from_ne_bytes([1; 8]);
    // The shift drops the bytes that follow, and puts zeros in front.
    let values = (u64::from_le_bytes(bytes) ^ (ONES * u64::from(b'0'))).wrapping_shl(64 - 8 * len as u32);
    let pairs = values.wrapping_mul(10 << 8 | 1) >> 8 & 0x00ff_00ff_00ff_00ff;
    let fours = pairs.wrapping_mul(100 << 16 | 1) >> 16 & 0x0000_ffff_0000_ffff;
    let are_digits = (values | values.wrapping_add(ONES * (0x80 - 10))) & (ONES * 0x80) == 0;
    are_digits.then_some((fours.wrapping_mul(10_000 << 32 | 1) >> 32) as i64)
}
