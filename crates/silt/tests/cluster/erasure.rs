//! After `DELETE`, `VACUUM FULL` and the expiry of history, no object and no node's disk has a trace of the row.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use parquet::file::reader::{FileReader, SerializedFileReader};
use silt_part::index::IndexReader;

use crate::damage::files_in;
use crate::feed::under_stream;
use crate::harness::{Cluster, Node, check, eventually, rows, rows_with_retry};

/// It sorts last, so it is also a bound of its file.
const VICTIM: &str = "zz-victim";
const QUICK: &str = "--set=history.retention=6s,fold.checkpoint_interval=700ms,fold.horizon_lag=500ms,\
                     fold.gc_interval=500ms,fold.sweep_interval=2s";

/// All that an object holds in a compressed or encoded form.
fn decode(kind: &str, bytes: &[u8]) -> Vec<u8> {
    let mut plain = Vec::new();
    match kind {
        "parquet" => {
            let file = SerializedFileReader::new(bytes::Bytes::copy_from_slice(bytes)).unwrap();
            file.get_row_iter(None).unwrap().for_each(|row| plain.extend(row.unwrap().to_string().into_bytes()));
        }
        "index" => {
            IndexReader::from_bytes(bytes.to_vec().into()).unwrap().for_each(|key, _| plain.extend(key)).unwrap()
        }
        "manifest" => {
            let format = silt_core::envelope::Format { name: "a manifest", magic: *b"SMAN" };
            plain = lz4_flex::decompress_size_prepended(format.payload(bytes).unwrap().bytes).unwrap();
        }
        _ => assert!(PLAIN_KINDS.contains(&kind), "teach this search how to decode a .{kind}"),
    }
    plain
}

/// These hold their keys and values as they are, or hold none.
const PLAIN_KINDS: [&str; 8] = ["cells", "", "pack", "bitmaps", "state", "origin", "cluster", "probe"];

/// The kinds of the objects that have the victim's text.
fn traces_in(store: &Path) -> BTreeSet<String> {
    let search = |path: &Path| {
        let kind = path.extension().unwrap_or_default().to_str().unwrap();
        // It may have been deleted since it was listed.
        let bytes = std::fs::read(path).ok()?;
        let has_it = |bytes: &[u8]| bytes.windows(VICTIM.len()).any(|window| window == VICTIM.as_bytes());
        (has_it(&bytes) || has_it(&decode(kind, &bytes))).then(|| kind.to_owned())
    };
    files_in(store).iter().filter_map(|path| search(path)).collect()
}

#[tokio::test]
async fn an_erased_row_leaves_no_trace_even_in_a_restored_cluster() {
    let (old, backup) = (Cluster::with(&[QUICK]).await, tempfile::tempdir().unwrap());
    let (client, place) = (old.client(0).await, backup.path().to_str().unwrap());
    for sql in [
        "CREATE TABLE players (name TEXT PRIMARY KEY, email TEXT); CREATE TABLE quiet (k INT PRIMARY KEY, v TEXT)",
        "INSERT INTO players SELECT 'player ' || n, md5(n::text) FROM generate_series(1, 5000) AS numbers (n)",
        &format!("INSERT INTO players VALUES ('{VICTIM}', '{VICTIM}@example.com')"),
        "CREATE MATERIALIZED VIEW emails AS SELECT email, count(*) FROM players GROUP BY 1",
        "CHECKPOINT",
    ] {
        rows(&client, sql).await;
    }
    old.silt(&["backup", "--to", place]).await;
    old.silt(&["down", "--now"]).await;
    let cluster = old.prepare_another(&[QUICK]).await;
    check(&cluster.try_with_options(&["restore", "--from", place]).await, true, "Silt is up");

    let (client, store) = (cluster.client(1).await, cluster.dir.join("store"));
    under_stream(&cluster, async {
        // These share a pack, most of which stays in use.
        let both = format!(
            "INSERT INTO players VALUES ('{VICTIM} again', '');
             INSERT INTO quiet SELECT n, md5(n::text) FROM generate_series(1, 500) AS numbers (n)"
        );
        for sql in [&both, "SELECT count(*) FROM emails", "CREATE SNAPSHOT kept", "CREATE TABLE twin CLONE players"] {
            rows(&client, sql).await;
        }
        // A node that starts may leave such an object for the collector.
        std::fs::write(store.join("left.probe"), "probe").unwrap();
        let (traces, expected) = (traces_in(&store), ["index", "manifest", "pack", "parquet"]);
        assert!(expected.iter().all(|kind| traces.contains(*kind)), "{traces:?}");

        rows(&client, &format!("DELETE FROM players WHERE name LIKE '{VICTIM}%'")).await;
        let notice = cluster.try_silt(&["sql", "VACUUM FULL players"]).await;
        ["\"kept\"", "\"twin\"", "expires at 20"].into_iter().for_each(|words| check(&notice, true, words));
        rows(&client, "DROP SNAPSHOT kept").await;
        rows(&client, "DROP TABLE twin").await;
        eventually("every trace to go", async || traces_in(&store).is_empty().then_some(())).await;
    })
    .await;
    assert_eq!(rows(&client, "SELECT count(*), (SELECT count(*) FROM quiet) FROM players").await, ["5000|500"]);
}

