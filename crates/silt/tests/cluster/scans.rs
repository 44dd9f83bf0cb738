//! The reader and the scan: what they answer, and what they fetch to do so.

use std::collections::BTreeMap;

use futures::future::join_all;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tokio_postgres::Client;

use crate::harness::{Cluster, error_code, eventually, rows, rows_with_retry};

/// For a test that counts what queries fetch, and so must not have it fetched for them between two statements.
pub const NO_TOP_UPS: &str = "--set=engine.warming.top_up_interval=1h";

/// One counter of `EXPLAIN ANALYZE`, for each scan on each node. Big ones are rounded.
pub async fn counters<const N: usize>(client: &Client, sql: &str, names: [&str; N]) -> [Vec<f64>; N] {
    let plan = rows(client, &format!("EXPLAIN ANALYZE VERBOSE {sql}")).await;
    names.map(|name| {
        let values = plan.iter().filter_map(|line| line.split_once(&format!(" {name}="))?.1.split([',', ']']).next());
        let parse = |value: &str| match value.split_once(' ') {
            Some((number, unit)) => number.parse::<f64>().unwrap() * if unit == "K" { 1e3 } else { 1e6 },
            None => value.parse().unwrap(),
        };
        // On several nodes it reads `{task:value}`.
        values.map(|value| parse(value.rsplit(':').next().unwrap().trim_end_matches('}'))).collect()
    })
}

async fn totals<const N: usize>(client: &Client, sql: &str, names: [&str; N]) -> [f64; N] {
    counters(client, sql, names).await.map(|values| values.iter().sum())
}

pub async fn fill(client: &Client, table: &str, keys: std::ops::Range<u32>) {
    let series = format!("generate_series({}, {}::bigint) AS s(n)", keys.start, keys.end - 1);
    rows(client, &format!("INSERT INTO {table} SELECT n, n * 7919 % 1000003, 'w' || n % 10 FROM {series}")).await;
}

#[tokio::test]
async fn a_scan_fetches_only_what_it_lacks() {
    let cluster = Cluster::with(&["--store=emulator", "--calm", "--query-nodes=1", NO_TOP_UPS]).await;
    let client = cluster.client(0).await;
    rows(&client, "CREATE TABLE t (k BIGINT PRIMARY KEY, v BIGINT, w TEXT) WITH (tablets = 1)").await;
    // So many rows at once would otherwise split the tablet, as soon as their rate had been measured.
    rows(&client, "ALTER SYSTEM SET folding = off").await;
    fill(&client, "t", 0..400_000).await;
    rows(&client, "CHECKPOINT").await;
    let (sum, traffic) = ("SELECT sum(v) FROM t", ["store_bytes", "delta_bytes", "cache_misses", "dead_rows_skipped"]);

    let narrow = "SELECT sum(v) FROM t WHERE k >= 399000";
    assert_eq!(totals(&client, narrow, ["blocks_read", "cache_misses"]).await, [1.0, 2.0]);
    assert_eq!(totals(&client, "SELECT sum(v) FROM t WHERE k < 0", ["parts_read", "store_bytes"]).await, [0.0, 0.0]);
    assert_eq!(totals(&client, "SELECT v FROM t WHERE k IN (399998, 399999, -1)", ["blocks_read"]).await, [1.0]);
    let latest = "SELECT k FROM t WHERE k < 390000 ORDER BY k DESC LIMIT 9";
    assert_eq!(totals(&client, latest, ["blocks_read"]).await, [2.0]);
    assert!(totals(&client, sum, ["cache_misses"]).await[0] >= 5.0);
    assert_eq!(totals(&client, sum, traffic).await, [0.0; 4]);

    fill(&client, "t", 0..20_000).await;
    let [store_bytes, first_bytes, _, dead] = totals(&client, sum, traffic).await;
    assert_eq!((store_bytes, dead), (0.0, 20_000.0));
    // The new rows come either with the listing or after it.
    let fetched_ahead = async || cluster.metric("query-1", "silt_scan_followed_bytes_total").await;
    let before = fetched_ahead().await;
    fill(&client, "t", 20_000..20_010).await;
    let [_, scan_bytes, misses, _] = totals(&client, sum, traffic).await;
    let next_bytes = scan_bytes + fetched_ahead().await - before;
    assert!(misses <= 1.0 && (1.0..200.0).contains(&next_bytes), "{misses} misses, and {next_bytes} bytes");
    assert!(first_bytes > 100_000.0, "{first_bytes}");

    // What a fold writes is fetched before anyone asks.
    let warmed = cluster.metric("query-1", "silt_scan_blocks_warmed_total").await;
    rows(&client, "CHECKPOINT").await;
    let has_warmed = async || cluster.metric("query-1", "silt_scan_blocks_warmed_total").await > warmed;
    eventually("the new file to be warmed", async || has_warmed().await.then_some(())).await;
}

