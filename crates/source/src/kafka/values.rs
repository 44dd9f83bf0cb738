//! Turns Debezium's values into the text that Silt reads.
//!
//! A schema says how each is spelled. Without one, that is taken from the column's type, as Debezium's defaults have it, and a value that
//! could be read in two ways is an error.

use std::borrow::Cow;
use std::io::Write;
use std::sync::Arc;

use base64::prelude::{BASE64_STANDARD, Engine};
use dashu_int::IBig;
use datafusion::arrow::array::{ArrayRef, StringViewArray};
use serde::Deserialize;
use serde_json::value::RawValue;
use silt_core::catalog::OriginColumn;
use silt_core::{ColumnType, Result};
use silt_sql::types::convert::convert;
use silt_sql::types::{TimeZone, output};

use super::json::{ConnectSchema, JsonText, parse, text_of};
use crate::run::cannot_follow;

const UNAVAILABLE: &str = "__debezium_unavailable_value";
const UNAVAILABLE_BYTES: &str = "X19kZWJleml1bV91bmF2YWlsYWJsZV92YWx1ZQ==";
const UNAVAILABLE_UUID: &str = "b68a35a7-17ad-35b3-af2a-ae46edb4545a";
/// What the JDBC driver's infinities have become on their way through Debezium.
const INFINITE_DAY: i64 = 2_146_033_979;
const MINUS_INFINITE_DAY: i64 = -2_147_472_691;
const LEAST_INFINITE_TIME: u64 = 9_223_372_036_825_200_000;
/// As milliseconds, this reaches past the year 9999. As microseconds, it reaches 1978.
const EITHER_UNIT: u64 = 260_000_000_000_000;
const DAY_MILLIS: i64 = 86_400_000;
const MAX_DECIMAL_BYTES: usize = 64 << 10;
const MAX_ARRAY_BYTES: usize = 16 << 20;

#[derive(Clone, Debug, PartialEq)]
pub(super) enum SentSpelling {
    /// A string's own text, or else the JSON as it is.
    Plain,
    /// A `REAL` in a column that has become `DOUBLE PRECISION`, where it keeps its exact value.
    WidenedReal,
    Bytes,
    /// A string of bits that is held as its bytes.
    PackedBits,
    Bits {
        length: usize,
    },
    Decimal {
        scale: i32,
    },
    /// Digits, or bytes in base 64.
    EitherDecimal {
        scale: i32,
    },
    /// An object with a scale and bytes.
    ScaledDecimal,
    Days,
    Time {
        unit_micros: i64,
    },
    Timestamp {
        unit_micros: i64,
    },
    /// Microseconds, unless it could be milliseconds.
    EitherTimestamp,
    EitherTime,
    ZonedTimestamp,
    Duration,
    Array(Box<Self>),
    /// A value of another type in a column that has become text, where it is spelled as the database's cast has it.
    Cast {
        sent: Box<Self>,
        from: ColumnType,
        to: ColumnType,
    },
}

impl SentSpelling {
    /// Also returns the type that holds such values. A logical type that is not known here is taken as its base.
    pub fn declared(schema: &ConnectSchema) -> (Self, ColumnType) {
        use ColumnType::*;
        let parameter = |name| schema.parameters.get(name).and_then(|text| text.parse::<i32>().ok());
        let name = schema.name.strip_prefix("io.debezium.").or(schema.name.strip_prefix("org.apache.kafka.connect."));
        match (name.and_then(|name| name.split_once('.')).map_or("", |(_, name)| name), &*schema.base) {
            ("Decimal", _) => {
                let scale = parameter("scale").unwrap_or(0);
                let precision = parameter("connect.decimal.precision")
                    .filter(|it| (1..=38).contains(it) && (0..=*it).contains(&scale));
                (
                    Self::Decimal { scale },
                    precision.map_or(AnyNumeric, |it| Numeric { precision: it as u8, scale: scale as u8 }),
                )
            }
            ("VariableScaleDecimal", _) => (Self::ScaledDecimal, AnyNumeric),
            ("Date", _) => (Self::Days, Date),
            ("Time", _) => (Self::Time { unit_micros: 1000 }, Time),
            ("MicroTime", _) => (Self::Time { unit_micros: 1 }, Time),
            ("Timestamp", _) => (Self::Timestamp { unit_micros: 1000 }, Timestamp),
            ("MicroTimestamp", _) => (Self::Timestamp { unit_micros: 1 }, Timestamp),
            ("ZonedTimestamp", _) => (Self::ZonedTimestamp, TimestampTz),
            ("MicroDuration", _) => (Self::Duration, Interval),
            ("Interval", _) => (Self::Plain, Interval),
            ("Uuid", _) => (Self::Plain, Uuid),
            ("Json", _) => (Self::Plain, Json),
            ("Bits", _) if let Some(length @ 0..=4096) = parameter("length") => {
                (Self::Bits { length: length as usize }, Text)
            }
            ("Bits", _) => (Self::PackedBits, Bytea),
            (_, "boolean") => (Self::Plain, Boolean),
            (_, "int8" | "int16") => (Self::Plain, SmallInt),
            (_, "int32") => (Self::Plain, Int),
            (_, "int64") => (Self::Plain, BigInt),
            (_, "float" | "float32") => (Self::Plain, Real),
            (_, "double" | "float64") => (Self::Plain, Double),
            (_, "string") => (Self::Plain, Text),
            (_, "bytes") => (Self::Bytes, Bytea),
            (_, "array") if let Some(items) = schema.items.as_ref().filter(|items| items.base != "array") => {
                let (spelling, ty) = Self::declared(items);
                (Self::Array(spelling.into()), ty.array())
            }
            _ => (Self::Plain, Json),
        }
    }

