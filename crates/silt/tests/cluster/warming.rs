//! Caches are filled before queries need them, with what those queries need. These tests count bytes, and time nothing.

use tokio_postgres::Client;

use crate::harness::{Cluster, eventually, rows, rows_with_retry};
use crate::scans::{NO_TOP_UPS, counters};

const CALM_STORE: [&str; 2] = ["--store=emulator", "--calm"];
/// A split would replace the files while a node is loading them, and it would rightly fetch those rows twice.
pub const NO_SPLITS: &str = "--set=fold.max_tablets=2";
/// Enough for a table to be spread over the nodes.
const ROWS: u64 = 2_400_000;
const MISSES: [&str; 3] = ["store_bytes", "delta_bytes", "cache_misses"];

async fn add_events(client: &Client, times: std::ops::Range<u64>) {
    for first in times.step_by(400_000) {
        let series = format!("generate_series({first}, {}::bigint) AS s (n)", first + 399_999);
        let insert = format!("INSERT INTO events SELECT n, n, n % 5, n * 7919 % 1000003, sqrt(n) FROM {series}");
        rows_with_retry(client, &insert).await;
    }
    rows_with_retry(client, "CHECKPOINT").await;
}

async fn with_events(options: &[&str]) -> (Cluster, Client) {
    with_events_that_may_split(&[&[NO_SPLITS], options].concat()).await
}

async fn with_events_that_may_split(options: &[&str]) -> (Cluster, Client) {
    fill_with_events(Cluster::with(&[&CALM_STORE[..], options].concat()).await).await
}

pub async fn fill_with_events(cluster: Cluster) -> (Cluster, Client) {
    let client = cluster.client(0).await;
    let columns = "id BIGINT PRIMARY KEY, at BIGINT, kind INT, amount BIGINT, unread DOUBLE PRECISION";
    rows(&client, &format!("CREATE TABLE events ({columns}) WITH (order_by = 'at', tablets = 2)")).await;
    rows(&client, "CREATE TABLE kinds (kind INT PRIMARY KEY, name TEXT)").await;
    rows(&client, "INSERT INTO kinds SELECT n, 'kind ' || n FROM generate_series(0, 4) AS s (n)").await;
    add_events(&client, 0..ROWS).await;
    (cluster, client)
}

fn report_since(time: u64) -> String {
    format!("SELECT name, sum(amount) FROM events JOIN kinds USING (kind) WHERE at >= {time} GROUP BY name")
}

/// Repeats a query until this node has loaded something by it, which shows that it is in the heat map.
async fn make_hot(cluster: &Cluster, client: &Client, sql: &str) {
    rows(client, "SET silt.reuse_aggregates = off").await;
    eventually("the heat to be published", async || {
        rows(client, sql).await;
        (cluster.metric("query-1", "silt_cache_working_set_bytes").await > 1e6).then_some(())
    })
    .await;
}

pub async fn assert_is_warm(client: &Client, sql: &str) {
    let misses = counters(client, sql, MISSES).await;
    assert!(misses.iter().all(|scans| !scans.is_empty() && scans.iter().all(|count| *count == 0.0)), "{misses:?}");
}

#[tokio::test]
async fn a_fleet_that_is_replaced_loads_the_newest_rows_and_little_else() {
    let (cluster, client) = with_events(&["--query-nodes=1"]).await;
    make_hot(&cluster, &client, &report_since(ROWS - 300_000)).await;

    // Time moves on with no queries, until the window that was scanned is all in the past.
    let now = ROWS + 800_000;
    add_events(&client, ROWS..now).await;
    rows(&client, &format!("DELETE FROM events WHERE id IN ({}, {})", now - 10, now - 20)).await;
    rows(&client, "CHECKPOINT").await;
    rows(&client, "ALTER SYSTEM SET folding = off").await;
    rows(&client, &format!("INSERT INTO events VALUES ({}, {now}, 1, 1, 1)", now - 30)).await;
    cluster.kill("query-1").await;
    cluster.wipe("query-1");
    cluster.up().await;

    // Its three columns take nine bytes a row. That leaves room for whole blocks at the window's edge, and for footers.
    let loaded = cluster.metric("query-1", "silt_cache_loaded_bytes_total").await;
    let share = cluster.metric("query-1", "silt_cache_share_bytes").await;
    assert!(loaded < 1.2 * share && share < 9.0 * 800_000.0, "{loaded} loaded for a share of {share}");
    let estimate = cluster.metric("query-1", "silt_cache_working_set_bytes").await;
    assert!((0.5 * share..1.2 * share).contains(&estimate), "{estimate} estimated for {share}");
    assert_is_warm(&cluster.client(0).await, &report_since(now - 300_000)).await;
}

