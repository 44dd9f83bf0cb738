//! The memory that queries hold in their operators.
//!
//! Of the node's budget, one query may take three quarters, and all large ones together seven eighths. The rest is for
//! queries that hold little, so no number of large ones can fail a small one. [Demoted](super::fairness) queries stop
//! short of another eighth, which leaves room for a dashboard's joins. An operator that is refused spills if
//! it can, and otherwise fails its query: with `53000` if it would have had the memory but for other queries, and else
//! with `53200`.
//!
//! A join cannot give back a table that it is using. So joins stop at three quarters of their query's limit, and the other
//! operators measure themselves against what the joins have left.
//!
//! A cursor holds its memory for as long as its client likes. So the large queries of any role but `silt` stop at three quarters
//! of what other roles have left. Its small ones stop at fifteen sixteenths of that, or thirteen of the whole budget.
//!
//! A query has one pool on each node. All of its tasks there draw on it, whichever stage, subquery or attempt they
//! belong to, and on its coordinator so do the operators that run in place.
//!
//! Each pool comes with a [`MemoryAccount`], which counts what the query really allocates. It stops the queries whose
//! memory is in something that reserves nothing.

use std::collections::HashMap;
use std::fmt;
use std::path::Path;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, OnceLock, Weak};

use datafusion::common::{Result as DataFusionResult, resources_datafusion_err};
use datafusion::execution::disk_manager::DiskManagerBuilder;
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryLimit, MemoryPool, MemoryReservation};
use datafusion::execution::object_store::{DefaultObjectStoreRegistry, ObjectStoreRegistry};
use datafusion::execution::runtime_env::{RuntimeEnv, RuntimeEnvBuilder};
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use futures::{FutureExt, StreamExt, stream};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use silt_core::Result;
use silt_core::access::RoleId;
use silt_host::memory::MemoryAccount;
use silt_host::stall::note_progress;
use silt_host::{ByteBudget, Reservation, RoleShares};
use silt_join::JOIN_CONSUMER;
use silt_scan::fused::{LayoutCache, SummaryCache};
use silt_spill::SpillFolder;
use silt_sql::batch_rows::BatchRowLimit;
use silt_sql::error::{CROWDED_OUT, from_datafusion, to_datafusion};
use silt_sql::{cancel, scratch};

use super::fairness::CpuAccount;
use super::progress::{BudgetShortage, QueryProgress};
use crate::settings::EngineSettings;

/// Without this bound, the first partition to merge its spilled files would take the memory that the others need for
/// theirs.
const MAX_FILES_MERGED: usize = 8;

/// The operator that may take as much again as it has reserved, by the start of its consumer's name. A recursion doubles its
/// hash table, and its batches can be so small that their bookkeeping outweighs their rows.
const UNDERSTATED: &str = "RecursiveQuery";

/// No operator is told to spill while it holds less than this, since it needs a few batches to merge what it has spilled.
const MIN_FAIR_BYTES: usize = 1 << 20;

/// The consumers that hold the batches on their way between nodes. They never ask, and hold a few for each stream.
const IN_TRANSIT: [&str; 2] = ["NetworkBoundary", "WorkerConnection"];

/// What a query may allocate for the batches between its operators, however small the operators' budget is.
const BATCHES_BYTES: u64 = 64 << 20;

/// Names a query that runs on several nodes. Its coordinator draws it at random.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct QueryId(pub u64);

/// The node's memory budget for queries, and the pools that draw on it. It is cheap to clone.
#[derive(Clone)]
pub struct QueryMemory {
    node: RoleShares,
    shortage: BudgetShortage,
    account_limit_bytes: u64,
    /// The most partitions that a query has on this node.
    partitions: usize,
    /// The pools of the distributed queries that have work on this node.
    pools: Arc<Mutex<HashMap<QueryId, Weak<dyn MemoryPool>>>>,
    /// What the queries' environments share: the spill folder.
    shared: RuntimeEnv,
    /// Joins use it directly.
    pub(super) spill_folder: Arc<SpillFolder>,
    /// The partial aggregates that are kept between queries. They have a bound of their own.
    pub(crate) summary_cache: Arc<SummaryCache>,
    /// So do the layouts of small tables.
    pub(crate) layout_cache: Arc<LayoutCache>,
}

