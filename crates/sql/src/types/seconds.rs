//! The rounding that a column of `TIMESTAMP(p)`, `TIME(p)` or `INTERVAL(p)` does to what is written to it.

use silt_core::{ColumnType, Datum, Result, Value};
use silt_part::vector::composite::{decode_interval, encode_interval};

use super::calendar::{round_micros, round_timestamp};
use super::interval::Interval;

/// Rounds a value of this type to so many decimal places of a second.
pub fn round_seconds(ty: ColumnType, datum: Datum<'_>, digits: u8) -> Result<Value> {
    Ok(match (datum, ty) {
        (Datum::Int(nanos), ColumnType::Time) => Value::Int(round_micros(nanos / 1000, digits.into()) * 1000),
        (Datum::Int(micros), ColumnType::Timestamp | ColumnType::TimestampTz) => {
            Value::Int(round_timestamp(micros, digits.into())?)
        }
        (Datum::Bytes(bytes), ColumnType::Interval) => {
            let mut rounded = Vec::new();
            encode_interval(Interval::from(decode_interval(bytes)?).rounded(digits.into())?.into(), &mut rounded);
            Value::Bytes(rounded.into())
        }
        _ => datum.to_value(),
    })
}
