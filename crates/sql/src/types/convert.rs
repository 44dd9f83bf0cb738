//! PostgreSQL's casts, for the pairs of types where Arrow's differ.
//!
//! | from, to | Arrow | here |
//! |---|---|---|
//! | text, anything | its own spellings | those of `COPY` and of results |
//! | fraction, integer | truncates | rounds |
//! | instant, local time | in UTC | in the session's zone |
//! | date, timestamp | fails for an infinity | keeps it |

use std::sync::Arc;

use datafusion::arrow::array::{
    Array, ArrayRef, AsArray, Decimal128Array, IntervalMonthDayNanoArray, ListArray, StringViewArray,
    StringViewBuilder, Time64NanosecondArray,
};
use datafusion::arrow::buffer::OffsetBuffer;
use datafusion::arrow::compute::{CastOptions, cast_with_options};
use datafusion::arrow::datatypes::{
    DataType, Date32Type, Decimal128Type, DurationMicrosecondType, Field, Float32Type, Float64Type,
    IntervalMonthDayNano, IntervalMonthDayNanoType, IntervalUnit, Time64NanosecondType, TimeUnit,
    TimestampMicrosecondType,
};
use silt_core::error::SqlState;
use silt_core::{ColumnType, Datum, Error, Numeric, Result};
use silt_part::VectorBuilder;

use super::calendar::{DAY_MICROS, day_of, is_infinite, midnight_of, overflow};
pub use super::input::array_items;
use super::input::several_dimensions;
use super::input::time::{Qualifier, interval, time_of_day};
use super::interval::Interval;
use super::output::{MAX_BATCH_BYTES, Printer};
use super::{BaseType, NUMERIC, PgType, TimeZone, input, numeric_casts};
use crate::error::from_arrow;

const TIMESTAMP: DataType = DataType::Timestamp(TimeUnit::Microsecond, None);

/// Casts as an assignment to a column does. The result is of type `to.arrow()`.
pub fn convert(values: &ArrayRef, to: PgType, zone: &TimeZone) -> Result<ArrayRef> {
    match to.as_column() {
        // These are text to Arrow, but not all text is one of them.
        Some(ColumnType::Json | ColumnType::Jsonb | ColumnType::Varchar { max_chars: Some(_) }) => {
            parse(cast(values, &DataType::Utf8View, zone)?.as_string_view(), to, zone)
        }
        _ => cast(values, &to.arrow(), zone),
    }
}

/// Whether [`cast`] does anything that Arrow would not.
pub fn differs_from_arrow(from: &DataType, to: &DataType, zone: &TimeZone) -> bool {
    Route::between(from, to, zone).is_some()
}