#[tokio::test]
async fn a_small_table_that_is_read_again_gets_its_new_rows_with_its_listing() {
    let cluster = Cluster::with(&["--query-nodes=1", NO_TOP_UPS]).await;
    let client = cluster.client(0).await;
    rows(&client, "ALTER SYSTEM SET folding = off").await;
    rows(&client, "CREATE TABLE t (k INT PRIMARY KEY, v BIGINT) WITH (tablets = 2)").await;
    let (mut random, mut model, mut without_a_call) = (StdRng::seed_from_u64(0), BTreeMap::new(), 0);
    for _ in 0..60 {
        let (key, value) = (random.random_range(0..8), random.random_range(-999..999) << random.random_range(0..9));
        rows(&client, &format!("INSERT INTO t VALUES ({key}, {value})")).await;
        model.insert(key, value);
        let before = cluster.metric("query-1", "silt_scan_delta_bytes_total").await;
        let expected = Vec::from_iter(model.iter().map(|(key, value): (_, &i64)| format!("{key}|{value}")));
        assert_eq!(rows(&client, "SELECT k, v FROM t ORDER BY k").await, expected);
        without_a_call += usize::from(cluster.metric("query-1", "silt_scan_delta_bytes_total").await == before);
    }
    // A scan fetches for itself a part's first tombstone, and whatever is late on a busy machine.
    assert!(without_a_call >= 10, "only {without_a_call} scans had all that they needed");
}

#[tokio::test]
async fn many_scans_of_the_delta_fetch_it_once() {
    let cluster = Cluster::with(&["--query-nodes=1"]).await;
    let client = cluster.client(0).await;
    rows(&client, "ALTER SYSTEM SET folding = off").await;
    for table in ["once", "often"] {
        rows(&client, &format!("CREATE TABLE {table} (k BIGINT PRIMARY KEY, v BIGINT, w TEXT)")).await;
    }
    let fetched = async || cluster.metric("query-1", "silt_scan_delta_bytes_total").await;
    let mut bytes = Vec::new();
    // A node follows a table once it has scanned it, and counts those bytes elsewhere. So `once` is scanned only when it is full.
    for (table, scans, first_scanned_round) in [("once", 1, 2), ("often", 30, 0)] {
        let (before, clients) = (fetched().await, join_all((0..scans).map(|_| cluster.client(0))).await);
        for round in 0..3 {
            fill(&client, table, round * 40_000..round * 40_000 + 50_000).await;
            if round < first_scanned_round {
                continue;
            }
            let sql = format!("SELECT count(*), sum(v) > 0, max(w) FROM {table}");
            for answer in join_all(clients.iter().map(|client| rows(client, &sql))).await {
                assert_eq!(answer, [format!("{}|t|w9", round * 40_000 + 50_000)]);
            }
        }
        bytes.push(fetched().await - before);
    }
    assert!(bytes[0] > 0.0 && bytes[1] < 1.2 * bytes[0], "{bytes:?}");
}

