//! One attempt at a query on several nodes, as its coordinator sees it.
//!
//! A worker that is killed fails the query, but with an error that does not name it, and a worker that is paused causes
//! no error at all. So the coordinator sends its workers a heartbeat at intervals while the query runs, and once more
//! after it has failed. The heartbeat also renews their [leases](super::lease). A worker that does not answer is left out
//! of the next attempt, and out of other queries until the log has had time to notice too.
//!
//! An attempt *relies on* the workers that it cannot replace: all those of a query in stages, and those that have sent
//! some pages of an assignment. If one of them is lost the attempt fails, and if one lags the attempt is
//! [hedged](super::hedging) by a second one, which runs beside it.
//!
//! The invariant is that a client sees the rows of at most one attempt. An attempt therefore buffers the start of its
//! result, and releases it only if it can claim the query's [`ResultRace`]. A query can be hedged or retried only while
//! no attempt has done so.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use datafusion::arrow::array::RecordBatch;
use datafusion::execution::TaskContext;
use datafusion::physical_plan::{ExecutionPlan, execute_stream};
use datafusion_distributed::DistributedExec;
use futures::TryStreamExt;
use futures::future::join_all;
use itertools::Itertools;
use metrics::counter;
use parking_lot::Mutex;
use silt_core::catalog::Member;
use silt_core::error::SqlState;
use silt_core::{Error, NodeName, Result};
use silt_host::stall::waiting_for;
use silt_sql::batch_rows::bytes_of_rows;
use tokio::sync::{SetOnce, mpsc};
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use super::Distribution;
use super::hedging::{self, AfterFailure, Race, Racer, WorkerCondition};
use super::lease::{AttemptId, LeaseUpdate, TaskId};
use super::task_root::decode_error;
use super::worker_set::WorkerSet;
use crate::runtime::{DeliveryGate, QueryId, QueryProgress, execute_counted};
use crate::settings::{Hedge, QuerySettings};

const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(250);
const HEARTBEAT_TIMEOUT: Duration = Duration::from_millis(1250);
/// Once rows have gone to the client, losing a worker fails the query, so the worker is given longer to answer.
const HEARTBEAT_TIMEOUT_AFTER_RELEASE: Duration = Duration::from_secs(4);
/// A result of up to this many rows is buffered until it is complete, so that its query can always be run again.
const BUFFERED_ROWS: usize = 4096;
/// Or this many bytes, if the rows are wide.
const BUFFERED_BYTES: usize = 32 << 20;
/// A hedge repeats all that an attempt has done, so a worker's silence must last for one part in this many of that.
const PARTS_PER_SILENCE: u32 = 4;
/// A node that is merely busy answers a probe sooner than this, because its network's threads go before its scans.
const CERTAIN_SILENCE: Duration = Duration::from_millis(200);
/// An attempt that has run for longer than this is not hedged merely because a worker is thought to be slow.
const SLOW_WORKER_WINDOW: Duration = Duration::from_secs(1);

/// What an [`Attempt`] shares with the operators of its plan, on the coordinator.
pub(super) struct AttemptState {
    pub distribution: Distribution,
    pub query: QueryId,
    pub id: AttemptId,
    pub settings: Arc<QuerySettings>,
    pub with_metrics: bool,
    /// The attempt counts as load on its replica group for as long as this is kept.
    pub _workers: Option<Arc<WorkerSet>>,
    /// Why a plan did not reach its worker. The error is retryable if the network failed, and is not if the plan could
    /// not be encoded or decoded.
    pub delivery_error: Arc<SetOnce<Error>>,
    /// The unfinished tasks on other nodes. Only their workers need heartbeats, or need stopping.
    pub tasks: Mutex<BTreeMap<TaskId, UnfinishedTask>>,
    /// The worker of every task that has been started, whether or not it has ended.
    pub workers_tried: Mutex<Vec<NodeName>>,
}

pub(super) struct UnfinishedTask {
    worker: Arc<Member>,
    is_relied_on: bool,
}

impl AttemptState {
    pub fn new_task_id(&self) -> TaskId {
        TaskId(self.distribution.0.host.random.next_u64())
    }

    pub fn task_started(&self, task: TaskId, worker: &Arc<Member>) {
        self.workers_tried.lock().push(worker.name.clone());
        self.tasks.lock().insert(task, UnfinishedTask { worker: worker.clone(), is_relied_on: false });
    }

    /// Records that no other node can take the task over any more. It does nothing if the task has ended.
    pub fn rely_on(&self, task: TaskId) {
        self.tasks.lock().entry(task).and_modify(|task| task.is_relied_on = true);
    }

    /// Returns whether the task was still unfinished.
    pub fn task_ended(&self, task: TaskId) -> bool {
        self.tasks.lock().remove(&task).is_some()
    }

