//! One node's part in one rollup: [holding] a copy of it or knowing who does, and reading it either way.

mod building;
mod copying;
mod demand;
mod dividing;
mod holding;
mod homes;
pub(crate) mod messages;
mod patience;
mod saving;
mod scan_cost;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use datafusion::arrow::array::RecordBatch;
use itertools::Itertools;
use parking_lot::Mutex;
use silt_cells::{CellRun, RollupCells, SliceRequest};
use silt_core::catalog::Member;
use silt_core::{Error, ErrorKind, Lsn, Result};
use silt_exec::distributed::CallPatience;
use silt_host::ByteBudget;
use silt_host::watch;
use tokio::sync::{Notify, SetOnce};
use tokio::time::{Instant, timeout};

use self::copying::OpenCopies;
use self::demand::Demand;
use self::messages::{CopyStart, Presence, ReadSlice, RollupSize, SliceReply};
use self::patience::MAX_PATIENCE;
use crate::context::RollupContext;
use crate::feed::{ChangeFeeds, TableAt};
use crate::key::RollupKey;
use crate::pages::CellPages;
use crate::summing::CellRecipe;
use crate::versions::RollupVersions;

/// A holder gives up before this, so a call that lasts longer has probably been lost.
const SLICE_TIMEOUT: Duration = MAX_PATIENCE.saturating_add(Duration::from_secs(2));
/// Without the cells at hand, each condition of a slice is taken to leave this fraction of them.
const CONDITION_DIVISOR: u64 = 16;
const READS_PER_SAMPLE: u64 = 17;

pub(crate) struct Upkeep {
    pub key: RollupKey,
    pub recipe: CellRecipe,
    context: Arc<RollupContext>,
    feeds: Arc<ChangeFeeds>,
    standing: watch::Sender<RollupStanding>,
    demand: Mutex<Demand>,
    copies: OpenCopies,
    reads: AtomicU64,
    /// How long a round of a build may count new parts.
    round_time: Mutex<Duration>,
    shards: SetOnce<Vec<Arc<Self>>>,
    /// Tells [`Self::run`] that a reader has met a gap, or has found a holder gone.
    poked: Notify,
    /// Tells it that a reader has found the cells impossible.
    found_wrong: Notify,
}

#[derive(Clone)]
enum RollupStanding {
    /// No node is known to hold it. One may have given a reason.
    Awaited(Option<String>),
    Building,
    Suspended(String),
    Held {
        versions: Arc<RollupVersions>,
        anchored_at: Lsn,
    },
    Remote {
        holders: Arc<[Arc<Member>]>,
        size: RollupSize,
    },
    /// It has been dropped, or its shards have taken over. A task that has yet to stop cannot change that.
    Released,
}

/// Whether a query can use a rollup, on this node or through another.
pub(crate) enum Readiness {
    Building,
    Ready { bytes: u64 },
    Suspended(String),
}

impl Upkeep {
    pub fn new(key: RollupKey, recipe: CellRecipe, context: Arc<RollupContext>, feeds: Arc<ChangeFeeds>) -> Self {
        let standing = watch::Sender::new(RollupStanding::Awaited(None));
        Self {
            key,
            recipe,
            round_time: Mutex::new(context.max_round_time),
            shards: SetOnce::new(),
            context,
            feeds,
            standing,
            demand: Mutex::default(),
            copies: OpenCopies::default(),
            reads: 0.into(),
            poked: Notify::new(),
            found_wrong: Notify::new(),
        }
    }

    fn standing(&self) -> RollupStanding {
        self.standing.borrow().clone()
    }

    fn stand(&self, standing: RollupStanding) {
        if !matches!(standing, RollupStanding::Awaited(None) | RollupStanding::Building) {
            self.feeds.include(self.recipe.definition.table, &self.recipe.definition.columns);
        }
        self.standing.send_modify(|old| {
            if !matches!(old, RollupStanding::Released) {
                *old = standing;
            }
        });
    }

