//! Runs queries on several nodes. `docs/architecture/distribution.md` is the introduction.
//!
//! The node that received a query is its *coordinator*, and the nodes that run parts of it are its *workers*. Query nodes
//! own no data, so every choice made here affects only the cost: each attempt at a query, on any nodes, reads the same
//! parts at the same snapshot, and gives the same answer. That is why a query that loses a worker can simply be run again.
//!
//! - [`routing`] says which of some nodes reads which rows. [`placement`] applies that to the catalog's rosters, and
//!   [`fleet`] leaves out the nodes that do not answer.
//! - [`balancing`] chooses the replica group for one attempt, and [`worker_set`] chooses the nodes within it.
//! - [`gather`] runs the common kind of plan, with one request to each worker for its [`assignment`].
//!   [`top_groups`] spares it most of the groups of an aggregate that is sorted and limited.
//! - [`stages`] runs any other plan, shuffling rows between workers. [`codec`] encodes plans of both kinds,
//!   and [`depth`] finds those that could not be decoded.
//! - [`attempt`] lets the coordinator notice a lost worker. [`lease`] and [`task_root`] stop a worker that has lost its
//!   coordinator.
//! - [`hedging`] runs late work again on other nodes, so that a query does not wait for a slow or stopped worker.
//! - [`warming`] fills the caches before queries need them, and [`membership`] makes joining and leaving wait for it.
//!
//! No module outside this one uses the library datafusion-distributed.

mod assignment;
mod attempt;
mod balancing;
mod codec;
mod depth;
mod fleet;
#[cfg(test)]
mod formats;
mod gather;
mod hedging;
mod lease;
mod membership;
mod placement;
mod routing;
mod stages;
mod task_root;
mod top_groups;
mod warming;
mod worker_set;
mod zones;

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::Duration;

use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::execution::{SessionState, TaskContext};
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::display::DisplayableExecutionPlan;
use datafusion::physical_plan::limit::GlobalLimitExec;
use datafusion::physical_plan::recursive_query::RecursiveQueryExec;
use datafusion::prelude::SessionConfig;
use datafusion_distributed::{
    DistributedCodec, DistributedExec, DistributedExt, DistributedMetricsFormat, Worker,
    rewrite_distributed_plan_with_metrics,
};
use futures::future::BoxFuture;
use http::HeaderMap;
use parking_lot::Mutex;
use silt_core::catalog::{Catalog, Member, MemberState, Pool, Role};
use silt_core::{NodeName, Result};
use silt_host::Host;
use silt_host::rpc::Routes;
use silt_scan::leaf::Estimate;
use silt_scan::reader::TableReader;
use silt_scan::warming::{Loader, WarmingSettings};
use silt_sql::error::from_datafusion;
use silt_sql::plan_walk::Walk;
use tokio::runtime::Handle;
use tokio::time::Instant;

use self::attempt::AttemptState;
pub use self::attempt::{Attempt, AttemptOutcome, FailedAttempt, ResultRace};
use self::balancing::{Balancer, GroupLoad};
use self::codec::{Codec, DividedScan};
pub use self::fleet::{Attendance, CallPatience, Fleet};
use self::gather::{GatherExec, PendingPages};
use self::hedging::{FailureDetector, HedgeBudget, WorkerCondition};
use self::lease::{AttemptId, LeaseUpdate, Leases};
use self::placement::{Placement, Standby};
pub use self::routing::Router;
use self::stages::channels::Channels;
use self::stages::worker::{TaskHeader, TaskSessions};
use self::stages::{StagePlanner, url_of};
use self::warming::Warming;
use self::worker_set::WorkerSet;
use crate::activity::{ListQueries, RunningQuery};
use crate::explain::ShownOperator;
use crate::runtime::{QueryId, Sessions, TaskThreads};
use crate::settings::{Distribute, Hedge, QuerySettings};

const LIST_QUERIES_TIMEOUT: Duration = Duration::from_secs(1);

/// This node's part in distributed queries, as coordinator and as worker. Cheap to clone.
#[derive(Clone)]
pub struct Distribution(Arc<DistributionState>);

struct DistributionState {
    host: Host,
    me: Arc<Member>,
    reader: TableReader,
    /// The runtime that serves the network.
    network: Handle,
    threads: TaskThreads,
    sessions: Sessions,
    pending_pages: PendingPages,
    stage_planner: StagePlanner,
    stage_worker: Worker,
    channels: Channels,
    leases: Arc<Leases>,
    detector: FailureDetector,
    assignment_hedges: Mutex<HedgeBudget>,
    attempt_hedges: Mutex<HedgeBudget>,
    fleet: Fleet,
    balancer: Balancer,
    /// The latest version of the rosters under which this node has loaded its share.
    loaded_version: AtomicU64,
    warming: Warming,
}

