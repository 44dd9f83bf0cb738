//! Rows that a transaction has read from a table, and writes back to it.
//!
//! ```text
//! A: BEGIN; INSERT INTO t SELECT k, n + 1 FROM t
//! B: TRUNCATE t
//! A: COMMIT                                      would bring back rows that either order leaves gone
//! ```
//!
//! An upsert has no read set that could show this, as that of an `UPDATE` does. So A relies on the table not having been emptied.

use std::collections::BTreeSet;

use silt_log::{Premise, ReadSetKind};

use crate::workspace::Workspace;

/// Call this once, just before the write set is proposed.
pub(super) fn protect(workspace: &mut Workspace) {
    let upserts = workspace.writes_mut().table_writes_mut().filter(|write| {
        write.basis.as_ref().is_none_or(|basis| basis.repair.read_set_kind() == ReadSetKind::HintsFresh)
    });
    for id in BTreeSet::from_iter(upserts.map(|write| write.table.id)) {
        if let Some((then, _)) = workspace.tables_read().get(&id) {
            let premise = Premise::Rows { name: then.name.clone(), table: id, newest: then.newest_tablet() };
            workspace.writes_mut().add_premise_before_ddl(premise);
        }
    }
}