    /// The column's modifier is the number of decimal places that its seconds were declared with, or -1.
    pub fn assumed(column: &OriginColumn, has_binary_decimals: Option<bool>) -> Self {
        let unit_micros = if (0..=3).contains(&column.type_modifier) { 1000 } else { 1 };
        let item = match (column.held_as.item(), has_binary_decimals) {
            (ColumnType::Bytea, _) => Self::Bytes,
            (ColumnType::Numeric { scale, .. }, Some(true)) => Self::Decimal { scale: scale.into() },
            (ColumnType::Numeric { scale, .. }, None) => Self::EitherDecimal { scale: scale.into() },
            (ColumnType::AnyNumeric, _) => Self::ScaledDecimal,
            (ColumnType::Date, _) => Self::Days,
            (ColumnType::Time, _) if column.type_modifier < 0 => Self::EitherTime,
            (ColumnType::Time, _) => Self::Time { unit_micros },
            (ColumnType::Timestamp, _) if column.type_modifier < 0 => Self::EitherTimestamp,
            (ColumnType::Timestamp, _) => Self::Timestamp { unit_micros },
            (ColumnType::TimestampTz, _) => Self::ZonedTimestamp,
            (ColumnType::Interval, _) => Self::Duration,
            _ => Self::Plain,
        };
        if matches!(column.held_as, ColumnType::Array(_)) { Self::Array(item.into()) } else { item }
    }

    pub fn is_in_millis(&self) -> bool {
        match self {
            Self::Time { unit_micros } | Self::Timestamp { unit_micros } => *unit_micros > 1,
            Self::Array(item) => item.is_in_millis(),
            _ => false,
        }
    }

    pub fn before_cast(&self) -> &Self {
        if let Self::Cast { sent, .. } = self { sent } else { self }
    }