/// The nodes that have this text in any of their files.
fn nodes_with(text: &str, nodes: &[Node]) -> BTreeSet<String> {
    let has_it = |path: &PathBuf| {
        let bytes = std::fs::read(path).unwrap_or_default();
        let mut keys = Vec::new();
        if let Ok(index) = IndexReader::from_bytes(bytes.clone().into()) {
            index.for_each(|key, _| keys.extend(key)).ok();
        }
        [bytes, keys].iter().any(|bytes| String::from_utf8_lossy(bytes).contains(text))
    };
    nodes.iter().filter(|node| files_in(&node.dir).iter().any(has_it)).map(|node| node.name.clone()).collect()
}

#[tokio::test]
async fn an_erased_row_leaves_the_disks_of_an_idle_cluster_and_of_nodes_that_were_away() {
    const BYSTANDER: &str = "yy-bystander";
    let cluster = Cluster::with(&["--set=cache.scrub_interval=2s"]).await;
    let (clients, nodes) = ([cluster.client(0).await, cluster.client(1).await], cluster.status().await.nodes);
    for (table, name) in [("players", VICTIM), ("others", BYSTANDER)] {
        rows(&clients[0], &format!("CREATE TABLE {table} (name TEXT PRIMARY KEY)")).await;
        rows(&clients[0], &format!("INSERT INTO {table} VALUES ('{name}'), ('another')")).await;
    }
    rows(&clients[0], "CHECKPOINT").await;
    for client in &clients {
        rows(client, "SELECT * FROM players; SELECT * FROM others").await;
    }
    eventually("every node to have the row", async || (nodes_with(VICTIM, &nodes).len() == nodes.len()).then_some(()))
        .await;

    let leader = cluster.leader().await;
    let away = [if leader == "log-1" { "log-2" } else { "log-1" }, "delta-2", "query-2"];
    for node in away {
        cluster.kill(node).await;
    }
    rows_with_retry(&clients[0], "DELETE FROM players WHERE name > 'z'").await;
    rows_with_retry(&clients[0], "VACUUM FULL players").await;
    cluster.up().await;
    eventually("every trace to go", async || nodes_with(VICTIM, &nodes).is_empty().then_some(())).await;

    let cache = files_in(&cluster.dir.join("query-1/cache"));
    let mut segments = cache.iter().filter(|path| path.extension().is_some_and(|kind| kind == "records"));
    assert!(segments.any(|path| String::from_utf8_lossy(&std::fs::read(path).unwrap()).contains(BYSTANDER)));
    cluster.silt(&["down", "--now"]).await;
    cluster.up().await;
    let both = "SELECT name FROM players UNION ALL SELECT name FROM others ORDER BY 1";
    assert_eq!(rows(&cluster.client(1).await, both).await, ["another", "another", BYSTANDER]);
}
