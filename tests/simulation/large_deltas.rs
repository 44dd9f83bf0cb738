//! A delta that has grown far past the size of one fold.

use std::time::Duration;

use itertools::Itertools;
use silt_core::catalog::FoldScope;
use silt_log::Maintenance;
use tokio::time::sleep;

use crate::harness::{Cluster, ClusterSettings, Table, simulate};
use crate::scheduling::{assert_comes_to_rest, upserts};

const ROWS: i64 = 40_000;

/// A table whose one tablet has about a dozen steps' worth of delta, and whose folding has just been turned on.
async fn with_backlog(mut settings: ClusterSettings) -> (Cluster, Table) {
    settings.log.bootstrap.rules.chunk_rows = 500;
    (settings.fold.max_fold_bytes, settings.fold.immediate_fold_bytes) = (200_000, 1);
    (settings.fold.small_tablet_bytes, settings.fold.horizon_lag) = (0, Duration::from_millis(300));
    settings.fold.split_changes_per_second = f64::MAX;
    let cluster = Cluster::start(0, settings).await;
    let mut table = Table::create(&cluster, "t", false).await;
    cluster.client.log.propose(Maintenance::SetFolding(false)).await.unwrap();
    table.write(&cluster, &upserts(0..ROWS)).await;
    cluster.machines.set_store_latency(Duration::from_millis(400));
    cluster.client.log.propose(Maintenance::SetFolding(true)).await.unwrap();
    (cluster, table)
}

#[test]
fn the_budget_is_freed_as_the_folds_go() {
    simulate(async {
        let (cluster, table) = with_backlog(ClusterSettings::default()).await;
        let mut used_bytes = Vec::new();
        for _ in 0..600 {
            let snapshot = cluster.snapshot().await;
            let stats = cluster.client.delta.stats(&snapshot.catalog, snapshot.lsn).await;
            used_bytes.extend(stats.values().map(|stats| stats.delta_bytes + stats.retained_bytes));
            sleep(Duration::from_millis(100)).await;
        }
        let quarters = used_bytes.iter().map(|bytes| (4 * bytes).div_ceil(used_bytes[0]).min(4));
        assert_eq!(quarters.dedup().collect_vec(), [4, 3, 2, 1, 0]);
        table.check(&cluster).await;
        assert_comes_to_rest(&cluster).await;
    });
}

#[test]
fn a_split_and_a_checkpoint_end_although_writes_outrun_the_steps() {
    for splits in [true, false] {
        simulate(async {
            let mut settings = ClusterSettings::default();
            (settings.fold.split_rows, settings.fold.max_tablets) =
                if splits { (1000, 8) } else { (u64::MAX / 1024, 1) };
            let (cluster, mut table) = with_backlog(settings).await;
            let is_step = |job: &std::sync::Arc<silt_core::catalog::Job>| job.scope != FoldScope::All;
            cluster.until("a step begins", |catalog| catalog.jobs.values().any(is_step)).await;
            let write = async {
                for round in 0..300 {
                    let first = round * 2000 % ROWS;
                    table.write(&cluster, &upserts(first..first + 2000)).await;
                    sleep(Duration::from_millis(150)).await;
                }
            };
            tokio::select! {
                biased;
                () = write => panic!("it was starved"),
                _ = cluster.until("the split ends", |catalog| catalog.tablets.len() > 1), if splits => {}
                () = cluster.fold_everything(), if !splits => {}
            }
            table.check(&cluster).await;
        });
    }
}