pub fn cast(values: &ArrayRef, to: &DataType, zone: &TimeZone) -> Result<ArrayRef> {
    let near = match Route::between(values.data_type(), to, zone) {
        None => Arc::clone(values),
        Some(Route::Parse) => {
            let parsed = parse(plain(values, &DataType::Utf8View)?.as_string_view(), PgType::of(to), zone)?;
            if matches!(to, DataType::Duration(_)) { cast(&parsed, to, zone)? } else { parsed }
        }
        Some(Route::EachElement) => {
            let DataType::List(element) = to else { unreachable!("it is a route between lists") };
            let (_, offsets, elements, nulls) = values.as_list::<i32>().clone().into_parts();
            let elements = cast(&elements, element.data_type(), zone)?;
            Arc::new(
                ListArray::try_new(Arc::clone(element), offsets, elements, nulls)
                    .map_err(|error| from_arrow(&error))?,
            )
        }
        Some(Route::OtherDimensions) => return Err(several_dimensions()),
        Some(Route::Unpack(ty)) => cast(&plain(values, &ty)?, to, zone)?,
        Some(Route::ToNumeric) => numeric_casts::to_numeric(values)?,
        Some(Route::FromNumeric) => numeric_casts::from_numeric(values.as_binary_view(), to)?,
        Some(Route::Print) => print(values, zone)?,
        Some(Route::ThroughText) => floats_as_decimals(values, to)?,
        Some(Route::Reread) => parse(print(values, zone)?.as_string_view(), PgType::of(to), zone)?,
        Some(Route::NarrowFloat) => narrow_floats(values)?,
        Some(Route::NearestFloat(scale)) => {
            let decimals = values.as_primitive::<Decimal128Type>();
            Arc::new(decimals.try_unary::<_, Float64Type, _>(|unscaled| Numeric::new(unscaled, scale).to_f64())?)
        }
        Some(Route::RoundFloat) => {
            let floats = plain(values, &DataType::Float64)?;
            Arc::new(floats.as_primitive::<Float64Type>().unary::<_, Float64Type>(f64::round_ties_even))
        }
        Some(Route::RoundDecimal) => plain(values, &DataType::Decimal128(38, 0))?,
        Some(Route::Rescale) => Arc::clone(values),
        Some(Route::ToLocal) => shift(values, |micros| zone.to_local(micros))?,
        Some(Route::FromLocal) => shift(values, |micros| zone.from_local(micros))?,
        Some(Route::StayLocal) => shift(values, |micros| micros)?,
        Some(Route::IntoDays) => {
            let lengths = plain(values, &DataType::Duration(TimeUnit::Microsecond))?;
            Arc::new(
                lengths
                    .as_primitive::<DurationMicrosecondType>()
                    .unary::<_, IntervalMonthDayNanoType>(|micros| Interval::of_elapsed(micros).into()),
            )
        }
        Some(Route::Flatten) => {
            let intervals = plain(values, &DataType::Interval(IntervalUnit::MonthDayNano))?;
            let intervals = intervals.as_primitive::<IntervalMonthDayNanoType>();
            Arc::new(intervals.try_unary::<_, DurationMicrosecondType, _>(|interval| {
                i64::try_from(Interval::from(interval).length_micros()).map_err(|_| overflow("the interval's length"))
            })?)
        }
        Some(Route::SinceMidnight) => {
            let times = values.as_primitive::<Time64NanosecondType>();
            Arc::new(times.unary::<_, IntervalMonthDayNanoType>(|nanos| IntervalMonthDayNano::new(0, 0, nanos)))
        }
        Some(Route::OnTheClock) => {
            let intervals = cast(values, &DataType::Interval(IntervalUnit::MonthDayNano), zone)?;
            let intervals = intervals.as_primitive::<IntervalMonthDayNanoType>();
            Arc::new(intervals.unary::<_, Time64NanosecondType>(|it| it.nanoseconds.rem_euclid(DAY_MICROS * 1000)))
        }
    };
    match to {
        // By now the numbers are instants. Arrow would take them for local times in the type's zone.
        DataType::Timestamp(_, Some(label)) if *near.data_type() == TIMESTAMP => {
            let instants = near.as_primitive::<TimestampMicrosecondType>().clone().with_timezone(Arc::clone(label));
            plain(&(Arc::new(instants) as ArrayRef), to)
        }
        DataType::Date32 if let Some(local) = near.as_primitive_opt::<TimestampMicrosecondType>() => {
            Ok(Arc::new(local.unary::<_, Date32Type>(|micros| day_of(micros) as i32)))
        }
        DataType::Time64(_) if let Some(local) = near.as_primitive_opt::<TimestampMicrosecondType>() => {
            let nanos = |micros: i64| (!is_infinite(micros)).then(|| micros.rem_euclid(DAY_MICROS) * 1000);
            plain(&(Arc::new(local.unary_opt::<_, Time64NanosecondType>(nanos)) as ArrayRef), to)
        }
        _ => plain(&near, to),
    }
}

enum Route {
    Parse,
    Print,
    EachElement,
    /// Arrow would wrap each element in a list, or print the inner lists.
    OtherDimensions,
    /// From a dictionary of this type.
    Unpack(DataType),
    ToNumeric,
    FromNumeric,
    ThroughText,
    Reread,
    /// From a decimal of this scale.
    NearestFloat(u16),
    RoundFloat,
    NarrowFloat,
    RoundDecimal,
    /// Arrow rounds it rightly, but DataFusion's optimiser drops such a cast from a comparison.
    Rescale,
    ToLocal,
    FromLocal,
    StayLocal,
    /// An interval as one length of time, with 30 days to a month, which is how intervals compare.
    Flatten,
    /// The difference of two times is days and a rest.
    IntoDays,
    /// A time of day as an interval.
    SinceMidnight,
    /// An interval as a time of day.
    OnTheClock,
}

