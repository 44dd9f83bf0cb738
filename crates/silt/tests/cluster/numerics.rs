//! Plain `NUMERIC` on the roads that an `.slt` file cannot take: binary forms, files of many pages, buckets and lost disks.

use std::collections::BTreeMap;

use bytes::Bytes;
use futures::{SinkExt, TryStreamExt};
use silt_core::Numeric;
use tokio_postgres::Client;
use tokio_postgres::types::{FromSql, IsNull, ToSql, Type, to_sql_checked};

use crate::bucket::{Bucket, TINY_LOADS};
use crate::harness::{Cluster, error_code, rows, rows_with_retry};
use crate::tpch::duckdb;

/// Mostly money, spelled with few places or with many, and now and then a number that no code holds.
fn amount(seed: u64) -> String {
    let cents = seed.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 44;
    match seed % 200 {
        0 => "NaN".into(),
        1 => "-Infinity".into(),
        2 => format!("{}.{cents}0", "7".repeat(1 + seed as usize % 1100)),
        3 => format!("{}{}", cents + 1, "0".repeat(300)),
        4..30 => format!("-{}", cents + 1),
        30..40 => format!("{}.{:02}00", cents / 100, cents % 100),
        _ => format!("{}.{:02}", cents / 100, cents % 100),
    }
}

fn number(text: &str) -> Numeric {
    Numeric::parse(text.as_bytes()).unwrap()
}

async fn copy_in(client: &Client, statement: &str, data: impl Into<Bytes>) {
    let mut sink = Box::pin(client.copy_in::<_, Bytes>(statement).await.unwrap());
    sink.send(data.into()).await.unwrap();
    sink.as_mut().finish().await.unwrap();
}

/// The rows of `t`, as they were last written.
#[derive(Default)]
struct Model(BTreeMap<Numeric, (String, String)>);

impl Model {
    /// Each round spells its keys with another scale, replaces some of the earlier rows, and deletes some.
    async fn write(&mut self, client: &Client, round: u64) {
        let mut lines = String::new();
        for index in (0..30_000).filter(|index| index % (round + 1) == 0) {
            let key = format!("{}.{}{}", index / 10, index % 10, "0".repeat(round as usize));
            let (amount, is_deleted) = (amount(index * 7 + round), round > 0 && index % 11 == round);
            lines += &format!("{key},{amount},{is_deleted}\n");
            match is_deleted {
                true => self.0.remove(&number(&key)),
                false => self.0.insert(number(&key), (key, amount)),
            };
        }
        copy_in(client, "COPY t (k, n, _deleted) FROM STDIN (FORMAT csv)", lines).await;
    }

    async fn check(&self, client: &Client, when: &str) {
        let shown = |(key, amount): &(String, String)| format!("{key}|{amount}");
        for key in ["0", "0.6", "1.2", "819.30000", "2999.9", "3000"] {
            let found = rows_with_retry(client, &format!("SELECT * FROM t WHERE k = {key}")).await;
            assert_eq!(found, Vec::from_iter(self.0.get(&number(key)).map(shown)), "{when}");
        }
        let found = rows_with_retry(client, "SELECT * FROM t ORDER BY k").await;
        assert!(found.into_iter().eq(self.0.values().map(shown)), "{when}");
        for [low, high] in [["-Infinity", "-Infinity"], ["-5000", "100.5"], ["1e30", "NaN"]] {
            let query = format!("SELECT count(*) FROM t WHERE n BETWEEN '{low}' AND '{high}'");
            let within = self.0.values().filter(|(_, amount)| (number(low)..=number(high)).contains(&number(amount)));
            assert_eq!(rows_with_retry(client, &query).await, [within.count().to_string()], "{when}: {query}");
        }
        let finite = self.0.values().map(|(_, amount)| number(amount)).filter(Numeric::is_finite);
        let sum = finite.fold(Numeric::ZERO, |sum, amount| sum.add(&amount).unwrap());
        let query = "SELECT sum(n) FROM t WHERE n > '-Infinity' AND n < 'NaN'";
        assert_eq!(rows_with_retry(client, query).await, [sum.to_string()], "{when}");
    }
}

