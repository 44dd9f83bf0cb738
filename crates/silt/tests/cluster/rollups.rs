//! A materialized view is answered from its rollup, and equals a scan whatever has happened to its table.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use tokio_postgres::Client;

use crate::bucket::{Bucket, TINY_LOADS};
use crate::harness::{Cluster, error_code, eventually, psql, rows, rows_with_retry, try_rows};

const TABLE: &str = "
    CREATE TABLE facts (id BIGINT PRIMARY KEY, at TIMESTAMP NOT NULL, zoned TIMESTAMPTZ, mid INT, rare INT,
        price NUMERIC(12, 2), loose NUMERIC, word TEXT, flag BOOLEAN, ratio DOUBLE PRECISION, extra INT DEFAULT 1)
        WITH (order_by = 'at', tablets = 2);
    CREATE TABLE words (word TEXT PRIMARY KEY, label TEXT);
    INSERT INTO words SELECT 'w' || g, 'label ' || g FROM generate_series(0, 9) g";

const VIEWS: [&str; 8] = [
    "SELECT word, date_trunc('hour', at) AS hour, count(*) AS n, sum(mid) AS s, avg(price) AS a, sum(id) AS ids
     FROM facts WHERE mid > -20 OR flag GROUP BY 1, 2",
    "SELECT count(*) AS n, count(rare) AS r, sum(rare) FILTER (WHERE flag) AS s, avg(mid) AS a, max(at) AS last FROM facts",
    "SELECT rare, sum(loose) AS s, avg(loose) AS a, max(loose) AS top, sum(coalesce(price, 0) * 2) AS p FROM facts GROUP BY rare",
    "SELECT flag, min(word) AS w, max(price) AS p, min(ratio) AS r, count(DISTINCT rare) AS d, count(DISTINCT word) AS dw,
            bool_or(rare > 30) AS b FROM facts GROUP BY flag",
    "SELECT zoned::date AS day, extract(hour FROM zoned) AS hour, count(*) AS n FROM facts GROUP BY 1, 2 HAVING count(*) > 2",
    "SELECT label, n FROM (SELECT word, count(*) AS n FROM facts WHERE word LIKE 'w%' GROUP BY word) g JOIN words USING (word)",
    "SELECT count(*) AS n FROM facts",
    // Without the sum, a rollup of `v3` would answer this.
    "SELECT word::char(4) AS padded, to_jsonb(flag) AS flag, count(*) AS n, sum(id) AS s FROM facts GROUP BY 1, 2",
];

/// The views that another view's rollup can answer too.
const PLAIN_COUNTS: [usize; 2] = [5, 6];

/// A view has one for its counts and sums, and one for each column whose values it must count.
const ROLLUPS: f64 = 13.0;

/// Few rows have a `rare`, so groups, maximums and scales often lose their last row.
fn made_up(ids: &str, salt: u32) -> String {
    format!(
        "SELECT g AS id, t AS at, t::timestamptz AS zoned, nullif(h % 200 - 30, 7)::int AS mid,
                (CASE WHEN h % 101 = 0 THEN h % 40 END)::int AS rare, (h * 0.25)::numeric(12, 2) AS price,
                round(h::numeric / 7, (h % 4)::int) AS loose, nullif('w' || h % 13, 'w5') AS word,
                nullif(h % 3, 2) = 1 AS flag, (h % 8)::float8 AS ratio
         FROM (SELECT g, (g + {salt}) * 2654435761 % 1000003 AS h, to_timestamp_micros(g * 9000000) AS t
               FROM generate_series({ids}::bigint) g) s"
    )
}

const COLUMNS: &str = "(id, at, zoned, mid, rare, price, loose, word, flag, ratio)";

fn fill(ids: &str, salt: u32) -> String {
    format!("INSERT INTO facts {COLUMNS} {}", made_up(ids, salt))
}

async fn create_views(client: &Client) {
    rows(client, TABLE).await;
    rows(client, &fill("1, 4000", 0)).await;
    for (at, query) in VIEWS.iter().enumerate() {
        rows(client, &format!("CREATE MATERIALIZED VIEW v{at} AS {query}")).await;
    }
}

async fn sorted(client: &Client, sql: &str) -> Vec<String> {
    let mut rows = rows_with_retry(client, sql).await;
    rows.sort();
    rows
}

