//! Admission control: how many large queries a coordinator runs at once, and which it refuses.
//!
//! More queries at once would only share the same cores and hold more memory, so the rest queue for a permit. Ordinary and
//! [demoted](super::fairness) queries have a queue each, so that a crowd of demoted ones keeps nobody else waiting.
//!
//! A query starts with a claim on the cores. If something else turns out to hold it up, it exchanges that for a claim on what is
//! scarce, so that it keeps out only the queries that want the same:
//!
//! | it waits for | its permit | if there is none left |
//! |---|---|---|
//! | its client | none | |
//! | the store, on any node | a cold one, since too many cold scans only evict each other's blocks | It is refused, if it has only begun and the others are stuck. |
//! | anything else, while the cores have room | one for queries that are off the cores | It keeps the one that it has. |
//!
//! While the cores or the last kind are used up, a query that would wait too long is refused at once, instead of being answered late.

use std::collections::BTreeMap;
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
/// How many may run on beyond those while they wait for the store, and how many while they wait for other nodes, for each core.
const WAITING_PERMITS_PER_CORE: usize = 8;
/// A demoted query is expected to be long, so it may wait this many times as long as an ordinary one.
const DEMOTED_PATIENCE: u32 = 20;
/// Unless some query is cold, one keeps its permit for this long, even if the cores are not saturated.
const MIN_PERMIT_TIME: Duration = Duration::from_millis(500);
const REVIEW_INTERVAL: Duration = Duration::from_millis(50);

/// What a running query is waiting for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Holdup {
    Client,
    Store,
    /// The cores, or other nodes.
    Other,
}

pub(super) struct QueryAdmission {
    ledger: Arc<CpuLedger>,
    ordinary: PermitQueue,
    demoted: PermitQueue,
    demoted_late: Semaphore,
    off_the_cores: Semaphore,
    cold: Semaphore,
    /// The queries that have a cold permit, and are still waiting for the store.
    stuck: WaitList,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum PermitKind {
    Ordinary,
    Demoted,
    OffTheCores,
    Cold,
}

impl QueryAdmission {
    pub fn new(ledger: Arc<CpuLedger>, cores: usize, max_wait: Duration) -> Self {
        Self {
            ledger,
            ordinary: PermitQueue::new(cores * PERMITS_PER_CORE, max_wait),
            demoted: PermitQueue::new(cores * PERMITS_PER_CORE, max_wait.saturating_mul(DEMOTED_PATIENCE)),
            demoted_late: Semaphore::new(cores * LATE_PERMITS_PER_CORE),
            off_the_cores: Semaphore::new(cores * WAITING_PERMITS_PER_CORE),
            cold: Semaphore::new(cores * WAITING_PERMITS_PER_CORE),
            stuck: WaitList::default(),
        }
    }

    /// Waits for a permit, and then calls `start` and awaits its work.
    pub async fn run<T, F: Future<Output = Result<T>>>(
        &self,
        account: &CpuAccount,
        holdup: impl Fn() -> Holdup,
        start: impl FnOnce() -> F,
    ) -> Result<T> {
        // A query scans its whole window if it cannot read a rollup's edge. That would be the worst answer to a refusal.
        if let Some(earlier) = account.refusal().get() {
            return Err(earlier.clone());
        }
        let refuse = |refusal| Err(account.refusal().get_or_init(|| refusal).clone());
        let mut is_demoted = account.review();
        let queue = if is_demoted { &self.demoted } else { &self.ordinary };
        // A query that has already run a subquery, or an earlier attempt, is not refused, because that would waste the work.
        let is_new = !account.note_admission();
        if is_new && queue.is_backlogged() && self.is_full() {
            return refuse(refusal("cores", "this node has more queries than it can answer in time"));
        }
        let mut permit = queue.acquire().await;
        if !is_demoted && account.review() {
            is_demoted = true;
            drop(permit);
            permit = self.demoted.acquire().await;
        }
        let kind = if is_demoted { PermitKind::Demoted } else { PermitKind::Ordinary };
        tokio::select! {
            biased;
            outcome = start() => outcome,
            refusal = self.hold((kind, permit), account, is_new, holdup) => refuse(refusal),
        }
    }

