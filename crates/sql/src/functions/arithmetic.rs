//! Arithmetic that fails rather than wrap.
//!
//! DataFusion's own operators can check for overflow too, but lose that flag when they are folded as constants or
//! sent to a worker. A function keeps its name.

use std::sync::Arc;

use datafusion::arrow::array::{ArrayRef, AsArray, Datum, Float64Array};
use datafusion::arrow::compute::kernels::numeric;
use datafusion::arrow::datatypes::{DataType, Float64Type, Int64Type};
use datafusion::arrow::error::ArrowError;
use datafusion::logical_expr::binary::BinaryTypeCoercer;
use datafusion::logical_expr::{Operator, ScalarUDF};
use datafusion::physical_expr_common::datum::apply;
use silt_core::error::SqlState;
use silt_core::numeric::small;
use silt_core::{Error, Result};

use super::{Call, Function, LazyUdf, Nulls};
use crate::error::from_datafusion;
use crate::types::convert::plain;

pub static CHECKED_ADD: LazyUdf = LazyUdf::new(|| checked("checked_add", numeric::add));
pub static CHECKED_SUB: LazyUdf = LazyUdf::new(|| checked("checked_sub", numeric::sub));
pub static CHECKED_MUL: LazyUdf = LazyUdf::new(|| checked("checked_mul", numeric::mul));

pub static FLOAT_ADD: LazyUdf = LazyUdf::new(|| checked_float("checked_float_add", Operator::Plus, numeric::add));
pub static FLOAT_SUB: LazyUdf = LazyUdf::new(|| checked_float("checked_float_sub", Operator::Minus, numeric::sub));
pub static FLOAT_MUL: LazyUdf = LazyUdf::new(|| checked_float("checked_float_mul", Operator::Multiply, numeric::mul));
pub static FLOAT_DIV: LazyUdf = LazyUdf::new(|| checked_float("checked_float_div", Operator::Divide, numeric::div));
pub static FLOAT_REM: LazyUdf = LazyUdf::new(|| checked_float("checked_float_rem", Operator::Modulo, numeric::rem));

/// The difference of two dates or timestamps. Arrow would take an infinity for a far time.
pub static FINITE_SUB: LazyUdf = LazyUdf::new(|| {
    let returns = |types: &[&DataType]| match types {
        [left, right] => BinaryTypeCoercer::new(left, &Operator::Minus, right).get_result_type().ok(),
        _ => None,
    };
    Function::udf("finite_sub", Nulls::IfAnyArgumentIs, returns, |call| {
        let (left, right) = (call.array(0)?, call.array(1)?);
        let infinity = if *left.data_type() == DataType::Date32 { i32::MAX.into() } else { i64::MAX };
        let is_finite = |value: i64| !infinity < value && value < infinity;
        let (left, right) = (plain(&left, &DataType::Int64)?, plain(&right, &DataType::Int64)?);
        let (left, right) = (left.as_primitive::<Int64Type>(), right.as_primitive::<Int64Type>());
        let are_finite = |values: &[i64]| values.iter().fold(true, |all, &value| all & is_finite(value));
        let mut pairs = left.iter().zip(right).filter_map(|(a, b)| a.zip(b));
        if !(are_finite(left.values()) && are_finite(right.values())) && pairs.any(|(a, b)| !are_finite(&[a, b])) {
            return Err(Error::invalid(SqlState::DATETIME_OVERFLOW, "cannot subtract infinite dates or timestamps"));
        }
        plain(&numeric::sub_wrapping(left, right).map_err(Error::internal)?, call.result_type())
    })
});

/// Arrow orders a NaN by its sign, which for `Infinity * 0` is negative. PostgreSQL's are all the greatest.
pub static ONE_NAN: LazyUdf = LazyUdf::new(|| {
    let returns = |types: &[&DataType]| types.first().copied().cloned();
    Function::udf("one_nan", Nulls::IfAnyArgumentIs, returns, |call| with_one_nan(call.array(0)?))
});

/// DataFusion's `nullif` compares the bits of floats, and so tells `-0` from `0`.
pub static FLOAT_NULLIF: LazyUdf = LazyUdf::new(|| {
    Function::udf("float_nullif", Nulls::Whenever, same_type, |call| {
        let (values, others) = (call.array_as(0, &DataType::Float64)?, call.array_as(1, &DataType::Float64)?);
        let pairs = values.as_primitive::<Float64Type>().iter().zip(others.as_primitive::<Float64Type>());
        let is_equal = |a: f64, b: f64| a == b || (a.is_nan() && b.is_nan());
        let kept = pairs.map(|(value, other)| value.filter(|&a| !other.is_some_and(|b| is_equal(a, b))));
        plain(&(Arc::new(kept.collect::<Float64Array>()) as ArrayRef), call.result_type())
    })
});

