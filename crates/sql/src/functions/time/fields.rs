//! `extract` and `date_part`.
//!
//! `date_part` returns a float, and `extract` a `NUMERIC`. Where a query names the field, its scale is known, and the planner calls
//! `extract_whole` or `extract_epoch`, whose decimals are faster to compare and to group. The two functions also differ for a date:
//! `date_part` takes it for its midnight, and `extract` refuses to find a time in it.

use std::sync::Arc;

use chrono::Datelike;
use datafusion::arrow::array::{ArrayRef, Decimal128Array};
use datafusion::arrow::buffer::NullBuffer;
use datafusion::arrow::datatypes::DataType;
use silt_core::error::SqlState;
use silt_core::{Error, Numeric, Result};

use super::values::{Date, FromText, Instant, Time, Timestamp};
use crate::functions::overloads::Returns;
use crate::functions::rowwise::Output;
use crate::functions::rowwise::typed::{Kernels, SqlTyped, TypedOutput};
use crate::functions::signature::Type;
use crate::types::calendar::{
    DAY_MICROS, EPOCH_JULIAN_DAY, HOUR_MICROS, MINUTE_MICROS, date_of, is_infinite, monday_of, period_of, sql_year,
};
use crate::types::interval::{Interval, MONTH_DAYS};
use crate::types::unit::Unit;
use crate::types::{NUMERIC, TimeZone};

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(super) enum TimeField {
    Of(Unit),
    /// Sunday is 0.
    DayOfWeek,
    /// Sunday is 7.
    IsoDayOfWeek,
    DayOfYear,
    IsoYear,
    Julian,
    #[default]
    Epoch,
    Offset,
    OffsetHour,
    OffsetMinute,
}

impl FromText for TimeField {
    fn from_text(text: &str) -> Result<Self> {
        Ok(match &*text.to_ascii_lowercase() {
            name if let Some(unit) = Unit::named(name) => Self::Of(unit),
            "dow" => Self::DayOfWeek,
            "isodow" => Self::IsoDayOfWeek,
            "doy" => Self::DayOfYear,
            "isoyear" => Self::IsoYear,
            "julian" | "j" | "jd" => Self::Julian,
            "epoch" => Self::Epoch,
            "timezone" => Self::Offset,
            "timezone_hour" | "timezone_h" => Self::OffsetHour,
            "timezone_minute" | "timezone_m" => Self::OffsetMinute,
            _ => return Err(Error::invalid(SqlState::INVALID_PARAMETER, format!("unit \"{text}\" not recognized"))),
        })
    }
}

impl TimeField {
    #[cold]
    pub(super) fn unsupported(self, ty: &str) -> Error {
        let name = if let Self::Of(unit) = self { format!("{unit:?}") } else { format!("{self:?}") };
        Error::unsupported(format!("unit \"{}\" is not supported for type {ty}", name.to_lowercase()))
    }
}

/// Whether a field of this name exists, and never has a fraction.
pub fn is_whole_field(name: &str) -> bool {
    use TimeField::*;
    TimeField::from_text(name)
        .is_ok_and(|field| !matches!(field, Of(Unit::Second | Unit::Millisecond) | Julian | Epoch))
}

/// The value of a field.
#[derive(Clone, Copy)]
enum FieldValue {
    Whole(i64),
    /// A count of microseconds, in units of ten to this power of them.
    Micros(i128, u16),
    /// A day, and the microseconds that have passed of it.
    Julian(i64, i64),
    /// Of an infinite time, a field that only ever grows.
    Infinite(f64),
    /// Any other field of an infinite time.
    Null,
}

impl FieldValue {
    #[inline]
    fn float(self) -> Result<Nullable<f64>> {
        Ok(Nullable(Some(match self {
            Self::Whole(whole) => whole as f64,
            Self::Micros(micros, places) => micros as f64 / 10_f64.powi(places.into()),
            Self::Julian(day, micros) => day as f64 + micros as f64 / 1e6 / 86_400.0,
            Self::Infinite(infinity) => infinity,
            Self::Null => return Ok(Nullable(None)),
        })))
    }

    fn numeric(self) -> Result<Nullable<Numeric>> {
        Ok(Nullable(Some(match self {
            Self::Whole(whole) => whole.into(),
            Self::Micros(micros, places) => Numeric::new(micros, places),
            Self::Julian(day, micros) => Numeric::from(micros).div(&DAY_MICROS.into())?.add(&day.into())?,
            Self::Infinite(infinity) => Numeric::from_f64(infinity),
            Self::Null => return Ok(Nullable(None)),
        })))
    }

    #[inline]
    fn whole(self) -> Result<Nullable<Whole>> {
        match self {
            Self::Whole(whole) => Ok(Nullable(Some(Decimal(whole.into())))),
            Self::Null => Ok(Nullable(None)),
            Self::Infinite(_) => Err(no_infinite_decimal()),
            _ => Err(Error::internal("a field that has a fraction was taken for whole")),
        }
    }
}

