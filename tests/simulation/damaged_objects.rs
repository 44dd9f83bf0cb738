//! An object of the store that is lost or damaged stops only what needs it.

use std::time::Duration;

use silt_core::catalog::{Catalog, Checkpoint, File};
use silt_core::{ErrorKind, ObjectName};
use silt_delta::checkpoint::Manifest;
use silt_log::Maintenance;
use tokio::time::sleep;

use crate::harness::{Cluster, ClusterSettings, Table, eventually, simulate};
use crate::scheduling::{assert_comes_to_rest, deletes, upserts};

/// Waits for a checkpoint that has all that has happened so far.
async fn next_checkpoint(cluster: &Cluster) -> Checkpoint {
    let lsn = cluster.client.log.reports().await.unwrap().last_change;
    let has_it = |catalog: &Catalog| catalog.checkpoint.as_ref().is_some_and(|checkpoint| checkpoint.lsn >= lsn);
    cluster.until("a checkpoint", has_it).await.checkpoint.clone().unwrap()
}

async fn only_file(cluster: &Cluster) -> File {
    let catalog = cluster.snapshot().await.catalog;
    let files = Vec::from_iter(catalog.tablets.values().flat_map(|tablet| tablet.files.values()));
    assert_eq!(files.len(), 1);
    File::clone(files[0])
}

async fn restart_on_new_disks(cluster: &mut Cluster) {
    for name in ["delta-1", "delta-2"] {
        cluster.machines.kill(name).await;
        cluster.machines.machine(name).disk = cluster.machines.world.disk();
    }
    ["delta-1", "delta-2"].into_iter().for_each(|name| cluster.machines.start(name));
    cluster.await_up().await;
}

