//! The last step of the aggregates that the planner computes from an `array_agg` of their values. See
//! `planner/dialect/collectors.rs`.

use std::sync::Arc;

use datafusion::arrow::array::{Array, ArrayRef, AsArray, BinaryBuilder, Float64Array, UInt64Array};
use datafusion::arrow::compute::{partition, take};
use datafusion::arrow::datatypes::{DataType, Float64Type};
use datafusion::logical_expr::ScalarUDF;
use silt_core::error::SqlState;
use silt_core::{Error, Result};

use crate::error::from_arrow;
use crate::functions::array_order::comparable;
use crate::functions::{Call, Function, LazyUdf, Nulls};
use crate::types::convert::plain;

/// The most that the results of one batch may hold. It is PostgreSQL's limit for one value.
const MAX_JOINED_BYTES: usize = 1 << 30;

/// `joined(values, separator)`, or `joined(pairs)` of rows that hold a value and the separator that goes before it.
pub static JOINED: LazyUdf = LazyUdf::new(|| {
    let returns = |types: &[&DataType]| {
        let value = match (item_type(types)?, types.len()) {
            (DataType::Struct(pair), 1) if pair.len() == 2 => pair[0].data_type().clone(),
            (value, 2) => value,
            _ => return None,
        };
        match value {
            DataType::Binary => Some(DataType::Binary),
            // A quoted literal takes the type of the separator.
            DataType::Utf8 | DataType::Null if types.get(1) == Some(&&DataType::Binary) => Some(DataType::Binary),
            _ => (value.is_string() || value.is_null()).then_some(DataType::Utf8View),
        }
    };
    Function::udf("joined", Nulls::Whenever, returns, join)
});

pub fn all() -> Vec<Arc<ScalarUDF>> {
    let float = |types: &[&DataType]| {
        (item_type(types)?.is_numeric() && types.len() == 2 && !types[1].is_nested()).then_some(DataType::Float64)
    };
    let item = |types: &[&DataType]| item_type(types).filter(|_| types.len() == 2 && !types[1].is_nested());
    vec![
        Arc::clone(&JOINED),
        Function::udf("percentile_of", Nulls::Whenever, float, continuous_percentile),
        Function::udf("discrete_percentile_of", Nulls::Whenever, item, discrete_percentile),
        Function::udf("mode_of", Nulls::Whenever, item_type, mode),
    ]
}

/// The type of the items of the first argument, if that is an array.
fn item_type(types: &[&DataType]) -> Option<DataType> {
    if let DataType::List(item) = types.first()? { Some(item.data_type().clone()) } else { None }
}

/// Null values are skipped, and a null separator is empty.
fn join(call: &Call) -> Result<ArrayRef> {
    let arrays = call.array(0)?;
    let arrays = arrays.as_list::<i32>();
    let pairs = arrays.values().as_struct_opt();
    let (values, separators) = match pairs {
        Some(pairs) => (pairs.column(0), Arc::clone(pairs.column(1))),
        None => (arrays.values(), call.array(1)?),
    };
    let bytes = |texts: &ArrayRef| {
        plain(&crate::types::convert::cast(texts, call.result_type(), &call.zone()?)?, &DataType::BinaryView)
    };
    let (values, separators) = (bytes(values)?, bytes(&separators)?);
    let (values, separators) = (values.as_binary_view(), separators.as_binary_view());

    let (mut results, mut joined) = (BinaryBuilder::new(), Vec::new());
    for (row, bounds) in arrays.offsets().windows(2).enumerate() {
        let items = (bounds[0] as usize..bounds[1] as usize).filter(|&item| values.is_valid(item));
        let mut is_first = true;
        joined.clear();
        for item in items {
            let separator = if pairs.is_some() { item } else { row };
            if !is_first && separators.is_valid(separator) {
                joined.extend(separators.value(separator));
            }
            joined.extend(values.value(item));
            is_first = false;
            if results.values_slice().len() + joined.len() > MAX_JOINED_BYTES {
                return Err(Error::invalid(SqlState::LIMIT_EXCEEDED, "the result of string_agg is too long"));
            }
        }
        results.append_option((arrays.is_valid(row) && !is_first).then_some(&joined));
    }
    plain(&(Arc::new(results.finish()) as ArrayRef), call.result_type())
}

/// The fractions in the second argument.
fn fractions(call: &Call) -> Result<Vec<Option<f64>>> {
    let fractions = Vec::from_iter(call.array_as(1, &DataType::Float64)?.as_primitive::<Float64Type>());
    if fractions.iter().flatten().any(|fraction| !(0.0..=1.0).contains(fraction)) {
        return Err(Error::invalid(SqlState::OUT_OF_RANGE, "a percentile must be between 0 and 1"));
    }
    Ok(fractions)
}

/// `percentile_of(sorted array, fraction)`. DataFusion's `percentile_cont` interpolates to only six digits.
fn continuous_percentile(call: &Call) -> Result<ArrayRef> {
    let of = |values: ArrayRef, fraction: f64| {
        let values: Vec<_> =
            plain(&values, &DataType::Float64)?.as_primitive::<Float64Type>().iter().flatten().collect();
        let rank = fraction * values.len().saturating_sub(1) as f64;
        let around = values.get(rank as usize).zip(values.get(rank.ceil() as usize));
        Ok(around.map(|(&low, &high)| if rank.fract() == 0.0 { low } else { low + (high - low) * rank.fract() }))
    };
    let arrays = call.array(0)?;
    let pairs = arrays.as_list::<i32>().iter().zip(fractions(call)?);
    let results = pairs.map(|(values, fraction)| values.zip(fraction).map_or(Ok(None), |(a, b)| of(a, b)));
    Ok(Arc::new(results.collect::<Result<Float64Array>>()?))
}

/// `discrete_percentile_of(sorted array without nulls, fraction)`: the first item at or past that fraction of them.
fn discrete_percentile(call: &Call) -> Result<ArrayRef> {
    let fractions = fractions(call)?;
    pick_from_each(call, |row, items| {
        Ok(fractions[row].map(|fraction| ((fraction * items.len() as f64).ceil() as usize).saturating_sub(1)))
    })
}

/// `mode_of(sorted array without nulls)`: the item of the first of the longest runs.
fn mode(call: &Call) -> Result<ArrayRef> {
    pick_from_each(call, |_, items| {
        let runs = partition(&[comparable(&items)?]).map_err(|error| from_arrow(&error))?.ranges();
        Ok(runs.into_iter().rev().max_by_key(|run| run.len()).map(|run| run.start))
    })
}

/// One item of each array in the first argument, or null if it has none. `choose` is given a row and its items.
fn pick_from_each(call: &Call, choose: impl Fn(usize, ArrayRef) -> Result<Option<usize>>) -> Result<ArrayRef> {
    let arrays = call.array(0)?;
    let arrays = arrays.as_list::<i32>();
    let picks = arrays.iter().enumerate().map(|(row, items)| {
        let Some(items) = items.filter(|items| !items.is_empty()) else { return Ok(None) };
        Ok(choose(row, items)?.map(|item| arrays.value_offsets()[row] as u64 + item as u64))
    });
    take(arrays.values(), &picks.collect::<Result<UInt64Array>>()?, None).map_err(|error| from_arrow(&error))
}
