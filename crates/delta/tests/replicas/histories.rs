//! Random histories. Whichever replica answers for a snapshot, however it came by its state, must give the rows of a
//! plain map, at the same ids and positions as every other. The signed changes must lead from each snapshot to the next.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, SeedableRng};
use silt_core::catalog::{Catalog, FoldScope, Job, Rules};
use silt_core::{Column, ColumnId, ColumnType, Lsn, NodeName, Result, TabletId, Value};
use silt_delta::{ChangeStamp, DeadRowsPart, DeltaSettings, Location, PartDeaths, TabletOrigin};
use silt_host::Disk;
use silt_log::{Alteration, CheckpointState, CommitRequest, Ddl, JobPlan, Maintenance, Op, StagingId};
use silt_part::Vector;
use tokio::time::timeout;

use crate::cluster::Cluster;
use crate::table::{Rows, Table, Write, chunk_rows, key};

const NODES: [&str; 3] = ["delta-1", "delta-2", "delta-3"];

/// The first columns, which are never dropped.
const LASTING_COLUMNS: usize = 3;

fn shown(values: impl Iterator<Item = Value>) -> Vec<String> {
    values.take(LASTING_COLUMNS).map(|value| format!("{value:?}")).collect()
}

fn counted(rows: &Rows) -> BTreeMap<Vec<String>, i32> {
    rows.values().map(|row| (shown(row.values().cloned()), 1)).collect()
}

struct Snapshot {
    at: Lsn,
    catalog: Arc<Catalog>,
    rows: Rows,
    last_versions: BTreeMap<Bytes, i64>,
    /// As the first replica to answer gave them.
    locations: BTreeMap<TabletId, Vec<Location>>,
}

struct History {
    random: StdRng,
    cluster: Cluster,
    table: Table,
    keys: u32,
    snapshots: Vec<Snapshot>,
    jobs: Vec<(Arc<Catalog>, Arc<Job>)>,
    begun_checkpoint: Option<CheckpointState>,
    intervals_checked: u64,
    peeks_checked: u64,
}

#[test]
fn replicas_agree_with_a_map_and_with_each_other() {
    let seeds = std::env::var("SILT_SEEDS").map_or(60, |seeds| seeds.parse().unwrap());
    for seed in 0..seeds {
        println!("seed {seed}");
        let runtime = tokio::runtime::Builder::new_current_thread().enable_time().start_paused(true).build().unwrap();
        runtime.block_on(async {
            let mut history = History::new(seed);
            for _ in 0..400 {
                history.step().await;
            }
            history.check_latest().await;
            assert!(history.intervals_checked > 0 && history.peeks_checked > 0);
        });
    }
}

impl History {
    fn new(seed: u64) -> Self {
        let mut random = StdRng::seed_from_u64(seed);
        let mut either = |tiny, large| if random.random() { tiny } else { large };
        let rules = Rules {
            chunk_rows: either(5, 60) as u32,
            chunk_bytes: either(700, 1 << 20),
            compact_dead_rows: either(2, 1000) as u32,
            compact_live_rows: either(15, 1000),
        };
        let settings = DeltaSettings {
            chunk_memory_bytes: either(0, 1 << 30),
            staged_memory_bytes: either(0, 1 << 30),
            index_cache_bytes: either(0, 1 << 20),
            spill_cache_bytes: either(0, 1 << 20),
            queue_bytes: either(1, 1 << 20),
            pack_bytes: either(200, 1 << 20),
            merge_indexes_ratio: 0.0,
            ..DeltaSettings::default()
        };
        let (tablets, keys) = (either(1, 2) as u32, either(12, 80) as u32);
        let cluster = Cluster::start(seed, &NODES, settings, rules);
        let table = Table::create(&cluster, "t", tablets, random.random());
        Self {
            random,
            cluster,
            table,
            keys,
            snapshots: Vec::new(),
            jobs: Vec::new(),
            begun_checkpoint: None,
            intervals_checked: 0,
            peeks_checked: 0,
        }
    }

