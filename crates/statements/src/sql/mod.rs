//! SQL's write statements, as users of a [`Transaction`]: `INSERT`, `UPDATE`, `DELETE`, `MERGE`, `COPY … FROM STDIN` and DDL.

mod by_key;
mod cache;
mod column_source;
mod copy;
mod expiry;
mod insert;
mod merge;
mod on_conflict;
mod parameters;
mod point;
mod recheck;
mod repeats;
mod request;
mod returning;
mod sequence_calls;
mod shared_with;
mod target;
mod update;

use std::sync::Arc;

use datafusion::sql::sqlparser::ast::{self, SetExpr, Statement};
use futures::future::BoxFuture;
use silt_core::Result;
use silt_core::access::{Privileges, RoleId};
use silt_core::catalog::Catalog;
use silt_log::counter_gone;
use silt_query::{ParameterTypes, ParsePermit, QuerySettings, ResultColumn, StatementValues, check_qualifiers};
use silt_sql::types::{Parameter, PgType};
use silt_txn::Transaction;
use silt_txn::TransactionManager;
use silt_txn::commit::CommitEnding;
use silt_txn::values::literal::Bindings;
use silt_txn::workspace::Workspace;

use self::cache::{ParseCache, ParsedWrite};
pub(crate) use self::copy::serve_loads;
pub use self::copy::{CopyDecoder, CopyFormat, CopyHeader, CopyIn, CopyOptions, CopyStatement, Export};
pub use self::expiry::keep_expiring;
use self::merge::MergeRequest;
use self::parameters::ParameterPlaces;
use self::request::UpdateRequest;
pub use self::returning::Returned;
use self::returning::Returning;
use self::sequence_calls::SequenceCalls;
use crate::ddl;

type StatementTypes = (Vec<Option<PgType>>, Option<Vec<ResultColumn>>);

/// What the client is told of a statement.
pub struct Done {
    /// Such as `INSERT 0`, which a count may follow.
    pub verb: &'static str,
    pub rows: Option<u64>,
    pub notice: Option<String>,
    pub returned: Option<Returned>,
    /// The counts of the [`repeats`] that were carried out with it.
    repeats: Vec<u64>,
}

impl Done {
    pub(super) fn counted(verb: &'static str, rows: u64) -> Self {
        Self { verb, rows: Some(rows), notice: None, returned: None, repeats: Vec::new() }
    }

    pub fn tags_of_repeats(&self) -> Vec<String> {
        self.repeats.iter().map(|rows| format!("{} {rows}", self.verb)).collect()
    }

    pub fn tag(&self) -> String {
        self.rows.map_or_else(|| self.verb.to_owned(), |rows| format!("{} {rows}", self.verb))
    }
}

impl From<ddl::Defined> for Done {
    fn from(ddl::Defined { verb, rows, notice }: ddl::Defined) -> Self {
        Self { verb, rows, notice, returned: None, repeats: Vec::new() }
    }
}

/// Runs write statements from their text. Clones share one parse cache.
#[derive(Clone)]
pub struct SqlWriter {
    cache: Arc<ParseCache>,
}

impl Default for SqlWriter {
    fn default() -> Self {
        Self { cache: Arc::new(ParseCache::new()) }
    }
}

impl SqlWriter {
    /// Runs DDL, `INSERT`, `UPDATE` or `DELETE`. After an error, the transaction must be dropped or rolled back.
    pub async fn execute(
        &self,
        transaction: &mut Transaction,
        sql: &str,
        parameters: &[Parameter],
        settings: &Arc<QuerySettings>,
    ) -> Result<Done> {
        let workspace = transaction.workspace();
        let (parsed, _permit) = self.parse(workspace, sql, parameters).await?;
        let statement = &parsed.statement;
        if !may_be_blind(statement) {
            workspace.refuse_if_assumed()?;
        }
        let bindings = match may_share_snapshot(statement) {
            true => workspace.begin_pipelined_statement(parameters, settings),
            false => workspace.begin_statement(parameters, settings),
        };
        let types = parameter_types(workspace, sql, &parsed, &bindings).await?;
        let bindings = with_types(bindings, types.as_deref());
        let mut done = perform(workspace, statement, &bindings).await?;
        let repeats = workspace.take_repeats().into_iter();
        let repeats = Vec::from_iter(repeats.map(|parameters| with_types(bindings.with(parameters), types.as_deref())));
        if !repeats.is_empty() {
            done.repeats = Box::pin(repeats::run(workspace, statement, &repeats)).await;
            metrics::counter!("silt_txn_repeats_total").increment(done.repeats.len() as u64);
        }
        Ok(done)
    }

