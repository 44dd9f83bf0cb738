//! A cluster on this machine, handled as an operator would: by the `silt` commands, signals and HTTP.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::process::{Command, Stdio};
use std::time::Duration;

use anyhow::{Context, ensure};
use parking_lot::Mutex;

use crate::cores::{self, Cores};
use crate::status::{Counters, NodeStatus, Status, by_role};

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

/// Stops its processes when it is dropped, unless it found them running.
pub struct Cluster {
    pub silt: PathBuf,
    pub dir: PathBuf,
    options: Vec<String>,
    cores: Cores,
    was_running: bool,
    last_status: Mutex<Status>,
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
        let mut cluster = Cluster {
            silt: args.silt.clone().map_or_else(std::env::current_exe, Ok)?,
            dir,
            options,
            cores,
            was_running: false,
            last_status: Mutex::default(),
            _temporary: temporary,
        };
        cluster.was_running = cluster.exists() && cluster.has_node_up();
        Ok(cluster)
    }

    pub fn exists(&self) -> bool {
        self.dir.join("cluster.json").exists()
    }

    /// Shows `look` the SQL addresses of the cluster that is already in the folder, with none of the benchmark's options applied.
    pub async fn inspect(&self, look: impl AsyncFnOnce(Vec<String>) -> anyhow::Result<()>) -> anyhow::Result<()> {
        self.run("up", Vec::new()).await?;
        look(self.status().await?.sql_addresses()).await?;
        // A node takes its options when it starts.
        if self.was_running { Ok(()) } else { self.down().await }
    }

    fn has_node_up(&self) -> bool {
        let output = self.command("status").arg("--json").output().ok();
        let status = output.and_then(|output| serde_json::from_slice::<Status>(&output.stdout).ok());
        status.is_some_and(|status| status.nodes.iter().any(|node| node.state == "up"))
    }

    /// Divides this much memory among the query nodes, unless the options already say what each may have.
    pub fn share_query_memory(&mut self, total_bytes: u64, query_nodes: u32) {
        if !self.options.iter().any(|option| option.starts_with("--query-memory")) {
            let each_bytes = (total_bytes / u64::from(query_nodes)).max(1 << 30);
            self.options.push(format!("--query-memory={each_bytes}"));
        }
    }

    pub async fn up(&self, more: &[String]) -> anyhow::Result<()> {
        self.run("up", [more, &self.options].concat()).await?;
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

    /// Starts a node on the `turn`th of the cluster's cores alone, if it has cores of its own.
    pub async fn start_on_one_core(&self, name: &str, turn: usize) -> anyhow::Result<()> {
        self.start_as(name, Some(turn), None).await
    }

    /// The same if there is a `turn`, and perhaps in a Unix group other than ours.
    pub async fn start_as(&self, name: &str, turn: Option<usize>, group: Option<u32>) -> anyhow::Result<()> {
        let core = turn.and_then(|turn| self.cores.cluster.iter().copied().cycle().nth(turn));
        let cores = if turn.is_some() { core.as_slice() } else { &self.cores.cluster };
        self.run_on(cores, group, "start", vec![name.to_owned()]).await.map(drop)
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
        self.wait_until_each(|node| node.state == "up").await.context("a node did not come back")
    }

    pub async fn wait_until_gone(&self, name: &str) -> anyhow::Result<()> {
        self.wait_until_each(|node| node.name != name || node.pid.is_none()).await.context("a node did not end")
    }

    async fn wait_until_each(&self, is_ready: impl Fn(&NodeStatus) -> bool) -> anyhow::Result<()> {
        let wait = async {
            while !self.status().await?.nodes.iter().all(&is_ready) {
                tokio::time::sleep(Duration::from_millis(500)).await;
            }
            Ok(())
        };
        tokio::time::timeout(Duration::from_secs(300), wait).await?
    }

    /// Each role's metrics, summed over those of its nodes that answer.
    pub async fn metrics(&self) -> BTreeMap<String, Counters> {
        by_role(&self.last_status().scrape().await)
    }

    fn command(&self, verb: &str) -> Command {
        let mut command = Command::new(&self.silt);
        command.arg(verb).arg("--dir").arg(&self.dir).stdin(Stdio::null());
        command
    }

    async fn run(&self, verb: &str, options: Vec<String>) -> anyhow::Result<Vec<u8>> {
        self.run_on(&self.cores.cluster, None, verb, options).await
    }

    /// Runs a command on some cores, which the nodes that it starts inherit.
    async fn run_on(
        &self,
        cores: &[usize],
        group: Option<u32>,
        verb: &str,
        options: Vec<String>,
    ) -> anyhow::Result<Vec<u8>> {
        let mut command = tokio::process::Command::from(self.command(verb));
        command.args(options).stdout(Stdio::piped()).stderr(Stdio::piped()).kill_on_drop(true);
        if let Some(group) = group {
            command.gid(group);
        }
        let child = cores::while_pinned(cores, || command.spawn());
        let output = child.with_context(|| format!("cannot run {}", self.silt.display()))?.wait_with_output().await?;
        ensure!(output.status.success(), "`silt {verb}` failed: {}", String::from_utf8_lossy(&output.stderr).trim());
        Ok(output.stdout)
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        if self.was_running {
            return;
        }
        // There is no one to tell if this fails, and it does when nothing was started.
        let _ = self.command("down").output();
    }
}
