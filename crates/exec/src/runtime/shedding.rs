//! Refuses queries before they are planned, when planning and small queries want more of the cores than there are.
//!
//! [Admission control](super::admission) holds back only large queries, and the kernel puts the pool for small ones first. A flood of
//! small queries would therefore starve the large ones, and then queue without bound. So while that pool uses over half of the cores,
//! a new query is refused in two cases:
//!
//! - Large queries are being refused.
//! - A crowd of its role's queries has long been waiting to start.
//!
//! Nothing is known of a query yet, so all kinds are refused alike. A role that uses little of the pool is never refused. Use is CPU
//! time, so a node that other programs hold up refuses nothing here.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use silt_core::Result;
use silt_core::access::RoleId;

use super::admission::{QueryAdmission, too_busy};
use super::decaying_rate::DecayingRate;
use super::fairness::{HALF_LIFE, now};
use super::wait_list::WaitList;

/// A few statements that are slow to plan can hold up those behind them, but that is no overload.
const MIN_CROWD_PER_CORE: usize = 32;
/// A query waits for a thread again after each of its waits for something else, so about this often.
const WAITS_PER_QUERY: u32 = 4;
/// A role that uses less than this fraction of one core is forgotten.
const IDLE_CORES: f64 = 0.001;

pub(super) struct Shedding {
    cores: usize,
    max_wait: Duration,
    roles: Mutex<BTreeMap<RoleId, Arc<RoleLoad>>>,
}

/// What one role asks of the pool for small queries.
pub(super) struct RoleLoad {
    used: Mutex<DecayingRate>,
    /// Its tasks that have not had a thread yet.
    pub unstarted: WaitList,
}

impl RoleLoad {
    pub fn add(&self, used: Duration) {
        self.used.lock().add(now(), used);
    }

    fn cores(&self) -> f64 {
        self.used.lock().at(now())
    }
}

impl Shedding {
    pub fn new(cores: usize, max_wait: Duration) -> Self {
        Self { cores, max_wait, roles: Mutex::default() }
    }

    pub fn load_of(&self, role: RoleId) -> Arc<RoleLoad> {
        let mut roles = self.roles.lock();
        if !roles.contains_key(&role) {
            roles.retain(|_, load| Arc::strong_count(load) > 1 || load.cores() > IDLE_CORES);
        }
        let idle = || RoleLoad { used: DecayingRate::new(now(), HALF_LIFE).into(), unstarted: WaitList::default() };
        Arc::clone(roles.entry(role).or_insert_with(|| idle().into()))
    }

    pub fn check(&self, role: RoleId, admission: &QueryAdmission) -> Result<()> {
        let own = self.load_of(role);
        let is_crowded = own.unstarted.head().is_some_and(|head| {
            head.length > MIN_CROWD_PER_CORE * self.cores && head.since.elapsed() > self.max_wait / WAITS_PER_QUERY
        });
        if (is_crowded || admission.is_refusing()) && self.is_to_blame(&own) { Err(too_busy()) } else { Ok(()) }
    }

    fn is_to_blame(&self, own: &RoleLoad) -> bool {
        let all = Vec::from_iter(self.roles.lock().values().map(|load| load.cores()));
        let (own, total) = (own.cores(), all.iter().sum::<f64>());
        total > self.cores as f64 / 2.0 && all.iter().all(|other| own >= other / 2.0)
    }
}

#[cfg(test)]
mod tests {
    use futures::StreamExt;
    use futures::stream::FuturesUnordered;
    use tokio::sync::Semaphore;
    use tokio::time::{Instant, sleep};

    use super::super::admission::Holdup;
    use super::super::fairness::CpuLedger;
    use super::*;

    const STEP: Duration = Duration::from_millis(1);
    const SECONDS: u32 = 30;
    const SCAN_STEPS: u32 = 50;
    const ANALYSTS: RoleId = RoleId(1);

