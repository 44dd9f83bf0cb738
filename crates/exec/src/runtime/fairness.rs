//! Keeps a query, a connection or a role that uses much of the cores from slowing the others.
//!
//! This is a feedback queue of two levels. Every query starts at the ordinary level, and the time that its tasks spend
//! running is added to its [`CpuAccount`]. A query is **demoted**, for the rest of its life on this node, when one of these holds:
//!
//! - It has had all of the node's cores for `engine.demote_after`, or the equivalent.
//! - Its connection has lately been using over half of the cores.
//! - Its role has lately been using over half of the cores, more than all other roles together, and some other role is active.
//!
//! A demoted query's tasks move to a pool of their own. Its threads have a lower priority, and they also rest while ordinary
//! work needs the cores. They rest for at most [`REST_RATIO`] times as long as they run, so a demoted query always advances. On
//! a node with nothing else to do it runs at full speed.
//!
//! Work that has no account, such as planning and the upkeep of rollups, is [metered](CpuLedger::metered). It counts towards whether
//! the cores are saturated, and demotes nobody. If it is long and nobody waits for it, it [gives way](CpuLedger::giving_way) from the start.
//!
//! Each node judges by what it sees itself. No answer depends on any of this.

use std::cell::{Cell, RefCell};
use std::collections::HashMap;
use std::future::poll_fn;
use std::hash::Hash;
use std::pin::{Pin, pin};
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::task::Poll;
use std::time::{Duration, Instant};

use datafusion::execution::TaskContext;
use parking_lot::Mutex;
use silt_core::access::RoleId;
use silt_host::thread_cpu_time;
use tokio::runtime::Handle;
use tokio_util::task::AbortOnDropHandle;

use super::decaying_rate::DecayingRate;

/// Time that was used this long ago counts for half as much.
pub(super) const HALF_LIFE: Duration = Duration::from_millis(700);
/// An account reports to the node's ledger each time that it has used this much more.
const REPORT_NS: u64 = 2_000_000;
/// The other roles are active if they use this fraction of one core. A query every few seconds is enough.
const ACTIVE_CORES: f64 = 0.001;
/// A poll is metered only when it ends. If it was longer than this, the rest is no longer recent.
const MAX_METERED_POLL: Duration = Duration::from_millis(250);
/// The cores are saturated when the node has lately been using this fraction of them.
const SATURATED_FRACTION: f64 = 0.7;
/// A worker counts as saturated for this long after it has said so, which is two of its heartbeats.
const WORKER_SATURATED_FOR: Duration = Duration::from_millis(500);
/// A simulated host has so many cores that they are never saturated.
pub(super) const SIMULATED_CORES: usize = usize::MAX;

/// A thread of the demoted pool may rest this many times as long as it has run.
const REST_RATIO: u32 = 8;
const MAX_REST: Duration = Duration::from_millis(100);
/// How often a resting thread looks whether it is still in the way.
const REST_STEP: Duration = Duration::from_millis(1);

thread_local! {
    /// The account whose work this thread is running.
    static CURRENT: RefCell<Option<CpuAccount>> = const { RefCell::new(None) };
    /// All the time that this thread has added to accounts.
    static CHARGED: Cell<Duration> = const { Cell::new(Duration::ZERO) };
    /// How long this thread may rest. Only the threads of the demoted pool have a value.
    static REST_ALLOWED: Cell<Option<Duration>> = const { Cell::new(None) };
}

/// Marks the calling thread as one of the demoted pool.
pub(super) fn join_demoted_pool() {
    REST_ALLOWED.set(Some(Duration::ZERO));
}

/// The time by which usage fades. A test can pause it.
pub(super) fn now() -> Instant {
    tokio::time::Instant::now().into_std()
}

/// The time that queries and other work have spent running on one node.
pub struct CpuLedger {
    cores: usize,
    /// Absent if nothing is ever demoted.
    demotion: Option<Demotion>,
    usage: Mutex<RecentUsage>,
    /// How many threads are running ordinary work at this moment, and how many are running demoted work.
    running: [AtomicUsize; 2],
    /// When a worker of one of this node's queries last said that it was saturated.
    worker_saturated_at: Mutex<Option<Instant>>,
}

