//! The process behind `silt up --autoscale`: it reads a metric, asks the [`policy`], and does what `silt scale` would.
//!
//! It knows nothing that another autoscaler could not read from `/metrics`, and it is safe to kill.

mod policy;

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result};
use futures::future::join_all;
use silt_core::catalog::MemberState;
use silt_node::Vitals;
use silt_node::settings::Settings;
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;

use self::policy::ScalingPolicy;
use super::daemon::Daemon;
use super::plan::{AutoscaleRange, ClusterSpec, Tier};
use super::{ClusterDir, readiness, scale};
use crate::node;
use crate::{pid_file, process};

const SIGNAL: &str = "silt_queries_waiting";
const LOOK_EVERY: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub struct Autoscaler {
    #[command(flatten)]
    cluster: ClusterDir,
    #[arg(long)]
    pid_file: PathBuf,
}

impl Autoscaler {
    pub async fn run(self) -> Result<()> {
        let stop = process::stop_signal()?;
        pid_file::claim(&self.pid_file).await?;
        let plan = ClusterSpec::load(&self.cluster.dir)?;
        let me = plan.autoscaler().context("this cluster has no --autoscale")?;
        let vitals = Vitals::new(me.name.as_str().into(), None);
        vitals.follow(|| MemberState::Up.into());
        let settings = Settings::default().with(&plan.overrides)?;
        let http = node::serve_http(process::listen(&me.http).await?, vitals, settings.clone())?;

        let mut policy = ScalingPolicy::new(settings.autoscale);
        let began = Instant::now();
        let steer = async {
            while stop.run_until_cancelled(sleep(LOOK_EVERY)).await.is_some() {
                if let Err(error) = self.look(&mut policy, began.elapsed(), &stop).await {
                    tracing::warn!("cannot scale: {error:#}");
                }
            }
        };
        tokio::select! {
            () = steer => Ok(()),
            outcome = http => outcome,
        }
    }

    async fn look(&self, policy: &mut ScalingPolicy, now: Duration, stop: &CancellationToken) -> Result<()> {
        let mut plan = ClusterSpec::load(&self.cluster.dir)?;
        let Some(bounds) = plan.autoscale else { return Ok(()) };
        let pool = &Tier::default_pool();
        let nodes = plan.tier(pool);
        let answers = join_all(nodes.iter().map(|node| node.metric(SIGNAL))).await;
        let of_running = nodes.iter().zip(answers).filter(|(node, _)| node.is_running());
        let waiting = policy.mean_queue(&Vec::from_iter(of_running.map(|(_, answer)| answer)));
        // Nodes go from the top, and those below may have been killed. One that serves must stay, or nobody would answer.
        let states = join_all(nodes.iter().map(Daemon::look)).await;
        let first_up = (1..).zip(states).find(|(_, seen)| seen.state == MemberState::Up);
        let min = bounds.clamp(first_up.map_or(plan.query_nodes, |(number, _)| number));
        let wanted = policy.wanted(now, plan.query_nodes, waiting, AutoscaleRange { min, ..bounds });
        if wanted == plan.query_nodes {
            return Ok(());
        }

        let Some(lock) = stop.run_until_cancelled(ClusterSpec::lock(&plan.dir)).await.transpose()? else {
            return Ok(());
        };
        if ClusterSpec::load(&plan.dir)? != plan {
            return Ok(());
        }
        tracing::info!(from = plan.query_nodes, to = wanted, waiting, "scaling the query nodes");
        let was_settled = scale::settled_nodes(&plan, pool) == plan.query_nodes;
        scale::note_start(&plan, pool, wanted)?;
        let Some(()) = stop.run_until_cancelled(scale::drain_query_nodes(&plan, pool, wanted)).await.transpose()?
        else {
            return Ok(());
        };
        // This is seen through, or `silt down` could miss a node that had yet to claim its pid file.
        let added = scale::set_node_count(&mut plan, pool, wanted).await?;
        if was_settled {
            scale::note_end(&plan, pool);
        }
        // They may be waiting for a log that only `silt up` can bring back.
        drop(lock);
        stop.run_until_cancelled(readiness::wait_until_up(&added)).await.unwrap_or(Ok(()))
    }
}
