//! What a cluster does by itself. Times here are simulated, so a busy machine does not change them.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use futures::future::join_all;
use itertools::Itertools;
use silt_core::catalog::{Catalog, Member, MemberState, Role};
use silt_core::{ColumnId, Error, PartId, Value};
use silt_delta::checkpoint::Manifest;
use silt_log::{Maintenance, Report};
use tokio::time::{Instant, sleep, sleep_until};

use crate::harness::{Cluster, ClusterSettings, Moment, Row, Table, Write, eventually, member, simulate};

const SECOND: Duration = Duration::from_secs(1);

/// Rows whose sort order has nothing to do with their keys'.
pub fn upserts(keys: Range<i64>) -> Vec<Write> {
    let values = |key: i64| [Value::Int(key), Value::Int(key * 7919 % 1009), Value::Bytes(format!("row {key}").into())];
    keys.map(|key| Write::Upsert((1..).map(ColumnId).zip(values(key)).collect())).collect()
}

pub fn deletes(keys: impl Iterator<Item = i64>) -> Vec<Write> {
    keys.map(|key| Write::Delete(Row::from([(ColumnId(1), Value::Int(key))]))).collect()
}

/// After a `CHECKPOINT` the delta empties, the garbage goes, and then nothing more is written anywhere.
pub async fn assert_comes_to_rest(cluster: &Cluster) {
    let silt_fold::Context { log, delta, store, settings, .. } = &cluster.client;
    cluster.fold_everything().await;
    let rest = async || {
        let before = log.snapshot().await?;
        sleep(settings.checkpoint_interval * 2 + 10 * SECOND).await;
        let is_quiet = log.snapshot().await?.lsn == before.lsn;
        if is_quiet { Ok(before) } else { Err(Error::retry("entries are still being written")) }
    };
    let snapshot = eventually("the log comes to rest", rest).await;
    let catalog = &snapshot.catalog;
    assert!(catalog.jobs.is_empty() && catalog.retired.is_empty() && catalog.open_checkpoint.is_none());
    assert!(catalog.tablets.values().all(|tablet| tablet.split.is_none()) && catalog.loads.is_empty());

    let stats = delta.stats(catalog, snapshot.lsn).await;
    assert_eq!(stats.len(), catalog.tablets.len());
    assert!(stats.values().all(|stats| stats.delta_bytes + stats.retained_bytes == 0), "{stats:?}");

    let checkpoint = catalog.checkpoint.as_ref().unwrap();
    let mut needed = Manifest::read(store, checkpoint).await.unwrap().objects();
    needed.insert(checkpoint.manifest.clone());
    needed.extend(
        catalog.tablets.values().flat_map(|tablet| tablet.files.values()).flat_map(|file| file.objects()).cloned(),
    );
    if cluster.objects().await != needed {
        sleep(settings.sweep_interval + 10 * SECOND).await;
    }
    assert_eq!(cluster.objects().await, needed);
}

#[test]
fn files_of_many_blocks_merge_into_sorted_ones() {
    simulate(async {
        let mut settings = ClusterSettings::default();
        (settings.fold.small_tablet_bytes, settings.fold.sort_buffer_bytes) = (0, 20 << 20);
        settings.fold.split_changes_per_second = f64::MAX;
        let cluster = Cluster::start(0, settings).await;
        let mut table = Table::create(&cluster, "t", false).await;
        cluster.client.log.propose(Maintenance::SetFolding(false)).await.unwrap();
        table.write(&cluster, &upserts(0..500_000)).await;
        // Every row that sorts into the first block of a file, and some of the others.
        let is_doomed = |key: &i64| key * 7919 % 1009 < 350 || key % 7 == 0;
        cluster.fold_everything().await;
        table.write(&cluster, &deletes((0..500_000).filter(is_doomed))).await;
        let catalog = cluster.snapshot().await.catalog;
        let files = |catalog: &Catalog| catalog.tablets.values().map(|tablet| tablet.files.len()).sum::<usize>();
        assert!(catalog.next.job.0 == 2 && files(&catalog) > 1, "one fold should have made a file for each slice");

        cluster.client.log.propose(Maintenance::SetFolding(true)).await.unwrap();
        cluster.fold_everything().await;
        cluster.until("the slices are merged", |catalog| files(catalog) == 1).await;
        let rows = table.check(&cluster).await;
        assert!(rows.iter().all(|((part, _), _)| matches!(part, PartId::File(_))));
        let order = |row: &Row| [2, 1].map(|id| if let Value::Int(int) = row[&ColumnId(id)] { int } else { i64::MAX });
        assert!(rows.iter().map(|(_, row)| order(row)).is_sorted());
    });
}

