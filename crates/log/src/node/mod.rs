//! A log node: one voter of the Raft group.
//!
//! It starts in three steps: it finds its [`cluster`], reads its [`wal`], and goes through [`recovery`]. Only then does
//! it run [`raft`] with its [`peers`], apply entries to its [`applier`], and answer clients: the feed and the catalog
//! from any node, and the rest from the [`leader`].

mod applier;
mod checkpointed;
mod cluster;
mod contacts;
mod damage;
mod downloads;
mod failover;
mod feed_filter;
#[cfg(test)]
mod formats;
mod handover;
mod history;
mod key_history;
mod leader;
mod new_chunks;
mod origin;
mod peers;
mod pledges;
mod raft;
mod recovery;
mod replication;
mod runtime;
mod slow_disk;
mod stall;
mod wal;
mod witnesses;

use std::sync::atomic::Ordering;
use std::sync::{Arc, OnceLock};

use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::RwLock;
use silt_core::catalog::{Member, MemberState};
use silt_core::change::KeyHashes;
use silt_core::{Error, Lsn, Result};
use silt_host::rpc::Routes;
use silt_host::{Host, watch};
use silt_store::Store;
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};
use tokio_util::sync::CancellationToken;

use self::applier::{Applier, StateImage};
use self::cluster::{Cluster, IdentityFile};
pub use self::cluster::{check_store_features, epoch_of};
use self::contacts::Contacts;
use self::downloads::Downloads;
use self::leader::Leadership;
pub use self::origin::{count_restores, put_origin, read_origin};
use self::peers::Peer;
use self::pledges::Pledges;
use self::raft::{Append, Types, VoterId};
use self::recovery::Floor;
use self::runtime::seeded;
use self::slow_disk::DiskRaces;
use self::stall::Stall;
use self::wal::Wal;
use crate::client::RecentEnds;
use crate::commit_delay::{CommitDelay, GroupQueue};
use crate::messages::{
    ClusterView, DownloadCatalog, FeedPage, FindWrittenKeys, Follow, Leader, SeenEntry, Watch, Witnessed,
};
use crate::settings::POLL_WAIT;
use crate::{LogClient, LogSettings, Report};

type Raft = openraft::Raft<Types, Applier>;

/// A handle on a running log node. Cheap to clone.
#[derive(Clone)]
pub struct LogNode(Arc<LogNodeState>);

struct LogNodeState {
    host: Host,
    settings: LogSettings,
    me: Member,
    join: Vec<String>,
    store: Store,
    /// Ends once the store is known to be the cluster's, if anything checks that.
    store_checked: parking_lot::Mutex<Option<BoxFuture<'static, ()>>>,
    contacts: Contacts,
    pledges: Pledges,
    /// These three are set in turn as it starts.
    identity_file: OnceLock<IdentityFile>,
    wal: OnceLock<Wal>,
    voting: RwLock<Option<Arc<Voting>>>,
    state: RwLock<MemberState>,
    recent_ends: OnceLock<RecentEnds>,
    leading: tokio::sync::watch::Sender<bool>,
    stopped: CancellationToken,
    /// What a client has seen of the log, and the log lacks.
    lost_position: watch::Sender<Option<SeenEntry>>,
}

/// What a node has once it has recovered.
struct Voting {
    host: Host,
    settings: LogSettings,
    identity_file: IdentityFile,
    voter_id: VoterId,
    voters: usize,
    peers: Peer,
    raft: Raft,
    appends: mpsc::Sender<(Append, CommitDelay)>,
    applier: Applier,
    downloads: Downloads,
    floor: Floor,
    /// The term and voter id of the leader, if there is one.
    leader: watch::Sender<Option<(u64, VoterId)>>,
    /// The latest term in which another node has shown itself as leader.
    heard_term: watch::Sender<u64>,
    /// This process leads only later terms.
    term_at_start: u64,
    /// The term whose leader this node has [lost](failover).
    lost_term: watch::Sender<Option<u64>>,
    leadership: RwLock<Option<Arc<Leadership>>>,
    /// When a client last said that it cannot reach the leader.
    heard_stranded: RwLock<Option<Instant>>,
}

