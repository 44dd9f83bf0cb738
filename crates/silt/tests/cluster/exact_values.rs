//! The value that is stored is the value that was sent, and a load has every row of its files.

use std::sync::Arc;

use datafusion::arrow::array::{
    ArrayRef, BinaryArray, Date32Array, Decimal256Array, FixedSizeBinaryArray, Float64Array, StructArray,
    Time64NanosecondArray,
};
use datafusion::arrow::datatypes::i256;
use parquet::data_type::{DataType, FixedLenByteArrayType, Int96, Int96Type};
use parquet::file::writer::SerializedFileWriter;
use parquet::schema::parser::parse_message_type;
use tokio_postgres::Client;

use crate::bucket::{Bucket, parquet};
use crate::harness::{Cluster, error_code, rows, try_rows};

async fn start(options: &[&str]) -> (Bucket, Cluster, Client) {
    let (bucket, cluster) = Bucket::with_cluster(options).await;
    let client = cluster.client(0).await;
    (bucket, cluster, client)
}

/// Loads a file into a column `v` of this type, both from the bucket and from the disk. Returns its values, unless both fail.
async fn loaded(
    (bucket, cluster, client): &(Bucket, Cluster, Client),
    name: &str,
    ty: &str,
    file: &[u8],
) -> Option<String> {
    bucket.put(&format!("data/{name}"), file.to_vec()).await;
    std::fs::write(cluster.dir.join(name), file).unwrap();
    let mut results = Vec::new();
    for source in [format!("s3://silt/data/{name}"), cluster.dir.join(name).display().to_string()] {
        rows(client, &format!("DROP TABLE IF EXISTS t; CREATE TABLE t (v {ty})")).await;
        let is_loaded = cluster.try_silt(&["load", "t", &source]).await.status.success();
        results.push(is_loaded.then_some(rows(client, "SELECT v::text FROM t ORDER BY 1").await.join(" ")));
    }
    assert_eq!(results[0], results[1], "{name} as {ty}");
    results.remove(0)
}

