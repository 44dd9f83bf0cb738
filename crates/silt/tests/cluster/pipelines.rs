//! Writes that a client sends together share their round trips, and still mean what they would one at a time.

use futures::future::join_all;

use crate::harness::{Cluster, rows};
use crate::wire::{Wire, bind, describe, execute, message, parse, run, sync};

const SNAPSHOTS: &str = "silt_log_snapshot_seconds_count";

#[tokio::test]
async fn writes_that_arrive_together_share_a_snapshot() {
    let cluster = Cluster::start().await;
    let client = cluster.client(0).await;
    rows(&client, "CREATE TABLE t (id INT PRIMARY KEY)").await;
    let before = cluster.metric("query-1", SNAPSHOTS).await;
    rows(&client, &String::from_iter((0..2000).map(|id| format!("INSERT INTO t VALUES ({id});")))).await;
    assert_eq!(rows(&client, "SELECT count(*) FROM t").await, ["2000"]);
    let snapshots = cluster.metric("query-1", SNAPSHOTS).await - before;
    assert!((1.0..500.0).contains(&snapshots), "{snapshots}");
}

/// Each statement is prepared, and they are run in turns, each for keys that repeat and of which some are absent.
#[tokio::test]
async fn a_batch_by_key_shares_its_look_ups_and_has_the_counts_of_single_statements() {
    let cluster = Cluster::start().await;
    let (client, mut wire) = (cluster.client(0).await, Wire::connect(cluster.port).await);
    let look_ups = async || {
        let calls = "silt_rpc_calls_total{method=\"delta.locate\"}";
        cluster.metric("delta-1", calls).await + cluster.metric("delta-2", calls).await
    };
    let statements = [
        "UPDATE t SET n = n + 1 WHERE id = $1",
        "UPDATE t SET s = 'once' WHERE id = $1 AND n = 1",
        "DELETE FROM t WHERE id = $1",
        "INSERT INTO t VALUES ($1, 5, 'new') ON CONFLICT DO NOTHING",
        "INSERT INTO t VALUES ($1, 7, 'merged') ON CONFLICT (id) DO UPDATE SET s = excluded.s",
    ];
    let runs = Vec::from_iter((0..1000).map(|run| (run % 5, ((run * run * 7 + run) % 151).to_string())));
    let fill = "TRUNCATE t; INSERT INTO t SELECT i, 0, 'old' FROM generate_series(0, 99) i";
    rows(&client, &format!("CREATE TABLE t (id INT PRIMARY KEY, n INT, s TEXT); {fill}")).await;
    let mut expected = String::new();
    for (statement, id) in &runs {
        // The extra condition makes it take the general way.
        let sql = statements[*statement].replace("WHERE", "WHERE id >= 0 AND").replace("$1", id);
        expected += &format!("2 {}", wire.ask(&sql).await.trim_end_matches("Z(I)"));
    }
    let expected_rows = rows(&client, "SELECT * FROM t ORDER BY id").await;

    rows(&client, fill).await;
    for (name, sql) in statements.iter().enumerate() {
        wire.talk(&[parse(&name.to_string(), sql), sync()]).await;
    }
    let before = look_ups().await;
    let batch = runs.iter().flat_map(|(name, id)| [bind("", &name.to_string(), &[id]), execute("", 0)]);
    assert_eq!(wire.talk(&Vec::from_iter(batch.chain([sync()]))).await, expected + "Z(I)");
    let made = look_ups().await - before;
    assert!((1.0..200.0).contains(&made), "{made}");
    assert_eq!(rows(&client, "SELECT * FROM t ORDER BY id").await, expected_rows);
}

#[tokio::test]
async fn a_delete_by_its_key_alone_fetches_no_row() {
    let cluster = Cluster::start().await;
    let mut wire = Wire::connect(cluster.port).await;
    let fetches = async || {
        let mut total = 0.0;
        for method in ["fetch", "tails"] {
            let calls = format!("silt_rpc_calls_total{{method=\"delta.{method}\"}}");
            total += cluster.metric("delta-1", &calls).await + cluster.metric("delta-2", &calls).await;
        }
        total
    };
    wire.ask("ALTER SYSTEM SET folding = off").await;
    wire.ask(
        "CREATE TABLE t (id INT PRIMARY KEY, s TEXT); INSERT INTO t VALUES (1, 'a'), (2, 'b'), (3, 'c'), (4, 'd')",
    )
    .await;
    let delete = |id| run("DELETE FROM t WHERE id = $1", &[id]);
    let replies = wire.talk(&[delete("1"), delete("9"), delete("2"), sync()]).await;
    assert_eq!(replies, "1 2 C(DELETE 1) 1 2 C(DELETE 0) 1 2 C(DELETE 1) Z(I)");
    assert_eq!(wire.ask("DELETE FROM t WHERE id = 3").await, "C(DELETE 1) Z(I)");
    assert_eq!(fetches().await, 0.0);
    assert_eq!(rows(&cluster.client(0).await, "TABLE t").await, ["4|d"]);
    assert!(fetches().await > 0.0);
}

