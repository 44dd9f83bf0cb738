//! What goes on while the store is away, and while a fold is stuck.
//!
//! Nothing here is timed. The store comes back only once the work is done, so work that waits for it never ends.

use std::cell::Cell;
use std::time::Duration;

use futures::future::join_all;
use tokio::time::{Instant, sleep};

use crate::harness::{Cluster, NO_QUERY_HISTORY, eventually, get, rows, rows_with_retry};
use crate::load::{HURRIED, Load};
use crate::races::count;

/// So that a busy machine is not taken for a lost node, which would end jobs and move rows between caches.
const PATIENT: &[&str] = &[
    "--store=emulator",
    "--calm",
    "--set=log.election_timeout=3s",
    "--set=log.down_after=1min",
    "--set=fold.warm_timeout=1min",
];

#[tokio::test]
async fn writes_and_warm_queries_go_on_through_an_outage_that_follows_a_swap() {
    let cluster = Cluster::with(&[PATIENT, HURRIED].concat()).await;
    let mut load = Load::start(&cluster).await;
    let clients = [cluster.client(0).await, cluster.client(1).await];
    let ask_both = async |expected: &[&str]| {
        for client in &clients {
            assert_eq!(rows(client, "SELECT count(k), count(DISTINCT noise) FROM wide").await, expected);
        }
    };
    rows(&clients[0], "CREATE TABLE wide (k BIGINT PRIMARY KEY, noise DOUBLE PRECISION) WITH (tablets = 1)").await;
    rows(&clients[0], "INSERT INTO wide VALUES (0, 0)").await;
    ask_both(&["1|1"]).await;

    // A file that takes a reader several slow requests, and the store goes away the moment that it is swapped in.
    cluster.faults(r#"{"latency_factor": 10}"#).await;
    rows_with_retry(&clients[0], "INSERT INTO wide SELECT n, sqrt(n) FROM generate_series(1, 400000) AS s (n)").await;
    rows_with_retry(&clients[0], "CHECKPOINT").await;
    cluster.faults(r#"{"outage": true}"#).await;

    let began = Instant::now();
    while began.elapsed() < Duration::from_secs(30) {
        ask_both(&["400001|400001"]).await;
        load.goes_on().await;
        load.tries_for(Duration::from_secs(2)).await;
    }
    cluster.faults("{}").await;
    rows_with_retry(&clients[0], "CHECKPOINT").await;
    load.goes_on().await;
}

#[tokio::test]
async fn a_file_that_a_reader_has_yet_to_fetch_is_not_swapped_in_before_an_outage() {
    let cluster = Cluster::with(&[PATIENT, HURRIED].concat()).await;
    let (writer, reader) = (cluster.client(0).await, cluster.client(1).await);
    rows(&writer, "CREATE TABLE t (k BIGINT PRIMARY KEY); INSERT INTO t VALUES (1)").await;
    rows(&writer, "CHECKPOINT").await;
    assert_eq!(rows(&reader, "SELECT sum(k) FROM t").await, ["1"]);

    cluster.pause("query-2").await;
    rows(&writer, "INSERT INTO t VALUES (2)").await;
    // Long enough for the fold to upload its file, and to swap it in if it were going to.
    sleep(Duration::from_secs(5)).await;
    cluster.faults(r#"{"outage": true}"#).await;
    cluster.resume("query-2").await;
    for _ in 0..10 {
        assert_eq!(rows(&reader, "SELECT sum(k) FROM t").await, ["3"]);
        sleep(Duration::from_millis(200)).await;
    }
    cluster.faults("{}").await;
    rows_with_retry(&writer, "CHECKPOINT").await;
    assert_eq!(rows(&reader, "SELECT sum(k) FROM t").await, ["3"]);
}

#[tokio::test]
async fn what_is_warm_on_one_node_is_lent_to_another_during_an_outage() {
    let cluster = Cluster::with(&[PATIENT, &["--set=fold.small_tablet_bytes=0"]].concat()).await;
    let (warm, cold) = (cluster.client(0).await, cluster.client(1).await);
    // A file that is too big to come with its footer, with some tombstones in a bitmap and some in the delta.
    for sql in [
        "CREATE TABLE t (k BIGINT PRIMARY KEY, noise DOUBLE PRECISION) WITH (tablets = 1)",
        "ALTER SYSTEM SET folding = off",
        "INSERT INTO t SELECT n, sqrt(n) FROM generate_series(1, 400000) AS s (n)",
        "CHECKPOINT",
        "DELETE FROM t WHERE k <= 100",
        "CHECKPOINT",
        "DELETE FROM t WHERE k > 399900",
    ] {
        rows_with_retry(&warm, sql).await;
    }
    let sql = "SELECT min(k), max(k), count(DISTINCT noise) FROM t";
    assert_eq!(rows(&warm, sql).await, ["101|399900|399800"]);
    cluster.faults(r#"{"outage": true}"#).await;
    assert_eq!(rows_with_retry(&cold, sql).await, ["101|399900|399800"]);
    assert!(cluster.metric("query-2", "silt_scan_borrowed_total").await > 2.0);
}

#[tokio::test]
async fn sixteen_clients_and_the_fold_of_their_rows_never_abort_or_wait_for_each_other() {
    const ROWS: u64 = 20_000;
    let endless =
        ["--set=store.request_timeout=10min", "--set=fold.job_timeout=10min", "--set=fold.scheduler_interval=20ms"];
    let cluster = Cluster::with(&[PATIENT, &endless, &[NO_QUERY_HISTORY]].concat()).await;
    let (folder, watcher, idler) = (cluster.client(0).await, cluster.client(1).await, cluster.client(1).await);
    rows(&folder, "CREATE TABLE t (id BIGINT PRIMARY KEY, n BIGINT) WITH (tablets = 1)").await;
    rows(&folder, &format!("INSERT INTO t SELECT id, 0 FROM generate_series(0, {ROWS}) AS s (id)")).await;
    rows(&idler, "BEGIN; UPDATE t SET n = 1 WHERE id = 0").await;

    // All of them update the same rows, and race to delete the odd ones.
    let (rounds, is_over) = ([const { Cell::new(0_u64) }; 16], Cell::new(false));
    let (increments, deleted) = (Cell::new(1), Cell::new(0));
    let hammer = async |(index, round): (usize, &Cell<u64>)| {
        let client = cluster.client(index % 2).await;
        while !is_over.get() {
            let first = 1 + round.get() * 20 % (ROWS - 20);
            let these = format!("id >= {first} AND id < {first} + 20");
            count(&client, &format!("UPDATE t SET n = n + 1 - id % 2 WHERE {these}")).await;
            increments.update(|increments| increments + 10);
            let gone = count(&client, &format!("DELETE FROM t WHERE {these} AND id % 2 = 1")).await;
            deleted.update(|deleted| deleted + gone);
            round.update(|round| round + 1);
        }
    };
    let every_client_goes_on = async || {
        let goals = rounds.each_ref().map(|round| round.get() + 3);
        eventually("statements", async || rounds.iter().zip(goals).all(|(at, goal)| at.get() >= goal).then_some(()))
            .await
    };
    let jobs = async || rows(&watcher, "SELECT * FROM silt.jobs").await.len();
    let folds = async {
        cluster.faults(r#"{"outage": true}"#).await;
        let meanwhile = async {
            eventually("a fold", async || (jobs().await == 1).then_some(())).await;
            every_client_goes_on().await;
            assert_eq!(jobs().await, 1);
            cluster.faults("{}").await;
        };
        tokio::join!(rows(&folder, "CHECKPOINT"), meanwhile);
        for _ in 0..10 {
            rows(&folder, "CHECKPOINT").await;
        }
        every_client_goes_on().await;
        is_over.set(true);
    };
    tokio::join!(folds, join_all(rounds.iter().enumerate().map(hammer)));
    rows(&idler, "COMMIT").await;

    let expected = format!("{}|{}", ROWS + 1 - deleted.get(), increments.get());
    assert_eq!(rows(&folder, "SELECT count(*), sum(n) FROM t").await, [expected]);
    let (_, metrics) = get(&cluster.node(&cluster.leader().await).await.http, "/metrics").await;
    assert!(metrics.contains(r#"outcome="swapped""#) && !metrics.contains(r#"outcome="failed""#), "{metrics}");
}
