//! Changes the rosters as query nodes come and go.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use itertools::Itertools;
use silt_core::Result;
use silt_core::catalog::{Catalog, MemberState, Role, Rosters};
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
    let mut planner = RosterPlanner::default();
    let mut catalogs = context.log.watch();
    loop {
        let catalog = catalogs.borrow_and_update().clone();
        let is_idle = step(context, settings, &mut planner, &catalog, started).await.unwrap_or_else(|error| {
            note_failure("rosters", &error);
            true
        });
        let has_changed = |now: &Arc<Catalog>| {
            !now.members.ptr_eq(&catalog.members) || now.rosters.version != catalog.rosters.version
        };
        timeout(if is_idle { IDLE_INTERVAL } else { BUSY_INTERVAL }, catalogs.wait_for(has_changed)).await.ok();
    }
}

/// Returns whether the next step can wait for a change of the catalog.
async fn step(
    context: &Context,
    settings: &RosterSettings,
    planner: &mut RosterPlanner,
    catalog: &Catalog,
    started: Instant,
) -> Result<bool> {
    let reports = context.log.reports().await?.members;
    let reports: BTreeMap<_, _> = reports.into_iter().map(|report| (report.member.name, report.cache)).collect();
    // A new leader has yet to hear from some nodes, and must not take them for gone.
    let mut live = catalog.members_with(Role::Query).filter(|member| member.state != MemberState::Down);
    if !live.all(|member| reports.contains_key(&member.name)) {
        return Ok(false);
    }
    let caches = reports.into_iter().filter_map(|(name, cache)| Some((name, cache?))).collect();
    let Some(rosters) = planner.step(started.elapsed(), catalog, &caches, settings) else {
        return Ok(planner.is_idle());
    };
    let groups = describe(&rosters);
    context.log.propose(Maintenance::SetRosters(Arc::new(rosters))).await?;
    // Otherwise the next step could plan from the rosters that these replace.
    let is_shown = |now: &Arc<Catalog>| now.rosters.version > catalog.rosters.version;
    timeout(IDLE_INTERVAL, context.log.watch().wait_for(is_shown)).await.ok();
    metrics::counter!("silt_roster_changes_total").increment(1);
    tracing::info!(groups, "the rosters have changed");
    Ok(true)
}

/// The sizes of the groups, as in `8, 0 -> 25`.
fn describe(rosters: &Rosters) -> String {
    let mut sizes = rosters.groups.iter().map(|group| match &group.next {
        None => group.serving.nodes.len().to_string(),
        Some(next) => format!("{} -> {}", group.serving.nodes.len(), next.roster.nodes.len()),
    });
    sizes.join(", ")
}
