//! `to_char` of a timestamp or an interval.

use std::fmt::Write;

use chrono::{Datelike, NaiveDate};
use silt_core::error::SqlState;
use silt_core::{Error, Result};

use super::super::values::{Instant, Timestamp};
use super::{Case, Item, Pattern, ROMAN_MONTHS, Template, TemplateField};
use crate::functions::numbers::template::ordinal_suffix;
use crate::types::TimeZone;
use crate::types::calendar::{
    DAY_MICROS, EPOCH_JULIAN_DAY, HOUR_MICROS, MINUTE_MICROS, MONTHS, SECOND_MICROS, WEEKDAYS, date_of, is_infinite,
    period_of, sql_year,
};
use crate::types::interval::{Interval, MONTH_DAYS};

pub(super) fn instant(instant: Instant, zone: &TimeZone, template: &Template) -> Result<Option<String>> {
    if is_infinite(instant.0) {
        return Ok(None);
    }
    Parts { zone: Some((zone, instant)), ..Parts::of(instant.local(zone))? }.print(template)
}

pub(super) fn timestamp(timestamp: Timestamp, template: &Template) -> Result<Option<String>> {
    if is_infinite(timestamp.0) { Ok(None) } else { Parts::of(timestamp)?.print(template) }
}

pub(super) fn interval(Interval { months, days, micros }: Interval, template: &Template) -> Result<Option<String>> {
    let day_of_year = months * MONTH_DAYS + days;
    Parts { year: months / 12, month: months % 12, day: days, day_of_year, micros, date: None, zone: None }
        .print(template)
}

/// Those of an interval may be zero, negative or large.
struct Parts<'a> {
    /// A year BC is positive.
    year: i64,
    month: i64,
    day: i64,
    day_of_year: i64,
    micros: i64,
    /// An interval has none.
    date: Option<NaiveDate>,
    zone: Option<(&'a TimeZone, Instant)>,
}

impl Parts<'_> {
    fn of(Timestamp(micros): Timestamp) -> Result<Self> {
        let date = date_of(micros.div_euclid(DAY_MICROS))?;
        Ok(Self {
            year: sql_year(date.year().into()).abs(),
            month: date.month().into(),
            day: date.day().into(),
            day_of_year: date.ordinal().into(),
            micros: micros.rem_euclid(DAY_MICROS),
            date: Some(date),
            zone: None,
        })
    }

    /// As in PostgreSQL, an empty template gives null.
    fn print(&self, template: &Template) -> Result<Option<String>> {
        let mut out = String::new();
        for (index, item) in template.0.iter().enumerate() {
            crate::cancel::check_at(index)?;
            match item {
                Item::Separator(letter) | Item::Literal(letter) => out.push(*letter),
                Item::Field(pattern) => self.field(pattern, &mut Writer { pattern, out: &mut out })?,
            }
        }
        Ok(Some(out).filter(|_| !template.0.is_empty()))
    }

    fn field(&self, pattern: &Pattern, out: &mut Writer<'_>) -> Result<()> {
        use TemplateField::*;
        let date = || {
            self.date.ok_or_else(|| {
                let message = format!("an interval has no place in the calendar, and so no {}", pattern.keyword);
                match pattern.field {
                    // PostgreSQL prints a number for these, though it means nothing.
                    JulianDay | IsoYear(_) | IsoWeek | IsoDayOfYear => Error::unsupported(message),
                    _ => Error::invalid(SqlState::INVALID_DATETIME, message),
                }
            })
        };
        let offset_minutes = || date().map(|_| self.zone.map_or(0, |(zone, at)| zone.offset_seconds(at.0) / 60));
        let weekday = || date().map(|date| WEEKDAYS[date.weekday().num_days_from_sunday() as usize]);
        let hour = self.micros / HOUR_MICROS;
        match pattern.field {
            Hour12 if hour % 12 == 0 => out.number(12, if hour < 0 { 3 } else { 2 }),
            Hour12 => out.signed(hour % 12, 2),
            Hour24 => out.signed(hour, 2),
            Minute => out.signed(self.micros / MINUTE_MICROS % 60, 2),
            Second => out.signed(self.micros / SECOND_MICROS % 60, 2),
            Fraction(digits) | RoundedFraction(digits) => {
                out.padded(self.micros % SECOND_MICROS / 10_i64.pow(6 - digits), digits);
            }
            SecondOfDay => out.number(self.micros / SECOND_MICROS, 0),
            Meridiem => out.initials(if hour % 24 >= 12 { ["PM", "P.M."] } else { ["AM", "A.M."] }),
            Year(digits) => out.year(self.year, digits),
            IsoYear(digits) => out.year(sql_year(date()?.iso_week().year().into()).abs(), digits),
            YearWithComma => {
                out.text(format_args!("{},", self.year / 1000));
                out.padded(self.year % 1000, 3);
            }
            Era => out.initials(if date()?.year() <= 0 { ["BC", "B.C."] } else { ["AD", "A.D."] }),
            Century => out.signed(self.date.map_or(self.year / 100, |date| period_of(date.year().into(), 100)), 2),
            Quarter if self.month == 0 => {}
            Quarter => out.number((self.month - 1) / 3 + 1, 0),
            Month => out.signed(self.month, 2),
            MonthName => out.name(MONTHS[date()?.month0() as usize], 9),
            ShortMonthName => out.name(&MONTHS[date()?.month0() as usize][..3], 0),
            RomanMonth => match (self.month, self.year) {
                (0, 0) => {}
                (0, years) => out.name(if years > 0 { "XII" } else { "I" }, 4),
                // A negative month counts back from December.
                (month, _) => out.name(ROMAN_MONTHS[if month > 0 { month - 1 } else { month + 12 } as usize], 4),
            },
            WeekOfYear => out.number((self.day_of_year - 1) / 7 + 1, 2),
            IsoWeek => out.number(date()?.iso_week().week().into(), 2),
            WeekOfMonth => out.number((self.day - 1) / 7 + 1, 0),
            Day => out.number(self.day, 2),
            DayOfYear => out.number(self.day_of_year, 3),
            IsoDayOfYear => {
                let date = date()?;
                out.number((date.iso_week().week0() * 7 + date.weekday().number_from_monday()).into(), 3);
            }
            DayOfWeek => out.number(date()?.weekday().number_from_sunday().into(), 0),
            IsoDayOfWeek => out.number(date()?.weekday().number_from_monday().into(), 0),
            DayName => out.name(weekday()?, 9),
            ShortDayName => out.name(&weekday()?[..3], 0),
            JulianDay => out.number(i64::from(date()?.to_epoch_days()) + EPOCH_JULIAN_DAY, 0),
            ZoneName => {
                date()?;
                out.name(&self.zone.map(|(zone, at)| zone.abbreviation(at.0)).unwrap_or_default(), 0);
            }
            OffsetHours | Offset => {
                let minutes = offset_minutes()?;
                let width = if pattern.field == Offset && pattern.is_trimmed { 0 } else { 2 };
                out.text(format_args!("{}{:0width$}", if minutes < 0 { '-' } else { '+' }, minutes.abs() / 60));
                if pattern.field == Offset && minutes % 60 != 0 {
                    out.text(format_args!(":{:02}", minutes.abs() % 60));
                }
            }
            OffsetMinutes => out.text(format_args!("{:02}", offset_minutes()?.abs() % 60)),
            Exact => {}
        }
        Ok(())
    }
}

