//! Compares an integer or a decimal with a plain `NUMERIC` that is the same in every row, such as `(SELECT avg(price) …)`.
//!
//! To cast each row would be slow, and no scan could prune by it. But all the numbers between two neighbouring decimals compare alike,
//! so the one halfway between them is used: `price > 0.10000000000000000555…` is `price > 0.105`.

use datafusion::arrow::datatypes::DataType;
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::common::{DFSchema, Result, ScalarValue};
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlan, Operator, cast, lit};
use silt_sql::functions::decimal_keys::THRESHOLD;
use silt_sql::plan_walk::{Walk, WalkPlan};
use silt_sql::types::NUMERIC;
use silt_syntax::numbers::MaxDigits;

use crate::planner::rewrite;

/// The node's operands must have been cast to their common types.
pub(super) fn as_decimals(node: LogicalPlan, schema: &DFSchema) -> Result<LogicalPlan> {
    let is_widened = |expr: &Expr| Ok(matches!(expr, Expr::Cast(it) if *it.field.data_type() == NUMERIC));
    let stop_at = |found: bool| if found { TreeNodeRecursion::Stop } else { TreeNodeRecursion::Continue };
    if node.apply_exprs(|root| root.exists(is_widened).map(stop_at))? != TreeNodeRecursion::Stop {
        return Ok(node);
    }
    let changed = rewrite::each_expr(node, |mut expr| {
        let (mut varying, fixed): (Vec<_>, Vec<_>) =
            compared_in(&mut expr).into_iter().partition(|it| it.any_column_refs() || it.contains_outer());
        if let [value] = &mut varying[..]
            && let Some((exact, ty)) = before_cast(value, schema)
        {
            **value = cast(exact, ty.clone());
            for threshold in fixed {
                *threshold = THRESHOLD.call(vec![std::mem::take(threshold), lit(ScalarValue::new_zero(&ty)?)]);
            }
        }
        Ok(expr)
    });
    Ok(changed?.data)
}

/// The operands of a comparison, unless two that are the same in every row may be compared with each other.
fn compared_in(expr: &mut Expr) -> Vec<&mut Expr> {
    use Operator::*;
    match expr {
        Expr::BinaryExpr(it) if matches!(it.op, Eq | NotEq | Lt | LtEq | Gt | GtEq) => {
            vec![&mut it.left, &mut it.right]
        }
        Expr::Between(it) if it.expr.any_column_refs() => vec![&mut it.expr, &mut it.low, &mut it.high],
        Expr::InList(it) if it.expr.any_column_refs() => std::iter::once(&mut *it.expr).chain(&mut it.list).collect(),
        _ => Vec::new(),
    }
}

/// What has been cast to a plain `NUMERIC`, and the type in which it can be compared instead.
fn before_cast(value: &Expr, schema: &DFSchema) -> Option<(Expr, DataType)> {
    let Expr::Cast(widened) = value else { return None };
    let own = (*widened.field.data_type() == NUMERIC).then(|| widened.expr.get_type(schema).ok())??;
    Some((Expr::clone(&widened.expr), MaxDigits::of(&own)?.with_halves()?))
}