impl QueryMemory {
    pub fn new(settings: &EngineSettings, spill_folder: Option<&Path>) -> Result<Self> {
        let spill_folder = Arc::new(SpillFolder::open(spill_folder, settings.spill_bytes, settings.stall_timeout)?);
        let disk = DiskManagerBuilder::default()
            .with_temp_file_factory(spill_folder.clone())
            .with_max_spill_merge_fan_in(MAX_FILES_MERGED);
        // The default registry can read any local file.
        let stores = DefaultObjectStoreRegistry::new();
        stores.deregister_store(&"file://".parse().map_err(silt_core::Error::internal)?).map_err(from_datafusion)?;
        let shared =
            RuntimeEnvBuilder::new().with_disk_manager_builder(disk).with_object_store_registry(Arc::new(stores));
        let node = ByteBudget::new(settings.memory_bytes as u64);
        let summary_cache = Arc::new(SummaryCache::new(settings.reuse_bytes));
        let layout_cache = Arc::new(LayoutCache::new(settings.layout_bytes));
        // A query may reserve most of the node's budget, and operators overshoot between two checks. It is also charged
        // for the summaries and layouts that it leaves behind.
        let account_limit_bytes = node.limit_bytes() + settings.reuse_bytes + settings.layout_bytes + BATCHES_BYTES;
        Ok(Self {
            node: RoleShares::new(node),
            shortage: BudgetShortage::default(),
            account_limit_bytes,
            partitions: settings.thread_count()?,
            pools: Arc::default(),
            shared: shared.build().map_err(from_datafusion)?,
            spill_folder,
            summary_cache,
            layout_cache,
        })
    }

    pub fn new_account(&self) -> MemoryAccount {
        MemoryAccount::new(self.account_limit_bytes)
    }

    /// An environment with a new pool, for the query that this node coordinates and this task is running.
    pub fn for_query(&self, role: RoleId) -> Arc<RuntimeEnv> {
        self.environment(self.new_pool(role, MemoryAccount::current().unwrap_or_else(|| self.new_account())))
    }

    /// Makes a query's pool, on its coordinator, the one that its tasks on this node will be given.
    pub fn register(&self, query: QueryId, pool: &Arc<dyn MemoryPool>) {
        self.pool_of(query, || Arc::clone(pool));
    }

    /// An environment for one task of a distributed query, with that query's pool on this node.
    pub(crate) fn for_task(&self, query: QueryId, role: RoleId) -> Arc<RuntimeEnv> {
        self.environment(self.pool_of(query, || self.new_pool(role, self.new_account())))
    }

    pub(super) fn progress_of(&self, query: QueryId) -> Option<Arc<QueryProgress>> {
        let pool = self.pools.lock().get(&query)?.upgrade()?;
        Some(pool.downcast_ref::<QueryPool>()?.progress.clone())
    }

    fn pool_of(&self, query: QueryId, first: impl FnOnce() -> Arc<dyn MemoryPool>) -> Arc<dyn MemoryPool> {
        let mut pools = self.pools.lock();
        if let Some(pool) = pools.get(&query).and_then(Weak::upgrade) {
            return pool;
        }
        // Sweep out the pools of finished queries whenever the map would otherwise have to grow.
        if pools.len() == pools.capacity() {
            pools.retain(|_, pool| pool.strong_count() > 0);
        }
        let pool = first();
        pools.insert(query, Arc::downgrade(&pool));
        pool
    }

