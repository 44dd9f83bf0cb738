//! The optimistic commit.
//!
//! Nothing is locked while a transaction runs. Its commit carries read sets, which the log validates. If one fails, the
//! log answers with the *conflicting keys*: those that others may have written since they were read. Only those keys are
//! [read again](repair), so each round is shorter than the last. If that is not enough, the [next round](retry) runs
//! under a lock, during which the log makes the other writers of its keys wait.
//!
//! Read sets alone keep the commit correct. A lock that expires costs only another round, with a longer lock. So a lone
//! statement, which can always be run again, commits in the end.
//!
//! Whatever cannot be repaired is [`Setback::Overtaken`]. A lone statement then starts over, and any other transaction fails.

mod copied_back;
mod growth;
mod migration;
mod read_sets;
mod reload;
mod repair;
mod retry;
mod stale_rows;
mod temporary;

use futures::future::BoxFuture;
use futures::{StreamExt, stream};
use silt_core::{Error, Lsn, Result};
use silt_host::Reservation;
use silt_log::{
    CommitDelay, CommitRequest, Ddl, Growth, Op, Outcome, ReadSet, SourcePosition, Stager, TableLock, too_busy,
};

use self::read_sets::ReadSets;
use self::retry::RetryPolicy;
use crate::buffer;
use crate::resources::Resources;
use crate::table_write::{ColumnCoverage, KeySelection, TableWrite};
use crate::workspace::{Workspace, needs_snapshot};
use crate::write_set::{WriteSet, WriteStep};

pub enum CommitEnding {
    /// The count of a lone statement can change when some of its rows are checked again.
    Committed {
        rows_gained: i64,
    },
    StartOver,
}

/// Why the rounds end without a commit.
enum Setback {
    /// Another transaction has changed something that this one relied on. Nothing was written.
    Overtaken(Error),
    Failed(Error),
}

