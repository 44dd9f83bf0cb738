//! `failure`: one node of each role is killed, then paused; then the store is slow, then away.
//!
//! That nothing is lost is rule 1. What is judged here is how long clients are kept waiting.

use std::ops::Range;

use serde_json::json;

use super::{Script, announce, kill_for, pause_for, stream_catches_up};
use crate::cluster::Cluster;
use crate::drive::DriverState;
use crate::history::NEVER;
use crate::latency::ACK_LIMIT;
use crate::latency::Latency;
use crate::report::{Evidence, Verdict};
use crate::workload::tiles::Window;
use crate::workload::{Micros, SECOND};

/// Long enough that clients cannot have been rescued by the node's return.
const ABSENCE: Micros = 8 * SECOND;
const RECOVERY: Micros = 60 * SECOND;
const RESUME_LIMIT_MS: f64 = 3000.0;

pub async fn perform(run: &DriverState, cluster: &Cluster) -> anyhow::Result<Script> {
    run.sleep_until(run.plan.warm_up + 5 * SECOND).await;
    let (mut faults, mut excused) = (Vec::new(), Vec::new());
    let mut recover = async |began: Micros| {
        // The three calm seconds that end the wait are not excused.
        stream_catches_up(run, RECOVERY).await;
        excused.push(began.saturating_sub(ACK_LIMIT)..run.now() - 3 * SECOND);
    };
    for role in ["log", "delta", "query"] {
        let node = cluster.status().await?.victim(role)?;
        let began = kill_for(run, cluster, &node, ABSENCE).await?;
        faults.push((format!("{} is killed", node.name), began));
        recover(began).await;

        let node = cluster.status().await?.victim(role)?;
        let began = pause_for(run, cluster, &node, ABSENCE).await?;
        faults.push((format!("{} is paused", node.name), began));
        recover(began).await;
    }

    let began = announce(run, "the store is five times slower");
    cluster.last_status().set_store_faults(json!({ "latency_factor": 5 })).await?;
    run.sleep_until(began + 10 * SECOND).await;
    let began = announce(run, "the store is away");
    cluster.last_status().set_store_faults(json!({ "outage": true })).await?;
    run.sleep_until(began + 30 * SECOND).await;
    cluster.last_status().set_store_faults(json!({})).await?;
    announce(run, "the store is back");
    recover(began).await;
    run.end_at(run.now() + 10 * SECOND);

    let judge =
        move |evidence: &Evidence| faults.iter().map(|(what, at)| resumes(evidence, what, *at..at + ABSENCE)).collect();
    Ok(Script { excused, ..Script::judged_by(judge) })
}

/// No write and no short tile that was in flight while the node was away may have taken three seconds.
fn resumes(evidence: &Evidence, what: &str, absence: Range<Micros>) -> Verdict {
    let longest = |spans: &mut dyn Iterator<Item = (Micros, Option<Micros>)>| {
        let overlapping = spans.filter(|&(from, to)| from < absence.end && to.is_none_or(|to| to > absence.start));
        Latency::of(overlapping.map(|(from, to)| to.map_or(NEVER, |to| to - from.max(absence.start)))).worst_ms
    };
    let history = evidence.history;
    let write = longest(&mut history.all_writes().filter_map(|(.., write)| Some((write.sent?, write.acknowledged))));
    let short = history.answers.iter().filter(|answer| answer.tile.window <= Window::Hour);
    let failed = history.waits.iter().filter(|wait| wait.finished.is_none() && absence.contains(&(wait.due + SECOND)));
    let tile = longest(
        &mut short.map(|answer| (answer.due, Some(answer.received))).chain(failed.map(|wait| (wait.due, None))),
    );
    let detail = format!("the longest write took {write:.0} ms, and the longest short tile {tile:.0} ms");
    Verdict::new(format!("Resumes within 3 s when {what}"), write.max(tile) < RESUME_LIMIT_MS, detail)
}
