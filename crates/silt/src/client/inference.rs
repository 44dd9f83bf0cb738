//! The columns of a new table, from a file's schema or from a sample of its rows.
//!
//! A guess never changes what a value says. `007` is text, and so is an integer too long for `BIGINT`. A time with an offset
//! is a `TIMESTAMPTZ`. If a later row does not fit the guess, the load fails and names that row.

use anyhow::{Result, ensure};
use arrow::datatypes::{DataType, Schema};
use chrono::{DateTime, NaiveDate, NaiveDateTime};
use serde_json::value::RawValue;
use silt_core::ColumnType;
use silt_sql::PgType;

/// Each column's name, and its type in SQL.
pub type InferredColumns = Vec<(String, String)>;

pub fn of_parquet(schema: &Schema) -> InferredColumns {
    let column_type = |ty: &DataType| match ty {
        DataType::List(item) | DataType::LargeList(item) if !item.data_type().is_nested() => type_of(ty).stored(),
        _ if ty.is_nested() => ColumnType::Jsonb,
        _ => type_of(ty).stored(),
    };
    schema.fields().iter().map(|field| (field.name().clone(), column_type(field.data_type()).to_string())).collect()
}

/// The SQL type that holds every value of an Arrow type.
pub fn type_of(ty: &DataType) -> PgType {
    if *ty == DataType::UInt64 { ColumnType::Numeric { precision: 20, scale: 0 }.into() } else { PgType::of(ty) }
}

/// `sample` is the start of a file, and may end within a row unless it `is_whole`.
pub fn of_csv(sample: &[u8], is_whole: bool, delimiter: u8, has_header: bool) -> Result<InferredColumns> {
    let mut reader =
        csv::ReaderBuilder::new().delimiter(delimiter).has_headers(false).flexible(true).from_reader(sample);
    let mut records = reader.byte_records().collect::<Result<Vec<_>, _>>()?;
    if !is_whole {
        records.pop();
    }
    ensure!(!records.is_empty(), "it has no whole row to take the columns from");
    let column = |(index, first): (usize, &[u8])| {
        let name =
            if has_header { String::from_utf8_lossy(first).into_owned() } else { format!("column{}", index + 1) };
        let values = records[usize::from(has_header)..].iter().filter_map(|record| record.get(index));
        let types = values.filter(|value| !value.is_empty()).map(|value| of_text(&String::from_utf8_lossy(value)));
        (name, types.reduce(common_type).unwrap_or(ColumnType::Text).to_string())
    };
    Ok(records[0].iter().enumerate().map(column).collect())
}

/// The columns are in the order in which the sample first has them. It is read as far as it is valid.
pub fn of_json(mut sample: &[u8]) -> Result<InferredColumns> {
    let mut columns = Vec::<(String, Option<ColumnType>)>::new();
    loop {
        sample = &sample[sample.iter().take_while(|byte| byte.is_ascii_whitespace() || b"[,".contains(byte)).count()..];
        let mut objects = serde_json::Deserializer::from_slice(sample).into_iter();
        let Some(Ok::<std::collections::HashMap<String, &RawValue>, _>(members)) = objects.next() else { break };
        sample = &sample[objects.byte_offset()..];
        let mut members = Vec::from_iter(members);
        // The values are borrowed from the sample, so their addresses are in its order.
        members.sort_by_key(|(_, value)| value.get().as_ptr());
        for (name, value) in members {
            let ty = of_json_value(value.get());
            match columns.iter_mut().find(|(known, _)| *known == name) {
                Some((_, known)) => *known = known.iter().copied().chain(ty).reduce(common_type),
                None => columns.push((name, ty)),
            }
        }
    }
    ensure!(!columns.is_empty(), "it has no JSON object to take the columns from");
    Ok(columns.into_iter().map(|(name, ty)| (name, ty.unwrap_or(ColumnType::Text).to_string())).collect())
}

/// `None` for null.
fn of_json_value(json: &str) -> Option<ColumnType> {
    match json.as_bytes()[0] {
        b'n' => None,
        b'{' | b'[' => Some(ColumnType::Jsonb),
        b'"' => Some(of_string(json.trim_matches('"'))),
        _ => Some(of_text(json)),
    }
}

fn of_text(text: &str) -> ColumnType {
    let digits = text.strip_prefix('-').unwrap_or(text);
    let has_leading_zero = matches!(digits.as_bytes(), [b'0', b'0'..=b'9', ..]);
    let is_number = digits.starts_with(|first: char| first.is_ascii_digit()) && !has_leading_zero;
    match text {
        _ if text.eq_ignore_ascii_case("true") || text.eq_ignore_ascii_case("false") => ColumnType::Boolean,
        _ if is_number && text.parse::<i64>().is_ok() => ColumnType::BigInt,
        _ if is_number && text.contains(['.', 'e', 'E']) && text.parse().is_ok_and(f64::is_finite) => {
            ColumnType::Double
        }
        _ => of_string(text),
    }
}

/// The type of something that is known not to be a number or a truth value.
fn of_string(text: &str) -> ColumnType {
    let spaced = text.replacen('T', " ", 1);
    let is_uuid = text.split('-').map(str::len).eq([8, 4, 4, 4, 12])
        && text.bytes().all(|it| it == b'-' || it.is_ascii_hexdigit());
    match text.as_bytes().get(4) {
        _ if is_uuid => ColumnType::Uuid,
        Some(b'-') if NaiveDate::parse_from_str(text, "%F").is_ok() => ColumnType::Date,
        Some(b'-') if NaiveDateTime::parse_from_str(&spaced, "%F %T%.f").is_ok() => ColumnType::Timestamp,
        Some(b'-') if DateTime::parse_from_str(&spaced, "%F %T%.f%#z").is_ok() => ColumnType::TimestampTz,
        _ => ColumnType::Text,
    }
}

fn common_type(a: ColumnType, b: ColumnType) -> ColumnType {
    use ColumnType::*;
    match (a, b) {
        _ if a == b => a,
        (Jsonb, _) | (_, Jsonb) => Jsonb,
        (BigInt | Double, BigInt | Double) => Double,
        (Date | Timestamp, Date | Timestamp) => Timestamp,
        _ => Text,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn spelled(columns: Result<InferredColumns>) -> String {
        Vec::from_iter(columns.unwrap().into_iter().map(|(name, ty)| format!("{name} {ty}"))).join(", ")
    }

    #[test]
    fn a_guess_never_changes_what_a_value_says() {
        let csv = "id,zip,price,at,long,none\n1,007,2,2027-01-04T10:00:00+02:00,12345678901234567890,\n\
                   2,8,2.5,2027-01-04 10:00:00.5Z,1,\n3,9,cut";
        assert_eq!(
            spelled(of_csv(csv.as_bytes(), false, b',', true)),
            "id BIGINT, zip TEXT, price DOUBLE PRECISION, at TIMESTAMPTZ, long TEXT, none TEXT"
        );
    }

    #[test]
    fn json_members_keep_their_order_and_may_come_late() {
        let json = r#"[{"z": 1, "a": null, "s": "1"}, {"a": "2027-01-04", "o": {"x": true}}, {"z": "#;
        assert_eq!(spelled(of_json(json.as_bytes())), "z BIGINT, a DATE, s TEXT, o JSONB");
    }
}