pub(super) struct Demotion {
    pub after: Duration,
    pub pool: Handle,
}

impl CpuLedger {
    pub(super) fn new(cores: usize, demotion: Option<Demotion>) -> Arc<Self> {
        let usage = Mutex::new(RecentUsage::new(now()));
        Arc::new(Self { cores, demotion, usage, running: <_>::default(), worker_saturated_at: Mutex::default() })
    }

    pub(crate) fn open_account(self: &Arc<Self>, connection: i32, role: RoleId) -> CpuAccount {
        let (used_ns, stints, is_demoted, first_queue) = Default::default();
        let account = CpuAccount(Arc::new(CpuAccountState {
            ledger: self.clone(),
            connection,
            role,
            used_ns,
            stints,
            is_demoted,
            first_queue,
        }));
        account.review();
        account
    }

    /// Runs a task, and counts the CPU time of it that no account is charged for. `on_poll` is told all the CPU time of each poll.
    ///
    /// It is not the time that passes, so a node that other programs hold up does not take itself to be busy for this work.
    pub(super) async fn metered<T>(self: Arc<Self>, task: impl Future<Output = T>, on_poll: impl Fn(Duration)) -> T {
        let mut task = pin!(task);
        poll_fn(|context| {
            if self.cores == SIMULATED_CORES {
                return task.as_mut().poll(context);
            }
            let (began, charged_before) = (thread_cpu_time(), CHARGED.get());
            let polled = task.as_mut().poll(context);
            let used = thread_cpu_time().saturating_sub(began).min(MAX_METERED_POLL);
            self.add_uncharged(used.saturating_sub(CHARGED.get() - charged_before));
            on_poll(used);
            polled
        })
        .await
    }

    /// Makes a task of the demoted pool rest as a demoted query does, although it has no account.
    pub(super) async fn giving_way<T>(self: Arc<Self>, task: impl Future<Output = T>) -> T {
        let mut task = pin!(task);
        poll_fn(|context| {
            let began = Instant::now();
            let polled = task.as_mut().poll(context);
            if let Some(allowed) = REST_ALLOWED.get() {
                self.rest(allowed, began.elapsed());
            }
            polled
        })
        .await
    }

    /// Does some work, and returns how much of its time no account was charged for.
    pub fn uncharged_time_of<T>(&self, work: impl FnOnce() -> T) -> (T, Duration) {
        if self.cores == SIMULATED_CORES {
            return (work(), Duration::ZERO);
        }
        let (began, charged_before) = (Instant::now(), CHARGED.get());
        let output = work();
        (output, began.elapsed().saturating_sub(CHARGED.get() - charged_before))
    }

    pub(super) fn add_uncharged(&self, used: Duration) {
        self.usage.lock().uncharged.add(now(), used);
    }

    /// Whether the cores are busy, as opposed to waiting for the store, other nodes or clients.
    pub(super) fn is_saturated(&self) -> bool {
        self.saturation() > 1.0
    }

    /// How much the cores have lately been used, where 1 is enough to saturate them.
    pub(crate) fn saturation(&self) -> f64 {
        let (usage, now) = (self.usage.lock(), now());
        (usage.all.at(now) + usage.uncharged.at(now)) / (SATURATED_FRACTION * self.cores as f64)
    }

    pub(super) fn note_saturated_worker(&self) {
        *self.worker_saturated_at.lock() = Some(Instant::now());
    }

    /// Whether one more query would only wait for a core, here or on a node that runs this one's queries.
    pub(super) fn is_fleet_saturated(&self) -> bool {
        self.is_saturated() || self.worker_saturated_at.lock().is_some_and(|at| at.elapsed() < WORKER_SATURATED_FOR)
    }

    fn is_contended(&self) -> bool {
        let [ordinary, demoted] = self.running.each_ref().map(|count| count.load(Relaxed));
        // A few threads of ordinary work are about to wake more, so they are given room for that.
        ordinary > 0 && 4 * ordinary + demoted >= self.cores
    }

    /// Called by a thread of the demoted pool, after it has run for `ran`.
    fn rest(&self, allowed: Duration, ran: Duration) {
        let mut allowed = (allowed + ran * REST_RATIO).min(MAX_REST);
        while allowed >= REST_STEP && self.is_contended() {
            let began = Instant::now();
            std::thread::sleep(REST_STEP);
            allowed = allowed.saturating_sub(began.elapsed());
        }
        REST_ALLOWED.set(Some(allowed));
    }
}

