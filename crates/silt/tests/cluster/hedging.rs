//! Late work is run again on other nodes, and no row is lost or doubled because of it.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use tokio_postgres::Client;

use crate::harness::{Cluster, eventually, rows, try_rows};
use crate::scans::fill;

/// Enough rows to be spread without being forced.
const BIG: u32 = 2_400_000;
const GATHERED: &str = "SELECT count(*), sum(k), max(v) FROM t";
const SHUFFLED: &str = "SELECT count(*), sum(a.k) FROM t a JOIN t b ON a.k = b.k + 1";

/// The log is slow to mark a node `Down` here, so that only the coordinator's own probes can notice a stopped one.
async fn with_table(rows_in_it: u32) -> (Cluster, Client) {
    let cluster = Cluster::with(&["--query-nodes=4", "--store=emulator", "--calm", "--set=log.down_after=1min"]).await;
    let client = cluster.client(0).await;
    rows(&client, "CREATE TABLE t (k BIGINT PRIMARY KEY, v BIGINT, w TEXT)").await;
    fill(&client, "t", 0..rows_in_it).await;
    rows(&client, "CHECKPOINT").await;
    rows(&client, "SET silt.reuse_aggregates = off").await;
    (cluster, client)
}

/// Runs the query until `query-2` has been given a task of it, and returns its answer.
async fn until_given_work(cluster: &Cluster, client: &Client, sql: &str) -> Vec<String> {
    let tasks = async || cluster.metric("query-2", "silt_query_tasks_total").await;
    let before = tasks().await;
    eventually("query-2 to be given work", async || {
        let answer = rows(client, sql).await;
        (tasks().await > before).then_some(answer)
    })
    .await
}

/// Stops `query-2` and asks the query again, until the coordinator's `counter` shows that a hedge was made. The first
/// rounds may come before the nodes have been told to cache a second copy, and then cost a retry.
async fn hedge_around_a_stopped_worker(sql: &str, counter: &str) {
    let (cluster, client) = with_table(BIG).await;
    let failed_attempts = async || cluster.metric("query-1", "silt_query_failed_attempts_total").await;
    eventually("a hedge to answer for the stopped worker", async || {
        let answer = until_given_work(&cluster, &client, sql).await;
        let hedges_before = cluster.metric("query-1", counter).await;
        let failed_before = failed_attempts().await;
        cluster.pause("query-2").await;
        for _ in 0..3 {
            assert_eq!(rows(&client, sql).await, answer);
        }
        let hedges = cluster.metric("query-1", counter).await - hedges_before;
        let has_failed = failed_attempts().await > failed_before;
        cluster.resume("query-2").await;
        // Only the first of the three queries waits for the stopped worker. The others avoid it.
        (hedges == 1.0 && !has_failed).then_some(())
    })
    .await;
    until_given_work(&cluster, &client, sql).await;
}