impl Distribution {
    /// Call it on the runtime that serves the network.
    pub fn new(
        host: Host,
        fleet: Fleet,
        reader: TableReader,
        sessions: Sessions,
        threads: TaskThreads,
        warming: WarmingSettings,
        routes: &mut Routes,
    ) -> Self {
        let network = Handle::current();
        let me = fleet.me().clone();
        let leases = Arc::new(Leases::default());
        let channels = Channels::new(network.clone());
        routes.on(&(leases.clone(), sessions.clone()), |(leases, sessions), update: LeaseUpdate| async move {
            leases.update(update);
            let report = sessions.progress_of(update.query).map(|progress| progress.report());
            Ok((report, sessions.take_cost(update.query, !update.is_wanted)))
        });
        let ledger = sessions.ledger();
        reader.lend_to_peers(routes, warming.max_lent_bytes_per_second, move || ledger.saturation());
        let loader = Loader::new(reader.clone(), me.name.clone(), host.random.clone(), warming);
        let tasks = TaskSessions {
            sessions: sessions.clone(),
            reader: reader.clone(),
            leases: leases.clone(),
            channels: channels.clone(),
        };
        let detector = fleet.detector().clone();
        let this = Self(Arc::new(DistributionState {
            host,
            me,
            reader,
            network,
            threads,
            sessions,
            pending_pages: PendingPages::default(),
            stage_planner: StagePlanner::new(),
            stage_worker: Worker::from_session_builder(tasks),
            channels,
            leases,
            detector,
            assignment_hedges: Mutex::new(HedgeBudget::of_rows(Instant::now())),
            attempt_hedges: Mutex::new(HedgeBudget::of_attempts(Instant::now())),
            fleet,
            balancer: Balancer::default(),
            loaded_version: AtomicU64::default(),
            warming: Warming::new(loader),
        }));
        routes.on(&this, Self::warm_output);
        let weak = Arc::downgrade(&this.0);
        this.0.reader.share_lookups(routes, move |part, block| {
            let this = Self(weak.upgrade()?);
            this.placement().holder(part, block, &this.0.me.name).filter(|holder| holder.name != this.0.me.name)
        });
        let weak = Arc::downgrade(&this.0);
        this.0.reader.borrow_from_holders(move |part, block| {
            weak.upgrade().map(Self).map_or(Vec::new(), |this| this.placement().lenders(part, block, &this.0.me.name))
        });
        let me = this.0.me.clone();
        this.0
            .reader
            .keep_tombstones_of(move |catalog| warming::blocks_with_tombstones(catalog.pool(&me.pool), &me.name));
        routes.on(&this, Self::run_assignment);
        routes.on(&this, Self::next_page);
        routes.on(&this, Self::drop_pages);
        this
    }

    /// This node's queries, and those of every peer that answers soon.
    pub async fn running(&self, own: Vec<RunningQuery>) -> Vec<(NodeName, Vec<RunningQuery>)> {
        let node = &self.0;
        let catalog = node.reader.latest_catalog();
        let peers = catalog
            .members_with(Role::Query)
            .filter(|peer| peer.name != node.me.name && peer.state != MemberState::Down);
        let ask = |peer: Arc<Member>| {
            let rpc = node.host.rpc.clone();
            // A connection is driven by the runtime that opens it, so the call is made on the network's.
            node.network.spawn(async move {
                let queries = rpc.call(&peer.rpc, &ListQueries, LIST_QUERIES_TIMEOUT).await.ok()?;
                Some((peer.name.clone(), queries))
            })
        };
        let calls = Vec::from_iter(peers.cloned().map(ask));
        let answers = futures::future::join_all(calls).await.into_iter().filter_map(|joined| joined.ok()?);
        answers.chain([(node.me.name.clone(), own)]).collect()
    }

    /// The gRPC service that runs the tasks of stages. Serve it at this node's `rpc` address, beside its routes.
    pub fn service(&self) -> tonic::service::Routes {
        stages::worker::service(self.0.stage_worker.clone(), self.0.threads.clone())
    }

    /// Chooses the nodes to run a query on. Returns `None` if this one had better run it alone.
    pub fn choose_workers(&self, estimate: &Estimate, mode: Distribute, hedge: Hedge) -> Option<WorkerSet> {
        WorkerSet::choose(|rows| self.available_nodes(rows, mode, hedge), &self.0.me, estimate, mode)
    }

