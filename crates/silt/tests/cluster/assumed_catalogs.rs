//! Blind writes on a busy node take no snapshot, and still mean what they would with one.

use crate::harness::{Cluster, NO_QUERY_HISTORY, rows};
use crate::races::race;
use crate::wire::{Wire, message, query, show};

/// Sends these statements at once, each as a message of its own. What follows a line feed is the data of a `COPY`.
async fn send_whole(wire: &mut Wire, statements: &[&str]) -> String {
    let messages = statements.iter().map(|text| match text.split_once('\n') {
        Some((sql, data)) => [query(sql), message('d', data), message('c', "")].concat(),
        None => query(text),
    });
    wire.send(&Vec::from_iter(messages)).await;
    let mut replies = Vec::new();
    for _ in statements {
        replies.extend(wire.until('Z').await);
    }
    show(&replies)
}

/// Runs `work` while another client keeps the first query node committing.
async fn while_busy(cluster: &Cluster, work: impl AsyncFn(&mut Wire)) {
    rows(&cluster.client(0).await, "CREATE TABLE noise (id INT PRIMARY KEY)").await;
    let noise = async |client: &_| drop(rows(client, "INSERT INTO noise VALUES (1)").await);
    race(cluster, 1, noise, async |_, _| work(&mut Wire::connect(cluster.port).await).await).await;
}

#[tokio::test]
async fn blind_transactions_that_arrive_whole_take_no_snapshot() {
    let cluster = Cluster::with(&[NO_QUERY_HISTORY]).await;
    let client = cluster.client(1).await;
    rows(&client, "CREATE TABLE t (id INT PRIMARY KEY)").await;
    while_busy(&cluster, async |wire| {
        for id in 1..=300 {
            let (copy, insert) = (format!("COPY t FROM STDIN\n{id}\n"), format!("INSERT INTO t VALUES (-{id})"));
            let replies = send_whole(wire, &["BEGIN", &copy, &insert, "COMMIT"]).await;
            assert_eq!(replies, "C(BEGIN) Z(T) G C(COPY 1) Z(T) C(INSERT 0 1) Z(T) C(COMMIT) Z(I)");
        }
    })
    .await;
    assert_eq!(rows(&client, "SELECT count(*) FROM t").await, ["600"]);
    let snapshots = cluster.metric("query-1", "silt_log_snapshot_seconds_count").await;
    assert!(snapshots < 300.0, "{snapshots}");
}

#[tokio::test]
async fn they_see_the_ddl_that_was_acknowledged_just_before() {
    const SWAP: &str = "ALTER TABLE t RENAME a TO c; ALTER TABLE t RENAME b TO a; ALTER TABLE t RENAME c TO b";
    const EXCHANGE: &str = "ALTER TABLE t RENAME TO v; ALTER TABLE u RENAME TO t; ALTER TABLE v RENAME TO u";
    let cluster = Cluster::start().await;
    let other = cluster.client(1).await;
    rows(&other, "CREATE TABLE t (id INT PRIMARY KEY, a INT, b INT); CREATE TABLE u (LIKE t INCLUDING ALL)").await;
    while_busy(&cluster, async |wire| {
        for id in 0..120 {
            let ddl = [SWAP, EXCHANGE][id % 2];
            let (copy, insert) =
                (format!("COPY t (id, a) FROM STDIN\n{id}\t7\n"), format!("INSERT INTO t (id, a) VALUES ({id}, 7)"));
            // The write follows the DDL's commit too closely for the node to have heard of its edits.
            let statements: &[&str] = if id % 4 < 2 { &[ddl, "BEGIN", &copy, "COMMIT"] } else { &[ddl, &insert] };
            let replies = send_whole(wire, statements).await;
            assert_eq!(rows(&other, &format!("SELECT a FROM t WHERE id = {id}")).await, ["7"], "{id}: {replies}");
        }
    })
    .await;
}

#[tokio::test]
async fn a_transaction_that_is_run_again_has_its_effects_and_its_replies_once() {
    let cluster = Cluster::start().await;
    let long = format!("COPY t (id) FROM STDIN\n{}x\n", "1\n".repeat(40_000));
    let cases: [&[&str]; 9] = [
        &["COPY t FROM STDIN\n2\t2\n", "UPDATE t SET n = n + 1"],
        &["INSERT INTO t (n) VALUES (5)", "INSERT INTO t (n) VALUES (6)"],
        &["INSERT INTO t VALUES (0, 9) ON CONFLICT DO NOTHING"],
        &["SET application_name = 'feed'", "INSERT INTO t VALUES (3, 3)", "SELECT count(*) FROM t"],
        &["INSERT INTO t VALUES (3, 3)", "COPY t FROM STDIN\nx\ty\n", "INSERT INTO t VALUES (4, 4)"],
        &["INSERT INTO keyless VALUES (1); COMMIT; BEGIN", "TABLE keyless"],
        &["INSERT INTO keyless VALUES (1)", "ROLLBACK", "INSERT INTO keyless VALUES (2)"],
        &["COPY absent FROM STDIN\n1\n"],
        &[&long],
    ];
    let reset = "DROP TABLE IF EXISTS t, keyless; CREATE TABLE t (id SERIAL PRIMARY KEY, n INT); \
        CREATE TABLE keyless (n INT); INSERT INTO t VALUES (0, 0)";
    let contents = "TABLE t ORDER BY id; TABLE keyless";
    while_busy(&cluster, async |stepwise| {
        for case in cases {
            let (statements, mut expected) = ([&["BEGIN"], case, &["COMMIT"]].concat(), Vec::new());
            stepwise.ask(reset).await;
            for statement in statements.chunks(1) {
                expected.push(send_whole(stepwise, statement).await);
            }
            let expected = (expected.join(" "), stepwise.ask(contents).await);
            let mut wire = Wire::connect(cluster.port).await;
            wire.ask(reset).await;
            wire.ask(contents).await;
            assert_eq!(
                (send_whole(&mut wire, &statements).await, wire.ask(contents).await),
                expected,
                "{:.60}",
                case[0]
            );
        }
    })
    .await;
}
