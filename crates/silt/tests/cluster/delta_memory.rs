//! Delta nodes and log nodes never have more resident than their `--memory`, as the kernel sees it.

use std::time::Duration;

use futures::future::join_all;
use tokio_postgres::error::SqlState;

use crate::harness::{Cluster, error_code, rows, rows_with_retry, try_rows};

const DELTA_LIMIT_MIB: u64 = 1024;
/// `silt up` may give a log node more than the smallest limit, but these loads must fit in that too.
const LOG_LIMIT_MIB: u64 = 1024;

/// Runs `work`, and fails as soon as a node is past its limit, so that it cannot take the whole machine's memory.
pub async fn within_limits(cluster: &Cluster, work: impl Future<Output = ()>) {
    let check = async || {
        let mut peaks = Vec::new();
        for node in cluster.status().await.nodes.into_iter().filter(|node| node.role != "query") {
            let status = node.pid.and_then(|pid| std::fs::read_to_string(format!("/proc/{pid}/status")).ok());
            let peak = status.iter().flat_map(|status| status.lines()).find_map(|line| line.strip_prefix("VmHWM:"));
            let peak_mib = peak.map_or(0, |peak| peak.trim_end_matches("kB").trim().parse::<u64>().unwrap() >> 10);
            let limit_mib = if node.role == "log" { LOG_LIMIT_MIB } else { DELTA_LIMIT_MIB };
            assert!(peak_mib <= limit_mib, "{} reached {peak_mib} MiB", node.name);
            peaks.push((node.name, peak_mib));
        }
        peaks
    };
    let watch = async {
        loop {
            check().await;
            tokio::time::sleep(Duration::from_millis(200)).await;
        }
    };
    tokio::select! {
        () = work => println!("{:?}", check().await),
        () = watch => unreachable!(),
    }
}

pub async fn start() -> Cluster {
    Cluster::with(&["--delta-memory=1GiB", "--query-nodes=1"]).await
}

/// A narrow row is mostly its key, and keys cannot spill. The delta's own budget would allow 150 million of these.
#[tokio::test]
async fn narrow_rows_are_refused_before_their_keys_fill_the_memory() {
    const ROWS: u64 = 500_000;
    let insert = |first: u64, rows: u64| format!("INSERT INTO t SELECT generate_series({first}, {})", first + rows - 1);
    let cluster = start().await;
    let client = cluster.client(0).await;
    let work = async {
        rows(&client, "CREATE TABLE t (k BIGINT PRIMARY KEY) WITH (tablets = 8)").await;
        rows(&client, "ALTER SYSTEM SET folding = off").await;
        let mut written = 0;
        let refusal = loop {
            match try_rows(&client, &insert(written, ROWS)).await {
                Ok(_) => written += ROWS,
                Err(error) => break error,
            }
        };
        assert_eq!(refusal.code(), Some(&SqlState::INSUFFICIENT_RESOURCES), "{refusal:?}");
        assert_eq!(error_code(&client, &insert(written, 16 * ROWS)).await, "54000");

        // Folds and compactions now run beside four writers.
        rows(&client, "ALTER SYSTEM SET folding = on").await;
        let write = async |writer: u64| {
            let client = cluster.client(0).await;
            for turn in 0..8 {
                rows_with_retry(&client, &insert(written + (turn * 4 + writer) * ROWS, ROWS)).await;
            }
        };
        join_all((0..4).map(write)).await;
        rows(&client, "CHECKPOINT").await;
        assert_eq!(rows(&client, "SELECT count(*) FROM t").await, [(written + 32 * ROWS).to_string()]);
    };
    within_limits(&cluster, work).await;
}

/// The transaction is larger than a node's memory. It is staged, applied, checkpointed, restored and folded.
#[tokio::test]
async fn a_large_transaction_of_wide_rows_and_a_rebuild_stay_within_the_limit() {
    const ROWS: u64 = 1_200_000;
    let cluster = start().await;
    let client = cluster.client(0).await;
    let work = async {
        rows(&client, "CREATE TABLE t (k BIGINT PRIMARY KEY, v TEXT) WITH (tablets = 4)").await;
        rows(&client, "ALTER SYSTEM SET folding = off").await;
        let insert =
            format!("INSERT INTO t SELECT k, md5(k::text) || repeat('x', 968) FROM generate_series(1, {ROWS}) s(k)");
        rows_with_retry(&client, &insert).await;

        cluster.kill("delta-2").await;
        cluster.wipe("delta-2");
        cluster.start_node("delta-2").await;
        cluster.wait_until_up("delta-2").await;
        rows(&client, "ALTER SYSTEM SET folding = on").await;
        rows_with_retry(&client, "CHECKPOINT").await;
        assert_eq!(rows_with_retry(&client, "SELECT sum(length(v)) FROM t").await, [(ROWS * 1000).to_string()]);
    };
    within_limits(&cluster, work).await;
}
