//! Measures apply: one real delta node, fed a change stream that was made beforehand.
//!
//! ```text
//! cargo run --release -p silt-delta --example apply -- [changes a second] [tablets] [int|uuid]
//! ```
//!
//! The stream is 16 million changes, in transactions of 125. Nine tenths go to one table of 200-byte rows, and of those
//! four fifths update a random earlier key, which a fold has usually put in a file by then. The rest go to 2,000 small
//! tables. Files are never compacted, so a probe meets up to nineteen that overlap. The second half is timed.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use nix::sys::resource::{UsageWho, getrusage};
use nix::sys::time::TimeValLike;
use rand::{Rng, SeedableRng, rngs::SmallRng};
use silt_core::ColumnType::{BigInt, Text};
use silt_core::catalog::{Catalog, Edit, File, Job, JobOutput, Member, MemberState, Role};
use silt_core::change::{Action, BatchBuilder, Change};
use silt_core::{
    Datum, Epoch, FileId, KeyHash, Lsn, Position, Result, Schema, SchemaVersion, TableId, UnixMillis, row,
};
use silt_delta::{DeltaNode, DeltaSettings, LogFeed};
use silt_host::Host;
use silt_log::{Feed, Record, Report, Step};
use silt_part::index::{Entry, IndexWriter};
use silt_store::Store;
use tokio::time::Instant;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const TRANSACTIONS: u64 = 128_000;
const CHANGES_EACH: u64 = 125;
const TRANSACTIONS_PER_FOLD: u64 = 6_400;
const BIG: TableId = TableId(1);
const SMALL_TABLES: u32 = 2000;

