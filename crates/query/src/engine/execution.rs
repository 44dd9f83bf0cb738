//! From a logical plan to rows.

use std::sync::{Arc, OnceLock};

use datafusion::arrow::array::{ArrayRef, RecordBatch, StringViewArray};
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryReservation};
use datafusion::execution::{SessionState, TaskContext};
use datafusion::logical_expr::LogicalPlan;
use datafusion::physical_plan::joins::{CrossJoinExec, NestedLoopJoinExec};
use datafusion::physical_plan::recursive_query::RecursiveQueryExec;
use datafusion::physical_plan::statistics::{StatisticsArgs, StatisticsContext};
use datafusion::physical_plan::{ExecutionPlan, execute_stream};
use futures::TryStreamExt;
use silt_core::{Error, Result};
use silt_scan::leaf::Estimate;
use silt_sql::error::from_datafusion;
use silt_sql::scratch;
use tokio::sync::mpsc;

use super::{Engine, subqueries};
use crate::distributed::{self, Attempt, Distribution, Failure};
use crate::joins::{self, Runner};
use crate::planner::WantedResult;
use crate::planner::plan_cache::BoundPlan;
use crate::runtime::{QueryId, sessions};
use crate::settings::{Distribute, QuerySettings};
use crate::windows;

/// Each attempt but the last has lost a different worker.
const MAX_ATTEMPTS: usize = 6;

enum Physical {
    Here(Arc<dyn ExecutionPlan>),
    Spread(Attempt),
}

/// One query's state and memory, which its subqueries share.
pub(super) struct Execution {
    engine: Engine,
    state: SessionState,
    context: Arc<TaskContext>,
    /// It gets one when it is first spread.
    id: OnceLock<QueryId>,
}

impl Execution {
    pub(super) fn new(engine: Engine, state: SessionState) -> Self {
        let context = sessions::context(state.config().clone(), engine.0.memory.for_query());
        Self { engine, state, context, id: OnceLock::new() }
    }

    pub(super) async fn send_rows(&self, plan: LogicalPlan, batches: mpsc::Sender<RecordBatch>) -> Result<()> {
        self.stream(&self.optimise(plan).await?, None, batches, false).await.map(drop)
    }

    pub(super) async fn send_bound_rows(&self, bound: BoundPlan, batches: mpsc::Sender<RecordBatch>) -> Result<()> {
        metrics::counter!("silt_query_generic_plans_total").increment(1);
        self.stream(&self.with_key_filters(bound.plan.clone()).await?, Some(&bound), batches, false).await.map(drop)
    }

    pub(super) async fn send_plan(
        &self,
        plan: LogicalPlan,
        wanted: WantedResult,
        to: mpsc::Sender<RecordBatch>,
    ) -> Result<()> {
        let plan = self.optimise(plan).await?;
        let has_run = wanted == WantedResult::PlanWithMetrics;
        let physical = if has_run {
            let (batches, mut unwanted) = mpsc::channel(1);
            tokio::join!(self.stream(&plan, None, batches, true), async { while unwanted.recv().await.is_some() {} })
                .0?
        } else {
            match self.physical(&plan, None, self.distribute(), false).await? {
                Physical::Here(physical) => physical,
                Physical::Spread(attempt) => attempt.plan().clone(),
            }
        };
        let text = distributed::explain(&physical, has_run).await?;
        let lines: ArrayRef = Arc::new(StringViewArray::from_iter_values(text.lines()));
        to.send(RecordBatch::try_from_iter([("plan", lines)]).map_err(Error::internal)?).await.ok();
        Ok(())
    }

    async fn optimise(&self, plan: LogicalPlan) -> Result<LogicalPlan> {
        let plan = subqueries::evaluate(plan, self).await?;
        let plan = self.state.optimizer().optimize(plan, &self.state, |_, _| {}).map_err(from_datafusion)?;
        self.with_key_filters(plan).await
    }

    /// It changes only what the plan's tables know.
    async fn with_key_filters(&self, plan: LogicalPlan) -> Result<LogicalPlan> {
        if self.state.config().get_extension::<QuerySettings>().is_some_and(|settings| settings.worst_join_sides) {
            return Ok(plan);
        }
        joins::transfer(plan, matches!(self.distribute(), Distribute::Always | Distribute::Shuffle), self).await
    }

    fn distribute(&self) -> Distribute {
        self.state.config().get_extension::<QuerySettings>().map_or(Distribute::Never, |settings| settings.distribute)
    }

    /// The name by which the query's tasks find its memory, on this node and on others.
    fn id(&self, distribution: &Distribution) -> QueryId {
        *self.id.get_or_init(|| {
            let id = distribution.new_query_id();
            self.engine.0.memory.register(id, self.context.memory_pool());
            id
        })
    }

