//! One client's conversation with the server.
//!
//! The loop in this file reads a message, answers it, and decides when to flush the replies. An error is reported and
//! aborts the transaction block. The session itself ends only if the client can no longer be understood, if it idles too
//! long inside a transaction, if a statement fails after its commit, if its role is dropped, or if the node shuts down.
//!
//! Each layer uses only those below it:
//!
//! | layer | modules |
//! |---|---|
//! | the two protocols | [`tentative`], [`simple`], [`extended`] |
//! | running a statement of any kind | [`perform`] |
//! | the kinds of statement | [`copy`], [`read`], [`write`](mod@write), [`savepoints`], [`temporary`] |
//! | what is kept between statements | [`role`], [`resend`], [`block`], [`as_of`], [`portal`], [`prepared`], [`upcoming`] |
//! | a statement's text, settings and rows | [`statement`], [`words`], [`variables`], [`cursor`] |
//!
//! Before any of that, [`startup`] greets the client, and [`login`] establishes its role.
//!
//! So a `SELECT` goes from `Session::simple_query` through `perform` to `query`, and `send` writes out its rows.

mod arguments;
mod as_of;
mod block;
mod copy;
mod cursor;
mod diagnosis;
mod extended;
mod login;
mod perform;
mod portal;
mod prepared;
mod read;
mod resend;
mod role;
mod savepoints;
mod simple;
mod startup;
mod statement;
mod temporary;
mod tentative;
mod upcoming;
mod variables;
mod words;
mod write;

use std::collections::HashMap;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use silt_activity::{CatalogEffect, ClusterSessions, QueryHistory, SessionIdentity, SessionStatus, SessionTracker};
use silt_core::error::SqlState;
use silt_core::{Error, ErrorKind, NodeName, Result};
use silt_history::PastCatalogs;
use silt_host::stall::StallWatch;
use silt_query::Engine;
use silt_statements::SqlWriter;
use silt_txn::{CurrentValues, EffectInFlight, TransactionManager};
use tokio::sync::{oneshot, watch};
use tokio::time::{Instant, timeout, timeout_at};
use tokio_util::sync::CancellationToken;

use self::as_of::ChosenCheckpoint;
use self::block::{BlockState, TransactionBlock};
use self::login::AcceptedLogin;
pub use self::login::ClientSecurity;
use self::portal::Portal;
use self::prepared::Prepared;
use self::role::LoginWatch;
pub(crate) use self::startup::SessionList;
use self::statement::Statement;
use self::variables::SessionVariables;
use crate::PostgresSettings;
use crate::wire::{Client, ClientMessage, HeldMemory, NewConnection, SessionBudgets, Severity, violation};

/// How long a session that is ending may take to send its last replies.
const FINAL_FLUSH_TIMEOUT: Duration = Duration::from_secs(1);

/// What all sessions share.
pub(crate) struct Server {
    pub node: NodeName,
    pub engine: Engine,
    pub transactions: TransactionManager,
    pub sql_writer: SqlWriter,
    pub past_catalogs: PastCatalogs,
    pub settings: PostgresSettings,
    pub security: ClientSecurity,
    pub sessions: SessionList,
    pub cluster_sessions: ClusterSessions,
    pub query_history: QueryHistory,
    pub budgets: SessionBudgets,
    pub drain: CancellationToken,
}

struct Session {
    server: Arc<Server>,
    client: Client,
    login: LoginWatch,
    activity: SessionTracker,
    block: TransactionBlock,
    variables: Arc<SessionVariables>,
    /// The variables that the session started with, to which `RESET` goes back.
    initial_variables: Arc<SessionVariables>,
    /// The variables as they were last reported to the client.
    reported_variables: Arc<SessionVariables>,
    /// Pays for the largest that the variables have been.
    variables_memory: (usize, HeldMemory),
    statements: HashMap<String, Arc<Prepared>>,
    portals: HashMap<String, Portal>,
    portals_opened: u64,
    /// After an error in the extended protocol, messages are dropped up to the next `Sync`.
    is_skipping: bool,
    /// Whether the present statement has committed its block, and has more to do. It can then no longer report an error.
    has_committed: bool,
    /// That of the present statement, until its client has been given all of its answer.
    in_flight: Option<EffectInFlight>,
    /// Whether the present statement has ended a block that is known to be a resend, and so has changed nothing.
    has_ended_resend: bool,
    /// Whether the last reply was `ReadyForQuery`, outside any block. The session can then end with nothing half done.
    is_idle: bool,
    /// Whether the client is likely to be waiting for what is buffered, even if it has sent more.
    has_rows_to_send: bool,
    last_began_writing: Instant,
    /// How many more transactions are not to be run [tentatively](tentative).
    tries_to_skip: u8,
    current_values: CurrentValues,
    chosen_checkpoint: Option<ChosenCheckpoint>,
}

