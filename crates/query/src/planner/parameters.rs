//! Putting values in place of `$n`, and finding the types of those that the client left open.

use std::collections::HashSet;
use std::ops::ControlFlow;

use datafusion::arrow::datatypes::DataType as ArrowType;
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::logical_expr::{self as logical, LogicalPlan};
use datafusion::sql::planner::{PlannerContext, SqlToRel};
use datafusion::sql::sqlparser::ast::{self, BinaryOperator, Expr, Value};
use silt_core::error::SqlState;
use silt_core::{ColumnType, Error, Result};
use silt_sql::error::from_datafusion;
use silt_sql::plan_walk::{Walk, WalkPlan};
use silt_sql::types::{BaseType, Parameter, PgType, TimeZone};
use silt_sql::walk::{walk_expressions, walk_expressions_mut};
use silt_syntax::dialect::casts::normalise_type;
use silt_syntax::tree::syntax::{
    arguments, case_when, cast, data_type, flow, last_name, literal, null, number, outcome, string, take,
};

use super::parameter_places::{
    cast_joined, cast_open, compared_operands, fill_unplannable, index_in, index_of, mark_unplannable,
};
use super::relations::Relations;
use crate::request::ResultColumn;
use crate::system::relation_operand;

pub(super) fn bind(query: &mut ast::Query, parameters: &[Parameter], zone: &TimeZone) -> Result<()> {
    let value = |parameter: &Parameter| Ok(parameter.text(zone)?.map_or_else(null, string));
    if !parameters.is_empty() {
        let type_of = |index: usize| parameters.get(index)?.ty;
        check_foreign(query, parameters)?;
        cast_relations(query, parameters);
        bind_places(query, |index| parameters.get(index)?.text(zone).ok()??.parse().ok());
        // Beside an array or a `JSONB`, a parameter that the client calls a text is one, and not another of those.
        cast_joined(query, |expr| index_of(expr).and_then(|index| parameters.get(index)).is_some_and(is_declared));
        cast_open(query, |expr| is_open(expr, type_of));
        bind_lists_of_texts(query, type_of, |index| value(&parameters[index]))?;
    }
    for_each_placeholder(query, |index, expr| {
        let parameter = parameters.get(index).ok_or_else(|| undefined(&format!("${}", index + 1)))?;
        *expr = typed(value(parameter)?, parameter.ty)?;
        Ok(())
    })
}

fn is_declared(parameter: &Parameter) -> bool {
    parameter.is_declared_text || parameter.ty.is_some_and(is_varchar)
}

/// Casts each parameter that is declared as a `regclass`. Where a relation is wanted, one that is declared as a string is a name,
/// even if it has only digits.
fn cast_relations(query: &mut ast::Query, parameters: &[Parameter]) {
    if !parameters.iter().any(|it| it.is_regclass || is_declared(it)) {
        return;
    }
    let parameter = |expr: &Expr| parameters.get(index_of(expr)?);
    let _ = walk_expressions_mut(query, |expr| {
        if matches!(expr, Expr::Value(_)) && parameter(expr).is_some_and(|it| it.is_regclass) {
            *expr = cast(take(expr), ast::DataType::Regclass);
        } else if let Some(name) = relation_operand(expr).filter(|it| parameter(it).is_some_and(is_declared)) {
            *name = cast(take(name), ast::DataType::Text);
        }
        ControlFlow::<()>::Continue(())
    });
}

/// The query with a cast of each compared parameter [whose spaces count](Parameter::has_significant_spaces), if it has any.
pub(super) fn with_spaced_texts(query: &ast::Query, parameters: &[Parameter]) -> Option<Box<ast::Query>> {
    let mut query = parameters.iter().any(Parameter::has_significant_spaces).then(|| Box::new(query.clone()))?;
    let has_spaces = |index: usize| parameters.get(index).is_some_and(Parameter::has_significant_spaces);
    cast_compared(&mut query, has_spaces, &ast::DataType::Text);
    // In these too a quoted literal would take the type of a `CHAR(n)`.
    let _ = walk_expressions_mut(&mut query, |expr| {
        let operands = match expr {
            Expr::InList { expr: subject, .. } => vec![&mut **subject],
            Expr::Function(call) if ["nullif", "coalesce", "greatest", "least"].contains(&&*last_name(&call.name)) => {
                arguments(call).collect()
            }
            _ => Vec::new(),
        };
        for operand in operands.into_iter().filter(|operand| index_of(operand).is_some_and(has_spaces)) {
            *operand = cast(take(operand), ast::DataType::Text);
        }
        ControlFlow::<()>::Continue(())
    });
    Some(query)
}

