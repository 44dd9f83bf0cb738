//! To and from integers, floats and decimals of a fixed scale, as PostgreSQL's casts convert.

use super::{Form, Numeric, POWERS_OF_TEN, Rounding};
use crate::error::SqlState;
use crate::{Error, Result};

/// A double holds every power of ten up to this one exactly.
const MAX_EXACT_POWER: u16 = 22;

impl From<i64> for Numeric {
    #[inline]
    fn from(int: i64) -> Self {
        Self::new(int.into(), 0)
    }
}

impl From<i128> for Numeric {
    #[inline]
    fn from(int: i128) -> Self {
        Self::new(int, 0)
    }
}

impl Numeric {
    /// It keeps 15 digits.
    pub fn from_f64(float: f64) -> Self {
        Self::from_float(float, f64::DIGITS)
    }

    /// It keeps 6 digits.
    pub fn from_f32(float: f32) -> Self {
        Self::from_float(float.into(), f32::DIGITS)
    }

    fn from_float(float: f64, digits: u32) -> Self {
        let text = format!("{float:.*e}", digits as usize - 1);
        Self::parse(text.as_bytes()).expect("every float is within the limits").trim_scale()
    }

    /// The nearest double.
    #[inline]
    pub fn to_f64(&self) -> Result<f64> {
        match self.0 {
            // Both operands are exact, so the one rounding is right.
            Form::Small(coefficient, scale @ ..=MAX_EXACT_POWER) if coefficient.unsigned_abs() < 1 << 53 => {
                Ok(coefficient as i64 as f64 / POWERS_OF_TEN[usize::from(scale)] as f64)
            }
            _ => self.to_float("double precision"),
        }
    }

    pub fn to_f32(&self) -> Result<f32> {
        self.to_float("real")
    }

    fn to_float<F: std::str::FromStr + Copy + Into<f64>>(&self, name: &str) -> Result<F> {
        let is_in_range = |float: f64| float.is_finite() == self.is_finite() && (float == 0.0) == self.is_zero();
        let float = self.to_string().parse().ok().filter(|&float: &F| is_in_range(float.into()));
        float.ok_or_else(|| Error::invalid(SqlState::OUT_OF_RANGE, format!("value out of range for type {name}")))
    }

    /// The nearest integer.
    #[inline]
    pub fn to_i64(&self) -> Result<i64> {
        match self.round(0, Rounding::Nearest)?.small().and_then(|(whole, _)| whole.try_into().ok()) {
            Some(int) => Ok(int),
            None if self.is_nan() => Err(Error::unsupported("cannot convert NaN to an integer")),
            None if !self.is_finite() => Err(Error::unsupported("cannot convert infinity to an integer")),
            None => Err(Error::invalid(SqlState::OUT_OF_RANGE, "bigint out of range")),
        }
    }

    /// The unscaled value of the nearest `NUMERIC(precision, scale)`, which is always finite.
    #[inline]
    pub fn to_decimal(&self, precision: u8, scale: u8) -> Result<i128> {
        match self.round(scale.into(), Rounding::Nearest)?.small() {
            Some((unscaled, _)) if unscaled.unsigned_abs() < POWERS_OF_TEN[usize::from(precision)] as u128 => {
                Ok(unscaled)
            }
            _ => Err(self.overflows_field(precision, scale)),
        }
    }

    #[cold]
    fn overflows_field(&self, precision: u8, scale: u8) -> Error {
        let limit = match self.is_finite() {
            true => format!("must be below 10^{}", i32::from(precision) - i32::from(scale)),
            false => format!("cannot be {self}"),
        };
        Error::invalid(
            SqlState::OUT_OF_RANGE,
            format!("numeric field overflow: a NUMERIC({precision},{scale}) {limit}"),
        )
    }
}
