//! Committing, and what follows when a guard fails.
//!
//! The log answers a failed guard with the *suspects*: the keys that others may have written since they were read.
//! Only those are [read again](super::repair), so each round is shorter than the last. If that is not enough, the next round runs under
//! a hold, during which the log parks the tables' other writers. Guards alone keep it correct; a hold that runs out
//! costs only another round, with a longer one. So a lone statement, which can always be done again, wins in the end.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::{StreamExt, stream};
use silt_core::{Error, Lsn, Result};
use silt_log::{CommitDelay, Ddl, Op, Outcome, ReadSet, Stager, TableLock, too_busy};
use tokio::time::Instant;

use super::buffer::Share;
use super::run::{Keys, Repair, Run};
use super::transaction::Step;
use super::{Shared, Transaction};

const SHORTEST_HOLD: Duration = Duration::from_millis(20);
/// A round longer than this is not put under a hold, so long as rounds are getting shorter by themselves.
const TOLERABLE_HOLD: Duration = Duration::from_millis(100);
/// However long the first round took, there is time for this many more like it.
const FEWEST_ROUNDS: u32 = 4;
/// A lone statement has at least this many rounds under a hold. Only faults can cost it more than a few.
const LONE_HOLDS: u32 = 32;
/// A run with more void keys than this is staged again without them.
const MAX_VOID_KEYS: usize = 1 << 20;

pub(super) enum Ending {
    /// Some rows of a lone statement may no longer have qualified when they were checked again.
    Committed {
        rows_dropped: u64,
    },
    StartOver,
}

/// One statement's or transaction's struggle with other writers.
pub(super) struct Contest {
    losses: u32,
    first_loss: Option<Instant>,
    limit: Duration,
    round_began: Instant,
    last_round: Duration,
    holds: u32,
    fewest_holds: u32,
    hold: Option<TableLock>,
}

impl Contest {
    pub fn new(shared: &Shared, is_lone: bool) -> Self {
        let limit = shared.settings.retry_timeout;
        Self {
            losses: 0,
            first_loss: None,
            limit,
            round_began: Instant::now(),
            last_round: Duration::MAX,
            holds: 0,
            fewest_holds: if is_lone { LONE_HOLDS } else { 0 },
            hold: None,
        }
    }

    /// Returns how long a hold the next round should have. A hold delays everyone, so the first retry does without.
    fn lose(&mut self, was_put_off: bool) -> Result<Option<Duration>> {
        metrics::counter!("silt_gateway_conflicts_total").increment(1);
        let round = self.round_began.elapsed();
        if self.first_loss.is_none() {
            self.limit = self.limit.max(FEWEST_ROUNDS * round);
        }
        if self.first_loss.get_or_insert_with(Instant::now).elapsed() > self.limit && self.holds >= self.fewest_holds {
            return Err(Error::retry("other writers kept changing the same rows; nothing was written"));
        }
        self.losses += 1;
        let is_catching_up = round > TOLERABLE_HOLD && round < std::mem::replace(&mut self.last_round, round) / 4 * 3;
        if (self.losses == 1 || is_catching_up) && !was_put_off {
            return Ok(None);
        }
        self.holds += 1;
        Ok(Some(SHORTEST_HOLD.max(round) * (1 << self.holds.min(8))))
    }
}

impl Transaction {
    pub(super) async fn settle(&mut self, contest: &mut Contest) -> Result<Ending> {
        let ending = self.contend(contest).await;
        if !matches!(ending, Ok(Ending::StartOver))
            && let Some(hold) = contest.hold.take()
        {
            self.shared.engine.log().unlock_tables(hold).await;
        }
        ending
    }

    async fn contend(&mut self, contest: &mut Contest) -> Result<Ending> {
        let (log, mut stager, mut rows_dropped) = (self.shared.engine.log().clone(), None, 0);
        loop {
            if self.steps.is_empty() && self.source.is_none() {
                return Ok(Ending::Committed { rows_dropped });
            }
            let (guarded, guards) = self.guards();
            let outcome = match self.propose(&mut stager, guards.clone(), contest).await {
                // It lines up for a hold instead. That wait is longer, and can be cancelled.
                Err(error) if self.is_lone && !guards.is_empty() && error == too_busy() => None,
                outcome => Some(outcome?),
            };
            let is_done = matches!(outcome, Some(Outcome::Committed(_) | Outcome::Resent));
            self.commit_in_flight.store(is_done, Ordering::Release);
            let (was_put_off, was_altered) = (outcome.is_none(), matches!(outcome, Some(Outcome::SchemaChanged(_))));
            let (mut checked, mut conflicts) = match outcome {
                Some(Outcome::Committed(_) | Outcome::Resent) => return Ok(Ending::Committed { rows_dropped }),
                Some(Outcome::Conflict { checked, conflicts }) => (checked, conflicts),
                Some(Outcome::SchemaChanged(_)) | None => {
                    stager = None;
                    self.runs_mut().for_each(|run| run.staged = None);
                    (Lsn::ZERO, Vec::new())
                }
            };
            if let Some(duration) = contest.lose(was_put_off)?.filter(|_| !guards.is_empty()) {
                let hold = contest.hold.insert(Box::pin(log.lock_tables(guards, duration)).await?);
                (checked, conflicts) = (hold.checked, std::mem::take(&mut hold.conflicts));
            }
            contest.round_began = Instant::now();
            let searched = self.whole_reads.len();
            if (was_altered && searched > 0) || conflicts.iter().any(|conflict| conflict.read_set < searched) {
                return self.search_again();
            }
            match self.move_to(log.snapshot().await?).await {
                // Someone's DDL has left its changes unusable.
                Err(error) if error.is_retry() && self.is_lone => return Ok(Ending::StartOver),
                moved => moved?,
            };
            // From the last, because a repair puts a new step after the one that it repairs.
            for &(step, guard) in guarded.iter().rev() {
                let conflict = conflicts.iter().find(|conflict| conflict.read_set == guard);
                match Box::pin(self.repair(step, conflict, checked)).await? {
                    Some(dropped) => rows_dropped += dropped,
                    None => return Ok(Ending::StartOver),
                }
            }
            self.steps.retain(|step| !matches!(step, Step::Write(run) if run.is_spent()));
        }
    }

