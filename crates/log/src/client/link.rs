//! Knowing the leader, and getting a request to it.
//!
//! A paused leader breaks no connection, so noticing that it has failed would take a timeout. Instead a client keeps a
//! long poll open to every log node. As soon as any of them knows of a later leader, calls to the old one are
//! abandoned.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use silt_core::catalog::Catalog;
use silt_core::{Error, ErrorKind, Lsn, Result, TableId};
use silt_host::rpc::{CallError, Request};
use silt_host::{Host, watch};
use tokio::time::{Instant, sleep, timeout};

use super::INLINE_BYTES;
use crate::messages::{AdmissionOptions, ClusterView, FeedPage, Follow, GetSnapshot, Leader, Propose, Proposed, Watch};
use crate::proposal::{Command, Proposal, ProposalHeader, Reply};
use crate::settings::POLL_WAIT;
use crate::snapshot::{CatalogUpdate, SnapshotUpdate};
use crate::{Accepted, LogSettings, Maintenance, Snapshot, too_busy};

pub(super) const RETRY_PAUSE: Duration = Duration::from_millis(20);
/// Time for an answer to arrive, beyond what the node may take on purpose.
const CALL_MARGIN: Duration = Duration::from_secs(3);
/// The most that is added to the deadline for a page of the feed, on a slow link.
const MAX_EXTRA_WAIT: Duration = Duration::from_secs(30);
const FAILURE_REMEMBERED: Duration = Duration::from_secs(5);
/// A request that the leader keeps queueing is given this many times the usual timeout.
const TIMEOUTS_WHEN_QUEUED: u32 = 6;

/// What became of a proposal that reached the leader.
#[derive(Debug)]
pub(super) enum Delivery {
    Decided(Reply),
    /// A group commit was not logged, because writes to these tables must wait.
    Blocked(Vec<TableId>),
}

pub(super) struct LeaderLink {
    pub host: Host,
    pub settings: LogSettings,
    /// The leader of the highest term heard of.
    pub leader: watch::Sender<Option<Leader>>,
    pub catalog: tokio::sync::watch::Sender<Arc<Catalog>>,
    connected: Instant,
    known: Mutex<Snapshot>,
    addresses: Mutex<Vec<String>>,
    /// The nodes whose last poll was answered: when, and how far they had got.
    in_touch: Mutex<BTreeMap<String, (Instant, Lsn)>>,
    feed_routing: Mutex<FeedRouting>,
}

/// What decides whether the feed is read from the leader or from a follower.
#[derive(Clone, Copy, Default)]
struct FeedRouting {
    /// When a page of the feed last had an entry as large as a compressed piece of a bulk load.
    last_piece: Option<Instant>,
    /// When a follower last failed to supply a page.
    last_failure: Option<Instant>,
    /// How much longer than usual a page may take, because the last was slow to arrive. With a fixed deadline, no page
    /// at all would cross a link below some speed.
    extra_wait: Duration,
}