async fn shown(client: &Client, column: &str, view: &str) -> String {
    rows_with_retry(client, &format!("SELECT {column} FROM silt.rollups WHERE name = '{view}'")).await.remove(0)
}

async fn await_state(client: &Client, view: &str, state: &str) {
    eventually(&format!("{view} to be {state}"), async || (shown(client, "state", view).await == state).then_some(()))
        .await;
}

async fn scanned(client: &Client, sql: &str) -> Vec<String> {
    let reuse = rows(client, "SHOW silt.reuse_aggregates; SET silt.reuse_aggregates = off").await.remove(0);
    let found = sorted(client, sql).await;
    rows(client, &format!("SET silt.reuse_aggregates = {reuse}")).await;
    found
}

/// Compares a view with a scan for its query. Returns whether the view's rollup was used.
async fn compare(client: &Client, at: usize, after: &str) -> bool {
    let view = format!("v{at}");
    let names = if PLAIN_COUNTS.contains(&at) { "v%" } else { &view };
    let sum = format!("SELECT sum(uses) FROM silt.rollups WHERE name LIKE '{names}'");
    let uses = async || rows_with_retry(client, &sum).await[0].parse::<u64>().unwrap();
    let before = uses().await;
    let found = sorted(client, &format!("SELECT * FROM {view}")).await;
    let between = uses().await;
    assert_eq!(found, scanned(client, VIEWS[at]).await, "{view} after {after}");
    assert_eq!(uses().await, between, "a rollup answered the scan for {view} after {after}");
    between > before
}

async fn assert_all_used(client: &Client, after: &str) {
    for at in 0..VIEWS.len() {
        assert!(
            compare(client, at, after).await,
            "v{at} was scanned after {after}: {}",
            shown(client, "reason", &format!("v{at}")).await
        );
    }
}

