//! Picking a tablet's changes out of many batches, and looking their keys up before any is applied.
//!
//! Nearly all of apply's cost is waiting for memory. So there is one pass over hundreds of changes for each kind of miss:
//! the changes themselves, the key map, the files.
//!
//! Replicas group their batches differently, and must still agree (I3). The files' answer for a key can be changed only
//! by a change to that key. From then on the delta knows the key, by its row or its marker, and that answer is not used.
//! The one exception is a delete in a table without versions. It leaves no marker, so the writer checks that a row which
//! was found in a file is still live.

use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use hashbrown::HashSet;
use silt_core::change::{Batch, Change};
use silt_core::{Error, HashRange, KeyHash, Lsn, Result, UnixMillis};
use silt_part::index::Key;
use silt_part::prefetch;

use super::DeltaTablet;
use super::files::{self, Probe};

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
    /// Found by the first tablet, so that the others need not walk through changes that are not theirs.
    starts: OnceLock<Result<Vec<u32>>>,
}

impl BatchContext {
    pub fn skipping(void: &Arc<HashSet<Bytes>>) -> Self {
        Self { void: (!void.is_empty()).then(|| void.clone()), ..Self::default() }
    }

    fn starts(&self, batch: &Batch) -> Result<&[u32]> {
        let find = || {
            // Each change's length is in the one before it, so the walk would miss them one after another.
            prefetch(&batch.changes[..batch.changes.len().min(64 << 10)]);
            batch.starts()
        };
        self.starts.get_or_init(find).as_deref().map_err(Error::clone)
    }
}

/// One of this tablet's changes.
pub struct OwnChange<'a> {
    /// Which write brought it.
    pub write: usize,
    pub hash: KeyHash,
    pub change: Change<'a>,
}

impl DeltaTablet {
    pub(super) fn select_changes<'a>(&self, writes: &[Write<'a>]) -> Result<Vec<OwnChange<'a>>> {
        let mut changes = Vec::with_capacity(writes.len());
        if self.hashes == HashRange::ALL {
            writes.iter().filter_map(|write| write.batch.changes.first()).for_each(prefetch);
            for (write, Write { batch, .. }) in writes.iter().enumerate() {
                for change in batch.iter() {
                    changes.push(change.map(|(hash, change)| OwnChange { write, hash, change })?);
                }
            }
        } else {
            let mut places = Vec::new();
            for (write, Write { batch, shared, .. }) in writes.iter().enumerate() {
                let starts = shared.starts(batch)?;
                // With no branch on the test, which would be a guess.
                let mut kept = places.len();
                places.resize(kept + batch.len(), (write, KeyHash(0), 0));
                for (hash, &start) in batch.hashes.iter().zip(starts) {
                    places[kept] = (write, hash, start);
                    kept += usize::from(self.hashes.contains(hash));
                }
                places.truncate(kept);
            }
            places.iter().for_each(|&(write, _, start)| prefetch(&writes[write].batch.changes[start as usize]));
            changes.reserve(places.len());
            for (write, hash, start) in places {
                changes.push(OwnChange { write, hash, change: writes[write].batch.change_at(start)? });
            }
        }
        changes.retain(|own| writes[own.write].shared.void.as_ref().is_none_or(|void| !void.contains(own.change.key)));
        let mut schemas = changes.iter().map(|own| writes[own.write].batch.schema);
        match schemas.find(|&schema| schema != self.schema.version) {
            Some(other) => Err(Error::internal(format!("a write has schema {other}, not {}", self.schema.version))),
            None => Ok(changes),
        }
    }

    /// What the files say of each change's key, or nothing if the delta knows it.
    pub(super) fn look_up(&self, changes: &[OwnChange<'_>]) -> Result<Vec<Probe>> {
        changes.iter().for_each(|own| self.keys.prefetch(own.hash));
        let mut answers = vec![Probe::default(); changes.len()];
        if self.files.is_empty() {
            return Ok(answers);
        }
        let (mut unknown, mut numbers) = (Vec::with_capacity(changes.len()), Vec::with_capacity(changes.len()));
        for (number, &OwnChange { hash, change: Change { key, .. }, .. }) in changes.iter().enumerate() {
            if self.keys.get(hash, key, &self.chunks).is_none() && self.markers.version(key).is_none() {
                unknown.push(Key::new(key, hash));
                numbers.push(number);
            }
        }
        if !unknown.is_empty() {
            let probes = files::probe(self.files.values(), files::NOW, &unknown)?;
            numbers.into_iter().zip(probes).for_each(|(number, probe)| answers[number] = probe);
        }
        Ok(answers)
    }
}
