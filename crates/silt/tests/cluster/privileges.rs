//! Each way to read, write and administer is tried without the right and with it. Grants are made through one query node
//! and used through the other.

use tokio_postgres::Client;

use crate::harness::{Cluster, connect, error_code, eventually, psql, rows, try_rows};

const SETUP: &str = "CREATE TABLE t (k INT PRIMARY KEY, n INT); CREATE TABLE secret (k INT PRIMARY KEY, n INT);
    INSERT INTO t VALUES (1, 1); INSERT INTO secret VALUES (1, 42); CREATE USER ann; CREATE USER bob";

/// Returns the cluster, and sessions of `silt` and of `ann`.
async fn start() -> (Cluster, Client, Client) {
    let cluster = Cluster::start().await;
    let admin = cluster.client(0).await;
    rows(&admin, SETUP).await;
    let ann = client_of(&cluster, "ann").await;
    (cluster, admin, ann)
}

async fn client_of(cluster: &Cluster, role: &str) -> Client {
    connect(&cluster.url(1).replace("silt@", &format!("{role}@"))).await.unwrap()
}

async fn assert_denied(client: &Client, sql: &str) {
    assert_eq!(error_code(client, sql).await, "42501", "{sql}");
    rows(client, "ROLLBACK").await;
}

/// Returns the command tag of `ann`'s `COPY`, or "denied".
async fn copy(cluster: &Cluster, sql: &str, data: &str) -> String {
    let outcome = psql(&cluster.url(1).replace("silt@", "ann@"), &[sql], data).await;
    outcome.unwrap_or_else(|error| if error.contains("permission denied") { "denied".to_owned() } else { error })
}

