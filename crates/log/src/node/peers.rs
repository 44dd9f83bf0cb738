//! Raft's messages between log nodes, and the checks that the recovery rule adds to them. A numbered clause in the
//! comments below is one of the five in [`recovery`](super::recovery).

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use futures::stream::{BoxStream, Stream, StreamExt};
use openraft::errors::{RPCError, ReplicationClosed, StreamingError, Unreachable};
use openraft::network::RPCOption;
use openraft::raft::{
    AppendEntriesRequest, AppendError, AppendResult, SnapshotResponse, TransferLeaderRequest, TransferLeaderResponse,
    VoteRequest, VoteResponse,
};
use openraft::type_config::alias::{SnapshotMetaOf, SnapshotOf};
use openraft::{EmptyNode, RaftNetworkFactory, RaftNetworkV2};
use serde::{Deserialize, Serialize};
use silt_core::catalog::MemberState;
use silt_core::{Error, Result};
use silt_host::Rpc;
use silt_host::rpc::{Lane, Request, Routes};
use tokio::time::{Instant, timeout};
use tokio_util::sync::CancellationToken;

use super::cluster::{AddressClaim, IdentityFile};
use super::raft::{LogId, Types, Vote, VoterId};
use super::replication::{AppendOrder, pipelined};
use super::runtime::seeded;
use super::slow_disk::DiskRaces;
use super::stall::Stall;
use super::wal::{self, Wal};
use super::{LogNodeState, Voting};
use crate::messages::requests;

const BULK_TIMEOUT: Duration = Duration::from_secs(3);
/// A message's timeout grows by one second for each this many bytes.
const SLOWEST_BYTES_PER_SECOND: u64 = 4 << 20;

requests! {
    Signed<AppendEntries>: "log.raft.append" on Entries -> Appended;
    Signed<AppendNext>: "log.raft.append_next" on Entries -> Appended;
    Signed<RaftHeartbeat>: "log.raft.pulse" on Quick -> Appended;
    Signed<Ballot>: "log.raft.vote" on Quick -> VoteResponse<Types>;
    Signed<TransferLeaderRequest<Types>>: "log.raft.hand_over" on Quick -> TransferLeaderResponse<Types>;
    Signed<AskTerm>: "log.raft.term" on Quick -> u64;
    Signed<Install>: "log.raft.snapshot" on Bulk -> SnapshotResponse<Types>;
}

#[derive(Serialize, Deserialize)]
struct Signed<M> {
    voter_id: VoterId,
    claim: AddressClaim,
    message: M,
}

#[derive(Serialize, Deserialize)]
struct AppendEntries(AppendEntriesRequest<Types>);

/// An append that was sent before the one ahead of it had been answered, and may arrive first.
#[derive(Serialize, Deserialize)]
struct AppendNext(AppendEntriesRequest<Types>);

/// An append with no entries, which must not queue behind those with some.
#[derive(Serialize, Deserialize)]
struct RaftHeartbeat(AppendEntriesRequest<Types>);

#[derive(Serialize, Deserialize)]
enum Appended {
    Through(Option<LogId>),
    Conflict(LogId),
    HigherVote(Vote),
}

#[derive(Serialize, Deserialize)]
struct Ballot {
    request: VoteRequest<Types>,
    is_pre_vote: bool,
}

#[derive(Serialize, Deserialize)]
struct Install {
    vote: Vote,
    meta: SnapshotMetaOf<Types>,
    image: Bytes,
}

#[derive(Serialize, Deserialize)]
struct AskTerm;

/// A connection to the voter `target`.
#[derive(Clone)]
pub(super) struct Peer {
    pub rpc: Rpc,
    pub identity_file: IdentityFile,
    pub wal: Wal,
    pub voter_id: VoterId,
    pub claim: AddressClaim,
    pub target: VoterId,
    pub quick_timeout: Duration,
    pub stall: Stall,
    pub disk_races: DiskRaces,
    /// openraft's tasks outlive a crash by a moment. This token stops them from sending meanwhile.
    pub stopped: CancellationToken,
    pub announced_commit: Arc<AtomicU64>,
    /// The last entry that this node is about to purge from its disk.
    pub purging_through: Arc<AtomicU64>,
}

impl Peer {
    pub fn to(&self, target: VoterId) -> Self {
        Self { target, ..self.clone() }
    }

