//! The disks of delta and query nodes are only caches. Whatever happens to them, no answer is wrong.

use std::time::Duration;

use crate::damage::{Damage, OldCopy, SmallDisk, files_in};
use crate::harness::{Cluster, error_code, eventually, rows_with_retry};
use crate::load::{HURRIED, Load};

/// So that nearly every read goes to a local file.
const LITTLE_MEMORY: &[&str] = &[
    "--set=log.bootstrap.rules.chunk_rows=8",
    "--set=delta.chunk_memory_bytes=0",
    "--set=delta.index_cache_bytes=0",
    "--set=delta.dead_set_bytes=0",
    "--set=delta.spill_cache_bytes=0",
    "--set=cache.memory_bytes=8000",
    "--set=cache.disk_bytes=4000000",
];

async fn start(more: &[&str]) -> (Cluster, Load) {
    let cluster = Cluster::with(&[HURRIED, LITTLE_MEMORY, more].concat()).await;
    let mut load = Load::start(&cluster).await;
    use_the_disks(&cluster, &mut load).await;
    (cluster, load)
}

async fn use_the_disks(cluster: &Cluster, load: &mut Load) {
    let delta = ["silt_delta_spilled_bytes_total", "silt_delta_index_fetched_bytes_total"];
    for (node, metric) in [("delta-1", delta[0]), ("delta-1", delta[1]), ("query-1", "silt_cache_disk_hits_total")] {
        let before = cluster.metric(node, metric).await;
        eventually(metric, async || (cluster.metric(node, metric).await > before).then_some(())).await;
    }
    load.goes_on().await;
}

fn damage_all(cluster: &Cluster, name: &str, damage: Damage) {
    files_in(&cluster.dir.join(name)).iter().for_each(|path| damage.apply(path));
}

/// With the other replica gone, every answer comes from `delta-1`.
async fn goes_on_with_one_replica(cluster: &Cluster, load: &mut Load) {
    cluster.wait_until_up("delta-1").await;
    cluster.kill("delta-2").await;
    load.goes_on().await;
    cluster.up().await;
}

#[tokio::test]
async fn delta_and_query_nodes_rebuild_from_old_empty_or_corrupt_disks() {
    let (cluster, mut load) = start(&[]).await;
    for name in ["delta-1", "query-1"] {
        let old = OldCopy::of_running(&cluster, name).await;
        let spoilers: [&dyn Fn(); 4] = [
            &|| damage_all(&cluster, name, Damage::Flipped),
            &|| damage_all(&cluster, name, Damage::Torn),
            &|| cluster.wipe(name),
            &|| old.roll_back(),
        ];
        for spoil in spoilers {
            cluster.kill(name).await;
            spoil();
            cluster.start_node(name).await;
            goes_on_with_one_replica(&cluster, &mut load).await;
        }
    }
}

#[tokio::test]
async fn files_that_go_bad_under_running_nodes_are_fetched_again() {
    let (cluster, mut load) = start(&[]).await;
    for damage in [Damage::Riddled, Damage::Flipped, Damage::Torn, Damage::Missing] {
        for name in ["delta-1", "delta-2", "query-1", "query-2"] {
            damage_all(&cluster, name, damage);
        }
        load.goes_on().await;
        use_the_disks(&cluster, &mut load).await;
    }
    goes_on_with_one_replica(&cluster, &mut load).await;
}

#[tokio::test]
async fn full_disks_on_delta_and_query_nodes_never_give_a_wrong_answer() {
    // A fold that waited for the full replica would never end.
    let (cluster, mut load) = start(&["--set=fold.index_timeout=10min"]).await;
    let disks = [SmallDisk::under(&cluster, "delta-1").await, SmallDisk::under(&cluster, "query-1").await];
    let client = cluster.client(1).await;
    for _ in 0..5 {
        // Again each time, because the nodes delete files.
        disks.iter().for_each(SmallDisk::fill);
        load.goes_on().await;
        rows_with_retry(&client, "CHECKPOINT").await;
    }
    cluster.kill("delta-2").await;
    for _ in 0..20 {
        disks.iter().for_each(SmallDisk::fill);
        load.tries_for(Duration::from_millis(200)).await;
    }
    disks.iter().for_each(SmallDisk::free);
    load.goes_on().await;
}

#[tokio::test]
async fn what_an_earlier_cluster_left_on_the_disks_is_not_believed() {
    let cluster = Cluster::prepare(LITTLE_MEMORY).await;
    // The same statements, so that tables, files and chunks get the same ids and sizes.
    for first in [1000, 2000] {
        cluster.up().await;
        let client = cluster.client(0).await;
        assert_eq!(error_code(&client, "SELECT * FROM t").await, "42P01");
        rows_with_retry(&client, "CREATE TABLE t (k BIGINT PRIMARY KEY, v BIGINT)").await;
        let insert = format!("INSERT INTO t SELECT n, n FROM generate_series({first}, {first} + 999) AS s (n)");
        for sql in [&insert, "CHECKPOINT", &insert, &format!("DELETE FROM t WHERE k = {first}")] {
            rows_with_retry(&client, sql).await;
            rows_with_retry(&client, "SELECT sum(k), sum(v) FROM t").await;
        }
        let expected = format!("999|{}|{}", first + 1, first + 999);
        assert_eq!(rows_with_retry(&client, "SELECT count(*), min(k), max(v) FROM t").await, [expected]);
        cluster.silt(&["down", "--now"]).await;
        ["log-1", "log-2", "log-3", "store"].iter().for_each(|name| cluster.wipe(name));
    }
}

#[tokio::test]
async fn a_replica_restarted_with_other_rules_keeps_those_of_the_cluster() {
    let cluster = Cluster::with(&["--set=log.bootstrap.rules.chunk_rows=8"]).await;
    let mut load = Load::start(&cluster).await;
    for name in ["delta-1", "log-1"] {
        cluster.kill(name).await;
        cluster.silt(&["up", "--set=log.bootstrap.rules.chunk_rows=5"]).await;
        load.goes_on().await;
    }
    let client = cluster.client(0).await;
    let insert = "INSERT INTO t SELECT * FROM generate_series(1, 80)";
    rows_with_retry(&client, &format!("CREATE TABLE t (k INT PRIMARY KEY) WITH (tablets = 1); {insert}")).await;
    cluster.kill("delta-2").await;
    assert_eq!(crate::scans::counters(&client, "SELECT sum(k) FROM t", ["parts_read"]).await, [[10.0]]);
}
