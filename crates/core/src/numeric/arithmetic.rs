//! Arithmetic, with the scales that PostgreSQL gives its results. Each operation tries 128 bits first.

use dashu_int::IBig;
use dashu_int::ops::{Abs, DivRem, UnsignedAbs};

use super::{Form, Numeric, POWERS_OF_TEN, count_digits, multiply, shift_left, ten_to};
use crate::error::SqlState;
use crate::{Error, Result};

/// A quotient has at least so many significant digits.
const MIN_QUOTIENT_DIGITS: i32 = 16;
const MAX_QUOTIENT_SCALE: i32 = 1_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rounding {
    /// Halves go away from zero.
    Nearest,
    Truncate,
    Floor,
    Ceiling,
}

impl Rounding {
    /// Whether a quotient that was truncated, and is not exact, moves one step away from zero.
    #[inline]
    fn goes_outwards(self, is_negative: bool, lost_half: bool) -> bool {
        match self {
            Self::Nearest => lost_half,
            Self::Truncate => false,
            Self::Floor => is_negative,
            Self::Ceiling => !is_negative,
        }
    }
}

// These can fail, so they cannot be the operators of the same names.
#[allow(clippy::should_implement_trait)]
impl Numeric {
    #[inline]
    pub fn add(&self, other: &Self) -> Result<Self> {
        let small =
            self.align_small(other).and_then(|(ours, theirs, scale)| Some(Self::new(ours.checked_add(theirs)?, scale)));
        small.map_or_else(|| self.add_rare(other), Ok)
    }

    #[cold]
    fn add_rare(&self, other: &Self) -> Result<Self> {
        match self.align_big(other) {
            Some((ours, theirs, scale)) => Self::from_big(ours + theirs, scale.into()),
            None if self.is_finite() => Ok(other.clone()),
            None if other.is_finite() || self == other => Ok(self.clone()),
            None => Ok(Self::NAN),
        }
    }

    #[inline]
    pub fn sub(&self, other: &Self) -> Result<Self> {
        self.add(&other.neg())
    }

    #[inline]
    pub fn neg(&self) -> Self {
        match self.0 {
            Form::Small(coefficient, scale) if coefficient != i128::MIN => Self::new(-coefficient, scale),
            Form::Infinity => Self::NEG_INFINITY,
            Form::NegativeInfinity => Self::INFINITY,
            _ => self.neg_rare(),
        }
    }

    #[cold]
    fn neg_rare(&self) -> Self {
        let Some((coefficient, scale)) = self.big() else { return Self::NAN };
        Self::from_big(-coefficient, scale.into()).expect("the limits are the same for either sign")
    }

    #[inline]
    pub fn abs(&self) -> Self {
        if self.signum() < 0 { self.neg() } else { self.clone() }
    }

    #[inline]
    pub fn mul(&self, other: &Self) -> Result<Self> {
        if let (Some((ours, our_scale)), Some((theirs, their_scale))) = (self.small(), other.small())
            && our_scale + their_scale <= Self::MAX_SCALE
            && let Some(product) = multiply(ours, theirs)
        {
            return Ok(Self::new(product, our_scale + their_scale));
        }
        self.mul_rare(other)
    }

    #[cold]
    fn mul_rare(&self, other: &Self) -> Result<Self> {
        let (Some((ours, our_scale)), Some((theirs, their_scale))) = (self.big(), other.big()) else {
            return Ok(self.infinite_product(other));
        };
        let (mut product, scale) = (ours * theirs, our_scale + their_scale);
        if scale > Self::MAX_SCALE {
            product = divide_big(product, ten_to((scale - Self::MAX_SCALE).into()), Rounding::Nearest);
        }
        Self::from_big(product, scale.min(Self::MAX_SCALE).into())
    }

    /// The product of two numbers, of which at least one is not finite.
    fn infinite_product(&self, other: &Self) -> Self {
        match self.signum() * other.signum() {
            _ if self.is_nan() || other.is_nan() => Self::NAN,
            1 => Self::INFINITY,
            -1 => Self::NEG_INFINITY,
            _ => Self::NAN,
        }
    }

