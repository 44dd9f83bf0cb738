//! Thread pools for blocking or long-running work, which would otherwise stall the async threads.

use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use tokio::runtime::{Builder, Handle};
use tokio::time::sleep;

use crate::ThreadPriority;
use crate::joining::outcome;
use crate::spill_calls::SpillThreads;

#[derive(Clone)]
pub struct Cores(Executor);

#[derive(Clone)]
enum Executor {
    /// If `foreground` is absent, foreground work runs on the blocking pool of the caller's runtime.
    Threads { background: Arc<BackgroundPool>, foreground: Option<Handle>, spills: SpillThreads },
    /// Says how long each task takes.
    Simulated(Arc<dyn Fn() -> Duration + Send + Sync>),
}

/// Threads of low priority, which start when they are first given work.
struct BackgroundPool {
    threads: usize,
    pool: OnceLock<rayon::ThreadPool>,
}

impl BackgroundPool {
    fn new(threads: usize) -> Arc<Self> {
        Arc::new(Self { threads, pool: OnceLock::new() })
    }

    fn started(&self) -> &rayon::ThreadPool {
        self.pool.get_or_init(|| {
            let pool = rayon::ThreadPoolBuilder::new().num_threads(self.threads).thread_name(|_| "background".into());
            pool.start_handler(|_| ThreadPriority::Background.adopt()).build().expect("the process can start threads")
        })
    }
}

impl Cores {
    /// Real threads. Background work may take up to half of this process's cores.
    pub fn threads() -> std::io::Result<Self> {
        let background = BackgroundPool::new(std::thread::available_parallelism()?.get().div_ceil(2));
        // A thread inherits the priority of the one that starts it, so they start here.
        background.started();
        Ok(Self(Executor::Threads { background, foreground: None, spills: SpillThreads::new() }))
    }

    /// Gives background work a pool of its own, with this many threads. They start when they are first needed.
    #[must_use]
    pub fn with_background_threads(mut self, threads: usize) -> Self {
        if let Executor::Threads { background, .. } = &mut self.0 {
            *background = BackgroundPool::new(threads);
        }
        self
    }

    /// Gives foreground work a bounded pool, for a process in which it allocates a great deal. The pool is never dropped.
    ///
    /// Tokio gives work to each of a pool's threads in turn, so all that a burst ever started stay in use. The allocator
    /// gives each a region of its own, and the process then holds far more than it needs. The pool is apart from the
    /// runtime's, so that a store in a local folder cannot fill it.
    pub fn with_foreground_threads(mut self, most: usize) -> std::io::Result<Self> {
        if let Executor::Threads { foreground, .. } = &mut self.0 {
            let pool = Builder::new_current_thread().max_blocking_threads(most).thread_name("foreground").build()?;
            *foreground = Some(Box::leak(Box::new(pool)).handle().clone());
        }
        Ok(self)
    }

    /// No threads at all, so that a simulation replays exactly.
    pub fn inline() -> Self {
        Self::simulated(|| Duration::ZERO)
    }

    /// Like [`Self::inline`], but each task takes simulated time, as it would on a slow disk.
    pub fn simulated(duration: impl Fn() -> Duration + Send + Sync + 'static) -> Self {
        Self(Executor::Simulated(Arc::new(duration)))
    }

    /// Whether this host is simulated, in which case nothing on it may start a thread.
    pub fn are_simulated(&self) -> bool {
        matches!(self.0, Executor::Simulated(_))
    }

    /// How many background tasks can run at once.
    pub fn background_threads(&self) -> usize {
        if let Executor::Threads { background, .. } = &self.0 { background.threads } else { 1 }
    }

    /// Runs disk I/O, or computation that a client is waiting for.
    pub async fn foreground<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> T {
        match &self.0 {
            Executor::Threads { foreground: None, .. } => outcome(tokio::task::spawn_blocking(work)).await,
            Executor::Threads { foreground: Some(pool), .. } => {
                // Nothing drives the pool's own runtime, so a task that was spawned there would never run.
                let callers = Handle::current();
                let work = move || {
                    let _entered = callers.enter();
                    work()
                };
                outcome(pool.spawn_blocking(work)).await
            }
            Executor::Simulated(duration) => run_simulated(duration(), work).await,
        }
    }

    /// Makes a call to a statement's [`NamelessFile`](crate::NamelessFile). It fails with a retryable error if the disk hangs.
    pub async fn spill<T: Send + 'static>(
        &self,
        call: impl FnOnce() -> silt_core::Result<T> + Send + 'static,
    ) -> silt_core::Result<T> {
        match self.spill_threads() {
            Some(threads) => threads.unless_hung(call).await,
            None => self.foreground(call).await,
        }
    }

    pub(crate) fn spill_threads(&self) -> Option<&SpillThreads> {
        if let Executor::Threads { spills, .. } = &self.0 { Some(spills) } else { None }
    }

    /// Runs computation that nobody is waiting for, such as a fold.
    pub async fn background<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> T {
        let Executor::Threads { background: pool, .. } = &self.0 else { return self.foreground(work).await };
        let (done, result) = tokio::sync::oneshot::channel();
        pool.started().spawn_fifo(move || drop(done.send(catch_unwind(AssertUnwindSafe(work)))));
        result.await.expect("the pool outlives its work").unwrap_or_else(|panic| resume_unwind(panic))
    }
}

/// As on a thread, the work takes effect before its caller hears of it, and even if the caller has gone.
async fn run_simulated<T: Send + 'static>(duration: Duration, work: impl FnOnce() -> T + Send + 'static) -> T {
    if duration.is_zero() {
        return work();
    }
    let slowly = async move {
        sleep(duration / 2).await;
        let value = work();
        sleep(duration / 2).await;
        value
    };
    outcome(tokio::spawn(slowly)).await
}
