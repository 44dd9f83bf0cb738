//! The first half of a scan: from slices of parts to a stream of [`ScanBlock`]s for each partition.
//!
//! A cold scan waits twice, however many files and columns it has: once for all footers and tombstones, and once for
//! each window of blocks that it reads ahead. A warm one waits only for what the delta has gained.

use std::borrow::Borrow;
use std::ops::Range;
use std::sync::Arc;

use datafusion::arrow::array::BooleanBufferBuilder;
use datafusion::arrow::buffer::BooleanBuffer;
use datafusion::common::runtime::SpawnedTask;
use futures::future::{BoxFuture, try_join_all, try_join3};
use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt, TryStreamExt};
use silt_core::{Class, ColumnId, Error, PartId, Result};
use silt_part::{BLOCK_ROWS, Vector};

use super::condition::{Condition, ZoneMap};
use super::counters::ScanCounters;
use super::spec::{PartSlice, ScanSpec, SliceRows};
use crate::reader::{BlockId, Footer, LiveMask, Part, ReadContext, TombstonePrefix};

/// About how much is asked for at once.
const BATCH_BYTES: u64 = 4 << 20;
/// About how much all the partitions of a scan keep on its way. Each has at least two batches.
const READ_AHEAD_BYTES: u64 = 128 << 20;

/// Some columns of one block at one snapshot, still in their narrow codes.
pub struct ScanBlock {
    pub id: BlockId,
    /// One for each column of the scan, in the column's present type. A vector may go on past `id.rows`, if a later
    /// snapshot has extended an open chunk: those rows must be ignored.
    pub vectors: Vec<Arc<Vector>>,
    /// Which of the first `id.rows` rows belong to the scan. `None` means all. At least one does.
    pub live: Option<BooleanBuffer>,
}

/// A block that could not be ruled out.
#[derive(Clone)]
pub struct PlannedBlock {
    pub id: BlockId,
    pub live: Option<BooleanBuffer>,
    pub live_rows: u32,
    /// A guess at the memory that its vectors take.
    pub size_bytes: u64,
}

impl PlannedBlock {
    /// Whether its bounds show that every row meets the condition. A chunk has none.
    pub fn lies_within(&self, condition: &Condition, spec: &ScanSpec) -> bool {
        condition.must_hold(&|column| self.zone_map(column, spec))
    }

    pub fn zone_map(&self, column: ColumnId, spec: &ScanSpec) -> Option<ZoneMap<'_>> {
        zone_map(spec, self.id.footer.as_ref()?, self.id.block, column)
    }
}

/// Dead or alive.
pub fn rows_of(blocks: &[impl Borrow<PlannedBlock>]) -> u64 {
    blocks.iter().map(|block| u64::from(block.borrow().id.rows)).sum()
}

/// Each partition's blocks.
pub type BlocksByPartition = Arc<[Vec<PlannedBlock>]>;

/// Finds the blocks to read, with their masks, and deals each partition an even run of them.
pub(super) async fn plan_blocks(
    spec: &ScanSpec,
    read_context: &ReadContext,
    counters: &ScanCounters,
) -> Result<BlocksByPartition> {
    // A count of rows needs nothing from a file but its tombstones.
    let footer = async |slice: &PartSlice| {
        if spec.columns.is_empty() { Ok(None) } else { read_context.footer(&slice.part).await }
    };
    let masked = spec.slices.iter().filter(|slice| matches!(slice.rows, SliceRows::LiveIn(_)));
    let masked: Vec<_> = masked.map(|slice| slice.part.clone()).collect();
    let footers = try_join_all(spec.slices.iter().map(footer));
    let (footers, masks, ()) =
        try_join3(footers, read_context.tombstones(&masked), fetch_newest(spec, read_context, &masked)).await?;

    let (mut planned, mut masks) = (Vec::new(), masks.into_iter());
    counters.parts_pruned.add(spec.parts_pruned);
    for (slice, footer) in spec.slices.iter().zip(footers) {
        let candidates = match &slice.rows {
            SliceRows::LiveIn(ranges) => live_blocks(slice, ranges, &masks.next().expect("it was asked for"))?,
            SliceRows::At(positions) => picked_blocks(slice, positions),
        };
        let before = planned.len();
        for BlockLiveness { block, live, live_rows, dead } in candidates {
            let id =
                BlockId { part: slice.part.clone(), block, rows: slice.part.block_rows(block), footer: footer.clone() };
            if footer.as_ref().is_some_and(|footer| !spec.condition.may_hold(&|id| zone_map(spec, footer, block, id))) {
                counters.blocks_pruned.add(1);
                continue;
            }
            counters.dead_rows_skipped.add(dead);
            if live_rows > 0 {
                planned.push(PlannedBlock { size_bytes: guess_size(spec, &id), id, live, live_rows });
            }
        }
        if planned.len() > before { &counters.parts_read } else { &counters.parts_pruned }.add(1);
    }
    Ok(divide(planned, spec.partitions))
}

