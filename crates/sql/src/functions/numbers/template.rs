//! `to_char` of a number.
//!
//! A template has a *slot* for each digit and for the point. The number is rounded to the slots after the point, and
//! aligned on it. Unless the template has a pattern that places the sign, that comes just before the first slot which
//! shows something:
//!
//! ```text
//! to_char(-1234.5, '99,999.00')       ' -1,234.50'
//! to_char(-1234.5, 'FM99,999.99')     '-1,234.5'
//! to_char(123456, '999')              ' ###'
//! ```
//!
//! The patterns that depend on the locale are as in the locale `C`.

use dashu_int::UBig;
use dashu_int::ops::UnsignedAbs;
use itertools::Itertools;
use silt_core::error::SqlState;
use silt_core::{Error, Numeric, Result};

#[derive(Clone, Copy, PartialEq)]
enum NumberPattern {
    Nine,
    Zero,
    Point,
    Separator,
    /// `S`: a plus or a minus, next to the digits.
    Sign,
    /// `MI`, `PL` and `SG` put the sign where they stand.
    Minus,
    Plus,
    PlusOrMinus,
    /// `PR`: angle brackets around a negative number.
    Brackets,
    /// `FM`: no padding.
    Fill,
    /// `V`: the digits after it multiply the number by ten each.
    Shift,
    Ordinal {
        is_upper: bool,
    },
    Roman {
        is_upper: bool,
    },
    Exponent,
    /// `B` and `C` are accepted, and print nothing.
    Ignored,
    Literal(char),
}

/// A number on its way to be printed.
#[derive(Clone, Copy)]
pub(crate) enum Printed<'a> {
    Exact(&'a Numeric),
    /// A float shows no more than its significant digits, unless they are all before the point.
    Float {
        value: f64,
        significant_digits: usize,
    },
}

fn invalid(message: &str) -> Error {
    Error::invalid(SqlState::SYNTAX_ERROR, format!("invalid number template: {message}"))
}

fn parse(mut template: &str) -> Result<Vec<NumberPattern>> {
    use NumberPattern::*;
    #[rustfmt::skip]
    const WORDS: [(&str, NumberPattern); 16] = [
        ("9", Nine), ("0", Zero), (".", Point), ("D", Point), (",", Separator), ("G", Separator), ("SG", PlusOrMinus),
        ("S", Sign), ("MI", Minus), ("PL", Plus), ("PR", Brackets), ("FM", Fill), ("V", Shift), ("EEEE", Exponent),
        ("B", Ignored), ("C", Ignored),
    ];
    let cased = [("TH", Ordinal { is_upper: true }), ("th", Ordinal { is_upper: false }), ("L", Literal(' '))];
    let cased = [cased, [("RN", Roman { is_upper: true }), ("rn", Roman { is_upper: false }), ("l", Literal(' '))]];
    let (mut patterns, mut is_quoted) = (Vec::new(), false);
    while let Some(first) = template.chars().next() {
        crate::cancel::check_at(patterns.len())?;
        let as_written = WORDS.iter().chain(cased.as_flattened()).find(|(word, _)| template.starts_with(word));
        let word = as_written.or_else(|| WORDS.iter().find(|(word, _)| template.starts_with(&word.to_lowercase())));
        let (length, pattern) = match (first, template.chars().nth(1)) {
            ('\\', Some(next)) if is_quoted || next == '"' => (1 + next.len_utf8(), Literal(next)),
            ('"', _) => {
                is_quoted = !is_quoted;
                (1, Ignored)
            }
            _ => word.filter(|_| !is_quoted).map_or((first.len_utf8(), Literal(first)), |(word, it)| (word.len(), *it)),
        };
        patterns.push(pattern);
        template = &template[length..];
    }
    Ok(patterns)
}

/// What a template says about the number as a whole.
struct NumberTemplate {
    patterns: Vec<NumberPattern>,
    /// The slots before the point, those after it, and the `9`s after `V`, which also count among the first.
    whole: usize,
    places: usize,
    shift: usize,
}

impl NumberTemplate {
    fn read(template: &str) -> Result<Self> {
        use NumberPattern::*;
        let patterns = parse(template)?;
        let digits_after = |mark| patterns.iter().skip_while(|&&it| it != mark).filter(|it| is_digit(it)).count();
        let places = digits_after(Point);
        // As in PostgreSQL, a `0` does not multiply the number.
        let shift = patterns.iter().skip_while(|&&it| it != Shift).filter(|&&it| it == Nine).count();
        let count = |kinds: &[NumberPattern]| patterns.iter().filter(|it| kinds.contains(it)).count();
        let fixed_signs = count(&[Minus, Plus, PlusOrMinus]).min(1);
        if count(&[Point]) + count(&[Shift]).min(1) > 1 {
            return Err(invalid("it may have only one point, or V"));
        } else if count(&[Sign]) + count(&[Brackets]).min(1) + fixed_signs > 1 {
            return Err(invalid("it may show the sign in only one way"));
        } else if digits_after(Brackets) > 0 {
            return Err(invalid("PR must come after all the digits"));
        } else if count(&[Exponent]) > 0 && count(&[Sign, Minus, Plus, PlusOrMinus, Brackets, Fill, Shift]) > 0 {
            return Err(invalid("EEEE goes only with digits and a point"));
        }
        Ok(Self { whole: count(&[Nine, Zero]) - places, places, shift, patterns })
    }

