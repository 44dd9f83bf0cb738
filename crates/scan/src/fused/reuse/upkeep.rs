//! Makes a node's summaries and keeps them close to the present, a [round](super::round) at a time. No query waits for it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use datafusion::execution::memory_pool::{MemoryConsumer, MemoryPool, MemoryReservation};
use itertools::Itertools;
use metrics::gauge;
use silt_core::catalog::Table;
use silt_core::{PartId, TableId};
use tokio::time::{Instant, sleep, timeout};

use super::demands::{DemandState, SummaryDemand, SummaryDemands};
use super::reading::FileRows;
use super::round::UpkeepRound;
use super::rows::FilesAt;
use super::share::TableShare;
use crate::reader::ReadPriority;

/// A query corrects a summary by what has died since the last round, and each round has a fixed cost.
const ROUND_INTERVAL: Duration = Duration::from_millis(300);
/// Queries come together, so a round that began with the first would compete with the others, and miss what they see.
const SIGHTING_DELAY: Duration = Duration::from_millis(100);
/// Without queries, a round must still take a retired file back before the cache evicts it.
const IDLE_INTERVAL: Duration = Duration::from_secs(2);
/// Unless it is building, upkeep rests for at least this many times as long as its last round took.
const REST_FACTOR: u32 = 2;
const MAX_REST: Duration = Duration::from_secs(2);
const DEMAND_LASTS: Duration = Duration::from_secs(3600);

/// One for each query node. Sessions have it among their extensions.
pub struct SummaryCache {
    limit_bytes: u64,
    pub(super) demands: SummaryDemands,
    upkeep: tokio::sync::Mutex<SummaryUpkeep>,
}

#[derive(Default)]
struct SummaryUpkeep {
    tables: BTreeMap<TableId, TableUpkeep>,
    last_round: Duration,
    is_building: bool,
}

#[derive(Default)]
struct TableUpkeep {
    share: TableShare,
    /// What all of its summaries have counted.
    files: Arc<FilesAt>,
    is_building: bool,
}

impl SummaryCache {
    pub fn new(limit_bytes: u64) -> Self {
        Self { limit_bytes, demands: SummaryDemands::new(limit_bytes), upkeep: tokio::sync::Mutex::default() }
    }

    pub fn limit_bytes(&self) -> u64 {
        self.limit_bytes
    }

    /// Waits until there is reason for [a round](Self::run_round).
    pub async fn until_round_is_due(&self) {
        let (last_round, is_building) = {
            let upkeep = self.upkeep.lock().await;
            (upkeep.last_round, upkeep.is_building)
        };
        if is_building {
            // A longer round has a large share or has waited for the disk, and queries are scanning meanwhile.
            return sleep(last_round.min(ROUND_INTERVAL)).await;
        }
        sleep((REST_FACTOR * last_round).clamp(ROUND_INTERVAL, MAX_REST) - SIGHTING_DELAY).await;
        if self.demands.tables.lock().is_empty() {
            self.demands.sighted.notified().await;
        } else {
            timeout(IDLE_INTERVAL, self.demands.sighted.notified()).await.ok();
        }
        sleep(SIGHTING_DELAY).await;
    }

    /// Brings every summary to the latest that queries have seen. It may be dropped at any point.
    pub async fn run_round(&self, pool: &Arc<dyn MemoryPool>) {
        let upkeep = &mut *self.upkeep.lock().await;
        let (began, memory) = (Instant::now(), MemoryConsumer::new("summaries").register(pool));
        let ids = self.demands.tables.lock().keys().copied().collect_vec();
        for id in ids {
            self.keep_up(id, upkeep.tables.entry(id).or_default(), &memory).await;
        }
        self.keep_within_bound(upkeep);
        upkeep.is_building = upkeep.tables.values().any(|table| table.is_building);
        upkeep.last_round = began.elapsed();
    }

    /// For after a round that has failed as a whole, so that it is not soon tried again.
    pub fn give_up_all(&self) {
        let tables = self.demands.tables.lock();
        tables.values().flat_map(|table| &table.demands).for_each(|it| it.state.lock().lose_summary(Instant::now()));
    }

