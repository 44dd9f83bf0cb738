//! Who is at the other end of a connection to the console.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use tokio::io::DuplexStream;

#[derive(Clone)]
pub struct ConsoleVisitor {
    pub address: SocketAddr,
    pub is_encrypted: bool,
    pub(crate) has_logged_in: Arc<AtomicBool>,
}

/// Has a server speak the PostgreSQL protocol on the stream, as if the visitor had connected to it. It refuses by dropping the stream.
pub type SqlConnector = Arc<dyn Fn(DuplexStream, &ConsoleVisitor) + Send + Sync>;