    fn workers_of(&self, test: fn(&UnfinishedTask) -> bool) -> Vec<Arc<Member>> {
        let tasks = self.tasks.lock();
        let workers = tasks.values().filter(|task| test(task)).map(|task| &task.worker);
        workers.unique_by(|worker| &worker.name).cloned().collect()
    }

    fn busy_workers(&self) -> Vec<Arc<Member>> {
        self.workers_of(|_| true)
    }

    fn workers_relied_on(&self) -> Vec<Arc<Member>> {
        self.workers_of(|task| task.is_relied_on)
    }

    /// Whether the attempt should be hedged because of this worker: it is holding the attempt up, other nodes have its
    /// blocks cached, and the budget allows it. If so the hedge is paid for, and a silence counts against the worker, as a
    /// late assignment would.
    fn begin_hedge_against(&self, worker: &Arc<Member>, elapsed: Duration) -> bool {
        let node = &self.distribution.0;
        let condition = node.detector.condition(&worker.name);
        node.detector.probe(worker, elapsed);
        let Some(evidence) = evidence_against(condition, elapsed) else { return false };
        let has_standby = self.distribution.standby(&worker.name, &self.settings).is_some_and(|it| it.is_warm);
        let is_hedged = has_standby && (evidence == Evidence::Stopped || node.attempt_hedges.lock().try_spend(1));
        if is_hedged && matches!(condition, WorkerCondition::Silent(_)) {
            node.detector.health().was_late(&worker.name, Instant::now());
        }
        is_hedged
    }

    /// Records that a plan did not reach its worker, and returns the same error.
    pub fn fail_delivery(&self, error: Error) -> Error {
        self.delivery_error.set(error.clone()).ok();
        error
    }
}

/// How sure a coordinator is that a worker is holding an attempt up.
#[derive(Debug, PartialEq, Eq)]
enum Evidence {
    /// The worker may only be overloaded, and then a hedge would add to its troubles. The hedging budget decides.
    Suspected,
    Stopped,
}

/// Judges a worker of an attempt that has run for `elapsed`. Returns `None` if the worker had better be waited for.
fn evidence_against(condition: WorkerCondition, elapsed: Duration) -> Option<Evidence> {
    match condition {
        WorkerCondition::Silent(silence) if silence * PARTS_PER_SILENCE < elapsed.saturating_sub(silence) => None,
        WorkerCondition::Silent(silence) if silence < CERTAIN_SILENCE => Some(Evidence::Suspected),
        WorkerCondition::Silent(_) | WorkerCondition::Lost => Some(Evidence::Stopped),
        WorkerCondition::Slow => (elapsed < SLOW_WORKER_WINDOW).then_some(Evidence::Suspected),
        WorkerCondition::Healthy => None,
    }
}

/// Says which of the attempts that run side by side gives the query its rows. Cheap to clone.
#[derive(Clone, Default)]
pub struct ResultRace {
    race: Arc<Mutex<Race>>,
    /// It is cancelled once there is a winner, so that the other attempt can stop.
    decided: CancellationToken,
}

impl ResultRace {
    /// Whether this racer's rows go to the client.
    fn claim(&self, racer: Racer) -> bool {
        let is_granted = self.race.lock().claim(racer);
        if is_granted {
            self.decided.cancel();
        }
        is_granted
    }

    fn is(&self, racer: Racer) -> bool {
        self.race.lock().winner() == Some(racer)
    }

    async fn until_other_than(&self, racer: Racer) {
        self.decided.cancelled().await;
        if self.is(racer) {
            std::future::pending().await
        }
    }
}

/// A plan that is ready to run once. Dropping it stops the tasks that it has started.
pub struct Attempt {
    state: Arc<AttemptState>,
    plan: Arc<dyn ExecutionPlan>,
    context: Arc<TaskContext>,
    /// Whether workers may be running its tasks.
    is_under_way: bool,
}

/// An attempt that has been entered for the query's result.
pub struct EnteredAttempt {
    attempt: Attempt,
    result: ResultRace,
    racer: Racer,
}

/// How an attempt ended, if it did not fail.
pub enum AttemptOutcome {
    /// It has sent the whole result. This is the plan that ran, with its metrics.
    Complete(Arc<dyn ExecutionPlan>),
    /// It has sent no rows, and the outcome of the other attempt counts instead.
    Yielded,
}

/// Why an attempt failed, by what can be done about it.
pub enum FailedAttempt {
    /// A worker is gone. Run the query again on the nodes that are left.
    LostWorker(Error),
    /// The plan cannot be sent to other nodes. Run the query again on this node alone.
    Unsendable(Error),
    /// Every worker still answers. A connection may have broken, which is worth one more try.
    Transient(Error),
    /// The error is the query's own, or the client already has some rows. Report it.
    Final(Error),
}

