//! How a query node reads parts. Vectors, file footers and tombstones all go through one bounded cache.
//!
//! A snapshot of a part is two counts: it holds the part's first `rows` rows, less those named by its first `dead`
//! tombstones. Rows and tombstones are only ever appended. So a cached value needs no LSN and is never invalidated: at
//! worst it is too short, and the rest is fetched (I7).
//!
//! A read goes through these modules in order:
//!
//! 1. [`pins`] takes a snapshot, and keeps it readable while it is in use.
//! 2. [`parts`] lists a table's parts with their two counts, and [`file_tree`] finds those in a range. For a look-up by key,
//!    [`keys`] finds the rows instead, and [`peeks`] does if the delta is far behind.
//! 3. [`context`] reads footers and vectors, and converts them to the snapshot's schema. [`entry`] defines what the
//!    cache holds, and [`peers`] asks other nodes' caches for what this one lacks. [`in_flight`] bounds the
//!    memory of the fetches that are under way, and [`widening`] makes fewer of them while the store throttles.
//!    A file's footer remembers the vectors that were [`resolved`].
//! 4. [`tails`] fetches the rows and tombstones that the delta has gained. [`prefixes`] makes concurrent queries share
//!    those fetches, and [`tombstones`] turns the tombstones into masks of live rows. For a small table, [`rereads`] fetches them
//!    together with the list of parts.
//!
//! [`sequels`] does the second step ahead of a query, and [`following`] does most of the fourth. [`call_budget`] bounds its calls.
//!
//! A look-up reads only its own rows ([`picking`]): from the cache, from the node that holds their block ([`holders`]),
//! or from single [`pages`] of a file. Small reads of a file ask for its [copy](copies) on a node's disk before the store.
//! Rollups read the rows that have died by [`gathering`] them, wherever in the cache their blocks lie.
//!
//! Four more steer the cache: [`cached_parts`] evicts retired parts, [`trimming`] shrinks the tombstones of the others, [`probation`] evicts blocks that only one look-up
//! has read, and [`usage`] records which columns this node has just scanned. For cache warming, [`recorder`] adds to the
//! heat map, and [`preload`] fetches entries that no query has asked for yet.

mod cached_parts;
mod call_budget;
mod context;
mod copies;
mod entry;
mod erasure;
mod file_tree;
mod following;
#[cfg(test)]
mod formats;
mod gathering;
mod holders;
mod in_flight;
mod key_batches;
mod keys;
mod outages;
mod pages;
mod parts;
mod peeks;
mod peers;
mod picking;
mod pins;
mod prefixes;
mod preload;
mod probation;
mod recorder;
mod rereads;
mod resolved;
mod sequels;
mod tails;
mod tombstones;
mod trimming;
mod usage;
mod widening;

use std::collections::HashSet;
use std::convert::Infallible;
use std::path::Path;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use parking_lot::Mutex;
use silt_core::catalog::{Catalog, Pool, PoolName, Table};
use silt_core::{ColumnId, Epoch, Lsn, PartId, Result, TableId, TabletId};
use silt_delta::DeltaClient;
use silt_host::memory::ElasticCache;
use silt_host::{Cores, Host, Random, Rpc, watch};
use silt_log::{LogClient, Snapshot};
use silt_store::{CacheSettings, DiskQueue, ObjectCopies, Store};
use tokio::runtime::Handle;
use tokio::sync::Semaphore;

