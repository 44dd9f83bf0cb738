//! Runs the [cluster tasks](silt_core::catalog::ClusterTask) that are assigned to one node.
//!
//! Each run first claims its task, which shuts out every earlier run, this process's too. So a snapshot that a worker takes as
//! it starts has all that those will ever have committed, whatever they left in doubt.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::panic::AssertUnwindSafe;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use silt_core::catalog::{ClusterTask, ClusterTaskEdit, Edit, Member, TaskClaim};
use silt_core::{ClusterTaskId, Error, Result};
use tokio::time::{Instant, sleep};
use tokio_util::task::AbortOnDropHandle;

use super::LogClient;
use crate::{Maintenance, TaskCommand};

const FIRST_PAUSE: Duration = Duration::from_millis(100);
const LONGEST_PAUSE: Duration = Duration::from_secs(10);

/// The code for each kind of task.
#[derive(Clone, Default)]
pub struct TaskWorkers(BTreeMap<&'static str, TaskWorker>);

type TaskWorker = Arc<dyn Fn(TaskClaim) -> BoxFuture<'static, Result<()>> + Send + Sync>;

impl TaskWorkers {
    /// `work` must put its claim in every commit. It is dropped when its task moves, and is run again after an error or a
    /// panic. When it succeeds, the task is removed; until that is in the log, it may still be run again.
    pub fn add<F>(&mut self, kind: &'static str, work: impl Fn(TaskClaim) -> F + Send + Sync + 'static)
    where
        F: Future<Output = Result<()>> + Send + 'static,
    {
        let worker: TaskWorker = Arc::new(move |claim| work(claim).boxed());
        assert!(self.0.insert(kind, worker).is_none(), "two workers are called {kind}");
    }
}

impl LogClient {
    /// Dropping it stops them all.
    pub async fn keep_running_tasks(&self, me: &Member, workers: TaskWorkers) -> Infallible {
        let mut catalogs = self.watch();
        let mut running: BTreeMap<ClusterTaskId, AbortOnDropHandle<()>> = BTreeMap::new();
        loop {
            let catalog = catalogs.borrow_and_update().clone();
            let is_mine = |task: &ClusterTask| task.node.as_ref() == Some(&me.name) && catalog.twin_of(me).is_none();
            running.retain(|id, _| catalog.tasks.by_id.get(id).is_some_and(|task| is_mine(task)));
            for task in catalog.tasks.by_id.values().filter(|task| is_mine(task)) {
                let Some(worker) = workers.0.get(task.kind.as_str()) else { continue };
                running.entry(task.id).or_insert_with(|| {
                    let runs = self.clone().run_until_done(me.clone(), task.clone(), worker.clone());
                    AbortOnDropHandle::new(tokio::spawn(runs))
                });
            }
            metrics::gauge!("silt_cluster_tasks").set(running.len() as f64);
            let changed = catalogs
                .wait_for(|now| !now.tasks.by_id.ptr_eq(&catalog.tasks.by_id) || !now.members.ptr_eq(&catalog.members));
            if changed.await.is_err() {
                return std::future::pending().await;
            }
        }
    }

    async fn run_until_done(self, me: Member, task: Arc<ClusterTask>, worker: TaskWorker) {
        let mut pause = FIRST_PAUSE;
        loop {
            let began = Instant::now();
            let mut claim = None;
            let Err(error) = self.run_once(&me, task.id, &worker, &mut claim).await else { return };
            // A run that has been shut out, as by ALTER SOURCE, has not failed.
            if claim.is_some_and(|claim| self.latest().catalog.tasks.has_superseded(claim)) {
                pause = FIRST_PAUSE;
                sleep(pause).await;
                continue;
            }
            metrics::counter!("silt_cluster_task_failures_total", "kind" => task.kind.clone()).increment(1);
            tracing::warn!(task = %task.id, kind = task.kind, %error, "the task will be run again");
            pause = if began.elapsed() > LONGEST_PAUSE { FIRST_PAUSE } else { LONGEST_PAUSE.min(pause * 2) };
            sleep(pause).await;
        }
    }

    async fn run_once(
        &self,
        me: &Member,
        task: ClusterTaskId,
        worker: &TaskWorker,
        held: &mut Option<TaskClaim>,
    ) -> Result<()> {
        let command = TaskCommand::Claim { task, node: me.name.clone(), rpc: me.rpc.clone() };
        let accepted = self.propose(Maintenance::Task(command)).await?;
        let [Edit::Task(ClusterTaskEdit::Put(claimed))] = &accepted.edits[..] else {
            return Err(Error::internal("a claim made no generation"));
        };
        let (claim, mut catalogs) = (claimed.latest_claim(), self.watch());
        *held = Some(claim);
        // The task may move away and back before this node hears of either.
        let superseded = catalogs.wait_for(|catalog| catalog.tasks.has_superseded(claim)).map(drop);
        tokio::select! {
            biased;
            () = superseded => return Err(Error::retry("a later generation has begun")),
            outcome = AssertUnwindSafe(worker(claim)).catch_unwind() => {
                outcome.unwrap_or_else(|_| Err(Error::internal("the task has panicked")))?;
            }
        }
        self.propose(Maintenance::Task(TaskCommand::Finish(claim))).await.map(drop)
    }
}
