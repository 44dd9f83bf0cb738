//! A run: changes to one table under one schema, in order, which stand or fall by the same read.
//!
//! When some of its keys have to be done again, they are not cut out of it, since it may already be staged in the
//! log. They are made *void*, and their new changes follow in a run of their own.

use std::sync::Arc;

use bytes::Bytes;
use hashbrown::HashSet;
use silt_core::catalog::Table;
use silt_core::change::{Action, Batch, BatchBuilder, Change};
use silt_core::{Column, ColumnId, Datum, Error, KeyHash, Lsn, Result, Schema, row};
use silt_host::Cores;
use silt_log::{ReadSetKind, StagingId};
use silt_scan::reader::ReadSnapshot;

use super::buffer::Piece;
use super::on_conflict::Resolution;
use super::rewrite::Rewrite;

#[derive(Clone)]
pub(super) struct Run {
    pub table: Arc<Table>,
    pub pieces: Vec<Piece>,
    /// Absent if the changes were made without reading.
    pub basis: Option<Basis>,
    pub staged: Option<StagingId>,
    /// It deletes the keys that rows have moved from.
    pub rekeys: bool,
    void: HashSet<KeyHash>,
    pub void_since_staged: Vec<Bytes>,
}

/// The read that a run was computed from. The keys that were read are exactly the keys that it changes.
#[derive(Clone)]
pub(super) struct Basis {
    pub snapshot: ReadSnapshot,
    /// What was read is known to be still true at this LSN.
    pub since: Lsn,
    pub repair: Repair,
}

/// What to do about keys that someone else has written since.
#[derive(Clone)]
pub(super) enum Repair {
    /// Fetch the hints of these partial updates again. If they lack a column that a new row needs, their keys must
    /// still exist.
    Hint {
        missing: Option<ColumnId>,
    },
    /// The client has seen the statement's result, so fail if the rows really differ.
    Verify,
    Recheck(Arc<Rewrite>),
    Resolve(Arc<Resolution>),
    /// The statement moved keys, so its rows cannot be redone one by one.
    StartOver,
}

impl Repair {
    pub fn guard_kind(&self) -> ReadSetKind {
        if let Self::Hint { missing: None } = self { ReadSetKind::HintsFresh } else { ReadSetKind::Unchanged }
    }

    pub fn is_bound_to_schema(&self) -> bool {
        matches!(self, Self::Recheck(_) | Self::Resolve(_))
    }
}

impl Basis {
    pub fn new(snapshot: &ReadSnapshot, repair: Repair) -> Self {
        Self { snapshot: snapshot.clone(), since: snapshot.lsn(), repair }
    }
}

/// Some keys, by hash, or all of them.
pub(super) enum Keys {
    All,
    Only(HashSet<KeyHash>),
}

impl Keys {
    pub fn contains(&self, hash: KeyHash) -> bool {
        match self {
            Self::All => true,
            Self::Only(hashes) => hashes.contains(&hash),
        }
    }
}

impl Run {
    pub fn new(table: &Arc<Table>, basis: Option<Basis>) -> Self {
        Self {
            table: table.clone(),
            pieces: vec![],
            basis,
            staged: None,
            rekeys: false,
            void: HashSet::new(),
            void_since_staged: vec![],
        }
    }

    /// How many changes it holds, void ones included.
    pub fn len(&self) -> usize {
        self.pieces.iter().map(|piece| piece.hashes.len()).sum()
    }

    pub fn size_bytes(&self) -> u64 {
        self.pieces.iter().map(Piece::size_bytes).sum()
    }

    pub fn live_hashes(&self) -> impl Iterator<Item = KeyHash> {
        self.pieces.iter().flat_map(|piece| piece.hashes.iter()).filter(|hash| !self.void.contains(hash))
    }

    /// Whether all its changes are void.
    pub fn is_spent(&self) -> bool {
        self.live_hashes().next().is_none()
    }

    /// The piece's changes to these keys, but for void ones.
    pub async fn load(&self, piece: &Piece, keys: &Keys, cores: &Cores) -> Result<Batch> {
        let (table, schema) = (self.table.id, self.table.schema.version);
        let wanted = |hash| keys.contains(hash) && !self.void.contains(&hash);
        let mut picked = BatchBuilder::default();
        if piece.hashes.iter().any(wanted) {
            let whole = Batch { table, schema, hashes: piece.hashes.clone(), changes: piece.changes(cores).await? };
            if whole.hashes.iter().all(wanted) {
                return Ok(whole);
            }
            for change in whole.iter() {
                let (hash, change) = change?;
                if wanted(hash) {
                    picked.push(change);
                }
            }
        }
        Ok(picked.finish(table, schema))
    }

