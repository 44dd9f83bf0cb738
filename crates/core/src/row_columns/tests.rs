use bytes::Bytes;
use proptest::prelude::*;

use super::*;
use crate::ColumnType::{AnyNumeric, BigInt, Double, Numeric, Text};
use crate::{ColumnType, KeyHash, SchemaVersion, TableId, key};

const TYPES: [ColumnType; 5] = [BigInt, Double, Numeric { precision: 38, scale: 2 }, Text, AnyNumeric];

struct Draws(u64);

impl Draws {
    fn next(&mut self) -> u64 {
        self.0 = KeyHash::of(&self.0.to_le_bytes()).0;
        self.0
    }

    fn below(&mut self, bound: u64) -> u64 {
        self.next() % bound
    }

    /// `shape` is the same for a whole column, and says how alike its values are.
    fn value(&mut self, class: Class, shape: u64, is_nullable: bool) -> crate::Value {
        use crate::Value::*;
        let int = (self.next().checked_shr((shape % 65) as u32).unwrap_or(0) as i64).wrapping_add(shape as i64);
        match class {
            _ if is_nullable && self.below(4) < (shape >> 8) % 5 => Null,
            Class::Int => Int(int),
            Class::Float => Float(f64::from_bits(int as u64)),
            Class::Decimal => Decimal(i128::from(int) << ((shape >> 16) % 2 * 40)),
            Class::Numeric => Numeric(crate::Numeric::from(i128::from(int)).to_bytes().into()),
            Class::Bytes => Bytes(match (shape >> 16) % 5 {
                0 => ["", "a", "a\0", "fifteen letters"][self.below(4) as usize].into(),
                1 => format!("{int:x}").into(),
                2 => format!("{:015x}", self.below(3)).into(),
                3 => "ü".repeat(self.below(100) as usize).into(),
                _ => ["sixteen letters.", "sixteen letters!"][self.below(2) as usize].into(),
            }),
        }
    }
}

fn table(seed: u64) -> (Schema, Vec<Batch>) {
    let draws = &mut Draws(seed);
    let names = Vec::from_iter((0..1 + draws.below(17)).map(|index| format!("c{index}")));
    let columns = Vec::from_iter(names.iter().map(|name| (&name[..], TYPES[draws.below(5) as usize])));
    let key_len = 1 + draws.below(columns.len().min(3) as u64) as usize;
    let shapes = Vec::from_iter(columns.iter().map(|_| draws.next()));
    let (kinds, is_versioned) = ([1, 12, 15][draws.below(3) as usize], draws.below(2) == 0);
    let mut batches = Vec::new();
    for _ in 0..1 + draws.below(4) {
        let mut batch = BatchBuilder::default();
        for _ in 0..draws.below(100) {
            let (mut key, mut rows) = (Vec::new(), [Vec::new(), Vec::new()]);
            for row in rows.iter_mut().rev() {
                let value = |index: usize| draws.value(columns[index].1.class(), shapes[index], index >= key_len);
                let values = Vec::from_iter((0..columns.len()).map(value));
                row::encode(values.iter().map(crate::Value::as_datum), row);
                key.clear();
                key::encode(values[..key_len].iter().map(crate::Value::as_datum), &mut key);
            }
            let [row, hint] = &rows;
            let action = match draws.below(kinds) {
                10 => Action::Delete,
                11 => {
                    key.push(7);
                    Action::Upsert { row }
                }
                kind @ 12.. => Action::Merge { row, named: &row[..1], hint: (kind > 12).then_some(hint) },
                _ => Action::Upsert { row },
            };
            batch.push(Change { key: &key, version: is_versioned.then(|| draws.next() as i64), action });
        }
        batches.push(batch.finish(TableId(1), SchemaVersion::ZERO));
    }
    (Schema::new(&columns, key_len), batches)
}

/// `None` if the writer refuses them.
fn through_columns(schema: &Schema, batches: &[Batch]) -> Option<Vec<Batch>> {
    let mut writer = ColumnWriter::default();
    writer.push_table(schema, &Vec::from_iter(batches))?;
    let (packed, loose, _) = writer.finish();
    let (packed, loose) = (packed.into(), loose.into());
    let mut table = ColumnReader::new(&packed, &loose).take_table(batches.iter().map(Batch::len).sum()).unwrap();
    let read = |batch: &Batch| {
        let read = table.fill(Batch { changes: Bytes::new(), ..batch.clone() }, batch.changes.len()).unwrap();
        assert_eq!(read.size_bytes, batch.size_bytes());
        if let Some(columns) = &read.columns {
            for (_, change) in read.outline.iter().map(Result::unwrap) {
                let Action::Upsert { row } = change.action else { continue };
                let text_bytes: usize = columns.values(RowColumns::number(row)).map(Datum::length_bytes).sum();
                assert!(text_bytes <= columns.most_text_bytes);
            }
        }
        Batch::from(read)
    };
    Some(batches.iter().map(read).collect())
}

proptest! {
    #[test]
    fn changes_come_back_byte_for_byte(seed: u64) {
        let (schema, batches) = table(seed);
        prop_assert_eq!(through_columns(&schema, &batches), Some(batches));
    }

    #[test]
    fn rows_of_another_schema_come_back_or_are_refused(seed: u64, other: u64) {
        let (_, batches) = table(seed);
        prop_assert!(through_columns(&table(other).0, &batches).is_none_or(|read| read == batches));
    }

    /// Most such bytes are a row of integers, though not as it would be written.
    #[test]
    fn a_row_that_is_spelled_oddly_is_refused(
        row in prop::collection::vec(prop::sample::select(vec![0_u8, 1, 2, 0x80]), 0..4),
        long in prop::sample::select(vec![0, 8, 9]),
    ) {
        let (head, tail) = row.split_at(row.len().min(1));
        let (row, mut batch) = ([head, &vec![0x80; long], tail].concat(), BatchBuilder::default());
        batch.push(Change { key: b"k", version: None, action: Action::Upsert { row: &row } });
        let batches = vec![batch.finish(TableId(1), SchemaVersion::ZERO)];
        prop_assert!(through_columns(&Schema::new(&[("k", BigInt)], 1), &batches).is_none_or(|read| read == batches));
    }
}
