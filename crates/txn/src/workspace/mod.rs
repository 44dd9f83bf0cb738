//! A transaction's private workspace: what its statements read from and write to, unseen by anyone else until the commit.
//!
//! It joins a [`WriteSet`] to a [`CatalogView`], and keeps them in step: whenever the view moves to a new snapshot, the
//! write set is rebased on that snapshot first.

mod assumed;
mod counters;
mod keys;
pub mod overtaking;
mod privileges;
mod scopes;

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::future::BoxFuture;
use silt_core::access::{Login, Privileges, RoleId};
use silt_core::catalog::{Catalog, SearchPath, Table, TaskClaim, TemporarySchema};
use silt_core::names::WrittenName;
use silt_core::{Error, Lsn, RelationName, Result, TableId};
use silt_host::Reservation;
use silt_log::{Ddl, NamingDdl, Premise, ReadSet, ReadSetKind, Snapshot};
use silt_query::QuerySettings;
use silt_scan::reader::ReadSnapshot;
use silt_sql::types::Parameter;

pub use self::assumed::needs_snapshot;
use crate::catalog_view::CatalogView;
use crate::counters::{CurrentValues, PrivateRuns};
use crate::displaced::displaced_by;
use crate::in_flight::EffectInFlight;
use crate::overlay::Overlay;
use crate::pipeline::{Arrival, MAX_SHARED_AGE, Pipeline, Upcoming};
use crate::resources::Resources;
use crate::table_write::{ConflictRepair, TableWrite};
use crate::values::literal::Bindings;
use crate::write_set::{Savepoint, WriteSet, WriteStep};
use crate::written_names::NameUse;

pub struct Workspace {
    resources: Arc<Resources>,
    role: RoleId,
    /// The login of its session, unless that [is simply](Login::is_simply) the role. Each snapshot is checked for it, and so
    /// is the commit.
    pub login: Option<Login>,
    /// The run of a cluster task that it belongs to.
    pub claim: Option<TaskClaim>,
    /// What the commit [sets](silt_log::Op::SetOffsets) for the task that it has claimed.
    pub offsets: Vec<(String, u64)>,
    pub in_flight: EffectInFlight,
    /// The privileges that its writes have needed. The log checks them again at the commit.
    needs: BTreeMap<TableId, Privileges>,
    /// The committed tables whose rows its statements have read, each as it was at the first such read, with its LSN.
    tables_read: BTreeMap<TableId, (Arc<Table>, Lsn)>,
    /// What the names in the present statement mean.
    search_path: SearchPath,
    /// Those of the latest statement that could write.
    settings: Option<Arc<QuerySettings>>,
    /// The session's temporary schema, if a step has created it. That step may since have been rolled back.
    new_temporary_schema: Option<Arc<TemporarySchema>>,
    writes: WriteSet,
    /// Absent until the first statement, and after a rollback.
    view: Option<CatalogView>,
    /// The LSN of that view, if it is only [`assumed`] to be current.
    assumed: Option<Lsn>,
    /// Those of the next statement, if its protocol has told.
    pub(crate) arrival: Option<Arrival>,
    pub(crate) upcoming: Option<Upcoming>,
    pipeline: Pipeline,
    /// Whether all its statements read the rows of one snapshot. Names and privileges are still those of each statement's.
    repeats_reads: bool,
    /// Whether it began so. Unlike `repeats_reads`, this outlasts a commit that makes a lone statement start over.
    is_repeatable: bool,
    /// The one snapshot, once it has been taken.
    repeated: Option<ReadSnapshot>,
    /// Pays for the overlays that the latest query reads.
    overlay_memory: Option<Reservation>,
    /// Where the lone statement began, if there is one.
    lone_start: Option<Savepoint>,
    redo: Option<Arc<dyn Redo>>,
    began_micros: i64,
    private_runs: PrivateRuns,
    /// Absent unless the transaction belongs to a SQL session.
    pub current_values: Option<CurrentValues>,
}

/// A lone statement that can compute some of its keys again, after another transaction has written them.
pub trait Redo: Send + Sync {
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
    pub fn new(resources: Arc<Resources>, role: RoleId) -> Self {
        let resources = resources.of_role(role);
        Self {
            began_micros: resources.host.clock.now_micros(),
            writes: WriteSet::new(&resources),
            resources,
            role,
            login: None,
            claim: None,
            offsets: Vec::new(),
            in_flight: EffectInFlight::default(),
            needs: BTreeMap::new(),
            tables_read: BTreeMap::new(),
            search_path: SearchPath::default(),
            settings: None,
            new_temporary_schema: None,
            view: None,
            assumed: None,
            arrival: None,
            upcoming: None,
            pipeline: Pipeline::default(),
            repeats_reads: false,
            is_repeatable: false,
            repeated: None,
            overlay_memory: None,
            lone_start: None,
            redo: None,
            private_runs: PrivateRuns::default(),
            current_values: None,
        }
    }

