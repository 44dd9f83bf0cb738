//! A role with no privilege cannot take a node from the others, or outrun its own limits.

use std::time::Duration;

use futures::future::join_all;
use tokio::time::{sleep, timeout};

use crate::harness::{Cluster, PATIENCE, connect, error_code, eventually, rows};
use crate::wire::{Wire, bind, execute, message, parse, sync, untagged};

#[tokio::test]
async fn unsent_long_messages_do_not_block_those_of_other_roles() {
    let cluster = Cluster::with(&["--query-nodes=1", "--set=postgres.message_buffer_bytes=60000000"]).await;
    let admin = cluster.client(0).await;
    rows(&admin, "CREATE USER ann").await;
    let mut idle = Vec::new();
    for _ in 0..3 {
        let mut wire = Wire::open(cluster.port).await;
        let header = [&b"Q"[..], &(20_u32 << 20).to_be_bytes()].concat();
        wire.send(&[untagged(b"\0\x03\0\0user\0ann\0\0"), header]).await;
        wire.reply().await.unwrap();
        idle.push(wire);
    }
    let long = format!("SELECT length('{}')", "a".repeat(100_000));
    assert_eq!(timeout(PATIENCE, rows(&admin, &long)).await.unwrap(), ["100000"]);
}

/// A session that has sent only the header of a message, and has been given room for it or is waiting for that.
async fn hoarder(cluster: &Cluster, role: &str, bytes: u32) -> Wire {
    let mut wire = Wire::open(cluster.port).await;
    let greeting = untagged(format!("\0\x03\0\0user\0{role}\0\0").as_bytes());
    wire.talk(&[greeting]).await;
    // The answer to `Sync` is sent when the node next waits, which is for the long message.
    wire.talk(&[message('Q', "BEGIN\0")]).await;
    wire.talk(&[[sync(), b"Q".to_vec(), bytes.to_be_bytes().to_vec()].concat()]).await;
    wire
}

#[tokio::test]
async fn two_roles_cannot_block_long_messages_and_no_message_waits_for_ever() {
    let settings = "--set=postgres.message_buffer_bytes=60000000,postgres.memory_timeout=1s";
    let cluster = Cluster::with(&["--query-nodes=1", settings]).await;
    let admin = cluster.client(0).await;
    rows(&admin, "CREATE USER ann; CREATE USER bob").await;
    let _ann = hoarder(&cluster, "ann", 20 << 20).await;
    let _bob = hoarder(&cluster, "bob", 20 << 20).await;
    let long = |bytes| format!("SELECT length('{}')", "a".repeat(bytes));
    assert_eq!(timeout(PATIENCE, rows(&admin, &long(100_000))).await.unwrap(), ["100000"]);
    assert_eq!(timeout(PATIENCE, error_code(&admin, &long(15_000_000))).await.unwrap(), "53000");
    assert_eq!(rows(&admin, &long(100_000)).await, ["100000"]);
}

#[tokio::test]
async fn what_the_sessions_of_one_role_keep_leaves_room_for_others() {
    let cluster = Cluster::with(&["--query-nodes=1", "--set=postgres.session_bytes=9000000"]).await;
    let admin = cluster.client(0).await;
    rows(&admin, "CREATE USER ann").await;
    let long = "a".repeat(500_000);
    let mut wire = Wire::open(cluster.port).await;
    wire.talk(&[untagged(b"\0\x03\0\0user\0ann\0\0")]).await;
    for name in ["a", "b", "c"] {
        assert_eq!(wire.talk(&[parse(name, &format!("RELEASE {long}")), sync()]).await, "1 Z(I)");
    }
    let ann = connect(&cluster.url(0).replace("silt@", "ann@")).await.unwrap();
    let prepare = format!("PREPARE p AS SELECT '{long}'");
    assert_eq!(error_code(&ann, &prepare).await, "53000");
    assert_eq!(error_code(&ann, &format!("BEGIN; SAVEPOINT {long}")).await, "53000");
    rows(&ann, "ROLLBACK").await;
    let settings = String::from_iter((0..200).map(|number| format!("SET my.s{number} = '{}';", &long[..4000])));
    assert_eq!(error_code(&ann, &settings).await, "53000");
    // Its ordinary work goes on, and so does that of other roles.
    rows(&ann, "PREPARE short AS SELECT 1; BEGIN; SAVEPOINT s; COMMIT").await;
    assert_eq!(rows(&ann, "SELECT repeat('a', 1000000) FROM generate_series(1, 5)").await.len(), 5);
    assert_eq!(error_code(&ann, "SELECT x, x, x FROM repeat('a', 1000000) x").await, "54000");
    rows(&admin, &prepare).await;
    wire.ask("DEALLOCATE ALL").await;
    rows(&ann, &prepare).await;
}

/// A role may hold 2 MB of each kind.
async fn with_small_sessions() -> Cluster {
    Cluster::with(&["--query-nodes=1", "--set=postgres.session_bytes=9000000,postgres.memory_timeout=1s"]).await
}

