//! `to_date` and `to_timestamp` of a text.
//!
//! The text is matched to the template loosely, as in PostgreSQL: any separator matches any other, spaces around a
//! field are skipped, and either may end before the other. The fields are gathered first, and then put together.

use chrono::{Datelike, NaiveDate, Weekday};
use silt_core::error::SqlState;
use silt_core::{Error, Result};

use super::super::values::{Date, Instant, Timestamp};
use super::{Item, Pattern, ROMAN_MONTHS, Template, TemplateField, is_separator};
use crate::types::TimeZone;
use crate::types::calendar::{
    EPOCH_JULIAN_DAY, MINUTE_MICROS, MONTHS, SECOND_MICROS, WEEKDAYS, astronomical_year, date_of, days_of, overflow,
    round_timestamp, time_of,
};

pub(super) fn date(text: &str, template: &Template) -> Result<Date> {
    Ok(TemplateReader::read(text, template)?.date_and_time(text)?.0)
}

pub(super) fn instant(text: &str, template: &Template, zone: &TimeZone) -> Result<Instant> {
    let fields = TemplateReader::read(text, template)?;
    let (date, time) = fields.date_and_time(text)?;
    let local = Timestamp(date.midnight().0 + time);
    let micros = match fields.offset_sign {
        0 => local.in_zone(zone)?.0,
        _ if !(0..16).contains(&fields.offset_hours) || !(0..60).contains(&fields.offset_minutes) => {
            return Err(Error::invalid(
                SqlState::INVALID_ZONE_OFFSET,
                format!("the offset of \"{text}\" is too large"),
            ));
        }
        sign => local.0 - sign * (fields.offset_hours * 60 + fields.offset_minutes) * MINUTE_MICROS,
    };
    round_timestamp(micros, fields.places.unwrap_or(6)).map(Instant)
}

fn invalid(message: impl std::fmt::Display) -> Error {
    Error::invalid(SqlState::INVALID_DATETIME, message)
}

/// A field that is zero has not been given.
#[derive(Default)]
struct TemplateFields {
    /// Whether the date is by ISO weeks. A template may not mix those with months.
    is_iso: Option<bool>,
    year: i64,
    year_digits: u32,
    century: i64,
    is_before_christ: i64,
    month: i64,
    week_of_year: i64,
    week_of_month: i64,
    day: i64,
    day_of_year: i64,
    /// Sunday is 1.
    day_of_week: i64,
    julian_day: i64,
    has_12_hour_clock: bool,
    is_afternoon: i64,
    hour: i64,
    minute: i64,
    second: i64,
    second_of_day: i64,
    millis: i64,
    micros: i64,
    places: Option<u32>,
    offset_sign: i64,
    offset_hours: i64,
    offset_minutes: i64,
}

struct TemplateReader<'a> {
    text: &'a str,
    rest: &'a str,
    /// How many more characters have been skipped than the template has asked for since its last field.
    surplus: i32,
    fields: TemplateFields,
}

impl<'a> TemplateReader<'a> {
    fn read(text: &'a str, template: &Template) -> Result<TemplateFields> {
        let mut reader = Self { text, rest: text, surplus: 0, fields: TemplateFields::default() };
        let mut is_exact = false;
        for (index, item) in template.0.iter().enumerate() {
            if reader.rest.is_empty() {
                break;
            }
            is_exact |= matches!(item, Item::Field(Pattern { field: TemplateField::Exact, .. }));
            if !is_exact && (index == 0 || matches!(item, Item::Field(_))) {
                reader.skip_spaces();
            }
            match item {
                Item::Field(pattern) => {
                    reader.field(pattern, template.0.get(index + 1))?;
                    if !is_exact {
                        reader.surplus = 0;
                        reader.skip_spaces();
                    }
                }
                _ if is_exact => reader.skip_one(),
                Item::Separator(_) if reader.rest.starts_with(is_separator) => reader.skip_one(),
                Item::Separator(_) => reader.surplus -= 1,
                Item::Literal(_) if reader.surplus > 0 => reader.surplus -= 1,
                Item::Literal(_) => reader.skip_one(),
            }
        }
        Ok(reader.fields)
    }