#[tokio::main]
async fn main() -> Result<()> {
    let argument = |n, default: &str| std::env::args().nth(n).unwrap_or(default.into());
    let (rate, tablets) = (argument(1, "400000").parse().unwrap(), argument(2, "4").parse().unwrap());
    let folder = tempfile::tempdir()?;
    let host = Host::real(folder.path())?;
    let store = Store::new(Arc::new(object_store::memory::InMemory::new()), host.random.clone());
    let records = Stream::new(store.clone(), tablets, argument(3, "int") == "uuid").generate().await?;
    let (half, last) = (records[records.len() / 2].1.lsn, records[records.len() - 1].1.lsn);
    println!("generated");

    let (role, state) = (Role::Delta, MemberState::Up);
    let member = Member {
        name: "delta".into(),
        role,
        state,
        rpc: String::new(),
        http: String::new(),
        sql: None,
        zone: None,
        pool: <_>::default(),
    };
    let log = Paced { records, rate, began: Instant::now() };
    let (node, running) = DeltaNode::start(&host, store, log, member, DeltaSettings::default(), &mut host.rpc.routes());
    tokio::spawn(running);
    let reach = async |lsn| {
        while node.applied() < lsn {
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
        let usage = getrusage(UsageWho::RUSAGE_SELF).unwrap();
        (Instant::now(), (usage.user_time() + usage.system_time()).num_microseconds() as f64 / 1e6)
    };
    let ((began, cpu_before), (ended, cpu_after)) = (reach(half).await, reach(last).await);
    let (seconds, cpu, changes) =
        ((ended - began).as_secs_f64(), cpu_after - cpu_before, TRANSACTIONS * CHANGES_EACH / 2);
    let (rate, cores, each) = (changes as f64 / seconds, cpu / seconds, cpu * 1e9 / changes as f64);
    println!("{rate:.0} changes/s on {cores:.2} cores: {each:.0} ns a change");
    Ok(())
}

/// Each record comes with the number of changes before it, and is handed out once it is due.
struct Paced {
    records: Vec<(u64, Record)>,
    rate: f64,
    began: Instant,
}

impl LogFeed for Paced {
    fn catalog(&self) -> Arc<Catalog> {
        Arc::new(Catalog::new(Epoch(1)))
    }

    async fn follow(&self, after: Lsn) -> Result<Feed> {
        tokio::time::sleep(Duration::from_millis(2)).await;
        let due = (self.began.elapsed().as_secs_f64() * self.rate) as u64;
        let records = self.records[after.0 as usize..].iter().take(200).take_while(|(before, _)| *before <= due);
        let records = Vec::from_iter(records.map(|(_, record)| record.clone()));
        let through = records.last().map_or(after, |record| record.lsn);
        Ok(Feed::Records { records, through, committed: through })
    }

    async fn keep_reporting(&self, _: impl FnMut() -> Report + Send) -> Infallible {
        std::future::pending().await
    }
}

struct Stream {
    store: Store,
    uuid: bool,
    random: SmallRng,
    catalog: Catalog,
    records: Vec<(u64, Record)>,
    changes: u64,
    orders: u64,
    unfolded: BTreeSet<Vec<u8>>,
}

impl Stream {
    fn new(store: Store, tablets: usize, uuid: bool) -> Self {
        let (random, catalog, unfolded) = (SmallRng::seed_from_u64(1), Catalog::new(Epoch(1)), BTreeSet::new());
        let mut stream = Self { store, uuid, random, catalog, records: Vec::new(), changes: 0, orders: 0, unfolded };
        for id in 1..=1 + SMALL_TABLES {
            let (ints, texts, tablets) = if id == BIG.0 { (11, 8, tablets) } else { (5, 1, 1) };
            let schema = Arc::new(Schema::new(&[vec![("n", BigInt); ints], vec![("s", Text); texts]].concat(), 1));
            let replicas = vec![vec!["delta".into()]; tablets];
            stream.edit(Edit::CreateTable {
                table: TableId(id),
                name: id.to_string().as_str().into(),
                schema,
                replicas,
            });
        }
        stream
    }

    async fn generate(mut self) -> Result<Vec<(u64, Record)>> {
        let mut open = Vec::new();
        for transaction in 1..=TRANSACTIONS {
            let mut steps = vec![self.write(BIG, CHANGES_EACH - 12)];
            for _ in 0..12 {
                let table = TableId(BIG.0 + self.zipf(SMALL_TABLES.into()) as u32);
                steps.push(self.write(table, 1));
            }
            self.push(steps);
            self.changes += CHANGES_EACH;
            // A fold takes a fifth of the time between two.
            if transaction % TRANSACTIONS_PER_FOLD == 0 && transaction < TRANSACTIONS {
                open = self.begin_folds().await?;
            } else if transaction % TRANSACTIONS_PER_FOLD == TRANSACTIONS_PER_FOLD / 5 {
                self.edit(Edit::RaiseHorizon { to: Lsn(self.records.len() as u64) });
                std::mem::take(&mut open).into_iter().for_each(|swap| self.edit(swap));
            }
        }
        Ok(self.records)
    }

    fn write(&mut self, table: TableId, count: u64) -> Step {
        let (mut batch, mut row) = (BatchBuilder::default(), Vec::new());
        for _ in 0..count {
            let is_new = table == BIG && (self.orders == 0 || self.random.random_ratio(1, 5));
            self.orders += u64::from(is_new);
            let number = match table {
                BIG if is_new => self.orders,
                BIG => self.random.random_range(1..=self.orders),
                _ => self.zipf(10_000),
            };
            let plain = number.to_be_bytes();
            let scattered = [KeyHash::of(&plain).0.to_be_bytes(), plain].concat();
            let key = if self.uuid && table == BIG { &scattered[..] } else { &plain[..] };

            let (word, receipt) = (format!("word-{}", self.zipf(60)), format!("{:032x}", self.random.random::<u128>()));
            let address = format!("{:>60}", self.zipf(1_000_000));
            let (ints, texts) = match table {
                BIG => (11, [&word, &word, &word, &word, &word, &word, &address, &receipt].to_vec()),
                _ => (5, vec![&word]),
            };
            let ints = (0..ints).map(|column| Datum::Int(self.random.random_range(0..16 << (4 * column))));
            row.clear();
            let values = Vec::from_iter(ints.chain(texts.iter().map(|text| Datum::Bytes(text.as_bytes()))));
            row::encode(values.into_iter(), &mut row);
            batch.push(Change { key, version: None, action: Action::Upsert { row: &row } });
            self.unfolded.extend((table == BIG).then(|| key.to_vec()));
        }
        Step::Write(batch.finish(table, SchemaVersion::ZERO))
    }

    /// Returns the swaps. Apply reads only a file's index, so nothing else is written.
    async fn begin_folds(&mut self) -> Result<Vec<Edit>> {
        let (catalog, keys, mut swaps) = (self.catalog.clone(), std::mem::take(&mut self.unfolded), Vec::new());
        for tablet in catalog.tablets_of(&catalog.tables[&BIG]) {
            let (job, hashes, mut writer, mut rows) = (self.catalog.next.job, tablet.hashes, IndexWriter::default(), 0);
            for key in keys.iter().filter(|key| hashes.contains(KeyHash::of(key))) {
                writer.push(key, Entry::Row { position: Position(rows), version: 0 })?;
                rows += 1;
            }
            let (bytes, index) = writer.finish(job.to_string().as_str().into());
            if job.0 == 1 {
                println!("{:.1} bytes of index a key", bytes.len() as f64 / f64::from(rows));
            }
            self.store.put(&index.object, bytes).await?;
            self.edit(Edit::BeginJob(Arc::new(Job {
                id: job,
                tablet: tablet.id,
                begun: Lsn(self.records.len() as u64 + 1),
                begun_at: UnixMillis::ZERO,
                steady_time: None,
                folds_delta: true,
                scope: Default::default(),
                files: Vec::new(),
                schema: catalog.tables[&BIG].schema.clone(),
                split_ranges: vec![hashes],
                runner: "delta".into(),
                output: None,
            })));
            let (id, columns, block_bytes) = (FileId { job, serial: 0 }, Vec::new().into(), Default::default());
            let file = File {
                id,
                hashes,
                rows,
                footer: None,
                footer_checksum: 0,
                block_bytes,
                index,
                columns,
                bitmap: None,
                sorted_by: Vec::new(),
            };
            let output = Arc::new(JobOutput { files: vec![Arc::new(file)], bitmaps: Vec::new() });
            self.edit(Edit::AnnounceOutput { job, output });
            swaps.push(Edit::Swap { job });
        }
        Ok(swaps)
    }

    /// From 1 to `most`.
    fn zipf(&mut self, most: u64) -> u64 {
        (most as f64).powf(self.random.random()) as u64
    }

    fn edit(&mut self, edit: Edit) {
        self.catalog.apply(Lsn(self.records.len() as u64 + 1), &edit);
        self.push(vec![Step::Edit(edit)]);
    }

    fn push(&mut self, steps: Vec<Step>) {
        let lsn = Lsn(self.records.len() as u64 + 1);
        self.records.push((self.changes, Record { lsn, at: UnixMillis::ZERO, steps, is_bounded: true }));
    }
}
