//! Dates and timestamps: ISO 8601 by hand, because feeds send little else, and a few other spellings through chrono.

use chrono::{Datelike, NaiveDate};
use silt_core::error::SqlState;
use silt_core::{ColumnType, Error, Result};

use super::{not_a, quoted};
use crate::types::TimeZone;

const SECOND_MICROS: i64 = 1_000_000;
pub(super) const DAY_MICROS: i64 = 86_400 * SECOND_MICROS;

/// From 4714-11-24 BC, as in PostgreSQL, to the end of 199999, well within what Arrow's kernels can compute with.
const DAYS: std::ops::Range<i64> = -2_440_588..72_328_972;

const OTHER_DATE_FORMATS: [&str; 6] = ["%m/%d/%Y", "%Y/%m/%d", "%B %d, %Y", "%B %d %Y", "%d %B %Y", "%d-%b-%Y"];

pub fn check_date(days: i64) -> Result<i64> {
    if DAYS.contains(&days) { Ok(days) } else { Err(overflow("the date")) }
}

pub fn check_timestamp(micros: i64) -> Result<i64> {
    if DAYS.contains(&micros.div_euclid(DAY_MICROS)) { Ok(micros) } else { Err(overflow("the timestamp")) }
}

pub(super) fn date(input: &[u8]) -> Result<i64> {
    Ok(Moment::read(ColumnType::Date, input)?.days)
}

#[inline]
pub(super) fn timestamp(ty: ColumnType, input: &[u8], session_zone: &TimeZone) -> Result<i64> {
    let moment = Moment::read(ty, input)?;
    let local = moment.days * DAY_MICROS + moment.micros;
    check_timestamp(match moment.zone {
        _ if ty == ColumnType::Timestamp => local,
        Zone::Session => session_zone.from_local(local),
        Zone::East { seconds } => local - seconds * SECOND_MICROS,
        Zone::Named(zone) => zone.from_local(local),
    })
}

#[cold]
fn overflow(what: &str) -> Error {
    Error::invalid(SqlState::DATETIME_OVERFLOW, format!("{what} is out of range"))
}

struct Moment {
    days: i64,
    micros: i64,
    zone: Zone,
}

enum Zone {
    Session,
    East { seconds: i64 },
    Named(TimeZone),
}

impl Moment {
    #[inline]
    fn read(ty: ColumnType, input: &[u8]) -> Result<Self> {
        let mut text = Cursor(input.trim_ascii());
        let before_christ = text.strip_end(b" bc");
        let fields = text.date().and_then(|date| Some((date, text.time()?, text.zone()?)));
        let Some(([year, month, day], [hour, minute, second, fraction], zone)) = fields else {
            return Self::special(ty, input);
        };
        let astronomical_year = if before_christ { 1 - year } else { year };
        let date = NaiveDate::from_ymd_opt(astronomical_year as i32, month as u32, day as u32);
        let days = date.map(|date| i64::from(date.to_epoch_days())).filter(|days| year > 0 && DAYS.contains(days));
        let micros = ((hour * 60 + minute) * 60 + second) * SECOND_MICROS + fraction;
        match days {
            Some(days) if minute < 60 && second <= 60 && micros <= DAY_MICROS => Ok(Self { days, micros, zone }),
            _ => Err(overflow(&quoted(input))),
        }
    }

    #[cold]
    fn special(ty: ColumnType, input: &[u8]) -> Result<Self> {
        match &input.trim_ascii().to_ascii_lowercase()[..] {
            b"epoch" => Ok(Self { days: 0, micros: 0, zone: Zone::East { seconds: 0 } }),
            b"infinity" | b"+infinity" | b"-infinity" => Err(overflow(&quoted(input))),
            _ => Err(not_a(ty, input)),
        }
    }
}

/// The text that is left.
#[derive(Clone, Copy)]
struct Cursor<'a>(&'a [u8]);

