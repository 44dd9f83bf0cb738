//! Values on their way to a client, in PostgreSQL's text and binary forms.
//!
//! A [`Printer`] casts a column to the Arrow type of its [`PgType`] once. After that, writing a value cannot fail, so
//! a row is never left half written.

mod numeric;
mod record;

use std::io::Write;

use bytes::BufMut;
use datafusion::arrow::array::{Array, ArrayRef, AsArray, StringViewArray};
use datafusion::arrow::buffer::NullBuffer;
use datafusion::arrow::compute::{CastOptions, cast_with_options};
use datafusion::arrow::datatypes::{
    DataType, Date32Type, Decimal128Type, DurationMicrosecondType, Float32Type, Float64Type, Int16Type, Int32Type,
    Int64Type, IntervalMonthDayNanoType, Time64NanosecondType, TimeUnit, TimestampMicrosecondType,
};
use datafusion::arrow::error::ArrowError;
use datafusion::arrow::util::display::ArrayFormatter;
use silt_core::error::SqlState;
use silt_core::numeric::NumericBytes;
use silt_core::{ColumnType, Error, Result};
use silt_part::numeric::{at, small_at};

pub(super) use self::record::MAX_BATCH_BYTES;
pub use self::record::{holds_rows, record_oid};
use super::calendar::DAY_MICROS;
use super::interval::Interval;
use super::{BaseType, NUMERIC, PgType, TimeZone, numeric_casts};

/// PostgreSQL's binary dates count from the year 2000.
pub(super) const DAYS_TO_2000: i32 = 10_957;

/// What a value takes besides itself: a length, or quotes and a comma.
const FRAMING_BYTES: usize = 4;

pub struct Printer {
    ty: PgType,
    values: ArrayRef,
    nulls: Option<NullBuffer>,
    zone: TimeZone,
    /// Of an array.
    items: Option<Box<Printer>>,
    /// Of a row that is sent as a `record`.
    fields: Option<Vec<Printer>>,
}

impl Printer {
    pub fn new(ty: PgType, values: &ArrayRef, zone: &TimeZone) -> Result<Self> {
        let mut values = record::rows_as_text(values, zone)?;
        if ty.stored() == ColumnType::AnyNumeric && values.data_type().is_numeric() {
            values = numeric_casts::to_numeric(&values)?;
        } else if let Some(numbers) = values.as_binary_view_opt().filter(|_| ty.stored() != ColumnType::AnyNumeric) {
            values = numeric_casts::from_numeric(numbers, &ty.arrow())?;
        }
        let values = conform(&values, ty).map_err(|error| Error::invalid(SqlState::OUT_OF_RANGE, error))?;
        if let Some(numbers) = values.as_binary_view_opt() {
            let mut rare = (0..numbers.len()).filter(|&row| numbers.is_valid(row) && small_at(numbers, row).is_none());
            rare.try_for_each(|row| at(numbers, row).map(drop))?;
        }
        let items = match ty.is_array {
            true => {
                let items = values.as_list::<i32>().values();
                Some(Box::new(Self::new(PgType { is_array: is_list(items.data_type()), ..ty }, items, zone)?))
            }
            false => None,
        };
        Ok(Self { ty, nulls: values.logical_nulls(), values, zone: zone.clone(), items, fields: None })
    }

    pub fn is_null(&self, row: usize) -> bool {
        self.nulls.as_ref().is_some_and(|nulls| nulls.is_null(row))
    }

    /// About how much a value takes in either form. Values that share their bytes in memory can be far larger when written.
    pub fn size_bytes(&self, row: usize) -> usize {
        FRAMING_BYTES
            + match (&self.items, self.values.data_type()) {
                _ if self.is_null(row) => 0,
                (Some(items), _) => self.items_of(row).map(|item| items.size_bytes(item)).sum(),
                (None, DataType::Utf8View) => self.values.as_string_view().value(row).len() + self.padding(row),
                (None, DataType::Binary) => 2 * self.values.as_binary::<i32>().value(row).len(),
                (None, &NUMERIC) => NumericBytes::from(self.values.as_binary_view().value(row)).text_bytes(),
                (None, ty) => fixed_size_bytes(ty),
            }
    }

