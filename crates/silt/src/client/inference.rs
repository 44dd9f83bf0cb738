//! The columns of a new table, from the rows of CSV or JSON.
//!
//! A guess never changes what a value says. `007` is text, and so is an integer too long for `BIGINT`. A time with an offset
//! is a `TIMESTAMPTZ`. So each column takes the first of [`CANDIDATES`] that fits all of its values. The input is read whole for this.

use std::collections::HashMap;
use std::io::{BufRead, BufReader, Read};

use anyhow::{Result, ensure};
use arrow::datatypes::DataType;
use chrono::{DateTime, NaiveDate, NaiveDateTime};
use serde::Deserialize;
use serde_json::value::RawValue;
use silt_core::ColumnType;
use silt_sql::PgType;
use silt_sql::types::declared::PLAIN_NUMERIC;

const CANDIDATES: [ColumnType; 10] = {
    use ColumnType::*;
    [Boolean, BigInt, Double, PLAIN_NUMERIC, Uuid, Date, Timestamp, TimestampTz, Text, Jsonb]
};

/// Each column's name, and its type in SQL.
pub type InferredColumns = Vec<(String, String)>;

/// The SQL type that holds every value of an Arrow type.
pub fn type_of(ty: &DataType) -> PgType {
    let unsigned = ColumnType::Numeric { precision: 20, scale: 0 };
    let is_unsigned = |ty: &DataType| match ty {
        DataType::Dictionary(_, values) => **values == DataType::UInt64,
        _ => *ty == DataType::UInt64,
    };
    match ty {
        _ if is_unsigned(ty) => unsigned.into(),
        DataType::List(item) | DataType::LargeList(item) if is_unsigned(item.data_type()) => unsigned.array().into(),
        _ => PgType::of(ty),
    }
}

/// The columns of CSV or JSON, in the order in which the first file has them.
#[derive(Default)]
pub struct Guesses {
    /// Each name, with the types that fit its values so far. `None` while there have been only nulls.
    columns: Vec<(String, Option<Vec<ColumnType>>)>,
    /// Later files only narrow the types.
    has_all_columns: bool,
    /// The columns of the new table's primary key.
    key: Vec<String>,
}

impl Guesses {
    pub fn with_key(key: Vec<String>) -> Self {
        Self { key, ..Self::default() }
    }

    /// `text` is the start of a file, and may end within a row unless it `is_whole`.
    pub fn add_csv(&mut self, text: impl Read, is_whole: bool, delimiter: u8, has_header: bool) -> Result<()> {
        let mut reader =
            csv::ReaderBuilder::new().delimiter(delimiter).has_headers(false).flexible(true).from_reader(text);
        let mut records = reader.byte_records().peekable();
        let mut fields = None;
        while let Some(record) = records.next().filter(|_| is_whole || records.peek().is_some()) {
            let record = record?;
            let is_header = has_header && fields.is_none();
            let fields = fields.get_or_insert_with(|| {
                let name = |(index, first)| match has_header {
                    true => String::from_utf8_lossy(first).into_owned(),
                    false => format!("column{}", index + 1),
                };
                Vec::from_iter(record.iter().enumerate().map(name).map(|name| self.column(&name)))
            });
            ensure!(self.has_all_columns || fields.len() == self.columns.len(), "its header names a column twice");
            for (&column, value) in fields.iter().zip(&record).filter(|(_, value)| !is_header && !value.is_empty()) {
                let value = String::from_utf8_lossy(value);
                self.narrow(column, of_text(&value), &value);
            }
        }
        ensure!(!self.columns.is_empty(), "it has no whole row to take the columns from");
        self.has_all_columns = true;
        Ok(())
    }