    /// The last entry that any follower has been told is committed, and so may have shown to someone.
    pub fn announced_commit(&self) -> u64 {
        self.announced_commit.load(Ordering::SeqCst)
    }

    pub async fn term(&self) -> Option<u64> {
        self.call(AskTerm, self.quick_timeout).await.ok()
    }

    async fn call<M>(&self, message: M, wait: Duration) -> Result<<Signed<M> as Request>::Reply, Unreachable<Types>>
    where
        Signed<M>: Request,
    {
        let call = async {
            let theirs = self.identity_file.partner(self.target).ok_or_else(ignored)?;
            let signed = Signed { voter_id: self.voter_id, claim: self.claim.clone(), message };
            let reply = self.rpc.call(&theirs.address, &signed, wait).await?;
            if self.identity_file.partner(self.target) == Some(theirs) { Ok(reply) } else { Err(ignored()) }
        };
        let result = self.stopped.run_until_cancelled(call).await;
        result.unwrap_or_else(|| Err(Error::retry("this node has stopped"))).map_err(|error| Unreachable::new(&error))
    }

    async fn send_append(
        &self,
        request: AppendEntriesRequest<Types>,
        order: AppendOrder,
    ) -> Result<AppendResult<Types>, RPCError<Types>> {
        let mut synced = self.wal.synced();
        if self.stall.is_on(*synced.borrow()) {
            return Err(Unreachable::new(&Error::retry("this leader has stalled, and gives way")).into());
        }
        // openraft purges nothing while it streams from before that point, so a follower that never gains would fill
        // this disk. Once the stream has broken, it purges, and sends the follower an image.
        if request.entries.first().is_some_and(|it| it.log_id.index <= self.purging_through.load(Ordering::SeqCst)) {
            return Err(Unreachable::new(&Error::retry("the follower is behind the last checkpoint")).into());
        }
        self.announced_commit.fetch_max(request.leader_commit.map_or(0, |last| last.index), Ordering::SeqCst);
        let wait = bulk_timeout(request.entries.iter().map(wal::size_bytes).sum());
        let (began, term, is_heartbeat) = (Instant::now(), request.vote.leader_id.term, request.entries.is_empty());
        let appended = if is_heartbeat {
            let appended = self.call(RaftHeartbeat(request), self.quick_timeout).await?;
            self.stall.note_heartbeat(self.target);
            appended
        } else {
            let reply = match order {
                AppendOrder::Alone => self.call(AppendEntries(request), wait).await,
                // It may have to wait for the sync of those ahead of it too.
                AppendOrder::Pipelined => self.call(AppendNext(request), wait + BULK_TIMEOUT).await,
            };
            // A connection that breaks at once says nothing about the link.
            if reply.is_ok() || began.elapsed() >= wait {
                self.stall.note_append(self.target, reply.is_ok());
            }
            reply?
        };
        Ok(match appended {
            Appended::Through(last) => {
                last.inspect(|&last| self.stall.note(self.target, last, *synced.borrow()));
                let theirs = began.elapsed();
                // Clause 4: two followers' acknowledgments must not commit an entry that the leader could still lose.
                let synced = timeout(wait, synced.wait_for(|synced| Some(*synced) >= last)).await;
                if !is_heartbeat {
                    self.disk_races.note(term, self.target, theirs, began.elapsed());
                }
                if synced != Ok(Ok(())) {
                    return Err(own_disk_is_behind());
                }
                Ok(last)
            }
            Appended::Conflict(log_id) => Err(AppendError::Conflict { log_id, hint: None }),
            Appended::HigherVote(vote) => Err(AppendError::HigherVote(vote)),
        })
    }
}

impl RaftNetworkFactory<Types> for Peer {
    type Network = Self;

    async fn new_client(&mut self, target: VoterId, _: &EmptyNode) -> Self {
        self.to(target)
    }
}

impl RaftNetworkV2<Types> for Peer {
    type SnapshotData = Bytes;

    async fn append_entries(
        &mut self,
        request: AppendEntriesRequest<Types>,
        _: RPCOption,
    ) -> Result<AppendResult<Types>, RPCError<Types>> {
        self.send_append(request, AppendOrder::Alone).await
    }

