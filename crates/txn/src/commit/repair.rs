//! Bringing one write up to date with what others have written since it was read.

use silt_core::catalog::Table;
use silt_core::change::BatchBuilder;
use silt_core::{Error, KeyHash, Lsn, Result};
use silt_log::{Conflict, ReadSet, ReadSetKind};

use crate::checks;
use crate::generated_keys::check_absent;
use crate::overlay::RowsByKey;
use crate::partial_update::hint;
use crate::table_write::{self, ColumnCoverage, ConflictRepair, KeySelection, ReadBasis, TableWrite};
use crate::workspace::Workspace;
use crate::write_set::WriteStep;

/// The keys of a conflict, unless the log could not tell them. Many steps may share them.
pub(super) struct Conflicting(Option<KeySelection>);

impl Conflicting {
    pub fn of(conflict: &Conflict) -> Self {
        Self(conflict.conflicting_keys.as_ref().map(|hashes| KeySelection::Only(hashes.iter().collect())))
    }
}

/// Asks the leader for the keys of a conflict that the state machine could not name. `steps` are those that its read set covers.
pub(super) async fn name_keys(
    workspace: &Workspace,
    conflict: &mut Conflict,
    read_set: &ReadSet,
    steps: &[usize],
    checked: Lsn,
) -> Result<()> {
    let mut keys = Vec::new();
    for &step in steps {
        if let WriteStep::Write(write) = &workspace.writes().steps()[step] {
            keys.push(write.live_hashes());
        }
    }
    let log = workspace.resources().engine.log();
    let keys: Box<dyn Iterator<Item = KeyHash> + Send> = Box::new(keys.into_iter().flatten());
    conflict.conflicting_keys = log.keys_written_lately(conflict.table, keys, read_set.since, checked).await?;
    metrics::counter!("silt_txn_key_history_hits_total").increment(conflict.conflicting_keys.is_some().into());
    Ok(())
}

/// Makes a step's basis true as of `checked`. Returns how many rows that cost it, or `None` if it cannot be done.
pub(super) async fn repair(
    workspace: &mut Workspace,
    step: usize,
    conflict: Option<&Conflicting>,
    checked: Lsn,
) -> Result<Option<u64>> {
    let write = workspace.writes_mut().table_write_at(step);
    let table = write.table.clone();
    let len = write.len();
    let basis = write.basis.as_mut().expect("only a step with a basis has a read set");
    let ReadBasis { snapshot: first_read, since, repair, .. } = basis.clone();
    // A read set of hints can pass although its keys were written, which says nothing about a later LSN.
    if conflict.is_some() || repair.read_set_kind() == ReadSetKind::Unchanged {
        basis.since = since.max(checked);
    }
    let resources = workspace.resources().clone();
    let searched;
    let conflicting_keys = match conflict.map(|conflict| &conflict.0) {
        None => return Ok(Some(0)),
        Some(Some(keys)) => keys,
        Some(None) if len <= resources.settings.max_read_set_keys => &KeySelection::All,
        // Reading all its keys again would take so long that the log would have forgotten again.
        Some(None) => {
            metrics::counter!("silt_txn_log_searches_total").increment(1);
            let may_be_own = hash_filter(workspace.writes_mut().table_write_at(step));
            let log = resources.engine.log();
            let written = log.keys_written(table.id, first_read.catalog(), since, checked, may_be_own).await?;
            searched = written.map_or(KeySelection::All, KeySelection::Only);
            &searched
        }
    };
    let conflicting = pick(workspace, step, conflicting_keys).await?;
    if conflicting.batches.is_empty() {
        return Ok(Some(0));
    }

    let now = workspace.snapshot().await?;
    let keys_in = |buffered| conflicting.keys_in(buffered, &resources.host.cores);
    let mut redone = match &repair {
        ConflictRepair::Hint { missing, .. } => hint(workspace, &conflicting, &[], *missing, step).await?,
        // The statement chose its keys among rows that are all gone, and has seen none of those that have replaced them.
        ConflictRepair::Redo | ConflictRepair::Verify
            if workspace.overlay().keeps_stored(table.id)
                && first_read
                    .catalog()
                    .tables
                    .get(&table.id)
                    .is_none_or(|then| now.catalog().was_emptied(then.id, then.emptied_at)) =>
        {
            return overtaken(workspace, &table);
        }
        ConflictRepair::Redo => {
            let statement = workspace.redo().expect("a statement that asks to be redone says how");
            let Some(redone) = statement.redo(workspace, step, &conflicting, &first_read).await? else {
                return Ok(None);
            };
            redone
        }
        ConflictRepair::StartOver => return Ok(None),
        ConflictRepair::RequireAbsent(generated) => {
            return check_absent(workspace, &conflicting, generated, step).await.map(|()| Some(0));
        }
        ConflictRepair::Verify | ConflictRepair::VerifyVersions => {
            for buffered in &conflicting.batches {
                let batch = conflicting.load(buffered, &KeySelection::All, &resources.host.cores).await?;
                let keys = table_write::keys_of(&batch)?;
                let overlay = workspace.overlay();
                let [mut before, mut after] =
                    [&first_read, &now].map(|snapshot| RowsByKey::new(step, &table, snapshot, &keys).with_versions());
                for change in batch.iter() {
                    let (before, after) = futures::try_join!(before.next(overlay), after.next(overlay))?;
                    let (_, change) = change?;
                    let has_changed = match repair {
                        ConflictRepair::VerifyVersions => after.outranks(&change) != before.outranks(&change),
                        // A row that outranked the change then, and is the same now, changes nothing about its result.
                        _ if before.row.is_some() && before.outranks(&change) => before.row != after.row,
                        _ => before.row != after.row || after.outranks(&change),
                    };
                    if has_changed {
                        return overtaken(workspace, &table);
                    }
                }
            }
            return Ok(Some(0));
        }
    };

    checks::enforce(workspace, &mut redone, step).await?;
    if let KeySelection::All = conflicting_keys {
        workspace.writes_mut().table_write_at(step).batches.clear();
    } else {
        for buffered in &conflicting.batches {
            let keys = keys_in(buffered).await?;
            workspace.writes_mut().table_write_at(step).make_void(keys);
        }
    }
    let dropped = conflicting.live_hashes().count().saturating_sub(redone.len());
    workspace.writes_mut().insert_after(step, redone);
    Ok(Some(dropped as u64))
}

