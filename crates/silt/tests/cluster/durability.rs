//! What was acknowledged is there: on another node at once, and after the whole cluster stops, on each kind of store.

use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering};

use silt_emulator::{Emulator, FaultModel};
use tokio::net::TcpListener;
use tokio::task::JoinSet;
use tokio_postgres::Client;
use tokio_util::task::AbortOnDropHandle;

use crate::harness::{Cluster, eventually, rows, rows_with_retry, try_rows};

const WRITERS: usize = 4;
/// Each step writes its own key, and deletes the one from so many steps before.
const WINDOW: i64 = 10;

#[tokio::test]
async fn a_write_on_one_node_is_seen_at_once_on_another() {
    let cluster = Cluster::start().await;
    let clients = [cluster.client(0).await, cluster.client(1).await];
    for round in 0..200 {
        let (writer, reader) = (&clients[round % 2], &clients[1 - round % 2]);
        let table = format!("t{}", round / 50);
        if round % 50 == 0 {
            rows_with_retry(reader, &format!("CREATE TABLE {table} (k INT PRIMARY KEY, v INT)")).await;
        }
        rows_with_retry(writer, &format!("INSERT INTO {table} VALUES (1, {round})")).await;
        assert_eq!(rows_with_retry(reader, &format!("SELECT v FROM {table}")).await, [round.to_string()]);
        if round % 5 == 0 {
            rows_with_retry(writer, &format!("DELETE FROM {table} WHERE k = 1")).await;
            assert_eq!(rows_with_retry(reader, &format!("SELECT count(*) FROM {table}")).await, ["0"]);
        }
    }
}

#[tokio::test]
async fn nothing_is_lost_on_a_folder() {
    survives_stops(&Cluster::start().await).await;
}

#[tokio::test]
async fn nothing_is_lost_on_the_emulator() {
    let cluster = Cluster::with(&["--store=emulator"]).await;
    survives_stops(&cluster).await;
    assert!(cluster.emulator_stats().await["objects"].as_u64() > Some(1));
}

#[tokio::test]
async fn nothing_is_lost_on_an_s3_endpoint() {
    let mut cluster = Cluster::prepare(&["--store=s3://silt/some/prefix"]).await;
    let listener = TcpListener::bind(("127.0.0.1", cluster.port + 50)).await.unwrap();
    cluster.set_variable("AWS_ENDPOINT_URL", &format!("http://{}", listener.local_addr().unwrap()));
    cluster.set_variable("AWS_ACCESS_KEY_ID", "silt");
    cluster.set_variable("AWS_SECRET_ACCESS_KEY", "silt");
    let emulator = Emulator::open(&cluster.dir.join("elsewhere"), FaultModel::none(), 0).unwrap();
    let _serving = AbortOnDropHandle::new(tokio::spawn(emulator.serve(listener)));
    cluster.up().await;
    survives_stops(&cluster).await;
    assert!(!cluster.dir.join("store").exists());
}

/// Stops the cluster in the middle of writing, with some rows in files and some only in the log, politely and not.
async fn survives_stops(cluster: &Cluster) {
    rows(&cluster.client(0).await, "CREATE TABLE t (writer INT, step BIGINT, PRIMARY KEY (writer, step))").await;
    let acknowledged = Arc::new([const { AtomicI64::new(0) }; WRITERS]);
    for politely in [false, true, false] {
        let mut writers = JoinSet::new();
        for writer in 0..WRITERS {
            let (client, acknowledged) = (cluster.client(writer % 2).await, acknowledged.clone());
            writers.spawn(async move { write_until_cut_off(&client, writer, &acknowledged[writer]).await });
        }
        progress(&acknowledged).await;
        rows_with_retry(&cluster.client(0).await, "CHECKPOINT").await;
        progress(&acknowledged).await;
        if politely {
            cluster.down().await;
        } else {
            cluster.kill_all().await;
        }
        writers.join_all().await;

        cluster.up().await;
        for (writer, acknowledged) in acknowledged.iter().enumerate() {
            let sql = format!("SELECT step FROM t WHERE writer = {writer} ORDER BY step");
            let found = rows_with_retry(&cluster.client(1).await, &sql).await;
            let after = |step: i64| Vec::from_iter((step - WINDOW + 1..=step).map(|step| step.to_string()));
            // The step that was in flight may have committed, but only as a whole.
            let last = acknowledged.load(Ordering::SeqCst);
            assert!(found == after(last) || found == after(last + 1), "acknowledged {last}, found {found:?}");
        }
    }
}

async fn write_until_cut_off(client: &Client, writer: usize, acknowledged: &AtomicI64) {
    loop {
        let step = acknowledged.load(Ordering::SeqCst) + 1;
        let (insert, expired) = (format!("INSERT INTO t VALUES ({writer}, {step})"), step - WINDOW);
        match try_rows(client, &format!("{insert}; DELETE FROM t WHERE writer = {writer} AND step = {expired}")).await {
            Ok(_) => acknowledged.store(step, Ordering::SeqCst),
            Err(error) => match error.code().map(|code| code.code()) {
                // A step is safe to repeat.
                Some("40001" | "40003" | "53000") => {}
                None | Some("57P01") => return,
                Some(_) => panic!("{error:?}"),
            },
        }
    }
}

/// Until every writer has replaced all its rows.
async fn progress(acknowledged: &[AtomicI64; WRITERS]) {
    for steps in acknowledged {
        let goal = steps.load(Ordering::SeqCst) + WINDOW + 5;
        eventually("writes", async || (steps.load(Ordering::SeqCst) >= goal).then_some(())).await;
    }
}
