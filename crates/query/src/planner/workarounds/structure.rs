//! Repairs and refusals for the nodes of a plan that DataFusion would get wrong. `structure.slt` and `rows.slt` have a
//! test of each, which shows when it can go.

use datafusion::arrow::datatypes::{DataType, FieldRef};
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::common::{DFSchema, NullEquality, Result, TableReference, not_impl_err};
use datafusion::logical_expr::expr::ScalarFunction;
use datafusion::logical_expr::type_coercion::binary::type_union_coercion;
use datafusion::logical_expr::{
    Between, BinaryExpr, Distinct, Expr, ExprSchemable, Join, LogicalPlan, LogicalPlanBuilder, Operator, SortExpr,
    binary_expr, cast, lit,
};
use itertools::Itertools;
use silt_sql::functions::arithmetic::exact_scale;
use silt_sql::functions::records::{RECORD_IS_NOT_NULL, RECORD_IS_NULL};
use silt_sql::functions::sliding::MOVING_BIT_XOR;
use silt_sql::plan_walk::Walk;

/// Refuses a node that DataFusion would answer wrongly.
pub(crate) fn check(node: &LogicalPlan) -> Result<()> {
    match node {
        LogicalPlan::Aggregate(totals) => super::lookalike_keys::refuse_casts(totals),
        LogicalPlan::Sort(sort) => check_row_keys(&sort.expr, sort.input.schema()),
        LogicalPlan::Distinct(Distinct::On(on)) => {
            check_row_keys(on.sort_expr.as_deref().unwrap_or(&[]), on.input.schema())
        }
        _ => Ok(()),
    }
}

/// Arrow puts null fields where it puts null rows. PostgreSQL always takes them for the greatest values.
fn check_row_keys(keys: &[SortExpr], schema: &DFSchema) -> Result<()> {
    if keys.iter().any(|key| key.asc == key.nulls_first && is_row(&key.expr, schema)) {
        return not_impl_err!("NULLS FIRST and NULLS LAST are not supported for sorting by a row");
    }
    Ok(())
}

fn is_row(value: &Expr, schema: &DFSchema) -> bool {
    matches!(value.get_type(schema), Ok(DataType::Struct(_)))
}

/// The same node with wider columns, if DataFusion has given it narrower ones than PostgreSQL would.
pub(crate) fn widened(node: &LogicalPlan) -> Result<Option<LogicalPlan>> {
    match node {
        LogicalPlan::Join(join) if join.null_equality == NullEquality::NullEqualsNull => with_common_types(join),
        _ => Ok(None),
    }
}

/// `INTERSECT` and `EXCEPT` are planned as joins in which nulls match, and those return the types of their left side.
fn with_common_types(join: &Join) -> Result<Option<LogicalPlan>> {
    let widen = |((table, left), right): ((Option<&TableReference>, &FieldRef), &FieldRef)| {
        let column = Expr::from((table, left));
        let common = common_type(left.data_type(), right.data_type());
        common.map_or(column.clone(), |ty| cast(column, ty).alias_qualified(table.cloned(), left.name()))
    };
    let columns = join.left.schema().iter().zip(join.right.schema().fields()).map(widen).collect_vec();
    if columns.iter().all(|column| matches!(column, Expr::Column(_))) {
        return Ok(None);
    }
    let left = LogicalPlanBuilder::from(join.left.clone()).project(columns)?.build()?;
    LogicalPlan::Join(Join { left: left.into(), ..join.clone() }).recompute_schema().map(Some)
}

/// The type that the left side of such a join should have, if it is not its own.
fn common_type(narrow: &DataType, other: &DataType) -> Option<DataType> {
    match (narrow, other) {
        (_, DataType::Decimal128(..)) if narrow.is_integer() => type_union_coercion(narrow, other),
        (_, DataType::Float32 | DataType::Float64) if exact_scale(narrow).is_some() => Some(other.clone()),
        (DataType::Date32, DataType::Timestamp(..)) => Some(other.clone()),
        (DataType::List(a), DataType::List(b)) => {
            Some(DataType::new_list(common_type(a.data_type(), b.data_type())?, true))
        }
        _ => None,
    }
}

fn takes_only_outer_columns(call: &Expr, schema: &DFSchema) -> bool {
    let mut references = Vec::new();
    let _ = call.apply(|expr| {
        references.extend(if let Expr::ScalarSubquery(query) = expr { &query.outer_ref_columns[..] } else { &[] });
        Ok(TreeNodeRecursion::Continue)
    });
    let is_own = |reference: &&Expr| matches!(reference, Expr::OuterReferenceColumn(_, it) if schema.has_column(it));
    (call.contains_outer() || !references.is_empty()) && !call.any_column_refs() && !references.iter().any(is_own)
}

