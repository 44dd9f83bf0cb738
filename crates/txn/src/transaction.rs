//! The typed API of a transaction, which needs no SQL text.
//!
//! Each call that writes is one statement: it sees the calls before it, and after an error the transaction must be
//! dropped or rolled back to a savepoint.

use std::sync::Arc;

use datafusion::arrow::array::RecordBatch;
use silt_core::access::{Login, RoleId, stored_source_name};
use silt_core::catalog::{Catalog, TaskClaim};
use silt_core::{Error, RelationName, Result, Value};
use silt_log::{CommitDelay, SourcePosition};
use silt_scan::reader::ReadSnapshot;

use crate::commit::{CommitEnding, OptimisticCommit};
use crate::counters::CurrentValues;
use crate::in_flight::EffectInFlight;
use crate::pipeline::{Arrival, Upcoming};
use crate::resources::Resources;
use crate::table_writer::{TableWriter, WriteMode};
use crate::workspace::Workspace;
use crate::write_set::Savepoint;

/// Dropping it rolls it back.
pub struct Transaction {
    workspace: Workspace,
    source: Option<SourcePosition>,
    error_if_resent: Option<Error>,
    commit_delay: CommitDelay,
}

impl Transaction {
    pub fn new(resources: Arc<Resources>, role: RoleId, commit_delay: CommitDelay) -> Self {
        Self { workspace: Workspace::new(resources, role), source: None, error_if_resent: None, commit_delay }
    }

    /// Makes it note the values that it takes from sequences in those of its session.
    pub fn with_current_values(mut self, values: CurrentValues) -> Self {
        self.workspace.current_values = Some(values);
        self
    }

    /// Makes it fail unless this login may act as its role, at each statement and at the commit.
    pub fn with_login(mut self, login: Login) -> Self {
        self.workspace.login = Some(login).filter(|login| !login.is_simply(self.role()));
        self
    }

    /// Makes its commit fail unless this is still the latest run of its task.
    pub fn with_claim(mut self, claim: TaskClaim) -> Self {
        self.workspace.claim = Some(claim);
        self
    }

    /// Makes all its statements read the rows that there were at the first, as under `REPEATABLE READ`.
    pub fn with_repeatable_reads(mut self, is_on: bool) -> Self {
        self.workspace.set_repeatable_reads(is_on);
        self
    }

    /// The snapshot that its statements have read, if it has repeatable reads.
    pub fn repeated_snapshot(&self) -> Option<ReadSnapshot> {
        self.workspace.repeated_snapshot().cloned()
    }

    /// Leaves the choice of that snapshot to the next statement. No rows may have been read from it.
    pub fn forget_repeated_snapshot(&mut self) {
        self.workspace.forget_repeated_snapshot();
    }

    /// Tells where the next statement lies in its client's input, so that it may need no snapshot of its own.
    pub fn note_arrival(&mut self, arrival: Arrival) {
        self.workspace.arrival = Some(arrival);
    }

    /// Tells with which parameters the next statement is going to be run again.
    pub fn note_upcoming(&mut self, upcoming: Option<Upcoming>) {
        self.workspace.upcoming = upcoming;
    }

    /// Whether a statement that arrived so has no need of [`Self::note_upcoming`], because an earlier run of it was told.
    pub fn knows_upcoming(&self, statement: &str, arrival: Arrival) -> bool {
        self.workspace.knows_upcoming(statement, arrival)
    }

    /// The role whose rights it has.
    pub fn role(&self) -> RoleId {
        self.workspace.role()
    }

    /// Whether it has nothing to write so far.
    pub fn is_empty(&self) -> bool {
        self.workspace.writes().is_empty()
    }

    /// The latest catalog, with this transaction's own DDL on top.
    pub async fn catalog(&mut self) -> Result<Arc<Catalog>> {
        self.workspace.refresh().await
    }

    /// Writes rows that have one value for each of `columns`, in that column's type. Returns the number of rows.
    pub async fn write_rows(
        &mut self,
        table: impl Into<RelationName>,
        mode: WriteMode,
        columns: &[&str],
        rows: &[impl AsRef<[Value]>],
    ) -> Result<u64> {
        let mut writer = TableWriter::begin(&mut self.workspace, &table.into(), mode, columns).await?;
        for row in rows {
            writer.write_row(row.as_ref()).await?;
        }
        writer.finish().await
    }

    /// Writes an Arrow batch, whose fields name the columns. Values are converted by SQL's assignment casts, in UTC.
    /// Returns the number of rows.
    pub async fn write_batch(
        &mut self,
        table: impl Into<RelationName>,
        mode: WriteMode,
        batch: &RecordBatch,
    ) -> Result<u64> {
        let columns: Vec<_> = batch.schema_ref().fields().iter().map(|field| field.name().as_str()).collect();
        let mut writer = TableWriter::begin(&mut self.workspace, &table.into(), mode, &columns).await?;
        writer.write_batch(batch).await?;
        writer.finish().await
    }

    /// Gives the transaction its position in a source's stream. That makes the commit idempotent: if the log has already
    /// committed this position, it acknowledges the transaction and writes nothing. Each role has its own sources.
    pub fn set_source(&mut self, source: SourcePosition) {
        self.workspace.in_flight.note_number();
        self.source = Some(SourcePosition { name: stored_source_name(self.role(), source.name), ..source });
    }

    /// Makes the commit fail with this error, and not succeed, if the log has already committed its position.
    pub fn fail_if_resent(&mut self, error: Error) {
        self.error_if_resent = Some(error);
    }

    /// Whether its commit depends on some table not having been written.
    pub fn has_locks(&self) -> bool {
        !self.workspace.writes().table_reads().is_empty()
    }

    /// Fails unless each table that it has locked has the same name and definition in this catalog. It must have no DDL of its own.
    pub fn check_locks_in(&self, catalog: &Catalog) -> Result<()> {
        let mut premises = self.workspace.writes().premises_after(0);
        if self.has_locks() { premises.try_for_each(|premise| premise.check(catalog)) } else { Ok(()) }
    }

    pub fn savepoint(&mut self) -> Savepoint {
        self.workspace.writes_mut().savepoint()
    }

    /// Forgets whatever came after the savepoint, even half a statement.
    pub fn roll_back_to(&mut self, savepoint: Savepoint) {
        self.workspace.roll_back_to(savepoint);
    }

    /// Whoever may interrupt its commit, or its last statement, must go by this.
    pub fn in_flight(&self) -> EffectInFlight {
        self.workspace.in_flight.clone()
    }

    pub async fn commit(self) -> Result<()> {
        let (mut workspace, mut commit) = self.begin_commit();
        match commit.attempt(&mut workspace).await? {
            CommitEnding::Committed { .. } => Ok(()),
            CommitEnding::StartOver => Err(Error::internal("only a lone statement starts over")),
        }
    }

    pub fn workspace(&mut self) -> &mut Workspace {
        &mut self.workspace
    }

    pub fn begin_commit(mut self) -> (Workspace, OptimisticCommit) {
        // The commit compares what was read with what is there now.
        self.workspace.stop_repeating_reads();
        let mut commit = OptimisticCommit::new(&self.workspace, self.source, self.commit_delay);
        commit.error_if_resent = self.error_if_resent;
        (self.workspace, commit)
    }
}
