//! A transaction's private workspace: what its statements read from and write to, unseen by anyone else until the commit.
//!
//! It joins a [`WriteSet`] to a [`CatalogView`], and keeps them in step: whenever the view moves to a new snapshot, the
//! write set is rebased on that snapshot first.

use std::collections::BTreeMap;
use std::sync::Arc;

use datafusion::catalog::TableProvider;
use datafusion::sql::sqlparser::ast;
use futures::future::BoxFuture;
use silt_core::access::{Login, Privileges, RoleId};
use silt_core::catalog::{Catalog, SearchPath, Table, TemporarySchema};
use silt_core::change::Batch;
use silt_core::{Column, Error, ErrorKind, RelationName, Result, TableId};
use silt_host::Reservation;
use silt_log::{CommitDelay, Ddl, NamingDdl, Op, ReadSet, ReadSetKind, Snapshot};
use silt_query::{QueryScope, QuerySettings, RowStream};
use silt_scan::reader::ReadSnapshot;
use silt_sql::types::Parameter;
use silt_sql::walk::Tree;

use crate::catalog_view::CatalogView;
use crate::overlay::{self, Overlay};
use crate::resources::Resources;
use crate::sequences::{BorrowedValues, CurrentValues, PrivateSequences};
use crate::table_write::{KeySelection, TableWrite};
use crate::values::literal::Bindings;
use crate::write_set::{Savepoint, WriteSet, WriteStep};

pub(crate) struct Workspace {
    resources: Arc<Resources>,
    role: RoleId,
    /// The login of its session, unless that [is simply](Login::is_simply) the role. Each snapshot is checked for it, and so
    /// is the commit.
    pub login: Option<Login>,
    /// The privileges that its writes have needed. The log checks them again at the commit.
    needs: BTreeMap<TableId, Privileges>,
    /// The tables that blind writes found in an earlier statement's snapshot, with their names there. The log checks that
    /// those names have not gone to other tables.
    assumed_names: BTreeMap<TableId, RelationName>,
    /// What the names in the present statement mean.
    search_path: SearchPath,
    /// The session's temporary schema, if a step has created it. That step may since have been rolled back.
    new_temporary_schema: Option<Arc<TemporarySchema>>,
    writes: WriteSet,
    /// Absent until the first statement, and after a rollback or a change of names.
    view: Option<CatalogView>,
    /// Whether the first snapshot may be delayed, to share a round trip with others.
    commit_delay: CommitDelay,
    /// Pays for the overlays that the latest query reads.
    overlay_memory: Option<Reservation>,
    is_lone: bool,
    redo: Option<Arc<dyn Redo>>,
    began_micros: i64,
    private_sequences: PrivateSequences,
    /// Absent unless the transaction belongs to a SQL session.
    pub current_values: Option<CurrentValues>,
}

/// A lone statement that can compute some of its keys again, after another transaction has written them.
pub(crate) trait Redo: Send + Sync {
    /// `conflicting` has the changes to those keys that the statement made in `step`, from what it read at `first_read`.
    /// Returns the changes to make instead, or `None` if the whole statement must start over.
    fn redo<'a>(
        &'a self,
        workspace: &'a mut Workspace,
        step: usize,
        conflicting: &'a TableWrite,
        first_read: &'a ReadSnapshot,
    ) -> BoxFuture<'a, Result<Option<TableWrite>>>;
}

impl Workspace {
    pub fn new(resources: Arc<Resources>, role: RoleId, commit_delay: CommitDelay) -> Self {
        Self {
            began_micros: resources.host.clock.now_micros(),
            writes: WriteSet::new(&resources),
            resources,
            role,
            login: None,
            needs: BTreeMap::new(),
            assumed_names: BTreeMap::new(),
            search_path: SearchPath::default(),
            new_temporary_schema: None,
            view: None,
            commit_delay,
            overlay_memory: None,
            is_lone: false,
            redo: None,
            private_sequences: PrivateSequences::default(),
            current_values: None,
        }
    }

    pub fn resources(&self) -> &Arc<Resources> {
        &self.resources
    }

    pub fn role(&self) -> RoleId {
        self.role
    }

