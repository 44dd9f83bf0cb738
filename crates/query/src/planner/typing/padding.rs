//! Trailing spaces do not count in a `CHAR(n)`. Its own values have none, so only what it is compared with must lose them.

use datafusion::common::ScalarValue;
use datafusion::logical_expr::Expr;
use datafusion::logical_expr::Operator::{self, *};

use super::nominal::Nominal;
use super::system_types::listed_call;

const COMPARISONS: [Operator; 8] = [Eq, NotEq, Lt, LtEq, Gt, GtEq, IsDistinctFrom, IsNotDistinctFrom];

/// `types` are those of the expression's children, in order.
pub(super) fn trim_compared(expr: &mut Expr, types: &[Option<Nominal>]) {
    let is_char = |ty: &Option<Nominal>| matches!(ty, Some(Nominal::Char { .. }));
    if !types.iter().any(is_char) {
        return;
    }
    let each = types.iter().copied();
    let compared: Vec<(&mut Expr, _)> = match expr {
        Expr::BinaryExpr(binary) if COMPARISONS.contains(&binary.op) => {
            [&mut *binary.left, &mut *binary.right].into_iter().zip(each).collect()
        }
        Expr::InList(within) => [&mut *within.expr].into_iter().chain(&mut within.list).zip(each).collect(),
        Expr::Between(range) => [&mut *range.expr, &mut *range.low, &mut *range.high].into_iter().zip(each).collect(),
        Expr::Case(case) if case.expr.is_some() && is_char(&types[0]) => {
            case.when_then_expr.iter_mut().map(|(when, _)| &mut **when).zip(each.skip(1).step_by(2)).collect()
        }
        Expr::ScalarFunction(call) if call.name() == "nullif" && is_char(&types[0]) => {
            call.args.iter_mut().zip(each).collect()
        }
        _ => return,
    };
    // Beside a `TEXT`, PostgreSQL compares texts, whose spaces do count.
    for (value, ty) in compared {
        match value {
            Expr::Literal(ScalarValue::Utf8(Some(text)), _) => text.truncate(text.trim_end_matches(' ').len()),
            _ if matches!(value, Expr::Placeholder(_)) || matches!(ty, Some(Nominal::Varchar { .. })) => {
                *value = listed_call("rtrim", vec![std::mem::take(value)]);
            }
            _ => {}
        }
    }
}
