//! Proposal intake: the leader decides when each proposal enters the log.
//!
//! A write passes four checks, in this order:
//!
//! 1. [`flow_control`](super::flow_control) throttles it while a delta node is falling behind.
//! 2. [`admission`](super::admission) slows or refuses it while the delta or the log is near its budget.
//! 3. [`pacing`](super::pacing) makes it wait while the replicas of one of its tablets have much to apply.
//! 4. [`lock_queue`](super::lock_queue) makes it wait while one of its keys or tables is locked.
//!
//! The command that begins a checkpoint waits for the open stagings to end, and keeps new ones out meanwhile. Other
//! maintenance never waits. Nor does a commit that is in doubt, because an earlier copy of it may have committed. No
//! wait is longer than the admission delay: after that, the sender is told to try again.
//!
//! A commit or a command that is past its deadline never enters the log, since its sender may have reported it as in doubt.
//!
//! A resend is acknowledged without an entry, and none of its rows are staged. So it needs no room, and takes none.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use silt_core::catalog::{Catalog, Tablet};
use silt_core::{Error, ErrorKind, Lsn, Result, TableId};
use silt_host::{ByteBudget, Reservation};
use tokio::time::{Instant, sleep, timeout};

use super::LeaderContext;
use super::admission::{
    Admission, BudgetUse, HEAVY_TABLE_FRACTION, Pressure, SLOW_HEAVY_FROM, WriteCost, WriteQueue, check_file_list,
};
use super::file_list::FileListSize;
use super::flow_control::WriteWeight;
use super::lock_queue::{LockQueue, LockTicket, TableKeys};
use super::pacing::PacedBatch;
use crate::messages::{AdmissionOptions, GrantedLock, LockTables, Propose, Proposed};
use crate::proposal::{Command, Commit, Proposal, Reply, StagingPiece};
use crate::state_machine::Tenure;
use crate::{CommitDelay, Ddl, LoadCommand, LockId, LockScope, Maintenance, NamingDdl, Op, Outcome};

const RECHECK: Duration = Duration::from_millis(10);
/// How long the leader remembers that a checkpoint or a write was waiting. It is long enough for the sender to try
/// again.
const LINGER: Duration = Duration::from_secs(1);

pub(super) struct Intake {
    lock_queue: LockQueue,
    locks: Mutex<BTreeMap<u64, (LockTicket, Instant)>>,
    /// No new transaction may begin staging before this.
    checkpoint_wanted_until: Mutex<Instant>,
    /// The cost of the largest write that is waiting for room, and when it last asked.
    wanted: Mutex<(WriteCost, Instant)>,
    slowed: Mutex<WriteQueue>,
    /// The cost of the last staged transaction to be admitted. Rows that have yet to arrive are taken to be like its rows.
    last_staging: Mutex<WriteCost>,
    held_bytes: ByteBudget,
    /// The cost of writes that have been admitted but not yet applied.
    admitted_bytes: ByteBudget,
    /// Transactions whose first piece has been let in but not yet applied.
    opening: ByteBudget,
    file_list: FileListSize,
}

impl Intake {
    pub fn new() -> Self {
        Self {
            lock_queue: LockQueue::default(),
            locks: Mutex::default(),
            checkpoint_wanted_until: Mutex::new(Instant::now()),
            wanted: Mutex::new((WriteCost::default(), Instant::now())),
            slowed: Mutex::new(WriteQueue::new()),
            last_staging: Mutex::default(),
            held_bytes: ByteBudget::default(),
            admitted_bytes: ByteBudget::default(),
            opening: ByteBudget::default(),
            file_list: FileListSize::default(),
        }
    }

    /// Its keys stay locked until the returned ticket is dropped.
    pub fn release(&self, lock: LockId) -> Option<LockTicket> {
        self.locks.lock().remove(&lock.0).map(|(ticket, _)| ticket)
    }

    pub fn renew(&self, lock: LockId, lease: Duration) {
        self.locks.lock().entry(lock.0).and_modify(|(_, until)| *until = Instant::now() + lease);
    }

    pub fn wanted(&self) -> WriteCost {
        let (cost, at) = *self.wanted.lock();
        if at.elapsed() < 5 * LINGER { cost } else { WriteCost::default() }
    }
}