    /// Checks that the role may write to a table in this way. Every write passes through here.
    ///
    /// A blind write takes no snapshot of its own, so it may miss a `REVOKE` or a swap of tables of the last few
    /// milliseconds. Its commit then fails instead.
    pub async fn authorize(&mut self, table: &Table, needed: Privileges) -> Result<()> {
        let earlier = self.view.as_ref().filter(|view| !view.is_fresh());
        if let Some(stored) = earlier.and_then(|view| view.snapshot().catalog.tables.get(&table.id)) {
            self.assumed_names.entry(table.id).or_insert_with(|| stored.name.clone());
        }
        self.writes.refuse_if_loaded(table)?;
        if self.login.is_some() {
            Box::pin(self.fresh_catalog()).await?;
        }
        if self.role == RoleId::ADMIN {
            return Ok(());
        }
        let role = self.role;
        let check = |catalog: &Catalog| match catalog.tables.get(&table.id) {
            Some(table) => catalog.access.check_named(role, &table.name, needed),
            None => Err(Error::retry(format!("{} was dropped meanwhile; nothing was written", table.name))),
        };
        let latest = self.resources.engine.log().latest();
        let is_up_to_date = |view: &&CatalogView| Arc::ptr_eq(&view.snapshot().catalog.access, &latest.catalog.access);
        if self.view.as_ref().filter(is_up_to_date).is_none_or(|view| check(view.catalog()).is_err()) {
            check(&*Box::pin(self.fresh_catalog()).await?)?;
        }
        let needs = self.needs.entry(table.id).or_default();
        *needs = *needs | needed;
        Ok(())
    }

    /// The operations that tell the log whose transaction this is. One of `silt` needs none.
    pub fn act_as(&self) -> Vec<Op> {
        let needs = || self.needs.iter().map(|(&table, &needed)| (table, needed)).collect();
        let role = (self.role != RoleId::ADMIN).then(|| Op::ActAs { role: self.role, needs: needs() });
        role.into_iter().chain(self.login.map(|login| Op::CheckLogin { login, role: self.role })).collect()
    }

    /// Borrows at least one value of a table's sequence, and at most `wanted`.
    pub async fn borrow_values(&mut self, table: &Table, column: &Column, wanted: u64) -> Result<BorrowedValues> {
        let sequence = column.sequence().expect("only a column with a sequence has values to borrow");
        let has_it =
            |catalog: &Catalog| catalog.tables.get(&table.id).is_some_and(|it| it.schema.has_sequence(sequence.id));
        let values =
            if self.view.as_ref().is_some_and(|view| has_it(view.catalog()) && !has_it(&view.snapshot().catalog)) {
                self.private_sequences.borrow(table.id, sequence, wanted)
            } else {
                self.resources.sequences.borrow(self.resources.engine.log(), table.id, sequence, wanted).await?
            };
        Ok(match &self.current_values {
            Some(session) => values.noted_in(session.clone(), table.sequence_name(column)),
            None => values,
        })
    }

    pub fn private_sequences(&self) -> &PrivateSequences {
        &self.private_sequences
    }

    /// The operations that check the names which blind writes relied on. They come before any step.
    pub fn name_checks(&self) -> impl Iterator<Item = Op> {
        let check = |(&table, name): (&TableId, &RelationName)| NamingDdl::ExpectTable { name: name.clone(), table };
        self.assumed_names.iter().map(check).map(|check| Ddl::Naming(check).into())
    }

    pub fn writes(&self) -> &WriteSet {
        &self.writes
    }

    pub fn writes_mut(&mut self) -> &mut WriteSet {
        &mut self.writes
    }

