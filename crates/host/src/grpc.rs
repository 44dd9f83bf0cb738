//! The real network: a call is a unary gRPC call to `/silt/{method}`, whose payload gRPC does not interpret. While a peer
//! is called often, its calls go on a [lasting stream](crate::call_stream) instead.
//!
//! All traffic between nodes goes through [`channel_with_windows`] and [`serve`]. So [`require_tls`] or [`require_same_user`] secures
//! all of it at once, and a new kind of call cannot be left out by mistake.

use std::collections::HashMap;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use async_trait::async_trait;
use axum::extract::{Path, State};
use bytes::{Buf, BufMut, Bytes};
use futures::TryStreamExt;
use futures::future::BoxFuture;
use http_body_util::BodyExt;
use hyper_util::rt::TokioIo;
use parking_lot::Mutex;
use silt_core::{Error, Result};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::{Instant, timeout};
use tokio_rustls::TlsAcceptor;
use tonic::Status;
use tonic::codec::{Codec, DecodeBuf, Decoder, EncodeBuf, Encoder};
use tonic::transport::server::TcpIncoming;
use tonic::transport::{Certificate, Channel, ClientTlsConfig, Endpoint, Identity, Server};
use tower::ServiceExt;

use crate::call_stream::{self, CallStream};
use crate::callers::{Caller, CallerSocket};
use crate::handshakes::{self, HANDSHAKE_TIMEOUT};
use crate::rpc::{CallError, Lane, Network, PREAMBLE, Routes};
use crate::same_user;
use crate::tls::{Certificates, NODE_NAME};

const MAX_MESSAGE_BYTES: usize = 1 << 30;
const STREAM_WINDOW_BYTES: u32 = 16 << 20;
const CONNECTION_WINDOW_BYTES: u32 = 64 << 20;
/// How many streams a [`channel_for_unread_streams`] may carry, and the window of each.
pub const MAX_UNREAD_STREAMS: u32 = 2048;
const UNREAD_STREAM_WINDOW_BYTES: u32 = 512 << 10;
const FRAME_BYTES: u32 = 1 << 20;
const CONNECT_TIMEOUT: Duration = Duration::from_secs(1);
/// A peer that is paused or cut off closes nothing, so only an unanswered ping reveals it.
const PING_INTERVAL: Duration = Duration::from_secs(1);
/// While a bulk call waits, its pings also show the server that its [caller](crate::callers) is alive.
pub const BULK_PING_INTERVAL: Duration = Duration::from_millis(200);
/// A server pings only to free what a vanished caller has left. It pings idle connections too, and a fleet has one for each
/// pair of its nodes, so it does that seldom.
const SERVER_PING_INTERVAL: Duration = Duration::from_secs(15);
const PING_TIMEOUT: Duration = Duration::from_secs(5);
const STREAM_PATH: &str = "/silt.calls";
/// Two replies within this time open a lasting stream.
const FREQUENT_WITHIN: Duration = Duration::from_millis(250);

static TLS: OnceLock<(ClientTlsConfig, TlsAcceptor)> = OnceLock::new();
static IS_FOR_ONE_USER: AtomicBool = AtomicBool::new(false);

/// From now on this process calls and answers only over TLS, and only peers with a node's certificate from the same authority.
pub fn require_tls(certificates: &Certificates) -> Result<()> {
    let authority = Certificate::from_pem(&certificates.authority);
    let identity = Identity::from_pem(&certificates.node.certificate, &certificates.node.key);
    let client = ClientTlsConfig::new().ca_certificate(authority).identity(identity);
    let client = client.domain_name(NODE_NAME).timeout(HANDSHAKE_TIMEOUT);
    let server = handshakes::acceptor(certificates)?;
    TLS.set((client, server)).map_err(|_| Error::internal("the process has certificates already"))
}

/// From now on this process calls and answers only the processes of [its own user](same_user), on this machine.
pub fn require_same_user() -> std::io::Result<()> {
    IS_FOR_ONE_USER.store(true, Ordering::SeqCst);
    same_user::check_kernel()
}

