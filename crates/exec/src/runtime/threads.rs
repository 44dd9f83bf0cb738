//! The threads that queries run on: one pool for planning and small queries, one for large queries, and one for those that have
//! been [demoted](super::fairness).
//!
//! Tokio does not preempt a task, and a scan runs for long between yields. On shared threads, a small query would wait
//! behind every partition of a large one at each of its steps. In a pool of its own it waits only for the kernel, which
//! is told to put it first.
//!
//! Planning does not yield at all. So the pool for small queries has one thread more than any role but `silt` may use at once,
//! and a statement that is slow to plan [leaves the pool](super::long_polls).
//!
//! Large queries also pass through [admission control](super::admission), and under a flood any query may be [shed](super::shedding).
//!
//! A simulated host has no threads, so there every pool is the runtime that the engine was made on.

use std::any::Any;
use std::collections::BTreeMap;
use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Instant;

use datafusion::arrow::array::RecordBatch;
use datafusion::common::runtime::{JoinSetTracer, set_join_set_tracer};
use datafusion::prelude::SessionConfig;
use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use silt_core::Result;
use silt_core::access::RoleId;
use silt_host::stall;
use silt_host::{Cores, ThreadPriority, memory};
use silt_sql::error::from_join;
use silt_sql::{cancel, scratch};
use tokio::runtime::{Builder, Handle, Runtime};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};
use tokio_util::sync::PollSemaphore;
use tokio_util::task::AbortOnDropHandle;

use super::admission::{Holdup, QueryAdmission};
use super::fairness::{self, CpuAccount, CpuLedger, Demotion};
use super::long_polls;
use super::outlines::{Outline, Outlines};
use super::progress::QueryProgress;
use super::queue_length::QueueLength;
use super::shedding::{RoleLoad, Shedding};
use crate::settings::EngineSettings;

/// Plans are walked recursively, so stacks are large. This takes address space, and memory only as it is used.
const STACK_BYTES: usize = 128 << 20;
/// This many roles can each have all of their turns outside the pool for small queries.
const SLOW_ROLES: usize = 4;

/// The threads that tasks run on. Those that serve the network must stay free to answer heartbeats.
#[derive(Clone)]
pub struct TaskThreads {
    pub planning: Handle,
    pub running: Handle,
    /// For long work that no client is waiting for. Wrap it in [`Self::giving_way`].
    pub demoted: Handle,
    ledger: Arc<CpuLedger>,
}

impl TaskThreads {
    /// Makes a task that belongs to no query count towards how busy the cores are.
    pub fn metered<F: Future>(&self, task: F) -> impl Future<Output = F::Output> + use<F> {
        self.ledger.clone().metered(Box::pin(task), drop)
    }

    /// Makes a task on the demoted threads rest while queries need the cores.
    pub fn giving_way<F: Future>(&self, task: F) -> impl Future<Output = F::Output> + use<F> {
        self.ledger.clone().giving_way(Box::pin(task))
    }
}

/// Learns from one query whether those of its [outline](super::outlines) need admission. Keep it until the query has ended.
pub struct OutlineWatch {
    /// Absent unless the node is overloaded.
    outline: Option<(Outline, Outlines)>,
    account: Option<Arc<CpuAccount>>,
}

impl OutlineWatch {
    /// Names the query's session.
    #[must_use]
    pub fn of(mut self, session: &SessionConfig) -> Self {
        self.account = self.outline.as_ref().and_then(|_| session.get_extension());
        self
    }
}

impl Drop for OutlineWatch {
    fn drop(&mut self) {
        if let Some(((outline, outlines), account)) = self.outline.as_ref().zip(self.account.as_ref()) {
            outlines.note(*outline, account.first_queue());
        }
    }
}

pub struct Threads {
    count: usize,
    small: ThreadPool,
    /// How many more threads of that pool each role may use.
    turns: Mutex<BTreeMap<RoleId, Arc<Semaphore>>>,
    /// The same for all those roles together. It leaves `silt` a thread, on which to cancel their queries.
    shared_turns: Arc<Semaphore>,
    /// How many more threads may leave that pool.
    spare_threads: Arc<Semaphore>,
    large: ThreadPool,
    demoted: ThreadPool,
    /// One thread, so that no query's task queues behind a long step of upkeep. It has the priority of scans, since a busy node needs its summaries most.
    summaries: ThreadPool,
    ledger: Arc<CpuLedger>,
    admission: QueryAdmission,
    shedding: Shedding,
    outlines: Outlines,
    queue: Arc<Mutex<QueueLength>>,
    /// Each large query that has started holds a clone, so the reference count is their number plus one.
    running: Arc<()>,
}

