//! Queries that take the generic plan of their shape give the answers and errors of those that are planned afresh.

use tokio_postgres::{Client, SimpleQueryMessage};

use crate::harness::{Cluster, rows};

struct Pair {
    cluster: Cluster,
    generic: Client,
    custom: Client,
}

impl Pair {
    async fn start() -> Self {
        let cluster = Cluster::with(&["--query-nodes=2"]).await;
        let (generic, custom) = (cluster.client(0).await, cluster.client(0).await);
        rows(&custom, "SET plan_cache_mode = force_custom_plan").await;
        for sql in [
            "CREATE TABLE t (k INT PRIMARY KEY, g SMALLINT, w TEXT, at TIMESTAMPTZ, d DATE, n NUMERIC(8, 2), j JSONB)",
            "INSERT INTO t SELECT n, nullif(n % 7, 3), 'w' || n % 5, to_timestamp(n * 3600), to_timestamp(n * 86400)::date,
                    n * 0.25, ('{\"a\": ' || n % 2 || '}')::jsonb FROM generate_series(1, 300) AS s(n)",
            "CREATE TABLE u (g SMALLINT PRIMARY KEY, name TEXT)",
            "INSERT INTO u VALUES (1, 'one'), (2, 'two'), (4, 'four')",
            "CREATE VIEW v AS SELECT k, w FROM t WHERE k > 100",
        ] {
            rows(&custom, sql).await;
        }
        Self { cluster, generic, custom }
    }

    /// Runs the shape with each of the values in place of its `?`, and says how many took a generic plan.
    async fn compare(&self, shape: &str, values: &[&str]) -> u32 {
        let taken = async || self.cluster.metric("query-1", "silt_query_generic_plans_total").await;
        let before = taken().await;
        for sql in values.iter().map(|value| shape.replace('?', value)) {
            assert_eq!(outcome(&self.generic, &sql).await, outcome(&self.custom, &sql).await, "{sql}");
        }
        (taken().await - before) as u32
    }

    async fn both(&self, sql: &str) {
        rows(&self.generic, sql).await;
        rows(&self.custom, sql).await;
    }
}

async fn outcome(client: &Client, sql: &str) -> Result<Vec<String>, String> {
    let messages = client.simple_query(sql).await.map_err(|error| format!("{:?}", error.code()))?;
    let lines = messages.iter().map(|message| match message {
        SimpleQueryMessage::Row(row) => format!("{:?}", Vec::from_iter((0..row.len()).map(|column| row.get(column)))),
        other => format!("{other:?}"),
    });
    Ok(lines.collect())
}

#[tokio::test]
async fn no_plan_remembers_a_value() {
    let pair = Pair::start().await;
    for distribute in ["never", "always", "shuffle"] {
        pair.both(&format!("SET silt.distribute = {distribute}")).await;
        for shape in [
            "SELECT * FROM t WHERE k = ?",
            "SELECT count(*), sum(k) FROM t WHERE g = 2 AND g = ?",
            "SELECT count(*) FROM t WHERE g = 2 AND g <> ?",
            "SELECT count(*) FROM t WHERE g IN (1, 2, 5, 6) AND g IN (2, ?) AND g NOT IN (?, 1)",
            "SELECT count(*) FROM t WHERE g IN (1, 2, 5, 6) OR g NOT IN (?, 1)",
            "SELECT g, count(*) FROM t WHERE k > 3 AND k BETWEEN ? AND 20 GROUP BY g ORDER BY g",
            "SELECT k FROM t WHERE g = ? ORDER BY k DESC LIMIT 3",
            "SELECT g, k FROM t WHERE g = 2 OR g = ? ORDER BY g, k LIMIT 50",
            "SELECT name, sum(k) FROM t JOIN u USING (g) WHERE g <= ? GROUP BY name ORDER BY name",
            "SELECT name, k FROM t LEFT JOIN u ON t.g = u.g WHERE k < 9 AND (u.g = ? OR k = 1) ORDER BY k",
            "SELECT k, rank() OVER (ORDER BY w) FROM t WHERE k < ? ORDER BY k",
        ] {
            assert!(pair.compare(shape, &["2", "2", "4", "1", "2", "0"]).await >= 5, "{shape}");
        }
    }
}

