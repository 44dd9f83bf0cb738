//! `model`: the real system at a fiftieth of its size, on query nodes of one core each.
//!
//! After the measured time one node is killed, and stays away for a third as long. Then every query node is killed, loses its
//! disk and is started again, and the dashboards are measured once more from a minute after that. On a cluster elsewhere
//! the run asks for each of those faults, and waits until it sees it.

use std::time::Duration;

use anyhow::Context;
use nix::sys::signal::Signal;
use tokio::time::{sleep, timeout};

use super::{RELAXED_TARGET_MS, Script, announce};
use crate::cluster::Cluster;
use crate::drive::DriverState;
use crate::report::{DASHBOARD_TARGET_MS, Evidence, Stretch, Verdict};
use crate::status::{NodeStatus, Status, by_role};
use crate::watch::total;
use crate::workload::{Micros, SECOND};

const RECOVERY: Micros = 60 * SECOND;
/// How long the sources of a killed node have for moving to another.
const FAILOVER: Micros = 3 * SECOND;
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

pub async fn perform(run: &DriverState, cluster: Option<&Cluster>) -> anyhow::Result<Script> {
    let undisturbed = run.plan.measured_period();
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
        None => ask_for_fault(run, "kill one query node", run.fleet.answering().saturating_sub(1)).await?,
    };
    script.excused.push(killed.saturating_sub(SECOND)..killed + FAILOVER);
    parts.push((Stretch::new("one node killed", killed..killed + length), RELAXED_TARGET_MS));
    // A dashboard that is still waiting by then has missed its target already.
    run.sleep_until(killed + length + RELAXED_TARGET_MS as Micros * 1000).await;

    let replaced = match cluster {
        Some(cluster) => {
            let began = announce(run, "replacing every query node");
            replace_all(cluster).await?;
            began
        }
        None => ask_for_fault(run, "kill every query node, and then start them all with empty disks", 0).await?,
    };
    let recovered = replaced + RECOVERY.min(length);
    script.excused.push(replaced.saturating_sub(SECOND)..recovered);
    parts.push((Stretch::new("all replaced", recovered..recovered + length), RELAXED_TARGET_MS));
    run.sleep_until(recovered + length).await;
    let metrics = by_role(&Status::of_remote(&run.fleet, None).await?.scrape().await);
    let builds = metrics.get("query").map(|all| total(all, "silt_rollup_builds_total", ""));
    let detail = format!("the new nodes built {}", builds.unwrap_or(f64::NAN));
    let verdicts = [Verdict::new("No rollup is rebuilt", builds == Some(0.0), detail)];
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

/// Waits until no more than so many nodes answer. Returns a time just before that was so.
async fn ask_for_fault(run: &DriverState, fault: &str, survivors: usize) -> anyhow::Result<Micros> {
    announce(run, format!("now {fault}"));
    let wait = async {
        while run.fleet.answering() > survivors {
            sleep(Duration::from_millis(20)).await;
        }
    };
    timeout(FAULT_PATIENCE, wait).await.with_context(|| format!("nobody came to {fault}"))?;
    Ok(announce(run, "that has been seen").saturating_sub(SECOND / 2))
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
