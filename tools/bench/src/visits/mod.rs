//! The second workload, `visits`: web analytics over a table that is unlike Lanternfall's in every way that an engine could
//! come to rely on. `docs/benchmark.md` defines it.
//!
//! Its key is a random UUID, its files are sorted by a text and by a time that every update changes, and it has long texts,
//! decimals, JSON and nulls. Its queries count distinct texts, group by long ones, outer-join a few rows to the primary key, and
//! follow each visitor through time.
//!
//! [`model`] makes every row from the seed, [`drive`] sends them and records the answers, and [`queries`] computes what each
//! answer should have been, from a [`table`] that replays the stream. Every answer is checked, and so is the whole table at the end.

mod behaviour;
mod drive;
mod model;
mod plan;
mod queries;
mod report;
mod table;
mod totals;

use anyhow::ensure;

use self::drive::{RetryingClient, VisitRun};
use self::plan::VisitPlan;
use self::report::VisitReport;
use crate::args::{Args, Reuse};
use crate::cluster::Cluster;
use crate::cores::Cores;

pub async fn run(args: &Args, seed: u64, cores: &Cores) -> anyhow::Result<VisitReport> {
    let has_other_options = args.run.is_some() || args.search.is_some() || args.load_only || args.skip_load;
    ensure!(
        !has_other_options && args.reuse != Reuse::Both && args.record.is_none() && args.judge.is_empty(),
        "the workload `visits` makes one plain run"
    );
    let plan = VisitPlan::new(args, seed)?;
    eprintln!("Loading {} visits, with seed {seed}", plan.model.preloaded);

    let cluster = args.connect.is_empty().then(|| Cluster::new(&args.cluster, plan.query_nodes, cores.clone()));
    let cluster = cluster.transpose()?;
    let addresses = match &cluster {
        Some(cluster) => cluster.up(&[]).await.map(|()| cluster.last_status().sql_addresses())?,
        None => args.connect.clone(),
    };
    ensure!(!addresses.is_empty(), "no query node is up");
    drive::load(&plan.model, &addresses).await?;

    let mut settings = args.session_setting.clone();
    settings.extend((args.reuse == Reuse::Off).then(|| "silt.reuse_aggregates=off".to_owned()));
    eprintln!("Running for {} s", plan.length().as_secs());
    let history = VisitRun::play(&plan, &addresses, &settings).await?;
    eprintln!("Checking the table, and {} answers", history.answers.len());
    let table = RetryingClient::new(&addresses[0], &[]).read_table().await?;
    drop(cluster);
    Ok(VisitReport::of(&plan, history, table))
}
