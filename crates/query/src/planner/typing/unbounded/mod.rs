//! Compares, sorts and groups numbers by the digits that PostgreSQL gives them, though a plain `NUMERIC` shows only 16 places.
//!
//! A quotient, a long product and the cast of a text or a float are rounded to those places. Where such a number decides something,
//! it is [traced](trace) to where it was rounded and computed again without bounds, and its key takes its place.
//!
//! A number in a table may have been rounded when it was stored, and equals its source only if that is rounded alike. So whatever
//! meets such an [opaque](trace::Provenance) number is left as it is, and [`super::rounding`] keeps that from choosing a key.
//!
//! The same trace gives their digits to [small] quotients that later arithmetic enlarges, and to [wide] casts, also where those are [shown].

mod shown;
mod small;
mod trace;

use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{DFSchema, DataFusionError, Result, ScalarValue, internal_datafusion_err};
use datafusion::logical_expr::{
    Case, Distinct, Expr, ExprSchemable, LogicalPlan, Operator, WindowFrameBound, WindowFrameUnits, lit,
};
use silt_exec::settings::QuerySettings;
use silt_sql::functions::arithmetic::{NUMERIC_DIV, QUOTIENT_SCALE, exact_scale};
use silt_sql::functions::array_order::WITH_ONE_ZERO;
use silt_sql::functions::unbounded::{BOUNDED, MIN_SHOWN_DIGITS, UNBOUNDED};
use silt_sql::types::input::Decimal;

use self::trace::wide::{self, WideCast};
use self::trace::{TracePass, TracedNumber, Tracer, bare_name, rounds, step, with_columns, with_inputs};
use super::rounding::{compare_text, is_constant, is_repeatable};
use super::targets::quoted;
use crate::planner::rewrite;
use crate::request::ResultColumn;

/// Notes in `columns` which of them have become texts.
pub(crate) fn apply(plan: LogicalPlan, settings: &QuerySettings, columns: &mut [ResultColumn]) -> Result<LogicalPlan> {
    let has_wide_cast = has(&plan, |expr| WideCast::of(expr).is_some())?;
    if !has_wide_cast && !has(&plan, rounds)? {
        return Ok(plan);
    }
    let run = |plan: LogicalPlan, pass: &TracePass| {
        let regroup = |node: LogicalPlan| {
            let groups = wide::regroup(&node, Tracer::new(&node.inputs(), pass));
            Ok(Transformed::yes(groups.unwrap_or(node)))
        };
        let plan = if has_wide_cast { plan.transform_up_with_subqueries(regroup)?.data } else { plan };
        plan.transform_up_with_subqueries(|node| use_keys(node, pass).map(Transformed::yes)).map(|it| it.data)
    };
    // Two groups whose numbers round alike would both match one rounded number, here or in a later query, and so double its row.
    let stores_numbers =
        settings.is_stored && plan.schema().columns().into_iter().any(|it| is_long(&it.into(), plan.schema()));
    let mut pass = TracePass::new(!stores_numbers, has_wide_cast);
    let mut keyed = run(plan.clone(), &pass);
    if pass.splits_groups && pass.matches_rounded.get() {
        pass = TracePass::new(false, has_wide_cast);
        keyed = run(plan, &pass);
    }
    let mut plan = keyed?;
    if settings.is_shown {
        plan = shown::apply(&plan, &pass, columns).unwrap_or(plan);
    }
    match has(&plan, |expr| matches!(expr, Expr::ScalarFunction(call) if call.func == *NUMERIC_DIV))? {
        true => refine_small_quotients(plan, &pass.keeping_groups()),
        false => Ok(plan),
    }
}

