//! The body of a proposal: the changes of its batches, compressed.
//!
//! It is either all of them end to end, in one of the forms of [`compression`](crate::compression), or it is *by column*:
//!
//! ```text
//! 01 | a Zstandard frame of:  directory | the streams of each large table | the batches of the other tables, end to end
//! ```
//!
//! Each long [stream](silt_core::change_columns) is a block of its own, and so has its own entropy code. No LZ4 block begins with `01`,
//! because it would refer to bytes before its own start.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use silt_core::catalog::Catalog;
use silt_core::change::Batch;
use silt_core::change_columns::ColumnLayout;
use silt_core::envelope::Format;
use silt_core::{Error, Result, SchemaVersion, TableId, varint};

use crate::compression::{Compression, compress_blocks, decompress, plain_size};

const DIRECTORY: Format = Format { name: "the directory of a body", magic: *b"SBDY" };
const BY_COLUMN: u8 = 1;
/// With fewer changes to a table, making a code for each of its columns takes longer than all the rest.
const MIN_CHANGES: usize = 256;

#[derive(Serialize, Deserialize)]
struct BodyDirectory {
    /// Each with the sizes of its streams.
    tables: Vec<(ColumnLayout, Vec<usize>)>,
    /// For each batch, its place among those tables, unless it is stored as it is.
    batches: Vec<Option<usize>>,
}

pub(crate) fn by_row(batches: &[Batch], compression: Compression) -> Bytes {
    match batches {
        [] => Bytes::new(),
        [only] => compression.compress(&only.changes),
        many => compression.compress(&Vec::from_iter(many.iter().map(|batch| &batch.changes[..])).concat()),
    }
}

/// Returns `None` unless some table has many changes. The catalog only tells how rows are divided, so it may be out of date.
pub(crate) fn by_column(batches: &[Batch], catalog: &Catalog) -> Option<Bytes> {
    let mut body = vec![BY_COLUMN];
    compress_blocks(&parts(batches, catalog, MIN_CHANGES)?, &mut body);
    Some(body.into())
}

fn parts(batches: &[Batch], catalog: &Catalog, min_changes: usize) -> Option<Vec<Vec<u8>>> {
    let mut changes = BTreeMap::<_, usize>::new();
    batches.iter().for_each(|batch| *changes.entry((batch.table, batch.schema)).or_default() += batch.len());
    let large = changes.into_iter().filter(|&(_, count)| count >= min_changes);
    let (keys, tables): (Vec<_>, Vec<_>) =
        large.filter_map(|(key, _)| Some((key, split(batches, key, catalog)?))).unzip();
    if tables.is_empty() {
        return None;
    }
    let directory = BodyDirectory {
        tables: tables
            .iter()
            .map(|(layout, streams)| (layout.clone(), streams.iter().map(Vec::len).collect()))
            .collect(),
        batches: batches.iter().map(|batch| keys.binary_search(&(batch.table, batch.schema)).ok()).collect(),
    };
    let others = batches.iter().zip(&directory.batches).filter(|(_, table)| table.is_none());
    let others = Vec::from_iter(others.map(|(batch, _)| &batch.changes[..])).concat();
    let mut front = Vec::new();
    varint::put_bytes(&mut front, &DIRECTORY.encode(&directory));
    let streams = tables.into_iter().flat_map(|(_, streams)| streams);
    Some([front].into_iter().chain(streams).chain([others]).collect())
}

fn split(
    batches: &[Batch],
    (table, version): (TableId, SchemaVersion),
    catalog: &Catalog,
) -> Option<(ColumnLayout, Vec<Vec<u8>>)> {
    let layout = ColumnLayout::of(&catalog.tables.get(&table).filter(|it| it.schema.version == version)?.schema);
    let own = || batches.iter().filter(|batch| (batch.table, batch.schema) == (table, version));
    let mean_bytes = own().map(|batch| batch.changes.len()).sum::<usize>() / layout.streams();
    let mut streams = Vec::from_iter((0..layout.streams()).map(|_| Vec::with_capacity(2 * mean_bytes)));
    own().try_for_each(|batch| layout.split(&batch.changes, &mut streams))?;
    Some((layout, streams))
}

/// The changes of batches of these sizes, end to end.
pub(crate) fn unpack(body: &[u8], sizes_bytes: &[usize]) -> Result<Bytes> {
    let [BY_COLUMN, frame @ ..] = body else { return decompress(body, sizes_bytes.iter().sum()) };
    let plain = decompress(frame, plain_size(frame)?)?;
    join(&plain, sizes_bytes).ok_or_else(|| Error::corrupt("its columns do not make up its batches"))
}

fn join(plain: &[u8], sizes_bytes: &[usize]) -> Option<Bytes> {
    let mut rest = plain;
    let BodyDirectory { tables, batches } = DIRECTORY.decode(varint::take_bytes(&mut rest).ok()?).ok()?;
    if batches.len() != sizes_bytes.len() || rest.len() != sizes_bytes.iter().sum::<usize>() {
        return None;
    }
    // Short fields are copied with some bytes to spare.
    let mut changes = Vec::with_capacity(rest.len() + 16);
    let mut streams = Vec::new();
    for (_, sizes) in &tables {
        streams.push(sizes.iter().map(|&bytes| rest.split_off(..bytes)).collect::<Option<Vec<_>>>()?);
    }
    for (table, &size_bytes) in batches.into_iter().zip(sizes_bytes) {
        match table {
            Some(table) => tables.get(table)?.0.join(&mut streams[table], size_bytes, &mut changes)?,
            None => changes.extend_from_slice(rest.split_off(..size_bytes)?),
        }
    }
    Some(changes.into())
}

#[cfg(test)]
mod tests {
    use silt_core::ColumnType::{BigInt, Double, Numeric, Text};
    use silt_core::change::{Action, BatchBuilder, Change};
    use silt_core::{Datum, Epoch, KeyHash, Schema, row};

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

    fn sizes(batches: &[Batch]) -> Vec<usize> {
        batches.iter().map(|batch| batch.changes.len()).collect()
    }

    #[test]
    fn a_body_by_column_is_smaller_and_has_the_same_changes() {
        let (batches, catalog) = sample(1000, scattered);
        let (columns, rows) = (by_column(&batches, &catalog).unwrap(), by_row(&batches, Compression::Zstd));
        assert_eq!(unpack(&columns, &sizes(&batches)).unwrap(), unpack(&rows, &sizes(&batches)).unwrap());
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

        #[test]
        fn bodies_by_column() {
            let (batches, catalog) = sample(6, |number| number);
            let (plain, sizes) = (parts(&batches, &catalog, 1).unwrap().concat(), sizes(&batches));
            let changes = Bytes::from_iter(batches.into_iter().flat_map(|batch| batch.changes));
            let decode = move |plain: &[u8]| join(plain, &sizes).ok_or_else(|| Error::corrupt("a body"));
            silt_formats::Record::stored("log-body")
                .envelope::<BodyDirectory>(DIRECTORY)
                .constant("tag", BY_COLUMN)
                .sample("columns", changes, plain, decode)
                .check();
        }
    }
}
