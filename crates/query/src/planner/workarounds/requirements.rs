//! Adds the exchanges and sorts that a plan's operators require, in place of DataFusion's `EnsureRequirements`.
//!
//! That rule moves sorts and limits about, and leaves out each sort whose order it believes the rows to have. This one keeps
//! to three invariants:
//!
//! - Nothing moves. A limit stays where the query put it, and a sort goes just below the operator that needs it.
//! - A sort is left out only if [`made_order`] finds another that has made the same order. No window reads backwards.
//! - No sort, window or aggregate sees an order or a constant key that DataFusion has inferred. A [`KnownOrderExec`] hides them.
//!
//! ```text
//! SELECT rank() OVER (PARTITION BY a ORDER BY b) FROM t ORDER BY a LIMIT 5
//!
//! Merge by a, 5 rows ◀─ 5 rows of each ◀─ Known order: a ◀─ Window ◀─ Known order: a, b ◀─ Sort ◀─ Hash by a ◀─ Scan
//! ```
//!
//! `limits.slt` and `orderings.slt` have the queries that DataFusion's rule gets wrong.

use std::sync::Arc;

use datafusion::arrow::compute::SortOptions;
use datafusion::common::tree_node::{Transformed, TransformedResult};
use datafusion::common::{Result, internal_err};
use datafusion::config::ConfigOptions;
use datafusion::physical_expr::expressions::Column;
use datafusion::physical_expr::{
    Distribution, EquivalenceProperties, LexOrdering, LexRequirement, PhysicalExpr, PhysicalSortExpr,
};
use datafusion::physical_expr_common::physical_expr::is_volatile;
use datafusion::physical_plan::aggregates::{AggregateExec, AggregateMode};
use datafusion::physical_plan::coalesce_partitions::CoalescePartitionsExec;
use datafusion::physical_plan::execution_plan::replace_children_if_necessary;
use datafusion::physical_plan::filter::FilterExec;
use datafusion::physical_plan::joins::HashJoinExec;
use datafusion::physical_plan::limit::{GlobalLimitExec, LocalLimitExec};
use datafusion::physical_plan::memory::LazyMemoryExec;
use datafusion::physical_plan::projection::ProjectionExec;
use datafusion::physical_plan::repartition::RepartitionExec;
use datafusion::physical_plan::sorts::sort::SortExec;
use datafusion::physical_plan::sorts::sort_preserving_merge::SortPreservingMergeExec;
use datafusion::physical_plan::statistics::{StatisticsArgs, StatisticsContext};
use datafusion::physical_plan::unnest::UnnestExec;
use datafusion::physical_plan::windows::{BoundedWindowAggExec, WindowAggExec};
use datafusion::physical_plan::{ChildSatisfactionOptions, ExecutionPlanProperties, Partitioning};
use itertools::{Itertools, izip};
use silt_scan::known_order::KnownOrderExec;
use silt_sql::plan_walk::Walk;

use crate::Plan;

pub(super) fn meet(plan: Plan, options: &ConfigOptions) -> Result<Plan> {
    meet_below(plan, true, options)
}

/// Fails if an operator's input is not divided as it requires, or if it requires an order and is not given a known one.
pub(super) fn check(plan: &Plan) -> Result<()> {
    let divisions = plan.input_distribution_requirements();
    for (index, rows, order) in izip!(0.., plan.children(), plan.required_input_ordering()) {
        let is_known = rows.downcast_ref().and_then(KnownOrderExec::order).is_some();
        // A merge is only ever made together with the sort below it.
        let is_sorted = order.is_none() || is_known || plan.is::<SortPreservingMergeExec>();
        if !is_sorted || !divisions.child_satisfaction(index, &**rows, ChildSatisfactionOptions::new())?.is_satisfied()
        {
            return internal_err!("the input of {} is not sorted or divided as it must be", plan.name());
        }
        check(rows)?;
    }
    Ok(())
}

