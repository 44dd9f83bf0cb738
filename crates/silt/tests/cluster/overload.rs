//! Queries that want more of the cores than there are: who gives way, and who is refused.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use futures::future::join_all;
use tokio::time::Instant;

use crate::harness::{Cluster, PATIENCE, eventually, rows, try_rows};

const LOAD: &str = "CREATE TABLE t (k INT PRIMARY KEY); INSERT INTO t SELECT * FROM generate_series(1, 200000)";
const DEMOTIONS: &str = "silt_query_demotions_total";

#[tokio::test]
async fn a_query_that_is_demoted_on_its_way_gives_the_same_answer_and_can_be_cancelled() {
    let cluster = Cluster::with(&["--set=engine.threads=2", "--set=engine.demote_after=1ms"]).await;
    let client = cluster.client(0).await;
    rows(&client, LOAD).await;
    for mode in ["never", "always", "shuffle"] {
        let node = if mode == "never" { "query-1" } else { "query-2" };
        let before = cluster.metric(node, DEMOTIONS).await;
        let sql = "SELECT count(*), sum(n) FROM (SELECT md5((k % 5000)::text), count(*) AS n FROM t GROUP BY 1) g";
        assert_eq!(rows(&client, &format!("SET silt.distribute = {mode}; {sql}")).await, ["5000|200000"]);
        assert!(cluster.metric(node, DEMOTIONS).await > before, "{node} demoted nothing under {mode}");
    }

    let endless = "SET statement_timeout = '1s'; SELECT max(md5((a.k::bigint * b.k)::text)) FROM t a, t b";
    let error = try_rows(&client, &format!("SET silt.distribute = never; {endless}")).await.unwrap_err();
    assert_eq!(error.code().map(|code| code.code()), Some("57014"));
    let cpu = async || cluster.metric("query-1", "process_cpu_seconds_total").await;
    eventually("the cancelled query to stop", async || {
        let before = cpu().await;
        tokio::time::sleep(std::time::Duration::from_secs(1)).await;
        (cpu().await - before < 0.05).then_some(())
    })
    .await;
}

#[tokio::test]
async fn an_overloaded_node_refuses_some_queries_and_goes_on_answering_the_others() {
    let settings = ["engine.threads=1", "engine.small_query_rows=1000", "engine.max_queue_wait=10ms"];
    let options = settings.map(|setting| format!("--set={setting}"));
    let cluster = Cluster::with(&["--query-nodes=1", &options[0], &options[1], &options[2]]).await;
    rows(&cluster.client(0).await, LOAD).await;
    let sql = "SELECT count(*) FROM t WHERE md5(k::text) <> ''";
    let (refused, answered_since) = (AtomicUsize::new(0), AtomicUsize::new(0));
    let deadline = Instant::now() + PATIENCE;
    let analyst = async |_| {
        let client = cluster.client(0).await;
        rows(&client, "SET silt.reuse_aggregates = off").await;
        while answered_since.load(Relaxed) < 30 {
            assert!(Instant::now() < deadline, "{refused:?} were refused, and then {answered_since:?} answered");
            match try_rows(&client, sql).await {
                Ok(answer) => {
                    assert_eq!(answer, ["200000"]);
                    answered_since.fetch_add(usize::from(refused.load(Relaxed) > 0), Relaxed);
                }
                Err(error) => {
                    assert_eq!(error.code().map(|code| code.code()), Some("53000"), "{error:?}");
                    refused.fetch_add(1, Relaxed);
                    assert_eq!(rows(&client, "SELECT k FROM t WHERE k = 7").await, ["7"], "small queries are let in");
                }
            }
        }
    };
    join_all((0..16).map(analyst)).await;
    assert_eq!(rows(&cluster.client(0).await, sql).await, ["200000"], "it recovers once the load has gone");
}