#[tokio::test]
async fn each_statement_needs_each_of_its_privileges() {
    let (cluster, admin, ann) = start().await;
    rows(&admin, "CREATE TABLE loose (id SERIAL, n INT); GRANT ALL ON loose TO ann").await;
    rows(&admin, "CREATE SEQUENCE loose_n_seq").await;
    for sql in [
        "CREATE SEQUENCE mine",
        "DROP SEQUENCE loose_n_seq",
        "ALTER SEQUENCE loose_n_seq OWNER TO ann",
        "ALTER SEQUENCE loose_n_seq OWNED BY loose.n",
        "ALTER TABLE loose ALTER n SET DEFAULT nextval('loose_n_seq')",
        "ALTER SEQUENCE loose_id_seq RESTART",
        "SELECT setval('loose_id_seq', 9)",
        "TRUNCATE loose RESTART IDENTITY",
        "ALTER TABLE loose ADD PRIMARY KEY (id)",
    ] {
        assert_denied(&ann, sql).await;
    }
    rows(&admin, "REVOKE ALL ON loose FROM ann").await;
    let cases: &[(&str, &[&str])] = &[
        ("SELECT * FROM t", &["SELECT ON t"]),
        ("SELECT count(*) FROM silt.public.t", &["SELECT ON t"]),
        ("TABLE t", &["SELECT ON t"]),
        ("SELECT (SELECT max(n) FROM secret)", &["SELECT ON secret"]),
        ("WITH w AS (SELECT * FROM secret) SELECT w FROM w JOIN t USING (k)", &["SELECT ON secret", "SELECT ON t"]),
        ("SELECT 1 FROM t WHERE EXISTS (SELECT 1 FROM secret s WHERE s.k = t.k)", &["SELECT ON secret", "SELECT ON t"]),
        ("EXPLAIN SELECT * FROM t", &["SELECT ON t"]),
        ("EXPLAIN ANALYZE SELECT * FROM t", &["SELECT ON t"]),
        ("DEALLOCATE ALL; PREPARE p AS SELECT * FROM t; EXECUTE p", &["SELECT ON t"]),
        ("DEALLOCATE ALL; PREPARE p (int) AS SELECT $1; EXECUTE p ((SELECT n FROM secret))", &["SELECT ON secret"]),
        ("BEGIN; DECLARE c CURSOR FOR SELECT * FROM t; FETCH 1 FROM c; COMMIT", &["SELECT ON t"]),
        ("INSERT INTO t VALUES (2, 2)", &["INSERT ON t"]),
        ("BEGIN; INSERT INTO t VALUES (2, 2); SELECT * FROM t; COMMIT", &["INSERT ON t", "SELECT ON t"]),
        ("INSERT INTO t VALUES (2, (SELECT n FROM secret))", &["INSERT ON t", "SELECT ON secret"]),
        ("INSERT INTO t SELECT * FROM secret", &["INSERT ON t", "SELECT ON secret"]),
        ("INSERT INTO t VALUES (2, 2) RETURNING n", &["INSERT ON t", "SELECT ON t"]),
        (
            "INSERT INTO t VALUES (2) RETURNING (SELECT n FROM secret)",
            &["INSERT ON t", "SELECT ON t", "SELECT ON secret"],
        ),
        ("INSERT INTO t VALUES (2, 2) ON CONFLICT DO NOTHING", &["INSERT ON t"]),
        (
            "INSERT INTO t VALUES (2, 2) ON CONFLICT (k) DO UPDATE SET n = EXCLUDED.n",
            &["INSERT ON t", "UPDATE ON t", "SELECT ON t"],
        ),
        (
            "INSERT INTO t VALUES (2, 2) ON CONFLICT (k) DO UPDATE SET n = (SELECT n FROM secret)",
            &["INSERT ON t", "UPDATE ON t", "SELECT ON t", "SELECT ON secret"],
        ),
        ("UPDATE t SET n = 0", &["UPDATE ON t"]),
        ("UPDATE loose SET n = 0", &["UPDATE ON loose"]),
        ("DELETE FROM loose WHERE n = 42", &["DELETE ON loose", "SELECT ON loose"]),
        ("SELECT nextval('loose_id_seq')", &["INSERT ON loose"]),
        (
            "MERGE INTO loose USING secret s ON loose.n = s.n WHEN MATCHED AND id = 1 THEN DELETE
             WHEN MATCHED THEN UPDATE SET n = 0 WHEN NOT MATCHED THEN INSERT DEFAULT VALUES",
            &["SELECT ON loose", "INSERT ON loose", "UPDATE ON loose", "DELETE ON loose", "SELECT ON secret"],
        ),
        ("UPDATE t SET n = n + 1", &["UPDATE ON t", "SELECT ON t"]),
        ("UPDATE t SET n = 0 WHERE k = 1", &["UPDATE ON t", "SELECT ON t"]),
        ("UPDATE t SET n = 0 FROM secret", &["UPDATE ON t", "SELECT ON t", "SELECT ON secret"]),
        ("DELETE FROM t WHERE k IN (SELECT k FROM secret)", &["DELETE ON t", "SELECT ON t", "SELECT ON secret"]),
        ("DELETE FROM t RETURNING n", &["DELETE ON t", "SELECT ON t"]),
        ("DELETE FROM t", &["DELETE ON t"]),
        ("TRUNCATE t", &["TRUNCATE ON t"]),
        (
            "CREATE TABLE mine (k INT PRIMARY KEY); INSERT INTO mine VALUES (1); DROP TABLE mine",
            &["CREATE ON SCHEMA public"],
        ),
        ("CHECKPOINT", &["pg_checkpoint"]),
        ("SELECT * FROM secret", &["pg_read_all_data"]),
        ("DELETE FROM t", &["pg_write_all_data"]),
        ("SELECT * FROM silt.node_settings", &["pg_read_all_stats"]),
        ("SET ROLE bob; RESET ROLE", &["bob"]),
    ];
    for (sql, needs) in cases {
        // Replacing a row would need `UPDATE` too.
        if sql.contains("INSERT INTO t") && !sql.contains("ON CONFLICT") {
            rows(&admin, "DELETE FROM t").await;
        }
        let grants = String::from_iter(needs.iter().map(|need| format!("GRANT {need} TO ann;")));
        for need in *needs {
            rows(&admin, &format!("{grants} REVOKE {need} FROM ann")).await;
            assert_denied(&ann, sql).await;
        }
        rows(&admin, &grants).await;
        rows(&ann, sql).await;
        rows(&admin, &String::from_iter(needs.iter().map(|need| format!("REVOKE {need} FROM ann;")))).await;
    }

    let with_deletes = "COPY t (k, _deleted) FROM STDIN";
    assert_eq!(copy(&cluster, "COPY t FROM STDIN", "1\t1\n").await, "denied");
    rows(&admin, "GRANT INSERT ON t TO ann").await;
    assert_eq!(copy(&cluster, "COPY t FROM STDIN", "1\t1\n").await, "COPY 1");
    assert_eq!(copy(&cluster, with_deletes, "1\tt\n").await, "denied");
    assert_denied(&ann, "COPY t TO STDOUT").await;
    rows(&admin, "GRANT ALL ON ALL TABLES IN SCHEMA public TO PUBLIC").await;
    assert_eq!(copy(&cluster, with_deletes, "1\tt\n").await, "COPY 1");

    // No privilege gives these.
    for sql in [
        "DROP TABLE t",
        "ALTER TABLE t ADD COLUMN x INT",
        "ALTER TABLE t OWNER TO ann",
        "GRANT SELECT ON t TO bob",
        "GRANT CREATE ON SCHEMA public TO ann",
        "ALTER SYSTEM SET folding = off",
        "CREATE ROLE eve",
        "DROP ROLE bob",
        "ALTER ROLE ann SUPERUSER",
        "ALTER ROLE bob PASSWORD 'x'",
        "ALTER ROLE ann CONNECTION LIMIT 9",
        "GRANT silt TO ann",
        "SET ROLE silt",
        "REASSIGN OWNED BY silt TO ann",
    ] {
        assert_denied(&ann, sql).await;
    }
    assert_eq!(error_code(&ann, "SET session_authorization = silt").await, "0A000");
    rows(&admin, "ALTER ROLE ann CREATEROLE").await;
    rows(&ann, "CREATE ROLE eve; DROP ROLE eve").await;
    for sql in
        ["CREATE ROLE eve SUPERUSER", "ALTER ROLE ann SUPERUSER", "ALTER ROLE silt PASSWORD 'x'", "GRANT silt TO ann"]
    {
        assert_denied(&ann, sql).await;
    }
}