    /// The same for many values together. Most types need no look at each.
    pub fn size_of(&self, rows: std::ops::Range<usize>) -> usize {
        let is_padded = matches!(self.ty.base, BaseType::Column(ColumnType::Char { .. }));
        match self.values.data_type() {
            _ if rows.len() == 1 => self.size_bytes(rows.start),
            DataType::Utf8View if !is_padded => {
                let views = &self.values.as_string_view().views()[rows];
                // The low bits of a view are its length.
                views.iter().map(|&view| FRAMING_BYTES + view as u32 as usize).sum()
            }
            DataType::Utf8View | DataType::Binary | DataType::List(_) | &NUMERIC => {
                rows.map(|row| self.size_bytes(row)).sum()
            }
            ty => rows.len() * (FRAMING_BYTES + fixed_size_bytes(ty)),
        }
    }

    /// Appends a value that is not null.
    pub fn text(&self, row: usize, out: &mut Vec<u8>) {
        use ColumnType::*;
        if let Some(items) = &self.items {
            return items.array_text(self.items_of(row), out);
        }
        let values = &self.values;
        match self.ty.base {
            BaseType::Column(Boolean) => out.push(if values.as_boolean().value(row) { b't' } else { b'f' }),
            BaseType::Column(SmallInt) => integer(values.as_primitive::<Int16Type>().value(row), out),
            BaseType::Column(Int) => integer(values.as_primitive::<Int32Type>().value(row), out),
            BaseType::Column(BigInt) | BaseType::Oid => integer(values.as_primitive::<Int64Type>().value(row), out),
            BaseType::Column(Real) => float(values.as_primitive::<Float32Type>().value(row), 1e6, out),
            BaseType::Column(Double) => float(values.as_primitive::<Float64Type>().value(row), 1e15, out),
            BaseType::Column(Numeric { .. } | AnyNumeric) => self.number(row).write(out),
            BaseType::Column(Text | Varchar { .. } | Char { .. } | Json | Jsonb) | BaseType::Char => {
                out.put_slice(values.as_string_view().value(row).as_bytes());
                out.put_bytes(b' ', self.padding(row));
            }
            BaseType::Column(Bytea) => {
                out.put_slice(b"\\x");
                hex(values.as_binary::<i32>().value(row), out);
            }
            BaseType::Column(Uuid) => {
                let bytes = values.as_fixed_size_binary().value(row);
                for group in [0..4, 4..6, 6..8, 8..10] {
                    hex(&bytes[group], out);
                    out.push(b'-');
                }
                hex(&bytes[10..], out);
            }
            BaseType::Column(Date) => match values.as_primitive::<Date32Type>().value(row) {
                i32::MAX => out.put_slice(b"infinity"),
                i32::MIN => out.put_slice(b"-infinity"),
                days => {
                    let era = date(days.into(), out);
                    out.put_slice(era);
                }
            },
            BaseType::Column(Timestamp) => timestamp(self.micros(row), None, out),
            BaseType::Column(TimestampTz) => timestamp(self.micros(row), Some(&self.zone), out),
            BaseType::Column(Time | ColumnType::Interval | Array(_)) => {
                unreachable!("these have base types of their own")
            }
            BaseType::Time => clock(values.as_primitive::<Time64NanosecondType>().value(row) as u64 / 1000, out),
            BaseType::Interval => interval(self.interval(row), out),
        }
    }

