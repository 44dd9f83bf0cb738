//! A delta node: the thin shell around its tablets.
//!
//! ```text
//! log ──▶ dispatcher ──▶ a mailbox for each tablet ──▶ workers ──▶ tablets ◀── reads (serve)
//!            └──▶ indexes, fetched ahead of their swap              ▲
//!                                 upkeep: count, release, spill ────┘
//! ```
//!
//! Its disk is only a cache. There is one way to recover from anything, be it a start, a truncated log, a newly placed
//! tablet or a damaged file: rebuild from the last checkpoint, and follow the log from there ([`catch_up`]).

mod accounts;
mod backlogs;
mod bitmaps;
mod catch_up;
mod cold_reads;
mod damage;
mod departures;
mod disk_room;
mod dispatcher;
mod health;
mod index_merges;
mod indexes;
mod mailbox;
mod pack_writer;
mod peeks;
mod progress;
mod rehydrations;
mod reindex;
mod replay;
mod replies;
mod rest;
mod restore;
mod saved_steps;
mod serve;
mod settling;
mod spill;
mod spilled_runs;
pub(crate) mod staged;
mod store_link;
pub(crate) mod tail;
mod upkeep;
mod watched_disk;
mod workers;

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use silt_core::catalog::{self, Catalog, Member, MemberState};
use silt_core::{Epoch, Error, JobId, Lsn, NodeName, Result, TabletId};
use silt_host::rpc::Routes;
use silt_host::{Host, watch};
use silt_log::{DeltaReport, Feed, FilteredFeed, LogClient, Report};
use silt_part::Vector;
use silt_store::Store;
use tokio_util::task::AbortOnDropHandle;

use self::departures::Departures;
use self::disk_room::IndexWaiter;
use self::health::DeltaHealth;
use self::index_merges::IndexMerges;
use self::indexes::Indexes;
use self::mailbox::{DirtySet, Mailbox, Purpose};
use self::progress::ReadProgress;
use self::rehydrations::Rehydrations;
pub use self::replay::{Replay, ReplayedJob};
use self::replies::ReplyMemory;
use self::spill::Scratch;
use self::spilled_runs::ResidentChunks;
use self::staged::StagedBatches;
use self::watched_disk::DiskCalls;
pub use self::workers::FOREGROUND_THREADS;
use self::workers::Workers;
use crate::checkpoint::{CarriedTablet, SettledTablet};
use crate::settings::RETRY_INTERVAL;
use crate::tablet::{DeltaTablet, Found, Slice};
use crate::{DeltaSettings, Want};

/// What a delta node needs of the log. A test can stand in for it.
pub trait LogFeed: Send + Sync + 'static {
    /// A recent catalog.
    fn catalog(&self) -> Arc<Catalog>;
    /// An LSN that covers all that was committed before the call. A stand-in whose feed never lags need not say.
    fn end(&self) -> impl Future<Output = Result<Lsn>> + Send {
        std::future::ready(Ok(Lsn::ZERO))
    }
    /// The catalog at an LSN that no checkpoint has passed. A stand-in that has no pins is never asked.
    fn catalog_at(&self, at: Lsn) -> impl Future<Output = Result<Arc<Catalog>>> + Send {
        std::future::ready(Err(Error::retry(format!("the catalog at {at} is not kept"))))
    }
    /// What comes after `after`. Waits a little if there is nothing yet.
    fn follow(&self, after: Lsn) -> impl Future<Output = Result<Feed>> + Send;
    /// The same, perhaps without the writes to tablets that were not on this node at the time.
    fn follow_for(&self, _node: &NodeName, after: Lsn) -> impl Future<Output = Result<FilteredFeed>> + Send {
        async move { self.follow(after).await.map(FilteredFeed::from) }
    }
    /// The delta nodes that the leader does not wait for. A stand-in waits for all.
    fn given_up(&self) -> impl Future<Output = Result<Vec<NodeName>>> + Send {
        std::future::ready(Ok(Vec::new()))
    }
    /// Sends heartbeats until it is dropped.
    fn keep_reporting(&self, report: impl FnMut() -> Report + Send) -> impl Future<Output = Infallible> + Send;
}

