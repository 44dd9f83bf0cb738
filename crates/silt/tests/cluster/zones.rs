//! Nodes of one zone may fail together, so copies are kept in different ones.

use crate::harness::{Cluster, eventually, rows, rows_with_retry};

const ZONES_OF_EACH_TABLET: &str = "SELECT DISTINCT count(*), count(DISTINCT zone)
    FROM silt.tablets JOIN silt.nodes ON name = node GROUP BY tablet";

#[tokio::test]
async fn nodes_are_dealt_among_zones_and_any_one_zone_can_be_lost() {
    // Only the log's own placement is at work here.
    let options = ["--zones=3", "--delta-nodes=5", "--query-nodes=3", "--set=fold.max_moves_per_node=0"];
    let cluster = Cluster::with(&options).await;
    let (client, nodes) = (cluster.client(0).await, cluster.status().await.nodes);
    let mut shown = Vec::from_iter(nodes.iter().map(|node| format!("{}|{}", node.name, node.zone.as_ref().unwrap())));
    shown.sort();
    assert_eq!(shown[..4], ["delta-1|zone-1", "delta-2|zone-2", "delta-3|zone-3", "delta-4|zone-1"]);
    let are_listed = async || rows(&client, "SELECT name, zone FROM silt.nodes ORDER BY name").await == shown;
    eventually("every node to be listed", async || are_listed().await.then_some(())).await;
    rows(&client, "CREATE TABLE t (k INT PRIMARY KEY, v INT) WITH (tablets = 16)").await;
    assert_eq!(rows(&client, ZONES_OF_EACH_TABLET).await, ["2|2"]);

    for zone in 1..=3 {
        for node in nodes.iter().filter(|node| node.zone == Some(format!("zone-{zone}"))) {
            cluster.kill(&node.name).await;
        }
        let client = cluster.client(zone % 3).await;
        rows_with_retry(&client, &format!("INSERT INTO t SELECT n, {zone} FROM generate_series(1, 1000) n")).await;
        assert_eq!(rows_with_retry(&client, "SELECT sum(v) FROM t").await, [format!("{zone}000")]);
        cluster.up().await;
    }
}

#[tokio::test]
async fn each_zone_gets_a_delta_node() {
    let cluster = Cluster::prepare(&["--zones=3"]).await;
    let refusal = cluster.try_silt(&["up", "--zones=3", "--delta-nodes=2"]).await;
    assert!(String::from_utf8_lossy(&refusal.stderr).contains("needs at least 3 delta nodes"));
    cluster.up().await;
    assert_eq!(cluster.status().await.nodes.iter().filter(|node| node.role == "delta").count(), 3);
}
