//! How many rows a query's batches may have.
//!
//! DataFusion's operators make batches of a fixed number of rows, and each partition of each operator holds a few that it cannot
//! spill. Nothing tells beforehand how wide a text column or a function's result is. So scans and functions say what they
//! make, and a query whose rows turn out to be wide starts again with shorter batches, unless it has already returned some.
//!
//! ```text
//! rows of     100 B    1 kB   10 kB   100 kB
//! in a batch  8,192     576      57        5      on a node of 1 GiB
//! ```

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use datafusion::arrow::array::{Array, AsArray, RecordBatch};
use datafusion::arrow::datatypes::DataType;
use datafusion::common::Result;
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::logical_expr::{Expr, LogicalPlan};
use tokio::sync::watch;

use crate::plan_walk::{Walk, WalkPlan};

pub const MAX_BATCH_ROWS: usize = 8192;
const MIN_BATCH_ROWS: usize = 2;
/// A batch should take no more than this fraction of its partition's share of the query's memory, unless it is small anyway.
const BATCHES_IN_A_SHARE: usize = 32;
const SMALL_BATCH_BYTES: usize = 512 << 10;
/// Wide rows do no harm until they add up to this fraction of the query's memory.
const HARMLESS_FRACTION: usize = 16;
const SMALL_CONSTANT_BYTES: usize = 256;

/// The limit of one query. It only ever falls, each time by at least half.
#[derive(Debug)]
pub struct BatchRowLimit {
    rows: watch::Sender<usize>,
    batch_bytes: usize,
    harmless_bytes: usize,
    /// The bytes of the rows that have been too wide for the present limit.
    wide_bytes: AtomicUsize,
}

impl BatchRowLimit {
    /// For a query that may have this much memory, and this many partitions.
    pub fn new(memory_bytes: usize, partitions: usize) -> Self {
        let batch_bytes = (memory_bytes / partitions.max(1) / BATCHES_IN_A_SHARE).max(SMALL_BATCH_BYTES);
        let harmless_bytes = (memory_bytes / HARMLESS_FRACTION).max(2 * batch_bytes);
        Self { rows: watch::Sender::new(MAX_BATCH_ROWS), batch_bytes, harmless_bytes, wide_bytes: 0.into() }
    }

    pub fn rows(&self) -> usize {
        *self.rows.borrow()
    }

    pub async fn until_below(&self, rows: usize) {
        self.rows.subscribe().wait_for(|&limit| limit < rows).await.ok();
    }

    /// Makes room for the plan's constants, before it runs. One call may copy a constant for each row of a batch.
    pub fn note_constants(&self, plan: &LogicalPlan) -> Result<()> {
        let mut row_bytes = 0;
        plan.apply_throughout(|node| {
            let mut bytes = 0;
            node.apply_exprs(|root| add_large_constants(root, &mut bytes))?;
            if bytes > 0 && !is_computed_once(node) {
                row_bytes += bytes;
            }
            Ok(TreeNodeRecursion::Continue)
        })?;
        let fitting = (self.harmless_bytes / row_bytes.max(1)).max(MIN_BATCH_ROWS);
        if fitting <= self.rows() / 2 {
            self.rows.send_modify(|limit| *limit = fitting.min(*limit));
        }
        Ok(())
    }

    /// Notes rows that an operator has made, and that the next may gather into full batches.
    pub(crate) fn note_rows(&self, rows: usize, bytes: usize) {
        let fitting = self.fitting_rows(rows, bytes);
        if 2 * fitting <= self.rows() && self.wide_bytes.fetch_add(bytes, Relaxed) + bytes > self.harmless_bytes {
            self.wide_bytes.store(0, Relaxed);
            self.rows.send_modify(|limit| *limit = fitting.min(*limit));
        }
    }

    /// Notes what a function has made of one batch. A few large results, as of aggregates, would be no smaller in shorter batches.
    pub(crate) fn note_results(&self, rows: usize, bytes: usize) {
        if 2 * self.fitting_rows(rows, bytes) <= rows {
            self.note_rows(rows, bytes);
        }
    }

    fn fitting_rows(&self, rows: usize, bytes: usize) -> usize {
        (self.batch_bytes / (bytes / rows.max(1)).max(1)).max(MIN_BATCH_ROWS)
    }
}

/// As the arguments of a function in `FROM` are.
fn is_computed_once(node: &LogicalPlan) -> bool {
    match node {
        LogicalPlan::Projection(items) => items.input.max_rows().is_some_and(|rows| rows <= 1),
        _ => matches!(node, LogicalPlan::Values(_)),
    }
}

fn add_large_constants(root: &Expr, bytes: &mut usize) -> Result<TreeNodeRecursion> {
    root.apply(|expr| match expr {
        // A list of constants is only searched.
        Expr::InList(test) if test.list.iter().all(|item| item.as_literal().is_some()) => {
            add_large_constants(&test.expr, bytes).map(|_| TreeNodeRecursion::Jump)
        }
        // An array's size includes all that shares its buffers.
        Expr::Literal(value, _) if value.size() > SMALL_CONSTANT_BYTES => {
            *bytes += if value.data_type().is_nested() { bytes_of_values(&value.to_array()?) } else { value.size() };
            Ok(TreeNodeRecursion::Continue)
        }
        _ => Ok(TreeNodeRecursion::Continue),
    })
}

/// Divides a batch if its query has found its rows to be wide. It is for operators that make longer batches than they were asked for.
pub fn shortened(batch: RecordBatch, batch_rows: usize) -> impl Iterator<Item = Result<RecordBatch>> {
    let rows = batch.num_rows();
    let step = if batch_rows < MAX_BATCH_ROWS { batch_rows } else { rows }.max(1);
    (0..rows).step_by(step).map(move |start| Ok(batch.slice(start, step.min(rows - start))))
}

/// What these rows would take if they shared nothing, with each other or with other batches.
pub fn bytes_of_rows(batch: &RecordBatch) -> usize {
    batch.columns().iter().map(|column| bytes_of_values(column)).sum()
}

/// The same for one column.
pub fn bytes_of_values(values: &dyn Array) -> usize {
    let views_bytes = values.len() * size_of::<u128>();
    match values.data_type() {
        DataType::Utf8View => views_bytes + values.as_string_view().total_buffer_bytes_used(),
        DataType::BinaryView => views_bytes + values.as_binary_view().total_buffer_bytes_used(),
        DataType::Struct(_) => values.as_struct().columns().iter().map(|field| bytes_of_values(field)).sum(),
        DataType::List(_) => {
            let lists = values.as_list::<i32>();
            let (start, end) = (lists.offsets()[0] as usize, lists.offsets()[lists.len()] as usize);
            bytes_of_values(&lists.values().slice(start, end - start))
        }
        ty if let Some(width) = ty.primitive_width() => width * values.len(),
        _ => values.to_data().get_slice_memory_size().unwrap_or(0),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_many_wide_rows_shorten_the_batches() {
        let limit = BatchRowLimit::new(144 << 20, 8);
        (0..1000).for_each(|_| limit.note_rows(8192, 8192 * 100));
        limit.note_rows(1, 1 << 20);
        limit.note_results(1, 100 << 20);
        assert_eq!(limit.rows(), MAX_BATCH_ROWS);
        (0..10).for_each(|_| limit.note_rows(1024, 1 << 20));
        assert_eq!(limit.rows(), 576);
    }
}
