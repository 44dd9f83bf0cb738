//! `elastic`: query nodes come and go under load.
//!
//! The measured time is cut into one phase for each fleet. The first is left alone, as the yardstick for the smallest
//! fleet. Each of the others opens with the change of size, a kill and a pause. Its first third, a minute, is for
//! settling, and its last third shows the steady level that the middle one must already have.
//!
//! A cluster elsewhere is changed and harmed from outside, by the same clock, and the clients follow `silt.nodes`.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use super::{RELAXED_TARGET_MS, Script, announce, kill_for, pause_for};
use crate::cluster::Cluster;
use crate::drive::DriverState;
use crate::latency::ACK_LIMIT;
use crate::report::{Evidence, Verdict};
use crate::status::Status;
use crate::watch::total;
use crate::workload::{Micros, SECOND};

const ABSENCE: Micros = 3 * SECOND;
/// Time for clients to move to a node that has just come up. Before they do, nobody would notice it fail.
const WELCOME: Micros = 2 * SECOND;
/// The p99 of a minute is its third worst dashboard, so two equal minutes can differ by this much.
const NOISE_FACTOR: f64 = 2.0;

type Placement = BTreeMap<(String, String), BTreeSet<String>>;

pub async fn perform(run: &DriverState, cluster: Option<&Cluster>) -> anyhow::Result<Script> {
    let phases = Vec::from_iter(run.plan.phases().map(|(phase, period)| (phase.nodes, period)));
    run.sleep_until(phases[0].1.end.saturating_sub(SECOND)).await;
    let before = placement(run).await?;

    let (mut excused, mut verdicts) = (Vec::new(), Vec::new());
    for (nodes, phase) in &phases[1..] {
        run.sleep_until(phase.start).await;
        announce(run, format!("scaling to {nodes} query nodes"));
        let Some(cluster) = cluster else {
            verdicts.push(follow(run, *nodes, phase).await?);
            continue;
        };
        cluster.scale(*nodes).await?;
        run.fleet.set(cluster.status().await?.sql_addresses());
        run.sleep_until(run.now() + WELCOME).await;
        let killed = kill_for(run, cluster, &cluster.last_status().victim("query")?, ABSENCE).await?;
        run.sleep_until(run.now() + WELCOME).await;
        let paused = pause_for(run, cluster, &cluster.last_status().victim("query")?, ABSENCE).await?;
        excused.extend([killed, paused].map(|began| began.saturating_sub(ACK_LIMIT)..began + ABSENCE));
    }
    run.sleep_until(run.end()).await;
    let after = placement(run).await?;
    // A tablet that has split since is not in both.
    let moved = before.iter().filter(|&(tablet, nodes)| after.get(tablet).is_some_and(|now| now != nodes)).count();

    let judge = move |evidence: &Evidence| {
        let uploaded = total(&evidence.observations.metrics_growth("query"), "silt_store_written_bytes_total", "");
        verdicts.extend([
            Verdict::new("No tablet moves", moved == 0, format!("{moved} of {} did", before.len())),
            Verdict::new("Query nodes upload nothing", uploaded == 0.0, format!("{uploaded} bytes")),
        ]);
        let (first_nodes, undisturbed) = (phases[0].0, evidence.dashboards(phases[0].1.clone()).p99_ms);
        for (nodes, phase) in &phases[1..] {
            let too_small = *nodes == first_nodes && undisturbed >= RELAXED_TARGET_MS && undisturbed.is_finite();
            verdicts.extend(judge_phase(
                evidence,
                *nodes,
                phase,
                if too_small { 2.0 * undisturbed } else { RELAXED_TARGET_MS },
            ));
        }
        verdicts
    };
    Ok(Script { excused, ..Script::judged_by(judge) })
}

/// Keeps the clients on the nodes that are up for a phase, and says when there were first as many as it wants.
async fn follow(run: &DriverState, nodes: u32, phase: &Range<Micros>) -> anyhow::Result<Verdict> {
    let mut reached = None;
    while run.now() < phase.end {
        let up = Status::of_remote(&run.fleet, None).await?.sql_addresses();
        if up.len() == nodes as usize {
            reached.get_or_insert_with(|| announce(run, format!("{nodes} are up")) - phase.start);
        }
        run.fleet.set(up);
        run.sleep_until(run.now() + SECOND).await;
    }
    let detail = reached.map_or("never".to_owned(), |after| format!("after {} s", after / SECOND));
    Ok(Verdict::new(format!("{nodes} query nodes were up"), reached.is_some(), detail))
}

fn judge_phase(evidence: &Evidence, nodes: u32, phase: &Range<Micros>, limit_ms: f64) -> [Verdict; 2] {
    let third = (phase.end - phase.start) / 3;
    let [whole, settled, steady] =
        [phase.clone(), phase.start + third..phase.end - third, phase.end - third..phase.end]
            .map(|period| evidence.dashboards(period).p99_ms);
    [
        Verdict::new(
            format!("p99 under {limit_ms:.0} ms with {nodes} nodes"),
            whole < limit_ms,
            format!("{whole:.0} ms"),
        ),
        Verdict::new(
            format!("Steady {} s after the change to {nodes}", third / SECOND),
            settled.is_finite() && settled <= NOISE_FACTOR * steady,
            format!("p99 {settled:.0} ms, then {steady:.0} ms"),
        ),
    ]
}

async fn placement(run: &DriverState) -> anyhow::Result<Placement> {
    let mut placement = Placement::new();
    for row in run.fleet.query("SELECT table_name, tablet, node FROM silt.tablets").await? {
        let [table, tablet, node] =
            <[String; 3]>::try_from(row).map_err(|_| anyhow::anyhow!("three columns were asked for"))?;
        placement.entry((table, tablet)).or_default().insert(node);
    }
    Ok(placement)
}
