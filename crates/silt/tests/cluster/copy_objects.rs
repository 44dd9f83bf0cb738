//! `COPY` from and to object storage: what it writes, who may use it, and what is left when it fails.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use datafusion::arrow::array::{Int64Array, StringArray};
use tokio_postgres::{Client, NoTls};

use crate::bucket::{Bucket, TINY_LOADS, parquet, use_endpoint};
use crate::harness::{Cluster, connect, error_code, eventually, rows, rows_with_retry, try_rows};

const FORMATS: [&str; 3] = ["parquet", "csv", "json"];

/// A key, a version and a text.
type InputRow = (i64, i64, String);

/// Three objects, in which keys repeat both near and far, and texts have quotes and line breaks.
fn input() -> [Vec<InputRow>; 3] {
    [0, 1, 2].map(|object| {
        let row = |n: i64| (n * n % 2503, n * 7 % 3, format!("row \"{n}\",\nof {object}"));
        (object * 900..object * 900 + 2000).map(row).collect()
    })
}

fn encode(format: &str, rows: &[InputRow]) -> Vec<u8> {
    let lines = |line: fn(&InputRow) -> String| rows.iter().map(line).collect::<String>();
    match format {
        "csv" => format!("k,v,t\n{}", lines(|(k, v, t)| format!("{k},{v},\"{}\"\n", t.replace('"', "\"\"")))).into(),
        "json" => lines(|(k, v, t)| format!("{}\n", serde_json::json!({"t": t, "k": k, "v": v}))).into(),
        _ => parquet([
            ("t", Arc::new(StringArray::from_iter_values(rows.iter().map(|row| &row.2)))),
            ("k", Arc::new(Int64Array::from_iter_values(rows.iter().map(|row| row.0)))),
            ("v", Arc::new(Int64Array::from_iter_values(rows.iter().map(|row| row.1)))),
        ]),
    }
}

async fn put_input(bucket: &Bucket, format: &str) {
    // They are put out of order, and one has a name that must be escaped in a URL.
    for (name, rows) in ["a", "b/x=1 y%20", "c"].into_iter().zip(input()).rev() {
        bucket.put(&format!("data/{format}/{name}"), encode(format, &rows)).await;
    }
    bucket.put(&format!("data/{format}/_SUCCESS"), "").await;
    bucket.put(&format!("data/{format}-not-this/d"), "nonsense").await;
}

fn copy(table: &str, format: &str) -> String {
    format!(
        "COPY {table} FROM 's3://silt/data/{format}' (FORMAT {format}{})",
        if format == "csv" { ", HEADER" } else { "" }
    )
}

/// What upserting the input in order leaves.
fn upserted(is_versioned: bool) -> Vec<String> {
    let mut table = BTreeMap::<i64, (i64, String)>::new();
    for (k, v, t) in input().into_iter().flatten() {
        if !is_versioned || table.get(&k).is_none_or(|(last, _)| v >= *last) {
            table.insert(k, (v, t));
        }
    }
    table.into_iter().map(|(k, (v, t))| format!("{k}|{v}|{t}")).collect()
}

async fn create(client: &Client, table: &str, is_versioned: bool) {
    let version = if is_versioned { ", version_column = 'v'" } else { "" };
    let sql =
        format!("CREATE TABLE {table} (k INT PRIMARY KEY, v BIGINT NOT NULL, t TEXT) WITH (order_by = 't'{version})");
    rows(client, &sql).await;
}

async fn all_of(client: &Client, table: &str) -> Vec<String> {
    rows(client, &format!("SELECT * FROM {table} ORDER BY k")).await
}

async fn message(client: &Client, sql: &str) -> String {
    try_rows(client, sql).await.expect_err(sql).as_db_error().unwrap().message().to_owned()
}

