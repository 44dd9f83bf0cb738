//! The type that a parameter takes from the signature of a call, or from the values beside it in a plan.
//!
//! DataFusion infers one only from the other side of its own operators. These rules are for the parameters that it has left open.

use datafusion::arrow::datatypes::DataType;
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::common::{DFSchema, Result, ScalarValue};
use datafusion::logical_expr::expr::Alias;
use datafusion::logical_expr::type_coercion::binary::type_union_resolution;
use datafusion::logical_expr::utils::merge_schema;
use datafusion::logical_expr::{Cast, Expr, ExprSchemable, LogicalPlan, lit};
use silt_core::ColumnType;
use silt_sql::functions::casts::{TO_JSON, TO_JSONB};
use silt_sql::functions::overloads::Overloads;
use silt_sql::plan_walk::{Walk, WalkPlan};
use silt_sql::types::{NUMERIC, PgType};

use super::checks::listed::OF_ONE_TYPE;
use super::numbers;
use super::relations::Relations;
use super::typing::text_types;

/// Shows `note` the name of each such parameter, with its type.
pub(super) fn infer(plan: LogicalPlan, relations: &Relations<'_>, mut note: impl FnMut(&str, PgType)) -> Result<()> {
    // This casts each parameter that meets JSON.
    let (plan, _) = text_types::resolve(plan, &|name| relations.catalog_function(name))?;
    let mut note = |(value, ty): (&Expr, PgType)| parameter_in(value).into_iter().for_each(|name| note(name, ty));
    plan.apply_throughout(|node| {
        let schema = merge_schema(&node.inputs());
        column_types(node, &schema).into_iter().for_each(&mut note);
        node.apply_exprs(|root| {
            root.apply(|expr| {
                operand_types(expr, &schema).into_iter().for_each(&mut note);
                Ok(TreeNodeRecursion::Continue)
            })
        })
    })?;
    Ok(())
}

pub(super) fn parameter_in(value: &Expr) -> Option<&str> {
    match value {
        Expr::Placeholder(placeholder) => Some(&placeholder.id),
        Expr::Alias(Alias { expr, .. }) | Expr::Cast(Cast { expr, .. }) => parameter_in(expr),
        // This is how a column of a set operation is marked.
        Expr::Case(case) if let [(when, then)] = &case.when_then_expr[..] => {
            parameter_in(then).filter(|_| **when == lit(false))
        }
        _ => None,
    }
}

/// The types of the parameters that are whole columns of a `UNION` or of `VALUES`.
fn column_types<'a>(node: &'a LogicalPlan, schema: &DFSchema) -> Vec<(&'a Expr, PgType)> {
    match node {
        LogicalPlan::Union(union) => {
            let items = union.inputs.iter().flat_map(|side| match &**side {
                LogicalPlan::Projection(list) => list.expr.iter().enumerate(),
                _ => [].iter().enumerate(),
            });
            let of_column =
                |index| common_type(union.inputs.iter().map(|side| side.schema().field(index).data_type().clone()));
            let parameters = items.filter(|(_, item)| parameter_in(item).is_some());
            parameters.filter_map(|(index, item)| Some((item, of_column(index)?))).collect()
        }
        LogicalPlan::Values(values) => {
            let column = |index: usize| as_peers(values.values.iter().map(|row| &row[index]), schema);
            (0..values.schema.fields().len()).flat_map(column).collect()
        }
        _ => Vec::new(),
    }
}