/// A table with one file that has a bitmap, and with rows in a pack.
async fn table_with_every_kind_of_object(cluster: &Cluster) -> Table {
    let mut table = Table::create(cluster, "t", false).await;
    table.write(cluster, &upserts(0..1000)).await;
    cluster.fold_everything().await;
    table.write(cluster, &deletes(0..1)).await;
    cluster.fold_everything().await;
    table
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Lost {
    Index,
    Bitmap,
    Pack,
}

fn settings() -> ClusterSettings {
    let mut settings = ClusterSettings::default();
    // Or the file would be rewritten at each fold, and never have a bitmap.
    settings.fold.small_tablet_bytes = 0;
    settings
}

#[test]
fn a_tablet_whose_object_is_lost_fails_alone() {
    for lost in [Lost::Index, Lost::Bitmap, Lost::Pack] {
        for is_put_back in [true, false] {
            println!("{lost:?}, put back: {is_put_back}");
            simulate(lose(lost, is_put_back));
        }
    }
}

async fn lose(lost: Lost, is_put_back: bool) {
    let mut cluster = Cluster::start(0, settings()).await;
    let mut table = table_with_every_kind_of_object(&cluster).await;
    let (file, store) = (only_file(&cluster).await, cluster.client.store.clone());
    table.write(&cluster, &upserts(2000..2010)).await;
    let objects = Manifest::read(&store, &next_checkpoint(&cluster).await).await.unwrap().objects();
    let object: ObjectName = match lost {
        Lost::Index => file.index.object,
        Lost::Bitmap => file.bitmap.unwrap().extent.object,
        Lost::Pack => objects.into_iter().find(|name| name.as_str().ends_with("pack")).unwrap(),
    };
    let mut other = Table::create(&cluster, "other", false).await;
    other.write(&cluster, &upserts(0..10)).await;
    let bytes = store.get(&object).await.unwrap();
    store.delete(std::slice::from_ref(&object)).await.unwrap();
    restart_on_new_disks(&mut cluster).await;

    sleep(Duration::from_secs(100)).await;
    other.write(&cluster, &upserts(5..15)).await;
    other.check(&cluster).await;
    let snapshot = cluster.snapshot().await;
    let id = snapshot.catalog.table_named("t").unwrap().id;
    let error = cluster.client.delta.describe(&snapshot.catalog, id, snapshot.lsn, &[]).await.unwrap_err();
    assert!(error.kind == ErrorKind::Corrupt && error.message.contains(object.as_str()), "{error:?}");

    if is_put_back {
        store.delete(std::slice::from_ref(&object)).await.unwrap();
        store.put(&object, bytes).await.unwrap();
        sleep(Duration::from_secs(60)).await;
        table.check(&cluster).await;
    } else {
        table.truncate(&cluster).await;
    }
    assert_comes_to_rest(&cluster).await;
    other.check(&cluster).await;
}

#[test]
fn all_that_jobs_have_written_since_the_checkpoint_is_made_again() {
    make_again(false);
}

#[test]
fn objects_since_the_checkpoint_that_are_cut_short_are_made_again() {
    make_again(true);
}

fn make_again(is_cut_short: bool) {
    simulate(async {
        let mut cluster = Cluster::start(0, settings()).await;
        let table = table_with_every_kind_of_object(&cluster).await;
        let (file, store) = (only_file(&cluster).await, cluster.client.store.clone());
        assert_eq!(cluster.snapshot().await.catalog.checkpoint, None);
        let lost = Vec::from_iter(file.objects().cloned());
        let read_all = async || futures::future::try_join_all(lost.iter().map(|name| store.get(name))).await.unwrap();
        let before = read_all().await;
        store.delete(&lost).await.unwrap();
        for (name, bytes) in lost.iter().zip(&before).filter(|_| is_cut_short) {
            store.put(name, bytes.slice(..1)).await.unwrap();
        }
        restart_on_new_disks(&mut cluster).await;
        sleep(Duration::from_secs(100)).await;
        assert_eq!(read_all().await, before);
        table.check(&cluster).await;
        assert_comes_to_rest(&cluster).await;
    });
}

#[test]
fn a_lost_manifest_is_replaced_while_the_replicas_have_everything() {
    for is_idle in [false, true] {
        simulate(async {
            let mut cluster = Cluster::start(0, ClusterSettings::default()).await;
            let mut table = Table::create(&cluster, "t", false).await;
            cluster.client.log.propose(Maintenance::SetFolding(false)).await.unwrap();
            table.write(&cluster, &upserts(0..10)).await;
            let lost = next_checkpoint(&cluster).await;
            cluster.client.store.delete(std::slice::from_ref(&lost.manifest)).await.unwrap();
            if !is_idle {
                table.write(&cluster, &upserts(5..15)).await;
            }
            cluster.until("another checkpoint", |catalog| catalog.checkpoint.as_ref() != Some(&lost)).await;
            restart_on_new_disks(&mut cluster).await;
            table.check(&cluster).await;
        });
    }
}

#[test]
fn a_lost_bitmap_is_replaced_by_the_next_fold() {
    simulate(async {
        let mut cluster = Cluster::start(0, settings()).await;
        let mut table = table_with_every_kind_of_object(&cluster).await;
        let lost = only_file(&cluster).await.bitmap.unwrap().extent.object;
        cluster.client.store.delete(&[lost]).await.unwrap();
        table.write(&cluster, &deletes(1..2)).await;
        eventually("CHECKPOINT", async || cluster.client.log.fold_everything().await).await;
        table.check(&cluster).await;
        next_checkpoint(&cluster).await;
        restart_on_new_disks(&mut cluster).await;
        table.check(&cluster).await;
    });
}

/// The last checkpoint is from before the fold, so it names the lost bitmap. A small tablet's file is rewritten.
#[test]
fn a_restart_does_without_a_lost_bitmap_that_a_job_has_replaced() {
    for is_rewritten in [false, true] {
        simulate(async {
            let (mut cluster, mut table, checkpoint) = checkpointed_for_the_last_time().await;
            let file = only_file(&cluster).await;
            cluster.client.store.delete(&[file.bitmap.unwrap().extent.object]).await.unwrap();
            // One key comes back, which the lost bitmap alone says was dead.
            table.write(&cluster, &upserts(0..1)).await;
            table.write(&cluster, &deletes(20..if is_rewritten { 900 } else { 30 })).await;
            cluster.fold_everything().await;
            let has_file = |catalog: &Catalog| catalog.tablets.values().any(|it| it.files.contains_key(&file.id));
            cluster.until("the job", |catalog| has_file(catalog) != is_rewritten).await;
            // The collector must spare the repair.
            sleep(2 * settings().fold.sweep_interval).await;
            assert_eq!(cluster.snapshot().await.catalog.checkpoint, Some(checkpoint));
            restart_on_new_disks(&mut cluster).await;
            table.check(&cluster).await;
        });
    }
}

/// No job has met the damage. If a row has died since the checkpoint, the later bitmap cannot say which.
#[test]
fn a_later_bitmap_stands_in_for_a_lost_one_only_if_it_gives_exactly_its_rows() {
    for has_a_row_died in [false, true] {
        simulate(async {
            let (mut cluster, mut table, checkpoint) = checkpointed_for_the_last_time().await;
            let lost = only_file(&cluster).await.bitmap.unwrap().extent.object;
            table.write(&cluster, &upserts(0..if has_a_row_died { 20 } else { 1 })).await;
            cluster.fold_everything().await;
            cluster.client.store.delete(&[lost]).await.unwrap();
            assert_eq!(cluster.snapshot().await.catalog.checkpoint, Some(checkpoint));
            restart_on_new_disks(&mut cluster).await;
            let found = table.now(&cluster).await.check(&cluster).await;
            assert_eq!(found.err().map(|error| error.kind), has_a_row_died.then_some(ErrorKind::Corrupt));
        });
    }
}

/// The checkpoint has a file with a bitmap, and later tombstones of that file. No other is due for a long time.
async fn checkpointed_for_the_last_time() -> (Cluster, Table, Checkpoint) {
    let mut settings = settings();
    settings.fold.checkpoint_interval = 3 * settings.fold.sweep_interval;
    let interval = settings.fold.checkpoint_interval;
    let cluster = Cluster::start(0, settings).await;
    let mut table = table_with_every_kind_of_object(&cluster).await;
    table.write(&cluster, &deletes(5..10)).await;
    sleep(interval).await;
    let checkpoint = next_checkpoint(&cluster).await;
    (cluster, table, checkpoint)
}
