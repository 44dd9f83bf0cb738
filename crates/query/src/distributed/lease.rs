//! How long a worker goes on working for a query that runs elsewhere.
//!
//! Dropping a query on its coordinator does not reliably stop its tasks, and a coordinator that dies drops nothing.
//! So a task runs under a lease. The coordinator of a long query keeps renewing it, which also tells the coordinator
//! that the worker is still there, and ends it if the query fails or is cancelled. A short query sends nothing.

use std::collections::HashMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use silt_core::Error;
use silt_host::rpc::Request;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

const TERM: Duration = Duration::from_secs(5);

/// One attempt at one query.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct AttemptId(pub u64);

#[derive(Serialize, Deserialize)]
pub struct Keep {
    pub attempt: AttemptId,
    pub is_wanted: bool,
}

impl Request for Keep {
    const METHOD: &'static str = "query.keep";
    type Reply = ();
}

/// It travels in the extensions of a task's session.
#[derive(Debug)]
pub struct Lease {
    until: Mutex<Instant>,
    ended: CancellationToken,
}

impl Lease {
    /// Waits until it is ended or runs out.
    pub async fn over(&self) -> Error {
        while self.is_running() {
            let until = *self.until.lock();
            tokio::time::timeout_at(until, self.ended.cancelled()).await.ok();
        }
        Error::retry("a worker lost touch with the node that runs the query")
    }

    fn is_running(&self) -> bool {
        !self.ended.is_cancelled() && Instant::now() < *self.until.lock()
    }
}

/// The leases of this node's tasks.
#[derive(Default)]
pub struct Leases(Mutex<HashMap<AttemptId, Weak<Lease>>>);

impl Leases {
    /// The tasks of one attempt share one.
    pub fn take(&self, attempt: AttemptId) -> Arc<Lease> {
        let mut leases = self.0.lock();
        if let Some(lease) = leases.get(&attempt).and_then(Weak::upgrade) {
            return lease;
        }
        if leases.len() == leases.capacity() {
            leases.retain(|_, lease| lease.strong_count() > 0);
        }
        let lease = Arc::new(Lease { until: Mutex::new(Instant::now() + TERM), ended: CancellationToken::new() });
        leases.insert(attempt, Arc::downgrade(&lease));
        lease
    }

    pub fn keep(&self, Keep { attempt, is_wanted }: Keep) {
        match self.0.lock().get(&attempt).and_then(Weak::upgrade) {
            Some(lease) if is_wanted => *lease.until.lock() = Instant::now() + TERM,
            Some(lease) => lease.ended.cancel(),
            None => {}
        }
    }

    pub fn any_running(&self) -> bool {
        self.0.lock().values().filter_map(Weak::upgrade).any(|lease| lease.is_running())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_lease_lasts_a_term_from_its_last_renewal_unless_it_is_ended() {
        let (leases, started) = (Leases::default(), Instant::now());
        let [renewed, ended, forgotten] = [1, 2, 3].map(|attempt| leases.take(AttemptId(attempt)));
        let lasts = async |lease: Arc<Lease>| (lease.over().await, started.elapsed()).1;
        let coordinator = async {
            tokio::time::sleep(TERM / 2).await;
            leases.keep(Keep { attempt: AttemptId(1), is_wanted: true });
            leases.keep(Keep { attempt: AttemptId(2), is_wanted: false });
            leases.any_running()
        };
        let outcome = tokio::join!(lasts(renewed.clone()), lasts(ended), lasts(forgotten), coordinator);
        assert_eq!(outcome, (TERM * 3 / 2, TERM / 2, TERM, true));
        assert!(!leases.any_running());
    }
}
