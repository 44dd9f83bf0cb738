//! Group commit: the transactions that arrive during the [commit delay](crate::commit_delay), or while a proposal is in flight, go
//! together in the next proposal.
//!
//! Grouping must not make one writer wait for another writer's table. So the leader never queues a group. It hands the
//! group back, naming the tables that must wait, and for a moment the transactions on those tables are sent alone.
//! If it is a lock that they must wait for, it names the transactions. Those are sent alone, and the rest together again at once.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use silt_core::{Error, Result, TableId};
use silt_host::stall::waiting_for;
use tokio::sync::{mpsc, oneshot};
use tokio::task::JoinSet;
use tokio::time::{Instant, timeout};

use super::LogClient;
use super::link::{Delivery, LeaderLink, unexpected};
use crate::bounds::{MAX_COMMIT_BYTES, too_much_ddl};
use crate::commit_delay::GroupQueue;
use crate::messages::AdmissionOptions;
use crate::proposal::{Command, ProposalBuilder, Reply};
use crate::{CommitDelay, CommitRequest, Op, Outcome};

const ALONE_AFTER_BLOCKING: Duration = Duration::from_millis(100);
/// The next group is sent without waiting for the one in flight, once that has taken this long.
const OVERLAP_AFTER: Duration = Duration::from_millis(4);
const BUSY_WITHIN: Duration = Duration::from_millis(20);
const MAX_IN_FLIGHT: usize = 4;
const MAX_GROUP_SIZE: usize = 1024;

pub(super) struct GroupCommitter {
    queue: mpsc::Sender<(Waiting, CommitDelay)>,
    blocked_until: Mutex<BTreeMap<TableId, Instant>>,
    /// When the log last decided one of its transactions.
    last_decision: Mutex<Option<Instant>>,
}

struct Waiting {
    transaction: CommitRequest,
    since: Instant,
    reply: oneshot::Sender<GroupResult>,
}

enum GroupResult {
    Decided(Result<Outcome>),
    Blocked(CommitRequest, Arc<[TableId]>),
}

impl LogClient {
    /// Whether this node is committing all the time, so that it must be in touch with the log.
    pub fn is_busy(&self) -> bool {
        self.0.group_committer.last_decision.lock().is_some_and(|at| at.elapsed() < BUSY_WITHIN)
    }

    /// Commits a transaction. Writes that are too large for one entry are staged first.
    pub async fn commit(&self, mut transaction: CommitRequest) -> Result<Outcome> {
        let proposal_bytes = self.link().settings.proposal_bytes;
        let size_bytes = transaction.size_bytes();
        let ddl_bytes = transaction.ddl_bytes();
        if ddl_bytes as u64 > MAX_COMMIT_BYTES {
            return Err(too_much_ddl());
        }
        let describe = || format!("a commit by {}", self.describe_leader());
        // The stager keeps its stagings open until the commit is decided.
        let _stager = if size_bytes > proposal_bytes { Some(self.stage_writes(&mut transaction).await?) } else { None };
        if size_bytes + ddl_bytes <= proposal_bytes / 4 && self.0.group_committer.may_group(&transaction) {
            match waiting_for(describe, self.0.group_committer.join(transaction)).await {
                GroupResult::Decided(outcome) => {
                    *self.0.group_committer.last_decision.lock() = outcome.is_ok().then(Instant::now);
                    return outcome;
                }
                GroupResult::Blocked(returned, tables) => {
                    self.0.group_committer.note_blocked(&tables);
                    transaction = returned;
                }
            }
        }
        let options = AdmissionOptions { lock: transaction.lock, ..AdmissionOptions::default() };
        match waiting_for(describe, send(self.link(), [&transaction], options)).await? {
            Delivery::Decided(Reply::Commit(mut outcomes)) if outcomes.len() == 1 => outcomes.remove(0),
            other => Err(unexpected(&other)),
        }
    }
}

impl GroupCommitter {
    pub fn start(link: Arc<LeaderLink>) -> (Self, impl Future<Output = ()>) {
        let (queue, mut waiting) = GroupQueue::<Waiting>::of_client(link.settings.commit_delay, &link.host.clock);
        let committing = async move {
            let mut in_flight = JoinSet::new();
            while let Some(round) = waiting.next().await {
                let mut round = round.into_iter();
                while let Some(first) = round.next() {
                    while in_flight.try_join_next().is_some() {}
                    // Every entry costs each log node some calls and a sync. Where no delay limits their number, a group
                    // waits for the one in flight, unless that is slow.
                    if [&first]
                        .into_iter()
                        .chain(round.as_slice())
                        .any(|it| it.transaction.commit_delay == CommitDelay::Off)
                    {
                        timeout(OVERLAP_AFTER, in_flight.join_next()).await.ok();
                    }
                    while in_flight.len() >= MAX_IN_FLIGHT {
                        in_flight.join_next().await;
                    }
                    let mut group_bytes = first.transaction.size_bytes() + first.transaction.ddl_bytes();
                    let mut grouped = vec![first];
                    while group_bytes < link.settings.proposal_bytes
                        && grouped.len() < MAX_GROUP_SIZE
                        && let Some(next) = round.next().or_else(|| waiting.take_late())
                    {
                        group_bytes += next.transaction.size_bytes() + next.transaction.ddl_bytes();
                        grouped.push(next);
                    }
                    in_flight.spawn(send_group(link.clone(), grouped));
                }
            }
        };
        (Self { queue, blocked_until: Mutex::default(), last_decision: Mutex::default() }, committing)
    }

