//! One rollup on one node, and how it follows its table.
//!
//! Its newest version pins a snapshot, since rows that die later must be read there to be taken back. [`Rollup::follow`] moves
//! that on every second, so it holds back little. One that fails lets go of its snapshot, and is built again later.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use datafusion::arrow::array::RecordBatch;
use futures::TryStreamExt;
use metrics::counter;
use parking_lot::Mutex;
use silt_cells::{CellRun, RollupCells, SliceRequest};
use silt_core::{Error, ErrorKind, Lsn, Result, TableId};
use silt_host::ByteBudget;
use silt_host::memory::MemoryAccount;
use silt_scan::leaf::SiltTable;
use silt_scan::reader::TableReader;
use silt_sql::error::from_datafusion;
use tokio::time::{Instant, sleep};

use crate::changes::{SignedChanges, TableParts};
use crate::definition::RollupDefinition;

const FOLLOW_INTERVAL: Duration = Duration::from_secs(1);
const MAX_SUSPENSION: Duration = Duration::from_secs(600);
/// A rollup is suspended for at least this many times as long as its failure took.
const SUSPENSION_FACTOR: u32 = 10;
/// A reader applies this many changes, or one for every so many of the table's rows. Beyond both, a scan is quicker.
const FEW_CHANGES: u64 = 1 << 16;
const ROWS_SCANNED_PER_CHANGE: u64 = 16;

/// The rollup at one snapshot.
struct RollupVersion {
    parts: TableParts,
    cells: RollupCells,
}

impl RollupVersion {
    fn lsn(&self) -> Lsn {
        self.parts.table.snapshot().lsn()
    }
}

#[derive(Clone)]
enum RollupState {
    Building,
    Ready(Arc<RollupVersion>),
    Suspended(String),
}

/// What `silt.rollups` shows.
pub struct RollupStatus {
    /// The table that it aggregates, once the view has been planned.
    pub table: Option<TableId>,
    pub state: &'static str,
    pub bytes: u64,
    pub uses: u64,
    /// Why it is suspended.
    pub reason: Option<String>,
}

impl RollupStatus {
    pub(crate) const BUILDING: Self = Self { table: None, state: "building", bytes: 0, uses: 0, reason: None };

    pub(crate) fn suspended(reason: String) -> Self {
        Self { state: "suspended", reason: Some(reason), ..Self::BUILDING }
    }
}

pub struct Rollup {
    pub(crate) definition: Arc<RollupDefinition>,
    /// Its share of the node's budget.
    pub(crate) max_bytes: AtomicU64,
    state: Mutex<RollupState>,
    uses: AtomicU64,
}

impl Rollup {
    pub(crate) fn new(definition: RollupDefinition) -> Self {
        let definition = Arc::new(definition);
        Self { definition, max_bytes: 0.into(), state: Mutex::new(RollupState::Building), uses: 0.into() }
    }

    pub(crate) fn status(&self) -> RollupStatus {
        let status = match self.state.lock().clone() {
            RollupState::Building => RollupStatus::BUILDING,
            RollupState::Ready(it) => {
                RollupStatus { state: "ready", bytes: it.cells.size_bytes(), ..RollupStatus::BUILDING }
            }
            RollupState::Suspended(reason) => RollupStatus::suspended(reason),
        };
        RollupStatus { table: Some(self.definition.table), uses: self.uses.load(Relaxed), ..status }
    }

    fn newest(&self) -> Option<Arc<RollupVersion>> {
        if let RollupState::Ready(version) = &*self.state.lock() { Some(Arc::clone(version)) } else { None }
    }

    /// Builds the rollup, and keeps it close to the present, until the future is dropped. Each step has an account, as a query does.
    pub async fn follow(&self, reader: &TableReader, new_account: impl Fn() -> MemoryAccount) -> Infallible {
        let mut suspension = FOLLOW_INTERVAL;
        loop {
            let began = Instant::now();
            let Err(error) = new_account().run(self.catch_up(reader)).await else {
                suspension = FOLLOW_INTERVAL;
                sleep(FOLLOW_INTERVAL).await;
                continue;
            };
            tracing::info!(%error, table = %self.definition.table, "a rollup is suspended");
            *self.state.lock() = RollupState::Suspended(error.message);
            if matches!(error.kind, ErrorKind::Invalid(_)) {
                suspension = (2 * suspension).max(SUSPENSION_FACTOR * began.elapsed()).min(MAX_SUSPENSION);
            }
            sleep(suspension).await;
        }
    }

