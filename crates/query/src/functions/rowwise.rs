//! Kernels written as a plain function of one row's values, such as `fn gcd(a: i32, b: i32) -> Result<i32>`.
//!
//! A row in which any argument is null gives null, and the function is not called for it. The function may return an
//! `Option` to give null itself.

use std::sync::Arc;

use datafusion::arrow::array::{
    Array, ArrayRef, AsArray, BinaryArray, BooleanArray, PrimitiveArray, StringViewArray, make_array,
};
use datafusion::arrow::buffer::{NullBuffer, ScalarBuffer};
use datafusion::arrow::datatypes::{
    DataType, Decimal128Type, Float32Type, Float64Type, Int16Type, Int32Type, Int64Type, IntervalMonthDayNano,
    IntervalMonthDayNanoType,
};
use silt_core::Result;

use super::Call;
use crate::error::from_arrow;

/// A Rust type that an argument is read as. A date is an `i32`, a time or timestamp an `i64`, and a decimal an `i128`.
pub(crate) trait Input<'a>: Sized {
    fn reader(array: &'a ArrayRef) -> impl Fn(usize) -> Self;
}

/// A Rust type that a result is built from.
pub(crate) trait Output: Sized {
    fn collect(rows: impl Iterator<Item = Result<Option<Self>>>, ty: &DataType) -> Result<ArrayRef>;
}

macro_rules! primitives {
    ($($native:ty: $arrow:ty),*) => {$(
        impl Input<'_> for $native {
            fn reader(array: &ArrayRef) -> impl Fn(usize) -> Self {
                assert_eq!(array.data_type().primitive_width(), Some(size_of::<Self>()));
                let data = array.to_data();
                let values = ScalarBuffer::<Self>::new(data.buffers()[0].clone(), data.offset(), data.len());
                move |row| values[row]
            }
        }

        impl Output for $native {
            fn collect(rows: impl Iterator<Item = Result<Option<Self>>>, ty: &DataType) -> Result<ArrayRef> {
                let values = rows.collect::<Result<PrimitiveArray<$arrow>>>()?;
                let typed = values.into_data().into_builder().data_type(ty.clone()).build();
                typed.map(make_array).map_err(|error| from_arrow(&error))
            }
        }
    )*};
}

primitives!(
    i16: Int16Type, i32: Int32Type, i64: Int64Type, i128: Decimal128Type, f32: Float32Type, f64: Float64Type,
    IntervalMonthDayNano: IntervalMonthDayNanoType
);

impl Input<'_> for bool {
    fn reader(array: &ArrayRef) -> impl Fn(usize) -> Self {
        let flags = array.as_boolean();
        move |row| flags.value(row)
    }
}

impl<'a> Input<'a> for &'a str {
    fn reader(array: &'a ArrayRef) -> impl Fn(usize) -> Self {
        let texts = array.as_string_view();
        move |row| texts.value(row)
    }
}

impl<'a> Input<'a> for &'a [u8] {
    fn reader(array: &'a ArrayRef) -> impl Fn(usize) -> Self {
        let bytes = array.as_binary::<i32>();
        move |row| bytes.value(row)
    }
}

macro_rules! collected {
    ($($native:ty: $array:ty),*) => {$(
        impl Output for $native {
            fn collect(rows: impl Iterator<Item = Result<Option<Self>>>, _: &DataType) -> Result<ArrayRef> {
                Ok(Arc::new(rows.collect::<Result<$array>>()?))
            }
        }
    )*};
}

collected!(bool: BooleanArray, String: StringViewArray, &str: StringViewArray, Vec<u8>: BinaryArray, &[u8]: BinaryArray);

impl<T: Output> Output for Option<T> {
    fn collect(rows: impl Iterator<Item = Result<Option<Self>>>, ty: &DataType) -> Result<ArrayRef> {
        T::collect(rows.map(|row| row.map(Option::flatten)), ty)
    }
}

macro_rules! maps {
    ($($name:ident($($index:tt $reader:ident: $input:ident),*);)*) => {$(
        pub(crate) fn $name<'a, $($input: Input<'a>,)* R: Output>(
            &'a self,
            mut function: impl FnMut($($input),*) -> Result<R>,
        ) -> Result<ArrayRef> {
            let arrays = [$(self.borrowed_array($index)?),*];
            $(let $reader = $input::reader(arrays[$index]);)*
            self.map_rows(&arrays, |row| function($($reader(row)),*))
        }
    )*};
}

impl Call {
    maps! {
        map1(0 a: A);
        map2(0 a: A, 1 b: B);
        map3(0 a: A, 1 b: B, 2 c: C);
        map4(0 a: A, 1 b: B, 2 c: C, 3 d: D);
    }

    /// Calls `function` with the number of each row in which none of the arrays is null.
    pub(crate) fn map_rows<R: Output>(
        &self,
        arrays: &[&ArrayRef],
        mut function: impl FnMut(usize) -> Result<R>,
    ) -> Result<ArrayRef> {
        let nulls =
            arrays.iter().fold(None, |nulls, array| NullBuffer::union(nulls.as_ref(), array.logical_nulls().as_ref()));
        let is_valid = |row| nulls.as_ref().is_none_or(|nulls| nulls.is_valid(row));
        R::collect((0..self.rows()).map(|row| is_valid(row).then(|| function(row)).transpose()), self.result_type())
    }
}