#[test]
fn many_small_tables_make_few_objects_and_end_as_one_file_each() {
    const TABLES: usize = 2000;
    simulate(async {
        let cluster = Cluster::start(0, ClusterSettings::default()).await;
        cluster.machines.set_store_latency(SECOND / 20);
        let names = (0..TABLES).map(|number| format!("t{number}")).collect_vec();
        let mut tables = join_all(names.iter().map(|name| Table::create(&cluster, name, false))).await;
        let mut objects = BTreeSet::new();
        for round in 0..2 {
            let (began, before) = (Instant::now(), objects.len());
            for second in 0..35 {
                let writes = upserts(second + round * 20..second + round * 20 + 1);
                futures::join!(join_all(tables.iter_mut().map(|table| table.write(&cluster, &writes))), sleep(SECOND));
                objects.extend(cluster.objects().await);
            }
            let per_hour = (objects.len() - before) as f64 * 3600.0 / began.elapsed().as_secs_f64();
            assert!(per_hour < 10_000.0, "{per_hour} objects an hour");

            cluster.client.log.propose(Maintenance::SetFolding(round == 0)).await.unwrap();
            cluster.fold_everything().await;
            let catalog = cluster.snapshot().await.catalog;
            assert!(catalog.tablets.values().all(|tablet| tablet.files.len() == 1));
            objects.extend(cluster.objects().await);
        }
        tables[TABLES / 2].check(&cluster).await;
        assert_comes_to_rest(&cluster).await;
    });
}

#[test]
fn a_little_is_folded_after_an_hour_unless_folding_is_off() {
    simulate(async {
        let cluster = Cluster::start(0, ClusterSettings::default()).await;
        let mut table = Table::create(&cluster, "t", false).await;
        table.write(&cluster, &upserts(0..10)).await;
        let jobs_after = async |minutes: u32, folding| {
            cluster.client.log.propose(Maintenance::SetFolding(folding)).await.unwrap();
            cluster.machines.jump_clocks(minutes * 60 * SECOND);
            sleep(10 * SECOND).await;
            cluster.snapshot().await.catalog.next.job.0 - 1
        };
        assert_eq!([jobs_after(40, true).await, jobs_after(25, false).await, jobs_after(0, true).await], [0, 0, 1]);
    });
}

#[test]
fn a_job_is_given_to_another_as_soon_as_its_runner_is_lost() {
    for is_killed in [true, false] {
        simulate(async {
            let mut settings = ClusterSettings::default();
            (settings.fold.immediate_fold_bytes, settings.fold.sweep_interval) = (1, 20 * SECOND);
            let mut cluster = Cluster::start(0, settings).await;
            cluster.machines.set_store_latency(SECOND);
            let mut table = Table::create(&cluster, "t", false).await;
            table.write(&cluster, &upserts(0..10)).await;
            let catalog =
                cluster.until("a job announces", |catalog| catalog.jobs.values().any(|job| job.output.is_some())).await;
            let (job, lost) = (catalog.jobs.values().next().unwrap(), Instant::now());
            match is_killed {
                true => cluster.machines.kill(job.runner.as_str()).await,
                false => cluster.machines.world.network.isolate(job.runner.as_str()),
            }
            cluster
                .until("another begins", |catalog| catalog.jobs.values().any(|other| other.runner != job.runner))
                .await;
            assert!(lost.elapsed() < 5 * SECOND);
            assert_comes_to_rest(&cluster).await;
            table.check(&cluster).await;
        });
    }
}

