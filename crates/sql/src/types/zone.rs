//! A session's time zone. A `TIMESTAMPTZ` is an instant: the zone only decides how one is read, shown and cut into days.
//!
//! The session's order of day and month travels with it, because whatever reads a date from text needs both.

use std::sync::Arc;

use chrono::{DateTime, Datelike, NaiveDateTime, Offset, TimeZone as _};
use chrono_tz::{TZ_VARIANTS, Tz, TzOffset};
use datafusion::common::extensions_options;
use datafusion::config::{ConfigExtension, ConfigOptions};
use serde::{Deserialize, Serialize};
use silt_core::error::SqlState;
use silt_core::{Error, Result};

use super::calendar::{DAY_MICROS, SECOND_MICROS, is_infinite};

/// The tables of clock changes end with this year.
const LAST_TABLED_YEAR: i32 = 2099;

/// The abbreviations in common use, by their minutes east of Greenwich. Each means one offset all year round.
const ABBREVIATIONS: [(i32, &[&str]); 25] = [
    (-600, &["hst"]),
    (-540, &["akst"]),
    (-480, &["pst", "akdt"]),
    (-420, &["mst", "pdt"]),
    (-360, &["cst", "mdt"]),
    (-300, &["est", "cdt"]),
    (-240, &["ast", "edt"]),
    (-210, &["nst"]),
    (-180, &["adt", "brt"]),
    (-150, &["ndt"]),
    (0, &["utc", "ut", "uct", "gmt", "z", "zulu", "wet"]),
    (60, &["cet", "met", "mez", "bst", "wat"]),
    (120, &["eet", "cest", "mest", "mesz", "sast", "ist"]),
    (180, &["eest", "eat", "idt"]),
    (240, &["msd"]),
    (300, &["pkt"]),
    (420, &["ict"]),
    (480, &["awst", "hkt", "pht"]),
    (540, &["jst", "kst"]),
    (570, &["acst"]),
    (600, &["aest"]),
    (630, &["acdt"]),
    (660, &["aedt"]),
    (720, &["nzst"]),
    (780, &["nzdt"]),
];

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct TimeZone {
    name: Arc<str>,
    rules: ZoneRules,
    pub date_order: DateOrder,
}

/// How a date such as `01/02/03` is read, as `DateStyle` says.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum DateOrder {
    #[default]
    MonthFirst,
    DayFirst,
    YearFirst,
}

impl DateOrder {
    pub fn name(self) -> &'static str {
        match self {
            Self::MonthFirst => "MDY",
            Self::DayFirst => "DMY",
            Self::YearFirst => "YMD",
        }
    }

    pub fn named(name: &str) -> Option<Self> {
        [Self::MonthFirst, Self::DayFirst, Self::YearFirst].into_iter().find(|it| it.name().eq_ignore_ascii_case(name))
    }
}

extensions_options! {
    /// Carries the session's [`DateOrder`] to functions, which see only DataFusion's options.
    struct DateOptions {
        /// Its name.
        order: String, default = String::new()
    }
}

impl ConfigExtension for DateOptions {
    const PREFIX: &'static str = "dates";
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum ZoneRules {
    Fixed { seconds_east: i32 },
    Tabled(Tz),
}

impl TimeZone {
    fn new(name: &str, rules: ZoneRules) -> Self {
        Self { name: name.into(), rules, date_order: DateOrder::default() }
    }

    pub fn utc() -> Self {
        Self::new("UTC", ZoneRules::Fixed { seconds_east: 0 })
    }

    /// Takes a name such as `Europe/Paris`, or an offset east of Greenwich such as `+05:30`.
    pub fn parse(name: &str) -> Result<Self> {
        if ["UTC", "Etc/UTC", "GMT", "Z", "+00:00"].iter().any(|utc| name.eq_ignore_ascii_case(utc)) {
            return Ok(Self::utc());
        }
        if let Some(seconds_east) = offset_seconds(name).filter(|_| name.starts_with(['+', '-'])) {
            return Ok(Self::new(name, ZoneRules::Fixed { seconds_east }));
        }
        let in_any_case = || TZ_VARIANTS.iter().copied().find(|zone| zone.name().eq_ignore_ascii_case(name));
        match name.parse().ok().or_else(in_any_case) {
            Some(zone) => Ok(Self::new(zone.name(), ZoneRules::Tabled(zone))),
            None => Err(Error::invalid(SqlState::INVALID_PARAMETER, format!("time zone \"{name}\" not recognized"))),
        }
    }

