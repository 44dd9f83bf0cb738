//! Queries that run on several nodes, some of which fail, come or go.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use tokio_postgres::{Client, NoTls};

use crate::harness::{Cluster, NO_LOST_WORKERS, error_code, eventually, rows};
use crate::scans::{NO_TOP_UPS, counters, fill};

const NODES: [&str; 3] = ["query-1", "query-2", "query-3"];
/// Enough rows to be spread without being forced.
const BIG: u32 = 2_400_000;
/// It would take hours.
const ENDLESS: &str = "SELECT count(*) FROM t a, t b, t c WHERE a.v + b.v + c.v = -1";

/// A client that spreads every query, once its node knows that there are this many to spread over.
pub async fn spreading(cluster: &Cluster, nodes: usize) -> Client {
    let client = cluster.client(0).await;
    rows(&client, "SET silt.distribute = always").await;
    let workers = async || counters(&client, "SELECT sum(k) FROM t", ["parts_read"]).await[0].len();
    eventually("every node to take work", async || (workers().await == nodes).then_some(())).await;
    client
}

async fn with_table(rows_in_it: u32) -> Cluster {
    with_options_and_table(&[], rows_in_it).await
}

async fn with_options_and_table(options: &[&str], rows_in_it: u32) -> Cluster {
    let cluster = Cluster::with(&[&["--query-nodes=3", "--store=emulator", "--calm"], options].concat()).await;
    let client = cluster.client(0).await;
    rows(&client, "CREATE TABLE t (k BIGINT PRIMARY KEY, v BIGINT, w TEXT)").await;
    fill(&client, "t", 0..rows_in_it).await;
    rows(&client, "CHECKPOINT").await;
    cluster
}

async fn wait_for_tasks(cluster: &Cluster, nodes: &[&str], running: bool) {
    for node in nodes {
        let is_so = async || (cluster.metric(node, "silt_query_task_partitions").await > 0.0) == running;
        eventually(&format!("{node} to have tasks: {running}"), async || is_so().await.then_some(())).await;
    }
}

#[tokio::test]
async fn several_nodes_give_the_answers_and_errors_of_one() {
    let cluster = with_options_and_table(&[NO_LOST_WORKERS], 3000).await;
    let client = spreading(&cluster, 3).await;
    compare_with_one_node(&cluster, &client).await;
    rows(&client, "DROP TABLE d; SET silt.distribute = shuffle").await;
    compare_with_one_node(&cluster, &client).await;
}

#[tokio::test]
async fn a_big_table_is_spread_and_a_small_one_read_in_place() {
    let cluster = with_options_and_table(&[NO_LOST_WORKERS, NO_TOP_UPS], BIG).await;
    let client = spreading(&cluster, 3).await;
    rows(&client, "SET silt.distribute = auto").await;
    compare_with_one_node(&cluster, &client).await;

    let plan = async |sql| rows(&client, &format!("EXPLAIN {sql}")).await.join("\n");
    assert!(!plan("SELECT sum(other) FROM d").await.contains("Gather"));
    let joined = plan("SELECT other, sum(k) FROM t JOIN d ON v = id GROUP BY other").await;
    assert!(joined.matches("GatherExec").count() == 1 && !joined.contains("Repartition"), "{joined}");
    // A join on the key would otherwise become a look-up.
    rows(&client, "SET silt.key_filters = off").await;
    let by_key = plan("SELECT other, sum(v) FROM t JOIN d ON k = id GROUP BY other").await;
    assert!(by_key.matches("GatherExec").count() == 1 && !by_key.contains("Repartition"), "{by_key}");
    rows(&client, "RESET silt.key_filters").await;

    // A little of a big table is read by the node that has it, whichever node is asked.
    rows(&client, "CHECKPOINT").await;
    rows(&client, "ALTER SYSTEM SET folding = off").await;
    fill(&client, "t", BIG..BIG + 100_000).await;
    let mut fetches = Vec::new();
    for node in 0..3 {
        let recent = format!("SELECT sum(v) FROM t WHERE k >= {BIG}");
        let client = cluster.client(node).await;
        // A hedge would rightly fetch the rows again.
        rows(&client, "SET silt.hedge = never").await;
        let [bytes] = counters(&client, &recent, ["delta_bytes"]).await;
        fetches.push(bytes.iter().filter(|&&bytes| bytes > 0.0).count());
    }
    assert_eq!(fetches, [1, 0, 0]);
}

