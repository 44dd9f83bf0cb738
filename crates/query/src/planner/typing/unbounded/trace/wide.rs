//! Casts to over 38 digits, such as `n::numeric(65,30)`.
//!
//! As a decimal, that has room for only 8 digits before its point. So whatever compares it, totals it, rounds it, casts it or shows it
//! reads the [traced](super) number instead, and the optimiser drops the decimal once nothing reads it.

use std::sync::Arc;

use datafusion::arrow::datatypes::DataType;
use datafusion::common::{DFSchema, ScalarValue};
use datafusion::functions_aggregate::count::count_udaf;
use datafusion::logical_expr::expr::AggregateFunction;
use datafusion::logical_expr::{Aggregate, Distinct, Expr, ExprSchemable, LogicalPlan, cast, ident, lit};
use silt_sql::functions::arithmetic::{QUOTIENT_SCALE, exact_scale};
use silt_sql::functions::casts::NAMED_CAST;
use silt_sql::functions::sum::EXACT_SUM;
use silt_sql::functions::unbounded::{BOUNDED, UNBOUNDED};

use super::{Provenance, TracedColumn, TracedNumber, Tracer, bare_name, project, step, with_columns};
use crate::planner::typing::rounding::is_repeatable;

/// PostgreSQL's limit.
const MAX_PRECISION: i64 = 1_000;

pub struct WideCast<'a> {
    operand: &'a Expr,
    precision: i64,
    scale: i64,
}

impl<'a> WideCast<'a> {
    pub fn of(expr: &'a Expr) -> Option<Self> {
        let Expr::ScalarFunction(call) = expr else { return None };
        let [Expr::Cast(cast), _, Expr::Literal(ScalarValue::Int64(Some(precision)), _)] = &call.args[..] else {
            return None;
        };
        let DataType::Decimal128(_, scale) = *cast.field.data_type() else { return None };
        (call.func == *NAMED_CAST).then(|| Self { operand: &cast.expr, precision: *precision, scale: scale.into() })
    }

    pub(super) fn trace(self, tracer: &mut Tracer<'_>) -> Option<TracedNumber> {
        let ty = self.operand.get_type(&tracer.schema).ok()?;
        let traced = match exact_scale(&ty) {
            Some(_) => tracer.attempt(|it| it.number(self.operand)),
            None if ty.is_string() || ty.is_floating() || ty.is_null() => {
                // A key that has been regrouped may have been rounded before that.
                let is_key = matches!(self.operand, Expr::ScalarFunction(call) if call.func == *UNBOUNDED);
                let origin = if is_key { Provenance::FromWide } else { Provenance::Wide };
                Some(TracedNumber { value: step("cast", [self.operand.clone()]), origin })
            }
            None => return None,
        };
        let (value, origin) = traced.map_or((self.operand.clone(), Provenance::Opaque), |it| (it.value, it.origin));
        let value = step("limit", [step("round", [value, lit(self.scale)]), lit(self.precision - self.scale)]);
        Some(TracedNumber { value, origin: Provenance::Wide.with(origin)? })
    }
}

/// The traced `value` of a number, with at least the places of its type. A key has lost the zeros at its end.
pub fn with_places(value: Expr, number: &Expr, schema: &DFSchema) -> Option<Expr> {
    Some(step("+", [value, lit(ScalarValue::new_zero(&number.get_type(schema).ok()?).ok()?)]))
}

/// The numbers, if one of them is computed from such a cast.
pub fn recompute<'e>(
    numbers: impl IntoIterator<Item = &'e Expr>,
    tracer: &mut Tracer<'_>,
) -> Option<Vec<TracedNumber>> {
    let is_wide = |numbers: &Vec<TracedNumber>| numbers.iter().any(|number| number.origin.is_wide());
    tracer.pass.has_wide_cast.then(|| tracer.attempt(|tracer| tracer.recompute(numbers).filter(is_wide)))?
}

/// What takes the place of an expression that makes a float or a shorter number of a wide one.
pub fn narrowed(expr: &Expr, tracer: &mut Tracer<'_>) -> Option<Expr> {
    let number = match expr {
        _ if !tracer.pass.has_wide_cast => return None,
        Expr::Cast(cast) => &*cast.expr,
        Expr::ScalarFunction(call) if bare_name(call.name()) == "round" => match &call.args[..] {
            [number, _] => number,
            [number, places, _] if is_scale(places, &expr.get_type(&tracer.schema).ok()?) => number,
            _ => return None,
        },
        _ => return None,
    };
    let (from, to) = (number.get_type(&tracer.schema).ok()?, expr.get_type(&tracer.schema).ok()?);
    let scale = exact_scale(&from)?;
    if !to.is_floating() && exact_scale(&to)? >= scale {
        return None;
    }
    let text = step("text", [recompute([number], tracer)?.pop()?.value]);
    Some(match to {
        _ if to.is_floating() => cast(text, to),
        DataType::Decimal128(precision, scale) => bounded(text, precision, scale),
        _ => cast(bounded(text, 38, 0), to),
    })
}

