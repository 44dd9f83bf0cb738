//! One node's copy of a rollup, at each LSN that readers have lately asked for.
//!
//! A version is a list of immutable runs, so versions share nearly everything. The newest is the *head*. Readers that are ahead of it
//! note their LSNs, and then share one pass over the feed's steps, which cuts a run at each. So a change is summed once, however many queries run:
//!
//! ```text
//! head at 10, readers at 12, 15 and 15      ──▶      versions at 10, 12 = 10 + (10, 12], and 15 = 12 + (12, 15]
//! ```
//!
//! A reader that is behind the head makes a *detour* of its own from the nearest version, forwards or backwards. Runs are merged off the readers' path.

use std::collections::{BTreeSet, VecDeque};
use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use datafusion::arrow::datatypes::SchemaRef;
use futures::future::BoxFuture;
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use silt_cells::{CellRun, RollupCells, RowChange};
use silt_core::{Error, Lsn, Result};
use silt_host::Flight;
use silt_scan::leaf::arrow_schema_of;
use tokio::sync::Notify;
use tokio::task::yield_now;
use tokio::time::{Instant, sleep};

use crate::context::RollupContext;
use crate::feed::{ChangeFeed, ChangeFeeds, FeedStep, TableAt};
use crate::summing::{CellRecipe, ChangeSum, merge_due};

const BATCH_ROWS: usize = 4096;
/// A version other than the head is kept for about as long as a query takes from its snapshot to its first read.
const KEPT_FOR: Duration = Duration::from_millis(250);
const MAX_VERSIONS: usize = 256;
/// The merger lets this much time's runs gather.
const MERGE_PAUSE: Duration = Duration::from_millis(8);
/// The head waits for the merger while it has more runs than this.
const MAX_RUNS: usize = 96;
/// A detour sums this many changes, or one for every so many of the table's rows. Beyond both, a scan is quicker.
const MIN_DETOUR_ROWS: u64 = 1 << 20;
const ROWS_SCANNED_PER_CHANGE: u64 = 32;

pub(crate) struct RollupVersions {
    context: Arc<RollupContext>,
    feeds: Arc<ChangeFeeds>,
    recipe: CellRecipe,
    /// Of the columns that the definition reads.
    schema: SchemaRef,
    state: Mutex<VersionList>,
    has_unmerged: Notify,
    summed_rows: AtomicU64,
}

struct VersionList {
    /// In the order of their LSNs. It is never empty.
    versions: VecDeque<Version>,
    /// The runs that the head has, and that the merger has not yet been given.
    unmerged: Vec<CellRun>,
    is_merging: bool,
    /// The LSNs past the head that readers are waiting for.
    cuts: BTreeSet<Lsn>,
    extension: Option<Flight<()>>,
}

/// The cells at every LSN from `since` to `at`.
#[derive(Clone)]
struct Version {
    since: Lsn,
    at: Lsn,
    cells: Arc<RollupCells>,
    /// When it was made, or ceased to be the head.
    made: Instant,
}

impl Version {
    fn new(since: Lsn, at: Lsn, cells: RollupCells) -> Self {
        Self { since, at, cells: Arc::new(cells), made: Instant::now() }
    }

    /// How many LSNs lie between it and those at which the table had the same rows as at `table`. At zero it is exact.
    fn distance(&self, table: &TableAt) -> u64 {
        table.last_write.0.saturating_sub(self.at.0).max(self.since.0.saturating_sub(table.lsn.0))
    }
}

impl VersionList {
    fn head(&mut self) -> &mut Version {
        self.versions.back_mut().expect("the head is never forgotten")
    }

    fn forget_old(&mut self) {
        let head = self.versions.pop_back();
        self.versions.retain(|version| version.made.elapsed() < KEPT_FOR);
        self.versions.drain(..self.versions.len().saturating_sub(MAX_VERSIONS));
        self.versions.extend(head);
    }
}

enum VersionRoute {
    Exact(Arc<RollupCells>),
    ExtendFrom(Lsn),
    DetourFrom(Version),
}

impl RollupVersions {
    /// The caller must run [`Self::keep_merging`].
    pub fn new(
        context: Arc<RollupContext>,
        feeds: Arc<ChangeFeeds>,
        recipe: CellRecipe,
        table: &TableAt,
        cells: RollupCells,
    ) -> Arc<Self> {
        let state = Mutex::new(VersionList {
            versions: [Version::new(table.last_write, table.lsn, cells)].into(),
            unmerged: Vec::new(),
            is_merging: false,
            cuts: BTreeSet::new(),
            extension: None,
        });
        let schema = arrow_schema_of(&recipe.definition.columns);
        Arc::new(Self { context, feeds, recipe, schema, state, has_unmerged: Notify::new(), summed_rows: 0.into() })
    }

