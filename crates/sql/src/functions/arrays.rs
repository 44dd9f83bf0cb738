//! Functions of arrays, for any type of element.
//!
//! An array is an Arrow list, and one of several dimensions is a list of lists. Every dimension counts from 1. A
//! function that returns an array works out which elements it keeps, and then copies them all at once.
//!
//! Unlike `=` on plain values, these functions take a null element to be equal to a null, and greater than any value.

use std::cmp::Ordering;
use std::ops::Range;
use std::sync::Arc;

use datafusion::arrow::array::{
    Array, ArrayRef, AsArray, BooleanArray, DynComparator, Int32Array, ListArray, StringViewArray, UInt32Array,
    make_comparator,
};
use datafusion::arrow::buffer::{NullBuffer, OffsetBuffer};
use datafusion::arrow::compute::{SortOptions, interleave, take};
use datafusion::arrow::datatypes::{
    DataType, Field, Int32Type, IntervalMonthDayNanoType, Time64NanosecondType, TimestampMicrosecondType,
};
use itertools::Itertools;
use silt_core::error::SqlState;
use silt_core::{Error, Result};

use super::text::int;
use super::{Call, Function, LazyUdf, Nulls};
use crate::error::from_arrow;
use crate::types::calendar::{round_micros, round_timestamp};
use crate::types::convert::{output_text, plain};
use crate::types::interval::Interval;

/// The positions of one row's elements among the list's values. A null array has none.
fn span(arrays: &ListArray, row: usize) -> Range<usize> {
    let offsets = arrays.value_offsets();
    if arrays.is_null(row) { 0..0 } else { offsets[row] as usize..offsets[row + 1] as usize }
}

fn list(call: &Call, argument: usize) -> Result<&ListArray> {
    call.borrowed_array(argument)?.as_list_opt().ok_or_else(|| Error::unsupported("this argument must be an array"))
}

fn one_dimension(call: &Call, argument: usize) -> Result<&ListArray> {
    let arrays = list(call, argument)?;
    if matches!(arrays.value_type(), DataType::List(_)) {
        return Err(Error::unsupported("this is not supported for an array of several dimensions"));
    }
    Ok(arrays)
}

/// The same arrays with one dimension.
fn flattened(arrays: &ListArray) -> ListArray {
    let Some(inner) = arrays.values().as_list_opt::<i32>() else { return arrays.clone() };
    let offsets = arrays.value_offsets().iter().map(|&offset| inner.value_offsets()[offset as usize]).collect();
    flattened(&assemble(OffsetBuffer::new(offsets), Arc::clone(inner.values()), arrays.nulls().cloned()))
}

fn assemble(offsets: OffsetBuffer<i32>, values: ArrayRef, nulls: Option<NullBuffer>) -> ListArray {
    ListArray::new(Arc::new(Field::new_list_field(values.data_type().clone(), true)), offsets, values, nulls)
}

/// Builds an array for each row, from pairs of a source and a position in it. `None` is a null array.
fn gather<I: IntoIterator<Item = (usize, usize)>>(
    call: &Call,
    sources: &[&dyn Array],
    elements: impl Fn(usize) -> Option<I>,
) -> Result<ArrayRef> {
    let mut picked = Vec::new();
    let mut offsets = vec![0];
    let mut is_valid = Vec::new();
    for row in 0..call.rows() {
        let elements = elements(row);
        is_valid.push(elements.is_some());
        picked.extend(elements.into_iter().flatten());
        super::limits::check_size(picked.len() * size_of::<(usize, usize)>())?;
        offsets.push(int(picked.len())?);
    }
    let values = interleave(sources, &picked).map_err(|error| from_arrow(&error))?;
    Ok(Arc::new(assemble(OffsetBuffer::new(offsets.into()), values, Some(is_valid.into()))))
}

fn from_source(source: usize, span: Range<usize>) -> impl Iterator<Item = (usize, usize)> {
    span.map(move |index| (source, index))
}

pub(super) fn comparator(left: &dyn Array, right: &dyn Array) -> Result<DynComparator> {
    let keys = |values: &dyn Array| super::array_order::comparable(&values.slice(0, values.len()));
    make_comparator(&keys(left)?, &keys(right)?, SortOptions { descending: false, nulls_first: false })
        .map_err(|error| from_arrow(&error))
}

