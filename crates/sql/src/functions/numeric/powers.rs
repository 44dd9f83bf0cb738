//! Powers, roots and logarithms of `NUMERIC`, with every digit right.
//!
//! A result has the places that PostgreSQL 15 gives it: enough for 16 digits by a rough estimate of its size, no fewer than its
//! arguments have, and at most 1,000. The estimates are made in the same way, in groups of four digits, since they show in the text.

use std::f64::consts::{LN_10, LOG10_E};

use dashu_int::IBig;
use dashu_int::ops::{SquareRoot, UnsignedAbs};
use silt_core::error::SqlState;
use silt_core::numeric::Rounding;
use silt_core::{Error, Numeric, Result};

use super::reals::{Precision, rounded, ten_to};
use crate::functions::arithmetic::division_by_zero;
use crate::functions::numbers::{check_logarithm, check_power, check_square_root};

const ONE: Numeric = Numeric::new(1, 0);
const MIN_DIGITS: i32 = 16;
const MAX_PLACES: i32 = 1_000;
/// From here on, e to the power overflows, and its inverse is zero.
const MAX_EXPONENT: f64 = 6_000.0;
/// A whole power of up to this many digits is computed exactly, and then rounded.
const MAX_EXACT_DIGITS: u64 = 2_000;

/// The places of a result whose first digit is estimated to stand for `10^weight`.
fn places(weight: i32, arguments: &[&Numeric]) -> i32 {
    arguments.iter().map(|it| it.scale().into()).fold(MIN_DIGITS - weight, i32::max).min(MAX_PLACES)
}

/// The power of 10,000 that its first group of digits stands for.
fn group_weight(number: &Numeric) -> i32 {
    number.magnitude().map_or(0, |magnitude| (magnitude - 1).div_euclid(4))
}

/// An infinity if it is too large for a float.
fn roughly(number: &Numeric) -> f64 {
    Precision::for_result(0, 0).real(number).to_f64().value()
}

pub(crate) fn sqrt([value]: [Numeric; 1]) -> Result<Numeric> {
    check_square_root(value.signum().into())?;
    sqrt_to(&value, places(2 * group_weight(&value) + 1, &[&value]) as u16)
}

/// The value must not be negative.
pub(super) fn sqrt_to(value: &Numeric, places: u16) -> Result<Numeric> {
    let Some((coefficient, scale)) = value.big() else { return Ok(value.clone()) };
    let square = coefficient * ten_to(2 * (places + 1)) / ten_to(scale);
    Numeric::from_big(square.unsigned_abs().sqrt().into(), i64::from(places) + 1)?
        .round(places.into(), Rounding::Nearest)
}

pub(crate) fn exp([value]: [Numeric; 1]) -> Result<Numeric> {
    if !value.is_finite() {
        return Ok(if value.signum() < 0 { Numeric::ZERO } else { value });
    }
    let exponent = roughly(&value);
    let weight = (exponent.clamp(-MAX_EXPONENT, MAX_EXPONENT) * LOG10_E) as i32;
    let places = places(weight, &[&value]);
    if exponent.abs() >= MAX_EXPONENT {
        return out_of_reach(exponent, places);
    }
    rounded(&Precision::for_result(weight, places).real(&value).exp(), places)
}

/// The result whose logarithm is very far from zero.
fn out_of_reach(logarithm: f64, places: i32) -> Result<Numeric> {
    if logarithm > 0.0 {
        return Err(Error::invalid(SqlState::OUT_OF_RANGE, "value overflows numeric format"));
    }
    Ok(Numeric::new(0, places as u16))
}

/// The estimated weight of the logarithm of a positive number.
fn ln_weight(value: &Numeric) -> Result<i32> {
    if (Numeric::new(9, 1)..=Numeric::new(11, 1)).contains(value) {
        return Ok(value.sub(&ONE)?.magnitude().map_or(0, |magnitude| magnitude - 1));
    }
    // Only the first two groups count.
    let (coefficient, scale) = value.big().expect("the number is finite");
    let weight = 4 * (group_weight(value) - 1);
    let shift = i32::from(scale) + weight;
    let unit = IBig::from(10).pow(shift.unsigned_abs() as usize);
    let groups = if shift < 0 { coefficient * unit } else { coefficient / unit }.to_f64().value();
    Ok((groups.ln() + f64::from(weight) * LN_10).abs().log10() as i32)
}

pub(crate) fn ln([value]: [Numeric; 1]) -> Result<Numeric> {
    check_logarithm(value.signum().into())?;
    if !value.is_finite() {
        return Ok(value);
    }
    let weight = ln_weight(&value)?;
    ln_to(&value, weight, places(weight, &[&value]))
}

