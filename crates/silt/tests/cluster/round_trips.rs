//! How often a warm query calls the delta.

use crate::harness::{Cluster, eventually, rows};

async fn start() -> Cluster {
    let cluster = Cluster::with(&["--query-nodes", "1", "--set", "engine.warming.top_up_interval=1h"]).await;
    rows(&cluster.client(0).await, "ALTER SYSTEM SET folding = off").await;
    cluster
}

/// The calls of a method so far, and how many calls of any method were hedged, and so may count twice.
async fn calls(cluster: &Cluster, method: &str) -> [f64; 2] {
    let name = format!("silt_rpc_calls_total{{method=\"delta.{method}\"}}");
    let calls = cluster.metric("delta-1", &name).await + cluster.metric("delta-2", &name).await;
    [calls, cluster.metric("query-1", "silt_delta_hedges_total").await]
}

/// A small table's new rows come with its listing. This makes `t` big, with rows that a filter of `id > 0` prunes.
async fn make_big(client: &tokio_postgres::Client) {
    let filler = silt_scan::leaf::SMALL_TABLE_ROWS + 1;
    rows(client, &format!("INSERT INTO t (id) SELECT -i FROM generate_series(1, {filler}) i")).await;
    rows(client, "CHECKPOINT").await;
}

#[tokio::test]
async fn new_rows_and_tombstones_come_in_one_small_call() {
    let cluster = start().await;
    let client = cluster.client(0).await;
    rows(&client, "CREATE TABLE t (id INT PRIMARY KEY, n INT, s TEXT) WITH (tablets = 4)").await;
    make_big(&client).await;
    let ([tails_before, hedges_before], [fetches, _]) =
        (calls(&cluster, "tails").await, calls(&cluster, "fetch").await);
    for round in 1..=20 {
        rows(&client, &format!("INSERT INTO t SELECT i, {round}, 'r{round}' FROM generate_series(1, 100) i")).await;
        let sum = rows(&client, &format!("SELECT sum(n) FROM t WHERE id > 0 AND s = 'r{round}'")).await;
        assert_eq!(sum, [(100 * round).to_string()]);
    }
    let [tails, hedges] = calls(&cluster, "tails").await;
    let (tails, hedges) = (tails - tails_before, hedges - hedges_before);
    assert!((20.0..=20.0 + hedges).contains(&tails), "{tails} calls, with {hedges} hedges");
    assert_eq!(calls(&cluster, "fetch").await[0], fetches);
}

#[tokio::test]
async fn a_few_rows_that_prove_large_are_fetched_as_large_ones_are() {
    let cluster = start().await;
    let client = cluster.client(0).await;
    rows(&client, "CREATE TABLE t (id INT PRIMARY KEY, s TEXT) WITH (tablets = 4)").await;
    rows(&client, "INSERT INTO t SELECT i, 'short' FROM generate_series(1, 20000) i").await;
    let sum = "SELECT sum(octet_length(s)) FROM t";
    assert_eq!(rows(&client, sum).await, ["100000"]);
    let [before, _] = calls(&cluster, "fetch").await;
    rows(&client, "INSERT INTO t SELECT i, repeat(md5(i::text), 10000) FROM generate_series(1, 8) i").await;
    assert_eq!(rows(&client, sum).await, [(100_000 + 8 * (320_000 - 5)).to_string()]);
    assert!(calls(&cluster, "fetch").await[0] > before);
}

#[tokio::test]
async fn a_table_that_is_always_read_second_is_listed_ahead_at_the_same_snapshot() {
    let cluster = start().await;
    let (client, writer) = (cluster.client(0).await, cluster.client(0).await);
    rows(&client, "CREATE TABLE a (id INT PRIMARY KEY); CREATE TABLE b (id INT PRIMARY KEY)").await;
    for round in 1..=10 {
        rows(&writer, &format!("INSERT INTO b VALUES ({round})")).await;
        rows(&client, "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SELECT count(*) FROM a").await;
        rows(&writer, &format!("INSERT INTO b VALUES (-{round})")).await;
        assert_eq!(rows(&client, "SELECT count(*) FROM b").await, [(2 * round - 1).to_string()]);
        rows(&client, "COMMIT").await;
    }
    // The first table has not changed, so any listing is of the second.
    let [before, _] = calls(&cluster, "describe").await;
    rows(&client, "SELECT count(*) FROM a").await;
    eventually("a listing", async || (calls(&cluster, "describe").await[0] > before).then_some(())).await;
}

const READ: &str = "SELECT s, count(*), sum(n) FROM t WHERE id > 0 GROUP BY s";

fn write(round: u32) -> String {
    format!("INSERT INTO t SELECT i, {round}, 'r{round}' FROM generate_series(1, 5000) i")
}

fn expected(round: u32) -> [String; 1] {
    [format!("r{round}|5000|{}", 5000 * round)]
}

async fn create_busy_table(writer: &tokio_postgres::Client) {
    rows(writer, "CREATE TABLE t (id INT PRIMARY KEY, n INT, s TEXT) WITH (tablets = 2)").await;
    rows(writer, &write(0)).await;
}

/// Each write replaces every row, so any snapshot has one value in all of them, however far the cache has run ahead of it.
#[tokio::test]
async fn a_busy_table_is_followed_between_queries_and_old_snapshots_stay_exact() {
    let cluster = start().await;
    let (client, old, writer) = (cluster.client(0).await, cluster.client(0).await, cluster.client(0).await);
    create_busy_table(&writer).await;
    make_big(&writer).await;
    rows(&writer, &write(0)).await;
    // A round has no following if the last one's fetched all that `old` reads, and had ended before the next write.
    let (mut round, mut rounds_followed) = (0, 0);
    eventually("three rounds with following", async || {
        let followed = async || cluster.metric("query-1", "silt_scan_followed_bytes_total").await;
        let before = followed().await;
        rows(&old, "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SELECT count(*) FROM t").await;
        rows(&writer, &write(2 * round + 1)).await;
        // This makes the delta apply the write, and reads no column.
        rows(&writer, "SELECT count(*) FROM t").await;
        assert_eq!(rows(&old, READ).await, expected(2 * round));
        let following = eventually("some following", async || (followed().await > before).then_some(()));
        rounds_followed += u32::from(tokio::time::timeout(std::time::Duration::from_secs(2), following).await.is_ok());
        assert_eq!(rows(&old, READ).await, expected(2 * round));
        rows(&old, "COMMIT").await;
        assert_eq!(rows(&client, READ).await, expected(2 * round + 1));
        rows(&writer, &write(2 * round + 2)).await;
        round += 1;
        (rounds_followed == 3).then_some(())
    })
    .await;
}

#[tokio::test]
async fn a_read_that_races_a_write_to_a_busy_table_sees_all_of_it_or_none() {
    let cluster = start().await;
    let (client, old, writer) = (cluster.client(0).await, cluster.client(0).await, cluster.client(0).await);
    create_busy_table(&writer).await;
    for round in 0..32 {
        rows(&old, "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SELECT count(*) FROM t").await;
        let next = write(round + 1);
        let (seen, _) = tokio::join!(rows(&client, READ), rows(&writer, &next));
        assert!(seen == expected(round) || seen == expected(round + 1), "{seen:?}");
        rows(&writer, "SELECT count(*) FROM t").await;
        assert_eq!(rows(&old, READ).await, expected(round));
        rows(&old, "COMMIT").await;
    }
}
