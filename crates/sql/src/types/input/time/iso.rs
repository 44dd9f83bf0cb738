//! The fast way to read `2024-03-10`, `2024-03-10 01:30:00.25` and `2024-03-10T01:30:00+05:30`.
//!
//! It reports no errors. A text that it does not take goes to the general reader, which must agree with it on all
//! that it does take.

use super::{Moment, Zone, fraction_micros};
use crate::types::calendar::{SECOND_MICROS, days_of, time_of};

#[inline]
pub(super) fn moment(input: &[u8]) -> Option<Moment> {
    let mut text = Unparsed(input);
    let year = text.digits::<4>().filter(|&year| year > 0)?;
    let days = days_of(year, text.pair_after(b'-')?, text.pair_after(b'-')?)?;
    if text.0.is_empty() {
        return Some(Moment { days, ..Moment::default() });
    }
    let hour = text.pair_after(b' ').or_else(|| text.pair_after(b'T'))?;
    let minute = text.pair_after(b':')?;
    let micros = match text.pair_after(b':') {
        Some(second @ ..60) => second * SECOND_MICROS + text.fraction_micros()?,
        Some(_) => return None,
        None => 0,
    };
    Some(Moment { days, micros: time_of(hour, minute, micros)?, zone: text.zone()?, is_leap_second: false })
}

/// The text that is left. A method that finds nothing leaves it as it was.
struct Unparsed<'a>(&'a [u8]);

impl Unparsed<'_> {
    #[inline]
    fn digits<const COUNT: usize>(&mut self) -> Option<i64> {
        let (digits, rest) = self.0.split_first_chunk::<COUNT>()?;
        let value = number(digits)?;
        self.0 = rest;
        Some(value)
    }

    /// Two digits after a separator.
    #[inline]
    fn pair_after(&mut self, separator: u8) -> Option<i64> {
        let mut rest = Unparsed(self.0.strip_prefix(&[separator])?);
        let value = rest.digits::<2>()?;
        self.0 = rest.0;
        Some(value)
    }

    #[inline]
    fn fraction_micros(&mut self) -> Option<i64> {
        let Some(rest) = self.0.strip_prefix(b".") else { return Some(0) };
        let count = rest.iter().take_while(|byte| byte.is_ascii_digit()).count();
        let (digits, rest) = rest.split_at(count);
        self.0 = rest;
        match count as u32 {
            count @ 1..=6 => Some(number(digits)? * 10_i64.pow(6 - count)),
            count @ 7..=9 => Some(fraction_micros(number(digits)? as f64 / f64::from(10_u32.pow(count)))),
            _ => None,
        }
    }

    /// Takes all that is left.
    #[inline]
    fn zone(mut self) -> Option<Zone> {
        let sign = match self.0 {
            [] => return Some(Zone::Session),
            b"Z" => return Some(Zone::East { seconds: 0 }),
            [sign @ (b'+' | b'-'), ..] => *sign,
            _ => return None,
        };
        let hours = self.pair_after(sign)?;
        let minutes = self.pair_after(b':').or_else(|| self.digits::<2>()).unwrap_or(0);
        let seconds = (hours * 60 + minutes) * if sign == b'+' { 60 } else { -60 };
        (self.0.is_empty() && hours < 16 && minutes < 60).then_some(Zone::East { seconds })
    }
}

#[inline]
fn number(digits: &[u8]) -> Option<i64> {
    digits.iter().try_fold(0, |value, digit| digit.is_ascii_digit().then(|| value * 10 + i64::from(digit - b'0')))
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::super::spelled;
    use super::*;
    use crate::types::DateOrder;

    fn parts(moment: Moment) -> (i64, i64, Option<i64>) {
        let offset = match moment.zone {
            Zone::Session => None,
            Zone::East { seconds } => Some(seconds),
            Zone::Named(zone) => Some(zone.offset_seconds(0).into()),
        };
        (moment.days, moment.micros, offset)
    }

    proptest! {
        #[test]
        fn the_general_reader_agrees(
            text in "[0-9]{4}-[01][0-9]-[0-3][0-9]([ T][0-2][0-9]:[0-6][0-9](:[0-6][0-9])?(\\.[0-9]{0,10})?(Z|[-+][01][0-9](:?[0-6]0)?)?)?"
        ) {
            if let Some(fast) = moment(text.as_bytes()) {
                let fast = parts(fast);
                for order in [DateOrder::MonthFirst, DateOrder::DayFirst, DateOrder::YearFirst] {
                    prop_assert_eq!(&spelled::moment(text.as_bytes(), order).map(parts).unwrap(), &fast);
                }
            }
        }
    }
}
