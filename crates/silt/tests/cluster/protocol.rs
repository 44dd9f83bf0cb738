//! The PostgreSQL protocol, message by message. The replies are written as [`Wire::talk`] shows them.

use std::time::{Duration, UNIX_EPOCH};

use nix::sys::signal::Signal;
use tokio_postgres::types::{FromSql, ToSql, Type};

use crate::harness::{Cluster, error_code, eventually, rows};
use crate::wire::{Wire, bind, describe, execute, message, parse, query, run, show, sync, untagged};

const ENDLESS: &str = "SELECT sum(n % 7) FROM generate_series(1, 1000000000000000) n";

async fn start(options: &[&str]) -> (Cluster, Wire) {
    let cluster = Cluster::with(&[&["--query-nodes=1"], options].concat()).await;
    let mut wire = Wire::connect(cluster.port).await;
    assert_eq!(wire.ask("CREATE TABLE t (k INT PRIMARY KEY, v TEXT)").await, "C(CREATE TABLE) Z(I)");
    (cluster, wire)
}

async fn wait_for_endless_queries(cluster: &Cluster, count: usize) {
    let (client, sql) = (cluster.client(0).await, "SELECT id FROM silt.queries WHERE query LIKE 'SELECT sum%'");
    eventually("the queries to start or stop", async || (rows(&client, sql).await.len() == count).then_some(())).await;
}

#[tokio::test]
async fn a_string_of_statements_is_one_transaction() {
    let (_cluster, mut wire) = start(&[]).await;
    assert_eq!(wire.ask(" ; -- nothing").await, "I Z(I)");
    assert_eq!(
        wire.ask("INSERT INTO t VALUES (1, ';'); SELECT 1 / 0; SELECT 2").await,
        "C(INSERT 0 1) T E(22012) Z(I)"
    );
    assert_eq!(wire.ask("SELECT count(*) FROM t").await, "T D(0) C(SELECT 1) Z(I)");
    let replies = wire.ask("BEGIN; INSERT INTO t VALUES (1, ';'); COMMIT; INSERT INTO t VALUES (2); SELECT x").await;
    assert_eq!(replies, "C(BEGIN) C(INSERT 0 1) C(COMMIT) C(INSERT 0 1) E(42703) Z(I)");
    assert_eq!(wire.ask("BEGIN; INSERT INTO t VALUES (3); COMMIT; SELEC").await, "E(42601) Z(I)");
    assert_eq!(wire.ask("SELECT * FROM t").await, "T D(1|;) C(SELECT 1) Z(I)");

    assert_eq!(wire.ask("BEGIN; DELETE FROM t").await, "C(BEGIN) C(DELETE 1) Z(T)");
    assert_eq!(wire.ask("SELECT nothing").await, "E(42703) Z(E)");
    assert_eq!(wire.ask("SELECT 1").await, "E(25P02) Z(E)");
    assert_eq!(wire.ask("COMMIT").await, "C(ROLLBACK) Z(I)");
    assert_eq!(wire.ask("SELECT k FROM t; COMMIT").await, "T D(1) C(SELECT 1) N(25P01) C(COMMIT) Z(I)");
    assert_eq!(wire.ask("SET TIME ZONE 'asia/tokyo'").await, "C(SET) S(TimeZone=Asia/Tokyo) Z(I)");
}

/// This is how node-postgres sends every parameter.
#[tokio::test]
async fn limit_and_offset_take_parameters_without_types() {
    let (_cluster, mut wire) = start(&[]).await;
    let page = parse("", "SELECT n FROM generate_series(1, 9) n ORDER BY n DESC LIMIT $1 OFFSET $2");
    let replies = wire.talk(&[page, bind("", "", &["2", "3"]), execute("", 0), sync()]).await;
    assert_eq!(replies, "1 2 D(6) D(5) C(SELECT 2) Z(I)");
}

