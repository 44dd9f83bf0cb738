//! Follows the log, and rebuilds the tablets that the node lacks.
//!
//! One follower feeds the tablets that readers see. It may find that a tablet is missing, because the tablet has just
//! been placed here or has failed. A second follower, the *chaser*, then restores that tablet from the last checkpoint
//! and replays the log. Once the chaser is close, the first follower pauses until both are at the same LSN, and adopts
//! its tablets. The other tablets are served throughout.
//!
//! Heartbeats report the progress of the slower follower, so that checkpoints and writers can wait for it.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use silt_core::{Lsn, Result};
use silt_log::Feed;
use tokio::time::{Instant, timeout_at};

use super::follower::{Follower, FollowerScope};
use super::progress::Second;
use super::rest::until_rebuild_can_succeed;
use super::tail::{rebuild, truncated};
use super::{DeltaState, LogFeed, Served};

/// A follower is close once it takes less than this to get to where the first one just was.
const CLOSE: Duration = Duration::from_millis(50);
/// A busy log is asked no more often than this, unless a reader is waiting. Each answer wakes several threads here and
/// at the log, which costs more than its few rows.
const ASK_INTERVAL: Duration = Duration::from_millis(4);
/// How often, at most, to look for tablets that have failed.
const FAILURE_CHECK: Duration = Duration::from_millis(500);

pub async fn follow_for_ever(node: &Arc<DeltaState>, log: &impl LogFeed) -> Infallible {
    loop {
        let Err(error) = follow(node, log).await;
        tracing::warn!(%error, "rebuilding every tablet from the last checkpoint");
        metrics::counter!("silt_delta_full_rebuilds_total").increment(1);
        node.served.send_replace(Served::NOTHING);
        node.read_progress.set_second(None);
        node.read_progress.set_resting(false);
        node.pause().await;
        until_rebuild_can_succeed(node, log).await;
    }
}

pub async fn find_end(node: &DeltaState, log: &impl LogFeed) -> Infallible {
    while log.end().await.map(|end| node.first_end.set(end)).is_err() {
        node.pause().await;
    }
    std::future::pending().await
}

async fn follow(node: &Arc<DeltaState>, log: &impl LogFeed) -> Result<Infallible> {
    let mut follower = rebuild(node, log, FollowerScope::Placed).await?;
    let mut chase: Option<BoxFuture<'_, Result<Follower>>> = None;
    let mut up_at = None;
    let mut log_end = None;
    let mut checked = Instant::now();
    let mut ask_at = Instant::now();
    loop {
        let has_failures =
            || checked.elapsed() >= FAILURE_CHECK && node.may_lack_tablets.swap(false, Ordering::Relaxed);
        if chase.is_none() && (std::mem::take(&mut follower.placement_changed) || has_failures()) {
            checked = Instant::now();
            chase = scope_of_missing(&follower).map(|scope| run_after(node, log, scope).boxed());
        }
        if chase.is_none() {
            node.read_progress.set_second(None);
        }
        up_at = up_at.filter(|_| chase.is_none());
        publish(node, &mut follower, up_at, log_end);

        let is_chased = chase.is_some();
        let ask = async {
            if log_end == Some(follower.through) && !is_chased {
                timeout_at(ask_at, node.awaited.subscribe().wait_for(|&at| at > follower.through)).await.ok();
            }
            ask_at = Instant::now() + ASK_INTERVAL;
            node.read_log(log, follower.through).await
        };
        let (feed, chaser) = beside(&mut chase, ask).await;
        let chaser = match feed {
            Ok(Feed::Records { records, through, committed }) => {
                log_end = Some(committed);
                up_at = up_at.or(log_end).filter(|_| !is_chased);
                // The chaser may be waiting in line for room too, so it must go on being polled.
                let ((), later) = beside(&mut chase, follower.advance(records, through)).await;
                chaser.or(later)
            }
            Ok(Feed::Truncated) => return Err(truncated(follower.through)),
            Err(error) => {
                tracing::debug!(%error, "cannot follow the log");
                node.pause().await;
                chaser
            }
        };
        if let Some(chaser) = chaser {
            publish(node, &mut follower, None, log_end);
            match async { run_to(node, log, chaser?, follower.through).await }.await {
                Ok(chaser) => {
                    follower.adopt(chaser);
                    follower.placement_changed = true;
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot rebuild the missing tablets yet");
                    checked = Instant::now();
                    chase = scope_of_missing(&follower).map(|scope| run_after_again(node, log, scope).boxed());
                }
            }
        }
    }
}

/// Runs `main` to its end, and `side` meanwhile. If that ends too, it is taken, and its outcome returned.
async fn beside<T, S>(side: &mut Option<BoxFuture<'_, S>>, main: impl Future<Output = T>) -> (T, Option<S>) {
    let mut main = std::pin::pin!(main);
    let Some(running) = side else { return (main.await, None) };
    tokio::select! {
        biased;
        outcome = running => {
            *side = None;
            (main.await, Some(outcome))
        }
        output = &mut main => (output, None),
    }
}

fn scope_of_missing(follower: &Follower) -> Option<FollowerScope> {
    follower.missing().next().map(|_| FollowerScope::around(follower.missing()))
}

/// Shows readers how far the follower has got.
fn publish(node: &DeltaState, follower: &mut Follower, up_at: Option<Lsn>, log_end: Option<Lsn>) {
    node.read_progress.set_first(follower.through);
    node.served.send_modify(|served| {
        // Upkeep must look at each again, because one that has already expired has to be removed.
        follower.unpublished.iter().for_each(|mailbox| mailbox.mark_dirty());
        served.mailboxes.extend(follower.unpublished.drain(..).map(|mailbox| (mailbox.id, mailbox)));
        served.horizon = follower.horizon();
        served.through = follower.through;
        served.up_at = up_at;
        served.in_step_at = served.in_step_at.or(log_end);
    });
}

/// Rebuilds some tablets, and brings them close behind the first follower.
async fn run_after(node: &Arc<DeltaState>, log: &impl LogFeed, scope: FollowerScope) -> Result<Follower> {
    let mut chaser = rebuild(node, log, scope).await?;
    loop {
        let target = node.once_through(chaser.through, |served| served.through).await;
        let began = Instant::now();
        while chaser.through < target {
            node.read_progress.set_second(Some(Second::Chasing(chaser.through)));
            read_on(node, log, &mut chaser, target).await?;
        }
        if began.elapsed() < CLOSE {
            return Ok(chaser);
        }
    }
}

/// Like [`run_after`], once an earlier attempt has failed.
async fn run_after_again(node: &Arc<DeltaState>, log: &impl LogFeed, scope: FollowerScope) -> Result<Follower> {
    node.pause().await;
    until_rebuild_can_succeed(node, log).await;
    run_after(node, log, scope).await
}

pub async fn run_to(node: &DeltaState, log: &impl LogFeed, mut follower: Follower, target: Lsn) -> Result<Follower> {
    while follower.through < target {
        read_on(node, log, &mut follower, target).await?;
    }
    Ok(follower)
}

/// Takes one reply of the log, but nothing past `target`.
async fn read_on(node: &DeltaState, log: &impl LogFeed, follower: &mut Follower, target: Lsn) -> Result<()> {
    match node.read_log(log, follower.through).await? {
        Feed::Records { records, through, .. } => follower.advance(records, through.min(target)).await,
        Feed::Truncated => return Err(truncated(follower.through)),
    }
    Ok(())
}
