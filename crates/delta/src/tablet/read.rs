//! What a tablet tells readers. The caller has waited until it applied `at`; it may be well past it, or in the middle
//! of a later entry. What it cannot answer exactly, it refuses (I7).

use std::ops::Range;

use bytes::Bytes;
use silt_core::error::SqlState;
use silt_core::{ChunkId, ColumnId, Error, FileId, JobId, Lsn, PartId, Position, Result};
use silt_part::index::Key;

use super::DeltaTablet;
use super::chunk::{Chunk, Slice};
use super::probe::Probe;
use super::tombstones::Tombstones;
use crate::{ChunkView, Fetched, Marker, TabletStats, TabletView, Want};

const MARKER_REPLY_BYTES: usize = 4 << 20;
/// In a table whose longest texts are no longer than this, those that queries scan are mostly a dictionary's words.
const SHORT_TEXT_BYTES: u64 = 256;

/// The answer to a [`Want`]. [`Self::load`] finishes it, and needs no lock on the tablet.
pub enum Found {
    Rows(Vec<Slice>),
    Ready(Fetched),
}

impl Found {
    pub fn load(self) -> Result<Fetched> {
        match self {
            Self::Rows(slices) => Slice::encode_all(slices).map(Fetched::Rows),
            Self::Ready(fetched) => Ok(fetched),
        }
    }
}

impl DeltaTablet {
    pub fn describe(&self, at: Lsn, bounded: &[ColumnId]) -> Result<TabletView> {
        let snapshot = self.snapshot(at)?;
        let chunks =
            snapshot.chunks().map(|chunk| view(chunk, chunk.rows.at(at), chunk.tombstones.count_at(at), bounded));
        Ok(TabletView { tablet: self.id, chunks: chunks.collect(), file_dead: snapshot.file_dead() })
    }

    pub fn stats(&self, at: Lsn) -> Result<TabletStats> {
        let snapshot = self.snapshot(at)?;
        let (usage, markers) = (self.usage(), snapshot.marker_numbers());
        let before_split = snapshot.chunks().take_while(|chunk| self.straddles_split(chunk));
        Ok(TabletStats {
            chunk_rows: snapshot.chunks().map(|chunk| u64::from(chunk.rows.at(at))).sum(),
            chunk_dead: snapshot.chunks().map(|chunk| u64::from(chunk.tombstones.count_at(at))).sum(),
            file_dead: snapshot.file_dead(),
            markers: markers.end - markers.start,
            rows_before_split: before_split.map(|chunk| u64::from(chunk.rows.at(at))).sum(),
            delta_bytes: usage.delta_bytes,
            chunk_bytes: usage.chunk_bytes,
            retained_bytes: usage.retained_bytes,
            unfolded_since: self.unfolded_since.filter(|_| usage.delta_bytes > 0),
        })
    }

    /// How many parts [`Self::describe`] visits.
    pub fn part_count(&self) -> usize {
        self.chunks.len() + self.files.len()
    }

    /// About how many bytes [`Self::fetch`] would copy. It takes each text to be as long as the average of the widest column.
    pub fn estimated_bytes(&self, want: &Want) -> u64 {
        const VALUE_BYTES: u64 = 4;
        let Want::Rows { chunk, columns, rows } = want else { return want.values() * VALUE_BYTES };
        let Some(chunk) = self.chunk(*chunk) else { return 0 };
        let texts = chunk.column_types.iter().filter(|(id, ty)| ty.class().has_any_length() && columns.contains(id));
        let text_bytes = (chunk.widest_bytes() / u64::from(chunk.rows.now().max(1))).saturating_sub(SHORT_TEXT_BYTES);
        want.values() * VALUE_BYTES + texts.count() as u64 * rows.len() as u64 * text_bytes
    }

    /// As much of a want as it has, unless that is nothing.
    pub fn held_part_of(&self, want: &Want) -> Option<Want> {
        let mut want = want.clone();
        let (range, end) = match &mut want {
            Want::Rows { chunk, rows, .. } => (rows, self.chunk(*chunk)?.rows.now()),
            Want::Tombstones { part, dead } => (dead, self.tombstones(*part)?.count()),
            Want::PageDirectory { .. } => return None,
        };
        range.end = range.end.min(end);
        (range.start < range.end).then_some(want)
    }

    /// Whether fetching this may read the disk.
    pub fn needs_disk(&self, want: &Want) -> bool {
        match want {
            Want::Rows { chunk, rows, .. } => self.chunk(*chunk).is_some_and(|chunk| chunk.has_spilled_any(rows)),
            Want::Tombstones { .. } => false,
            Want::PageDirectory { .. } => true,
        }
    }

