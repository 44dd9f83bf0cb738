//! Pools of query nodes share their tables, and neither their work nor their heat.

use tokio_postgres::Client;

use crate::harness::{Cluster, check, connect, eventually, rows};
use crate::warming::{NO_SPLITS, assert_is_warm, fill_with_events};

const TASKS: &str = "silt_query_tasks_total";
const SHARE: &str = "silt_cache_share_bytes";
const POOLS: &str = "SELECT pool, count(*) FROM silt.nodes WHERE duty = 'serving' GROUP BY 1 ORDER BY 1";

async fn client_of(cluster: &Cluster, node: &str) -> Client {
    let client = connect(&format!("postgresql://silt@{}/silt", cluster.node(node).await.sql.unwrap())).await.unwrap();
    rows(&client, "SET silt.reuse_aggregates = off").await;
    client
}

#[tokio::test]
async fn a_query_runs_only_in_its_clients_pool_and_any_pool_can_be_scaled_to_none() {
    let cluster = Cluster::with_room_for_pools(&[]).await;
    let load = "CREATE TABLE t (k INT PRIMARY KEY); INSERT INTO t SELECT * FROM generate_series(1, 1000)";
    rows(&cluster.client(0).await, load).await;
    cluster.silt(&["scale", "--pool=etl", "2"]).await;
    assert_eq!(rows(&cluster.client(0).await, POOLS).await, ["default|2", "etl|2"]);
    for (node, pool) in [("query-1", Some("default")), ("query-etl-2", Some("etl")), ("delta-1", None)] {
        assert_eq!(cluster.node(node).await.pool.as_deref(), pool);
    }

    for (own, other) in [("query-etl", "query"), ("query", "query-etl")] {
        let tasks_of = async |pool| {
            [cluster.metric(&format!("{pool}-1"), TASKS).await, cluster.metric(&format!("{pool}-2"), TASKS).await]
        };
        let client = client_of(&cluster, &format!("{own}-1")).await;
        for mode in ["distribute = always", "distribute = shuffle", "hedge = always"] {
            let (own_before, other_before) = (tasks_of(own).await, tasks_of(other).await);
            let sql = format!("SET silt.{mode}; SELECT sum(k) FROM t GROUP BY k % 2 ORDER BY 1");
            assert_eq!(rows(&client, &sql).await, ["250000", "250500"]);
            assert!(mode == "hedge = always" || tasks_of(own).await[1] > own_before[1], "{own} under {mode}");
            assert_eq!(tasks_of(other).await, other_before, "{other} under {mode}");
        }
        // A hedge that has lost may yet start, and must not count against the next pool.
        cluster.down().await;
        cluster.up().await;
    }

    cluster.silt(&["scale", "0"]).await;
    let client = client_of(&cluster, "query-etl-2").await;
    assert_eq!(rows(&client, POOLS).await, ["etl|2"]);
    rows(&client, "DELETE FROM t WHERE k > 10").await;
    assert_eq!(rows(&client, "SELECT count(*) FROM t").await, ["10"]);
    check(&cluster.try_silt(&["scale", "--pool=etl", "0"]).await, false, "one query node must stay");
    check(&cluster.try_silt(&["scale", "--pool=Night Jobs", "1"]).await, false, "small letters");
    check(&cluster.try_silt(&["scale", "--pool=etl", "--role=delta", "3"]).await, false, "only query nodes");
    check(&cluster.try_silt(&["scale", "229"]).await, false, "only 228");
}

#[tokio::test]
async fn a_pool_warms_only_what_its_own_clients_read_and_remembers_that_with_no_nodes() {
    let options = ["--query-nodes=1", "--store=emulator", "--calm", NO_SPLITS];
    let (cluster, _) = fill_with_events(Cluster::with_room_for_pools(&options).await).await;
    cluster.silt(&["scale", "--pool=etl", "1"]).await;
    let (narrow, wide) =
        ("SELECT count(*) FROM events WHERE kind = 1", "SELECT count(*) FROM events WHERE sin(unread) > 0");
    for (node, sql) in [("query-1", narrow), ("query-etl-1", wide)] {
        let client = client_of(&cluster, node).await;
        eventually("the heat to be published", async || {
            rows(&client, sql).await;
            (cluster.metric(node, SHARE).await > 1e6).then_some(())
        })
        .await;
    }

    cluster.silt(&["scale", "--pool=etl", "0"]).await;
    cluster.kill("query-1").await;
    cluster.wipe("query-1");
    cluster.up().await;
    assert_eq!(rows(&cluster.client(0).await, POOLS).await, ["default|1"]);
    cluster.silt(&["scale", "--pool=etl", "1"]).await;
    // The narrow column takes a byte a row, and the wide one eight.
    for (node, sql, megabytes) in [("query-1", narrow, 1.0..5.0), ("query-etl-1", wide, 18.0..21.0)] {
        let share = cluster.metric(node, SHARE).await / 1e6;
        assert!(megabytes.contains(&share), "{node} has loaded {share} MB");
        assert_is_warm(&client_of(&cluster, node).await, sql).await;
    }
}
