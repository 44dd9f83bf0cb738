//! How readers and jobs reach the delta.
//!
//! Any replica that answers for an LSN gives the same answer (I3), so the catalog only steers: a stale one costs time,
//! never correctness. [`replicas`] chooses whom to ask.

mod changes;
mod replicas;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use itertools::Itertools;
use silt_core::catalog::{Catalog, File, Job, JobOutput, Load, Member, MemberState, Role, Table};
use silt_core::error::SqlState;
use silt_core::{ColumnId, Error, ErrorKind, KeyHash, Lsn, Position, Result, TableId, TabletId};
use silt_host::rpc::CallError;
use silt_host::{Host, watch};
use tokio::time::{Instant, sleep};

pub use self::changes::{TableChanges, TabletOrigin};
use self::replicas::{Replicas, is_pinned};
use crate::messages::{
    Ask, AwaitIndexes, AwaitLoad, DeletedVersions, Describe, GetDeadRows, GetGrowth, GetJobInput, GetMarkers, GetTail,
    HasApplied, IsDiskRefusing, Locate, Peek, Stats, TabletRequest,
};
use crate::{Fetched, JobInput, Location, PeekedRow, TabletStats, TabletView, Want};

const MARKERS_PER_REQUEST: u64 = 1 << 16;
const DEAD_ROWS_PER_REQUEST: u32 = 1 << 18;
/// A call for up to this many values is likely to have a small reply.
const TAIL_VALUES: u64 = 1 << 17;

silt_core::settings! {
    pub struct DeltaClientSettings {
        /// How long one replica has to answer before the next is asked too.
        pub hedge_after: Duration = Duration::from_millis(25),
        /// How long a look-up by key waits for its table to be applied. It then also asks for its rows from the writes that are
        /// waiting, as they are after a large commit.
        pub peek_after: Duration = Duration::from_millis(50),
        /// How long a request is retried while every replica refuses it.
        pub retry_timeout: Duration = Duration::from_secs(3),
        /// How long a replica has to answer. It must cover the time that a replica needs to apply a very large
        /// transaction. A durably pinned snapshot waits as long for replicas that are all away.
        pub request_timeout: Duration = Duration::from_secs(120),
        /// How many times a second all query nodes together may ask for the new rows and tombstones that their queries lack. Past
        /// its share of this, a node makes its queries wait for one call. Zero is no bound.
        pub max_tail_calls_per_second: u32 = 5000,
    }
}

/// Cheap to clone.
#[derive(Clone)]
pub struct DeltaClient {
    pub(crate) replicas: Arc<Replicas>,
    /// See [`Self::following`].
    latest: Option<watch::Receiver<Arc<Catalog>>>,
}

impl DeltaClient {
    pub fn new(host: &Host, settings: DeltaClientSettings) -> Self {
        Self::in_zone(host, settings, None)
    }

    /// A client that prefers the replicas in its own zone, since bytes that cross zones are slower and are billed.
    pub fn in_zone(host: &Host, settings: DeltaClientSettings, zone: Option<String>) -> Self {
        Self { replicas: Arc::new(Replicas::new(host.clone(), settings, zone)), latest: None }
    }

    /// A client that learns from `latest` which snapshots are durably pinned, and where their tablets can be rehydrated.
    #[must_use]
    pub fn following(self, latest: watch::Receiver<Arc<Catalog>>) -> Self {
        Self { latest: Some(latest), ..self }
    }

    /// Each tablet of the table, in the order of their hash ranges, with bounds on the `bounded` columns. The catalog
    /// must be that of `at`.
    pub async fn describe(
        &self,
        catalog: &Catalog,
        table: TableId,
        at: Lsn,
        bounded: &[ColumnId],
    ) -> Result<Vec<TabletView>> {
        let tablets = table_in(catalog, table)?.tablets.values();
        self.ask_all(catalog, at, tablets.map(|&id| (id, Describe { bounded: bounded.to_vec() })).collect()).await
    }

    /// One answer for each want, in order. They must be of parts that those tablets had at `at`, but the catalog may
    /// be a later one. Keep a call to some tens of megabytes.
    pub async fn fetch(&self, catalog: &Catalog, at: Lsn, wants: Vec<(TabletId, Want)>) -> Result<Vec<Fetched>> {
        self.ask_all(catalog, at, wants).await
    }

