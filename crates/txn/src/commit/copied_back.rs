//! Rows that a transaction has read from a table, and writes back to it.
//!
//! ```text
//! A: BEGIN; INSERT INTO t SELECT k, n + 1 FROM t
//! B: TRUNCATE t
//! A: COMMIT                                      would bring back rows that either order leaves gone
//! ```
//!
//! An upsert has no read set that could show this, as that of an `UPDATE` does if it made the first read.
//! So A relies on the table not having been emptied.

use std::collections::BTreeMap;

use silt_log::{Premise, ReadSetKind};

use crate::workspace::Workspace;
use crate::write_set::WriteStep;

/// Call this once, just before the write set is proposed.
pub(super) fn protect(workspace: &mut Workspace) {
    let mut premises = BTreeMap::new();
    for step in workspace.writes().steps() {
        if let WriteStep::Write(write) = step
            && let Some((then, first_read)) = workspace.tables_read().get(&write.table.id)
            && write.basis.as_ref().is_none_or(|basis| {
                basis.since > *first_read || basis.repair.read_set_kind() == ReadSetKind::HintsFresh
            })
        {
            let premise = || Premise::Rows { name: then.name.clone(), table: then.id, emptied_at: then.emptied_at };
            premises.entry(then.id).or_insert_with(premise);
        }
    }
    premises.into_values().for_each(|premise| workspace.writes_mut().add_premise_before_ddl(premise));
}
