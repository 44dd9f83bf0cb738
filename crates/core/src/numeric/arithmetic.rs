//! Arithmetic, with the scales that PostgreSQL gives its results. Each operation tries 128 bits first.

use dashu_int::IBig;
use dashu_int::ops::{Abs, DivRem, UnsignedAbs};

use super::small::{self, divide_with_rest};
use super::{Form, Numeric, POWERS_OF_TEN, Rounding, ten_to};
use crate::error::SqlState;
use crate::{Error, Result};

// These can fail, so they cannot be the operators of the same names.
#[allow(clippy::should_implement_trait)]
impl Numeric {
    #[inline]
    pub fn add(&self, other: &Self) -> Result<Self> {
        self.with_small(other, small::add).map_or_else(|| self.add_rare(other), |sum| Ok(sum.into()))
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
        self.with_small(other, small::mul).map_or_else(|| self.mul_rare(other), |product| Ok(product.into()))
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
        let scale =
            small::quotient_scale([self.first_group(), divisor.first_group()], self.scale().max(divisor.scale()));
        self.divide(divisor, scale, Rounding::Nearest)
    }

    /// The quotient, rounded to so many places.
    pub fn div_to(&self, divisor: &Self, scale: u16) -> Result<Self> {
        self.divide(divisor, scale.min(Self::MAX_SCALE), Rounding::Nearest)
    }

    /// The whole part of the quotient, which is SQL's `div`.
    pub fn div_trunc(&self, divisor: &Self) -> Result<Self> {
        self.divide(divisor, 0, Rounding::Truncate)
    }

    /// As [`small::first_group`].
    #[inline]
    fn first_group(&self) -> (i32, u64) {
        let Form::Big(coefficient, scale) = &self.0 else { return self.small().map_or((0, 0), small::first_group) };
        let weight = (self.magnitude().unwrap_or_default() - 1).div_euclid(4);
        let following = i32::from(*scale) + 4 * weight;
        (weight, (&**coefficient / ten_to(following as u32)).abs().try_into().unwrap_or(0))
    }

    #[inline]
    fn divide(&self, divisor: &Self, scale: u16, rounding: Rounding) -> Result<Self> {
        let quotient = self.with_small(divisor, |dividend, divisor| small::divide(dividend, divisor, scale, rounding));
        quotient.map_or_else(|| self.divide_rare(divisor, scale, rounding), |quotient| Ok(quotient.into()))
    }

    #[cold]
    fn divide_rare(&self, divisor: &Self, scale: u16, rounding: Rounding) -> Result<Self> {
        let places = i32::from(scale) + i32::from(divisor.scale()) - i32::from(self.scale());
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
        if let Some(rest) = self.with_small(divisor, small::rem) {
            return Ok(rest.into());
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
        let rounded = self.small().and_then(|number| small::round(number, places, rounding));
        rounded.map_or_else(|| self.round_rare(places, rounding), |rounded| Ok(rounded.into()))
    }

    #[cold]
    fn round_rare(&self, places: i32, rounding: Rounding) -> Result<Self> {
        let places = places.clamp(-Self::MAX_MAGNITUDE - 1, Self::MAX_SCALE.into());
        let added = places - i32::from(self.scale());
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
