//! Lists the hot blocks of files that this node should hold, and groups those that it lacks into runs to fetch.

use std::cmp::Reverse;
use std::sync::Arc;

use itertools::Itertools;
use silt_core::TabletId;
use silt_core::catalog::{File, Pool};
use silt_host::Random;
use silt_part::BLOCK_ROWS;

use super::Holders;
use super::hot::HotTable;
use crate::reader::{BlockId, Footer, Part, ReadContext, VectorId};

/// The last columns of one block lie next to the first of the next, so a run takes fewer requests than its blocks would.
const MAX_RUN_BLOCKS: usize = 4;

/// A file that has hot rows, or may have.
pub(super) struct HotFile<'a> {
    pub table: &'a HotTable,
    /// Its tombstones are not known here, so it counts none.
    pub part: Arc<Part>,
    pub heat: u64,
    /// The blocks that this node should hold, if they are hot.
    pub own_blocks: Vec<u32>,
}

/// A hot block that this node should hold.
pub(super) struct HotBlock {
    pub id: BlockId,
    /// One for each of its hot columns.
    pub vectors: Vec<VectorId>,
    /// An estimate of the cache that those take.
    pub size_bytes: u64,
    pub heat: u64,
    pub is_of_big_table: bool,
}

/// Consecutive blocks of one file, which are fetched together.
pub(super) type Run = Vec<HotBlock>;

impl<'a> HotFile<'a> {
    pub fn new(table: &'a HotTable, tablet: TabletId, file: &File, holders: &dyn Holders) -> Option<Self> {
        Self::with_blocks(table, tablet, file, |part, block| !table.is_big || holders.includes_this_node(part, block))
    }

    pub fn with_blocks(
        table: &'a HotTable,
        tablet: TabletId,
        file: &File,
        is_own: impl Fn(&Part, u32) -> bool,
    ) -> Option<Self> {
        let heat = table.of_file(file).filter(|hot| !hot.columns.is_empty())?.heat;
        let part = Arc::new(Part::of_file(tablet, file, 0)?);
        let blocks = 0..part.rows.div_ceil(BLOCK_ROWS);
        let own_blocks = blocks.filter(|&block| is_own(&part, block)).collect();
        Some(Self { table, part, heat, own_blocks })
    }

    pub fn own_rows(&self) -> u64 {
        self.own_blocks.iter().map(|&block| u64::from(self.part.block_rows(block))).sum()
    }

    /// Those of this node's blocks that the footer's zone maps show to be hot.
    pub fn hot_blocks(&self, footer: &Arc<Footer>) -> Vec<HotBlock> {
        let hot_block = |&block: &u32| {
            let rows = self.part.block_rows(block);
            let id = BlockId { part: self.part.clone(), block, rows, footer: Some(footer.clone()) };
            let hot = self.table.of_block(&id)?;
            let sizes = hot.columns.iter().filter_map(|it| Some((it.id, footer.layout.vector_bytes(block, it.id)?)));
            let size_bytes = sizes.clone().map(|(_, size_bytes)| size_bytes).sum();
            let vectors = sizes.map(|(column, _)| (id.clone(), column)).collect();
            Some(HotBlock { id, vectors, size_bytes, heat: hot.heat, is_of_big_table: self.table.is_big })
        };
        self.own_blocks.iter().filter_map(hot_block).collect()
    }
}

/// The hot vectors of these blocks, which are of files of one table.
pub(super) fn hot_vectors(pool: Pool<'_>, blocks: &[&BlockId]) -> Vec<VectorId> {
    let tablet = blocks.first().and_then(|block| pool.catalog.tablets.get(&block.part.tablet));
    let Some(table) = tablet.and_then(|tablet| HotTable::of(pool, tablet.table)) else { return Vec::new() };
    let of_block = |&id: &&BlockId| {
        let (hot, footer) = (table.of_block(id)?, id.footer.as_ref()?);
        let written = hot.columns.iter().filter(|column| footer.layout.column_type(column.id).is_some());
        Some(written.map(|column| (id.clone(), column.id)).collect_vec())
    };
    blocks.iter().filter_map(of_block).flatten().collect()
}

/// The runs that are not cached, among the hottest blocks that fit in `budget_bytes` together with those that are.
///
/// They come hottest first. Runs within a factor of two in heat come in a random order. Nodes that load the same blocks
/// at the same time then soon have different ones, and can copy from each other.
pub(super) fn missing_runs(
    blocks: Vec<HotBlock>,
    budget_bytes: u64,
    context: &ReadContext,
    random: &Random,
) -> Vec<Run> {
    let mut total_bytes = 0;
    let fitting = blocks.into_iter().sorted_by_key(|block| Reverse(block.heat)).take_while(|block| {
        total_bytes += block.size_bytes;
        total_bytes <= budget_bytes
    });
    let missing = fitting.filter(|block| !block.vectors.iter().all(|id| context.has_vector(id)));

    let mut runs: Vec<Run> = Vec::new();
    for block in missing.sorted_by_key(|block| (block.id.part.id, block.id.block)) {
        let follows = |last: &HotBlock| (last.id.part.id, last.id.block + 1) == (block.id.part.id, block.id.block);
        match runs.last_mut() {
            Some(run) if run.len() < MAX_RUN_BLOCKS && run.last().is_some_and(follows) => run.push(block),
            _ => runs.push(vec![block]),
        }
    }
    runs.sort_by_cached_key(|run| (Reverse(run.iter().map(|block| block.heat.ilog2()).max()), random.next_u64()));
    runs
}
