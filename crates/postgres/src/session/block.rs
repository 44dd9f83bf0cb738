//! The transaction that a session is in.
//!
//! There always is one. Outside `BEGIN` it is implicit, and ends with the client's string of statements or its `Sync`.
//!
//! ```text
//! Implicit ── BEGIN ──▶ Explicit ── an error ──▶ Failed
//!    ▲                     │                       │
//!    └─ COMMIT, ROLLBACK ──┴───────────────────────┘
//! ```
//!
//! Writes wait in the write set until the commit, so rolling back is forgetting them.

use std::sync::Arc;
use std::time::Duration;

use silt_core::error::SqlState;
use silt_core::{Error, Result};
use silt_log::{CommitDelay, SourcePosition};
use silt_query::QueryScope;
use silt_scan::reader::DeferredPin;
use silt_txn::Transaction;
use tokio::time::Instant;

use super::Session;
use super::savepoints::NamedSavepoint;
use super::statement::{Isolation, Modes};
use super::variables::{self, SessionVariables};

/// A session that pauses this long between transactions will not notice the commit delay, which is far shorter.
const COMMIT_DELAY_AFTER: Duration = Duration::from_millis(50);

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
    pub writes: Option<Transaction>,
    /// What every query of a `REPEATABLE READ` block reads. The first one pins it.
    pinned: Option<QueryScope>,
    pub durable_pin: Option<DeferredPin>,
    // These three are set in every transaction of a feed, so they bypass the session's variables.
    source: Option<String>,
    sequence: Option<u64>,
    previous_sequence: Option<u64>,
    /// Its writes are being skipped, because it was found to be a [resend](super::resend) of this.
    pub resent: Option<SourcePosition>,
    /// The session's variables, if it has set any.
    restore: Option<SavedVariables>,
    pub savepoints: Vec<NamedSavepoint>,
}

/// What `SET` has done to a block.
#[derive(Clone)]
pub(super) struct BlockSettings {
    read_only: Option<bool>,
    source: (Option<String>, Option<u64>, Option<u64>),
    restore: Option<SavedVariables>,
}

#[derive(Clone)]
struct SavedVariables {
    on_rollback: Arc<SessionVariables>,
    /// Without the effects of `SET LOCAL`.
    on_commit: Arc<SessionVariables>,
}

impl TransactionBlock {
    pub fn settings(&self) -> BlockSettings {
        let source = (self.source.clone(), self.sequence, self.previous_sequence);
        BlockSettings { read_only: self.modes.read_only, source, restore: self.restore.clone() }
    }

    pub fn restore_settings(&mut self, BlockSettings { read_only, source, restore }: BlockSettings) {
        self.modes.read_only = read_only;
        self.restore = restore;
        (self.source, self.sequence, self.previous_sequence) = source;
    }

    /// Its last statement has committed it.
    pub fn forget_source(&mut self) {
        (self.source, self.sequence, self.previous_sequence) = (None, None, None);
    }

    /// Whether committing it would do nothing.
    pub fn is_blank(&self) -> bool {
        self.writes.is_none() && self.source.is_none() && self.sequence.is_none()
    }
}

impl Session {
    pub(super) fn begin(&mut self, modes: Modes) -> Result<()> {
        if self.block.state == BlockState::Explicit {
            self.client.replies.warning(SqlState::ACTIVE_TRANSACTION, "there is already a transaction in progress");
        }
        self.block.state = BlockState::Explicit;
        self.set_modes(modes)
    }

    pub(super) fn set_modes(&mut self, modes: Modes) -> Result<()> {
        let has_begun = self.block.pinned.is_some() || self.block.writes.is_some();
        if has_begun && modes.isolation.is_some_and(|level| level != self.isolation()) {
            return Err(Error::invalid(
                SqlState::ACTIVE_TRANSACTION,
                "the isolation level must be set before any query",
            ));
        }
        let old = self.block.modes;
        self.block.modes =
            Modes { isolation: modes.isolation.or(old.isolation), read_only: modes.read_only.or(old.read_only) };
        Ok(())
    }

