//! What a look-up by key costs when it misses the caches, by the counters of the store's emulator.

use std::time::Duration;

use tokio_postgres::Client;

use crate::harness::{Cluster, NO_RENEWALS, eventually, rows};
use crate::scans::NO_TOP_UPS;

const ROWS: i64 = 200_000;
/// Narrow and wide integers, nulls, a dictionary, long text, and types that the Parquet library encodes.
const COLUMNS: &str = "k::bigint AS k, (k * 2654435761 % 1000003)::int AS a, \
    CASE WHEN k % 3 > 0 THEN k * k * 7919 % 2147483647 END::bigint AS b, 'word ' || (k % 50)::text AS c, \
    md5(k::text) AS d, CASE WHEN k % 7 > 0 THEN md5((k + 1)::text) || md5((k + 2)::text) END AS e, \
    k::double precision / 7 AS f, (k * 37 % 100003)::numeric(20, 2) AS g, k % 2 = 0 AS h";

/// A cluster with one table, in one large file that no query node has read.
async fn with_a_folded_table(top_ups: &str) -> (Cluster, Client) {
    let cluster = Cluster::with(&[
        "--store=emulator",
        "--calm",
        "--query-nodes=3",
        "--set=fold.max_tablets=1",
        top_ups,
        NO_RENEWALS,
    ])
    .await;
    let client = cluster.client(0).await;
    let create = "CREATE TABLE t (k BIGINT PRIMARY KEY, a INT, b BIGINT, c TEXT, d TEXT, e TEXT, \
        f DOUBLE PRECISION, g NUMERIC(20, 2), h BOOLEAN) WITH (tablets = 1)";
    rows(&client, create).await;
    rows(&client, &format!("INSERT INTO t SELECT {COLUMNS} FROM generate_series(0, {ROWS}::bigint - 1) k")).await;
    rows(&client, "CHECKPOINT").await;
    (cluster, client)
}

/// How many reads the store has served, and how many bytes.
async fn reads(cluster: &Cluster) -> (u64, u64) {
    let stats = cluster.emulator_stats().await;
    (stats["gets"].as_u64().unwrap(), stats["bytes_read"].as_u64().unwrap())
}

/// How many bytes the scans of each query node have asked the store for.
async fn fetched_bytes(cluster: &Cluster) -> Vec<f64> {
    let nodes = ["query-1", "query-2", "query-3"];
    futures::future::join_all(nodes.map(|node| cluster.metric(node, "silt_scan_store_bytes_total"))).await
}

async fn look_up(client: &Client, keys: &[i64]) {
    let keys = Vec::from_iter(keys.iter().map(i64::to_string)).join(", ");
    let expected = format!("SELECT {COLUMNS} FROM unnest(ARRAY[{keys}]::bigint[]) k ORDER BY 1");
    assert_eq!(
        rows(client, &format!("SELECT * FROM t WHERE k IN ({keys}) ORDER BY k")).await,
        rows(client, &expected).await
    );
}