async fn connect_to_same_user(uri: http::Uri) -> std::io::Result<TokioIo<TcpStream>> {
    let address = uri.authority().map_or("", http::uri::Authority::as_str);
    let socket = timeout(CONNECT_TIMEOUT, TcpStream::connect(address)).await??;
    socket.set_nodelay(true)?;
    same_user::check_server(&socket).map(|()| TokioIo::new(socket))
}

/// A lazy connection to `host:port` that reconnects by itself.
fn channel(address: &str, lane: Lane) -> Result<Channel> {
    let ping_interval = if lane == Lane::Bulk { BULK_PING_INTERVAL } else { PING_INTERVAL };
    channel_with_windows(address, STREAM_WINDOW_BYTES, CONNECTION_WINDOW_BYTES, ping_interval)
}

/// A connection for streams that may be left unread for any time. Its window has room for the windows of
/// [`MAX_UNREAD_STREAMS`], so none of that many can hold up another.
pub fn channel_for_unread_streams(address: &str) -> Result<Channel> {
    // The receiver gives back what it has read only once that is half of the window, so it needs twice the room.
    channel_with_windows(
        address,
        UNREAD_STREAM_WINDOW_BYTES,
        2 * MAX_UNREAD_STREAMS * UNREAD_STREAM_WINDOW_BYTES - 1,
        PING_INTERVAL,
    )
}

fn channel_with_windows(
    address: &str,
    stream_bytes: u32,
    connection_bytes: u32,
    ping_interval: Duration,
) -> Result<Channel> {
    let endpoint = match TLS.get() {
        Some((tls, _)) => Endpoint::from_shared(format!("https://{address}")).and_then(|it| it.tls_config(tls.clone())),
        None => Endpoint::from_shared(format!("http://{address}")),
    };
    let endpoint = endpoint
        .map_err(|error| Error::internal(error).context(address))?
        .http2_keep_alive_interval(ping_interval)
        .keep_alive_timeout(PING_TIMEOUT)
        .initial_stream_window_size(stream_bytes)
        .initial_connection_window_size(connection_bytes)
        .max_frame_size(FRAME_BYTES);
    Ok(if IS_FOR_ONE_USER.load(Ordering::SeqCst) {
        endpoint.connect_with_connector_lazy(tower::service_fn(connect_to_same_user))
    } else {
        endpoint.tcp_nodelay(true).connect_timeout(CONNECT_TIMEOUT).connect_lazy()
    })
}

pub struct GrpcNetwork {
    connections: Mutex<HashMap<(String, Lane), Arc<PeerLane>>>,
    /// Connections are driven where the network was made, not by whichever busy threads first call a peer.
    runtime: Option<tokio::runtime::Handle>,
}

impl Default for GrpcNetwork {
    fn default() -> Self {
        Self { connections: Mutex::default(), runtime: tokio::runtime::Handle::try_current().ok() }
    }
}

/// The way to one peer, for one lane.
struct PeerLane {
    channel: Channel,
    stream: Mutex<Option<Arc<CallStream>>>,
    last_unary_reply: Mutex<Option<Instant>>,
}

impl GrpcNetwork {
    fn connection(&self, address: &str, lane: Lane) -> Result<Arc<PeerLane>> {
        use std::collections::hash_map::Entry;
        Ok(match self.connections.lock().entry((address.to_owned(), lane)) {
            Entry::Occupied(known) => known.get().clone(),
            Entry::Vacant(unknown) => {
                let _driven_there = self.runtime.as_ref().map(|runtime| runtime.enter());
                let channel = channel(address, lane)?;
                let connection = PeerLane { channel, stream: Mutex::default(), last_unary_reply: Mutex::default() };
                unknown.insert(Arc::new(connection)).clone()
            }
        })
    }

    /// Call this when a peer of the same build has answered. Calls stay unary until the stream is open, so none waits for it.
    fn open_stream_if_frequent(&self, connection: &PeerLane) {
        let previous = connection.last_unary_reply.lock().replace(Instant::now());
        let mut stream = connection.stream.lock();
        if previous.is_some_and(|at| at.elapsed() < FREQUENT_WITHIN) && stream.as_ref().is_none_or(|it| it.is_closed())
        {
            let _driven_there = self.runtime.as_ref().map(|runtime| runtime.enter());
            tokio::spawn(run_stream(connection.channel.clone(), stream.insert(Arc::default()).clone()));
        }
    }
}

