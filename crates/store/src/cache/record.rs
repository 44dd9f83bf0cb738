//! One value as the disk cache stores it, so that it can be read whole or a few bytes at a time.
//!
//! ```text
//! checksum | key length | key | a checksum for each page | the value, in pages of 4 KiB
//!            └─────────────── the head ────────────────┘
//! ```
//!
//! The first checksum is of the head. So a page is believed only if it is of this very record, and the record has the key that was asked for.
#![allow(clippy::disallowed_types, reason = "this is the real disk; a simulation caches in memory")]

use std::fs::File;
use std::ops::Range;

use bytes::{Buf, BufMut};
use silt_host::disk::DiskFile;
use xxhash_rust::xxh3::xxh3_64;

use super::segment::RecordPlace;

const CHECKSUM_BYTES: usize = 8;
/// The first checksum and the key's length.
const BEFORE_KEY_BYTES: usize = CHECKSUM_BYTES + 4;
const PAGE_BYTES: usize = 4096;
/// No key is longer.
const KEY_READ_BYTES: usize = 2048;

pub(super) fn encode(key: &[u8], value: &[u8]) -> Vec<u8> {
    let checksums_bytes = value.len().div_ceil(PAGE_BYTES) * CHECKSUM_BYTES;
    let mut record = Vec::with_capacity(BEFORE_KEY_BYTES + key.len() + checksums_bytes + value.len());
    record.put_u64_le(0);
    record.put_u32_le(key.len() as u32);
    record.put_slice(key);
    value.chunks(PAGE_BYTES).for_each(|page| record.put_u64_le(xxh3_64(page)));
    let checksum = xxh3_64(&record[CHECKSUM_BYTES..]);
    record[..CHECKSUM_BYTES].copy_from_slice(&checksum.to_le_bytes());
    record.put_slice(value);
    record
}

/// Where the value begins in a record of this length.
fn value_start(record_bytes: usize, key: &[u8]) -> Option<usize> {
    let pages = record_bytes.checked_sub(BEFORE_KEY_BYTES + key.len())?.div_ceil(PAGE_BYTES + CHECKSUM_BYTES);
    Some(BEFORE_KEY_BYTES + key.len() + pages * CHECKSUM_BYTES).filter(|&start| start <= record_bytes)
}

/// The checksums of the pages, if the head is intact and has this key.
fn checksums_in<'a>(mut head: &'a [u8], key: &[u8]) -> Option<&'a [u8]> {
    let is_intact = head.try_get_u64_le().ok()? == xxh3_64(head);
    let has_length = head.try_get_u32_le().ok()? as usize == key.len();
    head.strip_prefix(key).filter(|_| is_intact && has_length)
}

fn are_intact(pages: &[u8], mut checksums: &[u8]) -> bool {
    pages.chunks(PAGE_BYTES).all(|page| checksums.try_get_u64_le().is_ok_and(|checksum| checksum == xxh3_64(page)))
}

/// The record's value, if it is intact and has this key.
pub(super) fn value_of<'a>(record: &'a [u8], key: &[u8]) -> Option<&'a [u8]> {
    let (head, value) = record.split_at(value_start(record.len(), key)?);
    are_intact(value, checksums_in(head, key)?).then_some(value)
}

/// The key that a record claims to have. Its checksum is not checked.
pub(super) fn read_key(records: &File, place: RecordPlace) -> Option<Vec<u8>> {
    let start = DiskFile::read_at(records, place.offset.into(), KEY_READ_BYTES.min(place.length as usize)).ok()?;
    let mut rest = start.get(CHECKSUM_BYTES..)?;
    let length = rest.try_get_u32_le().ok()?;
    rest.get(..length as usize).map(<[u8]>::to_vec)
}

/// The encoding of a value that is on the disk. Only the pages that are asked for are read, and every call blocks.
pub struct StoredValue<'a> {
    records: &'a File,
    /// Where it begins in the file.
    offset: u64,
    size_bytes: usize,
    checksums: Vec<u8>,
    /// The runs of pages that have been read, each with where it begins.
    runs: Vec<(usize, Vec<u8>)>,
    pub(super) read_bytes: usize,
    pub(super) is_damaged: bool,
}

