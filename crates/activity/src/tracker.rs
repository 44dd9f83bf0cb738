//! How a session tells what it is doing, and which of its statements are recorded.
//!
//! DDL is recorded only when its transaction has ended, as a change or as undone. If the end is in doubt, it counts as a change.

use std::collections::BTreeSet;
use std::sync::Arc;

use parking_lot::Mutex;
use silt_core::access::RoleId;
use silt_core::{Error, ErrorKind};
use silt_query::StatementReceipt;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use crate::buffer::{RecordReason, RecordedStatement};
use crate::cluster::ClusterSessions;
use crate::held::HeldStatements;
use crate::history::QueryHistory;
use crate::redaction::before_secret;
use crate::session::{SessionIdentity, SessionStatus, SessionWork, TrackedSession};

/// Every session keeps this much of its last statement.
const MAX_TEXT_BYTES: usize = 4096;
const MAX_ERROR_BYTES: usize = 512;
/// As in PostgreSQL.
const MAX_APPLICATION_BYTES: usize = 63;

/// What a statement that has succeeded did to the catalog.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum CatalogEffect {
    None,
    Uncommitted,
    Committed,
}

/// The session is listed until this is dropped.
pub struct SessionTracker {
    sessions: ClusterSessions,
    history: QueryHistory,
    session: Arc<TrackedSession>,
    /// When the present statement began, and the number of its portal if it has one.
    running: Option<(Instant, Option<u64>)>,
    /// That of the present statement, or of the last.
    receipt: Arc<StatementReceipt>,
    /// Whether the present transaction has run DDL. Its end then says whether that took effect, and is recorded too.
    has_run_ddl: bool,
    uncommitted_ddl: HeldStatements,
    /// Whether a commit may be under way, which the end of the session would not stop.
    is_committing: bool,
    has_unsaved_ddl: bool,
    /// The records of a transaction that may yet be run again from its start.
    tentative: Option<HeldStatements>,
}

fn start_of(text: &str, max_bytes: usize) -> &str {
    &text[..text.floor_char_boundary(max_bytes)]
}

impl SessionTracker {
    pub fn new(sessions: &ClusterSessions, history: &QueryHistory, identity: SessionIdentity) -> Self {
        let now = sessions.0.host.clock.now_micros();
        let work = SessionWork { role: identity.login, connected_at: now, status_changed_at: now, ..<_>::default() };
        let session = Arc::new(TrackedSession {
            identity,
            termination: <_>::default(),
            work: Mutex::new(work),
            warnings: <_>::default(),
        });
        sessions.0.by_pid.lock().insert(session.identity.pid, session.clone());
        Self {
            sessions: sessions.clone(),
            history: history.clone(),
            session,
            running: None,
            receipt: Arc::default(),
            has_run_ddl: false,
            uncommitted_ddl: HeldStatements::new(history),
            is_committing: false,
            has_unsaved_ddl: false,
            tentative: None,
        }
    }

    /// The session must end once this is cancelled.
    pub fn termination(&self) -> CancellationToken {
        self.session.termination.clone()
    }

    pub fn set_application(&self, name: &str) {
        start_of(name, MAX_APPLICATION_BYTES).clone_into(&mut self.session.work.lock().application);
    }

    /// A statement begins. Several messages may work on one portal, and only the first of them in a row counts.
    pub fn begin(&mut self, text: &str, role: RoleId, portal: Option<u64>) {
        if portal.is_some() && self.running.is_some_and(|(_, running)| running == portal) {
            return;
        }
        self.running = Some((Instant::now(), portal));
        self.receipt = Arc::default();
        let (now, mut work) = (self.sessions.0.host.clock.now_micros(), self.session.work.lock());
        start_of(text, MAX_TEXT_BYTES).clone_into(&mut work.text);
        work.is_text_cut = work.text.len() < text.len();
        work.role = role;
        work.status = SessionStatus::Active;
        work.status_changed_at = now;
        work.statement_began_at = Some(now);
        work.transaction_began_at.get_or_insert(now);
    }

    /// The statement has succeeded with this command tag. Each run that was carried out together with it ends so too.
    pub fn end(&mut self, tag: &str, effect: CatalogEffect) {
        let took = self.running.take().map(|(began, _)| began.elapsed()).unwrap_or_default();
        let settings = self.history.settings();
        self.has_run_ddl |= effect != CatalogEffect::None;
        let reason = if settings.retention.is_zero() {
            return;
        } else if effect != CatalogEffect::None || (self.has_run_ddl && tag == "COMMIT") {
            RecordReason::Ddl
        } else if self.has_run_ddl && tag == "ROLLBACK" {
            RecordReason::Undone
        } else if took > settings.slow_after {
            RecordReason::Slow
        } else if rand::random::<f64>() < settings.sample_ratio {
            RecordReason::Sample
        } else {
            return;
        };
        let statement = || RecordedStatement { took, tag: Some(tag.to_owned()), ..self.recorded(reason) };
        if effect == CatalogEffect::Uncommitted {
            self.uncommitted_ddl.push(statement());
        } else if self.tentative.is_some() && reason != RecordReason::Ddl {
            let statement = statement();
            self.tentative.as_mut().expect("it was just seen").push(statement);
        } else {
            self.history.record(reason, statement);
            self.has_unsaved_ddl |= reason == RecordReason::Ddl;
        }
    }

