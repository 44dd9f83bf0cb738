//! The files of one segment of the disk cache.
//!
//! ```text
//! N.records   record | record | …
//! N.list      sequence | key hash, offset, length | key hash, offset, length | …
//! ```
//!
//! Neither is ever synced, and either may be old, torn or another segment's. The list only says where to look. A value is
//! believed only if its [record](super::record) passes its checksums and has the very key that was asked for.
#![allow(
    clippy::disallowed_methods,
    clippy::disallowed_types,
    reason = "this is the real disk; a simulation caches in memory"
)]

use std::fs::File;
use std::io::{Read, Result};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use bytes::Buf;
use silt_host::disk::{DiskFile, WRITE_BACK_BYTES, check_headroom};

const SEQUENCE_BYTES: u64 = 8;
const LINE_BYTES: u64 = 16;
/// A record counts for at least this much of its segment, which bounds the memory of the directory.
const LEAST_ROOM_BYTES: u64 = 2048;

/// Where a record is.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct RecordPlace {
    pub segment: u32,
    pub offset: u32,
    pub length: u32,
}

/// How much of a segment a record of this length takes.
pub(super) fn room_bytes(length: usize) -> u64 {
    LEAST_ROOM_BYTES.max(length as u64 + LINE_BYTES)
}

/// A folder of segments. Every call blocks.
pub(super) struct SegmentFolder {
    pub folder: PathBuf,
    pub count: u32,
    /// The most that the two files of one take together.
    pub segment_bytes: u64,
}

impl SegmentFolder {
    /// Removes whatever the folder has but segments of this number and size.
    pub fn remove_strays(&self) -> Result<()> {
        let remove = |path: &Path| std::fs::remove_dir_all(path).or_else(|_| std::fs::remove_file(path));
        if !self.folder.is_dir() {
            return if self.folder.exists() { remove(&self.folder) } else { Ok(()) };
        }
        for entry in self.folder.read_dir()? {
            let path = entry?.path();
            let segment = path.file_stem().and_then(|stem| stem.to_str()?.parse().ok());
            let is_ours = segment.is_some_and(|segment| segment < self.count && self.paths(segment).contains(&path));
            if !(is_ours && path.metadata().is_ok_and(|file| file.is_file() && file.len() <= self.segment_bytes)) {
                remove(&path)?;
            }
        }
        Ok(())
    }

    /// The segment's sequence number, and the key hash and place of each record that it lists.
    pub fn read_list(&self, segment: u32) -> Option<(u64, Vec<(u64, RecordPlace)>)> {
        let [records, list] = self.paths(segment);
        let records_bytes = records.metadata().ok()?.len();
        let most_bytes = SEQUENCE_BYTES + self.segment_bytes / LEAST_ROOM_BYTES * LINE_BYTES;
        let mut bytes = Vec::new();
        File::open(list).ok()?.take(most_bytes).read_to_end(&mut bytes).ok()?;
        let mut lines = &bytes[..];
        let sequence = lines.try_get_u64_le().ok()?;
        let listed = lines.chunks_exact(LINE_BYTES as usize).map(|mut line| {
            (line.get_u64_le(), RecordPlace { segment, offset: line.get_u32_le(), length: line.get_u32_le() })
        });
        let is_there =
            |(_, place): &(u64, RecordPlace)| u64::from(place.offset) + u64::from(place.length) <= records_bytes;
        Some((sequence, listed.filter(is_there).collect()))
    }

    /// A file is opened for each read, because there may be thousands.
    pub fn read_records(&self, segment: u32) -> Result<File> {
        let [records, _] = self.paths(segment);
        File::open(records)
    }

    pub fn read_record(&self, place: RecordPlace) -> Result<Vec<u8>> {
        DiskFile::read_at(&self.read_records(place.segment)?, place.offset.into(), place.length as usize)
    }

    pub fn open_records(&self, segment: u32) -> Result<File> {
        let [records, _] = self.paths(segment);
        File::options().read(true).write(true).open(records)
    }

    pub fn can_hold(&self, record: &[u8]) -> bool {
        SEQUENCE_BYTES + room_bytes(record.len()) <= self.segment_bytes
    }

    /// Empties a segment, to be written anew.
    pub fn begin(&self, segment: u32, sequence: u64) -> Result<OpenSegment> {
        let [records, list] = self.paths(segment);
        let (list, records) = (File::create(list)?, File::create(records)?);
        list.write_all_at(&sequence.to_le_bytes(), 0)?;
        let room_bytes = self.segment_bytes - SEQUENCE_BYTES;
        Ok(OpenSegment { segment, records, list, end: 0, list_end: SEQUENCE_BYTES, room_bytes, written_back: 0 })
    }

    fn paths(&self, segment: u32) -> [PathBuf; 2] {
        ["records", "list"].map(|extension| self.folder.join(format!("{segment}.{extension}")))
    }
}

/// The segment that is being written.
pub(super) struct OpenSegment {
    segment: u32,
    records: File,
    list: File,
    end: u32,
    list_end: u64,
    room_bytes: u64,
    /// Where the records ended when their write-back was last asked for.
    written_back: u32,
}

impl OpenSegment {
    pub fn has_room_for(&self, record: &[u8]) -> bool {
        room_bytes(record.len()) <= self.room_bytes
    }

    /// A later process finds the record only if it is listed under a hash. After a failure, the next record takes its place.
    pub fn append(&mut self, record: &[u8], listed_under: Option<u64>) -> Result<RecordPlace> {
        let place = RecordPlace { segment: self.segment, offset: self.end, length: record.len() as u32 };
        check_headroom(&self.records, record.len() as u64)?;
        self.records.write_all_at(record, place.offset.into())?;
        if let Some(hash) = listed_under {
            let line = [&hash.to_le_bytes()[..], &place.offset.to_le_bytes(), &place.length.to_le_bytes()].concat();
            self.list.write_all_at(&line, self.list_end)?;
            self.list_end += LINE_BYTES;
        }
        self.end += place.length;
        self.room_bytes -= room_bytes(record.len());
        if u64::from(self.end - self.written_back) >= WRITE_BACK_BYTES {
            self.records.write_back_later(self.written_back.into()..self.end.into());
            self.written_back = self.end;
        }
        Ok(place)
    }
}
