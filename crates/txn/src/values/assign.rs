//! Storing a value of one type in a column of another: PostgreSQL's assignment casts.
//!
//! They round and check ranges, but never reinterpret: an integer is not a boolean, nor a timestamp a number. The one
//! liberty is that text is read as the column's type, because a query's result no longer says which text was a literal.

use std::io::Write;

use datafusion::arrow::array::{ArrayRef, RecordBatch};
use datafusion::arrow::datatypes::DataType;
use silt_core::error::SqlState;
use silt_core::numeric::NumericBytes;
use silt_core::{Class, Column, ColumnType, Datum, Error, Numeric, Result, Value};
use silt_part::Vector;
use silt_part::vector::composite::{decode_items, push_item};
use silt_query::ResultColumn;
use silt_sql::types::{self, PgType, TimeZone, input};

const DAY_MICROS: i64 = 86_400_000_000;

pub fn is_text(ty: ColumnType) -> bool {
    matches!(ty, ColumnType::Text | ColumnType::Varchar { .. } | ColumnType::Char { .. })
}

pub fn is_integer(ty: ColumnType) -> bool {
    matches!(ty, ColumnType::SmallInt | ColumnType::Int | ColumnType::BigInt)
}

pub fn is_number(ty: ColumnType) -> bool {
    is_integer(ty) || matches!(ty.class(), Class::Float | Class::Decimal | Class::Numeric)
}

pub fn mismatch(from: impl std::fmt::Display, to: ColumnType) -> Error {
    Error::invalid(
        SqlState::DATATYPE_MISMATCH,
        format!("a value of type {from} cannot be stored as {to} without a cast"),
    )
}

pub fn value<'a>(
    from: ColumnType,
    datum: Datum<'a>,
    to: ColumnType,
    zone: &TimeZone,
    scratch: &'a mut Vec<u8>,
) -> Result<Datum<'a>> {
    use ColumnType::*;
    Ok(match (datum, from, to) {
        (Datum::Null, ..) => datum,
        (Datum::Int(int), Date | Timestamp | TimestampTz, Date | Timestamp | TimestampTz) => {
            moment(from, int, to, zone)?
        }
        (Datum::Int(int), ..) if is_integer(from) && is_integer(to) => Datum::Int(input::check_int(to, int)?),
        // Arithmetic can leave a decimal with more digits than its type says, and a NaN with a sign.
        (Datum::Decimal(decimal), Numeric { precision, .. }, _)
            if from == to && decimal.unsigned_abs() < 10_u128.pow(precision.into()) =>
        {
            datum
        }
        (Datum::Float(float), _, Real | Double) if float.is_nan() => Datum::Float(f64::NAN.abs()),
        (Datum::Float(_), Real, Real | Double) | (Datum::Float(_), Double, Double) => datum,
        // A file may hold nanoseconds, or more than a day.
        (Datum::Int(nanos), Time, Time) => match nanos.saturating_add(500).div_euclid(1000) {
            micros @ 0..=DAY_MICROS => Datum::Int(micros * 1000),
            _ => return Err(Error::invalid(SqlState::DATETIME_OVERFLOW, "the time is not within a day")),
        },
        (Datum::Int(_) | Datum::Bytes(_), ..) if from == to && !matches!(to, Text | Char { .. } | Array(_)) => datum,
        // Only a `BPCHAR` keeps the padding of a `CHAR` that is assigned to it.
        (Datum::Bytes(_), ColumnType::BPCHAR, ColumnType::BPCHAR) => datum,
        (Datum::Bytes(text), ColumnType::BPCHAR, _) => input::text(to, input::unpadded(text), zone, scratch)?,
        (Datum::Bytes(text), Char { max_chars }, ColumnType::BPCHAR) => {
            let spaces = (max_chars as usize).saturating_sub(String::from_utf8_lossy(text).chars().count());
            scratch.clear();
            scratch.extend(text.iter().chain(std::iter::repeat_n(&b' ', spaces)));
            Datum::Bytes(scratch)
        }
        (Datum::Bytes(text), Text | Varchar { .. } | Char { .. }, _)
        | (Datum::Bytes(text), Json | Jsonb, Json | Jsonb) => input::text(to, text, zone, scratch)?,
        (Datum::Numeric(_), _, AnyNumeric) => datum,
        (Datum::Numeric(encoded), ..) if is_number(to) => from_numeric(&encoded.decode()?, to)?,
        (_, _, AnyNumeric) if is_number(from) => Datum::Numeric(NumericBytes::of(&to_numeric(from, datum)?, scratch)),
        (Datum::Float(_), _, Numeric { precision, scale }) => {
            let digits = spell_number(from, datum, to)?;
            Datum::Decimal(input::rounded_decimal(&digits, precision, scale).map_err(|_| too_large(&digits, to))?)
        }
        _ if is_number(from) && is_number(to) => number(&spell_number(from, datum, to)?, to, zone)?,
        (Datum::Bytes(array), Array(_), Array(_)) => {
            let (mut items, mut item_scratch) = (Vec::new(), Vec::new());
            decode_items(from.item().class(), array, &mut items)?;
            scratch.clear();
            for item in items {
                push_item(value(from.item(), item, to.item(), zone, &mut item_scratch)?, scratch);
            }
            Datum::Bytes(scratch)
        }
        (_, Timestamp | TimestampTz | Interval, Time) | (_, Time, Interval) => {
            let array = Vector::constant(from.class(), datum, 1).to_arrow(from)?;
            match Vector::from_arrow(&types::convert(&array, to.into(), zone)?)?.get(0) {
                Datum::Bytes(interval) => {
                    *scratch = interval.to_vec();
                    Datum::Bytes(scratch)
                }
                Datum::Int(time) => Datum::Int(time),
                _ => return Err(mismatch(from, to)),
            }
        }
        (Datum::Bytes(_), Array(_), _)
            if is_text(to) && matches!(from.item(), Char { .. }) && from.item() != ColumnType::BPCHAR =>
        {
            let padded = ColumnType::BPCHAR.array();
            let array = value(from, datum, padded, zone, &mut Vec::new())?.to_value();
            scratch.clear();
            if let Datum::Bytes(text) = value(padded, array.as_datum(), to, zone, &mut Vec::new())? {
                scratch.extend_from_slice(text);
            }
            Datum::Bytes(scratch)
        }
        _ if is_text(to) => {
            let array = Vector::constant(from.class(), datum, 1).to_arrow(from)?;
            let spelled = Vector::from_arrow(&types::convert(&array, PgType::TEXT, zone)?)?;
            scratch.clear();
            if let Datum::Bytes(text) = value(Text, spelled.get(0), to, zone, &mut Vec::new())? {
                scratch.extend_from_slice(text);
            }
            Datum::Bytes(scratch)
        }
        _ => return Err(mismatch(from, to)),
    })
}

