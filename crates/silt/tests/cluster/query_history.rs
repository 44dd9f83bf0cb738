//! `silt.query_history` has the statements that matter, shows each role its own, and is bounded.

use std::time::Duration;

use tokio_postgres::Client;

use crate::activity::session_of;
use crate::harness::{Cluster, error_code, eventually, rows, rows_with_retry};

/// No statement is slow or sampled by chance, unless `settings` say so.
async fn cluster_with(settings: &str) -> Cluster {
    let all = format!("retention=1h,write_interval=200ms,slow_after=1h,sample_ratio=0,{settings}");
    let all = Vec::from_iter(all.split_terminator(',').map(|setting| format!("query_history.{setting}")));
    Cluster::with(&[&format!("--set={}", all.join(","))]).await
}

async fn until_rows(client: &Client, sql: &str, expected: &[&str]) {
    let has_them = async || (rows_with_retry(client, sql).await == expected).then_some(());
    eventually(&format!("{sql} to give {expected:?}"), has_them).await;
}

#[tokio::test]
async fn it_tells_who_dropped_a_table_and_what_failed_even_after_a_restart() {
    let cluster = cluster_with("").await;
    let admin = cluster.client(0).await;
    let columns = async || {
        let statement = admin.prepare("SELECT * FROM silt.query_history").await.unwrap();
        Vec::from_iter(statement.columns().iter().map(|it| (it.name().to_owned(), it.type_().clone())))
    };
    let declared = columns().await;
    rows(&admin, "CREATE USER ann; CREATE USER bob IN ROLE pg_read_all_data, pg_write_all_data").await;
    rows(&admin, "GRANT CREATE ON SCHEMA public TO ann; CREATE USER eve PASSWORD 'hunter2'").await;
    error_code(&admin, "SET ROLE ann; CREATE USER eve PASWORD 'hunter2'").await;
    error_code(&admin, "SELECT 'postgres://eve:hunter2@host'::int").await;

    let (ann, _) = session_of(&cluster, 1, "ann", "report").await;
    rows(&ann, "CREATE TABLE t AS SELECT 1 AS k; INSERT INTO t VALUES (2); SELECT * FROM t").await;
    rows(&ann, "BEGIN; TRUNCATE t; ROLLBACK").await;
    ann.execute("DROP TABLE t", &[]).await.unwrap();
    ann.query("SELECT * FROM t WHERE k = $1", &[&1]).await.unwrap_err();
    let own = "SELECT query, reason, command, rows, sqlstate FROM silt.query_history ORDER BY started_at";
    let expected = [
        "CREATE TABLE t AS SELECT 1 AS k|ddl|SELECT|1|NULL",
        "TRUNCATE t|undone|TRUNCATE TABLE|NULL|NULL",
        "ROLLBACK|undone|ROLLBACK|NULL|NULL",
        "DROP TABLE t|ddl|DROP TABLE|NULL|NULL",
        "SELECT * FROM t WHERE k = $1|failed|NULL|NULL|42P01",
    ];
    until_rows(&ann, own, &expected).await;
    until_rows(&admin, "SELECT count(*) FROM silt.query_history", &["11"]).await;
    assert!(!rows(&admin, "SELECT * FROM silt.query_history").await.concat().contains("hunter2"));
    assert_eq!(columns().await, declared);
    assert_eq!(rows(&admin, "SELECT count(*) FROM pg_class WHERE relname LIKE 'query_history%'").await, ["1"]);

    // Reading it records nothing, so the log comes to rest.
    let lsn = async || cluster.metric("log-1", "silt_log_lsn").await;
    eventually("the log to be idle", async || {
        let before = lsn().await;
        tokio::time::sleep(Duration::from_secs(2)).await;
        (lsn().await == before).then_some(())
    })
    .await;

    let (bob, _) = session_of(&cluster, 0, "bob", "psql").await;
    assert_eq!(rows(&bob, "SELECT count(*) FROM silt.query_history").await, ["0"]);
    assert!(rows(&bob, "SELECT 1 FROM silt.query_history WHERE query::int = 1").await.is_empty());
    rows(&bob, "SET search_path = silt").await;
    assert_eq!(rows(&bob, "SELECT count(*) FROM query_history").await, ["0"]);
    for change in
        ["DELETE FROM silt.query_history", "DELETE FROM query_history", "INSERT INTO query_history VALUES (1)"]
    {
        assert_eq!(error_code(&bob, change).await, "42501", "{change}");
    }
    for change in ["DROP TABLE @", "ALTER TABLE @ DROP role", "ALTER TABLE @ RENAME TO h", "GRANT SELECT ON @ TO bob"] {
        assert_eq!(error_code(&admin, &change.replace('@', "silt.query_history")).await, "42501", "{change}");
    }
    rows(&admin, "DELETE FROM silt.query_history WHERE command = 'TRUNCATE TABLE'").await;
    rows(&admin, "VACUUM FULL silt.query_history").await;

    cluster.kill_all().await;
    cluster.silt(&["down", "--now"]).await;
    cluster.up().await;
    let who =
        "SELECT role, node, application_name FROM silt.query_history WHERE command IN ('DROP TABLE', 'TRUNCATE TABLE')";
    assert_eq!(rows_with_retry(&cluster.client(0).await, who).await, ["ann|query-2|report"]);
}

