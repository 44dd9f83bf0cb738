//! Intervals, in PostgreSQL's words (`1.5 weeks ago`), the SQL standard's form (`1-2 3 04:05`) or ISO 8601's (`P1Y2M`).
//!
//! A fraction spills into the smaller parts: that of a year into whole months, that of a month or a week into days,
//! and that of a day into time.

use silt_core::Result;

use super::Fault;
use super::tokens::{ClockReading, Token, lower_case, split, split_fraction, whole};
use crate::types::calendar::DAY_MICROS;
use crate::types::interval::{Interval, MONTH_DAYS};
use crate::types::unit::{Length, Unit};

/// The fields after an interval's text or type, as in `INTERVAL '1 2:03' DAY TO MINUTE`.
#[derive(Clone, Copy, PartialEq)]
pub struct Qualifier {
    pub first: Unit,
    /// The unit of a last number that names none. Anything smaller is dropped, except for fractions of a second.
    pub last: Unit,
}

impl Default for Qualifier {
    fn default() -> Self {
        Self { first: Unit::Year, last: Unit::Second }
    }
}

pub fn interval(text: &str, qualifier: Qualifier) -> Result<Interval> {
    let sum = match text.strip_prefix('P') {
        Some(text) => iso_8601(text),
        None => in_words(text, qualifier),
    };
    let sum = sum.map_err(|fault| if fault == Fault::FieldOutOfRange { Fault::IntervalOutOfRange } else { fault });
    let Sum { months, days, micros } = sum.map_err(|fault| fault.of(text.as_bytes(), "an INTERVAL"))?;
    let interval = Interval::new(months, days.into(), micros)?;
    Ok(if qualifier.last > Unit::Second { interval.truncated(qualifier.last) } else { interval })
}

#[derive(Default)]
struct Sum {
    months: i64,
    days: i32,
    micros: i64,
}

impl Sum {
    fn add(&mut self, count: i64, fraction: f64, unit: Unit) -> Result<(), Fault> {
        let too_large = Fault::FieldOutOfRange;
        match unit.length() {
            Length::Micros(length) => {
                let spill = fraction * length as f64;
                // An exact half is dropped.
                let spill = if spill.fract().abs() > 0.5 { spill.round() } else { spill };
                let micros = count.checked_mul(length).and_then(|micros| micros.checked_add(spill as i64));
                self.micros = micros.and_then(|micros| micros.checked_add(self.micros)).ok_or(too_large)?;
            }
            // The fraction of a day stays a time, even if it rounds up to 24 hours.
            Length::Days(1) => {
                self.add_days(count, 0.0)?;
                self.add_part_of_day(fraction)?;
            }
            Length::Days(length) => self.add_days(count.saturating_mul(length), fraction * length as f64)?,
            Length::Months(length) => {
                self.months += i64::from(i32::try_from(count).map_err(|_| too_large)?) * length;
                if unit == Unit::Month {
                    self.add_days(0, fraction * MONTH_DAYS as f64)?;
                } else {
                    self.months += (fraction * length as f64).round_ties_even() as i64;
                }
            }
        }
        Ok(())
    }

    fn add_days(&mut self, count: i64, spill: f64) -> Result<(), Fault> {
        let days = i32::try_from(count.saturating_add(spill as i64)).ok();
        self.days = days.and_then(|days| days.checked_add(self.days)).ok_or(Fault::FieldOutOfRange)?;
        self.add_part_of_day(spill.fract())
    }

    fn add_part_of_day(&mut self, fraction: f64) -> Result<(), Fault> {
        let micros = fraction * DAY_MICROS as f64;
        self.add(micros as i64, micros.fract(), Unit::Microsecond)
    }
}

/// The units that a text has given. It may give each only once.
#[derive(Default)]
struct Given(Vec<Unit>);

impl Given {
    fn note(&mut self, units: &[Unit]) -> Result<(), Fault> {
        if units.iter().any(|unit| self.0.contains(unit)) {
            return Err(Fault::Syntax);
        }
        self.0.extend(units);
        Ok(())
    }
}

