//! The work that analysts' usual queries are spared. `tests/differential/analysts.py` holds their answers to PostgreSQL's.

use tokio_postgres::Client;

use crate::harness::{Cluster, rows};

/// The rows that each operator of this name returns, from the top of the plan down.
async fn rows_from(client: &Client, name: &str, sql: &str) -> Vec<u64> {
    fn search(operator: &serde_json::Value, name: &str, found: &mut Vec<u64>) {
        found.extend(operator["Actual Rows"].as_u64().filter(|_| operator["Node Type"] == name));
        operator["Plans"].as_array().into_iter().flatten().for_each(|input| search(input, name, found));
    }
    let plan = rows(client, &format!("EXPLAIN (ANALYZE, FORMAT JSON) {sql}")).await.concat();
    let mut found = Vec::new();
    search(&serde_json::from_str::<serde_json::Value>(&plan).unwrap()[0]["Plan"], name, &mut found);
    found
}

async fn loaded(cluster: &Cluster, count: usize) -> Client {
    let client = cluster.client(0).await;
    rows(&client, "CREATE TABLE t (id BIGINT PRIMARY KEY, game INT, total NUMERIC(12, 2), cost NUMERIC(12, 2))").await;
    rows(&client, &format!("INSERT INTO t SELECT i, i % 40, i / 40, -i / 40 FROM generate_series(0, {count} - 1) i"))
        .await;
    rows(&client, "SET silt.reuse_aggregates = off").await;
    client
}

#[tokio::test]
async fn several_percentiles_do_not_shorten_their_querys_batches() {
    let cluster = Cluster::with(&["--query-nodes=1", "--set=engine.memory_bytes=256MiB,engine.threads=4"]).await;
    let client = loaded(&cluster, 400_000).await;
    let medians =
        "percentile_cont(0.5) WITHIN GROUP (ORDER BY total), percentile_disc(0.5) WITHIN GROUP (ORDER BY cost)";
    assert_eq!(rows(&client, &format!("SELECT {medians} FROM t GROUP BY game")).await, ["4999.5|-5000.00"; 40]);
    assert_eq!(cluster.metric("query-1", "silt_query_wide_restarts_total").await, 0.0);
    let plan = rows(&client, &format!("EXPLAIN SELECT {medians} FROM t")).await.join("\n");
    assert!(!plan.contains("array_sort"), "{plan}");
}

#[tokio::test]
async fn only_the_top_rows_of_each_group_are_sorted() {
    let cluster = Cluster::with(&["--query-nodes=1", "--set=engine.threads=4"]).await;
    let client = loaded(&cluster, 200_000).await;
    let ranked =
        |call: &str, test: &str| format!("SELECT * FROM (SELECT total, {call} AS place FROM t) r WHERE {test}");
    for (top, sorted, answer) in [
        (ranked("row_number() OVER (PARTITION BY game ORDER BY id DESC)", "place <= 3"), 120, "120|4997.00"),
        (ranked("rank() OVER (PARTITION BY game % 2 ORDER BY cost)", "place = 1"), 40, "40|4999.00"),
        (ranked("dense_rank() OVER (ORDER BY cost)", "place < 3"), 80, "80|4998.00"),
        ("SELECT DISTINCT ON (game) total FROM t ORDER BY game, id DESC".to_owned(), 40, "40|4999.00"),
    ] {
        let sql = format!("SELECT count(*), min(total) FROM ({top}) s");
        assert_eq!(rows(&client, &sql).await, [answer], "{sql}");
        // With no exchange, each thread has top rows of its own.
        let kept = rows_from(&client, "TopRows", &sql).await;
        assert!(kept.first().is_some_and(|kept| (sorted..=4 * sorted).contains(kept)), "{sql}: {kept:?}");
    }
}

#[tokio::test]
async fn a_scan_stops_hashing_rows_that_do_not_repeat() {
    let cluster = Cluster::with(&["--query-nodes=1", "--set=engine.threads=1"]).await;
    let client = cluster.client(0).await;
    rows(&client, "CREATE TABLE t (id INT PRIMARY KEY, word TEXT, n INT) WITH (tablets = 1)").await;
    let series = "SELECT i, (i % 400000)::text, nullif(i % 7, 0) FROM generate_series(1, 410000) i";
    rows(&client, &format!("INSERT INTO t {series}")).await;
    rows(&client, "CHECKPOINT; SET silt.reuse_aggregates = off").await;
    let sql = "SELECT count(*), sum(a), sum(b), sum(c), sum(d), sum(cardinality(e)), max(f) FROM (
                   SELECT count(n) a, avg(n) FILTER (WHERE id % 3 = 0) b, count(DISTINCT n) c, var_pop(n::float8) d,
                       array_agg(n) FILTER (WHERE n > 2) e, min(word) f
                   FROM t GROUP BY word) g";
    assert_eq!(rows_from(&client, "Fused", sql).await.last(), Some(&410_000));
    let fused = rows(&client, sql).await;
    rows(&client, "SET silt.fuse = off").await;
    assert_eq!(fused, rows(&client, sql).await);
}

#[tokio::test]
async fn a_window_that_ignores_nulls_still_does() {
    let cluster = Cluster::with(&["--query-nodes=1"]).await;
    let client = cluster.client(0).await;
    for (call, expected) in
        [("lag", "0 0 2 2"), ("lead", "2 4 4 0"), ("first_value", "0 2 2 2"), ("last_value", "0 2 2 4")]
    {
        let values = "(VALUES (1, NULL), (2, 2), (3, NULL), (4, 4)) v(id, n)";
        let sql = format!("SELECT coalesce({call}(n) IGNORE NULLS OVER (ORDER BY id), 0) FROM {values} ORDER BY id");
        assert_eq!(rows(&client, &sql).await.join(" "), expected, "{call}");
    }
}
