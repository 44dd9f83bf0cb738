//! A delta node that runs, and is heard from, but cannot apply the log.

use std::sync::Arc;
use std::time::Duration;

use silt_core::catalog::{Catalog, MemberState};
use silt_core::{ColumnId, Value};
use silt_host::Disk;
use silt_log::Maintenance;
use tokio::time::{Instant, sleep, timeout};

use crate::harness::{Cluster, ClusterSettings, FaultModel, Table, Write, simulate};
use crate::scheduling::upserts;

const SECOND: Duration = Duration::from_secs(1);

fn state(catalog: &Catalog, name: &str) -> MemberState {
    catalog.members[&name.into()].state
}

fn holds_a_tablet(catalog: &Catalog, name: &str) -> bool {
    catalog.tablets.values().any(|tablet| tablet.replicas.contains(&name.into()))
}

async fn soon(cluster: &Cluster, what: &str, holds: impl Fn(&Catalog) -> bool) -> Arc<Catalog> {
    timeout(90 * SECOND, cluster.until(what, holds)).await.expect(what)
}

/// A table whose fold `delta-1` cannot swap in, because its disk is full.
async fn table_on_a_full_disk(cluster: &mut Cluster) -> Table {
    let mut table = Table::create(cluster, "t", false).await;
    table.write(cluster, &upserts(0..100)).await;
    cluster.machines.machine("delta-1").disk.fail_writes(true);
    cluster.fold_everything().await;
    table
}

#[test]
fn a_full_disk_holds_up_no_writer_and_its_node_comes_back_when_it_is_mended() {
    simulate(async {
        let mut settings = ClusterSettings::default();
        (settings.delta.budget_bytes, settings.fold.min_fold_bytes) = (1 << 20, 16 << 10);
        settings.fold.checkpoint_interval = 5 * SECOND;
        let mut cluster = Cluster::start(0, settings).await;
        let mut table = table_on_a_full_disk(&mut cluster).await;
        // These are several times the budget.
        for number in 0..150 {
            let written = timeout(60 * SECOND, table.write(&cluster, &upserts(0..500))).await;
            assert!(written.is_ok(), "write {number} is refused for good");
            sleep(SECOND / 2).await;
        }
        assert_eq!(state(&cluster.snapshot().await.catalog, "delta-1"), MemberState::Down);

        cluster.machines.machine("delta-1").disk.fail_writes(false);
        soon(&cluster, "it comes back", |catalog| state(catalog, "delta-1") == MemberState::Up).await;
        table.check(&cluster).await;
    });
}

#[test]
fn a_node_with_a_full_disk_loses_its_tablets_and_gets_none_back() {
    simulate(async {
        let mut cluster = Cluster::start(0, ClusterSettings::default()).await;
        let mut table = table_on_a_full_disk(&mut cluster).await;
        cluster.machines.start("delta-3");
        soon(&cluster, "its tablet moves", |catalog| !holds_a_tablet(catalog, "delta-1")).await;

        // With no tablets it has no work to be late with, but its disk is as full as before.
        for _ in 0..100 {
            table.write(&cluster, &upserts(0..10)).await;
            cluster.fold_everything().await;
            sleep(30 * SECOND).await;
            assert_eq!(state(&cluster.snapshot().await.catalog, "delta-1"), MemberState::Down);
        }
        cluster.machines.machine("delta-1").disk.fail_writes(false);
        soon(&cluster, "it comes back", |catalog| state(catalog, "delta-1") == MemberState::Up).await;
        table.check(&cluster).await;
    });
}

#[test]
fn a_read_does_not_wait_for_a_full_disk_and_the_budget_holds_when_no_replica_can_work() {
    simulate(async {
        let mut settings = ClusterSettings::default();
        settings.delta.budget_bytes = 1 << 20;
        let mut cluster = Cluster::start(0, settings).await;
        let mut table = table_on_a_full_disk(&mut cluster).await;
        soon(&cluster, "it says so", |catalog| state(catalog, "delta-1") != MemberState::Up).await;
        cluster.machines.kill("delta-2").await;

        let (snapshot, began) = (cluster.snapshot().await, Instant::now());
        let read = cluster.client.delta.describe(&snapshot.catalog, table.id, snapshot.lsn, &[]).await;
        assert!(read.is_err_and(|error| error.is_retry()) && began.elapsed() < 10 * SECOND);

        let flood = async {
            for _ in 0..150 {
                table.write(&cluster, &upserts(0..500)).await;
            }
        };
        assert!(timeout(120 * SECOND, flood).await.is_err(), "several times the budget was let in");
    });
}

