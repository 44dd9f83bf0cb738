use itertools::Itertools;
use proptest::prelude::*;
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng as _, SeedableRng};
use silt_core::ColumnType::{BigInt, Text};
use silt_core::catalog::Table;
use silt_core::change::Action;
use silt_core::{Class, ColumnDefault, ColumnType, Datum, Schema, TableId, Value, key, row};
use silt_sql::types::TimeZone;
use silt_txn::TxnSettings;
use silt_txn::values::rows::DELETED;

use super::*;

/// A row of `t (id BIGINT PRIMARY KEY, a TEXT, b TEXT)`, or a delete.
type Loaded = (i64, Option<[Option<String>; 2]>);

fn load<'a>(rest_of_statement: &str, messages: impl IntoIterator<Item = &'a [u8]>) -> Result<Vec<Loaded>> {
    let schema = Arc::new(Schema::new(&[("id", BigInt), ("a", Text), ("b", Text)], 1));
    let table = Arc::new(Table::new(TableId(1), "t".into(), schema));
    let statement = Arc::new(CopyStatement::parse(&format!("COPY t {rest_of_statement}"))?);
    let settings = TxnSettings { max_row_bytes: 1000, ..TxnSettings::default() };
    let mut loader = CopyDecoder::new(&statement, &table, &TimeZone::utc(), &settings)?;
    for message in messages {
        loader.push(message)?;
        assert!(loader.load(false)?);
    }
    assert!(loader.load(true)?);
    let batch = loader.row.writer.take_batch();
    let read = |change: Result<(_, silt_core::change::Change<'_>)>| {
        let change = change?.1;
        let mut values = Vec::new();
        let [Value::Int(id)] = key::decode(&[Class::Int], change.key)?[..] else { panic!("the key is one integer") };
        let Action::Upsert { row } = change.action else { return Ok((id, None)) };
        row::decode(&table.schema, row, &mut values)?;
        let text = |datum| if let Datum::Bytes(text) = datum { String::from_utf8(text.to_vec()).ok() } else { None };
        Ok((id, Some([text(values[1]), text(values[2])])))
    };
    batch.iter().map(read).collect()
}

/// Also checks that it makes no difference where the messages end.
fn load_whole(rest_of_statement: &str, data: &str) -> Result<Vec<Loaded>> {
    let whole = load(rest_of_statement, [data.as_bytes()]);
    assert_eq!(whole, load(rest_of_statement, data.as_bytes().chunks(1)));
    whole
}

fn upsert(id: i64, a: Option<&str>, b: Option<&str>) -> Loaded {
    (id, Some([a.map(str::to_owned), b.map(str::to_owned)]))
}

#[test]
fn text_has_escapes_nulls_and_an_end_marker() {
    let data = "1\t\\N\t\\\\N\r\n2\t\\101\\x41\\xg\\t\\\n\t\n\\.\nignored";
    let expected = vec![upsert(1, None, Some("\\N")), upsert(2, Some("AAxg\t\n"), Some(""))];
    assert_eq!(load_whole("FROM STDIN", data), Ok(expected));
}

#[test]
fn csv_tells_a_quoted_empty_string_from_null() {
    let data = "id,a,b\r\n1,,\"\"\n2,x\"y,\n\"\"z\"w,\\.";
    let expected = vec![upsert(1, None, Some("")), upsert(2, Some("xy,\n\"zw"), Some("\\."))];
    assert_eq!(load_whole("FROM STDIN (FORMAT csv, HEADER match)", data), Ok(expected));
    let forced = "FROM STDIN WITH (FORMAT 'csv', FORCE_NOT_NULL (a), FORCE_NULL (b));";
    assert_eq!(load_whole(forced, "1,,\"\"\n"), Ok(vec![upsert(1, Some(""), None)]));
    let old = "from stdin with delimiter as '|' null 'nil' csv quote '''' escape E'\\\\'";
    assert_eq!(load_whole(old, "1|nil|'\\'\\\\\\x|'\n"), Ok(vec![upsert(1, None, Some("'\\\\x|"))]));
}