    /// Runs a last statement, and commits. If it is also the first, other writers cannot make it fail.
    pub async fn execute_and_commit(
        &self,
        transaction: Transaction,
        sql: &str,
        parameters: &[Parameter],
        settings: &Arc<QuerySettings>,
    ) -> Result<Done> {
        self.execute_check_and_commit(transaction, sql, parameters, settings, |_| Ok(())).await
    }

    /// The same, but `check` sees the result before the commit, and can still fail the statement.
    pub async fn execute_check_and_commit(
        &self,
        mut transaction: Transaction,
        sql: &str,
        parameters: &[Parameter],
        settings: &Arc<QuerySettings>,
        check: impl Fn(&Done) -> Result<()>,
    ) -> Result<Done> {
        if !transaction.workspace().try_make_lone() {
            let done = self.execute(&mut transaction, sql, parameters, settings).await?;
            check(&done)?;
            transaction.commit().await?;
            return Ok(done);
        }
        let (parsed, _permit) = self.parse(transaction.workspace(), sql, parameters).await?;
        let statement = &parsed.statement;
        let (mut workspace, mut commit) = transaction.begin_commit();
        if may_be_blind(statement) {
            workspace.assume_catalog().await;
        }
        loop {
            let bindings = workspace.begin_statement(parameters, settings);
            workspace.fresh_catalog().await?;
            let done = match parameter_types(&mut workspace, sql, &parsed, &bindings).await {
                Ok(types) => perform(&mut workspace, statement, &with_types(bindings, types.as_deref())).await,
                Err(error) => Err(error),
            };
            let mut done = match done {
                // Someone's DDL has set a counter since this round's snapshot, or the round had no snapshot.
                Err(error) if error == counter_gone() || workspace.assumed().is_some() => {
                    workspace.start_over();
                    continue;
                }
                done => done?,
            };
            check(&done)?;
            match commit.attempt(&mut workspace).await? {
                CommitEnding::Committed { rows_gained } => {
                    done.rows = done.rows.map(|rows| rows.saturating_add_signed(rows_gained));
                    return Ok(done);
                }
                CommitEnding::StartOver => workspace.start_over(),
            }
        }
    }

    /// Runs a statement that the general SQL parser does not read: one about roles, privileges, schemas, names or comments.
    /// Its text may hold a password, so it is never cached or quoted.
    pub async fn execute_command(
        &self,
        transaction: &mut Transaction,
        sql: &str,
        settings: &Arc<QuerySettings>,
    ) -> Result<Done> {
        let workspace = transaction.workspace();
        let bindings = workspace.begin_statement(&[], settings);
        ddl::define_from_text(workspace, sql, &bindings).await.map(Done::from)
    }

    /// Runs such a statement as the last, and commits. If it is also the first, other writers cannot make it fail.
    pub async fn execute_command_and_commit(
        &self,
        mut transaction: Transaction,
        sql: &str,
        settings: &Arc<QuerySettings>,
    ) -> Result<Done> {
        transaction.workspace().try_make_lone();
        let (mut workspace, mut commit) = transaction.begin_commit();
        loop {
            let bindings = workspace.begin_statement(&[], settings);
            let defined = ddl::define_from_text(&mut workspace, sql, &bindings).await?;
            match commit.attempt(&mut workspace).await? {
                CommitEnding::Committed { .. } => return Ok(defined.into()),
                CommitEnding::StartOver => workspace.start_over(),
            }
        }
    }

    /// Starts a `COPY … FROM STDIN`.
    pub async fn copy_in(
        &self,
        transaction: &mut Transaction,
        sql: &str,
        settings: &Arc<QuerySettings>,
    ) -> Result<CopyIn> {
        let _permit = transaction.workspace().resources().engine.admit(settings.role, sql).await?;
        CopyIn::begin(transaction, self.cache.copy(sql)?, settings).await
    }