    fn isolation(&self) -> Isolation {
        self.block.modes.isolation.unwrap_or(self.values.isolation)
    }

    fn is_read_only(&self) -> bool {
        self.block.modes.read_only.unwrap_or(self.values.read_only)
    }

    /// Makes sure that the block may write, and takes its writes so far. Put them back even if the statement fails.
    pub(super) fn take_writes(&mut self) -> Result<Transaction> {
        if self.is_read_only() {
            return Err(Error::invalid(SqlState::READ_ONLY_TRANSACTION, "cannot write in a read-only transaction"));
        }
        // Nothing checks at the commit that what it read is still true, which these levels promise.
        if self.block.pinned.is_some() || self.isolation() == Isolation::Serializable {
            return Err(self.mixed());
        }
        Ok(self.block.writes.take().unwrap_or_else(|| self.begin_writes()))
    }

    /// A client that writes back to back is held up by every millisecond. One that pauses in between is not.
    fn begin_writes(&mut self) -> Transaction {
        let pause = std::mem::replace(&mut self.last_began_writing, Instant::now()).elapsed();
        self.server.transactions.begin(if pause > COMMIT_DELAY_AFTER { CommitDelay::On } else { CommitDelay::Off })
    }

    fn mixed(&self) -> Error {
        let level = self.isolation().name().to_uppercase();
        Error::unsupported(format!("a {level} transaction cannot both read and write; use READ COMMITTED"))
    }

    /// What a query in this block reads, or `None` for a fresh snapshot.
    pub(super) async fn scope(&mut self, sql: &str) -> Result<Option<QueryScope>> {
        let repeats = self.isolation() != Isolation::ReadCommitted;
        match self.block.writes.as_mut().filter(|writes| !writes.is_empty()) {
            Some(_) if repeats => Err(self.mixed()),
            Some(writes) => self.client.watch(writes.scope(&silt_query::parse(sql)?)).await.map(Some),
            None if repeats && self.block.pinned.is_none() => {
                let (snapshot, durable_pin) = self.client.watch(self.server.engine.reader().durable_snapshot()).await?;
                (self.block.pinned, self.block.durable_pin) = (Some(QueryScope::at(snapshot)), Some(durable_pin));
                Ok(self.block.pinned.clone())
            }
            None => Ok(self.block.pinned.clone()),
        }
    }

    /// The block's place in its source's stream, if it has one.
    pub(super) fn source(&self) -> Result<Option<SourcePosition>> {
        let local = self.block.source.clone();
        let sequence = self.block.sequence;
        let previous = self.block.previous_sequence;
        if (&local, sequence, previous) == (&None, None, None) {
            return Ok(None);
        }
        let name =
            local.or_else(|| self.values.get("silt.source").ok().map(str::to_owned)).filter(|name| !name.is_empty());
        match name.zip(sequence) {
            Some((name, sequence)) => Ok(Some(SourcePosition { name, sequence, previous })),
            None => {
                Err(Error::invalid(SqlState::INVALID_PARAMETER, "silt.source and silt.sequence must be set together"))
            }
        }
    }

    /// Ends the block, even if it fails. Nothing interrupts the commit, because only the log can say how it ended.
    pub(super) async fn commit(&mut self) -> Result<()> {
        let committed = Box::pin(self.commit_writes()).await;
        self.end(committed.is_ok());
        committed
    }

