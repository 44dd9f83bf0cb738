//! Keeping rollups costs what has changed, is done once in the cluster, and outlives the nodes that do it.

use futures::future::join_all;
use tokio_postgres::Client;

use crate::harness::{Cluster, eventually, rows, rows_with_retry};

pub const ROWS: f64 = 40_000.0;
const VIEWS: [(&str, &str); 2] = [
    ("by_shop", "SELECT shop, count(*) AS n, sum(amount) AS total FROM sales GROUP BY 1"),
    ("by_word", "SELECT word, sum(amount) AS total FROM sales GROUP BY 1"),
];
/// To save a rollup at a checkpoint, its holder may undo the changes since, and would count them again.
const NO_SAVES: &str = "--set=fold.checkpoint_interval=1h";

pub struct Shop {
    pub cluster: Cluster,
    /// The query nodes that are running, each with a client.
    pub nodes: Vec<(String, Client)>,
}

impl Shop {
    pub async fn open(query_nodes: usize, options: &[&str]) -> Self {
        Self::without_views(query_nodes, options).await.with_views().await
    }

    pub async fn without_views(query_nodes: usize, options: &[&str]) -> Self {
        let cluster = Cluster::with(&[&[&*format!("--query-nodes={query_nodes}")], options].concat()).await;
        let mut nodes = Vec::new();
        for index in 0..query_nodes {
            nodes.push((format!("query-{}", index + 1), cluster.client(index).await));
        }
        let shop = Self { cluster, nodes };
        shop.write("CREATE TABLE sales (id BIGINT PRIMARY KEY, shop INT, word TEXT, amount INT) WITH (tablets = 16)")
            .await;
        shop.write(&format!(
            "INSERT INTO sales SELECT g, g % 50, 'w' || g % 7, g % 100 FROM generate_series(1, {ROWS}) g"
        ))
        .await;
        shop.write("CHECKPOINT").await;
        shop
    }

    pub async fn with_views(self) -> Self {
        for (view, query) in VIEWS {
            self.write(&format!("CREATE MATERIALIZED VIEW {view} AS {query}")).await;
        }
        self.await_use().await;
        self
    }

    pub async fn write(&self, sql: &str) {
        rows_with_retry(&self.nodes[0].1, sql).await;
    }

    async fn by_node(&self, metric: &str) -> Vec<f64> {
        let metric = format!("silt_rollup_{metric}_total");
        join_all(self.nodes.iter().map(|(name, _)| self.cluster.metric(name, &metric))).await
    }

    pub async fn total(&self, metric: &str) -> f64 {
        self.by_node(metric).await.iter().sum()
    }

    /// Waits until every node answers every view from its rollup. Each answer on the way must be right too.
    pub async fn await_use(&self) {
        for (node, client) in &self.nodes {
            for (view, _) in VIEWS {
                eventually(&format!("{node} to use {view}"), async || compare(client, view).await.then_some(())).await;
            }
        }
    }

    /// The node that makes the most steps for a few writes.
    async fn feeder(&self) -> usize {
        let before = self.by_node("steps").await;
        for id in 1..=5 {
            self.write(&format!("UPDATE sales SET amount = amount + 1 WHERE id = {id}")).await;
            self.await_use().await;
        }
        let made = self.by_node("steps").await.into_iter().zip(before).map(|(after, before)| (after - before) as u64);
        made.enumerate().max_by_key(|&(_, steps)| steps).unwrap().0
    }
}

/// Compares a view with a scan, and returns whether its rollup was used.
pub async fn compare(client: &Client, view: &str) -> bool {
    let uses = format!("SELECT uses FROM silt.rollups WHERE name = '{view}'");
    let read = format!("SELECT * FROM {view} ORDER BY 1");
    let before = rows_with_retry(client, &uses).await;
    let kept = rows_with_retry(client, &read).await;
    let is_used = rows_with_retry(client, &uses).await != before;
    rows(client, "SET silt.reuse_aggregates = off").await;
    assert_eq!(kept, rows_with_retry(client, &read).await, "{view}");
    rows(client, "RESET silt.reuse_aggregates").await;
    is_used
}

