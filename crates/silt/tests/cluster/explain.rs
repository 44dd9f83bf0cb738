//! What `EXPLAIN ANALYZE` and `EXPLAIN (FORMAT JSON)` show.

use serde_json::Value;

use crate::harness::{Cluster, connect, error_code, rows};

const QUERY: &str = "SELECT label, count(*), sum(a_column_with_a_long_name * 2 + facts.id) AS total FROM facts
    JOIN labels ON labels.id = kind WHERE a_column_with_a_long_name > (SELECT min(id) FROM labels) GROUP BY label ORDER BY total";

#[tokio::test]
async fn explain_fits_a_terminal_and_says_where_the_time_went() {
    let cluster = Cluster::with(&[]).await;
    let client = cluster.client(0).await;
    for statement in [
        "CREATE TABLE facts (id INT PRIMARY KEY, kind INT, a_column_with_a_long_name BIGINT)",
        "CREATE TABLE labels (id INT PRIMARY KEY, label TEXT)",
        "INSERT INTO facts SELECT i, i % 3, i FROM generate_series(1, 50000) s(i)",
        "INSERT INTO labels VALUES (0, 'a'), (1, 'b'), (2, 'c')",
    ] {
        rows(&client, statement).await;
    }
    for distribute in ["never", "always", "shuffle"] {
        rows(&client, &format!("SET silt.distribute = {distribute}")).await;
        let lines = rows(&client, &format!("EXPLAIN ANALYZE {QUERY}")).await;
        let text = lines.join("\n");
        assert!(lines.iter().all(|line| line.chars().count() <= 78), "{text}");
        for wanted in
            ["rows=3", "table=facts", "Snapshot Time: ", "Planning Time: ", "Execution Time: ", "Total Time: "]
        {
            assert!(text.contains(wanted), "no {wanted} in {text}");
        }
        if distribute == "never" {
            // The scan does the join itself, and this first query has nothing in its cache.
            assert!(!text.contains("-> HashJoin") && text.contains("in place of: "), "{text}");
            assert!(text.contains("Fetching from the "), "{text}");
        }
        assert_eq!(text.contains("-> Gather") && text.contains("query-1: rows="), distribute == "always", "{text}");

        for analyze in [false, true] {
            let sql = format!("EXPLAIN (ANALYZE {analyze}, FORMAT JSON) {QUERY}");
            assert_eq!(client.prepare(&sql).await.unwrap().columns()[0].type_().name(), "json");
            let json = rows(&client, &sql).await.concat();
            let whole: Value = serde_json::from_str(&json).unwrap();
            assert!(whole[0]["Plan"]["Node Type"].is_string() && json.contains("table=facts"), "{json}");
            assert_eq!(whole[0]["Execution Time"].is_number(), analyze, "{json}");
        }
    }
    assert_eq!(error_code(&client, "EXPLAIN (FORMAT XML) SELECT 1").await, "0A000");
}

#[tokio::test]
async fn explain_shows_no_value_that_a_view_hides() {
    let cluster = Cluster::with(&["--query-nodes=1"]).await;
    let admin = cluster.client(0).await;
    let setup = "CREATE TABLE staff (name TEXT PRIMARY KEY, salary INT); INSERT INTO staff VALUES ('a', 123456789), ('b', 5);
        CREATE VIEW masked AS SELECT md5(name || (SELECT max(salary) FROM staff)) FROM staff ORDER BY salary DESC LIMIT 1;
        CREATE USER ann; GRANT SELECT ON masked TO ann";
    rows(&admin, setup).await;
    let ann = connect(&cluster.url(0).replace("silt@", "ann@")).await.unwrap();
    for options in ["", "ANALYZE", "ANALYZE VERBOSE", "(FORMAT JSON)", "(ANALYZE, FORMAT JSON)"] {
        let plan = rows(&ann, &format!("EXPLAIN {options} SELECT * FROM masked")).await.concat();
        assert!(plan.contains("Scan") && !plan.contains("123456789"), "{plan}");
    }
    rows(&admin, "GRANT SELECT ON staff TO ann").await;
    assert!(rows(&ann, "EXPLAIN SELECT * FROM masked").await.concat().contains("123456789"));
}
