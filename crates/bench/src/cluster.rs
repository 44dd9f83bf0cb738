//! A cluster on this machine, handled as an operator would: by the `silt` commands, signals and HTTP.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::process::{Command, Stdio};
use std::time::Duration;

use anyhow::{Context, ensure};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use parking_lot::Mutex;
use serde::Deserialize;

use crate::cores::{self, Cores};

#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "The cluster that it starts")]
pub struct ClusterArgs {
    /// Where the cluster keeps its data, which is then left behind [default: a temporary folder]
    #[arg(long)]
    pub dir: Option<PathBuf>,
    /// The first of a thousand ports [default: as for `silt up`]
    #[arg(long)]
    pub port: Option<u16>,
    #[arg(long)]
    pub query_nodes: Option<u32>,
    /// The `silt` binary to run [default: this one]
    #[arg(long, value_name = "PATH")]
    pub silt: Option<PathBuf>,
    /// More options for `silt up`, such as `-- --cache-size 8GiB`
    #[arg(last = true, value_name = "UP_OPTIONS")]
    pub up: Vec<String>,
}

#[derive(Clone, Debug, Default, Deserialize)]
pub struct Status {
    pub nodes: Vec<NodeStatus>,
    pub emulator: Option<Emulator>,
}

#[derive(Clone, Debug, Deserialize)]
pub struct NodeStatus {
    pub name: String,
    pub role: String,
    pub pid: Option<i32>,
    pub state: String,
    pub leader: Option<bool>,
    pub http: String,
    pub sql: Option<String>,
}

#[derive(Clone, Debug, Deserialize)]
pub struct Emulator {
    pub pid: Option<i32>,
    pub url: String,
}

/// Counters by their Prometheus name, labels included.
pub type Counters = BTreeMap<String, f64>;

/// Stops its processes when it is dropped.
pub struct Cluster {
    pub silt: PathBuf,
    pub dir: PathBuf,
    options: Vec<String>,
    cores: Cores,
    last_status: Mutex<Status>,
    http: reqwest::Client,
    _temporary: Option<tempfile::TempDir>,
}

impl Cluster {
    /// Starts nothing yet, so that whoever waits for [`Cluster::up`] can be interrupted and still clean up.
    pub fn new(args: &ClusterArgs, query_nodes: u32, cores: Cores) -> anyhow::Result<Cluster> {
        let (dir, temporary) = match &args.dir {
            Some(dir) => (dir.clone(), None),
            None => tempfile::Builder::new().prefix("silt-").tempdir().map(|dir| (dir.path().to_owned(), Some(dir)))?,
        };
        let mut options = args.up.clone();
        let defaults = [
            ("--store", Some("emulator".to_owned())),
            ("--port", args.port.map(|port| port.to_string())),
            ("--query-nodes", Some(args.query_nodes.unwrap_or(query_nodes).to_string())),
        ];
        for (name, value) in defaults {
            if let Some(value) = value.filter(|_| !args.up.iter().any(|option| option.starts_with(name))) {
                options.extend([name.to_owned(), value]);
            }
        }
        Ok(Cluster {
            silt: args.silt.clone().map_or_else(std::env::current_exe, Ok)?,
            dir,
            options,
            cores,
            last_status: Mutex::default(),
            http: reqwest::Client::builder().no_proxy().timeout(Duration::from_secs(5)).build()?,
            _temporary: temporary,
        })
    }

    pub async fn up(&self, more: &[String]) -> anyhow::Result<()> {
        self.run("up", [&self.options, more].concat()).await?;
        if let Some(pid) = self.status().await?.emulator.and_then(|emulator| emulator.pid) {
            cores::pin_process(pid, &self.cores.driver);
        }
        Ok(())
    }

    pub async fn down(&self) -> anyhow::Result<()> {
        self.run("down", Vec::new()).await.map(drop)
    }

    pub async fn scale(&self, query_nodes: u32) -> anyhow::Result<()> {
        self.run("scale", vec![query_nodes.to_string()]).await.map(drop)
    }

    pub async fn start(&self, name: &str) -> anyhow::Result<()> {
        self.run("start", vec![name.to_owned()]).await.map(drop)
    }