    /// Appends the text of a value that is not null.
    pub fn write(&self, json: &str, out: &mut Vec<u8>) -> Result<()> {
        match (self, json.as_bytes()[0]) {
            (Self::Cast { sent, from, to }, _) => {
                let mut text = Vec::new();
                sent.write(json, &mut text)?;
                out.extend(cast_text(text_of(&text)?, *from, *to)?.bytes());
            }
            (_, b'"') if !json.contains('\\') => self.write_string(&json[1..json.len() - 1], out)?,
            (_, b'"') => self.write_string(&parse::<JsonText>(json)?.0, out)?,
            (Self::WidenedReal, _) => {
                put(out, format_args!("{:e}", f64::from(json.parse::<f32>().map_err(cannot_follow)?)))
            }
            (Self::Array(item), b'[') => item.write_array(json, out)?,
            (Self::ScaledDecimal | Self::Decimal { .. } | Self::EitherDecimal { .. }, b'{') => {
                #[derive(Deserialize)]
                struct ScaledDecimal<'a> {
                    scale: i32,
                    #[serde(borrow)]
                    value: Cow<'a, str>,
                }
                let ScaledDecimal { scale, value } = parse(json)?;
                Self::Decimal { scale }.write_string(&value, out)?;
            }
            (Self::Plain | Self::ScaledDecimal | Self::Decimal { .. } | Self::EitherDecimal { .. }, _) => {
                out.extend(json.as_bytes())
            }
            _ => self.write_number(parse(json)?, out)?,
        }
        Ok(())
    }

    fn write_string(&self, text: &str, out: &mut Vec<u8>) -> Result<()> {
        let bytes = || {
            BASE64_STANDARD
                .decode(text)
                .map_err(|_| cannot_follow("its bytes are not in base 64: leave binary.handling.mode as it comes"))
        };
        match *self {
            Self::Bytes | Self::PackedBits => {
                out.extend(b"\\x");
                output::hex(&bytes()?, out);
            }
            Self::Bits { length } => {
                let bytes = bytes()?;
                out.extend((0..length).rev().map(|bit| b'0' + (bytes.get(bit / 8).unwrap_or(&0) >> (bit % 8) & 1)));
            }
            Self::Decimal { scale } => write_decimal(&bytes()?, scale, out)?,
            Self::EitherDecimal { scale } if let Ok(bytes) = BASE64_STANDARD.decode(text) => {
                if text.bytes().all(|byte| byte.is_ascii_digit()) {
                    return Err(cannot_follow(format!(
                        "\"{text:.50}\" may be digits or base 64: make the source WITH (decimal_handling_mode = 'string'), or 'precise'"
                    )));
                }
                write_decimal(&bytes, scale, out)?;
            }
            // Java has a year 0, and gives a sign to a year of five digits.
            Self::ZonedTimestamp
                if let Some((year, rest)) = text.strip_prefix('-').and_then(|it| it.split_once('-'))
                    && let Ok(year) = year.parse::<u16>() =>
            {
                put(out, format_args!("{:04}-{rest} BC", u32::from(year) + 1));
            }
            Self::ZonedTimestamp => out.extend(text.trim_start_matches('+').as_bytes()),
            _ => out.extend(text.as_bytes()),
        }
        Ok(())
    }

    /// As a column's default, an infinity overflows in other ways.
    pub fn write_default(&self, json: &str, out: &mut Vec<u8>) -> Result<()> {
        match (self, json) {
            (Self::Days, "169560311") => self.write_number(INFINITE_DAY, out),
            (Self::Days, "-170999002") => self.write_number(MINUS_INFINITE_DAY, out),
            (Self::Timestamp { .. }, "-9223372036853775810") => self.write_number(i64::MAX, out),
            _ => self.write(json, out),
        }
    }

    fn write_number(&self, number: i64, out: &mut Vec<u8>) -> Result<()> {
        let misfit = || cannot_follow(format!("{number} is not of its type, or is out of range"));
        match (self, number) {
            (Self::Days, INFINITE_DAY) => out.extend(b"infinity"),
            (Self::Days, MINUS_INFINITE_DAY) => out.extend(b"-infinity"),
            (Self::Days, days) => {
                let era = output::date(days, out);
                out.extend(era);
            }
            (Self::Time { unit_micros }, _) => {
                write_duration(number.checked_mul(*unit_micros).ok_or_else(misfit)?, out)
            }
            (Self::EitherTime, 1..=DAY_MILLIS) => {
                return Err(cannot_follow(format!(
                    "{number} may be in milliseconds or microseconds: make the column a TIME(3) for the first, or a TIME(6)"
                )));
            }
            (Self::Duration | Self::EitherTime, micros) => write_duration(micros, out),
            (Self::Timestamp { .. } | Self::EitherTimestamp, _) if number.unsigned_abs() >= LEAST_INFINITE_TIME => {
                output::timestamp(number.saturating_mul(2), None, out);
            }
            (Self::Timestamp { unit_micros }, _) => {
                output::timestamp(number.checked_mul(*unit_micros).ok_or_else(misfit)?, None, out)
            }
            (Self::EitherTimestamp, _) if (1..EITHER_UNIT).contains(&number.unsigned_abs()) => {
                return Err(cannot_follow(format!(
                    "{number} may be in milliseconds or microseconds: make the column a TIMESTAMP(3) for the first, or a TIMESTAMP(6)"
                )));
            }
            (Self::EitherTimestamp, micros) => output::timestamp(micros, None, out),
            _ => return Err(misfit()),
        }
        Ok(())
    }

    fn write_array(&self, json: &str, out: &mut Vec<u8>) -> Result<()> {
        let mut text = Vec::new();
        let check_size =
            |bytes| if bytes > MAX_ARRAY_BYTES { Err(cannot_follow("the array has over 16 MiB")) } else { Ok(()) };
        check_size(json.len())?;
        let start = out.len();
        out.push(b'{');
        for item in parse::<Vec<Option<&RawValue>>>(json)? {
            let Some(item) = item else {
                out.extend(b"NULL,");
                continue;
            };
            self.write(item.get(), &mut text)?;
            out.push(b'"');
            out.extend(
                text.drain(..).flat_map(|byte| matches!(byte, b'"' | b'\\').then_some(b'\\').into_iter().chain([byte])),
            );
            out.extend(b"\",");
            check_size(out.len() - start)?;
        }
        out.pop_if(|last| *last == b',');
        out.push(b'}');
        Ok(())
    }
}

