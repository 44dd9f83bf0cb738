//! Forms of `coalesce`, `BETWEEN` and `CASE` whose operands the simplifier does not copy.
//!
//! It turns `coalesce(a, b)` into a `CASE` that has `a` twice. That would draw a random `a` twice, and double the size of nested calls
//! at each level. A small operand is still left to it, since a scan can prune by what it makes. `draws.slt` and the test of deep
//! nesting in `fatal_statements.rs` show when this can go.

use datafusion::arrow::datatypes::DataType;
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::common::{DFSchema, ScalarValue};
use datafusion::logical_expr::{Between, Case, Expr, ExprSchemable, lit, not};
use silt_sql::functions::casts::{IS_BETWEEN, NAMED_CAST};
use silt_sql::functions::lazy::LazyOperator;
use silt_sql::plan_walk::Walk;
use silt_syntax::checks::growth::has_grown;

/// Its operands must have their final types, and must have been through here.
pub(crate) fn hide_from_simplifier(expr: Expr, schema: &DFSchema) -> Expr {
    let is_unfit = |operand: &Expr| operand.is_volatile() || has_grown(operand, schema);
    match expr {
        Expr::ScalarFunction(call) if call.name() == "coalesce" && call.args.iter().rev().skip(1).any(is_unfit) => {
            LazyOperator::Coalesce.call(call.args)
        }
        Expr::Between(Between { expr: value, negated, low, high }) if is_unfit(&value) => {
            let is_between = IS_BETWEEN.call(vec![*value, *low, *high]);
            if negated { not(is_between) } else { is_between }
        }
        Expr::Case(mut case)
            if case.expr.is_none() && case.when_then_expr.iter().any(|(when, _)| has_grown(when, schema)) =>
        {
            case.expr = Some(lit(true).into());
            Expr::Case(case)
        }
        // A call knows its type, where an operator works it out again each time that it is asked.
        Expr::Cast(mut cast)
            if has_grown(&cast.expr, schema) && matches!(cast.expr.get_type(schema), Ok(DataType::Boolean)) =>
        {
            *cast.expr = NAMED_CAST.call(vec![std::mem::take(&mut cast.expr)]);
            Expr::Cast(cast)
        }
        other => other,
    }
}

/// To learn whether a `CASE` may be null, DataFusion studies its conditions several times, unless it has a subject. So one with
/// others nested in its conditions gets a subject while the plan is still being built.
pub(crate) fn hide_nested_conditions(expr: &mut Expr) {
    fn nests(case: &Case, levels: usize) -> bool {
        let is_deep = |part: &Expr| Ok(matches!(part, Expr::Case(inner) if levels == 1 || nests(inner, levels - 1)));
        case.when_then_expr.iter().any(|(when, _)| when.exists(is_deep).unwrap_or(true))
    }
    if let Expr::Case(case) = expr
        && case.expr.is_none()
        && nests(case, 2)
    {
        case.expr = Some(lit(true).into());
    }
}

/// DataFusion walks the first result of a `CASE` once for its type and once to learn whether it may be null, and a call answers
/// either by asking its arguments both. So the work doubles with each `CASE` that is in a call that is in a `CASE`. A first branch
/// that no row takes, and whose result is null, ends the second walk.
pub(crate) fn hide_nested_results(expr: &mut Expr) {
    /// Whether it has this many such pairs of a call and a `CASE`, one inside another.
    fn nests(expr: &Expr, is_in_call: bool, pairs: usize) -> bool {
        let (is_in_call, pairs) = match expr {
            Expr::Case(_) => (false, pairs - usize::from(is_in_call)),
            Expr::ScalarFunction(_) => (true, pairs),
            _ => (is_in_call, pairs),
        };
        let search = |child: &Expr| {
            Ok(if nests(child, is_in_call, pairs) { TreeNodeRecursion::Stop } else { TreeNodeRecursion::Continue })
        };
        pairs == 0 || expr.apply_children(search).is_ok_and(|walk| walk == TreeNodeRecursion::Stop)
    }
    if let Expr::Case(case) = expr
        && case.when_then_expr.iter().any(|(_, then)| nests(then, false, 3))
    {
        case.expr.get_or_insert_with(|| lit(true).into());
        case.when_then_expr.insert(0, (lit(ScalarValue::Null).into(), lit(ScalarValue::Null).into()));
    }
}