#[tokio::test]
async fn a_change_by_key_means_what_it_does_as_a_query() {
    let cluster = Cluster::start().await;
    let mut wire = Wire::connect(cluster.port).await;
    let uuid = "00000000-0000-0000-0000-00000000000a";
    let columns = "id SMALLINT, k VARCHAR(2), u UUID, n INT CHECK (n <> 13), s TEXT NOT NULL, PRIMARY KEY (k, id)";
    let values = format!("(1, 'a', '{uuid}', 2147483647, 'x'), (2, 'ab', NULL, NULL, 'y')");
    wire.ask(&format!("CREATE TABLE t ({columns}); INSERT INTO t VALUES {values}")).await;
    wire.ask("CREATE ROLE blind; GRANT UPDATE, DELETE ON t TO blind").await;
    let cases: [(_, &[&str], _); 15] = [
        ("UPDATE t SET n = n - 7, s = $1 WHERE id = $2 AND t.k = 'a'", &["z", "1"], "C(UPDATE 1)"),
        ("UPDATE t x SET n = (x.n + $1) WHERE x.id = 2 AND k = 'ab'", &["1"], "C(UPDATE 1)"),
        ("UPDATE t SET n = n + 1 WHERE id = 1 AND k = 'a'", &[], "E(22003)"),
        ("UPDATE t SET n = 13 WHERE id = 1 AND k = 'a'", &[], "E(23514)"),
        ("UPDATE t SET s = NULL WHERE id = 1 AND k = 'a'", &[], "E(23502)"),
        ("UPDATE t SET s = NULL WHERE id = 3 AND k = 'a'", &[], "C(UPDATE 0)"),
        ("UPDATE t SET n = $1 WHERE id = 1 AND k = 'a'", &["x"], "E(22P02)"),
        ("UPDATE t SET id = 2, k = 'ab' WHERE id = 1 AND k = 'a'", &[], "E(23505)"),
        ("DELETE FROM t WHERE id = 2 AND k = $1", &["ab "], "C(DELETE 0)"),
        ("DELETE FROM t WHERE id = 65537 AND k = 'a'", &[], "C(DELETE 0)"),
        ("DELETE FROM t WHERE id = 1.2 AND k = 'a'", &[], "C(DELETE 0)"),
        ("DELETE FROM t WHERE id = 1 AND k = 'a' AND id = 2", &[], "C(DELETE 0)"),
        ("DELETE FROM t WHERE id = 2 AND k = 'ab' AND n = NULL", &[], "C(DELETE 0)"),
        ("DELETE FROM t WHERE id = 2 AND k = 'ab' AND u = $1", &[uuid], "C(DELETE 0)"),
        ("DELETE FROM t WHERE id = 1 AND k = 'a' AND u = CAST($1 AS uuid) RETURNING s", &[uuid], "D(x) C(DELETE 1)"),
    ];
    for (sql, parameters, expected) in cases {
        let mut outcomes = Vec::new();
        for sql in [sql, &sql.replace("WHERE", "WHERE id >= 0 AND")] {
            outcomes.push(
                wire.talk(&[run("BEGIN", &[]), run(sql, parameters), run("TABLE t ORDER BY id", &[]), sync()]).await,
            );
            wire.ask("ROLLBACK").await;
        }
        assert!(outcomes[0] == outcomes[1] && outcomes[0].contains(expected), "{sql}: {outcomes:?}");
    }
    assert_eq!(wire.ask("SET ROLE blind; DELETE FROM t WHERE id = 1 AND k = 'a'").await, "C(SET) E(42501) Z(I)");
}

#[tokio::test]
async fn rows_that_were_read_ahead_hide_no_other_write() {
    let cluster = Cluster::start().await;
    let (other, mut wire) = (cluster.client(1).await, Wire::connect(cluster.port).await);
    rows(&other, "CREATE TABLE t (id INT PRIMARY KEY, n INT); INSERT INTO t VALUES (1, 0), (2, 0)").await;
    let increment = |id| run("UPDATE t SET n = n + 1 WHERE id = $1", &[id]);
    let batch = [run("BEGIN", &[]), increment("1"), increment("2"), increment("3"), sync()];
    assert!(wire.talk(&batch).await.ends_with("C(UPDATE 0) Z(T)"));
    rows(&other, "INSERT INTO t VALUES (3, 0)").await;
    assert_eq!(wire.talk(&[increment("3"), sync()]).await, "1 2 C(UPDATE 1) Z(T)");
    assert_eq!(wire.ask("COMMIT").await, "C(COMMIT) Z(I)");

    wire.talk(&batch).await;
    rows(&other, "UPDATE t SET n = 9 WHERE id = 2").await;
    assert_eq!(wire.ask("COMMIT").await, "E(40001) Z(I)");
    assert_eq!(rows(&other, "SELECT n FROM t ORDER BY id").await, ["1", "9", "1"]);
}

