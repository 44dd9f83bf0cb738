//! Every start is a recovery, because an old disk cannot be told from a good one by looking at it.
//!
//! Suppose that entry 9 was synced on A and B, and acknowledged. B comes back on yesterday's disk while A is away. If
//! B simply rejoined, it and C would elect a leader that lacks entry 9. So a node that starts:
//!
//! 1. takes no part until *every* other voter has answered a fresh question with its term and last entry, unsynced ones
//!    included. Nodes answer while they recover, so a cluster that lost power all at once comes back by itself. An
//!    answer counts only while every voter's claim is the one under which it was given. Only a
//!    [pledge](super::pledges) spares it the answers of voters that have long been away;
//! 2. stores the highest term, its own included, as one that it has already voted in;
//! 3. takes the highest of those last entries as its [`Floor`]. Until its own synced log reaches it, it supports no
//!    candidate below it, itself included, and keeps asking;
//! 4. counts only replies to requests sent since this start, which unary calls give for free. As a leader it commits
//!    only what it has synced itself (see [`peers`](super::peers)), and it never resumes leading after a restart;
//! 5. stops, if it is one of a majority whose disks are empty, or have lost entries that no log reaches: a write that
//!    only they had would be forgotten. It also stops if a client has shown that the log has gone back (see
//!    [`witnesses`](super::witnesses)). Only the operator can let it go on.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use futures::stream::{FuturesUnordered, StreamExt};
use itertools::Itertools;
use openraft::storage::RaftLogStorage;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use silt_core::{Error, Result};
use silt_host::rpc::{Lane, Request};
use silt_store::Store;
use tokio::time::{Instant, sleep, timeout};

use super::cluster::{Cluster, ClusterIdentity, replaced_by};
use super::pledges::PledgeOffer;
use super::raft::{LogId, Vote, VoterId, genesis};
use super::wal::Wal;
use super::{LogNodeState, not_ready};
use crate::messages::requests;

pub(super) const ASK_TIMEOUT: Duration = Duration::from_secs(1);
const ASK_PAUSE: Duration = Duration::from_millis(50);
const COMPLAIN_EVERY: Duration = Duration::from_secs(5);
/// A node that has recovered still asks its peers now and then, to learn of nodes that have moved.
const GOSSIP_PAUSE: Duration = Duration::from_secs(1);
/// How long a replacement waits for the check of its store. The check needs the store and a leader, and either may be away.
const CHECK_WAIT: Duration = Duration::from_secs(2);
/// There is no hurry while the node that it replaces still answers.
const CHECK_WAIT_BESIDE_OLD_NODE: Duration = Duration::from_secs(30);

requests! {
    RecoveryQuestion: "log.recover" on Quick -> RecoveryAnswer;
}

#[derive(Serialize, Deserialize)]
pub(super) struct RecoveryQuestion {
    nonce: u64,
    cluster: Option<Cluster>,
    /// Present once it has read its disk.
    asker: Option<Asker>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Asker {
    voter_id: VoterId,
    is_starting: bool,
}

#[derive(Serialize, Deserialize)]
pub(super) struct RecoveryAnswer {
    nonce: u64,
    identity: ClusterIdentity,
    address: String,
    /// Present once it has read its disk, unless it has a pledge under other claims.
    standing: Option<LogStanding>,
    is_starting: bool,
    /// Its own pledge.
    offered: Option<PledgeOffer>,
    /// The pledge that it keeps of an asker that is starting.
    kept: Option<PledgeOffer>,
}

/// What counts of an answer.
struct Heard {
    peer: VoterId,
    standing: LogStanding,
    /// The cluster's record, with the claims under which it was given.
    claims: Cluster,
    kept: Option<PledgeOffer>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct LogStanding {
    term: u64,
    last: LogId,
    /// The last entry that it may have synced and then lost.
    lost: Option<LogId>,
    has_gone_back: bool,
}

impl LogStanding {
    fn of(identity: &ClusterIdentity, wal: &Wal) -> Self {
        // In this order, because a node forgets its loss only after its log has grown.
        let lost = wal.lost();
        let (term, last) = wal.standing();
        Self { term, last, lost, has_gone_back: identity.has_gone_back }
    }
}

type Standings = BTreeMap<VoterId, LogStanding>;

/// The last entries that the other voters reported. This node may lack an acknowledged entry until its log reaches the
/// highest of them. The floor is only in memory, and is emptied once it has been reached.
#[derive(Clone, Default)]
pub(super) struct Floor(Arc<Mutex<Standings>>);

impl Floor {
    pub fn height(&self) -> LogId {
        self.0.lock().values().map(|it| it.last).max().unwrap_or_else(genesis)
    }