/// Each tablet's last chunk has probably grown. Asking now, beside the tombstones, saves a trip to the delta.
async fn fetch_newest(spec: &ScanSpec, read_context: &ReadContext, parts: &[Arc<Part>]) -> Result<()> {
    let newest = parts.chunk_by(|a, b| a.tablet == b.tablet).filter_map(|parts| parts.last());
    let chunks = newest.filter(|part| matches!(part.id, PartId::Chunk(_)));
    let mut size_bytes = 0;
    let ids =
        chunks.map(|part| BlockId { part: part.clone(), block: 0, rows: part.rows, footer: None }).take_while(|id| {
            size_bytes += guess_size(spec, id);
            size_bytes <= READ_AHEAD_BYTES
        });
    read_context.fetch_chunks(&Vec::from_iter(ids), &spec.columns).await
}

struct BlockLiveness {
    block: u32,
    live: Option<BooleanBuffer>,
    live_rows: u32,
    dead: usize,
}

fn live_blocks(slice: &PartSlice, ranges: &[Range<u32>], tombstones: &TombstonePrefix) -> Result<Vec<BlockLiveness>> {
    let candidate = |range: &Range<u32>, block: u32| {
        let (first, rows) = (block * BLOCK_ROWS, slice.part.block_rows(block));
        let inside = range.start.saturating_sub(first)..(range.end - first).min(rows);
        let mask = tombstones.mask(block, rows).map_err(|error| error.context(slice.part.id))?;
        let (mut live, mut live_rows) = mask.map_or((None, rows), |LiveMask { live, dead }| (Some(live), rows - dead));
        if inside.len() < rows as usize {
            let inside = BooleanBuffer::collect_bool(rows as usize, |row| inside.contains(&(row as u32)));
            let both = live.map_or(inside.clone(), |live| &live & &inside);
            (live_rows, live) = (both.count_set_bits() as u32, Some(both));
        }
        Ok(BlockLiveness { block, live, live_rows, dead: inside.len() - live_rows as usize })
    };
    let blocks = |range: &Range<u32>| range.start / BLOCK_ROWS..range.end.div_ceil(BLOCK_ROWS);
    ranges.iter().flat_map(|range| blocks(range).map(move |block| candidate(range, block))).collect()
}

fn picked_blocks(slice: &PartSlice, positions: &[u32]) -> Vec<BlockLiveness> {
    let candidate = |positions: &[u32]| {
        let block = positions[0] / BLOCK_ROWS;
        let mut live = BooleanBufferBuilder::new(0);
        live.append_n(slice.part.block_rows(block) as usize, false);
        positions.iter().for_each(|position| live.set_bit((position % BLOCK_ROWS) as usize, true));
        BlockLiveness { block, live: Some(live.finish()), live_rows: positions.len() as u32, dead: 0 }
    };
    positions.chunk_by(|a, b| a / BLOCK_ROWS == b / BLOCK_ROWS).map(candidate).collect()
}

/// A column that the file lacks was already judged, with the whole file, by its backfill.
fn zone_map<'a>(spec: &ScanSpec, footer: &'a Footer, block: u32, id: ColumnId) -> Option<ZoneMap<'a>> {
    let column = spec.columns.iter().find(|column| column.id == id)?;
    Some(ZoneMap::of_block(column, footer.layout.column_type(id)?, footer.layout.bounds(block, id)?))
}

