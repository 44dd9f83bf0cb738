//! What `EXPLAIN` prints.
//!
//! A physical plan becomes a tree of [`ShownOperator`]s, which [`text`] lays out for a terminal and [`json`] for programs.
//! After a run, the tree has only the operators that did work. Those that a scan took over are named on its line, and the
//! trees of a gather's workers are added up into one.

mod json;
mod text;

use std::collections::BTreeMap;
use std::time::Duration;

use datafusion::logical_expr::LogicalPlan;
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::display::DisplayableExecutionPlan;
use datafusion::physical_plan::metrics::MetricValue;
use serde::{Deserialize, Serialize};

pub use self::json::json;
pub use self::text::text;

/// Of DataFusion's many metrics, those that help to explain a slow query. The scan's are all shown.
const USEFUL_METRICS: [&str; 3] = ["spill_count", "spilled_bytes", "build_input_rows"];

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ShownOperator {
    name: String,
    /// What DataFusion says of its keys, conditions and so on.
    detail: String,
    /// The rows that it returned.
    rows: Option<u64>,
    /// The time that it spent computing, added up over its threads. That of its inputs is not included.
    busy: Duration,
    /// Counters by name. Those whose names end in `_time` are in nanoseconds.
    counters: BTreeMap<String, u64>,
    /// The names of the operators whose work it did.
    absorbed: Vec<String>,
    /// If it gathers from several nodes, what each did.
    workers: Vec<WorkerSummary>,
    inputs: Vec<ShownOperator>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct WorkerSummary {
    node: String,
    rows: u64,
    busy: Duration,
    /// The time for which its requests to the store and to the delta were under way, added up.
    fetching: Duration,
}

/// What a worker tells its coordinator about the plan that it ran.
#[derive(Default, Serialize, Deserialize)]
pub struct WorkerReport {
    /// The plan with all its metrics, for `VERBOSE`.
    pub verbose: String,
    pub operators: Vec<ShownOperator>,
}

impl WorkerReport {
    pub fn encode(plan: &dyn ExecutionPlan) -> String {
        let verbose = DisplayableExecutionPlan::with_metrics(plan).indent(false).to_string();
        let report = Self { verbose, operators: ShownOperator::of(plan, true, &|_, _| {}) };
        serde_json::to_string(&report).expect("it has only plain fields")
    }

    /// A worker of an older release sends only the text.
    pub fn decode(report: &str) -> Self {
        serde_json::from_str(report).unwrap_or_else(|_| Self { verbose: report.to_owned(), operators: Vec::new() })
    }
}

/// How long each step of a query took on its coordinator.
#[derive(Clone, Copy, Default)]
pub struct Timings {
    pub snapshot: Duration,
    /// Parsing, planning and optimising.
    pub planning: Duration,
    /// Running the scalar subqueries, and finding the key filters.
    pub subqueries: Duration,
    /// Choosing the nodes and the operators, and running them.
    pub execution: Duration,
}

impl Timings {
    fn total(&self) -> Duration {
        self.snapshot + self.planning + self.subqueries + self.execution
    }
}

impl ShownOperator {
    /// The tree of a plan. There may be several roots, or none, if the topmost operators are left out. `complete` is shown
    /// each operator, and may add the parts of the plan that ran on other nodes.
    pub fn of(plan: &dyn ExecutionPlan, has_run: bool, complete: &dyn Fn(&dyn ExecutionPlan, &mut Self)) -> Vec<Self> {
        Self::build(plan, has_run, complete, &mut Vec::new())
    }

    /// The tree of a logical plan, which has no figures.
    pub fn of_logical(plan: &LogicalPlan) -> Self {
        let line = plan.display().to_string();
        let (name, detail) = line.split_once(": ").unwrap_or((&line, ""));
        let inputs = plan.inputs().into_iter().map(Self::of_logical).collect();
        Self { name: name.to_owned(), detail: detail.to_owned(), inputs, ..Self::default() }
    }

    fn build(
        plan: &dyn ExecutionPlan,
        has_run: bool,
        complete: &dyn Fn(&dyn ExecutionPlan, &mut Self),
        idle: &mut Vec<String>,
    ) -> Vec<Self> {
        let line = DisplayableExecutionPlan::new(plan).one_line().to_string();
        let detail = line.split_once(": ").map_or("", |(_, detail)| detail.trim_end());
        let name = plan.name().split('(').next().unwrap_or_default().trim_end_matches("Exec");
        // In a query that runs in stages, a scan is inside a leaf that divides it among the tasks.
        let (name, detail) = detail.strip_prefix("ScanExec: ").map_or((name, detail), |detail| ("Scan", detail));
        let mut operator = Self { name: name.to_owned(), detail: detail.to_owned(), ..Self::default() };
        let mut idle_below = Vec::new();
        let inputs =
            plan.children().into_iter().flat_map(|input| Self::build(&**input, has_run, complete, &mut idle_below));
        operator.inputs = inputs.collect();
        complete(plan, &mut operator);
        if !has_run {
            return vec![operator];
        }
        // An operator registers its metrics when it is started. One that has none at all only passes rows on.
        let metrics = plan.metrics();
        let was_started = metrics.as_ref().is_some_and(|metrics| metrics.iter().next().is_some());
        if !was_started && operator.workers.is_empty() && (metrics.is_some() || operator.inputs.len() == 1) {
            idle.extend(metrics.map(|_| operator.name));
            idle.append(&mut idle_below);
            return operator.inputs;
        }
        if operator.name == "Fused" {
            operator.absorbed = idle_below;
        }
        let is_ours = ["Scan", "Fused"].contains(&name);
        for metric in metrics.iter().flat_map(|metrics| metrics.iter()).map(|metric| metric.value()) {
            let value = metric.as_usize() as u64;
            match metric {
                MetricValue::OutputRows(_) => *operator.rows.get_or_insert(0) += value,
                MetricValue::ElapsedCompute(_) => operator.busy += Duration::from_nanos(value),
                MetricValue::Count { .. } | MetricValue::Time { .. } if is_ours => operator.count(metric.name(), value),
                _ if USEFUL_METRICS.contains(&metric.name()) => operator.count(metric.name(), value),
                _ => {}
            }
        }
        vec![operator]
    }

    pub fn hide_details(&mut self) {
        self.detail.clear();
        self.inputs.iter_mut().for_each(Self::hide_details);
    }

    fn count(&mut self, name: &str, value: u64) {
        if value > 0 {
            *self.counters.entry(name.to_owned()).or_default() += value;
        }
    }

    /// Adds the plan that a gather's workers would run.
    pub fn add_fragment(&mut self, fragment: &dyn ExecutionPlan) {
        self.inputs.extend(Self::of(fragment, false, &|_, _| {}));
    }

    /// Adds what one of a gather's workers did.
    pub fn add_worker(&mut self, node: String, report: WorkerReport) {
        let total = |part: &dyn Fn(&Self) -> Duration| report.operators.iter().map(|it| it.sum(part)).sum();
        self.workers.push(WorkerSummary {
            node,
            rows: report.operators.iter().filter_map(|root| root.rows).sum(),
            busy: total(&|it| it.busy),
            fetching: total(&Self::fetching),
        });
        self.workers.sort_by_key(|worker| std::cmp::Reverse(worker.busy + worker.fetching));
        self.rows = Some(self.workers.iter().map(|worker| worker.rows).sum());
        self.detail = format!("from {} nodes", self.workers.len());
        merge(&mut self.inputs, report.operators);
    }

    fn sum(&self, part: &dyn Fn(&Self) -> Duration) -> Duration {
        part(self) + self.inputs.iter().map(|input| input.sum(part)).sum()
    }

    fn time(&self, counter: &str) -> Duration {
        Duration::from_nanos(self.counters.get(counter).copied().unwrap_or(0))
    }

    fn fetching(&self) -> Duration {
        self.time("store_time") + self.time("delta_time")
    }
}

/// Adds each of `others` to the operator in the same place, if that is of the same kind.
fn merge(operators: &mut Vec<ShownOperator>, others: Vec<ShownOperator>) {
    for (place, other) in others.into_iter().enumerate() {
        let Some(operator) = operators.get_mut(place).filter(|operator| operator.name == other.name) else {
            operators.push(other);
            continue;
        };
        // A scan's detail goes on to describe one node's share.
        if operator.detail != other.detail {
            let common =
                operator.detail.split(", ").zip(other.detail.split(", ")).filter(|(ours, theirs)| ours == theirs);
            operator.detail = common.map(|(ours, _)| ours).collect::<Vec<_>>().join(", ");
        }
        operator.rows = operator.rows.into_iter().chain(other.rows).reduce(|ours, theirs| ours + theirs);
        operator.busy += other.busy;
        other.counters.iter().for_each(|(name, &value)| operator.count(name, value));
        merge(&mut operator.inputs, other.inputs);
    }
}

fn milliseconds(time: Duration) -> f64 {
    time.as_micros() as f64 / 1000.0
}
