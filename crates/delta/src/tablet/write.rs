//! Applying changes. Keys are resolved here, once (I5): find the live row, tombstone it, append the new one.
//!
//! A key has at most one live row. If the delta knows the key, by a live row or by a marker, the files have nothing
//! newer, and are not asked. What the changes will need is [fetched ahead](super::lookahead).
//!
//! A chunk gets each row's key at once, and is *owed* its values until there are enough rows to turn into columns.

use bytes::Bytes;
use silt_core::change::{Action, Change};
use silt_core::{ChunkId, Datum, Error, FileId, KeyHash, Lsn, Position, Result, Schema, UnixMillis, Value, row};
use silt_part::prefetch;

use super::DeltaTablet;
use super::chunk::{Chunk, as_version};
use super::files::Probe;
use super::key_map::RowPointer;
use super::lookahead::Write;
use super::rewrite::OpenJob;
use crate::Marker;

/// So many changes are looked up together, and then applied while what that fetched is still near.
const CHANGES_AT_ONCE: usize = 1024;
/// So many rows become columns together.
const ROWS_AT_ONCE: usize = 128;

#[derive(Clone, Copy)]
enum LiveRow {
    InChunk(RowPointer),
    InFile(FileId, Position),
}

/// What the changes of one call share.
struct WriteState<'a> {
    /// Of the batch in hand.
    lsn: Lsn,
    at: UnixMillis,
    schema: &'a Schema,
    version_column: Option<usize>,
    values: Vec<Datum<'a>>,
    /// For each split range, the rows that its open chunk has only the keys of.
    pending: Vec<PendingRows<'a>>,
    /// Chunks that the batch in hand has left mostly dead.
    mostly_dead: Vec<u64>,
}

#[derive(Default)]
struct PendingRows<'a> {
    rows: Vec<row::Reader<'a>>,
    most_bytes: u64,
}

impl DeltaTablet {
    /// Applies those of the batches' changes that are this tablet's, in order.
    pub fn write(&mut self, writes: &[Write<'_>]) -> Result<()> {
        let changes = self.select_changes(writes)?;
        let Some(first) = changes.first().map(|own| writes[own.write]) else { return Ok(()) };
        self.unfolded_since.get_or_insert(first.at);

        let schema = self.schema.clone();
        let writing = &mut WriteState {
            lsn: first.lsn,
            at: first.at,
            schema: &schema,
            version_column: schema.version_column.and_then(|id| schema.index_of(id)),
            values: Vec::new(),
            pending: self.split_ranges.iter().map(|_| PendingRows::default()).collect(),
            mostly_dead: Vec::new(),
        };
        let mut current_write = changes[0].write;
        for changes in changes.chunks(CHANGES_AT_ONCE) {
            for (own, probe) in changes.iter().zip(self.look_up(changes)?) {
                if own.write != current_write {
                    self.compact_mostly_dead(writing)?;
                    (current_write, writing.lsn, writing.at) = (own.write, writes[own.write].lsn, writes[own.write].at);
                }
                self.change(writing, own.hash, own.change, probe)?;
            }
        }
        self.compact_mostly_dead(writing)?;
        self.flush_pending(writing)?;
        self.jobs.values_mut().try_for_each(OpenJob::find_new_copies)
    }

    #[inline]
    fn change<'a>(
        &mut self,
        writing: &mut WriteState<'a>,
        hash: KeyHash,
        change: Change<'a>,
        probe: Probe,
    ) -> Result<()> {
        let Change { key, version, action } = change;
        let place = self.keys.get(hash, key, &self.chunks);
        if version.is_some() && version < self.last_version(key, place, probe) {
            return Ok(());
        }
        // A change since the probe may have killed what it found.
        let in_file = || probe.live.filter(|(file, at)| !self.files[file].tombstones.contains(*at));
        let live =
            place.map(LiveRow::InChunk).or_else(|| in_file().map(|(file, position)| LiveRow::InFile(file, position)));

        let new = match action {
            Action::Delete => {
                if let Some(version) = version {
                    self.markers.push(Marker { key: Bytes::copy_from_slice(key), version, deleted_at: writing.at });
                }
                None
            }
            Action::Upsert { row } => Some(self.append_row(writing, hash, key, row)?),
            Action::Merge { row, named, hint } => {
                self.flush_pending(writing)?;
                row::decode(writing.schema, row, &mut writing.values)?;
                let old = self.row_to_merge_onto(writing.schema, live, hint)?;
                let mut merged = writing.values.clone();
                for (index, value) in old.iter().enumerate() {
                    if named.get(index / 8).is_none_or(|bits| bits & (1 << (index % 8)) == 0) {
                        merged[index] = value.as_datum();
                    }
                }
                Some(self.append_values(writing, hash, key, &merged))
            }
        };
        self.keys.update(hash, place, new);
        live.map_or(Ok(()), |live| self.kill(writing, live, key))
    }

