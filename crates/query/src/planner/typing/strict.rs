//! The last pass before the optimiser, once every operand has its type. It replaces what would wrap, ignore the
//! session's time zone, cast as PostgreSQL does not, or build a value too large for memory.
//!
//! No expression changes its type here, so the plan's schemas stay true.

use std::collections::BTreeSet;

use datafusion::arrow::datatypes::DataType;
use datafusion::common::tree_node::{Transformed, TreeNodeRecursion};
use datafusion::common::{Column, DFSchema, Result, ScalarValue, not_impl_err};
use datafusion::functions::expr_fn::{abs, octet_length, random};
use datafusion::logical_expr::expr::ScalarFunction;
use datafusion::logical_expr::utils::merge_schema;
use datafusion::logical_expr::{
    BinaryExpr, Distinct, Expr, ExprSchemable, LogicalPlan, Operator, Projection, cast as logical_cast, cast, lit, when,
};
use itertools::Itertools;
use silt_core::Numeric;
use silt_sql::error::to_datafusion;
use silt_sql::functions::arithmetic::{
    CHECKED_ADD, CHECKED_MUL, CHECKED_SUB, FINITE_SUB, FLOAT_ADD, FLOAT_DIV, FLOAT_MUL, FLOAT_NULLIF, FLOAT_REM,
    FLOAT_SUB, NUMERIC_REM, ONE_NAN,
};
use silt_sql::functions::casts::{NAMED_CAST, PG_CAST, TYPED_CASE};
use silt_sql::functions::limits::{JOIN_TEXTS, WITHIN_MEMORY};
use silt_sql::plan_walk::{Walk, WalkPlan};
use silt_sql::types::{NUMERIC, TimeZone, convert};

use super::thresholds;
use crate::planner::rewrite;
use crate::planner::workarounds::filters::may_fail;
use crate::planner::workarounds::{copies, ordering, short_circuits};

pub(crate) fn apply(plan: LogicalPlan, zone: &TimeZone) -> Result<LogicalPlan> {
    let strict = plan.transform_up_throughout(|node| {
        let schema = merge_schema(&node.inputs());
        node.apply_exprs(|root| root.apply(check_quoted_number))?;
        let mut strict = rewrite::each_expr(thresholds::as_decimals(node, &schema)?, |expr| {
            let expr = replace(ordering::compare_by_keys(expr, &schema)?, &schema, zone)?;
            Ok(copies::hide_from_simplifier(short_circuits::keep_guards_first(expr, &schema), &schema))
        })?;
        match &mut strict.data {
            LogicalPlan::Sort(sort) => ordering::by_keys(sort.expr.iter_mut().map(|key| &mut key.expr), &schema)?,
            LogicalPlan::Join(join) => {
                ordering::by_lengths(join.on.iter_mut().map(|(left, _)| left), join.left.schema())?;
                ordering::by_lengths(join.on.iter_mut().map(|(_, right)| right), join.right.schema())?;
            }
            LogicalPlan::Distinct(Distinct::On(on)) => {
                let sorted = on.sort_expr.iter_mut().flatten().map(|key| &mut key.expr);
                ordering::by_keys_in_aggregate(on.on_expr.iter_mut().chain(sorted), &schema)?;
            }
            _ => {}
        }
        if let LogicalPlan::Aggregate(totals) = &mut strict.data
            && let [sets @ Expr::GroupingSet(_)] = &mut totals.group_expr[..]
        {
            let mut seen = Vec::new();
            *sets = std::mem::take(sets).map_children(|key| Ok(Transformed::yes(unpredictable(key, &mut seen))))?.data;
        }
        strict.map_data(with_one_nan)
    })?;
    Ok(strict.data)
}

