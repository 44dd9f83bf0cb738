//! How a query node reads parts: through one bounded cache of narrow vectors, footers and tombstones.
//!
//! A snapshot of a part is two counts: its first `rows` rows, less its first `dead` tombstones. Rows and tombstones
//! only grow, so nothing cached is ever wrong or carries an LSN; it can only be too short (I7).
//!
//! In the order of a read:
//!
//! 1. [`pins`]: a snapshot, held against the horizon.
//! 2. [`parts`]: a table's parts and their counts. Or [`keys`]: the places of a few rows.
//! 3. [`reading`]: footers and vectors, under the present schema. [`entry`] is how the cache holds them, and
//!    [`peers`] stand in for a store that is away.
//! 4. [`tails`]: what the delta has gained, which [`prefixes`] fetches once and [`tombstones`] turns into masks.
//! 5. [`residents`]: retired parts leave the cache. So do blocks that only had [`glances`].

mod entry;
#[cfg(test)]
mod formats;
mod glances;
mod keys;
mod parts;
mod peers;
mod pins;
mod prefixes;
mod reading;
mod residents;
mod tails;
mod tombstones;
mod usage;

use std::convert::Infallible;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use datafusion::catalog::TableProvider;
use silt_core::catalog::{Catalog, Table};
use silt_core::{ColumnId, Epoch, Lsn, PartId, Result, TableId};
use silt_delta::DeltaClient;
use silt_host::{Cores, Host, Random, Rpc};
use silt_log::{LogClient, Snapshot};
use silt_store::{CacheSettings, Store};
use tokio::sync::watch;

use self::entry::Cache;
pub use self::entry::Footer;
use self::glances::Glances;
pub use self::keys::Found;
use self::parts::Descriptions;
pub use self::parts::{Part, PartView, TableView};
use self::pins::Pins;
pub use self::pins::{Lasting, ReadSnapshot};
use self::prefixes::Prefixes;
pub use self::reading::{BlockId, Reading, Traffic};
use self::residents::Residents;
pub use self::tombstones::{Mask, Tombstones};
pub use self::usage::{TableUse, Usage};
use crate::leaf::SiltTable;

const SWEEP_INTERVAL: Duration = Duration::from_secs(5);

/// One for each query node. Cheap to clone.
#[derive(Clone)]
pub struct Reader(Arc<Inner>);

struct Inner {
    log: LogClient,
    latest: watch::Receiver<Arc<Catalog>>,
    epoch: Epoch,
    delta: DeltaClient,
    store: Store,
    cores: Cores,
    rpc: Rpc,
    random: Random,
    cache: Cache,
    cache_bytes: u64,
    prefixes: Arc<Prefixes>,
    descriptions: Descriptions,
    residents: Residents,
    glances: Glances,
    pins: Pins,
    usage: Usage,
}

impl Reader {
    /// Empties `folder`, and keeps it for the cache. Run [`Self::sweep`] beside it.
    pub async fn open(
        host: &Host,
        store: Store,
        log: LogClient,
        delta: DeltaClient,
        folder: &Path,
        size: CacheSettings,
    ) -> Self {
        let cache = Cache::open(folder, size).await;
        let latest = log.watch();
        let epoch = latest.borrow().epoch;
        Self(Arc::new(Inner {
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
            descriptions: Descriptions::new(),
            residents: Residents::default(),
            glances: Glances::new(size.memory_bytes),
            pins: Pins::default(),
            usage: Usage::default(),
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
    pub async fn lasting_snapshot(&self) -> Result<(ReadSnapshot, Lasting)> {
        let snapshot = self.snapshot().await?;
        Ok((snapshot.clone(), self.make_lasting(snapshot)))
    }

    /// For one that has only just been taken.
    pub fn make_lasting(&self, snapshot: ReadSnapshot) -> Lasting {
        Lasting::new(snapshot, self.0.log.clone())
    }

    /// For this node's heartbeats.
    pub fn oldest_pin(&self) -> Option<Lsn> {
        self.0.pins.oldest()
    }

    pub fn table(&self, snapshot: &ReadSnapshot, table: TableId) -> Result<Arc<dyn TableProvider>> {
        Ok(Arc::new(SiltTable::new(self.clone(), snapshot.clone(), snapshot.table(table)?.clone())))
    }

    /// The table's parts. Its chunks come with bounds on at least the `bounded` columns.
    pub async fn describe(&self, snapshot: &ReadSnapshot, table: &Table, bounded: &[ColumnId]) -> Result<TableView> {
        self.0.descriptions.describe(&self.0.delta, snapshot, table, bounded).await
    }

    /// After a failed read, so that trying again starts from nothing.
    pub fn forget(&self, table: TableId) {
        self.0.descriptions.forget(table);
    }

    /// For parts that are alive at `at`, which some node has pinned.
    pub fn reading(&self, at: Lsn, traffic: Traffic) -> Reading {
        Reading { reader: self.clone(), store: self.0.store.clone(), at, traffic }
    }

    /// For reading files ahead of need, with a smaller share of the store.
    pub fn reading_ahead(&self, at: Lsn) -> Reading {
        Reading { store: self.0.store.background(), ..self.reading(at, Traffic::default()) }
    }

    pub fn has_read(&self, part: PartId) -> bool {
        self.0.residents.contains(part)
    }

    pub fn cores(&self) -> &Cores {
        &self.0.cores
    }

    pub fn usage(&self) -> &Usage {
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
            let gone = self.0.residents.sweep(&self.latest_catalog());
            if !gone.is_empty() {
                self.0.prefixes.retain(|part| !gone.contains(&part));
                self.0.cache.retain(|key| !gone.contains(&key.part));
            }
        }
    }
}

impl Reading {
    pub fn bytes_fetched(&self) -> u64 {
        (self.traffic.store_bytes.value() + self.traffic.delta_bytes.value()) as u64
    }

    /// Notes that these parts are in use, and are to be dropped from the cache once they retire.
    pub fn touch<'a>(&self, parts: impl Iterator<Item = &'a Part>) {
        self.reader.0.residents.touch(self.at, parts);
    }
}

impl std::fmt::Debug for Reader {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("Reader")
    }
}
