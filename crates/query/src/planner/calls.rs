//! Functions that DataFusion has under PostgreSQL's name, but with another meaning for some arguments.

use datafusion::arrow::datatypes::DataType;
use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::expr::ScalarFunction;
use datafusion::logical_expr::{Expr, ExprSchemable, cast};
use silt_core::ColumnType;
use silt_part::arrow_type;

use crate::functions::arrays::RECTANGULAR;
use crate::functions::corrected::{INTERVAL_EPOCH, INTERVAL_MICROS};
use crate::types::{BaseType, PgType};

/// Before DataFusion's coercion, while the arguments have their own types.
pub(super) fn adapt(mut call: ScalarFunction, schema: &DFSchema) -> Result<Expr> {
    use DataType::*;
    let types: Vec<_> = call.args.iter().map(|argument| argument.get_type(schema).unwrap_or(Null)).collect();
    let take = std::mem::take::<Expr>;
    match (call.func.name(), &mut call.args[..], &types[..]) {
        ("make_array", _, types) if types.iter().any(DataType::is_nested) => {
            return Ok(RECTANGULAR.call(vec![Expr::ScalarFunction(call)]));
        }
        ("as_time", [date], [Date32]) => return Ok(cast(take(date), arrow_type(ColumnType::TimestampTz))),
        ("as_time", [time], _) => return Ok(take(time)),
        ("date_part", [Expr::Literal(field, _), span], [_, Duration(_) | Interval(_)]) => {
            // The minutes of a duration would be all of them, not those past the hour.
            *span = cast(take(span), PgType::from(BaseType::Interval).arrow());
            match field.to_string().to_lowercase().trim_end_matches('s') {
                "epoch" => return Ok(INTERVAL_EPOCH.call(vec![take(span)])),
                "microsecond" => return Ok(INTERVAL_MICROS.call(vec![take(span)])),
                _ => {}
            }
        }
        _ => {}
    }
    Ok(Expr::ScalarFunction(call))
}