    /// One core, in virtual time. Every query takes a step in the pool for small queries, and a large one then takes many more.
    struct ModelCore {
        core: Semaphore,
        /// The share of each step for which no other program has the core.
        own_ratio: f64,
        ledger: Arc<CpuLedger>,
        admission: QueryAdmission,
        shedding: Shedding,
    }

    impl ModelCore {
        fn new(own_ratio: f64) -> Arc<Self> {
            let (ledger, max_wait) = (CpuLedger::new(1, None), Duration::from_secs(2));
            let (admission, shedding) = (QueryAdmission::new(ledger.clone(), 1, max_wait), Shedding::new(1, max_wait));
            Arc::new(Self { core: Semaphore::new(1), own_ratio, ledger, admission, shedding })
        }

        async fn step(&self) -> Duration {
            let _core = self.core.acquire().await;
            sleep(STEP).await;
            self.ledger.add_uncharged(STEP.mul_f64(self.own_ratio));
            STEP.mul_f64(self.own_ratio)
        }

        async fn query(&self, role: RoleId, is_large: bool) -> Result<()> {
            self.shedding.check(role, &self.admission)?;
            let load = self.shedding.load_of(role);
            let place = load.unstarted.join();
            load.add(self.step().await);
            drop(place);
            let scan = async || {
                for _ in 0..SCAN_STEPS {
                    self.step().await;
                }
                Ok(())
            };
            let account = self.ledger.open_account(1, role);
            if is_large { self.admission.run(&account, || Holdup::Other, scan).await } else { Ok(()) }
        }

        /// Offers so many queries a second. Returns how many a second were answered meanwhile, how many were refused, and the longest wait.
        async fn offer(self: &Arc<Self>, role: RoleId, is_large: bool, rate: u32) -> (u32, u32, Duration) {
            let (began, length) = (Instant::now(), Duration::from_secs(SECONDS.into()));
            let mut queries = FuturesUnordered::from_iter((0..rate * SECONDS).map(|number| {
                let (node, due) = (self.clone(), length * number / (rate * SECONDS));
                tokio::spawn(async move {
                    sleep(due).await;
                    (node.query(role, is_large).await, due, began.elapsed())
                })
            }));
            let (mut answered, mut refused, mut longest) = (0, 0, Duration::ZERO);
            while let Some(Ok((outcome, due, ended))) = queries.next().await {
                answered += u32::from(outcome.is_ok() && ended <= length);
                refused += u32::from(outcome.is_err());
                longest = longest.max(ended - due);
            }
            (answered / SECONDS, refused, longest)
        }
    }

    #[tokio::test(start_paused = true)]
    async fn at_five_times_its_capacity_a_node_starves_neither_kind_nor_another_role() {
        // Its capacity is 490 small queries and 10 large ones a second.
        let node = ModelCore::new(1.0);
        let (small, large, other) = tokio::join!(
            node.offer(ANALYSTS, false, 2450),
            node.offer(ANALYSTS, true, 50),
            node.offer(RoleId(2), false, 5)
        );
        assert!(small.0 >= 400 && large.0 >= 4 && small.0 + large.0 * (SCAN_STEPS + 1) >= 900, "{small:?} {large:?}");
        assert!(other.1 == 0 && small.2 < Duration::from_secs(4), "{other:?} {small:?}");
    }

    #[tokio::test(start_paused = true)]
    async fn a_flood_of_small_queries_alone_is_refused_instead_of_queued() {
        let (answered, _, longest) = ModelCore::new(1.0).offer(ANALYSTS, false, 5000).await;
        assert!(answered >= 900 && longest < Duration::from_secs(4), "{answered} and {longest:?}");
    }

    #[tokio::test(start_paused = true)]
    async fn a_node_that_other_programs_hold_up_refuses_no_small_query() {
        let node = ModelCore::new(0.3);
        let (small, _) = tokio::join!(node.offer(ANALYSTS, false, 1200), node.offer(ANALYSTS, true, 50));
        assert_eq!(small.1, 0);
    }
}