impl LogFeed for LogClient {
    fn catalog(&self) -> Arc<Catalog> {
        self.latest().catalog
    }

    async fn end(&self) -> Result<Lsn> {
        Ok(self.snapshot().await?.lsn)
    }

    async fn catalog_at(&self, at: Lsn) -> Result<Arc<Catalog>> {
        self.catalog_at(at).await
    }

    async fn follow(&self, after: Lsn) -> Result<Feed> {
        self.follow(after).await
    }

    async fn follow_for(&self, node: &NodeName, after: Lsn) -> Result<FilteredFeed> {
        self.follow_for(node, after).await
    }

    async fn given_up(&self) -> Result<Vec<NodeName>> {
        Ok(self.reports().await?.given_up)
    }

    async fn keep_reporting(&self, report: impl FnMut() -> Report + Send) -> Infallible {
        self.keep_reporting(report).await
    }
}

#[derive(Clone)]
pub struct DeltaNode(Arc<DeltaState>);

impl DeltaNode {
    /// Adds the node's handlers to `routes`. The future does the rest, and dropping it is a crash.
    pub fn start<L: LogFeed>(
        host: &Host,
        store: Store,
        log: L,
        member: Member,
        settings: DeltaSettings,
        routes: &mut Routes,
    ) -> (Self, impl Future<Output = Infallible> + Send + use<L>) {
        let node = Arc::new(DeltaState::new(host, store.windowed(), member.name.clone(), &log.catalog(), settings));
        serve::add_routes(&node, routes);
        let handle = Self(node.clone());
        let running = async move {
            let scratch = node.scratch.clone();
            node.host.cores.foreground(move || scratch.remove_leftovers()).await;
            // The loops below grow with the tablets and their files, and must not make the node seem down.
            let log = Arc::new(log);
            let (reporter, feed) = (node.clone(), log.clone());
            let reporting = tokio::spawn(async move { feed.keep_reporting(|| reporter.report(&member)).await });
            let log = &*log;
            tokio::select! {
                biased;
                Err(failure) = AbortOnDropHandle::new(reporting) => panic!("heartbeats have stopped: {failure}"),
                never = health::run(&node, log) => never,
                never = node.workers.run(&node.host.cores, |it| node.check_worth_waiting(log, &IndexWaiter::applying(it))) => never,
                never = rehydrations::run(&node, log) => never,
                never = departures::run(&node, log) => never,
                never = catch_up::find_end(&node, log) => never,
                never = upkeep::run(&node) => never,
                never = index_merges::run(&node, log) => never,
                never = store_link::watch(&node) => never,
                never = catch_up::follow_for_ever(&node, log) => never,
            }
        };
        (handle, running)
    }

    /// Whether it has caught up with the log, for every tablet that is placed on it.
    pub fn is_up(&self) -> bool {
        self.0.is_up()
    }

    /// It is never `Down`, which to whoever starts the node would mean that it does not run.
    pub fn state(&self) -> MemberState {
        self.0.state()
    }

    /// How far it has read the log for the tablets that it serves.
    pub fn served_through(&self) -> Lsn {
        self.0.served.borrow().through
    }

    /// From now on it reports that it is draining, so that its tablets are moved. It serves each until it has gone.
    pub fn retire(&self) {
        self.0.is_retiring.store(true, Ordering::Relaxed);
    }

    /// Columns of a sealed chunk, for a job that runs on this node: what a fetch would give, but with nothing copied.
    /// `None` if it cannot give them at once.
    pub async fn columns(&self, tablet: TabletId, at: Lsn, rows: Want) -> Option<Vec<Vector>> {
        let mailbox = self.0.served.borrow().mailboxes.get(&tablet).cloned()?;
        let read = move || match mailbox.read(|tablet| tablet.fetch(at, &rows)).ok()? {
            Found::Rows(slices) => mailbox.check_disk(slices.into_iter().map(Slice::load).collect()).ok(),
            Found::Ready(_) => None,
        };
        self.0.host.cores.foreground(read).await
    }

