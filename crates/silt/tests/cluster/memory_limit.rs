//! A query node never has more resident than its `--memory`, and its threads are fixed, as the kernel sees them.
//!
//! Every node here has the smallest limit, 1 GiB. It may refuse work with a retryable error, but answers must be right.

use std::time::Duration;

use bytes::Bytes;
use futures::SinkExt;
use futures::future::join_all;
use tokio::sync::Barrier;
use tokio_postgres::Client;

use crate::harness::{Cluster, eventually, rows, rows_with_retry, try_rows_alone};

const LIMIT_MIB: u64 = 1024;
/// A node of 1 GiB uses eight cores at most. It has four runtimes with a thread for each and as many that may block, a pool
/// that decodes, and a few single threads. An idle pool for background work has a thread for every other core.
const MAX_THREADS: u64 = 8 * 8 + 10 + 6;

/// The table's rows each have a kilobyte of text that no dictionary can shorten, but that is small in the object store.
const ROWS: u64 = 1_200_000;
const TEXT_COLUMNS: u64 = 4;
const TEXT_BYTES: u64 = 250;

/// Runs `work`, and fails as soon as a query node is past its limits, so that it cannot take the whole machine's memory.
async fn within_limits<T>(cluster: &Cluster, work: impl Future<Output = T>) -> T {
    let background_threads = std::thread::available_parallelism().unwrap().get().div_ceil(2) as u64;
    let check = async || {
        let nodes = cluster.status().await.nodes.into_iter().filter(|node| node.role == "query");
        for (name, pid) in nodes.filter_map(|node| Some((node.name, node.pid?))) {
            let Ok(status) = std::fs::read_to_string(format!("/proc/{pid}/status")) else { continue };
            let field = |name: &str| -> Option<u64> {
                status.lines().find_map(|line| line.strip_prefix(name))?.trim_end_matches("kB").trim().parse().ok()
            };
            let Some((peak_kib, threads)) = field("VmHWM:").zip(field("Threads:")) else { continue };
            assert!(peak_kib <= LIMIT_MIB << 10, "{name} reached {} MiB", peak_kib >> 10);
            assert!(threads <= MAX_THREADS + background_threads, "{name} has {threads} threads");
        }
    };
    let watch = async {
        loop {
            check().await;
            tokio::time::sleep(Duration::from_millis(200)).await;
        }
    };
    let outcome = tokio::select! {
        outcome = work => outcome,
        () = watch => unreachable!(),
    };
    check().await;
    outcome
}

async fn start(options: &[&str]) -> Cluster {
    Cluster::with(&[&["--query-memory=1GiB", "--cache-size=600MiB"], options].concat()).await
}

/// Creates a table whose vectors take about 1.2 GB, which is nearly three times what one node can cache in memory.
async fn load_wide_table(client: &Client) {
    let columns = String::from_iter((0..TEXT_COLUMNS).map(|column| format!(", t{column} TEXT")));
    rows(client, &format!("CREATE TABLE wide (id BIGINT PRIMARY KEY{columns}) WITH (tablets = 4)")).await;
    let text = |column| format!(", (id + 1000000000) || repeat('{column}', {})", TEXT_BYTES - 10);
    let texts = String::from_iter((0..TEXT_COLUMNS).map(text));
    for first in (0..ROWS).step_by(100_000) {
        let ids = format!("generate_series({first}, {first} + 99999) s(id)");
        rows_with_retry(client, &format!("INSERT INTO wide SELECT id{texts} FROM {ids}")).await;
    }
    rows(client, "CHECKPOINT").await;
}

/// Runs this many scans at once through the first node. They differ in their column and in their first row, so that few of
/// them can share a fetch.
async fn scan_at_once(cluster: &Cluster, scans: u64) {
    let scan = async |number: u64| {
        let client = cluster.client(0).await;
        rows(&client, "SET silt.reuse_aggregates = off").await;
        let first = ROWS / scans * number;
        let sql = format!("SELECT sum(octet_length(t{})) FROM wide WHERE id >= {first}", number % TEXT_COLUMNS);
        assert_eq!(rows_with_retry(&client, &sql).await, [((ROWS - first) * TEXT_BYTES).to_string()]);
    };
    join_all((0..scans).map(scan)).await;
}

#[tokio::test]
async fn cold_scans_warming_and_a_shrinking_fleet_stay_within_the_limit() {
    let cluster = start(&["--query-nodes=1", "--store=emulator"]).await;
    let situations = async {
        load_wide_table(&cluster.client(0).await).await;
        scan_at_once(&cluster, 50).await;

        // The joiner warms a share that is larger than its cache, while queries go on.
        tokio::join!(cluster.scale(2), scan_at_once(&cluster, 8));
        scan_at_once(&cluster, 8).await;
    };
    within_limits(&cluster, situations).await;

    // One node is left with ten times what it can cache.
    cluster.down().await;
    cluster.silt(&["up", "--cache-size=120MB"]).await;
    let shrinking = async {
        scan_at_once(&cluster, 8).await;
        tokio::join!(cluster.scale(1), scan_at_once(&cluster, 24));
    };
    within_limits(&cluster, shrinking).await;
}

