//! Writers that race each other on several nodes, while folds move their rows from under them.

use std::time::Duration;

use futures::future::join_all;
use tokio_postgres::{Client, SimpleQueryMessage};

use crate::harness::{Cluster, eventually, rows, rows_with_retry, try_rows};
use crate::writes::SMALL_BUFFERS;

/// The log's state machine remembers the keys of only a few writes.
const FORGETFUL: &str = "--set=log.bootstrap.recent_bytes=1024";
const NO_KEY_HISTORY: &str = "--set=log.key_history=0s";

/// Far too short to do a large statement again under one, unless it is renewed.
const SHORT_HOLDS: &str = "--set=log.lock_lease=200ms";

/// Runs `writers` clients, spread over both query nodes, and another that repeats `meanwhile` until they finish.
pub async fn race<T>(
    cluster: &Cluster,
    writers: usize,
    meanwhile: impl AsyncFn(&Client),
    write: impl AsyncFn(usize, &Client) -> T,
) -> Vec<T> {
    let background = async {
        let client = cluster.client(0).await;
        loop {
            meanwhile(&client).await;
        }
    };
    let write = &write;
    let writers =
        join_all((0..writers).map(|writer| async move { write(writer, &cluster.client(writer % 2).await).await }));
    tokio::select! {
        results = writers => results,
        never = background => never,
    }
}

pub async fn fold(client: &Client) {
    rows(client, "CHECKPOINT").await;
}

/// The row count of a statement that must not fail.
pub async fn count(client: &Client, sql: &str) -> u64 {
    match client.simple_query(sql).await.unwrap_or_else(|error| panic!("{sql}: {error:?}")).last() {
        Some(SimpleQueryMessage::CommandComplete(rows)) => *rows,
        other => panic!("{sql}: {other:?}"),
    }
}

pub async fn start(more: &[&str]) -> (Cluster, Client) {
    let cluster = Cluster::with(&[&["--set=fold.scheduler_interval=20ms"], more].concat()).await;
    let client = cluster.client(0).await;
    (cluster, client)
}

#[tokio::test]
async fn concurrent_increments_lose_nothing_and_never_fail() {
    let (cluster, client) = start(&[]).await;
    rows(&client, "CREATE TABLE t (id INT PRIMARY KEY, n INT); INSERT INTO t VALUES (1, 0), (2, 0)").await;
    race(&cluster, 9, fold, async |writer, client| {
        for _ in 0..40 {
            match writer % 3 {
                0 => assert_eq!(count(client, "UPDATE t SET n = n + 1 WHERE id <= 2").await, 2),
                // The extended protocol, where the statement is alone only because a Sync follows it.
                1 => assert_eq!(client.execute("UPDATE t SET n = n + $1 WHERE id = 1", &[&1]).await.unwrap(), 1),
                _ => assert_eq!(
                    count(client, "INSERT INTO t VALUES (2, 1), (3, 1) ON CONFLICT (id) DO UPDATE SET n = t.n + 1")
                        .await,
                    2
                ),
            }
        }
    })
    .await;
    assert_eq!(rows(&client, "SELECT * FROM t ORDER BY id").await, ["1|240", "2|240", "3|120"]);
}

#[tokio::test]
async fn a_subquery_is_not_run_again_for_rows_whose_condition_cannot_have_changed() {
    let (cluster, client) = start(&[]).await;
    rows(&client, "CREATE TABLE t (id INT PRIMARY KEY, a INT, b INT); INSERT INTO t VALUES (1, 0, 0), (2, 0, 0)").await;
    race(&cluster, 6, fold, async |writer, client| {
        let sql = ["a = a + 1", "b = b + 1", "a = a + 1, b = b + 2"][writer % 3];
        for _ in 0..30 {
            assert_eq!(
                count(client, &format!("UPDATE t SET {sql} WHERE id IN (SELECT * FROM generate_series(2, 5))")).await,
                1
            );
        }
    })
    .await;
    assert_eq!(rows(&client, "SELECT * FROM t ORDER BY id").await, ["1|0|0", "2|120|180"]);
    assert!(cluster.metric("query-1", "silt_txn_conflicts_total").await > 0.0);
    assert_eq!(cluster.metric("query-1", "silt_txn_rechecked_rows_total").await, 0.0);
}

