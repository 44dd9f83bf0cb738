//! The log's files. Every call blocks.
//!
//! ```text
//! wal-00000000000000000001            length | entry 1, in an envelope | length | entry 2 …
//! wal-00000000000000004711-9f3c21d7   length | entry 4711 … | what the file held in an earlier life
//! ```
//!
//! The second was a [spare](super::spares). Its name ends with a random mask, which all its lengths are XORed with. So
//! nothing that it held before can pass for an entry, not even a row that a client made to look like one.
//!
//! The top bit of a length marks the first entry of a write, and so shows that all before it had been synced.
//!
//! Opening finds the longest sequence of sound entries that continues the snapshot. The rest stays as it is until the
//! first write, so a node that refuses to start has destroyed nothing. Then it is removed if it is a torn tail, and set
//! aside if the [watermark](super::watermark) or a later write shows it to be damage. An entry that is intact and cannot
//! be decoded was written by another build, and opening fails.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use silt_core::envelope::Format;
use silt_core::{Error, Result};
use silt_host::{Disk, Host, Random};

use super::segment_file::{PREFIX, Segment, first_and_mask, name};
use super::spares::{self, Spares};
use super::watermark::Watermark;
use crate::node::damage::aside_name;
use crate::node::raft::{LogId, RaftEntry, genesis, log_id};

pub(in crate::node) const ENTRY: Format = Format { name: "a log entry", magic: *b"SLOG" };
const LENGTH_BYTES: usize = 4;
const BEGINS_WRITE: u32 = 1 << 31;
const PAGE_BYTES: u64 = 4096;

pub(super) struct Segments {
    disk: Arc<dyn Disk>,
    random: Random,
    spares: Arc<Spares>,
    segment_bytes: u64,
    /// Oldest first.
    files: VecDeque<Arc<Segment>>,
    /// Where the last file's entries end, and where its earlier contents do.
    size_bytes: u64,
    stale_bytes: u64,
    buffer: Vec<u8>,
    /// What opening found after the log's end, until the first write.
    leftovers: Option<Leftovers>,
}

struct Leftovers {
    /// The files that are no part of the log.
    names: Vec<String>,
    /// Whether they, and the rest of the last file, may hold entries that were once synced.
    is_damage: bool,
}

/// Where an entry lies, its length included.
#[derive(Clone)]
pub(super) struct EntryLocation {
    segment: Arc<Segment>,
    offset: u64,
    pub size_bytes: u32,
}

impl Segment {
    fn place(self: &Arc<Self>, offset: u64, size_bytes: usize) -> EntryLocation {
        EntryLocation { segment: self.clone(), offset, size_bytes: size_bytes as u32 }
    }
}

/// The envelope at the start of `bytes`, and whether it began a write.
fn frame(bytes: &[u8], mask: u32) -> Option<(&[u8], bool)> {
    let (length, rest) = bytes.split_first_chunk()?;
    let length = u32::from_le_bytes(*length) ^ mask;
    Some((rest.get(..(length & !BEGINS_WRITE) as usize)?, length & BEGINS_WRITE != 0))
}

/// The entry at the start of `bytes` and its size, or `None` if it is cut short or damaged.
fn decode(bytes: &[u8], mask: u32) -> Result<Option<(RaftEntry, usize)>> {
    let Some((envelope, _)) = frame(bytes, mask) else { return Ok(None) };
    Ok(ENTRY.decode_unless_damaged(envelope)?.map(|entry| (entry, LENGTH_BYTES + envelope.len())))
}

/// The last sound entry behind the damage that follows `last`, and whether a later write than the damaged one reached
/// the disk. It goes from length to length, so it takes no part of a row for an entry.
fn stranded(disk: &dyn Disk, masks: &BTreeMap<u64, u32>, last: LogId) -> Result<(Option<LogId>, bool)> {
    let holding_last = masks.range(..=last.index).next_back().map_or(0, |(&first, _)| first);
    let (mut highest, mut has_later_write) = (None, false);
    for (&first, &mask) in masks.range(holding_last..) {
        let bytes = disk.read(&name(first, mask))?.unwrap_or_default();
        let mut rest = &bytes[..];
        while let Some((envelope, begins_write)) = frame(rest, mask).filter(|(envelope, _)| !envelope.is_empty()) {
            if let Ok(Some(entry)) = ENTRY.decode_unless_damaged::<RaftEntry>(envelope)
                && entry.log_id.index > last.index
            {
                highest = highest.max(Some(entry.log_id));
                has_later_write |= begins_write;
            }
            rest = &rest[LENGTH_BYTES + envelope.len()..];
        }
    }
    Ok((highest, has_later_write))
}

