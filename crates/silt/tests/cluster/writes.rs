//! Writes that are large, bad or abandoned, and writes that the delta has no room for.

use std::pin::pin;

use bytes::Bytes;
use futures::SinkExt;
use tokio_postgres::binary_copy::BinaryCopyInWriter;
use tokio_postgres::types::Type;
use tokio_postgres::{Client, Error};

use crate::harness::{Cluster, error_code, eventually, rows, rows_with_retry};

/// So that modest transactions spill to disk, are staged, and have read sets that cover whole tables.
pub const SMALL_BUFFERS: [&str; 4] = [
    "--set=txn.batch_bytes=20000",
    "--set=txn.buffer_bytes=800000",
    "--set=txn.min_staged_bytes=30000",
    "--set=txn.max_read_set_keys=1000",
];

/// In messages that end in the middle of rows.
async fn copy(client: &Client, sql: &str, data: impl Into<Bytes>) -> Result<u64, Error> {
    let (mut sink, mut data) = (pin!(client.copy_in(sql).await?), data.into());
    while !data.is_empty() {
        sink.send(data.split_to(data.len().min(9973))).await?;
    }
    sink.finish().await
}

fn numbered(ids: std::ops::Range<u64>) -> String {
    ids.map(|id| format!("{id}\t{id}\n")).collect()
}

fn code(error: &Error) -> &str {
    error.code().unwrap_or_else(|| panic!("{error:?}")).code()
}

#[tokio::test]
async fn a_large_copy_is_written_whole_or_not_at_all() {
    let cluster = Cluster::with(&SMALL_BUFFERS).await;
    let (client, other) = (cluster.client(0).await, cluster.client(1).await);
    rows(&client, "CREATE TABLE t (id BIGINT PRIMARY KEY, n INT)").await;

    let bad = numbered(1..90_000) + "90000\tninety thousand\n" + &numbered(90_001..100_001);
    let error = copy(&client, "COPY t FROM STDIN", bad).await.unwrap_err();
    assert_eq!(code(&error), "22P02");
    assert!(error.as_db_error().unwrap().message().starts_with("t.n, row 90000:"), "{error:?}");
    assert_eq!(code(&copy(&client, "COPY t FROM STDIN", "1\t1\n\\N\t2\n").await.unwrap_err()), "23502");
    assert_eq!(rows(&other, "SELECT count(*) FROM t").await, ["0"]);

    assert_eq!(copy(&client, "COPY t FROM STDIN", numbered(1..100_001)).await.unwrap(), 100_000);
    assert_eq!(rows(&other, "SELECT count(*), sum(n) FROM t").await, ["100000|5000050000"]);
    assert!(cluster.metric("query-1", "silt_txn_spilled_bytes_total").await > 0.0);

    // Spilled and staged changes keep their order, through DDL too, and later statements see them.
    rows(&client, "BEGIN; TRUNCATE t; CREATE TABLE u (id BIGINT PRIMARY KEY, n INT)").await;
    copy(&client, "COPY t FROM STDIN", numbered(1..50_001)).await.unwrap();
    copy(&client, "COPY t (id, _deleted) FROM STDIN CSV", "1,t\n2,t\n2,f\n").await.unwrap();
    assert_eq!(client.execute("INSERT INTO u SELECT * FROM t WHERE id > 10000", &[]).await.unwrap(), 40_000);
    assert_eq!(client.execute("DELETE FROM t WHERE id > 3", &[]).await.unwrap(), 49_997);
    rows(&client, "COMMIT").await;
    assert_eq!(rows(&other, "SELECT * FROM t ORDER BY id").await, ["2|NULL", "3|3"]);
    assert_eq!(rows(&other, "SELECT count(*), min(n) FROM u").await, ["40000|10001"]);
}

