//! Rows as values. A row is an Arrow struct whose fields are called `f1`, `f2` and so on, as in PostgreSQL.

use std::sync::Arc;

use datafusion::arrow::array::{Array, ArrayRef, AsArray, BooleanArray, Int32Array, StructArray};
use datafusion::arrow::buffer::BooleanBuffer;
use datafusion::arrow::datatypes::{DataType, Field, Fields};
use datafusion::logical_expr::ScalarUDF;
use silt_core::Result;

use super::{Call, Function, LazyUdf, Nulls};

/// `record(a, b, …)` is `ROW(a, b, …)`.
pub static RECORD: LazyUdf = LazyUdf::new(|| {
    let returns = |types: &[&DataType]| (!types.is_empty()).then(|| DataType::Struct(fields(types.iter().copied())));
    Function::udf("record", Nulls::Whenever, returns, |call| {
        let columns = (0..call.argument_count()).map(|index| call.array(index)).collect::<Result<Vec<_>>>()?;
        Ok(Arc::new(StructArray::new(fields(columns.iter().map(|column| column.data_type())), columns, None)))
    })
});

/// A row `IS NULL` if it is null itself, or if all its fields are.
pub static RECORD_IS_NULL: LazyUdf = LazyUdf::new(|| {
    null_test("record_is_null", |row, fields| {
        !&(&row & &fields.into_iter().reduce(|a, b| &a | &b).unwrap_or(row.clone()))
    })
});

/// A row `IS NOT NULL` only if none of its fields is null. So a row can fail both tests.
pub static RECORD_IS_NOT_NULL: LazyUdf =
    LazyUdf::new(|| null_test("record_is_not_null", |row, fields| fields.iter().fold(row, |all, field| &all & field)));

/// `num_nonnulls`, or with `false`, `num_nulls`.
pub(super) fn count_values(call: &Call, is_valid: bool) -> Result<ArrayRef> {
    let mut counts = vec![0; call.rows()];
    for index in 0..call.argument_count() {
        let nulls = call.array(index)?.logical_nulls();
        for (row, count) in counts.iter_mut().enumerate() {
            *count += i32::from(nulls.as_ref().is_none_or(|nulls| nulls.is_valid(row)) == is_valid);
        }
    }
    Ok(Arc::new(Int32Array::from(counts)))
}

pub(super) fn all() -> Vec<Arc<ScalarUDF>> {
    [&RECORD, &RECORD_IS_NULL, &RECORD_IS_NOT_NULL].map(|function| Arc::clone(function)).into()
}

fn fields<'a>(types: impl Iterator<Item = &'a DataType>) -> Fields {
    (1..).zip(types).map(|(number, ty)| Field::new(format!("f{number}"), ty.clone(), true)).collect()
}

/// `test` is told where the rows are not null, and where each of their fields is not.
fn null_test(name: &'static str, test: fn(BooleanBuffer, Vec<BooleanBuffer>) -> BooleanBuffer) -> Arc<ScalarUDF> {
    let returns = |types: &[&DataType]| matches!(types, [DataType::Struct(_)]).then_some(DataType::Boolean);
    Function::udf(name, Nulls::IfAnyArgumentIs, returns, move |call: &Call| {
        let is_valid = |values: &ArrayRef| {
            values.logical_nulls().map_or_else(|| BooleanBuffer::new_set(values.len()), |nulls| nulls.into_inner())
        };
        let rows = call.array(0)?;
        let fields = rows.as_struct().columns().iter().map(is_valid).collect();
        Ok(Arc::new(BooleanArray::new(test(is_valid(&rows), fields), None)))
    })
}