    async fn step(&mut self) {
        let catalog = self.cluster.catalog();
        let tablet = catalog.tablets.values().choose(&mut self.random).unwrap().clone();
        let propose = |command| drop(self.cluster.propose(command));
        match self.random.random_range(0..1000) {
            0..400 => {
                let writes = self.writes();
                self.cluster.commit(CommitRequest::of([Op::Write(self.table.batch(&catalog, &writes, &[]))]));
            }
            400..430 => self.write_staged(),
            430..445 => self.alter(&catalog),
            445..448 => {
                self.cluster.commit(CommitRequest::of([Ddl::Truncate { name: "t".into() }.into()]));
                (self.table.rows, self.table.last_versions) = Default::default();
            }
            448..540 => {
                let all = tablet.split.is_some();
                let files = tablet.files.keys().copied().filter(|_| all || self.random.random_bool(0.3)).collect();
                let folds_delta = self.random.random_bool(0.7);
                let scope = match self.cluster.lsn().0 {
                    lsn if lsn % 3 == 0 => FoldScope::Oldest { rows: lsn % 40 },
                    lsn if lsn % 3 == 1 && all => FoldScope::BeforeSplit,
                    _ => FoldScope::All,
                };
                let plan = JobPlan { tablet: tablet.id, folds_delta, scope, files, runner: NODES[0].into() };
                let begun = self.cluster.propose(Maintenance::BeginJobs(vec![plan])).unwrap();
                self.jobs.extend(begun.jobs().map(|job| (self.cluster.catalog(), job.clone())));
            }
            540..660 => self.end_a_job().await,
            660..670 if catalog.tablets.len() < 5 => {
                propose(Maintenance::BeginSplit { tablet: tablet.id, split_ranges: tablet.hashes.divide(2) });
            }
            670..720 => propose(Maintenance::FinishSplit { tablet: tablet.id }),
            720..735 => {
                let replicas = NODES.choose_multiple(&mut self.random, 2).map(|&name| name.into()).collect();
                propose(Maintenance::PlaceTablet { tablet: tablet.id, replicas });
            }
            735..790 => match self.begun_checkpoint.take() {
                // It may fail, if the tablet has since left both the replicas that it had at the checkpoint.
                Some(state) => drop(self.cluster.checkpoint(state).await),
                None => self.begun_checkpoint = Some(self.cluster.begin_checkpoint()),
            },
            790..815 => propose(Maintenance::RaiseHorizon { to: Lsn(self.cluster.lsn().0.saturating_sub(20)) }),
            815..835 => self.restart(),
            835..845 => self.damage_a_file(),
            845..890 => tokio::time::sleep(Duration::from_millis(self.random.random_range(0..300))).await,
            890..940 => self.remember(),
            940..980 if !self.snapshots.is_empty() => {
                let index = self.random.random_range(self.snapshots.len().saturating_sub(5)..self.snapshots.len());
                self.check(index).await;
            }
            _ => self.check_latest().await,
        }
    }

    fn writes(&mut self) -> Vec<(u32, i64, Write)> {
        let columns = self.cluster.catalog().tables[&self.table.id].schema.columns.len();
        let now = self.cluster.lsn().0 as i64;
        let writes = (0..self.random.random_range(1..12)).map(|_| {
            let kinds =
                [Write::Upsert, Write::Upsert, Write::Delete, Write::Merge(self.random.random_range(2..columns))];
            let version = now + self.random.random_range(-60..60);
            (self.random.random_range(0..self.keys), version, *kinds.choose(&mut self.random).unwrap())
        });
        writes.collect()
    }

    fn write_staged(&mut self) {
        let (id, void) = (StagingId(self.random.random()), vec![key(0), key(1)]);
        for _ in 0..3 {
            let writes = self.writes();
            let batch = self.table.batch(&self.cluster.catalog(), &writes, &void);
            self.cluster.append(|state| state.stage(id, batch)).unwrap();
        }
        self.cluster.commit(CommitRequest::of([Op::Staged { id, void }]));
    }

    /// Replaces the fourth column with a new last one, which has a value in old rows.
    fn alter(&mut self, catalog: &Catalog) {
        let schema = &catalog.tables[&self.table.id].schema;
        let (old, name) = (&schema.columns[3], format!("c{}", schema.next_column));
        let column = Column { backfill: Value::Int(-1), ..Column::new(ColumnId::ZERO, name, ColumnType::BigInt) };
        let alterations = vec![
            Alteration::AddColumn { column, if_not_exists: false },
            Alteration::DropColumn { name: old.name.clone(), if_exists: false },
        ];
        self.cluster
            .commit(CommitRequest::of([Ddl::AlterTable { name: "t".into(), if_exists: false, alterations }.into()]));
        for row in self.table.rows.values_mut() {
            row.remove(&old.id);
            row.insert(schema.next_column, Value::Int(-1));
        }
    }