/// It goes from the root down, so that each number is traced before the arithmetic below it has changed.
fn refine_small_quotients(original: LogicalPlan, pass: &TracePass) -> Result<LogicalPlan> {
    let below = |plan| refine_small_quotients(plan, pass).map(Transformed::yes);
    let original = original.map_subqueries(below)?.data;
    let inputs = original.inputs();
    if inputs.is_empty() {
        return Ok(original);
    }
    let (mut tracer, mut has_changed) = (Tracer::new(&inputs, pass), false);
    let changed = rewrite::each_root(original.clone(), |root| {
        let refined = small::refine(root, &inputs, &mut tracer)?;
        has_changed |= refined.transformed;
        Ok(refined.data)
    })?;
    if !has_changed {
        return Ok(original.map_children(below)?.data);
    }
    let inputs = tracer.inputs.into_iter().map(|input| refine_small_quotients(input, pass));
    rebuilt(&original, changed.data, inputs.collect::<Result<_>>()?)
}

/// A changed node over its wider inputs, with the columns that it had.
fn rebuilt(original: &LogicalPlan, node: LogicalPlan, inputs: Vec<LogicalPlan>) -> Result<LogicalPlan> {
    let node = with_inputs(node, inputs).ok_or_else(failed)?;
    if node.schema().fields().len() == original.schema().fields().len() {
        return Ok(node);
    }
    with_columns(original, Vec::new(), node).ok_or_else(failed)
}

fn failed() -> DataFusionError {
    internal_datafusion_err!("a plan could not be given the keys of its numbers")
}

/// Whether a subquery has come to compare the key of a number or of a row that belongs to an outer query.
pub(crate) fn has_outer_key(plan: &LogicalPlan) -> Result<bool> {
    has(plan, |expr| {
        matches!(expr, Expr::ScalarFunction(call) if [&*UNBOUNDED, &*WITH_ONE_ZERO].contains(&&call.func))
            && expr.contains_outer()
    })
}

fn has(plan: &LogicalPlan, is_wanted: fn(&Expr) -> bool) -> Result<bool> {
    let stop_at = |found: bool| if found { TreeNodeRecursion::Stop } else { TreeNodeRecursion::Continue };
    let search = |root: &Expr| root.exists(|expr| Ok(is_wanted(expr))).map(stop_at);
    Ok(plan.apply_with_subqueries(|node| node.apply_expressions(search))? == TreeNodeRecursion::Stop)
}

/// The node keeps its columns.
fn use_keys(original: LogicalPlan, pass: &TracePass) -> Result<LogicalPlan> {
    if original.inputs().is_empty() {
        return Ok(original);
    }
    let mut tracer = Tracer::new(&original.inputs(), pass);
    let (orders_windows, mut has_changed) = (!has_range_offset(&original), false);
    let changed = rewrite::each_expr(original.clone(), |mut expr| {
        has_changed |= use_keys_in(&mut expr, &mut tracer, orders_windows);
        Ok(expr)
    });
    let mut node = changed?.data;
    let mut added_keys = |values: Vec<Expr>| {
        let keys =
            values.iter().filter(|value| is_repeatable(value)).filter_map(|value| tracer.recompute([value])?.pop());
        Vec::from_iter(keys.map(|traced| traced.key().alias(pass.new_name())))
    };
    match &mut node {
        LogicalPlan::Aggregate(_) | LogicalPlan::Distinct(_) if !pass.splits_groups => {}
        LogicalPlan::Aggregate(totals) if !matches!(totals.group_expr[..], [Expr::GroupingSet(_)]) => {
            let keys = added_keys(totals.group_expr.clone());
            has_changed |= !keys.is_empty();
            totals.group_expr.extend(keys);
        }
        LogicalPlan::Distinct(Distinct::All(input)) => {
            let keys = added_keys(input.schema().columns().into_iter().map(Expr::Column).collect());
            if !keys.is_empty() {
                has_changed = true;
                tracer.inputs[0] = with_columns(input, keys, tracer.inputs[0].clone()).ok_or_else(failed)?;
            }
        }
        LogicalPlan::Distinct(Distinct::On(on)) => {
            let sorted = on.sort_expr.iter_mut().flatten().map(|key| &mut key.expr);
            has_changed |= use_own_keys(on.on_expr.iter_mut().chain(sorted), &mut tracer);
        }
        LogicalPlan::Sort(sort) => {
            has_changed |= use_own_keys(sort.expr.iter_mut().map(|it| &mut it.expr), &mut tracer)
        }
        LogicalPlan::Join(join) => {
            for (left, right) in &mut join.on {
                has_changed |= use_common_keys(vec![left, right], &mut tracer);
            }
        }
        _ => {}
    }
    if has_changed { rebuilt(&original, node, tracer.inputs) } else { Ok(original) }
}