#[test]
fn a_checkpoint_whose_request_vanishes_is_soon_tried_again() {
    simulate(async {
        let mut settings = ClusterSettings::default();
        settings.fold.checkpoint_interval = 5 * SECOND;
        let cluster = Cluster::start(0, settings).await;
        cluster.machines.set_store_latency(SECOND / 2);
        let mut table = Table::create(&cluster, "t", false).await;
        table.write(&cluster, &upserts(0..10)).await;
        cluster.until("a checkpoint begins", |catalog| catalog.open_checkpoint.is_some()).await;

        // The replies are lost as the packs land, but each node is heard from again before anyone doubts it.
        let (network, leader, began) = (&cluster.machines.world.network, cluster.leader().await, Instant::now());
        sleep(SECOND * 35 / 100).await;
        ["delta-1", "delta-2"].iter().for_each(|delta| network.cut_one_way(delta, &leader));
        sleep(SECOND / 5).await;
        network.heal();
        cluster.until("a checkpoint finishes", |catalog| catalog.checkpoint.is_some()).await;
        assert!((5 * SECOND..15 * SECOND).contains(&began.elapsed()), "{:?}", began.elapsed());
    });
}

#[test]
fn a_pinned_snapshot_lasts_through_folds_and_a_new_leader() {
    simulate(async {
        let mut cluster = Cluster::start(0, ClusterSettings::default()).await;
        let mut table = Table::create(&cluster, "t", false).await;
        table.write(&cluster, &upserts(0..10)).await;
        cluster.fold_everything().await;
        table.write(&cluster, &upserts(5..15)).await;
        let mut moment = table.now(&cluster).await;
        for minute in 0..6 {
            table.write(&cluster, &deletes(minute..minute + 1)).await;
            cluster.fold_everything().await;
            if minute == 0 {
                cluster.machines.restart(&cluster.leader().await).await;
            }
            sleep(60 * SECOND).await;
        }
        moment.check(&cluster).await.unwrap();
        moment.pin = None;
        assert_comes_to_rest(&cluster).await;
        assert!(moment.check(&cluster).await.is_err());
    });
}

/// The delta could hold a tenth of what is written meanwhile.
#[test]
fn a_durable_pin_survives_a_full_delta_and_the_loss_of_its_replicas() {
    simulate(async {
        let mut settings = ClusterSettings::default();
        settings.delta.budget_bytes = 1 << 20;
        let mut cluster = Cluster::start(0, settings).await;
        let mut table = Table::create(&cluster, "t", false).await;
        table.write(&cluster, &upserts(0..100)).await;
        cluster.fold_everything().await;
        table.write(&cluster, &upserts(50..150)).await;
        let moment = Moment { pin: None, ..table.now(&cluster).await };
        let pin = cluster.client.log.pin(moment.snapshot.lsn).await.unwrap();
        for batch in 0..200 {
            table.write(&cluster, &upserts(batch * 500..batch * 500 + 500)).await;
            sleep(SECOND / 4).await;
        }
        assert!(cluster.snapshot().await.catalog.horizon > moment.snapshot.lsn);
        moment.check(&cluster).await.unwrap();

        for (old, new) in [("delta-1", "delta-3"), ("delta-2", "delta-4")] {
            cluster.machines.kill(old).await;
            cluster.machines.start(new);
        }
        let is_gone =
            |catalog: &Catalog| catalog.tablets.values().all(|it| it.replicas.iter().all(|it| it.as_str() > "delta-2"));
        let latest = cluster.until("the tablets move", is_gone).await;
        let tables = moment.snapshot.catalog.tables.clone();
        let catalog = Catalog { tables, ..Catalog::clone(&latest) };
        let views = cluster.client.delta.describe(&catalog, table.id, moment.snapshot.lsn, &[]).await.unwrap();
        assert_eq!(views[0].chunks.iter().map(|chunk| chunk.rows).sum::<u32>(), 100);
        drop(pin);
        assert_comes_to_rest(&cluster).await;
    });
}

#[test]
fn the_pins_of_a_silent_node_last_for_five_minutes_and_little_longer() {
    for is_leader_new in [false, true] {
        simulate(async {
            let mut cluster = Cluster::start(0, ClusterSettings::default()).await;
            let mut table = Table::create(&cluster, "t", false).await;
            table.write(&cluster, &upserts(0..10)).await;
            let member = Member { state: MemberState::Up, ..member("paused", Role::Query) };
            cluster.client.log.heartbeat(Report::new(member.clone())).await.unwrap();
            if is_leader_new {
                cluster.machines.restart(&cluster.leader().await).await;
            }
            let moment = Moment { pin: None, ..table.now(&cluster).await };
            let pin = Maintenance::Pin { at: moment.snapshot.lsn, holder: member.name };
            cluster.client.log.propose(pin).await.unwrap();
            let pinned = Instant::now();
            table.write(&cluster, &deletes(0..5)).await;
            cluster.fold_everything().await;
            sleep_until(pinned + 300 * SECOND).await;
            moment.check(&cluster).await.unwrap();
            sleep_until(pinned + 340 * SECOND).await;
            assert!(cluster.snapshot().await.catalog.pins.is_empty());
            sleep_until(pinned + 360 * SECOND).await;
            assert!(moment.check(&cluster).await.is_err());
        });
    }
}