    /// The text is read as far as it is valid.
    pub fn add_json(&mut self, text: impl Read) -> Result<()> {
        let mut text = BufReader::new(text);
        while let Some(&next) = text.fill_buf()?.first() {
            if next.is_ascii_whitespace() || b"[,]".contains(&next) {
                text.consume(1);
                continue;
            }
            let Ok(row) = Box::<RawValue>::deserialize(&mut serde_json::Deserializer::from_reader(&mut text)) else {
                break;
            };
            let Ok(members) = serde_json::from_str::<HashMap<String, &RawValue>>(row.get()) else { break };
            let mut members = Vec::from_iter(members);
            // The values are borrowed from the row, so their addresses are in its order.
            members.sort_by_key(|(_, value)| value.get().as_ptr());
            for (name, value) in members {
                let column = self.column(&name);
                if let Some(ty) = of_json_value(value.get()) {
                    self.narrow(column, ty, value.get());
                }
            }
        }
        ensure!(!self.columns.is_empty(), "it has no JSON object to take the columns from");
        self.has_all_columns = true;
        Ok(())
    }

    pub fn finish(self) -> InferredColumns {
        let best = |types: Option<Vec<_>>| types.map_or(ColumnType::Text, |types| types[0]).to_string();
        self.columns.into_iter().map(|(name, types)| (name, best(types))).collect()
    }

    fn column(&mut self, name: &str) -> Option<usize> {
        let find = |name: &str| self.columns.iter().position(|(known, _)| known == name);
        match find(name) {
            None if self.has_all_columns => find(&name.to_ascii_lowercase()),
            None => {
                self.columns.push((name.to_owned(), None));
                Some(self.columns.len() - 1)
            }
            found => found,
        }
    }

    /// `own` is the type that the value would have on its own.
    fn narrow(&mut self, column: Option<usize>, own: ColumnType, text: &str) {
        use ColumnType::*;
        let Some(column) = column else { return };
        // A timestamp is rounded to microseconds, so two such keys could become one.
        let is_rounded_key = |text| self.key.contains(&self.columns[column].0) && has_nanoseconds(text);
        let own = if matches!(own, Timestamp | TimestampTz) && is_rounded_key(text) { Text } else { own };
        let is_number = matches!(own, BigInt | Double);
        self.columns[column].1.get_or_insert_with(|| CANDIDATES.to_vec()).retain(|&ty| match ty {
            Double => is_number && fits_double(text),
            PLAIN_NUMERIC => is_number && fits_plain_numeric(text),
            Timestamp => matches!(own, Date | Timestamp),
            Text => own != Jsonb,
            Jsonb => true,
            _ => own == ty,
        });
    }
}

/// Whether the nearest float is shown with the same digits, either here or by a program that prints more of them, as NumPy does.
fn fits_double(number: &str) -> bool {
    let mantissa = |number: &str| number.split(['e', 'E']).next().unwrap_or_default().replace(['-', '.'], "");
    let digits = |number: &str| mantissa(number).trim_matches('0').to_owned();
    let is_short = number.len() <= f64::DIGITS as usize && !number.contains(['e', 'E']);
    let places = digits(number).len().saturating_sub(1);
    let is_shown_alike = |float: f64| {
        digits(&format!("{float:e}")) == digits(number)
            || (float.fract() != 0.0 || number.contains(['e', 'E']))
                && digits(&format!("{float:.places$e}")) == digits(number)
    };
    is_short || number.parse().is_ok_and(is_shown_alike)
}

fn has_nanoseconds(timestamp: &str) -> bool {
    let fraction = timestamp.split_once('.').map_or("", |(_, fraction)| fraction);
    fraction.bytes().take_while(u8::is_ascii_digit).skip(6).any(|digit| digit != b'0')
}

fn fits_plain_numeric(number: &str) -> bool {
    let (whole, fraction) = number.split_once('.').unwrap_or((number, ""));
    !number.contains(['e', 'E']) && whole.len() <= 22 && fraction.len() <= 16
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

#[cfg(test)]
mod tests {
    use super::*;

    fn of_csv(text: &[u8], is_whole: bool, delimiter: u8, has_header: bool) -> Result<InferredColumns> {
        let mut guesses = Guesses::default();
        guesses.add_csv(text, is_whole, delimiter, has_header).map(|()| guesses.finish())
    }

    fn of_json(text: &[u8]) -> Result<InferredColumns> {
        let mut guesses = Guesses::default();
        guesses.add_json(text).map(|()| guesses.finish())
    }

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
