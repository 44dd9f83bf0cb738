//! A leader that cannot write to the store gives way to a follower that can.
//!
//! Only the leader finishes checkpoints and renews the lease. So its link alone would let the log grow until writes stop.

use std::convert::Infallible;
use std::time::Duration;

use futures::future::join_all;
use silt_core::catalog::Role;
use silt_fence::PutProbe;
use silt_fold::Context;
use silt_log::LogNode;
use tokio::time::{Instant, sleep, timeout};

const PAUSE: Duration = Duration::from_secs(1);
/// For how long the leader's requests must fail, or a checkpoint be open, before it suspects its own link.
const PATIENCE: Duration = Duration::from_secs(30);
/// How long a node has to show that it can write.
const PUT_WAIT: Duration = Duration::from_secs(10);

pub async fn watch(node: &LogNode, context: &Context) -> Infallible {
    let Context { log, store, .. } = context;
    let leading = node.leading();
    let mut last_well = Instant::now();
    loop {
        sleep(PAUSE).await;
        let is_leading = *leading.borrow();
        if !is_leading || (store.problem().is_none() && log.latest().catalog.open_checkpoint.is_none()) {
            last_well = Instant::now();
        } else if last_well.elapsed() >= PATIENCE {
            give_way_if_that_helps(node, context).await;
            last_well = Instant::now();
        }
    }
}

async fn give_way_if_that_helps(node: &LogNode, context: &Context) {
    let catalog = context.log.latest().catalog;
    let fence = context.fence();
    let put = || timeout(PUT_WAIT, fence.try_putting());
    if put().await == Ok(Ok(())) {
        return;
    }
    let followers = catalog.members_with(Role::Log).filter(|member| member.name != context.name);
    let answers = followers.map(|member| async move {
        context.host.rpc.call(&member.rpc, &PutProbe, PUT_WAIT).await.ok().map(|()| member.name.clone())
    });
    let heirs = Vec::from_iter(join_all(Vec::from_iter(answers)).await.into_iter().flatten());
    // The store may have been away for everyone until just now.
    if !heirs.is_empty() && put().await != Ok(Ok(())) {
        tracing::warn!("this leader cannot write to the store and a follower can, so it gives way");
        node.hand_over_to(|name| heirs.contains(name)).await;
    }
}