impl Cursor<'_> {
    #[inline]
    fn skip(&mut self, byte: u8) -> bool {
        self.0.strip_prefix(&[byte]).map(|rest| self.0 = rest).is_some()
    }

    #[inline]
    fn strip_end(&mut self, word: &[u8]) -> bool {
        let (rest, end) = self.0.split_at(self.0.len().saturating_sub(word.len()));
        end.eq_ignore_ascii_case(word).then(|| self.0 = rest.trim_ascii_end()).is_some()
    }

    /// From `least` to `most` digits.
    #[inline]
    fn number(&mut self, least: usize, most: usize) -> Option<i64> {
        let (mut value, mut count) = (0, 0);
        while let Some(digit) = self.0.get(count).filter(|digit| count < most && digit.is_ascii_digit()) {
            (value, count) = (value * 10 + i64::from(digit - b'0'), count + 1);
        }
        self.0 = &self.0[count..];
        (count >= least).then_some(value)
    }

    #[inline]
    fn number_after(&mut self, separator: u8) -> Option<i64> {
        self.skip(separator).then(|| self.number(1, 2))?
    }

    /// Year, month and day.
    #[inline]
    fn date(&mut self) -> Option<[i64; 3]> {
        let start = *self;
        let iso = (|| Some([self.number(4, 6)?, self.number_after(b'-')?, self.number_after(b'-')?]))();
        iso.or_else(|| {
            *self = start;
            self.other_date()
        })
    }

    #[cold]
    fn other_date(&mut self) -> Option<[i64; 3]> {
        let text = std::str::from_utf8(self.0).ok()?;
        if let Some(digits) = self.number(8, 8) {
            return Some([digits / 10_000, digits / 100 % 100, digits % 100]);
        }
        let mut readings = OTHER_DATE_FORMATS.iter().flat_map(|format| NaiveDate::parse_and_remainder(text, format));
        // A short year is a guess in PostgreSQL, so it is refused here.
        let (date, rest) = readings.find(|(date, _)| date.year() >= 100)?;
        self.0 = rest.as_bytes();
        Some([date.year().into(), date.month().into(), date.day().into()])
    }

    /// Hour, minute, second and microsecond: midnight if there is no time.
    #[inline]
    fn time(&mut self) -> Option<[i64; 4]> {
        let [b' ' | b'T' | b't', rest @ ..] = self.0 else { return Some([0; 4]) };
        self.0 = rest.trim_ascii_start();
        let Some(hour) = self.number(1, 2) else { return Some([0; 4]) };
        let minute = self.number_after(b':')?;
        let second = if self.skip(b':') { self.number(1, 2)? } else { 0 };
        let fraction = if self.skip(b'.') { self.fraction_micros() } else { 0 };
        Some([self.on_24_hour_clock(hour)?, minute, second, fraction])
    }

    #[inline]
    fn fraction_micros(&mut self) -> i64 {
        let before = self.0.len();
        let nanos = self.number(0, 9).unwrap_or(0) * 10_i64.pow(9 - (before - self.0.len()) as u32);
        while self.number(1, 9).is_some() {}
        // Halves go to the even neighbour, as in PostgreSQL.
        (nanos + 499 + (nanos / 1000) % 2) / 1000
    }

    #[inline]
    fn on_24_hour_clock(&mut self, hour: i64) -> Option<i64> {
        match self.0.trim_ascii_start() {
            [half @ (b'a' | b'A' | b'p' | b'P'), b'm' | b'M', rest @ ..] if matches!(rest, [] | [b' ', ..]) => {
                self.0 = rest;
                (hour <= 12).then_some(hour % 12 + if half | 0x20 == b'p' { 12 } else { 0 })
            }
            _ => Some(hour),
        }
    }

    /// Takes all that is left.
    #[inline]
    fn zone(&mut self) -> Option<Zone> {
        let sign = match self.0.trim_ascii_start() {
            [] => return Some(Zone::Session),
            b"Z" | b"z" => return Some(Zone::East { seconds: 0 }),
            [sign @ (b'+' | b'-'), rest @ ..] => {
                self.0 = rest;
                if *sign == b'+' { 1 } else { -1 }
            }
            name if name[0].is_ascii_alphabetic() => {
                return TimeZone::parse(std::str::from_utf8(name).ok()?).ok().map(Zone::Named);
            }
            _ => return None,
        };
        let hours = self.number(1, 2)?;
        let [minutes, seconds] =
            [(); 2].map(|()| if self.skip(b':') || !self.0.is_empty() { self.number(2, 2) } else { Some(0) });
        let (minutes, seconds) = (minutes?, seconds?);
        let valid = self.0.is_empty() && hours < 16 && minutes < 60 && seconds < 60;
        valid.then_some(Zone::East { seconds: sign * ((hours * 60 + minutes) * 60 + seconds) })
    }
}
