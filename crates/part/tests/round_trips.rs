//! Whatever form a column takes, and by whatever road, its values come back the same and within its bounds.

use proptest::prelude::*;
use silt_core::{Class, ColumnId, ColumnType, Datum, KeyHash, Numeric, Schema, Value};
use silt_part::vector::Values;
use silt_part::vector::composite::push_item;
use silt_part::{BLOCK_ROWS, Bounds, FileLayout, FileWriter, PageDirectory, Vector, VectorBuilder};

fn number(text: &str) -> Value {
    Value::from(&Numeric::parse(text.as_bytes()).unwrap())
}

fn value(ty: ColumnType) -> BoxedStrategy<Value> {
    let bytes = |bytes: Vec<u8>| Value::Bytes(bytes.into());
    match ty {
        ColumnType::Boolean => (0..2_i64).prop_map(Value::Int).boxed(),
        ColumnType::SmallInt => any::<i16>().prop_map(|int| Value::Int(int.into())).boxed(),
        ColumnType::Int | ColumnType::Date => any::<i32>().prop_map(|int| Value::Int(int.into())).boxed(),
        ColumnType::Real => prop::num::f32::ANY.prop_map(|real| Value::Float(real.into())).boxed(),
        ColumnType::Double => prop::num::f64::ANY.prop_map(Value::Float).boxed(),
        ColumnType::Numeric { precision, .. } => {
            let limit = 10_i128.pow(precision.into());
            (1 - limit..limit).prop_map(Value::Decimal).boxed()
        }
        ColumnType::AnyNumeric => prop_oneof![
            20 => "-?[0-9]{1,6}\\.[0-9]{2}",
            10 => "-?[0-9]{1,6}(\\.[0-9]{0,4})?",
            1 => "-?[0-9]{1,30}\\.[0-9]{0,30}(e-?[0-9]{1,3})?",
            1 => "NaN|-?Infinity|0e-[0-9]{1,2}|1e-[0-9]{2}|-?922337203685477580[789]",
        ]
        .prop_map(|text| number(&text))
        .boxed(),
        ColumnType::Array(item) => prop::collection::vec(prop::option::of(value(item.into())), 0..4)
            .prop_map(move |items| {
                let mut array = Vec::new();
                items.iter().for_each(|item| push_item(item.as_ref().map_or(Datum::Null, Value::as_datum), &mut array));
                bytes(array)
            })
            .boxed(),
        ColumnType::Text => prop_oneof!["[ab]{0,2}", ".{0,40}"].prop_map(move |text| bytes(text.into())).boxed(),
        ColumnType::Bytea => any::<Vec<u8>>().prop_map(bytes).boxed(),
        ColumnType::Uuid => any::<[u8; 16]>().prop_map(move |uuid| bytes(uuid.into())).boxed(),
        ColumnType::Timestamp => (0..64, any::<i64>()).prop_map(|(shift, int)| Value::Int(int >> shift)).boxed(),
        _ => prop_oneof![Just(i64::MIN), Just(i64::MAX), any::<i64>()].prop_map(Value::Int).boxed(),
    }
}

fn column() -> impl Strategy<Value = (ColumnType, Vec<Value>)> {
    use ColumnType::*;
    let numerics = [1, 9, 18, 38].map(|precision| Numeric { precision, scale: 1 });
    let others = [Boolean, SmallInt, Int, BigInt, Real, Double, Text, Text, Bytea, Uuid, Date, Timestamp, TimestampTz];
    let types = prop::sample::select([&numerics[..], &others, &[AnyNumeric, AnyNumeric, AnyNumeric.array()]].concat());
    (types, prop::sample::select(vec![0.001, 0.5, 0.999])).prop_flat_map(|(ty, present)| {
        let value = prop::option::weighted(present, value(ty)).prop_map(|value| value.unwrap_or(Value::Null));
        (Just(ty), prop_oneof![prop::collection::vec(value.clone(), 1..5), prop::collection::vec(value, 1..700)])
    })
}

fn holds(vector: &Vector, values: &[Value]) -> bool {
    vector.len() == values.len() && vector.iter().zip(values).all(|(a, b)| a.is_same(b.as_datum()))
}

