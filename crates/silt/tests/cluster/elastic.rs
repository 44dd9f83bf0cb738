//! Nodes come and go on purpose, under load, and the clients of those that stay see no error at all.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::join_all;
use nix::sys::signal::Signal;
use tokio::time::sleep;
use tokio_postgres::Client;

use crate::harness::{Cluster, NO_RENEWALS, eventually, rows, try_rows};
use crate::scans::fill;

const ROWS: u32 = 6000;
const PLACEMENT: &str = "SELECT tablet, node FROM silt.tablets ORDER BY 1, 2";
const EVERYTHING: &str = "SELECT count(*), sum(k), sum(v) FROM t";

/// With a table of twelve tablets, part folded and part not.
async fn cluster_with(options: &[&str]) -> Cluster {
    let usual = ["--store=emulator", "--set=engine.threads=2,fold.checkpoint_interval=1s"];
    let cluster = Cluster::with(&[&usual, options].concat()).await;
    let client = cluster.client(0).await;
    rows(&client, "CREATE TABLE t (k BIGINT PRIMARY KEY, v BIGINT, w TEXT) WITH (tablets = 12)").await;
    fill(&client, "t", 0..ROWS / 2).await;
    rows(&client, "CHECKPOINT").await;
    fill(&client, "t", ROWS / 2..ROWS).await;
    cluster
}

/// Meanwhile one node is asked, again and again, for a sum to which the other, if it writes, has just added.
async fn under_load(cluster: &Cluster, writes: bool, changes: impl Future<Output = ()>) {
    let (writer, reader, is_done) = (cluster.client(0).await, cluster.client(1).await, Cell::new(false));
    rows(&reader, "SET silt.distribute = always").await;
    let load = async {
        let mut sum: u64 = rows(&reader, "SELECT sum(v) FROM t").await[0].parse().unwrap();
        while !is_done.get() {
            if writes {
                rows(&writer, &format!("UPDATE t SET v = v + 1 WHERE k % 100 = {}", sum / 60 % 100)).await;
                sum += u64::from(ROWS / 100);
            }
            assert_eq!(rows(&reader, "SELECT count(*), sum(v) FROM t").await, [format!("{ROWS}|{sum}")]);
        }
    };
    tokio::join!(load, async {
        changes.await;
        is_done.set(true);
    });
}

/// Waits until the store has had no request for several intervals between checkpoints, and returns its counters.
async fn once_quiet(cluster: &Cluster) -> serde_json::Value {
    let quiet = async || {
        let before = cluster.emulator_stats().await;
        sleep(Duration::from_secs(6)).await;
        (cluster.emulator_stats().await == before).then_some(before)
    };
    eventually("the cluster to rest", quiet).await
}

async fn wait_for_replicas(client: &Client, nodes: &[&str]) {
    let is_even = async || {
        let held = rows(client, "SELECT node, count(*) FROM silt.tablets GROUP BY node").await;
        let held: BTreeMap<_, usize> = held
            .iter()
            .flat_map(|row| row.split_once('|'))
            .map(|(node, count)| (node, count.parse().unwrap()))
            .collect();
        let is_fair = held.values().all(|count| count.abs_diff(24 / nodes.len()) <= 1);
        (held.keys().eq(nodes) && is_fair && held.values().sum::<usize>() == 24).then_some(())
    };
    eventually(&format!("{nodes:?} to share the tablets"), is_even).await;
}

async fn running(cluster: &Cluster, role: &str) -> Vec<String> {
    let nodes = cluster.status().await.nodes.into_iter();
    nodes.filter(|node| node.role == role && node.pid.is_some()).map(|node| node.name).collect()
}

#[tokio::test]
async fn twenty_four_query_nodes_move_no_tablet_and_upload_nothing() {
    let cluster = cluster_with(&[NO_RENEWALS]).await;
    let client = cluster.client(0).await;
    let (placement, before) = (rows(&client, PLACEMENT).await, once_quiet(&cluster).await);
    under_load(&cluster, false, async {
        cluster.scale(24).await;
        let has_work = async || (cluster.metric("query-24", "silt_query_tasks_total").await > 0.0).then_some(());
        eventually("the last node to take work", has_work).await;
        cluster.scale(2).await;
    })
    .await;
    assert_eq!(once_quiet(&cluster).await["puts"], before["puts"]);
    under_load(&cluster, true, async {
        cluster.scale(6).await;
        cluster.scale(2).await;
    })
    .await;
    assert_eq!(rows(&client, PLACEMENT).await, placement);
}

