//! A cluster's nodes as they were last listed, and what their HTTP ports and the emulator's say.
//!
//! `silt status` lists a cluster of our own, and `silt.nodes` one that runs elsewhere.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::LazyLock;
use std::time::Duration;

use anyhow::Context;
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use serde::Deserialize;

use crate::fleet::Fleet;

pub static HTTP: LazyLock<reqwest::Client> = LazyLock::new(|| {
    let builder = reqwest::Client::builder().no_proxy().timeout(Duration::from_secs(5));
    builder.build().expect("plain HTTP needs nothing from the system")
});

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
    pub dir: Option<PathBuf>,
    pub state: String,
    pub leader: Option<bool>,
    pub zone: Option<String>,
    pub rpc: Option<String>,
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

impl Status {
    pub async fn of_remote(fleet: &Fleet, emulator_url: Option<&str>) -> anyhow::Result<Status> {
        let node = |row: Vec<String>| {
            let [name, role, state, leader, http, sql] = row.try_into().ok().context("six columns were asked for")?;
            let sql = (role == "query").then_some(sql);
            let (pid, dir, zone, rpc) = Default::default();
            anyhow::Ok(NodeStatus { name, role, pid, dir, state, leader: Some(leader == "t"), zone, rpc, http, sql })
        };
        let rows = fleet.query("SELECT name, role, state, leader, http, sql FROM silt.nodes").await?;
        let emulator = emulator_url.map(|url| Emulator { pid: None, url: url.trim_end_matches('/').to_owned() });
        Ok(Status { nodes: rows.into_iter().map(node).collect::<Result<_, _>>()?, emulator })
    }

    pub fn sql_addresses(&self) -> Vec<String> {
        self.query_nodes("up").filter_map(|node| node.sql.clone()).collect()
    }

    pub fn query_nodes(&self, state: &str) -> impl Iterator<Item = &NodeStatus> {
        self.nodes.iter().filter(move |node| node.role == "query" && node.state == state)
    }

    /// The node of a role whose loss hurts most: the leader, if there is one.
    pub fn victim(&self, role: &str) -> anyhow::Result<NodeStatus> {
        let running = self.nodes.iter().filter(|node| node.role == role && node.state == "up");
        running.max_by_key(|node| node.leader).cloned().with_context(|| format!("no {role} node is up"))
    }

    /// The metrics of each node that answers.
    pub async fn scrape(&self) -> Vec<(&NodeStatus, Counters)> {
        let pages = futures::future::join_all(self.nodes.iter().map(NodeStatus::metrics)).await;
        self.nodes.iter().zip(pages).filter_map(|(node, page)| Some((node, page.ok()?))).collect()
    }

    /// The emulator's counters.
    pub async fn store_stats(&self) -> anyhow::Result<Counters> {
        Ok(HTTP.get(self.emulator_url("stats")?).send().await?.json().await?)
    }

    pub async fn set_store_faults(&self, faults: serde_json::Value) -> anyhow::Result<()> {
        HTTP.put(self.emulator_url("faults")?).json(&faults).send().await?.error_for_status()?;
        Ok(())
    }

    fn emulator_url(&self, page: &str) -> anyhow::Result<String> {
        Ok(format!("{}/_emulator/{page}", self.emulator.as_ref().context("the store is not the emulator")?.url))
    }
}

impl NodeStatus {
    pub fn signal(&self, signal: Signal) -> anyhow::Result<()> {
        let pid = self.pid.filter(|&pid| pid > 1).with_context(|| format!("{} has no process", self.name))?;
        Ok(kill(Pid::from_raw(pid), signal)?)
    }

    async fn metrics(&self) -> anyhow::Result<Counters> {
        anyhow::ensure!(self.state != "down", "it would only be waited for");
        let page = HTTP.get(format!("http://{}/metrics", self.http)).send().await?.text().await?;
        let series = page.lines().filter(|line| !line.starts_with('#')).filter_map(|line| line.rsplit_once(' '));
        Ok(series.map(|(name, value)| (name.to_owned(), value.parse().unwrap_or(0.0))).collect())
    }
}

/// Sums nodes' metrics over each role.
pub fn by_role(scraped: &[(&NodeStatus, Counters)]) -> BTreeMap<String, Counters> {
    let mut roles: BTreeMap<String, Counters> = BTreeMap::new();
    for (node, counters) in scraped {
        let sums = roles.entry(node.role.clone()).or_default();
        counters.iter().for_each(|(name, value)| *sums.entry(name.clone()).or_default() += value);
    }
    roles
}
