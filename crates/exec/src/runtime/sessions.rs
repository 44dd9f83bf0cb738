//! Sets DataFusion up: its options, rules and functions, for each query and for each task of a distributed query.

use std::sync::{Arc, OnceLock};

use datafusion::config::ConfigOptions;
use datafusion::execution::runtime_env::RuntimeEnv;
use datafusion::execution::{FunctionRegistry, SessionState, SessionStateBuilder, SessionStateDefaults, TaskContext};
use datafusion::logical_expr::AggregateUDF;
use datafusion::prelude::SessionConfig;
use silt_core::access::RoleId;
use silt_scan::fused::KeepLayouts;
use silt_scan::leaf::Parallelism;
use silt_sql::functions::lazy::LazyOperator;
use silt_sql::functions::lists::{LISTS, Registered};
use silt_sql::types::DateOrder;

use super::collecting;
use super::fairness::CpuLedger;
use super::memory::{QueryId, QueryMemory};
use super::progress::QueryProgress;
use crate::joins::JoinOptions;
use crate::receipt::QueryCost;
use crate::settings::QuerySettings;

/// What the planner adds to every session.
#[derive(Clone, Copy)]
pub struct PlannerHooks {
    /// Starts a session for a number of threads, with the planner's options and rules.
    pub builder: fn(usize, Arc<RuntimeEnv>) -> SessionStateBuilder,
    /// The aggregates that its rules put into plans, and that are on no list.
    pub aggregates: fn() -> Vec<Arc<AggregateUDF>>,
    /// Tells its rules of a query's settings.
    pub configure: fn(&mut SessionConfig, &QuerySettings),
}

/// A session with every function registered, which a worker needs to decode a plan. A query can reach only those that
/// are on the lists.
fn build(planner: PlannerHooks, threads: usize, runtime: Arc<RuntimeEnv>) -> SessionState {
    let builder = (planner.builder)(threads, runtime)
        .with_scalar_functions(SessionStateDefaults::default_scalar_functions())
        .with_higher_order_functions(LazyOperator::ALL.map(LazyOperator::function).into())
        .with_window_functions(SessionStateDefaults::default_window_functions())
        .with_table_function_list(SessionStateDefaults::default_table_functions());
    let mut state = with_aggregates(planner, builder);
    for function in LISTS.registered() {
        match function {
            Registered::Scalar(function) => drop(state.register_udf(Arc::clone(function))),
            Registered::Window(function) => drop(state.register_udwf(Arc::clone(function))),
            Registered::Aggregate(_) => {}
        }
    }
    state
}

fn with_aggregates(planner: PlannerHooks, builder: SessionStateBuilder) -> SessionState {
    let mut state = builder.with_aggregate_functions(SessionStateDefaults::default_aggregate_functions()).build();
    for function in LISTS.registered() {
        if let Registered::Aggregate(function) = function {
            drop(state.register_udaf(Arc::clone(function)));
        }
    }
    for function in (planner.aggregates)() {
        drop(state.register_udaf(function));
    }
    for name in collecting::NAMES {
        let function = state.udaf(name).expect("it is registered above");
        drop(state.register_udaf(collecting::counted(function)));
    }
    state
}

/// A context to run a plan in. It has no functions, because a plan holds its own, and copying hundreds of names would
/// cost more than a small scan.
pub fn context(config: SessionConfig, memory: Arc<RuntimeEnv>) -> Arc<TaskContext> {
    let (scalar, higher_order, aggregate, window) = Default::default();
    Arc::new(TaskContext::new(None, String::new(), config, scalar, higher_order, aggregate, window, memory))
}

fn set_settings(config: &mut SessionConfig, settings: &Arc<QuerySettings>) {
    config.set_extension(Arc::clone(settings));
    if settings.worst_join_sides || settings.shuffles_joins {
        let joins = JoinOptions { worst_sides: settings.worst_join_sides, shuffles: settings.shuffles_joins };
        config.options_mut().extensions.insert(joins);
    }
    if config.batch_size() != settings.batch_rows {
        *config = config.clone().with_batch_size(settings.batch_rows.max(1));
    }
}

/// One query's configuration, and DataFusion's session for it if it comes to need one.
///
/// Only planning does. A session takes longer to copy than a small query takes to run from the plan cache.
pub struct QuerySession {
    base: Arc<SessionState>,
    config: SessionConfig,
    state: OnceLock<Arc<SessionState>>,
}

impl QuerySession {
    pub fn config(&self) -> &SessionConfig {
        &self.config
    }

    pub fn state(&self) -> &SessionState {
        self.state.get_or_init(|| {
            let mut state = SessionState::clone(&self.base);
            *state.config_mut() = self.config.clone();
            state.mark_start_execution();
            Arc::new(state)
        })
    }