    /// Keeps a running query's permit for as long as it needs one, and exchanges it as the query's needs change. Returns only
    /// if the query is refused after all.
    async fn hold<'a>(
        &'a self,
        mut held: (PermitKind, SemaphorePermit<'a>),
        account: &CpuAccount,
        is_new: bool,
        holdup: impl Fn() -> Holdup,
    ) -> Error {
        let (began, max_wait) = (Instant::now(), self.ordinary.max_wait);
        let mut among_the_stuck = None;
        loop {
            sleep(REVIEW_INTERVAL.max(began.elapsed() / 8).min(MIN_PERMIT_TIME)).await;
            let holdup = holdup();
            let has_had_its_time = began.elapsed() >= MIN_PERMIT_TIME;
            if holdup == Holdup::Client && has_had_its_time {
                break;
            }
            // It takes a while to find that a query is cold. If others are, it must not keep the cores idle meanwhile.
            let may_leave_the_cores = has_had_its_time || self.stuck.longest().is_some();
            held = self.better_permit(held.0, holdup, may_leave_the_cores, account).unwrap_or(held);
            if holdup != Holdup::Store {
                among_the_stuck = None;
            } else if held.0 == PermitKind::Cold {
                among_the_stuck.get_or_insert_with(|| self.stuck.join());
            } else if is_new && began.elapsed() < 2 * max_wait && self.stuck.longest() > Some(max_wait) {
                return refusal("store", "this query needs the object store, and too many are waiting for it");
            }
        }
        drop((held, among_the_stuck));
        std::future::pending().await
    }

    fn better_permit(
        &self,
        held: PermitKind,
        holdup: Holdup,
        may_leave_the_cores: bool,
        account: &CpuAccount,
    ) -> Option<(PermitKind, SemaphorePermit<'_>)> {
        let claims_cores = matches!(held, PermitKind::Ordinary | PermitKind::Demoted);
        let leaves_cores = claims_cores && may_leave_the_cores && !self.ledger.is_fleet_saturated();
        let is_newly_demoted = held == PermitKind::Ordinary && account.review();
        let offers = [
            (holdup == Holdup::Store && held != PermitKind::Cold, PermitKind::Cold, &self.cold),
            (leaves_cores, PermitKind::OffTheCores, &self.off_the_cores),
            (is_newly_demoted, PermitKind::Demoted, &self.demoted.permits),
            (is_newly_demoted, PermitKind::Demoted, &self.demoted_late),
        ];
        let mut wanted = offers.into_iter().filter(|(is_wanted, ..)| *is_wanted);
        wanted.find_map(|(_, kind, permits)| Some((kind, permits.try_acquire().ok()?)))
    }

    fn is_full(&self) -> bool {
        self.ledger.is_fleet_saturated() || self.off_the_cores.available_permits() == 0
    }
}

fn refusal(scarce: &'static str, why: &str) -> Error {
    metrics::counter!("silt_queries_refused_total", "for" => scarce).increment(1);
    Error::over_budget(format!("{why}; try again shortly"))
}

/// Permits that are given out in order of arrival.
struct PermitQueue {
    permits: Semaphore,
    size: usize,
    max_wait: Duration,
    waiting: WaitList,
}

impl PermitQueue {
    fn new(size: usize, max_wait: Duration) -> Self {
        Self { permits: Semaphore::new(size), size, max_wait, waiting: WaitList::default() }
    }

    /// Whether a query that joins now would wait too long, at the speed that the queue has moved since its head arrived.
    fn is_backlogged(&self) -> bool {
        let waiting = self.waiting.entries.lock();
        let Some(head) = waiting.values().next() else { return false };
        // The queries that are running are half done, on average.
        let served = (self.waiting.departures.load(Relaxed) - head.departures) as f64 + self.size as f64 / 2.0;
        let waited = head.since.elapsed();
        waited > self.max_wait / 4 && waited.mul_f64(waiting.len() as f64 / served).max(waited) > self.max_wait
    }

    async fn acquire(&self) -> SemaphorePermit<'_> {
        let _place = self.waiting.join();
        let permit = waiting_for(|| "admission as a large query".to_owned(), self.permits.acquire()).await;
        permit.expect("the semaphore is never closed")
    }
}

/// The queries that are waiting for something, in order of arrival.
#[derive(Default)]
struct WaitList {
    entries: Mutex<BTreeMap<u64, WaitingQuery>>,
    departures: AtomicU64,
}

struct WaitingQuery {
    since: Instant,
    /// How many had left the list by then.
    departures: u64,
}

struct PlaceInList<'a>(&'a WaitList, u64);

impl WaitList {
    fn join(&self) -> PlaceInList<'_> {
        let mut entries = self.entries.lock();
        let number = entries.last_key_value().map_or(0, |(last, _)| last + 1);
        entries.insert(number, WaitingQuery { since: Instant::now(), departures: self.departures.load(Relaxed) });
        PlaceInList(self, number)
    }

    fn longest(&self) -> Option<Duration> {
        self.entries.lock().values().next().map(|first| first.since.elapsed())
    }
}

