//! Nodes that restart while another has long been away.

use std::time::Duration;

use itertools::iproduct;
use silt_core::{Lsn, ObjectName};
use silt_log::{CommitDelay, LogClient};
use tokio::time::{Instant, sleep};

use crate::harness::*;
use crate::random_faults::{seeds, simulate_faults};

const MINUTE: Duration = Duration::from_secs(60);
const FOR_EVER: Duration = Duration::from_secs(86_400);

impl<const VOTERS: usize> Cluster<VOTERS> {
    fn isolate(&self, index: usize) {
        self.world.network.isolate(&self.addresses[index]);
    }

    fn isolate_only(&self, index: usize) {
        self.world.network.heal();
        self.isolate(index);
    }

    async fn revocations(&self) -> usize {
        self.store.list(&"revoked".into()).await.unwrap().len()
    }

    /// Restarts each of these as soon as the one before is up: on its own disk, on an old one, and on an empty one.
    async fn restart_in_turn(&mut self, client: &LogClient, nodes: &[usize]) {
        let old = self.disks.each_ref().map(|disk| disk.copy());
        for (key, (disk, &node)) in (0..).zip(iproduct!(["own", "old", "empty"], nodes)) {
            write(client, key).await;
            self.kill(node);
            match disk {
                "old" => self.disks[node] = old[node].copy(),
                "empty" => self.disks[node] = self.world.disk(),
                _ => {}
            }
            self.run(node);
            let began = Instant::now();
            eventually("the node that has restarted", || self.is_up(node)).await;
            assert_eq!(keys_after(client, Lsn::ZERO).await, Vec::from_iter(0..=key));
            assert!(began.elapsed() < secs(10), "on its {disk} disk, it took {:?}", began.elapsed());
        }
    }
}

#[tokio::test(start_paused = true)]
async fn with_one_node_away_for_a_minute_the_others_restart_in_turn_on_any_disk() {
    for (seed, role, is_killed) in iproduct!(0..3, [0, 1], [false, true]) {
        let (mut cluster, client) = Cluster::start(seed, tiny()).await;
        let away = cluster.roles().await[role];
        if is_killed {
            cluster.kill(away)
        } else {
            cluster.isolate(away)
        }
        sleep(MINUTE).await;
        cluster.restart_in_turn(&client, &[(away + 1) % 3, (away + 2) % 3]).await;

        cluster.kill(away);
        cluster.world.network.heal();
        cluster.run(away);
        cluster.all_up().await;
        assert_eq!(cluster.revocations().await, 0);
    }
}

#[tokio::test(start_paused = true)]
async fn so_do_three_of_five_whether_the_two_left_together_or_not() {
    for between in [Duration::ZERO, MINUTE] {
        let (mut cluster, client) = Cluster::<5>::start_of_any_size(0, tiny()).await;
        let [first, second, rest @ ..] = cluster.roles().await;
        cluster.isolate(first);
        sleep(between).await;
        cluster.isolate(second);
        sleep(MINUTE).await;
        cluster.restart_in_turn(&client, &rest).await;
    }
}

#[tokio::test(start_paused = true)]
async fn the_absent_node_returns_or_is_replaced_without_the_store() {
    for is_replaced in [false, true] {
        let (mut cluster, client) = Cluster::start(0, tiny()).await;
        cluster.set_store_delay(FOR_EVER);
        let [leader, away, _] = cluster.roles().await;
        cluster.kill(away);
        sleep(MINUTE).await;
        if is_replaced {
            drop(cluster.replace(away, "new:1"))
        } else {
            cluster.run(away)
        }
        cluster.all_up().await;
        cluster.kill(leader);
        write(&client, 1).await;
    }
}

#[tokio::test(start_paused = true)]
async fn if_one_node_returns_just_as_another_is_lost_writes_stop_for_under_three_seconds() {
    for seed in 0..20 {
        let (cluster, client) = Cluster::start(seed, tiny()).await;
        cluster.isolate(0);
        sleep(MINUTE).await;
        cluster.isolate_only(1);
        let began = Instant::now();
        write(&client, 1).await;
        assert!(began.elapsed() < secs(3), "seed {seed} took {:?}", began.elapsed());
        assert_eq!(cluster.revocations().await, 1);
    }
}

