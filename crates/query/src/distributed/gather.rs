//! The common shape of a spread query, run with one request to each node.
//!
//! Most queries filter, join to small tables and sum (or keep the best of) the rows of one big table. Those operators
//! do not care which rows they see together, so every node runs them on its [share](super::share), and all that is
//! above them runs here:
//!
//! ```text
//! Sort ◀─ Final aggregate ◀─ GatherExec ◀═╦═ Partial aggregate ◀─ Filter ◀─ Scan of query-1's runs
//!                                         ╚═ Partial aggregate ◀─ Filter ◀─ Scan of query-2's runs
//! ```
//!
//! Any other plan needs rows to move between workers, and is cut into [stages](super::stages).

use std::fmt;
use std::sync::Arc;

use bytes::Bytes;
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::common::{JoinType, Result};
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_expr::PhysicalExpr;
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
use futures::{TryStreamExt, stream};
use itertools::Itertools;
use silt_core::catalog::Member;
use silt_scan::fused::FusedExec;
use silt_scan::join_output::JoinOutputExec;
use silt_scan::leaf::{ScanExec, ScanSpec};
use silt_sql::error::to_datafusion;

use super::crew::Crew;
use super::merge::MergeExec;
use super::share::{Dispatch, Report, Share};
use super::stages::is_the_same_everywhere;

type Plan = Arc<dyn ExecutionPlan>;

/// The plan with a [`GatherExec`] in place of each scan that is spread, and of what can run beside it. `None` if the
/// rows of some scan have to be shuffled.
pub fn cut(plan: &Plan, crew: &Crew, dispatch: &Arc<Dispatch>) -> Result<Option<Plan>> {
    match divided_scan(plan, crew) {
        Some(scan) => GatherExec::of(coalesced(plan), scan, 1, crew, dispatch).map(Some),
        None => cut_below(plan, crew, dispatch),
    }
}

fn cut_below(plan: &Plan, crew: &Crew, dispatch: &Arc<Dispatch>) -> Result<Option<Plan>> {
    if let Some(scan) = plan.downcast_ref::<ScanExec>() {
        return Ok((!crew.spreads(scan.spec())).then(|| plan.clone()));
    }
    let mut children = Vec::new();
    for child in plan.children() {
        let gather =
            |fragment: Plan, scan, partitions: usize| GatherExec::of(fragment, scan, partitions, crew, dispatch);
        children.push(match divided_scan(child, crew) {
            Some(scan) if plan.is::<CoalescePartitionsExec>() => gather(plan.clone(), scan, 1)?,
            // Each node's rows come in order, so they stay apart until they are merged here.
            Some(scan) if plan.is::<SortPreservingMergeExec>() => gather(plan.clone(), scan, usize::MAX)?,
            Some(scan) if deals_out_groups(plan) && crew.mergers() == 1 => {
                gather(coalesced(child), scan, plan.output_partitioning().partition_count())?
            }
            _ if let Some(child) = cut_below(child, crew, dispatch)? => child,
            _ => return Ok(None),
        });
    }
    if children.iter().zip(plan.children()).all(|(new, old)| Arc::ptr_eq(new, old)) {
        return Ok(Some(plan.clone()));
    }
    let keep = ReplaceChildrenOptions::new(ChildrenPropertiesMode::Keep);
    Ok(Some(MergeExec::over(plan.clone().replace_children(children, keep)?)))
}

fn coalesced(plan: &Plan) -> Plan {
    Arc::new(CoalescePartitionsExec::new(plan.clone()))
}

/// Whether it hashes the output of a partial aggregate to the partitions of the final one.
fn deals_out_groups(plan: &Plan) -> bool {
    let Some(exchange) = plan.downcast_ref::<RepartitionExec>() else { return false };
    let input = exchange.input();
    let input = if input.is::<FusedExec>() { input.children()[0] } else { input };
    input.is::<AggregateExec>() && plan.output_ordering().is_none()
}

/// The scan at the foot of `plan`, if it is spread, and if it makes no difference to the operators between them how its
/// rows are dealt to partitions.
fn divided_scan<'a>(plan: &'a Plan, crew: &Crew) -> Option<&'a Arc<ScanSpec>> {
    if let Some(scan) = plan.downcast_ref::<ScanExec>() {
        return crew.spreads(scan.spec()).then_some(scan.spec());
    }
    let is_indifferent = if let Some(join) = plan.downcast_ref::<HashJoinExec>() {
        use JoinType::*;
        // The other kinds ask whether a row of the left has matched anywhere.
        matches!(join.join_type(), Inner | Right | RightSemi | RightAnti | RightMark)
            && *join.partition_mode() == PartitionMode::CollectLeft
            && is_the_same_everywhere(join.left())
    } else if let Some(aggregate) = plan.downcast_ref::<AggregateExec>() {
        *aggregate.mode() == AggregateMode::Partial
    } else if let Some(sort) = plan.downcast_ref::<SortExec>() {
        sort.preserve_partitioning()
    } else {
        plan.is::<FusedExec>()
            || plan.is::<FilterExec>()
            || plan.is::<ProjectionExec>()
            || plan.is::<LocalLimitExec>()
            || plan.is::<JoinOutputExec>()
    };
    is_indifferent.then(|| divided_scan(plan.children().last()?, crew))?
}

