//! Delta nodes as their readers see them. Time is simulated, so waits here say nothing of this machine's speed.

mod cluster;
mod histories;
mod old_snapshots;
mod peeks;
mod table;

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use object_store::throttle::ThrottleConfig;
use silt_core::catalog::{JobOutput, KeyIndex};
use silt_core::{JobId, TabletId};
use silt_delta::checkpoint::{self, Manifest};
use silt_delta::{DeltaSettings, Fetched, TabletStats, Want};
use silt_host::Disk;
use silt_log::{CommitRequest, JobPlan, Maintenance, Op};
use tokio::time::{Instant, timeout};

use self::cluster::Cluster;
use self::table::{Table, Write, key};

fn two_nodes() -> Cluster {
    Cluster::start(1, &["delta-1", "delta-2"], DeltaSettings::default(), <_>::default())
}

fn write(cluster: &Cluster, table: &mut Table, keys: Range<u32>, write: Write) {
    let batch = table.batch(&cluster.catalog(), &Vec::from_iter(keys.map(|key| (key, 0, write))), &[]);
    cluster.commit(CommitRequest::of([Op::Write(batch)]));
}

fn only_tablet(cluster: &Cluster, table: &Table) -> TabletId {
    *cluster.catalog().tables[&table.id].tablets.values().next().unwrap()
}

/// Runs a fold up to its swap.
async fn begin_fold(cluster: &Cluster, table: &mut Table) -> (JobId, Arc<JobOutput>) {
    let plan = JobPlan {
        tablet: only_tablet(cluster, table),
        folds_delta: true,
        scope: Default::default(),
        files: vec![],
        runner: "any".into(),
    };
    let job = cluster.propose(Maintenance::BeginJobs(vec![plan])).unwrap().jobs().next().unwrap().clone();
    (job.id, Arc::new(table.run_job(cluster, &cluster.catalog(), &job, true).await.unwrap()))
}

fn swap(cluster: &Cluster, (job, output): (JobId, Arc<JobOutput>)) {
    cluster.propose(Maintenance::AnnounceOutput { job, output }).unwrap();
    cluster.propose(Maintenance::Swap { job }).unwrap();
}

async fn fold(cluster: &Cluster, table: &mut Table) -> KeyIndex {
    let (job, output) = begin_fold(cluster, table).await;
    swap(cluster, (job, output.clone()));
    output.files[0].index.clone()
}

async fn stats(cluster: &Cluster, table: &Table) -> TabletStats {
    cluster.client.stats(&cluster.catalog(), cluster.lsn()).await.remove(&only_tablet(cluster, table)).unwrap()
}

async fn raise_horizon(cluster: &Cluster) {
    cluster.propose(Maintenance::RaiseHorizon { to: cluster.lsn() }).unwrap();
    cluster.settle().await;
}

#[tokio::test(start_paused = true)]
async fn folding_everything_empties_the_delta_and_the_horizon_frees_it() {
    let cluster = two_nodes();
    let mut table = Table::create(&cluster, "t", 1, true);
    write(&cluster, &mut table, 0..100, Write::Upsert);
    fold(&cluster, &mut table).await;
    write(&cluster, &mut table, 0..10, Write::Delete);
    write(&cluster, &mut table, 10..20, Write::Upsert);
    let (old_catalog, old) = (cluster.catalog(), cluster.lsn());
    fold(&cluster, &mut table).await;

    let folded = stats(&cluster, &table).await;
    assert_eq!((folded.delta_bytes, folded.unfolded_since), (0, None));
    assert!(folded.retained_bytes > 0);
    let view = cluster.client.describe(&old_catalog, table.id, old, &[]).await.unwrap().remove(0);
    assert_eq!((view.chunks[0].rows, view.file_dead[0].1), (10, 20));

    raise_horizon(&cluster).await;
    assert_eq!((cluster.used_bytes("delta-1"), cluster.used_bytes("delta-2")), (0, 0));
    assert!(cluster.client.describe(&old_catalog, table.id, old, &[]).await.unwrap_err().is_retry());
    let want = Want::Tombstones { part: silt_core::PartId::File(view.file_dead[0].0), dead: 5..20 };
    let fetched = cluster.client.fetch(&cluster.catalog(), cluster.lsn(), vec![(view.tablet, want)]).await;
    assert_eq!(fetched.unwrap(), [Fetched::Gone]);
}

