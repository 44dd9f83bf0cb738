//! Integers, floats and decimals.

use std::cmp::Ordering;
use std::io::Write;

use silt_core::error::SqlState;
use silt_core::{ColumnType, Error, Numeric, Result};

use super::{not_a, not_binary, out_of_range, quoted};
use crate::types::declared::{PLAIN_NUMERIC, PLAIN_SCALE};

const MAX_DIGITS: u8 = 38;
/// No float is printed with more digits, and hardly any that has been computed is printed with fewer.
const FLOAT_DIGITS: std::ops::RangeInclusive<usize> = 12..=17;
/// The finest amounts in common use, those of crypto-currencies, have this many places.
const MAX_EXACT_PLACES: i64 = 18;
/// PostgreSQL gives a quotient at least this many digits.
const MIN_QUOTIENT_DIGITS: usize = 16;
const ANY_NUMERIC: ColumnType = ColumnType::AnyNumeric;

#[inline]
fn split_sign(input: &[u8]) -> (bool, &[u8]) {
    match input {
        [b'-', rest @ ..] => (true, rest),
        [b'+', rest @ ..] => (false, rest),
        _ => (false, input),
    }
}

#[inline]
pub(super) fn int(ty: ColumnType, input: &[u8]) -> Result<i64> {
    let (negative, digits) = split_sign(input.trim_ascii());
    let (mut value, mut valid) = (0_i64, !digits.is_empty());
    for &digit in digits {
        valid &= digit.is_ascii_digit();
        value = value.wrapping_mul(10).wrapping_add(i64::from(digit & 0xf));
    }
    match digits.len() {
        _ if !valid => Err(not_a(ty, input)),
        // Too short to have wrapped.
        ..=18 => check_int(ty, if negative { -value } else { value }),
        _ => check_int(ty, String::from_utf8_lossy(input.trim_ascii()).parse().map_err(|_| out_of_range(ty, input))?),
    }
}

/// Refuses an integer that is too large for its type.
#[inline]
pub fn check_int(ty: ColumnType, value: i64) -> Result<i64> {
    let fits = match ty {
        ColumnType::SmallInt => i16::try_from(value).is_ok(),
        ColumnType::Int => i32::try_from(value).is_ok(),
        _ => true,
    };
    if fits { Ok(value) } else { Err(out_of_range(ty, value.to_string().as_bytes())) }
}

pub(super) fn float(ty: ColumnType, input: &[u8]) -> Result<f64> {
    let text = std::str::from_utf8(input.trim_ascii()).map_err(|_| not_a(ty, input))?;
    let value = if ty == ColumnType::Real { text.parse::<f32>().map(f64::from) } else { text.parse() };
    let value = value.map_err(|_| not_a(ty, input))?;
    let has_magnitude = || text.bytes().take_while(|byte| byte | 0x20 != b'e').any(|byte| matches!(byte, b'1'..=b'9'));
    if (value.is_infinite() || value == 0.0) && has_magnitude() {
        return Err(out_of_range(ty, input));
    }
    Ok(one_nan(value))
}

/// Arrow would sort a negative NaN first, and tell NaNs apart. SQL has just one.
pub(super) fn one_nan(value: f64) -> f64 {
    if value.is_nan() { f64::NAN.abs() } else { value }
}

#[inline]
pub(super) fn numeric(input: &[u8]) -> Result<Numeric> {
    Numeric::parse(input).map_err(|error| match error.sql_state() {
        SqlState::INVALID_TEXT => not_a(ColumnType::AnyNumeric, input),
        _ => out_of_range(ColumnType::AnyNumeric, input),
    })
}

/// A decimal as it is spelled: `-12.50e3`.
pub(crate) struct Spelling<'a> {
    pub negative: bool,
    pub whole: &'a [u8],
    pub fraction: &'a [u8],
    pub exponent: i32,
}

impl<'a> Spelling<'a> {
    pub fn read(input: &'a [u8]) -> Option<Self> {
        let split_digits = |text: &'a [u8]| text.split_at(text.iter().take_while(|byte| byte.is_ascii_digit()).count());
        let (negative, rest) = split_sign(input.trim_ascii());
        let (whole, rest) = split_digits(rest);
        let (fraction, rest) = rest.strip_prefix(b".").map_or((&[][..], rest), split_digits);
        let exponent = match rest {
            [] => 0,
            [b'e' | b'E', exponent @ ..] => std::str::from_utf8(exponent).ok()?.parse().ok()?,
            _ => return None,
        };
        (whole.len() + fraction.len() > 0).then_some(Self { negative, whole, fraction, exponent })
    }

