//! The first load: the tables, the small ones' rows, then the orders, a million to a `COPY` or by [bulk loads](super::bulk).
//!
//! Rows are made as they are sent, so the loader holds a megabyte for each connection. Every step is an upsert, and is
//! simply done again if the cluster asks for that.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::Context;
use futures::{StreamExt, TryStreamExt, stream};
use serde::Serialize;
use tokio_util::task::AbortOnDropHandle;

use super::bulk::Bucket;
use crate::client::{Connection, Failure};
use crate::fleet::Fleet;
use crate::plan::Driver;
use crate::workload::Workload;

const IDS_A_COPY: u64 = 1_043_000;
const IDS_A_WRITE: u64 = 4096;
const SMALL_CONNECTIONS: usize = 32;

#[derive(Clone, Debug, Serialize)]
pub struct Loaded {
    pub orders: u64,
    pub orders_seconds: f64,
    pub orders_per_second: f64,
    /// If it was a bulk load: waiting for its objects to be made, which `orders_seconds` leaves out.
    pub upload_seconds: Option<f64>,
    /// Creating all the tables, and filling the smaller ones.
    pub tables_seconds: f64,
    /// Folding what was still in the delta when the last `COPY` returned.
    pub checkpoint_seconds: f64,
}

pub async fn load(
    workload: &Arc<Workload>,
    fleet: &Arc<Fleet>,
    driver: Driver,
    connections: usize,
    bulk: Option<&Bucket>,
) -> anyhow::Result<Loaded> {
    let began = Instant::now();
    if driver.index == 0 {
        load_tables(workload, fleet).await?;
    }
    while driver.index > 0
        && fleet.query("SELECT * FROM progress").await.is_err_and(|error| error.sqlstate() == "42P01")
    {
        tokio::time::sleep(Duration::from_secs(1)).await;
    }
    let tables_seconds = began.elapsed().as_secs_f64();

    let began = Instant::now();
    let (orders, upload_seconds) = match bulk {
        Some(bucket) => {
            let upload = async { bucket.upload(workload, driver, connections).await.context("uploading the orders") };
            let load = async {
                match driver.index {
                    0 => bucket.load(workload, fleet).await.context("loading the orders from their bucket").map(Some),
                    _ => Ok(None),
                }
            };
            let (orders, waited) = tokio::try_join!(upload, load)?;
            (orders, waited.map(|waited| waited.as_secs_f64()))
        }
        None => (copy_orders(workload, fleet, driver, connections, |_| true).await.context("loading orders")?, None),
    };
    let orders_seconds = began.elapsed().as_secs_f64() - upload_seconds.unwrap_or(0.0);

    let began = Instant::now();
    fleet.query("CHECKPOINT").await.context("folding the preload")?;
    let (checkpoint_seconds, orders_per_second) = (began.elapsed().as_secs_f64(), orders as f64 / orders_seconds);
    Ok(Loaded { orders, orders_seconds, orders_per_second, upload_seconds, tables_seconds, checkpoint_seconds })
}

/// Writes the driver's share of the chosen orders as the preload has them, and returns how many those are.
pub(super) async fn copy_orders(
    workload: &Arc<Workload>,
    fleet: &Arc<Fleet>,
    driver: Driver,
    connections: usize,
    is_chosen: impl Fn(u64) -> bool + Clone + Send + Sync + 'static,
) -> anyhow::Result<u64> {
    let copies = (0..workload.preloaded_ids().end.div_ceil(IDS_A_COPY)).filter(|&copy| driver.takes(copy));
    let (began, total) = (Instant::now(), Arc::new(AtomicU64::new(0)));
    let all = in_parallel(copies, connections, |turn, copy| {
        let (workload, fleet, is_chosen, total) = (workload.clone(), fleet.clone(), is_chosen.clone(), total.clone());
        async move {
            let orders = fleet.persist(turn, |connection| copy_once(connection, &workload, copy, &is_chosen)).await?;
            anyhow::Ok(total.fetch_add(orders, Relaxed))
        }
    });
    let tell = async {
        loop {
            tokio::time::sleep(Duration::from_secs(10)).await;
            eprintln!("{:5.0} s {} orders written", began.elapsed().as_secs_f64(), total.load(Relaxed));
        }
    };
    tokio::select! {
        outcome = all => outcome.map(|_| total.load(Relaxed)),
        never = tell => never,
    }
}

pub async fn require_no_tables(fleet: &Fleet) -> anyhow::Result<()> {
    for table in ["orders", "games", "items", "players", "progress"] {
        let is_absent = fleet.query(&format!("SELECT * FROM {table} LIMIT 0")).await.is_err();
        anyhow::ensure!(is_absent, "the database already has a table called {table}; the benchmark needs an empty one");
    }
    Ok(())
}

async fn load_tables(workload: &Arc<Workload>, fleet: &Arc<Fleet>) -> anyhow::Result<()> {
    require_no_tables(fleet).await?;
    let create = |turn, statement: String| {
        let (fleet, statement) = (fleet.clone(), statement.replace("CREATE TABLE", "CREATE TABLE IF NOT EXISTS"));
        async move {
            let statement = &statement;
            fleet.persist(turn, |mut connection| async move { connection.query(statement).await.map(drop) }).await
        }
    };
    in_parallel(workload.schema(), SMALL_CONNECTIONS, create).await.context("creating the tables")?;

    let fill = |turn, table: Option<u32>| {
        let (workload, fleet) = (workload.clone(), fleet.clone());
        async move {
            let rows =
                &table.map_or_else(|| workload.preloaded_progress_text(), |table| workload.preloaded_table_text(table));
            let copy = |mut connection: Connection| async move {
                connection.queue_copy(rows);
                connection.replies(|_, _| {}).await
            };
            fleet.persist(turn, copy).await
        }
    };
    let tables = (0..workload.shape.tables).map(Some).chain([None]);
    in_parallel(tables, SMALL_CONNECTIONS, fill).await.map(drop).context("filling the smaller tables")
}

async fn copy_once(
    mut connection: Connection,
    workload: &Workload,
    copy: u64,
    is_chosen: &impl Fn(u64) -> bool,
) -> Result<u64, Failure> {
    let (first, mut total) = (copy * IDS_A_COPY, 0);
    let end = workload.preloaded_ids().end.min(first + IDS_A_COPY);
    for from in (first..end).step_by(IDS_A_WRITE as usize) {
        let ids = (from..end.min(from + IDS_A_WRITE)).filter(|&id| is_chosen(id));
        let (rows, count) = workload.preloaded_orders_text(Vec::from_iter(ids).into_iter());
        if from == first {
            connection.queue(&rows.copy_statement());
        }
        connection.queue_copy_data(&rows.text);
        connection.flush().await?;
        total += count;
        tokio::task::yield_now().await;
    }
    connection.queue_copy_done();
    connection.replies(|_, _| {}).await.map(|()| total)
}

/// Runs a task for each item, `at_once` at a time, and returns their results in any order.
pub(super) async fn in_parallel<Item, T: Send + 'static, E: Into<anyhow::Error> + Send + 'static, Task>(
    items: impl IntoIterator<Item = Item>,
    at_once: usize,
    task: impl Fn(usize, Item) -> Task,
) -> anyhow::Result<Vec<T>>
where
    Task: Future<Output = Result<T, E>> + Send + 'static,
{
    let tasks =
        stream::iter(items).enumerate().map(|(turn, item)| AbortOnDropHandle::new(tokio::spawn(task(turn, item))));
    tasks.buffer_unordered(at_once).map(|joined| joined?.map_err(Into::into)).try_collect().await
}
