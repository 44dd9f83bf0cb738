//! Saves a rollup at some of the checkpoints that history keeps, and starts from the last of them when no node has a copy.
//!
//! A kept checkpoint can be read from the store alone. So the plain difference from there to the present is at hand for as long as it
//! is kept, and saving needs no pin, no entry in the log, and no room in the delta.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use metrics::counter;
use silt_core::catalog::{Catalog, Checkpoint};
use silt_core::{Error, ErrorKind, Lsn, ObjectName, Result, TableId};
use silt_log::Snapshot;
use silt_scan::leaf::ScanSpec;
use tokio::time::{Instant, sleep, timeout};

use super::building::Anchor;
use super::{RollupStanding, Upkeep};
use crate::difference::{PlainDifference, parts_at};
use crate::saved::RollupFolder;

/// Besides at the start of each checkpoint, a node asks this often whether a save is due.
const REVIEW_INTERVAL: Duration = Duration::from_secs(2);
/// Saves are at most this many times further apart than one takes, unless the last one's checkpoint would expire first.
const PAUSE_FACTOR: u32 = 50;
/// A table with fewer rows than this is soon read, so each such rollup waits a second for every materialized view that there is.
const LARGE_TABLE_ROWS: u64 = 1 << 20;
/// A save keeps an old version in memory, so it may not take longer than this.
const SAVE_TIMEOUT: Duration = Duration::from_secs(600);
/// A load is tried again after a pause that doubles between these, since a new fleet is short of nodes and of memory at first.
const MIN_LOAD_PAUSE: Duration = Duration::from_millis(500);
const MAX_LOAD_PAUSE: Duration = Duration::from_secs(32);
const LIST_TIMEOUT: Duration = Duration::from_secs(5);

struct LastSave {
    at: Lsn,
    /// The [time](time_before) of that checkpoint.
    time_ms: u64,
    began: Instant,
    pause: Duration,
}

pub(super) enum LoadEnd {
    Loaded(Anchor),
    /// It has shards, or other homes.
    LeftToOthers,
    /// A build would find no more room, or could not read the table either.
    Failed(Error),
    MustBuild,
}

/// Whether its checkpoint may be half way through its life.
fn is_expiring(save: &LastSave, Catalog { history, .. }: &Catalog) -> bool {
    2 * save.began.elapsed() >= history.shortest_life() || !history.checkpoints.contains_key(&save.at)
}

/// When the checkpoint before this one was taken, by the log's steady clock. One that is open has no time yet.
fn time_before(at: Lsn, catalog: &Catalog) -> u64 {
    catalog.history.checkpoints.range(..at).next_back().map_or(0, |(_, kept)| kept.taken.steady.0)
}

/// Whether the clock has passed a multiple of the greatest power of two within `pause`.
///
/// The delta must rehydrate a table once for each checkpoint that rollups load from. Saves that go by this are at the same few,
/// however many rollups there are, and wherever they are held.
fn is_next_period(last_ms: u64, now_ms: u64, pause: Duration) -> bool {
    let bits = (pause.as_millis() as u64).max(1).ilog2();
    last_ms >> bits != now_ms >> bits
}

/// The checkpoint that is being written, or else the last.
fn newest_checkpoint(catalog: &Catalog) -> Option<Lsn> {
    let last =
        catalog.checkpoint.as_ref().map(|last| last.lsn).filter(|lsn| catalog.history.checkpoints.contains_key(lsn));
    catalog.open_checkpoint.or(last).filter(|_| catalog.history.retention_ms > 0)
}

/// A catalog in which one table can be read as it was `then`. Hundreds of rollups may be loading, each from another checkpoint, so it keeps
/// nothing else of that time in memory.
fn with_only(table: TableId, then: &Catalog, now: &Catalog) -> Catalog {
    let table = then.tables.get(&table).into_iter();
    let tablets = table.clone().flat_map(|table| then.tablets_of(table));
    Catalog {
        tables: table.map(|table| (table.id, table.clone())).collect(),
        tablets: tablets.map(|tablet| (tablet.id, tablet.clone())).collect(),
        names: <_>::default(),
        annotations: <_>::default(),
        retired: <_>::default(),
        access: now.access.clone(),
        history: now.history.clone(),
        ..then.clone()
    }
}

impl Upkeep {
    fn folder(&self) -> RollupFolder {
        let reader = &self.context.reader;
        let prefix = ObjectName::rollup_prefix(reader.latest_catalog().epoch, self.key.meaning);
        RollupFolder { store: reader.store().clone(), prefix, shard: self.key.shard }
    }