#[tokio::test]
async fn every_digit_survives_folds_restarts_and_lost_disks() {
    let cluster = Cluster::start().await;
    let (mut client, mut model) = (cluster.client(0).await, Model::default());
    rows(&client, "CREATE TABLE t (k NUMERIC PRIMARY KEY, n NUMERIC) WITH (order_by = 'n', tablets = 2)").await;
    for (round, lost) in (0..).zip([&[][..], &["delta-1"], &["delta-1", "delta-2", "query-1", "query-2"], &[]]) {
        model.write(&client, round).await;
        model.check(&client, &format!("after round {round}")).await;
        if round != 2 {
            rows(&client, "CHECKPOINT").await;
        }
        cluster.kill_all().await;
        lost.iter().for_each(|node| cluster.wipe(node));
        cluster.up().await;
        client = cluster.client(round as usize % 2).await;
        model.check(&client, &format!("after the restart of round {round}")).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn every_digit_survives_each_copy_format_and_a_bucket() {
    let (_bucket, cluster) = Bucket::with_cluster(&["--query-nodes=1", TINY_LOADS]).await;
    let client = cluster.client(0).await;
    let expected = Vec::from_iter((0..20_000).map(|k| format!("{k}|{}|{{{},NULL}}", amount(k), amount(k + 1))));
    let create = async |name: &str| {
        rows(&client, &format!("CREATE TABLE {name} (k INT PRIMARY KEY, n NUMERIC, a NUMERIC[])")).await
    };
    create("original").await;
    copy_in(&client, "COPY original FROM STDIN (DELIMITER '|')", expected.join("\n")).await;
    for format in ["text", "csv", "binary"] {
        create(format!("by_{format}").as_str()).await;
        let out = client.copy_out(&format!("COPY original TO STDOUT (FORMAT {format})")).await.unwrap();
        let data: Vec<Bytes> = out.try_collect().await.unwrap();
        copy_in(&client, &format!("COPY by_{format} FROM STDIN (FORMAT {format})"), data.concat()).await;
    }
    rows(&client, "CHECKPOINT").await;
    create("by_parquet").await;
    rows(&client, "COPY original TO 's3://silt/data/out/' (FORMAT parquet)").await;
    rows(&client, "COPY by_parquet FROM 's3://silt/data/out/' (FORMAT parquet)").await;
    for format in ["text", "csv", "binary", "parquet"] {
        assert!(rows(&client, &format!("SELECT * FROM by_{format} ORDER BY k")).await == expected, "{format}");
    }
}

/// The binary form of a `NUMERIC`, as its 16-bit words.
#[derive(Debug, PartialEq)]
struct Words(Vec<u16>);

impl ToSql for Words {
    fn to_sql(&self, _: &Type, out: &mut bytes::BytesMut) -> Result<IsNull, Box<dyn std::error::Error + Sync + Send>> {
        out.extend(self.0.iter().flat_map(|word| word.to_be_bytes()));
        Ok(IsNull::No)
    }

    fn accepts(ty: &Type) -> bool {
        *ty == Type::NUMERIC
    }

    to_sql_checked!();
}

impl FromSql<'_> for Words {
    fn from_sql(_: &Type, raw: &[u8]) -> Result<Self, Box<dyn std::error::Error + Sync + Send>> {
        Ok(Self(raw.as_chunks().0.iter().copied().map(u16::from_be_bytes).collect()))
    }

    fn accepts(ty: &Type) -> bool {
        *ty == Type::NUMERIC
    }
}

#[tokio::test]
async fn binary_parameters_and_results_have_the_words_of_postgresql() {
    let cluster = Cluster::with(&["--query-nodes=1"]).await;
    let client = cluster.client(0).await;
    rows(&client, "CREATE TABLE t (n NUMERIC PRIMARY KEY)").await;
    let cases = [
        ("-12345.60".to_owned(), vec![3, 1, 0x4000, 2, 1, 2345, 6000]),
        ("0.000".to_owned(), vec![0, 0, 0, 3]),
        (format!("0.{}70", "0".repeat(49)), vec![1, -13_i16 as u16, 0, 51, 700]),
        (format!("1{}", "0".repeat(2000)), vec![1, 500, 0, 0, 1]),
        ("NaN".to_owned(), vec![0, 0, 0xc000, 0]),
        ("-Infinity".to_owned(), vec![0, 0, 0xf000, 0]),
    ];
    for (text, words) in cases.map(|(text, words)| (text, Words(words))) {
        client.execute("INSERT INTO t VALUES ($1)", &[&words]).await.unwrap();
        let row = client.query_one("SELECT n::text, n FROM t WHERE n = $1", &[&words]).await.unwrap();
        assert_eq!((row.get(0), row.get(1)), (text, words));
    }
    let refused = client.execute("INSERT INTO t VALUES ($1)", &[&Words(vec![1, 0, 0, 0, 10_000])]).await.unwrap_err();
    assert_eq!(refused.code().map(|code| code.code()), Some("22P03"));
}

#[tokio::test]
async fn another_engine_reads_them_from_the_base_files() {
    let cluster = Cluster::with(&["--query-nodes=1"]).await;
    let client = cluster.client(0).await;
    rows(
        &client,
        "CREATE TABLE t (n NUMERIC, a NUMERIC[]); INSERT INTO t VALUES (-1.50, '{NaN,2}'), ('inf', NULL); CHECKPOINT",
    )
    .await;
    let files = format!("read_parquet('{}/**/*.parquet')", cluster.dir.display());
    let query = format!("SELECT concat_ws(' ', n.unscaled, n.scale, n.text, a[1], a[2]) FROM {files} ORDER BY 1");
    assert_eq!(duckdb(&[query]).await, [["-150 2 NaN 2", "Infinity"]]);
    let query = format!(
        "SELECT coalesce(n.text, n.unscaled || 'e-' || n.scale)::DECIMAL(18,2)::text FROM {files} WHERE a IS NOT NULL"
    );
    assert_eq!(duckdb(&[query]).await, [["-1.50"]]);
}

#[tokio::test]
async fn a_version_is_never_a_plain_numeric() {
    let cluster = Cluster::with(&["--query-nodes=1"]).await;
    let client = cluster.client(0).await;
    let create = |ty| format!("CREATE TABLE t (k NUMERIC PRIMARY KEY, v {ty} NOT NULL) WITH (version_column = 'v')");
    assert_eq!(error_code(&client, &create("NUMERIC")).await, "42P16");
    rows(&client, &create("BIGINT")).await;
    rows(&client, "INSERT INTO t VALUES (1.0, 5); CHECKPOINT; INSERT INTO t VALUES (1.00, 4), (2.0, 1), (2, 2)").await;
    assert_eq!(rows(&client, "SELECT * FROM t ORDER BY k").await, ["1.0|5", "2|2"]);
}

/// A table with versions cannot be rewritten, so this also shows that no row is.
#[tokio::test]
async fn a_column_that_becomes_plain_shows_the_last_scale_that_it_had() {
    let cluster = Cluster::start().await;
    let client = cluster.client(0).await;
    let steps = [
        "CREATE TABLE t (k INT PRIMARY KEY, v INT NOT NULL, n INT DEFAULT 7) WITH (version_column = 'v', order_by = 'n')",
        "INSERT INTO t VALUES (1, 1, 10); CHECKPOINT; ALTER SYSTEM SET folding = off",
        "ALTER TABLE t ALTER n TYPE NUMERIC(12, 1); INSERT INTO t VALUES (2, 1, 2.5)",
        "ALTER TABLE t ALTER n TYPE NUMERIC(38, 2); INSERT INTO t VALUES (3, 1, -123456789012345678901234567890.25)",
        "ALTER TABLE t ALTER n TYPE NUMERIC; INSERT INTO t VALUES (4, 1, 0.125), (5, 1, DEFAULT)",
        "INSERT INTO t VALUES (2, 2, 0) ON CONFLICT (k) DO UPDATE SET v = EXCLUDED.v",
    ];
    for statement in steps.iter().flat_map(|step| step.split("; ")) {
        rows(&client, statement).await;
    }
    for when in ["before a fold", "after it"] {
        let expected = ["10.00", "2.50", "-123456789012345678901234567890.25", "0.125", "7"];
        assert_eq!(rows(&client, "SELECT n FROM t ORDER BY k").await, expected, "{when}");
        assert_eq!(rows(&client, "SELECT n FROM t WHERE k = 1").await, ["10.00"], "{when}");
        assert_eq!(rows(&client, "SELECT k FROM t WHERE n IN (10, 2.5) ORDER BY k").await, ["1", "2"], "{when}");
        assert_eq!(rows(&client, "SELECT sum(n) FROM t WHERE n > 0").await, ["19.625"], "{when}");
        rows(&client, "CHECKPOINT").await;
    }
}
