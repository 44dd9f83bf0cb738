//! Bringing the writes up to date with what others have written since they were read.

use std::collections::BTreeMap;

use silt_core::{Error, Lsn, Result};
use silt_log::{Conflict, ReadSetKind};

use super::read_sets::ReadSets;
use super::{Setback, stale_rows};
use crate::checks;
use crate::generated_keys::check_absent;
use crate::partial_update::hint;
use crate::table_write::{ColumnCoverage, ConflictRepair, ReadBasis};
use crate::workspace::Workspace;
use crate::workspace::overtaking::{self, Conflicting};
use crate::write_set::WriteStep;

/// Moves to a new snapshot, and makes every read set true as of `checked`. Returns by how much that changed the number of rows.
pub(super) async fn catch_up(
    workspace: &mut Workspace,
    reads: &ReadSets,
    conflicts: Vec<Conflict>,
    checked: Lsn,
    was_altered: bool,
) -> Result<i64, Setback> {
    let mut by_read_set = BTreeMap::new();
    for conflict in conflicts {
        if reads.of_stale_rows.contains(&conflict.read_set)
            && stale_rows::is_overtaken(workspace, &conflict, checked).await?
        {
            let message = "another transaction altered a table, and one of this one's keys was written meanwhile";
            return Err(Setback::Overtaken(Error::retry(format!("{message}; nothing was written"))));
        }
        let steps = Vec::from_iter(reads.covered_steps.iter().filter(|it| it.1 == conflict.read_set).map(|it| it.0));
        if !steps.is_empty() {
            let mut conflicting = Conflicting::new(workspace.writes(), steps, checked, conflict.conflicting_keys);
            if !was_altered {
                conflicting.name_keys(workspace).await?;
            }
            by_read_set.insert(conflict.read_set, conflicting);
        }
    }
    match workspace.move_to(workspace.resources().engine.log().snapshot().await?).await {
        // Someone's DDL has left its changes unusable.
        Err(error) if error.is_retry() => return Err(Setback::Overtaken(error)),
        moved => moved?,
    };
    let mut rows_gained = 0;
    // The last step comes first, because a repair puts a new step after the one that it repairs.
    for &(step, read_set) in reads.covered_steps.iter().rev() {
        let conflicting = by_read_set.get_mut(&read_set);
        let has_conflict = conflicting.is_some();
        if let Some(conflicting) = conflicting {
            rows_gained += Box::pin(repair(workspace, step, conflicting)).await?;
        }
        let basis = workspace.writes_mut().table_write_at(step).basis.as_mut().expect("it has a read set");
        // A read set of hints can pass although its keys were written, which says nothing about a later LSN.
        if has_conflict || basis.repair.read_set_kind() == ReadSetKind::Unchanged {
            basis.since = basis.since.max(checked);
        }
    }
    workspace.writes_mut().remove_void_steps();
    Ok(rows_gained)
}

async fn repair(workspace: &mut Workspace, step: usize, conflicting: &mut Conflicting) -> Result<i64, Setback> {
    let resources = workspace.resources().clone();
    let (picked, _buffer) = conflicting.pick(workspace, step).await?;
    if picked.batches.is_empty() {
        return Ok(0);
    }
    let write = workspace.writes_mut().table_write_at(step);
    let ReadBasis { snapshot: first_read, repair, .. } = write.basis.clone().expect("it has a read set");
    let overtaken = || Setback::Overtaken(overtaking::row_changed(&picked.table));
    let mut redone = match &repair {
        ConflictRepair::StartOver => return Err(overtaken()),
        ConflictRepair::RequireAbsent(generated) => {
            return Ok(check_absent(workspace, &picked, generated, step).await.map(|()| 0)?);
        }
        ConflictRepair::Verify | ConflictRepair::VerifyVersions => {
            return if conflicting.overtakes(workspace, step, &picked).await? { Err(overtaken()) } else { Ok(0) };
        }
        ConflictRepair::Hint { missing, .. } => {
            workspace.writes_mut().discount(&picked);
            hint(workspace, &picked, &[], *missing, step).await?
        }
        ConflictRepair::Redo if overtaking::was_emptied(workspace, &picked.table, &first_read).await? => {
            return Err(overtaken());
        }
        ConflictRepair::Redo => {
            workspace.writes_mut().discount(&picked);
            let statement = workspace.redo().expect("a statement that asks to be redone says how");
            statement.redo(workspace, step, &picked, &first_read).await?.ok_or_else(overtaken)?
        }
    };
    checks::enforce(workspace, &mut redone, step).await?;
    let write = workspace.writes_mut().table_write_at(step);
    let rows_before = write.live_hashes().count();
    if picked.hashes_read().count() == write.hashes_read().count() {
        write.batches.clear();
        write.skipped.clear();
    } else {
        for buffered in &picked.batches {
            write.make_void(picked.keys_in(buffered, &resources.host.cores).await?);
        }
    }
    let rows_after = write.live_hashes().count() + redone.len();
    workspace.writes_mut().insert_after(step, redone);
    Ok(rows_after as i64 - rows_before as i64)
}

/// Fetches the hints of the writes that became partial updates when someone added a column.
pub(super) async fn add_hints(workspace: &mut Workspace) -> Result<()> {
    // The last statement's snapshot may be too old to read.
    workspace.refresh().await?;
    for step in 0..workspace.writes().len() {
        if let WriteStep::Write(write) = &workspace.writes().steps()[step]
            && write.coverage == ColumnCoverage::LacksHints
        {
            let write = write.clone();
            let mut hinted = hint(workspace, &write, &[], None, step).await?;
            hinted.is_unchecked = write.is_unchecked;
            *workspace.writes_mut().table_write_at(step) = hinted;
        }
    }
    Ok(())
}

/// Holds the writes that another's `ALTER` has converted to the checks that their tables now have.
pub(super) async fn check_converted(workspace: &mut Workspace) -> Result<()> {
    for step in 0..workspace.writes().len() {
        if let WriteStep::Write(write) = &workspace.writes().steps()[step]
            && write.is_unchecked
        {
            let mut write = write.clone();
            checks::enforce(workspace, &mut write, step).await?;
            *workspace.writes_mut().table_write_at(step) = write;
        }
    }
    Ok(())
}
