//! Finds the rows that a few keys will have once the tablet has applied steps that are still waiting, without applying those.
//!
//! A row's position depends on every change before it, but its values depend only on the changes to its own key. So a *peek* takes
//! each key's row as it is now, and follows that key alone through the waiting steps. It changes nothing.
//!
//! ```text
//! applied    k1=a in a chunk    k2=b in file 1    k3=c in file 1
//! waiting    upsert k1=x        delete k2         swap: file 1 becomes file 2
//! peek       k1=x               none              k3 is in file 2
//! ```
//!
//! The tablet may be part of the way through the first of those writes. That does no harm, because making a key's last few
//! changes a second time leaves it as it was.
//!
//! A peek holds up the apply that it is meant to get round. So it has a [`PeekBudget`], and gives up as soon as that is spent.

use std::sync::Arc;

use bytes::Bytes;
use hashbrown::HashMap;
use silt_core::catalog::Job;
use silt_core::change::{Action, Batch, Change};
use silt_core::{Datum, Error, FileId, Lsn, PartId, Position, Result, Schema, Value, row};
use silt_part::BLOCK_ROWS;
use silt_part::index::{IndexReader, Key};

use super::DeltaTablet;
use super::chunk::as_version;
use super::copies::Copies;
use super::files::BaseFile;
use super::probe::NOW;
use super::write::merge_onto;
use crate::PeekedRow;
use crate::messages::values_bytes;

/// The most that the rows and page directories of one answer may take.
const MAX_ANSWER_BYTES: usize = 4 << 20;

/// The most that one peek may copy of waiting changes, and again of rows.
const MAX_COPIED_BYTES: usize = 16 << 20;

/// How many more bytes a peek may copy.
pub struct PeekBudget(usize);

impl Default for PeekBudget {
    fn default() -> Self {
        Self(MAX_COPIED_BYTES)
    }
}

impl PeekBudget {
    pub fn spend(&mut self, size_bytes: usize) -> Result<()> {
        self.0 =
            self.0.checked_sub(size_bytes).ok_or_else(|| must_wait("changes or rows that are too large to copy"))?;
        Ok(())
    }

    fn spend_on(&mut self, row: Vec<Value>) -> Result<FollowedRow> {
        self.spend(values_bytes(&row)).map(|()| FollowedRow::Values(row))
    }
}

/// A step that the tablet has yet to apply, as far as a peek needs it.
pub enum WaitingStep {
    /// At least the changes to the peek's keys, as plain rows and without those that are void.
    Write(Batch),
    /// With the indexes of the job's output, if they have all arrived.
    Swap(Arc<Job>, Option<Vec<Arc<IndexReader>>>),
}

/// One key, on its way through the waiting steps.
struct FollowedKey {
    row: Option<FollowedRow>,
    /// The version that a change must reach.
    version: Option<i64>,
}

enum FollowedRow {
    Values(Vec<Value>),
    InFile(FileId, Position, Arc<IndexReader>),
}

impl FollowedRow {
    fn in_file(base: &BaseFile, position: Position) -> Result<Self> {
        Ok(Self::InFile(base.file.id, position, base.index()?.clone()))
    }
}