#[tokio::test]
async fn the_autoscaler_follows_the_queue_and_restarts_nothing() {
    let hasty = "--set=autoscale.scale_up_after=1s,autoscale.scale_down_after=3s";
    let cluster = cluster_with(&["--autoscale=2..4", hasty]).await;
    let status =
        async || serde_json::from_str::<serde_json::Value>(&cluster.silt(&["status", "--json"]).await).unwrap();
    assert_eq!(status().await["autoscaler"]["state"], "up");
    assert!(!cluster.try_silt(&["scale", "5"]).await.status.success());
    let wait_for = async |nodes: &[&str]| {
        eventually(&format!("{nodes:?}"), async || (running(&cluster, "query").await == nodes).then_some(())).await
    };

    cluster.kill("query-2").await;
    let is_done = Cell::new(false);
    let crowd = join_all((0..12).map(async |_| {
        let client = cluster.client(0).await;
        while !is_done.get() {
            rows(&client, "SELECT sum(a.v % (b.k + 1)) FROM t a, t b WHERE b.k < 500").await;
        }
    }));
    tokio::join!(crowd, async {
        wait_for(&["query-1", "query-3", "query-4"]).await;
        is_done.set(true);
    });
    wait_for(&["query-1"]).await;

    cluster.down().await;
    assert!(status().await["autoscaler"]["pid"].is_null());
    cluster.silt(&["up", "--autoscale=off"]).await;
    assert!(status().await["autoscaler"].is_null());
}

#[tokio::test]
async fn the_autoscaler_keeps_the_last_node_that_serves() {
    let cluster = Cluster::with(&["--query-nodes=4", "--set=autoscale.scale_down_after=1s"]).await;
    // It may shrink only once the node is dead. `silt up` would start that again, so the bound is lowered by hand.
    cluster.silt(&["up", "--autoscale=4..4"]).await;
    cluster.kill("query-1").await;
    let (path, new_path) = (cluster.dir.join("cluster.json"), cluster.dir.join("new.json"));
    std::fs::write(&new_path, std::fs::read_to_string(&path).unwrap().replace("\"min\": 4", "\"min\": 1")).unwrap();
    std::fs::rename(new_path, path).unwrap();

    eventually("two nodes to go", async || (running(&cluster, "query").await == ["query-2"]).then_some(())).await;
    sleep(Duration::from_secs(8)).await;
    assert_eq!(rows(&cluster.client(1).await, "SELECT count(*) FROM silt.tables").await, ["0"]);
}

#[tokio::test]
async fn delta_nodes_are_added_lost_and_retired() {
    let cluster = cluster_with(&["--set=fold.lost_after=5s"]).await;
    let client = cluster.client(0).await;
    under_load(&cluster, true, async {
        cluster.silt(&["up", "--delta-nodes=4"]).await;
        wait_for_replicas(&client, &["delta-1", "delta-2", "delta-3", "delta-4"]).await;
        cluster.kill("delta-4").await;
        cluster.wipe("delta-4");
        wait_for_replicas(&client, &["delta-1", "delta-2", "delta-3"]).await;
        rows(&client, "CHECKPOINT").await;

        assert!(!cluster.try_silt(&["scale", "--role=delta", "1"]).await.status.success());
        cluster.silt(&["scale", "--role=delta", "2"]).await;
        let members = rows(&client, "SELECT name FROM silt.nodes WHERE role = 'delta' ORDER BY 1").await;
        assert_eq!(members, ["delta-1", "delta-2"]);
        assert_eq!(running(&cluster, "delta").await, members);
        // It returns only when the two that stay have everything, so either may be lost at once.
        cluster.kill("delta-1").await;
        rows(&client, EVERYTHING).await;
    })
    .await;
}

