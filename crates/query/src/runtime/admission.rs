//! Admission control: how many large queries a coordinator runs at once, and which it refuses.
//!
//! More queries at once would only share the same cores and hold more memory, so the rest queue for a permit. Ordinary and
//! [demoted](super::fairness) queries have a queue each, so that a crowd of demoted ones keeps nobody else waiting.
//!
//! A permit stands for a claim on the cores. While they are not saturated, the running queries must be waiting for something
//! else, such as the store or a slow client, so they give up their permits and go on. While they are saturated, a queue whose
//! head has waited too long is not going to drain, and a query that arrives is refused at once instead of being answered late.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use silt_core::{Error, Result};
use silt_host::stall::waiting_for;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::{Instant, sleep};

use super::fairness::{CpuAccount, CpuLedger};

/// How many queries of each queue may run at once, for each core.
const PERMITS_PER_CORE: usize = 2;
/// How many may run on beyond those because they were demoted after they had started, for each core.
const LATE_PERMITS_PER_CORE: usize = 4;
/// A demoted query is expected to be long, so it may wait this many times as long as an ordinary one.
const DEMOTED_PATIENCE: u32 = 20;
/// A query keeps its permit for this long, even if the cores are not saturated.
const MIN_PERMIT_TIME: Duration = Duration::from_millis(500);
const REVIEW_INTERVAL: Duration = Duration::from_millis(100);

pub(super) struct QueryAdmission {
    ledger: Arc<CpuLedger>,
    ordinary: PermitQueue,
    demoted: PermitQueue,
    demoted_late: Semaphore,
}

impl QueryAdmission {
    pub fn new(ledger: Arc<CpuLedger>, cores: usize, max_wait: Duration) -> Self {
        Self {
            ledger,
            ordinary: PermitQueue::new(cores * PERMITS_PER_CORE, max_wait),
            demoted: PermitQueue::new(cores * PERMITS_PER_CORE, max_wait.saturating_mul(DEMOTED_PATIENCE)),
            demoted_late: Semaphore::new(cores * LATE_PERMITS_PER_CORE),
        }
    }

    /// Waits for a permit, and then calls `start` and awaits its work.
    pub async fn run<T, F: Future<Output = Result<T>>>(
        &self,
        account: &CpuAccount,
        start: impl FnOnce() -> F,
    ) -> Result<T> {
        let mut is_demoted = account.review();
        let queue = if is_demoted { &self.demoted } else { &self.ordinary };
        // A query that has already run a subquery, or an earlier attempt, is not refused, because that would waste the work.
        if !account.note_admission() && queue.is_backlogged() && self.ledger.is_saturated() {
            metrics::counter!("silt_queries_refused_total").increment(1);
            return Err(Error::over_budget("this node has more queries than it can answer in time; try again shortly"));
        }
        let mut permit = queue.acquire().await;
        if !is_demoted && account.review() {
            is_demoted = true;
            drop(permit);
            permit = self.demoted.acquire().await;
        }
        tokio::select! {
            biased;
            outcome = start() => outcome,
            never = self.hold(permit, is_demoted, account) => match never {},
        }
    }

    /// Keeps a running query's permit for as long as it needs one, and changes it if the query is demoted.
    async fn hold<'a>(
        &'a self,
        mut permit: SemaphorePermit<'a>,
        mut is_demoted: bool,
        account: &CpuAccount,
    ) -> Infallible {
        let began = Instant::now();
        while began.elapsed() < MIN_PERMIT_TIME || self.ledger.is_saturated() {
            sleep(REVIEW_INTERVAL).await;
            if !is_demoted
                && account.review()
                && let Ok(other) = self.demoted.permits.try_acquire().or_else(|_| self.demoted_late.try_acquire())
            {
                (permit, is_demoted) = (other, true);
            }
        }
        drop(permit);
        std::future::pending().await
    }
}

/// Permits that are given out in order of arrival.
struct PermitQueue {
    permits: Semaphore,
    max_wait: Duration,
    /// When each waiting query arrived, with a number that tells apart those that arrived together.
    waiting: Mutex<BTreeSet<(Instant, u64)>>,
    arrivals: AtomicU64,
}

impl PermitQueue {
    fn new(permits: usize, max_wait: Duration) -> Self {
        Self { permits: Semaphore::new(permits), max_wait, waiting: Mutex::default(), arrivals: 0.into() }
    }

    fn is_backlogged(&self) -> bool {
        self.waiting.lock().first().is_some_and(|(arrived, _)| arrived.elapsed() > self.max_wait)
    }

    async fn acquire(&self) -> SemaphorePermit<'_> {
        struct PlaceInQueue<'a>(&'a PermitQueue, (Instant, u64));
        impl Drop for PlaceInQueue<'_> {
            fn drop(&mut self) {
                self.0.waiting.lock().remove(&self.1);
            }
        }
        let place = PlaceInQueue(self, (Instant::now(), self.arrivals.fetch_add(1, Relaxed)));
        self.waiting.lock().insert(place.1);
        let permit = waiting_for(|| "admission as a large query".to_owned(), self.permits.acquire()).await;
        permit.expect("the semaphore is never closed")
    }
}
