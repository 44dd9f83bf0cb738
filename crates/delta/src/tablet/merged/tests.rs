use std::collections::BTreeSet;
use std::ops::Range;

use bytes::Bytes;
use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};
use silt_core::ColumnType::BigInt;
use silt_core::catalog::{File, Rules};
use silt_core::change::{Action, BatchBuilder, Change};
use silt_core::{Datum, Error, HashRange, JobId, Lsn, Position, Schema, TabletId, UnixMillis, row};
use silt_part::index::{Entry, IndexReader, IndexWriter, Key, PageBudget, Source};

use super::pages::{HASH_BITS, HashEntry, HashPagesWriter};
use super::*;
use crate::tablet::probe::{Probe, probe};
use crate::tablet::tests::write;
use crate::tablet::{PageFile, Tombstones};

/// Files in memory, and how they have been used.
#[derive(Default)]
struct TestDisk {
    files: Mutex<Vec<std::sync::Weak<Mutex<Vec<u8>>>>>,
    reads: AtomicU64,
    read_bytes: AtomicU64,
    written_bytes: AtomicU64,
    is_cold: AtomicBool,
    /// By file and offset.
    announced: Mutex<BTreeSet<(u64, u64)>>,
    unannounced_reads: AtomicU64,
}

struct TestFile {
    disk: Arc<TestDisk>,
    serial: u64,
    bytes: Arc<Mutex<Vec<u8>>>,
}

impl TestDisk {
    fn create(self: &Arc<Self>, bytes: Vec<u8>) -> TestFile {
        let (mut files, bytes) = (self.files.lock(), Arc::new(Mutex::new(bytes)));
        files.push(Arc::downgrade(&bytes));
        TestFile { disk: self.clone(), serial: files.len() as u64, bytes }
    }

    fn held(&self) -> Vec<Arc<Mutex<Vec<u8>>>> {
        self.files.lock().iter().filter_map(|file| file.upgrade()).collect()
    }

    /// The reads and their bytes since the last call.
    fn take_reads(&self) -> [u64; 2] {
        [self.reads.swap(0, Relaxed), self.read_bytes.swap(0, Relaxed)]
    }
}

impl PageFile for TestFile {
    fn read_at(&self, offset: u64, len: u64) -> Result<Vec<u8>> {
        self.disk.reads.fetch_add(1, Relaxed);
        self.disk.read_bytes.fetch_add(len, Relaxed);
        let bytes = self.bytes.lock().get(offset as usize..(offset + len) as usize).map(<[u8]>::to_vec);
        bytes.ok_or_else(|| Error::corrupt("it is cut short"))
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> Result<()> {
        let (mut all, end) = (self.bytes.lock(), offset as usize + bytes.len());
        let len = all.len().max(end);
        all.resize(len, 0);
        all[offset as usize..end].copy_from_slice(bytes);
        self.disk.written_bytes.fetch_add(bytes.len() as u64, Relaxed);
        Ok(())
    }
}

impl Source for TestFile {
    fn read(&self, bytes: Range<u64>) -> Result<Bytes> {
        let is_announced = self.disk.announced.lock().contains(&(self.serial, bytes.start));
        self.disk.unannounced_reads.fetch_add(u64::from(!is_announced), Relaxed);
        self.read_at(bytes.start, bytes.end - bytes.start).map(Bytes::from)
    }

    fn is_cold(&self) -> bool {
        self.disk.is_cold.load(Relaxed)
    }

    fn will_read(&self, bytes: Range<u64>) {
        self.disk.announced.lock().insert((self.serial, bytes.start));
    }
}

impl LevelFile for TestFile {
    fn serial(&self) -> u64 {
        self.serial
    }

    fn append(&self, bytes: &[u8]) -> Result<()> {
        let end = self.bytes.lock().len();
        self.write_at(end as u64, bytes)
    }

    fn read_each(&self, ranges: &[Range<u64>]) -> Result<Vec<Vec<u8>>> {
        ranges.iter().map(|bytes| self.read_at(bytes.start, bytes.end - bytes.start)).collect()
    }
}

/// A tablet, with its files' indexes and its levels on disks of their own.
struct Fixture {
    tablet: DeltaTablet,
    indexes: Arc<TestDisk>,
    levels: Arc<TestDisk>,
    budget: Arc<PageBudget>,
    lsn: u64,
}

impl Fixture {
    fn new(cache_bytes: u64) -> Self {
        let schema = Arc::new(Schema::new(&[("k", BigInt)], 1));
        let tablet = DeltaTablet::new(TabletId(1), HashRange::ALL, Lsn(1), schema, Rules::default());
        Self { tablet, indexes: Arc::default(), levels: Arc::default(), budget: PageBudget::new(cache_bytes), lsn: 1 }
    }