/// The types that an expression wants of its operands, if one of those is a parameter.
fn operand_types<'a>(expr: &'a Expr, schema: &DFSchema) -> Vec<(&'a Expr, PgType)> {
    match expr {
        Expr::ScalarFunction(call) if call.args.iter().all(|value| parameter_in(value).is_none()) => Vec::new(),
        Expr::ScalarFunction(call) if call.func == *TO_JSON => vec![(&call.args[0], ColumnType::Json.into())],
        Expr::ScalarFunction(call) if call.func == *TO_JSONB => vec![(&call.args[0], ColumnType::Jsonb.into())],
        Expr::ScalarFunction(call) if let Some(overloads) = Overloads::of(&call.func) => {
            let wanted = call.args.iter().zip(overloads.wanted_types(&call.args, schema).unwrap_or_default());
            wanted.filter_map(|(value, ty)| Some((value, sendable(&ty)?))).collect()
        }
        _ if let Some(operands) = numbers::operands_of(expr) => as_peers(operands, schema),
        Expr::ScalarFunction(call) if OF_ONE_TYPE.contains(&call.name()) => as_peers(&call.args, schema),
        Expr::WindowFunction(call) if ["lag", "lead"].contains(&call.fun.name()) => {
            as_peers(call.params.args.iter().step_by(2), schema)
        }
        Expr::InList(within) => as_peers([&*within.expr].into_iter().chain(&within.list), schema),
        Expr::Between(range) => [&range.low, &range.high].map(|end| as_peers([&*range.expr, end], schema)).concat(),
        Expr::Case(case) => {
            let (whens, thens): (Vec<_>, Vec<_>) =
                case.when_then_expr.iter().map(|(when, then)| (&**when, &**then)).unzip();
            let results = as_peers(thens.into_iter().chain(case.else_expr.as_deref()), schema);
            let tested = |when| as_peers(case.expr.as_deref().into_iter().chain([when]), schema);
            whens.into_iter().flat_map(tested).chain(results).collect()
        }
        _ => Vec::new(),
    }
}

/// The parameters among the constants of an `IN` list, if those make them floats or times. DataFusion goes by the subject alone.
pub(super) fn among_constants<'a>(expr: &'a Expr, node: &LogicalPlan) -> Vec<(&'a str, PgType)> {
    let Expr::InList(within) = expr else { return Vec::new() };
    let peers = within.list.iter().filter(|item| !item.any_column_refs()).chain([&*within.expr]);
    let mut found = as_peers(peers, &merge_schema(&node.inputs()));
    found.retain(|(_, ty)| within.expr.any_column_refs() && (ty.arrow().is_floating() || ty.arrow().is_temporal()));
    let named = |(value, ty): (&'a Expr, _)| if let Expr::Placeholder(it) = value { Some((&*it.id, ty)) } else { None };
    found.into_iter().filter_map(named).collect()
}

/// The parameters among values that must have one type, each with that type.
fn as_peers<'a>(values: impl IntoIterator<Item = &'a Expr>, schema: &DFSchema) -> Vec<(&'a Expr, PgType)> {
    let (parameters, mut others): (Vec<_>, Vec<_>) = values.into_iter().partition(|it| parameter_in(it).is_some());
    others.retain(|other| !parameters.is_empty() && !matches!(other.as_literal(), Some(ScalarValue::Utf8(_))));
    let common = common_type(others.iter().filter_map(|other| other.get_type(schema).ok()));
    parameters.into_iter().filter_map(|parameter| Some((parameter, common?))).collect()
}

pub(super) fn common_type(types: impl Iterator<Item = DataType>) -> Option<PgType> {
    let known = Vec::from_iter(types.filter(|ty| !ty.is_null()));
    // DataFusion would choose a decimal for one and a float, and nothing for a plain `NUMERIC` and another number.
    let times = [ColumnType::TimestampTz, ColumnType::Timestamp].map(silt_part::arrow_type);
    let widest = [DataType::Float64, DataType::Float32, NUMERIC].into_iter().chain(times).find(|ty| known.contains(ty));
    sendable(&widest.or_else(|| type_union_resolution(&known))?)
}

/// The type, if a client can send a value of it.
fn sendable(ty: &DataType) -> Option<PgType> {
    let item = if let DataType::List(item) = ty { item.data_type() } else { ty };
    (!item.is_null() && !item.is_nested()).then(|| PgType::of(ty))
}
