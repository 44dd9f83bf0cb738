//! How every other part of Silt talks to the log.
//!
//! A client finds the leader, follows it when it changes, and resends what may have been lost. Its callers share round
//! trips: concurrent snapshots share one read, and concurrent transactions share one proposal.
//!
//! - [`link`] knows the leader, and gets one request to it.
//! - [`watch`] keeps up with the leader and the catalog, and [`catch_up`] downloads what is too large for that.
//! - [`feed`] reads the committed entries, and [`routing`] chooses the follower to read from.
//! - [`commit`] does group commit.
//! - [`stager`] sends ahead the transactions that are too large for one entry.
//! - [`table_locks`] makes a table's other writers wait.
//! - [`durable_pins`] records pinned snapshots in the log.
//! - [`loads`] keeps this node's loads open in the log.
//! - [`recent_ends`] tells whether this node is caught up.
//! - [`search`] finds the keys that were written, once the state machine has forgotten them.

mod catch_up;
mod cluster_tasks;
mod commit;
mod durable_pins;
mod feed;
mod incoming;
mod leader_clock;
mod link;
mod loads;
mod mirrors;
mod recent_ends;
mod routing;
mod search;
mod stager;
mod table_locks;
mod watch;

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use silt_core::catalog::{Catalog, Member, MemberState, Role};
use silt_core::{Error, Lsn, NodeName, Result};
use silt_host::Host;
use silt_host::stall::waiting_for;
use tokio::sync::{mpsc, oneshot};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};

pub use self::cluster_tasks::TaskWorkers;
use self::commit::GroupCommitter;
pub use self::durable_pins::DurablePin;
use self::durable_pins::HeldPins;
use self::feed::{FeedReader, ReadAhead};
pub use self::incoming::Incoming;
use self::incoming::IncomingTotals;
use self::link::LeaderLink;
use self::loads::HeldLoads;
pub use self::loads::OpenLoad;
use self::mirrors::HeldMirrors;
pub use self::recent_ends::RecentEnds;
pub use self::search::SearchExtent;
pub use self::stager::Stager;
use self::stager::Stagings;
pub use self::table_locks::TableLock;
use crate::messages::{GetCatalog, GetCheckpointState, GetOffsets, GetReports, GetSources, IsResend, SnapshotPurpose};
use crate::{
    Accepted, CheckpointState, FoldEverything, LogSettings, Maintenance, RenewLease, Report, Reports, Snapshot,
    SourcePosition, VacuumTable,
};

/// When this many callers are queued for a snapshot, further ones wait.
const MAX_SNAPSHOT_WAITERS: usize = 4096;
const MAX_FOLD_WAIT: Duration = Duration::from_secs(30 * 60);
/// Compressing or decompressing more than this would stall an async thread.
const INLINE_BYTES: u64 = 256 << 10;

/// Cheap to clone. Its tasks end with the last clone.
#[derive(Clone)]
pub struct LogClient(Arc<ClientState>);

type SnapshotWaiter = oneshot::Sender<Result<Snapshot>>;
type SnapshotQueue = mpsc::Sender<SnapshotWaiter>;

struct ClientState {
    link: Arc<LeaderLink>,
    readers: SnapshotQueue,
    /// Their snapshots can wait for the log's disks, so they share none with readers.
    writers: SnapshotQueue,
    group_committer: GroupCommitter,
    stagings: Arc<Stagings>,
    incoming: Arc<IncomingTotals>,
    durable_pins: Arc<HeldPins>,
    feed: Arc<FeedReader>,
    loads: Arc<HeldLoads>,
    mirrors: HeldMirrors,
    recent_ends: RecentEnds,
    read_ahead: Mutex<Option<ReadAhead>>,
    /// Whether a snapshot has shown that no sequence is left [to be joined](Catalog::needs_joining). None can come after that.
    has_counters: AtomicBool,
    _tasks: JoinSet<()>,
}

