//! What an old snapshot may read of the tables and views that have been dropped since.

use crate::harness::{Cluster, connect, rows, try_rows};

const SETUP: &str = "
    CREATE SCHEMA s; CREATE SCHEMA hidden; GRANT USAGE ON SCHEMA s TO ann; GRANT readers TO ann;
    CREATE TABLE s.t AS SELECT 1 AS k; GRANT SELECT ON s.t TO readers, bob;
    CREATE VIEW s.v AS SELECT k FROM s.t; ALTER VIEW s.v OWNER TO bob; GRANT SELECT ON s.v TO ann;
    CREATE TABLE s.other (k INT); GRANT SELECT ON s.other TO ann, bob";
const UNRELATED: &str = "REVOKE SELECT ON s.other FROM ann, bob";
const DROP: &str = "DROP TABLE s.t CASCADE";

#[tokio::test]
async fn a_snapshot_loses_a_dropped_table_only_to_a_revocation_that_concerns_it() {
    let cluster = Cluster::start().await;
    let admin = cluster.client(0).await;
    rows(&admin, "CREATE USER ann; CREATE USER bob; CREATE ROLE readers").await;
    let ann = connect(&cluster.url(1).replace("silt@", "ann@")).await.unwrap();
    let replace = "CREATE TABLE s.t (k INT); GRANT SELECT ON s.t TO readers";
    for (changes, of_table, of_view) in [
        (&[UNRELATED, DROP][..], "1", "1"),
        (&[DROP, UNRELATED], "1", "1"),
        (&[UNRELATED, "DROP SCHEMA s CASCADE"], "1", "1"),
        (&[DROP, "ALTER SCHEMA s RENAME TO renamed"], "1", "1"),
        (&[DROP, replace, UNRELATED], "1", "1"),
        (&[DROP, replace, "REVOKE SELECT ON s.t FROM readers"], "42501", "1"),
        (&["REVOKE SELECT ON s.t FROM readers", DROP], "42501", "1"),
        (&["REVOKE SELECT ON s.t FROM bob", DROP], "1", "42501"),
        (&["REVOKE SELECT ON s.t FROM bob", "DROP VIEW s.v"], "1", "42501"),
        (&["REVOKE SELECT ON s.v FROM ann", DROP], "1", "42501"),
        (&[DROP, "REVOKE readers FROM ann"], "42501", "1"),
        (&[DROP, "REVOKE USAGE ON SCHEMA s FROM ann"], "42501", "42501"),
        (&[DROP, "REVOKE USAGE ON SCHEMA s FROM ann", "DROP SCHEMA s CASCADE"], "42501", "42501"),
        (&["ALTER TABLE s.t SET SCHEMA hidden", "DROP SCHEMA hidden CASCADE"], "42501", "1"),
    ] {
        rows(&admin, &format!("DROP SCHEMA IF EXISTS s, hidden, renamed CASCADE; {SETUP}")).await;
        rows(&ann, "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SELECT * FROM s.t; SAVEPOINT before").await;
        for change in changes {
            rows(&admin, change).await;
        }
        for (name, expected) in [("s.t", of_table), ("s.v", of_view)] {
            let found = try_rows(&ann, &format!("SELECT k FROM {name}")).await;
            let found = found.map_or_else(|error| error.code().unwrap().code().to_owned(), |rows| rows.concat());
            assert_eq!(found, expected, "{name} after {changes:?}");
            rows(&ann, "ROLLBACK TO before").await;
        }
        rows(&ann, "ROLLBACK").await;
    }
}
