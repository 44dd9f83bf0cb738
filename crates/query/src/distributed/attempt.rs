//! One attempt at a query on several nodes, as its coordinator sees it.
//!
//! A worker that is killed fails the query, but with an error that does not name it. One that is paused fails nothing.
//! So the coordinator asks: every so often while the query runs, and again once it has failed. Whoever does not answer
//! is left out of the next attempt, and of other queries until the log has noticed too.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use datafusion::arrow::array::RecordBatch;
use datafusion::execution::TaskContext;
use datafusion::physical_plan::{ExecutionPlan, execute_stream};
use datafusion_distributed::DistributedExec;
use futures::future::join_all;
use futures::{FutureExt, TryStreamExt};
use itertools::Itertools;
use metrics::counter;
use silt_core::catalog::Member;
use silt_core::{Error, NodeName, Result};
use silt_host::stall::waiting_for;
use silt_sql::scratch;
use tokio::sync::mpsc;

use super::guard::unseal;
use super::lease::Keep;
use super::share::Dispatch;

const ASK_EVERY: Duration = Duration::from_millis(250);
const ANSWER_WITHIN: Duration = Duration::from_millis(1250);
/// Once rows have left, a lost worker fails the query, so it is given longer to turn up.
const ANSWER_WITHIN_ONCE_ROWS_HAVE_LEFT: Duration = Duration::from_secs(4);
/// A result of up to this many rows is held back until it is complete, so that its query can always be run again.
const HELD_ROWS: usize = 4096;

pub struct Attempt {
    pub(super) dispatch: Arc<Dispatch>,
    pub(super) plan: Arc<dyn ExecutionPlan>,
    pub(super) context: Arc<TaskContext>,
    pub(super) rows: Arc<OnceLock<Rows>>,
    /// Whether workers may be running tasks of it.
    pub(super) is_under_way: bool,
}

/// What became of an attempt's rows. It is decided once: a pump that is being stopped may still run for a moment, and
/// must not send rows beside those of the next attempt.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Rows {
    Released,
    Withheld,
}

/// Why an attempt failed, by what can be done about it.
pub enum Failure {
    /// Run it again, on the nodes that are left.
    LostWorker(Error),
    /// Run it again on this node alone.
    Unsendable(Error),
    /// It may have been a broken connection, which is worth one more try.
    Passing(Error),
    Final(Error),
}

impl Attempt {
    pub fn plan(&self) -> &Arc<dyn ExecutionPlan> {
        &self.plan
    }

    /// The work itself, for whichever threads suit it. Hand it to [`Self::oversee`].
    pub fn pump(&self, to: mpsc::Sender<RecordBatch>) -> impl Future<Output = Result<()>> + Send + use<> {
        let (plan, context, fate) = (self.plan.clone(), self.context.clone(), self.rows.clone());
        async move {
            let mut stream =
                scratch::counted_in(context.memory_pool(), || execute_stream(plan, context.clone())).map_err(unseal)?;
            let (mut held, mut rows) = (Vec::new(), 0);
            loop {
                let batch = stream.try_next().await.map_err(unseal)?;
                let is_over = batch.is_none();
                rows += batch.as_ref().map_or(0, RecordBatch::num_rows);
                held.extend(batch.filter(|batch| batch.num_rows() > 0));
                if (is_over || rows > HELD_ROWS) && *fate.get_or_init(|| Rows::Released) == Rows::Released {
                    for batch in held.drain(..) {
                        to.send(batch).await.ok();
                    }
                }
                if is_over || to.is_closed() {
                    return Ok(());
                }
            }
        }
    }

    /// Keeps the workers' leases while `pump` runs. If it fails or is dropped, they are ended.
    pub async fn oversee(mut self, pump: impl Future<Output = Result<()>>) -> Result<(), Failure> {
        self.is_under_way = true;
        let (error, silent) = tokio::select! {
            biased;
            outcome = pump => match outcome {
                Ok(()) => {
                    // Stages end by themselves. A share whose rows were not all wanted does not.
                    self.is_under_way = !self.plan.is::<DistributedExec>() && !self.workers().is_empty();
                    return Ok(());
                }
                Err(error) => (error, None),
            },
            error = self.dispatch.undelivered.wait() => (error.clone(), None),
            name = self.until_one_is_silent() => (Error::retry(format!("lost the worker {name}")), Some(name)),
        };
        let failure = match self.dispatch.undelivered.get() {
            _ if *self.rows.get_or_init(|| Rows::Withheld) == Rows::Released => return Err(Failure::Final(error)),
            Some(why) if !why.is_retry() => Failure::Unsendable(why.clone()),
            _ if !error.is_retry() => return Err(Failure::Final(error)),
            _ if silent.is_some() || self.first_silent().await.is_some() => Failure::LostWorker(error),
            _ => Failure::Passing(error),
        };
        counter!("silt_query_failed_attempts_total").increment(1);
        Err(failure)
    }

    fn workers(&self) -> Vec<Arc<Member>> {
        self.dispatch.awaited.lock().iter().unique_by(|member| &member.name).cloned().collect()
    }

    async fn until_one_is_silent(&self) -> NodeName {
        loop {
            let describe = || format!("the workers {}", self.workers().iter().map(|worker| &worker.name).join(", "));
            waiting_for(describe, tokio::time::sleep(ASK_EVERY)).await;
            if let Some(name) = self.first_silent().await {
                return name;
            }
        }
    }

    /// Renews every lease, and has the node avoid each worker that does not answer.
    async fn first_silent(&self) -> Option<NodeName> {
        let keep = || Keep { attempt: self.dispatch.attempt, is_wanted: true };
        let patience =
            if self.rows.get() == Some(&Rows::Released) { ANSWER_WITHIN_ONCE_ROWS_HAVE_LEFT } else { ANSWER_WITHIN };
        let (node, request) = (&self.dispatch.distribution.0, keep());
        node.leases.keep(keep());
        let workers = self.workers();
        let ask = workers.iter().map(|member| {
            node.host.rpc.call(&member.rpc, &request, patience).map(|answer| answer.err().map(|_| member.name.clone()))
        });
        let silent: Vec<_> = join_all(ask.collect::<Vec<_>>()).await.into_iter().flatten().collect();
        silent.iter().for_each(|name| self.dispatch.distribution.avoid(name));
        silent.into_iter().next()
    }
}

impl Drop for Attempt {
    fn drop(&mut self) {
        if !self.is_under_way {
            return;
        }
        let (node, workers, attempt) = (self.dispatch.distribution.0.clone(), self.workers(), self.dispatch.attempt);
        node.leases.keep(Keep { attempt, is_wanted: false });
        // It outlives the query by design, and its timeout bounds it.
        self.dispatch.distribution.0.network.spawn(async move {
            let end = Keep { attempt, is_wanted: false };
            let calls: Vec<_> =
                workers.iter().map(|member| node.host.rpc.call(&member.rpc, &end, ANSWER_WITHIN)).collect();
            join_all(calls).await;
        });
    }
}
