//! Where the times in a Parquet file are not quite Silt's.
//!
//! Parquet defines no infinity. DuckDB writes `-infinity` as one above the least integer, where Silt has the least. Both are far outside the
//! calendar, so a load takes either, and an export writes DuckDB's.

use std::sync::Arc;

use arrow::array::{Array, ArrayData, ArrayRef, ArrowPrimitiveType, AsArray, make_array};
use arrow::datatypes::{
    DataType, Date32Type, DurationNanosecondType, Time64NanosecondType, TimeUnit, TimestampMicrosecondType,
    TimestampNanosecondType,
};
use silt_core::{Error, Result};

/// Drops nanoseconds. A cast would move some times to the next microsecond, which may be in the next day.
pub(super) fn with_whole_microseconds(values: &ArrayRef) -> Result<ArrayRef> {
    let whole = |nanos: i64| nanos.saturating_sub(nanos.rem_euclid(1000));
    map_leaves(values, &|leaf| match leaf.data_type() {
        DataType::Time64(TimeUnit::Nanosecond) => map::<Time64NanosecondType>(leaf, whole),
        DataType::Timestamp(TimeUnit::Nanosecond, _) => map::<TimestampNanosecondType>(leaf, whole),
        DataType::Duration(TimeUnit::Nanosecond) => map::<DurationNanosecondType>(leaf, |nanos| nanos - nanos % 1000),
        _ => leaf.clone(),
    })
}

pub(super) fn with_own_infinity(values: &ArrayRef) -> Result<ArrayRef> {
    move_minus_infinity(values, 1, 0)
}

pub fn with_exported_infinity(values: &ArrayRef) -> Result<ArrayRef> {
    move_minus_infinity(values, 0, 1)
}

/// `from` and `to` count from the least integer.
fn move_minus_infinity(values: &ArrayRef, from: i32, to: i32) -> Result<ArrayRef> {
    let day = |day| if day == i32::MIN + from { i32::MIN + to } else { day };
    let time = |time| if time == i64::MIN + i64::from(from) { i64::MIN + i64::from(to) } else { time };
    map_leaves(values, &|leaf| match leaf.data_type() {
        DataType::Date32 => map::<Date32Type>(leaf, day),
        DataType::Timestamp(TimeUnit::Microsecond, _) => map::<TimestampMicrosecondType>(leaf, time),
        _ => leaf.clone(),
    })
}

fn map<T: ArrowPrimitiveType>(values: &ArrayRef, change: impl Fn(T::Native) -> T::Native) -> ArrayRef {
    Arc::new(values.as_primitive::<T>().unary::<_, T>(change).with_data_type(values.data_type().clone()))
}

/// `change` must keep the type.
fn map_leaves(values: &ArrayRef, change: &dyn Fn(&ArrayRef) -> ArrayRef) -> Result<ArrayRef> {
    if !values.data_type().is_nested() {
        return Ok(change(values));
    }
    let data = values.to_data();
    let changed = |child: &ArrayData| Ok(map_leaves(&make_array(child.clone()), change)?.to_data());
    let children = data.child_data().iter().map(changed).collect::<Result<_>>()?;
    data.into_builder().child_data(children).build().map(make_array).map_err(Error::internal)
}
