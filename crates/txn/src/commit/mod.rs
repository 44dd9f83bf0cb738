//! The optimistic commit.
//!
//! Nothing is locked while a transaction runs. Its commit carries read sets, which the log validates. If one fails, the
//! log answers with the *conflicting keys*: those that others may have written since they were read. Only those keys are
//! [read again](repair), so each round is shorter than the last. If that is not enough, the [next round](retry) runs
//! under a lock, during which the log makes the other writers of its keys wait.
//!
//! Read sets alone keep the commit correct. A lock that expires costs only another round, with a longer lock. So a lone
//! statement, which can always be run again, commits in the end.

mod copied_back;
mod growth;
mod migration;
mod reload;
mod repair;
mod retry;
mod stale_rows;
mod temporary;

use std::collections::BTreeMap;

use futures::future::BoxFuture;
use futures::{StreamExt, stream};
use silt_core::catalog::Catalog;
use silt_core::change::KeyHashes;
use silt_core::{Error, Lsn, Result};
use silt_host::Reservation;
use silt_log::{
    CommitDelay, CommitRequest, Ddl, Growth, Op, Outcome, ReadSet, ReadSetKind, SourcePosition, Stager, TableLock,
    too_busy,
};

use self::retry::RetryPolicy;
use crate::buffer;
use crate::resources::Resources;
use crate::table_write::{ColumnCoverage, ConflictRepair, KeySelection, TableWrite};
use crate::workspace::Workspace;
use crate::write_set::{WriteSet, WriteStep};

/// A write with more void keys than this is staged again without them.
const MAX_VOID_KEYS: usize = 1 << 20;

pub enum CommitEnding {
    /// Some rows of a lone statement may no longer have qualified when they were checked again.
    Committed {
        rows_dropped: u64,
    },
    StartOver,
}

pub struct OptimisticCommit {
    source: Option<SourcePosition>,
    pub error_if_resent: Option<Error>,
    /// Used only if the commit has no read set, and so can meet no conflict.
    commit_delay: CommitDelay,
    retry: RetryPolicy,
    /// It is kept while a lone statement starts over.
    lock: Option<TableLock>,
}

impl OptimisticCommit {
    pub fn new(workspace: &Workspace, source: Option<SourcePosition>, commit_delay: CommitDelay) -> Self {
        let retry = RetryPolicy::new(&workspace.resources().settings, workspace.is_lone());
        Self { source, error_if_resent: None, commit_delay, retry, lock: None }
    }

    /// Proposes the write set, and repairs it after each conflict, until it commits or cannot be repaired.
    pub fn attempt<'a>(&'a mut self, workspace: &'a mut Workspace) -> BoxFuture<'a, Result<CommitEnding>> {
        Box::pin(async move {
            let ending = self.rounds(workspace).await;
            if !matches!(ending, Ok(CommitEnding::StartOver))
                && let Some(lock) = self.lock.take()
            {
                workspace.resources().engine.log().unlock_tables(lock).await;
            }
            ending
        })
    }

