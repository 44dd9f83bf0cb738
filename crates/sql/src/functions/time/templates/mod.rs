//! The templates of `to_char`, `to_date` and `to_timestamp`.
//!
//! A template is compiled once for a batch, into fields and the characters between them. [`mod@print`] fills the fields
//! from a value, and [`read`] makes a value from them.
//!
//! ```text
//! FMDDth "of" Month        Day (trimmed, ordinal)   ' '  'o'  'f'  ' '   MonthName
//! ```

mod print;
mod read;

use std::rc::Rc;

use silt_core::Result;

use super::values::{FromText, Instant, Timestamp};
use crate::functions::rowwise::typed::Kernels;
use crate::types::interval::Interval;

pub(crate) fn to_char() -> Kernels {
    Kernels::default()
        .of2(|zone, instant: Instant, template: Template| print::instant(instant, zone, &template))
        .of2(|_, timestamp: Timestamp, template: Template| print::timestamp(timestamp, &template))
        .of2(|_, interval: Interval, template: Template| print::interval(interval, &template))
}

pub(crate) fn to_date() -> Kernels {
    Kernels::default().of2(|_, text: Rc<str>, template: Template| read::date(&text, &template))
}

pub fn to_timestamp() -> Kernels {
    Kernels::default().of2(|zone, text: Rc<str>, template: Template| read::instant(&text, &template, zone))
}

#[derive(Clone, Default)]
struct Template(Rc<[Item]>);

#[derive(Clone, Copy)]
enum Item {
    Field(Pattern),
    /// A space or punctuation outside quotes.
    Separator(char),
    /// Any other character, or one in quotes.
    Literal(char),
}

/// A field, as the template writes it.
#[derive(Clone, Copy)]
struct Pattern {
    field: TemplateField,
    keyword: &'static str,
    case: Case,
    /// The prefix `FM` drops padding.
    is_trimmed: bool,
    /// The suffix `TH` or `th`.
    ordinal: Option<Case>,
}

#[derive(Clone, Copy, PartialEq)]
enum Case {
    Upper,
    Lower,
    Capitalised,
}

#[derive(Clone, Copy, PartialEq)]
enum TemplateField {
    Hour12,
    Hour24,
    Minute,
    Second,
    /// So many digits of the second's fraction.
    Fraction(u32),
    /// As `Fraction`, but a value that is read is also rounded to that many.
    RoundedFraction(u32),
    SecondOfDay,
    Meridiem,
    /// Its last so many digits, or all of them for 4.
    Year(u32),
    IsoYear(u32),
    YearWithComma,
    Era,
    Century,
    Quarter,
    Month,
    MonthName,
    ShortMonthName,
    RomanMonth,
    WeekOfYear,
    IsoWeek,
    WeekOfMonth,
    Day,
    DayOfYear,
    IsoDayOfYear,
    /// Sunday is 1.
    DayOfWeek,
    /// Monday is 1.
    IsoDayOfWeek,
    DayName,
    ShortDayName,
    JulianDay,
    ZoneName,
    OffsetHours,
    OffsetMinutes,
    Offset,
    /// `FX` makes the rest of the template match its text character by character.
    Exact,
}

/// A keyword comes before those that it begins with.
#[rustfmt::skip]
const KEYWORDS: [(&str, TemplateField); 54] = {
    use TemplateField::*;
    [
        ("HH24", Hour24), ("HH12", Hour12), ("HH", Hour12), ("MI", Minute),
        ("SSSSS", SecondOfDay), ("SSSS", SecondOfDay), ("SS", Second), ("MS", Fraction(3)), ("US", Fraction(6)),
        ("FF1", RoundedFraction(1)), ("FF2", RoundedFraction(2)), ("FF3", RoundedFraction(3)),
        ("FF4", RoundedFraction(4)), ("FF5", RoundedFraction(5)), ("FF6", RoundedFraction(6)),
        ("AM", Meridiem), ("PM", Meridiem), ("A.M.", Meridiem), ("P.M.", Meridiem),
        ("Y,YYY", YearWithComma), ("YYYY", Year(4)), ("YYY", Year(3)), ("YY", Year(2)), ("Y", Year(1)),
        ("IDDD", IsoDayOfYear), ("ID", IsoDayOfWeek), ("IW", IsoWeek),
        ("IYYY", IsoYear(4)), ("IYY", IsoYear(3)), ("IY", IsoYear(2)), ("I", IsoYear(1)),
        ("AD", Era), ("BC", Era), ("A.D.", Era), ("B.C.", Era), ("CC", Century), ("Q", Quarter),
        ("MM", Month), ("MONTH", MonthName), ("MON", ShortMonthName), ("RM", RomanMonth),
        ("WW", WeekOfYear), ("W", WeekOfMonth), ("J", JulianDay),
        ("DAY", DayName), ("DY", ShortDayName), ("DDD", DayOfYear), ("DD", Day), ("D", DayOfWeek),
        ("TZH", OffsetHours), ("TZM", OffsetMinutes), ("TZ", ZoneName), ("OF", Offset), ("FX", Exact),
    ]
};

