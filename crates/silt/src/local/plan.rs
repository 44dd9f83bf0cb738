//! What a local cluster consists of, and the command line and ports of each of its processes.
//!
//! From the first port P, query node n answers SQL at P + n - 1, and has its console 230 above that.
//! From P + 500, each process has two ports, for RPC and
//! HTTP: the autoscaler and the emulator, which have one each, then the log nodes, room for the delta nodes, and the
//! query nodes. A query node of another pool than the default one takes the ports of the highest n that is free.

use std::collections::BTreeMap;
use std::fmt;
use std::fs::{self, File, TryLockError};
use std::path::{Path, PathBuf};
use std::str::FromStr;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use serde::{Deserialize, Serialize};
use silt_core::catalog::{PoolName, Role};
use silt_core::version::{self, DATA_VERSION};
use silt_emulator::{BUCKET, KEY};
use silt_host::Disk;
use silt_host::disk::Folder;
use silt_host::sealing::SOURCE_KEY_FILE;
use silt_node::memory::{self, MemoryLimit};

use super::daemon::{Daemon, EMULATOR};
use crate::process::POLL_INTERVAL;

pub const LOG_NODES: u16 = 3;
pub const MOST_DELTA_NODES: u16 = 16;
pub const MOST_QUERY_NODES: u16 = 230;
const FIRST_INNER_PORT: u16 = 500;

/// Like the emulator, this process is named for its subcommand.
const AUTOSCALER: &str = "autoscaler";

const FILE: &str = "cluster.json";
const LOCK_WAIT: Duration = Duration::from_secs(300);

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct ClusterSpec {
    #[serde(skip)]
    pub dir: PathBuf,
    pub port: u16,
    /// How many the default pool has.
    pub query_nodes: u16,
    /// For each node of each other pool, the number of the query node whose ports it has.
    #[serde(default, deserialize_with = "silt_core::version::since::<16, _, _>")]
    pub pools: BTreeMap<PoolName, Vec<u16>>,
    pub delta_nodes: u16,
    /// What the autoscaler keeps `query_nodes` within, if there is one.
    #[serde(default)]
    pub autoscale: Option<AutoscaleRange>,
    /// `local`, `emulator`, an `s3://` URL, or the folder of a store that was restored in place.
    pub store: String,
    /// Where that URL points: the endpoint and region. Secrets are not kept.
    pub store_variables: BTreeMap<String, String>,
    pub calm_emulator: bool,
    pub delta_budget_bytes: Option<u64>,
    pub cache_bytes: Option<u64>,
    #[serde(default, deserialize_with = "silt_core::version::since::<3, _, _>")]
    pub query_memory: Option<MemoryLimit>,
    #[serde(default, deserialize_with = "silt_core::version::since::<3, _, _>")]
    pub delta_memory: Option<MemoryLimit>,
    #[serde(default, deserialize_with = "silt_core::version::since::<5, _, _>")]
    pub certs: Option<PathBuf>,
    #[serde(default, deserialize_with = "silt_core::version::since::<5, _, _>")]
    pub admin_password_file: Option<PathBuf>,
    #[serde(default, deserialize_with = "silt_core::version::since::<9, _, _>")]
    pub allowed_locations: Vec<String>,
    /// How many zones the nodes of each role are dealt among.
    #[serde(default, deserialize_with = "silt_core::version::since::<16, _, _>")]
    pub zones: Option<u16>,
    pub overrides: Vec<String>,
}

/// Nodes that are numbered and scaled together.
#[derive(Clone, PartialEq)]
pub enum Tier {
    Delta,
    Query(PoolName),
}

impl Tier {
    pub fn default_pool() -> Self {
        Self::Query(PoolName::default())
    }

    /// What the names of its nodes begin with.
    pub fn prefix(&self) -> String {
        match self {
            Self::Delta => Role::Delta.as_str().into(),
            Self::Query(pool) if pool.is_default() => Role::Query.as_str().into(),
            Self::Query(pool) => format!("query-{pool}"),
        }
    }
}

impl ClusterSpec {
    pub fn load(dir: &Path) -> Result<Self> {
        Self::find(dir)?.with_context(|| no_cluster(dir))
    }

    pub fn find(dir: &Path) -> Result<Option<Self>> {
        let path = dir.join(FILE);
        if !path.try_exists()? {
            return Ok(None);
        }
        let plan = Self::from_json(&fs::read(&path)?).with_context(|| path.display().to_string())?;
        let overrides = plan.overrides.iter().map(|text| silt_node::settings::renamed::translate(text)).collect();
        Ok(Some(Self { dir: std::path::absolute(dir)?, overrides, ..plan }))
    }