#[tokio::test]
async fn no_increment_of_a_contended_key_is_lost() {
    let cluster = Cluster::start().await;
    let clients = join_all((0..16).map(|client| cluster.client(client % 2))).await;
    rows(&clients[0], "CREATE TABLE t (id INT PRIMARY KEY, n INT); INSERT INTO t VALUES (1, 0)").await;
    join_all(clients.iter().map(async |client| {
        for _ in 0..20 {
            assert_eq!(client.execute("UPDATE t SET n = n + 1 WHERE id = 1", &[]).await.unwrap(), 1);
        }
    }))
    .await;
    assert_eq!(rows(&clients[0], "SELECT n FROM t").await, ["320"]);
}

/// A `Flush` after each run keeps them from being carried out together.
#[tokio::test]
async fn the_repeats_of_a_statement_have_its_counts_and_errors_in_their_places() {
    let cluster = Cluster::start().await;
    let mut wire = Wire::connect(cluster.port).await;
    wire.ask("CREATE TABLE t (id INT PRIMARY KEY, n SMALLINT CHECK (n <> 13), s TEXT)").await;
    wire.ask("INSERT INTO t SELECT i, 100, 'old' FROM generate_series(0, 9) i").await;
    let statements = [
        ("INSERT INTO t VALUES ($1, $2), (50, $2)", true),
        ("INSERT INTO t VALUES ($1, $2) ON CONFLICT (id) DO UPDATE SET n = excluded.n", true),
        ("UPDATE t SET n = n + $2 WHERE id = $1", true),
        ("UPDATE t SET n = $2 WHERE id = $1", true),
        ("DELETE FROM t WHERE id = $1 AND n = $2", true),
        ("INSERT INTO t VALUES ($1, $2) ON CONFLICT DO NOTHING", false),
        ("INSERT INTO t VALUES ($1, $2, (SELECT count(*)::text FROM t))", false),
        ("UPDATE t SET n = $2 WHERE id = $1 RETURNING s", false),
    ];
    for (sql, is_together) in statements {
        for odd_one in ["7", "13", "x", "32767"] {
            let before = cluster.metric("query-1", "silt_txn_repeats_total").await;
            let mut outcomes = Vec::new();
            for between in [Vec::new(), message('H', "")] {
                let runs = (0..40).flat_map(|run| {
                    let parameters = [&*(run * 5 % 12).to_string(), if run == 29 { odd_one } else { "100" }];
                    let description = if run % 3 == 0 { describe('P', "") } else { Vec::new() };
                    [bind("", "", &parameters), description, execute("", 0), between.clone()]
                });
                wire.ask("BEGIN").await;
                let batch = [parse("", sql)].into_iter().chain(runs).chain([run("TABLE t ORDER BY id", &[]), sync()]);
                outcomes.push(wire.talk(&Vec::from_iter(batch)).await);
                wire.ask("ROLLBACK").await;
            }
            assert_eq!(outcomes[0], outcomes[1], "{sql}, {odd_one}");
            let repeats = cluster.metric("query-1", "silt_txn_repeats_total").await - before;
            assert!(
                odd_one != "7" || (repeats > 0.0) == is_together && outcomes[0].ends_with("Z(T)"),
                "{sql}: {repeats}"
            );
        }
    }
}

#[tokio::test]
async fn a_single_repeat_with_a_query_runs_as_a_statement_of_its_own() {
    let cluster = Cluster::start().await;
    let (client, mut wire) = (cluster.client(0).await, Wire::connect(cluster.port).await);
    wire.ask("CREATE TABLE t (id INT PRIMARY KEY, n BIGINT)").await;
    for sql in ["INSERT INTO t VALUES ($1, (SELECT count(*) FROM t))", "INSERT INTO t SELECT $1::int, count(*) FROM t"]
    {
        wire.ask("TRUNCATE t").await;
        wire.ask("BEGIN").await;
        let runs = ["1", "2"].into_iter().flat_map(|id| [bind("", "", &[id]), execute("", 0)]);
        wire.talk(&Vec::from_iter([parse("", sql)].into_iter().chain(runs).chain([sync()]))).await;
        wire.ask("COMMIT").await;
        assert_eq!(rows(&client, "TABLE t ORDER BY id").await, ["1|0", "2|1"], "{sql}");
    }
    assert_eq!(cluster.metric("query-1", "silt_txn_repeats_total").await, 0.0);
}
