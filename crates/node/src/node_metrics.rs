//! `silt.metrics`: what each node would tell Prometheus just now.

use futures::future::{BoxFuture, join_all};
use reqwest::Client;
use silt_core::Result;
use silt_core::access::denied;
use silt_core::catalog::MemberState;
use silt_query::{RowSource, SuppliedTable, SystemRow, row};
use tokio::runtime::Handle;

use crate::settings::report;

pub(crate) struct NodeMetrics {
    client: Client,
    network: Handle,
}

impl NodeMetrics {
    /// Its requests run on the runtime that calls this, and not on a query's threads.
    pub fn new() -> anyhow::Result<Self> {
        Ok(Self { client: report::client()?, network: Handle::current() })
    }

    /// It is empty if the node does not answer soon.
    async fn scrape(&self, address: &str) -> String {
        let request = self.client.get(format!("http://{address}/metrics"));
        let reply = self.network.spawn(async { request.send().await?.error_for_status()?.text().await });
        if let Ok(Ok(text)) = reply.await { text } else { String::new() }
    }
}

impl SuppliedTable for NodeMetrics {
    fn rows<'a>(&'a self, source: &'a RowSource) -> BoxFuture<'a, Result<Vec<SystemRow>>> {
        Box::pin(async move {
            if !source.sees_all_stats() {
                return Err(denied("permission denied for silt.metrics: this needs the role pg_read_all_stats"));
            }
            let mut nodes = Vec::from_iter(source.stored().members.values());
            nodes.retain(|node| node.state != MemberState::Down && !source.rules_out("node", node.name.as_str()));
            let pages = join_all(Vec::from_iter(nodes.iter().map(|node| self.scrape(&node.http)))).await;
            let mut rows = Vec::new();
            for (node, page) in nodes.iter().zip(pages) {
                let samples = page.lines().filter_map(sample).filter(|&(name, ..)| !source.rules_out("name", name));
                rows.extend(samples.map(|(name, labels, value)| row![node.name.as_str(), name, labels, value]));
            }
            Ok(rows)
        })
    }
}

/// The name, labels and value on a line such as `silt_sources{state="paused"} 1`.
fn sample(line: &str) -> Option<(&str, &str, f64)> {
    let (series, value) = line.rsplit_once(' ').filter(|_| !line.starts_with('#'))?;
    let (name, labels) = series.trim_end_matches('}').split_once('{').unwrap_or((series, ""));
    Some((name, labels, value.parse().ok()?))
}
