//! Reading the past and bringing it back: snapshots, `silt.as_of`, `CLONE`, `RESTORE TABLE` and `UNDROP`.

use tokio_postgres::Client;

use crate::damage::files_in;
use crate::feed::{after_more, number, under_stream, whole_in};
use crate::harness::{Cluster, NO_QUERY_HISTORY, error_code, eventually, psql, rows, rows_with_retry};
use crate::load::HURRIED;

async fn hurried_with(options: &[&str]) -> Cluster {
    Cluster::with(&[HURRIED, options].concat()).await
}

/// Leaves nothing in any node's memory or cache.
async fn forget_all_but_log_and_store(cluster: &Cluster) {
    for name in ["delta-1", "delta-2", "query-1", "query-2"] {
        cluster.kill(name).await;
        cluster.wipe(name);
    }
    cluster.up().await;
}

async fn whole_as_of(client: &Client, when: &str) -> u64 {
    rows_with_retry(client, &format!("SET silt.as_of = '{when}'")).await;
    let last = whole_in(client, "").await;
    rows(client, "RESET silt.as_of").await;
    last
}

async fn a_snapshot_outlives_its_files(options: &[&str]) {
    let cluster = hurried_with(options).await;
    let client = cluster.client(1).await;
    let taken = under_stream(&cluster, async {
        let before = after_more(&client, 40).await;
        rows(&client, "CREATE SNAPSHOT noon").await;
        let (after, taken) = (whole_in(&client, "").await, whole_as_of(&client, "noon").await);
        assert!((before..=after).contains(&taken), "{taken} is not in {before}..={after}");
        for _ in 0..3 {
            after_more(&client, 25).await;
            rows(&client, "VACUUM FULL recent, total, tickets").await;
        }
        taken
    })
    .await;

    forget_all_but_log_and_store(&cluster).await;
    let client = cluster.client(1).await;
    assert_eq!(whole_as_of(&client, "noon").await, taken);
    for table in ["recent", "total", "tickets"] {
        rows(&client, &format!("CREATE TABLE {table}_then CLONE {table} AS OF 'noon'")).await;
    }
    let restore = |table| format!("RESTORE TABLE {table} AS OF 'noon';");
    rows(&client, &format!("BEGIN; {} COMMIT", ["recent", "total", "tickets"].map(restore).concat())).await;
    assert_eq!((whole_in(&client, "").await, whole_in(&client, "_then").await), (taken, taken));
    // No number is given out again.
    rows(&client, "INSERT INTO tickets (n) VALUES (0)").await;
    assert_eq!(number(&client, "SELECT count(*) FROM tickets").await, taken + 1);

    // The clones need neither the snapshot nor the tables with which they share their files.
    rows(&client, "DROP SNAPSHOT noon").await;
    assert_eq!(error_code(&client, "SET silt.as_of = 'noon'").await, "22023");
    rows(&client, "DELETE FROM recent; DROP TABLE total; TRUNCATE tickets").await;
    for _ in 0..3 {
        rows(&client, "VACUUM FULL recent").await;
    }
    forget_all_but_log_and_store(&cluster).await;
    assert_eq!(whole_in(&cluster.client(0).await, "_then").await, taken);
}

#[tokio::test]
async fn a_snapshot_in_a_folder_outlives_its_files() {
    a_snapshot_outlives_its_files(&[]).await;
}

#[tokio::test]
async fn a_snapshot_on_the_emulator_outlives_its_files() {
    a_snapshot_outlives_its_files(&["--store=emulator"]).await;
}

