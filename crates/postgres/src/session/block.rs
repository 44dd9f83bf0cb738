//! The transaction that a session is in.
//!
//! A session is always in a *transaction block*. Outside `BEGIN` the block is implicit, and it ends with the client's
//! string of statements or with its `Sync`.
//!
//! ```text
//! Implicit ── BEGIN ──▶ Explicit ── an error ──▶ Failed
//!    ▲                     │                       │
//!    └─ COMMIT, ROLLBACK ──┴───────────────────────┘
//! ```
//!
//! Writes wait in the write set until the commit, so a rollback only has to drop them.

use std::sync::Arc;
use std::time::Duration;

use silt_core::error::SqlState;
use silt_core::{Error, Result};
use silt_log::{CommitDelay, SourcePosition};
use silt_query::{Query, QueryScope, QuerySettings, Sql};
use silt_scan::reader::DeferredPin;
use silt_sql::Parameter;
use silt_txn::{Savepoint, Transaction, Upcoming, needs_snapshot};
use tokio::time::Instant;

use super::Session;
use super::resend::ReturningState;
use super::statement::{Modes, Statement};
use super::variables::{self, Isolation, SessionVariables};
use crate::wire::{FREE_BYTES, HeldMemory};

/// The variables are kept as they are, and as a commit and a rollback would leave them.
pub(super) const VARIABLES_COPIES: usize = 3;
/// A session that pauses this long between transactions will not notice the commit delay, which is far shorter.
const COMMIT_DELAY_AFTER: Duration = Duration::from_millis(50);

/// The settings whose values a block may have of its own.
const TRANSACTION_VARIABLES: [&str; 5] =
    ["transaction_isolation", "transaction_read_only", "silt.source", "silt.sequence", "silt.previous_sequence"];

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum BlockState {
    #[default]
    Implicit,
    Explicit,
    Failed,
}

#[derive(Default)]
pub(super) struct TransactionBlock {
    pub state: BlockState,
    /// What `BEGIN` or `SET TRANSACTION` asked for.
    modes: Modes,
    /// What `now()` gives. `BEGIN` sets it, or else the first statement that needs it.
    began_micros: Option<i64>,
    has_queried: bool,
    /// Whether DML, DDL, a `COPY … FROM` or a command other than `LOCK` has run, even if it changed nothing or was rolled back.
    pub has_run_write: bool,
    pub writes: Option<Transaction>,
    /// Whether it is [tentative](super::tentative), and has come to the message that has only its `COMMIT`.
    pub may_commit_tentatively: bool,
    /// The later runs of the statement that is about to write.
    pub upcoming: Option<Upcoming>,
    /// The command tags of those that it has carried out with itself, until they are sent.
    pub tags_of_repeats: Vec<String>,
    /// Whether `writes` has nothing but locks, which do not depend on the isolation level.
    pub has_only_locked: bool,
    /// What every query of a `REPEATABLE READ` block reads. The first one pins it.
    pinned: Option<QueryScope>,
    /// Whether `pinned` has served only to describe queries. No row has then been read, so the block may still write.
    is_pinned_to_describe: bool,
    pub durable_pin: Option<DeferredPin>,
    source: SourceVariables,
    /// The position that the log had already committed, if the block was found to be a [resend](super::resend). Its
    /// writes are then skipped.
    pub resent: Option<SourcePosition>,
    pub returning: ReturningState,
    /// What the session's variables become when the block ends. `None` if the block has set none.
    restore: Option<SavedVariables>,
    pub savepoints: Vec<NamedSavepoint>,
}

/// `silt.source`, `silt.sequence` and `silt.previous_sequence`, as `SET LOCAL` gave them. A change feed sets them in every
/// transaction, so they are kept here to avoid copying the session's variables each time.
#[derive(Clone, Default, PartialEq)]
struct SourceVariables {
    name: Option<String>,
    sequence: Option<u64>,
    previous: Option<u64>,
}

/// The state of the block when a savepoint was made.
pub(super) struct NamedSavepoint {
    pub name: String,
    pub point: Savepoint,
    pub variables: Arc<SessionVariables>,
    pub settings: BlockSettings,
    /// How many portals the session had opened.
    pub portals_opened: u64,
    /// How many statements of DDL awaited their records.
    pub recorded_ddl: usize,
    pub _memory: HeldMemory,
}

