//! `capacity`: what each size of the fleet can do, and whether adding nodes pays.
//!
//! Each fleet is saturated twice with dashboards that follow one another: first to warm it, and then to count them.
//! Then each kind of tile is asked by itself, to find its CPU time. The stream runs throughout, so the CPU time that the
//! query nodes take with no tiles is measured too, and subtracted. The largest fleet also serves the usual fifty analysts,
//! with the default settings.
//!
//! The run waits for each size in turn, so a cluster elsewhere may be resized whenever the run asks for it.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use anyhow::Context;
use futures::future::join_all;
use itertools::Itertools;

use super::resizing::Resizer;
use super::{Script, announce};
use crate::cluster::Cluster;
use crate::drive::{Demand, DriverState};
use crate::report::{DASHBOARD_TARGET_MS, Evidence, Stretch, Verdict};
use crate::watch::total;
use crate::workload::tiles::{Analysts, Filter, Kind, Load, Window};
use crate::workload::{Micros, SECOND};

const LONGEST_CHANGE: Micros = 600 * SECOND;
/// A fleet must have at least this share of the throughput that linear growth from the smallest would give it.
const LEAST_SHARE_OF_LINEAR: f64 = 0.8;
const MOST_CPU_GROWTH: f64 = 2.0;
/// This many calls cost a delta node well under a core.
const MOST_CALLS_A_SECOND: f64 = 4000.0;

/// What was measured of one fleet.
struct Measured {
    nodes: u32,
    saturated: Range<Micros>,
    cpu_ms_a_tile: BTreeMap<(Kind, Window), f64>,
}

pub async fn perform(run: &Arc<DriverState>, cluster: Option<&Cluster>) -> anyhow::Result<Script> {
    run.sleep_until(run.plan.warm_up).await;
    let resizer = Resizer::new(run, cluster);
    let script = resizer.following(measure_fleets(run, &resizer)).await;
    run.end_at(run.now());
    script
}

async fn measure_fleets(run: &Arc<DriverState>, resizer: &Resizer<'_>) -> anyhow::Result<Script> {
    let length = run.plan.measured / run.plan.fleets.len() as u64;
    let largest = run.plan.fleets.iter().map(|phase| phase.nodes).max();
    let (mut script, mut fleets, mut analysts) = (Script::default(), Vec::new(), None);
    for nodes in run.plan.fleets.iter().map(|phase| phase.nodes) {
        let complete = resizer.resize(nodes, 0, run.now() + LONGEST_CHANGE).await?;
        let began = complete.with_context(|| format!("{nodes} query nodes were never up"))?;
        // Each fleet gets the same load for a node, or the larger ones would be compared while they still had room.
        let at_once = nodes.max(8);
        announce(run, format!("saturating them with {at_once} dashboards at once"));
        let saturated = began + length..began + 2 * length;
        run.saturate(0..at_once, saturated.end).await;
        // An overloaded fleet is not expected to hold the stream.
        script.excused.push(began..run.now());
        script.stretches.push(Stretch::new(format!("{nodes} saturated"), saturated.clone()));

        announce(run, "asking each kind of tile by itself");
        let began = run.now();
        let cpu_ms_a_tile = cpu_of_each_tile(run, resizer, (nodes / 4).clamp(4, 50), length / 10).await;
        script.excused.push(began..run.now());
        fleets.push(Measured { nodes, saturated, cpu_ms_a_tile });

        if Some(nodes) == largest {
            let period = announce(run, "fifty analysts, with the default settings")..run.now() + 2 * length;
            let reuse = run.reuse_aggregates.swap(true, Relaxed);
            run.set_demand(Demand::of(&run.plan));
            run.sleep_until(period.end).await;
            run.set_demand(Demand::NONE);
            run.reuse_aggregates.store(reuse, Relaxed);
            script.stretches.push(Stretch::new(format!("{nodes}, 50 analysts"), period.clone()));
            analysts = Some((nodes, period));
        }
    }
    fleets.sort_by_key(|fleet| fleet.nodes);
    let delta_nodes = resizer.status().nodes.iter().filter(|node| node.role == "delta").count();
    let judge = move |evidence: &Evidence| {
        let mut verdicts = throughput_grows(evidence, &fleets);
        verdicts.push(delta_calls_are_bounded(evidence, &fleets, delta_nodes));
        verdicts.push(tiles_cost_no_more(&fleets));
        verdicts.extend(analysts.map(|(nodes, period)| {
            let waits = evidence.dashboards(period);
            let passed = waits.count > 0 && waits.p99_ms < DASHBOARD_TARGET_MS;
            Verdict::new(
                format!("Fifty analysts' p99 under 1 s on {nodes} nodes"),
                passed,
                format!("{:.0} ms", waits.p99_ms),
            )
        }));
        verdicts
    };
    Ok(Script { judge: Some(Box::new(judge)), ..script })
}

