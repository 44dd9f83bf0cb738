//! The signed changes of a table, made once in the cluster for all of its rollups, their holders and their readers.
//!
//! ```text
//! delta nodes ── which rows, and when ──▶ feeder ◀── dead rows' values ── owners of blocks
//!                                           │ steps
//!                                           ▼
//!                                        holders, each with a few seconds of steps
//! ```
//!
//! A [`ChangeFeed`] is only a cache of [steps](step). What it lacks, it pulls from its [parent](silt_exec::distributed::Fleet::parent).
//! The node that has no parent is the table's *feeder*, and [makes](gathering) the steps. Any node would make the same rows, so
//! one whose parent is silent just does that itself, and nothing is elected or handed over.
//!
//! All who want the changes after one LSN share one load, and the next load goes as far as any of them has asked meanwhile. So the calls follow
//! the stream, however many queries there are. The feeder makes a few steps at once, so that a reader waits for its own step alone.

mod gathering;
mod pairing;
mod rows;
mod step;

use std::cell::OnceCell;
use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Unbounded};
use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use itertools::Itertools;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use silt_core::{Column, Error, Lsn, Result, TableId};
use silt_delta::TabletOrigin;
use silt_exec::distributed::CallPatience;
use silt_host::Flight;
use silt_host::rpc::{Lane, Request};
use silt_scan::reader::{ReadSnapshot, TableReader};
use tokio::time::Instant;
use xxhash_rust::xxh3::xxh3_64;

pub(crate) use self::gathering::GatherRows;
pub use self::pairing::{ColumnSet, Pairing};
pub use self::rows::ChangedRows;
use self::step::SentStep;
pub use self::step::{FeedStep, GroupedRows};
use crate::context::RollupContext;

/// A step is kept until the slowest holder has had a beat or two.
const KEPT_FOR: Duration = Duration::from_secs(3);
/// All of a node's steps may take this fraction of the rollups' memory.
const BUDGET_DIVISOR: u64 = 8;
const SWEEP_INTERVAL: Duration = Duration::from_millis(50);
const PULL_BYTES: u64 = 8 << 20;
const PULL_TIMEOUT: Duration = Duration::from_secs(120);
/// More would shorten a reader's wait a little, but each step has a fixed cost. See journal/serving-rollups.md.
const STEPS_AT_ONCE: usize = 2;
const HEAT_INTERVAL: Duration = Duration::from_secs(1);

/// A table at one snapshot, in the little that another node needs to bring a rollup there.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct TableAt {
    pub lsn: Lsn,
    /// Its rows have been the same since this LSN.
    pub last_write: Lsn,
    tablets: Arc<[TabletOrigin]>,
}

impl TableAt {
    pub fn new(snapshot: &ReadSnapshot, table: TableId) -> Result<Self> {
        let tablets = snapshot.catalog().tablets_of(snapshot.table(table)?).map(|it| TabletOrigin::of(it)).collect();
        Ok(Self { lsn: snapshot.lsn(), last_write: snapshot.last_write(table), tablets })
    }

    /// The same table at an LSN that is no later, unless it had other tablets then.
    pub fn back_at(self, lsn: Lsn) -> Option<Self> {
        let is_known = lsn <= self.lsn && self.tablets.iter().all(|tablet| tablet.born <= lsn);
        is_known.then(|| Self { lsn, last_write: self.last_write.min(lsn), ..self })
    }

    /// Waits until the delta can answer for this snapshot, or has refused to, and says which.
    pub async fn is_applied(&self, reader: &TableReader) -> bool {
        reader.changes(&self.tablets, &[], self.lsn, self.lsn).await.is_ok()
    }

    /// If not, one cannot stand in for the other: a later snapshot's tablets may know nothing of the time before a `TRUNCATE`.
    fn has_tablets_of(&self, other: &Self) -> bool {
        self.tablets.iter().map(|it| it.id).eq(other.tablets.iter().map(|it| it.id))
    }

    /// At the latest snapshot that this node has taken.
    pub fn heard_of(reader: &TableReader, table: TableId) -> Option<Self> {
        Self::new(&reader.latest_snapshot(), table).ok()
    }
}

/// Asks for the steps after `after`. They may end before `until`, or after it.
#[derive(Serialize, Deserialize)]
pub(crate) struct PullSteps {
    table: TableId,
    columns: Arc<[Column]>,
    after: Lsn,
    until: Lsn,
    at: TableAt,
}