#[tokio::test(flavor = "multi_thread")]
async fn only_changed_rows_are_read_and_once_for_all_rollups() {
    let shop = Shop::open(1, &[NO_SAVES]).await;
    shop.write("UPDATE sales SET amount = amount + 1 WHERE id % 100 = 0").await;
    shop.await_use().await;
    let costs =
        async || join_all(["gathered_rows", "fed_rows", "changed_rows", "scanned_rows"].map(|it| shop.total(it))).await;
    assert_eq!(costs().await, [400.0, 800.0, 2.0 * 800.0, 2.0 * ROWS]);

    // Neither a fold, nor a column that no view reads, nor a read of a quiet table asks the delta anything.
    let steps = shop.total("steps").await;
    for sql in ["CHECKPOINT", "ALTER TABLE sales ADD COLUMN note TEXT"] {
        shop.write(sql).await;
        shop.await_use().await;
    }
    assert_eq!(shop.total("steps").await, steps);

    // So many deaths make the files worth compacting.
    shop.write("DELETE FROM sales WHERE id % 2 = 1").await;
    shop.write("CHECKPOINT").await;
    shop.await_use().await;
    assert_eq!(costs().await[2..], [2.0 * (800.0 + ROWS / 2.0), 2.0 * ROWS]);
    assert_eq!(shop.total("builds").await, 2.0);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rollup_skips_the_updates_that_leave_its_columns_alone() {
    let shop = Shop::open(1, &[NO_SAVES]).await;
    for (set, summed) in [("word = 'other'", 800.0), ("amount = amount", 800.0), ("shop = NULL", 1600.0)] {
        shop.write(&format!("UPDATE sales SET {set} WHERE id <= 400")).await;
        shop.await_use().await;
        assert_eq!(shop.total("changed_rows").await, summed, "{set}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_reader_scans_if_that_is_quicker_than_waiting_for_its_rollup() {
    let no_cache = "--set=cache.memory_bytes=2MiB,cache.disk_bytes=0,cache.copy_bytes=0";
    // However slowly this runs, the rollup is only behind, and has not failed.
    let patient = "--set=store.request_timeout=10min,engine.max_rollup_lag=10min";
    let cluster = Cluster::with(&["--query-nodes=1", "--store=emulator", no_cache, patient]).await;
    let client = cluster.client(0).await;
    rows(&client, "CREATE TABLE t (id BIGINT PRIMARY KEY, day INT, a BIGINT) WITH (tablets = 1)").await;
    // These values do not compress. A small file would be cached whole with its footer, and need no store.
    let fill = "SELECT g, 1, g * g * g % 999999999989 FROM generate_series(1, 1100000::bigint) g";
    rows_with_retry(&client, &format!("INSERT INTO t {fill}")).await;
    rows_with_retry(&client, "CHECKPOINT").await;
    rows(&client, "CREATE MATERIALIZED VIEW v AS SELECT day, sum(a) AS a FROM t GROUP BY 1").await;
    eventually("the view to be used", async || compare(&client, "v").await.then_some(())).await;

    // The rollup needs the dead rows from the store, but a scan of the second day needs no file.
    cluster.faults(r#"{"outage": true}"#).await;
    rows_with_retry(&client, "INSERT INTO t SELECT generate_series(1, 1100000, 55000), 2, 1").await;
    let metric = async |name: &str| cluster.metric("query-1", name).await;
    let is_gathering = async || (metric("silt_scan_gathered_cold_blocks_total").await > 0.0).then_some(());
    eventually("the rollup to seek the dead rows", is_gathering).await;
    eventually("a reader to overtake the rollup", async || {
        let asked = std::time::Instant::now();
        assert_eq!(rows_with_retry(&client, "SELECT sum(a) FROM t WHERE day = 2").await, ["20"]);
        let (waited, state) = (asked.elapsed(), rows(&client, "SELECT state, uses FROM silt.rollups").await);
        let is_counted = metric("silt_rollup_overtaken_reads_total").await > 0.0;
        // One that is held up for the ten seconds that any reader may wait is not counted, and shows nothing.
        assert!(is_counted || waited.as_secs() >= 10, "the answer took {waited:?}, and the rollup is {state:?}");
        is_counted.then_some(())
    })
    .await;
    assert_eq!(metric("silt_rollup_gathered_rows_total").await, 0.0, "the rollup has done without the store");
    // The reader could not know that its scan would skip the file. That has over 8 MB of vectors, and the cache at most two.
    assert!(metric(r#"silt_rollup_weighed_bytes_total{source="store"}"#).await > 4e6);
    cluster.faults("{}").await;
    eventually("the view to be used again", async || compare(&client, "v").await.then_some(())).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_commit_too_large_for_the_feed_is_bridged_without_a_build() {
    let shop = Shop::open(2, &[]).await;
    shop.write("CREATE TABLE wide (id BIGINT PRIMARY KEY) WITH (tablets = 1); INSERT INTO wide VALUES (0)").await;
    shop.write("CREATE MATERIALIZED VIEW ids AS SELECT id % 3 AS third, sum(id) AS total FROM wide GROUP BY 1").await;
    let client = &shop.nodes[1].1;
    eventually("the view to be used", async || compare(client, "ids").await.then_some(())).await;
    let builds = shop.total("builds").await;
    shop.write("INSERT INTO wide SELECT generate_series(1, 70000)").await;
    eventually("the gap to be bridged", async || compare(client, "ids").await.then_some(())).await;
    assert!(shop.total("bridges").await > 0.0);
    assert_eq!(shop.total("builds").await, builds);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rollup_is_built_once_by_all_nodes_and_outlives_each_of_them() {
    let mut shop = Shop::open(3, &[]).await;
    let scanned = shop.by_node("scanned_rows").await;
    assert_eq!(scanned.iter().sum::<f64>(), 2.0 * ROWS);
    assert!(scanned.iter().all(|&rows| rows < 2.0 * ROWS), "one node read the whole table: {scanned:?}");

    let (paused, client) = shop.nodes.remove(shop.feeder().await);
    shop.cluster.pause(&paused).await;
    shop.write("DELETE FROM sales WHERE id % 10 = 3").await;
    shop.await_use().await;
    shop.cluster.resume(&paused).await;
    shop.cluster.wait_until_up(&paused).await;
    shop.nodes.push((paused, client));
    shop.await_use().await;

    shop.nodes.sort_by(|a, b| a.0.cmp(&b.0));
    for index in 0..3 {
        let (killed, _) = shop.nodes.remove(0);
        shop.cluster.kill(&killed).await;
        shop.write(&format!("UPDATE sales SET shop = {index} WHERE id % 10 = {index}")).await;
        shop.await_use().await;
        shop.cluster.start_node(&killed).await;
        shop.cluster.wait_until_up(&killed).await;
        shop.nodes.push((killed, shop.cluster.client(index).await));
        eventually("the new node to take copies", async || {
            shop.await_use().await;
            (shop.by_node("copies").await[2] >= 2.0).then_some(())
        })
        .await;
    }
    assert_eq!(shop.total("builds").await, 0.0, "no node that is running now has built anything");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rollup_that_cannot_keep_up_is_suspended_and_built_again() {
    let shop = Shop::open(1, &["--set=engine.max_rollup_lag=2s"]).await;
    let client = &shop.nodes[0].1;
    // Writes go on without the delta nodes, but nobody can learn what they changed.
    for node in ["delta-1", "delta-2"] {
        shop.cluster.pause(node).await;
    }
    shop.write("INSERT INTO sales VALUES (1, 1, 'w1', 1000)").await;
    let suspended =
        "SELECT count(*) FROM silt.rollups WHERE state = 'suspended' AND bytes = 0 AND reason LIKE '%faster%'";
    eventually("a suspension", async || (rows(client, suspended).await != ["0"]).then_some(())).await;
    for node in ["delta-1", "delta-2"] {
        shop.cluster.resume(node).await;
    }
    shop.await_use().await;
    assert!(shop.total("builds").await > 2.0);
}

#[tokio::test(flavor = "multi_thread")]
async fn rows_that_die_on_the_disk_are_read_in_place() {
    let cluster = Cluster::with(&["--query-nodes=1", "--set=cache.memory_bytes=2MiB,cache.disk_bytes=256MiB"]).await;
    let client = cluster.client(0).await;
    rows(&client, "CREATE TABLE t (id BIGINT PRIMARY KEY, word TEXT, a BIGINT, b BIGINT) WITH (tablets = 1)").await;
    let fill =
        "SELECT g, nullif('w' || g % 5, 'w0'), g * 2654435761, g * g * 7 FROM generate_series(1, 262000::bigint) g";
    rows_with_retry(&client, &format!("INSERT INTO t {fill}")).await;
    rows_with_retry(&client, "CHECKPOINT").await;
    rows(&client, "CREATE MATERIALIZED VIEW v AS SELECT word, sum(a) AS a, sum(b) AS b FROM t GROUP BY 1").await;
    eventually("the view to be used", async || compare(&client, "v").await.then_some(())).await;
    let blocks = async |kind| cluster.metric("query-1", &format!("silt_scan_gathered_{kind}_blocks_total")).await;
    let mut round = 0;
    let read_bytes = async || cluster.metric("query-1", "silt_cache_disk_read_bytes_total").await;
    eventually("a round that reads no block whole, and less than one vector", async || {
        let before = (blocks("cold").await, blocks("whole").await, read_bytes().await);
        round += 1;
        rows_with_retry(&client, &format!("INSERT INTO t (id, a) SELECT generate_series({round}, 262000, 13099), 1"))
            .await;
        rows_with_retry(&client, "SELECT * FROM v").await;
        let is_in_place = blocks("cold").await > before.0 && blocks("whole").await == before.1;
        let is_little = read_bytes().await - before.2 < 500_000.0;
        (is_in_place && is_little && blocks("cold").await - blocks("whole").await > 20.0).then_some(())
    })
    .await;
    assert!(compare(&client, "v").await);
}
