//! Functions that pass a value through, or fail the query.

use std::sync::Arc;

use datafusion::arrow::array::{ArrayRef, AsArray};
use datafusion::arrow::compute::kernels::concat_elements::concat_elements_dyn;
use datafusion::arrow::datatypes::{DataType, Int64Type};
use datafusion::logical_expr::ScalarUDF;
use silt_core::Error;
use silt_core::error::SqlState;
use silt_host::memory::MemoryAccount;

use super::{Function, LazyUdf, Nulls};
use crate::error::from_datafusion;
use crate::scratch;

/// The most that one function may build for one batch, however much memory its query has left.
const MAX_BATCH_BYTES: usize = 256 << 20;
/// A result may be copied to change its type, while the last batch's is still on its way to the next operator.
const LIVE_COPIES: usize = 3;
const BATCH_ROWS: usize = 8192;

/// Fails before a function builds more than [`MAX_BATCH_BYTES`], or more than fits in its query's memory.
pub(super) fn check_size(bytes: usize) -> silt_core::Result<()> {
    scratch::note_asked(bytes);
    if bytes > MAX_BATCH_BYTES {
        return Err(Error::invalid(SqlState::LIMIT_EXCEEDED, "the requested length is too large"));
    }
    scratch::reserve(bytes * LIVE_COPIES).map_err(from_datafusion)
}

/// `room_to_repeat(array, columns…)`: the array, unless the query has no memory for `unnest` to copy the columns once
/// for each of its elements.
pub static ROOM_TO_REPEAT: LazyUdf = LazyUdf::new(|| {
    let returns = |types: &[&DataType]| matches!(types, [DataType::List(_), ..]).then(|| types[0].clone());
    Function::udf("room_to_repeat", Nulls::IfFirstArgumentIs, returns, |call| {
        let arrays = call.array(0)?;
        let lengths = || arrays.as_list::<i32>().offsets().lengths();
        // An output batch has up to the usual number of rows, or else all the elements of one array.
        let output_rows = lengths().sum::<usize>().min(lengths().fold(BATCH_ROWS, usize::max));
        let mut input_bytes = 0;
        for column in 1..call.argument_count() {
            input_bytes += call.array(column)?.to_data().get_slice_memory_size().map_err(Error::internal)?;
        }
        scratch::reserve(input_bytes / call.rows().max(1) * output_rows * LIVE_COPIES).map_err(from_datafusion)?;
        Ok(arrays)
    })
});

/// `join_texts(texts…)`: what `||` makes of texts of one type, unless the query has no memory for that. Arrow's own operator
/// would go on building the batch's other columns after its query had failed.
pub static JOIN_TEXTS: LazyUdf = LazyUdf::new(|| {
    let returns = |types: &[&DataType]| types.last().map(|&ty| ty.clone());
    Function::udf("join_texts", Nulls::IfAnyArgumentIs, returns, |call| {
        let text = |index| call.array_as(index, call.result_type());
        (1..call.argument_count()).try_fold(text(0)?, |left, index| {
            let right = text(index)?;
            MemoryAccount::check_room(text_bytes(&left) + text_bytes(&right))?;
            concat_elements_dyn(&left, &right).map_err(|error| from_datafusion(error.into()))
        })
    })
});

fn text_bytes(texts: &ArrayRef) -> u64 {
    match texts.as_string_view_opt() {
        Some(views) => views.lengths().map(u64::from).sum(),
        None => texts.to_data().get_slice_memory_size().unwrap_or(0) as u64,
    }
}

/// `only_row(value, rows)`: the value of a subquery that gave that many rows.
pub static ONLY_ROW: LazyUdf = LazyUdf::new(|| {
    Function::udf("only_row", Nulls::IfFirstArgumentIs, first_of_two, |call| {
        let rows = call.array_as(1, &DataType::Int64)?;
        if rows.as_primitive::<Int64Type>().iter().flatten().any(|rows| rows > 1) {
            return Err(more_than_one_row());
        }
        call.array(0)
    })
});

/// `raise_error(NULL::type, code, message)` stands for a value that could not be computed, and fails if any row needs it.
pub static RAISE_ERROR: LazyUdf = LazyUdf::new(|| {
    let returns = |types: &[&DataType]| (types.len() == 3).then(|| types[0].clone());
    Function::volatile("raise_error", Nulls::Whenever, returns, |call| {
        if call.arguments.number_rows == 0 {
            return call.array(0);
        }
        let (code, message) = (call.array_as(1, &DataType::Binary)?, call.array_as(2, &DataType::Utf8)?);
        let code = code.as_binary::<i32>().value(0).try_into().map_err(Error::internal)?;
        Err(Error::invalid(SqlState(code), message.as_string::<i32>().value(0)))
    })
});

pub(super) fn all() -> Vec<Arc<ScalarUDF>> {
    [&ROOM_TO_REPEAT, &JOIN_TEXTS, &ONLY_ROW, &RAISE_ERROR].map(|it| Arc::clone(it)).into()
}

pub fn more_than_one_row() -> Error {
    Error::invalid(SqlState::CARDINALITY_VIOLATION, "more than one row returned by a subquery used as an expression")
}

fn first_of_two(types: &[&DataType]) -> Option<DataType> {
    (types.len() == 2).then(|| types[0].clone())
}
