//! Keeps DataFusion from pushing a condition down to where it would mean something else.
//!
//! | it takes | for |
//! |---|---|
//! | a volatile condition | one that may be copied, or tested on the rows below a group, a window or a join |
//! | a constant filter above a total | one below it, which leaves the total's row |
//! | a filter on a volatile key of a group | one on another draw of that key |
//! | a filter on `a` above a window that is partitioned by a cast of `a` | one that drops whole partitions |
//! | `1 / a.k > 0` above `a.k = b.k` | a filter of `b` too, which may divide by a zero that `a` lacks |
//! | a filter above many `SELECT a + a AS a` | one that is cheap to write out |
//! | `1 = a AND a = 1` | a contradiction |
//! | `f >= 0` beside `f > '-0'` | the tighter bound |
//!
//! The queries in `filters.slt` and `random_finds.slt` show when each of these can go.

use std::sync::Arc;

use datafusion::arrow::datatypes::DataType;
use datafusion::common::tree_node::{Transformed, TreeNodeRecursion};
use datafusion::common::{Column, DFSchema, Result, ScalarValue};
use datafusion::logical_expr::utils::{conjunction, merge_schema, split_conjunction, split_conjunction_owned};
use datafusion::logical_expr::{
    Aggregate, BinaryExpr, Expr, ExprSchemable, Filter, Join, LogicalPlan, Operator, binary_expr,
};
use datafusion::optimizer::{OptimizerConfig, OptimizerRule};
use silt_sql::functions::arithmetic::ONE_NAN;
use silt_sql::functions::casts::PG_CAST;
use silt_sql::functions::numeric::NUMERIC_KEY;
use silt_sql::types::NUMERIC;

use silt_sql::functions::extremes::SIGNED_KEY;
use silt_sql::plan_walk::Walk;
use silt_syntax::checks::growth;
use silt_syntax::numbers::is_exact;

pub(super) fn push_down(
    rule: &dyn OptimizerRule,
    node: LogicalPlan,
    config: &dyn OptimizerConfig,
) -> Result<Transformed<LogicalPlan>> {
    let node = on_unsigned_keys(columns_first(node)?)?;
    // The rule merges filters that are next to each other, and pushes them on at once.
    let mut conditions = Vec::new();
    let mut below = &node;
    while let LogicalPlan::Filter(filter) = below {
        conditions.splice(..0, split_conjunction(&filter.predicate));
        below = &filter.input;
    }
    let (pushed, held): (Vec<_>, Vec<_>) = conditions.into_iter().partition(|condition| may_pass(condition, below));
    if !held.is_empty() && pushed.is_empty() {
        return Ok(Transformed::no(node));
    }
    let hides_keys = matches!(below, LogicalPlan::Join(join) if would_copy_a_risk(join, &pushed));
    let push = |node| with_join_screened(node, hides_keys, |node| rule.rewrite(node, config));
    if held.is_empty() {
        return push(node);
    }
    let lower = push(filtered(below.clone(), pushed)?)?;
    filtered(lower.data, held).map(Transformed::yes)
}

/// A group [shows the sign](SIGNED_KEY) that its zeros have. A condition on nothing but keys is tested on the rows, as in
/// PostgreSQL, so that `HAVING f <> 0` keeps `sum(1 / f)` from failing.
fn on_unsigned_keys(node: LogicalPlan) -> Result<LogicalPlan> {
    let LogicalPlan::Filter(mut filter) = node else { return Ok(node) };
    let mut below = &*filter.input;
    while let LogicalPlan::Filter(lower) = below {
        below = &lower.input;
    }
    let is_signed = |expr: &Expr| Ok(matches!(expr, Expr::ScalarFunction(call) if call.func == *SIGNED_KEY));
    if let LogicalPlan::Aggregate(totals) = below
        && filter.predicate.exists(is_signed)?
    {
        let is_key = |column: &Column| {
            totals.schema.maybe_index_of_column(column).is_some_and(|at| at < totals.group_expr.len())
        };
        let mut conditions = Vec::new();
        for condition in split_conjunction(&filter.predicate) {
            let unsigned = condition.clone().transform_up(|expr| match expr {
                Expr::ScalarFunction(mut call) if call.func == *SIGNED_KEY => {
                    Ok(Transformed::yes(call.args.swap_remove(0)))
                }
                other => Ok(Transformed::no(other)),
            })?;
            let passes = may_pass(&unsigned.data, below) && unsigned.data.column_refs().into_iter().all(is_key);
            conditions.push(if passes { unsigned.data } else { condition.clone() });
        }
        filter.predicate = conjunction(conditions).expect("there is a condition");
    }
    Ok(LogicalPlan::Filter(filter))
}

