//! Query nodes join and leave under load, and no query has to read from the store because of it.

use std::cell::Cell;
use std::ops::RangeInclusive;

use nix::sys::signal::Signal;
use tokio_postgres::Client;

use crate::harness::{Cluster, eventually, get, rows, rows_with_retry};
use crate::scans::{counters, fill};

/// Enough rows to be spread without being forced.
const ROWS: u32 = 2_400_000;
const QUERY: &str = "SELECT w, count(*), sum(v) FROM t GROUP BY w ORDER BY w";
const GROUPS: &str = "SELECT count(*) FROM silt.nodes WHERE duty = 'serving' GROUP BY replica_group ORDER BY 1";

struct Fleet {
    cluster: Cluster,
    client: Client,
    answer: Vec<String>,
}

fn names(numbers: RangeInclusive<u32>) -> impl Iterator<Item = String> {
    numbers.map(|number| format!("query-{number}"))
}

impl Fleet {
    /// Three nodes that have each loaded their share of the query's rows.
    async fn warm(settings: &str) -> Self {
        // On a busy machine, a node could otherwise be taken for dead.
        let settings =
            format!("--set=engine.threads=2,engine.warming.top_up_interval=200ms,log.down_after=20s,{settings}");
        let cluster = Cluster::with(&["--query-nodes=3", "--store=emulator", "--calm", &settings]).await;
        let client = cluster.client(0).await;
        rows(&client, "CREATE TABLE t (k BIGINT PRIMARY KEY, v BIGINT, w TEXT)").await;
        for first in (0..ROWS).step_by(400_000) {
            fill(&client, "t", first..first + 400_000).await;
        }
        rows(&client, "CHECKPOINT").await;
        rows(&client, "ALTER SYSTEM SET folding = off").await;
        eventually("the last job", async || {
            (rows(&client, "SELECT count(*) FROM silt.jobs").await == ["0"]).then_some(())
        })
        .await;
        rows(&client, "SET silt.reuse_aggregates = off").await;
        let answer = rows(&client, QUERY).await;
        for node in names(1..=3) {
            eventually("the shares to be loaded", async || {
                rows(&client, QUERY).await;
                (cluster.metric(&node, "silt_cache_share_bytes").await > 0.0).then_some(())
            })
            .await;
        }
        Self { cluster, client, answer }
    }

    /// Runs the query again and again during `change`, and ten times afterwards. Each run must be warm.
    async fn stays_warm_during(&self, change: impl Future<Output = ()>) {
        let is_done = Cell::new(false);
        let load = async {
            let mut runs_left = 10;
            while runs_left > 0 {
                runs_left -= u32::from(is_done.get());
                // Misses count too, because a node that is cold may borrow from a peer and so read nothing from the store.
                let cold = counters(&self.client, QUERY, ["store_bytes", "cache_misses"]).await;
                assert!(cold.iter().all(|scans| !scans.is_empty() && scans.iter().all(|&it| it == 0.0)), "{cold:?}");
            }
            assert_eq!(rows(&self.client, QUERY).await, self.answer);
        };
        tokio::join!(load, async {
            change.await;
            is_done.set(true);
        });
    }

    async fn assert_fetched_only_their_shares(&self, joiners: RangeInclusive<u32>) {
        for node in names(joiners) {
            let fetched = self.cluster.metric(&node, "silt_cache_loaded_bytes_total").await;
            let held = self.cluster.metric(&node, "silt_cache_share_bytes").await;
            // A small group's hashing can leave a node with next to nothing but footers.
            assert!(fetched < 1.2 * held + 100_000.0, "{node} fetched {fetched} bytes, and holds {held}");
        }
    }

    /// Waits until this many rows of `silt.nodes` meet the condition.
    async fn until_listed(&self, condition: &str, count: &str) {
        let client = self.cluster.client(1).await;
        let sql = format!("SELECT count(*) FROM silt.nodes WHERE {condition}");
        eventually(condition, async || (rows_with_retry(&client, &sql).await == [count]).then_some(())).await
    }
}

#[tokio::test]
async fn one_group_with_one_copy_grows_and_shrinks_warm() {
    let fleet = Fleet::warm("rosters.second_copy_ratio=0").await;
    fleet.stays_warm_during(fleet.cluster.scale(8)).await;
    assert_eq!(rows(&fleet.client, GROUPS).await, ["8"]);
    fleet.assert_fetched_only_their_shares(4..=8).await;
    // The one that stays has never held most of these rows.
    fleet.stays_warm_during(fleet.cluster.scale(1)).await;
}

#[tokio::test]
async fn a_wave_of_nodes_forms_groups_that_share_one_coordinators_queries() {
    let fleet = Fleet::warm("rosters.group_nodes=3,rosters.gather_quiet=4s").await;
    let Fleet { cluster, client, .. } = &fleet;
    let fetched_by_first = async || cluster.metric("query-1", "silt_cache_loaded_bytes_total").await;
    let before = fetched_by_first().await;
    fleet.stays_warm_during(cluster.scale(9)).await;
    assert_eq!(rows(client, GROUPS).await, ["3", "3", "3"]);
    fleet.assert_fetched_only_their_shares(4..=9).await;
    // The work of a slow node would be divided among others, and each piece would count as a worker.
    rows(client, "SET silt.hedge = never").await;
    let [workers] = counters(client, QUERY, ["parts_read"]).await;
    assert!(workers.len() <= 3, "a query ran in more than one group");
    rows(client, "RESET silt.hedge").await;
    for node in names(4..=9) {
        eventually("every group to be given work", async || {
            rows(client, QUERY).await;
            (cluster.metric(&node, "silt_query_tasks_total").await > 0.0).then_some(())
        })
        .await;
    }

    // Another group stands in for a leaver that is killed.
    let shrink = async {
        cluster.signal("query-9", Signal::SIGTERM).await;
        fleet.until_listed("state = 'draining' AND duty = 'serving'", "1").await;
        cluster.kill("query-9").await;
        cluster.scale(3).await;
    };
    fleet.stays_warm_during(shrink).await;
    assert_eq!(rows(client, GROUPS).await, ["3"]);
    assert_eq!(fetched_by_first().await, before, "a warm node was disturbed");
}

/// Until it is marked as down, a paused node holds up the change, so that the others can be caught halfway through it.
#[tokio::test]
async fn a_joiner_and_a_leaver_that_die_halfway_cost_no_cold_read() {
    let fleet = Fleet::warm("rosters.gather_quiet=4s,rosters.gather_timeout=60s,rosters.lost_after=600s").await;
    let cluster = &fleet.cluster;

    let kill_a_joiner = async {
        fleet.until_listed("role = 'query'", "6").await;
        cluster.pause("query-6").await;
        fleet.until_listed("state = 'starting' AND duty = 'loading'", "3").await;
        assert_eq!(get(&cluster.node("query-4").await.http, "/readyz").await.0, 503);
        assert!(cluster.silt(&["status"]).await.contains("1 loading"));
        cluster.kill("query-6").await;
        fleet.until_listed("duty = 'serving'", "5").await;
    };
    // `silt scale` fails when its node dies.
    fleet.stays_warm_during(async { tokio::join!(cluster.try_silt(&["scale", "6"]), kill_a_joiner).1 }).await;

    let kill_a_leaver = async {
        fleet.until_listed("state = 'draining' AND duty = 'serving'", "2").await;
        cluster.kill("query-5").await;
    };
    fleet.stays_warm_during(async { tokio::join!(cluster.scale(3), kill_a_leaver).1 }).await;
    assert_eq!(rows(&fleet.client, GROUPS).await, ["3"]);
}