use self::cached_parts::CachedParts;
use self::call_budget::CallBudget;
pub use self::context::{BlockId, ReadContext, ReadCounters};
pub(crate) use self::context::{FILES_AT_ONCE, VectorId};
pub use self::entry::Footer;
use self::entry::{PartCache, PartCacheKey};
use self::following::Followed;
use self::gathering::GatheredBlocks;
use self::holders::FindHolder;
use self::in_flight::InFlight;
pub use self::in_flight::{FetchPermit, ReadPriority};
use self::key_batches::KeyBatches;
pub(crate) use self::keys::BLOCKS_AT_ONCE;
pub use self::keys::LocatedKeys;
use self::parts::PartListings;
pub(crate) use self::parts::newest_value;
pub use self::parts::{Part, PartView, TableView};
pub(crate) use self::peers::Urgency;
use self::peers::{FindLenders, MAX_READS_FROM_HOLDERS};
pub use self::picking::BlockRows;
use self::pins::Pins;
pub use self::pins::{DeferredPin, ReadSnapshot};
use self::prefixes::Prefixes;
pub(crate) use self::preload::{CacheTier, Loan};
use self::probation::Probation;
use self::recorder::HeatRecorder;
use self::rereads::LastScans;
use self::sequels::Sequels;
pub use self::tombstones::{LiveMask, TombstonePrefix};
pub use self::trimming::OwnBlocks;
use self::trimming::{FindOwnBlocks, TrimmedFiles};
pub use self::usage::{ColumnUsage, TableUse};

const MAX_FOOTER_PREFETCHES: usize = 32;
const SWEEP_INTERVAL: Duration = Duration::from_secs(5);

/// A query node's access to table data. Each query node has one, and its clones share one cache.
#[derive(Clone)]
pub struct TableReader(Arc<ReaderState>);

struct ReaderState {
    log: LogClient,
    latest: watch::Receiver<Arc<Catalog>>,
    epoch: Epoch,
    pool: OnceLock<PoolName>,
    delta: DeltaClient,
    store: Store,
    cores: Cores,
    rpc: Rpc,
    random: Random,
    cache: PartCache,
    settings: CacheSettings,
    copies: Option<ObjectCopies>,
    copied_tablets: Mutex<HashSet<TabletId>>,
    in_flight: InFlight,
    prefixes: Arc<Prefixes>,
    followed: Followed,
    call_budget: Arc<CallBudget>,
    /// The runtime that serves the network.
    network: Handle,
    listings: PartListings,
    sequels: Sequels,
    last_scans: LastScans,
    key_batches: KeyBatches,
    cached_parts: CachedParts,
    probation: Probation,
    gathered_blocks: GatheredBlocks,
    footer_prefetches: Arc<Semaphore>,
    find_holder: OnceLock<FindHolder>,
    find_lenders: OnceLock<FindLenders>,
    find_own_blocks: OnceLock<FindOwnBlocks>,
    reads_from_holders: Semaphore,
    pins: Pins,
    usage: ColumnUsage,
    recorder: HeatRecorder,
}

impl TableReader {
    /// Opens a reader whose disk cache is in `folder`. The caller must also run
    /// [`Self::sweep`].
    pub async fn open(
        host: &Host,
        store: Store,
        log: LogClient,
        delta: DeltaClient,
        folder: &Path,
        size: CacheSettings,
    ) -> Self {
        let copies = (size.copy_bytes > 0).then(|| ObjectCopies::open(&folder.join("copies"), size.copy_bytes));
        let copies = copies.and_then(|it| it.inspect_err(|error| tracing::warn!(%error, "keeping no copies")).ok());
        let cache = PartCache::open(folder, size, PartCacheKey::lasts);
        let latest = log.watch();
        let epoch = latest.borrow().epoch;
        let delta = delta.following(latest.clone());
        Self(Arc::new(ReaderState {
            log,
            latest,
            epoch,
            pool: OnceLock::new(),
            delta,
            store,
            cores: host.cores.clone(),
            rpc: host.rpc.clone(),
            random: host.random.clone(),
            prefixes: Prefixes::new(cache.clone()),
            cache,
            settings: size,
            copies,
            copied_tablets: Mutex::default(),
            in_flight: InFlight::new(size.in_flight_bytes),
            followed: Followed::default(),
            call_budget: Arc::default(),
            network: Handle::current(),
            listings: PartListings::new(),
            sequels: Sequels::new(),
            last_scans: LastScans::new(),
            key_batches: KeyBatches::default(),
            cached_parts: CachedParts::default(),
            probation: Probation::new(size.memory_bytes),
            gathered_blocks: GatheredBlocks::default(),
            footer_prefetches: Arc::new(Semaphore::new(MAX_FOOTER_PREFETCHES)),
            find_holder: OnceLock::new(),
            find_lenders: OnceLock::new(),
            find_own_blocks: OnceLock::new(),
            reads_from_holders: Semaphore::new(MAX_READS_FROM_HOLDERS),
            pins: Pins::default(),
            usage: ColumnUsage::default(),
            recorder: HeatRecorder::default(),
        }))
    }

