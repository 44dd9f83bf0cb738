//! What tables cost a cluster for merely being there. It is counted, not timed.

use crate::harness::{Cluster, eventually, rows};

const IDLE_TABLES: usize = 100;

/// How many tablets some loop looks at in a round, over 20 rounds during which one table is written.
async fn visits_per_round(cluster: &Cluster, node: &str, prefix: &str) -> f64 {
    let client = cluster.client(0).await;
    let count = async |what| cluster.metric(node, &format!("{prefix}_{what}_total")).await;
    let (visits, rounds) = (count("visits").await, count("rounds").await);
    let rounds = eventually("20 rounds", async || {
        rows(&client, "INSERT INTO busy VALUES (1)").await;
        Some(count("rounds").await - rounds).filter(|&rounds| rounds >= 20.0)
    });
    let rounds = rounds.await;
    (count("visits").await - visits) / rounds
}

#[tokio::test]
async fn an_idle_table_is_not_looked_at_until_something_concerns_it() {
    let hurried =
        ["scheduler_interval=50ms", "rate_window=100ms", "horizon_lag=100ms"].map(|it| format!("--set=fold.{it}"));
    let cluster = Cluster::with(&hurried.each_ref().map(String::as_str)).await;
    let client = cluster.client(0).await;
    rows(&client, "CREATE TABLE busy (k INT PRIMARY KEY)").await;
    let idle = (0..IDLE_TABLES).map(|n| format!("CREATE TABLE t{n} (k INT PRIMARY KEY); INSERT INTO t{n} VALUES (1);"));
    rows(&client, &String::from_iter(idle)).await;
    for (node, prefix) in [(cluster.leader().await.as_str(), "silt_scheduler"), ("delta-1", "silt_delta_upkeep")] {
        eventually(prefix, async || (visits_per_round(&cluster, node, prefix).await < 3.0).then_some(())).await;
    }
    rows(&client, "CHECKPOINT").await;
    assert_eq!(rows(&client, "SELECT sum(delta_bytes) FROM silt.tables").await, ["0"]);
}

#[tokio::test]
async fn dead_rows_of_files_leave_memory_and_are_still_dead() {
    let cluster = Cluster::with(&["--set=delta.dead_set_bytes=16384", "--set=fold.small_tablet_bytes=0"]).await;
    let client = cluster.client(0).await;
    rows(&client, "CREATE TABLE t (k INT PRIMARY KEY) WITH (tablets = 1)").await;
    rows(&client, "ALTER SYSTEM SET folding = off").await;
    rows(&client, "INSERT INTO t SELECT * FROM generate_series(1, 500000)").await;
    rows(&client, "CHECKPOINT").await;
    rows(&client, "DELETE FROM t WHERE k % 1000 = 0").await;
    assert_eq!(rows(&client, "SELECT count(*) FROM t").await, ["499500"]);
    for node in ["delta-1", "delta-2"] {
        let is_bounded = async || (cluster.metric(node, "silt_delta_dead_set_bytes").await == 16384.0).then_some(());
        eventually("two pages of eight", is_bounded).await;
    }
    rows(&client, "INSERT INTO t SELECT * FROM generate_series(500, 500000, 500)").await;
    assert_eq!(rows(&client, "SELECT count(*), count(DISTINCT k) FROM t").await, ["500000|500000"]);
    let read = async |node| cluster.metric(node, "silt_delta_dead_pages_read_total").await;
    assert!(read("delta-1").await + read("delta-2").await >= 6.0);
}
