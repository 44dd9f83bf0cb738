//! Runs the tasks of one phase of a load on the query nodes.
//!
//! A task is a pure function of objects that never change, and it writes only under names of its own. So it can be tried
//! again anywhere, even while an earlier attempt is still running. Only the reply that the coordinator takes has any effect.
//!
//! A task says how much memory it needs. The coordinator gives no node more than fits, taking the others to be like itself.
//! Each node also makes its tasks wait for that memory, because several loads may share it.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use silt_core::catalog::{Catalog, Member, MemberState};
use silt_core::error::SqlState;
use silt_core::{Error, ErrorKind, NodeName, Result};
use silt_host::rpc::Request;
use silt_host::stall::note_progress;
use silt_log::{LoadPhase, OpenLoad, check_unchanged, open_load};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, sleep};

use crate::{Context, LoadSettings};

/// A task spends much of its time waiting for the store, so a node runs several for each core.
const TASKS_PER_THREAD: usize = 3;
/// How long a node is given no task after one of its tasks has failed. It doubles with each further failure.
const REST: Duration = Duration::from_secs(1);
/// The unit in which memory is reserved.
const PERMIT_BYTES: u64 = 1 << 10;

pub trait LoadTask: Request {
    /// About the most memory that it holds at once.
    fn memory_bytes(&self) -> u64;

    /// How much it reads, which decides how long it may take.
    fn input_bytes(&self) -> u64;
}

/// A query node's part in loads, both as their coordinator and as a runner of their tasks. It is cheap to clone.
#[derive(Clone)]
pub struct TableLoader {
    pub context: Context,
    pub settings: Arc<LoadSettings>,
    memory: Arc<Semaphore>,
}

/// What the coordinator knows of one node during a phase.
#[derive(Default)]
struct NodeTasks {
    tasks: usize,
    memory_bytes: u64,
    failures: u32,
    rests_until: Option<Instant>,
}

impl TableLoader {
    pub fn new(context: Context, settings: LoadSettings) -> Self {
        let memory = Arc::new(Semaphore::new(settings.memory_bytes.div_ceil(PERMIT_BYTES) as usize));
        Self { context: Context { store: context.store.background(), ..context }, settings: Arc::new(settings), memory }
    }

    /// Waits until this node has the memory. Work that needs more than the whole budget runs alone.
    pub async fn reserve(&self, memory_bytes: u64) -> Result<OwnedSemaphorePermit> {
        let permits = memory_bytes.min(self.settings.memory_bytes).div_ceil(PERMIT_BYTES);
        let permit = self.memory.clone().acquire_many_owned(permits.try_into().unwrap_or(u32::MAX)).await;
        silt_host::memory::admit().await?;
        permit.map_err(Error::internal)
    }

    /// Runs every task, and returns their replies in order. `check` sees each reply as it comes, and may end the phase.
    pub async fn run_phase<T: LoadTask>(
        &self,
        open: &OpenLoad,
        phase: LoadPhase,
        tasks: &[T],
        mut check: impl FnMut(&T::Reply) -> Result<()>,
    ) -> Result<Vec<T::Reply>> {
        open.note_progress(|it| (it.phase, it.tasks_done, it.tasks) = (phase, 0, tasks.len() as u64));
        let began = Instant::now();
        let mut waiting = VecDeque::from_iter((0..tasks.len()).map(|index| (index, 0)));
        let mut replies = BTreeMap::new();
        let mut nodes = BTreeMap::<NodeName, NodeTasks>::new();
        let mut running = FuturesUnordered::new();
        let mut ticks = tokio::time::interval(self.context.settings.scheduler_interval);
        ticks.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
        let mut last_busy = Instant::now();
        while replies.len() < tasks.len() {
            let catalog = self.context.log.latest().catalog;
            while let Some(&(index, failures)) = waiting.front()
                && let Some(node) = self.choose(&catalog, &mut nodes, tasks[index].memory_bytes())
            {
                waiting.pop_front();
                let name = node.name.clone();
                let attempt = self.attempt(node, &tasks[index], failures);
                running.push(attempt.map(move |reply| (index, failures, name, reply)));
            }
            if !running.is_empty() {
                last_busy = Instant::now();
            } else if last_busy.elapsed() > self.context.settings.job_timeout {
                return Err(Error::retry("no query node can run the load's tasks; nothing was written"));
            }
            let (index, failures, name, reply) = tokio::select! {
                biased;
                Some(ended) = running.next() => ended,
                _ = ticks.tick() => {
                    self.check_can_commit(open, &self.context.log.latest())?;
                    continue;
                }
            };
            let node = nodes.get_mut(&name).expect("a node that was given a task is known");
            node.tasks -= 1;
            node.memory_bytes -= tasks[index].memory_bytes();
            match reply {
                Ok(reply) => {
                    node.failures = 0;
                    check(&reply)?;
                    replies.insert(index, reply);
                    open.note_progress(|it| it.tasks_done += 1);
                    note_progress();
                }
                Err(error) if would_fail_anywhere(&error) => return Err(error),
                Err(error) => {
                    tracing::warn!(load = %open.load.id, node = %name, %error, "a task of a load failed");
                    metrics::counter!("silt_load_tasks_failed_total").increment(1);
                    if failures + 1 >= self.settings.max_task_attempts {
                        return Err(self.explain(open, error).await);
                    }
                    node.rest();
                    waiting.push_front((index, failures + 1));
                }
            }
        }
        tracing::info!(load = %open.load.id, phase = phase.as_str(), tasks = tasks.len(), took = ?began.elapsed(), "a load has finished a phase");
        Ok(replies.into_values().collect())
    }