    async fn commit_writes(&mut self) -> Result<()> {
        match self.source()? {
            source if self.block.resent.is_some() => {
                // Under another number, the writes that were skipped would be acknowledged and lost.
                let changed = "silt.source and silt.sequence were changed after the transaction was taken for a resend";
                (source == self.block.resent)
                    .then_some(())
                    .ok_or_else(|| Error::invalid(SqlState::INVALID_PARAMETER, changed))
            }
            // Even with nothing to write, it uses up its sequence number.
            Some(source) => {
                let mut writes = self.take_writes()?;
                writes.set_source(source);
                match writes.commit().await {
                    // The first sending may have landed while this one was repairing a conflict.
                    Err(error) => self.excuse(error).await,
                    committed => committed,
                }
            }
            None => match self.block.writes.take() {
                Some(writes) => writes.commit().await,
                None => Ok(()),
            },
        }
    }

    pub(super) fn rollback(&mut self) {
        self.end(false);
    }

    /// After an error. An explicit block then refuses everything until the client ends it, or goes back to a savepoint.
    pub(super) fn abort(&mut self) {
        let is_explicit = self.block.state != BlockState::Implicit;
        if self.block.savepoints.is_empty() {
            self.rollback();
        }
        if is_explicit {
            self.block.state = BlockState::Failed;
        }
    }

    fn end(&mut self, committed: bool) {
        self.portals.clear();
        if let Some(restore) = std::mem::take(&mut self.block).restore {
            self.values = if committed { restore.on_commit } else { restore.on_rollback };
        }
    }

    /// `None` is the value that the session started with.
    pub(super) fn set(&mut self, name: &str, value: Option<&str>, is_local: bool) -> Result<()> {
        let number = |least: u64| {
            let parse = |value: &str| value.parse().ok().filter(|number| (least..=i64::MAX as u64).contains(number));
            value.map(|value| parse(value).ok_or_else(|| variables::invalid(name, value))).transpose()
        };
        match (name, value) {
            ("silt.source", _) if is_local => self.block.source = value.map(str::to_owned),
            // If it outlived its transaction, every later one would be taken for a resend, and dropped.
            ("silt.sequence" | "silt.previous_sequence", Some(_)) if !is_local => {
                return Err(Error::invalid(
                    SqlState::INVALID_PARAMETER,
                    format!("{name} can only be set by SET LOCAL"),
                ));
            }
            ("silt.sequence", _) => self.block.sequence = number(1)?,
            ("silt.previous_sequence", _) => self.block.previous_sequence = number(0)?,
            ("transaction_isolation", Some(value)) => {
                self.set_modes(Modes { isolation: Some(variables::isolation(name, value)?), read_only: None })?;
            }
            ("transaction_read_only", Some(value)) => {
                self.block.modes.read_only = Some(variables::boolean(name, value)?)
            }
            _ => {
                let first = Arc::clone(&self.first_values);
                let value = value.unwrap_or_else(|| first.get(name).unwrap_or_default());
                self.change_values(is_local, |values| values.with(name, value))?;
            }
        }
        Ok(())
    }

    pub(super) fn change_values(
        &mut self,
        is_local: bool,
        change: impl Fn(&SessionVariables) -> Result<Arc<SessionVariables>>,
    ) -> Result<()> {
        let before = || SavedVariables { on_rollback: Arc::clone(&self.values), on_commit: Arc::clone(&self.values) };
        let restore = self.block.restore.get_or_insert_with(before);
        if !is_local {
            restore.on_commit = change(&restore.on_commit)?;
        }
        self.values = change(&self.values)?;
        Ok(())
    }

    pub(super) fn show(&self, name: &str) -> Result<String> {
        let number = |number: Option<u64>| number.map(|number| number.to_string()).unwrap_or_default();
        let on_off = |on| if on { "on" } else { "off" }.to_owned();
        Ok(match (name, &self.block.source) {
            ("silt.source", Some(source)) => source.clone(),
            ("silt.sequence", _) => number(self.block.sequence),
            ("silt.previous_sequence", _) => number(self.block.previous_sequence),
            ("transaction_isolation", _) => self.isolation().name().to_owned(),
            ("transaction_read_only", _) => on_off(self.is_read_only()),
            _ => self.values.get(name)?.to_owned(),
        })
    }
}