/// Respells the tests for null and for truth, and refuses the operators and calls that DataFusion would misread.
pub(crate) fn repair(expr: Expr, schema: &DFSchema) -> Result<Expr> {
    use Operator::{Gt, GtEq, IsDistinctFrom, IsNotDistinctFrom, Lt, LtEq};
    let is_flag = |operand: &Expr| matches!(operand.get_type(schema), Ok(DataType::Boolean));
    let is_row = |operand: &Expr| is_row(operand, schema);
    let is_interval =
        |value: &Expr| matches!(value.get_type(schema), Ok(DataType::Interval(_) | DataType::Duration(_)));
    let adds_intervals = |name: &str, values: &[Expr]| ["sum", "avg"].contains(&name) && values.iter().any(is_interval);
    let picks_by_order = |name: &str| ["min", "max", "least", "greatest"].contains(&name);
    match &expr {
        Expr::AggregateFunction(call) => check_row_keys(&call.params.order_by, schema)?,
        Expr::WindowFunction(call) => check_row_keys(&call.params.order_by, schema)?,
        _ => {}
    }
    match expr {
        Expr::IsNull(row) if is_row(&row) => Ok(RECORD_IS_NULL.call(vec![*row])),
        Expr::IsNotNull(row) if is_row(&row) => Ok(RECORD_IS_NOT_NULL.call(vec![*row])),
        // DataFusion runs these as the comparisons below, and then finds that their nullability is not what it planned.
        Expr::IsTrue(flag) if is_flag(&flag) => Ok(binary_expr(*flag, IsNotDistinctFrom, lit(true))),
        Expr::IsFalse(flag) if is_flag(&flag) => Ok(binary_expr(*flag, IsNotDistinctFrom, lit(false))),
        Expr::IsNotTrue(flag) if is_flag(&flag) => Ok(binary_expr(*flag, IsDistinctFrom, lit(true))),
        Expr::IsNotFalse(flag) if is_flag(&flag) => Ok(binary_expr(*flag, IsDistinctFrom, lit(false))),
        Expr::IsUnknown(flag) if is_flag(&flag) => Ok(flag.is_null()),
        Expr::IsNotUnknown(flag) if is_flag(&flag) => Ok(flag.is_not_null()),
        // Arrow would take a null field for the least value, and PostgreSQL takes it for the greatest.
        Expr::BinaryExpr(BinaryExpr { left: row, op: Lt | LtEq | Gt | GtEq, .. })
        | Expr::Between(Between { expr: row, .. })
            if is_row(&row) =>
        {
            not_impl_err!("rows can be compared by order only if both are written out, as in (a, b) < (1, 2)")
        }
        Expr::ScalarFunction(ScalarFunction { func, args })
            if picks_by_order(func.name()) && args.iter().any(is_row) =>
        {
            not_impl_err!("{} does not take rows", func.name())
        }
        Expr::AggregateFunction(call) if picks_by_order(call.func.name()) && call.params.args.iter().any(is_row) => {
            not_impl_err!("{} does not take rows", call.func.name())
        }
        // With `GROUP BY`, DataFusion would ignore the word.
        Expr::AggregateFunction(call) if call.params.distinct && call.func.name() == "bit_xor" => {
            not_impl_err!("DISTINCT is not supported for bit_xor")
        }
        // They would be told apart by their fields, and not by their lengths.
        Expr::AggregateFunction(call)
            if call.params.distinct && adds_intervals(call.func.name(), &call.params.args) =>
        {
            not_impl_err!("DISTINCT is not supported for a {} of intervals", call.func.name())
        }
        Expr::WindowFunction(call) if call.params.distinct && adds_intervals(call.fun.name(), &call.params.args) => {
            not_impl_err!("DISTINCT is not supported for a {} of intervals", call.fun.name())
        }
        // Such an aggregate belongs to the outer query, and DataFusion would compute it in the inner one.
        Expr::AggregateFunction(_) if takes_only_outer_columns(&expr, schema) => {
            not_impl_err!("an aggregate in a subquery cannot take only columns of the outer query")
        }
        Expr::WindowFunction(call) if call.params.distinct && !["count", "sum", "avg"].contains(&call.fun.name()) => {
            not_impl_err!("DISTINCT is not supported for {} in a window", call.fun.name())
        }
        // It would give 0 once only nulls are left in the frame.
        Expr::WindowFunction(mut call) if call.fun.name() == "bit_xor" => {
            call.fun = MOVING_BIT_XOR.clone().into();
            Ok(Expr::WindowFunction(call))
        }
        other => Ok(other),
    }
}
