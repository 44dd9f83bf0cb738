//! One node's copy of a rollup, at each LSN that readers have lately asked for.
//!
//! A version is a list of immutable runs, so versions share nearly everything. The newest is the *head*. Readers that are ahead of it
//! note their LSNs as *cuts*, and sleep. One task takes the head through the feed's steps, and wakes the readers of each cut as it gets there.
//! So a change is summed once, however many queries run:
//!
//! ```text
//! head at 10, readers at 12, 15 and 15      ──▶      versions at 10, 12 = 10 + (10, 12], and 15 = 12 + (12, 15]
//! ```
//!
//! A reader that is behind the head makes a *detour* of its own from the nearest version, forwards or backwards. Runs are merged off the readers' path.

use std::collections::{BTreeMap, VecDeque};
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use datafusion::arrow::datatypes::SchemaRef;
use futures::future::{BoxFuture, try_join};
use parking_lot::Mutex;
use silt_cells::{CellRun, RollupCells};
use silt_core::{Error, Lsn, Result};
use silt_scan::leaf::arrow_schema_of;
use tokio::sync::{Notify, SetOnce};
use tokio::task::yield_now;
use tokio::time::{Instant, sleep};

use crate::context::RollupContext;
use crate::feed::{ChangeFeed, ChangeFeeds, TableAt};
use crate::step_sums::{ChangeCounts, StepInterval};
use crate::summing::{CellRecipe, merge_due};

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
    has_cuts: Notify,
}

struct VersionList {
    /// In the order of their LSNs. It is never empty.
    versions: VecDeque<Version>,
    /// The runs that the head has, and that the merger has not yet been given.
    unmerged: Vec<CellRun>,
    is_merging: bool,
    /// The LSNs past the head that readers are waiting for.
    cuts: BTreeMap<Lsn, Arc<Cut>>,
    /// How long cuts have lately taken to be reached.
    usual_wait: Duration,
    /// Nothing moves the head any more.
    has_stopped: bool,
    counts: ChangeCounts,
}

/// A snapshot that readers are waiting for.
struct Cut {
    table: TableAt,
    made: Instant,
    reached: SetOnce<Result<()>>,
}

/// Lets no reader wait for a task that has ended.
struct FailCutsOnDrop(Arc<RollupVersions>);

impl Drop for FailCutsOnDrop {
    fn drop(&mut self) {
        let mut state = self.0.state.lock();
        state.has_stopped = true;
        state.fail_cuts(&stopped());
    }
}

fn stopped() -> Error {
    Error::retry("this copy of the rollup has been given up")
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
        let now = Instant::now();
        self.versions.retain(|version| now - version.made < KEPT_FOR);
        self.versions.drain(..self.versions.len().saturating_sub(MAX_VERSIONS));
        self.versions.extend(head);
    }

    /// Wakes the readers of the cuts that the head has reached. Returns where it is, and the next cut that somebody still waits for.
    fn next_cut(&mut self) -> Option<(Lsn, Arc<Cut>)> {
        let at = self.head().at;
        loop {
            let first = self.cuts.first_entry()?;
            if *first.key() > at && Arc::strong_count(first.get()) > 1 {
                return Some((at, first.get().clone()));
            }
            let cut = first.remove();
            if cut.table.last_write <= at {
                self.usual_wait = (3 * self.usual_wait + cut.made.elapsed()) / 4;
            }
            cut.reached.set(Ok(())).ok();
        }
    }

    fn fail_cuts(&mut self, error: &Error) {
        for cut in std::mem::take(&mut self.cuts).into_values() {
            cut.reached.set(Err(error.clone())).ok();
        }
    }
}

enum VersionRoute {
    Exact(Arc<RollupCells>),
    Await { cut: Arc<Cut>, head: Lsn, is_new: bool },
    Stopped,
    DetourFrom(Version),
}