#[tokio::test]
async fn racing_increments_each_return_a_number_of_their_own() {
    let (cluster, client) = start(&[]).await;
    rows(&client, "CREATE TABLE t (id INT PRIMARY KEY, n INT); INSERT INTO t VALUES (1, 0)").await;
    let numbers = race(&cluster, 4, fold, async |writer, client| {
        let sql = [
            "UPDATE t SET n = n + $1 WHERE id = 1 RETURNING n",
            "INSERT INTO t VALUES (1, 0) ON CONFLICT (id) DO UPDATE SET n = t.n + $1 RETURNING n",
        ];
        let mut numbers = Vec::new();
        for _ in 0..25 {
            numbers.push(client.query_one(sql[writer / 2], &[&1]).await.unwrap().get::<_, i32>(0));
        }
        numbers
    });
    let mut numbers = numbers.await.concat();
    numbers.sort();
    assert_eq!(numbers, Vec::from_iter(1..=100));
}

#[tokio::test]
async fn each_row_is_counted_by_exactly_one_of_the_statements_that_race_for_it() {
    let (cluster, client) = start(&[]).await;
    rows(&client, "CREATE TABLE t (id INT PRIMARY KEY, owner INT)").await;
    let series = |round| format!("generate_series({}, {})", round * 10, round * 10 + 9);
    for statement in [
        "INSERT INTO t (id) SELECT * FROM SERIES ON CONFLICT DO NOTHING",
        "UPDATE t SET owner = WRITER WHERE owner IS NULL AND id IN (SELECT * FROM SERIES)",
        "UPDATE t SET id = -1 - id WHERE id IN (SELECT * FROM SERIES)",
        "DELETE FROM t WHERE -1 - id IN (SELECT * FROM SERIES)",
    ] {
        let counts = race(&cluster, 6, fold, async |writer, client| {
            let mut total = 0;
            for round in 0..20 {
                total +=
                    count(client, &statement.replace("SERIES", &series(round)).replace("WRITER", &writer.to_string()))
                        .await;
            }
            total
        })
        .await;
        assert_eq!(counts.iter().sum::<u64>(), 200, "{statement}");
    }
    assert_eq!(rows(&client, "SELECT count(*) FROM t").await, ["0"]);
}

#[tokio::test]
async fn partial_updates_of_different_columns_all_survive() {
    let (cluster, client) = start(&[]).await;
    rows(&client, "CREATE TABLE t (id INT PRIMARY KEY, kept TEXT, c0 INT, c1 INT, c2 INT, c3 INT)").await;
    rows(&client, "INSERT INTO t (id, kept) SELECT i, 'kept' FROM generate_series(1, 5) AS g(i)").await;
    let fold_and_alter = async |client: &Client| {
        fold(client).await;
        rows(client, "ALTER TABLE t ADD COLUMN passing INT DEFAULT 1").await;
        fold(client).await;
        rows(client, "ALTER TABLE t DROP COLUMN passing").await;
    };
    race(&cluster, 4, fold_and_alter, async |writer, client| {
        for round in 0..100 {
            let source = format!("SELECT i, {round} FROM generate_series(1, 5) AS g(i)");
            let merge = format!(
                "INSERT INTO t (id, c{writer}) {source} ON CONFLICT (id) DO UPDATE SET c{writer} = EXCLUDED.c{writer}"
            );
            match writer {
                0 => rows(client, &format!("UPDATE t SET c0 = {round}")).await,
                1 => rows(client, &format!("BEGIN; {merge}; COMMIT")).await,
                _ => rows(client, &merge).await,
            };
            let check = format!("SELECT count(*) FROM t WHERE c{writer} = {round} AND kept = 'kept'");
            assert_eq!(rows(client, &check).await, ["5"], "writer {writer}, round {round}");
        }
    })
    .await;
    assert_eq!(rows(&client, "SELECT DISTINCT kept, c0, c1, c2, c3 FROM t").await, ["kept|99|99|99|99"]);
}