#[tokio::test]
async fn a_pipeline_is_one_transaction_up_to_each_sync() {
    let (_cluster, mut wire) = start(&[]).await;
    let insert = |key| run("INSERT INTO t VALUES ($1, 'v')", &[key]);
    let replies = wire.talk(&[insert("1"), insert("two"), insert("3"), sync(), insert("4"), insert("5"), sync()]).await;
    assert_eq!(replies, "1 2 C(INSERT 0 1) 1 2 E(22P02) Z(I)");
    assert_eq!(wire.talk(&[]).await, "1 2 C(INSERT 0 1) 1 2 C(INSERT 0 1) Z(I)");

    let sql = "SELECT k FROM t WHERE k > $1 AND v = ANY($2) ORDER BY k LIMIT $3";
    assert_eq!(wire.talk(&[parse("s", sql), describe('S', "s"), sync()]).await, "1 t(23,1009,20) T Z(I)");
    assert_eq!(wire.talk(&[parse("s", sql), sync()]).await, "E(42P05) Z(I)");
    assert_eq!(wire.talk(&[bind("", "s", &["0"]), sync()]).await, "E(08P01) Z(I)");
    assert_eq!(wire.talk(&[parse("", "SELECT 1; SELECT 2"), sync()]).await, "E(42601) Z(I)");

    // A portal hands out its rows in pieces, all from the snapshot that it began with, until its transaction ends.
    wire.ask("BEGIN").await;
    assert_eq!(wire.talk(&[bind("p", "s", &["0", "{v,w}", "9"]), execute("p", 1), sync()]).await, "2 D(4) s Z(T)");
    wire.ask("DELETE FROM t").await;
    assert_eq!(wire.talk(&[describe('P', "p"), execute("p", 5), sync()]).await, "T D(5) C(SELECT 1) Z(T)");
    wire.ask("COMMIT").await;
    assert_eq!(wire.talk(&[execute("p", 0), sync()]).await, "E(34000) Z(I)");

    // `Flush` gets the replies without ending the transaction.
    wire.send(&[insert("6"), message('H', "")]).await;
    assert_eq!(show(&wire.until('C').await), "1 2 C(INSERT 0 1)");
    assert_eq!(wire.talk(&[run("SELECT nothing", &[]), sync()]).await, "1 2 E(42703) Z(I)");
    assert_eq!(wire.ask("SELECT k FROM t").await, "T C(SELECT 0) Z(I)");

    // It does so although only a part of the next message has come.
    let close = message('C', "Sother\0");
    wire.send(&[insert("6"), message('H', ""), close[..6].to_vec()]).await;
    assert_eq!(show(&wire.until('C').await), "1 2 C(INSERT 0 1)");
    assert_eq!(wire.talk(&[close[6..].to_vec(), run("SELECT nothing", &[]), sync()]).await, "3 1 2 E(42703) Z(I)");

    // The client would read the wider column with the type that it was told.
    wire.ask("ALTER TABLE t ALTER k TYPE BIGINT").await;
    assert_eq!(wire.talk(&[bind("", "s", &["0", "{}", "9"]), execute("", 0), sync()]).await, "2 E(0A000) Z(I)");
}

#[tokio::test]
async fn copy_data_may_come_early_late_or_in_any_pieces() {
    let (_cluster, mut wire) = start(&["--set=postgres.max_message_bytes=100000"]).await;
    let (copy, done) = (|| query("COPY t FROM STDIN"), || message('c', ""));
    assert_eq!(wire.talk(&[copy(), message('d', "1\to"), message('d', "ne\n"), done()]).await, "G C(COPY 1) Z(I)");
    assert_eq!(wire.talk(&[copy(), message('d', "2\ttwo\n"), message('f', "no\0")]).await, "G E(57014) Z(I)");
    assert_eq!(wire.talk(&[query("COPY missing FROM STDIN"), message('d', "3\n"), done()]).await, "E(42P01) Z(I)");

    // One message, far longer than any other may be.
    let data = String::from_iter((10..100_000).map(|key| format!("{key}\tmany\n")));
    assert_eq!(wire.talk(&[copy(), message('d', format!("bad\trow\n{data}")), done()]).await, "G E(22P02) Z(I)");
    assert_eq!(wire.talk(&[copy(), message('d', data), done()]).await, "G C(COPY 99990) Z(I)");
    assert_eq!(wire.ask("COPY (SELECT * FROM t WHERE k < 10) TO STDOUT CSV").await, "H d(1,one) c C(COPY 1) Z(I)");

    // What binary `COPY` writes, it reads.
    wire.send(&[query("COPY t TO STDOUT (FORMAT binary)")]).await;
    let data = wire.until('Z').await.into_iter().filter(|reply| reply.tag == 'd').map(|reply| message('d', reply.body));
    wire.ask("CREATE TABLE u (k INT PRIMARY KEY, v TEXT)").await;
    let replies = wire.talk(&[query("COPY u FROM STDIN (FORMAT binary)"), data.flatten().collect(), done()]).await;
    assert_eq!(replies, "G C(COPY 99991) Z(I)");
    assert_eq!(wire.ask("SELECT * FROM t EXCEPT SELECT * FROM u").await, "T C(SELECT 0) Z(I)");
}