impl DeltaTablet {
    /// The row of each key at `at`, in the tablet's present schema. `waiting` must have every write and swap up to there that it
    /// has not wholly applied, and no swap that it has applied before a write. It refuses what only apply can decide.
    pub fn peek<'a>(
        &self,
        at: Lsn,
        keys: &[Bytes],
        waiting: impl Iterator<Item = &'a WaitingStep>,
    ) -> Result<Vec<Option<PeekedRow>>> {
        let budget = &mut PeekBudget::default();
        let mut followed = self.present_rows(at, keys, budget)?;
        let mut has_swapped = false;
        for step in waiting {
            match step {
                WaitingStep::Write(batch) if batch.schema != self.schema.version => return Err(must_wait("an ALTER")),
                WaitingStep::Write(batch) => {
                    for change in batch.iter() {
                        let (_, change) = change?;
                        match followed.get_mut(change.key) {
                            // A job drops old markers, and with them the versions of deleted keys.
                            Some(FollowedKey { row: None, .. }) if has_swapped && change.version.is_some() => {
                                return Err(must_wait("a swap that may forget a deleted key"));
                            }
                            Some(key) => key.change(change, &self.schema, budget)?,
                            None => {}
                        }
                    }
                }
                WaitingStep::Swap(job, indexes) => {
                    has_swapped = true;
                    follow_swap(&mut followed, job, indexes.as_deref())?;
                }
            }
        }
        let mut size_bytes = 0;
        let answer = |key: &Bytes| {
            let row = match &followed[&key[..]].row {
                None => return Ok(None),
                Some(FollowedRow::Values(values)) => PeekedRow::Values(values.clone()),
                Some(FollowedRow::InFile(file, position, index)) => {
                    let page_directory = index.page_directory(position.0 / BLOCK_ROWS)?;
                    PeekedRow::InFile { file: *file, position: *position, page_directory }
                }
            };
            size_bytes += row.size_bytes();
            if size_bytes > MAX_ANSWER_BYTES {
                Err(must_wait("rows that are too large to send"))
            } else {
                Ok(Some(row))
            }
        };
        keys.iter().map(answer).collect()
    }

    /// What each key has after as much of the log up to `at` as has been applied.
    ///
    /// The versions are those of now. If that is past `at`, the writes up to `at` have all been applied, and a higher version only
    /// makes the peek pass over changes that it need not make again.
    fn present_rows<'k>(
        &self,
        at: Lsn,
        keys: &'k [Bytes],
        budget: &mut PeekBudget,
    ) -> Result<HashMap<&'k [u8], FollowedKey>> {
        let locating = self.locate(at, keys)?;
        if locating.needs_search() {
            // The tablet is past `at`, so the usual look-up has nothing to wait for. It searches without the lock.
            return Err(must_wait("chunks that have given up their keys"));
        }
        let mut versions = vec![None; keys.len()];
        if self.schema.version_column.is_some() {
            let keys = Vec::from_iter(keys.iter().map(|key| Key::of(key)));
            for (version, key, probe) in itertools::izip!(&mut versions, &keys, self.probe(NOW, &keys)?) {
                *version = self.last_version(key.bytes, self.keys.get(key.hash, key.bytes, &self.chunks), probe);
            }
        }
        let mut followed = HashMap::with_capacity(keys.len());
        for (key, location, version) in itertools::izip!(keys, locating.locations(), versions) {
            let row = match location {
                None => None,
                Some((PartId::File(file), position)) => Some(FollowedRow::in_file(&self.files[&file], position)?),
                Some((PartId::Chunk(chunk), position)) => {
                    Some(budget.spend_on(self.chunks[&chunk.serial].row(position, &self.schema)?)?)
                }
            };
            followed.insert(&key[..], FollowedKey { row, version });
        }
        Ok(followed)
    }

    pub fn schema(&self) -> &Schema {
        &self.schema
    }
}

impl FollowedKey {
    /// It decides as [apply](super::write) does.
    fn change(
        &mut self,
        Change { version, action, .. }: Change<'_>,
        schema: &Schema,
        budget: &mut PeekBudget,
    ) -> Result<()> {
        if version.is_some() && version < self.version {
            return Ok(());
        }
        let new = match action {
            Action::Delete => {
                *self = Self { row: None, version };
                return Ok(());
            }
            Action::Upsert { row } => values_of(schema, row)?,
            Action::Merge { row, named, hint } => {
                let old = match (self.row.take(), hint) {
                    (None, _) => Vec::new(),
                    (Some(FollowedRow::Values(old)), _) => old,
                    (Some(FollowedRow::InFile(..)), Some(hint)) => values_of(schema, hint)?,
                    (Some(FollowedRow::InFile(..)), None) => return Err(must_wait("a partial update with no hint")),
                };
                let mut merged = Vec::new();
                row::decode(schema, row, &mut merged)?;
                merge_onto(&old, named, &mut merged);
                merged.into_iter().map(Datum::to_value).collect()
            }
        };
        let version_column = schema.version_column.and_then(|id| schema.index_of(id));
        self.version = version_column.map(|index| as_version(new[index].as_datum()));
        self.row = Some(budget.spend_on(new)?);
        Ok(())
    }
}

/// Moves the rows of the job's input files to their copies, since nothing keeps a retired file for a later snapshot.
fn follow_swap(
    followed: &mut HashMap<&[u8], FollowedKey>,
    job: &Job,
    indexes: Option<&[Arc<IndexReader>]>,
) -> Result<()> {
    for (key, FollowedKey { row, .. }) in followed {
        if matches!(row, Some(FollowedRow::InFile(file, ..)) if job.files.contains(file)) {
            let (output, indexes) = job.output.as_ref().zip(indexes).ok_or_else(|| must_wait("a key index"))?;
            let copies = Copies::new(&output.files, indexes);
            let (base, position) = copies.place_of(key)?.ok_or_else(|| must_wait("a swap that lacks a row"))?;
            *row = Some(FollowedRow::in_file(base, position)?);
        }
    }
    Ok(())
}

fn values_of(schema: &Schema, row: &[u8]) -> Result<Vec<Value>> {
    let mut values = Vec::new();
    row::decode(schema, row, &mut values)?;
    Ok(values.into_iter().map(Datum::to_value).collect())
}

pub fn must_wait(because_of: &str) -> Error {
    Error::retry(format!("a look-up cannot be answered before the log is applied, because of {because_of}"))
}