impl Request for PullSteps {
    const METHOD: &'static str = "rollup.pull";
    /// Like the log's entries, steps are large but frequent, so they are worth a lasting stream.
    const LANE: Lane = Lane::Entries;
    type Reply = Vec<SentStep>;
}

/// A node's feeds.
pub(crate) struct ChangeFeeds {
    context: Arc<RollupContext>,
    by_table: Mutex<BTreeMap<TableId, TableFeeds>>,
    swept_at: Mutex<Instant>,
}

#[derive(Default)]
struct TableFeeds {
    /// The columns of all of the table's rollups.
    read: Vec<Column>,
    /// It has those columns, except any that only a rollup which is yet to be built reads. They are probably in no cache, so each
    /// step would wait for the store.
    declared: Option<Arc<ChangeFeed>>,
    /// For the moments in which nodes disagree on those.
    others: Vec<Arc<ChangeFeed>>,
}

impl ChangeFeeds {
    pub fn new(context: Arc<RollupContext>) -> Self {
        Self { context, by_table: Mutex::default(), swept_at: Mutex::new(Instant::now()) }
    }

    /// Says which columns of which tables the rollups read.
    pub fn declare<'a>(&self, read: impl Iterator<Item = (TableId, &'a Column)>) {
        let mut columns = BTreeMap::<_, BTreeMap<_, _>>::new();
        read.for_each(|(table, column)| _ = columns.entry(table).or_default().insert(column.id, column.clone()));
        let mut by_table = self.by_table.lock();
        let mut old = std::mem::take(&mut *by_table);
        for (table, columns) in columns {
            let read = columns.into_values().collect_vec();
            let old = old.remove(&table).and_then(|old| old.declared);
            let columns: Arc<[_]> =
                read.iter().filter(|it| old.as_ref().is_none_or(|old| has(&old.columns, it))).cloned().collect();
            let declared = old.filter(|old| old.columns == columns).unwrap_or_else(|| self.new_feed(table, columns));
            by_table.insert(table, TableFeeds { read, declared: Some(declared), others: Vec::new() });
        }
    }

    /// Says that the build of a rollup with these columns has ended.
    pub fn include(&self, table: TableId, columns: &[Column]) {
        if let Some(TableFeeds { read, declared: Some(feed), .. }) = self.by_table.lock().get_mut(&table) {
            let wider = read.iter().filter(|it| has(&feed.columns, it) || has(columns, it));
            if wider.clone().count() > feed.columns.len() {
                *feed = self.new_feed(table, wider.cloned().collect());
            }
        }
    }

    /// A feed with at least these columns.
    pub fn with(&self, table: TableId, columns: &[Column]) -> Arc<ChangeFeed> {
        self.find(table, columns, |feed| columns.iter().all(|column| feed.index_of(column).is_some()))
    }

    fn find(&self, table: TableId, columns: &[Column], will_do: impl Fn(&ChangeFeed) -> bool) -> Arc<ChangeFeed> {
        let mut by_table = self.by_table.lock();
        let feeds = by_table.entry(table).or_default();
        if let Some(feed) = feeds.declared.iter().chain(&feeds.others).find(|feed| will_do(feed)) {
            return feed.clone();
        }
        let feed = self.new_feed(table, columns.into());
        feeds.others.push(feed.clone());
        feed
    }

    fn new_feed(&self, table: TableId, columns: Arc<[Column]>) -> Arc<ChangeFeed> {
        let (pairing, running, state) = Default::default();
        Arc::new(ChangeFeed { context: self.context.clone(), table, columns, pairing, running, state })
    }

    pub async fn serve(&self, PullSteps { table, columns, after, until, at }: PullSteps) -> Result<Vec<SentStep>> {
        self.sweep();
        let feed = self.find(table, &columns, |feed| feed.columns == columns);
        Ok(feed.next_steps(after, until, &at).await?.iter().map(|step| step.to_send()).collect())
    }

    /// Forgets the steps that are old, and then the oldest of the rest until they fit. It is cheap to call often.
    pub fn sweep(&self) {
        {
            let mut swept_at = self.swept_at.lock();
            if swept_at.elapsed() < SWEEP_INTERVAL {
                return;
            }
            *swept_at = Instant::now();
        }
        metrics::gauge!("silt_rollup_memory_bytes").set(self.context.budget.used_bytes() as f64);
        let mut by_table = self.by_table.lock();
        let feeds = || by_table.values().flat_map(|feeds| feeds.declared.iter().chain(&feeds.others));
        let sizes_of = |feed: &Arc<ChangeFeed>| {
            feed.state.lock().loads.values().map(|load| (load.began.elapsed(), load.size_bytes())).collect_vec()
        };
        let mut room_bytes = self.context.budget.limit_bytes() / BUDGET_DIVISOR;
        let mut max_age = KEPT_FOR;
        for (age, size_bytes) in feeds().flat_map(sizes_of).sorted() {
            if size_bytes > room_bytes {
                max_age = max_age.min(age);
                break;
            }
            room_bytes -= size_bytes;
        }
        for feed in feeds() {
            feed.state.lock().loads.retain(|_, load| load.began.elapsed() < max_age || load.steps.peek().is_none());
        }
        by_table.retain(|_, feeds| {
            feeds.others.retain(|feed| !feed.state.lock().loads.is_empty());
            feeds.declared.is_some() || !feeds.others.is_empty()
        });
    }
}

