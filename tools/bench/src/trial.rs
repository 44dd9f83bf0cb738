//! One run from start to finish: start a cluster, load it, drive it, read it back, stop it, and check.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::{Context, ensure};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::args::Args;
use crate::cluster::Cluster;
use crate::cores::Cores;
use crate::drive::bulk::{self, Bucket};
use crate::drive::preload::{self, Loaded};
use crate::drive::{DriverState, ending, views};
use crate::fleet::Fleet;
use crate::history::{History, NEVER, Write};
use crate::plan::{Driver, Plan, Side, Size};
use crate::report::{Evidence, Report};
use crate::side::{self, Script};
use crate::watch::{self, Observations, Watched};
use crate::workload::{Micros, SECOND, Workload};

const QUERY_NODES: u32 = 4;
/// The query nodes' part of the 48 GiB that a full run allows all nodes, whatever the machine has.
const QUERY_MEMORY_BYTES: u64 = 30 << 30;
/// Time for 800 sources to connect before the first of them is due.
const HEAD_START: Duration = Duration::from_secs(1);

/// What one driver saw, to be judged later with what the others did.
#[derive(Serialize, Deserialize)]
pub struct Record {
    pub plan: Plan,
    pub history: History,
    #[serde(default)]
    pub observations: Observations,
}

/// A database to run against, and its processes if they are ours.
struct Target {
    cluster: Option<Cluster>,
    fleet: Arc<Fleet>,
    workload: Arc<Workload>,
}

impl Target {
    async fn open(args: &Args, plan: &Plan, cores: &Cores, will_load: bool) -> anyhow::Result<Target> {
        let (mut cluster, mut addresses) = (None, args.connect.clone());
        if addresses.is_empty() {
            let query_nodes = match plan.fleets.first() {
                Some(first) => first.nodes,
                _ if plan.side == Some(Side::SlowNode) => QUERY_NODES + 1,
                _ if plan.side == Some(Side::Peak) => 6,
                _ if plan.size == Size::Smoke => 2,
                _ if plan.side == Some(Side::Model) => plan.cores_in_proportion(),
                _ => QUERY_NODES,
            };
            let cluster = cluster.insert(Cluster::new(&args.cluster, query_nodes, cores.clone())?);
            let memory_bytes = match (plan.size, plan.side) {
                (Size::Smoke, _) => None,
                (_, Some(Side::Model)) => Some(side::model::MEMORY_BYTES_A_CORE * u64::from(query_nodes)),
                (size, _) => (size == Size::Full && args.cluster.silt.is_none()).then_some(QUERY_MEMORY_BYTES),
            };
            if let Some(memory_bytes) = memory_bytes {
                cluster.share_query_memory(memory_bytes, args.cluster.query_nodes.unwrap_or(query_nodes));
            }
            if will_load && cluster.exists() {
                let require_no_tables = async |addresses: Vec<String>| {
                    ensure!(!addresses.is_empty(), "no query node is up");
                    preload::require_no_tables(&Fleet::new(addresses, Duration::from_secs(60))).await
                };
                cluster.inspect(require_no_tables).await?;
            }
            let mut options = side::cluster_options(plan);
            options.extend(args.bulk_load.then(|| format!("--allow-location={}", bulk::LOCATION)));
            cluster.up(&options).await?;
            addresses = cluster.last_status().sql_addresses();
            ensure!(!addresses.is_empty(), "no query node is up");
        }
        // Where nothing is meant to fail, a slow probe is only a busy node.
        let patience = match plan.side {
            Some(Side::Peak) => 1000,
            Some(Side::Elastic | Side::Rescale | Side::Failure) => 1500,
            _ => 60_000,
        };
        let fleet = Arc::new(Fleet::new(addresses, Duration::from_millis(patience)));
        Ok(Target { cluster, fleet, workload: Arc::new(Workload::new(plan.shape.clone())) })
    }

