//! The fleet as one query node sees it: where its pool caches blocks, and which of its peers answer.
//!
//! Queries and the upkeep of rollups share it, so what either learns of a lost node spares the other a wait.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use itertools::Itertools;
use parking_lot::Mutex;
use silt_core::catalog::{Catalog, Member, MemberState};
use silt_core::{Error, Result};
use silt_host::Rpc;
use silt_host::rpc::{CallError, Request, Routes};
use silt_scan::reader::TableReader;
use tokio::runtime::Handle;
use tokio::time::{Instant, sleep};

use super::hedging::{FailureDetector, QUIET, WorkerCondition, next_check};
use super::placement::Placement;
use super::routing::{Router, rank};
use super::stages;

/// How long a call waits for a peer that does not answer its probes.
#[derive(Clone, Copy, PartialEq)]
pub enum CallPatience {
    /// Tens of milliseconds, for small work that a query is waiting for.
    UntilSilent,
    UntilLost,
}

/// How near a node of the pool is to serving.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Attendance {
    /// It cannot be reached but keeps its place in a roster, or it has started and has no place yet.
    Awaited,
    /// It has a place and is running, but no queries are routed to it.
    Loading,
    Serving,
}

/// Cheap to clone.
#[derive(Clone)]
pub struct Fleet(Arc<FleetState>);

struct FleetState {
    me: Arc<Member>,
    rpc: Rpc,
    reader: TableReader,
    detector: FailureDetector,
    has_disk_standby: AtomicBool,
    /// The last placement that was made, and the catalog that it was made from.
    placement: Mutex<Option<(Arc<Catalog>, Arc<Placement>)>>,
}

impl Fleet {
    /// Call it on the runtime that serves the network.
    pub fn new(rpc: Rpc, me: Member, reader: TableReader, worker_timeout: Duration, routes: &mut Routes) -> Self {
        let detector = FailureDetector::new(rpc.clone(), Handle::current(), worker_timeout, routes);
        Self(Arc::new(FleetState {
            me: Arc::new(me),
            rpc,
            reader,
            detector,
            has_disk_standby: false.into(),
            placement: Mutex::default(),
        }))
    }

    pub fn me(&self) -> &Arc<Member> {
        &self.0.me
    }

    pub fn is_me(&self, member: &Member) -> bool {
        member.name == self.0.me.name
    }

    pub(super) fn detector(&self) -> &FailureDetector {
        &self.0.detector
    }

    /// Says whether this node has its second copies on its disk. The other nodes are taken to be like it.
    pub(super) fn note_disk_standby(&self, is_loaded: bool) {
        self.0.has_disk_standby.store(is_loaded, Relaxed);
    }

    /// Where blocks are cached now. The workers that this node has lost are absent from it, and so are those that it knows
    /// to be [elsewhere](stages::is_misplaced) than the catalog says.
    pub(super) fn placement(&self) -> Arc<Placement> {
        let catalog = self.0.reader.latest_catalog();
        let pool = catalog.pool(&self.0.me.pool);
        let mut placement = match &mut *self.0.placement.lock() {
            Some((old, placement))
                if old.members.ptr_eq(&catalog.members)
                    && old.pool(pool.name).rosters.version == pool.rosters.version =>
            {
                placement.clone()
            }
            last => {
                let misplaced = pool.members().filter(|it| stages::is_misplaced(it, &self.0.me));
                let whole =
                    if self.0.has_disk_standby.load(Relaxed) { Placement::with_disk_standby } else { Placement::new };
                let placement = misplaced.fold(whole(pool), |rest, member| rest.without(&member.name));
                last.insert((catalog.clone(), Arc::new(placement))).1.clone()
            }
        };
        let lost = self.0.detector.health().workers(|condition| condition == WorkerCondition::Lost, Instant::now());
        for worker in lost {
            // If the log has not lost it too, it may soon answer again.
            if let Some(member) = catalog.members.get(&worker).filter(|member| member.state != MemberState::Down) {
                self.0.detector.probe(member, Duration::ZERO);
            }
            placement = Arc::new(placement.without(&worker));
        }
        placement
    }

