//! Each checkpoint makes the bucket alone a consistent database.
//!
//! The bucket is copied at random instants of a history with folds, splits, collection and crashes. Delta nodes that have no
//! log and no disk then read the copy. Each table must hold what its writer had written at the sequence that the manifest records.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use object_store::ObjectStoreExt;
use object_store::memory::InMemory;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use silt_core::catalog::{Catalog, Checkpoint, Member, Role};
use silt_core::object::Publisher;
use silt_core::{Epoch, Lsn, ObjectName, Result, TableId};
use silt_delta::checkpoint::Manifest;
use silt_delta::{DeltaClient, DeltaNode, LogFeed};
use silt_fold::Context;
use silt_host::simulated::World;
use silt_log::{CheckpointState, Feed, Report};
use silt_store::Store;
use tokio::time::sleep;
use tokio_util::task::AbortOnDropHandle;

use crate::harness::{
    Cluster, ClusterSettings, Model, Rows, Table, eventually, key_of, member, random_alteration, random_write,
    read_table, simulate,
};
use crate::histories::{fault, hasty_folds, seeds, tiny_delta, tiny_files};

const STEPS: u32 = 300;
const KEYS: i64 = 120;
const TABLES: [&str; 2] = ["plain", "versioned"];

/// What each table held after each of its writer's transactions.
type ModelsBySequence = BTreeMap<(String, u64), Model>;

#[test]
fn a_copy_of_the_bucket_holds_the_last_checkpoint() {
    let settings = tiny_files(hasty_folds(tiny_delta(ClusterSettings::default())));
    for seed in seeds("2..4") {
        println!("seed {seed}");
        let checkpoints = simulate(copy_during_a_history(seed, settings.clone()));
        assert!(checkpoints.len() >= 10, "only these were read: {checkpoints:?}");
    }
}

/// Returns the checkpoints that were found in the copies.
async fn copy_during_a_history(seed: u64, settings: ClusterSettings) -> BTreeSet<Lsn> {
    let mut cluster = Cluster::start(seed, settings).await;
    cluster.machines.set_store_latency(Duration::from_millis(40));
    let mut tables = [Table::create(&cluster, TABLES[0], false).await, Table::create(&cluster, TABLES[1], true).await];
    let (mut random, mut models, mut found) = (StdRng::seed_from_u64(seed), ModelsBySequence::new(), BTreeSet::new());
    for step in 0..STEPS {
        models.extend(TABLES.iter().zip(&tables).map(|(&name, it)| ((name.into(), it.sequence), it.model.clone())));
        sleep(Duration::from_millis(random.random_range(0..400))).await;
        if let Some(finished) = &cluster.snapshot().await.catalog.checkpoint
            && random.random_bool(0.4)
        {
            let lsn = check_copy(&cluster, &models).await;
            assert!(lsn >= finished.lsn, "the checkpoint at {} is not whole", finished.lsn);
            found.insert(lsn);
        }
        // Nothing is folded for eight seconds after the log has restarted, so more faults would leave little to check.
        if random.random_bool(0.025) {
            fault(&mut cluster, &mut random).await;
        }
        let table = &mut tables[random.random_range(0..2)];
        match random.random_range(0..100) {
            0..2 => table.truncate(&cluster).await,
            2..10 => table.alter(&cluster, random_alteration(&mut random, &table.model.schema, step)).await,
            _ => {
                let writes =
                    (0..random.random_range(1..30)).map(|_| random_write(&mut random, &table.model.schema, KEYS, step));
                table.write(&cluster, &writes.collect::<Vec<_>>()).await;
            }
        }
    }
    found
}

/// Returns the LSN that the copy is of.
async fn check_copy(cluster: &Cluster, models: &ModelsBySequence) -> Lsn {
    let epoch = cluster.client.log.latest().catalog.epoch;
    let (state, tables) = read_copy(&cluster.client, cluster.machines.bucket.contents(), epoch).await;
    assert_eq!(state.sources.len(), tables.len());
    for source in &state.sources {
        let table = state.catalog.table_named(source.0.as_str()).unwrap();
        assert_eq!(table.schema, models[source].schema);
        models[source].assert_has(&tables[&table.id], state.lsn);
    }
    state.lsn
}

