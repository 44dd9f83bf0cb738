//! Passwords, the limits on a role, and where secrets must never be seen.

use std::path::Path;

use crate::harness::{Cluster, connect, error_code, eventually, get, psql, rows, try_rows};
use crate::wire::{Wire, message, untagged};

const ENDLESS: &str = "SELECT sum(value) FROM generate_series(1, 1000000000000) g (value)";

fn url(cluster: &Cluster, node: usize, credentials: &str) -> String {
    cluster.url(node).replace("silt@", &format!("{credentials}@"))
}

/// The SQLSTATE of a login that must fail.
async fn refusal(url: &str) -> String {
    let error = connect(url).await.err().unwrap_or_else(|| panic!("{url} was let in"));
    error.code().map_or("asked for a password", |code| code.code()).to_owned()
}

/// Begins a login, and returns the salt and the iteration count that the server sends.
async fn challenge(port: u16, user: &str) -> String {
    let mut wire = Wire::open(port).await;
    let greeting = untagged(format!("\0\x03\0\0user\0{user}\0\0").as_bytes());
    wire.send(&[greeting, message('p', "SCRAM-SHA-256\0\0\0\0\x0dn,,n=,r=abcde")]).await;
    wire.reply().await.unwrap();
    wire.reply().await.unwrap().text().split_once(",s=").unwrap().1.to_owned()
}

#[tokio::test]
async fn a_role_with_a_password_must_always_give_it() {
    let cluster = Cluster::start().await;
    let admin = cluster.client(0).await;
    rows(&admin, "CREATE USER ann PASSWORD 'right'; CREATE USER bob; CREATE ROLE team PASSWORD 'right'").await;
    let ann = connect(&url(&cluster, 1, "ann:right")).await.unwrap();
    assert_eq!(rows(&ann, "SELECT current_user, current_setting('is_superuser')").await, ["ann|off"]);
    assert_eq!(refusal(&url(&cluster, 1, "ann")).await, "asked for a password");
    assert_eq!(refusal(&url(&cluster, 1, "ann:wrong")).await, "28P01");
    assert_eq!(refusal(&url(&cluster, 1, "nobody:right")).await, "28P01");
    assert_eq!(refusal(&url(&cluster, 1, "team:right")).await, "28000");

    let decoy = challenge(cluster.port, "nobody").await;
    assert_eq!(decoy, challenge(cluster.port + 1, "nobody").await);
    assert_ne!(decoy, challenge(cluster.port, "somebody").await);
    assert_eq!(decoy.len(), challenge(cluster.port, "ann").await.len());

    psql(&url(&cluster, 0, "ann:right"), &[r"\password"], "other\nother\n").await.unwrap();
    assert_eq!(refusal(&url(&cluster, 1, "ann:right")).await, "28P01");
    assert_eq!(psql(&url(&cluster, 1, "ann:other"), &["SELECT user"], "").await.unwrap(), "ann");
    rows(&admin, "REVOKE CONNECT ON DATABASE silt FROM PUBLIC").await;
    assert_eq!(refusal(&url(&cluster, 1, "ann:other")).await, "42501");
    rows(&admin, "GRANT CONNECT ON DATABASE silt TO PUBLIC").await;

    // Once `silt` has a password, nobody gets in without one.
    connect(&url(&cluster, 1, "bob")).await.unwrap();
    rows(&admin, "ALTER USER silt PASSWORD 'top'").await;
    assert_eq!(refusal(&url(&cluster, 0, "silt")).await, "asked for a password");
    assert_eq!(refusal(&url(&cluster, 0, "bob:anything")).await, "28P01");
    cluster.down().await;
    cluster.up().await;
    assert_eq!(refusal(&url(&cluster, 1, "silt")).await, "asked for a password");
    connect(&url(&cluster, 1, "silt:top")).await.unwrap();
}

