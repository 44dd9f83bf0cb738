//! Kernels written as a plain function of one row's values, such as `fn gcd(a: i32, b: i32) -> Result<i32>`.
//!
//! A row in which any argument is null gives null, and the function is not called for it. The function may return an
//! `Option` to give null itself.
//!
//! The `map` methods here borrow their arguments from the arrays. [`typed`] is for functions whose arguments are parsed
//! or converted first, and derives their SQL signatures from their Rust types.

pub mod typed;

use std::borrow::Cow;
use std::sync::Arc;

use datafusion::arrow::array::{
    Array, ArrayRef, AsArray, BinaryArray, BooleanArray, ListBuilder, PrimitiveArray, StringViewArray,
    StringViewBuilder, make_array,
};
use datafusion::arrow::buffer::{NullBuffer, ScalarBuffer};
use datafusion::arrow::datatypes::{
    DataType, Decimal128Type, Float32Type, Float64Type, Int16Type, Int32Type, Int64Type, IntervalMonthDayNano,
    IntervalMonthDayNanoType,
};
use silt_core::Result;

use super::Call;
use super::limits::check_size;
use super::overloads::{Argument, Returns};
use super::signature::Type;
use crate::cancel;
use crate::error::from_arrow;

/// How often a kernel asks whether its query has been cancelled.
const ROWS_PER_CHECK: usize = 128;
/// How often it asks whether its query has room for the results.
const BYTES_PER_CHECK: usize = 16 << 10;

/// A Rust type that an argument is read as. A date is an `i32`, a time or timestamp an `i64`, and a decimal an `i128`.
pub trait Input<'a>: Sized {
    fn reader(array: &'a ArrayRef) -> impl Fn(usize) -> Self;
}

/// A Rust type that a result is built from.
pub trait Output: Sized {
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

impl Output for bool {
    fn collect(rows: impl Iterator<Item = Result<Option<Self>>>, _: &DataType) -> Result<ArrayRef> {
        Ok(Arc::new(rows.collect::<Result<BooleanArray>>()?))
    }
}

macro_rules! collected {
    ($($native:ty: $array:ty),*) => {$(
        impl Output for $native {
            fn collect(rows: impl Iterator<Item = Result<Option<Self>>>, _: &DataType) -> Result<ArrayRef> {
                let (mut built_bytes, mut checked_bytes) = (0, 0);
                let rows = rows.map(|row| {
                    let value = row?;
                    built_bytes += value.as_ref().map_or(0, |value| value.len());
                    if built_bytes - checked_bytes >= BYTES_PER_CHECK {
                        check_size(built_bytes)?;
                        checked_bytes = built_bytes;
                    }
                    Ok(value)
                });
                Ok(Arc::new(rows.collect::<Result<$array>>()?))
            }
        }
    )*};
}

collected!(String: StringViewArray, &str: StringViewArray, Cow<'_, str>: StringViewArray, Vec<u8>: BinaryArray, &[u8]: BinaryArray);

/// A `TEXT[]` of one dimension.
pub(super) type TextArray<'a> = Vec<Option<&'a str>>;

pub(super) const TEXT_ARRAY: Returns = Returns::computed(Type::TextArray, text_array_type);
/// Several arrays, of which the planner makes one row each.
pub(super) const TEXT_ARRAYS: Returns =
    Returns::computed(Type::TextArray, |arguments| DataType::new_list(text_array_type(arguments), true));

pub(super) fn text_array_type(_: &[Argument<'_>]) -> DataType {
    DataType::new_list(DataType::Utf8View, true)
}

impl<'a> Input<'a> for TextArray<'a> {
    fn reader(array: &'a ArrayRef) -> impl Fn(usize) -> Self {
        let offsets = array.as_list::<i32>().value_offsets();
        let texts = array.as_list::<i32>().values().as_string_view();
        let text = move |index: i32| texts.is_valid(index as usize).then(|| texts.value(index as usize));
        move |row| (offsets[row]..offsets[row + 1]).map(text).collect()
    }
}

impl<T: AsRef<str>> Output for Vec<Option<T>> {
    fn collect(rows: impl Iterator<Item = Result<Option<Self>>>, _: &DataType) -> Result<ArrayRef> {
        let mut arrays = ListBuilder::new(StringViewBuilder::new());
        for row in rows {
            arrays.append_option(row?);
        }
        Ok(Arc::new(arrays.finish()))
    }
}

impl Output for Vec<TextArray<'_>> {
    fn collect(rows: impl Iterator<Item = Result<Option<Self>>>, _: &DataType) -> Result<ArrayRef> {
        let mut sets = ListBuilder::new(ListBuilder::new(StringViewBuilder::new()));
        for row in rows {
            sets.append_option(row?.map(|arrays| arrays.into_iter().map(Some)));
        }
        Ok(Arc::new(sets.finish()))
    }
}

/// The arguments of one row, for a function that has optional ones. The `optional_` methods give `None` for an argument
/// that is null or was left out, and the others give an empty text or zero.
#[derive(Clone, Copy)]
pub struct Row<'a> {
    call: &'a Call,
    pub index: usize,
}