    fn skip_one(&mut self) {
        self.rest = &self.rest[self.rest.chars().next().map_or(0, char::len_utf8)..];
    }

    fn skip_spaces(&mut self) {
        let rest = self.rest.trim_ascii_start();
        self.surplus += (self.rest.len() - rest.len()) as i32;
        self.rest = rest;
    }

    fn field(&mut self, pattern: &Pattern, next: Option<&Item>) -> Result<()> {
        use TemplateField::*;
        self.note_calendar(pattern.field)?;
        // Only where more digits follow at once does a number have a fixed width.
        let is_packed = !pattern.is_trimmed && pattern.ordinal.is_none() && next.is_some_and(begins_with_digit);
        let number = |reader: &mut Self, width: u32| reader.number(pattern, width as usize, is_packed);
        let has_stops = pattern.keyword.contains('.');
        let value = match pattern.field {
            Exact => return Ok(()),
            ZoneName | Offset => return Err(Error::unsupported(format!("only to_char takes {}", pattern.keyword))),
            Meridiem => self.word(pattern, if has_stops { ["A.M.", "P.M."] } else { ["AM", "PM"] })?,
            Era => self.word(pattern, if has_stops { ["A.D.", "B.C."] } else { ["AD", "BC"] })?,
            MonthName => self.word(pattern, MONTHS)? + 1,
            ShortMonthName => self.word(pattern, MONTHS.map(|name| &name[..3]))? + 1,
            RomanMonth => self.word(pattern, ROMAN_MONTHS)? + 1,
            DayName => self.word(pattern, WEEKDAYS)? + 1,
            ShortDayName => self.word(pattern, WEEKDAYS.map(|name| &name[..3]))? + 1,
            Fraction(digits) | RoundedFraction(digits) => {
                let (value, length) = number(self, digits)?;
                let places = if pattern.field == Fraction(3) { 3_u32 } else { 6 };
                value * 10_i64.pow(places.saturating_sub(length))
            }
            Year(digits) | IsoYear(digits) => match number(self, digits)? {
                (year, ..4) if digits < 4 => nearest_2020(year),
                (year, _) => year,
            },
            YearWithComma => {
                let thousands = self.number(pattern, 0, false)?.0;
                self.rest = self.rest.strip_prefix(',').ok_or_else(|| self.mismatch(pattern))?;
                let width = self.rest.bytes().take(3).take_while(u8::is_ascii_digit).count();
                thousands * 1000 + self.number(pattern, width, true)?.0
            }
            OffsetHours => {
                self.offset_sign();
                number(self, 2)?.0
            }
            IsoDayOfWeek => match number(self, 1)?.0 {
                7.. => 1,
                day => day + 1,
            },
            Hour12 | Hour24 | OffsetMinutes => number(self, 2)?.0,
            IsoDayOfYear => number(self, 3)?.0,
            _ => number(self, pattern.keyword.len() as u32)?.0,
        };
        if pattern.ordinal.is_some() {
            self.skip_one();
            self.skip_one();
        }
        self.fields.set(pattern, value)
    }

    fn note_calendar(&mut self, field: TemplateField) -> Result<()> {
        use TemplateField::*;
        let is_iso = match field {
            IsoYear(_) | IsoWeek | IsoDayOfYear | IsoDayOfWeek => true,
            Year(_) | YearWithComma | Month | MonthName | ShortMonthName | RomanMonth => false,
            WeekOfYear | WeekOfMonth | Day | DayOfYear | DayOfWeek => false,
            _ => return Ok(()),
        };
        if self.fields.is_iso.replace(is_iso) == Some(!is_iso) {
            return Err(invalid("a template cannot mix the fields of Gregorian dates with those of ISO weeks"));
        }
        Ok(())
    }