/// Prints the sequences and the rows that a real cluster's bucket holds. `SILT_BUCKET` is a folder that has one epoch's objects,
/// with a space for each slash in their names.
#[test]
#[ignore = "a probe of the audit runs it"]
#[expect(clippy::disallowed_methods, reason = "the objects are real files")]
fn print_a_real_bucket() {
    let folder = std::env::var("SILT_BUCKET").expect("SILT_BUCKET names the folder");
    simulate(async {
        let (objects, mut epoch) = (InMemory::new(), Epoch(0));
        for file in std::fs::read_dir(folder).unwrap().map(|file| file.unwrap()) {
            let name = file.file_name().into_string().unwrap().replace(' ', "/");
            epoch = Epoch(u64::from_str_radix(name.split_once('/').unwrap().0, 16).unwrap());
            objects.put(&name.into(), std::fs::read(file.path()).unwrap().into()).await.unwrap();
        }
        let (state, tables) = read_copy(&Cluster::start(0, <_>::default()).await.client, objects, epoch).await;
        println!("\nsources {:?}", state.sources);
        for (table, rows) in tables {
            for row in rows.values() {
                println!("row {} {:?}", state.catalog.tables[&table].name.name(), Vec::from_iter(row.values()));
            }
        }
    });
}

/// Reads every table from a copy of the bucket, in a world of its own. Nothing is asked of the log of `client`.
async fn read_copy(client: &Context, objects: InMemory, epoch: Epoch) -> (CheckpointState, BTreeMap<TableId, Rows>) {
    let world = World::new(0);
    let store = Store::new(Arc::new(objects), world.random.clone());
    let (checkpoint, manifest) = last_whole_checkpoint(&store, epoch).await;
    let (lsn, saved) = (checkpoint.lsn, Catalog::clone(&manifest.state.catalog));
    // In a simulated network, a node's address is its name.
    let moved = |it: &Member| (it.name.clone(), Arc::new(Member { rpc: it.name.to_string(), ..it.clone() }));
    let members = saved.members.values().map(|it| moved(it)).collect();
    let log =
        EndedLog(Arc::new(Catalog { checkpoint: Some(checkpoint), open_checkpoint: None, members, ..saved }), lsn);

    let _nodes = ["delta-1", "delta-2"].map(|name| {
        let host = world.host(name, &world.disk());
        let (me, mut routes) = (member(name, Role::Delta), host.rpc.routes());
        let (node, run) = DeltaNode::start(&host, store.clone(), log.clone(), me, <_>::default(), &mut routes);
        (node, world.network.serve(name, routes), AbortOnDropHandle::new(tokio::spawn(run)))
    });
    let delta = DeltaClient::new(&world.host("reader", &world.disk()), <_>::default());
    let (reader, mut tables) = (Context { delta, store, ..client.clone() }, BTreeMap::new());
    for &table in log.0.tables.keys() {
        let rows = eventually("a scan of the copy", async || read_table(&reader, &log.0, table, lsn).await).await;
        tables.insert(table, rows.into_iter().map(|(_, row)| (key_of(&row), row)).collect());
    }
    (manifest.state, tables)
}

/// A later manifest may be a pin's, or that of an abandoned checkpoint whose objects are being collected.
async fn last_whole_checkpoint(store: &Store, epoch: Epoch) -> (Checkpoint, Manifest) {
    let listed = store.list(&ObjectName::epoch_prefix(epoch)).await.unwrap();
    let objects = BTreeSet::from_iter(listed.into_iter().map(|object| object.name));
    for name in objects.iter().rev().filter(|name| name.as_str().ends_with(".manifest")) {
        let Some(Publisher::Checkpoint { lsn }) = name.publisher() else { panic!("{name} is no checkpoint's") };
        let checkpoint = Checkpoint { lsn, manifest: name.clone() };
        if let Ok(manifest) = Manifest::read(store, &checkpoint).await
            && manifest.objects().difference(&objects).all(|missing| is_of_open_job(missing, &manifest.state.catalog))
        {
            return (checkpoint, manifest);
        }
    }
    panic!("the bucket has no whole checkpoint");
}

/// Such an object is no part of the database yet. It is collected if its job is aborted before the checkpoint is finished.
fn is_of_open_job(object: &ObjectName, catalog: &Catalog) -> bool {
    matches!(object.publisher(), Some(Publisher::Job(job)) if catalog.jobs.contains_key(&job))
}

/// A log that has no entries after its checkpoint, and never will.
#[derive(Clone)]
struct EndedLog(Arc<Catalog>, Lsn);

impl LogFeed for EndedLog {
    fn catalog(&self) -> Arc<Catalog> {
        self.0.clone()
    }

    async fn follow(&self, _: Lsn) -> Result<Feed> {
        sleep(Duration::from_millis(1)).await;
        Ok(Feed::Records { records: Vec::new(), through: self.1, committed: self.1 })
    }

    async fn keep_reporting(&self, _: impl FnMut() -> Report + Send) -> Infallible {
        std::future::pending().await
    }
}
