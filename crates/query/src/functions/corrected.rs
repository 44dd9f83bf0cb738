//! Small functions that the planner puts in place of DataFusion's, whose answers are not PostgreSQL's.

use std::sync::Arc;

use datafusion::arrow::array::{AsArray, Int32Array};
use datafusion::arrow::datatypes::{DataType, Float64Type, IntervalMonthDayNanoType};
use datafusion::logical_expr::ScalarUDF;

use super::arithmetic::INTERVAL;
use super::{Function, Nulls, Shared};

/// A year has 365¼ days, and a month that is left over has 30.
pub(crate) static INTERVAL_EPOCH: Shared = Shared::new(|| {
    Function::udf(
        "interval_epoch",
        Nulls::IfAnyArgumentIs,
        |types| (types.len() == 1).then_some(DataType::Float64),
        |call| {
            let intervals = call.array_as(0, &INTERVAL)?;
            Ok(Arc::new(intervals.as_primitive::<IntervalMonthDayNanoType>().unary::<_, Float64Type>(|interval| {
                let days = f64::from(interval.months / 12) * 365.25
                    + f64::from(interval.months % 12 * 30)
                    + f64::from(interval.days);
                (days * 86_400e6 + (interval.nanoseconds / 1000) as f64) / 1e6
            })))
        },
    )
});

/// Those past the minute.
pub(crate) static INTERVAL_MICROS: Shared = Shared::new(|| {
    Function::udf(
        "interval_micros",
        Nulls::IfAnyArgumentIs,
        |types| (types.len() == 1).then_some(DataType::Int32),
        |call| {
            let intervals = call.array_as(0, &INTERVAL)?;
            let intervals = intervals.as_primitive::<IntervalMonthDayNanoType>();
            Ok(Arc::new(Int32Array::from_unary(intervals, |interval| {
                (interval.nanoseconds / 1000 % 60_000_000) as i32
            })))
        },
    )
});

pub(super) fn all() -> Vec<Arc<ScalarUDF>> {
    vec![Arc::clone(&INTERVAL_EPOCH), Arc::clone(&INTERVAL_MICROS)]
}
