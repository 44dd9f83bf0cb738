//! The memory that queries hold in their operators.
//!
//! One query may take half of the node's budget, and [`grants`](super::grants) has the other rules. An operator that is refused
//! spills if it can, and otherwise fails its query with `53200`. If it would have had the memory but for other queries, the
//! query [waits and starts again](super::pool), or else fails with `53000`.
//!
//! A query has one pool on each node. All of its tasks there draw on it, whichever stage, subquery or attempt they
//! belong to, and on its coordinator so do the operators that run in place.
//!
//! Each pool comes with a [`MemoryAccount`], which counts what the query really allocates. It stops the queries whose
//! memory is in something that reserves nothing.

use std::collections::HashMap;
use std::path::Path;
use std::sync::{Arc, Weak};

use datafusion::common::Result as DataFusionResult;
use datafusion::execution::memory_pool::MemoryPool;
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
use silt_host::{ByteBudget, RoleShares};
use silt_scan::fused::{ArrangementCache, LayoutCache, SummaryCache};
use silt_sql::batch_rows::BatchRowLimit;
use silt_sql::error::{from_datafusion, to_datafusion};
use silt_sql::{cancel, scratch};

use super::fairness::CpuAccount;
use super::pool::{Crowd, QueryPool};
use super::progress::QueryProgress;
use super::spill::SpillFolder;
use crate::receipt::QueryCost;
use crate::settings::{EngineSettings, QuerySettings};

/// Only a coordinator that is lost leaves one behind.
const MAX_STAGED_QUERIES: usize = 256;

/// What a query may allocate for the batches between its operators, however small the operators' budget is.
const BATCHES_BYTES: u64 = 64 << 20;

/// Names a query that runs on several nodes. Its coordinator draws it at random.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct QueryId(pub u64);

/// The node's memory budget for queries, and the pools that draw on it. It is cheap to clone.
#[derive(Clone)]
pub struct QueryMemory {
    node: RoleShares,
    crowd: Crowd,
    account_limit_bytes: u64,
    /// The most partitions that a query has on this node.
    partitions: usize,
    /// The pools of the distributed queries that have work on this node.
    pools: Arc<Mutex<HashMap<QueryId, Weak<dyn MemoryPool>>>>,
    /// Oldest first.
    staged: Arc<Mutex<Vec<StagedQuery>>>,
    spill_folder: Arc<SpillFolder>,
    /// What the queries' environments share.
    shared: RuntimeEnv,
    /// The partial aggregates that are kept between queries. They have a bound of their own.
    pub(crate) summary_cache: Arc<SummaryCache>,
    /// So do the layouts of small tables, and the arrangements of blocks.
    pub(crate) layout_cache: Arc<LayoutCache>,
    pub(crate) arrangement_cache: Arc<ArrangementCache>,
}

type StagedQuery = (QueryId, Arc<QueryProgress>);

impl QueryMemory {
    pub fn new(settings: &EngineSettings, spill_folder: Option<&Path>) -> Result<Self> {
        let folder = SpillFolder::open(spill_folder, settings)?;
        // The default registry can read any local file.
        let stores = DefaultObjectStoreRegistry::new();
        stores.deregister_store(&"file://".parse().map_err(silt_core::Error::internal)?).map_err(from_datafusion)?;
        let shared = RuntimeEnvBuilder::new().with_object_store_registry(Arc::new(stores));
        let node = ByteBudget::new(settings.memory_bytes as u64);
        let summary_cache = Arc::new(SummaryCache::new(settings.reuse_bytes));
        let layout_cache = Arc::new(LayoutCache::new(settings.layout_bytes));
        // A query may reserve half of the node's budget, and operators overshoot between two checks. It is also charged
        // for the layouts and arrangements that it leaves behind, and a round of upkeep for its summaries.
        let arranged_bytes = settings.bloom_bytes + settings.arrangement_bytes;
        let kept_bytes = settings.reuse_bytes + settings.layout_bytes + arranged_bytes;
        let account_limit_bytes = node.limit_bytes() + kept_bytes + BATCHES_BYTES;
        Ok(Self {
            node: RoleShares::new(node),
            crowd: Crowd::default(),
            spill_folder: Arc::new(folder),
            account_limit_bytes,
            partitions: settings.thread_count()?,
            pools: Arc::default(),
            staged: Arc::default(),
            shared: shared.build().map_err(from_datafusion)?,
            summary_cache,
            layout_cache,
            arrangement_cache: Arc::new(ArrangementCache::new(arranged_bytes, settings.arrangement_bytes > 0)),
        })
    }