#[tokio::test]
async fn under_a_throttled_store_one_scan_fetches_the_columns_of_the_others() {
    let (cluster, client) = with_events(&["--query-nodes=1", NO_TOP_UPS]).await;
    rows(&client, "SET silt.reuse_aggregates = off").await;
    let scan = |column: &str, from: u64| {
        format!("SELECT sum({column} * at) FROM events WHERE at BETWEEN {from} AND {from} + 100000")
    };
    let fetched = async |sql: String| counters(&client, &sql, ["store_bytes"]).await[0].iter().sum::<f64>();
    rows(&client, &scan("kind", 0)).await;
    assert!(fetched(scan("amount", 0)).await > 0.0);

    cluster.faults(r#"{"reads_per_second": 0}"#).await;
    let lift = async {
        let is_throttled = async || (cluster.metric("query-1", "silt_store_throttled_total").await > 0.0).then_some(());
        eventually("the store to throttle", is_throttled).await;
        cluster.faults("{}").await;
    };
    let refused = scan("kind", 1_000_000);
    tokio::join!(rows_with_retry(&client, &refused), lift);
    rows(&client, &scan("kind", 2_000_000)).await;
    assert_eq!(fetched(scan("amount", 2_000_000)).await, 0.0);
    let expected: u64 = (2_000_000..=2_100_000u64).map(|n| n * 7919 % 1_000_003 * n).sum();
    assert_eq!(rows(&client, &scan("amount", 2_000_000)).await, [expected.to_string()]);
    assert!(fetched(scan("unread", 2_000_000)).await > 0.0);
}

#[tokio::test]
async fn a_killed_node_is_warm_again_from_its_own_disk() {
    let (cluster, client) = with_events(&["--query-nodes=1", "--set=fold.small_tablet_bytes=0"]).await;
    rows(&client, "ALTER SYSTEM SET folding = off").await;
    rows(&client, "DELETE FROM events WHERE id IN (5, 6, 7, 2000000)").await;
    rows(&client, "CHECKPOINT").await;
    make_hot(&cluster, &client, &report_since(0)).await;
    let report = format!("{} ORDER BY name", report_since(0));
    let expected = rows(&client, &report).await;
    // Only a restart shows whether everything has been saved yet.
    eventually("a restart that reads no rows from the store", async || {
        tokio::time::sleep(std::time::Duration::from_secs(4)).await;
        cluster.kill("query-1").await;
        cluster.up().await;
        assert_eq!(rows(&cluster.client(0).await, &report).await, expected);
        (cluster.metric("query-1", "silt_scan_store_bytes_total").await == 0.0).then_some(())
    })
    .await;
    assert!(cluster.metric("query-1", "silt_cache_disk_read_bytes_total").await > 1e6);
}

#[tokio::test]
async fn nodes_that_join_together_fetch_only_their_shares_and_can_do_without_the_store() {
    let (cluster, client) = with_events(&["--query-nodes=2"]).await;
    rows(&client, "ALTER SYSTEM SET folding = off").await;
    make_hot(&cluster, &client, &report_since(0)).await;
    cluster.faults(r#"{"outage": true}"#).await;
    cluster.scale(5).await;
    let mut copied = 0.0;
    for node in ["query-1", "query-2"] {
        copied += cluster.metric(node, "silt_scan_lent_bytes_total").await;
    }
    assert!(copied > 0.0);
    for node in ["query-3", "query-4", "query-5"] {
        let loaded = cluster.metric(node, "silt_cache_loaded_bytes_total").await;
        let share = cluster.metric(node, "silt_cache_share_bytes").await;
        assert!(loaded > 0.0 && loaded < 1.2 * share, "{node} loaded {loaded} for a share of {share}");
    }
    for node in 2..5 {
        let client = cluster.client(node).await;
        assert_is_warm(&client, &report_since(0)).await;
    }
}

#[tokio::test]
async fn joiners_leave_the_store_alone_even_for_a_column_that_is_not_hot() {
    let (cluster, client) = with_events(&["--query-nodes=1", "--set=rosters.group_nodes=4"]).await;
    rows(&client, "ALTER SYSTEM SET folding = off").await;
    make_hot(&cluster, &client, &report_since(0)).await;
    // One scan does not make a column hot, so the joiners will not load it.
    let rare = "SELECT count(*) FROM events WHERE unread + 1 > 1000";
    let answer = rows(&client, rare).await;
    cluster.scale(3).await;

    // The joiners are a group of their own. A read asks the store too if its lender is slow, but this store never answers.
    cluster.faults(r#"{"outage": true}"#).await;
    rows(&client, "SET silt.distribute = always").await;
    assert_eq!(rows(&client, rare).await, answer);
    let mut borrowed = 0.0;
    for node in ["query-2", "query-3"] {
        // It has read only the cluster's record and a mark, to check its store. Any footer is larger than those.
        assert!(cluster.metric(node, "silt_store_read_bytes_total").await < 400.0, "{node}");
        borrowed += cluster.metric(node, r#"silt_scan_borrowed_total{from="holder"}"#).await;
    }
    assert!(borrowed > 0.0);
}

#[tokio::test]
async fn a_joiner_whose_table_splits_while_it_loads_ends_with_the_new_files() {
    // The table splits once it has over 2,560,000 rows. With no lending, a joiner cannot load while the store is away.
    let splits = "--set=fold.split_rows=320000,fold.split_changes_per_second=1e9,fold.max_tablets=4";
    let patient = "--set=engine.warming.max_lent_bytes_per_second=0,log.down_after=1h,rosters.load_timeout=1h";
    let (cluster, client) = with_events_that_may_split(&["--query-nodes=1", splits, patient]).await;
    make_hot(&cluster, &client, &report_since(0)).await;
    let tablets = "SELECT tablets FROM silt.tables WHERE name = 'events'";
    assert_eq!(rows(&client, tablets).await, ["2"]);

    cluster.faults(r#"{"outage": true}"#).await;
    let split_meanwhile = async {
        let loading = "SELECT count(*) FROM silt.nodes WHERE name = 'query-2' AND duty = 'loading'";
        eventually("the joiner to be given a share", async || (rows(&client, loading).await == ["1"]).then_some(()))
            .await;
        let has_asked = async || cluster.metric("query-2", "silt_store_retries_total").await > 0.0;
        eventually("the joiner to ask for the old files", async || has_asked().await.then_some(())).await;
        cluster.pause("query-2").await;
        cluster.faults("{}").await;
        add_events(&client, ROWS..ROWS + 400_000).await;
        eventually("the split", async || (rows(&client, tablets).await == ["4"]).then_some(())).await;
        rows_with_retry(&client, "CHECKPOINT").await;
        rows(&client, "ALTER SYSTEM SET folding = off").await;
        cluster.resume("query-2").await;
    };
    tokio::join!(cluster.scale(2), split_meanwhile);

    let joiner = cluster.client(1).await;
    assert_is_warm(&joiner, &report_since(0)).await;
    assert!(cluster.metric("query-2", "silt_query_tasks_total").await > 0.0, "the joiner read nothing");
    let count = ROWS + 400_000;
    let expected = format!("{count}|{}", count * (count - 1) / 2);
    assert_eq!(rows(&joiner, "SELECT count(*), sum(at) FROM events").await, [expected]);
}

#[tokio::test]
async fn a_share_larger_than_the_cache_is_loaded_once_and_hottest_first() {
    let options = ["--query-nodes=1", "--cache-size=12MiB", "--set=engine.warming.top_up_interval=100ms"];
    let (cluster, client) = with_events(&options).await;
    rows(&client, "ALTER SYSTEM SET folding = off").await;
    let recent = report_since(ROWS - 200_000);
    for sql in [&report_since(0); 2].into_iter().chain([&recent; 20]) {
        rows(&client, sql).await;
    }
    let sees_everything = async || cluster.metric("query-1", "silt_cache_working_set_bytes").await > 15e6;
    eventually("the heat to be published", async || sees_everything().await.then_some(())).await;
    cluster.kill("query-1").await;
    cluster.up().await;
    let metric = async |name| cluster.metric("query-1", name).await;
    let (loaded, passes) = ("silt_cache_loaded_bytes_total", "silt_scan_warming_passes_total");
    let loaded = eventually("six passes that load nothing", async || {
        let (before, first) = (metric(loaded).await, metric(passes).await);
        eventually("six more passes", async || (metric(passes).await >= first + 6.0).then_some(())).await;
        (metric(loaded).await == before).then_some(before)
    })
    .await;
    assert!((6e6..12.6e6).contains(&loaded), "{loaded}");
    assert_is_warm(&cluster.client(0).await, &recent).await;
}

#[tokio::test]
async fn a_pass_checks_only_a_few_of_the_files_that_have_not_changed() {
    const FILES: f64 = 2400.0;
    let settings = "--set=fold.max_block_bytes=1,fold.small_tablet_bytes=0,cache.copy_bytes=0,\
        engine.warming.top_up_interval=100ms,engine.warming.max_rechecked_vectors=400";
    let cluster = Cluster::with(&[CALM_STORE[0], CALM_STORE[1], "--query-nodes=1", settings]).await;
    let client = cluster.client(0).await;
    rows(&client, "CREATE TABLE t (k INT PRIMARY KEY, a INT, b INT, c INT) WITH (tablets = 4)").await;
    rows(&client, &format!("INSERT INTO t SELECT n, n, n, n FROM generate_series(1, {FILES}) AS s (n)")).await;
    rows_with_retry(&client, "CHECKPOINT").await;
    rows(&client, "ALTER SYSTEM SET folding = off").await;
    rows(&client, "SET silt.reuse_aggregates = off").await;
    assert_eq!(rows(&client, "SELECT count(*) FROM silt.files WHERE table_name = 't'").await, [FILES.to_string()]);
    let metric = async |name| cluster.metric("query-1", &format!("silt_scan_{name}_total")).await;
    eventually("the whole share to have been checked", async || {
        rows(&client, "SELECT sum(a + b + c) FROM t").await;
        (metric("vectors_checked").await >= 3.0 * FILES && metric("parts_checked").await >= FILES).then_some(())
    })
    .await;

    let counts =
        async || (metric("warming_passes").await, metric("vectors_checked").await, metric("parts_checked").await);
    let before = counts().await;
    eventually("ten more passes", async || (metric("warming_passes").await >= before.0 + 10.0).then_some(())).await;
    let after = counts().await;
    let [vectors, parts] = [after.1 - before.1, after.2 - before.2].map(|more| more / (after.0 - before.0));
    assert!((1.0..500.0).contains(&vectors), "each pass checked {vectors} of {} vectors", 3.0 * FILES);
    assert!((1.0..FILES / 2.0).contains(&parts), "each pass checked the tombstones of {parts} of {FILES} files");
}

#[tokio::test]
async fn what_the_cache_has_lost_comes_back_although_no_file_has_changed() {
    let settings = "--set=cache.memory_bytes=32MiB,cache.disk_bytes=0,cache.copy_bytes=0,\
        engine.warming.top_up_interval=100ms,engine.warming.max_rechecked_vectors=16";
    let (cluster, client) = with_events(&["--query-nodes=1", settings]).await;
    let wide = "SELECT n, md5(n::text) FROM generate_series(1, 1200000) AS s (n)";
    rows(&client, "CREATE TABLE wide (k BIGINT PRIMARY KEY, v TEXT) WITH (tablets = 2)").await;
    rows_with_retry(&client, &format!("INSERT INTO wide {wide}")).await;
    rows_with_retry(&client, "CHECKPOINT").await;
    rows(&client, "ALTER SYSTEM SET folding = off").await;
    make_hot(&cluster, &client, &report_since(0)).await;
    let metric = async |name| cluster.metric("query-1", name).await;
    for _ in 0..8 {
        rows(&client, "SELECT max(v || '') FROM wide").await;
    }
    rows(&client, "DROP TABLE wide").await;
    let loaded = metric("silt_cache_loaded_bytes_total").await;
    let grows_past = async |name, least| {
        // Top-ups stop in a pool that has no queries.
        rows(&client, "SELECT max(name) FROM kinds").await;
        (metric(name).await > least).then_some(())
    };
    eventually("a lost block", async || grows_past("silt_cache_loaded_bytes_total", loaded + 1e6).await).await;
    let passes = metric("silt_scan_warming_passes_total").await;
    eventually("every file's turn", async || grows_past("silt_scan_warming_passes_total", passes + 17.0).await).await;
    assert_is_warm(&client, &report_since(0)).await;
}

#[tokio::test]
async fn memory_for_dead_rows_follows_each_nodes_own_blocks_and_any_node_can_still_read_any_block() {
    // Each node has all of a small table, and this one must still be big once a quarter of it has been deleted.
    const ALL_ROWS: u64 = 3_200_000;
    let settings =
        "--set=rosters.group_nodes=8,fold.small_tablet_bytes=0,fold.min_file_bytes=16MiB,history.retention=1h";
    let (cluster, client) = with_events(&["--query-nodes=6", settings]).await;
    add_events(&client, ROWS..ALL_ROWS).await;
    let total = "SELECT count(*), sum(at) FROM events";
    let without = |twentieths: u64| {
        let live = || (0..ALL_ROWS).filter(|id| id % 20 >= twentieths);
        [format!("{}|{}", live().count(), live().sum::<u64>())]
    };
    make_hot(&cluster, &client, total).await;
    let working_set = cluster.metric("query-1", "silt_cache_working_set_bytes").await;
    for step in 0..4 {
        rows_with_retry(&client, &format!("DELETE FROM events WHERE id % 20 = {step}")).await;
        assert_eq!(rows(&client, total).await, without(step + 1));
        rows_with_retry(&client, "CHECKPOINT").await;
        if step == 0 {
            rows_with_retry(&client, "CREATE SNAPSHOT early").await;
        }
    }

    // A block has two holders and a row has a bit. In order, each dead row would take eight bytes on each of the six nodes.
    let one_copy_bytes = ALL_ROWS as f64 / 8.0;
    eventually("the tombstones to be trimmed and counted", async || {
        assert_eq!(rows(&client, total).await, without(4));
        let sum = "SELECT coalesce(sum(value), 0) FROM silt.metrics WHERE name = 'silt_cache_tombstone_bytes'";
        let held: f64 = rows(&client, sum).await[0].parse().unwrap();
        let counted = cluster.metric("query-1", "silt_cache_working_set_bytes").await - working_set;
        ((one_copy_bytes..3.0 * one_copy_bytes).contains(&held) && counted >= one_copy_bytes / 2.0).then_some(())
    })
    .await;

    // No node has a whole bitmap now, so a joiner puts its own blocks together, and a node that scans alone all of them.
    rows(&client, "ALTER SYSTEM SET folding = off").await;
    rows_with_retry(&client, "DELETE FROM events WHERE id % 20 = 4").await;
    cluster.faults(r#"{"outage": true}"#).await;
    cluster.scale(7).await;
    assert_eq!(rows(&client, total).await, without(5));
    rows(&client, "SET silt.distribute = never").await;
    assert_eq!(rows(&client, total).await, without(5));
    assert!(cluster.metric("query-1", "silt_scan_tombstone_refills_total").await > 0.0);
    cluster.faults("{}").await;
    rows(&client, "RESET silt.distribute; SET silt.as_of = 'early'").await;
    assert_eq!(rows(&client, total).await, without(1));
}

#[tokio::test]
async fn a_node_with_no_queries_follows_the_changes_that_others_read() {
    let cluster = Cluster::with(&CALM_STORE).await;
    let (busy, idle) = (cluster.client(0).await, cluster.client(1).await);
    let fill = "INSERT INTO t SELECT n, n * 7919 % 1000003 FROM generate_series(1, 50000) AS s (n)";
    rows(&busy, &format!("CREATE TABLE t (k BIGINT PRIMARY KEY, v BIGINT) WITH (tablets = 1); {fill}")).await;
    rows(&busy, "CHECKPOINT").await;
    rows(&busy, "ALTER SYSTEM SET folding = off").await;
    rows(&busy, fill).await;
    rows(&busy, "DELETE FROM t WHERE k IN (1, 2, 3)").await;
    eventually("the idle node to have fetched as much as the busy one", async || {
        rows(&busy, "SELECT sum(v) FROM t").await;
        (cluster.metric("query-2", "silt_scan_delta_bytes_total").await > 150_000.0).then_some(())
    })
    .await;
    assert_is_warm(&idle, "SELECT sum(v) FROM t").await;
}

/// Each `CHECKPOINT` here would wait an hour for the paused node, but for the reason that the other setting gives.
#[tokio::test]
async fn a_swap_waits_neither_for_a_silent_node_nor_under_pressure() {
    for reason in ["--set=log.down_after=8s", "--set=log.down_after=1h,fold.pressure_ratio=0"] {
        let cluster = Cluster::with(&["--set=fold.warm_timeout=1h,fold.job_timeout=1h", NO_TOP_UPS, reason]).await;
        let client = cluster.client(0).await;
        rows(&client, "CREATE TABLE t (k BIGINT PRIMARY KEY)").await;
        cluster.pause("query-2").await;
        rows(&client, "INSERT INTO t VALUES (1)").await;
        rows(&client, "CHECKPOINT").await;
        cluster.resume("query-2").await;
    }
}

#[tokio::test]
async fn a_fleet_with_one_copy_in_memory_rides_out_the_loss_of_a_node_and_its_disk_without_the_store() {
    let options =
        ["--query-nodes=3", "--set=rosters.second_copy_ratio=0", "--set=engine.warming.top_up_interval=500ms"];
    let (cluster, client) = with_events(&options).await;
    rows(&client, "ALTER SYSTEM SET folding = off").await;
    let report = "SELECT kind, sum(amount) FROM events WHERE at % 3 > 0 GROUP BY kind ORDER BY kind";
    make_hot(&cluster, &client, report).await;
    let expected = rows(&client, report).await;
    let sum_of = async |metric| {
        let of_nodes = ["query-1", "query-2", "query-3"].map(|node| cluster.metric(node, metric));
        futures::future::join_all(of_nodes).await.iter().sum::<f64>()
    };
    // Its three columns take at least seven bytes a row.
    let mut before = 0.0;
    eventually("the second copies", async || {
        tokio::time::sleep(std::time::Duration::from_secs(6)).await;
        let now = sum_of("silt_cache_standby_bytes").await;
        (std::mem::replace(&mut before, now) == now && now > 7.0 * ROWS as f64).then_some(())
    })
    .await;

    cluster.faults(r#"{"outage": true}"#).await;
    rows(&client, "SET statement_timeout = '60s'").await;
    cluster.kill("query-3").await;
    assert_eq!(rows(&client, report).await, expected);
    cluster.wipe("query-3");
    cluster.start_node("query-3").await;
    cluster.wait_until_up("query-3").await;
    assert!(cluster.metric("query-3", "silt_cache_share_bytes").await > 1e6);
    assert_eq!(rows(&cluster.client(2).await, report).await, expected);
}

#[tokio::test]
async fn joiners_whose_lender_is_busy_turn_to_the_store() {
    let options = ["--query-nodes=1", "--set=engine.warming.max_lent_bytes_per_second=100000"];
    let (cluster, client) = with_events(&options).await;
    rows(&client, "ALTER SYSTEM SET folding = off").await;
    make_hot(&cluster, &client, &report_since(0)).await;
    cluster.scale(3).await;
    for node in ["query-2", "query-3"] {
        assert!(cluster.metric(node, "silt_scan_store_bytes_total").await > 1e6);
        assert!(cluster.metric(node, "silt_cache_share_bytes").await > 1e6);
    }
}