impl Threads {
    pub fn start(settings: &EngineSettings, cores: &Cores) -> Result<Self> {
        // It fails only if another engine in this process has set the same tracer.
        set_join_set_tracer(&Inherit).ok();
        let count = settings.thread_count()?;
        let small = ThreadPool::start("small-query", count + 2, SLOW_ROLES * count, cores, || {})?;
        let large = ThreadPool::start("large-query", count, 0, cores, || ThreadPriority::Scan.adopt())?;
        let demoted = ThreadPool::start("demoted-query", count, 0, cores, || {
            ThreadPriority::Background.adopt();
            fairness::join_demoted_pool();
        })?;
        let summaries = ThreadPool::start("summaries", 1, 0, cores, || ThreadPriority::Scan.adopt())?;
        // A simulation must not depend on how long its work really takes.
        let ledger = match settings.demote_after {
            _ if cores.are_simulated() => CpuLedger::new(fairness::SIMULATED_CORES, None),
            after if after.is_zero() => CpuLedger::new(count, None),
            after => CpuLedger::new(count, Some(Demotion { after, pool: demoted.handle.clone() })),
        };
        let admission = QueryAdmission::new(ledger.clone(), count, settings.max_queue_wait);
        let queue = Arc::new(Mutex::new(QueueLength::new(Instant::now())));
        let (turns, shared_turns) = (Mutex::default(), Arc::new(Semaphore::new(count + 1)));
        Ok(Self {
            count,
            small,
            turns,
            shared_turns,
            spare_threads: Arc::new(Semaphore::new(SLOW_ROLES * count)),
            large,
            demoted,
            summaries,
            ledger,
            admission,
            shedding: Shedding::new(count, settings.max_queue_wait),
            outlines: Outlines::default(),
            queue,
            running: Arc::default(),
        })
    }

    pub fn count(&self) -> usize {
        self.count
    }

    pub fn ledger(&self) -> &Arc<CpuLedger> {
        &self.ledger
    }

    /// The threads for the tasks that this node runs for other nodes' queries.
    pub fn for_tasks(&self) -> TaskThreads {
        TaskThreads {
            planning: self.small.handle.clone(),
            running: self.large.handle.clone(),
            demoted: self.demoted.handle.clone(),
            ledger: self.ledger.clone(),
        }
    }

    pub(super) fn for_summaries(&self) -> Handle {
        self.summaries.handle.clone()
    }

    pub fn queries_waiting(&self) -> f64 {
        // One query may well use every thread without waiting, so it is not counted. Nor is our own reference.
        let beside_one = Arc::strong_count(&self.running).saturating_sub(2) as u32;
        let waiting = if self.large.has_idle_thread() && self.demoted.has_idle_thread() { 0 } else { beside_one };
        self.queue.lock().length(Instant::now(), waiting)
    }

    /// Refuses a role's new query if the node is too busy even to plan it.
    pub fn check_room_for(&self, role: RoleId, sql: Option<&str>) -> Result<OutlineWatch> {
        let outline = sql.filter(|_| self.admission.has_lately_refused()).and_then(|sql| Outline::of(role, sql));
        if let Some(queue) = outline.and_then(|outline| self.outlines.queue_of(outline)) {
            self.admission.check(queue)?;
        }
        self.shedding.check(role, &self.admission)?;
        Ok(OutlineWatch { outline: outline.map(|outline| (outline, self.outlines.clone())), account: None })
    }

