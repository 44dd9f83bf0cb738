//! Sessions are seen, cancelled and terminated from another node than their own.

use tokio_postgres::Client;

use crate::harness::{Cluster, connect, error_code, eventually, rows, try_rows};

const ENDLESS: &str = "SELECT sum(n % 7) FROM generate_series(1, 1000000000000000) AS numbers (n)";

/// Returns the session and its number.
pub async fn session_of(cluster: &Cluster, node: usize, role: &str, application: &str) -> (Client, String) {
    let url = cluster.url(node).replace("silt@", &format!("{role}@"));
    let client = connect(&format!("{url}?application_name={application}")).await.unwrap();
    let pid = rows(&client, "SELECT pg_backend_pid()").await.remove(0);
    (client, pid)
}

async fn until_running(watcher: &Client, pid: &str) {
    let query = format!("SELECT query FROM pg_stat_activity WHERE pid = {pid} AND state = 'active'");
    eventually("the query to be listed", async || (rows(watcher, &query).await == [ENDLESS]).then_some(())).await;
}

#[tokio::test]
async fn a_role_sees_and_ends_only_its_own_sessions_and_a_superuser_all() {
    let cluster = Cluster::start().await;
    let (admin, admin_pid) = session_of(&cluster, 0, "silt", "admin").await;
    rows(&admin, "CREATE USER ann; CREATE USER bob; CREATE USER eve IN ROLE pg_read_all_stats").await;
    let (ann, pid) = session_of(&cluster, 1, "ann", "report").await;
    let (other_ann, _) = session_of(&cluster, 0, "ann", "psql").await;
    let (bob, _) = session_of(&cluster, 0, "bob", "psql").await;
    let (eve, _) = session_of(&cluster, 0, "eve", "psql").await;

    let listed = format!(
        "SELECT usename, application_name, client_addr, state, xact_start IS NULL, query FROM pg_stat_activity
         WHERE pid = {pid} AND backend_start <= query_start AND query_start <= state_change"
    );
    for (sql, state) in [
        ("SELECT 1", "idle|t"),
        ("BEGIN", "idle in transaction|f"),
        ("SELECT nonsense", "idle in transaction (aborted)|f"),
        ("ROLLBACK", "idle|t"),
    ] {
        try_rows(&ann, sql).await.ok();
        for watcher in [&admin, &other_ann, &eve] {
            assert_eq!(rows(watcher, &listed).await, [format!("ann|report|127.0.0.1|{state}|{sql}")]);
        }
    }
    assert_eq!(rows(&admin, "SET ROLE bob; SELECT usename FROM pg_stat_activity ORDER BY 1").await, ["bob", "silt"]);
    assert_eq!(rows(&bob, "SELECT usename, state FROM pg_stat_activity").await, ["bob|active"]);
    rows(&admin, "RESET ROLE").await;
    error_code(&ann, "CREATE USER x PASSWORD 'hunter2'").await;
    assert!(rows(&admin, &listed).await[0].ends_with("|CREATE USER x PASSWORD …"));

    let cancelling = async {
        until_running(&admin, &pid).await;
        for (stranger, verb) in [(&bob, "cancel"), (&bob, "terminate"), (&eve, "cancel")] {
            assert_eq!(error_code(stranger, &format!("SELECT pg_{verb}_backend({pid})")).await, "42501");
        }
        let both = format!("SELECT pg_terminate_backend(pid) FROM (VALUES ({pid}), ({admin_pid})) AS pids (pid)");
        assert_eq!(error_code(&other_ann, &both).await, "42501");
        until_running(&admin, &pid).await;
        let row = other_ann.query_one("SELECT pg_cancel_backend($1)", &[&pid.parse::<i32>().unwrap()]).await.unwrap();
        assert!(row.get::<_, bool>("pg_cancel_backend"));
    };
    assert_eq!(tokio::join!(error_code(&ann, ENDLESS), cancelling).0, "57014");

    let terminating = async {
        until_running(&admin, &pid).await;
        let terminate = format!("SELECT pg_terminate_backend({pid}, 5000), pg_cancel_backend(NULL)");
        assert_eq!(rows(&admin, &terminate).await, ["t|NULL"]);
        assert_eq!(rows(&admin, &terminate).await, ["f|NULL"]);
    };
    let (ended, ()) = tokio::join!(ann.query(ENDLESS, &[]), terminating);
    assert_eq!(ended.unwrap_err().code().map(|code| code.code()), Some("57P01"));
    let has_stopped = async || (cluster.metric("query-2", "silt_queries_running").await == 0.0).then_some(());
    eventually("the query to stop", has_stopped).await;
}

#[tokio::test]
async fn only_the_sessions_in_the_result_are_terminated_and_their_writes_are_rolled_back() {
    let cluster = Cluster::start().await;
    let admin = cluster.client(0).await;
    rows(&admin, "CREATE TABLE t (k INT PRIMARY KEY)").await;
    let mut sessions = Vec::new();
    for (node, name) in [(1, "app1"), (0, "app2"), (1, "app3")] {
        sessions.push(session_of(&cluster, node, "silt", name).await.0);
        rows(&sessions[sessions.len() - 1], "BEGIN; INSERT INTO t VALUES (1)").await;
    }
    let apps = "FROM pg_stat_activity WHERE application_name LIKE 'app%'";
    rows(&admin, &format!("CREATE VIEW trap AS SELECT pg_terminate_backend(pid) {apps}")).await;
    for misplaced in [
        format!("SELECT 1 {apps} AND pg_terminate_backend(pid)"),
        format!("SELECT count(*) FROM (SELECT pg_terminate_backend(pid) {apps}) AS ended"),
        "SELECT * FROM trap".to_owned(),
    ] {
        assert_eq!(error_code(&admin, &misplaced).await, "0A000");
    }
    let oldest = format!("SELECT application_name, pg_terminate_backend(pid) {apps} ORDER BY xact_start LIMIT 1");
    assert_eq!(rows(&admin, &oldest).await, ["app1|t"]);
    assert_eq!(rows(&admin, &format!("SELECT application_name {apps} ORDER BY 1")).await, ["app2", "app3"]);
    for count in ["2", "0"] {
        assert_eq!(rows(&admin, &format!("SELECT count(pg_catalog.pg_terminate_backend(pid)) {apps}")).await, [count]);
    }
    for session in &sessions {
        try_rows(session, "COMMIT").await.unwrap_err();
    }
    assert_eq!(rows(&admin, "SELECT count(*) FROM t").await, ["0"]);
    assert_eq!(error_code(&admin, "SELECT pg_cancel_backend(pg_backend_pid())").await, "57014");
    assert_eq!(error_code(&admin, "SELECT pg_terminate_backend(pg_backend_pid())").await, "57P01");
}