#[test]
fn replicas_that_wait_for_the_store_are_not_up_and_are_not_lost() {
    simulate(async {
        let mut cluster = Cluster::start(0, ClusterSettings::default()).await;
        let mut table = Table::create(&cluster, "t", false).await;
        table.write(&cluster, &upserts(0..100)).await;
        // A moment of full disks keeps the index from both replicas until the store has gone away.
        let disks = ["delta-1", "delta-2"].map(|name| cluster.machines.machine(name).disk.clone());
        disks.iter().for_each(|disk| disk.fail_writes(true));
        let has_swapped = |catalog: &Catalog| catalog.tablets.values().all(|tablet| !tablet.files.is_empty());
        tokio::select! {
            biased;
            _ = cluster.until("the swap", has_swapped) => {}
            () = cluster.fold_everything() => {}
        }
        cluster.machines.bucket.set_weather(Some(FaultModel { refused: 1.0, unanswered: 0.0, late: 0.0 }));
        disks.iter().for_each(|disk| disk.fail_writes(false));
        cluster.machines.start("delta-3");

        sleep(300 * SECOND).await;
        let catalog = cluster.snapshot().await.catalog;
        assert_eq!(["delta-1", "delta-2"].map(|name| state(&catalog, name)), [MemberState::Starting; 2]);
        assert!(!holds_a_tablet(&catalog, "delta-3"));
        cluster.machines.bucket.set_weather(None);
        cluster.await_up().await;
        table.check(&cluster).await;
    });
}

#[test]
fn a_node_that_is_only_slow_stays_up() {
    simulate(async {
        let mut cluster = Cluster::start(0, ClusterSettings::default()).await;
        let mut table = Table::create(&cluster, "t", false).await;
        cluster.machines.machine("delta-1").quirks.lock().slowness = 60 * SECOND;
        for _ in 0..300 {
            table.write(&cluster, &upserts(0..10)).await;
            sleep(SECOND).await;
            assert_eq!(state(&cluster.snapshot().await.catalog, "delta-1"), MemberState::Up);
        }
    });
}

#[test]
fn a_node_that_starts_on_a_full_disk_removes_the_indexes_that_it_does_not_need() {
    simulate(async {
        let mut cluster = Cluster::start(0, ClusterSettings::default()).await;
        let mut table = Table::create(&cluster, "t", false).await;
        table.write(&cluster, &upserts(0..100)).await;
        cluster.machines.kill("delta-1").await;
        cluster.fold_everything().await;
        let disk = cluster.machines.machine("delta-1").disk.clone();
        disk.replace("index-stale", b"It takes up the room.").unwrap();
        disk.fail_writes(true);
        cluster.machines.start("delta-1");
        sleep(5 * SECOND).await;
        assert_eq!(disk.read("index-stale").unwrap(), None);
        disk.fail_writes(false);
        cluster.await_up().await;
    });
}

#[test]
fn a_node_that_catches_up_with_no_room_to_spill_is_down_until_it_has_room() {
    simulate(async {
        let mut settings = ClusterSettings::default();
        (settings.delta.chunk_memory_bytes, settings.delta.unspillable_bytes) = (16 << 10, 1 << 20);
        let mut cluster = Cluster::start(0, settings).await;
        let mut table = Table::create(&cluster, "t", false).await;
        cluster.client.log.propose(Maintenance::SetFolding(false)).await.unwrap();
        cluster.machines.kill("delta-1").await;
        for key in 0..30 {
            let values = [Value::Int(key), Value::Int(0), Value::Bytes(key.to_string().repeat(100_000).into())];
            table.write(&cluster, &[Write::Upsert((1..).map(ColumnId).zip(values).collect())]).await;
        }
        cluster.machines.machine("delta-1").disk.fail_writes(true);
        cluster.machines.start("delta-1");
        sleep(20 * SECOND).await;
        let catalog = cluster.snapshot().await.catalog;
        assert!(catalog.tablets.values().all(|tablet| tablet.files.is_empty()), "it has no index to fetch");
        assert_eq!(state(&catalog, "delta-1"), MemberState::Down);
        table.write(&cluster, &upserts(0..10)).await;

        cluster.machines.machine("delta-1").disk.fail_writes(false);
        cluster.await_up().await;
        cluster.machines.kill("delta-2").await;
        table.check(&cluster).await;
    });
}
