//! The threads that queries run on: one set for planning and small queries, and one for large queries.
//!
//! Tokio runs tasks in turn, and a scan's turn is long. On shared threads, a small query would wait behind every
//! partition of a large one at each of its steps. On threads of its own it waits only for the kernel, which favours
//! threads that have been asleep.

use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::FutureExt;
use parking_lot::Mutex;
use silt_core::{Error, Result};
use tokio::runtime::{Builder, Runtime};
use tokio::sync::Semaphore;
use tokio_util::task::AbortOnDropHandle;

use crate::distributed::TaskThreads;

/// Address space, not memory. Plans are walked recursively.
const STACK_BYTES: usize = 128 << 20;
/// Large queries that may start at once, for each thread. More would only share the same cores and hold more memory.
const TURNS_PER_THREAD: usize = 2;
/// After this a query goes on without its turn, so that long ones, and slow clients, do not keep the rest waiting.
const LONGEST_TURN: Duration = Duration::from_millis(500);
/// How quickly the queue delay forgets.
const DELAY_HALF_LIFE: Duration = Duration::from_secs(2);

pub(super) struct Threads {
    small: Pool,
    large: Pool,
    turns: Semaphore,
    delay: Arc<Mutex<RecentDelay>>,
}

impl Threads {
    pub(super) fn start(count: usize) -> Result<Self> {
        let count = if count > 0 { count } else { std::thread::available_parallelism()?.get() };
        let (small, large) = (Pool::start("small-query", count)?, Pool::start("large-query", count)?);
        Ok(Self { small, large, turns: Semaphore::new(count * TURNS_PER_THREAD), delay: Arc::default() })
    }

    pub(super) fn count(&self) -> usize {
        self.large.runtime().metrics().num_workers()
    }

    /// For this node's share of other nodes' queries.
    pub(super) fn for_tasks(&self) -> TaskThreads {
        TaskThreads { planning: self.small.runtime().handle().clone(), running: self.large.runtime().handle().clone() }
    }

    pub(super) fn queue_delay(&self) -> Duration {
        self.delay.lock().mean()
    }

    /// Starts at once. Dropping the result stops it.
    pub(super) fn spawn_small<T: Send + 'static, F: Future<Output = Result<T>> + Send + 'static>(
        &self,
        work: F,
    ) -> impl Future<Output = Result<T>> + use<T, F> {
        self.spawn(&self.small, Instant::now(), work)
    }

    pub(super) async fn run_large<T: Send + 'static>(
        &self,
        work: impl Future<Output = Result<T>> + Send + 'static,
    ) -> Result<T> {
        let queued = Instant::now();
        let turn = self.turns.acquire().await;
        let mut task = std::pin::pin!(self.spawn(&self.large, queued, work));
        if let Ok(result) = tokio::time::timeout(LONGEST_TURN, &mut task).await {
            return result;
        }
        drop(turn);
        task.await
    }

    fn spawn<T: Send + 'static, F: Future<Output = Result<T>> + Send + 'static>(
        &self,
        pool: &Pool,
        queued: Instant,
        work: F,
    ) -> impl Future<Output = Result<T>> + use<T, F> {
        let delay = Arc::clone(&self.delay);
        let task = pool.runtime().spawn(async move {
            metrics::histogram!("silt_query_queue_seconds").record(queued.elapsed());
            delay.lock().add(queued.elapsed());
            work.await
        });
        AbortOnDropHandle::new(task).map(|joined| joined.unwrap_or_else(|panic| Err(Error::internal(panic))))
    }
}

/// A runtime that may be dropped from async code.
struct Pool(Option<Runtime>);

impl Pool {
    fn start(name: &str, threads: usize) -> Result<Self> {
        let mut builder = Builder::new_multi_thread();
        // New queries arrive on the global queue, and must not wait for dozens of long turns before it is looked at.
        builder.worker_threads(threads).thread_name(name).thread_stack_size(STACK_BYTES).global_queue_interval(2);
        Ok(Self(Some(builder.enable_all().build()?)))
    }

    fn runtime(&self) -> &Runtime {
        self.0.as_ref().expect("it is taken only when dropped")
    }
}

impl Drop for Pool {
    fn drop(&mut self) {
        self.0.take().into_iter().for_each(Runtime::shutdown_background);
    }
}

/// A mean in which older waits count for less.
struct RecentDelay {
    seconds: f64,
    queries: f64,
    as_of: Instant,
}

impl Default for RecentDelay {
    fn default() -> Self {
        Self { seconds: 0.0, queries: 0.0, as_of: Instant::now() }
    }
}

impl RecentDelay {
    fn add(&mut self, wait: Duration) {
        self.fade();
        self.seconds += wait.as_secs_f64();
        self.queries += 1.0;
    }

    fn mean(&mut self) -> Duration {
        self.fade();
        Duration::from_secs_f64(self.seconds / self.queries.max(1.0))
    }

    fn fade(&mut self) {
        let kept = 0.5_f64.powf(self.as_of.elapsed().div_duration_f64(DELAY_HALF_LIFE));
        *self = Self { seconds: self.seconds * kept, queries: self.queries * kept, as_of: Instant::now() };
    }
}