    #[inline]
    pub fn div(&self, divisor: &Self) -> Result<Self> {
        self.divide(divisor, self.quotient_scale(divisor), Rounding::Nearest)
    }

    /// The quotient, rounded to so many places.
    pub fn div_to(&self, divisor: &Self, scale: u16) -> Result<Self> {
        self.divide(divisor, scale.min(Self::MAX_SCALE), Rounding::Nearest)
    }

    /// The whole part of the quotient, which is SQL's `div`.
    pub fn div_trunc(&self, divisor: &Self) -> Result<Self> {
        self.divide(divisor, 0, Rounding::Truncate)
    }

    /// PostgreSQL counts in groups of four digits, and guesses from the first group of each operand where the quotient
    /// will start.
    #[inline]
    fn quotient_scale(&self, divisor: &Self) -> u16 {
        let ((weight, group), (divisor_weight, divisor_group)) = (self.first_group(), divisor.first_group());
        let scale = MIN_QUOTIENT_DIGITS - 4 * (weight - divisor_weight - i32::from(group <= divisor_group));
        scale.max(self.scale().max(divisor.scale()).into()).min(MAX_QUOTIENT_SCALE) as u16
    }

    /// The first digit in base 10,000 that is not zero, after the power of 10,000 that it stands for.
    #[inline]
    fn first_group(&self) -> (i32, u64) {
        let Some(magnitude) = self.magnitude() else { return (0, 0) };
        let weight = (magnitude - 1).div_euclid(4);
        let following = i32::from(self.scale()) + 4 * weight;
        let power = || POWERS_OF_TEN[following.unsigned_abs() as usize] as u128;
        let group = match &self.0 {
            Form::Small(coefficient, _) if following <= 0 => coefficient.unsigned_abs() * power(),
            Form::Small(coefficient, _) => divide_with_rest(coefficient.unsigned_abs(), power()).0,
            Form::Big(coefficient, _) => (&**coefficient / ten_to(following as u32)).abs().try_into().unwrap_or(0),
            _ => 0,
        };
        (weight, group as u64)
    }

    #[inline]
    fn divide(&self, divisor: &Self, scale: u16, rounding: Rounding) -> Result<Self> {
        let places = i32::from(scale) + i32::from(divisor.scale()) - i32::from(self.scale());
        if let (Some((ours, _)), Some((theirs, _))) = (self.small(), divisor.small())
            && let Some(quotient) = divide_small(ours, places, theirs, rounding)
        {
            return Ok(Self::new(quotient, scale));
        }
        self.divide_rare(divisor, places, scale, rounding)
    }

    #[cold]
    fn divide_rare(&self, divisor: &Self, places: i32, scale: u16, rounding: Rounding) -> Result<Self> {
        match (self.big(), divisor.big()) {
            _ if self.is_nan() || divisor.is_nan() => Ok(Self::NAN),
            _ if divisor.is_zero() => Err(division_by_zero()),
            (Some((ours, _)), Some((theirs, _))) => {
                let (ours, theirs) = (ours * ten_to(places.max(0) as u32), theirs * ten_to(-places.min(0) as u32));
                Self::from_big(divide_big(ours, theirs, rounding), scale.into())
            }
            (Some(_), None) => Ok(Self::ZERO),
            (None, Some(_)) => Ok(self.infinite_product(divisor)),
            (None, None) => Ok(Self::NAN),
        }
    }

    /// It has the sign of `self`.
    pub fn rem(&self, divisor: &Self) -> Result<Self> {
        if let Some((ours, theirs, scale)) = self.align_small(divisor)
            && let Some(rest) = ours.checked_rem(theirs)
        {
            return Ok(Self::new(rest, scale));
        }
        match self.align_big(divisor) {
            _ if self.is_nan() || divisor.is_nan() => Ok(Self::NAN),
            _ if divisor.is_zero() => Err(division_by_zero()),
            Some((ours, theirs, scale)) => Self::from_big(ours % theirs, scale.into()),
            None if self.is_finite() => Ok(self.clone()),
            None => Ok(Self::NAN),
        }
    }

