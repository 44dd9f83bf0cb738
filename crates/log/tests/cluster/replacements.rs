//! Log nodes that are replaced while their old processes still run.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use silt_core::Lsn;
use silt_host::simulated::MemoryDisk;
use silt_host::{Cores, Disk};
use silt_log::{CommitDelay, LogSettings, Outcome};
use tokio::time::{sleep, timeout};

use crate::harness::*;
use crate::random_faults::{seeds, simulate_faults};

/// A node that the cluster has replaced.
pub struct OldNode {
    pub index: usize,
    pub address: String,
    pub disk: MemoryDisk,
    pub process: Option<Process>,
}

impl<const VOTERS: usize> Cluster<VOTERS> {
    /// Starts a node of the same name, on an empty disk at another address.
    pub fn replace(&mut self, index: usize, address: &str) -> OldNode {
        let address = std::mem::replace(&mut self.addresses[index], address.into());
        let disk = std::mem::replace(&mut self.disks[index], self.world.disk());
        let old = OldNode { index, address, disk, process: self.nodes[index].take() };
        self.run(index);
        old
    }
}

impl OldNode {
    /// As a supervisor would.
    pub fn restart(&mut self, cluster: &Cluster) {
        self.process = None;
        self.disk = self.disk.crash();
        self.process = Some(cluster.spawn(self.index, &self.address, &self.disk, Cores::inline()));
    }
}