    /// Rows and tombstones never change, so whichever it still holds are right, whatever `at` is.
    pub fn fetch(&self, at: Lsn, want: &Want) -> Result<Found> {
        let absent = || Error::retry(format!("the snapshot is too old, or tablet {} never had {want:?}", self.id));
        match want {
            Want::Rows { chunk, columns, rows } => {
                let has_rows = |chunk: &&Chunk| rows.start <= rows.end && rows.end <= chunk.rows.now();
                let chunk = self.chunk(*chunk).filter(has_rows).ok_or_else(absent)?;
                let slices = columns.iter().map(|&id| Some(chunk.slice(chunk.index_of(id)?, rows.clone())));
                slices.collect::<Option<_>>().map(Found::Rows).ok_or_else(absent)
            }
            Want::Tombstones { part, dead } => {
                let tombstones = self.tombstones(*part).ok_or_else(absent)?;
                if dead.start < tombstones.held().start {
                    // To an older snapshot, the bitmap that took their place may be unknown.
                    self.snapshot(at)?;
                    return Ok(Found::Ready(Fetched::Gone));
                }
                let positions = tombstones.get(dead.clone()).ok_or_else(absent)?;
                Ok(Found::Ready(Fetched::Tombstones(positions.to_vec())))
            }
            Want::PageDirectory { file, block } => {
                let directory = self.files.get(file).ok_or_else(absent)?.index()?.page_directory(*block)?;
                Ok(Found::Ready(Fetched::PageDirectory(directory)))
            }
        }
    }

    /// The version that a change had to reach at `at` to bring each key back, or `None` for an unknown key. None of the keys may
    /// have had a live row then.
    pub fn deleted_versions(&self, at: Lsn, keys: &[Bytes]) -> Result<Vec<Option<i64>>> {
        let snapshot = self.snapshot(at)?;
        let keys = Vec::from_iter(keys.iter().map(|key| Key::of(key)));
        let version = |(key, probe): (&Key<'_>, Probe)| snapshot.marker_version(key.bytes).or(probe.version);
        Ok(keys.iter().zip(snapshot.probe(&keys)?).map(version).collect())
    }

    /// The tablet as an open job found it, and the numbers of the markers that it took.
    pub fn job_input(&self, job: JobId) -> Result<(TabletView, Range<u64>)> {
        let inputs = &self.jobs.get(&job).ok_or_else(job_closed)?.inputs;
        let chunks = inputs.chunks.iter().map(|(serial, dead)| (&self.chunks[serial], *dead));
        let chunks = chunks.map(|(chunk, dead)| view(chunk, chunk.rows.now(), dead, &[])).collect();
        let markers = self.markers.numbers().start.min(inputs.markers_end)..inputs.markers_end;
        Ok((TabletView { tablet: self.id, chunks, file_dead: inputs.file_dead.clone() }, markers))
    }

    /// The first of these markers, and as many more as fit in one reply.
    pub fn markers(&self, numbers: Range<u64>) -> Result<Vec<Marker>> {
        let mut markers = self.markers.get(&numbers).ok_or_else(job_closed)?;
        let mut size_bytes = 0;
        markers.retain(|marker| {
            let has_room = size_bytes < MARKER_REPLY_BYTES;
            size_bytes += marker.key.len();
            has_room
        });
        Ok(markers)
    }

    /// Those of a file's `rows` that were dead at `at`. It brings their pages into memory.
    pub fn dead_rows(&self, at: Lsn, file: FileId, rows: Range<u32>) -> Result<Vec<Position>> {
        self.snapshot(at)?;
        let absent = || Error::retry(format!("file {file} has left the delta"));
        let tombstones = self.tombstones(PartId::File(file)).ok_or_else(absent)?;
        rows.clone().try_for_each(|row| tombstones.dead.fetch(row))?;
        let is_dead = tombstones.dead_at(at);
        Ok(rows.map(Position).filter(|&position| is_dead(position)).collect())
    }

    pub(super) fn chunk(&self, id: ChunkId) -> Option<&Chunk> {
        self.chunks.get(&id.serial).filter(|chunk| chunk.id == id)
    }

    pub(super) fn tombstones(&self, part: PartId) -> Option<&Tombstones> {
        match part {
            PartId::Chunk(id) => Some(&self.chunk(id)?.tombstones),
            PartId::File(id) => Some(&self.files.get(&id)?.tombstones),
        }
    }
}

pub(super) fn view(chunk: &Chunk, rows: u32, dead: u32, bounded: &[ColumnId]) -> ChunkView {
    ChunkView {
        id: chunk.id,
        hashes: chunk.hashes,
        columns: chunk.column_types.clone(),
        rows,
        dead,
        widest_bytes: chunk.widest_bytes(),
        sealed: !chunk.is_open() && rows == chunk.rows.now(),
        stats: bounded.iter().filter_map(|&id| chunk.stats(id)).collect(),
    }
}

fn job_closed() -> Error {
    Error::invalid(SqlState::OUT_OF_SEQUENCE, "the job is no longer open")
}
