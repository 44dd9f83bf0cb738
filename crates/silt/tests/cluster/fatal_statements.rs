//! Statements that once ended the process of a query node.

use crate::harness::{Cluster, error_code, rows};
use crate::wire::{Wire, parse, sync};

#[tokio::test]
async fn a_huge_number_of_centroids_is_refused() {
    let cluster = Cluster::with(&["--query-nodes=1"]).await;
    let client = cluster.client(0).await;
    for call in ["(g, 0.5, #)", "(g, 0.5, # + 0) OVER ()", "(0.5, #) WITHIN GROUP (ORDER BY g)"] {
        let query =
            |count| format!("SELECT approx_percentile_cont{} FROM generate_series(1, 3) g", call.replace('#', count));
        assert_eq!(error_code(&client, &query("100000000000000")).await, "54000", "{call}");
        assert_eq!(rows(&client, &query("10000")).await[0], "2", "{call}");
    }
}

#[tokio::test]
async fn the_word_when_does_not_hide_a_long_chain_of_operators() {
    let cluster = Cluster::with(&["--query-nodes=1"]).await;
    let client = cluster.client(0).await;
    rows(&client, r#"CREATE TABLE t (k INT PRIMARY KEY, "when" INT); INSERT INTO t VALUES (900, 0)"#).await;
    let chain = "+1".repeat(900);
    for link in ["+CASE WHEN true THEN 1 END", "+t.when", "+when", "::when", " COLLATE when"] {
        let flat = format!("{chain}{link}").repeat(110);
        let nested = (0..50).fold("1".to_owned(), |inner, _| format!("0+({inner}){link}{chain}"));
        for deep in [format!("1{flat}"), format!("CASE WHEN true THEN 1{flat} END"), nested] {
            assert_eq!(error_code(&client, &format!("DELETE FROM t WHERE 0 = {deep}")).await, "54001", "{link}");
        }
    }
    // The parser also knows another dialect's word for EXCEPT.
    let chain = " MINUS SELECT 1, 1".repeat(20_000);
    assert_eq!(error_code(&client, &format!("INSERT INTO t SELECT 1, 1 AS x{chain}")).await, "54001");
    // The branches of a CASE do lie side by side.
    let branches = String::from_iter((0..1000).map(|n| format!("WHEN k = {n} THEN {n} + 1 ")));
    assert_eq!(rows(&client, &format!("SELECT CASE {branches} END + 1 FROM t")).await, ["902"]);
}

fn nested(form: &str, depth: usize, innermost: &str) -> String {
    (0..depth).fold(innermost.to_owned(), |inner, _| form.replace('@', &inner))
}

#[tokio::test]
async fn an_expression_that_would_double_at_each_level_is_answered_or_refused() {
    let cluster = Cluster::with(&["--query-nodes=1", "--query-memory=1GiB"]).await;
    let client = cluster.client(0).await;
    let query =
        |form, depth| format!("SELECT {} FROM generate_series(1, 1) a", nested(form, depth, "nullif(a, 2)::int"));
    for form in [
        "coalesce(@, 1)",
        "coalesce(@, 1 / (a - 1))::int",
        "((@) BETWEEN 0 AND 1)::int",
        "((@) IN (1, 2))::int",
        "CASE WHEN @ = 1 THEN 1 WHEN a = 2 THEN 1 ELSE 0 END",
        "CASE WHEN @ > 0 THEN nullif(a, 2) END",
    ] {
        assert_eq!(rows(&client, &query(form, 40)).await, ["1"], "{form}");
    }
    assert_eq!(error_code(&client, &query("ifnull(@, 1)", 40)).await, "54001");
    assert_eq!(rows(&client, &query("ifnull(@, 1)", 5)).await, ["1"]);
    for form in ["SELECT a + a AS a FROM (@) t", "SELECT a + a AS a FROM (@) t GROUP BY 1"] {
        let doubled = nested(form, 40, "SELECT a FROM generate_series(0::bigint, 1) a");
        assert_eq!(
            rows(&client, &format!("SELECT * FROM ({doubled}) t WHERE a > 0")).await,
            [(1_u64 << 40).to_string()]
        );
    }
}

#[tokio::test]
async fn a_prepared_statement_cannot_execute_itself() {
    let cluster = Cluster::with(&["--query-nodes=1"]).await;
    let mut wire = Wire::connect(cluster.port).await;
    assert_eq!(wire.talk(&[parse("p", "EXECUTE p"), sync()]).await, "1 Z(I)");
    assert_eq!(wire.ask("EXECUTE p").await, "E(0A000) Z(I)");
}

#[tokio::test]
async fn the_name_of_a_type_may_have_any_number_of_dimensions() {
    let cluster = Cluster::with(&["--query-nodes=1"]).await;
    let query = format!("SELECT 'int{}'::regtype", "[]".repeat(100_000));
    assert_eq!(rows(&cluster.client(0).await, &query).await, ["integer[]"]);
}