    async fn rounds(&mut self, workspace: &mut Workspace) -> Result<CommitEnding> {
        let log = workspace.resources().engine.log().clone();
        if let Some(schema) = temporary::schema_used(workspace.writes()) {
            Box::pin(temporary::apply_commit_actions(workspace, &schema)).await?;
        }
        // Only the log can confirm a catalog that was assumed.
        if workspace.assumed().is_some() && (workspace.writes().is_empty() || workspace.writes().has_ddl()) {
            return Ok(CommitEnding::StartOver);
        }
        copied_back::protect(workspace);
        let mut reloaded = 0;
        if workspace.writes().has_ddl() {
            Box::pin(migration::protect(workspace)).await?;
            reloaded = Box::pin(reload::protect(workspace)).await?;
            workspace.note_temporaries(false);
        }
        let mut stager = None;
        let mut rows_dropped = 0;
        let mut has_moved = false;
        loop {
            if workspace.writes().is_empty() && self.source.is_none() {
                if !workspace.is_lone() && !workspace.writes().table_reads().is_empty() {
                    Box::pin(check_locks(workspace)).await?;
                }
                return Ok(CommitEnding::Committed { rows_dropped });
            }
            if !has_moved && !workspace.is_lone() && has_unchecked(workspace) {
                // The last statement's snapshot may be too old to read.
                Box::pin(workspace.refresh()).await?;
            }
            if workspace.writes_mut().table_writes_mut().any(|write| write.coverage == ColumnCoverage::LacksHints) {
                if workspace.is_lone() {
                    return Ok(CommitEnding::StartOver);
                }
                Box::pin(repair::add_hints(workspace)).await?;
            }
            if has_unchecked(workspace) {
                Box::pin(repair::check_converted(workspace)).await?;
            }
            let (covered_steps, mut read_sets) = read_sets(workspace);
            let first_stale = read_sets.len();
            let named_keys: usize = read_sets.iter().flat_map(|read| &read.keys).map(KeyHashes::len).sum();
            let keys_left = workspace.resources().settings.max_read_set_keys.saturating_sub(named_keys);
            read_sets.extend(stale_rows::read_sets(workspace.writes(), keys_left));
            let of_stale_rows = first_stale..read_sets.len();
            let growth = growth::measure(workspace, has_moved, &mut read_sets).await?;
            let outcome = match self.propose(workspace, &mut stager, read_sets.clone(), growth).await {
                // It joins the lock queue instead. That wait may be longer, and can be cancelled.
                Err(error) if workspace.is_lone() && !read_sets.is_empty() && error == too_busy() => None,
                outcome => Some(outcome?),
            };
            if matches!(outcome, Some(Outcome::Committed(_))) {
                workspace.note_commit();
            }
            let is_done = matches!(outcome, Some(Outcome::Committed(_) | Outcome::Resent));
            workspace.in_flight.set(is_done);
            if workspace.assumed().is_some() && !is_done {
                metrics::counter!("silt_txn_outdated_catalogs_total").increment(1);
                return Ok(CommitEnding::StartOver);
            }
            if is_done
                && workspace.writes().steps().iter().any(|step| matches!(step, WriteStep::Ddl(Ddl::Access(_), _)))
            {
                // Sessions follow their node's catalog, so it should have the new roles before the client hears of them.
                log.snapshot().await.ok();
            }
            let was_too_busy = outcome.is_none();
            let was_altered = matches!(outcome, Some(Outcome::SchemaChanged(_) | Outcome::CatalogChanged));
            let (mut checked, mut conflicts) = match outcome {
                Some(Outcome::Resent) if let Some(error) = self.error_if_resent.take() => return Err(error),
                Some(Outcome::Committed(_) | Outcome::Resent) => return Ok(CommitEnding::Committed { rows_dropped }),
                Some(Outcome::Conflict { checked, conflicts }) => (checked, conflicts),
                // With no read set it has nothing to lock, and it has lost to DDL that is done.
                Some(Outcome::CatalogChanged) if workspace.is_lone() && read_sets.is_empty() => {
                    return Ok(CommitEnding::StartOver);
                }
                Some(Outcome::SchemaChanged(_) | Outcome::CatalogChanged) | None => {
                    workspace.forget_view();
                    stager = None;
                    workspace.writes_mut().table_writes_mut().for_each(|write| write.staged = None);
                    (Lsn::ZERO, Vec::new())
                }
            };
            if let Some((scope, duration)) = self.retry.lose(was_too_busy)?
                && !read_sets.is_empty()
            {
                if was_altered && workspace.is_lone() {
                    follow_names(&mut read_sets, workspace.writes(), &log.snapshot().await?.catalog);
                }
                let lock = self.lock.insert(Box::pin(log.lock(read_sets.clone(), scope, duration)).await?);
                checked = lock.checked;
                conflicts = std::mem::take(&mut lock.conflicts);
            }
            self.retry.begin_round();
            let searched = workspace.writes().table_reads().len();
            // A reload has read nothing that an `ALTER` could make untrue.
            if (was_altered && searched > reloaded) || conflicts.iter().any(|conflict| conflict.read_set < searched) {
                if workspace.is_lone() {
                    return Ok(CommitEnding::StartOver);
                }
                return Err(table_changed());
            }
            for conflict in conflicts.iter().filter(|conflict| of_stale_rows.contains(&conflict.read_set)) {
                if Box::pin(stale_rows::is_overtaken(workspace, conflict, checked)).await? {
                    let message =
                        "another transaction altered a table, and one of this one's keys was written meanwhile";
                    return match workspace.is_lone() {
                        true => Ok(CommitEnding::StartOver),
                        false => Err(Error::retry(format!("{message}; nothing was written"))),
                    };
                }
            }
            for conflict in conflicts.iter_mut().filter(|conflict| conflict.conflicting_keys.is_none() && !was_altered)
            {
                let steps = Vec::from_iter(covered_steps.iter().filter(|it| it.1 == conflict.read_set).map(|it| it.0));
                if !steps.is_empty() {
                    let read_set = &read_sets[conflict.read_set];
                    Box::pin(repair::name_keys(workspace, conflict, read_set, &steps, checked)).await?;
                }
            }
            match workspace.move_to(log.snapshot().await?).await {
                // Someone's DDL has left its changes unusable.
                Err(error) if error.is_retry() && workspace.is_lone() => return Ok(CommitEnding::StartOver),
                moved => moved?,
            };
            has_moved = true;
            let conflicts = BTreeMap::from_iter(conflicts.iter().map(|it| (it.read_set, repair::Conflicting::of(it))));
            // The last step comes first, because a repair puts a new step after the one that it repairs.
            for &(step, read_set) in covered_steps.iter().rev() {
                let conflict = conflicts.get(&read_set);
                match Box::pin(repair::repair(workspace, step, conflict, checked)).await? {
                    Some(dropped) => rows_dropped += dropped,
                    None => return Ok(CommitEnding::StartOver),
                }
            }
            workspace.writes_mut().remove_void_steps();
        }
    }

