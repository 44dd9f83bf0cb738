//! Scatter-gather: the common kind of distributed query, which needs only one request to each node.
//!
//! Most queries filter the rows of one big table, join them to small tables, and then aggregate them or keep the top k.
//! Those operators do not care which rows they see together. So they form a *fragment* of the plan, which every node runs
//! over its own [`Assignment`] of the scan, and everything above them runs on the coordinator:
//!
//! ```text
//! Sort ◀─ Final aggregate ◀─ GatherExec ◀═╦═ Partial aggregate ◀─ Filter ◀─ Scan of query-1's assignment
//!                                         ╚═ Partial aggregate ◀─ Filter ◀─ Scan of query-2's assignment
//! ```
//!
//! This file finds the fragments. [`coordinator`] decides where and how often each assignment is [`run`], and [`worker`]
//! is the other end. They exchange [`messages`] that carry [`pages`] of rows. [`merge`] is the final step of an aggregate.
//! An aggregate of which only the [top groups](super::top_groups) are wanted has a fragment of its own kind.
//!
//! Any other plan needs rows to move between workers, and is divided into [stages](super::stages).

mod coordinator;
mod merge;
pub(super) mod messages;
mod narrow;
mod pages;
mod run;
mod worker;

use std::fmt;
use std::sync::Arc;

use bytes::Bytes;
use datafusion::common::{JoinType, Result};
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_plan::aggregates::{AggregateExec, AggregateMode};
use datafusion::physical_plan::coalesce_partitions::CoalescePartitionsExec;
use datafusion::physical_plan::display::DisplayableExecutionPlan;
use datafusion::physical_plan::filter::FilterExec;
use datafusion::physical_plan::joins::{HashJoinExec, PartitionMode};
use datafusion::physical_plan::limit::LocalLimitExec;
use datafusion::physical_plan::projection::ProjectionExec;
use datafusion::physical_plan::repartition::RepartitionExec;
use datafusion::physical_plan::sorts::sort::SortExec;
use datafusion::physical_plan::sorts::sort_preserving_merge::SortPreservingMergeExec;
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::{
    ChildrenPropertiesMode, DisplayAs, DisplayFormatType, ExecutionPlan, ExecutionPlanProperties, Partitioning,
    PlanProperties, ReplaceChildrenOptions,
};
use datafusion_proto::bytes::physical_plan_to_bytes_with_extension_codec;
use futures::{TryStreamExt, stream};
use itertools::Itertools;
use parking_lot::Mutex;
use silt_scan::fused::FusedExec;
use silt_scan::join_output::JoinOutputExec;
use silt_scan::known_order::KnownOrderExec;
use silt_scan::leaf::{ScanExec, ScanSpec};
use silt_sql::error::to_datafusion;

use self::coordinator::{Gather, GatherTask};
use self::merge::MergeExec;
pub(super) use self::worker::PendingPages;
use super::assignment::Assignment;
use super::attempt::AttemptState;
use super::codec::DividedScan;
use super::depth;
use super::hedging::Pace;
use super::stages::is_identical_on_every_node;
use super::top_groups::{HeadsExec, Ranking, ThresholdExec};
use super::worker_set::WorkerSet;
use crate::Plan;
use crate::explain::{ShownOperator, WorkerReport};
use crate::sorts::ExternalSortExec;
use crate::windows::LeadersExec;

/// Puts a [`GatherExec`] in place of each scan that is spread, together with the operators above it that can run on the
/// same node. Returns `None` if the rows of some scan have to be shuffled between workers.
pub fn distribute(plan: &Plan, workers: &WorkerSet, attempt: &Arc<AttemptState>) -> Result<Option<Plan>> {
    match divided_scan(plan, workers) {
        Some(scan) => GatherExec::plan(coalesced(plan), scan, 1, workers, attempt).map(Some),
        None => distribute_children(plan, workers, attempt),
    }
}

/// As [`distribute`], for an operator that itself stays on the coordinator.
fn distribute_children(plan: &Plan, workers: &WorkerSet, attempt: &Arc<AttemptState>) -> Result<Option<Plan>> {
    if let Some(scan) = plan.downcast_ref::<ScanExec>() {
        return Ok((!workers.spreads(scan.spec())).then(|| plan.clone()));
    }
    if let Some(ranked) = gather_top_groups(plan, workers, attempt)? {
        return Ok(Some(ranked));
    }
    let mut children = Vec::new();
    for child in plan.children() {
        let gather =
            |fragment: Plan, scan, partitions: usize| GatherExec::plan(fragment, scan, partitions, workers, attempt);
        children.push(match divided_scan(child, workers) {
            Some(scan) if plan.is::<CoalescePartitionsExec>() => gather(plan.clone(), scan, 1)?,
            // Each node's rows come in order, so they stay apart until they are merged here.
            Some(scan) if plan.is::<SortPreservingMergeExec>() => gather(plan.clone(), scan, usize::MAX)?,
            Some(scan) if repartitions_groups(plan) && workers.mergers() == 1 => {
                gather(coalesced(child), scan, plan.output_partitioning().partition_count())?
            }
            _ if let Some(child) = distribute_children(child, workers, attempt)? => child,
            _ => return Ok(None),
        });
    }
    if children.iter().zip(plan.children()).all(|(new, old)| Arc::ptr_eq(new, old)) {
        return Ok(Some(plan.clone()));
    }
    let keep = ReplaceChildrenOptions::new(ChildrenPropertiesMode::Keep);
    Ok(Some(MergeExec::over(plan.clone().replace_children(children, keep)?)))
}