/// Asks each kind of tile, with no filter, from `clients` clients for `length`. A kind that the dashboards ask over
/// several windows is asked over a day.
async fn cpu_of_each_tile(
    run: &Arc<DriverState>,
    resizer: &Resizer<'_>,
    clients: u32,
    length: Micros,
) -> BTreeMap<(Kind, Window), f64> {
    let tiles = Analysts::new(&run.workload, 0).every_tile().into_iter().map(|(kind, window, _)| (kind, window));
    let tiles = tiles.sorted_by_key(|&(kind, window)| (kind, window != Window::Day)).dedup_by(|a, b| a.0 == b.0);

    let idle = CpuReading::take(run, resizer).await;
    run.sleep_until(idle.at + 3 * length).await;
    let mut before = CpuReading::take(run, resizer).await;
    let idle_cores = before.cpu_seconds_since(&idle) / before.seconds_since(&idle);

    let mut costs = BTreeMap::new();
    for (kind, window) in tiles {
        let end = run.now() + length;
        let client = async |group| {
            let (mut analysts, mut answered) = (Analysts::new(&run.workload, group), 0);
            while run.now() < end {
                let tiles = vec![analysts.tile(kind, window, Filter::Everything, run.now())];
                answered += u32::from(run.clone().show(Load { due: run.now(), is_dashboard: false, tiles }).await);
            }
            answered
        };
        let answered: u32 = join_all((0..clients).map(client)).await.into_iter().sum();
        let after = CpuReading::take(run, resizer).await;
        let cpu_seconds = after.cpu_seconds_since(&before) - idle_cores * after.seconds_since(&before);
        costs.insert((kind, window), 1e3 * cpu_seconds / f64::from(answered));
        before = after;
    }
    costs
}

/// The CPU time that each query node has used so far.
struct CpuReading {
    at: Micros,
    by_node: BTreeMap<String, f64>,
}

impl CpuReading {
    async fn take(run: &DriverState, resizer: &Resizer<'_>) -> CpuReading {
        let mut status = resizer.status();
        status.nodes.retain(|node| node.role == "query");
        let (at, scraped) = (run.now(), status.scrape().await);
        let used = scraped.iter().map(|(node, all)| (node.name.clone(), total(all, "process_cpu_seconds_total", "")));
        CpuReading { at, by_node: used.collect() }
    }

    fn cpu_seconds_since(&self, earlier: &CpuReading) -> f64 {
        self.by_node.iter().filter_map(|(name, used)| Some(used - earlier.by_node.get(name)?)).sum()
    }

    fn seconds_since(&self, earlier: &CpuReading) -> f64 {
        (self.at - earlier.at) as f64 / 1e6
    }
}

fn throughput_grows(evidence: &Evidence, fleets: &[Measured]) -> Vec<Verdict> {
    let rate = |fleet: &Measured| evidence.dashboards_per_second(&fleet.saturated);
    let halves = fleets.iter().map(|fleet| format!("{}@{:.2}", fleet.nodes, rate(fleet) / 2.0)).join(",");
    let all_answered = fleets.iter().all(|fleet| rate(fleet) > 0.0);
    let found =
        Verdict::new("Each fleet has a saturating rate", all_answered, format!("half of it is --fleets {halves}"));
    let smallest = &fleets[0];
    let grows = |fleet: &Measured| {
        let (growth, linear) = (rate(fleet) / rate(smallest), f64::from(fleet.nodes) / f64::from(smallest.nodes));
        let least = LEAST_SHARE_OF_LINEAR * linear;
        let name = format!("{} nodes answer {least:.1} times the dashboards of {}", fleet.nodes, smallest.nodes);
        Verdict::new(name, growth >= least, format!("{growth:.1} times, where {linear:.1} would be linear"))
    };
    [found].into_iter().chain(fleets[1..].iter().map(grows)).collect()
}

fn delta_calls_are_bounded(evidence: &Evidence, fleets: &[Measured], delta_nodes: usize) -> Verdict {
    let (mut passed, mut details) = (true, Vec::new());
    for Measured { nodes, saturated, .. } in fleets {
        let calls: f64 = evidence.observations.calls_per_second("delta", saturated.start, saturated.end).values().sum();
        let (of_each, for_each) = (calls / delta_nodes as f64, calls / evidence.dashboards_per_second(saturated));
        passed &= calls > 0.0 && of_each < MOST_CALLS_A_SECOND;
        details.push(format!("{of_each:.0} under {nodes} nodes, or {for_each:.0} in all for a dashboard"));
    }
    let name = format!("The delta nodes answer under {MOST_CALLS_A_SECOND} calls a second each");
    Verdict::new(name, passed, details.join("; "))
}

fn tiles_cost_no_more(fleets: &[Measured]) -> Verdict {
    let (smallest, largest) = (&fleets[0], &fleets[fleets.len() - 1]);
    let mut detail = format!("milliseconds of CPU on {} nodes", fleets.iter().map(|fleet| fleet.nodes).join(", "));
    let mut passed = true;
    for (tile @ (kind, window), cost) in &smallest.cpu_ms_a_tile {
        let growth = largest.cpu_ms_a_tile[tile] / cost;
        passed &= growth <= MOST_CPU_GROWTH;
        let costs = fleets.iter().map(|fleet| format!("{:8.1}", fleet.cpu_ms_a_tile[tile])).join("");
        detail += &format!("\n        {:20}{costs}   × {growth:.2}", format!("{kind:?}/{window:?}"));
    }
    let name =
        format!("No tile costs over twice the CPU on {} nodes that it does on {}", largest.nodes, smallest.nodes);
    Verdict::new(name, passed, detail)
}