#[tokio::test]
async fn a_literal_that_its_column_cannot_hold_is_planned_afresh() {
    let pair = Pair::start().await;
    let count = |condition: &str| format!("SELECT count(*) FROM t WHERE {condition}");
    assert_eq!(pair.compare(&count("g < ?"), &["1", "2", "2.5", "70000", "1e1", "5"]).await, 2);
    assert_eq!(pair.compare(&count("n <= ?"), &["1", "1.25", "1.249", "1e-3", "123456789", "7"]).await, 2);
    assert_eq!(pair.compare(&count("d > '?'"), &["1970-02-01", "1970-03-01", "never", "1970-02-30"]).await, 1);
    assert_eq!(pair.compare(&count("w = '?'"), &["w1", "w2", "", "w''"]).await, 3);
    assert_eq!(pair.compare(&count("d >= TIMESTAMP '?'"), &["1970-02-01", "1970-02-01 12:00"]).await, 0);
    assert_eq!(pair.compare(&count("j = '?'"), &[r#"{"a":1}"#, r#"{"a"  :0}"#]).await, 0);
    assert_eq!(pair.compare(&count("g = ? + 1"), &["1", "3"]).await, 0);
}

#[tokio::test]
async fn a_text_that_comes_again_takes_the_plan_that_it_left() {
    let pair = Pair::start().await;
    let has_no_shape = "SELECT count(*) FROM t WHERE k + 1 < 200 AND g IN (SELECT g FROM u WHERE length(name) = ?)";
    assert_eq!(pair.compare(has_no_shape, &["3", "4", "3", "4"]).await, 2);
    rows(&pair.custom, "INSERT INTO u VALUES (6, 'six')").await;
    assert_eq!(pair.compare(has_no_shape, &["3"]).await, 1);
    rows(&pair.custom, "ALTER TABLE u DROP COLUMN name; ALTER TABLE u ADD COLUMN name TEXT DEFAULT 'any'").await;
    assert_eq!(pair.compare(has_no_shape, &["3", "3"]).await, 1);
    for changing in ["now() > '2000-01-01'", "g = (SELECT max(g) FROM u)"] {
        let query = format!("SELECT count(*) FROM t WHERE EXISTS (SELECT 1 FROM u WHERE u.g = t.g AND {changing})");
        assert_eq!(pair.compare(&query, &[""; 3]).await, 0);
    }
}

#[tokio::test]
async fn parameters_are_bound_like_literals() {
    let pair = Pair::start().await;
    let sql = "SELECT count(*) FROM t WHERE w = $2 AND k < $1 AND g IN ($3, 2) AND k <> $1";
    for (k, w, g) in [(50_i32, "w1", Some(1_i32)), (200, "w2", Some(4)), (-1, "w2", Some(4)), (90, "w3", None)] {
        let count = async |client: &Client| client.query_one(sql, &[&k, &w, &g]).await.unwrap().get::<_, i64>(0);
        assert_eq!(count(&pair.generic).await, count(&pair.custom).await);
    }
    assert_eq!(pair.cluster.metric("query-1", "silt_query_generic_plans_total").await, 1.0);
}

#[tokio::test]
async fn a_plan_follows_the_rows_the_catalog_and_the_session() {
    let pair = Pair::start().await;
    let check = async || {
        for shape in ["SELECT * FROM u WHERE g < ? ORDER BY g", "SELECT count(*), min(w) FROM v WHERE k < ?"] {
            assert!(pair.compare(shape, &["200", "250"]).await > 0, "{shape}");
        }
        let hours = "SELECT max(at::text) FROM t WHERE at < '1970-01-03 ?:00'";
        assert!(pair.compare(hours, &["01", "02"]).await > 0);
        pair.compare("SELECT count(*) FROM u", &[""; 2]).await;
        pair.compare("SELECT * FROM (SELECT g FROM u LIMIT 3) few ORDER BY 1 OFFSET 3", &[""; 2]).await;
        assert_eq!(pair.compare("SELECT current_setting('my.own', true), min(g) FROM u", &[""; 2]).await, 0);
        assert_eq!(pair.compare("SELECT count(*) FROM t WHERE at < now()", &[""; 2]).await, 0);
        assert_eq!(pair.compare("SELECT count(*) FROM t WHERE g = (SELECT max(g) FROM u)", &[""; 2]).await, 0);
    };
    check().await;
    for change in [
        "INSERT INTO u VALUES (5, 'five'), (6, 'six')",
        "ALTER TABLE u ADD COLUMN extra INT DEFAULT 7",
        "DROP TABLE u; CREATE TABLE u (name TEXT, g BIGINT PRIMARY KEY); INSERT INTO u VALUES ('new', 2)",
        "DROP VIEW v; CREATE VIEW v AS SELECT k, 'other' AS w FROM t",
    ] {
        rows(&pair.custom, change).await;
        check().await;
    }
    pair.both("SET TIME ZONE 'Asia/Tokyo'; SET my.own = 'x'").await;
    check().await;

    rows(&pair.generic, "BEGIN; INSERT INTO u VALUES ('mine', 9)").await;
    assert_eq!(rows(&pair.generic, "SELECT * FROM u WHERE g < 200 ORDER BY g").await, ["new|2", "mine|9"]);
}

#[tokio::test]
async fn only_constants_and_a_row_by_its_whole_key_do_without_operators() {
    let pair = Pair::start().await;
    rows(&pair.custom, "CREATE TABLE pairs (a INT, b TEXT, v INT, PRIMARY KEY (a, b))").await;
    rows(&pair.custom, "INSERT INTO pairs VALUES (1, 'x', 10), (1, 'y', 11), (2, 'x', NULL)").await;
    for change in ["DELETE FROM t WHERE k = 4", "CHECKPOINT", "ALTER TABLE t ADD COLUMN added INT DEFAULT 7"] {
        rows(&pair.custom, change).await;
        for (shape, has_shortcut) in [
            ("SELECT * FROM t WHERE k = ?", true),
            ("SELECT x.n AS amount, x.g FROM t AS x WHERE x.k = ? LIMIT 1", true),
            ("SELECT v FROM pairs WHERE b = 'x' AND a = ?", true),
            ("SELECT 1, 'one' AS name, NULL::date", true),
            ("SELECT v FROM pairs WHERE a = ? AND v = 11", false),
            ("SELECT w FROM t WHERE k = ? AND g = 1", false),
            ("SELECT w FROM t WHERE k = ? OFFSET 1", false),
            ("SELECT w FROM v WHERE k = ?", false),
            ("SELECT g + 1 FROM t WHERE k = ?", false),
            ("SELECT current_setting('TimeZone'), current_user", false),
        ] {
            let taken = async || pair.cluster.metric("query-1", "silt_query_shortcuts_total").await;
            let before = taken().await;
            pair.compare(shape, &["1", "1", "1", "2", "3", "4", "1", "999", "99999999999", "1.5"]).await;
            assert_eq!(taken().await - before >= 5.0, has_shortcut, "{shape}");
        }
    }
}

#[tokio::test]
async fn concurrent_lookups_each_get_their_own_row() {
    let pair = Pair::start().await;
    let look_up = async |first: i32| {
        let client = pair.cluster.client(0).await;
        let statement = client.prepare("SELECT k, w FROM t WHERE k = $1").await.unwrap();
        for key in (first..320).step_by(16) {
            let found = client.query_opt(&statement, &[&key]).await.unwrap().map(|row| (row.get(0), row.get(1)));
            assert_eq!(found, (1..=300).contains(&key).then(|| (key, format!("w{}", key % 5))));
        }
    };
    futures::future::join_all((0..16).map(look_up)).await;
}