/// Refuses to round a quoted number to the scale of its neighbour. A cast that the query itself wrote is inside a `named_cast`.
fn check_quoted_number(expr: &Expr) -> Result<TreeNodeRecursion> {
    let is_cast_of_literal = |expr: &Expr| matches!(expr, Expr::Cast(cast) if cast.expr.as_literal().is_some());
    let (text, to) = match expr {
        Expr::ScalarFunction(call) if call.func == *NAMED_CAST && is_cast_of_literal(&call.args[0]) => {
            return Ok(TreeNodeRecursion::Jump);
        }
        Expr::Cast(cast) if let Expr::Literal(ScalarValue::Utf8(Some(text)), _) = &*cast.expr => {
            (text, cast.field.data_type())
        }
        _ => return Ok(TreeNodeRecursion::Continue),
    };
    let (numbers, scale) = match to {
        DataType::Decimal128(_, scale) => (vec![Some(text.clone())], *scale),
        DataType::List(item) if let DataType::Decimal128(_, scale) = item.data_type() => {
            (convert::array_items(text).map_err(to_datafusion)?, *scale)
        }
        _ => return Ok(TreeNodeRecursion::Continue),
    };
    let is_rounded =
        |text: &&String| Numeric::parse(text.as_bytes()).is_ok_and(|it| it.trim_scale().scale() > scale as u16);
    match numbers.iter().flatten().find(is_rounded) {
        Some(number) => {
            not_impl_err!("'{number}' has more decimal places than the value beside it: write it without quotes")
        }
        None => Ok(TreeNodeRecursion::Continue),
    }
}

/// Aggregates and windows can make a NaN with a sign, as the sum of two infinities does, which Arrow puts below all numbers.
fn with_one_nan(node: LogicalPlan) -> Result<LogicalPlan> {
    let calls = match &node {
        LogicalPlan::Aggregate(totals) => totals.aggr_expr.len(),
        LogicalPlan::Window(window) => window.window_expr.len(),
        _ => return Ok(node),
    };
    let schema = node.schema();
    let is_float_call =
        |index: usize| index + calls >= schema.fields().len() && schema.field(index).data_type().is_floating();
    if !(0..schema.fields().len()).any(is_float_call) {
        return Ok(node);
    }
    let columns = schema.columns().into_iter().enumerate().map(|(index, column)| match is_float_call(index) {
        true => ONE_NAN.call(vec![column.clone().into()]).alias_qualified(column.relation, column.name),
        false => column.into(),
    });
    Projection::try_new(columns.collect(), node.into()).map(LogicalPlan::Projection)
}

pub(crate) fn apply_to(root: Expr, schema: &DFSchema, zone: &TimeZone) -> Result<Expr> {
    let strict = root.transform_up(|expr| {
        silt_host::memory::stop_point();
        replace(expr, schema, zone).map(Transformed::yes)
    });
    Ok(strict?.data)
}

