//! What the cluster uses while it is measured, from `/proc`, `/metrics`, the emulator and `silt.tables`.
//!
//! Watching never fails a run: what cannot be read is left out. Nodes elsewhere have no `/proc` here, so their cores and
//! memory come from `/metrics` too, and less often.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use crate::cluster::Cluster;
use crate::device::DeviceSample;
use crate::drive::DriverState;
use crate::status::{Counters, NodeStatus, Status, by_role};
use crate::workload::{Micros, SECOND};

/// Linux reports CPU time in hundredths of a second on every platform.
const TICKS_A_SECOND: f64 = 100.0;
/// The log's leader counts towards its role, and also by itself under this name.
pub const LEADER: &str = "the log's leader";
const DATA_INTERVAL: Micros = 10 * SECOND;
const QUERY_PATIENCE: Duration = Duration::from_secs(5);
/// How long the last sample of the stream alone waits for a change to be acknowledged.
const STALL: Micros = 30 * SECOND;

#[derive(Default, Serialize, Deserialize)]
pub struct Observations {
    pub machine: Vec<MachineSample>,
    pub data: Vec<DataSample>,
    /// Two samples from after the measured time, between which only the stream ran.
    #[serde(default)]
    pub stream_alone: Vec<MachineSample>,
}

/// By role, where the driver and the emulator count as roles.
#[derive(Serialize, Deserialize)]
pub struct MachineSample {
    pub at: Micros,
    /// So far, processes that have died included.
    pub cpu_seconds: BTreeMap<String, f64>,
    /// The part of the delta nodes' which their folds and compactions took.
    #[serde(default)]
    pub job_cpu_seconds: f64,
    #[serde(default)]
    pub device: Option<DeviceSample>,
    pub memory_bytes: BTreeMap<String, u64>,
    pub loopback_bytes: u64,
}

