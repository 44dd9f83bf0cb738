//! PostgreSQL's plain `NUMERIC`: a decimal number that has a scale of its own.
//!
//! ```text
//! 1.50 = 150 / 10^2        its coefficient is 150, and its scale 2
//! ```
//!
//! The scale shows when a number is printed, and decides the scales of results, but `1.50` equals `1.5`. A coefficient
//! has 128 bits, and is a big integer only if it does not fit in those.

mod arithmetic;
mod conversion;
mod encoding;
pub mod small;
#[cfg(test)]
mod tests;
mod text;

use std::cmp::Ordering;

use dashu_int::ops::{BitTest, UnsignedAbs};
use dashu_int::{IBig, Sign, UBig};

pub use self::encoding::{NumericBytes, SHORT_BYTES, decode_small, encode_small, key_of, normalize, take_key};
pub use self::small::{POWERS_OF_TEN, Rounding, Small};
use self::small::{count_digits, shift_left};
pub use self::text::{Spelling, split_sign};
use crate::error::SqlState;
use crate::{Error, Result};

/// Equality, order and hash ignore the scale. As in PostgreSQL, `NaN` equals itself, and is above every other value.
#[derive(Clone)]
pub struct Numeric(Form);

#[derive(Clone)]
enum Form {
    NegativeInfinity,
    Small(i128, u16),
    /// Its coefficient does not fit in an `i128`.
    Big(Box<IBig>, u16),
    Infinity,
    NaN,
}

impl Numeric {
    pub const ZERO: Self = Self::new(0, 0);
    pub const NAN: Self = Self(Form::NaN);
    pub const INFINITY: Self = Self(Form::Infinity);
    pub const NEG_INFINITY: Self = Self(Form::NegativeInfinity);
    /// The most digits after the point, as in PostgreSQL.
    pub const MAX_SCALE: u16 = small::MAX_SCALE;
    /// The most digits before the point, as in PostgreSQL.
    pub const MAX_MAGNITUDE: i32 = 131_072;

    /// `coefficient / 10^scale`.
    #[inline]
    pub const fn new(coefficient: i128, scale: u16) -> Self {
        assert!(scale <= Self::MAX_SCALE);
        Self(Form::Small(coefficient, scale))
    }

    /// `coefficient / 10^scale`. A negative scale appends zeros.
    pub fn from_big(mut coefficient: IBig, scale: i64) -> Result<Self> {
        let room = i64::from(Self::MAX_MAGNITUDE) + scale;
        // A digit takes more than three bits, so few numbers need their digits counted.
        let is_too_large = coefficient.bit_len() as i64 > 3 * room && i64::from(count_big_digits(&coefficient)) > room;
        if scale > Self::MAX_SCALE.into() || (is_too_large && !coefficient.is_zero()) {
            return Err(overflow());
        }
        if scale < 0 && !coefficient.is_zero() {
            coefficient *= ten_to(-scale as u32);
        }
        let scale = scale.max(0) as u16;
        Ok(match i128::try_from(&coefficient) {
            Ok(small) => Self::new(small, scale),
            Err(_) => Self(Form::Big(Box::new(coefficient), scale)),
        })
    }

    /// The coefficient and the scale, if the number is finite and its coefficient fits.
    #[inline]
    pub fn small(&self) -> Option<Small> {
        if let Form::Small(coefficient, scale) = self.0 { Some((coefficient, scale)) } else { None }
    }

    /// The coefficient and the scale of any finite number.
    pub fn big(&self) -> Option<(IBig, u16)> {
        match &self.0 {
            Form::Small(coefficient, scale) => Some(((*coefficient).into(), *scale)),
            Form::Big(coefficient, scale) => Some(((**coefficient).clone(), *scale)),
            _ => None,
        }
    }

    /// Zero if the number is not finite.
    #[inline]
    pub fn scale(&self) -> u16 {
        if let Form::Small(_, scale) | Form::Big(_, scale) = self.0 { scale } else { 0 }
    }

