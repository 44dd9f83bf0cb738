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

use datafusion::arrow::datatypes::{DataType, Field, FieldRef, TimeUnit};
use datafusion::common::tree_node::Transformed;
use datafusion::common::{DFSchema, Result, ScalarValue, not_impl_err};
use datafusion::logical_expr::planner::{ExprPlanner, PlannerResult, RawBinaryExpr, TypePlanner};
use datafusion::logical_expr::type_coercion::binary::binary_numeric_coercion;
use datafusion::logical_expr::utils::merge_schema;
use datafusion::logical_expr::{
    BinaryExpr, Expr, ExprSchemable, LogicalPlan, LogicalPlanBuilder, Operator, Union, cast,
};
use datafusion::sql::sqlparser::ast::{self, BinaryOperator};
use silt_core::ColumnType;
use silt_part::arrow_type;
use silt_sql::error::to_datafusion;
use silt_sql::functions::arithmetic::{NUMERIC_DIV, NUMERIC_MUL, exact_scale};
use silt_sql::functions::casts::TYPED_CASE;
use silt_sql::types::{BaseType, PgType, declared, input};

use super::{calls, quotients};
use crate::planner::checks::listed;
use crate::planner::dialect::collectors;
use crate::planner::rewrite;
use crate::planner::tree::syntax::{NEGATED_MARK, is_mark, last_name};
use crate::planner::workarounds::correlated::Unnester;
use crate::planner::workarounds::{case_types, correlated, grouping, scalar_nulls, structure};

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
        if is_mark(&op) {
            return adjust_marked(left, schema).map(PlannerResult::Planned);
        }
        let function = match op {
            Eq | NotEq | Lt | LtEq | Gt | GtEq => {
                align(vec![&mut left, &mut right], schema, Use::Compared).map(|()| None)?
            }
            Plus | Minus | Multiply | Divide | Modulo => arithmetic(&op, &mut left, &mut right, schema)?,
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
    align(vec![left, right], schema, Use::Computed)?;
    let (Ok(a), Ok(b)) = (left.get_type(schema), right.get_type(schema)) else { return Ok(None) };
    Ok(match (op, exact_scale(&a).zip(exact_scale(&b))) {
        (Divide, Some(_)) if a.is_decimal() || b.is_decimal() => Some(&NUMERIC_DIV),
        (Multiply, Some((a, b))) if a + b > MAX_PRODUCT_SCALE => Some(&NUMERIC_MUL),
        _ => None,
    })
}

#[derive(Clone, Copy, PartialEq)]
enum Use {
    Compared,
    Computed,
    /// One of them is the result.
    Chosen,
}

