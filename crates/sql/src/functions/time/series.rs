//! `generate_series` as a function that returns an array, which the planner then unnests.
//!
//! Each time is the last one plus the step, so a series by months from January 31 stays on the 28th after February.

use std::sync::Arc;

use datafusion::arrow::array::{ArrayRef, ListArray};
use datafusion::arrow::buffer::{NullBuffer, OffsetBuffer};
use datafusion::arrow::datatypes::{DataType, Field};
use silt_core::error::SqlState;
use silt_core::{Error, Numeric, Result};

use super::values::{Instant, Timestamp, arrow_type};
use crate::functions::overloads::Returns;
use crate::functions::rowwise::typed::{Kernels, SqlTyped, TypedOutput};
use crate::functions::signature::Type;
use crate::types::calendar::check_timestamp;
use crate::types::interval::Interval;

/// The most that one batch's series may have together. Memory pools do not see them.
const MAX_BATCH_ITEMS: usize = 16 << 20;
const MAX_BATCH_BYTES: usize = 128 << 20;

pub fn generate_series() -> Kernels {
    Kernels::default()
        .of2(|_, start, stop| ints(start, stop, 1))
        .of3(|_, start, stop, step| ints(start, stop, step))
        .of2(|_, start, stop| integers(start, stop, 1))
        .of3(|_, start, stop, step| integers(start, stop, step))
        .of2(|_, start, stop| numbers(start, stop, Numeric::new(1, 0)))
        .of3(|_, start, stop, step| numbers(start, stop, step))
        .of3(|zone, Instant(start), Instant(stop), step: Interval| {
            let zone = zone.clone();
            let next = move |last| Instant(last).plus(step, &zone).map(|next| Some(next.0));
            Series::new(check_timestamp(start)?, stop, step.length_micros(), next, Instant)
        })
        .of3(|_, Timestamp(start), Timestamp(stop), step: Interval| {
            let next = move |last| Timestamp(last).plus(step).map(|next| Some(next.0));
            Series::new(check_timestamp(start)?, stop, step.length_micros(), next, Timestamp)
        })
}

/// `from_micros(micros, example)`: the time of the example's type that is so long after 1970.
pub fn from_micros() -> Kernels {
    Kernels::default()
        .of2(|_, micros, _: Instant| Instant::new(micros))
        .of2(|_, micros, _: Timestamp| Timestamp::new(micros))
}

fn ints(start: i32, stop: i32, step: i32) -> Result<Series<i32>> {
    // No item is beyond the stop.
    Series::new(start.into(), stop.into(), step.into(), move |last| Ok(Some(last + i64::from(step))), |it| it as i32)
}

fn integers(start: i64, stop: i64, step: i64) -> Result<Series<i64>> {
    Series::new(start, stop, step.into(), move |last| Ok(last.checked_add(step)), i64::from)
}

fn numbers(start: Numeric, stop: Numeric, step: Numeric) -> Result<Series<Numeric>> {
    if ![&start, &stop, &step].into_iter().all(Numeric::is_finite) {
        return Err(Error::invalid(SqlState::INVALID_PARAMETER, "a series cannot have NaN or an infinity"));
    } else if step.is_zero() {
        return Err(zero_step());
    }
    let beyond = step.cmp(&Numeric::ZERO);
    let values =
        std::iter::successors(Some(Ok(start)), move |last: &Result<Numeric>| Some(last.as_ref().ok()?.add(&step)));
    let within = values.take_while(move |value| value.as_ref().ok().is_none_or(|value| value.cmp(&stop) != beyond));
    // A longer number would take memory that the limit on a batch does not count.
    let too_long = || Error::unsupported("a series cannot have numbers of more than 38 digits");
    Ok(Series(Box::new(within.map(move |value| value?.small().map(Numeric::from).ok_or_else(too_long)))))
}

fn zero_step() -> Error {
    Error::invalid(SqlState::INVALID_PARAMETER, "step size cannot equal zero")
}

/// Its items are made only when the batch is written, where they can be counted.
struct Series<T>(Box<dyn Iterator<Item = Result<T>>>);

impl<T: 'static> Series<T> {
    fn new(
        start: i64,
        stop: i64,
        step_length: i128,
        next: impl Fn(i64) -> Result<Option<i64>> + 'static,
        item: fn(i64) -> T,
    ) -> Result<Self> {
        if step_length == 0 {
            return Err(zero_step());
        }
        let is_within = move |value: &i64| if step_length > 0 { *value <= stop } else { *value >= stop };
        let values = std::iter::successors(Some(Ok(start)), move |last| next(*last.as_ref().ok()?).transpose());
        let within = values.take_while(move |value| value.as_ref().ok().is_none_or(is_within));
        Ok(Self(Box::new(within.map(move |value| value.map(item)))))
    }
}

impl<T: 'static> Default for Series<T> {
    fn default() -> Self {
        Self(Box::new(std::iter::empty()))
    }
}

impl<T: TypedOutput> SqlTyped for Series<T> {
    const TYPE: Type = Type::Array;
}

impl<T: TypedOutput> TypedOutput for Series<T> {
    fn returns() -> Returns {
        Returns::computed(Self::TYPE, |_| DataType::new_list(arrow_type::<T>(), true))
    }

    fn write(rows: Vec<Self>, nulls: Option<NullBuffer>) -> Result<ArrayRef> {
        let mut items = Vec::new();
        let mut offsets = vec![0];
        for Series(series) in rows {
            for item in series {
                if items.len() == MAX_BATCH_ITEMS.min(MAX_BATCH_BYTES / size_of::<T>()) {
                    return Err(Error::invalid(SqlState::LIMIT_EXCEEDED, "the series is too long"));
                }
                items.push(item?);
            }
            offsets.push(items.len() as i32);
        }
        let field = Arc::new(Field::new_list_field(arrow_type::<T>(), true));
        Ok(Arc::new(ListArray::new(field, OffsetBuffer::new(offsets.into()), T::write(items, None)?, nulls)))
    }
}
