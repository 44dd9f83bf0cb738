//! Changes each pool's rosters as its query nodes come and go.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use itertools::Itertools;
use silt_core::Result;
use silt_core::catalog::{Catalog, MemberState, Pool, PoolEdit, PoolName, Role, Rosters};
use silt_log::Maintenance;
use tokio::time::{Instant, timeout};

use super::note_failure;
use crate::plan::rosters::RosterPlanner;
use crate::{Context, RosterSettings};

/// How often the heartbeats are read while a change is under way, and while none is.
const BUSY_INTERVAL: Duration = Duration::from_millis(100);
const IDLE_INTERVAL: Duration = Duration::from_secs(2);

pub(super) async fn run(context: &Context, settings: &RosterSettings) {
    let started = Instant::now();
    let mut planners = BTreeMap::new();
    let mut catalogs = context.log.watch();
    loop {
        let catalog = catalogs.borrow_and_update().clone();
        let pause = step(context, settings, &mut planners, &catalog, started).await.unwrap_or_else(|error| {
            note_failure("rosters", &error);
            IDLE_INTERVAL
        });
        let has_changed = |now: &Arc<Catalog>| {
            let has_new_rosters = |pool| now.pool(pool).rosters.version != catalog.pool(pool).rosters.version;
            !now.members.ptr_eq(&catalog.members) || planners.keys().any(has_new_rosters)
        };
        timeout(pause, catalogs.wait_for(has_changed)).await.ok();
    }
}

/// Plans every pool. Returns how long the next step can wait for a change of the catalog.
async fn step(
    context: &Context,
    settings: &RosterSettings,
    planners: &mut BTreeMap<PoolName, RosterPlanner>,
    catalog: &Catalog,
    started: Instant,
) -> Result<Duration> {
    let reports = context.log.reports().await?.members;
    let named = catalog.members_with(Role::Query).map(|member| &member.pool);
    let names = BTreeSet::from_iter(named.chain(catalog.other_pools.keys()).chain([catalog.default_pool().name]));
    planners.retain(|name, _| names.contains(name));
    let mut is_idle = true;
    for pool in names.into_iter().map(|name| catalog.pool(name)).collect_vec() {
        let own = reports.iter().filter(|report| pool.member(&report.member.name).is_some());
        let own = BTreeMap::from_iter(own.map(|report| (&report.member.name, report.cache)));
        // A new leader has yet to hear from some nodes, and must not take them for gone.
        if pool.members().any(|member| member.state != MemberState::Down && !own.contains_key(&member.name)) {
            is_idle = false;
            continue;
        }
        let caches = own.into_iter().filter_map(|(name, cache)| Some((name.clone(), cache?))).collect();
        let planner = planners.entry(pool.name.clone()).or_default();
        match planner.step(started.elapsed(), pool, &caches, settings) {
            Some(rosters) => replace(context, pool, rosters).await?,
            None => is_idle &= planner.is_idle(),
        }
    }
    Ok(if is_idle { IDLE_INTERVAL } else { BUSY_INTERVAL })
}

async fn replace(context: &Context, pool: Pool<'_>, rosters: Rosters) -> Result<()> {
    let groups = describe(&rosters);
    context.log.propose(Maintenance::Pool(pool.name.clone(), PoolEdit::SetRosters(Arc::new(rosters)))).await?;
    // Otherwise the next step could plan from the rosters that these replace.
    let is_shown = |now: &Arc<Catalog>| now.pool(pool.name).rosters.version > pool.rosters.version;
    timeout(IDLE_INTERVAL, context.log.watch().wait_for(is_shown)).await.ok();
    metrics::counter!("silt_roster_changes_total").increment(1);
    tracing::info!(groups, pool = %pool.name, "the rosters have changed");
    Ok(())
}

/// The sizes of the groups, as in `8, 0 -> 25`.
fn describe(rosters: &Rosters) -> String {
    let mut sizes = rosters.groups.iter().map(|group| match &group.next {
        None => group.serving.nodes.len().to_string(),
        Some(next) => format!("{} -> {}", group.serving.nodes.len(), next.roster.nodes.len()),
    });
    sizes.join(", ")
}
