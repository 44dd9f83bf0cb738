//! Looks at the pages of a Parquet file before the library does: at their checksums, and at what they would take in memory.
//!
//! A column of a row group is a run of pages. Each has a header in Thrift's compact encoding, with the length of what follows
//! and perhaps its CRC-32. The library reads those headers, but keeps them to itself. It decompresses each page whole, and goes
//! by the headers alone, whatever the footer says of them.

use std::io::{self, Read};

use parquet::basic::Compression;
use parquet::file::metadata::ColumnChunkMetaData;
use silt_core::error::SqlState;
use silt_core::{Error, Result};

use super::thrift::{take_signed, take_unsigned};

/// The numbers that Parquet gives to a kind of page, and to an encoding.
const DICTIONARY_PAGE: i64 = 2;
const DELTA_BYTE_ARRAY: i64 = 7;
const BROTLI_BUFFER_BYTES: usize = 4096;

pub(super) fn bad_page(column: &ColumnChunkMetaData, fault: &str) -> Error {
    Error::invalid(SqlState::BAD_COPY_FORMAT, format!("a page of column {} {fault}", column.column_path()))
}

fn crc_of(page: &[u8]) -> u32 {
    let mut crc = flate2::Crc::new();
    crc.update(page);
    crc.sum()
}

/// What the pages of one column of a row group say of themselves. Sizes are those after decompression.
#[derive(Default)]
pub(super) struct PageSizes {
    pub total_bytes: u64,
    pub largest_bytes: u64,
    pub dictionary_bytes: u64,
    pub values: u64,
    /// Whether a string may be stored as what it adds to the one before.
    pub shares_prefixes: bool,
}

impl PageSizes {
    /// Fails if a page fails its checksum, or would grow beyond its stated size, or beyond `max_bytes`.
    pub fn of(column: &ColumnChunkMetaData, mut pages: &[u8], max_bytes: u64) -> Result<Self> {
        let mut sizes = Self::default();
        while let Some((header, page)) = take_page(&mut pages) {
            if header.checksum.is_some_and(|checksum| checksum != crc_of(page)) {
                return Err(bad_page(column, "fails its checksum"));
            } else if header.plain_bytes > max_bytes {
                return Err(too_large(&format!("a page of column {}", column.column_path()), header.plain_bytes));
            }
            let compressed = page.get(header.level_bytes..).filter(|_| header.is_compressed).unwrap_or_default();
            if grows_beyond(compressed, column.compression(), header.plain_bytes) {
                return Err(bad_page(column, "is larger than it says"));
            }
            sizes.total_bytes += header.plain_bytes;
            if header.kind == DICTIONARY_PAGE {
                sizes.dictionary_bytes = sizes.dictionary_bytes.max(header.plain_bytes);
            } else {
                sizes.largest_bytes = sizes.largest_bytes.max(header.plain_bytes);
                sizes.values += header.values;
                sizes.shares_prefixes |= header.encoding == DELTA_BYTE_ARRAY;
            }
        }
        // The library might make sense of the rest, and then nothing would be known of it.
        if pages.is_empty() { Ok(sizes) } else { Err(bad_page(column, "is malformed")) }
    }
}

pub(super) fn too_large(what: &str, size_bytes: u64) -> Error {
    let message = format!("{what} has {size_bytes} bytes, which is too large for the memory that a load may take");
    Error::invalid(SqlState::OUT_OF_MEMORY, message)
}

/// The library reads these three kinds of stream to their ends, and compares their sizes only afterwards.
fn grows_beyond(compressed: &[u8], compression: Compression, max_bytes: u64) -> bool {
    let plain: Box<dyn Read> = match compression {
        Compression::GZIP(_) => Box::new(flate2::bufread::MultiGzDecoder::new(compressed)),
        Compression::BROTLI(_) => Box::new(brotli::Decompressor::new(compressed, BROTLI_BUFFER_BYTES)),
        Compression::LZ4 => Box::new(lz4_flex::frame::FrameDecoder::new(compressed)),
        _ => return false,
    };
    io::copy(&mut plain.take(max_bytes + 1), &mut io::sink()).is_ok_and(|bytes| bytes > max_bytes)
}

#[derive(Default)]
struct ParquetPageHeader {
    kind: i64,
    plain_bytes: u64,
    checksum: Option<u32>,
    values: u64,
    encoding: i64,
    /// A page of the second version begins with its levels, which are never compressed.
    level_bytes: usize,
    is_compressed: bool,
}

/// Takes a header and its page, or else nothing.
fn take_page<'a>(pages: &mut &'a [u8]) -> Option<(ParquetPageHeader, &'a [u8])> {
    let rest = &mut &**pages;
    let mut header = ParquetPageHeader { is_compressed: true, ..ParquetPageHeader::default() };
    let mut size_bytes = None;
    // The number of the last field of each open struct.
    let mut path = vec![0_i64];
    while let Some(field) = path.last_mut() {
        let byte = *rest.split_off_first()?;
        if byte == 0 {
            path.pop();
            continue;
        }
        // The upper half says how far the field's number is from the last, and the lower half gives its type.
        *field = if byte >> 4 == 0 { take_signed(rest)? } else { field.checked_add((byte >> 4).into())? };
        i16::try_from(*field).ok()?;
        match (byte & 0xf, &path[..]) {
            // An integer.
            (4..=6, _) => match (&path[..], i32::try_from(take_signed(rest)?).ok()) {
                ([1], kind) => header.kind = kind?.into(),
                ([2], bytes) => header.plain_bytes = bytes?.try_into().ok()?,
                ([3], bytes) => size_bytes = Some(bytes?.try_into().ok()?),
                ([4], checksum) => header.checksum = checksum.map(i32::cast_unsigned),
                ([5 | 8, 1], values) => header.values = values?.try_into().ok()?,
                ([5, 2] | [8, 4], encoding) => header.encoding = encoding?.into(),
                ([8, 5 | 6], bytes) => header.level_bytes += usize::try_from(bytes?).ok()?,
                _ => {}
            },
            // The library reads these as integers, whatever their stated types.
            (_, [1..=4] | [5, 1..=4] | [7, 1 | 2] | [8, 1..=6]) => return None,
            // A boolean has no more bytes.
            (1 | 2, [8, 7]) => header.is_compressed = byte & 0xf == 1,
            (1 | 2, _) => {}
            // A string.
            (8, _) => {
                let len = take_unsigned(rest)?.try_into().ok()?;
                rest.split_off(..len)?;
            }
            // A struct.
            (12, [] | [_] | [_, _] | [_, _, _]) => path.push(0),
            _ => return None,
        }
    }
    let page = rest.split_off(..size_bytes?)?;
    *pages = rest;
    Some((header, page))
}
