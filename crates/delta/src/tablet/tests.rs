//! What the random histories in `tests/` do not reach.

use std::cell::Cell;

use itertools::Itertools;
use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use silt_core::ColumnType::{BigInt, Int, Numeric, Text};
use silt_core::catalog::{File, FoldScope, Job, JobOutput};
use silt_core::change::{Action, Batch, BatchBuilder, Change};
use silt_core::row_columns::{ColumnBatch, ColumnReader, ColumnWriter};
use silt_core::{Column, ColumnId, Datum, KeyHash, Position, TableId, Value, row};
use silt_part::Vector;
use silt_part::index::{Entry, IndexReader, IndexWriter, PageBudget};
use tokio::time::Instant;

use super::*;

/// It remembers the most that a tablet has held.
struct Memory {
    is_exhausted: bool,
    most_bytes: Cell<u64>,
}

impl Memory {
    fn new(is_exhausted: bool) -> Self {
        Self { is_exhausted, most_bytes: Cell::new(0) }
    }
}

impl ChunkMemory for Memory {
    fn note(&self, _: u64, after_bytes: u64) {
        self.most_bytes.set(self.most_bytes.get().max(after_bytes));
    }

    fn is_exhausted(&self) -> bool {
        self.is_exhausted
    }

    fn spill(&self, vectors: &[Vector]) -> Result<Arc<dyn SpilledColumns>> {
        Ok(on_disk(vectors))
    }
}

fn on_disk(vectors: &[Vector]) -> Arc<dyn SpilledColumns> {
    Arc::new(vectors.to_vec())
}

impl SpilledColumns for Vec<Vector> {
    fn read(&self, column: usize) -> Result<Vector> {
        Ok(self[column].clone())
    }

    fn pick(&self, columns: &[usize], rows: &[u32]) -> Result<Vec<Vector>> {
        Ok(columns.iter().map(|&column| self[column].take(rows)).collect())
    }
}

pub(super) fn write(tablet: &mut DeltaTablet, lsn: u64, builder: BatchBuilder) {
    let (batch, shared) = (&builder.finish(TableId(1), tablet.schema.version), &BatchContext::default());
    tablet.write(&[Write { lsn: Lsn(lsn), at: UnixMillis::ZERO, batch, shared }], &Memory::new(false)).unwrap();
}

