//! Applying changes. Keys are resolved here, once (I5): find the live row, tombstone it, append the new one.
//!
//! A key has at most one live row. If the delta knows the key, by a live row or by a marker, the files have nothing
//! newer, and are not asked.

use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use hashbrown::HashSet;
use silt_core::change::{Action, Batch, Change};
use silt_core::{
    ChunkId, Datum, Error, FileId, HashRange, KeyHash, Lsn, Position, Result, Schema, UnixMillis, Value, row,
};

use super::Tablet;
use super::chunk::{Chunk, as_version};
use super::files::{self, Probe};
use super::keys::Place;
use super::rewrite::OpenJob;
use crate::Marker;

/// What the tablets of a table share when they apply one batch.
#[derive(Default)]
pub struct Shared {
    /// Keys whose changes are to be skipped.
    void: Option<Arc<HashSet<Bytes>>>,
    /// Found by the first tablet, so that the others need not walk through changes that are not theirs.
    starts: OnceLock<Result<Vec<u32>>>,
}

impl Shared {
    pub fn skipping(void: &Arc<HashSet<Bytes>>) -> Self {
        Self { void: (!void.is_empty()).then(|| void.clone()), ..Self::default() }
    }
}

#[derive(Clone, Copy)]
enum Live {
    InChunk(Place),
    InFile(FileId, Position),
}

/// What the changes of one batch share.
struct Writing<'a> {
    lsn: Lsn,
    at: UnixMillis,
    schema: &'a Schema,
    version_column: Option<usize>,
    values: Vec<Datum<'a>>,
    /// Chunks that have become mostly dead.
    wasted: Vec<u64>,
}

impl Tablet {
    /// Applies those of the batch's changes that are this tablet's.
    pub fn write(&mut self, lsn: Lsn, at: UnixMillis, batch: &Batch, shared: &Shared) -> Result<()> {
        let mut changes = Vec::with_capacity(batch.len().min(64));
        if self.hashes == HashRange::ALL {
            batch.iter().try_for_each(|change| change.map(|(hash, change)| changes.push((hash, change, None))))?;
        } else {
            let starts = shared.starts.get_or_init(|| batch.starts()).as_ref().map_err(Error::clone)?;
            for (hash, &start) in batch.hashes.iter().zip(starts).filter(|(hash, _)| self.hashes.contains(*hash)) {
                changes.push((hash, batch.change_at(start)?, None));
            }
        }
        if let Some(void) = &shared.void {
            changes.retain(|(_, change, _)| !void.contains(change.key));
        }
        if changes.is_empty() {
            return Ok(());
        }
        if batch.schema != self.schema.version {
            return Err(Error::internal(format!("a write has schema {}, not {}", batch.schema, self.schema.version)));
        }
        self.unfolded_since.get_or_insert(at);

        let mut probes = Vec::new();
        if !self.files.is_empty() {
            for (hash, Change { key, .. }, probe) in &mut changes {
                if self.keys.get(*hash, key, &self.chunks).is_none() && self.markers.version(key).is_none() {
                    *probe = Some(probes.len());
                    probes.push(Probe::new(key, *hash));
                }
            }
            files::probe(self.files.values(), files::NOW, &mut probes)?;
        }

        let schema = self.schema.clone();
        let version_column = schema.version_column.and_then(|id| schema.index_of(id));
        let values = Vec::with_capacity(schema.columns.len());
        let mut writing = Writing { lsn, at, schema: &schema, version_column, values, wasted: Vec::new() };
        for (hash, change, probe) in changes {
            self.change(&mut writing, hash, change, probe.map(|index| &probes[index]))?;
        }
        for serial in std::mem::take(&mut writing.wasted) {
            self.compact(&writing, serial)?;
        }
        self.jobs.values_mut().try_for_each(OpenJob::keep_copies_up)
    }

