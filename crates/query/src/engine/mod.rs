//! Runs SQL at one snapshot.
//!
//! A query is one task on the engine's own threads, so that it can neither stall the network nor outlive its
//! [`Rows`], and a panic in it fails only that query. It goes through:
//!
//! 1. the [planner](crate::planner), which gives a logical plan with PostgreSQL's meaning;
//! 2. [`subqueries`], which runs its scalar subqueries and puts their values in their place;
//! 3. DataFusion's optimiser;
//! 4. [`Execution::stream`], the one place where a plan is turned into rows.

mod activity;
mod collecting;
mod execution;
mod memory;
mod queue;
mod rows;
mod session;
mod subqueries;
mod threads;

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::sync::{Arc, OnceLock};

use datafusion::arrow::datatypes::{Field, Schema as ArrowSchema, SchemaRef};
use datafusion::catalog::TableProvider;
use datafusion::execution::SessionState;
use datafusion::sql::sqlparser::ast;
use serde::{Deserialize, Serialize};
use silt_core::catalog::{Catalog, Member};
use silt_core::{NodeName, Result, Schema};
use silt_delta::DeltaClient;
use silt_host::Host;
use silt_host::rpc::Routes;
use silt_log::LogClient;
use silt_scan::fused::Reuse;
use silt_scan::reader::{ReadSnapshot, TableReader};
use silt_sql::types::{Parameter, PgType, TimeZone};

use self::activity::Activity;
pub(crate) use self::activity::{ListQueries, Running};
use self::execution::Execution;
use self::memory::Memory;
pub(crate) use self::memory::QueryId;
pub use self::rows::Rows;
pub(crate) use self::session::Sessions;
use self::threads::Threads;
use crate::distributed::{Distribute, Distribution};
use crate::planner::generic::{Bound, GenericPlan, GenericPlans, Known, PlanCacheMode, Shape};
use crate::planner::{self, Relations, ResultColumn, Wanted};

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct EngineSettings {
    /// What all queries together may hold in sorts, joins and aggregates. One query may take half.
    pub memory_bytes: usize,
    /// Where they go past that. Without it, the system's temporary folder.
    pub spill_folder: Option<PathBuf>,
    pub spill_bytes: u64,
    /// What the partial aggregates that are kept between queries may take, besides.
    pub reuse_bytes: u64,
    /// How many cores queries use. Zero means all that the process may.
    pub threads: usize,
    /// A query that reads more rows than this runs on threads apart from the small ones.
    pub small_query_rows: usize,
}

impl Default for EngineSettings {
    fn default() -> Self {
        Self {
            memory_bytes: 4 << 30,
            spill_folder: None,
            spill_bytes: 32 << 30,
            reuse_bytes: 256 << 20,
            threads: 0,
            small_query_rows: 1 << 20,
        }
    }
}

/// The part of a session that its queries can see.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct QuerySettings {
    pub time_zone: TimeZone,
    pub reuse_aggregates: Reuse,
    pub distribute: Distribute,
    /// Whether filters, joins and aggregates may run inside the scan.
    pub fuse: bool,
    /// Whether hash joins build on their larger sides, without key filters. It is for testing, and only planning reads it.
    #[serde(skip)]
    pub worst_join_sides: bool,
    #[serde(skip)]
    pub plan_cache_mode: PlanCacheMode,
    /// The number that the client knows its connection by.
    pub connection: i32,
    /// Every setting as `SHOW` shows it, by its name in lower case. Only planning reads them, so workers get none.
    #[serde(skip)]
    pub variables: Arc<BTreeMap<String, String>>,
}

impl Default for QuerySettings {
    fn default() -> Self {
        Self {
            time_zone: TimeZone::utc(),
            reuse_aggregates: Reuse::On,
            distribute: Distribute::Auto,
            fuse: true,
            worst_join_sides: false,
            plan_cache_mode: PlanCacheMode::Auto,
            connection: 0,
            variables: Arc::default(),
        }
    }
}

#[derive(Clone)]
pub struct Query {
    pub sql: Sql,
    pub parameters: Vec<Parameter>,
    pub settings: Arc<QuerySettings>,
    /// Without one, the query takes a fresh snapshot.
    pub scope: Option<Scope>,
}