fn bounded(bounds: &Bounds, values: &[Value]) -> bool {
    let present = || values.iter().map(Value::as_datum).filter(|datum| !datum.is_null());
    bounds.nulls as usize == values.len() - present().count()
        && (bounds.min == Value::Null || present().all(|datum| bounds.min.as_datum().total_cmp(datum).is_le()))
        && (bounds.max == Value::Null || present().all(|datum| bounds.max.as_datum().total_cmp(datum).is_ge()))
}

/// Reads a column a page at a time, with nothing but the directory. Damage to a page or its dictionary must be noticed.
fn assert_pages_hold(file: &[u8], directory: &PageDirectory, column: ColumnId, expected: &Vector) {
    let directory = PageDirectory::decode(&directory.encode()).unwrap();
    let pages = directory.column(column).unwrap();
    let read = |range: &std::ops::Range<u64>| file[range.start as usize..range.end as usize].to_vec();
    let mut row = 0;
    while row < expected.len() as u32 {
        let location = pages.page_of(row).unwrap();
        let intact = [read(&location.dictionary_bytes), read(&location.bytes)];
        let page = pages.decode(&location, &intact[0], &intact[1]).unwrap();
        let values = location.rows.clone().map(|row| expected.get(row as usize).to_value());
        assert!(holds(&page, &Vec::from_iter(values)), "rows {:?}", location.rows);
        for part in [0, 1] {
            let mut damaged = intact.clone();
            let Some(last) = damaged[part].last_mut() else { continue };
            *last ^= 1;
            assert!(pages.decode(&location, &damaged[0], &damaged[1]).is_err());
        }
        row = location.rows.end;
    }
    assert!(pages.page_of(row).is_err());
}

fn through_a_file(ty: ColumnType, vector: Vector) -> (Vector, Bounds) {
    let mut writer = FileWriter::new(&Schema::new(&[("a.b", ty)], 0)).unwrap();
    let directory = writer.write_block(std::slice::from_ref(&vector)).unwrap();
    let file = writer.finish().unwrap();
    assert_pages_hold(&file.bytes, &directory, ColumnId(1), &vector);
    let layout = FileLayout::parse(file.bytes.slice(file.footer.start as usize..), file.footer_checksum).unwrap();
    let range = layout.byte_range(0, ColumnId(1)).unwrap();
    let vector = layout.decode(0, ColumnId(1), file.bytes.slice(range.start as usize..range.end as usize)).unwrap();
    (vector, layout.bounds(0, ColumnId(1)).unwrap().clone())
}

proptest! {
    #[test]
    fn a_vector_survives_every_form((ty, values) in column(), cut: prop::sample::Index) {
        let mut builder = VectorBuilder::new(ty.class());
        values.iter().for_each(|value| builder.push(value.as_datum()));
        let vector = builder.finish();
        prop_assert!(holds(&vector, &values));
        prop_assert!(bounded(&vector.bounds(), &values) && bounded(&builder.bounds(), &values));
        prop_assert!(holds(&Vector::decode(&vector.to_bytes()).unwrap(), &values));
        let array = vector.to_arrow(ty).unwrap();
        array.to_data().validate_full().unwrap();
        prop_assert!(holds(&Vector::from_arrow(&array).unwrap(), &values));

        let cut = cut.index(values.len());
        let (head, tail) = (builder.slice(0..cut), builder.slice(cut..values.len()));
        let joined = Vector::concat(&[&head, &tail]);
        prop_assert!(holds(&Vector::decode(&joined.to_bytes()).unwrap(), &values) && bounded(&joined.bounds(), &values));
        let mut bounds = head.bounds();
        bounds.include(&tail.bounds());
        prop_assert!(bounded(&bounds, &values));

        let rows: Vec<u32> = (0..cut as u32).rev().step_by(2).collect();
        let picked: Vec<_> = rows.iter().map(|&row| values[row as usize].clone()).collect();
        prop_assert!(holds(&vector.take(&rows), &picked));
        let encoded = vector.to_bytes();
        let in_place = Vector::decode_rows(encoded.len(), &rows, |bytes, out| encoded.get(bytes).map(|it| out.extend(it)));
        prop_assert!(holds(&in_place.unwrap(), &picked));
        prop_assert!(holds(&Vector::from_arrow(&vector.to_arrow_at(ty, &rows).unwrap()).unwrap(), &picked));

        let constant = Vector::constant(ty.class(), values[0].as_datum(), 3);
        prop_assert!(holds(&Vector::from_arrow(&constant.to_arrow(ty).unwrap()).unwrap(), &vec![values[0].clone(); 3]));
    }

    #[test]
    fn a_vector_survives_a_file((ty, values) in column()) {
        let (vector, bounds) = through_a_file(ty, Vector::from_datums(ty.class(), values.iter().map(Value::as_datum)));
        prop_assert!(holds(&Vector::decode(&vector.to_bytes()).unwrap(), &values));
        prop_assert!(bounded(&bounds, &values));
    }
}

