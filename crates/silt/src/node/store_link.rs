//! A leader that cannot reach the store gives way, if a delta node can.
//!
//! Only the leader finishes checkpoints and renews the lease. So its link alone would let the log grow until writes stop.

use std::convert::Infallible;
use std::time::Duration;

use silt_core::catalog::{MemberState, Role};
use silt_log::{LogClient, LogNode, Report};
use silt_store::Store;
use tokio::time::{Instant, sleep};

const PAUSE: Duration = Duration::from_secs(1);
/// If the store is away for everyone, the delta nodes that work on a checkpoint have said so by then.
const PATIENCE: Duration = Duration::from_secs(30);

pub async fn watch(node: &LogNode, log: &LogClient, store: &Store) -> Infallible {
    let leading = node.leading();
    let mut last_well = Instant::now();
    loop {
        sleep(PAUSE).await;
        let is_leading = *leading.borrow();
        if !is_leading || !is_holding_up_a_checkpoint(log, store).await {
            last_well = Instant::now();
        } else if last_well.elapsed() >= PATIENCE {
            tracing::warn!("this leader cannot reach the store and a delta node can, so it gives way");
            node.hand_over().await;
            last_well = Instant::now();
        }
    }
}

async fn is_holding_up_a_checkpoint(log: &LogClient, store: &Store) -> bool {
    let has_store =
        |it: &Report| it.member.role == Role::Delta && it.member.state == MemberState::Up && !it.lacks_store;
    store.problem().is_some()
        && log.latest().catalog.open_checkpoint.is_some()
        && log.reports().await.is_ok_and(|reports| reports.members.iter().any(has_store))
        && store.check().await.is_err()
}
