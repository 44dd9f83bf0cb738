//! Rows whose keys come from a sequence, which must never replace other rows.
//!
//! An `INSERT` is an upsert, and a sequence knows nothing of the keys that clients have chosen themselves. So these keys are
//! looked up, and go into the read set. If another transaction takes one before the commit, the commit fails as the statement
//! would have.

use std::sync::Arc;

use hashbrown::HashSet;
use silt_core::catalog::Table;
use silt_core::error::SqlState;
use silt_core::{Error, Result};

use crate::table_write::{self, ConflictRepair, KeySelection, ReadBasis, TableWrite};
use crate::values::rows::RowWriter;
use crate::workspace::Workspace;

/// Checks that the keys that `writer` generated for a write are new, and makes the commit depend on that. The write is to be
/// the next step.
pub async fn require_new(workspace: &mut Workspace, writer: &mut RowWriter, write: &mut TableWrite) -> Result<()> {
    let Some(keys) = writer.take_generated_keys() else { return Ok(()) };
    require_absent(workspace, keys, write).await
}

/// The same for these keys of the write, wherever they were generated.
pub async fn require_absent(workspace: &mut Workspace, keys: KeySelection, write: &mut TableWrite) -> Result<()> {
    // Generated keys differ from each other, but not from those that the statement's other rows give.
    if let KeySelection::Only(generated) = &keys {
        let mut seen = HashSet::new();
        if !write.live_hashes().filter(|hash| generated.contains(hash)).all(|hash| seen.insert(hash)) {
            return Err(already_exists(&write.table));
        }
    }
    // A `COPY` may have begun too long ago for its snapshot to be read.
    workspace.expire_snapshot();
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
        format!("a key that was generated for {} was deleted at a higher version; nothing was written", table.name);
    Error::invalid(SqlState::UNIQUE_VIOLATION, message)
}

fn already_exists(table: &Table) -> Error {
    let message = format!("a key that was generated for {} already exists; nothing was written", table.name);
    Error::invalid(SqlState::UNIQUE_VIOLATION, message)
}
