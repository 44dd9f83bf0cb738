//! The general kind of distributed query, whose rows are shuffled between workers.
//!
//! The plan is divided into *stages* at each exchange of rows, and each stage runs as one *task* on each of several nodes.
//! The library datafusion-distributed does the dividing and moves the rows. Left to itself, it would shuffle from every
//! node to every node, send each small table across the network and place tasks at random. So this file answers its
//! questions from the attempt's [`WorkerSet`].
//!
//! [`channels`] carries the tasks and their rows, and [`worker`] is the end that runs a task.

mod broadcasts;
pub(super) mod channels;
mod limits;
pub(super) mod worker;

use std::sync::Arc;

use datafusion::catalog::Session;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNodeRecursion};
use datafusion::common::{Result, internal_datafusion_err};
use datafusion::execution::context::QueryPlanner;
use datafusion::execution::memory_pool::MemoryLimit;
use datafusion::execution::{SessionState, SessionStateBuilder};
use datafusion::logical_expr::LogicalPlan;
use datafusion::physical_expr::{PhysicalExpr, ScalarFunctionExpr};
use datafusion::physical_expr_common::physical_expr::is_volatile;
use datafusion::physical_plan::aggregates::{AggregateExec, AggregateMode};
use datafusion::physical_plan::coalesce_partitions::CoalescePartitionsExec;
use datafusion::physical_plan::filter::FilterExec;
use datafusion::physical_plan::projection::ProjectionExec;
use datafusion::physical_plan::repartition::RepartitionExec;
use datafusion::physical_plan::{ChildrenPropertiesMode, ReplaceChildrenOptions};
use datafusion::prelude::SessionConfig;
use datafusion_distributed::{
    BroadcastExec, DesiredTaskCountEvent, DesiredTaskCountEventResponse, DistributedExt, DistributedLeafExec,
    NetworkBoundaryExt, NetworkBroadcastExec, RouteTasksEvent, RouteTasksEventResponse, ScaleUpLeafNodeEvent,
    ScaleUpLeafNodeEventResponse, SessionStateBuilderExt, WorkerResolver,
};
use futures::future::BoxFuture;
use itertools::Itertools;
use silt_core::catalog::Member;
use silt_scan::leaf::ScanExec;
use silt_sql::plan_walk::Walk;
use url::Url;

use super::task_root::TaskRootExec;
use super::worker_set::WorkerSet;
use crate::Plan;

/// Each node of an expression counts for this much of its query's memory, for each worker that it is to be sent to.
const SENT_NODE_BYTES: usize = 300;
/// Further workers do not count, or a large cluster would run queries with ordinary lists on one node.
const MAX_COUNTED_WORKERS: usize = 5;

pub struct StagePlanner(Arc<dyn QueryPlanner + Send + Sync>);

impl StagePlanner {
    pub fn new() -> Self {
        let mut builder =
            SessionStateBuilder::new().with_query_planner(Arc::new(AlreadyPlanned)).with_distributed_planner();
        Self(builder.query_planner().take().expect("it was just set"))
    }

    /// Divides a plan into stages, which must then run under `state`'s configuration. If all of it would run in one
    /// task, it is returned as it is.
    pub async fn distribute(&self, plan: Plan, workers: &Arc<WorkerSet>, state: &mut SessionState) -> Result<Plan> {
        let config = state.config_mut();
        config.set_extension(workers.clone());
        config.set_extension(Arc::new(UndividedPlan(limits::above_their_merges(plan.clone())?)));
        config.set_distributed_worker_resolver(Urls(
            workers.router.members().iter().map(|member| url_of(member)).try_collect()?,
        ));
        config.set_distributed_desired_task_count_handler(task_count);
        config.set_distributed_scale_up_leaf_node_handler(divide);
        config.set_distributed_route_tasks_handler(place);
        // It would run each side of a union on only some of the nodes, away from most of that side's cache.
        // It would gain fewer tasks for a union, which was not measured. Turn it on only if tasks no longer need to be
        // where their blocks are cached. No journal entry covers it.
        config.set_distributed_children_isolator_unions(false)?;
        let staged = self.0.create_physical_plan(&LogicalPlan::default(), state).await?;
        if limits::is_any_repeated(&staged, 1) {
            tracing::warn!("running a query on one node, because several would each apply its limit");
            return Ok(plan);
        }
        let staged = staged.transform_down(read_small_tables_in_place)?.data;
        broadcasts::as_shuffles(staged, 1)?.data.transform_up(add_task_root).data()
    }
}

