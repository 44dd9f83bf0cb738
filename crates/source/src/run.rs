//! One run of a source's task: its claim, its position, and how it commits.

use std::sync::Arc;
use std::time::Duration;

use silt_core::access::RoleId;
use silt_core::catalog::{DatabaseSource, SourceKind, SourceState, Table, TaskClaim};
use silt_core::error::{ErrorKind, SqlState};
use silt_core::{Error, Result, TableId, UnixMillis};
use silt_log::ddl::{SourceDdl, SourceEvent};
use silt_log::{Alteration, CommitDelay, Ddl, MirrorProgress, SourcePosition};
use silt_txn::Transaction;
use silt_txn::workspace::Workspace;

use crate::address::OriginAddress;
use crate::doubts::SurvivingRows;
use crate::node::SourceNode;
use crate::postgres::connection::{OriginConnection, position_text};
use crate::postgres::inspect;
use crate::postgres::slot::RunSlots;

pub(crate) const RESEND_PAUSE: Duration = Duration::from_millis(500);
const MAX_RESENDS: u32 = 1200;

#[derive(Clone)]
pub(crate) struct SourceRun {
    pub node: Arc<SourceNode>,
    pub claim: TaskClaim,
    /// As the catalog has it, or will after the open transaction. Only this run can change it, other than by ending the run.
    pub source: Arc<DatabaseSource>,
    /// Silt has every transaction that PostgreSQL committed before this.
    pub position: u64,
    /// Whether a shard has turned out too large for one commit, so that its next copy must be made in pieces.
    pub needs_pieces: bool,
    /// What reading ahead has proved of new partitions.
    pub surviving_rows: SurvivingRows,
    /// The numbers by which the server can later show that it has the history that was followed. They are committed with each position.
    pub witness: Vec<(String, u64)>,
}

/// Tables that need a new copy, by their places among the source's.
pub(crate) struct StaleTables {
    pub places: Vec<usize>,
    pub why: String,
}

/// Why a source cannot simply go on.
pub(crate) enum SourceSetback {
    Stale(StaleTables),
    Error(Error),
}

impl From<Error> for SourceSetback {
    fn from(error: Error) -> Self {
        Self::Error(error)
    }
}

/// An error that stops the source until it is altered.
pub(crate) fn cannot_follow(why: impl ToString) -> Error {
    Error::invalid(SqlState::DATA_EXCEPTION, why)
}

/// Whether another run would only meet the same error. A lost claim, and a node that is short of room, may pass.
pub(crate) fn is_lasting(error: &Error) -> bool {
    let passing = |code: SqlState| matches!(&code.0[..2], b"53" | b"55" | b"57" | b"58");
    matches!(error.kind, ErrorKind::Invalid(code) if !passing(code))
}

pub(crate) async fn table_in(workspace: &mut Workspace, id: TableId) -> Result<Arc<Table>> {
    workspace.catalog().await?.tables.get(&id).cloned().ok_or_else(|| Error::retry("the source has been altered"))
}

impl SourceRun {
    /// Its catalog is the one that the node knows, which saves a round trip. The log refuses rows of a schema that is out of date.
    pub async fn begin(&self) -> Result<Transaction> {
        let mut transaction = self.node.manager.begin(RoleId::ADMIN, CommitDelay::Off).with_claim(self.claim);
        let workspace = transaction.workspace();
        workspace.move_to(self.node.log().latest()).await?;
        workspace.begin_statement(&[], &Arc::default());
        Ok(transaction)
    }

    pub fn set_position(&self, transaction: &mut Transaction, position: u64) {
        if position > self.position {
            let name = self.source.position_name();
            transaction.set_source(SourcePosition { name, sequence: position, previous: Some(self.position) });
            transaction.workspace().offsets.extend_from_slice(&self.witness);
        }
    }

    /// That of the committed position. No commit may be in flight.
    pub async fn committed_witness(&self) -> Result<Vec<(String, u64)>> {
        self.node.log().offsets(self.claim.task).await
    }

    pub async fn add_event(&self, transaction: &mut Transaction, event: SourceEvent) -> Result<()> {
        transaction.workspace().push_ddl(Ddl::Source(SourceDdl::Note(self.claim.task, event))).await.map(drop)
    }

    pub async fn alter(
        &self,
        transaction: &mut Transaction,
        table: TableId,
        alterations: Vec<Alteration>,
    ) -> Result<()> {
        if alterations.is_empty() {
            return Ok(());
        }
        let name = table_in(transaction.workspace(), table).await?.name.clone();
        let place = format!("following a change to the columns of {name}");
        let altered =
            (self.node.rules.alter_table)(transaction, Ddl::AlterTable { name, if_exists: false, alterations }).await;
        altered.map(drop).map_err(|error| error.context(place))
    }

    /// Commits a transaction that has DDL, and waits until this node's catalog shows it.
    pub async fn commit_ddl(&mut self, mut transaction: Transaction, position: u64) -> Result<()> {
        self.set_position(&mut transaction, position);
        transaction.commit().await?;
        self.position = position;
        self.reread().await
    }

    /// Forgets whatever a transaction that was not committed has done to `source`.
    pub async fn reread(&mut self) -> Result<()> {
        let catalog = self.node.log().snapshot().await?.catalog;
        catalog.tasks.check(self.claim)?;
        self.source = catalog.sources.by_task[&self.claim.task].clone();
        Ok(())
    }

    pub async fn note(&mut self, event: SourceEvent) -> Result<()> {
        let mut transaction = self.begin().await?;
        self.add_event(&mut transaction, event).await?;
        self.commit_ddl(transaction, self.position).await
    }

