//! What the cluster uses while it is measured, from `/proc`, `/metrics`, the emulator and `silt.tables`.
//!
//! Watching never fails a run: what cannot be read, from a remote cluster or a dead node, is left out.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::cluster::{Cluster, Counters};
use crate::drive::Run;
use crate::workload::{Micros, SECOND};

/// Linux reports CPU time in hundredths of a second on every platform.
const TICKS_A_SECOND: f64 = 100.0;

#[derive(Default)]
pub struct Observations {
    pub machine: Vec<MachineSample>,
    pub data: Vec<DataSample>,
}

/// By role, where the driver and the emulator count as roles.
pub struct MachineSample {
    pub at: Micros,
    /// So far, processes that have died included.
    pub cpu_seconds: BTreeMap<String, f64>,
    pub memory_bytes: BTreeMap<String, u64>,
    pub loopback_bytes: u64,
}

pub struct DataSample {
    pub at: Micros,
    pub tables: Option<Tables>,
    pub store: Counters,
    pub metrics: BTreeMap<String, Counters>,
}

#[derive(Clone, Copy, Default)]
pub struct Tables {
    pub live_rows: u64,
    pub delta_bytes: u64,
    pub orders_delta_bytes: u64,
    pub orders_base_bytes: u64,
}

/// Samples from the end of the warm-up to the end of the run.
pub async fn watch(run: &Run, cluster: Option<&Cluster>) -> Observations {
    let mut ticks = BTreeMap::new();
    let machine = every(run, SECOND, async || sample_machine(run.now(), cluster, &mut ticks));
    let data = every(run, 10 * SECOND, async || sample_data(run, cluster).await);
    let (machine, data) = tokio::join!(machine, data);
    Observations { machine, data }
}

async fn every<T>(run: &Run, interval: Micros, mut sample: impl AsyncFnMut() -> T) -> Vec<T> {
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

fn sample_machine(at: Micros, cluster: Option<&Cluster>, ticks: &mut BTreeMap<(String, i32), u64>) -> MachineSample {
    let status = cluster.map(Cluster::last_status).unwrap_or_default();
    let nodes = status.nodes.into_iter().map(|node| (node.role, node.pid));
    let others = [("emulator", status.emulator.and_then(|e| e.pid)), ("driver", Some(std::process::id() as i32))];
    let mut memory_bytes = BTreeMap::new();
    for (role, pid) in nodes.chain(others.map(|(role, pid)| (role.to_owned(), pid))) {
        if let Some((pid, used)) = pid.and_then(|pid| Some((pid, Process::read(pid)?))) {
            *memory_bytes.entry(role.clone()).or_default() += used.memory_bytes;
            ticks.insert((role, pid), used.cpu_ticks);
        }
    }
    let mut cpu_seconds = BTreeMap::new();
    for ((role, _), &ticks) in &*ticks {
        *cpu_seconds.entry(role.clone()).or_default() += ticks as f64 / TICKS_A_SECOND;
    }
    MachineSample { at, cpu_seconds, memory_bytes, loopback_bytes: loopback_bytes().unwrap_or(0) }
}

async fn sample_data(run: &Run, cluster: Option<&Cluster>) -> DataSample {
    let at = run.now();
    let (store, metrics) = match cluster {
        Some(cluster) => (cluster.store_stats().await.unwrap_or_default(), cluster.metrics().await),
        None => Default::default(),
    };
    let tables = tokio::time::timeout(Duration::from_secs(5), Tables::read(&run.fleet)).await;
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
    memory_bytes: u64,
}

impl Process {
    fn read(pid: i32) -> Option<Process> {
        let stat = std::fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
        // User and system time are the 12th and 13th fields after the name, which may itself have spaces.
        let times = stat.rsplit_once(')')?.1.split_whitespace().skip(11).take(2);
        let status = std::fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
        let resident_kib: u64 = status.split_once("VmRSS:")?.1.split_whitespace().next()?.parse().ok()?;
        Some(Process {
            cpu_ticks: times.filter_map(|ticks| ticks.parse::<u64>().ok()).sum(),
            memory_bytes: resident_kib << 10,
        })
    }
}

fn loopback_bytes() -> Option<u64> {
    std::fs::read_to_string("/proc/net/dev").ok()?.split_once("lo:")?.1.split_whitespace().next()?.parse().ok()
}

impl Observations {
    /// The CPU time of a role between two times, to the nearest sample.
    pub fn cpu_seconds(&self, role: &str, from: Micros, to: Micros) -> f64 {
        let by = |at: Micros| {
            let nearest = self.machine.iter().min_by_key(|sample| sample.at.abs_diff(at));
            nearest.and_then(|sample| sample.cpu_seconds.get(role)).copied().unwrap_or(0.0)
        };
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