#[tokio::test]
async fn staged_statements_redo_the_rows_that_others_change() {
    race_large_statements(&SMALL_BUFFERS).await;
}

#[tokio::test]
async fn staged_statements_finish_though_the_ledger_forgets_who_wrote_what() {
    race_large_statements(&[&SMALL_BUFFERS[..], &[FORGETFUL]].concat()).await;
}

#[tokio::test]
async fn a_transaction_that_outlasts_the_ledgers_memory_fails_only_if_its_rows_changed() {
    let cluster = outlast_the_ledger(&[FORGETFUL, NO_KEY_HISTORY]).await;
    assert_eq!(cluster.metric("query-1", "silt_txn_log_searches_total").await, 2.0);
}

#[tokio::test]
async fn the_history_of_keys_spares_such_a_transaction_a_search_of_the_log() {
    let cluster = outlast_the_ledger(&[FORGETFUL, "--set=log.key_history=10min"]).await;
    assert_eq!(cluster.metric("query-1", "silt_txn_key_history_hits_total").await, 2.0);
    assert_eq!(cluster.metric("query-1", "silt_txn_log_searches_total").await, 0.0);
}

async fn outlast_the_ledger(settings: &[&str]) -> Cluster {
    let (cluster, client) = start(&[&SMALL_BUFFERS[..], settings].concat()).await;
    let other = cluster.client(1).await;
    rows(&client, "CREATE TABLE t (id INT PRIMARY KEY, n INT)").await;
    rows(&client, "INSERT INTO t SELECT i, 0 FROM generate_series(1, 3000) AS g(i)").await;
    for (theirs, error) in [(3000, None), (7, Some("40001"))] {
        rows(&client, "BEGIN; UPDATE t SET n = n + 1 WHERE id <= 2000").await;
        rows(&other, &format!("UPDATE t SET n = 100 WHERE id = {theirs}")).await;
        for id in 4000..4030 {
            rows(&other, &format!("INSERT INTO t VALUES ({id}, 0)")).await;
        }
        let outcome = try_rows(&client, "COMMIT").await;
        assert_eq!(outcome.as_ref().err().map(|error| error.code().unwrap().code()), error);
    }
    assert_eq!(rows(&client, "SELECT sum(n) FROM t").await, [(1999 + 2 * 100).to_string()]);
    cluster
}

/// The other writers are staged, and faster, and the log forgets each of their commits at once.
#[tokio::test]
async fn a_large_update_finishes_under_a_stream_of_staged_writes() {
    let (cluster, client) = start(&[&SMALL_BUFFERS[..], &[FORGETFUL, NO_KEY_HISTORY, SHORT_HOLDS]].concat()).await;
    // An update that the others have not overtaken, as when they are slow to begin, has nothing to search for.
    let has_searched = async || cluster.metric("query-1", "silt_txn_log_searches_total").await > 0.0;
    update_all_under_staged_writes(&cluster, &client, has_searched).await;
}

#[tokio::test]
async fn a_large_update_finishes_under_staged_writes_with_the_default_history_of_keys() {
    let (cluster, client) = start(&[&SMALL_BUFFERS[..], &[FORGETFUL, SHORT_HOLDS]].concat()).await;
    update_all_under_staged_writes(&cluster, &client, async || true).await;
}

