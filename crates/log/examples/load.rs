//! Measures the log alone. Start three log nodes and no others, and then any of these, on any machines:
//!
//! ```text
//! load ADDRESS,… SECONDS keep             makes the tables, checkpoints and takes snapshots: start exactly one, first
//! load ADDRESS,… SECONDS stream TIMES     800 sources, with 400,000 changes a second TIMES over
//! load ADDRESS,… SECONDS bulk WRITERS     each sends transactions of 64 MB, back to back
//! load ADDRESS,… SECONDS follow NODES     takes the feed, as so many delta nodes would
//! ```
//!
//! Each prints a line every few seconds. The nodes need `--set fold.checkpoint_interval=1h`, to leave the checkpoints to it.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use silt_core::catalog::Checkpoint;
use silt_core::change::{Action, Batch, BatchBuilder, Change};
use silt_core::{ColumnType, Schema, SchemaVersion, TableId};
use silt_host::{Host, Random};
use silt_log::{CommitDelay, CommitRequest, Ddl, Feed, LogClient, LogSettings, Maintenance, Op, SourcePosition, Step};
use tokio::time::{Instant, sleep, sleep_until};

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

const ROW_BYTES: usize = 180;
const TABLES: u32 = 2000;
const SOURCES: u32 = 800;
const WRITER_NODES: usize = 4;
const REPORT_SECONDS: u64 = 5;

/// Since the last report.
#[derive(Default)]
struct Measures {
    waits: Vec<Duration>,
    changes: usize,
    bytes: usize,
}

type InFlightTotal = Arc<Mutex<Measures>>;

impl Measures {
    fn add<'a>(&mut self, began: Instant, batches: impl IntoIterator<Item = &'a Batch>) {
        self.waits.push(began.elapsed());
        for batch in batches {
            self.changes += batch.len();
            self.bytes += batch.size_bytes();
        }
    }
}

#[tokio::main]
async fn main() {
    let arguments: Vec<String> = std::env::args().collect();
    let (join, seconds) = (Vec::from_iter(arguments[1].split(',').map(String::from)), &arguments[2]);
    let (count, totals) = (arguments.get(4).map_or(1, |count| count.parse().unwrap()), InFlightTotal::default());
    // Each has connections of its own, and none uses the disk.
    let connect =
        async || LogClient::connect(&Host::real(&std::env::temp_dir()).unwrap(), &join, LogSettings::default()).await;
    match arguments[3].as_str() {
        "keep" => {
            tokio::spawn(keep(connect().await));
            tokio::spawn(read(connect().await, totals.clone()));
        }
        "stream" => {
            let (clients, began) =
                (futures::future::join_all((0..WRITER_NODES).map(|_| connect())).await, Instant::now());
            for (writer, client) in (0..SOURCES).zip(clients.iter().cycle()) {
                tokio::spawn(stream(client.clone(), totals.clone(), count, writer, began));
            }
        }
        mode => {
            for _ in 0..count {
                match mode {
                    "bulk" => tokio::spawn(bulk(connect().await, totals.clone())),
                    "follow" => tokio::spawn(follow(connect().await, totals.clone())),
                    _ => panic!("there is no mode {mode}"),
                };
            }
        }
    }
    for _ in 0..seconds.parse::<u64>().unwrap() / REPORT_SECONDS {
        sleep(Duration::from_secs(REPORT_SECONDS)).await;
        let Measures { mut waits, changes, bytes } = std::mem::take(&mut *totals.lock());
        waits.sort();
        let [p50, p99] = [50, 99].map(|share| waits.get(waits.len() * share / 100).copied().unwrap_or_default());
        let [changes, megabytes] = [changes, bytes / 1_000_000].map(|total| total as u64 / REPORT_SECONDS);
        println!("{changes} changes/s, {megabytes} MB/s uncompressed, waits p50 {p50:.1?} p99 {p99:.1?}");
    }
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

async fn commit(
    client: &LogClient,
    totals: &InFlightTotal,
    batches: &[Batch],
    source: Option<SourcePosition>,
    due: Instant,
) {
    let ops = batches.iter().cloned().map(Op::Write);
    client.commit(CommitRequest { source, commit_delay: CommitDelay::On, ..CommitRequest::of(ops) }).await.unwrap();
    totals.lock().add(due, batches);
}

async fn stream(client: LogClient, totals: InFlightTotal, times: usize, writer: u32, began: Instant) {
    let (random, period) = (Random::from_os(), Duration::from_millis(250));
    let small = (0..7).map(|_| batch(&random, 2 + random.next_u64() as u32 % (TABLES - 1), 2 * times));
    let (batches, name) = (Vec::from_iter(small.chain([batch(&random, 1, 111 * times)])), random.next_u64());
    for sequence in 1.. {
        let due = began + period * sequence + period * writer / SOURCES;
        sleep_until(due).await;
        let source = SourcePosition { name: name.to_string(), sequence: sequence.into(), previous: None };
        commit(&client, &totals, &batches, Some(source), due).await;
    }
}

async fn bulk(client: LogClient, totals: InFlightTotal) {
    let batches = vec![batch(&Random::from_os(), 1, 5000); 64];
    loop {
        commit(&client, &totals, &batches, None, Instant::now()).await;
    }
}

async fn read(client: LogClient, totals: InFlightTotal) {
    loop {
        let began = Instant::now();
        client.snapshot().await.unwrap();
        totals.lock().add(began, []);
        sleep(Duration::from_millis(10)).await;
    }
}

async fn follow(client: LogClient, totals: InFlightTotal) {
    let (mut after, mut asked) = (client.latest().lsn, Instant::now());
    while let Feed::Records { records, through, .. } = client.follow(after).await.unwrap() {
        let batches = records.iter().flat_map(|record| &record.steps).filter_map(|step| match step {
            Step::Write(batch) | Step::Stage { batch, .. } => Some(batch),
            _ => None,
        });
        totals.lock().add(asked, batches);
        (after, asked) = (through, Instant::now());
    }
    println!("a follower fell behind the checkpoint");
}

async fn keep(client: LogClient) {
    if client.snapshot().await.unwrap().catalog.tables.is_empty() {
        let schema = Schema::new(&[("k", ColumnType::BigInt)], 1);
        let tables = (1..=TABLES).map(|table| Ddl::create_table(&format!("t{table}"), schema.clone(), 1).into());
        client.commit(CommitRequest::of(tables)).await.unwrap();
    }
    loop {
        sleep(Duration::from_secs(3)).await;
        let lsn = client.propose(Maintenance::BeginCheckpoint).await.unwrap().lsn;
        // The scheduler may have seen the open checkpoint, and replaced it.
        client.propose(Maintenance::FinishCheckpoint(Checkpoint { lsn, manifest: "none".into() })).await.ok();
    }
}
