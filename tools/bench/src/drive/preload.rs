//! The first load: the tables, the small ones' rows, then the orders, a million to a `COPY`.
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

    let (began, loaded) = (Instant::now(), Arc::new(AtomicU64::new(0)));
    let copies = (0..workload.preloaded_ids().end.div_ceil(IDS_A_COPY)).filter(|&copy| driver.takes(copy));
    let copy_all = in_parallel(copies, connections, |turn, copy| {
        let (workload, fleet, loaded) = (workload.clone(), fleet.clone(), loaded.clone());
        async move {
            let rows = fleet.persist(turn, |connection| copy_orders(connection, &workload, copy)).await?;
            loaded.fetch_add(rows, Relaxed);
            Ok(())
        }
    });
    let tell = async {
        loop {
            tokio::time::sleep(Duration::from_secs(10)).await;
            eprintln!("{:5.0} s {} orders loaded", began.elapsed().as_secs_f64(), loaded.load(Relaxed));
        }
    };
    tokio::select! {
        outcome = copy_all => outcome.context("loading orders")?,
        never = tell => never,
    };
    let (orders, orders_seconds) = (loaded.load(Relaxed), began.elapsed().as_secs_f64());

    let began = Instant::now();
    fleet.query("CHECKPOINT").await.context("folding the preload")?;
    let (checkpoint_seconds, orders_per_second) = (began.elapsed().as_secs_f64(), orders as f64 / orders_seconds);
    Ok(Loaded { orders, orders_seconds, orders_per_second, tables_seconds, checkpoint_seconds })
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

async fn copy_orders(mut connection: Connection, workload: &Workload, copy: u64) -> Result<u64, Failure> {
    let (first, mut total) = (copy * IDS_A_COPY, 0);
    let end = workload.preloaded_ids().end.min(first + IDS_A_COPY);
    for from in (first..end).step_by(IDS_A_WRITE as usize) {
        let (rows, count) = workload.preloaded_orders_text(from..end.min(from + IDS_A_WRITE));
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
pub(super) async fn in_parallel<Item, T: Send + 'static, Task>(
    items: impl IntoIterator<Item = Item>,
    at_once: usize,
    task: impl Fn(usize, Item) -> Task,
) -> anyhow::Result<Vec<T>>
where
    Task: Future<Output = Result<T, Failure>> + Send + 'static,
{
    let tasks =
        stream::iter(items).enumerate().map(|(turn, item)| AbortOnDropHandle::new(tokio::spawn(task(turn, item))));
    tasks.buffer_unordered(at_once).map(|joined| anyhow::Ok(joined??)).try_collect().await
}
