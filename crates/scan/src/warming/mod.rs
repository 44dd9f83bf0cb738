//! Cache warming: loads rows before a query needs them, on the nodes that will be asked for them.
//! `docs/architecture/warming.md` is the introduction.
//!
//! A node's *share* is the blocks that are [hot](hot), and of which it is one of the [`Holders`]. The [`Loader`]
//! [plans](plan) which of them are missing, and fetches those from [two sources](sources). It keeps no list of what it
//! has done: each pass compares the share with the cache. So a pass can be dropped at any time, and the next resumes it.
//! The [`copier`] keeps whole files on disk, for reads that heat cannot foresee. A fleet with memory for only one copy keeps
//! the second on its disks too ([`disk_standby`]).
//!
//! No answer depends on warming. It only puts entries into the cache, under the keys that a query would give them, and a
//! query still reads exactly the parts of its own snapshot.

mod copier;
mod disk_standby;
mod hot;
mod plan;
mod sources;

use std::cmp::Reverse;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use silt_core::catalog::{Catalog, File, Job, Member};
use silt_core::settings::MIB;
use silt_core::{NodeName, PartId, Result, TabletId};
use silt_host::Random;
use silt_part::BLOCK_ROWS;
use tokio::time::Instant;

pub use self::disk_standby::DiskStandby;
use self::hot::HotTable;
use self::plan::{HotBlock, HotFile, missing_runs};
use self::sources::{Fetcher, unless_corrupt};
use crate::leaf::SMALL_TABLE_ROWS;
use crate::reader::{BlockId, Part, PartView, ReadPriority, ReadSnapshot, TableReader};

const PARTS_AT_ONCE: usize = 16;
const NEW_RUNS_AT_ONCE: usize = 8;
/// The tombstones of this many parts, or the rows of this many chunks, are asked of the delta together.
const PARTS_PER_CALL: usize = 32;
/// Tables share a snapshot to spare the log, but only for this long, because it holds back the horizon.
const SNAPSHOT_REUSE: Duration = Duration::from_secs(1);

silt_core::settings! {
    pub struct WarmingSettings {
        /// How many runs of up to four blocks a node reads from the object store at once, while it loads its share.
        pub store_lanes: usize = 4,
        /// How many it copies from other query nodes at once. With zero, warming reads only from the store.
        pub peer_lanes: usize = 3,
        /// How fast a node sends its cache to nodes that are loading. Keep it well below what its network can carry. A node whose
        /// queries keep it busy sends as little as a tenth of this.
        pub max_lent_bytes_per_second: u64 = 40 * MIB,
        /// How fast a node copies whole files from the object store to its disk, for look-ups and small tables.
        pub max_copied_bytes_per_second: u64 = 96 * MIB,
        /// While the cluster has queries, a node fetches the new rows and tombstones of its share this often, even if it
        /// has no queries itself. It follows small tables, and looks for missing blocks of files, a fifth as often.
        pub top_up_interval: Duration = Duration::from_secs(2),
    }
}

/// Says which nodes should cache each block of a big table. Every node should cache a small one.
pub trait Holders: Sync {
    fn includes_this_node(&self, part: &Part, block: u32) -> bool;
    /// The holders that are running, whether or not they have loaded the block yet.
    fn of(&self, part: &Part, block: u32) -> Vec<Arc<Member>>;
    /// The running node that keeps the block's second copy on its disk, if no other has one in memory.
    fn on_disk(&self, part: &Part, block: u32) -> Option<Arc<Member>>;
    /// All the pool's nodes that are running.
    fn everyone(&self) -> Vec<Arc<Member>>;
}

/// What to do if the share does not fit in the cache's free space.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum WhenFull {
    Stop,
    /// First evict the blocks that are now other nodes' to hold.
    EvictOthers,
}

pub struct Loader {
    reader: TableReader,
    node: NodeName,
    random: Random,
    pub settings: WarmingSettings,
    working_set_bytes: AtomicU64,
    /// The size of this node's share, as of the last pass.
    share_bytes: AtomicU64,
}

impl Loader {
    pub fn new(reader: TableReader, node: NodeName, random: Random, settings: WarmingSettings) -> Self {
        Self { reader, node, random, settings, working_set_bytes: AtomicU64::new(0), share_bytes: AtomicU64::new(0) }
    }

