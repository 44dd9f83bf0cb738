//! The [layouts](Layout) of small tables, kept from one query to the next.
//!
//! Every node that runs part of a join needs the whole of its small table, so laying that table out for each query has a
//! cost that grows with the fleet. Instead, a node keeps the last layout of each table and set of columns, and each query
//! derives its own from it.
//!
//! A kept layout has no count of tombstones. It remembers the mask of each block that it was made from, and a query
//! compares those with the masks of its own snapshot:
//!
//! ```text
//!             a file       a chunk
//! kept        1 1 1 0 1    1 1
//! wanted      1 0 1 0 1    1 0 1 1
//!               −            − + +      first the − rows are taken out, and then the + rows are put in
//! ```
//!
//! A key has at most one live row at any snapshot, so the result has exactly the wanted rows. That holds whether the
//! snapshot is later or earlier, and whichever parts have been folded or compacted in between. A row that is taken out may
//! be in a part that the query's snapshot cannot read, so the kept layout also holds on to each block's keys.
//!
//! A kept layout has all the rows that the scan reads. The query's filters on the small table are applied afterwards.

use std::sync::Arc;

use datafusion::arrow::buffer::{BooleanBuffer, Buffer};
use datafusion::common::Result;
use datafusion::execution::memory_pool::MemoryReservation;
use futures::TryStreamExt;
use hashbrown::HashMap;
use itertools::Itertools;
use metrics::{counter, gauge};
use parking_lot::Mutex;
use quick_cache::Weighter;
use quick_cache::unsync::Cache;
use silt_core::{Lsn, PartId};
use silt_part::Vector;
use silt_sql::error::to_datafusion;

use super::direct_join::Layout;
use super::formula::{Frame, StoredColumn, integers};
use crate::leaf::{PlannedBlock, ScanExec, ScanSpec, rows_of};

/// Putting a row into a layout costs about this many times as much as laying it out with all the others.
const PATCH_COST: u64 = 4;
/// What the cache spends on an entry, roughly.
const ENTRY_BYTES: usize = 256;

/// The setting `silt.keep_layouts`.
pub struct KeepLayouts(pub bool);

/// One for each query node, which sessions have among their extensions. Any entry may be evicted at any time.
pub struct LayoutCache {
    entries: Mutex<Cache<Vec<u8>, LayoutEntry, LayoutWeighter>>,
    /// No one layout may take more than this, so that two can be used in turn.
    most_bytes_each: usize,
}

#[derive(Clone)]
enum LayoutEntry {
    Kept(Arc<KeptLayout>),
    /// The layout was too large to keep when the table had this many live rows.
    TooLarge(u64),
}

struct KeptLayout {
    layout: Layout,
    /// The blocks whose rows it holds, by part and block number.
    blocks: HashMap<(PartId, u32), KeptBlock>,
    /// It decides which of two layouts is kept, and nothing else.
    at: Lsn,
    /// How many rows have been put in since it was built. Each may have left a stale word or bound behind.
    rows_patched: u64,
}

struct KeptBlock {
    live: BooleanBuffer,
    /// It covers at least the rows that are set in `live`.
    keys: Arc<Vector>,
}

impl LayoutCache {
    pub fn new(size_bytes: u64) -> Self {
        let entries = Mutex::new(Cache::with_weighter(1 << 8, size_bytes, LayoutWeighter));
        Self { entries, most_bytes_each: size_bytes as usize / 2 }
    }

    /// The layout of all the rows that `scan` reads. Returns `None` if the query had better lay out only the rows that pass
    /// its filters, as it would with no cache.
    pub(super) async fn layout_of(
        &self,
        scan: &ScanExec,
        columns: &[StoredColumn],
        key: StoredColumn,
        memory: &MemoryReservation,
    ) -> Result<Option<Layout>> {
        let spec = scan.spec();
        if spec.is_lookup() || !spec.key_filters.is_empty() || scan.assigned_to().is_some() {
            return Ok(None);
        }
        let wanted = scan.plan_blocks().await.map_err(to_datafusion)?.concat();
        // If pruning has left little of the table, then that is cheap to lay out, and of no use to other queries.
        if rows_of(&wanted) < spec.table_rows / 2 {
            return Ok(None);
        }
        let name = name_of(spec);
        let entry = self.entries.lock().get(&name).cloned();
        let query = LayoutQuery { scan, wanted, columns, key, memory };
        let patched = match entry {
            Some(LayoutEntry::TooLarge(rows)) if live_rows_of(&query.wanted) > rows / 2 => return Ok(None),
            Some(LayoutEntry::Kept(kept)) => query.patch(&kept).await?,
            _ => None,
        };
        let made = match patched {
            Some(patched) => patched,
            None => query.build().await?,
        };
        let layout = made.layout.clone();
        let live_rows = live_rows_of(&query.wanted);
        debug_assert_eq!(layout.filled().count_set_bits() as u64, live_rows, "each live row has a place of its own");
        self.keep(name, made, live_rows);
        Ok(Some(layout))
    }

