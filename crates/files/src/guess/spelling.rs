//! What type one text has by its looks, and whether two texts of a column could be spellings of one value.

use std::collections::BTreeMap;

use silt_core::ColumnType;
use silt_sql::types::{TimeZone, input};

/// The type of a text that is not in JSON's quotes. `007` is text, and so is an integer too long for `BIGINT`.
pub(super) fn type_of_text(text: &str, dates: &DateReading) -> ColumnType {
    let digits = text.strip_prefix('-').unwrap_or(text);
    let has_leading_zero = matches!(digits.as_bytes(), [b'0', b'0'..=b'9', ..]);
    let is_number = digits.starts_with(|first: char| first.is_ascii_digit()) && !has_leading_zero;
    match text {
        _ if is_number && text.parse::<i64>().is_ok() => ColumnType::BigInt,
        _ if is_number && text.contains(['.', 'e', 'E']) && text.parse().is_ok_and(f64::is_finite) => {
            ColumnType::Double
        }
        _ if text.eq_ignore_ascii_case("true") || text.eq_ignore_ascii_case("false") => ColumnType::Boolean,
        _ => type_of_string(text, dates),
    }
}

/// How dates are to be read.
pub(super) struct DateReading {
    pub zone: TimeZone,
    /// Otherwise only ISO 8601 counts as a date.
    pub has_order: bool,
}

/// The type of something that is known not to be a number or a truth value. The load's own parser has the last word.
pub(super) fn type_of_string(text: &str, dates: &DateReading) -> ColumnType {
    let is_uuid = text.len() == 36 && text.split('-').map(str::len).eq([8, 4, 4, 4, 12]);
    let ty = if is_uuid { Some(ColumnType::Uuid) } else { type_of_moment(text, dates.has_order) };
    ty.filter(|&ty| input::text(ty, text.as_bytes(), &dates.zone, &mut Vec::new()).is_ok()).unwrap_or(ColumnType::Text)
}

/// The type of a date or a timestamp, by its shape alone.
pub(super) fn type_of_moment(text: &str, has_order: bool) -> Option<ColumnType> {
    let rest = &mut text.as_bytes();
    let first = digits(rest).len();
    let separator = *rest.split_off_first().filter(|&byte| first > 0 && b"-./".contains(byte))?;
    let second = digits(rest).len();
    rest.split_off_first().filter(|&&byte| byte == separator)?;
    match (first, second, digits(rest).len()) {
        (4, 1..=2, 1..=2) if separator == b'-' || has_order => {}
        (1..=2, 1..=2, 4) if has_order => {}
        _ => return None,
    }
    let Some(separator) = rest.split_off_first() else { return Some(ColumnType::Date) };
    let (hour, mut clock) = (digits(rest), Vec::new());
    while rest.starts_with(b":") {
        *rest = &rest[1..];
        clock.push(digits(rest));
    }
    // The parser would move `24:00` and a leap second to the next day or minute.
    let is_clock = hour != b"24" && !clock.contains(&&b"60"[..]) && (clock.len() == 2 || clock.len() == 1 && has_order);
    if !b" T".contains(separator) || !is_clock {
        return None;
    } else if rest.starts_with(b".") && clock.len() == 2 {
        *rest = &rest[1..];
        digits(rest);
    }
    match rest.trim_ascii_start() {
        _ if rest.is_empty() => Some(ColumnType::Timestamp),
        b"Z" | b"z" | [b'+' | b'-', b'0'..=b'9', ..] => Some(ColumnType::TimestampTz),
        _ => None,
    }
}

fn digits<'a>(text: &mut &'a [u8]) -> &'a [u8] {
    let count = text.iter().take_while(|byte| byte.is_ascii_digit()).count();
    text.split_off(..count).expect("they are there")
}

/// The manners in which the values of a key have been spelled, such as `1.5` and `1.50`. So long as values with equally many
/// significant places are spelled in one manner, different texts are different values. That takes no memory for each row.
#[derive(Default)]
pub(super) struct Manners {
    by_places: BTreeMap<usize, String>,
    pub are_mixed: bool,
}

impl Manners {
    /// `own` is the type that the text has by itself.
    pub fn add(&mut self, own: ColumnType, text: &str) {
        use ColumnType::*;
        let significant = |fraction: &str| fraction.trim_end_matches('0').len();
        let masked = |text: &str| text.replace(|letter: char| letter.is_ascii_digit(), "0");
        let (places, manner) = match own {
            BigInt | Double => {
                let is_zero = || text.bytes().all(|byte| b"-0.".contains(&byte));
                self.are_mixed |= text.contains(['e', 'E']) || text.starts_with('-') && is_zero();
                let fraction = text.find('.').map_or("", |point| &text[point..]);
                (significant(fraction.trim_start_matches('.')), masked(fraction))
            }
            Boolean => (text.len(), text.to_owned()),
            Uuid => match [u8::is_ascii_lowercase, u8::is_ascii_uppercase].map(|case| text.as_bytes().iter().any(case))
            {
                [false, false] => return,
                [lower, upper] => {
                    self.are_mixed |= lower && upper;
                    (0, lower.to_string())
                }
            },
            Date | Timestamp | TimestampTz => {
                let clock = text.find(':').unwrap_or(text.len());
                let offset = text[clock..].find(['+', '-', 'Z', 'z']).map_or(text.len(), |at| clock + at);
                let fraction = text[clock..offset].trim_end().split_once('.').map_or("", |(_, fraction)| fraction);
                (significant(fraction), masked(&text[..offset]) + &text[offset..])
            }
            _ => return,
        };
        self.are_mixed |= *self.by_places.entry(places).or_insert_with(|| manner.clone()) != manner;
    }
}