/// The parts of a block that `SET` can change, and that a savepoint must therefore remember.
#[derive(Clone)]
pub(super) struct BlockSettings {
    read_only: Option<bool>,
    source: SourceVariables,
    restore: Option<SavedVariables>,
}

impl BlockSettings {
    pub fn size_bytes(&self) -> usize {
        self.source.name.as_ref().map_or(0, String::len)
    }
}

#[derive(Clone)]
struct SavedVariables {
    on_rollback: Arc<SessionVariables>,
    /// These include the effects of `SET`, but not those of `SET LOCAL`.
    on_commit: Arc<SessionVariables>,
}

impl TransactionBlock {
    pub fn settings(&self) -> BlockSettings {
        BlockSettings { read_only: self.modes.read_only, source: self.source.clone(), restore: self.restore.clone() }
    }

    pub fn restore_settings(&mut self, settings: BlockSettings) {
        self.modes.read_only = settings.read_only;
        self.source = settings.source;
        self.restore = settings.restore;
    }

    /// Call this when the last statement has committed the block, so that its sequence number is not committed again.
    pub fn forget_source(&mut self) {
        self.source = SourceVariables::default();
        self.returning = ReturningState::default();
    }

    /// Whether committing the block would do nothing.
    pub fn is_blank(&self) -> bool {
        self.writes.is_none() && self.source.name.is_none() && self.source.sequence.is_none()
    }
}

impl Session {
    pub(super) fn begin(&mut self, modes: Modes) -> Result<()> {
        if self.block.state == BlockState::Explicit {
            self.client.replies.warning(SqlState::ACTIVE_TRANSACTION, "there is already a transaction in progress");
        }
        self.block.state = BlockState::Explicit;
        self.began_micros();
        self.set_modes(modes)
    }

    fn began_micros(&mut self) -> i64 {
        *self.block.began_micros.get_or_insert_with(|| self.server.transactions.now_micros())
    }

    /// What a statement sees of its session and of its block.
    pub(super) fn statement_settings(&mut self) -> Arc<QuerySettings> {
        let now_micros = Some(self.began_micros());
        let transaction_variables =
            TRANSACTION_VARIABLES.map(|name| (name, self.show(name).unwrap_or_default())).into();
        let receipt = Some(Arc::clone(self.activity.receipt()));
        let mut settings =
            QuerySettings { now_micros, transaction_variables, receipt, ..QuerySettings::clone(&self.variables.query) };
        if self.variables.reads_the_past {
            // Rollups and cached results follow the present.
            settings.reuse_aggregates = silt_scan::fused::Reuse::Off;
        }
        Arc::new(settings)
    }

    /// After an error, an explicit block accepts only the statements that end it or go back to a savepoint.
    pub(super) fn refuse_if_failed(&self, statement: &Statement) -> Result<()> {
        let is_allowed =
            matches!(statement, Statement::Commit | Statement::Rollback | Statement::RollbackTo(_) | Statement::Empty);
        if self.block.state == BlockState::Failed && !is_allowed {
            let message = "current transaction is aborted, commands ignored until end of transaction block";
            return Err(Error::invalid(SqlState::FAILED_TRANSACTION, message));
        }
        Ok(())
    }

    /// Fails unless a rollback would undo all that the statement does, and readies a write to do without a snapshot.
    pub(super) async fn prepare_tentatively(&mut self, statement: &Statement) -> Result<()> {
        match statement {
            Statement::CopyIn(_) | Statement::Write(_) if self.block.writes.is_none() => {
                let writes = self.take_writes()?;
                let is_assumed = self.block.writes.insert(writes).workspace().assume_catalog().await;
                if is_assumed { Ok(()) } else { Err(needs_snapshot()) }
            }
            Statement::CopyIn(_) | Statement::Write(_) | Statement::Begin(_) | Statement::Set { .. } => Ok(()),
            Statement::Commit if self.block.may_commit_tentatively => Ok(()),
            _ => Err(needs_snapshot()),
        }
    }

    pub(super) fn refuse_in_block(&self, what: &str) -> Result<()> {
        if self.block.state != BlockState::Implicit {
            let message = format!("{what} cannot run inside a transaction block");
            return Err(Error::invalid(SqlState::ACTIVE_TRANSACTION, message));
        }
        Ok(())
    }

    pub(super) fn refuse_outside_block(&self, what: &str) -> Result<()> {
        if self.block.state == BlockState::Implicit {
            let message = format!("{what} can only be used in transaction blocks");
            return Err(Error::invalid(SqlState::NO_TRANSACTION, message));
        }
        Ok(())
    }