#[tokio::test]
async fn a_broken_client_writes_nothing_and_hurts_no_one_else() {
    let (cluster, mut bystander) = start(&[]).await;
    let fatal: [(&[u8], &str); 4] = [
        (b"Q\xff\xff\xff\xff", "E(08P01)"),
        (b"Q\0\0\0\x03", "E(08P01)"),
        (b"Q\x7f\xff\xff\xff", "E(54000)"),
        (b"?\0\0\0\x04", "E(08P01)"),
    ];
    for (bytes, error) in fatal {
        let mut wire = Wire::connect(cluster.port).await;
        wire.ask("BEGIN; INSERT INTO t VALUES (1, 'lost')").await;
        assert_eq!(wire.talk(&[bytes.to_vec()]).await, error);
    }
    assert_eq!(Wire::open(cluster.port).await.talk(&[b"GET / HTTP/1.1\r\n\r\n".to_vec()]).await, "E(08P01)");
    assert_eq!(
        Wire::open(cluster.port).await.talk(&[untagged(b"\0\x03\0\0user\0root\0\0"), sync()]).await,
        "R E(08P01)"
    );

    // These are framed soundly, so the session goes on.
    let mut wire = Wire::connect(cluster.port).await;
    assert_eq!(wire.talk(&[message('Q', "no end")]).await, "E(08P01) Z(I)");
    assert_eq!(wire.talk(&[message('Q', b"SELECT '\xff'\0")]).await, "E(22021) Z(I)");
    assert_eq!(wire.talk(&[message('B', b"\0\0\0\0\xff\xff\x7f\xff\xff\xff"), sync()]).await, "E(08P01) Z(I)");
    let deep = [
        format!("SELECT 1{}", " + 1".repeat(200_000)),
        format!("SELECT {}1{}", "(".repeat(100_000), ")".repeat(100_000)),
        format!("SELECT 1, 2{}", " UNION SELECT 1, 2".repeat(50_000)),
        format!("SELECT {}true", "NOT ".repeat(1_000)),
        format!("SELECT {}1", "CAST(".repeat(60)),
        format!(
            "WITH w0 AS (SELECT 1 x){} SELECT * FROM w60",
            String::from_iter((1..=60).map(|n| format!(", w{n} AS (SELECT l.x FROM w{0} l, w{0} r)", n - 1)))
        ),
        format!("UPDATE t SET k = 1{}", "::int".repeat(200_000)),
        format!("SELECT 1 FROM t{}", String::from_iter((0..20_000).map(|n| format!(", t t{n}")))),
    ];
    for sql in deep {
        assert_eq!(wire.ask(&sql).await, "E(54001) Z(I)", "{}", &sql[..40]);
    }
    assert_eq!(wire.ask(&format!("SELECT 1{}", " + 1".repeat(1_000))).await, "T D(1001) C(SELECT 1) Z(I)");

    let nested = format!("SELECT {}'a'{}", "upper(".repeat(50), ")".repeat(50));
    assert_eq!(wire.ask(&nested).await, "T D(A) C(SELECT 1) Z(I)");

    wire.send(&[query("COPY t FROM STDIN"), message('d', "2\tlost\n")]).await;
    wire.until('G').await;
    drop(wire);
    assert_eq!(bystander.ask("SELECT count(*) FROM t").await, "T D(0) C(SELECT 1) Z(I)");
}