    /// The zone of the session that a function is planned or run in.
    pub fn of_session(options: &ConfigOptions) -> Result<Self> {
        let zone = options.execution.time_zone.as_deref().map_or(Ok(Self::utc()), Self::parse)?;
        let order = options.extensions.get::<DateOptions>().and_then(|options| DateOrder::named(&options.order));
        Ok(Self { date_order: order.unwrap_or_default(), ..zone })
    }

    /// Puts it where [`Self::of_session`] looks.
    pub fn set_for_session(&self, options: &mut ConfigOptions) {
        if !self.is_utc() {
            options.execution.time_zone = Some(self.name().to_owned());
        }
        if self.date_order != DateOrder::default() {
            options.extensions.insert(DateOptions { order: self.date_order.name().to_owned() });
        }
    }

    /// Its name, and then its order of dates unless that is the default. Two that are spelled alike read all texts alike.
    pub fn spelled(&self) -> String {
        match self.date_order {
            DateOrder::MonthFirst => self.name().to_owned(),
            order => format!("{} {}", self.name, order.name()),
        }
    }

    /// A zone as a value or `AT TIME ZONE` names it. An abbreviation comes before a zone of the same name, so `CET`
    /// has no summer time here. `UTC+3` and `+03:00` are POSIX's notation, and count west.
    pub(crate) fn in_query(name: &str) -> Result<Self> {
        let is_name = |abbreviation: &&str| abbreviation.eq_ignore_ascii_case(name);
        if let Some((minutes, _)) = ABBREVIATIONS.iter().find(|(_, names)| names.iter().any(is_name)) {
            return Ok(Self::east(minutes * 60));
        }
        posix_seconds_west(name).map_or_else(|| Self::parse(name), |seconds_west| Ok(Self::east(-seconds_west)))
    }

    /// The zone that a value of the setting `TimeZone` means, and the text that is shown for it, which means the same zone
    /// here and in a query. A number of hours or an interval counts east, but POSIX's notation counts west.
    pub fn of_setting(value: &str) -> Result<(Self, String)> {
        let of_hours = || {
            let hours = value.parse::<f64>().ok().filter(|hours| hours.abs() < 24.0)?;
            Some((hours * 3600.0) as i32)
        };
        let of_interval = || {
            let upper = value.to_ascii_uppercase();
            let text = upper.strip_prefix("INTERVAL '")?.strip_suffix('\'')?;
            offset_seconds(text).filter(|_| text.contains(':'))
        };
        let fixed = |seconds_east| {
            let zone = Self::east(seconds_east);
            Self::parse(zone.name.strip_suffix(":00").unwrap_or(&zone.name))
        };
        if let Some(seconds_east) = of_hours().or_else(of_interval) {
            let east = Self::east(seconds_east).abbreviation(0);
            let shown = format!("<{east}>{}{}", if seconds_east < 0 { '+' } else { '-' }, &east[1..]);
            Ok((fixed(seconds_east)?, shown))
        } else if let Some(seconds_west) = posix_seconds_west(value) {
            Ok((fixed(-seconds_west)?, value.to_ascii_uppercase()))
        } else {
            Self::parse(value).map(|zone| (zone.clone(), zone.name().to_owned()))
        }
    }

    /// The zone that is always so far ahead of UTC.
    pub fn east(seconds_east: i32) -> Self {
        let (sign, seconds) = (if seconds_east < 0 { '-' } else { '+' }, seconds_east.unsigned_abs());
        let name = format!("{sign}{:02}:{:02}:{:02}", seconds / 3600, seconds / 60 % 60, seconds % 60);
        Self::new(&name, ZoneRules::Fixed { seconds_east })
    }