/// Every answer on the way must be right too.
async fn await_all_used(client: &Client, after: &str) {
    for at in 0..VIEWS.len() {
        compare(client, at, after).await;
        await_state(client, &format!("v{at}"), "ready").await;
        eventually(&format!("v{at} to be used after {after}"), async || compare(client, at, after).await.then_some(()))
            .await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rollup_is_advanced_by_changes_and_equals_the_scan() {
    let (_bucket, cluster) = Bucket::with_cluster(&[TINY_LOADS]).await;
    let (writer, reader, old) = (cluster.client(0).await, cluster.client(1).await, cluster.client(1).await);
    create_views(&writer).await;
    await_all_used(&reader, "creating it").await;
    rows(&old, "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY").await;
    let first = sorted(&old, "SELECT * FROM v0").await;

    let export = format!("COPY ({}) TO 's3://silt/data/facts' (FORMAT parquet)", made_up("1, 3000", 9));
    let load = format!("COPY facts {COLUMNS} FROM 's3://silt/data/facts' (FORMAT parquet)");
    let partial = "INSERT INTO facts (id, at, mid) SELECT g, '1970-01-01', g % 50 FROM generate_series(1, 4100, 7) g
                   ON CONFLICT (id) DO UPDATE SET mid = EXCLUDED.mid";
    #[rustfmt::skip]
    let changes = [
        &*fill("3000, 5000, 3", 1), partial, "CHECKPOINT", "DELETE FROM facts WHERE price > 240000 OR rare % 3 = 0",
        "UPDATE facts SET word = 'w1', loose = 1.5 WHERE rare IS NOT NULL", "UPDATE words SET label = 'new' WHERE word = 'w1'",
        "CHECKPOINT", "DELETE FROM facts WHERE id % 3 > 0", "CHECKPOINT", &fill("1, 600", 2), "CHECKPOINT",
        "UPDATE facts SET id = id + 100000 WHERE id % 10 = 0",
    ];
    for change in changes {
        rows_with_retry(&writer, change).await;
        assert_all_used(&reader, change).await;
    }
    assert_all_used(&old, "its snapshot has grown old").await;
    assert_eq!(sorted(&old, "SELECT * FROM v0").await, first);
    rows(&old, "COMMIT").await;
    for change in ["TRUNCATE facts", &export, &load, &fill("2000, 3500", 3), &load] {
        rows_with_retry(&writer, change).await;
        assert_all_used(&reader, change).await;
    }
    let total = async |metric| cluster.metric("query-1", metric).await + cluster.metric("query-2", metric).await;
    assert_eq!(total("silt_rollup_builds_total").await, ROLLUPS, "each was built once");
    assert!(cluster.metric("query-2", "silt_rollup_changed_rows_total").await > 4000.0 * VIEWS.len() as f64);

    for change in [
        "ALTER TABLE facts DROP COLUMN extra",
        "ALTER TABLE facts ADD COLUMN extra INT DEFAULT 7",
        "ALTER TABLE facts ALTER COLUMN extra TYPE BIGINT",
        "ALTER TABLE facts RENAME COLUMN mid TO spare; UPDATE facts SET spare = 3 WHERE id < 99; ALTER TABLE facts RENAME COLUMN spare TO mid",
    ] {
        rows_with_retry(&writer, change).await;
        await_all_used(&reader, change).await;
    }

    // Only one node has the rollup, however many run the rest of the plan.
    let joined = "SELECT f.word, sum(v.n), count(*) FROM facts f JOIN (#) v USING (word) GROUP BY 1
                  UNION ALL SELECT word, n, s FROM (#) v";
    for mode in ["always", "shuffle", "auto"] {
        rows(&reader, &format!("SET silt.distribute = {mode}")).await;
        assert_all_used(&reader, mode).await;
        let [kept, plain] = ["SELECT * FROM v0", VIEWS[0]].map(|query| joined.replace('#', query));
        assert_eq!(sorted(&reader, &kept).await, scanned(&reader, &plain).await, "{mode}");
    }

    // A rollup has neither a transaction's own writes nor another zone's days.
    rows(&reader, &format!("BEGIN; {}", fill("9000, 9010", 4))).await;
    assert!(!compare(&reader, 1, "the reader's own write").await);
    rows(&reader, "ROLLBACK; SET TimeZone = 'Asia/Kolkata'").await;
    assert!(!compare(&reader, 4, "a change of zone").await);
    assert!(compare(&reader, 0, "a change of zone").await);
    rows(&reader, "SET silt.reuse_aggregates = off").await;
    assert!(!compare(&reader, 0, "turning reuse off").await);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rollup_is_exact_under_writes_compactions_and_a_restart() {
    let cluster =
        Cluster::with(&["--set=fold.scheduler_interval=100ms,fold.gc_interval=200ms,history.retention=0s"]).await;
    let writer = cluster.client(0).await;
    create_views(&writer).await;
    let is_done = AtomicBool::new(false);
    let write = async {
        let mut round = 0;
        while !is_done.load(Relaxed) || round < 30 {
            round += 1;
            rows_with_retry(&writer, &fill(&format!("{}, 4000, 11", round % 11), round)).await;
            rows_with_retry(&writer, &format!("DELETE FROM facts WHERE id % 97 = {}", round % 97)).await;
            if round % 2 == 0 {
                rows_with_retry(&writer, "CHECKPOINT").await;
            }
        }
    };
    let read = async {
        for is_restarted in [false, true] {
            if is_restarted {
                cluster.kill("query-2").await;
                cluster.start_node("query-2").await;
                cluster.wait_until_up("query-2").await;
            }
            let reader = cluster.client(1).await;
            let mut used = 0;
            eventually("the rollups to be used often", async || {
                rows_with_retry(&reader, "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY").await;
                for at in 0..VIEWS.len() {
                    used += usize::from(compare(&reader, at, "concurrent writes").await);
                }
                rows(&reader, "COMMIT").await;
                (used >= 5 * VIEWS.len()).then_some(())
            })
            .await;
        }
        is_done.store(true, Relaxed);
    };
    tokio::join!(write, read);
    await_all_used(&writer, "the last write").await;
    let files: u32 = rows(&writer, "SELECT files FROM silt.tables WHERE name = 'facts'").await[0].parse().unwrap();
    assert!(files < 30, "fifteen folds of two tablets have left {files} files, so none was compacted");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rollup_that_fails_is_suspended_and_its_view_scans() {
    let cluster = Cluster::with(&["--query-nodes=1", "--set=engine.rollup_bytes=100KiB"]).await;
    let client = cluster.client(0).await;
    rows(&client, "CREATE TABLE t (k INT PRIMARY KEY, n INT); INSERT INTO t VALUES (1, 5)").await;
    rows(&client, "CREATE MATERIALIZED VIEW each AS SELECT k, count(*) AS c FROM t GROUP BY k").await;
    rows(&client, "CREATE MATERIALIZED VIEW shares AS SELECT sum(100 / n) AS s FROM t").await;
    await_state(&client, "each", "ready").await;
    await_state(&client, "shares", "ready").await;

    rows(&client, "INSERT INTO t SELECT g, 0 FROM generate_series(2, 100000) g").await;
    assert_eq!(rows(&client, "SELECT count(*), sum(c) FROM each").await, ["100000|100000"]);
    assert_eq!(error_code(&client, "SELECT * FROM shares").await, "22012");
    for (view, reason) in [("each", "memory"), ("shares", "zero")] {
        // A suspension may end at any moment, so all is asked at once.
        let status = async || shown(&client, "state, bytes, reason", view).await;
        let status = eventually(view, async || Some(status().await).filter(|it| it.starts_with("suspended|"))).await;
        assert!(status.starts_with("suspended|0|") && status.contains(reason), "{view}: {status}");
    }

    rows(&client, "CREATE MATERIALIZED VIEW huge AS SELECT sum(length(repeat(k::text, 1000000))) AS s FROM t").await;
    await_state(&client, "huge", "suspended").await;

    rows(&client, "DELETE FROM t WHERE n = 0").await;
    await_state(&client, "shares", "ready").await;
    assert_eq!(rows(&client, "SELECT * FROM shares").await, ["20"]);
    assert_eq!(shown(&client, "table_name, uses, bytes > 0", "shares").await, "t|1|t");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_materialized_view_has_the_rights_of_a_view() {
    let cluster = Cluster::with(&["--query-nodes=1"]).await;
    let (admin, guest) = (cluster.client(0).await, cluster.client(0).await);
    rows(&admin, "CREATE TABLE t (k INT PRIMARY KEY); INSERT INTO t VALUES (1), (2); CREATE ROLE guest").await;
    rows(&admin, "CREATE MATERIALIZED VIEW v AS SELECT sum(k) AS s FROM t").await;
    await_state(&admin, "v", "ready").await;
    rows(&guest, "SET ROLE guest").await;
    for sql in ["SELECT * FROM v", "REFRESH MATERIALIZED VIEW v", "DROP MATERIALIZED VIEW v"] {
        assert_eq!(error_code(&guest, sql).await, "42501", "{sql}");
    }
    rows(&admin, "GRANT SELECT ON v TO guest").await;
    assert_eq!(rows(&guest, "SELECT * FROM v").await, ["3"]);
    assert_eq!(shown(&admin, "uses", "v").await, "1");
    assert!(rows(&guest, "SELECT * FROM silt.rollups").await.is_empty());

    // Its rollup does not let an owner read a table that it may not.
    rows(&admin, "GRANT CREATE ON SCHEMA public TO guest; ALTER MATERIALIZED VIEW v OWNER TO guest").await;
    assert_eq!(error_code(&guest, "SELECT * FROM v").await, "42501");
    rows(&admin, "GRANT SELECT ON t TO guest").await;
    assert_eq!(try_rows(&guest, "SELECT name FROM silt.rollups").await.unwrap(), ["v"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_view_whose_reads_cost_more_than_its_groups_gets_a_notice() {
    let cluster = Cluster::with(&["--query-nodes=1"]).await;
    let tables =
        "CREATE TABLE t (k INT PRIMARY KEY, g INT, c CHAR(3), u BIGINT); CREATE TABLE d (g INT PRIMARY KEY, name TEXT)";
    rows(&cluster.client(0).await, tables).await;
    for (query, columns) in [
        ("g % 2, c, sum(u), bool_or(u > 1), count(*) FILTER (WHERE k > 1) FROM t GROUP BY 1, 2", None),
        ("g % 2, count(DISTINCT u), max(g) FROM t GROUP BY 1", Some(r#""g", "u""#)),
        ("name, sum(u) FROM t JOIN d USING (g) GROUP BY 1", Some(r#""g""#)),
    ] {
        // The failure makes psql's notices part of what is returned.
        let commands = ["BEGIN", &format!("CREATE MATERIALIZED VIEW v AS SELECT {query}"), "SELECT 1 / 0"];
        let told = psql(&cluster.url(0), &commands, "").await.unwrap_err();
        let named = told.split_once("each value of ").and_then(|(_, rest)| rest.split_once(" in each"));
        assert!(told.contains("zero") && named.map(|(columns, _)| columns) == columns, "{query}: {told}");
    }
}
