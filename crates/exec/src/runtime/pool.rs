//! One query's reservations on this node, and its wait for room if other queries have crowded it out.
//!
//! A query that was crowded out, and has returned no rows, gives back all that it held. It then waits until it can *claim* twice
//! as much, and starts again. No other query can take claimed memory, so each new start gets further. Nothing waits while its
//! operators hold memory, so these waits cannot deadlock.

use std::fmt;
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use datafusion::common::{Result as DataFusionResult, resources_datafusion_err};
use datafusion::execution::TaskContext;
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryLimit, MemoryPool, MemoryReservation};
use parking_lot::Mutex;
use silt_core::error::SqlState;
use silt_core::{Error, Result};
use silt_host::memory::MemoryAccount;
use silt_host::stall::waiting_for;
use silt_host::{ByteBudget, Reservation};
use silt_sql::batch_rows::BatchRowLimit;
use silt_sql::error::{CROWDED_OUT, SHOULD_SPILL};
use tokio::time::{Instant, sleep};

use super::fairness::CpuAccount;
use super::grants::{Holdings, MemoryRequest, MemoryUse, NodeUsage};
use super::progress::{BudgetShortage, QueryProgress};

/// The first claim is at least this fraction of the node's budget.
const MIN_CLAIM_FRACTION: usize = 32;
/// Five claims reach the limit. A query that is crowded out on another node has no claim there, and gets one more try.
const MAX_CLAIMS: usize = 6;
const CHECK_INTERVAL: Duration = Duration::from_millis(20);
/// A query stops waiting once those that hold the memory have stood still for so many checks, as idle cursors do.
const MAX_STILL_CHECKS: u32 = 50;
const MAX_WAIT: Duration = Duration::from_secs(600);

const LARGE_BROADCAST: &str = "out of memory in the side of a join that is sent to every node";

/// What the pools of one node share. It is cheap to clone.
#[derive(Clone, Debug, Default)]
pub(super) struct Crowd {
    shortage: BudgetShortage,
    /// The queries that have outgrown the size of a small one.
    large: Arc<Mutex<Vec<Weak<QueryProgress>>>>,
}

#[derive(Debug)]
pub(super) struct QueryPool {
    pub account: MemoryAccount,
    pub progress: Arc<QueryProgress>,
    pub batch_rows: Arc<BatchRowLimit>,
    /// The account of the first of its tasks to start here.
    pub cpu: OnceLock<CpuAccount>,
    crowd: Crowd,
    /// The query's bytes in the node's budget. They change only under the lock of `state`.
    reservation: Arc<Reservation>,
    state: Mutex<QueryPoolState>,
}

#[derive(Debug, Default)]
struct QueryPoolState {
    holdings: Holdings,
    /// The most that it has held or been crowded out of.
    wanted_bytes: usize,
    is_listed: bool,
}

impl QueryPool {
    pub fn new(budget: &ByteBudget, account: MemoryAccount, crowd: Crowd, partitions: usize) -> Self {
        let reservation = Arc::new(budget.reserve(0));
        Self {
            progress: Arc::new(QueryProgress::new(
                account.clone(),
                Arc::downgrade(&reservation),
                crowd.shortage.clone(),
            )),
            account,
            batch_rows: Arc::new(BatchRowLimit::new(budget.limit_bytes() as usize / 2, partitions)),
            cpu: OnceLock::new(),
            crowd,
            reservation,
            state: Mutex::default(),
        }
    }

    /// A broadcast keeps all its rows in memory, and cannot be refused. So its query is stopped while it can still start again.
    pub fn check_broadcasts(&self) -> Result<()> {
        match self.state.lock().holdings.has_large_broadcasts(self.budget_bytes()) {
            true => Err(Error::invalid(SqlState::OUT_OF_MEMORY, LARGE_BROADCAST)),
            false => Ok(()),
        }
    }

    fn budget_bytes(&self) -> usize {
        self.reservation.budget().limit_bytes() as usize
    }

    fn limit_bytes(&self) -> usize {
        self.budget_bytes() / 2
    }

    fn node_usage(&self) -> NodeUsage {
        let (budget, own) = (self.reservation.budget(), self.reservation.bytes());
        NodeUsage {
            budget_bytes: self.budget_bytes(),
            others_bytes: budget.used_bytes().saturating_sub(own) as usize,
            role_bytes: budget.role_bytes().map(|bytes| bytes.saturating_sub(own) as usize),
            is_demoted: self.cpu.get().is_some_and(CpuAccount::is_demoted),
        }
    }

