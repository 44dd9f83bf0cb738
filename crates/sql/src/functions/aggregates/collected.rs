//! The last step of the aggregates that the planner computes from an `array_agg` of their values. See
//! `syntax/src/dialect/collectors.rs`.

use std::sync::Arc;

use datafusion::arrow::array::{
    Array, ArrayRef, AsArray, BinaryBuilder, BinaryViewArray, Float64Array, ListArray, PrimitiveArray, UInt64Array,
};
use datafusion::arrow::buffer::OffsetBuffer;
use datafusion::arrow::compute::{partition, take};
use datafusion::arrow::datatypes::{
    ArrowPrimitiveType, DataType, Field, Float64Type, IntervalMonthDayNanoType, IntervalUnit,
};
use datafusion::logical_expr::ScalarUDF;
use silt_core::error::SqlState;
use silt_core::{Error, Result};

use crate::error::{from_arrow, from_datafusion};
use crate::functions::array_order::comparable;
use crate::functions::float_sum::{checked_add, empty_total};
use crate::functions::{Call, Function, LazyUdf, Nulls};
use crate::types::NUMERIC;
use crate::types::convert::plain;
use crate::types::interval::Interval;

/// The most that the results of one batch may hold. It is PostgreSQL's limit for one value.
const MAX_JOINED_BYTES: usize = 1 << 30;

const INTERVAL: DataType = DataType::Interval(IntervalUnit::MonthDayNano);

/// `joined(values, separator)`.
static JOINED: LazyUdf = LazyUdf::new(|| {
    let returns = |types: &[&DataType]| {
        let value = item_type(types).filter(|_| types.len() == 2)?;
        match value {
            DataType::Binary => Some(DataType::Binary),
            // A quoted literal takes the type of the separator.
            DataType::Utf8 | DataType::Null if types.get(1) == Some(&&DataType::Binary) => Some(DataType::Binary),
            _ => (value.is_string() || value.is_null()).then_some(DataType::Utf8View),
        }
    };
    Function::udf("joined", Nulls::Whenever, returns, |call| {
        let arrays = call.array(0)?;
        let values = as_bytes(arrays.as_list::<i32>().values(), call.result_type(), call)?;
        let separators = as_bytes(&call.array(1)?, call.result_type(), call)?;
        join(call, |row, item| values.is_valid(item).then(|| (or_empty(&separators, row), values.value(item))))
    })
});

/// `with_separator(value, separator)` packs the length of the separator, the separator and the value into one string of bytes.
/// An aggregate keeps that in a small part of the memory that a row of the two would take.
pub static WITH_SEPARATOR: LazyUdf = LazyUdf::new(|| {
    let returns = |types: &[&DataType]| (types.len() == 2).then_some(DataType::Binary);
    Function::udf("with_separator", Nulls::Whenever, returns, |call| {
        let values = call.array(0)?;
        let ty = if *values.data_type() == DataType::Binary { DataType::Binary } else { DataType::Utf8View };
        let (values, separators) = (as_bytes(&values, &ty, call)?, as_bytes(&call.array(1)?, &ty, call)?);
        let (mut pairs, mut pair) = (BinaryBuilder::new(), Vec::new());
        for (row, value) in values.iter().enumerate() {
            let separator = or_empty(&separators, row);
            pair.clear();
            pair.extend((separator.len() as u32).to_le_bytes());
            pair.extend_from_slice(separator);
            pair.extend_from_slice(value.unwrap_or_default());
            check_length(&pairs, &pair)?;
            pairs.append_option(value.map(|_| &pair));
        }
        Ok(Arc::new(pairs.finish()))
    })
});

/// `joined_pairs(pairs, null)` joins the results of [`WITH_SEPARATOR`]. Its result has the type of that null.
pub static JOINED_PAIRS: LazyUdf = LazyUdf::new(|| {
    let returns = |types: &[&DataType]| types.get(1).map(|&ty| ty.clone());
    Function::udf("joined_pairs", Nulls::Whenever, returns, |call| {
        let pairs = as_bytes(call.array(0)?.as_list::<i32>().values(), &DataType::Binary, call)?;
        join(call, |_, item| {
            let (length, pair) = pairs.is_valid(item).then(|| pairs.value(item))?.split_first_chunk()?;
            pair.split_at_checked(u32::from_le_bytes(*length) as usize)
        })
    })
});

/// `total_in_order(floats, averages, is_distinct)` adds from first to last. Equal values must be neighbours if `is_distinct`.
pub static TOTAL_IN_ORDER: LazyUdf = LazyUdf::new(|| {
    let returns =
        |types: &[&DataType]| (item_type(types)?.is_floating() && types.len() == 3).then_some(DataType::Float64);
    Function::udf("total_in_order", Nulls::Whenever, returns, |call| {
        let averages = call.array(1)?.as_boolean().has_true();
        let is_distinct = call.array(2)?.as_boolean().has_true();
        let total = |items: Option<ArrayRef>| {
            let mut terms = items.as_ref().map_or(Ok(Vec::new()), floats)?;
            terms.dedup_by(|a, b| is_distinct && a == b);
            let sum = terms.iter().copied().try_fold(empty_total(averages), checked_add).map_err(from_datafusion)?;
            Ok((!terms.is_empty()).then(|| if averages { sum / terms.len() as f64 } else { sum }))
        };
        Ok(Arc::new(call.array(0)?.as_list::<i32>().iter().map(total).collect::<Result<Float64Array>>()?))
    })
});