/// Runs a fragment of the plan on several nodes, each over its own share of one scan.
pub struct GatherExec {
    fragment: Plan,
    encoded: Bytes,
    shares: Vec<(Arc<Member>, Share, Report)>,
    dispatch: Arc<Dispatch>,
    properties: Arc<PlanProperties>,
}

impl GatherExec {
    /// `fragment` has one partition.
    fn of(
        fragment: Plan,
        scan: &Arc<ScanSpec>,
        most_partitions: usize,
        crew: &Crew,
        dispatch: &Arc<Dispatch>,
    ) -> Result<Plan> {
        let mut shares = crew.fleet.members().iter().zip(crew.shares(&scan.slices, crew.size())).collect_vec();
        // Someone has to run it even on no rows, of which an aggregate may make one.
        let first = shares.iter().position(|(_, slices)| !slices.is_empty()).unwrap_or(0);
        let mut index = 0..;
        shares.retain(|(_, slices)| index.next() == Some(first) || !slices.is_empty());
        // The others are under way before this node starts on its own.
        shares.sort_by_key(|(member, _)| member.name == crew.coordinator.name);
        let mut parts_pruned = scan.parts_pruned;
        let shares = shares.into_iter().map(|(member, slices)| {
            let partitions = crew.partitions_for(&slices).min(scan.partitions);
            let share = Share { slices, partitions, parts_pruned: std::mem::take(&mut parts_pruned) };
            (member.clone(), share, Report::default())
        });
        let shares = shares.collect_vec();
        let partitioning = Partitioning::UnknownPartitioning(shares.len().min(most_partitions));
        let properties = Arc::new(PlanProperties::clone(fragment.properties()).with_partitioning(partitioning));
        let encoded = dispatch.encode(&fragment, scan)?;
        Ok(Arc::new(Self { fragment, encoded, shares, dispatch: dispatch.clone(), properties }))
    }

    /// What each node ran, with its metrics, if they were asked for. Otherwise what they all would run.
    pub fn explain(&self) -> String {
        let reports = self.shares.iter().filter_map(|(member, _, report)| Some((&member.name, report.get()?)));
        match reports.map(|(name, report)| format!("On {name}:\n{report}")).join("") {
            none if none.is_empty() => {
                format!("On each node:\n{}", DisplayableExecutionPlan::new(&*self.fragment).indent(false))
            }
            reports => reports,
        }
    }
}

impl ExecutionPlan for GatherExec {
    fn name(&self) -> &str {
        "GatherExec"
    }

    fn properties(&self) -> &Arc<PlanProperties> {
        &self.properties
    }

    fn children(&self) -> Vec<&Plan> {
        Vec::new()
    }

    fn with_new_children(self: Arc<Self>, _: Vec<Plan>) -> Result<Plan> {
        Ok(self)
    }

    fn apply_expressions(
        &self,
        _: &mut dyn FnMut(&Arc<dyn PhysicalExpr>) -> Result<TreeNodeRecursion>,
    ) -> Result<TreeNodeRecursion> {
        Ok(TreeNodeRecursion::Continue)
    }

    fn execute(&self, partition: usize, context: Arc<TaskContext>) -> Result<SendableRecordBatchStream> {
        let shares = self.shares.iter().skip(partition).step_by(self.properties.partitioning.partition_count());
        let rows = shares.map(|(member, share, report)| {
            self.dispatch.run(member, self.encoded.clone(), share.clone(), report.clone(), &context)
        });
        Ok(Box::pin(RecordBatchStreamAdapter::new(self.schema(), stream::select_all(rows).map_err(to_datafusion))))
    }
}

impl DisplayAs for GatherExec {
    fn fmt_as(&self, _: DisplayFormatType, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let share = |(member, share, _): &(Arc<Member>, Share, _)| format!("{}: {}", member.name, share.rows_visited());
        write!(f, "GatherExec: rows=[{}]", self.shares.iter().map(share).format(", "))
    }
}

impl fmt::Debug for GatherExec {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.fmt_as(DisplayFormatType::Default, f)
    }
}