    /// Appends a value that is not null.
    pub fn binary(&self, row: usize, out: &mut Vec<u8>) {
        use ColumnType::*;
        if let Some(items) = &self.items {
            return items.array_binary(self.items_of(row), out);
        }
        if let Some(fields) = &self.fields {
            return record::binary(fields, row, out);
        }
        let values = &self.values;
        match self.ty.base {
            BaseType::Column(Boolean) => out.push(values.as_boolean().value(row).into()),
            BaseType::Column(SmallInt) => out.put_i16(values.as_primitive::<Int16Type>().value(row)),
            BaseType::Column(Int) => out.put_i32(values.as_primitive::<Int32Type>().value(row)),
            BaseType::Column(BigInt) => out.put_i64(values.as_primitive::<Int64Type>().value(row)),
            BaseType::Oid => out.put_u32(values.as_primitive::<Int64Type>().value(row) as u32),
            BaseType::Char => out.push(values.as_string_view().value(row).bytes().next().unwrap_or(0)),
            BaseType::Column(Real) => out.put_f32(values.as_primitive::<Float32Type>().value(row)),
            BaseType::Column(Double) => out.put_f64(values.as_primitive::<Float64Type>().value(row)),
            BaseType::Column(Numeric { .. } | AnyNumeric) => numeric::binary(&self.number(row), out),
            BaseType::Column(Text | Varchar { .. } | Char { .. } | Json) => self.text(row, out),
            BaseType::Column(Jsonb) => {
                out.push(1);
                self.text(row, out);
            }
            BaseType::Column(Bytea) => out.put_slice(values.as_binary::<i32>().value(row)),
            BaseType::Column(Uuid) => out.put_slice(values.as_fixed_size_binary().value(row)),
            BaseType::Column(Date) => out.put_i32(match values.as_primitive::<Date32Type>().value(row) {
                i32::MAX => i32::MAX,
                days => days.saturating_sub(DAYS_TO_2000),
            }),
            BaseType::Column(Timestamp | TimestampTz) => out.put_i64(match self.micros(row) {
                i64::MAX => i64::MAX,
                micros => micros.saturating_sub(i64::from(DAYS_TO_2000) * DAY_MICROS),
            }),
            BaseType::Column(Time | ColumnType::Interval | Array(_)) => {
                unreachable!("these have base types of their own")
            }
            BaseType::Time => out.put_i64(values.as_primitive::<Time64NanosecondType>().value(row) / 1000),
            BaseType::Interval => {
                let super::interval::Interval { months, days, micros } = self.interval(row);
                out.put_i64(micros);
                out.put_i32(days as i32);
                out.put_i32(months as i32);
            }
        }
    }

    /// Appends a value after its length, or a length of -1 for null: a field of a row, a binary `COPY` or an array.
    pub fn field(&self, row: usize, binary: bool, out: &mut Vec<u8>) {
        out.put_i32(-1);
        if !self.is_null(row) {
            let start = out.len();
            if binary {
                self.binary(row, out)
            } else {
                self.text(row, out)
            }
            let length = (out.len() - start) as u32;
            out[start - 4..start].copy_from_slice(&length.to_be_bytes());
        }
    }

    /// The spaces that a `CHAR(n)` is held without.
    fn padding(&self, row: usize) -> usize {
        match self.ty.base {
            BaseType::Column(ColumnType::BPCHAR) => 0,
            BaseType::Column(ColumnType::Char { max_chars }) => {
                (max_chars as usize).saturating_sub(self.values.as_string_view().value(row).chars().count())
            }
            _ => 0,
        }
    }

    fn number(&self, row: usize) -> silt_core::Numeric {
        match self.values.as_primitive_opt::<Decimal128Type>() {
            Some(decimals) => silt_core::Numeric::new(decimals.value(row), decimals.scale() as u16),
            None if let Some((coefficient, scale)) = small_at(self.values.as_binary_view(), row) => {
                silt_core::Numeric::new(coefficient, scale)
            }
            None => at(self.values.as_binary_view(), row).expect("each was checked"),
        }
    }

    fn micros(&self, row: usize) -> i64 {
        self.values.as_primitive::<TimestampMicrosecondType>().value(row)
    }

    fn interval(&self, row: usize) -> Interval {
        if let Some(durations) = self.values.as_primitive_opt::<DurationMicrosecondType>() {
            return Interval::of_elapsed(durations.value(row));
        }
        self.values.as_primitive::<IntervalMonthDayNanoType>().value(row).into()
    }

    fn items_of(&self, row: usize) -> std::ops::Range<usize> {
        let offsets = self.values.as_list::<i32>().value_offsets();
        offsets[row] as usize..offsets[row + 1] as usize
    }

    fn array_text(&self, rows: std::ops::Range<usize>, out: &mut Vec<u8>) {
        let rows = if self.leaves(rows.clone()).1.is_empty() { 0..0 } else { rows };
        out.push(b'{');
        for row in rows.clone() {
            if row > rows.start {
                out.push(b',');
            }
            if self.is_null(row) {
                out.put_slice(b"NULL");
                continue;
            }
            let start = out.len();
            self.text(row, out);
            if self.items.is_some() {
                continue;
            }
            let item = &out[start..];
            let is_special = |byte: &u8| b"{},\"\\".contains(byte) || byte.is_ascii_whitespace() || *byte == 0x0b;
            if item.is_empty() || item.eq_ignore_ascii_case(b"null") || item.iter().any(is_special) {
                let item = out.split_off(start);
                out.push(b'"');
                for byte in item {
                    out.extend(matches!(byte, b'"' | b'\\').then_some(b'\\').into_iter().chain([byte]));
                }
                out.push(b'"');
            }
        }
        out.push(b'}');
    }