fn replace(expr: Expr, schema: &DFSchema, zone: &TimeZone) -> Result<Expr> {
    use Operator::*;
    Ok(match expr {
        Expr::BinaryExpr(BinaryExpr { left, op: op @ (Plus | Minus | Multiply | Divide | Modulo), right }) => {
            let (a, b) = (type_of(&left, schema)?, type_of(&right, schema)?);
            let function = match op {
                Plus if a.is_integer() && a == b => &CHECKED_ADD,
                Minus if a.is_integer() && a == b => &CHECKED_SUB,
                Minus
                    if matches!(
                        (&a, &b),
                        (DataType::Date32, DataType::Date32) | (DataType::Timestamp(..), DataType::Timestamp(..))
                    ) =>
                {
                    &FINITE_SUB
                }
                Multiply if a.is_integer() && a == b => &CHECKED_MUL,
                Plus if a.is_floating() && a == b => &FLOAT_ADD,
                Minus if a.is_floating() && a == b => &FLOAT_SUB,
                Multiply if a.is_floating() && a == b => &FLOAT_MUL,
                Divide if a.is_floating() && a == b => &FLOAT_DIV,
                Modulo if a.is_floating() && a == b => &FLOAT_REM,
                Modulo if a.is_decimal() && b.is_decimal() => &NUMERIC_REM,
                _ => return Ok(Expr::BinaryExpr(BinaryExpr { left, op, right })),
            };
            function.call(vec![*left, *right])
        }
        Expr::BinaryExpr(BinaryExpr { left, op: StringConcat, right }) if right.get_type(schema)?.is_string() => {
            match *left {
                // A chain is one call, because DataFusion takes cubic time over nested ones.
                Expr::ScalarFunction(mut call) if call.func == *JOIN_TEXTS => {
                    call.args.push(*right);
                    Expr::ScalarFunction(call)
                }
                left => JOIN_TEXTS.call(vec![left, *right]),
            }
        }
        Expr::Case(mut case) => {
            silt_syntax::checks::constants::check_constant_results(&case)?;
            // DataFusion would make `AND`s and `OR`s of it, which guard nothing and repeat its conditions.
            if case.expr.is_none() && type_of(&case.when_then_expr[0].1, schema)? == DataType::Boolean {
                let parts = case.when_then_expr.iter().flat_map(|(when, then)| [when, then]);
                if parts.chain(&case.else_expr).any(|part| part.is_volatile() || may_fail(part, schema)) {
                    case.expr = Some(Box::new(lit(true)));
                }
            }
            Expr::Case(case)
        }
        Expr::Negative(operand) => match operand.get_type(schema)? {
            ty if ty.is_integer() => CHECKED_SUB.call(vec![lit(ScalarValue::new_zero(&ty)?), *operand]),
            // Unlike negation, this leaves a NaN as it is.
            ty if ty.is_floating() => *operand * lit(ScalarValue::new_negative_one(&ty)?),
            _ => Expr::Negative(operand),
        },
        Expr::Cast(cast) => {
            let to = cast.field.data_type();
            let from = cast.expr.get_type(schema)?;
            // DataFusion believes that times of day are in the order of their timestamps.
            let wraps_around = matches!((&from, to), (DataType::Timestamp(..), DataType::Time64(_)));
            let gains_zone =
                matches!((&from, to), (DataType::Timestamp(a, None), DataType::Timestamp(b, Some(_))) if a == b);
            match *cast.expr {
                // Even for UTC, Arrow would look each time up in a calendar, which has no infinity. The optimiser sees through these casts too.
                value if gains_zone && zone.is_utc() => logical_cast(logical_cast(value, DataType::Int64), to.clone()),
                // Two keys of a join that differ only by a cast would be given one name.
                _ if from == *to && (from.is_list() || from == NUMERIC) => *cast.expr,
                _ if !convert::differs_from_arrow(&from, to, zone) && !wraps_around => Expr::Cast(cast),
                // At once, so that a bad literal is an error even if no row reaches it.
                Expr::Literal(value, _) => {
                    let converted = convert::cast(&value.to_array()?, to, zone).map_err(to_datafusion)?;
                    lit(ScalarValue::try_from_array(&converted, 0)?)
                }
                // The nulls of two types of timestamp compare as equal, so the type is named too.
                value => PG_CAST.call(vec![value, lit(ScalarValue::try_new_null(to)?), lit(to.to_string())]),
            }
        }
        Expr::ScalarFunction(mut call) if call.func == *NAMED_CAST || call.func == *TYPED_CASE => {
            call.args.swap_remove(0)
        }
        Expr::ScalarFunction(call) if call.name() == "nullif" && call.args[0].get_type(schema)?.is_floating() => {
            FLOAT_NULLIF.call(call.args)
        }
        Expr::ScalarFunction(call) => Expr::ScalarFunction(bounded(call, schema)?),
        Expr::AggregateFunction(mut call) => {
            let params = &mut call.params;
            // DataFusion computes the arguments for every row, even those that the filter is there to keep from them.
            // A copy of a volatile filter would keep other rows.
            if let Some(filter) = params.filter.as_ref().filter(|filter| !filter.is_volatile()) {
                for value in params.args.iter_mut().chain(params.order_by.iter_mut().map(|key| &mut key.expr)) {
                    if may_fail(value, schema) {
                        *value = when((**filter).clone(), std::mem::take(value)).end()?;
                    }
                }
            }
            Expr::AggregateFunction(call)
        }
        // DataFusion takes an item for a constant if it is one when there are no rows, as a CASE may be.
        Expr::InList(mut within) => {
            for item in within.list.iter_mut().filter(|item| item.try_as_col().is_none()) {
                // Some of its columns may yet turn out to be constants.
                let columns = columns_behind(item, schema)?.into_iter().map(Expr::Column).collect_vec();
                if !columns.is_empty() {
                    *item = NAMED_CAST.call([vec![std::mem::take(item)], columns].concat());
                }
            }
            Expr::InList(within)
        }
        // A window's filter is lost on its way to a worker. These aggregates skip nulls.
        Expr::WindowFunction(mut call) => {
            if let Some(filter) = call.params.filter.take() {
                let skips_nulls = !["array_agg", "first_value", "last_value", "nth_value"].contains(&call.fun.name());
                let Some(value) = call.params.args.first_mut().filter(|_| skips_nulls) else {
                    return not_impl_err!("FILTER is not supported for {} in a window", call.fun.name());
                };
                *value = when(*filter, std::mem::take(value)).end()?;
            }
            Expr::WindowFunction(call)
        }
        other => other,
    })
}

