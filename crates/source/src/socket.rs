//! The socket of a connection to a source's server, with TLS or without, and what has arrived on it.

use std::time::Duration;

use bytes::{Bytes, BytesMut};
use silt_core::error::SqlState;
use silt_core::{Error, Result};
use socket2::{SockRef, TcpKeepalive};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::timeout;
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;
use tokio_util::either::Either;

use crate::address::OriginAddress;
use crate::tls::system_vouches_for;

pub(crate) const CONNECT_TIMEOUT: Duration = Duration::from_secs(10);
pub(crate) const LONGEST_SILENCE: Duration = Duration::from_secs(60);
/// How long the server keeps the snapshot of a silent source. The module `lease` says why.
pub(crate) const LEASE: Duration = Duration::from_secs(60);
/// A node has hundreds of quiet connections, so only a busy one gets a large buffer.
const MIN_READ_BYTES: usize = 8 << 10;
const MAX_READ_BYTES: usize = 256 << 10;
/// A buffer that has held more than this is given back once its message has been taken.
const MAX_KEPT_BYTES: usize = 4 * MAX_READ_BYTES;
pub(crate) const MAX_MESSAGE_BYTES: usize = 128 << 20;

pub(crate) fn malformed() -> Error {
    Error::invalid(SqlState::PROTOCOL_VIOLATION, "the server sent a message that is malformed, or of another protocol")
}

pub(crate) fn too_long() -> Error {
    Error::invalid(SqlState::LIMIT_EXCEEDED, "the server sent a row of over 128 MiB, or has another protocol")
}

pub(crate) fn broken(why: impl std::fmt::Display) -> Error {
    Error::retry(format!("the connection to the source's server failed: {why}"))
}

pub(crate) fn number<T: std::str::FromStr>(text: &str) -> Result<T> {
    text.parse().map_err(|_| malformed())
}

pub(crate) struct OriginSocket {
    stream: Either<TcpStream, Box<TlsStream<TcpStream>>>,
    pub received: BytesMut,
    read_bytes: usize,
    /// What is left of `received` keeps all of its allocation, and does not tell how large that is.
    has_large_buffer: bool,
    /// How long it waits for the server to say anything.
    pub patience: Duration,
}

impl OriginSocket {
    pub async fn dial(address: &OriginAddress) -> Result<Self> {
        let stream = TcpStream::connect((&*address.host, address.port)).await.map_err(broken)?;
        stream.set_nodelay(true).map_err(broken)?;
        let probes = TcpKeepalive::new().with_time(CONNECT_TIMEOUT).with_interval(CONNECT_TIMEOUT / 2);
        SockRef::from(&stream).set_tcp_keepalive(&probes).map_err(broken)?;
        Ok(Self {
            stream: Either::Left(stream),
            received: BytesMut::new(),
            read_bytes: MIN_READ_BYTES,
            has_large_buffer: false,
            patience: LONGEST_SILENCE,
        })
    }

    pub async fn encrypt(self, address: &OriginAddress) -> Result<Self> {
        // Nothing that came before the handshake may pass for encrypted.
        let (Either::Left(plain), true) = (self.stream, self.received.is_empty()) else { return Err(malformed()) };
        let (tls, name) = (address.tls.clone(), address.host.clone().try_into().map_err(broken)?);
        let config = tokio::task::spawn_blocking(move || tls.config()).await.map_err(Error::internal)??;
        let stream = TlsConnector::from(config).connect(name, plain).await.map_err(broken)?;
        Ok(Self { stream: Either::Right(Box::new(stream)), ..self })
    }

    /// Whether the URL's authorities vouch for the server, or the system's if it names none. Only then may it be sent a plain password.
    pub async fn is_verified(&self, address: &OriginAddress) -> Result<bool> {
        let Either::Right(stream) = &self.stream else { return Ok(false) };
        if address.tls.verifies_server() {
            return Ok(true);
        }
        let chain = stream.get_ref().1.peer_certificates().unwrap_or_default().to_vec();
        let name = address.host.clone().try_into().map_err(broken)?;
        tokio::task::spawn_blocking(move || system_vouches_for(&chain, &name)).await.map_err(Error::internal)
    }

    /// Whether no network lies between this node and what answers.
    pub fn is_loopback(&self) -> bool {
        let stream = match &self.stream {
            Either::Left(plain) => plain,
            Either::Right(encrypted) => encrypted.get_ref().0,
        };
        stream.peer_addr().is_ok_and(|peer| peer.ip().is_loopback())
    }

    pub async fn send(&mut self, bytes: &[u8]) -> Result<()> {
        self.stream.write_all(bytes).await.map_err(broken)?;
        self.stream.flush().await.map_err(broken)
    }

    /// Waits for so many bytes, and takes them.
    pub async fn take(&mut self, count: usize) -> Result<Bytes> {
        if self.received.len() < count {
            self.received.reserve(count + MAX_READ_BYTES.min(2 * count));
        }
        while self.received.len() < count {
            self.fill().await?;
        }
        let taken = self.received.split_to(count).freeze();
        self.release_large_buffer();
        Ok(taken)
    }

    fn release_large_buffer(&mut self) {
        if self.has_large_buffer && self.received.len() <= MAX_KEPT_BYTES {
            self.received = BytesMut::from(&self.received[..]);
            self.has_large_buffer = false;
        }
    }

    /// Waits until more has arrived. Nothing is lost if this is cancelled.
    pub async fn fill(&mut self) -> Result<()> {
        if self.read_bytes == MAX_READ_BYTES {
            // The socket may never run dry, and this thread has other work.
            tokio::task::yield_now().await;
        }
        self.release_large_buffer();
        self.received.reserve(self.read_bytes);
        let reading = timeout(self.patience, self.stream.read_buf(&mut self.received)).await;
        match reading.map_err(|_| broken("the server has sent nothing for 60 s"))?.map_err(broken)? {
            0 => return Err(broken("the server closed it")),
            count => self.read_bytes = (2 * count).clamp(MIN_READ_BYTES, MAX_READ_BYTES),
        }
        self.has_large_buffer |= self.received.len() > MAX_KEPT_BYTES;
        Ok(())
    }
}
