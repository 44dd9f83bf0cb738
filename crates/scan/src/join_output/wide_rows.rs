//! A join copies a row of its left side for each row of a batch of its right side, in one call that cannot be stopped. It reads all of
//! its left side first. So that side is measured, and the right side's batches are cut to fit.
//!
//! A hash join gathers its output into full batches, however short its input's are. There, cutting only lets a query that has run
//! out of memory fail before the next copy.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use datafusion::arrow::array::{Array, RecordBatch};
use datafusion::arrow::datatypes::DataType;
use datafusion::common::Result;
use silt_host::memory::MemoryAccount;
use silt_sql::batch_rows::{MAX_BATCH_ROWS, bytes_of_values, shortened};
use silt_sql::error::to_datafusion;

/// The most that the copies of one row should take.
const MAX_COPIED_BYTES: usize = 8 << 20;
/// A hash join whose batches cannot be larger than this is left alone, since short batches are slow.
const MAX_GATHERED_BYTES: usize = 128 << 20;

/// The bytes of the widest row of a join's left side, in the columns that [are copied](is_copied).
#[derive(Debug, Default)]
pub(super) struct WidestRow(AtomicUsize);

/// Whether a value of this type may be large, and is copied whole when it is repeated. Of a view, only the pointer is.
pub(super) fn is_copied(ty: &DataType) -> bool {
    ty.is_nested() || matches!(ty, DataType::Utf8 | DataType::LargeUtf8 | DataType::Binary | DataType::LargeBinary)
}

impl WidestRow {
    pub fn measure(&self, left: &RecordBatch) {
        let columns = Vec::from_iter(left.columns().iter().filter(|column| is_copied(column.data_type())));
        // Rows that together are no wider than the widest so far need no closer look.
        let mut ranges = vec![(0, left.num_rows())];
        while let Some((start, rows)) = ranges.pop() {
            let bytes = columns.iter().map(|column| bytes_of_values(&column.slice(start, rows))).sum();
            if rows <= 1 {
                self.0.fetch_max(bytes, Relaxed);
            } else if bytes > self.0.load(Relaxed).max(MAX_COPIED_BYTES / MAX_BATCH_ROWS) {
                ranges.extend([(start, rows / 2), (start + rows / 2, rows - rows / 2)]);
            }
        }
    }

    /// `gathered_rows` is the length of a hash join's batches.
    pub fn cut(
        &self,
        right: RecordBatch,
        gathered_rows: Option<usize>,
    ) -> impl Iterator<Item = Result<RecordBatch>> + use<> {
        let widest = self.0.load(Relaxed).max(1);
        let is_harmless = gathered_rows.is_some_and(|rows| rows * widest <= MAX_GATHERED_BYTES);
        let step = if is_harmless { MAX_BATCH_ROWS } else { MAX_COPIED_BYTES / widest };
        shortened(right, step).map(|batch| MemoryAccount::check_room(0).map_err(to_datafusion).and(batch))
    }
}