    pub fn of_number(input: &'a [u8]) -> Result<Self> {
        Self::read(input).ok_or_else(|| not_a(ANY_NUMERIC, input))
    }

    /// How many of its digits lie after the point. Negative if zeros follow them.
    pub fn scale(&self) -> i64 {
        self.fraction.len() as i64 - i64::from(self.exponent)
    }

    /// Whether a digit other than zero lies beyond so many places.
    fn is_rounded_at(&self, scale: u8) -> bool {
        let beyond = (self.scale() - i64::from(scale)).max(0) as usize;
        self.whole.iter().chain(self.fraction).rev().take(beyond).any(|&digit| digit != b'0')
    }

    /// Whether it has the digits of a quotient that was cut off somewhere, as by PostgreSQL or by Python's `Decimal`.
    fn is_of_quotient(&self) -> bool {
        let significant = self.whole.iter().chain(self.fraction).skip_while(|&&digit| digit == b'0');
        self.scale() > MAX_EXACT_PLACES && significant.count() >= MIN_QUOTIENT_DIGITS
    }

    /// Whether this is how a program prints a float, whose last digits are not meant. With an exponent, NumPy prints 19.
    fn is_of_float(&self, has_exponent: bool) -> bool {
        let digits = String::from_iter(self.whole.iter().chain(self.fraction).copied().map(char::from));
        let Ok(float) = format!("{digits}e{}", -self.scale()).parse::<f64>() else { return false };
        let digits = digits.trim_matches('0');
        let is_scientific = has_exponent && !self.fraction.is_empty() && digits.len() > *FLOAT_DIGITS.end();
        (FLOAT_DIGITS.contains(&digits.len()) || is_scientific)
            && format!("{float:.*e}", digits.len() - 1).replace('.', "").starts_with(digits)
    }

    /// The number times 10^`scale`, rounded half away from zero.
    fn unscaled(&self, scale: u8) -> Option<i128> {
        let count = (self.whole.len() + self.fraction.len()) as i64;
        let kept = count - (self.scale() - i64::from(scale));
        let mut digits = self.whole.iter().chain(self.fraction).map(|digit| i128::from(digit - b'0'));
        let mut kept_digits = digits.by_ref().take(kept.max(0) as usize);
        let mut value = kept_digits.try_fold(0_i128, |value, digit| value.checked_mul(10)?.checked_add(digit))?;
        if kept >= 0 && digits.next().is_some_and(|digit| digit >= 5) {
            value = value.checked_add(1)?;
        }
        if kept > count && value != 0 {
            value = value.checked_mul(10_i128.checked_pow(u32::try_from(kept - count).ok()?)?)?;
        }
        Some(if self.negative { -value } else { value })
    }
}

/// The unscaled value of a number that a client has written. A plain `NUMERIC` rounds off only the digits of a float or of
/// a long quotient.
pub(super) fn written_decimal(input: &[u8], precision: u8, scale: u8) -> Result<i128> {
    if (ColumnType::Numeric { precision, scale }) == PLAIN_NUMERIC
        && let Some(spelling) = Spelling::read(input).filter(|spelling| spelling.is_rounded_at(scale))
        && !spelling.is_of_quotient()
        && !spelling.is_of_float(input.iter().any(u8::is_ascii_alphabetic))
    {
        return Err(too_many_places(quoted(input)));
    }
    rounded_decimal(input, precision, scale)
}

#[cold]
pub fn too_many_places(number: impl std::fmt::Display) -> Error {
    let message = format!("{number} has more than the {PLAIN_SCALE} decimal places of a plain NUMERIC");
    Error::invalid(SqlState::OUT_OF_RANGE, message)
        .with_hint("Round it, or declare a scale, such as that of NUMERIC(38,18).")
}

/// Whether it is a number that would change if it were rounded to so many places.
pub fn is_rounded_at(input: &[u8], scale: u8) -> bool {
    Spelling::read(input).is_some_and(|spelling| spelling.is_rounded_at(scale))
}

/// Whether it is a number that is spelled as a program prints a float.
pub fn is_printed_float(input: &[u8]) -> bool {
    Spelling::read(input).is_some_and(|spelling| spelling.is_of_float(input.iter().any(u8::is_ascii_alphabetic)))
}

