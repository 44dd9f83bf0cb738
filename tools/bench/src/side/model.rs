//! `model`: the real system at a fiftieth of its size, on query nodes of one core each.
//!
//! After the measured time one node is killed, and stays away for a third as long. Then every query node is killed, loses its
//! disk and is started again, and the dashboards are measured once more from a minute after that. On a cluster elsewhere
//! the run ends with the measured time.

use nix::sys::signal::Signal;

use super::{RELAXED_TARGET_MS, Script, announce};
use crate::cluster::Cluster;
use crate::drive::DriverState;
use crate::report::{DASHBOARD_TARGET_MS, Evidence, Stretch, Verdict};
use crate::status::NodeStatus;
use crate::watch::total;
use crate::workload::{Micros, SECOND};

const RECOVERY: Micros = 60 * SECOND;
/// How long the sources of a killed node have for moving to another.
const FAILOVER: Micros = 3 * SECOND;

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
    let mut verdicts = Vec::new();
    let mut parts = vec![(Stretch::new("undisturbed", undisturbed), DASHBOARD_TARGET_MS)];
    if let Some(cluster) = cluster {
        let length = run.plan.measured / 3;
        let victim = cluster.status().await?.victim("query")?;
        let killed = announce(run, format!("killing {}", victim.name));
        victim.signal(Signal::SIGKILL)?;
        script.excused.push(killed.saturating_sub(SECOND)..killed + FAILOVER);
        parts.push((Stretch::new("one node killed", killed..killed + length), RELAXED_TARGET_MS));
        // A dashboard that is still waiting by then has missed its target already.
        run.sleep_until(killed + length + RELAXED_TARGET_MS as Micros * 1000).await;

        let replaced = announce(run, "replacing every query node");
        replace_all(cluster).await?;
        let recovered = replaced + RECOVERY.min(length);
        script.excused.push(replaced.saturating_sub(SECOND)..recovered);
        parts.push((Stretch::new("all replaced", recovered..recovered + length), RELAXED_TARGET_MS));
        run.sleep_until(recovered + length).await;
        let builds = cluster.metrics().await.get("query").map(|all| total(all, "silt_rollup_builds_total", ""));
        let detail = format!("the new nodes built {}", builds.unwrap_or(f64::NAN));
        verdicts.push(Verdict::new("No rollup is rebuilt", builds == Some(0.0), detail));
    }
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