#[tokio::test]
async fn limits_hold_before_and_after_a_login() {
    let cluster =
        Cluster::with(&["--query-nodes=1", "--set=postgres.max_connections=8,postgres.login_timeout=3s"]).await;
    let admin = cluster.client(0).await;
    rows(&admin, "CREATE USER ann CONNECTION LIMIT 1; CREATE USER bob").await;
    rows(&admin, "ALTER ROLE ann SET silt.max_statement_timeout = '2s'").await;
    let ann = connect(&url(&cluster, 0, "ann")).await.unwrap();
    assert_eq!(refusal(&url(&cluster, 0, "ann")).await, "53300");
    assert_eq!(error_code(&ann, "ALTER ROLE ann RESET ALL").await, "42501");
    assert_eq!(error_code(&ann, &format!("SET statement_timeout = '1h'; {ENDLESS}")).await, "57014");

    let mut crowd = Vec::new();
    while let Ok(bob) = connect(&url(&cluster, 0, "bob")).await {
        crowd.push(bob);
        assert!(crowd.len() <= 3, "the last places are for superusers");
    }
    cluster.client(0).await;

    let greeting = || untagged(b"\0\x03\0\0user\0nobody\0\0");
    assert_eq!(Wire::open(cluster.port).await.talk(&[greeting(), b"p\0\x10\0\0".to_vec()]).await, "R E(08P01)");
    assert_eq!(Wire::open(cluster.port).await.talk(&[greeting(), message('Q', "SELECT 1\0")]).await, "R E(08P01)");
    assert_eq!(Wire::open(cluster.port).await.talk(&[greeting()]).await, "R E(08P01)");
    assert_eq!(Wire::open(cluster.port).await.talk(&[]).await, "");

    rows(&admin, "DROP ROLE ann").await;
    assert_eq!(error_code(&ann, "SELECT 1").await, "28000");
    eventually("the session to end", async || ann.is_closed().then_some(())).await;
}

/// The files under `path` that hold this text, one a line.
fn files_with(path: &Path, text: &str) -> String {
    let found = std::process::Command::new("grep").args(["-rlF", text]).arg(path).output().unwrap();
    String::from_utf8(found.stdout).unwrap()
}

#[tokio::test]
async fn a_password_is_in_no_error_file_or_page() {
    let mut cluster = Cluster::prepare(&["--query-nodes=1"]).await;
    cluster.set_variable("SILT_LOG", "info,silt=trace");
    cluster.set_variable("AWS_SECRET_ACCESS_KEY", "hunter2");
    cluster.up().await;
    let admin = cluster.client(0).await;
    rows(&admin, "CREATE USER ann_of_sales PASSWORD 'hunter2'; CREATE TABLE payroll (k INT PRIMARY KEY)").await;
    rows(&admin, "INSERT INTO payroll VALUES (1); SELECT * FROM payroll; CHECKPOINT").await;
    for sql in [
        "CREATE USER ann_of_sales PASSWORD 'hunter2'",
        "CREATE USER bob PASWORD 'hunter2'",
        "CREATE USER bob 'hunter2'",
        "CREATE USER bob PASSWORD hunter2",
        "CREATE USER bob PASSWORD 'hunter2",
        "ALTER USER bob PASSWORD 'a' 'hunter2'",
        "SET PASSWORD 'hunter2'",
        "EXPLAIN CREATE ROLE bob PASSWORD 'a' 'hunter2'",
        "CREATE TABLE u PASSWORD 'hunter2'",
    ] {
        let error = format!("{:?}", try_rows(&admin, sql).await.expect_err(sql));
        assert!(!error.contains("hunter2"), "{sql}: {error}");
    }
    for table in ["silt.roles", "pg_roles", "pg_user", "silt.node_settings", "silt.settings"] {
        let shown = rows(&admin, &format!("SELECT * FROM {table}")).await.concat();
        assert!(!shown.contains("hunter2") && !shown.contains("SCRAM-SHA-256$"), "{table}");
    }
    for node in cluster.status().await.nodes {
        for page in ["/metrics", "/status", "/settings"] {
            let (_, shown) = get(&node.http, page).await;
            assert!(["hunter2", "payroll", "ann_of_sales"].iter().all(|word| !shown.contains(word)), "{shown}");
        }
    }
    assert!(!files_with(&cluster.dir, "ann_of_sales").is_empty(), "the search must be able to find what is stored");
    assert_eq!(files_with(&cluster.dir, "hunter2"), "");
}
