//! Arithmetic on dates, times and intervals, `AT TIME ZONE`, `age` and the `justify` functions.
//!
//! The difference of two dates or of two timestamps is not here. Arrow's is right, for those that are finite.

use std::rc::Rc;

use chrono::Datelike;
use silt_core::error::SqlState;
use silt_core::{Error, Result};

use super::values::{Date, Instant, Time, Timestamp};
use crate::functions::rowwise::typed::Kernels;
use crate::types::TimeZone;
use crate::types::calendar::{DAY_MICROS, SECOND_MICROS, date_of, is_infinite, midnight_of, overflow, unless_infinite};
use crate::types::interval::{Interval, MONTH_DAYS};

pub fn add() -> Kernels {
    Kernels::default()
        .of2(|_, a: Interval, b: Interval| a.plus(b))
        .of2(|_, timestamp: Timestamp, interval: Interval| timestamp.plus(interval))
        .of2(|_, interval: Interval, timestamp: Timestamp| timestamp.plus(interval))
        .of2(|zone, instant: Instant, interval: Interval| instant.plus(interval, zone))
        .of2(|zone, interval: Interval, instant: Instant| instant.plus(interval, zone))
        .of2(|_, time: Time, interval: Interval| Ok(time.plus(interval)))
        .of2(|_, interval: Interval, time: Time| Ok(time.plus(interval)))
        .of2(|_, date: Date, interval: Interval| date.midnight().plus(interval))
        .of2(|_, interval: Interval, date: Date| date.midnight().plus(interval))
        .of2(|_, date: Date, more: i32| date.plus(more.into()))
        .of2(|_, more: i32, date: Date| date.plus(more.into()))
}

pub fn subtract() -> Kernels {
    Kernels::default()
        .of2(|_, a: Interval, b: Interval| a.plus(b.negated()))
        .of2(|_, Time(a), Time(b)| Interval::new(0, 0, a - b))
        .of2(|_, timestamp: Timestamp, interval: Interval| timestamp.plus(interval.negated()))
        .of2(|zone, instant: Instant, interval: Interval| instant.plus(interval.negated(), zone))
        .of2(|_, time: Time, interval: Interval| Ok(time.plus(interval.negated())))
        .of2(|_, date: Date, interval: Interval| date.midnight().plus(interval.negated()))
        .of2(|_, date: Date, fewer: i32| date.plus(-i64::from(fewer)))
}

pub fn multiply() -> Kernels {
    Kernels::default()
        .of2(|_, interval: Interval, factor: f64| interval.scaled(|part| part * factor))
        .of2(|_, factor: f64, interval: Interval| interval.scaled(|part| part * factor))
}

pub fn divide() -> Kernels {
    let divide = |_: &TimeZone, interval: Interval, divisor: f64| {
        if divisor == 0.0 {
            return Err(Error::invalid(SqlState::DIVISION_BY_ZERO, "division by zero"));
        }
        interval.scaled(|part| part / divisor)
    };
    Kernels::default().of2(divide)
}

/// `TIMESTAMPTZ + INTERVAL`, for one value.
pub fn instant_plus(micros: i64, interval: Interval, zone: &TimeZone) -> Result<i64> {
    Ok(Instant(micros).plus(interval, zone)?.0)
}

/// Turns an instant into a local time, and a local time into an instant.
pub(crate) fn at_time_zone() -> Kernels {
    Kernels::default()
        .of2(|_, zone: Rc<TimeZone>, instant: Instant| {
            unless_infinite(instant.0, || Ok(instant.local(&zone).0)).map(Timestamp)
        })
        .of2(|_, zone: Rc<TimeZone>, timestamp: Timestamp| timestamp.in_zone(&zone))
        .of2(|_, offset: Interval, Instant(micros)| {
            unless_infinite(micros, || Ok(micros + offset_micros(offset)?)).map(Timestamp)
        })
        .of2(|_, offset: Interval, Timestamp(micros)| {
            unless_infinite(micros, || Ok(micros - offset_micros(offset)?)).map(Instant)
        })
}

pub fn age() -> Kernels {
    Kernels::default()
        .of2(|zone, a: Instant, b: Instant| by_fields(a.local(zone), b.local(zone), a.0 < b.0))
        .of2(|_, a: Timestamp, b: Timestamp| by_fields(a, b, a.0 < b.0))
}

pub(crate) fn justify_hours() -> Kernels {
    Kernels::default().of1(|_, Interval { months, days, micros }| {
        let (days, micros) = carry(days, micros, DAY_MICROS);
        Interval::new(months, days, micros)
    })
}

