//! The functions that make a date, a time or an interval out of numbers.

use std::rc::Rc;

use silt_core::error::SqlState;
use silt_core::{Error, Result};

use super::values::{Date, Instant, Time, Timestamp};
use crate::functions::rowwise::typed::Kernels;
use crate::types::TimeZone;
use crate::types::calendar::{
    DAY_MICROS, MINUTE_MICROS, POSTGRES_EPOCH_DAYS, astronomical_year, days_of, overflow, time_of,
};
use crate::types::input::time::offset_seconds;
use crate::types::interval::Interval;

pub(crate) fn make_date() -> Kernels {
    Kernels::default().of3(|_, year, month, day| date(year, month, day))
}

pub(crate) fn make_time() -> Kernels {
    Kernels::default().of3(|_, hour, minute, seconds| time(hour, minute, seconds))
}

pub(crate) fn make_timestamp() -> Kernels {
    Kernels::default().of6(|_, year, month, day, hour, minute, seconds| {
        timestamp(date(year, month, day)?, time(hour, minute, seconds)?)
    })
}

pub(crate) fn make_timestamptz() -> Kernels {
    Kernels::default()
        .of6(|zone, year, month, day, hour, minute, seconds| {
            timestamp(date(year, month, day)?, time(hour, minute, seconds)?)?.in_zone(zone)
        })
        .of7(|_, year, month, day, hour, minute, seconds, zone: Rc<str>| {
            timestamp(date(year, month, day)?, time(hour, minute, seconds)?)?.in_zone(&offset_or_zone(&zone)?)
        })
}

/// The planner fills in the arguments that a call leaves out.
pub fn make_interval() -> Kernels {
    Kernels::default().of7(|_, years, months, weeks, days, hours, minutes, seconds| {
        let sum = |larger: i32, unit: i64, smaller: i32| i64::from(larger) * unit + i64::from(smaller);
        let micros = sum(hours, 60, minutes).saturating_mul(MINUTE_MICROS).saturating_add(micros_of(seconds)?);
        Interval::new(sum(years, 12, months), sum(weeks, 7, days), micros)
    })
}

/// Takes seconds since 1970. They are rounded as a distance from PostgreSQL's epoch, which gives the same last digit.
pub(crate) fn from_epoch() -> Kernels {
    Kernels::default().of1(|_, seconds: f64| {
        if seconds.is_infinite() {
            return Ok(Instant(if seconds < 0.0 { i64::MIN } else { i64::MAX }));
        }
        let micros = micros_of(seconds - (POSTGRES_EPOCH_DAYS * 86_400) as f64)?;
        Instant::new(micros.saturating_add(POSTGRES_EPOCH_DAYS * DAY_MICROS))
    })
}

/// Takes a whole number of units since 1970.
pub(crate) fn from_count(unit_micros: i64) -> Kernels {
    Kernels::default().of1(move |_, count: i64| Timestamp::new(count.saturating_mul(unit_micros)))
}

/// A negative year is a year BC.
fn date(year: i32, month: i32, day: i32) -> Result<Date> {
    let days = days_of(astronomical_year(year.into()), month.into(), day.into()).filter(|_| year != 0);
    days.map(Date).ok_or_else(|| overflow(format_args!("the date {year}-{month:02}-{day:02}")))
}

fn time(hour: i32, minute: i32, seconds: f64) -> Result<Time> {
    let micros = Some(micros_of(seconds)?).filter(|&micros| micros <= MINUTE_MICROS);
    let time = micros.and_then(|micros| time_of(hour.into(), minute.into(), micros));
    time.map(Time).ok_or_else(|| overflow(format_args!("the time {hour}:{minute:02}:{seconds:02}")))
}

fn timestamp(date: Date, time: Time) -> Result<Timestamp> {
    Timestamp::new(date.midnight().0 + time.0)
}

fn micros_of(seconds: f64) -> Result<i64> {
    if seconds.is_finite() { Ok((seconds * 1e6).round_ties_even() as i64) } else { Err(overflow(seconds)) }
}

/// Here, unlike after `AT TIME ZONE`, a bare offset counts east and must have a sign.
fn offset_or_zone(name: &str) -> Result<TimeZone> {
    let invalid = || Error::invalid(SqlState::INVALID_PARAMETER, format!("\"{name}\" is not an offset from UTC"));
    match name.as_bytes().first() {
        Some(b'0'..=b'9') => Err(invalid()),
        Some(sign @ (b'+' | b'-')) => {
            let seconds = offset_seconds(*sign == b'-', &name[1..]).map_err(|_| invalid())?;
            Ok(TimeZone::east(seconds as i32))
        }
        _ => TimeZone::in_query(name),
    }
}