#[tokio::test]
async fn a_long_row_does_not_wait_for_the_memory_of_long_parameters() {
    let cluster = with_small_sessions().await;
    let mut wire = Wire::connect(cluster.port).await;
    let long = "a".repeat(1_500_000);
    let replies = wire.talk(&[parse("", "SELECT $1::text"), bind("", "", &[&long]), execute("", 0), sync()]).await;
    assert!(replies.contains(&long), "{replies}");
}

#[tokio::test]
async fn the_idle_sessions_of_a_pool_leave_room_for_long_statements() {
    let cluster = with_small_sessions().await;
    let long = format!("SELECT length('{}')", "a".repeat(300_000));
    let mut pool = Vec::new();
    for number in 0..12 {
        let mut wire = Wire::connect(cluster.port).await;
        // It is always kept until it has run, and for longer while there is plenty of room.
        assert_eq!(wire.talk(&[parse("", &long), sync()]).await, "1 Z(I)");
        for _ in 0..if number == 0 { 2 } else { 1 } {
            let replies = wire.talk(&[bind("", "", &[]), execute("", 0), sync()]).await;
            assert!(replies.contains("300000"), "{replies}");
        }
        pool.push(wire);
    }
}

/// Ten of the statements would leave no room for any of their portals, and ten of their messages none for a `Bind`.
#[tokio::test]
async fn long_statements_that_come_at_once_do_not_wait_for_each_other() {
    let settings =
        "--set=postgres.session_bytes=9000000,postgres.message_buffer_bytes=6000000,postgres.memory_timeout=1h";
    let cluster = Cluster::with(&["--query-nodes=1", settings]).await;
    let long = "a".repeat(199_000);
    let sql = format!("SELECT length($1::text || '{long}')");
    let run = async |mut wire: Wire| {
        assert_eq!(wire.talk(&[parse("", &sql), sync()]).await, "1 Z(I)");
        // The others come meanwhile.
        sleep(Duration::from_millis(500)).await;
        let replies = wire.talk(&[bind("", "", &[&long]), execute("", 0), sync()]).await;
        assert!(replies.contains("398000"), "{replies}");
    };
    let wires = join_all((0..40).map(|_| Wire::connect(cluster.port))).await;
    timeout(PATIENCE, join_all(wires.into_iter().map(run))).await.unwrap();
}

#[tokio::test]
async fn neither_strangers_nor_one_role_can_take_every_connection() {
    let cluster =
        Cluster::with(&["--query-nodes=1", "--set=postgres.max_connections=32,postgres.login_timeout=1h"]).await;
    let admin = cluster.client(0).await;
    rows(&admin, "CREATE USER ann; CREATE USER bob").await;
    let mut strangers = Vec::new();
    for _ in 0..100 {
        strangers.push(Wire::open(cluster.port).await);
    }
    let log_in = async |role| timeout(PATIENCE, connect(&cluster.url(0).replace("silt@", role))).await.unwrap();
    let mut crowd = Vec::new();
    while let Ok(ann) = log_in("ann@").await {
        crowd.push(ann);
    }
    assert!(crowd.len() > 20, "only {} got in", crowd.len());
    log_in("bob@").await.unwrap();
}

#[tokio::test]
async fn a_statement_times_out_in_the_middle_of_a_batch() {
    let cluster = Cluster::with(&["--query-nodes=1"]).await;
    let mut wire = Wire::open(cluster.port).await;
    let query = "SET statement_timeout = '2s'; SELECT repeat('a', 100000) FROM generate_series(1, 2000)\0";
    wire.send(&[untagged(b"\0\x03\0\0user\0silt\0\0"), message('Q', query)]).await;
    // The sockets hold only a small part of the batch, so the rest is sent after the deadline.
    sleep(Duration::from_secs(4)).await;
    let mut sent = 0;
    loop {
        match wire.reply().await.unwrap().tag {
            'D' => sent += 1,
            'E' => break,
            _ => {}
        }
    }
    assert!(sent < 1000, "{sent} rows were sent");
}

#[tokio::test]
async fn a_cursor_may_wait_but_not_work_for_longer_than_its_roles_limit() {
    let cluster = Cluster::with(&["--query-nodes=1"]).await;
    let admin = cluster.client(0).await;
    rows(&admin, "CREATE USER ann; ALTER ROLE ann SET silt.max_statement_timeout = '4s'").await;
    let ann = connect(&cluster.url(0).replace("silt@", "ann@")).await.unwrap();
    rows(&ann, "BEGIN; DECLARE waiting CURSOR FOR SELECT g FROM generate_series(1, 100000) g").await;
    rows(&ann, "DECLARE working CURSOR FOR SELECT count(*) FROM generate_series(1, 1e15::bigint) g WHERE g % 7 = 8")
        .await;
    // This one fills the room for its batches, and then works on.
    rows(&ann, "DECLARE later CURSOR FOR SELECT g FROM generate_series(1, 1e15::bigint) g WHERE sqrt(g) < 128.001")
        .await;
    let running = async || rows(&admin, "SELECT count(*) FROM silt.queries WHERE connection <> pg_backend_pid()").await;
    eventually("two queries to stop", async || (running().await == ["1"]).then_some(())).await;
    assert_eq!(rows(&ann, "FETCH 40000 FROM waiting").await.len(), 40000);
    assert_eq!(error_code(&ann, "FETCH 1 FROM working").await, "57014");
}