    /// A session in which DataFusion's planner chooses operators for this parallelism.
    pub fn state_for(&self, parallelism: Parallelism) -> SessionState {
        let mut state = self.state().clone();
        parallelism.apply_to(state.config_mut());
        state
    }

    /// The same query, with other settings.
    pub fn with_settings(&self, settings: &Arc<QuerySettings>) -> Self {
        let mut state = self.state().clone();
        set_settings(state.config_mut(), settings);
        Self { base: self.base.clone(), config: state.config().clone(), state: Arc::new(state).into() }
    }
}

/// Makes the sessions of queries, and of the tasks that run their parts. Cheap to clone.
#[derive(Clone)]
pub struct Sessions {
    planner: PlannerHooks,
    threads: usize,
    functions: Arc<SessionState>,
    /// Each query that is planned takes a copy, so it has only the functions that optimiser rules look up: aggregates.
    base: Arc<SessionState>,
    memory: QueryMemory,
    ledger: Arc<CpuLedger>,
}

impl Sessions {
    pub fn new(planner: PlannerHooks, threads: usize, memory: QueryMemory, ledger: Arc<CpuLedger>) -> Self {
        let functions = Arc::new(build(planner, threads, memory.for_query(RoleId::ADMIN)));
        let mut base = with_aggregates(planner, (planner.builder)(threads, memory.for_query(RoleId::ADMIN)));
        base.config_mut().set_extension(memory.summary_cache.clone());
        base.config_mut().set_extension(memory.layout_cache.clone());
        base.config_mut().set_extension(memory.arrangement_cache.clone());
        Self { planner, threads, functions, base: Arc::new(base), memory, ledger }
    }

    pub(crate) fn ledger(&self) -> Arc<CpuLedger> {
        self.ledger.clone()
    }

    /// A session for a query that is sure to be planned.
    pub fn for_query(&self, settings: &Arc<QuerySettings>) -> SessionState {
        self.apply(SessionState::clone(&self.base), settings)
    }

    pub fn open(&self, settings: &Arc<QuerySettings>) -> QuerySession {
        let mut config = self.base.config().clone();
        self.configure(&mut config, settings);
        QuerySession { base: self.base.clone(), config, state: OnceLock::new() }
    }

    pub fn functions(&self) -> &Arc<SessionState> {
        &self.functions
    }

    /// How a distributed query is doing on this node, if it has work here.
    pub(crate) fn progress_of(&self, query: QueryId) -> Option<Arc<QueryProgress>> {
        self.memory.progress_of(query)
    }

    /// What a distributed query has cost on this node since that was last taken.
    pub(crate) fn take_cost(&self, query: QueryId, has_ended: bool) -> QueryCost {
        self.memory.take_cost(query, has_ended)
    }

    /// A context for a gather's task, whose plan is already made. Its operators can find `extension` in the
    /// configuration.
    pub fn context<T: Send + Sync + 'static>(
        &self,
        query: QueryId,
        settings: &Arc<QuerySettings>,
        extension: Arc<T>,
    ) -> Arc<TaskContext> {
        let mut config = self.base.config().clone().with_extension(extension);
        self.configure(&mut config, settings);
        context(config, self.memory.for_task(query, settings.role))
    }

    /// A whole session for the task of a stage. Of `config`, only the extensions are kept.
    pub(crate) fn for_task(
        &self,
        query: QueryId,
        mut config: SessionConfig,
        settings: &Arc<QuerySettings>,
    ) -> SessionState {
        // It is built afresh, because the memory pool of a session cannot be replaced, and rebuilding from a copy would
        // register its functions in a random order.
        let mut state = build(self.planner, self.threads, self.memory.for_stage(query, settings.role));
        let extensions = std::mem::take(&mut config.options_mut().extensions);
        *config.options_mut() = ConfigOptions::clone(state.config_options());
        config.options_mut().extensions = extensions;
        *state.config_mut() = config
            .with_extension(self.memory.summary_cache.clone())
            .with_extension(self.memory.layout_cache.clone())
            .with_extension(self.memory.arrangement_cache.clone());
        self.apply(state, settings)
    }

    /// Scans and optimiser rules find the settings among the configuration's extensions.
    fn apply(&self, mut state: SessionState, settings: &Arc<QuerySettings>) -> SessionState {
        self.configure(state.config_mut(), settings);
        state.mark_start_execution();
        state
    }

    fn configure(&self, config: &mut SessionConfig, settings: &Arc<QuerySettings>) {
        set_settings(config, settings);
        config.set_extension(Arc::new(self.ledger.open_account(settings.connection, settings.role)));
        config.set_extension(Arc::new(settings.reuse_aggregates));
        config.set_extension(Arc::new(KeepLayouts(settings.keep_layouts)));
        (self.planner.configure)(config, settings);
        if !settings.time_zone.is_utc() || settings.time_zone.date_order != DateOrder::default() {
            settings.time_zone.set_for_session(config.options_mut());
        }
    }
}