    pub fn is_reached(&self) -> bool {
        self.0.lock().is_empty()
    }
}

pub(super) async fn answer(node: Arc<LogNodeState>, question: RecoveryQuestion) -> Result<RecoveryAnswer> {
    let identity_file = node.identity_file.get().ok_or_else(not_ready)?;
    if let Some(cluster) = question.cluster.filter(|cluster| cluster.id_of(&node.me.name).is_some()) {
        identity_file.learn(&cluster).await?;
    }
    // In this order, so that the standing has all that was acknowledged under any earlier claim.
    let identity = identity_file.identity();
    let is_free_to_answer = identity.pledges.iter().all(|pledge| identity.is_current(pledge));
    let standing = node.wal.get().filter(|_| is_free_to_answer).map(|wal| LogStanding::of(&identity, wal));
    question.asker.iter().for_each(|asker| node.contacts.hear(asker.voter_id));
    Ok(RecoveryAnswer {
        nonce: question.nonce,
        identity,
        address: node.me.rpc.clone(),
        standing,
        is_starting: node.voting().is_err(),
        offered: node.pledges.offered(),
        kept: question.asker.filter(|asker| asker.is_starting).and_then(|asker| node.pledges.remind(asker.voter_id)),
    })
}

impl LogNodeState {
    async fn ask(&self, address: &str, voter_id: Option<VoterId>) -> Option<RecoveryAnswer> {
        let asker = voter_id.map(|voter_id| Asker { voter_id, is_starting: self.voting().is_err() });
        let question =
            RecoveryQuestion { nonce: self.host.random.next_u64(), cluster: self.identity_file().cluster(), asker };
        let answer = self.host.rpc.call(address, &question, ASK_TIMEOUT).await;
        let answer = answer.inspect_err(|error| tracing::debug!(address, ?error, "no answer")).ok();
        answer.filter(|answer| answer.nonce == question.nonce)
    }

    /// Learns the cluster from this disk or a peer, or else founds it.
    pub(super) async fn find_cluster(&self, store: &Store) -> Result<Cluster> {
        let identity_file = self.identity_file();
        loop {
            if let Some(cluster) = identity_file.cluster() {
                return Ok(cluster);
            }
            let others = self.join.iter().filter(|address| **address != self.me.rpc);
            let answers = join_all(others.map(|address| self.ask(address, None))).await;
            if let Some(cluster) = answers.iter().flatten().find_map(|answer| answer.identity.cluster.as_ref()) {
                identity_file.learn(cluster).await?;
            } else if let Some(answers) = answers.into_iter().collect::<Option<Vec<_>>>() {
                // Nodes are told apart by their disks, because two addresses may lead to one node.
                let all = answers.into_iter().map(|it| (it.address, it.identity));
                let all = all.chain([(self.me.rpc.clone(), identity_file.identity())]);
                let founders: BTreeMap<_, _> = all.map(|founder| (founder.1.disk, founder)).collect();
                match Cluster::bootstrap(&self.host, store, founders.into_values().collect(), self.settings.bootstrap)
                    .await
                {
                    Ok(cluster) => identity_file.learn(&cluster).await?,
                    Err(error) if error.is_retry() => tracing::warn!(%error, "cannot bootstrap yet"),
                    Err(error) => {
                        // The others need this node's answer to come to the same end.
                        sleep(2 * ASK_TIMEOUT).await;
                        return Err(error);
                    }
                }
            }
            if identity_file.cluster().is_none() {
                sleep(self.host.random.jitter(ASK_PAUSE)).await;
            }
        }
    }

