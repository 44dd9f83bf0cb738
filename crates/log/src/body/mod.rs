//! The body of a proposal: the changes of its batches, compressed.
//!
//! It is either all of them end to end, in one of the forms of [`compression`](crate::compression), or it is *by column*:
//!
//! ```text
//! 02 | the size of the packed stream | the packed stream | a Zstandard frame of the loose stream
//! ```
//!
//! The [streams](silt_core::row_columns) hold a number for each batch, then each table that has many changes, and then the batches of
//! the other tables as they are. A batch's number is its table's, counted from 1, or else 0.
//!
//! A body that begins with `01` has [an older form](streams). No LZ4 block begins with either byte, because it would refer to bytes
//! before its own start.

mod streams;

use bytes::Bytes;
use silt_core::catalog::Catalog;
use silt_core::change::Batch;
use silt_core::row_columns::{ColumnBatch, ColumnReader, ColumnWriter};
use silt_core::{Error, Result, varint};

use self::streams::BY_STREAM;
use crate::compression::{Compression, compress_blocks, decompress, plain_size};

const BY_COLUMN: u8 = 2;
/// With fewer changes to a table, setting up its columns costs more than they save.
const MIN_CHANGES: usize = 48;
/// About what a column takes in a reader's memory, however few values it has. A table's changes must come to as much.
const COLUMN_BYTES: usize = 128;

/// A batch that has only its hashes so far, and the size of its changes as rows.
pub(crate) type EmptyBatch = (Batch, usize);

pub(crate) fn by_row(batches: &[Batch], compression: Compression) -> Bytes {
    match batches {
        [] => Bytes::new(),
        [only] => compression.compress(&only.changes),
        many => compression.compress(&Vec::from_iter(many.iter().map(|batch| &batch.changes[..])).concat()),
    }
}

/// Returns `None` unless some table has many changes. The catalog only tells how rows are divided, so it may be out of date.
pub(crate) fn by_column(batches: &[Batch], catalog: &Catalog) -> Option<Bytes> {
    let (packed, loose, ends) = write_streams(batches, catalog, MIN_CHANGES, COLUMN_BYTES)?.finish();
    let mut body = vec![BY_COLUMN];
    varint::put_bytes(&mut body, &packed);
    compress_blocks(&loose, &ends, &mut body);
    Some(body.into())
}

fn write_streams(
    batches: &[Batch],
    catalog: &Catalog,
    min_changes: usize,
    column_bytes: usize,
) -> Option<ColumnWriter> {
    let version_of = |batch: &Batch| (batch.table, batch.schema);
    let mut sorted = Vec::from_iter(batches);
    sorted.sort_by_key(|batch| version_of(batch));
    let large = sorted.chunk_by(|a, b| version_of(a) == version_of(b)).filter_map(|own| {
        let is_large = own.iter().map(|batch| batch.len()).sum::<usize>() >= min_changes;
        let table = is_large.then(|| catalog.tables.get(&own[0].table))??;
        let size_bytes = own.iter().map(|batch| batch.changes.len()).sum::<usize>();
        let is_worth_it =
            table.schema.version == own[0].schema && size_bytes >= column_bytes * table.schema.columns.len();
        is_worth_it.then_some((&table.schema, own))
    });
    let large = Some(Vec::from_iter(large)).filter(|large| !large.is_empty())?;
    let place_of = |batch| large.binary_search_by_key(&version_of(batch), |(_, own)| version_of(own[0])).ok();
    let mut writer = ColumnWriter::with_capacity(batches.iter().map(|batch| batch.changes.len()).sum());
    batches.iter().for_each(|batch| writer.push_number(place_of(batch).map_or(0, |place| place + 1)));
    large.iter().try_for_each(|(schema, own)| writer.push_table(schema, own))?;
    batches.iter().filter(|batch| place_of(batch).is_none()).for_each(|batch| writer.push_loose(&batch.changes));
    Some(writer)
}

/// Gives the batches their changes.
pub(crate) fn unpack(body: &Bytes, batches: Vec<EmptyBatch>) -> Result<Vec<ColumnBatch>> {
    let damaged = || Error::corrupt("its columns do not make up its batches");
    let sizes_bytes = || batches.iter().map(|(_, size_bytes)| *size_bytes);
    let mut changes = match &body[..] {
        [BY_COLUMN, rest @ ..] => {
            let mut frame = rest;
            let packed = body.slice_ref(varint::take_bytes(&mut frame)?);
            return read_streams(&packed, &decompress(frame, plain_size(frame)?)?, batches).ok_or_else(damaged);
        }
        [BY_STREAM, frame @ ..] => {
            let plain = decompress(frame, plain_size(frame)?)?;
            streams::join(&plain, &Vec::from_iter(sizes_bytes())).ok_or_else(damaged)?
        }
        _ => decompress(body, sizes_bytes().sum())?,
    };
    let fill = |(batch, size_bytes)| Batch { changes: changes.split_to(size_bytes), ..batch }.into();
    Ok(batches.into_iter().map(fill).collect())
}

fn read_streams(packed: &Bytes, loose: &Bytes, batches: Vec<EmptyBatch>) -> Option<Vec<ColumnBatch>> {
    let mut reader = ColumnReader::new(packed, loose);
    let numbers = batches.iter().map(|_| reader.take_number().filter(|&number| number <= batches.len()));
    let numbers: Vec<_> = numbers.collect::<Option<_>>()?;
    let mut changes = vec![0; 1 + numbers.iter().max()?];
    numbers.iter().zip(&batches).for_each(|(&number, (batch, _))| changes[number] += batch.len());
    let mut tables: Vec<_> = changes[1..].iter().map(|&changes| reader.take_table(changes)).collect::<Option<_>>()?;
    let fill = |(number, (batch, size_bytes)): (usize, EmptyBatch)| match number.checked_sub(1) {
        Some(table) => tables[table].fill(batch, size_bytes),
        None => Some(Batch { changes: reader.take_loose(size_bytes)?, ..batch }.into()),
    };
    numbers.into_iter().zip(batches).map(fill).collect()
}