    /// The nodes for a query that scans this many rows: one replica group, unless `mode` asks for every node.
    fn available_nodes(&self, rows: u64, mode: Distribute, hedge: Hedge) -> (Router, Option<GroupLoad>) {
        let mut placement = self.placement();
        let lagging = if hedge == Hedge::Never || mode.is_forced() {
            Vec::new()
        } else {
            self.0.detector.health().lagging(Instant::now())
        };
        for worker in lagging {
            if placement.standby(&worker).is_some_and(|standby| standby.is_warm) {
                placement = Arc::new(placement.without(&worker));
            }
        }
        if mode != Distribute::Auto {
            return (placement.router_of_all(), None);
        }
        let (router, load) = self.0.balancer.route(&placement, rows, || self.0.host.random.next_u64());
        (router, Some(load))
    }

    fn pool<'a>(&'a self, catalog: &'a Catalog) -> Pool<'a> {
        catalog.pool(&self.0.me.pool)
    }

    fn placement(&self) -> Arc<Placement> {
        self.0.fleet.placement()
    }

    /// The nodes that can do a worker's part of a query. None of them is silent.
    fn standby(&self, worker: &NodeName, settings: &QuerySettings) -> Option<Standby> {
        let silent = self.0.detector.health().workers(|it| matches!(it, WorkerCondition::Silent(_)), Instant::now());
        let others = silent.iter().filter(|other| *other != worker);
        let placement = others.fold(self.placement(), |placement, other| Arc::new(placement.without(other)));
        let standby = placement.standby(worker)?;
        // Those modes are for tests that expect every node to take part, however busy the machine is.
        Some(Standby { is_warm: standby.is_warm && !settings.distribute.is_forced(), ..standby })
    }

    pub fn new_query_id(&self) -> QueryId {
        QueryId(self.0.host.random.next_u64())
    }