/// A file of one column, in a type that Arrow's writer never uses.
fn raw_parquet<T: DataType>(column: &str, values: &[T::T]) -> Vec<u8> {
    let schema = Arc::new(parse_message_type(&format!("message m {{ required {column}; }}")).unwrap());
    let mut file = SerializedFileWriter::new(Vec::new(), schema, Arc::default()).unwrap();
    let mut group = file.next_row_group().unwrap();
    let mut column = group.next_column().unwrap().unwrap();
    column.typed::<T>().write_batch(values, None, None).unwrap();
    column.close().unwrap();
    group.close().unwrap();
    file.into_inner().unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn parquet_is_loaded_with_the_values_that_it_holds() {
    let setup = start(&["--query-nodes=1"]).await;
    let julian_days = [1_721_426, 5_373_484].map(|day| Int96::from(vec![1000, 0, day]));
    let interval = [12_u32, 2, 3500].map(u32::to_le_bytes).concat();
    let times = |nanos: i64| parquet([("v", Arc::new(Time64NanosecondArray::from(vec![nanos])))]);
    let wide = |unscaled: i128| {
        let values = Decimal256Array::from(vec![i256::from_i128(unscaled)]).with_precision_and_scale(76, 50);
        parquet([("v", Arc::new(values.unwrap()))])
    };
    let within = |values: ArrayRef| parquet([("v", Arc::new(StructArray::try_from(vec![("a", values)]).unwrap()))]);
    let sixteen = FixedSizeBinaryArray::try_from_iter([[0xab; 16]].into_iter()).unwrap();
    // pyarrow wrote it, since Arrow's writer in Rust gives pages no checksums.
    let checksummed = include_bytes!("checksummed.parquet").to_vec();
    let mut damaged = checksummed.clone();
    *damaged.iter_mut().find(|byte| **byte == b'Q').unwrap() = b'X';
    let cases = [
        ("TEXT", checksummed, Some("QQQQQQQQ a")),
        ("TEXT", damaged, None),
        (
            "TIMESTAMP",
            raw_parquet::<Int96Type>("int96 v", &julian_days),
            Some("0001-01-01 00:00:00.000001 9999-12-31 00:00:00.000001"),
        ),
        (
            "INTERVAL",
            raw_parquet::<FixedLenByteArrayType>("fixed_len_byte_array(12) v (INTERVAL)", &[interval.into()]),
            Some("1 year 2 days 00:00:03.5"),
        ),
        ("TIME", times(25 * 3600 * 1_000_000_000), None),
        ("FLOAT8", wide(100_000), Some("1e-45")),
        (
            "JSONB",
            within(Arc::new(Float64Array::from(vec![f64::INFINITY, 0.5]))),
            Some(r#"{"a": "Infinity"} {"a": 0.5}"#),
        ),
        ("JSONB", within(Arc::new(Date32Array::from(vec![i32::MAX]))), None),
        ("TEXT", parquet([("v", Arc::new(BinaryArray::from(vec![&b"ab"[..]])))]), Some("ab")),
        ("BYTEA", parquet([("v", Arc::new(sixteen))]), Some("\\xabababababababababababababababab")),
        ("TIME", times(1_000_000_001), Some("00:00:01")),
    ];
    for (ty, file, expected) in cases {
        assert_eq!(loaded(&setup, "a.parquet", ty, &file).await.as_deref(), expected, "{ty}");
    }
    rows(&setup.2, "COPY t FROM 's3://silt/data/a.parquet' (FORMAT parquet)").await;
    assert_eq!(rows(&setup.2, "SELECT count(*) FROM t WHERE v = '00:00:01'").await, ["2"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_load_of_text_has_every_row_or_fails() {
    // Objects are divided into sections of a few lines.
    let setup = start(&["--query-nodes=1", "--set=load.task_input_bytes=16"]).await;
    let array =
        "[\n{\"v\": \"a\"},\n{\"v\": \"b\"},\n{\"v\": \"c\"},\n{\"v\": \"d\"}\n]\n\n\n\n\n\n\n\n\n\n\n\n\n\n\n\n\n";
    let cases = [
        ("a.csv", "v\ra\r\"b\nc\"\rdefghijklmnopqrs\rt\r", Some("a b\nc defghijklmnopqrs t")),
        ("a.csv", "v\na\rb\rc\r", None),
        ("a.csv", "v\na\n\\.\n\"b\n\\.\n\"\nc\n", Some("\\. a b\n\\.\n c")),
        ("a.json", array, Some("a b c d")),
        ("a.json", &array[..array.find("{\"v\": \"d").unwrap()], None),
        ("a.json", "[{\"v\": 1},", None),
    ];
    for (name, text, expected) in cases {
        assert_eq!(loaded(&setup, name, "TEXT", text.as_bytes()).await.as_deref(), expected, "{text:?}");
    }
    setup.0.put("data/two dumps", "a\n\\.\nb\n\\.\n").await;
    assert_eq!(error_code(&setup.2, "COPY t FROM 's3://silt/data/two dumps'").await, "22P04");
}

#[tokio::test]
async fn dates_are_read_in_the_order_that_the_session_asks_for() {
    let cluster = Cluster::start().await;
    let client = cluster.client(0).await;
    rows(
        &client,
        "CREATE TABLE texts (s TEXT); INSERT INTO texts VALUES ('01/02/03'); CREATE TABLE t (d DATE); CHECKPOINT",
    )
    .await;
    for (style, date) in
        [("'ISO, DMY'", "2003-02-01"), ("ISO, YMD", "2001-02-03"), ("ISO", "2001-02-03"), ("US", "2003-01-02")]
    {
        rows(&client, &format!("SET DateStyle = {style}; SET TIME ZONE 'Europe/Paris'; TRUNCATE t")).await;
        rows(&client, "INSERT INTO t VALUES ('01/02/03'); INSERT INTO t SELECT s::date FROM texts").await;
        assert_eq!(rows(&client, "SELECT d FROM t WHERE d = '01/02/03'").await, [date; 2], "{style}");
        // No plan or aggregate that was kept under another style may be used, on this node or on a worker.
        for setting in ["silt.distribute = always", "silt.distribute = never", "silt.reuse_aggregates = always"] {
            let sql = format!("SET {setting}; SELECT max(s::timestamp)::date, '01/02/03'::date FROM texts");
            assert_eq!(rows(&client, &sql).await, [format!("{date}|{date}")], "{style}, {setting}");
        }
        assert_eq!(rows(&client, "SELECT '8 Jan 1999'::date, '1999-01-08'::date").await, ["1999-01-08|1999-01-08"]);
    }
    assert_eq!(rows(&client, "SET DateStyle = European; SHOW DateStyle").await, ["ISO, DMY"]);
    assert_eq!(rows(&client, "RESET DateStyle; SHOW DateStyle").await, ["ISO, MDY"]);
    assert!(try_rows(&client, "SET DateStyle = 'ISO, nonsense'").await.is_err());
    for zone in ["-03:30", "-03:30:00"] {
        let sql = format!("SET TIME ZONE '{zone}'; SELECT '2020-07-01 12:00'::timestamptz AT TIME ZONE 'UTC'");
        assert_eq!(rows(&client, &sql).await, ["2020-07-01 08:30:00"], "{zone}");
    }
}

#[tokio::test]
async fn a_written_value_does_not_depend_on_its_neighbours_or_its_route() {
    let cluster = Cluster::with(&["--query-nodes=1"]).await;
    let client = cluster.client(0).await;
    let cases = [
        (
            "k INT, a INTERVAL, v INTERVAL(0) DEFAULT '1 day 0.6 seconds'",
            "INSERT INTO t (k, a) VALUES (1, NULL), (2, '9 days')",
            "1 day 00:00:01, 1 day 00:00:01",
        ),
        (
            "k INT, v NUMERIC(12,4)",
            "INSERT INTO t SELECT * FROM (VALUES (1, 10.5), (2, '7.25'), (3, '-1234.125'::text), (4, '7.25'::numeric(3,1))) v",
            "10.5000, 7.2500, -1234.1250, 7.3000",
        ),
        (
            "k INT, v TEXT",
            "WITH x AS (SELECT 2 AS k) INSERT INTO t VALUES (1, 1), ((SELECT k FROM x), '007')",
            "1, 007",
        ),
        ("k INT, v NUMERIC(8,2)", "INSERT INTO t SELECT 1, 1.115::float8 * 3", "3.35"),
        (
            "k INT, made TIMESTAMPTZ DEFAULT now(), v INTERVAL",
            "INSERT INTO t (k) VALUES (1); UPDATE t SET v = now() + interval '1 day' - made",
            "1 day",
        ),
    ];
    let mut wrong = Vec::new();
    for (columns, write, expected) in cases {
        rows(&client, &format!("DROP TABLE IF EXISTS t; CREATE TABLE t ({columns})")).await;
        let written = try_rows(&client, write).await;
        let stored = rows(&client, "SELECT v FROM t ORDER BY k").await.join(", ");
        wrong.extend((stored != expected).then(|| format!("{write}: {written:?}, {stored}")));
    }
    assert!(wrong.is_empty(), "{wrong:#?}");
    assert_eq!(error_code(&client, "WITH d AS (DELETE FROM t RETURNING k) INSERT INTO t VALUES (1)").await, "0A000");
}

#[tokio::test(flavor = "multi_thread")]
async fn silt_load_guesses_no_type_that_changes_a_value() {
    let (bucket, cluster, client) = start(&["--query-nodes=1"]).await;
    // The last row is far from the start of the file.
    let padding = "x".repeat(5 << 20);
    let text = format!(
        "id,code,at,pad\n9007199254740993,1,2020-01-01,\n1.5,2,2020-01-01,\n2,3,2020-01-01,{padding}\n\
         9007199254740992,007,2020-01-01 10:11:12,\n"
    );
    let file = cluster.dir.join("a.csv");
    std::fs::write(&file, &text).unwrap();
    bucket.put("data/a.csv", text).await;
    for (table, source) in [("near", file.to_str().unwrap()), ("far", "s3://silt/data/a.csv")] {
        cluster.silt(&["load", table, source, "--create", "--key=id"]).await;
        assert_eq!(
            rows(&client, &format!("SELECT id::bigint, code, at FROM {table} WHERE id > 2 ORDER BY id")).await,
            ["9007199254740992|007|2020-01-01 10:11:12", "9007199254740993|1|2020-01-01 00:00:00"]
        );
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn silt_load_takes_floats_for_floats_however_many_digits_they_are_printed_with() {
    let (_bucket, cluster, client) = start(&["--query-nodes=1"]).await;
    let file = cluster.dir.join("a.csv");
    let text = "c,numpy,exact,large\n0.10000000000000001,1.000000000000000056e-01,0.1234567890123456789,6.022140759999999870e+23\n";
    std::fs::write(&file, text).unwrap();
    cluster.silt(&["load", "t", file.to_str().unwrap(), "--create"]).await;
    assert_eq!(rows(&client, "SELECT * FROM t").await, ["0.1|0.1|0.1234567890123456789|6.02214076e+23"]);
}
