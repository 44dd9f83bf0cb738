//! Reloads: transactions that empty a table, or give its name to another.
//!
//! ```text
//! A: BEGIN; TRUNCATE t; COPY t …
//! B: INSERT INTO t VALUES (7)        is acknowledged
//! A: COMMIT                          would take B's row away
//! ```
//!
//! PostgreSQL makes B wait, and so keeps its row. Here nobody waits, so A has the whole table in its read set from the statement
//! that took it away. A table that is only dropped needs none, since B's row could not have outlived that in any order. Nor does
//! a lone statement, which happens at its commit.

use std::collections::BTreeSet;

use silt_core::Result;
use silt_core::catalog::Relation;
use silt_log::{ReadSet, ReadSetKind};

use crate::displaced::Displaced;
use crate::workspace::Workspace;

/// Call this once, just before the write set is proposed. Returns how many read sets it has added.
pub(super) async fn protect(workspace: &mut Workspace) -> Result<usize> {
    if workspace.is_lone() {
        return Ok(0);
    }
    let own = workspace.catalog().await?;
    let writes = workspace.writes_mut();
    let truncated = BTreeSet::from_iter(writes.truncated_tables());
    let is_reloaded = |displaced: &&Displaced| match own.names.get(&displaced.name) {
        Some(heir) => *heir != Relation::Table(displaced.table) || truncated.contains(&displaced.table),
        None => truncated.contains(&displaced.table) && own.tables.contains_key(&displaced.table),
    };
    let read = |&Displaced { table, since, .. }| ReadSet { table, since, keys: None, kind: ReadSetKind::Unchanged };
    let reads = Vec::from_iter(writes.displaced().iter().filter(is_reloaded).map(read));
    reads.iter().for_each(|read| writes.add_table_read(read.clone()));
    Ok(reads.len())
}
