//! The rollups of a large table are spread over the nodes that a pool is to have, whichever of them starts first.

use crate::harness::{Cluster, eventually, rows, rows_with_retry};
use crate::rollup_upkeep::compare;

const VIEWS: usize = 12;

#[tokio::test(flavor = "multi_thread")]
async fn the_first_node_of_a_fleet_leaves_the_others_their_rollups() {
    let cluster = Cluster::with(&["--query-nodes=3", "--set=rosters.lost_after=1h"]).await;
    let client = cluster.client(0).await;
    rows(&client, "CREATE TABLE t (id INT PRIMARY KEY) WITH (tablets = 1)").await;
    rows_with_retry(&client, "INSERT INTO t SELECT generate_series(1, 1100000)").await;
    rows_with_retry(&client, "CHECKPOINT").await;
    let serving = "SELECT count(*) FROM silt.nodes WHERE duty = 'serving'";
    eventually("all to have a place", async || (rows(&client, serving).await == ["3"]).then_some(())).await;
    for node in ["query-1", "query-2", "query-3"] {
        cluster.kill(node).await;
    }
    cluster.start_node("query-1").await;
    cluster.wait_until_up("query-1").await;

    let client = cluster.client(0).await;
    let create =
        |at| format!("CREATE MATERIALIZED VIEW v{at} AS SELECT id % {} AS k, sum(id) FROM t GROUP BY 1;", at + 2);
    rows_with_retry(&client, &String::from_iter((0..VIEWS).map(create))).await;
    let ready = async || rows(&client, "SELECT name FROM silt.rollups WHERE state = 'ready'").await.len();
    eventually("some to be built", async || (ready().await > 0).then_some(())).await;
    for at in 0..VIEWS {
        compare(&client, &format!("v{at}")).await;
    }
    // Each has two homes among the three.
    let held = ready().await;
    assert!(held < VIEWS, "one node holds all {held}");

    cluster.up().await;
    for view in (0..VIEWS).map(|at| format!("v{at}")) {
        eventually(&format!("{view} to be used"), async || compare(&client, &view).await.then_some(())).await;
    }
}
