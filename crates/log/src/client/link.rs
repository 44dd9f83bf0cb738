//! Knowing the leader, and getting a request to it.
//!
//! A paused leader breaks no connection, so noticing that it has failed would take a timeout. Instead a client keeps a
//! [long poll](super::watch) open to every log node. As soon as any of them knows of a later leader, calls to the old
//! one are abandoned.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use silt_core::catalog::Catalog;
use silt_core::{Error, ErrorKind, Lsn, Result, TableId};
use silt_host::rpc::{CallError, Request};
use silt_host::{Host, watch};
use tokio::time::{Instant, sleep_until, timeout};

use super::INLINE_BYTES;
use super::leader_clock::LeaderClock;
use super::routing::Routing;
use crate::compression::Compression;
use crate::messages::{
    AdmissionOptions, ClusterView, GetSnapshot, Leader, Propose, Proposed, SeenEntry, SnapshotPurpose, Witnessed,
};
use crate::proposal::{Command, Proposal, ProposalBuilder, ProposalHeader, Reply};
use crate::snapshot::{CatalogDownload, News};
use crate::{Accepted, LogSettings, Maintenance, Snapshot, too_busy};

pub(super) const RETRY_PAUSE: Duration = Duration::from_millis(20);
/// Time for an answer to arrive, beyond what the node may take on purpose.
pub(super) const CALL_MARGIN: Duration = Duration::from_secs(3);
/// A request that the leader keeps queueing is given this many times the usual timeout.
const TIMEOUTS_WHEN_QUEUED: u32 = 6;

/// What became of a proposal that reached the leader.
#[derive(Debug)]
pub(super) enum Delivery {
    Decided(Reply),
    /// A group commit was not logged, because writes to these tables must wait.
    Blocked(Vec<TableId>),
    /// As [`Proposed::Locked`].
    Locked(Vec<bool>),
    /// As [`Proposed::Resent`].
    Resent,
}

pub(super) struct LeaderLink {
    pub host: Host,
    pub settings: LogSettings,
    /// The leader of the highest term heard of.
    pub leader: watch::Sender<Option<Leader>>,
    pub catalog: watch::Sender<Arc<Catalog>>,
    pub connected: Instant,
    pub addresses: Mutex<Vec<String>>,
    pub routing: Mutex<Routing>,
    /// The latest LSN that a reply has named and not brought.
    pub wanted: watch::Sender<Lsn>,
    pub downloaded: watch::Sender<()>,
    known: Mutex<Snapshot>,
    seen: Mutex<SeenEntry>,
    leader_clock: Mutex<LeaderClock>,
}

impl LeaderLink {
    pub fn new(host: Host, settings: LogSettings, view: ClusterView, known: Snapshot) -> Self {
        let ClusterView { leader, addresses, .. } = view;
        let routing = Routing::new(host.random.next_u64() as usize);
        Self {
            host,
            settings,
            leader: watch::Sender::new(leader),
            catalog: watch::Sender::new(known.catalog.clone()),
            connected: Instant::now(),
            known: Mutex::new(known),
            seen: Mutex::new(SeenEntry::START),
            leader_clock: Mutex::default(),
            addresses: Mutex::new(addresses),
            routing: Mutex::new(routing),
            wanted: watch::Sender::new(Lsn::ZERO),
            downloaded: watch::Sender::default(),
        }
    }

    pub fn latest(&self) -> Snapshot {
        self.known.lock().clone()
    }

    pub fn known_lsn(&self) -> Lsn {
        self.known.lock().lsn
    }

    pub fn request_timeout(&self) -> Duration {
        self.settings.request_timeout
    }

    /// Returns the LSN to catch up with, if the news could not bring it.
    pub fn hear(&self, news: News) -> Option<Lsn> {
        match news {
            News::Update(update) => self.learn(CatalogDownload::Edits(update)),
            News::TooMuch(lsn) => return Some(lsn),
        }
        None
    }