    /// A name that [`Self::parse`] takes.
    pub fn name(&self) -> &str {
        &self.name
    }

    pub fn is_utc(&self) -> bool {
        self.rules == ZoneRules::Fixed { seconds_east: 0 }
    }

    /// Whether its clocks never change.
    pub fn is_fixed(&self) -> bool {
        matches!(self.rules, ZoneRules::Fixed { .. })
    }

    /// How far its clocks are ahead of UTC at this instant.
    #[inline]
    pub(crate) fn offset_seconds(&self, utc_micros: i64) -> i32 {
        match self.rules {
            ZoneRules::Fixed { seconds_east } => seconds_east,
            ZoneRules::Tabled(zone) => tabled_offset(zone, utc_micros).fix().local_minus_utc(),
        }
    }

    /// What its time is called at this instant, such as `CEST`.
    pub(crate) fn abbreviation(&self, utc_micros: i64) -> String {
        match self.rules {
            ZoneRules::Fixed { .. } => self.name.trim_end_matches(":00").to_owned(),
            ZoneRules::Tabled(zone) => tabled_offset(zone, utc_micros).to_string(),
        }
    }

    /// What its clocks show at this instant.
    #[inline]
    pub fn to_local(&self, utc_micros: i64) -> i64 {
        if is_infinite(utc_micros) {
            return utc_micros;
        }
        utc_micros.saturating_add(i64::from(self.offset_seconds(utc_micros)) * SECOND_MICROS)
    }

    /// The instant at which its clocks show this. As in PostgreSQL, a time that they show twice is the later one,
    /// and one that they skip is read with the offset from before.
    pub fn from_local(&self, local_micros: i64) -> i64 {
        if is_infinite(local_micros) {
            return local_micros;
        }
        let with_offset_at =
            |near: i64| local_micros.saturating_sub(i64::from(self.offset_seconds(near)) * SECOND_MICROS);
        let after = with_offset_at(local_micros.saturating_add(DAY_MICROS));
        if self.to_local(after) == local_micros {
            after
        } else {
            with_offset_at(local_micros.saturating_sub(DAY_MICROS))
        }
    }
}

/// The offset of a zone in POSIX's notation, such as `UTC+3`, `+03:00` or `<-03>+03`.
fn posix_seconds_west(name: &str) -> Option<i32> {
    offset_seconds(match name.strip_prefix('<') {
        Some(bracketed) => bracketed.split_once('>')?.1,
        None => name.trim_start_matches(|letter: char| letter.is_ascii_alphabetic()),
    })
}

fn tabled_offset(zone: Tz, utc_micros: i64) -> TzOffset {
    let instant = DateTime::from_timestamp_micros(utc_micros).unwrap_or_default();
    zone.offset_from_utc_datetime(&tabled_twin(instant.naive_utc()))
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

/// Reads `5`, `-05:30` or `+05:30:15`.
fn offset_seconds(text: &str) -> Option<i32> {
    let mut parts = text.strip_prefix(['+', '-']).unwrap_or(text).split(':');
    let mut seconds = 0;
    for (limit, unit_seconds) in [(24, 3600), (60, 60), (60, 1)] {
        let count = parts.next().map_or(Some(0), |digits| digits.parse::<u8>().ok())?;
        seconds += i32::from(Some(count).filter(|&count| count < limit)?) * unit_seconds;
    }
    parts.next().is_none().then_some(if text.starts_with('-') { -seconds } else { seconds })
}

impl Default for TimeZone {
    fn default() -> Self {
        Self::utc()
    }
}

impl TryFrom<String> for TimeZone {
    type Error = Error;

    fn try_from(spelled: String) -> Result<Self> {
        match spelled.split_once(' ').and_then(|(name, order)| Some((name, DateOrder::named(order)?))) {
            Some((name, date_order)) => Ok(Self { date_order, ..Self::parse(name)? }),
            None => Self::parse(&spelled),
        }
    }
}

impl From<TimeZone> for String {
    fn from(zone: TimeZone) -> Self {
        zone.spelled()
    }
}