impl<'a> StoredValue<'a> {
    /// An encoding says at its start where the rest is, so the first page comes with the head.
    pub(super) fn open(records: &'a File, place: RecordPlace, key: &[u8]) -> Option<Self> {
        let record_bytes = place.length as usize;
        let start = value_start(record_bytes, key)?;
        let read_bytes = record_bytes.min(start + PAGE_BYTES);
        let mut first_page = DiskFile::read_at(records, place.offset.into(), read_bytes).ok()?;
        let checksums = checksums_in(&first_page[..start], key)?.to_vec();
        first_page.drain(..start);
        are_intact(&first_page, &checksums).then(|| Self {
            records,
            offset: u64::from(place.offset) + start as u64,
            size_bytes: record_bytes - start,
            checksums,
            runs: vec![(0, first_page)],
            read_bytes,
            is_damaged: false,
        })
    }

    pub fn size_bytes(&self) -> usize {
        self.size_bytes
    }

    /// Appends these of its bytes to `out`. It is `None` if there are no such bytes, or they are damaged.
    pub fn copy_to(&mut self, bytes: Range<usize>, out: &mut Vec<u8>) -> Option<()> {
        if bytes.start > bytes.end || bytes.end > self.size_bytes {
            return None;
        }
        let has_them = |(start, run): &(usize, Vec<u8>)| *start <= bytes.start && bytes.end <= start + run.len();
        let index = self.runs.iter().rposition(has_them).or_else(|| self.read_run(&bytes))?;
        let (start, run) = &self.runs[index];
        out.extend_from_slice(&run[bytes.start - start..bytes.end - start]);
        Some(())
    }

    /// Returns its index among the runs.
    fn read_run(&mut self, bytes: &Range<usize>) -> Option<usize> {
        let first = bytes.start / PAGE_BYTES;
        let (start, end) = (first * PAGE_BYTES, bytes.end.next_multiple_of(PAGE_BYTES).min(self.size_bytes));
        self.read_bytes += end - start;
        let run = DiskFile::read_at(self.records, self.offset + start as u64, end - start).ok();
        let run = run.filter(|run| are_intact(run, &self.checksums[first * CHECKSUM_BYTES..]));
        self.is_damaged |= run.is_none();
        self.runs.push((start, run?));
        Some(self.runs.len() - 1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const KEY: &[u8] = b"a key";

    fn value(size_bytes: usize) -> Vec<u8> {
        (0..size_bytes).map(|at| xxh3_64(&at.to_le_bytes()) as u8).collect()
    }

    fn copied(record: &[u8], key: &[u8], bytes: Range<usize>) -> Option<Vec<u8>> {
        let (file, mut out) = (tempfile::tempfile().unwrap(), Vec::new());
        file.write_at(7, record).unwrap();
        let place = RecordPlace { segment: 0, offset: 7, length: record.len() as u32 };
        StoredValue::open(&file, place, key)?.copy_to(bytes, &mut out).map(|()| out)
    }

    #[test]
    fn a_value_of_any_length_comes_back_whole_and_in_any_piece() {
        for size_bytes in [0, 1, 4095, 4096, 4097, 8192, 20_000] {
            let value = value(size_bytes);
            let record = encode(KEY, &value);
            assert_eq!(value_of(&record, KEY), Some(&value[..]));
            let ends = [0, 1, 4095, 4096, 4097, 12_000, size_bytes, size_bytes + 1];
            for bytes in ends.into_iter().flat_map(|start| ends.map(|end| start..end)) {
                assert_eq!(copied(&record, KEY, bytes.clone()).as_deref(), value.get(bytes));
            }
        }
    }

    #[test]
    fn damage_and_another_key_are_noticed_wherever_they_are_read() {
        let value = value(3 * PAGE_BYTES);
        let record = encode(KEY, &value);
        assert!(value_of(&record, b"b key").is_none() && copied(&record, b"b key", 0..1).is_none());
        let start = record.len() - value.len();
        for at in (0..start).chain((start..record.len()).step_by(1023)) {
            let mut damaged = record.clone();
            damaged[at] ^= 1;
            assert!(value_of(&damaged, KEY).is_none() && value_of(&record[..at], KEY).is_none());
            let is_read = at < start + PAGE_BYTES || at >= start + 2 * PAGE_BYTES;
            assert_eq!(copied(&damaged, KEY, 9000..9001).is_none(), is_read, "byte {at}");
        }
    }
}