    /// Divides a plan that was [sized](Estimate::parallelism) for these workers among them. Returns `None` if all of
    /// it has to run on this node after all.
    pub fn plan_attempt<'a>(
        &'a self,
        query: QueryId,
        plan: Arc<dyn ExecutionPlan>,
        workers: WorkerSet,
        state: &'a (dyn Fn() -> SessionState + Sync),
        context: &'a Arc<TaskContext>,
        with_metrics: bool,
    ) -> BoxFuture<'a, Result<Option<Attempt>>> {
        Box::pin(async move {
            // DataFusion encodes a limit in 32 bits, and silently drops the rest.
            let has_huge_limit = plan.exists(|node| {
                let skip = node.downcast_ref().map(GlobalLimitExec::skip);
                Ok(node.fetch().max(skip).is_some_and(|rows| u32::try_from(rows).is_err()))
            });
            if has_huge_limit.map_err(from_datafusion)? {
                return Ok(None);
            }
            let workers = Arc::new(workers);
            let attempt = self.new_attempt(query, context, Some(workers.clone()), with_metrics);
            // An error here means that the plan cannot be sent. Stages will meet the same error, and report it in a way
            // that makes the query run on this node alone.
            if workers.may_gather()
                && let Ok(Some(gathered)) = gather::distribute(&plan, &workers, &attempt)
            {
                return Ok(Some(Attempt::new(attempt, gathered, context.clone())));
            }
            Box::pin(self.plan_stages(plan, &workers, attempt, state(), context)).await
        })
    }

    /// An attempt that runs all of a plan on this node. It is for a hedge that finds no other nodes worth using.
    pub fn attempt_alone(&self, query: QueryId, plan: Arc<dyn ExecutionPlan>, context: &Arc<TaskContext>) -> Attempt {
        Attempt::new(self.new_attempt(query, context, None, false), plan, context.clone())
    }

    fn new_attempt(
        &self,
        query: QueryId,
        context: &TaskContext,
        workers: Option<Arc<WorkerSet>>,
        with_metrics: bool,
    ) -> Arc<AttemptState> {
        Arc::new(AttemptState {
            distribution: self.clone(),
            query,
            id: AttemptId(self.0.host.random.next_u64()),
            settings: context.session_config().get_extension::<QuerySettings>().unwrap_or_default(),
            with_metrics,
            _workers: workers,
            delivery_error: Arc::default(),
            tasks: Mutex::default(),
            workers_tried: Mutex::default(),
        })
    }

    async fn plan_stages(
        &self,
        plan: Arc<dyn ExecutionPlan>,
        workers: &Arc<WorkerSet>,
        attempt: Arc<AttemptState>,
        mut state: SessionState,
        context: &TaskContext,
    ) -> Result<Option<Attempt>> {
        // A recursion runs its plan again for each round, and a stage's rows can be read only once.
        if plan.exists(|node| Ok(node.is::<RecursiveQueryExec>())).map_err(from_datafusion)? {
            return Ok(None);
        }
        let memory = context.memory_pool().memory_limit();
        if stages::is_too_large(&plan, workers.size(), memory).map_err(from_datafusion)? {
            return Ok(None);
        }
        // The library does not say when a task ends, so every worker counts as busy for the whole attempt.
        for worker in workers.others() {
            let task = attempt.new_task_id();
            attempt.task_started(task, worker);
            attempt.rely_on(task);
        }
        let header = TaskHeader {
            epoch: self.0.reader.latest_catalog().epoch,
            query: attempt.query,
            attempt: attempt.id,
            settings: attempt.settings.clone(),
        };
        self.configure_stages(state.config_mut(), &attempt, header.to_headers()?).map_err(from_datafusion)?;
        let plan = self.0.stage_planner.distribute(plan, workers, &mut state).await.map_err(from_datafusion)?;
        if !plan.is::<DistributedExec>() || stages::sends_unknown_function(&plan, 1, self.0.sessions.functions()) {
            return Ok(None);
        }
        if depth::has_too_deep_stage(&plan, &DistributedCodec::new_combined_with_user(state.config())) {
            return Ok(None);
        }
        let context = TaskContext::from(&state).with_runtime(context.runtime_env());
        Ok(Some(Attempt::new(attempt, plan, Arc::new(context))))
    }

    /// Tells datafusion-distributed how to send this attempt's tasks.
    fn configure_stages(
        &self,
        config: &mut SessionConfig,
        attempt: &AttemptState,
        headers: HeaderMap,
    ) -> datafusion::common::Result<()> {
        let node = &self.0;
        config.set_distributed_user_codec(self.codec(DividedScan::None));
        config.set_distributed_channel_resolver(node.channels.reporting_to(attempt.delivery_error.clone()));
        config.set_distributed_local_worker_context(node.stage_worker.to_local_worker_context(url_of(&node.me)?));
        config.set_distributed_passthrough_headers(headers)?;
        config.set_distributed_metrics_collection(attempt.with_metrics)?;
        config.set_distributed_worker_connection_buffer_budget_bytes(stages::channels::BUFFER_BYTES)?;
        // LZ4 sets up megabytes of buffers for each array, however small, and does it on the network's threads.
        config.set_distributed_compression(None)
    }

    fn codec(&self, divided: DividedScan) -> Codec {
        Codec { reader: self.0.reader.clone(), functions: self.0.sessions.functions().clone(), divided }
    }

    /// Closes the connections to nodes that have left the cluster.
    fn close_unused_channels(&self, catalog: &Catalog) {
        let known: Vec<_> = catalog.members_with(Role::Query).filter_map(|member| url_of(member).ok()).collect();
        self.0.channels.retain(|url| known.contains(url));
    }
}

/// A plan as `EXPLAIN` shows it, with the parts that run on other nodes.
pub async fn explain(plan: &Arc<dyn ExecutionPlan>, has_run: bool) -> Result<String> {
    if plan.is::<DistributedExec>() && has_run {
        let explained = datafusion_distributed::explain_analyze(plan.clone(), DistributedMetricsFormat::PerTask);
        return explained.await.map_err(from_datafusion);
    } else if plan.is::<DistributedExec>() {
        return Ok(datafusion_distributed::display_plan_ascii(&**plan, false));
    }
    let display = if has_run { DisplayableExecutionPlan::with_metrics } else { DisplayableExecutionPlan::new };
    let mut text = display(&**plan).indent(false).to_string();
    let walked = plan.apply(|node| {
        text.extend(node.downcast_ref::<GatherExec>().map(GatherExec::explain));
        Ok(TreeNodeRecursion::Continue)
    });
    walked.map(|_| text).map_err(from_datafusion)
}

/// The operators of a plan, with those that other nodes ran or would run.
pub async fn operators(plan: &Arc<dyn ExecutionPlan>, has_run: bool) -> Result<Vec<ShownOperator>> {
    let mut plan = Arc::clone(plan);
    if plan.is::<DistributedExec>() && has_run {
        let measured = rewrite_distributed_plan_with_metrics(plan, DistributedMetricsFormat::Aggregated);
        plan = measured.await.map_err(from_datafusion)?;
    }
    Ok(ShownOperator::of(&*plan, has_run, &|node, operator| {
        node.downcast_ref::<GatherExec>().into_iter().for_each(|gather| gather.add_workers_to(operator));
    }))
}
