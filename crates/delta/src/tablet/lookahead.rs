//! Selects a tablet's changes from many batches, and looks their keys up before any of them is applied.
//!
//! Nearly all the cost of apply is cache misses. So there is one pass over hundreds of changes for each kind of miss
//! (the changes themselves, the key map and the files' indexes), which lets the misses overlap.
//!
//! Replicas group their batches differently and must still agree (I3), so an early lookup must never give a stale
//! answer. What the files say of a key can be invalidated only by a change to that key. After such a change the delta
//! knows the key, by its row or its marker, and the files' answer is not used. The one exception is a delete in a table
//! without versions, which leaves no marker. Apply therefore checks that a row found in a file is still live.

use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use hashbrown::HashSet;
use silt_core::change::{Batch, BatchBuilder, Change};
use silt_core::row_columns::{ColumnBatch, RowColumns};
use silt_core::{Error, HashRange, KeyHash, Lsn, Result, UnixMillis};
use silt_part::index::Key;
use silt_part::prefetch;

use super::DeltaTablet;
use super::key_map::{RowPointer, has_unique_hash};
use super::probe::{NOW, Probe};

/// The memory for this many keys is asked for together. With many more, the processor would forget where the first one's pages are.
pub const KEYS_PER_GROUP: usize = 64;

/// One batch, and its place in the log.
#[derive(Clone, Copy)]
pub struct Write<'a> {
    pub lsn: Lsn,
    pub at: UnixMillis,
    pub batch: &'a Batch,
    pub shared: &'a BatchContext,
}

/// What the tablets of a table share when they apply one batch.
#[derive(Default)]
pub struct BatchContext {
    /// Keys whose changes are to be skipped.
    void: Option<Arc<HashSet<Bytes>>>,
    /// The offset of each change in the batch. The first tablet computes them, so that the others can jump straight to
    /// their own changes.
    starts: OnceLock<Result<Vec<u32>>>,
    /// Whether it is from an entry that is not [bounded](silt_log::Record::is_bounded).
    pub is_unbounded: bool,
    /// If so, the batch's rows are only their numbers in these.
    pub columns: Option<Arc<RowColumns>>,
    /// How much larger the batch would be if it held those rows.
    pub column_bytes: usize,
}

impl BatchContext {
    pub fn new(is_bounded: bool) -> Self {
        Self { is_unbounded: !is_bounded, ..Self::default() }
    }

    /// The batch to apply, and its context. Its columns must be of the tablet's schema.
    pub fn of(ColumnBatch { outline, columns, size_bytes }: ColumnBatch, is_bounded: bool) -> (Batch, Self) {
        let column_bytes = size_bytes.saturating_sub(outline.size_bytes());
        (outline, Self { columns, column_bytes, ..Self::new(is_bounded) })
    }

    pub fn skipping(self, void: &Arc<HashSet<Bytes>>) -> Self {
        Self { void: (!void.is_empty()).then(|| void.clone()), ..self }
    }

    /// The batch's changes to the keys that have these sorted hashes, as plain rows and less those that are void. `None` if it has
    /// no such hash.
    pub fn changes_to(&self, batch: &Batch, hashes: &[KeyHash]) -> Result<Option<Batch>> {
        let is_wanted = |hash: KeyHash| hashes.binary_search(&hash).is_ok();
        if !batch.hashes.iter().any(is_wanted) {
            return Ok(None);
        }
        let mut picked = BatchBuilder::default();
        for change in batch.filtered(is_wanted)?.iter() {
            let (_, change) = change?;
            if self.void.as_ref().is_none_or(|void| !void.contains(change.key)) {
                picked.push(change);
            }
        }
        let outline = picked.finish(batch.table, batch.schema);
        Ok(Some(ColumnBatch { size_bytes: outline.size_bytes(), outline, columns: self.columns.clone() }.into()))
    }

    fn starts(&self, batch: &Batch) -> Result<&[u32]> {
        let find = || {
            // Each change's offset depends on the one before, so without this the cache misses could not overlap.
            prefetch(&batch.changes[..batch.changes.len().min(64 << 10)]);
            batch.starts()
        };
        self.starts.get_or_init(find).as_deref().map_err(Error::clone)
    }
}

/// One of this tablet's changes.
pub struct OwnChange<'a> {
    /// The index of the [`Write`] that it came from.
    pub write: usize,
    pub hash: KeyHash,
    pub change: Change<'a>,
}

/// Where a key was when it was looked up.
#[derive(Clone, Copy)]
pub struct LookedUp {
    pub place: Option<RowPointer>,
    /// It is empty if the delta knew the key.
    pub probe: Probe,
}