impl LogClient {
    /// Waits until one of the log nodes at `join` answers, and enters its epoch.
    pub async fn connect(host: &Host, join: &[String], settings: LogSettings) -> Self {
        let (view, snapshot) = watch::first_contact(host, join).await;
        let link = Arc::new(LeaderLink::new(host.clone(), settings, view, snapshot));
        let (group_committer, committing) = GroupCommitter::start(link.clone());
        let stagings = Arc::<Stagings>::default();
        let mut tasks = JoinSet::new();
        tasks.spawn(link.clone().watch_all(join.to_vec()));
        tasks.spawn(link.clone().keep_catching_up());
        let [readers, writers] = [SnapshotPurpose::Read, SnapshotPurpose::Write].map(|purpose| {
            let (queue, waiting) = mpsc::channel(MAX_SNAPSHOT_WAITERS);
            tasks.spawn(share_reads(link.clone(), waiting, purpose));
            queue
        });
        tasks.spawn(committing);
        tasks.spawn(stagings.clone().renew_stagings(link.clone()));

        Self(Arc::new(ClientState {
            feed: Arc::new(FeedReader::new(link.clone())),
            recent_ends: RecentEnds::new(link.settings.down_after),
            link,
            readers,
            writers,
            group_committer,
            stagings,
            incoming: Arc::default(),
            durable_pins: Arc::default(),
            loads: Arc::default(),
            mirrors: HeldMirrors::default(),
            read_ahead: Mutex::default(),
            has_counters: AtomicBool::new(false),
            _tasks: tasks,
        }))
    }

    fn link(&self) -> &LeaderLink {
        &self.0.link
    }

    /// A linearizable snapshot: it sees everything that was acknowledged, or seen by anyone, before this call.
    pub async fn snapshot(&self) -> Result<Snapshot> {
        self.joined_snapshot(&self.0.readers).await
    }

    /// A snapshot that also sees each commit that was reported as in doubt before this call, unless that never takes effect.
    pub async fn snapshot_for_write(&self) -> Result<Snapshot> {
        self.joined_snapshot(&self.0.writers).await
    }

    /// The first snapshot after an upgrade has the old sequences joined, so no statement ever sees them.
    async fn joined_snapshot(&self, queue: &SnapshotQueue) -> Result<Snapshot> {
        loop {
            let had_counters = self.has_counters();
            let snapshot = self.shared_snapshot(queue).await?;
            if had_counters {
                return Ok(snapshot);
            } else if !snapshot.catalog.needs_joining() {
                self.0.has_counters.store(true, Ordering::Release);
                return Ok(snapshot);
            }
            let joined = Box::pin(self.propose(Maintenance::JoinSequences)).await;
            joined.map_err(|error| {
                Error::retry(format!("the log has yet to upgrade the sequences: {}", error.message))
            })?;
        }
    }

    /// Whether the log is known to have no sequence from before data version 18.
    pub fn has_counters(&self) -> bool {
        self.0.has_counters.load(Ordering::Acquire)
    }

    async fn shared_snapshot(&self, queue: &SnapshotQueue) -> Result<Snapshot> {
        let (reader, read) = oneshot::channel();
        let shared = async {
            queue.send(reader).await.ok()?;
            read.await.ok()
        };
        let began = Instant::now();
        let shared = waiting_for(|| format!("a snapshot from {}", self.describe_leader()), shared);
        let result = timeout(self.link().request_timeout(), shared).await.ok().flatten();
        metrics::histogram!("silt_log_snapshot_seconds").record(began.elapsed());
        result.unwrap_or_else(|| Err(Error::retry("the log has no leader")))
    }

    /// The latest snapshot that this node has heard of. It may be stale.
    pub fn latest(&self) -> Snapshot {
        self.link().latest()
    }

