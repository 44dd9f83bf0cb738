//! The Lanternfall benchmark: dashboards over a table that is rewritten 400,000 times a second, with every answer
//! checked exactly. `docs/benchmark.md` defines it.
//!
//! It is a plain PostgreSQL client and shares no code with the engine, so that the two cannot share a mistake.
//!
//! ```text
//! workload ──▶ drive ──▶ history ──▶ check ──▶ report
//!     └────────────────────────────────┘
//! ```
//!
//! `workload` makes every row, change and tile from the seed. `drive` sends them and writes a `history` of what came
//! back. `check` replays the workload against it. `trial` takes one run through those steps, on a `cluster` that it
//! starts and `watch`es; `side` holds the scripts of the side runs. `visits` is a second, smaller workload.

mod args;
mod check;
mod client;
mod cluster;
mod cores;
mod demo;
mod demo_console;
mod device;
mod drive;
mod feed;
mod fleet;
mod history;
mod latency;
mod plan;
mod report;
mod search;
mod side;
mod status;
mod trial;
mod visits;
mod watch;
mod workload;

use anyhow::{bail, ensure};
use nix::sys::resource::{Resource, getrlimit, setrlimit};
use tokio::signal::unix::{SignalKind, signal};

pub use args::Args;
use args::{Rate, Reuse, WorkloadName};
use cores::Cores;
pub use demo::{DemoArgs, demo};
use plan::{Plan, Side};
use report::Report;
use search::Search;

/// Runs `silt bench`. Fails if an answer was wrong, or if a side run failed any of its rules. A headline run that was
/// merely slow says so in its report.
pub fn run(args: Args) -> anyhow::Result<()> {
    let plan = args.plan()?;
    if let Some(folder) = &args.feed {
        return feed::serve(plan, folder);
    }
    let cores = if args.connect.is_empty() { Cores::divide() } else { Cores::default() };
    let cores = if plan.side == Some(Side::Headroom) { cores.with_less_headroom()? } else { cores };
    // The checker's threads start here, so that they do not inherit the driver's few cores.
    rayon::ThreadPoolBuilder::new().build_global()?;
    let Some(outcome) = until_interrupted(&cores, carry_out(&args, plan, &cores))? else { bail!("interrupted") };
    outcome
}

async fn carry_out(args: &Args, plan: Plan, cores: &Cores) -> anyhow::Result<()> {
    if args.workload == WorkloadName::Visits {
        let report = visits::run(args, plan.shape.seed, cores).await?;
        println!("{report}");
        save(args, &report)?;
        ensure!(report.valid, "an answer was wrong, with seed {}", report.model.seed);
        return Ok(());
    }
    if args.load_only {
        eprintln!("{plan}");
        return save(args, &trial::load_only(args, &plan, cores).await?);
    }
    if let Some(file) = &args.record {
        return trial::record(args, plan, cores, file).await;
    }
    let run = async |plan: Plan| {
        let report = match plan.side {
            Some(Side::Slope) => side::slope::at_two_sizes(plan, |plan| trial::run(args, plan, cores)).await,
            _ => trial::run(args, plan, cores).await,
        };
        report.inspect(|report| println!("{report}"))
    };
    let mut report = match args.judge.is_empty() {
        true => run(plan.clone()).await?,
        false => trial::judge(args, &args.judge).await.inspect(|report| println!("{report}"))?,
    };
    save(args, &report)?;
    if args.reuse == Reuse::Both {
        report.without_reuse = Some(Box::new(run(Plan { reuse_aggregates: false, ..plan }).await?));
        save(args, &report)?;
    }
    ensure!(report.answers_are_right(), "rule 1 did not hold, with seed {}", report.plan.shape.seed);
    if let Some(rate) = args.search {
        search_for(rate, &mut report, run).await?;
    } else if report.plan.side.is_some() {
        ensure!(report.passes(), "the side run failed, with seed {}", report.plan.shape.seed);
    }
    save(args, &report)
}

async fn search_for(
    rate: Rate,
    first: &mut Report,
    run: impl AsyncFn(Plan) -> anyhow::Result<Report>,
) -> anyhow::Result<()> {
    let (mut tried, unit) = match rate {
        Rate::Dashboards => (first.plan.dashboards_per_second, "dashboards a second"),
        Rate::Stream => (first.plan.shape.changes_per_second, "changes a second"),
        Rate::Viewers => (f64::from(first.plan.viewers), "viewers"),
    };
    let (mut search, mut passed) = (Search::default(), first.sustains_its_rates());
    while let Some(next) = search.next(tried, passed) {
        let mut plan = Plan { altered: true, ..first.plan.clone() };
        match rate {
            Rate::Dashboards => plan.dashboards_per_second = (next * 100.0).round() / 100.0,
            Rate::Stream => plan.resize(plan.shape.orders, next.round()),
            Rate::Viewers => plan.viewers = next.ceil() as u32,
        }
        let report = run(plan).await?;
        ensure!(report.answers_are_right(), "rule 1 did not hold at {next:.1} {unit}");
        (tried, passed) = (next, report.sustains_its_rates());
    }
    match search.highest_pass {
        Some(highest) => println!("The highest rate that passes is {highest:.1} {unit}."),
        None => println!("No rate passed, down to {tried:.2} {unit}."),
    }
    match rate {
        Rate::Dashboards => first.highest_dashboards_per_second = search.highest_pass,
        Rate::Stream => first.highest_changes_per_second = search.highest_pass,
        Rate::Viewers => first.most_viewers = search.highest_pass.map(f64::ceil),
    }
    Ok(())
}

fn save(args: &Args, report: &impl serde::Serialize) -> anyhow::Result<()> {
    if let Some(file) = &args.json {
        std::fs::write(file, serde_json::to_string_pretty(report)? + "\n")?;
    }
    Ok(())
}

/// Runs `work` on the driver's cores. On a signal it is dropped, which stops its cluster, and the result is `None`.
fn until_interrupted<T>(cores: &Cores, work: impl Future<Output = T>) -> anyhow::Result<Option<T>> {
    // There are over a thousand connections. If the limit cannot be raised, they will say so themselves.
    if let Ok((soft, hard)) = getrlimit(Resource::RLIMIT_NOFILE) {
        let _ = setrlimit(Resource::RLIMIT_NOFILE, hard.min(65_536).max(soft), hard);
    }
    let (mut builder, driver) = (tokio::runtime::Builder::new_multi_thread(), cores.driver.clone());
    if !driver.is_empty() {
        builder.worker_threads(driver.len()).on_thread_start(move || cores::pin_this_thread(&driver));
    }
    let runtime = builder.enable_all().build()?;
    let outcome = runtime.block_on(async {
        let [interrupt, terminate, hangup] =
            [SignalKind::interrupt(), SignalKind::terminate(), SignalKind::hangup()].map(signal);
        let (mut interrupt, mut terminate, mut hangup) = (interrupt?, terminate?, hangup?);
        tokio::select! {
            result = Box::pin(work) => Ok(Some(result)),
            _ = interrupt.recv() => Ok(None),
            _ = terminate.recv() => Ok(None),
            _ = hangup.recv() => Ok(None),
        }
    });
    // The process is about to exit. A shutdown that does not wait would detach threads as they end, and glibc can crash on that.
    std::mem::forget(runtime);
    outcome
}
