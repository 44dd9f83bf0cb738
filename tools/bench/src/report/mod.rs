//! The figures of a run, and its verdicts.

mod costs;
mod print;
mod rules;
mod stalls;
mod stretches;
mod timeline;

use std::collections::BTreeMap;
use std::ops::Range;

use serde::Serialize;

use crate::check::{Findings, Violation};
use crate::drive::preload::Loaded;
use crate::history::{Audience, Errors, History, NEVER};
use crate::latency::Latency;
use crate::plan::{Plan, Size};
use crate::status::Counters;
use crate::watch::Observations;
use crate::workload::tiles::{Kind, Window};
use crate::workload::{Micros, SECOND, Workload};
pub use costs::ByRole;
pub use rules::{DASHBOARD_TARGET_MS, VIEWERS_TARGET_MS, Verdict};
pub use stretches::Stretch;

pub const ROLES: [&str; 3] = ["log", "delta", "query"];
/// A driver that is later than this at the 99th percentile has bent the measurement.
const LATENESS_LIMIT_MS: f64 = 50.0;
/// S3 Standard's dollars for a thousand requests. Deletes are free.
const WRITE_PRICE: f64 = 0.005;
const READ_PRICE: f64 = 0.0004;
/// The two ends of a long run are compared over this long.
const FIVE_MINUTES: Micros = 300 * SECOND;
const VIOLATIONS_KEPT: usize = 20;

/// Everything that is known about a run once it has ended.
pub struct Evidence<'a> {
    pub plan: &'a Plan,
    pub workload: &'a Workload,
    pub history: &'a History,
    pub observations: &'a Observations,
    /// When a fault or the budget was meant to stop the stream.
    pub excused: Vec<Range<Micros>>,
}

/// In JSON, an infinite wait is `null`.
#[derive(Serialize)]
pub struct Report {
    /// The three rules held.
    pub valid: bool,
    pub answers_checked: usize,
    pub dashboard_p99_ms: f64,
    pub ack_p99_ms: f64,
    pub changes_per_second: f64,
    pub plan: Plan,
    pub rules: Vec<Verdict>,
    /// The headline's targets, or a side run's.
    pub targets: Vec<Verdict>,
    pub dashboards: Latency,
    /// Those of the first and of the last five measured minutes, if there were ten.
    pub first_five_minutes: Option<Latency>,
    pub last_five_minutes: Option<Latency>,
    #[serde(flatten)]
    pub costs: costs::Costs,
    /// Those that ended in the measured time.
    pub dashboards_per_second: f64,
    /// All of the query nodes' CPU, the stream's share included, for every eight tiles answered.
    pub query_cpu_ms_a_dashboard: Option<f64>,
    pub tiles_by_window: BTreeMap<Window, Latency>,
    pub tiles_by_kind: BTreeMap<Kind, BTreeMap<Window, Latency>>,
    /// Their dashboards, which no other figure counts.
    pub viewers: Latency,
    pub acknowledgments: Latency,
    pub driver_kept_up: bool,
    pub driver_lateness: Latency,
    pub preload: Option<Loaded>,
    pub roles: BTreeMap<String, Usage>,
    /// Of all the nodes together.
    pub peak_memory_bytes: u64,
    /// Over loopback, whoever sent them.
    pub network_bytes: u64,
    pub store: Option<StoreUsage>,
    pub errors: BTreeMap<String, Errors>,
    pub violations_found: usize,
    pub violations: Vec<Violation>,
    /// The parts of a side run.
    pub stretches: Vec<stretches::Figures>,
    pub timeline: Vec<timeline::Period>,
    pub stalls: Vec<stalls::Stall>,
    /// What `--search` found.
    pub highest_dashboards_per_second: Option<f64>,
    pub highest_changes_per_second: Option<f64>,
    pub most_viewers: Option<f64>,
    /// The first of the two runs of `slope`, and what a dashboard's CPU gained from it to this one.
    pub smaller: Option<Box<Report>>,
    pub slope_ns_a_row: Option<f64>,
    pub slope_ns_a_row_by_role: Option<BTreeMap<String, f64>>,
    /// The second run of `--reuse both`.
    pub without_reuse: Option<Box<Report>>,
}

#[derive(Serialize)]
pub struct Usage {
    pub cores: f64,
    pub peak_memory_bytes: u64,
    /// How much each of the role's counters grew.
    pub counters: Counters,
}