impl RollupVersions {
    /// The caller must run [`Self::start`].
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
            cuts: BTreeMap::new(),
            usual_wait: Duration::ZERO,
            has_stopped: false,
            counts: ChangeCounts::default(),
        });
        let schema = arrow_schema_of(&recipe.definition.columns);
        Arc::new(Self { context, feeds, recipe, schema, state, has_unmerged: Notify::new(), has_cuts: Notify::new() })
    }

    /// Starts the tasks that move the head and merge its runs. Dropping the future stops them.
    pub fn start(self: &Arc<Self>) -> impl Future<Output = Error> + use<> {
        let stop = FailCutsOnDrop(self.clone());
        let extending = self.context.spawn_small(self.clone().keep_extending());
        let merging = self.context.spawn_small(self.clone().keep_merging());
        async move {
            let _stop = stop;
            let Err(error) = try_join(extending, merging).await;
            error
        }
    }

    pub fn newest(&self) -> Arc<RollupCells> {
        self.state.lock().head().cells.clone()
    }

    /// About how long a reader that is ahead of the head will wait. A stall is taken to last as long again.
    pub fn expected_wait(&self) -> Duration {
        let state = self.state.lock();
        state.usual_wait.max(state.cuts.values().next().map_or(Duration::ZERO, |first| first.made.elapsed()))
    }

    /// Forgets the old versions, and returns how many changes the head has gained since the last call.
    pub fn tidy(&self) -> ChangeCounts {
        let mut state = self.state.lock();
        state.forget_old();
        std::mem::take(&mut state.counts)
    }

    /// The cells of exactly the rows that the table has at a snapshot.
    pub async fn at(self: &Arc<Self>, table: &TableAt) -> Result<Arc<RollupCells>> {
        loop {
            match self.route_to(table) {
                VersionRoute::Exact(cells) => return Ok(cells),
                // It takes permits, which a reader must not hold while it waits for its role's turn.
                VersionRoute::DetourFrom(from) => {
                    return self.context.spawn_small(self.clone().detour(from, table.clone())).await;
                }
                VersionRoute::Stopped => return Err(stopped()),
                VersionRoute::Await { cut, head, is_new } => {
                    if is_new {
                        self.feed().load_ahead(head, table.last_write, table);
                        self.has_cuts.notify_one();
                    }
                    cut.reached.wait().await.clone()?;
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
            let head = head.at;
            if state.has_stopped {
                return VersionRoute::Stopped;
            }
            let is_new = !state.cuts.contains_key(&table.last_write);
            let new = || Arc::new(Cut { table: table.clone(), made: Instant::now(), reached: SetOnce::new() });
            return VersionRoute::Await {
                cut: state.cuts.entry(table.last_write).or_insert_with(new).clone(),
                head,
                is_new,
            };
        }
        if let Some(exact) = state.versions.iter().rev().find(|version| version.distance(table) == 0) {
            return VersionRoute::Exact(exact.cells.clone());
        }
        let nearest = state.versions.iter().min_by_key(|version| version.distance(table));
        VersionRoute::DetourFrom(nearest.expect("there is a head").clone())
    }

    async fn keep_extending(self: Arc<Self>) -> Result<Infallible> {
        loop {
            let next = self.state.lock().next_cut();
            let Some((after, cut)) = next else {
                self.has_cuts.notified().await;
                continue;
            };
            if let Err(error) = self.context.accounted(self.extend(after, &cut.table)).await {
                self.state.lock().fail_cuts(&error);
            }
        }
    }

    /// Moves the head towards a snapshot, as far as the steps that are ready go, but not past any cut.
    async fn extend(&self, after: Lsn, table: &TableAt) -> Result<()> {
        let feed = &self.feed();
        let steps = &feed.next_steps(after, table.last_write, table).await?;
        self.wait_for_merger().await;
        let end = table.last_write.min(steps.last().expect("the feed gives at least one step").until);
        let until = self.state.lock().cuts.keys().next().map_or(end, |&first| first.min(end));
        let (runs, counts) =
            StepInterval { feed, steps, after, until }.sum(&self.context, &self.recipe, &self.schema, false).await?;
        self.feeds.sweep();

        let mut state = self.state.lock();
        state.counts.summed += counts.summed;
        state.counts.skipped += counts.skipped;
        // A reader may have moved the head meanwhile, but only past LSNs that changed nothing.
        if state.head().at < until {
            let mut cells = RollupCells::clone(&state.head().cells);
            runs.iter().for_each(|run| cells.push(run.clone()));
            state.head().made = Instant::now();
            state.versions.push_back(Version::new(until, until, cells));
            state.unmerged.extend(runs);
            self.has_unmerged.notify_one();
        }
        state.forget_old();
        Ok(())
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

    fn detour(self: Arc<Self>, from: Version, table: TableAt) -> BoxFuture<'static, Result<Arc<RollupCells>>> {
        Box::pin(async move {
            metrics::counter!("silt_rollup_detours_total").increment(1);
            let is_backwards = table.lsn < from.since;
            let (mut after, until) = if is_backwards { (table.lsn, from.since) } else { (from.at, table.last_write) };
            let later = if is_backwards { self.table_from(until).await? } else { table.clone() };
            let feed = &self.feed();
            let mut cells = RollupCells::clone(&from.cells);
            let mut changes = self.recipe.no_cells();
            let mut summed_rows = 0;
            while after < until {
                if summed_rows > MIN_DETOUR_ROWS
                    && summed_rows > self.context.stored_rows(self.recipe.definition.table) / ROWS_SCANNED_PER_CHANGE
                {
                    return Err(Error::retry("too much has changed since the snapshot"));
                }
                let steps = &feed.next_steps(after, until, &later).await?;
                let end = until.min(steps.last().expect("the feed gives at least one step").until);
                let interval = StepInterval { feed, steps, after, until: end };
                let (runs, counts) = interval.sum(&self.context, &self.recipe, &self.schema, is_backwards).await?;
                runs.into_iter().for_each(|run| changes.push(run));
                merge_due(&mut changes).await?;
                self.feeds.sweep();
                summed_rows += counts.summed + counts.skipped;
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

    /// The table at a committed LSN, or at a later one.
    async fn table_from(&self, lsn: Lsn) -> Result<TableAt> {
        let reader = &self.context.reader;
        let table = self.recipe.definition.table;
        match TableAt::heard_of(reader, table) {
            Some(heard) if heard.lsn >= lsn => Ok(heard),
            _ => TableAt::new(&reader.snapshot().await?, table),
        }
    }

    /// Merges the head's runs a little at a time, and gives it each result.
    async fn keep_merging(self: Arc<Self>) -> Result<Infallible> {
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
