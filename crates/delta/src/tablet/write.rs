//! Applies changes to a tablet. Keys are resolved here, once, so that no scan has to compare them (I5).
//!
//! For each change, the tablet finds the key's live row, appends the new row, and tombstones the old one. A key has at
//! most one live row. If the delta knows the key, by a live row or by a delete marker, then the files have nothing
//! newer and their indexes are not consulted. The lookups are [batched ahead of time](super::lookahead).
//!
//! A chunk receives each row's key at once. The row's values are *pending* until enough rows have gathered to be worth
//! converting into columns. Nothing is pending when [`DeltaTablet::write`] returns, so no reader sees half a row.

use bytes::Bytes;
use silt_core::change::{Action, Change};
use silt_core::{ChunkId, Datum, Error, FileId, KeyHash, Lsn, Position, Result, Schema, UnixMillis, Value, row};
use silt_part::prefetch;

use super::chunk::{Chunk, as_version};
use super::files::Probe;
use super::key_map::RowPointer;
use super::lookahead::Write;
use super::rewrite::OpenJob;
use super::{ChunkMemory, DeltaTablet};
use crate::Marker;

/// This many changes are looked up together, and then applied while the memory that they need is still in cache.
const CHANGES_AT_ONCE: usize = 1024;
/// This many pending rows are converted into columns together.
const ROWS_AT_ONCE: usize = 128;

/// Where a key's live row is.
#[derive(Clone, Copy)]
enum LiveRow {
    InChunk(RowPointer),
    InFile(FileId, Position),
}

/// The working state of one call of [`DeltaTablet::write`].
struct WriteState<'a> {
    /// The LSN and the commit time of the batch that is being applied.
    lsn: Lsn,
    at: UnixMillis,
    is_unbounded: bool,
    memory: &'a dyn ChunkMemory,
    /// What `memory` knows the tablet to hold.
    noted_bytes: u64,
    schema: &'a Schema,
    version_column: Option<usize>,
    values: Vec<Datum<'a>>,
    /// For each split range, the rows whose keys are in its open chunk but whose values are not yet.
    pending: Vec<PendingRows<'a>>,
    /// The serials of the chunks that the current batch has left mostly dead.
    mostly_dead: Vec<u64>,
}

#[derive(Default)]
struct PendingRows<'a> {
    rows: Vec<row::RowReader<'a>>,
    /// An upper bound on how much these rows will add to the chunk.
    most_bytes: u64,
}

