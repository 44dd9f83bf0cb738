//! Rows that are written out, as `(a, b)` or `ROW(a, b)`.
//!
//! Two such rows are compared field by field, so a null field can make the result null. That is spelled out here with
//! `AND` and `OR`, because DataFusion would compare two structs, in which a null is just another value. Every other
//! row becomes a call of `record`, and so a value. PostgreSQL too takes the null fields of two row values for equal.

use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    BinaryOperator, Expr, Function, FunctionArg, FunctionArgExpr, FunctionArguments, Query, UnaryOperator, Value,
};
use itertools::Itertools;
use silt_core::error::SqlState;
use silt_core::{Error, Result};
use silt_sql::walk::walk_expressions_mut;

use crate::checks::listed::OF_ONE_TYPE;
use crate::tree::parse::too_complex;
use crate::tree::syntax::{
    MAX_COPIED_BYTES, arguments, binary, call, flow, is_volatile, last_name, literal, mark, narrow, outcome, take,
};

/// Each field of a compared row makes the tree deeper.
pub(crate) const MAX_COMPARED_FIELDS: usize = 32;

pub fn spell_out(query: &mut Query) -> Result<()> {
    outcome(walk_expressions_mut(query, |expr| {
        flow(comparison(expr).map(|spelled| spelled.into_iter().for_each(|spelled| *expr = spelled)))
    }))?;
    outcome(walk_expressions_mut(query, |expr| {
        make_value(expr);
        // DataFusion would not let the elements of an array that is written out refer to an outer query.
        if let Expr::Array(array) = expr
            && array.elem.iter().any(|element| literal(element).is_none())
        {
            *expr = call("make_array", std::mem::take(&mut array.elem));
        }
        if let Expr::Function(function) = expr
            && needs_common_type(function)
        {
            *expr = mark(expr);
        }
        // DataFusion would take a `count(t.*)` that is still here for `count(*)`.
        match has_table_wildcard(expr) {
            true => ControlFlow::Break(Error::unsupported("table.* is a value only in the query that reads the table")),
            false => ControlFlow::Continue(()),
        }
    }))
}

/// Whether an argument may have to be given the type of the others before DataFusion checks the call.
fn needs_common_type(function: &mut Function) -> bool {
    let name = last_name(&function.name);
    name == "make_array"
        || OF_ONE_TYPE.contains(&&*name) && arguments(function).any(|it| literal(it) == Some(&Value::Null))
}

/// The fields of a row that is written out.
pub fn fields_of(expr: &mut Expr) -> Option<Vec<&mut Expr>> {
    match expr {
        Expr::Nested(inner) => fields_of(inner),
        Expr::Tuple(fields) => Some(fields.iter_mut().collect()),
        Expr::Function(function) => {
            let is_row = last_name(&function.name) == "row" && !has_table_argument(function);
            is_row.then(|| arguments(function).collect())
        }
        _ => None,
    }
}

/// The field such as `f1` of a row that is written out, unless that is a literal, which has no type outside its row.
pub(crate) fn take_field(row: &mut Expr, name: &str) -> Option<Expr> {
    let fields = fields_of(row).filter(|fields| !fields.iter().any(|field| has_table_wildcard(field)))?;
    let (_, field) = (1..).zip(fields).find(|(number, _)| name == format!("f{number}"))?;
    matches!(field, Expr::Identifier(_) | Expr::CompoundIdentifier(_) | Expr::Function(_))
        .then(|| Expr::Nested(take(field).into()))
}

/// If `expr` is a row that is written out, makes it a row value.
pub(crate) fn make_value(expr: &mut Expr) {
    if let Some(mut fields) = fields_of(expr) {
        fields.iter_mut().for_each(|field| narrow(field));
        *expr = call("record", fields.into_iter().map(take).collect_vec());
    }
}

/// Whether it is `t.*`, or a call with that for an argument.
pub(crate) fn has_table_wildcard(expr: &Expr) -> bool {
    match expr {
        Expr::Function(function) => has_table_argument(function),
        other => matches!(other, Expr::QualifiedWildcard(..)),
    }
}

fn has_table_argument(function: &Function) -> bool {
    let FunctionArguments::List(list) = &function.args else { return false };
    list.args.iter().any(|argument| matches!(argument, FunctionArg::Unnamed(FunctionArgExpr::QualifiedWildcard(_))))
}

