//! Whether others have written the rows that a step was computed from.
//!
//! Each source of evidence is asked only about the keys that the one before it has left open:
//!
//! | evidence | shows | but not |
//! |---|---|---|
//! | the hashes that the log remembers | that a key has not been written | that it has: hashes collide, and versions are ignored |
//! | the row then and now | that it has been, if they differ | that it has not: it may have been written back |
//! | the log's [entries](changes) | exactly what was done | anything, once they are gone |
//!
//! If the entries are gone, a row that looks the same counts as written only if its hash is remembered.

mod changes;

use bytes::Bytes;
use hashbrown::HashSet;
use silt_core::catalog::Table;
use silt_core::change::KeyHashes;
use silt_core::{Error, KeyHash, Lsn, Result, TableId};
use silt_log::SearchExtent;
use silt_scan::reader::ReadSnapshot;

use self::changes::{ChangesByKey, KeyId};
use super::Workspace;
use crate::buffer::Buffer;
use crate::overlay::RowsByKey;
use crate::table_write::{ConflictRepair, KeySelection, ReadBasis, TableWrite, keys_of};
use crate::write_set::{WriteSet, WriteStep};

fn write_at(writes: &WriteSet, step: usize) -> (&TableWrite, &ReadBasis) {
    match &writes.steps()[step] {
        WriteStep::Write(write @ TableWrite { basis: Some(basis), .. }) => (write, basis),
        _ => panic!("step {step} has read nothing"),
    }
}

pub(crate) fn row_changed(table: &Table) -> Error {
    Error::retry(format!("another transaction changed a row of {} that this one used; nothing was written", table.name))
}

/// The keys of some steps of one table that may have been written after the earliest of their reads, and up to `checked`.
pub(crate) struct Conflicting {
    table: TableId,
    /// They must be taken from the last to the first, since a repair may add a step after its own.
    steps: Vec<usize>,
    earliest: ReadBasis,
    checked: Lsn,
    /// Absent if the log has not named them.
    keys: Option<KeySelection>,
    /// Absent until the entries have been searched, which is done once for all the steps.
    changes: Option<Option<ChangesByKey>>,
}

impl Conflicting {
    pub fn new(writes: &WriteSet, steps: Vec<usize>, checked: Lsn, named: Option<KeyHashes>) -> Self {
        let read = steps.iter().map(|&step| write_at(writes, step));
        let (write, earliest) = read.min_by_key(|(_, basis)| basis.since).expect("a read set covers a step");
        let keys = named.map(|hashes| KeySelection::Only(hashes.iter().collect()));
        Self { table: write.table.id, earliest: earliest.clone(), steps, checked, keys, changes: None }
    }

    /// Asks the leader for the keys that the state machine could not name.
    pub async fn name_keys(&mut self, workspace: &Workspace) -> Result<()> {
        if self.keys.is_none() {
            let keys =
                Vec::from_iter(self.steps.iter().map(|&step| write_at(workspace.writes(), step).0.hashes_read()));
            let keys: Box<dyn Iterator<Item = KeyHash> + Send> = Box::new(keys.into_iter().flatten());
            let log = workspace.resources().engine.log();
            let named = log.keys_written_lately(self.table, keys, self.earliest.since, self.checked).await?;
            metrics::counter!("silt_txn_key_history_hits_total").increment(named.is_some().into());
            self.keys = named.map(|hashes| KeySelection::Only(hashes.iter().collect()));
        }
        Ok(())
    }

    /// What was done to the keys of this step and the earlier ones.
    async fn changes(&mut self, workspace: &Workspace, step: usize) -> Result<Option<&ChangesByKey>> {
        if self.changes.is_none() {
            let Self { table, steps, earliest, checked, keys, .. } = &*self;
            let writes = steps.iter().filter(|&&it| it <= step).map(|&it| write_at(workspace.writes(), it).0);
            let filter = HashFilter::of(&Vec::from_iter(writes));
            let wants = |&hash: &KeyHash| filter.passes(hash) && keys.as_ref().is_none_or(|keys| keys.contains(hash));
            let log = workspace.resources().engine.log();
            let (found, extent) =
                changes::search(log, *table, &earliest.snapshot, (earliest.since, *checked), wants).await?;
            if self.keys.is_none() && extent == SearchExtent::Everything {
                self.keys = Some(KeySelection::Only(found.keys().map(|key| key.0).collect()));
            }
            self.changes = Some((extent != SearchExtent::Unknown).then_some(found));
        }
        Ok(self.changes.as_ref().and_then(Option::as_ref))
    }

    /// What a step has for the conflicting keys.
    pub async fn pick(&mut self, workspace: &Workspace, step: usize) -> Result<(TableWrite, Buffer)> {
        let (write, _) = write_at(workspace.writes(), step);
        // Reading all its keys again would take so long that the log would have forgotten again.
        if self.keys.is_none() && write.keys_read() > workspace.resources().settings.max_read_set_keys {
            self.changes(workspace, step).await?;
        }
        write.pick(self.keys.as_ref().unwrap_or(&KeySelection::All), workspace.resources()).await
    }

