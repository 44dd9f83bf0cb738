//! One node's share of a [gathered](super::gather) scan: how it is asked for, run and sent back.
//!
//! A request carries the plan and the slices, and its reply the rows. That is all, unless the rows are more than a
//! [page](super::pages). Then the worker parks the rest under the attempt's lease, and the coordinator asks for more.
//! The coordinator's own share is run in place, and is never encoded as rows.

use std::collections::HashMap;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use datafusion::arrow::array::RecordBatch;
use datafusion::execution::TaskContext;
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::display::DisplayableExecutionPlan;
use datafusion_proto::bytes::{
    physical_plan_from_bytes_with_extension_codec, physical_plan_to_bytes_with_extension_codec,
};
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryFutureExt, TryStreamExt};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use silt_core::catalog::Member;
use silt_core::{Error, Result};
use silt_host::rpc::{Lane, Request};
use silt_scan::leaf::{PartSlice, ScanSpec};
use silt_sql::error::from_join;
use tokio::sync::{SetOnce, mpsc};
use tokio_util::task::AbortOnDropHandle;

use super::Distribution;
use super::codec::Divided;
use super::guard::{GuardExec, unseal};
use super::lease::{AttemptId, Lease};
use super::pages::{self, Page};
use crate::runtime::QueryId;
use crate::settings::QuerySettings;

type Plan = Arc<dyn ExecutionPlan>;

/// A share may take any time. It is the [attempt](super::attempt) that finds out whether its worker is still there.
const PATIENCE: Duration = Duration::from_hours(24 * 7);

/// What differs between the nodes that run one fragment.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Share {
    pub slices: Vec<PartSlice>,
    pub partitions: usize,
    pub parts_pruned: usize,
}

impl Share {
    pub fn rows_visited(&self) -> u64 {
        self.slices.iter().map(PartSlice::rows_visited).sum()
    }
}

/// A share's plan with its metrics, once it has ended, if the query is being analysed.
pub type Report = Arc<OnceLock<String>>;

#[derive(Serialize, Deserialize)]
pub struct Run {
    query: QueryId,
    attempt: AttemptId,
    settings: Arc<QuerySettings>,
    with_metrics: bool,
    fragment: Bytes,
    share: Share,
}

impl Request for Run {
    const METHOD: &'static str = "query.run";
    const LANE: Lane = Lane::Bulk;
    type Reply = Reply;
}

/// Asks for the next page of what was parked under this number.
#[derive(Serialize, Deserialize)]
pub struct More(u64);

impl Request for More {
    const METHOD: &'static str = "query.more";
    const LANE: Lane = Lane::Bulk;
    type Reply = Reply;
}

#[derive(Serialize, Deserialize)]
pub enum Reply {
    Last { rows: Bytes, report: Option<String> },
    Some { rows: Bytes, more: More },
    Undecodable(Error),
}

/// What the shares of one attempt have in common, on its coordinator.
pub struct Dispatch {
    pub distribution: Distribution,
    pub query: QueryId,
    pub attempt: AttemptId,
    pub settings: Arc<QuerySettings>,
    pub with_metrics: bool,
    /// Why a plan did not reach its worker: the network, or else that it could not be encoded or decoded.
    pub undelivered: Arc<SetOnce<Error>>,
    /// Each other node, once for every share of its that has not ended. Only they need watching, or stopping.
    pub awaited: Mutex<Vec<Arc<Member>>>,
}

impl Dispatch {
    /// It is encoded once for all nodes, without the slices of `scan`.
    pub fn encode(&self, fragment: &Plan, scan: &Arc<ScanSpec>) -> datafusion::common::Result<Bytes> {
        let codec = self.distribution.codec(Divided::Leaving(scan.clone()));
        physical_plan_to_bytes_with_extension_codec(fragment.clone(), &codec)
    }

    /// The rows of one share. Nothing happens until they are asked for.
    pub fn run(
        self: &Arc<Self>,
        member: &Arc<Member>,
        fragment: Bytes,
        share: Share,
        report: Report,
        context: &Arc<TaskContext>,
    ) -> BoxStream<'static, Result<RecordBatch>> {
        let (this, member, context) = (self.clone(), member.clone(), context.clone());
        let run = Run {
            query: self.query,
            attempt: self.attempt,
            settings: self.settings.clone(),
            with_metrics: self.with_metrics,
            fragment,
            share,
        };
        if member.name == self.distribution.0.me.name {
            return async move { this.run_here(run, context, report) }.try_flatten_stream().boxed();
        }
        self.awaited.lock().push(member.clone());
        enum Next {
            Run(Run),
            More(More),
        }
        let pages = stream::try_unfold(Some(Next::Run(run)), move |next| {
            let (this, member, report) = (this.clone(), member.clone(), report.clone());
            async move {
                let rpc = &this.distribution.0.host.rpc;
                let (rows, next) = match match next {
                    Some(Next::Run(run)) => rpc.call(&member.rpc, &run, PATIENCE).await?,
                    Some(Next::More(more)) => rpc.call(&member.rpc, &more, PATIENCE).await?,
                    None => return Ok(None),
                } {
                    Reply::Last { rows, report: text } => {
                        text.into_iter().for_each(|text| drop(report.set(text)));
                        let mut awaited = this.awaited.lock();
                        awaited.iter().position(|it| it.name == member.name).map(|at| awaited.swap_remove(at));
                        (rows, None)
                    }
                    Reply::Some { rows, more } => (rows, Some(Next::More(more))),
                    Reply::Undecodable(why) => return Err(this.undecodable(why)),
                };
                Ok(Some((stream::iter(pages::read(rows)?).map(Ok), next)))
            }
        });
        pages.try_flatten().boxed()
    }

    fn run_here(
        &self,
        run: Run,
        context: Arc<TaskContext>,
        report: Report,
    ) -> Result<BoxStream<'static, Result<RecordBatch>>> {
        let plan = self.distribution.decode(&run.fragment, run.share, &context).map_err(|why| self.undecodable(why))?;
        let rows = execute(&plan, context)?;
        let ending = stream::poll_fn(move |_| {
            if run.with_metrics {
                report.get_or_init(|| metrics_of(&plan));
            }
            None.into()
        });
        Ok(rows.chain(ending).boxed())
    }

    fn undecodable(&self, why: Error) -> Error {
        self.undelivered.set(why.clone()).ok();
        why
    }
}