    async fn end_a_job(&mut self) {
        let Some(index) = (0..self.jobs.len()).choose(&mut self.random) else { return };
        let (catalog, job) = self.jobs.swap_remove(index);
        let command = match self.cluster.catalog().jobs.get(&job.id) {
            None => return,
            Some(open) if open.output.is_some() && self.random.random_bool(0.9) => Maintenance::Swap { job: job.id },
            Some(open) if open.output.is_some() => Maintenance::AbortJob { job: job.id },
            Some(_) => match self.table.run_job(&self.cluster, &catalog, &job, self.random.random()).await {
                Ok(output) => Maintenance::AnnounceOutput { job: job.id, output: Arc::new(output) },
                Err(_) => Maintenance::AbortJob { job: job.id },
            },
        };
        if self.cluster.propose(command).is_err() {
            // A bitmap may be refused.
            self.cluster.propose(Maintenance::AbortJob { job: job.id }).unwrap();
        }
        self.jobs.push((catalog, job));
    }

    fn restart(&mut self) {
        let name = NODES.choose(&mut self.random).unwrap();
        let disk = &self.cluster.nodes[name].disk;
        let disk = if self.random.random() { disk.copy() } else { disk.crash() };
        self.cluster.run_with_latency(name, disk, Duration::from_millis(self.random.random_range(0..60)));
    }

    fn damage_a_file(&mut self) {
        let disk = &self.cluster.nodes[NODES.choose(&mut self.random).unwrap()].disk;
        if let Some(name) = disk.list().unwrap().choose(&mut self.random) {
            let size = disk.read(name).unwrap().unwrap().len();
            (0..size).choose(&mut self.random).into_iter().for_each(|offset| disk.flip_bit(name, offset));
        }
    }

    fn remember(&mut self) {
        let (at, catalog) = (self.cluster.lsn(), self.cluster.catalog());
        let (rows, last_versions) = (self.table.rows.clone(), self.table.last_versions.clone());
        self.snapshots.push(Snapshot { at, catalog, rows, last_versions, locations: BTreeMap::new() });
    }

    /// A replica may refuse an old snapshot, but must soon answer for the latest.
    async fn check_latest(&mut self) {
        self.remember();
        let refusals = self.check(self.snapshots.len() - 1).await;
        assert!(refusals.is_empty(), "{refusals:?}");
        for earlier in self.snapshots.iter().rev().skip(1).take(3) {
            match self.advanced(earlier).await {
                Ok(Some(counts)) => {
                    assert_eq!(counts, counted(&self.table.rows), "the changes since {}", earlier.at);
                    self.intervals_checked += 1;
                }
                Ok(None) => {}
                Err(refusal) => assert!(refusal.is_retry(), "{refusal}"),
            }
        }
    }

    /// An earlier snapshot's rows with the signed changes since, unless those have a gap.
    async fn advanced(&self, earlier: &Snapshot) -> Result<Option<BTreeMap<Vec<String>, i32>>> {
        let Snapshot { at, catalog, .. } = self.snapshots.last().unwrap();
        let tablets = Vec::from_iter(catalog.tablets.values().map(|tablet| TabletOrigin::of(tablet)));
        let columns = catalog.tables[&self.table.id].schema.columns.iter().take(LASTING_COLUMNS);
        let columns = columns.map(|column| (column.id, column.ty)).collect();
        let changes = self.cluster.client.changes(catalog, &tablets, columns, earlier.at, *at).await?;
        let Some(tablets) = changes.tablets else { return Ok(None) };
        let mut counts = counted(&earlier.rows);
        let mut add = |row: Vec<String>, stamp: ChangeStamp| {
            assert!(earlier.at < stamp.lsn() && stamp.lsn() <= *at);
            *counts.entry(row).or_default() += if stamp.is_birth() { 1 } else { -1 };
        };
        for (tablet, changes) in tablets {
            let vectors = Vec::from_iter(changes.columns.iter().map(|bytes| Vector::decode(bytes).unwrap()));
            for (row, stamp) in changes.stamps.into_iter().enumerate() {
                add(shown(vectors.iter().map(|vector| vector.get(row).to_value())), stamp);
            }
            for PartDeaths { part, deaths } in changes.elsewhere {
                let rows = match part {
                    DeadRowsPart::File { id, .. } => self.table.files[&id].clone(),
                    DeadRowsPart::Chunk(chunk) => chunk_rows(&self.cluster, (catalog, *at), tablet, &chunk).await?,
                };
                for (position, lsn) in deaths {
                    add(shown(rows[position.0 as usize].values().cloned()), ChangeStamp::death(lsn));
                }
            }
        }
        counts.retain(|_, count| *count != 0);
        Ok(Some(counts))
    }

