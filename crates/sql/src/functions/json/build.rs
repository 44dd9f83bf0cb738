//! JSON from SQL values: `to_json`, `json_build_array` and `json_build_object`.
//!
//! Text becomes a JSON string, but an argument that is JSON already must stay as it is. The planner knows which is
//! which, and gives such an argument the Arrow type [`EMBEDDED`].

use std::sync::Arc;

use datafusion::arrow::array::{Array, ArrayRef, AsArray, StringViewArray};
use datafusion::arrow::datatypes::DataType;
use itertools::Itertools;
use silt_core::error::SqlState;
use silt_core::{ColumnType, Error, Result};
use silt_host::memory::MemoryAccount;

use super::document::string;
use crate::functions::Call;
use crate::functions::text::invalid_argument;
use crate::types::convert::{cast, output_text};
use crate::types::{PgType, TimeZone, convert, input};

/// No other value in a query has this type.
pub const EMBEDDED: DataType = DataType::LargeUtf8;

pub(super) fn normalised(json: &str) -> Result<String> {
    let mut normal = Vec::new();
    input::text(ColumnType::Jsonb, json.as_bytes(), &TimeZone::utc(), &mut normal)?;
    String::from_utf8(normal).map_err(Error::internal)
}

pub(crate) fn as_jsonb(json: Result<ArrayRef>) -> Result<ArrayRef> {
    convert(&json?, ColumnType::Jsonb.into(), &TimeZone::utc())
}

pub fn to_json(call: &Call) -> Result<ArrayRef> {
    Ok(Arc::new(encode(&call.array(0)?, ",", &call.zone()?)?))
}

/// The result of `json_agg`, from that of `array_agg`. PostgreSQL begins a new line for each row or array.
pub(crate) fn from_collected(call: &Call, are_rows: bool) -> Result<ArrayRef> {
    let arrays = call.array(0)?;
    let are_arrays = arrays.as_list_opt::<i32>().is_some_and(|arrays| arrays.value_type().is_nested());
    let json = encode(&arrays, if are_rows || are_arrays { ", \n " } else { ", " }, &call.zone()?)?;
    // It does not begin one for a null. No other line of this text can begin with that word after a comma and a space.
    let joined = json.iter().map(|json| json.map(|json| json.replace(", \n null", ", null")));
    Ok(if are_rows || are_arrays { Arc::new(joined.collect::<StringViewArray>()) } else { Arc::new(json) })
}

/// `row_to_json`, whose argument the planner has made JSON already.
pub(crate) fn row_to_json(call: &Call) -> Result<ArrayRef> {
    if !matches!(*call.borrowed_array(0)?.data_type(), EMBEDDED | DataType::Struct(_)) {
        return Err(Error::invalid(SqlState::UNDEFINED_FUNCTION, "row_to_json takes a row"));
    }
    to_json(call)
}

/// `json_of_row(name, value, …)`: the JSON of a row that has these fields.
pub(crate) fn row(call: &Call) -> Result<ArrayRef> {
    let columns = encoded_arguments(call)?;
    call.map_rows(&[], |row| {
        let member = |(name, value)| format!("{}:{}", or_null(name, row), or_null(value, row));
        Ok(format!("{{{}}}", columns.iter().tuples().map(member).format(",")))
    })
}

pub fn array(call: &Call) -> Result<ArrayRef> {
    let columns = encoded_arguments(call)?;
    call.map_rows(&[], |row| Ok(format!("[{}]", columns.iter().map(|column| or_null(column, row)).format(", "))))
}

