//! Cache warming: loads rows before a query needs them, on the nodes that will be asked for them.
//! `docs/architecture/warming.md` is the introduction.
//!
//! A node's *share* is the blocks that are [hot](hot), and of which it is one of the [`Holders`]. The [`Loader`]
//! [plans](plan) which of them are missing, and fetches those from [two sources](sources). A [pass](share) compares
//! files with the cache, and only at its end enters them in the [`ledger`]. So it can be dropped at any time, and the next resumes it.
//! The [`copier`] keeps whole files, for reads that heat cannot foresee. A fleet with memory for only one copy keeps
//! the second on its disks too ([`disk_standby`]).
//!
//! No answer depends on warming. It only puts entries into the cache, under the keys that a query would give them, and a
//! query still reads exactly the parts of its own snapshot.

mod ages;
mod copier;
mod disk_standby;
mod hot;
mod ledger;
mod plan;
mod share;
mod sources;

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use parking_lot::Mutex;
use silt_core::catalog::{Catalog, File, Job, Member};
use silt_core::settings::MIB;
use silt_core::{FileId, JobId, NodeName, PartId, Result, TableId, TabletId};
use silt_host::Random;
use silt_part::BLOCK_ROWS;
use silt_store::WriteAllowance;
use tokio::time::Instant;

use self::ages::JobAges;
use self::copier::CopyProgress;
pub use self::disk_standby::DiskStandby;
use self::hot::HotTable;
use self::ledger::{Ledger, Visit};
use self::plan::{HotBlock, HotFile, missing_runs};
use self::sources::{Fetcher, unless_corrupt};
use crate::leaf::SMALL_TABLE_ROWS;
use crate::reader::{BlockId, OwnBlocks, Part, PartView, ReadPriority, ReadSnapshot, TableReader, TombstonePrefix};

const PARTS_AT_ONCE: usize = 16;
const NEW_RUNS_AT_ONCE: usize = 8;
/// The tombstones of this many parts, or the rows of this many chunks, are asked of the delta together.
const PARTS_PER_CALL: usize = 32;
/// A top-up rechecks the tombstones of about this many of a table's files that have gained none, in case the cache has lost them.
const RECHECKED_FILES: u64 = 1024;
/// The tombstones of another node's block are kept for this many sweeps after a query has read them here, which is a minute.
const FOREIGN_BLOCK_SWEEPS: u8 = 12;
/// Tables share a snapshot to spare the log, but only for this long, because it holds back the horizon.
const SNAPSHOT_REUSE: Duration = Duration::from_secs(1);

silt_core::settings! {
    pub struct WarmingSettings {
        /// How many runs of up to four blocks a node reads from the object store at once, while it loads its share. A node raises it to its cores.
        pub store_lanes: usize = 4,
        /// How many it copies from other query nodes at once. With zero, warming reads only from the store. A node raises it to a quarter of its cores.
        pub peer_lanes: usize = 3,
        /// How fast a node sends its cache to nodes that are loading. Keep it well below what its network can carry. A node whose
        /// queries keep it busy sends as little as a tenth of this.
        pub max_lent_bytes_per_second: u64 = 40 * MIB,
        /// How fast a node copies whole files from the object store, for look-ups and small tables. Young files and old ones each have this rate.
        /// A node lowers it to 4 MiB for each core, and a whole pool copies at most as fast as 16 nodes.
        pub max_copied_bytes_per_second: u64 = 96 * MIB,
        /// While the cluster has queries, a node fetches the new rows and tombstones of its share this often, even if it
        /// has no queries itself. It follows small tables, and looks for missing blocks of files, a fifth as often.
        pub top_up_interval: Duration = Duration::from_secs(2),
        /// When it looks for missing blocks, it looks in the files that are new or have new hot columns, and among about this many
        /// vectors of the others, in turn. If many of those are missing, it looks in all.
        pub max_rechecked_vectors: u64 = 65_536,
    }
}

/// Says which nodes should cache each block of a big table. Every node should cache a small one.
pub trait Holders: Sync {
    /// The version of the rosters. It changes whenever this node's blocks do.
    fn version(&self) -> u64;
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
    /// The two parts of the working set.
    vector_bytes: AtomicU64,
    tombstone_bytes: AtomicU64,
    /// The size of this node's share, as of the last pass.
    share_bytes: AtomicU64,
    visits: Mutex<Arc<Ledger<Visit>>>,
    followed: Mutex<HashMap<TableId, Arc<Ledger<DeadCounts>>>>,
    standby_visits: Mutex<Arc<Ledger<Visit>>>,
    young_standby_writes: WriteAllowance,
    job_ages: JobAges,
    copy_progress: Mutex<CopyProgress>,
}

/// How many rows of a file were dead when a top-up last looked at it, and how many of them were in its bitmap.
type DeadCounts = (u32, u32);

