//! What the sources on one query node share.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};
use std::time::Duration;

use futures::future::BoxFuture;
use parking_lot::Mutex;
use silt_core::Result;
use silt_core::catalog::{Catalog, DatabaseSource, Table};
use silt_host::sealing::SealingKeys;
use silt_log::{Ddl, LogClient};
use silt_txn::{Transaction, TransactionManager};
use tokio::sync::Semaphore;

/// How many connections may be reading rows for copies. Each holds a few batches.
const MAX_COPY_READERS: usize = 8;
/// How many shards may be scanned for their rewrites. Each scan is a long query, beside those of users.
const MAX_REWRITERS: usize = 2;
/// Likewise, how many large mirrors may be scanned for comparisons with their servers.
const MAX_COMPARERS: usize = 2;
const SURVEY_INTERVAL: Duration = Duration::from_secs(2);
/// How much of their streams all the sources may hold outside their transactions' buffers.
const UNBUFFERED_BYTES: usize = 16 << 20;
const STATES: [&str; 5] = ["copying", "following", "paused", "failed", "dropping"];

/// Adds an `ALTER TABLE` to a transaction, with what that does to the table's views.
pub type AlterTable = for<'a> fn(&'a mut Transaction, Ddl) -> BoxFuture<'a, Result<bool>>;

/// What a source needs to know of a table's views and policies. The crate that can read those comes after this one.
pub struct TableRules {
    pub alter_table: AlterTable,
    /// Names a policy that uses the column, if there is one.
    pub policy_using: fn(&Catalog, &Table, &str) -> Result<Option<String>>,
}

pub(crate) struct SourceNode {
    pub manager: TransactionManager,
    pub keys: Arc<SealingKeys>,
    pub rules: TableRules,
    pub copy_readers: Semaphore,
    /// How many rows those have written, by which the ones that wait can tell that they do not wait in vain.
    pub copied_rows: AtomicU64,
    pub rewriters: Semaphore,
    pub comparers: Semaphore,
    /// By the name of each position, how far the bucket alone has it.
    checkpointed: Mutex<BTreeMap<String, u64>>,
    sources: AtomicUsize,
}

impl SourceNode {
    pub fn new(manager: TransactionManager, keys: Arc<SealingKeys>, rules: TableRules) -> Self {
        let copy_readers = Semaphore::new(MAX_COPY_READERS);
        Self {
            manager,
            keys,
            rules,
            copy_readers,
            copied_rows: AtomicU64::new(0),
            rewriters: Semaphore::new(MAX_REWRITERS),
            comparers: Semaphore::new(MAX_COMPARERS),
            checkpointed: Mutex::default(),
            sources: AtomicUsize::new(0),
        }
    }

    pub fn log(&self) -> &LogClient {
        self.manager.resources().engine.log()
    }

    pub async fn position(&self, source: &DatabaseSource) -> Result<u64> {
        let name = source.position_name();
        Ok(self.log().sources().await?.iter().find(|(it, _)| *it == name).map_or(0, |(_, position)| *position))
    }

    pub fn checkpointed(&self, source: &DatabaseSource) -> u64 {
        self.checkpointed.lock().get(&source.position_name()).copied().unwrap_or(0)
    }

    /// So much of a stream is gathered before it is written to the transaction. That is then committed as soon as it can be.
    pub fn gathered_bytes(&self) -> usize {
        (UNBUFFERED_BYTES / self.sources.load(Ordering::Relaxed).max(8)).max(32 << 10)
    }

    /// The least time between a source's commits. It keeps all of a node's together to about 10,000 a second.
    pub fn commit_interval(&self) -> Duration {
        Duration::from_micros(100 * self.sources.load(Ordering::Relaxed).min(400) as u64)
    }

    /// Asks the log once for all its sources, and keeps the metrics.
    pub async fn keep_surveying(self: Arc<Self>) -> Infallible {
        loop {
            let (mine, catalog) = (self.log().mirrors().all(), self.log().latest().catalog);
            self.sources.store(mine.len(), Ordering::Relaxed);
            let now_micros = self.manager.now_micros();
            let lags = mine.iter().filter_map(|(_, progress)| progress.lag_seconds(now_micros));
            metrics::gauge!("silt_source_lag_seconds").set(lags.fold(0.0, f64::max));
            let states = Vec::from_iter(
                mine.iter().filter_map(|(task, _)| Some(catalog.sources.by_task.get(task)?.shown_state())),
            );
            for state in STATES {
                metrics::gauge!("silt_sources", "state" => state)
                    .set(states.iter().filter(|it| **it == state).count() as f64);
            }
            let sources = mine.iter().filter_map(|(task, _)| catalog.sources.by_task.get(task));
            let mirrors = sources.flat_map(|source| &source.tables).filter_map(|it| catalog.tables.get(&it.mirror));
            let mirrors = BTreeMap::from_iter(mirrors.map(|mirror| (mirror.id, mirror)));
            let held: usize = mirrors.into_values().map(|mirror| mirror.schema.held_columns().count()).sum();
            metrics::gauge!("silt_source_held_columns").set(held as f64);
            drop(catalog);
            if !mine.is_empty()
                && let Ok(all) = self.log().source_progress().await
            {
                let ours = all.into_iter().filter(|it| it.name.starts_with(DatabaseSource::POSITION_PREFIX));
                *self.checkpointed.lock() = ours.map(|it| (it.name, it.checkpointed_sequence)).collect();
            }
            tokio::time::sleep(SURVEY_INTERVAL).await;
        }
    }
}