    async fn propose(
        &mut self,
        workspace: &mut Workspace,
        stager: &mut Option<Stager>,
        read_sets: Vec<ReadSet>,
        growth: Growth,
    ) -> Result<Outcome> {
        let memory = workspace.resources().budgets.working_memory();
        let ops = ops(workspace, &self.source, stager, self.lock.as_ref(), growth, &memory).await?;
        // The leader releases the lock when the commit arrives. Until then this variable keeps renewing it.
        let lock = self.lock.take();
        let commit_delay = if read_sets.is_empty() { self.commit_delay } else { CommitDelay::Off };
        let request = CommitRequest {
            ops,
            source: self.source.clone(),
            read_sets,
            lock: lock.as_ref().map(|lock| lock.id),
            commit_delay,
            growth,
        };
        workspace.in_flight.set(true);
        workspace.resources().engine.log().commit(request).await
    }
}

/// A transaction that has locked tables and written nothing needs no entry in the log. A snapshot tells whether the locks held.
async fn check_locks(workspace: &mut Workspace) -> Result<()> {
    let now = workspace.resources().engine.log().snapshot().await?;
    if workspace.writes().table_reads().iter().any(|read| now.last_write(read.table) > read.since) {
        return Err(table_changed());
    }
    // This checks the premises, by which each name still means its table.
    workspace.move_to(now).await.map(drop)
}

fn has_unchecked(workspace: &mut Workspace) -> bool {
    workspace.writes_mut().table_writes_mut().any(|write| write.is_unchecked)
}

fn table_changed() -> Error {
    Error::retry(
        "another transaction changed a table that this one had locked, searched, emptied or replaced; nothing was written",
    )
}

/// Has the lock cover the tables that have taken the names of dropped ones, since the statement will start over on those.
fn follow_names(read_sets: &mut [ReadSet], writes: &WriteSet, catalog: &Catalog) {
    for step in writes.steps() {
        if let WriteStep::Write(TableWrite { table, .. }) = step
            && !catalog.tables.contains_key(&table.id)
            && let Some(namesake) = catalog.table_named(&table.name)
        {
            read_sets.iter_mut().filter(|read| read.table == table.id).for_each(|read| read.table = namesake.id);
        }
    }
}