    fn offset_sign(&mut self) {
        // A minus sign may have been skipped as a separator that the template did not need.
        let was_skipped = self.surplus > 0 && self.text[..self.text.len() - self.rest.len()].ends_with('-');
        let is_negative = match self.rest.strip_prefix(['+', '-', ' ']) {
            Some(rest) => std::mem::replace(&mut self.rest, rest).starts_with('-'),
            None => was_skipped,
        };
        self.fields.offset_sign = if is_negative { -1 } else { 1 };
    }

    /// A number, and how many characters it took.
    fn number(&mut self, pattern: &Pattern, width: usize, is_packed: bool) -> Result<(i64, u32)> {
        let text = self.rest.trim_ascii_start();
        let sign = usize::from(text.starts_with(['+', '-']));
        let available = sign + text.bytes().skip(sign).take_while(u8::is_ascii_digit).count();
        let length = if is_packed { width } else { available };
        if length <= sign || available < length {
            return Err(self.mismatch(pattern));
        }
        let (digits, rest) = text.split_at(length);
        let value: i32 = digits.parse().map_err(|_| overflow(format_args!("{digits}, for {},", pattern.keyword)))?;
        let taken = self.rest.len() - rest.len();
        self.rest = rest;
        Ok((value.into(), taken as u32))
    }

    /// The index of the longest word that the text begins with.
    fn word<const COUNT: usize>(&mut self, pattern: &Pattern, words: [&str; COUNT]) -> Result<i64> {
        let is_next = |word: &str| self.rest.get(..word.len()).is_some_and(|start| start.eq_ignore_ascii_case(word));
        let found = words.into_iter().enumerate().filter(|(_, word)| is_next(word)).max_by_key(|(_, word)| word.len());
        let (index, word) = found.ok_or_else(|| self.mismatch(pattern))?;
        self.rest = &self.rest[word.len()..];
        Ok(index as i64)
    }

    fn mismatch(&self, pattern: &Pattern) -> Error {
        invalid(format_args!("\"{}\" does not begin with a value for {}", self.rest, pattern.keyword))
    }
}

fn begins_with_digit(item: &Item) -> bool {
    use TemplateField::*;
    match item {
        Item::Separator(letter) | Item::Literal(letter) => letter.is_ascii_digit(),
        Item::Field(Pattern { field, .. }) => {
            let is_word = matches!(field, Meridiem | Era | MonthName | ShortMonthName | RomanMonth);
            !is_word
                && !matches!(
                    field,
                    DayName | ShortDayName | ZoneName | OffsetHours | Offset | Exact | RoundedFraction(_)
                )
        }
    }
}

/// The year that a number of fewer than four digits stands for.
fn nearest_2020(year: i64) -> i64 {
    match year {
        ..70 | 100..520 => year + 2000,
        70..100 => year + 1900,
        520..1000 => year + 1000,
        _ => year,
    }
}

impl TemplateFields {
    fn set(&mut self, pattern: &Pattern, value: i64) -> Result<()> {
        use TemplateField::*;
        match pattern.field {
            Hour12 | Meridiem => self.has_12_hour_clock = true,
            RoundedFraction(places) => self.places = Some(places),
            Year(digits) | IsoYear(digits) => self.year_digits = digits,
            YearWithComma => self.year_digits = 4,
            OffsetMinutes if self.offset_sign == 0 => self.offset_sign = 1,
            _ => {}
        }
        let field = match pattern.field {
            Hour12 | Hour24 => &mut self.hour,
            Minute => &mut self.minute,
            Second => &mut self.second,
            Fraction(3) => &mut self.millis,
            Fraction(_) | RoundedFraction(_) => &mut self.micros,
            SecondOfDay => &mut self.second_of_day,
            Meridiem => &mut self.is_afternoon,
            Year(_) | IsoYear(_) | YearWithComma => &mut self.year,
            Era => &mut self.is_before_christ,
            Century => &mut self.century,
            Month | MonthName | ShortMonthName | RomanMonth => &mut self.month,
            WeekOfYear | IsoWeek => &mut self.week_of_year,
            WeekOfMonth => &mut self.week_of_month,
            Day => &mut self.day,
            DayOfYear | IsoDayOfYear => &mut self.day_of_year,
            DayOfWeek | IsoDayOfWeek | DayName | ShortDayName => &mut self.day_of_week,
            JulianDay => &mut self.julian_day,
            OffsetHours => &mut self.offset_hours,
            OffsetMinutes => &mut self.offset_minutes,
            Quarter | ZoneName | Offset | Exact => return Ok(()),
        };
        if *field != 0 && *field != value {
            return Err(invalid(format_args!("the value for {} contradicts an earlier one", pattern.keyword)));
        }
        *field = value;
        Ok(())
    }

