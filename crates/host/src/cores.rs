//! Where work runs that would stall the async threads.

use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::Arc;
use std::time::Duration;

use tokio::runtime::{Builder, Handle};
use tokio::task::JoinHandle;
use tokio::time::sleep;

use crate::ThreadPriority;

#[derive(Clone)]
pub struct Cores(Kind);

#[derive(Clone)]
enum Kind {
    /// Without a pool of its own, foreground work runs on that of the caller's runtime.
    Threads { background: Arc<rayon::ThreadPool>, foreground: Option<Handle> },
    /// Says how long each piece of work takes.
    Simulated(Arc<dyn Fn() -> Duration + Send + Sync>),
}

impl Cores {
    /// Real threads. Background work may take up to half of this process's cores.
    pub fn threads() -> std::io::Result<Self> {
        let threads = std::thread::available_parallelism()?.get().div_ceil(2);
        let pool = rayon::ThreadPoolBuilder::new().num_threads(threads).thread_name(|_| "background".into());
        let pool = pool.start_handler(|_| ThreadPriority::Background.adopt()).build();
        Ok(Self(Kind::Threads { background: Arc::new(pool.map_err(std::io::Error::other)?), foreground: None }))
    }

    /// For a process whose foreground work allocates a great deal. The pool lasts as long as the process.
    ///
    /// Tokio gives work to each of a pool's threads in turn, so all that a burst ever started stay in use. The allocator
    /// gives each a region of its own, and the process then holds far more than it needs. The pool is apart from the
    /// runtime's, so that a store in a local folder cannot fill it.
    pub fn with_foreground_threads(mut self, most: usize) -> std::io::Result<Self> {
        if let Kind::Threads { foreground, .. } = &mut self.0 {
            let pool = Builder::new_current_thread().max_blocking_threads(most).thread_name("foreground").build()?;
            *foreground = Some(Box::leak(Box::new(pool)).handle().clone());
        }
        Ok(self)
    }

    /// No threads at all, so that a simulation replays exactly.
    pub fn inline() -> Self {
        Self::simulated(|| Duration::ZERO)
    }

    /// The same, but work takes time, as it does with a slow disk.
    pub fn simulated(duration: impl Fn() -> Duration + Send + Sync + 'static) -> Self {
        Self(Kind::Simulated(Arc::new(duration)))
    }

    /// If so, nothing on this host may start a thread.
    pub fn are_simulated(&self) -> bool {
        matches!(self.0, Kind::Simulated(_))
    }

    /// How many pieces of background work can run at once.
    pub fn background_threads(&self) -> usize {
        if let Kind::Threads { background, .. } = &self.0 { background.current_num_threads() } else { 1 }
    }

    /// Runs disk I/O, or computation that a client is waiting for.
    pub async fn foreground<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> T {
        match &self.0 {
            Kind::Threads { foreground: None, .. } => outcome(tokio::task::spawn_blocking(work)).await,
            Kind::Threads { foreground: Some(pool), .. } => {
                // Nothing drives the pool's own runtime, so a task that was spawned there would never run.
                let callers = Handle::current();
                let work = move || {
                    let _entered = callers.enter();
                    work()
                };
                outcome(pool.spawn_blocking(work)).await
            }
            Kind::Simulated(duration) => take(duration(), work).await,
        }
    }

    /// Runs computation that nobody is waiting for, such as a fold.
    pub async fn background<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> T {
        let Kind::Threads { background: pool, .. } = &self.0 else { return self.foreground(work).await };
        let (done, result) = tokio::sync::oneshot::channel();
        pool.spawn_fifo(move || drop(done.send(catch_unwind(AssertUnwindSafe(work)))));
        result.await.expect("the pool outlives its work").unwrap_or_else(|panic| resume_unwind(panic))
    }
}

/// As on a thread, the work takes effect before its caller hears of it, and even if the caller has gone.
async fn take<T: Send + 'static>(duration: Duration, work: impl FnOnce() -> T + Send + 'static) -> T {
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

async fn outcome<T>(task: JoinHandle<T>) -> T {
    match task.await.map_err(|error| error.try_into_panic()) {
        Ok(value) => value,
        Err(Ok(panic)) => resume_unwind(panic),
        // The runtime is shutting down, and is about to drop the caller too.
        Err(Err(_)) => std::future::pending().await,
    }
}