/// Casts each parameter that `is_wanted`, where it is [compared](compared_operands).
pub(super) fn cast_compared(query: &mut ast::Query, is_wanted: impl Fn(usize) -> bool, ty: &ast::DataType) {
    let _ = walk_expressions_mut(query, |expr| {
        for operand in compared_operands(expr) {
            if index_of(operand).is_some_and(&is_wanted) {
                *operand = cast(take(operand), ty.clone());
            }
        }
        ControlFlow::<()>::Continue(())
    });
}

/// A parameter of a type that Silt lacks takes the type of a column that it is compared with. Beside only other parameters and
/// literals it would be compared as a text, which orders addresses otherwise than `inet` does.
fn check_foreign(query: &mut ast::Query, parameters: &[Parameter]) -> Result<()> {
    use BinaryOperator::*;
    fn bare(expr: &Expr) -> &Expr {
        if let Expr::Nested(inner) = expr { bare(inner) } else { expr }
    }
    let is_foreign = |parameter: &Parameter| parameter.is_foreign && parameter.bytes.is_some();
    if !parameters.iter().any(is_foreign) {
        return Ok(());
    }
    outcome(walk_expressions_mut(query, |expr| {
        let operands: Vec<&Expr> = match expr {
            Expr::BinaryOp { left, op: Eq | NotEq | Lt | LtEq | Gt | GtEq, right }
            | Expr::AnyOp { left, right, .. }
            | Expr::AllOp { left, right, .. }
            | Expr::IsDistinctFrom(left, right)
            | Expr::IsNotDistinctFrom(left, right) => vec![left, right],
            Expr::Between { expr, low, high, .. } => vec![expr, low, high],
            Expr::InList { expr, list, .. } => std::iter::once(&**expr).chain(&*list).collect(),
            Expr::Case { operand: Some(subject), conditions, .. } => {
                std::iter::once(&**subject).chain(conditions.iter().map(|it| &it.condition)).collect()
            }
            Expr::Function(call) if ["greatest", "least"].contains(&&*last_name(&call.name)) => {
                arguments(call).map(|argument| &*argument).collect()
            }
            _ => Vec::new(),
        };
        let has_foreign =
            operands.iter().any(|it| index_of(bare(it)).and_then(|at| parameters.get(at)).is_some_and(is_foreign));
        let is_refused = has_foreign && operands.iter().all(|it| literal(bare(it)).is_some());
        let refusal = || Error::unsupported(silt_syntax::checks::foreign::REFUSAL);
        flow(if is_refused { Err(refusal()) } else { Ok(()) })
    }))
}

/// The places of `round(x, $1)` are the scale of its result, which is planned only from a plain number.
fn bind_places(query: &mut ast::Query, value: impl Fn(usize) -> Option<u8>) {
    let _ = walk_expressions_mut(query, |expr| {
        if let Expr::Function(function) = expr
            && ["round", "trunc"].contains(&&*last_name(&function.name))
            && let Some(argument) = arguments(function).nth(1)
            && let Some(places) = index_of(argument).and_then(&value)
        {
            *argument = number(places);
        }
        ControlFlow::<()>::Continue(())
    });
}

/// Whether it is a parameter that takes its type from its place.
fn is_open(expr: &Expr, type_of: impl Fn(usize) -> Option<PgType>) -> bool {
    index_of(expr).is_some_and(|index| type_of(index).is_none_or(is_text))
}