#[tokio::test]
async fn a_query_stops_when_it_is_cancelled_or_late_or_its_client_goes() {
    let (cluster, mut wire) = start(&["--set=engine.threads=2"]).await;
    let cancel =
        async |key: &[u8]| Wire::open(cluster.port).await.talk(&[untagged(&[b"\x04\xd2\x16\x2e", key].concat())]).await;
    wire.send(&[query(ENDLESS)]).await;
    wait_for_endless_queries(&cluster, 1).await;
    cancel(&[&wire.key[..4], b"nope"].concat()).await;
    wait_for_endless_queries(&cluster, 1).await;
    cancel(&wire.key).await;
    assert_eq!(wire.talk(&[]).await, "T E(57014) Z(I)");
    wait_for_endless_queries(&cluster, 0).await;

    // A cancellation that comes between statements is for none of them.
    cancel(&wire.key).await;
    assert_eq!(wire.ask("SELECT 1").await, "T D(1) C(SELECT 1) Z(I)");

    assert!(wire.ask(&format!("SET LOCAL statement_timeout = '50ms'; {ENDLESS}")).await.ends_with("E(57014) Z(I)"));
    wait_for_endless_queries(&cluster, 0).await;

    // The first rows come long before the last could, and small queries are answered meanwhile.
    let mut reader = Wire::connect(cluster.port).await;
    reader.send(&[query("SELECT n FROM generate_series(1, 1000000000000000) n")]).await;
    assert_eq!(show(&reader.until('D').await), "T D(1)");
    wire.send(&[query(ENDLESS)]).await;
    wait_for_endless_queries(&cluster, 1).await;
    drop((wire, reader));
    let client = cluster.client(0).await;
    eventually("both to stop", async || (rows(&client, "SELECT id FROM silt.queries").await.len() == 1).then_some(()))
        .await;
}

#[tokio::test]
async fn one_node_lists_the_queries_of_another() {
    let cluster = Cluster::start().await;
    let (busy, other) = (cluster.client(0).await, cluster.client(1).await);
    let listed = "SELECT node FROM silt.queries WHERE query LIKE 'SELECT sum%'";
    tokio::select! {
        ended = rows(&busy, ENDLESS) => panic!("{ended:?}"),
        () = eventually("the query", async || (rows(&other, listed).await == ["query-1"]).then_some(())) => {}
    }
}

#[tokio::test]
async fn a_large_query_spills_or_fails_alone() {
    let (cluster, _wire) = start(&["--set=engine.memory_bytes=100000000", "--set=engine.threads=4"]).await;
    let client = cluster.client(0).await;
    let sorted =
        "SELECT n FROM generate_series(1, 10000000::bigint) n ORDER BY (n * 7919) % 10000019, n OFFSET 9999999";
    let plan = rows(&client, &format!("EXPLAIN ANALYZE VERBOSE {sorted}")).await.join("\n");
    assert!(plan.lines().any(|line| line.contains("SortExec") && !line.contains("spill_count=0")), "{plan}");
    assert_eq!(rows(&client, sorted).await.len(), 1);
    let groups =
        "SELECT count(*), sum(total) FROM (SELECT sum(n) total FROM generate_series(1, 6000000) n GROUP BY n / 2)";
    assert_eq!(rows(&client, groups).await, ["3000001|18000003000000"]);

    assert_eq!(error_code(&client, "SELECT array_agg(n) FROM generate_series(1, 1000000000) n").await, "53200");
    assert_eq!(rows(&client, groups).await, ["3000001|18000003000000"], "its memory was not given back");
}

#[tokio::test]
async fn a_leaving_node_lets_transactions_finish() {
    let cluster = Cluster::with(&["--set=postgres.drain_timeout=10min"]).await;
    let (mut idle, mut busy) = (Wire::connect(cluster.port).await, Wire::connect(cluster.port).await);
    busy.ask("CREATE TABLE t (k INT PRIMARY KEY)").await;
    busy.ask("BEGIN; INSERT INTO t VALUES (1)").await;
    cluster.signal("query-1", Signal::SIGTERM).await;
    assert_eq!(idle.talk(&[]).await, "E(57P01)");
    assert_eq!(busy.ask("INSERT INTO t VALUES (2); COMMIT").await, "C(INSERT 0 1) C(COMMIT) Z(I)");
    assert_eq!(busy.talk(&[]).await, "E(57P01)");
    assert_eq!(rows(&cluster.client(1).await, "SELECT count(*) FROM t").await, ["2"]);
}

/// A value in its binary form, whatever its type.
#[derive(Debug, PartialEq)]
struct Raw(Vec<u8>);

impl FromSql<'_> for Raw {
    fn from_sql(_: &Type, bytes: &[u8]) -> Result<Self, Box<dyn std::error::Error + Sync + Send>> {
        Ok(Self(bytes.to_vec()))
    }

    fn accepts(_: &Type) -> bool {
        true
    }
}

impl ToSql for Raw {
    fn to_sql(
        &self,
        _: &Type,
        out: &mut bytes::BytesMut,
    ) -> Result<tokio_postgres::types::IsNull, Box<dyn std::error::Error + Sync + Send>> {
        out.extend_from_slice(&self.0);
        Ok(tokio_postgres::types::IsNull::No)
    }

