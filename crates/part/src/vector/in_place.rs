//! Decodes a few rows of an [encoded](super::wire) vector, without reading the rest of it.
//!
//! Every buffer has one width for all its rows, so a row's bytes are found by arithmetic. They are copied into the encoding of a
//! short vector, which is then checked and decoded like any other.

use std::cmp::Ordering;
use std::ops::Range;

use silt_core::envelope::Payload;
use silt_core::version::DATA_VERSION;

use super::wire::{Coding, FORMAT, VectorHeader, parse};
use super::{Codes, Vector};
use crate::with_codes;

/// The envelope's start and any header fit in this.
const MAX_HEADER_BYTES: usize = 64;
const OFFSET_BYTES: usize = size_of::<i32>();

impl Vector {
    /// Decodes these rows of a vector that this build has encoded in `size_bytes`. `copy` appends a range of those bytes, and must vouch
    /// for them, since the checksum of the whole is not read. It is `None` if that fails.
    pub fn decode_rows(
        size_bytes: usize,
        rows: &[u32],
        mut copy: impl FnMut(Range<usize>, &mut Vec<u8>) -> Option<()>,
    ) -> Option<Self> {
        let mut start = Vec::new();
        copy(0..size_bytes.min(MAX_HEADER_BYTES), &mut start)?;
        let bytes = start.strip_prefix(&FORMAT.magic)?.strip_prefix(&DATA_VERSION.to_le_bytes())?;
        let (header, rest) = Payload { format: FORMAT, version: DATA_VERSION, bytes }.take::<VectorHeader>().ok()?;
        if rows.iter().any(|&row| row >= header.rows) {
            return None;
        }
        let (next, all_rows) = (start.len() - rest.len(), header.rows as usize);
        let mut buffers = StoredBuffers { copy: &mut copy, next, all_rows, rows };
        let mut picked = if header.has_nulls { buffers.bits()? } else { Vec::new() };
        let mut coding = header.coding;
        match coding {
            Coding::Ints { min, max } => picked.extend(buffers.values(code_bytes(max.abs_diff(min)))?),
            Coding::Floats => picked.extend(buffers.values(size_of::<f64>())?),
            Coding::Decimals => picked.extend(buffers.values(size_of::<i128>())?),
            Coding::Strings => {
                let strings = buffers.skip_strings(all_rows)?;
                picked.extend(buffers.strings(strings, rows.iter().map(|&row| row as usize))?);
            }
            Coding::Dictionary { words } => {
                let (strings, width) =
                    (buffers.skip_strings(words as usize)?, code_bytes(words.checked_sub(1)?.into()));
                let codes = buffers.values(width)?;
                let code = |bytes: &[u8]| bytes.iter().rfold(0, |code, &byte| code << 8 | usize::from(byte));
                picked.extend(buffers.strings(strings, codes.chunks(width).map(code))?);
                coding = Coding::Strings;
            }
            Coding::Numerics { min, max, has_shown, ref mut exceptions, .. } => {
                picked.extend(buffers.values(code_bytes(max.abs_diff(min)))?);
                picked.extend(if has_shown { buffers.values(1)? } else { Vec::new() });
                let found = buffers.exceptions(*exceptions as usize)?;
                if !found.is_empty() {
                    let strings = buffers.skip_strings(*exceptions as usize)?;
                    picked.extend(found.iter().flat_map(|(row, _)| row.to_le_bytes()));
                    picked.extend(buffers.strings(strings, found.iter().map(|&(_, exception)| exception))?);
                }
                *exceptions = found.len() as u32;
            }
        }
        parse(
            VectorHeader { class: header.class, rows: rows.len() as u32, has_nulls: header.has_nulls, coding },
            &picked,
        )
    }
}

fn code_bytes(highest: u64) -> usize {
    fn width<C>(_: &[C]) -> usize {
        size_of::<C>()
    }
    with_codes!(&Codes::narrowest(highest, std::iter::empty()), codes => width(codes))
}

type CopyBytes<'a> = &'a mut dyn FnMut(Range<usize>, &mut Vec<u8>) -> Option<()>;

/// Takes the wanted rows of one buffer after another, each in that buffer's own encoding.
struct StoredBuffers<'a> {
    copy: CopyBytes<'a>,
    /// Where the next buffer begins.
    next: usize,
    all_rows: usize,
    rows: &'a [u32],
}

/// Where the two buffers of some strings begin.
#[derive(Clone, Copy)]
struct StoredStrings {
    offsets: usize,
    data: usize,
    count: usize,
}

impl StoredBuffers<'_> {
    fn values(&mut self, width: usize) -> Option<Vec<u8>> {
        let mut values = Vec::with_capacity(self.rows.len() * width);
        for &row in self.rows {
            let start = self.next + row as usize * width;
            (self.copy)(start..start + width, &mut values)?;
        }
        self.next += self.all_rows * width;
        Some(values)
    }

    fn bits(&mut self) -> Option<Vec<u8>> {
        let (mut bits, mut bytes) = (vec![0; self.rows.len().div_ceil(8)], Vec::new());
        for (index, &row) in self.rows.iter().enumerate() {
            let start = self.next + row as usize / 8;
            (self.copy)(start..start + 1, &mut bytes)?;
            bits[index / 8] |= (bytes.pop()? >> (row % 8) & 1) << (index % 8);
        }
        self.next += self.all_rows.div_ceil(8);
        Some(bits)
    }

    /// Searches the sorted rows of so many exceptions. For each wanted row that is one, it gives its place in `rows` and among those.
    fn exceptions(&mut self, count: usize) -> Option<Vec<(u32, usize)>> {
        let (mut found, mut bytes) = (Vec::new(), Vec::new());
        for (place, row) in (0..).zip(self.rows) {
            let mut left = 0..count;
            while !left.is_empty() {
                let middle = left.start.midpoint(left.end);
                let start = self.next + middle * size_of::<u32>();
                bytes.clear();
                (self.copy)(start..start + size_of::<u32>(), &mut bytes)?;
                match u32::from_le_bytes(*bytes.first_chunk()?).cmp(row) {
                    Ordering::Less => left.start = middle + 1,
                    Ordering::Greater => left.end = middle,
                    Ordering::Equal => {
                        found.push((place, middle));
                        break;
                    }
                }
            }
        }
        self.next += count * size_of::<u32>();
        Some(found)
    }

    fn skip_strings(&mut self, count: usize) -> Option<StoredStrings> {
        let strings = StoredStrings { offsets: self.next, data: self.next + (count + 1) * OFFSET_BYTES, count };
        self.next = strings.data + self.offset(strings, count)?;
        Some(strings)
    }

    fn strings(&mut self, strings: StoredStrings, wanted: impl Iterator<Item = usize>) -> Option<Vec<u8>> {
        let (mut offsets, mut data) = (vec![0; OFFSET_BYTES], Vec::new());
        for index in wanted {
            let (start, end) = (self.offset(strings, index)?, self.offset(strings, index + 1)?);
            (self.copy)(strings.data + start..strings.data + end, &mut data)?;
            offsets.extend(i32::try_from(data.len()).ok()?.to_le_bytes());
        }
        Some([offsets, data].concat())
    }

    fn offset(&mut self, strings: StoredStrings, index: usize) -> Option<usize> {
        let (start, mut bytes) = (strings.offsets + index * OFFSET_BYTES, Vec::new());
        (self.copy)(start..start + OFFSET_BYTES, &mut bytes).filter(|()| index <= strings.count)?;
        i32::from_le_bytes(bytes.try_into().ok()?).try_into().ok()
    }
}