#[tokio::test]
async fn a_gather_ends_while_a_worker_is_stopped_which_is_avoided_and_then_taken_back() {
    hedge_around_a_stopped_worker(GATHERED, r#"silt_query_hedges_won_total{cause="silent"}"#).await;
}

#[tokio::test]
async fn so_does_a_shuffle() {
    hedge_around_a_stopped_worker(SHUFFLED, "silt_query_hedged_attempts_total").await;
}

#[tokio::test]
async fn the_assignment_of_a_killed_worker_fails_over_alone() {
    let (cluster, client) = with_table(3000).await;
    rows(&client, "SET silt.distribute = always").await;
    let answer = until_given_work(&cluster, &client, GATHERED).await;
    cluster.kill("query-2").await;
    assert_eq!(rows(&client, GATHERED).await, answer);
    assert_eq!(cluster.metric("query-1", r#"silt_query_hedges_won_total{cause="lost"}"#).await, 1.0);
    assert_eq!(cluster.metric("query-1", "silt_query_failed_attempts_total").await, 0.0);
}

/// Each node's result has several pages, except for the last query, whose rows go into a write set.
const LONG_RESULTS: [&str; 6] = [
    "SELECT v, sum(k) FROM t GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 9",
    "SELECT k, repeat(w, 200) FROM t ORDER BY v, k",
    "SELECT k, repeat(w, 200) FROM t",
    "SELECT count(*), sum(n), sum(length(s)) FROM (SELECT repeat(w, 200) || k AS s, count(*) AS n FROM t GROUP BY 1) g",
    "SELECT count(*), sum(k * place) FROM (SELECT k, rank() OVER (ORDER BY repeat(w, 200), k) AS place FROM t) r",
    "BEGIN; INSERT INTO copy SELECT k, v, w FROM t WHERE k % 4 = 0; SELECT count(*), sum(k) FROM copy; ROLLBACK",
];

/// The rows of a query, sorted if it leaves their order open. Returns `None` if it failed with a retryable error.
async fn answer_to(client: &Client, sql: &str) -> Option<Vec<String>> {
    match try_rows(client, sql).await {
        Ok(mut answer) => {
            if !sql.contains("ORDER BY") {
                answer.sort();
            }
            Some(answer)
        }
        Err(error) => {
            assert_eq!(error.code().map(|code| code.code()), Some("40001"), "{sql}: {error:?}");
            rows(client, "ROLLBACK").await;
            None
        }
    }
}

#[tokio::test]
async fn with_everything_hedged_and_workers_failing_every_row_comes_once() {
    let (cluster, client) = with_table(30_000).await;
    rows(&client, "CREATE TABLE copy (k BIGINT PRIMARY KEY, v BIGINT, w TEXT)").await;
    rows(&client, "DELETE FROM t WHERE k % 13 = 0; SET silt.distribute = never").await;
    let mut expected = Vec::new();
    for sql in LONG_RESULTS {
        expected.push(answer_to(&client, sql).await.unwrap());
    }

    let is_over = AtomicBool::new(false);
    let ask = async |distribute: &str| {
        let client = cluster.client(0).await;
        rows(&client, &format!("SET silt.distribute = {distribute}; SET silt.hedge = always")).await;
        let mut times_answered = [0; LONG_RESULTS.len()];
        while !is_over.load(Relaxed) || times_answered.contains(&0) {
            for (index, sql) in LONG_RESULTS.into_iter().enumerate() {
                let Some(answer) = answer_to(&client, sql).await else { continue };
                assert!(answer == expected[index], "{sql}: {} rows, of {}", answer.len(), expected[index].len());
                times_answered[index] += 1;
            }
        }
    };
    let faults = async {
        for (round, worker) in (0..).zip(["query-2", "query-3", "query-4", "query-3", "query-2", "query-4"]) {
            tokio::time::sleep(Duration::from_millis(700)).await;
            if round % 2 == 0 {
                cluster.pause(worker).await;
                tokio::time::sleep(Duration::from_millis(300 + 400 * round)).await;
                cluster.resume(worker).await;
            } else {
                cluster.kill(worker).await;
                cluster.start_node(worker).await;
            }
        }
        is_over.store(true, Relaxed);
    };
    tokio::join!(ask("always"), ask("always"), ask("shuffle"), faults);

    let count = async |name| cluster.metric("query-1", name).await;
    assert!(count("silt_query_top_groups_settled_total").await > 0.0, "no query was settled by its heads");
    let won = count(r#"silt_query_hedges_won_total{cause="forced"}"#).await;
    assert!(won > 0.0 && won < count("silt_query_hedges_total").await, "primaries and hedges must both have won");
    for node in ["query-1", "query-2", "query-3", "query-4"] {
        cluster.wait_until_up(node).await;
        let is_idle = async || cluster.metric(node, "silt_query_task_partitions").await == 0.0;
        eventually(&format!("the losers on {node} to stop"), async || is_idle().await.then_some(())).await;
    }
}