    fn has(&self, pattern: NumberPattern) -> bool {
        self.patterns.contains(&pattern)
    }
}

fn is_digit(pattern: &NumberPattern) -> bool {
    matches!(pattern, NumberPattern::Nine | NumberPattern::Zero)
}

pub(crate) fn to_char(number: Printed, template: &str) -> Result<String> {
    let template = NumberTemplate::read(template)?;
    let roman = template
        .patterns
        .iter()
        .find_map(|it| if let NumberPattern::Roman { is_upper } = it { Some(*is_upper) } else { None });
    let is_finite = match number {
        Printed::Exact(value) => value.is_finite(),
        Printed::Float { value, .. } => value.is_finite(),
    };
    if !is_finite {
        return Err(Error::unsupported("to_char cannot format NaN or an infinity"));
    }
    if template.has(NumberPattern::Exponent) {
        return Ok(scientific(number, template.places));
    }
    let Some(is_upper) = roman else { return Ok(positional(number, &template)) };
    if template.patterns.iter().any(|it| !matches!(it, NumberPattern::Roman { .. } | NumberPattern::Fill)) {
        return Err(Error::unsupported("in a number template, RN goes only with FM"));
    }
    let (is_negative, whole, _) = rounded(number, 0, 0);
    let numeral =
        whole.parse().ok().filter(|it| !is_negative && (1..4000).contains(it)).map_or("#".repeat(15), numeral);
    let numeral = if is_upper { numeral } else { numeral.to_lowercase() };
    Ok(if template.has(NumberPattern::Fill) { numeral } else { format!("{numeral:>15}") })
}

/// Whether the number is negative, and its digits before and after the point, once it is multiplied by `10^shift`.
fn rounded(number: Printed, shift: usize, places: usize) -> (bool, String, String) {
    match number {
        Printed::Float { value, significant_digits } => {
            let size = value.abs() * 10_f64.powi(shift as i32);
            let places = places.min(significant_digits.saturating_sub(format!("{size:.0}").len()));
            let text = format!("{size:.places$}");
            let (whole, fraction) = text.split_once('.').unwrap_or((&text, ""));
            (value.is_sign_negative(), whole.to_owned(), fraction.to_owned())
        }
        Printed::Exact(value) => rounded_exactly(value, shift as i64, places),
    }
}

fn rounded_exactly(value: &Numeric, shift: i64, places: usize) -> (bool, String, String) {
    let (coefficient, scale) = value.big().expect("the number is finite");
    let size = coefficient.unsigned_abs();
    let digits = match i64::from(scale) - shift - places as i64 {
        dropped @ 0.. => {
            let unit = UBig::from(10_u8).pow(dropped as usize);
            ((size + &unit / 2_u8) / unit).to_string()
        }
        _ if size.is_zero() => "0".to_owned(),
        lacking => size.to_string() + &"0".repeat(-lacking as usize),
    };
    let padded = "0".repeat((places + 1).saturating_sub(digits.len())) + &digits;
    let (whole, fraction) = padded.split_at(padded.len() - places);
    (value.signum() < 0 && digits != "0", whole.to_owned(), fraction.to_owned())
}

/// What each slot shows. A space is padding before the number, and the slots past the end show nothing.
fn slots(whole: &str, fraction: &str, template: &NumberTemplate) -> Vec<char> {
    let digits = template.patterns.iter().filter(|it| is_digit(it)).collect_vec();
    let point = template.has(NumberPattern::Point).then_some('.');
    if whole.len() > template.whole {
        let hashes = |count| std::iter::repeat_n('#', count);
        return hashes(template.whole).chain(point).chain(hashes(fraction.len())).collect();
    }
    // From the first `0` of the template to its last, zeros are shown even where they mean nothing.
    let first_zero = digits[..template.whole].iter().position(|&&it| it == NumberPattern::Zero);
    // One after `V` counts as if it came straight after it.
    let unshifted = template.patterns.iter().take_while(|&&it| it != NumberPattern::Shift).filter(|it| is_digit(it));
    let first_zero = first_zero.map(|slot| slot.min(unshifted.count()));
    let forced_places =
        digits[template.whole..].iter().rposition(|&&it| it == NumberPattern::Zero).map_or(0, |last| last + 1);
    let needed_places = fraction.trim_end_matches('0').len().max(forced_places);
    let shown_places = if template.has(NumberPattern::Fill) { needed_places } else { template.places };
    let hides_units = whole == "0" && first_zero.is_none() && !fraction.is_empty() && shown_places > 0;

    let padding =
        (0..template.whole - whole.len()).map(|slot| if first_zero.is_some_and(|it| it <= slot) { '0' } else { ' ' });
    let before = padding.chain(if hides_units { " " } else { whole }.chars());
    let after = fraction.chars().take(shown_places);
    before.chain(point.filter(|_| !fraction.is_empty())).chain(after).collect()
}

