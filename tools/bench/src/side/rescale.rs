//! `rescale`: growing and shrinking the fleet must not be noticed.
//!
//! The analysts keep one rate throughout. Each change of size follows a steady period, whose worst dashboard is the
//! yardstick for the worst during the change. A change is watched until a little after it is complete, because the
//! first queries on a node that came up too early are the slow ones.

use std::collections::BTreeSet;
use std::ops::Range;

use anyhow::Context;
use nix::sys::signal::Signal;

use super::resizing::{Resizer, no_node_dies};
use super::{Script, announce, goes_unnoticed};
use crate::cluster::Cluster;
use crate::drive::{Demand, DriverState};
use crate::latency::ACK_LIMIT;
use crate::report::{Evidence, Stretch, Verdict};
use crate::status::Status;
use crate::watch::total;
use crate::workload::{Micros, SECOND};

const LONGEST_CHANGE: Micros = 180 * SECOND;
const AFTERMATH: Micros = 8 * SECOND;
/// How long after the last joiner has appeared one is killed: late enough that the others count on it.
const KILL_JOINER_AFTER: Micros = 4 * SECOND;
/// How long writers may be held up by the loss of their query node.
const RECONNECTION: Micros = 3 * SECOND;
const MOST_FETCHED_FOR_EACH_BYTE_HELD: f64 = 1.2;

pub async fn perform(run: &DriverState, cluster: &Cluster) -> anyhow::Result<Script> {
    run.sleep_until(run.plan.warm_up).await;
    let resizer = Resizer::new(run, Some(cluster));
    resizer.throttle_store().await?;
    let script = resizer.following(change_fleets(run, &resizer)).await;
    run.end_at(run.now());
    resizer.release_store().await?;
    script
}

async fn change_fleets(run: &DriverState, resizer: &Resizer<'_>) -> anyhow::Result<Script> {
    let plan = &run.plan;
    let (mut script, mut verdicts, mut changes, mut killed) = (Script::default(), Vec::new(), Vec::new(), Vec::new());
    for (index, pair) in plan.fleets.windows(2).enumerate() {
        let (from, to) = (pair[0].nodes, pair[1].nodes);
        let steady = run.now()..run.now() + plan.measured / plan.fleets.len() as u64;
        run.sleep_until(steady.end).await;
        if index == 0 && plan.quiet > 0 {
            announce(run, "the analysts have gone home");
            let usual = run.set_demand(Demand::NONE);
            run.sleep_until(run.now() + plan.quiet).await;
            run.set_demand(usual);
        }

        let (began, before) = (run.now(), resizer.status());
        let resize = resizer.resize(to, u32::from(plan.kill_halfway && to > from), began + LONGEST_CHANGE);
        // The others count on a leaver from the start, and a whole group may be gone after three seconds.
        let (state, delay) = if to > from { ("starting", KILL_JOINER_AFTER) } else { ("draining", 0) };
        let mut victim = None;
        let kill = async {
            if plan.kill_halfway {
                victim = Some(kill_halfway(run, resizer, state, delay).await);
            }
            std::future::pending().await
        };
        let complete = tokio::select! {
            complete = resize => complete,
            never = kill => never,
        };
        complete?.with_context(|| format!("the change to {to} nodes took over {} s", LONGEST_CHANGE / SECOND))?;
        if let Some((name, at)) = victim {
            killed.push(name);
            script.excused.push(at.saturating_sub(ACK_LIMIT)..at + RECONNECTION);
        } else if plan.kill_halfway {
            let name = format!("A node is killed during the change to {to}");
            verdicts.push(Verdict::new(name, false, "it was over too soon".to_owned()));
        }
        if to > from {
            verdicts.push(joiners_fetch_their_share(&before, &resizer.status()).await);
        }
        run.sleep_until(run.now() + AFTERMATH).await;
        script.stretches.push(Stretch::new(format!("{from} nodes"), steady.clone()));
        script.stretches.push(Stretch::new(format!("{from} to {to}"), began..run.now()));
        changes.push((from, to, steady, began..run.now()));
    }
    verdicts.push(no_node_dies(&BTreeSet::from_iter(resizer.dead(&killed))));

    let judge = move |evidence: &Evidence| {
        let unnoticed = |(from, to, steady, change): (u32, u32, Range<Micros>, Range<Micros>)| {
            let [usual, worst] = [steady, change].map(|period| evidence.dashboards(period));
            goes_unnoticed(format!("The worst dashboard from {from} nodes to {to}"), usual, worst, |it| it.worst_ms)
        };
        changes.into_iter().map(unnoticed).chain(verdicts).collect()
    };
    Ok(Script { judge: Some(Box::new(judge)), ..script })
}

/// Kills a node that is in `state` once no more have entered it for `delay`, or sooner if half of the others have already
/// got through it. It waits for ever if there is no such node.
async fn kill_halfway(run: &DriverState, resizer: &Resizer<'_>, state: &str, delay: Micros) -> (String, Micros) {
    let (mut most, mut most_since) = (0, run.now());
    loop {
        let status = resizer.status();
        let changing = Vec::from_iter(status.query_nodes(state).filter(|node| node.pid.is_some()));
        if changing.len() > most {
            (most, most_since) = (changing.len(), run.now());
        }
        let is_time = run.now() >= most_since + delay || 2 * changing.len() <= most;
        // The list is up to a second old, so some of these may have just exited.
        if is_time && let Some(node) = changing.iter().rev().find(|node| node.signal(Signal::SIGKILL).is_ok()) {
            return (node.name.clone(), announce(run, format!("killed {}, which was {state}", node.name)));
        }
        run.sleep_until(run.now() + SECOND / 10).await;
    }
}

async fn joiners_fetch_their_share(before: &Status, after: &Status) -> Verdict {
    let mut joiners = after.clone();
    joiners.nodes.retain(|node| node.role == "query" && before.query_nodes("up").all(|old| old.name != node.name));
    let scraped = joiners.scrape().await;
    let [loaded, held, from_store] =
        ["silt_cache_loaded_bytes_total", "silt_cache_share_bytes", "silt_store_read_bytes_total"]
            .map(|name| scraped.iter().map(|(_, metrics)| total(metrics, name, "")).sum::<f64>() / 1e6);
    let detail = format!(
        "{} joiners loaded {loaded:.0} MB and hold shares of {held:.0} MB, a ratio of {:.2}; \
         they read {from_store:.0} MB of the store's compressed bytes",
        scraped.len(),
        loaded / held
    );
    // Joiners that report no share fail, because the ratio is then no number.
    let name = format!("Joiners fetch under {MOST_FETCHED_FOR_EACH_BYTE_HELD} times what they hold");
    Verdict::new(name, loaded / held < MOST_FETCHED_FOR_EACH_BYTE_HELD, detail)
}
