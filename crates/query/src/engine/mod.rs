//! Runs SQL at one snapshot.
//!
//! A query is one task on the engine's own threads. So it cannot stall the network or outlive its [`RowStream`], and a
//! panic in it fails only that query. It goes through these steps:
//!
//! 1. The [planner](crate::planner) makes a logical plan with PostgreSQL's meaning, and the role's [rights](crate::rights) are checked.
//! 2. [`subqueries`] runs the plan's scalar subqueries, and puts their values in their place.
//! 3. DataFusion optimises the plan.
//! 4. [`subtotals`] answers its aggregates from rollups, where it can.
//! 5. [`execution`] finds the key filters of its joins, chooses the nodes, and runs it.
//!
//! A query whose shape or whole text is in the plan cache starts at step 4. The simplest of those are answered [`in_place`].

mod execution;
mod in_place;
mod parameters;
mod rollups;
mod row_stream;
mod subqueries;
mod subtotals;

use std::path::PathBuf;
use std::sync::{Arc, OnceLock};

use datafusion::logical_expr::LogicalPlan;
use datafusion::sql::sqlparser::ast;
use futures::future::BoxFuture;
use silt_advisor::Demands;
use silt_core::access::RoleId;
use silt_core::{NodeName, Result};
use silt_delta::DeltaClient;
use silt_exec::activity::{Activity, ListQueries, RunningQuery};
use silt_exec::distributed::{Distribution, Fleet};
use silt_exec::explain::Timings;
use silt_exec::runtime::sessions::QuerySession;
use silt_exec::runtime::{ParseBudget, ParsePermit, QueryMemory, Sessions, Threads};
use silt_exec::settings::{EngineSettings, PlanCacheMode, QuerySettings};
use silt_host::Host;
use silt_host::rpc::Routes;
use silt_log::LogClient;
use silt_rollup::Rollups;
use silt_scan::reader::TableReader;
use silt_sql::types::{Parameter, PgType};
use tokio::time::Instant;

use self::execution::Execution;
pub use self::row_stream::RowStream;
use crate::planner::plan_cache::{BoundPlan, CacheLookup, GenericPlan, PlanCache, QueryShape, QueryText, ReaderClass};
use crate::planner::{self, ExplainOptions, Relations, Sources, WantedResult};
use crate::request::{Query, QueryDescription, QueryScope, ResultColumn, Sql};
use crate::rights::Rights;
use crate::source_lag::{HeardProgress, LagCheck};
use crate::system::{FetchSettings, Introspection, StoredParser, SuppliedTable, ViewColumns};

/// Plans and runs the queries of one node. It is cheap to clone.
#[derive(Clone)]
pub struct Engine(Arc<EngineState>);

struct EngineState {
    reader: TableReader,
    log: LogClient,
    delta: DeltaClient,
    settings: EngineSettings,
    sessions: Sessions,
    plan_cache: PlanCache,
    rollups: Rollups,
    /// It is absent if Silt is to make no rollups of its own.
    demands: Option<Demands>,
    memory: QueryMemory,
    parsing: ParseBudget,
    threads: Arc<Threads>,
    activity: Activity,
    /// Without it, every query runs on this node alone.
    distribution: OnceLock<Distribution>,
    fetch_settings: OnceLock<FetchSettings>,
    supplied_tables: OnceLock<Vec<(&'static str, Box<dyn SuppliedTable>)>>,
    view_columns: ViewColumns,
    heard_progress: HeardProgress,
}

impl Engine {
    /// Queries spill to `spill_folder` or, without one, to the system's temporary folder.
    pub fn new(
        reader: TableReader,
        log: LogClient,
        delta: DeltaClient,
        settings: EngineSettings,
        spill_folder: Option<PathBuf>,
    ) -> Result<Self> {
        let memory = QueryMemory::new(&settings, spill_folder.as_deref())?;
        let threads = Arc::new(Threads::start(&settings, reader.cores())?);
        let sessions =
            Sessions::new(planner::session::HOOKS, threads.count(), memory.clone(), threads.ledger().clone());
        Ok(Self(Arc::new(EngineState {
            reader,
            log,
            delta,
            parsing: ParseBudget::new(settings.parse_bytes),
            plan_cache: PlanCache::new(settings.plan_bytes),
            rollups: Rollups::default(),
            demands: (settings.auto_rollup_ratio > 0.0).then(Demands::default),
            settings,
            sessions,
            memory,
            threads,
            activity: Activity::default(),
            distribution: OnceLock::new(),
            fetch_settings: OnceLock::new(),
            supplied_tables: OnceLock::new(),
            view_columns: ViewColumns::default(),
            heard_progress: HeardProgress::default(),
        })))
    }