/// Updates all the rows until one such statement `has_raced`. Every one must succeed, and lose no increment.
async fn update_all_under_staged_writes(cluster: &Cluster, client: &Client, has_raced: impl AsyncFn() -> bool) {
    rows(client, "CREATE TABLE t (id INT PRIMARY KEY, n INT, pad TEXT)").await;
    rows(client, "INSERT INTO t SELECT i, 0 FROM generate_series(1, 40000) AS g(i)").await;
    let large_is_done = std::cell::Cell::new(false);
    let increments = race(cluster, 3, fold, async |writer, client| {
        let mut total = 0;
        while !large_is_done.get() {
            if writer == 0 {
                eventually("an update that has raced", async || {
                    total += count(client, "UPDATE t SET n = n + 1").await;
                    has_raced().await.then_some(())
                })
                .await;
                large_is_done.set(true);
            } else {
                let own = format!("id BETWEEN {writer}00 AND {writer}49");
                total += count(client, &format!("UPDATE t SET n = n + 1, pad = repeat('x', 1000) WHERE {own}")).await;
            }
        }
        total
    })
    .await;
    assert_eq!(rows(client, "SELECT sum(n) FROM t").await, [increments.iter().sum::<u64>().to_string()]);
}

/// The rows move up by one, so each key is first taken over by another row, and then left empty.
#[tokio::test]
async fn an_update_follows_rows_whose_keys_change() {
    let (cluster, client) = start(&[]).await;
    rows(&client, "CREATE TABLE t (id INT PRIMARY KEY, tag INT, n INT)").await;
    rows(&client, "INSERT INTO t VALUES (0, 0, 0), (1, 1, 0), (2, 2, 0)").await;
    let shift = async |client: &Client| {
        rows(client, "UPDATE t SET id = id + 1").await;
        rows_with_retry(client, "BEGIN; UPDATE t SET id = id + 1; COMMIT").await;
    };
    race(&cluster, 3, shift, async |writer, client| {
        for _ in 0..100 {
            assert_eq!(count(client, &format!("UPDATE t SET n = n + 1 WHERE tag = {writer}")).await, 1);
        }
    })
    .await;
    assert_eq!(rows(&client, "SELECT tag, n FROM t ORDER BY id").await, ["0|100", "1|100", "2|100"]);
}

/// Each of these has to start over when it loses, and takes far longer than a lease or the patience of a transaction.
#[tokio::test]
async fn a_lone_statement_that_starts_over_still_never_fails() {
    let options = ["--set=log.lock_lease=100ms", "--set=txn.retry_timeout=1ms", "--set=log.request_timeout=2s"];
    let (cluster, client) = start(&options).await;
    rows(&client, "CREATE TABLE t (id INT PRIMARY KEY, n INT, m INT)").await;
    rows(&client, "INSERT INTO t SELECT i, 0, 0 FROM generate_series(1, 300000) AS g(i)").await;
    let alter = async |client: &Client| {
        rows_with_retry(client, "ALTER TABLE t ADD COLUMN passing INT").await;
        rows_with_retry(client, "ALTER TABLE t DROP COLUMN passing").await;
    };
    let move_is_done = std::cell::Cell::new(false);
    let increments = race(&cluster, 3, alter, async |writer, client| {
        let mut total = 0;
        while !move_is_done.get() {
            if writer == 0 {
                assert_eq!(count(client, "UPDATE t SET id = id + 1, m = m + 1").await, 300_000);
                move_is_done.set(true);
            } else {
                total += count(client, &format!("UPDATE t SET n = n + 1 WHERE id = {writer}000")).await;
            }
        }
        total
    })
    .await;
    let expected = format!("2|300001|300000|{}", increments.iter().sum::<u64>());
    assert_eq!(rows(&client, "SELECT min(id), max(id), sum(m), sum(n) FROM t").await, [expected]);
}