    async fn catch_up(&self, reader: &TableReader) -> Result<()> {
        let table = SiltTable::provider(reader, &reader.snapshot().await?, self.definition.table)?;
        let table = SiltTable::from_provider(table).filter(|table| self.definition.fits(table));
        let parts = TableParts::of(table.ok_or_else(|| Error::retry("its table has been altered"))?).await?;
        let mut base = self.newest();
        let mut changes = self.changes(base.as_deref(), &parts).await?;
        // After a `TRUNCATE` or a large compaction, there is less to read by starting again.
        if changes.rows() > parts.live_rows().max(FEW_CHANGES) {
            (base, changes) = (None, self.changes(None, &parts).await?);
        }
        if base.is_none() {
            counter!("silt_rollup_builds_total").increment(1);
        }
        let version = Arc::new(self.advanced(base.as_deref(), changes, parts).await?);
        let mut state = self.state.lock();
        if !matches!(&*state, RollupState::Ready(newest) if newest.lsn() > version.lsn()) {
            *state = RollupState::Ready(version);
        }
        Ok(())
    }

    /// A slice at the snapshot of `table`, which may be older or newer than the rollup. `None` says to scan.
    pub async fn slice(&self, table: Arc<SiltTable>, request: &SliceRequest) -> Result<Option<Vec<RecordBatch>>> {
        let Some(base) = self.newest() else { return Ok(None) };
        let parts = TableParts::of(table).await?;
        let changes = self.changes(Some(&base), &parts).await?;
        if changes.rows() > FEW_CHANGES.max(parts.live_rows() / ROWS_SCANNED_PER_CHANGE) {
            return Ok(None);
        }
        let version = Arc::new(self.advanced(Some(&base), changes, parts).await?);
        if let RollupState::Ready(newest) = &mut *self.state.lock()
            && newest.lsn() < version.lsn()
        {
            *newest = Arc::clone(&version);
        }
        let slice = version.cells.slice(request).await?;
        self.uses.fetch_add(1, Relaxed);
        Ok(Some(slice))
    }

    pub fn definition(&self) -> &Arc<RollupDefinition> {
        &self.definition
    }

    /// About how many cells a slice must visit. `None` if the rollup cannot be used now.
    pub fn cells_visited(&self, request: &SliceRequest) -> Option<u64> {
        Some(self.newest()?.cells.cells_visited(request))
    }

    fn check_size(&self, cells: &RollupCells) -> Result<()> {
        let max_bytes = self.max_bytes.load(Relaxed);
        let too_big = || Error::unsupported(format!("it needs more than its {max_bytes} bytes of memory"));
        if cells.size_bytes() > max_bytes { Err(too_big()) } else { Ok(()) }
    }

    async fn changes(&self, base: Option<&RollupVersion>, parts: &TableParts) -> Result<SignedChanges> {
        SignedChanges::between(base.map(|base| &base.parts), parts, &self.definition.columns).await
    }

    async fn advanced(
        &self,
        base: Option<&RollupVersion>,
        changes: SignedChanges,
        parts: TableParts,
    ) -> Result<RollupVersion> {
        let empty = || RollupCells::new(self.definition.layout().clone(), ByteBudget::new(u64::MAX));
        let mut cells = base.map_or_else(empty, |base| base.cells.clone());
        counter!("silt_rollup_changed_rows_total").increment(changes.rows());
        for (change, rows) in changes.read() {
            let mut batches = self.definition.inputs(rows).map_err(from_datafusion)?;
            while let Some(batch) = batches.try_next().await.map_err(from_datafusion)? {
                cells.push(CellRun::sum(self.definition.layout(), &[(change, batch)], &ByteBudget::new(u64::MAX))?);
                while cells.merge_step()? {}
                self.check_size(&cells)?;
                tokio::task::yield_now().await;
            }
        }
        // Its share may have shrunk since it last changed.
        self.check_size(&cells)?;
        Ok(RollupVersion { parts, cells })
    }
}
