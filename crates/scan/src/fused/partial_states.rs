//! Some groups that a partial aggregate has finished with, which are made into Arrow arrays only as they are read.
//!
//! A million groups take 24 MB or more as batches. Made one at a time, each batch is still in the processor's cache when it is
//! used, and a top-k that wants only a few of the groups never makes the rest.

use std::ops::Range;

use datafusion::arrow::array::{ArrayRef, RecordBatch, UInt32Array};
use datafusion::arrow::compute::take_record_batch;
use datafusion::arrow::datatypes::SchemaRef;
use datafusion::common::Result;

use super::group_array::FinishedArray;

pub(super) const BATCH_ROWS: usize = 8192;

/// Each row is a group's keys, and then the partial states of its aggregates.
pub struct PartialStates {
    rows: StateRows,
    /// Whether each row is sure to differ from the others in its keys.
    pub has_unique_keys: bool,
}

enum StateRows {
    Batch(RecordBatch),
    Array(Box<FinishedArray>, SchemaRef),
}

impl PartialStates {
    pub fn of_batch(batch: RecordBatch, has_unique_keys: bool) -> Self {
        Self { rows: StateRows::Batch(batch), has_unique_keys }
    }

    pub(super) fn of_array(array: FinishedArray, schema: SchemaRef) -> Self {
        Self { has_unique_keys: array.has_unique_keys(), rows: StateRows::Array(array.into(), schema) }
    }

    pub fn num_rows(&self) -> usize {
        match &self.rows {
            StateRows::Batch(batch) => batch.num_rows(),
            StateRows::Array(array, _) => array.occupied().len(),
        }
    }

    /// The rows of each of its batches.
    pub fn ranges(&self) -> impl Iterator<Item = Range<usize>> + use<> {
        let rows = self.num_rows();
        (0..rows).step_by(BATCH_ROWS).map(move |start| start..rows.min(start + BATCH_ROWS))
    }

    pub fn slice(&self, rows: Range<usize>) -> Result<RecordBatch> {
        match &self.rows {
            StateRows::Batch(batch) => Ok(batch.slice(rows.start, rows.len())),
            StateRows::Array(array, schema) => {
                Ok(RecordBatch::try_new(schema.clone(), array.columns(&array.occupied()[rows])?)?)
            }
        }
    }

    /// One column of [`Self::slice`]. It must not be a key.
    pub fn state_column(&self, column: usize, rows: Range<usize>) -> Result<ArrayRef> {
        match &self.rows {
            StateRows::Batch(batch) => Ok(batch.column(column).slice(rows.start, rows.len())),
            StateRows::Array(array, _) => array.state_column(column, &array.occupied()[rows]),
        }
    }

    /// For each row, an integer that is ordered as its value in a column is, if those can be had without making the column. Then no value is null.
    pub fn ordered_totals(&self, column: usize) -> Option<impl Iterator<Item = i64>> {
        let StateRows::Array(array, _) = &self.rows else { return None };
        let totals = array.ordered_totals(column)?;
        Some(array.occupied().iter().map(|&bucket| totals[bucket as usize]))
    }

    pub fn take(&self, rows: Vec<u32>) -> Result<RecordBatch> {
        match &self.rows {
            StateRows::Batch(batch) => Ok(take_record_batch(batch, &UInt32Array::from(rows))?),
            StateRows::Array(array, schema) => {
                let buckets = Vec::from_iter(rows.into_iter().map(|row| array.occupied()[row as usize]));
                Ok(RecordBatch::try_new(schema.clone(), array.columns(&buckets)?)?)
            }
        }
    }

    pub fn into_batches(self) -> impl Iterator<Item = Result<RecordBatch>> {
        self.ranges().map(move |rows| self.slice(rows))
    }

    pub fn size_bytes(&self) -> usize {
        match &self.rows {
            StateRows::Batch(batch) => batch.get_array_memory_size(),
            StateRows::Array(array, _) => array.size_bytes(),
        }
    }
}
