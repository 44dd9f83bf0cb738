//! DataFusion's physical optimiser, less one rule and with some repairs.
//!
//! The queries in `random_finds.slt` show when each repair can go. The exception is the count of the columns that
//! `unnest` repeats, which is a matter of memory and not of answers: `joins.slt` only shows that it runs.

use std::sync::Arc;

use datafusion::arrow::datatypes::DataType;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{JoinType, Result};
use datafusion::config::ConfigOptions;
use datafusion::functions::math::random;
use datafusion::physical_expr::expressions::Column;
use datafusion::physical_expr::utils::collect_columns;
use datafusion::physical_expr::{
    AcrossPartitions, Distribution, OrderingRequirements, PhysicalExpr, ScalarFunctionExpr,
};
use datafusion::physical_optimizer::PhysicalOptimizerRule;
use datafusion::physical_optimizer::optimizer::PhysicalOptimizer;
use datafusion::physical_plan::aggregates::AggregateExec;
use datafusion::physical_plan::joins::{HashJoinExec, NestedLoopJoinExec};
use datafusion::physical_plan::limit::LocalLimitExec;
use datafusion::physical_plan::placeholder_row::PlaceholderRowExec;
use datafusion::physical_plan::projection::ProjectionExec;
use datafusion::physical_plan::repartition::RepartitionExec;
use datafusion::physical_plan::sorts::sort::SortExec;
use datafusion::physical_plan::sorts::sort_preserving_merge::SortPreservingMergeExec;
use datafusion::physical_plan::union::UnionExec;
use datafusion::physical_plan::unnest::UnnestExec;
use datafusion::physical_plan::windows::{BoundedWindowAggExec, WindowAggExec};
use datafusion::physical_plan::{ChildSatisfactionOptions, ExecutionPlanProperties};
use silt_sql::functions::casts::NAMED_CAST;
use silt_sql::functions::limits::ROOM_TO_REPEAT;

use crate::Plan;
use crate::joins::ChooseSides;

pub(crate) fn rules() -> Vec<Arc<dyn PhysicalOptimizerRule + Send + Sync>> {
    let mut rules = PhysicalOptimizer::new().rules;
    // It finds columns by name, and so reads `a.x OR b.x` as `a.x OR a.x`. The logical rule has done its work already.
    rules.retain(|rule| !rule.name().starts_with("FilterPushdown"));
    let statistics =
        rules.iter_mut().find(|rule| rule.name() == "aggregate_statistics").expect("it is DataFusion's own");
    *statistics = Arc::new(UnlessTotalsAreFiltered(Arc::clone(statistics)));
    let selection = rules.iter().position(|rule| rule.name() == "join_selection").expect("it is DataFusion's own");
    rules.insert(selection + 1, Arc::new(ChooseSides));
    let check = rules.iter().position(|rule| rule.name() == "SanityCheckPlan").expect("it is DataFusion's own");
    rules.insert(check, Arc::new(RepairRule("RestoreRequirements", restore_requirements)));
    rules.insert(0, Arc::new(RepairRule("HideOuterConstants", hide_outer_constants)));
    rules.insert(0, Arc::new(RepairRule("HideRunningExtremes", hide_running_extremes)));
    rules.insert(0, Arc::new(RepairRule("HideComputedOrders", hide_computed_orders)));
    rules.insert(0, Arc::new(RepairRule("HideEqualColumns", hide_equal_columns)));
    rules.push(Arc::new(RepairRule("SeparateThresholds", separate_thresholds)));
    rules.push(Arc::new(RepairRule("CountRepeatedColumns", count_repeated_columns)));
    rules
}