impl Attempt {
    pub(super) fn new(state: Arc<AttemptState>, plan: Arc<dyn ExecutionPlan>, context: Arc<TaskContext>) -> Self {
        Self { state, plan, context, is_under_way: false }
    }

    pub fn plan(&self) -> &Arc<dyn ExecutionPlan> {
        &self.plan
    }

    /// Returns `None` if another attempt has already won the result, or has failed for the whole query.
    pub fn enter(self, result: &ResultRace) -> Option<EnteredAttempt> {
        let racer = result.race.lock().enter()?;
        Some(EnteredAttempt { attempt: self, result: result.clone(), racer })
    }

    /// Waits until the attempt is worth hedging, which may be never. Call it as the attempt starts.
    pub fn until_late(&self, result: &ResultRace) -> impl Future<Output = ()> + use<> {
        let state = self.state.clone();
        let decided = result.decided.clone();
        let started = Instant::now();
        state.distribution.0.attempt_hedges.lock().earn(1, started);
        async move {
            while state.settings.hedge == Hedge::Auto && !decided.is_cancelled() {
                hedging::next_check(started.elapsed()).await;
                if state.workers_relied_on().iter().any(|worker| state.begin_hedge_against(worker, started.elapsed())) {
                    return;
                }
            }
            if state.settings.hedge != Hedge::Always {
                std::future::pending().await
            }
        }
    }
}

impl EnteredAttempt {
    /// Runs the plan and sends its rows. The caller chooses the threads for this, and hands it to [`Self::supervise`].
    pub fn send_rows(
        &self,
        to: mpsc::Sender<RecordBatch>,
        delivery: DeliveryGate,
    ) -> impl Future<Output = Result<()>> + Send + use<> {
        let plan = self.attempt.plan.clone();
        let context = self.attempt.context.clone();
        let state = self.attempt.state.clone();
        let result = self.result.clone();
        let racer = self.racer;
        async move {
            let mut stream =
                execute_counted(&context, || execute_stream(plan, context.clone())).map_err(decode_error)?;
            let mut buffered = Vec::new();
            let (mut row_count, mut bytes) = (0, 0);
            loop {
                let batch = stream.try_next().await.map_err(decode_error)?;
                let is_over = batch.is_none();
                if let Some(batch) = batch.filter(|batch| batch.num_rows() > 0) {
                    row_count += batch.num_rows();
                    bytes += bytes_of_rows(&batch);
                    buffered.push(batch);
                }
                if is_over || row_count > BUFFERED_ROWS || bytes > BUFFERED_BYTES {
                    if state.settings.hedge == Hedge::Always && !result.is(racer) {
                        hedging::random_handicap(&state.distribution.0.host.random).await;
                    }
                    // This races with the other attempt, and with `classify`. Whichever comes first decides.
                    if !result.claim(racer) || !delivery.try_begin() {
                        return Ok(());
                    }
                    for batch in buffered.drain(..) {
                        to.send(batch).await.ok();
                    }
                }
                if is_over || to.is_closed() {
                    return Ok(());
                }
            }
        }
    }

    /// Sends heartbeats to the workers while `work` runs. If it fails or is dropped, their leases are ended.
    pub async fn supervise(mut self, work: impl Future<Output = Result<()>>) -> Result<AttemptOutcome, FailedAttempt> {
        self.attempt.is_under_way = true;
        let state = self.attempt.state.clone();
        let (error, has_lost_worker) = tokio::select! {
            biased;
            () = self.result.until_other_than(self.racer) => return Ok(AttemptOutcome::Yielded),
            outcome = work => match outcome {
                Ok(()) if self.result.claim(self.racer) => {
                    // A gather's task does not end if some of its rows were not wanted. Stages end by themselves, but
                    // their workers have yet to tell what they cost. Those whose metrics are awaited are left alone.
                    let plan = self.attempt.plan.clone();
                    let awaits_metrics = state.with_metrics && plan.is::<DistributedExec>();
                    self.attempt.is_under_way = !awaits_metrics && !state.busy_workers().is_empty();
                    return Ok(AttemptOutcome::Complete(plan));
                }
                Ok(()) => return Ok(AttemptOutcome::Yielded),
                Err(error) => (error, false),
            },
            error = state.delivery_error.wait() => (error.clone(), false),
            failure = self.until_a_worker_fails() => failure,
        };
        let after_failure = self.result.race.lock().fail(self.racer);
        let failure = match after_failure {
            AfterFailure::OthersGoOn => return Ok(AttemptOutcome::Yielded),
            AfterFailure::WinnerFailed => FailedAttempt::Final(error),
            AfterFailure::NobodyLeft => self.classify(error, has_lost_worker).await,
        };
        if !matches!(failure, FailedAttempt::Final(_)) {
            counter!("silt_query_failed_attempts_total").increment(1);
        }
        Err(failure)
    }