#[test]
fn a_checkpoint_that_has_ended_folds_no_later_table() {
    simulate(async {
        let cluster = Cluster::start(0, ClusterSettings::default()).await;
        cluster.fold_everything().await;
        cluster.client.log.propose(Maintenance::SetFolding(false)).await.unwrap();
        Table::create(&cluster, "t", false).await.write(&cluster, &upserts(0..10)).await;
        sleep(10 * SECOND).await;
        assert_eq!(cluster.snapshot().await.catalog.next.job.0, 1);
    });
}

/// It takes longer than a reader would wait.
#[test]
fn a_slow_checkpoint_finishes_and_writes_its_packs_once() {
    simulate(async {
        let mut settings = ClusterSettings { has_no_scheduler: true, ..ClusterSettings::default() };
        (settings.delta.pack_bytes, settings.log.bootstrap.rules.chunk_rows) = (0, 1);
        let cluster = Cluster::start(0, settings).await;
        Table::create(&cluster, "t", false).await.write(&cluster, &upserts(0..2000)).await;
        cluster.machines.set_store_latency(SECOND);
        let (silt_fold::Context { log, delta, store, .. }, began) = (&cluster.client, Instant::now());
        let state = log.checkpoint_state(log.propose(Maintenance::BeginCheckpoint).await.unwrap().lsn).await.unwrap();
        silt_delta::checkpoint::write(delta, store, state).await.unwrap();
        assert!(began.elapsed() > 120 * SECOND);
        assert_eq!(cluster.objects().await.len(), 2001);
    });
}

#[test]
fn a_small_budget_makes_room_for_itself_even_under_a_pin() {
    simulate(async {
        let mut settings = ClusterSettings::default();
        settings.delta.budget_bytes = 1 << 20;
        let cluster = Cluster::start(0, settings).await;
        let mut table = Table::create(&cluster, "t", false).await;
        let _pin = cluster.pins.pin(cluster.snapshot().await.lsn);
        let began = Instant::now();
        for batch in 0..200 {
            table.write(&cluster, &upserts(batch * 500..batch * 500 + 500)).await;
        }
        assert!(began.elapsed() < 120 * SECOND, "writers waited for the pin: {:?}", began.elapsed());
        assert!(cluster.snapshot().await.catalog.next.job.0 > 3);
        table.check(&cluster).await;
    });
}

#[test]
fn a_slow_checkpoint_gives_way_once_to_a_load_that_has_overtaken_it() {
    simulate(async {
        let mut settings = ClusterSettings::default();
        (settings.delta.budget_bytes, settings.delta.pack_bytes) = (1 << 20, 1);
        (settings.fold.checkpoint_interval, settings.fold.reply_timeout) = (10 * SECOND, 600 * SECOND);
        let cluster = Cluster::start(0, settings).await;
        // A pack for each, so a checkpoint takes a minute.
        for number in 0..240 {
            Table::create(&cluster, &format!("t{number}"), false).await.write(&cluster, &upserts(0..1)).await;
        }
        let mut table = Table::create(&cluster, "load", false).await;
        cluster.machines.set_store_latency(SECOND);
        let first =
            cluster.until("a checkpoint begins", |catalog| catalog.open_checkpoint.is_some()).await.open_checkpoint;
        let mut checkpoints = BTreeSet::new();
        for batch in 0..1000 {
            table.write(&cluster, &upserts(batch * 500..batch * 500 + 500)).await;
            let catalog = cluster.snapshot().await.catalog;
            if catalog.checkpoint.is_some() {
                break;
            }
            checkpoints.extend(catalog.open_checkpoint);
        }
        let finished = cluster.snapshot().await.catalog.checkpoint.as_ref().map(|checkpoint| checkpoint.lsn);
        assert!(checkpoints.len() == 2 && finished > first, "{checkpoints:?}, {finished:?}");
        table.check(&cluster).await;
    });
}

