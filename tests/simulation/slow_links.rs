//! A delta node whose link is slower than a load. Every size here is about a thousandth of a real one, and times are
//! simulated, so a busy machine does not change them.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use silt_core::Lsn;
use silt_core::catalog::Catalog;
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

/// A cluster, and one writer that overwrites the rows of one table in turn.
struct Load {
    cluster: Cluster,
    table: Table,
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

    async fn with(mut settings: ClusterSettings) -> Self {
        let truncations = Arc::new(AtomicU64::new(0));
        let count = truncations.clone();
        settings.tap = Some(Arc::new(move |_, feed| {
            count.fetch_add(u64::from(matches!(feed, Feed::Truncated)), Relaxed);
        }));
        settings.delta.budget_bytes = 16 << 20;
        settings.log.budget_bytes = 8 << 20;
        settings.log.retention_bytes = 16 << 10;
        settings.log.message_bytes = 16 << 10;
        settings.log.min_replica_bytes_per_second = SLOW_BYTES_PER_SECOND / 2;
        settings.fold.checkpoint_interval = 5 * SECOND;
        settings.fold.min_fold_bytes = 16 << 10;
        let cluster = Cluster::start(0, settings).await;
        cluster.machines.set_store_latency(SECOND / 20);
        let table = Table::create(&cluster, "t", false).await;
        Self { cluster, table, writes: 0, longest_write: Duration::ZERO, checkpoints: BTreeSet::new(), truncations }
    }

    fn narrow(&self, node: &str, bytes_per_second: u64) {
        self.cluster.machines.world.network.set_bandwidth(node, bytes_per_second);
    }

    /// Writes until the catalog is as wanted or the time is up, and says whether it was the former.
    async fn run_until(&mut self, longest: Duration, is_done: impl Fn(&Catalog) -> bool) -> bool {
        let began = Instant::now();
        while began.elapsed() < longest {
            let (first, sent) = (self.writes * ROWS_PER_WRITE % KEYS, Instant::now());
            self.table.write(&self.cluster, &upserts(first..first + ROWS_PER_WRITE)).await;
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
            load.table.check(&load.cluster).await;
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
        load.table.check(&load.cluster).await;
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
            load.table.check(&load.cluster).await;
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
        load.table.check(&load.cluster).await;
    });
}