/// The two queues of admission control.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum QueueKind {
    Ordinary,
    Demoted,
}

/// The time that one query, or one of its tasks, has spent running on this node. Clones share one account.
#[derive(Clone)]
pub struct CpuAccount(Arc<CpuAccountState>);

struct CpuAccountState {
    ledger: Arc<CpuLedger>,
    connection: i32,
    role: RoleId,
    used_ns: AtomicU64,
    /// How many threads are running its work at this moment.
    stints: AtomicUsize,
    is_demoted: AtomicBool,
    /// The queue that it first asked for admission.
    first_queue: OnceLock<QueueKind>,
}

impl CpuAccount {
    pub fn of(context: &TaskContext) -> Option<Self> {
        context.session_config().get_extension::<Self>().as_deref().cloned()
    }

    /// The account whose work the calling thread is running.
    pub(super) fn current() -> Option<Self> {
        CURRENT.with_borrow(Clone::clone)
    }

    /// Demotes the query if it, its connection or its role has now used too much. Returns whether it is demoted.
    pub(super) fn review(&self) -> bool {
        let CpuAccountState { ledger, connection, role, used_ns, is_demoted, .. } = &*self.0;
        let Some(demotion) = &ledger.demotion else { return false };
        let has_used_too_much = || {
            Duration::from_nanos(used_ns.load(Relaxed)) > demotion.after * ledger.cores as u32
                || ledger.usage.lock().dominates(now(), *connection, *role, ledger.cores)
        };
        if !is_demoted.load(Relaxed) && has_used_too_much() && !is_demoted.swap(true, Relaxed) {
            metrics::counter!("silt_query_demotions_total").increment(1);
        }
        is_demoted.load(Relaxed)
    }

    pub(super) fn ledger(&self) -> Arc<CpuLedger> {
        self.0.ledger.clone()
    }

    pub(super) fn role(&self) -> RoleId {
        self.0.role
    }

    pub(super) fn is_demoted(&self) -> bool {
        self.0.is_demoted.load(Relaxed)
    }

    pub(super) fn is_same_as(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }

    /// Whether its times are real ones that a simulation must not depend on.
    pub(super) fn is_of_simulation(&self) -> bool {
        self.0.ledger.cores == SIMULATED_CORES
    }

    /// The time of the stints that have ended.
    pub fn used(&self) -> Duration {
        Duration::from_nanos(self.0.used_ns.load(Relaxed))
    }

    pub(super) fn is_running(&self) -> bool {
        self.0.stints.load(Relaxed) > 0
    }

    /// Notes that the query has asked for admission, and returns whether it had already done so, as for a subquery.
    pub(super) fn note_admission(&self, queue: QueueKind) -> bool {
        self.0.first_queue.set(queue).is_err()
    }

    pub(super) fn first_queue(&self) -> Option<QueueKind> {
        self.0.first_queue.get().copied()
    }

    /// Runs `task` on this account. If the query is demoted meanwhile, the task moves to the demoted pool.
    pub(super) async fn run<T: Send + 'static>(
        self,
        mut task: Pin<Box<impl Future<Output = T> + Send + ?Sized + 'static>>,
    ) -> T {
        let must_move = || self.is_demoted() && REST_ALLOWED.get().is_none();
        let here = poll_fn(|context| match must_move() {
            true => Poll::Ready(None),
            false => self.charge(|| task.as_mut().poll(context)).map(Some),
        });
        if let Some(output) = here.await {
            return output;
        }
        let pool = self.0.ledger.demotion.as_ref().expect("a query was demoted").pool.clone();
        let there = poll_fn(move |context| self.charge(|| task.as_mut().poll(context)));
        match AbortOnDropHandle::new(pool.spawn(there)).await {
            Ok(output) => output,
            Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
            // The pool is shutting down, and so is whatever awaits this.
            Err(_) => std::future::pending().await,
        }
    }

    /// Adds the time that `work` takes to this account, unless the thread is already working on one. The tasks that it
    /// spawns through DataFusion run on the same account.
    pub(super) fn charge<T>(&self, work: impl FnOnce() -> T) -> T {
        if CURRENT.with_borrow(Option::is_some) {
            return work();
        }
        let _stint = Stint::begin(self);
        work()
    }

    fn add(&self, ran: Duration) {
        let CpuAccountState { ledger, connection, role, used_ns, .. } = &*self.0;
        let before_ns = used_ns.fetch_add(ran.as_nanos() as u64, Relaxed);
        // The first report is made in advance, so that even the smallest query shows its role to be active.
        let reports = (before_ns + ran.as_nanos() as u64).div_ceil(REPORT_NS) - before_ns.div_ceil(REPORT_NS);
        if reports > 0 {
            ledger.usage.lock().add(now(), *connection, *role, Duration::from_nanos(reports * REPORT_NS));
            self.review();
        }
    }
}

