//! Reads one partition's blocks in order, with a window of fetches ahead of its consumer.
//!
//! A batch in the window holds a reservation in the node's budget until it has been consumed. The window grows only
//! while that budget has room, but it may always hold the batch that is needed next. So fifty cold scans get narrow
//! windows, and no scan ever waits for memory that another scan is holding.

use std::collections::VecDeque;
use std::sync::Arc;

use datafusion::arrow::buffer::BooleanBuffer;
use datafusion::common::runtime::SpawnedTask;
use futures::future::{BoxFuture, ready};
use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt, TryStreamExt};
use silt_core::{Error, Result};
use silt_host::Reservation;
use silt_sql::scratch::note_rows;

use super::blocks::{PlannedBlock, ScanBlock, rows_of};
use super::spec::ScanSpec;
use crate::reader::{BLOCKS_AT_ONCE, BlockId, BlockRows, ReadContext};

/// Blocks are fetched in batches of about this size.
const BATCH_BYTES: u64 = 4 << 20;
/// About how much a scan reads ahead, over all its partitions, if the node has room.
const READ_AHEAD_BYTES: u64 = 128 << 20;
/// The window of one partition is at least this many batches, if the node has room.
const MIN_WINDOW_BATCHES: u64 = 2;

type PendingBlocks = BoxFuture<'static, Result<Vec<ScanBlock>>>;

enum PendingBatch {
    /// Its vectors were all in memory. They are taken only when they are needed, so it holds nothing meanwhile.
    Cached(Vec<PlannedBlock>),
    Loading(PendingBlocks, Reservation),
}

struct BatchesAhead {
    spec: Arc<ScanSpec>,
    context: ReadContext,
    /// The blocks that have not yet entered the window.
    rest: VecDeque<PlannedBlock>,
    batches: VecDeque<PendingBatch>,
    max_batches: usize,
    /// The reservation of the batch that is being consumed.
    consuming: Option<Reservation>,
}

/// Reads one partition's blocks, and returns them in order.
pub(super) fn read(
    spec: Arc<ScanSpec>,
    context: ReadContext,
    planned: Vec<PlannedBlock>,
) -> BoxStream<'static, Result<ScanBlock>> {
    if spec.is_lookup() {
        return read_picked(spec, context, planned);
    }
    note_rows(rows_of(&planned) as usize, planned.iter().map(|block| block.size_bytes as usize).sum());
    let largest_batch = planned.iter().map(|block| block.size_bytes).fold(BATCH_BYTES, u64::max);
    let max_batches = (READ_AHEAD_BYTES / largest_batch / spec.partitions as u64).max(MIN_WINDOW_BATCHES) as usize;
    let window =
        BatchesAhead { spec, context, rest: planned.into(), batches: VecDeque::new(), max_batches, consuming: None };
    let batches = stream::try_unfold(window, async |mut window| {
        let Some(load) = window.next_batch() else { return Ok::<_, Error>(None) };
        let spec = window.spec.clone();
        let blocks = load.await?.into_iter().filter_map(move |block| apply_key_filters(&spec, block).map(Ok));
        Ok(Some((stream::iter(blocks), window)))
    });
    batches.try_flatten().boxed()
}

/// Reads the rows that a look-up has found. Each block that it returns has only those rows.
fn read_picked(
    spec: Arc<ScanSpec>,
    context: ReadContext,
    planned: Vec<PlannedBlock>,
) -> BoxStream<'static, Result<ScanBlock>> {
    let shared = spec.clone();
    let load = move |PlannedBlock { id, live, .. }| {
        let (spec, context) = (shared.clone(), context.clone());
        let load = async move {
            let rows = live.map_or_else(|| (0..id.rows).collect(), |live| live.set_indices_u32().collect());
            let wanted = BlockRows { table: spec.table, part: id.part.clone(), block: id.block, rows };
            let vectors = context.pick_rows(&wanted, &spec.columns).await?.into_iter().map(Arc::new).collect();
            Ok(vec![ScanBlock { id: BlockId { rows: wanted.rows.len() as u32, ..id }, vectors, live: None }])
        };
        start_eagerly(load.boxed())
    };
    let blocks = stream::iter(planned).map(load).buffered(BLOCKS_AT_ONCE).map_ok(move |blocks| {
        stream::iter(Vec::from_iter(blocks.into_iter().filter_map(|block| apply_key_filters(&spec, block).map(Ok))))
    });
    blocks.try_flatten().boxed()
}

