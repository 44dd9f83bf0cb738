//! How every other part of Silt talks to the log.
//!
//! A client finds the leader, follows it when it changes, and resends what may have been lost. Its callers share round
//! trips: concurrent snapshots share one read, and concurrent transactions one proposal.
//!
//! - [`link`]: knowing the leader, and getting one request to it
//! - [`commit`]: joining transactions
//! - [`stager`]: transactions too large for one entry
//! - [`table_locks`]: parking a table's other writers
//! - [`durable_pins`]: snapshots that are pinned in the log
//! - [`search`]: the keys that were written, when the ledger has forgotten

mod commit;
mod durable_pins;
mod incoming;
mod link;
mod search;
mod stager;
mod table_locks;

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures::future::OptionFuture;
use parking_lot::Mutex;
use silt_core::catalog::Catalog;
use silt_core::{Error, Lsn, NodeName, Result};
use silt_host::Host;
use silt_host::stall::waiting_for;
use tokio::sync::{mpsc, oneshot, watch};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

use self::commit::GroupCommitter;
pub use self::durable_pins::DurablePin;
use self::durable_pins::HeldPins;
pub use self::incoming::Incoming;
use self::incoming::IncomingTotals;
use self::link::LeaderLink;
pub use self::stager::Stager;
use self::stager::Stagings;
pub use self::table_locks::TableLock;
use crate::commit_delay::{CommitDelay, GroupQueue};
use crate::messages::{FeedPage, GetCatalog, GetCheckpointState, GetReports, GetSnapshot, GetSources, IsResend};
use crate::{
    Accepted, CheckpointState, Feed, FoldEverything, LogSettings, Maintenance, Report, Reports, Snapshot,
    SourcePosition,
};

const MAX_FOLD_WAIT: Duration = Duration::from_secs(30 * 60);
/// Packing or unpacking more than this would stall an async thread.
const INLINE_BYTES: u64 = 256 << 10;

/// Cheap to clone. Its tasks end with the last clone.
#[derive(Clone)]
pub struct LogClient(Arc<ClientState>);

type SnapshotWaiter = oneshot::Sender<Result<Snapshot>>;

struct ClientState {
    link: Arc<LeaderLink>,
    readers: mpsc::Sender<(SnapshotWaiter, CommitDelay)>,
    group_committer: GroupCommitter,
    stagings: Arc<Stagings>,
    incoming: Arc<IncomingTotals>,
    durable_pins: Arc<HeldPins>,
    read_ahead: Mutex<Option<ReadAhead>>,
    _tasks: JoinSet<()>,
}

/// The stretch of the feed after an LSN, on its way.
type ReadAhead = (Lsn, AbortOnDropHandle<Result<Option<FeedPage>>>);

impl LogClient {
    /// Waits until one of the log nodes at `join` answers, and enters its epoch.
    pub async fn connect(host: &Host, join: &[String], settings: LogSettings) -> Self {
        let link = Arc::new(LeaderLink::connect(host.clone(), join, settings).await);
        let (readers, waiting) = GroupQueue::new(link.settings.commit_delay);
        let (group_committer, committing) = GroupCommitter::start(link.clone());
        let stagings = Arc::<Stagings>::default();
        let mut tasks = JoinSet::new();
        tasks.spawn(link.clone().watch_all(join.to_vec()));
        tasks.spawn(share_reads(link.clone(), waiting));
        tasks.spawn(committing);
        tasks.spawn(stagings.clone().tend(link.clone()));
        let (incoming, durable_pins, read_ahead) = Default::default();
        Self(Arc::new(ClientState {
            link,
            readers,
            group_committer,
            stagings,
            incoming,
            durable_pins,
            read_ahead,
            _tasks: tasks,
        }))
    }

    fn link(&self) -> &LeaderLink {
        &self.0.link
    }

    /// Sees everything that was acknowledged, or seen by anyone, before this call.
    pub async fn snapshot(&self) -> Result<Snapshot> {
        self.snapshot_with_delay(CommitDelay::Off).await
    }

    pub async fn snapshot_with_delay(&self, commit_delay: CommitDelay) -> Result<Snapshot> {
        let (reader, read) = oneshot::channel();
        let shared = async {
            self.0.readers.send((reader, commit_delay)).await.ok()?;
            read.await.ok()
        };
        let began = Instant::now();
        let shared = waiting_for(|| format!("a snapshot from {}", self.describe_leader()), shared);
        let result = timeout(self.link().patience(), shared).await.ok().flatten();
        if commit_delay == CommitDelay::Off {
            metrics::histogram!("silt_log_snapshot_seconds").record(began.elapsed());
        }
        result.unwrap_or_else(|| Err(Error::retry("the log has no leader")))
    }

    /// The latest that this node has heard of. It may be stale.
    pub fn latest(&self) -> Snapshot {
        self.link().latest()
    }

