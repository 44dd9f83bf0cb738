//! One run of a gather's fragment on one node, as the coordinator sees it.
//!
//! A run is first awaited as far as its first page. Until [`AnsweredRun::into_rows`] is called none of its rows has gone
//! anywhere, and dropping it cancels it. The coordinator's own runs happen in place, and their rows are never encoded.

use std::sync::{Arc, OnceLock};
use std::task::Poll;
use std::time::Duration;

use bytes::Bytes;
use datafusion::execution::TaskContext;
use futures::{StreamExt, TryStreamExt, stream};
use silt_core::catalog::Member;
use silt_core::{Error, Result};
use silt_host::rpc::CallError;
use tokio::time::Instant;

use super::messages::{DropPages, NextPage, PageReply, RunAssignment};
use super::pages;
use super::worker::{BatchStream, execute, is_warm, metrics_of};
use crate::distributed::attempt::AttemptState;
use crate::distributed::lease::TaskId;

/// An assignment may take any time. It is probes and heartbeats that notice a worker that is gone.
const CALL_TIMEOUT: Duration = Duration::from_hours(24 * 7);
/// Long enough to reach a worker after a short pause. After a longer one, the lease has freed the pages.
const DROP_TIMEOUT: Duration = Duration::from_secs(5);

/// A run whose first page has arrived.
pub struct AnsweredRun {
    rows: BatchStream,
    /// This is absent if the run is on the coordinator.
    task: Option<Arc<RemoteTask>>,
    /// The plan that ran, with its metrics. It is set when the rows end, and only under `EXPLAIN ANALYZE`.
    pub report: Arc<OnceLock<String>>,
}

/// Why a run has no first page.
pub enum FailedRun {
    /// The worker is dead or cannot be reached, so another node may do better.
    Lost(Error),
    /// The worker would have needed the store.
    Declined,
    /// The worker answered with an error.
    Error(Error),
}

impl FailedRun {
    pub fn into_error(self) -> Error {
        match self {
            Self::Lost(error) | Self::Error(error) => error,
            Self::Declined => Error::retry("a worker was lost, and the others do not have its rows cached"),
        }
    }
}

impl AnsweredRun {
    /// Starts a run, and waits for its first page.
    pub async fn start(
        attempt: &Arc<AttemptState>,
        worker: &Arc<Member>,
        request: RunAssignment,
        context: &Arc<TaskContext>,
    ) -> Result<Self, FailedRun> {
        if worker.name == attempt.distribution.0.me.name {
            let run = Self::start_here(attempt, request, context.clone()).await;
            run.map_err(FailedRun::Error)?.ok_or(FailedRun::Declined)
        } else {
            Self::start_remotely(attempt, worker, request).await
        }
    }

    /// Takes the run's rows. From now on, losing its worker fails the attempt.
    pub fn into_rows(self) -> BatchStream {
        if let Some(task) = &self.task {
            task.attempt.rely_on(task.id);
        }
        self.rows
    }

    /// Returns `None` if the run is declined.
    async fn start_here(
        attempt: &AttemptState,
        request: RunAssignment,
        context: Arc<TaskContext>,
    ) -> Result<Option<Self>> {
        let plan = attempt.distribution.decode_fragment(&request.fragment, request.assignment, &context);
        let plan = plan.map_err(|error| attempt.fail_delivery(error))?;
        if request.only_if_warm && !is_warm(&plan).await? {
            return Ok(None);
        }
        let mut rest = execute(&plan, context)?.fuse();
        let first = rest.try_next().await?;
        let report = Arc::<OnceLock<String>>::default();
        let unwritten = report.clone();
        let rows = then_call(stream::iter(first.map(Ok)).chain(rest).boxed(), move || {
            if request.with_metrics {
                unwritten.get_or_init(|| metrics_of(&plan));
            }
        });
        Ok(Some(Self { rows, task: None, report }))
    }