#[derive(Clone)]
pub enum Sql {
    Text(Arc<str>),
    /// From [`crate::parse`], which bounds its depth.
    Parsed(Box<ast::Statement>),
}

impl From<&str> for Sql {
    fn from(text: &str) -> Self {
        Self::Text(text.into())
    }
}

impl From<ast::Statement> for Sql {
    fn from(statement: ast::Statement) -> Self {
        Self::Parsed(Box::new(statement))
    }
}

/// What a query reads.
#[derive(Clone)]
pub struct Scope {
    pub snapshot: ReadSnapshot,
    /// Where names are looked up: the snapshot's own, or a transaction's after its DDL.
    pub catalog: Arc<Catalog>,
    /// Read in place of the tables of these names, inside views too.
    pub substitutes: Vec<(String, Arc<dyn TableProvider>)>,
}

impl Scope {
    pub fn at(snapshot: ReadSnapshot) -> Self {
        Self { catalog: Arc::clone(snapshot.catalog()), snapshot, substitutes: Vec::new() }
    }
}

#[derive(Clone, Debug)]
pub struct Description {
    pub parameters: Vec<PgType>,
    pub columns: Vec<ResultColumn>,
    /// The tables and views in its own text.
    pub relations: BTreeSet<String>,
    /// Those, and the ones behind its views.
    pub tables: BTreeSet<String>,
}

/// The Arrow form of a table's rows.
pub fn arrow_schema(schema: &Schema) -> SchemaRef {
    let fields =
        schema.columns.iter().map(|column| Field::new(&column.name, silt_part::arrow_type(column.ty), column.nullable));
    Arc::new(ArrowSchema::new(fields.collect::<Vec<_>>()))
}

/// Cheap to clone.
#[derive(Clone)]
pub struct Engine(Arc<Shared>);

struct Shared {
    reader: TableReader,
    log: LogClient,
    delta: DeltaClient,
    settings: EngineSettings,
    sessions: Sessions,
    generic_plans: GenericPlans,
    memory: Memory,
    threads: Threads,
    activity: Activity,
    /// Without it, every query runs on this node alone.
    distribution: OnceLock<Distribution>,
}

impl Engine {
    pub fn new(reader: TableReader, log: LogClient, delta: DeltaClient, settings: EngineSettings) -> Result<Self> {
        silt_sql::scratch::follow_spawned_tasks();
        let (memory, threads) = (Memory::new(&settings)?, Threads::start(settings.threads, reader.cores())?);
        let sessions = Sessions::new(threads.count(), memory.clone());
        Ok(Self(Arc::new(Shared {
            reader,
            log,
            delta,
            settings,
            sessions,
            generic_plans: GenericPlans::new(),
            memory,
            threads,
            activity: Activity::default(),
            distribution: OnceLock::new(),
        })))
    }

    /// From now on, spreads big queries over the query nodes and takes its share of theirs. Call it on the runtime that
    /// serves the network.
    pub fn distribute(&self, host: &Host, me: Member, routes: &mut Routes) -> &Distribution {
        let Shared { reader, sessions, threads, distribution, .. } = &*self.0;
        let sessions = sessions.clone();
        routes.on(self, |engine, ListQueries| async move { Ok(engine.0.activity.running()) });
        distribution
            .get_or_init(|| Distribution::new(host.clone(), me, reader.clone(), sessions, threads.for_tasks(), routes))
    }

    pub fn reader(&self) -> &TableReader {
        &self.0.reader
    }

    pub fn log(&self) -> &LogClient {
        &self.0.log
    }

    pub(crate) fn delta(&self) -> &DeltaClient {
        &self.0.delta
    }

    /// What each query node is running.
    pub(crate) async fn running(&self) -> Vec<(Option<NodeName>, Vec<Running>)> {
        let own = self.0.activity.running();
        let Some(distribution) = self.0.distribution.get() else { return vec![(None, own)] };
        distribution.running(own).await.into_iter().map(|(node, queries)| (Some(node), queries)).collect()
    }

    /// How many queries have lately been waiting for a core, on average. It samples, so ask a few times a second.
    pub fn queries_waiting(&self) -> f64 {
        self.0.threads.queries_waiting()
    }

    pub(crate) fn functions(&self) -> &SessionState {
        self.0.sessions.functions()
    }

