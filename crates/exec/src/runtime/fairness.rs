//! Keeps a query, a connection or a role that uses much of the cores from slowing the others.
//!
//! This is a feedback queue of two levels. Every query starts at the ordinary level, and the time that its tasks spend
//! running is added to its [`CpuAccount`]. A query is **demoted**, for the rest of its life on this node, when one of these holds:
//!
//! - It has had all of the node's cores for `engine.demote_after`, or the equivalent.
//! - Its connection has lately been using over half of the cores.
//! - Its role has *crowded* the node in the last seconds, by having over half of the cores for a tenth of a second. It has also
//!   lately used more than all other roles together, and some other role is active.
//!
//! A demoted query's tasks move to a pool of their own. Its threads have a lower priority, and they also rest while ordinary
//! work needs the cores. They rest for at most [`REST_RATIO`] times as long as they run, so a demoted query always advances. On
//! a node with nothing else to do it runs at full speed.
//!
//! Each node judges by what it sees itself. No answer depends on any of this.

use std::cell::{Cell, RefCell};
use std::collections::HashMap;
use std::future::poll_fn;
use std::hash::Hash;
use std::pin::Pin;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::task::Poll;
use std::time::{Duration, Instant};

use datafusion::execution::TaskContext;
use parking_lot::Mutex;
use silt_core::Error;
use silt_core::access::RoleId;
use tokio::runtime::Handle;
use tokio_util::task::AbortOnDropHandle;

use super::decaying_rate::DecayingRate;

/// Time that was used this long ago counts for half as much.
const HALF_LIFE: Duration = Duration::from_millis(700);
/// The same for crowding. Until that is noticed, the other roles' tasks queue behind the crowd's.
const CROWDING_HALF_LIFE: Duration = Duration::from_millis(100);
/// A demoted role rests, and so uses less. That must not at once make its next queries ordinary again.
const CROWDING_LASTS: Duration = Duration::from_secs(3);
/// An account reports to the node's ledger each time that it has used this much more.
const REPORT_NS: u64 = 2_000_000;
/// The other roles are active if they use this fraction of one core. A query every few seconds is enough.
const ACTIVE_CORES: f64 = 0.001;
/// The cores are saturated when queries have lately been using this fraction of them.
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
    /// How long this thread may rest. Only the threads of the demoted pool have a value.
    static REST_ALLOWED: Cell<Option<Duration>> = const { Cell::new(None) };
}

/// Marks the calling thread as one of the demoted pool.
pub(super) fn join_demoted_pool() {
    REST_ALLOWED.set(Some(Duration::ZERO));
}

/// The time that queries have spent running on one node.
pub struct CpuLedger {
    cores: usize,
    /// Absent if nothing is ever demoted.
    demotion: Option<Demotion>,
    usage: Mutex<RecentUsage>,
    /// How many threads are running ordinary work at this moment, and how many are running demoted work.
    running: [AtomicUsize; 2],
    /// Whether the last report found any role crowding the node.
    is_crowded: AtomicBool,
    /// When a worker of one of this node's queries last said that it was saturated.
    worker_saturated_at: Mutex<Option<Instant>>,
}

pub(super) struct Demotion {
    pub after: Duration,
    pub pool: Handle,
}

impl CpuLedger {
    pub(super) fn new(cores: usize, demotion: Option<Demotion>) -> Arc<Self> {
        let usage = Mutex::new(RecentUsage::new(Instant::now(), cores));
        let (running, is_crowded, worker_saturated_at) = Default::default();
        Arc::new(Self { cores, demotion, usage, running, is_crowded, worker_saturated_at })
    }

    pub(crate) fn open_account(self: &Arc<Self>, connection: i32, role: RoleId) -> CpuAccount {
        let (used_ns, stints, is_demoted, was_admitted, refusal) = Default::default();
        let account = CpuAccount(Arc::new(CpuAccountState {
            ledger: self.clone(),
            connection,
            role,
            used_ns,
            stints,
            is_demoted,
            was_admitted,
            refusal,
        }));
        account.review();
        account
    }

    /// Whether queries are keeping the cores busy, as opposed to waiting for the store, other nodes or their clients.
    pub(super) fn is_saturated(&self) -> bool {
        self.saturation() > 1.0
    }

