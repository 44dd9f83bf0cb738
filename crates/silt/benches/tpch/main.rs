//! Times TPC-H on a running cluster, and on stock DataFusion over Parquet files of the same live rows. `make tpch`
//! runs it.
//!
//! The two take turns, query by query, after one round that warms both. Every answer is compared. DataFusion runs in
//! this process, with the version and the allocator that Silt has.

mod load;
#[path = "../../tests/tpch/workload.rs"]
mod workload;

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use clap::Parser;
use datafusion::arrow::util::display::array_value_to_string;
use datafusion::prelude::{SessionConfig, SessionContext};
use tokio_postgres::{Client, NoTls, SimpleQueryMessage};

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

type Rows = Vec<Vec<String>>;

#[derive(Parser)]
struct Options {
    /// The cluster. Its tables are loaded and changed, unless --parquet is there already
    #[arg(long, default_value = "postgres://silt@127.0.0.1:5432/silt")]
    url: String,
    /// The folder for DataFusion's files
    #[arg(long)]
    parquet: PathBuf,
    #[arg(long, default_value_t = 10.0)]
    scale: f64,
    #[arg(long, default_value_t = 3)]
    rounds: usize,
    /// Only these queries, like 5,18
    #[arg(long, value_delimiter = ',')]
    only: Vec<usize>,
    /// Print Silt's plans and what each operator did
    #[arg(long)]
    explain: bool,
    /// Cargo passes it.
    #[arg(long, hide = true)]
    bench: bool,
}

#[tokio::main]
async fn main() -> Result<()> {
    let options = Options::parse();
    let (view, queries) = workload::queries(workload::parameters(options.scale));
    let silt = connect(&options.url).await?;
    if !options.parquet.exists() {
        load::load(&options).await?;
        rows(&silt, &view).await?;
    }
    // Otherwise a repeated query would time the cache of results.
    rows(&silt, "SET silt.reuse_aggregates = off").await?;
    while rows(&silt, "SELECT count(*) FROM silt.jobs").await? != [["0"]] {
        tokio::time::sleep(Duration::from_secs(1)).await;
    }
    for table in rows(&silt, "SELECT name, live_rows, dead_rows, delta_bytes FROM silt.tables ORDER BY 2").await? {
        println!("{:9} {:>9} live rows, {:>9} dead, {:>10} bytes in the delta", table[0], table[1], table[2], table[3]);
    }

    let stock = SessionContext::new_with_config(with_exact_literals(SessionConfig::new()));
    for table in workload::TABLES {
        stock.register_parquet(table, format!("{}/{table}/", options.parquet.display()), Default::default()).await?;
    }
    stock.sql(&view).await?;

    println!("\nquery   Silt ms, by round | DataFusion ms | ratio of medians");
    let (mut totals, mut ratios) = (vec![[0.0; 2]; options.rounds], Vec::new());
    for (number, sql) in (1..).zip(&queries).filter(|it| options.only.is_empty() || options.only.contains(&it.0)) {
        let mut times = Vec::new();
        for _ in 0..=options.rounds {
            times.push(race(&silt, &stock, sql).await.with_context(|| format!("query {number}"))?);
        }
        totals.iter_mut().zip(&times[1..]).for_each(|(total, time)| *total = [total[0] + time[0], total[1] + time[1]]);
        ratios.push(report(&number.to_string(), &times[1..]));
        if options.explain {
            rows(&silt, &format!("EXPLAIN ANALYZE {sql}")).await?.iter().for_each(|line| println!("{}", line[0]));
        }
    }
    report("all", &totals);
    let mean = ratios.iter().product::<f64>().powf(1.0 / ratios.len() as f64);
    println!("The geometric mean of the ratios is {mean:.2}. Every answer was the same.");
    Ok(())
}

/// DataFusion's one changed setting. In floats, query 6's `0.06 + 0.01` is less than 0.07, and its answer is wrong.
fn with_exact_literals(config: SessionConfig) -> SessionConfig {
    config.set_bool("datafusion.sql_parser.parse_float_as_decimal", true)
}

/// Silt's milliseconds, and DataFusion's.
async fn race(silt: &Client, stock: &SessionContext, sql: &str) -> Result<[f64; 2]> {
    let started = Instant::now();
    let mut ours = rows(silt, sql).await?;
    let between = Instant::now();
    let batches = stock.sql(sql).await?.collect().await?;
    let times = [between - started, between.elapsed()].map(|time| time.as_secs_f64() * 1e3);

    let mut theirs = Rows::new();
    for (batch, row) in batches.iter().flat_map(|batch| (0..batch.num_rows()).map(move |row| (batch, row))) {
        theirs.push(batch.columns().iter().map(|column| array_value_to_string(column, row)).collect::<Result<_, _>>()?);
    }
    ensure!(!ours.is_empty() && ours.len() == theirs.len(), "{} rows, but DataFusion has {}", ours.len(), theirs.len());
    // Rows that tie may come in either order. The test against DuckDB checks the order.
    ours.sort();
    theirs.sort();
    for (ours, theirs) in ours.iter().zip(&theirs) {
        ensure!(ours.iter().zip(theirs).all(|(a, b)| is_same(a, b)), "{ours:?}, but DataFusion has {theirs:?}");
    }
    Ok(times)
}

/// Exactly, except for quotients, which have 16 digits or more here and are cut off after 6 or more in DataFusion.
fn is_same(ours: &str, theirs: &str) -> bool {
    let is_quotient = ours.split_once('.').is_some_and(|(_, places)| places.len() >= 16);
    match (ours.parse::<f64>(), theirs.parse::<f64>()) {
        (Ok(ours), Ok(theirs)) if is_quotient => (ours - theirs).abs() <= 1.1e-6,
        _ => ours == theirs,
    }
}

/// Prints a line of the table, and returns its ratio.
fn report(name: &str, rounds: &[[f64; 2]]) -> f64 {
    let [(ours, our_median), (theirs, their_median)] = [0, 1].map(|side| {
        let mut times = Vec::from_iter(rounds.iter().map(|round| round[side]));
        let shown = String::from_iter(times.iter().map(|time| format!("{time:7.0}")));
        times.sort_by(f64::total_cmp);
        (shown, times[times.len() / 2])
    });
    println!("{name:>4}{ours} |{theirs} | {:.2}", our_median / their_median);
    our_median / their_median
}

async fn connect(url: &str) -> Result<Client> {
    let (client, connection) = tokio_postgres::connect(url, NoTls).await?;
    tokio::spawn(connection);
    Ok(client)
}

async fn rows(client: &Client, sql: &str) -> Result<Rows> {
    let values = |message| match message {
        SimpleQueryMessage::Row(row) => Some((0..row.len()).map(|at| row.get(at).unwrap_or("").to_owned()).collect()),
        _ => None,
    };
    Ok(client.simple_query(sql).await?.into_iter().filter_map(values).collect())
}