    /// Begins to replay these tablets from the last checkpoint to the present. They need not be placed on this node.
    pub async fn replay(&self, log: &impl LogFeed, tablets: &[Arc<catalog::Tablet>]) -> Result<Replay> {
        let end = log.end().await?;
        Replay::start(&self.0, log, tablets, log.catalog().checkpoint.as_ref(), end).await
    }

    /// Applies the saved log of a carried tablet, and writes the result in packs of this load.
    pub async fn settle(&self, log: &impl LogFeed, carried: CarriedTablet, load: JobId) -> Result<SettledTablet> {
        settling::settle(&self.0, log, carried, load).await
    }

    pub fn job_memory_bytes(&self) -> u64 {
        self.0.settings.job_memory_bytes
    }

    /// What the delta took at the last upkeep, in memory and on disk.
    pub fn used_bytes(&self) -> u64 {
        self.0.status.lock().report.used_bytes
    }

    /// Every tablet that it holds had applied this much at the last upkeep.
    pub fn applied(&self) -> Lsn {
        self.0.status.lock().report.applied
    }
}

pub(crate) struct DeltaState {
    pub host: Host,
    pub store: Store,
    pub epoch: Epoch,
    pub settings: DeltaSettings,
    pub indexes: Indexes,
    index_merges: IndexMerges,
    /// The catalog before the log's first entry.
    genesis: Catalog,
    name: NodeName,
    pub scratch: Arc<Scratch>,
    resident_chunks: Arc<ResidentChunks>,
    staging: StagedBatches,
    rehydrations: Rehydrations,
    departures: Departures,
    replies: ReplyMemory,
    peeks: peeks::PeekTurns,
    workers: Arc<Workers>,
    served: watch::Sender<Served>,
    /// The highest LSN that anyone has waited for.
    awaited: watch::Sender<Lsn>,
    /// The mailboxes that upkeep must look at, including those that are still being rebuilt.
    dirty: Arc<DirtySet>,
    /// Some tablet has failed since the dispatcher last looked.
    may_lack_tablets: AtomicBool,
    /// How many queries have asked for a tablet that is [set aside](damage) to be tried again.
    tries_asked: AtomicU64,
    /// Where the log truly ended when the node started. A log node that is itself replaying knows less.
    first_end: OnceLock<Lsn>,
    pub read_progress: ReadProgress,
    status: Mutex<DeltaStatus>,
    health: watch::Sender<DeltaHealth>,
    disk_calls: Arc<DiskCalls>,
    /// As [last measured](Self::measure_index_room).
    index_room_bytes: AtomicU64,
    is_retiring: AtomicBool,
    lacks_store: watch::Sender<bool>,
}

/// What readers see. It changes as a whole, so a mailbox found here has been given all its work up to `through`.
struct Served {
    through: Lsn,
    /// Retired ones too, until the horizon passes them.
    mailboxes: BTreeMap<TabletId, Arc<Mailbox>>,
    /// Why each of the tablets that are [set aside](damage) cannot be read.
    damaged: BTreeMap<TabletId, Error>,
    /// How many of [`DeltaState::tries_asked`] have had their try.
    tries_answered: u64,
    /// Why no tablet can be read, if the last checkpoint's manifest is missing or damaged.
    lost_manifest: Option<Error>,
    horizon: Lsn,
    /// The LSN of the last checkpoint that had finished by `through`.
    last_checkpoint: Lsn,
    /// The node is up once it has applied this much. Unknown while any tablet that is placed on it is missing.
    up_at: Option<Lsn>,
    /// Where the log ended when it was first read after a rebuild of everything.
    in_step_at: Option<Lsn>,
}

impl Served {
    const NOTHING: Self = Self {
        through: Lsn::ZERO,
        mailboxes: BTreeMap::new(),
        damaged: BTreeMap::new(),
        tries_answered: 0,
        lost_manifest: None,
        horizon: Lsn::ZERO,
        last_checkpoint: Lsn::ZERO,
        up_at: None,
        in_step_at: None,
    };
}

