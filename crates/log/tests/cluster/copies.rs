//! Log nodes that start at new addresses, either as a copy of their cluster or to stay in it.

use silt_core::catalog::Role;
use silt_host::Cores;
use silt_host::simulated::MemoryDisk;
use silt_log::Report;
use tokio::time::sleep;

use crate::harness::{Cluster, eventually, member, secs, tiny};

/// The copy's nodes start one by one, and each is restarted once before the next comes.
#[tokio::test(start_paused = true)]
async fn a_copy_at_other_addresses_leaves_the_original_alone() {
    let (mut cluster, client) = Cluster::start(0, tiny()).await;
    (0..3).for_each(|index| cluster.kill(index));
    let copies = cluster.disks.each_ref().map(MemoryDisk::copy);
    (0..3).for_each(|index| cluster.run(index));
    cluster.all_up().await;

    let originals = std::mem::take(&mut cluster.nodes);
    let _disks = std::mem::replace(&mut cluster.disks, copies);
    cluster.addresses = [0, 1, 2].map(|index| format!("copy-{index}:1"));
    for index in 0..3 {
        cluster.run(index);
        sleep(secs(5)).await;
        cluster.kill(index);
        cluster.run(index);
        sleep(secs(5)).await;
    }
    cluster.all_up().await;
    assert!(originals.iter().flatten().all(|original| !original.task.is_finished()));
    let members = client.snapshot().await.unwrap().catalog.members.clone();
    assert!(members.values().all(|member| member.rpc.starts_with("log-")), "{members:?}");
}

/// Every node is given the first addresses, of which only one is left in the end.
#[tokio::test(start_paused = true)]
async fn one_voter_that_has_not_moved_is_enough_to_find_the_others() {
    let (mut cluster, client) = Cluster::start(0, tiny()).await;
    for index in 0..2 {
        cluster.kill(index);
        let moved = cluster.spawn(index, &format!("moved-{index}:1"), &cluster.disks[index], Cores::inline());
        cluster.nodes[index] = Some(moved);
        eventually("the node that has moved", || cluster.is_up(index)).await;
    }
    client.snapshot().await.unwrap();
}

/// The original's delta nodes would answer the copy's readers, with the original's rows.
#[tokio::test(start_paused = true)]
async fn no_snapshot_of_a_copy_has_an_address_of_the_original() {
    let (mut cluster, client) = Cluster::start(0, tiny()).await;
    sleep(secs(1)).await;
    for (name, role) in [("delta", Role::Delta), ("query", Role::Query)] {
        client.heartbeat(Report::new(member(name, role, &format!("{name}:1")))).await.unwrap();
    }
    (0..3).for_each(|index| cluster.kill(index));
    cluster.addresses = [0, 1, 2].map(|index| format!("copy-{index}:2"));
    (0..3).for_each(|index| cluster.run(index));

    let client = cluster.client("copy-client").await;
    let members = async || client.snapshot().await.unwrap().catalog.members.clone();
    let first = members().await;
    assert!(first.len() == 5 && first.values().all(|member| !member.rpc.ends_with(":1")), "{first:?}");
    client.heartbeat(Report::new(member("delta", Role::Delta, "delta:2"))).await.unwrap();
    sleep(secs(5)).await;
    assert_eq!(members().await.values().filter(|member| member.rpc.ends_with(":2")).count(), 4);
}
