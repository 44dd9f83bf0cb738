//! Comparisons with a constant of very many decimal places, which is how some drivers send a float as a `NUMERIC`.
//!
//! A value that is widened to 38 places has no digits left before its point. But all the constants between two neighbouring
//! values compare alike, so the one halfway between them is used: `price > 0.10000000000000000555…` is `price > 0.105`.

use datafusion::arrow::datatypes::DataType;
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::common::{DFSchema, Result, ScalarValue};
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlan, Operator, cast, lit};
use silt_sql::functions::arithmetic::exact_scale;
use silt_sql::functions::casts::{NAMED_CAST, TO_NUMERIC};
use silt_sql::types::input::Decimal;

use super::formulas::is_rounded;
use super::targets::quoted;
use crate::planner::rewrite;

/// A constant with more places than this is long.
const MAX_PLACES: i8 = 20;

/// The node's operands must have been cast to their common types.
pub(super) fn shorten(node: LogicalPlan, schema: &DFSchema) -> Result<LogicalPlan> {
    let stop_at = |found: bool| if found { TreeNodeRecursion::Stop } else { TreeNodeRecursion::Continue };
    let search = node.apply_expressions(|root| root.exists(|it| Ok(before_widening(it).is_some())).map(stop_at))?;
    if search != TreeNodeRecursion::Stop {
        return Ok(node);
    }
    let shortened = rewrite::each_expr(node, |mut expr| {
        let operands = compared_in(&mut expr);
        if let Some(shorter) = with_fewer_places(&operands, schema) {
            operands.into_iter().zip(shorter).for_each(|(operand, shorter)| *operand = shorter);
        }
        Ok(expr)
    });
    Ok(shortened?.data)
}

/// The first of these is compared with each of the others.
fn compared_in(expr: &mut Expr) -> Vec<&mut Expr> {
    use Operator::*;
    match expr {
        Expr::BinaryExpr(it) => match it.op {
            Eq | NotEq | Lt | LtEq | Gt | GtEq | IsDistinctFrom | IsNotDistinctFrom => {
                vec![&mut *it.left, &mut *it.right]
            }
            _ => Vec::new(),
        },
        Expr::Between(it) => vec![&mut *it.expr, &mut *it.low, &mut *it.high],
        Expr::InList(it) => std::iter::once(&mut *it.expr).chain(&mut it.list).collect(),
        _ => Vec::new(),
    }
}

fn with_fewer_places(operands: &[&mut Expr], schema: &DFSchema) -> Option<Vec<Expr>> {
    let long = |operand: &Expr| constant(operand).filter(|&(_, scale)| scale > MAX_PLACES);
    let (first, rest) = operands.split_first()?;
    // Either side of each comparison must be long, but not both.
    if long(first).is_some() == rest.iter().any(|it| long(it).is_some()) {
        return None;
    }
    let mut places = 1;
    for operand in operands.iter().filter(|it| long(it).is_none()) {
        // A quotient that is widened gets more digits.
        let value = before_widening(operand).filter(|value| !is_rounded(value))?;
        let ty = value.get_type(schema).ok()?;
        let scale = if ty.is_null() { 0 } else { exact_scale(&ty).filter(|&scale| scale <= MAX_PLACES)? };
        places = places.max(scale + 1);
    }
    let shorter = |operand: &Expr| match long(operand) {
        Some((digits, scale)) => {
            let unit = 10_i128.pow((scale - places + 1) as u32);
            Some(lit(ScalarValue::Decimal128(Some(digits / unit * 10 + (digits % unit).signum() * 5), 38, places)))
        }
        None => Some(cast(before_widening(operand)?.clone(), DataType::Decimal128(38, places))),
    };
    operands.iter().map(|operand| shorter(operand)).collect()
}

/// The value that is cast, if this is a cast to the type of a long constant.
fn before_widening(expr: &Expr) -> Option<&Expr> {
    let Expr::Cast(cast) = expr else { return None };
    matches!(cast.field.data_type(), DataType::Decimal128(_, scale) if *scale > MAX_PLACES).then_some(&*cast.expr)
}

/// The digits and the scale of a constant that no cast rounds.
fn constant(expr: &Expr) -> Option<(i128, i8)> {
    match expr {
        Expr::Literal(ScalarValue::Decimal128(digits, _, scale), _) => Some(((*digits)?, *scale)),
        Expr::Negative(operand) => constant(operand).map(|(digits, scale)| (-digits, scale)),
        Expr::ScalarFunction(call) if call.func == *NAMED_CAST || call.func == *TO_NUMERIC => constant(&call.args[0]),
        Expr::Cast(cast) if let DataType::Decimal128(38, places) = cast.field.data_type() => {
            let read =
                |text: &str| Decimal::from_exact_text(text.as_bytes()).ok().map(|it| (it.unscaled, it.scale as i8));
            quoted(&cast.expr).map_or_else(|| constant(&cast.expr), read).filter(|(_, scale)| scale <= places)
        }
        _ => None,
    }
}