#[tokio::test(start_paused = true)]
async fn a_replaced_node_that_was_still_starting_gives_no_second_majority() {
    for seed in 0..5 {
        let (mut cluster, _) = Cluster::start(seed, tiny()).await;
        let ([leader, replaced, follower], network) = (cluster.roles().await, cluster.world.network.clone());
        let (near, far) = (cluster.client_of(leader).await, cluster.client_of(follower).await);
        cluster.cut(leader, replaced);
        cluster.kill(replaced);
        cluster.run(replaced);
        sleep(secs(4)).await;
        network.isolate(&cluster.addresses[replaced]);
        let old = cluster.replace(replaced, "new:1");
        cluster.all_up().await;

        network.heal();
        for one in [&cluster.addresses[leader], &old.address, &format!("client-of-{leader}")] {
            for other in [&cluster.addresses[follower], "new:1", &format!("client-of-{follower}")] {
                network.cut(one, other);
            }
        }
        sleep(secs(5)).await;
        let outcomes = tokio::join!(near.commit(upsert(TABLE, [1])), far.commit(upsert(TABLE, [2])));
        assert!(matches!(outcomes, (Err(_), Ok(Outcome::Committed(_)))), "seed {seed}: {outcomes:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn the_answer_of_a_replaced_peer_is_no_floor() {
    for seed in 0..5 {
        let (mut cluster, client) = Cluster::start(seed, tiny()).await;
        let ([leader, replaced, behind], network) = (cluster.roles().await, cluster.world.network.clone());
        let join = cluster.addresses.clone();
        network.isolate(&join[replaced]);
        let _old = cluster.replace(replaced, "new:1");
        cluster.all_up().await;
        cluster.cut(behind, leader);
        cluster.cut(behind, replaced);
        write(&client, 9).await;
        drop(client);

        // The leader loses its disk. It hears the old process first, and then the node that is behind.
        cluster.kill(leader);
        cluster.disks[leader] = cluster.world.disk();
        let present = std::mem::replace(&mut cluster.addresses, join.clone());
        for cut_from_leader in [behind, replaced] {
            network.heal();
            network.isolate("new:1");
            network.cut(&join[behind], &join[replaced]);
            cluster.cut(leader, cut_from_leader);
            if cluster.nodes[leader].is_none() {
                cluster.run(leader);
            }
            sleep(secs(10)).await;
        }
        assert!(!cluster.is_up(leader), "seed {seed}: only the replacement has the write");

        cluster.addresses = present;
        network.heal();
        cluster.all_up().await;
        assert_eq!(keys_after(&cluster.client("fresh").await, Lsn::ZERO).await, [9]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_replaced_node_stays_out_however_often_it_is_restarted() {
    let (mut cluster, client) = Cluster::start(0, tiny()).await;
    cluster.kill(0);
    let mut old = cluster.replace(0, "new:1");
    cluster.all_up().await;
    for key in 0..3 {
        old.restart(&cluster);
        let error = old.process.as_mut().unwrap().end().await;
        assert!(error.contains("has been replaced"), "{error}");
        write(&client, key).await;
        assert!(cluster.is_up(0));
    }

    // The way back that its message names.
    old.disk.remove("identity").unwrap();
    old.disk = old.disk.copy();
    old.restart(&cluster);
    assert!(cluster.nodes[0].as_mut().unwrap().end().await.contains("has been replaced"));
    (cluster.addresses[0], cluster.nodes[0]) = (old.address, old.process);
    cluster.all_up().await;
    assert_eq!(keys_after(&client, Lsn::ZERO).await, [0, 1, 2]);
}

/// The leader's entry waits at a follower that has just started, behind a slow write of its vote. Meanwhile that follower
/// answers the leader's replacement. Each of its first writes is the slow one in turn.
#[tokio::test(start_paused = true)]
async fn what_a_replaced_leader_has_acknowledged_survives() {
    for (seed, slow_job) in (0..3).flat_map(|seed| (0..24).map(move |job| (seed, job))) {
        let (mut cluster, _) = Cluster::start(seed, LogSettings { election_timeout: secs(4), ..tiny() }).await;
        let ([leader, slow, behind], network) = (cluster.roles().await, cluster.world.network.clone());
        let client = cluster.client_of(leader).await;
        cluster.kill(slow);
        cluster.cut(leader, behind);
        let commit = tokio::spawn(async move { timeout(secs(3), client.commit(upsert(TABLE, [9]))).await });

        let jobs = Arc::new(AtomicUsize::new(0));
        let counter = jobs.clone();
        let delay = move || Duration::from_millis(400 * u64::from(counter.fetch_add(1, Ordering::Relaxed) == slow_job));
        let process = cluster.spawn(slow, &cluster.addresses[slow], &cluster.disks[slow], Cores::simulated(delay));
        cluster.nodes[slow] = Some(process);
        for _ in 0..100 {
            if jobs.load(Ordering::Relaxed) <= slow_job {
                sleep(Duration::from_millis(10)).await;
            }
        }
        sleep(Duration::from_millis(250)).await;
        let old = cluster.replace(leader, "new:1");
        sleep(Duration::from_millis(50)).await;
        cluster.cut(leader, slow);
        let outcome = commit.await.unwrap();

        drop(old);
        network.isolate(&cluster.addresses[slow]);
        sleep(secs(25)).await;
        network.heal();
        cluster.all_up().await;
        if let Ok(Ok(Outcome::Committed(_))) = outcome {
            let keys = keys_after(&cluster.client("fresh").await, Lsn::ZERO).await;
            assert_eq!(keys, [9], "seed {seed}, with job {slow_job} slow");
        }
    }
}

/// Replaces nodes, whose old processes go on and are restarted, among cuts, slow disks, lost disks and failed syncs.
async fn replace_things(cluster: &mut Cluster) {
    let (random, network) = (cluster.world.random.clone(), cluster.world.network.clone());
    let below = |bound: usize| random.next_u64() as usize % bound;
    let mut old_nodes = Vec::<OldNode>::new();
    // No second disk is lost until the first one's node is up.
    let mut lost = None;
    for step in 0..=60 {
        let node = cluster.leaders().first().copied().filter(|_| below(2) == 0).unwrap_or(below(3));
        let recent = old_nodes.iter().rev().take(2).map(|old| &old.address);
        let addresses = Vec::from_iter(cluster.addresses.iter().chain(recent).cloned());
        let anyone = || &addresses[below(addresses.len())];
        lost = lost.filter(|&index| !cluster.is_up(index));
        match below(14) {
            _ if step == 60 => network.heal(),
            0 => cluster.kill(node),
            1 => (0..3).for_each(|index| cluster.kill(index)),
            2..=4 if lost.is_none() => {
                if below(2) == 0 {
                    network.isolate(&cluster.addresses[node]);
                }
                old_nodes.push(cluster.replace(node, &format!("new-{step}:1")));
                lost = Some(node);
            }
            5 if lost.is_none() => {
                cluster.kill(node);
                let (disk, files) = (&cluster.disks[node], cluster.disks[node].list().unwrap());
                match files.get(below(2 * files.len() + 1)) {
                    Some(file) => disk.flip_bit(file, below(disk.read(file).unwrap().unwrap().len() + 1)),
                    None => cluster.disks[node] = cluster.world.disk(),
                }
                lost = Some(node);
            }
            6 => network.cut(&cluster.addresses[node], anyone()),
            7 => network.cut_one_way(anyone(), anyone()),
            8 => {
                network.heal();
                let (one, other): (Vec<_>, Vec<_>) = addresses.iter().partition(|_| below(2) == 0);
                one.iter().for_each(|one| other.iter().for_each(|other| network.cut(one, other)));
            }
            9 => old_nodes.last_mut().into_iter().for_each(|old| old.restart(cluster)),
            10 => cluster.disks.iter().filter(|_| below(3) > 0).for_each(|disk| disk.fail_writeback(true)),
            _ => network.heal(),
        }
        sleep(Duration::from_millis(below(2500) as u64)).await;
        cluster.disks.iter().for_each(|disk| disk.fail_writeback(false));
        sleep(Duration::from_millis(if step == 60 { 3000 } else { 10 })).await;
        for index in (0..3).filter(|_| step == 60 || below(4) > 0) {
            if let Some(mut process) = cluster.nodes[index].take_if(|process| process.task.is_finished()) {
                let error = process.end().await;
                assert!(error.contains("disk"), "a node stopped by itself: {error}");
            }
            if cluster.nodes[index].is_none() {
                let random = random.clone();
                let delay = move || Duration::from_millis(if random.next_u64().is_multiple_of(50) { 300 } else { 0 });
                let (address, disk) = (&cluster.addresses[index], &cluster.disks[index]);
                cluster.nodes[index] = Some(cluster.spawn(index, address, disk, Cores::simulated(delay)));
            }
        }
    }
}

#[test]
fn no_acknowledged_write_is_lost_among_replacements() {
    seeds().for_each(|seed| drop(simulate_faults(seed, replace_things, CommitDelay::Off)));
}