    /// The cache that one copy of all hot blocks of files takes, as of the last pass. It is zero before the first.
    pub fn working_set_bytes(&self) -> u64 {
        self.working_set_bytes.load(Ordering::Relaxed)
    }

    /// Loads the footers and vectors of this node's share of the files. They never change, so it pins no snapshot. This is
    /// one pass of a load that may have several.
    pub async fn load_files(&self, holders: &dyn Holders, when_full: WhenFull, load_began: Instant) -> Result<()> {
        let catalog = self.reader.latest_catalog();
        let fetcher = Fetcher::new(self, holders, self.reader.paced_context(catalog.horizon));
        let tables = HotTable::all(self.reader.pool(&catalog));
        let mut files = Vec::new();
        for table in &tables {
            files.extend(files_of(&catalog, table).filter_map(|(id, file)| HotFile::new(table, id, file, holders)));
        }
        files.sort_by_key(|file| Reverse(file.heat));
        fetcher.context.touch(files.iter().filter(|file| !file.own_blocks.is_empty()).map(|file| &*file.part));
        let make_room = |size_bytes| {
            if when_full == WhenFull::EvictOthers && !self.reader.has_room_for(size_bytes) {
                self.evict_others(&catalog, &tables, holders);
            }
        };

        make_room(0);
        let blocks = files.iter().map(|file| self.hot_blocks(&fetcher, file)).collect_vec();
        let blocks: Vec<_> = stream::iter(blocks).buffered(PARTS_AT_ONCE).try_collect().await?;
        self.working_set_bytes.store(estimate_working_set(&files, &blocks), Ordering::Relaxed);
        let vectors_of = |blocks: &Vec<HotBlock>| blocks.iter().flat_map(|it| &it.vectors).cloned().collect_vec();
        let share = files.iter().zip(&blocks).filter_map(|(file, it)| Some((file, vectors_of(it.as_ref()?))));
        let share = share.collect_vec();

        let blocks = blocks.into_iter().flatten().flatten().collect_vec();
        self.share_bytes.store(blocks.iter().map(|block| block.size_bytes).sum(), Ordering::Relaxed);
        let runs = missing_runs(blocks, self.budget_bytes(), &fetcher.context, &self.random);
        make_room(runs.iter().flatten().map(|block| block.size_bytes).sum());
        fetcher.runs(runs, load_began).await?;

        let share_bytes: u64 = share.iter().map(|(file, vectors)| self.reader.cached_bytes(&file.part, vectors)).sum();
        metrics::gauge!("silt_cache_share_bytes").set(share_bytes as f64);
        metrics::gauge!("silt_cache_working_set_bytes").set(self.working_set_bytes() as f64);
        Ok(())
    }

    fn budget_bytes(&self) -> u64 {
        self.reader.cache_bytes() / 10 * 9
    }

    /// Returns `None` if this node has no block of the file, or cannot have its footer.
    async fn hot_blocks(&self, fetcher: &Fetcher<'_>, file: &HotFile<'_>) -> Result<Option<Vec<HotBlock>>> {
        let is_affordable = || fetcher.context.has_footer(&file.part) || self.reader.has_room_for(0);
        let Some(&first) = file.own_blocks.first().filter(|_| is_affordable()) else { return Ok(None) };
        let footer = unless_corrupt(fetcher.footer(&file.part, first, file.table.is_big).await)?;
        Ok(footer.map(|footer| file.hot_blocks(&footer)))
    }

    fn evict_others(&self, catalog: &Catalog, tables: &[HotTable], holders: &dyn Holders) {
        let files = tables.iter().filter(|table| table.is_big).flat_map(|table| files_of(catalog, table));
        let parts = files.filter_map(|(tablet, file)| Part::of_file(tablet, file, 0));
        let parts = parts.map(|part| (part.id, Arc::new(part))).collect();
        self.reader.evict_blocks(&parts, |part, block| holders.includes_this_node(part, block));
    }

    /// Brings the tombstones and the chunks of this node's share up to the present.
    pub async fn load_changes(&self, holders: &dyn Holders) -> Result<()> {
        self.load_changes_in(HotTable::all(self.reader.pool(&self.reader.latest_catalog())), holders).await
    }

