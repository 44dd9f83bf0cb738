//! The column that pandas leaves out of a file's pages if it is the index and its values are evenly spaced.
//!
//! After `set_index("id")` with the ids 1, 2 and 3, all that is left of them is this, in the footer's note `pandas`:
//!
//! ```text
//! {"index_columns": [{"kind": "range", "name": "id", "start": 1, "stop": 4, "step": 1}]}
//! ```

use std::sync::Arc;

use arrow::array::Int64Array;
use serde_json::Value;
use silt_core::ColumnType;

use super::values::TypedValues;

#[derive(Clone)]
pub(crate) struct RangeIndex {
    pub name: String,
    /// Otherwise it is the index of a whole of which the file is a part, or the reverse, and nothing says which row had which value.
    pub fits: bool,
    next: i64,
    step: i64,
}

impl RangeIndex {
    /// An index with no name only numbers the rows.
    pub(super) fn in_note(note: &str, rows: u64) -> Option<Self> {
        let note: Value = serde_json::from_str(note).ok()?;
        let [index] = &note["index_columns"].as_array()?[..] else { return None };
        let (start, stop, step) = (index["start"].as_i64()?, index["stop"].as_i64()?, index["step"].as_i64()?);
        let span = (i128::from(stop) - i128::from(start)) * i128::from(step.signum());
        let fits = step != 0 && (span.max(0) as u128).div_ceil(step.unsigned_abs().into()) == rows.into();
        let name = index["name"].as_str()?.to_owned();
        (index["kind"] == "range").then_some(Self { name, fits: fits || rows == 0, next: start, step })
    }

    /// Every row's value lies between the start and the stop, so what wraps on the way comes out right.
    pub(super) fn skip(&mut self, rows: u64) {
        self.next = self.next.wrapping_add(self.step.wrapping_mul(rows as i64));
    }

    pub(super) fn take(&mut self, rows: usize) -> TypedValues {
        let values = std::iter::successors(Some(self.next), |last| Some(last.wrapping_add(self.step)));
        let values = Arc::new(Int64Array::from(Vec::from_iter(values.take(rows))));
        self.skip(rows as u64);
        TypedValues { ty: ColumnType::BigInt, values }
    }
}
