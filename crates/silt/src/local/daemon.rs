//! One background process of a local cluster: starting it, asking how it is, and stopping it.

use std::fs::{self, File};
use std::path::PathBuf;
use std::process::Stdio;
use std::sync::LazyLock;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail};
use futures::future::{join_all, try_join_all};
use futures::{StreamExt, stream};
use nix::sys::signal::{SigHandler, Signal, kill, signal};
use nix::unistd::Pid;
use silt_core::catalog::{Duty, MemberState, PoolName, Role};
use silt_node::{Health, NodeStatus, RETIRED_FILE};
use tokio::process::{Child, Command};
use tokio::time::{Instant, sleep};

use crate::pid_file;
use crate::process::POLL_INTERVAL;

/// The name of the emulator's process, and of its subcommand.
pub const EMULATOR: &str = "emulator";

const PROBE_TIMEOUT: Duration = Duration::from_secs(2);
const START_TIMEOUT: Duration = Duration::from_secs(90);
const DEATH_TIMEOUT: Duration = Duration::from_secs(30);
/// Its tablets may first have to wait five minutes for old snapshots.
const RETIRE_TIMEOUT: Duration = Duration::from_secs(900);
/// A log longer than this is set aside at the next start.
const LONGEST_LOG_BYTES: u64 = 64 << 20;
const LOG_LINES_SHOWN: usize = 10;

static HTTP: LazyLock<reqwest::Client> = LazyLock::new(|| {
    reqwest::Client::builder()
        .no_proxy()
        .timeout(PROBE_TIMEOUT)
        .build()
        .expect("plain HTTP needs nothing that can fail")
});

pub struct Daemon {
    pub name: String,
    /// The emulator and the autoscaler have none.
    pub role: Option<Role>,
    pub folder: PathBuf,
    pub pid_file: PathBuf,
    pub rpc: String,
    pub http: String,
    pub sql: Option<String>,
    pub console: Option<String>,
    pub zone: Option<String>,
    pub pool: Option<PoolName>,
    /// The file with the first password of the role `silt`, for a query node that is given one.
    pub password_file: Option<PathBuf>,
    pub arguments: Vec<String>,
    pub variables: Vec<(String, Option<String>)>,
}

/// A process that is paused, or too stuck to answer, is down but has a pid.
pub struct ProcessStatus {
    pub pid: Option<Pid>,
    pub state: MemberState,
    pub leader: bool,
    pub group: Option<(u32, Duty)>,
    /// Why its latest requests to the object store failed, if they did.
    pub store_problem: Option<String>,
}

impl Daemon {
    pub async fn look(&self) -> ProcessStatus {
        let pid = self.pid();
        let answer = match pid {
            Some(pid) if !is_paused(pid) => self.ask(pid).await,
            _ => None,
        };
        let (NodeStatus { state, leader, group }, store_problem) = answer.unwrap_or((MemberState::Down.into(), None));
        ProcessStatus { pid, state, leader, group, store_problem }
    }

    pub fn is_running(&self) -> bool {
        self.pid().is_some()
    }

    async fn ask(&self, pid: Pid) -> Option<(NodeStatus, Option<String>)> {
        let path = if self.name == EMULATOR { "_emulator/faults" } else { "status" };
        let reply = self.get(path).await?;
        if self.name == EMULATOR {
            return Some((MemberState::Up.into(), None));
        }
        // Another cluster may have taken the port.
        let health = reply.json::<Health>().await.ok().filter(|health| health.pid == pid.as_raw())?;
        Some((health.status, health.store_problem))
    }

