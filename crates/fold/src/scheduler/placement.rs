//! Moving tablets as delta nodes come and go, and as their loads drift apart.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::future::join_all;
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use silt_core::catalog::{Catalog, Member, MemberState, Role};
use silt_core::{Lsn, NodeName, Result, TabletId};
use silt_log::{Maintenance, Reports, Snapshot};
use tokio::time::{Instant, sleep};

use super::key_sizes::KeySizes;
use super::note_failure;
use super::traffic::Traffic;
use crate::plan::placement::{self, DeltaNodes, REPLICAS, TabletActivity};
use crate::{Context, FoldSettings};

const PROPOSALS_AT_ONCE: usize = 32;
/// A node that is [stranded], or is of the cluster that this one was restored from, holds no rows. So it counts as lost this much sooner.
const EMPTY_NODE_PATIENCE_DIVISOR: u32 = 6;

/// A node whose disk has refused a key index is given no more for this long, whatever room it reports.
const OVERFULL_REST: Duration = Duration::from_secs(30);

/// When each tablet was first seen to have a replica to spare.
type ReadySince = BTreeMap<TabletId, (Lsn, Instant)>;

/// What keeps tablets from being moved back and forth for balance.
struct Balancing<'a> {
    traffic: &'a Traffic,
    key_sizes: &'a KeySizes,
    started: Instant,
    judged: Instant,
    /// When each tablet last gained a replica, since the fleet has had these nodes.
    moved: BTreeMap<TabletId, Instant>,
    nodes: BTreeSet<NodeName>,
    overfull_at: BTreeMap<NodeName, Instant>,
}

impl Balancing<'_> {
    fn activity(
        &mut self,
        catalog: &Catalog,
        fleet: &DeltaNodes,
        reports: &Reports,
        overfull: BTreeSet<NodeName>,
        settings: &FoldSettings,
    ) -> TabletActivity {
        let nodes = BTreeSet::from_iter(fleet.up.union(&fleet.expected).cloned());
        self.moved.retain(|_, at| nodes == self.nodes && at.elapsed() < settings.move_cooldown);
        self.nodes = nodes;
        self.judged = Instant::now();
        // A scheduler that has yet to see which tablets are busy would undo the work of the one before it.
        let resting = if self.started.elapsed() < settings.balance_interval {
            catalog.tablets.keys().copied().collect()
        } else {
            self.moved.keys().copied().collect()
        };
        self.overfull_at.retain(|_, at| at.elapsed() < OVERFULL_REST);
        self.overfull_at.extend(overfull.iter().map(|node| (node.clone(), Instant::now())));
        let room_bytes = |node: &NodeName| {
            let report =
                reports.members.iter().find(|it| it.member.name == *node && !self.overfull_at.contains_key(node));
            report.and_then(|it| it.disk).map_or(0, |disk| disk.index_room_bytes)
        };
        TabletActivity {
            index_room_bytes: fleet.up.iter().map(|node| (node.clone(), room_bytes(node))).collect(),
            overfull,
            changes_per_second: self.traffic.changes_per_second(),
            resting,
            keys: self.key_sizes.memory(catalog, reports),
        }
    }
}

pub(super) async fn run(context: &Context, traffic: &Traffic, key_sizes: &KeySizes) {
    let (mut down_since, mut ready_since, mut settled) = Default::default();
    let now = Instant::now();
    let mut balancing = Balancing {
        traffic,
        key_sizes,
        started: now,
        judged: now,
        moved: BTreeMap::new(),
        nodes: BTreeSet::new(),
        overfull_at: BTreeMap::new(),
    };
    loop {
        sleep(context.settings.scheduler_interval).await;
        if let Err(error) = place(context, &mut down_since, &mut ready_since, &mut settled, &mut balancing).await {
            note_failure("placement", &error);
        }
    }
}