impl LeaderLink {
    pub async fn connect(host: Host, join: &[String], settings: LogSettings) -> Self {
        let greet = async |address: &String| loop {
            let view = host
                .rpc
                .call(address, &Watch { term: 0, known: None, is_stranded: false }, CALL_MARGIN)
                .await
                .map_err(Error::from);
            match view.and_then(|view| host.rpc.enter_epoch(view.epoch).map(|()| view)) {
                Ok(view) => return view,
                Err(error) => tracing::debug!(%address, %error, "waiting for the log"),
            }
            sleep(host.random.jitter(5 * RETRY_PAUSE)).await;
        };
        let first = join.iter().map(greet).collect::<FuturesUnordered<_>>().next().await;
        let ClusterView { leader, addresses, update, .. } = first.expect("there is a log node to join");
        let CatalogUpdate::Whole(catalog) = update.catalog else { unreachable!("it asked for the whole catalog") };
        let known = Snapshot::new(update.lsn, catalog, update.last_writes);
        Self {
            host,
            settings,
            leader: watch::Sender::new(leader),
            catalog: tokio::sync::watch::Sender::new(known.catalog.clone()),
            connected: Instant::now(),
            known: Mutex::new(known),
            addresses: Mutex::new(addresses),
            in_touch: Mutex::default(),
            feed_routing: Mutex::default(),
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

    pub fn learn(&self, update: SnapshotUpdate) {
        let mut known = self.known.lock();
        known.advance(update);
        self.catalog.send_if_modified(|catalog| {
            let has_changed = !Arc::ptr_eq(catalog, &known.catalog);
            *catalog = known.catalog.clone();
            has_changed
        });
    }

    /// Keeps one poll open to each log node, wherever it moves.
    pub async fn watch_all(self: Arc<Self>, join: Vec<String>) {
        let mut polled = BTreeSet::new();
        let mut polls = FuturesUnordered::new();
        loop {
            let addresses = self.addresses.lock().clone();
            for address in addresses.into_iter().chain(join.iter().cloned()) {
                if polled.insert(address.clone()) {
                    polls.push(self.poll(address));
                }
            }
            polled.remove(&polls.next().await.expect("there is a log node to join"));
        }
    }

    async fn poll(&self, address: String) -> String {
        let leader = self.leader.borrow().clone();
        let term = leader.as_ref().map_or(0, |leader| leader.term);
        let is_stranded = leader.is_some_and(|leader| {
            let last_answer = self.in_touch.lock().get(&leader.address).map_or(self.connected, |(at, _)| *at);
            last_answer.elapsed() > 3 * POLL_WAIT
        });
        let watch = Watch { term, known: Some(self.known_lsn()), is_stranded };
        match self.host.rpc.call(&address, &watch, POLL_WAIT + CALL_MARGIN).await {
            Ok(view) => {
                self.in_touch.lock().insert(address.clone(), (Instant::now(), view.update.lsn));
                self.learn(view.update);
                if view.leader.as_ref().is_some_and(|leader| leader.term >= term) {
                    *self.addresses.lock() = view.addresses;
                }
                self.leader.send_if_modified(|known| {
                    let term = |leader: &Option<Leader>| leader.as_ref().map(|leader| leader.term);
                    let is_later = term(&view.leader) > term(known);
                    if is_later {
                        *known = view.leader;
                    }
                    is_later
                });
            }
            Err(_) => {
                self.in_touch.lock().remove(&address);
                sleep(self.host.random.jitter(5 * RETRY_PAUSE)).await;
            }
        }
        address
    }

    /// One attempt, abandoned if the leader changes.
    pub async fn try_leader<R: Request>(&self, request: &R) -> Result<R::Reply, CallError> {
        let longest_wait = 2 * self.settings.max_admission_delay;
        self.try_leader_within(request, longest_wait + CALL_MARGIN).await
    }

    async fn try_leader_within<R: Request>(&self, request: &R, wait: Duration) -> Result<R::Reply, CallError> {
        let mut leader = self.leader.subscribe();
        let address = leader.borrow_and_update().as_ref().map(|leader| leader.address.clone());
        let address = address.ok_or_else(|| CallError::NotSent("the log has no leader yet".into()))?;
        tokio::select! {
            biased;
            reply = self.host.rpc.call(&address, request, wait) => reply,
            _ = leader.changed() => Err(CallError::Lost("the log's leader changed".into())),
        }
    }

    async fn pause(&self) {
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
    /// decision of the state machine, or `OutcomeUnknown`, may be returned.
    pub async fn propose(&self, command: Command, body: bytes::Bytes, options: AdmissionOptions) -> Result<Delivery> {
        let id = u128::from(self.host.random.next_u64()) << 64 | u128::from(self.host.random.next_u64());
        let mut header = ProposalHeader { id, after: self.known_lsn(), command };
        let mut request = Propose { proposal: Proposal::new(&header, body), options, in_doubt: false };
        let began = Instant::now();
        let mut time_limit = self.request_timeout();
        loop {
            let error = match self.try_leader(&request).await {
                Ok(Proposed::Decided(Reply::Expired)) if request.in_doubt => {
                    return Err(Error::outcome_unknown("the log was away for too long to tell whether this committed"));
                }
                Ok(Proposed::Decided(Reply::Expired)) => {
                    // No other copy exists, so this one can safely be given a later `after`.
                    self.learn(self.ask(&GetSnapshot { known: self.known_lsn() }).await?);
                    header.after = self.known_lsn();
                    request.proposal = Proposal::new(&header, request.proposal.body);
                    Error::retry("this node has fallen behind the log")
                }
                Ok(Proposed::Decided(reply)) => return Ok(Delivery::Decided(reply)),
                Ok(Proposed::Blocked(tables)) if !request.in_doubt => return Ok(Delivery::Blocked(tables)),
                Ok(Proposed::Blocked(_) | Proposed::Later) => {
                    time_limit =
                        (began.elapsed() + self.request_timeout()).min(TIMEOUTS_WHEN_QUEUED * self.request_timeout());
                    too_busy()
                }
                Err(CallError::Lost(why)) => Error::outcome_unknown(why),
                Err(error) => error.into(),
            };
            request.in_doubt |= error.kind == ErrorKind::OutcomeUnknown;
            if began.elapsed() > time_limit || !(error.is_retry() || request.in_doubt) {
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

    /// Fetches the next page of the feed. A bulk load is limited by the leader's network, and the leader already sends
    /// it to two followers. So during a load the feed is read from a follower. At other times it is read from the
    /// leader, which has each entry a few milliseconds sooner.
    pub async fn follow(&self, after: Lsn) -> Result<Option<FeedPage>> {
        let page = match self.follow_a_follower(after).await {
            Some(page) => Some(page),
            None => self.follow_the_leader(after).await?,
        };
        let mut sizes = page.iter().flat_map(|it| &it.entries).map(|entry| entry.proposal.size_bytes());
        if sizes.any(|bytes| bytes >= self.settings.proposal_bytes as u64 / 4) {
            self.feed_routing.lock().last_piece = Some(Instant::now());
        }
        Ok(page)
    }

    async fn follow_a_follower(&self, after: Lsn) -> Option<FeedPage> {
        let FeedRouting { last_piece, last_failure, extra_wait } = *self.feed_routing.lock();
        let has_failed = last_failure.is_some_and(|at| at.elapsed() < FAILURE_REMEMBERED);
        if last_piece?.elapsed() > POLL_WAIT || has_failed || !extra_wait.is_zero() {
            return None;
        }
        let leader = self.leader.borrow().as_ref()?.address.clone();
        // Commits wait only for the quicker of the two, so under a load the other falls ever further behind.
        let follower = self.furthest_ahead(Some(&leader))?;
        // A follower with nothing new keeps the request for this same time, so one that is behind also times out.
        let reply = self.host.rpc.call(&follower, &Follow { after }, POLL_WAIT).await;
        let page = reply.ok().flatten();
        if page.is_none() {
            self.feed_routing.lock().last_failure = Some(Instant::now());
        }
        page
    }

    /// The leader learns of commits first. Another node stands in for it while it is out of touch.
    async fn follow_the_leader(&self, after: Lsn) -> Result<Option<FeedPage>> {
        let request = Follow { after };
        let began = Instant::now();
        loop {
            let wait = POLL_WAIT + CALL_MARGIN + self.feed_routing.lock().extra_wait;
            let asked = Instant::now();
            let leader = self.leader.borrow().as_ref().map(|leader| leader.address.clone());
            let stand_in = self.stand_in(leader.as_ref());
            let result = match &stand_in {
                Some(address) => self.host.rpc.call(address, &request, wait).await,
                None => self.try_leader_within(&request, wait).await,
            };
            // A timeout suggests a slow link only if the same node goes on answering polls, which are small.
            let source = stand_in.as_ref().or(leader.as_ref());
            if result.is_ok() || source.is_some_and(|address| self.is_answering(address)) {
                self.feed_routing.lock().extra_wait = asked.elapsed().saturating_sub(2 * POLL_WAIT).min(MAX_EXTRA_WAIT);
            }
            match result {
                Err(_) if began.elapsed() < self.request_timeout() => {
                    // A node may answer polls and yet be unable to read its disk, so try another next.
                    let failed = stand_in.or(leader);
                    self.in_touch.lock().retain(|address, _| Some(address) != failed.as_ref());
                    self.pause().await;
                }
                result => return Ok(result?),
            }
        }
    }

    fn is_answering(&self, address: &str) -> bool {
        self.in_touch.lock().get(address).is_some_and(|(at, _)| at.elapsed() < 3 * POLL_WAIT)
    }

    /// `None` if the leader is in touch.
    fn stand_in(&self, leader: Option<&String>) -> Option<String> {
        self.furthest_ahead(leader).filter(|_| !leader.is_some_and(|leader| self.in_touch.lock().contains_key(leader)))
    }

    /// The node with the longest log among the others that are in touch. It also forgets those that no longer are.
    fn furthest_ahead(&self, except: Option<&String>) -> Option<String> {
        let mut in_touch = self.in_touch.lock();
        in_touch.retain(|_, (at, _)| at.elapsed() < 3 * POLL_WAIT);
        let others = in_touch.iter().filter(|&(address, _)| Some(address) != except);
        others.max_by_key(|(_, (_, lsn))| *lsn).map(|(address, _)| address.clone())
    }

    /// Runs `work` here if it is small, or else where it stalls no one.
    pub async fn compute<T: Send + 'static>(&self, size_bytes: u64, work: impl FnOnce() -> T + Send + 'static) -> T {
        if size_bytes <= INLINE_BYTES { work() } else { self.host.cores.foreground(work).await }
    }
}

pub(super) fn unexpected(reply: &Delivery) -> Error {
    Error::outcome_unknown(format!("the log gave a reply of the wrong kind: {reply:?}"))
}
