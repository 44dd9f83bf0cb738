//! Waiting for work that runs on another thread, as if it had run on the caller's.

use std::panic::resume_unwind;

use tokio::task::JoinHandle;

pub(crate) async fn outcome<T>(task: JoinHandle<T>) -> T {
    match task.await {
        Ok(value) => value,
        Err(error) if error.is_panic() => resume_unwind(error.into_panic()),
        // The runtime is shutting down, and is about to drop the caller too.
        Err(_) => std::future::pending().await,
    }
}
