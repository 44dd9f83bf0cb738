//! A write transaction: its steps so far, and the catalog as they leave it.
//!
//! That private catalog is a snapshot's with the transaction's own DDL on top. Statements that only write share the
//! first snapshot. Each one that reads takes a new one, as under PostgreSQL's `READ COMMITTED`.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use datafusion::sql::sqlparser::ast::{self, Expr, SetExpr, Statement};
use futures::TryStreamExt;
use silt_core::catalog::Catalog;
use silt_core::change::Batch;
use silt_core::error::SqlState;
use silt_core::{Column, Error, ErrorKind, Result, TableId, Value};
use silt_log::{CommitDelay, Ddl, Incoming, ReadSet, Snapshot, SourcePosition};
use silt_query::{Query, QueryScope, QuerySettings, ResultColumn, RowStream};
use silt_scan::reader::ReadSnapshot;
use silt_sql::types::{Parameter, PgType};

use super::assign::{self, Output};
use super::buffer::{Buffer, Share};
use super::commit::{Contest, Ending};
use super::insert::{self, Assigned};
use super::literal::{self, Bindings};
use super::overlay::Substitute;
use super::returning::{Returned, Returning};
use super::rewrite::Request;
use super::rows::RowWriter;
use super::run::{self, Keys, Repair, Run};
use super::{Shared, syntax};

/// The most defaults that are drawn at a time.
const MAX_DRAW: u64 = 8192;

pub struct Transaction {
    pub(super) shared: Arc<Shared>,
    pub(super) steps: Vec<Step>,
    /// Tables that its DDL has searched, and that nobody else may write before it commits.
    pub(super) whole_reads: Vec<ReadSet>,
    pub(super) source: Option<SourcePosition>,
    /// Of its first snapshot, and of its commit if that can meet no conflict.
    pub(super) commit_delay: CommitDelay,
    pub(super) buffer: Buffer,
    /// Pays for the overlays that its latest query reads.
    pub(super) overlay_memory: Option<Share>,
    /// It is one statement, whose client has been told nothing yet. So a conflict may still change its result.
    pub(super) is_lone: bool,
    pub(super) commit_in_flight: Arc<AtomicBool>,
    /// The steps before this must stay as they are, so later writes do not join them.
    marked_steps: usize,
    incoming: Incoming,
    view: Option<(Snapshot, Arc<Catalog>)>,
    /// The snapshot was taken during the present statement.
    is_fresh: bool,
    began_micros: i64,
}

type Description = (Vec<Option<PgType>>, Option<Vec<ResultColumn>>);

pub(super) enum Step {
    /// With the table that it truncates, if it does.
    Ddl(Ddl, Option<TableId>),
    Write(Run),
}

fn truncated_by(ddl: &Ddl, catalog: &Catalog) -> Option<TableId> {
    let Ddl::Truncate { name } = ddl else { return None };
    catalog.table_named(name).map(|table| table.id)
}

/// How far a transaction had got. The default is its start.
#[derive(Clone, Copy, Default)]
pub struct Mark {
    steps: usize,
    whole_reads: usize,
}

/// What the client is told of a statement.
pub struct Done {
    /// Such as `INSERT 0`, which a count may follow.
    pub verb: &'static str,
    pub rows: Option<u64>,
    pub notice: Option<String>,
    pub returned: Option<Returned>,
}

impl Done {
    pub(super) fn counted(verb: &'static str, rows: u64) -> Self {
        Self { verb, rows: Some(rows), notice: None, returned: None }
    }

    pub fn tag(&self) -> String {
        self.rows.map_or_else(|| self.verb.to_owned(), |rows| format!("{} {rows}", self.verb))
    }
}

impl Transaction {
    pub(super) fn new(shared: Arc<Shared>, commit_delay: CommitDelay) -> Self {
        let began_micros = shared.host.clock.now_micros();
        let buffer = Buffer::new(&shared.pools, &shared.settings);
        Self {
            incoming: shared.engine.log().incoming(),
            shared,
            steps: vec![],
            whole_reads: vec![],
            source: None,
            commit_delay,
            buffer,
            overlay_memory: None,
            is_lone: false,
            commit_in_flight: Arc::default(),
            marked_steps: 0,
            view: None,
            is_fresh: false,
            began_micros,
        }
    }

    /// Whether it has nothing to write so far.
    pub fn is_empty(&self) -> bool {
        self.steps.is_empty()
    }

    /// True while a commit may succeed. To interrupt it then, and report that nothing was written, would be a lie.
    pub fn commit_in_flight(&self) -> Arc<AtomicBool> {
        self.commit_in_flight.clone()
    }

    pub fn mark(&mut self) -> Mark {
        self.marked_steps = self.steps.len();
        Mark { steps: self.steps.len(), whole_reads: self.whole_reads.len() }
    }