    pub(super) fn set_modes(&mut self, modes: Modes) -> Result<()> {
        let has_begun = self.block.pinned.is_some() || self.block.writes.is_some();
        let new_level = modes.isolation.filter(|level| *level != self.isolation());
        // A `SERIALIZABLE` block would not have been given its locks.
        let may_change_level = self.block.has_only_locked
            && !self.block.has_queried
            && self.block.savepoints.is_empty()
            && new_level != Some(Isolation::Serializable);
        if has_begun && new_level.is_some() && !may_change_level {
            return Err(Error::invalid(
                SqlState::ACTIVE_TRANSACTION,
                "the isolation level must be set before any query",
            ));
        }
        let may_be_relied_on = has_begun || self.block.has_queried || !self.block.savepoints.is_empty();
        if may_be_relied_on && modes.read_only == Some(false) && self.is_read_only() {
            let message = "transaction read-write mode must be set before any query or savepoint";
            return Err(Error::invalid(SqlState::ACTIVE_TRANSACTION, message));
        }
        if let Some(level) = new_level {
            let is_repeatable = level == Isolation::RepeatableRead;
            self.block.writes = self.block.writes.take().map(|writes| writes.with_repeatable_reads(is_repeatable));
        }
        let old = self.block.modes;
        self.block.modes =
            Modes { isolation: modes.isolation.or(old.isolation), read_only: modes.read_only.or(old.read_only) };
        Ok(())
    }

    fn isolation(&self) -> Isolation {
        self.block.modes.isolation.unwrap_or(self.variables.isolation)
    }

    fn is_read_only(&self) -> bool {
        self.block.modes.read_only.unwrap_or(self.variables.read_only)
    }

    /// Checks that the block may write, and takes its writes so far. Unless the caller commits them, it must put them back,
    /// even if its statement fails.
    pub(super) fn take_writes(&mut self) -> Result<Transaction> {
        if self.variables.reads_the_past {
            return Err(Error::invalid(SqlState::READ_ONLY_TRANSACTION, "cannot write while silt.as_of is set"));
        }
        if self.is_read_only() {
            return Err(Error::invalid(SqlState::READ_ONLY_TRANSACTION, "cannot write in a read-only transaction"));
        }
        if std::mem::take(&mut self.block.is_pinned_to_describe) && self.isolation() == Isolation::RepeatableRead {
            self.block.pinned = None;
            self.block.durable_pin = None;
        }
        // These levels promise that what a query read is still true at the commit, and nothing checks that.
        if self.block.pinned.is_some() || self.isolation() == Isolation::Serializable {
            return Err(self.mixed_read_and_write());
        }
        if self.block.writes.as_ref().is_some_and(|writes| writes.role() != self.role()) {
            return Err(Error::unsupported("a transaction cannot write as more than one role"));
        }
        self.block.has_only_locked = false;
        let mut writes = self.block.writes.take().unwrap_or_else(|| self.begin_writes());
        writes.note_arrival(self.client.arrival());
        writes.note_upcoming(self.block.upcoming.take());
        Ok(writes)
    }

    /// Chooses whether the commit may wait for others to join its group. That delay would slow down a client that writes
    /// back to back, so only one that pauses between transactions gets it.
    fn begin_writes(&mut self) -> Transaction {
        let pause = std::mem::replace(&mut self.last_began_writing, Instant::now()).elapsed();
        self.begin_transaction(if pause > COMMIT_DELAY_AFTER { CommitDelay::On } else { CommitDelay::Off })
            .with_current_values(self.current_values.clone())
            .with_repeatable_reads(self.isolation() == Isolation::RepeatableRead)
    }

    fn mixed_read_and_write(&self) -> Error {
        let level = self.isolation().name().to_uppercase();
        Error::unsupported(format!("a {level} transaction cannot both read and write; use READ COMMITTED"))
    }

    /// A query that is to be described, and not run.
    pub(super) async fn request_to_describe(&mut self, sql: impl Into<Sql>, declared: &[Parameter]) -> Result<Query> {
        let has_read = self.block.pinned.is_some() && !self.block.is_pinned_to_describe;
        let query = self.query_request(sql, declared).await?;
        self.block.is_pinned_to_describe = !has_read;
        Ok(query)
    }