#[test]
fn the_first_line_says_whether_lines_end_in_carriage_returns() {
    let expected = vec![upsert(1, Some("a"), Some("\r")), upsert(2, Some("\n"), Some("b"))];
    assert_eq!(load_whole("FROM STDIN", "1\ta\t\\\r\r2\t\\\n\tb\r"), Ok(expected.clone()));
    assert_eq!(load_whole("FROM STDIN (FORMAT csv, HEADER)", "id,a,b\r1,a,\"\r\"\r2,\"\n\",b"), Ok(expected));
    for mixed in ["1,a,b\n2,a,b\r3", "1,a,b\r2,a,b\n"] {
        assert_eq!(load_whole("FROM STDIN CSV", mixed).unwrap_err().sql_state().as_str(), "22P04");
    }
}

#[test]
fn deleted_rows_delete_their_keys() {
    let loaded = load_whole("(b, _deleted, id) FROM STDIN", "x\tf\t1\n\\N\ttrue\t1\ny\t\\N\t2\n");
    assert_eq!(loaded, Ok(vec![upsert(1, None, Some("x")), (1, None), upsert(2, None, Some("y"))]));
}

#[test]
fn errors_name_the_table_column_and_row() {
    let cases = [
        ("FROM STDIN", "1\ta\tb\n12.5\ta\tb\n", "22P02", "t.id, row 2: \"12.5\" is not a BIGINT; nothing was written"),
        ("FROM STDIN", "\\N\ta\tb\n", "23502", "t.id, row 1:"),
        ("(id, _deleted) FROM STDIN", "\\N\tt\n", "23502", "t.id, row 1:"),
        ("(id, _deleted) FROM STDIN", "1\tmaybe\n", "22P02", "t._deleted, row 1:"),
        ("FROM STDIN", "1\ta\n", "22P04", "t.b, row 1:"),
        ("FROM STDIN", "1\ta\tb\tc\n", "22P04", "t, row 1:"),
        ("FROM STDIN", "1\t\\377\tb\n", "22021", "t.a, row 1:"),
        ("FROM STDIN", &"1".repeat(6000), "54000", "t, row 1:"),
        ("FROM STDIN CSV", "1,a,\"b\n", "22P04", "t, row 1:"),
        ("FROM STDIN (FORMAT csv, HEADER match)", "id,b,a\n", "22P04", "t, row 1:"),
        ("FROM STDIN BINARY", "PGCOPY", "22P04", "t, row 1:"),
        ("(id, c) FROM STDIN", "", "42703", "column \"c\""),
        ("FROM '/etc/passwd'", "", "42501", "COPY reads only"),
        ("FROM STDIN (FORMAT csv, SKIP 1)", "", "0A000", "in this COPY"),
        (&format!("FROM STDIN (FILE '{}')", "a=b/".repeat(2000)), "", "0A000", "the COPY option file"),
        (&format!("FROM STDIN (FORMAT binary, FILE 'a', TYPES ('INT{}'))", "[]".repeat(99)), "", "0A000", "so long"),
        ("FROM STDIN (FORMAT binary, FILE 'a', TYPES ('INT'))", "", "22P04", "t, row 1:"),
        ("FROM STDIN (FORMAT csv, FILE 'a')", "1,a,b\n\n2,\"b\n", "22P04", "t, row 3:"),
        ("FROM STDIN (ON_ERROR ignore)", "", "0A000", "in this COPY"),
    ];
    for (statement, data, code, start) in cases {
        let error = load_whole(statement, data).unwrap_err();
        assert!(error.sql_state().as_str() == code && error.message.starts_with(start), "{statement}: {error:?}");
    }
}

const FORMATS: [&str; 4] = ["text", "csv", "csv, ESCAPE '\\'", "binary"];