    /// The place in the transaction that [`Self::undo_ddl`] goes back to.
    pub fn savepoint(&self) -> usize {
        self.uncommitted_ddl.count()
    }

    pub fn undo_ddl(&mut self, savepoint: usize) {
        self.release_ddl(savepoint, RecordReason::Undone);
    }

    /// Nothing more will come of the DDL that has run, because its transaction has ended or is a resend.
    pub fn close_ddl(&mut self) {
        self.undo_ddl(0);
        self.has_run_ddl = false;
    }

    pub fn begin_commit(&mut self) {
        self.is_committing = true;
    }

    pub fn end_commit(&mut self, error: Option<&Error>) {
        self.is_committing = false;
        if error.is_none_or(|error| error.kind == ErrorKind::OutcomeUnknown) {
            self.release_ddl(0, RecordReason::Ddl);
        }
    }

    fn release_ddl(&mut self, kept: usize, reason: RecordReason) {
        for statement in self.uncommitted_ddl.take_after(kept) {
            self.history.record(reason, || RecordedStatement { reason, ..statement });
            self.has_unsaved_ddl |= reason == RecordReason::Ddl;
        }
    }

    /// Call this before a commit is acknowledged, so that the record of its DDL outlives the node.
    pub async fn save_ddl(&mut self) {
        if std::mem::take(&mut self.has_unsaved_ddl) {
            Box::pin(self.history.save()).await;
        }
    }

    /// Holds back the records of the statements that follow.
    pub fn begin_try(&mut self) {
        self.tentative = Some(HeldStatements::new(&self.history));
    }

    /// Unless they `count`, those statements will be run again.
    pub fn end_try(&mut self, count: bool) {
        let held = self.tentative.take().filter(|_| count).map(|mut held| held.take_after(0));
        held.into_iter().flatten().for_each(|statement| self.history.record(statement.reason, || statement));
    }

    /// What its client should know of the rows that it was last given.
    pub fn take_warnings(&self) -> BTreeSet<String> {
        std::mem::take(&mut self.session.warnings.lock())
    }

    pub fn receipt(&self) -> &Arc<StatementReceipt> {
        &self.receipt
    }

    pub fn fail(&mut self, error: &Error) {
        self.take_warnings();
        let took = self.running.take().map(|(began, _)| began.elapsed());
        self.history.record(RecordReason::Failed, || {
            let mut statement = self.recorded(RecordReason::Failed);
            // A message can quote any part of the statement.
            let work = self.session.work.lock();
            let may_tell_secret = before_secret(&work.text).or(before_secret(&error.message)).is_some();
            statement.error = (!may_tell_secret).then(|| start_of(&error.message, MAX_ERROR_BYTES).to_owned());
            if took.is_none() {
                statement.session.work.text.clear();
                statement.receipt = Arc::default();
            }
            RecordedStatement { took: took.unwrap_or_default(), sql_state: Some(error.sql_state()), ..statement }
        });
    }

    pub fn is_running(&self) -> bool {
        self.running.is_some()
    }

    /// The session waits for its client. A statement that was only prepared or described is not recorded.
    pub fn wait(&mut self, status: SessionStatus) {
        self.running = None;
        let (now, mut work) = (self.sessions.0.host.clock.now_micros(), self.session.work.lock());
        work.status = status;
        work.status_changed_at = now;
        if status == SessionStatus::Idle {
            work.transaction_began_at = None;
            self.has_run_ddl = false;
        }
    }

    fn recorded(&self, reason: RecordReason) -> RecordedStatement {
        let (session, catalog) = (self.session.report(), self.sessions.0.log.latest().catalog);
        // A role may be dropped before the statement is written.
        let [role, login] = [session.work.role, session.login].map(|id| catalog.access.name_of(id).map(str::to_owned));
        RecordedStatement {
            id: crate::buffer::new_id(),
            reason,
            session,
            role,
            login,
            took: <_>::default(),
            receipt: Arc::clone(&self.receipt),
            tag: None,
            sql_state: None,
            error: None,
        }
    }
}

impl Drop for SessionTracker {
    fn drop(&mut self) {
        self.end_try(true);
        self.release_ddl(0, if self.is_committing { RecordReason::Ddl } else { RecordReason::Undone });
        self.sessions.0.by_pid.lock().remove(&self.session.identity.pid);
    }
}
