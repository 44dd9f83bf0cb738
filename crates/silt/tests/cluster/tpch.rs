//! TPC-H's 22 queries, on tables that have been updated and partly folded, must give DuckDB's answers: on one node,
//! and spread over three.

#[path = "../tpch/workload.rs"]
mod workload;

use std::path::Path;

use bytes::Bytes;
use futures::SinkExt;

use self::workload::{SCHEMA, TABLES};
use crate::harness::{Cluster, NO_LOST_WORKERS, rows};

const SCALE: f64 = 0.02;

/// These run twice, with `{n}` 0 and then 1. The first round is folded, and the second stays in the delta.
const CHANGES: [&str; 7] = [
    "UPDATE lineitem SET l_discount = l_discount + 0.01, l_shipdate = l_shipdate + 9 WHERE l_orderkey % 7 = {n}",
    "DELETE FROM lineitem WHERE (l_orderkey + l_linenumber) % 11 = {n}",
    "DELETE FROM orders WHERE o_orderkey % 23 = {n}",
    "UPDATE orders SET o_orderstatus = 'F', o_orderpriority = '1-URGENT' WHERE o_custkey % 13 = {n}",
    "UPDATE customer SET c_acctbal = c_acctbal * 2, c_mktsegment = 'BUILDING' WHERE c_custkey % 9 = {n}",
    "UPDATE partsupp SET ps_availqty = ps_availqty + 100 WHERE ps_partkey % 5 = {n}",
    "DELETE FROM part WHERE p_partkey % 31 = {n}",
];

#[tokio::test]
async fn the_answers_are_duckdbs() {
    let cluster = Cluster::with(&["--query-nodes=3", NO_LOST_WORKERS]).await;
    let (client, folder) = (cluster.client(0).await, tempfile::tempdir().unwrap());
    let mut history = vec![SCHEMA.to_owned()];
    rows(&client, "ALTER SYSTEM SET folding = off").await;
    rows(&client, &SCHEMA.replace(");\n", ") WITH (tablets = 3);\n")).await;
    for table in TABLES {
        let (text, path) = (workload::text(table, SCALE, 1, 1), folder.path().join(table));
        std::fs::write(&path, &text).unwrap();
        history.push(format!("COPY {table} FROM '{}' (FORMAT csv, DELIMITER '|', HEADER false)", path.display()));
        let mut copy =
            std::pin::pin!(client.copy_in(&format!("COPY {table} FROM STDIN (DELIMITER '|')")).await.unwrap());
        copy.send(Bytes::from(text)).await.unwrap();
        copy.finish().await.unwrap();
    }
    for round in ["0", "1"] {
        rows(&client, "CHECKPOINT").await;
        for change in CHANGES.map(|change| change.replace("{n}", round)) {
            rows(&client, &change).await;
            history.push(change);
        }
    }
    let mixed = "SELECT files > 0 AND delta_bytes > 0 AND dead_rows > 0 FROM silt.tables WHERE name = 'lineitem'";
    assert_eq!(rows(&client, mixed).await, ["t"]);

    let mut parameters = workload::parameters(SCALE);
    // At this scale, the specification's values for these would find no rows.
    for (number, values) in [(11, "GERMANY,0.002"), (18, "260"), (20, "f,1994-01-01,CANADA")] {
        parameters[number - 1] = values.to_owned();
    }
    let (view, queries) = workload::queries(parameters);
    rows(&client, &view).await;
    history.push(view);
    let expected = duckdb(&[&history[..], &queries].concat()).await.split_off(history.len());

    for mode in ["never", "always", "shuffle"] {
        rows(&client, &format!("SET silt.distribute = {mode}")).await;
        for (number, (sql, expected)) in (1..).zip(queries.iter().zip(&expected)) {
            assert!(expected.first().is_some_and(|row| row != "NULL"), "query {number} has no rows to compare");
            let found = rows(&client, sql).await;
            assert_eq!(found.len(), expected.len(), "query {number}, distribute = {mode}");
            for (found, expected) in found.iter().zip(expected) {
                let agrees = found.split('|').zip(expected.split('|')).all(|(ours, theirs)| is_same(ours, theirs));
                assert!(agrees, "query {number}, distribute = {mode}:\n  Silt   {found}\n  DuckDB {expected}");
            }
        }
    }
    let failures = cluster.metric("query-1", "silt_query_failed_attempts_total").await;
    assert_eq!(failures, 0.0, "some query fell back to one node");
}

/// Exactly, except for quotients, which are floats in DuckDB. Nothing else has more than six places.
fn is_same(ours: &str, theirs: &str) -> bool {
    let is_quotient = ours.split_once('.').is_some_and(|(_, places)| places.len() > 6);
    match (ours.parse::<f64>(), theirs.parse::<f64>()) {
        (Ok(ours), Ok(theirs)) if is_quotient => (ours - theirs).abs() <= 1e-12 * theirs.abs(),
        _ => ours == theirs,
    }
}

/// The rows of each statement. `make test` puts the repository's own Python first on the path.
pub async fn duckdb(statements: &[String]) -> Vec<Vec<String>> {
    let script = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/tpch/duck.py");
    let mut python = tokio::process::Command::new("python3");
    let output = python.arg(script).arg(serde_json::to_string(statements).unwrap()).output().await.unwrap();
    assert!(output.status.success(), "{}\nRun this through `make test`.", String::from_utf8_lossy(&output.stderr));
    serde_json::from_slice(&output.stdout).unwrap()
}