    /// The value of a metric that has no labels.
    pub async fn metric(&self, name: &str) -> Option<f64> {
        let text = self.get("metrics").await?.text().await.ok()?;
        text.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(' ')?.parse().ok())
    }

    async fn get(&self, path: &str) -> Option<reqwest::Response> {
        HTTP.get(format!("http://{}/{path}", self.http)).send().await.ok()?.error_for_status().ok()
    }

    /// Returns once it runs and has its ports. One that is paused is resumed, and one that is dying is replaced.
    pub async fn start(&self) -> Result<()> {
        self.signal(Signal::SIGCONT);
        let (deadline, mut child) = (Instant::now() + START_TIMEOUT, None::<Child>);
        while Instant::now() < deadline {
            let exited = child.as_mut().is_some_and(|child| !matches!(child.try_wait(), Ok(None)));
            let seen = self.look().await;
            match (seen.state, seen.pid, &child) {
                (MemberState::Starting | MemberState::Up, ..) => return Ok(()),
                (MemberState::Draining, ..) if self.role == Some(Role::Delta) => return Ok(()),
                (_, None, None) => child = Some(self.spawn().with_context(|| format!("cannot start {}", self.name))?),
                (_, None, _) if exited => return Err(self.failure("has stopped")),
                _ => {}
            }
            sleep(POLL_INTERVAL).await;
        }
        Err(self.failure("does not answer"))
    }

    fn spawn(&self) -> Result<Child> {
        for folder in [self.folder.as_path()].into_iter().chain(self.pid_file.parent()) {
            fs::create_dir_all(folder)?;
        }
        if fs::metadata(self.log_file()).is_ok_and(|log| log.len() > LONGEST_LOG_BYTES) {
            fs::rename(self.log_file(), self.log_file().with_extension("log.old"))?;
        }
        let log = File::options().create(true).append(true).open(self.log_file())?;
        let mut command = Command::new(std::env::current_exe()?);
        command.args(&self.arguments).stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
        for (name, value) in &self.variables {
            match value {
                Some(value) => command.env(name, value),
                None => command.env_remove(name),
            };
        }
        // It outlives our terminal as under `nohup`, and not in a session of its own. Linux may share the cores equally
        // among sessions, and one node's fold would then count for as much as another's commit.
        // SAFETY: `signal` is safe to call between fork and exec, and this installs no handler.
        unsafe { command.pre_exec(|| Ok(signal(Signal::SIGHUP, SigHandler::SigIgn).map(drop)?)) };
        Ok(command.process_group(0).spawn()?)
    }

    async fn stop(&self, grace: Duration) -> Result<()> {
        if !grace.is_zero() {
            self.signal(Signal::SIGTERM);
            self.signal(Signal::SIGCONT);
            self.ends_within(grace).await;
        }
        self.signal(Signal::SIGKILL);
        if !self.ends_within(DEATH_TIMEOUT).await {
            bail!("{} will not die", self.name);
        }
        Ok(())
    }

    /// Asks a delta node to leave for good, and waits until it has.
    pub async fn retire(&self) -> Result<()> {
        self.signal(Signal::SIGUSR1);
        if !self.ends_within(RETIRE_TIMEOUT).await {
            Err(self.failure("still has tablets"))
        } else if !self.folder.join(RETIRED_FILE).exists() {
            Err(self.failure("stopped before it had handed over its tablets, so run this again"))
        } else {
            Ok(())
        }
    }

    async fn ends_within(&self, wait: Duration) -> bool {
        let deadline = Instant::now() + wait;
        while self.pid().is_some() && Instant::now() < deadline {
            sleep(POLL_INTERVAL).await;
        }
        self.pid().is_none()
    }

    pub fn remove_files(&self) {
        fs::remove_dir_all(&self.folder).ok();
        fs::remove_file(&self.pid_file).ok();
    }

    /// An error that shows the end of its log.
    pub fn failure(&self, what: &str) -> anyhow::Error {
        let log = fs::read(self.log_file()).unwrap_or_default();
        let log = String::from_utf8_lossy(&log);
        let lines = Vec::from_iter(log.lines());
        let end = lines[lines.len().saturating_sub(LOG_LINES_SHOWN)..].join("\n  ");
        anyhow!("{} {what}; {} ends:\n  {end}", self.name, self.log_file().display())
    }

    fn log_file(&self) -> PathBuf {
        self.folder.join("node.log")
    }

    fn pid(&self) -> Option<Pid> {
        pid_file::holder(&self.pid_file)
    }

    fn signal(&self, signal: Signal) {
        if let Some(pid) = self.pid() {
            kill(pid, signal).ok();
        }
    }
}

pub async fn start_all(daemons: &[Daemon]) -> Result<()> {
    // Even if one fails, see the others through, so that each is running, and can be stopped, or is not.
    join_all(daemons.iter().map(Daemon::start)).await.into_iter().collect()
}

/// As [`start_all`], beside nodes that are serving. A process takes a core while it starts, so only a few start at once.
pub async fn start_gradually(daemons: &[Daemon]) -> Result<()> {
    let at_once = (std::thread::available_parallelism()?.get() / 4).max(2);
    let starts = Vec::from_iter(daemons.iter().map(Daemon::start));
    stream::iter(starts).buffer_unordered(at_once).collect::<Vec<_>>().await.into_iter().collect()
}

pub async fn stop_all(daemons: &[Daemon], grace: Duration) -> Result<()> {
    try_join_all(daemons.iter().map(|daemon| daemon.stop(grace))).await.map(drop)
}

/// Saves waiting for a probe to time out, where there is a `/proc` to ask.
fn is_paused(pid: Pid) -> bool {
    let stat = fs::read_to_string(format!("/proc/{pid}/stat")).unwrap_or_default();
    stat.rsplit_once(") ").is_some_and(|(_, fields)| fields.starts_with('T'))
}