#[tokio::test]
async fn an_audit_has_each_run_of_a_pipeline_and_a_stopping_node_writes_what_is_left() {
    let cluster = cluster_with("sample_ratio=1,write_interval=1h").await;
    let client = cluster.client(0).await;
    rows(&client, "CREATE TABLE t (k INT PRIMARY KEY, n INT); INSERT INTO t VALUES (1, 0)").await;
    let update = client.prepare("UPDATE t SET n = n + 1 WHERE k = $1").await.unwrap();
    rows(&client, "BEGIN").await;
    let run = async |key: i32| client.execute(&update, &[&key]).await.unwrap();
    futures::future::join_all((0..50).map(run)).await;
    rows(&client, "COMMIT").await;
    cluster.down().await;
    cluster.up().await;
    let counts = "SELECT command, reason, sum(weight), sum(rows) FROM silt.query_history
                  WHERE command IN ('UPDATE', 'COMMIT') GROUP BY 1, 2 ORDER BY 1";
    assert_eq!(rows(&cluster.client(1).await, counts).await, ["COMMIT|sample|1|NULL", "UPDATE|sample|50|1"]);
}

#[tokio::test]
async fn a_flood_of_errors_is_counted_and_leaves_room_for_ddl_and_slow_statements() {
    let cluster = cluster_with("buffer_bytes=40000,write_interval=1h,slow_after=0s").await;
    let (client, _) = session_of(&cluster, 0, "silt", "flood").await;
    for _ in 0..300 {
        error_code(&client, "nonsense").await;
    }
    rows(&client, "CREATE ROLE late; SELECT 'late'").await;
    let dropped = cluster.metric("query-1", "silt_query_history_dropped_total").await;
    assert!(dropped > 200.0, "{dropped}");
    cluster.down().await;
    cluster.up().await;
    let counts = "SELECT reason, sum(weight) FROM silt.query_history
                  WHERE reason <> 'slow' OR (query LIKE '%late%' AND duration_ms > 0) GROUP BY 1 ORDER BY 1";
    let expected = ["ddl|1", &format!("dropped|{dropped}"), &format!("failed|{}", 300.0 - dropped), "slow|1"];
    assert_eq!(rows(&cluster.client(1).await, counts).await, expected);
}

#[tokio::test]
async fn it_is_trimmed_by_count_for_each_reason_and_by_age() {
    let cluster = cluster_with("max_rows=3,trim_interval=500ms").await;
    let client = cluster.client(1).await;
    rows(&client, "CREATE ROLE old; CREATE ROLE young").await;
    for number in 1..=9 {
        error_code(&client, &format!("nonsense {number}")).await;
    }
    let all = "SELECT query FROM silt.query_history ORDER BY started_at";
    let kept = ["CREATE ROLE old", "CREATE ROLE young", "nonsense 7", "nonsense 8", "nonsense 9"];
    until_rows(&client, all, &kept).await;
    rows(&client, "UPDATE silt.query_history SET started_at = now() - INTERVAL '61 minutes' WHERE query LIKE '%old'")
        .await;
    until_rows(&client, all, &kept[1..]).await;
}