/// B pledges to ignore A, ends that pledge, and commits a write with A. Then A stops, and B has its disk from the time of the pledge.
#[tokio::test(start_paused = true)]
async fn a_pledge_that_has_ended_lets_no_old_disk_in() {
    let stores = ["the right one", "an empty one", "an old copy", "away"];
    for (is_revoked, store) in iproduct!([false, true], stores) {
        let (mut cluster, _) = Cluster::start(0, tiny()).await;
        let ([a, b, c], right_store) = (cluster.roles().await, cluster.store.clone());
        cluster.isolate(a);
        sleep(MINUTE).await;
        let old = cluster.disks[b].copy();
        if !is_revoked {
            // Only B can ask C, so that C hears of the end in no other way.
            cluster.world.network.heal();
            cluster.world.network.cut_large_requests(&cluster.addresses[c], 0);
            sleep(secs(5)).await;
        }
        cluster.isolate_only(c);
        write(&cluster.client("writer").await, 9).await;
        assert!(!is_revoked || cluster.revocations().await == 1);

        cluster.kill(a);
        cluster.kill(b);
        cluster.world.network.heal();
        cluster.disks[b] = old;
        if matches!(store, "an empty one" | "an old copy") {
            cluster.store = Cluster::blank(0, tiny()).store;
        }
        if store == "an old copy" {
            let name = ObjectName::cluster();
            cluster.store.put(&name, right_store.get(&name).await.unwrap()).await.unwrap();
        }
        if store == "away" {
            cluster.set_store_delay(FOR_EVER);
        }
        cluster.run(b);
        sleep(MINUTE).await;
        assert!(!cluster.is_up(b), "only A has the write, and the store is {store}");

        cluster.set_store_delay(Duration::ZERO);
        cluster.store = right_store;
        cluster.run(a);
        cluster.all_up().await;
        assert_eq!(keys_after(&cluster.client("fresh").await, Lsn::ZERO).await, [9]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_holds_to_its_pledge_while_neither_its_partner_nor_the_store_answers() {
    let (cluster, client) = Cluster::start(0, tiny()).await;
    cluster.isolate(0);
    sleep(MINUTE).await;
    cluster.set_store_delay(FOR_EVER);
    cluster.isolate_only(1);
    sleep(secs(5)).await;
    assert!(client.commit(upsert(TABLE, [1])).await.is_err());
    cluster.set_store_delay(Duration::ZERO);
    write(&client, 2).await;
}

#[tokio::test(start_paused = true)]
async fn a_partner_that_lacks_what_the_absent_node_has_does_not_answer_for_it() {
    let (mut cluster, client) = Cluster::start(0, tiny()).await;
    let [b, a, c] = cluster.roles().await;
    let old = cluster.disks[b].copy();
    cluster.isolate(c);
    client.commit(upsert(TABLE, 0..100)).await.unwrap();
    drop(client);
    cluster.kill(a);
    sleep(secs(1)).await;
    cluster.world.network.heal();
    cluster.world.network.cut_large_requests(&cluster.addresses[b], 300);
    sleep(MINUTE).await;

    cluster.kill(b);
    cluster.disks[b] = old;
    cluster.world.network.heal();
    cluster.run(b);
    sleep(MINUTE).await;
    cluster.run(a);
    cluster.all_up().await;
    assert_eq!(keys_after(&cluster.client("fresh").await, Lsn::ZERO).await, Vec::from_iter(0..100));
}

/// C is replaced, and its old process still keeps B's pledge. B then has a disk that knows nothing of the replacement.
#[tokio::test(start_paused = true)]
async fn a_replaced_partner_that_still_runs_lets_no_old_disk_in() {
    for is_starting in [false, true] {
        let (mut cluster, _) = Cluster::start(0, tiny()).await;
        let ([c, a, b], first_addresses) = (cluster.roles().await, cluster.addresses.clone());
        // A keeps up through C, and makes no pledge of its own, so it could go on with C's replacement.
        let usual = std::mem::replace(&mut cluster.settings.pledge_after, FOR_EVER);
        cluster.kill(a);
        cluster.run(a);
        cluster.all_up().await;
        cluster.settings.pledge_after = usual;
        cluster.cut(a, b);
        sleep(MINUTE).await;
        let old = cluster.disks[b].copy();
        cluster.set_store_delay(FOR_EVER);
        cluster.isolate_only(c);
        if is_starting {
            cluster.kill(b);
            cluster.run(b);
        }
        let _old_c = cluster.replace(c, "new:1");
        sleep(MINUTE).await;
        assert!(!cluster.is_up(c), "B cannot revoke its pledge yet");
        cluster.set_store_delay(Duration::ZERO);
        cluster.all_up().await;
        write(&cluster.client("writer").await, 9).await;

        cluster.kill(b);
        cluster.isolate_only(a);
        cluster.isolate(c);
        (cluster.disks[b], cluster.addresses) = (old, first_addresses);
        cluster.run(b);
        sleep(MINUTE).await;
        assert!(!cluster.is_up(b), "it would make a second majority");
    }
}

#[tokio::test(start_paused = true)]
async fn a_replacement_cannot_use_the_pledge_of_the_node_that_it_replaces() {
    let (mut cluster, client) = Cluster::start(0, tiny()).await;
    cluster.isolate(0);
    sleep(MINUTE).await;
    cluster.isolate(1);
    let _old = cluster.replace(1, "new:1");
    sleep(MINUTE).await;
    assert!(!cluster.is_up(1), "the old process could still revoke it, and go on with the absent node");
    cluster.world.network.heal();
    cluster.all_up().await;
    write(&client, 1).await;
}

#[tokio::test(start_paused = true)]
async fn a_cluster_that_stopped_under_pledges_starts_without_the_store_or_at_new_addresses() {
    for is_moved in [false, true] {
        let (mut cluster, client) = Cluster::start(0, tiny()).await;
        cluster.kill(0);
        sleep(MINUTE).await;
        write(&client, 1).await;
        (0..3).for_each(|index| cluster.kill(index));
        if is_moved {
            cluster.addresses = [0, 1, 2].map(|index| format!("moved-{index}:1"));
        } else {
            cluster.set_store_delay(FOR_EVER);
        }
        (0..3).for_each(|index| cluster.run(index));
        cluster.all_up().await;
        assert_eq!(keys_after(&cluster.client("fresh").await, Lsn::ZERO).await, [1]);
    }
}

/// Some minority is nearly always cut off, often for long enough that pledges are made. Meanwhile the others restart, lose their disks
/// and are replaced, and the store comes and goes.
async fn take_turns_away<const VOTERS: usize>(cluster: &mut Cluster<VOTERS>) {
    let (random, network) = (cluster.world.random.clone(), cluster.world.network.clone());
    let below = |bound: usize| random.next_u64() as usize % bound;
    cluster.settings.pledge_after = Duration::ZERO;
    (0..VOTERS).for_each(|index| cluster.kill(index));
    (0..VOTERS).for_each(|index| cluster.run(index));
    cluster.all_up().await;
    let mut copies = cluster.disks.each_ref().map(|disk| disk.copy());
    let (mut lost, mut old_nodes) = (None, Vec::new());
    for step in 0..30 {
        let node = below(VOTERS);
        lost = lost.filter(|&index| !cluster.is_up(index));
        if below(3) > 0 {
            network.heal();
            (0..VOTERS / 2).filter(|_| below(4) > 0).for_each(|_| cluster.isolate(below(VOTERS)));
        }
        match below(12) {
            0 => cluster.kill(node),
            1..=3 if lost.is_none() => {
                cluster.kill(node);
                cluster.disks[node] = if below(3) > 0 { copies[node].copy() } else { cluster.world.disk() };
                lost = Some(node);
            }
            4 if lost.is_none() => {
                cluster.isolate(node);
                old_nodes.push(cluster.replace(node, &format!("new-{step}:1")));
                (copies[node], lost) = (cluster.world.disk(), Some(node));
            }
            5 => cluster.set_store_delay(Duration::from_millis([0, 0, 400, 60_000][below(4)])),
            6 => network.set_loss([0.0, 0.05][below(2)]),
            7 => network.set_max_delay(Duration::from_millis([1, 5, 150][below(3)])),
            8 if lost.is_none() => copies = cluster.disks.each_ref().map(|disk| disk.copy()),
            _ => {}
        }
        if cluster.nodes[node].is_none() {
            cluster.run(node);
        }
        sleep(Duration::from_millis(below(9000) as u64)).await;
    }
    network.heal();
    network.set_loss(0.0);
    network.set_max_delay(Duration::from_millis(2));
    cluster.set_store_delay(Duration::ZERO);
}

#[test]
fn no_acknowledged_write_is_lost_among_pledges() {
    seeds().for_each(|seed| drop(simulate_faults(seed, take_turns_away::<3>, CommitDelay::Off)));
}

#[test]
fn no_acknowledged_write_is_lost_among_the_pledges_of_five() {
    seeds().for_each(|seed| drop(simulate_faults(seed, take_turns_away::<5>, CommitDelay::Off)));
}
