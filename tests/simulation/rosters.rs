//! The scheduler changes the rosters while log nodes fail. The query nodes here only send heartbeats.

use std::ops::Range;
use std::time::Duration;

use silt_core::NodeName;
use silt_core::catalog::{Catalog, Member, MemberState, Role};
use silt_core::settings::GIB;
use silt_log::{CacheReport, Report};
use tokio::time::{Instant, sleep};

use crate::harness::{Cluster, ClusterSettings, Equipment, member, simulate};

const SECOND: Duration = Duration::from_secs(1);
const LOAD_TIME: Duration = Duration::from_secs(30);

/// It takes [`LOAD_TIME`] to load its first share, and no time to load any later one.
async fn query_node(equipment: Equipment) {
    let log = equipment.connect().await.log;
    let me = member(&equipment.name, Role::Query);
    let mut listed_since = None;
    let report = || {
        let rosters = log.latest().catalog.rosters.clone();
        if rosters.duty_of(&me.name).is_some() {
            listed_since.get_or_insert_with(Instant::now);
        }
        let has_loaded = listed_since.is_some_and(|since| since.elapsed() >= LOAD_TIME);
        let (state, loaded) = if has_loaded { (MemberState::Up, rosters.version) } else { (MemberState::Starting, 0) };
        let cache = Some(CacheReport { memory_bytes: 5 * GIB, working_set_bytes: 10 * GIB, loaded, is_filling: false });
        Report { cache, ..Report::new(Member { state, ..me.clone() }) }
    };
    match log.keep_reporting(report).await {}
}

fn name(number: u32) -> String {
    format!("reader-{number:02}")
}

fn start(cluster: &mut Cluster, numbers: Range<u32>) {
    numbers.for_each(|number| cluster.machines.run(&name(number), query_node));
}

fn sizes(catalog: &Catalog) -> Vec<usize> {
    catalog.rosters.groups.iter().map(|group| group.serving.nodes.len()).collect()
}

async fn with_four_nodes(seed: u64) -> Cluster {
    let mut cluster = Cluster::start(seed, ClusterSettings::default()).await;
    start(&mut cluster, 0..4);
    sleep(2 * LOAD_TIME).await;
    assert_eq!(sizes(&cluster.snapshot().await.catalog), [4]);
    cluster
}

#[test]
fn a_change_outlasts_its_leaders_and_a_joiner() {
    for seed in 0..3 {
        simulate(async {
            let mut cluster = with_four_nodes(seed).await;
            let first = cluster.snapshot().await.catalog.rosters.groups[0].clone();
            let started = Instant::now();
            start(&mut cluster, 4..20);
            for round in 0..4 {
                sleep(SECOND * (1 + seed as u32)).await;
                cluster.machines.restart(&cluster.leader().await).await;
                if round == 2 {
                    cluster.machines.kill(&name(19)).await;
                }
            }
            let catalog = cluster.until("the joiners serve", |catalog| sizes(catalog) == [4, 15]).await;
            assert!(started.elapsed() >= LOAD_TIME, "they were given work before they had loaded");
            assert_eq!(catalog.rosters.groups[0], first);
        });
    }
}

#[test]
fn a_restart_of_everything_keeps_the_rosters_and_lost_nodes_empty_them() {
    simulate(async {
        let mut cluster = with_four_nodes(0).await;
        let before = cluster.snapshot().await.catalog.rosters.clone();
        for number in 0..4 {
            cluster.machines.kill(&name(number)).await;
        }
        cluster.machines.restart("log").await;
        for number in 0..4 {
            sleep(3 * SECOND).await;
            start(&mut cluster, number..number + 1);
        }
        sleep(2 * LOAD_TIME).await;
        assert_eq!(cluster.snapshot().await.catalog.rosters, before);

        for number in 0..4 {
            cluster.machines.kill(&name(number)).await;
        }
        cluster.until("no group is left", |catalog| catalog.rosters.groups.is_empty()).await;
        start(&mut cluster, 4..5);
        cluster.until("a new node serves", |catalog| catalog.rosters.serves(&NodeName::from("reader-04"))).await;
    });
}
