//! `model`: the real system in proportion to its orders, on query nodes of one core each, whose table has been aged under them.
//!
//! After the measured time one node is killed, and stays away for a third as long. Then every query node is killed, loses its
//! disk and is started again, and the dashboards are measured once more from a minute after that for each 2 billion orders. On a cluster elsewhere
//! the run asks for each of those faults, and waits until it sees it. If that cluster has three zones, one of them is cut off between the two.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::Context;
use itertools::Itertools;
use nix::sys::signal::Signal;
use tokio::time::{Instant, sleep, timeout};

use super::{RELAXED_TARGET_MS, Script, announce};
use crate::cluster::Cluster;
use crate::drive::{DriverState, ageing};
use crate::fleet::Fleet;
use crate::history::{Answer, NEVER};
use crate::plan::{Plan, Size};
use crate::report::{DASHBOARD_TARGET_MS, Evidence, Stretch, Verdict};
use crate::status::{NodeStatus, Status, by_role};
use crate::watch::total;
use crate::workload::tiles::Analysts;
use crate::workload::{Micros, SECOND, Workload};

/// The real query nodes have 2 TiB for their 512 cores.
pub const MEMORY_BYTES_A_CORE: u64 = 4 << 30;
/// Their disk caches have room for the rest of the working set.
pub const DISK_BYTES_A_CORE: u64 = 12 << 30;
/// A fleet that has lost its disks has this long for every so many orders, or part of that.
const RECOVERY: Micros = 60 * SECOND;
const ORDERS_A_RECOVERY: u64 = 2_000_000_000;
/// How long the sources of a killed node have for moving to another.
const FAILOVER: Micros = 3 * SECOND;
/// A node that is cut off says nothing, so it is taken to be away once a probe has waited this long.
const SILENCE: Micros = 3 * SECOND / 2;
/// How long a fault that has been asked for may take to come.
const FAULT_PATIENCE: Duration = Duration::from_secs(600);

/// The preload has had all the cores. A node sizes its threads when it starts, so each is started again.
pub async fn give_each_node_one_core(cluster: &Cluster) -> anyhow::Result<()> {
    for (turn, node) in query_nodes(cluster).iter().enumerate() {
        node.signal(Signal::SIGTERM)?;
        cluster.wait_until_gone(&node.name).await?;
        cluster.start_on_one_core(&node.name, turn).await?;
        cluster.wait_until_all_are_up().await?;
    }
    Ok(())
}

/// Ages the table while its query nodes answer one dashboard after another, and returns those answers, each moved to time 0.
///
/// The dashboards reuse nothing, so the nodes read every file and follow its dead rows, and learn no rollup yet.
pub async fn age_while_serving(
    plan: &Plan,
    workload: &Arc<Workload>,
    fleet: &Arc<Fleet>,
    connections: usize,
) -> anyhow::Result<Vec<Answer>> {
    eprintln!("Ageing the table, while the query nodes serve");
    let scanning = Plan { reuse_aggregates: false, ..plan.clone() };
    let run = DriverState::new(scanning, workload.clone(), fleet.clone(), Instant::now(), NEVER);
    let mut analysts = Analysts::new(workload, 0);
    let mut show = |turn| run.clone().show(analysts.dashboard_in_turn(turn, plan.resumed_at));
    let is_aged = AtomicBool::new(false);
    for turn in 0..Analysts::turns_in_a_round() {
        show(turn).await;
    }
    let serving = async {
        for turn in (0..).take_while(|_| !is_aged.load(Relaxed)) {
            let began = Instant::now();
            show(turn).await;
            // At least half of the nodes' time is left for the writes.
            sleep(began.elapsed().max(Duration::from_secs(1).saturating_sub(began.elapsed()))).await;
        }
    };
    let writing = async {
        let outcome = ageing::age(&run, connections).await;
        is_aged.store(true, Relaxed);
        outcome
    };
    tokio::join!(writing, serving).0?;
    // Connections are kept for later tiles, which set nothing if they are to reuse.
    fleet.close_spare_connections();
    let answers = std::mem::take(&mut run.history.lock().answers);
    Ok(answers.into_iter().map(|answer| Answer { due: 0, sent: 0, received: 0, ..answer }).collect())
}