fn positional(number: Printed, template: &NumberTemplate) -> String {
    use NumberPattern::*;
    let (is_negative, whole, fraction) = rounded(number, template.shift, template.places);
    let slots = slots(&whole, &fraction, template);
    let (sign, pad) = (if is_negative { "-" } else { "+" }, if template.has(Fill) { "" } else { " " });
    let from_sign = template.patterns.iter().skip_while(|&&it| it != Sign);
    let is_sign_first = from_sign.take_while(|&&it| it != Point).any(is_digit)
        && template.patterns.iter().take_while(|&&it| it != Sign).all(|&it| it != Point);
    let (before, after) = match (is_negative, template.has(Brackets)) {
        _ if template.has(Minus) || template.has(PlusOrMinus) => ("", ""),
        _ if template.has(Sign) => {
            if is_sign_first {
                (sign, "")
            } else {
                ("", sign)
            }
        }
        (true, true) => ("<", ">"),
        (false, true) => (pad, pad),
        (true, false) => ("-", ""),
        (false, false) => (pad, ""),
    };
    let first_shown = slots.iter().position(|slot| *slot != ' ');
    // PostgreSQL's text ends at a point that has no places, even if the sign was to follow.
    let ends_at_point = template.has(Point) && !slots.contains(&'.');

    let (mut text, mut slot, mut follows_digit) = (String::new(), 0, false);
    for pattern in &template.patterns {
        match *pattern {
            Point if ends_at_point => break,
            Nine | Zero | Point => {
                text += if first_shown == Some(slot) { before } else { "" };
                let shown = slots.get(slot).copied();
                text.extend(shown.filter(|&it| it != ' ' || !pad.is_empty()));
                follows_digit = shown.is_some_and(|it| it != ' ' && it != '.');
                slot += 1;
                text += if slot == slots.len() && !ends_at_point { after } else { "" };
            }
            Separator => text += if follows_digit { "," } else { pad },
            Minus => text += if is_negative { "-" } else { pad },
            Plus => text += if is_negative { pad } else { "+" },
            PlusOrMinus => text += sign,
            Ordinal { is_upper } if !is_negative && !template.has(Point) && whole.len() <= template.whole => {
                text +=
                    &if is_upper { ordinal_suffix(&whole).to_uppercase() } else { ordinal_suffix(&whole).to_owned() };
            }
            Literal(letter) => text.push(letter),
            _ => {}
        }
    }
    text
}

/// The `st`, `nd`, `rd` or `th` that follows a number with these digits.
pub(crate) fn ordinal_suffix(digits: &str) -> &'static str {
    match digits.as_bytes() {
        [.., b'1', _] => "th",
        [.., b'1'] => "st",
        [.., b'2'] => "nd",
        [.., b'3'] => "rd",
        _ => "th",
    }
}

fn numeral(mut number: u32) -> String {
    let values = [1000, 900, 500, 400, 100, 90, 50, 40, 10, 9, 5, 4, 1];
    let mut text = String::new();
    for (value, letters) in values.into_iter().zip("M CM D CD C XC L XL X IX V IV I".split(' ')) {
        text += &letters.repeat((number / value) as usize);
        number %= value;
    }
    text
}

fn scientific(number: Printed, places: usize) -> String {
    let places = places.min(u16::MAX.into());
    let (is_negative, mantissa, exponent) = match number {
        Printed::Float { value, .. } => {
            let text = format!("{:.places$e}", value.abs());
            let (mantissa, exponent) = text.split_once('e').expect("this format has an exponent");
            (value.is_sign_negative(), mantissa.to_owned(), exponent.parse().expect("it is a number"))
        }
        Printed::Exact(value) => {
            let exponent = value.magnitude().map_or(0, |magnitude| magnitude - 1);
            let (is_negative, whole, fraction) = rounded_exactly(value, (-exponent).into(), places);
            (is_negative, if places == 0 { whole } else { format!("{whole}.{fraction}") }, exponent)
        }
    };
    format!("{}{mantissa}e{exponent:+03}", if is_negative { '-' } else { ' ' })
}

#[cfg(test)]
mod tests {
    #[test]
    fn reading_a_long_template_stops_once_it_is_cancelled() {
        crate::cancel::assert_stops_midway(|| super::parse(&"9".repeat(20_000)));
    }
}
