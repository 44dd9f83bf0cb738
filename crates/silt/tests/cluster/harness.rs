//! A real cluster for one test: `silt up` in a temporary folder, on ports that no other test has.
//!
//! ```ignore
//! let cluster = Cluster::with(&["--query-nodes=3", "--set=log.bootstrap.rules.chunk_rows=8"]).await;
//! let client = cluster.client(0).await;
//! cluster.kill(&cluster.leader().await).await;
//! assert_eq!(rows(&client, "SELECT 1, NULL").await, ["1|NULL"]);
//! ```
//!
//! Only a few clusters run at once, so a test should have one at a time. However the test ends, even by `kill -9`, the
//! nodes and the folder go too. A test that fails prints the end of each node's log.
#![allow(dead_code, reason = "each test module uses only part of the harness")]

use std::net::TcpListener;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Output, Stdio};
use std::sync::LazyLock;
use std::time::Duration;

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use serde::Deserialize;
use tokio::io::AsyncWriteExt;
use tokio::process::Command;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::{Instant, sleep, timeout};
use tokio_postgres::{Client, NoTls, SimpleQueryMessage};

pub const SILT: &str = env!("CARGO_BIN_EXE_silt");
/// Only a test that is about to fail waits this long, so it can be generous to a busy machine.
pub const PATIENCE: Duration = Duration::from_secs(120);
/// The leader renews its lease in the bucket even while the cluster is idle. This is for tests that count all other requests.
pub const NO_RENEWALS: &str = "--set=fold.lease_interval=1h";
/// For a test that stops no node, and in which no query may be run again. A busy machine can silence a worker for seconds.
pub const NO_LOST_WORKERS: &str = "--set=engine.worker_timeout=1h,log.down_after=1min";
const NO_HISTORY: &str = "history.retention=0s";
const POLL_INTERVAL: Duration = Duration::from_millis(50);
const LOG_LINES_SHOWN: usize = 25;

/// The tests of faults run a second time with this, which gives every cluster the default history of tables and of queries.
static KEEPS_HISTORY: LazyLock<bool> = LazyLock::new(|| std::env::var_os("SILT_TESTS_KEEP_HISTORY").is_some());

static TURNS: LazyLock<Semaphore> =
    LazyLock::new(|| Semaphore::new((std::thread::available_parallelism().map_or(1, usize::from) / 3).clamp(1, 10)));

#[derive(Clone, Debug, Deserialize)]
pub struct Status {
    pub nodes: Vec<Node>,
    pub emulator: Option<Emulator>,
}

#[derive(Clone, Debug, Deserialize)]
pub struct Node {
    pub name: String,
    pub role: String,
    pub pid: Option<i32>,
    pub state: String,
    pub leader: bool,
    pub dir: PathBuf,
    pub rpc: String,
    pub http: String,
    pub sql: Option<String>,
    pub zone: Option<String>,
    pub pool: Option<String>,
}

#[derive(Clone, Debug, Deserialize)]
pub struct Emulator {
    pub pid: Option<i32>,
    pub url: String,
}

pub struct Cluster {
    pub dir: PathBuf,
    /// Query node `n`, counted from 0, answers SQL at `port + n`. From `port + 50` to `port + 98` are the test's own.
    pub port: u16,
    options: Vec<String>,
    variables: Vec<(String, String)>,
    /// Cleans up when its input closes, which the kernel sees to if this process dies.
    janitor: Child,
    _ports: TcpListener,
    _turn: Option<SemaphorePermit<'static>>,
}

impl Cluster {
    pub async fn start() -> Self {
        Self::with(&[]).await
    }

    /// With these options of `silt up`.
    pub async fn with(options: &[&str]) -> Self {
        let cluster = Self::prepare(options).await;
        cluster.up().await;
        cluster
    }

    /// The same, with a whole thousand ports, since the nodes of other pools than the default one take the highest.
    pub async fn with_room_for_pools(options: &[&str]) -> Self {
        let claim = || claim_one_of([10_000, 11_000].into_iter());
        let cluster = Self::prepare_in(Some(TURNS.acquire().await.unwrap()), options, claim).await;
        cluster.up().await;
        cluster
    }

    /// A folder and ports, with nothing running yet.
    pub async fn prepare(options: &[&str]) -> Self {
        Self::prepare_in(Some(TURNS.acquire().await.unwrap()), options, claim_ports).await
    }

    /// The same for a test's further cluster, which shares this one's turn.
    pub async fn prepare_another(&self, options: &[&str]) -> Self {
        let mut another = Self::prepare_in(None, options, claim_ports).await;
        another.variables.clone_from(&self.variables);
        another
    }

