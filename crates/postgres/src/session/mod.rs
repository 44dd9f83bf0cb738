//! One client's conversation with the server.
//!
//! The simple protocol (here) and the [`extended`] one both come down to [`Session::perform`] of a [`Statement`], in
//! a transaction [`block`]. An error rolls the block back and is reported; only a socket that can no longer be
//! understood ends the session.

mod block;
mod copy;
mod cursor;
mod extended;
mod perform;
mod resend;
mod savepoints;
mod startup;
mod statement;
mod variables;
mod words;

use std::collections::HashMap;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use silt_core::error::SqlState;
use silt_core::{Error, ErrorKind, Result};
use silt_host::stall::StallWatch;
use silt_query::Engine;
use silt_txn::{SqlWriter, TransactionManager};
use tokio::net::TcpStream;
use tokio::sync::watch;
use tokio::time::{Instant, timeout};
use tokio_util::sync::CancellationToken;

use self::block::{BlockState, TransactionBlock};
use self::extended::{Portal, Prepared};
use self::perform::StatementPosition;
pub(crate) use self::startup::Cancels;
use self::statement::Statement;
use self::variables::SessionVariables;
use crate::PostgresSettings;
use crate::wire::{Client, ClientMessage, Formats, Severity, violation};

/// How long a new connection has to complete its handshake.
const STARTUP_TIMEOUT: Duration = Duration::from_secs(30);
/// How long a last error may take to send.
const FAREWELL: Duration = Duration::from_secs(1);

/// What all sessions share.
pub(crate) struct Server {
    pub engine: Engine,
    pub transactions: TransactionManager,
    pub sql_writer: SqlWriter,
    pub settings: PostgresSettings,
    pub cancels: Cancels,
    pub drain: CancellationToken,
}

struct Session {
    server: Arc<Server>,
    client: Client,
    block: TransactionBlock,
    values: Arc<SessionVariables>,
    /// What `RESET` goes back to.
    first_values: Arc<SessionVariables>,
    /// What the client was last told.
    reported_values: Arc<SessionVariables>,
    statements: HashMap<String, Arc<Prepared>>,
    portals: HashMap<String, Portal>,
    /// After an error in the extended protocol, messages are dropped up to the next `Sync`.
    is_skipping: bool,
    /// The last thing sent was that we are ready, outside any block. So the session can end with nothing half done.
    is_idle: bool,
    /// Whether the client is likely to be waiting for what is buffered, even if it has sent more.
    has_rows_to_send: bool,
    last_began_writing: Instant,
}

pub(crate) async fn run(socket: TcpStream, server: Arc<Server>) {
    let (cancel, cancelled) = watch::channel(());
    let mut client = Client::new(socket, cancelled, &server.settings);
    let greeted = timeout(STARTUP_TIMEOUT, startup::greet(&mut client, cancel, &server));
    let ending = match greeted.await.unwrap_or_else(|_| Err(violation("the connection took too long to start"))) {
        Ok(Some((_registration, values))) => {
            let mut session = Session::new(server, client, values);
            let ending = session.converse().await;
            client = session.client;
            ending
        }
        other => other.map(drop),
    };
    if let Err(error) = ending {
        client.replies.error(Severity::Fatal, &error);
    }
    timeout(FAREWELL, client.flush()).await.ok();
}

impl Session {
    fn new(server: Arc<Server>, mut client: Client, values: Arc<SessionVariables>) -> Self {
        values.report(None, &mut client.replies);
        client.replies.ready(b'I');
        Self {
            server,
            client,
            block: TransactionBlock::default(),
            first_values: Arc::clone(&values),
            reported_values: Arc::clone(&values),
            values,
            statements: HashMap::new(),
            portals: HashMap::new(),
            is_skipping: false,
            is_idle: true,
            has_rows_to_send: false,
            last_began_writing: Instant::now(),
        }
    }

