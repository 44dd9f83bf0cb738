//! The typed API of a transaction, which needs no SQL text.
//!
//! Each call that writes is one statement: it sees the calls before it, and after an error the transaction must be
//! dropped or rolled back to a savepoint.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use datafusion::arrow::array::RecordBatch;
use datafusion::sql::sqlparser::ast::Statement;
use silt_core::access::{Login, Privileges, RoleId, stored_source_name};
use silt_core::catalog::{Catalog, Relation, Table};
use silt_core::error::SqlState;
use silt_core::{Error, RelationName, Result, Value};
use silt_log::{Alteration, CommitDelay, Ddl, SourcePosition};
use silt_query::{QueryScope, QuerySettings};
use silt_scan::leaf::SiltTable;
use silt_scan::reader::ReadSnapshot;
use tokio::time::Instant;

use crate::commit::{CommitEnding, OptimisticCommit};
use crate::ddl;
use crate::resources::Resources;
use crate::sequences::CurrentValues;
use crate::table_writer::{TableWriter, WriteMode};
use crate::values::syntax;
use crate::workspace::Workspace;
use crate::write_set::Savepoint;

/// Dropping it rolls it back.
pub struct Transaction {
    workspace: Workspace,
    source: Option<SourcePosition>,
    error_if_resent: Option<Error>,
    commit_delay: CommitDelay,
    commit_in_flight: Arc<AtomicBool>,
}