    pub fn learn(&self, download: CatalogDownload) {
        let mut known = self.known.lock();
        known.advance(download);
        self.catalog.send_if_modified(|catalog| {
            let has_changed = !Arc::ptr_eq(catalog, &known.catalog);
            *catalog = known.catalog.clone();
            has_changed
        });
    }

    pub fn witnessed<R>(&self, request: R) -> Witnessed<R> {
        Witnessed { seen: *self.seen.lock(), request }
    }

    /// Notes the position that came with a reply.
    pub fn see<T>(&self, (reply, position): (T, SeenEntry)) -> T {
        let mut seen = self.seen.lock();
        if position.lsn > seen.lsn {
            *seen = position;
        }
        reply
    }

    /// Brings the known snapshot up to date, with a linearizable read.
    pub async fn read(&self, purpose: SnapshotPurpose) -> Result<()> {
        let reply = self.ask(&self.witnessed(GetSnapshot { known: self.known_lsn(), purpose })).await?;
        let Some(lsn) = self.hear(self.see(reply)) else { return Ok(()) };
        let caught_up = timeout(self.request_timeout(), self.catch_up_with(lsn)).await;
        caught_up.map_err(|_| Error::retry("this node has yet to catch up with the catalog"))
    }

    /// Ends once a download has brought the known snapshot to this LSN. The download goes on if this is dropped.
    pub async fn catch_up_with(&self, lsn: Lsn) {
        let mut downloaded = self.downloaded.subscribe();
        self.wanted.send_modify(|wanted| *wanted = lsn.max(*wanted));
        downloaded.wait_for(|()| self.known_lsn() >= lsn).await.ok();
    }

    pub fn leader_address(&self) -> Option<String> {
        self.leader.borrow().as_ref().map(|leader| leader.address.clone())
    }

    /// One attempt, abandoned if the leader changes.
    pub async fn try_leader<R: Request>(&self, request: &R) -> Result<R::Reply, CallError> {
        self.try_leader_within(request, self.attempt_timeout()).await
    }

    fn attempt_timeout(&self) -> Duration {
        2 * self.settings.max_admission_delay + CALL_MARGIN
    }

    pub async fn try_leader_within<R: Request>(&self, request: &R, wait: Duration) -> Result<R::Reply, CallError> {
        let mut leader = self.leader.subscribe();
        let address = leader.borrow_and_update().as_ref().map(|leader| leader.address.clone());
        let address = address.ok_or_else(|| CallError::NotSent("the log has no leader yet".into()))?;
        tokio::select! {
            biased;
            reply = self.host.rpc.call(&address, request, wait) => reply,
            _ = leader.changed() => Err(CallError::Lost("the log's leader changed".into())),
        }
    }

    pub async fn pause(&self) {
        timeout(self.host.random.jitter(RETRY_PAUSE), self.leader.subscribe().changed()).await.ok();
    }

    /// Sends an idempotent request to the leader, and retries it until the timeout.
    pub async fn ask<R: Request>(&self, request: &R) -> Result<R::Reply> {
        let began = Instant::now();
        loop {
            match self.try_leader(request).await.map_err(Error::from) {
                Err(error) if error.is_retry() && began.elapsed() < self.request_timeout() => self.pause().await,
                result => return result,
            }
        }
    }