/// Reads from right to left, so that a unit is known before its number.
fn in_words(text: &str, qualifier: Qualifier) -> Result<Sum, Fault> {
    use Unit::*;
    let text = lower_case(text.as_bytes())?;
    let (mut sum, mut given) = (Sum::default(), Given::default());
    let mut unit = qualifier.last;
    let mut is_past = false;
    for token in split(&text)?.into_iter().rev() {
        let (sign, digits) = match token {
            Token::Word("ago") => {
                is_past = true;
                continue;
            }
            Token::Word(word) => {
                unit = Unit::named(word).filter(|&unit| unit != Quarter).ok_or(Fault::Syntax)?;
                continue;
            }
            Token::Signed { is_negative, digits } => (if is_negative { -1 } else { 1 }, digits),
            Token::Number(digits) | Token::Clock(digits) | Token::Compound(digits) => (1, digits),
        };
        if digits.contains(':') {
            let clock = ClockReading::read(digits, qualifier == Qualifier { first: Minute, last: Second })?;
            given.note(&[Hour, Minute, Second, Millisecond, Microsecond])?;
            // As in PostgreSQL, a clock replaces what has spilled from the fractions to its right.
            sum.micros = 0;
            for (count, unit) in [(clock.hours, Hour), (clock.minutes, Minute), (clock.micros, Microsecond)] {
                sum.add(sign * count, 0.0, unit)?;
            }
            unit = Day;
        } else if let Some((years, months)) = digits.split_once('-') {
            let (years, months) = (whole(years)?, whole(months)?);
            if months >= 12 {
                return Err(Fault::FieldOutOfRange);
            }
            unit = Month;
            given.note(&[Month])?;
            sum.add(sign * years.saturating_mul(12).saturating_add(months), 0.0, Month)?;
        } else {
            let (digits, fraction) = split_fraction(digits)?;
            let count = if digits.is_empty() { 0 } else { whole(digits)? };
            let fraction = fraction.unwrap_or(0.0);
            given.note(&[unit])?;
            if unit == Second && fraction != 0.0 {
                given.note(&[Millisecond, Microsecond])?;
            }
            sum.add(sign * count, sign as f64 * fraction, unit)?;
            if unit == Hour {
                unit = Day;
            }
        }
    }
    if given.0.is_empty() {
        return Err(Fault::Syntax);
    }
    if !is_past {
        return Ok(sum);
    }
    let (days, micros) = sum.days.checked_neg().zip(sum.micros.checked_neg()).ok_or(Fault::FieldOutOfRange)?;
    Ok(Sum { months: -sum.months, days, micros })
}

/// Reads what follows the `P`.
fn iso_8601(text: &str) -> Result<Sum, Fault> {
    use Unit::*;
    if text.is_empty() {
        return Err(Fault::Syntax);
    }
    let (date, time) = text.split_once('T').unwrap_or((text, ""));
    let mut sum = Sum::default();
    iso_half(date, &[('Y', Year), ('M', Month), ('D', Day), ('W', Week)], '-', 8, &mut sum)?;
    iso_half(time, &[('H', Hour), ('M', Minute), ('S', Second)], ':', 6, &mut sum)?;
    Ok(sum)
}

/// The date or the time: `1Y2M3D`, or else the first three units in order, as `0001-02-03` or packed as `00010203`.
fn iso_half(
    text: &str,
    units: &[(char, Unit)],
    separator: char,
    packed_len: usize,
    sum: &mut Sum,
) -> Result<(), Fault> {
    let mut add = |number: &str, unit| {
        let is_number = number.starts_with(|first: char| first.is_ascii_digit() || first == '-' || first == '.');
        match number.parse::<f64>() {
            Ok(number) if is_number && number.abs() <= 1e15 => sum.add(number as i64, number.fract(), unit),
            Ok(_) if is_number => Err(Fault::FieldOutOfRange),
            _ => Err(Fault::Syntax),
        }
    };
    let unit_of = |letter: char| units.iter().find(|(designator, _)| *designator == letter).map(|&(_, unit)| unit);
    if text.is_empty() || text.ends_with(|last| unit_of(last).is_some()) {
        let mut rest = text;
        while let Some((at, unit)) = rest.char_indices().find_map(|(at, letter)| Some((at, unit_of(letter)?))) {
            add(&rest[..at], unit)?;
            rest = &rest[at + 1..];
        }
        return Ok(());
    }
    let numbers = match text.bytes().take_while(u8::is_ascii_digit).count() {
        digits if digits != packed_len => text.split(separator).collect(),
        digits if digits == text.len() => vec![&text[..digits - 4], &text[digits - 4..digits - 2], &text[digits - 2..]],
        _ => return Err(Fault::Syntax),
    };
    if numbers.len() > 3 {
        return Err(Fault::Syntax);
    }
    numbers.into_iter().zip(units).try_for_each(|(number, &(_, unit))| add(number, unit))
}
