//! Fetching the rows that the next statements of a [pipeline](crate::pipeline) will read.

use bytes::Bytes;
use silt_core::catalog::Table;
use silt_core::{ErrorKind, Result};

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
        let bytes = ENTRY_BYTES + key.len() + entry.row.as_ref().map_or(0, Bytes::len);
        if memory.bytes() > MAX_READ_AHEAD_BYTES || !memory.try_grow(bytes as u64) {
            break;
        }
        rows.insert(key.clone(), entry.row);
    }
    Ok(())
}
