//! Work that several partitions need, and that the first of them does in its own task.
//!
//! A `Flight` would do it in a task of its own, where it would not be charged to its query.

use std::sync::Arc;

use futures::future::BoxFuture;
use tokio::sync::{Mutex, SetOnce};

pub(crate) struct SharedWork<T> {
    /// Whoever holds the lock polls it. If that waiter is dropped, the next goes on with it.
    work: Mutex<BoxFuture<'static, T>>,
    outcome: SetOnce<T>,
}

impl<T: Clone> SharedWork<T> {
    pub fn new(work: BoxFuture<'static, T>) -> Arc<Self> {
        Arc::new(Self { work: Mutex::new(work), outcome: SetOnce::new() })
    }

    pub async fn outcome(self: Arc<Self>) -> T {
        // The waiters do not pass the lock along at the end, because each would then have to run before the next could.
        tokio::select! {
            biased;
            _ = self.outcome.wait() => {}
            mut work = self.work.lock() => {
                if !self.outcome.initialized() {
                    self.outcome.set(work.as_mut().await).ok();
                }
            }
        }
        self.outcome.get().expect("each branch has seen it set").clone()
    }
}
