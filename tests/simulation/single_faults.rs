//! Faults staged by hand: those that random faults found, and those too rare to leave to chance.

use std::time::Duration;

use silt_core::catalog::Catalog;
use silt_core::{ColumnId, Value};
use silt_host::simulated::Lockstep;
use tokio::time::{sleep, timeout};

use crate::harness::{Cluster, ClusterSettings, LOG_NODES, Machines, Row, Table, Write};

const SECOND: Duration = Duration::from_secs(1);

/// On a cluster whose nodes can be paused, with one row in one table.
fn stage(settings: ClusterSettings, test: impl AsyncFnOnce(Cluster, Table)) {
    Lockstep::run(Duration::from_millis(2), async |lockstep| {
        let cluster = Cluster::on(Machines::new(0, settings, Some(lockstep))).await;
        let mut table = Table::create(&cluster, "t", false).await;
        table.write(&cluster, &[upsert(1)]).await;
        timeout(600 * SECOND, test(cluster, table)).await.expect("the test hangs");
    });
}

fn upsert(key: i64) -> Write {
    Write::Upsert(Row::from([(ColumnId(1), Value::Int(key))]))
}

/// As in etcd #20418. The read is waiting when it wakes, and it has yet to hear that it was deposed.
#[test]
fn a_leader_that_wakes_from_a_pause_gives_no_stale_snapshot() {
    stage(ClusterSettings::default(), async |mut cluster, mut table| {
        let (leader, network) = (cluster.leader().await, cluster.machines.world.network.clone());
        let stranded = cluster.machines.equip("stranded").connect().await.log;
        stranded.snapshot().await.unwrap();
        for other in LOG_NODES.into_iter().filter(|other| *other != leader) {
            network.cut(other, "stranded");
            network.cut_one_way(other, &leader);
        }
        let process = cluster.machines.process(&leader).unwrap();
        process.set_paused(true);
        table.write(&cluster, &[upsert(2)]).await;
        let written = cluster.snapshot().await.last_write(table.id);
        let wake = async {
            sleep(SECOND / 10).await;
            process.set_paused(false);
            sleep(SECOND).await;
            network.heal();
        };
        let (snapshot, ()) = futures::join!(stranded.snapshot(), wake);
        assert!(snapshot.unwrap().lsn >= written);
    });
}

#[test]
fn a_read_does_not_wait_for_a_silent_replica_once_the_other_is_back() {
    stage(ClusterSettings::default(), async |mut cluster, table| {
        let (snapshot, delta) = (cluster.snapshot().await, cluster.client.delta.clone());
        cluster.machines.process("delta-1").unwrap().set_paused(true);
        cluster.machines.kill("delta-2").await;
        let read = timeout(3 * SECOND, delta.describe(&snapshot.catalog, table.id, snapshot.lsn, &[]));
        let come_back = async {
            sleep(SECOND / 2).await;
            cluster.machines.start("delta-2");
        };
        futures::join!(read, come_back).0.expect("it is still waiting").unwrap();
    });
}

/// The runner can still be heard, so it is not thought down.
#[test]
fn a_job_whose_request_vanishes_is_soon_begun_again() {
    let mut settings = ClusterSettings::default();
    (settings.fold.min_fold_bytes, settings.fold.fold_interval) = (1, 5 * SECOND);
    stage(settings, async |cluster, _| {
        let (leader, network) = (cluster.leader().await, &cluster.machines.world.network);
        network.cut_one_way(&leader, "delta-1");
        cluster.until("a job begins", |catalog| !catalog.jobs.is_empty()).await;
        sleep(SECOND / 5).await;
        network.heal();
        let is_folded = |catalog: &Catalog| catalog.tablets.values().all(|tablet| !tablet.files.is_empty());
        let catalog = timeout(15 * SECOND, cluster.until("a fold", is_folded)).await.expect("it is still open");
        assert_eq!(catalog.next.job.0, 3, "the first job was to be lost");
    });
}

#[test]
fn refusals_do_not_lengthen_the_wait_for_a_checkpoint_request_that_vanishes() {
    let mut settings = ClusterSettings::default();
    (settings.fold.scheduler_interval, settings.fold.checkpoint_interval) = (SECOND / 10, 2 * SECOND);
    stage(settings, async |mut cluster, _| {
        let (leader, network) = (cluster.leader().await, cluster.machines.world.network.clone());
        for name in ["delta-1", "delta-2"] {
            cluster.machines.kill(name).await;
        }
        sleep(20 * SECOND).await;
        for name in ["delta-1", "delta-2"] {
            network.cut_one_way(&leader, name);
            cluster.machines.start(name);
        }
        sleep(4 * SECOND).await;
        assert!(cluster.snapshot().await.catalog.checkpoint.is_none());
        network.heal();
        let finished = cluster.until("a checkpoint", |catalog| catalog.checkpoint.is_some());
        timeout(15 * SECOND, finished).await.expect("the checkpoint is still open");
    });
}

/// After a power cut, every log node is like that for a while.
#[test]
fn a_delta_node_is_not_up_for_having_caught_up_with_a_log_node_that_lags() {
    stage(ClusterSettings::default(), async |mut cluster, mut table| {
        let (leader, network) = (cluster.leader().await, cluster.machines.world.network.clone());
        let laggard = LOG_NODES.into_iter().find(|node| *node != leader).unwrap();
        for other in LOG_NODES.into_iter().filter(|other| *other != laggard) {
            network.cut(other, laggard);
            network.cut(other, "delta-1");
        }
        table.write(&cluster, &[upsert(2)]).await;
        cluster.machines.restart("delta-1").await;
        sleep(10 * SECOND).await;
        assert!(!cluster.machines.delta_node("delta-1").unwrap().is_up());
        network.heal();
        cluster.await_up().await;
    });
}
