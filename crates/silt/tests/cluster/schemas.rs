//! Schemas, swaps of tables and temporary tables, where they take several sessions, roles or crashes. What one session sees
//! is in `schemas.slt` and `write_derived.slt`.

use std::sync::atomic::{AtomicBool, Ordering};

use futures::future::join_all;
use tokio_postgres::Client;

use crate::harness::{Cluster, connect, error_code, eventually, rows, rows_with_retry, try_rows};

const TEMPORARY_TABLES: &str = "SELECT name FROM silt.tables WHERE schema LIKE 'pg\\_temp%' ORDER BY name";

async fn wait_for_temporary_tables(client: &Client, expected: &[&str]) {
    let found = async || (try_rows(client, TEMPORARY_TABLES).await.ok()? == expected).then_some(());
    eventually("the temporary tables are as expected", found).await;
}

#[tokio::test]
async fn a_reader_sees_the_old_table_or_the_new_while_swaps_race() {
    let cluster = Cluster::start().await;
    let reader = cluster.client(0).await;
    rows(&reader, "CREATE SCHEMA m; CREATE TABLE m.t AS SELECT 0 AS round FROM generate_series(1, 50)").await;
    let swap = async |writer: usize| {
        let client = cluster.client(writer % 2).await;
        let mut swaps = 0;
        while swaps < 8 {
            let statements = format!(
                "BEGIN; CREATE TABLE m.new AS SELECT {} AS round FROM generate_series(1, 50);
                 ALTER TABLE m.t RENAME TO old; ALTER TABLE m.new RENAME TO t; DROP TABLE m.old CASCADE; COMMIT",
                100 * writer + swaps
            );
            match try_rows(&client, &statements).await {
                Ok(_) => swaps += 1,
                Err(error) => {
                    assert_eq!(error.code().map(|code| code.code()), Some("40001"), "{error:?}");
                    rows(&client, "ROLLBACK").await;
                }
            }
        }
    };
    let is_done = AtomicBool::new(false);
    let write = async {
        join_all((1..=3).map(swap)).await;
        is_done.store(true, Ordering::Relaxed);
    };
    let read = async {
        while !is_done.load(Ordering::Relaxed) {
            assert_eq!(rows_with_retry(&reader, "SELECT count(*) FROM m.t GROUP BY round").await, ["50"]);
        }
    };
    tokio::join!(write, read);
    assert_eq!(rows(&reader, "SELECT schema || '.' || name FROM silt.tables").await, ["m.t"]);
}

#[tokio::test]
async fn a_transaction_fails_if_its_table_was_swapped_or_its_lock_was_broken() {
    let cluster = Cluster::start().await;
    let (first, second) = (cluster.client(0).await, cluster.client(1).await);
    rows(&first, "CREATE TABLE t AS SELECT 1 AS k; CREATE TABLE u AS SELECT 2 AS k").await;
    rows(&first, "BEGIN; TRUNCATE t; INSERT INTO t VALUES (3)").await;
    rows(&second, "ALTER TABLE t RENAME TO old; ALTER TABLE u RENAME TO t").await;
    assert_eq!(error_code(&first, "COMMIT").await, "40001");
    assert_eq!(rows(&first, "SELECT k FROM t UNION ALL SELECT k FROM old ORDER BY k").await, ["1", "2"]);

    // A later statement must not write to the table that had the name when the transaction began.
    for round in 0..20 {
        rows(&first, "CREATE TABLE a (k INT); CREATE TABLE b (k INT); CREATE TABLE spare (k INT)").await;
        rows(&first, "BEGIN; INSERT INTO a VALUES (1)").await;
        rows(&second, "ALTER TABLE b RENAME TO retired; ALTER TABLE spare RENAME TO b").await;
        if let Err(error) = try_rows(&first, "INSERT INTO b VALUES (1); COMMIT").await {
            assert_eq!(error.code().map(|code| code.code()), Some("40001"), "{error:?}");
        }
        assert_eq!(rows(&first, "SELECT count(*) FROM retired").await, ["0"], "round {round}");
        rows(&first, "DROP TABLE a, b, retired").await;
    }

    rows(&first, "BEGIN; LOCK TABLE t; CREATE TABLE copy AS SELECT * FROM t; DROP TABLE t").await;
    rows(&second, "INSERT INTO t VALUES (4)").await;
    assert_eq!(error_code(&first, "COMMIT").await, "40001");
    assert_eq!(rows(&first, "SELECT count(*) FROM t").await, ["2"]);
    assert_eq!(error_code(&first, "CREATE UNIQUE INDEX ON t (k)").await, "0A000");
}

#[tokio::test]
async fn a_large_result_becomes_a_table() {
    let cluster = Cluster::start().await;
    let client = cluster.client(0).await;
    rows(&client, "CREATE TABLE t AS SELECT n, repeat('x', 50) AS pad FROM generate_series(1, 100000) n").await;
    assert_eq!(rows(&cluster.client(1).await, "SELECT sum(n) FROM t").await, ["5000050000"]);
}