    #[inline]
    pub fn is_nan(&self) -> bool {
        matches!(self.0, Form::NaN)
    }

    #[inline]
    pub fn is_finite(&self) -> bool {
        matches!(self.0, Form::Small(..) | Form::Big(..))
    }

    #[inline]
    pub fn is_zero(&self) -> bool {
        matches!(self.0, Form::Small(0, _))
    }

    /// How it compares with zero. So that of `NaN` is 1.
    #[inline]
    pub fn signum(&self) -> i8 {
        match &self.0 {
            Form::Small(coefficient, _) => coefficient.signum() as i8,
            Form::Big(coefficient, _) if coefficient.sign() == Sign::Negative => -1,
            Form::NegativeInfinity => -1,
            _ => 1,
        }
    }

    /// How many digits stand before the point: 2 for `12.5`, 0 for `0.5` and -1 for `0.05`. Zero has none, and neither
    /// has a number that is not finite.
    #[inline]
    pub fn magnitude(&self) -> Option<i32> {
        let digits = match &self.0 {
            Form::Small(coefficient, _) if *coefficient != 0 => count_digits(coefficient.unsigned_abs()),
            Form::Big(coefficient, _) => count_big_digits(coefficient),
            _ => return None,
        };
        Some(digits as i32 - i32::from(self.scale()))
    }

    /// What a function of [`small`] makes of two numbers, if both are small.
    #[inline(always)]
    fn with_small<T>(&self, other: &Self, function: impl FnOnce(Small, Small) -> Option<T>) -> Option<T> {
        function(self.small()?, other.small()?)
    }

    /// Both coefficients at the larger of the two scales, if both numbers are finite.
    fn align_big(&self, other: &Self) -> Option<(IBig, IBig, u16)> {
        let ((ours, our_scale), (theirs, their_scale)) = (self.big()?, other.big()?);
        let scale = our_scale.max(their_scale);
        Some((ours * ten_to((scale - our_scale).into()), theirs * ten_to((scale - their_scale).into()), scale))
    }

    #[cold]
    fn cmp_rare(&self, other: &Self) -> Ordering {
        let rank = |number: &Self| if number.is_finite() { 0 } else { number.signum() + i8::from(number.is_nan()) };
        self.align_big(other).map_or_else(|| rank(self).cmp(&rank(other)), |(ours, theirs, _)| ours.cmp(&theirs))
    }
}

impl From<Small> for Numeric {
    #[inline]
    fn from((coefficient, scale): Small) -> Self {
        Self::new(coefficient, scale)
    }
}

impl Default for Numeric {
    fn default() -> Self {
        Self::ZERO
    }
}

impl Ord for Numeric {
    #[inline]
    fn cmp(&self, other: &Self) -> Ordering {
        self.with_small(other, small::align).map_or_else(|| self.cmp_rare(other), |(ours, theirs, _)| ours.cmp(&theirs))
    }
}

impl PartialOrd for Numeric {
    #[inline]
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Numeric {
    #[inline]
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Eq for Numeric {}

impl std::hash::Hash for Numeric {
    fn hash<H: std::hash::Hasher>(&self, state: &mut H) {
        match self.encode_short() {
            Some(short) => state.write(key_of(&short)),
            None => state.write(key_of(&self.to_bytes())),
        }
    }
}

fn count_big_digits(number: &IBig) -> u32 {
    if number.is_zero() { 0 } else { number.unsigned_abs().ilog(&UBig::from(10_u8)) as u32 + 1 }
}

fn ten_to(exponent: u32) -> IBig {
    POWERS_OF_TEN.get(exponent as usize).map_or_else(|| IBig::from(10).pow(exponent as usize), |&power| power.into())
}

#[cold]
fn overflow() -> Error {
    Error::invalid(SqlState::OUT_OF_RANGE, "value overflows numeric format")
}
