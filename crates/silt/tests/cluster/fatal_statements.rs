//! Statements that once ended the process of a query node.

use crate::harness::{Cluster, error_code, rows};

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
    // The branches of a CASE do lie side by side.
    let branches = String::from_iter((0..1000).map(|n| format!("WHEN k = {n} THEN {n} + 1 ")));
    assert_eq!(rows(&client, &format!("SELECT CASE {branches} END + 1 FROM t")).await, ["902"]);
}
