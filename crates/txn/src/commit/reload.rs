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

use silt_core::catalog::{Catalog, Relation};
use silt_core::{Lsn, RelationName, Result, TableId};
use silt_log::{Ddl, NamingDdl, ReadSet, ReadSetKind};

use crate::workspace::Workspace;

/// A committed table whose rows or whose name a statement took away, at the snapshot `since`.
pub struct Displaced {
    table: TableId,
    name: RelationName,
    since: Lsn,
}

/// The tables that some DDL displaces. `catalog` is from before it.
pub(crate) fn displaced_by(ddl: &Ddl, catalog: &Catalog, since: Lsn) -> Vec<Displaced> {
    let names = match ddl {
        Ddl::Truncate { name } | Ddl::DropTable { name, .. } | Ddl::Naming(NamingDdl::Rename { name, .. }) => {
            vec![name]
        }
        Ddl::Naming(NamingDdl::DropSchema { name, .. } | NamingDdl::RenameSchema { name, .. }) => {
            catalog.names_in(name).collect()
        }
        _ => Vec::new(),
    };
    let tables = names.into_iter().filter_map(|name| catalog.table_named(name));
    let shared = tables.filter(|table| !Ddl::is_alias(table.id) && !table.name.is_temporary());
    shared.map(|table| Displaced { table: table.id, name: table.name.clone(), since }).collect()
}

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
        None => false,
    };
    let read = |&Displaced { table, since, .. }| ReadSet { table, since, keys: None, kind: ReadSetKind::Unchanged };
    let reads = Vec::from_iter(writes.displaced().iter().filter(is_reloaded).map(read));
    reads.iter().for_each(|read| writes.add_table_read(read.clone()));
    Ok(reads.len())
}