fn has(columns: &[Column], column: &Column) -> bool {
    columns.iter().any(|own| own.id == column.id)
}

/// The recent changes of some columns of one table.
pub(crate) struct ChangeFeed {
    context: Arc<RollupContext>,
    table: TableId,
    columns: Arc<[Column]>,
    pairing: Pairing,
    /// Each load that has not ended holds a clone, so the reference count is their number plus one.
    running: Arc<()>,
    state: Mutex<FeedState>,
}

#[derive(Default)]
struct FeedState {
    /// Each is keyed by the LSN after which it starts.
    loads: BTreeMap<Lsn, StepLoad>,
    /// The latest snapshot that anyone has asked about.
    latest: Option<TableAt>,
    /// The latest LSN whose changes anyone has asked for.
    wanted: Option<Lsn>,
    heated_at: Option<Instant>,
}

impl FeedState {
    /// Returns the latest.
    fn note(&mut self, at: &TableAt) -> &TableAt {
        self.latest.take_if(|latest| latest.lsn < at.lsn);
        self.latest.get_or_insert_with(|| at.clone())
    }

    fn load_past(&self, lsn: Lsn) -> Option<&StepLoad> {
        self.loads.range(..=lsn).next_back().map(|(_, load)| load).filter(|load| load.end() > Some(lsn))
    }
}

/// One pull, or one step that this node makes.
struct StepLoad {
    asked_until: Lsn,
    began: Instant,
    /// It is known once the load has ended.
    size_bytes: OnceCell<u64>,
    steps: Flight<Arc<[Arc<FeedStep>]>>,
}

impl StepLoad {
    /// Where it ends, or is expected to. `None` if it has failed.
    fn end(&self) -> Option<Lsn> {
        self.steps.peek().map_or(Some(self.asked_until), |steps| Some(steps.as_ref().ok()?.last()?.until))
    }

    fn size_bytes(&self) -> u64 {
        let Some(Ok(steps)) = self.steps.peek() else { return 0 };
        *self.size_bytes.get_or_init(|| steps.iter().map(|step| step.size_bytes).sum())
    }
}

impl ChangeFeed {
    pub fn index_of(&self, column: &Column) -> Option<usize> {
        self.columns.iter().position(|own| own.id == column.id && own.ty == column.ty)
    }

    /// At least one step, of which the first has the LSN after `after`, and each of the others the LSN after the one before it. They may end before
    /// `until` or after it, since only the first is waited for. `at` must not be before `until`.
    pub async fn next_steps(self: &Arc<Self>, after: Lsn, until: Lsn, at: &TableAt) -> Result<Vec<Arc<FeedStep>>> {
        if after >= until || until > at.lsn {
            return Err(Error::internal(format!("no changes lie after {after} and up to {until}, at {}", at.lsn)));
        }
        loop {
            let load = self.load_after(&mut self.state.lock(), after, until, at);
            load.start();
            self.load_ahead(after, until, at);
            let mut steps = load.wait().await?.iter().filter(|step| step.until > after).cloned().collect_vec();
            if let Some(last) = steps.last() {
                self.load_ahead(last.until, until, at);
                self.add_ready_steps(&mut steps, until);
                return Ok(steps);
            }
        }
    }