    /// Forgets whatever came after the mark, even half a statement.
    pub fn roll_back_to(&mut self, mark: Mark) {
        self.steps.truncate(mark.steps);
        self.whole_reads.truncate(mark.whole_reads);
        (self.marked_steps, self.view, self.is_fresh) = (self.steps.len(), None, false);
    }

    pub fn set_source(&mut self, source: SourcePosition) {
        self.source = Some(source);
    }

    /// Runs DDL, `INSERT`, `UPDATE` or `DELETE`. After an error, the transaction must be dropped or rolled back.
    pub async fn execute(
        &mut self,
        sql: &str,
        parameters: &[Parameter],
        settings: &Arc<QuerySettings>,
    ) -> Result<Done> {
        let statement = self.shared.parsed.statement(sql, &self.shared.host.cores).await?;
        let bindings = self.begin_statement(parameters, settings);
        let mut done = self.perform(&statement, &bindings).await;
        if self.may_be_stale(&done) {
            self.refresh().await?;
            done = self.perform(&statement, &bindings).await;
        }
        done
    }

    /// Runs a last statement, and commits. If it is also the first, other writers cannot make it fail.
    pub async fn execute_and_commit(
        mut self,
        sql: &str,
        parameters: &[Parameter],
        settings: &Arc<QuerySettings>,
    ) -> Result<Done> {
        if !self.is_empty() {
            let done = self.execute(sql, parameters, settings).await?;
            return self.commit().await.map(|()| done);
        }
        self.is_lone = true;
        let statement = self.shared.parsed.statement(sql, &self.shared.host.cores).await?;
        let mut contest = Contest::new(&self.shared, true);
        loop {
            let bindings = self.begin_statement(parameters, settings);
            self.fresh_catalog().await?;
            let mut done = self.perform(&statement, &bindings).await?;
            match self.settle(&mut contest).await? {
                Ending::Committed { rows_dropped } => {
                    done.rows = done.rows.map(|rows| rows.saturating_sub(rows_dropped));
                    return Ok(done);
                }
                Ending::StartOver => {
                    self.incoming = self.shared.engine.log().incoming();
                    self.roll_back_to(Mark::default());
                    self.buffer = Buffer::new(&self.shared.pools, &self.shared.settings);
                }
            }
        }
    }

    pub async fn commit(mut self) -> Result<()> {
        match self.settle(&mut Contest::new(&self.shared, false)).await? {
            Ending::Committed { .. } => Ok(()),
            Ending::StartOver => Err(Error::internal("only a lone statement starts over")),
        }
    }

    /// The types that a statement's parameters take from their places in it, and the columns that it returns.
    pub async fn describe(&mut self, sql: &str, settings: &Arc<QuerySettings>) -> Result<Description> {
        let statement = self.shared.parsed.statement(sql, &self.shared.host.cores).await?;
        let bindings = self.begin_statement(&[], settings);
        let (with, statement) = split_with(&statement);
        let catalog = self.fresh_catalog().await?;
        let mut places = match statement {
            Statement::Insert(insert) => insert::places(&catalog, insert, with)?,
            Statement::Update(_) | Statement::Delete(_) => {
                let mut places = Places::default();
                Request::read(&catalog, statement, with)?.add_places(&mut places)?;
                places
            }
            _ => Places::default(),
        };
        let mut columns = None;
        if let Some(returning) = Returning::read(&catalog, statement, with)? {
            let mut scope = self.scope_of(&returning.query).await?;
            scope.substitutes.push(returning.substitute(&[])?);
            columns = Some(self.shared.engine.describe(bindings.query(returning.query.clone(), &scope)).await?.columns);
            places.substitutes.push(returning.substitute(&[])?);
            places.queries.push(returning.query);
        }
        let mut types = Vec::new();
        let mut learn = |index: usize, ty| {
            types.resize(types.len().max(index + 1), None);
            types[index].get_or_insert(ty);
        };
        places.parameters.into_iter().for_each(|(index, ty)| learn(index, ty));
        for query in places.queries {
            let used = literal::parameters_in(&query);
            if !used.is_empty() {
                let mut scope = self.scope_of(&query).await?;
                scope.substitutes.extend(places.substitutes.clone());
                let inferred = self.shared.engine.describe(bindings.query(query, &scope)).await?.parameters;
                used.into_iter()
                    .filter_map(|index| Some((index, *inferred.get(index)?)))
                    .for_each(|(at, ty)| learn(at, ty));
            }
        }
        Ok((types, columns))
    }

