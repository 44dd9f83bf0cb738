//! Rows that were computed under a schema which would now give them other values.
//!
//! ```text
//! A: BEGIN; INSERT INTO t (k) VALUES (1)       takes the default 1
//! B: ALTER TABLE t ALTER n SET DEFAULT 2
//! C: INSERT INTO t (k) VALUES (1)              takes the default 2
//! A: COMMIT                                    counts as before B, but would replace the row of C
//! ```
//!
//! A's rows can stand only if nobody has written their keys since the `ALTER`. The schema does not say when that was, but A saw the
//! old one, so its own snapshot is earlier. Its keys get a read set from there, and writers of other keys are not disturbed.

use silt_core::{KeyHash, Lsn, Result, TableId};
use silt_log::{Conflict, ReadSet, ReadSetKind};

use crate::workspace::Workspace;
use crate::write_set::{WriteSet, WriteStep};

fn keys_of(writes: &WriteSet, table: TableId) -> impl Iterator<Item = KeyHash> {
    let of_table = writes.steps().iter().filter_map(move |step| match step {
        WriteStep::Write(write) if write.table.id == table => Some(write),
        _ => None,
    });
    of_table.flat_map(|write| write.live_hashes())
}

/// One for each table that has stale rows. `keys_left` is how many keys they may name.
pub(super) fn read_sets(writes: &WriteSet, mut keys_left: usize) -> Vec<ReadSet> {
    let mut read_sets = Vec::new();
    for (&table, stale) in writes.stale.iter().filter(|(table, _)| keys_of(writes, **table).next().is_some()) {
        let mut keys = None;
        if let Some(left) = keys_left.checked_sub(keys_of(writes, table).count()) {
            keys_left = left;
            keys = Some(keys_of(writes, table).collect());
        }
        read_sets.push(ReadSet { table, since: stale.since, keys, kind: ReadSetKind::Unchanged });
    }
    read_sets
}

/// Whether a conflict on one of those read sets is on a key that the transaction writes. If not, the read set holds at `checked`.
pub(super) async fn is_overtaken(workspace: &mut Workspace, conflict: &Conflict, checked: Lsn) -> Result<bool> {
    let log = workspace.resources().engine.log().clone();
    let Some(stale) = workspace.writes_mut().stale.get_mut(&conflict.table) else { return Ok(true) };
    let written = match &conflict.conflicting_keys {
        Some(keys) => Some(keys.iter().collect()),
        None => log.keys_written(conflict.table, &stale.catalog, stale.since, checked, |_| true).await?,
    };
    stale.since = stale.since.max(checked);
    Ok(written.is_none_or(|written| keys_of(workspace.writes(), conflict.table).any(|key| written.contains(&key))))
}