#[derive(Serialize)]
pub struct StoreUsage {
    pub counters: Counters,
    pub dollars_an_hour: f64,
    /// Bytes uploaded, for each byte of the stream's text.
    pub write_amplification: f64,
}

impl Evidence<'_> {
    pub fn dashboards(&self, due: Range<Micros>) -> Latency {
        Latency::of(self.history.waits.iter().filter(|wait| due.contains(&wait.due)).map(|wait| wait.length()))
    }

    pub fn viewers(&self) -> Latency {
        let waits = self.history.viewers_waits.iter().filter(|wait| self.plan.measured_period().contains(&wait.due));
        Latency::of(waits.map(|wait| wait.length()))
    }

    /// The rate at which dashboards were completed in a period.
    pub fn dashboards_per_second(&self, period: &Range<Micros>) -> f64 {
        let ended = self.history.waits.iter().filter(|wait| wait.finished.is_some_and(|at| period.contains(&at)));
        ended.count() as f64 / ((period.end - period.start) as f64 / 1e6)
    }

    pub fn acknowledgments(&self, period: Range<Micros>) -> Latency {
        Latency::of(self.history.all_writes().filter_map(|(source, sequence, write)| {
            let due = self.workload.due(source, sequence);
            period.contains(&due).then(|| write.acknowledged.map_or(NEVER, |at| at.saturating_sub(due)))
        }))
    }

    fn tiles<Key: Ord>(&self, key: impl Fn(Kind, Window) -> Key) -> BTreeMap<Key, Latency> {
        let mut waits: BTreeMap<Key, Vec<Micros>> = BTreeMap::new();
        let of_analysts = self.history.answers.iter().filter(|answer| answer.audience == Audience::Analysts);
        for answer in of_analysts.filter(|answer| self.plan.measured_period().contains(&answer.due)) {
            waits.entry(key(answer.tile.kind, answer.tile.window)).or_default().push(answer.received - answer.due);
        }
        waits.into_iter().map(|(key, waits)| (key, Latency::of(waits))).collect()
    }

    fn changes_acknowledged(&self, period: Range<Micros>) -> f64 {
        let writes =
            self.history.all_writes().filter(|(.., write)| write.acknowledged.is_some_and(|at| period.contains(&at)));
        writes.fold(0.0, |sum, (.., write)| sum + f64::from(write.changes))
    }

    fn changes_per_second(&self) -> f64 {
        self.changes_acknowledged(self.plan.measured_period()) / (self.plan.measured as f64 / 1e6)
    }

    fn roles(&self) -> BTreeMap<String, Usage> {
        let samples = &self.observations.machine;
        let Some((first, last)) = samples.first().zip(samples.last()) else { return BTreeMap::new() };
        let usage = |role: &String| Usage {
            cores: self.observations.cpu_seconds(role, first.at, last.at) / ((last.at - first.at) as f64 / 1e6),
            peak_memory_bytes: self.observations.peak_memory(role, first.at, last.at),
            counters: self.observations.metrics_growth(role),
        };
        last.cpu_seconds.keys().map(|role| (role.clone(), usage(role))).collect()
    }

    fn store(&self) -> Option<StoreUsage> {
        let (counters, seconds) = (self.observations.store_growth(), self.observations.data_seconds());
        let dollars = ((counters.get("puts")? + counters.get("lists")?) * WRITE_PRICE
            + counters.get("gets")? * READ_PRICE)
            / 1000.0;
        let acknowledged = self.history.all_writes().filter(|(.., write)| write.acknowledged.is_some());
        let bytes_a_change =
            self.history.stream_bytes as f64 / acknowledged.map(|(.., write)| f64::from(write.changes)).sum::<f64>();
        let write_amplification =
            counters.get("bytes_written")? / (self.changes_per_second() * seconds * bytes_a_change);
        Some(StoreUsage { counters, dollars_an_hour: dollars / seconds * 3600.0, write_amplification })
    }
}