/// `is_order_seen` tells whether the result can depend on the order in which `plan` returns its rows. Queries rely on the
/// order of a sorted subquery, a series or a recursion, though SQL does not promise it, so such rows stay in their one partition.
fn meet_below(plan: Plan, is_order_seen: bool, options: &ConfigOptions) -> Result<Plan> {
    if let Some(sort) = plan.downcast_ref::<SortExec>() {
        let rows = meet_below(Arc::clone(sort.input()), false, options)?;
        if sort.fetch().is_none() && !is_order_seen {
            return Ok(rows);
        }
        let rows = sort_partitions(rows, sort.expr().clone(), sort.fetch())?;
        return Ok(merge(rows, sort.expr().clone(), sort.fetch()));
    }
    let are_orders_seen = plan
        .maintains_input_order()
        .into_iter()
        .map(|is_kept| sees_order(&plan) || (is_order_seen && (is_kept || plan.is::<UnnestExec>())));
    let are_orders_seen = are_orders_seen.collect_vec();
    let inputs = plan.children().into_iter().zip(&are_orders_seen);
    let inputs = inputs.map(|(input, &is_seen)| meet_below(Arc::clone(input), is_seen, options)).try_collect()?;
    let inputs = distribute(&plan, inputs, &are_orders_seen, options)?.into_iter().map(|rows| {
        if plan.is::<AggregateExec>() && acts_on_inferences(&plan, &rows) {
            KnownOrderExec::over(rows, None)
        } else {
            rows
        }
    });
    // What an aggregate requires depends on what it knows of its input, so it is asked only now.
    let inputs = inputs.collect();
    let plan = with_inputs(plan, inputs)?;

    let mut inputs = Vec::new();
    for (rows, required) in plan.children().into_iter().cloned().zip(plan.required_input_ordering()) {
        inputs.push(match (required, plan.downcast_ref::<GlobalLimitExec>()) {
            (Some(required), _) => in_order(rows, required.into_single())?,
            (_, Some(limit)) if let Some(fetch) = plan.fetch() => stop_early(rows, fetch.saturating_add(limit.skip()))?,
            _ => rows,
        });
    }
    with_inputs(plan, inputs)
}

/// Building one window of many calls can take most of a second, so a cancelled query stops between operators.
fn with_inputs(plan: Plan, inputs: Vec<Plan>) -> Result<Plan> {
    silt_host::memory::stop_point();
    replace_children_if_necessary(plan, inputs)
}

fn is_window(plan: &Plan) -> bool {
    plan.is::<WindowAggExec>() || plan.is::<BoundedWindowAggExec>()
}

fn is_limit(plan: &Plan) -> bool {
    plan.is::<GlobalLimitExec>() || plan.is::<LocalLimitExec>()
}

fn partitions(plan: &Plan) -> usize {
    plan.output_partitioning().partition_count()
}

/// Whether an operator's values depend on the order of its input, even if it requires none.
fn sees_order(plan: &Plan) -> bool {
    let collects = |aggregate: &AggregateExec| {
        let mut calls = aggregate.aggr_expr().iter();
        calls.any(|call| match call.fun().name() {
            "array_agg" | "string_agg" => call.order_bys().is_empty(),
            // `DISTINCT ON` keeps the first of the rows that its own order does not tell apart.
            name => name == "first_value",
        })
    };
    is_limit(plan) || is_window(plan) || plan.downcast_ref().is_some_and(collects)
}

/// Whether an operator might skip some work because of what DataFusion has inferred of the order of these rows.
fn acts_on_inferences(plan: &Plan, rows: &Plan) -> bool {
    let Some(aggregate) = plan.downcast_ref::<AggregateExec>() else { return is_window(plan) };
    let has_order = aggregate.aggr_expr().iter().any(|call| !call.order_bys().is_empty());
    (has_order && *aggregate.mode() == AggregateMode::Partial)
        || seems_sorted(rows, aggregate.group_expr().expr().iter().map(|(key, _)| key))
}