    fn new_pool(&self, role: RoleId, account: MemoryAccount) -> Arc<dyn MemoryPool> {
        let node = self.node.of(role);
        let reservation = Arc::new(node.reserve(0));
        Arc::new(QueryPool {
            progress: Arc::new(QueryProgress::new(
                account.clone(),
                Arc::downgrade(&reservation),
                self.shortage.clone(),
            )),
            account,
            batch_rows: Arc::new(BatchRowLimit::new(node.limit_bytes() as usize / 2, self.partitions)),
            cpu: OnceLock::new(),
            reservation,
            understated_bytes: 0.into(),
            join_bytes: 0.into(),
            in_transit_bytes: 0.into(),
            spillers: 0.into(),
        })
    }

    fn environment(&self, memory_pool: Arc<dyn MemoryPool>) -> Arc<RuntimeEnv> {
        Arc::new(RuntimeEnv { memory_pool, ..self.shared.clone() })
    }
}

impl QueryProgress {
    /// That of the query that `context` belongs to, on this node.
    pub fn of(context: &TaskContext) -> Arc<Self> {
        context.memory_pool().downcast_ref::<QueryPool>().expect("every query has such a pool").progress.clone()
    }
}

/// That of the query that `context` belongs to, on this node.
pub fn batch_row_limit(context: &TaskContext) -> Arc<BatchRowLimit> {
    match context.memory_pool().downcast_ref::<QueryPool>() {
        Some(pool) => pool.batch_rows.clone(),
        None => Arc::new(BatchRowLimit::new(usize::MAX, 1)),
    }
}

/// Starts a stream of a query's batches. What it allocates, and the time that it takes, are charged to the query that
/// `context` belongs to. It ends with an error if that query's memory account fails.
pub fn execute_counted(
    context: &TaskContext,
    start: impl FnOnce() -> DataFusionResult<SendableRecordBatchStream>,
) -> DataFusionResult<SendableRecordBatchStream> {
    let pool = context.memory_pool();
    let start = || scratch::counted_in(pool, batch_row_limit(context), start);
    let (Some(QueryPool { account, cpu: first_cpu, progress, .. }), Some(cpu)) =
        (pool.downcast_ref(), CpuAccount::of(context))
    else {
        return start();
    };
    first_cpu.get_or_init(|| cpu.clone());
    progress.count_time_of(&cpu);
    let waits = progress.waits.clone();
    let batches = waits.enter(|| cpu.charge(|| account.charge(start)))?;
    let schema = batches.schema();
    let scope = cancel::Scope::current();
    let counted = stream::unfold(Some((batches, account.clone())), move |running| {
        let next = async move {
            let (mut batches, account) = running?;
            match account.run(batches.next().map(Ok)).await {
                Ok(batch) => {
                    note_progress();
                    Some((batch?, Some((batches, account))))
                }
                Err(error) => Some((Err(to_datafusion(error)), None)),
            }
        };
        // Both go along if the query is demoted, and this moves to a task of another pool.
        cpu.clone().run(Box::pin(scope.clone().enclose(waits.enclose(next))))
    });
    Ok(Box::pin(RecordBatchStreamAdapter::new(schema, counted.fuse())))
}

/// One query's reservations on this node. Each is also counted in the node's budget.
#[derive(Debug)]
struct QueryPool {
    account: MemoryAccount,
    progress: Arc<QueryProgress>,
    batch_rows: Arc<BatchRowLimit>,
    /// The account of the first of its tasks to start here.
    cpu: OnceLock<CpuAccount>,
    /// The query's bytes in the node's budget.
    reservation: Arc<Reservation>,
    /// How much of that is held by the [`UNDERSTATED`] operators.
    understated_bytes: AtomicUsize,
    join_bytes: AtomicUsize,
    in_transit_bytes: AtomicUsize,
    /// How many of its operators can spill, other than joins.
    spillers: AtomicUsize,
}

/// They are read once for each decision, because the query's other operators change them meanwhile.
#[derive(Clone, Copy)]
struct PoolTotals {
    query_bytes: usize,
    understated_bytes: usize,
    join_bytes: usize,
    node_bytes: usize,
    /// Absent if its role may take the whole budget.
    role_bytes: Option<usize>,
}

