//! `ALTER DEFAULT PRIVILEGES` reaches the later objects of one role, and follows its schema and its roles.

use crate::activity::session_of;
use crate::harness::{Cluster, error_code, psql, rows};

#[tokio::test]
async fn new_objects_get_the_defaults_of_their_creator() {
    let cluster = Cluster::start().await;
    let admin = cluster.client(0).await;
    rows(&admin, "CREATE USER ann; CREATE USER bob; CREATE SCHEMA shop; GRANT ALL ON SCHEMA shop TO PUBLIC").await;
    let (ann, _) = session_of(&cluster, 1, "ann", "psql").await;
    let (bob, _) = session_of(&cluster, 1, "bob", "psql").await;
    for sql in [
        "CREATE TABLE shop.older (k INT PRIMARY KEY); CREATE TABLE shop.undropped (k INT PRIMARY KEY)",
        "DROP TABLE shop.undropped",
        "ALTER DEFAULT PRIVILEGES IN SCHEMA shop GRANT SELECT ON TABLES TO ann",
        "ALTER DEFAULT PRIVILEGES GRANT INSERT, DELETE ON TABLES TO ann",
        "ALTER DEFAULT PRIVILEGES REVOKE DELETE ON TABLES FROM ann",
        "ALTER DEFAULT PRIVILEGES GRANT USAGE ON SCHEMAS TO ann",
        "ALTER DEFAULT PRIVILEGES IN SCHEMA shop GRANT USAGE, SELECT ON SEQUENCES TO ann",
        "ALTER DEFAULT PRIVILEGES REVOKE EXECUTE ON FUNCTIONS FROM PUBLIC",
        "BEGIN; ALTER DEFAULT PRIVILEGES FOR ROLE bob GRANT ALL ON TABLES TO ann; ROLLBACK",
        "UNDROP TABLE shop.undropped",
        "ALTER SCHEMA shop RENAME TO store",
        "CREATE TABLE store.newer (k INT PRIMARY KEY); CREATE VIEW store.seen AS SELECT 1 AS one",
        "CREATE SCHEMA shop; CREATE TABLE shop.elsewhere (k INT PRIMARY KEY)",
    ] {
        rows(&admin, sql).await;
    }
    rows(&bob, "CREATE TABLE store.of_bob (k INT PRIMARY KEY)").await;
    let granted = rows(&admin, "SELECT name, privilege FROM silt.grants WHERE grantee = 'ann' ORDER BY 1, 2").await;
    assert_eq!(
        granted,
        ["elsewhere|INSERT", "newer|INSERT", "newer|SELECT", "seen|INSERT", "seen|SELECT", "shop|USAGE"]
    );
    assert_eq!(rows(&ann, "INSERT INTO store.newer VALUES (1); TABLE store.newer").await, ["1"]);
    let listed = psql(&cluster.url(0), &["\\ddp"], "").await.unwrap();
    assert!(listed.contains("silt|store|table|ann=r/silt") && listed.contains("silt||schema|silt=UC/silt"), "{listed}");

    for (rest, code) in [
        ("FOR ROLE silt GRANT ALL ON TABLES TO ann", "42501"),
        ("GRANT USAGE ON TABLES TO bob", "0LP01"),
        ("IN SCHEMA shop GRANT USAGE ON SCHEMAS TO bob", "0LP01"),
        ("IN SCHEMA nowhere GRANT SELECT ON TABLES TO bob", "3F000"),
        ("GRANT SELECT ON TABLES TO nobody", "42704"),
        ("GRANT SELECT ON TABLES TO bob WITH GRANT OPTION", "0A000"),
    ] {
        assert_eq!(error_code(&ann, &format!("ALTER DEFAULT PRIVILEGES {rest}")).await, code, "{rest}");
    }
    let lists = "SELECT count(*) FROM pg_default_acl";
    rows(&admin, "DROP SCHEMA store, shop CASCADE").await;
    assert_eq!(rows(&admin, lists).await, ["2"]);
    assert_eq!(error_code(&admin, "DROP ROLE ann").await, "2BP01");
    rows(&admin, "DROP OWNED BY ann; DROP ROLE ann").await;
    assert_eq!(rows(&admin, lists).await, ["0"]);
}