    /// Returns once the query is planned and its columns are known. Dropping the future or the rows stops it.
    pub async fn run(&self, mut query: Query) -> Result<Rows> {
        let engine = self.clone();
        Rows::from_task(&self.0.threads, async move |output| {
            let _listed = engine.0.activity.list(&query);
            let state = engine.0.sessions.for_query(&query.settings);
            if let Some(bound) = engine.generic_plan(&mut query, &state).await? {
                let rows = output.begin(bound.generic.columns.clone());
                return Execution::new(engine.clone(), state).send_bound_rows(bound, rows).await;
            }
            let (syntax, wanted, scope) = engine.open(query.sql, query.scope).await?;
            let (plan, columns) = {
                let relations = Relations::new(&engine, &state, &query.settings, scope.as_ref());
                planner::plan(syntax, &query.parameters, &relations)?
            };
            let execution = Execution::new(engine.clone(), state);
            match wanted {
                Wanted::Rows => execution.send_rows(plan, output.begin(columns)).await,
                _ => execution.send_plan(plan, wanted, output.begin(plan_columns())).await,
            }
        })
        .await
    }

    /// Only the types of the query's parameters are used, and they may be missing.
    pub async fn describe(&self, query: Query) -> Result<Description> {
        let engine = self.clone();
        let task = self.0.threads.spawn_small(async move {
            let (syntax, wanted, scope) = engine.open(query.sql, query.scope).await?;
            let state = engine.0.sessions.for_query(&query.settings);
            let relations = Relations::new(&engine, &state, &query.settings, scope.as_ref());
            let (parameters, columns) = planner::describe_parameters(syntax, &query.parameters, &relations)?;
            let columns = if wanted == Wanted::Rows { columns } else { plan_columns() };
            let named = relations.named();
            Ok(Description { parameters, columns, relations: named.directly, tables: named.all })
        });
        task.await
    }

    /// The plan for the query's shape, with its values, if there is one or it is time to make one. Either way, the
    /// query may be left with its snapshot.
    async fn generic_plan(&self, query: &mut Query, state: &SessionState) -> Result<Option<Bound>> {
        let (plans, settings) = (&self.0.generic_plans, &query.settings);
        // A transaction that has written sees tables of its own.
        let is_plain = |it: &Scope| it.substitutes.is_empty() && Arc::ptr_eq(&it.catalog, it.snapshot.catalog());
        let shape = match &query.sql {
            _ if settings.plan_cache_mode == PlanCacheMode::ForceCustom || settings.worst_join_sides => None,
            Sql::Text(text) if query.scope.as_ref().is_none_or(is_plain) => {
                Shape::of(text, &query.parameters, &settings.time_zone)
            }
            _ => None,
        };
        let Some(shape) = shape else { return Ok(None) };
        let Some(known) = plans.find(&shape, settings.plan_cache_mode) else { return Ok(None) };
        if matches!(known, Known::NotYet) && !shape.query().is_some_and(|query| planner::names_a_relation(&query)) {
            plans.keep(&shape, None);
            return Ok(None);
        }
        let scope = match query.scope.take() {
            Some(scope) => query.scope.insert(scope),
            None => query.scope.insert(Scope::at(self.0.reader.snapshot().await?)),
        };
        let plan = match known {
            Known::Made(plan) if plan.holds_in(&scope.catalog) => Some(plan),
            _ => {
                let made = GenericPlan::make(&shape, Relations::new(self, state, settings, Some(scope))).map(Arc::new);
                plans.keep(&shape, made.clone());
                made
            }
        };
        Ok(plan.and_then(|plan| plan.bind(&shape, &settings.time_zone, &self.0.reader, &scope.snapshot)))
    }

    async fn open(&self, sql: Sql, scope: Option<Scope>) -> Result<(Box<ast::Query>, Wanted, Option<Scope>)> {
        let statement = match sql {
            Sql::Text(text) => planner::parse(&text)?,
            Sql::Parsed(statement) => *statement,
        };
        let (syntax, wanted) = planner::query_of(statement)?;
        let scope = match scope {
            None if planner::names_a_relation(&syntax) => Some(Scope::at(self.0.reader.snapshot().await?)),
            scope => scope,
        };
        Ok((syntax, wanted, scope))
    }
}

fn plan_columns() -> Vec<ResultColumn> {
    vec![ResultColumn { name: "QUERY PLAN".to_owned(), ty: PgType::TEXT }]
}
