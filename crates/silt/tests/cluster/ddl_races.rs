//! Transactions with DDL that are open while others commit. `tests/races` does the same at random.

use std::pin::pin;

use bytes::Bytes;
use futures::SinkExt;
use futures::future::join_all;
use tokio_postgres::Client;

use crate::harness::{Cluster, connect, error_code, rows, try_rows};

/// Two sessions on different nodes.
struct Race {
    cluster: Cluster,
    slow: Client,
    quick: Client,
}

impl Race {
    async fn start() -> Self {
        let cluster = Cluster::start().await;
        Self { slow: cluster.client(0).await, quick: cluster.client(1).await, cluster }
    }

    /// In an empty schema, `slow` is begun, `quick` commits, and then `slow` is committed. Returns `ok` or its error's code.
    async fn run(&self, setup: &str, slow: &str, quick: &str) -> String {
        rows(&self.quick, &format!("DROP SCHEMA public CASCADE; CREATE SCHEMA public; {setup}")).await;
        rows(&self.slow, &format!("BEGIN; {slow}")).await;
        rows(&self.quick, quick).await;
        let ending = try_rows(&self.slow, "COMMIT").await;
        ending.map_or_else(|error| error.code().unwrap().code().to_owned(), |_| "ok".to_owned())
    }

    async fn refuses(&self, setup: &str, slow: &str, quick: &str) {
        assert_eq!(self.run(setup, slow, quick).await, "40001", "{slow}, across {quick}");
    }

    async fn commits(&self, setup: &str, slow: &str, quick: &str, expected: &[&str]) {
        assert_eq!(self.run(setup, slow, quick).await, "ok", "{slow}, across {quick}");
        assert_eq!(rows(&self.quick, "SELECT * FROM t ORDER BY 1").await, expected, "{slow}, across {quick}");
    }
}

const TABLE: &str = "CREATE TABLE t (id INT PRIMARY KEY, v INT); INSERT INTO t VALUES (1, 5)";

#[tokio::test]
async fn conditional_ddl_means_at_the_commit_what_it_meant_in_the_transaction() {
    let race = Race::start().await;
    let create = "CREATE TABLE IF NOT EXISTS t (id INT, v INT)";
    for then in ["ADD PRIMARY KEY (id)", "ADD n SERIAL", "ALTER v SET NOT NULL"] {
        let fill = format!("{create}; INSERT INTO t VALUES (1, NULL)");
        race.refuses("", &format!("{create}; ALTER TABLE t {then}"), &fill).await;
        assert_eq!(rows(&race.quick, "SELECT * FROM t").await, ["1|NULL"]);
    }
    let alter = "ALTER TABLE IF EXISTS t ADD a BIGINT; INSERT INTO t VALUES (2, 2, 1000000)";
    race.refuses(TABLE, alter, "ALTER TABLE t ADD b TEXT; ALTER TABLE t RENAME TO u").await;
    let replace = |old: &str, new: &str| format!("DROP TABLE IF EXISTS {old}; CREATE TABLE {new} (id INT)");
    race.refuses("", &replace("a", "b"), &replace("b", "a")).await;
    race.refuses("", "CREATE SCHEMA IF NOT EXISTS s; DROP SCHEMA s CASCADE", "CREATE SCHEMA s").await;
}

#[tokio::test]
async fn ddl_is_not_applied_to_a_newer_table_or_view() {
    let race = Race::start().await;
    let priced = "CREATE TABLE t (id INT PRIMARY KEY, price NUMERIC(6,2))";
    for theirs in ["ALTER TABLE t ALTER price TYPE NUMERIC(12,4)", "ALTER TABLE t DROP price, ADD price UUID"] {
        race.refuses(priced, "ALTER TABLE t ALTER price SET DEFAULT 12.50", theirs).await;
    }
    let viewed = format!("{TABLE}; CREATE VIEW w AS SELECT * FROM t");
    race.refuses(&viewed, "ALTER TABLE t ADD z INT", "CREATE OR REPLACE VIEW w AS SELECT * FROM t WHERE id = 7").await;
    let (rename, view) = ("ALTER TABLE t RENAME v TO old", "CREATE VIEW w AS SELECT v FROM t");
    race.refuses(TABLE, rename, view).await;
    race.refuses(TABLE, view, rename).await;
    race.refuses(TABLE, "ALTER TABLE t ADD UNIQUE (id)", "ALTER TABLE t DROP CONSTRAINT t_pkey, ADD PRIMARY KEY (v)")
        .await;
}