    fn next_lsn(&mut self) -> Lsn {
        self.lsn += 1;
        Lsn(self.lsn)
    }

    /// The keys must be in order. Those for which `marker` gives a version have no row.
    fn add_file(&mut self, id: FileId, keys: &[u64], mut marker: impl FnMut(u64) -> Option<i64>) {
        let (mut writer, mut rows, born) = (IndexWriter::default(), 0, self.next_lsn());
        for &key in keys {
            let entry = match marker(key) {
                Some(version) => Entry::Marker { version, deleted_at: UnixMillis::ZERO },
                None => Entry::Row { position: Position(rows), version: born.0 as i64 },
            };
            rows += u32::from(matches!(entry, Entry::Row { .. }));
            writer.push(&key.to_be_bytes(), entry).unwrap();
        }
        let (bytes, index) = writer.finish("index".into());
        let reader = IndexReader::open(self.indexes.create(bytes.into()), index.size_bytes, self.budget.clone());
        let ((columns, block_bytes), hashes) = (Default::default(), HashRange::ALL);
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
        self.tablet.files.insert(id, BaseFile::new(file.into(), reader.unwrap().into(), born, Tombstones::none()));
    }

    fn plan(&self, waste_ratio: f64, is_purge: bool) -> Option<IndexMerge> {
        self.tablet.plan_index_merge(MergeTerms { waste_ratio, is_purge, memory_bytes: 1 << 20 }).unwrap()
    }

    fn finish(&mut self, mut merge: IndexMerge) {
        let new_file = || Ok(Box::new(self.levels.create(Vec::new())) as _);
        let merged = std::iter::repeat_with(|| merge.step(&new_file)).find_map(Result::transpose).unwrap();
        drop(self.tablet.replace_merged_index(merged.unwrap_or_default()));
    }

    fn merge_if_due(&mut self, waste_ratio: f64) {
        self.plan(waste_ratio, false).into_iter().for_each(|merge| self.finish(merge));
    }

    /// As the node's upkeep does, ten times a second. A real tablet has taken about one change for each of its files by then.
    fn make_room(&mut self, dead_set_bytes: u64) {
        let start = self.lsn as usize * 7919 % self.tablet.files.len();
        let files = self.tablet.files.values().cycle().skip(start).take(self.tablet.files.len());
        let is_due = self.lsn.is_multiple_of(self.tablet.files.len().div_ceil(2) as u64);
        files.take_while(|_| is_due && self.budget.is_nearly_full()).for_each(|base| base.index().unwrap().cool());
        let mut excess_bytes = self.tablet.usage().dead_set_bytes.saturating_sub(dead_set_bytes);
        let new_file = || Ok(Arc::new(self.indexes.create(Vec::new())) as _);
        (0..2).for_each(|_| self.tablet.cool(&mut excess_bytes, &new_file).unwrap());
    }

    fn upsert(&mut self, keys: impl Iterator<Item = u64>) {
        let (mut builder, mut row) = (BatchBuilder::default(), Vec::new());
        row::encode([Datum::Int(0)].into_iter(), &mut row);
        for key in keys {
            builder.push(Change { key: &key.to_be_bytes(), version: None, action: Action::Upsert { row: &row } });
        }
        let lsn = self.next_lsn();
        write(&mut self.tablet, lsn.0, builder);
    }

