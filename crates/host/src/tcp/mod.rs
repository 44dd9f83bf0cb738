//! The real network: one TCP connection to each address for each lane, which all calls share.
//!
//! One task at each end owns the connection's [`wire`], so a call costs each end a write, a read and little else.
//! The same port also takes [gRPC](crate::grpc), and a connection's first bytes tell which it is.

mod server;
mod wire;

use std::collections::HashMap;
use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;
use tokio::runtime::Handle;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, oneshot};
use tokio::time::timeout;

pub use self::server::serve;
use self::wire::{MAX_CALLS, MAX_MESSAGE_BYTES, Wire};
use crate::rpc::{CallError, Lane, Network};

/// What a caller says first. It ends with the protocol's version.
const GREETING: [u8; 5] = *b"SILT\x01";
pub(crate) const CONNECT_TIMEOUT: Duration = Duration::from_secs(1);

pub struct TcpNetwork {
    connections: Mutex<HashMap<(String, Lane), Connection>>,
    calls: AtomicU64,
    /// Connections are driven where the network was made, not by whichever busy threads first call a peer.
    runtime: Option<Handle>,
}

#[derive(Clone)]
struct Connection {
    /// Bounded by `room`, yet a caller that is being dropped can always add to it.
    orders: mpsc::UnboundedSender<Order>,
    room: Arc<Semaphore>,
}

enum Order {
    Call(u64, Bytes, Caller),
    Abandon(u64),
}

struct Caller {
    reply: oneshot::Sender<Result<Bytes, CallError>>,
    _room: OwnedSemaphorePermit,
}

/// Tells the other node to stop working on a call, if it is dropped before the reply.
struct Open<'a>(&'a Connection, u64);

impl Drop for Open<'_> {
    fn drop(&mut self) {
        self.0.orders.send(Order::Abandon(self.1)).ok();
    }
}

impl Default for TcpNetwork {
    fn default() -> Self {
        Self { connections: Mutex::default(), calls: AtomicU64::new(1), runtime: Handle::try_current().ok() }
    }
}

impl TcpNetwork {
    fn connection(&self, address: &str, lane: Lane) -> Connection {
        let (mut connections, key) = (self.connections.lock(), (address.to_owned(), lane));
        if let Some(known) = connections.get(&key).filter(|known| !known.orders.is_closed()) {
            return known.clone();
        }
        connections.retain(|_, known| !known.orders.is_closed());
        let (orders, queue) = mpsc::unbounded_channel();
        self.runtime.clone().unwrap_or_else(Handle::current).spawn(drive(address.to_owned(), queue));
        connections.entry(key).or_insert(Connection { orders, room: Arc::new(Semaphore::new(MAX_CALLS)) }).clone()
    }
}

#[async_trait]
impl Network for TcpNetwork {
    async fn exchange(&self, address: &str, lane: Lane, request: Bytes) -> Result<Bytes, CallError> {
        if request.len() > MAX_MESSAGE_BYTES {
            return Err(not_sent(address, "the request is too large"));
        }
        let (connection, call) = (self.connection(address, lane), self.calls.fetch_add(1, Ordering::Relaxed));
        let _room = connection.room.clone().acquire_owned().await.expect("it is never closed");
        let (reply, replied) = oneshot::channel();
        let order = Order::Call(call, request, Caller { reply, _room });
        connection.orders.send(order).map_err(|_| not_sent(address, "the connection has just failed"))?;
        let open = Open(&connection, call);
        let reply = replied.await;
        std::mem::forget(open);
        reply.unwrap_or_else(|_| Err(lost(address, "this node is stopping")))
    }
}

/// One life of a connection. The next call after it starts another.
async fn drive(address: String, mut orders: mpsc::UnboundedReceiver<Order>) {
    let mut callers = HashMap::new();
    let Err(error) = carry(&address, &mut orders, &mut callers).await;
    orders.close();
    for caller in callers.into_values() {
        caller.reply.send(Err(lost(&address, &error))).ok();
    }
    while let Some(order) = orders.recv().await {
        if let Order::Call(.., caller) = order {
            caller.reply.send(Err(not_sent(&address, &error))).ok();
        }
    }
}

async fn carry(
    address: &str,
    orders: &mut mpsc::UnboundedReceiver<Order>,
    callers: &mut HashMap<u64, Caller>,
) -> io::Result<Infallible> {
    let mut socket = timeout(CONNECT_TIMEOUT, TcpStream::connect(address)).await??;
    socket.write_all(&GREETING).await?;
    let mut wire = Wire::new(socket);
    loop {
        tokio::select! {
            biased;
            order = orders.recv() => match order.ok_or(io::ErrorKind::NotConnected)? {
                Order::Call(call, request, caller) => {
                    callers.insert(call, caller);
                    wire.send(call, request);
                }
                Order::Abandon(call) => callers.remove(&call).into_iter().for_each(|_| wire.abandon(call)),
            },
            message = wire.next() => {
                let (call, reply) = message?;
                if let Some(caller) = callers.remove(&call) {
                    caller.reply.send(reply.ok_or_else(|| lost(address, "it failed to answer"))).ok();
                }
            }
        }
    }
}

fn not_sent(address: &str, why: impl std::fmt::Display) -> CallError {
    CallError::NotSent(format!("cannot reach {address}: {why}"))
}

fn lost(address: &str, why: impl std::fmt::Display) -> CallError {
    CallError::Lost(format!("lost {address}: {why}"))
}