impl std::fmt::Debug for CpuAccount {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{} ns of connection {}", self.0.used_ns.load(Relaxed), self.0.connection)
    }
}

/// One uninterrupted spell of a thread's work on an account. It ends even if the work panics.
struct Stint<'a> {
    account: &'a CpuAccount,
    running: &'a AtomicUsize,
    began: Instant,
}

impl<'a> Stint<'a> {
    fn begin(account: &'a CpuAccount) -> Self {
        let running = &account.0.ledger.running[usize::from(REST_ALLOWED.get().is_some())];
        running.fetch_add(1, Relaxed);
        account.0.stints.fetch_add(1, Relaxed);
        CURRENT.set(Some(account.clone()));
        Self { account, running, began: Instant::now() }
    }
}

impl Drop for Stint<'_> {
    fn drop(&mut self) {
        let ran = self.began.elapsed();
        CURRENT.set(None);
        CHARGED.set(CHARGED.get() + ran);
        self.running.fetch_sub(1, Relaxed);
        self.account.add(ran);
        self.account.0.stints.fetch_sub(1, Relaxed);
        if let Some(allowed) = REST_ALLOWED.get() {
            self.account.0.ledger.rest(allowed, ran);
        }
    }
}

/// How many cores have lately been in use: by all accounts, by each connection and each role, and by work that has no account.
struct RecentUsage {
    uncharged: DecayingRate,
    all: DecayingRate,
    connections: HashMap<i32, DecayingRate>,
    roles: HashMap<RoleId, DecayingRate>,
}

impl RecentUsage {
    fn new(now: Instant) -> Self {
        let [uncharged, all] = [(); 2].map(|()| DecayingRate::new(now, HALF_LIFE));
        Self { uncharged, all, connections: HashMap::new(), roles: HashMap::new() }
    }

    fn add(&mut self, now: Instant, connection: i32, role: RoleId, ran: Duration) {
        fn rate_of<K: Hash + Eq>(rates: &mut HashMap<K, DecayingRate>, key: K, now: Instant) -> &mut DecayingRate {
            // Forget those that have fallen silent whenever the map would otherwise have to grow.
            if rates.len() == rates.capacity() && !rates.contains_key(&key) {
                rates.retain(|_, rate| rate.at(now) > ACTIVE_CORES);
                rates.reserve(rates.len());
            }
            rates.entry(key).or_insert_with(|| DecayingRate::new(now, HALF_LIFE))
        }
        self.all.add(now, ran);
        rate_of(&mut self.connections, connection, now).add(now, ran);
        rate_of(&mut self.roles, role, now).add(now, ran);
    }