#[cfg(test)]
mod tests {
    use silt_core::ColumnType::{BigInt, Double, Numeric, Text};
    use silt_core::change::{Action, BatchBuilder, Change};
    use silt_core::{Datum, Epoch, KeyHash, Schema, SchemaVersion, TableId, row};

    use super::*;
    use crate::{CommitRequest, Ddl, StateMachine};

    /// Three batches with every action and every width of field. The second is of a table that the catalog lacks.
    fn sample(changes: u64, draw: impl Fn(u64) -> u64) -> (Vec<Batch>, Catalog) {
        let money = Numeric { precision: 38, scale: 2 };
        let schema = Schema::new(&[("k", BigInt), ("hex", Text), ("word", Text), ("f", Double), ("d", money)], 1);
        let mut state = StateMachine::new(Epoch(1));
        state.commit(CommitRequest::of([Ddl::create_table("t", schema, 1).into()])).0.unwrap();
        let batch = |(table, numbers): (u32, std::ops::Range<u64>)| {
            let mut batch = BatchBuilder::default();
            for drawn in numbers.map(&draw) {
                let (hex, word) = (format!("{drawn:020x}"), ["created", "paid", "shipped"][drawn as usize % 3]);
                let decimal = if drawn % 5 == 0 { Datum::Null } else { Datum::Decimal((drawn % 999).into()) };
                let (key, float, mut row) = (drawn % 99_991, Datum::Float((drawn % 13) as f64), Vec::new());
                let texts = [hex.as_bytes(), word.as_bytes()].map(Datum::Bytes);
                row::encode([Datum::Int(key as i64), texts[0], texts[1], float, decimal].into_iter(), &mut row);
                let action = match drawn % 23 {
                    0 => Action::Delete,
                    kind @ 1..=2 => Action::Merge { row: &row, named: &[3], hint: (kind == 2).then_some(&row) },
                    _ => Action::Upsert { row: &row },
                };
                batch.push(Change { key: &key.to_be_bytes(), version: (drawn % 7 == 3).then_some(i64::MIN), action });
            }
            batch.finish(TableId(table), SchemaVersion::ZERO)
        };
        ([(1, 0..4), (2, 4..5), (1, 5..changes)].map(batch).into(), Catalog::clone(state.catalog()))
    }

    fn scattered(number: u64) -> u64 {
        KeyHash::of(&number.to_le_bytes()).0
    }

    fn emptied(batches: &[Batch]) -> Vec<EmptyBatch> {
        batches.iter().map(|batch| (Batch { changes: Bytes::new(), ..batch.clone() }, batch.changes.len())).collect()
    }

    fn as_rows(batches: Vec<ColumnBatch>) -> Vec<Batch> {
        batches.into_iter().map(Batch::from).collect()
    }

    #[test]
    fn a_body_by_column_is_smaller_and_has_the_same_changes() {
        let (batches, catalog) = sample(1000, scattered);
        let (columns, rows) = (by_column(&batches, &catalog).unwrap(), by_row(&batches, Compression::Zstd));
        for body in [&columns, &rows] {
            assert_eq!(as_rows(unpack(body, emptied(&batches)).unwrap()), batches);
        }
        assert!(columns.len() < rows.len() * 9 / 10, "{} against {}", columns.len(), rows.len());
    }

    #[test]
    fn rows_that_are_not_of_their_schema_are_left_as_they_are() {
        let (mut batches, catalog) = sample(1000, scattered);
        let last = &mut batches[2].changes;
        last.truncate(last.len() - 1);
        assert_eq!(by_column(&batches, &catalog), None);
    }

    mod formats {
        use super::*;

        /// No build writes streams any more, so they are taken from the record.
        fn recorded_streams() -> Vec<u8> {
            let record = include_str!("../../../../tests/formats/stored/log-body.txt");
            let hex = record.split_once("columns 0x").unwrap().1.split_once(',').unwrap().0;
            (0..hex.len()).step_by(2).map(|at| u8::from_str_radix(&hex[at..at + 2], 16).unwrap()).collect()
        }

        #[test]
        fn bodies_by_column() {
            let (batches, _) = sample(6, |number| number);
            let sizes = Vec::from_iter(batches.iter().map(|batch| batch.changes.len()));
            let changes = Bytes::from_iter(batches.into_iter().flat_map(|batch| batch.changes));
            let join = move |plain: &[u8]| streams::join(plain, &sizes).ok_or_else(|| Error::corrupt("a body"));

            let (batches, catalog) = sample(12, |number| number);
            let (packed, loose, _) = write_streams(&batches, &catalog, 1, 0).unwrap().finish();
            let (mut plain, empty) = (Vec::new(), emptied(&batches));
            varint::put_bytes(&mut plain, &packed);
            plain.extend(loose);
            let read = move |mut loose: &[u8]| {
                let packed = Bytes::copy_from_slice(varint::take_bytes(&mut loose)?);
                let batches = read_streams(&packed, &Bytes::copy_from_slice(loose), empty.clone());
                batches.map(as_rows).ok_or_else(|| Error::corrupt("a body"))
            };
            silt_formats::Record::stored("log-body")
                .envelope::<streams::BodyDirectory>(streams::DIRECTORY)
                .constant("tag", BY_STREAM)
                .sample("columns", changes, recorded_streams(), join)
                .constant("packed_tag", BY_COLUMN)
                .sample("packed", batches, plain, read)
                .check();
        }
    }
}
