//! The types that operands take, where PostgreSQL and DataFusion choose differently.
//!
//! | operands | DataFusion | PostgreSQL, and so Silt |
//! |---|---|---|
//! | anything and a quoted literal | text, or an error | the literal is read as the other's type |
//! | a float and a decimal | a decimal, which can overflow | a float |
//! | a date and a timestamp | nanoseconds, which end in 2262 | microseconds |
//! | two intervals, compared | months, then days, then time | their whole lengths |
//!
//! Operators are settled while the plan is built, since their result types matter to what is built on them. Lists
//! of operands (`IN`, `CASE`, `UNION` and the like) are settled in one pass afterwards.

use std::sync::Arc;

use datafusion::arrow::datatypes::{DataType, Field, FieldRef};
use datafusion::common::tree_node::Transformed;
use datafusion::common::{DFSchema, Result, ScalarValue, not_impl_err};
use datafusion::logical_expr::expr::InList;
use datafusion::logical_expr::planner::{ExprPlanner, PlannerResult, RawBinaryExpr, TypePlanner};
use datafusion::logical_expr::utils::merge_schema;
use datafusion::logical_expr::{BinaryExpr, Expr, ExprSchemable, LogicalPlan, Operator, cast, lit, when};
use datafusion::sql::sqlparser::ast::{self, BinaryOperator};
use silt_core::Error;
use silt_core::error::SqlState;
use silt_part::arrow_type;
use silt_sql::error::to_datafusion;
use silt_sql::functions::arithmetic::{NUMERIC_DIV, NUMERIC_MUL, exact_scale};
use silt_sql::functions::casts::{NAMED_CAST, TYPED_CASE};
use silt_sql::types::{BaseType, PgType, declared};

use super::quotients::{self, OuterWidths};
use super::targets::{Use, quoted, target};
use super::{calls, keys, sides};
use crate::planner::checks::listed;
use crate::planner::dialect::collectors;
use crate::planner::rewrite;
use crate::planner::tree::syntax::{
    ELEMENT_MARK, EXTREME_MARK, LEFT_TYPE_MARK, LIST_MARK, MERGED_MARK, NEGATED_MARK, WIDER_MARK, is_mark, last_name,
};
use crate::planner::workarounds::correlated::Unnester;
use crate::planner::workarounds::{case_types, copies, correlated, grouping, scalar_nulls, structure, using};

/// Past this, the exact scale of a product leaves too few of 38 digits before the point.
const MAX_PRODUCT_SCALE: i8 = 20;

/// The Arrow types of PostgreSQL's type names.
#[derive(Debug)]
pub(crate) struct TypeNames;

impl TypePlanner for TypeNames {
    fn plan_type_field(&self, name: &ast::DataType) -> Result<Option<FieldRef>> {
        let ty = match name {
            ast::DataType::Custom(name, _) => declared::catalog_type(&last_name(name)),
            _ => declared::planned_type(name),
        };
        Ok(ty.map(|ty| Arc::new(Field::new("", arrow_type(ty), true))))
    }
}

#[derive(Debug)]
pub(crate) struct Operators;