/// Casts those of the operands for which DataFusion would choose badly, and leaves the rest to it.
fn align(operands: Vec<&mut Expr>, schema: &DFSchema, usage: Use) -> Result<()> {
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

/// The type that an operand should have among others of the `known` types.
fn target(ty: &DataType, quoted: Option<&str>, known: &[DataType], usage: Use) -> Result<Option<DataType>> {
    use DataType::*;
    let any = |test: fn(&DataType) -> bool| known.iter().any(test);
    let ty = match quoted {
        None => ty,
        Some(text) => match known.iter().find(|ty| !ty.is_null()) {
            Some(Decimal128(..)) => {
                let scale = input::Decimal::from_text(text.as_bytes()).map_err(to_datafusion)?.scale;
                return Ok(Some(Decimal128((text.len() as u8).saturating_add(scale).clamp(20, 38), scale as i8)));
            }
            Some(other) if !other.is_string() && !matches!(other, Dictionary(..)) => other,
            _ => return Ok(None),
        },
    };
    Ok(Some(match ty {
        Decimal128(..) if usage == Use::Chosen && !any(|ty| *ty == Float64) && any(|ty| *ty == Float32) => Float32,
        Decimal128(..) if any(DataType::is_floating) => Float64,
        Float32 if usage != Use::Chosen && any(|ty| exact_scale(ty).is_some()) => Float64,
        // DataFusion finds no common type for a null and bytes.
        Null if usage == Use::Chosen
            && let Some(bytes) = known.iter().find(|ty| matches!(ty, Binary | BinaryView | FixedSizeBinary(_))) =>
        {
            bytes.clone()
        }
        // Ranks are unsigned, and would make decimals of the integers beside them.
        UInt64 => Int64,
        Date32 | Timestamp(..) if any(|ty| matches!(ty, Timestamp(_, Some(_)))) => arrow_type(ColumnType::TimestampTz),
        Date32 | Timestamp(..) if any(|ty| matches!(ty, Timestamp(..))) => arrow_type(ColumnType::Timestamp),
        Interval(_) | Duration(_) if usage == Use::Compared => Duration(TimeUnit::Microsecond),
        Duration(_) if quoted.is_some() => PgType::from(BaseType::Interval).arrow(),
        _ => ty.clone(),
    }))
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

fn quoted(expr: &Expr) -> Option<&str> {
    if let Expr::Literal(ScalarValue::Utf8(text), _) = expr { text.as_deref() } else { None }
}

fn cast_to(expr: &mut Expr, ty: DataType) {
    *expr = cast(std::mem::take(expr), ty);
}

/// Settles the lists of operands in every node, and chooses the overload of each call.
pub(crate) fn align_all(plan: LogicalPlan, unnester: Unnester) -> Result<LogicalPlan> {
    // Once one node's columns have changed, so may those of any above it.
    let mut is_stale = false;
    let aligned = plan.transform_up_with_subqueries(|mut node| {
        if let LogicalPlan::Union(union) = node {
            return align_union(union, &mut is_stale).map(Transformed::yes);
        }
        if let Some(wider) = structure::widened(&node)? {
            is_stale = true;
            node = wider;
        }
        let inputs: Vec<_> = node.inputs().into_iter().cloned().collect();
        let (schema, is_filter) =
            (merge_schema(&node.inputs()), matches!(node, LogicalPlan::Filter(_) | LogicalPlan::Join(_)));
        let aligned = rewrite::each_expr(node, |expr| {
            let mut expr = listed::resolve(expr, &schema)?;
            align_list(&mut expr, &schema)?;
            match structure::repair(expr, &schema)? {
                // The type of a branch may have changed, so each `CASE` is declared afresh.
                case @ Expr::Case(_) => case_types::declare_type(case, &schema),
                Expr::ScalarFunction(mut call) if call.func == *TYPED_CASE => Ok(call.args.swap_remove(0)),
                Expr::ScalarFunction(call) => Ok(calls::adapt(call, &schema)),
                Expr::BinaryExpr(binary) => divide(binary, &inputs, &schema, &mut is_stale),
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

/// Keeps the fraction of a quotient if PostgreSQL would, and then settles again the operators that may be above one.
fn divide(binary: BinaryExpr, inputs: &[LogicalPlan], schema: &DFSchema, is_stale: &mut bool) -> Result<Expr> {
    let BinaryExpr { mut left, op, mut right } = binary;
    let is_integer = |operand: &Expr| operand.get_type(schema).is_ok_and(|ty| ty.is_integer());
    if op == Operator::Divide && is_integer(&right) && is_integer(&left) {
        let Some(keeps_fraction) = quotients::keeps_fraction([&left, &right], &Vec::from_iter(inputs), schema) else {
            return not_impl_err!("this quotient is too complex: cast its operands");
        };
        if keeps_fraction {
            *is_stale = true;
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
        return collectors::adjust_string_agg(expr, schema);
    }
    align_list(&mut expr, schema)?;
    case_types::declare_type(expr, schema)
}

fn align_list(expr: &mut Expr, schema: &DFSchema) -> Result<()> {
    match expr {
        Expr::InList(within) => {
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

fn align_union(union: Union, is_stale: &mut bool) -> Result<LogicalPlan> {
    let mut rows: Vec<Vec<Expr>> =
        union.inputs.iter().map(|input| input.schema().columns().into_iter().map(Expr::Column).collect()).collect();
    for index in 0..union.schema.fields().len() {
        let column = |input: &LogicalPlan| {
            let literal = match input {
                LogicalPlan::Projection(projection) => {
                    quoted(&projection.expr[index].clone().unalias()).map(str::to_owned)
                }
                _ => None,
            };
            (input.schema().field(index).data_type().clone(), literal)
        };
        let columns: Vec<_> = union.inputs.iter().map(|input| column(input)).collect();
        let known: Vec<_> = columns.iter().filter(|(_, literal)| literal.is_none()).map(|(ty, _)| ty.clone()).collect();
        listed::check_common_type(&known)?;
        for (row, (ty, literal)) in rows.iter_mut().zip(&columns) {
            if let Some(target) = target(ty, literal.as_deref(), &known, Use::Chosen)?.filter(|target| target != ty) {
                let (table, name) = row[index].qualified_name();
                row[index] = cast(row[index].clone(), target).alias_qualified(table, name);
            }
        }
    }
    let project =
        |(input, row): (Arc<LogicalPlan>, Vec<Expr>)| match row.iter().all(|expr| matches!(expr, Expr::Column(_))) {
            true => Ok(input),
            false => LogicalPlanBuilder::from(input).project(row)?.build().map(Arc::new),
        };
    let inputs: Vec<_> = union.inputs.into_iter().zip(rows).map(project).collect::<Result<_>>()?;
    let schema = with_common_types(&union.schema, &inputs)?;
    *is_stale |= schema != *union.schema;
    Ok(LogicalPlan::Union(Union { inputs, schema: schema.into() }))
}

/// Until it is analysed, a union has its first side's types. The quotients and calls above it are settled before that, so
/// they must be told of the others'.
fn with_common_types(union: &DFSchema, sides: &[Arc<LogicalPlan>]) -> Result<DFSchema> {
    let fields = union.iter().enumerate().map(|(index, (table, field))| {
        let types = sides.iter().map(|side| side.schema().field(index).data_type().clone());
        let mut types = types.filter(|ty| !ty.is_null());
        let ty = types.next().and_then(|first| {
            types.try_fold(first, |common, ty| match common == ty {
                true => Some(common),
                false => binary_numeric_coercion(&common, &ty),
            })
        });
        let is_nullable = sides.iter().any(|side| side.schema().field(index).is_nullable());
        let field = Field::clone(field).with_data_type(ty.unwrap_or_else(|| field.data_type().clone()));
        (table.cloned(), Arc::new(field.with_nullable(is_nullable)))
    });
    DFSchema::new_with_metadata(fields.collect(), union.metadata().clone())
}