    /// A claim puts the node at `old_address` out for good. So a newcomer that would be refused for its store should make none.
    pub(super) async fn wait_to_replace(&self, old_address: &str) {
        let identity = self.identity_file().identity();
        let is_newcomer = identity.held.is_none() && !identity.is_founder() && old_address != self.me.rpc;
        let Some(mut store_checked) = self.store_checked.lock().take().filter(|_| is_newcomer) else { return };
        let (began, question) = (Instant::now(), RecoveryQuestion { nonce: 0, cluster: None, asker: None });
        while timeout(CHECK_WAIT, &mut store_checked).await.is_err()
            && began.elapsed() < CHECK_WAIT_BESIDE_OLD_NODE
            && self.host.rpc.call(old_address, &question, ASK_TIMEOUT).await.is_ok()
        {
            tracing::warn!("this node checks its store before it takes the place of the one at {old_address}");
        }
    }

    /// Asks everyone once. Yields the answer of each other voter that agrees with this node on every claim, this
    /// node's own included, and keeps the pledges that they offer.
    fn canvass(&self, voter_id: VoterId) -> impl futures::Stream<Item = Result<Option<Heard>>> {
        let ClusterIdentity { cluster, is_moving, .. } = self.identity_file().identity();
        let voters = cluster.filter(|_| !is_moving).into_iter().flat_map(|cluster| cluster.voters);
        let addresses: BTreeSet<_> = voters.map(|voter| voter.claim.address).chain(self.join.iter().cloned()).collect();
        let ask = move |address: String| async move {
            let asked_in = self.pledges.round();
            let Some(answer) = self.ask(&address, Some(voter_id)).await else { return Ok(None) };
            let RecoveryAnswer { identity, address, standing, is_starting, offered, kept, .. } = answer;
            let Some(theirs) = identity.cluster else { return Ok(None) };
            self.identity_file().learn(&theirs).await?;
            let is_at = |voter_id: VoterId, address: &str| theirs.voters[voter_id].claim.address == address;
            let peer = theirs.id_of(&identity.name).filter(|&peer| peer != voter_id && is_at(peer, &address));
            let Some(peer) = peer.filter(|_| is_at(voter_id, &self.me.rpc) && self.is_present(&theirs)) else {
                return Ok(None);
            };
            self.identity_file().hold(&theirs.voters[voter_id].claim).await?;
            if !identity.is_moving {
                self.identity_file().finish_moving().await?;
            }
            let Some(standing) = standing else { return Ok(None) };
            self.contacts.hear(peer);
            let names_me =
                |offer: &PledgeOffer| offer.pledge.partners.get(&voter_id) == Some(&theirs.voters[voter_id].claim);
            // A peer that is starting offers nothing, and is about to need what is kept here.
            if !is_starting {
                self.pledges.keep(peer, offered.filter(names_me), asked_in);
            }
            Ok(Some(Heard { peer, standing, kept: kept.filter(names_me), claims: theirs }))
        };
        addresses.into_iter().filter(|address| *address != self.me.rpc).map(ask).collect::<FuturesUnordered<_>>()
    }

    /// Whether this node knows of no other claims than these.
    fn is_present(&self, cluster: &Cluster) -> bool {
        self.identity_file().cluster().as_ref() == Some(cluster)
    }