impl QueryPool {
    fn node_used_bytes(&self) -> usize {
        self.reservation.budget().used_bytes() as usize
    }

    fn node_limit_bytes(&self) -> usize {
        self.reservation.budget().limit_bytes() as usize
    }

    fn limit_bytes(&self) -> usize {
        self.node_limit_bytes() / 4 * 3
    }

    /// The total that a reservation counts in, beside the query's.
    fn subtotal_of(&self, reservation: &MemoryReservation) -> Option<&AtomicUsize> {
        match reservation.consumer() {
            _ if is_understated(reservation) => Some(&self.understated_bytes),
            consumer if is_join(consumer) => Some(&self.join_bytes),
            consumer => IN_TRANSIT.contains(&consumer.name()).then_some(&self.in_transit_bytes),
        }
    }

    /// Whether the totals, which already include what is asked for, are within bounds.
    fn allows(&self, reservation: &MemoryReservation, additional: usize, totals: PoolTotals) -> bool {
        let PoolTotals { query_bytes, understated_bytes, join_bytes, node_bytes, role_bytes } = totals;

        // The last eighth of the node's budget is only for small queries, and the one before it is not for demoted ones.
        let is_small = query_bytes <= self.node_limit_bytes() / 128;
        let eighths = match self.cpu.get() {
            _ if is_small => 8,
            Some(cpu) if cpu.is_demoted() => 6,
            _ => 7,
        };
        let node_limit = self.node_limit_bytes() / 8 * eighths;
        let leaves_room = role_bytes.is_none_or(|own| {
            let left_by_others = self.node_limit_bytes().saturating_sub(node_bytes.saturating_sub(own));
            // A small query must find room even if others have grown since the large ones of its role took theirs.
            let for_small = (self.node_limit_bytes() / 16 * 13).min(left_by_others / 16 * 15);
            own <= if is_small { for_small } else { left_by_others / 4 * 3 }
        });

        // Operators that can spill are made to do so well below the limit, the largest first. That leaves room for the
        // operators that cannot spill, and for merging what was spilled. A sort starts earlier still, because what it
        // has not spilled stays held while the windows and joins above it do their work.
        let is_sort = reservation.consumer().name().starts_with("ExternalSorter");
        let left_by_joins = self.limit_bytes().saturating_sub(join_bytes);
        let other_bytes = query_bytes.saturating_sub(join_bytes);
        let soft_limit = left_by_joins / if is_sort { 4 } else { 2 };
        let is_under_pressure = other_bytes > soft_limit || node_bytes > node_limit / 4 * 3;
        let fair_bytes = (query_bytes.min(soft_limit) / self.spillers.load(Relaxed).max(1)).max(MIN_FAIR_BYTES);
        let wanted_bytes = reservation.size() + additional;
        let holds_too_much = if is_join(reservation.consumer()) {
            // A small table may go further, since its join would otherwise have to write out all of a large probe side.
            let is_small_table = wanted_bytes <= self.limit_bytes() / 64;
            join_bytes > self.limit_bytes() / 8 * if is_small_table { 7 } else { 6 }
                || query_bytes > self.limit_bytes() / 16 * 15
                // Of what other queries have left, the joins leave a fifth for the operators that cannot spill.
                || node_bytes + join_bytes / 4 > node_limit && !is_small_table
        } else if reservation.consumer().name().starts_with("RepartitionExec") {
            // An exchange spills each batch to a file of its own, so it waits longer. But it must leave room for its slowest reader.
            other_bytes > left_by_joins / 8 * if reservation.size() > 0 { 6 } else { 7 }
        } else {
            reservation.size() > 0 && is_under_pressure && wanted_bytes > fair_bytes
        };
        let should_spill = reservation.consumer().can_spill() && !is_small && holds_too_much;

        // An understated operator may grow only while there is room for all such operators to double what they held.
        let unreserved_bytes = if is_understated(reservation) { understated_bytes - additional } else { 0 };

        query_bytes + unreserved_bytes <= self.limit_bytes() && node_bytes <= node_limit && leaves_room && !should_spill
    }
}

