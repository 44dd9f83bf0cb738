//! Splits the text of a date, a time or an interval into tokens, and reads the tokens that they have in common.
//!
//! ```text
//! mon feb 10 17:32:01.5 1997 -08        Word Word Number Clock Number Signed
//! 1997-02-10t173201 america/new_york    Compound Word Number Compound
//! ```

use super::{Fault, fraction_micros};
use crate::types::calendar::{MONTHS, SECOND_MICROS, WEEKDAYS};

/// No value needs more, so a longer text is refused before it is copied.
const MAX_TEXT_BYTES: usize = 256;

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Token<'a> {
    /// Digits, perhaps with a decimal point.
    Number(&'a str),
    /// Digits with colons.
    Clock(&'a str),
    /// Parts that are joined by punctuation: a date, the name of a zone, or years and months.
    Compound(&'a str),
    /// What follows a sign: an offset from UTC, or an amount in an interval.
    Signed {
        is_negative: bool,
        digits: &'a str,
    },
    Word(&'a str),
}

/// The text as [`split`] takes it.
pub(super) fn lower_case(input: &[u8]) -> Result<String, Fault> {
    let text = std::str::from_utf8(input.trim_ascii()).map_err(|_| Fault::Syntax)?;
    if text.is_ascii() && text.len() <= MAX_TEXT_BYTES { Ok(text.to_ascii_lowercase()) } else { Err(Fault::Syntax) }
}

pub(super) fn split(mut text: &str) -> Result<Vec<Token<'_>>, Fault> {
    let mut tokens = Vec::new();
    while let Some(&first) = text.as_bytes().first() {
        let token;
        (token, text) = match first {
            b'0'..=b'9' => after_digit(text),
            b'a'..=b'z' => after_letter(text),
            b'.' => {
                let (number, rest) = text.split_at(run_end(text, 1, |byte| byte.is_ascii_digit()));
                (Token::Number(number), rest)
            }
            b'+' | b'-' => {
                let text = text[1..].trim_ascii_start();
                let (digits, rest) = text.split_at(run_end(text, 0, |byte| is_digit_or(byte, b":.-")));
                if digits.starts_with(|first: char| first.is_ascii_digit()) {
                    (Token::Signed { is_negative: first == b'-', digits }, rest)
                } else {
                    return Err(Fault::Syntax);
                }
            }
            _ if first.is_ascii_whitespace() || first.is_ascii_punctuation() => {
                text = &text[1..];
                continue;
            }
            _ => return Err(Fault::Syntax),
        };
        tokens.push(token);
    }
    Ok(tokens)
}

fn after_digit(text: &str) -> (Token<'_>, &str) {
    let digits_end = |start| run_end(text, start, |byte| byte.is_ascii_digit());
    let first = digits_end(0);
    let (token, end): (fn(_) -> _, _) = match text.as_bytes()[first..] {
        [b':', ..] => (Token::Clock, run_end(text, first, |byte| is_digit_or(byte, b":."))),
        [separator @ (b'-' | b'/' | b'.'), b'0'..=b'9', ..] => {
            let second = digits_end(first + 1);
            if text.as_bytes().get(second) == Some(&separator) {
                (Token::Compound, run_end(text, second, |byte| is_digit_or(byte, &[separator])))
            } else {
                (if separator == b'.' { Token::Number } else { Token::Compound }, second)
            }
        }
        [separator @ (b'-' | b'/' | b'.'), ..] => {
            (Token::Compound, run_end(text, first, |byte| byte.is_ascii_alphanumeric() || byte == separator))
        }
        _ => (Token::Number, first),
    };
    (token(&text[..end]), &text[end..])
}

fn after_letter(text: &str) -> (Token<'_>, &str) {
    let (word, rest) = text.split_at(run_end(text, 0, |byte| byte.is_ascii_alphabetic()));
    // Digits may follow a keyword at once, as in `1h30m`. After other letters they are part of a zone, as in `pst8pdt`.
    let is_keyword = ["t", "j", "y", "m", "d", "h", "s", "am", "pm"].contains(&word)
        || month_named(word).is_some()
        || is_weekday(word);
    match rest.as_bytes().first() {
        Some(b'-' | b'/' | b'.') => {}
        Some(b'+' | b'0'..=b'9') if !is_keyword => {}
        _ => return (Token::Word(word), rest),
    }
    let (compound, rest) =
        text.split_at(run_end(text, 0, |byte| byte.is_ascii_alphanumeric() || b"+-/_.:".contains(&byte)));
    (Token::Compound(compound), rest)
}

fn run_end(text: &str, start: usize, belongs: impl Fn(u8) -> bool) -> usize {
    start + text.as_bytes()[start..].iter().take_while(|&&byte| belongs(byte)).count()
}

fn is_digit_or(byte: u8, others: &[u8]) -> bool {
    byte.is_ascii_digit() || others.contains(&byte)
}

/// January is 1.
pub(super) fn month_named(word: &str) -> Option<i64> {
    let word = if word == "sept" { "sep" } else { word };
    MONTHS.iter().position(|name| is_short_for(word, name)).map(|index| index as i64 + 1)
}

pub(super) fn is_weekday(word: &str) -> bool {
    ["tues", "weds", "thur", "thurs"].contains(&word) || WEEKDAYS.iter().any(|name| is_short_for(word, name))
}

fn is_short_for(word: &str, name: &str) -> bool {
    word.eq_ignore_ascii_case(name) || word.eq_ignore_ascii_case(&name[..3])
}

/// Digits, and nothing else.
pub(super) fn whole(digits: &str) -> Result<i64, Fault> {
    if digits.is_empty() || !digits.bytes().all(|byte| byte.is_ascii_digit()) {
        return Err(Fault::Syntax);
    }
    digits.parse().map_err(|_| Fault::FieldOutOfRange)
}

/// Splits `12.5` into `12` and 0.5.
pub(super) fn split_fraction(number: &str) -> Result<(&str, Option<f64>), Fault> {
    let Some(point) = number.find('.') else { return Ok((number, None)) };
    let (digits, fraction) = number.split_at(point);
    if !fraction[1..].bytes().all(|byte| byte.is_ascii_digit()) {
        return Err(Fault::Syntax);
    }
    Ok((digits, Some(fraction.parse().unwrap_or(0.0))))
}

/// A reading of a clock. Its hours have no limit, because an interval may have any number.
#[derive(Clone, Copy, Default)]
pub(super) struct ClockReading {
    pub hours: i64,
    pub minutes: i64,
    pub micros: i64,
}

impl ClockReading {
    /// Two numbers are hours and minutes, unless the second has a fraction or `prefers_seconds` is set.
    pub(super) fn read(text: &str, prefers_seconds: bool) -> Result<Self, Fault> {
        let (text, fraction) = split_fraction(text)?;
        let (hours, minutes, seconds) = match text.split(':').map(whole).collect::<Result<Vec<_>, _>>()?[..] {
            [minutes, seconds] if prefers_seconds || fraction.is_some() => (0, minutes, seconds),
            [hours, minutes] => (hours, minutes, 0),
            [hours, minutes, seconds] => (hours, minutes, seconds),
            _ => return Err(Fault::Syntax),
        };
        if minutes >= 60 || seconds > 60 {
            return Err(Fault::FieldOutOfRange);
        }
        Ok(Self { hours, minutes, micros: seconds * SECOND_MICROS + fraction.map_or(0, fraction_micros) })
    }
}

/// Reads the `8`, `0530` or `05:30:15` that follows the sign of an offset from UTC.
pub(crate) fn offset_seconds(is_negative: bool, digits: &str) -> Result<i64, Fault> {
    let (hours, minutes, seconds) = match digits.split(':').map(whole).collect::<Result<Vec<_>, _>>()?[..] {
        [both] if digits.len() > 2 => (both / 100, both % 100, 0),
        [hours] => (hours, 0, 0),
        [hours, minutes] => (hours, minutes, 0),
        [hours, minutes, seconds] => (hours, minutes, seconds),
        _ => return Err(Fault::Syntax),
    };
    if hours >= 16 || minutes >= 60 || seconds >= 60 {
        return Err(Fault::OffsetOutOfRange);
    }
    Ok(((hours * 60 + minutes) * 60 + seconds) * if is_negative { -1 } else { 1 })
}
