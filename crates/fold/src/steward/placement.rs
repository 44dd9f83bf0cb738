//! Moving tablets as delta nodes come and go.

use std::collections::{BTreeMap, BTreeSet};

use futures::future::join_all;
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use silt_core::catalog::{Catalog, MemberState, Role};
use silt_core::{NodeName, Result};
use silt_log::Maintenance;
use tokio::time::{Instant, sleep};

use super::note_failure;
use crate::Context;
use crate::plan::placement::{self, Fleet, REPLICAS};

const PROPOSALS_AT_ONCE: usize = 32;

pub(super) async fn run(context: &Context) {
    let mut down_since = BTreeMap::new();
    loop {
        sleep(context.settings.tick).await;
        if let Err(error) = place(context, &mut down_since).await {
            note_failure("placement", &error);
        }
    }
}

async fn place(context: &Context, down_since: &mut BTreeMap<NodeName, Instant>) -> Result<()> {
    let Context { log, delta, settings, .. } = context;
    let snapshot = log.snapshot().await?;
    let catalog = &*snapshot.catalog;
    let fleet = fleet(context, catalog, down_since);

    // Only a tablet with a replica to spare can lose one, so only those are asked about.
    let moving = catalog.tablets.values().filter(|tablet| tablet.replicas.len() > REPLICAS).collect_vec();
    let asks = fleet.up.iter().map(async |node| {
        let tablets = moving.iter().filter(|tablet| tablet.replicas.contains(node)).map(|tablet| tablet.id).collect();
        (
            node,
            delta
                .reached(&catalog.members[node], tablets, snapshot.lsn, settings.index_wait)
                .await
                .into_iter()
                .collect(),
        )
    });
    let reached: BTreeMap<_, BTreeSet<_>> = join_all(asks.collect_vec()).await.into_iter().collect();
    let has_caught_up = |tablet, node: &NodeName| {
        catalog.tablets[&tablet].replicas.len() <= REPLICAS
            || reached.get(node).is_some_and(|ids| ids.contains(&tablet))
    };

    let moves = placement::moves(catalog, &fleet, has_caught_up, settings);
    metrics::counter!("silt_tablet_placements_total").increment(moves.len() as u64);
    let proposals =
        moves.into_iter().map(|(tablet, replicas)| log.propose(Maintenance::PlaceTablet { tablet, replicas }));
    stream::iter(proposals.collect_vec()).buffered(PROPOSALS_AT_ONCE).try_for_each(async |_| Ok(())).await
}

fn fleet(context: &Context, catalog: &Catalog, down_since: &mut BTreeMap<NodeName, Instant>) -> Fleet {
    down_since.retain(|name, _| catalog.members.get(name).is_some_and(|member| member.state == MemberState::Down));
    let mut fleet = Fleet::default();
    for member in catalog.members_with(Role::Delta) {
        let mut is_lost = || {
            down_since.entry(member.name.clone()).or_insert_with(Instant::now).elapsed() >= context.settings.lost_after
        };
        match member.state {
            MemberState::Up => fleet.up.insert(member.name.clone()),
            MemberState::Draining => continue,
            MemberState::Down if is_lost() => continue,
            MemberState::Down | MemberState::Starting => fleet.expected.insert(member.name.clone()),
        };
    }
    fleet
}