    /// With exactly so many places. A negative number of them rounds to tens, hundreds and so on.
    #[inline]
    pub fn round(&self, places: i32, rounding: Rounding) -> Result<Self> {
        let places = places.clamp(-Self::MAX_MAGNITUDE - 1, Self::MAX_SCALE.into());
        let added = places - i32::from(self.scale());
        let small = self.small().and_then(|(coefficient, _)| match u32::try_from(added) {
            Ok(added) => shift_left(coefficient, added),
            Err(_) => shift_left(divide_small(coefficient, added, 1, rounding)?, -places.min(0) as u32),
        });
        match small {
            Some(coefficient) => Ok(Self::new(coefficient, places.max(0) as u16)),
            None => self.round_rare(places, added, rounding),
        }
    }

    #[cold]
    fn round_rare(&self, places: i32, added: i32, rounding: Rounding) -> Result<Self> {
        let Some((coefficient, _)) = self.big() else { return Ok(self.clone()) };
        let power = ten_to(added.unsigned_abs());
        let rounded = if added >= 0 { coefficient * power } else { divide_big(coefficient, power, rounding) };
        Self::from_big(rounded, places.into())
    }

    /// The same number, with no zeros at the end of its fraction.
    pub fn trim_scale(&self) -> Self {
        let zeros = match &self.0 {
            Form::Small(0, _) => return Self::ZERO,
            Form::Small(coefficient, scale) => {
                let powers = POWERS_OF_TEN[1..].iter().take((*scale).into());
                powers.take_while(|&&power| divide_with_rest(coefficient.unsigned_abs(), power as u128).1 == 0).count()
            }
            Form::Big(coefficient, _) => {
                coefficient.to_string().bytes().rev().take_while(|&digit| digit == b'0').count()
            }
            _ => 0,
        };
        let places = (i32::from(self.scale()) - zeros as i32).max(0);
        self.round(places, Rounding::Truncate).expect("a number that is truncated does not grow")
    }
}

/// Dividing 128 bits is a call to a library, which most operands can do without.
#[inline]
fn divide_with_rest(dividend: u128, divisor: u128) -> (u128, u128) {
    let quotient = match (u64::try_from(dividend), u64::try_from(divisor)) {
        (Ok(dividend), Ok(divisor)) => (dividend / divisor).into(),
        _ => dividend / divisor,
    };
    (quotient, dividend - quotient * divisor)
}

/// `dividend * 10^places / divisor`, if it fits. It is a long division that takes as many places at a time as it can, so
/// only the result has to fit, and not the product.
#[inline]
fn divide_small(dividend: i128, places: i32, divisor: i128, rounding: Rounding) -> Option<i128> {
    let is_negative = (dividend < 0) != (divisor < 0);
    let divisor = shift_left(divisor, -places.min(0) as u32).filter(|&divisor| divisor != 0)?.unsigned_abs();
    let (mut quotient, mut rest, mut places) = (0_i128, dividend.unsigned_abs(), places.max(0) as u32);
    loop {
        let step = places.min(38_u32.saturating_sub(count_digits(rest)));
        if step == 0 && places > 0 {
            return None;
        }
        let digits;
        (digits, rest) = divide_with_rest(rest * POWERS_OF_TEN[step as usize] as u128, divisor);
        quotient = shift_left(quotient, step)?.checked_add_unsigned(digits)?;
        places -= step;
        if places == 0 {
            break;
        }
    }
    let step = rest != 0 && rounding.goes_outwards(is_negative, rest >= divisor - rest);
    quotient.checked_add(step.into()).map(|quotient| if is_negative { -quotient } else { quotient })
}

fn divide_big(dividend: IBig, divisor: IBig, rounding: Rounding) -> IBig {
    let is_negative = dividend.sign() != divisor.sign();
    let divisor = divisor.unsigned_abs();
    let (quotient, rest) = dividend.unsigned_abs().div_rem(&divisor);
    let step = !rest.is_zero() && rounding.goes_outwards(is_negative, rest << 1 >= divisor);
    let quotient = IBig::from(quotient + u8::from(step));
    if is_negative { -quotient } else { quotient }
}

#[cold]
fn division_by_zero() -> Error {
    Error::invalid(SqlState::DIVISION_BY_ZERO, "division by zero")
}