impl Segments {
    /// Also returns the entries after `snapshot`, all of them synced, and tells the watermark what has been lost. Without
    /// a snapshot no file is believed, and any entry may have been lost.
    pub fn open(
        host: Host,
        spares: Arc<Spares>,
        watermark: &Watermark,
        segment_bytes: u64,
        snapshot: Option<LogId>,
    ) -> Result<(Self, Vec<(LogId, EntryLocation)>)> {
        let (Host { disk, random, .. }, mut files, mut found) = (host, VecDeque::new(), Vec::new());
        let (is_believed, snapshot) = (snapshot.is_some(), snapshot.unwrap_or_else(genesis));
        let mut names = disk.list()?;
        let mut last_file_bytes = Vec::new();
        let masks: BTreeMap<_, _> = names.iter().filter_map(|name| first_and_mask(name)).collect();
        let mut next = masks.range(..=snapshot.index + 1).next_back().filter(|_| is_believed);
        while let Some((&first, &mask)) = next
            && let Some(file) = disk.open(&name(first, mask))?
        {
            let mut bytes = file.read_at(0, file.size_bytes()? as usize)?;
            let segment = Arc::new(Segment { first, mask, file });
            let mut offset = 0;
            let mut index = first;
            while let Some((entry, size)) = decode(&bytes[offset..], mask)?
                && entry.log_id.index == index
            {
                found.push((entry.log_id, segment.place(offset as u64, size)));
                (offset, index) = (offset + size, index + 1);
            }
            next = masks.get_key_value(&index).filter(|_| index > first);
            files.push_back(segment);
            bytes.truncate(offset);
            last_file_bytes = bytes;
        }
        let covered = found.partition_point(|(id, _)| id.index <= snapshot.index);
        if found.drain(..covered).next_back().is_some_and(|(id, _)| id != snapshot) || found.is_empty() {
            found.clear();
            files.clear();
        }
        let last = found.last().map_or(snapshot, |(id, _)| *id);
        let (behind_damage, has_later_write) = stranded(&*disk, &masks, last)?;
        let once_synced = match Watermark::read(&*disk)? {
            _ if !is_believed => Some(log_id(u64::MAX, u64::MAX)),
            // An older build marked nothing, so any sound entry must be taken for one that was synced.
            None => behind_damage,
            mark => mark.max(behind_damage.filter(|_| has_later_write)),
        };
        let lost = once_synced.filter(|&id| id > last);
        *watermark.lost.lock() = lost;

        if let Some(segment) = files.back() {
            // What was read may be only in the page cache. If a sync has failed, the kernel even takes those pages for
            // clean, and no later sync would store them unless they were written again.
            segment.file.write_at(0, &last_file_bytes)?;
            segment.file.sync()?;
        }
        names.iter().filter(|name| name.starts_with(spares::PREFIX)).try_for_each(|name| disk.remove(name))?;
        disk.sync_names()?;
        names.retain(|name| name.starts_with(PREFIX) && !files.iter().any(|kept| kept.name() == *name));
        let leftovers = Some(Leftovers { names, is_damage: lost.is_some() });
        let (size_bytes, stale_bytes, buffer) = (last_file_bytes.len() as u64, 0, Vec::new());
        Ok((Self { disk, random, spares, segment_bytes, files, size_bytes, stale_bytes, buffer, leftovers }, found))
    }

    /// This must come before any other write. Sound entries may follow a torn one, and must not come back behind its
    /// successor.
    pub fn clear_leftovers(&mut self) -> Result<()> {
        let Some(Leftovers { names, is_damage }) = self.leftovers.take() else { return Ok(()) };
        let disk = &*self.disk;
        for name in &names {
            if is_damage { disk.rename(name, &aside_name(disk, name)?) } else { disk.remove(name) }?;
        }
        disk.sync_names()?;
        if let Some(segment) = self.files.back()
            && let file_bytes = segment.file.size_bytes()?
            && file_bytes > self.size_bytes
        {
            tracing::info!(file = segment.name(), offset = self.size_bytes, "the log ends here");
            if is_damage {
                disk.replace(&aside_name(disk, &segment.name())?, &segment.file.read_at(0, file_bytes as usize)?)?;
            }
            segment.file.truncate(self.size_bytes)?;
            segment.file.sync()?;
        }
        Ok(())
    }