    /// From now on, spreads big queries over the query nodes, and runs tasks of their queries. Call it on the runtime
    /// that serves the network.
    pub fn distribute(&self, host: &Host, fleet: Fleet, routes: &mut Routes) -> &Distribution {
        let EngineState { reader, sessions, threads, distribution, .. } = &*self.0;
        let sessions = sessions.clone();
        routes.on(self, |engine, ListQueries| async move { Ok(engine.0.activity.running()) });
        distribution.get_or_init(|| {
            Distribution::new(
                host.clone(),
                fleet,
                reader.clone(),
                sessions,
                threads.for_tasks(),
                self.0.settings.warming.clone(),
                routes,
            )
        })
    }

    /// Says how to fill `silt.node_settings`. Only the binary knows the settings of every crate.
    pub fn fetch_settings_with(&self, fetch: FetchSettings) {
        self.0.fetch_settings.get_or_init(|| fetch);
    }

    /// Says how to fill these tables of the schema `silt`, which are empty until then.
    pub fn supply_tables(&self, tables: Vec<(&'static str, Box<dyn SuppliedTable>)>) {
        self.0.supplied_tables.get_or_init(|| tables);
    }

    pub fn reader(&self) -> &TableReader {
        &self.0.reader
    }

    pub fn log(&self) -> &LogClient {
        &self.0.log
    }

    /// How many queries have lately been waiting for a core, on average. It samples, so ask a few times a second.
    pub fn queries_waiting(&self) -> f64 {
        self.0.threads.queries_waiting()
    }

    fn sources(&self) -> Sources<'_> {
        Sources { reader: &self.0.reader, functions: self.0.sessions.functions(), system: Arc::new(self.clone()) }
    }

    async fn rights_to_run(&self, query: &mut Query) -> Result<Rights> {
        let lag = LagCheck::of(&query.settings, &self.0.heard_progress, &self.0.log).await?;
        Ok(Rights::of(query, &self.0.log).await?.with_lag_check(lag))
    }

    fn reader_class(&self, settings: &QuerySettings) -> ReaderClass {
        match settings.role {
            RoleId::ADMIN => ReaderClass::default(),
            role => self.0.plan_cache.readers.of(role, &self.0.reader.latest_catalog()),
        }
    }

    /// Waits until the node has memory for a role's statement with this text. Keep the permit for as long as its syntax tree.
    pub async fn admit(&self, role: RoleId, sql: &str) -> Result<ParsePermit> {
        self.admit_with(role, sql, &[]).await
    }

    /// The same for a statement with these parameters, which are copied to each place that names them.
    pub async fn admit_with(&self, role: RoleId, sql: &str, parameters: &[Parameter]) -> Result<ParsePermit> {
        silt_host::memory::admit().await?;
        self.0.parsing.reserve(role, sql, parameters).await
    }

    /// A query that is already parsed is part of a write statement, which has been admitted.
    async fn admit_query(&self, query: &Query) -> Result<Option<ParsePermit>> {
        let Sql::Text(text) = &query.sql else { return Ok(None) };
        self.admit_with(query.settings.role, text, &query.parameters).await.map(Some)
    }

    /// Returns once the query is planned and its columns are known. Dropping the future or the rows stops it.
    pub fn run(&self, mut query: Query) -> BoxFuture<'_, Result<RowStream>> {
        Box::pin(async move {
            let _permit = self.admit_query(&query).await?;
            let (plan, shape) = self.glance_at_cache(&query);
            if let Some(plan) = plan.filter(|plan| plan.has_taken_shortcut())
                && let Some(rows) = self.run_in_place(plan, shape.as_ref(), &mut query).await?
            {
                return Ok(rows);
            }
            Box::pin(self.spawn(query, shape)).await
        })
    }

