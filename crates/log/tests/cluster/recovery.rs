//! Nodes that come back with the wrong disk, or not at all.

use std::time::Duration;

use silt_core::catalog::MemberState;
use silt_core::{ErrorKind, Lsn};
use silt_host::Disk;
use silt_log::Feed;
use tokio::time::{Instant, sleep, timeout};

use crate::harness::*;

#[tokio::test(start_paused = true)]
async fn a_write_on_two_nodes_survives_one_being_rolled_back_while_the_other_is_away() {
    for wiped in [false, true] {
        let (mut cluster, client) = Cluster::start(1, tiny()).await;
        let [a, b, c] = cluster.roles().await;
        let old = if wiped { cluster.world.disk() } else { cluster.disks[b].copy() };
        cluster.cut(a, c);
        write(&client, 9).await;

        cluster.kill(a);
        cluster.kill(b);
        cluster.disks[b] = old;
        cluster.run(b);
        sleep(secs(20)).await;
        assert_eq!(cluster.leaders(), [0; 0], "only the node that is away has the write");
        assert!(!cluster.is_up(b));

        cluster.world.network.heal();
        cluster.run(a);
        cluster.all_up().await;
        assert_eq!(keys_after(&client, Lsn::ZERO).await, [9]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_below_its_floor_supports_no_candidate_that_lacks_what_it_lost() {
    let (mut cluster, client) = Cluster::start(2, tiny()).await;
    let [a, b, c] = cluster.roles().await;
    let old = cluster.disks[b].copy();
    cluster.cut(a, c);
    write(&client, 9).await;

    // A answers B's question, but cannot recover itself while it is cut off from C. So B has a floor and no leader.
    cluster.kill(a);
    cluster.kill(b);
    cluster.disks[b] = old;
    cluster.run(a);
    cluster.run(b);
    sleep(secs(20)).await;
    assert_eq!(cluster.leaders(), [0; 0]);

    cluster.world.network.heal();
    cluster.all_up().await;
    assert_eq!(keys_after(&client, Lsn::ZERO).await, [9]);
}

#[tokio::test(start_paused = true)]
async fn a_power_cut_everywhere_loses_nothing_and_needs_no_bucket() {
    let (mut cluster, client) = Cluster::start(3, tiny()).await;
    write(&client, 0).await;
    let checkpoint_lsn = checkpoint(&client).await.unwrap();
    for key in 1..=40 {
        write(&client, key).await;
    }
    sleep(secs(1)).await;
    (0..3).for_each(|index| cluster.kill(index));
    cluster.store = Cluster::blank(0, tiny()).store;
    (0..3).for_each(|index| cluster.run(index));
    cluster.all_up().await;
    assert_eq!(keys_after(&client, checkpoint_lsn).await, Vec::from_iter(1..=40));
    assert_eq!(client.follow(Lsn::ZERO).await.unwrap(), Feed::Truncated);
    assert_eq!(cluster.store.get_if_present(&silt_core::ObjectName::cluster()).await.unwrap(), None);
}

#[tokio::test(start_paused = true)]
async fn a_node_with_any_file_damaged_or_none_at_all_catches_up_and_serves_the_feed() {
    let (mut cluster, client) = Cluster::start(4, tiny()).await;
    write(&client, 0).await;
    let checkpoint_lsn = checkpoint(&client).await.unwrap();
    for key in 1..=20 {
        write(&client, key).await;
    }
    sleep(secs(1)).await;
    let ([_, victim, _], end) = (cluster.roles().await, client.snapshot().await.unwrap().lsn);
    let good = cluster.disks[victim].copy();
    for file in good.list().unwrap().into_iter().map(Some).chain([None]) {
        cluster.kill(victim);
        cluster.disks[victim] = file.as_ref().map_or_else(|| cluster.world.disk(), |_| good.copy());
        file.iter().for_each(|file| cluster.disks[victim].flip_bit(file, 9));
        cluster.run(victim);
        cluster.all_up().await;
        let own_copy = records(&cluster.client_of(victim).await, checkpoint_lsn, end).await;
        assert_eq!(keys(&own_copy), Vec::from_iter(1..=20), "with {file:?} damaged");
    }
}

#[tokio::test(start_paused = true)]
async fn three_empty_disks_over_an_existing_bucket_refuse_to_start() {
    let (mut cluster, _) = Cluster::start(5, tiny()).await;
    (0..3).for_each(|index| cluster.kill(index));
    cluster.disks = [(); 3].map(|()| cluster.world.disk());
    (0..3).for_each(|index| cluster.run(index));
    for process in cluster.nodes.iter_mut().flatten() {
        let error = timeout(secs(30), &mut process.task).await.unwrap().unwrap().unwrap_err();
        assert!(error.message.contains("refusing to start"), "{error}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_bootstrap_whose_put_landed_but_was_never_heard_of_is_picked_up() {
    let mut cluster = Cluster::blank(6, tiny());
    cluster.world.network.isolate(&cluster.addresses[0]);
    (0..3).for_each(|index| cluster.run(index));
    sleep(secs(1)).await;
    let marked = cluster.disks.each_ref().map(|disk| disk.copy());
    cluster.world.network.heal();
    cluster.all_up().await;
    let epoch = cluster.client("first").await.latest().catalog.epoch;

    (0..3).for_each(|index| cluster.kill(index));
    cluster.disks = marked;
    (0..3).for_each(|index| cluster.run(index));
    cluster.all_up().await;
    assert_eq!(cluster.client("second").await.latest().catalog.epoch, epoch);
}

#[tokio::test(start_paused = true)]
async fn every_node_can_be_replaced_at_a_new_address_even_while_the_old_one_lives() {
    let (mut cluster, client) = Cluster::start(7, tiny()).await;
    for index in 0..3 {
        let mut old = cluster.nodes[index].take().unwrap();
        (cluster.addresses[index], cluster.disks[index]) = (format!("new-{index}:1"), cluster.world.disk());
        cluster.run(index);
        for key in 0..10 {
            write(&client, 10 * index as u64 + key).await;
        }
        cluster.all_up().await;
        let error = timeout(secs(30), &mut old.task).await.unwrap().unwrap().unwrap_err();
        assert!(error.message.contains("replaced"), "{error}");
    }
    assert_eq!(keys_after(&client, Lsn::ZERO).await, Vec::from_iter(0..30));
    let moved =
        || client.latest().catalog.members.values().all(|it| it.rpc.starts_with("new") && it.state == MemberState::Up);
    eventually("the catalog to show it", moved).await;
}

#[tokio::test(start_paused = true)]
async fn a_failed_sync_is_never_acknowledged() {
    let (mut cluster, client) = Cluster::start(8, tiny()).await;
    let [_, b, c] = cluster.roles().await;
    cluster.kill(c);
    cluster.disks[b].fail_syncs(true);
    assert_eq!(client.commit(upsert(TABLE, [1])).await.unwrap_err().kind, ErrorKind::OutcomeUnknown);
    assert!((&mut cluster.nodes[b].as_mut().unwrap().task).await.unwrap().is_err());
    assert_eq!(client.commit(upsert(TABLE, [2])).await.unwrap_err().kind, ErrorKind::Retry);
}

#[tokio::test(start_paused = true)]
async fn losing_the_leader_in_any_way_stops_writes_and_snapshots_for_under_three_seconds() {
    for seed in 0..30 {
        let (mut cluster, client) = Cluster::start(seed, tiny()).await;
        let [leader, b, c] = cluster.roles().await;
        let (network, addresses) = (cluster.world.network.clone(), cluster.addresses.clone());
        match seed % 3 {
            0 => cluster.kill(leader),
            1 => network.isolate(&addresses[leader]),
            _ => [b, c].into_iter().for_each(|other| cluster.cut(leader, other)),
        }
        let began = Instant::now();
        let (_, snapshot) = tokio::join!(write(&client, 1), client.snapshot());
        snapshot.unwrap();
        assert!(began.elapsed() < Duration::from_secs(3), "seed {seed} took {:?}", began.elapsed());
    }
}

#[tokio::test(start_paused = true)]
async fn a_deposed_leader_gives_no_snapshot() {
    let (cluster, client) = Cluster::start(9, tiny()).await;
    let [leader, b, c] = cluster.roles().await;
    let stranded = cluster.client_of(leader).await;
    [b, c].into_iter().for_each(|other| cluster.cut(leader, other));
    write(&client, 1).await;
    assert!(stranded.snapshot().await.unwrap_err().is_retry());
}

#[tokio::test(start_paused = true)]
async fn a_leader_whose_disk_fails_gives_way() {
    let (cluster, client) = Cluster::start(10, tiny()).await;
    let [leader, ..] = cluster.roles().await;
    cluster.disks[leader].fail_syncs(true);
    write(&client, 1).await;
    assert!(!cluster.leaders().contains(&leader));
    assert_eq!(keys_after(&client, Lsn::ZERO).await, [1]);
}

#[tokio::test(start_paused = true)]
async fn one_voter_is_a_cluster_too() {
    let mut cluster = Cluster::blank(11, tiny());
    cluster.addresses = [(); 3].map(|()| "only:1".into());
    for _ in 0..2 {
        cluster.run(0);
        let client = cluster.client("client").await;
        sleep(secs(10)).await;
        let checkpoint_lsn = checkpoint(&client).await.unwrap();
        assert!(cluster.is_up(0) && client.snapshot().await.unwrap().lsn > checkpoint_lsn);
        cluster.kill(0);
    }
}

#[tokio::test(start_paused = true)]
async fn a_snapshot_that_a_partition_swallowed_is_soon_sent_again() {
    let (cluster, client) = Cluster::start(12, tiny()).await;
    let [leader, behind, _] = cluster.roles().await;
    cluster.cut(leader, behind);
    write(&client, 0).await;
    let checkpoint_lsn = checkpoint(&client).await.unwrap();
    sleep(secs(10)).await;
    cluster.world.network.heal();
    let end = write(&client, 1).await;
    sleep(secs(5)).await;
    let own_copy = cluster.client_of(behind).await;
    assert!(own_copy.latest().lsn >= end);
    assert_eq!(keys(&records(&own_copy, checkpoint_lsn, end).await), [1]);
}

#[tokio::test(start_paused = true)]
async fn a_wiped_node_does_not_restore_a_deposed_leader() {
    let (mut cluster, client) = Cluster::start(13, tiny()).await;
    let [a, b, c] = cluster.roles().await;
    let stranded = cluster.client_of(a).await;
    cluster.world.network.isolate(&cluster.addresses[a]);
    write(&client, 1).await;

    // Only B remembers the later term. It answers C's question, but cannot recover while it is cut off from A.
    cluster.kill(b);
    cluster.kill(c);
    cluster.disks[c] = cluster.world.disk();
    cluster.world.network.heal();
    cluster.cut(a, b);
    cluster.run(b);
    cluster.run(c);
    assert!(stranded.snapshot().await.unwrap_err().is_retry());
}

#[tokio::test(start_paused = true)]
async fn a_leader_that_has_been_replaced_commits_nothing_even_before_it_finds_out() {
    for seed in 0..5 {
        let (mut cluster, _) = Cluster::start(seed, tiny()).await;
        let [leader, ..] = cluster.roles().await;
        let stranded = cluster.client_of(leader).await;
        let _old = cluster.nodes[leader].take();
        (cluster.addresses[leader], cluster.disks[leader]) = ("new:1".into(), cluster.world.disk());
        cluster.run(leader);
        sleep(Duration::from_millis(100)).await;
        let outcome = timeout(Duration::from_millis(300), stranded.commit(upsert(TABLE, [1]))).await;
        assert!(outcome.is_err(), "seed {seed}: {outcome:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_leader_whose_heartbeats_arrive_but_whose_entries_do_not_gives_way() {
    for seed in 0..10 {
        let (cluster, client) = Cluster::start(seed, tiny()).await;
        let [leader, ..] = cluster.roles().await;
        cluster.world.network.cut_large_requests(&cluster.addresses[leader], 300);
        client.commit(upsert(TABLE, 0..100)).await.expect("it is resent to the next leader in time");
        sleep(secs(20)).await;
        assert!(!cluster.leaders().contains(&leader));
        assert_eq!(keys_after(&client, Lsn::ZERO).await, Vec::from_iter(0..100));
    }
}

#[tokio::test(start_paused = true)]
async fn it_goes_on_leading_if_the_others_could_not_elect_anyone() {
    let (mut cluster, client) = Cluster::start(14, tiny()).await;
    let [leader, away, _] = cluster.roles().await;
    cluster.kill(away);
    cluster.world.network.cut_large_requests(&cluster.addresses[leader], 300);
    let reads = async {
        for _ in 0..100 {
            sleep(Duration::from_millis(200)).await;
            timeout(Duration::from_millis(200), client.snapshot()).await.unwrap().unwrap();
        }
    };
    assert!(tokio::join!(biased; client.commit(upsert(TABLE, 0..100)), reads).0.is_err());
    cluster.world.network.heal();
    write(&client, 100).await;
}
