//! The calendar and the clock that dates and times share.
//!
//! A date is a count of days, and a timestamp a count of microseconds, since 1970-01-01 in the proleptic Gregorian
//! calendar. Calculations use astronomical years, in which year 0 is 1 BC. SQL has no year 0, so a year is converted
//! wherever a user writes or reads one.
//!
//! As in PostgreSQL, `-infinity` and `infinity` are the least and the greatest number of the type, so they compare, sort and are
//! stored like any other. Whatever computes must pass them by: the checks here refuse them, so that no overflow can become one.

use std::fmt::Display;

use chrono::NaiveDate;
use silt_core::error::SqlState;
use silt_core::{Error, Result};

pub(crate) const SECOND_MICROS: i64 = 1_000_000;
pub(crate) const MINUTE_MICROS: i64 = 60 * SECOND_MICROS;
pub(crate) const HOUR_MICROS: i64 = 60 * MINUTE_MICROS;
pub const DAY_MICROS: i64 = 24 * HOUR_MICROS;

/// PostgreSQL counts from 2000-01-01, which is this many days after 1970-01-01.
pub(crate) const POSTGRES_EPOCH_DAYS: i64 = 10_957;
/// The Julian day number of 1970-01-01.
pub(crate) const EPOCH_JULIAN_DAY: i64 = 2_440_588;

/// From 4714-11-24 BC, as in PostgreSQL, to the end of 199999, well within what chrono and Arrow can compute with.
const DAYS: std::ops::Range<i64> = -EPOCH_JULIAN_DAY..72_328_972;

pub(crate) const MONTHS: [&str; 12] = [
    "January",
    "February",
    "March",
    "April",
    "May",
    "June",
    "July",
    "August",
    "September",
    "October",
    "November",
    "December",
];
pub(crate) const WEEKDAYS: [&str; 7] = ["Sunday", "Monday", "Tuesday", "Wednesday", "Thursday", "Friday", "Saturday"];

#[inline]
pub fn is_infinite(micros: i64) -> bool {
    matches!(micros, i64::MIN | i64::MAX)
}

/// The timestamp at which a date begins. An infinite date is too far off for microseconds, and so saturates to an infinity.
#[inline]
pub fn midnight_of(days: i64) -> i64 {
    days.saturating_mul(DAY_MICROS)
}

#[inline]
pub fn day_of(micros: i64) -> i64 {
    if is_infinite(micros) { micros >> 32 } else { micros.div_euclid(DAY_MICROS) }
}

#[inline]
pub fn check_date(days: i64) -> Result<i64> {
    if DAYS.contains(&days) { Ok(days) } else { Err(overflow("the date")) }
}

#[inline]
pub fn check_timestamp(micros: i64) -> Result<i64> {
    let range = DAYS.start * DAY_MICROS..DAYS.end * DAY_MICROS;
    if range.contains(&micros) { Ok(micros) } else { Err(overflow("the timestamp")) }
}

#[cold]
pub fn overflow(what: impl Display) -> Error {
    Error::invalid(SqlState::DATETIME_OVERFLOW, format!("{what} is out of range"))
}

#[inline]
pub(crate) fn date_of(days: i64) -> Result<NaiveDate> {
    i32::try_from(days).ok().and_then(NaiveDate::from_epoch_days).ok_or_else(|| overflow("the date"))
}

/// The day with this astronomical year, month and day of the month, if there is one and Silt can hold it.
#[inline]
pub(crate) fn days_of(year: i64, month: i64, day: i64) -> Option<i64> {
    let date = NaiveDate::from_ymd_opt(year.try_into().ok()?, month.try_into().ok()?, day.try_into().ok()?)?;
    Some(date.to_epoch_days().into()).filter(|days| DAYS.contains(days))
}

/// The Monday on or before a day.
pub(crate) fn monday_of(days: i64) -> i64 {
    // 1970-01-01 was a Thursday.
    days - (days + 3).rem_euclid(7)
}

/// An astronomical year as SQL numbers it, where -1 is 1 BC.
pub(crate) fn sql_year(astronomical: i64) -> i64 {
    if astronomical > 0 { astronomical } else { astronomical - 1 }
}

/// The inverse of [`sql_year`].
pub(crate) fn astronomical_year(sql: i64) -> i64 {
    if sql < 0 { sql + 1 } else { sql }
}

/// The century or millennium of an astronomical year. The first begins with AD 1, and the one before it is number -1.
pub(crate) fn period_of(year: i64, period_years: i64) -> i64 {
    sql_year((year - 1).div_euclid(period_years) + 1)
}

/// The microseconds since midnight. A leap second and 24:00:00 are allowed, but nothing later than that.
#[inline]
pub(crate) fn time_of(hour: i64, minute: i64, micros: i64) -> Option<i64> {
    let is_valid = (0..=24).contains(&hour) && (0..60).contains(&minute) && (0..=61 * SECOND_MICROS).contains(&micros);
    is_valid.then(|| hour * HOUR_MICROS + minute * MINUTE_MICROS + micros).filter(|&time| time <= DAY_MICROS)
}

/// Rounds to so many decimal places of a second. Halves go away from zero.
pub(crate) fn round_micros(micros: i64, places: u32) -> i64 {
    let unit = 10_i64.pow(6_u32.saturating_sub(places));
    micros.saturating_add(unit / 2 * micros.signum()) / unit * unit
}

/// As [`round_micros`], but halves go away from PostgreSQL's epoch.
pub(crate) fn round_timestamp(micros: i64, places: u32) -> Result<i64> {
    const EPOCH_MICROS: i64 = POSTGRES_EPOCH_DAYS * DAY_MICROS;
    unless_infinite(micros, || {
        Ok(round_micros(micros.saturating_sub(EPOCH_MICROS), places).saturating_add(EPOCH_MICROS))
    })
}

/// An infinite timestamp stays as it is. For any other this computes one, which must be in range.
#[inline]
pub fn unless_infinite(micros: i64, compute: impl FnOnce() -> Result<i64>) -> Result<i64> {
    if is_infinite(micros) { Ok(micros) } else { check_timestamp(compute()?) }
}
