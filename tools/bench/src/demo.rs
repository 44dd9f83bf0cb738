//! `silt demo`: a cluster with a small live stream, to be poked at until Ctrl-C.

use std::io::{IsTerminal, Write};
use std::process::Stdio;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use tokio::time::Instant;

use crate::cluster::{Cluster, ClusterArgs};
use crate::cores::Cores;
use crate::demo_console;
use crate::drive::{DriverState, preload};
use crate::fleet::Fleet;
use crate::history::NEVER;
use crate::plan::{Driver, Plan, Size};
use crate::workload::{SECOND, Workload};

/// `games`, `items`, `players` and one numbered table, which the dashboards need. The benchmark's others are only filler.
const TABLES: u32 = 4;

#[derive(Clone, Debug, clap::Args)]
pub struct DemoArgs {
    /// Changes a second
    #[arg(long, value_name = "N", default_value_t = 800, value_parser = clap::value_parser!(u32).range(10..))]
    rate: u32,
    /// Only print the console's address, and open no browser
    #[arg(long)]
    no_browser: bool,
    #[command(flatten)]
    cluster: ClusterArgs,
}

pub fn demo(args: DemoArgs) -> anyhow::Result<()> {
    // The demo writes to tables with everyday names, and stops its cluster at the end.
    if let Some(dir) = &args.cluster.dir {
        ensure!(
            !dir.join("cluster.json").exists(),
            "{} already has a cluster; the demo needs one of its own",
            dir.display()
        );
    }
    let outcome = crate::until_interrupted(&Cores::default(), show(args))?;
    println!("\nThe cluster has stopped.");
    outcome.unwrap_or(Ok(()))
}

async fn show(args: DemoArgs) -> anyhow::Result<()> {
    let mut plan = Plan { dashboards_per_second: 1.0, ..Plan::new(Size::Smoke, rand::random()) };
    plan.shape.tables = TABLES;
    plan.resize(plan.shape.orders, args.rate.into());
    println!("Starting 3 log, 2 delta and {} query nodes on the S3 emulator", args.cluster.query_nodes.unwrap_or(2));
    let cluster = Cluster::new(&args.cluster, 2, Cores::default())?;
    cluster.up(&[]).await?;
    let console = demo_console::listen(&cluster).await?;
    let console_url = format!("http://{}", console.local_addr()?);
    let advice = things_to_try(&cluster, &console_url)?;

    println!("Loading {} orders and a million players", plan.shape.orders);
    let workload = Arc::new(Workload::new(plan.shape.clone()));
    let fleet = Arc::new(Fleet::new(cluster.last_status().sql_addresses(), Duration::from_secs(3)));
    preload::load(&workload, &fleet, Driver::ONLY, 2, None).await?;
    println!("{advice}");
    if !args.no_browser && std::io::stdout().is_terminal() {
        open_browser(&console_url);
    }

    let run = DriverState::new(plan, workload, fleet, Instant::now(), NEVER);
    let report = async {
        loop {
            run.sleep_until(run.now() + 3 * SECOND).await;
            let nodes = cluster.status().await?;
            run.fleet.set(nodes.sql_addresses());
            let absent = nodes.nodes.iter().filter(|node| node.state != "up");
            let absent: String = absent.map(|node| format!(" | {} is {}", node.name, node.state)).collect();
            show_status(&format!("{}{absent}", run.progress_line()));
            run.history.lock().forget();
        }
    };
    tokio::select! {
        () = run.drive(Driver::ONLY) => Ok(()),
        failed = report => failed,
        never = demo_console::serve(console, &cluster) => match never {},
    }
}

/// If that cannot be done, the user still has the address. Ctrl-C must not reach the browser.
fn open_browser(url: &str) {
    let mut command = tokio::process::Command::new(if cfg!(target_os = "macos") { "open" } else { "xdg-open" });
    command.arg(url).stdin(Stdio::null()).stdout(Stdio::null()).stderr(Stdio::null()).process_group(0).spawn().ok();
}

/// On a terminal, each status takes the place of the last, so that the instructions stay in view.
fn show_status(line: &str) {
    const CLEAR_LINE: &str = "\r\x1b[K";
    const WRAPPING_OFF: &str = "\x1b[?7l";
    const WRAPPING_ON: &str = "\x1b[?7h";
    let mut output = std::io::stdout();
    if output.is_terminal() {
        print!("{CLEAR_LINE}{WRAPPING_OFF}{line}{WRAPPING_ON}");
        output.flush().ok();
    } else {
        println!("{line}");
    }
}

fn things_to_try(cluster: &Cluster, console_url: &str) -> anyhow::Result<String> {
    let status = cluster.last_status();
    let query = status.nodes.iter().find(|node| node.sql.is_some()).context("there is no query node")?;
    let (host, port) = query.sql.as_deref().and_then(|address| address.rsplit_once(':')).unwrap_or_default();
    let victim = status.victim("delta")?;
    let (silt, dir, name, pid) = (cluster.silt.display(), cluster.dir.display(), &victim.name, victim.pid.unwrap_or(0));
    Ok(format!(
        "
Orders are streaming in. See them in the console, at {console_url}, or in another terminal:

  psql -h {host} -p {port} -U silt silt

Watch them change:
  SELECT status, count(*), sum(amount_cents) FROM orders GROUP BY 1 ORDER BY 1 \\watch 1
  SELECT title, sum(amount_cents) FROM orders JOIN games USING (game_id) GROUP BY 1 ORDER BY 2 DESC LIMIT 5;
See the delta being folded into Parquet:
  SELECT * FROM silt.tables WHERE name = 'orders' \\watch 1
Kill a node, and bring it back:
  kill -9 {pid}
  {silt} start --dir {dir} {name}
Add query nodes:
  {silt} scale --dir {dir} 4
  {silt} status --dir {dir}

The first node's metrics are at http://{}/metrics. Ctrl-C stops everything.
",
        query.http
    ))
}