    pub fn new_account(&self) -> MemoryAccount {
        MemoryAccount::new(self.account_limit_bytes)
    }

    /// An environment with a new pool, for the query that this node coordinates and this task is running.
    pub fn for_query(&self, role: RoleId) -> Arc<RuntimeEnv> {
        self.environment(role, self.new_pool(role, MemoryAccount::current().unwrap_or_else(|| self.new_account())))
    }

    /// Makes a query's pool, on its coordinator, the one that its tasks on this node will be given.
    pub fn register(&self, query: QueryId, pool: &Arc<dyn MemoryPool>) {
        self.pool_of(query, || Arc::clone(pool));
    }

    /// An environment for one task of a distributed query, with that query's pool on this node.
    pub(crate) fn for_task(&self, query: QueryId, role: RoleId) -> Arc<RuntimeEnv> {
        self.environment(role, self.pool_of(query, || self.new_pool(role, self.new_account())))
    }

    /// The same for the task of a stage. That has no reply to carry its cost, which is kept until the coordinator ends the attempt.
    pub(crate) fn for_stage(&self, query: QueryId, role: RoleId) -> Arc<RuntimeEnv> {
        self.environment(
            role,
            self.pool_of(query, || {
                let (pool, mut staged) = (self.new_pool(role, self.new_account()), self.staged.lock());
                let excess = (staged.len() + 1).saturating_sub(MAX_STAGED_QUERIES);
                staged.drain(..excess);
                staged.extend(pool.downcast_ref::<QueryPool>().map(|pool| (query, pool.progress.clone())));
                pool
            }),
        )
    }

    pub(super) fn take_cost(&self, query: QueryId, has_ended: bool) -> QueryCost {
        let running = self.progress_of(query).map(|progress| progress.take_cost()).unwrap_or_default();
        let mut staged = self.staged.lock();
        let own = staged.iter().filter(|(id, _)| *id == query).map(|(_, progress)| progress.take_cost());
        let cost = own.fold(running, QueryCost::with);
        staged.retain(|(id, _)| !(has_ended && *id == query));
        cost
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
        Arc::new(QueryPool::new(&self.node.of(role), account, self.crowd.clone(), self.partitions))
    }

    fn environment(&self, role: RoleId, memory_pool: Arc<dyn MemoryPool>) -> Arc<RuntimeEnv> {
        Arc::new(RuntimeEnv { memory_pool, disk_manager: self.spill_folder.disk_of(role), ..self.shared.clone() })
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

/// Fails if the query that `context` belongs to has broadcast too much from this node, and could do without.
pub(crate) fn check_broadcasts(context: &TaskContext) -> Result<()> {
    let settings = context.session_config().get_extension::<QuerySettings>();
    let pool = context.memory_pool().downcast_ref().filter(|_| settings.is_some_and(|it| !it.shuffles_joins));
    pool.map_or(Ok(()), QueryPool::check_broadcasts)
}

#[cfg(test)]
mod tests {
    use datafusion::execution::memory_pool::{MemoryConsumer, MemoryReservation};

    use super::*;

    #[test]
    fn a_query_may_be_retried_only_if_others_took_its_memory() {
        let memory = QueryMemory::new(&EngineSettings { memory_bytes: 100 << 20, ..<_>::default() }, None).unwrap();
        let grow = |mib: usize| {
            let reservation = MemoryConsumer::new("test").register(&memory.for_query(RoleId::ADMIN).memory_pool);
            reservation.try_grow(mib << 20).map(|()| reservation).map_err(|error| from_datafusion(error).sql_state())
        };
        let _others = [grow(40).unwrap(), grow(40).unwrap()];
        assert_eq!([40, 60].map(|mib| grow(mib).unwrap_err().as_str().to_owned()), ["53000", "53200"]);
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
