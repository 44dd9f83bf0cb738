//! Threads that call the cache's disk. A hung disk takes every thread that calls it, and the rest of the node needs its own.

use tokio::runtime::{Builder, Runtime};
use tokio::task::JoinHandle;

pub(super) struct DiskThreads(Option<Runtime>);

impl DiskThreads {
    pub fn new(most: usize) -> std::io::Result<Self> {
        Ok(Self(Some(Builder::new_current_thread().max_blocking_threads(most).thread_name("disk-cache").build()?)))
    }

    pub fn spawn_blocking<T: Send + 'static>(&self, call: impl FnOnce() -> T + Send + 'static) -> JoinHandle<T> {
        self.0.as_ref().expect("only a drop takes it").spawn_blocking(call)
    }
}

/// It does not wait for the calls that are under way.
impl Drop for DiskThreads {
    fn drop(&mut self) {
        if let Some(runtime) = self.0.take() {
            runtime.shutdown_background();
        }
    }
}
