//! The coordinator's side of a gather: it starts each assignment, and reads its rows.
//!
//! The coordinator's own assignment runs in place, and its rows are never encoded.

use std::sync::{Arc, OnceLock};
use std::task::Poll;
use std::time::Duration;

use bytes::Bytes;
use datafusion::execution::TaskContext;
use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};
use silt_core::catalog::Member;
use silt_core::{Error, Result};

use super::messages::{NextPage, PageReply, RunAssignment};
use super::pages;
use super::worker::{BatchStream, execute, metrics_of};
use crate::distributed::assignment::Assignment;
use crate::distributed::attempt::AttemptState;

/// An assignment may take any time. It is the attempt's heartbeat that notices a worker that is gone.
const CALL_TIMEOUT: Duration = Duration::from_hours(24 * 7);

/// One assignment, and the node that runs it.
#[derive(Clone)]
pub(super) struct GatherTask {
    pub member: Arc<Member>,
    pub assignment: Assignment,
    /// The plan that ran, with its metrics. It is set when the task ends, and only under `EXPLAIN ANALYZE`.
    pub report: Arc<OnceLock<String>>,
}

enum PageRequest {
    First(RunAssignment),
    Next(NextPage),
}

impl GatherTask {
    /// The task's rows. Nothing is sent or run until the stream is polled.
    pub fn rows(&self, attempt: &Arc<AttemptState>, fragment: Bytes, context: &Arc<TaskContext>) -> BatchStream {
        let request = RunAssignment {
            query: attempt.query,
            attempt: attempt.id,
            settings: attempt.settings.clone(),
            with_metrics: attempt.with_metrics,
            fragment,
            assignment: self.assignment.clone(),
        };
        let attempt = attempt.clone();
        let report = self.report.clone();
        if self.member.name == attempt.distribution.0.me.name {
            let context = context.clone();
            async move { run_here(&attempt, request, context, report) }.try_flatten_stream().boxed()
        } else {
            run_remotely(attempt, self.member.clone(), request, report)
        }
    }
}

fn run_here(
    attempt: &AttemptState,
    request: RunAssignment,
    context: Arc<TaskContext>,
    report: Arc<OnceLock<String>>,
) -> Result<BatchStream> {
    let plan = match attempt.distribution.decode_fragment(&request.fragment, request.assignment, &context) {
        Ok(plan) => plan,
        Err(error) => return Err(attempt.fail_delivery(error)),
    };
    let rows = execute(&plan, context)?;
    // This stream is empty. It is polled once the rows have ended, which is when the metrics are complete.
    let record_metrics = stream::poll_fn(move |_| {
        if request.with_metrics {
            report.get_or_init(|| metrics_of(&plan));
        }
        Poll::Ready(None)
    });
    Ok(rows.chain(record_metrics).boxed())
}

fn run_remotely(
    attempt: Arc<AttemptState>,
    worker: Arc<Member>,
    request: RunAssignment,
    report: Arc<OnceLock<String>>,
) -> BatchStream {
    attempt.task_started(&worker);
    let pages = stream::try_unfold(Some(PageRequest::First(request)), move |request| {
        let attempt = attempt.clone();
        let worker = worker.clone();
        let report = report.clone();
        async move {
            let Some(request) = request else { return Ok::<_, Error>(None) };
            let (rows, next) = fetch_page(&attempt, &worker, request, &report).await?;
            let batches = stream::iter(pages::read(rows)?).map(Ok);
            Ok(Some((batches, next.map(PageRequest::Next))))
        }
    });
    pages.try_flatten().boxed()
}

/// Returns one page, and the request for the next unless it was the last.
async fn fetch_page(
    attempt: &AttemptState,
    worker: &Member,
    request: PageRequest,
    report: &OnceLock<String>,
) -> Result<(Bytes, Option<NextPage>)> {
    let rpc = &attempt.distribution.0.host.rpc;
    let reply = match request {
        PageRequest::First(request) => rpc.call(&worker.rpc, &request, CALL_TIMEOUT).await?,
        PageRequest::Next(request) => rpc.call(&worker.rpc, &request, CALL_TIMEOUT).await?,
    };
    match reply {
        PageReply::Partial { rows, next } => Ok((rows, Some(next))),
        PageReply::Last { rows, report: text } => {
            if let Some(text) = text {
                report.set(text).ok();
            }
            attempt.task_ended(worker);
            Ok((rows, None))
        }
        PageReply::Undecodable(error) => Err(attempt.fail_delivery(error)),
    }
}