    pub fn newest(&self) -> Arc<RollupCells> {
        self.state.lock().head().cells.clone()
    }

    /// Forgets the old versions, and returns how many changes the head has gained since the last call.
    pub fn tidy(&self) -> u64 {
        self.state.lock().forget_old();
        self.summed_rows.swap(0, Relaxed)
    }

    /// The cells of exactly the rows that the table has at a snapshot.
    pub async fn at(self: &Arc<Self>, table: &TableAt) -> Result<Arc<RollupCells>> {
        loop {
            match self.route_to(table) {
                VersionRoute::Exact(cells) => return Ok(cells),
                VersionRoute::DetourFrom(version) => return self.detour(version, table).await,
                VersionRoute::ExtendFrom(head) => {
                    // Each reader asks the feed itself, so that the feed's next load goes far enough for all of them.
                    let feed = self.feed();
                    let steps = feed.next_steps(head, table.last_write, table).await?;
                    self.shared_extension(feed, steps).wait().await?;
                }
            }
        }
    }

    fn feed(&self) -> Arc<ChangeFeed> {
        self.feeds.with(self.recipe.definition.table, &self.recipe.definition.columns)
    }

    fn route_to(&self, table: &TableAt) -> VersionRoute {
        let mut state = self.state.lock();
        let head = state.head();
        if head.distance(table) == 0 {
            // This keeps the head of a quiet table ahead of the horizon.
            head.at = head.at.max(table.lsn);
            return VersionRoute::Exact(head.cells.clone());
        } else if head.at < table.last_write {
            let at = head.at;
            state.cuts.insert(table.last_write);
            return VersionRoute::ExtendFrom(at);
        }
        let nearest = state.versions.iter().min_by_key(|version| version.distance(table)).expect("there is a head");
        if nearest.distance(table) == 0 {
            VersionRoute::Exact(nearest.cells.clone())
        } else {
            VersionRoute::DetourFrom(nearest.clone())
        }
    }

    fn shared_extension(self: &Arc<Self>, feed: Arc<ChangeFeed>, steps: Vec<Arc<FeedStep>>) -> Flight<()> {
        let mut state = self.state.lock();
        state.extension.take_if(|extension| extension.peek().is_some());
        state
            .extension
            .get_or_insert_with(|| Flight::new(self.context.accounted(self.clone().extend(feed, steps))))
            .clone()
    }

    /// Moves the head to each LSN that a reader waits for, as far as these steps go. Only one of these runs at a time.
    async fn extend(self: Arc<Self>, feed: Arc<ChangeFeed>, steps: Vec<Arc<FeedStep>>) -> Result<()> {
        let end = steps.last().expect("the feed gives at least one step").until;
        self.wait_for_merger().await;
        let _permit = self.context.stream_permits.acquire().await;
        while let Some((after, until)) = self.next_interval(end) {
            let (runs, rows) = self.sum(&feed, &steps, after, until, false).await?;
            self.summed_rows.fetch_add(rows, Relaxed);
            let mut state = self.state.lock();
            if state.head().at < until {
                let mut cells = RollupCells::clone(&state.head().cells);
                runs.iter().for_each(|run| cells.push(run.clone()));
                state.head().made = Instant::now();
                state.versions.push_back(Version::new(until, until, cells));
                state.unmerged.extend(runs);
            }
            self.has_unmerged.notify_one();
        }
        self.state.lock().forget_old();
        self.feeds.sweep();
        Ok(())
    }

    fn next_interval(&self, end: Lsn) -> Option<(Lsn, Lsn)> {
        let mut state = self.state.lock();
        let after = state.head().at;
        state.cuts.retain(|&cut| cut > after);
        Some((after, end.min(*state.cuts.first()?))).filter(|_| after < end)
    }

    /// The wait has an end, because the merger stops when its node gives the copy up.
    async fn wait_for_merger(&self) {
        let began = Instant::now();
        let is_behind = || {
            let mut state = self.state.lock();
            state.is_merging && state.head().cells.runs().count() > MAX_RUNS
        };
        while is_behind() && began.elapsed() < self.context.max_lag {
            sleep(MERGE_PAUSE).await;
        }
    }

