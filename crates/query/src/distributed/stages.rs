//! Cuts a plan into stages, and says where each one's tasks run.
//!
//! datafusion-distributed does the cutting. Left to itself it would shuffle N × N, send every small table across the
//! network and place tasks at random, so its questions are answered here, from one frozen [`Crew`].

use std::sync::Arc;

use async_trait::async_trait;
use datafusion::catalog::Session;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::common::{Result, internal_datafusion_err};
use datafusion::execution::context::QueryPlanner;
use datafusion::execution::{SessionState, SessionStateBuilder};
use datafusion::logical_expr::LogicalPlan;
use datafusion::physical_expr_common::physical_expr::is_volatile;
use datafusion::physical_plan::aggregates::{AggregateExec, AggregateMode};
use datafusion::physical_plan::coalesce_partitions::CoalescePartitionsExec;
use datafusion::physical_plan::filter::FilterExec;
use datafusion::physical_plan::projection::ProjectionExec;
use datafusion::physical_plan::repartition::RepartitionExec;
use datafusion::physical_plan::{ChildrenPropertiesMode, ExecutionPlan, ReplaceChildrenOptions};
use datafusion::prelude::SessionConfig;
use datafusion_distributed::{
    BroadcastExec, DesiredTaskCountEvent, DesiredTaskCountEventResponse, DistributedExt, DistributedLeafExec,
    NetworkBoundaryExt, NetworkBroadcastExec, RouteTasksEvent, RouteTasksEventResponse, ScaleUpLeafNodeEvent,
    ScaleUpLeafNodeEventResponse, SessionStateBuilderExt, WorkerResolver,
};
use itertools::Itertools;
use silt_core::catalog::Member;
use silt_scan::leaf::ScanExec;
use url::Url;

use super::crew::Crew;
use super::guard::GuardExec;

type Plan = Arc<dyn ExecutionPlan>;

pub struct Stager(Arc<dyn QueryPlanner + Send + Sync>);

impl Stager {
    pub fn new() -> Self {
        let mut builder =
            SessionStateBuilder::new().with_query_planner(Arc::new(AlreadyPlanned)).with_distributed_planner();
        Self(builder.query_planner().take().expect("it was just set"))
    }

    /// Returns the plan as it is, if all of it would run in one task. Otherwise it must run under `state`'s config.
    pub async fn cut(&self, plan: Plan, crew: &Arc<Crew>, state: &mut SessionState) -> Result<Plan> {
        let config = state.config_mut();
        config.set_extension(crew.clone());
        config.set_extension(Arc::new(Whole(plan)));
        config.set_distributed_worker_resolver(Urls(
            crew.fleet.members().iter().map(|member| url_of(member)).try_collect()?,
        ));
        config.set_distributed_desired_task_count_handler(task_count);
        config.set_distributed_scale_up_leaf_node_handler(divide);
        config.set_distributed_route_tasks_handler(place);
        // It would run each side of a union on only some of the nodes, away from most of that side's cache.
        config.set_distributed_children_isolator_unions(false)?;
        let staged = self.0.create_physical_plan(&LogicalPlan::default(), state).await?;
        staged.transform_down(read_small_tables_in_place)?.data.transform_up(guard).data()
    }
}

pub fn url_of(member: &Member) -> Result<Url> {
    format!("http://{}", member.rpc).parse().map_err(|error| internal_datafusion_err!("{}: {error}", member.rpc))
}

fn crew_of(config: &SessionConfig) -> Arc<Crew> {
    config.get_extension().expect("it is set with the handlers")
}

fn task_count(event: DesiredTaskCountEvent) -> Option<Result<DesiredTaskCountEventResponse>> {
    let crew = crew_of(event.session_config);
    if let Some(scan) = event.plan.downcast_ref::<ScanExec>() {
        let tasks = if crew.spreads(scan.spec()) { crew.size() } else { 1 };
        return Some(Ok(DesiredTaskCountEventResponse::desired(tasks)));
    }
    let is_final = *event.plan.downcast_ref::<AggregateExec>()?.mode() == AggregateMode::FinalPartitioned;
    (is_final && !crew.is_forced()).then(|| Ok(DesiredTaskCountEventResponse::maximum(crew.mergers())))
}

