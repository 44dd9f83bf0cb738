//! What keeps rows apart, under races and faults: hidden keys, sequences, `MERGE`, and a primary key that is added later.

use std::cell::Cell;
use std::collections::HashSet;

use tokio_postgres::Client;

use crate::harness::{connect, error_code, eventually, psql, rows, rows_with_retry, try_rows};
use crate::races::{count, fold, race, start};
use crate::writes::SMALL_BUFFERS;

#[tokio::test]
async fn no_value_of_a_sequence_is_given_twice_and_no_resend_adds_a_row_while_nodes_are_killed() {
    const WRITERS: usize = 4;
    let (cluster, client) = start(&[]).await;
    rows(&client, "CREATE TABLE keyed (id SERIAL PRIMARY KEY, w INT, n INT)").await;
    rows(&client, "CREATE TABLE loose (id INT GENERATED ALWAYS AS IDENTITY, w INT, n INT)").await;
    let (commits, is_over) = (Cell::new(0), Cell::new(false));
    let write = async |writer: usize| {
        let (mut client, mut given, mut sequence) = (None::<Client>, Vec::new(), 1);
        while !is_over.get() {
            let sql = format!(
                "BEGIN; SET LOCAL silt.source = 'w{writer}'; SET LOCAL silt.sequence = {sequence};
                 INSERT INTO loose (w, n) VALUES ({writer}, {sequence}), ({writer}, {sequence});
                 INSERT INTO keyed (w, n) VALUES ({writer}, {sequence}) RETURNING id; COMMIT"
            );
            // Every transaction is sent until it is acknowledged, and then once more.
            for _ in 0..2 {
                let send = async || {
                    if client.is_none() {
                        client = connect(&cluster.url(writer % 2)).await.ok();
                    }
                    let outcome = try_rows(client.as_ref()?, &sql).await;
                    let code = outcome.as_ref().err().and_then(|error| error.code()).map(|code| code.code());
                    assert!(code.is_none_or(|code| ["40001", "40003", "53000"].contains(&code)), "{outcome:?}");
                    client.take_if(|_| outcome.is_err());
                    outcome.ok()
                };
                given.extend(eventually("an acknowledgment", send).await);
            }
            sequence += 1;
            commits.set(commits.get() + 1);
        }
        given
    };
    let faults = async {
        let progress = async || {
            let before = commits.get();
            eventually("more commits", async || (commits.get() >= before + 40).then_some(())).await;
        };
        for victim in ["query-1", "the leader", "query-2", "every node"] {
            progress().await;
            match victim {
                "the leader" => cluster.kill(&cluster.leader().await).await,
                "every node" => cluster.kill_all().await,
                name => cluster.kill(name).await,
            }
            cluster.up().await;
        }
        progress().await;
        is_over.set(true);
    };
    let (given, ()) = tokio::join!(futures::future::join_all((0..WRITERS).map(write)), faults);
    let mut seen = HashSet::new();
    given.iter().flatten().for_each(|value| assert!(seen.insert(value), "{value} was given twice"));
    let (client, commits) = (cluster.client(0).await, commits.get());
    let counts = |table| format!("SELECT count(*), count(DISTINCT id), count(DISTINCT w * 1000000 + n) FROM {table}");
    assert_eq!(rows_with_retry(&client, &counts("keyed")).await, [format!("{commits}|{commits}|{commits}")]);
    assert_eq!(rows_with_retry(&client, &counts("loose")).await, [format!("{0}|{0}|{commits}", 2 * commits)]);
}

#[tokio::test]
async fn a_generated_key_never_replaces_a_row_that_is_committed_before_it() {
    let (cluster, client) = start(&[]).await;
    let other = cluster.client(1).await;
    rows(&client, "CREATE TABLE t (id SERIAL PRIMARY KEY, v TEXT)").await;
    // The second statement has too many keys for its read set to list.
    for (insert, taken) in
        [("VALUES ('generated') RETURNING id", 1), ("SELECT 'generated' FROM generate_series(1, 40000)", 30_000)]
    {
        rows(&client, &format!("BEGIN; INSERT INTO t (v) {insert}")).await;
        rows(&other, &format!("INSERT INTO t VALUES ({taken}, 'chosen')")).await;
        assert_eq!(error_code(&client, "COMMIT").await, "23505");
    }
    // A write of another key is no conflict.
    rows(&client, "BEGIN; INSERT INTO t (v) SELECT 'generated' FROM generate_series(1, 40000)").await;
    rows(&other, "INSERT INTO t VALUES (2, 'chosen')").await;
    rows(&client, "COMMIT").await;
    assert_eq!(rows(&other, "SELECT v, count(*) FROM t GROUP BY v ORDER BY v").await, ["chosen|3", "generated|40000"]);

    // A value from before a restart could be given again after it.
    rows(&client, "BEGIN; INSERT INTO t (v) VALUES ('old')").await;
    rows(&other, "TRUNCATE t RESTART IDENTITY").await;
    assert_eq!(error_code(&client, "COMMIT").await, "40001");
    assert_eq!(rows(&client, "INSERT INTO t (v) VALUES ('new') RETURNING id").await, ["1"]);
}