    fn date_and_time(&self, text: &str) -> Result<(Date, i64)> {
        if self.has_12_hour_clock && !(1..=12).contains(&self.clock().0) {
            return Err(invalid(format_args!("the hour of \"{text}\" is not on a 12-hour clock")));
        }
        if self.day_of_year != 0 && self.astronomical_year().is_none() {
            return Err(invalid("a day of the year needs a year"));
        }
        let (days, time) = self.days().zip(self.time()).ok_or_else(|| overflow(format_args!("\"{text}\"")))?;
        Ok((Date::new(days)?, time))
    }

    fn clock(&self) -> (i64, i64, i64) {
        let seconds = self.second_of_day;
        (given(self.hour, seconds / 3600), given(self.minute, seconds / 60 % 60), given(self.second, seconds % 60))
    }

    fn time(&self) -> Option<i64> {
        let (hour, minute, second) = self.clock();
        let hour = if self.has_12_hour_clock { hour % 12 + 12 * self.is_afternoon } else { hour };
        let fraction = self.millis * 1000 + self.micros;
        let is_valid = hour < 24 && (0..60).contains(&second) && (0..SECOND_MICROS).contains(&fraction);
        time_of(hour, minute, second * SECOND_MICROS + fraction).filter(|_| is_valid)
    }

    fn astronomical_year(&self) -> Option<i64> {
        let sign = 1 - 2 * self.is_before_christ;
        let century = sign * self.century;
        Some(match (self.year, century) {
            (0, 0) => return None,
            // A century alone stands for its earliest year.
            (0, 1..) => (century - 1) * 100 + 1,
            (0, _) => century * 100 + 1,
            (year, _) if century == 0 || self.year_digits > 2 => astronomical_year(sign * year),
            (year, _) => {
                let within = given(year % 100, 100);
                astronomical_year(century.signum() * ((century.abs() - 1) * 100 + within))
            }
        })
    }

    fn days(&self) -> Option<i64> {
        // With no year at all, it is 1 BC.
        let year = self.astronomical_year().unwrap_or(0);
        let is_iso = self.is_iso == Some(true);
        let before_iso_year = || {
            let monday = NaiveDate::from_isoywd_opt(year.try_into().ok()?, 1, Weekday::Mon)?;
            Some(i64::from(monday.to_epoch_days()) - 1)
        };
        let day_of_year = match self.week_of_year {
            0 => self.day_of_year,
            week if is_iso && self.day_of_week != 0 => (week - 1) * 7 + (self.day_of_week + 5) % 7 + 1,
            week => (week - 1) * 7 + 1,
        };
        // The fields that count days give a date, whose month and day the other fields can then replace.
        let counted = match (day_of_year, self.julian_day) {
            (0, 0) => None,
            (0, julian_day) => Some(julian_day - EPOCH_JULIAN_DAY),
            (day, _) if is_iso => Some(before_iso_year()? + day),
            (day, _) => Some(days_of(year, 1, 1)? + day - 1),
        };
        let (counted_year, month, day) = match counted.map(date_of).transpose().ok()? {
            Some(date) => (date.year().into(), date.month().into(), date.day().into()),
            None => (year, 1, 1),
        };
        if day_of_year != 0 && !is_iso && counted_year != year {
            return None;
        }
        let day = if self.week_of_month != 0 { (self.week_of_month - 1) * 7 + 1 } else { given(self.day, day) };
        days_of(counted_year, given(self.month, month), day)
    }
}

fn given(field: i64, otherwise: i64) -> i64 {
    if field == 0 { otherwise } else { field }
}