#[tokio::test(start_paused = true)]
async fn a_small_hot_table_does_not_drown_in_versions() {
    let cluster = two_nodes();
    let mut table = Table::create(&cluster, "t", 1, false);
    (0..300).for_each(|_| write(&cluster, &mut table, 0..100, Write::Upsert));
    let TabletStats { chunk_rows, chunk_dead, .. } = stats(&cluster, &table).await;
    assert!(chunk_rows < 2000 && chunk_rows - chunk_dead == 100, "{chunk_rows} rows, {chunk_dead} dead");
}

#[tokio::test(start_paused = true)]
async fn a_swap_that_loses_a_row_stops_only_its_tablet() {
    let cluster = two_nodes();
    let (mut table, mut other) = (Table::create(&cluster, "t", 1, false), Table::create(&cluster, "other", 1, false));
    write(&cluster, &mut table, 0..10, Write::Upsert);
    let (job, mut output) = begin_fold(&cluster, &mut table).await;
    Arc::make_mut(&mut Arc::make_mut(&mut output).files[0]).rows -= 1;
    swap(&cluster, (job, output));
    write(&cluster, &mut other, 0..10, Write::Upsert);
    assert!(cluster.client.describe(&cluster.catalog(), table.id, cluster.lsn(), &[]).await.is_err());
    assert_eq!(stats(&cluster, &other).await.chunk_rows, 10);
}

#[tokio::test(start_paused = true)]
async fn an_index_that_is_late_holds_up_only_its_tablet() {
    let cluster = Cluster::start(1, &["delta-1"], DeltaSettings::default(), <_>::default());
    let (mut table, mut other) = (Table::create(&cluster, "t", 1, false), Table::create(&cluster, "other", 1, false));
    write(&cluster, &mut table, 0..10, Write::Upsert);
    cluster.nodes["delta-1"].disk.fail_writes(true);
    fold(&cluster, &mut table).await;
    write(&cluster, &mut other, 0..10, Write::Upsert);

    let (catalog, at, keys) = (cluster.catalog(), cluster.lsn(), [key(3)]);
    let locate = |table: &Table| timeout(Duration::from_secs(5), cluster.client.locate(&catalog, table.id, &keys, at));
    assert!(locate(&other).await.unwrap().unwrap()[0].is_some());
    assert!(locate(&table).await.is_err());
    cluster.nodes["delta-1"].disk.fail_writes(false);
    assert!(locate(&table).await.unwrap().unwrap()[0].is_some());
}

#[tokio::test(start_paused = true)]
async fn an_intact_index_outlives_a_restart_and_an_unused_one_does_not() {
    let mut cluster = Cluster::start(1, &["delta-1"], DeltaSettings::default(), <_>::default());
    let mut table = Table::create(&cluster, "t", 1, false);
    write(&cluster, &mut table, 0..10, Write::Upsert);
    let index = fold(&cluster, &mut table).await;
    cluster.checkpoint(cluster.begin_checkpoint()).await.unwrap();
    cluster.store.delete(&[index.object]).await.unwrap();

    let disk = cluster.nodes["delta-1"].disk.copy();
    let names = disk.list().unwrap();
    ["index-stray", "spill-stray"].iter().for_each(|name| drop(disk.create(name)));
    cluster.run("delta-1", disk.clone());
    cluster.settle().await;
    assert_eq!(disk.list().unwrap(), names);
}

