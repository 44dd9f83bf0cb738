//! One random history, under many settings and faults, against a plain map.
//!
//! The scheduler decides what is folded and when. No setting and no fault may change an answer, and every run must end
//! tidy: an empty delta, nothing in the bucket but what is needed, and a log at rest.

use std::time::Duration;

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use tokio::time::sleep;

use crate::harness::{Cluster, ClusterSettings, Moment, Table, random_alteration, random_write, simulate};
use crate::scheduling::assert_comes_to_rest;

const STEPS: u32 = 150;
const KEYS: i64 = 120;

/// `SILT_SEEDS=100..200` runs others.
pub fn seeds(usual: &str) -> std::ops::Range<u64> {
    let seeds = std::env::var("SILT_SEEDS").unwrap_or(usual.into());
    let (first, end) = seeds.split_once("..").expect("a range");
    first.parse().unwrap()..end.parse().unwrap()
}

#[test]
fn with_the_defaults() {
    run(&ClusterSettings::default(), false);
}

#[test]
fn with_tiny_chunks_and_no_cache() {
    run(&tiny_delta(ClusterSettings::default()), false);
}

#[test]
fn with_constant_folding() {
    assert!(run(&hasty_folds(ClusterSettings::default()), false).jobs > 100);
}

#[test]
fn with_splits_and_tiny_files() {
    assert!(run(&tiny_files(hasty_folds(tiny_delta(ClusterSettings::default()))), false).tablets >= 8);
}

#[test]
fn with_crashes() {
    run(&ClusterSettings::default(), true);
}

#[test]
fn with_everything_at_once() {
    assert!(run(&tiny_files(hasty_folds(tiny_delta(ClusterSettings::default()))), true).tablets >= 8);
}

#[test]
fn with_folds_in_steps() {
    let mut settings = tiny_files(hasty_folds(tiny_delta(ClusterSettings::default())));
    (settings.fold.max_fold_bytes, settings.fold.fold_interval) = (2000, Duration::from_secs(1));
    [false, true].into_iter().for_each(|has_faults| assert!(run(&settings, has_faults).tablets >= 8));
}

#[test]
fn a_seed_replays_exactly() {
    let settings = tiny_files(hasty_folds(tiny_delta(ClusterSettings::default())));
    // The names of the objects have every job's number and many random draws in them.
    let ending = || simulate(async { live(0, settings.clone(), true).await.objects().await });
    assert_eq!(ending(), ending());
}

pub fn tiny_delta(mut settings: ClusterSettings) -> ClusterSettings {
    let (delta, rules) = (&mut settings.delta, &mut settings.log.bootstrap.rules);
    (rules.chunk_rows, rules.compact_dead_rows, delta.pack_bytes) = (7, 3, 2000);
    (delta.chunk_memory_bytes, delta.index_cache_bytes, delta.spill_cache_bytes) = (0, 0, 0);
    (delta.dead_set_bytes, delta.merge_indexes_ratio) = (0, 0.0);
    (settings.log.segment_bytes, settings.log.tail_bytes, settings.log.retention_bytes) = (4096, 0, 0);
    settings
}

pub fn hasty_folds(mut settings: ClusterSettings) -> ClusterSettings {
    let (fold, ms) = (&mut settings.fold, Duration::from_millis);
    (fold.min_fold_bytes, fold.min_dead_bytes, fold.small_tablet_bytes) = (1, 1, 0);
    (fold.min_bitmap_tombstones, fold.fan_in) = (3, 3);
    (fold.scheduler_interval, fold.fold_interval, fold.warm_timeout, fold.horizon_lag) =
        (ms(100), ms(0), ms(200), ms(1000));
    (fold.checkpoint_interval, fold.gc_interval, fold.sweep_interval) = (ms(1500), ms(300), ms(1000));
    settings
}

pub fn tiny_files(mut settings: ClusterSettings) -> ClusterSettings {
    let fold = &mut settings.fold;
    (fold.max_block_bytes, fold.sort_buffer_bytes, fold.max_file_keys) = (400, 6000, 12);
    (fold.split_rows, fold.max_tablets) = (1, 8);
    settings
}

/// How much happened in the busiest run, so that a test can tell that its settings had their effect.
#[derive(Default)]
struct Busiest {
    jobs: u64,
    tablets: usize,
}

fn run(settings: &ClusterSettings, has_faults: bool) -> Busiest {
    seeds("0..3").fold(Busiest::default(), |busiest, seed| {
        println!("seed {seed}");
        let catalog = simulate(async { live(seed, settings.clone(), has_faults).await.snapshot().await.catalog });
        Busiest { jobs: busiest.jobs.max(catalog.next.job.0), tablets: busiest.tablets.max(catalog.tablets.len()) }
    })
}

async fn live(seed: u64, settings: ClusterSettings, has_faults: bool) -> Cluster {
    let mut cluster = Cluster::start(seed, settings).await;
    cluster.machines.set_store_latency(Duration::from_millis(40));
    cluster.machines.world.network.set_max_delay(Duration::from_millis(3));
    let mut tables = [Table::create(&cluster, "plain", false).await, Table::create(&cluster, "versioned", true).await];
    // Faults have a stream of their own, so that the history is the same with them and without.
    let (mut random, mut faults) = (StdRng::seed_from_u64(seed), StdRng::seed_from_u64(!seed));
    let mut pinned: Option<Moment> = None;

    for step in 0..STEPS {
        let table = &mut tables[random.random_range(0..2)];
        match random.random_range(0..100) {
            0 => table.truncate(&cluster).await,
            1..3 => cluster.fold_everything().await,
            3..9 => table.alter(&cluster, random_alteration(&mut random, &table.model.schema, step)).await,
            9..17 => {
                if let Some(moment) = pinned.take() {
                    let outcome = moment.check(&cluster).await;
                    assert!(has_faults || outcome.is_ok(), "a pinned snapshot failed: {outcome:?}");
                }
                pinned = Some(table.now(&cluster).await);
            }
            17..35 => drop(table.check(&cluster).await),
            _ => {
                let writes =
                    (0..random.random_range(1..30)).map(|_| random_write(&mut random, &table.model.schema, KEYS, step));
                table.write(&cluster, &writes.collect::<Vec<_>>()).await;
            }
        }
        sleep(Duration::from_millis(random.random_range(0..400))).await;
        if has_faults && faults.random_bool(0.08) {
            fault(&mut cluster, &mut faults).await;
        }
    }

    drop(pinned);
    cluster.machines.world.network.set_loss(0.0);
    assert_comes_to_rest(&cluster).await;
    cluster.machines.restart("").await;
    cluster.await_up().await;
    for table in &tables {
        table.check(&cluster).await;
    }
    cluster
}

pub async fn fault(cluster: &mut Cluster, random: &mut StdRng) {
    let (leader, network) = (cluster.leader().await, cluster.machines.world.network.clone());
    let victim = *["delta-1", "delta-2", &leader].choose(random).unwrap();
    match random.random_range(0..6) {
        0 => cluster.machines.restart("").await,
        1 => cluster.machines.restart("delta").await,
        2 => network.set_loss(*[0.0, 0.02].choose(random).unwrap()),
        3 => {
            network.isolate(victim);
            sleep(Duration::from_millis(random.random_range(100..4000))).await;
            network.heal();
        }
        _ => cluster.machines.restart(victim).await,
    }
}