    /// The same, for the big tables alone. Every node follows all the hot small ones, so in a large fleet those would make
    /// most of the calls to the delta, and each for a few rows.
    pub async fn load_changes_of_big_tables(&self, holders: &dyn Holders) -> Result<()> {
        let tables =
            HotTable::all(self.reader.pool(&self.reader.latest_catalog())).into_iter().filter(|table| table.is_big);
        self.load_changes_in(tables.collect(), holders).await
    }

    async fn load_changes_in(&self, tables: Vec<HotTable>, holders: &dyn Holders) -> Result<()> {
        let mut tables = tables.iter().peekable();
        while tables.peek().is_some() {
            let snapshot = self.reader.snapshot().await?;
            let taken = Instant::now();
            while let Some(table) = tables.next_if(|_| taken.elapsed() < SNAPSHOT_REUSE) {
                unless_corrupt(self.load_changes_of(table, &snapshot, holders).await)?;
            }
        }
        Ok(())
    }

    async fn load_changes_of(&self, hot: &HotTable, snapshot: &ReadSnapshot, holders: &dyn Holders) -> Result<()> {
        let Ok(table) = snapshot.table(hot.table.id) else { return Ok(()) };
        let view = self.reader.describe(snapshot, table, hot.sort_column().as_slice()).await?;
        let is_big = view.size().1 > SMALL_TABLE_ROWS;
        let own_part = |view: PartView<'_>| {
            let columns = hot.of_part(hot.sort_column().and_then(|column| view.stats(column)))?.columns;
            let part = view.to_part().filter(|part| part.live_rows() > 0)?;
            let mut blocks = 0..part.rows.div_ceil(BLOCK_ROWS);
            // A second copy on disk is of no use without its file's tombstones.
            let stands_by = |block| matches!(part.id, PartId::File(_)) && self.stands_by_for(holders, &part, block);
            let block =
                blocks.find(|&block| !is_big || holders.includes_this_node(&part, block) || stands_by(block))?;
            Some((Arc::new(part), block, columns))
        };
        let own = view.parts().filter_map(own_part).collect_vec();
        let fetcher = &Fetcher::new(self, holders, self.reader.paced_context(snapshot.lsn()));
        // Queries may wait for these fetches. They go to the store only for a bitmap that has replaced the cached one.
        let context = &fetcher.context.unpaced();
        context.touch(own.iter().map(|(part, ..)| &**part));