    fn dominates(&self, now: Instant, connection: i32, role: RoleId, cores: usize) -> bool {
        let half = cores as f64 / 2.0;
        let of_connection = self.connections.get(&connection).map_or(0.0, |rate| rate.at(now));
        let of_role = self.roles.get(&role).map_or(0.0, |rate| rate.at(now));
        let of_other_roles = self.all.at(now) - of_role;
        of_connection > half || (of_role > half && of_role > of_other_roles && of_other_roles > ACTIVE_CORES)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ANALYSTS: RoleId = RoleId(1);
    const BATCH: RoleId = RoleId(2);

    /// The usage of eight cores after five seconds in which each connection has used so many of them.
    fn after(loads: &[(i32, RoleId, f64)]) -> impl Fn(i32, RoleId, u64) -> bool + use<> {
        let (start, step) = (Instant::now(), Duration::from_millis(10));
        let mut usage = RecentUsage::new(start);
        for now in (1..=500).map(|steps| start + step * steps) {
            loads.iter().for_each(|&(connection, role, cores)| usage.add(now, connection, role, step.mul_f64(cores)));
        }
        move |connection, role, later| usage.dominates(start + Duration::from_secs(5 + later), connection, role, 8)
    }

    #[test]
    fn a_greedy_connection_is_told_from_the_others_of_its_role_and_is_soon_forgiven() {
        let dominates = after(&[(1, ANALYSTS, 7.0), (2, ANALYSTS, 0.5)]);
        assert!(dominates(1, ANALYSTS, 0) && !dominates(2, ANALYSTS, 0) && !dominates(3, ANALYSTS, 0));
        assert!(!dominates(1, ANALYSTS, 1));
    }

    #[test]
    fn a_role_of_many_connections_gives_way_only_to_another_role() {
        let batch = Vec::from_iter((10..50).map(|connection| (connection, BATCH, 0.18)));
        assert!(!after(&batch)(10, BATCH, 0));
        let dominates = after(&[batch, vec![(1, ANALYSTS, 0.1)]].concat());
        assert!(dominates(10, BATCH, 0) && dominates(99, BATCH, 0) && !dominates(1, ANALYSTS, 0));
    }

    /// The saturation of one core by a task whose polls each do this, while no time passes.
    async fn saturation_by(polls: u32, poll: impl Fn(&Arc<CpuLedger>)) -> f64 {
        let ledger = CpuLedger::new(1, None);
        for _ in 0..polls {
            ledger.clone().metered(async { poll(&ledger) }, drop).await;
        }
        ledger.usage.lock().uncharged.at(now()) / SATURATED_FRACTION
    }

    #[tokio::test(start_paused = true)]
    async fn metered_work_counts_once_and_only_while_it_has_a_core() {
        let step = Duration::from_millis(100);
        let compute = || {
            let end = thread_cpu_time() + step;
            while thread_cpu_time() < end {}
        };
        assert!(saturation_by(8, |_| compute()).await > 1.0);
        assert!(saturation_by(8, |_| std::thread::sleep(step)).await < 0.1);
        assert!(saturation_by(2, |ledger| ledger.open_account(1, BATCH).charge(compute)).await < 0.1);
    }

    /// How much rest a poll of 20 ms leaves unused, on one core where so many threads run ordinary work.
    fn rest_left_beside(ordinary: usize) -> Duration {
        let ledger = CpuLedger::new(1, None);
        ledger.running[0].store(ordinary, Relaxed);
        join_demoted_pool();
        futures::executor::block_on(ledger.giving_way(async { std::thread::sleep(Duration::from_millis(20)) }));
        REST_ALLOWED.take().unwrap()
    }

    #[test]
    fn work_that_gives_way_rests_only_beside_a_query() {
        assert_eq!(rest_left_beside(0), MAX_REST);
        assert!(rest_left_beside(1) < REST_STEP);
    }

    #[tokio::test]
    async fn a_task_moves_when_its_query_is_demoted_and_takes_its_panic_along() {
        let mut pool = tokio::runtime::Builder::new_multi_thread();
        let pool = pool.worker_threads(1).on_thread_start(join_demoted_pool).build().unwrap();
        let demotion = Demotion { after: Duration::from_millis(4), pool: pool.handle().clone() };
        let account = CpuLedger::new(1, Some(demotion)).open_account(1, ANALYSTS);
        let task = async {
            let began_demoted = REST_ALLOWED.get().is_some();
            std::thread::sleep(Duration::from_millis(10));
            tokio::task::yield_now().await;
            (began_demoted, REST_ALLOWED.get().is_some(), CpuAccount::current().is_some())
        };
        assert_eq!(account.clone().run(Box::pin(task)).await, (false, true, true));
        let panicking = tokio::spawn(account.clone().run(Box::pin(async { panic!("a bug") })));
        assert!(panicking.await.is_err_and(|error| error.is_panic()));
        assert!(account.0.ledger.running.iter().all(|count| count.load(Relaxed) == 0));
        pool.shutdown_background();
    }
}
