//! The threads that queries run on: one set for planning and small queries, and one for large queries.
//!
//! Tokio runs tasks in turn, and a scan's turn is long. On shared threads, a small query would wait behind every
//! partition of a large one at each of its steps. On threads of its own it waits only for the kernel, which is told
//! to put it first.
//!
//! A simulated host has no threads, so there both sets are the runtime that the engine was made on.

use std::any::Any;
use std::sync::Arc;
use std::time::{Duration, Instant};

use datafusion::common::runtime::{JoinSetTracer, set_join_set_tracer};
use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use silt_core::Result;
use silt_host::stall::{self, waiting_for};
use silt_host::{Cores, ThreadPriority};
use silt_sql::error::from_join;
use tokio::runtime::{Builder, Handle, Runtime};
use tokio::sync::Semaphore;
use tokio_util::task::AbortOnDropHandle;

use super::queue_length::QueueLength;

/// Address space, not memory. Plans are walked recursively.
const STACK_BYTES: usize = 128 << 20;
/// Large queries that may start at once, for each thread. More would only share the same cores and hold more memory.
const TURNS_PER_THREAD: usize = 2;
/// After this a query goes on without its turn, so that long ones, and slow clients, do not keep the rest waiting.
const LONGEST_TURN: Duration = Duration::from_millis(500);

/// The threads that tasks run on. Those that serve the network must stay free to answer heartbeats.
#[derive(Clone)]
pub(crate) struct TaskThreads {
    pub planning: Handle,
    pub running: Handle,
}

pub(crate) struct Threads {
    count: usize,
    small: ThreadPool,
    large: ThreadPool,
    turns: Semaphore,
    queue: Arc<Mutex<QueueLength>>,
    /// It has a holder for each large query that has started, and this one.
    running: Arc<()>,
}

impl Threads {
    pub(crate) fn start(count: usize, cores: &Cores) -> Result<Self> {
        // It fails only if another engine in this process has set the same tracer.
        set_join_set_tracer(&InheritWaits).ok();
        let count = if count > 0 { count } else { std::thread::available_parallelism()?.get() };
        let small = ThreadPool::start("small-query", count, cores, || {})?;
        let large = ThreadPool::start("large-query", count, cores, || ThreadPriority::Scan.adopt())?;
        let (turns, queue) = (Semaphore::new(count * TURNS_PER_THREAD), Mutex::new(QueueLength::new(Instant::now())));
        Ok(Self { count, small, large, turns, queue: Arc::new(queue), running: Arc::default() })
    }

    pub(crate) fn count(&self) -> usize {
        self.count
    }

    /// For this node's share of other nodes' queries.
    pub(crate) fn for_tasks(&self) -> TaskThreads {
        TaskThreads { planning: self.small.handle.clone(), running: self.large.handle.clone() }
    }

    pub(crate) fn queries_waiting(&self) -> f64 {
        // One query may well have use for every thread. It is those beside it that wait.
        let beside_one = Arc::strong_count(&self.running).saturating_sub(2) as u32;
        let crowded_out = if self.large.has_idle_thread() { 0 } else { beside_one };
        self.queue.lock().length(Instant::now(), crowded_out)
    }

    /// Starts at once. Dropping the result stops it.
    pub(crate) fn spawn_small<T: Send + 'static, F: Future<Output = Result<T>> + Send + 'static>(
        &self,
        work: F,
    ) -> impl Future<Output = Result<T>> + use<T, F> {
        self.spawn(&self.small, Instant::now(), work)
    }

    pub(crate) async fn run_large<T: Send + 'static>(
        &self,
        work: impl Future<Output = Result<T>> + Send + 'static,
    ) -> Result<T> {
        let queued = Instant::now();
        let turn = waiting_for(|| "its turn among the large queries".to_owned(), self.turns.acquire()).await;
        let _running = Arc::clone(&self.running);
        let mut task = std::pin::pin!(self.spawn(&self.large, queued, work));
        if let Ok(result) = tokio::time::timeout(LONGEST_TURN, &mut task).await {
            return result;
        }
        drop(turn);
        task.await
    }

    fn spawn<T: Send + 'static, F: Future<Output = Result<T>> + Send + 'static>(
        &self,
        pool: &ThreadPool,
        queued: Instant,
        work: F,
    ) -> impl Future<Output = Result<T>> + use<T, F> {
        let queue = Arc::clone(&self.queue);
        let task = pool.handle.spawn(stall::inherit(async move {
            metrics::histogram!("silt_query_queue_seconds").record(queued.elapsed());
            queue.lock().add_wait(Instant::now(), queued.elapsed());
            work.await
        }));
        AbortOnDropHandle::new(task).map(|joined| joined.unwrap_or_else(|error| Err(from_join(&error))))
    }
}

/// Counts what DataFusion's own tasks wait for as waits of the statement that spawned them.
struct InheritWaits;

type Erased = Box<dyn Any + Send>;

impl JoinSetTracer for InheritWaits {
    fn trace_future(&self, task: BoxFuture<'static, Erased>) -> BoxFuture<'static, Erased> {
        stall::inherit(task).boxed()
    }

    fn trace_block(&self, work: Box<dyn FnOnce() -> Erased + Send>) -> Box<dyn FnOnce() -> Erased + Send> {
        work
    }
}

/// A runtime that may be dropped from async code.
struct ThreadPool {
    handle: Handle,
    /// Absent on a simulated host.
    owned: Option<Runtime>,
}

impl ThreadPool {
    fn start(name: &str, threads: usize, cores: &Cores, on_start: fn()) -> Result<Self> {
        if cores.are_simulated() {
            return Ok(Self { handle: Handle::current(), owned: None });
        }
        let mut builder = Builder::new_multi_thread();
        // New queries arrive on the global queue, and must not wait for dozens of long turns before it is looked at.
        builder.worker_threads(threads).thread_name(name).thread_stack_size(STACK_BYTES).global_queue_interval(2);
        let runtime = builder.on_thread_start(on_start).enable_all().build()?;
        Ok(Self { handle: runtime.handle().clone(), owned: Some(runtime) })
    }

    fn has_idle_thread(&self) -> bool {
        let metrics = self.handle.metrics();
        (0..metrics.num_workers()).any(|worker| metrics.worker_park_unpark_count(worker) % 2 == 1)
    }
}

impl Drop for ThreadPool {
    fn drop(&mut self) {
        self.owned.take().into_iter().for_each(Runtime::shutdown_background);
    }
}
