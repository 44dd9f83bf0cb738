//! One attempt at a query on several nodes, as its coordinator sees it.
//!
//! A worker that is killed fails the query, but with an error that does not name it, and a worker that is paused causes
//! no error at all. So the coordinator sends its workers a heartbeat at intervals while the query runs, and once more
//! after it has failed. The heartbeat also renews their [leases](super::lease). A worker that does not answer is left out
//! of the next attempt, and out of other queries until the log has had time to notice too.
//!
//! The invariant is that a client sees the rows of at most one attempt. An attempt therefore buffers the start of its
//! result, and can be retried only while it has released none of it.

use std::sync::{Arc, OnceLock};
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
use silt_core::{Error, NodeName, Result};
use silt_host::stall::waiting_for;
use silt_sql::scratch;
use tokio::sync::{SetOnce, mpsc};

use super::Distribution;
use super::lease::{AttemptId, LeaseUpdate};
use super::task_root::decode_error;
use super::worker_set::WorkerSet;
use crate::runtime::QueryId;
use crate::settings::QuerySettings;

const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(250);
const HEARTBEAT_TIMEOUT: Duration = Duration::from_millis(1250);
/// Once rows have gone to the client, losing a worker fails the query, so the worker is given longer to answer.
const HEARTBEAT_TIMEOUT_AFTER_RELEASE: Duration = Duration::from_secs(4);
/// A result of up to this many rows is buffered until it is complete, so that its query can always be run again.
const BUFFERED_ROWS: usize = 4096;

/// What an [`Attempt`] shares with the operators of its plan, on the coordinator.
pub(super) struct AttemptState {
    pub distribution: Distribution,
    pub query: QueryId,
    pub id: AttemptId,
    pub settings: Arc<QuerySettings>,
    pub with_metrics: bool,
    /// The attempt counts as load on its replica group for as long as this is kept.
    pub _workers: Arc<WorkerSet>,
    /// Why a plan did not reach its worker. The error is retryable if the network failed, and is not if the plan could
    /// not be encoded or decoded.
    pub delivery_error: Arc<SetOnce<Error>>,
    /// Each other node, once for every task that it has not finished. Only these need heartbeats, or need stopping.
    pub busy_workers: Mutex<Vec<Arc<Member>>>,
}

impl AttemptState {
    pub fn task_started(&self, worker: &Arc<Member>) {
        self.busy_workers.lock().push(worker.clone());
    }

    pub fn task_ended(&self, worker: &Member) {
        let mut busy = self.busy_workers.lock();
        if let Some(index) = busy.iter().position(|member| member.name == worker.name) {
            busy.swap_remove(index);
        }
    }

    /// Records that a plan did not reach its worker, and returns the same error.
    pub fn fail_delivery(&self, error: Error) -> Error {
        self.delivery_error.set(error.clone()).ok();
        error
    }
}

/// A distributed plan that is ready to run once. Dropping it stops the tasks that it has started.
pub struct Attempt {
    state: Arc<AttemptState>,
    plan: Arc<dyn ExecutionPlan>,
    context: Arc<TaskContext>,
    fate: Arc<OnceLock<ResultFate>>,
    /// Whether workers may be running its tasks.
    is_under_way: bool,
}

