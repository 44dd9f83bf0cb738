//! Powers, roots and logarithms of decimals, with every digit right.
//!
//! They are computed in binary floats of 192 bits, and then rounded. All the values of a column share one scale, so a
//! result has 16 places, like a quotient. If the arguments are literals the result is known while planning, and gets
//! the places that its size calls for, as in PostgreSQL.

use dashu_float::FBig;
use dashu_float::ops::Abs;
use dashu_float::round::mode::HalfAway;
use datafusion::arrow::array::ArrayRef;
use datafusion::arrow::datatypes::DataType;
use datafusion::common::ScalarValue;
use silt_core::Result;

use super::decimals::{MAX_DIGITS, fitting, greatest_scale, scale_of, scales, ten_to};
use super::{check_logarithm, check_power, check_square_root};
use crate::functions::Call;
use crate::functions::arithmetic::{QUOTIENT_SCALE, division_by_zero, overflow};
use crate::functions::overloads::Argument;

type Real = FBig<HalfAway>;
/// 38 digits take 127 bits. The rest absorb the errors of the steps.
const PRECISION_BITS: usize = 192;
/// Beyond e to this power, or its inverse, nothing fits in 38 digits.
const MAX_EXPONENT: f64 = 100.0;

/// A function of one or two numbers.
pub type NumericFormula = fn(&[Real]) -> Result<Real>;

pub fn sqrt(arguments: &[Real]) -> Result<Real> {
    check_square_root(roughly(&arguments[0]))?;
    Ok(arguments[0].sqrt())
}

pub fn exp(arguments: &[Real]) -> Result<Real> {
    within_reach(roughly(&arguments[0]), || arguments[0].exp())
}

pub(crate) fn ln(arguments: &[Real]) -> Result<Real> {
    check_logarithm(roughly(&arguments[0]))?;
    Ok(arguments[0].ln())
}

/// Of the last argument, to the base of the first, or to base 10.
pub fn log(arguments: &[Real]) -> Result<Real> {
    let (base, value) = arguments.split_at(arguments.len() - 1);
    let divisor = if base.is_empty() { real(10, 0)?.ln() } else { ln(base)? };
    let dividend = ln(value)?;
    if divisor == Real::ZERO { Err(division_by_zero()) } else { Ok(dividend / divisor) }
}

pub fn power(arguments: &[Real]) -> Result<Real> {
    let (base, exponent) = (&arguments[0], &arguments[1]);
    let is_whole = exponent.fract() == Real::ZERO;
    check_power(roughly(base), roughly(exponent), is_whole)?;
    if *base == Real::ZERO {
        return real((*exponent == Real::ZERO).into(), 0);
    }
    // A float would take a base that is very near 1 for 1.
    let above_one = roughly(&(base.clone().abs() - Real::ONE));
    let logarithm = if above_one.abs() < 0.5 { above_one.ln_1p() } else { roughly(base).abs().ln() };
    within_reach(roughly(exponent) * logarithm, || match is_whole {
        true => base.powi(exponent.to_int().value()),
        false => (base.ln() * exponent).exp(),
    })
}

/// Computes a result only if its natural logarithm is of a modest size. One far too small stands for any other.
fn within_reach(logarithm: f64, compute: impl FnOnce() -> Real) -> Result<Real> {
    if logarithm > MAX_EXPONENT {
        return Err(overflow());
    }
    Ok(if logarithm < -MAX_EXPONENT { real(1, MAX_DIGITS)?.sqr() } else { compute() })
}

pub fn result_type(formula: NumericFormula, arguments: &[Argument<'_>]) -> DataType {
    let literal = |argument: &Argument<'_>| match *argument.literal? {
        ScalarValue::Decimal128(value, _, scale) => real(value?, scale).ok(),
        ScalarValue::Int64(value) => real(value?.into(), 0).ok(),
        _ => None,
    };
    let literals: Option<Vec<_>> = arguments.iter().map(literal).collect();
    let size = literals.and_then(|literals| formula(&literals).ok()).map(|result| roughly(&result).abs());
    let scale = greatest_scale(arguments).max(QUOTIENT_SCALE);
    let scale = size.filter(|&size| size != 0.0).map_or(scale, |size| {
        let whole_digits = size.log10().floor() as i8 + 1;
        scale.max(QUOTIENT_SCALE - whole_digits).min(MAX_DIGITS - whole_digits).clamp(0, MAX_DIGITS)
    });
    DataType::Decimal128(MAX_DIGITS as u8, scale)
}

pub fn compute(formula: NumericFormula, call: &Call) -> Result<ArrayRef> {
    let scale = scale_of(call.result_type());
    let unit = real(ten_to(scale.into())?, 0)?;
    let rounded = |arguments: &[Real]| {
        let result = formula(arguments)?;
        let unscaled = fitting((&result * &unit).to_int().value().try_into().ok())?;
        // Only a result of literals gets every place there is, and it should have had more.
        let has_lost_digits = scale == MAX_DIGITS && result != Real::ZERO && unscaled.abs() < ten_to(15)?;
        if has_lost_digits { Err(overflow()) } else { Ok(unscaled) }
    };
    if call.argument_count() == 1 {
        let [scale] = scales(call);
        return call.map1(|value| rounded(&[real(value, scale)?]));
    }
    let [left, right] = scales(call);
    call.map2(|a, b| rounded(&[real(a, left)?, real(b, right)?]))
}

fn real(unscaled: i128, scale: i8) -> Result<Real> {
    Ok(Real::from(unscaled).with_precision(PRECISION_BITS).value() / Real::from(ten_to(scale.into())?))
}

fn roughly(value: &Real) -> f64 {
    value.to_f64().value()
}