impl ExprPlanner for Operators {
    fn plan_binary_op(&self, raw: RawBinaryExpr, schema: &DFSchema) -> Result<PlannerResult<RawBinaryExpr>> {
        use BinaryOperator::*;
        let RawBinaryExpr { op, mut left, mut right } = raw;
        if matches!(&op, Custom(mark) if mark == NEGATED_MARK) {
            // DataFusion negates an interval, but not the duration that a difference of timestamps is.
            if matches!(left.get_type(schema), Ok(DataType::Duration(_))) {
                cast_to(&mut left, PgType::from(BaseType::Interval).arrow());
            }
            return Ok(PlannerResult::Planned(left));
        }
        if let Custom(mark) = &op
            && [MERGED_MARK, WIDER_MARK, LEFT_TYPE_MARK].contains(&mark.as_str())
        {
            return merged_column(left, mark, schema).map(PlannerResult::Planned);
        }
        if matches!(&op, Custom(mark) if mark == ELEMENT_MARK) {
            if matches!(left.get_type(schema), Ok(DataType::List(_))) {
                return not_impl_err!("an array of several dimensions cannot be cast");
            }
            return Ok(PlannerResult::Planned(left));
        }
        if is_mark(&op) {
            return adjust_marked(left, schema).map(PlannerResult::Planned);
        }
        let function = match op {
            Eq | NotEq | Lt | LtEq | Gt | GtEq => {
                align(vec![&mut left, &mut right], schema, Use::Compared).map(|()| None)?
            }
            Plus | Minus | Multiply | Divide | Modulo => arithmetic(&op, &mut left, &mut right, schema)?,
            StringConcat => {
                let nulls =
                    [&mut left, &mut right].into_iter().filter(|it| it.as_literal() == Some(&ScalarValue::Null));
                // It stays a literal, and so may yet be read as `JSONB`.
                nulls.for_each(|null| *null = lit(ScalarValue::Utf8(None)));
                // DataFusion would take a UUID for bytes.
                match (left.get_type(schema), right.get_type(schema)) {
                    (Ok(DataType::FixedSizeBinary(_)), Ok(ty)) if ty.is_string() => {
                        left = cast(left, DataType::Utf8View)
                    }
                    (Ok(ty), Ok(DataType::FixedSizeBinary(_))) if ty.is_string() => {
                        right = cast(right, DataType::Utf8View)
                    }
                    _ => {}
                }
                None
            }
            _ => None,
        };
        Ok(match function {
            Some(function) => PlannerResult::Planned(function.call(vec![left, right])),
            None => PlannerResult::Original(RawBinaryExpr { op, left, right }),
        })
    }
}

/// Casts the operands, and returns the function to use if DataFusion's operator will not do.
fn arithmetic(
    op: &BinaryOperator,
    left: &mut Expr,
    right: &mut Expr,
    schema: &DFSchema,
) -> Result<Option<&'static silt_sql::functions::LazyUdf>> {
    use BinaryOperator::*;
    if matches!(op, Plus | Minus) {
        check_extremes([left, right], schema)?;
    }
    align(vec![left, right], schema, Use::Computed)?;
    let (Ok(a), Ok(b)) = (left.get_type(schema), right.get_type(schema)) else { return Ok(None) };
    Ok(match (op, exact_scale(&a).zip(exact_scale(&b))) {
        (Divide, Some(_)) if a.is_decimal() || b.is_decimal() => Some(&NUMERIC_DIV),
        (Multiply, Some((a, b))) if a + b > MAX_PRODUCT_SCALE => Some(&NUMERIC_MUL),
        _ => None,
    })
}

/// `1e40` is a float here, and a `NUMERIC` in PostgreSQL. That hardly shows in a product, but `1e40 + 1` would lose its 1.
fn check_extremes(operands: [&Expr; 2], schema: &DFSchema) -> Result<()> {
    fn is_extreme(operand: &Expr) -> bool {
        match operand {
            Expr::Negative(operand) => is_extreme(operand),
            Expr::ScalarFunction(call) => call.func == *NAMED_CAST && call.args.get(1) == Some(&lit(EXTREME_MARK)),
            _ => false,
        }
    }
    let is_float = |operand: &Expr| !is_extreme(operand) && operand.get_type(schema).is_ok_and(|ty| ty.is_floating());
    if operands.into_iter().any(is_extreme) && !operands.into_iter().any(is_float) {
        let error = Error::invalid(SqlState::OUT_OF_RANGE, "numeric value out of range: it needs more than 38 digits");
        return Err(to_datafusion(error.with_hint("Cast the number to float8.")));
    }
    Ok(())
}