/// DataFusion's optimiser takes `price % 1` to be 0, as it is for an integer. The type is that of its operator.
pub static NUMERIC_REM: LazyUdf = LazyUdf::new(|| {
    let returns = |types: &[&DataType]| match types {
        [left, right] => BinaryTypeCoercer::new(left, &Operator::Modulo, right).get_result_type().ok(),
        _ => None,
    };
    Function::udf("numeric_rem", Nulls::IfAnyArgumentIs, returns, |call| {
        call.map_small_numbers(
            |[dividend, divisor]| small::rem(dividend, divisor),
            |[dividend, divisor]| dividend.rem(&divisor),
        )
    })
});

pub(super) fn all() -> Vec<Arc<ScalarUDF>> {
    let exact = [&CHECKED_ADD, &CHECKED_SUB, &CHECKED_MUL, &NUMERIC_REM, &FINITE_SUB];
    let others = [&FLOAT_ADD, &FLOAT_SUB, &FLOAT_MUL, &FLOAT_DIV, &FLOAT_REM, &FLOAT_NULLIF, &ONE_NAN];
    exact.into_iter().chain(others).map(|function| Arc::clone(function)).collect()
}

type ArithmeticKernel = fn(&dyn Datum, &dyn Datum) -> Result<ArrayRef, ArrowError>;

fn checked(name: &'static str, kernel: ArithmeticKernel) -> Arc<ScalarUDF> {
    Function::udf(name, Nulls::IfAnyArgumentIs, same_type, move |call| operate(call, kernel))
}

/// Arrow divides floats by zero without complaint, and lets them overflow to an infinity or underflow to zero.
fn checked_float(name: &'static str, op: Operator, kernel: ArithmeticKernel) -> Arc<ScalarUDF> {
    let (divides, scales) =
        (matches!(op, Operator::Divide | Operator::Modulo), matches!(op, Operator::Multiply | Operator::Divide));
    let check = move |left: f64, right: f64, result: f64| {
        let are_ordinary = left.is_finite() && right.is_finite();
        let problem = match result {
            _ if divides && right == 0.0 && !left.is_nan() => return Err(division_by_zero()),
            _ if are_ordinary && result.is_infinite() => "overflow",
            0.0 if are_ordinary && scales && left != 0.0 && right != 0.0 => "underflow",
            _ => return Ok(()),
        };
        Err(Error::invalid(SqlState::OUT_OF_RANGE, format!("value out of range: {problem}")))
    };
    Function::udf(name, Nulls::IfAnyArgumentIs, same_type, move |call| {
        let results = operate(call, kernel)?;
        let wide = plain(&results, &DataType::Float64)?;
        let wide = wide.as_primitive::<Float64Type>();
        if wide.values().iter().fold(true, |all, value| all & value.is_normal()) {
            return Ok(results);
        }
        let (left, right) = (call.array_as(0, &DataType::Float64)?, call.array_as(1, &DataType::Float64)?);
        let (left, right) = (left.as_primitive::<Float64Type>(), right.as_primitive::<Float64Type>());
        for (row, result) in wide.iter().enumerate() {
            result.map_or(Ok(()), |result| check(left.value(row), right.value(row), result))?;
        }
        with_one_nan(results)
    })
}

fn with_one_nan(values: ArrayRef) -> Result<ArrayRef> {
    let floats = plain(&values, &DataType::Float64)?;
    let floats = floats.as_primitive::<Float64Type>();
    if !floats.values().iter().fold(false, |any, value| any | value.is_nan()) {
        return Ok(values);
    }
    let floats = floats.unary::<_, Float64Type>(|value| if value.is_nan() { f64::NAN } else { value });
    plain(&(Arc::new(floats) as ArrayRef), values.data_type())
}

fn same_type(types: &[&DataType]) -> Option<DataType> {
    matches!(types, [left, right] if left == right && left.is_numeric()).then(|| types[0].clone())
}

fn operate(call: &Call, kernel: ArithmeticKernel) -> Result<ArrayRef> {
    let result = apply(&call.arguments.args[0], &call.arguments.args[1], kernel);
    result.and_then(|result| result.into_array(call.rows)).map_err(from_datafusion)
}

/// The scale of an integer or a decimal.
pub fn exact_scale(ty: &DataType) -> Option<i8> {
    match ty {
        DataType::Decimal128(_, scale) => Some((*scale).max(0)),
        _ => ty.is_integer().then_some(0),
    }
}

pub(super) fn overflow() -> Error {
    Error::invalid(SqlState::OUT_OF_RANGE, "numeric value out of range: it needs more than 38 digits")
}

pub(super) fn division_by_zero() -> Error {
    Error::invalid(SqlState::DIVISION_BY_ZERO, "division by zero")
}