    /// Brings the node's budget up to date.
    fn settle(&self, state: &mut QueryPoolState) {
        let (counted, reserved) = (state.holdings.counted_bytes() as u64, self.reservation.bytes());
        match counted.checked_sub(reserved) {
            Some(more) => self.reservation.grow(more),
            None => self.reservation.shrink(reserved - counted),
        }
        state.wanted_bytes = state.wanted_bytes.max(state.holdings.total_bytes);
        if !state.is_listed && !state.holdings.is_small(self.budget_bytes()) {
            state.is_listed = true;
            let mut large = self.crowd.large.lock();
            large.retain(|query| query.strong_count() > 0);
            large.push(Arc::downgrade(&self.progress));
        }
    }

    fn change(&self, change: impl FnOnce(&mut Holdings)) {
        let mut state = self.state.lock();
        change(&mut state.holdings);
        self.settle(&mut state);
    }

    /// A number that changes whenever another query that holds memory advances.
    fn advances_of_others(&self) -> u64 {
        let large = Vec::from_iter(self.crowd.large.lock().iter().filter_map(Weak::upgrade));
        let others = large.iter().filter(|query| !Arc::ptr_eq(query, &self.progress) && query.reserved_bytes() > 0);
        others.map(|query| query.advances()).sum()
    }

    /// Returns false if it gives up.
    async fn claim(&self, bytes: usize) -> bool {
        let (began, mut seen, mut still_checks) = (Instant::now(), self.advances_of_others(), 0);
        while !self.node_usage().has_room_for(bytes) {
            if still_checks == MAX_STILL_CHECKS || began.elapsed() > MAX_WAIT {
                return false;
            }
            sleep(CHECK_INTERVAL).await;
            let latest = self.advances_of_others();
            still_checks = if std::mem::replace(&mut seen, latest) == latest { still_checks + 1 } else { 0 };
        }
        self.change(|holdings| holdings.claimed_bytes = bytes);
        true
    }
}

/// Whether a query failed only because one side of a join was too large to be sent to every node.
pub fn is_large_broadcast(error: &Error) -> bool {
    error.message.contains(LARGE_BROADCAST)
}

/// The memory that has been set aside for a query that starts again. It is given back when this is dropped.
pub struct MemoryClaim {
    pool: Arc<dyn MemoryPool>,
    bytes: usize,
    count: usize,
}

impl MemoryClaim {
    pub fn none(context: &TaskContext) -> Self {
        Self { pool: context.memory_pool().clone(), bytes: 0, count: 0 }
    }

    /// Whether a larger claim may let the query get past this error.
    pub fn may_cure(&self, error: &Error) -> bool {
        self.count < MAX_CLAIMS && error.message.contains(CROWDED_OUT)
    }

    /// Waits for a larger claim, for as long as the queries that hold the memory advance. Returns whether it got one.
    pub async fn enlarge(&mut self) -> bool {
        self.release();
        let Some(pool) = self.pool.downcast_ref::<QueryPool>() else { return false };
        let wanted_bytes = pool.state.lock().wanted_bytes.max(self.bytes);
        self.bytes = (2 * wanted_bytes).clamp(pool.budget_bytes() / MIN_CLAIM_FRACTION, pool.limit_bytes());
        self.count += 1;
        waiting_for(|| "memory that other queries hold".to_owned(), pool.claim(self.bytes)).await
    }

    fn release(&self) {
        if let Some(pool) = self.pool.downcast_ref::<QueryPool>().filter(|_| self.count > 0) {
            pool.change(|holdings| holdings.claimed_bytes = 0);
        }
    }
}

impl Drop for MemoryClaim {
    fn drop(&mut self) {
        self.release();
    }
}

impl MemoryPool for QueryPool {
    fn name(&self) -> &str {
        "query"
    }

    fn register(&self, consumer: &MemoryConsumer) {
        if consumer.can_spill() {
            self.state.lock().holdings.spillers += 1;
        }
    }

    fn unregister(&self, consumer: &MemoryConsumer) {
        if consumer.can_spill() {
            self.state.lock().holdings.spillers -= 1;
        }
    }

    fn grow(&self, reservation: &MemoryReservation, additional: usize) {
        self.change(|holdings| holdings.add(MemoryUse::of(reservation.consumer()), additional.cast_signed()));
    }

    fn shrink(&self, reservation: &MemoryReservation, freed: usize) {
        self.change(|holdings| holdings.add(MemoryUse::of(reservation.consumer()), -freed.cast_signed()));
    }

