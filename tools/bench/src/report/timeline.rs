//! The measured time, ten seconds at a time: for charts, and for finding when something went wrong.

use std::collections::BTreeMap;

use serde::Serialize;

use super::stalls::DiskUse;
use super::{Evidence, Latency};
use crate::history::NEVER;
use crate::watch::{DataSample, Tables, total};

#[derive(Serialize)]
pub struct Period {
    /// From the start of the stream to the period's end, when the figures that are not rates were read.
    pub second: f64,
    pub query_nodes_up: f64,
    /// Those that were due in it.
    pub dashboards: Latency,
    pub acknowledgments: Latency,
    pub cores: BTreeMap<String, f64>,
    pub memory_bytes: BTreeMap<String, u64>,
    pub disk: Option<DiskUse>,
    /// How often scans waited for the store.
    pub store_waits: f64,
    pub delta_sent_bytes_per_second: f64,
    pub tables: Option<Tables>,
    pub bytes_stored: Option<f64>,
    pub objects: Option<f64>,
}

pub fn of(evidence: &Evidence) -> Vec<Period> {
    let Evidence { observations, history, workload, plan, .. } = evidence;
    let samples = &observations.data;
    // There are millions, so they are dealt out in one pass, each to the sample that ends its period.
    let mut acknowledgments = vec![Vec::new(); samples.len() + 1];
    for (source, sequence, write) in history.all_writes() {
        let due = workload.due(source, sequence);
        let wait = write.acknowledged.map_or(NEVER, |at| at.saturating_sub(due));
        acknowledgments[samples.partition_point(|sample| sample.at <= due)].push(wait);
    }
    let metric = |sample: &DataSample, role, name| sample.metrics.get(role).map_or(0.0, |all| total(all, name, ""));
    let period = |(pair, acknowledgments): (&[DataSample], Vec<_>)| {
        let (before, now) = (&pair[0], &pair[1]);
        let seconds = (now.at - before.at) as f64 / 1e6;
        let [sent_before, sent] = [before, now].map(|sample| metric(sample, "delta", "silt_delta_sent_bytes_total"));
        let [waits_before, waits] = [before, now].map(|sample| metric(sample, "query", "silt_scan_store_waits_total"));
        let machine = observations.nearest(now.at);
        let roles = machine.into_iter().flat_map(|sample| sample.cpu_seconds.keys());
        Period {
            second: now.at.saturating_sub(plan.resumed_at) as f64 / 1e6,
            query_nodes_up: metric(now, "query", "silt_up"),
            dashboards: evidence.dashboards(before.at..now.at),
            acknowledgments: Latency::of(acknowledgments),
            cores: roles
                .map(|role| (role.clone(), observations.cpu_seconds(role, before.at, now.at) / seconds))
                .collect(),
            memory_bytes: machine.map(|sample| sample.memory_bytes.clone()).unwrap_or_default(),
            disk: observations.nearest(before.at).zip(machine).and_then(|(before, now)| DiskUse::between(before, now)),
            store_waits: (waits - waits_before).max(0.0),
            delta_sent_bytes_per_second: (sent - sent_before).max(0.0) / seconds,
            tables: now.tables,
            bytes_stored: now.store.get("bytes_stored").copied(),
            objects: now.store.get("objects").copied(),
        }
    };
    samples.windows(2).zip(acknowledgments.into_iter().skip(1)).map(period).collect()
}
