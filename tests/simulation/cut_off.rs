//! One delta node cannot reach the store, and the others do its share of the folds and checkpoints.

use std::sync::atomic::Ordering;
use std::time::Duration;

use tokio::time::{sleep, timeout};

use crate::harness::{Cluster, ClusterSettings, Table, simulate};
use crate::scheduling::{assert_comes_to_rest, upserts};

const SECOND: Duration = Duration::from_secs(1);

#[test]
fn folds_and_checkpoints_pass_over_a_delta_node_that_cannot_reach_the_store() {
    for name in ["delta-1", "delta-2"] {
        simulate(async {
            let mut cluster = Cluster::start(0, ClusterSettings::default()).await;
            let mut table = Table::create(&cluster, "t", false).await;
            let is_cut_off = cluster.machines.machine(name).is_cut_off_from_store.clone();
            is_cut_off.store(true, Ordering::Relaxed);
            // The node must first find out.
            for (round, allowed) in (0..).zip([30 * SECOND, 5 * SECOND, 5 * SECOND]) {
                table.write(&cluster, &upserts(round * 10..round * 10 + 20)).await;
                timeout(allowed, cluster.client.log.fold_everything()).await.expect(name).unwrap();
                let folded_at = cluster.snapshot().await.lsn;
                sleep(40 * SECOND).await;
                assert!(cluster.snapshot().await.catalog.checkpoint.as_ref().is_some_and(|it| it.lsn >= folded_at));
            }

            // It takes its share again once its link is mended.
            is_cut_off.store(false, Ordering::Relaxed);
            sleep(30 * SECOND).await;
            cluster.machines.kill(if name == "delta-1" { "delta-2" } else { "delta-1" }).await;
            table.write(&cluster, &upserts(0..100)).await;
            assert_comes_to_rest(&cluster).await;
        });
    }
}