    async fn propose(
        &mut self,
        stager: &mut Option<Stager>,
        guards: Vec<ReadSet>,
        contest: &mut Contest,
    ) -> Result<Outcome> {
        let mut memory = self.shared.pools.working_memory();
        let ops = self.ops(stager, contest.hold.as_ref(), &mut memory).await?;
        // The leader ends it when the commit comes, and it must be renewed until then.
        let hold = contest.hold.take();
        let commit_delay = if guards.is_empty() { self.commit_delay } else { CommitDelay::Off };
        let transaction = silt_log::Transaction {
            ops,
            source: self.source.clone(),
            read_sets: guards,
            lock: hold.as_ref().map(|hold| hold.id),
            commit_delay,
        };
        self.commit_in_flight.store(true, Ordering::Release);
        self.shared.engine.log().commit(transaction).await
    }

    fn runs_mut(&mut self) -> impl Iterator<Item = &mut Run> {
        self.steps.iter_mut().filter_map(|step| if let Step::Write(run) = step { Some(run) } else { None })
    }

    /// Stages the large runs that are not staged yet, and loads the others.
    async fn ops(
        &mut self,
        stager: &mut Option<Stager>,
        hold: Option<&TableLock>,
        memory: &mut Share,
    ) -> Result<Vec<Op>> {
        let total_bytes = self.runs_mut().map(|run| run.size_bytes()).sum();
        let Shared { engine, host, settings, .. } = &*self.shared;
        let mut ops = Vec::with_capacity(self.steps.len());
        for step in &mut self.steps {
            let run = match step {
                Step::Write(run) => run,
                Step::Ddl(ddl, _) => {
                    ops.push(ddl.clone().into());
                    continue;
                }
            };
            ops.extend(run.rekeys.then_some(Op::Rekey(run.table.id)));
            if run.size_bytes() <= settings.min_staged_bytes {
                memory.grow(run.size_bytes())?;
                for piece in &run.pieces {
                    let batch = run.load(piece, &Keys::All, &host.cores).await?;
                    ops.extend((!batch.is_empty()).then_some(Op::Write(batch)));
                }
                continue;
            }
            let id = match run.staged {
                Some(id) if run.void_since_staged.len() <= MAX_VOID_KEYS => id,
                _ => {
                    let stager = stager.get_or_insert_with(|| engine.log().stager(total_bytes, self.source.clone()));
                    stager.lock = hold.map(|hold| hold.id);
                    let batches = stream::iter(0..run.pieces.len())
                        .then(|index| run.load(&run.pieces[index], &Keys::All, &host.cores))
                        .boxed();
                    let id = Box::pin(stager.stage(batches)).await?;
                    run.void_since_staged.clear();
                    *run.staged.insert(id)
                }
            };
            ops.push(Op::Staged { id, void: run.void_since_staged.clone() });
        }
        Ok(ops)
    }

    /// Each guarded step with the index of its guard, and the guards, of which the whole reads come first.
    ///
    /// The ledger searches its recent writes once for each guard. So the statements of a transaction share one for each
    /// table, as of the earliest: a key that it wrongly suspects is only compared.
    fn guards(&self) -> (Vec<(usize, usize)>, Vec<ReadSet>) {
        let (mut guarded, mut groups, mut shared) = (Vec::new(), Vec::<Vec<_>>::new(), BTreeMap::new());
        for (index, step) in self.steps.iter().enumerate() {
            // Nobody else can write to a table that does not exist yet.
            if let Step::Write(run @ Run { basis: Some(basis), .. }) = step
                && !Ddl::is_alias(run.table.id)
            {
                let group = match basis.repair {
                    Repair::Verify => *shared.entry(run.table.id).or_insert(groups.len()),
                    _ => groups.len(),
                };
                groups.resize_with(groups.len().max(group + 1), Vec::new);
                groups[group].push((run, basis));
                guarded.push((index, self.whole_reads.len() + group));
            }
        }
        let (mut guards, mut room) = (self.whole_reads.clone(), self.shared.settings.max_read_set_keys);
        for group in groups {
            let (table, kind) = (group[0].0.table.id, group[0].1.repair.guard_kind());
            let since = group.iter().map(|(_, basis)| basis.since).min().expect("no group is empty");
            let left = room.checked_sub(group.iter().map(|(run, _)| run.len()).sum()).inspect(|&left| room = left);
            let keys = left.map(|_| group.iter().flat_map(|(run, _)| run.live_hashes()).collect());
            guards.push(ReadSet { table, since, keys, kind });
        }
        (guarded, guards)
    }

    /// What comes of a write to a table that it has searched whole.
    fn search_again(&self) -> Result<Ending> {
        let changed = || {
            Error::retry(
                "another transaction changed a table that this one had searched for nulls; nothing was written",
            )
        };
        self.is_lone.then_some(Ending::StartOver).ok_or_else(changed)
    }
}