/// `displaced` says that a newer connection needs this one's place. It counts only until the login.
pub(crate) async fn run(socket: NewConnection, server: Arc<Server>, displaced: oneshot::Receiver<()>) {
    let (cancel, cancelled) = watch::channel(());
    let deadline = Instant::now() + server.settings.login_timeout;
    let arrival = Box::pin(async {
        let tls = server.security.tls.as_ref();
        let accepted = Client::accept(socket, tls, cancelled, &server.settings, server.budgets.clone());
        let mut client = timeout_at(deadline, accepted).await.ok()?.ok()?;
        let greeted = timeout_at(deadline, startup::greet(&mut client, cancel.clone(), &server)).await;
        Some((client, greeted))
    });
    let arrived = tokio::select! {
        biased;
        arrived = arrival => arrived,
        Ok(()) = displaced => None,
    };
    let Some((mut client, greeted)) = arrived else { return };
    let ending = match greeted.unwrap_or_else(|_| Err(violation("the connection took too long to start"))) {
        Ok(Some((_registration, login, variables))) => {
            let mut session = Session::new(server, client, login, variables, cancel);
            let ending = session.serve_unless_terminated().await;
            client = session.client;
            ending
        }
        Ok(None) => Ok(()),
        Err(error) => Err(error),
    };
    if let Err(error) = ending {
        client.replies.error(Severity::Fatal, &error);
    }
    timeout(FINAL_FLUSH_TIMEOUT, client.flush()).await.ok();
}

async fn sleep_or_never(duration: Option<Duration>) {
    match duration {
        Some(duration) => tokio::time::sleep(duration).await,
        None => std::future::pending().await,
    }
}

impl Session {
    fn new(
        server: Arc<Server>,
        mut client: Client,
        login: AcceptedLogin,
        variables: Arc<SessionVariables>,
        cancel: watch::Sender<()>,
    ) -> Self {
        let identity = SessionIdentity {
            pid: variables.query.connection,
            login: login.login.role,
            client: client.address,
            cancel,
        };
        let activity = SessionTracker::new(&server.cluster_sessions, &server.query_history, identity);
        activity.set_application(variables.get("application_name").unwrap_or_default());
        variables.report(None, &mut client.replies);
        client.replies.ready(b'I');
        Self {
            login: LoginWatch::new(login, server.engine.log().watch()),
            activity,
            server,
            client,
            block: TransactionBlock::default(),
            initial_variables: Arc::clone(&variables),
            reported_variables: Arc::clone(&variables),
            variables,
            variables_memory: Default::default(),
            statements: HashMap::new(),
            portals: HashMap::new(),
            portals_opened: 0,
            is_skipping: false,
            has_committed: false,
            in_flight: None,
            has_ended_resend: false,
            is_idle: true,
            has_rows_to_send: false,
            last_began_writing: Instant::now(),
            tries_to_skip: 0,
            current_values: CurrentValues::default(),
            chosen_checkpoint: None,
        }
    }

    /// As in PostgreSQL, a session can be terminated in the middle of its commit. Its client then has a broken connection and no
    /// error: `57P01` would say that nothing was written, and `40003` that nothing will be later.
    async fn serve_unless_terminated(&mut self) -> Result<()> {
        const TERMINATED: &str = "terminating connection due to administrator command";
        let termination = self.activity.termination();
        let ending = tokio::select! {
            biased;
            () = termination.cancelled() => None,
            ending = self.serve() => Some(ending),
        };
        let ending = match ending {
            Some(ending) => ending,
            None if self.in_flight.as_ref().is_some_and(EffectInFlight::may_have_written) => {
                let error = Error::outcome_unknown(format!("{TERMINATED}; its statement may have taken effect"));
                self.activity.end_commit(Some(&error));
                if self.activity.is_running() {
                    self.activity.fail(&error);
                }
                self.client.replies.warning(SqlState::WARNING, &error.message);
                return Ok(());
            }
            None => Err(Error::invalid(SqlState::SHUTTING_DOWN, TERMINATED)),
        };
        if let Err(error) = &ending
            && self.activity.is_running()
        {
            self.activity.fail(error);
        }
        ending
    }

