//! What compares values of `BPCHAR` without their padding, and still gives them with it. See `planner/typing/padding.rs`.

use std::cmp::Ordering;
use std::sync::Arc;

use datafusion::arrow::array::{ArrayRef, AsArray, BinaryArray, ListArray, StringViewArray, StructArray};
use datafusion::arrow::buffer::OffsetBuffer;
use datafusion::arrow::datatypes::{DataType, Field, Int32Type};
use datafusion::logical_expr::ScalarUDF;
use silt_core::{Error, Result};

use super::aggregates::collected::{item_type, mode};
use super::array_order::{self, extreme, unless_equal};
use super::json::order::sort_by;
use super::limits::check_size;
use super::text::{map_texts, padded};
use super::{Call, Function, LazyUdf, Nulls};

pub static GREATEST: LazyUdf = LazyUdf::new(|| {
    Function::udf("greatest_bpchar", Nulls::Whenever, text, |call| extreme(call, Ordering::Greater, keys))
});
pub static LEAST: LazyUdf =
    LazyUdf::new(|| Function::udf("least_bpchar", Nulls::Whenever, text, |call| extreme(call, Ordering::Less, keys)));
pub static NULLIF: LazyUdf =
    LazyUdf::new(|| Function::udf("nullif_bpchar", Nulls::Whenever, text, |call| unless_equal(call, keys)));

pub static MODE: LazyUdf = LazyUdf::new(|| {
    Function::udf("mode_of_bpchars", Nulls::Whenever, item_type, |call| mode(call, |values| padded(values, 0)))
});

/// `replace_bpchars(array, value, other)` is `array_replace`. Without the third argument it is `array_remove`.
pub static REPLACE: LazyUdf = LazyUdf::new(|| {
    let returns = |_: &[&DataType]| Some(DataType::new_list(DataType::Utf8View, true));
    Function::udf("replace_bpchars", Nulls::IfFirstArgumentIs, returns, replace)
});

/// Puts a zero byte before the padding. No text has one, so the results sort as the values do without their padding.
pub static RANKED: LazyUdf = LazyUdf::new(|| {
    Function::udf("ranked_bpchar", Nulls::IfFirstArgumentIs, text_or_array, |call| {
        map(call, |value| {
            let (letters, padding) = value.split_at(value.trim_end_matches(' ').len());
            format!("{letters}\0{padding}")
        })
    })
});

/// Undoes [`RANKED`].
pub static UNRANKED: LazyUdf = LazyUdf::new(|| {
    Function::udf("unranked_bpchar", Nulls::IfFirstArgumentIs, text_or_array, |call| {
        map(call, |value| value.replace('\0', ""))
    })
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

/// Gives its argument, which is a field of a row that has no room for padding, and fails if it has any.
pub static UNLESS_PADDED: LazyUdf = LazyUdf::new(|| {
    Function::udf("unless_padded", Nulls::IfFirstArgumentIs, text_or_array, |call| {
        let values = call.array_as(0, call.result_type())?;
        if *padded(&values, 0)? != *values {
            return Err(Error::unsupported(
                "a row would lose the padding of a CHAR, in a query that compares rows or takes them apart: cast it to text",
            ));
        }
        Ok(values)
    })
});

pub(super) fn all() -> Vec<Arc<ScalarUDF>> {
    [&GREATEST, &LEAST, &NULLIF, &MODE, &REPLACE, &RANKED, &UNRANKED, &PADDED_FIELDS, &UNLESS_PADDED]
        .map(|function| Arc::clone(function))
        .into()
}

/// `sort_by_keys`, for arrays of `BPCHAR`.
pub(super) fn sort(call: &Call) -> Result<ArrayRef> {
    let arrays = call.array(0)?;
    sort_by(call, arrays.as_list(), &keys(arrays.as_list::<i32>().values())?)
}

fn replace(call: &Call) -> Result<ArrayRef> {
    let (arrays, sought) = (call.array_as(0, call.result_type())?, call.array_as(1, &DataType::Utf8View)?);
    let others = (call.argument_count() > 2).then(|| call.array_as(2, &DataType::Utf8View)).transpose()?;
    let (_, offsets, items, nulls) = arrays.as_list::<i32>().clone().into_parts();
    let items = Vec::from_iter(items.as_string_view());
    let mut others = others.as_ref().map(|others| others.as_string_view().iter());
    let (mut kept, mut lengths) = (Vec::new(), Vec::new());
    for (bounds, sought) in offsets.windows(2).zip(sought.as_string_view()) {
        let (other, before) = (others.as_mut().and_then(Iterator::next), kept.len());
        let sought = sought.map(|text| text.trim_end_matches(' '));
        for &item in &items[bounds[0] as usize..bounds[1] as usize] {
            kept.extend(if item.map(|text| text.trim_end_matches(' ')) == sought { other } else { Some(item) });
        }
        lengths.push(kept.len() - before);
    }
    check_size(kept.iter().flatten().map(|text| text.len()).sum())?;
    let (field, kept) = (Field::new_list_field(DataType::Utf8View, true), StringViewArray::from_iter(kept));
    Ok(Arc::new(ListArray::new(field.into(), OffsetBuffer::from_lengths(lengths), Arc::new(kept), nulls)))
}

fn text(_: &[&DataType]) -> Option<DataType> {
    Some(DataType::Utf8View)
}

fn text_or_array(types: &[&DataType]) -> Option<DataType> {
    types.first().map(|&ty| if ty.is_list() { ty.clone() } else { DataType::Utf8View })
}

fn keys(values: &ArrayRef) -> Result<BinaryArray> {
    array_order::keys(&padded(values, 0)?)
}

fn map(call: &Call, change: impl Fn(&str) -> String) -> Result<ArrayRef> {
    map_texts(&call.array_as(0, call.result_type())?, &change)
}