/// Stages the large writes that are not staged yet, and loads the others.
///
/// A write is staged here so that it is never in memory whole, and need not be sent again after a conflict. Whether the
/// rest fits in one proposal is for the log's client to decide, and it stages more if not.
async fn ops(
    workspace: &mut Workspace,
    source: &Option<SourcePosition>,
    stager: &mut Option<Stager>,
    lock: Option<&TableLock>,
    growth: Growth,
    memory: &Reservation,
) -> Result<Vec<Op>> {
    let resources = workspace.resources().clone();
    let mut ops = Vec::from_iter(workspace.assumed().map(Op::AssumeCatalog).into_iter().chain(workspace.act_as()));
    let writes = workspace.writes_mut();
    let total_bytes = growth.bytes + writes.table_writes_mut().map(|write| write.size_bytes()).sum::<u64>();
    let unspillable_bytes =
        growth.unspillable_bytes + writes.table_writes_mut().map(|write| write.unspillable_bytes()).sum::<u64>();
    let Resources { engine, host, settings, .. } = &*resources;
    let expect = |writes: &WriteSet, ddl_steps| {
        let premises = Vec::from_iter(writes.premises_after(ddl_steps).cloned());
        (!premises.is_empty()).then_some(Op::Expect(premises))
    };
    let mut ddl_steps = 0;
    ops.extend(expect(writes, ddl_steps));
    ops.extend(writes.loads().iter().map(|open| Op::Load(open.load.id)));
    for step in 0..writes.len() {
        let write = match &mut writes.steps_mut()[step] {
            WriteStep::Write(write) => write,
            WriteStep::Ddl(ddl, _) => {
                ops.push(ddl.clone().into());
                ddl_steps += 1;
                ops.extend(expect(writes, ddl_steps));
                continue;
            }
        };
        ops.extend(write.rekeys.then_some(Op::Rekey(write.table.id)));
        if write.size_bytes() <= settings.min_staged_bytes {
            buffer::reserve(memory, write.size_bytes())?;
            for buffered in &write.batches {
                let batch = write.load(buffered, &KeySelection::All, &host.cores).await?;
                ops.extend((!batch.is_empty()).then_some(Op::Write(batch)));
            }
            continue;
        }
        let id = match write.staged {
            Some(id) if write.void_since_staged.len() <= MAX_VOID_KEYS => id,
            _ => {
                let stager = stager.get_or_insert_with(|| engine.log().stager(total_bytes, source.clone()));
                stager.lock = lock.map(|lock| lock.id);
                stager.unspillable_bytes = Some(unspillable_bytes);
                let batches = stream::iter(0..write.batches.len())
                    .then(|index| write.load(&write.batches[index], &KeySelection::All, &host.cores))
                    .boxed();
                let id = Box::pin(stager.stage(batches)).await?;
                write.void_since_staged.clear();
                *write.staged.insert(id)
            }
        };
        ops.push(Op::Staged { id, void: write.void_since_staged.clone() });
    }
    // An assumed catalog is refused after any DDL.
    if workspace.assumed().is_none() {
        let names = Vec::from_iter(workspace.writes().names.premises());
        ops.extend((!names.is_empty()).then_some(Op::Expect(names)));
    }
    ops.extend(workspace.used_counters());
    Ok(ops)
}

/// Returns each step that depends on a read, with the index of its read set, and then the read sets. Those of whole
/// tables come first.
///
/// The statements of a transaction share one for each table and kind, as of the earliest of them, so that their number does
/// not follow that of the statements. A key that this wrongly reports as conflicting is only read again.
fn read_sets(workspace: &Workspace) -> (Vec<(usize, usize)>, Vec<ReadSet>) {
    let mut read_sets = workspace.writes().table_reads().to_vec();
    let mut covered_steps = Vec::new();
    let mut groups = Vec::<Vec<_>>::new();
    let mut group_of_table = BTreeMap::new();
    for (index, step) in workspace.writes().steps().iter().enumerate() {
        // Nobody else can write to a table that does not exist yet.
        if let WriteStep::Write(write @ TableWrite { basis: Some(basis), .. }) = step
            && !Ddl::is_alias(write.table.id)
        {
            let group = match basis.repair {
                ConflictRepair::Redo | ConflictRepair::StartOver => groups.len(),
                _ => {
                    let is_of_hints = basis.repair.read_set_kind() == ReadSetKind::HintsFresh;
                    *group_of_table.entry((write.table.id, is_of_hints)).or_insert(groups.len())
                }
            };
            groups.resize_with(groups.len().max(group + 1), Vec::new);
            groups[group].push((write, basis));
            covered_steps.push((index, read_sets.len() + group));
        }
    }
    let mut keys_left = workspace.resources().settings.max_read_set_keys;
    for group in groups {
        let (first, basis) = group[0];
        let since = group.iter().map(|(_, basis)| basis.since).min().expect("no group is empty");
        let count: usize = group.iter().map(|(write, _)| write.len()).sum();
        // A read set that lists no keys covers its whole table.
        let mut keys = None;
        if count <= keys_left {
            keys_left -= count;
            keys = Some(group.iter().flat_map(|(write, _)| write.live_hashes()).collect());
        }
        read_sets.push(ReadSet { table: first.table.id, since, keys, kind: basis.repair.read_set_kind() });
    }
    (covered_steps, read_sets)
}