    fn try_grow(&self, reservation: &MemoryReservation, additional: usize) -> DataFusionResult<()> {
        let usage = MemoryUse::of(reservation.consumer());
        // No sum of such requests overflows, and each is still far too large.
        let more_bytes = additional.min(usize::MAX >> 4);
        let request = MemoryRequest { usage, held_bytes: reservation.size(), more_bytes };
        let mut state = self.state.lock();
        let mut grown = state.holdings;
        grown.add(usage, more_bytes.cast_signed());
        let Err(refusal) = request.judge(&grown, self.node_usage()) else {
            state.holdings = grown;
            self.settle(&mut state);
            return Ok(());
        };
        if refusal.is_crowded_out && !refusal.should_spill {
            state.wanted_bytes = state.wanted_bytes.max(grown.total_bytes);
            self.crowd.shortage.note();
        }
        drop(state);
        let what = if refusal.is_crowded_out { CROWDED_OUT } else { "out of memory" };
        let advice = if refusal.should_spill { SHOULD_SPILL } else { "" };
        Err(resources_datafusion_err!("{what} in {}{advice}: {self}", reservation.consumer().name()))
    }

    fn reserved(&self) -> usize {
        self.state.lock().holdings.total_bytes
    }

    fn memory_limit(&self) -> MemoryLimit {
        MemoryLimit::Finite(self.limit_bytes())
    }
}

impl fmt::Display for QueryPool {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        // Both are read under one lock, since the query's other tasks go on taking memory and giving it back.
        let state = self.state.lock();
        let (query_bytes, node_bytes) = (state.holdings.total_bytes, self.reservation.budget().used_bytes() as usize);
        drop(state);
        let [query, limit, node, budget] =
            [query_bytes, self.limit_bytes(), node_bytes, self.budget_bytes()].map(|bytes| bytes >> 20);
        write!(f, "the query holds {query} of its {limit} MiB, and all queries {node} of the node's {budget} MiB")
    }
}

#[cfg(test)]
mod tests {
    use datafusion::execution::runtime_env::RuntimeEnvBuilder;
    use silt_host::stall::note_progress;
    use silt_sql::error::from_datafusion;

    use super::*;

    /// The contexts of queries on one node of 128 MiB.
    fn queries<const N: usize>() -> [TaskContext; N] {
        let (budget, crowd) = (ByteBudget::new(128 << 20), Crowd::default());
        std::array::from_fn(|_| {
            let pool = QueryPool::new(&budget, MemoryAccount::new(u64::MAX), crowd.clone(), 1);
            let runtime = RuntimeEnvBuilder::new().with_memory_pool(Arc::new(pool)).build_arc().unwrap();
            TaskContext::default().with_runtime(runtime)
        })
    }

    fn take(query: &TaskContext, mib: usize) -> Result<MemoryReservation> {
        let memory = MemoryConsumer::new("test").register(query.memory_pool());
        memory.try_grow(mib << 20).map(|()| memory).map_err(from_datafusion)
    }

    #[tokio::test(start_paused = true)]
    async fn a_query_waits_for_those_that_advance_and_then_keeps_its_claim() {
        let [first, second, waiter, latecomer] = queries();
        let (held, _kept) = (take(&first, 50).unwrap(), take(&second, 50).unwrap());
        let (mut claim, began) = (MemoryClaim::none(&waiter), Instant::now());
        assert!(claim.may_cure(&take(&waiter, 20).unwrap_err()) && !claim.may_cure(&take(&waiter, 70).unwrap_err()));
        let run_for_a_minute = async {
            for _ in 0..120 {
                sleep(Duration::from_millis(500)).await;
                first.memory_pool().downcast_ref::<QueryPool>().unwrap().progress.waits.enter(note_progress);
            }
            drop(held);
        };
        assert!(tokio::join!(claim.enlarge(), run_for_a_minute).0 && began.elapsed().as_secs() == 60);
        assert!(take(&latecomer, 30).is_err() && take(&waiter, 40).is_ok());
        drop(claim);
        take(&latecomer, 60).unwrap();
    }

    #[tokio::test(start_paused = true)]
    async fn a_query_does_not_wait_for_idle_ones() {
        let [first, second, waiter] = queries();
        let (_held, began) = ([take(&first, 50).unwrap(), take(&second, 50).unwrap()], Instant::now());
        take(&waiter, 20).unwrap_err();
        assert!(!MemoryClaim::none(&waiter).enlarge().await && began.elapsed().as_secs() == 1);
    }
}