/// Returns whether it has changed the expression.
fn use_keys_in(expr: &mut Expr, tracer: &mut Tracer<'_>, orders_windows: bool) -> bool {
    use Operator::*;
    let (schema, splits_groups) = (Arc::clone(&tracer.schema), tracer.pass.splits_groups);
    if compare_text(expr, &schema).is_some() {
        return false;
    }
    if let Some(narrowed) = wide::narrowed(expr, tracer) {
        *expr = narrowed;
        return true;
    }
    match expr {
        Expr::BinaryExpr(it)
            if matches!(it.op, Eq | NotEq | Lt | LtEq | Gt | GtEq | IsDistinctFrom | IsNotDistinctFrom) =>
        {
            use_common_keys(vec![&mut it.left, &mut it.right], tracer)
        }
        Expr::Between(it) => use_common_keys(vec![&mut it.expr, &mut it.low, &mut it.high], tracer),
        Expr::InList(it) => use_common_keys(std::iter::once(&mut *it.expr).chain(&mut it.list).collect(), tracer),
        Expr::Case(Case { expr: Some(subject), when_then_expr, .. }) => {
            let whens = when_then_expr.iter_mut().map(|(when, _)| &mut **when);
            use_common_keys(std::iter::once(&mut **subject).chain(whens).collect(), tracer)
        }
        // It may be null because of a comparison.
        Expr::IsNull(number) | Expr::IsNotNull(number) if matches!(&**number, Expr::ScalarFunction(call) if call.name() == "nullif") => {
            use_common_keys(vec![number], tracer)
        }
        Expr::InSubquery(it) if it.subquery.outer_ref_columns.is_empty() && is_long(&it.expr, &schema) => {
            let keys = tracer.attempt(|tracer| {
                let needle = tracer.start(&it.expr)?;
                let (rows, origin) = tracer.first_column(&it.subquery, TracedNumber::key)?;
                needle.origin.with(origin)?.is_recomputed().then(|| (needle.key(), rows))
            });
            keys.map(|keys| (*it.expr, it.subquery) = keys).is_some()
        }
        Expr::AggregateFunction(call) if call.params.distinct && call.func.name() == "count" => {
            use_own_keys(&mut call.params.args, tracer)
        }
        Expr::AggregateFunction(call)
            if !call.params.distinct && ["_agg", "_value"].iter().any(|end| call.func.name().ends_with(end)) =>
        {
            use_own_keys(call.params.order_by.iter_mut().map(|key| &mut key.expr), tracer)
        }
        Expr::WindowFunction(call) => {
            let sorted = call.params.order_by.iter_mut().map(|key| &mut key.expr).filter(|_| orders_windows);
            use_own_keys(call.params.partition_by.iter_mut().filter(|_| splits_groups).chain(sorted), tracer)
        }
        // The least rounding can change these by a whole unit. The last argument only gives the type of the result.
        Expr::ScalarFunction(call)
            if let ("floor" | "ceil" | "ceiling" | "trunc" | "sign", [number, Expr::Literal(..)]) =
                (bare_name(call.name()), &call.args[..])
                && is_long(number, &schema)
                && let Ok(zero) =
                    Expr::ScalarFunction(call.clone()).get_type(&schema).and_then(|ty| ScalarValue::new_zero(&ty))
                && let Some(traced) = tracer.recompute([number]) =>
        {
            let whole = step(bare_name(call.name()), traced.into_iter().map(|it| it.value));
            *expr = BOUNDED.call(vec![whole, lit(zero)]);
            true
        }
        _ => false,
    }
}

