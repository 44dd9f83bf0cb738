//! Turns the slices of a scan's parts into a list of blocks for each partition.
//!
//! [`plan_blocks`] runs once for the scan and decides which blocks to read. Then each partition reads its own.
//! However many files and columns a cold scan has, it waits once for all its footers and tombstones, and then once for
//! each window of blocks that it reads ahead. A warm scan waits only for what the delta has gained.

use std::borrow::Borrow;
use std::ops::Range;
use std::sync::Arc;

use datafusion::arrow::array::BooleanBufferBuilder;
use datafusion::arrow::buffer::BooleanBuffer;
use futures::future::try_join3;
use futures::{StreamExt, TryStreamExt, stream};
use silt_core::{ColumnId, PartId, Result};
use silt_part::{BLOCK_ROWS, Vector};

use super::condition::ZoneMap;
use super::counters::ScanCounters;
use super::spec::{PartSlice, ScanSpec, SliceRows};
use crate::reader::{BlockId, FILES_AT_ONCE, Footer, LiveMask, Part, ReadContext, TombstonePrefix};

/// How much of the tablets' last chunks a scan fetches before it has planned its blocks.
const NEWEST_CHUNKS_BYTES: u64 = 128 << 20;
/// The blocks that a scan's partitions are working on may take this many times the node's budget for reading ahead.
const BLOCKS_IN_HAND_FACTOR: u64 = 3;

/// Some columns of one block at one snapshot, still in their narrow codes. For a look-up by key it has only the rows
/// that were found, and `id.rows` is their number.
pub struct ScanBlock {
    pub id: BlockId,
    /// One for each column of the scan, in the column's present type. A vector may go on past `id.rows`, if a later
    /// snapshot has extended an open chunk: those rows must be ignored.
    pub vectors: Vec<Arc<Vector>>,
    /// Which of the first `id.rows` rows belong to the scan, or `None` if all do. At least one does.
    pub live: Option<BooleanBuffer>,
}

/// A block that pruning did not rule out, with the mask of the rows to read from it.
#[derive(Clone)]
pub struct PlannedBlock {
    pub id: BlockId,
    pub live: Option<BooleanBuffer>,
    pub live_rows: u32,
    /// An estimate of the memory that its vectors take.
    pub size_bytes: u64,
}

impl PlannedBlock {
    /// The block with its vectors, if they are all in memory. The caller must [count](ReadContext::count_hits) it.
    pub(super) fn in_memory(&self, spec: &ScanSpec, context: &ReadContext) -> Option<ScanBlock> {
        let vectors = context.vectors_in_memory(&self.id, &spec.columns)?;
        Some(ScanBlock { id: self.id.clone(), vectors, live: self.live.clone() })
    }

    pub fn zone_map(&self, column: ColumnId, spec: &ScanSpec) -> Option<ZoneMap<'_>> {
        zone_map(spec, self.id.footer.as_ref()?, self.id.block, column)
    }
}

/// The number of rows in these blocks, dead or alive.
pub fn rows_of(blocks: &[impl Borrow<PlannedBlock>]) -> u64 {
    blocks.iter().map(|block| u64::from(block.borrow().id.rows)).sum()
}

/// Each partition's blocks.
pub type BlocksByPartition = Arc<[Vec<PlannedBlock>]>;

/// A slice, with all that it takes to plan its blocks.
#[derive(Clone)]
pub struct ResolvedSlice {
    pub slice: PartSlice,
    pub footer: Option<Arc<Footer>>,
    /// A look-up by key needs none.
    pub tombstones: Option<TombstonePrefix>,
}

/// Finds the blocks to read, with their masks, and divides them evenly among the scan's partitions.
pub(super) async fn plan_blocks(
    spec: &ScanSpec,
    context: &ReadContext,
    counters: &ScanCounters,
) -> Result<BlocksByPartition> {
    counters.parts_pruned.add(spec.parts_pruned);
    plan_slices(spec, context, counters, &resolve_slices(spec, context).await?, spec.partitions)
}

/// A count of rows needs nothing from a file but its tombstones, and a look-up may do without the footer.
fn needs_footers(spec: &ScanSpec) -> bool {
    !spec.columns.is_empty() && !spec.is_lookup()
}

/// The first half of [`plan_blocks`], which does all of the waiting and visits no block.
pub(super) async fn resolve_slices(spec: &ScanSpec, context: &ReadContext) -> Result<Vec<ResolvedSlice>> {
    let needs_footers = needs_footers(spec);
    let footer = async |slice: &PartSlice| {
        if needs_footers { context.footer(&slice.part).await } else { Ok(None) }
    };
    let masked = spec.slices.iter().filter_map(|slice| match &slice.rows {
        SliceRows::LiveIn(ranges) => Some((slice.part.clone(), ranges)),
        SliceRows::At(_) => None,
    });
    let (masked, ranges): (Vec<_>, Vec<_>) = masked.unzip();
    let is_enough =
        |index: usize, tombstones: &TombstonePrefix| tombstones.has(ranges[index].iter().flat_map(blocks_of));
    let footers = Vec::from_iter(spec.slices.iter().map(footer));
    let footers = stream::iter(footers).buffered(FILES_AT_ONCE).try_collect::<Vec<_>>();
    let (footers, masks, ()) =
        try_join3(footers, context.catch_up(&masked, &is_enough, &spec.columns), fetch_newest(spec, context, &masked))
            .await?;

    let mut masks = masks.into_iter();
    assert_eq!(masks.len(), masked.len(), "tombstones are matched to their slices by position");
    let resolve = |(slice, footer): (&PartSlice, _)| {
        let tombstones = matches!(slice.rows, SliceRows::LiveIn(_)).then(|| masks.next()).flatten();
        ResolvedSlice { slice: slice.clone(), footer, tombstones }
    };
    Ok(spec.slices.iter().zip(footers).map(resolve).collect())
}

