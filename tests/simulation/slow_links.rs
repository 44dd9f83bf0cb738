//! A delta node whose link is slower than a load. Every size here is about a thousandth of a real one, and times are
//! simulated, so a busy machine does not change them.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use silt_core::catalog::{Catalog, MemberState};
use silt_core::{Lsn, NodeName};
use silt_log::Feed;
use tokio::time::{Instant, sleep};

use crate::harness::{Cluster, ClusterSettings, Table, simulate};
use crate::scheduling::upserts;

const SECOND: Duration = Duration::from_secs(1);
const ROWS_PER_WRITE: i64 = 200;
const KEYS: i64 = 20_000;
/// Unless it is slowed, the load makes ten writes a second, which are about 45 kB of the feed.
const PAUSE: Duration = Duration::from_millis(100);
const SLOW_BYTES_PER_SECOND: u64 = 30_000;
/// The slowest speed for which writers are slowed.
const FLOOR_BYTES_PER_SECOND: u64 = SLOW_BYTES_PER_SECOND / 2;

/// A cluster, and one writer that overwrites the rows of its tables in turn.
struct Load {
    cluster: Cluster,
    tables: Vec<Table>,
    writes: i64,
    longest_write: Duration,
    checkpoints: BTreeSet<Lsn>,
    /// How often a delta node has found that the log no longer has what it needs, and so has had to rebuild.
    truncations: Arc<AtomicU64>,
}

impl Load {
    async fn start() -> Self {
        Self::with(ClusterSettings::default()).await
    }

    async fn with(settings: ClusterSettings) -> Self {
        Self::with_log_budget(settings, 8 << 20).await
    }

    async fn with_log_budget(mut settings: ClusterSettings, budget_bytes: u64) -> Self {
        let truncations = Arc::new(AtomicU64::new(0));
        let count = truncations.clone();
        settings.tap = Some(Arc::new(move |_, feed| {
            count.fetch_add(u64::from(matches!(feed, Feed::Truncated)), Relaxed);
        }));
        settings.delta.budget_bytes = 16 << 20;
        settings.log.budget_bytes = budget_bytes;
        settings.log.retention_bytes = 16 << 10;
        settings.log.message_bytes = 16 << 10;
        settings.log.min_replica_bytes_per_second = FLOOR_BYTES_PER_SECOND;
        settings.fold.checkpoint_interval = 5 * SECOND;
        settings.fold.min_fold_bytes = 16 << 10;
        let cluster = Cluster::start(0, settings).await;
        cluster.machines.set_store_latency(SECOND / 20);
        let tables = vec![Table::create(&cluster, "t", false).await];
        Self { cluster, tables, writes: 0, longest_write: Duration::ZERO, checkpoints: BTreeSet::new(), truncations }
    }

    fn narrow(&self, node: &str, bytes_per_second: u64) {
        self.cluster.machines.world.network.set_bandwidth(node, bytes_per_second);
    }

    /// Writes until the catalog is as wanted or the time is up, and says whether it was the former.
    async fn run_until(&mut self, longest: Duration, is_done: impl Fn(&Catalog) -> bool) -> bool {
        let began = Instant::now();
        while began.elapsed() < longest {
            let (first, sent) = (self.writes * ROWS_PER_WRITE % KEYS, Instant::now());
            let turn = self.writes as usize % self.tables.len();
            self.tables[turn].write(&self.cluster, &upserts(first..first + ROWS_PER_WRITE)).await;
            self.writes += 1;
            self.longest_write = self.longest_write.max(sent.elapsed());
            let catalog = self.cluster.client.log.latest().catalog;
            self.checkpoints.extend(catalog.checkpoint.as_ref().map(|checkpoint| checkpoint.lsn));
            if is_done(&catalog) {
                return true;
            }
            sleep(PAUSE).await;
        }
        false
    }

    async fn run_for(&mut self, duration: Duration) {
        self.run_until(duration, |_| false).await;
    }

    async fn check(&self) {
        for table in &self.tables {
            table.check(&self.cluster).await;
        }
    }

    fn summary(&self) -> String {
        let Self { writes, longest_write, .. } = self;
        let (truncations, checkpoints) = (self.truncations.load(Relaxed), self.checkpoints.len());
        format!("{writes} writes, the longest {longest_write:?}; {checkpoints} checkpoints; {truncations} truncations")
    }
}

/// With the smaller proposals, every write is staged in pieces, as a `COPY` is.
#[test]
fn a_slow_replica_slows_the_load_and_is_never_rebuilt() {
    for proposal_bytes in [2 << 20, 2 << 10] {
        simulate(async {
            let mut settings = ClusterSettings::default();
            settings.log.proposal_bytes = proposal_bytes;
            let mut load = Load::with(settings).await;
            load.narrow("delta-2", SLOW_BYTES_PER_SECOND);
            load.run_for(240 * SECOND).await;
            println!("{}", load.summary());
            assert_eq!(load.truncations.load(Relaxed), 0);
            assert!(load.writes > 700 && load.longest_write < 3 * SECOND, "the load should go at the link's speed");
            assert!(load.checkpoints.len() >= 5);
            load.check().await;
        });
    }
}