/// Waits until no load is open, and the bucket has nothing of jobs or loads but the tables' files and their indexes.
async fn await_tidy(bucket: &Bucket, client: &Client) {
    eventually("the loads' objects to go", async || {
        let is_idle = rows(client, "SELECT * FROM silt.loads").await.is_empty();
        (is_idle && bucket.objects_of_jobs().await.len() == 2 * rows(client, "SELECT * FROM silt.files").await.len())
            .then_some(())
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn appends_keep_the_table_refuse_its_keys_and_resume() {
    let (bucket, cluster) = Bucket::with_cluster(&[TINY_LOADS, "--set=fold.checkpoint_interval=700ms"]).await;
    let (client, other) = (cluster.client(0).await, cluster.client(1).await);
    // The keys of the days interleave, and the third has a bad row.
    let day = |day: i64| String::from_iter((0..500).map(|n| format!("{},1,day {day}\n", 4 * n + day)));
    for (number, text) in [(1, day(1)), (2, day(2)), (3, day(3) + "x,1,bad\n")] {
        bucket.put(&format!("data/{number}/a.csv"), text).await;
    }
    create(&client, "t", true).await;
    for sql in [
        "INSERT INTO t SELECT 4 * n, 5, 'old' FROM generate_series(0, 499) AS numbers (n)",
        "CREATE MATERIALIZED VIEW days AS SELECT t, count(*) FROM t GROUP BY 1",
        "CHECKPOINT",
        "DELETE FROM t WHERE k < 40",
        "UPDATE t SET t = 'changed', v = 6 WHERE k < 80",
    ] {
        rows(&client, sql).await;
    }
    let check = async |days: &[&str]| {
        for sql in ["SELECT * FROM days ORDER BY 1", "SELECT t, count(DISTINCT k + 0) FROM t GROUP BY 1 ORDER BY 1"] {
            assert_eq!(rows_with_retry(&other, sql).await, [&["changed|10"], days, &["old|480"]].concat());
        }
    };
    check(&[]).await;
    let locations = [1, 2, 3].map(|day| format!("s3://silt/data/{day}/"));
    let mut load = vec!["load", "t", "--append", "--resume=days", "--format=csv", "--no-header"];
    load.extend(locations.iter().map(String::as_str));
    // A split may come between the table's being found at rest and the load's beginning.
    let load_until = async |words: &str| {
        eventually(words, async || {
            let output = cluster.try_silt(&load).await;
            let printed = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
            assert!(printed.contains(words) || printed.contains("split during"), "{printed}");
            printed.contains(words).then_some(printed)
        })
        .await
    };
    load_until("row 501").await;
    check(&["day 1|500", "day 2|500"]).await;
    bucket.put("data/3/a.csv", day(3)).await;
    assert_eq!(load_until("3/\nLoaded 500").await.matches("loaded already").count(), 2);
    check(&["day 1|500", "day 2|500", "day 3|500"]).await;

    // A live key, and one that was deleted at a later version.
    for key in [5, 0] {
        bucket.put("data/again/a.csv", format!("5000,1,new\n{key},1,new\n")).await;
        let append = "COPY t FROM 's3://silt/data/again/' (FORMAT csv, APPEND)";
        let refusal = async || Some(error_code(&client, append).await).filter(|code| code != "40001");
        assert_eq!(eventually("a refusal", refusal).await, "23505");
    }
    rows(&client, "INSERT INTO t VALUES (0, 1, 'too old'), (1, 2, 'day 2'), (2, 2, 'day 1')").await;
    for node in ["delta-1", "delta-2"] {
        cluster.kill(node).await;
        cluster.start_node(node).await;
    }
    check(&["day 1|500", "day 2|500", "day 3|500"]).await;
    assert_eq!(rows_with_retry(&other, "SELECT count(*) FROM t").await, ["1990"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn both_paths_upsert_in_order_of_name_and_row() {
    let (bucket, cluster) = Bucket::with_cluster(&[TINY_LOADS, "--query-nodes=3"]).await;
    let client = cluster.client(0).await;
    rows(&client, "ALTER SYSTEM SET folding = off").await;
    for format in FORMATS {
        put_input(&bucket, format).await;
        for is_versioned in [false, true] {
            let [bulk, logged] = ["bulk", "logged"].map(|path| format!("{path}_{format}_{is_versioned}"));
            create(&client, &bulk, is_versioned).await;
            create(&client, &logged, is_versioned).await;
            rows(&client, &format!("INSERT INTO {logged} VALUES (0, -1, 'replaced')")).await;
            for table in [&bulk, &logged] {
                assert_eq!(client.execute(&copy(table, format), &[]).await.unwrap(), 6000, "{table}");
                assert_eq!(all_of(&cluster.client(1).await, table).await, upserted(is_versioned), "{table}");
            }
            let shape = |table| {
                format!("SELECT dead_rows > 0, delta_bytes > 0, tablets > 1 FROM silt.tables WHERE name = '{table}'")
            };
            assert_eq!(rows(&client, &shape(&bulk)).await, ["f|f|t"]);
            assert!(rows(&client, &shape(&logged)).await[0].contains("|t|"));
        }
    }
    for node in ["query-1", "query-2", "query-3"] {
        assert!(cluster.metric(node, "silt_load_shuffled_bytes_total").await > 0.0, "{node} read nothing");
    }
    await_tidy(&bucket, &client).await;

    // The replicas know the loaded keys, and so does one that is rebuilt.
    let check = "SELECT count(*), count(DISTINCT k), count(*) FILTER (WHERE t = 'new') FROM bulk_csv_false";
    let expected = [format!("{0}|{0}|2", upserted(false).len() - 1)];
    rows(
        &client,
        "INSERT INTO bulk_csv_false VALUES (1, 0, 'new'), (4, 0, 'new'); DELETE FROM bulk_csv_false WHERE k = 9",
    )
    .await;
    assert_eq!(rows(&client, check).await, expected);
    cluster.kill("delta-1").await;
    cluster.wipe("delta-1");
    cluster.up().await;
    cluster.kill("delta-2").await;
    cluster.kill("query-1").await;
    cluster.start_node("query-1").await;
    cluster.wait_until_up("query-1").await;
    assert_eq!(crate::harness::rows_with_retry(&cluster.client(0).await, check).await, expected);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_bulk_load_commits_only_into_the_table_that_it_found_empty() {
    let (bucket, cluster) = Bucket::with_cluster(&[TINY_LOADS]).await;
    let (client, other) = (cluster.client(0).await, cluster.client(1).await);
    put_input(&bucket, "parquet").await;
    let load = copy("t", "parquet");
    for rival in
        ["DELETE FROM t WHERE k = 1; INSERT INTO t VALUES (-1, 0, '')", "ALTER TABLE t ADD x INT", "TRUNCATE t", &load]
    {
        rows(&client, "DROP TABLE IF EXISTS t").await;
        create(&client, "t", true).await;
        rows(&client, &format!("BEGIN; {load}")).await;
        assert_eq!(rows(&other, "SELECT count(*) FROM t").await, ["0"]);
        rows(&other, rival).await;
        let before = all_of(&other, "t").await;
        assert_eq!(error_code(&client, "COMMIT").await, "40001", "{rival}");
        assert_eq!(all_of(&other, "t").await, before);
    }

    // The marker of a deleted key is not nothing, whether it is in the delta or in a file.
    for fold in ["", "CHECKPOINT"] {
        rows(&client, &format!("TRUNCATE t; INSERT INTO t VALUES (0, 9, ''); DELETE FROM t; {fold}")).await;
        rows(&client, &load).await;
        assert_eq!(all_of(&client, "t").await, upserted(true)[1..]);
    }

    // The transaction cannot see the rows, so it says so. A resend and a rollback load nothing.
    rows(&client, "TRUNCATE t").await;
    assert_eq!(error_code(&client, &format!("BEGIN; {load}; SELECT count(*) FROM t")).await, "0A000");
    rows(&client, &format!("ROLLBACK; BEGIN; SAVEPOINT s; {load}; ROLLBACK TO s; COMMIT")).await;
    let numbered = format!("BEGIN; SET LOCAL silt.source = 'files'; SET LOCAL silt.sequence = 1; {load}; COMMIT");
    for expected in [upserted(true), vec![]] {
        assert!(all_of(&client, "t").await.is_empty());
        rows(&client, &numbered).await;
        assert_eq!(all_of(&client, "t").await, expected);
        rows(&client, "TRUNCATE t").await;
    }

    // This table is always empty, and must be so again after the load.
    rows(&client, "CREATE TEMPORARY TABLE fleeting (LIKE t) ON COMMIT DELETE ROWS").await;
    rows(&client, &copy("fleeting", "parquet")).await;
    assert!(all_of(&client, "fleeting").await.is_empty());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_load_outlives_a_worker_and_leaves_nothing_if_it_fails() {
    // A paused node is given tasks and never answers, which holds a load up for as long as the test likes.
    let (bucket, cluster) = Bucket::with_cluster(&[TINY_LOADS, "--set=log.down_after=100s", "--query-nodes=3"]).await;
    let watcher = cluster.client(1).await;
    put_input(&bucket, "parquet").await;
    create(&watcher, "t", false).await;
    rows(&watcher, "SET silt.distribute = never").await;
    let start_held = async || {
        cluster.pause("query-3").await;
        let client = cluster.client(0).await;
        let cancel = client.cancel_token();
        let load = tokio::spawn(async move { try_rows(&client, &copy("t", "parquet")).await });
        let progress =
            "SELECT table_name, method, node, phase FROM silt.loads WHERE rows_read > 0 AND tasks_done < tasks";
        eventually("progress", async || (rows(&watcher, progress).await == ["t|bulk|query-1|reading"]).then_some(()))
            .await;
        (load, cancel)
    };
    let code = |error: tokio_postgres::Error| error.code().unwrap().code().to_owned();

    let (load, cancel) = start_held().await;
    cancel.cancel_query(NoTls).await.unwrap();
    assert_eq!(code(load.await.unwrap().unwrap_err()), "57014");
    await_tidy(&bucket, &watcher).await;

    let (load, _) = start_held().await;
    cluster.kill("query-1").await;
    assert!(load.await.unwrap().is_err());
    cluster.start_node("query-1").await;
    await_tidy(&bucket, &watcher).await;
    cluster.resume("query-3").await;
    cluster.up().await;

    let (load, _) = start_held().await;
    bucket.put("data/parquet/a", encode("parquet", &input()[1])).await;
    cluster.resume("query-3").await;
    assert_eq!(code(load.await.unwrap().unwrap_err()), "55000");
    assert!(all_of(&watcher, "t").await.is_empty());
    // Until the failed load has been aborted, `start_held` would take its progress for that of the next.
    await_tidy(&bucket, &watcher).await;

    put_input(&bucket, "parquet").await;
    let (load, _) = start_held().await;
    bucket.put("data/parquet/too-late", "an object that was not listed").await;
    cluster.kill("query-3").await;
    load.await.unwrap().unwrap();
    assert_eq!(all_of(&watcher, "t").await, upserted(false));
}

#[tokio::test(flavor = "multi_thread")]
async fn columns_are_matched_by_name_and_an_error_names_its_object_and_row() {
    let (bucket, cluster) = Bucket::with_cluster(&[TINY_LOADS]).await;
    let client = cluster.client(0).await;
    for format in FORMATS {
        let mut bad = input()[0].clone();
        bad[1800].0 = 1 << 40;
        bucket.put(&format!("data/{format}"), encode(format, &bad)).await;
        create(&client, format, false).await;
        let message = message(&client, &copy(format, format)).await;
        assert!(message.starts_with(&format!("s3://silt/data/{format}: {format}.k, row 1801: ")), "{message}");
    }
    assert_eq!(error_code(&client, "COPY csv FROM 's3://silt/data/csv' (FORMAT parquet)").await, "22P04");
    assert_eq!(error_code(&client, "COPY csv FROM 's3://silt/data/nothing' (FORMAT csv)").await, "58P01");

    // A table with no key keeps every row, and a column that is left out takes its default.
    rows(&client, "CREATE TABLE events (v BIGINT, t TEXT, at TIMESTAMPTZ DEFAULT now(), r FLOAT DEFAULT random())")
        .await;
    assert_eq!(error_code(&client, &copy("events", "parquet")).await, "42703");
    assert_eq!(error_code(&client, &copy("events (v, at)", "parquet")).await, "42703");
    for (times, format) in [(1, "parquet"), (2, "json")] {
        rows(&client, &copy("events (v, t)", format)).await;
        let counts = rows(&client, "SELECT count(*), count(DISTINCT at), count(DISTINCT r) FROM events").await;
        assert_eq!(counts, [format!("{0}|{times}|{0}", 2000 * times)]);
    }

    // A generated key is never given twice, and never replaces a row.
    rows(&client, "CREATE TABLE numbered (id SERIAL PRIMARY KEY, t TEXT)").await;
    for (times, format) in [(1, "parquet"), (2, "json")] {
        rows(&client, &copy("numbered (t)", format)).await;
        assert_eq!(rows(&client, "SELECT count(DISTINCT id) FROM numbered").await, [(2000 * times).to_string()]);
    }
    rows(&client, "TRUNCATE numbered RESTART IDENTITY; INSERT INTO numbered SELECT generate_series(1, 100000), ''")
        .await;
    assert_eq!(error_code(&client, &copy("numbered (t)", "parquet")).await, "23505");

    bucket.put("data/nested", r#"{"tags": ["a\"\\", null, 1], "doc": "x"}"#).await;
    rows(&client, "CREATE SCHEMA s; CREATE TABLE s.nested (tags TEXT[], doc JSONB); SET search_path = s, public").await;
    rows(&client, "COPY nested FROM 's3://silt/data/nested' (FORMAT json)").await;
    assert_eq!(rows(&client, "SELECT tags[1], tags[2], tags[3], doc FROM nested").await, [r#"a"\|NULL|1|"x""#]);

    bucket.put("data/changes", "1,0,a,f\n2,0,b,f\n1,,,t\n").await;
    rows(&client, "COPY csv (k, v, t, _deleted) FROM 's3://silt/data/changes' (FORMAT csv)").await;
    assert_eq!(all_of(&client, "csv").await, ["2|0|b"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_export_holds_every_type_and_never_overwrites() {
    let (bucket, cluster) = Bucket::with_cluster(&["--set=load.export_object_bytes=64KiB"]).await;
    let client = cluster.client(0).await;
    let columns = "(k BIGINT PRIMARY KEY, a BOOLEAN, b SMALLINT, c REAL, d NUMERIC(20,3), e VARCHAR(9), f BYTEA, g UUID, \
                   h DATE, i TIMESTAMP, j TIMESTAMPTZ, l JSONB, m DOUBLE PRECISION, n TIME, o INTERVAL, p INT[])";
    rows(&client, &format!("CREATE TABLE t {columns}; CREATE TABLE back {columns}; SET TIME ZONE 'Asia/Tokyo'")).await;
    let fill = "INSERT INTO t (k) SELECT n FROM generate_series(1, 50000) AS s (n);
        INSERT INTO t VALUES (0, true, -3, 1.1, 12345678901234567.891, 'é', '\\x00ff', gen_random_uuid(), '0001-01-01',
                              '2027-01-04 10:00:00.123456', now(), '{\"a\": [1]}', 'NaN', '23:59:59.5', '1 mon -2 s', '{1,NULL}')";
    rows(&client, fill).await;
    assert_eq!(client.execute("COPY t TO 's3://silt/data/out/'", &[]).await.unwrap(), 50_001);
    rows(&client, "COPY back FROM 's3://silt/data/out' (FORMAT parquet)").await;
    assert_eq!(all_of(&client, "back").await, all_of(&client, "t").await);

    let written = bucket.keys_under("data").await;
    assert!(written.len() > 1 && written[0].starts_with("data/out/part-000000-"), "{written:?}");
    let first = bucket.get(&written[0]).await;
    for taken in ["data/out", &written[0], "data"] {
        assert_eq!(
            error_code(&client, &format!("COPY (SELECT 1) TO 's3://silt/{taken}' (FORMAT parquet)")).await,
            "58P02"
        );
    }
    assert_eq!(error_code(&client, "COPY t TO 's3://silt/data/csv' (FORMAT csv)").await, "0A000");
    let fails_late = "COPY (SELECT 1 / (900000 - n) FROM generate_series(1, 900000) AS s (n)) TO 's3://silt/data/half'";
    assert_eq!(error_code(&client, fails_late).await, "22012");
    assert_eq!((bucket.keys_under("data").await, bucket.get(&written[0]).await), (written, first));

    // Of several statements that race for a prefix, one wins and the others write nothing.
    let race = async |n: usize| {
        let sql = format!("COPY (SELECT k, {n} AS b FROM t) TO 's3://silt/data/race'");
        try_rows(&cluster.client(n % 2).await, &sql).await.is_ok().then_some(n)
    };
    let winners = Vec::from_iter(futures::future::join_all((0..4).map(race)).await.into_iter().flatten());
    rows(&client, "CREATE TABLE raced (k BIGINT, b INT); COPY raced FROM 's3://silt/data/race' (FORMAT parquet)").await;
    assert_eq!(rows(&client, "SELECT b, count(*) FROM raced GROUP BY b").await, [format!("{}|50001", winners[0])]);
    assert_eq!(winners.len(), 1);

    rows(&client, "COPY (SELECT * FROM t WHERE false) TO 's3://silt/data/none'; TRUNCATE back").await;
    assert_eq!(client.execute("COPY back FROM 's3://silt/data/none' (FORMAT parquet)", &[]).await.unwrap(), 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn only_a_superuser_may_copy_and_only_where_the_operator_allows() {
    let (bucket, cluster) = Bucket::with_cluster(&["--allow-location=s3://silt/cluster"]).await;
    let client = cluster.client(0).await;
    for key in ["data/x", "database/x"] {
        bucket.put(key, "1\n").await;
    }
    rows(&client, "CREATE TABLE t (k INT PRIMARY KEY); CREATE ROLE ann LOGIN; ALTER TABLE t OWNER TO ann").await;
    let both = |url: &str| [format!("COPY t FROM '{url}' (FORMAT csv)"), format!("COPY t TO '{url}/out'")];
    let ann = connect(&cluster.url(0).replace("silt@", "ann@")).await.unwrap();
    for sql in both("s3://silt/data") {
        assert_eq!(error_code(&ann, &sql).await, "42501", "{sql}");
    }
    let elsewhere =
        ["database", "", "cluster", "cluster/cluster", "data/../cluster", "data/%2e%2e/cluster", "data/x?region=a"];
    let elsewhere = elsewhere.map(|path| format!("s3://silt/{path}"));
    let others = [
        "s3://other/data",
        "s3://silt:silt@silt/data",
        "http://127.0.0.1:1/silt/data",
        "file:///etc/passwd",
        "/etc/passwd",
    ];
    for sql in elsewhere.iter().map(String::as_str).chain(others).flat_map(both) {
        assert_eq!(error_code(&client, &sql).await, "42501", "{sql}");
    }
    for sql in ["COPY t FROM 's3://silt/data' (ENDPOINT 'hush')", "COPY t TO 's3://silt/data/out' (SECRET 'hush')"] {
        assert!(!message(&client, sql).await.contains("hush"));
    }
    assert_eq!(bucket.keys_under("data").await, ["data/x"]);
    assert!(rows(&client, "SELECT * FROM t").await.is_empty());
}

#[tokio::test(flavor = "multi_thread")]
async fn no_location_is_allowed_by_default_and_no_redirect_is_followed() {
    let followed = Arc::new(AtomicUsize::new(0));
    let count = followed.clone();
    let server = axum::Router::new()
        .route("/elsewhere", axum::routing::any(async move || count.fetch_add(1, Ordering::Relaxed).to_string()))
        .fallback(async || axum::response::Redirect::temporary("/elsewhere"));
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let mut cluster = Cluster::prepare(&["--query-nodes=1"]).await;
    use_endpoint(&mut cluster, &format!("http://{}", listener.local_addr().unwrap()));
    tokio::spawn(axum::serve(listener, server).into_future());
    let statements =
        ["COPY t FROM 's3://b/x' (FORMAT csv)", "COPY t FROM 's3://b' (FORMAT csv)", "COPY t TO 's3://b/x'"];
    for (options, code) in [(&[][..], "42501"), (&["--allow-location=s3://b"], "58030")] {
        cluster.silt(&[&["up", &format!("--port={}", cluster.port)], options].concat()).await;
        let client = cluster.client(0).await;
        rows(&client, "CREATE TABLE IF NOT EXISTS t (k INT PRIMARY KEY)").await;
        for sql in statements {
            assert_eq!(error_code(&client, sql).await, code, "{sql}");
        }
        cluster.down().await;
    }
    assert_eq!(followed.load(Ordering::Relaxed), 0);
}