#[test]
fn a_file_that_is_dying_fast_is_not_rewritten_at_every_turn() {
    simulate(async {
        let mut settings = ClusterSettings::default();
        settings.fold.min_dead_bytes = 1;
        let cluster = Cluster::start(0, settings).await;
        let mut table = Table::create(&cluster, "t", false).await;
        table.write(&cluster, &upserts(0..256)).await;
        cluster.fold_everything().await;
        for live in [128, 64, 32, 16] {
            table.write(&cluster, &deletes(live..live * 2)).await;
            sleep(3 * SECOND).await;
        }
        let is_purged = |catalog: &Catalog| {
            catalog.tablets.values().flat_map(|tablet| tablet.files.values()).all(|file| file.rows == 16)
        };
        assert_eq!(
            cluster.until("the dead rows go", is_purged).await.next.job.0 - 1,
            3,
            "one fold and two compactions"
        );
    });
}

#[test]
fn a_busy_tablet_splits() {
    simulate(async {
        let mut settings = ClusterSettings::default();
        settings.fold.split_changes_per_second = 500.0;
        let cluster = Cluster::start(0, settings).await;
        let mut table = Table::create(&cluster, "t", false).await;
        for (rows, tablets) in [(30, 1), (80, 4)] {
            for tenth in 0..200 {
                table.write(&cluster, &upserts(tenth * rows..(tenth + 1) * rows)).await;
                sleep(SECOND / 10).await;
            }
            assert_eq!(cluster.snapshot().await.catalog.tablets.len(), tablets);
        }
        table.check(&cluster).await;
    });
}

#[test]
fn a_load_splits_its_table_before_it_commits_and_only_once() {
    simulate(async {
        let mut settings = ClusterSettings::default();
        settings.fold.split_changes_per_second = 50.0;
        let cluster = Cluster::start(0, settings).await;
        let mut table = Table::create(&cluster, "t", false).await;
        let id = table.now(&cluster).await.table;
        let mut incoming = cluster.client.log.incoming();
        incoming.add(id, 2000);
        cluster.until("the empty table has split", |catalog| catalog.tablets.len() == 8).await;

        // As many updates would be nearly twice what eight tablets are to take.
        for tenth in 0..100 {
            table.write(&cluster, &upserts(tenth * 200..(tenth + 1) * 200)).await;
            sleep(SECOND / 10).await;
        }
        let catalog = cluster.snapshot().await.catalog;
        assert!(catalog.tablets.len() == 8 && catalog.tablets.values().all(|tablet| tablet.split.is_none()));
        table.check(&cluster).await;
    });
}

#[test]
fn tablets_follow_the_delta_nodes_as_they_come_and_go() {
    simulate(async {
        let mut cluster = Cluster::start(0, ClusterSettings::default()).await;
        cluster.machines.set_store_latency(SECOND / 20);
        let names = (0..12).map(|number| format!("t{number}")).collect_vec();
        let mut tables = join_all(names.iter().map(|name| Table::create(&cluster, name, false))).await;
        let mut round = 0;
        let mut write_until = async |cluster: &Cluster, wanted: &[(&str, usize)]| {
            let placed = async || {
                round += 1;
                for table in &mut tables {
                    table.write(cluster, &upserts(round..round + 3)).await;
                }
                if round % 5 == 0 {
                    cluster.fold_everything().await;
                }
                tables[round as usize % 12].check(cluster).await;
                let catalog = cluster.snapshot().await.catalog;
                let counts =
                    catalog.tablets.values().flat_map(|tablet| &tablet.replicas).map(|name| name.as_str()).counts();
                let is_done = counts == wanted.iter().copied().collect();
                if is_done { Ok(()) } else { Err(Error::retry(format!("the replicas are {counts:?}"))) }
            };
            eventually("tablets move", placed).await;
        };

        write_until(&cluster, &[("delta-1", 12), ("delta-2", 12)]).await;
        cluster.machines.start("delta-3");
        write_until(&cluster, &[("delta-1", 8), ("delta-2", 8), ("delta-3", 8)]).await;
        cluster.machines.kill("delta-1").await;
        write_until(&cluster, &[("delta-2", 12), ("delta-3", 12)]).await;
        cluster.machines.kill("delta-2").await;
        sleep(3 * SECOND).await;
        for table in &tables {
            table.check(&cluster).await;
        }
    });
}