    fn detour<'a>(&'a self, from: Version, table: &'a TableAt) -> BoxFuture<'a, Result<Arc<RollupCells>>> {
        Box::pin(async move {
            metrics::counter!("silt_rollup_detours_total").increment(1);
            let is_backwards = table.lsn < from.since;
            let (mut after, until) = if is_backwards { (table.lsn, from.since) } else { (from.at, table.last_write) };
            let mut later = table.clone();
            if is_backwards {
                later = TableAt::new(&self.context.reader.snapshot().await?, self.recipe.definition.table)?;
            }
            let feed = self.feed();
            let mut cells = RollupCells::clone(&from.cells);
            let mut changes = self.recipe.no_cells();
            let mut summed_rows = 0;
            while after < until {
                if summed_rows > MIN_DETOUR_ROWS
                    && summed_rows > self.context.stored_rows(self.recipe.definition.table) / ROWS_SCANNED_PER_CHANGE
                {
                    return Err(Error::retry("too much has changed since the snapshot"));
                }
                let steps = feed.next_steps(after, until, &later).await?;
                let end = until.min(steps.last().expect("the feed gives at least one step").until);
                let (runs, rows) = self.sum(&feed, &steps, after, end, is_backwards).await?;
                runs.into_iter().for_each(|run| changes.push(run));
                merge_due(&mut changes).await?;
                self.feeds.sweep();
                summed_rows += rows;
                after = end;
            }
            changes.runs().for_each(|run| cells.push(run.clone()));
            let version = Version::new(table.last_write, table.lsn, cells);
            let mut state = self.state.lock();
            let place = state.versions.partition_point(|other| other.at < version.at).min(state.versions.len() - 1);
            state.versions.insert(place, version.clone());
            Ok(version.cells)
        })
    }

    /// The runs of the changes after `after` and up to `until`, or of their undoing, and how many changes there were.
    async fn sum(
        &self,
        feed: &ChangeFeed,
        steps: &[Arc<FeedStep>],
        mut after: Lsn,
        until: Lsn,
        is_undone: bool,
    ) -> Result<(Vec<CellRun>, u64)> {
        let place = |column| (feed.index_of(column).expect("the feed was chosen for these columns"), column.ty);
        let columns: Arc<[_]> = self.recipe.definition.columns.iter().map(place).collect();
        let mut sides = [(RowChange::Died, Vec::new()), (RowChange::Born, Vec::new())];
        for step in steps {
            let end = until.min(step.until);
            if step.after <= after && after < end {
                for (change, selected) in &mut sides {
                    let rows = step.select(*change, after, end)?;
                    selected.extend(rows.chunks(BATCH_ROWS).map(|rows| (step.clone(), rows.to_vec())));
                }
                after = end;
            }
        }
        if after != until {
            return Err(Error::internal(format!("the changes from {after} to {until} are missing")));
        }
        let [(_, died), (_, born)] = sides;
        let rows = died.iter().chain(&born).map(|(_, rows)| rows.len() as u64).sum();
        let (taken, added) = if is_undone { (born, died) } else { (died, born) };
        let mut sum = ChangeSum::new(&self.recipe);
        for (change, selected) in [(RowChange::Died, taken), (RowChange::Born, added)] {
            let columns = columns.clone();
            let schema = self.schema.clone();
            let batches = stream::iter(selected).map(move |(step, rows)| step.batch(&rows, &columns, &schema));
            sum.add(change, batches.boxed()).await?;
        }
        metrics::counter!("silt_rollup_changed_rows_total").increment(rows);
        Ok((sum.finish()?, rows))
    }

    /// Merges the head's runs a little at a time, and gives it each result.
    pub async fn keep_merging(self: Arc<Self>) -> Result<Infallible> {
        let mut merged = {
            let mut state = self.state.lock();
            state.unmerged.clear();
            RollupCells::clone(&state.head().cells)
        };
        loop {
            let permit = self.context.stream_permits.acquire().await;
            let has_merged = merged.merge_step()?;
            drop(permit);
            let is_busy = {
                let mut state = self.state.lock();
                state.is_merging = has_merged || !state.unmerged.is_empty();
                state.unmerged.drain(..).for_each(|run| merged.push(run));
                state.head().cells = Arc::new(merged.clone());
                state.is_merging
            };
            if is_busy {
                yield_now().await;
            } else {
                self.has_unmerged.notified().await;
                sleep(MERGE_PAUSE).await;
            }
        }
    }
}