#[derive(Clone)]
struct DeltaStatus {
    /// Whether it has caught up with every tablet that is placed on it. It may have stalled since.
    is_up: bool,
    /// Whether the node has caught up since it was last rebuilt. Until then its lag must not cause backpressure,
    /// because it is only replaying what other replicas have applied.
    is_in_step: bool,
    /// Whether the last upkeep had chunks to spill, and the disk refused them.
    cannot_spill: bool,
    report: DeltaReport,
}

impl DeltaState {
    fn new(host: &Host, store: Store, name: NodeName, catalog: &Catalog, settings: DeltaSettings) -> Self {
        let disk_calls = Arc::<DiskCalls>::default();
        let host = &Host { disk: disk_calls.watch(host.disk.clone()), ..host.clone() };
        let scratch = Arc::new(Scratch::new(host.disk.clone(), host.random.next_u64()));
        let report = DeltaReport {
            applied: Lsn::ZERO,
            budget_bytes: settings.budget_bytes,
            used_bytes: 0,
            heaviest: Vec::new(),
            unspillable_bytes: 0,
            unspillable_budget_bytes: settings.unspillable_bytes,
            job_memory_bytes: settings.job_memory_bytes,
        };
        Self {
            host: host.clone(),
            indexes: Indexes::new(host, store.clone(), &settings, scratch.cold_reads.clone()),
            index_merges: IndexMerges::default(),
            resident_chunks: Arc::new(ResidentChunks::new(
                scratch.clone(),
                settings.chunk_memory_bytes,
                settings.spill_cache_bytes,
            )),
            staging: StagedBatches::new(scratch.clone(), settings.staged_memory_bytes),
            workers: Arc::new(Workers::new(settings.queue_bytes)),
            rehydrations: Rehydrations::default(),
            departures: Departures::default(),
            replies: ReplyMemory::new(&settings),
            peeks: peeks::PeekTurns::default(),
            served: watch::Sender::new(Served::NOTHING),
            awaited: watch::Sender::new(Lsn::ZERO),
            dirty: Arc::default(),
            may_lack_tablets: AtomicBool::new(false),
            first_end: OnceLock::new(),
            read_progress: ReadProgress::new(),
            status: Mutex::new(DeltaStatus { is_up: false, is_in_step: false, cannot_spill: false, report }),
            health: watch::Sender::new(DeltaHealth::Working(Lsn::ZERO)),
            disk_calls,
            index_room_bytes: AtomicU64::new(0),
            tries_asked: AtomicU64::new(0),
            is_retiring: AtomicBool::new(false),
            lacks_store: watch::Sender::new(false),
            store,
            name,
            epoch: catalog.epoch,
            genesis: Catalog { rules: catalog.rules, ..Catalog::new(catalog.epoch) },
            scratch,
            settings,
        }
    }

    fn is_up(&self) -> bool {
        let (health, status) = (self.health(), self.status.lock());
        status.is_up && matches!(health, DeltaHealth::Working(up_at) if status.report.applied >= up_at)
    }

    fn report(&self, member: &Member) -> Report {
        let DeltaStatus { is_in_step, report, .. } = self.status.lock().clone();
        let (health, state) = (self.health(), self.state());
        let (has_failed, is_draining) = (health == DeltaHealth::DiskFailed, state == MemberState::Draining);
        // A draining node's budgets would bind writers like those of a node that is up.
        let has_figures = is_in_step && (!is_draining || matches!(health, DeltaHealth::Working(_)));
        let state = if has_failed && !is_draining { MemberState::Down } else { state };
        Report {
            // With none, neither checkpoints nor the collection of objects wait for this node.
            progress: (!has_failed).then(|| self.progress(report.applied)),
            delta: has_figures.then_some(report),
            backlogs: self.workers.backlogs.report(),
            lacks_store: *self.lacks_store.borrow(),
            disk: Some(self.disk_report()),
            ..Report::new(Member { state, ..member.clone() })
        }
    }