/// What a top-up has found in one table.
#[derive(Default)]
struct FollowedFiles {
    files: HashMap<FileId, DeadCounts>,
    /// Of one copy of all their tombstones.
    tombstone_bytes: u64,
}

impl FollowedFiles {
    fn add(&mut self, view: PartView<'_>) {
        if let Some((file, (dead, published))) = view.dead_in_file() {
            self.files.insert(file, (dead, published));
            self.tombstone_bytes += TombstonePrefix::estimated_bytes(view.rows(), dead, published);
        }
    }
}

impl Loader {
    pub fn new(reader: TableReader, node: NodeName, random: Random, settings: WarmingSettings) -> Self {
        let (vector_bytes, tombstone_bytes, share_bytes, visits, followed) = Default::default();
        Self {
            young_standby_writes: WriteAllowance::for_young(reader.cache_settings()),
            reader,
            node,
            random,
            settings,
            vector_bytes,
            tombstone_bytes,
            share_bytes,
            visits,
            followed,
            standby_visits: Mutex::default(),
            job_ages: JobAges::default(),
            copy_progress: Mutex::default(),
        }
    }

    fn first_young_job(&self, catalog: &Catalog) -> JobId {
        self.job_ages.first_young(catalog.next.job, self.reader.cache_settings().young_age)
    }

    /// The cache that one copy of all hot blocks of files takes with their tombstones, as of the last pass. It is zero before the first.
    pub fn working_set_bytes(&self) -> u64 {
        match self.vector_bytes.load(Ordering::Relaxed) {
            0 => 0,
            vector_bytes => vector_bytes + self.tombstone_bytes.load(Ordering::Relaxed),
        }
    }

    fn budget_bytes(&self) -> u64 {
        self.reader.cache_bytes() / 10 * 9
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
        let mut tombstone_bytes = 0;
        let mut tables = tables.iter().peekable();
        while tables.peek().is_some() {
            let snapshot = self.reader.snapshot().await?;
            let taken = Instant::now();
            self.followed.lock().retain(|table, _| snapshot.table(*table).is_ok());
            while let Some(hot) = tables.next_if(|_| taken.elapsed() < SNAPSHOT_REUSE) {
                let ledger = self.followed.lock().entry(hot.table.id).or_default().clone();
                let turn = ledger.turn(ledger.files.len() as u64, RECHECKED_FILES);
                let is_current =
                    |file, dead| ledger.get(holders.version(), file) == Some(&dead) && !turn.includes(file);
                let found = unless_corrupt(self.load_changes_of(hot, &snapshot, holders, &is_current).await)?;
                let found = found.unwrap_or_default();
                tombstone_bytes += if hot.is_big { found.tombstone_bytes } else { 0 };
                self.followed.lock().insert(hot.table.id, ledger.followed_by(holders.version(), found.files));
            }
        }
        self.tombstone_bytes.store(tombstone_bytes, Ordering::Relaxed);
        Ok(())
    }

    /// Passes over the files that are current, and returns all the hot ones.
    async fn load_changes_of(
        &self,
        hot: &HotTable,
        snapshot: &ReadSnapshot,
        holders: &dyn Holders,
        is_current: &(dyn Fn(FileId, DeadCounts) -> bool + Sync),
    ) -> Result<FollowedFiles> {
        let Ok(table) = snapshot.table(hot.table.id) else { return Ok(FollowedFiles::default()) };
        let view = self.reader.describe(snapshot, table, hot.sort_column().as_slice()).await?;
        let is_big = view.live_rows() > SMALL_TABLE_ROWS;
        let mut followed = FollowedFiles::default();
        let own_part = |view: PartView<'_>| {
            if view.dead_in_file().is_some_and(|(file, dead)| is_current(file, dead)) {
                followed.add(view);
                return None;
            }
            let columns = hot.of_part(hot.sort_column().and_then(|column| view.stats(column)))?.columns;
            followed.add(view);
            let part = view.to_part().filter(|part| part.live_rows() > 0)?;
            // A second copy on disk is of no use without its file's tombstones.
            let stands_by = |block| matches!(part.id, PartId::File(_)) && self.stands_by_for(holders, &part, block);
            let is_own = |&block: &u32| !is_big || holders.includes_this_node(&part, block) || stands_by(block);
            let blocks = (0..part.rows.div_ceil(BLOCK_ROWS)).filter(is_own).collect_vec();
            (!blocks.is_empty()).then(|| (Arc::new(part), blocks, columns))
        };
        let own = view.parts().filter_map(own_part).collect_vec();
        metrics::counter!("silt_scan_parts_checked_total").increment(own.len() as u64);
        let fetcher = &Fetcher::new(self, holders, self.reader.paced_context(snapshot.lsn()));
        // Queries may wait for these fetches. They go to the store only for a bitmap that has replaced the cached one.
        let context = &fetcher.context.unpaced();
        context.touch(own.iter().map(|(part, ..)| &**part));

