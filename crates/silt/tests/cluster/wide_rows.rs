//! Sorts, groups and windows succeed on far more than their memory, however wide their rows are.

use tokio_postgres::Client;

use crate::harness::{Cluster, eventually, rows, rows_with_retry};

/// Three times what a query may hold on one node.
const TOTAL_BYTES: usize = 96_000_000;
const OPTIONS: &str = "--set=engine.memory_bytes=43690KiB,engine.threads=4";

/// The rows' texts are distinct, and sort in the opposite order to their ids.
fn series(first: usize, last: usize, width: usize) -> String {
    format!(
        "SELECT g AS id, repeat((1999999999 - g)::text, {}) AS v FROM generate_series({first}, {last}) g",
        width / 10
    )
}

async fn check_answers(client: &Client, source: &str, count: usize, width: usize) {
    let last = count - 1;
    let windowed = format!("SELECT v, count(*) OVER (PARTITION BY (id - 1) / 2) n FROM {source}");
    let ranked = format!("SELECT id, v, rank() OVER (ORDER BY v) n FROM {source}");
    for (sql, expected) in [
        (format!("SELECT id FROM {source} ORDER BY v OFFSET {last}"), 1),
        (format!("SELECT id FROM {source} ORDER BY v LIMIT 1 OFFSET {}", last - 1), 2),
        (format!("SELECT length(v) FROM (SELECT v FROM {source} ORDER BY -id OFFSET {last}) s"), width),
        (format!("SELECT sum(length(v)) FROM (SELECT DISTINCT v FROM {source}) s"), count * width),
        (format!("SELECT sum(n) FROM (SELECT v, sum(id) n FROM {source} GROUP BY v) s"), count * (count + 1) / 2),
        (format!("SELECT sum(id + n + length(v)) FROM ({ranked}) s"), count * (count + 1 + width)),
        (format!("SELECT sum(n * length(v)) FROM ({windowed}) s"), 2 * count * width),
    ] {
        // The last query's tasks may not yet have given their memory back.
        assert_eq!(rows_with_retry(client, &sql).await, [expected.to_string()], "{sql}");
    }
}

#[tokio::test]
async fn computed_rows_of_any_width_spill() {
    let cluster = Cluster::with(&["--query-nodes=1", OPTIONS]).await;
    let client = cluster.client(0).await;
    for width in [1000, 40_000] {
        let count = TOTAL_BYTES / width;
        check_answers(&client, &format!("({}) t", series(1, count, width)), count, width).await;
    }
}

#[tokio::test]
async fn stored_wide_rows_spill_on_every_node() {
    const WIDTH: usize = 4000;
    const COUNT: usize = TOTAL_BYTES / WIDTH;
    let cluster = Cluster::with(&["--query-nodes=2", OPTIONS]).await;
    let client = cluster.client(0).await;
    rows(&client, "CREATE TABLE t (id BIGINT PRIMARY KEY, v TEXT) WITH (tablets = 8)").await;
    for first in (1..COUNT).step_by(1000) {
        rows_with_retry(&client, &format!("INSERT INTO t {}", series(first, first + 999, WIDTH))).await;
    }
    rows(&client, "CHECKPOINT; SET silt.distribute = always; SET silt.reuse_aggregates = off").await;
    eventually("query-2 to take work", async || {
        rows(&client, "SELECT sum(id) FROM t").await;
        (cluster.metric("query-2", "silt_query_tasks_total").await > 0.0).then_some(())
    })
    .await;
    for mode in ["never", "always", "shuffle"] {
        rows(&client, &format!("SET silt.distribute = {mode}")).await;
        check_answers(&client, "t", COUNT, WIDTH).await;
    }
}