    /// Whether a step that cannot be computed again has lost a row, among those `picked`, to another transaction.
    pub async fn overtakes(&mut self, workspace: &mut Workspace, step: usize, picked: &TableWrite) -> Result<bool> {
        let now = workspace.snapshot().await?;
        let basis = write_at(workspace.writes(), step).1.clone();
        let (table, only_versions) = (&picked.table, matches!(basis.repair, ConflictRepair::VerifyVersions));
        if !only_versions && was_emptied(workspace, table, &basis.snapshot).await? {
            return Ok(true);
        }
        let overlay = workspace.overlay();
        for buffered in &picked.batches {
            let batch = picked.load(buffered, &KeySelection::All, &workspace.resources().host.cores).await?;
            let keys = keys_of(&batch)?;
            let [mut before, mut after] =
                [&basis.snapshot, &now].map(|snapshot| RowsByKey::new(step, table, snapshot, &keys).with_versions());
            let mut lookalikes = Vec::new();
            for change in batch.iter() {
                let (before, after) = futures::try_join!(before.next(overlay), after.next(overlay))?;
                let (_, change) = change?;
                let has_changed = match only_versions {
                    true => after.outranks(&change) != before.outranks(&change),
                    // A row or a delete that outranked the change then, and still does, changes nothing about its result.
                    false if before.outranks(&change) => before.row != after.row || !after.outranks(&change),
                    false => {
                        lookalikes.push((KeyId::of(change.key), after.version));
                        before.row != after.row || after.outranks(&change)
                    }
                };
                if has_changed {
                    return Ok(true);
                }
            }
            if overlay.keeps_stored(table.id) && self.was_written(workspace, step, basis.since, lookalikes).await? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Whether any of these keys, whose rows or lack of them look as they did at `since`, has been written since then. Each comes with its version.
    async fn was_written(
        &mut self,
        workspace: &Workspace,
        step: usize,
        since: Lsn,
        rows: Vec<(KeyId, Option<i64>)>,
    ) -> Result<bool> {
        if rows.is_empty() || since >= self.checked {
            return Ok(false);
        }
        let mut is_remembered = self.keys.is_some();
        // The write that the log has named may be one that this step saw.
        if is_remembered && since > self.earliest.since && !matches!(self.changes, Some(Some(_))) {
            let hashes = Vec::from_iter(rows.iter().map(|(key, _)| key.0)).into_iter();
            let log = workspace.resources().engine.log();
            match log.keys_written_lately(self.table, hashes, since, self.checked).await? {
                Some(written) if written.is_empty() => return Ok(false),
                written => is_remembered = written.is_some(),
            }
        }
        let Some(changes) = self.changes(workspace, step).await? else { return Ok(is_remembered) };
        let is_written = |(key, version): &(KeyId, Option<i64>)| {
            changes.get(key).is_some_and(|changes| changes.last.lsn > since && changes.last.version >= *version)
        };
        Ok(rows.iter().any(is_written))
    }
}

/// Passes the keys that some writes have read, and at most one in eight of all others. So a search keeps little of what a fast
/// stream has written.
struct HashFilter(Vec<u8>);

impl HashFilter {
    fn of(writes: &[&TableWrite]) -> Self {
        let mut filter = Self(vec![0; writes.iter().map(|write| write.keys_read()).sum::<usize>().next_power_of_two()]);
        for hash in writes.iter().flat_map(|write| write.hashes_read()) {
            let (byte, bit) = filter.place_of(hash);
            filter.0[byte] |= bit;
        }
        filter
    }

    fn place_of(&self, hash: KeyHash) -> (usize, u8) {
        ((hash.0 / 8) as usize & (self.0.len() - 1), 1 << (hash.0 % 8))
    }

    fn passes(&self, hash: KeyHash) -> bool {
        let (byte, bit) = self.place_of(hash);
        self.0[byte] & bit != 0
    }
}

/// Whether a statement chose its keys among rows that are all gone, and has seen none of those that have replaced them.
pub(crate) async fn was_emptied(workspace: &mut Workspace, table: &Table, first_read: &ReadSnapshot) -> Result<bool> {
    let (then, now) = (first_read.catalog().tables.get(&table.id), workspace.snapshot().await?);
    Ok(workspace.overlay().keeps_stored(table.id)
        && then.is_none_or(|then| now.catalog().was_emptied(then.id, then.emptied_at)))
}

/// The steps of a table whose results the client has seen, each with the LSN up to which it is known to stand.
pub(crate) fn verified_steps(writes: &WriteSet, table: TableId) -> impl Iterator<Item = (usize, Lsn)> {
    writes.steps().iter().enumerate().filter_map(move |(index, step)| match step {
        WriteStep::Write(write) if write.table.id == table => {
            let basis = write.basis.as_ref().filter(|basis| matches!(basis.repair, ConflictRepair::Verify));
            basis.map(|basis| (index, basis.since))
        }
        _ => None,
    })
}

/// See [`Workspace::check_writes_stand`]. It asks nobody unless the table has been written, and the steps have some of these keys.
pub(crate) async fn check_standing(workspace: &mut Workspace, table: &Table, keys: &KeySelection) -> Result<()> {
    let now = workspace.snapshot().await?;
    let writes = workspace.writes();
    let own_keys = |step| write_at(writes, step).0.hashes_read().filter(|&hash| keys.contains(hash));
    let is_in_doubt =
        |&(step, since): &(usize, Lsn)| now.last_write(table.id) > since && own_keys(step).next().is_some();
    let steps = Vec::from_iter(verified_steps(writes, table.id).filter(is_in_doubt).map(|(step, _)| step));
    if steps.is_empty() || !workspace.overlay().keeps_stored(table.id) {
        return Ok(());
    }
    let since = steps.iter().map(|&step| write_at(writes, step).1.since).min().expect("there are steps");
    let hashes = Vec::from_iter(steps.iter().map(|&step| own_keys(step)));
    let hashes: Box<dyn Iterator<Item = KeyHash> + Send> = Box::new(hashes.into_iter().flatten());
    let named = workspace.resources().engine.log().keys_written_lately(table.id, hashes, since, now.lsn()).await?;
    let is_named = named.is_some();
    let mut conflicting = Conflicting::new(workspace.writes(), steps.clone(), now.lsn(), named);
    let is_searched = !is_named && conflicting.changes(workspace, usize::MAX).await?.is_some();
    // A search of the entries serves all the steps' keys, and is too dear to repeat for the next statement.
    let covered = if is_searched { &KeySelection::All } else { keys };
    for step in steps.into_iter().rev() {
        let write = write_at(workspace.writes(), step).0;
        let (picked, _buffer) = write.pick(conflicting.keys.as_ref().unwrap_or(covered), workspace.resources()).await?;
        if !picked.batches.is_empty() && conflicting.overtakes(workspace, step, &picked).await? {
            return Err(row_changed(table));
        }
        // Rows that only look the same are left in doubt, since the state machine may still remember their keys.
        let write = workspace.writes_mut().table_write_at(step);
        if (is_named || is_searched) && write.hashes_read().all(|hash| covered.contains(hash)) {
            write.basis.iter_mut().for_each(|basis| basis.since = now.lsn());
        }
    }
    Ok(())
}

/// Keys whose rows have been deleted. A row that has such a key now is another row.
#[derive(Default)]
pub struct Deleted(HashSet<KeyId>);

impl Deleted {
    pub fn contains(&self, key: &[u8]) -> bool {
        !self.0.is_empty() && self.0.contains(&KeyId::of(key))
    }
}

/// Those of a step's `conflicting` keys whose rows have been deleted since it read them. Returns `None` if that cannot be told.
pub async fn deleted_since(
    workspace: &mut Workspace,
    step: usize,
    conflicting: &TableWrite,
) -> Result<Option<Deleted>> {
    let (table, now) = (&conflicting.table, workspace.snapshot().await?);
    let mut deleted = Deleted::default();
    // No hidden key is ever given again.
    if table.schema.has_hidden_key() {
        return Ok(Some(deleted));
    }
    let (ReadBasis { snapshot, since, .. }, resources) = (write_at(workspace.writes(), step).1, workspace.resources());
    let hashes = HashSet::<_>::from_iter(conflicting.live_hashes());
    let wants = |hash: &KeyHash| hashes.contains(hash);
    let searching = changes::search(resources.engine.log(), table.id, snapshot, (*since, now.lsn()), wants);
    let (mut changes, extent) = searching.await?;
    if extent == SearchExtent::Unknown {
        return Ok(None);
    }
    changes.retain(|_, changes| changes.last_delete.is_some());
    if table.schema.version_column.is_none() || changes.is_empty() {
        return Ok(Some(Deleted(changes.into_keys().collect())));
    }
    for buffered in &conflicting.batches {
        let mut keys: Vec<Bytes> = conflicting.keys_in(buffered, &resources.host.cores).await?;
        keys.retain(|key| changes.contains_key(&KeyId::of(key)));
        let mut rows = RowsByKey::new(0, table, snapshot, &keys).with_versions();
        for key in keys.iter().map(|key| KeyId::of(key)) {
            // The snapshot of a later round has no durable pin.
            let Ok(row) = rows.next(workspace.overlay()).await else { return Ok(None) };
            deleted.0.extend(changes[&key].last_delete.filter(|delete| delete.version >= row.version).map(|_| key));
        }
    }
    Ok(Some(deleted))
}
