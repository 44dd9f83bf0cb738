//! Follows the log, and rebuilds the tablets that the node lacks.
//!
//! One dispatcher feeds the tablets that readers see. It may find that a tablet is missing, because the tablet has just
//! been placed here or has failed. A second dispatcher, the *chaser*, then restores that tablet from the last checkpoint
//! and replays the log, most of which the first dispatcher relays to it ([`tail`](super::tail)). Once the chaser is close,
//! the first dispatcher pauses until both are at the same LSN, and adopts its tablets. The other tablets are served
//! throughout. One that cannot be rebuilt is [set aside](super::damage).
//!
//! Heartbeats report the progress of the slower dispatcher, so that checkpoints and writers can wait for it.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use silt_core::{ErrorKind, Lsn, Result};
use silt_log::Feed;
use tokio::time::{Instant, timeout_at};

use super::damage::Damage;
use super::dispatcher::{Dispatcher, DispatcherScope};
use super::progress::FeedScope;
use super::rest::until_rebuild_can_succeed;
use super::tail::{Relay, rebuild_all, rebuild_some, truncated};
use super::{DeltaState, LogFeed, Served};

/// A dispatcher is close once it takes less than this to get to where the first one just was.
const CLOSE: Duration = Duration::from_millis(50);
/// A busy log is asked no more often than this, unless a reader is waiting. Each answer wakes several threads here and
/// at the log, which costs more than its few rows.
const ASK_INTERVAL: Duration = Duration::from_millis(4);
/// How often, at most, to look for tablets that have failed.
const FAILURE_CHECK: Duration = Duration::from_millis(500);

