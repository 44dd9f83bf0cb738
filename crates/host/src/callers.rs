//! The connections that a server has accepted, so that it can take back what a caller that has stopped is holding.
//!
//! A reply that cannot be sent lies inside the HTTP/2 library, and only closing its connection frees it. A caller that is alive is never
//! silent for long during a [bulk](crate::rpc::Lane::Bulk) call: it takes bytes, or else it pings.

use std::io;
use std::net::SocketAddr;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::time::Instant;
use tonic::transport::server::Connected;

/// The far end of one connection. Cheap to clone.
#[derive(Clone)]
pub struct Caller {
    pub address: Option<SocketAddr>,
    state: Arc<Mutex<ConnectionState>>,
}

struct ConnectionState {
    last_bytes: Instant,
    is_hung_up: bool,
    /// The task that drives the connection.
    waker: Waker,
}

impl Caller {
    pub fn new(address: Option<SocketAddr>) -> Self {
        let state = ConnectionState { last_bytes: Instant::now(), is_hung_up: false, waker: Waker::noop().clone() };
        Self { address, state: Arc::new(Mutex::new(state)) }
    }

    /// For how long no byte has gone either way.
    pub fn silence(&self) -> Duration {
        self.state.lock().last_bytes.elapsed()
    }

    /// Closes the connection, which drops its handlers and its unsent replies.
    pub fn hang_up(&self) {
        let mut state = self.state.lock();
        state.is_hung_up = true;
        state.waker.wake_by_ref();
    }

    pub fn is_hung_up(&self) -> bool {
        self.state.lock().is_hung_up
    }
}

/// A socket that obeys its [`Caller`].
pub(crate) struct CallerSocket<S> {
    pub caller: Caller,
    pub socket: S,
}

impl<S: Unpin> CallerSocket<S> {
    fn poll<T>(
        &mut self,
        context: &mut Context<'_>,
        transfer: impl FnOnce(Pin<&mut S>, &mut Context<'_>) -> Poll<io::Result<T>>,
    ) -> Poll<io::Result<T>> {
        let outcome = transfer(Pin::new(&mut self.socket), context);
        let mut state = self.caller.state.lock();
        match outcome {
            _ if state.is_hung_up => return Poll::Ready(Err(io::ErrorKind::ConnectionAborted.into())),
            Poll::Pending => state.waker.clone_from(context.waker()),
            Poll::Ready(_) => state.last_bytes = Instant::now(),
        }
        outcome
    }
}

impl<S> Connected for CallerSocket<S> {
    type ConnectInfo = Caller;

    fn connect_info(&self) -> Caller {
        self.caller.clone()
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for CallerSocket<S> {
    fn poll_read(self: Pin<&mut Self>, context: &mut Context<'_>, into: &mut ReadBuf<'_>) -> Poll<io::Result<()>> {
        self.get_mut().poll(context, |socket, context| socket.poll_read(context, into))
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for CallerSocket<S> {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.get_mut().poll(context, |socket, context| socket.poll_write(context, bytes))
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[io::IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        self.get_mut().poll(context, |socket, context| socket.poll_write_vectored(context, slices))
    }

    fn is_write_vectored(&self) -> bool {
        self.socket.is_write_vectored()
    }

    /// A flush that is done at once shows nothing of the caller.
    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        match Pin::new(&mut self.socket).poll_flush(context) {
            Poll::Pending => self.get_mut().poll(context, |_, _| Poll::Pending),
            done => done,
        }
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.get_mut().poll(context, |socket, context| socket.poll_shutdown(context))
    }
}