#[test]
fn a_tablet_arrives_over_a_slow_link_during_a_load() {
    simulate(async {
        let mut load = Load::start().await;
        load.narrow("delta-3", SLOW_BYTES_PER_SECOND);
        load.cluster.machines.start("delta-3");
        load.run_for(20 * SECOND).await;
        load.cluster.machines.delta_node("delta-1").unwrap().retire();
        let has_moved =
            |catalog: &Catalog| catalog.tablets.values().all(|tablet| !tablet.replicas.contains(&"delta-1".into()));
        let has_arrived = load.run_until(240 * SECOND, has_moved).await;
        println!("{}", load.summary());
        assert!(has_arrived && load.truncations.load(Relaxed) == 0);
        load.check().await;
    });
}

/// It goes on sending heartbeats, so it is never marked down.
#[test]
fn a_hopeless_replica_holds_up_neither_writes_nor_checkpoints() {
    for bytes_per_second in [1, 3_000] {
        simulate(async {
            let mut load = Load::start().await;
            load.narrow("delta-2", bytes_per_second);
            load.run_for(120 * SECOND).await;
            println!("{}", load.summary());
            assert!(load.writes > 1000 && load.longest_write < 5 * SECOND && load.checkpoints.len() >= 15);

            load.narrow("delta-2", u64::MAX);
            load.cluster.await_up().await;
            load.check().await;
        });
    }
}

#[test]
fn a_slow_replica_that_dies_is_not_waited_for() {
    simulate(async {
        let mut load = Load::start().await;
        load.narrow("delta-2", SLOW_BYTES_PER_SECOND);
        load.run_for(45 * SECOND).await;
        load.cluster.machines.kill("delta-2").await;
        let (writes, checkpoints) = (load.writes, load.checkpoints.len());
        load.run_for(20 * SECOND).await;
        assert!(load.writes > writes + 160 && load.checkpoints.len() >= checkpoints + 3, "{}", load.summary());
        load.check().await;
    });
}

/// Either the load is slowed to the link, or the node is cut off once and then waits. When the load ends it comes back,
/// over the same link. The log is compressed on the wire, so the leader measures more than the link carries, and the
/// change from one to the other comes at about two thirds of the floor.
#[test]
fn at_no_speed_does_a_replica_rebuild_in_a_loop() {
    for percent_of_floor in [10, 50, 60, 70, 80, 100, 150] {
        simulate(async {
            let mut load = Load::start().await;
            load.narrow("delta-2", FLOOR_BYTES_PER_SECOND * percent_of_floor / 100);
            load.run_for(300 * SECOND).await;
            println!("{percent_of_floor}% of the floor: {}", load.summary());
            assert!(load.truncations.load(Relaxed) <= 1, "at {percent_of_floor}% of the floor");
            assert!(load.writes > 400 && load.longest_write < 5 * SECOND, "at {percent_of_floor}% of the floor");

            load.cluster.await_up().await;
            load.check().await;
        });
    }
}

#[test]
fn a_hopeless_replica_comes_back_during_the_load_once_its_link_is_mended() {
    simulate(async {
        let mut load = Load::start().await;
        load.narrow("delta-2", FLOOR_BYTES_PER_SECOND / 5);
        load.run_for(120 * SECOND).await;
        assert!(!is_up(&load.cluster.client.log.latest().catalog, "delta-2"));
        load.narrow("delta-2", u64::MAX);
        assert!(load.run_until(30 * SECOND, |catalog| is_up(catalog, "delta-2")).await);
        assert_eq!(load.truncations.load(Relaxed), 1);
        load.check().await;
    });
}

/// No checkpoint can finish without it then, so nothing overtakes its rebuild.
#[test]
fn a_hopeless_replica_rebuilds_at_once_when_it_is_the_last() {
    simulate(async {
        let mut load = Load::start().await;
        // At half the floor, compression makes the link measure as the floor itself, and it is given up only by chance.
        load.narrow("delta-2", FLOOR_BYTES_PER_SECOND / 5);
        load.run_for(60 * SECOND).await;
        assert_eq!(load.cluster.machines.delta_node("delta-2").unwrap().applied(), Lsn::ZERO, "it should be resting");
        load.cluster.machines.kill("delta-1").await;
        load.run_for(20 * SECOND).await;
        assert!(load.cluster.machines.delta_node("delta-2").unwrap().applied() > Lsn::ZERO);
        assert_eq!(load.truncations.load(Relaxed), 1);
    });
}

/// None of the tables is heavy, and neither is any write.
#[test]
fn a_load_over_many_equal_tables_is_slowed_too() {
    simulate(async {
        let mut load = Load::start().await;
        for number in 1..20 {
            load.tables.push(Table::create(&load.cluster, &format!("t{number}"), false).await);
        }
        load.narrow("delta-2", SLOW_BYTES_PER_SECOND);
        load.run_for(600 * SECOND).await;
        println!("{}", load.summary());
        assert_eq!(load.truncations.load(Relaxed), 0);
        assert!(load.writes > 1500 && load.longest_write < 3 * SECOND, "the load should go at the link's speed");
        load.check().await;
    });
}

