//! Orders that DataFusion would forget, or take from how a value is stored.
//!
//! `array_agg(a) FROM (SELECT a … ORDER BY b)` becomes `array_agg(a ORDER BY b)`. Intervals are ordered by their whole
//! length, not field by field, and -0 is the same as 0.

use std::sync::Arc;

use datafusion::arrow::datatypes::{DataType, TimeUnit};
use datafusion::common::{Column, DFSchema, Result, ScalarValue, not_impl_err};
use datafusion::functions_aggregate::first_last::first_value_udaf;
use datafusion::logical_expr::expr::AggregateFunction;
use datafusion::logical_expr::{
    Case, Expr, ExprSchemable, LogicalPlan, LogicalPlanBuilder, SortExpr, SubqueryAlias, lit, when,
};

use super::rewrite::each_expr;
use crate::functions::casts::PG_CAST;

/// Gives the aggregates that keep their input's order the order of the subquery that they read.
pub(super) fn inherit(node: LogicalPlan) -> Result<LogicalPlan> {
    fn collects(call: &AggregateFunction) -> bool {
        ["array_agg", "string_agg"].contains(&call.func.name())
            && call.params.order_by.is_empty()
            && !call.params.distinct
    }
    let LogicalPlan::Aggregate(mut totals) = node else { return Ok(node) };
    if totals.aggr_expr.iter().any(|expr| matches!(expr, Expr::AggregateFunction(call) if collects(call)))
        && let Some((input, order)) = with_sort_keys(&totals.input)?
    {
        let keys = &input.schema().columns()[totals.input.schema().fields().len()..];
        let order: Vec<_> = order.iter().zip(keys).map(|(key, column)| key.with_expr(column.clone().into())).collect();
        totals.input = Arc::new(input);
        let ordered = each_expr(LogicalPlan::Aggregate(totals), |mut expr| {
            if let Expr::AggregateFunction(call) = &mut expr
                && collects(call)
            {
                call.params.order_by.clone_from(&order);
            }
            Ok(expr)
        })?;
        return Ok(ordered.data);
    }
    Ok(LogicalPlan::Aggregate(totals))
}

/// If its rows are sorted: the plan with one more column for each key, at the end, and the keys.
fn with_sort_keys(plan: &LogicalPlan) -> Result<Option<(LogicalPlan, Vec<SortExpr>)>> {
    let name = |index| format!("__sort_key_{index}");
    let input = match plan {
        LogicalPlan::Sort(sort) => {
            let keys = sort.expr.iter().enumerate().map(|(index, key)| key.expr.clone().alias(name(index)));
            let columns = plan.schema().columns().into_iter().map(Expr::Column).chain(keys);
            return Ok(Some((LogicalPlanBuilder::from(plan.clone()).project(columns)?.build()?, sort.expr.clone())));
        }
        LogicalPlan::Projection(_) | LogicalPlan::SubqueryAlias(_) | LogicalPlan::Filter(_) | LogicalPlan::Limit(_) => {
            plan.inputs()[0]
        }
        _ => return Ok(None),
    };
    let Some((input, order)) = with_sort_keys(input)? else { return Ok(None) };
    let plan = match plan {
        LogicalPlan::Projection(projection) => {
            let keys = (0..order.len()).map(|index| Column::new_unqualified(name(index)).into());
            LogicalPlanBuilder::from(input).project(projection.expr.iter().cloned().chain(keys))?.build()?
        }
        LogicalPlan::SubqueryAlias(alias) => {
            LogicalPlan::SubqueryAlias(SubqueryAlias::try_new(input.into(), alias.alias.clone())?)
        }
        _ => plan.with_new_exprs(plan.expressions(), vec![input])?,
    };
    Ok(Some((plan, order)))
}

/// What to compare in place of `value`.
fn key(value: Expr, schema: &DFSchema) -> Result<Expr> {
    Ok(match value.get_type(schema)? {
        DataType::Interval(_) => {
            PG_CAST.call(vec![value, lit(ScalarValue::try_new_null(&DataType::Duration(TimeUnit::Microsecond))?)])
        }
        // -0 + 0 is 0.
        ty if ty.is_floating() => value + lit(ScalarValue::new_zero(&ty)?),
        _ => value,
    })
}

pub(super) fn by_keys<'a>(values: impl IntoIterator<Item = &'a mut Expr>, schema: &DFSchema) -> Result<()> {
    values.into_iter().try_for_each(|value| key(std::mem::take(value), schema).map(|key| *value = key))
}

/// Changes the expressions that compare values without using an operator.
pub(super) fn compare_by_keys(mut expr: Expr, schema: &DFSchema) -> Result<Expr> {
    let first_type = |arguments: &[Expr]| arguments.first().and_then(|first| first.get_type(schema).ok());
    let of_intervals = |arguments: &[Expr]| matches!(first_type(arguments), Some(DataType::Interval(_)));
    match &mut expr {
        Expr::InList(within) => by_keys([&mut *within.expr].into_iter().chain(&mut within.list), schema)?,
        Expr::Case(Case { expr: Some(subject), when_then_expr, .. }) => {
            by_keys(
                [&mut **subject].into_iter().chain(when_then_expr.iter_mut().map(|(when, _)| &mut **when)),
                schema,
            )?;
        }
        Expr::ScalarFunction(call) => match (call.name(), &call.args[..]) {
            ("nullif", [a, b])
                if let Some(ty @ (DataType::Interval(_) | DataType::Float32 | DataType::Float64)) =
                    first_type(&call.args) =>
            {
                let is_same = key(a.clone(), schema)?.eq(key(b.clone(), schema)?);
                return when(is_same, lit(ScalarValue::try_new_null(&ty)?)).otherwise(a.clone());
            }
            (name @ ("greatest" | "least"), arguments) if of_intervals(arguments) => {
                let [a, b] = arguments else { return not_impl_err!("{name} takes only two intervals") };
                let beats = if name == "least" { Expr::lt } else { Expr::gt };
                let b_wins = beats(key(b.clone(), schema)?, key(a.clone(), schema)?).or(a.clone().is_null());
                return when(b_wins, b.clone()).otherwise(a.clone());
            }
            _ => {}
        },
        Expr::AggregateFunction(call) => {
            let params = &mut call.params;
            if ["min", "max"].contains(&call.func.name()) && of_intervals(&params.args) {
                params.order_by = vec![params.args[0].clone().sort(call.func.name() == "min", false)];
                (call.func, params.distinct) = (first_value_udaf(), false);
            }
            if !params.distinct && call.func.name() != "percentile_cont" {
                by_keys(params.order_by.iter_mut().map(|key| &mut key.expr), schema)?;
            }
        }
        Expr::WindowFunction(call) => {
            if ["min", "max"].contains(&call.fun.name()) && of_intervals(&call.params.args) {
                return not_impl_err!("min and max of intervals are not supported in a window");
            }
            let params = &mut call.params;
            by_keys(params.order_by.iter_mut().map(|key| &mut key.expr).chain(&mut params.partition_by), schema)?;
        }
        _ => {}
    }
    Ok(expr)
}
