//! The types that operands take, where PostgreSQL and DataFusion choose differently.
//!
//! | operands | DataFusion | PostgreSQL, and so Silt |
//! |---|---|---|
//! | anything and a quoted literal | text, or an error | the literal is read as the other's type |
//! | a float and a decimal | a decimal, which can overflow | a float |
//! | decimals of unlike scales, or too many digits | one scale, or an error | a [plain `NUMERIC`](numbers) |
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
use itertools::Itertools;
use silt_core::Error;
use silt_core::error::SqlState;
use silt_part::arrow_type;
use silt_sql::error::to_datafusion;
use silt_sql::functions::casts::{NAMED_CAST, TYPED_CASE};
use silt_sql::functions::numeric::NUMERIC_NEG;
use silt_sql::plan_walk::WalkPlan;
use silt_sql::types::{BaseType, NUMERIC, PgType, declared};
use silt_syntax::checks::listed;
use silt_syntax::dialect::collectors;
use silt_syntax::numbers::{self, MaxDigits, innermost, is_exact, is_number, with_innermost};
use silt_syntax::tree::syntax::{
    CELL_MARK, ELEMENT_MARK, LEFT_TYPE_MARK, LIST_MARK, MERGED_MARK, NEGATED_MARK, POSITIVE_MARK, ROUND_MARK,
    TERM_MARK, WIDER_MARK, is_mark, last_name,
};

use super::targets::{Use, quoted, target, with_quoted_numbers};
use super::{calls, cells, keys, pairs, sides, zero_sums};
use crate::planner::rewrite;
use crate::planner::workarounds::correlated::Unnester;
use crate::planner::workarounds::{case_types, copies, correlated, grouping, scalar_nulls, structure, using};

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
        if let Custom(mark) = &op {
            match mark.as_str() {
                NEGATED_MARK => return Ok(PlannerResult::Planned(negated(left, schema))),
                POSITIVE_MARK => return positive(left, schema).map(PlannerResult::Planned),
                CELL_MARK => return cells::disguised(left, schema).map(PlannerResult::Planned),
                // DataFusion will not cast an integer to the plain `NUMERIC` of a first term, but it casts a null to anything.
                ROUND_MARK if left.get_type(schema).is_ok_and(|ty| ty.is_integer()) => {
                    return Ok(PlannerResult::Planned(TYPED_CASE.call(vec![left, lit(ScalarValue::Null)])));
                }
                TERM_MARK | ROUND_MARK => return Ok(PlannerResult::Planned(with_any_scale(left, schema))),
                _ => {}
            }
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
        let computed = match op {
            Eq | NotEq | Lt | LtEq | Gt | GtEq => {
                align(vec![&mut left, &mut right], schema, Use::Compared).map(|()| None)?
            }
            Plus => arithmetic(Operator::Plus, &mut left, &mut right, schema)?,
            Minus => arithmetic(Operator::Minus, &mut left, &mut right, schema)?,
            Multiply => arithmetic(Operator::Multiply, &mut left, &mut right, schema)?,
            Divide => arithmetic(Operator::Divide, &mut left, &mut right, schema)?,
            Modulo => arithmetic(Operator::Modulo, &mut left, &mut right, schema)?,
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
        Ok(match computed {
            Some(computed) => PlannerResult::Planned(computed),
            None if op == Minus
                && [&left, &right].iter().all(|it| it.get_type(schema).ok() == Some(DataType::Date32)) =>
            {
                PlannerResult::Planned(cast(left - right, DataType::Int32))
            }
            None => PlannerResult::Original(RawBinaryExpr { op, left, right }),
        })
    }

    fn plan_array_literal(&self, mut items: Vec<Expr>, schema: &DFSchema) -> Result<PlannerResult<Vec<Expr>>> {
        let has_quoted_numbers = items.iter().any(|item| quoted(item).is_some())
            && items.iter().any(|item| item.get_type(schema).is_ok_and(|ty| is_number(&ty)));
        if has_quoted_numbers || items.iter().any(|item| holds_numerics(item, schema)) {
            align(items.iter_mut().collect(), schema, Use::Chosen)?;
        }
        Ok(PlannerResult::Original(items))
    }
}

