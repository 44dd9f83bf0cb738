//! Orders that DataFusion would forget, or take from how a value is stored.
//!
//! `array_agg(a) FROM (SELECT a … ORDER BY b)` becomes `array_agg(a ORDER BY b)`, and likewise `row_number() OVER ()`.
//! Intervals are ordered by their whole length, not field by field, and -0 is the same as 0. Arrays have keys of their own,
//! and so has a plain `NUMERIC`, whose bytes include its scale.
//!
//! The tests of sorts in subqueries, of intervals and of the two zeros in `random_finds.slt` show when this can go.

use std::sync::Arc;

use datafusion::arrow::datatypes::DataType;
use datafusion::common::tree_node::Transformed;
use datafusion::common::{Column, DFSchema, Result, ScalarValue, not_impl_err};
use datafusion::functions_aggregate::first_last::first_value_udaf;
use datafusion::logical_expr::expr::ScalarFunction;
use datafusion::logical_expr::{
    Case, Expr, ExprSchemable, LogicalPlan, LogicalPlanBuilder, SortExpr, SubqueryAlias, WindowFrameUnits, lit, when,
};
use datafusion::optimizer::{ApplyOrder, OptimizerConfig, OptimizerRule};
use itertools::Itertools;
use silt_sql::functions::array_order::{
    ARRAY_KEY, GREATEST_ARRAY, LEAST_ARRAY, NULLIF_ARRAY, WITH_ONE_ZERO, has_floats, is_row_with_key,
};
use silt_sql::functions::extremes::{FLOAT_MAX, FLOAT_MIN};
use silt_sql::functions::intervals::{INTERVAL_KEY, has_interval};
use silt_sql::functions::numeric::NUMERIC_KEY;
use silt_sql::plan_walk::Walk;
use silt_sql::types::NUMERIC;
use silt_syntax::tree::syntax::MAX_COPIED_BYTES;

use crate::planner::rewrite::each_expr;

/// An order makes no difference to these aggregates. DataFusion would hand them its keys as further arguments (DataFusion #25055), or
/// miscount the columns of a partial result. `ordered_aggregates.py` gives an order to every aggregate that should ignore one.
const ORDER_BLIND: [&str; 7] = ["min", "max", "count", "bit_and", "bit_or", "bit_xor", "median"];

/// The order of a call, if it has none and its result depends on the order of its input.
pub(crate) fn missing_order(expr: &mut Expr) -> Option<&mut Vec<SortExpr>> {
    const BY_POSITION: [&str; 7] = ["row_number", "ntile", "lag", "lead", "first_value", "last_value", "nth_value"];
    let collects = |name| ["array_agg", "string_agg"].contains(&name);
    let (minds, order) = match expr {
        Expr::AggregateFunction(call) => {
            (collects(call.func.name()) && !call.params.distinct, &mut call.params.order_by)
        }
        Expr::WindowFunction(call) => {
            let (name, frame) = (call.fun.name(), &call.params.window_frame);
            let is_whole = frame.start_bound.is_unbounded() && frame.end_bound.is_unbounded();
            let minds =
                frame.units == WindowFrameUnits::Rows && (collects(name) || BY_POSITION.contains(&name) || !is_whole);
            (minds, &mut call.params.order_by)
        }
        _ => return None,
    };
    (minds && order.is_empty()).then_some(order)
}

/// Gives such calls the order of the subquery that they read.
pub(crate) fn inherit(node: LogicalPlan) -> Result<LogicalPlan> {
    if matches!(node, LogicalPlan::Aggregate(_) | LogicalPlan::Window(_))
        && node.expressions().iter_mut().any(|call| missing_order(call).is_some())
        && let Some((input, order)) = with_sort_keys(node.inputs()[0])?
    {
        return ordered(&node, input, &order);
    }
    Ok(node)
}

/// The same rows, with a projection above that drops their sort keys, if they are sorted and have none yet.
pub(crate) fn with_unread_sort_keys(plan: LogicalPlan) -> Result<LogicalPlan> {
    if plan.schema().has_column_with_unqualified_name(&key_name(0)) {
        return Ok(plan);
    }
    match with_sort_keys(&plan)? {
        Some((wider, _)) => LogicalPlanBuilder::from(wider).project(plan.schema().columns())?.build(),
        None => Ok(plan),
    }
}

