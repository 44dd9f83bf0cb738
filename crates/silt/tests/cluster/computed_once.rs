//! Rows that a query may choose freely are chosen once, however many tasks or readers need them.

use tokio_postgres::Client;

use crate::harness::{Cluster, rows};
use crate::scans::fill;
use crate::workers::spreading;

async fn with_table(count: u32) -> (Cluster, Client) {
    let cluster = Cluster::with(&["--query-nodes=3"]).await;
    let client = cluster.client(0).await;
    rows(&client, "CREATE TABLE t (k BIGINT PRIMARY KEY, v BIGINT, w TEXT)").await;
    fill(&client, "t", 0..count).await;
    rows(&client, "CHECKPOINT").await;
    let client = spreading(&cluster, 3).await;
    (cluster, client)
}

#[tokio::test]
async fn every_worker_joins_the_same_rows_of_a_limit() {
    let (_cluster, client) = with_table(200_000).await;
    let sql = "SELECT count(*) FROM t JOIN (SELECT k FROM t LIMIT 20000) AS chosen USING (k)";
    for mode in ["always", "shuffle"] {
        rows(&client, &format!("SET silt.distribute = {mode}")).await;
        // The order in which rows reach the tasks is a race, so the plan is looked at too.
        let plan = rows(&client, &format!("EXPLAIN {sql}")).await;
        assert!(plan.iter().any(|line| line.contains("NetworkShuffleExec: output_partitions=1,")), "{plan:#?}");
        // A broadcast is such a shuffle, with a projection above it.
        let is_repeated = |lines: &[String]| lines[0].contains("fetch=") && lines[2].contains("NetworkShuffleExec");
        assert!(!plan.windows(3).any(is_repeated), "{plan:#?}");
        for _ in 0..5 {
            assert_eq!(rows(&client, sql).await, ["20000"]);
        }
    }
    rows(&client, "DELETE FROM t WHERE k IN (SELECT k FROM t LIMIT 20000)").await;
    assert_eq!(rows(&client, "SELECT count(*) FROM t").await, ["180000"]);
}

#[tokio::test]
async fn both_readers_of_a_with_query_get_the_same_rows() {
    let (_cluster, client) = with_table(200_000).await;
    for (sql, answer) in [
        ("WITH w AS (SELECT k FROM t ORDER BY k % 2 LIMIT 100) SELECT count(*) FROM w JOIN w AS o USING (k)", "100"),
        (
            "WITH w AS (SELECT k % 3 AS g, sum(sqrt(k::float8)) AS s FROM t GROUP BY 1)
             SELECT count(*) FROM w WHERE s = (SELECT max(s) FROM w)",
            "1",
        ),
        // These rows are too many to be kept in memory.
        (
            "WITH w AS (SELECT k, repeat('x', 200) || k AS wide, row_number() OVER () AS n FROM t)
             SELECT count(*) FROM w JOIN w AS o USING (k, n) JOIN t USING (k) WHERE o.wide = repeat('x', 200) || k",
            "200000",
        ),
    ] {
        let plan = rows(&client, &format!("EXPLAIN {sql}")).await;
        assert!(plan.iter().any(|line| line.contains("MaterializedScanExec")), "{plan:#?}");
        assert_eq!(rows(&client, sql).await, [answer], "{sql}");
    }
}
