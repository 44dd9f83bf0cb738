//! One client's socket: messages in, replies out, and what can interrupt the work between.
//!
//! Replies gather in a buffer, which is sent when it is large or when we are about to wait for the client. So a
//! transaction that arrives in one packet is answered in one. Memory follows the bytes that have arrived, never a
//! length that a client claims.

mod budgets;
mod encryption;
mod intake;
mod reply;
mod request;
mod rewind;

use std::net::SocketAddr;
use std::time::Duration;

use bytes::{Buf, Bytes, BytesMut};
use silt_core::error::SqlState;
use silt_core::{Error, Result};
use silt_host::stall::{note_progress, waiting_for};
use silt_txn::{Arrival, needs_snapshot};
use tokio::io::{AsyncWriteExt, DuplexStream};
use tokio::net::TcpStream;
use tokio::sync::watch;
use tokio::time::Instant;
use tokio_util::either::Either;

pub(crate) use self::budgets::{FREE_BYTES, HeldMemory, ProtocolStep, SessionBudgets};
pub use self::encryption::ClientTls;
use self::encryption::Socket;
use self::intake::InputCounts;
pub(crate) use self::reply::{CHANGED_RESULT, ReplyBuffer, Severity};
pub(crate) use self::request::{Bind, ClientMessage, Formats, Greeting, NamedObject, SaslStart, violation};
use self::rewind::Bookmark;
use crate::PostgresSettings;

/// How much is read or sent at a time.
const BUFFER_BYTES: usize = 64 << 10;
/// The limit on each message of a client that has not yet logged in.
const MAX_GREETING_BYTES: usize = 10_000;
/// A tag and a length.
const HEADER_BYTES: usize = 5;
/// How long a silent peer goes unquestioned. This is what finds a client whose machine has gone.
const KEEPALIVE: Duration = Duration::from_secs(60);
/// A long message is copied out of its buffer.
const MESSAGE_COPIES: usize = 2;
/// Once there is room for a long message, others may be waiting for that. So its client has this long to send it, and a second more for
/// each [`MIN_BYTES_PER_SECOND`].
const SEND_TIME: Duration = Duration::from_secs(30);
const MIN_BYTES_PER_SECOND: usize = 128 << 10;

/// A client that has reached the node by another port, and whose protocol arrives on `stream`. It logs in like any other.
pub struct RelayedClient {
    pub stream: DuplexStream,
    pub address: SocketAddr,
    pub is_encrypted: bool,
}

pub(crate) enum NewConnection {
    Direct(TcpStream),
    Relayed(RelayedClient),
}

pub(crate) struct Client {
    socket: Socket,
    is_encrypted: bool,
    pub address: SocketAddr,
    input: BytesMut,
    intake: InputCounts,
    bookmark: Option<Bookmark>,
    /// What has yet to arrive of a large `CopyData`, which is passed on in pieces.
    copy_bytes_left: usize,
    /// What has yet to be skipped of a long message for which there was no room.
    refused_bytes_left: usize,
    pub replies: ReplyBuffer,
    max_message_bytes: usize,
    pub budgets: SessionBudgets,
    /// Room for the long message that is arriving, with its deadline, and then for the one that is being answered.
    arriving: Option<(HeldMemory, Instant)>,
    answering: Option<HeldMemory>,
    stalled: Duration,
    /// Changes when another connection asks to cancel this one's statement.
    cancel: watch::Receiver<()>,
    deadline: Option<Instant>,
    /// False once the statement has committed, and has only its rows left to send.
    is_interruptible: bool,
    /// Nothing more can be understood, so the session must end.
    is_broken: bool,
}