/// The same order, by the columns that [`with_sort_keys`] has added to these rows.
pub(crate) fn by_key_columns(rows: &LogicalPlan, order: &[SortExpr]) -> Result<Vec<SortExpr>> {
    let column = |index| rows.schema().qualified_field_with_unqualified_name(&key_name(index)).map(Expr::from);
    order.iter().enumerate().map(|(index, key)| Ok(key.with_expr(column(index)?))).collect()
}

fn ordered(node: &LogicalPlan, input: LogicalPlan, order: &[SortExpr]) -> Result<LogicalPlan> {
    let keys = by_key_columns(&input, order)?;
    let ordered = each_expr(node.clone(), |mut expr| {
        missing_order(&mut expr).into_iter().for_each(|order| order.clone_from(&keys));
        Ok(expr)
    })?;
    node.with_new_exprs(ordered.data.expressions(), vec![input])
}

fn key_name(index: usize) -> String {
    format!("__sort_key_{index}")
}

/// If its rows are sorted: the plan with one more column for each key, and the keys.
pub(crate) fn with_sort_keys(plan: &LogicalPlan) -> Result<Option<(LogicalPlan, Vec<SortExpr>)>> {
    let input = match plan {
        // It has been sorted again, by the columns that it was given for that.
        LogicalPlan::Sort(sort) if sort.expr == by_key_columns(plan, &sort.expr).unwrap_or_default() => {
            return Ok(Some((plan.clone(), sort.expr.clone())));
        }
        LogicalPlan::Sort(sort) => {
            let keys = sort.expr.iter().enumerate().map(|(index, key)| key.expr.clone().alias(key_name(index)));
            let columns = plan.schema().columns().into_iter().map(Expr::Column).chain(keys);
            return Ok(Some((LogicalPlanBuilder::from(plan.clone()).project(columns)?.build()?, sort.expr.clone())));
        }
        LogicalPlan::Projection(_) | LogicalPlan::SubqueryAlias(_) | LogicalPlan::Filter(_) | LogicalPlan::Limit(_) => {
            plan.inputs()[0]
        }
        LogicalPlan::Window(window) => &window.input,
        _ => return Ok(None),
    };
    let Some((input, order)) = with_sort_keys(input)? else { return Ok(None) };
    let plan = match plan {
        LogicalPlan::Projection(projection) => {
            let keys = (0..order.len()).map(|index| Column::new_unqualified(key_name(index)).into());
            LogicalPlanBuilder::from(input).project(projection.expr.iter().cloned().chain(keys))?.build()?
        }
        LogicalPlan::SubqueryAlias(alias) => {
            LogicalPlan::SubqueryAlias(SubqueryAlias::try_new(input.into(), alias.alias.clone())?)
        }
        LogicalPlan::Window(_) => ordered(plan, input, &order)?,
        _ => plan.with_new_exprs(plan.expressions(), vec![input])?,
    };
    Ok(Some((plan, order)))
}

/// What to compare in place of `value`.
fn key(value: Expr, schema: &DFSchema) -> Result<Expr> {
    Ok(match value.get_type(schema)? {
        NUMERIC => NUMERIC_KEY.call(vec![value]),
        DataType::List(_) => ARRAY_KEY.call(vec![value]),
        ty if has_floats(&ty) && has_interval(&ty) => INTERVAL_KEY.call(vec![WITH_ONE_ZERO.call(vec![value])]),
        ty if has_floats(&ty) => WITH_ONE_ZERO.call(vec![value]),
        ty if has_interval(&ty) => INTERVAL_KEY.call(vec![value]),
        // -0 + 0 is 0.
        ty if ty.is_floating() => value + lit(ScalarValue::new_zero(&ty)?),
        _ => value,
    })
}

pub(crate) fn by_keys<'a>(values: impl IntoIterator<Item = &'a mut Expr>, schema: &DFSchema) -> Result<()> {
    values.into_iter().try_for_each(|value| key(std::mem::take(value), schema).map(|key| *value = key))
}

/// As [`by_keys`], for the order of an aggregate. That compares rows by a rule of its own, which overlooks null fields.
pub(crate) fn by_keys_in_aggregate<'a>(
    values: impl IntoIterator<Item = &'a mut Expr>,
    schema: &DFSchema,
) -> Result<()> {
    for value in values {
        *value = match value.get_type(schema)? {
            DataType::Struct(_) => ARRAY_KEY.call(vec![std::mem::take(value)]),
            _ => key(std::mem::take(value), schema)?,
        };
    }
    Ok(())
}