/// The length of each dimension. An empty array has no dimensions.
fn dimensions(arrays: &ListArray, row: usize) -> Vec<usize> {
    let span = span(arrays, row);
    match arrays.values().as_list_opt() {
        _ if span.is_empty() => vec![],
        None => vec![span.len()],
        Some(inner) => match dimensions(inner, span.start) {
            inner if inner.is_empty() => inner,
            inner => [vec![span.len()], inner].concat(),
        },
    }
}

/// Arrow lets the rows of a matrix differ in length, and PostgreSQL does not. A second argument marks the result of
/// `array_agg`, whose rows may not be empty either.
pub static RECTANGULAR: LazyUdf = LazyUdf::new(|| {
    Function::udf("rectangular", Nulls::IfFirstArgumentIs, |types| types.first().copied().cloned(), check_rectangular)
});

fn check_rectangular(call: &Call) -> Result<ArrayRef> {
    let (arrays, is_aggregated) = (list(call, 0)?, call.argument_count() > 1);
    let Some(inner) = arrays.values().as_list_opt() else { return call.array(0) };
    for row in 0..call.rows() {
        let mut shapes = span(arrays, row).map(|index| dimensions(inner, index));
        if is_aggregated && shapes.clone().any(|shape| shape.is_empty()) {
            return Err(Error::invalid(SqlState::ARRAY_SUBSCRIPT, "cannot accumulate null or empty arrays"));
        }
        if !shapes.all_equal() {
            return Err(Error::invalid(
                SqlState::ARRAY_SUBSCRIPT,
                "the parts of an array must have matching dimensions",
            ));
        }
    }
    // An array of null or empty arrays is itself empty.
    let is_hollow = |row| !span(arrays, row).is_empty() && dimensions(arrays, row).is_empty();
    if !(0..call.rows()).any(is_hollow) {
        return call.array(0);
    }
    let kept = |row| if is_hollow(row) { 0..0 } else { span(arrays, row) };
    let positions = UInt32Array::from_iter_values((0..call.rows()).flat_map(kept).map(|index| index as u32));
    let (field, _, parts, nulls) = arrays.clone().into_parts();
    let offsets = OffsetBuffer::from_lengths((0..call.rows()).map(|row| kept(row).len()));
    Ok(Arc::new(ListArray::new(field, offsets, take(&parts, &positions, None).map_err(Error::internal)?, nulls)))
}

pub(super) fn by_dimensions<R: super::rowwise::Output>(
    call: &Call,
    answer: impl Fn(&[usize]) -> Result<R>,
) -> Result<ArrayRef> {
    let arrays = list(call, 0)?;
    call.map_rows(&[call.borrowed_array(0)?], |row| answer(&dimensions(arrays, row)))
}

/// For `f(array, dimension)`, which is null if the array has no such dimension.
pub(super) fn by_length(call: &Call, answer: fn(usize) -> usize) -> Result<ArrayRef> {
    let arrays = list(call, 0)?;
    call.map_arguments(|row| {
        let index = usize::try_from(row.int(1) - 1).ok();
        index.and_then(|index| dimensions(arrays, row.index).get(index).copied()).map(answer).map(int).transpose()
    })
}

pub(super) fn flatten(call: &Call) -> Result<ArrayRef> {
    Ok(Arc::new(flattened(list(call, 0)?)))
}

/// `array[i][j]` is null unless there is one subscript for each dimension, and each is in range.
pub(super) fn element(call: &Call) -> Result<ArrayRef> {
    let mut values = call.borrowed_array(0)?;
    let mut positions = (0..call.rows()).map(Some).collect_vec();
    let mut subscripts = 1..call.argument_count();
    while let Some(arrays) = values.as_list_opt::<i32>() {
        let wanted = subscripts
            .next()
            .map_or_else(|| Ok(Arc::new(Int32Array::new_null(call.rows())) as _), |it| call.array(it))?;
        for (position, subscript) in positions.iter_mut().zip(wanted.as_primitive::<Int32Type>()) {
            let index = subscript.and_then(|subscript| usize::try_from(i64::from(subscript) - 1).ok());
            *position = position.zip(index).and_then(|(row, index)| span(arrays, row).nth(index));
        }
        values = arrays.values();
    }
    let positions = positions.into_iter().map(|position| Some(position.filter(|_| subscripts.is_empty())? as u32));
    take(values, &positions.collect::<UInt32Array>(), None).map_err(|error| from_arrow(&error))
}