#[tokio::test]
async fn every_checkpoint_can_be_read_until_it_expires_and_is_then_collected() {
    // Each is kept for a twenty-fourth of this.
    let cluster = hurried_with(&[NO_QUERY_HISTORY, "--set=history.retention=24s,fold.sweep_interval=2s"]).await;
    let client = cluster.client(1).await;
    let (time, manifest) = under_stream(&cluster, async {
        let before = after_more(&client, 30).await;
        rows(&client, "CREATE SNAPSHOT brief FOR 20 SECONDS").await;
        let row = rows(&client, "SELECT taken_at, manifest FROM silt.snapshots WHERE name = 'brief'").await.remove(0);
        let (time, manifest) = row.split_once('|').unwrap();
        let taken = whole_as_of(&client, time).await;
        assert!(taken >= before && taken == whole_as_of(&client, "brief").await);
        assert_eq!(error_code(&client, "SET silt.as_of = '2001-01-01'").await, "22023");
        rows(&client, "SET silt.as_of = 'brief'").await;
        assert_eq!(error_code(&client, "DELETE FROM recent").await, "25006");
        assert_eq!(error_code(&client, "UPDATE total SET sum = 0 WHERE k = 0").await, "25006");
        rows(&client, "RESET silt.as_of").await;
        after_more(&client, 60).await;
        (time.to_owned(), cluster.dir.join("store").join(manifest))
    })
    .await;

    rows(&client, "DROP TABLE recent, total, tickets").await;
    let is_collected = async || {
        let holds_rows = |name: &str| [".parquet", ".pack"].iter().any(|kind| name.ends_with(kind));
        let objects = files_in(&cluster.dir.join("store"));
        (!manifest.exists() && !objects.iter().any(|path| holds_rows(path.to_str().unwrap()))).then_some(())
    };
    eventually("the history to be collected", is_collected).await;
    assert_eq!(error_code(&client, &format!("SET silt.as_of = '{time}'")).await, "22023");
    assert_eq!(error_code(&client, "UNDROP TABLE recent").await, "42P01");
}

#[tokio::test]
async fn with_default_settings_a_drop_and_a_truncate_are_undone_with_every_write() {
    let cluster = Cluster::start().await;
    let client = cluster.client(1).await;
    let summary = "SELECT count(*), sum(v), max(version) FROM t";
    under_stream(&cluster, async {
        for sql in [
            "CREATE TABLE t (k INT PRIMARY KEY, v INT, version BIGINT NOT NULL) WITH (version_column = 'version')",
            "INSERT INTO t SELECT n, 1, 1 FROM generate_series(1, 1000) AS numbers (n)",
            "CHECKPOINT",
        ] {
            rows(&client, sql).await;
        }
        psql(&cluster.url(1), &["COPY t (k, version, _deleted) FROM STDIN (FORMAT csv)"], "1,9,true\n").await.unwrap();
        for sql in [
            "INSERT INTO t VALUES (2, 100, 2), (2000, 1, 1)",
            "TRUNCATE t",
            "INSERT INTO t VALUES (3000, 1, 1)",
            "RESTORE TABLE t BEFORE TRUNCATE",
        ] {
            rows(&client, sql).await;
        }
        assert_eq!(rows(&client, summary).await, ["1000|1099|2"]);
        assert_eq!(error_code(&client, "TRUNCATE t; RESTORE TABLE t BEFORE TRUNCATE").await, "0A000");
        rows(&client, "INSERT INTO t VALUES (3, 2, 3)").await;
        rows(&client, "DROP TABLE t").await;
    })
    .await;

    // Its last rows are only in the log.
    forget_all_but_log_and_store(&cluster).await;
    let client = cluster.client(0).await;
    rows(&client, "CREATE TABLE t (k INT)").await;
    assert_eq!(error_code(&client, "UNDROP TABLE t").await, "42P07");
    rows(&client, "ALTER TABLE t RENAME TO other").await;
    rows(&client, "UNDROP TABLE t").await;
    // The marker of the deleted key has come along twice.
    rows(&client, "INSERT INTO t VALUES (1, 5, 8)").await;
    assert_eq!(rows(&client, summary).await, ["1000|1100|3"]);
}

#[tokio::test]
async fn a_materialized_view_follows_its_table_into_the_past_and_back() {
    let cluster = Cluster::start().await;
    let client = cluster.client(0).await;
    let query = "SELECT k % 2 AS parity, count(*) AS n, sum(v) AS total FROM t GROUP BY 1";
    let both = async |expected: &[&str]| {
        for sql in [query, "SELECT * FROM totals"].repeat(4) {
            assert_eq!(rows(&client, &format!("{sql} ORDER BY 1")).await, expected, "{sql}");
        }
    };
    rows(&client, "CREATE TABLE t (k INT PRIMARY KEY, v INT)").await;
    rows(&client, "INSERT INTO t SELECT n, 1 FROM generate_series(1, 1000) AS numbers (n)").await;
    rows(&client, &format!("CREATE MATERIALIZED VIEW totals AS {query}")).await;
    let (first, second) = (["0|500|500", "1|500|500"], ["0|500|1000", "1|500|1000"]);
    for (sql, expected) in [
        ("CREATE SNAPSHOT first", &first[..]),
        ("UPDATE t SET v = 2", &second),
        ("SET silt.as_of = 'first'", &first),
        ("RESET silt.as_of", &second),
        ("TRUNCATE t", &[]),
        ("RESTORE TABLE t BEFORE TRUNCATE", &second),
        ("RESTORE TABLE t AS OF 'first'", &first),
    ] {
        rows(&client, sql).await;
        both(expected).await;
    }
}