/// In `x = ANY($1)`, an array of texts takes its type from `x`, just as [one text](is_text) would. So it is given no cast.
fn bind_lists_of_texts(
    query: &mut ast::Query,
    type_of: impl Fn(usize) -> Option<PgType>,
    value: impl Fn(usize) -> Result<Expr>,
) -> Result<()> {
    let has_texts = |ty: PgType| ty.is_array && is_text(PgType { is_array: false, ..ty });
    outcome(walk_expressions_mut(query, |expr| match expr {
        Expr::AnyOp { compare_op: BinaryOperator::Eq, right, .. }
        | Expr::AllOp { compare_op: BinaryOperator::NotEq, right, .. }
            if let Some(index) = index_of(right).filter(|&index| type_of(index).is_some_and(has_texts)) =>
        {
            flow(value(index).map(|value| **right = value))
        }
        _ => ControlFlow::Continue(()),
    }))
}

/// The types of a query's parameters, and its result columns. A parameter that nothing gives a type is text.
pub(super) fn describe(
    mut query: Box<ast::Query>,
    declared: &[Parameter],
    relations: &Relations<'_>,
) -> Result<(Vec<PgType>, Vec<ResultColumn>)> {
    cast_by_syntax(&mut query, declared);
    let is_open = |expr: &Expr| is_open(expr, |index| declared.get(index)?.ty);
    describe_as_written(query.clone(), declared, relations).or_else(|error| {
        // DataFusion gives both operands of `||` one type. That suits an array, but a number or a time is joined to text.
        if cast_joined(&mut query, is_open) {
            describe_as_written(query, declared, relations).or(Err(error))
        } else {
            Err(error)
        }
    })
}

/// Casts the parameters of a query that has no values, wherever their declarations or the syntax alone decide a type.
pub(super) fn cast_by_syntax(query: &mut ast::Query, declared: &[Parameter]) {
    let type_of = |index: usize| declared.get(index)?.ty;
    cast_relations(query, declared);
    cast_joined(query, |expr| index_of(expr).and_then(type_of).is_some_and(is_text));
    cast_open(query, |expr| is_open(expr, type_of));
}

/// The parameters that are still open are strings, or have no neighbor with a type.
fn describe_as_written(
    query: Box<ast::Query>,
    declared: &[Parameter],
    relations: &Relations<'_>,
) -> Result<(Vec<PgType>, Vec<ResultColumn>)> {
    let mut types: Vec<_> = declared.iter().map(|parameter| parameter.ty).collect();
    let guessed_texts = infer(query.clone(), &mut types, relations)?;
    if (types.contains(&None) || !guessed_texts.is_empty())
        && let Ok(fuller) = with_types_of_peers(query.clone(), types.clone(), &guessed_texts, relations)
        && fuller != types
        && let Ok(description) = describe_with(query.clone(), fuller, relations)
    {
        return Ok(description);
    }
    describe_with(query, types, relations)
}

fn describe_with(
    mut query: Box<ast::Query>,
    types: Vec<Option<PgType>>,
    relations: &Relations<'_>,
) -> Result<(Vec<PgType>, Vec<ResultColumn>)> {
    let types: Vec<_> = types.into_iter().map(|ty| ty.unwrap_or(PgType::TEXT)).collect();
    bind_lists_of_texts(&mut query, |index| types.get(index).copied(), |_| Ok(null()))?;
    for_each_placeholder(&mut query, |index, expr| {
        // A text parameter stays a placeholder. Its value will be bound as a quoted literal, and both take their type from their context.
        if !is_text(types[index]) {
            *expr = typed(null(), Some(types[index]))?;
        }
        Ok(())
    })?;
    fill_unplannable(&mut query);
    Ok((types, super::analyse(relations.plan(query)?, relations)?.1))
}

