//! What someone with no login can do to a node.

use std::fs::Permissions;
use std::os::unix::fs::PermissionsExt;
use std::process::Command;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::timeout;

use crate::harness::{Cluster, PATIENCE, get, rows};

#[tokio::test]
async fn the_http_port_keeps_few_unfinished_requests_and_still_answers() {
    let cluster = Cluster::with(&["--query-nodes=1"]).await;
    let address = cluster.node("query-1").await.http;
    let begin = async |header_bytes| {
        let mut socket = TcpStream::connect(&address).await.unwrap();
        socket.write_all(format!("GET /healthz HTTP/1.1\r\nX: {}", "a".repeat(header_bytes)).as_bytes()).await.ok();
        socket
    };
    // This is less than the time after which any connection is closed.
    let is_closed =
        async |mut socket: TcpStream| timeout(PATIENCE / 6, socket.read_to_end(&mut Vec::new())).await.is_ok();
    assert!(is_closed(begin(100_000).await).await, "a long request is kept");

    let mut unfinished = Vec::new();
    for _ in 0..200 {
        unfinished.push(begin(1000).await);
    }
    assert_eq!(get(&address, "/healthz").await.0, 200);
    for socket in unfinished.drain(..100) {
        assert!(is_closed(socket).await, "too many requests are kept");
    }
}

#[tokio::test]
async fn other_users_of_the_machine_can_read_no_row() {
    let cluster = Cluster::with(&["--query-nodes=1"]).await;
    rows(&cluster.client(0).await, "CREATE TABLE t (k INT PRIMARY KEY); INSERT INTO t VALUES (1); CHECKPOINT").await;
    let closed = [cluster.dir.join("store"), cluster.node("log-1").await.dir.join("disk")];
    cluster.down().await;
    let open = Command::new("find").args(&closed).args(["-perm", "/077"]).output().unwrap();
    assert_eq!((open.status.success(), String::from_utf8(open.stdout).unwrap()), (true, String::new()));

    // This is how an earlier release left them.
    closed.iter().for_each(|folder| std::fs::set_permissions(folder, Permissions::from_mode(0o755)).unwrap());
    cluster.up().await;
    assert_eq!(closed.map(|folder| folder.metadata().unwrap().permissions().mode() & 0o777), [0o700; 2]);
}