    /// The printer of the innermost elements, and those of them that are under these rows.
    fn leaves(&self, rows: std::ops::Range<usize>) -> (&Self, std::ops::Range<usize>) {
        let Some(items) = &self.items else { return (self, rows) };
        let offsets = self.values.as_list::<i32>().value_offsets();
        items.leaves(offsets[rows.start] as usize..offsets[rows.end] as usize)
    }

    fn array_binary(&self, rows: std::ops::Range<usize>, out: &mut Vec<u8>) {
        let (leaves, elements) = self.leaves(rows.clone());
        let mut lengths = Vec::new();
        let mut level = Some((self, rows)).filter(|_| !elements.is_empty());
        while let Some((printer, rows)) = level {
            lengths.push(rows.len() as i32);
            level = printer
                .items
                .as_deref()
                .filter(|_| !rows.is_empty())
                .map(|items| (items, printer.items_of(rows.start)));
        }
        out.put_i32(lengths.len() as i32);
        out.put_i32(elements.clone().any(|row| leaves.is_null(row)).into());
        out.put_u32(leaves.oid());
        for length in lengths {
            out.put_i32(length);
            out.put_i32(1);
        }
        elements.for_each(|row| leaves.field(row, true, out));
    }
}

fn fixed_size_bytes(ty: &DataType) -> usize {
    const UUID_BYTES: usize = 36;
    if matches!(ty, DataType::FixedSizeBinary(_)) { UUID_BYTES } else { 3 * ty.primitive_width().unwrap_or(1).min(10) }
}

fn is_list(ty: &DataType) -> bool {
    matches!(ty, DataType::List(_))
}

fn conform(values: &ArrayRef, ty: PgType) -> Result<ArrayRef, ArrowError> {
    let strict = CastOptions { safe: false, ..CastOptions::default() };
    match values.data_type() {
        DataType::Duration(_) => cast_with_options(values, &DataType::Duration(TimeUnit::Microsecond), &strict),
        // The items have a printer of their own. Arrow's cast would turn the days of a duration into hours.
        DataType::List(item) if matches!(item.data_type(), DataType::List(_) | DataType::Duration(_)) => {
            Ok(std::sync::Arc::clone(values))
        }
        DataType::List(item) if *item.data_type() == NUMERIC || ty.base == BaseType::Column(ColumnType::AnyNumeric) => {
            Ok(std::sync::Arc::clone(values))
        }
        // PostgreSQL has nothing like Arrow's structs and maps.
        nested if nested.is_nested() && !ty.is_array => {
            let formatter = ArrayFormatter::try_new(values, &strict.format_options)?;
            let text = |row| values.is_valid(row).then(|| formatter.value(row).try_to_string()).transpose();
            Ok(std::sync::Arc::new((0..values.len()).map(text).collect::<Result<StringViewArray, _>>()?))
        }
        _ => cast_with_options(values, &ty.arrow(), &strict),
    }
}

fn put(out: &mut Vec<u8>, text: std::fmt::Arguments<'_>) {
    out.write_fmt(text).expect("a vector grows");
}

fn integer(value: impl itoa::Integer, out: &mut Vec<u8>) {
    out.put_slice(itoa::Buffer::new().format(value).as_bytes());
}

pub fn hex(bytes: &[u8], out: &mut Vec<u8>) {
    let start = out.len();
    out.resize(start + 2 * bytes.len(), 0);
    for (pair, byte) in out[start..].as_chunks_mut().0.iter_mut().zip(bytes) {
        *pair = [byte >> 4, byte & 15].map(|digit| b"0123456789abcdef"[digit as usize]);
    }
}

/// The last digits of a number.
fn digits<const COUNT: usize>(mut number: u32) -> [u8; COUNT] {
    let mut digits = [0; COUNT];
    for digit in digits.iter_mut().rev() {
        *digit = b'0' + (number % 10) as u8;
        number /= 10;
    }
    digits
}

/// Puts zeros before a number that has fewer digits.
fn padded<const COUNT: usize>(number: u64, out: &mut Vec<u8>) {
    if number < 10_u64.pow(COUNT as u32) { out.extend(digits::<COUNT>(number as u32)) } else { integer(number, out) }
}

