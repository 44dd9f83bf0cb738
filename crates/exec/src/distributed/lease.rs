//! How long a worker goes on working for a query that another node coordinates.
//!
//! Dropping a query on its coordinator does not reliably stop its tasks, and a coordinator that dies drops nothing. So
//! every task runs under a lease, which starts with the task and lasts for [`TERM`]. The coordinator renews it with each
//! heartbeat, and ends it if the query fails or is cancelled. A query that ends before its first heartbeat sends none.
//!
//! A lease only frees resources. No answer depends on it: a task whose lease is over ends with a retryable error.

use std::collections::HashMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use silt_core::Error;
use silt_host::rpc::Request;
use tokio::sync::Notify;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use crate::receipt::QueryCost;
use crate::runtime::{ProgressReport, QueryId};

const TERM: Duration = Duration::from_secs(5);

/// Names one attempt at one query. The coordinator draws it at random.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct AttemptId(pub u64);

/// Names one task on another node. The coordinator draws it at random.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TaskId(pub u64);

/// The coordinator's heartbeat. It renews the attempt's lease if `is_wanted`, and otherwise ends it. The worker answers
/// with how the query is doing there, if it still has some of its work, and with what it has cost since it last said.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct LeaseUpdate {
    pub query: QueryId,
    pub attempt: AttemptId,
    pub is_wanted: bool,
}

impl Request for LeaseUpdate {
    const METHOD: &'static str = "query.keep";
    type Reply = (Option<ProgressReport>, QueryCost);
}

/// A task finds its lease among the extensions of its session.
#[derive(Debug)]
pub struct Lease {
    expiry: Mutex<Instant>,
    ended: CancellationToken,
}

impl Lease {
    /// Waits until the lease is ended or expires, and returns the error that its tasks should end with.
    pub async fn over(&self) -> Error {
        while self.is_running() {
            let expiry = *self.expiry.lock();
            tokio::time::timeout_at(expiry, self.ended.cancelled()).await.ok();
        }
        lease_lost()
    }

    pub fn is_running(&self) -> bool {
        !self.ended.is_cancelled() && Instant::now() < *self.expiry.lock()
    }
}

/// The error of a task whose lease is over.
pub fn lease_lost() -> Error {
    Error::retry("a worker lost touch with the node that runs the query")
}

/// The leases of this node's tasks.
#[derive(Default)]
pub struct Leases {
    by_attempt: Mutex<HashMap<AttemptId, Weak<Lease>>>,
    has_started_one: Notify,
}

impl Leases {
    /// Returns the attempt's lease, which all of its tasks on this node share. The first task starts it.
    pub fn acquire(&self, attempt: AttemptId) -> Arc<Lease> {
        let mut leases = self.by_attempt.lock();
        if let Some(lease) = leases.get(&attempt).and_then(Weak::upgrade) {
            return lease;
        }
        // Sweep out the leases that nobody holds whenever the map would otherwise have to grow.
        if leases.len() == leases.capacity() {
            leases.retain(|_, lease| lease.strong_count() > 0);
        }
        let lease = Arc::new(Lease { expiry: Mutex::new(Instant::now() + TERM), ended: CancellationToken::new() });
        leases.insert(attempt, Arc::downgrade(&lease));
        self.has_started_one.notify_one();
        lease
    }

    pub fn update(&self, LeaseUpdate { attempt, is_wanted, .. }: LeaseUpdate) {
        match self.by_attempt.lock().get(&attempt).and_then(Weak::upgrade) {
            Some(lease) if is_wanted => *lease.expiry.lock() = Instant::now() + TERM,
            Some(lease) => lease.ended.cancel(),
            None => {}
        }
    }

    /// Returns once some task holds a lease, even one that is over. Only one caller may wait at a time.
    pub async fn until_any_is_held(&self) {
        while self.by_attempt.lock().values().all(|lease| lease.strong_count() == 0) {
            self.has_started_one.notified().await;
        }
    }

    pub fn any_running(&self) -> bool {
        self.by_attempt.lock().values().filter_map(Weak::upgrade).any(|lease| lease.is_running())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_lease_lasts_a_term_from_its_last_renewal_unless_it_is_ended() {
        let (leases, started) = (Leases::default(), Instant::now());
        let [renewed, ended, forgotten] = [1, 2, 3].map(|attempt| leases.acquire(AttemptId(attempt)));
        let lasts = async |lease: Arc<Lease>| (lease.over().await, started.elapsed()).1;
        let coordinator = async {
            tokio::time::sleep(TERM / 2).await;
            leases.update(LeaseUpdate { query: QueryId(1), attempt: AttemptId(1), is_wanted: true });
            leases.update(LeaseUpdate { query: QueryId(1), attempt: AttemptId(2), is_wanted: false });
            leases.any_running()
        };
        let outcome = tokio::join!(lasts(renewed.clone()), lasts(ended), lasts(forgotten), coordinator);
        assert_eq!(outcome, (TERM * 3 / 2, TERM / 2, TERM, true));
        assert!(!leases.any_running());
    }
}