    /// Runs a `COPY … FROM 's3://…'`, and counts its rows. `is_last` says that the transaction will commit straight after it.
    pub async fn load(
        &self,
        transaction: &mut Transaction,
        sql: &str,
        settings: &Arc<QuerySettings>,
        is_last: bool,
    ) -> Result<u64> {
        let workspace = transaction.workspace();
        let bindings = workspace.begin_statement(&[], settings);
        copy::load(workspace, sql, &bindings, is_last).await
    }

    /// Fails if a query or a write cannot be parsed.
    pub async fn check_syntax(&self, manager: &TransactionManager, role: RoleId, sql: &str) -> Result<()> {
        let _permit = manager.resources().engine.admit(role, sql).await?;
        self.cache.statement(sql, &manager.resources().host.cores).await.map(drop)
    }

    /// Fails if a statement for [`Self::execute_command`] cannot be parsed.
    pub fn check_command_syntax(sql: &str) -> Result<()> {
        ddl::check_syntax(sql)
    }

    /// Whether a `COPY` is binary, and how many columns it names. Its table need not exist.
    pub fn copy_format(&self, sql: &str) -> Result<(bool, usize)> {
        Ok(self.cache.copy(sql)?.outline())
    }

    /// The types that a statement's parameters take from their places in it, and the columns that it returns. `declared`
    /// has the types that the client gave.
    pub fn describe<'a>(
        &'a self,
        transaction: &'a mut Transaction,
        sql: &'a str,
        declared: &'a [Parameter],
        settings: &'a Arc<QuerySettings>,
    ) -> BoxFuture<'a, Result<StatementTypes>> {
        Box::pin(async move {
            let workspace = transaction.workspace();
            let (parsed, _permit) = self.parse(workspace, sql, &[]).await?;
            let statement = &parsed.statement;
            let bindings = workspace.begin_statement(&[], settings);
            let places = places_of(&*workspace.fresh_catalog().await?, statement, &bindings)?;
            let mut known = declared.to_vec();
            if parsed.repeats_untyped(declared) {
                let bindings = bindings.with(known);
                known = places.first_types(workspace, sql, statement, &bindings).await?.described(declared);
            }
            places.describe(workspace, known, &bindings).await
        })
    }

    /// Waits until the node has memory for the statement, and parses it.
    async fn parse(
        &self,
        workspace: &mut Workspace,
        sql: &str,
        parameters: &[Parameter],
    ) -> Result<(Arc<ParsedWrite>, ParsePermit)> {
        let resources = workspace.resources();
        let permit = resources.engine.admit_with(workspace.role(), sql, parameters).await?;
        Ok((self.cache.statement(sql, &resources.host.cores).await?, permit))
    }
}

fn may_share_snapshot(statement: &Statement) -> bool {
    match statement {
        Statement::Insert(insert) => insert.source.as_ref().is_none_or(|it| matches!(*it.body, SetExpr::Values(_))),
        other => matches!(other, Statement::Update(_) | Statement::Delete(_)),
    }
}

/// Whether it is worth trying with no snapshot. Its table may still make it read.
fn may_be_blind(statement: &Statement) -> bool {
    matches!(statement, Statement::Insert(insert) if insert.returning.is_none()) && may_share_snapshot(statement)
}

fn places_of(catalog: &Catalog, statement: &Statement, bindings: &Bindings) -> Result<ParameterPlaces> {
    let (with, statement) = split_with(statement);
    let (mut places, mut change) = (ParameterPlaces::default(), None);
    match statement {
        Statement::Merge(merge) => places = MergeRequest::read(catalog, merge, with, bindings)?.places()?,
        Statement::Query(query) if ddl::query_in(statement).is_none() => places = SequenceCalls::read(query)?.places(),
        Statement::Insert(insert) => places = insert::places(catalog, insert, with, bindings)?,
        Statement::Update(_) | Statement::Delete(_) => {
            change.insert(UpdateRequest::read(catalog, statement, with, bindings)?).add_choice(&mut places)?;
        }
        statement => places.clauses.extend(ddl::query_in(statement).map(Into::into)),
    }
    if let Some(returning) = Returning::read(catalog, statement, with, bindings)? {
        places.substitutes.push(returning.substitute(&[])?);
        places.clauses.push(returning.query.clone().into());
        places.returning = Some(returning.query);
    }
    change.map_or(Ok(()), |change| change.add_values(&mut places))?;
    Ok(ParameterPlaces { target: returning::target_of(statement).map(|(name, _)| name.clone()), ..places })
}