/// If `plan` keeps the top groups of an aggregate, gathers that aggregate's highest partial groups first.
fn gather_top_groups(plan: &Plan, workers: &WorkerSet, attempt: &Arc<AttemptState>) -> Result<Option<Plan>> {
    let ranked = Ranking::read(plan).filter(|_| attempt.settings.top_groups && workers.has_groups_for_one_node());
    let is_exchange = |plan: &Plan| repartitions_groups(plan) || coalesces_groups(plan);
    let Some((ranking, exchange)) = ranked.filter(|(_, exchange)| is_exchange(exchange)) else { return Ok(None) };
    let partial = exchange.children()[0];
    let Some(scan) = divided_scan(partial, workers) else { return Ok(None) };

    let gather = GatherExec::plan(HeadsExec::over(coalesced(partial), ranking), scan, usize::MAX, workers, attempt)?;
    let tasks = &gather.downcast_ref::<GatherExec>().expect("it was just made").tasks;
    let rows_visited = tasks.iter().map(|task| task.assignment.rows_visited()).collect();
    with_descendant(plan, partial, ThresholdExec::over(gather, ranking, rows_visited)?).map(Some)
}

/// Puts `new` in the place of `old`, which is below `plan` in a line of operators that have one child each.
fn with_descendant(plan: &Plan, old: &Plan, new: Plan) -> Result<Plan> {
    if Arc::ptr_eq(plan, old) {
        return Ok(new);
    }
    let child = with_descendant(plan.children()[0], old, new)?;
    let keep = ReplaceChildrenOptions::new(ChildrenPropertiesMode::Keep);
    Ok(MergeExec::over(plan.clone().replace_children(vec![child], keep)?))
}

fn coalesced(plan: &Plan) -> Plan {
    Arc::new(CoalescePartitionsExec::new(plan.clone()))
}

/// Whether this operator hashes the output of a partial aggregate to the partitions of the final one.
fn repartitions_groups(plan: &Plan) -> bool {
    plan.is::<RepartitionExec>() && is_aggregate(plan.children()[0]) && plan.output_ordering().is_none()
}

/// Whether this operator brings all the output of a partial aggregate to one final step.
fn coalesces_groups(plan: &Plan) -> bool {
    plan.is::<CoalescePartitionsExec>() && is_aggregate(plan.children()[0]) && plan.fetch().is_none()
}

fn is_aggregate(plan: &Plan) -> bool {
    let operator = if plan.is::<FusedExec>() { plan.children()[0] } else { plan };
    operator.is::<AggregateExec>()
}

/// The scan at the bottom of `plan`, if it is spread and all of `plan` can be a fragment. That is so if no operator
/// cares how the rows are divided among partitions.
fn divided_scan<'a>(plan: &'a Plan, workers: &WorkerSet) -> Option<&'a Arc<ScanSpec>> {
    if let Some(scan) = plan.downcast_ref::<ScanExec>() {
        return workers.spreads(scan.spec()).then_some(scan.spec());
    }
    let is_indifferent = if let Some(join) = plan.downcast_ref::<HashJoinExec>() {
        use JoinType::*;
        // The other kinds of join need to know whether a row of the build side has matched on any node.
        matches!(join.join_type(), Inner | Right | RightSemi | RightAnti | RightMark)
            && *join.partition_mode() == PartitionMode::CollectLeft
            && is_identical_on_every_node(join.left())
    } else if let Some(aggregate) = plan.downcast_ref::<AggregateExec>() {
        *aggregate.mode() == AggregateMode::Partial
    } else if let Some(sort) = plan.downcast_ref::<SortExec>() {
        sort.preserve_partitioning()
    } else if let Some(sort) = plan.downcast_ref::<ExternalSortExec>() {
        sort.preserve_partitioning()
    } else {
        plan.is::<FusedExec>()
            || plan.is::<FilterExec>()
            || plan.is::<ProjectionExec>()
            || plan.is::<LocalLimitExec>()
            || plan.is::<JoinOutputExec>()
            || plan.is::<LeadersExec>()
            || plan.is::<KnownOrderExec>()
    };
    if !is_indifferent {
        return None;
    }
    // The last child is the only one, or the probe side of a join.
    divided_scan(plan.children().last()?, workers)
}

