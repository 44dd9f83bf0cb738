//! What a user is told about a statement that is wrong, or that Silt cannot run.

use tokio_postgres::Client;
use tokio_postgres::error::{DbError, ErrorPosition};

use crate::harness::{Cluster, rows};

/// A statement with `‸` where PostgreSQL points, its SQLSTATE, and a part of its hint.
const LOCATED: [(&str, &str, &str); 16] = [
    ("SELECT id, ‸nmae FROM t", "42703", "the column \"t.name\""),
    ("  /* é */ SELECT 'é', u.name\nFROM t u WHERE ‸u.amont > 1", "42703", "the column \"u.amount\""),
    ("SELECT ‸nothing_like_it FROM t", "42703", ""),
    ("SELECT ‸u.id FROM t", "42P01", ""),
    ("SELECT 1 FROM t JOIN ‸public.missing ON true", "42P01", ""),
    ("SELECT ‸id FROM t, t AS u", "42702", ""),
    ("SELECT ‸name, count(*) FROM t GROUP BY amount", "42803", ""),
    ("SELECT ‸lenght(name) FROM t", "42883", "the function \"length\""),
    ("SELECT 1, ‸upper(id) FROM t", "42883", "explicit type casts"),
    ("SELECT ‸sum(name) FROM t", "42883", "explicit type casts"),
    ("SELECT 1 FROM t WHERE id = 1 AND name ‸= amount AND id = 2", "42883", "explicit type casts"),
    ("SELECT id + 1, 2 ‸+ name FROM t", "42883", "explicit type casts"),
    ("SELECT 1 FROM t WHERE id = ‸'one'", "22P02", ""),
    ("SELECT (1, 2), (3 + ‸) FROM t", "42601", "Expected"),
    ("SELECT 1 FROM t WHERE‸", "42601", "Expected"),
    ("UPDATE t SET amount = 1 WHERE ‸nmae = 'a'", "42703", "the column \"t.name\""),
];

/// Many of these fail somewhere inside DataFusion. Each is tried in each of [`PLACES`].
const VALUES: [&str; 36] = [
    "sum(count(*))",
    "sum(name)",
    "avg(day)",
    "min(id, id)",
    "count()",
    "bool_and(id)",
    "bit_or(name)",
    "string_agg(id, id)",
    "rank()",
    "rank() OVER ()",
    "sum(rank() OVER ())",
    "ntile(name) OVER ()",
    "lag() OVER ()",
    "count(*)",
    "grouping(id)",
    "bool_or(id = 1) OVER (ROWS 1 PRECEDING)",
    "sum(id) OVER (ORDER BY name RANGE 1 PRECEDING)",
    "stddev(name)",
    "generate_series(1, id)",
    "unnest(id)",
    "NOT name",
    "id AND true",
    "-name",
    "CASE WHEN name THEN 1 END",
    "(id).field",
    "coalesce(id, day)",
    "greatest()",
    "nullif(id)",
    "(SELECT id, name FROM t)",
    "id IN (SELECT day FROM t)",
    "ROW(id) = id",
    "ARRAY[id, day]",
    "day::int",
    "id::money",
    "id = ANY (name)",
    "percentile_cont(0.5) WITHIN GROUP (ORDER BY name)",
];

const PLACES: [&str; 8] = [
    "SELECT # FROM t",
    "SELECT 1 FROM t WHERE #",
    "SELECT name FROM t GROUP BY #",
    "SELECT DISTINCT name FROM t ORDER BY #",
    "SELECT 1 FROM t JOIN (SELECT 1) u ON #",
    "SELECT 1 FROM t LIMIT #",
    "SELECT 1 UNION SELECT #, 2 FROM t",
    "SELECT * FROM t, LATERAL (VALUES (#), (day)) v(a)",
];

async fn cluster_with_table() -> (Cluster, Client) {
    let cluster = Cluster::with(&[]).await;
    let client = cluster.client(0).await;
    rows(&client, "CREATE TABLE t (id INT PRIMARY KEY, name TEXT, amount NUMERIC(9,2), day DATE)").await;
    rows(&client, "INSERT INTO t VALUES (1, 'one', 1.5, '2024-02-29')").await;
    (cluster, client)
}

#[tokio::test]
async fn an_error_points_at_its_cause_and_has_a_hint() {
    let (_cluster, client) = cluster_with_table().await;
    for (marked, code, hint) in LOCATED {
        let (sql, position) = (marked.replace('‸', ""), marked.chars().position(|it| it == '‸').unwrap() as u32 + 1);
        let errors = [
            (client.simple_query(&sql).await.err(), position),
            (client.simple_query(&format!("SELECT 1; {sql}")).await.err(), position + 10),
            (client.query(&sql, &[]).await.err(), position),
        ];
        for (error, position) in errors {
            let error = error.as_ref().and_then(|error| error.as_db_error()).expect(marked);
            assert_eq!(error.code().code(), code, "{marked}: {error}");
            assert_eq!(error.position(), Some(&ErrorPosition::Original(position)), "{marked}: {error}");
            assert!(
                error.hint().map_or(hint.is_empty(), |ours| !hint.is_empty() && ours.contains(hint)),
                "{marked}: {error}"
            );
        }
    }
}

#[tokio::test]
async fn no_error_shows_the_insides_of_the_engine() {
    let (_cluster, client) = cluster_with_table().await;
    let leaks = |error: &DbError| {
        let marks =
            ["{", "Utf8", "Int32", "Int64", "Decimal", "Date32", "Expr", "Exec", "Plan", "DataFusion", "__", "_cast"];
        error.code().code() == "XX000" || marks.iter().any(|mark| error.message().contains(mark))
    };
    let mut faults = Vec::new();
    for sql in PLACES.iter().flat_map(|place| VALUES.map(|value| place.replace('#', value))) {
        let error = client.simple_query(&sql).await.err();
        let error = error.as_ref().map(|error| error.as_db_error().expect("the connection is sound"));
        faults.extend(error.filter(|error| leaks(error)).map(|error| format!("{sql}: {error}")));
    }
    assert!(faults.is_empty(), "{faults:#?}");
}