    /// `shape` is the query's, if that has already been found.
    async fn spawn(&self, mut query: Query, shape: Option<QueryShape>) -> Result<RowStream> {
        let (engine, role) = (self.clone(), query.settings.role);
        let outline = self.0.threads.check_room_for(role, query.sql.text().map(|text| &**text))?;
        RowStream::from_task(
            &self.0.threads,
            Arc::clone(&query.settings),
            self.0.memory.new_account(),
            async move |output| {
                let _registration = engine.0.activity.register(query.sql.text().cloned(), &query.settings);
                let session = engine.0.sessions.open(&query.settings);
                let _outline = outline.of(session.config());
                let rights = engine.rights_to_run(&mut query).await?;
                let reader = engine.reader_class(&query.settings);
                let text = cacheable_sql(&query)
                    .and_then(|sql| QueryText::of(sql, &query.parameters, &query.settings, reader));
                let cached = match engine.plan_of_text(text.as_ref(), &mut query, &rights).await? {
                    Some(bound) => Some(bound),
                    None => engine.generic_plan(&mut query, shape, &session, &rights).await?,
                };
                if let Some(bound) = cached {
                    let execution = Execution::new(engine.clone(), session);
                    output.watch(execution.context());
                    let rows = output.begin(bound.generic.columns.clone());
                    return execution.send_bound_rows(bound, rows).await;
                }
                let (began, mut timings) = (Instant::now(), Timings::default());
                let whole_text = if let Sql::Text(text) = &query.sql { Some(Arc::clone(text)) } else { None };
                let (syntax, mut wanted, mut scope) =
                    engine.parse_and_take_snapshot(query.sql, query.scope, &query.settings, &mut timings).await?;
                let (plan, columns, optimised, reads_two_snapshots) = {
                    let relations = Relations::new(engine.sources(), session.state(), &query.settings, scope.as_ref());
                    let parameters =
                        engine.with_types(whole_text.as_deref(), &syntax, &query.parameters, &relations)?;
                    let (plan, columns) = planner::plan(syntax, &parameters, &relations)?;
                    let named = relations.named();
                    if let Some(scope) = &scope {
                        rights.check(&named.reads, &scope.catalog)?;
                        if let WantedResult::Plan(options) = &mut wanted {
                            options.hides_details =
                                named.hides_details || !rights.sees_through_views(&named.reads, &scope.catalog);
                            options.hides_rows =
                                named.hides_rows || rights.is_lent_hidden_rows(&named.reads, &scope.catalog);
                        }
                    }
                    let text = text.filter(|_| matches!(wanted, WantedResult::Rows));
                    let optimised = text.and_then(|text| engine.optimise_and_keep(text, &plan, &columns, &relations));
                    (plan, columns, optimised, named.reads_two_snapshots)
                };
                // To hold it would keep the delta from shrinking, and only the plan's own scans need it.
                scope.iter_mut().for_each(|scope| scope.today = None);
                let execution = Execution::new(engine.clone(), session).within(scope.as_ref(), wanted);
                let execution = if reads_two_snapshots { execution.alone() } else { execution };
                output.watch(execution.context());
                match wanted {
                    _ if let Some(plan) = optimised => execution.send_optimised_rows(plan, output.begin(columns)).await,
                    WantedResult::Rows => execution.send_rows(plan, output.begin(columns)).await,
                    WantedResult::Plan(options) => {
                        timings.planning = began.elapsed().saturating_sub(timings.snapshot);
                        execution.send_plan(plan, options, timings, output.begin(plan_columns(options))).await
                    }
                }
            },
        )
        .await
    }