/// `array[first:last]`, of the first dimension.
pub(super) fn slice(call: &Call) -> Result<ArrayRef> {
    let arrays = list(call, 0)?;
    let firsts = call.borrowed_array(1)?.as_primitive::<Int32Type>();
    let lasts = call.borrowed_array(2)?.as_primitive::<Int32Type>();
    gather(call, &[arrays.values()], |row| {
        let span = span(arrays, row);
        let kept = span.start + firsts.value(row).max(1) as usize - 1
            ..span.end.min(span.start + lasts.value(row).max(0) as usize);
        (arrays.is_valid(row) && firsts.is_valid(row) && lasts.is_valid(row)).then(|| from_source(0, kept))
    })
}

pub(super) fn append(call: &Call) -> Result<ArrayRef> {
    let arrays = one_dimension(call, 0)?;
    gather(call, &[arrays.values(), call.borrowed_array(1)?], |row| {
        Some(from_source(0, span(arrays, row)).chain([(1, row)]))
    })
}

pub(super) fn prepend(call: &Call) -> Result<ArrayRef> {
    let arrays = one_dimension(call, 1)?;
    gather(call, &[call.borrowed_array(0)?, arrays.values()], |row| {
        Some([(0, row)].into_iter().chain(from_source(1, span(arrays, row))))
    })
}

/// A null array counts as an empty one, unless both are null.
pub(super) fn concatenate(call: &Call) -> Result<ArrayRef> {
    let (left, right) = (list(call, 0)?, list(call, 1)?);
    let fits = |row| {
        let (left, right) = (dimensions(left, row), dimensions(right, row));
        left.is_empty() || right.is_empty() || left[1..] == right[1..]
    };
    if !(0..call.rows()).all(fits) {
        return Err(Error::invalid(SqlState::ARRAY_SUBSCRIPT, "cannot concatenate incompatible arrays"));
    }
    gather(call, &[left.values(), right.values()], |row| {
        (left.is_valid(row) || right.is_valid(row))
            .then(|| from_source(0, span(left, row)).chain(from_source(1, span(right, row))))
    })
}

/// `array_replace`. Without the third argument it is `array_remove`.
pub(super) fn replace(call: &Call) -> Result<ArrayRef> {
    let arrays = one_dimension(call, 0)?;
    let others = (call.argument_count() > 2).then(|| call.borrowed_array(2)).transpose()?;
    replace_equal(call, arrays, &comparator(arrays.values(), call.borrowed_array(1)?)?, others.map(|it| &**it))
}

/// Removes the elements that are equal to their row's value, or puts that row of `others` in their place.
pub(super) fn replace_equal(
    call: &Call,
    arrays: &ListArray,
    compare: &DynComparator,
    others: Option<&dyn Array>,
) -> Result<ArrayRef> {
    gather(call, &Vec::from_iter([&**arrays.values()].into_iter().chain(others)), |row| {
        let chosen = move |index| if compare(index, row).is_eq() { others.map(|_| (1, row)) } else { Some((0, index)) };
        arrays.is_valid(row).then(|| span(arrays, row).filter_map(chosen))
    })
}

/// For each row, the subscripts at which the array has the value.
fn matching_subscripts(call: &Call) -> Result<impl Fn(usize) -> Vec<i32>> {
    let arrays = one_dimension(call, 0)?;
    let compare = comparator(arrays.values(), call.borrowed_array(1)?)?;
    Ok(move |row| {
        span(arrays, row)
            .zip(1..)
            .filter(|&(index, _)| compare(index, row).is_eq())
            .map(|(_, subscript)| subscript)
            .collect()
    })
}

/// `array_position(array, value, start)`.
pub(super) fn position(call: &Call) -> Result<ArrayRef> {
    let subscripts = matching_subscripts(call)?;
    call.map_arguments_if_first(|row| {
        let start = if call.argument_count() > 2 { row.optional_int(2) } else { Some(1) };
        let start =
            start.ok_or_else(|| Error::invalid(SqlState::NULL_NOT_ALLOWED, "initial position must not be null"))?;
        Ok(subscripts(row.index).into_iter().find(|&subscript| i64::from(subscript) >= start))
    })
}

