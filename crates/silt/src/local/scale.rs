//! `silt scale`: more or fewer delta nodes, or query nodes of one pool.
//!
//! Nodes are numbered, and come and go at the top. So a node that was killed stays as it is, and the first query nodes
//! keep their clients.
//!
//! A command that is interrupted leaves nodes that the plan counts, but that are leaving, gone or not yet started. So each
//! first notes in a file how many nodes it leaves alone, and the next brings up all that it wants above those.

use std::fs;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use futures::future::try_join_all;
use silt_core::catalog::{MemberState, PoolName, Role};
use silt_node::settings::Settings;

use super::daemon::{self, Daemon};
use super::plan::{ClusterSpec, MOST_DELTA_NODES, MOST_QUERY_NODES, Tier};
use super::{ClusterDir, readiness};

/// How long a query node may take to stop once it has handed over its share. After that it is killed.
const DRAIN_GRACE: Duration = Duration::from_secs(60);
/// How many delta nodes hold each tablet.
const REPLICAS: u16 = 2;

#[derive(clap::Args)]
pub struct ScaleCommand {
    #[command(flatten)]
    cluster: ClusterDir,
    /// Which nodes. Delta nodes hand their tablets to the others before they go
    #[arg(long, value_enum, default_value = "query")]
    role: ScaledRole,
    /// Which pool of query nodes. It is made by giving it nodes, and may have none while another has some
    #[arg(long, value_name = "NAME", default_value_t)]
    pool: PoolName,
    /// How many there should be
    #[arg(value_name = "N", value_parser = clap::value_parser!(u16).range(0..=i64::from(MOST_QUERY_NODES)))]
    nodes: u16,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum ScaledRole {
    Query,
    Delta,
}

impl ScaleCommand {
    pub async fn run(self) -> Result<()> {
        let Self { cluster, role, pool, nodes } = self;
        let _lock = ClusterSpec::lock(&cluster.dir).await?;
        let mut plan = ClusterSpec::load(&cluster.dir)?;
        let (tier, noun) = &match (role, pool.is_default()) {
            (ScaledRole::Query, true) => (Tier::Query(pool), "query nodes".to_owned()),
            (ScaledRole::Query, false) => (Tier::Query(pool.clone()), format!("query nodes in pool {pool}")),
            (ScaledRole::Delta, true) => (Tier::Delta, "delta nodes".to_owned()),
            (ScaledRole::Delta, false) => bail!("only query nodes are in pools"),
        };
        if *tier == Tier::Delta {
            check_delta_nodes(&plan, nodes)?;
        } else if *tier == Tier::default_pool() {
            plan.check_query_nodes(nodes)?;
        }
        plan.resized(tier, nodes)?;
        note_start(&plan, tier, nodes)?;
        let settled = settled_nodes(&plan, tier);
        if *tier == Tier::Delta && nodes > plan.delta_nodes {
            // A node that is still draining may have nowhere else to send its tablets.
            set_node_count(&mut plan, tier, nodes).await?;
        }
        bring_back(&plan, tier, nodes).await?;
        match tier {
            Tier::Query(_) => drain_query_nodes(&plan, tier, nodes).await?,
            Tier::Delta => retire_delta_nodes(&plan, nodes).await?,
        }
        set_node_count(&mut plan, tier, nodes).await?;
        readiness::wait_until_up(&nodes_after(&plan, tier, settled)).await?;
        note_end(&plan, tier);
        println!("{nodes} {noun}");
        Ok(())
    }
}

fn note_file(plan: &ClusterSpec, tier: &Tier) -> PathBuf {
    plan.dir.join(format!("scaling-{}", tier.prefix()))
}

/// How many nodes have been left alone by every change that has not ended.
pub fn settled_nodes(plan: &ClusterSpec, tier: &Tier) -> u16 {
    let noted = fs::read_to_string(note_file(plan, tier)).ok().and_then(|text| text.parse().ok());
    noted.unwrap_or(u16::MAX).min(plan.tier(tier).len() as u16)
}

/// Call it before any node is stopped or added on the way to this number.
pub fn note_start(plan: &ClusterSpec, tier: &Tier, nodes: u16) -> Result<()> {
    if usize::from(nodes) != plan.tier(tier).len() {
        fs::write(note_file(plan, tier), settled_nodes(plan, tier).min(nodes).to_string())?;
    }
    Ok(())
}

pub fn note_end(plan: &ClusterSpec, tier: &Tier) {
    fs::remove_file(note_file(plan, tier)).ok();
}

/// Starts those of the first `wanted` that are not settled. One that has begun to leave cannot turn back, so it is first seen out.
pub async fn bring_back(plan: &ClusterSpec, tier: &Tier, wanted: u16) -> Result<()> {
    let nodes = Vec::from_iter(plan.tier(tier).into_iter().take(wanted.into()).skip(settled_nodes(plan, tier).into()));
    let see_out = async |node: &Daemon| match (node.look().await.state, node.role) {
        (MemberState::Draining, Some(Role::Delta)) => node.retire().await,
        (MemberState::Draining, _) => daemon::stop_all(std::slice::from_ref(node), drain_timeout(plan)).await,
        _ => Ok(()),
    };
    try_join_all(nodes.iter().map(see_out)).await?;
    daemon::start_gradually(&nodes).await
}

/// Records the new number, once any surplus has gone. Starts the nodes that it adds, and returns them.
pub async fn set_node_count(plan: &mut ClusterSpec, tier: &Tier, nodes: u16) -> Result<Vec<Daemon>> {
    let before = plan.tier(tier).len() as u16;
    *plan = plan.resized(tier, nodes)?;
    plan.save()?;
    let added = nodes_after(plan, tier, before);
    daemon::start_gradually(&added).await?;
    Ok(added)
}

/// Stops those after the first `keep`, and frees their caches.
pub async fn drain_query_nodes(plan: &ClusterSpec, pool: &Tier, keep: u16) -> Result<()> {
    let leaving = nodes_after(plan, pool, keep);
    // `silt start` takes no lock, so it may bring one back while another drains. Without its pid file, nothing could stop that.
    while leaving.iter().any(Daemon::is_running) {
        daemon::stop_all(&leaving, drain_timeout(plan)).await?;
    }
    leaving.iter().for_each(Daemon::remove_files);
    Ok(())
}

fn drain_timeout(plan: &ClusterSpec) -> Duration {
    let Settings { rosters, postgres, .. } = Settings::default().with(&plan.overrides).unwrap_or_default();
    rosters.leave_timeout.max(postgres.drain_timeout) + DRAIN_GRACE
}

pub fn check_delta_nodes(plan: &ClusterSpec, nodes: u16) -> Result<()> {
    ensure!(nodes <= MOST_DELTA_NODES, "there can be at most {MOST_DELTA_NODES} delta nodes");
    ensure!(nodes >= REPLICAS.min(plan.delta_nodes), "{REPLICAS} delta nodes must stay, to hold each tablet twice");
    Ok(())
}

/// Has those after the first `keep` hand over their tablets and leave.
pub async fn retire_delta_nodes(plan: &ClusterSpec, keep: u16) -> Result<()> {
    let leaving = nodes_after(plan, &Tier::Delta, keep);
    if leaving.is_empty() {
        return Ok(());
    }
    let mut running = 0;
    for node in plan.nodes(Role::Delta).iter().take(keep.into()) {
        running += u16::from(node.look().await.pid.is_some());
    }
    ensure!(running >= REPLICAS, "{REPLICAS} of the delta nodes that stay must be running, to take the tablets");
    // A node leaves by saying so, so one that is down is started for it. That is sooner than waiting until it is lost.
    let mut remaining = nodes_after(plan, &Tier::Delta, keep);
    while !remaining.is_empty() {
        daemon::start_all(&remaining).await?;
        try_join_all(remaining.iter().map(Daemon::retire)).await?;
        // `silt start` may have brought one back meanwhile.
        remaining = nodes_after(plan, &Tier::Delta, keep).into_iter().filter(Daemon::is_running).collect();
    }
    leaving.iter().for_each(Daemon::remove_files);
    Ok(())
}

fn nodes_after(plan: &ClusterSpec, tier: &Tier, first: u16) -> Vec<Daemon> {
    plan.tier(tier).into_iter().skip(first.into()).collect()
}