#[tokio::test]
async fn explain_analyze_says_what_each_node_did() {
    let cluster = with_table(3).await;
    let client = spreading(&cluster, 3).await;
    rows(&client, "ALTER SYSTEM SET folding = off").await;
    rows(&client, "CREATE TABLE u (k BIGINT PRIMARY KEY, v BIGINT, w TEXT)").await;
    fill(&client, "u", 0..3000).await;
    rows(&client, "CHECKPOINT").await;
    fill(&client, "u", 10_000..10_300).await;
    let is_on_each = |counter: &Vec<f64>| counter.len() == NODES.len() && !counter.contains(&0.0);

    let sql = "SELECT max(w) FROM u";
    let [store_bytes, cold @ ..] =
        counters(&client, sql, ["store_bytes", "cache_misses", "delta_bytes", "parts_read"]).await;
    // A node may borrow the file from another that has just read it.
    assert!(store_bytes.len() == NODES.len() && store_bytes.iter().sum::<f64>() > 0.0, "{store_bytes:?}");
    assert!(cold.iter().all(is_on_each), "{cold:?}");
    rows(&client, "DELETE FROM u WHERE k % 10 = 0").await;
    let warm = counters(&client, sql, ["dead_rows_skipped", "cache_hits"]).await;
    assert!(warm.iter().all(is_on_each) && warm[0].iter().sum::<f64>() == 330.0, "{warm:?}");
    let [pruned] = counters(&client, &format!("{sql} WHERE k >= 10000"), ["parts_pruned"]).await;
    assert!(pruned.len() == NODES.len() && pruned.iter().sum::<f64>() > 0.0, "{pruned:?}");

    let plan = rows(&client, &format!("EXPLAIN ANALYZE VERBOSE {sql}")).await.join("\n");
    assert!(NODES.iter().all(|node| plan.contains(&format!("node={node}"))), "{plan}");
}

async fn compare_with_one_node(cluster: &Cluster, spread: &Client) {
    let alone = cluster.client(1).await;
    for sql in [
        "SET silt.distribute = never",
        "UPDATE t SET v = NULL WHERE k % 17 = 0",
        "DELETE FROM t WHERE k % 13 = 0",
        "CREATE TABLE d (id BIGINT PRIMARY KEY, other BIGINT, at TIMESTAMPTZ)",
        "INSERT INTO d SELECT n * 97, nullif(n % 7, 3), to_timestamp(n * 9000) FROM generate_series(0, 40) AS s(n)",
    ] {
        rows(&alone, sql).await;
    }
    for client in [&alone, spread] {
        rows(client, "SET TIME ZONE 'Asia/Tokyo'").await;
    }
    for sql in [
        "SELECT count(v), sum(v), avg(v), min(w), count(DISTINCT w) FROM t",
        "SELECT w, count(*), sum(v) FILTER (WHERE k < 100) FROM t GROUP BY w ORDER BY w",
        "SELECT w, count(DISTINCT v % 50) FROM t GROUP BY ROLLUP (w) ORDER BY w",
        "SELECT k, v FROM t WHERE v > 5 ORDER BY v DESC, k LIMIT 7 OFFSET 3",
        "SELECT count(*), sum(v) FROM t JOIN d ON k = id",
        "SELECT id, k FROM d LEFT JOIN t ON k = id ORDER BY id",
        "SELECT count(*), count(id) FROM t LEFT JOIN d ON k = id",
        "SELECT count(*), count(id), count(k) FROM t FULL JOIN d ON k = id",
        "SELECT count(*), count(id), count(k) FROM t FULL JOIN d ON k BETWEEN id AND id + 1",
        "SELECT id FROM d WHERE EXISTS (SELECT 1 FROM t WHERE k = id) ORDER BY id",
        "SELECT id FROM d WHERE NOT EXISTS (SELECT 1 FROM t WHERE k = id) ORDER BY id",
        "SELECT id FROM d WHERE id IN (SELECT k FROM t) OR other = 1 ORDER BY id",
        "SELECT count(*) FROM t WHERE k NOT IN (SELECT other FROM d)",
        "SELECT count(*) FROM t WHERE k NOT IN (SELECT id FROM d)",
        "SELECT count(*), count(DISTINCT id) FROM t, (SELECT id FROM d LIMIT 5) some",
        "SELECT sum(v + (SELECT max(v) FROM t)) FROM t",
        "SELECT id, (SELECT count(*) FROM t WHERE k = id) FROM d ORDER BY id",
        "SELECT sum(n) FROM (SELECT k AS n FROM t UNION ALL SELECT id FROM d UNION ALL SELECT max(v) FROM t) u",
        "SELECT count(*) FROM (SELECT k FROM t UNION SELECT id FROM d EXCEPT SELECT v FROM t) u",
        "SELECT sum(k % 100 * place) FROM (SELECT k, rank() OVER (PARTITION BY w ORDER BY k) AS place FROM t) r",
        "SELECT a.k, b.k FROM t a JOIN t b ON a.v = b.k ORDER BY a.k, b.k LIMIT 5",
        "SELECT at::date, sum(extract(hour FROM at)), max(at::text) FROM d GROUP BY 1 ORDER BY 1",
        "SELECT k, w FROM t WHERE k IN (1, 2, 13, 2999) ORDER BY k",
        "SELECT count(*), max(n), min(s) FROM (SELECT k / 3 || w AS s, sum(v) AS n FROM t GROUP BY 1) many",
        "SELECT count(*), sum(n), max(n) FROM (SELECT k % 100000 || w, count(v) AS n FROM t GROUP BY 1) many",
        "SELECT k, repeat(w, 2000) FROM t WHERE k < 3000 ORDER BY k DESC",
        "SELECT count(*), sum(v) FROM t WHERE k < 0 GROUP BY ROLLUP (w)",
    ] {
        assert_eq!(rows(spread, sql).await, rows(&alone, sql).await, "{sql}");
    }
    for (sql, code) in [
        ("SELECT sum(v * 9223372036854775) FROM t", "22003"),
        ("SELECT sum(1 / (k - 2998)) FROM t", "22012"),
        ("SELECT sum(w::int) FROM t", "22P02"),
        ("SELECT sum(k + (SELECT id FROM d)) FROM t", "21000"),
    ] {
        assert_eq!(error_code(spread, sql).await, code, "{sql}");
    }
    assert_eq!(cluster.metric("query-1", "silt_query_failed_attempts_total").await, 0.0, "some query fell back");
}

