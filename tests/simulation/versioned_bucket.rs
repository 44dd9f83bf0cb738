//! A bucket that keeps versions has a delete marker for every object that was deleted, and its listings must walk past them.

use std::time::Duration;

use itertools::Itertools;
use silt_core::ObjectName;
use tokio::time::{Instant, sleep};

use crate::harness::{Cluster, ClusterSettings, Table, simulate};
use crate::scheduling::{assert_comes_to_rest, upserts};

const SECOND: Duration = Duration::from_secs(1);
const RENEWALS_IN_A_DAY: usize = 43_200;
const RENEWALS_OF_A_MARK: usize = 512;

async fn versioned_cluster(settings: ClusterSettings) -> (Cluster, Table) {
    let cluster = Cluster::start(0, settings).await;
    drop(cluster.machines.bucket.delete_markers());
    let table = Table::create(&cluster, "t", false).await;
    (cluster, table)
}

/// Who has listed such a folder since the last call, and how many markers each listing has walked past.
fn walks(cluster: &Cluster, folder: &str) -> Vec<(String, usize)> {
    let walks = std::mem::take(&mut cluster.machines.bucket.delete_markers().walks);
    walks.into_iter().filter(|walk| walk.folder.contains(folder)).map(|walk| (walk.machine, walk.markers)).collect()
}

async fn time_a_fold(cluster: &Cluster, table: &mut Table) -> Duration {
    table.write(cluster, &upserts(0..1)).await;
    let began = Instant::now();
    cluster.fold_everything().await;
    began.elapsed()
}

/// The lease is renewed 200 times as often as usual, so that the day is short.
#[test]
fn folds_keep_their_speed_after_an_idle_day_and_after_a_restart() {
    simulate(async {
        let mut settings = ClusterSettings::default();
        settings.fold.lease_interval = SECOND / 100;
        let (mut cluster, mut table) = versioned_cluster(settings).await;
        let mut times = Vec::new();
        for markers in [0, RENEWALS_IN_A_DAY] {
            while cluster.machines.bucket.delete_markers().names.len() < markers {
                sleep(SECOND).await;
            }
            let running = time_a_fold(&cluster, &mut table).await;
            // Nodes that have just started know only the log's last mark, however often that was renewed.
            while cluster.machines.bucket.delete_markers().names.len() < markers + markers / 8 {
                sleep(SECOND).await;
            }
            cluster.machines.restart("").await;
            cluster.await_up().await;
            times.push([running, time_a_fold(&cluster, &mut table).await]);
        }
        let longest_walk = walks(&cluster, "line/").into_iter().map(|(_, markers)| markers).max().unwrap();
        println!("folds took {times:?}, and the longest listing walked past {longest_walk} markers");
        assert!((0..2).all(|case| times[1][case] < times[0][case] + SECOND), "{times:?}");
        assert!(longest_walk < 5000, "{longest_walk}");

        let first_mark = cluster.snapshot().await.catalog.line.number;
        sleep(10 * SECOND).await;
        let mut by_machine = walks(&cluster, "line/").into_iter().into_group_map();
        let marks = (cluster.snapshot().await.catalog.line.number - first_mark) as usize;
        // The leader lists at each renewal.
        let leaders = by_machine.remove(&cluster.leader().await).unwrap();
        assert!(leaders.len() > 500 && leaders.iter().all(|&markers| markers <= 4), "{leaders:?}");
        // A witness lists once for each mark, so it has the renewals of one mark to walk past besides.
        println!("{marks} marks, and the witnesses walked past {by_machine:?}");
        for (witness, walks) in by_machine {
            let long = Vec::from_iter(walks.into_iter().filter(|&markers| markers > 4));
            assert!(long.len() <= marks && long.iter().all(|&it| it <= RENEWALS_OF_A_MARK + 4), "{witness}: {long:?}");
        }
        let epoch = cluster.snapshot().await.catalog.epoch;
        let records = cluster.client.store.list(&ObjectName::line_prefix(epoch)).await.unwrap();
        assert!(records.len() <= 4, "{records:?}");
        table.check(&cluster).await;
    });
}

#[test]
fn the_sweep_after_each_checkpoint_lists_only_what_is_new() {
    simulate(async {
        let mut settings = ClusterSettings::default();
        (settings.fold.checkpoint_interval, settings.fold.gc_interval) = (SECOND, SECOND);
        settings.fold.sweep_interval = 100_000 * SECOND;
        let (cluster, mut table) = versioned_cluster(settings).await;
        for key in 0..200 {
            table.write(&cluster, &upserts(key..key + 1)).await;
            sleep(2 * SECOND).await;
        }
        let walks = walks(&cluster, "checkpoints/");
        assert!(walks.len() > 100 && walks.iter().all(|&(_, markers)| markers < 10), "{walks:?}");
        // The whole bucket is not listed again, so the packs of long ago must have been remembered.
        assert_comes_to_rest(&cluster).await;
    });
}
