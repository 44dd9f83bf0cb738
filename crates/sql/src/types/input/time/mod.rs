//! Dates, times, timestamps and intervals, from text.
//!
//! Feeds send little but ISO 8601, so [`iso`] reads that in one pass without allocating. Any other text is split into
//! [`tokens`], from which [`spelled`] makes a date or a time and [`interval`] makes an interval. Ambiguous dates are
//! read in the order that the session's `DateStyle` gives.

mod interval;
mod iso;
mod spelled;
mod tokens;

use silt_core::error::SqlState;
use silt_core::{ColumnType, Error, Result};

pub use self::interval::{Qualifier, interval};
pub(crate) use self::tokens::offset_seconds;
use super::quoted;
use crate::types::calendar::{DAY_MICROS, SECOND_MICROS, check_timestamp, day_of};
use crate::types::{DateOrder, TimeZone};

/// What a text says, before its type decides which parts count.
#[derive(Default)]
struct Moment {
    days: i64,
    micros: i64,
    zone: Zone,
    is_leap_second: bool,
}

#[derive(Default)]
enum Zone {
    #[default]
    Session,
    East {
        seconds: i64,
    },
    Named(TimeZone),
}

/// Why a text is not a value.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Fault {
    Syntax,
    FieldOutOfRange,
    IntervalOutOfRange,
    OffsetOutOfRange,
    UnknownZone,
}

impl Fault {
    /// `expected` is the type's name, with its article.
    #[cold]
    pub fn of(self, input: &[u8], expected: &str) -> Error {
        let (code, complaint) = match self {
            Self::Syntax => (SqlState::INVALID_DATETIME, format!("is not {expected}")),
            Self::FieldOutOfRange => (SqlState::DATETIME_OVERFLOW, "is out of range".to_owned()),
            Self::IntervalOutOfRange => (SqlState::INTERVAL_OVERFLOW, "is out of range".to_owned()),
            Self::OffsetOutOfRange => (SqlState::INVALID_ZONE_OFFSET, "has an offset that is too large".to_owned()),
            Self::UnknownZone => (SqlState::INVALID_PARAMETER, "names a time zone that is not known".to_owned()),
        };
        Error::invalid(code, format!("{} {complaint}", quoted(input)))
    }
}

#[inline]
fn moment(ty: ColumnType, input: &[u8], order: DateOrder) -> Result<Moment> {
    match iso::moment(input) {
        Some(moment) => Ok(moment),
        None => spelled::moment(input, order).map_err(|fault| fault.of(input, &format!("a {ty}"))),
    }
}

pub(crate) fn date(input: &[u8], order: DateOrder) -> Result<i64> {
    match moment(ColumnType::Date, input, order) {
        Ok(moment) => Ok(moment.days),
        Err(error) => infinity(input).map(day_of).ok_or(error),
    }
}

#[cold]
fn infinity(input: &[u8]) -> Option<i64> {
    let (word, micros) = match input.trim_ascii() {
        [b'-', word @ ..] => (word.trim_ascii(), i64::MIN),
        word => (word, i64::MAX),
    };
    word.eq_ignore_ascii_case(b"infinity").then_some(micros)
}

#[inline]
pub(super) fn timestamp(ty: ColumnType, input: &[u8], session_zone: &TimeZone) -> Result<i64> {
    let moment = match moment(ty, input, session_zone.date_order) {
        Ok(moment) => moment,
        Err(error) => return infinity(input).ok_or(error),
    };
    let local = moment.days * DAY_MICROS + moment.micros;
    check_timestamp(match moment.zone {
        _ if ty == ColumnType::Timestamp => local,
        Zone::Session => session_zone.from_local(local),
        Zone::East { seconds } => local - seconds * SECOND_MICROS,
        Zone::Named(zone) => zone.from_local(local),
    })
}

/// A time of day, in microseconds since midnight.
pub(crate) fn time_of_day(input: &str) -> Result<i64> {
    Ok(spelled::time_of_day(input.as_bytes()).map_err(|fault| fault.of(input.as_bytes(), "a TIME"))?.micros)
}

/// Names a part of a valid text that a date, a time or a timestamp does not keep. Fractions of a microsecond are not looked for.
pub fn dropped_part(ty: ColumnType, input: &[u8], session_zone: &TimeZone) -> Option<&'static str> {
    let Moment { days, micros, zone, is_leap_second } = match ty {
        ColumnType::Time => spelled::time_of_day(input).ok()?,
        _ => moment(ty, input, session_zone.date_order).ok()?,
    };
    let local = days * DAY_MICROS + micros;
    let is_skipped = |zone: &TimeZone| zone.to_local(zone.from_local(local)) != local;
    const SKIPPED: &str = "a time that its zone skips, and";
    match (ty, &zone) {
        _ if is_leap_second => Some("a leap second"),
        (ColumnType::Date, _) if micros != 0 => Some("a time of day"),
        (ColumnType::Time, _) if days != 0 => Some("a date"),
        (ColumnType::TimestampTz, Zone::Session) => is_skipped(session_zone).then_some(SKIPPED),
        (ColumnType::TimestampTz, Zone::Named(zone)) => is_skipped(zone).then_some(SKIPPED),
        (ColumnType::TimestampTz, _) | (_, Zone::Session | Zone::East { seconds: 0 }) => None,
        (_, Zone::Named(zone)) if zone.from_local(local) == local => None,
        _ => Some("an offset from UTC"),
    }
}

/// Rounds as PostgreSQL does, which reads the fraction as a float.
#[inline]
fn fraction_micros(fraction: f64) -> i64 {
    (fraction * 1e6).round_ties_even() as i64
}