    /// A pledge of this node's that makes these answers enough.
    async fn find_pledge(&self, voter_id: VoterId, heard: &BTreeMap<VoterId, Heard>) -> Option<PledgeOffer> {
        // A consent to a loss must reach every node.
        if self.identity_file().identity().has_gone_back || heard.values().any(|it| it.standing.has_gone_back) {
            return None;
        }
        for Heard { standing, claims, kept, .. } in heard.values() {
            let Some(offer @ PledgeOffer { pledge, term, last }) = kept else { continue };
            if standing.term >= *term
                && standing.last >= *last
                && pledge.partners.keys().all(|partner| *partner == voter_id || heard.contains_key(partner))
                && self.identity_file().identity().is_current(pledge)
                && self.is_unrevoked(pledge).await
                && self.is_present(claims)
            {
                return Some(offer.clone());
            }
        }
        None
    }

    /// Clause 1.
    async fn hear_from_all(&self, voter_id: VoterId, voters: usize) -> Result<Standings> {
        let mut heard = BTreeMap::<VoterId, Heard>::new();
        let mut complained = Instant::now();
        loop {
            self.identity_file().claim_address(voter_id, &self.me.rpc).await?;
            let mut answers = self.canvass(voter_id);
            while heard.len() < voters - 1
                && let Some(answer) = answers.next().await
            {
                heard.extend(answer?.map(|it| (it.peer, it)));
                heard.retain(|_, it| self.is_present(&it.claims));
            }
            // An answer that is half dealt with may hold the identity's lock.
            drop(answers);
            let identity = self.identity_file().identity();
            if heard.len() == voters - 1 {
                let kept = heard.values().flat_map(|it| &it.kept).map(|offer| offer.pledge.clone());
                let all = identity.pledges.into_iter().chain(kept).unique_by(|pledge| pledge.id).collect();
                self.identity_file().change_pledges(|pledges| *pledges = all).await?;
                break;
            }
            if let Some(offer) = self.find_pledge(voter_id, &heard).await {
                // A pledge is made only when all earlier ones have ended, so any other on this disk is an old one.
                self.identity_file().change_pledges(|pledges| *pledges = vec![offer.pledge.clone()]).await?;
                self.pledges.offer(Some(offer));
                tracing::info!("this node's pledge stands, so it need not hear from the voters that are away");
                break;
            }
            for pledge in &identity.pledges {
                if !identity.is_current(pledge) {
                    self.try_to_end(pledge).await?;
                }
            }
            if complained.elapsed() > COMPLAIN_EVERY {
                complained = Instant::now();
                tracing::warn!(heard = heard.len(), "a log node that starts must hear from every other");
                if self.identity_file().identity().is_moving {
                    tracing::warn!("this node has a new address, so it asks only the log nodes that its --join names");
                }
            }
            sleep(self.host.random.jitter(ASK_PAUSE)).await;
        }
        self.identity_file().finish_moving().await?;
        Ok(Standings::from_iter(heard.into_iter().map(|(peer, it)| (peer, it.standing))))
    }

    /// Clauses 1, 2 and 5.
    pub(super) async fn recover(&self, voter_id: VoterId, voters: usize, wal: &Wal) -> Result<Floor> {
        let mut has_consented = false;
        let peers = loop {
            let mut peers = self.hear_from_all(voter_id, voters).await?;
            let is_any_note_left = peers.values().any(|it| it.has_gone_back);
            // One answer may still have its note, although another is from after the log has begun to grow.
            peers.values_mut().for_each(|it| it.has_gone_back &= !has_consented);
            if let Err(refusal) = self.check_for_loss(wal, &peers) {
                // The others need this node's answer to come to the same end.
                sleep(2 * ASK_TIMEOUT).await;
                return Err(refusal);
            }
            self.identity_file().set_gone_back(false).await?;
            // A consent names the log's end, so the log must not grow until every node has made use of it.
            if !is_any_note_left {
                break peers;
            }
            has_consented = true;
            sleep(GOSSIP_PAUSE).await;
        };
        let term = peers.values().map(|it| it.term).fold(wal.standing().0, u64::max);
        let floor = Floor(Arc::new(Mutex::new(peers)));
        wal.limit_loss(floor.height()).await?;
        // A vote for itself keeps it from voting again in that term, yet lets it follow that term's leader.
        wal.clone().save_vote(&Vote::new(term, voter_id)).await?;
        tracing::info!(term, floor = %floor.height(), own = %wal.standing().1, "heard from every voter");
        Ok(floor)
    }

