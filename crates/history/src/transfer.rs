//! Works through many objects at once, within a bound on memory, and counts the bytes for a progress bar.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use futures::{StreamExt, TryStreamExt, stream};
use silt_core::Result;
use silt_host::Cores;
use tokio::sync::Semaphore;

/// A large object is itself moved over several connections.
const STEPS_AT_ONCE: usize = 64;
const MEMORY_KIB: u32 = 1 << 20;

pub struct ObjectTransfer {
    pub cores: Cores,
    done_bytes: AtomicU64,
    total_bytes: AtomicU64,
}

impl ObjectTransfer {
    pub fn new(cores: Cores) -> Self {
        Self { cores, done_bytes: 0.into(), total_bytes: 0.into() }
    }

    /// The bytes that are done, and all that it has been given so far.
    pub fn progress(&self) -> (u64, u64) {
        (self.done_bytes.load(Relaxed), self.total_bytes.load(Relaxed))
    }

    /// Runs steps that each read and hold about so many bytes. The results are in no order, and the first error ends them all.
    pub(crate) async fn run<T>(&self, steps: Vec<(u64, impl Future<Output = Result<T>>)>) -> Result<Vec<T>> {
        self.expect(steps.iter().map(|(size_bytes, _)| size_bytes).sum());
        self.run_expected(steps).await
    }

    pub(crate) fn expect(&self, size_bytes: u64) {
        self.total_bytes.fetch_add(size_bytes, Relaxed);
    }

    /// As [`Self::run`], for steps that the total has already.
    pub(crate) async fn run_expected<T>(&self, steps: Vec<(u64, impl Future<Output = Result<T>>)>) -> Result<Vec<T>> {
        let memory = &Semaphore::new(MEMORY_KIB as usize);
        let run = |(size_bytes, step): (u64, _)| async move {
            let _memory = memory.acquire_many((size_bytes >> 10).min(MEMORY_KIB.into()) as u32).await;
            let outcome = step.await;
            self.done_bytes.fetch_add(size_bytes, Relaxed);
            outcome
        };
        stream::iter(steps).map(run).buffer_unordered(STEPS_AT_ONCE).try_collect().await
    }
}
