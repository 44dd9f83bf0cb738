//! Breaks a real cluster under load, and checks what its clients saw against each promise.
//!
//! It shares no code with the engine. It knows only the `silt` commands, signals, the network and SQL.
//!
//! | promise | checked by |
//! |---|---|
//! | An acknowledged write survives, and a refused one leaves no trace | `workload::feed_check`, and all rows at the end |
//! | A query sees every earlier write, on any node | `workload::feed_check`, `workload::registers` |
//! | A query reads one snapshot, with one version of each key | `workload::feed_check`, `workload::transfers` |
//! | Racing updates lose nothing | `workload::registers`, `workload::transfers` |
//! | Schema changes are ordered with writes and rewrites | `workload::alterations` |
//! | A snapshot, a clone and a restored table have the rows of their time | `workload::snapshots` |
//! | A rollup changes no answer, and comes back after any fault | `workload::rollups` |
//! | Every error says what to do, and no request waits for ever | `client` |
//! | No fault ends a node, and all catch up once the faults stop | `cluster` |

mod client;
mod cluster;
mod faults;
mod history;
mod linearizable;
mod network;
mod workload;

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use tokio::time::{Instant, sleep, timeout};

use crate::client::ClientContext;
use crate::cluster::{Cluster, Node, PATIENCE};
use crate::faults::Faults;
use crate::history::History;

/// So that folds, compactions, splits, checkpoints and collection all happen many times a minute.
const HURRIED: &[&str] = &[
    "log.bootstrap.rules.chunk_rows=2000",
    "log.bootstrap.rules.compact_dead_rows=50",
    "delta.chunk_memory_bytes=2000000",
    "fold.scheduler_interval=200ms",
    "fold.min_fold_bytes=2000",
    "fold.fold_interval=1500ms",
    "fold.min_bitmap_tombstones=20",
    "fold.min_dead_bytes=1000",
    "fold.fan_in=3",
    "fold.small_tablet_bytes=2000",
    "fold.split_rows=1000",
    "fold.max_tablets=8",
    "fold.warm_timeout=200ms",
    "fold.checkpoint_interval=3s",
    "fold.horizon_lag=1500ms",
    "fold.gc_interval=1s",
    "fold.sweep_interval=10s",
    "fold.lost_after=4s",
    "history.retention=5s",
    "log.segment_bytes=1000000",
    "log.tail_bytes=1000000",
    "log.retention_bytes=0",
];

#[derive(clap::Args)]
pub struct Args {
    /// For how long to inflict faults
    #[arg(long, default_value_t = 120)]
    seconds: u64,
    /// Decides the faults and the clients' choices, but not the timing [default: a new one]
    #[arg(long)]
    seed: Option<u64>,
    /// The most faults at a time
    #[arg(long, default_value_t = 3)]
    at_once: u64,
    /// An empty folder for the nodes' data and logs, and for history.jsonl
    #[arg(long)]
    dir: PathBuf,
    // Off by default, so that much background work meets the faults of a short run. It gains a test of the settings
    // that users have, so turn it on for some runs of a series, as journal/chaos-and-fuzzing.md does. Whether it finds
    // other bugs was not measured.
    /// Run the nodes with their default settings, in place of ones that hurry all background work
    #[arg(long)]
    unhurried: bool,
}

/// Replaces this process with one in private namespaces, and fails if any promise was broken.
pub async fn run(args: Args) -> Result<()> {
    network::isolate()?;
    std::fs::create_dir_all(&args.dir)?;
    ensure!(std::fs::read_dir(&args.dir)?.next().is_none(), "{} is not empty", args.dir.display());
    let seed = args.seed.unwrap_or_else(rand::random);
    println!("seed {seed}");

    let history = Arc::new(History::create(&args.dir.join("history.jsonl"))?);
    tokio::select! {
        outcome = torment(&args, seed, &history) => outcome.unwrap_or_else(|error| history.violation(format!("{error:#}"))),
        _ = tokio::signal::ctrl_c() => bail!("interrupted"),
    }
    let counts = history.finish()?;
    let kinds: Vec<_> = counts.faults.iter().map(|(kind, count)| format!("{count} {kind}")).collect();
    println!("{} faults: {}", counts.faults.values().sum::<u64>(), kinds.join(", "));
    println!("{} requests acknowledged, {} refused, {} unknown", counts.acknowledged, counts.refused, counts.unknown);
    ensure!(counts.violations.is_empty(), "a promise was broken; the record is in {}", args.dir.display());
    println!("every promise held");
    Ok(())
}

async fn torment(args: &Args, seed: u64, history: &Arc<History>) -> Result<()> {
    let mut options = vec!["--cache-size=256MB".to_owned()];
    options.extend(HURRIED.iter().filter(|_| !args.unhurried).map(|setting| format!("--set={setting}")));
    let cluster = Cluster::start(&args.dir, seed, &options).await?;
    let run = ClientContext {
        seed,
        history: history.clone(),
        addresses: cluster.sql_addresses().into(),
        stop: <_>::default(),
    };
    timeout(PATIENCE, workload::create_tables(&run)).await.context("the tables could not be made")?;

    let faults = async {
        let until = Instant::now() + Duration::from_secs(args.seconds);
        Faults::inflict(&cluster, history, seed, args.at_once, until).await?;
        tokio::time::sleep_until(until).await;
        cluster.wait_until_whole().await?;
        run.stop.cancel();
        sleep(PATIENCE).await;
        bail!("the clients could not finish in {PATIENCE:?} after the last fault")
    };
    let deaths = async {
        loop {
            sleep(Duration::from_secs(1)).await;
            cluster.nodes.iter().try_for_each(Node::check_alive)?;
        }
    };
    tokio::select! {
        violations = workload::run_all(&run) => violations.into_iter().for_each(|what| history.violation(what)),
        failure = faults => return failure,
        failure = deaths => return failure,
    }
    cluster.nodes.iter().try_for_each(Node::check_alive)
}