#[tokio::test(start_paused = true)]
async fn readers_leave_a_silent_replica_within_a_second() {
    let cluster = two_nodes();
    let mut table = Table::create(&cluster, "t", 1, false);
    write(&cluster, &mut table, 0..10, Write::Upsert);
    let (catalog, at) = (cluster.catalog(), cluster.lsn());
    cluster.world.network.cut_one_way("delta-1", "reader");
    for _ in 0..2 {
        let began = Instant::now();
        let view = cluster.client.describe(&catalog, table.id, at, &[]).await.unwrap().remove(0);
        let want = Want::Rows { chunk: view.chunks[0].id, columns: vec![], rows: 0..10 };
        for _ in 0..2 {
            cluster.client.fetch(&catalog, at, vec![(view.tablet, want.clone())]).await.unwrap();
        }
        assert!(began.elapsed() < Duration::from_secs(1));
    }
    cluster.checkpoint(cluster.begin_checkpoint()).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn many_quiet_tables_share_few_packs() {
    let cluster = two_nodes();
    let mut tables = Vec::from_iter((0..50).map(|n| Table::create(&cluster, &format!("t{n}"), 1, false)));
    for round in 0..40 {
        tables.iter_mut().for_each(|table| write(&cluster, table, round..round + 1, Write::Upsert));
        cluster.checkpoint(cluster.begin_checkpoint()).await.unwrap();
        assert!(cluster.packs().await.len() <= 6);
    }
    let packs = cluster.packs().await;
    cluster.checkpoint(cluster.begin_checkpoint()).await.unwrap();
    assert_eq!(cluster.packs().await, packs);
}

#[tokio::test(start_paused = true)]
async fn a_long_checkpoint_writes_each_pack_once() {
    let mut cluster =
        Cluster::start(1, &["delta-1"], DeltaSettings { pack_bytes: 1, ..DeltaSettings::default() }, <_>::default());
    let slowness = ThrottleConfig { wait_put_per_call: Duration::from_secs(1), ..ThrottleConfig::default() };
    cluster.run_throttled("delta-1", cluster.world.disk(), slowness);
    (0..80)
        .for_each(|n| write(&cluster, &mut Table::create(&cluster, &format!("t{n}"), 1, false), 0..1, Write::Upsert));
    let began = Instant::now();
    let written = checkpoint::write(&cluster.client, &cluster.store, cluster.begin_checkpoint()).await.unwrap();
    assert!(began.elapsed() > Duration::from_secs(15));
    assert_eq!(cluster.packs().await.len(), Manifest::read(&cluster.store, &written).await.unwrap().objects().len());
}

#[tokio::test(start_paused = true)]
async fn a_reader_does_not_wait_for_writes_to_finish_resting() {
    let cluster = two_nodes();
    let mut table = Table::create(&cluster, "t", 1, false);
    cluster.settle().await;
    for rows in 1..20 {
        write(&cluster, &mut table, rows..rows + 1, Write::Upsert);
        let began = Instant::now();
        let view = cluster.client.describe(&cluster.catalog(), table.id, cluster.lsn(), &[]).await.unwrap().remove(0);
        assert!(view.chunks[0].rows == rows && began.elapsed() < Duration::from_millis(20));
    }
}

#[tokio::test(start_paused = true)]
async fn a_rebuild_that_is_slower_than_the_checkpoints_still_finishes() {
    let mut cluster = two_nodes();
    let mut table = Table::create(&cluster, "t", 1, false);
    write(&cluster, &mut table, 0..10, Write::Upsert);
    fold(&cluster, &mut table).await;
    cluster.checkpoint(cluster.begin_checkpoint()).await.unwrap();
    cluster.run_with_latency("delta-2", cluster.world.disk(), Duration::from_secs(5));
    for _ in 0..30 {
        let state = cluster.begin_checkpoint();
        tokio::time::sleep(Duration::from_secs(1)).await;
        cluster.checkpoint(state).await.unwrap();
    }
    assert!(cluster.nodes["delta-2"].node.is_up());
}

#[tokio::test(start_paused = true)]
async fn an_open_checkpoint_keeps_what_the_horizon_has_passed() {
    let mut cluster = two_nodes();
    let mut table = Table::create(&cluster, "t", 1, false);
    write(&cluster, &mut table, 0..10, Write::Upsert);
    let state = cluster.begin_checkpoint();
    fold(&cluster, &mut table).await;
    raise_horizon(&cluster).await;
    cluster.checkpoint(state).await.unwrap();
    cluster.run("delta-1", cluster.world.disk());
    cluster.settle().await;
    assert_eq!(cluster.used_bytes("delta-1"), 0);
}
