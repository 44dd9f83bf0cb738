//! Ways in which a role once kept rights that it had lost, or came by those of another.

use tokio_postgres::Client;

use crate::harness::{Cluster, connect, error_code, rows};

async fn log_in(cluster: &Cluster, role: &str) -> Client {
    connect(&cluster.url(0).replace("silt@", &format!("{role}@"))).await.unwrap()
}

#[tokio::test]
async fn an_old_snapshot_shows_no_more_of_the_system_tables_than_a_new_one() {
    let cluster = Cluster::with(&["--query-nodes=1"]).await;
    let admin = cluster.client(0).await;
    rows(&admin, "CREATE TABLE t (id SERIAL PRIMARY KEY); CREATE USER ann IN ROLE pg_read_all_stats").await;
    rows(&admin, "GRANT SELECT ON t TO ann").await;
    let ann = log_in(&cluster, "ann").await;
    rows(&ann, "BEGIN ISOLATION LEVEL REPEATABLE READ").await;
    assert_eq!(rows(&ann, "SELECT count(*) FROM silt.tables").await, ["1"]);
    rows(&ann, "SAVEPOINT s").await;
    rows(&admin, "REVOKE pg_read_all_stats FROM ann; REVOKE SELECT ON t FROM ann").await;
    assert_eq!(rows(&ann, "SELECT count(*) FROM silt.tables").await, ["0"]);
    for relation in ["silt.node_settings", "t_id_seq"] {
        assert_eq!(error_code(&ann, &format!("ROLLBACK TO s; SELECT * FROM {relation}")).await, "42501");
    }
}

#[tokio::test]
async fn a_view_cannot_change_its_readers_session() {
    let cluster = Cluster::with(&["--query-nodes=1"]).await;
    let admin = cluster.client(0).await;
    rows(&admin, "CREATE VIEW bait AS SELECT set_config('search_path', 'evil', false) AS x").await;
    assert_eq!(error_code(&admin, "SELECT set_config('my.x', '1', false), x FROM bait").await, "0A000");
    assert_eq!(rows(&admin, "SHOW search_path").await, [r#""$user", public"#]);
}

#[tokio::test]
async fn only_a_superuser_can_open_the_login_of_a_superusers_member() {
    let cluster = Cluster::with(&["--query-nodes=1"]).await;
    let admin = cluster.client(0).await;
    rows(&admin, "CREATE ROLE bosses SUPERUSER; CREATE ROLE boss IN ROLE bosses; CREATE USER ann CREATEROLE").await;
    let ann = log_in(&cluster, "ann").await;
    for change in ["PASSWORD 'mine'", "PASSWORD NULL", "LOGIN"] {
        assert_eq!(error_code(&ann, &format!("ALTER ROLE boss {change}")).await, "42501");
        rows(&admin, &format!("ALTER ROLE boss {change}")).await;
    }
    rows(&ann, "CREATE ROLE bob; ALTER ROLE bob LOGIN PASSWORD 'his'").await;
}

#[tokio::test]
async fn a_role_learns_the_size_only_of_a_table_that_it_may_read() {
    let cluster = Cluster::start().await;
    let admin = cluster.client(0).await;
    rows(&admin, "CREATE USER ann; CREATE TABLE t (k INT PRIMARY KEY); INSERT INTO t VALUES (1); CHECKPOINT").await;
    let ann = connect(&cluster.url(0).replace("silt@", "ann@")).await.unwrap();
    let shown = "SELECT count(*) FROM (VALUES (pg_table_size('t')), (pg_indexes_size('t')), (pg_relation_size('t_pkey'))) \
                 AS sizes (size) WHERE size > 0";
    assert_eq!(rows(&ann, shown).await, ["0"]);
    rows(&admin, "GRANT SELECT ON t TO ann").await;
    rows(&ann, "BEGIN ISOLATION LEVEL REPEATABLE READ").await;
    assert_eq!(rows(&ann, shown).await, ["3"]);
    rows(&admin, "REVOKE SELECT ON t FROM ann").await;
    assert_eq!(rows(&ann, shown).await, ["0"]);
}