/// Whether DataFusion might take the rows to be sorted by any of these keys. To it, a constant is sorted.
fn seems_sorted<'a>(rows: &Plan, mut keys: impl Iterator<Item = &'a Arc<dyn PhysicalExpr>>) -> bool {
    let inferred = rows.equivalence_properties();
    !inferred.oeq_class().is_empty() || keys.any(|key| inferred.is_expr_constant(key).is_some())
}

/// Divides an operator's inputs among partitions as it requires. None of these exchanges keeps an order.
fn distribute(plan: &Plan, inputs: Vec<Plan>, are_orders_seen: &[bool], options: &ConfigOptions) -> Result<Vec<Plan>> {
    let target = options.execution.target_partitions;
    let may_gain = plan.benefits_from_input_partitioning();
    let is_worth_dividing = |index: usize| {
        let statistics = || StatisticsContext::new().compute(&*inputs[index], &StatisticsArgs::new());
        let is_small = || Some(*statistics().ok()?.num_rows.get_value()? <= options.execution.batch_size.get());
        may_gain[index] && partitions(&inputs[index]) < target && is_small() != Some(true)
    };
    // Both sides of a join must be divided alike, or neither.
    let is_divided = || (0..inputs.len()).any(|index| partitions(&inputs[index]) > 1 || is_worth_dividing(index));

    let mut divided = Vec::new();
    for (index, rows, required) in izip!(0.., &inputs, plan.input_distribution_requirements().into_per_child()) {
        let exchange = |to| RepartitionExec::try_new(Arc::clone(rows), to).map(|exchange| Arc::new(exchange) as Plan);
        divided.push(match required {
            Distribution::SinglePartition if partitions(rows) > 1 => {
                Arc::new(CoalescePartitionsExec::new(Arc::clone(rows)))
            }
            Distribution::SinglePartition => Arc::clone(rows),
            Distribution::UnspecifiedDistribution => {
                // The order of a window's rows may yet save a sort.
                let is_ordered = are_orders_seen[index] || is_window(rows);
                let may_mix = options.optimizer.enable_round_robin_repartition && !is_ordered;
                match may_mix && is_worth_dividing(index) {
                    true => exchange(Partitioning::RoundRobinBatch(target))?,
                    false => Arc::clone(rows),
                }
            }
            by_keys => {
                // The operator will not be told which of its columns are equal if it is told nothing of their order.
                let nothing = EquivalenceProperties::new(rows.schema());
                let known = if acts_on_inferences(plan, rows) { &nothing } else { rows.equivalence_properties() };
                let is_met = partitions(rows) == target
                    && rows.output_partitioning().satisfaction(&by_keys, known, false).is_satisfied();
                if is_met || !is_divided() { Arc::clone(rows) } else { exchange(by_keys.create_partitioning(target))? }
            }
        });
    }
    Ok(divided)
}

/// The rows of each partition in the order that a window or an aggregate requires, and known to be in no other.
fn in_order(rows: Plan, required: LexRequirement) -> Result<Plan> {
    let made = made_order(&rows);
    // A key of `PARTITION BY` may go in either direction.
    let keys = required.into_iter().enumerate().map(|(index, key)| match made.get(index) {
        Some(made) if key.options.is_none() && made.expr.eq(&key.expr) => made.clone(),
        _ => key.into(),
    });
    let order = LexOrdering::new(keys).expect("a requirement has a key");
    let sorted = match rows.downcast_ref::<CoalescePartitionsExec>() {
        Some(whole) => merge(sort_partitions(Arc::clone(whole.input()), order.clone(), None)?, order.clone(), None),
        None => sort_partitions(rows, order.clone(), None)?,
    };
    Ok(if sorted.is::<KnownOrderExec>() { sorted } else { KnownOrderExec::over(sorted, Some(order)) })
}