    /// Writes them all, with one sync.
    pub fn append(&mut self, entries: &[RaftEntry]) -> Result<Vec<EntryLocation>> {
        let Some(first) = entries.first().map(|entry| entry.log_id.index) else { return Ok(Vec::new()) };
        if self.files.is_empty() || self.size_bytes >= self.segment_bytes {
            self.start_segment(first)?;
        }
        let segment = &self.files[self.files.len() - 1];
        let file = &segment.file;
        let buffer = &mut self.buffer;
        buffer.clear();
        let encode = |entry| {
            let start = buffer.len();
            buffer.extend_from_slice(&[0; LENGTH_BYTES]);
            ENTRY.wrap(buffer, |out| {
                postcard::to_io(entry, out).expect("writing to memory cannot fail");
            });
            let length = (buffer.len() - start - LENGTH_BYTES) as u32 | if start == 0 { BEGINS_WRITE } else { 0 };
            buffer[start..][..LENGTH_BYTES].copy_from_slice(&(length ^ segment.mask).to_le_bytes());
            segment.place(self.size_bytes + start as u64, buffer.len() - start)
        };
        let places = entries.iter().map(encode).collect();
        let end = self.size_bytes + buffer.len() as u64;
        // To change only part of a page that has left the cache, the kernel would first read it.
        let padded_end = end.next_multiple_of(PAGE_BYTES).min(self.stale_bytes).max(end);
        buffer.resize((padded_end - self.size_bytes) as usize, 0);
        file.write_at(self.size_bytes, buffer)?;
        file.sync()?;
        self.size_bytes = end;
        buffer.clear();
        buffer.shrink_to(self.segment_bytes as usize);
        Ok(places)
    }

    fn start_segment(&mut self, first: u64) -> Result<()> {
        let (mask, file) = match self.spares.take() {
            None => (0, self.disk.create(&name(first, 0))?),
            Some(spare) => {
                let mask = (self.random.next_u64() as u32).max(1);
                self.disk.rename(&spare, &name(first, mask))?;
                (mask, self.disk.open(&name(first, mask))?.ok_or_else(|| Error::corrupt("a segment has vanished"))?)
            }
        };
        (self.size_bytes, self.stale_bytes) = (0, file.size_bytes()?);
        self.files.push_back(Arc::new(Segment { first, mask, file }));
        Ok(self.disk.sync_names()?)
    }

    /// Removes the entry `index`, which lies at `place`, and all after it.
    pub fn truncate(&mut self, index: u64, place: &EntryLocation) -> Result<()> {
        while let Some(segment) = self.files.pop_back_if(|segment| segment.first > index) {
            self.disk.remove(&segment.name())?;
        }
        self.disk.sync_names()?;
        place.segment.file.truncate(place.offset)?;
        (self.size_bytes, self.stale_bytes) = (place.offset, 0);
        Ok(place.segment.file.sync()?)
    }

    pub fn clear(&mut self) -> Result<()> {
        self.files.drain(..).try_for_each(|segment| self.disk.remove(&segment.name()))?;
        Ok(self.disk.sync_names()?)
    }

