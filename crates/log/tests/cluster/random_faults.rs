//! Writers, readers and checkpoints run while a seed crashes, wipes, rolls back and cuts the nodes.
//!
//! `SILT_SEEDS=1000..2000` runs other seeds.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::future::join_all;
use silt_core::catalog::Checkpoint;
use silt_core::{ErrorKind, Lsn};
use silt_log::{CommitDelay, CommitRequest, Feed, LogClient, Maintenance, Outcome, Record};
use tokio::time::sleep;

use crate::harness::*;

type Told = Result<Outcome, ErrorKind>;

#[derive(Default)]
struct Observed {
    commit_delay: CommitDelay,
    stop: Cell<bool>,
    /// The latest LSN that anyone has been acknowledged at, or has read at.
    latest: Cell<u64>,
    /// By the first key of each transaction, with its number of keys.
    outcomes: RefCell<BTreeMap<u64, (u64, Told)>>,
    feed: RefCell<Vec<Record>>,
    followed: Cell<u64>,
}

async fn write_on(client: &LogClient, seen: &Observed, writer: u64) {
    for round in (0..).take_while(|_| !seen.stop.get()) {
        let (first, count) = ((writer << 40) + round * 1000, if round % 16 == 0 { 500 } else { 1 });
        let transaction = CommitRequest { commit_delay: seen.commit_delay, ..upsert(TABLE, first..first + count) };
        let outcome = client.commit(transaction).await.map_err(|error| error.kind);
        if let Ok(Outcome::Committed(lsn)) = outcome {
            seen.latest.set(seen.latest.get().max(lsn.0));
        }
        seen.outcomes.borrow_mut().insert(first, (count, outcome));
        sleep(Duration::from_millis(50)).await;
    }
}

async fn read_on(client: &LogClient, seen: &Observed) {
    while !seen.stop.get() {
        let before = seen.latest.get();
        if let Ok(snapshot) = client.snapshot().await {
            assert!(snapshot.lsn.0 >= before, "a snapshot at {} missed {before}", snapshot.lsn);
            seen.latest.set(seen.latest.get().max(snapshot.lsn.0));
        }
        sleep(Duration::from_millis(20)).await;
    }
}

/// Like a delta node, it finishes a checkpoint only once it has followed past its LSN.
async fn follow_on(client: &LogClient, seen: &Observed) {
    while !seen.stop.get() {
        let checkpoint_lsn =
            client.propose(Maintenance::BeginCheckpoint).await.map_or(Lsn::ZERO, |accepted| accepted.lsn);
        while seen.followed.get() < checkpoint_lsn.0 && !seen.stop.get() {
            match client.follow(Lsn(seen.followed.get())).await {
                Ok(Feed::Records { records, through, .. }) => {
                    seen.feed.borrow_mut().extend(records);
                    seen.followed.set(through.0);
                }
                Ok(Feed::Truncated) => panic!("the log was truncated past its checkpoint"),
                Err(_) => {}
            }
        }
        if seen.followed.get() >= checkpoint_lsn.0 {
            client
                .propose(Maintenance::FinishCheckpoint(Checkpoint { lsn: checkpoint_lsn, manifest: "m".into() }))
                .await
                .ok();
        }
        sleep(secs(2)).await;
    }
}

async fn break_things(cluster: &mut Cluster, hands_over: bool) {
    let (random, network) = (cluster.world.random.clone(), cluster.world.network.clone());
    let below = |bound: u64| random.next_u64() % bound;
    let mut copies = cluster.disks.each_ref().map(|disk| disk.copy());
    // No second disk is lost until the first one's node is up.
    let mut lost = None;
    for _ in 0..60 {
        let node = cluster.leaders().first().copied().filter(|_| below(2) == 0).unwrap_or(below(3) as usize);
        let other = (node + 1 + below(2) as usize) % 3;
        lost = lost.filter(|&index| !cluster.is_up(index));
        match below(14) {
            0 => cluster.kill(node),
            1 => (0..3).for_each(|index| cluster.kill(index)),
            2 | 3 if lost.is_none() => {
                cluster.kill(node);
                cluster.disks[node] = if below(2) == 0 { copies[node].copy() } else { cluster.world.disk() };
                lost = Some(node);
            }
            4 => copies[node] = cluster.disks[node].copy(),
            5 => cluster.cut(node, other),
            6 => network.cut_one_way(&cluster.addresses[node], &cluster.addresses[other]),
            7 => network.isolate(&cluster.addresses[node]),
            8 => network.set_max_delay(Duration::from_millis([1, 5, 60][below(3) as usize])),
            9 => network.set_loss([0.0, 0.02, 0.1][below(3) as usize]),
            10 => cluster.disks[node].fail_syncs(true),
            _ => network.heal(),
        }
        sleep(Duration::from_millis(below(2500))).await;
        for index in (0..3).filter(|_| below(4) > 0) {
            restart_node(cluster, index).await;
        }
        if hands_over {
            sleep(Duration::from_millis(below(200))).await;
            join_all(cluster.nodes.iter().flatten().map(|process| process.node.hand_over())).await;
        }
    }
    network.heal();
    network.set_loss(0.0);
    for index in 0..3 {
        cluster.disks[index].fail_syncs(false);
    }
    sleep(secs(3)).await;
    for index in 0..3 {
        restart_node(cluster, index).await;
    }
}

