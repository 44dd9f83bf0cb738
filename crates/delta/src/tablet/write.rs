//! Applies changes to a tablet. Keys are resolved here, once, so that no scan has to compare them (I5).
//!
//! For each change, the tablet finds the key's live row, appends the new row, and tombstones the old one. A key has at
//! most one live row. If the delta knows the key, by a live row or by a delete marker, then the files have nothing
//! newer and their indexes are not consulted. The lookups are [batched ahead of time](super::lookahead).
//!
//! A chunk receives each row's key at once. The row's values are *pending* until enough rows have gathered to be worth
//! converting into columns. Nothing is pending when a [turn](super::turns) ends, so no reader sees half a row.

use bytes::Bytes;
use silt_core::change::{Action, Change};
use silt_core::row_columns::RowColumns;
use silt_core::{ChunkId, Datum, Error, FileId, KeyHash, Lsn, Position, Result, Schema, UnixMillis, Value, row};

use super::chunk::{Chunk, as_version};
use super::key_map::RowPointer;
use super::lookahead::{KEYS_PER_GROUP, LookedUp};
use super::old_rows::OldRows;
use super::pending_rows::{NewRow, PendingRows};
use super::probe::Probe;
use super::rewrite::OpenJob;
use super::turns::Applying;
use super::{ChunkMemory, DeltaTablet};
use crate::Marker;

/// The rows of a chunk that is being compacted are read this many at a time.
const ROWS_MOVED_AT_ONCE: usize = 64;

/// Where a key's live row is.
#[derive(Clone, Copy)]
enum LiveRow {
    InChunk(RowPointer),
    InFile(FileId, Position),
}

/// The working state of one turn.
struct WriteState<'a> {
    /// The LSN and the commit time of the batch that is being applied.
    lsn: Lsn,
    at: UnixMillis,
    is_unbounded: bool,
    columns: Option<&'a RowColumns>,
    memory: &'a dyn ChunkMemory,
    /// What `memory` knows the tablet to hold.
    noted_bytes: u64,
    schema: &'a Schema,
    version_column: Option<usize>,
    values: Vec<Datum<'a>>,
    old_rows: OldRows,
    /// For each split range, the rows whose keys are in its open chunk but whose values are not yet.
    pending: Vec<PendingRows<'a>>,
    /// The serials of the chunks that the current batch has left mostly dead.
    mostly_dead: Vec<u64>,
    /// The split range whose open chunk the last change has filled. That ends the turn, and the next one seals it.
    filled: Option<usize>,
}

impl DeltaTablet {
    /// Applies changes that have been [prepared](Self::prepare_turn), for as long as `may_go_on` allows.
    pub fn take_turn(
        &mut self,
        applying: &mut Applying<'_>,
        memory: &dyn ChunkMemory,
        may_go_on: impl Fn() -> bool,
    ) -> Result<()> {
        let (writes, changes) = (applying.writes, &applying.changes);
        // It may have yet to end the batch of the last change.
        let mut current_write = changes[applying.applied.saturating_sub(1)].write;
        let first = writes[current_write];
        self.unfolded_since.get_or_insert(first.at);

        let schema = self.schema.clone();
        let writing = &mut WriteState {
            lsn: first.lsn,
            at: first.at,
            is_unbounded: first.shared.is_unbounded,
            columns: first.shared.columns.as_deref(),
            memory,
            noted_bytes: self.spillable_bytes(),
            schema: &schema,
            version_column: schema.version_column.and_then(|id| schema.index_of(id)),
            values: Vec::new(),
            old_rows: std::mem::take(&mut applying.old_rows),
            pending: self.split_ranges.iter().map(|_| PendingRows::default()).collect(),
            mostly_dead: std::mem::take(&mut applying.mostly_dead),
            filled: None,
        };
        if let Some(range) = applying.filled.take() {
            self.end_runs_as(std::mem::take(&mut applying.finished_runs));
            self.seal_if_full(writing, range, self.split_ranges[range].1.expect("it is still open"));
        }
        let (first_looked_up, mut is_first_group) = (applying.looked_up_end - applying.looked_up.len(), true);
        while writing.filled.is_none()
            && applying.applied < applying.looked_up_end
            && (std::mem::take(&mut is_first_group) || may_go_on())
        {
            let group = &changes[applying.applied..applying.looked_up_end.min(applying.applied + KEYS_PER_GROUP)];
            let looked_up = &applying.looked_up[applying.applied - first_looked_up..];
            self.prefetch_for_writing(group, looked_up);
            for (own, looked_up) in group.iter().zip(looked_up) {
                if own.write != current_write {
                    self.compact_mostly_dead(writing)?;
                    current_write = own.write;
                    writing.lsn = writes[current_write].lsn;
                    writing.at = writes[current_write].at;
                    writing.is_unbounded = writes[current_write].shared.is_unbounded;
                    writing.columns = writes[current_write].shared.columns.as_deref();
                }
                self.apply_change(writing, own.hash, own.change, looked_up)?;
                applying.applied += 1;
                if writing.filled.is_some() {
                    break;
                }
            }
        }
        if applying.applied == changes.len() && writing.filled.is_none() {
            self.compact_mostly_dead(writing)?;
        }
        (applying.mostly_dead, applying.filled) = (std::mem::take(&mut writing.mostly_dead), writing.filled);
        applying.old_rows = std::mem::take(&mut writing.old_rows);
        self.flush_pending(writing)?;
        self.stay_within(memory, writing.noted_bytes);
        let is_last = applying.applied == applying.looked_up_end;
        self.jobs.values_mut().filter(|_| is_last).try_for_each(OpenJob::find_new_copies)
    }

