//! The side runs. Each is a script that acts while the usual load runs, and then says how to judge what happened.

mod alone;
mod big_delta;
mod capacity;
mod cuts;
mod elastic;
mod failure;
mod hogs;
pub mod model;
mod peak;
mod purge;
mod rescale;
mod resizing;
pub mod slope;
mod slow_node;

use std::ops::Range;
use std::sync::Arc;

use anyhow::Context;
use nix::sys::signal::Signal;

use crate::cluster::Cluster;
use crate::drive::DriverState;
use crate::fleet::Fleet;
use crate::history::Answer;
use crate::latency::Latency;
use crate::plan::{Plan, Side, Size};
use crate::report::{DASHBOARD_TARGET_MS, Evidence, Stretch, VIEWERS_TARGET_MS, Verdict};
use crate::status::NodeStatus;
use crate::watch::Tables;
use crate::workload::{Micros, Workload};

/// The wait that dashboards must stay under when the cluster is at a disadvantage.
const RELAXED_TARGET_MS: f64 = 3000.0;
const HEADROOM_TARGET_MS: f64 = 150.0;

type Judge = Box<dyn FnOnce(&Evidence) -> Vec<Verdict> + Send>;

/// What a script leaves behind.
#[derive(Default)]
pub struct Script {
    /// When rule 2 does not apply.
    pub excused: Vec<Range<Micros>>,
    /// The parts of the run whose figures are reported side by side.
    pub stretches: Vec<Stretch>,
    pub judge: Option<Judge>,
}

impl Script {
    fn judged_by(judge: impl FnOnce(&Evidence) -> Vec<Verdict> + Send + 'static) -> Script {
        Script { judge: Some(Box::new(judge)), ..Script::default() }
    }

    pub fn failed(error: anyhow::Error) -> Script {
        Script::judged_by(move |_| vec![Verdict::new("The side run was carried out", false, format!("{error:#}"))])
    }
}

pub fn cluster_options(plan: &Plan) -> Vec<String> {
    // History is business time too, and is kept for a day of that. In `slope` and `model` that has about its real pace.
    let is_real_time = matches!(plan.side, Some(Side::Slope | Side::Model)) && plan.size != Size::Smoke;
    let mut options = Vec::from_iter((!is_real_time).then(|| "--set=history.retention=90s".to_owned()));
    if plan.side == Some(Side::Model) && is_real_time {
        // The caches are empty during the load, whose files would otherwise be too small for compaction to leave their dead rows.
        options.push(format!("--set=cache.disk_bytes={},load.memory_bytes=3GiB", model::DISK_BYTES_A_CORE));
    }
    if let Some(Side::BigDelta) = plan.side {
        options.push(format!("--delta-budget={}", big_delta::budget_bytes(plan)));
    }
    if let Some(Side::Peak) = plan.side {
        options.push("--zones=3".to_owned());
    }
    options
}

/// Whether the script, not the clock, decides when the run is over.
pub fn ends_by_itself(plan: &Plan) -> bool {
    matches!(
        plan.side,
        Some(Side::BigDelta | Side::Failure | Side::Peak | Side::Rescale | Side::Capacity | Side::Slope | Side::Model)
    )
}

/// What a side run does between the preload and the stream. Returns any answers that it got.
pub async fn prepare(
    plan: &Plan,
    workload: &Arc<Workload>,
    fleet: &Arc<Fleet>,
    cluster: Option<&Cluster>,
    connections: usize,
) -> anyhow::Result<Vec<Answer>> {
    match (plan.side, cluster) {
        (Some(Side::Alone), _) => return alone::at_rest(plan, workload, fleet).await,
        (Some(Side::BigDelta), _) => set_folding(fleet, "off").await?,
        (Some(Side::SlowNode), Some(cluster)) => slow_node::spare_the_victim(fleet, cluster)?,
        (Some(Side::Slope), _) => slope::until_at_rest(plan, fleet).await?,
        (Some(Side::Model), _) => {
            if let Some(cluster) = cluster {
                model::give_each_node_one_core(cluster).await?;
            }
            return model::age_while_serving(plan, workload, fleet, connections).await;
        }
        (Some(Side::Cold), Some(cluster)) => {
            let query_nodes = cluster.last_status().sql_addresses().len() as u64;
            let cache_bytes = Tables::read(fleet).await?.orders_base_bytes / 4 / query_nodes;
            eprintln!("Restarting with {cache_bytes} bytes of cache on each query node");
            cluster.down().await?;
            cluster.up(&["--cache-size".to_owned(), cache_bytes.to_string()]).await?;
        }
        _ => {}
    }
    Ok(Vec::new())
}

pub async fn perform(run: &Arc<DriverState>, cluster: Option<&Cluster>) -> anyhow::Result<Script> {
    let cluster = cluster.context("it needs a cluster of its own");
    match run.plan.side {
        None => Ok(Script::default()),
        Some(Side::Cold) => Ok(Script::judged_by(judge_cold)),
        Some(Side::Headroom) => Ok(Script::judged_by(judge_headroom)),
        Some(Side::ManyTables) => Ok(Script::judged_by(judge_many_tables)),
        Some(Side::Viewers) => Ok(Script::judged_by(judge_viewers)),
        Some(Side::Slope) => slope::perform(run).await,
        Some(Side::Model) => model::perform(run, cluster.ok()).await,
        Some(Side::Alone) => Ok(alone::perform(run).await),
        Some(Side::Hogs) => hogs::perform(run).await,
        Some(Side::Purge) => purge::perform(run).await,
        Some(Side::BigDelta) => big_delta::perform(run).await,
        Some(Side::Elastic) => elastic::perform(run, cluster.ok()).await,
        Some(Side::Capacity) => capacity::perform(run, cluster.ok()).await,
        Some(Side::Rescale) => rescale::perform(run, cluster?).await,
        Some(Side::SlowNode) => slow_node::perform(run, cluster?).await,
        Some(Side::Peak) => peak::perform(run, cluster?).await,
        Some(Side::Failure) => failure::perform(run, cluster?).await,
    }
}

