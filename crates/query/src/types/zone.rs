//! A session's time zone. A `TIMESTAMPTZ` is an instant: the zone only decides how one is read, shown and cut into days.

use std::sync::Arc;

use chrono::{DateTime, Datelike, NaiveDateTime, Offset, TimeZone as _};
use datafusion::arrow::array::timezone::Tz;
use serde::{Deserialize, Serialize};
use silt_core::error::SqlState;
use silt_core::{Error, Result};

const MICROS_PER_SECOND: i64 = 1_000_000;
const MICROS_PER_DAY: i64 = 86_400 * MICROS_PER_SECOND;
/// Arrow's tables of clock changes end with this year.
const LAST_TABLED_YEAR: i32 = 2099;

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct TimeZone {
    name: Arc<str>,
    /// Absent for UTC.
    rules: Option<Tz>,
}

impl TimeZone {
    pub fn utc() -> Self {
        Self { name: "UTC".into(), rules: None }
    }

    /// Takes a name such as `Europe/Paris`, or an offset east of Greenwich such as `+05:30`.
    pub fn parse(name: &str) -> Result<Self> {
        if ["UTC", "Etc/UTC", "GMT", "Z", "+00:00"].iter().any(|utc| name.eq_ignore_ascii_case(utc)) {
            return Ok(Self::utc());
        }
        [name.to_owned(), capitalised(name), name.to_uppercase()]
            .into_iter()
            .find_map(|name| Some(Self { rules: Some(name.parse().ok()?), name: name.into() }))
            .ok_or_else(|| Error::invalid(SqlState::INVALID_PARAMETER, format!("time zone \"{name}\" not recognized")))
    }

    /// A name that [`Self::parse`] and Arrow both take.
    pub fn name(&self) -> &str {
        &self.name
    }

    pub fn is_utc(&self) -> bool {
        self.rules.is_none()
    }

    /// How far its clocks are ahead of UTC at this instant.
    pub fn offset_seconds(&self, utc_micros: i64) -> i32 {
        self.tabled_offset(utc_micros, tabled_twin)
    }

    /// Whether Arrow's own functions would have its clocks right at this instant.
    pub fn is_known_to_arrow(&self, utc_micros: i64) -> bool {
        const END_OF_TABLES_MICROS: i64 = 4_102_444_800 * MICROS_PER_SECOND;
        utc_micros < END_OF_TABLES_MICROS || self.offset_seconds(utc_micros) == self.tabled_offset(utc_micros, |it| it)
    }

    fn tabled_offset(&self, utc_micros: i64, shift: impl Fn(NaiveDateTime) -> NaiveDateTime) -> i32 {
        let (Some(rules), Some(instant)) = (self.rules, DateTime::from_timestamp_micros(utc_micros)) else { return 0 };
        rules.offset_from_utc_datetime(&shift(instant.naive_utc())).fix().local_minus_utc()
    }

    /// What its clocks show at this instant.
    pub fn to_local(&self, utc_micros: i64) -> i64 {
        utc_micros.saturating_add(i64::from(self.offset_seconds(utc_micros)) * MICROS_PER_SECOND)
    }

    /// The instant at which its clocks show this. As in PostgreSQL, a time that they show twice is the later one,
    /// and one that they skip is read with the offset from before.
    pub fn from_local(&self, local_micros: i64) -> i64 {
        let with_offset_at =
            |near: i64| local_micros.saturating_sub(i64::from(self.offset_seconds(near)) * MICROS_PER_SECOND);
        let after = with_offset_at(local_micros.saturating_add(MICROS_PER_DAY));
        if self.to_local(after) == local_micros {
            after
        } else {
            with_offset_at(local_micros.saturating_sub(MICROS_PER_DAY))
        }
    }
}

/// A time within the tables that has the same date and weekday, which is all that a lasting rule looks at.
fn tabled_twin(time: NaiveDateTime) -> NaiveDateTime {
    if time.year() <= LAST_TABLED_YEAR {
        return time;
    }
    let time = if (time.month(), time.day()) == (2, 29) { time.with_day(28).unwrap_or(time) } else { time };
    let mut twins = (1..=LAST_TABLED_YEAR).rev().filter_map(|year| time.with_year(year));
    twins.find(|twin| twin.weekday() == time.weekday()).unwrap_or(time)
}

/// `america/new_york` is `America/New_York`.
fn capitalised(name: &str) -> String {
    let mut starts_word = true;
    let capitalise = |letter: char| {
        let cased = if starts_word { letter.to_ascii_uppercase() } else { letter.to_ascii_lowercase() };
        starts_word = !letter.is_ascii_alphabetic();
        cased
    };
    name.chars().map(capitalise).collect()
}

impl Default for TimeZone {
    fn default() -> Self {
        Self::utc()
    }
}

impl TryFrom<String> for TimeZone {
    type Error = Error;

    fn try_from(name: String) -> Result<Self> {
        Self::parse(&name)
    }
}

impl From<TimeZone> for String {
    fn from(zone: TimeZone) -> Self {
        zone.name().to_owned()
    }
}