    fn accepts(_: &Type) -> bool {
        true
    }

    tokio_postgres::types::to_sql_checked!();
}

#[tokio::test]
async fn every_type_has_postgresqls_oid_and_binary_form() {
    let (cluster, _wire) = start(&[]).await;
    let client = cluster.client(0).await;
    // The bytes are what PostgreSQL 15 sends.
    let values = [
        ("BOOLEAN", Type::BOOL, "t", "01"),
        ("SMALLINT", Type::INT2, "-2", "fffe"),
        ("INT", Type::INT4, "70000", "00011170"),
        ("BIGINT", Type::INT8, "-9223372036854775808", "8000000000000000"),
        ("REAL", Type::FLOAT4, "0.1", "3dcccccd"),
        ("DOUBLE PRECISION", Type::FLOAT8, "1e+300", "7e37e43c8800759c"),
        ("NUMERIC(12,5)", Type::NUMERIC, "-10000.00120", "000300014000000500010000000c"),
        ("NUMERIC(12,9)", Type::NUMERIC, "0.000000012", "0002fffe00000009000107d0"),
        ("NUMERIC(3,1)", Type::NUMERIC, "0.0", "0000000000000001"),
        ("TEXT", Type::TEXT, "é", "c3a9"),
        ("VARCHAR(3)", Type::VARCHAR, "abc", "616263"),
        ("BYTEA", Type::BYTEA, "\\x00ff", "00ff"),
        ("UUID", Type::UUID, "a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11", "a0eebc999c0b4ef8bb6d6bb9bd380a11"),
        ("DATE", Type::DATE, "1999-12-31", "ffffffff"),
        ("TIMESTAMP", Type::TIMESTAMP, "2000-01-01 00:00:00.000255", "00000000000000ff"),
        ("TIMESTAMPTZ", Type::TIMESTAMPTZ, "1999-12-31 23:59:59.999999+00", "ffffffffffffffff"),
        ("JSON", Type::JSON, "[ 1]", "5b20315d"),
        ("JSONB", Type::JSONB, "[1]", "015b315d"),
    ];
    for (number, (name, ty, text, hex)) in values.into_iter().enumerate() {
        let bytes =
            Raw(Vec::from_iter((0..hex.len()).step_by(2).map(|at| u8::from_str_radix(&hex[at..at + 2], 16).unwrap())));
        rows(&client, &format!("CREATE TABLE t{number} (k INT PRIMARY KEY, v {name})")).await;
        client
            .execute(&format!("INSERT INTO t{number} VALUES (1, '{text}'), (2, $1), (3, NULL)"), &[&bytes])
            .await
            .unwrap();
        assert_eq!(rows(&client, &format!("SELECT v FROM t{number} ORDER BY k")).await, [text, text, "NULL"]);
        // As in PostgreSQL, JSON has no equality.
        let matches = if ty == Type::JSON { "v::text = $1::JSON::text".to_owned() } else { format!("v = $1::{name}") };
        let found = client
            .query(&format!("SELECT v FROM (SELECT * FROM t{number}) s WHERE {matches}"), &[&bytes])
            .await
            .unwrap();
        assert_eq!(
            Vec::from_iter(found.iter().map(|row| (row.columns()[0].type_(), row.get::<_, Raw>(0) == bytes))),
            [(&ty, true); 2],
            "{name}"
        );
    }

    let sql = "SELECT $1::text[], 1, count(*), 1.5, 'a', max(v), max(v) - $2::timestamp FROM t14 WHERE k = ANY($3)";
    let words = vec![Some("a \"b\"\\"), None, Some("NULL")];
    let then = UNIX_EPOCH + Duration::from_secs(946_684_800 - 86_400);
    let row = client.query_one(sql, &[&words, &then, &vec![1, 5]]).await.unwrap();
    let columns = Vec::from_iter(row.columns().iter().map(|column| format!("{} {}", column.name(), column.type_())));
    let expected =
        "text _text, ?column? int4, count int8, ?column? numeric, ?column? text, max timestamp, ?column? interval";
    assert_eq!(columns.join(", "), expected);
    assert_eq!((row.get::<_, Vec<Option<&str>>>(0), row.get::<_, i64>(2)), (words, 1));
    assert_eq!(row.get::<_, Raw>(6).0, [0, 0, 0, 0, 0, 0, 0, 255, 0, 0, 0, 1, 0, 0, 0, 0]);
}