    /// The latest catalog that this node has heard of, within milliseconds of each edit.
    pub fn watch(&self) -> watch::Receiver<Arc<Catalog>> {
        self.link().catalog.subscribe()
    }

    /// The leader's name, as far as this node knows.
    pub fn leader(&self) -> Option<NodeName> {
        self.link().leader.borrow().as_ref().map(|leader| leader.name.clone())
    }

    /// For the log of a statement that has stalled.
    fn describe_leader(&self) -> String {
        self.leader()
            .map_or_else(|| "the log, which has no leader".to_owned(), |name| format!("the log's leader {name}"))
    }

    /// What comes after `after`. Waits a little if there is nothing yet.
    pub async fn follow(&self, after: Lsn) -> Result<Feed> {
        let ahead = self.0.read_ahead.lock().take_if(|(from, _)| *from == after);
        let page = match OptionFuture::from(ahead.map(|(_, fetch)| fetch)).await {
            Some(Ok(Ok(page))) => page,
            _ => self.link().follow(after).await?,
        };
        let Some(FeedPage { entries, through, committed }) = page else { return Ok(Feed::Truncated) };
        if through < committed {
            // The caller is behind, and would otherwise leave the network idle while this is unpacked and dealt out.
            let link = self.0.link.clone();
            let fetch = AbortOnDropHandle::new(tokio::spawn(async move { link.follow(through).await }));
            *self.0.read_ahead.lock() = Some((through, fetch));
        }
        let size_bytes = entries.iter().map(|entry| entry.proposal.size_bytes()).sum();
        let unpack = move || entries.iter().map(|it| it.proposal.record(it.lsn, it.at, &it.decisions)).collect();
        let records: Result<_> = self.link().compute(size_bytes, unpack).await;
        Ok(Feed::Records { records: records?, through, committed })
    }

    /// By the time that it returns, [`Self::watch`] may not yet show the edits.
    pub async fn propose(&self, command: Maintenance) -> Result<Accepted> {
        self.link().maintain(command).await
    }

    /// Each source's last committed sequence, by name.
    pub async fn sources(&self) -> Result<Vec<(String, u64)>> {
        self.link().ask(&GetSources).await
    }

    /// Whether the source had committed this sequence before the call.
    pub async fn is_resend(&self, source: SourcePosition) -> Result<bool> {
        self.link().ask(&IsResend(source)).await
    }

    /// Only for the latest cut.
    pub async fn checkpoint_state(&self, lsn: Lsn) -> Result<CheckpointState> {
        self.link().ask(&GetCheckpointState(lsn)).await
    }

    /// For any LSN from the last checkpoint's cut on.
    pub async fn catalog_at(&self, at: Lsn) -> Result<Arc<Catalog>> {
        self.link().ask(&GetCatalog(at)).await
    }

    /// Once it returns, the member is in the catalog as reported.
    pub async fn heartbeat(&self, report: Report) -> Result<()> {
        self.link().ask(&report).await
    }

    /// Where a transaction counts its changes as it gathers them.
    pub fn incoming(&self) -> Incoming {
        Incoming::new(self.0.incoming.clone())
    }

    /// Sends heartbeats until it is dropped. It fills in [`Report::incoming`] and [`Report::ended_pins`].
    pub async fn keep_reporting(&self, mut report: impl FnMut() -> Report + Send) -> Infallible {
        let settings = &self.link().settings;
        let mut leader = self.link().leader.subscribe();
        loop {
            leader.mark_unchanged();
            let mut report = Report { incoming: self.0.incoming.largest(), ..report() };
            report.ended_pins = self.0.durable_pins.ended(&report.member.name, &self.latest().catalog);
            // No retry, and no long wait: the next one is fresher.
            timeout(settings.down_after / 2, self.link().try_leader(&report)).await.ok();
            timeout(settings.report_interval, leader.changed()).await.ok();
        }
    }

    pub async fn reports(&self) -> Result<Reports> {
        self.link().ask(&GetReports).await
    }

    /// `CHECKPOINT`.
    pub async fn fold_everything(&self) -> Result<()> {
        let (request, began) = (FoldEverything { through: self.snapshot().await?.lsn }, Instant::now());
        while !waiting_for(|| "the delta to be folded".to_owned(), self.link().ask(&request)).await? {
            if began.elapsed() > MAX_FOLD_WAIT {
                return Err(Error::retry("the fold is taking too long; is the object store away?"));
            }
            sleep(link::RETRY_PAUSE).await;
        }
        Ok(())
    }
}

/// Serves all who are waiting with one read. It starts after they asked, so whoever comes meanwhile waits for the next.
async fn share_reads(link: Arc<LeaderLink>, mut waiting: GroupQueue<SnapshotWaiter>) {
    while let Some(readers) = waiting.next().await {
        let snapshot = link.ask(&GetSnapshot { known: link.known_lsn() }).await.map(|news| {
            link.learn(news);
            link.latest()
        });
        readers.into_iter().for_each(|reader| drop(reader.send(snapshot.clone())));
    }
}
