//! Whatever the log accepts, every node can apply. What is absurd is refused first, and what is only large still works.

use crate::delta_memory::{start, within_limits};
use crate::harness::{Cluster, error_code, rows, rows_with_retry};

const SET_COUNTER: &str = "ON CONFLICT (k) DO UPDATE SET n = EXCLUDED.n";

/// Each tablet gets less than a chunk, so none is ever sealed. Together they are more than a node's memory.
#[tokio::test]
async fn open_chunks_spill_and_are_then_changed_restored_and_folded() {
    const ROWS: u64 = 24_000;
    let cluster = start().await;
    let client = cluster.client(0).await;
    let work = async {
        rows(&client, "CREATE TABLE t (k BIGINT PRIMARY KEY, n INT, v TEXT) WITH (tablets = 64)").await;
        rows(&client, "ALTER SYSTEM SET folding = off").await;
        for first in (0..ROWS).step_by(2000) {
            let keys = format!("generate_series({first}, {first} + 1999) s(k)");
            rows_with_retry(
                &client,
                &format!("INSERT INTO t SELECT k, 0, md5(k::text) || repeat('x', 49968) FROM {keys}"),
            )
            .await;
        }
        rows(&client, &format!("INSERT INTO t (k, n) SELECT g, 1 FROM generate_series(0, 99) g {SET_COUNTER}")).await;
        let sums = "SELECT count(*), sum(n), sum(k) FILTER (WHERE n = 1) FROM t";
        let expected = [format!("{ROWS}|100|4950")];
        assert_eq!(rows_with_retry(&client, sums).await, expected);
        assert_eq!(rows(&client, "SELECT left(v, 32) = md5('7'), length(v) FROM t WHERE k = 7").await, ["t|50000"]);

        cluster.kill("delta-2").await;
        cluster.start_node("delta-2").await;
        cluster.wait_until_up("delta-2").await;
        rows(&client, "ALTER SYSTEM SET folding = on").await;
        rows_with_retry(&client, "CHECKPOINT").await;
        assert_eq!(rows_with_retry(&client, sums).await, expected);
    };
    within_limits(&cluster, work).await;
}

#[tokio::test]
async fn a_write_is_charged_for_what_it_becomes_in_the_delta() {
    let cluster = Cluster::with(&["--delta-budget=32MB", "--set=delta.unspillable_bytes=4MB", "--query-nodes=1"]).await;
    let client = cluster.client(0).await;
    let floats = Vec::from_iter((0..300).map(|number| format!("c{number} FLOAT8"))).join(", ");
    rows(&client, &format!("CREATE TABLE wide (k INT PRIMARY KEY, {floats})")).await;
    assert_eq!(error_code(&client, "INSERT INTO wide (k) SELECT generate_series(1, 20000)").await, "54000");
    rows(&client, "INSERT INTO wide (k) SELECT generate_series(1, 1000)").await;

    rows(&client, "CREATE TABLE t (k TEXT PRIMARY KEY, n INT, doc TEXT)").await;
    let long_keys = "INSERT INTO t SELECT g || repeat('k', 2000) FROM generate_series(1, 3000) g";
    assert_eq!(error_code(&client, long_keys).await, "54000");

    // Each partial update copies a row of 100 kB, which only the transaction itself has seen.
    let count_to = |last| {
        format!(
            "INSERT INTO t VALUES ('a', 0, repeat('x', 100000));
             INSERT INTO t (k, n) SELECT 'a', g FROM generate_series(1, {last}) g {SET_COUNTER}"
        )
    };
    assert_eq!(client.batch_execute(&count_to(1000)).await.unwrap_err().code().unwrap().code(), "54000");
    client.batch_execute(&count_to(50)).await.unwrap();
    assert_eq!(rows(&client, "SELECT n, length(doc) FROM t").await, ["50|100000"]);
}

#[tokio::test]
async fn partial_updates_cannot_build_a_row_that_is_too_long() {
    let cluster = Cluster::with(&["--set=txn.max_row_bytes=10000", "--query-nodes=1"]).await;
    let client = cluster.client(0).await;
    rows(&client, "CREATE TABLE t (k INT PRIMARY KEY, a TEXT, b TEXT)").await;
    let set = |column| {
        format!(
            "INSERT INTO t (k, {column}) VALUES (1, repeat('x', 6000)) ON CONFLICT (k) DO UPDATE SET {column} = EXCLUDED.{column}"
        )
    };
    let both = client.batch_execute(&format!("{}; {}", set("a"), set("b"))).await;
    assert_eq!(both.unwrap_err().code().unwrap().code(), "54000");
    client.batch_execute(&format!("{}; {}", set("a"), set("a"))).await.unwrap();
    rows(&client, &set("a")).await;
    assert_eq!(error_code(&client, &set("b")).await, "54000");
}

