//! A quoted literal in `VALUES` takes the type of the other cells of its column.
//!
//! DataFusion takes it for a text, and finds no common type for a text and a date. So it is shown a null that carries the
//! literal, and casts that to the column's type. The literal then takes the null's place inside the cast.

use datafusion::arrow::datatypes::DataType;
use datafusion::common::{Result, ScalarValue, not_impl_err};
use datafusion::logical_expr::{Expr, LogicalPlan, cast};
use datafusion::sql::sqlparser::ast::{self, Value};
use silt_sql::functions::casts::NAMED_CAST;

use crate::tree::syntax::{call, literal, null, string_in, take};

pub fn hide(values: &mut ast::Values) {
    // DataFusion does find the type of a text and a number.
    let has_other_type =
        |cell: &ast::Expr| matches!(literal(cell), None | Some(Value::Boolean(_))) && !is_null_or_quoted(cell);
    for column in 0..values.rows.first().map_or(0, |row| row.len()) {
        if values.rows.iter().filter_map(|row| row.get(column)).any(has_other_type) {
            let cells = values.rows.iter_mut().filter_map(|row| row.get_mut(column));
            for cell in cells.filter(|cell| string_in(cell).is_some()) {
                *cell = call("named_cast", [null(), take(cell), null()]);
            }
        }
    }
}

/// Whether it can only give a null or a quoted literal, and so is a text.
fn is_null_or_quoted(cell: &ast::Expr) -> bool {
    match cell {
        ast::Expr::Nested(inner) => is_null_or_quoted(inner),
        ast::Expr::Case { conditions, else_result, .. } => {
            conditions.iter().map(|when| &when.result).chain(else_result.as_deref()).all(is_null_or_quoted)
        }
        _ => literal(cell) == Some(&Value::Null) || string_in(cell).is_some(),
    }
}

pub fn restore(mut node: LogicalPlan) -> Result<LogicalPlan> {
    let LogicalPlan::Values(values) = &mut node else { return Ok(node) };
    for (cell, field) in values.values.iter_mut().flat_map(|row| row.iter_mut().zip(values.schema.fields())) {
        let Some(text) = hidden_in(cell) else { continue };
        // A difference of timestamps has no months.
        if matches!(field.data_type(), DataType::Null | DataType::Duration(_)) {
            return not_impl_err!("a quoted literal in this column of VALUES needs a cast");
        }
        *cell = cast(text.clone(), field.data_type().clone());
    }
    Ok(node)
}

pub fn hidden_in(cell: &Expr) -> Option<&Expr> {
    match cell {
        Expr::Cast(cast) => hidden_in(&cast.expr),
        Expr::ScalarFunction(call) if call.func == *NAMED_CAST => match &call.args[..] {
            [Expr::Literal(ScalarValue::Null, _), text, _] => Some(text),
            _ => None,
        },
        _ => None,
    }
}