impl Client {
    /// Takes a new connection as far as its greeting, through the TLS handshake if the client asks for one.
    pub async fn accept(
        connection: NewConnection,
        tls: Option<&ClientTls>,
        cancel: watch::Receiver<()>,
        settings: &PostgresSettings,
        budgets: SessionBudgets,
    ) -> std::io::Result<Self> {
        let (socket, input, address, is_encrypted) = match connection {
            NewConnection::Relayed(it) => (Either::Right(it.stream), BytesMut::new(), it.address, it.is_encrypted),
            NewConnection::Direct(socket) => {
                let address = socket.peer_addr()?;
                socket.set_nodelay(true).ok();
                socket2::SockRef::from(&socket)
                    .set_tcp_keepalive(&socket2::TcpKeepalive::new().with_time(KEEPALIVE))
                    .ok();
                let (socket, input) = encryption::negotiate(socket, tls).await?;
                let is_encrypted = matches!(socket, Either::Right(_));
                (Either::Left(socket), input, address, is_encrypted)
            }
        };
        Ok(Self {
            socket,
            is_encrypted,
            address,
            intake: InputCounts::after(&input),
            input,
            bookmark: None,
            copy_bytes_left: 0,
            refused_bytes_left: 0,
            replies: ReplyBuffer::default(),
            max_message_bytes: settings.max_message_bytes,
            budgets,
            arriving: None,
            answering: None,
            stalled: settings.send_timeout,
            cancel,
            deadline: None,
            is_interruptible: true,
            is_broken: false,
        })
    }

    pub fn is_on_loopback(&self) -> bool {
        self.address.ip().to_canonical().is_loopback()
    }

    pub fn is_encrypted(&self) -> bool {
        self.is_encrypted
    }

    pub fn is_broken(&self) -> bool {
        self.is_broken
    }

    /// Ends the session with this error.
    pub fn fatal(&mut self, error: Error) -> Error {
        self.is_broken = true;
        error
    }

    /// The first message, which has no tag.
    pub async fn greeting(&mut self) -> Result<Greeting> {
        self.fill(4).await?;
        let length = (&self.input[..]).get_u32() as usize;
        if !(8..=MAX_GREETING_BYTES).contains(&length) {
            return Err(violation("this is not the PostgreSQL protocol"));
        }
        self.fill(length).await?;
        Greeting::decode(self.input.split_to(length).freeze().slice(4..))
    }

    /// The body of the client's next message in a login.
    pub async fn sasl_message(&mut self) -> Result<Bytes> {
        self.fill(HEADER_BYTES).await?;
        let length = (&self.input[1..]).get_u32() as usize;
        if self.input[0] != b'p' || !(4..=MAX_GREETING_BYTES).contains(&length) {
            return Err(violation("expected a SASL response of at most 10,000 bytes"));
        }
        self.body(length - 4).await
    }

    /// May be dropped half way without losing input.
    pub async fn request(&mut self) -> Result<ClientMessage> {
        self.answering = None;
        while self.refused_bytes_left > 0 {
            self.fill(1).await?;
            let skipped_bytes = self.refused_bytes_left.min(self.input.len());
            self.input.advance(skipped_bytes);
            self.refused_bytes_left -= skipped_bytes;
        }
        if self.copy_bytes_left == 0 {
            self.fill(HEADER_BYTES).await?;
            let tag = self.input[0];
            let length = (&self.input[1..]).get_i32();
            let Some(body_bytes) = usize::try_from(length).ok().and_then(|length| length.checked_sub(4)) else {
                return Err(self.fatal(violation("a message has an impossible length")));
            };
            if !ClientMessage::TAGS.contains(&tag) {
                return Err(self.fatal(violation(format_args!("{tag} is not a type of message"))));
            }
            if tag != b'd' || body_bytes <= BUFFER_BYTES {
                return match self.body(body_bytes).await {
                    Ok(body) => Ok(ClientMessage::decode(tag, body)),
                    Err(error) if self.is_broken => Err(error),
                    Err(error) => {
                        self.refused_bytes_left = HEADER_BYTES + body_bytes;
                        Ok(ClientMessage::refused(tag, error))
                    }
                };
            }
            self.input.advance(HEADER_BYTES);
            self.copy_bytes_left = body_bytes;
        }
        self.fill(1).await?;
        let piece = self.input.split_to(self.copy_bytes_left.min(self.input.len()));
        self.copy_bytes_left -= piece.len();
        Ok(ClientMessage::CopyData(piece.freeze()))
    }