/// Returns the parameters that DataFusion has taken for texts. It does the same beside JSON, which is held as a text.
fn infer(mut query: Box<ast::Query>, types: &mut Vec<Option<PgType>>, relations: &Relations<'_>) -> Result<Vec<usize>> {
    for_each_placeholder(&mut query, |index, _| {
        types.resize(types.len().max(index + 1), None);
        Ok(())
    })?;
    let mut arrays = HashSet::new();
    outcome(walk_expressions_mut(&mut query, |expr| {
        match expr {
            Expr::Cast { expr, data_type, .. } if let Some(index) = index_of(expr) => {
                types[index] = types[index].or_else(|| named_type(data_type, relations));
            }
            Expr::Function(function) => compare_choices(function),
            _ => arrays.extend(as_list(expr, |index| types[index].is_none())),
        }
        ControlFlow::Continue(())
    }))?;
    let mut open = Vec::from_iter((0..types.len()).filter(|&index| types[index].is_none()));
    if open.is_empty() {
        return Ok(open);
    }
    fill_typed(&mut query, types)?;
    fill_unplannable(&mut query);
    let plan = relations.plan(query)?;
    silt_syntax::checks::allow::check(&plan)?;
    let mut note = |node: &LogicalPlan, expr: &logical::Expr| {
        let logical::Expr::Placeholder(placeholder) = expr else { return };
        let Some(index) = index_in(&placeholder.id).filter(|&index| index < types.len()) else { return };
        let counts_rows = matches!(node, LogicalPlan::Limit(_)).then_some(&ArrowType::Int64);
        let inferred = placeholder.field.as_ref().map(|field| field.data_type()).or(counts_rows);
        let inferred = inferred.filter(|ty| !ty.is_null()).map(PgType::of);
        let inferred = inferred.map(|ty| PgType { is_array: ty.is_array || arrays.contains(&index), ..ty });
        types[index] = types[index].or(inferred);
    };
    plan.apply_throughout(|node| {
        node.apply_exprs(|root| {
            root.apply(|expr| {
                note(node, expr);
                Ok(TreeNodeRecursion::Continue)
            })
        })
    })
    .map_err(from_datafusion)?;
    open.retain(|&index| types[index].is_some_and(is_text));
    Ok(open)
}

/// In `x = ANY($1)`, the parameter is an array of the type of `x`. To infer that, this writes it as `x IN ($1)` and returns its index.
fn as_list(expr: &mut Expr, is_open: impl Fn(usize) -> bool) -> Option<usize> {
    let (Expr::AnyOp { left, compare_op: BinaryOperator::Eq, right, .. }
    | Expr::AllOp { left, compare_op: BinaryOperator::NotEq, right }) = expr
    else {
        return None;
    };
    let index = index_of(right).filter(|&index| is_open(index))?;
    *expr = Expr::InList { expr: take(left).into(), list: vec![take(right)], negated: false };
    Some(index)
}

/// Puts a null of its type in place of each parameter that has one other than text.
fn fill_typed(query: &mut ast::Query, types: &[Option<PgType>]) -> Result<()> {
    for_each_placeholder(query, |index, expr| {
        if types[index].is_some_and(|ty| !is_text(ty)) {
            *expr = typed(null(), types[index])?;
        }
        Ok(())
    })
}

/// Plans the query again with the types that are known, since those decide which signature a call has.
fn with_types_of_peers(
    mut query: Box<ast::Query>,
    mut types: Vec<Option<PgType>>,
    guessed_texts: &[usize],
    relations: &Relations<'_>,
) -> Result<Vec<Option<PgType>>> {
    fill_typed(&mut query, &types)?;
    mark_unplannable(&mut query);
    let plan = relations.plan(query)?;
    silt_syntax::checks::allow::check(&plan)?;
    let note = |name: &str, ty: PgType| {
        let is_json = matches!(ty.as_column(), Some(ColumnType::Json | ColumnType::Jsonb));
        if let Some(index) = index_in(name)
            && let Some(known) = types.get_mut(index)
            && (known.is_none() || is_json && guessed_texts.contains(&index))
        {
            *known = Some(ty);
        }
    };
    super::parameter_peers::infer(plan, relations, note).map_err(from_datafusion)?;
    Ok(types)
}