async fn run_stream(channel: Channel, stream: Arc<CallStream>) {
    let request = http::Request::post(STREAM_PATH).version(http::Version::HTTP_2);
    let request = request.body(tonic::body::Body::new(stream.clone().calls())).expect("the path is valid");
    if let Ok(Ok(response)) = timeout(PING_TIMEOUT, channel.oneshot(request)).await
        && response.status().is_success()
        && !response.headers().contains_key(Status::GRPC_STATUS)
    {
        stream.receive(axum::body::Body::new(response.into_body())).await;
    }
    stream.close();
}

#[async_trait]
impl Network for GrpcNetwork {
    async fn exchange(&self, address: &str, method: &str, lane: Lane, request: Bytes) -> Result<Bytes, CallError> {
        let not_sent = |why: &dyn std::fmt::Display| CallError::NotSent(format!("cannot reach {address}: {why}"));
        let connection = self.connection(address, lane).map_err(|error| not_sent(&error))?;
        let streamed = connection.stream.lock().as_ref().and_then(|stream| stream.call(method, &request));
        if let Some(call) = streamed {
            drop(request);
            return call
                .reply()
                .await
                .ok_or_else(|| CallError::Lost(format!("lost {address}: the call was broken off")));
        }
        let path = format!("/silt/{method}").try_into().map_err(|error| not_sent(&error))?;
        let mut client =
            tonic::client::Grpc::new(connection.channel.clone()).max_decoding_message_size(MAX_MESSAGE_BYTES);
        client.ready().await.map_err(|error| not_sent(&error))?;
        let reply = match client.unary(tonic::Request::new(request), path, Opaque).await {
            Ok(reply) => reply.into_inner(),
            Err(status) if failed_to_connect(&status) => return Err(not_sent(&status.message())),
            Err(status) => return Err(CallError::Lost(format!("lost {address}: {}", status.message()))),
        };
        if lane != Lane::Bulk && reply.starts_with(&PREAMBLE) {
            self.open_stream_if_frequent(&connection);
        }
        Ok(reply)
    }
}

fn failed_to_connect(status: &Status) -> bool {
    let mut causes = std::iter::successors(Some(status as &dyn std::error::Error), |error| error.source());
    causes.any(|cause| cause.is::<tonic::ConnectError>())
}

/// Answers `routes`, and any `other` gRPC services, until it is dropped.
pub fn serve(listener: TcpListener, routes: Routes, other: tonic::service::Routes) -> BoxFuture<'static, Result<()>> {
    Box::pin(async move {
        #[cfg(target_os = "linux")]
        set_write_timeout(&listener, PING_INTERVAL + PING_TIMEOUT)?;
        let routes = Arc::new(routes);
        let unary = axum::routing::post(answer).with_state(routes.clone());
        let lasting = axum::routing::post(move |calls| std::future::ready(call_stream::answer(routes, calls)));
        let server = Server::builder()
            .http2_keepalive_interval(Some(SERVER_PING_INTERVAL))
            .http2_keepalive_timeout(Some(PING_TIMEOUT))
            .initial_stream_window_size(STREAM_WINDOW_BYTES)
            .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
            .max_frame_size(FRAME_BYTES)
            // Hedged and timed-out calls are cancelled all the time; that is not an attack.
            .http2_max_pending_accept_reset_streams(Some(1 << 16))
            .add_routes(other.into_axum_router().route("/silt/{method}", unary).route(STREAM_PATH, lasting).into());
        let served = match TLS.get() {
            Some((_, acceptor)) => {
                let sockets = handshakes::admitted(listener, acceptor.clone())
                    .map_ok(|socket| CallerSocket { caller: Caller::new(socket.get_ref().0.peer_addr().ok()), socket });
                server.serve_with_incoming(sockets).await
            }
            None => {
                let admits_all = !IS_FOR_ONE_USER.load(Ordering::SeqCst);
                let sockets = TcpIncoming::from(listener)
                    .with_nodelay(Some(true))
                    .try_filter(move |socket| std::future::ready(admits_all || same_user::check_caller(socket).is_ok()))
                    .map_ok(|socket| CallerSocket { caller: Caller::new(socket.peer_addr().ok()), socket });
                server.serve_with_incoming(sockets).await
            }
        };
        served.map_err(Error::internal)
    })
}