/// As [`by_keys`], for where DataFusion already takes the two zeros of a float for equal.
pub(crate) fn by_lengths<'a>(values: impl IntoIterator<Item = &'a mut Expr>, schema: &DFSchema) -> Result<()> {
    let has_key = |ty: DataType| ty == NUMERIC || ty.is_list() || has_interval(&ty) || has_floats(&ty);
    by_keys(values.into_iter().filter(|value| value.get_type(schema).is_ok_and(has_key)), schema)
}

/// Changes the expressions that compare values without using an operator, and those that compare arrays or rows.
pub(crate) fn compare_by_keys(mut expr: Expr, schema: &DFSchema) -> Result<Expr> {
    let first_type = |arguments: &[Expr]| arguments.first().and_then(|first| first.get_type(schema).ok());
    let of_intervals = |arguments: &[Expr]| matches!(first_type(arguments), Some(DataType::Interval(_)));
    let hold_intervals = |arguments: &[Expr]| first_type(arguments).is_some_and(|ty| has_interval(&ty));
    match &mut expr {
        Expr::BinaryExpr(binary) if binary.op.supports_propagation() => {
            by_lengths([&mut *binary.left, &mut *binary.right], schema)?;
        }
        Expr::Between(range) => by_lengths([&mut *range.expr, &mut *range.low, &mut *range.high], schema)?,
        Expr::InList(within) => by_keys([&mut *within.expr].into_iter().chain(&mut within.list), schema)?,
        Expr::Case(Case { expr: Some(subject), when_then_expr, .. }) => {
            by_keys(
                [&mut **subject].into_iter().chain(when_then_expr.iter_mut().map(|(when, _)| &mut **when)),
                schema,
            )?;
        }
        Expr::ScalarFunction(call)
            if ["nullif", "greatest", "least"].contains(&call.name()) && of_intervals(&call.args) =>
        {
            return choose_interval(call, schema);
        }
        Expr::ScalarFunction(call)
            if call.name() == "nullif" && first_type(&call.args).is_some_and(|ty| is_row_with_key(&ty)) =>
        {
            call.func = Arc::clone(&NULLIF_ARRAY);
        }
        // Of equal numbers, `greatest` and `least` give the first, whatever its scale.
        Expr::ScalarFunction(call) if matches!(first_type(&call.args), Some(DataType::List(_) | NUMERIC)) => {
            match call.name() {
                "greatest" => call.func = Arc::clone(&GREATEST_ARRAY),
                "least" => call.func = Arc::clone(&LEAST_ARRAY),
                "nullif" => call.func = Arc::clone(&NULLIF_ARRAY),
                "array_distinct" if first_type(&call.args).is_some_and(|ty| has_floats(&ty)) => {
                    call.args[0] = WITH_ONE_ZERO.call(vec![std::mem::take(&mut call.args[0])]);
                }
                _ => {}
            }
        }
        Expr::AggregateFunction(call) => {
            let params = &mut call.params;
            if ORDER_BLIND.contains(&call.func.name()) {
                params.order_by.clear();
            }
            if ["min", "max"].contains(&call.func.name()) && hold_intervals(&params.args) {
                params.order_by = vec![params.args[0].clone().sort(call.func.name() == "min", false)];
                (call.func, params.distinct) = (first_value_udaf(), false);
            }
            if first_type(&params.args).is_some_and(|ty| ty.is_floating()) {
                match call.func.name() {
                    "min" => (call.func, params.distinct) = (Arc::clone(&FLOAT_MIN), false),
                    "max" => (call.func, params.distinct) = (Arc::clone(&FLOAT_MAX), false),
                    _ => {}
                }
            }
            if params.distinct && call.func.name() == "count" {
                by_keys(&mut params.args, schema)?;
            }
            if call.func.name() == "approx_distinct" && first_type(&params.args) == Some(NUMERIC) {
                by_keys(&mut params.args, schema)?;
            }
            if !params.distinct && call.func.name() != "percentile_cont" {
                by_keys_in_aggregate(params.order_by.iter_mut().map(|key| &mut key.expr), schema)?;
            }
        }
        Expr::WindowFunction(call) => {
            if ["min", "max"].contains(&call.fun.name()) && hold_intervals(&call.params.args) {
                return not_impl_err!("min and max of intervals are not supported in a window");
            }
            let params = &mut call.params;
            if params.distinct && call.fun.name() == "count" && first_type(&params.args) == Some(NUMERIC) {
                by_keys(&mut params.args, schema)?;
            }
            by_keys(params.order_by.iter_mut().map(|key| &mut key.expr).chain(&mut params.partition_by), schema)?;
        }
        _ => {}
    }
    Ok(expr)
}