    /// Says which pool's heat it records and loads, and from which nodes it borrows. Otherwise that is the default one.
    #[must_use]
    pub fn in_pool(self, pool: PoolName) -> Self {
        assert!(self.0.pool.set(pool).is_ok(), "a reader serves one node");
        self
    }

    pub fn pool<'a>(&'a self, catalog: &'a Catalog) -> Pool<'a> {
        self.0.pool.get().map_or(catalog.default_pool(), |name| catalog.pool(name))
    }

    /// Takes a snapshot that includes every write acknowledged before this call (I4).
    pub async fn snapshot(&self) -> Result<ReadSnapshot> {
        Ok(self.pin(self.0.log.snapshot().await?))
    }

    /// Registers a snapshot as in use on this node, until the last clone of the result is dropped.
    pub fn pin(&self, snapshot: Snapshot) -> ReadSnapshot {
        self.0.pins.pin(snapshot)
    }

    /// Reads a kept checkpoint. That holds nothing back: it is readable until it expires.
    pub fn kept(&self, snapshot: Snapshot) -> ReadSnapshot {
        self.0.pins.kept(snapshot, self.0.log.clone())
    }

    pub fn store(&self) -> &Store {
        &self.0.store
    }

    /// Takes a snapshot for a `REPEATABLE READ` transaction. Once its pin is durable, it stays readable whichever nodes
    /// are paused, cut off or restarted.
    pub async fn durable_snapshot(&self) -> Result<(ReadSnapshot, DeferredPin)> {
        let snapshot = self.snapshot().await?;
        Ok((snapshot.clone(), self.pin_durably(snapshot)))
    }

    /// Starts a durable pin. The snapshot must have only just been taken, or the log may refuse to pin it.
    pub fn pin_durably(&self, snapshot: ReadSnapshot) -> DeferredPin {
        DeferredPin::new(snapshot, self.0.log.clone())
    }

    /// The oldest snapshot in use on this node that has no durable pin. Heartbeats report it to hold the horizon back.
    pub fn oldest_pin(&self) -> Option<Lsn> {
        self.0.pins.oldest()
    }

    /// Lists the table's parts at the snapshot. Chunks come with minimum and maximum values for at least the `bounded`
    /// columns.
    pub async fn describe(&self, snapshot: &ReadSnapshot, table: &Table, bounded: &[ColumnId]) -> Result<TableView> {
        let describe = || self.0.listings.describe(self, snapshot, table, bounded);
        self.despite_outage(snapshot.lsn(), outages::tablets_of(table), describe).await
    }

    /// Notes that a query is about to scan the table, and starts to list the one that its transaction is likely to
    /// [read next](sequels).
    pub fn list_ahead(&self, snapshot: &ReadSnapshot, table: TableId) {
        match snapshot.note_read(table) {
            Some(first) if first != table => self.0.sequels.follow(first, table),
            None if let Some(next) = self.0.sequels.begin(table).and_then(|next| snapshot.table(next).ok()) => {
                self.0.listings.ask_ahead(self, snapshot, next);
            }
            _ => {}
        }
    }

    /// Drops the cached list of a table's parts. It is called after a failed read, so that a retry asks the delta
    /// again.
    pub fn forget(&self, table: TableId) {
        self.0.listings.forget(table);
    }