/// Casts those of the operands for which DataFusion would choose badly, and leaves the rest to it.
fn align(mut operands: Vec<&mut Expr>, schema: &DFSchema, usage: Use) -> Result<()> {
    if operands.iter().any(|operand| quoted(operand).is_some()) {
        for operand in &mut operands {
            if let Expr::ScalarSubquery(query) = operand {
                query.subquery = sides::settle_item(LogicalPlan::clone(&query.subquery))?.into();
            }
        }
    }
    let mut operands: Vec<_> =
        operands.into_iter().filter_map(|operand| Some((operand.get_type(schema).ok()?, operand))).collect();
    let known: Vec<_> =
        operands.iter().filter(|(_, operand)| quoted(operand).is_none()).map(|(ty, _)| ty.clone()).collect();
    if usage == Use::Compared && known.contains(&DataType::Date32) {
        for (ty, operand) in operands.iter_mut().filter(|(_, operand)| is_midnight(operand, schema)) {
            // Casting the constant, not the column, lets a scan prune by it.
            *ty = DataType::Date32;
            cast_to(operand, DataType::Date32);
        }
    }
    let known: Vec<_> =
        operands.iter().filter(|(_, operand)| quoted(operand).is_none()).map(|(ty, _)| ty.clone()).collect();
    for (ty, operand) in operands {
        if let Some(target) = target(&ty, quoted(operand), &known, usage)?.filter(|target| *target != ty) {
            cast_to(operand, target);
        }
    }
    Ok(())
}

/// Whether it is a date plus or minus whole days.
fn is_midnight(expr: &Expr, schema: &DFSchema) -> bool {
    let Expr::ScalarFunction(call) = expr else { return false };
    let [date, Expr::Literal(ScalarValue::IntervalMonthDayNano(Some(interval)), _)] = &call.args[..] else {
        return false;
    };
    call.name().starts_with(['+', '-'])
        && interval.nanoseconds == 0
        && date.get_type(schema).ok() == Some(DataType::Date32)
}

fn cast_to(expr: &mut Expr, ty: DataType) {
    *expr = cast(std::mem::take(expr), ty);
}

/// Settles the lists of operands in every node, and chooses the overload of each call.
pub(crate) fn align_all(plan: LogicalPlan, unnester: Unnester) -> Result<LogicalPlan> {
    // Once one node's columns have changed, so may those of any above it.
    let mut is_stale = false;
    let outer = OuterWidths::of(&plan)?;
    let aligned = plan.transform_up_with_subqueries(|mut node| {
        if let LogicalPlan::Union(union) = node {
            return sides::align_union(union, &mut is_stale).map(Transformed::yes);
        }
        if let LogicalPlan::RecursiveQuery(query) = &node {
            sides::check_rounds(query)?;
        }
        if let Some(aligned) = sides::align_matched(&node)? {
            is_stale = true;
            node = aligned;
        }
        if let Some(wider) = structure::widened(&node)? {
            is_stale = true;
            node = wider;
        }
        let inputs: Vec<_> = node.inputs().into_iter().cloned().collect();
        let (schema, is_filter) =
            (merge_schema(&node.inputs()), matches!(node, LogicalPlan::Filter(_) | LogicalPlan::Join(_)));
        let aligned = rewrite::each_expr(node, |mut expr| {
            round_as_float(&mut expr, &inputs, &outer, &schema)?;
            let mut expr = listed::resolve(expr, &schema)?;
            align_list(&mut expr, &schema)?;
            is_stale |= read_quoted_fractions(&mut expr, &inputs, &outer, &schema, is_stale);
            match structure::repair(expr, &schema)? {
                // The type of a branch may have changed, so each `CASE` is declared afresh.
                case @ Expr::Case(_) => case_types::declare_type(case, &schema),
                Expr::ScalarFunction(mut call) if call.func == *TYPED_CASE => Ok(call.args.swap_remove(0)),
                Expr::ScalarFunction(call) => Ok(calls::adapt(call, &schema)),
                Expr::BinaryExpr(binary) => divide(binary, &inputs, &outer, &schema, &mut is_stale),
                Expr::OuterReferenceColumn(field, column) => Ok(scalar_nulls::outer_reference(&field, column)),
                Expr::ScalarSubquery(query) if scalar_nulls::hides_null(&query) => {
                    is_stale = true;
                    scalar_nulls::admit_null(query, &schema, unnester)
                }
                other if unnester == Unnester::Silt => correlated::by_length(other, &schema),
                other => correlated::recast(other, &schema, is_filter),
            }
        })?;
        let aligned = aligned.map_data(grouping::match_arguments_to_keys)?;
        let aligned = if is_stale { aligned.map_data(LogicalPlan::recompute_schema)? } else { aligned };
        if let Some(grouped) = keys::with_exact_groups(&aligned.data)? {
            is_stale = true;
            return Ok(Transformed::yes(grouped));
        }
        if !is_filter || unnester == Unnester::Silt {
            return Ok(aligned);
        }
        let minded = aligned
            .data
            .map_expressions(|condition| correlated::mind_nulls(condition, &schema, true).map(Transformed::yes))?;
        if let LogicalPlan::Filter(filter) = &minded.data
            && let Some(wider) = correlated::tell_apart(filter)?
        {
            is_stale = true;
            return Ok(Transformed::yes(wider));
        }
        Ok(minded)
    })?;
    Ok(aligned.data)
}