/// `nullif`, `greatest` or `least`.
fn choose_interval(call: &ScalarFunction, schema: &DFSchema) -> Result<Expr> {
    let (a, b) = match &call.args[..] {
        [a, b] if a.to_string().len() + b.to_string().len() < MAX_COPIED_BYTES => (a.clone(), b.clone()),
        _ => return not_impl_err!("{} takes only two simple intervals", call.name()),
    };
    let (first, second) = (key(a.clone(), schema)?, key(b.clone(), schema)?);
    match call.name() {
        "nullif" => when(first.eq(second), lit(ScalarValue::IntervalMonthDayNano(None))),
        "least" => when(second.lt(first).or(a.clone().is_null()), b),
        _ => when(second.gt(first).or(a.clone().is_null()), b),
    }
    .otherwise(a)
}

/// An aggregate panics if its `ORDER BY` repeats a key, as one that stands for `DISTINCT ON` may. This rule must come after those
/// that can make two keys the same.
#[derive(Debug)]
pub(super) struct DropRepeatedKeys;

impl OptimizerRule for DropRepeatedKeys {
    fn name(&self) -> &str {
        "drop_repeated_keys"
    }

    fn apply_order(&self) -> Option<ApplyOrder> {
        Some(ApplyOrder::BottomUp)
    }

    fn rewrite(&self, node: LogicalPlan, _: &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>> {
        let LogicalPlan::Aggregate(totals) = &node else { return Ok(Transformed::no(node)) };
        let schema = Arc::clone(totals.input.schema());
        if !totals.aggr_expr.iter().any(|call| repeats_a_key(call, &schema)) {
            return Ok(Transformed::no(node));
        }
        each_expr(node, |mut expr| {
            if let Expr::AggregateFunction(call) = &mut expr {
                call.params.order_by = call.params.order_by.drain(..).unique_by(|key| value_of(key, &schema)).collect();
            }
            Ok(expr)
        })
    }
}

/// DataFusion cannot sort rows of no columns. They are all alike, so any order will do.
#[derive(Debug)]
pub(super) struct SkipEmptySorts;

impl OptimizerRule for SkipEmptySorts {
    fn name(&self) -> &str {
        "skip_empty_sorts"
    }

    fn apply_order(&self) -> Option<ApplyOrder> {
        Some(ApplyOrder::BottomUp)
    }

    fn rewrite(&self, node: LogicalPlan, _: &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>> {
        match node {
            LogicalPlan::Sort(sort) if sort.input.schema().fields().is_empty() => {
                let rows = LogicalPlanBuilder::from(sort.input);
                if sort.fetch.is_some() { rows.limit(0, sort.fetch)? } else { rows }.build().map(Transformed::yes)
            }
            other => Ok(Transformed::no(other)),
        }
    }
}

fn repeats_a_key(call: &Expr, schema: &DFSchema) -> bool {
    match call {
        Expr::Alias(alias) => repeats_a_key(&alias.expr, schema),
        Expr::AggregateFunction(call) => !call.params.order_by.iter().map(|key| value_of(key, schema)).all_unique(),
        _ => false,
    }
}

/// A key that has been simplified keeps its old name as an alias, and one above a union may be cast to its own type.
fn value_of(key: &SortExpr, schema: &DFSchema) -> Expr {
    let plain = key.expr.clone().unalias_nested().data.transform_up(|expr| match expr {
        Expr::Cast(cast) if cast.expr.get_type(schema).is_ok_and(|ty| ty == *cast.field.data_type()) => {
            Ok(Transformed::yes(*cast.expr))
        }
        other => Ok(Transformed::no(other)),
    });
    plain.expect("the walk cannot fail").data
}
