//! Narrow forms of columns, for sending. Partial groups are mostly small numbers in wide types, and the same few texts.
//!
//! | column | is sent as |
//! |---|---|
//! | `BIGINT`, a decimal or a count | the narrowest integers that hold the batch's values |
//! | text in long runs of one value | each run's value and its end |
//! | other text, and bytes | views of only the strings that the batch uses |
//!
//! The receiver knows each column's real type, so a narrow form need not say what it stands for.

use std::sync::Arc;

use datafusion::arrow::array::{
    Array, ArrayRef, AsArray, Int32Array, Int64Array, RunArray, StringViewArray, UInt32Array,
};
use datafusion::arrow::compute::take;
use datafusion::arrow::datatypes::{DataType, Decimal128Type, Int8Type, Int16Type, Int32Type, Int64Type, UInt64Type};
use datafusion::arrow::error::ArrowError;

/// Text is sent as runs if they are this long on average.
const LEAST_RUN_ROWS: usize = 16;

/// Copies the strings that the column uses. A few of them may point into the buffers of a whole block, which would
/// otherwise all be sent.
pub fn compacted(column: &ArrayRef) -> ArrayRef {
    match (column.as_string_view_opt(), column.as_binary_view_opt()) {
        (Some(text), _) => Arc::new(text.gc()),
        (_, Some(bytes)) => Arc::new(bytes.gc()),
        _ => column.clone(),
    }
}

pub fn narrowed(column: &ArrayRef) -> ArrayRef {
    let narrow = match column.data_type() {
        DataType::Int64 => Some(narrowest(column.as_primitive())),
        DataType::UInt64 => Some(narrowest(&column.as_primitive::<UInt64Type>().unary(u64::cast_signed))),
        DataType::Decimal128(..) => {
            let decimals = column.as_primitive::<Decimal128Type>();
            let fits = decimals.values().iter().fold(true, |fits, &value| fits & i64::try_from(value).is_ok());
            fits.then(|| narrowest(&decimals.unary(|value| value as i64)))
        }
        DataType::Utf8View => as_runs(column.as_string_view()),
        _ => None,
    };
    narrow.unwrap_or_else(|| compacted(column))
}

fn narrowest(integers: &Int64Array) -> ArrayRef {
    let magnitudes = integers.values().iter().fold(0, |bits, value| bits | (value ^ (value >> 63)));
    match i64::BITS - magnitudes.leading_zeros() {
        ..8 => Arc::new(integers.unary::<_, Int8Type>(|value| value as i8)),
        8..16 => Arc::new(integers.unary::<_, Int16Type>(|value| value as i16)),
        16..32 => Arc::new(integers.unary::<_, Int32Type>(|value| value as i32)),
        _ => Arc::new(integers.clone()),
    }
}

/// Rows are in one run if they have the very same view, so no string is compared.
fn as_runs(text: &StringViewArray) -> Option<ArrayRef> {
    let views = text.views();
    let ends_run =
        |&end: &usize| end == views.len() || views[end] != views[end - 1] || text.is_null(end) != text.is_null(end - 1);
    let most_runs = views.len() / LEAST_RUN_ROWS;
    let ends = Vec::from_iter((1..=views.len()).filter(ends_run).take(most_runs + 1).map(|end| end as i32));
    if ends.len() > most_runs {
        return None;
    }
    let lasts = Int32Array::from_iter_values(ends.iter().map(|end| end - 1));
    let values = compacted(&take(text, &lasts, None).ok()?);
    Some(Arc::new(RunArray::<Int32Type>::try_new(&ends.into(), &values).ok()?))
}

/// Undoes [`narrowed`]. The column may come from a damaged page, but its length must have been bounded.
pub fn widened(column: &ArrayRef, ty: &DataType) -> Result<ArrayRef, ArrowError> {
    let integers: Int64Array = match column.data_type() {
        own if own == ty => return Ok(column.clone()),
        DataType::Int8 => column.as_primitive::<Int8Type>().unary(i64::from),
        DataType::Int16 => column.as_primitive::<Int16Type>().unary(i64::from),
        DataType::Int32 => column.as_primitive::<Int32Type>().unary(i64::from),
        DataType::Int64 => column.as_primitive::<Int64Type>().clone(),
        _ if let Some(runs) = column.as_run_opt::<Int32Type>() => {
            let mut places = Vec::with_capacity(runs.len());
            for (run, &end) in (0..).zip(runs.run_ends().values()) {
                places.resize(runs.len().min(end as usize), run);
            }
            return take(runs.values(), &UInt32Array::from(places), None);
        }
        own => return Err(ArrowError::CastError(format!("{own} is not a narrow form of {ty}"))),
    };
    Ok(match ty {
        DataType::UInt64 => Arc::new(integers.unary::<_, UInt64Type>(i64::cast_unsigned)),
        DataType::Decimal128(..) => {
            Arc::new(integers.unary::<_, Decimal128Type>(i128::from).with_data_type(ty.clone()))
        }
        _ => Arc::new(integers),
    })
}

#[cfg(test)]
mod tests {
    use datafusion::arrow::array::{Decimal128Array, UInt64Array};
    use proptest::prelude::*;

    use super::*;

    /// Numbers on either side of a power of two, of both signs.
    fn near_a_limit() -> impl Strategy<Value = Option<i128>> {
        let bits = prop::sample::select(&[0, 7, 15, 31, 63, 64, 100][..]);
        let number = (bits, -2..2_i128, any::<bool>());
        prop::option::of(number.prop_map(|(bits, off, is_negative)| off + (if is_negative { -1 } else { 1 } << bits)))
    }

    proptest! {
        #[test]
        fn widening_undoes_narrowing(
            numbers in prop::collection::vec(near_a_limit(), 1..4),
            runs in prop::collection::vec((prop::option::of("a{0,1}|long enough for a buffer"), 1..40_usize), 1..6),
        ) {
            let texts = runs.iter().flat_map(|(text, rows)| std::iter::repeat_n(text.as_deref(), *rows));
            let columns: [ArrayRef; 4] = [
                Arc::new(Int64Array::from_iter(numbers.iter().map(|it| it.map(|it| it as i64)))),
                Arc::new(UInt64Array::from_iter(numbers.iter().map(|it| it.map(|it| it as u64)))),
                Arc::new(Decimal128Array::from(numbers).with_data_type(DataType::Decimal128(38, 2))),
                Arc::new(StringViewArray::from_iter(texts).slice(1, runs.iter().map(|run| run.1).sum::<usize>() - 1)),
            ];
            for column in columns {
                prop_assert_eq!(&widened(&narrowed(&column), column.data_type()).unwrap(), &column);
            }
        }
    }
}