/// Old snapshots and new ones share the cache, and must not see each other's rows or tombstones.
#[tokio::test]
async fn every_snapshot_reads_its_own_rows_through_folds() {
    let cluster = Cluster::with(&["--set=log.bootstrap.rules.chunk_rows=64", "--cache-size=256KB"]).await;
    let writer = cluster.client(0).await;
    rows(&writer, "CREATE TABLE t (k INT PRIMARY KEY, v INT) WITH (tablets = 2, order_by = 'v')").await;
    let (mut random, mut model) = (StdRng::seed_from_u64(4), BTreeMap::new());
    let mut snapshots: Vec<(Client, BTreeMap<u32, u32>)> = Vec::new();
    for round in 0..40 {
        let count = if round == 0 { 2000 } else { 30 };
        let written = Vec::from_iter((0..count).map(|_| (random.random_range(0..2000), random.random_range(0..100))));
        let values = Vec::from_iter(written.iter().map(|(key, value)| format!("({key}, {value})"))).join(",");
        let doomed = random.random_range(0..100);
        rows(&writer, &format!("INSERT INTO t VALUES {values}")).await;
        rows(&writer, &format!("DELETE FROM t WHERE v = {doomed}")).await;
        model.extend(written);
        model.retain(|_, value| *value != doomed);
        if round % 6 == 0 {
            rows(&writer, "CHECKPOINT").await;
        }
        let reader = cluster.client(round % 2).await;
        rows(&reader, if round % 3 == 0 { "SET silt.distribute = always" } else { "SELECT 1" }).await;
        rows(&reader, "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SELECT k FROM t WHERE k = -1").await;
        snapshots.push((reader, model.clone()));

        for _ in 0..3 {
            let (reader, model) = &snapshots[random.random_range(0..snapshots.len())];
            let (least, key) = (random.random_range(0..100), random.random_range(0..2000));
            let expected = |keep: &dyn Fn(u32, u32) -> bool| {
                Vec::from_iter(model.iter().filter(|(k, v)| keep(**k, **v)).map(|(k, v)| format!("{k}|{v}")))
            };
            let ask = async |filter: String| rows(reader, &format!("SELECT * FROM t WHERE {filter} ORDER BY k")).await;
            assert_eq!(ask(format!("v >= {least}")).await, expected(&|_, v| v >= least));
            assert_eq!(ask(format!("k IN ({key}, {least})")).await, expected(&|k, _| k == key || k == least));
            assert_eq!(rows(reader, "SELECT count(*) FROM t").await, [model.len().to_string()]);
        }
    }
}

#[tokio::test]
async fn a_snapshot_outlasts_checkpoints_and_a_restart_of_both_replicas() {
    let cluster = Cluster::with(&["--set=fold.checkpoint_interval=200ms", "--set=fold.scheduler_interval=50ms"]).await;
    let (old, writer) = (cluster.client(0).await, cluster.client(1).await);
    for table in ["t", "dropped"] {
        rows(&writer, &format!("CREATE TABLE {table} (k INT PRIMARY KEY, v INT) WITH (tablets = 2)")).await;
        rows(&writer, &format!("INSERT INTO {table} SELECT n, 1 FROM generate_series(1, 1000) AS s (n)")).await;
    }
    rows(&writer, "CHECKPOINT").await;
    rows(&writer, "UPDATE t SET v = 2 WHERE k <= 100; INSERT INTO dropped VALUES (0, 7)").await;
    // It reads neither table yet, so nothing of them is cached.
    rows(&old, "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SELECT 1 FROM silt.sources").await;

    rows(&writer, "DROP TABLE dropped").await;
    let checkpoints = async || cluster.metric(&cluster.leader().await, "silt_checkpoint_seconds_count").await;
    let before = checkpoints().await;
    eventually("three more checkpoints", async || {
        rows_with_retry(&writer, "UPDATE t SET v = v + 1").await;
        rows_with_retry(&writer, "CHECKPOINT").await;
        (checkpoints().await >= before + 3.0).then_some(())
    })
    .await;
    for name in ["delta-1", "delta-2"] {
        cluster.kill(name).await;
        cluster.wipe(name);
    }
    cluster.up().await;
    assert_eq!(rows(&old, "SELECT v FROM t WHERE k IN (100, 101) ORDER BY k").await, ["2", "1"]);
    assert_eq!(rows(&old, "SELECT count(*), sum(v) FROM t").await, ["1000|1100"]);
    assert_eq!(rows(&old, "SELECT count(*), sum(v) FROM dropped").await, ["1001|1007"]);
}

