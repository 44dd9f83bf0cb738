//! What the random histories in `tests/` do not reach.

use silt_core::ColumnType::{BigInt, Int, Numeric, Text};
use silt_core::change::{Action, BatchBuilder, Change};
use silt_core::{Datum, Position, TableId, Value, row};

use super::*;

fn apply(tablet: &mut Tablet, lsn: u64, values: &[Datum<'_>], named: Option<u8>) {
    let (mut row, mut builder, bits) = (Vec::new(), BatchBuilder::default(), [named.unwrap_or(0)]);
    row::encode(values.iter().copied(), &mut row);
    let row = &row[..];
    let action = if named.is_some() { Action::Merge { row, named: &bits, hint: None } } else { Action::Upsert { row } };
    builder.push(Change { key: b"k", version: None, action });
    tablet
        .write(Lsn(lsn), UnixMillis::ZERO, &builder.finish(TableId(1), tablet.schema.version), &Shared::default())
        .unwrap();
}

#[test]
fn a_merge_widens_the_values_that_it_keeps() {
    let mut schema = Schema::new(&[("k", BigInt), ("price", Int), ("note", Text)], 1);
    let mut tablet = Tablet::new(TabletId(1), HashRange::ALL, Lsn(1), Arc::new(schema.clone()), Rules::default());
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
    let mut tablet = Tablet::new(TabletId(1), HashRange::ALL, Lsn(1), schema.clone(), rules);
    (2..4).for_each(|lsn| apply(&mut tablet, lsn, &[Datum::Int(1), Datum::Int(lsn as i64)], None));
    let chunk_at = |lsn| tablet.describe(Lsn(lsn), &[schema.columns[1].id]).unwrap().chunks.pop();
    let counts_at = |lsn| chunk_at(lsn).map(|chunk| (chunk.rows, chunk.dead, chunk.sealed));
    assert_eq!([1, 2, 3].map(counts_at), [None, Some((1, 0, false)), Some((2, 1, true))]);
    assert_eq!(chunk_at(3).unwrap().stats[0].max, Value::Int(3));
}