    /// Decides what can be done about `error`, given that no rows have been released.
    async fn classify(&self, error: Error, has_lost_worker: bool) -> FailedAttempt {
        let state = &self.attempt.state;
        if let Some(cause) = state.delivery_error.get().filter(|cause| !cause.is_retry()) {
            return FailedAttempt::Unsendable(cause.clone());
        }
        // That a worker cannot decode so deep a plan may also be heard first from whatever asks it for rows.
        if error.sql_state() == SqlState::TOO_COMPLEX {
            return FailedAttempt::Unsendable(error);
        }
        if !error.is_retry() {
            return FailedAttempt::Final(error);
        }
        let is_lost = |worker: &NodeName| state.distribution.0.detector.condition(worker) == WorkerCondition::Lost;
        if has_lost_worker || state.workers_tried.lock().iter().any(is_lost) || !self.heartbeat().await.is_empty() {
            FailedAttempt::LostWorker(error)
        } else {
            FailedAttempt::Transient(error)
        }
    }

    /// Keeps sending heartbeats, until a worker that the attempt relies on does not answer one, or any answers that the
    /// query has failed there. Returns the error, and whether the worker is lost.
    ///
    /// A task that has failed would say so when it was next read, but that may be never if the client is idle. Until it is
    /// dropped it keeps its memory, and its permits to fetch. An idle client may even keep its first page from being read.
    async fn until_a_worker_fails(&self) -> (Error, bool) {
        let state = &self.attempt.state;
        let progress = QueryProgress::of(&self.attempt.context);
        loop {
            let describe =
                || format!("the workers {}", state.busy_workers().iter().map(|worker| &worker.name).join(", "));
            waiting_for(describe, tokio::time::sleep(HEARTBEAT_INTERVAL)).await;
            let lost = self.heartbeat().await;
            if let Some(worker) = state.workers_relied_on().iter().find(|worker| lost.contains(&worker.name)) {
                return (Error::retry(format!("lost the worker {}", worker.name)), true);
            }
            if let Some(error) = state.busy_workers().iter().find_map(|worker| progress.failure_on(&worker.name)) {
                return (error, false);
            }
        }
    }

    /// Renews every lease of the attempt. Returns the workers that do not answer, which later queries will avoid.
    async fn heartbeat(&self) -> Vec<NodeName> {
        let state = &self.attempt.state;
        let node = &state.distribution.0;
        let timeout = if self.result.is(self.racer) { HEARTBEAT_TIMEOUT_AFTER_RELEASE } else { HEARTBEAT_TIMEOUT };
        let renewal = LeaseUpdate { query: state.query, attempt: state.id, is_wanted: true };
        node.leases.update(renewal);
        let progress = &QueryProgress::of(&self.attempt.context);
        let renew = |worker: Arc<Member>| async move {
            let answer = node.host.rpc.call(&worker.rpc, &renewal, timeout).await;
            let is_lost = answer.is_err();
            let (report, cost) = answer.unwrap_or_default();
            state.settings.note_cost(cost);
            progress.hear_from(&worker.name, report);
            is_lost.then(|| worker.name.clone())
        };
        let workers = state.busy_workers();
        progress.retain_workers(|name| workers.iter().any(|worker| worker.name == *name));
        let lost = join_all(workers.into_iter().map(renew)).await.into_iter().flatten().collect_vec();
        for worker in &lost {
            node.detector.health().lost(worker, Instant::now());
        }
        lost
    }
}

impl Drop for Attempt {
    fn drop(&mut self) {
        if !self.is_under_way {
            return;
        }
        let node = self.state.distribution.0.clone();
        let settings = self.state.settings.clone();
        let workers = self.state.busy_workers();
        let end = LeaseUpdate { query: self.state.query, attempt: self.state.id, is_wanted: false };
        node.leases.update(end);
        // This task outlives the query on purpose. The timeout of its calls bounds it.
        self.state.distribution.0.network.spawn(async move {
            let calls =
                workers.iter().map(|worker| node.host.rpc.call(&worker.rpc, &end, HEARTBEAT_TIMEOUT)).collect_vec();
            join_all(calls).await.into_iter().flatten().for_each(|(_, cost)| settings.note_cost(cost));
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_worker_that_has_surely_stopped_is_hedged_against_without_a_budget() {
        let ms = Duration::from_millis;
        let after_silence = |silence, elapsed| evidence_against(WorkerCondition::Silent(ms(silence)), ms(elapsed));
        assert_eq!(after_silence(50, 100), Some(Evidence::Suspected));
        assert_eq!(evidence_against(WorkerCondition::Slow, ms(10)), Some(Evidence::Suspected));
        assert_eq!(after_silence(300, 400), Some(Evidence::Stopped));
        assert_eq!(after_silence(300, 4000), None, "too much work would be repeated");
    }
}