/// A half of a float goes to the even number. So must that of `date_part('day', d) / 4`, which is a float only in PostgreSQL.
/// The result keeps its type, as stored views and recursive queries expect.
fn round_as_float(expr: &mut Expr, inputs: &[LogicalPlan], outer: &OuterWidths, schema: &DFSchema) -> Result<()> {
    let is_float = |value: &Expr| {
        value.get_type(schema).is_ok_and(|ty| ty.is_decimal())
            && quotients::is_float(value, &Vec::from_iter(inputs), outer, schema)
    };
    match expr {
        Expr::Cast(it) if it.field.data_type().is_integer() && is_float(&it.expr) => {
            cast_to(&mut it.expr, DataType::Float64);
        }
        Expr::ScalarFunction(call) if call.name() == "round" && matches!(&call.args[..], [it] if is_float(it)) => {
            let ty = call.args[0].get_type(schema)?;
            let rounded = call.func.call(vec![cast(call.args.remove(0), DataType::Float64)]);
            call.args.push(cast(listed::resolve(rounded, schema)?, ty));
        }
        _ => {}
    }
    Ok(())
}

/// A quoted literal beside an integer that is a `NUMERIC` in PostgreSQL, such as `sum(bigint)`, may have a fraction.
/// Returns whether one has been given another type.
fn read_quoted_fractions(
    expr: &mut Expr,
    inputs: &[LogicalPlan],
    outer: &OuterWidths,
    schema: &DFSchema,
    is_stale: bool,
) -> bool {
    let mut operands: Vec<&mut Expr> = match expr {
        Expr::BinaryExpr(it) if it.op != Operator::StringConcat => vec![&mut it.left, &mut it.right],
        Expr::Between(it) => vec![&mut it.expr, &mut it.low, &mut it.high],
        Expr::InList(it) => std::iter::once(&mut *it.expr).chain(&mut it.list).collect(),
        _ => return false,
    };
    let as_decimal = |operand: &Expr| {
        let Expr::Cast(it) = operand else { return None };
        let text = quoted(&it.expr).filter(|_| it.field.data_type().is_integer())?;
        let known = [DataType::Decimal128(38, 0)];
        let ty = target(&DataType::Utf8, Some(text), &known, Use::Compared).ok()??;
        text.trim().parse::<i64>().is_err().then(|| cast(lit(text), ty))
    };
    let is_numeric = |it: &Expr| {
        // A quotient of such integers has become a decimal since the literal was cast.
        is_stale && it.get_type(schema).is_ok_and(|ty| ty.is_decimal())
            || quotients::keeps_fraction([it, it], &Vec::from_iter(inputs), outer, schema) == Some(true)
    };
    if !operands.iter().any(|it| as_decimal(it).is_some()) || !operands.iter().any(|it| is_numeric(it)) {
        return false;
    }
    for operand in &mut operands {
        if let Some(decimal) = as_decimal(operand) {
            **operand = decimal;
        }
    }
    true
}

