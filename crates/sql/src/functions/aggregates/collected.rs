//! The last step of the aggregates that the planner computes from an `array_agg` of their values. See
//! `planner/dialect/collectors.rs`.

use std::ops::Range;
use std::sync::Arc;

use datafusion::arrow::array::{
    Array, ArrayRef, AsArray, BinaryBuilder, BinaryViewArray, Float64Array, ListArray, PrimitiveArray, UInt64Array,
};
use datafusion::arrow::buffer::OffsetBuffer;
use datafusion::arrow::compute::{partition, take};
use datafusion::arrow::datatypes::{
    ArrowPrimitiveType, DataType, Field, Float64Type, IntervalMonthDayNanoType, IntervalUnit,
};
use datafusion::common::DFSchema;
use datafusion::logical_expr::expr::ScalarFunction;
use datafusion::logical_expr::{Expr, ExprSchemable, ScalarUDF, lit};
use silt_core::error::SqlState;
use silt_core::{Error, Result};

use super::value_lists::{RankInList, selector};
use crate::error::{from_arrow, from_datafusion};
use crate::functions::array_order::comparable;
use crate::functions::float_sum::{checked_add, empty_total};
use crate::functions::{Call, Function, LazyUdf, Nulls, literal_text};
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
            [_, DataType::List(item), ..] if !item.data_type().is_nested() && !result.is_nested() => {
                Some(DataType::new_list(result, true))
            }
            [_, fraction, ..] if !fraction.is_nested() => Some(result),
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

/// Takes the sort out of a percentile of numbers or times, which can be found without one. The call gains a third argument, which says
/// whether the order descends.
pub fn skip_sort(call: &mut ScalarFunction, schema: &DFSchema) {
    if let ("percentile_of" | "discrete_percentile_of", [Expr::ScalarFunction(sort), _]) = (call.name(), &call.args[..])
        && let [values, direction, ..] = &sort.args[..]
        && (sort.name() == "array_sort" || sort.name().starts_with("sort_by_keys"))
        && let Some(direction @ ("ASC" | "DESC")) = literal_text(direction)
        && matches!(values.get_type(schema), Ok(DataType::List(item)) if selector(item.data_type()).is_some())
    {
        let descends = direction == "DESC";
        call.args[0] = values.clone();
        call.args.push(lit(descends));
    }
}

/// One percentile of one row's array, which has `count` values that are not null.
#[derive(Clone, Copy)]
struct WantedPercentile {
    row: usize,
    count: usize,
    fraction: f64,
}

/// Computes a percentile for each fraction in the second argument, which has one for each row or an array of them. `compute`
/// is given `None` for those that are null.
fn percentiles(call: &Call, compute: impl Fn(&[Option<WantedPercentile>]) -> Result<ArrayRef>) -> Result<ArrayRef> {
    let given = call.array(1)?;
    let lists = given.as_list_opt::<i32>();
    let fractions =
        crate::types::convert::cast(lists.map_or(&given, ListArray::values), &DataType::Float64, &call.zone()?)?;
    let fractions = Vec::from_iter(fractions.as_primitive::<Float64Type>());
    let places = |row: usize| {
        lists.map_or(row..row + 1, |it| it.value_offsets()[row] as usize..it.value_offsets()[row + 1] as usize)
    };
    let groups = call.array(0)?;
    let count = |items: Option<ArrayRef>| items.map_or(0, |items| items.len() - items.logical_null_count());
    let counts = Vec::from_iter(groups.as_list::<i32>().iter().map(count));
    let mut wanted = Vec::new();
    for (row, &count) in counts.iter().enumerate() {
        for &fraction in &fractions[places(row)] {
            if fraction.is_some_and(|it| !(0.0..=1.0).contains(&it)) {
                return Err(Error::invalid(SqlState::OUT_OF_RANGE, "a percentile must be between 0 and 1"));
            }
            wanted.push(fraction.filter(|_| count > 0).map(|fraction| WantedPercentile { row, count, fraction }));
        }
    }
    let results = compute(&wanted)?;
    let Some(lists) = lists else { return Ok(results) };
    let valid = counts.iter().enumerate().map(|(row, &count)| lists.is_valid(row) && count > 0);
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
    let rank = |it: WantedPercentile| it.fraction * (it.count - 1) as f64;
    percentiles(call, |wanted| {
        let around = items_at(call, wanted, |it| [rank(it) as usize, rank(it).ceil() as usize])?;
        let around = crate::types::convert::cast(&around, &T::DATA_TYPE, &call.zone()?)?;
        let result = |(wanted, &[low, high]): (&Option<WantedPercentile>, &[T::Native; 2])| {
            let share = wanted.map(|it| rank(it).fract());
            share.map(|share| if share == 0.0 { Ok(low) } else { between(low, high, share) }).transpose()
        };
        let results = wanted.iter().zip(around.as_primitive::<T>().values().as_chunks().0).map(result);
        Ok(Arc::new(results.collect::<Result<PrimitiveArray<T>>>()?))
    })
}