pub(crate) fn justify_days() -> Kernels {
    Kernels::default().of1(|_, Interval { months, days, micros }| {
        let (months, days) = carry(months, days, MONTH_DAYS);
        Interval::new(months, days, micros)
    })
}

pub(crate) fn justify_interval() -> Kernels {
    Kernels::default().of1(|_, Interval { months, days, micros }| {
        let (days, micros) = carry(months * MONTH_DAYS + days, micros, DAY_MICROS);
        Interval::new(days / MONTH_DAYS, days % MONTH_DAYS, micros)
    })
}

impl Date {
    pub(super) fn midnight(self) -> Timestamp {
        Timestamp(midnight_of(self.0))
    }

    #[inline]
    fn plus(self, days: i64) -> Result<Self> {
        if is_infinite(self.midnight().0) { Ok(self) } else { Self::new(self.0 + days) }
    }
}

impl Time {
    /// Goes round the clock.
    fn plus(self, interval: Interval) -> Self {
        Self((self.0 + interval.micros).rem_euclid(DAY_MICROS))
    }
}

impl Timestamp {
    #[inline]
    pub(super) fn plus(self, interval: Interval) -> Result<Self> {
        if is_infinite(self.0) {
            return Ok(self);
        }
        let moved = if interval.months == 0 { self } else { self.plus_months(interval.months)? };
        moved.plus_days(interval.days)?.plus_micros(interval.micros)
    }

    /// A day that the new month lacks becomes its last day.
    fn plus_months(self, months: i64) -> Result<Self> {
        let date = date_of(self.0.div_euclid(DAY_MICROS))?;
        let count = chrono::Months::new(months.unsigned_abs() as u32);
        let moved = if months < 0 { date.checked_sub_months(count) } else { date.checked_add_months(count) };
        self.plus_days((moved.ok_or_else(|| overflow("the timestamp"))? - date).num_days())
    }

    #[inline]
    fn plus_days(self, days: i64) -> Result<Self> {
        self.plus_micros(days.saturating_mul(DAY_MICROS))
    }

    #[inline]
    fn plus_micros(self, micros: i64) -> Result<Self> {
        Self::new(self.0.saturating_add(micros))
    }
}

impl Instant {
    /// Months and days are those of the zone's calendar, so a day is not always 24 hours.
    #[inline]
    pub(super) fn plus(mut self, interval: Interval, zone: &TimeZone) -> Result<Self> {
        if zone.is_utc() || is_infinite(self.0) {
            return Ok(Self(Timestamp(self.0).plus(interval)?.0));
        }
        if interval.months != 0 {
            self = self.local(zone).plus_months(interval.months)?.in_zone(zone)?;
        }
        if interval.days != 0 {
            self = self.local(zone).plus_days(interval.days)?.in_zone(zone)?;
        }
        Self::new(self.0.saturating_add(interval.micros))
    }
}

/// An interval that stands for a zone, in whole seconds east of Greenwich.
fn offset_micros(offset: Interval) -> Result<i64> {
    if offset.months != 0 || offset.days != 0 {
        return Err(Error::invalid(SqlState::INVALID_PARAMETER, "a time zone's offset cannot have months or days"));
    }
    Ok(offset.micros / SECOND_MICROS * SECOND_MICROS)
}

/// Moves whole units from the smaller part to the larger, and gives both one sign.
fn carry(larger: i64, smaller: i64, unit: i64) -> (i64, i64) {
    let total = i128::from(larger) * i128::from(unit) + i128::from(smaller);
    ((total / i128::from(unit)) as i64, (total % i128::from(unit)) as i64)
}

/// Subtracts field by field. A month that must be borrowed has as many days as that of the earlier time.
fn by_fields(a: Timestamp, b: Timestamp, is_negative: bool) -> Result<Interval> {
    let (Timestamp(later), Timestamp(earlier)) = if is_negative { (b, a) } else { (a, b) };
    let (to, from) = (date_of(later.div_euclid(DAY_MICROS))?, date_of(earlier.div_euclid(DAY_MICROS))?);
    let micros = later.rem_euclid(DAY_MICROS) - earlier.rem_euclid(DAY_MICROS);
    let mut days = i64::from(to.day()) - i64::from(from.day()) + micros.div_euclid(DAY_MICROS);
    let mut months = i64::from(to.year() - from.year()) * 12 + i64::from(to.month()) - i64::from(from.month());
    if days < 0 {
        days += i64::from(from.num_days_in_month());
        months -= 1;
    }
    let age = Interval::new(months, days, micros.rem_euclid(DAY_MICROS))?;
    Ok(if is_negative { age.negated() } else { age })
}