fn holds_numerics(value: &Expr, schema: &DFSchema) -> bool {
    value.get_type(schema).is_ok_and(|ty| numbers::is_numeric(innermost(&ty)))
}

fn negated(mut operand: Expr, schema: &DFSchema) -> Expr {
    match operand.get_type(schema) {
        Ok(NUMERIC) => return NUMERIC_NEG.call(vec![operand]),
        // DataFusion negates an interval, but not the duration that a difference of timestamps is.
        Ok(DataType::Duration(_)) => cast_to(&mut operand, PgType::from(BaseType::Interval).arrow()),
        _ => {}
    }
    Expr::Negative(operand.into())
}

fn positive(operand: Expr, schema: &DFSchema) -> Result<Expr> {
    match operand.get_type(schema)? {
        ty if is_number(&ty) || matches!(ty, DataType::Interval(_)) => Ok(operand),
        ty => {
            let message = format!("operator does not exist: + {}", PgType::of(&ty));
            Err(to_datafusion(Error::invalid(SqlState::UNDEFINED_FUNCTION, message)))
        }
    }
}

/// The value, as a plain `NUMERIC` if it is a decimal.
fn with_any_scale(value: Expr, schema: &DFSchema) -> Expr {
    match value.get_type(schema) {
        Ok(ty) if innermost(&ty).is_decimal() => cast(value, with_innermost(&ty, NUMERIC)),
        _ => value,
    }
}