async fn place(
    context: &Context,
    down_since: &mut BTreeMap<NodeName, Instant>,
    ready_since: &mut ReadySince,
    settled: &mut Option<(Snapshot, DeltaNodes)>,
    balancing: &mut Balancing<'_>,
) -> Result<()> {
    let Context { log, delta, settings, .. } = context;
    let snapshot = log.snapshot().await?;
    let catalog = &*snapshot.catalog;
    let fleet = fleet(context, catalog, &stranded(context, catalog).await?, down_since);
    // If the last round found nothing to move, neither will this one, unless nodes or tablets have changed or it is
    // time to check the balance again.
    if let Some((seen, same)) = settled.take()
        && same == fleet
        && balancing.judged.elapsed() < settings.balance_interval
        && snapshot.tablets_changed_since(&seen).all(|id| replicas(catalog, id) == replicas(&seen.catalog, id))
    {
        *settled = Some((snapshot, fleet));
        return Ok(());
    }
    metrics::counter!("silt_scheduler_visits_total").increment(catalog.tablets.len() as u64);

    // Only a tablet with a replica to spare can lose one, so only those are asked about.
    let moving = catalog.tablets.values().filter(|tablet| tablet.replicas.len() > REPLICAS).collect_vec();
    let overfull = overfull(&log.reports().await?);
    let asks = fleet.up.union(&overfull).filter(|node| catalog.members.contains_key(*node)).map(async |node| {
        let wait = if overfull.contains(node) { settings.scheduler_interval } else { settings.index_timeout };
        let tablets = moving.iter().filter(|tablet| tablet.replicas.contains(node)).map(|tablet| tablet.id).collect();
        let reached = delta.reached(&catalog.members[node], tablets, snapshot.lsn, wait).await;
        (node, reached.into_iter().collect())
    });
    let reached: BTreeMap<_, BTreeSet<_>> = join_all(asks.collect_vec()).await.into_iter().collect();
    let has_caught_up = |tablet, node: &NodeName| {
        catalog.tablets[&tablet].replicas.len() <= REPLICAS
            || reached.get(node).is_some_and(|ids| ids.contains(&tablet))
    };

    let reports = log.reports().await?;
    let activity = balancing.activity(catalog, &fleet, &reports, overfull.clone(), settings);
    let (drops, mut moves): (Vec<_>, Vec<_>) = placement::moves(catalog, &fleet, &activity, has_caught_up, settings)
        .into_iter()
        .partition(|(tablet, replicas)| ends_a_move(&catalog.tablets[tablet].replicas, replicas, &overfull));
    let placed = BTreeSet::from_iter(moves.iter().map(|(tablet, _)| *tablet));
    let homeless = catalog
        .tablets
        .values()
        .filter(|it| fleet.keepers(it).len() < REPLICAS.min(fleet.up.len()) && !placed.contains(&it.id));
    if let (true, tablets @ 1..) = (moving.is_empty(), homeless.count()) {
        tracing::warn!(
            tablets,
            "tablets cannot leave a lost or retiring delta node until another has the disk and memory"
        );
    }
    balancing.moved.extend(moves.iter().map(|(tablet, _)| (*tablet, Instant::now())));
    if moving.is_empty() && moves.is_empty() {
        *settled = Some((snapshot.clone(), fleet.clone()));
    }
    // A new replica cannot answer for the time before it came. So the old one stays until the snapshots of that time
    // have ended or been saved, and in any case for one round, in which their pins are reported.
    let earlier = std::mem::take(ready_since);
    if !drops.is_empty() {
        let is_free = |&(lsn, since): &(Lsn, Instant)| {
            reports.complete && reports.oldest_pin.into_iter().chain(catalog.oldest_unsaved_pin()).all(|pin| pin >= lsn)
                || since.elapsed() >= settings.max_pin_age_under_pressure
        };
        for (tablet, replicas) in drops {
            match earlier.get(&tablet) {
                Some(ready) if is_free(ready) => moves.push((tablet, replicas)),
                ready => _ = ready_since.insert(tablet, ready.copied().unwrap_or((snapshot.lsn, Instant::now()))),
            }
        }
    }
    metrics::counter!("silt_tablet_placements_total").increment(moves.len() as u64);
    let proposals =
        moves.into_iter().map(|(tablet, replicas)| log.propose(Maintenance::PlaceTablet { tablet, replicas }));
    stream::iter(proposals.collect_vec()).buffered(PROPOSALS_AT_ONCE).try_for_each(async |_| Ok(())).await
}

/// A move that is taken back loses its newcomer instead, which no snapshot needs.
fn ends_a_move(before: &[NodeName], after: &[NodeName], overfull: &BTreeSet<NodeName>) -> bool {
    let is_taken_back = matches!(before.strip_prefix(after), Some([newcomer]) if overfull.contains(newcomer));
    after.len() < before.len() && !is_taken_back
}

fn overfull(reports: &Reports) -> BTreeSet<NodeName> {
    let refusing = reports.members.iter().filter(|it| it.disk.is_some_and(|disk| disk.is_refusing));
    refusing.map(|it| it.member.name.clone()).collect()
}

fn replicas(catalog: &Catalog, tablet: TabletId) -> Option<&[NodeName]> {
    Some(&catalog.tablets.get(&tablet)?.replicas)
}

/// The delta nodes that have yet to catch up with the log, and cannot, since they do not reach the store. They count as down.
async fn stranded(context: &Context, catalog: &Catalog) -> Result<BTreeSet<NodeName>> {
    let is_starting = |member: &Member| member.role == Role::Delta && member.state == MemberState::Starting;
    if !catalog.members.values().any(|member| is_starting(member)) {
        return Ok(BTreeSet::new());
    }
    let reports = context.log.reports().await?.members.into_iter();
    Ok(reports
        .filter(|it| it.lacks_store && it.delta.is_none() && is_starting(&it.member))
        .map(|it| it.member.name)
        .collect())
}

fn fleet(
    context: &Context,
    catalog: &Catalog,
    stranded: &BTreeSet<NodeName>,
    down_since: &mut BTreeMap<NodeName, Instant>,
) -> DeltaNodes {
    let is_down = |member: &Member| member.state == MemberState::Down || stranded.contains(&member.name);
    down_since.retain(|name, _| catalog.members.get(name).is_some_and(|member| is_down(member)));
    let mut fleet = DeltaNodes::default();
    for member in catalog.members_with(Role::Delta) {
        let holds_nothing = catalog.is_inherited(&member.name) || stranded.contains(&member.name);
        let patience = context.settings.lost_after / if holds_nothing { EMPTY_NODE_PATIENCE_DIVISOR } else { 1 };
        let mut is_lost = || down_since.entry(member.name.clone()).or_insert_with(Instant::now).elapsed() >= patience;
        match member.state {
            MemberState::Up => fleet.up.insert(member.name.clone()),
            MemberState::Draining => continue,
            _ if is_down(member) && is_lost() => continue,
            MemberState::Down | MemberState::Starting => fleet.expected.insert(member.name.clone()),
        };
    }
    fleet
}
