//! Knowing the leader, and getting a request to it.
//!
//! A paused leader breaks no connection, so waiting for it to fail would take a timeout. Instead a client keeps a long
//! poll open to every log node. The moment that any of them knows a later leader, calls to the old one are abandoned.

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
const FAILURE_REMEMBERED: Duration = Duration::from_secs(5);
/// A request that the leader keeps putting off is given this many times the usual patience.
const PATIENCE_WHEN_QUEUED: u32 = 6;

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

#[derive(Clone, Copy, Default)]
struct FeedRouting {
    /// When a stretch last had an entry as big as a compressed piece of a load. Small entries come between those.
    last_piece: Option<Instant>,
    /// When a follower last failed to give one.
    last_failure: Option<Instant>,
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
        let ClusterView { leader, addresses, news, .. } = first.expect("there is a log node to join");
        let CatalogUpdate::Whole(catalog) = news.catalog else { unreachable!("it asked for the whole catalog") };
        let known = Snapshot::new(news.lsn, catalog, news.last_writes);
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

    pub fn patience(&self) -> Duration {
        self.settings.request_timeout
    }

    pub fn learn(&self, news: SnapshotUpdate) {
        let mut known = self.known.lock();
        known.advance(news);
        self.catalog.send_if_modified(|catalog| {
            !Arc::ptr_eq(&std::mem::replace(catalog, known.catalog.clone()), &known.catalog)
        });
    }

    /// Keeps one poll open to each log node, wherever it moves.
    pub async fn watch_all(self: Arc<Self>, join: Vec<String>) {
        let (mut polled, mut polls) = (BTreeSet::new(), FuturesUnordered::new());
        loop {
            let addresses = self.addresses.lock().clone();
            let unpolled = addresses.into_iter().chain(join.iter().cloned()).filter(|it| polled.insert(it.clone()));
            polls.extend(unpolled.map(|address| self.poll(address)));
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
                self.in_touch.lock().insert(address.clone(), (Instant::now(), view.news.lsn));
                self.learn(view.news);
                if view.leader.as_ref().is_some_and(|leader| leader.term >= term) {
                    *self.addresses.lock() = view.addresses;
                }
                self.leader.send_if_modified(|known| {
                    let term = |leader: &Option<Leader>| leader.as_ref().map(|leader| leader.term);
                    (term(&view.leader) > term(known)).then(|| *known = view.leader).is_some()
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

    /// For requests that are safe to repeat.
    pub async fn ask<R: Request>(&self, request: &R) -> Result<R::Reply> {
        let began = Instant::now();
        loop {
            match self.try_leader(request).await.map_err(Error::from) {
                Err(error) if error.is_retry() && began.elapsed() < self.patience() => self.pause().await,
                result => return result,
            }
        }
    }

    /// Gets a command into the log at most once. The inner error has the tables that blocked a joined proposal.
    pub async fn propose(
        &self,
        command: Command,
        body: bytes::Bytes,
        options: AdmissionOptions,
    ) -> Result<Result<Reply, Vec<TableId>>> {
        let id = u128::from(self.host.random.next_u64()) << 64 | u128::from(self.host.random.next_u64());
        let mut header = ProposalHeader { id, after: self.known_lsn(), command };
        let mut request = Propose { proposal: Proposal::new(&header, body), options, in_doubt: false };
        let (began, mut patience) = (Instant::now(), self.patience());
        loop {
            let error = match self.try_leader(&request).await {
                Ok(Proposed::Decided(Reply::Expired)) if request.in_doubt => {
                    return Err(Error::outcome_unknown("the log was away for too long to tell whether this committed"));
                }
                Ok(Proposed::Decided(Reply::Expired)) => {
                    // No other copy exists, so this one can be made young again.
                    self.learn(self.ask(&GetSnapshot { known: self.known_lsn() }).await?);
                    header.after = self.known_lsn();
                    request.proposal = Proposal::new(&header, request.proposal.body);
                    Error::retry("this node has fallen behind the log")
                }
                Ok(Proposed::Decided(reply)) => return Ok(Ok(reply)),
                Ok(Proposed::Blocked(tables)) if !request.in_doubt => return Ok(Err(tables)),
                Ok(Proposed::Blocked(_) | Proposed::Later) => {
                    patience = (began.elapsed() + self.patience()).min(PATIENCE_WHEN_QUEUED * self.patience());
                    too_busy()
                }
                Err(CallError::Lost(why)) => Error::outcome_unknown(why),
                Err(error) => error.into(),
            };
            request.in_doubt |= error.kind == ErrorKind::OutcomeUnknown;
            if began.elapsed() > patience || !(error.is_retry() || request.in_doubt) {
                return Err(if request.in_doubt { Error::outcome_unknown(error) } else { error });
            }
            self.pause().await;
        }
    }

    pub async fn maintain(&self, command: Maintenance) -> Result<Accepted> {
        match self.propose(Command::Maintain(command), bytes::Bytes::new(), AdmissionOptions::default()).await? {
            Ok(Reply::Maintain(result)) => result,
            other => Err(unexpected(&other)),
        }
    }

    /// A load goes as fast as the leader can send it, and the leader already sends it twice. So while there is one,
    /// the feed comes from the followers. That is a few milliseconds later, which a stream is spared.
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
        let (FeedRouting { last_piece, last_failure }, wait) = (*self.feed_routing.lock(), POLL_WAIT);
        if last_piece?.elapsed() > wait || last_failure.is_some_and(|at| at.elapsed() < FAILURE_REMEMBERED) {
            return None;
        }
        let leader = self.leader.borrow().as_ref()?.address.clone();
        // Commits wait only for the quicker of the two, so under a load the other falls ever further behind.
        let follower = self.furthest_ahead(Some(&leader))?;
        // It holds a request for this long when it has nothing new, so one that is behind runs out of time too.
        let reply = self.host.rpc.call(&follower, &Follow { after }, wait).await;
        let page = reply.ok().flatten();
        if page.is_none() {
            self.feed_routing.lock().last_failure = Some(Instant::now());
        }
        page
    }

    /// It learns of commits first. Another stands in if it is out of touch.
    async fn follow_the_leader(&self, after: Lsn) -> Result<Option<FeedPage>> {
        let (request, began) = (Follow { after }, Instant::now());
        let wait = POLL_WAIT + CALL_MARGIN;
        loop {
            let leader = self.leader.borrow().as_ref().map(|leader| leader.address.clone());
            let stand_in = self.stand_in(leader.as_ref());
            let result = match &stand_in {
                Some(address) => self.host.rpc.call(address, &request, wait).await,
                None => self.try_leader_within(&request, wait).await,
            };
            match result {
                Err(_) if began.elapsed() < self.patience() => {
                    // It may well answer polls and yet be unable to read its disk, so give another a turn.
                    let failed = stand_in.or(leader);
                    self.in_touch.lock().retain(|address, _| Some(address) != failed.as_ref());
                    self.pause().await;
                }
                result => return Ok(result?),
            }
        }
    }

    /// `None` if the leader is in touch.
    fn stand_in(&self, leader: Option<&String>) -> Option<String> {
        self.furthest_ahead(leader).filter(|_| !leader.is_some_and(|leader| self.in_touch.lock().contains_key(leader)))
    }

    /// Of the other nodes that are in touch. Those that no longer are, are forgotten.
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

pub(super) fn unexpected(reply: &Result<Reply, Vec<TableId>>) -> Error {
    Error::outcome_unknown(format!("the log gave a reply of the wrong kind: {reply:?}"))
}
