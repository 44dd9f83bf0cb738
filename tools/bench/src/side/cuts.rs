//! Cuts nodes of a cluster on this machine off from everything else, by dropping their packets.
//!
//! All the nodes share one address. So each runs in a Unix group of its own, which tells the connections that it opens, and its ports
//! tell those that it accepts. This takes root and `nft`, and is done only in a network namespace that has nothing but loopback.

use std::process::Command;

use anyhow::{Context, ensure};
use itertools::Itertools;

use crate::status::{NodeStatus, Status};

const TABLE: &str = "inet silt_bench";
const FIRST_GROUP: u32 = 61_000;

/// Its rules are removed when it is dropped.
pub struct Firewall {
    names: Vec<String>,
}

/// The nodes are cut off until this is dropped.
pub struct Cut(());

impl Firewall {
    /// Each node must then be started again in its [group](Self::group_of).
    pub fn open(status: &Status) -> anyhow::Result<Firewall> {
        let devices = std::fs::read_to_string("/proc/self/net/dev").context("it takes Linux")?;
        let mut devices = devices.lines().filter_map(|line| Some(line.split_once(':')?.0.trim()));
        ensure!(devices.all(|device| device == "lo"), "it takes a network namespace that has only loopback");
        let firewall = Firewall { names: status.nodes.iter().map(|node| node.name.clone()).collect() };
        let groups = status.nodes.iter().map(|node| firewall.group_of(node));
        let marks = groups.map(|group| format!("ct state new meta skgid {group} ct mark set {group};")).join(" ");
        let hook = "type filter hook output priority";
        nft(&format!("table {TABLE} {{ chain marks {{ {hook} 0; {marks} }}; chain cuts {{ {hook} 1; }}; }}"))?;
        Ok(firewall)
    }

    pub fn group_of(&self, node: &NodeStatus) -> u32 {
        FIRST_GROUP + self.names.iter().take_while(|name| **name != node.name).count() as u32
    }

    /// The nodes still reach each other, but neither the other nodes, the store nor the clients.
    pub fn cut_off(&self, nodes: &[NodeStatus]) -> anyhow::Result<Cut> {
        let groups = nodes.iter().map(|node| self.group_of(node)).join(", ");
        let addresses = nodes.iter().flat_map(|node| [&node.rpc, &node.sql].into_iter().flatten().chain([&node.http]));
        let ports = addresses.filter_map(|address| address.rsplit(':').next()).join(", ");
        let rule = |opener, acceptor| {
            let ends = format!("ct mark {opener} {{ {groups} }} ct original proto-dst {acceptor} {{ {ports} }}");
            format!("add rule {TABLE} cuts meta l4proto tcp {ends} drop")
        };
        nft(&format!("{}; {}", rule("==", "!="), rule("!=", "=="))).map(|()| Cut(()))
    }
}

impl Drop for Cut {
    fn drop(&mut self) {
        // If this fails the nodes never come back, which the run reports.
        let _ = nft(&format!("flush chain {TABLE} cuts"));
    }
}

impl Drop for Firewall {
    fn drop(&mut self) {
        let _ = nft(&format!("delete table {TABLE}"));
    }
}

fn nft(commands: &str) -> anyhow::Result<()> {
    let output = Command::new("nft").arg(commands).output().context("it takes `nft`")?;
    ensure!(output.status.success(), "`nft` failed: {}", String::from_utf8_lossy(&output.stderr).trim());
    Ok(())
}
