//! An object that is missing or damaged fails whatever needs it, until it is put right. Unknown is never empty.

use std::path::PathBuf;

use tokio_postgres::Client;

use crate::damage::{Damage, OldCopy, files_in};
use crate::harness::{Cluster, NO_QUERY_HISTORY, connect, error_code, eventually, rows_with_retry, try_rows};

const DAMAGES: [Damage; 3] = [Damage::Missing, Damage::Torn, Damage::Flipped];
const SUMMARY: &str = "SELECT count(*), sum(k), sum(v), count(DISTINCT noise) FROM t";
const RIGHT: [&str; 1] = ["900|495450|495550|900"];

fn objects(cluster: &Cluster, kind: &str) -> Vec<PathBuf> {
    Vec::from_iter(files_in(&cluster.dir.join("store")).into_iter().filter(|it| it.extension() == Some(kind.as_ref())))
}

/// A node that has a sound copy of an object on its disk never meets the damage.
fn empty_the_caches(cluster: &Cluster) {
    ["query-1", "query-2"].iter().for_each(|name| cluster.wipe(name));
}

async fn is_delta_empty(client: &Client) -> bool {
    rows_with_retry(client, "SELECT delta_bytes FROM silt.tables WHERE name = 't'").await == ["0"]
}

/// A table that needs an object of every kind: a file and its index, a bitmap, and rows that are only in a pack.
async fn start(more: &[&str]) -> Cluster {
    let options = [
        NO_QUERY_HISTORY,
        "--set=fold.small_tablet_bytes=0",
        "--set=fold.checkpoint_interval=200ms",
        "--set=fold.scheduler_interval=50ms",
    ];
    let cluster = Cluster::with(&[&options[..], &["--set=fold.horizon_lag=100ms"], more].concat()).await;
    let client = cluster.client(0).await;
    for sql in [
        "CREATE TABLE t (k BIGINT PRIMARY KEY, v BIGINT, noise DOUBLE PRECISION) WITH (tablets = 1)",
        "ALTER SYSTEM SET folding = off",
        "INSERT INTO t SELECT n, n, sqrt(n) FROM generate_series(1, 1000) AS s (n)",
        "CHECKPOINT",
        "DELETE FROM t WHERE k <= 100",
        "CHECKPOINT",
        "UPDATE t SET v = v + 1 WHERE k > 900",
    ] {
        rows_with_retry(&client, sql).await;
        assert!(sql != "CHECKPOINT" || is_delta_empty(&client).await);
    }
    assert_eq!(["parquet", "bitmaps"].map(|kind| objects(&cluster, kind).len()), [1, 1]);
    // The first may have begun before the update, and the third shows that the second is finished.
    for round in 0..3 {
        let last = objects(&cluster, "manifest").pop();
        rows_with_retry(&client, &format!("CREATE TABLE news_{round} (k INT PRIMARY KEY)")).await;
        eventually("a checkpoint", async || (objects(&cluster, "manifest").pop() > last).then_some(())).await;
    }
    cluster
}