    fn stream_append<'s, S>(
        &'s mut self,
        requests: S,
        _: RPCOption,
    ) -> BoxFuture<'s, Result<BoxStream<'s, Result<AppendResult<Types>, RPCError<Types>>>, RPCError<Types>>>
    where
        S: Stream<Item = AppendEntriesRequest<Types>> + Send + Unpin + 'static,
    {
        let peer = &*self;
        let replies = pipelined(requests, move |request, order| peer.send_append(request, order));
        Box::pin(std::future::ready(Ok(replies.boxed())))
    }

    async fn vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        Ok(self.call(Ballot { request, is_pre_vote: false }, self.quick_timeout).await?)
    }

    async fn pre_vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        Ok(self.call(Ballot { request, is_pre_vote: true }, self.quick_timeout).await?)
    }

    async fn transfer_leader(
        &mut self,
        request: TransferLeaderRequest<Types>,
        _: RPCOption,
    ) -> Result<TransferLeaderResponse<Types>, RPCError<Types>> {
        Ok(self.call(request, self.quick_timeout).await?)
    }

    async fn full_snapshot(
        &mut self,
        vote: Vote,
        snapshot: SnapshotOf<Types, Bytes>,
        cancel: impl Future<Output = ReplicationClosed> + Send + 'static,
        _: RPCOption,
    ) -> Result<SnapshotResponse<Types>, StreamingError<Types>> {
        let wait = bulk_timeout(snapshot.snapshot.len() as u64);
        let install = Install { vote, meta: snapshot.meta, image: snapshot.snapshot };
        tokio::select! {
            biased;
            closed = cancel => Err(closed.into()),
            reply = self.call(install, wait) => Ok(reply?),
        }
    }
}

pub(super) fn serve(node: &Arc<LogNodeState>, routes: &mut Routes) {
    routes.on(node, |node, signed: Signed<AppendEntries>| async move {
        answer(&node, signed, async |voting, AppendEntries(request)| append(voting, request).await).await
    });
    routes.on(node, |node, signed: Signed<AppendNext>| async move {
        let wal = node.voting()?.peers.wal.clone();
        let in_order = timeout(BULK_TIMEOUT, wal.until_appended(signed.message.0.prev_log_id));
        in_order.await.map_err(|_| Error::retry("the entries before these have not come"))?;
        answer(&node, signed, async |voting, AppendNext(request)| append(voting, request).await).await
    });
    routes.on(node, |node, signed: Signed<RaftHeartbeat>| async move {
        answer(&node, signed, async |voting, RaftHeartbeat(request)| append(voting, request).await).await
    });
    routes.on(node, |node, signed: Signed<Ballot>| async move { answer(&node, signed, vote).await });
    routes.on(node, |node, signed: Signed<TransferLeaderRequest<Types>>| async move {
        // Clause 3: it may still be below its floor.
        if *node.state.read() != MemberState::Up {
            return Err(super::not_ready());
        }
        answer(&node, signed, async |voting, request| {
            seeded(&voting.host.random, voting.raft.handle_transfer_leader(request)).await.map_err(Error::retry)
        })
        .await
    });
    routes.on(node, |node, signed: Signed<AskTerm>| async move {
        answer(&node, signed, async |voting, AskTerm| Ok(voting.peers.wal.standing().0)).await
    });
    routes.on(node, |node, signed: Signed<Install>| async move {
        answer(&node, signed, async |voting, Install { vote, meta, image }| {
            let install = voting.raft.install_full_snapshot(vote, openraft::Snapshot { meta, snapshot: image });
            seeded(&voting.host.random, install).await.map_err(Error::retry)
        })
        .await
    });
}

/// Clause 1: until it has recovered, a node is not [`Voting`].
///
/// The sender's claim is checked again once Raft has answered. While the message waited in Raft's queue, this node may
/// have told the sender's replacement how far its log reaches, or have offered a [pledge](super::pledges), and must
/// acknowledge nothing beyond that.
async fn answer<M, T>(
    node: &LogNodeState,
    Signed { voter_id, claim, message }: Signed<M>,
    handle: impl AsyncFnOnce(&Voting, M) -> Result<T>,
) -> Result<T> {
    let voting = node.voting()?;
    if voting.identity_file.claim(voter_id).as_ref() == Some(&claim) {
        node.contacts.hear(voter_id);
    }
    let check_claim = || voting.identity_file.partner(voter_id).filter(|it| *it == claim).ok_or_else(ignored);
    check_claim()?;
    let reply = handle(&voting, message).await?;
    check_claim()?;
    Ok(reply)
}

