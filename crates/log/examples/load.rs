//! Measures the log alone: three nodes, four writing clients and two followers, on real sockets and disks.
//!
//! ```text
//! cargo run --release -p silt-log --example load -- FOLDER FIRST_PORT stream|bulk|idle [SECONDS] [SETTINGS_JSON]
//! ```
//!
//! `stream` is 800 sources, each with a transaction of 8 batches and 25 kB due every 250 ms. `bulk` is four writers of
//! 64 MB transactions. Each role has its own runtime, whose threads' CPU time is reported (on Linux).

#![expect(clippy::disallowed_methods, reason = "it measures the real machine")]

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use silt_core::catalog::{Checkpoint, Member, MemberState, Role};
use silt_core::change::{Action, Batch, BatchBuilder, Change};
use silt_core::{ColumnType, Lsn, Schema, SchemaVersion, TableId};
use silt_host::{Host, Random, tcp};
use silt_log::{Ddl, Feed, LogClient, LogNode, Maintenance, Op, Pace, Settings, Source, Transaction};
use silt_store::Store;
use tokio::runtime::Runtime;
use tokio::time::{Instant, sleep, sleep_until};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const ROW_BYTES: usize = 180;

#[derive(Default)]
struct Measures {
    acknowledgments: Mutex<Vec<Duration>>,
    snapshots: Mutex<Vec<Duration>>,
    bytes: AtomicU64,
}

fn main() {
    let arguments: Vec<String> = std::env::args().collect();
    let (folder, port, mode) = (PathBuf::from(&arguments[1]), arguments[2].parse::<u16>().unwrap(), &arguments[3]);
    let seconds = arguments.get(4).map_or(10, |seconds| seconds.parse().unwrap());
    let settings: Settings =
        arguments.get(5).map_or_else(Settings::default, |json| serde_json::from_str(json).unwrap());
    let join: Vec<_> = (port..port + 3).map(|port| format!("127.0.0.1:{port}")).collect();
    let [log, writing, following] = ["log", "writing", "following"].map(runtime);

    let store = Store::new(Arc::new(object_store::memory::InMemory::new()), Random::from_os());
    for rpc in join.clone() {
        let (name, http) = (rpc.as_str().into(), String::new());
        let me = Member { name, role: Role::Log, state: MemberState::Starting, rpc: rpc.clone(), http, sql: None };
        let host = Host::real(&folder.join(&rpc)).unwrap();
        let mut routes = host.rpc.routes();
        log.spawn(LogNode::start(host, store.clone(), me, join.clone(), settings.clone(), &mut routes).1);
        log.spawn(async { tcp::serve(tokio::net::TcpListener::bind(rpc).await?, routes, Default::default()).await });
    }
    let connect = |runtime: &Runtime| {
        runtime.block_on(LogClient::connect(&Host::real(&folder).unwrap(), &join, settings.clone()))
    };
    let clients = [(); 4].map(|()| connect(&writing));
    let schema = Schema::new(&[("k", ColumnType::BigInt)], 1);
    let tables = (1..=2000).map(|table| Ddl::create_table(&format!("t{table}"), schema.clone(), 1).into());
    writing.block_on(clients[0].commit(Transaction::of(tables))).unwrap();

    let (measures, began, cpu_before) = (Arc::<Measures>::default(), Instant::now(), cpu_seconds());
    for _ in 0..2 {
        following.spawn(follow(connect(&following)));
    }
    writing.spawn(checkpoint(clients[0].clone()));
    writing.spawn(read(clients[1].clone(), measures.clone()));
    for writer in 0..800 {
        let (client, measures) = (clients[writer as usize % 4].clone(), measures.clone());
        match mode.as_str() {
            "stream" => drop(writing.spawn(stream(client, measures, writer, began))),
            "bulk" if writer < 4 => drop(writing.spawn(bulk(client, measures))),
            _ => {}
        }
    }
    std::thread::sleep(Duration::from_secs(seconds));

    let elapsed = began.elapsed().as_secs_f64();
    let entries = clients[1].latest().lsn.0 as f64 / elapsed;
    println!("{:.0} MB/s, {entries:.0} entries/s", measures.bytes.load(Ordering::Relaxed) as f64 / 1e6 / elapsed);
    for (name, times) in [("acknowledgment", &measures.acknowledgments), ("snapshot", &measures.snapshots)] {
        let mut times = times.lock();
        times.sort();
        let [p50, p99, worst] =
            [0.5, 0.99, 1.0].map(|share| times.get(((times.len().max(1) - 1) as f64 * share) as usize));
        println!("{name}: {} of them, p50 {p50:.2?}, p99 {p99:.2?}, worst {worst:.2?}", times.len());
    }
    for (role, seconds) in cpu_seconds() {
        println!("{role}: {:.2} cores", (seconds - cpu_before.get(&role).unwrap_or(&0.0)) / elapsed);
    }
    [writing, following, log].into_iter().for_each(drop);
    std::fs::remove_dir_all(folder).unwrap();
}

