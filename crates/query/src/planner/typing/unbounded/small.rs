//! Arithmetic that would enlarge the error of a small quotient which it reads as a column, as from a subquery or a view.
//!
//! ```text
//! q * n      CASE WHEN q is small and has been rounded THEN bounded(q in full * n) ELSE q * n END
//! ```
//!
//! As in a [formula](silt_sql::functions::formula), a quotient of ordinary size is read as it is rounded.

use datafusion::arrow::datatypes::DataType;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{DFSchema, ScalarValue};
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlan, Operator, cast, lit, when};
use itertools::Itertools;
use silt_sql::functions::arithmetic::{NUMERIC_DIV, NUMERIC_MUL, exact_scale};
use silt_sql::functions::casts::{NAMED_CAST, TO_NUMERIC};
use silt_sql::functions::formula::MIN_DIGITS;
use silt_sql::functions::unbounded::BOUNDED;

use super::is_long;
use super::trace::{Tracer, step};
use crate::planner::typing::rounding::is_repeatable;

/// `inputs` are those of the expression's node, as they were before the tracer added to them.
pub(super) fn refine(
    root: Expr,
    inputs: &[&LogicalPlan],
    tracer: &mut Tracer<'_>,
) -> datafusion::common::Result<Transformed<Expr>> {
    root.transform_down(|expr| {
        silt_host::memory::stop_point();
        Ok(match refined(&expr, inputs, tracer) {
            Some(refined) => Transformed::new(refined, true, TreeNodeRecursion::Jump),
            None => Transformed::no(expr),
        })
    })
}

fn refined(expr: &Expr, inputs: &[&LogicalPlan], tracer: &mut Tracer<'_>) -> Option<Expr> {
    let (number, is_float) = match expr {
        Expr::Cast(cast) if *cast.field.data_type() == DataType::Float64 => (&*cast.expr, true),
        _ => (expr, false),
    };
    let mut factors = Vec::new();
    find_factors(number, is_float, &tracer.schema, &mut factors);
    let is_quotient = |factor: &&Expr| {
        let before = tracer.pass.quotients.get();
        Tracer::new(inputs, tracer.pass).recompute([*factor]).is_some() && tracer.pass.quotients.get() > before
    };
    let quotients = factors.into_iter().unique().filter(is_quotient).collect_vec();
    if quotients.is_empty() || !is_repeatable(expr) || expr.contains_outer() {
        return None;
    }
    tracer.attempt(|tracer| {
        let tests = quotients.into_iter().map(|quotient| is_small(quotient, tracer)).collect::<Option<Vec<_>>>()?;
        let text = step("text", [tracer.recompute([number])?.pop()?.value]);
        let ty = expr.get_type(&tracer.schema).ok()?;
        let exact =
            if is_float { cast(text, ty) } else { BOUNDED.call(vec![text, lit(ScalarValue::new_zero(&ty).ok()?)]) };
        when(tests.into_iter().reduce(Expr::or)?, exact).otherwise(expr.clone()).ok()
    })
}

/// Whether a quotient has few digits, and has lost some.
fn is_small(quotient: &Expr, tracer: &mut Tracer<'_>) -> Option<Expr> {
    let DataType::Decimal128(precision, scale) = quotient.get_type(&tracer.schema).ok()? else { return None };
    let limit =
        |sign: i128| lit(ScalarValue::Decimal128(Some(sign * 10_i128.pow(MIN_DIGITS as u32 - 1)), precision, scale));
    let has_lost_digits = tracer.recompute([quotient])?.pop()?.key().not_eq(step("key", [quotient.clone()]));
    Some(quotient.clone().lt(limit(1)).and(quotient.clone().gt(limit(-1))).and(has_lost_digits))
}

/// Collects the long columns that arithmetic multiplies or divides.
fn find_factors<'a>(expr: &'a Expr, is_factor: bool, schema: &DFSchema, factors: &mut Vec<&'a Expr>) {
    let (operands, scales): (Vec<&Expr>, _) = match expr {
        Expr::Column(_) if is_factor && is_long(expr, schema) => return factors.push(expr),
        Expr::Negative(operand) => (vec![operand], false),
        Expr::Cast(cast) if exact_scale(cast.field.data_type()).is_some() => (vec![&cast.expr], false),
        Expr::BinaryExpr(it) if matches!(it.op, Operator::Plus | Operator::Minus | Operator::Multiply) => {
            (vec![&it.left, &it.right], it.op == Operator::Multiply)
        }
        Expr::ScalarFunction(call) if call.func == *NUMERIC_DIV || call.func == *NUMERIC_MUL => {
            (call.args.iter().collect(), true)
        }
        Expr::ScalarFunction(call) if call.func == *NAMED_CAST || call.func == *TO_NUMERIC => {
            (vec![&call.args[0]], false)
        }
        _ => return,
    };
    operands.into_iter().for_each(|operand| find_factors(operand, is_factor || scales, schema, factors));
}