pub fn all() -> Vec<Arc<ScalarUDF>> {
    // An array of fractions gives an array of results.
    fn for_fractions(types: &[&DataType], result: DataType) -> Option<DataType> {
        match types {
            [_, DataType::List(item)] if !item.data_type().is_nested() && !result.is_nested() => {
                Some(DataType::new_list(result, true))
            }
            [_, fraction] if !fraction.is_nested() => Some(result),
            _ => None,
        }
    }
    let between = |types: &[&DataType]| match item_type(types)? {
        DataType::Interval(_) | DataType::Duration(_) => for_fractions(types, INTERVAL),
        ty => for_fractions(types, DataType::Float64).filter(|_| ty.is_numeric() || ty == NUMERIC),
    };
    let item = |types: &[&DataType]| for_fractions(types, item_type(types)?);
    vec![
        Arc::clone(&JOINED),
        Arc::clone(&WITH_SEPARATOR),
        Arc::clone(&JOINED_PAIRS),
        Arc::clone(&TOTAL_IN_ORDER),
        Function::udf("percentile_of", Nulls::Whenever, between, continuous_percentile),
        Function::udf("discrete_percentile_of", Nulls::Whenever, item, discrete_percentile),
        Function::udf("mode_of", Nulls::Whenever, item_type, |call| mode(call, comparable)),
    ]
}

/// The type of the items of the first argument, if that is an array.
pub(crate) fn item_type(types: &[&DataType]) -> Option<DataType> {
    if let DataType::List(item) = types.first()? { Some(item.data_type().clone()) } else { None }
}

/// The bytes that values have as this type.
fn as_bytes(values: &ArrayRef, ty: &DataType, call: &Call) -> Result<BinaryViewArray> {
    let values = crate::types::convert::cast(values, ty, &call.zone()?)?;
    Ok(plain(&values, &DataType::BinaryView)?.as_binary_view().clone())
}

fn or_empty(separators: &BinaryViewArray, row: usize) -> &[u8] {
    if separators.is_valid(row) { separators.value(row) } else { &[] }
}

fn check_length(results: &BinaryBuilder, next: &[u8]) -> Result<()> {
    if results.values_slice().len() + next.len() > MAX_JOINED_BYTES {
        return Err(Error::invalid(SqlState::LIMIT_EXCEEDED, "the result of string_agg is too long"));
    }
    Ok(())
}

/// Joins the items of each array in the first argument. `pair` is given a row and an item, and returns the separator and the value
/// of one that is not null.
fn join<'a>(call: &Call, pair: impl Fn(usize, usize) -> Option<(&'a [u8], &'a [u8])>) -> Result<ArrayRef> {
    let arrays = call.array(0)?;
    let arrays = arrays.as_list::<i32>();
    let (mut results, mut joined) = (BinaryBuilder::new(), Vec::new());
    for (row, bounds) in arrays.offsets().windows(2).enumerate() {
        let mut is_first = true;
        joined.clear();
        for (separator, value) in (bounds[0] as usize..bounds[1] as usize).filter_map(|item| pair(row, item)) {
            if !is_first {
                joined.extend(separator);
            }
            joined.extend(value);
            is_first = false;
            check_length(&results, &joined)?;
        }
        results.append_option((arrays.is_valid(row) && !is_first).then_some(&joined));
    }
    plain(&(Arc::new(results.finish()) as ArrayRef), call.result_type())
}

/// The values that are not null.
fn floats(values: &ArrayRef) -> Result<Vec<f64>> {
    Ok(plain(values, &DataType::Float64)?.as_primitive::<Float64Type>().iter().flatten().collect())
}