/// Casts the operands. If DataFusion's operator will not do, it takes them, and returns what to compute instead.
fn arithmetic(op: Operator, left: &mut Expr, right: &mut Expr, schema: &DFSchema) -> Result<Option<Expr>> {
    align(vec![left, right], schema, Use::Computed)?;
    let (Ok(a), Ok(b)) = (left.get_type(schema), right.get_type(schema)) else { return Ok(None) };
    let function = numbers::plain_operator(op, [(left, &a), (right, &b)], schema);
    Ok(function.map(|function| numbers::operate(function, std::mem::take(left), std::mem::take(right))))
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
    let typed = known.len();
    let mut known = with_quoted_numbers(known, operands.iter().filter_map(|(_, operand)| quoted(operand)))?;
    let digits = operands.iter().filter_map(|(ty, operand)| MaxDigits::of_operand(operand, ty));
    if usage == Use::Compared
        && !numbers::share_a_decimal(digits.chain(known[typed..].iter().filter_map(MaxDigits::of)))
    {
        known.push(NUMERIC);
    }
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
    let aligned = plan.transform_up_throughout(|mut node| {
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
        if let LogicalPlan::Values(values) = &node
            && let Some(wider) = cells::widened(values)?
        {
            is_stale = true;
            node = wider;
        }
        if let Some(wider) = structure::widened(&node)? {
            is_stale = true;
            node = wider;
        }
        let (schema, is_filter) =
            (merge_schema(&node.inputs()), matches!(node, LogicalPlan::Filter(_) | LogicalPlan::Join(_)));
        let aligned = rewrite::each_expr(node, |expr| {
            let mut expr = listed::resolve(with_wide_subject_in_any(expr, &schema), &schema)?;
            align_list(&mut expr, &schema)?;
            match structure::repair(expr, &schema)? {
                // The type of a branch may have changed, so each `CASE` is declared afresh.
                case @ Expr::Case(_) => case_types::declare_type(case, &schema),
                Expr::ScalarFunction(mut call) if call.func == *TYPED_CASE => Ok(call.args.swap_remove(0)),
                Expr::ScalarFunction(call) => Ok(calls::adapt(call, &schema)),
                Expr::BinaryExpr(binary) if is_stale => settle_again(binary, &schema),
                Expr::Negative(operand) if is_stale => Ok(negated(*operand, &schema)),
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
            .map_exprs(|condition| correlated::mind_nulls(condition, &schema, true).map(Transformed::yes))?;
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

/// `= ANY` compares an exact number and a `REAL` as doubles, as `=` does. Its signature would make `REAL`s of both, and would
/// hold a quoted number to the digits of the elements' type.
fn with_wide_subject_in_any(mut expr: Expr, schema: &DFSchema) -> Expr {
    if let Expr::ScalarFunction(call) = &mut expr
        && call.name() == "compare_with_any"
        && let [value, array, _] = &mut call.args[..]
        && let (Ok(own), Ok(array)) = (value.get_type(schema), array.get_type(schema))
    {
        let pair = [&own, innermost(&array)];
        if pair.contains(&&DataType::Float32) && pair.into_iter().any(is_exact) {
            cast_to(value, DataType::Float64);
        } else if quoted(value).is_some() && pair[1].is_decimal() {
            cast_to(value, NUMERIC);
        }
    }
    expr
}

/// Settles an operator whose operands may have changed their types since it was planned.
fn settle_again(mut binary: BinaryExpr, schema: &DFSchema) -> Result<Expr> {
    use Operator::*;
    let BinaryExpr { left, op, right } = &mut binary;
    let has_numeric = holds_numerics(left, schema) || holds_numerics(right, schema);
    match *op {
        Plus | Minus | Multiply | Divide | Modulo => {
            if let Some(computed) = arithmetic(*op, left, right, schema)? {
                return Ok(computed);
            }
        }
        // Beside `||`, a quoted literal is a text, whatever the other operand is.
        StringConcat => {}
        _ => align(vec![left, right], schema, if has_numeric { Use::Compared } else { Use::Computed })?,
    }
    Ok(Expr::BinaryExpr(binary))
}

/// Adjusts an expression that was [marked](silt_syntax::tree::syntax::mark), now that its operands have types.
fn adjust_marked(mut expr: Expr, schema: &DFSchema) -> Result<Expr> {
    if let Some(total) = zero_sums::as_decimals(&expr, schema)? {
        return Ok(total);
    }
    if matches!(expr, Expr::AggregateFunction(_) | Expr::WindowFunction(_)) {
        align_list(&mut expr, schema)?;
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
        (Ok(own), Ok(Float32)) if is_exact(&own) => {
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
        let is_exact = |item: &&mut Expr| item.get_type(schema).is_ok_and(|ty| is_exact(&ty));
        constants.into_iter().filter(is_exact).for_each(|item| cast_to(item, DataType::Float32));
    }
}

/// Types the quoted items by these `peers` alone, where the other items of their list would give them another value.
fn type_quoted_by<'a>(peers: &[DataType], items: impl IntoIterator<Item = &'a mut Expr>) -> Result<()> {
    if matches!(peers.first(), Some(DataType::Date32 | DataType::Timestamp(..) | DataType::Float32)) {
        let Some(ty) = target(&peers[0], None, peers, Use::Chosen)? else { return Ok(()) };
        items.into_iter().filter(|item| quoted(item).is_some()).for_each(|item| cast_to(item, ty.clone()));
    }
    Ok(())
}

/// PostgreSQL makes one array of the constants, of the type that they have in common with the subject.
fn type_constants(within: &mut InList, schema: &DFSchema) -> Result<()> {
    round_items_to_reals(within, schema);
    let mut constants = Vec::from_iter(within.list.iter_mut().filter(|item| !item.any_column_refs()));
    let typed = constants.iter().map(|item| &**item).filter(|item| quoted(item).is_none());
    let peers = Vec::from_iter([&*within.expr].into_iter().chain(typed).flat_map(|it| it.get_type(schema)).unique());
    let Some(lossy) = peers.iter().skip(1).find(|ty| loses_values(&peers[0], ty)) else {
        if peers.first().is_some_and(DataType::is_integer) && peers.iter().any(numbers::is_numeric) {
            return align(constants, schema, Use::Compared);
        }
        return type_quoted_by(&peers, constants);
    };
    let common = target(lossy, None, &peers, Use::Chosen)?.unwrap_or(lossy.clone());
    constants.retain(|item| quoted(item).is_some() || item.get_type(schema).is_ok_and(|ty| loses_values(&ty, lossy)));
    constants.into_iter().for_each(|item| cast_to(item, common.clone()));
    Ok(())
}

/// Whether two values may become one when they are compared with the other type. A zone skips some local times.
fn loses_values(own: &DataType, other: &DataType) -> bool {
    use DataType::*;
    is_exact(own) && other.is_floating() || matches!((own, other), (Date32 | Timestamp(_, None), Timestamp(_, Some(_))))
}

fn align_items(within: &mut InList, schema: &DFSchema) -> Result<()> {
    align([&mut *within.expr].into_iter().chain(&mut within.list).collect(), schema, Use::Compared)
}

fn align_list(expr: &mut Expr, schema: &DFSchema) -> Result<()> {
    if let Expr::InList(within) = expr {
        type_constants(within, schema)?;
    }
    // A parameter is described by the subject, before the other items widen that.
    if let Expr::Case(case) = expr
        && let Some(own) = case.expr.as_ref().and_then(|subject| subject.get_type(schema).ok())
        && (own.is_temporal() || is_number(&own))
    {
        for (when, _) in &mut case.when_then_expr {
            if let Expr::Placeholder(parameter) = &mut **when {
                parameter.field = Some(Arc::new(Field::new("", own.clone(), true)));
            }
        }
    }
    if let Some(Ok(own)) = pairs::subject_of(expr).map(|subject| subject.get_type(schema)) {
        let types = pairs::items_of(expr).into_iter().flat_map(|item| item.get_type(schema));
        if !types.filter(|ty| !ty.is_null()).map(|ty| loses_values(&own, &ty)).all_equal() {
            pairs::take_apart(expr, &|_, mut test| {
                match &mut test {
                    Expr::BinaryExpr(BinaryExpr { left, op, right }) => {
                        listed::is_native(&op.to_string(), &[left, right], schema)?;
                        align(vec![left, right], schema, Use::Compared)?;
                    }
                    Expr::InList(constants) => align_items(constants, schema)?,
                    _ => {}
                }
                Ok(test)
            })?;
        }
    }
    match expr {
        Expr::InList(within) => align_items(within, schema),
        Expr::Between(range) => {
            type_quoted_by(range.expr.get_type(schema).ok().as_slice(), [&mut *range.low, &mut *range.high])?;
            align(vec![&mut range.expr, &mut range.low, &mut range.high], schema, Use::Compared)
        }
        Expr::BinaryExpr(BinaryExpr { left, op: Operator::IsDistinctFrom | Operator::IsNotDistinctFrom, right }) => {
            align(vec![left, right], schema, Use::Compared)
        }
        Expr::Case(case) => {
            let (mut whens, thens): (Vec<_>, Vec<_>) =
                case.when_then_expr.iter_mut().map(|(when, then)| (&mut **when, &mut **then)).unzip();
            if let Some(subject) = &mut case.expr {
                type_quoted_by(subject.get_type(schema).ok().as_slice(), whens.iter_mut().map(|when| &mut **when))?;
                let mut compared = Vec::from_iter([&mut **subject].into_iter().chain(whens));
                align(compared.iter_mut().map(|it| &mut **it).collect(), schema, Use::Compared)?;
                // DataFusion panics when it makes a table of constant UUIDs.
                if compared
                    .iter()
                    .all(|it| matches!(it.get_type(schema), Ok(DataType::FixedSizeBinary(_) | DataType::Null)))
                {
                    compared.into_iter().for_each(|it| cast_to(it, DataType::Utf8View));
                }
            }
            align(thens.into_iter().chain(case.else_expr.as_deref_mut()).collect(), schema, Use::Chosen)
        }
        Expr::WindowFunction(call)
            if ["lag", "lead"].contains(&call.fun.name())
                && let [value, _, default] = &call.params.args[..]
                && (holds_numerics(value, schema) || holds_numerics(default, schema)) =>
        {
            align(call.params.args.iter_mut().step_by(2).collect(), schema, Use::Chosen)
        }
        Expr::ScalarFunction(call) if call.name() == "nullif" && keeps_first_scale(&call.args, schema) => Ok(()),
        Expr::ScalarFunction(call) if listed::OF_ONE_TYPE.contains(&call.name()) => {
            align(call.args.iter_mut().collect(), schema, Use::Chosen)
        }
        _ => Ok(()),
    }
}

/// Whether these are the arguments of a `nullif` that can stay a decimal, as those of `nullif(amount, 0)` are.
fn keeps_first_scale(arguments: &[Expr], schema: &DFSchema) -> bool {
    let digits = |argument: &Expr| MaxDigits::of_operand(argument, &argument.get_type(schema).ok()?);
    let [first, second] = arguments else { return false };
    first.get_type(schema).is_ok_and(|ty| ty.is_decimal())
        && digits(first).zip(digits(second)).is_some_and(|(first, second)| numbers::keeps_first_scale(first, second))
}