    /// What a query in this block reads, or `None` for a fresh snapshot.
    pub(super) async fn scope(&mut self, sql: &Sql) -> Result<Option<QueryScope>> {
        self.block.has_queried = true;
        // A later write must not go back to a snapshot from before this query's.
        self.block.writes.iter_mut().for_each(|writes| writes.workspace().expire_snapshot());
        if self.variables.reads_the_past {
            return Box::pin(self.past_scope()).await.map(Some);
        }
        self.chosen_checkpoint = None;
        self.block.is_pinned_to_describe = false;
        let is_repeatable = self.isolation() != Isolation::ReadCommitted;
        // Writes that have come to nothing have still chosen the block's snapshot.
        if let Some(writes) = self.block.writes.as_ref().filter(|writes| writes.is_empty())
            && self.block.has_run_write
            && self.block.pinned.is_none()
        {
            self.block.pinned = writes.repeated_snapshot().map(QueryScope::at);
        }
        // A query under a `LOCK` must notice if the name has gone to another table, since it may be back by the commit.
        match self.block.writes.as_mut().filter(|writes| !writes.is_empty() || writes.has_locks() && !is_repeatable) {
            Some(_) if is_repeatable => Err(self.mixed_read_and_write()),
            Some(writes) => {
                let _permit;
                let statement = match sql {
                    #[expect(clippy::disallowed_methods, reason = "the text is the client's own")]
                    Sql::Text(text) => {
                        _permit = self.client.watch(self.server.engine.admit(self.variables.query.role, text)).await?;
                        &silt_query::parse(text)?
                    }
                    Sql::Parsed(statement) | Sql::Within(statement, _) => &**statement,
                };
                let scope = self.client.watch(silt_statements::scope(writes, statement, &self.variables.query)).await?;
                if silt_statements::shows_lasting_changes(writes, statement, &scope)
                    && self.hides_own_writes().await?
                    && let Some(writes) = &mut self.block.writes
                {
                    return self
                        .client
                        .watch(silt_statements::scope_of_resend(writes, statement, &self.variables.query))
                        .await
                        .map(Some);
                }
                Ok(Some(scope))
            }
            None => {
                if is_repeatable && self.block.pinned.is_none() {
                    self.pin().await?;
                }
                if let Some((writes, pinned)) = self.block.writes.as_ref().zip(self.block.pinned.as_ref()) {
                    writes.check_locks_in(&pinned.catalog)?;
                }
                Ok(self.block.pinned.clone())
            }
        }
    }

    async fn pin(&mut self) -> Result<()> {
        let (snapshot, durable_pin) = self.client.watch(self.server.engine.reader().durable_snapshot()).await?;
        self.block.pinned = Some(QueryScope::at(snapshot));
        self.block.durable_pin = Some(durable_pin);
        Ok(())
    }

    /// Chooses the snapshot of a block that repeats its reads, for a statement that neither queries nor writes. A block that
    /// may still write takes it as a writer, since its queries can use that one too.
    pub(super) async fn choose_snapshot(&mut self) -> Result<()> {
        let has_read = self.block.pinned.is_some() && !self.block.is_pinned_to_describe;
        if self.isolation() == Isolation::ReadCommitted || has_read || self.block.has_run_write {
            return Ok(());
        }
        if self.is_read_only() || self.isolation() == Isolation::Serializable {
            self.block.is_pinned_to_describe = false;
            return self.pin().await;
        }
        let mut writes = self.take_writes()?;
        self.block.has_run_write = true;
        let chosen = self.client.watch(writes.catalog()).await;
        self.block.writes = Some(writes);
        chosen.map(drop)
    }

    /// The block's place in its source's stream, if it has one.
    pub(super) fn source(&self) -> Result<Option<SourcePosition>> {
        if self.block.source == SourceVariables::default() {
            return Ok(None);
        }
        let SourceVariables { name: local, sequence, previous } = self.block.source.clone();
        let name =
            local.or_else(|| self.variables.get("silt.source").ok().map(str::to_owned)).filter(|name| !name.is_empty());
        match name.zip(sequence) {
            Some((name, sequence)) => Ok(Some(SourcePosition { name, sequence, previous })),
            None => {
                Err(Error::invalid(SqlState::INVALID_PARAMETER, "silt.source and silt.sequence must be set together"))
            }
        }
    }

    pub(super) fn rollback(&mut self) {
        self.end(false);
    }