impl LeaderContext {
    pub(super) async fn propose(&self, Propose { proposal, options, in_doubt, deadline }: Propose) -> Result<Proposed> {
        let command = proposal.header()?.command;
        let _held = self.leadership.intake.held_bytes.reserve(proposal.size_bytes());
        // This is checked before a table lock is given up, and again after all waits.
        if !matches!(command, Command::Stage(_))
            && let Some(late) = self.late(deadline)
        {
            return Ok(late);
        }
        match command {
            Command::Maintain(Maintenance::BeginCheckpoint) => self.begin_checkpoint(proposal, deadline).await,
            Command::Maintain(command) => {
                if let Maintenance::Load(LoadCommand::Announce { load, files }) = &command
                    && !in_doubt
                {
                    let catalog = self.node.applier.applied().state().catalog().clone();
                    let used = self.leadership.intake.file_list.bytes_with(&catalog, *load, files);
                    check_file_list(BudgetUse { used, limit: self.node.settings.file_list_bytes })?;
                }
                self.note(&command);
                self.append_in_time(proposal, CommitDelay::Off, deadline).await
            }
            _ if self.leadership.intake.held_bytes.used_bytes()
                > self.node.settings.intake_bytes.max(proposal.size_bytes()) =>
            {
                Ok(Proposed::Later)
            }
            Command::Commit(commits) => self.commit(proposal, &commits, options, in_doubt, deadline).await,
            Command::Stage(piece) => self.stage(proposal, &piece, options).await,
        }
    }

    fn late(&self, deadline: Option<Tenure>) -> Option<Proposed> {
        let now = self.leadership.tenure();
        let is_in_time = deadline.is_some_and(|by| now.term == by.term && now.elapsed_ms < by.elapsed_ms);
        (!is_in_time).then_some(Proposed::Late(now))
    }

    async fn append_in_time(
        &self,
        proposal: Proposal,
        delay: CommitDelay,
        deadline: Option<Tenure>,
    ) -> Result<Proposed> {
        // It is added before the check, so that whoever asks after its deadline finds it.
        let undecided = deadline.map(|deadline| self.leadership.undecided.add(deadline));
        if let Some(late) = self.late(deadline) {
            return Ok(late);
        }
        self.append_with(proposal, delay, undecided).await.map(Proposed::Decided)
    }

    async fn commit(
        &self,
        proposal: Proposal,
        commits: &[Commit],
        options: AdmissionOptions,
        in_doubt: bool,
        deadline: Option<Tenure>,
    ) -> Result<Proposed> {
        // The transaction's table lock is released when this commit ends, whatever its outcome.
        let lock = options.lock.and_then(|lock| self.leadership.intake.release(lock));
        let mut tables: Vec<_> =
            commits.iter().flat_map(Commit::batch_headers).map(|batch_header| batch_header.table).collect();
        // A commit of stagings reserved its room when they began, and a commit with no rows needs none in the delta.
        let (all_resent, has_room) = {
            let applied = self.node.applier.applied();
            let state = applied.state();
            let staged = commits.iter().flat_map(Commit::stagings).filter_map(|id| state.stagings().get(&id));
            let written = tables.len();
            tables.extend(staged.map(|staging| staging.table));
            let resent = |commit: &Commit| {
                commit.source.as_ref().is_some_and(|source| state.is_resend(source))
                    && commit.check_claims(state.catalog()).is_ok()
            };
            (commits.iter().all(resent), written == 0 || tables.len() > written)
        };
        if all_resent && !in_doubt {
            return Ok(Proposed::Decided(Reply::Commit(vec![Ok(Outcome::Resent); commits.len()])));
        }
        if tables.is_empty() && !in_doubt {
            let only_drops = commits.iter().all(only_drops);
            let has_room = || self.pressure().has_room_without_rows(only_drops);
            if options.grouped && !has_room() {
                return Ok(Proposed::Blocked(Vec::new()));
            } else if !self.wait_until(has_room).await {
                metrics::counter!("silt_log_writes_refused_total").increment(1);
                return Err(Error::over_budget("the log is at its budget; nothing was written, so wait and resend"));
            }
        }
        let cost = WriteCost::of_commits(commits);
        let WriteCost { size_bytes, delta_bytes: cost_bytes, .. } = cost;
        let _admitted = if in_doubt || has_room {
            self.leadership.intake.admitted_bytes.reserve(cost_bytes)
        } else if options.grouped || lock.is_some() {
            // Neither a group nor the holder of a lock may be kept waiting, because other writers wait behind it.
            let pressure = self.pressure();
            match pressure.admit(&tables, cost) {
                Admission::Pass if !options.grouped || self.passes_throttle(&pressure, &tables, size_bytes) => {}
                _ if options.grouped => {
                    let heavy = tables.iter().any(|table| pressure.heavy_tables.contains(table));
                    tables.retain(|table| !heavy || pressure.heavy_tables.contains(table));
                    return Ok(Proposed::Blocked(tables));
                }
                Admission::Pass | Admission::Slow(_) => {}
                Admission::Refuse(error) => return Err(error),
            }
            self.leadership.intake.admitted_bytes.reserve(cost_bytes)
        } else if self.wait_for_throttle(|| self.passes_throttle(&self.pressure(), &tables, size_bytes)).await {
            self.find_room(&tables, cost).await?
        } else {
            return Ok(Proposed::Later);
        };

        let (pacing, batches) = (&self.leadership.pacing, self.paced_batches(commits));
        if in_doubt || lock.is_some() {
            pacing.charge(&batches);
        } else if let Err(held) = pacing.try_pass(&batches) {
            if options.grouped {
                return Ok(Proposed::Blocked(held.table.map_or(tables, |table| vec![table])));
            } else if timeout(self.max_delay(), pacing.wait(&batches, held)).await.is_err() {
                return Ok(Proposed::Later);
            }
        }

        let keys = commits.iter().flat_map(|commit| self.keys_written(commit));
        let ticket = self.leadership.intake.lock_queue.write(keys.collect());
        if lock.is_none() && !in_doubt && ticket.is_blocked() {
            if options.grouped {
                let locked = commits.iter().map(|commit| ticket.is_blocked_at(&self.keys_written(commit)));
                return Ok(Proposed::Locked(locked.collect()));
            } else if !self.wait_for(&ticket).await {
                return Ok(Proposed::Later);
            }
        }
        self.append_in_time(proposal, options.commit_delay, deadline).await
    }