fn runtime(name: &str) -> Runtime {
    tokio::runtime::Builder::new_multi_thread().worker_threads(8).thread_name(name).enable_all().build().unwrap()
}

fn cpu_seconds() -> BTreeMap<String, f64> {
    let mut by_name = BTreeMap::new();
    for thread in std::fs::read_dir("/proc/self/task").into_iter().flatten().flatten() {
        let Ok(stat) = std::fs::read_to_string(thread.path().join("stat")) else { continue };
        let fields: Vec<_> = stat.split(' ').collect();
        let ticks: f64 = fields[13..15].iter().map(|ticks| ticks.parse::<f64>().unwrap()).sum();
        *by_name.entry(fields[1].to_owned()).or_default() += ticks / 100.0;
    }
    by_name
}

/// Half of each row is noise, so that it compresses about as real ones do.
fn batch(random: &Random, table: u32, rows: usize) -> Batch {
    let (mut builder, mut row) = (BatchBuilder::default(), [0; ROW_BYTES]);
    for _ in 0..rows {
        row[..ROW_BYTES / 2].as_chunks_mut().0.fill_with(|| random.next_u64().to_le_bytes());
        builder.push(Change { key: &row[..8], version: None, action: Action::Upsert { row: &row } });
    }
    builder.finish(TableId(table), SchemaVersion::ZERO)
}

async fn commit(client: &LogClient, measures: &Measures, batches: &[Batch], source: Option<Source>, due: Instant) {
    client
        .commit(Transaction { source, pace: Pace::Patient, ..Transaction::of(batches.iter().cloned().map(Op::Write)) })
        .await
        .unwrap();
    measures.acknowledgments.lock().push(due.elapsed());
    measures.bytes.fetch_add(batches.iter().map(|batch| batch.size_bytes() as u64).sum(), Ordering::Relaxed);
}

async fn stream(client: LogClient, measures: Arc<Measures>, writer: u32, began: Instant) {
    let (random, period) = (Random::from_os(), Duration::from_millis(250));
    let small = (0..7).map(|_| batch(&random, 2 + (random.next_u64() % 1999) as u32, 2));
    let batches: Vec<_> = small.chain([batch(&random, 1, 111)]).collect();
    for sequence in 1.. {
        let due = began + period * sequence + period * writer / 800;
        sleep_until(due).await;
        let source = Source { name: writer.to_string(), sequence: sequence.into(), previous: None };
        commit(&client, &measures, &batches, Some(source), due).await;
    }
}

async fn bulk(client: LogClient, measures: Arc<Measures>) {
    let batches = vec![batch(&Random::from_os(), 1, 5000); 64];
    loop {
        commit(&client, &measures, &batches, None, Instant::now()).await;
    }
}

async fn read(client: LogClient, measures: Arc<Measures>) {
    loop {
        let began = Instant::now();
        client.snapshot().await.unwrap();
        measures.snapshots.lock().push(began.elapsed());
        sleep(Duration::from_millis(2)).await;
    }
}

async fn follow(client: LogClient) {
    let mut after = Lsn::ZERO;
    while let Feed::Records { through, .. } = client.follow(after).await.unwrap() {
        after = through;
    }
    println!("a follower fell behind the checkpoint");
}

async fn checkpoint(client: LogClient) {
    loop {
        sleep(Duration::from_secs(3)).await;
        let cut = client.propose(Maintenance::Cut).await.unwrap().lsn;
        client.propose(Maintenance::FinishCheckpoint(Checkpoint { cut, manifest: "none".into() })).await.unwrap();
    }
}