#[tokio::test]
async fn absurd_keys_names_and_defaults_are_refused_and_large_ones_fold() {
    let cluster = start().await;
    let client = cluster.client(0).await;
    let work = async {
        let name = "n".repeat(63);
        rows(&client, &format!("CREATE TABLE t (k TEXT PRIMARY KEY, {name} INT) WITH (tablets = 256)")).await;
        rows(&client, "INSERT INTO t SELECT lpad(g::text, 2700, 'k') FROM generate_series(1, 500) g").await;
        for absurd in [
            "INSERT INTO t VALUES (repeat('k', 9000))".to_owned(),
            format!("ALTER TABLE t ADD {} INT", "n".repeat(300)),
            format!("CREATE VIEW {} AS SELECT 1", "n".repeat(300)),
            "ALTER TABLE t ADD s TEXT DEFAULT repeat('x', 30000000)".to_owned(),
            format!("ALTER TABLE t ADD s TEXT DEFAULT '{}'", "x".repeat(2 << 20)),
        ] {
            assert_eq!(error_code(&client, &absurd).await, "54000", "{:.60}", absurd);
        }
        rows(&client, &format!("TRUNCATE {}", ["t"; 200].join(", "))).await;
        rows(&client, "INSERT INTO t SELECT lpad(g::text, 2700, 'k') FROM generate_series(1, 500) g").await;
        rows(&client, &format!("ALTER TABLE t ADD s TEXT DEFAULT '{}'", "x".repeat(512 << 10))).await;
        rows_with_retry(&client, "CHECKPOINT").await;
        assert_eq!(rows(&client, "SELECT length(s) FROM t WHERE k = lpad('7', 2700, 'k')").await, ["524288"]);
    };
    within_limits(&cluster, work).await;
}

/// The statements share one read set. Another writer and a fold have made the hints of a few of them stale.
#[tokio::test]
async fn a_transaction_of_many_upserts_keeps_what_others_wrote_meanwhile() {
    let cluster = start().await;
    let (client, other) = (cluster.client(0).await, cluster.client(0).await);
    rows(&client, "CREATE TABLE t (k INT PRIMARY KEY, n INT, note TEXT)").await;
    let upserts = |keys: std::ops::Range<u32>| {
        String::from_iter(keys.map(|key| format!("INSERT INTO t (k, n) VALUES ({key}, 1) {SET_COUNTER};")))
    };
    client.batch_execute(&format!("BEGIN; {}", upserts(0..200))).await.unwrap();
    rows(&other, "INSERT INTO t SELECT 40 * g, 0, 'kept' FROM generate_series(0, 9) g").await;
    rows(&other, "CHECKPOINT").await;
    client.batch_execute(&format!("{} COMMIT", upserts(200..400))).await.unwrap();
    assert_eq!(rows(&client, "SELECT count(*), sum(n), count(note) FROM t").await, ["400|400|10"]);
}

/// A null item of an array is one byte in the delta, and a column that was added after a row is none.
#[tokio::test]
async fn a_fold_of_rows_that_are_far_larger_in_arrow_stays_within_the_limit() {
    let cluster = start().await;
    let client = cluster.client(0).await;
    let work = async {
        rows(&client, "ALTER SYSTEM SET folding = off").await;
        let nulls = ["NULL"; 1000].join(",");
        rows(&client, &format!("CREATE TABLE arrays (k INT PRIMARY KEY, a SMALLINT[] DEFAULT '{{{nulls},7}}')")).await;
        rows(&client, "INSERT INTO arrays (k) SELECT generate_series(1, 60000)").await;
        rows(&client, "CREATE TABLE wide (k INT PRIMARY KEY); INSERT INTO wide SELECT generate_series(1, 130000)")
            .await;
        let added = Vec::from_iter((0..1200).map(|number| format!("ADD c{number} FLOAT8 DEFAULT {number}")));
        rows(&client, &format!("ALTER TABLE wide {}; DELETE FROM wide WHERE k % 8 < 3", added.join(", "))).await;
        rows(&client, "ALTER SYSTEM SET folding = on").await;
        rows_with_retry(&client, "CHECKPOINT").await;
        assert_eq!(rows(&client, "SELECT cardinality(a), a[1001] FROM arrays WHERE k = 50000").await, ["1001|7"]);
        assert_eq!(rows(&client, "SELECT count(*), min(c9), max(c1199) FROM wide").await, ["81250|9|1199"]);
    };
    within_limits(&cluster, work).await;
}