    /// As [`Self::fetch`], for a query that is waiting. The little that a warm query lacks then takes a lane of its own, and
    /// does not queue for the memory that large replies need.
    pub async fn fetch_for_query(
        &self,
        catalog: &Catalog,
        at: Lsn,
        wants: Vec<(TabletId, Want)>,
    ) -> Result<Vec<Fetched>> {
        if wants.iter().map(|(_, want)| want.values()).sum::<u64>() > TAIL_VALUES {
            return Box::pin(self.fetch(catalog, at, wants)).await;
        }
        let tails = wants.iter().map(|(tablet, want)| (*tablet, GetTail(want.clone()))).collect();
        let answers = self.ask_all(catalog, at, tails).await?;
        let large = wants.into_iter().zip(&answers).filter(|(_, answer)| answer.is_none()).map(|(want, _)| want);
        let large = match large.collect_vec() {
            large if large.is_empty() => Vec::new(),
            large => Box::pin(self.fetch(catalog, at, large)).await?,
        };
        let mut large = large.into_iter();
        Ok(answers.into_iter().filter_map(|answer| answer.or_else(|| large.next())).collect())
    }

    /// As much of each want as a replica has applied, which is at least `at`. It makes no replica apply any sooner. An answer
    /// is `None` if there is nothing new, too much, or no replica to say.
    pub async fn growth(&self, catalog: &Catalog, at: Lsn, wants: Vec<(TabletId, Want)>) -> Vec<Option<Fetched>> {
        let questions = wants.into_iter().map(|(tablet, want)| (tablet, GetGrowth(want))).collect_vec();
        self.replicas.ask(catalog, at, false, &questions).await.into_iter().map(|answer| answer.ok()?).collect()
    }

    /// How far apart one query node's calls for tails should be on average, so that all of them together keep to their budget.
    pub fn tail_call_interval(&self, catalog: &Catalog) -> Duration {
        let readers = catalog.members_with(Role::Query).filter(|member| member.state != MemberState::Down).count();
        let budget = self.replicas.settings.max_tail_calls_per_second;
        Duration::from_secs(readers as u64).checked_div(budget).unwrap_or_default()
    }

    /// The row of each key that is live at `at`. The catalog must be that of `at`.
    pub async fn locate(
        &self,
        catalog: &Catalog,
        table: TableId,
        keys: &[Bytes],
        at: Lsn,
    ) -> Result<Vec<Option<Location>>> {
        self.ask_by_key(catalog, table, keys, at, |keys| Locate { keys }).await
    }

    /// The same rows, without a wait for the tablets to apply `at`. It costs a search of what they have yet to apply, and may
    /// be refused where [`Self::locate`] would answer. The table and the catalog must be those of `at`.
    pub async fn peek(
        &self,
        catalog: &Catalog,
        table: &Table,
        keys: &[Bytes],
        at: Lsn,
    ) -> Result<Vec<Option<PeekedRow>>> {
        self.ask_by_key(catalog, table.id, keys, at, |keys| Peek { schema: table.schema.version, keys }).await
    }

    pub fn peek_after(&self) -> Duration {
        self.replicas.settings.peek_after
    }

    /// For a table with a `version_column`: the version at which each key was deleted, as of `at`. None of the keys may have a
    /// live row then.
    pub async fn deleted_versions(
        &self,
        catalog: &Catalog,
        table: TableId,
        keys: &[Bytes],
        at: Lsn,
    ) -> Result<Vec<Option<i64>>> {
        self.ask_by_key(catalog, table, keys, at, |keys| DeletedVersions { keys }).await
    }

    /// Asks each tablet about its own keys. The answers are in the order of `keys`.
    async fn ask_by_key<T: Clone, Q: TabletRequest<Answer = Vec<Option<T>>>>(
        &self,
        catalog: &Catalog,
        table: TableId,
        keys: &[Bytes],
        at: Lsn,
        about: impl Fn(Vec<Bytes>) -> Q,
    ) -> Result<Vec<Option<T>>> {
        let table = table_in(catalog, table)?;
        let mut by_tablet = BTreeMap::<_, Vec<usize>>::new();
        for (index, key) in keys.iter().enumerate() {
            by_tablet.entry(table.tablet_of(KeyHash::of(key))).or_default().push(index);
        }
        let question = |indexes: &[usize]| about(indexes.iter().map(|&index| keys[index].clone()).collect());
        let questions = by_tablet.iter().map(|(&tablet, indexes)| (tablet, question(indexes))).collect();
        let answers = self.ask_all(catalog, at, questions).await?;
        let mut by_key = vec![None; keys.len()];
        for (indexes, found) in by_tablet.values().zip(answers) {
            indexes.iter().zip(found).for_each(|(&index, answer)| by_key[index] = answer);
        }
        Ok(by_key)
    }