impl Route {
    fn between(from: &DataType, to: &DataType, zone: &TimeZone) -> Option<Self> {
        use DataType::*;
        Some(match (from, to) {
            (Dictionary(_, from), to) if **from == NUMERIC || *to == NUMERIC => Self::Unpack((**from).clone()),
            (Null | Dictionary(..), _) | (_, Null | Dictionary(..)) => return None,
            (List(from), List(to)) => match (from.data_type(), to.data_type()) {
                (from, to) if !from.is_null() && matches!(from, List(_)) != matches!(to, List(_)) => {
                    Self::OtherDimensions
                }
                (from, to) => Self::between(from, to, zone).map(|_| Self::EachElement)?,
            },
            (_, List(to)) if matches!(to.data_type(), List(_)) => Self::OtherDimensions,
            _ if from.is_string() && !to.is_string() => Self::Parse,
            _ if to.is_string() && !from.is_string() => Self::Print,
            (&NUMERIC, &NUMERIC) => return None,
            (_, &NUMERIC) => Self::ToNumeric,
            (&NUMERIC, _) => Self::FromNumeric,
            _ if from.is_floating() && to.is_decimal() => Self::ThroughText,
            _ if from.is_floating() && to.is_integer() => Self::RoundFloat,
            _ if from.is_decimal() && to.is_integer() => Self::RoundDecimal,
            (Float64, Float32) => Self::NarrowFloat,
            // Arrow divides by a power of ten, and so rounds twice.
            (Decimal128(..), Float32) => Self::Reread,
            // Up to this many digits, both sides of that division are exact.
            (&Decimal128(digits, scale @ 0..), Float64) if u32::from(digits) > f64::DIGITS => {
                Self::NearestFloat(scale as u16)
            }
            (Decimal128(_, from), Decimal128(_, to)) if to < from => Self::Rescale,
            (Interval(_), Duration(_)) => Self::Flatten,
            (Duration(_), Interval(_)) => Self::IntoDays,
            (Time64(TimeUnit::Nanosecond), Interval(_)) => Self::SinceMidnight,
            (Interval(_) | Duration(_), Time64(_)) => Self::OnTheClock,
            (Timestamp(..), Timestamp(..)) if zone.is_utc() => return None,
            (Timestamp(_, Some(_)), Timestamp(_, None) | Date32 | Time64(_)) => Self::ToLocal,
            (Timestamp(_, None) | Date32, Timestamp(_, Some(_))) => Self::FromLocal,
            (Timestamp(..), Date32 | Time64(_)) | (Date32, Timestamp(..)) => Self::StayLocal,
            _ => return None,
        })
    }
}

/// Arrow's cast, with errors instead of nulls.
pub fn plain(values: &ArrayRef, to: &DataType) -> Result<ArrayRef> {
    let strict = CastOptions { safe: false, ..CastOptions::default() };
    cast_with_options(values, to, &strict).map_err(|error| from_arrow(&error))
}

/// A decimal takes only the 6 or 15 digits of a float that any decimal would keep on its way there and back.
fn floats_as_decimals(values: &ArrayRef, to: &DataType) -> Result<ArrayRef> {
    let places = if *values.data_type() == DataType::Float64 { f64::DIGITS } else { f32::DIGITS } as usize - 1;
    let ty @ ColumnType::Numeric { precision, scale } = PgType::of(to).stored() else {
        unreachable!("it is a route to a decimal")
    };
    let read = |float: f64| input::rounded_decimal(format!("{float:.places$e}").as_bytes(), precision, scale);
    let floats = plain(values, &DataType::Float64)?;
    let decimals = floats.as_primitive::<Float64Type>().iter().map(|float| float.map(read).transpose());
    Ok(Arc::new(decimals.collect::<Result<Decimal128Array>>()?.with_data_type(silt_part::arrow_type(ty))))
}