/// Whether a worker would have to call a function that was made for this query alone, as those of the catalog are. `tasks` run
/// the plan's root.
pub fn sends_unknown_function(plan: &Plan, tasks: usize, known: &SessionState) -> bool {
    let tasks = plan.as_network_boundary().map_or(tasks, |boundary| boundary.input_stage().task_count());
    let is_unknown = |call: &ScalarFunctionExpr| !known.scalar_functions().contains_key(call.name());
    let mut search = |root: &Arc<dyn PhysicalExpr>| {
        let is_found = root.exists(|expr| Ok(expr.downcast_ref().is_some_and(is_unknown)))?;
        Ok(if is_found { TreeNodeRecursion::Stop } else { TreeNodeRecursion::Continue })
    };
    (tasks > 1 && matches!(plan.apply_expressions(&mut search), Ok(TreeNodeRecursion::Stop)))
        || plan.children().into_iter().any(|input| sends_unknown_function(input, tasks, known))
}

/// Whether a plan's expressions are too many to be encoded for each task and decoded there, which no budget counts.
pub fn is_too_large(plan: &Plan, workers: usize, memory: MemoryLimit) -> Result<bool> {
    let mut nodes = 0;
    let mut count = |_: &Arc<dyn PhysicalExpr>| {
        nodes += 1;
        Ok(TreeNodeRecursion::Continue)
    };
    plan.apply(|operator| operator.apply_expressions(&mut |root| root.apply(&mut count)))?;
    let sent_bytes = nodes * SENT_NODE_BYTES * workers.min(MAX_COUNTED_WORKERS);
    Ok(matches!(memory, MemoryLimit::Finite(bytes) if sent_bytes > bytes))
}

pub fn url_of(member: &Member) -> Result<Url> {
    format!("http://{}", member.rpc).parse().map_err(|error| internal_datafusion_err!("{}: {error}", member.rpc))
}

/// Whether the catalog has another node at this node's address, or this node at another. It may, just after a restart.
///
/// Such a member must get no task. The library hands a task for this node's address its plan without encoding it, so two
/// of them would share the state of their operators, such as the hash table of a join.
pub fn is_misplaced(member: &Member, me: &Member) -> bool {
    (member.name == me.name) != (url_of(member).ok() == url_of(me).ok())
}

fn workers_of(config: &SessionConfig) -> Arc<WorkerSet> {
    config.get_extension().expect("it is set with the handlers")
}

/// Tells the library how many tasks a scan or the final step of an aggregate should have.
fn task_count(event: DesiredTaskCountEvent) -> Option<Result<DesiredTaskCountEventResponse>> {
    let workers = workers_of(event.session_config);
    if let Some(scan) = event.plan.downcast_ref::<ScanExec>() {
        let tasks = if workers.spreads(scan.spec()) { workers.size() } else { 1 };
        return Some(Ok(DesiredTaskCountEventResponse::desired(tasks)));
    }
    let is_final = *event.plan.downcast_ref::<AggregateExec>()?.mode() == AggregateMode::FinalPartitioned;
    (is_final && !workers.is_forced()).then(|| Ok(DesiredTaskCountEventResponse::maximum(workers.mergers())))
}

/// Gives each task of a scan its own rows.
fn divide(event: ScaleUpLeafNodeEvent) -> Option<Result<ScaleUpLeafNodeEventResponse>> {
    let scan = event.plan.downcast_ref::<ScanExec>().filter(|_| event.task_count > 1)?;
    let workers = workers_of(event.session_config);
    let assignments =
        workers.assignments(&scan.spec().slices, event.task_count).into_iter().zip(workers.router.members());
    let assignments = assignments.enumerate().map(|(index, (slices, member))| {
        // Only the first task reports the parts that the coordinator pruned, so that they are counted once.
        let parts_pruned = if index == 0 { scan.spec().parts_pruned } else { 0 };
        Arc::new(scan.assign(member.name.clone(), slices, parts_pruned)) as Plan
    });
    let leaf = DistributedLeafExec::try_new(event.plan.clone(), assignments);
    Some(leaf.map(|leaf| ScaleUpLeafNodeEventResponse::new(Arc::new(leaf))))
}