        // If the cache is full of the share itself, what is fetched here would push out what was fetched last time. Then
        // only tombstones that need no bitmap are brought up to date, which takes next to no room.
        let has_room = self.share_bytes.load(Ordering::Relaxed) <= self.budget_bytes() || self.reader.has_room_for(0);
        let lacking = own.iter().filter(|(part, blocks, _)| has_room && context.lacks_bitmap(part, blocks));
        let bitmaps = lacking.map(|(part, blocks, _)| fetcher.bitmap(part, blocks, is_big)).collect_vec();
        stream::iter(bitmaps).buffer_unordered(PARTS_AT_ONCE).try_collect::<()>().await?;
        for batch in own.chunks(PARTS_PER_CALL) {
            let affordable = batch.iter().filter(|(part, blocks, _)| has_room || !context.lacks_bitmap(part, blocks));
            let (parts, blocks): (Vec<_>, Vec<_>) = affordable.map(|(part, blocks, _)| (part.clone(), blocks)).unzip();
            let is_enough = |index: usize, held: &TombstonePrefix| !has_room || held.has(blocks[index].iter().copied());
            unless_corrupt(context.catch_up(&parts, &is_enough, &[]).await)?;
            batch.iter().for_each(|(part, ..)| context.save_bitmap(part));

            let chunks = batch.iter().filter(|(part, ..)| has_room && matches!(part.id, PartId::Chunk(_)));
            let chunks = chunks.collect_vec();
            for alike in chunks.chunk_by(|a, b| Arc::ptr_eq(&a.2, &b.2)) {
                let id = |part: &Arc<Part>| BlockId { part: part.clone(), block: 0, rows: part.rows, footer: None };
                context.fetch_chunks(&alike.iter().map(|(part, ..)| id(part)).collect_vec(), &alike[0].2).await?;
            }
        }
        Ok(followed)
    }

    /// Loads this node's share of the files that a job has written.
    ///
    /// They are about to take the place of parts that are cached, so they are loaded even into a full cache. If the table
    /// is small, or is not hot for the cluster, a node also loads the columns that it has just scanned itself.
    pub async fn load_new_files(&self, job: &Job, output: &[Arc<File>], holders: &dyn Holders) -> Result<()> {
        let (Job { tablet, begun, .. }, announced) = (job, Instant::now());
        let catalog = self.reader.latest_catalog();
        let Some(id) = catalog.tablets.get(tablet).map(|tablet| tablet.table) else { return Ok(()) };
        let hot = HotTable::all(self.reader.pool(&catalog)).into_iter().find(|hot| hot.table.id == id);
        let is_shared = hot.is_some();
        let Some(mut table) = hot.or_else(|| HotTable::cold(&catalog, id)) else { return Ok(()) };
        table.is_big |= output.iter().map(|file| u64::from(file.rows)).sum::<u64>() > SMALL_TABLE_ROWS;
        if let Some(scanned_here) = self.reader.usage().of(id).filter(|_| !(is_shared && table.is_big)) {
            table.include(&scanned_here.columns);
        }

        let context = self.reader.prefetch_context(*begun).with_priority(ReadPriority::NewFile);
        let fetcher = &Fetcher::new(self, holders, context);
        // Half of the swap's extra time is left for the store, in case a lender never gets the block.
        let extra_time = job.extra_warming_time(output) / 2;
        let lender = |part: &Part, block| fetcher.lender_of_new(part, block, table.is_big).filter(|_| is_shared);
        let files = output.iter().filter_map(|file| HotFile::new(&table, *tablet, file, holders));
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
        stream::iter(loads.collect_vec()).buffer_unordered(NEW_RUNS_AT_ONCE).try_collect::<()>().await?;
        self.await_copies(job, output, announced).await;
        Ok(())
    }
}

/// The blocks whose tombstones a node keeps: those that it `holds`, and those that any node may read. The `version` changes with `holds`.
pub fn own_blocks(catalog: &Catalog, version: u64, holds: impl Fn(&Part, u32) -> bool + 'static) -> OwnBlocks {
    let small = catalog.tables.values().filter(|table| !hot::is_big(catalog, table));
    OwnBlocks {
        version,
        includes: Box::new(move |part, block| part.rows <= BLOCK_ROWS || holds(part, block)),
        whole_tablets: small.flat_map(|table| catalog.tablets_of(table)).map(|tablet| tablet.id).collect(),
        idle_sweeps: FOREIGN_BLOCK_SWEEPS,
    }
}

fn files_of<'a>(catalog: &'a Catalog, hot: &'a HotTable) -> impl Iterator<Item = (TabletId, &'a Arc<File>)> {
    catalog.tablets_of(&hot.table).flat_map(|tablet| tablet.files.values().map(|file| (tablet.id, file)))
}