async fn restart_node(cluster: &mut Cluster, index: usize) {
    if let Some(process) = cluster.nodes[index].as_mut().filter(|process| process.task.is_finished()) {
        let error = (&mut process.task).await.unwrap().unwrap_err();
        assert!(error.message.contains("disk"), "a node stopped by itself: {error}");
        cluster.kill(index);
    }
    if cluster.nodes[index].is_none() {
        cluster.run(index);
    }
}

async fn run<const VOTERS: usize>(
    seed: u64,
    faults: impl AsyncFnOnce(&mut Cluster<VOTERS>),
    commit_delay: CommitDelay,
) -> Vec<Record> {
    let (mut cluster, client) = Cluster::start_of_any_size(seed, tiny()).await;
    let (other, seen) = (cluster.client("other").await, Observed { commit_delay, ..Observed::default() });
    let faults = async {
        faults(&mut cluster).await;
        cluster.all_up().await;
        seen.stop.set(true);
    };
    let writers = join_all([(&client, 0), (&client, 1), (&other, 2)].map(|(it, writer)| write_on(it, &seen, writer)));
    tokio::join!(biased; faults, writers, read_on(&client, &seen), read_on(&other, &seen), follow_on(&other, &seen));

    let (end, followed) = (write(&client, u64::MAX).await, Lsn(seen.followed.get()));
    let rest = records(&client, followed, end).await;
    for index in 0..VOTERS {
        assert_eq!(records(&cluster.client_of(index).await, followed, end).await, rest, "node {index} differs");
    }
    let feed = [seen.feed.take(), rest].concat();
    let written = keys(&feed);
    let distinct: BTreeSet<_> = written.iter().copied().collect();
    assert_eq!(distinct.len(), written.len(), "a write happened twice");
    for (first, (count, outcome)) in seen.outcomes.take() {
        let found = distinct.range(first..first + count).count() as u64;
        match outcome {
            Ok(Outcome::Committed(_)) => assert_eq!(found, count, "the acknowledged write {first} was lost"),
            Err(ErrorKind::Retry) => assert_eq!(found, 0, "the refused write {first} happened"),
            Err(ErrorKind::OutcomeUnknown) => assert!(found == 0 || found == count, "the write {first} was torn"),
            other => panic!("the write {first} gave {other:?}"),
        }
    }
    feed
}

fn simulate(seed: u64, hands_over: bool, commit_delay: CommitDelay) -> Vec<Record> {
    simulate_faults(seed, async |cluster| break_things(cluster, hands_over).await, commit_delay)
}

pub fn simulate_faults<const VOTERS: usize>(
    seed: u64,
    faults: impl AsyncFnOnce(&mut Cluster<VOTERS>),
    commit_delay: CommitDelay,
) -> Vec<Record> {
    eprintln!("seed {seed}");
    tokio::runtime::Builder::new_current_thread().enable_time().start_paused(true).build().unwrap().block_on(run(
        seed,
        faults,
        commit_delay,
    ))
}

pub fn seeds() -> std::ops::Range<u64> {
    let seeds = std::env::var("SILT_SEEDS").unwrap_or_else(|_| "0..20".into());
    let (first, end) = seeds.split_once("..").expect("a range");
    first.parse().unwrap()..end.parse().unwrap()
}

#[test]
fn no_acknowledged_write_is_lost_and_no_snapshot_is_stale() {
    seeds().for_each(|seed| drop(simulate(seed, false, CommitDelay::Off)));
}

#[test]
fn nor_when_leaders_hand_over_among_the_faults() {
    seeds().for_each(|seed| drop(simulate(seed, true, CommitDelay::Off)));
}

#[test]
fn nor_with_a_commit_delay() {
    seeds().for_each(|seed| drop(simulate(seed, true, CommitDelay::On)));
    assert!(simulate(0, true, CommitDelay::On) == simulate(0, true, CommitDelay::On));
}

#[test]
fn a_seed_replays_exactly() {
    assert!(simulate(0, false, CommitDelay::Off) == simulate(0, false, CommitDelay::Off));
}