#[tokio::test]
async fn a_worker_that_is_lost_in_mid_query_costs_a_retry() {
    lose_workers("always", "never").await;
}

#[tokio::test]
async fn with_hedging_it_costs_a_failover() {
    lose_workers("always", "auto").await;
}

#[tokio::test]
async fn so_does_one_that_is_lost_in_mid_shuffle() {
    lose_workers("shuffle", "auto").await;
}

/// A worker that is busy or dying is silent too. A hedge against it would take the place of the retry that tests count on.
#[tokio::test]
async fn a_forced_shuffle_is_not_hedged_even_once_blocks_have_second_holders() {
    let cluster = with_table(3000).await;
    let client = spreading(&cluster, 3).await;
    for node in NODES {
        eventually("the working set to be known", async || {
            rows(&client, "SELECT sum(k) FROM t").await;
            (cluster.metric(node, "silt_cache_working_set_bytes").await > 0.0).then_some(())
        })
        .await;
    }
    // Nothing shows when the rosters have changed.
    tokio::time::sleep(std::time::Duration::from_secs(5)).await;
    rows(&client, "SET silt.distribute = shuffle").await;
    cluster.pause("query-2").await;
    assert_eq!(rows(&client, "SELECT max(w) FROM t").await, ["w9"]);
    assert_eq!(cluster.metric("query-1", "silt_query_hedged_attempts_total").await, 0.0);
}