/// `discrete_percentile_of(sorted array, fraction)`: the first item at or past that fraction of them.
fn discrete_percentile(call: &Call) -> Result<ArrayRef> {
    let rank = |it: WantedPercentile| [((it.fraction * it.count as f64).ceil() as usize).saturating_sub(1)];
    percentiles(call, |wanted| items_at(call, wanted, rank))
}

/// For each percentile, the items of its array that have these ranks. The array is sorted, unless that was [skipped](skip_sort).
fn items_at<const N: usize>(
    call: &Call,
    wanted: &[Option<WantedPercentile>],
    ranks: impl Fn(WantedPercentile) -> [usize; N],
) -> Result<ArrayRef> {
    let arrays = call.borrowed_array(0)?.as_list::<i32>();
    let is_sorted = call.argument_count() == 2;
    let counts_back = !is_sorted && call.array(2)?.as_boolean().has_true();
    let places = |it: WantedPercentile| {
        ranks(it).map(|rank| Some((it.row, if counts_back { it.count - 1 - rank } else { rank })))
    };
    let places: Vec<RankInList> = wanted.iter().flat_map(|wanted| wanted.map_or([None; N], places)).collect();
    if !is_sorted {
        let select = selector(&arrays.value_type()).ok_or_else(|| Error::internal("these values must be sorted"))?;
        return Ok(select(arrays, &places));
    }
    let picks = places.iter().map(|place| place.map(|(row, rank)| (present_items(arrays, row).start + rank) as u64));
    take(arrays.values(), &UInt64Array::from_iter(picks), None).map_err(|error| from_arrow(&error))
}

/// `mode_of(sorted array)`: the item of the first of the longest runs.
pub(crate) fn mode(call: &Call, comparable: impl Fn(&ArrayRef) -> Result<ArrayRef>) -> Result<ArrayRef> {
    let arrays = call.borrowed_array(0)?.as_list::<i32>();
    let pick = |row| {
        let places = present_items(arrays, row);
        if arrays.is_null(row) || places.is_empty() {
            return Ok(None);
        }
        let items = comparable(&arrays.values().slice(places.start, places.len()))?;
        let runs = partition(&[items]).map_err(|error| from_arrow(&error))?.ranges();
        Ok(runs.into_iter().rev().max_by_key(|run| run.len()).map(|run| (places.start + run.start) as u64))
    };
    let picks = (0..call.rows()).map(pick).collect::<Result<UInt64Array>>()?;
    take(arrays.values(), &picks, None).map_err(|error| from_arrow(&error))
}

/// Where a sorted array's items that are not null lie, among those of all the arrays. Its nulls are all at one end.
fn present_items(arrays: &ListArray, row: usize) -> Range<usize> {
    let (items, start) = (arrays.value(row), arrays.value_offsets()[row] as usize);
    let nulls = items.logical_null_count();
    let first = if nulls > 0 && items.is_null(0) { start + nulls } else { start };
    first..first + items.len() - nulls
}
