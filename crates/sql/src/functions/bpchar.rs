//! What compares values of `BPCHAR` without their padding, and still gives them with it. See `planner/typing/padding.rs`.

use std::cmp::Ordering;
use std::sync::Arc;

use datafusion::arrow::array::{ArrayRef, AsArray, BinaryArray, StringViewArray, StructArray};
use datafusion::arrow::datatypes::{DataType, Int32Type};
use datafusion::logical_expr::ScalarUDF;
use silt_core::Result;

use super::array_order::{self, extreme, unless_equal};
use super::text::padded;
use super::{Call, Function, LazyUdf, Nulls};

pub static GREATEST: LazyUdf = LazyUdf::new(|| {
    Function::udf("greatest_bpchar", Nulls::Whenever, text, |call| extreme(call, Ordering::Greater, keys))
});
pub static LEAST: LazyUdf =
    LazyUdf::new(|| Function::udf("least_bpchar", Nulls::Whenever, text, |call| extreme(call, Ordering::Less, keys)));
pub static NULLIF: LazyUdf =
    LazyUdf::new(|| Function::udf("nullif_bpchar", Nulls::Whenever, text, |call| unless_equal(call, keys)));

/// Puts a zero byte before the padding. No text has one, so the results sort as the values do without their padding.
pub static RANKED: LazyUdf = LazyUdf::new(|| {
    Function::udf("ranked_bpchar", Nulls::IfFirstArgumentIs, text, |call| {
        map(call, |value| {
            let (letters, padding) = value.split_at(value.trim_end_matches(' ').len());
            format!("{letters}\0{padding}")
        })
    })
});

/// Undoes [`RANKED`].
pub static UNRANKED: LazyUdf = LazyUdf::new(|| {
    Function::udf("unranked_bpchar", Nulls::IfFirstArgumentIs, text, |call| map(call, |value| value.replace('\0', "")))
});

/// `padded_fields(row, lengths…)` has a constant for each field, which is 0 unless that is a `CHAR(n)`.
pub static PADDED_FIELDS: LazyUdf = LazyUdf::new(|| {
    let returns = |types: &[&DataType]| types.first().copied().cloned();
    Function::udf("padded_fields", Nulls::IfFirstArgumentIs, returns, |call| {
        let (fields, mut columns, nulls) = call.array(0)?.as_struct().clone().into_parts();
        for (index, column) in columns.iter_mut().enumerate() {
            let lengths = call.array(index + 1)?;
            if let Some(Some(length @ 1..)) = lengths.as_primitive::<Int32Type>().iter().next() {
                *column = padded(column, length as usize)?;
            }
        }
        Ok(Arc::new(StructArray::new(fields, columns, nulls)))
    })
});

pub(super) fn all() -> Vec<Arc<ScalarUDF>> {
    [&GREATEST, &LEAST, &NULLIF, &RANKED, &UNRANKED, &PADDED_FIELDS].map(|function| Arc::clone(function)).into()
}

fn text(_: &[&DataType]) -> Option<DataType> {
    Some(DataType::Utf8View)
}

fn keys(values: &ArrayRef) -> Result<BinaryArray> {
    array_order::keys(&padded(values, 0)?)
}

fn map(call: &Call, change: impl Fn(&str) -> String) -> Result<ArrayRef> {
    let values = call.array_as(0, &DataType::Utf8View)?;
    Ok(Arc::new(values.as_string_view().iter().map(|value| value.map(&change)).collect::<StringViewArray>()))
}
