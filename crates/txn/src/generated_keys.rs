//! Rows that must never replace others: those whose keys come from a sequence, and all those of a role that lacks `UPDATE`.
//!
//! An `INSERT` is an upsert, and a sequence knows nothing of the keys that clients have chosen themselves. So these keys are
//! looked up, and go into the read set. If another transaction takes one before the commit, the commit fails as the statement
//! would have.

use std::sync::Arc;

use hashbrown::HashSet;
use silt_core::catalog::Table;
use silt_core::change::Action;
use silt_core::error::SqlState;
use silt_core::{Error, Result};

use crate::buffer::KeySet;
use crate::table_write::{self, ConflictRepair, KeySelection, ReadBasis, TableWrite};
use crate::workspace::Workspace;

/// Checks that the keys of an upsert are new where they must be, and makes the commit depend on that. The write is to be the next
/// step. `generated` are those of its keys that came from a sequence.
pub async fn require_new(
    workspace: &mut Workspace,
    generated: Option<KeySelection>,
    write: &mut TableWrite,
) -> Result<()> {
    let keys = match workspace.may_replace(&write.table).await? {
        true => generated,
        false => Some(Box::pin(keys_not_deleted_first(workspace, write)).await?),
    };
    let Some(keys) = keys else { return Ok(()) };
    Box::pin(require_absent(workspace, keys, write)).await
}

/// A role that may delete a row may also add it again, in the same `COPY`.
async fn keys_not_deleted_first(workspace: &Workspace, write: &TableWrite) -> Result<KeySelection> {
    let resources = workspace.resources();
    if write.repeats_a_key(&KeySelection::All, resources).await? {
        return Err(already_exists(&write.table));
    }
    if write.batches.iter().all(|buffered| buffered.footprint.rows == buffered.hashes.len() as u64) {
        return Ok(KeySelection::All);
    }
    let (mut added, mut deleted) = (HashSet::new(), KeySet::new(&resources.budgets));
    for buffered in &write.batches {
        for change in write.load(buffered, &KeySelection::All, &resources.host.cores).await?.iter() {
            let (hash, change) = change?;
            if matches!(change.action, Action::Delete) {
                deleted.insert(change.key)?;
            } else if !deleted.contains(change.key) {
                added.insert(hash);
            }
        }
    }
    Ok(KeySelection::Only(added))
}

/// The same for these keys of the write, wherever they were generated.
pub async fn require_absent(workspace: &mut Workspace, keys: KeySelection, write: &mut TableWrite) -> Result<()> {
    // Generated keys differ from each other, but not from those that the statement's other rows give.
    if matches!(keys, KeySelection::Only(_)) && write.repeats_a_key(&keys, workspace.resources()).await? {
        return Err(already_exists(&write.table));
    }
    // A `COPY` may have begun too long ago for its snapshot to be read.
    if !workspace.has_recent_snapshot() {
        workspace.expire_snapshot();
    }
    let snapshot = workspace.snapshot().await?;
    let steps = workspace.writes().len();
    Box::pin(check_absent(workspace, write, &keys, steps)).await?;
    write.basis = Some(ReadBasis::new(&snapshot, ConflictRepair::RequireAbsent(Arc::new(keys))));
    Ok(())
}

/// Fails if any of these keys of a write has a row after the first `steps`, at the present snapshot. A key that was deleted at a
/// higher version counts as taken too, since the new row would be ignored.
pub async fn check_absent(
    workspace: &mut Workspace,
    write: &TableWrite,
    keys: &KeySelection,
    steps: usize,
) -> Result<()> {
    let snapshot = workspace.snapshot().await?;
    let catalog = workspace.catalog().await?;
    // Someone may have altered the table since the rows were encoded.
    let table = catalog.tables.get(&write.table.id).unwrap_or(&write.table);
    for buffered in &write.batches {
        let batch = write.load(buffered, keys, &workspace.resources().host.cores).await?;
        let entries =
            workspace.overlay().presence_after(steps, table, &snapshot, &table_write::keys_of(&batch)?).await?;
        for (entry, change) in entries.iter().zip(batch.iter()) {
            if entry.row.is_some() {
                return Err(already_exists(table));
            }
            if entry.outranks(&change?.1) {
                return Err(was_deleted(table));
            }
        }
    }
    Ok(())
}

pub fn was_deleted(table: &Table) -> Error {
    let message =
        format!("a key of {} that must be new was deleted at a higher version; nothing was written", table.name);
    Error::invalid(SqlState::UNIQUE_VIOLATION, message)
}

fn already_exists(table: &Table) -> Error {
    let message = format!("duplicate key value violates the primary key of {}; nothing was written", table.name);
    Error::invalid(SqlState::UNIQUE_VIOLATION, message)
        .with_hint("A row replaces another only if its key was not generated, and its role has UPDATE.")
}