/// The second half, for any slices of the scan's table. Only the first `busy` partitions get blocks.
pub(super) fn plan_slices(
    spec: &ScanSpec,
    context: &ReadContext,
    counters: &ScanCounters,
    slices: &[ResolvedSlice],
    busy: usize,
) -> Result<BlocksByPartition> {
    let needs_footers = needs_footers(spec);
    let mut planned = Vec::new();
    for ResolvedSlice { slice, footer, tombstones } in slices {
        let candidates = match &slice.rows {
            SliceRows::LiveIn(ranges) => {
                live_blocks(slice, ranges, tombstones.as_ref().expect("each masked slice has its tombstones"))?
            }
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
                let size_bytes = if needs_footers { guess_size(spec, &id) } else { 0 };
                planned.push(PlannedBlock { size_bytes, id, live, live_rows });
            }
        }
        if planned.len() > before {
            counters.parts_read.add(1);
        } else {
            counters.parts_pruned.add(1);
        }
    }
    let max_bytes = BLOCKS_IN_HAND_FACTOR * context.read_ahead_reservation().budget().limit_bytes();
    Ok(divide(planned, spec.partitions, busy, max_bytes))
}

/// Prefetches each tablet's last chunk, in case it has grown by more than could come with the tombstones. Doing that while
/// those are being fetched saves a round trip to the delta.
async fn fetch_newest(spec: &ScanSpec, context: &ReadContext, parts: &[Arc<Part>]) -> Result<()> {
    let newest = parts.chunk_by(|a, b| a.tablet == b.tablet).filter_map(|parts| parts.last());
    let chunks = newest.filter(|part| matches!(part.id, PartId::Chunk(_)));
    let held = context.read_ahead_reservation();
    let mut ids = Vec::new();
    for part in chunks {
        let id = BlockId::of_chunk(part);
        if held.bytes() > NEWEST_CHUNKS_BYTES || !held.try_grow(guess_size(spec, &id)) {
            break;
        }
        ids.push(id);
    }
    context.fetch_chunks(&ids, &spec.columns).await
}

/// The rows of one block that are both live and inside the scan's slice.
struct BlockLiveness {
    block: u32,
    live: Option<BooleanBuffer>,
    live_rows: u32,
    dead: usize,
}

/// The blocks that overlap `ranges`, each masked by the ranges and by the part's tombstones.
fn live_blocks(slice: &PartSlice, ranges: &[Range<u32>], tombstones: &TombstonePrefix) -> Result<Vec<BlockLiveness>> {
    let candidate = |range: &Range<u32>, block: u32| {
        let first = block * BLOCK_ROWS;
        let rows = slice.part.block_rows(block);
        let inside = range.start.saturating_sub(first)..(range.end - first).min(rows);
        let mask = tombstones.mask(block, rows).map_err(|error| error.context(slice.part.id))?;
        let (mut live, mut live_rows) = mask.map_or((None, rows), |LiveMask { live, dead }| (Some(live), rows - dead));
        if inside.len() < rows as usize {
            let inside = BooleanBuffer::collect_bool(rows as usize, |row| inside.contains(&(row as u32)));
            let both = live.map_or(inside.clone(), |live| &live & &inside);
            live_rows = both.count_set_bits() as u32;
            live = Some(both);
        }
        Ok(BlockLiveness { block, live, live_rows, dead: inside.len() - live_rows as usize })
    };
    ranges.iter().flat_map(|range| blocks_of(range).map(move |block| candidate(range, block))).collect()
}

fn blocks_of(rows: &Range<u32>) -> Range<u32> {
    rows.start / BLOCK_ROWS..rows.end.div_ceil(BLOCK_ROWS)
}

/// The blocks that hold `positions`, each with a mask of only those rows. The key index has said that they are live.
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

/// Returns `None` for a column that the file lacks. Pruning of parts has already tested its backfill value.
pub(crate) fn zone_map<'a>(spec: &ScanSpec, footer: &'a Footer, block: u32, id: ColumnId) -> Option<ZoneMap<'a>> {
    let column = spec.columns.iter().find(|column| column.id == id)?;
    Some(ZoneMap::of_block(column, footer.layout.column_type(id)?, footer.layout.bounds(block, id)?))
}

fn guess_size(spec: &ScanSpec, id: &BlockId) -> u64 {
    spec.columns.iter().map(|column| id.estimated_bytes(column.id)).sum()
}

/// Gives each partition about the same number of rows. Adjacent blocks stay together, so that their reads can be
/// coalesced. A partition holds its block whatever the budget says, so some get none if a block each would pass `max_bytes`.
fn divide(planned: Vec<PlannedBlock>, partitions: usize, busy: usize, max_bytes: u64) -> BlocksByPartition {
    let total = rows_of(&planned);
    let mut by_partition = vec![Vec::new(); partitions];
    let largest_bytes = planned.iter().map(|block| block.size_bytes).fold(1, u64::max);
    let busy = (max_bytes / largest_bytes).min(busy.min(partitions) as u64).max(1);
    let mut rows_before = 0;
    for block in planned {
        let rows = u64::from(block.id.rows);
        by_partition[((rows_before + rows / 2) * busy / total) as usize].push(block);
        rows_before += rows;
    }
    by_partition.into()
}
