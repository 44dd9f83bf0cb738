//! Casts between a plain `NUMERIC` and the other numbers. Arrow takes the former for a string of bytes.

use std::sync::Arc;

use datafusion::arrow::array::{Array, ArrayRef, AsArray, BinaryViewArray, PrimitiveArray};
use datafusion::arrow::compute::{CastOptions, cast_with_options};
use datafusion::arrow::datatypes::{ArrowPrimitiveType, DataType, Decimal128Type, Float32Type, Float64Type, Int64Type};
use silt_core::error::SqlState;
use silt_core::{ColumnType, Error, Numeric, Result};
use silt_part::numeric::{self, NumericBuilder};

use super::{NUMERIC, PgType, input};
use crate::error::from_arrow;

pub(super) fn to_numeric(values: &ArrayRef) -> Result<ArrayRef> {
    fn each<T: ArrowPrimitiveType>(values: &dyn Array, convert: impl Fn(T::Native) -> Numeric) -> ArrayRef {
        let mut numbers = NumericBuilder::with_capacity(values.len());
        values.as_primitive::<T>().iter().for_each(|value| numbers.push(value.map(&convert).as_ref()));
        Arc::new(numbers.finish())
    }
    let through = |ty: DataType| {
        let strict = CastOptions { safe: false, ..CastOptions::default() };
        to_numeric(&cast_with_options(values, &ty, &strict).map_err(|error| from_arrow(&error))?)
    };
    Ok(match values.data_type() {
        DataType::Int64 => each::<Int64Type>(values, Numeric::from),
        &DataType::Decimal128(_, scale @ 0..) => each::<Decimal128Type>(values, |it| Numeric::new(it, scale as u16)),
        DataType::Float32 => each::<Float32Type>(values, Numeric::from_f32),
        DataType::Float64 => each::<Float64Type>(values, Numeric::from_f64),
        DataType::Float16 => through(DataType::Float32)?,
        ty if ty.is_integer() => through(DataType::Decimal128(20, 0))?,
        ty if ty.is_decimal() => through(PgType::of(ty).arrow())?,
        other => return Err(cannot_cast(other, &NUMERIC)),
    })
}

/// The result is of `to`, or of a type that Arrow casts to it rightly.
pub(super) fn from_numeric(values: &BinaryViewArray, to: &DataType) -> Result<ArrayRef> {
    fn each<T: ArrowPrimitiveType>(
        values: &BinaryViewArray,
        convert: impl Fn(&Numeric) -> Result<T::Native>,
    ) -> Result<PrimitiveArray<T>> {
        let mut converted = Vec::with_capacity(values.len());
        for number in numeric::iter(values) {
            converted.push(number?.map_or(Ok(Default::default()), |number| convert(&number))?);
        }
        Ok(PrimitiveArray::new(converted.into(), values.nulls().cloned()))
    }
    Ok(match PgType::of(to).stored() {
        ColumnType::Real => Arc::new(each::<Float32Type>(values, Numeric::to_f32)?),
        ColumnType::Double => Arc::new(each::<Float64Type>(values, Numeric::to_f64)?),
        ty @ ColumnType::Numeric { precision, scale } => {
            let decimals = each::<Decimal128Type>(values, |number| number.to_decimal(precision, scale))?;
            Arc::new(decimals.with_data_type(silt_part::arrow_type(ty)))
        }
        ty if to.is_integer() => Arc::new(each::<Int64Type>(values, |number| input::check_int(ty, number.to_i64()?))?),
        _ => return Err(cannot_cast(&NUMERIC, to)),
    })
}

fn cannot_cast(from: &DataType, to: &DataType) -> Error {
    Error::invalid(SqlState::CANNOT_COERCE, format!("cannot cast type {} to {}", PgType::of(from), PgType::of(to)))
}