/// What to put in place of `expr`, if it compares rows that are written out.
fn comparison(expr: &mut Expr) -> Result<Option<Expr>> {
    use BinaryOperator::*;
    let negate =
        |negated, expr: Expr| if negated { Expr::UnaryOp { op: UnaryOperator::Not, expr: expr.into() } } else { expr };
    Ok(match expr {
        Expr::BinaryOp { left, op: op @ (Eq | NotEq | Lt | LtEq | Gt | GtEq), right } => compare(left, op, right)?,
        Expr::IsDistinctFrom(left, right) => pairs(left, right)?.and_then(|pairs| {
            join(
                pairs
                    .into_iter()
                    .map(|(left, right)| Expr::IsDistinctFrom(left.into(), right.into()))
                    .map(|mut test| mark(&mut test)),
                Or,
            )
        }),
        Expr::IsNotDistinctFrom(left, right) => pairs(left, right)?.and_then(|pairs| {
            join(
                pairs
                    .into_iter()
                    .map(|(left, right)| Expr::IsNotDistinctFrom(left.into(), right.into()))
                    .map(|mut test| mark(&mut test)),
                And,
            )
        }),
        Expr::Between { expr: row, negated, low, high } => {
            let bounds = compare(row, &GtEq, low)?.zip(compare(row, &LtEq, high)?);
            bounds.map(|(above, below)| negate(*negated, binary(above, And, below)))
        }
        Expr::InList { expr: row, list, negated } => {
            if fields_of(row).is_none() {
                return Ok(None);
            }
            let equals = |item: &mut Expr| {
                Ok(compare(row, &Eq, item)?.unwrap_or_else(|| binary((**row).clone(), Eq, item.clone())))
            };
            join(list.iter_mut().map(equals).collect::<Result<Vec<_>>>()?, Or).map(|any| negate(*negated, any))
        }
        _ => None,
    })
}

/// `(a, b) > (1, 2)` is `a > 1 OR (a = 1 AND b > 2)`.
fn compare(left: &mut Expr, op: &BinaryOperator, right: &mut Expr) -> Result<Option<Expr>> {
    use BinaryOperator::*;
    let Some(mut pairs) = pairs(left, right)? else { return Ok(None) };
    let Some((a, b)) = pairs.pop() else { return Ok(None) };
    if !matches!(op, Eq | NotEq) && pairs.iter().any(|(a, b)| is_volatile(a) || is_volatile(b)) {
        return Err(Error::unsupported(
            "rows that are compared by order can have a random value only in their last field",
        ));
    }
    Ok(Some(pairs.into_iter().rev().fold(binary(a, op.clone(), b), |rest, (a, b)| {
        let first = |op| binary(a.clone(), op, b.clone());
        match op {
            Eq => binary(first(Eq), And, rest),
            NotEq => binary(first(NotEq), Or, rest),
            Lt | LtEq => binary(first(Lt), Or, binary(first(Eq), And, rest)),
            _ => binary(first(Gt), Or, binary(first(Eq), And, rest)),
        }
    })))
}

/// Copies of the corresponding fields, if both sides are rows that are written out.
fn pairs(left: &mut Expr, right: &mut Expr) -> Result<Option<Vec<(Expr, Expr)>>> {
    let (Some(left), Some(right)) = (fields_of(left), fields_of(right)) else { return Ok(None) };
    if left.len() != right.len() {
        return Err(Error::invalid(SqlState::SYNTAX_ERROR, "unequal number of entries in row expressions"));
    }
    let bytes: usize = left.iter().chain(&right).map(|field| field.to_string().len()).sum();
    if bytes > MAX_COPIED_BYTES || left.len() > MAX_COMPARED_FIELDS {
        return Err(too_complex());
    }
    Ok(Some(left.into_iter().zip(right).map(|(a, b)| (a.clone(), b.clone())).collect()))
}

/// Joins conditions in a balanced tree, which a long list does not make deep.
fn join(conditions: impl IntoIterator<Item = Expr>, op: BinaryOperator) -> Option<Expr> {
    conditions.into_iter().tree_reduce(|a, b| binary(a, op.clone(), b))
}