#[tokio::test]
async fn a_migration_loses_no_row_whichever_commits_first() {
    let race = Race::start().await;
    for migration in [
        "ALTER TABLE t ADD cents INT; UPDATE t SET cents = v * 100; ALTER TABLE t DROP v",
        "ALTER TABLE t RENAME TO old; CREATE TABLE t (LIKE old); INSERT INTO t SELECT * FROM old; DROP TABLE old",
        "CREATE TABLE new AS SELECT * FROM t; ALTER TABLE t RENAME TO old; ALTER TABLE new RENAME TO t",
    ] {
        for setup in [TABLE, "CREATE TABLE t (id INT, v INT); INSERT INTO t VALUES (1, 5)"] {
            race.refuses(setup, migration, "INSERT INTO t VALUES (2, 7)").await;
            race.refuses(setup, "INSERT INTO t VALUES (2, 7)", migration).await;
            race.refuses(setup, migration, "ALTER TABLE t ADD theirs INT").await;
        }
    }
    race.refuses(TABLE, "CREATE TABLE archive AS SELECT * FROM t; TRUNCATE t", "INSERT INTO t VALUES (2, 7)").await;
    race.refuses(TABLE, "INSERT INTO t VALUES (2, 7)", "TRUNCATE t; ALTER TABLE t DROP v, ADD v INT").await;
    race.refuses(TABLE, "TRUNCATE t; INSERT INTO t VALUES (2, 7)", "ALTER TABLE t DROP v, ADD v INT").await;
}

#[tokio::test]
async fn writers_and_ddl_that_do_each_other_no_harm_both_commit() {
    let race = Race::start().await;
    let insert = "INSERT INTO t (id, v) VALUES (2, 7)";
    for (ddl, expected) in [
        ("ALTER TABLE t DROP v", ["1", "2"]),
        ("ALTER TABLE t RENAME v TO w", ["1|5", "2|7"]),
        ("ALTER TABLE t ALTER v TYPE BIGINT; UPDATE t SET v = v + 1", ["1|6", "2|7"]),
        ("ALTER TABLE t ADD c INT; UPDATE t SET c = v", ["1|5|5", "2|7|NULL"]),
    ] {
        race.commits(TABLE, ddl, insert, &expected).await;
        race.commits(TABLE, insert, ddl, &expected).await;
    }
    let add = "ALTER TABLE t ADD c INT";
    race.commits(TABLE, &format!("INSERT INTO t VALUES (1, 6); {insert}"), add, &["1|6|NULL", "2|7|NULL"]).await;
    race.commits(TABLE, &format!("TRUNCATE t; {insert}"), add, &["2|7|NULL"]).await;
    race.commits(TABLE, &format!("CREATE TABLE IF NOT EXISTS t (id INT); {insert}"), add, &["1|5|NULL", "2|7|NULL"])
        .await;
    // The log gives these other ids than the transaction predicted.
    let create = |name: &str| {
        format!(
            "CREATE ROLE {name}; CREATE SCHEMA {name}; CREATE TABLE {name}.u (id INT); ALTER TABLE {name}.u ADD v INT;
             CREATE VIEW {name}.w AS SELECT * FROM {name}.u; GRANT SELECT ON {name}.w TO {name};
             ALTER TABLE {name}.u OWNER TO {name}; ALTER TABLE {name}.u RENAME v TO x"
        )
    };
    race.commits(TABLE, &create("a"), &create("b"), &["1|5"]).await;
}

#[tokio::test]
async fn on_conflict_keeps_a_column_that_is_added_meanwhile() {
    let race = Race::start().await;
    let upsert = "INSERT INTO t VALUES (1, 2), (3, 4) ON CONFLICT (id) DO UPDATE SET v = EXCLUDED.v";
    // After the fold, only a hint can tell the delta of the column's value.
    for fold in ["", "CHECKPOINT"] {
        let add = format!("BEGIN; ALTER TABLE t ADD x INT DEFAULT 9; UPDATE t SET x = 5; COMMIT; {fold}");
        race.commits(TABLE, upsert, &add, &["1|2|5", "3|4|9"]).await;
    }
}

#[tokio::test]
async fn a_write_sees_an_alter_that_was_acknowledged_before_it_began() {
    let Race { cluster, slow, quick } = &Race::start().await;
    rows(slow, "CREATE TABLE t (id INT PRIMARY KEY, v INT); CREATE TABLE other (id INT)").await;
    for id in 0..100 {
        rows(slow, "BEGIN; INSERT INTO other VALUES (1)").await;
        // A node that is paused is likely to read the statement before it hears of the `ALTER`.
        let is_paused = id % 10 == 0;
        if is_paused {
            cluster.pause("query-1").await;
        }
        rows(quick, "ALTER TABLE t DROP v, ADD v INT").await;
        let insert = format!("INSERT INTO t VALUES ({id}, 7); COMMIT");
        tokio::join!(rows(slow, &insert), async {
            if is_paused {
                cluster.resume("query-1").await;
            }
        });
        assert_eq!(rows(quick, &format!("SELECT v FROM t WHERE id = {id}")).await, ["7"]);
    }
}