    async fn start_remotely(
        attempt: &Arc<AttemptState>,
        worker: &Arc<Member>,
        request: RunAssignment,
    ) -> Result<Self, FailedRun> {
        let node = &attempt.distribution.0;
        attempt.task_started(request.task, worker);
        let task = Arc::new(RemoteTask {
            attempt: attempt.clone(),
            worker: worker.clone(),
            id: request.task,
            report: Arc::default(),
        });
        let reply = tokio::select! {
            biased;
            reply = node.host.rpc.call(&worker.rpc, &request, CALL_TIMEOUT) => reply,
            () = node.detector.until_lost(worker) => {
                return Err(FailedRun::Lost(Error::retry(format!("lost the worker {}", worker.name))));
            }
        };
        let first = match reply {
            Ok(PageReply::Declined) => {
                attempt.task_ended(task.id);
                return Err(FailedRun::Declined);
            }
            Ok(reply) => task.accept(reply).map_err(FailedRun::Error)?,
            Err(error) => return Err(task.failure(error)),
        };
        Ok(Self { rows: task.clone().rows_from(first), report: task.report.clone(), task: Some(task) })
    }
}

/// The same rows. `at_end` is called once they have ended, which is when their metrics are complete.
pub fn then_call(rows: BatchStream, mut at_end: impl FnMut() + Send + 'static) -> BatchStream {
    let nothing = stream::poll_fn(move |_| {
        at_end();
        Poll::Ready(None)
    });
    rows.chain(nothing).boxed()
}

/// A run on another node.
struct RemoteTask {
    attempt: Arc<AttemptState>,
    worker: Arc<Member>,
    id: TaskId,
    report: Arc<OnceLock<String>>,
}

struct ReceivedPage {
    rows: Vec<Bytes>,
    is_last: bool,
}

impl RemoteTask {
    fn accept(&self, reply: PageReply) -> Result<ReceivedPage> {
        self.attempt.distribution.0.detector.health().heard(&self.worker.name, Instant::now());
        match reply {
            PageReply::Partial { rows } => Ok(ReceivedPage { rows, is_last: false }),
            PageReply::Last { rows, report, cost } => {
                self.attempt.settings.note_cost(cost);
                if let Some(report) = report {
                    self.report.set(report).ok();
                }
                self.attempt.task_ended(self.id);
                Ok(ReceivedPage { rows, is_last: true })
            }
            PageReply::Undecodable(error) => Err(self.attempt.fail_delivery(error)),
            PageReply::Declined => Err(Error::internal("a worker declined an assignment that it had begun")),
        }
    }

    /// If the call did not get through, later queries avoid the worker.
    fn failure(&self, error: CallError) -> FailedRun {
        if let CallError::Refused(error) = error {
            return FailedRun::Error(error);
        }
        self.attempt.distribution.0.detector.health().lost(&self.worker.name, Instant::now());
        FailedRun::Lost(error.into())
    }

    /// The rows of `first` and of every later page. Each page is asked for once the one before it has been read.
    fn rows_from(self: Arc<Self>, first: ReceivedPage) -> BatchStream {
        let later = stream::try_unfold((self, first.is_last), async |(task, has_ended)| {
            if has_ended {
                return Ok(None);
            }
            let rpc = &task.attempt.distribution.0.host.rpc;
            let reply = rpc.call(&task.worker.rpc, &NextPage(task.id), CALL_TIMEOUT).await;
            let page = task.accept(reply.map_err(|error| task.failure(error).into_error())?)?;
            Ok(Some((page.rows, (task, page.is_last))))
        });
        let batches = |page: Result<Vec<Bytes>>| Ok::<_, Error>(stream::iter(pages::read(page?)?));
        stream::iter([Ok(first.rows)]).chain(later).map(batches).try_flatten().boxed()
    }
}

/// Dropping its call stops a run that has not answered. One that has, or whose answer is on its way, must be told.
impl Drop for RemoteTask {
    fn drop(&mut self) {
        if !self.attempt.task_ended(self.id) {
            return;
        }
        let node = &self.attempt.distribution.0;
        let rpc = node.host.rpc.clone();
        let worker = self.worker.clone();
        let request = DropPages(self.id);
        // This task outlives the query on purpose. The timeout of its call bounds it.
        node.network.spawn(async move { rpc.call(&worker.rpc, &request, DROP_TIMEOUT).await });
    }
}