#[tokio::test]
async fn a_bad_file_or_bitmap_fails_queries_and_is_never_rewritten_as_good() {
    let cluster = start(&[]).await;
    for (kind, damage) in ["parquet", "bitmaps"].into_iter().flat_map(|kind| DAMAGES.map(|damage| (kind, damage))) {
        cluster.kill("query-1").await;
        cluster.kill("query-2").await;
        empty_the_caches(&cluster);
        let sound = OldCopy::of(&cluster.dir.join("store"));
        objects(&cluster, kind).iter().for_each(|object| damage.apply(object));
        cluster.up().await;
        let client = cluster.client(0).await;
        for sql in [SUMMARY, "UPDATE t SET v = k + v", "DELETE FROM t WHERE v > noise"] {
            assert_eq!(error_code(&client, sql).await, "XX001", "{sql}, with {damage:?} {kind}");
        }
        sound.repair();
        assert_eq!(rows_with_retry(&client, SUMMARY).await, RIGHT);
    }

    // A fold does without a bad bitmap, since the replicas know which rows are dead, and publishes a sound one.
    objects(&cluster, "bitmaps").iter().for_each(|object| Damage::Flipped.apply(object));
    // The query nodes warmed their caches from the sound bitmap as they started, and would never read the bad one.
    cluster.kill("query-1").await;
    cluster.kill("query-2").await;
    empty_the_caches(&cluster);
    cluster.up().await;
    let client = cluster.client(0).await;
    assert_eq!(error_code(&client, SUMMARY).await, "XX001");
    rows_with_retry(&client, "CHECKPOINT").await;
    assert!(is_delta_empty(&client).await);
    assert_eq!(rows_with_retry(&client, SUMMARY).await, RIGHT);
    rows_with_retry(&client, "UPDATE t SET v = v + 0 WHERE k > 950").await;

    // With the usual settings a fold tries to rewrite so small a table whole, and then does without the bad file.
    let failed_jobs = || {
        let logs =
            ["log-1", "log-2", "log-3"].map(|name| std::fs::read_to_string(cluster.dir.join(name).join("node.log")));
        logs.iter()
            .flatten()
            .flat_map(|log| log.lines())
            .filter(|it| it.contains("job failed") && it.contains("checksum"))
            .count()
    };
    cluster.down().await;
    empty_the_caches(&cluster);
    let sound = OldCopy::of(&cluster.dir.join("store"));
    let failed_before = failed_jobs();
    objects(&cluster, "parquet").iter().for_each(|object| Damage::Flipped.apply(object));
    cluster.silt(&["up", "--set=fold.scheduler_interval=50ms"]).await;
    let client = cluster.client(0).await;
    rows_with_retry(&client, "ALTER SYSTEM SET folding = on").await;
    rows_with_retry(&client, "CHECKPOINT").await;
    assert!(failed_jobs() > failed_before && is_delta_empty(&client).await);
    assert_eq!(error_code(&client, SUMMARY).await, "XX001");
    sound.repair();
    assert_eq!(rows_with_retry(&client, SUMMARY).await, RIGHT);
}

#[tokio::test]
async fn a_bad_index_bitmap_pack_or_manifest_fails_the_rebuild() {
    let cluster = start(&["--set=delta.read_timeout=200ms", "--set=delta_client.retry_timeout=200ms"]).await;
    let kinds = ["index", "bitmaps", "pack", "manifest"];
    for (kind, damage) in kinds.into_iter().flat_map(|kind| DAMAGES.map(|damage| (kind, damage))) {
        cluster.silt(&["down", "--now"]).await;
        let sound = OldCopy::of(&cluster.dir.join("store"));
        objects(&cluster, kind).iter().for_each(|object| damage.apply(object));
        ["delta-1", "delta-2"].iter().for_each(|name| cluster.wipe(name));
        let nodes = cluster.status().await.nodes;
        futures::future::join_all(nodes.iter().map(|node| cluster.start_node(&node.name))).await;

        // Every tablet needs the manifest. Any other object fails only its own, and the nodes are up without that one.
        let (state, complaint) = match kind {
            "manifest" => ("starting", "until the last manifest is put back"),
            _ => ("up", "giving up a tablet"),
        };
        for delta in nodes.iter().filter(|node| node.role == "delta") {
            let complains = || std::fs::read_to_string(delta.dir.join("node.log")).unwrap().contains(complaint);
            eventually(&format!("a complaint of {damage:?} {kind}"), async || complains().then_some(())).await;
            if kind != "manifest" {
                cluster.wait_until_up(&delta.name).await;
            }
            assert_eq!(cluster.node(&delta.name).await.state, state);
        }
        let client = eventually("SQL", async || connect(&cluster.url(0)).await.ok()).await;
        assert_eq!(error_code(&client, SUMMARY).await, "XX001", "with {damage:?} {kind}");
        sound.repair();
        assert_eq!(eventually("the table", async || try_rows(&client, SUMMARY).await.ok()).await, RIGHT);
    }
}