#[tokio::test]
async fn temporary_tables_are_private_and_end_with_their_session_or_node() {
    let cluster = Cluster::start().await;
    let (observer, owner) = (cluster.client(0).await, cluster.client(1).await);
    rows(&owner, "CREATE TABLE t AS SELECT 'permanent' AS kind; CREATE TEMP TABLE t AS SELECT 'temporary' AS kind")
        .await;
    let schema = rows(&owner, "SELECT (current_schemas(true))[1]").await.remove(0);
    assert_eq!(rows(&observer, "SELECT kind FROM t").await, ["permanent"]);
    assert_eq!(
        rows(&observer, "SELECT table_schema FROM information_schema.tables WHERE table_name = 't'").await,
        ["public"]
    );
    for verb in ["SELECT * FROM", "DELETE FROM", "DROP TABLE"] {
        assert_eq!(error_code(&observer, &format!("{verb} {schema}.t")).await, "0A000");
    }
    assert_eq!(
        rows(&observer, &format!("SET search_path = {schema}, public; SELECT kind FROM t")).await,
        ["permanent"]
    );
    wait_for_temporary_tables(&observer, &["t"]).await;
    drop(owner);
    wait_for_temporary_tables(&observer, &[]).await;

    // A node that is cut off loses its temporary tables. Their names must not then mean the permanent ones.
    let owner = cluster.client(1).await;
    rows(&owner, "CREATE TEMP TABLE t AS SELECT 'temporary' AS kind").await;
    cluster.pause("query-2").await;
    wait_for_temporary_tables(&observer, &[]).await;
    cluster.resume("query-2").await;
    cluster.wait_until_up("query-2").await;
    assert_eq!(error_code(&owner, "DELETE FROM t").await, "55000");
    rows(&owner, "DISCARD TEMP").await;
    assert_eq!(rows(&owner, "SELECT kind FROM t").await, ["permanent"]);

    // A node that comes straight back finds what its earlier process left.
    rows(&owner, "CREATE TEMP TABLE t (k INT)").await;
    cluster.kill_all().await;
    cluster.up().await;
    wait_for_temporary_tables(&cluster.client(0).await, &[]).await;
}

#[tokio::test]
async fn schemas_have_owners_and_privileges() {
    let cluster = Cluster::start().await;
    let admin = cluster.client(0).await;
    let setup = "CREATE USER ann; CREATE SCHEMA s; CREATE TABLE s.t AS SELECT 's' AS place;
        CREATE TABLE t AS SELECT 'public' AS place; GRANT ALL ON ALL TABLES IN SCHEMA s, public TO ann;
        CREATE TABLE secret (k INT); ALTER ROLE ann SET search_path = '$user', s, public";
    rows(&admin, setup).await;
    let ann = connect(&cluster.url(1).replace("silt@", "ann@")).await.unwrap();
    // The path passes over a schema that the role may not use, even when the plan is cached.
    for (change, place) in
        [("SELECT 1", "public"), ("GRANT USAGE ON SCHEMA s TO ann", "s"), ("REVOKE ALL ON SCHEMA s FROM ann", "public")]
    {
        rows(&admin, change).await;
        for _ in 0..3 {
            assert_eq!(rows(&ann, "SELECT place FROM t").await, [place]);
        }
    }
    rows(&admin, "CREATE SCHEMA AUTHORIZATION ann").await;
    rows(&ann, "CREATE TABLE mine (k INT); COMMENT ON TABLE ann.mine IS 'mine'").await;
    for sql in [
        "SELECT * FROM s.t",
        "INSERT INTO s.t VALUES ('x')",
        "CREATE VIEW v AS SELECT * FROM s.t",
        "CREATE TABLE s.u (k INT)",
        "CREATE TABLE copy AS SELECT * FROM secret",
        "CREATE TABLE copy (LIKE secret)",
        "CREATE TEMP TABLE u (k INT)",
        "CREATE SCHEMA other",
        "DROP SCHEMA s CASCADE",
        "ALTER SCHEMA s RENAME TO other",
        "ALTER SCHEMA s OWNER TO ann",
        "ALTER SCHEMA ann OWNER TO silt",
        "ALTER TABLE mine SET SCHEMA s",
        "ALTER TABLE t RENAME TO other",
        "COMMENT ON TABLE t IS 'x'",
        "COMMENT ON SCHEMA s IS 'x'",
        "CREATE INDEX ON t (place)",
        "BEGIN; LOCK secret",
    ] {
        assert_eq!(error_code(&ann, sql).await, "42501", "{sql}");
        rows(&ann, "ROLLBACK").await;
    }
    rows(&admin, "GRANT CREATE, TEMPORARY ON DATABASE silt TO ann; CREATE TABLE ann.lodger (k INT)").await;
    rows(&ann, "CREATE SCHEMA other; ALTER TABLE mine SET SCHEMA other; DROP TABLE lodger").await;
    rows(&ann, "CREATE TEMP TABLE u AS SELECT 1 AS k; UPDATE u SET k = k + 1").await;
    assert_eq!(rows(&ann, "SELECT k FROM u").await, ["2"]);
    rows(&ann, "DISCARD TEMP").await;
    assert_eq!(error_code(&admin, "DROP ROLE ann").await, "2BP01");
    rows(&admin, "REASSIGN OWNED BY ann TO silt; DROP OWNED BY ann; DROP ROLE ann").await;
}
