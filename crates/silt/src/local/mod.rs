//! A cluster on one machine: `silt up`, `status`, `scale`, `start` and `down`.
//!
//! ```text
//! D/cluster.json     what should run, and how          see `plan`
//! D/run/NAME.pid     locked by that node's process     see `daemon`
//! D/NAME/            the node's own folder, with its node.log
//! D/store/           the objects (D/emulator/ with --store emulator)
//! ```
//!
//! There is no supervisor: each command compares the plan with what runs, acts, and exits. Nothing that it needs is
//! in a node's folder, so any of those may be damaged or deleted.

mod daemon;
mod plan;
mod status;
mod up;

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result};
use silt_core::catalog::Role;

use self::daemon::Daemon;
use self::plan::{MOST_QUERY_NODES, Plan};
pub use self::status::Status;
pub use self::up::Up;

/// How long a process may take to stop before it is killed.
const DOWN_GRACE: Duration = Duration::from_secs(10);
const DRAIN_GRACE: Duration = Duration::from_secs(60);

#[derive(clap::Args)]
struct Place {
    /// The cluster's folder
    #[arg(long, env = "SILT_DIR", value_name = "FOLDER")]
    dir: PathBuf,
}

#[derive(clap::Args)]
pub struct Start {
    #[command(flatten)]
    place: Place,
    /// As `silt status` lists it, such as log-2, or emulator
    name: String,
}

impl Start {
    pub async fn run(self) -> Result<()> {
        let plan = Plan::load(&self.place.dir)?;
        let (named, others): (Vec<_>, Vec<_>) = plan.daemons().into_iter().partition(|daemon| daemon.name == self.name);
        let names = Vec::from_iter(others.iter().map(|daemon| daemon.name.as_str())).join(", ");
        named.first().with_context(|| format!("there is no node {}; there are {names}", self.name))?.start().await
    }
}

#[derive(clap::Args)]
pub struct Scale {
    #[command(flatten)]
    place: Place,
    /// How many query nodes there should be
    #[arg(value_name = "N", value_parser = clap::value_parser!(u16).range(1..=i64::from(MOST_QUERY_NODES)))]
    query_nodes: u16,
}

impl Scale {
    pub async fn run(self) -> Result<()> {
        let _turn = Plan::lock(&self.place.dir).await?;
        let mut plan = Plan::load(&self.place.dir)?;
        let before = plan.query_nodes;
        drain_to(&plan, self.query_nodes).await?;
        plan.query_nodes = self.query_nodes;
        plan.save()?;
        // Only the new ones: nothing restarts a killed node by itself.
        let added = Vec::from_iter(plan.nodes(Role::Query).into_iter().skip(before.into()));
        daemon::start_all(&added).await?;
        up::wait_until_up(&added).await?;
        println!("{} query nodes", plan.query_nodes);
        Ok(())
    }
}

/// Stops the query nodes after the first `keep`, and frees their caches.
async fn drain_to(plan: &Plan, keep: u16) -> Result<()> {
    let leaving = Vec::from_iter(plan.nodes(Role::Query).into_iter().skip(keep.into()));
    daemon::stop_all(&leaving, DRAIN_GRACE).await?;
    leaving.iter().for_each(Daemon::remove_files);
    Ok(())
}

#[derive(clap::Args)]
pub struct Down {
    #[command(flatten)]
    place: Place,
    /// Kill the nodes, without letting queries finish. Nothing acknowledged is lost
    #[arg(long, env = "SILT_NOW")]
    now: bool,
}

impl Down {
    pub async fn run(self) -> Result<()> {
        let plan = Plan::load(&self.place.dir)?;
        let grace = if self.now { Duration::ZERO } else { DOWN_GRACE };
        // Each tier needs the later ones in order to finish.
        for role in [Role::Query, Role::Delta, Role::Log] {
            daemon::stop_all(&plan.nodes(role), grace).await?;
        }
        daemon::stop_all(plan.emulator().as_slice(), grace).await
    }
}