    async fn prepare_in(
        turn: Option<SemaphorePermit<'static>>,
        options: &[&str],
        claim: fn() -> Option<(u16, TcpListener)>,
    ) -> Self {
        let (port, ports) = eventually("free ports", async || claim()).await;
        let dir = tempfile::Builder::new().prefix("silt-test-").tempdir().unwrap().keep();
        let janitor = std::process::Command::new("sh")
            .args(["-c", r#"read _; "$0" down --now --dir "$1"; rm -rf "$1""#, SILT])
            .arg(&dir)
            .stdin(Stdio::piped())
            .stdout(Stdio::null())
            .stderr(Stdio::null())
            .process_group(0)
            .spawn()
            .unwrap();
        let retention = if *KEEPS_HISTORY { "history.retention=24h" } else { NO_HISTORY };
        let options = options
            .iter()
            .map(|option| option.replace(NO_HISTORY, retention))
            .chain([format!("--port={port}")])
            .collect();
        Self { dir, port, options, variables: Vec::new(), janitor, _ports: ports, _turn: turn }
    }

    /// Lets every later command, and the clusters that are prepared from this one, name places on its emulator.
    pub async fn share_emulator(&mut self) {
        let endpoint = self.status().await.emulator.unwrap().url;
        for (name, value) in [
            ("AWS_ENDPOINT_URL", &*endpoint),
            ("AWS_ACCESS_KEY_ID", "silt"),
            ("AWS_SECRET_ACCESS_KEY", "silt"),
            ("NO_PROXY", "127.0.0.1"),
        ] {
            self.set_variable(name, value);
        }
    }

    /// For every later command.
    pub fn set_variable(&mut self, name: &str, value: &str) {
        self.variables.push((name.into(), value.into()));
    }

    /// Runs `silt ARGUMENTS --dir D`, whether or not it succeeds.
    pub async fn try_silt(&self, arguments: &[&str]) -> Output {
        self.try_silt_elsewhere(&[arguments, &["--dir", self.dir.to_str().unwrap()]].concat()).await
    }

    /// A command that is not given the cluster's folder.
    pub async fn try_silt_elsewhere(&self, arguments: &[&str]) -> Output {
        let mut command = silt_command();
        command.args(arguments).envs(self.variables.clone()).kill_on_drop(true);
        let output = timeout(PATIENCE, command.stdin(Stdio::null()).output()).await;
        output.unwrap_or_else(|_| panic!("silt {arguments:?} did not return")).unwrap()
    }

    pub async fn silt(&self, arguments: &[&str]) -> String {
        let output = self.try_silt(arguments).await;
        assert!(output.status.success(), "silt {arguments:?}: {}", String::from_utf8_lossy(&output.stderr));
        String::from_utf8(output.stdout).unwrap()
    }

    /// Starts whatever is stopped, and returns when every node is up.
    pub async fn up(&self) {
        self.silt(&Vec::from_iter(["up"].into_iter().chain(self.options.iter().map(String::as_str)))).await;
    }

    /// `silt restore --in-place`, with these arguments and the options of [`Self::up`].
    pub async fn try_restore(&self, arguments: &[&str]) -> Output {
        self.try_with_options(&[&["restore", "--in-place"], arguments].concat()).await
    }

    /// A command that takes the options of [`Self::up`].
    pub async fn try_with_options(&self, arguments: &[&str]) -> Output {
        let options = Vec::from_iter(self.options.iter().map(String::as_str));
        self.try_silt(&[arguments, &options].concat()).await
    }

    pub async fn down(&self) {
        self.silt(&["down"]).await;
    }

    pub async fn scale(&self, query_nodes: usize) {
        self.silt(&["scale", &query_nodes.to_string()]).await;
    }

    /// Returns once the process runs; see [`Self::wait_until_up`].
    pub async fn start_node(&self, name: &str) {
        self.silt(&["start", name]).await;
    }

    pub async fn status(&self) -> Status {
        serde_json::from_str(&self.silt(&["status", "--json"]).await).unwrap()
    }

    pub async fn node(&self, name: &str) -> Node {
        self.status().await.nodes.into_iter().find(|node| node.name == name).unwrap_or_else(|| panic!("no node {name}"))
    }

    pub async fn leader(&self) -> String {
        eventually("a leader", async || Some(self.status().await.nodes.into_iter().find(|node| node.leader)?.name))
            .await
    }

    pub async fn wait_until_up(&self, name: &str) {
        eventually(&format!("{name} to be up"), async || (self.node(name).await.state == "up").then_some(())).await;
    }

    pub async fn signal(&self, name: &str, signal: Signal) {
        let pid = self.node(name).await.pid.unwrap_or_else(|| panic!("{name} is not running"));
        kill(Pid::from_raw(pid), signal).unwrap();
    }

    /// `kill -9`. Returns once the process has gone.
    pub async fn kill(&self, name: &str) {
        self.signal(name, Signal::SIGKILL).await;
        eventually(&format!("{name} to die"), async || self.node(name).await.pid.is_none().then_some(())).await;
    }

    /// `kill -9` of every process, the emulator too, as nearly at once as can be. Does not wait.
    pub async fn kill_all(&self) {
        let Status { nodes, emulator } = self.status().await;
        for pid in nodes.iter().map(|node| node.pid).chain(emulator.map(|emulator| emulator.pid)).flatten() {
            kill(Pid::from_raw(pid), Signal::SIGKILL).unwrap();
        }
    }

    pub async fn pause(&self, name: &str) {
        self.signal(name, Signal::SIGSTOP).await;
    }

    pub async fn resume(&self, name: &str) {
        self.signal(name, Signal::SIGCONT).await;
    }

    /// Deletes the folder of a node that is not running.
    pub fn wipe(&self, name: &str) {
        std::fs::remove_dir_all(self.dir.join(name)).unwrap();
    }

    /// Sets the emulator's faults, such as `{"outage": true}`.
    pub async fn faults(&self, json: &str) {
        let request = http().put(format!("{}/_emulator/faults", self.emulator_url().await)).body(json.to_owned());
        request.send().await.unwrap().error_for_status().unwrap();
    }

    pub async fn emulator_stats(&self) -> serde_json::Value {
        http().get(format!("{}/_emulator/stats", self.emulator_url().await)).send().await.unwrap().json().await.unwrap()
    }

    async fn emulator_url(&self) -> String {
        self.status().await.emulator.expect("the cluster needs --store=emulator").url
    }

    /// The sum of a node's metric over all its labels, or the one sample if `name` has labels.
    pub async fn metric(&self, node: &str, name: &str) -> f64 {
        let (_, text) = get(&self.node(node).await.http, "/metrics").await;
        let samples =
            text.lines().filter(|line| line.strip_prefix(name).is_some_and(|rest| rest.starts_with([' ', '{'])));
        samples.map(|line| line.rsplit(' ').next().unwrap().parse::<f64>().unwrap()).sum()
    }

    /// Of a query node, counted from 0.
    pub fn url(&self, query_node: usize) -> String {
        url(self.port + query_node as u16)
    }

    pub async fn client(&self, query_node: usize) -> Client {
        connect(&self.url(query_node)).await.unwrap()
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        if std::thread::panicking() {
            print_logs(&self.dir);
        }
        // Waiting closes its input first.
        self.janitor.wait().ok();
    }
}

fn print_logs(dir: &Path) {
    let mut logs = Vec::from_iter(dir.read_dir().into_iter().flatten().flatten().map(|it| it.path().join("node.log")));
    logs.sort();
    for (path, log) in logs.iter().filter_map(|path| Some((path, std::fs::read_to_string(path).ok()?))) {
        let lines = Vec::from_iter(log.lines());
        eprintln!("--- {}\n{}", path.display(), lines[lines.len().saturating_sub(LOG_LINES_SHOWN)..].join("\n"));
    }
}

/// A cluster of up to 30 query nodes uses only the hundred ports from P, from P + 200 and from P + 500, so two fit in a
/// thousand. Whoever listens on P + 99 owns them, which holds across processes and ends with its owner. All are below
/// the range that the kernel hands to outgoing connections.
fn claim_ports() -> Option<(u16, TcpListener)> {
    let thousands = [7..10, 2..5, 12..21].into_iter().flatten().map(|thousand| thousand * 1000);
    claim_one_of(thousands.flat_map(|first| [first, first + 100]))
}

fn claim_one_of(mut first_ports: impl Iterator<Item = u16>) -> Option<(u16, TcpListener)> {
    let listen = |port: u16| TcpListener::bind(("127.0.0.1", port)).ok();
    first_ports.find_map(|port| {
        let claim = listen(port + 99)?;
        // Connecting, unlike listening, cannot get in the way of the node that is about to take the port.
        let taken = |port| std::net::TcpStream::connect(("127.0.0.1", port)).is_ok();
        let own = [0..99, 230..260, 500..600].into_iter().flatten();
        (!own.map(|offset| port + offset).any(taken)).then_some((port, claim))
    })
}

/// Unless it [keeps history](KEEPS_HISTORY), the nodes that it starts write only what their clients do,
/// so that a test can count tables, objects and log entries.
pub fn silt_command() -> Command {
    let mut command = Command::new(SILT);
    command.env("SILT_NO_QUERY_HISTORY", (!*KEEPS_HISTORY).to_string());
    command
}

pub fn url(port: u16) -> String {
    format!("postgresql://silt@127.0.0.1:{port}/silt")
}

pub async fn connect(url: &str) -> Result<Client, tokio_postgres::Error> {
    let (client, connection) = timeout(PATIENCE, tokio_postgres::connect(url, NoTls)).await.expect("no greeting")?;
    tokio::spawn(connection);
    Ok(client)
}

/// Runs any statements, and returns each row as `psql -At` prints it, but with `NULL` spelled out.
pub async fn try_rows(client: &Client, sql: &str) -> Result<Vec<String>, tokio_postgres::Error> {
    let messages =
        timeout(PATIENCE, client.simple_query(sql)).await.unwrap_or_else(|_| panic!("no answer to {sql}"))?;
    Ok(Vec::from_iter(messages.iter().filter_map(|message| match message {
        SimpleQueryMessage::Row(row) => {
            Some(Vec::from_iter((0..row.len()).map(|column| row.get(column).unwrap_or("NULL"))).join("|"))
        }
        _ => None,
    })))
}

pub async fn rows(client: &Client, sql: &str) -> Vec<String> {
    try_rows(client, sql).await.unwrap_or_else(|error| panic!("{sql}: {error:?}"))
}

/// As [`rows`], but it resends after the errors that promise that nothing was written: `40001` and `53000`.
pub async fn rows_with_retry(client: &Client, sql: &str) -> Vec<String> {
    eventually(sql, async || match try_rows(client, sql).await {
        Ok(rows) => Some(rows),
        Err(error) if error.code().is_some_and(|code| ["40001", "53000"].contains(&code.code())) => None,
        Err(error) => panic!("{sql}: {error:?}"),
    })
    .await
}

/// The SQLSTATE of a statement that must fail.
pub async fn error_code(client: &Client, sql: &str) -> String {
    let error = try_rows(client, sql).await.expect_err(sql);
    error.code().unwrap_or_else(|| panic!("{sql}: {error:?}")).code().to_owned()
}

/// Whether a query lacked memory because of others. One that has just failed may hold its own for a moment longer.
pub fn is_crowded_out(error: &tokio_postgres::Error) -> bool {
    error.as_db_error().is_some_and(|it| it.code().code() == "53000" && it.message().contains("other queries leave"))
}

/// As [`try_rows`], for the only client of a node. It asks again while an earlier query's memory is in the way.
pub async fn try_rows_alone(client: &Client, sql: &str) -> Result<Vec<String>, tokio_postgres::Error> {
    let ask = async || Some(try_rows(client, sql).await).filter(|answer| !answer.as_ref().is_err_and(is_crowded_out));
    eventually("earlier queries to give up their memory", ask).await
}

/// Asks again and again, until there is an answer or [`PATIENCE`] runs out.
pub async fn eventually<T>(what: &str, mut ask: impl AsyncFnMut() -> Option<T>) -> T {
    let deadline = Instant::now() + PATIENCE;
    loop {
        if let Some(answer) = ask().await {
            return answer;
        }
        assert!(Instant::now() < deadline, "gave up waiting for {what}");
        sleep(POLL_INTERVAL).await;
    }
}

pub fn http() -> reqwest::Client {
    reqwest::Client::builder().no_proxy().timeout(PATIENCE).build().unwrap()
}

/// The status and the body; the status is 0 if nothing listens there.
pub async fn get(address: &str, path: &str) -> (u16, String) {
    match http().get(format!("http://{address}{path}")).send().await {
        Ok(reply) => (reply.status().as_u16(), reply.text().await.unwrap()),
        Err(error) => (0, error.to_string()),
    }
}

/// Runs psql's commands until one fails. Returns what it printed, or its error. Its standard input is `input`.
pub async fn psql(connection: &str, commands: &[&str], input: &str) -> Result<String, String> {
    // In a session of its own it has no terminal, so it reads passwords from its input.
    let mut psql = Command::new("setsid");
    psql.args(["--wait", "psql", "--no-psqlrc", "--no-align", "--tuples-only", "--set=ON_ERROR_STOP=1", connection]);
    psql.args(commands.iter().map(|command| format!("--command={command}")));
    let mut child = psql.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    child.stdin.take().unwrap().write_all(input.as_bytes()).await.ok();
    let output = timeout(PATIENCE, child.wait_with_output()).await.expect("psql did not return").unwrap();
    let text = |bytes: &[u8]| String::from_utf8_lossy(bytes).trim().to_owned();
    if output.status.success() { Ok(text(&output.stdout)) } else { Err(text(&output.stderr)) }
}

/// Checks how a command has ended, and that it has printed these words.
#[track_caller]
pub fn check(output: &Output, is_success: bool, words: &str) {
    let printed = String::from_utf8_lossy(&output.stdout) + String::from_utf8_lossy(&output.stderr);
    assert!(output.status.success() == is_success && printed.contains(words), "{printed}");
}