/// Computes a percentile for each fraction in the second argument, which has one for each row or an array of them. `compute`
/// is given the row of each, and its value.
fn percentiles(call: &Call, compute: impl Fn(&[(usize, Option<f64>)]) -> Result<ArrayRef>) -> Result<ArrayRef> {
    let given = call.array(1)?;
    let lists = given.as_list_opt::<i32>();
    let fractions =
        crate::types::convert::cast(lists.map_or(&given, ListArray::values), &DataType::Float64, &call.zone()?)?;
    let fractions = Vec::from_iter(fractions.as_primitive::<Float64Type>());
    let places = |row: usize| {
        lists.map_or(row..row + 1, |it| it.value_offsets()[row] as usize..it.value_offsets()[row + 1] as usize)
    };
    let wanted = (0..given.len()).flat_map(|row| fractions[places(row)].iter().map(move |&fraction| (row, fraction)));
    let wanted = Vec::from_iter(wanted);
    if wanted.iter().any(|(_, fraction)| fraction.is_some_and(|it| !(0.0..=1.0).contains(&it))) {
        return Err(Error::invalid(SqlState::OUT_OF_RANGE, "a percentile must be between 0 and 1"));
    }
    let results = compute(&wanted)?;
    let Some(lists) = lists else { return Ok(results) };
    let groups = call.array(0)?;
    let has_values = |items: Option<ArrayRef>| items.is_some_and(|items| items.null_count() < items.len());
    let valid = groups.as_list::<i32>().iter().enumerate().map(|(row, items)| lists.is_valid(row) && has_values(items));
    let offsets = OffsetBuffer::from_lengths(lists.offsets().lengths());
    let field = Field::new_list_field(results.data_type().clone(), true);
    Ok(Arc::new(ListArray::new(field.into(), offsets, results, Some(valid.collect()))))
}

/// `percentile_of(sorted array, fraction)`. DataFusion's `percentile_cont` interpolates to only six digits.
fn continuous_percentile(call: &Call) -> Result<ArrayRef> {
    if item_type(&[call.borrowed_array(0)?.data_type()]).is_some_and(|ty| ty.is_numeric() || ty == NUMERIC) {
        return interpolate::<Float64Type>(call, |low, high, share| Ok(low + (high - low) * share));
    }
    interpolate::<IntervalMonthDayNanoType>(call, |low, high, share| {
        let distance = Interval::from(high).plus(Interval::from(low).negated())?;
        Ok(distance.scaled(|part| part * share)?.plus(low.into())?.into())
    })
}

/// `between` finds the value that is a share of the way from one item to the next.
fn interpolate<T: ArrowPrimitiveType>(
    call: &Call,
    between: impl Fn(T::Native, T::Native, f64) -> Result<T::Native>,
) -> Result<ArrayRef> {
    let arrays = call.array(0)?;
    let (arrays, zone) = (arrays.as_list::<i32>(), call.zone()?);
    let of = |&(row, fraction): &(usize, Option<f64>)| {
        let Some(fraction) = fraction.filter(|_| arrays.is_valid(row)) else { return Ok(None) };
        let values = crate::types::convert::cast(&arrays.value(row), &T::DATA_TYPE, &zone)?;
        let values = Vec::from_iter(values.as_primitive::<T>().iter().flatten());
        let rank = fraction * values.len().saturating_sub(1) as f64;
        let around = values.get(rank as usize).zip(values.get(rank.ceil() as usize));
        around
            .map(|(&low, &high)| if rank.fract() == 0.0 { Ok(low) } else { between(low, high, rank.fract()) })
            .transpose()
    };
    percentiles(call, |wanted| Ok(Arc::new(wanted.iter().map(of).collect::<Result<PrimitiveArray<T>>>()?)))
}

/// `discrete_percentile_of(sorted array, fraction)`: the first item at or past that fraction of them.
fn discrete_percentile(call: &Call) -> Result<ArrayRef> {
    percentiles(call, |wanted| {
        pick_items(call, wanted.iter().copied(), |fraction, items| {
            Ok(fraction.map(|fraction| ((fraction * items.len() as f64).ceil() as usize).saturating_sub(1)))
        })
    })
}

/// `mode_of(sorted array)`: the item of the first of the longest runs.
pub(crate) fn mode(call: &Call, comparable: impl Fn(&ArrayRef) -> Result<ArrayRef>) -> Result<ArrayRef> {
    pick_items(call, (0..call.rows()).map(|row| (row, ())), |(), items| {
        let runs = partition(&[comparable(&items)?]).map_err(|error| from_arrow(&error))?.ranges();
        Ok(runs.into_iter().rev().max_by_key(|run| run.len()).map(|run| run.start))
    })
}

/// For each wanted row, one of the items that are not null in its sorted array, the first argument, or null if that has none.
fn pick_items<T>(
    call: &Call,
    wanted: impl Iterator<Item = (usize, T)>,
    choose: impl Fn(T, ArrayRef) -> Result<Option<usize>>,
) -> Result<ArrayRef> {
    let arrays = call.array(0)?;
    let arrays = arrays.as_list::<i32>();
    let picks = wanted.map(|(row, wish)| {
        let items = arrays.value(row);
        let count = items.len() - items.logical_null_count();
        if arrays.is_null(row) || count == 0 {
            return Ok(None);
        }
        // The nulls of a sorted array are all at one end.
        let first = if items.is_null(0) { items.len() - count } else { 0 };
        let offset = arrays.value_offsets()[row] as usize + first;
        Ok(choose(wish, items.slice(first, count))?.map(|item| (offset + item) as u64))
    });
    take(arrays.values(), &picks.collect::<Result<UInt64Array>>()?, None).map_err(|error| from_arrow(&error))
}