/// Whole blocks: text of many pages, compressed or not, and words that stop fitting a growing column's dictionary.
#[test]
fn long_columns_of_text_survive_a_builder_and_a_file() {
    let digest =
        |row: u32| format!("{:016x}{:016x}", KeyHash::of(&row.to_le_bytes()).0, KeyHash::of(&row.to_be_bytes()).0);
    let texts: [&dyn Fn(u32) -> String; 4] =
        [&digest, &|row| format!("{row}, a street with a long name"), &|row| (row / 16).to_string(), &|row| {
            "w".repeat(row as usize / 4000)
        }];
    for (text, nulls_one_in) in texts.into_iter().flat_map(|text| [(text, 7), (text, u32::MAX)]) {
        let value = |row| if (row + 1) % nulls_one_in == 0 { Value::Null } else { Value::Bytes(text(row).into()) };
        let values = Vec::from_iter((0..BLOCK_ROWS).map(value));
        let vector = Vector::from_datums(Class::Bytes, values.iter().map(Value::as_datum));
        assert!(holds(&vector, &values) && bounded(&vector.bounds(), &values));
        assert!(holds(&through_a_file(ColumnType::Text, vector).0, &values));
    }
}

/// Whole pages of nulls and of empty texts, and one value that is longer than a page.
fn uneven_texts() -> Vector {
    let texts = Vec::from_iter((0..BLOCK_ROWS).map(|row| match row {
        ..9000 => Some(format!("{:016x}", KeyHash::of(&row.to_le_bytes()).0)),
        9000..30_000 => None,
        30_000..50_000 => Some(String::new()),
        50_000 => Some("long ".repeat(60_000)),
        _ => Some(format!("{row} Straße {}", row % 89)),
    }));
    Vector::from_datums(
        Class::Bytes,
        texts.iter().map(|it| it.as_ref().map_or(Datum::Null, |it| Datum::Bytes(it.as_bytes()))),
    )
}

#[test]
fn texts_of_very_different_lengths_survive_a_file() {
    assert!(matches!(uneven_texts().values(), Values::Strings(_)));
    assert_eq!(through_a_file(ColumnType::Text, uneven_texts()).0, uneven_texts());
}

/// A lost file is made again in the version that wrote it, so these figures must never change.
#[test]
fn each_data_version_gives_its_own_bytes() {
    let ints = Vector::from_datums(Class::Int, (0..i64::from(BLOCK_ROWS)).map(|row| Datum::Int(row * row % 1000)));
    let vectors = [ints, uneven_texts()];
    let written = |version| {
        let mut writer = FileWriter::new(&Schema::new(&[("a", ColumnType::Int), ("b", ColumnType::Text)], 1)).unwrap();
        let directory = writer.append(writer.encoder().as_of(version).encode(&vectors).unwrap()).unwrap();
        let (directory, file) =
            silt_core::version::writing_as(version, || (directory.encode(), writer.finish().unwrap()));
        assert_pages_hold(&file.bytes, &PageDirectory::decode(&directory).unwrap(), ColumnId(2), &vectors[1]);
        (file.footer.start, KeyHash::of(&file.bytes[..file.footer.start as usize]).0, KeyHash::of(&directory).0)
    };
    assert_eq!(
        [17, 18].map(written),
        [(919_612, 12680196368533756957, 3487655044929952147), (156_987, 4404388148177535404, 8189233609661643987)]
    );
}