    /// Plans a query to find its columns and the types of its parameters. The values of the parameters are not used,
    /// and their types may be missing. As in PostgreSQL, this needs no privilege: the names and types of columns are public
    /// to whoever may log in.
    pub fn describe(&self, mut query: Query) -> BoxFuture<'_, Result<QueryDescription>> {
        Box::pin(async move {
            let _permit = self.admit_query(&query).await?;
            let (engine, role) = (self.clone(), query.settings.role);
            let description = Box::pin(async move {
                Rights::of(&mut query, &engine.0.log).await?;
                let (syntax, wanted, scope) = engine
                    .parse_and_take_snapshot(query.sql, query.scope, &query.settings, &mut Timings::default())
                    .await?;
                let state = engine.0.sessions.for_query(&query.settings);
                let relations =
                    Relations::new(engine.sources(), &state, &query.settings, scope.as_ref()).only_describing();
                let (parameters, columns) =
                    planner::stoppable(|| planner::describe_parameters(syntax, &query.parameters, &relations))?;
                let columns = if let WantedResult::Plan(options) = wanted { plan_columns(options) } else { columns };
                let named = relations.named();
                Ok(QueryDescription {
                    parameters,
                    columns,
                    relations: named.directly,
                    instants: relations.instants.take(),
                })
            });
            let account = self.0.memory.new_account();
            self.0.threads.spawn_small(role, async move { account.run(description).await }).await
        })
    }

    /// Returns the plan of an earlier query with the same text, if it still holds. A snapshot that this takes is left in `query`.
    async fn plan_of_text(
        &self,
        text: Option<&QueryText>,
        query: &mut Query,
        rights: &Rights,
    ) -> Result<Option<BoundPlan>> {
        let Some(plan) = text.and_then(|text| self.0.plan_cache.find_text(text)) else { return Ok(None) };
        if let Some(bound) = plan.without_snapshot() {
            return Ok(Some(bound));
        }
        let scope = self.scope_of(&mut query.scope, &query.settings).await?;
        if !plan.holds_in(&scope.catalog, &query.settings) {
            return Ok(None);
        }
        rights.check(&plan.reads, &scope.catalog)?;
        Ok(plan.bind_values(Vec::new(), &self.0.reader, &scope.snapshot))
    }

    /// Optimises a plan and keeps it for its text, unless it must first have some of its values computed.
    fn optimise_and_keep(
        &self,
        text: QueryText,
        plan: &LogicalPlan,
        columns: &[ResultColumn],
        relations: &Relations<'_>,
    ) -> Option<LogicalPlan> {
        let (optimised, generic) = GenericPlan::of_text(plan, columns, relations)?;
        if let Some(generic) = generic {
            self.0.plan_cache.keep_text(text, generic);
        }
        Some(optimised)
    }

    async fn fresh_scope(&self, settings: &QuerySettings) -> Result<QueryScope> {
        let scope = QueryScope::at(self.0.reader.snapshot().await?);
        settings.check_login(&scope.catalog.access).map(|()| scope)
    }

    /// Takes a snapshot for a query that has none yet.
    async fn scope_of<'a>(
        &self,
        scope: &'a mut Option<QueryScope>,
        settings: &QuerySettings,
    ) -> Result<&'a QueryScope> {
        let taken = match scope.take() {
            Some(scope) => scope,
            None => self.fresh_scope(settings).await?,
        };
        Ok(scope.insert(taken))
    }

    /// Returns the cached plan for the query's shape, bound to its values, if there is one or it is time to make one. A
    /// snapshot that this takes is left in `query`, so that ordinary planning need not take another.
    async fn generic_plan(
        &self,
        query: &mut Query,
        shape: Option<QueryShape>,
        session: &QuerySession,
        rights: &Rights,
    ) -> Result<Option<BoundPlan>> {
        let cache = &self.0.plan_cache;
        let shape = shape.or_else(|| {
            cache.shape_of(
                cacheable_sql(query)?,
                &query.parameters,
                &query.settings,
                self.reader_class(&query.settings),
            )
        });
        let Some(shape) = shape else { return Ok(None) };
        let settings = &query.settings;
        let Some(found) = cache.find(&shape, settings.plan_cache_mode) else { return Ok(None) };
        // A query that reads no table needs no snapshot, so do not take one just to plan it.
        if matches!(found, CacheLookup::NotYet) && !shape.query().is_some_and(|query| planner::names_a_relation(&query))
        {
            cache.keep(&shape, None);
            return Ok(None);
        }
        let scope = self.scope_of(&mut query.scope, settings).await?;
        let plan = match found {
            CacheLookup::Made(plan) if plan.holds_in(&scope.catalog, settings) => Some(plan),
            _ => {
                let relations = Relations::new(self.sources(), session.state(), settings, Some(scope));
                let made = GenericPlan::make(&shape, relations).map(Arc::new);
                cache.keep(&shape, made.clone());
                made
            }
        };
        let Some(plan) = plan else { return Ok(None) };
        rights.check(&plan.reads, &scope.catalog)?;
        Ok(plan.bind(&shape, settings, &self.0.reader, scope))
    }

    /// Parses a query. It also takes a snapshot, unless the query has one already or names no table or view.
    async fn parse_and_take_snapshot(
        &self,
        sql: Sql,
        scope: Option<QueryScope>,
        settings: &QuerySettings,
        timings: &mut Timings,
    ) -> Result<(Box<ast::Query>, WantedResult, Option<QueryScope>)> {
        let statement = match sql {
            #[expect(clippy::disallowed_methods, reason = "the text is the client's own")]
            Sql::Text(text) => planner::parse(&text)?,
            Sql::Parsed(statement) | Sql::Within(statement, _) => *statement,
        };
        let (syntax, wanted) = planner::query_of(statement)?;
        let parsed_at = Instant::now();
        let scope = match scope {
            None if planner::names_a_relation(&syntax) => Some(self.fresh_scope(settings).await?),
            scope => scope,
        };
        timings.snapshot = parsed_at.elapsed();
        Ok((syntax, wanted, scope))
    }
}