    /// The latest catalog that this node has heard of, within milliseconds of each edit. In a cluster of
    /// hundreds of nodes, it is about a tenth of a second.
    pub fn watch(&self) -> silt_host::watch::Receiver<Arc<Catalog>> {
        self.link().catalog.subscribe()
    }

    /// The leader's name, as far as this node knows.
    pub fn leader(&self) -> Option<NodeName> {
        self.link().leader.borrow().as_ref().map(|leader| leader.name.clone())
    }

    /// Names the leader, for the message that is logged when a statement stalls.
    fn describe_leader(&self) -> String {
        self.leader()
            .map_or_else(|| "the log, which has no leader".to_owned(), |name| format!("the log's leader {name}"))
    }

    /// Proposes a maintenance command. When this returns, [`Self::watch`] may not show its edits yet.
    pub async fn propose(&self, command: Maintenance) -> Result<Accepted> {
        self.link().maintain(command).await
    }

    /// Proposes a command that only the leader may give, and gives up once this client has heard that `me` is not that node. A
    /// deposed leader's client can hear of its successor before its Raft does, and would otherwise send the command there.
    pub async fn propose_as_leader(&self, me: &NodeName, command: Maintenance) -> Result<Accepted> {
        let mut leader = self.link().leader.subscribe();
        tokio::select! {
            biased;
            _ = leader.wait_for(|leader| leader.as_ref().is_none_or(|leader| leader.name != *me)) => {
                Err(Error::outcome_unknown(format!("{me} does not lead the log")))
            }
            outcome = self.propose(command) => outcome,
        }
    }

    /// Each source's last committed sequence, by name.
    pub async fn sources(&self) -> Result<Vec<(String, u64)>> {
        Ok(self.source_progress().await?.into_iter().map(|source| (source.name, source.sequence)).collect())
    }

    /// The same, and how far a restore from the bucket would have each.
    pub async fn source_progress(&self) -> Result<Vec<crate::SourceProgress>> {
        self.link().ask(&GetSources).await
    }

    /// What a task has committed by [`Op::SetOffsets`](crate::Op::SetOffsets).
    pub async fn offsets(&self, task: silt_core::ClusterTaskId) -> Result<Vec<(String, u64)>> {
        self.link().ask(&GetOffsets(task)).await
    }

    /// Whether the source had committed this sequence before the call.
    pub async fn is_resend(&self, source: SourcePosition) -> Result<bool> {
        self.link().ask(&IsResend(source)).await
    }

    /// The state at the checkpoint that began at `lsn`, which must be the latest to have begun.
    pub async fn checkpoint_state(&self, lsn: Lsn) -> Result<CheckpointState> {
        self.link().ask(&GetCheckpointState(lsn)).await
    }

    /// The catalog at any LSN from the last finished checkpoint on.
    pub async fn catalog_at(&self, at: Lsn) -> Result<Arc<Catalog>> {
        self.link().ask(&GetCatalog(at)).await
    }

    /// Once it returns, the member is in the catalog as reported.
    pub async fn heartbeat(&self, report: Report) -> Result<()> {
        self.link().ask(&report).await.map(drop)
    }

    /// It learns only while this client is [sending heartbeats](Self::keep_reporting).
    pub fn recent_ends(&self) -> RecentEnds {
        self.0.recent_ends.clone()
    }

    /// Where a transaction counts its changes as it gathers them.
    pub fn incoming(&self) -> Incoming {
        Incoming::new(self.0.incoming.clone())
    }

    /// Where this node's sources note their progress.
    pub fn mirrors(&self) -> &HeldMirrors {
        &self.0.mirrors
    }