impl<'a> Row<'a> {
    fn valid(self, argument: usize) -> Option<&'a ArrayRef> {
        self.call.arrays.get(argument)?.get().filter(|array| array.is_valid(self.index))
    }

    pub(super) fn argument_count(self) -> usize {
        self.call.argument_count()
    }

    pub(super) fn optional_text(self, argument: usize) -> Option<&'a str> {
        Some(self.valid(argument)?.as_string_view().value(self.index))
    }

    pub(super) fn optional_int(self, argument: usize) -> Option<i64> {
        Some(self.valid(argument)?.as_primitive::<Int32Type>().value(self.index).into())
    }

    pub(super) fn optional_bool(self, argument: usize) -> Option<bool> {
        Some(self.valid(argument)?.as_boolean().value(self.index))
    }

    pub(super) fn text(self, argument: usize) -> &'a str {
        self.optional_text(argument).unwrap_or_default()
    }

    pub(super) fn int(self, argument: usize) -> i64 {
        self.optional_int(argument).unwrap_or_default()
    }

    pub(super) fn bytes(self, argument: usize) -> &'a [u8] {
        self.valid(argument).map_or(&[], |bytes| bytes.as_binary::<i32>().value(self.index))
    }

    pub(super) fn text_array(self, argument: usize) -> TextArray<'a> {
        self.valid(argument).map_or(Vec::new(), |arrays| TextArray::reader(arrays)(self.index))
    }
}

impl<T: Output> Output for Option<T> {
    fn collect(rows: impl Iterator<Item = Result<Option<Self>>>, ty: &DataType) -> Result<ArrayRef> {
        T::collect(rows.map(|row| row.map(Option::flatten)), ty)
    }
}

/// The rows in which any of the arrays is null.
pub(super) fn any_null(arrays: &[&ArrayRef]) -> Option<NullBuffer> {
    arrays.iter().fold(None, |nulls, array| NullBuffer::union(nulls.as_ref(), array.logical_nulls().as_ref()))
}

macro_rules! maps {
    ($($name:ident($($index:tt $reader:ident: $input:ident),*);)*) => {$(
        pub fn $name<'a, $($input: Input<'a>,)* R: Output>(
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

    /// Calls `function` for each row in which no argument is null.
    pub(crate) fn map_arguments<'a, R: Output>(
        &'a self,
        function: impl FnMut(Row<'a>) -> Result<R>,
    ) -> Result<ArrayRef> {
        self.map_if_present(self.argument_count(), function)
    }

    /// Calls `function` for each row in which the first argument is not null.
    pub(crate) fn map_arguments_if_first<'a, R: Output>(
        &'a self,
        function: impl FnMut(Row<'a>) -> Result<R>,
    ) -> Result<ArrayRef> {
        self.map_if_present(1, function)
    }

    fn map_if_present<'a, R: Output>(
        &'a self,
        needed: usize,
        mut function: impl FnMut(Row<'a>) -> Result<R>,
    ) -> Result<ArrayRef> {
        let arrays = (0..self.argument_count()).map(|index| self.borrowed_array(index)).collect::<Result<Vec<_>>>()?;
        self.map_rows(&arrays[..needed], |index| function(Row { call: self, index }))
    }

    /// Calls `function` with the number of each row in which none of the arrays is null.
    pub(crate) fn map_rows<R: Output>(
        &self,
        arrays: &[&ArrayRef],
        mut function: impl FnMut(usize) -> Result<R>,
    ) -> Result<ArrayRef> {
        let nulls = any_null(arrays);
        let is_valid = |row| nulls.as_ref().is_none_or(|nulls| nulls.is_valid(row));
        let result_of = |row: usize| {
            // A constant of many megabytes makes every row slow.
            if row.is_multiple_of(ROWS_PER_CHECK) {
                cancel::check()?;
            }
            is_valid(row).then(|| function(row)).transpose()
        };
        R::collect((0..self.rows()).map(result_of), self.result_type())
    }
}
