//! Functions that pass a value through, or fail the query.

use std::sync::Arc;

use datafusion::arrow::array::AsArray;
use datafusion::arrow::datatypes::{DataType, Float64Type, Int64Type};
use datafusion::logical_expr::ScalarUDF;
use silt_core::Error;
use silt_core::error::SqlState;

use super::{Function, Nulls, Shared};

/// The most that one function may build for one batch. Memory pools do not see these allocations.
const MAX_BATCH_BYTES: usize = 256 << 20;

/// Fails before a function builds more than that.
pub(super) fn check_size(bytes: usize) -> silt_core::Result<()> {
    if bytes > MAX_BATCH_BYTES {
        return Err(Error::invalid(SqlState::LIMIT_EXCEEDED, "the requested length is too large"));
    }
    Ok(())
}

/// `within_memory(value, bytes)`: the value, unless the bytes of the batch's rows add up to too many.
pub(crate) static WITHIN_MEMORY: Shared = Shared::new(|| {
    Function::udf("within_memory", Nulls::IfFirstArgumentIs, first_of_two, |call| {
        let bytes = call.array_as(1, &DataType::Float64)?;
        let bytes: f64 = bytes.as_primitive::<Float64Type>().iter().flatten().map(|bytes| bytes.max(0.0)).sum();
        check_size(bytes as usize)?;
        call.array(0)
    })
});

/// `only_row(value, rows)`: the value of a subquery that gave that many rows.
pub(crate) static ONLY_ROW: Shared = Shared::new(|| {
    Function::udf("only_row", Nulls::IfFirstArgumentIs, first_of_two, |call| {
        let rows = call.array_as(1, &DataType::Int64)?;
        if rows.as_primitive::<Int64Type>().iter().flatten().any(|rows| rows > 1) {
            return Err(more_than_one_row());
        }
        call.array(0)
    })
});

pub(super) fn all() -> Vec<Arc<ScalarUDF>> {
    vec![Arc::clone(&WITHIN_MEMORY), Arc::clone(&ONLY_ROW)]
}

pub(crate) fn more_than_one_row() -> Error {
    Error::invalid(SqlState::CARDINALITY_VIOLATION, "more than one row returned by a subquery used as an expression")
}

fn first_of_two(types: &[&DataType]) -> Option<DataType> {
    (types.len() == 2).then(|| types[0].clone())
}