async fn lose_workers(distribute: &str, hedge: &str) {
    let cluster = with_table(3000).await;
    let client = spreading(&cluster, 3).await;
    rows(&client, &format!("SET silt.distribute = {distribute}")).await;
    rows(&client, &format!("SET silt.hedge = {hedge}")).await;
    // Each needs a column that nobody has cached, so the store's outage holds it up.
    for (sql, answer, worker) in [("SELECT max(w) FROM t", "w9", "query-2"), ("SELECT min(w) FROM u", "w0", "query-3")]
    {
        let table = sql.rsplit(' ').next().unwrap();
        rows(&client, &format!("DROP TABLE IF EXISTS {table}")).await;
        rows(&client, &format!("CREATE TABLE {table} (k BIGINT PRIMARY KEY, v BIGINT, w TEXT)")).await;
        fill(&client, table, 0..3000).await;
        rows(&client, "CHECKPOINT").await;
        let counter = match (distribute, hedge) {
            ("always", "auto") => r#"silt_query_hedges_total{cause="lost"}"#,
            _ => "silt_query_failed_attempts_total",
        };
        let failed = async || cluster.metric("query-1", counter).await;
        let failed_before = failed().await;
        cluster.faults(r#"{"outage": true}"#).await;
        let fault = async {
            wait_for_tasks(&cluster, &[worker], true).await;
            if worker == "query-2" {
                cluster.kill(worker).await
            } else {
                cluster.pause(worker).await
            }
            eventually("the attempt to be given up", async || (failed().await > failed_before).then_some(())).await;
            cluster.faults("{}").await;
        };
        assert_eq!(tokio::join!(rows(&client, sql), fault).0, [answer]);
    }
}

#[tokio::test]
async fn a_query_that_nobody_waits_for_stops_on_every_node() {
    abandon(ENDLESS).await;
}

#[tokio::test]
async fn so_does_a_gathered_one() {
    abandon("SELECT max(md5(repeat(a.w, 500) || a.k + b.k)) FROM t a JOIN t b ON a.k % 2 = b.k % 2").await;
}

async fn abandon(endless: &str) {
    let cluster = with_table(30_000).await;
    let client = spreading(&cluster, 3).await;
    let cancel = async {
        wait_for_tasks(&cluster, &NODES, true).await;
        client.cancel_token().cancel_query(NoTls).await.unwrap();
    };
    assert_eq!(tokio::join!(error_code(&client, endless), cancel).0, "57014");
    wait_for_tasks(&cluster, &NODES, false).await;

    // A coordinator that is paused closes no connection and sends no word.
    tokio::select! {
        answer = rows(&client, endless) => panic!("it ended with {answer:?}"),
        () = wait_for_tasks(&cluster, &NODES, true) => cluster.pause("query-1").await,
    }
    wait_for_tasks(&cluster, &NODES[1..], false).await;
}

#[tokio::test]
async fn rows_that_a_worker_has_parked_are_dropped_with_their_cursor() {
    let cluster = with_table(30_000).await;
    let client = spreading(&cluster, 3).await;
    let many = "SELECT a.k, b.k FROM t a JOIN t b ON a.w = b.w";
    assert!(rows(&client, &format!("EXPLAIN {many}")).await.concat().contains("GatherExec"));
    rows(&client, &format!("BEGIN; DECLARE c CURSOR FOR {many}")).await;
    assert_eq!(rows(&client, "FETCH 200000 FROM c").await.len(), 200_000);
    wait_for_tasks(&cluster, &NODES, true).await;
    rows(&client, "ROLLBACK").await;
    wait_for_tasks(&cluster, &NODES, false).await;
}

#[tokio::test]
async fn nodes_come_warm_and_go_unnoticed() {
    let cluster = with_table(BIG).await;
    let (client, done) = (cluster.client(0).await, AtomicBool::new(false));
    rows(&client, "ALTER SYSTEM SET folding = off").await;
    let (sql, answer) =
        ("SELECT count(*), sum(k) FROM t", format!("{BIG}|{}", u64::from(BIG - 1) * u64::from(BIG / 2)));
    assert_eq!(rows(&client, sql).await, [answer.as_str()]);
    let load = async {
        while !done.load(Relaxed) {
            assert_eq!(rows(&client, sql).await, [answer.as_str()]);
        }
    };
    let rescale = async {
        let is_hot = async || cluster.metric("query-1", "silt_cache_working_set_bytes").await > 0.0;
        eventually("the query to be in the heat map", async || is_hot().await.then_some(())).await;
        cluster.scale(8).await;
        let (mut warmed, mut fetched) = (0.0, 0.0);
        for node in (4..=8).map(|number| format!("query-{number}")) {
            warmed += cluster.metric(&node, "silt_scan_blocks_warmed_total").await;
            fetched += cluster.metric(&node, "silt_cache_loaded_bytes_total").await;
        }
        assert!(warmed > 0.0 && fetched > 0.0, "the new nodes were up before they had fetched anything");
        cluster.scale(1).await;
        done.store(true, Relaxed);
    };
    tokio::join!(load, rescale);
}

#[tokio::test]
async fn a_query_pins_its_snapshot_while_it_runs_and_no_longer() {
    let cluster = with_table(3000).await;
    let (client, other) = (spreading(&cluster, 3).await, cluster.client(1).await);
    let retains = async || cluster.metric("delta-1", "silt_delta_retained_bytes").await > 0.0;
    fill(&client, "t", 0..1000).await;
    rows(&client, "SELECT sum(v) FROM t").await;
    let meanwhile = async {
        wait_for_tasks(&cluster, &NODES, true).await;
        rows(&other, "CHECKPOINT").await;
        // Twice the horizon's lag.
        tokio::time::sleep(std::time::Duration::from_secs(6)).await;
        assert!(retains().await, "the chunks of a running query were freed");
        client.cancel_token().cancel_query(NoTls).await.unwrap();
    };
    tokio::join!(error_code(&client, ENDLESS), meanwhile);
    eventually("the folded chunks to be freed", async || (!retains().await).then_some(())).await;
}