fn moment(from: ColumnType, datum: i64, to: ColumnType, zone: &TimeZone) -> Result<Datum<'static>> {
    let micros = match from {
        ColumnType::Date if [i32::MIN.into(), i32::MAX.into()].contains(&datum) => input::midnight_of(datum),
        ColumnType::Date => input::midnight_of(input::check_date(datum)?),
        _ => input::unless_infinite(datum, || Ok(datum))?,
    };
    let local = if from == ColumnType::TimestampTz && to != from { zone.to_local(micros) } else { micros };
    Ok(Datum::Int(match to {
        ColumnType::Date => input::day_of(local),
        ColumnType::TimestampTz if to != from => zone.from_local(local),
        _ => local,
    }))
}

fn to_numeric(from: ColumnType, datum: Datum<'_>) -> Result<Numeric> {
    Ok(match (datum, from) {
        (Datum::Int(int), _) => int.into(),
        (Datum::Float(real), ColumnType::Real) => Numeric::from_f32(real as f32),
        (Datum::Float(double), _) => Numeric::from_f64(double),
        (Datum::Decimal(unscaled), ColumnType::Numeric { scale, .. }) => Numeric::new(unscaled, scale.into()),
        _ => return Err(mismatch(from, ColumnType::AnyNumeric)),
    })
}

fn from_numeric(number: &Numeric, to: ColumnType) -> Result<Datum<'static>> {
    let converted = match to {
        ColumnType::Real => number.to_f32().map(|real| Datum::Float(real.into())),
        ColumnType::Double => number.to_f64().map(Datum::Float),
        ColumnType::Numeric { precision, scale } => number.to_decimal(precision, scale).map(Datum::Decimal),
        _ => number.to_i64().and_then(|int| input::check_int(to, int)).map(Datum::Int),
    };
    let is_too_large = |error: &Error| error.sql_state() == SqlState::OUT_OF_RANGE;
    converted.map_err(|error| if is_too_large(&error) { too_large(number.to_string().as_bytes(), to) } else { error })
}

