//! Reads any array of numbers as [`Numeric`]s, and writes them as the type of a call's result.

use std::sync::Arc;

use datafusion::arrow::array::{ArrayRef, AsArray, BinaryViewArray, new_null_array};
use datafusion::arrow::buffer::ScalarBuffer;
use datafusion::arrow::datatypes::{DataType, Decimal128Type, Int64Type};
use datafusion::logical_expr::ColumnarValue;
use itertools::Itertools;
use silt_core::{Numeric, Result};
use silt_part::numeric::{self, NumericBuilder};

use crate::error::from_datafusion;
use crate::functions::Call;
use crate::functions::limits::check_size;
use crate::functions::rowwise::Output;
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
        let (mut operands, mut arrays) = (Vec::new(), Vec::new());
        for argument in &self.arguments.args[..N] {
            operands.push(match argument {
                ColumnarValue::Array(array) => {
                    arrays.push(array);
                    Numbers::of(array)?
                }
                ColumnarValue::Scalar(value) if value.is_null() => {
                    return Ok(new_null_array(self.result_type(), self.rows));
                }
                ColumnarValue::Scalar(value) => {
                    Numbers::Constant(Numbers::of(&value.to_array().map_err(from_datafusion)?)?.get(0)?)
                }
            });
        }
        let operands: [Numbers; N] = operands.into_iter().collect_array().expect("there is one for each argument");
        self.map_rows(&arrays, |row| {
            let mut values = [const { Numeric::ZERO }; N];
            for (value, operand) in values.iter_mut().zip(&operands) {
                *value = operand.get(row)?;
            }
            function(values)
        })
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

/// About what a number takes beyond its own 128 bits. A byte holds more than two digits.
#[inline]
pub(super) fn long_size_bytes(number: &Numeric) -> usize {
    match number.small() {
        Some(_) => 0,
        None => number.magnitude().map_or(0, |magnitude| (magnitude + i32::from(number.scale())) as usize / 2),
    }
}
