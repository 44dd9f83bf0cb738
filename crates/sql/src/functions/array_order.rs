//! The order of arrays, in which a null element is the greatest, -0 is 0, 1.0 is 1, and intervals go by their lengths.
//!
//! Arrow puts null elements wherever it is asked to put null arrays, and compares floats by their bits. So wherever it would
//! compare two arrays it is given their keys, which are bytes that sort as the arrays should.

use std::cmp::Ordering;
use std::sync::Arc;

use datafusion::arrow::array::{Array, ArrayRef, AsArray, BinaryArray, BooleanArray, ListArray, StructArray};
use datafusion::arrow::compute::{SortOptions, interleave, nullif};
use datafusion::arrow::datatypes::{DataType, FieldRef, Float64Type};
use datafusion::arrow::row::{RowConverter, SortField};
use datafusion::logical_expr::ScalarUDF;
use itertools::Itertools;
use silt_core::Result;

use super::limits::check_size;
use super::{Call, Function, LazyUdf, Nulls, intervals};
use crate::error::from_arrow;
use crate::types::NUMERIC;
use crate::types::convert::plain;

/// `array_key(array)`. Two keys can be compared if the elements of both arrays have one type.
pub static ARRAY_KEY: LazyUdf = LazyUdf::new(|| {
    let returns = |types: &[&DataType]| (types.len() == 1).then_some(DataType::Binary);
    Function::udf("array_key", Nulls::IfFirstArgumentIs, returns, |call| Ok(Arc::new(keys(&call.array(0)?)?)))
});

/// `array_with_one_zero(array)`, which is the key of an array in grouping sets, and of a row.
pub static WITH_ONE_ZERO: LazyUdf = LazyUdf::new(|| {
    Function::udf("array_with_one_zero", Nulls::IfFirstArgumentIs, first, |call| with_one_zero(&call.array(0)?))
});

pub static GREATEST_ARRAY: LazyUdf = LazyUdf::new(|| {
    Function::udf("greatest_array", Nulls::Whenever, first, |call| extreme(call, Ordering::Greater, keys))
});
pub static LEAST_ARRAY: LazyUdf =
    LazyUdf::new(|| Function::udf("least_array", Nulls::Whenever, first, |call| extreme(call, Ordering::Less, keys)));
pub static NULLIF_ARRAY: LazyUdf =
    LazyUdf::new(|| Function::udf("nullif_array", Nulls::Whenever, first, |call| unless_equal(call, keys)));

/// Makes the bytes by which values are compared.
pub(super) type KeyMaker = fn(&ArrayRef) -> Result<BinaryArray>;

pub(super) fn all() -> Vec<Arc<ScalarUDF>> {
    [&ARRAY_KEY, &WITH_ONE_ZERO, &GREATEST_ARRAY, &LEAST_ARRAY, &NULLIF_ARRAY]
        .map(|function| Arc::clone(function))
        .into()
}

/// Whether this is an array or a row that may equal another without having its bytes, because it holds floats or plain
/// `NUMERIC`s.
pub fn has_floats(ty: &DataType) -> bool {
    let holds_floats = |field: &FieldRef| match field.data_type() {
        &NUMERIC => true,
        ty => ty.is_floating() || has_floats(ty),
    };
    match ty {
        DataType::List(item) => holds_floats(item),
        DataType::Struct(fields) => fields.iter().any(holds_floats),
        _ => false,
    }
}

/// Whether this is a row that may equal another without having its bytes.
pub fn is_row_with_key(ty: &DataType) -> bool {
    matches!(ty, DataType::Struct(_)) && (has_floats(ty) || intervals::has_interval(ty))
}

/// Values, of any type, in a form in which Arrow takes the equal ones for equal.
pub(super) fn comparable(values: &ArrayRef) -> Result<ArrayRef> {
    with_one_zero(&intervals::keys(values)?)
}

/// Turns -0 into 0, and a plain `NUMERIC` into its key, at any depth.
pub fn with_one_zero(values: &ArrayRef) -> Result<ArrayRef> {
    Ok(match values.data_type() {
        ty @ DataType::List(_) if has_floats(ty) => {
            let (field, offsets, items, nulls) = values.as_list::<i32>().clone().into_parts();
            Arc::new(ListArray::new(field, offsets, with_one_zero(&items)?, nulls))
        }
        ty @ DataType::Struct(_) if has_floats(ty) => {
            let (fields, columns, nulls) = values.as_struct().clone().into_parts();
            Arc::new(StructArray::new(fields, columns.iter().map(with_one_zero).try_collect()?, nulls))
        }
        &NUMERIC => Arc::new(silt_part::numeric::keys(values.as_binary_view())),
        ty if ty.is_floating() => {
            let floats = plain(values, &DataType::Float64)?;
            let floats = floats.as_primitive::<Float64Type>().unary::<_, Float64Type>(|value| value + 0.0);
            plain(&(Arc::new(floats) as ArrayRef), ty)?
        }
        _ => Arc::clone(values),
    })
}

pub(super) fn keys(arrays: &ArrayRef) -> Result<BinaryArray> {
    let values = comparable(arrays)?;
    let order = SortField::new_with_options(values.data_type().clone(), SortOptions::new(false, false));
    let rows = RowConverter::new(vec![order]).and_then(|converter| converter.convert_columns(&[values]));
    let rows = rows.map_err(|error| from_arrow(&error))?;
    check_size(rows.iter().map(|row| row.data().len()).sum())?;
    let nulls = arrays.logical_nulls();
    let is_valid = |index| nulls.as_ref().is_none_or(|nulls| nulls.is_valid(index));
    Ok(rows.iter().enumerate().map(|(index, row)| is_valid(index).then(|| row.data())).collect())
}

pub(super) fn first(types: &[&DataType]) -> Option<DataType> {
    types.first().copied().cloned()
}

/// The first argument, or null where the second has the same key.
pub(super) fn unless_equal(call: &Call, keys: impl Fn(&ArrayRef) -> Result<BinaryArray>) -> Result<ArrayRef> {
    let (values, others) = (call.array_as(0, call.result_type())?, call.array_as(1, call.result_type())?);
    let are_equal: BooleanArray = keys(&values)?.iter().zip(&keys(&others)?).map(|(a, b)| Some(a == b)).collect();
    nullif(&values, &are_equal).map_err(|error| from_arrow(&error))
}

/// In each row, the first of the arguments that no other is beyond. Nulls are left out.
pub(super) fn extreme(call: &Call, beyond: Ordering, keys: KeyMaker) -> Result<ArrayRef> {
    let arrays = (0..call.argument_count()).map(|argument| call.array_as(argument, call.result_type()));
    let arrays: Vec<_> = arrays.try_collect()?;
    let keys: Vec<_> = arrays.iter().map(keys).try_collect()?;
    let pick = |row| {
        let present = (0..keys.len()).filter(|&argument| keys[argument].is_valid(row));
        let is_beyond = |next: usize, best: usize| keys[next].value(row).cmp(keys[best].value(row)) == beyond;
        (present.reduce(|best, next| if is_beyond(next, best) { next } else { best }).unwrap_or(0), row)
    };
    let picks = (0..call.rows()).map(pick).collect_vec();
    interleave(&arrays.iter().map(|it| &**it).collect_vec(), &picks).map_err(|error| from_arrow(&error))
}