#[tokio::test]
async fn a_lock_holds_for_the_last_statement_of_a_string() {
    let Race { cluster, slow, quick } = &Race::start().await;
    rows(slow, TABLE).await;
    let clients = [slow, quick, &cluster.client(0).await, &cluster.client(1).await];
    let acknowledged = join_all(clients.map(async |client| {
        let mut acknowledged = 0;
        for _ in 0..25 {
            match try_rows(client, "LOCK t; INSERT INTO t SELECT max(id) + 1 FROM t").await {
                Ok(_) => acknowledged += 1,
                Err(error) => assert_eq!(error.code().map(|code| code.code()), Some("40001"), "{error:?}"),
            }
        }
        acknowledged
    }));
    let expected = 1 + acknowledged.await.iter().sum::<u32>();
    assert_eq!(rows(slow, "SELECT count(*) FROM t").await, [expected.to_string()]);
}

#[tokio::test]
async fn lone_ddl_never_fails_because_of_other_ddl() {
    let Race { cluster, slow, quick } = &Race::start().await;
    rows(slow, &format!("{TABLE}; CREATE VIEW w AS SELECT * FROM t; CREATE ROLE ann")).await;
    let clients = [slow, quick, &cluster.client(0).await, &cluster.client(1).await];
    join_all(clients.iter().enumerate().map(async |(number, client)| {
        for round in 0..8 {
            for sql in [
                format!("CREATE TABLE IF NOT EXISTS u{round} (id INT)"),
                format!("CREATE SCHEMA IF NOT EXISTS s{round}"),
                format!("ALTER TABLE t ADD c{number}_{round} INT"),
                format!("COMMENT ON COLUMN t.v IS '{number}'"),
                format!("ALTER TABLE t OWNER TO {}", ["ann", "silt"][number % 2]),
                "DROP TABLE IF EXISTS u0".to_owned(),
            ] {
                if round % 2 == 0 {
                    rows(client, &sql).await;
                } else {
                    client.execute(&sql, &[]).await.unwrap_or_else(|error| panic!("{sql}: {error:?}"));
                }
            }
        }
    }))
    .await;
    assert_eq!(rows(slow, "SELECT count(*) FROM information_schema.columns WHERE table_name = 't'").await, ["34"]);
}

#[tokio::test]
async fn a_lone_insert_never_fails_because_its_sequence_is_restarted() {
    let race = Race::start().await;
    rows(&race.quick, "CREATE TABLE s (id SERIAL PRIMARY KEY, v INT)").await;
    let repeat = async |client, sql| {
        for _ in 0..100 {
            rows(client, sql).await;
        }
    };
    tokio::join!(
        repeat(&race.slow, "INSERT INTO s (v) SELECT generate_series(1, 3)"),
        repeat(&race.quick, "TRUNCATE s RESTART IDENTITY")
    );
}

#[tokio::test]
async fn rights_go_to_the_role_and_the_table_that_were_named() {
    let race = Race::start().await;
    let create = "CREATE ROLE alice; CREATE SCHEMA payroll AUTHORIZATION alice";
    assert_eq!(race.run("", create, "CREATE USER mallory").await, "ok");
    let owner = "SELECT pg_get_userbyid(nspowner) FROM pg_namespace WHERE nspname = 'payroll'";
    assert_eq!(rows(&race.quick, owner).await, ["alice"]);
    rows(&race.quick, "CREATE USER ann").await;
    let tables = format!("{TABLE}; CREATE TABLE secrets (word TEXT); GRANT USAGE ON SCHEMA public TO ann");
    for ours in ["GRANT SELECT ON t TO ann", "REVOKE SELECT ON t FROM ann", "ALTER TABLE t OWNER TO ann"] {
        race.refuses(&tables, ours, "ALTER TABLE t RENAME TO old; ALTER TABLE secrets RENAME TO t").await;
    }
    race.refuses(&tables, "GRANT SELECT ON t TO mallory", "DROP ROLE mallory; CREATE ROLE mallory").await;

    let ann = connect(&race.cluster.url(0).replace("silt@", "ann@")).await.unwrap();
    for removal in ["ALTER TABLE secrets RENAME TO old", "DROP TABLE secrets"] {
        rows(&race.quick, "GRANT SELECT ON t, secrets TO ann").await;
        rows(&ann, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT * FROM t").await;
        let namesake = "CREATE TABLE secrets (word TEXT); GRANT SELECT ON secrets TO ann";
        rows(&race.quick, &format!("REVOKE SELECT ON secrets FROM ann; {removal}; {namesake}")).await;
        assert_eq!(error_code(&ann, "SELECT * FROM secrets").await, "42501");
        rows(&ann, "ROLLBACK").await;
    }
}

#[tokio::test]
async fn a_copy_of_generated_keys_that_meets_an_alter_needs_one_more_round() {
    let Race { cluster, slow, quick } = &Race::start().await;
    rows(slow, "CREATE TABLE t (id SERIAL PRIMARY KEY, v INT)").await;
    for round in 0..3 {
        let mut copy = pin!(slow.copy_in("COPY t (v) FROM STDIN").await.unwrap());
        copy.send(Bytes::from("1\n")).await.unwrap();
        rows(quick, &format!("ALTER TABLE t ADD c{round} INT")).await;
        assert_eq!(copy.finish().await.unwrap(), 1);
    }
    assert!(cluster.metric("query-1", "silt_txn_conflicts_total").await <= 3.0);
}