fn spell(format: &str, rows: &[(i64, [Option<String>; 2])]) -> Vec<u8> {
    let field = |text: &Option<String>| match (format, text) {
        ("binary", None) => vec![0xff; 4],
        ("binary", Some(text)) => [&(text.len() as u32).to_be_bytes(), text.as_bytes()].concat(),
        ("text", None) => b"\t\\N".to_vec(),
        ("text", Some(text)) => {
            format!("\t{}", text.replace('\\', "\\\\").replace('\n', "\\n").replace('\r', "\\r").replace('\t', "\\t"))
                .into()
        }
        (_, None) => b",".to_vec(),
        ("csv", Some(text)) => format!(",\"{}\"", text.replace('"', "\"\"")).into(),
        (_, Some(text)) => format!(",\"{}\"", text.replace('\\', "\\\\").replace('"', "\\\"")).into(),
    };
    let row = |(id, [a, b]): &(i64, [Option<String>; 2])| match format {
        "binary" => [vec![0, 3, 0, 0, 0, 8], id.to_be_bytes().to_vec(), field(a), field(b)].concat(),
        _ => [id.to_string().into(), field(a), field(b), b"\n".to_vec()].concat(),
    };
    let rows: Vec<u8> = rows.iter().flat_map(row).collect();
    if format == "binary" { [b"PGCOPY\n\xff\r\n\0\0\0\0\0\0\0\0\x01x", &rows[..], b"\xff\xff"].concat() } else { rows }
}

fn rows() -> impl Strategy<Value = Vec<(i64, [Option<String>; 2])>> {
    prop::collection::vec((any::<i64>(), prop::array::uniform2(prop::option::of("[aN.é,\"\\\\\t\r\n]{0,20}"))), 0..8)
}

proptest! {
    #[test]
    fn rows_come_back_wherever_messages_end(format in prop::sample::select(&FORMATS[..]), rows in rows(), size in 1_usize..40) {
        let loaded = load(&format!("FROM STDIN (FORMAT {format})"), spell(format, &rows).chunks(size));
        prop_assert_eq!(loaded, Ok(rows.into_iter().map(|(id, row)| (id, Some(row))).collect()));
    }
}

/// The first byte picks the format.
#[test]
fn fuzz_copy_data() {
    let rows = [(-7, [Some("é,\"\\\t\n.".to_owned()), None]), (1 << 40, [Some(String::new()), Some("N".into())])];
    let examples = (0..).zip(FORMATS).map(|(index, format)| [vec![index], spell(format, &rows)].concat());
    silt_fuzz::fuzz(&Vec::from_iter(examples), |input| {
        let Some((&format, data)) = input.split_first().filter(|_| input.len() < 1000) else { return };
        let statement = format!("FROM STDIN (FORMAT {})", FORMATS[usize::from(format) % FORMATS.len()]);
        assert_eq!(load(&statement, data.chunks(3)), load(&statement, [data]));
    });
}

const JSON_ROWS: &str = r#"[{"id": -7, "a": "\u00e9\"", "B": {"x": [1e3]}},
    {"b": null, "id": "8", "a": 1.50e+1}]"#;

