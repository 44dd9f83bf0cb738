//! A `TRUNCATE` from before data version 17, which a repeat must not displace.
//!
//! The log knows that nothing has been written after that entry, but not whether the entry itself filled the table again.

use silt_core::catalog::{Catalog, Departure};
use silt_core::{RelationName, Result};
use silt_log::Maintenance;
use silt_txn::workspace::Workspace;

use super::past_table::loader_of;

/// Call it before the table is truncated or dropped.
pub(super) async fn note_if_left_empty(workspace: &Workspace, catalog: &Catalog, name: &RelationName) -> Result<()> {
    let Some(table) = catalog.table_named(name).filter(|table| table.emptied_at.is_none()) else { return Ok(()) };
    let Some(truncation) = catalog.history.departed.get(&Departure::Truncated(table.id)) else { return Ok(()) };
    let loader = loader_of(workspace)?;
    let snapshot = loader.context.log.snapshot().await?;
    if let Some(table) = snapshot.catalog.tables.get(&table.id)
        && snapshot.last_write(table.id) == truncation.at
        && snapshot.catalog.tablets_of(table).all(|tablet| tablet.files.is_empty())
        && loader.is_empty(&snapshot, table).await?
    {
        loader.context.log.propose(Maintenance::NoteLeftEmpty(table.id, truncation.at)).await?;
    }
    Ok(())
}