    pub fn save(&self) -> Result<()> {
        Ok(Folder::open(&self.dir)?.replace(FILE, &self.to_json()?)?)
    }

    /// The plan is nested so that builds of data version 1, which knew no versions, fail here. They would otherwise start
    /// log nodes that take newer files for damaged ones, and discard them.
    fn to_json(&self) -> Result<Vec<u8>> {
        Ok(serde_json::to_vec_pretty(&serde_json::json!({ "data_version": DATA_VERSION, "plan": self }))?)
    }

    fn from_json(json: &[u8]) -> Result<Self> {
        let file: serde_json::Value = serde_json::from_slice(json)?;
        let (data_version, plan) = match file.get("data_version") {
            Some(data_version) => (u16::deserialize(data_version)?, &file["plan"]),
            None => (1, &file),
        };
        version::check_readable("this cluster", data_version)?;
        Ok(version::reading_as(data_version, || Self::deserialize(plan))?)
    }

    /// Commands that change the plan hold this lock, so they run one at a time.
    pub async fn lock(dir: &Path) -> Result<File> {
        Self::lock_while(dir, || std::future::ready(Ok(()))).await
    }

    /// As [`Self::lock`], and runs `meanwhile` each time that it finds the lock taken.
    pub async fn lock_while<F: Future<Output = Result<()>>>(dir: &Path, meanwhile: impl Fn() -> F) -> Result<File> {
        let file = File::open(dir).with_context(|| no_cluster(dir))?;
        let deadline = tokio::time::Instant::now() + LOCK_WAIT;
        loop {
            match file.try_lock() {
                Ok(()) => return Ok(file),
                Err(TryLockError::Error(error)) => return Err(error.into()),
                Err(_) if tokio::time::Instant::now() > deadline => bail!("another command is changing this cluster"),
                Err(_) => meanwhile().await?,
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    pub fn check_query_nodes(&self, nodes: u16) -> Result<()> {
        match self.autoscale {
            Some(bounds) if bounds.clamp(nodes) != nodes => {
                bail!("this cluster has --autoscale {bounds}; `silt up` can change that, or turn it off")
            }
            _ => Ok(()),
        }
    }

    pub fn daemons(&self) -> Vec<Daemon> {
        self.emulator().into_iter().chain(self.all_nodes()).chain(self.autoscaler()).collect()
    }

    pub fn all_nodes(&self) -> Vec<Daemon> {
        [Role::Log, Role::Delta, Role::Query].into_iter().flat_map(|role| self.nodes(role)).collect()
    }

    pub fn nodes(&self, role: Role) -> Vec<Daemon> {
        match role {
            Role::Log => (1..=LOG_NODES).map(|number| self.node(None, number, number)).collect(),
            Role::Delta => self.tier(&Tier::Delta),
            Role::Query => {
                let pools = std::iter::once(PoolName::default()).chain(self.pools.keys().cloned());
                pools.flat_map(|pool| self.tier(&Tier::Query(pool))).collect()
            }
        }
    }

    pub fn tier(&self, tier: &Tier) -> Vec<Daemon> {
        let slots = match tier {
            Tier::Delta => (1..=self.delta_nodes).collect(),
            Tier::Query(pool) if pool.is_default() => (1..=self.query_nodes).collect(),
            Tier::Query(pool) => self.pools.get(pool).cloned().unwrap_or_default(),
        };
        (1..).zip(slots).map(|(number, slot)| self.node(Some(tier), number, slot)).collect()
    }

    /// The same plan, with this many nodes in the tier. Those that stay keep their ports.
    pub fn resized(&self, tier: &Tier, nodes: u16) -> Result<Self> {
        let mut plan = self.clone();
        match tier {
            Tier::Delta => plan.delta_nodes = nodes,
            Tier::Query(pool) if pool.is_default() => plan.query_nodes = nodes,
            Tier::Query(pool) => {
                let is_free = |slot: &u16| self.pools.values().all(|slots| !slots.contains(slot));
                let slots = plan.pools.entry(pool.clone()).or_default();
                slots.extend((self.query_nodes + 1..=MOST_QUERY_NODES).rev().filter(is_free));
                ensure!(
                    slots.len() >= nodes.into(),
                    "there can be at most {MOST_QUERY_NODES} query nodes in all pools"
                );
                slots.truncate(nodes.into());
                plan.pools.retain(|_, slots| !slots.is_empty());
            }
        }
        let room = plan.pools.values().flatten().min().map_or(MOST_QUERY_NODES, |slot| slot - 1);
        let most = plan.autoscale.map_or(plan.query_nodes, |range| range.max);
        ensure!(most <= room, "the other pools would leave ports for only {room} query nodes in the default one");
        ensure!(plan.query_nodes > 0 || !plan.pools.is_empty(), "one query node must stay, in some pool");
        Ok(plan)
    }

    pub fn emulator(&self) -> Option<Daemon> {
        (self.store == "emulator").then(|| {
            let mut daemon = self.daemon(EMULATOR.into(), None, 0);
            daemon
                .arguments
                .extend([format!("--dir={}", daemon.folder.display()), format!("--listen={}", daemon.http)]);
            daemon.arguments.extend(self.calm_emulator.then(|| "--calm".into()));
            daemon
        })
    }

    pub fn autoscaler(&self) -> Option<Daemon> {
        self.autoscale.map(|_| {
            let mut daemon = self.daemon(AUTOSCALER.into(), None, 0);
            daemon.http = daemon.rpc.clone();
            daemon.arguments.push(format!("--dir={}", self.dir.display()));
            daemon
        })
    }

    /// The node of this number in its tier, or in the log. Its `slot` among all the nodes of its role decides its ports.
    fn node(&self, tier: Option<&Tier>, number: u16, slot: u16) -> Daemon {
        let (role, port_pair, pool) = match tier {
            None => (Role::Log, slot, None),
            Some(Tier::Delta) => (Role::Delta, LOG_NODES + slot, None),
            Some(Tier::Query(pool)) => (Role::Query, LOG_NODES + MOST_DELTA_NODES + slot, Some(pool.clone())),
        };
        let prefix = tier.map_or(role.as_str().into(), Tier::prefix);
        let mut daemon = self.daemon(format!("{prefix}-{number}"), Some(role), port_pair);
        daemon.pool = pool;
        daemon.sql = (role == Role::Query).then(|| self.address(slot - 1));
        daemon.console = (role == Role::Query).then(|| self.address(MOST_QUERY_NODES + slot - 1));
        daemon.zone = self.zones.map(|zones| format!("zone-{}", (number - 1) % zones.max(1) + 1));
        let join = Vec::from_iter((1..=LOG_NODES).map(|port_pair| self.inner_addresses(port_pair).0));
        let (store, variables) = self.store_and_variables();
        let source_key = Some(self.dir.join(SOURCE_KEY_FILE)).filter(|path| role == Role::Query && path.exists());
        let flags = [
            ("role", Some(role.as_str().to_owned())),
            ("name", Some(daemon.name.clone())),
            ("zone", daemon.zone.clone()),
            ("pool", daemon.pool.as_ref().map(PoolName::to_string)),
            ("join", Some(join.join(","))),
            ("listen", Some(daemon.rpc.clone())),
            ("advertise", Some(daemon.rpc.clone())),
            ("http-listen", Some(daemon.http.clone())),
            ("sql-listen", daemon.sql.clone()),
            ("console-listen", daemon.console.clone()),
            ("data-dir", Some(daemon.folder.display().to_string())),
            ("store", Some(store)),
            ("delta-budget", self.delta_budget_bytes.map(|bytes| bytes.to_string())),
            ("cache-size", self.cache_bytes.map(|bytes| bytes.to_string())),
            ("memory", Some(self.memory_of(role, memory::machine_bytes()).bytes().to_string())),
            ("certs", self.certs.as_ref().map(|path| path.display().to_string())),
            ("admin-password-file", daemon.password_file.as_ref().map(|path| path.display().to_string())),
            ("source-key-file", source_key.map(|path| path.display().to_string())),
            ("allow-location", (!self.allowed_locations.is_empty()).then(|| self.allowed_locations.join(","))),
            ("set", (!self.overrides.is_empty()).then(|| self.overrides.join(","))),
        ];
        daemon.arguments.extend(flags.into_iter().filter_map(|(flag, value)| Some(format!("--{flag}={}", value?))));
        daemon.variables = variables;
        daemon
    }

    /// The `--memory` of a node that starts now.
    ///
    /// A running node keeps its limit when others join it. So by default the query nodes divide only three eighths of the
    /// machine, which leaves as much again for those that `silt scale` adds. An autoscaled cluster is divided among the
    /// most nodes that it may have.
    fn memory_of(&self, role: Role, machine_bytes: u64) -> MemoryLimit {
        let share = |bytes: u64, nodes: u16| MemoryLimit::at_least_minimum(bytes / u64::from(nodes));
        let query_nodes = self.autoscale.map_or(self.query_nodes, |range| range.max);
        let query_nodes = query_nodes + self.pools.values().flatten().count() as u16;
        match role {
            Role::Log => share(machine_bytes / 32, LOG_NODES),
            Role::Delta => self.delta_memory.unwrap_or(share(machine_bytes / 4, self.delta_nodes)),
            Role::Query => self.query_memory.unwrap_or(share(machine_bytes / 8 * 3, query_nodes)),
        }
    }

    fn daemon(&self, name: String, role: Option<Role>, port_pair: u16) -> Daemon {
        let (rpc, http) = self.inner_addresses(port_pair);
        let pid_file = self.dir.join("run").join(format!("{name}.pid"));
        let command = if role.is_some() { "node" } else { name.as_str() };
        let arguments = vec![command.into(), format!("--pid-file={}", pid_file.display())];
        Daemon {
            folder: self.dir.join(&name),
            name,
            role,
            rpc,
            http,
            sql: None,
            console: None,
            zone: None,
            pool: None,
            password_file: self.admin_password_file.clone().filter(|_| role == Some(Role::Query)),
            pid_file,
            arguments,
            variables: vec![],
        }
    }

    /// A variable without a value is one that the node must not inherit.
    pub fn store_and_variables(&self) -> (String, Vec<(String, Option<String>)>) {
        match self.store.as_str() {
            "local" => (self.dir.join("store").display().to_string(), vec![]),
            "emulator" => {
                let inherited = std::env::vars_os().filter_map(|(name, _)| name.into_string().ok());
                let foreign = inherited.filter(|name| name.starts_with("AWS_")).map(|name| (name, None));
                let ours = [
                    ("AWS_ENDPOINT_URL", format!("http://{}", self.inner_addresses(0).1)),
                    ("AWS_ACCESS_KEY_ID", KEY.into()),
                    ("AWS_SECRET_ACCESS_KEY", KEY.into()),
                    ("NO_PROXY", "127.0.0.1".into()),
                ];
                (
                    format!("s3://{BUCKET}"),
                    foreign.chain(ours.map(|(name, value)| (name.into(), Some(value)))).collect(),
                )
            }
            url => (
                url.into(),
                self.store_variables.iter().map(|(name, value)| (name.clone(), Some(value.clone()))).collect(),
            ),
        }
    }

    /// What this process needs in order to open the store.
    pub fn store_access(&self) -> (String, std::collections::BTreeMap<String, String>) {
        let (url, variables) = self.store_and_variables();
        let variables = variables.into_iter().filter(|(name, _)| name.starts_with("AWS_"));
        (url, variables.filter_map(|(name, value)| Some((name, value?))).collect())
    }

    /// For RPC and HTTP.
    fn inner_addresses(&self, port_pair: u16) -> (String, String) {
        (self.address(FIRST_INNER_PORT + 2 * port_pair), self.address(FIRST_INNER_PORT + 2 * port_pair + 1))
    }

    fn address(&self, offset: u16) -> String {
        format!("127.0.0.1:{}", self.port + offset)
    }
}

/// The fewest and the most query nodes that the autoscaler may choose.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct AutoscaleRange {
    pub min: u16,
    pub max: u16,
}

impl AutoscaleRange {
    pub fn clamp(self, nodes: u16) -> u16 {
        nodes.clamp(self.min, self.max)
    }
}

impl FromStr for AutoscaleRange {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let parse = |(min, max): (&str, &str)| Some(Self { min: min.parse().ok()?, max: max.parse().ok()? });
        let bounds = text.split_once("..").and_then(parse);
        let bounds = bounds.filter(|&Self { min, max }| 1 <= min && min <= max && max <= MOST_QUERY_NODES);
        bounds.ok_or_else(|| format!("expected MIN..MAX, such as 2..8, from 1 to {MOST_QUERY_NODES}"))
    }
}

impl fmt::Display for AutoscaleRange {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}..{}", self.min, self.max)
    }
}

fn no_cluster(dir: &Path) -> String {
    format!("there is no cluster in {0}; `silt up --dir {0}` starts one", dir.display())
}

#[cfg(test)]
mod formats {
    use silt_core::Error;
    use silt_formats::Record;

    use super::*;

    #[test]
    fn cluster_json() {
        let first = br#"{"port": 5432, "query_nodes": 2, "delta_nodes": 3, "store": "local", "store_variables": {},
            "calm_emulator": false, "delta_budget_bytes": 7, "cache_bytes": null, "overrides": ["a=1"]}"#;
        let plan = ClusterSpec::from_json(first).unwrap();
        let decode = |json: &[u8]| {
            let plan = ClusterSpec::from_json(json).map_err(Error::corrupt)?;
            Ok((plan.port, plan.query_nodes, plan.delta_nodes, plan.delta_budget_bytes))
        };
        Record::stored("cluster-json")
            .json::<ClusterSpec>("plan")
            .sample("file", (5432, 2, 3, Some(7)), plan.to_json().unwrap(), decode)
            .check();
    }
}
