//! Functions that DataFusion has under PostgreSQL's name, but with another meaning for some arguments.

use datafusion::arrow::datatypes::DataType;
use datafusion::common::{DFSchema, Result};
use datafusion::functions::expr_fn::{character_length, encode, greatest, left, replace};
use datafusion::logical_expr::expr::ScalarFunction;
use datafusion::logical_expr::{Expr, ExprSchemable, cast, lit};
use silt_core::ColumnType;
use silt_part::arrow_type;

use crate::functions::corrected::{INTERVAL_EPOCH, INTERVAL_MICROS};
use crate::types::{BaseType, PgType};

/// Before DataFusion's coercion, while the arguments have their own types.
pub(super) fn adapt(mut call: ScalarFunction, schema: &DFSchema) -> Result<Expr> {
    use DataType::*;
    let types: Vec<_> = call.args.iter().map(|argument| argument.get_type(schema).unwrap_or(Null)).collect();
    let take = std::mem::take::<Expr>;
    match (call.func.name(), &mut call.args[..], &types[..]) {
        // DataFusion would read the bytes as text. Hex digits are always text.
        ("character_length", [bytes], [Binary]) => {
            return Ok(character_length(encode(take(bytes), lit("hex"))) / lit(2_i32));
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
        // DataFusion would count from the end.
        ("array_element", [_, index], _) => *index = greatest(vec![take(index), lit(0_i64)]),
        // To DataFusion `$1` is a group, as well as `\1`.
        ("regexp_replace", [_, _, with, ..], _) => {
            *with = replace(replace(take(with), lit("$"), lit("$$")), lit(r"\&"), lit("${0}"));
        }
        ("concat" | "concat_ws", arguments, _) => {
            for (flag, _) in arguments.iter_mut().zip(&types).filter(|(_, ty)| **ty == Boolean) {
                *flag = left(cast(take(flag), Utf8View), lit(1_i64));
            }
        }
        _ => {}
    }
    Ok(Expr::ScalarFunction(call))
}
