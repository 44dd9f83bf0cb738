//! Dates and times as people spell them: `Jan 8, 1999 4:05 PM PST`, `1/8/99`, `19990108T040506` or `J2451187`.
//!
//! The tokens are read from left to right, and each fills fields that are still empty. What a bare number means
//! depends on its length and on which fields are known by then. To fill a field twice is an error.

use super::tokens::{
    ClockReading, Token, is_weekday, lower_case, month_named, offset_seconds, split, split_fraction, whole,
};
use super::{Fault, Moment, Zone, fraction_micros};
use crate::types::calendar::{DAY_MICROS, EPOCH_JULIAN_DAY, SECOND_MICROS, check_date, days_of, time_of};
use crate::types::{DateOrder, TimeZone};

#[cold]
pub(super) fn moment(input: &[u8], order: DateOrder) -> Result<Moment, Fault> {
    let text = lower_case(input)?;
    if text == "epoch" {
        return Ok(Moment { zone: Zone::East { seconds: 0 }, ..Moment::default() });
    }
    let mut fields = Fields { order, ..Fields::default() };
    fields.read(&split(&text)?)?;
    Ok(Moment {
        micros: fields.micros()?,
        days: fields.days()?,
        is_leap_second: fields.is_leap_second(),
        zone: fields.zone.unwrap_or_default(),
    })
}

/// A date may come before the time, and a zone after it.
pub(super) fn time_of_day(input: &[u8]) -> Result<Moment, Fault> {
    let text = lower_case(input)?;
    if text == "allballs" {
        return Ok(Moment::default());
    }
    let tokens = split(&text)?;
    let has_date = matches!(tokens[..], [Token::Compound(_), Token::Clock(_), ..]);
    let mut fields = Fields { whole_date: (!has_date).then_some(0), ..Fields::default() };
    fields.read(&tokens)?;
    let days = fields.days()?;
    let needs_date = matches!(&fields.zone, Some(Zone::Named(zone)) if !zone.is_fixed());
    if fields.clock.is_none() || fields.weekday.is_some() || (needs_date && !has_date) {
        return Err(Fault::Syntax);
    }
    Ok(Moment {
        days,
        micros: fields.micros()?,
        is_leap_second: fields.is_leap_second(),
        zone: fields.zone.unwrap_or_default(),
    })
}

#[derive(Default)]
struct Fields {
    order: DateOrder,
    year: Option<Year>,
    month: Option<i64>,
    month_is_named: bool,
    day: Option<i64>,
    day_of_year: Option<i64>,
    /// A date that was given as one count of days.
    whole_date: Option<i64>,
    /// It is not checked against the date.
    weekday: Option<()>,
    is_before_christ: Option<bool>,
    clock: Option<ClockReading>,
    is_afternoon: Option<bool>,
    zone: Option<Zone>,
}

#[derive(Clone, Copy)]
struct Year {
    number: i64,
    /// It has one or two digits, and so lies between 1970 and 2069.
    is_short: bool,
}

fn fill<T>(field: &mut Option<T>, value: T) -> Result<(), Fault> {
    if field.replace(value).is_some() { Err(Fault::Syntax) } else { Ok(()) }
}