/// Runs a fragment of the plan on several nodes, each over its own assignment of one scan.
pub struct GatherExec {
    fragment: Plan,
    /// The fragment is encoded once for all nodes, without the slices of its divided scan.
    encoded: Bytes,
    tasks: Vec<GatherTask>,
    pace: Arc<Mutex<Pace>>,
    attempt: Arc<AttemptState>,
    properties: Arc<PlanProperties>,
}

impl GatherExec {
    /// `fragment` must have one partition. The result has one for each task, up to `max_partitions`.
    fn plan(
        fragment: Plan,
        scan: &Arc<ScanSpec>,
        max_partitions: usize,
        workers: &WorkerSet,
        attempt: &Arc<AttemptState>,
    ) -> Result<Plan> {
        let slices_by_member = workers.assignments(&scan.slices, workers.size());
        // Some node must run the fragment even if there are no rows, because an aggregate of no rows may return one.
        let first = slices_by_member.iter().position(|slices| !slices.is_empty()).unwrap_or(0);
        let mut tasks = Vec::new();
        for (index, (member, slices)) in workers.router.members().iter().zip(slices_by_member).enumerate() {
            if index == first || !slices.is_empty() {
                let partitions = workers.partitions_for(&slices).min(scan.partitions);
                let assignment = Assignment { slices, partitions, parts_pruned: 0 };
                tasks.push(GatherTask { member: member.clone(), assignment, report: Arc::default() });
            }
        }
        // The coordinator comes last, so that the others are under way before it starts on its own assignment.
        tasks.sort_by_key(|task| task.member.name == workers.coordinator.name);
        tasks[0].assignment.parts_pruned = scan.parts_pruned;

        let partitioning = Partitioning::UnknownPartitioning(tasks.len().min(max_partitions));
        let properties = Arc::new(PlanProperties::clone(fragment.properties()).with_partitioning(partitioning));
        let codec = attempt.distribution.codec(DividedScan::Encoding(scan.clone()));
        let encoded = physical_plan_to_bytes_with_extension_codec(fragment.clone(), &codec)?;
        depth::check_fragment(&fragment, &encoded)?;
        let pace = Arc::new(Mutex::new(Pace::new(tasks.len())));
        Ok(Arc::new(Self { fragment, encoded, tasks, pace, attempt: attempt.clone(), properties }))
    }

    /// What each node ran, with its metrics, if they were asked for. Otherwise, the fragment that they all would run.
    pub fn explain(&self) -> String {
        let reports = self.tasks.iter().filter_map(|task| Some((&task.member.name, task.report.get()?)));
        let reports =
            reports.map(|(name, report)| format!("On {name}:\n{}", WorkerReport::decode(report).verbose)).join("");
        if reports.is_empty() {
            format!("On each node:\n{}", DisplayableExecutionPlan::new(&*self.fragment).indent(false))
        } else {
            reports
        }
    }

    /// Like [`Self::explain`], as the inputs of this gather's own operator.
    pub fn add_workers_to(&self, operator: &mut ShownOperator) {
        if self.tasks.iter().all(|task| task.report.get().is_none()) {
            return operator.add_fragment(&*self.fragment);
        }
        for (task, report) in self.tasks.iter().filter_map(|task| Some((task, task.report.get()?))) {
            operator.add_worker(task.member.name.to_string(), WorkerReport::decode(report));
        }
    }
}

impl ExecutionPlan for GatherExec {
    silt_scan::without_inputs!("GatherExec");

    fn execute(&self, partition: usize, context: Arc<TaskContext>) -> Result<SendableRecordBatchStream> {
        let tasks = self.tasks.iter().skip(partition).step_by(self.properties.partitioning.partition_count());
        let gather = Gather {
            attempt: self.attempt.clone(),
            fragment: self.fragment.clone(),
            encoded: self.encoded.clone(),
            pace: self.pace.clone(),
            context,
        };
        let rows = tasks.map(|task| task.rows(gather.clone()));
        Ok(Box::pin(RecordBatchStreamAdapter::new(self.schema(), stream::select_all(rows).map_err(to_datafusion))))
    }
}

impl DisplayAs for GatherExec {
    fn fmt_as(&self, _: DisplayFormatType, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let describe = |task: &GatherTask| format!("{}: {}", task.member.name, task.assignment.rows_visited());
        write!(f, "GatherExec: rows=[{}]", self.tasks.iter().map(describe).format(", "))
    }
}

impl fmt::Debug for GatherExec {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.fmt_as(DisplayFormatType::Default, f)
    }
}
