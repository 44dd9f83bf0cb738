//! Verifies the checksums that Spark and others give the pages of a Parquet file.
//!
//! A column of a row group is a run of pages. Each has a header in Thrift's compact encoding, with the length of what follows
//! and perhaps its CRC-32. The library reads those headers, but keeps them to itself.

use std::ops::Range;

use bytes::Bytes;
use parquet::file::metadata::RowGroupMetaData;
use silt_core::error::SqlState;
use silt_core::{Error, Result};

use super::thrift::{take_signed, take_unsigned};

/// The numbers of two fields of a page's header.
const SIZE_FIELD: i64 = 3;
const CHECKSUM_FIELD: i64 = 4;

/// `read` gives a range of the file. A header that makes no sense is left for the library to refuse.
pub fn check_page_checksums(groups: &[RowGroupMetaData], read: impl Fn(Range<u64>) -> Result<Bytes>) -> Result<()> {
    for column in groups.iter().flat_map(RowGroupMetaData::columns) {
        let (start, size_bytes) = column.byte_range();
        let pages = read(start..start.saturating_add(size_bytes))?;
        let mut rest = &pages[..];
        while let Some((page, checksum)) = take_page(&mut rest) {
            if checksum.is_some_and(|checksum| checksum != crc_of(page)) {
                let message = format!("a page of column {} fails its checksum", column.column_path());
                return Err(Error::invalid(SqlState::BAD_COPY_FORMAT, message));
            }
        }
    }
    Ok(())
}

fn crc_of(page: &[u8]) -> u32 {
    let mut crc = flate2::Crc::new();
    crc.update(page);
    crc.sum()
}

/// Takes a header and its page, and returns the page and its checksum.
fn take_page<'a>(rest: &mut &'a [u8]) -> Option<(&'a [u8], Option<u32>)> {
    let (mut size_bytes, mut checksum) = (None, None);
    let (mut depth, mut field) = (1, 0_i64);
    while depth > 0 {
        let byte = *rest.split_off_first()?;
        if byte == 0 {
            depth -= 1;
            continue;
        }
        // The upper half says how far the field's number is from the last, and the lower half gives its type.
        let number = if byte >> 4 == 0 { take_signed(rest)? } else { field.checked_add((byte >> 4).into())? };
        if depth == 1 {
            field = number;
        }
        match byte & 0xf {
            // A boolean has no more bytes.
            1 | 2 => {}
            // An integer.
            4..=6 => match (depth, field, take_signed(rest)?) {
                (1, SIZE_FIELD, value) => size_bytes = usize::try_from(value).ok(),
                (1, CHECKSUM_FIELD, value) => checksum = Some(value as u32),
                _ => {}
            },
            // A string.
            8 => {
                let len = take_unsigned(rest)?.try_into().ok()?;
                rest.split_off(..len)?;
            }
            // A struct.
            12 => depth += 1,
            _ => return None,
        }
    }
    Some((rest.split_off(..size_bytes?)?, checksum))
}