impl Fields {
    fn read(&mut self, tokens: &[Token<'_>]) -> Result<(), Fault> {
        let mut tokens = tokens.iter().copied();
        while let Some(token) = tokens.next() {
            match token {
                Token::Word("t") => match tokens.next() {
                    Some(time @ (Token::Number(_) | Token::Clock(_) | Token::Compound(_))) if self.has_date() => {
                        self.time(time)?;
                    }
                    _ => return Err(Fault::Syntax),
                },
                Token::Word("j" | "jd" | "julian") => match tokens.next() {
                    Some(Token::Number(text) | Token::Compound(text)) if self.has_no_date() => self.julian_day(text)?,
                    _ => return Err(Fault::Syntax),
                },
                Token::Word(word) => self.word(word)?,
                Token::Clock(_) => self.time(token)?,
                Token::Signed { is_negative, digits } => self.offset(is_negative, digits)?,
                Token::Number(text) => self.number(text)?,
                Token::Compound(text) if !self.has_day_and_month() => self.compound_date(text)?,
                Token::Compound(text) if text.as_bytes()[0].is_ascii_digit() => self.time(token)?,
                Token::Compound(name) => self.named_zone(name, Fault::UnknownZone)?,
            }
        }
        Ok(())
    }

    fn is_leap_second(&self) -> bool {
        self.clock.is_some_and(|clock| clock.micros >= 60 * SECOND_MICROS)
    }

    fn has_no_date(&self) -> bool {
        self.year.is_none() && self.month.is_none() && self.day.is_none() && self.whole_date.is_none()
    }

    fn has_day_and_month(&self) -> bool {
        (self.month.is_some() && self.day.is_some()) || self.day_of_year.is_some() || self.whole_date.is_some()
    }

    fn has_date(&self) -> bool {
        self.whole_date.is_some() || (self.year.is_some() && self.has_day_and_month())
    }

    fn word(&mut self, word: &str) -> Result<(), Fault> {
        match word {
            "at" | "on" => Ok(()),
            "am" | "pm" => fill(&mut self.is_afternoon, word == "pm"),
            "ad" | "bc" => fill(&mut self.is_before_christ, word == "bc"),
            _ if is_weekday(word) => fill(&mut self.weekday, ()),
            _ if let Some(month) = month_named(word) => {
                // In `8 Jan 1999`, the 8 was taken for the month.
                if !self.month_is_named && self.day.is_none() {
                    self.day = self.month.take_if(|number| (1..=31).contains(number));
                }
                self.named_month(month)
            }
            _ => self.named_zone(word, Fault::Syntax),
        }
    }

    fn named_month(&mut self, month: i64) -> Result<(), Fault> {
        if self.has_day_and_month() {
            return Err(Fault::Syntax);
        }
        self.month_is_named = true;
        fill(&mut self.month, month)
    }

    fn named_zone(&mut self, name: &str, otherwise: Fault) -> Result<(), Fault> {
        fill(&mut self.zone, Zone::Named(TimeZone::in_query(name).map_err(|_| otherwise)?))
    }

    fn offset(&mut self, is_negative: bool, digits: &str) -> Result<(), Fault> {
        fill(&mut self.zone, Zone::East { seconds: offset_seconds(is_negative, digits)? })
    }

    /// In `040506-08`, what looks like the rest of a date is an offset. Returns what comes before it.
    fn without_offset<'a>(&mut self, text: &'a str) -> Result<&'a str, Fault> {
        let Some((before, offset)) = text.split_once('-') else { return Ok(text) };
        self.offset(true, offset)?;
        Ok(before)
    }

    fn julian_day(&mut self, text: &str) -> Result<(), Fault> {
        let (digits, fraction) = split_fraction(self.without_offset(text)?)?;
        if let Some(fraction) = fraction {
            let micros = (fraction * DAY_MICROS as f64) as i64;
            let (minutes, micros) = (micros / (60 * SECOND_MICROS), micros % (60 * SECOND_MICROS));
            fill(&mut self.clock, ClockReading { hours: minutes / 60, minutes: minutes % 60, micros })?;
        }
        fill(&mut self.whole_date, whole(digits)? - EPOCH_JULIAN_DAY)
    }

    fn time(&mut self, token: Token<'_>) -> Result<(), Fault> {
        match token {
            Token::Clock(text) => fill(&mut self.clock, ClockReading::read(text, false)?),
            Token::Number(text) => self.packed_time(text),
            Token::Compound(text) if text.contains('-') => {
                let time = self.without_offset(text)?;
                self.packed_time(time)
            }
            _ => Err(Fault::Syntax),
        }
    }

    /// `0405`, `040506` or `040506.789`.
    fn packed_time(&mut self, text: &str) -> Result<(), Fault> {
        let (digits, fraction) = split_fraction(text)?;
        let packed = match digits.len() {
            4 => whole(digits)? * 100,
            6 => whole(digits)?,
            _ => return Err(Fault::Syntax),
        };
        if packed % 100 > 60 {
            return Err(Fault::FieldOutOfRange);
        }
        let micros = packed % 100 * SECOND_MICROS + fraction.map_or(0, fraction_micros);
        fill(&mut self.clock, ClockReading { hours: packed / 10_000, minutes: packed / 100 % 100, micros })
    }

    fn number(&mut self, text: &str) -> Result<(), Fault> {
        if text.contains('.') {
            if self.has_no_date() { self.compound_date(text) } else { self.packed_time(text) }
        } else if self.has_date() {
            self.packed_time(text)
        } else if text.len() >= 6 && (self.has_no_date() || self.clock.is_none()) {
            // `19990108` or `990108`.
            let packed = whole(text)?;
            fill(&mut self.year, Year { number: packed / 10_000, is_short: text.len() == 6 })?;
            fill(&mut self.month, packed / 100 % 100)?;
            fill(&mut self.day, packed % 100)
        } else {
            self.date_number(text)
        }
    }

    /// `1999-01-08`, `1/8/99`, `08-jan-1999` or `1999.008`. It must complete the date.
    fn compound_date(&mut self, text: &str) -> Result<(), Fault> {
        let parts = || text.split(|letter: char| !letter.is_ascii_alphanumeric()).filter(|part| !part.is_empty());
        let is_word = |part: &&str| part.as_bytes()[0].is_ascii_alphabetic();
        let only_zone_is_known = self.clock.is_none() && self.weekday.is_none() && self.is_before_christ.is_none();
        for word in parts().filter(is_word) {
            self.named_month(month_named(word).ok_or(Fault::Syntax)?)?;
        }
        for digits in parts().filter(|part| !is_word(part)) {
            self.date_number(digits)?;
        }
        if self.has_date() && only_zone_is_known { Ok(()) } else { Err(Fault::Syntax) }
    }

    /// A year, a month, a day of the month or a day of the year.
    fn date_number(&mut self, digits: &str) -> Result<(), Fault> {
        let number = whole(digits)?;
        let year = Year { number, is_short: digits.len() <= 2 };
        let is_year = !year.is_short || self.order == DateOrder::YearFirst;
        match (self.year, self.month, self.day) {
            _ if self.has_date() => return Err(Fault::Syntax),
            (None, None, None) if is_year => self.year = Some(year),
            (None, None, None) if self.order == DateOrder::DayFirst => self.day = Some(number),
            (Some(_), None, None) if digits.len() == 3 && (1..=366).contains(&number) => {
                self.day_of_year = Some(number)
            }
            (_, None, _) => self.month = Some(number),
            (None, Some(_), None) if self.month_is_named && is_year => self.year = Some(year),
            // In `8 Jan 1999`, the 8 was taken for the year.
            (Some(first), Some(_), None) if self.month_is_named && first.is_short && !year.is_short => {
                self.day = Some(first.number);
                self.year = Some(year);
            }
            (_, Some(_), None) => self.day = Some(number),
            (_, Some(_), Some(_)) => self.year = Some(year),
        }
        Ok(())
    }

    fn days(&self) -> Result<i64, Fault> {
        let days = match (self.whole_date, self.year, self.month, self.day, self.day_of_year) {
            (Some(days), ..) => Some(days),
            (_, Some(year), Some(month), Some(day), _) => days_of(self.astronomical(year)?, month, day),
            (_, Some(year), _, _, Some(day)) => days_of(self.astronomical(year)?, 1, 1).map(|first| first + day - 1),
            _ => return Err(Fault::Syntax),
        };
        days.and_then(|days| check_date(days).ok()).ok_or(Fault::FieldOutOfRange)
    }

    fn astronomical(&self, year: Year) -> Result<i64, Fault> {
        match (year.number, self.is_before_christ == Some(true)) {
            (number @ 1.., true) => Ok(1 - number),
            (number, false) if year.is_short => Ok(number + if number < 70 { 2000 } else { 1900 }),
            (number @ 1.., false) => Ok(number),
            _ => Err(Fault::FieldOutOfRange),
        }
    }

    fn micros(&self) -> Result<i64, Fault> {
        let ClockReading { hours, minutes, micros } = self.clock.unwrap_or_default();
        let hours = match self.is_afternoon {
            Some(_) if hours > 12 => return Err(Fault::FieldOutOfRange),
            Some(is_afternoon) => hours % 12 + if is_afternoon { 12 } else { 0 },
            None => hours,
        };
        time_of(hours, minutes, micros).ok_or(Fault::FieldOutOfRange)
    }
}