impl Transaction {
    pub(crate) fn new(resources: Arc<Resources>, role: RoleId, commit_delay: CommitDelay) -> Self {
        Self {
            workspace: Workspace::new(resources, role, commit_delay),
            source: None,
            error_if_resent: None,
            commit_delay,
            commit_in_flight: Arc::default(),
        }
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

    /// Tells it when its next statement times out, so that it gives up in time on what it can do without.
    pub fn with_deadline(mut self, deadline: Option<Instant>) -> Self {
        self.workspace.counter.deadline = deadline;
        self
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

    /// Returns false if `IF [NOT] EXISTS` left nothing to do. The `alias` of a new table is chosen here, and a column to
    /// be made `NOT NULL` is found by its name and searched for nulls, after the other alterations.
    pub async fn apply_ddl(&mut self, mut ddl: Ddl) -> Result<bool> {
        syntax::refuse(matches!(ddl, Ddl::RewriteView { .. }), "rewriting a view other than by altering its table")?;
        syntax::refuse(
            matches!(ddl, Ddl::AlterTable { .. }) && ddl.empties_table(),
            "changing the key other than by SQL",
        )?;
        let bindings = self.workspace.begin_statement(&[], &Arc::default());
        let mut not_null = Vec::new();
        if let Ddl::AlterTable { alterations, .. } = &mut ddl {
            for alteration in std::mem::take(alterations) {
                match alteration {
                    Alteration::SetNotNull { name, .. } => not_null.push(name),
                    other => alterations.push(other),
                }
            }
        }
        ddl::apply(&mut self.workspace, ddl, &not_null, &bindings).await
    }

    /// Gives the transaction its position in a source's stream. That makes the commit idempotent: if the log has already
    /// committed this position, it acknowledges the transaction and writes nothing. Each role has its own sources.
    pub fn set_source(&mut self, source: SourcePosition) {
        self.source = Some(SourcePosition { name: stored_source_name(self.role(), source.name), ..source });
    }

    /// Makes the commit fail with this error, and not succeed, if the log has already committed its position.
    pub fn fail_if_resent(&mut self, error: Error) {
        self.error_if_resent = Some(error);
    }

    pub fn savepoint(&mut self) -> Savepoint {
        self.workspace.writes_mut().savepoint()
    }

    /// Forgets whatever came after the savepoint, even half a statement.
    pub fn roll_back_to(&mut self, savepoint: Savepoint) {
        self.workspace.roll_back_to(savepoint);
    }

    /// What a query must read to see a new snapshot with this transaction's writes on top.
    pub async fn scope(&mut self, query: &Statement, settings: &QuerySettings) -> Result<QueryScope> {
        self.workspace.begin_query(settings);
        let catalog = self.workspace.fresh_catalog().await?;
        for table in self.workspace.tables_behind(query, &catalog) {
            // Deleted keys' versions can only be read as they now are, and not as of a snapshot.
            let is_unsure = table.schema.version_column.is_some() && self.workspace.overlay().has_written(table.id);
            syntax::refuse(
                is_unsure,
                format_args!("reading {}, which has a version_column, after writing it", table.name),
            )?;
        }
        self.workspace.scope_of(query).await
    }

    /// Whether a query with this scope would be shown a change to a table that is not temporary.
    pub fn shows_lasting_changes(&self, query: &Statement, scope: &QueryScope) -> bool {
        scope.substitutes.iter().any(|(name, _)| !name.is_temporary()) || self.reads_taken_name(query, scope)
    }

    /// Whether the query uses a committed name that the transaction has given to another committed table, or to another view.
    fn reads_taken_name(&self, query: &Statement, scope: &QueryScope) -> bool {
        let committed = scope.snapshot.catalog();
        self.workspace.relations_behind(query, &scope.catalog).into_iter().any(|(name, own)| {
            match (own, committed.names.get(&name).filter(|_| !name.is_temporary())) {
                (_, None) => false,
                (Relation::Table(id), Some(stored)) => stored != own && committed.tables.contains_key(id),
                (Relation::View(own), Some(Relation::View(stored))) => {
                    own.query != stored.query || own.bound_names != stored.bound_names
                }
                (Relation::View(_), Some(Relation::Table(_))) => true,
            }
        })
    }

    /// The [scope](Self::scope) in a transaction whose number has been committed, so that its writes will be dropped. The query sees
    /// them only in the tables that nobody else could read: temporary ones, and those that the transaction has made and that replace
    /// no committed table whose columns have the same names.
    pub async fn scope_of_resend(&mut self, query: &Statement, settings: &QuerySettings) -> Result<QueryScope> {
        let mut scope = self.scope(query, settings).await?;
        let committed = scope.snapshot.catalog();
        let replaced_by = |own: &Table| {
            // The owner of a schema may replace a table that it may not read.
            let may_read = committed.access.check_named(self.role(), &own.name, Privileges::SELECT).is_ok();
            let namesake = committed.table_named(own.name.clone());
            namesake.filter(|it| may_read && !own.name.is_temporary() && have_same_column_names(it, own))
        };
        // A view follows its table through a renaming and a name does not, so only the committed catalog has both right.
        if self.reads_taken_name(query, &scope) {
            let is_committed = |(name, own): &(RelationName, &Relation)| match own {
                Relation::Table(id) if !committed.tables.contains_key(id) => {
                    replaced_by(&scope.catalog.tables[id]).is_some()
                }
                _ => !name.is_temporary() && committed.names.contains_key(name),
            };
            if let Some((name, _)) =
                self.workspace.relations_behind(query, &scope.catalog).iter().find(|it| !is_committed(it))
            {
                let message = format!("{name} cannot be read beside a table or a view whose name has changed hands");
                return Err(Error::invalid(SqlState::UNDEFINED_TABLE, message));
            }
            return Ok(QueryScope { is_fresh: scope.is_fresh, ..QueryScope::at(scope.snapshot) });
        }
        for (name, rows) in scope.substitutes.iter_mut().filter(|(name, _)| !name.is_temporary()) {
            let Some(own) = scope.catalog.table_named(name.clone()) else { continue };
            if let Some(table) = committed.tables.get(&own.id).or_else(|| replaced_by(own)) {
                *rows = SiltTable::provider(self.workspace.resources().engine.reader(), &scope.snapshot, table.id)?;
            }
        }
        Ok(scope)
    }

    /// True while a commit may succeed. Whoever interrupts it then must not report that nothing was written.
    pub fn commit_in_flight(&self) -> Arc<AtomicBool> {
        self.commit_in_flight.clone()
    }

    pub async fn commit(self) -> Result<()> {
        let (mut workspace, mut commit) = self.begin_commit();
        match commit.attempt(&mut workspace).await? {
            CommitEnding::Committed { .. } => Ok(()),
            CommitEnding::StartOver => Err(Error::internal("only a lone statement starts over")),
        }
    }

    pub(crate) fn workspace(&mut self) -> &mut Workspace {
        &mut self.workspace
    }

    pub(crate) fn begin_commit(mut self) -> (Workspace, OptimisticCommit) {
        // The commit compares what was read with what is there now.
        self.workspace.stop_repeating_reads();
        let mut commit = OptimisticCommit::new(&self.workspace, self.source, self.commit_delay, self.commit_in_flight);
        commit.error_if_resent = self.error_if_resent;
        (self.workspace, commit)
    }
}

fn have_same_column_names(one: &Table, other: &Table) -> bool {
    let [one, other] = [one, other].map(|table| table.schema.visible_columns().iter().map(|it| &it.name));
    one.eq(other)
}