fn divide(event: ScaleUpLeafNodeEvent) -> Option<Result<ScaleUpLeafNodeEventResponse>> {
    let scan = event.plan.downcast_ref::<ScanExec>().filter(|_| event.task_count > 1)?;
    let crew = crew_of(event.session_config);
    let mut parts_pruned = scan.spec().parts_pruned;
    let shares = crew.shares(&scan.spec().slices, event.task_count).into_iter().zip(crew.fleet.members());
    let shares = shares.map(|(slices, member)| {
        Arc::new(scan.assign(member.name.clone(), slices, std::mem::take(&mut parts_pruned))) as Plan
    });
    let leaf = DistributedLeafExec::try_new(event.plan.clone(), shares);
    Some(leaf.map(|leaf| ScaleUpLeafNodeEventResponse::new(Arc::new(leaf))))
}

/// Task `i` runs on member `i`, as [`divide`] assumed. A lone task stays here, where its plan need not be encoded.
fn place(event: RouteTasksEvent) -> Option<Result<RouteTasksEventResponse>> {
    let crew = crew_of(event.task_ctx.session_config());
    let members = if event.task_count == 1 { std::slice::from_ref(&crew.coordinator) } else { crew.fleet.members() };
    let urls = members.iter().take(event.task_count).map(|member| url_of(member)).try_collect();
    Some(urls.map(RouteTasksEventResponse::new))
}

/// Instead of one node reading a join's small side and sending it to the rest, each reads it from its own cache.
fn read_small_tables_in_place(plan: Plan) -> Result<Transformed<Plan>> {
    let stage = plan.downcast_ref::<NetworkBroadcastExec>().and_then(|_| plan.as_network_boundary());
    let head = stage.and_then(|boundary| boundary.input_stage().local_plan()?.downcast_ref::<BroadcastExec>());
    Ok(match head.map(|broadcast| broadcast.input().clone()).filter(is_the_same_everywhere) {
        Some(input) => Transformed::yes(input),
        None => Transformed::no(plan),
    })
}

/// A limit or a `random()` would give each node different rows.
pub fn is_the_same_everywhere(plan: &Plan) -> bool {
    let is_steady = if let Some(filter) = plan.downcast_ref::<FilterExec>() {
        !is_volatile(filter.predicate())
    } else if let Some(projection) = plan.downcast_ref::<ProjectionExec>() {
        !projection.expr().iter().any(|column| is_volatile(&column.expr))
    } else {
        plan.is::<silt_scan::fused::FusedExec>()
            || plan.is::<CoalescePartitionsExec>()
            || plan.downcast_ref::<ScanExec>().is_some_and(|scan| !scan.spec().is_of_big_table())
    };
    is_steady && plan.fetch().is_none() && plan.children().into_iter().all(is_the_same_everywhere)
}

/// A worker swaps a stage's repartition or broadcast for its own, so the guard goes just below.
fn guard(plan: Plan) -> Result<Transformed<Plan>> {
    let Some(head) = plan.as_network_boundary().and_then(|boundary| boundary.input_stage().local_plan()).cloned()
    else {
        return Ok(Transformed::no(plan));
    };
    let with_child = |parent: Plan, child| {
        parent.replace_children(vec![child], ReplaceChildrenOptions::new(ChildrenPropertiesMode::Keep))
    };
    let guarded = match head.is::<RepartitionExec>() || head.is::<BroadcastExec>() {
        true => with_child(head.clone(), GuardExec::over(head.children()[0].clone()))?,
        false => GuardExec::over(head),
    };
    with_child(plan, guarded).map(Transformed::yes)
}

/// The library cuts only what it gets from a planner, so this one hands it the plan that we already have.
#[derive(Debug)]
struct AlreadyPlanned;

struct Whole(Plan);

#[async_trait]
impl QueryPlanner for AlreadyPlanned {
    async fn create_physical_plan(&self, _: &LogicalPlan, session: &dyn Session) -> Result<Plan> {
        Ok(session.config().get_extension::<Whole>().expect("it is set just before").0.clone())
    }
}

struct Urls(Vec<Url>);

impl WorkerResolver for Urls {
    fn get_urls(&self) -> Result<Vec<Url>> {
        Ok(self.0.clone())
    }
}