    fn may_group(&self, transaction: &CommitRequest) -> bool {
        let mut blocked_until = self.blocked_until.lock();
        blocked_until.retain(|_, until| Instant::now() < *until);
        let may_wait = |op: &Op| match op {
            Op::Write(batch) => blocked_until.contains_key(&batch.table),
            Op::Staged { .. } => true,
            Op::CheckLogin { .. } | Op::CheckClaim(_) | Op::SetOffsets(..) | Op::Expect(_) => false,
            Op::AssumeCatalog(_) => false,
            Op::Ddl(_) | Op::Rekey(_) | Op::ActAs { .. } | Op::UsedValues { .. } | Op::UsedCounter(_) | Op::Load(_) => {
                false
            }
        };
        transaction.lock.is_none() && !transaction.ops.iter().any(may_wait)
    }

    fn note_blocked(&self, tables: &[TableId]) {
        let until = Instant::now() + ALONE_AFTER_BLOCKING;
        self.blocked_until.lock().extend(tables.iter().map(|&table| (table, until)));
    }

    async fn join(&self, transaction: CommitRequest) -> GroupResult {
        let (reply, grouped) = oneshot::channel();
        let commit_delay = transaction.commit_delay;
        self.queue.send((Waiting { transaction, since: Instant::now(), reply }, commit_delay)).await.ok();
        grouped.await.unwrap_or_else(|_| GroupResult::Decided(Err(Error::outcome_unknown("the node is stopping"))))
    }
}

async fn send_group(link: Arc<LeaderLink>, mut grouped: Vec<Waiting>) {
    while !grouped.is_empty() {
        grouped = offer_group(&link, grouped).await;
    }
}

/// Returns the transactions that should be offered again.
async fn offer_group(link: &LeaderLink, mut grouped: Vec<Waiting>) -> Vec<Waiting> {
    // While there is no leader, each proposal ahead uses up a whole timeout. The transactions behind them fail after
    // one timeout of their own, and not after the sum.
    for late in grouped.extract_if(.., |waiting| waiting.since.elapsed() > link.request_timeout()) {
        late.reply.send(GroupResult::Decided(Err(Error::retry("the log has no leader")))).ok();
    }
    let Some(oldest) = grouped.first() else { return grouped };
    metrics::histogram!("silt_log_group_commit_wait_seconds").record(oldest.since.elapsed());
    let commit_delay =
        grouped.iter().map(|waiting| waiting.transaction.commit_delay).fold(CommitDelay::On, CommitDelay::with);
    let options = AdmissionOptions { grouped: true, commit_delay, ..AdmissionOptions::default() };
    let transactions: Vec<_> = grouped.iter().map(|waiting| &waiting.transaction).collect();
    let outcomes = match send(link, transactions, options).await {
        Ok(Delivery::Decided(Reply::Commit(outcomes))) => outcomes,
        Ok(Delivery::Blocked(tables)) => {
            let tables = Arc::<[TableId]>::from(tables);
            for Waiting { transaction, reply, .. } in grouped {
                reply.send(GroupResult::Blocked(transaction, tables.clone())).ok();
            }
            return Vec::new();
        }
        Ok(Delivery::Locked(locked)) => {
            let mut locked = locked.into_iter();
            for Waiting { transaction, reply, .. } in grouped.extract_if(.., |_| locked.next().unwrap_or(true)) {
                reply.send(GroupResult::Blocked(transaction, Arc::default())).ok();
            }
            return grouped;
        }
        Ok(other) => vec![Err(unexpected(&other)); grouped.len()],
        Err(error) => vec![Err(error); grouped.len()],
    };
    for (waiting, outcome) in grouped.into_iter().zip(outcomes) {
        waiting.reply.send(GroupResult::Decided(outcome)).ok();
    }
    Vec::new()
}

async fn send(
    link: &LeaderLink,
    transactions: impl IntoIterator<Item = &CommitRequest>,
    options: AdmissionOptions,
) -> Result<Delivery> {
    let mut builder = ProposalBuilder::default();
    let commits = transactions.into_iter().map(|transaction| builder.commit(transaction)).collect();
    let body = link.compress(builder).await;
    let began = Instant::now();
    let reply = link.propose(Command::Commit(commits), body, options).await;
    metrics::histogram!("silt_log_proposal_seconds").record(began.elapsed());
    reply
}