/// The unscaled value of a number, whatever digits it loses.
pub fn rounded_decimal(input: &[u8], precision: u8, scale: u8) -> Result<i128> {
    let ty = ColumnType::Numeric { precision, scale };
    // `NaN` and the infinities are numbers, but not of this type.
    let unreadable = || if Numeric::parse(input).is_ok() { out_of_range(ty, input) } else { not_a(ty, input) };
    let unscaled = Spelling::read(input).ok_or_else(unreadable)?.unscaled(scale);
    unscaled.filter(|unscaled| unscaled.abs() < 10_i128.pow(precision.into())).ok_or_else(|| out_of_range(ty, input))
}

/// A `NUMERIC` that is bound for no column, such as a parameter, and so keeps its own scale.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Decimal {
    pub unscaled: i128,
    pub scale: u8,
}

impl Decimal {
    /// Digits of the fraction beyond the 38 that fit are rounded off.
    pub fn from_text(input: &[u8]) -> Result<Self> {
        let spelling = Spelling::of_number(input)?;
        let significant = spelling.whole.iter().chain(spelling.fraction).skip_while(|&&digit| digit == b'0').count();
        let room = i64::from(MAX_DIGITS) - (significant as i64 - spelling.scale()).max(0);
        let scale = spelling.scale().min(room).max(0) as u8;
        Ok(Self { unscaled: rounded_decimal(input, MAX_DIGITS, scale)?, scale })
    }

    /// Refuses a number that has more than the 38 digits that fit.
    pub fn from_exact_text(input: &[u8]) -> Result<Self> {
        let decimal = Self::from_text(input)?;
        if is_rounded_at(input, decimal.scale) {
            let message = format!("{} has more than the {MAX_DIGITS} digits of a NUMERIC", quoted(input));
            return Err(Error::invalid(SqlState::OUT_OF_RANGE, message));
        }
        Ok(decimal)
    }

    /// How the number that a text spells compares with this one, however many digits it has.
    pub fn compare_text(self, input: &[u8]) -> Result<Ordering> {
        let spelling = Spelling::of_number(input)?;
        let outwards = if spelling.negative { Ordering::Less } else { Ordering::Greater };
        let Some(rounded) = spelling.unscaled(self.scale) else { return Ok(outwards) };
        Ok(rounded.cmp(&self.unscaled).then_with(|| {
            let beyond = (spelling.scale() - i64::from(self.scale) - 1).max(0) as usize;
            match spelling.whole.iter().chain(spelling.fraction).rev().nth(beyond) {
                _ if !spelling.is_rounded_at(self.scale) => Ordering::Equal,
                Some(b'5'..) => outwards.reverse(),
                _ => outwards,
            }
        }))
    }

    pub fn from_binary(input: &[u8]) -> Result<Self> {
        Self::from_text(binary_as_text(input, &mut Vec::new())?)
    }
}

/// Spells out a binary `NUMERIC`: a count, a weight, a sign, a scale, then digits in base 10,000.
pub fn binary_as_text<'a>(input: &[u8], out: &'a mut Vec<u8>) -> Result<&'a [u8]> {
    let broken = || not_binary(ANY_NUMERIC, input);
    let ([count, weight, sign, scale, groups @ ..], []) = input.as_chunks::<2>() else { return Err(broken()) };
    if groups.len() != usize::from(u16::from_be_bytes(*count)) {
        return Err(broken());
    }
    out.clear();
    match u16::from_be_bytes(*sign) {
        0 => out.push(b'0'),
        0x4000 => out.extend_from_slice(b"-0"),
        0xc000 => return Ok(b"NaN"),
        0xd000 => return Ok(b"Infinity"),
        0xf000 => return Ok(b"-Infinity"),
        _ => return Err(broken()),
    }
    for &group in groups {
        let group = Some(u16::from_be_bytes(group)).filter(|&group| group < 10_000).ok_or_else(broken)?;
        out.extend([group / 1000, group / 100 % 10, group / 10 % 10, group % 10].map(|digit| b'0' + digit as u8));
    }
    // Zeros are added or dropped at the end until the spelling has the scale that was declared.
    let scale = Some(u16::from_be_bytes(*scale)).filter(|&scale| scale <= Numeric::MAX_SCALE).ok_or_else(broken)?;
    let zeros = i32::from(scale) + 4 * (i32::from(i16::from_be_bytes(*weight)) + 1 - groups.len() as i32);
    let start = out.len() - 4 * groups.len();
    out.resize(out.len().saturating_add_signed(zeros as isize).max(start), b'0');
    write!(out, "e-{scale}")?;
    Ok(out)
}