    pub fn overlay(&self) -> Overlay<'_> {
        Overlay::new(&self.resources, &self.writes)
    }

    /// Whether the transaction is one statement, whose client has been told nothing yet. A conflict may then still
    /// change the statement's result, and need not fail it.
    pub fn is_lone(&self) -> bool {
        self.is_lone
    }

    pub fn make_lone(&mut self) {
        assert!(self.writes.is_empty(), "a lone statement is its transaction's first");
        self.is_lone = true;
    }

    pub fn redo(&self) -> Option<Arc<dyn Redo>> {
        self.redo.clone()
    }

    pub fn set_redo(&mut self, redo: Arc<dyn Redo>) {
        assert!(self.is_lone, "a statement whose result the client has seen cannot be redone");
        self.redo = Some(redo);
    }

    pub fn roll_back_to(&mut self, savepoint: Savepoint) {
        self.writes.roll_back_to(savepoint);
        self.view = None;
        self.redo = None;
    }

    /// Forgets every step and gives back its buffer space, so that a lone statement can run again.
    pub fn start_over(&mut self) {
        self.roll_back_to(Savepoint::default());
        self.writes = WriteSet::new(&self.resources);
        self.private_sequences = PrivateSequences::default();
        self.assumed_names.clear();
    }

    /// The statement's queries run as the transaction's role, whichever role `settings` names.
    pub fn begin_statement(&mut self, parameters: &[Parameter], settings: &Arc<QuerySettings>) -> Bindings {
        self.begin_query(settings);
        Bindings {
            parameters: parameters.to_vec(),
            settings: settings.with_role(self.role),
            now_micros: self.began_micros,
        }
    }

    pub fn begin_query(&mut self, settings: &QuerySettings) {
        self.expire_snapshot();
        self.search_path = settings.search_path.clone();
        // If this node has heard that names have changed, even a blind write takes a new snapshot.
        self.view.take_if(|view| view.has_older_names_than(&self.resources.engine.log().latest()));
    }

    /// Makes the next read take a new snapshot.
    pub fn expire_snapshot(&mut self) {
        if let Some(view) = &mut self.view {
            view.begin_statement();
        }
    }

    fn is_fresh(&self) -> bool {
        self.view.as_ref().is_some_and(CatalogView::is_fresh)
    }

    /// Whether a statement may have failed only because it has not heard of someone's DDL.
    pub fn may_be_stale<T>(&self, result: &Result<T>) -> bool {
        !self.is_fresh() && matches!(result, Err(Error { kind: ErrorKind::Invalid(_), .. }))
    }

    /// Looks up the names of a blind write. Only if that fails does it pay for a new snapshot, and try again.
    pub async fn bind<T>(&mut self, bind: impl Fn(&Catalog) -> Result<T>) -> Result<T> {
        let bound = bind(&*self.catalog().await?);
        if self.may_be_stale(&bound) { bind(&*Box::pin(self.refresh()).await?) } else { bound }
    }

    /// The catalog as of any of the transaction's snapshots, which is enough for a blind write.
    pub async fn catalog(&mut self) -> Result<Arc<Catalog>> {
        match &self.view {
            Some(view) => Ok(view.catalog().clone()),
            None => Box::pin(self.refresh()).await,
        }
    }

    pub async fn fresh_catalog(&mut self) -> Result<Arc<Catalog>> {
        if self.is_fresh() { self.catalog().await } else { self.refresh().await }
    }

    /// The present statement's snapshot.
    pub async fn snapshot(&mut self) -> Result<ReadSnapshot> {
        self.fresh_catalog().await?;
        let view = self.view.as_ref().expect("a refresh leaves a view");
        Ok(self.resources.engine.reader().pin(view.snapshot().clone()))
    }

    pub async fn refresh(&mut self) -> Result<Arc<Catalog>> {
        let commit_delay = if self.view.is_none() { self.commit_delay } else { CommitDelay::Off };
        let snapshot = self.resources.engine.log().snapshot_with_delay(commit_delay).await?;
        self.move_to(snapshot).await
    }

    pub async fn move_to(&mut self, snapshot: Snapshot) -> Result<Arc<Catalog>> {
        if let Some(login) = self.login {
            snapshot.catalog.access.check_login(login, self.role)?;
        }
        // Replaying the steps for each statement would make a transaction of many DDL statements quadratic.
        let catalog = match self.view.as_ref().filter(|view| Arc::ptr_eq(&view.snapshot().catalog, &snapshot.catalog)) {
            Some(view) => view.catalog().clone(),
            None => self.writes.rebase(&self.resources, &snapshot, self.role).await?,
        };
        self.view = Some(CatalogView::fresh(snapshot, catalog.clone()));
        Ok(catalog)
    }

    /// Returns false if `IF [NOT] EXISTS` left nothing to do.
    pub async fn push_ddl(&mut self, ddl: Ddl) -> Result<bool> {
        let expectations = expectations(&ddl, &*self.fresh_catalog().await?);
        let view = self.view.as_mut().expect("a refresh leaves a view");
        let has_effect = view.apply(&ddl, self.role)?;
        if has_effect {
            // A lone statement has told its client nothing, so it may as well have found whatever has the name at its commit.
            for expectation in expectations.into_iter().filter(|_| !self.is_lone) {
                self.writes.push_ddl(expectation, view.catalog());
            }
            self.writes.push_ddl(ddl, view.catalog());
        }
        Ok(has_effect)
    }

    pub async fn create_temporary_schema(&mut self, schema: &Arc<TemporarySchema>) -> Result<()> {
        let create = NamingDdl::CreateTemporarySchema { name: schema.name.clone(), node: schema.node.clone() };
        if self.push_ddl(Ddl::Naming(create)).await? {
            self.new_temporary_schema = Some(Arc::clone(schema));
        } else if self.new_temporary_schema.is_none() {
            // An earlier commit created it, although its outcome may never have been learned.
            schema.set_created(true);
        }
        Ok(())
    }

    /// Call this once the log has committed the write set.
    pub fn note_commit(&self) {
        let creates =
            |step: &WriteStep| matches!(step, WriteStep::Ddl(Ddl::Naming(NamingDdl::CreateTemporarySchema { .. }), _));
        if let Some(schema) = self.new_temporary_schema.as_ref().filter(|_| self.writes.steps().iter().any(creates)) {
            schema.set_created(true);
        }
    }

    /// Makes the commit fail if anyone else writes the table after the present statement's snapshot.
    pub async fn read_whole_table(&mut self, table: TableId) -> Result<()> {
        if !Ddl::is_alias(table) {
            let since = self.snapshot().await?.lsn();
            self.writes.add_table_read(ReadSet { table, since, keys: None, kind: ReadSetKind::Unchanged });
        }
        Ok(())
    }

    /// The tables that the present statement names, itself or through views.
    pub fn tables_behind<'a>(&self, statement: &impl Tree, catalog: &'a Catalog) -> Vec<&'a Arc<Table>> {
        overlay::tables_behind(statement, catalog, |name| self.search_path.find(catalog, self.role, name).ok()?)
    }

    /// Adds a batch to a write that is still being built.
    pub async fn keep(&mut self, write: &mut TableWrite, batch: Batch) -> Result<()> {
        self.writes.keep(&self.resources.host, write, batch).await
    }

    /// What a query must read to see the steps so far.
    pub async fn scope_of(&mut self, query: &(impl Tree + Sync)) -> Result<QueryScope> {
        self.scope_for(query, &KeySelection::All).await
    }

    /// The same for a query that wants only the rows of these keys. It may see others without the transaction's changes.
    pub async fn scope_for(&mut self, query: &(impl Tree + Sync), keys: &KeySelection) -> Result<QueryScope> {
        let catalog = self.fresh_catalog().await?;
        let snapshot = self.snapshot().await?;
        self.overlay_memory = None;
        let memory = self.resources.budgets.working_memory();
        let mut substitutes = Vec::new();
        for table in self.tables_behind(query, &catalog) {
            substitutes.extend(self.overlay().substitute(table, &snapshot, keys, &memory).await?);
        }
        self.overlay_memory = Some(memory);
        Ok(QueryScope { snapshot, catalog, substitutes, is_fresh: true, unchecked_read: None })
    }

    /// A table with its hidden key, as the steps so far leave it. It is for the query whose scope was made last.
    pub async fn table_with_key(&mut self, table: &Arc<Table>) -> Result<Arc<dyn TableProvider>> {
        let snapshot = self.snapshot().await?;
        let memory = self.overlay_memory.as_ref().expect("a query's scope is made first");
        self.overlay().with_key(table, &snapshot, memory).await
    }

    /// A scope in which a query has the columns that the steps so far give it. It lacks the transaction's own rows.
    pub async fn scope_to_describe(&mut self, query: &(impl Tree + Sync), bindings: &Bindings) -> Result<QueryScope> {
        let statements_path = std::mem::replace(&mut self.search_path, bindings.settings.search_path.clone());
        let scope = self.scope_for(query, &KeySelection::Only([].into())).await;
        self.search_path = statements_path;
        scope
    }

    /// Runs a query that sees the steps so far.
    pub async fn query(&mut self, query: ast::Query, bindings: &Bindings) -> Result<RowStream> {
        let scope = self.scope_of(&query).await?;
        self.resources.engine.run(bindings.query(query, &scope)).await
    }
}

/// The checks that the tables which some DDL names are still, at the commit, the ones that have those names in `catalog`.
fn expectations(ddl: &Ddl, catalog: &Catalog) -> Vec<Ddl> {
    let used = match ddl {
        Ddl::CreateView { view, .. } | Ddl::RewriteView { view, .. } => &view.depends_on[..],
        _ => &[],
    };
    let tables = ddl.target().into_iter().chain(used).filter_map(|name| catalog.table_named(name));
    let expect = |table: &Arc<Table>| NamingDdl::ExpectTable { name: table.name.clone(), table: table.id };
    tables.filter(|table| !Ddl::is_alias(table.id)).map(expect).map(Ddl::Naming).collect()
}