    pub fn resources(&self) -> &Arc<Resources> {
        &self.resources
    }

    pub fn set_repeatable_reads(&mut self, is_on: bool) {
        self.repeats_reads = is_on;
        self.is_repeatable = is_on;
        self.repeated = None;
    }

    pub fn stop_repeating_reads(&mut self) {
        self.repeats_reads = false;
        self.repeated = None;
    }

    pub fn is_repeatable(&self) -> bool {
        self.is_repeatable
    }

    pub fn repeated_snapshot(&self) -> Option<&ReadSnapshot> {
        self.repeated.as_ref()
    }

    pub fn forget_repeated_snapshot(&mut self) {
        self.repeated = None;
    }

    /// The present statement's own snapshot, if the repeated one that it reads is older.
    pub fn newer_snapshot(&self) -> Option<ReadSnapshot> {
        let (repeated, view) = self.repeated.as_ref().zip(self.view.as_ref())?;
        Some(self.resources.engine.reader().pin(view.snapshot().clone())).filter(|newer| newer.lsn() > repeated.lsn())
    }

    pub fn role(&self) -> RoleId {
        self.role
    }

    pub fn tables_read(&self) -> &BTreeMap<TableId, (Arc<Table>, Lsn)> {
        &self.tables_read
    }

    pub fn writes(&self) -> &WriteSet {
        &self.writes
    }

    pub fn writes_mut(&mut self) -> &mut WriteSet {
        &mut self.writes
    }

