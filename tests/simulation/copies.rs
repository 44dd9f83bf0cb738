//! Some nodes come to have a copy of the bucket. No row may go there alone, and the original must remain the cluster's store.

use std::sync::atomic::Ordering;
use std::time::Duration;

use itertools::Itertools;
use silt_log::Maintenance;
use tokio::time::{sleep, timeout};

use crate::harness::{Bucket, Cluster, ClusterSettings, Countdown, Table, simulate};
use crate::scheduling::upserts;

const SECOND: Duration = Duration::from_secs(1);
const NODES: [&str; 5] = ["log-1", "log-2", "log-3", "delta-1", "delta-2"];

async fn cluster_that_has_folded() -> (Cluster, Table) {
    let mut settings = ClusterSettings { has_wrong_stores: true, ..ClusterSettings::default() };
    settings.fold.checkpoint_interval = 2 * SECOND;
    let cluster = Cluster::start(0, settings).await;
    let mut table = Table::create(&cluster, "t", false).await;
    table.write(&cluster, &upserts(0..10)).await;
    cluster.fold_everything().await;
    sleep(10 * SECOND).await;
    (cluster, table)
}

async fn restart_on(cluster: &mut Cluster, names: &[&str], bucket: &Bucket, address: &'static str) {
    for name in names {
        cluster.machines.kill(name).await;
        let machine = cluster.machines.machine(name);
        machine.endpoint.lead_to(bucket);
        machine.store_address = address;
    }
    names.iter().for_each(|name| cluster.machines.start(name));
}

/// Every node goes back to the original, and the delta nodes have only what is in it.
async fn assert_original_is_whole(mut cluster: Cluster, mut table: Table) {
    let original = cluster.machines.bucket.clone();
    for name in ["delta-1", "delta-2"] {
        cluster.machines.machine(name).disk = cluster.machines.world.disk();
    }
    restart_on(&mut cluster, &NODES, &original, "bucket").await;
    cluster.await_up().await;
    table.check(&cluster).await;
    table.write(&cluster, &upserts(15..30)).await;
    cluster.fold_everything().await;
    table.check(&cluster).await;
    assert_eq!(NODES.map(|name| cluster.machines.refusal(name)), [None; 5]);
}

fn check_every_division(are_restarted: bool) {
    for strays in NODES.into_iter().powerset().filter(|strays| (1..NODES.len()).contains(&strays.len())) {
        println!("{strays:?}");
        simulate(async {
            let (mut cluster, mut table) = cluster_that_has_folded().await;
            let copy = cluster.machines.bucket.copy();
            match are_restarted {
                true => restart_on(&mut cluster, &strays, &copy, "copy").await,
                false => strays.iter().for_each(|name| cluster.machines.machine(name).endpoint.lead_to(&copy)),
            }
            table.write(&cluster, &upserts(5..20)).await;
            futures::join!(timeout(30 * SECOND, cluster.client.log.fold_everything()), sleep(30 * SECOND)).0.ok();
            let mut others = NODES.into_iter().filter(|name| !strays.contains(name));
            assert_eq!(others.find_map(|name| cluster.machines.refusal(name)), None);
            assert_original_is_whole(cluster, table).await;
        });
    }
}

#[test]
fn no_row_is_lost_whichever_endpoints_come_to_lead_to_a_fresh_copy() {
    check_every_division(false);
}

#[test]
fn no_row_is_lost_whichever_nodes_restart_on_a_fresh_copy() {
    check_every_division(true);
}

/// Every endpoint moves to an old copy after this many requests of a busy cluster. Returns how many marks were made until then.
async fn move_to_an_old_copy_after(requests: usize) -> u64 {
    let (mut cluster, mut table) = cluster_that_has_folded().await;
    let copy = cluster.machines.bucket.copy();
    for key in 0..3 {
        table.write(&cluster, &upserts(key..key + 1)).await;
        cluster.fold_everything().await;
        sleep(3 * SECOND).await;
    }
    let (first, countdown) = (cluster.snapshot().await.catalog.line.number, Countdown::new(requests.into()));
    for name in NODES {
        cluster.machines.machine(name).endpoint.lead_to_after(&copy, &countdown);
    }
    while countdown.load(Ordering::Relaxed) > 0 {
        table.write(&cluster, &upserts(5..20)).await;
        futures::join!(timeout(SECOND, cluster.client.log.fold_everything()), sleep(SECOND)).0.ok();
    }
    let moved = cluster.snapshot().await.catalog;
    table.write(&cluster, &upserts(10..25)).await;
    sleep(6 * SECOND).await;
    let last = cluster.client.log.latest().catalog.line.number;
    assert!(last <= moved.line.number + 1, "the copy passes for the store, if it is met after {requests} requests");
    assert_original_is_whole(cluster, table).await;
    moved.line.number - first
}

#[test]
fn an_old_copy_never_passes_for_the_store_whenever_the_endpoints_move() {
    // Between these marks come a fold, a checkpoint, renewals, and the deletion of old records.
    let has_made_marks = |&requests: &usize| simulate(move_to_an_old_copy_after(requests)) >= 3;
    assert!((0..2000).find(has_made_marks).is_some_and(|requests| requests > 20));
}

#[test]
fn a_node_stops_on_an_old_copy_and_on_an_empty_store() {
    for (is_empty, why) in [(false, "it is an old copy"), (true, "it does not hold this cluster")] {
        simulate(async {
            let (mut cluster, mut table) = cluster_that_has_folded().await;
            let wrong = if is_empty { Bucket::new(0) } else { cluster.machines.bucket.copy() };
            for key in 0..4 {
                table.write(&cluster, &upserts(key..key + 1)).await;
                sleep(3 * SECOND).await;
            }
            restart_on(&mut cluster, &["delta-2"], &wrong, "wrong").await;
            sleep(5 * SECOND).await;
            assert!(cluster.machines.refusal("delta-2").unwrap().message.starts_with(why));
            assert_original_is_whole(cluster, table).await;
        });
    }
}

#[test]
fn a_copy_that_every_node_is_given_becomes_the_store_only_if_it_is_whole() {
    for is_whole in [true, false] {
        simulate(async {
            let (mut cluster, mut table) = cluster_that_has_folded().await;
            let (copy, catalog) = (cluster.machines.bucket.copy(), cluster.snapshot().await.catalog);
            cluster.machines.machine("query-1").endpoint.lead_to(&copy);
            if !is_whole {
                cluster.client.store.delete(&Vec::from_iter(catalog.file_objects().take(1).cloned())).await.unwrap();
            }
            restart_on(&mut cluster, &NODES, &copy, "copy").await;
            cluster.snapshot().await;
            cluster.client.log.propose(Maintenance::SetFolding(false)).await.unwrap();
            table.write(&cluster, &upserts(5..20)).await;
            sleep(60 * SECOND).await;
            assert_eq!(cluster.snapshot().await.catalog.checkpoint != catalog.checkpoint, is_whole);
        });
    }
}
