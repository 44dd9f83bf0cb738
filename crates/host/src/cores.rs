//! Where work runs that would stall the async threads.

use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::Arc;

#[derive(Clone)]
pub struct Cores {
    /// Without a pool, everything runs on the caller's thread.
    background: Option<Arc<rayon::ThreadPool>>,
}

impl Cores {
    /// Real threads. Background work may take up to half of this process's cores.
    pub fn threads() -> std::io::Result<Self> {
        let threads = std::thread::available_parallelism()?.get().div_ceil(2);
        let pool = rayon::ThreadPoolBuilder::new().num_threads(threads).thread_name(|_| "background".into()).build();
        Ok(Self { background: Some(Arc::new(pool.map_err(std::io::Error::other)?)) })
    }

    /// No threads at all, so that a simulation replays exactly.
    pub fn inline() -> Self {
        Self { background: None }
    }

    /// How many pieces of background work can run at once.
    pub fn background_threads(&self) -> usize {
        self.background.as_ref().map_or(1, |pool| pool.current_num_threads())
    }

    /// Runs disk I/O, or computation that a client is waiting for.
    pub async fn foreground<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> T {
        if self.background.is_none() {
            return work();
        }
        match tokio::task::spawn_blocking(work).await.map_err(|error| error.try_into_panic()) {
            Ok(value) => value,
            Err(Ok(panic)) => resume_unwind(panic),
            // The runtime is shutting down, and is about to drop the caller too.
            Err(Err(_)) => std::future::pending().await,
        }
    }

    /// Runs computation that nobody is waiting for, such as a fold.
    pub async fn background<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> T {
        let Some(pool) = &self.background else { return work() };
        let (done, result) = tokio::sync::oneshot::channel();
        pool.spawn_fifo(move || drop(done.send(catch_unwind(AssertUnwindSafe(work)))));
        result.await.expect("the pool outlives its work").unwrap_or_else(|panic| resume_unwind(panic))
    }
}
