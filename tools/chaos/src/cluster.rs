//! The processes under test, each on a machine of its own, run with the commands that an operator would use.

use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use tokio::time::{Instant, sleep};

use crate::network::{Machine, OUTSIDE};

const RPC_PORT: u16 = 5500;
const HTTP_PORT: u16 = 5600;
const SQL_PORT: u16 = 5432;
const STORE_PORT: u16 = 9000;
const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// How long a node may take to drain, or to catch up once nothing is in its way.
pub const PATIENCE: Duration = Duration::from_secs(120);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    Log,
    Delta,
    Query,
}

/// Each role, how many machines it has, and how many of them never leave.
const MACHINES: [(Role, u8, u8); 3] = [(Role::Log, 3, 3), (Role::Delta, 3, 2), (Role::Query, 5, 2)];

pub struct Cluster {
    pub nodes: Vec<Node>,
    _store: Process,
}

pub struct Node {
    pub name: String,
    pub role: Role,
    pub machine: Machine,
    /// Whether rescaling adds and removes it.
    pub is_spare: bool,
    pub folder: PathBuf,
    arguments: Vec<String>,
    process: parking_lot::Mutex<Option<Process>>,
}

struct Process(Child);

impl Drop for Process {
    fn drop(&mut self) {
        self.0.kill().ok();
        self.0.wait().ok();
    }
}

impl Cluster {
    /// Starts all but the spare nodes. `options` go to every node.
    pub async fn start(folder: &Path, seed: u64, options: &[String]) -> Result<Self> {
        let mut store = Command::new(std::env::current_exe()?);
        store.args(["emulator", "--seed", &seed.to_string(), "--listen", &store_address(), "--dir"]);
        let store = spawn(store.arg(folder.join("store")), &folder.join("store.log"))?;

        let machine = |role: Role, number: u8| Machine(10 * (role as u8 + 1) + number);
        let join: Vec<_> =
            (1..=3).map(|number| format!("{}:{RPC_PORT}", machine(Role::Log, number).address())).collect();
        let mut nodes = Vec::new();
        for (role, count, permanent) in MACHINES {
            for number in 1..=count {
                let (role_name, machine) = (format!("{role:?}").to_lowercase(), machine(role, number));
                let name = format!("{role_name}-{number}");
                let folder = folder.join(&name);
                let mut arguments = vec![
                    format!("--role={role_name}"),
                    format!("--name={name}"),
                    format!("--join={}", join.join(",")),
                    format!("--listen={}:{RPC_PORT}", machine.address()),
                    format!("--data-dir={}", folder.display()),
                    "--store=s3://silt".into(),
                    "--insecure".into(),
                ];
                arguments.extend_from_slice(options);
                machine.plug_in()?;
                let is_spare = number > permanent;
                nodes.push(Node { name, role, machine, is_spare, folder, arguments, process: None.into() });
            }
        }
        nodes.iter().filter(|node| !node.is_spare).try_for_each(Node::start)?;
        let cluster = Self { nodes, _store: store };
        cluster.wait_until_whole().await?;
        Ok(cluster)
    }

    pub fn running(&self) -> impl Iterator<Item = &Node> {
        self.nodes.iter().filter(|node| node.is_running())
    }

    pub fn sql_addresses(&self) -> Vec<String> {
        let query_nodes = self.nodes.iter().filter(|node| node.role == Role::Query);
        query_nodes.map(|node| format!("{}:{SQL_PORT}", node.machine.address())).collect()
    }

    pub async fn wait_until_whole(&self) -> Result<()> {
        futures::future::try_join_all(self.running().map(Node::wait_until_up)).await.map(drop)
    }

    pub async fn set_store_faults(&self, faults: serde_json::Value) -> Result<()> {
        let url = format!("http://{}/_emulator/faults", store_address());
        http()?.put(url).json(&faults).timeout(PATIENCE).send().await?.error_for_status()?;
        Ok(())
    }
}

impl Node {
    pub fn start(&self) -> Result<()> {
        let mut command = self.machine.command(&std::env::current_exe()?);
        command.arg("node").args(&self.arguments).env("AWS_ENDPOINT_URL", format!("http://{}", store_address()));
        command
            .env("AWS_ACCESS_KEY_ID", "silt")
            .env("AWS_SECRET_ACCESS_KEY", "silt")
            .env("NO_PROXY", OUTSIDE.address());
        *self.process.lock() = Some(spawn(&mut command, &self.folder.with_extension("log"))?);
        Ok(())
    }

    /// Whether it was started and has not been stopped by us.
    pub fn is_running(&self) -> bool {
        self.process.lock().is_some()
    }

    pub fn kill(&self) -> Result<()> {
        self.check_alive()?;
        self.process.lock().take();
        Ok(())
    }

    pub fn signal(&self, signal: Signal) -> Result<()> {
        let pid = self.process.lock().as_ref().context("it is not running")?.0.id();
        Ok(kill(Pid::from_raw(pid as i32), signal)?)
    }

    pub async fn drain(&self) -> Result<()> {
        self.check_alive()?;
        self.signal(Signal::SIGTERM)?;
        let mut process = self.process.lock().take().context("it is not running")?;
        let deadline = Instant::now() + PATIENCE;
        while process.0.try_wait()?.is_none() {
            ensure!(Instant::now() < deadline, "{} did not drain in {PATIENCE:?}", self.name);
            sleep(POLL_INTERVAL).await;
        }
        Ok(())
    }

    /// No fault is a reason for a node to end by itself.
    pub fn check_alive(&self) -> Result<()> {
        match self.process.lock().as_mut().map(|process| process.0.try_wait()).transpose()?.flatten() {
            Some(status) => bail!("{} ended by itself, with {status}", self.name),
            None => Ok(()),
        }
    }

    /// What it says of itself, if it answers.
    async fn status(&self) -> Option<serde_json::Value> {
        let url = format!("http://{}:{HTTP_PORT}/status", self.machine.address());
        http().ok()?.get(url).send().await.ok()?.json().await.ok()
    }

    pub async fn is_up(&self) -> bool {
        self.status().await.is_some_and(|status| status["state"] == "up")
    }

    pub async fn is_leader(&self) -> bool {
        self.status().await.is_some_and(|status| status["leader"] == true)
    }

    pub async fn wait_until_up(&self) -> Result<()> {
        let deadline = Instant::now() + PATIENCE;
        while !self.is_up().await {
            self.check_alive()?;
            ensure!(Instant::now() < deadline, "{} was not up after {PATIENCE:?}", self.name);
            sleep(POLL_INTERVAL).await;
        }
        Ok(())
    }
}

fn store_address() -> String {
    format!("{}:{STORE_PORT}", OUTSIDE.address())
}

fn http() -> Result<reqwest::Client> {
    Ok(reqwest::Client::builder().no_proxy().timeout(Duration::from_secs(1)).build()?)
}

fn spawn(command: &mut Command, log: &Path) -> Result<Process> {
    let log = std::fs::File::options().create(true).append(true).open(log)?;
    Ok(Process(command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log).spawn()?))
}