    async fn load(&self, args: &Args) -> anyhow::Result<Loaded> {
        let driver = args.driver.unwrap_or(Driver::ONLY);
        let mut bucket = None;
        if args.bulk_load {
            let own = self.cluster.as_ref().and_then(|cluster| Some(cluster.last_status().emulator?.url));
            let url = own.or_else(|| args.emulator.clone()).context("--bulk-load needs the emulator as its store")?;
            bucket = Some(Bucket::create(&url).await.context("making a bucket for the orders")?);
        }
        let connections = args.load_connections.into();
        let loaded = preload::load(&self.workload, &self.fleet, driver, connections, bucket.as_ref()).await?;
        eprintln!("Loaded {loaded}");
        Ok(loaded)
    }

    /// Moves the plan past whatever an earlier run played of the stream, and returns that as a driver's history.
    async fn resume(&self, plan: &mut Plan, driver: Driver) -> anyhow::Result<History> {
        let played = ending::progress(&self.workload, &self.fleet).await?;
        ensure!(!played.is_empty(), "the database was not loaded for {} sources", plan.shape.sources);
        let reached = (0..).zip(&played).map(|(source, &sequence)| self.workload.due(source, sequence)).max();
        plan.resumed_at = reached.unwrap_or(0).next_multiple_of(SECOND);
        plan.warm_up += plan.resumed_at;
        let long_ago = Write { changes: 0, sent: Some(0), acknowledged: Some(0) };
        let own = |(source, &count)| vec![long_ago; if driver.takes(source) { count as usize } else { 0 }];
        Ok(History { writes: (0..).zip(&played).map(own).collect(), ..History::default() })
    }

    fn begin(&self, args: &Args, plan: &Plan, earlier: History) -> anyhow::Result<Arc<DriverState>> {
        let from_now = |at| (SystemTime::UNIX_EPOCH + Duration::from_secs(at)).duration_since(SystemTime::now());
        let wait = args.start_at.map_or(Ok(HEAD_START), from_now).context("--start-at has passed")?;
        let began = Instant::now() + wait - Duration::from_micros(plan.resumed_at);
        let end = if side::ends_by_itself(plan) { NEVER } else { plan.measured_period().end };
        let run = DriverState::new(plan.clone(), self.workload.clone(), self.fleet.clone(), began, end);
        *run.history.lock() = earlier;
        Ok(run)
    }

    fn watched<'a>(&'a self, args: &'a Args) -> Watched<'a> {
        self.cluster.as_ref().map_or(Watched::Remote { emulator_url: args.emulator.as_deref() }, Watched::Own)
    }
}

pub async fn load_only(args: &Args, plan: &Plan, cores: &Cores) -> anyhow::Result<Loaded> {
    Target::open(args, plan, cores, args.driver.is_none_or(|it| it.index == 0)).await?.load(args).await
}

/// Plays one driver's part in a run on a cluster that is already loaded. The first driver also watches it.
pub async fn record(args: &Args, mut plan: Plan, cores: &Cores, file: &Path) -> anyhow::Result<()> {
    let (target, driver) = (Target::open(args, &plan, cores, false).await?, args.driver.unwrap_or(Driver::ONLY));
    let earlier = target.resume(&mut plan, driver).await?;
    let run = target.begin(args, &plan, earlier)?;
    let watch =
        async { if driver.index == 0 { watch::watch(&run, target.watched(args)).await } else { <_>::default() } };
    let ((), observations) = with_progress(&run, async { tokio::join!(run.drive(driver), watch) }).await;
    let history = History { clock_error: args.clock_error_ms * 1000, ..std::mem::take(&mut *run.history.lock()) };
    Ok(std::fs::write(file, serde_json::to_vec(&Record { plan, history, observations })?)?)
}

/// Judges the records of a run's drivers together.
pub async fn judge(args: &Args, files: &[PathBuf]) -> anyhow::Result<Report> {
    let read = |file: &PathBuf| -> anyhow::Result<Record> {
        let parse = || anyhow::Ok(serde_json::from_slice(&std::fs::read(file)?)?);
        parse().with_context(|| format!("cannot read {}", file.display()))
    };
    let Record { plan, mut history, mut observations } = read(&files[0])?;
    for file in &files[1..] {
        let other = read(file)?;
        ensure!(other.plan == plan, "{} is from another run than {}", file.display(), files[0].display());
        history.merge(other.history)?;
        if observations.data.is_empty() {
            observations = other.observations;
        }
    }
    ensure!(history.writes.len() == plan.shape.sources as usize, "the records are not of this plan's sources");
    // A frozen copy has no writes at all.
    let idle = history.writes.iter().filter(|writes| writes.is_empty()).count();
    ensure!([0, history.writes.len()].contains(&idle), "a driver's record is missing");
    let workload = Arc::new(Workload::new(plan.shape.clone()));
    if !args.connect.is_empty() {
        let fleet = Arc::new(Fleet::new(args.connect.clone(), Duration::from_secs(60)));
        history.ending = Some(ending::read(&workload, &fleet, plan.compare_one_in).await?);
    }
    conclude(plan, workload, history, observations, Script::default()).await
}

