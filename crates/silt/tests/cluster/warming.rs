//! Caches are filled before queries need them, with what those queries need. These tests count bytes, and time nothing.

use tokio_postgres::Client;

use crate::harness::{Cluster, NO_QUERY_HISTORY, eventually, rows, rows_with_retry};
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
    let (cluster, client) = with_events(&[NO_QUERY_HISTORY, "--query-nodes=1", "--set=rosters.group_nodes=4"]).await;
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
    tokio::time::sleep(std::time::Duration::from_secs(3)).await;
    let loaded = cluster.metric("query-1", "silt_cache_loaded_bytes_total").await;
    assert!((6e6..12.6e6).contains(&loaded), "{loaded}");
    assert_is_warm(&cluster.client(0).await, &recent).await;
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
async fn a_fleet_that_has_just_shrunk_can_lose_a_node_and_gets_it_back_with_its_share_in_memory() {
    let (cluster, client) = with_events(&["--query-nodes=4", "--set=rosters.second_copy_ratio=0"]).await;
    rows(&client, "ALTER SYSTEM SET folding = off").await;
    let report = "SELECT kind, sum(amount) FROM events WHERE at % 3 > 0 GROUP BY kind ORDER BY kind";
    make_hot(&cluster, &client, report).await;
    let expected = rows(&client, report).await;

    cluster.scale(2).await;
    cluster.kill("query-2").await;
    cluster.faults(r#"{"outage": true}"#).await;
    rows(&client, "SET statement_timeout = '60s'").await;
    assert_eq!(rows(&client, report).await, expected);

    cluster.faults("{}").await;
    cluster.start_node("query-2").await;
    cluster.wait_until_up("query-2").await;
    let share = cluster.metric("query-2", "silt_cache_share_bytes").await;
    let is_saved = async || cluster.metric("query-2", "silt_cache_saved_bytes").await >= 0.9 * share;
    eventually("its share to be saved", async || is_saved().await.then_some(())).await;
    cluster.kill("query-2").await;
    cluster.start_node("query-2").await;
    cluster.wait_until_up("query-2").await;
    assert!(share > 1e6 && cluster.metric("query-2", "silt_cache_share_bytes").await > 0.9 * share);
}

#[tokio::test]
async fn a_scan_that_misses_while_the_store_throttles_fetches_the_other_hot_columns_too() {
    let no_loader = "--set=engine.warming.store_lanes=0,engine.warming.peer_lanes=0,cache.disk_bytes=0";
    let (cluster, client) = with_events(&["--query-nodes=1", no_loader]).await;
    rows(&client, "ALTER SYSTEM SET folding = off").await;
    let sum_of = |columns| format!("SELECT sum({columns}) FROM events WHERE at % 3 > 0");
    make_hot(&cluster, &client, &sum_of("amount + kind")).await;
    cluster.kill("query-1").await;
    cluster.up().await;

    let client = cluster.client(0).await;
    rows(&client, "SET silt.reuse_aggregates = off").await;
    cluster.faults(r#"{"reads_per_second": 10}"#).await;
    rows_with_retry(&client, "SELECT count(*) FROM events WHERE unread + 1 > 1000").await;
    assert!(cluster.metric("query-1", "silt_store_throttled_total").await > 0.0);
    cluster.faults("{}").await;
    let before = cluster.metric("query-1", "silt_cache_loaded_bytes_total").await;
    rows(&client, &sum_of("kind")).await;
    let between = cluster.metric("query-1", "silt_cache_loaded_bytes_total").await;
    rows(&client, &sum_of("amount")).await;
    let after = cluster.metric("query-1", "silt_cache_loaded_bytes_total").await;
    assert!(after - between < 0.1 * (between - before), "{before}, {between} and {after} bytes were loaded");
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