    /// Routes blocks within this node's replica group. It avoids a silent node whose blocks are cached elsewhere, and always has a member.
    pub fn router(&self) -> Router {
        let mut placement = self.placement();
        let silent = self.0.detector.health().workers(|it| matches!(it, WorkerCondition::Silent(_)), Instant::now());
        for worker in silent {
            if placement.standby(&worker).is_some_and(|standby| standby.is_warm) {
                placement = Arc::new(placement.without(&worker));
            }
        }
        let group = placement.group_of(&self.0.me.name);
        group.map_or_else(|| Router::new([self.0.me.clone()]), |group| placement.router(group))
    }

    /// How long to wait for a node to read its own blocks. A pause is usually over before cold nodes could have fetched them.
    pub fn patience_with(&self, owner: &Member) -> CallPatience {
        let is_replaceable = self.placement().standby(&owner.name).is_some_and(|standby| standby.is_warm);
        if is_replaceable { CallPatience::UntilSilent } else { CallPatience::UntilLost }
    }

    /// The nodes that the pool has or is about to have, from the one for which `key` hashes highest. All nodes agree on the order of any two.
    pub fn ranked(&self, key: u64) -> Vec<(Arc<Member>, Attendance)> {
        let (placement, catalog) = (self.placement(), self.0.reader.latest_catalog());
        let pool = catalog.pool(&self.0.me.pool);
        let serving = placement.groups().iter().flat_map(|group| group.members());
        let serving: BTreeSet<_> = serving.map(|member| &member.name).collect();
        let attendance = |member: &Member| {
            if serving.contains(&member.name) {
                return Some(Attendance::Serving);
            }
            let has_place = pool.rosters.groups.iter().any(|group| group.latest().has(&member.name));
            let is_running = matches!(member.state, MemberState::Starting | MemberState::Up);
            let is_reached = || {
                self.0.detector.condition(&member.name) != WorkerCondition::Lost
                    && !stages::is_misplaced(member, &self.0.me)
            };
            if has_place && is_running && is_reached() {
                return Some(Attendance::Loading);
            }
            (has_place || is_running).then_some(Attendance::Awaited)
        };
        let members = pool.members().filter_map(|member| Some((member.clone(), attendance(member)?)));
        members.sorted_by_cached_key(|(member, _)| Reverse(rank(key, &member.name))).collect()
    }

    /// The node above this one in a tree of two levels: the first for `key` in its group, and above that the first of all. It
    /// always outranks this node, so calls cannot go round in a circle, whatever each node believes of the others.
    pub fn parent(&self, key: u64) -> Option<Arc<Member>> {
        let placement = self.placement();
        let own_rank = rank(key, &self.0.me.name);
        let first = |members: &mut dyn Iterator<Item = &Arc<Member>>| {
            let above = members.filter(|member| rank(key, &member.name) > own_rank && self.answers(member));
            above.max_by_key(|member| rank(key, &member.name)).cloned()
        };
        first(&mut placement.group_of(&self.0.me.name)?.members().iter())
            .or_else(|| first(&mut placement.groups().iter().flat_map(|group| group.members())))
    }

    /// Whether a peer is neither silent nor lost.
    pub fn answers(&self, peer: &Member) -> bool {
        matches!(self.0.detector.condition(&peer.name), WorkerCondition::Healthy | WorkerCondition::Slow)
    }

    /// Sends a request that may safely be repeated, and probes the peer while it waits.
    pub async fn call<R: Request>(
        &self,
        peer: &Arc<Member>,
        request: &R,
        patience: CallPatience,
        timeout: Duration,
    ) -> Result<R::Reply> {
        let reply = tokio::select! {
            biased;
            reply = self.0.rpc.call(&peer.rpc, request, timeout) => reply,
            () = self.until_given_up(peer, patience) => return Err(Error::retry(format!("{} does not answer", peer.name))),
        };
        match &reply {
            Ok(_) | Err(CallError::Refused(_)) => self.0.detector.health().heard(&peer.name, Instant::now()),
            Err(_) => self.0.detector.health().lost(&peer.name, Instant::now()),
        }
        Ok(reply?)
    }

    async fn until_given_up(&self, peer: &Arc<Member>, patience: CallPatience) {
        if patience == CallPatience::UntilLost {
            return self.0.detector.until_lost(peer).await;
        }
        let started = Instant::now();
        sleep(QUIET).await;
        while self.answers(peer) {
            self.0.detector.probe(peer, started.elapsed());
            next_check(started.elapsed()).await;
        }
    }
}