pub async fn follow_for_ever(node: &Arc<DeltaState>, log: &impl LogFeed) -> Infallible {
    let mut suspect = None;
    loop {
        let checkpoint = log.catalog().checkpoint.clone();
        let Err(error) = follow(node, log).await;
        tracing::warn!(%error, "rebuilding every tablet from the last checkpoint");
        metrics::counter!("silt_delta_full_rebuilds_total").increment(1);
        let unreadable = (checkpoint.map(|checkpoint| checkpoint.manifest))
            .filter(|name| error.kind == ErrorKind::Corrupt && error.message.contains(&name.to_string()));
        let is_repeated = unreadable.is_some() && unreadable == suspect;
        suspect = unreadable;
        node.served.send_modify(|served| {
            *served = Served { lost_manifest: served.lost_manifest.take().filter(|_| is_repeated), ..Served::NOTHING };
        });
        node.read_progress.end_second();
        node.read_progress.set_resting(false);
        let is_known = node.served.borrow().lost_manifest.is_some();
        // An earlier checkpoint's manifest is rightly gone, so this takes a second failure, and a leader that still names it.
        if is_repeated
            && !is_known
            && log.end().await.is_ok()
            && log.catalog().checkpoint.as_ref().map(|checkpoint| &checkpoint.manifest) == suspect.as_ref()
        {
            node.served.send_modify(|served| served.lost_manifest = Some(error));
            tracing::warn!("no table can be read here until the last manifest is put back or replaced");
        }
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
    let mut dispatcher = rebuild_all(node, log).await?;
    let relay = &Relay::after(dispatcher.through);
    let mut chase: Option<BoxFuture<'_, Result<Dispatcher>>> = None;
    let mut damage = Damage::new();
    // Whether the chase is only for tablets that are set aside, so that the node stays up.
    let mut is_retrying = false;
    dispatcher.placement_changed |= scope_of_missing(&dispatcher, &damage).is_some();
    let mut up_at = None;
    let mut log_end = None;
    let mut checked = Instant::now();
    let mut ask_at = Instant::now();
    loop {
        let has_failures =
            || checked.elapsed() >= FAILURE_CHECK && node.may_lack_tablets.swap(false, Ordering::Relaxed);
        // Until a leader has answered, the catalog may name a checkpoint whose objects are rightly gone.
        let may_chase = chase.is_none() && node.first_end.get().is_some();
        if may_chase && (std::mem::take(&mut dispatcher.placement_changed) || has_failures()) {
            checked = Instant::now();
            damage.review(&dispatcher, log.catalog().checkpoint.as_ref().map(|checkpoint| checkpoint.lsn));
            node.served.send_modify(|served| served.damaged.clone_from(&damage.set_aside));
            chase =
                scope_of_missing(&dispatcher, &damage).map(|scope| run_after(node, log, scope, relay, false).boxed());
        }
        if !is_retrying {
            let answered = damage.end_turn();
            node.served.send_if_modified(|served| std::mem::replace(&mut served.tries_answered, answered) != answered);
        }
        if chase.is_none() && damage.take_turn(node.tries_asked.load(Ordering::Relaxed)) {
            let set_aside = dispatcher.missing().filter(|tablet| damage.set_aside.contains_key(&tablet.id));
            chase = Some(run_after(node, log, DispatcherScope::around(set_aside), relay, true).boxed());
            is_retrying = true;
        }
        if chase.is_none() {
            node.read_progress.end_second();
        }
        up_at = up_at.filter(|_| (chase.is_none() && !dispatcher.placement_changed) || is_retrying);
        publish(node, &mut dispatcher, up_at, log_end);

        let is_chased = chase.is_some();
        let ask = async {
            while node.has_stalled_at_its_budget() {
                // The node's own chunks may be what fills its disk, and it cannot read on to the folds that would free them.
                // A later checkpoint is without them.
                if node.is_down_and_overtaken(log, dispatcher.through) {
                    return Ok(Feed::Truncated);
                }
                node.pause().await;
            }
            if log_end == Some(dispatcher.through) && !is_chased {
                timeout_at(ask_at, node.awaited.subscribe().wait_for(|&at| at > dispatcher.through)).await.ok();
            }
            ask_at = Instant::now() + ASK_INTERVAL;
            if relay.has_outrun.load(Ordering::Relaxed) {
                // Throttled writers get half of what the node counts as received, and the chaser must gain on them.
                return log.follow(dispatcher.through).await;
            }
            // The chaser is relayed these pages, and its tablets might leave and come back meanwhile.
            let scope = if is_chased { FeedScope::Whole } else { FeedScope::Placed };
            node.read_log(log, dispatcher.through, scope).await
        };
        let (feed, chaser) = beside(&mut chase, ask).await;
        let chaser = match feed {
            Ok(Feed::Records { records, through, committed }) => {
                log_end = Some(committed);
                up_at = up_at.or(log_end).filter(|_| !is_chased || is_retrying);
                // The chaser may be waiting in line for room too, so it must go on being polled.
                let advance = async {
                    relay.pass_on(&records, through).await;
                    dispatcher.advance(records, through).await;
                };
                let ((), later) = beside(&mut chase, advance).await;
                chaser.or(later)
            }
            Ok(Feed::Truncated) => return Err(truncated(dispatcher.through)),
            Err(error) => {
                tracing::debug!(%error, "cannot follow the log");
                node.pause().await;
                chaser
            }
        };
        if let Some(chaser) = chaser {
            publish(node, &mut dispatcher, up_at.filter(|_| is_retrying), log_end);
            is_retrying = false;
            relay.has_outrun.store(false, Ordering::Relaxed);
            match async { run_to(node, log, chaser?, dispatcher.through).await }.await {
                Ok(chaser) => {
                    dispatcher.adopt(chaser);
                    dispatcher.placement_changed = true;
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot rebuild the missing tablets yet");
                    checked = Instant::now();
                    chase = scope_of_missing(&dispatcher, &damage)
                        .map(|scope| run_after_again(node, log, scope, relay).boxed());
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

fn scope_of_missing(dispatcher: &Dispatcher, damage: &Damage) -> Option<DispatcherScope> {
    let missing = || dispatcher.missing().filter(|tablet| !damage.set_aside.contains_key(&tablet.id));
    missing().next().map(|_| DispatcherScope::around(missing()))
}

/// Shows readers how far the dispatcher has got.
fn publish(node: &DeltaState, dispatcher: &mut Dispatcher, up_at: Option<Lsn>, log_end: Option<Lsn>) {
    node.read_progress.advance_first(dispatcher.through);
    node.served.send_modify(|served| {
        // Upkeep must look at each again, because one that has already expired has to be removed.
        dispatcher.unpublished.iter().for_each(|mailbox| mailbox.mark_dirty());
        served.mailboxes.extend(dispatcher.unpublished.drain(..).map(|mailbox| (mailbox.id, mailbox)));
        served.horizon = dispatcher.horizon();
        served.last_checkpoint = dispatcher.catalog.checkpoint.as_ref().map_or(Lsn::ZERO, |it| it.lsn);
        served.through = dispatcher.through;
        served.up_at = up_at;
        served.in_step_at = served.in_step_at.or(log_end);
    });
}

/// Rebuilds some tablets, and brings them close behind the first dispatcher, or as close as they can get. Under a load
/// that fills the link, the chaser is no faster than the first dispatcher, and only a pause of that one ends the chase.
async fn run_after(
    node: &Arc<DeltaState>,
    log: &impl LogFeed,
    scope: DispatcherScope,
    relay: &Relay,
    is_retry: bool,
) -> Result<Dispatcher> {
    let mut chaser = rebuild_some(node, log, scope, relay, is_retry).await?;
    let mut last_round = Duration::MAX;
    loop {
        let target = node.once_through(chaser.through, |served| served.through).await;
        let began = Instant::now();
        while chaser.through < target {
            read_on(node, log, &mut chaser, target).await?;
            node.read_progress.advance_second(chaser.through);
        }
        let round = began.elapsed();
        let is_gaining = round < std::mem::replace(&mut last_round, round) / 4 * 3;
        if round < CLOSE || !is_gaining {
            return Ok(chaser);
        }
    }
}

/// Like [`run_after`], once an earlier attempt has failed.
async fn run_after_again(
    node: &Arc<DeltaState>,
    log: &impl LogFeed,
    scope: DispatcherScope,
    relay: &Relay,
) -> Result<Dispatcher> {
    node.pause().await;
    until_rebuild_can_succeed(node, log).await;
    run_after(node, log, scope, relay, false).await
}

pub async fn run_to(
    node: &DeltaState,
    log: &impl LogFeed,
    mut dispatcher: Dispatcher,
    target: Lsn,
) -> Result<Dispatcher> {
    while dispatcher.through < target {
        read_on(node, log, &mut dispatcher, target).await?;
    }
    Ok(dispatcher)
}

/// Takes one reply of the log, but nothing past `target`.
async fn read_on(node: &DeltaState, log: &impl LogFeed, dispatcher: &mut Dispatcher, target: Lsn) -> Result<()> {
    node.until_room(log, dispatcher.purpose, dispatcher.through).await?;
    match node.read_log(log, dispatcher.through, FeedScope::Whole).await? {
        Feed::Records { records, through, .. } => dispatcher.advance(records, through.min(target)).await,
        Feed::Truncated => return Err(truncated(dispatcher.through)),
    }
    Ok(())
}