/// The other numbers change type by way of their digits, so that there is one set of rules for rounding and range.
fn spell_number(from: ColumnType, datum: Datum<'_>, to: ColumnType) -> Result<Vec<u8>> {
    let mut digits = Vec::with_capacity(48);
    match (datum, from) {
        (Datum::Float(float), _) if is_integer(to) => write!(digits, "{:.0}", float.round_ties_even()),
        // As in a cast, a decimal takes only the 6 or 15 digits that a float is sure of.
        (Datum::Float(float), _) if to.class() == Class::Decimal => {
            let places = if from == ColumnType::Real { f32::DIGITS } else { f64::DIGITS } as usize - 1;
            write!(digits, "{float:.places$e}")
        }
        (Datum::Float(float), ColumnType::Real) => write!(digits, "{:e}", float as f32),
        (Datum::Float(float), _) => write!(digits, "{float:e}"),
        (Datum::Decimal(decimal), ColumnType::Numeric { scale, .. }) => write!(digits, "{decimal}e-{scale}"),
        (Datum::Int(int), _) => write!(digits, "{int}"),
        _ => return Err(mismatch(from, to)),
    }?;
    Ok(digits)
}

/// A number from its digits. Unlike text, it is rounded to fit an integer column.
pub fn number(digits: &[u8], to: ColumnType, zone: &TimeZone) -> Result<Datum<'static>> {
    let read_as = if is_integer(to) { ColumnType::Numeric { precision: 38, scale: 0 } } else { to };
    match input::text(read_as, digits, zone, &mut Vec::new()).map_err(|_| too_large(digits, to))? {
        Datum::Decimal(whole) if is_integer(to) => {
            Ok(Datum::Int(input::check_int(to, whole.try_into().map_err(|_| too_large(digits, to))?)?))
        }
        Datum::Decimal(decimal) => Ok(Datum::Decimal(decimal)),
        Datum::Float(float) => Ok(Datum::Float(float)),
        _ => Err(mismatch("NUMERIC", to)),
    }
}

fn too_large(digits: &[u8], to: ColumnType) -> Error {
    let message = format!("{} is out of range for {to}", String::from_utf8_lossy(&digits[..digits.len().min(64)]));
    Error::invalid(SqlState::OUT_OF_RANGE, message)
}

/// A column of a query's result.
pub struct OutputColumn {
    pub ty: ColumnType,
    pub values: Vector,
}

impl OutputColumn {
    /// The value of one row, as the column `to` holds it.
    pub fn value_for(&self, row: usize, to: &Column, zone: &TimeZone) -> Result<Value> {
        value(self.ty, self.values.get(row), to.ty, zone, &mut Vec::new()).map(Datum::to_value)
    }
}

/// The [outputs] of a query that has these columns.
pub fn results(batch: &RecordBatch, columns: &[ResultColumn], zone: &TimeZone) -> Result<Vec<OutputColumn>> {
    let described = |(array, column): (&ArrayRef, &ResultColumn)| {
        let (output, declared) = (output(array, zone)?, column.ty.stored());
        // Arrow's type does not say that a text is a `CHAR`.
        let is_char = matches!(declared.item(), ColumnType::Char { .. })
            && (declared == declared.item()) == (output.ty == output.ty.item());
        Ok(OutputColumn { ty: if is_char { declared } else { output.ty }, ..output })
    };
    batch.columns().iter().zip(columns).map(described).collect()
}

pub fn outputs(batch: &RecordBatch, zone: &TimeZone) -> Result<Vec<OutputColumn>> {
    batch.columns().iter().map(|array| output(array, zone)).collect()
}

fn output(array: &ArrayRef, zone: &TimeZone) -> Result<OutputColumn> {
    let ty = match array.data_type() {
        // No column can hold an array of several dimensions, but its text can still be stored.
        DataType::List(item) if matches!(item.data_type(), DataType::List(_)) => ColumnType::Text,
        other => PgType::of(other).stored(),
    };
    let values = match array.data_type() {
        DataType::Null => Vector::constant(ty.class(), Datum::Null, array.len()),
        _ => Vector::from_arrow(&types::convert(array, ty.into(), zone)?)?,
    };
    Ok(OutputColumn { ty, values })
}
