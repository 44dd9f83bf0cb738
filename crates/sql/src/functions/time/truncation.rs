//! `date_trunc`, `date_bin`, and the rounding that a cast such as `::timestamp(0)` does.

use std::rc::Rc;

use chrono::Datelike;
use silt_core::error::SqlState;
use silt_core::{Error, Result};

use super::fields::TimeField;
use super::values::{Instant, Time, Timestamp};
use crate::functions::rowwise::typed::Kernels;
use crate::types::TimeZone;
use crate::types::calendar::{
    DAY_MICROS, HOUR_MICROS, MINUTE_MICROS, SECOND_MICROS, date_of, days_of, is_infinite, monday_of, overflow,
    round_micros, round_timestamp, unless_infinite,
};
use crate::types::interval::Interval;
use crate::types::unit::Unit;

pub fn date_trunc() -> Kernels {
    Kernels::default()
        .of2(|zone, field, instant| truncate_instant(field, instant, zone))
        .of2(|_, field, local: Timestamp| {
            unless_infinite(local.0, || Ok(truncate(unit_of(field)?, local)?.0)).map(Timestamp)
        })
        .of2(|_, field, interval: Interval| match unit_of(field)? {
            Unit::Week => Err(field.unsupported("interval")),
            unit => Ok(interval.truncated(unit)),
        })
        .of3(|_, field, instant, zone: Rc<TimeZone>| truncate_instant(field, instant, &zone))
}

pub(crate) fn date_bin() -> Kernels {
    Kernels::default()
        .of3(|_, stride, Instant(micros), Instant(origin)| {
            unless_infinite(micros, || bin(stride, micros, origin)).map(Instant)
        })
        .of3(|_, stride, Timestamp(micros), Timestamp(origin)| {
            unless_infinite(micros, || bin(stride, micros, origin)).map(Timestamp)
        })
}

/// Rounds to so many decimal places of a second.
pub fn round_time() -> Kernels {
    Kernels::default()
        .of2(|_, Instant(micros), places: i32| round_timestamp(micros, places as u32).map(Instant))
        .of2(|_, Timestamp(micros), places: i32| round_timestamp(micros, places as u32).map(Timestamp))
        .of2(|_, Time(micros), places: i32| Ok(Time(round_micros(micros, places as u32))))
        .of2(|_, interval: Interval, places: i32| interval.rounded(places as u32))
}

#[inline]
fn unit_of(field: TimeField) -> Result<Unit> {
    match field {
        TimeField::Of(unit) => Ok(unit),
        TimeField::Offset | TimeField::OffsetHour | TimeField::OffsetMinute => Err(field.unsupported("timestamp")),
        _ => Err(Error::invalid(SqlState::INVALID_PARAMETER, "a time can only be truncated to a unit of time")),
    }
}

/// Within a day the instant keeps its offset, so the two hours from 01:00 on the night that clocks go back stay apart.
#[inline]
fn truncate_instant(field: TimeField, instant: Instant, zone: &TimeZone) -> Result<Instant> {
    if is_infinite(instant.0) {
        return Ok(instant);
    }
    let unit = unit_of(field)?;
    let local = instant.local(zone);
    let start = truncate(unit, local)?;
    if unit < Unit::Day || zone.is_fixed() {
        Instant::new(instant.0 - (local.0 - start.0))
    } else {
        start.in_zone(zone)
    }
}

#[inline]
pub(super) fn truncate(unit: Unit, Timestamp(micros): Timestamp) -> Result<Timestamp> {
    // Each arm divides by a constant, which is several times faster than dividing by the unit's length.
    let floor = |length: i64| micros - micros.rem_euclid(length);
    Timestamp::new(match unit {
        Unit::Microsecond => micros,
        Unit::Millisecond => floor(1000),
        Unit::Second => floor(SECOND_MICROS),
        Unit::Minute => floor(MINUTE_MICROS),
        Unit::Hour => floor(HOUR_MICROS),
        Unit::Day => floor(DAY_MICROS),
        Unit::Week => monday_of(micros.div_euclid(DAY_MICROS)) * DAY_MICROS,
        _ => first_day(unit, micros.div_euclid(DAY_MICROS))? * DAY_MICROS,
    })
}

/// The first day of the month, or of the longer unit, that a day is in.
#[inline]
fn first_day(unit: Unit, days: i64) -> Result<i64> {
    let date = date_of(days)?;
    let year = i64::from(date.year());
    let first = match unit {
        Unit::Month => Some(days - i64::from(date.day0())),
        Unit::Quarter => days_of(year, (date.month0() / 3 * 3 + 1).into(), 1),
        Unit::Decade => days_of(year - year.rem_euclid(10), 1, 1),
        Unit::Century => days_of(year - (year - 1).rem_euclid(100), 1, 1),
        Unit::Millennium => days_of(year - (year - 1).rem_euclid(1000), 1, 1),
        _ => Some(days - i64::from(date.ordinal0())),
    };
    first.ok_or_else(|| overflow("the timestamp"))
}

/// The last time at or before `micros` that is a whole number of strides from the origin.
#[inline]
pub(super) fn bin(stride: Interval, micros: i64, origin: i64) -> Result<i64> {
    if is_infinite(origin) {
        return Err(overflow("the origin"));
    } else if stride.months != 0 {
        return Err(Error::unsupported("timestamps cannot be binned by months or years"));
    }
    let stride = i64::try_from(stride.length_micros()).map_err(|_| overflow("the stride"))?;
    if stride <= 0 {
        return Err(Error::invalid(SqlState::DATETIME_OVERFLOW, "the stride must be greater than zero"));
    }
    Ok(micros.saturating_sub(micros.saturating_sub(origin).rem_euclid(stride)))
}