    pub async fn status(&self) -> anyhow::Result<Status> {
        let status: Status = serde_json::from_slice(&self.run("status", vec!["--json".to_owned()]).await?)?;
        *self.last_status.lock() = status.clone();
        Ok(status)
    }

    /// What [`Cluster::status`] last said.
    pub fn last_status(&self) -> Status {
        self.last_status.lock().clone()
    }

    pub async fn wait_until_all_are_up(&self) -> anyhow::Result<()> {
        let wait = async {
            while self.status().await?.nodes.iter().any(|node| node.state != "up") {
                tokio::time::sleep(Duration::from_millis(500)).await;
            }
            Ok(())
        };
        tokio::time::timeout(Duration::from_secs(300), wait).await.context("a node did not come back")?
    }

    /// The emulator's counters.
    pub async fn store_stats(&self) -> anyhow::Result<Counters> {
        let stats: BTreeMap<String, serde_json::Value> =
            self.http.get(self.emulator_url("stats")?).send().await?.json().await?;
        Ok(stats.into_iter().filter_map(|(name, value)| Some((name, value.as_f64()?))).collect())
    }

    pub async fn set_store_faults(&self, faults: serde_json::Value) -> anyhow::Result<()> {
        self.http.put(self.emulator_url("faults")?).json(&faults).send().await?.error_for_status()?;
        Ok(())
    }

    /// Each role's metrics, summed over those of its nodes that answer.
    pub async fn metrics(&self) -> BTreeMap<String, Counters> {
        let scrape = |node: NodeStatus| async move {
            let reply = self.http.get(format!("http://{}/metrics", node.http)).send().await.ok()?;
            Some((node.role, reply.text().await.ok()?))
        };
        let mut roles: BTreeMap<String, Counters> = BTreeMap::new();
        for (role, page) in
            futures::future::join_all(self.last_status().nodes.into_iter().map(scrape)).await.into_iter().flatten()
        {
            let counters = roles.entry(role).or_default();
            for (name, value) in
                page.lines().filter(|line| line.starts_with("silt_")).filter_map(|line| line.rsplit_once(' '))
            {
                *counters.entry(name.to_owned()).or_default() += value.parse().unwrap_or(0.0);
            }
        }
        roles
    }

    fn emulator_url(&self, page: &str) -> anyhow::Result<String> {
        Ok(format!("{}/_emulator/{page}", self.last_status().emulator.context("the store is not the emulator")?.url))
    }

    fn command(&self, verb: &str) -> Command {
        let mut command = Command::new(&self.silt);
        command.arg(verb).arg("--dir").arg(&self.dir).stdin(Stdio::null());
        command
    }

    /// Runs a command on the cluster's cores, which the nodes that it starts inherit.
    async fn run(&self, verb: &str, options: Vec<String>) -> anyhow::Result<Vec<u8>> {
        let mut command = tokio::process::Command::from(self.command(verb));
        command.args(options).stdout(Stdio::piped()).stderr(Stdio::piped()).kill_on_drop(true);
        let child = cores::while_pinned(&self.cores.cluster, || command.spawn());
        let output = child.with_context(|| format!("cannot run {}", self.silt.display()))?.wait_with_output().await?;
        ensure!(output.status.success(), "`silt {verb}` failed: {}", String::from_utf8_lossy(&output.stderr).trim());
        Ok(output.stdout)
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        // There is no one to tell if this fails, and it does when nothing was started.
        let _ = self.command("down").output();
    }
}

impl Status {
    pub fn sql_addresses(&self) -> Vec<String> {
        self.nodes.iter().filter(|node| node.state == "up").filter_map(|node| node.sql.clone()).collect()
    }

    /// The node of a role whose loss hurts most: the leader, if there is one.
    pub fn victim(&self, role: &str) -> anyhow::Result<NodeStatus> {
        let running = self.nodes.iter().filter(|node| node.role == role && node.state == "up");
        running.max_by_key(|node| node.leader).cloned().with_context(|| format!("no {role} node is up"))
    }
}

impl NodeStatus {
    pub fn signal(&self, signal: Signal) -> anyhow::Result<()> {
        let pid = self.pid.filter(|&pid| pid > 1).with_context(|| format!("{} has no process", self.name))?;
        Ok(kill(Pid::from_raw(pid), signal)?)
    }
}