    /// Starts a role's `work` at once, in the pool for small queries. Dropping the returned future stops it.
    pub fn spawn_small<T: Send + 'static, F: Future<Output = Result<T>> + Send + 'static>(
        &self,
        role: RoleId,
        work: F,
    ) -> impl Future<Output = Result<T>> + use<T, F> {
        let mut turns = self.turns_of(role).map(|own| ThreadTurns::new(own, self.shared_turns.clone()));
        let spare_threads = self.small.owned.is_some().then(|| self.spare_threads.clone());
        let load = self.shedding.load_of(role);
        let mut unstarted = Some(load.unstarted.join());
        self.spawn(&self.small, Instant::now(), Some(load), async move {
            let mut work = pin!(cancel::Scope::current().or_when(long_polls::make_way).enclose(work));
            poll_fn(|context| {
                // A turn lasts for one poll, so work that waits for anything holds none.
                let [_own_turn, shared_turn] =
                    if let Some(turns) = &mut turns { ready!(turns.poll_take(context)) } else { [None, None] };
                unstarted.take();
                match &spare_threads {
                    Some(spare_threads) => {
                        long_polls::watch(shared_turn, spare_threads, || work.as_mut().poll(context))
                    }
                    None => work.as_mut().poll(context),
                }
            })
            .await
        })
    }

    fn takes_turns(&self, role: RoleId) -> bool {
        role != RoleId::ADMIN && self.small.owned.is_some()
    }

    fn turns_of(&self, role: RoleId) -> Option<Arc<Semaphore>> {
        if !self.takes_turns(role) {
            return None;
        }
        let mut turns = self.turns.lock();
        turns.retain(|_, of_role| Arc::strong_count(of_role) > 1);
        Some(Arc::clone(turns.entry(role).or_insert_with(|| Arc::new(Semaphore::new(self.count)))))
    }

    /// Waits for admission, and then runs `work` in the pool for large queries. Dropping the future stops it. The work
    /// sends its rows to `output`, which is full if it is waiting for its client.
    pub async fn run_large<T: Send + 'static>(
        self: &Arc<Self>,
        account: &CpuAccount,
        progress: Arc<QueryProgress>,
        output: &mpsc::Sender<RecordBatch>,
        work: impl Future<Output = Result<T>> + Send + 'static,
    ) -> Result<T> {
        let queued = Instant::now();
        let (threads, role, account, output) = (Arc::clone(self), account.role(), account.clone(), output.clone());
        let admitted = async move {
            let start = || async {
                let _running = Arc::clone(&threads.running);
                threads.spawn(&threads.large, queued, None, work).await
            };
            let holdup = || match output.capacity() {
                0 => Holdup::Client,
                _ if progress.is_cold() => Holdup::Store,
                _ => Holdup::Other,
            };
            threads.admission.run(&account, holdup, start).await
        };
        // The caller may have to wait for its role's turn. It could not give back a permit meanwhile, and other roles need those.
        if self.takes_turns(role) { self.spawn(&self.small, queued, None, admitted).await } else { admitted.await }
    }

    /// Starts `work` at once in the pool for large queries. It is for the hedge of a query that was already admitted,
    /// which must not queue behind the queries that are waiting for the same worker. Dropping the future stops it.
    pub async fn run_admitted<T: Send + 'static>(
        &self,
        work: impl Future<Output = Result<T>> + Send + 'static,
    ) -> Result<T> {
        self.spawn(&self.large, Instant::now(), None, work).await
    }

    fn spawn<T: Send + 'static, F: Future<Output = Result<T>> + Send + 'static>(
        &self,
        pool: &ThreadPool,
        queued: Instant,
        load: Option<Arc<RoleLoad>>,
        work: F,
    ) -> impl Future<Output = Result<T>> + use<T, F> {
        let queue = Arc::clone(&self.queue);
        let work = self.ledger.clone().metered(Box::pin(work), move |used| load.iter().for_each(|it| it.add(used)));
        let (scope, guard) = cancel::Scope::current().guarded();
        let task = pool.handle.spawn(scope.enclose(stall::inherit(memory::inherit(async move {
            metrics::histogram!("silt_query_queue_seconds").record(queued.elapsed());
            queue.lock().add_wait(Instant::now(), queued.elapsed());
            work.await
        }))));
        AbortOnDropHandle::new(task).map(move |joined| {
            drop(guard);
            joined.unwrap_or_else(|error| Err(from_join(&error)))
        })
    }
}

/// Makes DataFusion's own tasks part of the statement that spawned them: their waits, their functions' results, their
/// allocations and their time all count as its, and they are cancelled with it. A process can have only one such tracer.
struct Inherit;

type Erased = Box<dyn Any + Send>;