    /// Clause 5. The operator consents by naming the entry at which the longest log ends, so a consent that is left in
    /// the settings does not cover the next loss.
    fn check_for_loss(&self, wal: &Wal, peers: &Standings) -> Result<()> {
        let own = LogStanding::of(&self.identity_file().identity(), wal);
        let all = || peers.values().chain([&own]);
        let end = all().map(|it| it.last).fold(genesis(), LogId::max);
        let is_short = |standing: &&LogStanding| standing.lost > Some(end);
        let why = if all().any(|it| it.has_gone_back) {
            "a node has seen writes that the log no longer has"
        } else if is_short(&&own) && 2 * all().filter(is_short).count() > all().count() {
            "most of the log nodes' folders are empty or damaged, so acknowledged writes may be missing from the rest"
        } else {
            return Ok(());
        };
        let consent = match end.index {
            0 => "No part of the log can be read".to_owned(),
            end if end == self.settings.accept_loss_after_lsn => {
                tracing::warn!("{why}, but the operator has accepted the loss of all after entry {end}");
                return Ok(());
            }
            end => format!(
                "If they are gone, see \"When the log has lost writes\" in docs/deploy.md: \
                 --set log.accept_loss_after_lsn={end} goes on without those writes"
            ),
        };
        Err(Error::internal(format!(
            "{why}: refusing to start. Nothing has been removed. Bring back the newest sound copies of the folders. \
             {consent}"
        )))
    }

    /// Clauses 3 and 5. A peer's newer answer replaces its older one, whose entry may since have been overwritten.
    pub(super) async fn reach_floor(&self, voter_id: VoterId, wal: &Wal, floor: &Floor) -> Result<LogId> {
        let mut synced = wal.synced();
        while *synced.borrow_and_update() < floor.height() {
            let ask_again = async {
                sleep(self.host.random.jitter(ASK_PAUSE)).await;
                let mut answers = self.canvass(voter_id);
                while let Some(answer) = answers.next().await {
                    let Some(Heard { peer, standing, .. }) = answer? else { continue };
                    let mut peers = floor.0.lock().clone();
                    peers.insert(peer, standing);
                    // The floor must not sink because that peer has lost its disk too. A mark of having gone back has
                    // been dealt with by now, though a peer may not yet have cleared its own.
                    peers.values_mut().for_each(|it| it.has_gone_back = false);
                    self.check_for_loss(wal, &peers)?;
                    *floor.0.lock() = peers;
                }
                Ok::<_, Error>(())
            };
            tokio::select! {
                biased;
                _ = synced.wait_for(|synced| *synced >= floor.height()) => {}
                asked = ask_again => asked?,
            }
        }
        let reached = floor.height();
        floor.0.lock().clear();
        if wal.lost().is_some() {
            wal.limit_loss(reached).await?;
        }
        Ok(reached)
    }

    /// Ends only if another node takes this one's voter id.
    pub(super) async fn gossip(&self, voter_id: VoterId) -> Result<()> {
        loop {
            sleep(self.host.random.jitter(GOSSIP_PAUSE)).await;
            self.canvass(voter_id).collect::<Vec<_>>().await.into_iter().try_for_each(|answer| answer.map(drop))?;
            if let Some(claim) = self.identity_file().claim(voter_id).filter(|claim| claim.address != self.me.rpc) {
                return Err(replaced_by(&self.me.name, &claim));
            }
        }
    }
}
