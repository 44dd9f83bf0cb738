//! The last step of the aggregates that the planner computes from an `array_agg` of their values. See
//! `planner/dialect/collectors.rs`.

use std::sync::Arc;

use datafusion::arrow::array::{
    Array, ArrayRef, AsArray, BinaryBuilder, Float64Array, ListArray, PrimitiveArray, UInt64Array,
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
use crate::types::convert::plain;
use crate::types::interval::Interval;

/// The most that the results of one batch may hold. It is PostgreSQL's limit for one value.
const MAX_JOINED_BYTES: usize = 1 << 30;

const INTERVAL: DataType = DataType::Interval(IntervalUnit::MonthDayNano);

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
        ty => for_fractions(types, DataType::Float64).filter(|_| ty.is_numeric()),
    };
    let item = |types: &[&DataType]| for_fractions(types, item_type(types)?);
    vec![
        Arc::clone(&JOINED),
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
    if item_type(&[call.borrowed_array(0)?.data_type()]).is_some_and(|ty| ty.is_numeric()) {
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