#[derive(Serialize, Deserialize)]
pub struct DataSample {
    pub at: Micros,
    pub tables: Option<Tables>,
    pub store: Counters,
    pub metrics: BTreeMap<String, Counters>,
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Tables {
    pub live_rows: u64,
    pub delta_bytes: u64,
    pub orders_delta_bytes: u64,
    pub orders_base_bytes: u64,
}

/// Where the nodes are.
#[derive(Clone, Copy)]
pub enum Watched<'a> {
    Own(&'a Cluster),
    Remote { emulator_url: Option<&'a str> },
}

/// Samples from the end of the warm-up to the end of the run.
pub async fn watch(run: &DriverState, watched: Watched<'_>) -> Observations {
    match watched {
        Watched::Own(cluster) => {
            let mut processes = BTreeMap::new();
            let mut sample = async || sample_machine(run.now(), cluster, &mut processes);
            let machine = async { (every(run, SECOND, &mut sample).await, of_stream_alone(run, &mut sample).await) };
            let data = every(run, DATA_INTERVAL, async || {
                sample_data(run, run.now(), &cluster.last_status(), cluster.metrics().await).await
            });
            let ((machine, stream_alone), data) = tokio::join!(machine, data);
            Observations { machine, data, stream_alone }
        }
        Watched::Remote { emulator_url } => {
            let (mut status, mut meter) = (Status::default(), RemoteMeter::default());
            let mut sample = async || {
                if let Ok(Ok(fresh)) = timeout(QUERY_PATIENCE, Status::of_remote(&run.fleet, emulator_url)).await {
                    status = fresh;
                }
                let (at, scraped) = (run.now(), status.scrape().await);
                (meter.sample(at, &scraped), sample_data(run, at, &status, by_role(&scraped)).await)
            };
            let (machine, data) = every(run, DATA_INTERVAL, &mut sample).await.into_iter().unzip();
            let stream_alone = of_stream_alone(run, async || sample().await.0).await;
            Observations { machine, data, stream_alone }
        }
    }
}

/// The first seventh of that time is left out, while the last dashboards end and the nodes stop reading ahead for more.
async fn of_stream_alone(run: &DriverState, mut sample: impl AsyncFnMut() -> MachineSample) -> Vec<MachineSample> {
    let (mut samples, mut acknowledged) = (Vec::new(), None);
    for after in [run.plan.stream_alone / 7, run.plan.stream_alone].into_iter().filter(|&after| after > 0) {
        run.sleep_until(run.end() + after).await;
        // A stall can outlast a smoke run's two seconds, and without a change there is no cost of one.
        while acknowledged == Some(run.changes_acknowledged.load(Relaxed)) && run.now() < run.end() + after + STALL {
            run.sleep_until(run.now() + SECOND / 10).await;
        }
        samples.push(sample().await);
        acknowledged = Some(run.changes_acknowledged.load(Relaxed));
    }
    samples
}

async fn every<T>(run: &DriverState, interval: Micros, mut sample: impl AsyncFnMut() -> T) -> Vec<T> {
    let (mut samples, mut next) = (Vec::new(), run.plan.warm_up);
    loop {
        run.sleep_until(next).await;
        samples.push(sample().await);
        if next >= run.end() {
            return samples;
        }
        next = (next + interval).max(run.now()).min(run.end());
    }
}

fn sample_machine(at: Micros, cluster: &Cluster, processes: &mut BTreeMap<(String, i32), Process>) -> MachineSample {
    let status = cluster.last_status();
    // The first leader is followed throughout, because a later one's CPU time so far was not spent leading.
    let first_leader = processes.keys().find(|(role, _)| role == LEADER).map(|&(_, pid)| pid);
    let leader = first_leader.or_else(|| status.nodes.iter().find(|node| node.leader == Some(true))?.pid);
    let nodes = status.nodes.into_iter().map(|node| (node.role, node.pid)).chain([(LEADER.to_owned(), leader)]);
    let others = [("emulator", status.emulator.and_then(|e| e.pid)), ("driver", Some(std::process::id() as i32))];
    let mut memory_bytes = BTreeMap::new();
    for (role, pid) in nodes.chain(others.map(|(role, pid)| (role.to_owned(), pid))) {
        if let Some((pid, used)) = pid.and_then(|pid| Some((pid, Process::read(pid, role == "delta")?))) {
            *memory_bytes.entry(role.clone()).or_default() += used.memory_bytes;
            processes.insert((role, pid), used);
        }
    }
    let mut cpu_seconds = BTreeMap::new();
    for ((role, _), used) in &*processes {
        *cpu_seconds.entry(role.clone()).or_default() += used.cpu_ticks as f64 / TICKS_A_SECOND;
    }
    MachineSample {
        at,
        cpu_seconds,
        job_cpu_seconds: processes.values().map(|used| used.job_ticks).sum::<u64>() as f64 / TICKS_A_SECOND,
        device: DeviceSample::of(&cluster.dir),
        memory_bytes,
        loopback_bytes: loopback_bytes().unwrap_or(0),
    }
}

/// Adds up what nodes elsewhere say of their own processes, as they come, go and restart.
#[derive(Default)]
struct RemoteMeter {
    last_by_node: BTreeMap<String, f64>,
    cpu_seconds: BTreeMap<String, f64>,
}

impl RemoteMeter {
    fn sample(&mut self, at: Micros, scraped: &[(&NodeStatus, Counters)]) -> MachineSample {
        let mut memory_bytes = BTreeMap::new();
        for (node, metrics) in scraped {
            let so_far = total(metrics, "process_cpu_seconds_total", "");
            let before = self.last_by_node.insert(node.name.clone(), so_far).filter(|&before| before <= so_far);
            for role in [&*node.role].into_iter().chain((node.leader == Some(true)).then_some(LEADER)) {
                *self.cpu_seconds.entry(role.to_owned()).or_default() += so_far - before.unwrap_or(0.0);
                *memory_bytes.entry(role.to_owned()).or_default() +=
                    total(metrics, "process_resident_memory_bytes", "") as u64;
            }
        }
        MachineSample {
            at,
            cpu_seconds: self.cpu_seconds.clone(),
            job_cpu_seconds: 0.0,
            device: None,
            memory_bytes,
            loopback_bytes: 0,
        }
    }
}

async fn sample_data(
    run: &DriverState,
    at: Micros,
    status: &Status,
    metrics: BTreeMap<String, Counters>,
) -> DataSample {
    let store = status.store_stats().await.unwrap_or_default();
    let tables = timeout(QUERY_PATIENCE, Tables::read(&run.fleet)).await;
    DataSample { at, tables: tables.ok().and_then(Result::ok), store, metrics }
}

impl Tables {
    pub async fn read(fleet: &crate::fleet::Fleet) -> anyhow::Result<Tables> {
        let mut all = Tables::default();
        for row in fleet.query("SELECT name, live_rows, delta_bytes, base_bytes FROM silt.tables").await? {
            let [name, live_rows, delta_bytes, base_bytes] = &row[..] else {
                anyhow::bail!("four columns were asked for")
            };
            all.live_rows += live_rows.parse::<u64>()?;
            all.delta_bytes += delta_bytes.parse::<u64>()?;
            if name == "orders" {
                (all.orders_delta_bytes, all.orders_base_bytes) = (delta_bytes.parse()?, base_bytes.parse()?);
            }
        }
        Ok(all)
    }
}

struct Process {
    cpu_ticks: u64,
    /// The part of those that its background threads took, if it runs jobs on them.
    job_ticks: u64,
    memory_bytes: u64,
}

impl Process {
    fn read(pid: i32, runs_jobs: bool) -> Option<Process> {
        let status = std::fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
        let resident_kib: u64 = status.split_once("VmRSS:")?.1.split_whitespace().next()?.parse().ok()?;
        let threads = runs_jobs.then(|| std::fs::read_dir(format!("/proc/{pid}/task")).ok()).flatten();
        let threads = threads.into_iter().flatten().flatten();
        let stats = threads.filter_map(|thread| std::fs::read_to_string(thread.path().join("stat")).ok());
        Some(Process {
            cpu_ticks: cpu_ticks(&std::fs::read_to_string(format!("/proc/{pid}/stat")).ok()?),
            job_ticks: stats.filter(|stat| stat.contains("(background)")).map(|stat| cpu_ticks(&stat)).sum(),
            memory_bytes: resident_kib << 10,
        })
    }
}

/// User and system time are the 12th and 13th fields after the name, which may itself have spaces.
fn cpu_ticks(stat: &str) -> u64 {
    let fields = stat.rsplit(')').next().unwrap_or_default().split_whitespace();
    fields.skip(11).take(2).filter_map(|ticks| ticks.parse::<u64>().ok()).sum()
}

fn loopback_bytes() -> Option<u64> {
    std::fs::read_to_string("/proc/net/dev").ok()?.split_once("lo:")?.1.split_whitespace().next()?.parse().ok()
}

impl Observations {
    pub fn nearest(&self, at: Micros) -> Option<&MachineSample> {
        self.machine.iter().min_by_key(|sample| sample.at.abs_diff(at))
    }

    /// The CPU time of a role between two times, to the nearest sample.
    pub fn cpu_seconds(&self, role: &str, from: Micros, to: Micros) -> f64 {
        let by = |at| self.nearest(at).and_then(|sample| sample.cpu_seconds.get(role)).copied().unwrap_or(0.0);
        by(to) - by(from)
    }

    /// The most memory that a role had between two times.
    pub fn peak_memory(&self, role: &str, from: Micros, to: Micros) -> u64 {
        let samples = self.machine.iter().filter(|sample| (from..=to).contains(&sample.at));
        samples.filter_map(|sample| sample.memory_bytes.get(role)).copied().max().unwrap_or(0)
    }

    /// How much each of a role's metrics grew. A node that restarts begins again at zero, so falls are not counted.
    pub fn metrics_growth(&self, role: &str) -> Counters {
        let counters = self.data.iter().filter_map(|sample| sample.metrics.get(role)).collect();
        let mut grown = growth(counters);
        grown.retain(|name, _| {
            ["_total", "_sum", "_count"]
                .iter()
                .any(|end| name.split('{').next().is_some_and(|name| name.ends_with(end)))
        });
        grown
    }

    /// How many calls of each method a role answered in a second, between the samples nearest to two times.
    pub fn calls_per_second(&self, role: &str, from: Micros, to: Micros) -> Counters {
        let nearest = |at: Micros| self.data.iter().map(|sample| sample.at).min_by_key(|it| it.abs_diff(at));
        let Some((from, to)) = nearest(from).zip(nearest(to)) else { return Counters::new() };
        let samples = self.data.iter().filter(|sample| (from..=to).contains(&sample.at));
        let rate = |(series, calls): (String, f64)| {
            let method = series.strip_prefix("silt_rpc_calls_total{method=\"")?.split('"').next()?;
            (calls > 0.0).then(|| (method.to_owned(), calls / ((to - from) as f64 / 1e6)))
        };
        growth(samples.filter_map(|sample| sample.metrics.get(role)).collect()).into_iter().filter_map(rate).collect()
    }

    pub fn store_growth(&self) -> Counters {
        growth(self.data.iter().map(|sample| &sample.store).filter(|stats| !stats.is_empty()).collect())
    }

    /// The time between the first and last samples of the store.
    pub fn data_seconds(&self) -> f64 {
        self.data.first().zip(self.data.last()).map_or(0.0, |(first, last)| (last.at - first.at) as f64 / 1e6)
    }
}

fn growth(samples: Vec<&Counters>) -> Counters {
    let mut grown = Counters::new();
    for pair in samples.windows(2) {
        for (name, value) in pair[1] {
            *grown.entry(name.clone()).or_default() += (value - pair[0].get(name).unwrap_or(&0.0)).max(0.0);
        }
    }
    grown
}

/// The sum of a metric over those of its series whose labels contain `labels`.
pub fn total(counters: &Counters, name: &str, labels: &str) -> f64 {
    let series =
        counters.iter().filter(|(series, _)| series.split('{').next() == Some(name) && series.contains(labels));
    series.fold(0.0, |sum, (_, value)| sum + value)
}
