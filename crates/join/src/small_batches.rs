//! A cross join makes a batch for each row of its left side, and each shares the buffers of one batch of its right side. A join above
//! that keeps such batches is charged for those buffers each time, which can be a thousand times what their few rows take.

use std::task::Poll;

use datafusion::arrow::array::RecordBatch;
use datafusion::arrow::compute::concat_batches;
use datafusion::common::Result;
use futures::stream::poll_fn;
use futures::{Stream, StreamExt};

/// No more batches are added to those that have this many rows together, or that seem to take this many bytes.
const ENOUGH_ROWS: usize = 1024;
const ENOUGH_BYTES: usize = 4 << 20;

/// Merges small batches that are ready at once. It holds no row back to wait for more.
pub(super) fn merge(
    batches: impl Stream<Item = Result<RecordBatch>> + Send,
) -> impl Stream<Item = Result<RecordBatch>> + Send {
    let mut batches = Box::pin(batches.fuse());
    poll_fn(move |context| {
        let (mut ready, mut rows, mut bytes) = (Vec::new(), 0, 0);
        while rows < ENOUGH_ROWS && bytes < ENOUGH_BYTES && ready.len() < ENOUGH_ROWS {
            match batches.poll_next_unpin(context) {
                Poll::Ready(Some(Ok(batch))) => {
                    rows += batch.num_rows();
                    bytes += batch.get_array_memory_size();
                    ready.push(batch);
                }
                Poll::Pending | Poll::Ready(None) if !ready.is_empty() => break,
                other => return other,
            }
        }
        Poll::Ready(match &ready[..] {
            [first, _, ..] => Some(concat_batches(first.schema_ref(), &ready).map_err(Into::into)),
            _ => ready.pop().map(Ok),
        })
    })
}