impl Report {
    pub fn new(evidence: &Evidence, mut findings: Findings) -> Report {
        let Evidence { plan, history, observations, .. } = evidence;
        let mut rules = vec![rules::answers_are_right(history, &findings), rules::stream_is_held(evidence)];
        if plan.size == Size::Full && plan.side.is_none() {
            rules.push(rules::is_steady(evidence));
        }
        let (dashboards, acknowledgments) =
            (evidence.dashboards(plan.measured_period()), evidence.acknowledgments(plan.measured_period()));
        let driver_lateness = Latency::of(history.lateness.iter().map(|&late| late.into()));
        let mut tiles_by_kind: BTreeMap<Kind, BTreeMap<Window, Latency>> = BTreeMap::new();
        for ((kind, window), latency) in evidence.tiles(|kind, window| (kind, window)) {
            tiles_by_kind.entry(kind).or_default().insert(window, latency);
        }
        let of_nodes =
            observations.machine.iter().map(|at| ROLES.iter().filter_map(|&role| at.memory_bytes.get(role)).sum());
        let peak_memory_bytes = of_nodes.max().unwrap_or(0);
        let loopback = |sample: Option<&crate::watch::MachineSample>| sample.map_or(0, |sample| sample.loopback_bytes);
        let period = plan.measured_period();
        let tiles = history.answers.iter().filter(|answer| period.contains(&answer.received)).count();
        let query_cpu = observations.cpu_seconds("query", period.start, period.end);
        let is_long = plan.measured >= 2 * FIVE_MINUTES;
        let violations_found = findings.violations.len();
        findings.violations.truncate(VIOLATIONS_KEPT);
        Report {
            valid: rules.iter().all(|rule| rule.passed),
            answers_checked: findings.answers_checked,
            dashboard_p99_ms: dashboards.p99_ms,
            ack_p99_ms: acknowledgments.p99_ms,
            changes_per_second: evidence.changes_per_second(),
            plan: (*plan).clone(),
            rules,
            targets: if plan.side.is_none() {
                rules::headline(plan, dashboards, peak_memory_bytes)
            } else {
                Vec::new()
            },
            dashboards,
            first_five_minutes: is_long.then(|| evidence.dashboards(period.start..period.start + FIVE_MINUTES)),
            last_five_minutes: is_long.then(|| evidence.dashboards(period.end - FIVE_MINUTES..period.end)),
            costs: costs::of(evidence),
            dashboards_per_second: evidence.dashboards_per_second(&period),
            query_cpu_ms_a_dashboard: (tiles > 0 && query_cpu > 0.0 && plan.viewers == 0)
                .then(|| 8e3 * query_cpu / tiles as f64),
            tiles_by_window: evidence.tiles(|_, window| window),
            tiles_by_kind,
            viewers: evidence.viewers(),
            acknowledgments,
            driver_kept_up: driver_lateness.p99_ms < LATENESS_LIMIT_MS,
            driver_lateness,
            preload: None,
            roles: evidence.roles(),
            peak_memory_bytes,
            network_bytes: loopback(observations.machine.last()).saturating_sub(loopback(observations.machine.first())),
            store: evidence.store(),
            errors: history.errors.clone(),
            violations_found,
            violations: findings.violations,
            stretches: Vec::new(),
            timeline: timeline::of(evidence),
            stalls: stalls::of(evidence),
            highest_dashboards_per_second: None,
            highest_changes_per_second: None,
            most_viewers: None,
            smaller: None,
            slope_ns_a_row: None,
            slope_ns_a_row_by_role: None,
            without_reuse: None,
        }
    }

    fn other_runs(&self) -> impl Iterator<Item = &Report> {
        [&self.smaller, &self.without_reuse].into_iter().filter_map(Option::as_deref)
    }

    /// Rule 1, in every run that the report covers.
    pub fn answers_are_right(&self) -> bool {
        self.rules[0].passed && self.other_runs().all(Report::answers_are_right)
    }

    /// Whether every rule held and every target was met.
    pub fn passes(&self) -> bool {
        self.rules.iter().chain(&self.targets).all(|verdict| verdict.passed) && self.other_runs().all(Report::passes)
    }

    /// What a search asks of each rate: rules 1 and 2, and the waits of analysts and viewers.
    pub fn sustains_its_rates(&self) -> bool {
        self.rules[..2].iter().all(|rule| rule.passed)
            && self.dashboard_p99_ms < DASHBOARD_TARGET_MS
            && self.viewers.p99_ms < VIEWERS_TARGET_MS
    }
}

#[cfg(test)]
mod tests;
