//! The signs that a value in a record may not be the database's, or would not stay so in its column. Each stops the source.
//!
//! No record has the connector's settings, but a type in its schema gives some away. So does `source.snapshot`, which Debezium leaves
//! null after its snapshot, and whose default is `"false"`: it shows whether the converter replaces nulls by defaults.

use silt_core::catalog::OriginColumn;
use silt_core::{Class, ColumnType, Error, Result};

use super::json::ConnectSchema;
use crate::run::cannot_follow;

/// A double keeps any decimal of this many digits.
const DOUBLE_DIGITS: u8 = 15;
/// No `REAL` needs more.
const REAL_DIGITS: usize = 9;

/// A conversion of Debezium's that can change a value.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum LossyConversion {
    IntervalToMicros,
    TimeToUtc,
    MicrosToMillis,
    DecimalToDouble,
    BytesToText,
    UnsignedToSigned,
    NullToDefault,
}

use LossyConversion::*;

impl LossyConversion {
    /// The one that may have led to a field of this schema, which `sent` would hold.
    pub fn behind(schema: &ConnectSchema, sent: ColumnType) -> Option<Self> {
        let declared = schema.parameters.get("__debezium.source.column.type").map_or("", String::as_str);
        match &*schema.items.as_deref().unwrap_or(schema).name {
            "io.debezium.time.MicroDuration" => Some(IntervalToMicros),
            "io.debezium.time.ZonedTime" => Some(TimeToUtc),
            "org.apache.kafka.connect.data.Time" | "org.apache.kafka.connect.data.Timestamp" => Some(MicrosToMillis),
            _ if declared.starts_with("BIGINT UNSIGNED") || declared == "SERIAL" => Some(UnsignedToSigned),
            _ if sent.item().class() == Class::Float => Some(DecimalToDouble),
            _ => (sent.item() == ColumnType::Text).then_some(BytesToText),
        }
    }

    /// The type that a user has given the column may rule it out.
    pub fn can_harm(self, column: &OriginColumn) -> bool {
        match (self, column.held_as.item()) {
            (MicrosToMillis, _) => !(0..=3).contains(&column.type_modifier),
            (DecimalToDouble, ColumnType::Numeric { precision, .. }) => precision > DOUBLE_DIGITS,
            (DecimalToDouble, held) => held == ColumnType::AnyNumeric,
            (BytesToText, held) => held == ColumnType::Bytea,
            _ => true,
        }
    }

    /// The value is not null.
    pub fn check(self, json: &str) -> Result<()> {
        if self == UnsignedToSigned && !json.starts_with('-') { Ok(()) } else { Err(self.refusal()) }
    }

    pub fn refusal(self) -> Error {
        let (harm, remedy) = match self {
            IntervalToMicros => ("Debezium has turned any months and days into hours", "interval.handling.mode=string"),
            TimeToUtc => ("Debezium has dropped the time's offset", "column.exclude.list to leave the column out"),
            MicrosToMillis => ("Debezium has cut off any microseconds", "time.precision.mode back to its default"),
            DecimalToDouble => ("Debezium has rounded the decimal to a float", "decimal.handling.mode=precise"),
            BytesToText => ("Debezium has turned the bytes into a text", "binary.handling.mode=bytes"),
            UnsignedToSigned => ("Debezium has made a large number negative", "bigint.unsigned.handling.mode=precise"),
            NullToDefault => (
                "Kafka Connect sends the column's default in place of each null, and may have done so in its snapshot",
                "value.converter.replace.null.with.default=false",
            ),
        };
        inexact(&format!(
            "{harm}. Set {remedy}, delete the topic, have Debezium make a new snapshot, and use RECOPY TABLE"
        ))
    }
}

pub(super) fn inexact(harm_and_remedy: &str) -> Error {
    cannot_follow(format!("{harm_and_remedy}. A source that is made WITH (inexact_values = true) accepts this"))
}

/// Fails if the column would round the value, as one that a user has made may.
pub(super) fn check_not_rounded(column: &OriginColumn, text: &[u8]) -> Result<()> {
    use ColumnType::*;
    let (count, most): (fn(&str) -> i64, i64) = match column.held_as.item() {
        Numeric { scale, .. } => (decimal_places, scale.into()),
        Time | Timestamp | TimestampTz | Interval if (0..6).contains(&column.type_modifier) => {
            (decimal_places, column.type_modifier.into())
        }
        Real => (significant_digits, REAL_DIGITS as i64),
        _ => return Ok(()),
    };
    match String::from_utf8_lossy(text).split('"').find(|item| count(item) > most) {
        None => Ok(()),
        Some(item) => Err(inexact(&format!(
            "its column would round {item:.50}. Use the source's DROP TABLE, make the table with more digits there, and use ADD TABLE"
        ))),
    }
}

/// Those that a number, or the seconds of a time, cannot do without.
fn decimal_places(text: &str) -> i64 {
    let fraction = text.split_once('.').map_or("", |(_, fraction)| fraction);
    let digits = fraction.split(|letter: char| !letter.is_ascii_digit()).next().unwrap_or_default();
    let exponent = text.split_once(['e', 'E']).and_then(|(_, exponent)| exponent.parse::<i32>().ok());
    digits.trim_end_matches('0').len() as i64 - i64::from(exponent.unwrap_or(0))
}

fn significant_digits(text: &str) -> i64 {
    let digits = text.split(['e', 'E']).next().unwrap_or_default().trim_matches(['-', '0', '.']);
    digits.bytes().filter(u8::is_ascii_digit).count() as i64
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn zeros_that_only_pad_a_number_are_not_counted() {
        let texts = ["-1.500", "120", "1.0E-5", "1.25E1", "2020-01-02T03:04:05.120000Z", "NaN"];
        assert_eq!(texts.map(decimal_places), [1, 0, 5, 1, 2, 0]);
        assert_eq!(["0.00012", "1.2345678E10", "0.30000000000000004"].map(significant_digits), [2, 8, 17]);
    }
}
