//! Lets a function or an aggregate count what it builds against its query's memory.
//!
//! DataFusion gives a function no access to the query's pool, so the pool travels with the task instead. Each task of
//! a query has a [`TaskMemory`] in that pool, which is freed when the task ends.

use std::sync::Arc;

use datafusion::common::Result;
use datafusion::execution::SendableRecordBatchStream;
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryPool, MemoryReservation};
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use futures::future::BoxFuture;
use futures::{FutureExt, StreamExt, stream};

tokio::task_local! {
    static SCRATCH: Arc<TaskMemory>;
}

struct TaskMemory {
    /// The largest result that a function has built. A task works on one batch at a time, so they are not added up.
    largest_result: MemoryReservation,
    kept: MemoryReservation,
}

impl TaskMemory {
    fn beside(reservation: &MemoryReservation) -> Arc<Self> {
        Arc::new(Self { largest_result: reservation.new_empty(), kept: reservation.new_empty() })
    }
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
    start: impl FnOnce() -> Result<SendableRecordBatchStream>,
) -> Result<SendableRecordBatchStream> {
    let scratch = TaskMemory::beside(&MemoryConsumer::new("a function's result").register(pool));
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
    match SCRATCH.try_with(|parent| TaskMemory::beside(&parent.kept)) {
        Ok(scratch) => SCRATCH.scope(scratch, task).boxed(),
        Err(_) => task,
    }
}
