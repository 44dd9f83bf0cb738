//! The log's files. Every call blocks.
//!
//! ```text
//! wal-00000000000000000001   length | entry 1, in an envelope | length | entry 2 …
//! wal-00000000000000004711   length | entry 4711 …
//! ```
//!
//! Opening keeps the longest run of sound entries that continues the snapshot, and removes the rest. It need not tell a
//! torn tail from a flipped bit: either way the disk is just an old one, which the recovery rule makes safe.

use std::collections::VecDeque;
use std::sync::Arc;

use silt_core::envelope::Format;
use silt_core::{Error, Result};
use silt_host::Disk;
use silt_host::disk::File;

use crate::node::raft::{Entry, LogId};

const ENTRY: Format = Format { name: "a log entry", magic: *b"SLOG", version: 1 };
const PREFIX: &str = "wal-";
const LENGTH_BYTES: usize = 4;

pub(super) struct Segments {
    disk: Arc<dyn Disk>,
    segment_bytes: u64,
    /// Each with its first index, oldest first.
    files: VecDeque<(u64, Arc<dyn File>)>,
    /// Of the last file.
    size_bytes: u64,
    buffer: Vec<u8>,
}

/// Where an entry lies, its length included.
#[derive(Clone)]
pub(super) struct Place {
    file: Arc<dyn File>,
    offset: u64,
    pub size_bytes: u32,
}

fn name(first: u64) -> String {
    format!("{PREFIX}{first:020}")
}

/// The entry at the start of `bytes`, and its size.
fn decode(bytes: &[u8]) -> Result<(Entry, usize)> {
    let short = || Error::corrupt("a log entry is cut short");
    let (length, rest) = bytes.split_first_chunk().ok_or_else(short)?;
    let envelope = rest.get(..u32::from_le_bytes(*length) as usize).ok_or_else(short)?;
    Ok((ENTRY.decode(envelope)?, LENGTH_BYTES + envelope.len()))
}

impl Segments {
    /// Also returns the entries after `snapshot`, all of them synced.
    pub fn open(disk: Arc<dyn Disk>, segment_bytes: u64, snapshot: LogId) -> Result<(Self, Vec<(LogId, Place)>)> {
        let firsts: Vec<u64> = disk.list()?.iter().filter_map(|name| name.strip_prefix(PREFIX)?.parse().ok()).collect();
        let mut segments = Self { disk, segment_bytes, files: VecDeque::new(), size_bytes: 0, buffer: Vec::new() };
        let mut found = Vec::new();
        let mut next = firsts.iter().copied().rfind(|&first| first <= snapshot.index + 1);
        while let Some(first) = next
            && let Some(file) = segments.disk.open(&name(first))?
        {
            let (bytes, before) = (file.read_at(0, file.size_bytes()? as usize)?, found.len());
            let (mut offset, mut index) = (0, first);
            while let Some((entry, size)) = decode(&bytes[offset..]).ok().filter(|(it, _)| it.log_id.index == index) {
                found
                    .push((entry.log_id, Place { file: file.clone(), offset: offset as u64, size_bytes: size as u32 }));
                (offset, index) = (offset + size, index + 1);
            }
            if offset < bytes.len() {
                tracing::warn!(file = name(first), offset, "the log is torn or damaged from here");
                file.truncate(offset as u64)?;
            }
            // After a mere kill, what was read may be only in the page cache.
            file.sync()?;
            next = (offset == bytes.len() && found.len() > before).then_some(index);
            segments.files.push_back((first, file));
            segments.size_bytes = offset as u64;
        }
        let covered = found.partition_point(|(id, _)| id.index <= snapshot.index);
        if found.drain(..covered).next_back().is_some_and(|(id, _)| id != snapshot) || found.is_empty() {
            found.clear();
            segments.files.clear();
        }
        for first in firsts.into_iter().filter(|first| !segments.files.iter().any(|(kept, _)| kept == first)) {
            segments.disk.remove(&name(first))?;
        }
        segments.disk.sync_names()?;
        Ok((segments, found))
    }

    /// Writes them all, with one sync.
    pub fn append(&mut self, entries: &[Entry]) -> Result<Vec<Place>> {
        let Some(first) = entries.first().map(|entry| entry.log_id.index) else { return Ok(Vec::new()) };
        if self.files.is_empty() || self.size_bytes >= self.segment_bytes {
            self.files.push_back((first, self.disk.create(&name(first))?));
            self.size_bytes = 0;
            self.disk.sync_names()?;
        }
        let (file, buffer) = (&self.files[self.files.len() - 1].1, &mut self.buffer);
        buffer.clear();
        let encode = |entry| {
            let start = buffer.len();
            buffer.extend_from_slice(&[0; LENGTH_BYTES]);
            ENTRY.wrap(buffer, |out| {
                postcard::to_io(entry, out).expect("writing to memory cannot fail");
            });
            let length = (buffer.len() - start - LENGTH_BYTES) as u32;
            buffer[start..][..LENGTH_BYTES].copy_from_slice(&length.to_le_bytes());
            Place {
                file: file.clone(),
                offset: self.size_bytes + start as u64,
                size_bytes: length + LENGTH_BYTES as u32,
            }
        };
        let places = entries.iter().map(encode).collect();
        file.write_at(self.size_bytes, buffer)?;
        file.sync()?;
        self.size_bytes += buffer.len() as u64;
        buffer.clear();
        buffer.shrink_to(self.segment_bytes as usize);
        Ok(places)
    }