/// Replaces numbers that are compared with each other.
fn use_common_keys(numbers: Vec<&mut Expr>, tracer: &mut Tracer<'_>) -> bool {
    let schema = Arc::clone(&tracer.schema);
    if !numbers.first().is_some_and(|number| is_long(number, &schema)) {
        return false;
    }
    let wide = wide::recompute(numbers.iter().map(|number| &**number), tracer);
    if wide.is_none() && has_shown_number(&numbers, &schema) {
        return false;
    }
    let Some(traced) = wide.or_else(|| tracer.recompute(numbers.iter().map(|number| &**number))) else {
        let varying = numbers.iter().filter(|number| !is_constant(number)).count();
        tracer.pass.matches_rounded.update(|matches| matches || varying > 1);
        return false;
    };
    numbers.into_iter().zip(traced).for_each(|(number, traced)| *number = traced.key());
    true
}

/// Replaces numbers that are each compared with their own values in other rows.
fn use_own_keys<'a>(numbers: impl IntoIterator<Item = &'a mut Expr>, tracer: &mut Tracer<'_>) -> bool {
    numbers.into_iter().fold(false, |has_changed, number| use_common_keys(vec![number], tracer) | has_changed)
}

/// Whether it has the places of a number that may have been rounded.
fn is_long(number: &Expr, schema: &DFSchema) -> bool {
    scale_of(number, schema).is_some_and(|scale| scale >= QUOTIENT_SCALE)
}

fn scale_of(number: &Expr, schema: &DFSchema) -> Option<i8> {
    exact_scale(&number.get_type(schema).ok()?)
}

/// Whether a constant is spelled as the number beside it is shown. A client that sends back a ratio which it has read, as one that
/// asks for its next page does, must find that row again.
fn has_shown_number(numbers: &[&mut Expr], schema: &DFSchema) -> bool {
    let others = numbers.iter().map(|it| uncast(it)).filter(|it| it.as_literal().is_none());
    let shown = others.filter_map(|it| scale_of(it, schema)).max().filter(|&it| it >= QUOTIENT_SCALE);
    shown.is_some_and(|shown| numbers.iter().any(|number| is_shown(number, shown)))
}

/// Whether it is a constant that is spelled as a number of so many places is shown.
fn is_shown(number: &Expr, shown: i8) -> bool {
    let constant = uncast(number);
    let (unscaled, scale) = match (constant.as_literal(), quoted(constant).map(|it| Decimal::from_text(it.as_bytes())))
    {
        (Some(&ScalarValue::Decimal128(Some(unscaled), _, scale)), _) => (unscaled, scale),
        (_, Some(Ok(decimal))) => (decimal.unscaled, decimal.scale as i8),
        _ => return false,
    };
    scale == shown
        || (shown - 4..shown).contains(&scale) && unscaled.unsigned_abs() >= 10_u128.pow(MIN_SHOWN_DIGITS - 1)
}

fn uncast(number: &Expr) -> &Expr {
    match number {
        Expr::Cast(cast) => uncast(&cast.expr),
        Expr::Negative(operand) => uncast(operand),
        Expr::ScalarFunction(call)
            if ["named_cast", "numeric"].contains(&call.name()) && !call.args[0].any_column_refs() =>
        {
            uncast(&call.args[0])
        }
        _ => number,
    }
}

/// Whether a frame adds an offset to the number that its window is sorted by. The calls of a node share their order.
fn has_range_offset(node: &LogicalPlan) -> bool {
    let LogicalPlan::Window(window) = node else { return false };
    let is_offset = |bound: &WindowFrameBound| !bound.is_unbounded() && *bound != WindowFrameBound::CurrentRow;
    let has_offset = |part: &Expr| {
        let Expr::WindowFunction(call) = part else { return Ok(false) };
        let frame = &call.params.window_frame;
        Ok(frame.units == WindowFrameUnits::Range && (is_offset(&frame.start_bound) || is_offset(&frame.end_bound)))
    };
    window.window_expr.iter().any(|call| call.exists(has_offset).unwrap_or(true))
}
