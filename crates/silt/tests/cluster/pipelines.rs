//! Writes that a client sends together share their round trips, and still mean what they would one at a time.

use crate::harness::{Cluster, rows};

const SNAPSHOTS: &str = "silt_log_snapshot_seconds_count";

#[tokio::test]
async fn writes_that_arrive_together_share_a_snapshot() {
    let cluster = Cluster::start().await;
    let client = cluster.client(0).await;
    rows(&client, "CREATE TABLE t (id INT PRIMARY KEY)").await;
    let before = cluster.metric("query-1", SNAPSHOTS).await;
    rows(&client, &String::from_iter((0..2000).map(|id| format!("INSERT INTO t VALUES ({id});")))).await;
    assert_eq!(rows(&client, "SELECT count(*) FROM t").await, ["2000"]);
    let snapshots = cluster.metric("query-1", SNAPSHOTS).await - before;
    assert!((1.0..500.0).contains(&snapshots), "{snapshots}");
}