/// Two numbers of two digits, each after the separator.
fn two_pairs(separator: u8, numbers: [u32; 2], out: &mut Vec<u8>) {
    let [first, second] = numbers.map(digits::<2>);
    out.extend([separator, first[0], first[1], separator, second[0], second[1]]);
}

/// The shortest digits that read back as the same value.
fn float<F: Into<f64> + Copy + std::fmt::Display + std::fmt::LowerExp>(value: F, plain_below: f64, out: &mut Vec<u8>) {
    let wide: f64 = value.into();
    if wide.is_infinite() {
        out.put_slice(if wide < 0.0 { b"-Infinity" } else { b"Infinity" });
    } else if wide.is_nan() || wide == 0.0 || (f64::from(1e-4_f32)..plain_below).contains(&wide.abs()) {
        put(out, format_args!("{value}"));
    } else {
        let text = format!("{value:e}");
        let (digits, exponent) = text.split_once('e').unwrap_or((&text, "0"));
        put(out, format_args!("{digits}e{:+03}", exponent.parse::<i32>().unwrap_or(0)));
    }
}

/// Returns the era, which comes after any time and offset.
pub fn date(days: i64, out: &mut Vec<u8>) -> &'static [u8] {
    use chrono::Datelike;
    // The calendar repeats every 400 years, which brings any day within chrono's range.
    const DAYS_PER_CYCLE: i64 = 146_097;
    let day = chrono::NaiveDate::default() + chrono::Days::new(days.rem_euclid(DAYS_PER_CYCLE) as u64);
    let year = i64::from(day.year()) + 400 * days.div_euclid(DAYS_PER_CYCLE);
    padded::<4>(if year > 0 { year } else { 1 - year } as u64, out);
    two_pairs(b'-', [day.month(), day.day()], out);
    if year > 0 { b"" } else { b" BC" }
}

pub fn clock(micros: u64, out: &mut Vec<u8>) {
    let (seconds, fraction) = (micros / 1_000_000, micros % 1_000_000);
    padded::<2>(seconds / 3600, out);
    two_pairs(b':', [(seconds / 60 % 60) as u32, (seconds % 60) as u32], out);
    if fraction > 0 {
        out.push(b'.');
        padded::<6>(fraction, out);
        while out.pop_if(|digit| *digit == b'0').is_some() {}
    }
}

pub fn timestamp(micros: i64, zone: Option<&TimeZone>, out: &mut Vec<u8>) {
    if matches!(micros, i64::MIN | i64::MAX) {
        return out.put_slice(if micros < 0 { b"-infinity" } else { b"infinity" });
    }
    let offset = zone.map(|zone| zone.offset_seconds(micros));
    let local = micros.saturating_add(i64::from(offset.unwrap_or(0)) * 1_000_000);
    let era = date(local.div_euclid(DAY_MICROS), out);
    out.push(b' ');
    clock(local.rem_euclid(DAY_MICROS) as u64, out);
    if let Some(offset) = offset {
        let seconds = offset.unsigned_abs();
        out.push(if offset < 0 { b'-' } else { b'+' });
        padded::<2>((seconds / 3600).into(), out);
        if seconds % 3600 > 0 {
            put(out, format_args!(":{:02}", seconds / 60 % 60));
        }
        if seconds % 60 > 0 {
            put(out, format_args!(":{:02}", seconds % 60));
        }
    }
    out.put_slice(era);
}

/// As `1 year 2 mons -3 days +04:05:06`: a part that follows a negative one always shows its sign.
fn interval(Interval { months, days, micros }: Interval, out: &mut Vec<u8>) {
    let start = out.len();
    let mut plus = "";
    for (count, unit) in [(months / 12, "year"), (months % 12, "mon"), (days, "day")] {
        if count != 0 {
            let (sign, plural) = (if count > 0 { plus } else { "" }, if count == 1 { "" } else { "s" });
            put(out, format_args!("{sign}{count} {unit}{plural} "));
            plus = if count < 0 { "+" } else { "" };
        }
    }
    if micros != 0 || out.len() == start {
        out.put_slice(if micros < 0 { "-" } else { plus }.as_bytes());
        clock(micros.unsigned_abs(), out);
    } else {
        out.pop();
    }
}