    pub(super) async fn keep_saving(self: &Arc<Self>) -> Infallible {
        let mut catalogs = self.context.reader.watch_catalog();
        let mut last: Option<LastSave> = None;
        let longest = self.context.max_save_interval.max(REVIEW_INTERVAL);
        let mut pause = REVIEW_INTERVAL;
        loop {
            let seen = newest_checkpoint(&catalogs.borrow());
            timeout(pause, catalogs.wait_for(|catalog| newest_checkpoint(catalog) != seen)).await.ok();
            pause = REVIEW_INTERVAL;
            let catalog = catalogs.borrow().clone();
            let Some(at) = newest_checkpoint(&catalog).filter(|&at| self.is_due(at, &catalog, last.as_ref())) else {
                continue;
            };
            if !self.is_first_holder().await {
                pause = longest;
                continue;
            }
            let unless_as_at = last.as_ref().filter(|last| !is_expiring(last, &catalog)).map(|last| last.at);
            let began = Instant::now();
            let saved = timeout(SAVE_TIMEOUT, self.context.spawn_large(self.clone().save(at, unless_as_at))).await;
            pause = match saved.unwrap_or_else(|_| Err(Error::retry("it has taken too long"))) {
                Ok(Some(cost)) => {
                    counter!("silt_rollup_saves_total").increment(1);
                    last = Some(LastSave {
                        at,
                        time_ms: time_before(at, &catalog),
                        began,
                        pause: longest.min(PAUSE_FACTOR * cost),
                    });
                    REVIEW_INTERVAL
                }
                // Only another checkpoint can change that.
                Ok(None) => longest,
                Err(error) => {
                    tracing::info!(%error, table = %self.recipe.definition.table, "a rollup was not saved");
                    longest.min(PAUSE_FACTOR * began.elapsed() + REVIEW_INTERVAL)
                }
            };
        }
    }

    pub(super) fn has_large_table(&self) -> bool {
        self.context.stored_rows(self.recipe.definition.table) >= LARGE_TABLE_ROWS
    }

    fn is_due(&self, at: Lsn, catalog: &Catalog, last: Option<&LastSave>) -> bool {
        let has_waited = |last: &LastSave| {
            let waited = last.began.elapsed();
            let is_its_turn = || {
                let views = catalog.views().filter(|(_, view)| view.is_materialized);
                self.has_large_table() || waited.as_secs() >= views.count() as u64
            };
            let is_in_step = || {
                let pause = last.pause.min(catalog.history.shortest_life() / 2);
                is_next_period(last.time_ms, time_before(at, catalog), pause) && self.has_large_table()
            };
            last.at < at && (waited >= last.pause || is_expiring(last, catalog) || is_in_step()) && is_its_turn()
        };
        let may_save = || self.is_first_home() || (self.is_home() && self.has_large_table());
        matches!(self.standing(), RollupStanding::Held { .. }) && may_save() && last.is_none_or(has_waited)
    }

    /// Returns how long the work took. It does nothing if the table is as it was at `unless_as_at`, or the checkpoint is long past.
    async fn save(self: Arc<Self>, at: Lsn, unless_as_at: Option<Lsn>) -> Result<Option<Duration>> {
        let (snapshot, now) = self.snapshot().await?;
        let is_at_hand = now.last_write <= at || snapshot.catalog().horizon <= at;
        if Some(now.last_write) <= unless_as_at || !is_at_hand {
            return Ok(None);
        }
        let table = now.back_at(at).ok_or_else(|| Error::retry("its table is not known at the checkpoint"))?;
        let cells = self.reach(&table).await?.ok_or_else(|| Error::retry("this node has given it up"))?;
        drop(snapshot);

        let folder = self.folder();
        let turn = self.context.store_permits.acquire().await;
        let catalog = self.context.reader.latest_catalog();
        // An earlier home may have saved it.
        if catalog.open_checkpoint != Some(at)
            && folder.list(&catalog).await?.newest.is_some_and(|(_, it)| it.lsn >= at)
        {
            return Ok(None);
        }
        let began = Instant::now();
        let series = folder.begin(Arc::unwrap_or_clone(cells), at, self.context.reader.random().next_u64()).await?;
        let cost = began.elapsed();
        let checkpoint = self.until_kept(at).await?;
        let began = Instant::now();
        folder.finish(series, checkpoint).await?;
        drop(turn);
        Ok(Some(cost + began.elapsed()))
    }