impl LogNode {
    /// Serve `routes` and run the future. It ends only if the node must stop, and dropping it is a crash.
    ///
    /// `join` has the addresses of all the log nodes, with or without this one. The node sends its own heartbeats.
    pub fn start(
        host: Host,
        store: Store,
        me: Member,
        join: Vec<String>,
        settings: LogSettings,
        routes: &mut Routes,
    ) -> (Self, BoxFuture<'static, Result<()>>) {
        let (identity_file, wal, voting, leading, stopped, lost_position) = Default::default();
        let state = RwLock::new(MemberState::Starting);
        let node = Arc::new(LogNodeState {
            host,
            settings,
            me,
            join,
            store,
            store_checked: None.into(),
            contacts: Contacts::default(),
            pledges: Pledges::default(),
            identity_file,
            wal,
            voting,
            state,
            recent_ends: OnceLock::new(),
            leading,
            stopped,
            lost_position,
        });
        routes.on(&node, recovery::answer);
        routes.on(&node, |node, watch: Witnessed<Watch>| async move { node.witness(watch, Voting::watch).await });
        routes.on(&node, |node, follow: Witnessed<Follow>| async move { node.witness(follow, Voting::follow).await });
        routes.on(
            &node,
            |node, ask: Witnessed<DownloadCatalog>| async move { node.witness(ask, Voting::download).await },
        );
        routes.on(&node, |node, find: FindWrittenKeys| async move { node.voting()?.find_written_keys(find).await });
        peers::serve(&node, routes);
        pledges::serve(&node, routes);
        failover::serve(&node, routes);
        leader::serve(&node, routes);
        witnesses::serve(&node, routes);
        let running = StopOnDrop(node.clone());
        (Self(node), async move { running.0.run().await }.boxed())
    }

    /// Has the node wait for this before it replaces another. Call it before the node runs.
    pub fn replace_only_after(&self, store_checked: BoxFuture<'static, ()>) {
        *self.0.store_checked.lock() = Some(store_checked);
    }

    /// `Starting` until it has caught up, then `Up`.
    pub fn state(&self) -> MemberState {
        *self.0.state.read()
    }

    /// Whether it has applied and synced what the log had a moment ago.
    pub fn is_caught_up(&self) -> bool {
        let (Some(ends), Ok(voting)) = (self.0.recent_ends.get(), self.0.voting()) else { return false };
        let [applied, synced] =
            [voting.applier.last_applied(), voting.peers.wal.synced()].map(|last| last.borrow().index);
        ends.is_reached_by(Lsn(applied.min(synced)))
    }

    /// Whether this node believes that it leads.
    pub fn leading(&self) -> tokio::sync::watch::Receiver<bool> {
        self.0.leading.subscribe()
    }
}

/// Silences the node when it is dropped, whoever still holds its routes.
struct StopOnDrop(Arc<LogNodeState>);

impl Drop for StopOnDrop {
    fn drop(&mut self) {
        self.0.stopped.cancel();
        self.0.voting.write().take();
        *self.0.state.write() = MemberState::Down;
        self.0.leading.send_replace(false);
    }
}

impl LogNodeState {
    fn identity_file(&self) -> &IdentityFile {
        self.identity_file.get().expect("a node opens its roll first of all")
    }

    fn voting(&self) -> Result<Arc<Voting>> {
        self.voting.read().clone().ok_or_else(not_ready)
    }

    async fn run(self: &Arc<Self>) -> Result<()> {
        let seen = tokio::select! {
            biased;
            seen = self.until_gone_back() => seen,
            outcome = self.take_part() => return outcome,
        };
        Err(self.record_gone_back(seen).await?)
    }