/// Each `ALTER` ends the open chunk of every tablet, and each chunk keeps the bounds of 1,500 columns.
#[tokio::test]
async fn a_write_is_charged_for_the_chunks_that_it_begins() {
    let cluster = start().await;
    let client = cluster.client(0).await;
    let work = async {
        let columns = Vec::from_iter((0..1500).map(|number| format!("c{number} INT"))).join(", ");
        rows(&client, &format!("CREATE TABLE t (k INT PRIMARY KEY, {columns}) WITH (tablets = 64)")).await;
        let step =
            |n| format!("ALTER TABLE t ADD d{n} INT; INSERT INTO t (k) SELECT {n} * 200 + generate_series(1, 200);");
        let refusal = client.batch_execute(&String::from_iter((0..90).map(step))).await.unwrap_err();
        assert!(refusal.as_db_error().unwrap().message().contains("never fit the delta's memory"), "{refusal:?}");
        client.batch_execute(&String::from_iter((0..3).map(step))).await.unwrap();
        assert_eq!(rows_with_retry(&client, "SELECT count(*) FROM t").await, ["600"]);
    };
    within_limits(&cluster, work).await;
}

/// The second checkpoint reads back the files that the first has written.
#[tokio::test]
async fn files_of_long_arrays_and_of_huge_ones_are_rewritten_within_the_limit() {
    let cluster = Cluster::with(&["--delta-memory=1GiB", "--query-nodes=1", "--query-memory=4GiB"]).await;
    let client = cluster.client(0).await;
    let work = async {
        rows(&client, "ALTER SYSTEM SET folding = off").await;
        let nulls = ["NULL"; 1000].join(",");
        for table in ["a", "b"] {
            let columns = format!("k INT PRIMARY KEY, items BIGINT[] DEFAULT '{{{nulls},7}}'");
            rows(&client, &format!("CREATE TABLE {table} ({columns}) WITH (tablets = 1)")).await;
            rows(&client, &format!("INSERT INTO {table} (k) SELECT generate_series(1, 65000)")).await;
        }
        rows(&client, "CREATE TABLE huge (k INT PRIMARY KEY, items TEXT[]) WITH (tablets = 1)").await;
        rows(&client, "INSERT INTO huge VALUES (1, string_to_array(repeat('x', 1000000), NULL, 'x'))").await;
        rows(&client, &format!("UPDATE huge SET items = {}", ["items"; 12].join(" || "))).await;
        for key in [0, -1] {
            for table in ["a", "b", "huge"] {
                rows(&client, &format!("INSERT INTO {table} (k) VALUES ({key})")).await;
            }
            rows_with_retry(&client, "CHECKPOINT").await;
        }
        let sums = "SELECT count(*), sum(cardinality(items)), sum(items[1001]) FROM a WHERE k < 300";
        assert_eq!(rows(&client, sums).await, ["301|301301|2107"]);
        assert_eq!(rows(&client, "SELECT max(cardinality(items)) FROM huge").await, ["12000000"]);
    };
    within_limits(&cluster, work).await;
}

/// Another writer changes the rows after their hints were read. If it makes them long, each update will copy that.
#[tokio::test]
async fn repeated_partial_updates_are_priced_again_but_not_read_again_after_a_conflict() {
    const LOOKUPS: &str = r#"silt_rpc_calls_total{method="delta.locate"}"#;
    let cluster = Cluster::with(&["--delta-budget=32MB", "--query-nodes=1"]).await;
    let (client, other) = (cluster.client(0).await, cluster.client(0).await);
    rows(&client, "CREATE TABLE t (k INT PRIMARY KEY, n INT, doc TEXT); INSERT INTO t VALUES (1, 0, '')").await;
    let lookups = async || cluster.metric("delta-1", LOOKUPS).await + cluster.metric("delta-2", LOOKUPS).await;
    for length in [10, 100_000] {
        let upserts = (1..=1100).map(|n| format!("INSERT INTO t (k, n) VALUES (1, {n}) {SET_COUNTER};"));
        client.batch_execute(&format!("BEGIN; {}", String::from_iter(upserts))).await.unwrap();
        rows(&other, &format!("UPDATE t SET n = 0, doc = repeat('x', {length})")).await;
        let before = lookups().await;
        if length == 10 {
            rows(&client, "COMMIT").await;
            assert!((1.0..100.0).contains(&(lookups().await - before)));
            assert_eq!(rows(&client, "SELECT n, length(doc) FROM t").await, ["1100|10"]);
        } else {
            assert_eq!(error_code(&client, "COMMIT").await, "54000");
        }
    }
}
