//! What replicas say of a snapshot after its tablet has changed place, or has left them.

use silt_core::catalog::Catalog;
use silt_core::{Lsn, TabletId};
use silt_delta::{DeltaSettings, TabletStats, checkpoint};
use silt_log::{CommitRequest, Ddl, Maintenance, Op};

use crate::cluster::Cluster;
use crate::table::{Table, Write, key};
use crate::{fold, only_tablet, raise_horizon, two_nodes, write};

fn delete(cluster: &Cluster, table: &mut Table, number: u32, version: i64) {
    let batch = table.batch(&cluster.catalog(), &[(number, version, Write::Delete)], &[]);
    cluster.commit(CommitRequest::of([Op::Write(batch)]));
}

/// The versions of keys 1 and 2, and the tablet's figures.
async fn ask(cluster: &Cluster, catalog: &Catalog, tablet: TabletId, at: Lsn) -> (Vec<Option<i64>>, TabletStats) {
    let (table, keys) = (catalog.tablets[&tablet].table, [key(1), key(2)]);
    let stats = cluster.client.stats(catalog, at).await.remove(&tablet).unwrap();
    (cluster.client.deleted_versions(catalog, table, &keys, at).await.unwrap(), stats)
}

#[tokio::test(start_paused = true)]
async fn a_tablet_that_has_ended_still_knows_its_deleted_keys() {
    for ending in ["move", "split", "truncate"] {
        let cluster = Cluster::start(1, &["a", "b", "c", "d"], DeltaSettings::default(), <_>::default());
        let mut table = Table::create(&cluster, "t", 1, true);
        delete(&cluster, &mut table, 1, 10);
        let (catalog, at, tablet) = (cluster.catalog(), cluster.lsn(), only_tablet(&cluster, &table));
        delete(&cluster, &mut table, 1, 11);
        delete(&cluster, &mut table, 2, 12);
        cluster.settle().await;

        let entry = &catalog.tablets[&tablet];
        match ending {
            "move" => {
                let replicas = catalog.members.keys().filter(|name| !entry.replicas.contains(name)).cloned().collect();
                cluster.propose(Maintenance::PlaceTablet { tablet, replicas }).unwrap();
            }
            "split" => {
                cluster.propose(Maintenance::BeginSplit { tablet, split_ranges: entry.hashes.divide(2) }).unwrap();
                fold(&cluster, &mut table).await;
                cluster.propose(Maintenance::FinishSplit { tablet }).unwrap();
            }
            _ => cluster.commit(CommitRequest::of([Ddl::Truncate { name: "t".into() }.into()])),
        }
        cluster.settle().await;
        let (versions, stats) = ask(&cluster, &catalog, tablet, at).await;
        assert_eq!((versions, stats.markers), (vec![Some(10), None], 1), "after a {ending}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_saved_pin_has_its_deleted_keys_and_its_counts() {
    let mut cluster = two_nodes();
    let mut table = Table::create(&cluster, "t", 1, true);
    write(&cluster, &mut table, 10..20, Write::Upsert);
    delete(&cluster, &mut table, 1, 10);
    fold(&cluster, &mut table).await;
    write(&cluster, &mut table, 17..24, Write::Upsert);
    write(&cluster, &mut table, 22..24, Write::Delete);
    delete(&cluster, &mut table, 2, 20);
    let (catalog, at, tablet) = (cluster.catalog(), cluster.lsn(), only_tablet(&cluster, &table));
    let counts = |(versions, it): (_, TabletStats)| (versions, it.chunk_rows, it.chunk_dead, it.markers, it.file_dead);
    let file = *catalog.tablets[&tablet].files.keys().next().unwrap();
    let expected = (vec![Some(10), Some(20)], 7, 2, 3, vec![(file, 3)]);
    assert_eq!(counts(ask(&cluster, &catalog, tablet, at).await), expected);

    cluster.propose(Maintenance::Pin { at, holder: "reader".into() }).unwrap();
    delete(&cluster, &mut table, 2, 21);
    fold(&cluster, &mut table).await;
    let open = cluster.begin_checkpoint();
    let (client, store, latest) = (&cluster.client, &cluster.store, cluster.catalog());
    let pinned = (at, catalog.clone());
    let saved = checkpoint::write_pin(client, store, &latest, pinned, open.lsn, Vec::new(), &<_>::default()).await;
    cluster.propose(Maintenance::SavePin { saved: saved.unwrap(), open_checkpoint: open.lsn }).unwrap();
    cluster.propose(Maintenance::FinishCheckpoint(checkpoint::write(client, store, open).await.unwrap())).unwrap();
    raise_horizon(&cluster).await;
    ["delta-1", "delta-2"].into_iter().for_each(|name| cluster.run(name, cluster.world.disk()));
    cluster.settle().await;
    assert_eq!(counts(ask(&cluster, &catalog, tablet, at).await), expected);
}