    /// What an open job is to rewrite. Fetch its rows and tombstones at `job.begun`.
    pub async fn job_input(&self, catalog: &Catalog, job: &Job) -> Result<JobInput> {
        let (view, numbers) = self.ask_one(catalog, job, GetJobInput(job.id)).await?;
        let mut markers = Vec::new();
        while let start = numbers.start + markers.len() as u64
            && start < numbers.end
        {
            let end = numbers.end.min(start + MARKERS_PER_REQUEST);
            markers.extend(self.ask_one(catalog, job, GetMarkers(start..end)).await?);
        }
        Ok(JobInput { view, markers })
    }

    /// Every row of a file that was dead when a job began. A bitmap in the store has most of them, far more cheaply.
    pub async fn dead_rows(&self, catalog: &Catalog, job: &Job, file: &File) -> Result<Vec<Position>> {
        let mut dead = Vec::new();
        for start in (0..file.rows).step_by(DEAD_ROWS_PER_REQUEST as usize) {
            let rows = start..file.rows.min(start.saturating_add(DEAD_ROWS_PER_REQUEST));
            dead.extend(self.ask_one(catalog, job, GetDeadRows(file.id, rows)).await?);
        }
        Ok(dead)
    }

    /// Figures for every tablet of the catalog, which must be that of `at`. Those that no replica answered for, when
    /// asked once, are left out.
    pub async fn stats(&self, catalog: &Catalog, at: Lsn) -> BTreeMap<TabletId, TabletStats> {
        self.stats_of(catalog, catalog.tablets.keys().copied().collect(), at).await
    }

    /// The same, for only some tablets. The catalog may be a later one. If that has a pin at `at`, a second round offers a replay.
    pub async fn stats_of(
        &self,
        catalog: &Catalog,
        tablets: Vec<TabletId>,
        at: Lsn,
    ) -> BTreeMap<TabletId, TabletStats> {
        let mut stats = BTreeMap::new();
        for may_replay in [false].into_iter().chain(is_pinned(catalog, at).then_some(true)) {
            let questions = tablets.iter().filter(|id| !stats.contains_key(*id)).map(|&id| (id, Stats)).collect_vec();
            let answers = self.replicas.ask(catalog, at, may_replay, &questions).await;
            stats.extend(questions.iter().zip(answers).filter_map(|((id, _), answer)| Some((*id, answer.ok()?))));
        }
        stats
    }

    /// Figures for each tablet of one table, in the order of their hash ranges. The catalog must be that of `at`.
    pub async fn table_stats(&self, catalog: &Catalog, table: &Table, at: Lsn) -> Result<Vec<TabletStats>> {
        self.ask_all(catalog, at, table.tablets.values().map(|&tablet| (tablet, Stats)).collect()).await
    }

    /// Those of the tablets that this one node has applied up to `at`. None, unless it says so within `timeout`.
    pub async fn reached(&self, node: &Member, tablets: Vec<TabletId>, at: Lsn, timeout: Duration) -> Vec<TabletId> {
        if tablets.is_empty() {
            return tablets;
        }
        let request =
            Ask { at, may_replay: false, questions: tablets.iter().map(|&tablet| (tablet, HasApplied)).collect() };
        let answers = self.replicas.host.rpc.call(&node.rpc, &request, timeout).await.unwrap_or_default();
        tablets.into_iter().zip(answers).filter(|(_, answer)| answer.is_ok()).map(|(tablet, _)| tablet).collect()
    }

    /// Waits, for at most `timeout`, until every replica that is up has the indexes of a job's output. Says whether
    /// they all have.
    ///
    /// A replica whose disk has no room for them would stand still at the swap. So this fails unless another is left that has them, and whose
    /// disk refuses no other job's either. That is asked afterwards, or two jobs at once could each stop one of the two.
    pub async fn await_indexes(
        &self,
        catalog: &Catalog,
        job: &Job,
        output: &JobOutput,
        timeout: Duration,
    ) -> Result<bool> {
        let inputs = job.files.iter().filter_map(|id| catalog.tablets.get(&job.tablet)?.files.get(id));
        let freed_bytes: u64 = inputs.map(|file| file.index.size_bytes).sum();
        let is_growth = output.files.iter().map(|file| file.index.size_bytes).sum::<u64>() > freed_bytes;
        let request = AwaitIndexes { tablet: job.tablet, job: job.id, files: output.files.clone(), is_growth };
        let names = catalog.tablets.get(&job.tablet).into_iter().flat_map(|tablet| &tablet.replicas);
        let up = names.filter_map(|name| catalog.members.get(name)).filter(|member| member.state == MemberState::Up);
        let (up, rpc) = (up.collect_vec(), &self.replicas.host.rpc);
        let replies = join_all(up.iter().map(|member| rpc.call(&member.rpc, &request, timeout)).collect_vec()).await;
        let refusal = up.iter().zip(&replies).find_map(|(member, reply)| {
            let Err(CallError::Refused(error)) = reply else { return None };
            let is_full = error.kind == ErrorKind::Invalid(SqlState::DISK_FULL);
            let remedy = "give the delta nodes larger disks, add some, delete rows, or drop a large table";
            is_full.then(|| Error::retry(format!("{} has no room for more key indexes: {remedy}", member.name)))
        });
        let Some(refusal) = refusal else { return Ok(replies.iter().all(Result::is_ok)) };
        for (member, reply) in up.iter().zip(&replies) {
            if reply.is_ok() && rpc.call(&member.rpc, &IsDiskRefusing, timeout).await != Ok(true) {
                return Ok(false);
            }
        }
        Err(refusal)
    }