    /// Gets a command into the log at most once. If a reply is lost the proposal is in doubt, and from then on only a
    /// decision of the state machine, or `OutcomeUnknown`, may be returned. By then, the command is either in some node's log or will
    /// [never be](super::leader_clock).
    pub async fn propose(&self, command: Command, body: bytes::Bytes, options: AdmissionOptions) -> Result<Delivery> {
        let id = u128::from(self.host.random.next_u64()) << 64 | u128::from(self.host.random.next_u64());
        let mut header = ProposalHeader { id, after: self.known_lsn(), command };
        let mut request = Propose { proposal: Proposal::new(&header, body), options, in_doubt: false, deadline: None };
        let began = Instant::now();
        let mut time_limit = self.request_timeout();
        let mut lost_copies_expire = began;
        loop {
            request.deadline = self.leader_clock.lock().deadline(self.attempt_timeout());
            let expires = Instant::now() + self.attempt_timeout();
            let error = match self.try_leader(&self.witnessed(request.clone())).await.map(|reply| self.see(reply)) {
                Ok(Proposed::Decided(Reply::Expired)) if request.in_doubt => {
                    return Err(Error::outcome_unknown("the log was away for too long to tell whether this committed"));
                }
                Ok(Proposed::Decided(Reply::Expired)) => {
                    // No other copy exists, so this one can safely be given a later `after`.
                    self.read(SnapshotPurpose::Read).await?;
                    header.after = self.known_lsn();
                    request.proposal = Proposal::new(&header, request.proposal.body);
                    Error::retry("this node has fallen behind the log")
                }
                Ok(Proposed::Decided(reply)) => return Ok(Delivery::Decided(reply)),
                Ok(Proposed::Resent) => return Ok(Delivery::Resent),
                Ok(Proposed::Blocked(tables)) if !request.in_doubt => return Ok(Delivery::Blocked(tables)),
                Ok(Proposed::Locked(locked)) if !request.in_doubt => return Ok(Delivery::Locked(locked)),
                Ok(Proposed::Blocked(_) | Proposed::Locked(_) | Proposed::Later) => {
                    time_limit =
                        (began.elapsed() + self.request_timeout()).min(TIMEOUTS_WHEN_QUEUED * self.request_timeout());
                    too_busy()
                }
                Ok(Proposed::Late(reading)) => {
                    self.leader_clock.lock().set(reading);
                    if request.deadline.is_none() {
                        continue;
                    }
                    Error::retry("the request took too long to reach the log")
                }
                Err(CallError::Lost(why)) => {
                    // A piece that comes late belongs to no commit.
                    if !matches!(header.command, Command::Stage(_)) {
                        lost_copies_expire = expires;
                    }
                    Error::outcome_unknown(why)
                }
                Err(error) => error.into(),
            };
            request.in_doubt |= error.kind == ErrorKind::OutcomeUnknown;
            if began.elapsed() > time_limit || !(error.is_retry() || request.in_doubt) {
                sleep_until(lost_copies_expire).await;
                return Err(if request.in_doubt { Error::outcome_unknown(error) } else { error });
            }
            self.pause().await;
        }
    }

    pub async fn maintain(&self, command: Maintenance) -> Result<Accepted> {
        match self.propose(Command::Maintain(command), bytes::Bytes::new(), AdmissionOptions::default()).await? {
            Delivery::Decided(Reply::Maintain(result)) => result,
            other => Err(unexpected(&other)),
        }
    }

    /// Whether every log node is reached over loopback, so that no link can be a limit.
    pub fn is_on_one_machine(&self) -> bool {
        self.addresses.lock().iter().all(|address| address.parse::<SocketAddr>().is_ok_and(|it| it.ip().is_loopback()))
    }

    /// Returns the body of a proposal.
    pub async fn compress(&self, builder: ProposalBuilder) -> bytes::Bytes {
        let compression = if self.is_on_one_machine() { Compression::Lz4 } else { Compression::Zstd };
        let (catalog, size_bytes) = (self.latest().catalog, builder.size_bytes());
        self.compute(size_bytes, move || builder.body_by_column(&catalog).unwrap_or_else(|| builder.body(compression)))
            .await
    }

    /// Runs `work` here if it is small, or else where it stalls no one.
    pub async fn compute<T: Send + 'static>(&self, size_bytes: u64, work: impl FnOnce() -> T + Send + 'static) -> T {
        if size_bytes <= INLINE_BYTES { work() } else { self.host.cores.foreground(work).await }
    }
}

pub(super) fn unexpected(reply: &Delivery) -> Error {
    Error::outcome_unknown(format!("the log gave a reply of the wrong kind: {reply:?}"))
}