    /// Cuts every file down to the log's entries, which begin with `first` and lie at `places`. Returns where they lie then.
    /// Purged entries after `index` may stay.
    ///
    /// The first file is replaced by a copy of its end. After a crash both may be there, and opening takes the later one.
    pub fn erase_through(
        &mut self,
        index: u64,
        first: u64,
        mut places: Vec<EntryLocation>,
    ) -> Result<Vec<EntryLocation>> {
        if places.is_empty() {
            self.spares.add(self.files.drain(..).collect());
        }
        let mut rest = &mut places[..];
        for segment in &mut self.files {
            let own;
            (own, rest) = rest.split_at_mut(rest.partition_point(|place| Arc::ptr_eq(&place.segment, segment)));
            let mut end = own.last().map_or(0, |place| place.offset + u64::from(place.size_bytes));
            if let Some(start) = own.first().map(|place| place.offset).filter(|_| segment.first <= index) {
                let (mask, copy) = (segment.mask, name(first, segment.mask));
                end -= start;
                self.disk.replace(&copy, &segment.file.read_at(start, end as usize)?)?;
                let file = self.disk.open(&copy)?.ok_or_else(|| Error::corrupt("a segment has vanished"))?;
                let old = std::mem::replace(segment, Arc::new(Segment { first, mask, file }));
                own.iter_mut()
                    .for_each(|place| *place = segment.place(place.offset - start, place.size_bytes as usize));
                // It must not come back with entries that are truncated later.
                self.disk.remove(&old.name())?;
                self.disk.sync_names()?;
            } else if segment.file.size_bytes()? > end {
                segment.file.truncate(end)?;
                segment.file.sync()?;
            }
            (self.size_bytes, self.stale_bytes) = (end, 0);
        }
        self.spares.reuse_from(self.files.front().map_or(first, |segment| segment.first));
        Ok(places)
    }

    /// Makes spares of the files that hold nothing after `index`.
    pub fn release_through(&mut self, index: u64) {
        let spent = self.files.iter().skip(1).take_while(|segment| segment.first <= index + 1).count();
        self.spares.add(self.files.drain(..spent).collect());
    }
}

/// Reads neighbours with one call.
pub(super) fn read(places: &[EntryLocation]) -> Result<Vec<RaftEntry>> {
    let mut entries = Vec::with_capacity(places.len());
    for run in places.chunk_by(|a, b| Arc::ptr_eq(&a.segment, &b.segment)) {
        let bytes =
            run[0].segment.file.read_at(run[0].offset, run.iter().map(|place| place.size_bytes as usize).sum())?;
        let mut rest = &bytes[..];
        for place in run {
            let (entry, size) =
                decode(rest, place.segment.mask)?.ok_or_else(|| Error::corrupt("a log entry fails its checksum"))?;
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
    use crate::compression::Compression;
    use crate::node::raft::{Stamped, log_id};
    use crate::proposal::{Command, Proposal, ProposalBuilder, ProposalHeader};
    use crate::record::RowForm;
    use crate::{CommitRequest, Ddl, Op, StateMachine, Step};

    /// Takes an entry all the way from the disk to its rows, as a log node and then a delta node do.
    #[test]
    fn fuzz_log_entry() {
        let schema = Schema::new(&[("k", ColumnType::BigInt), ("v", ColumnType::Text)], 1);
        let mut state = StateMachine::new(Epoch(1));
        state.commit(CommitRequest::of([Ddl::create_table("t", schema.clone(), 1).into()])).0.unwrap();

        let (mut row, mut batch, mut builder) = (Vec::new(), BatchBuilder::default(), ProposalBuilder::default());
        row::encode([Datum::Int(1), Datum::Bytes(b"one")].into_iter(), &mut row);
        batch.push(Change { key: b"k", version: None, action: Action::Upsert { row: &row } });
        batch.push(Change { key: b"k", version: Some(2), action: Action::Delete });
        let write = Op::Write(batch.finish(TableId(1), SchemaVersion::ZERO));
        let command = Command::Commit(vec![builder.commit(&CommitRequest::of([write]))]);
        let proposal =
            Proposal::new(&ProposalHeader { id: 99, after: state.lsn(), command }, builder.body(Compression::Zstd));
        let payload = EntryPayload::Normal(Stamped { at: UnixMillis(5), tenure: None, proposal });

        silt_fuzz::fuzz(&[ENTRY.encode(&RaftEntry { log_id: log_id(1, 2), payload })], |input| {
            decode(input, 0).ok();
            let envelope = silt_fuzz::reseal(input);
            let Ok(Some((entry, _))) = decode(&[&(envelope.len() as u32).to_le_bytes()[..], &envelope].concat(), 0)
            else {
                return;
            };
            let EntryPayload::Normal(Stamped { at, proposal, .. }) = entry.payload else { return };
            let proposal = Proposal { header: silt_fuzz::reseal(&proposal.header).into(), ..proposal };
            let Ok(header) = proposal.header() else { return };
            let Ok(record) = proposal.record(state.lsn(), at, &state.clone().decide(header).1, RowForm::Rows) else {
                return;
            };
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
