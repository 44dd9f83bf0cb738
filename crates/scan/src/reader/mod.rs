//! How a query node reads parts: through one bounded cache of narrow vectors, footers and tombstones.
//!
//! A snapshot of a part is two counts: its first `rows` rows, less its first `dead` tombstones. Rows and tombstones
//! only grow, so nothing cached is ever wrong or carries an LSN; it can only be too short (I7).
//!
//! In the order of a read:
//!
//! 1. [`pins`]: a snapshot, held against the horizon.
//! 2. [`parts`]: a table's parts and their counts. Or [`keys`]: the places of a few rows.
//! 3. [`context`]: footers and vectors, under the present schema. [`entry`] is how the cache holds them, and
//!    [`peers`] stand in for a store that is away.
//! 4. [`tails`]: what the delta has gained, which [`prefixes`] fetches once and [`tombstones`] turns into masks.
//! 5. [`cached_parts`]: retired parts leave the cache. So do blocks that only had [`probation`].

mod cached_parts;
mod context;
mod entry;
#[cfg(test)]
mod formats;
mod keys;
mod parts;
mod peers;
mod pins;
mod prefixes;
mod probation;
mod tails;
mod tombstones;
mod usage;

use std::convert::Infallible;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use silt_core::catalog::{Catalog, Table};
use silt_core::{ColumnId, Epoch, Lsn, PartId, Result, TableId};
use silt_delta::DeltaClient;
use silt_host::{Cores, Host, Random, Rpc};
use silt_log::{LogClient, Snapshot};
use silt_store::{CacheSettings, Store};
use tokio::sync::watch;

use self::cached_parts::CachedParts;
pub use self::context::{BlockId, ReadContext, ReadCounters};
pub use self::entry::Footer;
use self::entry::PartCache;
pub use self::keys::LocatedKeys;
use self::parts::PartListings;
pub use self::parts::{Part, PartView, TableView};
use self::pins::Pins;
pub use self::pins::{DeferredPin, ReadSnapshot};
use self::prefixes::Prefixes;
use self::probation::Probation;
pub use self::tombstones::{LiveMask, TombstonePrefix};
pub use self::usage::{ColumnUsage, TableUse};

const SWEEP_INTERVAL: Duration = Duration::from_secs(5);

/// One for each query node. Cheap to clone.
#[derive(Clone)]
pub struct TableReader(Arc<ReaderState>);

struct ReaderState {
    log: LogClient,
    latest: watch::Receiver<Arc<Catalog>>,
    epoch: Epoch,
    delta: DeltaClient,
    store: Store,
    cores: Cores,
    rpc: Rpc,
    random: Random,
    cache: PartCache,
    cache_bytes: u64,
    prefixes: Arc<Prefixes>,
    listings: PartListings,
    cached_parts: CachedParts,
    probation: Probation,
    pins: Pins,
    usage: ColumnUsage,
}

impl TableReader {
    /// Empties `folder`, and keeps it for the cache. Run [`Self::sweep`] beside it.
    pub async fn open(
        host: &Host,
        store: Store,
        log: LogClient,
        delta: DeltaClient,
        folder: &Path,
        size: CacheSettings,
    ) -> Self {
        let cache = PartCache::open(folder, size).await;
        let latest = log.watch();
        let epoch = latest.borrow().epoch;
        Self(Arc::new(ReaderState {
            log,
            latest,
            epoch,
            delta,
            store,
            cores: host.cores.clone(),
            rpc: host.rpc.clone(),
            random: host.random.clone(),
            prefixes: Prefixes::new(cache.clone()),
            cache,
            cache_bytes: size.memory_bytes + size.disk_bytes,
            listings: PartListings::new(),
            cached_parts: CachedParts::default(),
            probation: Probation::new(size.memory_bytes),
            pins: Pins::default(),
            usage: ColumnUsage::default(),
        }))
    }

    /// Sees everything that was acknowledged before this call (I4).
    pub async fn snapshot(&self) -> Result<ReadSnapshot> {
        Ok(self.pin(self.0.log.snapshot().await?))
    }

    pub fn pin(&self, snapshot: Snapshot) -> ReadSnapshot {
        self.0.pins.pin(snapshot)
    }

    /// For a `REPEATABLE READ` transaction. It is kept readable whichever nodes are paused, cut off or restarted.
    pub async fn durable_snapshot(&self) -> Result<(ReadSnapshot, DeferredPin)> {
        let snapshot = self.snapshot().await?;
        Ok((snapshot.clone(), self.pin_durably(snapshot)))
    }

    /// For one that has only just been taken.
    pub fn pin_durably(&self, snapshot: ReadSnapshot) -> DeferredPin {
        DeferredPin::new(snapshot, self.0.log.clone())
    }

    /// For this node's heartbeats.
    pub fn oldest_pin(&self) -> Option<Lsn> {
        self.0.pins.oldest()
    }

    /// The table's parts. Its chunks come with bounds on at least the `bounded` columns.
    pub async fn describe(&self, snapshot: &ReadSnapshot, table: &Table, bounded: &[ColumnId]) -> Result<TableView> {
        self.0.listings.describe(&self.0.delta, snapshot, table, bounded).await
    }

    /// After a failed read, so that trying again starts from nothing.
    pub fn forget(&self, table: TableId) {
        self.0.listings.forget(table);
    }

    /// For parts that are alive at `at`, which some node has pinned.
    pub fn read_context(&self, at: Lsn, counters: ReadCounters) -> ReadContext {
        ReadContext { reader: self.clone(), store: self.0.store.clone(), at, counters }
    }

    /// For reading files ahead of need, with a smaller share of the store.
    pub fn prefetch_context(&self, at: Lsn) -> ReadContext {
        ReadContext { store: self.0.store.background(), ..self.read_context(at, ReadCounters::default()) }
    }

    pub fn has_read(&self, part: PartId) -> bool {
        self.0.cached_parts.contains(part)
    }

    pub fn cores(&self) -> &Cores {
        &self.0.cores
    }

    pub fn usage(&self) -> &ColumnUsage {
        &self.0.usage
    }

    /// Memory and disk together.
    pub fn cache_bytes(&self) -> u64 {
        self.0.cache_bytes
    }

    /// The newest that this node has heard of. It steers requests; no answer depends on it.
    pub fn latest_catalog(&self) -> Arc<Catalog> {
        self.0.latest.borrow().clone()
    }

    pub fn watch_catalog(&self) -> watch::Receiver<Arc<Catalog>> {
        self.0.latest.clone()
    }

    /// Frees the memory of retired parts, until it is dropped.
    pub async fn sweep(&self) -> Infallible {
        loop {
            tokio::time::sleep(SWEEP_INTERVAL).await;
            self.0.usage.sweep();
            let gone = self.0.cached_parts.sweep(&self.latest_catalog());
            if !gone.is_empty() {
                self.0.prefixes.retain(|part| !gone.contains(&part));
                self.0.cache.retain(|key| !gone.contains(&key.part));
            }
        }
    }
}

impl ReadContext {
    pub fn bytes_fetched(&self) -> u64 {
        (self.counters.store_bytes.value() + self.counters.delta_bytes.value()) as u64
    }

    /// Notes that these parts are in use, and are to be dropped from the cache once they retire.
    pub fn touch<'a>(&self, parts: impl Iterator<Item = &'a Part>) {
        self.reader.0.cached_parts.touch(self.at, parts);
    }
}

impl std::fmt::Debug for TableReader {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("Reader")
    }
}
