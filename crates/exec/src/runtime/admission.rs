//! Admission control: how many large queries a coordinator runs at once, and which it refuses.
//!
//! More queries at once would only share the same cores and hold more memory, so the rest queue for a permit. Ordinary and
//! [demoted](super::fairness) queries have a queue each, so that a crowd of demoted ones keeps nobody else waiting.
//!
//! A permit stands for a claim on the cores. A query that is waiting for its client gives up its permit and goes on. While the
//! cores are not saturated, any other running query must be waiting for the store or for other nodes, and it
//! exchanges it for a permit of another kind, of which there are more, but not without limit: too many cold scans at once only
//! evict each other's blocks. Once the cores or those permits are used up, a queue whose head has waited too long is not going to
//! drain, and a query that arrives is refused at once instead of being answered late.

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
/// How many may run on beyond those while they wait for the store or for other nodes, for each core.
const WAITING_PERMITS_PER_CORE: usize = 8;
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
    off_the_cores: Semaphore,
}

impl QueryAdmission {
    pub fn new(ledger: Arc<CpuLedger>, cores: usize, max_wait: Duration) -> Self {
        Self {
            ledger,
            ordinary: PermitQueue::new(cores * PERMITS_PER_CORE, max_wait),
            demoted: PermitQueue::new(cores * PERMITS_PER_CORE, max_wait.saturating_mul(DEMOTED_PATIENCE)),
            demoted_late: Semaphore::new(cores * LATE_PERMITS_PER_CORE),
            off_the_cores: Semaphore::new(cores * WAITING_PERMITS_PER_CORE),
        }
    }

    /// Waits for a permit, and then calls `start` and awaits its work.
    pub async fn run<T, F: Future<Output = Result<T>>>(
        &self,
        account: &CpuAccount,
        waits_for_client: impl Fn() -> bool,
        start: impl FnOnce() -> F,
    ) -> Result<T> {
        let mut is_demoted = account.review();
        let queue = if is_demoted { &self.demoted } else { &self.ordinary };
        // A query that has already run a subquery, or an earlier attempt, is not refused, because that would waste the work.
        if !account.note_admission() && queue.is_backlogged() && self.is_full() {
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
            never = self.hold(permit, is_demoted, account, waits_for_client) => match never {},
        }
    }

    /// Keeps a running query's permit for as long as it needs one, and exchanges it as the query's needs change.
    async fn hold<'a>(
        &'a self,
        mut permit: SemaphorePermit<'a>,
        mut is_demoted: bool,
        account: &CpuAccount,
        waits_for_client: impl Fn() -> bool,
    ) -> Infallible {
        let began = Instant::now();
        let mut is_off_the_cores = false;
        loop {
            sleep(REVIEW_INTERVAL).await;
            let has_had_its_time = began.elapsed() >= MIN_PERMIT_TIME;
            let may_leave_the_cores = has_had_its_time && !self.ledger.is_saturated();
            if has_had_its_time && waits_for_client() {
                break;
            } else if is_off_the_cores {
                continue;
            } else if may_leave_the_cores && let Ok(other) = self.off_the_cores.try_acquire() {
                permit = other;
                is_off_the_cores = true;
            } else if !is_demoted
                && account.review()
                && let Ok(other) = self.demoted.permits.try_acquire().or_else(|_| self.demoted_late.try_acquire())
            {
                permit = other;
                is_demoted = true;
            }
        }
        drop(permit);
        std::future::pending().await
    }

    fn is_full(&self) -> bool {
        self.ledger.is_saturated() || self.off_the_cores.available_permits() == 0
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

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use silt_core::access::RoleId;

    use super::*;

    /// A query arrives at one idle core every 100 ms, and none ever ends. Returns how many start and how many are refused.
    async fn started_and_refused(waits_for_client: bool) -> (u64, u64) {
        let ledger = CpuLedger::new(1, None);
        let admission = QueryAdmission::new(ledger.clone(), 1, Duration::from_secs(2));
        let (started, refused) = (AtomicU64::new(0), AtomicU64::new(0));
        let query = async |number: u32| {
            sleep(Duration::from_millis(100) * number).await;
            let account = ledger.open_account(number as i32, RoleId(1));
            let start = || async {
                started.fetch_add(1, Relaxed);
                std::future::pending::<Result<()>>().await
            };
            admission.run(&account, || waits_for_client, start).await.unwrap_err();
            refused.fetch_add(1, Relaxed);
        };
        tokio::time::timeout(Duration::from_secs(100), join_all((0..100).map(query))).await.ok();
        (started.into_inner(), refused.into_inner())
    }

    #[tokio::test(start_paused = true)]
    async fn queries_that_wait_for_their_clients_keep_no_permits_on_saturated_cores() {
        let ledger = CpuLedger::new(0, None);
        let admission = QueryAdmission::new(ledger.clone(), 1, Duration::from_secs(2));
        let account = ledger.open_account(1, RoleId(1));
        account.charge(|| std::thread::sleep(Duration::from_millis(1)));
        assert!(ledger.is_saturated());
        let idle = (0..PERMITS_PER_CORE).map(|_| admission.run(&account, || true, std::future::pending::<Result<()>>));
        let next = tokio::time::timeout(2 * MIN_PERMIT_TIME, admission.run(&account, || false, || async { Ok(()) }));
        tokio::select! {
            biased;
            _ = join_all(idle) => unreachable!(),
            outcome = next => assert_eq!(outcome, Ok(Ok(()))),
        }
    }

    #[tokio::test(start_paused = true)]
    async fn queries_that_wait_for_the_store_are_bounded_and_those_that_wait_for_their_clients_are_not() {
        let (started, refused) = started_and_refused(false).await;
        assert_eq!(started as usize, PERMITS_PER_CORE + WAITING_PERMITS_PER_CORE);
        assert!(refused > 50, "{refused}");
        assert_eq!(started_and_refused(true).await, (100, 0));
    }
}
