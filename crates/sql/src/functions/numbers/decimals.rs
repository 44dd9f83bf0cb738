//! Functions of decimals whose results are exact.
//!
//! A decimal is held as an integer, and its column's scale says where the point is. So each function comes with the
//! rule for its result's type.

use datafusion::arrow::array::ArrayRef;
use datafusion::arrow::datatypes::{DataType, i256};
use datafusion::common::ScalarValue;
use silt_core::Result;

use super::bucket;
use super::template::{self, Printed};
use crate::functions::Call;
use crate::functions::arithmetic::{division_by_zero, exact_scale, overflow};
use crate::functions::overloads::{Argument, Returns};
use crate::functions::signature::Type;

pub(super) const MAX_DIGITS: i8 = 38;
/// `round(x, 30)` adds no zeros beyond this many places, because they would leave no room before the point.
const MAX_PADDED_SCALE: i8 = 20;

pub(crate) const LIKE_ARGUMENT: Returns = Returns::computed(Type::Numeric, |arguments| arguments[0].ty.clone());
pub(crate) const WHOLE: Returns = Returns::computed(Type::Numeric, |_| DataType::Decimal128(38, 0));
pub(crate) const ROUNDED: Returns = Returns::computed(Type::Numeric, rounded_type);
pub(crate) const COMMON_SCALE: Returns =
    Returns::computed(Type::Numeric, |arguments| DataType::Decimal128(38, greatest_scale(arguments)));

pub(super) fn scale_of(ty: &DataType) -> i8 {
    exact_scale(ty).unwrap_or(0)
}

pub(super) fn greatest_scale(arguments: &[Argument<'_>]) -> i8 {
    arguments.iter().map(|argument| scale_of(&argument.ty)).max().unwrap_or(0)
}

/// The scales of the first `N` arguments.
pub(super) fn scales<const N: usize>(call: &Call) -> [i8; N] {
    std::array::from_fn(|index| scale_of(call.arguments.arg_fields[index].data_type()))
}

/// The result has the places that are asked for, if that is a literal. Otherwise it keeps those of the argument.
fn rounded_type(arguments: &[Argument<'_>]) -> DataType {
    let DataType::Decimal128(precision, own_scale) = arguments[0].ty else { return DataType::Decimal128(20, 0) };
    let scale = match arguments.get(1).map(|places| places.literal) {
        None => 0,
        Some(Some(&ScalarValue::Int64(Some(places)))) => places.clamp(0, own_scale.max(MAX_PADDED_SCALE).into()) as i8,
        Some(_) => own_scale,
    };
    // It may stand for a cast to more digits, such as `numeric(65,30)`.
    if precision as i8 == MAX_DIGITS && own_scale > MAX_PADDED_SCALE {
        return DataType::Decimal128(precision, scale);
    }
    // Rounding up can add a digit.
    DataType::Decimal128((precision as i8 - own_scale + 1 + scale).min(MAX_DIGITS) as u8, scale)
}

#[derive(Clone, Copy)]
pub enum Rounding {
    HalfAwayFromZero,
    TowardsZero,
    Down,
    Up,
}

/// To a whole number, or to as many places as the second argument says.
pub fn round(call: &Call, rounding: Rounding) -> Result<ArrayRef> {
    let ([scale], result_scale) = (scales(call), scale_of(call.result_type()));
    let to_places = |value: i128, places: i32| {
        let places = places.clamp(-2 * i32::from(MAX_DIGITS), scale.into());
        // A unit too large to hold is more than twice any value.
        let unit = ten_to(i32::from(scale) - places).ok();
        let (units, rest) = unit.map_or((0, value), |unit| (value / unit, value % unit));
        let goes_outwards = match rounding {
            Rounding::HalfAwayFromZero => unit.is_some_and(|unit| rest.abs() >= unit - rest.abs()),
            Rounding::TowardsZero => false,
            Rounding::Down => rest < 0,
            Rounding::Up => rest > 0,
        };
        match units + i128::from(goes_outwards) * rest.signum() {
            0 => Ok(0),
            units => fitting(units.checked_mul(ten_to(i32::from(result_scale) - places)?)),
        }
    };
    if call.argument_count() == 1 { call.map1(|value| to_places(value, 0)) } else { call.map2(to_places) }
}

/// Applies a function of two integers to two decimals, once they have the scale of the result.
pub(crate) fn at_common_scale(call: &Call, function: fn(i128, i128) -> Result<i128>) -> Result<ArrayRef> {
    let ([left, right], scale) = (scales(call), scale_of(call.result_type()));
    call.map2(|a, b| {
        let (a, b) = (widened(a, scale - left).to_i128(), widened(b, scale - right).to_i128());
        fitting(function(a.ok_or_else(overflow)?, b.ok_or_else(overflow)?)?.into())
    })
}

/// The quotient, without its fraction.
pub(crate) fn div(call: &Call) -> Result<ArrayRef> {
    let [left, right] = scales(call);
    call.map2(|dividend, divisor| {
        let quotient = widened(dividend, right).checked_div(widened(divisor, left)).ok_or_else(division_by_zero)?;
        fitting(quotient.to_i128())
    })
}

/// The fewest places that hold the value.
pub(crate) fn min_scale(call: &Call) -> Result<ArrayRef> {
    let [scale] = scales(call).map(i32::from);
    call.map1(|value: i128| {
        let zeros = (1..=scale).take_while(|&zeros| ten_to(zeros).is_ok_and(|unit| value % unit == 0)).count();
        Ok(scale - zeros as i32)
    })
}

pub(crate) fn width_bucket(call: &Call) -> Result<ArrayRef> {
    let scales: [_; 3] = scales(call);
    let scale = scales.into_iter().max().unwrap_or(0);
    call.map4(|value: i128, first: i128, last: i128, count: i32| {
        let [value, first, last] = [0, 1, 2].map(|at| widened([value, first, last][at], scale - scales[at]));
        let spread = (value - first).checked_mul(count.into()).ok_or_else(overflow)?;
        bucket(value, first, last, count, || (spread / (last - first)).as_i128() as i32)
    })
}

/// With so many more places. Twice 38 digits always fit.
fn widened(value: i128, places: i8) -> i256 {
    i256::from_i128(value) * i256::from_i128(10_i128.pow(places as u32))
}

pub(super) fn ten_to(exponent: i32) -> Result<i128> {
    u32::try_from(exponent).ok().and_then(|exponent| 10_i128.checked_pow(exponent)).ok_or_else(overflow)
}

pub(super) fn fitting(value: Option<i128>) -> Result<i128> {
    value.filter(|value| value.unsigned_abs() < 10_u128.pow(MAX_DIGITS as u32)).ok_or_else(overflow)
}

pub(crate) fn to_char(call: &Call) -> Result<ArrayRef> {
    let [scale] = scales(call);
    call.map2(|unscaled, text| template::to_char(Printed::Exact { unscaled, scale }, text))
}