    async fn check(&mut self, index: usize) -> Vec<silt_core::Error> {
        let (catalog, mut refusals) = (self.snapshots[index].catalog.clone(), Vec::new());
        for tablet in catalog.tablets.values() {
            for replica in &tablet.replicas {
                refusals.extend(self.check_replica(index, tablet.id, replica).await.err());
            }
        }
        assert!(refusals.iter().all(|refusal| refusal.is_retry()), "{refusals:?}");
        refusals
    }

    async fn check_replica(&mut self, index: usize, tablet: TabletId, replica: &NodeName) -> Result<()> {
        let Snapshot { at, catalog, rows, last_versions, locations } = &mut self.snapshots[index];
        let (entry, client) = (&catalog.tablets[&tablet], &self.cluster.client);
        // A catalog in which the table is this one tablet, on this one replica.
        let mut narrow = Catalog::clone(catalog);
        Arc::make_mut(&mut narrow.tablets[&tablet]).replicas = vec![replica.clone()];
        Arc::make_mut(&mut narrow.tables[&entry.table]).tablets = [(entry.hashes.first, tablet)].into_iter().collect();

        // The peek begins first, so it often finds writes that are still deferred, or are behind a swap.
        let is_here = |key: &Bytes| entry.hashes.contains(silt_core::KeyHash::of(key));
        let keys = Vec::from_iter((0..self.keys).map(key).filter(is_here));
        let peek = timeout(Duration::from_millis(50), self.table.peek(&self.cluster, (&narrow, *at), &keys));
        let (peeked, views) = tokio::join!(peek, client.describe(&narrow, entry.table, *at, &[]));
        if let Ok(Ok(peeked)) = peeked {
            assert_eq!(peeked, rows.clone().into_iter().filter(|(key, _)| is_here(key)).collect(), "{replica} at {at}");
            self.peeks_checked += 1;
        }
        let view = views?.remove(0);
        let live = self.table.read(&self.cluster, (&narrow, *at), &view, &Vec::from_iter(entry.files.values())).await?;
        let columns = &catalog.tables[&entry.table].schema.columns;
        let as_of_now = |row: &crate::table::Row| {
            columns.iter().map(|column| (column.id, row.get(&column.id).unwrap_or(&column.backfill).clone())).collect()
        };
        let found = Rows::from_iter(live.iter().map(|(key, (_, row))| (key.clone(), as_of_now(row))));
        assert_eq!(found, rows.clone().into_iter().filter(|(key, _)| is_here(key)).collect(), "{replica} at {at}");

        let places = Vec::from_iter(live.values().map(|(location, _)| *location));
        assert_eq!(*locations.entry(tablet).or_insert(places.clone()), places, "{replica} at {at}");
        let expected = Vec::from_iter(keys.iter().map(|key| Some(live.get(key)?.0)));
        assert_eq!(client.locate(&narrow, entry.table, &keys, *at).await?, expected, "{replica} at {at}");

        if catalog.tables[&entry.table].schema.version_column.is_some() {
            let absent = Vec::from_iter(keys.into_iter().filter(|key| !rows.contains_key(key)));
            let expected = Vec::from_iter(absent.iter().map(|key| last_versions.get(key).copied()));
            assert_eq!(
                client.deleted_versions(&narrow, entry.table, &absent, *at).await?,
                expected,
                "{replica} at {at}"
            );
        }
        Ok(())
    }
}
