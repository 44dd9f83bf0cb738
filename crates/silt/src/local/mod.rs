//! A cluster on one machine: `silt up`, `status`, `settings`, `scale`, `start`, `down` and `restore`.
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

pub mod autoscale;
mod daemon;
mod plan;
mod readiness;
mod restore;
mod scale;
mod show_settings;
mod source_key;
mod status;
mod up;

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use silt_core::catalog::Role;

use self::plan::ClusterSpec;
pub use self::restore::RestoreCommand;
pub use self::scale::ScaleCommand;
pub use self::show_settings::ShowSettings;
pub use self::status::Status;
pub use self::up::Up;

/// How long a process may take to stop before it is killed.
const DOWN_GRACE: Duration = Duration::from_secs(10);

/// Where the query nodes of the cluster in this folder answer SQL. Another cluster may have the port of one that is not running.
///
/// They are those of the default pool, or else of the first that has any.
pub fn sql_addresses(dir: &std::path::Path) -> Result<Vec<String>> {
    let running = ClusterSpec::load(dir)?.nodes(Role::Query).into_iter().filter(daemon::Daemon::is_running);
    let running = Vec::from_iter(running);
    let of_one_pool = running.iter().filter(|node| node.pool == running[0].pool);
    let addresses = Vec::from_iter(of_one_pool.filter_map(|node| node.sql.clone()));
    ensure!(!addresses.is_empty(), "cannot connect: no query node of the cluster in {} is running", dir.display());
    Ok(addresses)
}

/// The store of the cluster in this folder, and the `AWS_*` variables that its nodes are given for it.
pub fn store_of(dir: &std::path::Path) -> Result<(String, BTreeMap<String, String>)> {
    Ok(ClusterSpec::load(dir)?.store_access())
}

#[derive(clap::Args)]
struct ClusterDir {
    /// The cluster's folder
    #[arg(long, env = "SILT_DIR", value_name = "FOLDER")]
    dir: PathBuf,
}

#[derive(clap::Args)]
pub struct Start {
    #[command(flatten)]
    cluster: ClusterDir,
    /// As `silt status` lists it, such as log-2, or emulator
    name: String,
}

impl Start {
    pub async fn run(self) -> Result<()> {
        let plan = ClusterSpec::load(&self.cluster.dir)?;
        let (named, others): (Vec<_>, Vec<_>) = plan.daemons().into_iter().partition(|daemon| daemon.name == self.name);
        let names = Vec::from_iter(others.iter().map(|daemon| daemon.name.as_str())).join(", ");
        named.first().with_context(|| format!("there is no node {}; there are {names}", self.name))?.start().await?;
        // A `silt scale` may have removed it before it had claimed its pid file. `silt down` would then overlook it.
        let is_planned = ClusterSpec::load(&self.cluster.dir)?.daemons().iter().any(|daemon| daemon.name == self.name);
        if !is_planned {
            daemon::stop_all(&named, DOWN_GRACE).await?;
        }
        ensure!(is_planned, "{} has just been removed from the cluster", self.name);
        Ok(())
    }
}

#[derive(clap::Args)]
pub struct Down {
    #[command(flatten)]
    cluster: ClusterDir,
    /// Kill the nodes, without letting queries finish. Nothing acknowledged is lost
    #[arg(long, env = "SILT_NOW")]
    now: bool,
}

impl Down {
    pub async fn run(self) -> Result<()> {
        // A command that holds the lock may start more nodes. It gives up when those that it waits for have stopped.
        let interrupt = || async {
            if ClusterSpec::find(&self.cluster.dir)?.is_some() { self.stop_everything().await } else { Ok(()) }
        };
        let _lock = ClusterSpec::lock_while(&self.cluster.dir, interrupt).await?;
        self.stop_everything().await
    }

    async fn stop_everything(&self) -> Result<()> {
        // First, because until then the plan may change.
        daemon::stop_all(ClusterSpec::load(&self.cluster.dir)?.autoscaler().as_slice(), DOWN_GRACE).await?;
        let plan = ClusterSpec::load(&self.cluster.dir)?;
        let grace = if self.now { Duration::ZERO } else { DOWN_GRACE };
        // Each tier needs the later ones in order to finish. The log's leader would have nobody to hand over to.
        for (role, grace) in [(Role::Query, grace), (Role::Delta, grace), (Role::Log, Duration::ZERO)] {
            daemon::stop_all(&plan.nodes(role), grace).await?;
        }
        daemon::stop_all(plan.emulator().as_slice(), grace).await
    }
}
