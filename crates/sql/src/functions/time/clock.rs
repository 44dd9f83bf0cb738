//! The clock that `clock_timestamp()` reads.

use std::sync::Arc;

use chrono::Utc;
use datafusion::arrow::array::TimestampMicrosecondArray;
use datafusion::arrow::datatypes::DataType;

use super::values::{Instant, arrow_type};
use crate::functions::{Function, LazyUdf, Nulls};

/// `read_clock()` is the time at which each row is computed, by the clock of the node that computes it.
pub(crate) static READ_CLOCK: LazyUdf = LazyUdf::new(|| {
    let returns = |types: &[&DataType]| types.is_empty().then(arrow_type::<Instant>);
    Function::volatile("read_clock", Nulls::IfAnyArgumentIs, returns, |call| {
        let times =
            TimestampMicrosecondArray::from_iter_values((0..call.rows()).map(|_| Utc::now().timestamp_micros()));
        Ok(Arc::new(times.with_data_type(call.result_type().clone())))
    })
});