/// Has the kernel close each of its connections whose caller takes no bytes for this long. After an unanswered ping the library
/// closes one only once it has written a `GOAWAY`, which a full socket never lets it do.
#[cfg(target_os = "linux")]
fn set_write_timeout(listener: &TcpListener, timeout: Duration) -> std::io::Result<()> {
    use std::os::fd::AsRawFd;

    use nix::libc;

    let millis = timeout.as_millis() as libc::c_uint;
    let (value, bytes) = ((&raw const millis).cast(), size_of_val(&millis) as libc::socklen_t);
    // SAFETY: The socket is open, and `value` points to that many bytes.
    let status =
        unsafe { libc::setsockopt(listener.as_raw_fd(), libc::IPPROTO_TCP, libc::TCP_USER_TIMEOUT, value, bytes) };
    if status == 0 { Ok(()) } else { Err(std::io::Error::last_os_error()) }
}

async fn answer(
    State(routes): State<Arc<Routes>>,
    Path(method): Path<String>,
    request: axum::extract::Request,
) -> http::Response<tonic::body::Body> {
    let service = tower::service_fn(|request: tonic::Request<Bytes>| {
        let (routes, method) = (routes.clone(), method.clone());
        async move { Ok(tonic::Response::new(routes.answer(&method, request.into_inner()).await)) }
    });
    let mut server = tonic::server::Grpc::new(Opaque).max_decoding_message_size(MAX_MESSAGE_BYTES);
    let caller = request.extensions().get::<Caller>().cloned();
    let call = Arc::new(IncomingCall { caller, permits: Mutex::default() });
    let response = CALL.scope(call.clone(), server.unary(service, request)).await;
    if call.permits.lock().is_empty() {
        return response;
    }
    let attach = move |bytes| Bytes::from_owner(Unsent { bytes, _call: call.clone() });
    response.map(|body| tonic::body::Body::new(body.map_frame(move |frame| frame.map_data(&attach))))
}

struct IncomingCall {
    caller: Option<Caller>,
    permits: Mutex<Vec<OwnedSemaphorePermit>>,
}

tokio::task_local! {
    static CALL: Arc<IncomingCall>;
}

/// The far end of the connection whose request this task is answering. It is known only in [`Lane::Bulk`].
pub fn caller() -> Option<Caller> {
    CALL.try_with(|call| call.caller.clone()).ok().flatten()
}

/// Keeps the permit until the reply to the request that this task is answering has been written to its socket, or given up.
/// Outside [`Lane::Bulk`], or on any other network, it may be dropped at once.
pub fn keep_until_sent(permit: OwnedSemaphorePermit) {
    CALL.try_with(|call| call.permits.lock().push(permit)).ok();
}

struct Unsent {
    bytes: Bytes,
    _call: Arc<IncomingCall>,
}

impl AsRef<[u8]> for Unsent {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

/// The codec that passes bytes through.
struct Opaque;

impl Codec for Opaque {
    type Encode = Bytes;
    type Decode = Bytes;
    type Encoder = Self;
    type Decoder = Self;

    fn encoder(&mut self) -> Self {
        Self
    }

    fn decoder(&mut self) -> Self {
        Self
    }
}

impl Encoder for Opaque {
    type Item = Bytes;
    type Error = Status;

    fn encode(&mut self, message: Bytes, out: &mut EncodeBuf<'_>) -> Result<(), Status> {
        out.put_slice(&message);
        Ok(())
    }
}

impl Decoder for Opaque {
    type Item = Bytes;
    type Error = Status;

    fn decode(&mut self, input: &mut DecodeBuf<'_>) -> Result<Option<Bytes>, Status> {
        Ok(Some(input.copy_to_bytes(input.remaining())))
    }
}