/// Task `i` runs on member `i`, as [`divide`] assumed. A stage with one task runs on the coordinator, where its plan
/// need not be encoded.
fn place(event: RouteTasksEvent) -> Option<Result<RouteTasksEventResponse>> {
    let workers = workers_of(event.task_ctx.session_config());
    let members =
        if event.task_count == 1 { std::slice::from_ref(&workers.coordinator) } else { workers.router.members() };
    let urls = members.iter().take(event.task_count).map(|member| url_of(member)).try_collect();
    Some(urls.map(RouteTasksEventResponse::new))
}

/// Instead of one node reading a join's small side and sending it to the rest, each reads it from its own cache.
fn read_small_tables_in_place(plan: Plan) -> Result<Transformed<Plan>> {
    let stage = plan.downcast_ref::<NetworkBroadcastExec>().and_then(|_| plan.as_network_boundary());
    let head = stage.and_then(|boundary| boundary.input_stage().local_plan()?.downcast_ref::<BroadcastExec>());
    Ok(match head.map(|broadcast| broadcast.input().clone()).filter(is_identical_on_every_node) {
        Some(input) => Transformed::yes(input),
        None => Transformed::no(plan),
    })
}

/// Whether every node that runs this plan gets the same rows, reading only small tables. A limit or a `random()` would
/// give each node different ones.
pub fn is_identical_on_every_node(plan: &Plan) -> bool {
    let is_deterministic = if let Some(filter) = plan.downcast_ref::<FilterExec>() {
        !is_volatile(filter.predicate())
    } else if let Some(projection) = plan.downcast_ref::<ProjectionExec>() {
        !projection.expr().iter().any(|column| is_volatile(&column.expr))
    } else {
        plan.is::<silt_scan::fused::FusedExec>()
            || plan.is::<CoalescePartitionsExec>()
            || plan.downcast_ref::<ScanExec>().is_some_and(|scan| !scan.spec().is_of_big_table())
    };
    is_deterministic && plan.fetch().is_none() && plan.children().into_iter().all(is_identical_on_every_node)
}

/// Puts a [`TaskRootExec`] at the top of a stage. A worker replaces a stage's topmost repartition with its own, so ours
/// goes just below that.
fn add_task_root(plan: Plan) -> Result<Transformed<Plan>> {
    let Some(head) = plan.as_network_boundary().and_then(|boundary| boundary.input_stage().local_plan()).cloned()
    else {
        return Ok(Transformed::no(plan));
    };
    let with_child = |parent: Plan, child| {
        parent.replace_children(vec![child], ReplaceChildrenOptions::new(ChildrenPropertiesMode::Keep))
    };
    let rooted = if head.is::<RepartitionExec>() {
        with_child(head.clone(), TaskRootExec::over(head.children()[0].clone()))?
    } else {
        TaskRootExec::over(head)
    };
    with_child(plan, rooted).map(Transformed::yes)
}

/// The library divides only what it gets from a planner, so this planner hands it the plan that we already have.
#[derive(Debug)]
struct AlreadyPlanned;

struct UndividedPlan(Plan);

impl AlreadyPlanned {
    fn undivided_plan<'a>(&'a self, _: &'a LogicalPlan, session: &'a dyn Session) -> BoxFuture<'a, Result<Plan>> {
        Box::pin(async move {
            Ok(session.config().get_extension::<UndividedPlan>().expect("it is set just before").0.clone())
        })
    }
}

// `silt_scan::scan_by` says why this only forwards.
impl QueryPlanner for AlreadyPlanned {
    fn create_physical_plan<'a: 'f, 'b: 'f, 'c: 'f, 'f>(
        &'a self,
        plan: &'b LogicalPlan,
        session: &'c dyn Session,
    ) -> BoxFuture<'f, Result<Plan>> {
        self.undivided_plan(plan, session)
    }
}

struct Urls(Vec<Url>);

impl WorkerResolver for Urls {
    fn get_urls(&self) -> Result<Vec<Url>> {
        Ok(self.0.clone())
    }
}