pub async fn perform(run: &DriverState, cluster: Option<&Cluster>) -> anyhow::Result<Script> {
    let undisturbed = run.plan.measured_period();
    run.sleep_until(undisturbed.start).await;
    let dead_share = ageing::dead_share(&run.fleet).await?;
    let detail = format!("{:.1}% when the measuring began", 100.0 * dead_share);
    let is_aged = Verdict::new("A seventh of the stored orders are dead", dead_share >= ageing::DEAD_SHARE, detail);
    run.sleep_until(undisturbed.end).await;
    let mut script = Script::default();
    let mut parts = vec![(Stretch::new("undisturbed", undisturbed), DASHBOARD_TARGET_MS)];
    let length = run.plan.measured / 3;
    let killed = match cluster {
        Some(cluster) => {
            let victim = cluster.status().await?.victim("query")?;
            victim.signal(Signal::SIGKILL)?;
            announce(run, format!("killing {}", victim.name))
        }
        None => {
            let before = run.fleet.answering();
            ask_for_fault(run, "kill one query node", |answering| answering < before).await?
        }
    };
    script.excused.push(killed.saturating_sub(SECOND)..killed + FAILOVER);
    parts.push((Stretch::new("one node killed", killed..killed + length), RELAXED_TARGET_MS));
    // A dashboard that is still waiting by then has missed its target already.
    run.sleep_until(killed + length + RELAXED_TARGET_MS as Micros * 1000).await;

    if cluster.is_none()
        && let Some(cut) = ask_to_cut_a_zone(run, length).await?
    {
        script.excused.push(cut.start.saturating_sub(SECOND)..cut.start + SILENCE + FAILOVER);
        parts.push((Stretch::new("a zone cut off", cut.clone()), RELAXED_TARGET_MS));
        run.sleep_until(cut.end + RELAXED_TARGET_MS as Micros * 1000).await;
    }

    let rollups = rollup_names(run).await?;
    let replaced = match cluster {
        Some(cluster) => {
            let began = announce(run, "replacing every query node");
            replace_all(cluster).await?;
            began
        }
        None => {
            ask_for_fault(run, "kill every query node, and then start them all with empty disks", |answering| {
                answering == 0
            })
            .await?
        }
    };
    let recovery = RECOVERY * run.plan.shape.orders.div_ceil(ORDERS_A_RECOVERY);
    let recovered = replaced + if run.plan.size == Size::Smoke { length } else { recovery };
    script.excused.push(replaced.saturating_sub(SECOND)..recovered);
    parts.push((Stretch::new("all replaced", recovered..recovered + length), RELAXED_TARGET_MS));
    run.sleep_until(recovered + length).await;
    let metrics = by_role(&Status::of_remote(&run.fleet, None).await?.scrape().await);
    let builds = metrics.get("query").map(|all| total(all, "silt_rollup_builds_total", ""));
    // With no view declared, Silt may have chosen more rollups since, and each of those is built once.
    let added = rollup_names(run).await?.iter().filter(|name| !rollups.contains(name)).count() as f64;
    let detail = format!("the new nodes built {}, and {added} are new", builds.unwrap_or(f64::NAN));
    let is_kept = builds.is_some_and(|builds| builds <= if run.plan.views { 0.0 } else { added });
    let verdicts = [is_aged, Verdict::new("No rollup is rebuilt", is_kept, detail)];
    run.end_at(run.now());
    script.stretches = parts.iter().map(|(stretch, _)| stretch.clone()).collect();
    let judge = move |evidence: &Evidence| {
        let is_quick = |(stretch, limit_ms): (Stretch, f64)| {
            let name = format!("Dashboard p99 under {} s, {}", limit_ms / 1e3, stretch.name);
            Verdict::p99_under(&name, evidence.dashboards(stretch.period), limit_ms)
        };
        parts.into_iter().map(is_quick).chain(verdicts).collect()
    };
    Ok(Script { judge: Some(Box::new(judge)), ..script })
}

/// Asks for the zone of the log's leader to be cut off for so long, if there are three. Returns when it was.
async fn ask_to_cut_a_zone(run: &DriverState, length: Micros) -> anyhow::Result<Option<Range<Micros>>> {
    let nodes =
        run.fleet.query("SELECT zone, role, leader FROM silt.nodes WHERE zone IS NOT NULL AND state = 'up'").await?;
    if nodes.iter().map(|node| &node[0]).unique().count() < 3 {
        return Ok(None);
    }
    let zone = &nodes.iter().find(|node| node[2] == "t").context("the log has no leader")?[0];
    let lost = nodes.iter().filter(|node| node[0] == *zone && node[1] == "query").count().max(1);
    let (before, patience) = (run.fleet.answering(), run.fleet.set_patience(Duration::from_micros(SILENCE)));
    let seen = ask_for_fault(run, &format!("cut off zone {zone}"), |answering| answering + lost <= before).await?;
    let cut = seen.saturating_sub(SILENCE);
    run.sleep_until(cut + length).await;
    let healed = ask_for_fault(run, &format!("let zone {zone} back"), |answering| answering >= before).await?;
    run.fleet.set_patience(patience);
    Ok(Some(cut..healed))
}

/// Waits until the number of nodes that answer shows it. Returns a time just before that.
async fn ask_for_fault(run: &DriverState, fault: &str, is_dealt: impl Fn(usize) -> bool) -> anyhow::Result<Micros> {
    announce(run, format!("now {fault}"));
    let wait = async {
        while !is_dealt(run.fleet.answering()) {
            sleep(Duration::from_millis(20)).await;
        }
    };
    timeout(FAULT_PATIENCE, wait).await.with_context(|| format!("nobody came to {fault}"))?;
    Ok(announce(run, "that has been seen").saturating_sub(SECOND / 2))
}

async fn rollup_names(run: &DriverState) -> anyhow::Result<Vec<String>> {
    Ok(run.fleet.query("SELECT name FROM silt.rollups").await?.concat())
}

async fn replace_all(cluster: &Cluster) -> anyhow::Result<()> {
    cluster.status().await?;
    let nodes = query_nodes(cluster);
    for node in nodes.iter().filter(|node| node.pid.is_some()) {
        node.signal(Signal::SIGKILL)?;
    }
    for (turn, node) in nodes.iter().enumerate() {
        cluster.wait_until_gone(&node.name).await?;
        let dir = node.dir.clone().expect("a node of our own cluster has a folder");
        tokio::task::spawn_blocking(|| std::fs::remove_dir_all(dir)).await??;
        cluster.start_on_one_core(&node.name, turn).await?;
    }
    cluster.wait_until_all_are_up().await
}

fn query_nodes(cluster: &Cluster) -> Vec<NodeStatus> {
    cluster.last_status().nodes.into_iter().filter(|node| node.role == "query").collect()
}