    async fn serve(&mut self) -> Result<()> {
        // A child token has a lock of its own, where the server's would be shared by every connection.
        let drain = self.server.drain.child_token();
        let stalls = StallWatch::default();
        loop {
            let idle_timeout = self.variables.idle_timeout.filter(|_| self.block.state != BlockState::Implicit);
            let request = tokio::select! {
                biased;
                () = drain.cancelled(), if self.is_idle => {
                    return Err(Error::invalid(SqlState::SHUTTING_DOWN, "this node is shutting down; connect to another"));
                }
                request = self.client.request() => request?,
                () = sleep_or_never(idle_timeout) => {
                    return Err(Error::invalid(SqlState::IDLE_IN_TRANSACTION, "the transaction was idle for too long"));
                }
            };
            let ends_in_ready = match request {
                ClientMessage::Terminate => return Ok(()),
                // The client may still be sending the data of a `COPY` that has failed.
                ClientMessage::CopyData(_) | ClientMessage::CopyDone | ClientMessage::CopyFail(_) => continue,
                ClientMessage::Sync => true,
                _ if self.is_skipping => continue,
                ClientMessage::Query(_)
                | ClientMessage::FunctionCall
                | ClientMessage::Malformed { is_extended: false, .. } => true,
                _ => false,
            };
            self.check_login()?;
            let was_idle = std::mem::take(&mut self.is_idle);
            self.is_skipping = false;
            let answered = stalls.run(self.variables.query.connection, pin!(self.answer(request, was_idle))).await;
            self.activity.save_ddl().await;
            let has_committed = std::mem::take(&mut self.has_committed);
            if let Err(error) = answered {
                if has_committed {
                    // Any other code would say that nothing was written.
                    let message = format!("the transaction was committed, but then: {}", error.message);
                    return Err(Error::outcome_unknown(message));
                }
                if self.client.is_broken() {
                    return Err(error);
                }
                self.fail(&error);
                self.is_skipping = !ends_in_ready;
            }
            if ends_in_ready {
                // The block's snapshot must be pinned durably before the client is told that it is open. A client that
                // has already sent more is not waiting to hear that, so the wait is put off.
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

    async fn answer(&mut self, request: ClientMessage, was_idle: bool) -> Result<()> {
        match request {
            ClientMessage::Query(sql) if was_idle && self.client.has_sent_more() => self.first_query(&sql).await,
            ClientMessage::Query(sql) => self.simple_query(&sql).await,
            ClientMessage::Parse { name, sql, type_oids } => self.parse(name, &sql, type_oids).await,
            // As in `perform`, large futures are boxed so that other requests need not move them.
            ClientMessage::Bind(bind) => Box::pin(self.bind(bind)).await,
            ClientMessage::Describe(target) => Box::pin(self.describe(target)).await,
            ClientMessage::Execute { portal, max_rows } => self.execute(portal, max_rows).await,
            ClientMessage::Close(target) => {
                self.close(target);
                Ok(())
            }
            ClientMessage::Flush => self.client.flush().await,
            ClientMessage::Sync => self.sync().await,
            ClientMessage::Malformed { error, .. } => Err(error),
            _ => Err(Error::unsupported("the protocol's function calls are not supported")),
        }
    }

    fn note_success(&mut self, statement: &Statement, tag: &str) {
        let executed = match statement {
            Statement::Execute { name, .. } => self.statements.get(name),
            _ => None,
        };
        let effect = match executed.map_or(statement, |prepared| &prepared.statement) {
            Statement::AlterSystem { .. } => CatalogEffect::Committed,
            ran if !ran.is_ddl(tag) || self.block.resent.is_some() || self.has_ended_resend => CatalogEffect::None,
            _ if self.block.writes.is_some() => CatalogEffect::Uncommitted,
            _ => CatalogEffect::Committed,
        };
        self.activity.end(tag, effect);
        if matches!(tag, "COMMIT" | "ROLLBACK") && self.block.state == BlockState::Implicit {
            self.activity.close_ddl();
        }
        for notice in self.activity.receipt().take_notices() {
            self.client.replies.notice(&notice);
        }
        for warning in self.activity.take_warnings() {
            self.client.replies.warning(SqlState::WARNING, &warning);
        }
    }

    fn fail(&mut self, error: &Error) {
        let refusal = self.refusal_of_resend(error);
        let error = refusal.as_ref().unwrap_or(error);
        if matches!(error.kind, ErrorKind::Internal | ErrorKind::Corrupt) {
            tracing::error!(%error, "a statement failed");
        }
        metrics::counter!("silt_statement_errors", "sqlstate" => error.sql_state().as_str().to_owned()).increment(1);
        self.activity.fail(error);
        self.client.replies.error(Severity::Error, error);
        self.abort();
    }

    fn ready(&mut self) {
        self.in_flight = None;
        self.drop_spent_statement();
        if !Arc::ptr_eq(&self.variables, &self.reported_variables) {
            self.variables.report(Some(&self.reported_variables), &mut self.client.replies);
            self.reported_variables = Arc::clone(&self.variables);
            self.activity.set_application(self.variables.get("application_name").unwrap_or_default());
        }
        self.is_idle = self.block.state == BlockState::Implicit;
        let (letter, status) = match self.block.state {
            BlockState::Implicit => (b'I', SessionStatus::Idle),
            BlockState::Explicit => (b'T', SessionStatus::InTransaction),
            BlockState::Failed => (b'E', SessionStatus::InFailedTransaction),
        };
        self.activity.wait(status);
        self.client.replies.ready(letter);
    }
}