impl From<Error> for Setback {
    fn from(error: Error) -> Self {
        Self::Failed(error)
    }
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
            let ending = match self.rounds(workspace).await {
                Ok(rows_gained) => Ok(CommitEnding::Committed { rows_gained }),
                Err(Setback::Overtaken(_)) if workspace.is_lone() => return Ok(CommitEnding::StartOver),
                Err(Setback::Overtaken(error) | Setback::Failed(error)) => Err(error),
            };
            if let Some(lock) = self.lock.take() {
                workspace.resources().engine.log().unlock_tables(lock).await;
            }
            ending
        })
    }

    /// Returns by how much the repairs have changed the number of rows.
    async fn rounds(&mut self, workspace: &mut Workspace) -> Result<i64, Setback> {
        let log = workspace.resources().engine.log().clone();
        let reloaded = protect(workspace).await?;
        let mut stager = None;
        let mut rows_gained = 0;
        let mut has_moved = false;
        loop {
            if workspace.writes().is_empty() && self.source.is_none() {
                if !workspace.is_lone() && !workspace.writes().table_reads().is_empty() {
                    Box::pin(check_locks(workspace)).await?;
                }
                return Ok(rows_gained);
            }
            complete_converted(workspace, has_moved).await?;
            let mut reads = ReadSets::of(workspace);
            let growth = growth::measure(workspace, has_moved, &mut reads.all).await?;
            let outcome = match self.propose(workspace, &mut stager, reads.all.clone(), growth).await {
                // If it has a read set, it joins the lock queue instead. That wait may be longer, and can be cancelled.
                Err(error) if error == too_busy() && waits_on(workspace, &reads) => None,
                outcome => Some(outcome?),
            };
            let is_done = matches!(outcome, Some(Outcome::Committed(_) | Outcome::Resent));
            workspace.in_flight.set(is_done);
            if is_done {
                return Ok(self.finish(workspace, outcome == Some(Outcome::Resent)).await.map(|()| rows_gained)?);
            }
            if workspace.assumed().is_some() {
                metrics::counter!("silt_txn_outdated_catalogs_total").increment(1);
                return Err(Setback::Overtaken(needs_snapshot()));
            }
            let was_too_busy = outcome.is_none();
            let was_altered = matches!(outcome, Some(Outcome::SchemaChanged(_) | Outcome::CatalogChanged));
            let (mut checked, mut conflicts) = match outcome {
                Some(Outcome::Conflict { checked, conflicts }) => (checked, conflicts),
                // With no read set it has nothing to lock, and it has lost to DDL that is done.
                Some(Outcome::CatalogChanged) if workspace.is_lone() && reads.all.is_empty() => {
                    return Err(Setback::Overtaken(table_changed()));
                }
                _ => {
                    workspace.forget_view();
                    stager = None;
                    workspace.writes_mut().table_writes_mut().for_each(|write| write.set_staged(None));
                    (Lsn::ZERO, Vec::new())
                }
            };
            if let Some((scope, duration)) = self.retry.lose(was_too_busy)?
                && !reads.all.is_empty()
            {
                if was_altered && workspace.is_lone() {
                    reads.follow_names(workspace.writes(), &log.snapshot().await?.catalog);
                }
                let lock = self.lock.insert(Box::pin(log.lock(reads.all.clone(), scope, duration)).await?);
                checked = lock.checked;
                conflicts = std::mem::take(&mut lock.conflicts);
            }
            self.retry.begin_round();
            let searched = workspace.writes().table_reads().len();
            // A reload has read nothing that an `ALTER` could make untrue.
            if (was_altered && searched > reloaded) || conflicts.iter().any(|conflict| conflict.read_set < searched) {
                return Err(Setback::Overtaken(table_changed()));
            }
            rows_gained += Box::pin(repair::catch_up(workspace, &reads, conflicts, checked, was_altered)).await?;
            has_moved = true;
        }
    }

    async fn finish(&mut self, workspace: &mut Workspace, was_resent: bool) -> Result<()> {
        if !was_resent {
            workspace.note_commit();
        }
        if workspace.writes().steps().iter().any(|step| matches!(step, WriteStep::Ddl(Ddl::Access(_), _))) {
            // Sessions follow their node's catalog, so it should have the new roles before the client hears of them.
            workspace.resources().engine.log().snapshot().await.ok();
        }
        self.error_if_resent.take().filter(|_| was_resent).map_or(Ok(()), Err)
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

/// Adds what the steps need only as a whole. Returns how many read sets are those of a [`reload`].
async fn protect(workspace: &mut Workspace) -> Result<usize, Setback> {
    if let Some(schema) = temporary::schema_used(workspace.writes()) {
        Box::pin(temporary::apply_commit_actions(workspace, &schema)).await?;
    }
    // Only the log can confirm a catalog that was assumed.
    if workspace.assumed().is_some() && (workspace.writes().is_empty() || workspace.writes().has_ddl()) {
        return Err(Setback::Overtaken(needs_snapshot()));
    }
    copied_back::protect(workspace);
    if !workspace.writes().has_ddl() {
        return Ok(0);
    }
    Box::pin(migration::protect(workspace)).await?;
    let reloaded = Box::pin(reload::protect(workspace)).await?;
    workspace.note_temporaries(false);
    Ok(reloaded)
}

/// Gives the writes that another's `ALTER` has converted their hints, and holds them to their tables' new checks.
async fn complete_converted(workspace: &mut Workspace, has_moved: bool) -> Result<(), Setback> {
    if !has_moved && !workspace.is_lone() && has_unchecked(workspace) {
        // The last statement's snapshot may be too old to read.
        Box::pin(workspace.refresh()).await?;
    }
    if workspace.writes_mut().table_writes_mut().any(|write| write.coverage == ColumnCoverage::LacksHints) {
        if workspace.is_lone() {
            return Err(Setback::Overtaken(table_changed()));
        }
        Box::pin(repair::add_hints(workspace)).await?;
    }
    if has_unchecked(workspace) {
        Box::pin(repair::check_converted(workspace)).await?;
    }
    Ok(())
}

/// Whether it is a lone statement that is promised never to fail because of other writers. A plain `INSERT` or `COPY` is not.
fn waits_on(workspace: &mut Workspace, reads: &ReadSets) -> bool {
    let is_on_conflict = |write: &mut TableWrite| write.coverage == ColumnCoverage::NamedColumns;
    workspace.is_lone() && (!reads.all.is_empty() || workspace.writes_mut().table_writes_mut().any(is_on_conflict))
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
        if write.staged_op().is_none() {
            let stager = stager.get_or_insert_with(|| engine.log().stager(total_bytes, source.clone()));
            stager.lock = lock.map(|lock| lock.id);
            stager.unspillable_bytes = Some(unspillable_bytes);
            let batches = stream::iter(0..write.batches.len())
                .then(|index| write.load(&write.batches[index], &KeySelection::All, &host.cores))
                .boxed();
            let id = Box::pin(stager.stage(batches)).await?;
            write.set_staged(Some(id));
        }
        ops.extend(write.staged_op());
    }
    // An assumed catalog is refused after any DDL.
    if workspace.assumed().is_none() {
        let names = Vec::from_iter(workspace.writes().names.premises());
        ops.extend((!names.is_empty()).then_some(Op::Expect(names)));
    }
    ops.extend(workspace.used_counters());
    Ok(ops)
}