async fn vote(voting: &Voting, Ballot { request, is_pre_vote }: Ballot) -> Result<VoteResponse<Types>> {
    // Clause 3.
    if request.last_log_id < Some(voting.floor.height()) {
        return Err(Error::retry("the candidate may lack entries that this node has lost"));
    }
    let reply = if is_pre_vote { voting.raft.pre_vote(request).await } else { voting.raft.vote(request).await };
    reply.map_err(Error::retry)
}

async fn append(voting: &Voting, request: AppendEntriesRequest<Types>) -> Result<Appended> {
    let term = request.vote.leader_id.term;
    voting.heard_term.send_if_modified(|heard| std::mem::replace(heard, term.max(*heard)) < term);
    Ok(match seeded(&voting.host.random, voting.raft.append_entries(request)).await.map_err(Error::retry)? {
        Ok(last) => Appended::Through(last),
        Err(AppendError::Conflict { log_id, .. }) => Appended::Conflict(log_id),
        Err(AppendError::HigherVote(vote)) => Appended::HigherVote(vote),
    })
}

/// Nothing else is sent to that voter meanwhile, so a message that a partition has swallowed must not be awaited for
/// long.
fn bulk_timeout(size_bytes: u64) -> Duration {
    BULK_TIMEOUT + Duration::from_secs(size_bytes / SLOWEST_BYTES_PER_SECOND)
}

fn own_disk_is_behind() -> RPCError<Types> {
    Unreachable::new(&Error::retry("the leader's own disk is behind")).into()
}

fn ignored() -> Error {
    Error::retry("another node has taken that voter id, or a pledge rules it out")
}

#[cfg(test)]
mod tests {
    use object_store::memory::InMemory;
    use openraft::EntryPayload;
    use openraft::storage::{IOFlushed, RaftLogStorage};
    use silt_host::simulated::World;
    use silt_store::Store;

    use super::*;
    use crate::LogSettings;
    use crate::node::cluster::{Cluster, ClusterIdentity};
    use crate::node::raft::{RaftEntry, genesis, log_id};

    #[tokio::test(start_paused = true)]
    async fn a_followers_acknowledgment_counts_only_after_the_leaders_own_sync() {
        let (world, settings) = (World::new(0), LogSettings::default());
        let host = world.host("a", &world.disk());
        let founders = ["a", "b"].map(|it| (it.to_owned(), ClusterIdentity::blank(it.into(), 0)));
        let store = Store::new(Arc::new(InMemory::new()), world.random.clone());
        let identity_file = IdentityFile::open(&host, &"a".into()).await.unwrap();
        identity_file
            .learn(&Cluster::bootstrap(&host, &store, founders.into(), settings.bootstrap).await.unwrap())
            .await
            .unwrap();
        let mut routes = host.rpc.routes();
        routes.on(&(), |(), _: Signed<AppendEntries>| async { Ok(Appended::Through(Some(log_id(1, 1)))) });
        let _follower = world.network.serve("b", routes);

        let mut wal = Wal::open(&host, &settings, genesis()).await.unwrap();
        let entries = vec![RaftEntry { log_id: log_id(1, 1), payload: EntryPayload::Blank }];
        wal.append(entries.clone(), IOFlushed::noop()).await.unwrap();
        let (claim, quick_timeout, (stopped, announced_commit, purging_through)) =
            (identity_file.claim(0).unwrap(), BULK_TIMEOUT, Default::default());
        let mut peer = Peer {
            rpc: host.rpc,
            identity_file,
            wal: wal.clone(),
            voter_id: 0,
            claim,
            target: 1,
            quick_timeout,
            stall: Stall::new(2, &settings),
            disk_races: DiskRaces::new(2, &settings),
            stopped,
            announced_commit,
            purging_through,
        };
        let request =
            AppendEntriesRequest { vote: Vote::new_committed(1, 0), prev_log_id: None, entries, leader_commit: None };
        let mut append = std::pin::pin!(peer.append_entries(request, RPCOption::new(BULK_TIMEOUT)));
        assert!(timeout(BULK_TIMEOUT / 2, &mut append).await.is_err());
        tokio::spawn(wal.keep_syncing());
        assert_eq!(append.await.unwrap(), Ok(Some(log_id(1, 1))));
    }
}
