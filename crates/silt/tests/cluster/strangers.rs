//! What someone with no login can do to a node.

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::timeout;

use crate::harness::{Cluster, PATIENCE, get};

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
