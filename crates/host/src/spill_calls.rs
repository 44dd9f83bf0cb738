//! Calls to the files that statements spill to, made so that a disk which hangs stops only those who need it.
//!
//! Such a call cannot be interrupted, and keeps its thread after its statement has ended. So none is made on a thread that other
//! work needs. Once any has been under way for too long, those who wait give up, and new calls fail at once until it returns.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use silt_core::{Error, Result};
use tokio::sync::Semaphore;
use tokio::time::{Instant, timeout};

use crate::disk::DiskFile;
use crate::joining::outcome;
use crate::stall::waiting_for;

const CALLS_AT_ONCE: usize = 8;
const CHECK_INTERVAL: Duration = Duration::from_millis(500);

/// When each call that has not returned was made, in that order. Clones share one list.
#[derive(Clone, Default)]
pub struct PendingCalls(Arc<Mutex<BTreeMap<u64, Instant>>>);

/// Keeps a call among the pending ones until it is dropped.
pub struct PendingCall(PendingCalls, u64);

impl Drop for PendingCall {
    fn drop(&mut self) {
        self.0.0.lock().remove(&self.1);
    }
}

impl PendingCalls {
    /// A disk counts as hung once a call has taken this long.
    pub const MAX_WAIT: Duration = Duration::from_secs(30);

    pub fn add(&self) -> PendingCall {
        let mut pending = self.0.lock();
        let serial = pending.last_key_value().map_or(0, |(last, _)| last + 1);
        pending.insert(serial, Instant::now());
        PendingCall(self.clone(), serial)
    }

    /// Fails if a call has been under way for `max_wait`. `spiller` names what needs the disk.
    pub fn check(&self, max_wait: Duration, spiller: &str) -> Result<()> {
        match self.0.lock().values().next().map(Instant::elapsed) {
            Some(waited) if waited >= max_wait => {
                let seconds = waited.as_secs();
                Err(Error::retry(format!(
                    "the {spiller} must spill, and the node's disk has not answered for {seconds} s"
                )))
            }
            _ => Ok(()),
        }
    }
}

/// The few threads on which a node's writes and loads spill.
#[derive(Clone)]
pub(crate) struct SpillThreads {
    permits: Arc<Semaphore>,
    pending: PendingCalls,
}

impl SpillThreads {
    pub fn new() -> Self {
        Self { permits: Arc::new(Semaphore::new(CALLS_AT_ONCE)), pending: PendingCalls::default() }
    }

    pub async fn unless_hung<T: Send + 'static>(&self, call: impl FnOnce() -> Result<T> + Send + 'static) -> Result<T> {
        let mut running = Box::pin(waiting_for(|| "the disk that it spills to".to_owned(), self.clone().run(call)));
        loop {
            self.pending.check(PendingCalls::MAX_WAIT, "statement")?;
            if let Ok(returned) = timeout(CHECK_INTERVAL, &mut running).await {
                return returned;
            }
        }
    }

    /// A call that is given up while it waits for its turn is never made, and its bytes are freed.
    async fn run<T: Send + 'static>(self, call: impl FnOnce() -> T + Send + 'static) -> T {
        let permit = self.permits.acquire_owned().await;
        let turn = (self.pending.add(), permit);
        let call = move || {
            let _turn = turn;
            call()
        };
        outcome(tokio::task::spawn_blocking(call)).await
    }

    /// Freeing a large file may rightly take long, so this is not among the pending calls.
    pub async fn close(self, file: Arc<dyn DiskFile>) {
        let permit = self.permits.acquire_owned().await;
        tokio::task::spawn_blocking(move || drop((file, permit)));
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc::channel;

    use futures::future::join_all;
    use futures::poll;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn calls_fail_while_one_hangs_and_work_again_once_it_returns() {
        let threads = SpillThreads::new();
        let (menders, hangs): (Vec<_>, Vec<_>) = (0..2 * CALLS_AT_ONCE).map(|_| channel::<()>()).unzip();
        let mut calls = join_all(hangs.into_iter().map(|hang| threads.unless_hung(move || hang.recv().or(Ok(())))));
        assert!(poll!(&mut calls).is_pending());
        tokio::time::advance(PendingCalls::MAX_WAIT).await;
        assert!(calls.await.into_iter().all(|outcome| outcome.unwrap_err().is_retry()));
        assert!(threads.unless_hung(|| Ok(())).await.unwrap_err().is_retry());
        drop(menders);
        drop(threads.permits.acquire_many(CALLS_AT_ONCE as u32).await);
        threads.unless_hung(|| Ok(())).await.unwrap();
    }
}
