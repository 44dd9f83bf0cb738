//! Expressions that must be adjusted as soon as their operands have types, before anything is built on them.
//!
//! DataFusion lets a planner step in at a binary operator, with the schema at hand, but not at a `CASE` or a call. So
//! [`mark`] wraps such an expression in an operator that nobody can write, and [`adjust`] is called when it is met.

use datafusion::arrow::datatypes::DataType;
use datafusion::common::{DFSchema, Result, ScalarValue};
use datafusion::logical_expr::type_coercion::other::get_coerce_type_for_case_expression;
use datafusion::logical_expr::{Expr, ExprSchemable, lit};
use datafusion::sql::sqlparser::ast::{self, BinaryOperator};
use silt_sql::functions::casts::TYPED_CASE;

use super::syntax::{binary, null, take};
use super::{collectors, operands};

const MARK: &str = "once typed";

pub(super) fn mark(expr: &mut ast::Expr) -> ast::Expr {
    ast::Expr::Nested(binary(take(expr), BinaryOperator::Custom(MARK.to_owned()), null()).into())
}

pub(super) fn is_mark(op: &BinaryOperator) -> bool {
    matches!(op, BinaryOperator::Custom(name) if name == MARK)
}

pub(super) fn adjust(mut expr: Expr, schema: &DFSchema) -> Result<Expr> {
    if matches!(expr, Expr::AggregateFunction(_) | Expr::WindowFunction(_)) {
        return collectors::adjust_string_agg(expr, schema);
    }
    operands::align_list(&mut expr, schema)?;
    declare_type(expr, schema)
}

/// Until its analyser has run, DataFusion takes a `CASE` to have the type of its first branch. It would then divide
/// `CASE … THEN 0 ELSE price END` as an integer. This wraps the `CASE` in a call that has the type of all its branches,
/// and [`super::strict`] removes the call again. The test in `structure.slt` shows when this can go.
pub(super) fn declare_type(expr: Expr, schema: &DFSchema) -> Result<Expr> {
    let Expr::Case(case) = &expr else { return Ok(expr) };
    let results = case.else_expr.iter().chain(case.when_then_expr.iter().map(|(_, then)| then));
    // A mistake in a branch is reported later, with a better message.
    let Ok(types) = results.map(|result| result.get_type(schema)).collect::<Result<Vec<DataType>>>() else {
        return Ok(expr);
    };
    match get_coerce_type_for_case_expression(&types, None) {
        Some(common) if !common.is_string() && common != expr.get_type(schema)? => {
            Ok(TYPED_CASE.call(vec![expr, lit(ScalarValue::try_new_null(&common)?)]))
        }
        _ => Ok(expr),
    }
}
