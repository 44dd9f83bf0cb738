//! A query that has queued reads an older snapshot than the one that its node has cached. If that cost more, a long queue
//! would keep itself long.

use crate::harness::{Cluster, rows};
use crate::scans::{NO_TOP_UPS, counters, fill};

#[tokio::test]
async fn queries_at_an_older_snapshot_share_one_read_of_its_bitmap_and_its_tombstones() {
    let cluster = Cluster::with(&["--query-nodes=1", "--set=fold.small_tablet_bytes=0", NO_TOP_UPS]).await;
    let (writer, old) = (cluster.client(0).await, cluster.client(0).await);
    rows(&writer, "CREATE TABLE t (k BIGINT PRIMARY KEY, v BIGINT, w TEXT) WITH (tablets = 1)").await;
    rows(&writer, "ALTER SYSTEM SET folding = off").await;
    fill(&writer, "t", 0..20_000).await;
    rows(&writer, "CHECKPOINT").await;
    // Writing these rows again reads nothing, so the node first meets the file's tombstones in its second bitmap.
    fill(&writer, "t", 0..10).await;
    rows(&writer, "CHECKPOINT").await;
    fill(&writer, "t", 10..20).await;
    rows(&old, "SET silt.reuse_aggregates = off; BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY").await;
    rows(&old, "SELECT count(*) FROM t").await;
    fill(&writer, "t", 20..30).await;
    rows(&writer, "CHECKPOINT").await;

    let sum = "SELECT count(*), sum(v) FROM t";
    assert_eq!(rows(&writer, sum).await, rows(&old, sum).await);
    for _ in 0..3 {
        let traffic = counters(&old, sum, ["store_bytes", "delta_bytes", "dead_rows_skipped"]).await;
        assert_eq!(traffic.map(|values| values.iter().sum::<f64>()), [0.0, 0.0, 20.0]);
    }
}
