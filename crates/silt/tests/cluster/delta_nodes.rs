//! Delta nodes at size: with more key indexes than descriptors, coming and going during a bulk load, and unevenly loaded.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::path::PathBuf;
use std::process::Command;

use bytes::Bytes;
use futures::SinkExt;
use futures::future::join_all;
use tokio_postgres::Client;

use crate::damage::files_in;
use crate::harness::{Cluster, SILT, eventually, rows, rows_with_retry};

const OPEN_FILES: usize = 1024;

/// Starts a node that cannot raise its limit on open files.
async fn restart_with_few_descriptors(cluster: &Cluster, name: &str) {
    cluster.kill(name).await;
    let script = format!(r#"ulimit -n {OPEN_FILES} && exec "$0" start {name} --dir "$1""#);
    assert!(Command::new("sh").args(["-c", &script, SILT]).arg(&cluster.dir).status().unwrap().success());
    cluster.wait_until_up(name).await;
}

/// Every row is a file of its own. `SILT_INDEXES` sets their number.
#[tokio::test]
async fn a_node_holds_more_indexes_than_it_may_open_files() {
    let indexes: usize = std::env::var("SILT_INDEXES").map_or(3 * OPEN_FILES, |it| it.parse().unwrap());
    let settings =
        "--set=fold.max_block_bytes=1,fold.small_tablet_bytes=0,fold.checkpoint_interval=2s,delta.index_cache_bytes=0";
    let cluster = Cluster::with(&["--delta-nodes=1", "--query-nodes=1", settings]).await;
    restart_with_few_descriptors(&cluster, "delta-1").await;
    let client = cluster.client(0).await;
    rows(&client, "ALTER SYSTEM SET folding = off").await;
    rows(&client, "CREATE TABLE t (k INT PRIMARY KEY, v INT) WITH (tablets = 32)").await;
    for first in (0..indexes).step_by(2 * OPEN_FILES) {
        let last = indexes.min(first + 2 * OPEN_FILES) - 1;
        rows(&client, &format!("INSERT INTO t SELECT k, 0 FROM generate_series({first}, {last}) AS keys(k)")).await;
        rows(&client, "CHECKPOINT").await;
    }
    let files = rows(&client, "SELECT sum(files) FROM silt.tables").await;
    assert_eq!(files, [indexes.to_string()]);

    // An upsert must find the old row in its index, or there would be two. The restart opens them all anew.
    for round in 1..=2 {
        let upsert = format!("INSERT INTO t SELECT k, {round} FROM generate_series(0, {}) AS keys(k)", indexes - 1);
        rows(&client, &upsert).await;
        let summary = rows_with_retry(&client, "SELECT count(*), min(v), max(v) FROM t").await;
        assert_eq!(summary, [format!("{indexes}|{round}|{round}")]);
        let pid = cluster.node("delta-1").await.pid.unwrap();
        let open = std::fs::read_dir(format!("/proc/{pid}/fd")).unwrap().count();
        println!("{indexes} indexes, {open} open files");
        assert!(open < OPEN_FILES / 2);
        assert_eq!(cluster.metric("delta-1", "silt_delta_tablet_failures_total").await, 0.0);
        if round == 1 {
            restart_with_few_descriptors(&cluster, "delta-1").await;
        }
    }
    let log = std::fs::read_to_string(cluster.dir.join("delta-1/node.log")).unwrap();
    assert_eq!(log.lines().find(|line| line.contains("Too many open files")), None);
}

/// No filter is in memory, and every file spans all keys. An upsert that missed its old row would add one to the count.
#[tokio::test]
async fn random_keys_are_found_by_a_merged_index_through_damage_a_restart_and_a_vacuum() {
    const ROWS: u32 = 24_000;
    let settings = "--set=fold.small_tablet_bytes=0,delta.index_cache_bytes=0";
    let cluster = Cluster::with(&["--delta-nodes=1", "--query-nodes=1", settings]).await;
    let client = cluster.client(0).await;
    rows(&client, "ALTER SYSTEM SET folding = off").await;
    rows(&client, "CREATE TABLE t (k TEXT PRIMARY KEY, n INT)").await;
    let upsert = |first, last| format!("INSERT INTO t SELECT md5(n::text), n FROM generate_series({first}, {last}) n");
    for first in (0..ROWS).step_by(2000) {
        rows(&client, &upsert(first, first + 1999)).await;
        rows(&client, "CHECKPOINT").await;
    }
    let updates = Cell::new(0);
    let update_until_it_is_used = async || {
        eventually("the merged index to be used", async || {
            let before = cluster.metric("delta-1", "silt_delta_merged_index_lookups_total").await;
            for _ in 0..10 {
                let first = updates.replace(updates.get() + 1) * 3 % ROWS;
                rows_with_retry(&client, &upsert(first, first + 2)).await;
                assert_eq!(rows_with_retry(&client, "SELECT count(*) FROM t").await, [ROWS.to_string()]);
            }
            (cluster.metric("delta-1", "silt_delta_merged_index_lookups_total").await >= before + 20.0).then_some(())
        })
        .await;
    };
    let levels = || {
        let is_level = |path: &PathBuf| path.file_name().unwrap().to_str().unwrap().starts_with("spill-");
        Vec::from_iter(files_in(&cluster.dir.join("delta-1")).into_iter().filter(is_level))
    };
    update_until_it_is_used().await;
    for level in levels() {
        std::fs::write(&level, vec![0; level.metadata().unwrap().len() as usize]).unwrap();
    }
    update_until_it_is_used().await;
    assert_eq!(cluster.metric("delta-1", "silt_delta_tablet_failures_total").await, 0.0);
    restart_with_few_descriptors(&cluster, "delta-1").await;
    update_until_it_is_used().await;

    let old = levels();
    rows(&client, "ALTER SYSTEM SET folding = on").await;
    rows(&client, "DELETE FROM t WHERE n = 5").await;
    rows(&client, "VACUUM FULL t").await;
    eventually("the old levels to go", async || old.iter().all(|level| !level.exists()).then_some(())).await;
}

const LOADERS: u64 = 2;
const ROWS_PER_COPY: u64 = 10_000;
/// A loader goes back to its first key after this many, so that the table stays small however long the test takes.
const KEYS_PER_LOADER: u64 = 10 * ROWS_PER_COPY;
/// Every `COPY` is staged in pieces, the table splits, and the log is truncated right behind frequent checkpoints.
const LOAD_SETTINGS: &str = "--set=log.proposal_bytes=100000,log.retention_bytes=0,fold.checkpoint_interval=1s,\
    fold.min_fold_bytes=100000,fold.fold_interval=1s,fold.small_tablet_bytes=0,fold.split_rows=50000,\
    fold.gc_interval=500ms,history.retention=0s,fold.lost_after=3s";

/// The rows of one loader's `COPY` with this number, by key. Each overlaps half of the one before.
fn rows_of_copy(loader: u64, copy: u64) -> impl Iterator<Item = (u64, String)> {
    (0..ROWS_PER_COPY).map(move |row| {
        let key = (copy * ROWS_PER_COPY / 2 + row) % KEYS_PER_LOADER * LOADERS + loader;
        (key, format!("{key}|{copy}|row {row} of loader {loader}"))
    })
}

/// It sends the rows again after the errors that promise that nothing was written.
async fn copy_rows(client: &Client, text: Bytes) {
    let attempt = async || {
        let mut sink = Box::pin(client.copy_in("COPY t FROM STDIN (DELIMITER '|')").await?);
        sink.send(text.clone()).await?;
        sink.as_mut().finish().await
    };
    eventually("a COPY", async || match attempt().await {
        Ok(_) => Some(()),
        Err(error) if error.code().is_some_and(|code| ["40001", "53000"].contains(&code.code())) => None,
        Err(error) => panic!("COPY: {error:?}"),
    })
    .await;
}

/// Makes the change in the middle of a load, which does not end until the tablets are on exactly the given nodes. Then
/// compares every row with what was sent, with each of those nodes stopped in turn so that every replica is read.
async fn during_a_load(cluster: &Cluster, change: impl Future<Output = ()>, nodes: &[&str]) {
    let (client, copies, is_done) = (cluster.client(0).await, Cell::new(0), Cell::new(false));
    rows(&client, "CREATE TABLE t (k BIGINT PRIMARY KEY, copy BIGINT, note TEXT) WITH (tablets = 2)").await;
    let load = async |loader: u64| {
        let (client, mut expected) = (cluster.client(loader as usize).await, BTreeMap::new());
        for copy in (0..).take_while(|_| !is_done.get()) {
            copy_rows(&client, rows_of_copy(loader, copy).map(|(_, row)| row + "\n").collect::<String>().into()).await;
            expected.extend(rows_of_copy(loader, copy));
            copies.set(copies.get() + 1);
        }
        expected
    };
    let load_goes_on = async || {
        let goal = copies.get() + 20;
        eventually("the load to go on", async || (copies.get() >= goal).then_some(())).await;
    };
    let script = async {
        load_goes_on().await;
        change.await;
        let has_settled = async || {
            let holders = rows_with_retry(&client, "SELECT DISTINCT node FROM silt.tablets ORDER BY 1").await;
            let replicas = rows_with_retry(&client, "SELECT DISTINCT count(*) FROM silt.tablets GROUP BY tablet").await;
            (holders == nodes && replicas == ["2"]).then_some(())
        };
        eventually("the tablets to move", has_settled).await;
        load_goes_on().await;
        is_done.set(true);
    };
    let (loaded, ()) = tokio::join!(join_all((0..LOADERS).map(load)), script);

    let expected = Vec::from_iter(BTreeMap::from_iter(loaded.into_iter().flatten()).into_values());
    for (number, stopped) in nodes.iter().enumerate() {
        cluster.pause(stopped).await;
        // A query node keeps what it has fetched, so each reading is by one that has not read before.
        let found = rows_with_retry(&cluster.client(number).await, "SELECT * FROM t ORDER BY k").await;
        cluster.resume(stopped).await;
        assert_eq!(found.len(), expected.len());
        assert_eq!(found.iter().zip(&expected).find(|(found, expected)| found != expected), None);
    }
}

#[tokio::test]
async fn a_node_is_added_during_a_load() {
    let cluster = Cluster::with(&["--query-nodes=3", LOAD_SETTINGS]).await;
    let add = async { drop(cluster.silt(&["scale", "--role=delta", "3"]).await) };
    during_a_load(&cluster, add, &["delta-1", "delta-2", "delta-3"]).await;
}

#[tokio::test]
async fn a_node_is_drained_during_a_load() {
    let cluster = Cluster::with(&["--delta-nodes=3", LOAD_SETTINGS]).await;
    let drain = async { drop(cluster.silt(&["scale", "--role=delta", "2"]).await) };
    during_a_load(&cluster, drain, &["delta-1", "delta-2"]).await;
}

#[tokio::test]
async fn a_node_is_lost_for_good_during_a_load() {
    let cluster = Cluster::with(&["--delta-nodes=3", LOAD_SETTINGS]).await;
    let lose = async {
        cluster.kill("delta-1").await;
        cluster.wipe("delta-1");
    };
    during_a_load(&cluster, lose, &["delta-2", "delta-3"]).await;
}

/// Four nodes hold four tablets each, so by count they are balanced from the start.
#[tokio::test]
async fn big_tablets_and_busy_ones_are_spread_over_the_nodes() {
    let settings = "--set=fold.balance_interval=500ms,fold.negligible_node_bytes=1000,\
        fold.negligible_changes_per_second=1,fold.move_cooldown=0ms";
    let cluster = Cluster::with(&["--delta-nodes=4", "--query-nodes=1", settings]).await;
    let client = cluster.client(0).await;
    let create = (0..8).map(|number| format!("CREATE TABLE t{number} (k INT PRIMARY KEY);"));
    rows(&client, &String::from_iter(create)).await;
    let holders = async |tables: [&str; 2]| {
        let sql = format!("SELECT node FROM silt.tablets WHERE table_name IN ('{}') ORDER BY 1", tables.join("', '"));
        rows(&client, &sql).await
    };
    let (big, busy, all) = (["t0", "t2"], ["t1", "t3"], ["delta-1", "delta-2", "delta-3", "delta-4"]);
    assert_eq!(holders(big).await, ["delta-1", "delta-1", "delta-2", "delta-2"]);
    assert_eq!(holders(busy).await, ["delta-3", "delta-3", "delta-4", "delta-4"]);

    let fill = |table: &str, rows: u32| format!("INSERT INTO {table} SELECT * FROM generate_series(1, {rows});");
    rows(&client, &(fill("t0", 20_000) + &fill("t2", 20_000))).await;
    rows(&client, "CHECKPOINT").await;
    let are_spread = async || {
        rows(&client, &(fill("t1", 5_000) + &fill("t3", 5_000))).await;
        (holders(big).await == all && holders(busy).await == all).then_some(())
    };
    eventually("each node to hold one big tablet and one busy one", are_spread).await;
}
