use proptest::prelude::*;
use silt_core::ColumnType::{BigInt, Text};
use silt_core::catalog::Table;
use silt_core::change::Action;
use silt_core::{Class, ColumnType, Datum, Schema, TableId, Value, key, row};
use silt_sql::types::TimeZone;
use silt_txn::TxnSettings;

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
