//! An error means that nothing was written, and a row that is returned is a row that is stored.

use bytes::BufMut;

use crate::harness::{Cluster, connect, error_code, eventually, rows};
use crate::wire::{Wire, bind, describe, execute, message, parse, query, show, sync, untagged};

async fn start(table: &str) -> (Cluster, tokio_postgres::Client, Wire) {
    let cluster = Cluster::with(&["--query-nodes=1"]).await;
    let (client, wire) = (cluster.client(0).await, Wire::connect(cluster.port).await);
    rows(&client, table).await;
    (cluster, client, wire)
}

async fn cancel(cluster: &Cluster, wire: &Wire) {
    let mut other = Wire::open(cluster.port).await;
    other.send(&[untagged(&[&80_877_102_u32.to_be_bytes(), &wire.key[..]].concat())]).await;
    assert!(other.reply().await.is_none());
}

#[tokio::test]
async fn a_write_whose_result_cannot_be_sent_is_refused_before_its_commit() {
    let (_cluster, client, mut wire) = start("CREATE TABLE t (v INT)").await;
    wire.talk(&[parse("all", "INSERT INTO t VALUES (1) RETURNING *"), describe('S', "all"), sync()]).await;
    rows(&client, "ALTER TABLE t ADD w INT").await;
    assert_eq!(wire.talk(&[bind("", "all", &[]), execute("", 0), sync()]).await, "2 E(0A000) Z(I)");

    let two_formats = message('B', b"\0\0\0\0\0\0\0\x02\0\0\0\0");
    let one_column = parse("", "INSERT INTO t VALUES (2) RETURNING v");
    assert_eq!(wire.talk(&[one_column, two_formats, execute("", 0), sync()]).await, "1 2 E(08P01) Z(I)");
    assert_eq!(rows(&client, "SELECT count(*) FROM t").await, ["0"]);

    // The result's type follows from the type that the client gives its parameter, which is `float8`.
    let mut typed = b"\0INSERT INTO t VALUES (1) RETURNING v + $1\0\0\x01".to_vec();
    typed.put_u32(701);
    let messages = [message('P', typed), bind("", "", &["2.5"]), describe('P', ""), execute("", 0), sync()];
    assert_eq!(wire.talk(&messages).await, "1 2 T D(3.5) C(INSERT 0 1) Z(I)");
}

#[tokio::test]
async fn a_write_that_has_committed_is_not_cancelled_while_it_sends_its_rows() {
    let (cluster, client, mut wire) = start("CREATE TABLE t (k INT)").await;
    // The rows are more than the sockets hold, so the node is still sending them when the request comes.
    wire.send(&[query("INSERT INTO t SELECT generate_series(1, 300) RETURNING repeat('x', 100000 + k)")]).await;
    eventually("the commit", async || (rows(&client, "SELECT count(*) FROM t").await == ["300"]).then_some(())).await;
    cancel(&cluster, &wire).await;
    let replies = wire.until('Z').await;
    assert_eq!(show(&replies[replies.len() - 2..]), "C(INSERT 0 300) Z(I)");
    // The next statement can be interrupted again.
    let endless = "SET statement_timeout = 50; SELECT sum(n % 7) FROM generate_series(1, 100000000000) AS s (n)";
    assert!(wire.ask(endless).await.ends_with("E(57014) Z(I)"));
}

#[tokio::test]
async fn checkpoint_and_discard_do_not_commit_half_of_a_string() {
    let (cluster, client, _) = start("CREATE TABLE t (v INT NOT NULL); CREATE ROLE ann LOGIN").await;
    for (middle, code) in [("CHECKPOINT", "23502"), ("DISCARD TEMP", "25001"), ("DISCARD ALL", "25001")] {
        let string = format!("INSERT INTO t VALUES (1); {middle}; INSERT INTO t VALUES (NULL)");
        assert_eq!(error_code(&client, &string).await, code);
    }
    rows(&client, "GRANT INSERT ON t TO ann").await;
    let ann = connect(&cluster.url(0).replace("silt@", "ann@")).await.unwrap();
    assert_eq!(error_code(&ann, "INSERT INTO t VALUES (1); CHECKPOINT").await, "42501");
    assert_eq!(rows(&client, "SELECT count(*) FROM t").await, ["0"]);

    let numbered = "SET LOCAL silt.source = 's'; SET LOCAL silt.sequence = 1; \
                    INSERT INTO t VALUES (1); CHECKPOINT; INSERT INTO t VALUES (2)";
    for string in [numbered, numbered, "INSERT INTO t VALUES (3); DISCARD ALL"] {
        rows(&client, string).await;
    }
    assert_eq!(rows(&client, "SELECT v FROM t ORDER BY v").await, ["1", "2", "3"]);
}