impl JoinSetTracer for Inherit {
    fn trace_future(&self, task: BoxFuture<'static, Erased>) -> BoxFuture<'static, Erased> {
        let task = cancel::Scope::current().enclose(stall::inherit(memory::inherit(scratch::inherit(task)))).boxed();
        match CpuAccount::current() {
            Some(account) => account.run(task).boxed(),
            None => task,
        }
    }

    fn trace_block(&self, work: Box<dyn FnOnce() -> Erased + Send>) -> Box<dyn FnOnce() -> Erased + Send> {
        work
    }
}

/// One task's place in the queues for its role's threads, and then for those of all roles.
struct ThreadTurns {
    own: PollSemaphore,
    shared: PollSemaphore,
    own_turn: Option<OwnedSemaphorePermit>,
}

impl ThreadTurns {
    fn new(own: Arc<Semaphore>, shared: Arc<Semaphore>) -> Self {
        Self { own: PollSemaphore::new(own), shared: PollSemaphore::new(shared), own_turn: None }
    }

    fn poll_take(&mut self, context: &mut Context<'_>) -> Poll<[Option<OwnedSemaphorePermit>; 2]> {
        if self.own_turn.is_none() {
            self.own_turn = ready!(self.own.poll_acquire(context));
        }
        self.shared.poll_acquire(context).map(|shared_turn| [self.own_turn.take(), shared_turn])
    }
}

/// A runtime that may be dropped from async code.
struct ThreadPool {
    handle: Handle,
    /// Absent on a simulated host.
    owned: Option<Runtime>,
}

impl ThreadPool {
    fn start(name: &str, threads: usize, spare_threads: usize, cores: &Cores, on_start: fn()) -> Result<Self> {
        if cores.are_simulated() {
            return Ok(Self { handle: Handle::current(), owned: None });
        }
        let mut builder = Builder::new_multi_thread();
        // New queries arrive on the global queue. By default, a thread would run dozens of long tasks before it looked
        // there.
        builder.worker_threads(threads).thread_name(name).thread_stack_size(STACK_BYTES).global_queue_interval(2);
        // These read and write the files of queries that spill, or replace the threads that leave.
        builder.max_blocking_threads(threads + spare_threads);
        let runtime = builder.on_thread_start(on_start).enable_all().build()?;
        Ok(Self { handle: runtime.handle().clone(), owned: Some(runtime) })
    }

    fn has_idle_thread(&self) -> bool {
        let metrics = self.handle.metrics();
        // The count is odd while a thread is parked.
        (0..metrics.num_workers()).any(|worker| metrics.worker_park_unpark_count(worker) % 2 == 1)
    }
}

impl Drop for ThreadPool {
    fn drop(&mut self) {
        // An async task may not wait for the threads, and glibc can crash if they are detached as they exit.
        // So another thread joins them, and is never detached itself.
        let runtime = self.owned.take();
        std::mem::forget(std::thread::spawn(move || drop(runtime)));
    }
}

#[cfg(all(test, target_os = "linux", target_env = "gnu"))]
mod tests {
    use std::ffi::{c_int, c_ulong, c_void};
    use std::io::{Error, ErrorKind};
    use std::sync::mpsc::channel;

    use super::*;

    unsafe extern "C" {
        safe fn pthread_self() -> c_ulong;
        fn pthread_join(thread: c_ulong, result: *mut *mut c_void) -> c_int;
    }

    /// A thread that joins itself is told of a deadlock, unless it is detached: glibc checks that first.
    fn is_joinable() -> bool {
        // SAFETY: This thread is running, so its handle is valid. The call fails at once, and changes nothing.
        let code = unsafe { pthread_join(pthread_self(), std::ptr::null_mut()) };
        Error::from_raw_os_error(code).kind() == ErrorKind::Deadlock
    }

    #[test]
    fn dropping_a_pool_neither_waits_for_its_threads_nor_detaches_them() {
        let runtime = Builder::new_multi_thread().worker_threads(1).build().unwrap();
        let pool = ThreadPool { handle: runtime.handle().clone(), owned: Some(runtime) };
        let ((report, reports), (release, released)) = (channel(), channel());
        pool.handle.spawn(async move {
            report.send(is_joinable()).unwrap();
            released.recv().unwrap();
            report.send(is_joinable()).unwrap();
        });
        assert!(reports.recv().unwrap());
        drop(pool);
        release.send(()).unwrap();
        assert!(reports.recv().unwrap(), "the thread was detached");
    }
}
