//! Keys and versions that a client has not given, in tables with a `version_column`. The rest is in `write_versions.slt`.

use std::pin::pin;

use bytes::Bytes;
use futures::SinkExt;

use crate::harness::{Cluster, error_code, psql, rows, rows_with_retry};
use crate::races::count;

#[tokio::test]
async fn a_delete_takes_neither_its_key_nor_its_version_from_a_default() {
    let cluster = Cluster::start().await;
    let client = cluster.client(0).await;
    let create = "CREATE TABLE t (id INT PRIMARY KEY DEFAULT 1, v BIGINT DEFAULT 9) WITH (version_column = 'v')";
    rows(&client, &format!("{create}; INSERT INTO t VALUES (1, 5)")).await;
    let json = "COPY t (id, v, _deleted) FROM STDIN (FORMAT json)";
    for (copy, data) in [
        ("COPY t (id, _deleted) FROM STDIN", "1\tt\n"),
        ("COPY t (v, _deleted) FROM STDIN", "7\tt\n"),
        (json, "{\"id\": 1, \"_deleted\": true}\n"),
        (json, "{\"v\": 7, \"_deleted\": true}\n"),
    ] {
        let error = psql(&cluster.url(0), &[copy], data).await.expect_err(data);
        assert!(error.contains("violates not-null"), "{error}");
    }
    psql(&cluster.url(0), &[json], "{\"id\": 1, \"v\": 6, \"_deleted\": true}\n{\"id\": 2}\n").await.unwrap();
    assert_eq!(rows(&client, "SELECT * FROM t").await, ["2|9"]);
}

#[tokio::test]
async fn an_insert_that_a_deleted_key_outranks_is_not_counted() {
    let cluster = Cluster::start().await;
    let (client, other) = (cluster.client(0).await, cluster.client(1).await);
    rows(&client, "CREATE TABLE t (id SERIAL PRIMARY KEY, v BIGINT NOT NULL) WITH (version_column = 'v')").await;
    rows(&client, "INSERT INTO t VALUES (1, 5), (2, 5), (50, 5); DELETE FROM t").await;
    let merge = |keys: &str, insert: &str| {
        format!("MERGE INTO t USING (VALUES {keys}) s (k) ON id = k WHEN NOT MATCHED THEN INSERT {insert}")
    };
    assert_eq!(error_code(&client, "INSERT INTO t (v) VALUES (1)").await, "23505");
    assert_eq!(error_code(&client, &merge("(99)", "(v) VALUES (1)")).await, "23505");
    assert_eq!(count(&client, &merge("(50)", "VALUES (k, 1)")).await, 0);
    assert_eq!(count(&client, &merge("(50), (51)", "VALUES (k, 1)")).await, 1);
    assert_eq!(rows(&client, "SELECT * FROM t").await, ["51|1"]);

    let id = rows(&client, "BEGIN; INSERT INTO t (v) VALUES (1) RETURNING id").await.remove(0);
    rows(&other, &format!("INSERT INTO t VALUES ({id}, 5); DELETE FROM t")).await;
    assert_eq!(error_code(&client, "COMMIT").await, "23505");
}

#[tokio::test]
async fn an_upsert_that_a_higher_version_outranks_is_counted_but_not_returned() {
    let cluster = Cluster::start().await;
    let client = cluster.client(0).await;
    rows(&client, "CREATE TABLE t (id INT PRIMARY KEY, v INT, n INT) WITH (version_column = 'v')").await;
    rows(&client, "INSERT INTO t VALUES (1, 5), (2, 5); DELETE FROM t WHERE id = 2; CHECKPOINT").await;
    rows(&client, "INSERT INTO t VALUES (3, 5), (4, 5); DELETE FROM t WHERE id = 4").await;
    let stale = "INSERT INTO t VALUES (1, 4), (2, 4), (3, 4), (4, 4)";
    assert_eq!(count(&client, stale).await, 4);
    assert_eq!(count(&client, &format!("{stale} RETURNING id")).await, 0);
    assert_eq!(count(&client, &format!("{stale}, (5, 4) ON CONFLICT (id) DO UPDATE SET v = EXCLUDED.v")).await, 5);
    assert_eq!(count(&client, "INSERT INTO t VALUES (1, 5), (6, 2), (6, 1), (6, 2)").await, 4);
    let mut copy = pin!(client.copy_in("COPY t (id, v, _deleted) FROM STDIN").await.unwrap());
    copy.send(Bytes::from("1\t4\tf\n3\t4\tt\n5\t6\tt\n5\t5\tf\n")).await.unwrap();
    assert_eq!(copy.finish().await.unwrap(), 4);
    assert_eq!(rows(&client, "SELECT id, v FROM t ORDER BY id").await, ["1|5", "3|5", "6|2"]);

    for (sql, expected) in [
        ("BEGIN", 0),
        ("INSERT INTO t VALUES (7, 5)", 1),
        ("INSERT INTO t VALUES (7, 4), (8, 4)", 1),
        ("SAVEPOINT s", 0),
        ("UPDATE t SET v = 9 WHERE id = 8", 1),
        ("INSERT INTO t VALUES (8, 8)", 0),
        ("ROLLBACK TO s", 0),
        ("INSERT INTO t VALUES (7, 4), (8, 8)", 1),
        ("INSERT INTO t VALUES (7, 9), (9, 9)", 2),
        ("ROLLBACK TO s", 0),
        ("INSERT INTO t VALUES (7, 4), (7, 6), (8, 5), (9, 1)", 3),
        ("TRUNCATE t", 0),
        ("INSERT INTO t VALUES (1, 1), (8, 1)", 2),
        ("ROLLBACK TO s", 0),
        ("INSERT INTO t VALUES (1, 1), (7, 4), (8, 3), (8, 4)", 1),
        ("ROLLBACK", 0),
    ] {
        let returning = if sql.starts_with("INSERT") { " RETURNING id" } else { "" };
        assert_eq!(count(&client, &format!("{sql}{returning}")).await, expected, "{sql}");
    }
}

#[tokio::test]
async fn an_upsert_commits_while_no_delta_node_answers() {
    let cluster = Cluster::start().await;
    let client = cluster.client(0).await;
    rows(&client, "CREATE TABLE t (id INT PRIMARY KEY, v INT) WITH (version_column = 'v')").await;
    rows(&client, "INSERT INTO t VALUES (1, 5)").await;
    for node in ["delta-1", "delta-2"] {
        cluster.pause(node).await;
    }
    let told = psql(&cluster.url(0), &["INSERT INTO t VALUES (1, 3), (2, 3)"], "").await;
    for node in ["delta-1", "delta-2"] {
        cluster.resume(node).await;
    }
    told.unwrap();
    assert_eq!(rows_with_retry(&client, "SELECT * FROM t ORDER BY id").await, ["1|5", "2|3"]);
}

#[tokio::test]
async fn an_open_upsert_of_versions_takes_no_memory_from_other_writes() {
    let cluster = Cluster::with(&["--set", "txn.working_bytes=4MiB"]).await;
    let (client, other) = (cluster.client(0).await, cluster.client(0).await);
    rows(&client, "CREATE TABLE t (id INT PRIMARY KEY, v INT) WITH (version_column = 'v')").await;
    rows(&client, "CREATE TABLE plain (id INT PRIMARY KEY)").await;
    rows(&client, "BEGIN; INSERT INTO t SELECT generate_series(1, 25000), 5").await;
    assert_eq!(count(&other, "INSERT INTO plain SELECT generate_series(1, 400000)").await, 400_000);
    assert_eq!(count(&client, "INSERT INTO t VALUES (1, 4) RETURNING id").await, 0);
}