    /// A context for reading parts that exist at the snapshot `at`. Some node, not necessarily this one, must have
    /// pinned that snapshot.
    pub fn read_context(&self, at: Lsn, counters: ReadCounters) -> ReadContext {
        let (priority, disk_queue) = (ReadPriority::Query, DiskQueue::Scans);
        ReadContext { reader: self.clone(), store: self.0.store.clone(), priority, disk_queue, at, counters }
    }

    /// A context for prefetching files, which has the lowest priority.
    pub fn prefetch_context(&self, at: Lsn) -> ReadContext {
        self.read_context(at, ReadCounters::default()).with_priority(ReadPriority::Warming)
    }

    /// A context for loading a share, whose requests to the object store are also [paced](Store::paced).
    pub(crate) fn paced_context(&self, at: Lsn) -> ReadContext {
        ReadContext { store: self.paced_store(), ..self.prefetch_context(at) }
    }

    pub(crate) fn paced_store(&self) -> Store {
        self.0.store.paced(self.pool(&self.latest_catalog()).members().count())
    }

    /// Whether this node has read the part, and has not yet found it retired.
    pub fn has_read(&self, part: PartId) -> bool {
        self.0.cached_parts.contains(part)
    }

    pub fn random(&self) -> &Random {
        &self.0.random
    }

    pub fn cores(&self) -> &Cores {
        &self.0.cores
    }

    /// Decodes or encodes on another thread, which gives way to queries if nobody is waiting for the result.
    async fn compute<T: Send + 'static>(&self, can_wait: bool, work: impl FnOnce() -> T + Send + 'static) -> T {
        if can_wait { self.0.cores.background(work).await } else { self.0.cores.foreground(work).await }
    }

    pub fn usage(&self) -> &ColumnUsage {
        &self.0.usage
    }

    /// The cache's capacity, in memory and on disk together. It falls while the node is short of memory.
    pub fn cache_bytes(&self) -> u64 {
        self.0.cache.present_capacity_bytes()
    }

    pub(crate) fn cache_settings(&self) -> &CacheSettings {
        &self.0.settings
    }

    /// The cache's memory, for the governor to shrink when the node is short of it.
    pub fn elastic_cache(&self) -> Box<dyn ElasticCache> {
        Box::new(copies::CacheAndCopies(self.clone()))
    }

    /// The newest catalog that this node has seen. It decides where requests are sent, and no answer depends on it.
    pub fn latest_catalog(&self) -> Arc<Catalog> {
        self.0.latest.borrow().clone()
    }

    pub fn watch_catalog(&self) -> watch::Receiver<Arc<Catalog>> {
        self.0.latest.clone()
    }

    /// Evicts retired parts from the cache, and trims the tombstones of the others, until the future is dropped.
    pub async fn sweep(&self) -> Infallible {
        tokio::select! {
            biased;
            never = self.sweep_memory() => never,
            never = self.keep_scrubbing() => never,
        }
    }

    async fn sweep_memory(&self) -> Infallible {
        let mut trimmed = TrimmedFiles::default();
        loop {
            tokio::time::sleep(SWEEP_INTERVAL).await;
            self.0.usage.sweep();
            let gone = self.0.cached_parts.sweep(&self.latest_catalog());
            if !gone.is_empty() {
                self.0.prefixes.retain(|part| !gone.contains(&part));
                gone.iter().for_each(|&part| self.0.cache.remove_group(entry::group_of(part)));
            }
            self.trim_tombstones(&mut trimmed);
        }
    }
}

impl ReadContext {
    /// Records that these parts are in use, so that they are evicted from the cache once they retire.
    pub fn touch<'a>(&self, parts: impl Iterator<Item = &'a Part>) {
        self.reader.0.cached_parts.touch(self.at, parts);
    }
}

impl std::fmt::Debug for TableReader {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("Reader")
    }
}