    async fn converse(&mut self) -> Result<()> {
        // A child token has a lock of its own, where the server's would be shared by every connection.
        let drain = self.server.drain.child_token();
        let stalls = StallWatch::default();
        loop {
            let patience = self.values.idle_timeout.filter(|_| self.block.state != BlockState::Implicit);
            let request = tokio::select! {
                biased;
                () = drain.cancelled(), if self.is_idle => {
                    return Err(Error::invalid(SqlState::SHUTTING_DOWN, "this node is shutting down; connect to another"));
                }
                request = self.client.request() => request?,
                () = async { tokio::time::sleep(patience.unwrap_or_default()).await }, if patience.is_some() => {
                    return Err(Error::invalid(SqlState::IDLE_IN_TRANSACTION, "the transaction was idle for too long"));
                }
            };
            let ends_in_ready = match request {
                ClientMessage::Terminate => return Ok(()),
                // What is left of a `COPY` that failed.
                ClientMessage::CopyData(_) | ClientMessage::CopyDone | ClientMessage::CopyFail(_) => continue,
                ClientMessage::Sync => true,
                _ if self.is_skipping => continue,
                ClientMessage::Query(_)
                | ClientMessage::FunctionCall
                | ClientMessage::Malformed { is_extended: false, .. } => true,
                _ => false,
            };
            (self.is_idle, self.is_skipping) = (false, false);
            let answered = stalls.run(self.values.query.connection, pin!(self.answer(request))).await;
            if let Err(error) = answered {
                if self.client.is_broken() {
                    return Err(error);
                }
                self.fail(&error);
                self.is_skipping = !ends_in_ready;
            }
            if ends_in_ready {
                // A client that has sent more is not yet waiting to hear that its snapshot is open.
                if let Some(durable_pin) = self.block.durable_pin.as_mut().filter(|_| !self.client.has_sent_more())
                    && let Err(error) = durable_pin.wait_until_durable().await
                {
                    self.fail(&error);
                }
                self.ready();
            }
            if self.is_idle || self.client.is_full() || (ends_in_ready && self.has_rows_to_send) {
                self.has_rows_to_send = false;
                self.client.flush().await?;
            }
        }
    }

    async fn answer(&mut self, request: ClientMessage) -> Result<()> {
        match request {
            ClientMessage::Query(sql) => self.simple_query(&sql).await,
            ClientMessage::Parse { name, sql, type_oids } => self.parse(name, &sql, type_oids),
            // As in `perform`, large futures are boxed so that other requests need not move them.
            ClientMessage::Bind(bind) => Box::pin(self.bind(bind)).await,
            ClientMessage::Describe(target) => Box::pin(self.describe(target)).await,
            ClientMessage::Execute { portal, max_rows } => self.execute(portal, max_rows).await,
            ClientMessage::Close(target) => {
                self.close(target);
                Ok(())
            }
            ClientMessage::Flush => self.client.flush().await,
            ClientMessage::Sync => self.commit_if_implicit().await,
            ClientMessage::Malformed { error, .. } => Err(error),
            _ => Err(Error::unsupported("the protocol's function calls are not supported")),
        }
    }

    async fn simple_query(&mut self, sql: &str) -> Result<()> {
        let mut statements = words::split(sql).peekable();
        if statements.peek().is_none() {
            self.client.replies.complete("");
        }
        let mut is_first = true;
        while let Some(text) = statements.next() {
            let place = StatementPosition { is_first, is_last: statements.peek().is_none() };
            let statement = Statement::classify(text)?;
            self.client.begin_statement(self.values.statement_timeout);
            let outcome = self.perform(&statement, &[], place).await?;
            if let Some(columns) = self.columns_of(&outcome) {
                let columns = columns.to_vec();
                self.client.replies.columns(Some(&columns), &Formats::default());
            }
            let tag = self.send(&mut { outcome }, &Formats::default(), 0).await?;
            // The last statement is not complete until its transaction is.
            if place.is_last {
                self.commit_if_implicit().await?;
            }
            self.client.replies.complete(&tag.unwrap_or_default());
            if self.client.is_full() {
                self.client.flush().await?;
            }
            is_first = false;
        }
        Ok(())
    }

    async fn commit_if_implicit(&mut self) -> Result<()> {
        if self.block.state == BlockState::Implicit { self.commit().await } else { Ok(()) }
    }

    fn fail(&mut self, error: &Error) {
        if matches!(error.kind, ErrorKind::Internal | ErrorKind::Corrupt) {
            tracing::error!(%error, "a statement failed");
        }
        metrics::counter!("silt_statement_errors", "sqlstate" => error.sql_state().as_str().to_owned()).increment(1);
        self.client.replies.error(Severity::Error, error);
        self.abort();
    }

    fn ready(&mut self) {
        if !Arc::ptr_eq(&self.values, &self.reported_values) {
            self.values.report(Some(&self.reported_values), &mut self.client.replies);
            self.reported_values = Arc::clone(&self.values);
        }
        self.is_idle = self.block.state == BlockState::Implicit;
        self.client.replies.ready(match self.block.state {
            BlockState::Implicit => b'I',
            BlockState::Explicit => b'T',
            BlockState::Failed => b'E',
        });
    }
}