/// The one type of each untyped parameter, if the statement names any of them twice.
async fn parameter_types(
    workspace: &mut Workspace,
    sql: &str,
    parsed: &ParsedWrite,
    bindings: &Bindings,
) -> Result<Option<Arc<ParameterTypes>>> {
    let Bindings { parameters, settings, .. } = bindings;
    if !parsed.repeats_untyped(parameters) {
        return Ok(None);
    }
    let catalog = workspace.fresh_catalog().await?;
    if let Some(types) = workspace.resources().engine.kept_parameter_types(sql, parameters, settings, &catalog) {
        return Ok(Some(types));
    }
    let statement = &parsed.statement;
    let finding =
        async { places_of(&catalog, statement, bindings)?.first_types(workspace, sql, statement, bindings).await };
    Box::pin(finding).await.map(Some)
}

fn with_types(mut bindings: Bindings, types: Option<&ParameterTypes>) -> Bindings {
    types.into_iter().for_each(|types| types.give_to(&mut bindings.parameters));
    bindings
}

fn perform<'a>(
    workspace: &'a mut Workspace,
    statement: &'a Statement,
    bindings: &'a Bindings,
) -> BoxFuture<'a, Result<Done>> {
    Box::pin(async move {
        let catalog = workspace.fresh_catalog().await?;
        check_qualifiers(statement, &|written| {
            bindings.settings.search_path.find(&catalog, workspace.role(), written).ok()?
        })?;
        let (with, statement) = split_with(statement);
        let sharing = shared_with::may_read_again(with, statement)
            .then(|| Bindings { statement: Arc::new(StatementValues::with_common_tables()), ..bindings.clone() });
        let bindings = sharing.as_ref().unwrap_or(bindings);
        if Returning::is_in(statement)
            && let Some(returning) = Returning::read(&*workspace.fresh_catalog().await?, statement, with, bindings)?
        {
            workspace.authorize(&returning.table, Privileges::SELECT).await?;
            Box::pin(returning.refuse_other_columns(workspace, statement, bindings)).await?;
            let scope = workspace.scope_of(&returning.query).await?;
            // The savepoint keeps this statement's changes in steps of their own.
            workspace.writes_mut().savepoint();
            let first = workspace.writes().len();
            let done = add_steps(workspace, statement, with, bindings).await?;
            let returned = Box::pin(returning::returned(workspace, &returning, first, &scope, bindings)).await?;
            return Ok(Done { returned: Some(returned), ..done });
        }
        add_steps(workspace, statement, with, bindings).await
    })
}

async fn add_steps(
    workspace: &mut Workspace,
    statement: &Statement,
    with: Option<&ast::With>,
    bindings: &Bindings,
) -> Result<Done> {
    match (with, statement) {
        (with, Statement::Insert(insert)) => insert::insert(workspace, insert, with, bindings).await,
        (with, change @ (Statement::Update(_) | Statement::Delete(_))) => {
            target::refuse_hidden_key(change)?;
            update::update(workspace, change, with, bindings).await
        }
        (with, Statement::Merge(merge)) => {
            target::refuse_hidden_key(statement)?;
            Box::pin(merge::merge(workspace, merge, with, bindings)).await
        }
        (_, Statement::Query(query)) if ddl::query_in(statement).is_none() => {
            Box::pin(SequenceCalls::read(query)?.run(workspace, bindings)).await
        }
        (_, statement) => Box::pin(ddl::define(workspace, statement, bindings)).await.map(Done::from),
    }
}

/// `WITH … UPDATE …` is parsed as a query around the statement.
fn split_with(statement: &Statement) -> (Option<&ast::With>, &Statement) {
    match statement {
        Statement::Query(query) => match &*query.body {
            SetExpr::Insert(inner) | SetExpr::Update(inner) | SetExpr::Delete(inner) | SetExpr::Merge(inner) => {
                (query.with.as_ref(), inner)
            }
            _ => (None, statement),
        },
        _ => (None, statement),
    }
}
