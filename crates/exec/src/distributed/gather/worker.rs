//! A worker's side of a gather: it runs one assignment, and hands out the result a page at a time.
//!
//! Until the first page is sent, the work belongs to the request, and stops if the request is dropped. After that it
//! belongs to the attempt's lease. The worker makes one page ahead of the coordinator and then waits, so a slow client
//! exerts backpressure on the scan.

use std::collections::HashMap;
use std::sync::Arc;

use datafusion::arrow::array::RecordBatch;
use datafusion::execution::TaskContext;
use datafusion_proto::bytes::physical_plan_from_bytes_with_extension_codec;
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt};
use parking_lot::Mutex;
use silt_core::{Error, Result};
use silt_scan::leaf::ScanExec;
use silt_sql::error::from_join;
use tokio::sync::mpsc;
use tokio_util::task::AbortOnDropHandle;

use super::messages::{DropPages, NextPage, PageReply, RunAssignment};
use super::pages::{self, RowPage};
use crate::Plan;
use crate::distributed::Distribution;
use crate::distributed::assignment::Assignment;
use crate::distributed::codec::DividedScan;
use crate::distributed::lease::{Lease, TaskId, lease_lost};
use crate::distributed::task_root::{TaskRootExec, decode_error};
use crate::explain::WorkerReport;
use crate::runtime::QueryProgress;

pub(super) type BatchStream = BoxStream<'static, Result<RecordBatch>>;

/// The results whose next page is waiting to be asked for, by their tasks. An entry is removed when its last page is
/// taken, its pages are dropped or its lease is over.
#[derive(Default)]
pub struct PendingPages(Mutex<HashMap<TaskId, mpsc::Receiver<Result<PageReply>>>>);

impl Distribution {
    /// Answers [`RunAssignment`]. Dropping the future stops the work.
    pub(in crate::distributed) async fn run_assignment(self, request: RunAssignment) -> Result<PageReply> {
        let threads = self.0.threads.running.clone();
        let task = AbortOnDropHandle::new(threads.spawn(self.first_page(request)));
        task.await.map_err(|error| from_join(&error))?
    }

    async fn first_page(self, request: RunAssignment) -> Result<PageReply> {
        let RunAssignment { query, attempt, task, settings, with_metrics, only_if_warm, fragment, assignment } =
            request;
        let lease = self.0.leases.acquire(attempt);
        silt_host::memory::admit().await?;
        let context = self.0.sessions.context(query, &settings, lease.clone());
        let plan = match self.decode_fragment(&fragment, assignment, &context) {
            Ok(plan) => plan,
            Err(error) => return Ok(PageReply::Undecodable(error)),
        };
        if only_if_warm && !is_warm(&plan).await? {
            return Ok(PageReply::Declined);
        }
        let progress = QueryProgress::of(&context);
        let mut rows = execute(&plan, context)?;
        let to_reply = move |RowPage { rows, is_last }| {
            if is_last {
                PageReply::Last { rows, report: with_metrics.then(|| metrics_of(&plan)), cost: progress.take_cost() }
            } else {
                PageReply::Partial { rows }
            }
        };
        let first = pages::fill(&mut rows).await?;
        if !first.is_last {
            self.spawn_later_pages(task, lease, rows, to_reply.clone());
        }
        Ok(to_reply(first))
    }

    /// Goes on making pages in the background, one ahead of the coordinator.
    fn spawn_later_pages(
        self,
        task: TaskId,
        lease: Arc<Lease>,
        mut rows: BatchStream,
        to_reply: impl Fn(RowPage) -> PageReply + Send + Sync + 'static,
    ) {
        let (sender, receiver) = mpsc::channel(1);
        self.0.pending_pages.0.lock().insert(task, receiver);
        let send_all = async move {
            while let Ok(permit) = sender.reserve().await {
                let page = tokio::select! {
                    page = pages::fill(&mut rows) => page,
                    () = sender.closed() => break,
                };
                let has_more = page.as_ref().is_ok_and(|page| !page.is_last);
                permit.send(page.map(&to_reply));
                if !has_more {
                    break;
                }
            }
            // The operators free their memory now, but the entry must stay until the last page has been taken.
            drop(rows);
            sender.closed().await;
        };
        // This task outlives the request on purpose. The lease bounds it.
        self.0.threads.running.clone().spawn(async move {
            tokio::select! {
                () = send_all => {}
                _ = lease.over() => {}
            }
            self.0.pending_pages.0.lock().remove(&task);
        });
    }

    /// Answers [`NextPage`].
    pub(in crate::distributed) async fn next_page(self, NextPage(task): NextPage) -> Result<PageReply> {
        let mut receiver = self.0.pending_pages.0.lock().remove(&task).ok_or_else(lease_lost)?;
        let reply = receiver.recv().await.ok_or_else(lease_lost)??;
        // If the sender is gone, its task has already cleaned up, and nothing would remove an entry that we put back.
        let mut pending = self.0.pending_pages.0.lock();
        if matches!(reply, PageReply::Partial { .. }) && !receiver.is_closed() {
            pending.insert(task, receiver);
        }
        Ok(reply)
    }

    /// Answers [`DropPages`].
    pub(in crate::distributed) async fn drop_pages(self, DropPages(task): DropPages) -> Result<()> {
        self.0.pending_pages.0.lock().remove(&task);
        Ok(())
    }

    /// Decodes a fragment, and gives its divided scan the rows of `assignment`.
    pub(super) fn decode_fragment(
        &self,
        fragment: &[u8],
        mut assignment: Assignment,
        context: &TaskContext,
    ) -> Result<Plan> {
        assignment.partitions = assignment.partitions.min(context.session_config().target_partitions());
        let codec = self.codec(DividedScan::Decoding(assignment, self.0.me.name.clone()));
        physical_plan_from_bytes_with_extension_codec(fragment, context, &codec).map_err(Error::unsupported)
    }
}

/// Whether this node has cached most of the blocks of a fragment's assignment.
pub(super) async fn is_warm(fragment: &Plan) -> Result<bool> {
    // The divided scan is below the last child of each operator, which is the only one or the probe side of a join.
    let operators = std::iter::successors(Some(fragment), |operator| operator.children().last().copied());
    match operators.last().and_then(|leaf| leaf.downcast_ref::<ScanExec>()) {
        Some(scan) => scan.is_mostly_cached().await,
        None => Err(Error::internal("a fragment has no scan")),
    }
}

/// Starts a fragment, which has one partition.
pub(super) fn execute(plan: &Plan, context: Arc<TaskContext>) -> Result<BatchStream> {
    metrics::counter!("silt_query_tasks_total").increment(1);
    let batches = TaskRootExec::over(plan.clone()).execute(0, context).map_err(decode_error)?;
    Ok(batches.map_err(decode_error).boxed())
}

pub(super) fn metrics_of(plan: &Plan) -> String {
    WorkerReport::encode(&**plan)
}