    /// How much queries have lately been using the cores, where 1 is enough to saturate them.
    pub(crate) fn saturation(&self) -> f64 {
        self.usage.lock().all.at(Instant::now()) / (SATURATED_FRACTION * self.cores as f64)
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
    was_admitted: AtomicBool,
    refusal: OnceLock<Error>,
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
                || ledger.usage.lock().dominates(Instant::now(), *connection, *role)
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
    pub(super) fn note_admission(&self) -> bool {
        self.0.was_admitted.swap(true, Relaxed)
    }

    /// Why admission has refused the query, if it has.
    pub(super) fn refusal(&self) -> &OnceLock<Error> {
        &self.0.refusal
    }

    /// Runs `task` on this account. If the query is demoted meanwhile, the task moves to the demoted pool.
    pub(super) async fn run<T: Send + 'static>(
        self,
        mut task: Pin<Box<impl Future<Output = T> + Send + ?Sized + 'static>>,
    ) -> T {
        // A crowd has many tasks queued, and each would otherwise have a stint here before it was reviewed.
        let is_demoted = || self.is_demoted() || self.0.ledger.is_crowded.load(Relaxed) && self.review();
        let must_move = || REST_ALLOWED.get().is_none() && is_demoted();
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
            let (mut usage, now) = (ledger.usage.lock(), Instant::now());
            usage.add(now, *connection, *role, Duration::from_nanos(reports * REPORT_NS));
            ledger.is_crowded.store(usage.crowd(now).is_some(), Relaxed);
            drop(usage);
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
        self.running.fetch_sub(1, Relaxed);
        self.account.add(ran);
        self.account.0.stints.fetch_sub(1, Relaxed);
        if let Some(allowed) = REST_ALLOWED.get() {
            self.account.0.ledger.rest(allowed, ran);
        }
    }
}

/// How many cores have lately been in use: in all, and by each connection and each role.
struct RecentUsage {
    cores: usize,
    all: DecayingRate,
    connections: HashMap<i32, DecayingRate>,
    roles: HashMap<RoleId, DecayingRate>,
    roles_just_now: HashMap<RoleId, DecayingRate>,
    /// The last role that crowded the node while it was ahead of the others, and when.
    crowded: Option<(RoleId, Instant)>,
}

impl RecentUsage {
    fn new(now: Instant, cores: usize) -> Self {
        let (connections, roles, roles_just_now) = Default::default();
        Self { cores, all: DecayingRate::new(now, HALF_LIFE), connections, roles, roles_just_now, crowded: None }
    }

    fn add(&mut self, now: Instant, connection: i32, role: RoleId, ran: Duration) {
        self.all.add(now, ran);
        add_to(&mut self.connections, connection, HALF_LIFE, now, ran);
        let of_role = add_to(&mut self.roles, role, HALF_LIFE, now, ran);
        let just_now = add_to(&mut self.roles_just_now, role, CROWDING_HALF_LIFE, now, ran);
        if just_now > self.cores as f64 / 2.0 && of_role > self.all.at(now) / 2.0 {
            self.crowded = Some((role, now));
        }
    }

    /// The role that must give way to the others.
    fn crowd(&self, now: Instant) -> Option<RoleId> {
        let (role, _) = self.crowded.filter(|&(_, at)| now.duration_since(at) < CROWDING_LASTS)?;
        let of_role = self.roles.get(&role)?.at(now);
        (ACTIVE_CORES..of_role).contains(&(self.all.at(now) - of_role)).then_some(role)
    }

    fn dominates(&self, now: Instant, connection: i32, role: RoleId) -> bool {
        let of_connection = self.connections.get(&connection).map_or(0.0, |rate| rate.at(now));
        of_connection > self.cores as f64 / 2.0 || self.crowd(now) == Some(role)
    }
}

/// Returns the key's new rate.
fn add_to<K: Hash + Eq>(
    rates: &mut HashMap<K, DecayingRate>,
    key: K,
    half_life: Duration,
    now: Instant,
    ran: Duration,
) -> f64 {
    // Forget those that have fallen silent whenever the map would otherwise have to grow.
    if rates.len() == rates.capacity() && !rates.contains_key(&key) {
        rates.retain(|_, rate| rate.at(now) > ACTIVE_CORES);
        rates.reserve(rates.len());
    }
    let rate = rates.entry(key).or_insert_with(|| DecayingRate::new(now, half_life));
    rate.add(now, ran);
    rate.at(now)
}

#[cfg(test)]
mod tests {
    use super::*;

    const ANALYSTS: RoleId = RoleId(1);
    const BATCH: RoleId = RoleId(2);

    /// The usage of eight cores after five seconds in which each connection has used so many of them.
    fn after(loads: &[(i32, RoleId, f64)]) -> impl Fn(i32, RoleId, u64) -> bool + use<> {
        let (start, step) = (Instant::now(), Duration::from_millis(10));
        let mut usage = RecentUsage::new(start, 8);
        for now in (1..=500).map(|steps| start + step * steps) {
            loads.iter().for_each(|&(connection, role, cores)| usage.add(now, connection, role, step.mul_f64(cores)));
        }
        move |connection, role, later| usage.dominates(start + Duration::from_secs(5 + later), connection, role)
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

    #[test]
    fn a_crowd_is_noticed_at_once_and_is_not_forgiven_for_resting() {
        let (start, step) = (Instant::now(), Duration::from_millis(10));
        let mut usage = RecentUsage::new(start, 8);
        let mut is_crowd_after = |steps: std::ops::Range<u32>, cores: u32| {
            for now in steps.clone().map(|steps| start + step * steps) {
                usage.add(now, 1, ANALYSTS, step / 4);
                usage.add(now, 2, BATCH, step * cores);
            }
            usage.dominates(start + step * steps.end, 3, BATCH)
        };
        assert!(!is_crowd_after(0..500, 0) && is_crowd_after(500..512, 8));
        assert!(is_crowd_after(512..700, 1) && !is_crowd_after(700..900, 1));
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
