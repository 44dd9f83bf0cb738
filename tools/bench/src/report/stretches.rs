//! The figures of each part of a side run, such as each size of the fleet, so that the parts can be compared.

use std::collections::BTreeMap;
use std::ops::Range;

use serde::Serialize;

use super::{Evidence, Latency, ROLES};
use crate::status::Counters;
use crate::watch::{DataSample, total};
use crate::workload::Micros;

/// A part of a run that its script has named.
#[derive(Clone)]
pub struct Stretch {
    pub name: String,
    pub period: Range<Micros>,
}

/// The rates of use are taken between the samples nearest to the two ends, which may be five seconds off.
#[derive(Serialize)]
pub struct Figures {
    pub name: String,
    /// From the start of the stream.
    pub seconds: Range<f64>,
    /// Those that were due in it.
    pub dashboards: Latency,
    /// Those that ended in it.
    pub dashboards_per_second: f64,
    pub acknowledgments: Latency,
    pub cores: BTreeMap<String, f64>,
    /// Those that each role answered, by method.
    pub calls_per_second: BTreeMap<&'static str, Counters>,
    pub delta_sent_bytes_per_second: f64,
    pub store_reads_per_second: f64,
}

impl Stretch {
    pub fn new(name: impl Into<String>, period: Range<Micros>) -> Stretch {
        Stretch { name: name.into(), period }
    }

    pub fn figures(self, evidence: &Evidence) -> Figures {
        let Evidence { observations, plan, .. } = evidence;
        let Stretch { name, period } = self;
        let ends = [period.start, period.end];
        let per_second = |grown: f64, from: Micros, to: Micros| grown / ((to - from) as f64 / 1e6);

        let mut cores = BTreeMap::new();
        if let [Some(first), Some(last)] = ends.map(|at| observations.nearest(at)) {
            let used = |role: &String| per_second(observations.cpu_seconds(role, first.at, last.at), first.at, last.at);
            cores.extend(last.cpu_seconds.keys().map(|role| (role.clone(), used(role))));
        }
        let [first, last] = ends.map(|at| observations.data.iter().min_by_key(|sample| sample.at.abs_diff(at)));
        let rate = |counter: fn(&DataSample) -> Option<f64>| {
            let (first, last) = first.zip(last)?;
            Some(per_second(counter(last)? - counter(first)?, first.at, last.at))
        };
        let delta_sent = rate(|sample| Some(total(sample.metrics.get("delta")?, "silt_delta_sent_bytes_total", "")));
        let [from, to] = ends.map(|at| at.saturating_sub(plan.resumed_at) as f64 / 1e6);
        Figures {
            name,
            seconds: from..to,
            dashboards: evidence.dashboards(period.clone()),
            dashboards_per_second: evidence.dashboards_per_second(&period),
            acknowledgments: evidence.acknowledgments(period),
            cores,
            calls_per_second: ROLES.map(|role| (role, observations.calls_per_second(role, ends[0], ends[1]))).into(),
            delta_sent_bytes_per_second: delta_sent.unwrap_or(f64::NAN),
            store_reads_per_second: rate(|sample| sample.store.get("gets").copied()).unwrap_or(f64::NAN),
        }
    }
}