    /// The answers with the merged index, and those of the plain search.
    fn probe_both_ways(&self, at: Lsn, keys: &[u64]) -> [Vec<Probe>; 2] {
        let keys = Vec::from_iter(keys.iter().map(|key| key.to_be_bytes()));
        let (keys, tablet) = (Vec::from_iter(keys.iter().map(|key| Key::of(key))), &self.tablet);
        let with = |merged| probe(&tablet.files, merged, tablet.keys.partition(), at, &keys).unwrap();
        [with(&tablet.merged), with(&MergedIndex::default())]
    }
}

fn file_id(job: u64) -> FileId {
    FileId { job: JobId(job), serial: 0 }
}

fn scattered(number: u64) -> u64 {
    KeyHash::of(&number.to_le_bytes()).0
}

#[test]
fn pages_find_what_a_list_has_however_uneven_the_hashes_are() {
    for seed in 0..60 {
        let (mut random, disk) = (SmallRng::seed_from_u64(seed), Arc::<TestDisk>::default());
        let (files, count) = (1_u32 << random.random_range(0..=24), 1 << random.random_range(0..14));
        let mut entries = Vec::new();
        while entries.len() < count {
            let hash = random.random_range(0..1_u64 << HASH_BITS);
            let hash = [hash, hash, hash >> random.random_range(0..HASH_BITS), hash | ((1 << HASH_BITS) - 1024)];
            let hash = hash[random.random_range(0..=seed as usize % 4)];
            let copies = if random.random_ratio(1, 300) { 700 } else { 1 };
            entries.extend((0..copies).map(|_| HashEntry::new(hash, random.random_range(0..files))));
        }
        entries.sort();
        let mut writer = HashPagesWriter::new(Box::new(disk.create(Vec::new())), entries.len() as u64, files as usize);
        entries.chunks(100).for_each(|entries| writer.extend(entries).unwrap());
        let (pages, mut all) = (writer.finish().unwrap(), Vec::new());
        pages.for_each(0..pages.pages(), |entry| all.push(entry)).unwrap();
        assert!(all == entries, "seed {seed}");

        let near = |entry: &HashEntry| [entry.short_hash(), entry.short_hash() ^ 1];
        let (sought, mut found) = (entries.iter().flat_map(near).sorted().dedup().collect_vec(), Vec::new());
        pages.find(&sought, |place, file| found.push(HashEntry::new(sought[place], file))).unwrap();
        found.sort();
        assert!(found == entries, "seed {seed}");
    }
}

#[test]
fn a_damaged_or_misplaced_page_is_noticed() {
    let (disk, hashes) = (Arc::<TestDisk>::default(), Vec::from_iter((0..400).map(|number| number << 31)));
    let [pages, _other] = [(); 2].map(|()| {
        let mut writer = HashPagesWriter::new(Box::new(disk.create(Vec::new())), 400, 1);
        writer.extend(&Vec::from_iter(hashes.iter().map(|&hash| HashEntry::new(hash, 0)))).unwrap();
        writer.finish().unwrap()
    });
    let (files, good) = (disk.held(), disk.held()[0].lock().clone());
    let is_noticed = |bytes: Vec<u8>| {
        *files[0].lock() = bytes;
        pages.for_each(0..pages.pages(), drop).is_err()
            && pages.find(&[0, 400 << 30, u64::MAX >> 24], |_, _| {}).is_err()
    };
    assert!(pages.pages() == 3 && !is_noticed(good.clone()));
    for at in 0..good.len() {
        let mut flipped = good.clone();
        flipped[at] ^= 1;
        assert!(is_noticed(flipped) && is_noticed(good[..at].to_vec()), "byte {at}");
    }
    let swapped = [&good[1024..2048], &good[..1024], &good[2048..]].concat();
    assert!([swapped, vec![0; good.len()], files[1].lock().clone()].into_iter().all(is_noticed));
}

/// Files come and go, also while a merge is under way, and levels are damaged. Old snapshots are asked too.
#[test]
fn it_answers_as_the_plain_search_does() {
    let (mut most_levels, mut level_reads) = (0, 0);
    for seed in 0..24 {
        let mut random = SmallRng::seed_from_u64(seed);
        let mut it = Fixture::new([0, 30_000, 1 << 30][seed as usize % 3]);
        it.indexes.is_cold.store(seed >= 12, Relaxed);
        let key_space = [300, 30_000][seed as usize % 2];
        let key = |number: u64| if seed % 8 < 4 { scattered(number) } else { number };
        let (mut jobs, mut horizon, mut merging) = (BTreeSet::new(), 1, None);
        for step in 0..500 {
            match random.random_range(0..100) {
                0..35 => {
                    let (first, len) = (random.random_range(0..key_space), 1 << random.random_range(0..10));
                    let width = if random.random_ratio(1, 4) { len } else { key_space };
                    let keys = (0..len).map(|_| key((first + random.random_range(0..width)) % key_space));
                    let keys = keys.sorted().dedup().collect_vec();
                    let [_, old] = it.probe_both_ways(Lsn(it.lsn), &keys);
                    for (file, position) in old.iter().filter_map(|probe| probe.live) {
                        it.tablet.file_mut(file).tombstones.push(Lsn(it.lsn + 1), position).unwrap();
                    }
                    // Jobs do not end in the order in which they began.
                    let job =
                        std::iter::repeat_with(|| step + random.random_range(0..40)).find(|&job| jobs.insert(job));
                    it.add_file(file_id(job.unwrap()), &keys, |_| random.random_ratio(1, 9).then(|| random.random()));
                }
                35..50 => {
                    let (lsn, alive) =
                        (it.next_lsn(), it.tablet.files.values_mut().filter(|base| base.life.is_alive()));
                    alive.choose(&mut random).into_iter().for_each(|base| base.life.retired = Some(lsn));
                }
                50..53 => {
                    horizon = random.random_range(horizon..=it.lsn);
                    it.tablet.release(Lsn(horizon));
                }
                53..55 => {
                    if let Some(file) = it.levels.held().into_iter().choose(&mut random) {
                        file.lock().iter_mut().choose(&mut random).into_iter().for_each(|byte| *byte ^= 1);
                    }
                }
                55..75 => match merging.take() {
                    Some(merge) => it.finish(merge),
                    None => merging = it.plan(0.0, random.random_ratio(1, 10)),
                },
                75..78 => it.tablet.files.values().for_each(|base| base.index().unwrap().cool()),
                _ => {
                    let keys = (0..1 << random.random_range(0..9)).map(|_| key(random.random_range(0..key_space + 50)));
                    let (keys, at) = (keys.collect_vec(), Lsn(random.random_range(horizon..=it.lsn)));
                    it.levels.take_reads();
                    for at in [at, Lsn(it.lsn)] {
                        let [merged, plain] = it.probe_both_ways(at, &keys);
                        assert_eq!(merged, plain, "seed {seed}, step {step}");
                    }
                    level_reads += it.levels.take_reads()[0];
                }
            }
            most_levels = most_levels.max(it.tablet.merged.levels.len());
        }
    }
    assert!(most_levels == 2 && level_reads > 10_000, "{most_levels} levels, {level_reads} reads");
}

#[test]
fn a_damaged_index_is_made_again_and_a_purge_leaves_nothing_of_retired_files() {
    let (mut it, keys) = (Fixture::new(0), Vec::from_iter((0..300).map(scattered)));
    for (job, keys) in (0..).zip(keys.chunks(100)) {
        it.add_file(file_id(job), &keys.iter().copied().sorted().collect_vec(), |_| None);
    }
    it.merge_if_due(0.0);
    it.levels.held()[0].lock().fill(0);
    assert!(keys.iter().all(|&key| it.probe_both_ways(Lsn(9), &[key])[0][0].live.is_some()));
    (0..2).for_each(|_| it.merge_if_due(0.0));
    assert!(it.probe_both_ways(Lsn(9), &keys[..1])[0][0].live.is_some() && !it.tablet.merged.is_damaged.load(Relaxed));

    it.tablet.file_mut(file_id(1)).life.retired = Some(Lsn(9));
    assert!(it.plan(0.0, false).is_none());
    it.finish(it.plan(0.0, true).unwrap());
    assert_eq!((it.levels.held().len(), it.tablet.merged.levels[0].pages.entries()), (1, 200));
    it.tablet.retire(Lsn(10));
    it.merge_if_due(1.0);
    assert!(it.levels.held().is_empty());
}

#[test]
fn nothing_is_merged_or_read_while_the_filters_that_keys_need_are_in_memory() {
    let mut it = Fixture::new(1 << 20);
    // Each of the rising keys is in the ranges of sixteen files.
    for job in 0..200 {
        let keys = Vec::from_iter((0..1000).map(|number| job / 16 * 16_000 + number * 16 + job % 16));
        it.add_file(file_id(job), &keys, |_| None);
    }
    let look_up_recent = |it: &Fixture| {
        for batch in 0..1000 {
            it.probe_both_ways(
                Lsn(it.lsn),
                &Vec::from_iter((0..20).map(|n| 176_000 + scattered(batch * 20 + n) % 32_000)),
            );
        }
    };
    look_up_recent(&it);
    assert!(it.plan(1.0, false).is_none());
    it.merge_if_due(0.0);
    it.levels.take_reads();
    look_up_recent(&it);
    assert_eq!((it.tablet.merged.files.len(), it.levels.take_reads()), (200, [0, 0]));
}

#[test]
fn on_a_cold_disk_the_reads_of_a_batch_are_announced_before_it_waits_for_any() {
    let (mut it, keys) = (Fixture::new(0), Vec::from_iter((0..100).map(|number| scattered(number * 1999))));
    for job in 0..10 {
        it.add_file(file_id(job), &(job * 20_000..(job + 1) * 20_000).map(scattered).sorted().collect_vec(), |_| None);
    }
    let unannounced_reads = |it: &Fixture, keys: &[u64]| {
        let keys = Vec::from_iter(keys.iter().map(|key| key.to_be_bytes()));
        it.indexes.announced.lock().clear();
        it.indexes.unannounced_reads.store(0, Relaxed);
        let probes = it.tablet.probe(Lsn(it.lsn), &Vec::from_iter(keys.iter().map(|key| Key::of(key)))).unwrap();
        assert!(probes.iter().all(|probe| probe.live.is_some()));
        it.indexes.unannounced_reads.load(Relaxed)
    };
    assert!(unannounced_reads(&it, &keys) > 100 && it.indexes.announced.lock().is_empty());
    it.indexes.is_cold.store(true, Relaxed);
    // Files that are asked one by one each wait for their roots.
    assert_eq!(unannounced_reads(&it, &keys), 10);
    it.merge_if_due(0.0);
    assert_eq!(unannounced_reads(&it, &keys.into_iter().step_by(4).collect_vec()), 0);
}

/// The reads and the bytes of a hundred inserts, and those of a hundred updates.
///
/// Memory has the share that 1 GiB is of the indexes, and 256 MiB of the dead rows, on a node with 14 billion keys. A file has one
/// filter and a batch two keys, as a real file has 340 and a batch 512.
fn costs_of_random_changes(files: u64, is_merged: bool) -> [[u64; 2]; 2] {
    const KEYS: u64 = 8192;
    let (mut it, mut random) = (Fixture::new(files * KEYS * 7 / 100), SmallRng::seed_from_u64(files));
    let mut change = |it: &mut Fixture, is_update: bool, batches: u64| {
        for _ in 0..batches {
            let numbers = if is_update { 0..it.tablet.files.len() as u64 * KEYS } else { files * KEYS..u64::MAX };
            it.upsert((0..2).map(|_| scattered(random.random_range(numbers.clone()))));
            it.make_room(files * 8192 / 7);
        }
    };
    for job in 0..files {
        let keys = (job * KEYS..(job + 1) * KEYS).map(scattered).sorted_unstable().collect_vec();
        it.add_file(file_id(job), &keys, |_| None);
        // A large tablet usually has both levels, and a small one is taken at its best.
        while is_merged
            && [files - 1, files - 1 - files / 20].contains(&job)
            && it.tablet.merged.files.len() as u64 <= job
        {
            change(&mut it, false, 1);
            it.merge_if_due(1.0);
        }
    }
    assert_eq!(it.tablet.merged.levels.len(), if is_merged { 1 + usize::from(files > 20) } else { 0 });
    // Every file has dead rows.
    it.tablet.files.values_mut().for_each(|base| base.tombstones.push(Lsn(1), Position(0)).unwrap());
    change(&mut it, true, if is_merged { 2 * files } else { 2 });
    let batches = if is_merged { 500 } else { 5 };
    [false, true].map(|is_update| {
        let _ = (it.indexes.take_reads(), it.levels.take_reads());
        change(&mut it, is_update, batches);
        let (indexes, levels) = (it.indexes.take_reads(), it.levels.take_reads());
        [0, 1].map(|at| (indexes[at] + levels[at]) * 50 / batches)
    })
}

#[test]
fn a_random_change_costs_less_than_twice_as_much_among_a_thousand_files_as_among_sixteen() {
    let ([few_inserts, few_updates], [inserts, updates]) =
        (costs_of_random_changes(16, true), costs_of_random_changes(1000, true));
    println!("16 files: {few_inserts:?} {few_updates:?}; 1,000 files: {inserts:?} {updates:?}");
    for at in [0, 1] {
        assert!(updates[at] < 2 * few_updates[at], "{updates:?} against {few_updates:?}");
        assert!(inserts[at] + updates[at] < 2 * (few_inserts[at] + few_updates[at]));
    }
    // A read of each level; then a root, a branch, a leaf and a page of dead rows.
    assert!(inserts[0] <= 205 && inserts[1] < 215_000 && updates[0] <= 605, "{inserts:?} {updates:?}");
    let [plain_inserts, _] = costs_of_random_changes(16, false);
    assert!(plain_inserts[0] > 2 * inserts[0], "the filters must not fit in memory: {plain_inserts:?}");
}

#[test]
#[ignore = "it measures; journal/merged-key-index.md has the command"]
fn what_random_changes_cost_without_it() {
    for files in [16, 1000] {
        println!("{files} files: {:?}", costs_of_random_changes(files, false));
    }
}

#[test]
fn a_tablet_that_grows_file_by_file_rewrites_each_entry_about_as_often_as_the_root_of_their_number() {
    let mut it = Fixture::new(0);
    for job in 0..400 {
        it.add_file(file_id(job), &(job * 500..(job + 1) * 500).map(scattered).sorted().collect_vec(), |_| None);
        it.merge_if_due(0.0);
    }
    let rewrites = it.levels.written_bytes.load(Relaxed) / it.tablet.merged.size_bytes();
    assert!(rewrites <= 20 && it.tablet.merged.size_bytes() < 7 * 400 * 500, "{rewrites} times");
}