/// The new replicas are built from a checkpoint that is later than the snapshot, and cannot answer for it.
#[tokio::test]
async fn an_open_snapshot_outlasts_the_move_of_both_replicas() {
    let cluster = cluster_with(&["--delta-nodes=4", NO_RENEWALS]).await;
    let (client, old) = (cluster.client(0).await, cluster.client(1).await);
    let expected = rows(&client, EVERYTHING).await;
    rows(&old, "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SELECT count(*) FROM silt.nodes").await;
    rows(&client, "UPDATE t SET v = 0").await;
    rows(&client, "CHECKPOINT").await;
    once_quiet(&cluster).await;
    let read_late = async {
        let moved = "SELECT count(*) FROM silt.tablets WHERE node IN ('delta-1', 'delta-2')";
        eventually("the copies", async || (rows(&client, moved).await == ["24"]).then_some(())).await;
        once_quiet(&cluster).await;
        let seen = try_rows(&old, EVERYTHING).await;
        rows(&old, "COMMIT").await;
        assert_eq!(seen.unwrap(), expected);
    };
    tokio::join!(cluster.silt(&["scale", "--role=delta", "2"]), read_late);
}

#[tokio::test]
async fn a_rolling_restart_moves_nothing() {
    let cluster = cluster_with(&["--delta-nodes=3"]).await;
    let client = cluster.client(0).await;
    let (placement, leader) = (rows(&client, PLACEMENT).await, cluster.leader().await);
    under_load(&cluster, true, async {
        for name in [&leader, "log-1", "log-2", "log-3", "delta-1", "delta-2", "delta-3"] {
            cluster.signal(name, Signal::SIGTERM).await;
            eventually("it to stop", async || cluster.node(name).await.pid.is_none().then_some(())).await;
            cluster.start_node(name).await;
            cluster.wait_until_up(name).await;
        }
    })
    .await;
    assert_eq!(rows(&client, PLACEMENT).await, placement);
}

#[tokio::test]
async fn many_busy_tables_share_objects_and_idle_ones_cost_nothing() {
    const TABLES: usize = 300;
    let cluster = Cluster::with(&["--store=emulator", "--set=fold.checkpoint_interval=1s", NO_RENEWALS]).await;
    let client = cluster.client(0).await;
    // A node checks its store as it starts.
    let requests_to_start = cluster.metric("query-1", "silt_store_requests_total").await;
    let bytes_to_start = cluster.metric("query-1", "silt_store_read_bytes_total").await;
    let for_all = |sql: &str| String::from_iter((0..TABLES).map(|table| sql.replace('#', &table.to_string())));
    rows(&client, &for_all("CREATE TABLE t# (k BIGINT PRIMARY KEY, v BIGINT);")).await;
    // The objects are those of every leader, so the checkpoints must be too.
    let checkpoints = async || {
        let counts = ["log-1", "log-2", "log-3"].map(|node| cluster.metric(node, "silt_checkpoint_seconds_count"));
        join_all(counts).await.iter().sum::<f64>()
    };
    let mut rounds = 0;
    while rounds < 5 || checkpoints().await < 4.0 {
        rounds += 1;
        rows(&client, &for_all(&format!("INSERT INTO t# VALUES ({rounds}, #);"))).await;
    }
    let puts = once_quiet(&cluster).await["puts"].as_f64().unwrap();
    assert!(puts < 10.0 * checkpoints().await, "{puts} objects");

    let bytes_read = async || cluster.metric("query-1", "silt_store_read_bytes_total").await - bytes_to_start;
    let query = async || assert_eq!(rows(&client, "SELECT count(*), max(v) FROM t7").await, [format!("{rounds}|7")]);
    query().await;
    assert_eq!(bytes_read().await, 0.0);
    rows(&client, "CHECKPOINT").await;
    query().await;
    // One, unless it is hedged or fails.
    let requests = cluster.metric("query-1", "silt_store_requests_total").await - requests_to_start;
    assert!(requests <= 4.0 && bytes_read().await > 0.0);

    once_quiet(&cluster).await;
    let work = async || {
        let leader = cluster.leader().await;
        let asked = cluster.metric("delta-1", "silt_delta_sent_bytes_total").await;
        (cluster.metric(&leader, "silt_log_lsn").await, asked, cluster.emulator_stats().await)
    };
    let rests = async || {
        let before = work().await;
        sleep(Duration::from_secs(3)).await;
        (work().await == before).then_some(())
    };
    eventually("no entry, question or request for six rounds of the scheduler", rests).await;
}