fn is_understated(reservation: &MemoryReservation) -> bool {
    reservation.consumer().name().starts_with(UNDERSTATED)
}

fn is_join(consumer: &MemoryConsumer) -> bool {
    consumer.name() == JOIN_CONSUMER
}

impl MemoryPool for QueryPool {
    fn name(&self) -> &str {
        "query"
    }

    fn register(&self, consumer: &MemoryConsumer) {
        self.spillers.fetch_add((consumer.can_spill() && !is_join(consumer)).into(), Relaxed);
    }

    fn unregister(&self, consumer: &MemoryConsumer) {
        self.spillers.fetch_sub((consumer.can_spill() && !is_join(consumer)).into(), Relaxed);
    }

    fn grow(&self, reservation: &MemoryReservation, additional: usize) {
        if let Some(subtotal) = self.subtotal_of(reservation) {
            subtotal.fetch_add(additional, Relaxed);
        }
        self.reservation.grow(additional as u64);
    }

    fn shrink(&self, reservation: &MemoryReservation, freed: usize) {
        if let Some(subtotal) = self.subtotal_of(reservation) {
            subtotal.fetch_sub(freed, Relaxed);
        }
        self.reservation.shrink(freed as u64);
    }

    fn try_grow(&self, reservation: &MemoryReservation, additional: usize) -> DataFusionResult<()> {
        self.grow(reservation, additional);
        // Batches in transit make operators spill, but do not fail those that cannot. The query's account bounds them.
        let excused_bytes = if reservation.consumer().can_spill() { 0 } else { self.in_transit_bytes.load(Relaxed) };
        let counted = |bytes: usize| bytes.saturating_sub(excused_bytes);
        let totals = PoolTotals {
            query_bytes: counted(self.reserved()),
            understated_bytes: self.understated_bytes.load(Relaxed),
            join_bytes: self.join_bytes.load(Relaxed),
            node_bytes: counted(self.node_used_bytes()),
            role_bytes: self.reservation.budget().role_bytes().map(|bytes| counted(bytes as usize)),
        };
        if self.allows(reservation, additional, totals) {
            return Ok(());
        }
        let would_fit_alone = totals.node_bytes > self.limit_bytes()
            && self.allows(
                reservation,
                additional,
                PoolTotals { node_bytes: totals.query_bytes, role_bytes: None, ..totals },
            );
        self.shrink(reservation, additional);
        let can_spill_more =
            reservation.consumer().can_spill() && (reservation.size() > 0 || is_join(reservation.consumer()));
        if would_fit_alone && !can_spill_more {
            self.progress.shortage.note();
        }
        let what = if would_fit_alone { CROWDED_OUT } else { "out of memory" };
        Err(resources_datafusion_err!("{what} in {}: {self}", reservation.consumer().name()))
    }

    fn reserved(&self) -> usize {
        self.reservation.bytes() as usize
    }

    fn memory_limit(&self) -> MemoryLimit {
        MemoryLimit::Finite(self.limit_bytes())
    }
}

impl fmt::Display for QueryPool {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [query, limit, node, budget] =
            [self.reserved(), self.limit_bytes(), self.node_used_bytes(), self.node_limit_bytes()]
                .map(|bytes| bytes >> 20);
        write!(f, "the query holds {query} of its {limit} MiB, and all queries {node} of the node's {budget} MiB")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_query_may_be_retried_only_if_others_took_its_memory() {
        let memory = QueryMemory::new(&EngineSettings { memory_bytes: 100 << 20, ..<_>::default() }, None).unwrap();
        let grow = |mib: usize| {
            let reservation = MemoryConsumer::new("test").register(&memory.for_query(RoleId::ADMIN).memory_pool);
            reservation.try_grow(mib << 20).map(|()| reservation).map_err(|error| from_datafusion(error).sql_state())
        };
        let _others = [grow(40).unwrap(), grow(40).unwrap()];
        assert_eq!([40, 80].map(|mib| grow(mib).unwrap_err().as_str().to_owned()), ["53000", "53200"]);
    }