#[test]
fn a_file_of_several_blocks_is_streamed_and_checked() {
    use ColumnType::{BigInt, Double, Int, Text};
    let schema = Schema::new(&[("id", BigInt), ("word", Text), ("sparse", Int), ("few", Double), ("many", Double)], 1);
    let block = |rows: std::ops::Range<u32>| {
        let words: Vec<_> = rows.clone().map(|row| format!("a rather long word {}", row / 4)).collect();
        [
            Vector::from_datums(Class::Int, rows.clone().map(|row| Datum::Int(row.into()))),
            Vector::from_datums(Class::Bytes, words.iter().map(|word| Datum::Bytes(word.as_bytes()))),
            // Its first page has nothing but nulls.
            Vector::from_datums(
                Class::Int,
                rows.clone().map(|row| if row < 20_000 || row % 3 == 0 { Datum::Null } else { Datum::Int(row.into()) }),
            ),
            // The library keeps a dictionary for the first of these, and gives up on it for the second.
            Vector::from_datums(Class::Float, rows.clone().map(|row| Datum::Float((row % 10).into()))),
            Vector::from_datums(Class::Float, rows.map(|row| Datum::Float(row.into()))),
        ]
    };
    let blocks = [block(0..BLOCK_ROWS), block(BLOCK_ROWS..BLOCK_ROWS + 10)];
    let (mut writer, mut object) = (FileWriter::new(&schema).unwrap(), Vec::new());
    let mut directories = Vec::new();
    for block in &blocks {
        object.extend(writer.take_bytes());
        directories.push(writer.write_block(block).unwrap());
    }
    let file = writer.finish().unwrap();
    object.extend(&file.bytes);
    assert_eq!((file.rows, file.footer.end), (BLOCK_ROWS + 10, object.len() as u64));
    assert_eq!((&file.columns[0].min, &file.columns[0].max), (&Value::Int(0), &Value::Int(65_545)));

    let read = |range: std::ops::Range<u64>| object[range.start as usize..range.end as usize].to_vec();
    assert!(FileLayout::parse(read(file.footer.clone()).into(), !file.footer_checksum).is_err());
    let layout = FileLayout::parse(read(file.footer).into(), file.footer_checksum).unwrap();
    for (block, vectors) in (0..).zip(&blocks) {
        for (column, vector) in schema.columns.iter().zip(vectors) {
            assert_pages_hold(&object, &directories[block as usize], column.id, vector);
            let mut bytes = read(layout.byte_range(block, column.id).unwrap());
            assert_eq!(&layout.decode(block, column.id, bytes.clone().into()).unwrap(), vector);
            *bytes.last_mut().unwrap() ^= 1;
            assert!(layout.decode(block, column.id, bytes.into()).is_err());
        }
    }
}

/// Sums add the codes, so money must stay in narrow ones however it is spelled, and beside a few odd values.
#[test]
fn plain_numerics_of_money_are_narrow_codes() {
    let money = |row: u32| match row % 1000 {
        0 => "NaN".to_owned(),
        1 => "0.30000000000000004441".to_owned(),
        2 => "1e-17".to_owned(),
        _ => format!("{}", f64::from(row % 60_000) / 100.0 + 100.0).chars().take(6).collect(),
    };
    let values = Vec::from_iter((0..BLOCK_ROWS).map(|row| number(&money(row))));
    let built = Vector::from_datums(Class::Numeric, values.iter().map(Value::as_datum));
    let (read, _) = through_a_file(ColumnType::AnyNumeric, built.clone());
    for vector in [built, read] {
        let Values::Numerics(numerics) = vector.values() else { panic!("it has no codes") };
        assert_eq!((numerics.scale, numerics.exceptions.as_ref().map(|it| it.rows.len())), (2, Some(198)));
        assert!(holds(&vector, &values) && vector.size_bytes() < 4 * BLOCK_ROWS as usize);
    }
}

#[test]
fn a_number_with_a_long_text_stays_small_in_a_file() {
    let values = Vec::from_iter((1..1000).map(|row| number(&format!("{row}e2000"))));
    let vector = Vector::from_datums(Class::Numeric, values.iter().map(Value::as_datum));
    let schema = Schema::new(&[("column", ColumnType::AnyNumeric)], 1);
    let mut writer = FileWriter::new(&schema).unwrap();
    writer.write_block(std::slice::from_ref(&vector)).unwrap();
    let file = writer.finish().unwrap();
    let layout = FileLayout::parse(file.bytes.slice(file.footer.start as usize..), file.footer_checksum).unwrap();
    assert!(layout.uncompressed_bytes(0, schema.columns[0].id) < Some(50_000));
    assert!(holds(&through_a_file(ColumnType::AnyNumeric, vector).0, &values));
}
