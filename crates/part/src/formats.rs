//! The recorded formats of vectors, bitmaps, key indexes and files.

use arrow::datatypes::IntervalMonthDayNano;
use bytes::Bytes;
use parquet::file::metadata::ParquetMetaDataReader;
use silt_core::catalog::Bitmap;
use silt_core::{
    Class, ColumnType, Datum, Extent, FileId, JobId, Lsn, Numeric, PartId, Position, Schema, UnixMillis, Value,
};
use silt_formats::Record;

use crate::index::{Entry, IndexReader, IndexWriter, Key, page};
use crate::vector::{composite, wire};
use crate::{BLOCK_ROWS, DeleteBitmap, FileWriter, Vector, bitmap, file};

#[test]
fn vectors() {
    let numbers = Vec::from_iter((0..300).map(|number: u32| number.to_string()));
    let numerics = |texts: &[&str]| {
        Vec::from_iter(texts.iter().map(|text| Value::from(&Numeric::parse(text.as_bytes()).unwrap())))
    };
    let money = numerics(&["12.50", "-0.99"]);
    let mixed = numerics(&["12.50", "7", "NaN", "0.3", "1", "2", "3", "4"]);
    let long = numerics(&["1e300", "0.33333333333333333333"]);
    fn with_null(values: &[Value]) -> Vec<Datum<'_>> {
        values.iter().map(Value::as_datum).chain([Datum::Null]).collect()
    }
    let columns = [
        ("ints-8", Class::Int, vec![Datum::Int(-5), Datum::Null, Datum::Int(200)]),
        ("ints-16", Class::Int, vec![Datum::Int(-5), Datum::Int(300)]),
        ("ints-32", Class::Int, vec![Datum::Int(-5), Datum::Int(70_000)]),
        ("ints-64", Class::Int, vec![Datum::Int(-5), Datum::Int(i64::MAX)]),
        ("floats", Class::Float, vec![Datum::Float(1.5), Datum::Null]),
        ("small-decimals", Class::Decimal, vec![Datum::Decimal(-1), Datum::Decimal(12)]),
        ("decimals", Class::Decimal, vec![Datum::Decimal(1 << 100), Datum::Null]),
        ("few-strings", Class::Bytes, [Datum::Bytes(b"yes"), Datum::Bytes(b"no"), Datum::Null].repeat(4)),
        ("many-strings", Class::Bytes, numbers.iter().map(|number| Datum::Bytes(number.as_bytes())).collect()),
        ("numerics", Class::Numeric, with_null(&money)),
        ("numerics-with-exceptions", Class::Numeric, with_null(&mixed)),
        ("long-numerics", Class::Numeric, with_null(&long)),
    ];
    let mut record = Record::stored("vector").envelope::<wire::VectorHeader>(wire::FORMAT);
    for (name, class, rows) in columns {
        let vector = Vector::from_datums(class, rows);
        let bytes = vector.to_bytes();
        record = record.sample(name, vector, bytes, Vector::decode);
    }
    record.check();
}

#[test]
fn intervals_and_arrays() {
    let (interval, mut interval_bytes) = (IntervalMonthDayNano::new(14, -2, -500_000_000), Vec::new());
    composite::encode_interval(interval, &mut interval_bytes);
    let (items, mut array_bytes) = (vec![Value::Int(7), Value::Null, Value::Int(-300)], Vec::new());
    items.iter().for_each(|item| composite::push_item(item.as_datum(), &mut array_bytes));
    Record::stored("composites")
        .sample("interval", interval, interval_bytes, composite::decode_interval)
        .sample("array", items, array_bytes, |bytes| {
            let mut items = Vec::new();
            composite::decode_items(Class::Int, bytes, &mut items)?;
            Ok(items.into_iter().map(Datum::to_value).collect())
        })
        .check();
}

#[test]
fn delete_bitmaps() {
    let part = PartId::File(FileId { job: JobId(1), serial: 2 });
    let bitmap = DeleteBitmap { part, as_of: Lsn(9), dead: [3, 7, 40, 70_000].into() };
    let published = Bitmap { extent: Extent { object: "bitmaps".into(), bytes: 0..0 }, as_of: Lsn(9), dead: 4 };
    let mut bytes = Vec::new();
    bitmap.encode(&mut bytes);
    Record::stored("delete-bitmap")
        .envelope::<bitmap::Owner>(bitmap::FORMAT)
        .sample("bitmap", bitmap, bytes, move |bytes| DeleteBitmap::decode(bytes, part, &published))
        .check();
}

/// The sample has two leaves. Looking every key up also shows that the Bloom filter's bits mean what they did.
#[test]
fn key_indexes() {
    let keys = Vec::from_iter(
        (0..260).map(|number: u32| format!("k{}", number * 3)).collect::<std::collections::BTreeSet<_>>(),
    );
    let entry = |number: usize| match number {
        259 => Entry::Marker { version: 3, deleted_at: UnixMillis(77) },
        _ => Entry::Row { position: Position(number as u32 ^ 1), version: number as i64 / 256 },
    };
    let entries = Vec::from_iter((0..keys.len()).map(|number| (number, entry(number))));
    let mut writer = IndexWriter::default();
    entries.iter().for_each(|&(number, entry)| writer.push(keys[number].as_bytes(), entry).unwrap());
    Record::stored("key-index")
        .envelope::<page::PageHeader>(page::FORMAT)
        .sample("index", entries, writer.finish("index".into()).0, move |bytes| {
            let (index, mut found) = (IndexReader::from_bytes(Bytes::copy_from_slice(bytes))?, Vec::new());
            index.get_all(&Vec::from_iter(keys.iter().map(|key| Key::of(key.as_bytes()))), &mut found)?;
            found.sort_by_key(|(number, _)| *number);
            Ok(found)
        })
        .check();
}

#[test]
fn page_directories() {
    Record::stored("page-directory").envelope::<crate::PageDirectory>(crate::index::DIRECTORY).check();
}

/// Parquet describes its own pages and compression, so those may change freely. What Silt relies on is recorded: the
/// Parquet type and field id of each column, the size of a block, and the table of contents.
#[test]
fn base_files() {
    use ColumnType::*;
    let decimals = [1, 9, 18, 38].map(|precision| Numeric { precision, scale: 1 });
    let others = [Boolean, SmallInt, Int, BigInt, Real, Double, Text, Bytea, Uuid, Date, Timestamp, TimestampTz];
    let types = [
        &decimals[..],
        &others,
        &[Varchar { max_chars: Some(5) }, Json, Jsonb, Time, Interval, Int.array(), AnyNumeric, AnyNumeric.array()],
    ]
    .concat();
    let mut record = Record::stored("base-file")
        .envelope::<file::TableOfContents>(file::CONTENTS)
        .constant("contents-key", file::CONTENTS_KEY)
        .constant("block-rows", BLOCK_ROWS);
    for ty in types {
        let written = FileWriter::new(&Schema::new(&[("column", ty)], 1)).unwrap().finish().unwrap();
        let footer = ParquetMetaDataReader::new().parse_and_finish(&written.bytes).unwrap();
        let mut schema = Vec::new();
        parquet::schema::printer::print_schema(&mut schema, footer.file_metadata().schema_descr().get_column_root(0));
        record = record.constant(&ty.to_string().replace([' ', ','], "_"), String::from_utf8(schema).unwrap());
    }
    record.check();
}
