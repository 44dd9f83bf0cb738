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
use crate::drive::preload::{self, Loaded};
use crate::drive::{Run, ending};
use crate::fleet::Fleet;
use crate::history::{History, NEVER};
use crate::plan::{Driver, Plan, Side};
use crate::report::{Evidence, Report};
use crate::side::{self, Script};
use crate::watch::{self, Observations};
use crate::workload::{Micros, SECOND, Workload};

const QUERY_NODES: u32 = 4;
/// Time for 800 sources to connect before the first of them is due.
const HEAD_START: Duration = Duration::from_secs(1);

/// What one driver saw, to be judged later with what the others did.
#[derive(Serialize, Deserialize)]
pub struct Record {
    pub plan: Plan,
    pub history: History,
}

/// A database to run against, and its processes if they are ours.
struct Target {
    cluster: Option<Cluster>,
    fleet: Arc<Fleet>,
    workload: Arc<Workload>,
}

impl Target {
    async fn open(args: &Args, plan: &Plan, cores: &Cores) -> anyhow::Result<Target> {
        let (mut cluster, mut addresses) = (None, args.connect.clone());
        if addresses.is_empty() {
            let query_nodes = match plan.side {
                Some(Side::Elastic) => args.fleets[0],
                _ if plan.size == crate::plan::Size::Smoke => 2,
                _ => QUERY_NODES,
            };
            let cluster = cluster.insert(Cluster::new(&args.cluster, query_nodes, cores.clone())?);
            cluster.up(&side::cluster_options(plan)).await?;
            addresses = cluster.last_status().sql_addresses();
            ensure!(!addresses.is_empty(), "no query node is up");
        }
        // Where nothing is meant to fail, a slow probe is only a busy node.
        let patience = if matches!(plan.side, Some(Side::Elastic | Side::Failure)) { 1500 } else { 60_000 };
        let fleet = Arc::new(Fleet::new(addresses, Duration::from_millis(patience)));
        Ok(Target { cluster, fleet, workload: Arc::new(Workload::new(plan.shape.clone())) })
    }

    async fn load(&self, args: &Args) -> anyhow::Result<Loaded> {
        let driver = args.driver.unwrap_or(Driver::ONLY);
        let loaded = preload::load(&self.workload, &self.fleet, driver, args.load_connections.into()).await?;
        eprintln!("Loaded {loaded}");
        Ok(loaded)
    }
}

pub async fn load_only(args: &Args, plan: &Plan, cores: &Cores) -> anyhow::Result<Loaded> {
    Target::open(args, plan, cores).await?.load(args).await
}

/// Plays one driver's part in a run on a cluster that is already loaded.
pub async fn record(args: &Args, plan: Plan, cores: &Cores, file: &Path) -> anyhow::Result<()> {
    let Target { fleet, workload, .. } = Target::open(args, &plan, cores).await?;
    let start = SystemTime::UNIX_EPOCH + Duration::from_secs(args.start_at.context("--record needs --start-at")?);
    let began = Instant::now() + start.duration_since(SystemTime::now()).context("--start-at has passed")?;
    let run = Run::new(plan.clone(), workload, fleet, began, plan.measured_period().end);
    with_progress(&run, run.drive(args.driver.unwrap_or(Driver::ONLY))).await;
    let history = History { clock_error: args.clock_error_ms * 1000, ..std::mem::take(&mut *run.history.lock()) };
    Ok(std::fs::write(file, serde_json::to_vec(&Record { plan, history })?)?)
}

/// Judges the records of a run's drivers together.
pub async fn judge(args: &Args, files: &[PathBuf]) -> anyhow::Result<Report> {
    let read = |file: &PathBuf| -> anyhow::Result<Record> {
        let parse = || anyhow::Ok(serde_json::from_slice(&std::fs::read(file)?)?);
        parse().with_context(|| format!("cannot read {}", file.display()))
    };
    let Record { plan, mut history } = read(&files[0])?;
    for file in &files[1..] {
        let other = read(file)?;
        ensure!(other.plan == plan, "{} is from another run than {}", file.display(), files[0].display());
        history.merge(other.history)?;
    }
    ensure!(history.writes.len() == plan.shape.sources as usize, "the records are not of this plan's sources");
    // A frozen copy has no writes at all.
    let idle = history.writes.iter().filter(|writes| writes.is_empty()).count();
    ensure!([0, history.writes.len()].contains(&idle), "a driver's record is missing");
    let workload = Arc::new(Workload::new(plan.shape.clone()));
    if !args.connect.is_empty() {
        let fleet = Arc::new(Fleet::new(args.connect.clone(), Duration::from_secs(60)));
        history.ending = Some(ending::read(&workload, &fleet).await?);
    }
    conclude(plan, workload, history, Observations::default(), Script::default()).await
}

pub async fn run(args: &Args, mut plan: Plan, cores: &Cores) -> anyhow::Result<Report> {
    eprintln!("{plan}");
    let target = Target::open(args, &plan, cores).await?;
    let loaded = if args.skip_load { None } else { Some(target.load(args).await?) };
    let Target { cluster, fleet, workload } = target;
    side::prepare(&plan, &fleet, cluster.as_ref()).await?;

    let end = if side::ends_by_itself(&plan) { NEVER } else { plan.measured_period().end };
    let run = Run::new(plan.clone(), workload.clone(), fleet.clone(), Instant::now() + HEAD_START, end);
    let script = async {
        let script = side::perform(&run, cluster.as_ref(), &args.fleets).await;
        // A script that could not do its part ends the run, whose answers are still checked.
        script.inspect_err(|_| run.end_at(run.now().max(plan.warm_up + SECOND))).unwrap_or_else(Script::failed)
    };
    let all = async { tokio::join!(run.drive(Driver::ONLY), watch::watch(&run, cluster.as_ref()), script) };
    let ((), observations, script) = with_progress(&run, all).await;
    plan.measured = run.end().saturating_sub(plan.warm_up);

    eprintln!("Reading every table back");
    let mut history = std::mem::take(&mut *run.history.lock());
    let unread = ending::read(&workload, &fleet).await.map(|ending| history.ending = Some(ending)).err();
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
        let Script { excused, judge } = script;
        let evidence =
            Evidence { plan: &plan, workload: &workload, history: &history, observations: &observations, excused };
        let mut report = Report::new(&evidence, findings);
        report.targets.extend(judge.into_iter().flat_map(|judge| judge(&evidence)));
        report
    };
    Ok(tokio::task::spawn_blocking(check).await?)
}

async fn with_progress<T>(run: &Run, work: impl Future<Output = T>) -> T {
    const INTERVAL: Micros = 5 * SECOND;
    let tell = async {
        loop {
            run.sleep_until((run.now() / INTERVAL + 1) * INTERVAL).await;
            eprintln!("{}", run.progress_line());
        }
    };
    tokio::select! {
        result = work => result,
        never = tell => never,
    }
}