#[tokio::test]
async fn a_cold_lookup_waits_for_the_store_once_and_reads_little() {
    let (cluster, client) = with_a_folded_table(NO_TOP_UPS).await;
    for key in [5, 70_000, ROWS - 1] {
        let before = reads(&cluster).await;
        look_up(&client, &[key]).await;
        let after = reads(&cluster).await;
        println!("key {key}: {} requests and {} bytes", after.0 - before.0, after.1 - before.1);
        assert!(after.1 > before.1 && after.1 - before.1 < 2_000_000);
        let fetched = fetched_bytes(&cluster).await;
        look_up(&client, &[key]).await;
        assert_eq!(fetched_bytes(&cluster).await, fetched, "the pages should have been cached");
        assert!(reads(&cluster).await.1 - after.1 < 1000, "only the nodes' checks of their store may read it");
    }

    // Every byte that the look-up needs is asked for while the store answers nothing, so none depends on another.
    let asked_bytes = async || cluster.metric("query-2", "silt_scan_store_bytes_total").await;
    let other = cluster.client(1).await;
    let before = asked_bytes().await;
    cluster.faults(r#"{"outage": true}"#).await;
    let meanwhile = async {
        eventually("the store is asked", async || (asked_bytes().await > before).then_some(())).await;
        tokio::time::sleep(Duration::from_millis(200)).await;
        let asked = asked_bytes().await;
        cluster.faults(r#"{"outage": false}"#).await;
        asked
    };
    let ((), asked_at_once) = tokio::join!(look_up(&other, &[140_000]), meanwhile);
    assert_eq!(asked_bytes().await, asked_at_once);

    // These are the first and last rows of pages and blocks. Then come too many rows for pages to be worth reading.
    look_up(&other, &[0, 1, 16_383, 16_384, 32_768, 65_535, 65_536, 131_071, 196_608]).await;
    look_up(&other, &Vec::from_iter((0..100).map(|n| 131_072 + n * 601))).await;

    for settings in ["silt.distribute = always", "silt.hedge = always"] {
        rows(&other, &format!("SET {settings}")).await;
        look_up(&other, &[9, 90_000, 190_000]).await;
    }

    for change in ["ALTER COLUMN a TYPE BIGINT", "ADD COLUMN i INT DEFAULT 7", "DROP COLUMN d"] {
        rows(&client, &format!("ALTER TABLE t {change}")).await;
    }
    rows(&client, "INSERT INTO t (k, c) VALUES (40001, 'new') ON CONFLICT (k) DO UPDATE SET c = EXCLUDED.c").await;
    let found = rows(&cluster.client(2).await, "SELECT a, c, i FROM t WHERE k IN (40001, 40002) ORDER BY k").await;
    let a = |key: i64| key * 2_654_435_761 % 1_000_003;
    assert_eq!(found, [format!("{}|new|7", a(40_001)), format!("{}|word 2|7", a(40_002))]);
}

#[tokio::test]
async fn a_lookup_takes_scanned_columns_from_the_holder_of_its_block() {
    // With this many rows and no warming, each block is cached only by the node that scanned it.
    const ROWS: i64 = 2_200_000;
    let cluster =
        Cluster::with(&["--store=emulator", "--query-nodes=4", "--set=fold.max_tablets=1", NO_TOP_UPS, NO_RENEWALS])
            .await;
    let client = cluster.client(0).await;
    rows(&client, "CREATE TABLE t (k BIGINT PRIMARY KEY, a BIGINT) WITH (tablets = 1)").await;
    rows(
        &client,
        &format!("INSERT INTO t SELECT k, k * k % 1000003 * k % 999983 FROM generate_series(0, {ROWS}::bigint - 1) k"),
    )
    .await;
    rows(&client, "CHECKPOINT").await;
    assert_eq!(rows(&client, "SELECT size_bytes > 4000000 FROM silt.files").await, ["t"], "a small file is read whole");
    rows(&client, "SELECT sum(k), sum(a) FROM t").await;

    // A node may hold the block itself, and on a busy machine a holder may answer too late.
    let mut attempts = 0;
    eventually("a holder answers", async || {
        attempts += 1;
        let (asker, key) = (attempts % 4, attempts as i64 * 270_001 % ROWS);
        let metric = async |name| cluster.metric(&format!("query-{}", asker + 1), name).await;
        let lent = metric("silt_scan_columns_from_holders_total").await;
        let read_bytes = metric("silt_scan_store_bytes_total").await;
        let found = rows(&cluster.client(asker).await, &format!("SELECT a FROM t WHERE k = {key}")).await;
        assert_eq!(found, [(key * key % 1_000_003 * key % 999_983).to_string()]);
        let was_lent = metric("silt_scan_columns_from_holders_total").await == lent + 2.0;
        (was_lent && metric("silt_scan_store_bytes_total").await == read_bytes).then_some(())
    })
    .await;
}

const QUICK_TOP_UPS: &str = "--set=engine.warming.top_up_interval=400ms";

async fn sum_of(cluster: &Cluster, metric: &str) -> f64 {
    let mut sum = 0.0;
    for node in ["query-1", "query-2", "query-3"] {
        sum += cluster.metric(node, metric).await;
    }
    sum
}

/// Waits until the query nodes have one copy of each file between them, and nothing else.
async fn wait_for_copies(cluster: &Cluster, client: &Client) {
    eventually("every file to be copied", async || {
        let stored = rows(client, "SELECT sum(size_bytes) FROM silt.files").await;
        (stored == [sum_of(cluster, "silt_cache_copy_bytes").await.to_string()]).then_some(())
    })
    .await;
}

#[tokio::test]
async fn lookups_come_to_do_without_the_store_and_survive_damaged_copies() {
    let (cluster, client) = with_a_folded_table(QUICK_TOP_UPS).await;
    for key in [1, 20_000, 40_000, 60_000] {
        look_up(&client, &[key]).await;
    }
    wait_for_copies(&cluster, &client).await;
    let more = format!("INSERT INTO t SELECT {COLUMNS} FROM generate_series({ROWS}, {ROWS}::bigint + 30000) k");
    rows(&client, &more).await;
    rows(&client, "CHECKPOINT").await;
    wait_for_copies(&cluster, &client).await;

    cluster.faults(r#"{"outage": true}"#).await;
    for node in 0..3 {
        look_up(&cluster.client(node).await, &[70_000, ROWS + 5]).await;
    }
    assert!(sum_of(&cluster, "silt_scan_copy_reads_total").await >= 6.0);
    cluster.faults(r#"{"outage": false}"#).await;

    let mut damaged = 0;
    for node in 1..=3 {
        for copy in std::fs::read_dir(cluster.dir.join(format!("query-{node}/cache/copies"))).unwrap() {
            let copy = copy.unwrap();
            std::fs::write(copy.path(), vec![7; copy.metadata().unwrap().len() as usize]).unwrap();
            damaged += 1;
        }
    }
    assert!(damaged > 0);
    for node in 0..3 {
        look_up(&cluster.client(node).await, &[150_000]).await;
    }
}

#[tokio::test]
async fn young_files_are_copied_to_memory_and_reach_the_disk_only_when_they_are_old() {
    for (young_age, grows_old) in [("1h", false), ("3s", true)] {
        let settings = format!("{QUICK_TOP_UPS},cache.young_bytes_per_second=0,cache.young_age={young_age}");
        let (cluster, client) = with_a_folded_table(&settings).await;
        for key in [1, 20_000, 40_000, 60_000] {
            look_up(&client, &[key]).await;
        }
        wait_for_copies(&cluster, &client).await;
        let written_before = sum_of(&cluster, "silt_cache_copy_written_bytes_total").await;
        let more = format!("INSERT INTO t SELECT {COLUMNS} FROM generate_series({ROWS}, {ROWS}::bigint + 30000) k");
        rows(&client, &more).await;
        rows(&client, "CHECKPOINT").await;
        wait_for_copies(&cluster, &client).await;
        if grows_old {
            // A change of the catalog has the copies planned again at once.
            eventually("the copies to leave memory", async || {
                rows(&client, "CREATE TABLE other (k INT PRIMARY KEY); DROP TABLE other").await;
                (sum_of(&cluster, "silt_cache_copy_memory_bytes").await == 0.0).then_some(())
            })
            .await;
        }
        let written = sum_of(&cluster, "silt_cache_copy_written_bytes_total").await;
        assert_eq!(written > written_before, grows_old);
        cluster.faults(r#"{"outage": true}"#).await;
        for node in 0..3 {
            look_up(&cluster.client(node).await, &[70_000, ROWS + 5]).await;
        }
    }
}

#[tokio::test]
async fn once_many_small_tables_are_read_the_first_scan_of_another_needs_no_store() {
    let cluster = Cluster::with(&["--store=emulator", "--calm", "--query-nodes=3", QUICK_TOP_UPS]).await;
    let client = cluster.client(0).await;
    for table in 0..30 {
        rows(&client, &format!("CREATE TABLE t{table} (k INT PRIMARY KEY, v INT)")).await;
        rows(&client, &format!("INSERT INTO t{table} SELECT k, {table} FROM generate_series(1, 100) k")).await;
    }
    rows(&client, "CHECKPOINT").await;
    let scan = async |client: &Client, table: usize| {
        assert_eq!(rows(client, &format!("SELECT sum(v) FROM t{table}")).await, [(100 * table).to_string()]);
    };
    for table in 0..20 {
        scan(&client, table).await;
    }
    wait_for_copies(&cluster, &client).await;
    cluster.faults(r#"{"outage": true}"#).await;
    for table in 20..30 {
        scan(&cluster.client(table % 3).await, table).await;
    }
}