    async fn take_part(self: &Arc<Self>) -> Result<()> {
        let (appends, queue) = GroupQueue::of_leader(self.settings.commit_delay, &self.host.clock);
        let (voting, wal) = self.start_voting(appends).await?;
        *self.voting.write() = Some(voting.clone());
        let mut tasks = JoinSet::new();
        tasks.spawn(wal.clone().keep_syncing());
        tasks.spawn(wal.clone().keep_watermark());
        tasks.spawn(wal.clone().keep_spares());
        tasks.spawn(self.clone().catch_up(voting.clone(), wal.clone()));
        tasks.spawn(self.clone().track_leader(voting.clone()));
        tasks.spawn(self.clone().keep_pledging(voting.clone()));
        tasks.spawn(self.clone().keep_watching_the_leader(voting.clone()));
        tasks.spawn(self.clone().report());
        tasks.spawn(voting.clone().truncate(wal));
        tasks.spawn(voting.clone().keep_appending(queue));
        tasks.spawn(voting.run_housekeeping());
        tasks.join_next().await.expect("there are tasks").map_err(Error::internal)?
    }

    async fn start_voting(&self, appends: mpsc::Sender<(Append, CommitDelay)>) -> Result<(Arc<Voting>, Wal)> {
        let Self { host, settings, me, store, .. } = self;
        let config = Arc::new(raft::config(settings)?);
        let identity_file = IdentityFile::open(host, &me.name).await?;
        self.identity_file.get_or_init(|| identity_file.clone());
        let cluster = self.find_cluster(store).await?;
        let voter_id = cluster.id_of(&me.name).ok_or_else(|| {
            let voters: Vec<_> = cluster.voters.iter().map(|voter| voter.name.as_str()).collect();
            Error::internal(format!("{} must take the name of the node that it replaces: one of {voters:?}", me.name))
        })?;

        self.wait_to_replace(&cluster.voters[voter_id].claim.address).await;
        let image = StateImage::load(host, &cluster).await?;
        // Entries do not name their cluster. Only the snapshot does, or the mark of a disk that founded it.
        let is_first = image.is_none() && identity_file.identity().is_founder();
        let first = if is_first { Some(self.first_image(store, &cluster).await?) } else { None };
        let snapshot = image.as_ref().or(first.as_ref()).map(|it| it.last);
        let wal = Wal::open(host, settings, snapshot).await?;
        self.wal.get_or_init(|| wal.clone());
        let floor = self.recover(voter_id, cluster.voters.len(), &wal).await?;
        let image = match image {
            Some(image) => image,
            None => first.unwrap_or_else(|| StateImage::empty(&cluster)).create(host).await?,
        };

        let applier = Applier::new(host, settings, wal.clone(), cluster.voters.len(), image);
        let claim = identity_file.claim(voter_id).filter(|claim| claim.address == me.rpc);
        let peer = Peer {
            rpc: host.rpc.clone(),
            identity_file: identity_file.clone(),
            wal: wal.clone(),
            voter_id,
            claim: claim.ok_or_else(|| Error::internal(format!("another node is also called {}", me.name)))?,
            target: voter_id,
            quick_timeout: settings.election_timeout / 2,
            stall: Stall::new(cluster.voters.len(), settings),
            disk_races: DiskRaces::new(cluster.voters.len(), settings),
            stopped: self.stopped.clone(),
            announced_commit: Arc::default(),
            purging_through: Arc::default(),
        };
        let raft = seeded(&host.random, Raft::new(voter_id, config, peer.clone(), wal.clone(), applier.clone())).await;
        let voting = Voting {
            host: host.clone(),
            settings: settings.clone(),
            identity_file,
            voter_id,
            voters: cluster.voters.len(),
            peers: peer,
            raft: raft.map_err(Error::internal)?,
            appends,
            applier,
            downloads: Downloads::default(),
            floor,
            leader: watch::Sender::default(),
            heard_term: watch::Sender::default(),
            term_at_start: wal.standing().0,
            lost_term: watch::Sender::default(),
            leadership: RwLock::default(),
            heard_stranded: RwLock::default(),
        };
        Ok((Arc::new(voting), wal))
    }

