//! Makes the calls of spill files on threads of their own, so that a query can stop waiting for a disk that hangs.
//!
//! DataFusion's writers are not async, so a query's thread does wait for each write. It stops when the query is cancelled, or
//! when any call has been under way for too long. From then until that call returns, writes fail at once, and so a hung disk
//! keeps no thread from the queries that do not spill.

use std::sync::mpsc::{RecvTimeoutError, sync_channel};
use std::time::Duration;

use silt_core::{Error, Result};
use silt_host::PendingCalls;
use silt_host::stall::waiting_for;
use silt_sql::cancel;
use tokio::runtime::Handle;
use tokio::sync::oneshot;

/// Other queries may need the threads that wait, so they wait no longer than this, whatever the stall timeout is.
const MAX_WAIT: Duration = PendingCalls::MAX_WAIT;
const CHECK_INTERVAL: Duration = Duration::from_millis(100);

/// Cheap to clone.
#[derive(Clone)]
pub(super) struct SpillCalls {
    max_wait: Duration,
    pending: PendingCalls,
}

impl SpillCalls {
    /// A `stall_timeout` of zero means that queries have none.
    pub fn new(stall_timeout: Duration) -> Self {
        let max_wait = if stall_timeout.is_zero() { MAX_WAIT } else { stall_timeout.min(MAX_WAIT) };
        Self { max_wait, pending: PendingCalls::default() }
    }

    /// Makes a call that nobody waits for, and that may rightly take long, as the removal of a large file does.
    pub fn start(&self, call: impl FnOnce() + Send + 'static) {
        match Handle::try_current() {
            Ok(runtime) => drop(runtime.spawn_blocking(call)),
            Err(_) => call(),
        }
    }

    /// Blocks this thread until the call returns, the query is cancelled or the disk counts as hung.
    pub fn wait_for<T: Send + 'static>(&self, call: impl FnOnce() -> Result<T> + Send + 'static) -> Result<T> {
        self.check_disk()?;
        let (sender, outcome) = sync_channel(1);
        let pending = self.pending.add();
        self.start(move || {
            let returned = call();
            drop(pending);
            sender.send(returned).ok();
        });
        loop {
            match outcome.recv_timeout(CHECK_INTERVAL) {
                Ok(returned) => return returned,
                Err(RecvTimeoutError::Timeout) => cancel::check().and_then(|()| self.check_disk())?,
                Err(RecvTimeoutError::Disconnected) => return Err(never_made()),
            }
        }
    }

    /// This wait takes no thread, so it ends as any other wait of a query that has stalled.
    pub async fn run<T: Send + 'static>(&self, call: impl FnOnce() -> Result<T> + Send + 'static) -> Result<T> {
        let (sender, outcome) = oneshot::channel();
        self.start(move || drop(sender.send(call())));
        waiting_for(|| "the disk that it spills to".to_owned(), outcome).await.map_err(|_| never_made())?
    }

    fn check_disk(&self) -> Result<()> {
        self.pending.check(self.max_wait, "query")
    }
}

fn never_made() -> Error {
    Error::retry("the node is stopping")
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc::{Sender, channel};

    use super::*;

    /// A call that hangs until the sender is dropped.
    fn hung_call() -> (Sender<()>, impl FnOnce() -> Result<()> + Send) {
        let (mend, mended) = channel();
        (mend, move || mended.recv().or(Ok(())))
    }

    #[tokio::test]
    async fn writes_fail_while_a_call_hangs_and_work_again_once_it_returns() {
        let calls = SpillCalls::new(Duration::from_millis(200));
        let (mend, call) = hung_call();
        assert!(calls.wait_for(call).unwrap_err().is_retry());
        assert!(calls.wait_for(|| Ok(())).unwrap_err().is_retry());
        drop(mend);
        while calls.wait_for(|| Ok(())).is_err() {
            tokio::time::sleep(CHECK_INTERVAL).await;
        }
    }

    #[tokio::test]
    async fn a_cancelled_query_stops_waiting() {
        let (_mend, call) = hung_call();
        let error = cancel::Scope::default().or_when(|| true).enter(|| SpillCalls::new(Duration::ZERO).wait_for(call));
        assert!(error.unwrap_err().message.contains("was stopped"));
    }
}
