//! Functions of `NUMERIC` whose results are exact.
//!
//! A result is a decimal if its scale is known while planning and it is sure to fit, and otherwise a plain `NUMERIC`.

use dashu_int::ops::Gcd;
use dashu_int::{IBig, UBig};
use datafusion::arrow::array::ArrayRef;
use datafusion::arrow::datatypes::{DECIMAL128_MAX_PRECISION, DataType};
use datafusion::common::ScalarValue;
use silt_core::error::SqlState;
use silt_core::numeric::{Rounding, small};
use silt_core::{Error, Numeric, Result};

use super::Numbers;
use super::reals::ten_to;
use crate::functions::Call;
use crate::functions::numbers::template::{self, Printed};
use crate::functions::numbers::{bucket, out_of_range};
use crate::functions::overloads::{Argument, Returns};
use crate::functions::signature::Type;
use crate::types::NUMERIC;

/// The next has more digits than a `NUMERIC` holds.
const MAX_FACTORIAL: i64 = 32_177;

pub(crate) const LIKE_ARGUMENT: Returns = Returns::computed(Type::Numeric, |arguments| arguments[0].ty.clone());
pub(crate) const ROUNDED: Returns = Returns::computed(Type::Numeric, rounded_type);

fn rounded_type(arguments: &[Argument<'_>]) -> DataType {
    let DataType::Decimal128(precision, scale) = arguments[0].ty else { return NUMERIC };
    let places = match arguments.get(1).map(|places| places.literal) {
        None => 0,
        Some(Some(&ScalarValue::Int64(Some(places)))) => places,
        Some(_) => return NUMERIC,
    };
    // Rounding up can add a digit.
    let whole_digits = i64::from(precision) - i64::from(scale) + i64::from(places < scale.into());
    match u8::try_from(whole_digits.saturating_add(places.max(0))) {
        Ok(digits @ 1..=DECIMAL128_MAX_PRECISION) => DataType::Decimal128(digits, places.max(0) as i8),
        _ => NUMERIC,
    }
}

/// To a whole number, or to as many places as the second argument says.
pub(crate) fn round(call: &Call, rounding: Rounding) -> Result<ArrayRef> {
    match call.argument_count() {
        1 => call.map_small_numbers(|[value]| small::round(value, 0, rounding), |[value]| value.round(0, rounding)),
        _ => call.map_small_numbers(
            |[value, (places, _)]| small::round(value, places.try_into().ok()?, rounding),
            |[value, places]| value.round(integer(&places)?, rounding),
        ),
    }
}

fn integer(number: &Numeric) -> Result<i32> {
    i32::try_from(number.to_i64()?).map_err(|_| out_of_range("integer"))
}

pub(super) fn fit([value, precision, scale]: [Numeric; 3]) -> Result<Numeric> {
    let (precision, scale) = (integer(&precision)?, integer(&scale)?);
    let rounded = value.round(scale, Rounding::Nearest)?;
    let is_infinite = !value.is_finite() && !value.is_nan();
    if is_infinite || rounded.magnitude().is_some_and(|digits| digits > precision.saturating_sub(scale)) {
        return Err(Error::invalid(SqlState::OUT_OF_RANGE, "numeric field overflow"));
    }
    Ok(rounded)
}

pub(crate) fn sign([value]: [Numeric; 1]) -> Result<Numeric> {
    Ok(if value.is_nan() { value } else { Numeric::new(value.signum().into(), 0) })
}

pub(crate) fn scale(value: &Numeric) -> Option<i32> {
    value.is_finite().then(|| value.scale().into())
}

pub(crate) fn gcd([left, right]: [Numeric; 2]) -> Result<Numeric> {
    let Some(((ours, our_scale), (theirs, their_scale))) = left.big().zip(right.big()) else { return Ok(Numeric::NAN) };
    let scale = our_scale.max(their_scale);
    let (ours, theirs) = (ours * ten_to(scale - our_scale), theirs * ten_to(scale - their_scale));
    let divisor = if ours.is_zero() && theirs.is_zero() { UBig::ZERO } else { ours.gcd(theirs) };
    Numeric::from_big(divisor.into(), scale.into())
}

pub(crate) fn lcm([left, right]: [Numeric; 2]) -> Result<Numeric> {
    let divisor = gcd([left.clone(), right.clone()])?;
    if divisor.is_zero() {
        return Ok(divisor);
    }
    left.div_trunc(&divisor)?.mul(&right)?.abs().round(divisor.scale().into(), Rounding::Nearest)
}

pub(crate) fn factorial(n: i64) -> Result<Numeric> {
    if !(0..=MAX_FACTORIAL).contains(&n) {
        return Err(out_of_range("the argument of factorial is"));
    }
    crate::cancel::check()?;
    Numeric::from_big((1..=n).fold(IBig::ONE, |product, factor| product * factor), 0)
}

pub(crate) fn width_bucket([value, first, last, count]: [Numeric; 4]) -> Result<i32> {
    if value.is_nan() || !first.is_finite() || !last.is_finite() {
        let message = "the operand cannot be NaN, and the bounds must be finite";
        return Err(Error::invalid(SqlState::INVALID_BUCKET, message));
    }
    let whole_buckets = || integer(&value.sub(&first)?.mul(&count)?.div_trunc(&last.sub(&first)?)?);
    bucket(&value, &first, &last, integer(&count)?, whole_buckets)
}

pub(crate) fn to_char(call: &Call) -> Result<ArrayRef> {
    let (values, templates) = (call.borrowed_array(0)?, call.borrowed_array(1)?);
    let (numbers, template) = (Numbers::of(values)?, <&str as crate::functions::rowwise::Input>::reader(templates));
    call.map_rows(&[values, templates], |row| template::to_char(Printed::Exact(&numbers.get(row)?), template(row)))
}