        // If the cache is full of the share itself, what is fetched here would push out what was fetched last time. Then
        // only tombstones that need no bitmap are brought up to date, which takes next to no room.
        let has_room = self.share_bytes.load(Ordering::Relaxed) <= self.budget_bytes() || self.reader.has_room_for(0);
        let lacking = own.iter().filter(|(part, ..)| has_room && context.lacks_bitmap(part));
        let bitmaps = lacking.map(|(part, block, _)| fetcher.bitmap(part, *block, is_big)).collect_vec();
        stream::iter(bitmaps).buffer_unordered(PARTS_AT_ONCE).try_collect::<()>().await?;
        for batch in own.chunks(PARTS_PER_CALL) {
            let parts = batch.iter().map(|(part, ..)| part).filter(|part| has_room || !context.lacks_bitmap(part));
            unless_corrupt(context.tombstones(&parts.cloned().collect_vec()).await)?;
            batch.iter().for_each(|(part, ..)| context.save_bitmap(part));

            let chunks = batch.iter().filter(|(part, ..)| has_room && matches!(part.id, PartId::Chunk(_)));
            let chunks = chunks.collect_vec();
            for alike in chunks.chunk_by(|a, b| Arc::ptr_eq(&a.2, &b.2)) {
                let id = |part: &Arc<Part>| BlockId { part: part.clone(), block: 0, rows: part.rows, footer: None };
                context.fetch_chunks(&alike.iter().map(|(part, ..)| id(part)).collect_vec(), &alike[0].2).await?;
            }
        }
        Ok(())
    }

    /// Loads this node's share of the files that a job has written.
    ///
    /// They are about to take the place of parts that are cached, so they are loaded even into a full cache. If the table
    /// is small, or is not hot for the cluster, a node also loads the columns that it has just scanned itself.
    pub async fn load_new_files(&self, job: &Job, files: &[Arc<File>], holders: &dyn Holders) -> Result<()> {
        let Job { tablet, begun, .. } = *job;
        let catalog = self.reader.latest_catalog();
        let Some(id) = catalog.tablets.get(&tablet).map(|tablet| tablet.table) else { return Ok(()) };
        let hot = HotTable::all(self.reader.pool(&catalog)).into_iter().find(|hot| hot.table.id == id);
        let is_shared = hot.is_some();
        let Some(mut table) = hot.or_else(|| HotTable::cold(&catalog, id)) else { return Ok(()) };
        table.is_big |= files.iter().map(|file| u64::from(file.rows)).sum::<u64>() > SMALL_TABLE_ROWS;
        if let Some(scanned_here) = self.reader.usage().of(id).filter(|_| !(is_shared && table.is_big)) {
            table.include(&scanned_here.columns);
        }

        let context = self.reader.prefetch_context(begun).with_priority(ReadPriority::NewFile);
        let fetcher = &Fetcher::new(self, holders, context);
        // Half of the swap's extra time is left for the store, in case a lender never gets the block.
        let extra_time = job.extra_warming_time(files) / 2;
        let lender = |part: &Part, block| fetcher.lender_of_new(part, block, table.is_big).filter(|_| is_shared);
        let files = files.iter().filter_map(|file| HotFile::new(&table, tablet, file, holders));
        let files = files.filter(|file| !file.own_blocks.is_empty()).collect_vec();
        fetcher.context.touch(files.iter().map(|file| &*file.part));
        let blocks_of = async |file: &HotFile<'_>| {
            // If this node is to lend any block, it cannot wait for the footer: its borrowers may be waiting for it.
            let lenders: Option<Vec<_>> = file.own_blocks.iter().map(|&block| lender(&file.part, block)).collect();
            let footer = fetcher.new_footer(&file.part, lenders.as_ref().map(|all| &*all[0]), extra_time).await;
            footer.map(|footer| file.hot_blocks(&footer))
        };
        let blocks = files.iter().map(blocks_of).collect_vec();
        let blocks: Vec<_> = stream::iter(blocks).buffered(PARTS_AT_ONCE).try_concat().await?;

        // Past a quarter of the cache, one job's files would evict each other.
        let runs = missing_runs(blocks, self.reader.cache_bytes() / 4, &fetcher.context, &self.random);
        let lender_of = |block: &HotBlock| lender(&block.id.part, block.id.block);
        let pieces = runs.iter().flat_map(|run| run.chunk_by(|a, b| lender_of(a) == lender_of(b)));
        // What this node reads from the store goes first, for the same reason.
        let pieces = pieces.map(|run| (run, lender_of(&run[0]))).sorted_by_key(|(_, lender)| lender.is_some());
        let loads =
            pieces.map(|(run, lender)| async move { fetcher.new_run(run, lender.as_deref(), extra_time).await });
        stream::iter(loads.collect_vec()).buffer_unordered(NEW_RUNS_AT_ONCE).try_collect().await
    }
}

fn files_of<'a>(catalog: &'a Catalog, hot: &'a HotTable) -> impl Iterator<Item = (TabletId, &'a Arc<File>)> {
    catalog.tablets_of(&hot.table).flat_map(|tablet| tablet.files.values().map(|file| (tablet.id, file)))
}

/// This node's blocks are a random sample of each table's, so their hot bytes for each row are taken to hold for all.
fn estimate_working_set(files: &[HotFile<'_>], blocks: &[Option<Vec<HotBlock>>]) -> u64 {
    let by_table = files.iter().zip(blocks).into_group_map_by(|(file, _)| file.table.table.id);
    let of_table = |files: Vec<(&HotFile<'_>, &Option<Vec<HotBlock>>)>| {
        let rows: u64 = files.iter().map(|(file, _)| u64::from(file.part.rows)).sum();
        let sampled = || files.iter().filter_map(|(file, blocks)| Some((file, blocks.as_ref()?)));
        let sampled_rows: u64 = sampled().map(|(file, _)| file.own_rows()).sum();
        let sampled_bytes: u64 = sampled().flat_map(|(_, blocks)| blocks).map(|block| block.size_bytes).sum();
        (sampled_bytes as f64 * rows as f64 / sampled_rows.max(1) as f64) as u64
    };
    by_table.into_values().map(of_table).sum()
}