    async fn perform(&mut self, statement: &Statement, bindings: &Bindings) -> Result<Done> {
        let (with, statement) = split_with(statement);
        if Returning::is_in(statement)
            && let Some(returning) = Returning::read(&*self.fresh_catalog().await?, statement, with)?
        {
            let (scope, first) = (self.scope_of(&returning.query).await?, self.mark().steps);
            let done = self.add_steps(statement, with, bindings).await?;
            let returned = Box::pin(self.returned(&returning, first, &scope, bindings)).await?;
            return Ok(Done { returned: Some(returned), ..done });
        }
        self.add_steps(statement, with, bindings).await
    }

    async fn add_steps(
        &mut self,
        statement: &Statement,
        with: Option<&ast::With>,
        bindings: &Bindings,
    ) -> Result<Done> {
        match (with, statement) {
            (with, Statement::Insert(insert)) => self.insert(insert, with, bindings).await,
            (with, change @ (Statement::Update(_) | Statement::Delete(_))) => {
                self.rewrite(change, with, bindings).await
            }
            (_, statement) => self.define(statement, bindings).await,
        }
    }

    pub(super) fn begin_statement(&mut self, parameters: &[Parameter], settings: &Arc<QuerySettings>) -> Bindings {
        self.is_fresh = false;
        Bindings { parameters: parameters.to_vec(), settings: settings.clone(), now_micros: self.began_micros }
    }

    pub(super) fn forget_freshness(&mut self) {
        self.is_fresh = false;
    }

    /// Whether a statement may have failed only because it has not heard of someone's DDL.
    pub(super) fn may_be_stale<T>(&self, result: &Result<T>) -> bool {
        !self.is_fresh && matches!(result, Err(Error { kind: ErrorKind::Invalid(_), .. }))
    }

    pub(super) async fn catalog(&mut self) -> Result<Arc<Catalog>> {
        match &self.view {
            Some((_, catalog)) => Ok(catalog.clone()),
            None => Box::pin(self.refresh()).await,
        }
    }

    pub(super) async fn fresh_catalog(&mut self) -> Result<Arc<Catalog>> {
        if self.is_fresh { self.catalog().await } else { self.refresh().await }
    }

    /// The present statement's snapshot.
    pub(super) async fn snapshot(&mut self) -> Result<ReadSnapshot> {
        self.fresh_catalog().await?;
        let (snapshot, _) = self.view.as_ref().expect("a refresh leaves a view");
        Ok(self.shared.engine.reader().pin(snapshot.clone()))
    }

    pub(super) async fn refresh(&mut self) -> Result<Arc<Catalog>> {
        let commit_delay = if self.view.is_none() { self.commit_delay } else { CommitDelay::Off };
        let snapshot = self.shared.engine.log().snapshot_with_delay(commit_delay).await?;
        self.move_to(snapshot).await
    }

    /// Brings the steps so far in line with whatever DDL others have committed by this new snapshot.
    pub(super) async fn move_to(&mut self, snapshot: Snapshot) -> Result<Arc<Catalog>> {
        let mut catalog = snapshot.catalog.clone();
        for step in &mut self.steps {
            let run = match step {
                Step::Write(run) => run,
                Step::Ddl(ddl, truncated) => {
                    *truncated = truncated_by(ddl, &catalog);
                    ddl.preview(Arc::make_mut(&mut catalog))?;
                    continue;
                }
            };
            let name = &run.table.name;
            let Some(table) = catalog.tables.get(&run.table.id) else {
                let message = format!("{name} was dropped meanwhile; nothing was written");
                let is_back = catalog.names.contains_key(name);
                return Err(if is_back {
                    Error::retry(message)
                } else {
                    Error::invalid(SqlState::UNDEFINED_TABLE, message)
                });
            };
            if table.schema.version == run.table.schema.version {
                continue;
            }
            // With an ALTER of its own as well, a column id that it predicted may have gone to another column.
            if snapshot.catalog.tables.get(&table.id).is_none_or(|committed| committed.schema != table.schema) {
                return Err(Error::retry(format!("{name} was altered meanwhile; nothing was written")));
            }
            let mut converted = Run::new(table, run.basis.clone());
            converted.rekeys = run.rekeys;
            if let Some(basis) = converted.basis.as_mut().filter(|basis| basis.repair.is_bound_to_schema()) {
                basis.repair = Repair::StartOver;
            }
            for piece in &run.pieces {
                let batch = run.load(piece, &Keys::All, &self.shared.host.cores).await?;
                let batch = run::convert(&batch, &run.table.schema, &table.schema)?;
                run::check_nulls(&batch, &run.table.schema, table)?;
                converted.pieces.push(self.buffer.keep(&self.shared.host, batch).await?);
            }
            *run = converted;
        }
        (self.view, self.is_fresh) = (Some((snapshot, catalog.clone())), true);
        Ok(catalog)
    }