    /// The objects of a load that has been aborted are deleted. If that may be why something failed, this says so instead.
    pub async fn explain(&self, open: &OpenLoad, error: Error) -> Error {
        if error.kind != ErrorKind::Corrupt {
            return error;
        }
        self.context.log.snapshot().await.and_then(|now| self.check_can_commit(open, &now)).err().unwrap_or(error)
    }

    /// Fails if the snapshot shows that the load is in vain, so that it need not run to its end to find that out.
    pub(super) fn check_can_commit(&self, open: &OpenLoad, snapshot: &silt_log::Snapshot) -> Result<()> {
        let load = &open.load;
        if snapshot.catalog.next.job <= load.id {
            // The snapshot is from before the load began.
            return Ok(());
        }
        open_load(&snapshot.catalog, load.id)?;
        load.bulk.map_or(Ok(()), |bulk| {
            check_unchanged(&snapshot.catalog, load.table, snapshot.last_write(load.table), bulk)
        })
    }

    /// Chooses the least busy node that has room for a task, and counts the task against it.
    fn choose(
        &self,
        catalog: &Catalog,
        nodes: &mut BTreeMap<NodeName, NodeTasks>,
        memory_bytes: u64,
    ) -> Option<Arc<Member>> {
        let max_tasks = TASKS_PER_THREAD * self.context.host.cores.background_threads();
        let has_room = |node: &NodeTasks| {
            let fits = node.tasks < max_tasks && node.memory_bytes + memory_bytes <= self.settings.memory_bytes;
            (fits || node.tasks == 0) && node.rests_until.is_none_or(|until| until <= Instant::now())
        };
        let is_working = |member: &&Arc<Member>| match member.state {
            MemberState::Up | MemberState::Starting => true,
            // A coordinator that is told to stop finishes its statement.
            MemberState::Draining => member.name == self.context.name,
            MemberState::Down => false,
        };
        let coordinator = catalog.members.get(&self.context.name);
        let pool = coordinator.map_or(catalog.default_pool(), |coordinator| catalog.pool(&coordinator.pool));
        let candidates = pool.members().filter(is_working);
        let chosen = candidates
            .filter(|member| nodes.get(&member.name).is_none_or(has_room))
            .min_by_key(|member| nodes.get(&member.name).map_or((0, 0), |node| (node.failures, node.tasks)))?;
        let node = nodes.entry(chosen.name.clone()).or_default();
        node.tasks += 1;
        node.memory_bytes += memory_bytes;
        Some(chosen.clone())
    }

    async fn attempt<T: LoadTask>(&self, node: Arc<Member>, task: &T, failures: u32) -> Result<T::Reply> {
        let call = self.context.host.rpc.call(&node.rpc, task, self.time_allowed(task.input_bytes(), failures));
        self.unless_lost(&node, async { Ok(call.await?) }).await
    }

    /// As for a job, it grows with the input and doubles with each failure.
    pub(super) fn time_allowed(&self, input_bytes: u64, failures: u32) -> Duration {
        (self.context.settings.job_timeout + Duration::from_secs(input_bytes >> 20)) * (1 << failures.min(6))
    }

    /// Waits for a call to a node, but only until the log marks that node as down.
    pub(super) async fn unless_lost<T>(&self, node: &Member, call: impl Future<Output = Result<T>>) -> Result<T> {
        let is_lost =
            |catalog: &Catalog| catalog.members.get(&node.name).is_none_or(|it| it.state == MemberState::Down);
        let lost = async {
            while !is_lost(&self.context.log.latest().catalog) {
                sleep(self.context.settings.scheduler_interval).await;
            }
        };
        tokio::select! {
            biased;
            reply = call => reply,
            () = lost => Err(Error::retry(format!("{} was lost during the load; nothing was written", node.name))),
        }
    }
}

/// A full disk is only one node's.
fn would_fail_anywhere(error: &Error) -> bool {
    matches!(error.kind, ErrorKind::Invalid(state) if state != SqlState::DISK_FULL)
}

impl NodeTasks {
    /// A node that has just died fails all its tasks at once, which counts as one failure.
    fn rest(&mut self) {
        if self.rests_until.is_none_or(|until| until <= Instant::now()) {
            self.rests_until = Some(Instant::now() + REST * (1 << self.failures.min(4)));
            self.failures += 1;
        }
    }
}