/// A full link delays heartbeats too, and the node is then marked down for a moment.
#[test]
fn a_slow_replica_is_awaited_through_late_heartbeats_and_changes_of_leader() {
    simulate(async {
        let mut load = Load::start().await;
        load.narrow("delta-2", SLOW_BYTES_PER_SECOND);
        for round in 0..12 {
            load.run_for(15 * SECOND).await;
            load.cluster.machines.world.network.isolate("delta-2");
            if round % 4 == 3 {
                let leader = load.cluster.leader().await;
                load.cluster.machines.restart(&leader).await;
            }
            load.run_for(2 * SECOND).await;
            load.cluster.machines.world.network.heal();
        }
        assert_eq!(load.truncations.load(Relaxed), 0, "{}", load.summary());
        load.check().await;
    });
}

/// The log holds a few seconds of the load, so many checkpoints must finish while the node reads an old one.
#[test]
fn a_rebuild_may_take_longer_than_the_log_can_be_kept() {
    simulate(async {
        let mut load = Load::with_log_budget(ClusterSettings::default(), 256 << 10).await;
        load.run_for(30 * SECOND).await;
        let machines = &mut load.cluster.machines;
        machines.kill("delta-2").await;
        let empty = machines.world.disk();
        let machine = machines.machine("delta-2");
        (machine.disk, machine.store_delay) = (empty, 4 * SECOND);
        load.run_for(10 * SECOND).await;

        load.cluster.machines.start("delta-2");
        let (writes, checkpoints, began) = (load.writes, load.checkpoints.len(), Instant::now());
        assert!(load.run_until(60 * SECOND, |catalog| is_up(catalog, "delta-2")).await, "{}", load.summary());
        assert!(load.writes - writes > 8 * began.elapsed().as_secs() as i64, "the load should not be slowed");
        assert!(load.checkpoints.len() >= checkpoints + 3);
        assert_eq!(load.truncations.load(Relaxed), 0);
        load.check().await;
    });
}

/// The link can carry the load once, but not twice.
#[test]
fn tablets_move_to_a_busy_node_without_slowing_the_load() {
    simulate(async {
        let mut load = Load::start().await;
        for number in 1..6 {
            load.tables.push(Table::create(&load.cluster, &format!("t{number}"), false).await);
        }
        load.cluster.machines.start("delta-3");
        load.run_for(30 * SECOND).await;
        load.narrow("delta-3", SLOW_BYTES_PER_SECOND * 3 / 2);
        load.cluster.machines.delta_node("delta-1").unwrap().retire();
        let (writes, began) = (load.writes, Instant::now());
        let has_moved =
            |catalog: &Catalog| catalog.tablets.values().all(|tablet| !tablet.replicas.contains(&"delta-1".into()));
        let has_arrived = load.run_until(120 * SECOND, has_moved).await;
        println!("{} writes in {:?}; {}", load.writes - writes, began.elapsed(), load.summary());
        assert!(has_arrived && load.writes - writes > 9 * began.elapsed().as_secs() as i64);
        assert_eq!(load.truncations.load(Relaxed), 0);
        load.check().await;
    });
}

/// The node has to spill every staged batch, which takes it longer than copying the log does.
#[test]
fn a_rebuild_ends_under_a_load_that_is_faster_than_its_replay() {
    for is_restart in [false, true] {
        simulate(async {
            let mut settings = ClusterSettings::default();
            (settings.log.proposal_bytes, settings.delta.staged_memory_bytes) = (2 << 10, 0);
            let mut load = Load::with(settings).await;
            let slow = if is_restart { "delta-2" } else { "delta-3" };
            // Much of the log is copied while the checkpoint is read.
            load.cluster.machines.machine(slow).store_delay = 4 * SECOND;
            if !is_restart {
                load.cluster.machines.start(slow);
            }
            load.run_for(20 * SECOND).await;
            let machines = &mut load.cluster.machines;
            machines.machine(slow).quirks.lock().slowness = SECOND / 5;
            if is_restart {
                machines.restart(slow).await;
            } else {
                machines.delta_node("delta-1").unwrap().retire();
            }
            assert!(load.run_until(20 * SECOND, |catalog| !is_up(catalog, slow)).await);
            let began = Instant::now();
            let is_done = load.run_until(300 * SECOND, |catalog| is_up(catalog, slow)).await;
            println!("up after {:?}; {}", began.elapsed(), load.summary());
            assert!(is_done && load.truncations.load(Relaxed) == 0);
            load.check().await;
        });
    }
}

fn is_up(catalog: &Catalog, node: &str) -> bool {
    catalog.members[&NodeName::from(node)].state == MemberState::Up
}