    /// Called after an error. An explicit block then refuses everything until the client ends it or goes back to a savepoint.
    pub(super) fn abort(&mut self) {
        let is_explicit = self.block.state != BlockState::Implicit;
        if self.block.savepoints.is_empty() {
            self.rollback();
        }
        if is_explicit {
            self.block.state = BlockState::Failed;
        }
    }

    pub(super) fn end(&mut self, committed: bool) {
        self.portals.clear();
        // A commit has recorded its DDL already.
        self.activity.undo_ddl(0);
        if let Some(restore) = std::mem::take(&mut self.block).restore {
            self.variables = if committed { restore.on_commit } else { restore.on_rollback };
        }
    }

    /// Sets a variable. A `value` of `None` resets it to what the session started with.
    pub(super) fn set(&mut self, name: &str, value: Option<&str>, is_local: bool) -> Result<()> {
        let number = |least: u64| {
            let parse = |value: &str| value.parse().ok().filter(|number| (least..=i64::MAX as u64).contains(number));
            value.map(|value| parse(value).ok_or_else(|| variables::invalid(name, value))).transpose()
        };
        match (name, value) {
            ("silt.source", Some(source)) if source.len() > FREE_BYTES => {
                return Err(Error::invalid(SqlState::LIMIT_EXCEEDED, "the name of the source is too long"));
            }
            ("silt.source", _) if is_local => self.block.source.name = value.map(str::to_owned),
            // If it outlived its transaction, every later one would be taken for a resend, and dropped.
            ("silt.sequence" | "silt.previous_sequence", Some(_)) if !is_local => {
                return Err(Error::invalid(
                    SqlState::INVALID_PARAMETER,
                    format!("{name} can only be set by SET LOCAL"),
                ));
            }
            ("silt.sequence", _) => self.block.source.sequence = number(1)?,
            ("silt.previous_sequence", _) => self.block.source.previous = number(0)?,
            ("transaction_isolation", Some(value)) => {
                self.set_modes(Modes { isolation: Some(variables::isolation(name, value)?), read_only: None })?;
            }
            ("transaction_read_only", Some(value)) => {
                self.set_modes(Modes { isolation: None, read_only: Some(variables::boolean(name, value)?) })?;
            }
            _ => {
                let first = Arc::clone(&self.initial_variables);
                let value = value.unwrap_or_else(|| first.get(name).unwrap_or_default());
                self.change_variables(is_local, |values| values.with(name, value))?;
                if name == "silt.source" {
                    self.block.source.name = None;
                }
            }
        }
        Ok(())
    }

    pub(super) fn change_variables(
        &mut self,
        is_local: bool,
        change: impl Fn(&SessionVariables) -> Result<Arc<SessionVariables>>,
    ) -> Result<()> {
        // New defaults are for later blocks.
        self.block.modes = Modes { isolation: Some(self.isolation()), read_only: Some(self.is_read_only()) };
        let before =
            || SavedVariables { on_rollback: Arc::clone(&self.variables), on_commit: Arc::clone(&self.variables) };
        let restore = self.block.restore.get_or_insert_with(before);
        if !is_local {
            restore.on_commit = change(&restore.on_commit)?;
        }
        let changed = change(&self.variables)?;
        let bytes = VARIABLES_COPIES * changed.size_bytes();
        if bytes > self.variables_memory.0.max(FREE_BYTES) {
            self.variables_memory = (bytes, self.client.budgets.for_lasting(bytes)?);
        }
        self.variables = changed;
        Ok(())
    }

    pub(super) fn show(&self, name: &str) -> Result<String> {
        let number = |number: Option<u64>| number.map(|number| number.to_string()).unwrap_or_default();
        let on_off = |on| if on { "on" } else { "off" }.to_owned();
        Ok(match (name, &self.block.source.name) {
            ("silt.source", Some(source)) => source.clone(),
            ("silt.sequence", _) => number(self.block.source.sequence),
            ("silt.previous_sequence", _) => number(self.block.source.previous),
            ("transaction_isolation", _) => self.isolation().name().to_owned(),
            ("transaction_read_only", _) => on_off(self.is_read_only()),
            ("role" | "session_authorization" | "is_superuser", _) => {
                let settings = self.variables.query.with_roles_in(&self.server.engine.log().latest().catalog.access);
                settings.variable(name).unwrap_or_default().to_owned()
            }
            _ => self.variables.get(name)?.to_owned(),
        })
    }
}
