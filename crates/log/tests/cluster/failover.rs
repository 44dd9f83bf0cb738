//! How soon a lost leader is replaced, and that a healthy one is not.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use silt_host::{Cores, Random};
use silt_log::{LogClient, LogSettings};
use tokio::time::{Instant, sleep};

use crate::harness::*;

/// The longest that a write and a snapshot wait, over many seeds.
async fn longest_wait<const VOTERS: usize>(fault: impl Fn(&mut Cluster<VOTERS>, [usize; VOTERS])) -> Duration {
    let mut longest = Duration::ZERO;
    for seed in 0..30 {
        let (mut cluster, client) = Cluster::start_of_any_size(seed, tiny()).await;
        let breaking = async {
            sleep(Duration::from_millis(200 + 7 * seed)).await;
            let roles = cluster.roles().await;
            fault(&mut cluster, roles);
        };
        let working = async {
            for key in 0..100 {
                let began = Instant::now();
                tokio::join!(biased; write(&client, key), client.snapshot()).1.unwrap();
                longest = longest.max(began.elapsed());
            }
        };
        tokio::join!(biased; breaking, working);
    }
    longest
}

#[tokio::test(start_paused = true)]
async fn a_leader_that_is_killed_is_replaced_at_once_even_if_it_is_restarted() {
    for is_restarted in [false, true] {
        let longest = longest_wait(|cluster, [leader, _, _]| {
            cluster.kill(leader);
            if is_restarted {
                cluster.run(leader);
            }
        });
        let longest = longest.await;
        assert!(longest < Duration::from_millis(250), "{longest:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_leader_that_is_cut_off_is_replaced_in_about_a_second() {
    let longest = longest_wait(|it, [leader, _, _]| it.world.network.isolate(&it.addresses[leader])).await;
    assert!(longest < Duration::from_millis(1150), "{longest:?}");
    let two_of_five = |it: &mut Cluster<5>, roles: [usize; 5]| {
        roles[..2].iter().for_each(|&node| it.world.network.isolate(&it.addresses[node]));
    };
    let longest = longest_wait(two_of_five).await;
    assert!(longest < Duration::from_millis(1500), "{longest:?}");
}

#[tokio::test(start_paused = true)]
async fn broken_connections_and_a_follower_that_is_cut_off_bring_no_election() {
    for seed in 0..5 {
        let (cluster, _) = Cluster::start(seed, tiny()).await;
        let [leader, follower, _] = cluster.roles().await;
        let leading = cluster.nodes[leader].as_ref().unwrap().node.leading();
        cluster.cut(leader, follower);
        cluster.world.network.set_loss(0.05);
        cluster.world.network.set_max_delay(Duration::from_millis(30));
        sleep(secs(60)).await;
        assert!(!leading.has_changed().unwrap(), "seed {seed}");
    }
}

#[tokio::test(start_paused = true)]
async fn disks_that_stall_together_bring_no_election() {
    let (mut cluster, client) = Cluster::start(0, tiny()).await;
    let stalled_until = Arc::new(Mutex::new(Instant::now()));
    for index in 0..3 {
        cluster.kill(index);
        let until = stalled_until.clone();
        let cores = Cores::simulated(move || *until.lock() - Instant::now());
        cluster.nodes[index] = Some(cluster.spawn(index, &cluster.addresses[index], &cluster.disks[index], cores));
    }
    cluster.all_up().await;
    write(&client, 0).await;
    let leading = cluster.nodes[cluster.roles().await[0]].as_ref().unwrap().node.leading();
    for stall in [500, 1000, 1500, 2500, 4000].map(Duration::from_millis) {
        let end = Instant::now() + stall;
        *stalled_until.lock() = end;
        for key in 1..=2 {
            write(&client, key).await;
        }
        assert!(end.elapsed() < Duration::from_millis(300), "{stall:?} cost {:?} more", end.elapsed());
        sleep(secs(5)).await;
        assert!(!leading.has_changed().unwrap(), "after {stall:?}");
    }
}

/// A cluster in which each call to a node's disk takes up to the time that is set for it, and at least this share of that.
async fn with_slow_disks(seed: u64, min_ratio: f64) -> (Cluster<3>, LogClient, Arc<Mutex<[Duration; 3]>>) {
    let (mut cluster, client) = Cluster::start(seed, LogSettings::default()).await;
    let times = Arc::new(Mutex::new([Duration::ZERO; 3]));
    for index in 0..3 {
        cluster.kill(index);
        let (times, random) = (times.clone(), Random::seeded(3 * seed + index as u64));
        let ratio = move || min_ratio + (1.0 - min_ratio) * (random.next_u64() % 1000) as f64 / 1000.0;
        let cores = Cores::simulated(move || times.lock()[index].mul_f64(ratio()));
        cluster.nodes[index] = Some(cluster.spawn(index, &cluster.addresses[index], &cluster.disks[index], cores));
    }
    cluster.all_up().await;
    write(&client, 0).await;
    (cluster, client, times)
}

/// Eight writers write for this long. Returns the longest wait.
async fn keep_writing(client: &LogClient, length: Duration) -> Duration {
    let end = Instant::now() + length;
    let writer = async |key| {
        let mut longest = Duration::ZERO;
        while Instant::now() < end {
            sleep(Duration::from_millis(40 + 7 * key)).await;
            let began = Instant::now();
            write(client, key).await;
            longest = longest.max(began.elapsed());
        }
        longest
    };
    join_all((0..8).map(writer)).await.into_iter().max().unwrap()
}

#[tokio::test(start_paused = true)]
async fn a_leader_whose_disk_is_steadily_slow_gives_way_for_good() {
    for (seed, sync_ms) in (0..12).zip([100, 200, 400, 700].into_iter().cycle()) {
        let (cluster, client, times) = with_slow_disks(seed, 1.0).await;
        let [slow, ..] = cluster.roles().await;
        times.lock()[slow] = Duration::from_millis(sync_ms);
        keep_writing(&client, secs(8)).await;
        let [heir, ..] = cluster.roles().await;
        assert_ne!(heir, slow, "seed {seed}");
        let leading = cluster.nodes[heir].as_ref().unwrap().node.leading();
        let afterwards = keep_writing(&client, secs(10)).await;
        assert!(
            afterwards < Duration::from_millis(50) && !leading.has_changed().unwrap(),
            "seed {seed}: {afterwards:?}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn disks_that_are_slow_alike_bring_no_election() {
    for (seed, min_ratio) in (0..6).zip([0.0, 0.5, 1.0].into_iter().cycle()) {
        let (cluster, client, times) = with_slow_disks(seed, min_ratio).await;
        let leading = cluster.nodes[cluster.roles().await[0]].as_ref().unwrap().node.leading();
        *times.lock() = [Duration::from_millis(400); 3];
        keep_writing(&client, secs(120)).await;
        assert!(!leading.has_changed().unwrap(), "seed {seed}");
    }
}