impl Introspection for Engine {
    fn stored_parser(&self) -> StoredParser {
        planner::STORED_PARSER
    }

    fn log(&self) -> &LogClient {
        &self.0.log
    }

    fn reader(&self) -> &TableReader {
        &self.0.reader
    }

    fn delta(&self) -> &DeltaClient {
        &self.0.delta
    }

    fn running_queries(&self) -> BoxFuture<'_, Vec<(Option<NodeName>, Vec<RunningQuery>)>> {
        Box::pin(async move {
            let own = self.0.activity.running();
            let Some(distribution) = self.0.distribution.get() else { return vec![(None, own)] };
            distribution.running(own).await.into_iter().map(|(node, queries)| (Some(node), queries)).collect()
        })
    }

    fn fetch_settings(&self) -> Option<&FetchSettings> {
        self.0.fetch_settings.get()
    }

    fn supplied_table(&self, name: &str) -> Option<&dyn SuppliedTable> {
        self.0.supplied_tables.get()?.iter().find(|(supplied, _)| *supplied == name).map(|(_, table)| &**table)
    }

    fn describe(&self, query: Query) -> BoxFuture<'_, Result<QueryDescription>> {
        Engine::describe(self, query)
    }

    fn rollups(&self) -> &Rollups {
        &self.0.rollups
    }

    fn view_columns(&self) -> &ViewColumns {
        &self.0.view_columns
    }
}

/// The query's text, unless it may not use the plan cache.
fn cacheable_sql(query: &Query) -> Option<&str> {
    let settings = &query.settings;
    if settings.plan_cache_mode == PlanCacheMode::ForceCustom || settings.worst_join_sides || !settings.rewrites {
        return None;
    }
    // A transaction that has written sees tables of its own, which a shared plan knows nothing about.
    let has_own_tables =
        |scope: &QueryScope| !scope.substitutes.is_empty() || !Arc::ptr_eq(&scope.catalog, scope.snapshot.catalog());
    if query.scope.as_ref().is_some_and(|scope| has_own_tables(scope) || scope.past.is_some()) {
        return None;
    }
    let Sql::Text(text) = &query.sql else { return None };
    Some(text)
}

/// The columns of the result of `EXPLAIN`.
fn plan_columns(options: ExplainOptions) -> Vec<ResultColumn> {
    let ty = if options.is_json { silt_core::ColumnType::Json.into() } else { PgType::TEXT };
    vec![ResultColumn::new("QUERY PLAN", ty)]
}
