//! One run of a source's task: its claim, its position, and the checks that copying and following share.

use std::sync::Arc;

use silt_core::access::RoleId;
use silt_core::catalog::{DatabaseSource, TaskClaim};
use silt_core::error::SqlState;
use silt_core::{Error, Result};
use silt_log::ddl::SourceDdl;
use silt_log::{CommitDelay, Ddl, LogClient, SourcePosition};
use silt_txn::{Transaction, TransactionManager};

use crate::connection::OriginConnection;
use crate::inspect;

pub(crate) struct SourceRun {
    pub manager: TransactionManager,
    pub claim: TaskClaim,
    /// As the catalog has it. Only this run can change it, other than by ending the run.
    pub source: DatabaseSource,
    /// Silt has every transaction that PostgreSQL committed before this.
    pub position: u64,
}

/// An error that stops the source for good.
pub(crate) fn cannot_follow(why: impl ToString) -> Error {
    Error::invalid(SqlState::DATA_EXCEPTION, why)
}

impl SourceRun {
    pub fn log(&self) -> &LogClient {
        self.manager.resources().engine.log()
    }

    pub fn begin(&self) -> Transaction {
        let mut transaction = self.manager.begin(RoleId::ADMIN, CommitDelay::Off).with_claim(self.claim);
        transaction.workspace().begin_statement(&[], &Arc::default());
        transaction
    }

    pub async fn commit(&mut self, mut transaction: Transaction, position: u64) -> Result<()> {
        let name = self.source.position_name();
        transaction.set_source(SourcePosition { name, sequence: position, previous: Some(self.position) });
        transaction.commit().await?;
        self.position = position;
        Ok(())
    }

    pub async fn define(&self, ddl: SourceDdl) -> Result<()> {
        let mut transaction = self.begin();
        transaction.workspace().push_ddl(Ddl::Source(ddl)).await?;
        transaction.commit().await
    }

    /// Shows this in `silt.sources`.
    pub async fn report(&mut self, error: Option<String>, has_failed: bool) -> Result<()> {
        if self.source.error != error || has_failed {
            self.define(SourceDdl::Report { task: self.claim.task, error: error.clone(), has_failed }).await?;
            self.source.error = error;
        }
        Ok(())
    }

    /// Connects to a server that is still the one of `CREATE SOURCE`, and that Silt can still do no harm.
    pub async fn connect(&self) -> Result<OriginConnection> {
        let known = &self.source.origin;
        let mut origin = OriginConnection::for_replication(&known.url).await?;
        let history = inspect::history(&mut origin).await?;
        if history != known.history {
            return Err(cannot_follow(format!("the server was {}, and is now {history}", known.history)));
        }
        self.check_harmless(&mut origin).await.map(|()| origin)
    }

    /// The source waits, unconnected, until the server's settings are put right.
    pub async fn check_harmless(&self, origin: &mut OriginConnection) -> Result<()> {
        let dangers = inspect::dangers(origin, self.source.origin.allows_unlimited_wal).await?;
        if dangers.is_empty() { Ok(()) } else { Err(Error::retry(dangers.join("; "))) }
    }

    pub async fn check_tables(&self, origin: &mut OriginConnection) -> Result<()> {
        let tables = &self.source.origin.tables;
        let found = inspect::describe(origin, &Vec::from_iter(tables.iter().map(|table| table.oid))).await?;
        let change = tables.iter().find_map(|table| inspect::change_in(table, found.get(&table.oid)));
        change.map_or(Ok(()), |change| Err(cannot_follow(change)))
    }

    /// Each run that copies makes a slot of its own, so that a run which was paused cannot remove a later one's.
    pub fn own_slot(&self) -> String {
        format!("{}_{}", self.source.origin.publication, self.claim.generation)
    }

    /// Ends the connections of earlier runs, and drops their slots, except the one to `keep`.
    pub async fn clear_earlier_runs(&self, origin: &mut OriginConnection, keep: &str) -> Result<()> {
        let earlier = format!(
            "FROM pg_replication_slots WHERE substring(slot_name FROM '^{}_([0-9]+)$')::numeric < {}",
            self.source.origin.publication, self.claim.generation
        );
        origin.execute(&format!("SELECT pg_terminate_backend(active_pid, 5000) {earlier} AND active")).await?;
        origin.execute(&format!("SELECT pg_drop_replication_slot(slot_name) {earlier} AND slot_name <> '{keep}'")).await
    }
}
