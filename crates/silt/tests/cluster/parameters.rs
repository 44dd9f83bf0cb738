//! Parameters whose types come from their places. The driver has each statement described, and sends binary values.

use tokio_postgres::Client;
use tokio_postgres::types::{ToSql, Type};

use crate::harness::{Cluster, rows};

async fn ids(client: &Client, sql: &str, value: &(dyn ToSql + Sync)) -> Vec<i32> {
    let found = client.query(sql, &[value]).await.unwrap_or_else(|error| panic!("{sql}: {error:?}"));
    found.iter().map(|row| row.get(0)).collect()
}

async fn start() -> (Cluster, Client) {
    let cluster = Cluster::with(&["--query-nodes=1"]).await;
    let client = cluster.client(0).await;
    let create = "CREATE TABLE t (id INT PRIMARY KEY, c CHAR(3), w TEXT)";
    rows(&client, &format!("{create}; INSERT INTO t VALUES (1, 'a', 'a'), (2, 'b', 'a ')")).await;
    (cluster, client)
}

#[tokio::test]
async fn the_padding_of_a_char_does_not_count_in_a_parameter() {
    let (_cluster, client) = start().await;
    assert_eq!(ids(&client, "SELECT id FROM t WHERE c = ANY($1)", &["a  "]).await, [1]);
    assert_eq!(ids(&client, "SELECT id FROM t WHERE c <> ALL($1)", &["a  "]).await, [2]);
    assert_eq!(ids(&client, "SELECT id FROM t WHERE w = ANY($1)", &["a "]).await, [2]);
    let declared = client.query_typed("SELECT id FROM t WHERE w = $1", &[(&"a ", Type::BPCHAR)]).await.unwrap();
    assert_eq!(declared[0].get::<_, i32>(0), 1);
    assert_eq!(client.execute("DELETE FROM t WHERE c = ANY($1)", &[&["a  "]]).await.unwrap(), 1);
}

#[tokio::test]
async fn a_parameter_takes_the_type_that_its_place_allows() {
    let (_cluster, client) = start().await;
    for condition in ["WHERE $1", "WHERE NOT $1 OR id > 0", "WHERE $1 IS TRUE", "JOIN (SELECT 1) one ON $1"] {
        assert_eq!(ids(&client, &format!("SELECT id FROM t {condition} ORDER BY id"), &true).await, [1, 2]);
    }
    assert_eq!(ids(&client, "SELECT g::int FROM generate_series(1, $1) g", &2).await, [1, 2]);
    assert_eq!(ids(&client, "SELECT (ntile($1) OVER (ORDER BY id))::int FROM t ORDER BY 1", &2).await, [1, 2]);
    assert_eq!(ids(&client, "SELECT min(id) OVER (ORDER BY id ROWS $1 PRECEDING) FROM t", &1_i64).await, [1, 1]);
    assert_eq!(ids(&client, "SELECT id FROM t WHERE $1 || id = 'x2'", &"x").await, [2]);
    assert_eq!(ids(&client, "SELECT id, $1 || id FROM t ORDER BY id", &"x").await, [1, 2]);
    assert_eq!(ids(&client, "SELECT count(*)::int FROM (SELECT w FROM t UNION SELECT $1) u", &"x").await, [3]);
}

#[tokio::test]
async fn a_parameter_takes_its_type_from_a_function_or_its_first_use() {
    let (_cluster, client) = start().await;
    assert_eq!(ids(&client, "SELECT id FROM t WHERE CASE WHEN $1 THEN id = 1 END", &true).await, [1]);
    assert_eq!(ids(&client, "SELECT (count(*) FILTER (WHERE $1))::int FROM t", &true).await, [2]);
    assert_eq!(ids(&client, "SELECT id FROM t WHERE id = coalesce($1, id)", &2).await, [2]);
    assert_eq!(ids(&client, "SELECT s.least FROM (SELECT least(id, $1) FROM t) s ORDER BY 1", &5).await, [1, 2]);
    assert_eq!(ids(&client, "SELECT id FROM t WHERE left(w, $1) = 'a '", &2).await, [2]);
    assert_eq!(ids(&client, "SELECT extract(day FROM $1 * interval '1 day')::int", &3.0).await, [3]);
    assert_eq!(ids(&client, "SELECT id FROM t WHERE w = $1 OR id = $1::int", &"2").await, [2]);
    assert_eq!(ids(&client, "SELECT length(round(1.256, $1)::text)", &1).await, [3]);
    let series = "SELECT count(*)::int FROM generate_series(5000000000 + 0, $1, 1)";
    assert_eq!(ids(&client, series, &5_000_000_001_i64).await, [2]);
    let recursive = "WITH RECURSIVE r(n) AS (SELECT $1 UNION ALL SELECT n || 'x' FROM r WHERE length(n) < 2)";
    assert_eq!(ids(&client, &format!("{recursive} SELECT length(n) FROM r ORDER BY 1"), &"a").await, [1, 2]);
}