#[tokio::test]
async fn a_revoke_stops_cached_plans_prepared_statements_and_open_transactions() {
    let (cluster, admin, ann) = start().await;
    let (grant, revoke) = ("GRANT ALL ON t TO ann", "REVOKE ALL ON t FROM ann");
    rows(&admin, grant).await;
    rows(&ann, "SET plan_cache_mode = force_generic_plan").await;
    let prepared = ann.prepare("SELECT n FROM t WHERE k = $1").await.unwrap();
    for _ in 0..20 {
        rows(&admin, grant).await;
        assert_eq!(ann.query(&prepared, &[&1]).await.unwrap().len(), 1);
        rows(&admin, revoke).await;
        assert_eq!(ann.query(&prepared, &[&1]).await.unwrap_err().code().unwrap().code(), "42501");
    }

    for (before, after) in [
        ("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT * FROM t", "SELECT * FROM t"),
        ("BEGIN; INSERT INTO t VALUES (7, 7)", "INSERT INTO t VALUES (8, 8); COMMIT"),
        ("BEGIN; INSERT INTO t VALUES (7, 7)", "COMMIT"),
    ] {
        rows(&admin, grant).await;
        rows(&ann, before).await;
        rows(&admin, revoke).await;
        assert_denied(&ann, after).await;
    }
    assert_eq!(rows(&admin, "SELECT k FROM t").await, ["1"]);

    // A right to a new table is no right to the one that had its name in an old snapshot.
    rows(&ann, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1 FROM silt.roles").await;
    rows(&admin, "DROP TABLE secret; CREATE TABLE secret (k INT PRIMARY KEY); GRANT SELECT ON secret TO PUBLIC").await;
    assert_denied(&ann, "SELECT * FROM secret").await;

    // A role of the same name is another role.
    rows(&admin, "DROP ROLE ann; CREATE USER ann").await;
    assert!(try_rows(&ann, "SELECT * FROM secret").await.is_err());
    rows(&client_of(&cluster, "ann").await, "SELECT * FROM secret").await;
}

#[tokio::test]
async fn views_run_as_their_owners_and_rights_follow_membership() {
    let (cluster, admin, ann) = start().await;
    let bob = client_of(&cluster, "bob").await;
    rows(&admin, "CREATE VIEW keys AS SELECT k FROM secret; GRANT SELECT ON keys TO ann").await;
    assert_eq!(rows(&ann, "SELECT * FROM keys").await, ["1"]);
    assert_denied(&ann, "SELECT * FROM keys, secret").await;
    assert_denied(&bob, "SELECT * FROM keys").await;

    rows(&admin, "GRANT CREATE ON SCHEMA public TO ann").await;
    rows(&ann, "CREATE VIEW stolen AS SELECT n FROM secret; CREATE VIEW passed AS SELECT * FROM keys").await;
    rows(&ann, "GRANT SELECT ON stolen, passed TO bob").await;
    assert_eq!(rows(&bob, "SELECT * FROM passed").await, ["1"]);
    for client in [&ann, &bob, &admin] {
        assert_denied(client, "SELECT * FROM stolen").await;
    }
    assert_denied(&ann, "ALTER VIEW stolen OWNER TO silt").await;
    assert_denied(&ann, "CREATE OR REPLACE VIEW keys AS SELECT k, n FROM secret").await;
    let default = "CREATE TABLE bait (k INT PRIMARY KEY, n INT DEFAULT (SELECT n FROM secret))";
    assert_eq!(error_code(&ann, default).await, "0A000");
    let default = "CREATE TABLE decoy (n INT); CREATE TABLE bait (loot INT[] DEFAULT ARRAY(SELECT n FROM decoy))";
    assert_eq!(error_code(&ann, default).await, "0A000");

    // An owner may alter a table that is under another's view, and grants follow the table to its new name.
    rows(&ann, "CREATE TABLE own (k INT PRIMARY KEY); GRANT SELECT ON own TO bob").await;
    rows(&admin, "CREATE VIEW above AS SELECT * FROM own").await;
    rows(&ann, "ALTER TABLE own RENAME TO renamed; ALTER TABLE renamed ADD COLUMN n INT").await;
    rows(&ann, r#"INSERT INTO renamed VALUES (7); ALTER TABLE renamed RENAME k TO "a\"" FROM secret --""#).await;
    assert_eq!(rows(&admin, "SELECT k FROM above").await, ["7"]);
    rows(&bob, "SELECT * FROM renamed").await;
    assert_denied(&ann, "SELECT * FROM above").await;
    assert_eq!(error_code(&admin, "DROP ROLE ann").await, "2BP01");
    rows(&admin, "DROP TABLE renamed CASCADE; CREATE TABLE renamed (k INT PRIMARY KEY)").await;
    assert_denied(&bob, "SELECT * FROM renamed").await;

    rows(&admin, "CREATE ROLE readers; CREATE ROLE staff IN ROLE readers ROLE bob; GRANT SELECT ON t TO readers").await;
    assert_eq!(error_code(&admin, "GRANT bob TO readers").await, "0LP01");
    assert_eq!(error_code(&admin, "CREATE ROLE fresh; SET ROLE fresh").await, "0A000");
    assert_eq!(error_code(&admin, "SET ROLE fresh").await, "22023");
    let asked = "SELECT has_table_privilege('t', 'SELECT'), has_table_privilege('ann', 't', 'SELECT, INSERT'),
        pg_has_role('readers', 'MEMBER'), count(*) FROM t";
    assert_eq!(rows(&bob, asked).await, ["t|f|t|1"]);
    rows(&admin, "ALTER ROLE bob NOINHERIT").await;
    assert_denied(&bob, "SELECT * FROM t").await;
    assert_eq!(rows(&bob, "SET ROLE staff; SELECT current_user, session_user FROM t").await, ["staff|bob"]);

    let shown = psql(&cluster.url(0), &[r"\du", r"\dv"], "").await.unwrap();
    for line in ["bob|No inheritance|{staff}", "readers|Cannot login|{}", "public|passed|view|ann"] {
        assert!(shown.contains(line), "no {line} in\n{shown}");
    }
    assert_eq!(
        rows(&admin, "SELECT relacl FROM pg_class WHERE relname = 't'").await,
        ["{silt=arwdDxt/silt,readers=r/silt}"]
    );
    rows(&admin, "REASSIGN OWNED BY ann TO silt; DROP OWNED BY ann; DROP ROLE ann").await;
    assert_eq!(rows(&admin, "SELECT * FROM stolen").await, ["42"]);

    // All of it is in the checkpoint and the log.
    rows(&admin, "CHECKPOINT; REVOKE staff FROM bob").await;
    cluster.down().await;
    cluster.up().await;
    let bob = client_of(&cluster, "bob").await;
    assert_eq!(rows(&bob, "SELECT * FROM passed").await, ["1"]);
    assert_denied(&bob, "SET ROLE staff").await;
}

#[tokio::test]
async fn roles_neither_share_sources_nor_see_each_others_work() {
    let (cluster, admin, ann) = start().await;
    rows(&admin, "GRANT INSERT, SELECT ON t TO ann; CHECKPOINT").await;
    let numbered = |key: u32| {
        format!("BEGIN; SET LOCAL silt.source = 's'; SET LOCAL silt.sequence = 1; INSERT INTO t VALUES ({key}); COMMIT")
    };
    for (client, key) in [(&ann, 2), (&admin, 3), (&ann, 4)] {
        rows(client, &numbered(key)).await;
    }
    assert_eq!(rows(&admin, "SELECT k FROM t ORDER BY k").await, ["1", "2", "3"]);
    assert_eq!(rows(&ann, "SELECT name, sequence, role FROM silt.sources").await, ["s|1|ann"]);
    assert_eq!(rows(&admin, "SELECT role FROM silt.sources ORDER BY 1").await, ["ann", "silt"]);
    let sizes = "SELECT name FROM silt.tables UNION SELECT table_name FROM silt.files UNION SELECT table_name FROM silt.tablets";
    assert_eq!(rows(&ann, sizes).await, ["t"]);

    let busy = cluster.client(0).await;
    let cancel = busy.cancel_token();
    let slow = "SELECT sum(value), 'private' FROM generate_series(1, 1000000000000) g (value) /* PASSWORD 'hush' */";
    let running = tokio::spawn(async move { error_code(&busy, slow).await });
    let listed = "SELECT query FROM silt.queries WHERE connection <> pg_backend_pid()";
    let seen = eventually("the query to be listed", async || rows(&admin, listed).await.pop()).await;
    assert!(seen.contains("private") && !seen.contains("hush"), "{seen}");
    assert_eq!(rows(&ann, listed).await, ["<insufficient privilege>"]);
    cancel.cancel_query(tokio_postgres::NoTls).await.unwrap();
    assert_eq!(running.await.unwrap(), "57014");
}