fn filtered(rows: LogicalPlan, conditions: Vec<&Expr>) -> Result<LogicalPlan> {
    let predicate = conjunction(conditions.into_iter().cloned()).expect("there is a condition");
    Filter::try_new(predicate, rows.into()).map(LogicalPlan::Filter)
}

/// Whether the rule can be trusted to decide if this condition goes below this node.
fn may_pass(condition: &Expr, node: &LogicalPlan) -> bool {
    match node {
        _ if condition.is_volatile() => false,
        LogicalPlan::Projection(items) => growth::stays_small_below(condition, &items.expr, &items.schema),
        LogicalPlan::Aggregate(totals) => {
            !(totals.group_expr.is_empty() || has_sets(totals) || totals.group_expr.iter().any(Expr::is_volatile))
                && growth::stays_small_below(condition, &totals.group_expr, &totals.schema)
        }
        LogicalPlan::Window(window) => {
            let is_key = |column: &Column, call: &Expr| match call.clone().unalias() {
                Expr::WindowFunction(call) => {
                    call.params.partition_by.iter().any(|key| key.try_as_col() == Some(column))
                }
                _ => false,
            };
            condition.column_refs().into_iter().all(|column| window.window_expr.iter().all(|call| is_key(column, call)))
        }
        _ => true,
    }
}

/// Whether one of these conditions, or of the join's own, is on a key of the join and could fail for the other side's keys.
fn would_copy_a_risk(join: &Join, conditions: &[&Expr]) -> bool {
    let keys = Vec::from_iter(join.on.iter().flat_map(|(left, right)| [left, right]).filter_map(Expr::try_as_col));
    let mut conditions = conditions.iter().copied().chain(join.filter.iter().flat_map(split_conjunction));
    conditions.any(|condition| {
        condition.column_refs().iter().any(|column| keys.contains(column))
            && may_fail(condition, &merge_schema(&[&join.left, &join.right]))
    })
}

/// Runs a rule on a join, or on filters above one, while the join lacks its volatile conditions, and its keys if `hides_keys`.
pub(super) fn with_join_screened(
    mut node: LogicalPlan,
    hides_keys: bool,
    rule: impl FnOnce(LogicalPlan) -> Result<Transformed<LogicalPlan>>,
) -> Result<Transformed<LogicalPlan>> {
    let mut below = &node;
    while let LogicalPlan::Filter(filter) = below {
        below = &filter.input;
    }
    if !hides_keys && !has_volatile_condition(below) {
        return rule(node);
    }
    let join = join_in(&mut node);
    let keys = if hides_keys { std::mem::take(&mut join.on) } else { Vec::new() };
    let conditions = join.filter.take().into_iter().flat_map(split_conjunction_owned);
    let (volatile, repeatable): (Vec<_>, Vec<_>) = conditions.partition(Expr::is_volatile);
    join.filter = conjunction(repeatable);

    let mut rewritten = rule(node)?;
    let join = join_in(&mut rewritten.data);
    join.on.extend(keys);
    join.filter = conjunction(join.filter.take().into_iter().chain(volatile));
    Ok(rewritten)
}

pub(super) fn has_volatile_condition(node: &LogicalPlan) -> bool {
    matches!(node, LogicalPlan::Join(join) if join.filter.as_ref().is_some_and(Expr::is_volatile))
}

fn join_in(node: &mut LogicalPlan) -> &mut Join {
    match node {
        LogicalPlan::Filter(filter) => join_in(Arc::make_mut(&mut filter.input)),
        LogicalPlan::Join(join) => join,
        _ => unreachable!("the rules leave a join below its filters"),
    }
}