    pub fn overlay(&self) -> Overlay<'_> {
        Overlay::new(&self.resources, &self.writes, &self.pipeline)
    }

    /// Whether the transaction is one statement, whose client has been told nothing yet. A conflict may then still
    /// change the statement's result, and need not fail it.
    pub fn is_lone(&self) -> bool {
        self.lone_start.is_some()
    }

    /// Makes the next statement lone, unless an earlier one has done or read something that starting over would forget.
    pub fn try_make_lone(&mut self) -> bool {
        if self.writes.is_empty() && self.writes.table_reads().is_empty() && self.tables_read.is_empty() {
            self.lone_start = Some(self.writes.savepoint());
        }
        self.is_lone()
    }

    /// How to repair a write whose keys can be computed again one by one. Under `REPEATABLE READ` they cannot, since new rows would
    /// meet what the statement had read from the old snapshot.
    pub fn repair_by_key(&self) -> ConflictRepair {
        if self.is_lone() && !self.is_repeatable { ConflictRepair::Redo } else { self.repair_as_whole() }
    }

    /// How to repair any other write that was computed from a read.
    pub fn repair_as_whole(&self) -> ConflictRepair {
        if self.is_lone() { ConflictRepair::StartOver } else { ConflictRepair::Verify }
    }

    pub fn redo(&self) -> Option<Arc<dyn Redo>> {
        self.redo.clone()
    }

    pub fn set_redo(&mut self, redo: Arc<dyn Redo>) {
        assert!(self.is_lone(), "a statement whose result the client has seen cannot be redone");
        self.redo = Some(redo);
    }

    pub fn roll_back_to(&mut self, savepoint: Savepoint) {
        self.writes.roll_back_to(savepoint);
        self.view = None;
        self.redo = None;
    }

    /// Forgets every step and gives back its buffer space, so that a lone statement can run again.
    pub fn start_over(&mut self) {
        self.roll_back_to(self.lone_start.expect("only a lone statement starts over"));
        self.writes.renew_buffer(&self.resources);
        self.private_runs = PrivateRuns::default();
        self.tables_read.clear();
        self.assumed = None;
    }

    /// The statement's queries run as the transaction's role, whichever role `settings` names.
    pub fn begin_statement(&mut self, parameters: &[Parameter], settings: &Arc<QuerySettings>) -> Bindings {
        self.expire_snapshot();
        self.bind(parameters, settings)
    }

    /// The same for a statement that may [share a snapshot](crate::pipeline) with those that arrived with it.
    pub fn begin_pipelined_statement(&mut self, parameters: &[Parameter], settings: &Arc<QuerySettings>) -> Bindings {
        let arrival = self.arrival.take();
        if !arrival.is_some_and(|arrival| self.shares_snapshot(arrival)) {
            self.expire_snapshot();
            self.pipeline.shared_through = arrival.map_or(0, |it| it.arrived);
        }
        self.pipeline.foretold.extend(self.upcoming.as_ref().map(|it| (it.statement.clone(), it.through)));
        self.pipeline.upcoming = self.upcoming.take();
        self.bind(parameters, settings)
    }

    fn shares_snapshot(&self, arrival: Arrival) -> bool {
        arrival.statement_end <= self.pipeline.shared_through && self.has_recent_snapshot()
    }

    pub(crate) fn has_recent_snapshot(&self) -> bool {
        self.view.as_ref().is_some_and(|view| view.age() < MAX_SHARED_AGE)
    }

    pub(crate) fn knows_upcoming(&self, statement: &str, arrival: Arrival) -> bool {
        self.pipeline.foretold.get(statement).is_some_and(|&through| arrival.statement_end <= through)
            && self.shares_snapshot(arrival)
    }

    /// The parameters with which the present statement will be run next, so that it can [read ahead](crate::read_ahead).
    pub fn upcoming(&self) -> &[Vec<Parameter>] {
        self.pipeline.upcoming.as_ref().map_or(&[], |upcoming| &upcoming.runs)
    }

    /// Takes those of them that may be carried out with it, and forgets the rest.
    pub fn take_repeats(&mut self) -> Vec<Vec<Parameter>> {
        self.pipeline.upcoming.take().into_iter().flat_map(|it| it.runs.into_iter().take(it.repeats)).collect()
    }

    /// The wait for rows that are read ahead does not age the snapshot, or those from a slow store would never be used.
    pub(crate) fn resume_pipeline(&mut self) -> &mut Pipeline {
        self.view.iter_mut().for_each(CatalogView::reset_age);
        &mut self.pipeline
    }

    fn bind(&mut self, parameters: &[Parameter], settings: &Arc<QuerySettings>) -> Bindings {
        self.search_path = settings.search_path.clone();
        self.settings = Some(settings.with_role(self.role));
        Bindings { parameters: parameters.to_vec(), ..self.statement_bindings() }
    }

    /// The bindings of the latest statement, without its parameters.
    pub(crate) fn statement_bindings(&self) -> Bindings {
        let settings = self.settings.clone().expect("a statement has begun");
        let now_micros = settings.now_micros.unwrap_or(self.began_micros);
        Bindings { parameters: Vec::new(), settings, now_micros, statement: Arc::default() }
    }

    pub fn begin_query(&mut self, settings: &QuerySettings) {
        self.expire_snapshot();
        self.search_path = settings.search_path.clone();
    }

    /// Makes the next read take a new snapshot.
    pub fn expire_snapshot(&mut self) {
        self.pipeline = Pipeline::default();
        if let Some(view) = &mut self.view {
            view.begin_statement();
        }
    }

    fn is_fresh(&self) -> bool {
        self.view.as_ref().is_some_and(|view| view.is_fresh() || self.assumed.is_some())
    }

    /// The catalog as of the latest snapshot that the transaction took. A statement must begin with [`Self::fresh_catalog`].
    pub async fn catalog(&mut self) -> Result<Arc<Catalog>> {
        match &self.view {
            Some(view) => Ok(view.catalog().clone()),
            None => Box::pin(self.refresh()).await,
        }
    }

    pub async fn fresh_catalog(&mut self) -> Result<Arc<Catalog>> {
        if self.is_fresh() { self.catalog().await } else { self.refresh().await }
    }

    /// Fails if the rows that a table had in the repeated snapshot say nothing about the table as it now is.
    fn check_repeatable(&self, table: &Table, must_have_existed: bool) -> Result<()> {
        let Some(repeated) = self.repeated.as_ref().filter(|_| self.overlay().keeps_stored(table.id)) else {
            return Ok(());
        };
        let is_rewritten = |then: &Arc<Table>| {
            then.schema.key != table.schema.key || then.schema.migrated_in != table.schema.migrated_in
        };
        if repeated.catalog().tables.get(&table.id).map_or(must_have_existed, is_rewritten) {
            let name = &table.name;
            return Err(Error::retry(format!(
                "{name} was created, migrated or given another key after the transaction's snapshot"
            )));
        }
        Ok(())
    }

    /// The snapshot whose rows the present statement reads.
    pub async fn snapshot(&mut self) -> Result<ReadSnapshot> {
        self.refuse_if_assumed()?;
        self.fresh_catalog().await?;
        let view = self.view.as_ref().expect("a refresh leaves a view");
        Ok(self.repeated.clone().unwrap_or_else(|| self.resources.engine.reader().pin(view.snapshot().clone())))
    }

    pub async fn refresh(&mut self) -> Result<Arc<Catalog>> {
        self.refuse_if_assumed()?;
        let snapshot = self.resources.engine.log().snapshot_for_write().await?;
        self.move_to(snapshot).await
    }

    /// Makes the next move rebase the write set, even if the catalog is the same. A step can be older than the view, if
    /// that moved while the step was being built.
    pub fn forget_view(&mut self) {
        self.view = None;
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
        if self.repeats_reads && self.repeated.is_none() {
            self.repeated = Some(self.resources.engine.reader().pin(snapshot.clone()));
        }
        self.view = Some(CatalogView::fresh(snapshot, catalog.clone()));
        Ok(catalog)
    }

    /// Returns false if `IF [NOT] EXISTS` left nothing to do.
    pub async fn push_ddl(&mut self, ddl: Ddl) -> Result<bool> {
        let premises = ddl.premises(&*self.fresh_catalog().await?);
        self.rely_on(premises);
        self.push_ddl_without_premises(ddl).await
    }

    /// The same for DDL that is right whatever others have done, so long as the earlier steps are.
    pub async fn push_ddl_without_premises(&mut self, ddl: Ddl) -> Result<bool> {
        self.fresh_catalog().await?;
        let view = self.view.as_mut().expect("a refresh leaves a view");
        if let Some(table) = ddl.target().and_then(|name| view.catalog().table_named(name)) {
            self.writes.names.check(table, NameUse::Write)?;
        }
        let displaced = displaced_by(&ddl, view.catalog(), view.snapshot().lsn);
        // To keep the earlier catalog makes the DDL copy it.
        let before = (!self.writes.names.is_empty()).then(|| view.catalog().clone());
        let has_effect = view.apply(&ddl, self.role)?;
        if let Some(before) = before {
            self.writes.names.follow_own_ddl(&before, view.catalog())?;
        }
        if has_effect {
            self.writes.push_ddl(ddl, view.catalog(), displaced);
        }
        Ok(has_effect)
    }

    /// The LSN of the committed state under the present statement's catalog.
    pub fn catalog_lsn(&self) -> Lsn {
        self.view.as_ref().expect("the statement has taken its catalog").snapshot().lsn
    }

    /// Makes the commit depend on these facts about the present statement's catalog.
    pub fn rely_on(&mut self, premises: impl IntoIterator<Item = Premise>) {
        let committed = &self.view.as_ref().expect("a premise comes from a view").snapshot().catalog;
        premises.into_iter().filter(|it| !it.is_about_own(committed)).for_each(|it| self.writes.add_premise(it));
    }

    /// Makes the commit depend on a name still meaning nothing, because `IF EXISTS` has skipped a statement for that reason.
    pub fn rely_on_absence(&mut self, catalog: &Catalog, written: &WrittenName) -> Result<()> {
        let schemas = self.search_path.searched(catalog, self.role, written)?;
        let absent = |schema| Premise::name(catalog, &RelationName::new(schema, &written.name));
        self.rely_on(Vec::from_iter(schemas.into_iter().map(absent)));
        Ok(())
    }

    pub async fn create_temporary_schema(&mut self, schema: &Arc<TemporarySchema>) -> Result<()> {
        let create = NamingDdl::CreateTemporarySchema { name: schema.name.clone(), node: schema.node.clone() };
        if self.push_ddl(Ddl::Naming(create)).await? {
            // It may have been dropped while it was empty.
            schema.set_created(false);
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
        self.note_temporaries(true);
    }

    /// Call this before the write set is proposed too, since its outcome may never be learned.
    pub(crate) fn note_temporaries(&self, has_committed: bool) {
        if let Some((schema, view)) = self.search_path.temporary.as_ref().zip(self.view.as_ref())
            && self.writes.has_ddl()
            && view.catalog().namespaces.contains(&schema.name)
        {
            let is_empty = view.catalog().names_in(&schema.name).next().is_none();
            if has_committed || !is_empty {
                schema.set_empty(is_empty);
            }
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
}