    fn keep(&self, name: Vec<u8>, made: KeptLayout, live_rows: u64) {
        let mut entries = self.entries.lock();
        if matches!(entries.peek(&name), Some(LayoutEntry::Kept(kept)) if kept.at > made.at) {
            return;
        }
        let fits = made.size_bytes() <= self.most_bytes_each;
        entries.insert(name, if fits { LayoutEntry::Kept(Arc::new(made)) } else { LayoutEntry::TooLarge(live_rows) });
        gauge!("silt_join_layout_bytes").set(entries.weight() as f64);
    }
}

/// Equal only for scans that give equal values for equal rows. Columns go by id and type, so no `ALTER` can confuse two.
fn name_of(spec: &ScanSpec) -> Vec<u8> {
    let columns = spec.columns.iter().map(|column| (column.id, column.ty, &column.backfill)).collect_vec();
    postcard::to_stdvec(&(spec.table, columns)).expect("writing to memory cannot fail")
}

fn live_rows_of(blocks: &[PlannedBlock]) -> u64 {
    blocks.iter().map(|block| u64::from(block.live_rows)).sum()
}

/// One query's need for a layout.
struct LayoutQuery<'a> {
    scan: &'a ScanExec,
    /// The table's blocks, with their masks at the query's snapshot.
    wanted: Vec<PlannedBlock>,
    columns: &'a [StoredColumn],
    key: StoredColumn,
    memory: &'a MemoryReservation,
}

impl LayoutQuery<'_> {
    async fn build(&self) -> Result<KeptLayout> {
        let frames = self.read(self.wanted.clone()).await?;
        let layout = Layout::build(&frames, rows_of(&self.wanted), self.columns, self.key, self.memory)?;
        counter!("silt_join_rows_laid_out_total").increment(live_rows_of(&self.wanted));
        let blocks = self.kept_blocks(self.keys_by_block(&self.wanted, &frames));
        Ok(KeptLayout { layout, blocks, at: self.scan.spec().at, rows_patched: 0 })
    }

    /// Returns `None` if building a new layout is cheaper, or necessary.
    async fn patch(&self, kept: &KeptLayout) -> Result<Option<KeptLayout>> {
        let added = self.wanted.iter().filter_map(|block| kept.lacking_in(block)).collect_vec();
        let added_rows = live_rows_of(&added);
        let rows_patched = kept.rows_patched + added_rows;
        let live_rows = live_rows_of(&self.wanted);
        if added_rows * PATCH_COST > live_rows || rows_patched > live_rows {
            return Ok(None);
        }
        self.memory.try_grow(kept.layout.size_bytes())?;
        let frames = self.read(added.clone()).await?;

        let old_keys = kept.blocks.iter().map(|(&id, block)| (id, block.keys.clone()));
        let blocks = self.kept_blocks(old_keys.chain(self.keys_by_block(&added, &frames)));
        let removed = kept.keys_not_in(&blocks);
        let Some(layout) = kept.layout.patched(&removed, &frames, rows_of(&self.wanted), self.columns, self.key) else {
            return Ok(None);
        };
        counter!("silt_join_rows_laid_out_total").increment(added_rows);
        Ok(Some(KeptLayout { layout, blocks, at: self.scan.spec().at, rows_patched }))
    }

    /// Returns a frame for each block, of the rows in its mask.
    async fn read(&self, planned: Vec<PlannedBlock>) -> Result<Vec<Frame>> {
        let count = planned.len();
        let mut blocks = self.scan.read(planned);
        let mut frames = Vec::with_capacity(count);
        while let Some(block) = blocks.try_next().await.map_err(to_datafusion)? {
            let rows = match &block.live {
                Some(live) => live.set_indices_u32().collect_vec(),
                None => (0..block.id.rows).collect(),
            };
            let size_bytes: usize = block.vectors.iter().map(|vector| vector.size_bytes()).sum();
            self.memory.try_grow(size_bytes + rows.len() * 2 * size_of::<u32>())?;
            frames.push(Frame { vectors: block.vectors.into(), rows: vec![rows] });
        }
        assert_eq!(frames.len(), count, "frames are matched to their blocks by position");
        Ok(frames)
    }

    fn keys_by_block(&self, blocks: &[PlannedBlock], frames: &[Frame]) -> Vec<((PartId, u32), Arc<Vector>)> {
        blocks.iter().zip(frames).map(|(block, frame)| (id_of(block), frame.vectors[self.key.vector].clone())).collect()
    }

    /// The wanted blocks, each with the last of `keys` that is its own.
    fn kept_blocks(
        &self,
        keys: impl IntoIterator<Item = ((PartId, u32), Arc<Vector>)>,
    ) -> HashMap<(PartId, u32), KeptBlock> {
        let mut keys = HashMap::<_, _>::from_iter(keys);
        let kept = |block: &PlannedBlock| {
            let keys = keys.remove(&id_of(block)).expect("a block is wanted once, and was either kept or read");
            (id_of(block), KeptBlock { live: mask_of(block), keys })
        };
        self.wanted.iter().map(kept).collect()
    }
}