#[test]
fn json_members_are_matched_by_name_and_keep_their_digits() {
    let text = |text: &str| Some(text.to_owned());
    let expected = vec![(-7, Some([text("é\""), text(r#"{"x": [1e3]}"#)])), (8, Some([text("1.50e+1"), None]))];
    assert_eq!(load("FROM STDIN (FORMAT json)", JSON_ROWS.as_bytes().chunks(1)), Ok(expected));
    let code = |columns: &str, data: &str| {
        let loaded = load(&format!("{columns} FROM STDIN (FORMAT json)"), [data.as_bytes()]);
        loaded.err().map(|error| error.sql_state().as_str().to_owned()).unwrap_or_default()
    };
    assert_eq!([code("", r#"{"id": 1, "c": 2}"#), code("(id)", r#"{"id": 1, "c": 2}"#)], ["42703", ""]);
    assert_eq!([code("", r#"{"id": 1"#), code("", "1"), code("", r#"{"a": "x"}"#)], ["22P04", "22P04", "23502"]);
}

#[test]
fn fuzz_copy_json() {
    silt_fuzz::fuzz(&[JSON_ROWS.into()], |input| {
        let Some(input) = Some(input).filter(|input| input.len() < 1000) else { return };
        assert_eq!(
            load("FROM STDIN (FORMAT json)", input.chunks(3)).ok(),
            load("FROM STDIN (FORMAT json)", [input]).ok()
        );
    });
}

fn field() -> impl Strategy<Value = Vec<u8>> {
    let odd = [
        &b"\\N"[..],
        b"\\",
        b"\\.",
        b"\"",
        b"\"\"",
        b"\r",
        b"\n",
        b"\0",
        b"\xff",
        b"\xc3\xbc",
        b" ",
        b"-",
        b":",
        b"/",
        b",",
        b"\t",
    ];
    let piece = prop_oneof![
        20 => "[0-9]{1,2}".prop_map(String::into_bytes),
        3 => "[0-9]{1,17}|[a-z]{0,70}".prop_map(String::into_bytes),
        1 => prop::sample::select(odd.map(<[u8]>::to_vec).to_vec()),
    ];
    prop_oneof![8 => prop::collection::vec(piece, 1..3).prop_map(|pieces| pieces.concat()), 1 => Just(b"\\N".to_vec())]
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(5000))]
    #[test]
    fn a_plain_line_is_read_as_any_other(
        lines in prop::collection::vec((prop::collection::vec(field(), 4), prop::sample::select(vec!["\n", "\r\n"])), 1..4),
        options in prop::sample::select(vec!["text", "text, NULL '1'", "csv", "csv, NULL '\\N'", "csv, QUOTE '\\'"]),
        first in prop::sample::select(vec![BigInt, Text]),
        second in prop::sample::select(vec![BigInt, ColumnType::Int, ColumnType::SmallInt, Text]),
    ) {
        let schema = Arc::new(Schema::new(&[("k", first), ("a", Text), ("b", second), ("c", Text)], 1));
        let table = Arc::new(Table::new(TableId(1), "t".into(), schema));
        let statement = Arc::new(CopyStatement::parse(&format!("COPY t FROM STDIN (FORMAT {options})")).unwrap());
        let line = |(fields, end): &(Vec<Vec<u8>>, &str)| [&fields.join(&statement.options.delimiter), end.as_bytes()].concat();
        let [scanned, by_field] = [false, true].map(|is_by_field| {
            let mut loader = CopyDecoder::new(&statement, &table, &TimeZone::utc(), &TxnSettings::default()).unwrap();
            if is_by_field {
                loader.read_by_field();
            }
            loader.push(&Vec::from_iter(lines.iter().flat_map(line))).unwrap();
            (loader.load(true), loader.row.writer.take_batch())
        });
        prop_assert_eq!(scanned, by_field);
    }
}

/// A table of four columns, a statement that loads it, and lines that are mostly right for both.
fn random_load(random: &mut SmallRng) -> (Arc<Table>, Arc<CopyStatement>, Vec<u8>) {
    use ColumnType::{AnyNumeric, Boolean, Double, Int, SmallInt, Timestamp, Uuid, Varchar};
    let spellings: [(ColumnType, &[&str]); 11] = [
        (BigInt, &["0", "7", "-12", "1234567890123", "9223372036854775807"]),
        (Int, &["3", "007", "+5", "2147483647"]),
        (SmallInt, &["1", "32767"]),
        (Text, &["", "paid", "\u{fc}ber", "f", "a long text that goes on past the end of the first block of its line"]),
        (Varchar { max_chars: Some(3) }, &["ab", "abc  "]),
        (ColumnType::BPCHAR, &["a", "b"]),
        (Double, &["0", "-0", "1.5"]),
        (AnyNumeric, &["1.50", "1e40"]),
        (Boolean, &["t", "no"]),
        (Timestamp, &["2027-01-04 10:22:55.25", "infinity"]),
        (Uuid, &["a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11"]),
    ];
    let odd = ["x", "a ", "2147483648", "a\\tb", "\"q\"", "\\.", "\r", "\0", "a\tb,c", &"y".repeat(300)];
    let kinds = [(); 4].map(|()| *spellings.choose(random).unwrap());
    let names = ["a", "b", "c", "d", DELETED];
    let mut schema = Schema::new(&Vec::from_iter(names.into_iter().zip(kinds.map(|(ty, _)| ty))), 0);
    let mut ids = Vec::from_iter(schema.columns.iter().map(|column| column.id));
    ids.shuffle(random);
    schema.key = ids[..random.random_range(1..3)].to_vec();
    for column in &mut schema.columns {
        if column.ty == BigInt && random.random() {
            schema.version_column = Some(column.id);
        }
        column.nullable =
            !schema.key.contains(&column.id) && schema.version_column != Some(column.id) && random.random();
        column.second_digits = (column.ty == Timestamp && random.random_bool(0.2)).then_some(0);
        if column.ty == Int && random.random() {
            column.default = ColumnDefault::Constant(Value::Int(9));
        }
    }
    let mut fields = Vec::from_iter((0..5).filter(|&field| field == 0 || random.random_bool(0.9)));
    fields.shuffle(random);
    let options =
        ["text", "text", "csv", "csv, NULL '\\N'", "csv, HEADER", "csv, FORCE_NOT_NULL (a)"].choose(random).unwrap();
    let listed = fields.iter().map(|&field| names[field]).join(", ");
    let statement = CopyStatement::parse(&format!("COPY t ({listed}) FROM STDIN (FORMAT {options})")).unwrap();
    let mut data = Vec::new();
    for _ in 0..random.random_range(0..8) {
        let line = fields.iter().map(|&field| match (random.random_range(0..100), kinds.get(field)) {
            (0..2, _) => *odd.choose(random).unwrap(),
            (2..8, _) => &statement.options.null[..],
            (_, Some((_, texts))) => *texts.choose(random).unwrap(),
            (_, None) => *["f", "f", "t", "true", "0"].choose(random).unwrap(),
        });
        data.extend(Vec::from_iter(line).join(&char::from(statement.options.delimiter).to_string()).bytes());
        data.extend(["\n", "\n", "\n", "\n", "\r\n"].choose(random).unwrap().bytes());
    }
    data.truncate(data.len().saturating_sub(random.random_bool(0.1).into()));
    (Arc::new(Table::new(TableId(1), "t".into(), Arc::new(schema))), Arc::new(statement), data)
}

#[test]
fn a_direct_load_gives_the_changes_and_the_errors_of_the_decoder() {
    let (zone, mut direct_rows) = (TimeZone::utc(), 0);
    let settings = TxnSettings { max_row_bytes: 300, batch_bytes: 150, ..TxnSettings::default() };
    for seed in 0..20_000 {
        let random = &mut SmallRng::seed_from_u64(seed);
        let (table, statement, data) = random_load(random);
        let size_bytes = *[1, 7, 60, 10_000].choose(random).unwrap();
        let mut load = |may_be_direct: bool| {
            let (mut decoder, mut batches) = (CopyDecoder::new(&statement, &table, &zone, &settings)?, Vec::new());
            let mut rest = data.clone();
            if let Some(plan) = statement.plan_for(&decoder.row).filter(|_| may_be_direct) {
                let (mut direct, mut messages) = (DirectLoader::new(plan), data.chunks(size_bytes));
                let mut message = &[][..];
                loop {
                    match direct.load(&mut message, &zone, &settings) {
                        DirectStop::IsFull => batches.push(direct.take_batch(&table)),
                        DirectStop::NeedsData if messages.len() > 0 => message = messages.next().unwrap(),
                        DirectStop::NeedsData | DirectStop::NotPlain => break,
                    }
                }
                rest = message.iter().chain(messages.flatten()).copied().collect();
                batches.push(direct.take_batch(&table));
                decoder.follow(&direct)?;
                direct_rows += direct.rows;
            } else {
                decoder.read_by_field();
            }
            decoder.push(&rest)?;
            while !decoder.load(true)? {
                batches.push(decoder.row.writer.take_batch());
            }
            batches.push(decoder.row.writer.take_batch());
            let hashes = Vec::from_iter(batches.iter().flat_map(|batch| batch.hashes.iter()));
            Result::<_>::Ok((hashes, Vec::from_iter(batches.into_iter().flat_map(|batch| batch.changes))))
        };
        assert_eq!(load(true), load(false), "seed {seed}: {}", String::from_utf8_lossy(&data));
    }
    assert!(direct_rows > 5000, "{direct_rows}");
}

#[test]
fn a_plan_serves_only_the_schema_that_it_was_made_for() {
    let statement = Arc::new(CopyStatement::parse("COPY t FROM STDIN").unwrap());
    let [first, second] = [BigInt, Text].map(|ty| Arc::new(Schema::new(&[("id", ty)], 1)));
    let table = Arc::new(Table::new(TableId(1), "t".into(), first.clone()));
    statement.plan_for(&CopyDecoder::new(&statement, &table, &TimeZone::utc(), &TxnSettings::default()).unwrap().row);
    assert!(statement.direct_plan(&first).is_some() && statement.direct_plan(&second).is_none());
}

#[test]
fn fuzz_copy_statement() {
    let examples = [
        "(id, \"a\") FROM STDIN (FORMAT csv, FORCE_NULL (a), QUOTE E'\\'')",
        "from stdin with csv null 'x';",
        "FROM STDIN (FORMAT csv, FILE 'b=1/a', DETECT, HEADER, SKIP 0, QUOTE '', ENCODING 'latin1', DATE_ORDER dmy)",
        "FROM STDIN (FORMAT binary, FILE 'a', TYPES ('INT', 'DATE[]', 'NUMERIC(9,2)'))",
        "FROM 's3://b/c/' (FORMAT json)",
    ];
    silt_fuzz::fuzz(&examples.map(Vec::from), |input| drop(load(&String::from_utf8_lossy(input), [&b"1,a\n"[..]])));
}

/// `cargo test --release -p silt-server --lib rows_a_second -- --ignored --nocapture`
#[test]
#[ignore = "a measurement"]
fn rows_a_second() {
    use ColumnType::{Int, Timestamp};
    let types = [[BigInt, Int, BigInt, Int, Int], [Text; 5], [Int, BigInt, BigInt, Text, Text]].concat();
    let columns: Vec<_> = types.into_iter().chain([Text, Timestamp, Timestamp, BigInt]).map(|ty| ("", ty)).collect();
    let schema = Arc::new(Schema::new(&columns, 1));
    let table = Arc::new(Table::new(TableId(1), "orders".into(), schema));
    let line = |id: u64| {
        let hash = silt_core::KeyHash::of(&id.to_le_bytes()).0;
        let pick = |shift: u32, words: &[&'static str]| words[(hash >> shift) as usize % words.len()];
        format!(
            "{id}\t{}\t{}\t{}\t{}\tDE\t{}\t{}\tEUR\t{}\t{}\t{}\t0\t{}\t{} Lantern Street, Apartment 12, Springfield, Northern Province\t\
             {hash:016x}{hash:016x}\t2027-01-04 10:22:55.{:06}\t2027-01-04 11:22:55.{:06}\t{}\n",
            hash % 800,
            hash % 1_000_000,
            hash % 199,
            hash % 20_011,
            pick(8, &["pc", "android", "playstation"]),
            pick(16, &["card", "wallet", "gift_card"]),
            pick(24, &["paid", "created", "delivered"]),
            hash % 11,
            hash % 5003,
            pick(32, &["\\N", "\\N", "\\N", "\\N", "WINTER-042"]),
            hash % 1999,
            hash % 999_983,
            hash % 999_979,
            hash >> 33
        )
    };
    const ROWS: u64 = 20_000;
    let data: String = (100_000_000..100_000_000 + ROWS).map(line).collect();
    for format in ["text", "csv, DELIMITER E'\\t', NULL '\\N'"] {
        let statement = Arc::new(CopyStatement::parse(&format!("COPY orders FROM STDIN (FORMAT {format})")).unwrap());
        let time_one = |_| {
            let began = std::time::Instant::now();
            let mut loader = CopyDecoder::new(&statement, &table, &TimeZone::utc(), &TxnSettings::default()).unwrap();
            for message in data.as_bytes().chunks(64 << 10) {
                loader.push(message).unwrap();
                while !loader.load(false).unwrap() {
                    std::hint::black_box(loader.row.writer.take_batch());
                }
            }
            began.elapsed()
        };
        let best = (0..200).map(time_one).min().unwrap();
        println!("{format}: {:.0} rows/s, {} bytes a row", ROWS as f64 / best.as_secs_f64(), data.len() as u64 / ROWS);
    }
}