    async fn body(&mut self, bytes: usize) -> Result<Bytes> {
        if bytes > self.max_message_bytes.max(BUFFER_BYTES) {
            let message = format!("a message of {bytes} bytes is longer than the limit of {}", self.max_message_bytes);
            return Err(self.fatal(Error::invalid(SqlState::LIMIT_EXCEEDED, message)));
        }
        if bytes > BUFFER_BYTES {
            self.fill_long_message(bytes).await?;
        }
        self.fill(HEADER_BYTES + bytes).await?;
        self.input.advance(HEADER_BYTES);
        let body = self.input.split_to(bytes).freeze();
        if bytes > BUFFER_BYTES {
            // Do not keep a large buffer for the life of the connection.
            self.input = BytesMut::from(&self.input[..]);
        }
        Ok(body)
    }

    async fn fill_long_message(&mut self, bytes: usize) -> Result<()> {
        let deadline = match &self.arriving {
            Some((_, deadline)) => *deadline,
            None => {
                self.flush().await?;
                let step = if self.input.first() == Some(&b'P') { ProtocolStep::Parse } else { ProtocolStep::Run };
                let room = self.budgets.for_message(step, MESSAGE_COPIES * bytes).await?;
                // The buffer would otherwise grow by doubling.
                self.input.reserve(HEADER_BYTES + bytes + BUFFER_BYTES);
                let allowed = SEND_TIME + Duration::from_secs((bytes / MIN_BYTES_PER_SECOND) as u64);
                self.arriving.insert((room, Instant::now() + allowed)).1
            }
        };
        let filled = tokio::time::timeout_at(deadline, self.fill(HEADER_BYTES + bytes)).await;
        self.answering = self.arriving.take().map(|(room, _)| room);
        filled.unwrap_or_else(|_| Err(self.fatal(violation("a long message took too long to arrive"))))
    }

    /// That of the message which was read last.
    pub fn arrival(&self) -> Arrival {
        Arrival { statement_end: self.intake.read_bytes - self.input.len() as u64, arrived: self.intake.arrived_bytes }
    }

    /// Copies of the whole messages that are waiting to be read, each with the place in the client's input at which it ends.
    pub fn buffered_messages(&self) -> impl Iterator<Item = (ClientMessage, u64)> {
        let mut rest = &self.input[..];
        std::iter::from_fn(move || {
            let tag = rest.try_get_u8().ok()?;
            let body_bytes = (rest.try_get_u32().ok()? as usize).checked_sub(4)?;
            let body = Bytes::copy_from_slice(rest.split_off(..body_bytes)?);
            Some((ClientMessage::decode(tag, body), self.intake.read_bytes - rest.len() as u64))
        })
    }

    /// Passes over the [`Self::buffered_messages`] up to the one that ends here.
    pub fn skip_to(&mut self, end: u64) {
        self.input.advance((end - self.arrival().statement_end) as usize);
    }

    pub fn has_sent_more(&self) -> bool {
        !self.input.is_empty()
    }

    /// Says whether `Sync` is next, but for messages that cannot fail: drivers put a `Close` or a `Flush` before it. It
    /// waits for as long as the client has asked for no reply.
    pub async fn sync_is_next(&mut self) -> Result<bool> {
        let (mut at, mut wants_reply) = (0, false);
        loop {
            if wants_reply && self.input.len() < at + HEADER_BYTES {
                return Ok(false);
            }
            self.fill(at + HEADER_BYTES).await?;
            let tag = self.input[at];
            let body = at + HEADER_BYTES..at + 1 + (&self.input[at + 1..]).get_u32() as usize;
            let last_end = if wants_reply { BUFFER_BYTES.min(self.input.len()) } else { BUFFER_BYTES };
            if !b"SHC".contains(&tag) || !(body.start..=last_end).contains(&body.end) {
                return Ok(false);
            }
            self.fill(body.end).await?;
            at = body.end;
            match ClientMessage::decode(tag, Bytes::copy_from_slice(&self.input[body])) {
                ClientMessage::Sync => return Ok(true),
                ClientMessage::Flush => wants_reply = true,
                ClientMessage::Close(_) => {}
                _ => return Ok(false),
            }
        }
    }

