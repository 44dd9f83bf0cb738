//! Putting off a rebuild that could not succeed.
//!
//! The log's leader gives up on a node whose link is too slow for the load, and checkpoints then no longer wait for it.
//! They would overtake every rebuild that it began. So the node rests until the leader takes it back, and meanwhile
//! reads one page of the log over and over, from which the leader learns how fast its link is now.
//!
//! It never rests while a tablet depends on it. No checkpoint can finish without that tablet, so none can overtake it.

use std::time::Duration;

use silt_core::catalog::{Catalog, MemberState};
use silt_core::{Lsn, NodeName};
use tokio::time::{Instant, sleep_until};

use super::progress::FeedScope;
use super::{DeltaState, LogFeed};

/// At the usual size of a page, this pace shows a few times the speed that the leader asks for, and no more.
const PROBE_INTERVAL: Duration = Duration::from_millis(100);

/// Returns when a rebuild is worth beginning, which for most nodes is at once.
pub async fn until_rebuild_can_succeed(node: &DeltaState, log: &impl LogFeed) {
    if !should_rest(node, log).await {
        return;
    }
    tracing::warn!("this node's link is too slow for the load, so it will rebuild later");
    metrics::counter!("silt_delta_rebuilds_put_off_total").increment(1);
    node.read_progress.set_resting(true);
    node.forget_lost_manifest();
    let watch = async {
        while should_rest(node, log).await {
            node.pause().await;
        }
    };
    let probe = async {
        loop {
            let next_at = Instant::now() + PROBE_INTERVAL;
            let checkpoint_lsn = log.catalog().checkpoint.as_ref().map_or(Lsn::ZERO, |checkpoint| checkpoint.lsn);
            node.read_log(log, checkpoint_lsn, FeedScope::Whole).await.ok();
            sleep_until(next_at).await;
        }
    };
    tokio::select! {
        biased;
        () = watch => {}
        () = probe => {}
    }
    node.read_progress.set_resting(false);
}

async fn should_rest(node: &DeltaState, log: &impl LogFeed) -> bool {
    !is_depended_on(&log.catalog(), &node.name) && log.given_up().await.is_ok_and(|names| names.contains(&node.name))
}

/// Whether one of the node's tablets has no other replica that is serving.
fn is_depended_on(catalog: &Catalog, name: &NodeName) -> bool {
    let is_serving = |other: &NodeName| {
        let state = catalog.members.get(other).map(|member| member.state);
        other != name && matches!(state, Some(MemberState::Up | MemberState::Draining))
    };
    catalog.tablets.values().any(|tablet| tablet.replicas.contains(name) && !tablet.replicas.iter().any(is_serving))
}