    fn change<'a>(
        &mut self,
        writing: &mut Writing<'a>,
        hash: KeyHash,
        change: Change<'a>,
        probe: Option<&Probe<'_>>,
    ) -> Result<()> {
        let Change { key, version, action } = change;
        let place = self.keys.get(hash, key, &self.chunks);
        if version.is_some() && version < self.last_version(key, place, probe) {
            return Ok(());
        }
        // The probe was made before the batch began, and an earlier change in it may have killed what it found.
        let in_file =
            probe.and_then(|probe| probe.live).filter(|(file, at)| !self.files[file].tombstones.contains(*at));
        let live = place.map(Live::InChunk).or(in_file.map(|(file, position)| Live::InFile(file, position)));

        let new = match action {
            Action::Delete => {
                if let Some(version) = version {
                    self.markers.push(Marker { key: Bytes::copy_from_slice(key), version, deleted_at: writing.at });
                }
                None
            }
            Action::Upsert { row } => {
                row::decode(writing.schema, row, &mut writing.values)?;
                Some(self.append(writing, hash, key, &writing.values))
            }
            Action::Merge { row, named, hint } => {
                row::decode(writing.schema, row, &mut writing.values)?;
                let old = self.row_to_merge_onto(writing.schema, live, hint)?;
                let mut merged = writing.values.clone();
                for (index, value) in old.iter().enumerate() {
                    if named.get(index / 8).is_none_or(|bits| bits & (1 << (index % 8)) == 0) {
                        merged[index] = value.as_datum();
                    }
                }
                Some(self.append(writing, hash, key, &merged))
            }
        };
        self.keys.update(hash, place, new);
        live.map_or(Ok(()), |live| self.kill(writing, live, key))
    }

    fn last_version(&self, key: &[u8], place: Option<Place>, probe: Option<&Probe<'_>>) -> Option<i64> {
        match place {
            Some(place) => self.chunks[&place.serial()].keys.version(place.position()),
            None => self.markers.version(key).or_else(|| probe?.version),
        }
    }

    /// Empty if there is none.
    fn row_to_merge_onto(&self, schema: &Schema, live: Option<Live>, hint: Option<&[u8]>) -> Result<Vec<Value>> {
        match (live, hint) {
            (None, _) => Ok(Vec::new()),
            (Some(Live::InChunk(place)), _) => self.chunks[&place.serial()].row(place.position(), schema),
            (Some(Live::InFile(..)), Some(hint)) => {
                let mut values = Vec::new();
                row::decode(schema, hint, &mut values)?;
                Ok(values.into_iter().map(Datum::to_value).collect())
            }
            // The log's guard rules this out. To go on would silently lose the columns that were not named.
            (Some(Live::InFile(file, _)), None) => {
                Err(Error::internal(format!("a partial update of a row in {file} has no hint")))
            }
        }
    }

    #[inline]
    fn append(&mut self, writing: &Writing<'_>, hash: KeyHash, key: &[u8], values: &[Datum<'_>]) -> Place {
        let cell = self.cells.partition_point(|(cell, _)| cell.last < hash);
        let (hashes, open) = &mut self.cells[cell];
        let serial = *open.get_or_insert_with(|| {
            let id = ChunkId { tablet: self.id, serial: self.next_serial };
            self.next_serial += 1;
            let chunk = match self.spare.take() {
                Some(builders) => Chunk::open_in(builders, id, *hashes, writing.lsn, self.shape.clone()),
                None => Chunk::open(id, *hashes, writing.lsn, self.shape.clone()),
            };
            self.chunks.insert(id.serial, chunk);
            id.serial
        });
        let chunk = self.chunks.get_mut(&serial).expect("an open chunk exists");
        // From the row, as a fold will take it, and not from the change.
        let version = writing.version_column.map(|index| as_version(values[index]));
        let position = chunk.push(writing.lsn, key, version, values);
        if position.0 + 1 >= self.rules.chunk_rows || chunk.body_bytes() >= self.rules.chunk_bytes {
            self.spare = chunk.seal();
            *open = None;
        }
        Place::new(serial, position)
    }

    fn kill(&mut self, writing: &mut Writing<'_>, live: Live, key: &[u8]) -> Result<()> {
        let job = match live {
            Live::InChunk(place) => {
                let least_dead = self.rules.compact_dead_rows;
                let chunk = self.chunk_mut(place.serial());
                chunk.tombstones.push(writing.lsn, place.position())?;
                if is_wasted(chunk, least_dead) && !writing.wasted.contains(&place.serial()) {
                    writing.wasted.push(place.serial());
                }
                chunk.job
            }
            Live::InFile(file, position) => {
                let file = self.file_mut(file);
                file.tombstones.push(writing.lsn, position)?;
                file.job
            }
        };
        if let Some(job) = job {
            self.jobs.get_mut(&job).expect("a part's job is open").note_death(Bytes::copy_from_slice(key));
        }
        Ok(())
    }

    /// Moves a mostly dead chunk's live rows to the open chunk, so that a small hot table does not drown in versions.
    ///
    /// Rows only move from one chunk that no fold has taken to another, so they all stay on the same side of
    /// `folded_through`.
    fn compact(&mut self, writing: &Writing<'_>, serial: u64) -> Result<()> {
        let is_small = self.keys.len() as u64 <= self.rules.compact_live_rows;
        if !is_small || !is_wasted(&self.chunks[&serial], self.rules.compact_dead_rows) {
            return Ok(());
        }
        self.cells.iter_mut().for_each(|(_, open)| *open = open.filter(|&open| open != serial));
        let keys = self.chunk_mut(serial).retire(writing.lsn);
        for position in (0..self.chunks[&serial].rows.now()).map(Position) {
            let chunk = &self.chunks[&serial];
            if !chunk.tombstones.contains(position) {
                let (key, row) = (keys.get(position), chunk.row(position, writing.schema)?);
                let hash = KeyHash::of(key);
                let new = self.append(writing, hash, key, &Vec::from_iter(row.iter().map(Value::as_datum)));
                self.keys.update(hash, Some(Place::new(serial, position)), Some(new));
            }
        }
        Ok(())
    }
}

fn is_wasted(chunk: &Chunk, least_dead: u32) -> bool {
    let dead = chunk.tombstones.count();
    chunk.job.is_none() && dead >= least_dead && dead * 4 >= chunk.rows.now() * 3
}
