//! A delta node that runs, and is heard from, but cannot apply the log.

use std::sync::Arc;
use std::time::Duration;

use silt_core::catalog::{Catalog, MemberState};
use silt_core::{ColumnId, ErrorKind, NodeName, Value};
use silt_host::Disk;
use silt_log::{CommitRequest, Maintenance, Op};
use tokio::time::{Instant, sleep, timeout};

use crate::harness::{Cluster, ClusterSettings, FaultModel, Table, Write, batch, simulate};
use crate::scheduling::upserts;

const SECOND: Duration = Duration::from_secs(1);

fn state(catalog: &Catalog, name: &str) -> MemberState {
    catalog.members[&NodeName::from(name)].state
}

fn holds_a_tablet(catalog: &Catalog, name: &str) -> bool {
    catalog.tablets.values().any(|tablet| tablet.replicas.contains(&name.into()))
}

async fn soon(cluster: &Cluster, what: &str, holds: impl Fn(&Catalog) -> bool) -> Arc<Catalog> {
    timeout(90 * SECOND, cluster.until(what, holds)).await.expect(what)
}

fn wide_row(key: i64) -> Write {
    let values = [Value::Int(key), Value::Int(0), Value::Bytes(key.to_string().repeat(100_000).into())];
    Write::Upsert((1..).map(ColumnId).zip(values).collect())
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
        // A job that waited to hear of the full disks would not swap.
        let mut settings = ClusterSettings::default();
        settings.fold.index_timeout = std::time::Duration::ZERO;
        let mut cluster = Cluster::start(0, settings).await;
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
            table.write(&cluster, &[wide_row(key)]).await;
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

#[test]
fn a_restore_with_no_room_to_spill_stops_at_the_budget_and_goes_on_when_it_has_room() {
    simulate(async {
        let mut settings = ClusterSettings::default();
        (settings.delta.chunk_memory_bytes, settings.delta.unspillable_bytes) = (16 << 10, 1 << 20);
        settings.log.bootstrap.rules.chunk_rows = 1;
        let mut cluster = Cluster::start(0, settings).await;
        let mut table = Table::create(&cluster, "t", false).await;
        cluster.client.log.propose(Maintenance::SetFolding(false)).await.unwrap();
        for key in 10..90 {
            table.write(&cluster, &[wide_row(key)]).await;
        }
        let written = cluster.snapshot().await.lsn;
        soon(&cluster, "a checkpoint", |catalog| catalog.checkpoint.as_ref().is_some_and(|it| it.lsn >= written)).await;
        cluster.machines.kill("delta-1").await;
        cluster.machines.machine("delta-1").disk.fail_writes(true);
        cluster.machines.start("delta-1");
        for _ in 0..100 {
            sleep(SECOND).await;
            let held_bytes = cluster.machines.delta_node("delta-1").unwrap().used_bytes();
            assert!(held_bytes < 2 << 20, "it holds {held_bytes} bytes, of the 16 MB that there are");
            table.write(&cluster, &upserts(0..1)).await;
        }
        assert_eq!(state(&cluster.snapshot().await.catalog, "delta-1"), MemberState::Down);

        cluster.machines.machine("delta-1").disk.fail_writes(false);
        cluster.await_up().await;
        cluster.machines.kill("delta-2").await;
        table.check(&cluster).await;
    });
}

/// Twelve tables on four nodes, and the name of each of the two nodes that hold the first, which are made very slow.
async fn tables_of_which_some_lag(cluster: &mut Cluster) -> (Vec<Table>, Vec<NodeName>) {
    ["delta-3", "delta-4"].iter().for_each(|name| cluster.machines.start(name));
    cluster.await_up().await;
    let mut tables = Vec::new();
    for number in 0..12 {
        tables.push(Table::create(cluster, &format!("t{number}"), false).await);
    }
    let slow = replicas_of(&cluster.snapshot().await.catalog, &tables[0]);
    for name in &slow {
        cluster.machines.machine(name.as_str()).quirks.lock().slowness = 600 * SECOND;
    }
    (tables, slow)
}

fn replicas_of(catalog: &Catalog, table: &Table) -> Vec<NodeName> {
    catalog.tablets_of(&catalog.tables[&table.id]).next().unwrap().replicas.clone()
}

#[test]
fn tablets_whose_replicas_lag_keep_no_others_from_folding_and_a_checkpoint_names_them() {
    simulate(async {
        let mut settings = ClusterSettings::default();
        settings.fold.immediate_fold_bytes = 1;
        let mut cluster = Cluster::start(0, settings).await;
        let (mut tables, slow) = tables_of_which_some_lag(&mut cluster).await;
        let catalog = cluster.snapshot().await.catalog;
        let is_well = |table: &Table| replicas_of(&catalog, table).iter().all(|name| !slow.contains(name));
        let well = tables.iter().position(is_well).unwrap();
        tables[0].write(&cluster, &upserts(0..10)).await;
        sleep(40 * SECOND).await;

        tables[well].write(&cluster, &upserts(0..10)).await;
        let has_job = |catalog: &Catalog| catalog.next.job.0 > 1;
        timeout(10 * SECOND, cluster.until("a fold begins", has_job)).await.expect("no fold has begun");

        let id = tables[well].id;
        let has_folded = |catalog: &Catalog| catalog.tablets_of(&catalog.tables[&id]).all(|it| !it.files.is_empty());
        cluster.until("it is folded", has_folded).await;
        let error = timeout(60 * SECOND, cluster.client.log.fold_everything()).await.expect("it waits").unwrap_err();
        assert!(error.is_retry() && error.message.contains(slow[0].as_str()), "{error}");

        for name in &slow {
            cluster.machines.machine(name.as_str()).quirks.lock().slowness = Duration::ZERO;
        }
        sleep(600 * SECOND).await;
        cluster.fold_everything().await;
        tables[0].check(&cluster).await;
    });
}

#[test]
fn a_checkpoint_with_no_node_to_fold_says_so() {
    simulate(async {
        let cluster = Cluster::start(0, ClusterSettings::default()).await;
        Table::create(&cluster, "t", false).await.write(&cluster, &upserts(0..10)).await;
        ["delta-1", "delta-2"].iter().for_each(|name| cluster.machines.delta_node(name).unwrap().retire());
        sleep(5 * SECOND).await;
        let error = timeout(60 * SECOND, cluster.client.log.fold_everything()).await.expect("it waits").unwrap_err();
        assert!(error.is_retry() && error.message.contains("a delta node that is up"), "{error}");
    });
}

#[test]
fn the_budget_holds_for_a_tablet_whose_replicas_are_away_while_other_nodes_serve() {
    simulate(async {
        let mut settings = ClusterSettings::default();
        (settings.delta.budget_bytes, settings.fold.lost_after) = (1 << 20, 3600 * SECOND);
        let mut cluster = Cluster::start(0, settings).await;
        ["delta-3", "delta-4"].iter().for_each(|name| cluster.machines.start(name));
        cluster.await_up().await;
        let mut table = Table::create(&cluster, "t", false).await;
        let replicas = replicas_of(&cluster.snapshot().await.catalog, &table);
        for name in &replicas {
            cluster.machines.kill(name.as_str()).await;
        }
        sleep(10 * SECOND).await;

        let Cluster { client, machines, .. } = &mut cluster;
        let mut written_bytes = 0;
        for number in 0.. {
            let batch = batch(table.id, &table.model.schema, &upserts(number * 500..number * 500 + 500), None);
            written_bytes += batch.size_bytes();
            match client.log.commit(CommitRequest::of([Op::Write(batch)])).await {
                Ok(_) => assert!(written_bytes < 1 << 20, "more than the budget was let in"),
                Err(error) if error.kind == ErrorKind::OverBudget => break,
                Err(error) => panic!("{error}"),
            }
        }
        replicas.iter().for_each(|name| machines.start(name.as_str()));
        cluster.await_up().await;
        timeout(60 * SECOND, table.write(&cluster, &upserts(0..500))).await.expect("writes resume");
    });
}