    #[inline]
    fn apply_change<'a>(
        &mut self,
        writing: &mut WriteState<'a>,
        hash: KeyHash,
        change: Change<'a>,
        &LookedUp { place, probe }: &LookedUp,
    ) -> Result<()> {
        let Change { key, version, action } = change;
        let place = self.keys.get_again(hash, key, place, &self.chunks);
        if version.is_some() && version < self.last_version(key, place, probe) {
            // The change is older than what the tablet already has for this key.
            return Ok(());
        }
        let live = match (place, probe.live) {
            (Some(place), _) => Some(LiveRow::InChunk(place)),
            (None, Some((file, position))) => {
                // Since the probe found the row, an earlier change may have deleted it, and its page may have left memory.
                let dead = &self.files[&file].tombstones.dead;
                dead.fetch(position.0)?;
                (!dead.contains(position.0)).then_some(LiveRow::InFile(file, position))
            }
            (None, None) => None,
        };

        let new = match action {
            Action::Delete => {
                if let Some(version) = version {
                    let marker = Marker { key: Bytes::copy_from_slice(key), version, deleted_at: writing.at };
                    self.markers.push(writing.lsn, marker);
                }
                None
            }
            Action::Upsert { row } => Some(self.append_row(writing, hash, key, row)?),
            Action::Merge { row, named, hint } => {
                self.flush_pending(writing)?;
                row::decode(writing.schema, row, &mut writing.values)?;
                let old = self.row_to_merge_onto(writing, live, hint)?;
                let mut merged = writing.values.clone();
                merge_onto(&old, named, &mut merged);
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
    pub(super) fn last_version(&self, key: &[u8], place: Option<RowPointer>, probe: Probe) -> Option<i64> {
        match place {
            Some(place) => self.chunks[&place.serial()].keys.version(place.position()),
            None => self.markers.version(key).or(probe.version),
        }
    }

    /// The row from which a partial update takes the columns that it does not name. It is empty if the key has no live
    /// row. Apply never reads a file's rows, so for those the writer supplies the old row as `hint`.
    fn row_to_merge_onto(
        &self,
        writing: &mut WriteState<'_>,
        live: Option<LiveRow>,
        hint: Option<&[u8]>,
    ) -> Result<Vec<Value>> {
        let schema = writing.schema;
        match (live, hint) {
            (None, _) => Ok(Vec::new()),
            (Some(LiveRow::InChunk(place)), _) => match writing.old_rows.remove(&(place.serial(), place.position())) {
                Some(read_ahead) => Ok(read_ahead),
                None => self.chunks[&place.serial()].row(place.position(), schema),
            },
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
        let row = NewRow::of(row, writing.columns);
        let version = writing.version_column.map(|index| row.version(writing.schema, index)).transpose()?;
        let rules = self.rules;
        let (range, chunk) = self.open_chunk(hash, writing.lsn);
        let position = chunk.push_key(writing.lsn, key, version);
        let place = RowPointer::new(chunk.id.serial, position, key);
        let pending = &mut writing.pending[range];
        pending.push(row, chunk)?;
        if pending.is_full() || chunk.is_full(rules, pending.most_bytes) {
            pending.flush(chunk)?;
            writing.filled = chunk.is_full(rules, 0).then_some(range);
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
        let place = RowPointer::new(chunk.id.serial, chunk.push_key(writing.lsn, key, version), key);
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
        for (range, pending) in writing.pending.iter_mut().enumerate().filter(|(_, pending)| !pending.is_empty()) {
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
        let chunk = &self.chunks[&serial];
        let live = Vec::from_iter((0..chunk.rows.now()).map(Position).filter(|&row| !chunk.tombstones.contains(row)));
        for positions in live.chunks(ROWS_MOVED_AT_ONCE) {
            for (&position, row) in positions.iter().zip(self.chunks[&serial].rows_at(positions, writing.schema)?) {
                let key = keys.get(position);
                let hash = KeyHash::of(key);
                let new = self.append_values(writing, hash, key, &Vec::from_iter(row.iter().map(Value::as_datum)));
                self.keys.update(hash, Some(RowPointer::new(serial, position, key)), Some(new));
            }
        }
        Ok(())
    }
}

/// Gives a partial update's row the old values of the columns that it does not name. `old` is empty if the key had no row.
pub(super) fn merge_onto<'a>(old: &'a [Value], named: &[u8], new: &mut [Datum<'a>]) {
    for (index, value) in old.iter().enumerate() {
        let is_named = named.get(index / 8).is_some_and(|bits| bits & (1 << (index % 8)) != 0);
        if !is_named {
            new[index] = value.as_datum();
        }
    }
}

/// Whether no job has taken the chunk, and at least `least_dead` of its rows and three quarters of them are dead.
fn is_mostly_dead(chunk: &Chunk, least_dead: u32) -> bool {
    let dead = chunk.tombstones.count();
    chunk.job.is_none() && dead >= least_dead && dead * 4 >= chunk.rows.now() * 3
}