const ROMAN_MONTHS: [&str; 12] = ["I", "II", "III", "IV", "V", "VI", "VII", "VIII", "IX", "X", "XI", "XII"];

impl FromText for Template {
    fn from_text(mut text: &str) -> Result<Self> {
        let mut items = Vec::new();
        while !text.is_empty() {
            crate::cancel::check_at(items.len())?;
            let is_trimmed = skip(&mut text, &["FM", "fm"]);
            // `TM` asks for translated names. Silt's are in English, so all that it does is drop their padding.
            let is_translated = !is_trimmed && skip(&mut text, &["TM", "tm"]);
            let Some((keyword, field, case)) = keyword_at(text) else {
                text = literals(text, &mut items);
                continue;
            };
            text = &text[keyword.len()..];
            let ordinal = match text.get(..2) {
                Some("TH") => Some(Case::Upper),
                Some("th") => Some(Case::Lower),
                _ => None,
            };
            // `SP` would spell a number out, and PostgreSQL ignores it too.
            skip(&mut text, &["TH", "th", "SP"]);
            let is_trimmed =
                is_trimmed || (is_translated && matches!(field, TemplateField::MonthName | TemplateField::DayName));
            items.push(Item::Field(Pattern { field, keyword, case, is_trimmed, ordinal }));
        }
        Ok(Self(items.into()))
    }
}

fn skip(text: &mut &str, words: &[&str]) -> bool {
    let Some(rest) = words.iter().find_map(|word| text.strip_prefix(word)) else { return false };
    *text = rest;
    true
}

/// A keyword is all in one case, except that the name of a month or a day may be capitalised.
fn keyword_at(text: &str) -> Option<(&'static str, TemplateField, Case)> {
    use TemplateField::*;
    KEYWORDS.into_iter().find_map(|(keyword, field)| {
        let written = text.get(..keyword.len()).filter(|written| written.eq_ignore_ascii_case(keyword))?;
        let is_name = matches!(field, MonthName | ShortMonthName | DayName | ShortDayName);
        let case = match written.rfind(|letter: char| letter.is_ascii_uppercase()) {
            _ if written == keyword => Case::Upper,
            None => Case::Lower,
            Some(0) if is_name => Case::Capitalised,
            Some(_) => return None,
        };
        Some((keyword, field, case))
    })
}

/// Takes one character, or all that is in a pair of quotes, and returns the rest.
fn literals<'a>(text: &'a str, items: &mut Vec<Item>) -> &'a str {
    let mut letters = text.strip_prefix('\\').filter(|rest| rest.starts_with('"')).unwrap_or(text).chars();
    match letters.next() {
        Some('"') if text.starts_with('"') => {
            while let Some(letter) = letters.next().filter(|&letter| letter != '"') {
                items.push(Item::Literal(if letter == '\\' { letters.next().unwrap_or(letter) } else { letter }));
            }
        }
        Some(letter) if is_separator(letter) => items.push(Item::Separator(letter)),
        Some(letter) => items.push(Item::Literal(letter)),
        None => {}
    }
    letters.as_str()
}

fn is_separator(letter: char) -> bool {
    letter.is_ascii_whitespace() || letter.is_ascii_punctuation()
}
