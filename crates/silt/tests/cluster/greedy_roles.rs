//! A role with no privilege cannot take a node from the others, or outrun its own limits.

use std::time::Duration;

use tokio::time::{sleep, timeout};

use crate::harness::{Cluster, PATIENCE, connect, error_code, eventually, rows};
use crate::wire::{Wire, message, untagged};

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