impl KeptLayout {
    /// The block's live rows that this layout does not hold, if there are any.
    fn lacking_in(&self, block: &PlannedBlock) -> Option<PlannedBlock> {
        let Some(kept) = self.blocks.get(&id_of(block)) else { return Some(block.clone()) };
        let lacking = except(&mask_of(block), &kept.live);
        let live_rows = lacking.count_set_bits() as u32;
        (live_rows > 0).then(|| PlannedBlock { live: Some(lacking), live_rows, ..block.clone() })
    }

    /// The keys of the rows that this layout holds, and that are not live in `others`.
    fn keys_not_in(&self, others: &HashMap<(PartId, u32), KeptBlock>) -> Vec<i64> {
        let mut keys = Vec::new();
        for (id, block) in &self.blocks {
            let gone = others.get(id).map_or_else(|| block.live.clone(), |other| except(&block.live, &other.live));
            let (min, _, offsets) = integers(&block.keys);
            keys.extend(gone.set_indices().map(|row| min.wrapping_add_unsigned(offsets.get(row))));
        }
        keys
    }

    /// Its keys and masks are counted in full, though the reader's cache often shares them.
    fn size_bytes(&self) -> usize {
        let blocks = self.blocks.values().map(|block| block.live.inner().len() + block.keys.size_bytes());
        self.layout.size_bytes() + self.blocks.allocation_size() + blocks.sum::<usize>()
    }
}

fn id_of(block: &PlannedBlock) -> (PartId, u32) {
    (block.id.part.id, block.id.block)
}

fn mask_of(block: &PlannedBlock) -> BooleanBuffer {
    block.live.clone().unwrap_or_else(|| BooleanBuffer::new_set(block.id.rows as usize))
}

/// The rows of `mask` that are not in `other`. Their lengths differ if a chunk has grown between two snapshots.
fn except(mask: &BooleanBuffer, other: &BooleanBuffer) -> BooleanBuffer {
    let other_words = other.bit_chunks().iter_padded().chain(std::iter::repeat(0));
    let words = mask.bit_chunks().iter_padded().zip(other_words).map(|(word, other)| word & !other);
    BooleanBuffer::new(Buffer::from_vec(words.collect_vec()), 0, mask.len())
}

#[derive(Clone)]
struct LayoutWeighter;

impl Weighter<Vec<u8>, LayoutEntry> for LayoutWeighter {
    fn weight(&self, name: &Vec<u8>, entry: &LayoutEntry) -> u64 {
        let layout_bytes = match entry {
            LayoutEntry::Kept(kept) => kept.size_bytes(),
            LayoutEntry::TooLarge(_) => 0,
        };
        (ENTRY_BYTES + name.len() + layout_bytes) as u64
    }
}