pub fn object(call: &Call) -> Result<ArrayRef> {
    if !call.argument_count().is_multiple_of(2) {
        return Err(invalid_argument("the arguments must be pairs of a key and a value"));
    }
    for argument in (0..call.argument_count()).step_by(2) {
        let keys = call.borrowed_array(argument)?;
        if keys.logical_null_count() > 0 {
            return Err(Error::invalid(SqlState::NULL_NOT_ALLOWED, "a key must not be null"));
        }
        if keys.data_type().is_nested() || *keys.data_type() == EMBEDDED {
            return Err(invalid_argument("a key must be a scalar, not an array, a row or JSON"));
        }
    }
    let columns = encoded_arguments(call)?;
    call.map_rows(&[], |row| {
        let member = |(key, value)| match or_null(key, row) {
            key if key.starts_with('"') => format!("{key} : {}", or_null(value, row)),
            key => format!("\"{key}\" : {}", or_null(value, row)),
        };
        Ok(format!("{{{}}}", columns.iter().tuples().map(member).format(", ")))
    })
}

fn encoded_arguments(call: &Call) -> Result<Vec<StringViewArray>> {
    (0..call.argument_count()).map(|argument| encode(&call.array(argument)?, ",", &call.zone()?)).collect()
}

fn or_null(json: &StringViewArray, row: usize) -> &str {
    if json.is_valid(row) { json.value(row) } else { "null" }
}

fn encode(values: &ArrayRef, separator: &str, zone: &TimeZone) -> Result<StringViewArray> {
    use ColumnType::*;
    let each = |spell: &dyn Fn(&str) -> String| {
        let texts = output_text(values, zone)?;
        // Texts may share their bytes, and so be far longer together than their array.
        MemoryAccount::check_room(texts.lengths().map(u64::from).sum())?;
        Ok(texts.iter().map(|text| text.map(spell)).collect())
    };
    if let Some(arrays) = values.as_list_opt::<i32>() {
        let elements = encode(arrays.values(), ",", zone)?;
        let array = |(row, bounds): (usize, &[i32])| {
            let elements = (bounds[0]..bounds[1]).map(|index| or_null(&elements, index as usize));
            arrays.is_valid(row).then(|| format!("[{}]", elements.format(separator)))
        };
        return Ok(arrays.value_offsets().windows(2).enumerate().map(array).collect());
    }
    match PgType::of(values.data_type()).as_column() {
        _ if values.data_type().is_nested() => {
            Err(Error::unsupported("a row can be converted to JSON only in the query that makes it"))
        }
        _ if matches!(*values.data_type(), EMBEDDED | DataType::Boolean) => {
            Ok(cast(values, &DataType::Utf8View, zone)?.as_string_view().clone())
        }
        // NaN and Infinity are not JSON numbers.
        Some(SmallInt | Int | BigInt | Real | Double | Numeric { .. } | AnyNumeric) => {
            each(&|text| if text.ends_with(char::is_alphabetic) { string(text) } else { text.to_owned() })
        }
        Some(Timestamp | TimestampTz) => each(&|text| string(&iso_8601(text))),
        _ => each(&string),
    }
}

/// From `2024-02-29 23:00:00+01` to `2024-02-29T23:00:00+01:00`.
fn iso_8601(timestamp: &str) -> String {
    let Some((date, time)) = timestamp.split_once(' ') else { return timestamp.to_owned() };
    let (time, era) = time.split_at(time.find(' ').unwrap_or(time.len()));
    let lacks_minutes = time.find(['+', '-']).is_some_and(|sign| time.len() - sign == "+01".len());
    format!("{date}T{time}{}{era}", if lacks_minutes { ":00" } else { "" })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn texts_that_share_their_bytes_are_measured_before_they_are_copied() {
        let encoded = |copies: usize| {
            let text = datafusion::common::ScalarValue::Utf8View(Some("a".repeat(100_000)));
            let texts = text.to_array_of_size(copies).unwrap();
            MemoryAccount::new(1 << 20).charge(|| encode(&texts, ",", &TimeZone::utc()).map(|json| json.len()))
        };
        assert_eq!(encoded(2).unwrap(), 2);
        assert!(encoded(20).unwrap_err().to_string().contains("out of memory"));
    }
}