    async fn first_image(&self, store: &Store, cluster: &Cluster) -> Result<StateImage> {
        loop {
            match StateImage::first(store, cluster).await {
                Err(error) if error.is_retry() => tracing::warn!(%error, "cannot read the cluster's origin yet"),
                outcome => return outcome,
            }
            sleep(recovery::ASK_TIMEOUT).await;
        }
    }

    async fn catch_up(self: Arc<Self>, voting: Arc<Voting>, wal: Wal) -> Result<()> {
        let floor = self.reach_floor(voting.voter_id, &wal, &voting.floor).await?;
        voting.raft.runtime_config().elect(true);
        let come_up = async {
            voting.leader.subscribe().wait_for(Option::is_some).await.ok();
            voting.applier.last_applied().wait_for(|applied| *applied >= floor).await.ok();
            *self.state.write() = MemberState::Up;
            tracing::info!("caught up");
            Ok(())
        };
        futures::future::try_join(come_up, self.gossip(voting.voter_id)).await.map(drop)
    }

    /// Ends if Raft does, which is when a disk fails.
    async fn track_leader(self: Arc<Self>, voting: Arc<Voting>) -> Result<()> {
        let mut metrics = voting.raft.server_metrics();
        let mut heard_term = voting.heard_term.subscribe();
        loop {
            let leader = {
                let metrics = metrics.borrow();
                metrics.current_leader.map(|voter_id| (metrics.vote.leader_id.term, voter_id))
            };
            // Raft waits for the disk, so if that has stalled it would never tell that another node leads.
            let latest_term = *heard_term.borrow_and_update();
            let leader = leader.filter(|&(term, _)| term >= latest_term);
            if leader != *voting.leader.borrow() {
                tracing::info!(?leader, "the leader changed");
                let own_term = leader.filter(|(_, voter_id)| *voter_id == voting.voter_id).map(|(term, _)| term);
                *voting.leadership.write() = own_term.map(|term| Arc::new(Leadership::new(term)));
                voting.leader.send_replace(leader);
                self.leading.send_if_modified(|it| std::mem::replace(it, own_term.is_some()) != own_term.is_some());
                metrics::gauge!("silt_log_leading").set(f64::from(own_term.is_some()));
            }
            let has_stopped = tokio::select! {
                biased;
                changed = metrics.changed() => changed.is_err(),
                _ = heard_term.changed() => false,
            };
            if has_stopped {
                let why = voting.raft.metrics().borrow().running_state.clone();
                return Err(Error::internal(format!("Raft has stopped: {why:?}")));
            }
        }
    }

    async fn report(self: Arc<Self>) -> Result<()> {
        let client = LogClient::connect(&self.host, std::slice::from_ref(&self.me.rpc), self.settings.clone()).await;
        let voting = self.voting()?;
        self.recent_ends.get_or_init(|| client.recent_ends());
        // SQL shows it as a BIGINT.
        let run = Some(self.host.random.next_u64() >> 1);
        let report = || Report {
            run,
            clock: Some(self.host.clock.now()),
            hears_stranded: voting.heard_stranded.read().is_some_and(|at| at.elapsed() < 2 * POLL_WAIT),
            ..Report::new(Member { state: *self.state.read(), ..self.me.clone() })
        };
        match client.keep_reporting(report).await {}
    }
}