/// Whether Debezium spells a value of the first type otherwise than its cast to the second, a text or an array of them.
pub(super) fn is_respelled(from: ColumnType, to: ColumnType) -> bool {
    use ColumnType::*;
    to.item() == Text && from != to && matches!(from, Real | Double | AnyNumeric | TimestampTz | Interval | Array(_))
}

fn cast_text(text: &str, from: ColumnType, to: ColumnType) -> Result<String> {
    let zone = TimeZone::utc();
    let value = convert(&(Arc::new(StringViewArray::from_iter_values([text])) as ArrayRef), from.into(), &zone)?;
    let mut text = Vec::new();
    output::Printer::new(to.into(), &convert(&value, to.into(), &zone)?, &zone)?.text(0, &mut text);
    String::from_utf8(text).map_err(cannot_follow)
}

fn put(out: &mut Vec<u8>, text: std::fmt::Arguments<'_>) {
    out.write_fmt(text).expect("a vector grows");
}

fn write_duration(micros: i64, out: &mut Vec<u8>) {
    out.extend((micros < 0).then_some(b'-'));
    output::clock(micros.unsigned_abs(), out);
}

fn write_decimal(unscaled: &[u8], scale: i32, out: &mut Vec<u8>) -> Result<()> {
    if !(1..=MAX_DECIMAL_BYTES).contains(&unscaled.len()) {
        return Err(cannot_follow("the decimal has no digits, or too many"));
    }
    let digits = IBig::from_be_bytes(unscaled).to_string();
    let (sign, digits) = digits.split_at(usize::from(digits.starts_with('-')));
    match i16::try_from(scale).ok().and_then(|scale| usize::try_from(scale).ok()) {
        Some(0) => put(out, format_args!("{sign}{digits}")),
        Some(scale) => {
            put(out, format_args!("{sign}{digits:0>width$}", width = scale + 1));
            out.insert(out.len() - scale, b'.');
        }
        None => put(out, format_args!("{sign}{digits}e{}", -i64::from(scale))),
    }
    Ok(())
}

/// Whether this stands for a large value that an update has not changed.
pub(super) fn is_unavailable(json: &str) -> bool {
    if !(UNAVAILABLE.len()..200).contains(&json.len()) {
        return false;
    }
    let is_letters = || parse::<Vec<u8>>(json).is_ok_and(|letters| letters == UNAVAILABLE.as_bytes());
    match (json.as_bytes()[0], &json[1..json.len() - 1]) {
        (b'"', UNAVAILABLE | UNAVAILABLE_BYTES) => true,
        (b'[', items) => {
            matches!(items.trim_matches('"'), UNAVAILABLE | UNAVAILABLE_BYTES | UNAVAILABLE_UUID)
                || (items.starts_with("95,") && is_letters())
        }
        // An hstore has it as both a key and its value, in an object or in the text of one.
        (b'"' | b'{', pair) if pair.ends_with(['}', '"']) => {
            pair.split(['{', '}', '"', '\\', ':', ' ']).filter(|word| !word.is_empty()).eq([UNAVAILABLE; 2])
        }
        _ => false,
    }
}

/// Whether Debezium may have no such stand-in for this column, and so send a null.
pub(super) fn may_lack_stand_in(ty: ColumnType, spelling: &SentSpelling) -> bool {
    matches!(ty, ColumnType::Array(_) | ColumnType::AnyNumeric)
        || matches!(spelling, SentSpelling::PackedBits | SentSpelling::Bits { .. })
}

/// Whether Debezium may have made this value up, for a column of an old row that PostgreSQL did not send.
pub(super) fn is_blank(json: &str) -> bool {
    let text = json.trim_matches('"');
    matches!(text, "null" | "false" | "{}" | "[]" | "AA==" | "P0Y0M0DT0H0M0S")
        || text.ends_with(r#""AA=="}"#)
        || text.trim_start_matches("1970-01-01T").bytes().all(|byte| b"0-:.Z".contains(&byte))
}

/// Whether this number of microseconds may stand for an interval's days or months.
pub(super) fn is_rough_interval(json: &str) -> bool {
    json.parse::<i64>().is_ok_and(|micros| (micros / 1000).abs() >= DAY_MILLIS)
}