/// If a key of `ROLLUP` is constant or sorted, DataFusion believes that it stays so, though some rows make it null.
/// It believes the same of two keys that are equal, so each is given its position among those `seen`.
fn unpredictable(key: Expr, seen: &mut Vec<Expr>) -> Expr {
    let position = seen.iter().position(|other| *other == key).unwrap_or(seen.len());
    if position == seen.len() {
        seen.push(key.clone());
    }
    let (table, name) = key.qualified_name();
    NAMED_CAST.call(vec![key.unalias(), random(), lit(position as u64)]).alias_qualified(table, name)
}

/// DataFusion finds a call's type by naming all that is below it, which makes a long sum take cubic time.
fn type_of(expr: &Expr, schema: &DFSchema) -> Result<DataType> {
    match expr {
        Expr::ScalarFunction(call) if call.name().starts_with("checked_") => type_of(&call.args[1], schema),
        _ => expr.get_type(schema),
    }
}

/// Guards the functions that allocate as much as an argument tells them to.
fn bounded(mut call: ScalarFunction, schema: &DFSchema) -> Result<ScalarFunction> {
    const ITEM_BYTES: f64 = 16.0;
    let float = |expr: &Expr| cast(expr.clone(), DataType::Float64);
    let is_integer = |expr: &Expr| expr.get_type(schema).is_ok_and(|ty| ty.is_integer());
    let (guarded, bytes) = match (call.name(), &call.args[..]) {
        ("repeat", [text, times]) => (1, float(&octet_length(text.clone())) * float(times)),
        ("array_repeat" | "array_resize", [_, length, ..]) => (1, float(length) * lit(ITEM_BYTES)),
        ("range", [stop]) if is_integer(stop) => (0, float(stop) * lit(ITEM_BYTES)),
        ("range", [start, stop, step @ ..]) if is_integer(stop) => {
            let step = step.first().map_or(lit(1.0), float);
            (1, abs((float(stop) - float(start)) / step) * lit(ITEM_BYTES))
        }
        _ => return Ok(call),
    };
    call.args[guarded] = WITHIN_MEMORY.call(vec![call.args[guarded].clone(), bytes]);
    Ok(call)
}

/// The columns of the present row that a value reads, by itself or in its subqueries.
fn columns_behind(value: &Expr, schema: &DFSchema) -> Result<BTreeSet<Column>> {
    let mut columns = BTreeSet::from_iter(value.column_refs().into_iter().cloned());
    value.exists(|part| {
        let query = match part {
            Expr::ScalarSubquery(query) => query,
            Expr::Exists(it) => &it.subquery,
            Expr::InSubquery(it) => &it.subquery,
            Expr::SetComparison(it) => &it.subquery,
            _ => return Ok(false),
        };
        columns.extend(query.outer_ref_columns.iter().filter_map(|outer| match outer {
            Expr::OuterReferenceColumn(_, column) if schema.has_column(column) => Some(column.clone()),
            _ => None,
        }));
        Ok(false)
    })?;
    Ok(columns)
}
