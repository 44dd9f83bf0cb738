//! What the upkeep of rollups has of its node.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use silt_core::{PartId, Result, TableId};
use silt_exec::distributed::Fleet;
use silt_exec::runtime::{QueryMemory, TaskThreads, Threads};
use silt_exec::settings::EngineSettings;
use silt_history::PastCatalogs;
use silt_host::{ByteBudget, Flight, WeakFlight};
use silt_scan::reader::{ReadSnapshot, TableReader};
use silt_sql::error::from_join;
use tokio::runtime::Handle;
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep_until};
use tokio_util::task::AbortOnDropHandle;

const TRANSFERS_AT_ONCE: usize = 4;

pub struct RollupContext {
    pub(crate) reader: TableReader,
    pub(crate) fleet: Fleet,
    /// For the cells of all of the node's rollups.
    pub(crate) budget: ByteBudget,
    pub(crate) max_lag: Duration,
    pub(crate) max_save_interval: Duration,
    pub(crate) max_round_time: Duration,
    pub(crate) max_shard_bytes: u64,
    /// How many large sums run on a node at once. It is half of its cores, so that builds leave room for queries.
    pub(crate) sums_at_once: usize,
    pub(crate) sum_permits: Semaphore,
    /// Builds give way to queries, so they have permits of their own: readers may be waiting for the other sums.
    pub(crate) build_permits: Semaphore,
    /// As many threads may be summing the last moment's changes, or merging them.
    pub(crate) stream_permits: Semaphore,
    /// And as many may be summing longer intervals, at the priority of scans. Beyond that, rollups fall behind and are suspended, and writers are not slowed.
    pub(crate) backlog_permits: Semaphore,
    /// The part at which this node last began a large sum: of a correction, and of new parts.
    pub(crate) last_summed: Mutex<[Option<(TableId, PartId)>; 2]>,
    /// For saving a rollup, or loading one.
    pub(crate) store_permits: Semaphore,
    pub(crate) past_catalogs: PastCatalogs,
    /// Each reader that waits for a rollup holds a clone, so the reference count is their number plus one.
    pub(crate) waiting_readers: Arc<()>,
    threads: TaskThreads,
    memory: QueryMemory,
    started: Instant,
    snapshot: Mutex<Option<WeakFlight<ReadSnapshot>>>,
}

impl RollupContext {
    pub fn new(
        reader: TableReader,
        fleet: Fleet,
        threads: &Threads,
        memory: QueryMemory,
        settings: &EngineSettings,
    ) -> Self {
        let sums_at_once = threads.count().div_ceil(2);
        Self {
            reader,
            fleet,
            budget: ByteBudget::new(settings.rollup_bytes),
            max_lag: settings.max_rollup_lag,
            max_save_interval: settings.max_rollup_save_interval,
            max_round_time: settings.max_rollup_round_time,
            max_shard_bytes: settings.max_rollup_shard_bytes,
            sums_at_once,
            sum_permits: Semaphore::new(sums_at_once),
            build_permits: Semaphore::new(sums_at_once),
            stream_permits: Semaphore::new(sums_at_once),
            backlog_permits: Semaphore::new(sums_at_once),
            last_summed: Mutex::default(),
            store_permits: Semaphore::new(TRANSFERS_AT_ONCE),
            past_catalogs: PastCatalogs::new(settings.rollup_bytes / 4),
            waiting_readers: Arc::default(),
            threads: threads.for_tasks(),
            memory,
            started: Instant::now(),
            snapshot: Mutex::default(),
        }
    }

    /// Starts work on the threads of small queries, with a memory account of its own. Dropping the future stops it.
    pub(crate) fn spawn_small<T: Send + 'static, F: Future<Output = Result<T>> + Send + 'static>(
        &self,
        work: F,
    ) -> impl Future<Output = Result<T>> + use<T, F> {
        self.spawn(&self.threads.planning, work)
    }

    /// The same on the threads of scans.
    pub(crate) fn spawn_large<T: Send + 'static, F: Future<Output = Result<T>> + Send + 'static>(
        &self,
        work: F,
    ) -> impl Future<Output = Result<T>> + use<T, F> {
        self.spawn(&self.threads.running, work)
    }

    /// The same on the threads of demoted queries, which rest while other queries need the cores.
    pub(crate) fn spawn_giving_way<T: Send + 'static, F: Future<Output = Result<T>> + Send + 'static>(
        &self,
        work: F,
    ) -> impl Future<Output = Result<T>> + use<T, F> {
        self.spawn(&self.threads.demoted, self.threads.giving_way(work))
    }

    fn spawn<T: Send + 'static, F: Future<Output = Result<T>> + Send + 'static>(
        &self,
        threads: &Handle,
        work: F,
    ) -> impl Future<Output = Result<T>> + use<T, F> {
        let task = AbortOnDropHandle::new(threads.spawn(self.threads.metered(self.accounted(work))));
        async { task.await.unwrap_or_else(|error| Err(from_join(&error))) }
    }

    /// Gives shared work a memory account of its own, in place of that of the query that happens to start it.
    pub(crate) fn accounted<T, F: Future<Output = Result<T>>>(
        &self,
        work: F,
    ) -> impl Future<Output = Result<T>> + use<T, F> {
        let account = self.memory.new_account();
        let work = Box::pin(work);
        async move { account.run(work).await }
    }

    /// How many rows a table's files have.
    pub(crate) fn stored_rows(&self, table: TableId) -> u64 {
        let catalog = self.reader.latest_catalog();
        let tablets = catalog.tables.get(&table).into_iter().flat_map(|it| catalog.tablets_of(it));
        tablets.flat_map(|tablet| tablet.files.values()).map(|file| u64::from(file.rows)).sum()
    }

    /// Sleeps until the next whole multiple of `interval`. So rollups wake together, and share a snapshot and its changes.
    pub(crate) async fn next_beat(&self, interval: Duration) {
        let beats = self.started.elapsed().as_millis() / interval.as_millis() + 1;
        sleep_until(self.started + Duration::from_millis((beats * interval.as_millis()) as u64)).await;
    }

    /// A snapshot that may have been asked for a moment before this call, so it will not do for a query (I4).
    pub(crate) async fn recent_snapshot(&self) -> Result<ReadSnapshot> {
        let flight = {
            let mut last = self.snapshot.lock();
            let running = last.as_ref().and_then(WeakFlight::upgrade).filter(|flight| flight.peek().is_none());
            let reader = self.reader.clone();
            let flight = running.unwrap_or_else(|| Flight::new(async move { reader.snapshot().await }));
            *last = Some(flight.downgrade());
            flight
        };
        flight.wait().await
    }
}
