//! What the writes of a `REPEATABLE READ` transaction read.

use crate::harness::{Cluster, error_code, rows};

const BEGIN: &str = "BEGIN ISOLATION LEVEL REPEATABLE READ";

#[tokio::test]
async fn they_all_read_the_rows_of_one_snapshot() {
    let cluster = Cluster::start().await;
    let (client, other) = (cluster.client(0).await, cluster.client(1).await);
    rows(&client, "CREATE TABLE t (id INT PRIMARY KEY, v INT); INSERT INTO t VALUES (1, 100), (2, 200)").await;
    rows(&client, "CREATE TABLE seen (v INT)").await;
    let copy = "INSERT INTO seen SELECT v FROM t WHERE id = 1";

    rows(&client, &format!("{BEGIN}; {copy}; SAVEPOINT s")).await;
    rows(&other, "UPDATE t SET v = 5 WHERE id = 1; ALTER TABLE t ADD w INT DEFAULT 9").await;
    rows(&other, "CHECKPOINT").await;
    rows(&client, &format!("{copy}; ROLLBACK TO s; {copy}; UPDATE t SET v = v + w WHERE id = 2; COMMIT")).await;
    assert_eq!(rows(&other, "SELECT v FROM seen").await, ["100", "100"]);
    assert_eq!(rows(&other, "SELECT * FROM t ORDER BY id").await, ["1|5|9", "2|209|9"]);

    for (theirs, ours) in [
        ("UPDATE t SET v = 6 WHERE id = 1", "UPDATE t SET v = v + 1"),
        ("INSERT INTO t VALUES (3, 3)", "INSERT INTO t VALUES (3, 4) ON CONFLICT DO NOTHING"),
        ("CREATE TABLE u AS SELECT * FROM t", "INSERT INTO seen SELECT v FROM u"),
        ("ALTER TABLE t DROP CONSTRAINT t_pkey", "DELETE FROM t WHERE id = 1"),
    ] {
        rows(&client, &format!("{BEGIN}; {copy}")).await;
        rows(&other, theirs).await;
        assert_eq!(error_code(&client, &format!("{ours}; COMMIT")).await, "40001", "{ours}");
        rows(&client, "ROLLBACK").await;
    }

    // A table that is newer than the snapshot has no deleted keys in it.
    rows(&client, &format!("{BEGIN}; {copy}")).await;
    rows(&other, "CREATE TABLE fed (id INT PRIMARY KEY, v INT) WITH (version_column = 'v')").await;
    assert_eq!(rows(&client, "INSERT INTO fed VALUES (1, 2) RETURNING v").await, ["2"]);
    rows(&client, "COMMIT").await;

    // Names are still looked up for each statement.
    rows(&client, &format!("{BEGIN}; {copy}")).await;
    rows(&other, "ALTER TABLE u DROP v, ADD v INT; CREATE TABLE later (v INT)").await;
    rows(&client, "INSERT INTO u (v) VALUES (7); INSERT INTO later VALUES (8); COMMIT").await;
    assert_eq!(rows(&other, "SELECT sum(v), (SELECT v FROM later) FROM u").await, ["7|8"]);
}