    async fn physical(
        &self,
        plan: &LogicalPlan,
        bound: Option<&BoundPlan>,
        mode: Distribute,
        with_metrics: bool,
    ) -> Result<Physical> {
        let (forecast, distribution) = (Estimate::of(plan).await?, self.engine.0.distribution.get());
        let crew = distribution.and_then(|distribution| distribution.crew(&forecast, mode));
        let mut state = self.state.clone();
        forecast.configure(state.config_mut(), crew.as_ref().map_or(1, |crew| crew.size()));
        if crew.as_ref().is_some_and(|crew| crew.may_gather()) && forecast.is_summed() {
            // So few groups are merged sooner than they could be dealt out to partitions.
            state.config_mut().options_mut().optimizer.repartition_aggregations = false;
        }
        let physical = match bound {
            Some(bound) if let Some(physical) = bound.operators(plan, &state).await.transpose() => physical,
            _ => state.query_planner().create_physical_plan(plan, &state).await,
        };
        let fuses = state.config().get_extension::<QuerySettings>().is_some_and(|settings| settings.fuse);
        let physical =
            physical.and_then(|plan| if fuses { silt_scan::fused::fuse(plan, forecast.groups) } else { Ok(plan) });
        let physical = physical
            .and_then(silt_scan::join_output::wrap_joins)
            .and_then(windows::count_memory)
            .map_err(from_datafusion)?;
        let Some((distribution, crew)) = distribution.zip(crew) else { return Ok(Physical::Here(physical)) };
        let query = self.id(distribution);
        let attempt = distribution.attempt(query, physical.clone(), crew, state, &self.context, with_metrics).await?;
        Ok(attempt.map_or(Physical::Here(physical), Physical::Spread))
    }

    /// Runs an optimised plan until it ends or nobody listens, and returns what ran, with its metrics. The tables in
    /// `plan` keep its snapshot pinned meanwhile, for every node.
    async fn stream(
        &self,
        plan: &LogicalPlan,
        bound: Option<&BoundPlan>,
        batches: mpsc::Sender<RecordBatch>,
        with_metrics: bool,
    ) -> Result<Arc<dyn ExecutionPlan>> {
        let (mut mode, mut attempts) = (self.distribute(), 0);
        loop {
            let attempt = match self.physical(plan, bound, mode, with_metrics).await? {
                Physical::Here(physical) => return self.stream_here(physical, batches).await,
                Physical::Spread(attempt) => attempt,
            };
            let (physical, pump) = (attempt.plan().clone(), attempt.pump(batches.clone()));
            attempts += 1;
            match attempt.oversee(self.engine.0.threads.run_large(pump)).await {
                Ok(()) => return Ok(physical),
                Err(Failure::LostWorker(_)) if attempts < MAX_ATTEMPTS => {}
                Err(Failure::Passing(_)) if attempts == 1 => {}
                Err(Failure::Unsendable(why)) => {
                    tracing::warn!(%why, "running a query on one node, because it cannot be sent to others");
                    mode = Distribute::Never;
                }
                Err(Failure::LostWorker(error) | Failure::Passing(error) | Failure::Final(error)) => return Err(error),
            }
        }
    }

    async fn stream_here(
        &self,
        physical: Arc<dyn ExecutionPlan>,
        batches: mpsc::Sender<RecordBatch>,
    ) -> Result<Arc<dyn ExecutionPlan>> {
        let (running, context) = (Arc::clone(&physical), Arc::clone(&self.context));
        let pump = async move {
            let mut stream = scratch::counted_in(context.memory_pool(), || execute_stream(running, context.clone()))
                .map_err(from_datafusion)?;
            while let Some(batch) = stream.try_next().await.map_err(from_datafusion)? {
                if batch.num_rows() > 0 && batches.send(batch).await.is_err() {
                    break;
                }
            }
            Ok(())
        };
        if rows_handled(&*physical) <= self.engine.0.settings.small_query_rows {
            pump.await?;
        } else {
            self.engine.0.threads.run_large(pump).await?;
        }
        Ok(physical)
    }
}

impl subqueries::SubqueryRunner for Execution {
    async fn run_subquery(&self, plan: LogicalPlan, batches: mpsc::Sender<RecordBatch>) -> Result<()> {
        self.send_rows(plan, batches).await
    }
}

impl Runner for Execution {
    async fn run(&self, plan: LogicalPlan, batches: mpsc::Sender<RecordBatch>) -> Result<()> {
        self.stream(&plan, None, batches, false).await.map(drop)
    }

    fn reservation(&self) -> MemoryReservation {
        MemoryConsumer::new("a key filter").register(self.context.memory_pool())
    }
}

/// Roughly how many rows a plan works through. What is not known is taken to be very many.
fn rows_handled(plan: &dyn ExecutionPlan) -> usize {
    let inputs = plan.children().into_iter().map(|input| rows_handled(&**input));
    if plan.is::<RecursiveQueryExec>() {
        usize::MAX
    } else if plan.is::<CrossJoinExec>() || plan.is::<NestedLoopJoinExec>() {
        inputs.fold(1, |product, rows| product.saturating_mul(rows.max(1)))
    } else {
        inputs.reduce(usize::saturating_add).unwrap_or_else(|| {
            let statistics = StatisticsContext::new().compute(plan, &StatisticsArgs::new());
            statistics.ok().and_then(|statistics| statistics.num_rows.get_value().copied()).unwrap_or(usize::MAX)
        })
    }
}