fn ln_to(value: &Numeric, weight: i32, places: i32) -> Result<Numeric> {
    rounded(&Precision::for_result(weight, places).ln(value)?, places)
}

pub(crate) fn log10([value]: [Numeric; 1]) -> Result<Numeric> {
    log([Numeric::new(10, 0), value])
}

pub(crate) fn log([base, value]: [Numeric; 2]) -> Result<Numeric> {
    if base.is_nan() || value.is_nan() {
        return Ok(Numeric::NAN);
    }
    check_logarithm(base.signum().min(value.signum()).into())?;
    match (base.is_finite(), value.is_finite()) {
        (false, false) => return Ok(Numeric::NAN),
        (false, true) => return Ok(Numeric::ZERO),
        (true, false) => return Ok(value),
        _ if base == ONE => return Err(division_by_zero()),
        _ => {}
    }
    let weight = ln_weight(&value)? - ln_weight(&base)?;
    let places = places(weight, &[&base, &value]);
    let precision = Precision::for_result(weight, places);
    rounded(&(precision.ln(&value)? / precision.ln(&base)?), places)
}

pub(crate) fn power([base, exponent]: [Numeric; 2]) -> Result<Numeric> {
    if base.is_nan() || exponent.is_nan() {
        return Ok(if base == ONE || exponent.is_zero() { ONE } else { Numeric::NAN });
    }
    let is_whole = exponent.trim_scale().scale() == 0;
    check_power(base.signum().into(), exponent.signum().into(), is_whole)?;
    let is_odd = is_whole && exponent.is_finite() && !exponent.rem(&Numeric::new(2, 0))?.is_zero();
    let size = match exponent.to_i64().ok().and_then(|it| i32::try_from(it).ok()).filter(|_| is_whole) {
        _ if !base.is_finite() || !exponent.is_finite() => power_at_infinity(&base.abs(), &exponent),
        Some(exponent) => whole_power(&base.abs(), exponent)?,
        None if base.is_zero() => Numeric::new(0, MIN_DIGITS as u16),
        None => real_power(&base.abs(), &exponent)?,
    };
    Ok(if is_odd && base.signum() < 0 { size.neg() } else { size })
}

fn power_at_infinity(base: &Numeric, exponent: &Numeric) -> Numeric {
    match (*base > ONE) == (exponent.signum() > 0) {
        _ if *base == ONE || exponent.is_zero() => ONE,
        true => Numeric::INFINITY,
        false => Numeric::ZERO,
    }
}

fn whole_power(base: &Numeric, exponent: i32) -> Result<Numeric> {
    let places = places(0, &[base]);
    let (coefficient, scale) = base.big().expect("the number is finite");
    let (times, digits) = (exponent.unsigned_abs(), base.magnitude().unwrap_or(0).max(0) + i32::from(scale));
    if base.is_zero() {
        return Numeric::new((exponent == 0).into(), 0).round(places, Rounding::Nearest);
    } else if digits as u64 * u64::from(times) <= MAX_EXACT_DIGITS {
        let exact = Numeric::from_big(coefficient.pow(times as usize), i64::from(scale) * i64::from(times))?;
        return if exponent < 0 { ONE.div_to(&exact, places as u16) } else { exact.round(places, Rounding::Nearest) };
    }
    let weight = Precision::for_result(0, 0).ln(base)?.to_f64().value() * f64::from(exponent) * LOG10_E;
    if !(f64::from(-MAX_PLACES - 1)..=Numeric::MAX_MAGNITUDE.into()).contains(&weight) {
        return out_of_reach(weight, places);
    }
    crate::cancel::check()?;
    rounded(&Precision::for_result(weight as i32, places).real(base).powi(exponent.into()), places)
}

fn real_power(base: &Numeric, exponent: &Numeric) -> Result<Numeric> {
    // The estimate has about eight digits.
    let weight_of_ln = ln_weight(base)?;
    let rough_places = (8 - weight_of_ln).clamp(0, (Numeric::MAX_SCALE - 100).into());
    let rough_ln = ln_to(base, weight_of_ln, rough_places)?;
    let estimate = roughly(&rough_ln.mul(exponent)?.round(rough_places, Rounding::Nearest)?);
    if estimate.abs() >= MAX_EXPONENT {
        return out_of_reach(estimate, MAX_PLACES);
    }
    let weight = (estimate * LOG10_E) as i32;
    let places = places(weight, &[base, exponent]);
    let precision = Precision::for_result(weight, places);
    rounded(&(precision.ln(base)? * precision.real(exponent)).exp(), places)
}