    async fn fill(&mut self, bytes: usize) -> Result<()> {
        while self.input.len() < bytes {
            self.flush().await?;
            let read = self.intake.read_more(&mut self.socket, &mut self.input);
            if !waiting_for(|| "the client to send".to_owned(), read).await {
                return Err(self.fatal(gone()));
            }
            note_progress();
        }
        Ok(())
    }

    pub async fn flush(&mut self) -> Result<()> {
        if self.is_tentative() {
            return Err(needs_snapshot());
        }
        while !self.replies.unsent().is_empty() {
            // TLS keeps what the kernel has no room for, until it is flushed.
            let write = async {
                let sent = self.socket.write(self.replies.unsent()).await?;
                self.replies.sent(sent, 2 * BUFFER_BYTES);
                self.socket.flush().await.map(|()| sent)
            };
            let write = waiting_for(|| "the client to read".to_owned(), write);
            match tokio::time::timeout(self.stalled, write).await {
                Ok(Ok(1..)) => {}
                _ => {
                    self.replies = ReplyBuffer::default();
                    return Err(self.fatal(gone()));
                }
            }
            note_progress();
        }
        Ok(())
    }

    /// Waits for memory to write a long row in. Keep it until the row has been flushed.
    pub async fn room_for_row(&mut self, bytes: usize) -> Result<HeldMemory> {
        let budgets = self.budgets.clone();
        let room = self.watch(budgets.for_row(bytes)).await?;
        self.replies.reserve(bytes + BUFFER_BYTES);
        Ok(room)
    }

    pub fn is_full(&self) -> bool {
        self.replies.unsent().len() >= BUFFER_BYTES
    }

    /// Forgets any earlier cancellation, and starts the statement's clock.
    pub fn begin_statement(&mut self, timeout: Option<Duration>) {
        self.cancel.mark_unchanged();
        self.is_interruptible = true;
        self.deadline = timeout.map(|timeout| Instant::now() + timeout);
    }

    /// Makes [`Self::watch`] ignore cancellations and the statement's clock, until the next statement.
    pub fn stop_interrupting(&mut self) {
        self.is_interruptible = false;
    }

    /// Runs part of a statement, unless it is cancelled, times out, or loses its client first.
    pub async fn watch<T>(&mut self, work: impl Future<Output = Result<T>>) -> Result<T> {
        if !self.is_interruptible {
            return work.await;
        }
        self.check()?;
        let Self { socket, input, intake, cancel, deadline, .. } = self;
        // Reading ahead is how a closed socket shows.
        let disconnected = async {
            while input.len() < BUFFER_BYTES {
                if !intake.read_more(socket, input).await {
                    return;
                }
            }
            std::future::pending().await
        };
        tokio::select! {
            biased;
            result = work => result,
            error = interrupted(cancel, *deadline) => Err(error),
            () = disconnected => Err(self.fatal(gone())),
        }
    }

    /// The next message of a `COPY`, unless it is cancelled or times out first.
    pub async fn watched_request(&mut self) -> Result<ClientMessage> {
        self.check()?;
        let mut cancel = self.cancel.clone();
        let deadline = self.deadline;
        tokio::select! {
            biased;
            request = self.request() => request,
            error = interrupted(&mut cancel, deadline) => Err(error),
        }
    }

    /// Work that is always ready would otherwise never be interrupted.
    pub fn check(&self) -> Result<()> {
        if self.cancel.has_changed().unwrap_or(false) {
            return Err(cancelled("user request"));
        }
        match self.deadline {
            Some(deadline) if deadline <= Instant::now() => Err(cancelled("statement timeout")),
            _ => Ok(()),
        }
    }
}

async fn interrupted(cancel: &mut watch::Receiver<()>, deadline: Option<Instant>) -> Error {
    let expired = async {
        match deadline {
            Some(deadline) => tokio::time::sleep_until(deadline).await,
            None => std::future::pending().await,
        }
    };
    tokio::select! {
        biased;
        Ok(()) = cancel.changed() => cancelled("user request"),
        () = expired => cancelled("statement timeout"),
    }
}

fn cancelled(reason: &str) -> Error {
    Error::invalid(SqlState::CANCELLED, format!("canceling statement due to {reason}"))
}

fn gone() -> Error {
    violation("the client closed the connection")
}