    fn state(&self) -> MemberState {
        match (self.is_retiring.load(Ordering::Relaxed), self.is_up()) {
            (true, _) => MemberState::Draining,
            (false, true) => MemberState::Up,
            (false, false) => MemberState::Starting,
        }
    }

    /// Without a tablet, the mailbox waits for its parent's split to bring one.
    pub fn new_mailbox(&self, entry: &catalog::Tablet, tablet: Option<DeltaTablet>, purpose: Purpose) -> Arc<Mailbox> {
        Mailbox::new(entry, tablet, purpose, self.dirty.clone(), self.resident_chunks.clone())
    }

    /// Waits for a tablet that is not served. The error is `Corrupt` only if the store lacks something that it needs.
    async fn apply_through(&self, mailbox: &Arc<Mailbox>, at: Lsn) -> Result<()> {
        self.workers.prioritize([mailbox].into_iter(), at);
        mailbox.reach(at).await.map_err(|error| mailbox.damage_in_store().unwrap_or(error))
    }

    /// Waits until these tablets have applied `at`.
    pub async fn reach(&self, at: Lsn, tablets: Vec<TabletId>) -> Result<Vec<Result<Arc<Mailbox>>>> {
        let reaching = async {
            let mut mailboxes = self.mailboxes_through(at, &tablets).await;
            self.workers.prioritize(mailboxes.iter().flatten(), at);
            for entry in &mut mailboxes {
                if let Ok(mailbox) = entry
                    && let Err(error) = mailbox.reach(at).await
                {
                    *entry = Err(error);
                }
            }
            mailboxes
        };
        let why = tokio::select! {
            biased;
            mailboxes = reaching => return Ok(mailboxes),
            error = self.until_manifest_is_lost(), if !tablets.is_empty() => {
                return Ok(tablets.iter().map(|_| Err(error.clone())).collect());
            }
            () = tokio::time::sleep(self.settings.read_timeout) => "",
            () = self.until_hopeless() => ", because its disk has failed",
        };
        Err(Error::retry(format!("{} has yet to apply LSN {at}{why}", self.name)))
    }

    /// Waits until these tablets have been given all their events up to `at`.
    async fn mailboxes_through(&self, at: Lsn, tablets: &[TabletId]) -> Vec<Result<Arc<Mailbox>>> {
        let absent = |id| Error::retry(format!("{} does not hold tablet {id}", self.name));
        let find = |served: &Served| {
            Vec::from_iter(tablets.iter().map(|id| match served.damaged.get(id) {
                Some(error) => Err(error.clone()),
                None => served.mailboxes.get(id).cloned().ok_or_else(|| absent(id)),
            }))
        };
        self.once_through(at, find).await
    }

    /// Lets readers wait for the rebuild again.
    fn forget_lost_manifest(&self) {
        self.served.send_if_modified(|served| served.lost_manifest.take().is_some());
    }

    async fn until_manifest_is_lost(&self) -> Error {
        let mut receiver = self.served.subscribe();
        loop {
            if let Some(error) = receiver.borrow_and_update().lost_manifest.clone() {
                return error;
            }
            receiver.changed().await.expect("the node has the sender");
        }
    }

    /// Looks at what is served, at a moment when the dispatcher has got to `at`.
    async fn once_through<T>(&self, at: Lsn, look: impl Fn(&Served) -> T) -> T {
        let mut receiver = self.served.subscribe();
        loop {
            {
                let served = receiver.borrow_and_update();
                if served.through >= at {
                    return look(&served);
                }
            }
            self.awaited.send_if_modified(|awaited| {
                let is_higher = at > *awaited;
                *awaited = at.max(*awaited);
                is_higher
            });
            receiver.changed().await.expect("the node has the sender");
        }
    }

    /// Before trying the log or the store again.
    pub async fn pause(&self) {
        tokio::time::sleep(self.host.random.jitter(RETRY_INTERVAL)).await;
    }
}
