//! One session, as other sessions see it.

use std::collections::BTreeSet;
use std::net::SocketAddr;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use silt_core::access::RoleId;
use tokio::sync::watch;
use tokio_util::sync::CancellationToken;

use crate::redaction::shown_text;

/// What never changes in a session.
pub struct SessionIdentity {
    pub pid: i32,
    pub login: RoleId,
    pub client: SocketAddr,
    /// A change of this cancels its statement.
    pub cancel: watch::Sender<()>,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum SessionStatus {
    #[default]
    Idle,
    Active,
    InTransaction,
    InFailedTransaction,
}

impl SessionStatus {
    pub(crate) fn as_str(self) -> &'static str {
        match self {
            Self::Idle => "idle",
            Self::Active => "active",
            Self::InTransaction => "idle in transaction",
            Self::InFailedTransaction => "idle in transaction (aborted)",
        }
    }
}

/// What a session is doing. Its times are in microseconds since 1970, by its own node's clock.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct SessionWork {
    pub status: SessionStatus,
    pub role: RoleId,
    pub application: String,
    /// The start of its present statement, or of its last.
    pub text: String,
    pub is_text_cut: bool,
    pub connected_at: i64,
    pub transaction_began_at: Option<i64>,
    pub statement_began_at: Option<i64>,
    pub status_changed_at: i64,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum SessionSignal {
    Cancel,
    Terminate,
}

pub(crate) struct TrackedSession {
    pub identity: SessionIdentity,
    pub termination: CancellationToken,
    pub work: Mutex<SessionWork>,
    /// What its present statement has to tell its client.
    pub warnings: Mutex<BTreeSet<String>>,
}

/// It holds no password.
#[derive(Serialize, Deserialize)]
pub(crate) struct SessionReport {
    pub pid: i32,
    pub login: RoleId,
    pub client_address: String,
    pub client_port: u16,
    pub work: SessionWork,
}

impl TrackedSession {
    pub fn report(&self) -> SessionReport {
        let (SessionIdentity { pid, login, client, .. }, mut work) = (&self.identity, self.work.lock().clone());
        work.text = shown_text(&work.text, work.is_text_cut);
        let client_address = client.ip().to_canonical().to_string();
        SessionReport { pid: *pid, login: *login, client_address, client_port: client.port(), work }
    }

    pub fn signal(&self, signal: SessionSignal) {
        match signal {
            SessionSignal::Cancel => self.identity.cancel.send_replace(()),
            SessionSignal::Terminate => self.termination.cancel(),
        }
    }
}