    /// Returns false if `IF [NOT] EXISTS` left nothing to do.
    pub(super) async fn push_ddl(&mut self, ddl: Ddl) -> Result<bool> {
        self.fresh_catalog().await?;
        let (_, catalog) = self.view.as_mut().expect("a refresh leaves a view");
        let has_effect = ddl.preview(Arc::make_mut(catalog))?;
        let truncated = truncated_by(&ddl, catalog);
        self.steps.extend(has_effect.then_some(Step::Ddl(ddl, truncated)));
        Ok(has_effect)
    }

    /// Order matters only within a table, so writes that read nothing join that table's last such run.
    pub(super) fn push_run(&mut self, mut run: Run) {
        let since_ddl = self.steps[self.marked_steps..].iter_mut().rev().map_while(|step| match step {
            Step::Write(run) => Some(run),
            Step::Ddl(..) => None,
        });
        match since_ddl.into_iter().find(|last| last.table.id == run.table.id) {
            _ if run.pieces.is_empty() => {}
            Some(last)
                if last.basis.is_none()
                    && run.basis.is_none()
                    && last.table.schema.version == run.table.schema.version =>
            {
                last.pieces.append(&mut run.pieces);
            }
            _ => self.steps.push(Step::Write(run)),
        }
    }

    pub(super) async fn keep(&mut self, run: &mut Run, batch: Batch) -> Result<()> {
        if !batch.is_empty() {
            self.incoming.add(run.table.id, batch.hashes.len() as u64);
            run.pieces.push(self.buffer.keep(&self.shared.host, batch).await?);
        }
        Ok(())
    }

    /// Moves a full batch to the run, and draws more defaults.
    pub(super) async fn tend(&mut self, writer: &mut RowWriter, run: &mut Run, bindings: &Bindings) -> Result<()> {
        if writer.is_full() {
            self.keep(run, writer.take_batch()).await?;
            tokio::task::yield_now().await;
        }
        let count = (4 * writer.rows_ended).clamp(16, MAX_DRAW);
        for (column, values) in writer.drawn.iter_mut().filter(|(_, values)| values.is_empty()) {
            *values = Box::pin(self.draw_defaults(&writer.table.schema.columns[*column], count, bindings)).await?;
        }
        Ok(())
    }

    pub(super) async fn draw_defaults(
        &mut self,
        column: &Column,
        count: u64,
        bindings: &Bindings,
    ) -> Result<Vec<Value>> {
        let default = Expr::Identifier("DEFAULT".into());
        let expr = match insert::assigned(&default, column, bindings)? {
            Assigned::Value(value) => return Ok(vec![value; count as usize]),
            Assigned::Expression(expr) => expr.into_owned(),
        };
        let mut series = syntax::query(&format!("SELECT 1 FROM generate_series(1, {count})"))?;
        let query = syntax::select(vec![expr], syntax::select_of(&mut series).from.split_off(0), None);
        let (mut rows, mut values) = (self.query(query, bindings).await?, Vec::new());
        while let Some(batch) = rows.try_next().await? {
            for Output { ty, values: drawn } in assign::outputs(&batch, bindings.zone())? {
                for datum in drawn.iter() {
                    values.push(bindings.assign(ty, datum, column.ty)?);
                }
            }
        }
        Ok(values)
    }

    /// Runs a query that sees the steps so far.
    pub(super) async fn query(&mut self, query: ast::Query, bindings: &Bindings) -> Result<RowStream> {
        let scope = self.scope_of(&query).await?;
        self.shared.engine.run(bindings.query(query, &scope)).await
    }
}

impl Bindings {
    pub fn query(&self, query: ast::Query, scope: &QueryScope) -> Query {
        let (parameters, settings) = (self.parameters.clone(), self.settings.clone());
        Query { sql: Statement::Query(Box::new(query)).into(), parameters, settings, scope: Some(scope.clone()) }
    }
}

/// Where a statement's parameters stand: straight in a column, or somewhere in a query that it would run.
#[derive(Default)]
pub(super) struct Places {
    parameters: Vec<(usize, PgType)>,
    pub queries: Vec<ast::Query>,
    pub substitutes: Vec<Substitute>,
}

impl Places {
    /// Notes the expression if it is just a parameter.
    pub fn take(&mut self, expr: &Expr, column: &Column) -> bool {
        let index = literal::as_parameter(expr);
        self.parameters.extend(index.map(|index| (index, column.ty.into())));
        index.is_some()
    }
}

/// `WITH … UPDATE …` is parsed as a query around the statement.
fn split_with(statement: &Statement) -> (Option<&ast::With>, &Statement) {
    match statement {
        Statement::Query(query) => match &*query.body {
            SetExpr::Insert(inner) | SetExpr::Update(inner) | SetExpr::Delete(inner) => (query.with.as_ref(), inner),
            _ => (None, statement),
        },
        _ => (None, statement),
    }
}