    async fn until_kept(&self, at: Lsn) -> Result<Checkpoint> {
        let mut catalogs = self.context.reader.watch_catalog();
        catalogs.wait_for(|catalog| catalog.open_checkpoint != Some(at)).await.ok();
        let catalog = catalogs.borrow();
        let kept = catalog.history.checkpoints.get(&at).ok_or_else(|| Error::retry("its checkpoint was abandoned"))?;
        Ok(kept.checkpoint.clone())
    }

    /// Brings the cells that were last saved to the present, unless a build is quicker or they cannot be had.
    pub(super) async fn load(&self) -> LoadEnd {
        let mut pause = MIN_LOAD_PAUSE;
        loop {
            let error = match self.try_to_load().await {
                Ok(Some(anchor)) => return LoadEnd::Loaded(anchor),
                _ if self.is_divided() => return LoadEnd::LeftToOthers,
                Ok(None) => return LoadEnd::MustBuild,
                Err(error) if error.kind == ErrorKind::OverBudget && self.is_crowded() => {
                    return LoadEnd::Failed(error);
                }
                Err(error) => error,
            };
            tracing::warn!(%error, table = %self.recipe.definition.table, "a saved rollup cannot be used");
            let may_pass = matches!(error.kind, ErrorKind::Retry | ErrorKind::OverBudget);
            let longest = if self.has_large_table() { MAX_LOAD_PAUSE } else { 2 * MIN_LOAD_PAUSE };
            if !may_pass || pause > longest {
                return LoadEnd::MustBuild;
            }
            sleep(pause).await;
            pause *= 2;
            if !self.is_home() {
                return LoadEnd::LeftToOthers;
            }
            // Otherwise the tries could all be spent while the delta is away, and a build begin just as it returns.
            if let Err(error) = self.present_parts().await {
                return LoadEnd::Failed(error);
            }
        }
    }

    async fn present_parts(&self) -> Result<Arc<ScanSpec>> {
        let (now, _) = self.snapshot().await?;
        parts_at(&self.context.reader, &now, &self.recipe.definition).await
    }

    async fn try_to_load(&self) -> Result<Option<Anchor>> {
        let reader = &self.context.reader;
        let (now, _) = self.snapshot().await?;
        if now.catalog().history.checkpoints.is_empty() {
            return Ok(None);
        }
        let folder = self.folder();
        let saves = timeout(LIST_TIMEOUT, folder.list(now.catalog())).await.map_err(Error::retry)??;
        if saves.has_shards {
            self.divide();
        }
        let Some((last, checkpoint)) = saves.newest.filter(|_| !self.is_divided()) else { return Ok(None) };
        // The wait for a turn at decoding may be long, and must not hold the horizon back.
        drop(now);
        let definition = &self.recipe.definition;
        let catalogs = &self.context.past_catalogs;
        let whole = catalogs.read(reader.store(), reader.cores(), &checkpoint, reader.latest_catalog()).await?;
        let catalog = with_only(definition.table, &whole.catalog, &reader.latest_catalog());
        drop(whole);
        let then = reader.kept(Snapshot::of_checkpoint(checkpoint.lsn, Arc::new(catalog)));
        let parts = self.present_parts().await?;
        if !PlainDifference::between(&*parts_at(reader, &then, definition).await?, &parts).beats_a_build_of(&parts) {
            return Ok(None);
        }
        let turn = self.context.store_permits.acquire().await;
        let run = folder.read(last.clone(), &checkpoint, &self.recipe).await;
        if run.as_ref().is_err_and(|error| error.kind == ErrorKind::Corrupt) {
            // Otherwise it would not be saved again before the next checkpoint.
            folder.store.delete(&[last]).await.ok();
        }
        let mut cells = self.recipe.no_cells();
        cells.push(run?);
        drop(turn);
        self.bridge(Some(Anchor { snapshot: then, cells: Arc::new(cells) })).await.map(Some)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn many_rollups_have_their_last_saves_at_few_checkpoints() {
        // Each has a pause and a first save of its own, and a checkpoint comes every 30 s.
        let mut saves = Vec::from_iter((1..100).map(|rollup| (Duration::from_secs(15 * rollup), 30_000 * rollup)));
        for now_ms in (100..400).map(|checkpoint| 30_000 * checkpoint) {
            for (pause, last_ms) in &mut saves {
                if is_next_period(*last_ms, now_ms, *pause) {
                    *last_ms = now_ms;
                }
            }
            let checkpoints = BTreeSet::from_iter(saves.iter().map(|&(_, last_ms)| last_ms));
            assert!(now_ms < 5_000_000 || checkpoints.len() <= 7, "{checkpoints:?}");
        }
    }
}