/// The first `fetch` rows of each partition, in this order.
fn sort_partitions(rows: Plan, order: LexOrdering, fetch: Option<usize>) -> Result<Plan> {
    let is_divided = partitions(&rows) > 1;
    if made_order(&rows).starts_with(&order) {
        let rows = KnownOrderExec::over(rows, Some(order));
        return Ok(match fetch {
            Some(fetch) if is_divided => Arc::new(LocalLimitExec::new(stop_early(rows, fetch)?, fetch)),
            Some(fetch) => Arc::new(GlobalLimitExec::new(stop_early(rows, fetch)?, 0, Some(fetch))),
            None => rows,
        });
    }
    let is_misjudged = seems_sorted(&rows, order.iter().map(|key| &key.expr));
    let rows = if is_misjudged { KnownOrderExec::over(rows, None) } else { rows };
    Ok(Arc::new(SortExec::new(order, rows).with_preserve_partitioning(is_divided).with_fetch(fetch)))
}

fn merge(sorted: Plan, order: LexOrdering, fetch: Option<usize>) -> Plan {
    if partitions(&sorted) > 1 {
        Arc::new(SortPreservingMergeExec::new(order, sorted).with_fetch(fetch))
    } else {
        sorted
    }
}

/// The order of each partition, as far as a sort or a series has made it and the operators above have left it alone.
fn made_order(plan: &Plan) -> Vec<PhysicalSortExpr> {
    let repeatable = |order: &LexOrdering| order.iter().take_while(|key| !is_volatile(&key.expr)).cloned().collect();
    let inputs = plan.children();
    if let Some(sort) = plan.downcast_ref::<SortExec>() {
        repeatable(sort.expr())
    } else if let Some(merge) = plan.downcast_ref::<SortPreservingMergeExec>() {
        repeatable(merge.expr())
    } else if let Some(projection) = plan.downcast_ref::<ProjectionExec>() {
        projected_order(plan, projection.expr().iter().map(|column| Arc::clone(&column.expr)).collect())
    } else if let Some(kept) = plan.downcast_ref::<FilterExec>().and_then(|filter| filter.projection().as_ref()) {
        projected_order(plan, kept.iter().map(|&index| column_of(inputs[0], index)).collect())
    } else if plan.is::<FilterExec>() || plan.is::<KnownOrderExec>() || is_limit(plan) || is_window(plan) {
        made_order(inputs[0])
    } else if plan.is::<LazyMemoryExec>()
        && let Some(series) = plan.equivalence_properties().output_ordering()
    {
        // It has no nulls, so they may as well be where `ORDER BY` has them by default.
        let options = SortOptions::new(series.first().options.descending, series.first().options.descending);
        vec![PhysicalSortExpr::new(Arc::clone(&series.first().expr), options)]
    } else {
        Vec::new()
    }
}

/// The order of an operator's input, up to the first key that is not among the values that the operator returns.
fn projected_order(plan: &Plan, values: Vec<Arc<dyn PhysicalExpr>>) -> Vec<PhysicalSortExpr> {
    let projected = |key: PhysicalSortExpr| {
        let index = values.iter().position(|value| value.eq(&key.expr))?;
        Some(PhysicalSortExpr::new(column_of(plan, index), key.options))
    };
    made_order(plan.children()[0]).into_iter().map_while(projected).collect()
}

fn column_of(plan: &Plan, index: usize) -> Arc<dyn PhysicalExpr> {
    Arc::new(Column::new(plan.schema().field(index).name(), index))
}

/// A filter or a join returns nothing until it has a whole batch, unless it is told that the limit above it wants fewer rows.
fn stop_early(plan: Plan, rows: usize) -> Result<Plan> {
    if (plan.is::<FilterExec>() || plan.is::<HashJoinExec>()) && plan.fetch().is_none() {
        return Ok(plan.with_fetch(Some(rows)).unwrap_or(plan));
    }
    if !passes_rows_on(&plan) {
        return Ok(plan);
    }
    plan.map_children(|input| stop_early(input, rows).map(Transformed::yes)).data()
}

/// Whether, to return some number of rows, an operator needs no more than the first so many of each partition of its input.
pub(super) fn passes_rows_on(plan: &Plan) -> bool {
    plan.is::<ProjectionExec>()
        || plan.is::<CoalescePartitionsExec>()
        || plan.is::<SortPreservingMergeExec>()
        || plan.is::<LocalLimitExec>()
        || plan.is::<KnownOrderExec>()
}