#[cold]
fn no_infinite_decimal() -> Error {
    Error::invalid(SqlState::DATETIME_OVERFLOW, "extract cannot return the Infinity of an infinite time: use date_part")
}

#[derive(Default)]
struct Nullable<R>(Option<R>);

impl<R: TypedOutput> SqlTyped for Nullable<R> {
    const TYPE: Type = R::TYPE;
}

impl<R: TypedOutput> TypedOutput for Nullable<R> {
    fn returns() -> Returns {
        R::returns()
    }

    fn write(values: Vec<Self>, _: Option<NullBuffer>) -> Result<ArrayRef> {
        let is_valid = || values.iter().map(|value| value.0.is_some());
        let nulls = is_valid().any(|is_valid| !is_valid).then(|| is_valid().collect());
        R::write(values.into_iter().map(|value| value.0.unwrap_or_default()).collect(), nulls)
    }
}

pub fn extract() -> Kernels {
    kernels(of_date, FieldValue::numeric)
}

/// `extract` of a field that [is whole](is_whole_field).
pub fn extract_whole() -> Kernels {
    kernels(of_date, FieldValue::whole)
}

pub fn date_part() -> Kernels {
    kernels(|field, date| of_timestamp(field, date.midnight()), FieldValue::float)
}

/// `extract(epoch …)`.
pub fn epoch() -> Kernels {
    let finite = |micros: i64| if is_infinite(micros) { Err(no_infinite_decimal()) } else { Ok(i128::from(micros)) };
    let seconds = move |micros: i64| Ok::<Seconds, _>(Decimal(finite(micros)?));
    Kernels::default()
        .of1(move |_, Instant(micros)| seconds(micros))
        .of1(move |_, Timestamp(micros)| seconds(micros))
        .of1(move |_, Time(micros)| seconds(micros))
        .of1(move |_, date: Date| finite(date.midnight().0).map::<Whole, _>(|_| Decimal(i128::from(date.0) * 86_400)))
        .of1(|_, interval: Interval| Ok::<Seconds, _>(Decimal(epoch_micros(interval))))
}

/// A year has 365¼ days, and a month that is left over has 30.
fn epoch_micros(Interval { months, days, micros }: Interval) -> i128 {
    let quarter_days = months / 12 * 1461 + 4 * (months % 12 * MONTH_DAYS + days);
    i128::from(quarter_days) * i128::from(DAY_MICROS / 4) + i128::from(micros)
}

/// The unscaled value of a `NUMERIC` with these digits.
#[derive(Default)]
struct Decimal<const PRECISION: u8, const SCALE: i8>(i128);

/// It has the type that a `BIGINT` is cast to, so that it is compared with one as it is.
type Whole = Decimal<20, 0>;
type Seconds = Decimal<23, 6>;

impl<const PRECISION: u8, const SCALE: i8> SqlTyped for Decimal<PRECISION, SCALE> {
    const TYPE: Type = Type::Numeric;
}

impl<const PRECISION: u8, const SCALE: i8> TypedOutput for Decimal<PRECISION, SCALE> {
    fn returns() -> Returns {
        Returns::decimal::<PRECISION, SCALE>()
    }

    fn write(values: Vec<Self>, nulls: Option<NullBuffer>) -> Result<ArrayRef> {
        let values = values.into_iter().map(|decimal| decimal.0).collect();
        Ok(Arc::new(Decimal128Array::new(values, nulls).with_data_type(DataType::Decimal128(PRECISION, SCALE))))
    }
}

impl SqlTyped for Numeric {
    const TYPE: Type = Type::Numeric;
}

impl TypedOutput for Numeric {
    fn write(values: Vec<Self>, nulls: Option<NullBuffer>) -> Result<ArrayRef> {
        let is_valid = |row| nulls.as_ref().is_none_or(|nulls| nulls.is_valid(row));
        Self::collect(values.into_iter().enumerate().map(|(row, value)| Ok(is_valid(row).then_some(value))), &NUMERIC)
    }
}

pub fn is_finite() -> Kernels {
    Kernels::default().of1(|_, Instant(micros)| Ok(!is_infinite(micros))).of1(|_, _: Interval| Ok(true))
}

fn kernels<R: TypedOutput>(
    of_date: impl Fn(TimeField, Date) -> Result<FieldValue> + Send + Sync + 'static,
    result: impl Fn(FieldValue) -> Result<R> + Copy + Send + Sync + 'static,
) -> Kernels {
    Kernels::default()
        .of2(move |zone, field, instant| of_instant(field, instant, zone).and_then(result))
        .of2(move |_, field, timestamp| of_timestamp(field, timestamp).and_then(result))
        .of2(move |_, field, date| of_date(field, date).and_then(result))
        .of2(move |_, field, interval| of_interval(field, interval).and_then(result))
        .of2(move |_, field, time| of_time(field, time).and_then(result))
}