/// Keeps the fraction of a quotient if PostgreSQL would, and then settles again the operators that may be above one.
fn divide(
    binary: BinaryExpr,
    inputs: &[LogicalPlan],
    outer: &OuterWidths,
    schema: &DFSchema,
    is_stale: &mut bool,
) -> Result<Expr> {
    let BinaryExpr { mut left, op, mut right } = binary;
    // The type must be the same whether or not a parameter is null, since a driver keeps its first description.
    let is_integer = |operand: &Expr| operand.get_type(schema).is_ok_and(|ty| ty.is_integer() || ty.is_null());
    if op == Operator::Divide && is_integer(&right) && is_integer(&left) {
        let Some(keeps_fraction) = quotients::keeps_fraction([&left, &right], &Vec::from_iter(inputs), outer, schema)
        else {
            return not_impl_err!("this quotient is too complex: cast its operands");
        };
        if keeps_fraction {
            *is_stale = true;
            for operand in [&mut left, &mut right] {
                if operand.get_type(schema)?.is_null() {
                    cast_to(operand, DataType::Int64);
                }
            }
            return Ok(NUMERIC_DIV.call(vec![*left, *right]));
        }
    }
    let function = match op {
        Operator::Divide if *is_stale => arithmetic(&BinaryOperator::Divide, &mut left, &mut right, schema)?,
        Operator::Multiply if *is_stale => arithmetic(&BinaryOperator::Multiply, &mut left, &mut right, schema)?,
        // Beside `||`, a quoted literal is a text, whatever the other operand is.
        _ if *is_stale && op != Operator::StringConcat => {
            align(vec![&mut left, &mut right], schema, Use::Computed).map(|()| None)?
        }
        _ => None,
    };
    Ok(match function {
        Some(function) => function.call(vec![*left, *right]),
        None => Expr::BinaryExpr(BinaryExpr { left, op, right }),
    })
}

/// Adjusts an expression that was [marked](crate::planner::tree::syntax::mark), now that its operands have types.
fn adjust_marked(mut expr: Expr, schema: &DFSchema) -> Result<Expr> {
    if matches!(expr, Expr::AggregateFunction(_) | Expr::WindowFunction(_)) {
        return collectors::adjust(expr, schema);
    }
    if let Some(case) = nullif_of_unlike_types(&expr, schema)? {
        return Ok(case);
    }
    copies::hide_nested_conditions(&mut expr);
    copies::hide_nested_results(&mut expr);
    align_list(&mut expr, schema)?;
    case_types::declare_type(expr, schema)
}

/// `nullif` gives its first argument as it is, if `=` compares the two without a cast. A `DATE` stays one beside a `TIMESTAMP`.
fn nullif_of_unlike_types(expr: &Expr, schema: &DFSchema) -> Result<Option<Expr>> {
    use DataType::*;
    let Expr::ScalarFunction(call) = expr else { return Ok(None) };
    let ("nullif", [value, other]) = (call.name(), &call.args[..]) else { return Ok(None) };
    let are_unlike = match (value.get_type(schema), other.get_type(schema)) {
        (Ok(Date32), Ok(Timestamp(..))) | (Ok(Timestamp(_, None)), Ok(Timestamp(_, Some(_)))) => true,
        (Ok(Float32), Ok(other)) => other.is_numeric() && other != Float32,
        // Here `=` does cast the first, but not to a `REAL`.
        (Ok(own), Ok(Float32)) if exact_scale(&own).is_some() => {
            return Ok(Some(call.func.call([value, other].map(|it| cast(it.clone(), Float64)).into())));
        }
        _ => false,
    };
    if !are_unlike {
        return Ok(None);
    }
    // It must be computed only once, so it is widened and then narrowed again.
    if value.is_volatile() {
        let own = value.get_type(schema)?;
        let wide = match own {
            Float32 => Float64,
            Date32 => other.get_type(schema)?,
            // A local time that its zone skips would come back as another.
            _ => {
                return not_impl_err!(
                    "nullif cannot compare a volatile TIMESTAMP with a TIMESTAMPTZ: cast one of them"
                );
            }
        };
        let widened = call.func.call(vec![cast(value.clone(), wide.clone()), cast(other.clone(), wide)]);
        return Ok(Some(NAMED_CAST.call(vec![cast(widened, own.clone()), lit(own.to_string())])));
    }
    let (mut left, mut right) = (value.clone(), other.clone());
    align(vec![&mut left, &mut right], schema, Use::Compared)?;
    let null = lit(ScalarValue::try_new_null(&value.get_type(schema)?)?);
    when(left.eq(right), null).otherwise(value.clone()).map(Some)
}

