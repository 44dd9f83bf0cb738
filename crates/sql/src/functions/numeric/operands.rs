//! Reads any array of numbers as [`Numeric`]s, and writes them as the type of a call's result.

use std::sync::Arc;

use datafusion::arrow::array::{ArrayRef, AsArray, BinaryViewArray, Decimal128Array, new_null_array};
use datafusion::arrow::buffer::{NullBuffer, ScalarBuffer};
use datafusion::arrow::datatypes::{DataType, Decimal128Type, Int64Type};
use datafusion::logical_expr::ColumnarValue;
use itertools::Itertools;
use silt_core::numeric::Small;
use silt_core::{Numeric, Result};
use silt_part::numeric::{self, NumericBuilder};

use crate::error::from_datafusion;
use crate::functions::Call;
use crate::functions::limits::check_size;
use crate::functions::rowwise::typed::TypedInput;
use crate::functions::rowwise::{Output, any_null};
use crate::types::convert::{cast, plain};
use crate::types::{NUMERIC, TimeZone};

pub(crate) enum Numbers {
    Integers(ScalarBuffer<i64>),
    Decimals(ScalarBuffer<i128>, u16),
    Plain(BinaryViewArray),
    /// The same in every row.
    Constant(Numeric),
}

impl Numbers {
    /// A float or a text is read as a cast would read it.
    pub fn of(values: &ArrayRef) -> Result<Self> {
        Ok(match *values.data_type() {
            NUMERIC => Self::Plain(values.as_binary_view().clone()),
            DataType::Decimal128(_, scale @ 0..) => {
                Self::Decimals(values.as_primitive::<Decimal128Type>().values().clone(), scale as u16)
            }
            ref ty if ty.is_integer() || ty.is_null() => {
                Self::Integers(plain(values, &DataType::Int64)?.as_primitive::<Int64Type>().values().clone())
            }
            _ => Self::Plain(cast(values, &NUMERIC, &TimeZone::utc())?.as_binary_view().clone()),
        })
    }

    /// `None` if the number needs [`Self::get`].
    #[inline(always)]
    pub fn small(&self, row: usize) -> Option<Small> {
        match self {
            Self::Integers(integers) => Some((integers[row].into(), 0)),
            Self::Decimals(decimals, scale) => Some((decimals[row], *scale)),
            Self::Plain(values) => numeric::small_at(values, row),
            Self::Constant(value) => value.small(),
        }
    }

    /// The row must not be null.
    #[inline(always)]
    pub fn get(&self, row: usize) -> Result<Numeric> {
        match self {
            Self::Integers(integers) => Ok(Numeric::new(integers[row].into(), 0)),
            Self::Decimals(decimals, scale) => Ok(Numeric::new(decimals[row], *scale)),
            Self::Plain(values) => numeric::at(values, row),
            Self::Constant(value) => Ok(value.clone()),
        }
    }
}

impl Call {
    /// Calls `function` with the first `N` arguments of each row in which none of them is null.
    pub(crate) fn map_numbers<const N: usize, R: Output>(
        &self,
        function: impl Fn([Numeric; N]) -> Result<R>,
    ) -> Result<ArrayRef> {
        let Some((operands, arrays)) = self.operands::<N>()? else {
            return Ok(new_null_array(self.result_type(), self.rows));
        };
        self.map_rows(&arrays, |row| {
            let mut values = [const { Numeric::ZERO }; N];
            for (value, operand) in values.iter_mut().zip(&operands) {
                *value = operand.get(row)?;
            }
            function(values)
        })
    }

    /// As [`Self::map_numbers`], but first tries `quick`, which is the same function for small numbers, on the whole batch.
    pub(crate) fn map_small_numbers<const N: usize>(
        &self,
        quick: impl Fn([Small; N]) -> Option<Small>,
        function: impl Fn([Numeric; N]) -> Result<Numeric>,
    ) -> Result<ArrayRef> {
        let Some((operands, arrays)) = self.operands::<N>()? else { return self.map_numbers(function) };
        let nulls = any_null(&arrays);
        let result = |row| {
            let mut values = [(0, 0); N];
            for (value, operand) in values.iter_mut().zip(&operands) {
                *value = operand.small(row)?;
            }
            quick(values)
        };
        let results = match *self.result_type() {
            // It is sure to fit, or the call would not have this type.
            ref ty @ DataType::Decimal128(_, scale) => {
                let unscaled = |row| match &nulls {
                    Some(nulls) if nulls.is_null(row) => Some(0),
                    _ => result(row).filter(|result| result.1 == scale as u16).map(|result| result.0),
                };
                let decimals = (0..self.rows).map(unscaled).collect::<Option<Vec<_>>>();
                decimals.map(|it| Arc::new(Decimal128Array::new(it.into(), nulls).with_data_type(ty.clone())) as _)
            }
            _ => numeric::from_small(self.rows, nulls, result).map(|it| Arc::new(it) as _),
        };
        results.map_or_else(|| self.map_numbers(function), Ok)
    }

    /// The first `N` arguments, and the arrays among them. `None` if one is a null constant.
    pub(super) fn operands<const N: usize>(&self) -> Result<Option<([Numbers; N], Vec<&ArrayRef>)>> {
        let (mut operands, mut arrays) = (Vec::new(), Vec::new());
        for argument in &self.arguments.args[..N] {
            operands.push(match argument {
                ColumnarValue::Array(array) => {
                    arrays.push(array);
                    Numbers::of(array)?
                }
                ColumnarValue::Scalar(value) if value.is_null() => return Ok(None),
                ColumnarValue::Scalar(value) => {
                    Numbers::Constant(Numbers::of(&value.to_array().map_err(from_datafusion)?)?.get(0)?)
                }
            });
        }
        Ok(Some((operands.into_iter().collect_array().expect("there is one for each argument"), arrays)))
    }
}

impl Output for Numeric {
    fn collect(rows: impl Iterator<Item = Result<Option<Self>>>, ty: &DataType) -> Result<ArrayRef> {
        if let DataType::Decimal128(precision, scale) = *ty {
            let decimals = rows.map(|row| row?.map(|it| it.to_decimal(precision, scale as u8)).transpose());
            return i128::collect(decimals, ty);
        }
        let (mut results, mut long_bytes) = (NumericBuilder::with_capacity(rows.size_hint().0), 0);
        for row in rows {
            let result = row?;
            if let Some(long) = result.as_ref().filter(|it| it.small().is_none()) {
                long_bytes += long_size_bytes(long);
                check_size(long_bytes)?;
            }
            results.push(result.as_ref());
        }
        Ok(Arc::new(results.finish()))
    }
}

impl TypedInput for Numeric {
    fn read(array: &ArrayRef, _: Option<&NullBuffer>) -> Result<Vec<Self>> {
        let numbers = Numbers::of(array)?;
        (0..array.len()).map(|row| if array.is_null(row) { Ok(Self::ZERO) } else { numbers.get(row) }).collect()
    }
}

/// About what a number takes beyond its own 128 bits. A byte holds more than two digits.
#[inline]
pub(super) fn long_size_bytes(number: &Numeric) -> usize {
    match number.small() {
        Some(_) => 0,
        None => number.magnitude().map_or(0, |magnitude| (magnitude + i32::from(number.scale())) as usize / 2),
    }
}