#[derive(Debug)]
struct RepairRule(&'static str, fn(Plan) -> Result<Transformed<Plan>>);

impl PhysicalOptimizerRule for RepairRule {
    fn name(&self) -> &str {
        self.0
    }

    fn schema_check(&self) -> bool {
        true
    }

    fn optimize(&self, plan: Plan, _: &ConfigOptions) -> Result<Plan> {
        Ok(plan.transform_up(self.1)?.data)
    }
}

/// DataFusion answers a total such as `count(*)` from statistics. If a total has a `FILTER`, it looks on below for one that
/// has none, and puts that one's answer in its place. So the rule is kept away from such a plan.
#[derive(Debug)]
struct UnlessTotalsAreFiltered(Arc<dyn PhysicalOptimizerRule + Send + Sync>);

impl PhysicalOptimizerRule for UnlessTotalsAreFiltered {
    fn name(&self) -> &str {
        self.0.name()
    }

    fn schema_check(&self) -> bool {
        self.0.schema_check()
    }

    fn optimize(&self, plan: Plan, options: &ConfigOptions) -> Result<Plan> {
        let is_filtered =
            |totals: &AggregateExec| totals.group_expr().is_empty() && totals.filter_expr().iter().any(Option::is_some);
        if plan.exists(|node| Ok(node.downcast_ref().is_some_and(is_filtered)))? {
            return Ok(plan);
        }
        self.0.optimize(plan, options)
    }
}

/// DataFusion believes that a constant column stays so through an outer join, and then does not sort by it. If the
/// other side is one row of constants, it leaves the sort out too, and then refuses its own plan.
fn hide_outer_constants(plan: Plan) -> Result<Transformed<Plan>> {
    let kind = plan.downcast_ref::<HashJoinExec>().map(HashJoinExec::join_type);
    let mut gets_nulls = match kind.or(plan.downcast_ref::<NestedLoopJoinExec>().map(NestedLoopJoinExec::join_type)) {
        Some(JoinType::Left) => [false, true],
        Some(JoinType::Right) => [true, false],
        Some(JoinType::Full) => [true, true],
        _ => return Ok(Transformed::no(plan)),
    }
    .into_iter();
    plan.map_children(|side| {
        let constants = side.equivalence_properties().constants();
        let is_constant_row = side.exists(|node| Ok(node.is::<PlaceholderRowExec>()))?;
        if (gets_nulls.next() != Some(true) && !is_constant_row) || constants.is_empty() {
            return Ok(Transformed::no(side));
        }
        let columns = constants.iter().flat_map(|constant| collect_columns(&constant.expr));
        hide(side, &columns.map(|column| column.index()).collect::<Vec<_>>()).map(Transformed::yes)
    })
}

/// It believes that a running `min` or `max` is sorted, though its nulls may be at the wrong end.
fn hide_running_extremes(plan: Plan) -> Result<Transformed<Plan>> {
    let calls = plan.downcast_ref::<WindowAggExec>().map(WindowAggExec::window_expr);
    let calls = calls.or(plan.downcast_ref::<BoundedWindowAggExec>().map(BoundedWindowAggExec::window_expr));
    let calls = calls.unwrap_or_default();
    if !calls.iter().any(|call| call.name().starts_with("min(") || call.name().starts_with("max(")) {
        return Ok(Transformed::no(plan));
    }
    let width = plan.schema().fields().len();
    let columns = Vec::from_iter(width - calls.len()..width);
    hide(plan, &columns).map(Transformed::yes)
}

/// An aggregate has its sorted partitions merged by the keys that are plain columns. DataFusion then believes that they
/// are still in the order of the keys that are not.
fn hide_computed_orders(plan: Plan) -> Result<Transformed<Plan>> {
    if !plan.is::<AggregateExec>() {
        return Ok(Transformed::no(plan));
    }
    plan.map_children(|rows| {
        let keys = rows.equivalence_properties().oeq_class().iter().flatten().filter(|key| !key.expr.is::<Column>());
        let columns = Vec::from_iter(keys.flat_map(|key| collect_columns(&key.expr)).map(|column| column.index()));
        if columns.is_empty() || rows.output_partitioning().partition_count() == 1 {
            return Ok(Transformed::no(rows));
        }
        hide(rows, &columns).map(Transformed::yes)
    })
}

/// If two columns of a union's side are equal, DataFusion leaves the second out of that side's order. The union does not
/// know that they are equal, so its sorted sides then seem not to be sorted by both, and the plan is refused.
fn hide_equal_columns(plan: Plan) -> Result<Transformed<Plan>> {
    if !plan.is::<UnionExec>() {
        return Ok(Transformed::no(plan));
    }
    plan.map_children(|side| {
        let classes = side.equivalence_properties().eq_group().iter();
        let copies = classes.flat_map(|class| class.iter().filter_map(|it| it.downcast_ref::<Column>()).skip(1));
        let copies = Vec::from_iter(copies.map(Column::index));
        if copies.is_empty() { Ok(Transformed::no(side)) } else { hide(side, &copies).map(Transformed::yes) }
    })
}

/// DataFusion leaves out a sort by constants, and an exchange by a column that equals the one that divides the rows. A later
/// rule may forget why. It then refuses its own plan, because an input seems not to be sorted or divided as it must be.
fn restore_requirements(plan: Plan) -> Result<Transformed<Plan>> {
    let is_window = plan.is::<WindowAggExec>() || plan.is::<BoundedWindowAggExec>();
    if !(is_window || plan.is::<SortPreservingMergeExec>() || plan.is::<AggregateExec>()) {
        return Ok(Transformed::no(plan));
    }
    let mut rows = Arc::clone(plan.children()[0]);
    let wanted = plan.input_distribution_requirements();
    if let Some(by_keys @ Distribution::KeyPartitioned(_)) = wanted.child_distribution(0)
        && !wanted
            .child_satisfaction(0, &*rows, ChildSatisfactionOptions::new().with_allow_subset(true))?
            .is_satisfied()
    {
        let partitioning = by_keys.clone().create_partitioning(rows.output_partitioning().partition_count());
        rows = Arc::new(RepartitionExec::try_new(rows, partitioning)?);
    }
    if let Some(order) = plan.required_input_ordering().swap_remove(0).map(OrderingRequirements::into_single)
        && !rows.equivalence_properties().ordering_satisfy_requirement(order.clone())?
    {
        rows = Arc::new(SortExec::new(order.into(), rows).with_preserve_partitioning(true));
    }
    plan.map_children(|old| Ok(Transformed::new_transformed(Arc::clone(&rows), !Arc::ptr_eq(&old, &rows))))
}

/// The same rows, with nothing known about these columns.
fn hide(plan: Plan, hidden: &[usize]) -> Result<Plan> {
    let schema = plan.schema();
    let call = |function, arguments| -> Result<Arc<dyn PhysicalExpr>> {
        Ok(Arc::new(ScalarFunctionExpr::try_new(function, arguments, &schema, Arc::default())?))
    };
    let columns = schema.fields().iter().enumerate().map(|(index, field)| {
        let mut value: Arc<dyn PhysicalExpr> = Arc::new(Column::new(field.name(), index));
        if hidden.contains(&index) {
            value = call(Arc::clone(&NAMED_CAST), vec![value, call(random(), Vec::new())?])?;
        }
        Ok((value, field.name().clone()))
    });
    Ok(Arc::new(ProjectionExec::try_new(columns.collect::<Result<Vec<_>>>()?, plan)?))
}

/// The partitions of a sort with a limit tell each other how good a row must be. But a key that is constant within
/// each partition, as on each side of a union, is left out of the sort, and then their rows cannot be compared.
fn separate_thresholds(plan: Plan) -> Result<Transformed<Plan>> {
    let Some((sort, fetch)) = plan.downcast_ref::<SortExec>().zip(plan.fetch()) else {
        return Ok(Transformed::no(plan));
    };
    let constants = sort.input().equivalence_properties().constants();
    if plan.output_partitioning().partition_count() == 1
        || constants.iter().all(|constant| constant.across_partitions != AcrossPartitions::Heterogeneous)
    {
        return Ok(Transformed::no(plan));
    }
    let whole = SortExec::new(sort.expr().clone(), Arc::clone(sort.input())).with_preserve_partitioning(true);
    Ok(Transformed::yes(Arc::new(LocalLimitExec::new(Arc::new(whole), fetch))))
}

/// `unnest` copies a row's other columns for each element of its array, and does not count the copies. That matters for
/// the types whose values can be large and are not shared, as string views are.
fn count_repeated_columns(plan: Plan) -> Result<Transformed<Plan>> {
    let Some(unnest) = plan.downcast_ref::<UnnestExec>() else { return Ok(Transformed::no(plan)) };
    let schema = unnest.input().schema();
    let column = |index: usize| Arc::new(Column::new(schema.field(index).name(), index)) as Arc<dyn PhysicalExpr>;
    let is_unnested = |index| unnest.list_column_indices().iter().any(|list| list.index_in_input_schema == index);
    let is_large = |index: usize| {
        let ty = schema.field(index).data_type();
        ty.is_nested() || matches!(ty, DataType::Utf8 | DataType::LargeUtf8 | DataType::Binary)
    };
    let repeated = Vec::from_iter((0..schema.fields().len()).filter(|&index| !is_unnested(index) && is_large(index)));
    if repeated.is_empty() {
        return Ok(Transformed::no(plan));
    }
    let mut columns = Vec::new();
    for (index, field) in schema.fields().iter().enumerate() {
        let mut value = column(index);
        if is_unnested(index) && matches!(field.data_type(), DataType::List(_)) {
            let arguments = [index].iter().chain(&repeated).map(|&index| column(index)).collect();
            let guard = ScalarFunctionExpr::try_new(Arc::clone(&ROOM_TO_REPEAT), arguments, &schema, Arc::default())?;
            value = Arc::new(guard);
        }
        columns.push((value, field.name().clone()));
    }
    plan.map_children(|input| Ok(Transformed::yes(Arc::new(ProjectionExec::try_new(columns.clone(), input)?) as Plan)))
}