    /// Shows this in `silt.sources`. It may be called while another transaction is open.
    pub async fn report(&mut self, state: SourceState, error: Option<String>) -> Result<()> {
        let is_held_up = error.is_some() || state != SourceState::Running;
        let current_at = self.progress(|progress| progress.current_at).filter(|_| is_held_up);
        if self.source.state == state
            && self.source.error == error
            && self.source.current_at.is_some() == current_at.is_some()
        {
            return Ok(());
        }
        let mut transaction = self.begin().await?;
        self.add_event(&mut transaction, SourceEvent::Report { state, error: error.clone(), current_at }).await?;
        transaction.commit().await?;
        let source = Arc::make_mut(&mut self.source);
        source.state = state;
        source.error = error;
        source.current_at = current_at;
        Ok(())
    }

    pub fn position_text(&self) -> String {
        if self.source.kind() == SourceKind::Postgres {
            position_text(self.position)
        } else {
            self.position.to_string()
        }
    }

    /// The event makes some tables need a copy.
    pub async fn start_over(&mut self, event: SourceEvent, why: &str) -> Result<()> {
        let message = format!("copying again after position {}, because {why}", self.position_text());
        tracing::warn!(source = self.source.name, "a source is {message}");
        metrics::counter!("silt_source_recopies_total").increment(1);
        self.note(event).await?;
        self.report(SourceState::Running, Some(message)).await
    }

    pub async fn abandon_slot(&mut self, why: &str) -> Result<()> {
        // It did not outlast its own copy, and another would fare no better.
        if self.source.slot.as_ref().is_some_and(|slot| slot.name == self.slots().own()) {
            return Err(cannot_follow(why));
        }
        self.forget_position(why).await
    }

    pub async fn forget_position(&mut self, why: &str) -> Result<()> {
        self.start_over(SourceEvent::SlotAbandoned, why).await?;
        self.position = 0;
        Ok(())
    }

    pub fn progress<T>(&self, change: impl FnOnce(&mut MirrorProgress) -> T) -> T {
        self.node.log().mirrors().with(self.claim.task, change)
    }

    pub fn note_current(&self, at: Option<UnixMillis>) {
        self.progress(|progress| progress.current_at = progress.current_at.max(at));
    }

    pub fn now(&self) -> UnixMillis {
        UnixMillis(self.node.manager.now_micros() as u64 / 1000)
    }

    pub fn address(&self) -> Result<OriginAddress> {
        OriginAddress::unseal(&self.source.server, &self.node.keys)
    }

    pub fn check_identity(&self, identity: &str) -> Result<()> {
        match &self.source.server.identity {
            known if known == identity => Ok(()),
            known => Err(cannot_follow(format!(
                "its URL led to {known}, and now leads to {identity}: if that is meant, give it again by ALTER SOURCE … CONNECTION"
            ))),
        }
    }

    pub fn slots(&self) -> RunSlots {
        let restores = self.node.log().latest().catalog.restores();
        RunSlots { publication: self.source.publication.clone(), restores, generation: self.claim.generation }
    }

    /// Call it before a connection makes or changes anything in PostgreSQL. If the source is dropped after this has found the claim
    /// good, the connection is ended before the slots and the publication are removed.
    pub async fn enlist(&self, origin: &mut OriginConnection) -> Result<()> {
        self.slots().enlist(origin).await?;
        self.check_claim().await?;
        self.slots().take_over(origin).await
    }

    /// Fails if another run has taken this one's place, or the log cannot say.
    pub async fn check_claim(&self) -> Result<()> {
        self.node.log().snapshot().await?.catalog.tasks.check(self.claim).map(drop)
    }

    /// The schema and name in PostgreSQL of each table.
    pub fn names(&self) -> Vec<[String; 2]> {
        self.source.tables.iter().map(|table| [table.origin.schema.clone(), table.origin.name.clone()]).collect()
    }

    /// The source waits, unconnected, until the server's settings are put right.
    pub async fn check_harmless(&self, origin: &mut OriginConnection) -> Result<()> {
        let dangers = inspect::dangers(origin, self.source.options.allows_unlimited_wal).await?;
        if dangers.is_empty() { Ok(()) } else { Err(Error::retry(dangers.join("; "))) }
    }
}

/// Commits rows that may safely be sent twice. It waits out backpressure and elections, since starting over would cost far more.
pub(crate) async fn commit_patiently(transaction: Transaction) -> Result<()> {
    commit_despite(transaction, &[ErrorKind::OverBudget, ErrorKind::Retry, ErrorKind::OutcomeUnknown]).await
}

/// The same for rows that must not arrive again after later ones.
pub(crate) async fn commit_in_order(transaction: Transaction) -> Result<()> {
    commit_despite(transaction, &[ErrorKind::OverBudget, ErrorKind::Retry]).await
}

async fn commit_despite(transaction: Transaction, passing: &[ErrorKind]) -> Result<()> {
    let (mut workspace, mut commit) = transaction.begin_commit();
    for _ in 0..MAX_RESENDS {
        match commit.attempt(&mut workspace).await {
            Err(error) if passing.contains(&error.kind) => metrics::counter!("silt_source_resends_total").increment(1),
            outcome => return outcome.map(drop),
        }
        workspace.writes_mut().table_writes_mut().for_each(|write| write.staged = None);
        tokio::time::sleep(RESEND_PAUSE).await;
    }
    commit.attempt(&mut workspace).await.map(drop)
}