impl DeltaTablet {
    /// Applies, in log order, those changes of the batches whose keys belong to this tablet.
    pub fn write(&mut self, writes: &[Write<'_>], memory: &dyn ChunkMemory) -> Result<()> {
        assert!(writes.is_sorted_by_key(|write| write.lsn), "batches are applied in log order");
        assert!(self.has_keys, "a tablet that has forgotten its keys is only read");
        let changes = self.select_changes(writes)?;
        let Some(first) = changes.first().map(|own| writes[own.write]) else { return Ok(()) };
        self.unfolded_since.get_or_insert(first.at);

        let schema = self.schema.clone();
        let writing = &mut WriteState {
            lsn: first.lsn,
            at: first.at,
            is_unbounded: first.shared.is_unbounded,
            memory,
            noted_bytes: self.spillable_bytes(),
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
                    current_write = own.write;
                    writing.lsn = writes[current_write].lsn;
                    writing.at = writes[current_write].at;
                    writing.is_unbounded = writes[current_write].shared.is_unbounded;
                }
                self.apply_change(writing, own.hash, own.change, probe)?;
            }
        }
        self.compact_mostly_dead(writing)?;
        self.flush_pending(writing)?;
        self.stay_within(memory, writing.noted_bytes);
        self.jobs.values_mut().try_for_each(OpenJob::find_new_copies)
    }

    /// Applies one change. `probe` is what the files' indexes said of its key.
    #[inline]
    fn apply_change<'a>(
        &mut self,
        writing: &mut WriteState<'a>,
        hash: KeyHash,
        change: Change<'a>,
        probe: Probe,
    ) -> Result<()> {
        let Change { key, version, action } = change;
        let place = self.keys.get(hash, key, &self.chunks);
        if version.is_some() && version < self.last_version(key, place, probe) {
            // The change is older than what the tablet already has for this key.
            return Ok(());
        }
        let live = match (place, probe.live) {
            (Some(place), _) => Some(LiveRow::InChunk(place)),
            // An earlier change in this call may have deleted the row since the probe found it.
            (None, Some((file, position))) if !self.files[&file].tombstones.contains(position) => {
                Some(LiveRow::InFile(file, position))
            }
            (None, _) => None,
        };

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
                    let is_named = named.get(index / 8).is_some_and(|bits| bits & (1 << (index % 8)) != 0);
                    if !is_named {
                        merged[index] = value.as_datum();
                    }
                }
                Some(self.append_values(writing, hash, key, &merged))
            }
        };
        self.keys.update(hash, place, new);
        if let Some(replaced) = live {
            self.tombstone(writing, replaced, key)?;
        }
        Ok(())
    }

    /// The highest version that the tablet has seen for a key, whether it is live or deleted.
    fn last_version(&self, key: &[u8], place: Option<RowPointer>, probe: Probe) -> Option<i64> {
        match place {
            Some(place) => self.chunks[&place.serial()].keys.version(place.position()),
            None => self.markers.version(key).or(probe.version),
        }
    }

    /// The row from which a partial update takes the columns that it does not name. It is empty if the key has no live
    /// row. Apply never reads a file's rows, so for those the writer supplies the old row as `hint`.
    fn row_to_merge_onto(&self, schema: &Schema, live: Option<LiveRow>, hint: Option<&[u8]>) -> Result<Vec<Value>> {
        match (live, hint) {
            (None, _) => Ok(Vec::new()),
            (Some(LiveRow::InChunk(place)), _) => self.chunks[&place.serial()].row(place.position(), schema),
            (Some(LiveRow::InFile(..)), Some(hint)) => {
                let mut values = Vec::new();
                row::decode(schema, hint, &mut values)?;
                Ok(values.into_iter().map(Datum::to_value).collect())
            }
            // The check of the commit's read set rules this out. Going on would silently lose the columns that were not
            // named.
            (Some(LiveRow::InFile(file, _)), None) => {
                Err(Error::internal(format!("a partial update of a row in {file} has no hint")))
            }
        }
    }

    /// Appends an encoded row to its open chunk, leaving its values pending.
    ///
    /// If the chunk may now be full, they are flushed at once. A chunk therefore ends at the same row on every replica,
    /// however each grouped its batches (I3).
    #[inline]
    fn append_row<'a>(
        &mut self,
        writing: &mut WriteState<'a>,
        hash: KeyHash,
        key: &[u8],
        row: &'a [u8],
    ) -> Result<RowPointer> {
        // The version is taken from the row and not from the change, because that is where a fold will find it.
        let version = match writing.version_column {
            Some(index) => {
                row::decode(writing.schema, row, &mut writing.values)?;
                Some(as_version(writing.values[index]))
            }
            None => None,
        };
        let rules = self.rules;
        let (range, chunk) = self.open_chunk(hash, writing.lsn);
        let position = chunk.push_key(writing.lsn, key, version);
        let place = RowPointer::new(chunk.id.serial, position);
        let pending = &mut writing.pending[range];
        prefetch(&row[..row.len().min(256)]);
        pending.rows.push(row::RowReader::new(row, chunk.column_types.len())?);
        pending.most_bytes += chunk.most_bytes(row);
        if pending.rows.len() == ROWS_AT_ONCE || chunk.is_full(rules, pending.most_bytes) {
            pending.flush(chunk)?;
            self.seal_if_full(writing, range, place.serial());
        }
        Ok(place)
    }

    /// Appends a decoded row, values and all. Pending rows must have been flushed, or the values would be out of order.
    fn append_values(
        &mut self,
        writing: &mut WriteState<'_>,
        hash: KeyHash,
        key: &[u8],
        values: &[Datum<'_>],
    ) -> RowPointer {
        let (range, chunk) = self.open_chunk(hash, writing.lsn);
        let version = writing.version_column.map(|index| as_version(values[index]));
        let place = RowPointer::new(chunk.id.serial, chunk.push_key(writing.lsn, key, version));
        chunk.push_values(values);
        self.seal_if_full(writing, range, place.serial());
        place
    }

    /// Returns the index of the key's split range and that range's open chunk, which is created if there is none.
    #[inline]
    fn open_chunk(&mut self, hash: KeyHash, lsn: Lsn) -> (usize, &mut Chunk) {
        let range = self.split_ranges.partition_point(|(range, _)| range.last < hash);
        let (hashes, open) = &mut self.split_ranges[range];
        let serial = if let Some(serial) = *open {
            serial
        } else {
            let id = ChunkId { tablet: self.id, serial: self.next_serial };
            self.next_serial += 1;
            let chunk = Chunk::open_in(std::mem::take(&mut self.spare), id, *hashes, lsn, self.column_types.clone());
            self.chunks.insert(id.serial, chunk);
            *open = Some(id.serial);
            id.serial
        };
        (range, self.chunk_mut(serial))
    }

    fn seal_if_full(&mut self, writing: &mut WriteState<'_>, range: usize, serial: u64) {
        let chunk = self.chunks.get_mut(&serial).expect("an open chunk exists");
        if chunk.is_full(self.rules, 0) {
            self.spare = chunk.seal();
            self.split_ranges[range].1 = None;
            writing.noted_bytes = self.stay_within(writing.memory, writing.noted_bytes);
        }
    }

    fn flush_pending(&mut self, writing: &mut WriteState<'_>) -> Result<()> {
        for (range, pending) in writing.pending.iter_mut().enumerate().filter(|(_, pending)| !pending.rows.is_empty()) {
            let serial = self.split_ranges[range].1.expect("only an open chunk has pending rows");
            pending.flush(self.chunk_mut(serial))?;
        }
        Ok(())
    }

    /// Marks a live row dead. If an open job is rewriting its part, the job records the key, so that its swap can
    /// tombstone the row's copy too.
    #[inline]
    fn tombstone(&mut self, writing: &mut WriteState<'_>, live: LiveRow, key: &[u8]) -> Result<()> {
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

    /// Moves a mostly dead chunk's live rows to the open chunk, so that scans of a small, hot table do not have to skip
    /// a great many old versions.
    ///
    /// Rows move only between chunks that no fold has taken, so each fold still has all the rows that it began with.
    fn compact(&mut self, writing: &mut WriteState<'_>, serial: u64) -> Result<()> {
        let is_small = self.keys.len() as u64 <= self.rules.compact_live_rows;
        if !is_small || !is_mostly_dead(&self.chunks[&serial], self.rules.compact_dead_rows) {
            return Ok(());
        }
        // Each moved row would get its own copy of the new columns, however large. A fold deals with such a chunk.
        if !writing.is_unbounded && self.chunks[&serial].lacks_columns_of(writing.schema) {
            return Ok(());
        }
        self.flush_pending(writing)?;
        for (_, open) in &mut self.split_ranges {
            if *open == Some(serial) {
                *open = None;
            }
        }
        self.chunk_mut(serial).is_compacted = true;
        self.chunk_mut(serial).retire(writing.lsn);
        let keys = std::mem::take(&mut self.chunk_mut(serial).keys);
        for position in (0..self.chunks[&serial].rows.now()).map(Position) {
            let chunk = &self.chunks[&serial];
            if !chunk.tombstones.contains(position) {
                let key = keys.get(position);
                let row = chunk.row(position, writing.schema)?;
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

/// Whether no job has taken the chunk, and at least `least_dead` of its rows and three quarters of them are dead.
fn is_mostly_dead(chunk: &Chunk, least_dead: u32) -> bool {
    let dead = chunk.tombstones.count();
    chunk.job.is_none() && dead >= least_dead && dead * 4 >= chunk.rows.now() * 3
}