#[tokio::test]
async fn dead_rows_count_toward_no_limit_minimum_or_maximum() {
    let cluster = Cluster::start().await;
    let client = cluster.client(0).await;
    rows(&client, "CREATE TABLE t (k BIGINT PRIMARY KEY, v BIGINT, w TEXT)").await;
    fill(&client, "t", 0..1000).await;
    rows(&client, "CHECKPOINT").await;
    rows(&client, "ALTER SYSTEM SET folding = off").await;
    rows(&client, "DELETE FROM t WHERE k < 100 OR k >= 900").await;
    assert_eq!(rows(&client, "SELECT min(k), max(k), count(*), count(v) FROM t").await, ["100|899|800|800"]);
    assert_eq!(rows(&client, "SELECT k FROM t LIMIT 150").await.len(), 150);
}

#[tokio::test]
async fn old_parts_are_read_and_pruned_under_the_present_schema() {
    let cluster = Cluster::start().await;
    let client = cluster.client(0).await;
    for sql in [
        "CREATE TABLE t (k INT PRIMARY KEY, price INT, gone TEXT)",
        "INSERT INTO t VALUES (1, 7, 'in a file')",
        "CHECKPOINT",
        "INSERT INTO t VALUES (2, 8, 'in a chunk')",
        "SELECT * FROM t",
        "ALTER TABLE t ALTER COLUMN price TYPE NUMERIC(14, 2)",
        "ALTER TABLE t DROP COLUMN gone",
        "ALTER TABLE t ADD COLUMN gone TEXT DEFAULT 'new'",
        "INSERT INTO t VALUES (3, 0.5, NULL)",
    ] {
        rows(&client, sql).await;
    }
    for filter in ["price >= 7", "gone = 'new'", "gone IS NOT NULL", "k IN (1, 2)"] {
        let answer = rows(&client, &format!("SELECT * FROM t WHERE {filter} ORDER BY k")).await;
        assert_eq!(answer, ["1|7.00|new", "2|8.00|new"], "{filter}");
    }
    assert_eq!(rows(&client, "SELECT k FROM t WHERE gone IS NULL AND price < 1").await, ["3"]);
}

#[tokio::test]
async fn a_damaged_file_fails_the_query_and_is_not_remembered() {
    let cluster = Cluster::start().await;
    let client = cluster.client(0).await;
    rows(&client, "CREATE TABLE t (k BIGINT PRIMARY KEY, v BIGINT, w TEXT) WITH (tablets = 1)").await;
    fill(&client, "t", 0..1000).await;
    rows(&client, "CHECKPOINT").await;
    // Until a checkpoint has passed it, the log would make the file again.
    rows(&client, "CREATE SNAPSHOT s").await;
    let (mut folders, mut files) = (vec![cluster.dir.clone()], Vec::new());
    while let Some(folder) = folders.pop() {
        let paths = folder.read_dir().into_iter().flatten().flatten().map(|entry| entry.path());
        paths.for_each(|path| if path.is_dir() { folders.push(path) } else { files.push(path) });
    }
    let file = files.iter().find(|path| path.extension().is_some_and(|extension| extension == "parquet")).unwrap();
    let sound = std::fs::read(file).unwrap();
    let flipped = |at: usize| Vec::from_iter((0..).zip(&sound).map(|(index, byte)| byte ^ u8::from(index == at)));

    let sql = "SELECT sum(k) FROM t";
    for damaged in [sound[..sound.len() / 2].to_vec(), flipped(sound.len() - 20), flipped(40)] {
        std::fs::write(file, damaged).unwrap();
        assert_eq!(error_code(&client, sql).await, "XX001");
    }
    std::fs::write(file, sound).unwrap();
    assert_eq!(rows(&client, sql).await, ["499500"]);
}