/// Arrow would give an infinity, or zero.
fn narrow_floats(values: &ArrayRef) -> Result<ArrayRef> {
    let narrow = |wide: f64| match wide as f32 {
        narrow if narrow.is_infinite() == wide.is_infinite() && (narrow == 0.0) == (wide == 0.0) => Ok(narrow),
        _ => Err(Error::invalid(SqlState::OUT_OF_RANGE, format!("{wide:e} is out of range for a REAL"))),
    };
    Ok(Arc::new(values.as_primitive::<Float64Type>().try_unary::<_, Float32Type, _>(narrow)?))
}

fn shift(values: &ArrayRef, by: impl Fn(i64) -> i64) -> Result<ArrayRef> {
    if let Some(dates) = values.as_primitive_opt::<Date32Type>() {
        return Ok(Arc::new(dates.unary::<_, TimestampMicrosecondType>(|days| by(midnight_of(days.into())))));
    }
    let micros = plain(values, &TIMESTAMP)?;
    Ok(Arc::new(micros.as_primitive::<TimestampMicrosecondType>().unary::<_, TimestampMicrosecondType>(by)))
}

fn print(values: &ArrayRef, zone: &TimeZone) -> Result<ArrayRef> {
    if *values.data_type() == DataType::Boolean {
        // A cast spells them out, though results do not.
        return plain(values, &DataType::Utf8View);
    }
    Ok(Arc::new(output_text(values, zone)?))
}

/// Each value as a result would show it.
pub(crate) fn output_text(values: &ArrayRef, zone: &TimeZone) -> Result<StringViewArray> {
    if let Some(texts) = values.as_string_view_opt() {
        return Ok(texts.clone());
    }
    let printer = Printer::new(PgType::of(values.data_type()), values, zone)?;
    let mut texts = StringViewBuilder::with_capacity(values.len());
    let mut text = Vec::new();
    let is_nested = values.data_type().is_nested();
    for row in 0..values.len() {
        // The items of an array may share one long value, and printing them cannot be cancelled.
        if is_nested && printer.size_bytes(row) > MAX_BATCH_BYTES {
            return Err(Error::invalid(SqlState::LIMIT_EXCEEDED, "the text of an array is too long"));
        }
        text.clear();
        texts.append_option((!printer.is_null(row)).then(|| {
            printer.text(row, &mut text);
            String::from_utf8_lossy(&text)
        }));
    }
    Ok(texts.finish())
}

fn parse(texts: &StringViewArray, to: PgType, zone: &TimeZone) -> Result<ArrayRef> {
    if to.is_array {
        let arrays = texts.iter().map(|text| text.map_or(Ok(Vec::new()), array_items)).collect::<Result<Vec<_>>>()?;
        let items = parse(&arrays.iter().flatten().map(Option::as_deref).collect(), to.base.into(), zone)?;
        let field = Arc::new(Field::new_list_field(items.data_type().clone(), true));
        let offsets = OffsetBuffer::from_lengths(arrays.iter().map(Vec::len));
        return Ok(Arc::new(ListArray::new(field, offsets, items, texts.nulls().cloned())));
    }
    match to.base {
        BaseType::Column(ty) => {
            let mut values = VectorBuilder::new(ty.class());
            let mut scratch = Vec::new();
            for (index, text) in texts.iter().enumerate() {
                crate::cancel::check_at(index)?;
                values.push(text.map_or(Ok(Datum::Null), |text| input::text(ty, text.as_bytes(), zone, &mut scratch))?);
            }
            values.finish().to_arrow(ty)
        }
        BaseType::Interval => {
            let read = |text| interval(text, Qualifier::default()).map(IntervalMonthDayNano::from);
            let intervals = texts.iter().map(|text| text.map(read).transpose());
            Ok(Arc::new(intervals.collect::<Result<IntervalMonthDayNanoArray>>()?))
        }
        BaseType::Time => {
            let times = texts.iter().map(|text| text.map(|text| Ok(time_of_day(text)? * 1000)).transpose());
            Ok(Arc::new(times.collect::<Result<Time64NanosecondArray>>()?))
        }
        BaseType::Oid | BaseType::Char => plain(&(Arc::new(texts.clone()) as ArrayRef), &to.arrow()),
    }
}