impl Drop for PlaceInList<'_> {
    fn drop(&mut self) {
        let mut entries = self.0.entries.lock();
        entries.remove(&self.1);
        self.0.departures.fetch_add(1, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use silt_core::access::RoleId;

    use super::*;

    /// A query arrives at one idle core every 100 ms, and none ever ends. Returns how many start and how many are refused.
    async fn started_and_refused(holdup: Holdup) -> (u64, u64) {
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
            admission.run(&account, || holdup, start).await.unwrap_err();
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
        let idle = (0..PERMITS_PER_CORE)
            .map(|_| admission.run(&account, || Holdup::Client, std::future::pending::<Result<()>>));
        let next =
            tokio::time::timeout(2 * MIN_PERMIT_TIME, admission.run(&account, || Holdup::Other, || async { Ok(()) }));
        tokio::select! {
            biased;
            _ = join_all(idle) => unreachable!(),
            outcome = next => assert_eq!(outcome, Ok(Ok(()))),
        }
    }

    #[tokio::test(start_paused = true)]
    async fn queries_that_wait_for_other_nodes_are_bounded_and_those_that_wait_for_their_clients_are_not() {
        let (started, refused) = started_and_refused(Holdup::Other).await;
        assert_eq!(started as usize, PERMITS_PER_CORE + WAITING_PERMITS_PER_CORE);
        assert!(refused > 50, "{refused}");
        assert_eq!(started_and_refused(Holdup::Client).await, (100, 0));
    }

    #[tokio::test(start_paused = true)]
    async fn a_query_that_was_refused_cannot_come_back_with_another_plan() {
        let ledger = CpuLedger::new(0, None);
        ledger.open_account(1, RoleId(1)).charge(|| std::thread::sleep(Duration::from_millis(1)));
        let admission = &QueryAdmission::new(ledger.clone(), 1, Duration::from_secs(2));
        let crowd = join_all((0..100).map(|_| timed(admission, Duration::ZERO, Duration::from_secs(1), false)));
        let latecomer = async {
            sleep(Duration::from_secs(5)).await;
            let account = ledger.open_account(2, RoleId(1));
            let plan = || admission.run(&account, || Holdup::Other, || async { Ok(()) });
            [plan().await.is_ok(), plan().await.is_ok()]
        };
        assert_eq!(tokio::join!(crowd, latecomer).1, [false, false]);
    }

    /// Runs a query that arrives after `delay` and takes `time`. Returns how long its answer or its refusal took.
    async fn timed(admission: &QueryAdmission, delay: Duration, time: Duration, is_cold: bool) -> (bool, Duration) {
        sleep(delay).await;
        let (account, began, started) = (admission.ledger.open_account(1, RoleId(1)), Instant::now(), Mutex::new(None));
        // A worker tells of its wait for the store only in its first heartbeat.
        let is_known = || started.lock().is_some_and(|at: Instant| at.elapsed() > Duration::from_millis(250));
        let holdup = || if is_cold && is_known() { Holdup::Store } else { Holdup::Other };
        let start = || async {
            *started.lock() = Some(Instant::now());
            sleep(time).await;
            Ok(())
        };
        (admission.run(&account, holdup, start).await.is_ok(), began.elapsed())
    }

    #[tokio::test(start_paused = true)]
    async fn queries_that_wait_for_the_store_are_bounded_and_keep_no_others_out() {
        let admission = &QueryAdmission::new(CpuLedger::new(1, None), 1, Duration::from_secs(2));
        let (gap, minute) = (Duration::from_millis(200), Duration::from_secs(60));
        let cold = join_all((0..100).map(|number| timed(admission, gap * number, minute, true)));
        let warm = join_all((0..100).map(|number| timed(admission, gap * number, gap / 4, false)));
        let (cold, warm) = tokio::join!(cold, warm);
        assert!(warm.iter().all(|&(is_answered, took)| is_answered && took < 2 * gap), "{warm:?}");
        let (answered, refused): (Vec<_>, Vec<_>) = cold.into_iter().partition(|(is_answered, _)| *is_answered);
        assert_eq!(answered.len(), WAITING_PERMITS_PER_CORE);
        assert!(refused.iter().all(|&(_, took)| took < 5 * gap), "{refused:?}");
    }

    #[tokio::test(start_paused = true)]
    async fn at_twice_its_capacity_a_node_refuses_half_at_once_and_keeps_the_rest_near_the_limit() {
        let (ledger, max_wait, gap) = (CpuLedger::new(0, None), Duration::from_secs(2), Duration::from_millis(50));
        ledger.open_account(1, RoleId(1)).charge(|| std::thread::sleep(Duration::from_millis(1)));
        let admission = &QueryAdmission::new(ledger, 1, max_wait);
        let all = join_all((0..600).map(|number| timed(admission, gap * number, 4 * gap, false))).await;
        let (answered, refused): (Vec<_>, Vec<_>) = all.into_iter().partition(|(is_answered, _)| *is_answered);
        assert!(answered.len() >= 300 && answered.iter().all(|&(_, took)| took < max_wait + 10 * gap), "{answered:?}");
        assert!(refused.iter().all(|(_, took)| took.is_zero()));
    }
}
