//! Arithmetic on decimals in which a small quotient keeps its digits from one step to the next.
//!
//! A quotient has 16 places, so that of `1 / 3e15` has one digit, and a product would enlarge the error of its rounding. The planner
//! therefore makes one call of the whole expression, with its steps in postfix order and the scale that each step's type has:
//!
//! ```text
//! a / b * c      numeric_formula('v v /16 v *16', 0::numeric(38,16), a, b, c)
//! ```
//!
//! A step of ordinary size is rounded to its scale, exactly as its operator would round it. So it equals the same quotient in a subquery.

use std::sync::Arc;

use datafusion::arrow::array::{ArrayRef, AsArray, Decimal128Array, Float64Array};
use datafusion::arrow::datatypes::{DataType, Decimal128Type, i256};
use itertools::Itertools;
use silt_core::{Error, Result};

use super::arithmetic::{division_by_zero, exact_scale, overflow, power_of_ten, quotient, rounded};
use super::{Call, Function, LazyUdf, Nulls};
use crate::types::convert::nearest_float;

/// The step that takes the next operand.
pub const OPERAND: &str = "v";
/// A step that has fewer digits than this at its scale is small.
pub const MIN_DIGITS: i8 = 13;
/// A small step gets more places until it has this many digits, which is the most that PostgreSQL adds to a quotient.
const SMALL_DIGITS: i8 = 20;
/// With this many more places, any other operand still fits in 256 bits.
const MAX_EXTRA_PLACES: i8 = 36;

/// `numeric_formula(steps, 0::type, operands…)`. The type is a decimal or a `DOUBLE PRECISION`.
pub static NUMERIC_FORMULA: LazyUdf = LazyUdf::new(|| {
    Function::udf("numeric_formula", Nulls::IfAnyArgumentIs, |types| types.get(1).copied().cloned(), compute)
});

#[derive(Clone, Copy)]
struct Scaled {
    unscaled: i128,
    scale: i8,
}

impl Scaled {
    /// The unscaled value at a scale that is no less than its own.
    fn widened(self, scale: i8) -> Result<i256> {
        i256::from_i128(self.unscaled).checked_mul(power_of_ten(scale - self.scale)?).ok_or_else(overflow)
    }

    fn at(self, scale: i8) -> Result<i128> {
        shifted(i256::from_i128(self.unscaled), i16::from(scale) - i16::from(self.scale))
    }
}

/// `value × 10^shift`, rounded.
fn shifted(value: i256, shift: i16) -> Result<i128> {
    match i8::try_from(shift.abs()).map_err(|_| overflow()).and_then(power_of_ten) {
        Ok(power) if shift < 0 => rounded(value, power),
        Err(_) if shift < 0 => Ok(0),
        power => rounded(value.checked_mul(power?).ok_or_else(overflow)?, i256::ONE),
    }
}

/// The result of one step, given how to round it to any scale.
fn settle(scale: i8, at: impl Fn(i8) -> Result<i128>) -> Result<Scaled> {
    let digits = |unscaled: i128| unscaled.unsigned_abs().checked_ilog10().map_or(0, |log| log as i8 + 1);
    let mut result = Scaled { unscaled: at(scale)?, scale };
    let wanted = if digits(result.unscaled) < MIN_DIGITS { SMALL_DIGITS } else { 0 };
    while digits(result.unscaled) < wanted && result.scale < scale + MAX_EXTRA_PLACES {
        let finer = (result.scale + wanted - digits(result.unscaled)).min(scale + MAX_EXTRA_PLACES);
        result = Scaled { unscaled: at(finer)?, scale: finer };
    }
    Ok(if result.unscaled == 0 { Scaled { unscaled: 0, scale } } else { result })
}

fn operate(operator: char, scale: i8, left: Scaled, right: Scaled) -> Result<Scaled> {
    let (exact, places) = match operator {
        '/' if right.unscaled == 0 => return Err(division_by_zero()),
        '/' if left.unscaled == 0 => return Ok(Scaled { unscaled: 0, scale }),
        '/' => {
            return settle(scale, |scale| {
                match (scale - left.scale).checked_add(right.scale).ok_or_else(overflow)? {
                    shift @ 0.. => quotient(left.unscaled, right.unscaled, shift),
                    shift => rounded(i256::from_i128(left.unscaled), right.widened(right.scale - shift)?),
                }
            });
        }
        '*' => {
            let product = i256::from_i128(left.unscaled) * i256::from_i128(right.unscaled);
            (product, i16::from(left.scale) + i16::from(right.scale))
        }
        _ => {
            let common = left.scale.max(right.scale);
            let (left, right) = (left.widened(common)?, right.widened(common)?);
            let sum = if operator == '+' { left.checked_add(right) } else { left.checked_sub(right) };
            (sum.ok_or_else(overflow)?, common.into())
        }
    };
    let at = |scale: i8| shifted(exact, i16::from(scale) - places);
    if places <= scale.into() { Ok(Scaled { unscaled: at(scale)?, scale }) } else { settle(scale, at) }
}

fn compute(call: &Call) -> Result<ArrayRef> {
    let malformed = || Error::internal("a formula is malformed");
    let text = call.array_as(0, &DataType::Utf8View)?;
    let read = |step: &str| match step.split_at_checked(1) {
        _ if step == OPERAND => Some(None),
        parts => parts.and_then(|(operator, scale)| Some(Some((operator.parse().ok()?, scale.parse().ok()?)))),
    };
    let steps = text.as_string_view().iter().flatten().take(1).flat_map(str::split_whitespace).map(read);
    let steps: Vec<Option<(char, i8)>> = steps.collect::<Option<_>>().ok_or_else(malformed)?;
    let operand = |index: usize| {
        let scale = exact_scale(call.arguments.arg_fields[index].data_type()).unwrap_or(0);
        Ok::<_, Error>(call.array_as(index, &DataType::Decimal128(38, scale))?.as_primitive::<Decimal128Type>().clone())
    };
    let operands: Vec<_> = (2..call.argument_count()).map(operand).try_collect()?;
    let mut columns = Vec::from_iter(operands.iter().map(|values| (values.iter(), values.scale())));
    let mut stack = Vec::new();
    let results = (0..call.rows()).map(|_| {
        let mut columns = columns.iter_mut();
        for step in &steps {
            let value = match *step {
                None => {
                    let (values, scale) = columns.next().ok_or_else(malformed)?;
                    values.next().flatten().map(|unscaled| Scaled { unscaled, scale: *scale })
                }
                Some((operator, scale)) => {
                    let (right, left) = stack.pop().zip(stack.pop()).ok_or_else(malformed)?;
                    Option::zip(left, right).map(|(left, right)| operate(operator, scale, left, right)).transpose()?
                }
            };
            stack.push(value);
        }
        stack.pop().ok_or_else(malformed)
    });
    let DataType::Decimal128(precision, scale) = *call.result_type() else {
        let floats = results.map_ok(|result| result.map(|result| nearest_float(result.unscaled, result.scale)));
        return Ok(Arc::new(floats.collect::<Result<Float64Array>>()?));
    };
    let fitted = |result: Scaled| {
        Some(result.at(scale)?).filter(|it| it.unsigned_abs() < 10_u128.pow(precision.into())).ok_or_else(overflow)
    };
    let decimals = results.map(|result| result?.map(fitted).transpose()).collect::<Result<Decimal128Array>>()?;
    Ok(Arc::new(decimals.with_data_type(call.result_type().clone())))
}
