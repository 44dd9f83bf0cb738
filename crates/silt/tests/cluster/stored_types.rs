//! Times, intervals and arrays on the roads that an `.slt` file cannot take: binary forms, and files of many pages.

use bytes::Bytes;
use futures::{SinkExt, TryStreamExt};

use crate::harness::{Cluster, rows};
use crate::tpch::duckdb;

const COLUMNS: &str = "k INT PRIMARY KEY, t TIME, i INTERVAL, a INT[], s TEXT[], u UUID[], n NUMERIC(30,2)[],
    z TIMESTAMPTZ[], w INTERVAL[], b BYTEA[], f BOOLEAN[], r REAL[], j JSONB[]";

/// Every seventh row is all nulls. There are enough rows for several pages.
const ROWS: &str = "SELECT k, time '00:00' + x * interval '1.5 seconds' AS t, (x - 9000) * interval '1 mon -1 day 0.25 seconds' AS i,
        CASE WHEN k % 3 = 0 THEN '{}'::int[] WHEN x > 0 THEN ARRAY[x, NULL, -x] END AS a,
        CASE WHEN x > 0 THEN ARRAY[(x % 5)::text, '', NULL] END AS s,
        CASE WHEN x > 0 THEN ARRAY[md5(x::text)::uuid] END AS u, CASE WHEN x > 0 THEN ARRAY[(x / 4.0)::numeric(30,2)] END AS n,
        CASE WHEN x > 0 THEN ARRAY[to_timestamp(x)] END AS z, CASE WHEN x > 0 THEN ARRAY[x * interval '1 hour', NULL] END AS w,
        CASE WHEN x > 0 THEN ARRAY['\\x00ff'::bytea] END AS b, CASE WHEN x > 0 THEN ARRAY[x % 2 = 0] END AS f,
        CASE WHEN x > 0 THEN ARRAY[x::real] END AS r, CASE WHEN x > 0 THEN ARRAY[to_jsonb(x)] END AS j
    FROM (SELECT k::int, CASE WHEN k % 7 > 0 THEN k::int END AS x FROM generate_series(1, 20000) g (k)) numbers";

#[tokio::test]
async fn values_survive_every_copy_format_and_a_fold() {
    let cluster = Cluster::start().await;
    let client = cluster.client(0).await;
    let expected = rows(&client, &format!("{ROWS} ORDER BY k")).await;
    rows(&client, &format!("CREATE TABLE original AS {ROWS}")).await;
    for format in ["text", "csv", "binary"] {
        rows(&client, &format!("CREATE TABLE by_{format} ({COLUMNS})")).await;
        let out = client.copy_out(&format!("COPY original TO STDOUT (FORMAT {format})")).await.unwrap();
        let data: Vec<Bytes> = out.try_collect().await.unwrap();
        let mut sink =
            Box::pin(client.copy_in(&format!("COPY by_{format} FROM STDIN (FORMAT {format})")).await.unwrap());
        sink.send(Bytes::from(data.concat())).await.unwrap();
        assert_eq!(sink.as_mut().finish().await.unwrap(), 20_000);
        assert!(rows(&client, &format!("SELECT * FROM by_{format} ORDER BY k")).await == expected, "{format}");
    }
    rows(&client, "CHECKPOINT").await;
    // A node that has nothing cached reads only the pages that a look-up needs.
    cluster.kill("query-2").await;
    cluster.wipe("query-2");
    cluster.up().await;
    let cold = cluster.client(1).await;
    for k in [1, 7, 8193, 19_999, 20_000] {
        assert_eq!(rows(&cold, &format!("SELECT * FROM by_binary WHERE k = {k}")).await, expected[k - 1..k]);
    }
    assert!(rows(&cold, "SELECT * FROM by_csv ORDER BY k").await == expected);
    for query in [
        "SELECT count(*) FROM % WHERE t > '08:00' OR t = '00:00:01.5'",
        "SELECT count(*) FROM % WHERE i < '-300 days' AND a <> '{}'",
        "SELECT s, count(*), min(t), max(i), sum(a[1]) FROM % GROUP BY s ORDER BY s",
        "SELECT k FROM % ORDER BY t DESC NULLS LAST LIMIT 3",
        "SELECT k FROM % ORDER BY i LIMIT 3",
        "SELECT count(DISTINCT t), count(DISTINCT i), count(DISTINCT a) FROM %",
        "SELECT count(*), max(y.i), max(y.s[1]) FROM (SELECT t FROM % WHERE k < 99) x JOIN (SELECT * FROM %) y ON x.t = y.t",
    ] {
        let computed = rows(&cold, &query.replace('%', &format!("({ROWS}) computed"))).await;
        assert_eq!(rows(&cold, &query.replace('%', "by_text")).await, computed, "{query}");
    }
}

#[tokio::test]
async fn arrays_are_binary_parameters_and_results() {
    let cluster = Cluster::with(&["--query-nodes=1"]).await;
    let client = cluster.client(0).await;
    rows(&client, "CREATE TABLE t (id SERIAL PRIMARY KEY, a BIGINT[], s VARCHAR(9)[])").await;
    let (numbers, words) = (vec![Some(i64::MIN), None], vec!["a \"b\"", "NULL", ""]);
    let row = client.query_one("INSERT INTO t (a, s) VALUES ($1, $2) RETURNING *", &[&numbers, &words]).await.unwrap();
    assert_eq!((row.get::<_, i32>(0), row.get(1), row.get(2)), (1, numbers.clone(), words));
    let row = client.query_one("SELECT id FROM t WHERE a = $1", &[&numbers]).await.unwrap();
    assert_eq!(row.get::<_, i32>(0), 1);
}

#[tokio::test]
async fn another_engine_reads_them_from_the_base_files() {
    let cluster = Cluster::with(&["--query-nodes=1"]).await;
    let client = cluster.client(0).await;
    rows(&client, "CREATE TABLE t (t TIME, i INTERVAL, a INT[], s TEXT[])").await;
    rows(
        &client,
        "INSERT INTO t VALUES ('01:02:03.5', '1 year -2 days 0.5 seconds', '{4,NULL,5}', '{x,y}'); CHECKPOINT",
    )
    .await;
    let files = format!("read_parquet('{}/**/*.parquet')", cluster.dir.display());
    let found = duckdb(&[format!("SELECT concat_ws(' ', t, i, len(a), a[1] + a[3], s[2]) FROM {files}")]).await;
    assert_eq!(found, [["01:02:03.5 P12M-2DT0.500000S 3 9 y"]]);
}
