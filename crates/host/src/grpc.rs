//! gRPC, for libraries that bring their own services. Silt's own calls go by [`tcp`](crate::tcp), on the same port.

use std::convert::Infallible;
use std::time::Duration;

use futures::stream;
use silt_core::{Error, Result};
use tokio::net::TcpStream;
use tokio::sync::mpsc;
use tonic::service::Routes;
use tonic::transport::{Channel, Endpoint, Server};

use crate::tcp::CONNECT_TIMEOUT;

const STREAM_WINDOW_BYTES: u32 = 16 << 20;
const CONNECTION_WINDOW_BYTES: u32 = 64 << 20;
const FRAME_BYTES: u32 = 1 << 20;
/// A peer that is paused or cut off closes nothing, so only an unanswered ping reveals it.
const PING_INTERVAL: Duration = Duration::from_secs(1);
const PING_TIMEOUT: Duration = Duration::from_secs(5);

/// A lazy connection to `host:port` that reconnects by itself.
pub fn channel(address: &str) -> Result<Channel> {
    let endpoint = Endpoint::from_shared(format!("http://{address}"));
    Ok(endpoint
        .map_err(|error| Error::internal(error).context(address))?
        .tcp_nodelay(true)
        .connect_timeout(CONNECT_TIMEOUT)
        .http2_keep_alive_interval(PING_INTERVAL)
        .keep_alive_timeout(PING_TIMEOUT)
        .initial_stream_window_size(STREAM_WINDOW_BYTES)
        .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
        .max_frame_size(FRAME_BYTES)
        .connect_lazy())
}

pub(crate) async fn serve(mut connections: mpsc::Receiver<TcpStream>, services: Routes) -> Result<()> {
    let incoming = stream::poll_fn(|context| connections.poll_recv(context).map(|it| it.map(Ok::<_, Infallible>)));
    Server::builder()
        .http2_keepalive_interval(Some(PING_INTERVAL))
        .http2_keepalive_timeout(Some(PING_TIMEOUT))
        .initial_stream_window_size(STREAM_WINDOW_BYTES)
        .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
        .max_frame_size(FRAME_BYTES)
        // Hedged and timed-out calls are cancelled all the time; that is not an attack.
        .http2_max_pending_accept_reset_streams(Some(1 << 16))
        .add_routes(services)
        .serve_with_incoming(incoming)
        .await
        .map_err(Error::internal)
}