    fn size_of(&self, versions: &RollupVersions) -> RollupSize {
        let cells = versions.newest();
        let changes_per_second = self.demand.lock().changes_per_second(Instant::now());
        RollupSize { cells: cells.cells(), bytes: cells.size_bytes(), changes_per_second }
    }

    pub fn presence(&self) -> Presence {
        match self.standing() {
            RollupStanding::Held { versions, .. } if self.is_divided() => {
                Presence::Divided(Some(self.size_of(&versions)))
            }
            _ if self.is_divided() => Presence::Divided(None),
            RollupStanding::Awaited(_) | RollupStanding::Remote { .. } | RollupStanding::Released => Presence::Absent,
            RollupStanding::Building => Presence::Building,
            RollupStanding::Suspended(reason) if self.is_crowded() => Presence::Crowded(reason),
            RollupStanding::Suspended(reason) => Presence::Suspended(reason),
            RollupStanding::Held { versions, .. } => Presence::Held(self.size_of(&versions)),
        }
    }

    pub fn readiness(&self) -> Readiness {
        if let Some(shards) = self.serving_shards() {
            return dividing::readiness_of(shards);
        }
        match self.standing() {
            RollupStanding::Awaited(None) | RollupStanding::Building | RollupStanding::Released => Readiness::Building,
            RollupStanding::Awaited(Some(reason)) | RollupStanding::Suspended(reason) => Readiness::Suspended(reason),
            RollupStanding::Held { versions, .. } => Readiness::Ready { bytes: versions.newest().size_bytes() },
            RollupStanding::Remote { size, .. } => Readiness::Ready { bytes: size.bytes },
        }
    }

    pub fn cells_visited(&self, request: &SliceRequest) -> Option<u64> {
        if let Some(shards) = self.serving_shards() {
            return shards.iter().map(|shard| shard.cells_visited(request)).sum();
        }
        match self.standing() {
            RollupStanding::Held { versions, .. } => Some(versions.newest().cells_visited(request)),
            RollupStanding::Remote { size, .. } => {
                Some(size.cells / CONDITION_DIVISOR.saturating_pow(request.conditions.len() as u32))
            }
            _ => None,
        }
    }

    /// Returns `None` if the query must scan.
    pub async fn slice(&self, table: TableAt, request: &SliceRequest) -> Result<Option<Vec<RecordBatch>>> {
        if let Some(shards) = self.serving_shards() {
            return dividing::slice_of(shards, table, request).await.map(Some);
        }
        let found = match self.cells_at(&table, request).await? {
            Some(cells) => Some((self.checked(cells.slice(request).await)?, self.sampled_visits(&cells, request))),
            // Each holder that is asked would begin a wait of its own.
            None => timeout(SLICE_TIMEOUT, self.slice_elsewhere(table, request)).await.unwrap_or(Ok(None))?,
        };
        let Some((batches, cells_visited)) = found else { return Ok(None) };
        let cells_returned = batches.iter().map(|batch| batch.num_rows() as u64).sum();
        self.demand.lock().note_own_read(cells_visited, cells_returned, Instant::now());
        Ok(Some(batches))
    }

    /// The cells that a read has visited, right on average. To count them each time would repeat its search.
    fn sampled_visits(&self, cells: &RollupCells, request: &SliceRequest) -> u64 {
        let is_sampled = self.reads.fetch_add(1, Relaxed) % READS_PER_SAMPLE == READS_PER_SAMPLE - 1;
        if is_sampled { READS_PER_SAMPLE * cells.cells_visited(request) } else { 0 }
    }

    /// A count below one shows a bug or bad memory. Other slices may be wrong too and not show it, so this node's copy goes.
    fn checked(&self, batches: Result<Vec<RecordBatch>>) -> Result<Vec<RecordBatch>> {
        if let Err(error @ Error { kind: ErrorKind::Corrupt, .. }) = &batches {
            tracing::error!(%error, table = %self.recipe.definition.table, "a rollup is inconsistent");
            self.found_wrong.notify_waiters();
        }
        batches
    }

