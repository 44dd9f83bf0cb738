//! A statement that is stuck in the real transaction manager or engine can say what it is waiting for.

use std::path::Path;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::TryStreamExt;
use silt_core::access::RoleId;
use silt_core::{ColumnId, Result, Value};
use silt_fold::Context;
use silt_host::stall::StallWatch;
use silt_log::{CommitDelay, ReadSet, ReadSetKind};
use silt_query::{Engine, Query, QuerySettings};
use silt_scan::reader::TableReader;
use silt_statements::SqlWriter;
use silt_txn::TransactionManager;
use tokio::time::{sleep, timeout};

use crate::harness::{Cluster, ClusterSettings, Table, Write, simulate};

/// A cluster whose table `orders` has one row in a file, and a query node that has read nothing yet.
async fn start() -> (Cluster, Table, Engine) {
    let cluster = Cluster::start(0, ClusterSettings::default()).await;
    let mut table = Table::create(&cluster, "orders", false).await;
    table.write(&cluster, &[Write::Upsert([(ColumnId(1), Value::Int(1))].into())]).await;
    cluster.fold_everything().await;
    let Context { host, store, log, delta, .. } = cluster.client.clone();
    let reader = TableReader::open(&host, store, log.clone(), delta.clone(), Path::new(""), Default::default()).await;
    let engine = Engine::new(reader, log, delta, Default::default(), None).unwrap();
    (cluster, table, engine)
}

async fn select(engine: &Engine) -> Result<()> {
    let sql = "SELECT a, count(*) FROM orders GROUP BY a".into();
    let rows = engine
        .run(Query {
            sql,
            parameters: Vec::new(),
            settings: Arc::new(QuerySettings { role: RoleId::ADMIN, ..QuerySettings::default() }),
            scope: None,
        })
        .await?;
    rows.try_for_each(async |_| Ok(())).await
}

/// Runs a statement until its waits mention everything that is `expected`.
async fn assert_waits_for<T>(expected: &[&str], statement: impl Future<Output = T>) {
    let (watch, statement, mut seen) = (StallWatch::default(), pin!(statement), Vec::new());
    let mentioned = async {
        while !seen.last().is_some_and(|waits: &String| expected.iter().all(|part| waits.contains(part))) {
            sleep(Duration::from_millis(100)).await;
            seen.push(watch.waits());
            seen.dedup();
        }
    };
    let is_mentioned = tokio::select! {
        biased;
        _ = watch.run(0, statement) => false,
        outcome = timeout(Duration::from_secs(120), mentioned) => outcome.is_ok(),
    };
    assert!(is_mentioned, "expected {expected:?}, but it waited for {seen:#?}");
}

#[test]
fn a_query_names_the_table_part_and_object_that_it_waits_for() {
    simulate(async {
        let (cluster, _, engine) = start().await;
        cluster.machines.set_store_latency(Duration::from_secs(600));
        assert_waits_for(&["part ", " of table orders > object "], select(&engine)).await;
    });
}

#[test]
fn a_query_names_the_node_that_it_waits_for() {
    simulate(async {
        let (cluster, _, engine) = start().await;
        for node in ["delta-1", "delta-2"] {
            cluster.machines.world.network.cut_one_way(node, "query-1");
        }
        assert_waits_for(&["of table orders > ", "from the node at delta-"], select(&engine)).await;
    });
}

#[test]
fn an_update_names_the_lock_that_it_waits_for() {
    simulate(async {
        let (cluster, table, engine) = start().await;
        let since = cluster.snapshot().await.lsn;
        let read_set = ReadSet { table: table.id, since, keys: None, kind: ReadSetKind::Unchanged };
        let _lock = cluster.client.log.lock_tables(vec![read_set], Duration::from_secs(600)).await.unwrap();
        let transactions = TransactionManager::new(engine, cluster.client.host.clone(), Default::default());
        let settings = Arc::default();
        let sql_writer = SqlWriter::default();
        let update = sql_writer.execute_and_commit(
            transactions.begin(RoleId::ADMIN, CommitDelay::Off),
            "UPDATE orders SET a = 1",
            &[],
            &settings,
        );
        assert_waits_for(&["a lock on table orders"], update).await;
    });
}