#[tokio::test]
async fn the_past_shows_a_role_nothing_that_it_may_not_read_now() {
    let cluster = Cluster::start().await;
    let (admin, ann) = (cluster.client(0).await, cluster.client(1).await);
    for sql in [
        "CREATE USER ann; GRANT CREATE ON SCHEMA public TO ann",
        "CREATE TABLE open (k INT PRIMARY KEY, secret TEXT); INSERT INTO open VALUES (1, 'secret')",
        "CREATE TABLE revoked (k INT); CREATE TABLE granted (k INT); CREATE TABLE dropped (k INT)",
        "GRANT ALL ON open, revoked, dropped TO ann",
        "CREATE SNAPSHOT noon",
        "REVOKE ALL ON revoked FROM ann; GRANT ALL ON granted TO ann",
        "ALTER TABLE open DROP COLUMN secret; DROP TABLE dropped",
    ] {
        rows(&admin, sql).await;
    }
    rows(&ann, "SET ROLE ann").await;
    for sql in [
        "CREATE SNAPSHOT mine",
        "DROP SNAPSHOT noon",
        "CREATE TABLE mine CLONE revoked AS OF 'noon'",
        "CREATE TABLE mine CLONE granted AS OF 'noon'",
        "CREATE TABLE mine CLONE dropped AS OF 'noon'",
        "RESTORE TABLE granted AS OF 'noon'",
        "UNDROP TABLE dropped",
    ] {
        assert_eq!(error_code(&ann, sql).await, "42501", "{sql}");
    }
    rows(&ann, "CREATE TABLE mine CLONE open AS OF 'noon'").await;
    assert_eq!(rows(&ann, "SELECT * FROM mine").await, ["1"]);
    rows(&ann, "SET silt.as_of = 'noon'").await;
    assert_eq!(rows(&ann, "SELECT * FROM open").await, ["1"]);
    for table in ["revoked", "granted", "dropped"] {
        assert_eq!(error_code(&ann, &format!("SELECT * FROM {table}")).await, "42501", "{table}");
    }

    assert_eq!(error_code(&admin, "RESTORE TABLE open AS OF 'noon'").await, "55000");
    rows(&admin, "SET silt.as_of = 'noon'").await;
    assert_eq!(rows(&admin, "SELECT * FROM open").await, ["1|secret"]);
}

#[tokio::test]
async fn a_table_of_the_same_name_opens_a_dropped_ones_past_only_if_its_owner_made_it() {
    let cluster = Cluster::start().await;
    let (admin, ann) = (cluster.client(0).await, cluster.client(1).await);
    for sql in [
        "CREATE USER ann; GRANT CREATE ON SCHEMA public TO ann",
        "CREATE TABLE pay (k INT PRIMARY KEY, secret TEXT); INSERT INTO pay VALUES (1, 'secret')",
        "CREATE TABLE rebuilt (k INT PRIMARY KEY); INSERT INTO rebuilt VALUES (2)",
        "GRANT SELECT ON pay, rebuilt TO ann",
        "CREATE SNAPSHOT noon",
        "DROP TABLE pay, rebuilt",
        "CREATE TABLE rebuilt (k INT PRIMARY KEY); GRANT SELECT ON rebuilt TO ann",
    ] {
        rows(&admin, sql).await;
    }
    rows(&ann, "SET ROLE ann").await;
    rows(&ann, "CREATE TABLE pay (k INT PRIMARY KEY, secret TEXT)").await;
    assert_eq!(error_code(&ann, "CREATE TABLE loot CLONE pay AS OF 'noon'").await, "42501");
    assert!(ann.simple_query("RESTORE TABLE pay AS OF 'noon'").await.is_err());
    rows(&ann, "SET silt.as_of = 'noon'").await;
    assert_eq!(error_code(&ann, "SELECT * FROM pay").await, "42501");
    assert_eq!(rows(&ann, "SELECT * FROM rebuilt").await, ["2"]);
}
