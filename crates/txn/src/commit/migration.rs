//! Migrations: transactions that read a table, and also take away what they read from.
//!
//! ```text
//! ALTER TABLE t ADD cents INT;  UPDATE t SET cents = dollars * 100;  ALTER TABLE t DROP dollars
//! ```
//!
//! A row that someone else writes meanwhile would lose its dollars and get no cents. PostgreSQL prevents that with a lock.
//! Here, whichever of the two commits second fails: the migration has the whole table in its read set, and it marks the
//! schema, so that changes which were made for an earlier one are no longer converted. One that empties a table and reshapes it
//! sets that mark too, since a converted row would have come before the one and after the other.
//!
//! A transaction that only adds columns needs neither. The other's row is then just what it would be had it come afterwards.

use std::collections::BTreeSet;

use silt_core::Result;
use silt_core::catalog::Table;
use silt_log::{Alteration, Ddl, Premise, ReadSet, ReadSetKind};

use crate::convert::takes_same_writes;
use crate::workspace::Workspace;

/// Call this once, just before the write set is proposed.
pub(super) async fn protect(workspace: &mut Workspace) -> Result<()> {
    let own = workspace.catalog().await?;
    let snapshot = workspace.snapshot().await?;
    let committed = snapshot.catalog();
    let truncated = BTreeSet::from_iter(workspace.writes().truncated_tables());
    let is_reshaped = |before: &Table| own.tables.get(&before.id).is_none_or(|after| !takes_same_writes(before, after));
    let read = workspace.tables_read().clone();
    for (table, since) in read.values() {
        // If someone has swapped the table since it was read, later statements have found its namesake instead.
        let mut present = committed.tables.get(&table.id).into_iter().chain(committed.table_named(&table.name));
        if present.any(|before| is_reshaped(before) || truncated.contains(&before.id)) {
            let (name, id, version) = (table.name.clone(), table.id, Some(table.schema.version));
            let writes = workspace.writes_mut();
            writes.add_premise_before_ddl(Premise::Table { name, id, version });
            writes.add_table_read(ReadSet { table: id, since: *since, keys: None, kind: ReadSetKind::Unchanged });
        }
    }
    for id in BTreeSet::from_iter(truncated.iter().chain(read.keys())) {
        if let Some((before, after)) = committed.tables.get(id).zip(own.tables.get(id))
            && is_reshaped(before)
        {
            let alterations = vec![Alteration::MarkMigrated];
            let mark = Ddl::AlterTable { name: after.name.clone(), if_exists: false, alterations };
            // The owner of a schema can rename it without owning its tables, and has then done nothing to their rows.
            if mark.authorize(&own, workspace.role()).is_ok() {
                workspace.push_ddl_without_premises(mark).await?;
            }
        }
    }
    Ok(())
}
