//! A quoted literal is a boolean where a condition must stand. DataFusion would take it for a text.

use datafusion::sql::sqlparser::ast::{BinaryOperator, DataType, Expr, Select, UnaryOperator};

use crate::tree::columns::condition_of;
use crate::tree::syntax::{cast, string_in, take};

/// Casts those of an expression's own operands that need it.
pub(super) fn read_in_operands(expr: &mut Expr) {
    match expr {
        Expr::BinaryOp { left, op: BinaryOperator::And | BinaryOperator::Or, right } => {
            [left, right].into_iter().for_each(|operand| make_condition(operand));
        }
        Expr::UnaryOp { op: UnaryOperator::Not, expr }
        | Expr::IsTrue(expr)
        | Expr::IsNotTrue(expr)
        | Expr::IsFalse(expr)
        | Expr::IsNotFalse(expr)
        | Expr::IsUnknown(expr)
        | Expr::IsNotUnknown(expr) => make_condition(expr),
        Expr::Case { operand: None, conditions, .. } => {
            conditions.iter_mut().for_each(|branch| make_condition(&mut branch.condition));
        }
        Expr::Function(function) => function.filter.as_deref_mut().into_iter().for_each(make_condition),
        _ => {}
    }
}

/// The same for the clauses of a `SELECT`.
pub(super) fn read_in_clauses(select: &mut Select) {
    let joins = select.from.iter_mut().flat_map(|from| &mut from.joins);
    let of_joins = joins.filter_map(|join| condition_of(&mut join.join_operator));
    of_joins.chain(&mut select.selection).chain(&mut select.having).for_each(make_condition);
}

fn make_condition(expr: &mut Expr) {
    if string_in(expr).is_some() {
        *expr = cast(take(expr), DataType::Boolean);
    }
}