/// Passes the write's keys, and at most one in eight of all others. So a search keeps little of what a fast stream has written.
fn hash_filter(write: &TableWrite) -> impl Fn(&KeyHash) -> bool + use<> {
    let mut bits = vec![0_u8; write.len().next_power_of_two()];
    let mask = bits.len() - 1;
    let byte_of = move |hash: KeyHash| (hash.0 / 8) as usize & mask;
    write.live_hashes().for_each(|hash| bits[byte_of(hash)] |= 1 << (hash.0 % 8));
    move |&hash| bits[byte_of(hash)] & (1 << (hash.0 % 8)) != 0
}

/// Has a lone statement start over, and fails any other transaction.
fn overtaken(workspace: &Workspace, table: &Table) -> Result<Option<u64>> {
    let changed = format!("another transaction changed a row of {} that this one used", table.name);
    if workspace.is_lone() { Ok(None) } else { Err(Error::retry(changed + "; nothing was written")) }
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

/// A step's changes to these keys, gathered into full batches so that each can be read again in one request.
async fn pick(workspace: &mut Workspace, step: usize, keys: &KeySelection) -> Result<TableWrite> {
    let write = workspace.writes_mut().table_write_at(step).clone();
    let resources = workspace.resources().clone();
    if let KeySelection::All = keys {
        return Ok(write);
    }
    let mut picked = TableWrite::new(&write.table, None);
    let mut gathered = BatchBuilder::default();
    for (index, buffered) in write.batches.iter().enumerate() {
        for change in write.load(buffered, keys, &resources.host.cores).await?.iter() {
            gathered.push(change?.1);
        }
        if gathered.size_bytes() >= resources.settings.batch_bytes || index + 1 == write.batches.len() {
            let batch = std::mem::take(&mut gathered).finish(write.table.id, write.table.schema.version);
            workspace.keep(&mut picked, batch).await?;
        }
    }
    Ok(picked)
}