fn guess_size(spec: &ScanSpec, id: &BlockId) -> u64 {
    let size = |column: &silt_core::Column| match &id.footer {
        Some(footer) => footer.layout.byte_range(id.block, column.id).map_or(0, |bytes| 2 * (bytes.end - bytes.start)),
        None if column.ty.class() == Class::Bytes => 16 * u64::from(id.rows),
        None => 0,
    };
    spec.columns.iter().map(|column| size(column).max(2 * u64::from(id.rows))).sum()
}

/// Neighbours stay together, so that their reads can be joined.
fn divide(planned: Vec<PlannedBlock>, partitions: usize) -> BlocksByPartition {
    let total = rows_of(&planned);
    let (mut by_partition, mut rows_before) = (vec![Vec::new(); partitions], 0);
    for block in planned {
        let rows = u64::from(block.id.rows);
        by_partition[((rows_before + rows / 2) * partitions as u64 / total) as usize].push(block);
        rows_before += rows;
    }
    by_partition.into()
}

/// One partition's blocks, in order.
pub(super) fn read(
    spec: Arc<ScanSpec>,
    read_context: ReadContext,
    planned: Vec<PlannedBlock>,
) -> BoxStream<'static, Result<ScanBlock>> {
    let largest_batch = planned.iter().map(|block| block.size_bytes).fold(BATCH_BYTES, u64::max);
    let batches_ahead = (READ_AHEAD_BYTES / largest_batch / spec.partitions as u64).max(2) as usize;
    let mut planned = planned.into_iter().peekable();
    let batches = std::iter::from_fn(move || {
        let mut batch = vec![planned.next()?];
        let mut size_bytes = batch[0].size_bytes;
        while let Some(block) = planned.next_if(|block| size_bytes + block.size_bytes <= BATCH_BYTES) {
            size_bytes += block.size_bytes;
            batch.push(block);
        }
        Some(batch)
    });
    let load = move |batch: Vec<PlannedBlock>| {
        let (spec, read_context) = (spec.clone(), read_context.clone());
        let load = async move {
            let (ids, masks): (Vec<_>, Vec<_>) = batch.into_iter().map(|block| (block.id, block.live)).unzip();
            let vectors = read_context.vectors(&ids, &spec.columns).await?;
            for (id, read) in ids.iter().zip(&vectors).filter(|_| spec.is_lookup()) {
                read_context.note_lookup(spec.table, id, &spec.columns, read);
            }
            let blocks =
                itertools::izip!(ids, vectors, masks).map(|(id, vectors, live)| ScanBlock { id, vectors, live });
            let blocks = blocks.filter_map(move |block| apply_key_filters(&spec, block).map(Ok));
            Ok::<_, Error>(stream::iter(blocks))
        };
        start_eagerly(load.boxed())
    };
    stream::iter(batches).map(load).buffered(batches_ahead).try_flatten().boxed()
}

/// The block less the rows that the key filters drop, unless that is all of them.
fn apply_key_filters(spec: &ScanSpec, mut block: ScanBlock) -> Option<ScanBlock> {
    for (column, keys) in &spec.key_filters {
        let live = block.live.unwrap_or_else(|| BooleanBuffer::new_set(block.id.rows as usize));
        block.live = Some(Some(keys.keep(&block.vectors[*column], &live)).filter(BooleanBuffer::has_true)?);
    }
    Some(block)
}

/// Starts a read now, and lets it go on while its consumer is busy. One that the cache can answer needs no task.
fn start_eagerly<T: Send + 'static>(mut read: BoxFuture<'static, Result<T>>) -> impl Future<Output = Result<T>> {
    let started = (&mut read).now_or_never().ok_or_else(|| SpawnedTask::spawn(read));
    async move {
        match started {
            Ok(result) => result,
            Err(task) => task.join_unwind().await.map_err(Error::retry)?,
        }
    }
}