/// The delta counts as full, so an ordinary snapshot lasts three seconds. The subquery waits longer, for the store.
#[tokio::test]
async fn a_lone_update_keeps_its_snapshot_though_others_fill_the_delta() {
    let (cluster, client) = start(&["--store=emulator", "--calm", "--set=fold.unpin_ratio=0"]).await;
    let other = cluster.client(1).await;
    rows(&client, "CREATE TABLE cold (id INT PRIMARY KEY, n INT); INSERT INTO cold VALUES (1, 2), (2, 3)").await;
    fold(&client).await;
    rows(&client, "CREATE TABLE t (id INT PRIMARY KEY, n INT); INSERT INTO t VALUES (1, 0)").await;
    cluster.faults(r#"{"outage": true}"#).await;
    let meanwhile = async {
        for _ in 0..50 {
            rows(&other, "INSERT INTO t VALUES (2, 0)").await;
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
        cluster.faults("{}").await;
    };
    let update = count(&client, "UPDATE t SET n = (SELECT sum(n) FROM cold) WHERE id < 2");
    assert_eq!(tokio::join!(update, meanwhile).0, 1);
}

#[tokio::test]
async fn a_column_becomes_not_null_under_a_stream_of_writes() {
    let (cluster, client) = start(&[]).await;
    rows(&client, "CREATE TABLE t (id INT PRIMARY KEY, n INT)").await;
    let write = async |client: &Client| drop(rows(client, "INSERT INTO t VALUES (1, 1)").await);
    race(&cluster, 1, write, async |_, client| {
        for _ in 0..10 {
            rows(client, "ALTER TABLE t ALTER n SET NOT NULL").await;
            rows(client, "ALTER TABLE t ALTER n DROP NOT NULL").await;
        }
    })
    .await;
}

async fn race_large_statements(options: &[&str]) {
    let (cluster, client) = start(options).await;
    rows(&client, "CREATE TABLE t (id INT PRIMARY KEY, n INT, m INT)").await;
    rows(&client, "INSERT INTO t SELECT i, 0, 0 FROM generate_series(1, 20000) AS g(i)").await;
    let large_are_done = std::cell::Cell::new(0);
    let increments = race(&cluster, 5, fold, async |writer, client| {
        let mut total = 0;
        if writer >= 2 {
            while large_are_done.get() < 2 {
                total += count(client, &format!("UPDATE t SET n = n + 1 WHERE id = {}", 1 + total * 997 % 20000)).await;
            }
            return total;
        }
        for round in 1..=5 {
            let source = format!("SELECT i, {round} FROM generate_series(1, 20000) AS g(i)");
            let merge = format!("INSERT INTO t (id, m) {source} ON CONFLICT (id) DO UPDATE SET m = EXCLUDED.m");
            assert_eq!(count(client, if writer == 0 { "UPDATE t SET n = n + 1" } else { &merge }).await, 20_000);
        }
        large_are_done.set(large_are_done.get() + 1);
        if writer == 0 { 100_000 } else { 0 }
    })
    .await;
    let expected = format!("20000|{}|5|5", increments.iter().sum::<u64>());
    assert_eq!(rows(&client, "SELECT count(*), sum(n), min(m), max(m) FROM t").await, [expected]);
}

#[tokio::test]
async fn transfers_between_tables_keep_the_total() {
    let (cluster, client) = start(&[]).await;
    for table in ["a", "b"] {
        rows(&client, &format!("CREATE TABLE {table} (id INT PRIMARY KEY, cents BIGINT)")).await;
        rows(&client, &format!("INSERT INTO {table} SELECT i, 1000 FROM generate_series(0, 4) AS g(i)")).await;
    }
    let audit = async |client: &Client| {
        for _ in 0..5 {
            assert_eq!(
                rows(client, "SELECT sum(cents) FROM (SELECT * FROM a UNION ALL SELECT * FROM b) AS both_tables").await,
                ["10000"]
            );
        }
        fold(client).await;
    };
    race(&cluster, 6, audit, async |writer, client| {
        for round in 0..25 {
            let (from, to) = ((writer + round) % 5, (writer * round) % 5);
            let transfer = format!(
                "BEGIN; UPDATE a SET cents = cents - 1 WHERE id = {from}; UPDATE b SET cents = cents + 1 WHERE id = {to}; COMMIT"
            );
            while let Err(error) = try_rows(client, &transfer).await {
                assert_eq!(error.code().map(|code| code.code()), Some("40001"), "{error:?}");
            }
        }
    })
    .await;
    assert_eq!(rows(&client, "SELECT (SELECT sum(cents) FROM a), (SELECT sum(cents) FROM b)").await, ["4850|5150"]);
}