/// Turns `1 < a` into `a > 1`, and `-0` into `0`, in this filter and those just below it.
fn columns_first(node: LogicalPlan) -> Result<LogicalPlan> {
    let LogicalPlan::Filter(mut filter) = node else { return Ok(node) };
    let turned = filter.predicate.transform_down(|expr| {
        Ok(match expr {
            Expr::BinaryExpr(BinaryExpr { op: Operator::And, .. }) => Transformed::no(expr),
            Expr::BinaryExpr(BinaryExpr { left, op, right })
                if let (Expr::Literal(..), Expr::Column(_), Some(op)) = (&*left, &*right, op.swap())
                    && op.supports_propagation() =>
            {
                Transformed::new(binary_expr(*right, op, *left), true, TreeNodeRecursion::Jump)
            }
            _ => Transformed::new(expr, false, TreeNodeRecursion::Jump),
        })
    })?;
    filter.predicate = turned.data.transform_up(one_zero)?.data;
    if matches!(*filter.input, LogicalPlan::Filter(_)) {
        filter.input = columns_first(Arc::unwrap_or_clone(filter.input))?.into();
    }
    Ok(LogicalPlan::Filter(filter))
}

/// The two zeros compare alike, so a comparison need only ever name one.
fn one_zero(mut expr: Expr) -> Result<Transformed<Expr>> {
    if let Expr::BinaryExpr(BinaryExpr { op, right, .. }) = &mut expr
        && op.supports_propagation()
    {
        match &mut **right {
            Expr::Literal(ScalarValue::Float64(Some(float)), _) => *float += 0.0,
            Expr::Literal(ScalarValue::Float32(Some(float)), _) => *float += 0.0,
            _ => {}
        }
    }
    Ok(Transformed::no(expr))
}

pub(super) fn has_sets(totals: &Aggregate) -> bool {
    totals.group_expr.iter().any(|key| key.exists(|expr| Ok(matches!(expr, Expr::GroupingSet(_)))).unwrap_or(true))
}

/// Whether computing it could raise an error for some rows and not for others. When in doubt, it could.
pub(crate) fn may_fail(value: &Expr, schema: &DFSchema) -> bool {
    let type_of = |expr: &Expr| expr.get_type(schema).unwrap_or(DataType::Null);
    let has_room = |ty: DataType| ty.is_floating() || matches!(ty, DataType::Decimal128(..38, _));
    let is_risky = |expr: &Expr| {
        Ok(match expr {
            Expr::BinaryExpr(BinaryExpr { op: Operator::Plus | Operator::Minus | Operator::Multiply, .. }) => {
                !has_room(type_of(expr))
            }
            Expr::BinaryExpr(BinaryExpr { op, .. }) => !op.supports_propagation() && !op.is_logic_operator(),
            Expr::Cast(cast) => match (type_of(&cast.expr), cast.field.data_type()) {
                (from, to) if from.is_integer() && to.is_integer() => from.primitive_width() > to.primitive_width(),
                (from, DataType::Decimal128(precision, scale)) if from.is_integer() => (*precision as i8) - scale < 19,
                (DataType::Decimal128(digits, places), DataType::Decimal128(precision, scale)) => {
                    places > *scale || digits as i8 - places > *precision as i8 - scale
                }
                (from, &NUMERIC) => !is_exact(&from),
                (from, to) => !(from.is_numeric() && *to == DataType::Float64),
            },
            Expr::ScalarFunction(call) if call.func == *PG_CAST => {
                !(type_of(expr) == NUMERIC && is_exact(&type_of(&call.args[0])))
            }
            Expr::ScalarFunction(call) => call.func != *ONE_NAN && call.func != *NUMERIC_KEY,
            Expr::ScalarSubquery(_) => true,
            _ => false,
        })
    };
    let varies = |expr: &Expr| {
        Ok(matches!(expr, Expr::Column(_) | Expr::OuterReferenceColumn(..) | Expr::ScalarSubquery(_))
            || expr.is_volatile_node())
    };
    value.exists(varies).unwrap_or(true) && value.exists(is_risky).unwrap_or(true)
}
