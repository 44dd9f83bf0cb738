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
//! The node is *full* while the cores or the last kind are used up. If it has been full since shortly before a queue's head arrived, a query
//! that would wait too long there is refused at once, instead of being answered late.
//!
//! Refusals begin only once a *crowd* is waiting. A few clients that each wait for their answer cannot make the queue grow, however slow
//! the node is, so refusing them would gain nothing. After that the wait alone decides, until the overload is over.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use silt_core::{Error, Result};
use silt_host::stall::waiting_for;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::{Instant, sleep};

use super::fairness::{CpuAccount, CpuLedger, QueueKind};
use super::wait_list::WaitList;

/// How many queries of each queue may run at once, for each core.
const PERMITS_PER_CORE: usize = 2;
/// How many may run on beyond those because they were demoted after they had started, for each core.
const LATE_PERMITS_PER_CORE: usize = 4;
/// How many may run on beyond those while they wait for the store, and how many while they wait for other nodes, for each core.
const WAITING_PERMITS_PER_CORE: usize = 8;
/// A demoted query is expected to be long, so it may wait this many times as long as an ordinary one.
const DEMOTED_PATIENCE: u32 = 20;
/// This many waiting statements are a crowd. Fewer are, if the limit on waiting is shorter than this much for each.
const CROWD: usize = 16;
const WAIT_PER_PLACE: Duration = Duration::from_millis(125);
/// An overload is over once the queue has had room for this many times its limit on waiting.
const OVERLOAD_WAITS: u32 = 5;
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
    /// How many statements must be waiting in a queue for an overload to begin.
    crowd: usize,
    ordinary: PermitQueue,
    demoted: PermitQueue,
    demoted_late: Semaphore,
    off_the_cores: Semaphore,
    cold: Semaphore,
    /// The queries that have a cold permit, and are still waiting for the store.
    stuck: WaitList,
    /// When the node was last seen to be full. A permit lies free for a moment whenever a query ends, which is no sign of room.
    full_at: Mutex<Option<Instant>>,
    /// When a query was last refused for want of the cores.
    refused_at: Mutex<Option<Instant>>,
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
            crowd: CROWD.min(max_wait.div_duration_f64(WAIT_PER_PLACE) as usize),
            ordinary: PermitQueue::new(cores * PERMITS_PER_CORE, max_wait),
            demoted: PermitQueue::new(cores * PERMITS_PER_CORE, max_wait.saturating_mul(DEMOTED_PATIENCE)),
            demoted_late: Semaphore::new(cores * LATE_PERMITS_PER_CORE),
            off_the_cores: Semaphore::new(cores * WAITING_PERMITS_PER_CORE),
            cold: Semaphore::new(cores * WAITING_PERMITS_PER_CORE),
            stuck: WaitList::default(),
            full_at: Mutex::default(),
            refused_at: Mutex::default(),
        }
    }

    /// Waits for a permit, and then calls `start` and awaits its work.
    pub async fn run<T, F: Future<Output = Result<T>>>(
        &self,
        account: &CpuAccount,
        holdup: impl Fn() -> Holdup,
        start: impl FnOnce() -> F,
    ) -> Result<T> {
        let mut is_demoted = account.review();
        let queue = if is_demoted { QueueKind::Demoted } else { QueueKind::Ordinary };
        // A query that has already run a subquery, or an earlier attempt, is not refused, because that would waste the work.
        let is_new = !account.note_admission(queue);
        if is_new {
            self.check(queue)?;
        }
        let mut permit = self.queue(queue).acquire(is_new).await;
        if !is_demoted && account.review() {
            is_demoted = true;
            drop(permit);
            permit = self.demoted.acquire(is_new).await;
        }
        let kind = if is_demoted { PermitKind::Demoted } else { PermitKind::Ordinary };
        tokio::select! {
            biased;
            outcome = start() => outcome,
            refusal = self.hold((kind, permit), account, is_new, holdup) => Err(refusal),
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
            let may_leave_the_cores = has_had_its_time || self.stuck.head().is_some();
            held = self.better_permit(held.0, holdup, may_leave_the_cores, account).unwrap_or(held);
            self.note_if_full();
            let are_others_stuck = || self.stuck.head().is_some_and(|head| head.since.elapsed() > max_wait);
            if holdup != Holdup::Store {
                among_the_stuck = None;
            } else if held.0 == PermitKind::Cold {
                among_the_stuck.get_or_insert_with(|| self.stuck.join());
            } else if is_new && began.elapsed() < 2 * max_wait && are_others_stuck() {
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

    fn queue(&self, kind: QueueKind) -> &PermitQueue {
        match kind {
            QueueKind::Ordinary => &self.ordinary,
            QueueKind::Demoted => &self.demoted,
        }
    }

    /// Refuses a new query that would wait too long in this queue.
    pub fn check(&self, queue: QueueKind) -> Result<()> {
        if !self.is_overloaded(self.queue(queue)) {
            return Ok(());
        }
        *self.refused_at.lock() = Some(Instant::now());
        Err(too_busy())
    }

    pub fn has_lately_refused(&self) -> bool {
        self.refused_at.lock().is_some_and(|at| at.elapsed() < self.ordinary.max_wait)
    }

    /// Whether an ordinary query would be refused now.
    pub fn is_refusing(&self) -> bool {
        self.is_overloaded(&self.ordinary)
    }

    fn is_overloaded(&self, queue: &PermitQueue) -> bool {
        let is_too_slow = queue.backlogged_since().is_some_and(|since| {
            self.note_if_full();
            self.full_at.lock().is_some_and(|at| at + self.ordinary.max_wait >= since)
        });
        let is_overloaded = is_too_slow && (queue.was_lately_overloaded() || queue.new_statements() >= self.crowd);
        if is_overloaded {
            *queue.overloaded_at.lock() = Some(Instant::now());
        }
        is_overloaded
    }

    fn note_if_full(&self) {
        if self.ledger.is_fleet_saturated() || self.off_the_cores.available_permits() == 0 {
            *self.full_at.lock() = Some(Instant::now());
        }
    }
}

pub(super) fn too_busy() -> Error {
    refusal("cores", "this node has more queries than it can answer in time")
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
    /// Those of them that are the first of their statements. A statement may wait with several subqueries, but counts once.
    new: WaitList,
    overloaded_at: Mutex<Option<Instant>>,
}

impl PermitQueue {
    fn new(size: usize, max_wait: Duration) -> Self {
        let (waiting, new, overloaded_at) = Default::default();
        Self { permits: Semaphore::new(size), size, max_wait, waiting, new, overloaded_at }
    }

    fn new_statements(&self) -> usize {
        self.new.head().map_or(0, |head| head.length)
    }

    fn was_lately_overloaded(&self) -> bool {
        self.overloaded_at.lock().is_some_and(|at| at.elapsed() < self.max_wait.saturating_mul(OVERLOAD_WAITS))
    }

    /// When its head arrived, if a query that joins now would wait too long at the speed that the queue has moved since then.
    fn backlogged_since(&self) -> Option<Instant> {
        let head = self.waiting.head()?;
        // The queries that are running are half done, on average.
        let served = head.served as f64 + self.size as f64 / 2.0;
        let waited = head.since.elapsed();
        let expected = waited.mul_f64(head.length as f64 / served).max(waited);
        (waited > self.max_wait / 4 && expected > self.max_wait).then_some(head.since)
    }

    async fn acquire(&self, is_new: bool) -> SemaphorePermit<'_> {
        let _places = (self.waiting.join(), is_new.then(|| self.new.join()));
        let permit = waiting_for(|| "admission as a large query".to_owned(), self.permits.acquire()).await;
        permit.expect("the semaphore is never closed")
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

    use futures::FutureExt;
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

    #[tokio::test(start_paused = true)]
    async fn a_permit_that_lies_free_for_a_moment_lets_no_crowd_in() {
        let (max_wait, gap, time) = (Duration::from_secs(2), Duration::from_millis(20), Duration::from_secs(3));
        let admission = &QueryAdmission::new(CpuLedger::new(1, None), 1, max_wait);
        let all = join_all((0..3000).map(|number| timed(admission, gap * number, time + gap * (number % 37), false)));
        let all = all.await;
        // Half a second's arrivals come before a queue is known to be slow, and these take eight seconds to work off.
        let slowest = all[1000..].iter().filter(|(is_answered, _)| *is_answered).map(|&(_, took)| took).max();
        assert!(slowest.is_some_and(|took| took < time + 6 * max_wait), "{slowest:?}");
    }

    /// One core that is always saturated, with the default limit on waiting.
    fn saturated_node() -> QueryAdmission {
        let ledger = CpuLedger::new(0, None);
        // This fades, but the ledger has no cores, so any usage saturates them.
        ledger.add_uncharged(Duration::from_secs(1));
        QueryAdmission::new(ledger, 1, Duration::from_secs(2))
    }

    /// How many statements are refused when so many clients each send five, one after another. A statement has `parts` large
    /// subqueries at once, and each of those takes `time`.
    async fn refused_of_clients(admission: &QueryAdmission, clients: u32, parts: usize, time: Duration) -> usize {
        let client = async |number: u32| {
            sleep(time / 7 * number).await;
            let mut refused = 0;
            for _ in 0..5 {
                admission.ledger.add_uncharged(time);
                let account = admission.ledger.open_account(number as i32, RoleId(1));
                let part = |_| admission.run(&account, || Holdup::Other, || sleep(time).map(Ok));
                refused += usize::from(join_all((0..parts).map(part)).await.iter().any(Result::is_err));
            }
            refused
        };
        join_all((0..clients).map(client)).await.into_iter().sum()
    }

    #[tokio::test(start_paused = true)]
    async fn a_few_clients_are_never_refused_however_slow_the_node_is() {
        for time in [50, 700, 3000, 60_000].map(Duration::from_millis) {
            for (clients, parts) in [(4, 1), (12, 1), (16, 1), (16, 3)] {
                let refused = refused_of_clients(&saturated_node(), clients, parts, time).await;
                assert_eq!(refused, 0, "{clients} clients with {parts} parts of {time:?}");
            }
        }
        assert!(refused_of_clients(&saturated_node(), 40, 1, Duration::from_secs(3)).await > 0);
    }

    #[tokio::test(start_paused = true)]
    async fn at_five_times_its_capacity_only_the_first_crowd_waits_long_and_afterwards_a_few_may_wait_again() {
        let (admission, time, gap) = (&saturated_node(), Duration::from_secs(1), Duration::from_millis(100));
        let all = join_all((0..600).map(|number| timed(admission, gap * number, time, false))).await;
        let first_refused = all.iter().position(|(is_answered, _)| !is_answered).unwrap();
        assert!((CROWD..2 * CROWD).contains(&first_refused), "{first_refused}");
        let later = all.into_iter().skip(first_refused);
        let (answered, refused): (Vec<_>, Vec<_>) = later.partition(|(is_answered, _)| *is_answered);
        assert!(refused.iter().all(|(_, took)| took.is_zero()));
        // It could have answered 120 in all.
        assert!(answered.len() >= 90 && answered.iter().all(|&(_, took)| took < 5 * time), "{answered:?}");

        sleep(admission.ordinary.max_wait * OVERLOAD_WAITS).await;
        assert_eq!(refused_of_clients(admission, 12, 1, 3 * time).await, 0);
    }

    #[tokio::test(start_paused = true)]
    async fn a_node_that_is_slow_but_has_room_refuses_nothing() {
        let admission = &QueryAdmission::new(CpuLedger::new(1, None), 1, Duration::from_secs(2));
        let (gap, time) = (Duration::from_millis(100), Duration::from_millis(450));
        let all = join_all((0..100).map(|number| timed(admission, gap * number, time, false))).await;
        assert!(all.iter().all(|(is_answered, _)| *is_answered) && all[99].1 > Duration::from_secs(10));
    }
}
