//! Fetching the rows that the next statements of a [pipeline](crate::pipeline) will read.

use bytes::Bytes;
use silt_core::catalog::Table;
use silt_core::{ErrorKind, Result};
use silt_host::Reservation;

use crate::overlay::RowsByKey;
use crate::workspace::Workspace;

pub const MAX_READ_AHEAD_KEYS: usize = 8192;
/// The most that is kept of rows which were read ahead, and what a key costs there besides its bytes.
const MAX_READ_AHEAD_BYTES: u64 = 16 << 20;
const ENTRY_BYTES: usize = 96;

/// Fetches the stored rows of as many of these keys as there is room for.
pub async fn read_ahead(workspace: &mut Workspace, table: &Table, keys: &[Bytes]) -> Result<()> {
    let snapshot = workspace.snapshot().await?;
    let piece = match RowsByKey::new(0, table, &snapshot, keys).next_piece(workspace.overlay()).await {
        // Only the statement that needs a damaged row may fail for it.
        Err(error) if error.kind == ErrorKind::Corrupt => None,
        piece => piece?,
    };
    let memory = workspace.resources().budgets.working_memory();
    let pipeline = workspace.resume_pipeline();
    let memory = pipeline.memory.get_or_insert(memory);
    let rows = pipeline.rows.entry((table.id, table.schema.version, snapshot.lsn())).or_default();
    for (key, entry) in keys.iter().zip(piece.into_iter().flatten()) {
        if !try_keep(memory, key.len() + entry.row.as_ref().map_or(0, Bytes::len)) {
            break;
        }
        rows.insert(key.clone(), entry.row);
    }
    Ok(())
}

/// The same for statements that only ask [whether](crate::overlay::Overlay::has_row) their keys have rows.
pub async fn find_ahead(workspace: &mut Workspace, table: &Table, keys: &[Bytes]) -> Result<()> {
    let snapshot = workspace.snapshot().await?;
    if !workspace.overlay().has_stored(table.id, &snapshot) {
        return Ok(());
    }
    let found = match workspace.resources().engine.reader().has_keys(&snapshot, table.id, keys).await {
        Err(error) if error.kind == ErrorKind::Corrupt => return Ok(()),
        found => found?,
    };
    let memory = workspace.resources().budgets.working_memory();
    let pipeline = workspace.resume_pipeline();
    let memory = pipeline.memory.get_or_insert(memory);
    let fitting = keys.iter().cloned().zip(found).take_while(|(key, _)| try_keep(memory, key.len()));
    pipeline.keys.entry((table.id, snapshot.lsn())).or_default().extend(fitting);
    Ok(())
}

fn try_keep(memory: &Reservation, bytes: usize) -> bool {
    memory.bytes() <= MAX_READ_AHEAD_BYTES && memory.try_grow((ENTRY_BYTES + bytes) as u64)
}
