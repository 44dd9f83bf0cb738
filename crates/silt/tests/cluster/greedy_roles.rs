//! A role with no privilege cannot take a node from the others, or outrun its own limits.

use tokio::time::timeout;

use crate::harness::{Cluster, PATIENCE, rows};
use crate::wire::{Wire, untagged};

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