#[tokio::test]
async fn binary_values_arrive_as_parameters_and_through_copy() {
    let cluster = Cluster::start().await;
    let client = cluster.client(0).await;
    rows(&client, "CREATE TABLE t (id INT PRIMARY KEY, s VARCHAR(9), b BYTEA, f REAL, n NUMERIC(5,2))").await;

    let sink = client.copy_in("COPY t (id, s, _deleted) FROM STDIN (FORMAT binary)").await.unwrap();
    let mut writer = pin!(BinaryCopyInWriter::new(sink, &[Type::INT4, Type::TEXT, Type::BOOL]));
    for (id, text, is_deleted) in [(1, Some("one"), false), (2, Some("two"), false), (1, None, true)] {
        writer.as_mut().write(&[&id, &text, &is_deleted]).await.unwrap();
    }
    assert_eq!(writer.finish().await.unwrap(), 3);

    let insert = "INSERT INTO t VALUES ($1, $2, $3, $4, $5::float8 / 3)";
    assert_eq!(client.execute(insert, &[&3, &"three", &&[0_u8, 1][..], &0.5_f32, &1.0]).await.unwrap(), 1);
    let update = "UPDATE t SET s = $1, f = f + $2 WHERE id = ANY($3)";
    assert_eq!(client.execute(update, &[&"set", &1.0_f32, &vec![1, 3]]).await.unwrap(), 1);
    let upsert = "INSERT INTO t (id, s) VALUES ($1, $2) ON CONFLICT (id) DO UPDATE SET s = t.s || $3 || EXCLUDED.s";
    assert_eq!(client.execute(upsert, &[&2, &"2", &"+"]).await.unwrap(), 1);
    assert_eq!(
        rows(&client, "SELECT * FROM t ORDER BY id").await,
        ["2|two+2|NULL|NULL|NULL", "3|set|\\x0001|1.5|0.33"]
    );
}

#[tokio::test]
async fn a_client_that_vanishes_writes_nothing_and_frees_its_buffers() {
    // There is room for one of these transactions at a time.
    let cluster = Cluster::with(&["--set=txn.buffer_bytes=1", "--set=txn.spill_bytes=2500000"]).await;
    let client = cluster.client(0).await;
    rows(&client, "CREATE TABLE t (id BIGINT PRIMARY KEY, n INT); INSERT INTO t VALUES (0, 0)").await;

    let (doomed, connection) = tokio_postgres::connect(&cluster.url(0), tokio_postgres::NoTls).await.unwrap();
    let connection = tokio::spawn(connection);
    rows(&doomed, "BEGIN; SET LOCAL silt.source = 's'; SET LOCAL silt.sequence = 1; DELETE FROM t").await;
    copy(&doomed, "COPY t FROM STDIN", numbered(1..100_000)).await.unwrap();
    let mut unfinished = pin!(doomed.copy_in("COPY t FROM STDIN").await.unwrap());
    unfinished.send(Bytes::from("7\t7\n8\t")).await.unwrap();
    let second = || copy(&client, "COPY t FROM STDIN", numbered(200_000..300_000));
    assert_eq!(code(&second().await.unwrap_err()), "53000");
    connection.abort();

    eventually("room for another transaction", async || second().await.ok()).await;
    assert_eq!(rows(&client, "SELECT * FROM t WHERE id < 200000").await, ["0|0"]);
    assert!(rows(&client, "SELECT * FROM silt.sources").await.is_empty());
    assert_eq!(code(&copy(&client, "COPY t FROM STDIN", numbered(0..200_000)).await.unwrap_err()), "54000");
}

#[tokio::test]
async fn over_its_budget_the_delta_refuses_writes_until_it_has_folded() {
    let cluster = Cluster::with(&["--delta-budget=16MB"]).await;
    let (client, other) = (cluster.client(0).await, cluster.client(1).await);
    rows(&client, "CREATE TABLE t (id BIGINT PRIMARY KEY, filler TEXT)").await;
    rows(&client, "ALTER SYSTEM SET folding = off").await;
    let insert = |first: u64, count: u64| {
        let filler = "md5(i::text) || md5((-i)::text) || md5((i * 7)::text)";
        format!("INSERT INTO t SELECT i, {filler} FROM generate_series({first}, {}) AS g(i)", first + count - 1)
    };
    assert_eq!(error_code(&client, &insert(0, 500_000)).await, "54000");

    let mut written = 0;
    let refusal = loop {
        match client.batch_execute(&insert(written, 2000)).await {
            Ok(()) => written += 2000,
            Err(error) => break error,
        }
        assert!(written < 400_000, "the delta took more than twice its budget");
    };
    assert_eq!(code(&refusal), "53000");
    let mut slowed = 0.0;
    for node in ["log-1", "log-2", "log-3"] {
        slowed += cluster.metric(node, "silt_log_writes_slowed_total").await;
    }
    assert!(slowed > 0.0, "writers were refused without being slowed first");
    assert!(written > 20_000, "refused after only {written} rows");
    assert_eq!(rows(&other, "SELECT count(*) FROM t").await, [written.to_string()]);

    rows(&other, "ALTER SYSTEM SET folding = on").await;
    for _ in 0..100 {
        rows_with_retry(&client, &insert(written, 2000)).await;
        written += 2000;
    }
    assert_eq!(rows(&other, "SELECT count(*) FROM t").await, [written.to_string()]);
}
