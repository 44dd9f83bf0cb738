//! `elastic`: query nodes come and go under load, and some are killed and paused.
//!
//! The measured time is divided into one phase for each fleet. The first is left alone, as the yardstick for the smallest
//! fleet. Each of the others opens with the change of size, and then the faults. Its first third, a minute, is for
//! settling, and its last third shows the steady level that the middle one must already have.
//!
//! Each fleet may have its own rate of dashboards, which should be half of what `capacity` finds. While the size
//! changes, the lower of the two rates applies: the load rises once the new nodes serve, and falls before the old ones
//! leave.
//!
//! A cluster elsewhere is resized and harmed from outside, by the same clock. Its faults must wait out the minute that a change may
//! take, and so fall in the middle third. The definition excuses no dashboard, so those that meet a fault count like any others.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use super::resizing::{Resizer, no_node_dies};
use super::{RELAXED_TARGET_MS, Script, kill_for, pause_for};
use crate::cluster::Cluster;
use crate::drive::{Demand, DriverState};
use crate::latency::ACK_LIMIT;
use crate::report::{Evidence, Stretch, Verdict};
use crate::watch::total;
use crate::workload::{Micros, SECOND};

const ABSENCE: Micros = 3 * SECOND;
/// Time for clients to move to a node that has just come up. Before they do, nobody would notice it fail.
const WELCOME: Micros = 2 * SECOND;
/// The p99 of a minute is its third worst dashboard, so two equal minutes can differ by this much.
const NOISE_FACTOR: f64 = 2.0;
const LONGEST_JOIN: Micros = 60 * SECOND;

/// The delta nodes of each tablet.
type Replicas = BTreeMap<(String, String), BTreeSet<String>>;

pub async fn perform(run: &DriverState, cluster: Option<&Cluster>) -> anyhow::Result<Script> {
    run.sleep_until(run.plan.warm_up).await;
    let resizer = Resizer::new(run, cluster);
    resizer.throttle_store().await?;
    let script = resizer.following(play_phases(run, cluster, &resizer)).await;
    resizer.release_store().await?;
    script
}

async fn play_phases(run: &DriverState, cluster: Option<&Cluster>, resizer: &Resizer<'_>) -> anyhow::Result<Script> {
    let phases = Vec::from_iter(run.plan.phases());
    run.sleep_until(phases[0].1.end.saturating_sub(SECOND)).await;
    let before = replicas(run).await?;

    let (mut script, mut verdicts, mut dead) = (Script::default(), Vec::new(), BTreeSet::new());
    for ((old, _), (new, period)) in phases.iter().zip(&phases[1..]) {
        run.sleep_until(period.start).await;
        dead.extend(resizer.dead(&run.plan.harmed));
        let [old_demand, demand] = [old, new].map(|phase| Demand::during(&run.plan, phase));
        run.set_demand(if old_demand.dashboards_per_second < demand.dashboards_per_second {
            old_demand
        } else {
            demand
        });
        let complete = resizer.resize(new.nodes, 0, period.end).await?;
        run.set_demand(demand);
        verdicts.push(judge_change(old.nodes, new.nodes, complete.map(|at| at - period.start)));
        if let Some(cluster) = cluster {
            script.excused.extend(kill_one_and_pause_one(run, cluster).await?);
        }
    }
    run.sleep_until(run.end()).await;
    dead.extend(resizer.dead(&run.plan.harmed));
    let after = replicas(run).await?;
    // A tablet that has split since is not in both.
    let moved = before.iter().filter(|&(tablet, nodes)| after.get(tablet).is_some_and(|now| now != nodes)).count();

    for (phase, period) in &phases {
        let [settling, settled, steady] = thirds(period);
        script.stretches.push(Stretch::new(format!("{} at first", phase.nodes), settling));
        script.stretches.push(Stretch::new(format!("{} later", phase.nodes), settled));
        script.stretches.push(Stretch::new(format!("{} at last", phase.nodes), steady));
    }
    let judge = move |evidence: &Evidence| {
        let uploaded = total(&evidence.observations.metrics_growth("query"), "silt_store_written_bytes_total", "");
        verdicts.extend([
            no_node_dies(&dead),
            Verdict::new("No tablet moves", moved == 0, format!("{moved} of {} did", before.len())),
            Verdict::new("Query nodes upload nothing", uploaded == 0.0, format!("{uploaded} bytes")),
        ]);
        let (first_nodes, undisturbed) = (phases[0].0.nodes, evidence.dashboards(phases[0].1.clone()).p99_ms);
        for (phase, period) in &phases[1..] {
            let too_small = phase.nodes == first_nodes && undisturbed >= RELAXED_TARGET_MS && undisturbed.is_finite();
            let limit_ms = if too_small { 2.0 * undisturbed } else { RELAXED_TARGET_MS };
            verdicts.extend(judge_waits(evidence, phase.nodes, period, limit_ms));
        }
        verdicts
    };
    Ok(Script { judge: Some(Box::new(judge)), ..script })
}

/// Returns the times during which the stream is excused.
async fn kill_one_and_pause_one(run: &DriverState, cluster: &Cluster) -> anyhow::Result<[Range<Micros>; 2]> {
    run.sleep_until(run.now() + WELCOME).await;
    let killed = kill_for(run, cluster, &cluster.last_status().victim("query")?, ABSENCE).await?;
    run.sleep_until(run.now() + WELCOME).await;
    let paused = pause_for(run, cluster, &cluster.last_status().victim("query")?, ABSENCE).await?;
    Ok([killed, paused].map(|began| began.saturating_sub(ACK_LIMIT)..began + ABSENCE))
}

fn judge_change(from: u32, to: u32, took: Option<Micros>) -> Verdict {
    let detail = took.map_or("never".to_owned(), |took| format!("after {:.1} s", took as f64 / 1e6));
    match to > from {
        true => {
            Verdict::new(format!("{to} nodes serve within 60 s"), took.is_some_and(|took| took <= LONGEST_JOIN), detail)
        }
        false => Verdict::new(format!("The fleet shrinks to {to} nodes"), took.is_some(), detail),
    }
}

fn thirds(period: &Range<Micros>) -> [Range<Micros>; 3] {
    let third = (period.end - period.start) / 3;
    [period.start..period.start + third, period.start + third..period.end - third, period.end - third..period.end]
}

fn judge_waits(evidence: &Evidence, nodes: u32, period: &Range<Micros>, limit_ms: f64) -> [Verdict; 2] {
    let whole = evidence.dashboards(period.clone()).p99_ms;
    let [settling, settled, steady] = thirds(period);
    let [settled, steady] = [settled, steady].map(|third| evidence.dashboards(third).p99_ms);
    [
        Verdict::new(
            format!("p99 under {limit_ms:.0} ms with {nodes} nodes"),
            whole < limit_ms,
            format!("{whole:.0} ms"),
        ),
        Verdict::new(
            format!("Steady {} s after the change to {nodes}", (settling.end - settling.start) / SECOND),
            settled.is_finite() && settled <= NOISE_FACTOR * steady,
            format!("p99 {settled:.0} ms, then {steady:.0} ms"),
        ),
    ]
}

async fn replicas(run: &DriverState) -> anyhow::Result<Replicas> {
    let mut replicas = Replicas::new();
    for row in run.fleet.query("SELECT table_name, tablet, node FROM silt.tablets").await? {
        let [table, tablet, node] =
            <[String; 3]>::try_from(row).map_err(|_| anyhow::anyhow!("three columns were asked for"))?;
        replicas.entry((table, tablet)).or_default().insert(node);
    }
    Ok(replicas)
}