    /// Sends heartbeats until it is dropped. It fills in what they say of incoming changes, pins and loads.
    pub async fn keep_reporting(&self, mut report: impl FnMut() -> Report + Send) -> Infallible {
        let settings = &self.link().settings;
        let mut leader = self.link().leader.subscribe();
        let mut had_twin = false;
        loop {
            leader.mark_unchanged();
            let mut report = Report { incoming: self.0.incoming.largest(), ..report() };
            let catalog = self.latest().catalog;
            let twin =
                catalog.twin_of(&report.member).filter(|it| it.state != MemberState::Down && it.role != Role::Log);
            if let Some(Member { name, rpc, .. }) = twin.filter(|_| !had_twin) {
                tracing::warn!("the node at {rpc} is also called {name}, so this one stands by until that is silent");
            }
            had_twin = twin.is_some();
            report.ended_pins = self.0.durable_pins.ended(&report.member.name, &catalog);
            self.link().routing.lock().rank = rank_among_peers(&catalog, &report.member);
            self.0.mirrors.forget_moved(&report.member.name, &catalog);
            report.mirrors = self.0.mirrors.all();
            report.loads = self.0.loads.running();
            report.ended_loads = self.0.loads.ended(&report.member.name, &catalog);
            // A heartbeat is neither retried nor awaited for long, because the next one is fresher.
            let asked = Instant::now();
            if let Ok(Ok(Some(end))) = timeout(settings.down_after / 2, self.link().try_leader(&report)).await {
                self.0.recent_ends.add(asked, end);
            }
            timeout(settings.report_interval, leader.changed()).await.ok();
        }
    }

    pub async fn reports(&self) -> Result<Reports> {
        self.link().ask(&GetReports).await
    }

    /// Carries out the `CHECKPOINT` statement: waits until every write so far has been folded into files.
    pub async fn fold_everything(&self) -> Result<()> {
        let request = FoldEverything { through: self.snapshot().await?.lsn };
        let began = Instant::now();
        while !waiting_for(|| "the delta to be folded".to_owned(), self.link().ask(&request)).await? {
            if began.elapsed() > MAX_FOLD_WAIT {
                return Err(Error::retry("the fold is taking too long; is the object store away?"));
            }
            sleep(link::RETRY_PAUSE).await;
        }
        Ok(())
    }

    /// Waits until no file or chunk of the table has a row that is dead now.
    pub async fn vacuum(&self, table: silt_core::TableId) -> Result<()> {
        let snapshot = self.snapshot().await?;
        let request = VacuumTable { table, through: snapshot.lsn, next_job: snapshot.catalog.next.job };
        let (mut fewest_left, mut last_step) = (u64::MAX, Instant::now());
        while let steps_left @ 1.. = self.link().ask(&request).await? {
            if steps_left < fewest_left {
                (fewest_left, last_step) = (steps_left, Instant::now());
                silt_host::stall::note_progress();
            } else if last_step.elapsed() > MAX_FOLD_WAIT {
                return Err(Error::retry("the rewrite is taking too long; is the object store away?"));
            }
            waiting_for(|| "dead rows to be rewritten".to_owned(), sleep(5 * link::RETRY_PAUSE)).await;
        }
        Ok(())
    }

    /// Asks the leader to renew its lease on the bucket now. It does not wait for that.
    pub async fn ask_for_renewal(&self) -> Result<()> {
        self.link().ask(&RenewLease).await
    }
}

/// How many running nodes of the same role come before this one in the catalog.
fn rank_among_peers(catalog: &Catalog, me: &Member) -> usize {
    catalog.members_with(me.role).filter(|peer| peer.name < me.name && peer.state != MemberState::Down).count()
}

/// Serves all the waiting callers with one read. A read must start after its caller asked, so a caller that arrives
/// meanwhile waits for the next one.
async fn share_reads(link: Arc<LeaderLink>, mut waiting: mpsc::Receiver<SnapshotWaiter>, purpose: SnapshotPurpose) {
    let mut readers = Vec::new();
    while waiting.recv_many(&mut readers, MAX_SNAPSHOT_WAITERS).await > 0 {
        let snapshot = link.read(purpose).await.map(|()| link.latest());
        for reader in readers.drain(..) {
            reader.send(snapshot.clone()).ok();
        }
    }
}