    /// Removes the entry `index`, which lies at `place`, and all after it.
    pub fn truncate(&mut self, index: u64, place: &Place) -> Result<()> {
        while let Some((first, _)) = self.files.pop_back_if(|(first, _)| *first > index) {
            self.disk.remove(&name(first))?;
        }
        self.disk.sync_names()?;
        place.file.truncate(place.offset)?;
        self.size_bytes = place.offset;
        Ok(place.file.sync()?)
    }

    pub fn clear(&mut self) -> Result<()> {
        self.files.drain(..).try_for_each(|(first, _)| self.disk.remove(&name(first)))?;
        Ok(self.disk.sync_names()?)
    }

    /// Lets go of the files that hold nothing after `index`, and returns their names for the caller to remove.
    pub fn release_through(&mut self, index: u64) -> Vec<String> {
        let spent = self.files.iter().skip(1).take_while(|(first, _)| *first <= index + 1).count();
        self.files.drain(..spent).map(|(first, _)| name(first)).collect()
    }
}

/// Reads neighbours with one call.
pub(super) fn read(places: &[Place]) -> Result<Vec<Entry>> {
    let mut entries = Vec::with_capacity(places.len());
    for run in places.chunk_by(|a, b| Arc::ptr_eq(&a.file, &b.file)) {
        let bytes = run[0].file.read_at(run[0].offset, run.iter().map(|place| place.size_bytes as usize).sum())?;
        let mut rest = &bytes[..];
        for _ in run {
            let (entry, size) = decode(rest)?;
            rest = &rest[size..];
            entries.push(entry);
        }
    }
    Ok(entries)
}

#[cfg(test)]
mod tests {
    use openraft::EntryPayload;
    use silt_core::change::{Action, BatchBuilder, Change};
    use silt_core::{ColumnType, Datum, Epoch, Schema, SchemaVersion, TableId, UnixMillis, row};

    use super::*;
    use crate::node::raft::{Stamped, log_id};
    use crate::proposal::{Command, Header, Packer, Proposal};
    use crate::{Ddl, Ledger, Op, Step, Transaction};

    /// Takes an entry all the way from the disk to its rows, as a log node and then a delta node do.
    #[test]
    fn fuzz_log_entry() {
        let schema = Schema::new(&[("k", ColumnType::BigInt), ("v", ColumnType::Text)], 1);
        let mut ledger = Ledger::new(Epoch(1));
        ledger.commit(Transaction::of([Ddl::create_table("t", schema.clone(), 1).into()])).0.unwrap();

        let (mut row, mut batch, mut packer) = (Vec::new(), BatchBuilder::default(), Packer::default());
        row::encode([Datum::Int(1), Datum::Bytes(b"one")].into_iter(), &mut row);
        batch.push(Change { key: b"k", version: None, action: Action::Upsert { row: &row } });
        batch.push(Change { key: b"k", version: Some(2), action: Action::Delete });
        let write = Op::Write(batch.finish(TableId(1), SchemaVersion::ZERO));
        let command = Command::Commit(vec![packer.commit(&Transaction::of([write]))]);
        let proposal = Proposal::new(&Header { id: 99, after: ledger.lsn(), command }, packer.body());
        let payload = EntryPayload::Normal(Stamped { at: UnixMillis(5), proposal });

        silt_fuzz::fuzz(&[ENTRY.encode(&Entry { log_id: log_id(1, 2), payload })], |input| {
            decode(input).ok();
            let envelope = silt_fuzz::reseal(input);
            let Ok((entry, _)) = decode(&[&(envelope.len() as u32).to_le_bytes()[..], &envelope].concat()) else {
                return;
            };
            let EntryPayload::Normal(Stamped { at, proposal }) = entry.payload else { return };
            let Ok(header) = proposal.header() else { return };
            let Ok(record) = proposal.record(ledger.lsn(), at, &ledger.clone().decide(header).1) else { return };
            for step in &record.steps {
                let Step::Write(batch) = step else { continue };
                for (_, change) in batch.iter().map_while(Result::ok) {
                    if let Action::Upsert { row } | Action::Merge { row, .. } = change.action {
                        row::decode(&schema, row, &mut Vec::new()).ok();
                    }
                }
            }
        });
    }
}