/// In `coalesce($1, x)` and its like, writes the parameter as `CASE WHEN x IN ($1) THEN x END`, which gives it the type of `x`.
/// The call stays, because a result column may be named after it.
fn compare_choices(function: &mut ast::Function) {
    if !["coalesce", "greatest", "least", "nullif"].contains(&&*last_name(&function.name)) {
        return;
    }
    let (parameters, others): (Vec<_>, Vec<_>) = arguments(function).partition(|it| index_of(it).is_some());
    let [other] = &others[..] else { return };
    let find_parameter = |part: &Expr| index_of(part).map_or(ControlFlow::Continue(()), ControlFlow::Break);
    if parameters.is_empty() || walk_expressions(&**other, find_parameter).is_break() {
        return;
    }
    for parameter in parameters {
        let condition = Expr::InList { expr: Expr::clone(other).into(), list: vec![take(parameter)], negated: false };
        *parameter = case_when(condition, Expr::clone(other));
    }
}

pub(super) fn named_type(name: &ast::DataType, relations: &Relations<'_>) -> Option<PgType> {
    let mut name = name.clone();
    if matches!(&name, ast::DataType::Custom(path, _) if path.0.len() > 1) {
        normalise_type(&mut name).ok()?;
    }
    match &name {
        ast::DataType::Numeric(_) | ast::DataType::Decimal(_) | ast::DataType::Dec(_) => {
            Some(ColumnType::AnyNumeric.into())
        }
        ast::DataType::JSON => Some(ColumnType::Json.into()),
        ast::DataType::JSONB => Some(ColumnType::Jsonb.into()),
        ast::DataType::Custom(name, _) if last_name(name) == "oid" => Some(BaseType::Oid.into()),
        ast::DataType::Array(ast::ArrayElemTypeDef::SquareBracket(item, _)) => {
            Some(PgType { is_array: true, ..named_type(item, relations)? })
        }
        _ => {
            let (schema, mut context) = (datafusion::common::DFSchema::empty(), PlannerContext::new());
            match SqlToRel::new(relations).sql_to_expr(cast(null(), name.clone()), &schema, &mut context).ok()? {
                logical::Expr::Cast(cast) => Some(PgType::of(cast.field.data_type())),
                _ => None,
            }
        }
    }
}

/// Drivers declare a parameter as text even if it is meant as a date or a UUID. So a text parameter takes its type from its
/// context, as a quoted literal does.
pub(super) fn is_text(ty: PgType) -> bool {
    matches!(ty.as_column(), Some(ColumnType::Text | ColumnType::Varchar { .. }))
}

fn is_varchar(ty: PgType) -> bool {
    matches!(ty.as_column(), Some(ColumnType::Varchar { .. }))
}

pub(super) fn typed(value: Expr, ty: Option<PgType>) -> Result<Expr> {
    Ok(match ty.filter(|&ty| !is_text(ty)) {
        // Drivers send a small number as the smallest type that holds it, which few of DataFusion's functions take.
        Some(ty) if ty == ColumnType::SmallInt.into() => cast(value, ast::DataType::Int(None)),
        // Its name in the standard would mean a length of 1.
        Some(ty) if ty.base == BaseType::Column(ColumnType::BPCHAR) => {
            cast(value, data_type(&ty.stored().to_string())?)
        }
        Some(ty) => cast(value, data_type(&ty.to_string())?),
        None => value,
    })
}

pub(super) fn for_each_placeholder(
    query: &mut ast::Query,
    mut visit: impl FnMut(usize, &mut Expr) -> Result<()>,
) -> Result<()> {
    outcome(walk_expressions_mut(query, |expr| match expr {
        Expr::Value(ast::ValueWithSpan { value: Value::Placeholder(name), .. }) => {
            flow(index_in(name).ok_or_else(|| undefined(name)).and_then(|index| visit(index, expr)))
        }
        _ => ControlFlow::Continue(()),
    }))
}

fn undefined(name: &str) -> Error {
    Error::invalid(SqlState::UNDEFINED_PARAMETER, format!("there is no parameter {name}"))
}