    fn paced_batches<'a>(&self, commits: &'a [Commit]) -> Vec<PacedBatch<'a>> {
        let carried = commits.iter().flat_map(Commit::batch_headers).map(|batch| PacedBatch {
            table: batch.table,
            hashes: Some(&batch.hashes),
            size_bytes: batch.size_bytes(),
            feed_bytes: batch.cost_bytes(),
        });
        let staged = commits.iter().flat_map(Commit::stagings).filter_map(|id| {
            let applied = self.node.applier.applied();
            let staging = applied.state().stagings().get(&id)?;
            let size_bytes = u64::from(staging.pieces) * self.node.settings.proposal_bytes as u64;
            Some(PacedBatch { table: staging.table, hashes: None, size_bytes, feed_bytes: 0 })
        });
        carried.chain(staged).collect()
    }

    /// What a commit must wait for, if it is locked.
    fn keys_written(&self, commit: &Commit) -> Vec<TableKeys> {
        let keys = commit.ops.iter().filter_map(|op| match op {
            Op::Write(batch) => Some((batch.table, Some(batch.hashes.clone()))),
            Op::Staged { id, .. } => Some((self.node.applier.applied().state().stagings().get(id)?.table, None)),
            // DDL waits too. Otherwise a stream of DDL could make every attempt of a lock's holder fail.
            Op::Ddl(ddl) => Some((self.node.applier.applied().state().catalog().table_named(ddl.target()?)?.id, None)),
            _ => None,
        });
        keys.collect()
    }

    /// Waits for the decision of every commit that may have been reported as in doubt by now.
    pub(super) async fn wait_for_overdue_commits(&self) -> Result<()> {
        let now = self.leadership.tenure();
        let are_decided = self.wait_until(|| !self.leadership.undecided.has_overdue(now)).await;
        if are_decided { Ok(()) } else { Err(Error::retry("the log has yet to decide an earlier commit")) }
    }

    async fn stage(&self, proposal: Proposal, piece: &StagingPiece, options: AdmissionOptions) -> Result<Proposed> {
        let (is_open, is_resend) = {
            let applied = self.node.applier.applied();
            let state = applied.state();
            (state.stagings().contains_key(&piece.staging), options.source.is_some_and(|it| state.is_resend(&it)))
        };
        if is_resend {
            return Ok(Proposed::Resent);
        } else if is_open || piece.number > 0 || piece.staging != piece.first {
            return self.append(proposal).await.map(Proposed::Decided);
        }
        let tables: Vec<_> = piece.batches.iter().map(|batch| batch.table).collect();
        let checkpoint_wanted =
            || options.lock.is_none() && Instant::now() < *self.leadership.intake.checkpoint_wanted_until.lock();
        // This is checked before reserving room, so that none is tied up during the wait, and again afterwards.
        if !self.wait_until(|| !checkpoint_wanted()).await {
            return Ok(Proposed::Later);
        }
        let total_bytes = piece.total_bytes;
        // A transaction that needs staging is heavy, whatever its table.
        let has_credit = || self.leadership.flow.lock().try_spend(total_bytes, WriteWeight::Heavy, &self.node.settings);
        if options.lock.is_none() && !self.wait_for_throttle(has_credit).await {
            return Ok(Proposed::Later);
        }
        let mut cost = WriteCost::extrapolated(WriteCost::of(&piece.batches), total_bytes);
        cost.unspillable_bytes = options.unspillable_bytes.unwrap_or(cost.unspillable_bytes);
        let _admitted = self.find_room(&tables, cost).await?;
        *self.leadership.intake.last_staging.lock() = cost;
        let _opening = self.leadership.intake.opening.reserve(1);
        if checkpoint_wanted() { Ok(Proposed::Later) } else { self.append(proposal).await.map(Proposed::Decided) }
    }

    async fn begin_checkpoint(&self, proposal: Proposal, deadline: Option<Tenure>) -> Result<Proposed> {
        let none_open = || {
            *self.leadership.intake.checkpoint_wanted_until.lock() = Instant::now() + LINGER;
            self.leadership.intake.opening.used_bytes() == 0
                && self.node.applier.applied().state().stagings().is_empty()
        };
        if !self.wait_until(none_open).await {
            return Ok(Proposed::Later);
        }
        let reply = self.append_in_time(proposal, CommitDelay::Off, deadline).await;
        *self.leadership.intake.checkpoint_wanted_until.lock() = Instant::now();
        reply
    }

    fn max_delay(&self) -> Duration {
        self.node.settings.max_admission_delay
    }

    async fn wait_until(&self, mut condition: impl FnMut() -> bool) -> bool {
        let began = Instant::now();
        while !condition() {
            if began.elapsed() >= self.max_delay() {
                return false;
            }
            sleep(RECHECK).await;
        }
        true
    }

    /// A write that passes spends its size from the throttle's credit.
    fn passes_throttle(&self, pressure: &Pressure, tables: &[TableId], size_bytes: u64) -> bool {
        let is_heavy = tables.iter().any(|table| pressure.heavy_tables.contains(table));
        let weight = if is_heavy { WriteWeight::Heavy } else { WriteWeight::Light };
        self.leadership.flow.lock().try_spend(size_bytes, weight, &self.node.settings)
    }

    async fn wait_for_throttle(&self, mut passes: impl FnMut() -> bool) -> bool {
        if passes() {
            return true;
        }
        metrics::counter!("silt_log_writes_throttled_total").increment(1);
        self.wait_until(passes).await
    }

    /// Waits for the ticket to be granted. No timer ends expired locks: the waiters do that here.
    async fn wait_for(&self, ticket: &LockTicket) -> bool {
        let began = Instant::now();
        while timeout(RECHECK, ticket.granted()).await.is_err() {
            self.end_expired_locks();
            if began.elapsed() >= self.max_delay() {
                return false;
            }
        }
        true
    }

    fn end_expired_locks(&self) {
        self.leadership.intake.locks.lock().retain(|_, (_, until)| Instant::now() < *until);
    }

    async fn find_room(&self, tables: &[TableId], cost: WriteCost) -> Result<Reservation> {
        let (began, cost_bytes) = (Instant::now(), cost.delta_bytes);
        loop {
            let left = self.max_delay().saturating_sub(began.elapsed());
            let delay = match self.pressure().admit(tables, cost) {
                Admission::Pass => return Ok(self.leadership.intake.admitted_bytes.reserve(cost_bytes)),
                Admission::Slow(slowdown) => self.leadership.intake.slowed.lock().join(slowdown, left),
                Admission::Refuse(error) if error.kind != ErrorKind::OverBudget => return Err(error),
                Admission::Refuse(error) => {
                    {
                        let mut wanted = self.leadership.intake.wanted.lock();
                        if cost_bytes >= wanted.0.delta_bytes || wanted.1.elapsed() > LINGER {
                            *wanted = (cost, Instant::now());
                        }
                    }
                    if left.is_zero() {
                        metrics::counter!("silt_log_writes_refused_total").increment(1);
                        return Err(error);
                    }
                    sleep(left.min(5 * RECHECK)).await;
                    continue;
                }
            };
            metrics::counter!("silt_log_writes_slowed_total").increment(1);
            let admitted = self.leadership.intake.admitted_bytes.reserve(cost_bytes);
            sleep(delay).await;
            return Ok(admitted);
        }
    }

    pub(super) fn pressure(&self) -> Pressure {
        let settings = &self.node.settings;
        let applied = self.node.applier.applied();
        let members = self.leadership.members.lock();
        let staged_bytes: u64 = applied.state().stagings().values().map(|staging| staging.awaited_bytes).sum();
        let coming_bytes = staged_bytes + self.leadership.intake.admitted_bytes.used_bytes();
        let last_staging = *self.leadership.intake.last_staging.lock();
        let coming_unspillable_bytes = WriteCost::extrapolated(last_staging, coming_bytes).unspillable_bytes;
        let log = applied.untruncated();
        let (mut deltas, mut unspillable) = (Vec::new(), Vec::new());
        for delta in members.delta_uses(applied.state(), settings.down_after) {
            let unapplied = applied.history.totals_after(delta.applied);
            let used = delta.used_bytes + unapplied.cost_bytes + unapplied.growth_bytes + coming_bytes;
            deltas.push(BudgetUse { used, limit: delta.budget_bytes });
            let used = delta.unspillable_bytes + unapplied.unspillable_bytes + coming_unspillable_bytes;
            unspillable.push(BudgetUse { used, limit: delta.unspillable_budget_bytes });
        }
        let mut heavy_tables = Vec::new();
        for (_, delta) in members.deltas(settings.down_after) {
            let heavy =
                delta.heaviest.iter().filter(|it| it.1 as f64 >= HEAVY_TABLE_FRACTION * delta.used_bytes as f64);
            heavy_tables.extend(heavy.map(|(table, _)| *table));
        }
        let is_pressed = deltas.iter().chain(&unspillable).any(|budget| budget.fraction_with(0) > SLOW_HEAVY_FROM);
        Pressure {
            is_folding: is_pressed && heavy_tables.iter().any(|table| is_folding(applied.state().catalog(), *table)),
            deltas,
            unspillable,
            log_bytes: BudgetUse { used: log.log_bytes + coming_bytes, limit: settings.budget_bytes },
            log_entries: BudgetUse { used: log.entries, limit: settings.budget_entries },
            file_list: BudgetUse {
                used: self.leadership.intake.file_list.bytes(applied.state().catalog()),
                limit: settings.file_list_bytes,
            },
            heavy_tables,
        }
    }

    pub(super) async fn lock(
        &self,
        LockTables { read_sets, scope, duration_ms }: LockTables,
    ) -> Result<Option<GrantedLock>> {
        let keys = read_sets.iter().map(|it| (it.table, it.keys.clone().filter(|_| scope == LockScope::Keys)));
        let ticket = self.leadership.intake.lock_queue.lock(keys.collect());
        if !self.wait_for(&ticket).await {
            return Ok(None);
        }
        let state = self.node.applier.applied().state().clone();
        let lock = GrantedLock {
            id: LockId(self.node.host.random.next_u64()),
            checked: state.lsn(),
            conflicts: state.conflicts(&read_sets),
        };
        let until = Instant::now() + Duration::from_millis(duration_ms).min(self.node.settings.lock_lease);
        self.leadership.intake.locks.lock().insert(lock.id.0, (ticket, until));
        metrics::counter!("silt_log_table_locks_total").increment(1);
        Ok(Some(lock))
    }
}

fn only_drops(commit: &Commit) -> bool {
    let ddl = || commit.ops.iter().filter_map(|op| if let Op::Ddl(ddl) = op { Some(&**ddl) } else { None });
    let drops = |ddl: &Ddl| {
        matches!(ddl, Ddl::DropTable { .. } | Ddl::DropView { .. } | Ddl::Naming(NamingDdl::DropSchema { .. }))
    };
    ddl().any(drops) && ddl().all(drops)
}

/// Whether a fold of the table is running, or has been swapped in but has yet to free its chunks.
fn is_folding(catalog: &Catalog, table: TableId) -> bool {
    let is_folding = |tablet: &Tablet| {
        tablet.last_fold() >= catalog.horizon.max(Lsn(1)) || catalog.jobs_of(tablet.id).any(|job| job.folds_delta)
    };
    catalog.tables.get(&table).is_some_and(|table| catalog.tablets_of(table).any(|tablet| is_folding(tablet)))
}