    pub async fn keys_in(&self, piece: &Piece, cores: &Cores) -> Result<Vec<Bytes>> {
        keys_of(&self.load(piece, &Keys::All, cores).await?)
    }

    pub fn make_void(&mut self, keys: Vec<Bytes>) {
        self.void.extend(keys.iter().map(|key| KeyHash::of(key)));
        // Copied, so as not to keep a spilled piece in memory.
        self.void_since_staged.extend(keys.iter().map(|key| Bytes::copy_from_slice(key)));
    }
}

pub(super) fn keys_of(batch: &Batch) -> Result<Vec<Bytes>> {
    batch.iter().map(|change| Ok(batch.changes.slice_ref(change?.1.key))).collect()
}

/// A column's value in a row of an older schema, by the rule that stored parts are read by.
pub(super) fn value_in<'a>(column: &'a Column, older: &Schema, value_at: impl FnOnce(usize) -> Datum<'a>) -> Datum<'a> {
    match older.index_of(column.id) {
        Some(index) => older.columns[index].ty.widen(value_at(index), column.ty),
        None => column.backfill.as_datum(),
    }
}

pub(super) fn is_named(named: &[u8], index: usize) -> bool {
    named[index / 8] & (1 << (index % 8)) != 0
}

pub(super) fn named_bits(schema: &Schema, mut is_named: impl FnMut(usize, &Column) -> bool) -> Vec<u8> {
    let mut named = vec![0; schema.columns.len().div_ceil(8)];
    for (index, column) in schema.columns.iter().enumerate() {
        named[index / 8] |= u8::from(is_named(index, column)) << (index % 8);
    }
    named
}

/// Fails if a batch, once converted, has a null in a column that has become `NOT NULL` since it was written.
pub(super) fn check_nulls(batch: &Batch, written_in: &Schema, table: &Table) -> Result<()> {
    let is_stricter = |(_, column): &(usize, &Column)| {
        !column.nullable && written_in.column(column.id).is_none_or(|old| old.nullable)
    };
    let (stricter, mut values) =
        (Vec::from_iter(table.schema.columns.iter().enumerate().filter(is_stricter)), Vec::new());
    for change in batch.iter().filter(|_| !stricter.is_empty()) {
        let (Action::Upsert { row } | Action::Merge { row, .. }) = change?.1.action else { continue };
        row::decode(&table.schema, row, &mut values)?;
        // Not 23502, because a partial update may well succeed when it is sent again.
        if let Some((_, column)) = stricter.iter().find(|(index, _)| values[*index].is_null()) {
            let name = format!("{}.{}", table.name, column.name);
            return Err(Error::retry(format!("{name} was made NOT NULL meanwhile; nothing was written")));
        }
    }
    Ok(())
}

/// The same changes under a later schema, as if they had been written just before the `ALTER`.
pub(super) fn convert(batch: &Batch, from: &Schema, to: &Schema) -> Result<Batch> {
    let convert_row = |bytes| -> Result<Vec<u8>> {
        let (mut values, mut converted) = (Vec::new(), Vec::new());
        row::decode(from, bytes, &mut values)?;
        row::encode(to.columns.iter().map(|column| value_in(column, from, |index| values[index])), &mut converted);
        Ok(converted)
    };
    let mut converted = BatchBuilder::default();
    for change in batch.iter() {
        let (_, change) = change?;
        match change.action {
            Action::Delete => converted.push(change),
            Action::Upsert { row } => {
                converted.push(Change { action: Action::Upsert { row: &convert_row(row)? }, ..change })
            }
            Action::Merge { row, named, hint } => {
                let named = named_bits(to, |_, column| from.index_of(column.id).is_some_and(|at| is_named(named, at)));
                let (row, hint) = (convert_row(row)?, hint.map(convert_row).transpose()?);
                converted.push(Change {
                    action: Action::Merge { row: &row, named: &named, hint: hint.as_deref() },
                    ..change
                });
            }
        }
    }
    Ok(converted.finish(batch.table, to.version))
}