fn apply(tablet: &mut DeltaTablet, lsn: u64, values: &[Datum<'_>], named: Option<u8>) {
    let (mut row, mut builder, bits) = (Vec::new(), BatchBuilder::default(), [named.unwrap_or(0)]);
    row::encode(values.iter().copied(), &mut row);
    let row = &row[..];
    let action = if named.is_some() { Action::Merge { row, named: &bits, hint: None } } else { Action::Upsert { row } };
    builder.push(Change { key: b"k", version: None, action });
    write(tablet, lsn, builder);
}

/// One file with keys of one byte, from 0 up, all at version 5.
fn file_of(name: &str, rows: u32, position: impl Fn(u32) -> u32) -> (Vec<Arc<File>>, Vec<Arc<IndexReader>>) {
    let mut writer = IndexWriter::default();
    let entry = |key| Entry::Row { position: Position(position(key)), version: 5 };
    (0..rows).for_each(|key| writer.push(&[key as u8], entry(key)).unwrap());
    let (bytes, index) = writer.finish(name.into());
    let (id, hashes) = (FileId { job: JobId(1), serial: 0 }, HashRange::ALL);
    let (columns, block_bytes) = Default::default();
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
    (vec![Arc::new(file)], vec![Arc::new(IndexReader::from_bytes(bytes).unwrap())])
}

fn fold(schema: &Arc<Schema>, output: &[Arc<File>]) -> Job {
    Job {
        id: JobId(1),
        tablet: TabletId(1),
        begun: Lsn(3),
        begun_at: UnixMillis::ZERO,
        steady_time: None,
        folds_delta: true,
        scope: Default::default(),
        files: Vec::new(),
        schema: schema.clone(),
        split_ranges: vec![HashRange::ALL],
        runner: "delta".into(),
        output: Some(Arc::new(JobOutput { files: output.to_vec(), bitmaps: Vec::new() })),
    }
}

/// Upserts, deletes and merges of 40 keys, whose versions mostly rise.
fn random_batch(schema: &Schema, number: i64, random: &mut SmallRng) -> Batch {
    let mut builder = BatchBuilder::default();
    for _ in 0..random.random_range(1..8) {
        let (key, version) = (random.random_range(0..40), random.random_range(0..8) + number / 4);
        let (mut row, text) = (Vec::new(), vec![b'a'; random.random_range(0..30)]);
        row::encode([Datum::Int(key.into()), Datum::Int(version), Datum::Bytes(&text)].into_iter(), &mut row);
        let (row, version) = (&row[..], schema.version_column.map(|_| version));
        let merge = Action::Merge { row, named: &[0b011], hint: Some(row) };
        let action = [Action::Upsert { row }, Action::Upsert { row }, Action::Delete, merge][random.random_range(0..4)];
        builder.push(Change { key: &[key], version, action });
    }
    builder.finish(TableId(1), schema.version)
}

#[test]
fn how_batches_are_grouped_changes_no_row_position_or_snapshot() {
    for seed in 0..60 {
        let mut schema = Schema::new(&[("k", BigInt), ("version", BigInt), ("note", Text)], 1);
        schema.version_column = (seed % 2 == 0).then_some(schema.columns[1].id);
        let (schema, mut random, shared) = (Arc::new(schema), SmallRng::seed_from_u64(seed), &BatchContext::default());
        let batches = Vec::from_iter((0..200).map(|number| random_batch(&schema, number, &mut random)));
        let at = UnixMillis::ZERO;
        let writes = Vec::from_iter(batches.iter().zip(4..).map(|(batch, n)| Write { lsn: Lsn(n), at, batch, shared }));
        let outcome = |together, ends_runs| {
            let rules = Rules { chunk_rows: 24, chunk_bytes: 900, compact_dead_rows: 4, ..Rules::default() };
            let mut tablet = DeltaTablet::new(TabletId(1), HashRange::ALL, Lsn(1), schema.clone(), rules);
            let (files, indexes) = file_of("base", 30, |key| key);
            let base = BaseFile::new(files[0].clone(), indexes[0].clone(), Lsn(1), tombstones::Tombstones::none());
            tablet.files.insert(files[0].id, base);
            for writes in writes.chunks(together) {
                tablet.write(writes, &Memory::new(false)).unwrap();
                if ends_runs {
                    tablet.end_runs();
                    Vec::from_iter(tablet.spillable()).iter().for_each(|run| tablet.spill(run, on_disk(&run.vectors)));
                }
            }
            let contents = |chunk: &Chunk| {
                let rows = (0..chunk.rows.now()).map(|row| chunk.row(Position(row), &schema).unwrap());
                let column = |index| chunk.slice(index, chunk.rows.now() / 3..chunk.rows.now()).load().unwrap();
                (Vec::from_iter(rows), [0, 1, 2].map(column), chunk.tombstones.since(Lsn(1)).to_vec())
            };
            let mut snapshots = Vec::from_iter(writes.iter().map(|write| tablet.describe(write.lsn, &[]).unwrap()));
            // This estimate of memory is all that may differ.
            snapshots.iter_mut().flat_map(|view| &mut view.chunks).for_each(|chunk| chunk.widest_bytes = 0);
            let in_file = tablet.files[&files[0].id].tombstones.since(Lsn(1)).to_vec();
            (snapshots, Vec::from_iter(tablet.chunks.values().map(contents)), in_file, tablet.markers.list().clone())
        };
        assert!([7, 200].iter().all(|&together| outcome(together, false) == outcome(1, false)), "seed {seed}");
        assert!([1, 2].iter().all(|&together| outcome(together, true) == outcome(1, false)), "seed {seed}, spilled");
    }
}

/// Each turn is as short as it can be, and upkeep does all that it can between them.
#[test]
fn where_turns_end_changes_nothing_and_earlier_snapshots_can_be_read_between_them() {
    for seed in 0..20 {
        let mut schema = Schema::new(&[("k", BigInt), ("version", BigInt), ("note", Text)], 1);
        schema.version_column = (seed % 2 == 0).then_some(schema.columns[1].id);
        let (schema, mut random, shared) = (Arc::new(schema), SmallRng::seed_from_u64(seed), &BatchContext::default());
        let batches = Vec::from_iter((0..400).map(|number| random_batch(&schema, number, &mut random)));
        let at = UnixMillis::ZERO;
        let writes = Vec::from_iter(batches.iter().zip(4..).map(|(batch, n)| Write { lsn: Lsn(n), at, batch, shared }));
        let [mut plain, mut in_turns] = [(); 2].map(|()| {
            let rules = Rules { chunk_rows: 2 + 5 * seed as u32, compact_dead_rows: 4, ..Rules::default() };
            let mut tablet = DeltaTablet::new(TabletId(1), HashRange::ALL, Lsn(1), schema.clone(), rules);
            let (files, indexes) = file_of("base", 30, |key| key);
            tablet.add_loaded(Lsn(1), &files, indexes, vec![Tombstones::none()]);
            tablet
        });
        writes.chunks(1).for_each(|write| plain.write(write, &Memory::new(false)).unwrap());
        let view = |tablet: &DeltaTablet, at| {
            let mut view = tablet.describe(at, &[]).unwrap();
            // A snapshot that has all of a chunk's rows may be told at any time that there will be no more.
            view.chunks.iter_mut().for_each(|chunk| (chunk.widest_bytes, chunk.sealed) = (0, false));
            view
        };
        let (mut applying, pages) = (in_turns.begin_applying(&writes).unwrap(), || Mutex::new(vec![0; 1 << 16]));
        while !applying.is_done() {
            in_turns.prepare_turn(&mut applying).unwrap();
            if random.random() {
                in_turns.end_runs();
                (0..2).for_each(|_| in_turns.cool(&mut { u64::MAX }, &|| Ok(Arc::new(pages()))).unwrap());
            }
            in_turns.take_turn(&mut applying, &Memory::new(false), || false).unwrap();
            let applied = Lsn(writes[applying.changes[applying.applied - 1].write].lsn.0 - 1);
            assert!(view(&in_turns, applied) == view(&plain, applied), "seed {seed}, LSN {applied}");
        }
        let contents = |tablet: &DeltaTablet| {
            let chunk = |chunk: &Chunk| {
                let rows = (0..chunk.rows.now()).map(|row| chunk.row(Position(row), &schema).unwrap());
                (Vec::from_iter(rows), chunk.tombstones.since(Lsn(1)).to_vec(), chunk.is_open(), chunk.life.retired)
            };
            let in_files = tablet.files.values().map(|base| base.tombstones.since(Lsn(1)).to_vec()).collect_vec();
            (tablet.chunks.values().map(chunk).collect_vec(), in_files, tablet.markers.list().clone())
        };
        assert!(contents(&in_turns) == contents(&plain), "seed {seed}");
    }
}

/// A peek is given every batch, including those that have been applied.
#[test]
fn a_peek_finds_what_apply_will_leave_wherever_a_turn_has_ended() {
    for seed in 0..12 {
        let mut schema = Schema::new(&[("k", BigInt), ("version", BigInt), ("note", Text)], 1);
        schema.version_column = (seed % 2 == 0).then_some(schema.columns[1].id);
        let (schema, mut random, shared) = (Arc::new(schema), SmallRng::seed_from_u64(seed), &BatchContext::default());
        let batches = Vec::from_iter((0..60).map(|number| random_batch(&schema, number, &mut random)));
        let at = UnixMillis::ZERO;
        let writes = Vec::from_iter(batches.iter().zip(4..).map(|(batch, n)| Write { lsn: Lsn(n), at, batch, shared }));
        let [mut applied, mut behind] = [(); 2].map(|()| {
            // No chunk is compacted, because a retired one is searched by its columns, which do not make these keys.
            let rules = Rules { chunk_rows: 2 + seed as u32, compact_dead_rows: u32::MAX, ..Rules::default() };
            let mut tablet = DeltaTablet::new(TabletId(1), HashRange::ALL, Lsn(1), schema.clone(), rules);
            let (files, indexes) = file_of("base", 30, |key| key);
            tablet.add_loaded(Lsn(1), &files, indexes, vec![Tombstones::none()]);
            tablet
        });
        let keys = Vec::from_iter((0..41).map(|key| bytes::Bytes::from(vec![key])));
        let expected = Vec::from_iter(writes.iter().map(|write| {
            applied.write(&[*write], &Memory::new(false)).unwrap();
            applied.peek(write.lsn, &keys, [].iter()).unwrap()
        }));
        let steps = Vec::from_iter(batches.iter().cloned().map(WaitingStep::Write));
        let mut applying = behind.begin_applying(&writes).unwrap();
        while !applying.is_done() {
            for last in [random.random_range(0..writes.len()), writes.len() - 1] {
                let peeked = behind.peek(writes[last].lsn, &keys, steps[..=last].iter()).unwrap();
                assert_eq!(peeked, expected[last], "seed {seed}, batch {last}, {} changes applied", applying.applied);
            }
            behind.prepare_turn(&mut applying).unwrap();
            behind.take_turn(&mut applying, &Memory::new(false), || false).unwrap();
        }
    }
}

#[test]
fn a_merge_widens_the_values_that_it_keeps() {
    let mut schema = Schema::new(&[("k", BigInt), ("price", Int), ("note", Text)], 1);
    let mut tablet = DeltaTablet::new(TabletId(1), HashRange::ALL, Lsn(1), Arc::new(schema.clone()), Rules::default());
    apply(&mut tablet, 2, &[Datum::Int(1), Datum::Int(7), Datum::Null], None);
    schema.columns[1].ty = Numeric { precision: 12, scale: 2 };
    tablet.alter(Arc::new(schema.clone()));
    apply(&mut tablet, 4, &[Datum::Int(1), Datum::Null, Datum::Bytes(b"new")], Some(0b100));
    let merged = tablet.chunks[&1].row(Position(0), &schema).unwrap();
    assert_eq!(merged, [Value::Int(1), Value::Decimal(700), Value::Bytes("new".into())]);
}

#[test]
fn a_chunk_is_sealed_only_to_snapshots_that_see_all_of_it() {
    let schema = Arc::new(Schema::new(&[("k", BigInt), ("n", BigInt)], 1));
    let rules = Rules { chunk_rows: 2, ..Rules::default() };
    let mut tablet = DeltaTablet::new(TabletId(1), HashRange::ALL, Lsn(1), schema.clone(), rules);
    (2..4).for_each(|lsn| apply(&mut tablet, lsn, &[Datum::Int(1), Datum::Int(lsn as i64)], None));
    let chunk_at = |lsn| tablet.describe(Lsn(lsn), &[schema.columns[1].id]).unwrap().chunks.pop();
    let counts_at = |lsn| chunk_at(lsn).map(|chunk| (chunk.rows, chunk.dead, chunk.sealed));
    assert_eq!([1, 2, 3].map(counts_at), [None, Some((1, 0, false)), Some((2, 1, true))]);
    assert_eq!(chunk_at(3).unwrap().stats[0].max, Value::Int(3));
}

/// The batches as one proposal would carry them.
fn by_column(schema: &Schema, batches: &[Batch]) -> Vec<ColumnBatch> {
    let mut writer = ColumnWriter::default();
    writer.push_table(schema, &Vec::from_iter(batches)).unwrap();
    let (packed, loose, _) = writer.finish();
    let (packed, loose) = (packed.into(), loose.into());
    let mut table = ColumnReader::new(&packed, &loose).take_table(batches.iter().map(Batch::len).sum()).unwrap();
    let mut fill = |batch: &Batch| table.fill(Batch { changes: <_>::default(), ..batch.clone() }, batch.changes.len());
    batches.iter().map(|batch| fill(batch).unwrap()).collect()
}

#[test]
fn rows_and_columns_make_the_same_chunks() {
    let money = Numeric { precision: 38, scale: 0 };
    let columns = [("k", BigInt), ("v", BigInt), ("n", Int), ("word", Text), ("text", Text), ("d", money)];
    for seed in 0..40 {
        let random = &mut SmallRng::seed_from_u64(seed);
        let mut schema = Schema::new(&columns, 1);
        schema.version_column = (seed % 2 == 0).then_some(schema.columns[1].id);
        let mut batch = || {
            let mut builder = BatchBuilder::default();
            for _ in 0..random.random_range(0..200) {
                let [k, v, n, size] = [300_i64, 50, 4, 300].map(|bound| random.random_range(0..bound));
                let (text, mut key, mut row) = (vec![b'x'; (size * size / 300) as usize], Vec::new(), Vec::new());
                let unless_null = |datum| if n == 0 { Datum::Null } else { datum };
                let word = unless_null(Datum::Bytes(&b"word"[..n as usize]));
                let values = [Datum::Int(k), Datum::Int(v), unless_null(Datum::Int(-n)), word, Datum::Bytes(&text)];
                row::encode([&values[..], &[unless_null(Datum::Decimal(size.into()))]].concat().into_iter(), &mut row);
                silt_core::key::encode([values[0]].into_iter(), &mut key);
                let action = match size {
                    0 => Action::Merge { row: &row, named: &[7], hint: None },
                    1..20 => Action::Delete,
                    _ => Action::Upsert { row: &row },
                };
                builder.push(Change { key: &key, version: schema.version_column.map(|_| v), action });
            }
            builder.finish(TableId(1), schema.version)
        };
        let proposals = [(); 6].map(|()| [batch(), batch(), batch()]);
        let rules =
            Rules { chunk_rows: 200, chunk_bytes: 500 + 1000 * seed, compact_dead_rows: 20, ..Rules::default() };
        let [of_rows, of_columns, of_both] = [0, 0b111111, 0b011010].map(|which| {
            let hashes = HashRange::ALL.divide(1 + seed as u32 % 3)[0];
            let mut tablet = DeltaTablet::new(TabletId(1), hashes, Lsn(1), Arc::new(schema.clone()), rules);
            let batches = proposals.iter().enumerate().flat_map(|(number, batches)| match which >> number & 1 {
                0 => batches.iter().cloned().map(ColumnBatch::from).collect(),
                _ => by_column(&schema, batches),
            });
            let batches = Vec::from_iter(batches.map(|batch| BatchContext::of(batch, true)));
            let writes = (2..).zip(&batches).map(|(lsn, it)| Write {
                lsn: Lsn(lsn),
                at: UnixMillis::ZERO,
                batch: &it.0,
                shared: &it.1,
            });
            tablet.write(&Vec::from_iter(writes), &Memory::new(false)).unwrap();
            let contents = |chunk: &Chunk| {
                let rows = (0..chunk.rows.now()).map(Position);
                let rows = rows.map(|at| (chunk.row(at, &schema).unwrap(), chunk.tombstones.contains(at)));
                (chunk.id, chunk.body_bytes(), chunk.stats(schema.columns[1].id), Vec::from_iter(rows))
            };
            Vec::from_iter(tablet.chunks.values().map(contents))
        });
        assert!(of_rows.len() > 1 && of_rows == of_columns && of_rows == of_both, "seed {seed}");
    }
}

#[test]
fn a_swap_kills_the_same_copies_in_the_same_order_however_many_were_found_ahead() {
    let schema = Arc::new(Schema::new(&[("k", BigInt)], 1));
    let upsert = |tablet: &mut DeltaTablet, lsn, keys: &[u8]| {
        let (mut row, mut builder) = (Vec::new(), BatchBuilder::default());
        row::encode([Datum::Int(0)].into_iter(), &mut row);
        keys.chunks(1)
            .for_each(|key| builder.push(Change { key, version: None, action: Action::Upsert { row: &row } }));
        write(tablet, lsn, builder);
    };
    // A file of keys 0 to 9, whose rows begin at key `first`.
    let output = |name, first: u32| file_of(name, 10, |key| (key + 10 - first) % 10);
    let (files, indexes) = output("announced", 0);
    let job = fold(&schema, &files);
    for expected in [None, Some((files.clone(), indexes.clone())), Some(output("another", 4))] {
        let mut tablet = DeltaTablet::new(job.tablet, HashRange::ALL, Lsn(1), schema.clone(), Rules::default());
        upsert(&mut tablet, 2, &Vec::from_iter(0..10));
        tablet.begin_job(&job);
        upsert(&mut tablet, 4, &[7, 2]);
        let died = tablet.deaths(job.id).unwrap();
        upsert(&mut tablet, 5, &[9]);
        if let Some((files, indexes)) = expected {
            let mut copies = Copies::new(&files, &indexes);
            copies.find(&died).unwrap();
            tablet.expect_swap(job.id, copies);
        }
        upsert(&mut tablet, 6, &[7, 0]);
        tablet.swap(Lsn(7), &job, indexes.clone()).unwrap();
        assert_eq!(tablet.files[&files[0].id].tombstones.since(Lsn(6)), [7, 2, 9, 0].map(Position));
    }
}

/// The delete leaves the first chunk mostly dead, and each of its 250 live rows reads 10 kB from a column that it lacks.
#[test]
fn only_an_old_entry_copies_a_backfill_into_rows_and_it_spills_as_it_goes() {
    let chunks_after_delete = |is_bounded| {
        let mut schema = Schema::new(&[("k", BigInt)], 1);
        let rules = Rules { chunk_bytes: 100_000, compact_dead_rows: 4, ..Rules::default() };
        let mut tablet = DeltaTablet::new(TabletId(1), HashRange::ALL, Lsn(1), Arc::new(schema.clone()), rules);
        let (mut upserts, mut deletes, mut row) = (BatchBuilder::default(), BatchBuilder::default(), Vec::new());
        row::encode([Datum::Int(0)].into_iter(), &mut row);
        for number in 0..1000_u32 {
            let upsert = Change { key: &number.to_be_bytes(), version: None, action: Action::Upsert { row: &row } };
            upserts.push(upsert);
            if number % 4 != 0 {
                deletes.push(Change { action: Action::Delete, ..upsert });
            }
        }
        write(&mut tablet, 2, upserts);
        let backfill = Value::Bytes(vec![b'x'; 10_000].into());
        schema.columns.push(Column { backfill, ..Column::new(ColumnId(2), "note", Text) });
        tablet.alter(Arc::new(schema.clone()));

        let (batch, shared) = (&deletes.finish(TableId(1), schema.version), &BatchContext::new(is_bounded));
        let memory = Memory::new(true);
        tablet.write(&[Write { lsn: Lsn(4), at: UnixMillis::ZERO, batch, shared }], &memory).unwrap();
        assert!(memory.most_bytes.get() < 300_000, "{:?}", memory.most_bytes);
        tablet.describe(Lsn(4), &[]).unwrap().chunks.len()
    };
    assert_eq!([true, false].map(chunks_after_delete), [1, 25]);
}

#[test]
fn markers_of_long_keys_are_sent_a_few_megabytes_at_a_time() {
    let schema = Arc::new(Schema::new(&[("k", Text)], 1));
    let mut tablet = DeltaTablet::new(TabletId(1), HashRange::ALL, Lsn(1), schema, Rules::default());
    let mut deletes = BatchBuilder::default();
    (0..10).for_each(|key| deletes.push(Change { key: &vec![key; 1 << 20], version: Some(1), action: Action::Delete }));
    write(&mut tablet, 2, deletes);
    assert_eq!([0..10, 8..10].map(|numbers| tablet.markers(numbers).unwrap().len()), [4, 2]);
}

#[test]
fn a_look_up_just_before_a_swap_searches_no_chunk_until_the_keys_are_swept() {
    let schema = Arc::new(Schema::new(&[("k", BigInt)], 1));
    let keys = Vec::from_iter((0..10).map(|number| {
        let mut key = Vec::new();
        silt_core::key::encode([Datum::Int(number)].into_iter(), &mut key);
        bytes::Bytes::from(key)
    }));
    for (scope, folded) in [(FoldScope::All, 10), (FoldScope::Oldest { rows: 5 }, 8)] {
        let rules = Rules { chunk_rows: 4, ..Rules::default() };
        let mut tablet = DeltaTablet::new(TabletId(1), HashRange::ALL, Lsn(1), schema.clone(), rules);
        let (mut builder, mut index) = (BatchBuilder::default(), IndexWriter::default());
        for (number, key) in (0..).zip(&keys) {
            let mut row = Vec::new();
            row::encode([Datum::Int(i64::from(number))].into_iter(), &mut row);
            builder.push(Change { key, version: None, action: Action::Upsert { row: &row } });
            if number < folded {
                index.push(key, Entry::Row { position: Position(number), version: 0 }).unwrap();
            }
        }
        write(&mut tablet, 2, builder);
        let expected = tablet.locate(Lsn(2), &keys).unwrap().locations();
        assert!(expected.iter().all(Option::is_some));

        let (bytes, index) = index.finish("index".into());
        let file = File { index, ..File::clone(&file_of("index", folded, |key| key).0[0]) };
        let job = Job { scope, ..fold(&schema, &[Arc::new(file)]) };
        tablet.begin_job(&job);
        tablet.swap(Lsn(4), &job, vec![Arc::new(IndexReader::from_bytes(bytes).unwrap())]).unwrap();
        let fresh = tablet.locate(Lsn(2), &keys).unwrap();
        assert!(!fresh.needs_search() && fresh.locations() == expected);

        (0..sweep::SWEEPS_TO_LINGER).for_each(|_| drop(tablet.sweep()));
        assert!(!tablet.needs_sweeping());
        assert_eq!((tablet.keys.len(), tablet.keys.size_bytes().1), (10 - folded as usize, 0));
        let mut late = tablet.locate(Lsn(2), &keys).unwrap();
        assert!(late.needs_search());
        late.search().unwrap();
        tablet.keep_live(&mut late).unwrap();
        assert_eq!(late.locations(), expected);
    }
}

#[test]
#[ignore = "it measures, and takes gigabytes; journal/folding-in-steps.md has the command"]
fn how_long_a_swap_takes() {
    const SLICE_ROWS: u64 = 1_500_000;
    let rows: u64 = std::env::var("SILT_ROWS").map_or(6_000_000, |rows| rows.parse().unwrap());
    let schema = Arc::new(Schema::new(&[("k", BigInt)], 1));
    let ranges = HashRange::ALL.divide(32);
    // Each of 800 sources counts up, so every file spans nearly all keys.
    let datum = |number: u64| Datum::Int((number % 800 * (1 << 32) + number / 800) as i64);
    let key = |number: u64| {
        let mut key = Vec::new();
        silt_core::key::encode([datum(number)].into_iter(), &mut key);
        key
    };
    let (mut files, mut indexes) = (Vec::new(), Vec::new());
    for first in (0..rows).step_by(SLICE_ROWS as usize) {
        let keys = (first..rows.min(first + SLICE_ROWS)).map(key).sorted_unstable();
        for (range, keys) in keys.into_group_map_by(|key| ranges.partition_point(|it| it.last < KeyHash::of(key))) {
            let mut writer = IndexWriter::default();
            for (position, key) in (0..).map(Position).zip(&keys) {
                writer.push(key, Entry::Row { position, version: 0 }).unwrap();
            }
            let (bytes, index) = writer.finish("index".into());
            let (id, rows) = (FileId { job: JobId(1), serial: files.len() as u32 }, keys.len() as u32);
            files.push(Arc::new(File {
                id,
                hashes: ranges[range],
                rows,
                index,
                ..File::clone(&file_of("", 1, |_| 0).0[0])
            }));
            let size_bytes = bytes.len() as u64;
            indexes.push(Arc::new(IndexReader::open(bytes, size_bytes, PageBudget::new(1 << 30)).unwrap()));
        }
    }
    let job = fold(&schema, &files);
    for is_found_ahead in [false, true] {
        let mut tablet = DeltaTablet::new(TabletId(1), HashRange::ALL, Lsn(1), schema.clone(), Rules::default());
        let upsert = |tablet: &mut DeltaTablet, lsn, step| {
            for numbers in &(0..rows).step_by(step).chunks(10_000) {
                let mut builder = BatchBuilder::default();
                for number in numbers {
                    let mut row = Vec::new();
                    row::encode([datum(number)].into_iter(), &mut row);
                    builder.push(Change { key: &key(number), version: None, action: Action::Upsert { row: &row } });
                }
                write(tablet, lsn, builder);
            }
        };
        upsert(&mut tablet, 2, 1);
        tablet.begin_split(&ranges);
        tablet.begin_job(&job);
        upsert(&mut tablet, 4, 49);
        let began = Instant::now();
        if is_found_ahead {
            let mut copies = Copies::new(&files, &indexes);
            copies.find(&tablet.deaths(job.id).unwrap()).unwrap();
            tablet.expect_swap(job.id, copies);
        }
        let ahead = began.elapsed();
        tablet.swap(Lsn(5), &job, indexes.clone()).unwrap();
        let swap = began.elapsed() - ahead;
        tablet.locate(Lsn(4), &[key(1).into()]).unwrap();
        let look_up = began.elapsed() - ahead - swap;
        let _children = tablet.finish_split(Lsn(6), &Vec::from_iter((2..34).map(TabletId))).unwrap();
        let split = began.elapsed() - ahead - swap - look_up;
        println!(
            "{rows} rows, {} files: ahead {ahead:.1?}, swap {swap:.1?}, look-up {look_up:.1?}, split {split:.1?}",
            files.len()
        );
    }
}

/// Each chunk holds the long text once, or not at all.
#[test]
fn changes_are_too_many_once_their_copies_of_a_default_or_a_word_are_too_large() {
    let long = vec![b'x'; 100_000];
    let mut schema = Schema::new(&[("k", BigInt), ("word", Text)], 1);
    let rules = Rules { chunk_rows: 50, compact_dead_rows: u32::MAX, ..Rules::default() };
    let mut tablet = DeltaTablet::new(TabletId(1), HashRange::ALL, Lsn(1), Arc::new(schema.clone()), rules);
    let change = |tablet: &mut DeltaTablet, lsn, keys: std::ops::Range<u32>, action| {
        let mut builder = BatchBuilder::default();
        keys.for_each(|key| builder.push(Change { key: &key.to_be_bytes(), version: None, action }));
        write(tablet, lsn, builder);
    };
    let mut row = Vec::new();
    row::encode([Datum::Int(0), Datum::Bytes(&long)].into_iter(), &mut row);
    change(&mut tablet, 2, 0..500, Action::Upsert { row: &row });
    schema.columns.push(Column { backfill: Value::Bytes(long.into()), ..Column::new(ColumnId(3), "default", Text) });
    tablet.alter(Arc::new(schema.clone()));
    change(&mut tablet, 4, 0..10, Action::Delete);
    change(&mut tablet, 5, 10..500, Action::Delete);

    for column in &schema.columns[1..] {
        let question =
            crate::messages::GetChanges { after: Lsn(3), columns: [(column.id, Text)].into(), max_rows: 1000 };
        let stamps = |until| Some(tablet.changes(Lsn(until), &question).unwrap()?.load().unwrap()?.stamps.len());
        assert_eq!([4, 5].map(stamps), [Some(10), None], "{}", column.name);
        let births = crate::messages::GetChanges { after: Lsn(1), ..question };
        assert!(tablet.changes(Lsn(3), &births).unwrap().unwrap().load().unwrap().is_none(), "{}", column.name);
    }
}

/// The answer would be one row each time. Every partial update copies the long value that it keeps.
#[test]
fn a_peek_gives_up_once_it_has_copied_too_much() {
    let schema = Arc::new(Schema::new(&[("k", BigInt), ("n", BigInt), ("long", Text)], 1));
    let mut tablet = DeltaTablet::new(TabletId(1), HashRange::ALL, Lsn(1), schema.clone(), Rules::default());
    apply(&mut tablet, 2, &[Datum::Int(1), Datum::Int(0), Datum::Bytes(&vec![b'x'; 1 << 20])], None);
    let (mut row, mut builder) = (Vec::new(), BatchBuilder::default());
    row::encode([Datum::Int(1), Datum::Int(1), Datum::Null].into_iter(), &mut row);
    builder.push(Change { key: b"k", version: None, action: Action::Merge { row: &row, named: &[0b11], hint: None } });
    let step = WaitingStep::Write(builder.finish(TableId(1), schema.version));
    let is_answered = |updates| tablet.peek(Lsn(3), &["k".into()], std::iter::repeat_n(&step, updates)).is_ok();
    assert_eq!([10, 100].map(is_answered), [true, false]);
}
