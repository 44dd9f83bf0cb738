//! Parquet's two ways of packing integers into bits, as its specification calls them: the hybrid of runs and bits, for
//! dictionary codes and nulls, and `DELTA_BINARY_PACKED`.

use arrow::buffer::NullBuffer;
use silt_core::varint;

const DELTAS_PER_BLOCK: usize = 128;
const DELTAS_PER_MINIBLOCK: usize = 32;

/// Appends which of a page's rows have a value.
pub fn put_definition_levels(nulls: Option<&NullBuffer>, rows: usize, out: &mut Vec<u8>) {
    let mut levels = Vec::new();
    match nulls {
        None => {
            varint::put(&mut levels, (rows as u64) << 1);
            levels.push(1);
        }
        Some(nulls) => {
            put_packed_run_header(rows, &mut levels);
            levels.extend_from_slice(&nulls.inner().sliced()[..rows.div_ceil(8)]);
        }
    }
    out.extend_from_slice(&(levels.len() as u32).to_le_bytes());
    out.extend_from_slice(&levels);
}

/// Appends codes that are all below `words`. It makes no runs of one code: compression finds those.
pub fn put_codes(mut codes: Vec<u64>, words: usize, out: &mut Vec<u8>) {
    let width = width_of(words as u64 - 1).max(1);
    out.push(width);
    put_packed_run_header(codes.len(), out);
    codes.resize(codes.len().next_multiple_of(8), 0);
    pack(&codes, width, out);
}

fn put_packed_run_header(values: usize, out: &mut Vec<u8>) {
    varint::put(out, (values.div_ceil(8) as u64) << 1 | 1);
}

/// Appends integers as their differences, which `subtract` takes in the width of the column.
pub fn put_deltas(ints: &[i64], subtract: impl Fn(i64, i64) -> i64, out: &mut Vec<u8>) {
    for count in [DELTAS_PER_BLOCK, DELTAS_PER_BLOCK / DELTAS_PER_MINIBLOCK, ints.len()] {
        varint::put(out, count as u64);
    }
    varint::put_signed(out, ints.first().copied().unwrap_or(0));
    let later = ints.get(1..).unwrap_or_default();
    for (later, earlier) in later.chunks(DELTAS_PER_BLOCK).zip(ints.chunks(DELTAS_PER_BLOCK)) {
        let (mut deltas, mut least) = ([0; DELTAS_PER_BLOCK], i64::MAX);
        for ((delta, &later), &earlier) in deltas.iter_mut().zip(later).zip(earlier) {
            *delta = subtract(later, earlier) as u64;
            least = least.min(*delta as i64);
        }
        deltas[..later.len()].iter_mut().for_each(|delta| *delta = delta.wrapping_sub(least as u64));
        varint::put_signed(out, least);
        let (miniblocks, _) = deltas.as_chunks::<DELTAS_PER_MINIBLOCK>();
        let widths_at = out.len();
        out.extend(miniblocks.iter().map(|deltas| width_of(deltas.iter().fold(0, |all, delta| all | delta))));
        // Those past the end are all zero, and so take no bytes.
        for (index, deltas) in miniblocks.iter().enumerate() {
            pack(deltas, out[widths_at + index], out);
        }
    }
}

fn width_of(highest: u64) -> u8 {
    (u64::BITS - highest.leading_zeros()) as u8
}

/// Appends `width` bits of each value, lowest first. They must fill whole bytes.
#[inline]
fn pack(values: &[u64], width: u8, out: &mut Vec<u8>) {
    let start = out.len();
    let size_bytes = values.len() * usize::from(width) / 8;
    // Each step stores a whole word, and keeps only its finished bytes. So there is no branch to mispredict.
    out.resize(start + size_bytes + 8, 0);
    let (bytes, mut at, mut word, mut bits) = (&mut out[start..], 0, 0_u64, 0);
    let mut put = |value: u64, width: u8| {
        word |= value << bits;
        bits += width;
        bytes[at..at + 8].copy_from_slice(&word.to_le_bytes());
        at += usize::from(bits / 8);
        word >>= bits & !7;
        bits &= 7;
    };
    match width {
        0 => {}
        1..=56 => values.iter().for_each(|&value| put(value, width)),
        _ => values.iter().for_each(|&value| {
            put(value & u64::from(u32::MAX), 32);
            put(value >> 32, width - 32);
        }),
    }
    out.truncate(start + size_bytes);
}
