//! The three rules by which a run counts, and the headline's targets.

use std::collections::BTreeMap;
use std::ops::Range;

use serde::Serialize;

use super::{Evidence, FIVE_MINUTES, Latency};
use crate::check::Findings;
use crate::history::{History, NEVER};
use crate::latency::ACK_LIMIT;
use crate::plan::{Plan, Size};
use crate::watch::{DataSample, total};
use crate::workload::{Micros, SECOND};

pub const DASHBOARD_TARGET_MS: f64 = 1000.0;
pub const VIEWERS_TARGET_MS: f64 = 500.0;
const MEMORY_TARGET_BYTES: u64 = 48 << 30;
const STREAM_WINDOW: Micros = 10 * SECOND;

#[derive(Clone, Debug, Serialize)]
pub struct Verdict {
    pub name: String,
    pub passed: bool,
    pub detail: String,
}

impl Verdict {
    pub fn new(name: impl Into<String>, passed: bool, detail: String) -> Verdict {
        Verdict { name: name.into(), passed, detail }
    }

    pub fn p99_under(name: &str, waits: Latency, limit_ms: f64) -> Verdict {
        Verdict::new(name, waits.count > 0 && waits.p99_ms < limit_ms, format!("{:.0} ms", waits.p99_ms))
    }
}

pub fn answers_are_right(history: &History, findings: &Findings) -> Verdict {
    let tables = match (findings.rows_compared, history.ending.as_ref().and_then(|ending| ending.checksums.as_ref())) {
        (None, _) => "the tables were not read at the end".to_owned(),
        (Some(rows), None) => format!("{rows} rows compared at the end"),
        (Some(rows), Some(checksums)) => {
            format!("{rows} rows compared by checksum, and one range of orders in {} in full", checksums.read_one_in)
        }
    };
    let (checked, all, wrong) = (findings.answers_checked, history.answers.len(), findings.violations.len());
    let detail = format!("{checked} of {all} answers replayed; {tables}; {wrong} violations");
    Verdict::new("1. Every answer is right", wrong == 0, detail)
}

/// The transactions that fell due in ten seconds.
#[derive(Default)]
struct Due {
    changes: u64,
    /// By the end of the ten seconds, or within the limit after it.
    acknowledged: u64,
    waits: Vec<Micros>,
}

pub fn stream_is_held(evidence: &Evidence) -> Verdict {
    let (workload, period) = (evidence.workload, evidence.plan.measured_period());
    let mut windows: BTreeMap<Micros, Due> = BTreeMap::new();
    // A source is spared from when a purge of its own falls due until that is acknowledged.
    let mut spared_until = vec![0; evidence.history.writes.len()];
    for (source, sequence, write) in evidence.history.all_writes() {
        let due = workload.due(source, sequence);
        if workload.purge(source, sequence).is_some() {
            spared_until[source as usize] = write.acknowledged.unwrap_or(due);
        }
        let excused = due < spared_until[source as usize] || evidence.excused.iter().any(|span| span.contains(&due));
        if period.contains(&due) && !excused {
            let begins = due - (due - period.start) % STREAM_WINDOW;
            let window = windows.entry(begins).or_default();
            window.changes += u64::from(write.changes);
            if write.acknowledged.is_some_and(|at| at < begins + STREAM_WINDOW + ACK_LIMIT) {
                window.acknowledged += u64::from(write.changes);
            }
            window.waits.push(write.acknowledged.map_or(NEVER, |at| at.saturating_sub(due)));
        }
    }
    let (count, mut failed, mut least_share, mut worst_p99) = (windows.len(), 0, 1f64, 0f64);
    for window in windows.into_values() {
        let (share, p99) = (window.acknowledged as f64 / window.changes as f64, Latency::of(window.waits).p99_ms);
        failed += usize::from(share < 0.99 || p99 >= ACK_LIMIT as f64 / 1e3);
        (least_share, worst_p99) = (least_share.min(share), worst_p99.max(p99));
    }
    let detail = format!(
        "{failed} of {count} periods of 10 s fell short; at worst {:.1}% acknowledged, and p99 {worst_p99:.0} ms",
        100.0 * least_share
    );
    Verdict::new("2. The stream is held", failed == 0 && count > 0, detail)
}

pub fn is_steady(evidence: &Evidence) -> Verdict {
    type Figure = fn(&DataSample) -> Option<f64>;
    let figures: [(&str, Figure); 3] = [
        ("delta bytes of orders", |sample| Some(sample.tables?.orders_delta_bytes as f64)),
        ("stored bytes a row", |sample| Some(sample.store.get("bytes_stored")? / sample.tables?.live_rows as f64)),
        ("objects a row", |sample| Some(sample.store.get("objects")? / sample.tables?.live_rows as f64)),
    ];
    let (samples, Range { start, end }) = (&evidence.observations.data, evidence.plan.measured_period());
    let average = |figure: Figure, period: Range<Micros>| {
        let values: Vec<f64> = samples.iter().filter(|sample| period.contains(&sample.at)).filter_map(figure).collect();
        values.iter().sum::<f64>() / values.len() as f64
    };
    let share_of_budget = |sample: &DataSample| {
        let delta = sample.metrics.get("delta")?;
        Some(delta.get("silt_delta_used_bytes")? / delta.get("silt_delta_budget_bytes")?)
    };
    // A figure that could not be read gives no number, and fails.
    let fullest = samples.iter().filter_map(share_of_budget).fold(f64::NAN, f64::max);
    let refused = evidence.history.errors.contains_key("write 53000")
        || total(&evidence.observations.metrics_growth("log"), "silt_log_writes_refused_total", "") > 0.0;
    let mut passed = fullest < 1.0 && !refused;
    let mut detail = format!("the delta took at most {:.0}% of its budget", 100.0 * fullest);
    if refused {
        detail += ", and writes were refused";
    }
    for (name, figure) in figures {
        let ratio =
            average(figure, end.saturating_sub(FIVE_MINUTES)..NEVER) / average(figure, start..start + FIVE_MINUTES);
        passed &= ratio <= 1.2;
        detail += &format!("; {name} × {ratio:.2}");
    }
    Verdict::new("3. It is steady", passed, detail)
}

pub fn headline(plan: &Plan, dashboards: Latency, peak_memory_bytes: u64) -> Vec<Verdict> {
    let mut targets = Vec::new();
    if plan.dashboards_per_second > 0.0 {
        targets.push(Verdict::p99_under("Dashboard p99 under 1 s", dashboards, DASHBOARD_TARGET_MS));
    }
    if peak_memory_bytes > 0 && plan.size != Size::Large {
        let detail = super::print::bytes(peak_memory_bytes as f64);
        targets.push(Verdict::new("Nodes within 48 GiB", peak_memory_bytes <= MEMORY_TARGET_BYTES, detail));
    }
    targets
}
