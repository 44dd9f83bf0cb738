//! What was acknowledged is there: on another node at once, and after the whole cluster stops, on each kind of store.

use std::process::Stdio;
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering};

use nix::sys::signal::Signal;
use silt_emulator::{Emulator, FaultModel};
use tokio::net::TcpListener;
use tokio::process::Command;
use tokio::task::JoinSet;
use tokio_postgres::Client;
use tokio_util::task::AbortOnDropHandle;

use crate::harness::{Cluster, eventually, http, rows, rows_with_retry, try_rows};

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

#[tokio::test]
async fn nothing_is_lost_on_an_s3_server_that_is_not_ours() {
    let mut cluster = Cluster::prepare(&["--store=s3://warehouse/silt", "--set=store.upload_part_bytes=5MiB"]).await;
    let endpoint = format!("http://127.0.0.1:{}", cluster.port + 50);
    let mut moto = Command::new(concat!(env!("CARGO_MANIFEST_DIR"), "/../../.venv/bin/python"));
    moto.args(["-m", "moto.server", "--host=127.0.0.1", &format!("--port={}", cluster.port + 50)]);
    // SAFETY: this one system call is safe between fork and exec.
    unsafe { moto.pre_exec(|| Ok(nix::sys::prctl::set_pdeathsig(Signal::SIGKILL)?)) };
    let _moto = moto.stdout(Stdio::null()).stderr(Stdio::null()).kill_on_drop(true).spawn().expect("run `make tools`");
    let create_bucket = async || http().put(format!("{endpoint}/warehouse")).send().await.ok()?.error_for_status().ok();
    eventually("moto to make the bucket", create_bucket).await;
    cluster.set_variable("AWS_ENDPOINT_URL", &endpoint);
    cluster.set_variable("AWS_ACCESS_KEY_ID", "any");
    cluster.set_variable("AWS_SECRET_ACCESS_KEY", "any");
    cluster.up().await;
    survives_stops(&cluster).await;

    // This file is large enough to be uploaded in parts, and it is read back by ranges on nodes with empty caches.
    let load = "CREATE TABLE wide (k INT PRIMARY KEY, v TEXT) WITH (tablets = 1);
                INSERT INTO wide SELECT i, encode(sha512(i::text::bytea), 'base64') FROM generate_series(1, 120000) s(i)";
    rows_with_retry(&cluster.client(0).await, load).await;
    rows_with_retry(&cluster.client(0).await, "CHECKPOINT").await;
    cluster.down().await;
    for name in ["query-1", "query-2", "delta-1", "delta-2"] {
        cluster.wipe(name);
    }
    cluster.up().await;
    let intact = "SELECT count(*) FROM wide WHERE v = encode(sha512(k::text::bytea), 'base64')";
    assert_eq!(rows_with_retry(&cluster.client(0).await, intact).await, ["120000"]);
    let listing = http().get(format!("{endpoint}/warehouse?list-type=2")).send().await.unwrap().text().await.unwrap();
    let has_parts = |tag: &str| tag.split("</ETag>").next().is_some_and(|tag| tag.contains('-'));
    assert!(listing.split("<ETag>").skip(1).any(has_parts), "no object was uploaded in parts: {listing}");
}

#[tokio::test]
async fn a_wrong_key_bucket_or_endpoint_is_reported_in_one_line() {
    let mut cluster = Cluster::prepare(&["--store=s3://silt/prefix"]).await;
    let listener = TcpListener::bind(("127.0.0.1", cluster.port + 50)).await.unwrap();
    let endpoint = format!("http://{}", listener.local_addr().unwrap());
    let emulator = Emulator::open(&cluster.dir.join("elsewhere"), FaultModel::none(), 0).unwrap();
    let _serving = AbortOnDropHandle::new(tokio::spawn(emulator.serve(listener)));
    let right = [("AWS_ENDPOINT_URL", &*endpoint), ("AWS_ACCESS_KEY_ID", "silt"), ("AWS_SECRET_ACCESS_KEY", "silt")];
    for (name, value) in right {
        cluster.set_variable(name, value);
    }
    let port = format!("--port={}", cluster.port);
    let complaint = async |cluster: &Cluster, store: &str| {
        let output = cluster.try_silt(&["up", store, &port]).await;
        let text = String::from_utf8(output.stderr).unwrap();
        // On a busy machine, it may first say that it is waiting.
        let lines = text.lines().filter(|line| !line.starts_with("waiting for"));
        assert!(!output.status.success() && lines.count() == 1 && !text.contains('<'), "{text}");
        text
    };
    let text = complaint(&cluster, "--store=s3://absent/prefix").await;
    assert!(text.contains("the bucket does not exist"), "{text}");

    let nobody = format!("http://127.0.0.1:{}", cluster.port + 51);
    for exists in [false, true] {
        for ((name, value), wrong) in right.into_iter().zip([&*nobody, "stranger", "guess"]) {
            cluster.set_variable(name, wrong);
            let text = complaint(&cluster, "--store=s3://silt/prefix").await;
            assert!(text.contains(name), "with a cluster that exists: {exists}; {text}");
            cluster.set_variable(name, value);
        }
        cluster.up().await;
        assert!(cluster.silt(&["status"]).await.contains("The store (s3://silt/prefix) answered"));
        cluster.down().await;
    }

    cluster.up().await;
    let outage = http().put(format!("{endpoint}/_emulator/faults")).body(r#"{"outage": true}"#);
    outage.send().await.unwrap().error_for_status().unwrap();
    rows(&cluster.client(0).await, "CREATE TABLE t (k INT PRIMARY KEY); INSERT INTO t VALUES (1)").await;
    let client = cluster.client(0).await;
    let _folding = AbortOnDropHandle::new(tokio::spawn(async move { client.batch_execute("CHECKPOINT").await }));
    eventually("the outage to show", async || cluster.silt(&["status"]).await.contains("is failing on").then_some(()))
        .await;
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
