//! Lets a function or an aggregate count what it builds against its query's memory.
//!
//! DataFusion gives a function no access to the query's pool, so the pool travels with the task instead. Each task of
//! a query has a [`TaskMemory`] in that pool, which is freed when the task ends. The query's [`BatchRowLimit`]
//! travels with it.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use datafusion::arrow::array::{ArrayRef, RecordBatch};
use datafusion::common::Result;
use datafusion::execution::SendableRecordBatchStream;
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryPool, MemoryReservation};
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use futures::future::BoxFuture;
use futures::{FutureExt, StreamExt, stream};

use crate::batch_rows::{BatchRowLimit, bytes_of_rows, bytes_of_values};

/// The name by which the pool knows the memory that functions work in.
pub const FUNCTION_RESULT: &str = "a function's result";

tokio::task_local! {
    static SCRATCH: Arc<TaskMemory>;
}

struct TaskMemory {
    /// The largest result that a function has built. A task works on one batch at a time, so they are not added up.
    largest_result: MemoryReservation,
    kept: MemoryReservation,
    /// What the present call of a function has last set out to build.
    asked_bytes: AtomicUsize,
    batch_rows: Arc<BatchRowLimit>,
}

impl TaskMemory {
    fn new(largest_result: MemoryReservation, kept: MemoryReservation, batch_rows: Arc<BatchRowLimit>) -> Arc<Self> {
        Arc::new(Self { largest_result, kept, asked_bytes: 0.into(), batch_rows })
    }
}

/// Tells the query how wide the rows of a scan are.
pub fn note_batch(batch: &RecordBatch) {
    note_rows(batch.num_rows(), bytes_of_rows(batch));
}

/// The same, for rows that it has yet to read.
pub fn note_rows(rows: usize, bytes: usize) {
    SCRATCH.try_with(|scratch| scratch.batch_rows.note_rows(rows, bytes)).ok();
}

/// Notes what a function is about to build, in case that is refused.
pub(crate) fn note_asked(bytes: usize) {
    SCRATCH.try_with(|scratch| scratch.asked_bytes.store(bytes, Relaxed)).ok();
}

/// Tells the query how wide a function's results for this many rows are, or would have been.
pub(crate) fn note_results(rows: usize, results: Option<&ArrayRef>) {
    let note = |scratch: &Arc<TaskMemory>| {
        let asked_bytes = scratch.asked_bytes.swap(0, Relaxed);
        scratch
            .batch_rows
            .note_results(rows, results.map_or(asked_bytes, |results| bytes_of_values(results).max(asked_bytes)));
    };
    SCRATCH.try_with(note).ok();
}

/// Makes room for a function to build this many bytes. While a query is being planned there is no pool to ask.
pub fn reserve(bytes: usize) -> Result<()> {
    let grow = |scratch: &Arc<TaskMemory>| match bytes > scratch.largest_result.size() {
        true => scratch.largest_result.try_resize(bytes),
        false => Ok(()),
    };
    SCRATCH.try_with(grow).unwrap_or(Ok(()))
}

/// Counts this many more bytes for the rest of the task.
pub fn keep(bytes: usize) -> Result<()> {
    SCRATCH.try_with(|scratch| scratch.kept.try_grow(bytes)).unwrap_or(Ok(()))
}

/// Starts a stream whose functions, and those of the tasks that it spawns, count against `pool`.
pub fn counted_in(
    pool: &Arc<dyn MemoryPool>,
    batch_rows: Arc<BatchRowLimit>,
    start: impl FnOnce() -> Result<SendableRecordBatchStream>,
) -> Result<SendableRecordBatchStream> {
    let [largest_result, kept] = [FUNCTION_RESULT, "large groups"].map(|name| MemoryConsumer::new(name).register(pool));
    let scratch = TaskMemory::new(largest_result, kept, batch_rows);
    let mut batches = SCRATCH.sync_scope(scratch.clone(), start)?;
    let schema = batches.schema();
    let counted = stream::poll_fn(move |waker| {
        let polled = SCRATCH.sync_scope(scratch.clone(), || batches.poll_next_unpin(waker));
        if matches!(polled, std::task::Poll::Ready(None)) {
            scratch.largest_result.free();
            scratch.kept.free();
        }
        polled
    });
    Ok(Box::pin(RecordBatchStreamAdapter::new(schema, counted)))
}

/// Gives a task that is about to be spawned a [`TaskMemory`] in its parent's pool.
pub fn inherit<T: 'static>(task: BoxFuture<'static, T>) -> BoxFuture<'static, T> {
    let beside = |parent: &Arc<TaskMemory>| {
        TaskMemory::new(parent.largest_result.new_empty(), parent.kept.new_empty(), parent.batch_rows.clone())
    };
    match SCRATCH.try_with(beside) {
        Ok(scratch) => SCRATCH.scope(scratch, task).boxed(),
        Err(_) => task,
    }
}
