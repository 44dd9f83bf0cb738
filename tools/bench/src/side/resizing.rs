//! Changing the number of query nodes, for the side runs that do.
//!
//! A cluster on this machine is resized with `silt scale`. One elsewhere is resized from outside. Either way the clients
//! follow the nodes that are up, as a load balancer would, and a change is complete when as many query nodes are up as
//! are wanted and none is starting or draining.

use std::collections::BTreeSet;

use parking_lot::Mutex;
use serde_json::json;

use super::announce;
use crate::cluster::Cluster;
use crate::drive::DriverState;
use crate::report::Verdict;
use crate::status::Status;
use crate::workload::{Micros, SECOND};

const POLL_INTERVAL: Micros = SECOND / 2;
/// The store's usual throttle of 5,500 reads a second stands for about two billion orders.
const READS_A_SECOND_FOR_EACH_ORDER: f64 = 160.0 / 60e6;
/// Some reads do not depend on the size of the data, such as those of the small tables and of folds.
const FEWEST_READS_A_SECOND: f64 = 50.0;

pub struct Resizer<'a> {
    run: &'a DriverState,
    cluster: Option<&'a Cluster>,
    seen: Mutex<Seen>,
}

#[derive(Default)]
struct Seen {
    latest: Status,
    /// The nodes that have been up, and have not been asked to leave since.
    expected: BTreeSet<String>,
}

impl<'a> Resizer<'a> {
    pub fn new(run: &'a DriverState, cluster: Option<&'a Cluster>) -> Resizer<'a> {
        Resizer { run, cluster, seen: Mutex::default() }
    }

    /// Does `work` while the clients follow the nodes.
    pub async fn following<T>(&self, work: impl Future<Output = anyhow::Result<T>>) -> anyhow::Result<T> {
        self.look().await?;
        let follow = async {
            loop {
                self.run.sleep_until(self.run.now() + POLL_INTERVAL).await;
                // A list that cannot be read changes nothing. If no node answers any more, the run fails by its rules.
                let _ = self.look().await;
            }
        };
        tokio::select! {
            outcome = work => outcome,
            never = follow => never,
        }
    }

    async fn look(&self) -> anyhow::Result<()> {
        let status = match self.cluster {
            Some(cluster) => cluster.status().await?,
            None => Status::of_remote(&self.run.fleet, None).await?,
        };
        self.run.fleet.set(status.sql_addresses());
        let mut seen = self.seen.lock();
        seen.expected.extend(status.nodes.iter().filter(|node| node.state == "up").map(|node| node.name.clone()));
        seen.latest = status;
        Ok(())
    }

    pub fn status(&self) -> Status {
        self.seen.lock().latest.clone()
    }

    /// Changes the fleet to `nodes`, of which `lost` are not expected to come up. Returns when the change was complete,
    /// if that was before the deadline.
    pub async fn resize(&self, nodes: u32, lost: u32, deadline: Micros) -> anyhow::Result<Option<Micros>> {
        let before = self.status().query_nodes("up").map(|node| node.name.clone()).collect::<Vec<_>>();
        let began = announce(self.run, format!("changing to {nodes} query nodes"));
        let settled = async || {
            while !self.is_settled_at(nodes - lost) {
                self.run.sleep_until(self.run.now() + POLL_INTERVAL / 5).await;
            }
        };
        let complete = async {
            match self.cluster {
                // `silt scale` cannot succeed if a node that it started is killed, so only the nodes' states count.
                Some(cluster) if lost > 0 => tokio::select! {
                    _ = cluster.scale(nodes) => {}
                    () = settled() => {}
                },
                Some(cluster) => cluster.scale(nodes).await?,
                None => {}
            }
            settled().await;
            anyhow::Ok(())
        };
        tokio::select! {
            outcome = complete => outcome?,
            () = self.run.sleep_until(deadline) => return Ok(None),
        }
        let mut seen = self.seen.lock();
        if before.len() > nodes as usize {
            let staying = BTreeSet::from_iter(seen.latest.query_nodes("up").map(|node| node.name.clone()));
            seen.expected.retain(|name| !before.contains(name) || staying.contains(name));
        }
        let seconds = (self.run.now() - began) as f64 / 1e6;
        Ok(Some(announce(self.run, format!("{} are up, after {seconds:.1} s", nodes - lost))))
    }

    fn is_settled_at(&self, nodes: u32) -> bool {
        let status = &self.seen.lock().latest;
        let [up, starting, draining] = ["up", "starting", "draining"].map(|state| status.query_nodes(state).count());
        (up, starting, draining) == (nodes as usize, 0, 0)
    }

    /// The nodes that have been up and no longer are, apart from those that left and those `harmed` on purpose.
    /// Nothing restarts a node by itself, so one that has died is still down.
    pub fn dead(&self, harmed: &[String]) -> Vec<String> {
        let seen = self.seen.lock();
        let is_up = |name: &String| seen.latest.nodes.iter().any(|node| node.name == *name && node.state == "up");
        seen.expected.iter().filter(|name| !is_up(name) && !harmed.contains(name)).cloned().collect()
    }

    /// Scales the emulator's throttle to the size of the data. Otherwise a small table is loaded so quickly that a
    /// fleet which fetches far too much goes unnoticed. A store elsewhere is left as it is.
    pub async fn throttle_store(&self) -> anyhow::Result<()> {
        let Some(cluster) = self.cluster else { return Ok(()) };
        let scaled = self.run.plan.shape.orders as f64 * READS_A_SECOND_FOR_EACH_ORDER;
        let reads = scaled.max(FEWEST_READS_A_SECOND).round();
        announce(self.run, format!("the store allows {reads} reads a second"));
        cluster.last_status().set_store_faults(json!({ "reads_per_second": reads })).await
    }

    /// Lifts that throttle, so that the tables can be read in full at the end.
    pub async fn release_store(&self) -> anyhow::Result<()> {
        let Some(cluster) = self.cluster else { return Ok(()) };
        cluster.last_status().set_store_faults(json!({})).await
    }
}

pub fn no_node_dies(dead: &BTreeSet<String>) -> Verdict {
    let detail = if dead.is_empty() { "none did".to_owned() } else { format!("{dead:?} did") };
    Verdict::new("No node dies unasked", dead.is_empty(), detail)
}