pub async fn run(args: &Args, mut plan: Plan, cores: &Cores) -> anyhow::Result<Report> {
    eprintln!("{plan}");
    let target = Target::open(args, &plan, cores, !args.skip_load).await?;
    let loaded = if args.skip_load { None } else { Some(target.load(args).await?) };
    let mut earlier = target.resume(&mut plan, Driver::ONLY).await?;
    // `slope` first measures the stream without them, and `model` first ages its table.
    if !matches!(plan.side, Some(Side::Slope | Side::Model)) {
        views::declare(&plan, &target.fleet).await?;
    }
    let (cluster, connections) = (target.cluster.as_ref(), args.load_connections.into());
    earlier.answers = side::prepare(&plan, &target.workload, &target.fleet, cluster, connections).await?;
    if plan.side == Some(Side::Model) {
        views::declare(&plan, &target.fleet).await?;
    }

    let run = target.begin(args, &plan, earlier)?;
    let script = async {
        let script = side::perform(&run, target.cluster.as_ref()).await;
        // A script that could not do its part ends the run, whose answers are still checked.
        script.inspect_err(|_| run.end_at(run.now().max(plan.warm_up + SECOND))).unwrap_or_else(Script::failed)
    };
    let all = async { tokio::join!(run.drive(Driver::ONLY), watch::watch(&run, target.watched(args)), script) };
    let ((), observations, mut script) = with_progress(&run, all).await;
    script.excused.extend(args.faults.iter().map(|span| plan.resumed_at + span.start..plan.resumed_at + span.end));
    plan.measured = run.end().saturating_sub(plan.warm_up);

    let Target { cluster, fleet, workload } = target;
    let (mut history, mut unread) = (std::mem::take(&mut *run.history.lock()), None);
    if !args.skip_tables {
        eprintln!("Reading every table back");
        unread = ending::read(&workload, &fleet, plan.compare_one_in)
            .await
            .map(|ending| history.ending = Some(ending))
            .err();
    }
    drop(cluster);
    let mut report = Report { preload: loaded, ..conclude(plan, workload, history, observations, script).await? };
    if let Some(error) = unread {
        (report.valid, report.rules[0].passed) = (false, false);
        report.rules[0].detail += &format!("; {error:#}");
    }
    Ok(report)
}

async fn conclude(
    plan: Plan,
    workload: Arc<Workload>,
    history: History,
    observations: Observations,
    script: Script,
) -> anyhow::Result<Report> {
    eprintln!("Checking {} answers", history.answers.len());
    let check = move || {
        let findings = crate::check::check(&workload, &history, plan.check_one_in);
        let Script { excused, stretches, judge } = script;
        let evidence =
            Evidence { plan: &plan, workload: &workload, history: &history, observations: &observations, excused };
        let mut report = Report::new(&evidence, findings);
        report.stretches = stretches.into_iter().map(|stretch| stretch.figures(&evidence)).collect();
        report.targets.extend(judge.into_iter().flat_map(|judge| judge(&evidence)));
        report
    };
    Ok(tokio::task::spawn_blocking(check).await?)
}

async fn with_progress<T>(run: &DriverState, work: impl Future<Output = T>) -> T {
    const INTERVAL: Micros = 5 * SECOND;
    let tell = async {
        loop {
            run.sleep_until((run.now().max(run.plan.resumed_at) / INTERVAL + 1) * INTERVAL).await;
            eprintln!("{}", run.progress_line());
        }
    };
    tokio::select! {
        result = work => result,
        never = tell => never,
    }
}