#[tokio::test]
async fn a_checkpoint_that_is_cancelled_after_its_string_has_committed_ends_the_session() {
    let cluster = Cluster::with(&["--query-nodes=1", "--store=emulator"]).await;
    let (client, mut wire) = (cluster.client(0).await, Wire::connect(cluster.port).await);
    rows(&client, "CREATE TABLE t (v INT)").await;
    cluster.faults(r#"{"outage": true}"#).await;
    wire.send(&[query("INSERT INTO t VALUES (1); CHECKPOINT")]).await;
    eventually("the commit", async || rows(&client, "SELECT v FROM t").await.pop()).await;
    cancel(&cluster, &wire).await;
    assert_eq!(show(&wire.until('Z').await), "C(INSERT 0 1) E(40003)");
}

#[tokio::test]
async fn a_resend_is_never_acknowledged_with_rows_that_it_did_not_write() {
    let (_cluster, client, mut wire) = start("CREATE TABLE t (id SERIAL PRIMARY KEY, note TEXT)").await;
    let number = |sequence| format!("SET LOCAL silt.source = 's'; SET LOCAL silt.sequence = {sequence}");
    let insert = "INSERT INTO t (note) VALUES ('a') RETURNING id";
    assert_eq!(rows(&client, &format!("{}; {insert}", number(1))).await, ["1"]);
    assert_eq!(wire.ask(&format!("{}; {insert}", number(1))).await, "C(SET) C(SET) T C(INSERT 0 0) Z(I)");
    assert!(rows(&client, &format!("BEGIN; {}; {insert}; {insert}; COMMIT", number(1))).await.is_empty());
    assert_eq!(error_code(&client, &format!("BEGIN; {insert}; {}; COMMIT", number(1))).await, "55000");

    // The first sending commits while the second is open.
    assert!(wire.ask(&format!("BEGIN; {}; {insert}", number(2))).await.ends_with("C(INSERT 0 1) Z(T)"));
    rows(&client, &format!("{}; {insert}", number(2))).await;
    assert_eq!(wire.ask("COMMIT").await, "E(40003) Z(I)");
    assert_eq!(rows(&client, "SELECT count(*) FROM t").await, ["2"]);

    for (sequence, call) in [(3, "lastval()"), (4, "currval('t_id_seq')")] {
        let sending = format!("BEGIN; {}; INSERT INTO t (note) VALUES ('b'); SELECT {call}; COMMIT", number(sequence));
        assert_eq!(rows(&client, &sending).await, rows(&client, "SELECT max(id) FROM t").await);
        assert_eq!(rows(&client, &sending).await, [""; 0]);
    }
}

#[tokio::test]
async fn a_query_in_a_resend_does_not_see_its_changes_twice() {
    let (cluster, client, mut wire) = start("CREATE TABLE t (id SERIAL PRIMARY KEY, n INT)").await;
    rows(&client, "CREATE VIEW totals AS SELECT count(*), sum(n), max(id) FROM t").await;
    let begin = |sequence| format!("BEGIN; SET LOCAL silt.source = 's'; SET LOCAL silt.sequence = {sequence}");
    let changes = "CREATE TEMPORARY TABLE arrived (n INT); INSERT INTO arrived VALUES (10); \
                   INSERT INTO t (n) SELECT n FROM arrived; UPDATE t SET n = n + 1";
    let queries = "SELECT * FROM totals; SELECT t.n, arrived.n FROM t, arrived";
    for _ in 0..2 {
        let sending = format!("{}; {changes}; {queries}; COMMIT", begin(1));
        assert_eq!(rows(&cluster.client(0).await, &sending).await, ["1|11|1", "11|10"]);
    }

    // The first sending commits while the second is open, and with another key than the second has seen.
    let sending = format!("{}; INSERT INTO t (n) VALUES (0); SELECT max(id) FROM t", begin(2));
    assert!(wire.ask(&sending).await.ends_with("Z(T)"));
    let stored = rows(&client, &format!("{sending}; COMMIT")).await;
    assert_eq!(wire.ask("COMMIT").await, "E(40003) Z(I)");
    assert_eq!(rows(&client, &format!("{sending}; COMMIT")).await, stored);
}

fn numbered(sequence: u64, statements: &str) -> String {
    format!("BEGIN; SET LOCAL silt.source = 's'; SET LOCAL silt.sequence = {sequence}; {statements}; COMMIT")
}

#[tokio::test]
async fn no_transaction_takes_effect_after_its_writes_were_hidden_from_it() {
    let (_cluster, client, mut wire) = start("CREATE TABLE t AS SELECT 0 AS n").await;
    rows(&client, &numbered(1, "SELECT 1")).await;
    let renumbered = "UPDATE t SET n = n + 1; SELECT n FROM t; SET LOCAL silt.sequence = 2";
    assert!(wire.ask(&numbered(1, renumbered)).await.ends_with("E(22023) Z(I)"));
    assert_eq!(rows(&client, "SELECT n FROM t").await, ["0"]);
    // It is a resend under both numbers once the second has been committed.
    rows(&client, &numbered(2, "SELECT 1")).await;
    assert_eq!(rows(&client, &numbered(1, renumbered)).await, ["0"]);

    // Another role's source of the same name is further on.
    rows(&client, "CREATE ROLE reader; GRANT SELECT ON t TO reader").await;
    rows(&client, "SET ROLE reader").await;
    rows(&client, &numbered(9, "SET LOCAL silt.previous_sequence = 0")).await;
    rows(&client, "RESET ROLE").await;
    let as_reader = numbered(3, "UPDATE t SET n = n + 1; SET ROLE reader; SELECT n FROM t; RESET ROLE");
    assert_eq!(rows(&client, &as_reader).await, ["1"]);
}

#[tokio::test]
async fn a_resend_shows_no_change_twice_through_a_replaced_table_or_setval() {
    let (_cluster, client, _wire) = start("CREATE TABLE t AS SELECT 0 AS n").await;
    let swap = "CREATE TABLE u AS SELECT n + 1 AS n FROM t; DROP TABLE t; ALTER TABLE u RENAME TO t; SELECT n FROM t";
    for _ in 0..2 {
        assert_eq!(rows(&client, &numbered(1, swap)).await, ["1"]);
    }

    rows(&client, "CREATE TABLE keys (id SERIAL PRIMARY KEY)").await;
    let sending = numbered(2, "INSERT INTO keys DEFAULT VALUES; SELECT setval('keys_id_seq', count(*)) FROM keys");
    assert_eq!(rows(&client, &sending).await, ["1"]);
    assert_eq!(rows(&client, &sending).await, [""; 0]);
}

#[tokio::test]
async fn a_resend_reads_the_committed_views_and_unlike_tables_that_trade_names() {
    let tables = "CREATE TABLE a AS SELECT 1 AS n; CREATE TABLE b AS SELECT 2 AS n, 3 AS m; CREATE TABLE t AS SELECT 4 AS a, 5 AS b";
    let views = "CREATE VIEW v AS SELECT 6 AS n; CREATE VIEW w AS SELECT 7 AS n; CREATE VIEW u AS SELECT a FROM t";
    let (_cluster, client, mut wire) = start(&format!("{tables}; {views}")).await;
    let trade = |alter: &str, a: &str, b: &str| format!("{alter} {a} TO x; {alter} {b} TO {a}; {alter} x TO {b}");
    let trade_names = |a: &str, b: &str| trade("ALTER TABLE", a, b).replace(" TO ", " RENAME TO ");
    let sendings = [
        (format!("{}; SELECT * FROM a", trade_names("a", "b")), "2|3"),
        (format!("{}; SELECT * FROM v", trade_names("v", "w")), "7"),
        (format!("{}; SELECT * FROM b, w", trade_names("b", "w")), "6|1"),
        (format!("{}; SELECT t.a, u.a FROM t, u", trade("ALTER TABLE t RENAME", "a", "b")), "5|4"),
    ];
    for (sequence, (sending, expected)) in (1..).zip(sendings) {
        for _ in 0..2 {
            assert_eq!(rows(&client, &numbered(sequence, &sending)).await, [expected], "{sending}");
        }
    }

    // No catalog has both the committed names and the resend's own table.
    let own = "CREATE TEMPORARY TABLE own ON COMMIT DROP AS SELECT 0 AS z";
    let sending = numbered(5, &format!("{}; {own}; SELECT * FROM a, own", trade_names("a", "w")));
    assert_eq!(rows(&client, &sending).await, ["1|0"]);
    assert!(wire.ask(&sending).await.contains("E(0A000)"));
}

#[tokio::test]
async fn a_resend_reads_the_committed_tables_under_the_names_that_it_changes() {
    let (_cluster, client, _wire) =
        start("CREATE TABLE a AS SELECT 1 AS n; CREATE TABLE b AS SELECT 2 AS n; CREATE VIEW v AS SELECT n FROM a")
            .await;
    let trade = "ALTER TABLE a RENAME TO x; ALTER TABLE b RENAME TO a; ALTER TABLE x RENAME TO b";
    let rotation = "DROP TABLE IF EXISTS old; CREATE TABLE x AS SELECT n + 1 AS n FROM a; \
                    ALTER TABLE a RENAME TO old; ALTER TABLE x RENAME TO a";
    let widening = "CREATE TABLE x AS SELECT n * 1.5 AS n FROM a; DROP TABLE a; ALTER TABLE x RENAME TO a";
    let sendings = [
        (format!("{trade}; SELECT * FROM a, b, v"), "2|1|1"),
        (format!("{rotation}; SELECT * FROM old, a"), "2|3"),
        (format!("{widening}; SELECT n::float8 FROM a"), "4.5"),
    ];
    for (sequence, (sending, expected)) in (1..).zip(sendings) {
        for _ in 0..2 {
            assert_eq!(rows(&client, &numbered(sequence, &sending)).await, [expected], "{sending}");
        }
    }
}