pub(super) fn positions(call: &Call) -> Result<ArrayRef> {
    let (arrays, subscripts) = (list(call, 0)?, matching_subscripts(call)?);
    let rows = (0..call.rows()).map(|row| arrays.is_valid(row).then(|| subscripts(row).into_iter().map(Some)));
    Ok(Arc::new(ListArray::from_iter_primitive::<Int32Type, _, _>(rows)))
}

/// `array_to_string(array, separator, null_text)`. Without that text, null elements are left out.
pub(super) fn join(call: &Call) -> Result<ArrayRef> {
    let arrays = flattened(list(call, 0)?);
    let texts = output_text(arrays.values(), &call.zone()?)?;
    call.map_arguments_if_first(|row| {
        let text = |index| if texts.is_valid(index) { Some(texts.value(index)) } else { row.optional_text(2) };
        let span = span(&arrays, row.index);
        super::limits::check_size(span.len().saturating_mul(row.text(1).len() + row.text(2).len()))?;
        Ok(row.optional_text(1).map(|separator| span.filter_map(text).join(separator)))
    })
}

/// Arrays compare by their elements in order, and then by their shapes.
pub(super) fn compare(call: &Call, holds: fn(Ordering) -> bool) -> Result<ArrayRef> {
    let (left, right) = (list(call, 0)?, list(call, 1)?);
    let by_elements = comparator(&flattened(left), &flattened(right))?;
    call.map_arguments(|row| {
        let row = row.index;
        Ok(holds(by_elements(row, row).then_with(|| dimensions(left, row).cmp(&dimensions(right, row)))))
    })
}

/// Whether all, or any, of the elements of argument `needles` are in the other one. Here a null equals nothing.
pub(super) fn shares(call: &Call, needles: usize, needs_all: bool) -> Result<ArrayRef> {
    const LONG_ARRAY: usize = 256;
    let (haystacks, needles) = (flattened(list(call, 1 - needles)?), flattened(list(call, needles)?));
    let compare = comparator(needles.values(), haystacks.values())?;
    call.map_arguments(|row| {
        for needle in span(&needles, row.index) {
            let mut haystack = span(&haystacks, row.index);
            if haystack.len() > LONG_ARRAY {
                crate::cancel::check()?;
            }
            let is_found = needles.values().is_valid(needle) && haystack.any(|index| compare(needle, index).is_eq());
            if is_found != needs_all {
                return Ok(is_found);
            }
        }
        Ok(needs_all)
    })
}

/// `value op ANY (array)`, which is null if no comparison holds and one of them is null.
pub(super) fn compare_with_any(call: &Call, holds: fn(Ordering) -> bool) -> Result<ArrayRef> {
    let (values, arrays) = (call.borrowed_array(0)?, one_dimension(call, 1)?);
    let compare = comparator(values, arrays.values())?;
    let answer = |row| {
        let mut answer = arrays.is_valid(row).then_some(false);
        for index in span(arrays, row) {
            if values.is_null(row) || arrays.values().is_null(index) {
                answer = None;
            } else if holds(compare(row, index)) {
                return Some(true);
            }
        }
        answer
    };
    Ok(Arc::new((0..call.rows()).map(answer).collect::<BooleanArray>()))
}

/// `ordinals(array, …)`: the numbers from 1 to the length of the longest of the arrays, for `WITH ORDINALITY`.
pub static ORDINALS: LazyUdf = LazyUdf::new(|| {
    let returns = |_: &[&DataType]| Some(DataType::new_list(DataType::Int64, true));
    Function::udf("ordinals", Nulls::Whenever, returns, |call| {
        let arrays: Vec<_> = (0..call.argument_count()).map(|argument| list(call, argument)).try_collect()?;
        let longest = |row| arrays.iter().map(|arrays| span(arrays, row).len()).max().unwrap_or(0);
        counted(call, |row| Ok((longest(row), false)))
    })
});

/// `generate_subscripts(array, dimension, descends)`, as an array.
pub(super) fn subscripts(call: &Call) -> Result<ArrayRef> {
    let (arrays, wanted) = (list(call, 0)?, call.array(1)?);
    let descends = (call.argument_count() > 2).then(|| call.array(2)).transpose()?;
    counted(call, |row| {
        if wanted.is_null(row) || descends.as_ref().is_some_and(|flags| flags.is_null(row)) {
            return Ok((0, false));
        }
        let dimension = usize::try_from(i64::from(wanted.as_primitive::<Int32Type>().value(row)) - 1).ok();
        let length = dimension.and_then(|dimension| dimensions(arrays, row).get(dimension).copied());
        Ok((length.unwrap_or(0), descends.as_ref().is_some_and(|flags| flags.as_boolean().value(row))))
    })
}