fn judge_cold(evidence: &Evidence) -> Vec<Verdict> {
    let waits = evidence.dashboards(evidence.plan.measured_period());
    vec![Verdict::p99_under("Dashboard p99 under 3 s", waits, RELAXED_TARGET_MS)]
}

fn judge_headroom(evidence: &Evidence) -> Vec<Verdict> {
    let waits = evidence.dashboards(evidence.plan.measured_period());
    vec![Verdict::p99_under("Dashboard p99 under 150 ms", waits, HEADROOM_TARGET_MS)]
}

fn judge_viewers(evidence: &Evidence) -> Vec<Verdict> {
    let analysts = evidence.dashboards(evidence.plan.measured_period());
    vec![
        Verdict::p99_under("Viewers' p99 under 500 ms", evidence.viewers(), VIEWERS_TARGET_MS),
        Verdict::p99_under("Analysts' p99 under 1 s", analysts, DASHBOARD_TARGET_MS),
    ]
}

fn judge_many_tables(evidence: &Evidence) -> Vec<Verdict> {
    let (grown, seconds) = (evidence.observations.store_growth(), evidence.observations.data_seconds());
    let under = |what: &str, counter: &str, limit: f64| {
        let hourly = grown.get(counter).unwrap_or(&f64::NAN) / seconds * 3600.0;
        Verdict::new(format!("Under {limit} {what} an hour"), hourly < limit, format!("{hourly:.0}"))
    };
    vec![under("objects created", "objects_created", 36_000.0), under("PUT requests", "puts", 360_000.0)]
}

/// A disturbance goes unnoticed if a figure of the dashboards' waits stays within twice its usual value plus 100 ms.
fn goes_unnoticed(what: String, usual: Latency, disturbed: Latency, figure: fn(Latency) -> f64) -> Verdict {
    let limit_ms = 2.0 * figure(usual) + 100.0;
    let passed = usual.count > 0 && disturbed.count > 0 && limit_ms.is_finite() && figure(disturbed) <= limit_ms;
    let detail = format!("{:.0} ms after {:.0}, which allows {limit_ms:.0}", figure(disturbed), figure(usual));
    Verdict::new(format!("{what} is within twice the usual plus 100 ms"), passed, detail)
}

async fn set_folding(fleet: &Fleet, state: &str) -> anyhow::Result<()> {
    fleet.query(&format!("ALTER SYSTEM SET folding = {state}")).await.context("switching folding")?;
    Ok(())
}

fn announce(run: &DriverState, event: impl std::fmt::Display) -> Micros {
    eprintln!("{:5.0} s -- {event}", run.now().saturating_sub(run.plan.resumed_at) as f64 / 1e6);
    run.now()
}

/// Kills a node, and starts it again after a while. Returns when it was killed.
async fn kill_for(run: &DriverState, cluster: &Cluster, node: &NodeStatus, length: Micros) -> anyhow::Result<Micros> {
    let began = announce(run, format!("killing {}", node.name));
    node.signal(Signal::SIGKILL)?;
    run.sleep_until(began + length).await;
    cluster.start(&node.name).await?;
    cluster.wait_until_all_are_up().await?;
    announce(run, format!("{} is back", node.name));
    Ok(began)
}

/// A node that is stopped until this is dropped, so that it wakes even if the run is interrupted.
struct Paused<'a>(&'a NodeStatus);

impl Paused<'_> {
    fn new(node: &NodeStatus) -> anyhow::Result<Paused<'_>> {
        node.signal(Signal::SIGSTOP).map(|()| Paused(node))
    }
}

impl Drop for Paused<'_> {
    fn drop(&mut self) {
        let _ = self.0.signal(Signal::SIGCONT);
    }
}

/// Pauses a node for a while. Returns when it was paused.
async fn pause_for(run: &DriverState, cluster: &Cluster, node: &NodeStatus, length: Micros) -> anyhow::Result<Micros> {
    let began = announce(run, format!("pausing {}", node.name));
    let paused = Paused::new(node)?;
    run.sleep_until(began + length).await;
    drop(paused);
    cluster.wait_until_all_are_up().await?;
    announce(run, format!("{} is back", node.name));
    Ok(began)
}

/// Waits until no write has been late for three seconds. False if that has not happened after `patience`.
async fn stream_catches_up(run: &DriverState, patience: Micros) -> bool {
    use std::sync::atomic::Ordering::Relaxed;
    const CALM: Micros = 3 * crate::workload::SECOND;
    let deadline = run.now() + patience;
    while run.now() < deadline {
        let (since, changes) = (run.now(), run.changes_acknowledged.load(Relaxed));
        run.sleep_until(since + CALM).await;
        if run.last_late_write.load(Relaxed) < since && run.changes_acknowledged.load(Relaxed) > changes {
            return true;
        }
    }
    false
}
