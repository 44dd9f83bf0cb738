//! Merges sorted runs into batches that are bounded in bytes.
//!
//! The last column of every batch here is the rows' keys, in a form that compares as bytes.

use std::cmp::{Ordering, Reverse};
use std::collections::BinaryHeap;
use std::collections::binary_heap::PeekMut;

use datafusion::arrow::array::{AsArray, BinaryArray, RecordBatch};
use datafusion::arrow::compute::interleave_record_batch;
use datafusion::common::Result;
use datafusion::physical_plan::metrics::Time;
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt, stream};
use silt_scan::join_output::compact_strings;
use tokio::task::yield_now;

use super::row_sizes::row_sizes;

pub(super) type SortedBatches = BoxStream<'static, Result<RecordBatch>>;

/// A batch ends with the row that reaches either bound.
#[derive(Clone, Copy)]
pub(super) struct BatchBounds {
    pub rows: usize,
    pub bytes: usize,
}

pub(super) fn keys_of(batch: &RecordBatch) -> &BinaryArray {
    batch.columns().last().expect("it has its keys").as_binary()
}

/// The first bytes of a key, which decide most comparisons.
#[inline]
pub(crate) fn prefix_of(key: &[u8]) -> u128 {
    if let Some(first) = key.first_chunk() {
        return u128::from_be_bytes(*first);
    }
    let mut prefix = [0; 16];
    let len = key.len().min(prefix.len());
    prefix[..len].copy_from_slice(&key[..len]);
    u128::from_be_bytes(prefix)
}

/// The first `fetch` rows of all the runs. Of equal keys, those of an earlier run come first.
pub(super) async fn merge(
    mut runs: Vec<SortedBatches>,
    bounds: BatchBounds,
    fetch: usize,
    busy: Time,
) -> Result<SortedBatches> {
    let mut heap = BinaryHeap::new();
    for (run, batches) in runs.iter_mut().enumerate() {
        heap.extend(SortCursor::next_of(run, batches).await?.map(Reverse));
    }
    let merger = RunMerger { runs, heap, bounds, rows_left: fetch, busy };
    let next = async |mut merger: RunMerger| Ok(merger.next_batch().await?.map(|batch| (batch, merger)));
    Ok(stream::try_unfold(merger, next).boxed())
}

struct RunMerger {
    runs: Vec<SortedBatches>,
    heap: BinaryHeap<Reverse<Box<SortCursor>>>,
    bounds: BatchBounds,
    rows_left: usize,
    busy: Time,
}

impl RunMerger {
    async fn next_batch(&mut self) -> Result<Option<RecordBatch>> {
        let max_rows = self.bounds.rows.min(self.rows_left);
        let (mut sources, mut picked, mut bytes) = (Vec::new(), Vec::new(), 0);
        // For each run, the place of its present batch among the sources.
        let mut places = vec![None; self.runs.len()];
        let mut timer = self.busy.timer();
        while picked.len() < max_rows && bytes < self.bounds.bytes {
            let Some(mut first) = self.heap.peek_mut() else { break };
            let cursor = &mut first.0;
            let place = *places[cursor.run].get_or_insert_with(|| {
                sources.push(cursor.batch.clone());
                sources.len() - 1
            });
            picked.push((place, cursor.row));
            bytes += cursor.sizes[cursor.row];
            if !cursor.advance() {
                let run = PeekMut::pop(first).0.run;
                places[run] = None;
                timer.stop();
                self.heap.extend(SortCursor::next_of(run, &mut self.runs[run]).await?.map(Reverse));
                timer.restart();
            }
        }
        if picked.is_empty() {
            return Ok(None);
        }
        self.rows_left -= picked.len();
        let batch = compact_strings(interleave_record_batch(&Vec::from_iter(&sources), &picked)?)?;
        timer.done();
        // Runs in memory are always ready.
        if !self.heap.is_empty() {
            yield_now().await;
        }
        Ok(Some(batch))
    }
}

/// The next row of one run.
struct SortCursor {
    prefix: u128,
    run: usize,
    row: usize,
    keys: BinaryArray,
    sizes: Vec<usize>,
    batch: RecordBatch,
}

impl SortCursor {
    /// No run has an empty batch.
    async fn next_of(run: usize, batches: &mut SortedBatches) -> Result<Option<Box<Self>>> {
        let Some(batch) = batches.try_next().await? else { return Ok(None) };
        let keys = keys_of(&batch).clone();
        Ok(Some(Box::new(Self {
            prefix: prefix_of(keys.value(0)),
            run,
            row: 0,
            keys,
            sizes: row_sizes(&batch),
            batch,
        })))
    }

    /// Returns false at the end of its batch.
    fn advance(&mut self) -> bool {
        let has_more = self.row + 1 < self.sizes.len();
        if has_more {
            self.row += 1;
            self.prefix = prefix_of(self.keys.value(self.row));
        }
        has_more
    }
}

impl Ord for SortCursor {
    fn cmp(&self, other: &Self) -> Ordering {
        let by_whole_key = || self.keys.value(self.row).cmp(other.keys.value(other.row));
        self.prefix.cmp(&other.prefix).then_with(by_whole_key).then(self.run.cmp(&other.run))
    }
}

impl PartialOrd for SortCursor {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for SortCursor {
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Eq for SortCursor {}