    #[test]
    fn one_role_leaves_room_for_the_large_and_the_small_queries_of_others() {
        let memory = QueryMemory::new(&EngineSettings { memory_bytes: 128 << 20, ..<_>::default() }, None).unwrap();
        let grow = |role, mib| grow_as(&memory, role, mib);
        let [large, small] = [8, 1].map(|mib| Vec::from_iter(std::iter::from_fn(|| grow(100, mib))));
        assert_eq!([large.len(), small.len()], [12, 8]);
        assert!(grow(101, 8).is_some() && grow(101, 1).is_some());
    }

    #[test]
    fn the_large_queries_of_two_roles_leave_room_for_the_small_ones_of_both() {
        let memory = QueryMemory::new(&EngineSettings { memory_bytes: 128 << 20, ..<_>::default() }, None).unwrap();
        let _large = [100, 101].map(|role| Vec::from_iter(std::iter::from_fn(|| grow_as(&memory, role, 8))));
        assert!(grow_as(&memory, 100, 1).is_some() && grow_as(&memory, 101, 1).is_some());
    }

    #[test]
    fn a_lone_join_may_take_most_of_the_budget_and_leaves_room_for_the_operators_above_it() {
        let memory = QueryMemory::new(&EngineSettings { memory_bytes: 128 << 20, ..<_>::default() }, None).unwrap();
        let pool = memory.for_query(RoleId::ADMIN).memory_pool.clone();
        let [large, small] = [(); 2].map(|()| silt_join::optional_reservation(&pool));
        let groups = MemoryConsumer::new("GroupedHashAggregateStream[0]").with_can_spill(true).register(&pool);
        for reservation in [&large, &small, &groups] {
            while reservation.try_grow(1 << 20).is_ok() {}
        }
        assert_eq!([large, small, groups].map(|it| it.size() >> 20), [72, 1, 11]);
    }

    #[test]
    fn batches_in_transit_make_an_exchange_spill_and_do_not_fail_a_function() {
        let memory = QueryMemory::new(&EngineSettings { memory_bytes: 64 << 20, ..<_>::default() }, None).unwrap();
        let pool = memory.for_query(RoleId::ADMIN).memory_pool.clone();
        let network = MemoryConsumer::new(IN_TRANSIT[0]).register(&pool);
        network.grow(60 << 20);
        let ask =
            |name, can_spill| MemoryConsumer::new(name).with_can_spill(can_spill).register(&pool).try_grow(1 << 20);
        assert!(ask("RepartitionExec[0]", true).is_err() && ask("a function's result", false).is_ok());
    }

    fn grow_as(memory: &QueryMemory, role: u32, mib: usize) -> Option<MemoryReservation> {
        let reservation = MemoryConsumer::new("test").register(&memory.for_query(RoleId(role)).memory_pool);
        reservation.try_grow(mib << 20).ok().map(|()| reservation)
    }

    #[test]
    fn an_exchange_whose_reader_is_slow_leaves_room_for_that_reader() {
        let memory = QueryMemory::new(&EngineSettings { memory_bytes: 64 << 20, ..<_>::default() }, None).unwrap();
        let pool = memory.for_query(RoleId::ADMIN).memory_pool.clone();
        let [exchange, sort] = ["RepartitionExec[0]", "ExternalSorter[0]"]
            .map(|name| MemoryConsumer::new(name).with_can_spill(true).register(&pool));
        while exchange.try_grow(512 << 10).is_ok() {}
        sort.try_grow(4 << 20).unwrap();
    }
}
