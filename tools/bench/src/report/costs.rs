//! What a change and a dashboard each cost.
//!
//! The nodes' CPU serves both at once. So the stream goes on by itself for a while after the analysts have stopped, and what
//! it takes for a change then is taken out of the measured time. The rest is the dashboards'. Folds and compactions come in
//! bursts, which so short a while does not sample fairly. But they have threads of their own, so they are taken from the measured time itself.

use std::collections::BTreeMap;
use std::ops::Range;

use serde::Serialize;

use super::{Evidence, ROLES};
use crate::watch::{MachineSample, total};
use crate::workload::Micros;

/// Each writer to the disk: its name, its role, and the counter and labels of its bytes.
const WRITERS: [(&str, &str, &str, &str); 8] = [
    ("logs", "log", "silt_log_written_bytes_total", ""),
    ("copies", "query", "silt_cache_copy_written_bytes_total", ""),
    ("caches", "query", "silt_cache_disk_written_bytes_total", ""),
    ("folds", "delta", "silt_fold_bytes_written_total", "\"fold\""),
    ("compactions", "delta", "silt_fold_bytes_written_total", "\"compaction\""),
    ("packs", "delta", "silt_delta_pack_bytes_total", ""),
    ("key indexes", "delta", "silt_delta_index_fetched_bytes_total", ""),
    ("rollups", "query", "silt_rollup_saved_bytes_total", ""),
];

/// A figure, and each role's part of it.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct ByRole {
    pub total: f64,
    pub roles: BTreeMap<String, f64>,
}

impl ByRole {
    /// `None` unless every role has a part.
    pub fn of(roles: &[&str], part: impl Fn(&str) -> Option<f64>) -> Option<ByRole> {
        let parts = roles.iter().map(|&role| Some((role.to_owned(), part(role).filter(|part| part.is_finite())?)));
        let roles: BTreeMap<_, _> = parts.collect::<Option<_>>()?;
        Some(ByRole { total: roles.values().sum(), roles })
    }
}

/// What could not be measured is `None`.
#[derive(Default, Serialize)]
pub struct Costs {
    /// Of the nodes, with the stream alone.
    pub cpu_us_a_change: Option<ByRole>,
    /// What the cluster's disk took in the measured time. It is known only for a cluster on this machine.
    pub disk_bytes_a_change: Option<f64>,
    /// What each writer wrote then, to a disk or to the store, by its own counter.
    pub written_bytes_a_change: Option<ByRole>,
    /// Of the nodes, less the stream's share, for every eight tiles answered.
    pub cpu_ms_a_dashboard: Option<ByRole>,
}

pub fn of(evidence: &Evidence) -> Costs {
    let Evidence { plan, history, observations, .. } = evidence;
    let Some(measured) = ends(&observations.machine) else { return Costs::default() };
    let changes = |[first, last]: [&MachineSample; 2]| evidence.changes_acknowledged(first.at..last.at);
    let cpu_seconds = |[first, last]: [&MachineSample; 2], role: &str| {
        Some(last.cpu_seconds.get(role)? - first.cpu_seconds.get(role)?)
    };
    let period: Range<Micros> = measured[0].at..measured[1].at;
    let tiles = history.answers.iter().filter(|answer| period.contains(&answer.received)).count();
    let is_all_alone = tiles == 0 && plan.side.is_none();
    let alone = if is_all_alone { Some(measured) } else { ends(&observations.stream_alone) };

    let of_jobs = |[first, last]: [&MachineSample; 2], role: &str| {
        if role == "delta" { last.job_cpu_seconds - first.job_cpu_seconds } else { 0.0 }
    };
    let cpu_us_a_change = ByRole::of(&ROLES, |role| {
        let steady = (cpu_seconds(alone?, role)? - of_jobs(alone?, role)) / changes(alone?);
        Some(1e6 * (steady + of_jobs(measured, role) / changes(measured)))
    });
    let of_dashboards = |role: &str| {
        let of_stream = cpu_us_a_change.as_ref()?.roles[role] / 1e6 * changes(measured);
        Some(8e3 * (cpu_seconds(measured, role)? - of_stream) / tiles as f64)
    };
    let devices = measured[0].device.zip(measured[1].device).filter(|_| changes(measured) > 0.0);
    let written = |writer: &str| {
        let (_, role, counter, labels) = WRITERS.iter().find(|(name, ..)| *name == writer)?;
        let scraped = observations.data.first()?.at..observations.data.last()?.at;
        Some(total(&observations.metrics_growth(role), counter, labels) / evidence.changes_acknowledged(scraped))
    };
    Costs {
        disk_bytes_a_change: devices
            .map(|(first, last)| (last.written_bytes - first.written_bytes) / changes(measured)),
        written_bytes_a_change: ByRole::of(&WRITERS.map(|(name, ..)| name), written),
        // Most of the viewers' answers are not kept, so they cannot be counted.
        cpu_ms_a_dashboard: ByRole::of(&ROLES, of_dashboards).filter(|_| plan.viewers == 0),
        cpu_us_a_change,
    }
}

fn ends(samples: &[MachineSample]) -> Option<[&MachineSample; 2]> {
    Some([samples.first()?, samples.last()?])
}
