//! Every start is a recovery, because an old disk cannot be told from a good one by looking at it.
//!
//! Suppose that entry 9 was synced on A and B, and acknowledged. B comes back on yesterday's disk while A is away. If
//! B simply rejoined, it and C would elect a leader that lacks entry 9. So a node that starts:
//!
//! 1. takes no part until *every* other voter has answered a fresh question with its term and last entry, unsynced ones
//!    included. Nodes answer while they recover, so a cluster that lost power all at once comes back by itself;
//! 2. stores the highest term, its own included, as one that it has already voted in;
//! 3. takes the highest of those last entries as its [`Floor`]. Until its own synced log reaches it, it supports no
//!    candidate below it, itself included, and keeps asking;
//! 4. counts only replies to requests sent since this start, which unary calls give for free. As a leader it commits
//!    only what it has synced itself (see [`peers`](super::peers)), and it never resumes leading after a restart.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use futures::stream::{FuturesUnordered, StreamExt};
use openraft::storage::RaftLogStorage;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use silt_core::{Error, Result};
use silt_host::rpc::{Lane, Request};
use silt_store::Store;
use tokio::time::{Instant, sleep};

use super::cluster::{Cluster, ClusterIdentity};
use super::raft::{LogId, Vote, VoterId, genesis};
use super::wal::Wal;
use super::{LogNodeState, not_ready};
use crate::messages::requests;

const ASK_TIMEOUT: Duration = Duration::from_secs(1);
const ASK_PAUSE: Duration = Duration::from_millis(50);
const COMPLAIN_EVERY: Duration = Duration::from_secs(5);
/// A node that has recovered still asks its peers now and then, to learn of nodes that have moved.
const GOSSIP_PAUSE: Duration = Duration::from_secs(1);

requests! {
    RecoveryQuestion: "log.recover" on Quick -> RecoveryAnswer;
}

#[derive(Serialize, Deserialize)]
pub(super) struct RecoveryQuestion {
    nonce: u64,
    cluster: Option<Cluster>,
}

#[derive(Serialize, Deserialize)]
pub(super) struct RecoveryAnswer {
    nonce: u64,
    identity: ClusterIdentity,
    address: String,
    /// Its term and last entry, once it has read its disk.
    standing: Option<(u64, LogId)>,
}

/// The last entries that the other voters reported. This node may lack an acknowledged entry until its log reaches the
/// highest of them. The floor is only in memory, and is emptied once it has been reached.
#[derive(Clone, Default)]
pub(super) struct Floor(Arc<Mutex<BTreeMap<VoterId, LogId>>>);

impl Floor {
    pub fn height(&self) -> LogId {
        self.0.lock().values().copied().max().unwrap_or_else(genesis)
    }
}

pub(super) async fn answer(node: Arc<LogNodeState>, question: RecoveryQuestion) -> Result<RecoveryAnswer> {
    let identity_file = node.identity_file.get().ok_or_else(not_ready)?;
    if let Some(cluster) = question.cluster.filter(|cluster| cluster.id_of(&node.me.name).is_some()) {
        identity_file.learn(&cluster).await?;
    }
    let standing = node.wal.get().map(Wal::standing);
    Ok(RecoveryAnswer {
        nonce: question.nonce,
        identity: identity_file.identity(),
        address: node.me.rpc.clone(),
        standing,
    })
}

impl LogNodeState {
    async fn ask(&self, address: &str) -> Option<RecoveryAnswer> {
        let question = RecoveryQuestion { nonce: self.host.random.next_u64(), cluster: self.identity_file().cluster() };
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
            let answers = join_all(others.map(|address| self.ask(address))).await;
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

    /// Asks everyone once, and yields the standing of each other voter that knows this node to have its voter id.
    fn canvass(&self, voter_id: VoterId) -> impl futures::Stream<Item = Result<Option<(VoterId, u64, LogId)>>> {
        let voters = self.identity_file().cluster().into_iter().flat_map(|cluster| cluster.voters);
        let addresses: BTreeSet<_> = voters.map(|voter| voter.claim.address).chain(self.join.iter().cloned()).collect();
        let ask = move |address: String| async move {
            let Some(RecoveryAnswer { identity, address, standing, .. }) = self.ask(&address).await else {
                return Ok(None);
            };
            let Some(theirs) = identity.cluster else { return Ok(None) };
            self.identity_file().learn(&theirs).await?;
            let locks = |voter_id: VoterId, address: &str| {
                self.identity_file().claim(voter_id).is_some_and(|it| it.address == address)
            };
            let peer = theirs.id_of(&identity.name).filter(|&peer| peer != voter_id && locks(peer, &address));
            let fenced = theirs.voters[voter_id].claim.address == self.me.rpc;
            Ok(peer.filter(|_| fenced).zip(standing).map(|(peer, (term, last))| (peer, term, last)))
        };
        addresses.into_iter().filter(|address| *address != self.me.rpc).map(ask).collect::<FuturesUnordered<_>>()
    }

    /// Clauses 1 and 2.
    pub(super) async fn recover(&self, voter_id: VoterId, voters: usize, wal: &Wal) -> Result<Floor> {
        let floor = Floor::default();
        let mut term = wal.standing().0;
        let mut complained = Instant::now();
        let heard_all = || floor.0.lock().len() == voters - 1;
        loop {
            self.identity_file().claim_address(voter_id, &self.me.rpc).await?;
            let mut answers = self.canvass(voter_id);
            while !heard_all()
                && let Some(answer) = answers.next().await
            {
                if let Some((peer, their_term, last)) = answer? {
                    term = term.max(their_term);
                    floor.0.lock().insert(peer, last);
                }
            }
            if heard_all() {
                break;
            }
            if complained.elapsed() > COMPLAIN_EVERY {
                complained = Instant::now();
                tracing::warn!(heard = floor.0.lock().len(), "a log node that starts must hear from every other");
            }
            sleep(self.host.random.jitter(ASK_PAUSE)).await;
        }
        // A vote for itself keeps it from voting again in that term, yet lets it follow that term's leader.
        wal.clone().save_vote(&Vote::new(term, voter_id)).await?;
        tracing::info!(term, floor = %floor.height(), own = %wal.standing().1, "heard from every voter");
        Ok(floor)
    }

    /// Clause 3. A peer's newer answer replaces its older one, whose entry may since have been overwritten.
    pub(super) async fn reach_floor(&self, voter_id: VoterId, wal: &Wal, floor: &Floor) -> Result<LogId> {
        let mut synced = wal.synced();
        while *synced.borrow_and_update() < floor.height() {
            let ask_again = async {
                sleep(self.host.random.jitter(ASK_PAUSE)).await;
                let mut answers = self.canvass(voter_id);
                while let Some(answer) = answers.next().await {
                    floor.0.lock().extend(answer?.map(|(peer, _, last)| (peer, last)));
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
        Ok(reached)
    }

    /// Ends only if another node takes this one's voter id.
    pub(super) async fn gossip(&self, voter_id: VoterId) -> Result<()> {
        loop {
            sleep(self.host.random.jitter(GOSSIP_PAUSE)).await;
            self.canvass(voter_id).collect::<Vec<_>>().await.into_iter().try_for_each(|answer| answer.map(drop))?;
            if let Some(claim) = self.identity_file().claim(voter_id).filter(|claim| claim.address != self.me.rpc) {
                return Err(Error::internal(format!("{} has been replaced, at {}", self.me.name, claim.address)));
            }
        }
    }
}
