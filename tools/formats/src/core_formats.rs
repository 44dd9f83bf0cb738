//! The formats of `silt-core` and `silt-host`. They are here because this crate depends on those two.

use silt_core::change::{Action, Batch, BatchBuilder, Change};
use silt_core::object::Publisher;
use silt_core::{
    Class, ColumnType, Datum, Epoch, Error, JobId, KeyHash, Lsn, Numeric, ObjectName, Schema, SchemaVersion, TableId,
    Value, key, row,
};

use crate::Record;

const COLUMNS: [(ColumnType, Datum<'static>); 9] = [
    (ColumnType::BigInt, Datum::Int(-300)),
    (ColumnType::Bytea, Datum::Bytes(b"a\0b")),
    (ColumnType::Double, Datum::Float(-1.5)),
    (ColumnType::Double, Datum::Float(2.25)),
    (ColumnType::Numeric { precision: 38, scale: 2 }, Datum::Decimal(-(1 << 100))),
    (ColumnType::Text, Datum::Bytes(b"last\0")),
    (ColumnType::Int, Datum::Null),
    (ColumnType::BigInt, Datum::Int(i64::MAX)),
    (ColumnType::Text, Datum::Null),
];
/// This many of the columns make a key, which has no nulls.
const KEY_COLUMNS: usize = 6;

#[test]
fn rows_keys_and_changes() {
    let datums = COLUMNS.map(|(_, datum)| datum);
    let values = datums.map(Datum::to_value);
    let schema = Schema::new(&COLUMNS.map(|(ty, _)| ("column", ty)), KEY_COLUMNS);
    let classes = COLUMNS.map(|(ty, _)| ty.class());
    let (mut row, mut key) = (Vec::new(), Vec::new());
    row::encode(datums.into_iter(), &mut row);
    key::encode(datums.into_iter().take(KEY_COLUMNS), &mut key);

    let actions = [
        Action::Upsert { row: b"row" },
        Action::Delete,
        Action::Merge { row: b"row", named: &[2], hint: None },
        Action::Merge { row: b"row", named: &[2], hint: Some(b"old") },
    ];
    let changes = [None, Some(-70)].map(|version| actions.map(|action| Change { key: b"k", version, action })).concat();
    let mut builder = BatchBuilder::default();
    changes.iter().for_each(|&change| builder.push(change));
    let batch = builder.finish(TableId(1), SchemaVersion::ZERO);

    let numerics = ["-12.50", "1e-300", "NaN"].map(|text| Numeric::parse(text.as_bytes()).unwrap());
    let (shown, trimmed) = (numerics.each_ref().map(Value::from), numerics.each_ref().map(Numeric::trim_scale));
    let (mut numeric_row, mut numeric_key) = (Vec::new(), Vec::new());
    row::encode(shown.iter().map(Value::as_datum), &mut numeric_row);
    key::encode(shown.iter().map(Value::as_datum), &mut numeric_key);

    Record::stored("rows-and-keys")
        .sample("row-of-numerics", shown.to_vec(), numeric_row, |bytes| {
            let mut datums = Vec::new();
            row::decode(&Schema::new(&[("column", ColumnType::AnyNumeric); 3], 1), bytes, &mut datums)?;
            Ok(datums.into_iter().map(Datum::to_value).collect())
        })
        .sample("key-of-numerics", trimmed.map(|number| number.to_string()).to_vec(), numeric_key, |bytes| {
            let text = |value: Value| match value {
                Value::Numeric(encoded) => Ok(Numeric::decode(&encoded)?.to_string()),
                other => Ok(format!("{other:?}")),
            };
            key::decode(&[Class::Numeric; 3], bytes)?.into_iter().map(text).collect()
        })
        .sample("row", values.to_vec(), row, move |bytes| {
            let mut datums = Vec::new();
            row::decode(&schema, bytes, &mut datums)?;
            Ok(datums.into_iter().map(Datum::to_value).collect())
        })
        .sample("key", values[..KEY_COLUMNS].to_vec(), key, move |bytes| key::decode(&classes[..KEY_COLUMNS], bytes))
        .sample("changes", true, batch.changes.clone(), move |bytes| {
            let batch = Batch { changes: bytes.to_vec().into(), ..batch.clone() };
            batch.starts()?;
            Ok(batch.iter().map_while(Result::ok).map(|(_, change)| change).eq(changes.iter().copied()))
        })
        // The hash takes a different path for each of these lengths.
        .constant("hashes", format!("{:x?}", [0, 3, 8, 16, 100, 200, 2000].map(|len| KeyHash::of(&vec![7; len]).0)))
        .constant("packed-hash", {
            let hashes = silt_core::change::KeyHashes::from_iter([KeyHash(0x0102)]);
            crate::to_hex(&postcard::to_stdvec(&hashes).unwrap())
        })
        .check();
}

#[test]
fn object_names() {
    let mut record = Record::stored("object-names").constant("cluster", ObjectName::cluster());
    record = record.constant("successor", ObjectName::cluster_after(2)).constant("origin", ObjectName::origin(2));
    record = record.constant("revocation", ObjectName::revocation(0xab));
    for (part, publisher) in [("job", Publisher::Job(JobId(12))), ("cut", Publisher::Checkpoint { lsn: Lsn(34) })] {
        let name = ObjectName::new(Epoch(0xab), publisher, 0xcd, 5, "pack");
        record = record.sample(part, Some(publisher), name.as_str(), |bytes| {
            Ok(ObjectName::from(&*String::from_utf8_lossy(bytes)).publisher())
        });
    }
    record.check();
}

#[test]
fn call_framing() {
    Record::sent("calls")
        .postcard::<(Option<Epoch>, ())>("call")
        .postcard::<Result<(), Error>>("outcome")
        .constant("preamble", crate::to_hex(&silt_host::rpc::PREAMBLE))
        .check();
}
