//! The type that a parameter takes from the signature of a call, or from the values beside it in a plan.

use datafusion::arrow::datatypes::DataType;
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::common::{DFSchema, Result, ScalarValue};
use datafusion::logical_expr::expr::{Alias, Placeholder};
use datafusion::logical_expr::type_coercion::binary::type_union_resolution;
use datafusion::logical_expr::utils::merge_schema;
use datafusion::logical_expr::{Cast, Expr, ExprSchemable, LogicalPlan, Operator, lit};
use silt_core::ColumnType;
use silt_sql::functions::casts::{TO_JSON, TO_JSONB};
use silt_sql::functions::lists::{Kind, LISTS};
use silt_sql::functions::overloads::Overloads;
use silt_sql::plan_walk::{Walk, WalkPlan};
use silt_sql::types::{NUMERIC, PgType};
use silt_syntax::checks::listed::OF_ONE_TYPE;
use silt_syntax::numbers;

use super::relations::Relations;
use super::typing::text_types;

/// The same as [`wanted_types`], but it also tells JSON from text.
pub(super) fn infer(plan: LogicalPlan, relations: &Relations<'_>, note: impl FnMut(&str, PgType)) -> Result<()> {
    // This casts each parameter that meets JSON.
    let (plan, _) = text_types::resolve(plan, &|name| relations.catalog_function(name))?;
    wanted_types(&plan, note)
}

/// Shows `note` the name of each parameter in DataFusion's first plan, with each type that is wanted of it.
pub(super) fn wanted_types(plan: &LogicalPlan, mut note: impl FnMut(&str, PgType)) -> Result<()> {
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

fn parameter_in(value: &Expr) -> Option<&str> {
    placeholder_in(value).map(|placeholder| &*placeholder.id)
}

fn placeholder_in(value: &Expr) -> Option<&Placeholder> {
    match value {
        Expr::Placeholder(placeholder) => Some(placeholder),
        Expr::Alias(Alias { expr, .. }) | Expr::Cast(Cast { expr, .. }) => placeholder_in(expr),
        // This is how a column of a set operation is marked.
        Expr::Case(case) if let [(when, then)] = &case.when_then_expr[..] => {
            placeholder_in(then).filter(|_| **when == lit(false))
        }
        _ => None,
    }
}

/// The types of the parameters that are whole columns, or counts of rows.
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
        LogicalPlan::Projection(list) => {
            let is_bare = |item: &&Expr| match item {
                Expr::Alias(Alias { expr, .. }) => matches!(**expr, Expr::Placeholder(_)),
                other => matches!(other, Expr::Placeholder(_)),
            };
            list.expr.iter().filter(is_bare).map(|item| (item, PgType::TEXT)).collect()
        }
        LogicalPlan::Limit(limit) => {
            limit.skip.iter().chain(&limit.fetch).map(|count| (&**count, ColumnType::BigInt.into())).collect()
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
            by_signature(overloads, call.args.iter().collect(), schema)
        }
        Expr::BinaryExpr(it) if parameter_in(&it.left).or(parameter_in(&it.right)).is_none() => Vec::new(),
        // `||` joins a text to a value of any other type.
        Expr::BinaryExpr(it) if it.op == Operator::StringConcat => {
            let function = LISTS.overloaded(Kind::Operator, "||");
            let overloads = function.as_deref().and_then(Overloads::of);
            overloads.map(|all| by_signature(all, vec![&it.left, &it.right], schema)).unwrap_or_default()
        }
        Expr::BinaryExpr(it) => as_peers([&*it.left, &*it.right], schema),
        Expr::Like(like) | Expr::SimilarTo(like) => vec![(&*like.expr, PgType::TEXT), (&*like.pattern, PgType::TEXT)],
        Expr::InSubquery(it) => like_first_column(&it.expr, &it.subquery.subquery),
        Expr::SetComparison(it) => like_first_column(&it.expr, &it.subquery.subquery),
        _ if let Some(operands) = numbers::operands_of(expr) => as_peers(operands, schema),
        Expr::ScalarFunction(call) if OF_ONE_TYPE.contains(&call.name()) => as_peers(&call.args, schema),
        Expr::WindowFunction(call) if ["lag", "lead"].contains(&call.fun.name()) => {
            as_peers(call.params.args.iter().step_by(2), schema)
        }
        // The constants take one type with the subject, and each item that reads a column is compared by itself.
        Expr::InList(within) => {
            let (lone, constants): (Vec<_>, Vec<_>) = within.list.iter().partition(|item| item.any_column_refs());
            let lone = lone.into_iter().filter(|_| parameter_in(&within.expr).is_some());
            let of_lone = lone.flat_map(|item| as_peers([&*within.expr, item], schema));
            of_lone.chain(as_peers(constants.into_iter().chain([&*within.expr]), schema)).collect()
        }
        Expr::Between(range) => [&range.low, &range.high].map(|end| as_peers([&*range.expr, end], schema)).concat(),
        Expr::Case(case) => {
            let (whens, thens): (Vec<_>, Vec<_>) =
                case.when_then_expr.iter().map(|(when, then)| (&**when, &**then)).unzip();
            let results = as_peers(thens.into_iter().chain(case.else_expr.as_deref()), schema);
            let tested = |when: &'a Expr| match (case.expr.as_deref(), when) {
                (Some(subject), _) if parameter_in(subject).is_some() => vec![(subject, PgType::TEXT)],
                // It has the type that the subject had before the other tests widened that.
                (Some(_), _)
                    if let Some(ty) = placeholder_in(when).and_then(|it| sendable(it.field.as_ref()?.data_type())) =>
                {
                    vec![(when, ty)]
                }
                (subject, _) => as_peers(subject.into_iter().chain([when]), schema),
            };
            whens.into_iter().flat_map(tested).chain(results).collect()
        }
        _ => Vec::new(),
    }
}