fn all_changes<'a>(writes: &[Write<'a>]) -> Result<Vec<OwnChange<'a>>> {
    let mut changes = Vec::with_capacity(writes.len());
    writes.iter().filter_map(|write| write.batch.changes.first()).for_each(prefetch);
    for (write, Write { batch, .. }) in writes.iter().enumerate() {
        for change in batch.iter() {
            let (hash, change) = change?;
            changes.push(OwnChange { write, hash, change });
        }
    }
    Ok(changes)
}

/// The changes whose keys hash into `hashes`.
fn changes_in<'a>(hashes: HashRange, writes: &[Write<'a>]) -> Result<Vec<OwnChange<'a>>> {
    let mut places = Vec::new();
    for (write, Write { batch, shared, .. }) in writes.iter().enumerate() {
        let starts = shared.starts(batch)?;
        // This filter has no branch, which would often be mispredicted. Every change is written at `kept`, and `kept`
        // advances only past those that are wanted.
        let mut kept = places.len();
        places.resize(kept + batch.len(), (write, KeyHash(0), 0));
        for (hash, &start) in batch.hashes.iter().zip(starts) {
            places[kept] = (write, hash, start);
            kept += usize::from(hashes.contains(hash));
        }
        places.truncate(kept);
    }
    for &(write, _, start) in &places {
        prefetch(&writes[write].batch.changes[start as usize]);
    }
    let mut changes = Vec::with_capacity(places.len());
    for (write, hash, start) in places {
        changes.push(OwnChange { write, hash, change: writes[write].batch.change_at(start)? });
    }
    Ok(changes)
}

impl DeltaTablet {
    /// The changes that this tablet must apply, in log order.
    pub(super) fn select_changes<'a>(&self, writes: &[Write<'a>]) -> Result<Vec<OwnChange<'a>>> {
        let mut changes =
            if self.hashes == HashRange::ALL { all_changes(writes)? } else { changes_in(self.hashes, writes)? };
        changes.retain(|own| writes[own.write].shared.void.as_ref().is_none_or(|void| !void.contains(own.change.key)));
        let mut schemas = changes.iter().map(|own| writes[own.write].batch.schema);
        match schemas.find(|&schema| schema != self.schema.version) {
            Some(other) => Err(Error::internal(format!("a write has schema {other}, not {}", self.schema.version))),
            None => Ok(changes),
        }
    }

    /// Where each change's key is now.
    pub(super) fn look_up(&self, changes: &[OwnChange<'_>]) -> Result<Vec<LookedUp>> {
        let mut answers = Vec::with_capacity(changes.len());
        for group in changes.chunks(KEYS_PER_GROUP) {
            group.iter().for_each(|own| self.keys.prefetch(own.hash));
            for own in group.iter().filter(|own| !has_unique_hash(own.change.key)) {
                self.keys.prefetch_key(own.hash, &self.chunks);
            }
            let place = |own: &OwnChange<'_>| self.keys.get(own.hash, own.change.key, &self.chunks);
            answers.extend(group.iter().map(|own| LookedUp { place: place(own), probe: Probe::default() }));
        }
        if self.files.is_empty() {
            return Ok(answers);
        }
        let mut unknown = Vec::with_capacity(changes.len());
        let mut numbers = Vec::with_capacity(changes.len());
        for (number, &OwnChange { hash, change: Change { key, .. }, .. }) in changes.iter().enumerate() {
            if answers[number].place.is_none() && self.markers.version(key).is_none() {
                unknown.push(Key::new(key, hash));
                numbers.push(number);
            }
        }
        if !unknown.is_empty() {
            let probes = self.probe(NOW, &unknown)?;
            numbers.into_iter().zip(probes).for_each(|(number, probe)| answers[number].probe = probe);
        }
        Ok(answers)
    }

    /// Asks for the memory that applying these changes will write.
    pub(super) fn prefetch_for_writing(&self, changes: &[OwnChange<'_>], looked_up: &[LookedUp]) {
        for (own, LookedUp { place, probe }) in changes.iter().zip(looked_up) {
            self.keys.prefetch_again(own.hash, *place);
            let (tombstones, position) = match (place, probe.live) {
                (Some(place), _) => (self.chunks.get(&place.serial()).map(|it| &it.tombstones), place.position()),
                (None, Some((file, position))) => (self.files.get(&file).map(|it| &it.tombstones), position),
                (None, None) => continue,
            };
            tombstones.inspect(|tombstones| tombstones.dead.prefetch(position.0));
        }
    }
}