#[tokio::test]
async fn concurrent_merges_lose_nothing_add_no_duplicate_and_never_fail() {
    let (cluster, client) = start(&[]).await;
    rows(&client, "CREATE TABLE keyed (k INT PRIMARY KEY, n INT); CREATE TABLE loose (k INT, n INT)").await;
    rows(&client, "CREATE TABLE numbered (id SERIAL PRIMARY KEY, k INT, n INT)").await;
    let merge = |table: &str, key: &str| {
        format!(
            "MERGE INTO {table} t USING (SELECT {key}::int AS k) s ON t.k = s.k
             WHEN MATCHED THEN UPDATE SET n = n + 1 WHEN NOT MATCHED THEN INSERT (k, n) VALUES (k, 1)"
        )
    };
    for table in ["keyed", "loose", "numbered"] {
        race(&cluster, 4, fold, async |_, client| {
            for key in 0..10 {
                assert_eq!(client.execute(&merge(table, "$1"), &[&key]).await.unwrap(), 1);
            }
        })
        .await;
        assert_eq!(
            rows(&client, &format!("SELECT count(*), min(n), max(n) FROM {table}")).await,
            ["10|4|4"],
            "{table}"
        );
    }
    // Inside a block, a key that was found absent is checked again, as a row that was found is.
    let other = cluster.client(1).await;
    for _ in ["absent", "present"] {
        rows(&client, &format!("BEGIN; {}", merge("keyed", "77"))).await;
        assert_eq!(count(&other, &merge("keyed", "77")).await, 1);
        assert_eq!(error_code(&client, "COMMIT").await, "40001");
    }
    assert_eq!(rows(&client, "SELECT n FROM keyed WHERE k = 77").await, ["2"]);
}

#[tokio::test]
async fn changing_the_key_loses_no_concurrent_write() {
    let (cluster, client) = start(&SMALL_BUFFERS).await;
    rows(&client, "CREATE TABLE t (k INT, n INT) WITH (tablets = 3)").await;
    rows(&client, "INSERT INTO t SELECT -i, 0 FROM generate_series(1, 2000) s (i)").await;
    let changes = Cell::new(0);
    let change_key = async |client: &Client| {
        rows(client, "ALTER TABLE t ADD PRIMARY KEY (k)").await;
        fold(client).await;
        rows(client, "ALTER TABLE t DROP CONSTRAINT t_pkey").await;
        changes.set(changes.get() + 1);
    };
    let written = race(&cluster, 4, change_key, async |writer, client| {
        let mut written = 0;
        while changes.get() < 3 {
            // A statement on its own never fails for this.
            assert_eq!(count(client, &format!("INSERT INTO t VALUES ({}, 0)", 4 * written + writer)).await, 1);
            assert_eq!(count(client, "UPDATE t SET n = n + 1 WHERE k = -1").await, 1);
            written += 1;
        }
        written
    });
    let written: usize = written.await.iter().sum();
    cluster.kill_all().await;
    cluster.up().await;
    let found = rows_with_retry(&cluster.client(0).await, "SELECT count(*), count(DISTINCT k), sum(n) FROM t").await;
    assert_eq!(found, [format!("{0}|{0}|{written}", 2000 + written)]);
}

#[tokio::test]
async fn a_duplicate_cannot_slip_past_a_new_primary_key() {
    let (cluster, client) = start(&[]).await;
    let other = cluster.client(1).await;
    rows(&client, "CREATE TABLE t (k INT, v TEXT); INSERT INTO t VALUES (1, 'first')").await;
    rows(&client, "BEGIN; ALTER TABLE t ADD PRIMARY KEY (k)").await;
    rows(&other, "INSERT INTO t VALUES (2, 'meanwhile')").await;
    assert_eq!(error_code(&client, "COMMIT").await, "40001");

    rows(&other, "BEGIN; INSERT INTO t VALUES (1, 'duplicate')").await;
    rows(&client, "ALTER TABLE t ADD PRIMARY KEY (k)").await;
    assert_eq!(error_code(&other, "COMMIT").await, "40001");
    assert_eq!(rows(&other, "SELECT * FROM t ORDER BY k").await, ["1|first", "2|meanwhile"]);
}

#[tokio::test]
async fn a_constraint_that_is_not_enforced_gets_a_notice() {
    let (cluster, client) = start(&[]).await;
    rows(&client, "CREATE TABLE p (id INT PRIMARY KEY)").await;
    rows(&client, "ALTER SYSTEM SET silt.foreign_keys = not_enforced").await;
    for (sql, name) in [
        ("CREATE TABLE c (id INT CHECK (id > 0) NOT ENFORCED)", "c_id_check"),
        ("ALTER TABLE c ADD COLUMN p INT REFERENCES p", "c_p_fkey"),
        ("ALTER TABLE c ADD PRIMARY KEY (id), ADD CONSTRAINT own FOREIGN KEY (id) REFERENCES p", "own"),
    ] {
        // The failure makes psql's notices part of what is returned.
        let told = psql(&cluster.url(0), &[sql, "SELECT 1 / 0"], "").await.unwrap_err();
        assert!(told.contains("NOTICE") && told.contains(&format!("ignores \"{name}\"")), "{told}");
    }
}

/// It fills tables that have no keys, and then adds them.
#[tokio::test]
async fn pgbench_makes_its_tables_and_runs() {
    let (cluster, client) = start(&[]).await;
    for arguments in [&["--initialize"][..], &["--no-vacuum", "--client=2", "--transactions=10", "--max-tries=1000"]] {
        let output =
            tokio::process::Command::new("pgbench").args(arguments).arg(cluster.url(0)).output().await.unwrap();
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    }
    let totals = "SELECT count(*), sum(abalance) = (SELECT sum(delta) FROM pgbench_history), (SELECT count(*) FROM pgbench_history)
                  FROM pgbench_accounts";
    assert_eq!(rows(&client, totals).await, ["100000|t|20"]);
}