#[inline]
fn of_instant(field: TimeField, instant: Instant, zone: &TimeZone) -> Result<FieldValue> {
    Ok(match field {
        _ if is_infinite(instant.0) => of_infinity(field, instant.0),
        TimeField::Epoch => FieldValue::Micros(instant.0.into(), 6),
        TimeField::Offset => FieldValue::Whole(zone.offset_seconds(instant.0).into()),
        TimeField::OffsetHour => FieldValue::Whole((zone.offset_seconds(instant.0) / 3600).into()),
        TimeField::OffsetMinute => FieldValue::Whole((zone.offset_seconds(instant.0) / 60 % 60).into()),
        _ => of_timestamp(field, instant.local(zone))?,
    })
}

#[inline]
fn of_timestamp(field: TimeField, Timestamp(micros): Timestamp) -> Result<FieldValue> {
    let (days, time) = (micros.div_euclid(DAY_MICROS), micros.rem_euclid(DAY_MICROS));
    match field {
        _ if is_infinite(micros) => Ok(of_infinity(field, micros)),
        TimeField::Epoch => Ok(FieldValue::Micros(micros.into(), 6)),
        TimeField::Julian => Ok(FieldValue::Julian(days + EPOCH_JULIAN_DAY, time)),
        TimeField::Of(unit) if unit < Unit::Day => of_time(field, Time(time)),
        TimeField::Offset | TimeField::OffsetHour | TimeField::OffsetMinute => Err(field.unsupported("timestamp")),
        _ => of_date(field, Date(days)),
    }
}

#[cold]
fn of_infinity(field: TimeField, sign: i64) -> FieldValue {
    use TimeField::*;
    match field {
        Of(Unit::Year | Unit::Decade | Unit::Century | Unit::Millennium) | IsoYear | Julian | Epoch => {
            FieldValue::Infinite(f64::INFINITY.copysign(sign as f64))
        }
        _ => FieldValue::Null,
    }
}

/// A field that no date has is still an error.
#[cold]
fn of_infinite_date(field: TimeField, sign: i64) -> Result<FieldValue> {
    of_date(field, Date(0)).map(|_| of_infinity(field, sign))
}

#[inline]
fn of_date(field: TimeField, Date(days): Date) -> Result<FieldValue> {
    if is_infinite(Date(days).midnight().0) {
        return of_infinite_date(field, days);
    }
    let date = date_of(days)?;
    let year = i64::from(date.year());
    let value = match field {
        TimeField::Of(Unit::Day) => date.day().into(),
        TimeField::Of(Unit::Week) => date.iso_week().week().into(),
        TimeField::Of(Unit::Month) => date.month().into(),
        TimeField::Of(Unit::Quarter) => date.quarter().into(),
        TimeField::Of(Unit::Year) => sql_year(year),
        TimeField::Of(Unit::Decade) => year.div_euclid(10),
        TimeField::Of(Unit::Century) => period_of(year, 100),
        TimeField::Of(Unit::Millennium) => period_of(year, 1000),
        TimeField::DayOfWeek => (days - monday_of(days) + 1) % 7,
        TimeField::IsoDayOfWeek => days - monday_of(days) + 1,
        TimeField::DayOfYear => date.ordinal().into(),
        TimeField::IsoYear => sql_year(date.iso_week().year().into()),
        TimeField::Julian => days + EPOCH_JULIAN_DAY,
        TimeField::Epoch => days * 86_400,
        _ => return Err(field.unsupported("date")),
    };
    Ok(FieldValue::Whole(value))
}

/// The time may be that of an interval, and so be negative or longer than a day.
#[inline]
fn of_time(field: TimeField, Time(micros): Time) -> Result<FieldValue> {
    let past_minute = micros % MINUTE_MICROS;
    Ok(match field {
        TimeField::Of(Unit::Microsecond) => FieldValue::Whole(past_minute),
        TimeField::Of(Unit::Millisecond) => FieldValue::Micros(past_minute.into(), 3),
        TimeField::Of(Unit::Second) => FieldValue::Micros(past_minute.into(), 6),
        TimeField::Of(Unit::Minute) => FieldValue::Whole(micros / MINUTE_MICROS % 60),
        TimeField::Of(Unit::Hour) => FieldValue::Whole(micros / HOUR_MICROS),
        TimeField::Epoch => FieldValue::Micros(micros.into(), 6),
        _ => return Err(field.unsupported("time")),
    })
}

fn of_interval(field: TimeField, Interval { months, days, micros }: Interval) -> Result<FieldValue> {
    let value = match field {
        TimeField::Of(unit) if unit < Unit::Day => return of_time(field, Time(micros)),
        TimeField::Of(Unit::Day) => days,
        TimeField::Of(Unit::Month) => months % 12,
        TimeField::Of(Unit::Quarter) => months % 12 / 3 + 1,
        TimeField::Of(Unit::Year) => months / 12,
        TimeField::Of(Unit::Decade) => months / 120,
        TimeField::Of(Unit::Century) => months / 1_200,
        TimeField::Of(Unit::Millennium) => months / 12_000,
        TimeField::Epoch => return Ok(FieldValue::Micros(epoch_micros(Interval { months, days, micros }), 6)),
        _ => return Err(field.unsupported("interval")),
    };
    Ok(FieldValue::Whole(value))
}