/// The value of a column that `USING` merges comes from one side alone, so that a query may group by that side's column.
fn merged_column(mut either: Expr, mark: &str, schema: &DFSchema) -> Result<Expr> {
    let Expr::ScalarFunction(call) = &mut either else { return Ok(either) };
    let (kept, type_name) = (call.args[0].clone(), call.args.drain(2..).next());
    if mark == LEFT_TYPE_MARK && kept.get_type(schema)?.is_string() {
        if let Some(name) = type_name {
            return Ok(NAMED_CAST.call(vec![cast(kept, DataType::Utf8View), name]));
        }
        // Of two types of string, a `CASE` has that of its `ELSE`.
        return adjust_marked(when(lit(true), kept).otherwise(call.args[1].clone())?, schema);
    }
    if using::width(&kept.get_type(schema)?) >= using::width(&call.args[1].get_type(schema)?) {
        return Ok(kept);
    }
    let other = call.args[1].clone();
    let common = adjust_marked(either, schema)?.get_type(schema)?;
    if mark == WIDER_MARK && other.get_type(schema)? == common {
        return Ok(other);
    }
    Ok(NAMED_CAST.call(vec![cast(kept, common), lit(MERGED_MARK)]))
}

/// The constants of an `IN` list take the type that they have in common with its subject, and that may be `REAL`.
fn round_items_to_reals(within: &mut InList, schema: &DFSchema) {
    let marked = |item: &Expr| match item {
        Expr::ScalarFunction(call)
            if call.func == *NAMED_CAST && call.args.last().and_then(quoted) == Some(LIST_MARK) =>
        {
            Some(call.args[0].clone())
        }
        _ => None,
    };
    let Some((item, plain)) = within.list.iter_mut().find_map(|item| marked(item).map(|plain| (item, plain))) else {
        return;
    };
    *item = plain;
    let constants = Vec::from_iter(within.list.iter_mut().filter(|item| !item.any_column_refs()));
    let types = constants.iter().map(|item| &**item).chain([&*within.expr]).flat_map(|value| value.get_type(schema));
    let types = Vec::from_iter(types);
    if constants.len() > 1 && types.contains(&DataType::Float32) && !types.contains(&DataType::Float64) {
        let is_exact = |item: &&mut Expr| item.get_type(schema).is_ok_and(|ty| exact_scale(&ty).is_some());
        constants.into_iter().filter(is_exact).for_each(|item| cast_to(item, DataType::Float32));
    }
}

fn align_list(expr: &mut Expr, schema: &DFSchema) -> Result<()> {
    match expr {
        Expr::InList(within) => {
            round_items_to_reals(within, schema);
            align([&mut *within.expr].into_iter().chain(&mut within.list).collect(), schema, Use::Compared)
        }
        Expr::Between(range) => align(vec![&mut range.expr, &mut range.low, &mut range.high], schema, Use::Compared),
        Expr::BinaryExpr(BinaryExpr { left, op: Operator::IsDistinctFrom | Operator::IsNotDistinctFrom, right }) => {
            align(vec![left, right], schema, Use::Compared)
        }
        Expr::Case(case) => {
            let (whens, thens): (Vec<_>, Vec<_>) =
                case.when_then_expr.iter_mut().map(|(when, then)| (&mut **when, &mut **then)).unzip();
            if let Some(subject) = &mut case.expr {
                align([&mut **subject].into_iter().chain(whens).collect(), schema, Use::Compared)?;
            }
            align(thens.into_iter().chain(case.else_expr.as_deref_mut()).collect(), schema, Use::Chosen)
        }
        Expr::ScalarFunction(call) if listed::OF_ONE_TYPE.contains(&call.name()) => {
            align(call.args.iter_mut().collect(), schema, Use::Chosen)
        }
        _ => Ok(()),
    }
}