/// The subscripts of an array of one dimension.
pub(super) fn element_numbers(call: &Call) -> Result<ArrayRef> {
    let arrays = one_dimension(call, 0)?;
    counted(call, |row| Ok((span(arrays, row).len(), false)))
}

/// For each row, an array of the numbers from 1 to a length. `plan` gives that length, and whether they descend.
fn counted(call: &Call, plan: impl Fn(usize) -> Result<(usize, bool)>) -> Result<ArrayRef> {
    let rows: Vec<_> = (0..call.rows()).map(plan).try_collect()?;
    let numbers = rows.iter().flat_map(|&(length, descends)| {
        (1..=length as i32).map(move |number| if descends { length as i32 + 1 - number } else { number })
    });
    let numbers: ArrayRef = Arc::new(Int32Array::from_iter_values(numbers));
    let offsets = OffsetBuffer::from_lengths(rows.iter().map(|(length, _)| *length));
    plain(&(Arc::new(assemble(offsets, numbers, None)) as ArrayRef), call.result_type())
}

/// The array, or an empty one in place of null.
pub(super) fn or_empty(call: &Call) -> Result<ArrayRef> {
    let arrays = list(call, 0)?;
    gather(call, &[arrays.values()], |row| Some(from_source(0, span(arrays, row))))
}

/// A cast of texts to `VARCHAR(n)[]` or, if the flag is set, to `CHAR(n)[]`. The length and the flag are constants.
pub(super) fn cut_elements(call: &Call) -> Result<ArrayRef> {
    let arrays = one_dimension(call, 0)?;
    let max_chars = call.array(1)?.as_primitive::<Int32Type>().iter().flatten().next().unwrap_or(0) as usize;
    let is_padded = call.array(2)?.as_boolean().true_count() > 0;
    let cut = arrays.values().as_string_view().iter().map(|text| {
        let text = text?;
        let text = &text[..text.char_indices().nth(max_chars).map_or(text.len(), |(end, _)| end)];
        Some(if is_padded { text.trim_end_matches(' ') } else { text })
    });
    let cut: ArrayRef = Arc::new(cut.collect::<StringViewArray>());
    gather(call, &[&cut], |row| arrays.is_valid(row).then(|| from_source(0, span(arrays, row))))
}

/// The arrays of the first argument, with other elements. `change` sees only the elements that some row has.
fn map_elements(call: &Call, change: impl FnOnce(&ArrayRef) -> Result<ArrayRef>) -> Result<ArrayRef> {
    let arrays = one_dimension(call, 0)?;
    let used = gather(call, &[arrays.values()], |row| arrays.is_valid(row).then(|| from_source(0, span(arrays, row))))?;
    let (_, offsets, elements, nulls) = used.as_list::<i32>().clone().into_parts();
    Ok(Arc::new(assemble(offsets, change(&elements)?, nulls)))
}

/// The cast of an array of times, timestamps or intervals to one with so many decimal places of a second.
pub(super) fn round_elements(call: &Call) -> Result<ArrayRef> {
    let places = call.array(1)?.as_primitive::<Int32Type>().iter().flatten().next().unwrap_or(0) as u32;
    map_elements(call, |times| {
        Ok(if let Some(stamps) = times.as_primitive_opt::<TimestampMicrosecondType>() {
            let round = |micros| round_timestamp(micros, places);
            Arc::new(stamps.try_unary::<_, TimestampMicrosecondType, _>(round)?.with_timezone_opt(stamps.timezone()))
        } else if let Some(times) = times.as_primitive_opt::<Time64NanosecondType>() {
            Arc::new(times.unary::<_, Time64NanosecondType>(|nanos| round_micros(nanos / 1000, places) * 1000))
        } else if let Some(intervals) = times.as_primitive_opt::<IntervalMonthDayNanoType>() {
            let round = |interval| Interval::from(interval).rounded(places).map(Into::into);
            Arc::new(intervals.try_unary::<_, IntervalMonthDayNanoType, _>(round)?)
        } else {
            return Err(Error::unsupported("only times and intervals can be rounded"));
        })
    })
}