    fn add_ready_steps(&self, steps: &mut Vec<Arc<FeedStep>>, until: Lsn) {
        let state = self.state.lock();
        let mut size_bytes: u64 = steps.iter().map(|step| step.size_bytes).sum();
        while let Some(end) = steps.last().map(|last| last.until).filter(|&end| end < until && size_bytes < PULL_BYTES)
            && let Some(load) = state.load_past(end)
            && let Some(Ok(ready)) = load.steps.peek()
        {
            steps.extend(ready.iter().filter(|step| step.until > end).cloned());
            size_bytes += load.size_bytes();
        }
    }

    /// Notes that the changes after `after` and up to `until` will be asked for. It starts on those that no load covers yet, if there is room.
    pub fn load_ahead(self: &Arc<Self>, after: Lsn, until: Lsn, at: &TableAt) {
        let mut state = self.state.lock();
        let latest = state.note(at).clone();
        let wanted = state.wanted.map_or(until, |wanted| wanted.max(until));
        state.wanted = Some(wanted);
        let end = state.loads.last_key_value().and_then(|(_, load)| load.end()).map_or(after, |end| end.max(after));
        // Two pulls at once could both bring the step that lies across their boundary.
        let at_once = || if self.context.fleet.parent(self.key()).is_some() { 1 } else { STEPS_AT_ONCE };
        if end < wanted && latest.has_tablets_of(at) && Arc::strong_count(&self.running) <= at_once() {
            let load = self.load_after(&mut state, end, wanted, &latest);
            drop(state);
            load.start();
        }
    }

    fn load_after(
        self: &Arc<Self>,
        state: &mut FeedState,
        after: Lsn,
        until: Lsn,
        at: &TableAt,
    ) -> Flight<Arc<[Arc<FeedStep>]>> {
        state.note(at);
        if let Some(load) = state.load_past(after) {
            return load.steps.clone();
        }
        // Readers on other nodes are about to ask for whatever this one has heard of.
        let heard = TableAt::heard_of(&self.context.reader, self.table);
        let latest = &state.note(heard.as_ref().unwrap_or(at)).clone();
        let (until, at) = match state.loads.range((Excluded(after), Unbounded)).next() {
            Some((&next, _)) => (until.min(next), at),
            None if latest.has_tablets_of(at) => (until.max(latest.last_write), latest),
            None => (until, at),
        };
        let steps = Flight::new(self.context.accounted(self.clone().load(after, until, at.clone())));
        state.loads.insert(
            after,
            StepLoad { asked_until: until, began: Instant::now(), size_bytes: OnceCell::new(), steps: steps.clone() },
        );
        steps
    }

    fn load(self: Arc<Self>, after: Lsn, until: Lsn, at: TableAt) -> BoxFuture<'static, Result<Arc<[Arc<FeedStep>]>>> {
        let running = self.running.clone();
        Box::pin(async move {
            let _running = running;
            let request = PullSteps { table: self.table, columns: self.columns.clone(), after, until, at };
            let fleet = &self.context.fleet;
            let mut failed = Vec::new();
            while let Some(parent) = fleet.parent(self.key()).filter(|parent| !failed.contains(&parent.name)) {
                match fleet.call(&parent, &request, CallPatience::UntilSilent, PULL_TIMEOUT).await {
                    Ok(sent) => return self.receive(after, sent),
                    Err(error) => tracing::debug!(%error, "cannot pull a table's changes"),
                }
                failed.push(parent.name.clone());
            }
            self.keep_warm();
            let step = gathering::make_step(
                &self.context,
                self.table,
                &self.columns,
                &self.pairing,
                &request.at.tablets,
                after,
                until,
            );
            Ok([Arc::new(step.await?)].into())
        })
    }

    /// What its feeder is chosen by.
    fn key(&self) -> u64 {
        xxh3_64(&self.table.0.to_le_bytes())
    }

    fn receive(&self, after: Lsn, sent: Vec<SentStep>) -> Result<Arc<[Arc<FeedStep>]>> {
        let steps = sent.into_iter().map(|step| FeedStep::received(step, &self.columns).map(Arc::new));
        let steps: Arc<[_]> = steps.try_collect()?;
        let end = steps.iter().try_fold(after, |at, step| (step.after <= at && at < step.until).then_some(step.until));
        if end > Some(after) { Ok(steps) } else { Err(Error::corrupt("some of a table's changes were not sent")) }
    }

    fn keep_warm(&self) {
        let heated_at = &mut self.state.lock().heated_at;
        if heated_at.is_none_or(|at| at.elapsed() >= HEAT_INTERVAL) {
            *heated_at = Some(Instant::now());
            self.context.reader.keep_warm(self.table, &self.columns);
        }
    }
}