/// Whether it is a constant that counts the places of this type.
fn is_scale(places: &Expr, ty: &DataType) -> bool {
    match places {
        Expr::Cast(cast) => is_scale(&cast.expr, ty),
        _ => places.as_literal().zip(exact_scale(ty)).is_some_and(|(it, scale)| it.to_string() == scale.to_string()),
    }
}

fn bounded(text: Expr, precision: u8, scale: i8) -> Expr {
    BOUNDED.call(vec![text, lit(ScalarValue::Decimal128(Some(0), precision, scale))])
}

/// Traces `sum` or `avg`. The whole parts and the fractions are added up apart, since each of those fits a decimal.
pub(super) fn total(
    node: &Aggregate,
    call: &AggregateFunction,
    mut below: Tracer<'_>,
    name: String,
) -> Option<TracedColumn> {
    let is_total = ["sum", "avg"].contains(&call.func.name()) && !call.params.distinct;
    let number =
        call.params.args.first().filter(|_| is_total && is_repeatable(&Expr::AggregateFunction(call.clone())))?;
    let scale = exact_scale(&number.get_type(&below.schema).ok()?)?;
    let TracedNumber { value, mut origin } = recompute([number], &mut below)?.pop()?;
    let whole = step("trunc", [value.clone()]);
    let fraction = step("-", [value.clone(), whole.clone()]);
    let parts =
        [(&*EXACT_SUM, bounded(whole, 38, 0)), (&*EXACT_SUM, bounded(fraction, 38, scale)), (&count_udaf(), value)];
    let mut calls = node.aggr_expr.clone();
    let [whole, fraction, count] = parts.map(|(func, argument)| {
        let (mut part, name) = (AggregateFunction { func: Arc::clone(func), ..call.clone() }, below.pass.new_name());
        part.params.args = vec![argument];
        calls.push(Expr::AggregateFunction(part).alias(&name));
        ident(name)
    });
    let mut total = step("+", [whole, fraction]);
    if call.func.name() == "avg" {
        (total, origin) = (step("/", [total, count]), Provenance::FromWide);
    }
    let wider = Aggregate::try_new(Arc::new(below.inputs.pop()?), node.group_expr.clone(), calls).ok()?;
    let plan =
        with_columns(&LogicalPlan::Aggregate(node.clone()), vec![total.alias(&name)], LogicalPlan::Aggregate(wider))?;
    Some(TracedColumn::Added { plan: Box::new(plan), name, origin })
}

/// Whether it is an item that DataFusion has cast to more places than a plain `NUMERIC` has.
pub(super) fn is_widened(item: &Expr) -> bool {
    match item {
        Expr::Alias(alias) => is_widened(&alias.expr),
        Expr::Cast(cast) => exact_scale(cast.field.data_type()).is_some_and(|scale| scale > QUOTIENT_SCALE),
        _ => false,
    }
}

/// Groups by the keys of wide numbers alone, and makes a wide cast of each key again. Returns `None` if there is nothing to change.
pub fn regroup(node: &LogicalPlan, mut tracer: Tracer<'_>) -> Option<LogicalPlan> {
    let mut items = Vec::from_iter(node.schema().columns().into_iter().map(Expr::Column));
    let mut keys = match node {
        LogicalPlan::Aggregate(it) if !matches!(it.group_expr[..], [Expr::GroupingSet(_)]) => it.group_expr.clone(),
        LogicalPlan::Distinct(Distinct::All(_)) => items.clone(),
        _ => return None,
    };
    let (pass, mut has_changed) = (tracer.pass, false);
    for (index, key) in keys.iter_mut().enumerate() {
        let may_regroup = |it: &TracedNumber| it.origin == Provenance::Wide || pass.splits_groups;
        let Some(traced) = tracer.attempt(|it| recompute([&*key], it)?.pop().filter(may_regroup)) else { continue };
        let (name, (table, field)) = (pass.new_name(), node.schema().qualified_field(index));
        *key = traced.key().alias(&name);
        let decimal = cast(step("text", [ident(&name)]), field.data_type().clone());
        items[index] =
            NAMED_CAST.call(vec![decimal, lit(name), lit(MAX_PRECISION)]).alias_qualified(table.cloned(), field.name());
        has_changed = true;
    }
    let input = tracer.inputs.pop().filter(|_| has_changed)?;
    let groups = match node {
        LogicalPlan::Aggregate(it) => {
            LogicalPlan::Aggregate(Aggregate::try_new(input.into(), keys, it.aggr_expr.clone()).ok()?)
        }
        _ => LogicalPlan::Distinct(Distinct::All(project(keys, input)?.into())),
    };
    project(items, groups)
}
