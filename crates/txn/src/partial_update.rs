//! Partial updates: changes that set some columns of a row and keep the others.
//!
//! The delta merges them into the stored row when it applies them. To spare it a read, each carries a *hint*: the stored
//! row as this node last saw it.

use silt_core::catalog::Table;
use silt_core::change::{Action, BatchBuilder, Change};
use silt_core::error::SqlState;
use silt_core::{Column, ColumnDefault, ColumnId, Error, Result, Schema, Value};

use crate::convert;
use crate::overlay::{RowsByKey, merged};
use crate::table_write::{self, ConflictRepair, KeySelection, ReadBasis, TableWrite};
use crate::values::rows;
use crate::workspace::Workspace;

/// The bitmap of the columns that a partial update sets. The key is among them. So is the version column: the
/// change is ordered by the version that it carries, so the row must show that version too.
pub fn named_columns(schema: &Schema, is_assigned: impl Fn(usize) -> bool) -> Vec<u8> {
    convert::named_bits(schema, |index, column| {
        schema.key.contains(&column.id) || schema.version_column == Some(column.id) || is_assigned(index)
    })
}

/// Whether a new row must be given a value for this column.
pub fn is_required(column: &Column) -> bool {
    !column.nullable && column.default == ColumnDefault::Constant(Value::Null)
}

/// Turns changes into partial updates with fresh hints, to follow the first `steps`. Upserts among them will set the
/// columns in `named`. `missing` is a required column that the rows lack, so that their keys must already exist.
pub async fn hint(
    workspace: &mut Workspace,
    from: &TableWrite,
    named: &[u8],
    missing: Option<ColumnId>,
    steps: usize,
) -> Result<TableWrite> {
    let table = &from.table;
    let snapshot = workspace.snapshot().await?;
    let mut write =
        TableWrite::new(table, Some(ReadBasis::new(&snapshot, ConflictRepair::Hint { missing, is_checked: false })));
    let mut row_number = 0;
    for buffered in &from.batches {
        let batch = from.load(buffered, &KeySelection::All, &workspace.resources().host.cores).await?;
        // A hint is the stored row even if this transaction has written the key, since a version may void that write.
        let keys = table_write::keys_of(&batch)?;
        let mut hints = RowsByKey::new(0, table, &snapshot, &keys);
        let present = match missing {
            Some(_) if steps > 0 => workspace.overlay().presence_after(steps, table, &snapshot, &keys).await?,
            _ => Vec::new(),
        };
        let mut merges = BatchBuilder::default();
        for (index, change) in batch.iter().enumerate() {
            let hint = &hints.next(workspace.overlay()).await?.row;
            let present = present.get(index).map_or(hint, |entry| &entry.row);
            let (_, change) = change?;
            let (row, named) = match change.action {
                Action::Merge { row, named, .. } => (row, named),
                Action::Upsert { row } => (row, named),
                Action::Delete => return Err(Error::internal("a delete among partial updates")),
            };
            row_number += 1;
            if let (None, Some(missing)) = (present, missing) {
                return Err(cannot_insert(table, missing, row_number));
            }
            if let Some(hint) = hint {
                let most_bytes = workspace.resources().settings.max_row_bytes.max(hint.len());
                if row.len() + hint.len() > most_bytes && merged(&table.schema, hint, row, named)?.len() > most_bytes {
                    return Err(rows::locate(&table.name, None, row_number, rows::too_long(most_bytes)));
                }
            }
            merges.push(Change { action: Action::Merge { row, named, hint: hint.as_deref() }, ..change });
            // Hints can be far longer than the rows that were proposed.
            if merges.size_bytes() >= workspace.resources().settings.batch_bytes {
                workspace.keep(&mut write, std::mem::take(&mut merges).finish(table.id, table.schema.version)).await?;
            }
        }
        workspace.keep(&mut write, merges.finish(table.id, table.schema.version)).await?;
    }
    Ok(write)
}

pub fn cannot_insert(table: &Table, missing: ColumnId, row: u64) -> Error {
    let error = Error::invalid(SqlState::NOT_NULL_VIOLATION, "the key is new, so it may not be left out");
    rows::locate(&table.name, table.schema.column(missing).map(|column| column.name.as_str()), row, error)
}
