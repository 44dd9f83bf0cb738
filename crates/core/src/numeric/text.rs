//! Numbers as PostgreSQL reads and prints them.

use std::fmt;

use dashu_int::IBig;
use dashu_int::ops::UnsignedAbs;

use super::{Form, Numeric, overflow, shift_left};
use crate::error::SqlState;
use crate::{Error, Result};

/// An error quotes no more of its input.
const MAX_QUOTED_BYTES: usize = 60;

/// A decimal as it is spelled: `-12.50e3`.
pub struct Spelling<'a> {
    pub negative: bool,
    pub whole: &'a [u8],
    pub fraction: &'a [u8],
    pub exponent: i32,
}

impl<'a> Spelling<'a> {
    #[inline]
    pub fn read(input: &'a [u8]) -> Option<Self> {
        use std::num::IntErrorKind::{NegOverflow, PosOverflow};
        let split_digits = |text: &'a [u8]| text.split_at(text.iter().take_while(|byte| byte.is_ascii_digit()).count());
        let (negative, rest) = split_sign(input.trim_ascii());
        let (whole, rest) = split_digits(rest);
        let (fraction, rest) = rest.strip_prefix(b".").map_or((&[][..], rest), split_digits);
        let exponent = match rest {
            [] => 0,
            [b'e' | b'E', exponent @ ..] => match std::str::from_utf8(exponent).ok()?.parse::<i32>() {
                Ok(exponent) => exponent,
                Err(error) if *error.kind() == PosOverflow => i32::MAX,
                Err(error) if *error.kind() == NegOverflow => i32::MIN,
                Err(_) => return None,
            },
            _ => return None,
        };
        (whole.len() + fraction.len() > 0).then_some(Self { negative, whole, fraction, exponent })
    }

    /// How many of its digits lie after the point. Negative if zeros follow them.
    #[inline]
    pub fn scale(&self) -> i64 {
        self.fraction.len() as i64 - i64::from(self.exponent)
    }

    #[inline]
    fn to_numeric(&self) -> Result<Numeric> {
        let (scale, digits) = (self.scale(), self.whole.iter().chain(self.fraction));
        if scale > Numeric::MAX_SCALE.into() {
            return Err(overflow());
        }
        if self.whole.len() + self.fraction.len() <= 38 {
            let size = digits.clone().fold(0, |size, digit| size * 10 + i128::from(digit - b'0'));
            if let Some(size) = shift_left(size, -scale.min(0) as u32) {
                return Ok(Numeric::new(if self.negative { -size } else { size }, scale.max(0) as u16));
            }
        }
        // The limit is checked before the digits are converted, which takes more than linear time.
        let significant = digits.skip_while(|&&digit| digit == b'0');
        match significant.clone().count() as i64 {
            0 => Ok(Numeric::new(0, scale.max(0) as u16)),
            count if count - scale > Numeric::MAX_MAGNITUDE.into() => Err(overflow()),
            _ => {
                let size: IBig =
                    String::from_iter(significant.copied().map(char::from)).parse().map_err(Error::internal)?;
                Numeric::from_big(if self.negative { -size } else { size }, scale)
            }
        }
    }
}

/// Whether a number is negative, and what follows its sign.
#[inline]
pub fn split_sign(input: &[u8]) -> (bool, &[u8]) {
    match input {
        [b'-', rest @ ..] => (true, rest),
        [b'+', rest @ ..] => (false, rest),
        _ => (false, input),
    }
}

impl Numeric {
    #[inline]
    pub fn parse(input: &[u8]) -> Result<Self> {
        Spelling::read(input).map_or_else(|| Self::parse_word(input), |spelling| spelling.to_numeric())
    }

    #[cold]
    fn parse_word(input: &[u8]) -> Result<Self> {
        let (negative, word) = split_sign(input.trim_ascii());
        if word.eq_ignore_ascii_case(b"infinity") || word.eq_ignore_ascii_case(b"inf") {
            return Ok(if negative { Self::NEG_INFINITY } else { Self::INFINITY });
        }
        if input.trim_ascii().eq_ignore_ascii_case(b"nan") {
            return Ok(Self::NAN);
        }
        let start = String::from_utf8_lossy(&input[..input.len().min(MAX_QUOTED_BYTES)]);
        let more = if input.len() > MAX_QUOTED_BYTES { "…" } else { "" };
        Err(Error::invalid(SqlState::INVALID_TEXT, format!("invalid input syntax for type numeric: \"{start}{more}\"")))
    }

    /// Appends its text, which never has an exponent.
    pub fn write(&self, out: &mut Vec<u8>) {
        let mut small = itoa::Buffer::new();
        let big;
        let digits = match &self.0 {
            Form::Small(coefficient, _) => match u64::try_from(coefficient.unsigned_abs()) {
                Ok(size) => small.format(size),
                Err(_) => small.format(coefficient.unsigned_abs()),
            },
            Form::Big(coefficient, _) => {
                big = (&**coefficient).unsigned_abs().to_string();
                &big
            }
            Form::NegativeInfinity | Form::Infinity => "Infinity",
            Form::NaN => "NaN",
        };
        if self.signum() < 0 {
            out.push(b'-');
        }
        let scale = usize::from(self.scale());
        let (whole, fraction) = digits.as_bytes().split_at(digits.len().saturating_sub(scale));
        out.extend_from_slice(if whole.is_empty() { b"0" } else { whole });
        if scale > 0 {
            out.push(b'.');
            out.resize(out.len() + scale - fraction.len(), b'0');
            out.extend_from_slice(fraction);
        }
    }
}

impl fmt::Display for Numeric {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut text = Vec::with_capacity(48);
        self.write(&mut text);
        f.write_str(std::str::from_utf8(&text).map_err(|_| fmt::Error)?)
    }
}

impl fmt::Debug for Numeric {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}
