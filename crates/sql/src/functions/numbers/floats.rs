//! Functions of floats. A finite argument never gives an infinite result, nor one that has underflowed to zero.

use std::f64::consts::PI;

use silt_core::error::SqlState;
use silt_core::{Error, Result};

use super::{bucket, check_logarithm, check_power, check_square_root, out_of_range};

const RADIANS_PER_DEGREE: f64 = PI / 180.0;

/// Arrow orders a NaN by its sign, and PostgreSQL's are all the greatest.
pub(crate) fn one_nan(value: f64) -> f64 {
    if value.is_nan() { f64::NAN.abs() } else { value }
}

/// Applies a function that is defined wherever it does not give NaN.
pub(crate) fn within_domain(function: fn(f64) -> f64, value: f64) -> Result<f64> {
    match function(value) {
        result if result.is_nan() && !value.is_nan() => Err(out_of_range("input is")),
        result => Ok(one_nan(result)),
    }
}

/// Checks a result that is zero or infinite only if one of the arguments is.
fn representable(result: f64, arguments: &[f64]) -> Result<f64> {
    let are_ordinary = arguments.iter().all(|argument| argument.is_finite() && *argument != 0.0);
    if are_ordinary && (result.is_infinite() || result == 0.0) {
        let way = if result == 0.0 { "underflow" } else { "overflow" };
        return Err(Error::invalid(SqlState::OUT_OF_RANGE, format!("value out of range: {way}")));
    }
    Ok(one_nan(result))
}

pub fn sign(value: f64) -> Result<f64> {
    Ok(f64::from(i8::from(value > 0.0) - i8::from(value < 0.0)))
}

pub fn sqrt(value: f64) -> Result<f64> {
    check_square_root(value).map(|()| value.sqrt())
}

pub fn exp(value: f64) -> Result<f64> {
    representable(value.exp(), &[value])
}

pub(crate) fn ln(value: f64) -> Result<f64> {
    check_logarithm(value).map(|()| value.ln())
}

pub(crate) fn log10(value: f64) -> Result<f64> {
    check_logarithm(value).map(|()| value.log10())
}

pub fn power(base: f64, exponent: f64) -> Result<f64> {
    check_power(base, exponent, exponent.is_nan() || exponent.floor() == exponent)?;
    representable(base.powf(exponent), &[base, exponent])
}

pub(crate) fn degrees(radians: f64) -> Result<f64> {
    representable(radians / RADIANS_PER_DEGREE, &[radians])
}

pub(crate) fn radians(degrees: f64) -> Result<f64> {
    representable(degrees * RADIANS_PER_DEGREE, &[degrees])
}

pub(crate) fn width_bucket(value: f64, first: f64, last: f64, count: i32) -> Result<i32> {
    if value.is_nan() || !first.is_finite() || !last.is_finite() {
        return Err(Error::invalid(
            SqlState::INVALID_BUCKET,
            "the operand cannot be NaN, and the bounds must be finite",
        ));
    }
    bucket(value, first, last, count, || {
        // Halving keeps the differences of very large numbers finite.
        let half = if (last - first).is_finite() { 1.0 } else { 0.5 };
        Ok((f64::from(count) * ((value * half - first * half) / (last * half - first * half))) as i32)
    })
}