impl BatchesAhead {
    /// Gives back the last batch's reservation, tops the window up, and takes its first batch.
    fn next_batch(&mut self) -> Option<PendingBlocks> {
        self.consuming = None;
        while self.batches.len() < self.max_batches
            && let Some(batch) = self.start_batch()
        {
            self.batches.push_back(batch);
        }
        Some(match self.batches.pop_front()? {
            PendingBatch::Cached(blocks) => match self.take_from_memory(&blocks) {
                Some(found) => ready(Ok(found)).boxed(),
                None => self.load(blocks),
            },
            PendingBatch::Loading(load, reservation) => {
                self.consuming = Some(reservation);
                load
            }
        })
    }

    /// Returns `None` if there are no more blocks, or no room for them.
    fn start_batch(&mut self) -> Option<PendingBatch> {
        let first_bytes = self.rest.front()?.size_bytes;
        let mut size_bytes = first_bytes;
        let mut count = 1;
        while let Some(block) = self.rest.get(count).filter(|block| size_bytes + block.size_bytes <= BATCH_BYTES) {
            size_bytes += block.size_bytes;
            count += 1;
        }
        if self.rest.range(..count).all(|block| self.context.is_in_memory(&block.id, &self.spec.columns)) {
            return Some(PendingBatch::Cached(self.rest.drain(..count).collect()));
        }
        let reservation = self.context.read_ahead_reservation();
        if !reservation.try_grow(size_bytes) {
            if !self.batches.is_empty() {
                return None;
            }
            // This goes beyond the budget, so it takes as little as it can.
            reservation.grow(first_bytes);
            count = 1;
        }
        let blocks = self.rest.drain(..count).collect();
        Some(PendingBatch::Loading(self.load(blocks), reservation))
    }

    /// Returns `None` if some vector has left memory since its batch entered the window.
    fn take_from_memory(&self, batch: &[PlannedBlock]) -> Option<Vec<ScanBlock>> {
        let found = batch.iter().map(|block| block.in_memory(&self.spec, &self.context)).collect::<Option<_>>()?;
        batch.iter().for_each(|block| self.context.count_hits(&block.id, &self.spec.columns));
        Some(found)
    }

    fn load(&self, batch: Vec<PlannedBlock>) -> PendingBlocks {
        let spec = self.spec.clone();
        let context = self.context.clone();
        let load = async move {
            let (ids, masks): (Vec<_>, Vec<_>) = batch.into_iter().map(|block| (block.id, block.live)).unzip();
            context.fetch_widely(spec.table, &ids, &spec.columns).await?;
            let vectors = context.vectors(&ids, &spec.columns).await?;
            assert_eq!(vectors.len(), ids.len(), "a block without vectors would be skipped silently");
            Ok(itertools::izip!(ids, vectors, masks)
                .map(|(id, vectors, live)| ScanBlock { id, vectors, live })
                .collect())
        };
        start_eagerly(load.boxed())
    }
}

/// Masks out the rows that the key filters reject. Returns `None` if no row is left.
pub(super) fn apply_key_filters(spec: &ScanSpec, mut block: ScanBlock) -> Option<ScanBlock> {
    for (column, keys) in &spec.key_filters {
        let live = block.live.unwrap_or_else(|| BooleanBuffer::new_set(block.id.rows as usize));
        let kept = keys.keep(&block.vectors[*column], &live);
        if !kept.has_true() {
            return None;
        }
        block.live = Some(kept);
    }
    Some(block)
}

/// Starts a read now, and lets it go on while its consumer is busy, so that it gives its fetch permit back in any case. A
/// task is spawned only if the cache cannot answer at once.
fn start_eagerly(mut load: PendingBlocks) -> PendingBlocks {
    match (&mut load).now_or_never() {
        Some(result) => ready(result).boxed(),
        None => {
            let task = SpawnedTask::spawn(load);
            async move { task.join_unwind().await.map_err(Error::retry)? }.boxed()
        }
    }
}
