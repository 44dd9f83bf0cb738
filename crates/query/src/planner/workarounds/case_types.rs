//! Gives a `CASE` the type of all its branches while the plan is still being built.
//!
//! The test of `CASE` in `structure.slt` shows when this can go.

use datafusion::arrow::datatypes::DataType;
use datafusion::common::{DFSchema, Result, ScalarValue};
use datafusion::logical_expr::type_coercion::other::get_coerce_type_for_case_expression;
use datafusion::logical_expr::{Expr, ExprSchemable, lit};
use silt_sql::functions::casts::TYPED_CASE;

/// Until its analyser has run, DataFusion takes a `CASE` to have the type of its first branch. It would then divide
/// `CASE … THEN 0 ELSE price END` as an integer. This wraps the `CASE` in a call that has the type of all its branches,
/// and `typing::strict` removes the call again.
pub(crate) fn declare_type(expr: Expr, schema: &DFSchema) -> Result<Expr> {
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