    async fn keep_up(&self, id: TableId, upkeep: &mut TableUpkeep, memory: &MemoryReservation) {
        let now = Instant::now();
        let (catalog, rows, demands, mut sightings) = {
            let mut tables = self.demands.tables.lock();
            let Some(wanted) = tables.get_mut(&id) else { return };
            let catalog = wanted.reader.latest_catalog();
            let table = catalog.tables.get(&id);
            wanted.demands.retain(|demand| table.is_some_and(|table| is_current(demand, table, now)));
            let rows =
                FileRows { reader: wanted.reader.clone(), scan: wanted.scan.clone(), priority: ReadPriority::Warming };
            (catalog, rows, wanted.demands.clone(), Vec::from(std::mem::take(&mut wanted.sightings)))
        };
        let Some(table) = catalog.tables.get(&id) else { return };
        sightings.extend(demands.iter().filter_map(|demand| demand.state.lock().sighting.take()));
        let sightings = sightings.into_iter().unique_by(Arc::as_ptr).sorted_by_key(|it| it.when).collect_vec();
        let retired = upkeep.share.update(&sightings, &catalog, table);
        if sightings.is_empty() && retired.is_empty() && !upkeep.is_building {
            return;
        }

        let mut active = Vec::new();
        for demand in demands {
            let state = follow(&demand, &upkeep.share, &retired, &rows).await;
            active.extend((!state.ledger.is_resting(now)).then_some((demand, state)));
        }
        let is_wanted = |id| active.iter().any(|(_, state)| !state.wanted.of(id).is_empty());
        upkeep.share.files.iter_mut().filter(|(id, _)| !is_wanted(**id)).for_each(|(_, file)| file.latest = None);
        let latest = upkeep.share.files.iter().filter_map(|(id, file)| Some((*id, file.latest.clone()?)));
        let after = Arc::new(FilesAt::from_iter(latest));
        let round = UpkeepRound { share: &upkeep.share, before: &upkeep.files, after: &after, rows: &rows, memory };
        upkeep.is_building = round.run(&active).await;
        upkeep.files = after;
    }

    /// Gives up the summaries that gain least for their size, then the demands themselves, and then the tables that have none.
    fn keep_within_bound(&self, upkeep: &mut SummaryUpkeep) {
        let now = Instant::now();
        let mut tables = self.demands.tables.lock();
        loop {
            tables.retain(|_, table| !table.demands.is_empty());
            upkeep.tables.retain(|id, _| tables.contains_key(id));
            let demands = || tables.values().flat_map(|table| &table.demands);
            let size_bytes = self.demands.definitions_bytes()
                + upkeep.tables.values().map(|table| table.share.size_bytes()).sum::<u64>()
                + demands().map(|demand| demand.state.lock().size_bytes()).sum::<u64>();
            let worth = |demand: &SummaryDemand| {
                let state = demand.state.lock();
                state.ledger.row_gain_rate(now) * state.wanted.rows() as f64 / state.size_bytes() as f64
            };
            let is_over = size_bytes > self.limit_bytes;
            let ranked = demands().filter(|_| is_over).map(|demand| (worth(demand), demand));
            let Some(least) = ranked.min_by(|a, b| a.0.total_cmp(&b.0)).map(|(_, demand)| demand.clone()) else {
                return gauge!("silt_reuse_memory_bytes").set(size_bytes as f64);
            };
            let mut state = least.state.lock();
            if state.summary.as_ref().is_some_and(|it| 2 * it.size_bytes() as u64 > size_bytes - self.limit_bytes) {
                state.lose_summary(now);
            } else {
                tables.values_mut().for_each(|table| table.demands.retain(|it| !Arc::ptr_eq(it, &least)));
            }
        }
    }
}

/// Whether it is still asked for, and its columns are what they were. A file that is newer than a column's type could not be read as that.
fn is_current(demand: &SummaryDemand, table: &Table, now: Instant) -> bool {
    let is_unchanged = |it: &silt_core::Column| table.schema.column(it.id).is_some_and(|column| column.ty == it.ty);
    now.duration_since(demand.state.lock().ledger.asked_at) < DEMAND_LASTS
        && demand.recipe.columns.iter().all(is_unchanged)
}

/// Guesses what the demand's next query will want, gives its summary up if that is of no more use, and returns its state.
async fn follow(demand: &SummaryDemand, share: &TableShare, retired: &[PartId], rows: &FileRows) -> DemandState {
    let before = demand.state.lock().clone();
    let mut wanted = before.wanted.clone();
    for id in retired.iter().filter(|id| before.wanted.0.contains_key(id)) {
        Arc::make_mut(&mut wanted).0.remove(id);
    }
    for (id, file) in &share.files {
        if file.first_seen > before.ledger.asked_at
            && !wanted.0.contains_key(id)
            && let Ok(footer) = rows.context().footer(&file.part).await
        {
            Arc::make_mut(&mut wanted).0.insert(*id, before.window.inside(footer.as_deref(), &file.given));
        }
    }
    let mut state = demand.state.lock();
    if Arc::ptr_eq(&state.wanted, &before.wanted) {
        state.wanted = wanted.clone();
    }
    let is_bankrupt = |rows| !state.is_forced && state.ledger.is_bankrupt(rows);
    if state.summary.as_ref().is_some_and(|it| state.is_spoiled || is_bankrupt(it.counted.rows())) {
        state.lose_summary(Instant::now());
    }
    DemandState { wanted, ..state.clone() }
}