    /// Waits, for at most `timeout`, until one node has the indexes of the tablets that a bulk load has placed on it.
    pub async fn await_load(&self, node: &Member, load: &Load, placed_at: Lsn, timeout: Duration) -> Result<()> {
        let indexes = load.files_for(&node.name).iter().map(|file| file.index.clone()).collect();
        Ok(self.replicas.host.rpc.call(&node.rpc, &AwaitLoad { placed_at, indexes }, timeout).await?)
    }

    /// Whether a reader at `at` who has been refused for so long may try again, because its snapshot is durably pinned.
    pub fn may_wait(&self, at: Lsn, waited: Duration) -> bool {
        waited < self.replicas.settings.request_timeout
            && self.latest.as_ref().is_some_and(|latest| is_pinned(&latest.borrow(), at))
    }

    /// Whether one of these tablets has no replica that can be reached.
    pub fn is_any_unreachable(&self, catalog: &Catalog, tablets: &[TabletId], at: Lsn) -> bool {
        tablets.iter().any(|&tablet| self.replicas.is_unreachable(catalog, tablet, at))
    }

    async fn ask_one<Q: TabletRequest>(&self, catalog: &Catalog, job: &Job, question: Q) -> Result<Q::Answer> {
        let mut answers = self.ask_all(catalog, job.begun, vec![(job.tablet, question)]).await?;
        Ok(answers.remove(0))
    }

    /// Every answer, asking again for a while where every replica refused.
    pub(crate) async fn ask_all<Q: TabletRequest>(
        &self,
        catalog: &Catalog,
        at: Lsn,
        questions: Vec<(TabletId, Q)>,
    ) -> Result<Vec<Q::Answer>> {
        self.ask_each(catalog, at, questions).await.into_iter().collect()
    }

    /// The same, with the last refusal in place of each answer that did not come.
    pub(crate) async fn ask_each<Q: TabletRequest>(
        &self,
        catalog: &Catalog,
        at: Lsn,
        questions: Vec<(TabletId, Q)>,
    ) -> Vec<Result<Q::Answer>> {
        let settings = &self.replicas.settings;
        let mut deadline = Instant::now() + settings.retry_timeout;
        let mut answers = self.replicas.ask(catalog, at, false, &questions).await;
        let mut has_offered_replay = false;
        loop {
            let refused = answers.iter().positions(|answer| answer.as_ref().is_err_and(Error::is_retry)).collect_vec();
            if refused.is_empty() {
                return answers;
            }
            let latest = self.latest.as_ref().map(|it| it.borrow().clone()).filter(|latest| is_pinned(latest, at));
            if latest.is_some() && !has_offered_replay {
                // The first round may have spent all the time on replicas that are silent.
                deadline = Instant::now() + settings.retry_timeout;
            }
            if Instant::now() >= deadline {
                return answers;
            }
            sleep(self.replicas.host.random.jitter(settings.hedge_after * 4)).await;
            let again = refused.iter().map(|&index| questions[index].clone()).collect_vec();
            let catalog = latest.as_deref().unwrap_or(catalog);
            for (index, answer) in refused.into_iter().zip(self.replicas.ask(catalog, at, true, &again).await) {
                answers[index] = answer;
            }
            has_offered_replay = true;
        }
    }
}

fn table_in(catalog: &Catalog, table: TableId) -> Result<&Arc<Table>> {
    catalog.tables.get(&table).ok_or_else(|| Error::internal(format!("table {table} is not in this catalog")))
}
