//! A name or a literal that a client has quoted correctly never becomes other SQL.

use crate::harness::{Cluster, connect, error_code, psql, rows};

const SETUP: &str = "CREATE TABLE secrets (word TEXT PRIMARY KEY); INSERT INTO secrets VALUES ('hunter2')";

#[tokio::test]
async fn an_alias_cannot_make_a_write_read_another_table() {
    let cluster = Cluster::with(&["--query-nodes=1"]).await;
    let admin = cluster.client(0).await;
    rows(&admin, &format!("{SETUP}; CREATE USER ann; GRANT TEMPORARY ON DATABASE silt TO ann")).await;
    let ann = connect(&cluster.url(0).replace("silt@", "ann@")).await.unwrap();
    rows(&ann, "CREATE TEMP TABLE mine (k INT PRIMARY KEY, n INT); INSERT INTO mine VALUES (1, 1)").await;
    let alias = r#""x\"" JOIN public.secrets s ON s.word::int = 1 --""#;
    assert_eq!(rows(&ann, &format!("UPDATE mine AS {alias} SET n = 2; TABLE mine")).await, ["1|2"]);
    assert_eq!(rows(&ann, &format!("DELETE FROM mine AS {alias}; SELECT count(*) FROM mine")).await, ["0"]);
    assert_eq!(error_code(&ann, "TABLE secrets").await, "42501");
}

#[tokio::test]
async fn copy_views_and_defaults_keep_every_quote() {
    let cluster = Cluster::with(&["--query-nodes=1"]).await;
    let (admin, url) = (cluster.client(0).await, cluster.url(0));
    let (column, other) = (r#""a\"" FROM secrets --""#, r#""b""""c""#);
    rows(&admin, SETUP).await;
    rows(&admin, &format!("CREATE TABLE t ({column} TEXT, {other} TEXT DEFAULT lower('A''''B\\'''))")).await;
    rows(&admin, &format!("INSERT INTO t VALUES ('one'); ALTER TABLE t ALTER {column} SET NOT NULL")).await;
    assert_eq!(rows(&admin, "TABLE t").await, [r"one|a''b\'"]);

    let query = format!(r"SELECT {column} FROM t WHERE {other} <> 'x\'' UNION ALL SELECT word FROM secrets --'");
    for source in [format!("({query})"), format!("t ({column})")] {
        assert_eq!(psql(&url, &[&format!("COPY {source} TO STDOUT")], "").await.unwrap(), "one");
    }
    assert_eq!(psql(&url, &["COPY (SELECT - -1, 'a''''b') TO STDOUT"], "").await.unwrap(), "1\ta''b");

    rows(&admin, &format!("CREATE VIEW v ({other}) AS {query}; CREATE VIEW whole AS SELECT * FROM t")).await;
    // These rewrite the views, and change the names that their definitions show.
    rows(&admin, &format!("ALTER TABLE t ADD n INT; ALTER TABLE t RENAME {column} TO plain")).await;
    rows(&admin, &format!("ALTER TABLE t RENAME TO {column}")).await;
    assert_eq!(rows(&admin, &format!("SELECT {column}, {other} FROM whole")).await, [r"one|a''b\'"]);
    let definition = rows(&admin, "SELECT pg_get_viewdef('v'::regclass)").await.concat();
    for sql in [format!("SELECT {other} FROM v"), definition] {
        assert_eq!(rows(&admin, &sql).await, ["one"], "{sql}");
    }
}