    async fn slice_elsewhere(&self, table: TableAt, request: &SliceRequest) -> Result<Option<(Vec<RecordBatch>, u64)>> {
        let RollupStanding::Remote { holders, .. } = self.standing() else { return Ok(None) };
        let fleet = &self.context.fleet;
        let read = ReadSlice { rollup: self.key, table, request: request.clone() };
        // Those that answer are tried first. Then it is better to wait for one that is silent than to scan.
        let eager =
            holders.iter().filter(|holder| fleet.answers(holder)).map(|holder| (holder, CallPatience::UntilSilent));
        let tries = eager.chain(holders.iter().map(|holder| (holder, CallPatience::UntilLost))).collect_vec();
        for (holder, patience) in tries {
            match fleet.call(holder, &read, patience, SLICE_TIMEOUT).await {
                Ok(SliceReply::Run { run, cells_visited }) => {
                    let layout = &self.recipe.layout;
                    // Its memory counts as the query's.
                    let run = CellRun::from_bytes(&layout.of_slice(request), &run, &ByteBudget::new(u64::MAX))?;
                    return Ok(Some((self.checked(run.to_batches(layout, request))?, cells_visited)));
                }
                Ok(SliceReply::OutOfReach) => break,
                Ok(SliceReply::NotHeld) | Err(_) => self.poked.notify_one(),
            }
        }
        Ok(None)
    }

    pub async fn serve_slice(&self, table: &TableAt, request: &SliceRequest) -> Result<SliceReply> {
        Ok(match self.cells_at(table, request).await {
            Ok(Some(cells)) => {
                let run = cells.slice_run(request).await?.to_bytes();
                SliceReply::Run { run, cells_visited: self.sampled_visits(&cells, request) }
            }
            Ok(None) => SliceReply::NotHeld,
            Err(_) => SliceReply::OutOfReach,
        })
    }

    pub async fn serve_copy(&self, start: CopyStart) -> Result<(Vec<Bytes>, Option<u64>)> {
        let pages = match start {
            CopyStart::At(table) => {
                let cells =
                    self.reach(&table).await?.ok_or_else(|| Error::retry("the node does not hold the rollup"))?;
                CellPages::of(Arc::unwrap_or_clone(cells))
            }
            CopyStart::Ticket(ticket) => self.copies.resume(ticket)?,
        };
        self.copies.serve(pages, &self.context).await
    }

    /// This node's cells for a reader, or `None` if it holds none.
    async fn cells_at(&self, table: &TableAt, request: &SliceRequest) -> Result<Option<Arc<RollupCells>>> {
        let began = Instant::now();
        let cells = tokio::select! {
            biased;
            cells = self.reach(table) => cells?,
            () = self.until_scan_is_quicker(table, request) => return Err(Error::retry("the rollup is behind its table")),
        };
        if cells.is_some() {
            self.demand.lock().note_served_read(began);
            metrics::histogram!("silt_rollup_wait_seconds").record(began.elapsed());
        }
        Ok(cells)
    }

    async fn reach(&self, table: &TableAt) -> Result<Option<Arc<RollupCells>>> {
        loop {
            let RollupStanding::Held { versions, anchored_at } = self.standing() else { return Ok(None) };
            match versions.at(table).await {
                Err(error) if error.is_retry() && anchored_at < table.lsn => {}
                outcome => return outcome.map(Some),
            }
            // There is a gap on the way, which is bridged once for all readers.
            self.poked.notify_one();
            let is_behind = |it: &RollupStanding| matches!(it, RollupStanding::Held { anchored_at: now, .. } if *now == anchored_at);
            self.standing.subscribe().wait_for(|standing| !is_behind(standing)).await.ok();
        }
    }
}