/// Whether an attempt's rows go to the client. This is decided only once, because an attempt that is being stopped may
/// still run for a moment, and must not send rows beside those of the next.
#[derive(Clone, Copy, PartialEq)]
enum ResultFate {
    Released,
    Discarded,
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
        Self { state, plan, context, fate: Arc::default(), is_under_way: false }
    }

    pub fn plan(&self) -> &Arc<dyn ExecutionPlan> {
        &self.plan
    }

    /// Runs the plan and sends its rows. The caller chooses the threads for this, and hands it to [`Self::supervise`].
    pub fn send_rows(&self, to: mpsc::Sender<RecordBatch>) -> impl Future<Output = Result<()>> + Send + use<> {
        let plan = self.plan.clone();
        let context = self.context.clone();
        let fate = self.fate.clone();
        async move {
            let mut stream = scratch::counted_in(context.memory_pool(), || execute_stream(plan, context.clone()))
                .map_err(decode_error)?;
            let mut buffered = Vec::new();
            let mut row_count = 0;
            loop {
                let batch = stream.try_next().await.map_err(decode_error)?;
                let is_over = batch.is_none();
                if let Some(batch) = batch.filter(|batch| batch.num_rows() > 0) {
                    row_count += batch.num_rows();
                    buffered.push(batch);
                }
                if is_over || row_count > BUFFERED_ROWS {
                    // This races with `classify`, which discards the result. Whichever comes first decides.
                    let fate = *fate.get_or_init(|| ResultFate::Released);
                    if fate == ResultFate::Released {
                        for batch in buffered.drain(..) {
                            to.send(batch).await.ok();
                        }
                    }
                }
                if is_over || to.is_closed() {
                    return Ok(());
                }
            }
        }
    }

    /// Sends heartbeats to the workers while `work` runs. If it fails or is dropped, their leases are ended.
    pub async fn supervise(mut self, work: impl Future<Output = Result<()>>) -> Result<(), FailedAttempt> {
        self.is_under_way = true;
        let (error, has_lost_worker) = tokio::select! {
            biased;
            outcome = work => match outcome {
                Ok(()) => {
                    // Stages end by themselves. A gather's task does not if some of its rows were not wanted.
                    self.is_under_way = !self.plan.is::<DistributedExec>() && !self.busy_workers().is_empty();
                    return Ok(());
                }
                Err(error) => (error, false),
            },
            error = self.state.delivery_error.wait() => (error.clone(), false),
            name = self.until_a_worker_is_lost() => (Error::retry(format!("lost the worker {name}")), true),
        };
        let failure = self.classify(error, has_lost_worker).await;
        if !matches!(failure, FailedAttempt::Final(_)) {
            counter!("silt_query_failed_attempts_total").increment(1);
        }
        Err(failure)
    }

    /// Discards the result, unless it is too late for that, and decides what can be done about `error`.
    async fn classify(&self, error: Error, has_lost_worker: bool) -> FailedAttempt {
        let fate = *self.fate.get_or_init(|| ResultFate::Discarded);
        if fate == ResultFate::Released {
            return FailedAttempt::Final(error);
        }
        if let Some(cause) = self.state.delivery_error.get().filter(|cause| !cause.is_retry()) {
            return FailedAttempt::Unsendable(cause.clone());
        }
        if !error.is_retry() {
            return FailedAttempt::Final(error);
        }
        if has_lost_worker || self.heartbeat().await.is_some() {
            FailedAttempt::LostWorker(error)
        } else {
            FailedAttempt::Transient(error)
        }
    }

    fn busy_workers(&self) -> Vec<Arc<Member>> {
        self.state.busy_workers.lock().iter().unique_by(|member| &member.name).cloned().collect()
    }

    async fn until_a_worker_is_lost(&self) -> NodeName {
        loop {
            let describe =
                || format!("the workers {}", self.busy_workers().iter().map(|worker| &worker.name).join(", "));
            waiting_for(describe, tokio::time::sleep(HEARTBEAT_INTERVAL)).await;
            if let Some(name) = self.heartbeat().await {
                return name;
            }
        }
    }

    /// Renews every lease of the attempt, and has this node avoid each worker that does not answer. Returns the first
    /// of those.
    async fn heartbeat(&self) -> Option<NodeName> {
        let node = &self.state.distribution.0;
        let timeout = match self.fate.get() {
            Some(ResultFate::Released) => HEARTBEAT_TIMEOUT_AFTER_RELEASE,
            _ => HEARTBEAT_TIMEOUT,
        };
        let renewal = LeaseUpdate { attempt: self.state.id, is_wanted: true };
        node.leases.update(renewal);
        let workers = self.busy_workers();
        let calls = workers.iter().map(|worker| node.host.rpc.call(&worker.rpc, &renewal, timeout)).collect_vec();
        let mut first_lost = None;
        for (worker, answer) in workers.iter().zip(join_all(calls).await) {
            if answer.is_err() {
                self.state.distribution.avoid(&worker.name);
                first_lost.get_or_insert_with(|| worker.name.clone());
            }
        }
        first_lost
    }
}

impl Drop for Attempt {
    fn drop(&mut self) {
        if !self.is_under_way {
            return;
        }
        let node = self.state.distribution.0.clone();
        let workers = self.busy_workers();
        let end = LeaseUpdate { attempt: self.state.id, is_wanted: false };
        node.leases.update(end);
        // This task outlives the query on purpose. The timeout of its calls bounds it.
        self.state.distribution.0.network.spawn(async move {
            let calls =
                workers.iter().map(|worker| node.host.rpc.call(&worker.rpc, &end, HEARTBEAT_TIMEOUT)).collect_vec();
            join_all(calls).await;
        });
    }
}