#[tokio::test]
async fn eight_hundred_writers_stay_within_the_limit() {
    const WRITERS: usize = 800;
    const COPIED_ROWS: usize = 1200;
    const INSERTED_ROWS: usize = 2000;
    // Each connection is a file here, and the usual soft limit is 1,024.
    let files = nix::sys::resource::Resource::RLIMIT_NOFILE;
    let (_, hard_limit) = nix::sys::resource::getrlimit(files).unwrap();
    nix::sys::resource::setrlimit(files, hard_limit, hard_limit).unwrap();

    let cluster = start(&["--query-nodes=1"]).await;
    let client = cluster.client(0).await;
    rows(&client, "CREATE TABLE t (id BIGINT PRIMARY KEY, note TEXT)").await;
    let all_connected = Barrier::new(WRITERS);
    let note = "n".repeat(1000);
    let write = async |writer: usize| {
        let client = cluster.client(0).await;
        let first = writer * 10_000;
        all_connected.wait().await;
        if writer.is_multiple_of(2) {
            let values = Vec::from_iter((first..first + INSERTED_ROWS).map(|id| format!("({id}, 'a note')")));
            rows_with_retry(&client, &format!("INSERT INTO t VALUES {}", values.join(", "))).await;
            return;
        }
        let lines = Bytes::from(String::from_iter((first..first + COPIED_ROWS).map(|id| format!("{id}\t{note}\n"))));
        let copy = async || {
            let mut sink = std::pin::pin!(client.copy_in("COPY t FROM STDIN").await?);
            sink.send(lines.clone()).await?;
            sink.finish().await
        };
        eventually("a COPY to be accepted", async || match copy().await {
            Ok(_) => Some(()),
            Err(error) if error.code().is_some_and(|code| ["40001", "53000"].contains(&code.code())) => None,
            Err(error) => panic!("{error:?}"),
        })
        .await;
    };
    within_limits(&cluster, join_all((0..WRITERS).map(write))).await;
    let written = WRITERS / 2 * (COPIED_ROWS + INSERTED_ROWS);
    assert_eq!(rows(&client, "SELECT count(*) FROM t").await, [written.to_string()]);
}

/// No operator reserves what these queries build, and each would build more than the limit in a single call.
#[tokio::test]
async fn memory_that_nothing_reserves_fails_its_query_and_not_the_node() {
    let cluster = start(&["--query-nodes=1"]).await;
    let client = cluster.client(0).await;
    let array = "(SELECT array_agg(i ORDER BY i) a, count(*) % 2 k FROM generate_series(1, 20000::bigint) s(i)) p";
    let numbers = "generate_series(1, 8000) t(j)";
    let huge_array = "SELECT array_agg(i) a, count(*) % 2 k FROM generate_series(1, 2500000::bigint) s(i)";
    let among_many = format!("{huge_array} UNION ALL SELECT NULL, g FROM generate_series(1, 100000) g");
    let too_large = [
        format!("SELECT max(a[j]) FROM generate_series(1, 100) j JOIN ({among_many}) p ON k = j / 10000"),
        format!("SELECT max(a[j]) FROM ({huge_array}) p JOIN {numbers} ON k = j / 10000"),
        "WITH RECURSIVE r (t) AS (SELECT 'ab' UNION ALL SELECT t || t FROM r) SELECT max(length(t)) FROM r".to_owned(),
    ];
    let queries = async {
        let joined = format!("SELECT max(a[j]) FROM {array} JOIN {numbers} ON k = j / 10000");
        assert_eq!(rows(&client, &joined).await, ["8000"]);
        assert_eq!(rows(&client, &format!("SELECT max(a[j]) FROM {array}, {numbers}")).await, ["8000"]);
        let text = "(SELECT repeat(max(i)::text, 150000) FROM generate_series(1, 2) s(i))";
        assert_eq!(rows(&client, &format!("SELECT max(length(j || {text})) FROM {numbers}")).await, ["150004"]);
        for sql in &too_large {
            let error = try_rows_alone(&client, sql).await.expect_err(sql);
            assert_eq!(error.code().map(|state| state.code()), Some("53200"), "{sql}");
            // The client hears at once, but the call that overflowed may still be running.
            tokio::time::sleep(Duration::from_millis(200)).await;
            let has_ended =
                async || (cluster.metric("query-1", "silt_memory_overflow_bytes").await == 0.0).then_some(());
            eventually("the query's memory to be freed", has_ended).await;
        }
        assert_eq!(rows(&client, "SELECT 1").await, ["1"]);
    };
    within_limits(&cluster, queries).await;
}

#[tokio::test]
async fn distinct_texts_are_counted_in_many_groups() {
    let cluster = start(&[]).await;
    let client = cluster.client(0).await;
    rows(&client, "CREATE TABLE t (id INT PRIMARY KEY, a TEXT, b TEXT)").await;
    let texts = "nullif(i % 3, 0)::text, 'a text of over 12 bytes ' || i % 2";
    rows(&client, &format!("INSERT INTO t SELECT i, {texts} FROM generate_series(0, 299999) s(i)")).await;
    let counts = "count(DISTINCT a) x, count(DISTINCT b) y, count(DISTINCT a) FILTER (WHERE id % 3 = 1) z";
    let sql = format!("SELECT x, y, z, count(*) FROM (SELECT {counts} FROM t GROUP BY id / 6) q GROUP BY 1, 2, 3");
    for mode in ["never", "always", "shuffle"] {
        rows(&client, &format!("SET silt.distribute = {mode}")).await;
        assert_eq!(within_limits(&cluster, rows(&client, &sql)).await, ["2|2|1|50000"], "{mode}");
    }
}