    fn last_version(&self, key: &[u8], place: Option<RowPointer>, probe: Probe) -> Option<i64> {
        match place {
            Some(place) => self.chunks[&place.serial()].keys.version(place.position()),
            None => self.markers.version(key).or(probe.version),
        }
    }

    /// Empty if there is none.
    fn row_to_merge_onto(&self, schema: &Schema, live: Option<LiveRow>, hint: Option<&[u8]>) -> Result<Vec<Value>> {
        match (live, hint) {
            (None, _) => Ok(Vec::new()),
            (Some(LiveRow::InChunk(place)), _) => self.chunks[&place.serial()].row(place.position(), schema),
            (Some(LiveRow::InFile(..)), Some(hint)) => {
                let mut values = Vec::new();
                row::decode(schema, hint, &mut values)?;
                Ok(values.into_iter().map(Datum::to_value).collect())
            }
            // The log's guard rules this out. To go on would silently lose the columns that were not named.
            (Some(LiveRow::InFile(file, _)), None) => {
                Err(Error::internal(format!("a partial update of a row in {file} has no hint")))
            }
        }
    }

    /// A chunk that may be full is paid at once, so that it ends at the same row however the batches were grouped.
    #[inline]
    fn append_row<'a>(
        &mut self,
        writing: &mut WriteState<'a>,
        hash: KeyHash,
        key: &[u8],
        row: &'a [u8],
    ) -> Result<RowPointer> {
        // From the row, as a fold will take it, and not from the change.
        let version = match writing.version_column {
            Some(index) => row::decode(writing.schema, row, &mut writing.values).map(|()| Some(writing.values[index])),
            None => Ok(None),
        };
        let (rules, (range, chunk)) = (self.rules, self.open_chunk(hash, writing.lsn));
        let place = RowPointer::new(chunk.id.serial, chunk.push_key(writing.lsn, key, version?.map(as_version)));
        let pending = &mut writing.pending[range];
        prefetch(&row[..row.len().min(256)]);
        pending.rows.push(row::Reader::new(row, chunk.shape.len())?);
        pending.most_bytes += chunk.most_bytes(row);
        if pending.rows.len() == ROWS_AT_ONCE || chunk.is_full(rules, pending.most_bytes) {
            pending.flush(chunk)?;
            self.seal_if_full(range, place.serial());
        }
        Ok(place)
    }

    /// Nothing may be owed.
    fn append_values(
        &mut self,
        writing: &WriteState<'_>,
        hash: KeyHash,
        key: &[u8],
        values: &[Datum<'_>],
    ) -> RowPointer {
        let (range, chunk) = self.open_chunk(hash, writing.lsn);
        let version = writing.version_column.map(|index| as_version(values[index]));
        let place = RowPointer::new(chunk.id.serial, chunk.push_key(writing.lsn, key, version));
        chunk.push_values(values);
        self.seal_if_full(range, place.serial());
        place
    }

    /// The key's split range, and its open chunk.
    #[inline]
    fn open_chunk(&mut self, hash: KeyHash, lsn: Lsn) -> (usize, &mut Chunk) {
        let range = self.split_ranges.partition_point(|(range, _)| range.last < hash);
        let (hashes, open) = &mut self.split_ranges[range];
        let serial = *open.get_or_insert_with(|| {
            let id = ChunkId { tablet: self.id, serial: self.next_serial };
            self.next_serial += 1;
            let chunk = match self.spare.take() {
                Some(builders) => Chunk::open_in(builders, id, *hashes, lsn, self.shape.clone()),
                None => Chunk::open(id, *hashes, lsn, self.shape.clone()),
            };
            self.chunks.insert(id.serial, chunk);
            id.serial
        });
        (range, self.chunk_mut(serial))
    }

    fn seal_if_full(&mut self, range: usize, serial: u64) {
        let chunk = self.chunks.get_mut(&serial).expect("an open chunk exists");
        if chunk.is_full(self.rules, 0) {
            (self.spare, self.split_ranges[range].1) = (chunk.seal(), None);
        }
    }

    fn flush_pending(&mut self, writing: &mut WriteState<'_>) -> Result<()> {
        for (range, pending) in writing.pending.iter_mut().enumerate().filter(|(_, pending)| !pending.rows.is_empty()) {
            pending.flush(self.chunk_mut(self.split_ranges[range].1.expect("only an open chunk is pending rows")))?;
        }
        Ok(())
    }

    #[inline]
    fn kill(&mut self, writing: &mut WriteState<'_>, live: LiveRow, key: &[u8]) -> Result<()> {
        let job = match live {
            LiveRow::InChunk(place) => {
                let least_dead = self.rules.compact_dead_rows;
                let chunk = self.chunk_mut(place.serial());
                chunk.tombstones.push(writing.lsn, place.position())?;
                if is_mostly_dead(chunk, least_dead) && !writing.mostly_dead.contains(&place.serial()) {
                    writing.mostly_dead.push(place.serial());
                }
                chunk.job
            }
            LiveRow::InFile(file, position) => {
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

    fn compact_mostly_dead(&mut self, writing: &mut WriteState<'_>) -> Result<()> {
        std::mem::take(&mut writing.mostly_dead).into_iter().try_for_each(|serial| self.compact(writing, serial))
    }

    /// Moves a mostly dead chunk's live rows to the open chunk, so that a small hot table does not drown in versions.
    ///
    /// Rows only move from one chunk that no fold has taken to another, so they all stay on the same side of
    /// `folded_through`.
    fn compact(&mut self, writing: &mut WriteState<'_>, serial: u64) -> Result<()> {
        let is_small = self.keys.len() as u64 <= self.rules.compact_live_rows;
        if !is_small || !is_mostly_dead(&self.chunks[&serial], self.rules.compact_dead_rows) {
            return Ok(());
        }
        self.flush_pending(writing)?;
        self.split_ranges.iter_mut().for_each(|(_, open)| *open = open.filter(|&open| open != serial));
        let keys = self.chunk_mut(serial).retire(writing.lsn);
        for position in (0..self.chunks[&serial].rows.now()).map(Position) {
            let chunk = &self.chunks[&serial];
            if !chunk.tombstones.contains(position) {
                let (key, row) = (keys.get(position), chunk.row(position, writing.schema)?);
                let hash = KeyHash::of(key);
                let new = self.append_values(writing, hash, key, &Vec::from_iter(row.iter().map(Value::as_datum)));
                self.keys.update(hash, Some(RowPointer::new(serial, position)), Some(new));
            }
        }
        Ok(())
    }
}

impl PendingRows<'_> {
    fn flush(&mut self, chunk: &mut Chunk) -> Result<()> {
        chunk.push_rows(&mut self.rows)?;
        self.rows.clear();
        self.most_bytes = 0;
        Ok(())
    }
}

fn is_mostly_dead(chunk: &Chunk, least_dead: u32) -> bool {
    let dead = chunk.tombstones.count();
    chunk.job.is_none() && dead >= least_dead && dead * 4 >= chunk.rows.now() * 3
}