/// Writes one field as its pattern asks.
struct Writer<'a> {
    pattern: &'a Pattern,
    out: &'a mut String,
}

impl Writer<'_> {
    fn text(&mut self, text: std::fmt::Arguments<'_>) {
        self.out.write_fmt(text).expect("a string grows");
    }

    /// A number that even `FM` does not trim.
    fn padded(&mut self, value: i64, width: u32) {
        self.text(format_args!("{value:0width$}", width = width as usize));
        if let Some(case) = self.pattern.ordinal {
            self.in_case(ordinal_suffix(&value.to_string()), case);
        }
    }

    fn number(&mut self, value: i64, width: u32) {
        self.padded(value, if self.pattern.is_trimmed { 0 } else { width });
    }

    /// A number whose minus sign does not count towards its width.
    fn signed(&mut self, value: i64, digits: u32) {
        self.number(value, digits + u32::from(value < 0));
    }

    fn year(&mut self, year: i64, digits: u32) {
        let shown = if digits == 4 { year } else { year % 10_i64.pow(digits) };
        self.number(shown, digits + u32::from(year < 0 && digits > 1));
    }

    /// Takes a word without its full stops and with them, and writes the one that the template has.
    fn initials(&mut self, [plain, with_stops]: [&str; 2]) {
        self.name(if self.pattern.keyword.contains('.') { with_stops } else { plain }, 0);
    }

    fn name(&mut self, name: &str, width: usize) {
        self.in_case(name, self.pattern.case);
        if !self.pattern.is_trimmed {
            self.out.extend(std::iter::repeat_n(' ', width.saturating_sub(name.len())));
        }
    }

    fn in_case(&mut self, word: &str, case: Case) {
        let start = self.out.len();
        self.out.push_str(word);
        match case {
            Case::Upper => self.out[start..].make_ascii_uppercase(),
            Case::Lower => self.out[start..].make_ascii_lowercase(),
            Case::Capitalised => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::cancel::assert_stops_midway;
    use crate::functions::time::values::FromText;

    #[test]
    fn reading_or_printing_a_long_template_stops_once_it_is_cancelled() {
        let text = "YYYY-".repeat(10_000);
        assert_stops_midway(|| Template::from_text(&text));
        let template = Template::from_text(&text).unwrap();
        assert_stops_midway(|| timestamp(Timestamp(0), &template));
    }
}