impl Voting {
    async fn watch(self: Arc<Self>, Watch { term, edits_after, is_stranded }: Watch) -> Result<ClusterView> {
        if is_stranded {
            *self.heard_stranded.write() = Some(Instant::now());
        }
        if let Some(term) = term {
            let mut leader = self.leader.subscribe();
            let mut last_edit = self.applier.last_edit();
            tokio::select! {
                biased;
                _ = leader.wait_for(|leader| leader.is_some_and(|(latest, _)| latest > term)) => {}
                _ = last_edit.wait_for(|last_edit| edits_after.is_some_and(|known| *last_edit > known)) => {}
                () = sleep(POLL_WAIT) => {}
            }
        }
        let cluster = self.identity_file.cluster().ok_or_else(not_ready)?;
        let leader = self.leader.borrow().map(|(term, voter_id)| {
            let voter = &cluster.voters[voter_id];
            Leader { term, name: voter.name.clone(), address: voter.claim.address.clone() }
        });
        let addresses = cluster.voters.into_iter().map(|voter| voter.claim.address).collect();
        let applied = self.applier.applied();
        Ok(ClusterView {
            epoch: cluster.epoch,
            leader,
            addresses,
            applied: applied.state().lsn(),
            last_edit: applied.history.last_edit(),
            news: edits_after.map(|known| applied.news(known)),
        })
    }

    async fn follow(self: Arc<Self>, Follow { after, only_for }: Follow) -> Result<Option<FeedPage>> {
        let mut applied = self.applier.last_applied();
        timeout(POLL_WAIT, applied.wait_for(|applied| applied.index > after.0)).await.ok();
        self.applier.page(after, only_for).await
    }

    async fn find_written_keys(
        &self,
        FindWrittenKeys { table, keys, after, through }: FindWrittenKeys,
    ) -> Result<Option<KeyHashes>> {
        let entries = {
            let applied = self.applier.applied();
            if applied.state().lsn() < through {
                return Err(Error::retry(format!("this node has not reached {through}")));
            }
            applied.keys.between(after, through)
        };
        Ok(self.host.cores.foreground(move || key_history::search(&entries?, table, &keys)).await)
    }

    /// After each checkpoint, saves the state machine as of that checkpoint, and drops the entries before it.
    async fn truncate(self: Arc<Self>, wal: Wal) -> Result<()> {
        let mut erased_through = Lsn::ZERO;
        // The last checkpoint, and since when a change has been waiting for the next.
        let mut awaited = (Lsn::ZERO, tokio::time::Instant::now());
        loop {
            sleep(self.settings.report_interval).await;
            let [saved, purged] = {
                let metrics = self.raft.metrics();
                let metrics = metrics.borrow();
                [metrics.snapshot, metrics.purged].map(|last| Lsn(last.map_or(0, |last| last.index)))
            };
            let vacuumed_at = self.applier.applied().state().catalog().history.vacuumed_at;
            let (unsaved, through) = {
                let mut applied = self.applier.applied();
                metrics::gauge!("silt_log_untruncated_bytes").set(applied.untruncated().log_bytes as f64);
                metrics::gauge!("silt_log_lsn").set(applied.state().lsn().0 as f64);
                applied.keys.trim();
                let covered = applied.state().catalog().checkpoint.as_ref().map_or(Lsn::ZERO, |it| it.lsn);
                if covered != awaited.0 || applied.history.last_change <= covered {
                    awaited = (covered, tokio::time::Instant::now());
                }
                metrics::gauge!("silt_log_checkpoint_wait_seconds").set(awaited.1.elapsed());
                let unsaved = applied.state().catalog().checkpoint.as_ref().is_some_and(|it| it.lsn > saved);
                let LogSettings { retention_bytes, budget_entries, .. } = self.settings;
                (unsaved, applied.history.trim(saved, vacuumed_at, retention_bytes, budget_entries / 8))
            };
            if unsaved {
                self.raft.trigger().snapshot().await.map_err(Error::internal)?;
            }
            if through > purged {
                self.peers.purging_through.store(through.0, Ordering::SeqCst);
                self.raft.trigger().purge_log(through.0).await.map_err(Error::internal)?;
            }
            if vacuumed_at > erased_through && wal.erase_through(vacuumed_at.0).await? {
                erased_through = vacuumed_at;
            }
        }
    }
}

fn not_ready() -> Error {
    Error::retry("this log node is still recovering")
}