fn by_signature<'a>(overloads: &Overloads, values: Vec<&'a Expr>, schema: &DFSchema) -> Vec<(&'a Expr, PgType)> {
    // DataFusion may have guessed a type for a placeholder.
    let unknown = |value: &&Expr| if parameter_in(value).is_some() { lit(ScalarValue::Null) } else { (*value).clone() };
    let wanted = overloads.wanted_types(&Vec::from_iter(values.iter().map(unknown)), schema).unwrap_or_default();
    values.into_iter().zip(wanted).filter_map(|(value, ty)| Some((value, sendable(&ty)?))).collect()
}

fn like_first_column<'a>(value: &'a Expr, query: &LogicalPlan) -> Vec<(&'a Expr, PgType)> {
    Vec::from_iter(query.schema().fields().first().and_then(|field| Some((value, sendable(field.data_type())?))))
}

/// The parameters among values that must have one type, each with that type.
fn as_peers<'a>(values: impl IntoIterator<Item = &'a Expr>, schema: &DFSchema) -> Vec<(&'a Expr, PgType)> {
    let (parameters, others): (Vec<_>, Vec<_>) = values.into_iter().partition(|it| parameter_in(it).is_some());
    if parameters.is_empty() {
        return Vec::new();
    }
    let is_quoted = |other: &&Expr| matches!(other.as_literal(), Some(ScalarValue::Utf8(_)));
    let type_of = |other: &Expr| match other.as_literal() {
        Some(&ScalarValue::Int64(Some(small))) if i32::try_from(small).is_ok() => Some(DataType::Int32),
        _ => other.get_type(schema).ok(),
    };
    let common = common_type(others.iter().copied().filter(|other| !is_quoted(other)).filter_map(type_of));
    let common = common.or(others.iter().any(is_quoted).then_some(PgType::TEXT));
    parameters.into_iter().filter_map(|parameter| Some((parameter, common?))).collect()
}

fn common_type(types: impl Iterator<Item = DataType>) -> Option<PgType> {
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