fn execute(plan: &Plan, context: Arc<TaskContext>) -> Result<BoxStream<'static, Result<RecordBatch>>> {
    metrics::counter!("silt_query_tasks_total").increment(1);
    Ok(GuardExec::over(plan.clone()).execute(0, context).map_err(unseal)?.map_err(unseal).boxed())
}

fn metrics_of(plan: &Plan) -> String {
    DisplayableExecutionPlan::with_metrics(&**plan).indent(false).to_string()
}

/// The shares on this node whose next page is waiting to be asked for. Each leaves when its lease is over.
#[derive(Default)]
pub struct Parked(Mutex<HashMap<u64, mpsc::Receiver<Result<Reply>>>>);

/// The worker's side.
impl Distribution {
    /// Dropping it stops the share.
    pub(super) async fn run_share(self, run: Run) -> Result<Reply> {
        let running = self.0.threads.running.clone();
        AbortOnDropHandle::new(running.spawn(self.first_page(run))).await.map_err(|error| from_join(&error))?
    }

    async fn first_page(self, Run { query, attempt, settings, with_metrics, fragment, share }: Run) -> Result<Reply> {
        let lease = self.0.leases.take(attempt);
        let context = self.0.sessions.context(query, &settings, lease.clone());
        let plan = match self.decode(&fragment, share, &context) {
            Ok(plan) => plan,
            Err(why) => return Ok(Reply::Undecodable(why)),
        };
        let (mut rows, number) = (execute(&plan, context)?, self.0.host.random.next_u64());
        let reply = move |Page { rows, is_last }| match is_last {
            true => Reply::Last { rows, report: with_metrics.then(|| metrics_of(&plan)) },
            false => Reply::Some { rows, more: More(number) },
        };
        let first = pages::fill(&mut rows).await?;
        if !first.is_last {
            self.park(number, lease, rows, reply.clone());
        }
        Ok(reply(first))
    }

    /// The share goes on, a page ahead of its coordinator.
    fn park(
        self,
        number: u64,
        lease: Arc<Lease>,
        mut rows: BoxStream<'static, Result<RecordBatch>>,
        reply: impl Fn(Page) -> Reply + Send + Sync + 'static,
    ) {
        let (pages, parked) = mpsc::channel(1);
        self.0.parked.0.lock().insert(number, parked);
        let send_all = async move {
            while let Ok(slot) = pages.reserve().await {
                let page = pages::fill(&mut rows).await;
                let has_more = page.as_ref().is_ok_and(|page| !page.is_last);
                slot.send(page.map(&reply));
                if !has_more {
                    break;
                }
            }
            drop(rows);
            pages.closed().await;
        };
        // It outlives the request by design, and its lease bounds it.
        self.0.threads.running.clone().spawn(async move {
            tokio::select! {
                () = send_all => {}
                _ = lease.over() => {}
            }
            self.0.parked.0.lock().remove(&number);
        });
    }

    pub(super) async fn next_page(self, More(number): More) -> Result<Reply> {
        let gone = || Error::retry("a worker lost touch with the node that runs the query");
        let mut pages = self.0.parked.0.lock().remove(&number).ok_or_else(gone)?;
        let reply = pages.recv().await.ok_or_else(gone)??;
        let mut parked = self.0.parked.0.lock();
        if matches!(reply, Reply::Some { .. }) && !pages.is_closed() {
            parked.insert(number, pages);
        }
        Ok(reply)
    }

    fn decode(&self, fragment: &[u8], mut share: Share, context: &TaskContext) -> Result<Plan> {
        share.partitions = share.partitions.min(context.session_config().target_partitions());
        let codec = self.codec(Divided::Arriving(share, self.0.me.name.clone()));
        physical_plan_from_bytes_with_extension_codec(fragment, context, &codec).map_err(Error::unsupported)
    }
}
