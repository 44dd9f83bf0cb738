//! From a logical plan to rows.

use std::sync::Arc;

use datafusion::arrow::array::{ArrayRef, RecordBatch, StringViewArray};
use datafusion::execution::{SessionState, TaskContext};
use datafusion::logical_expr::LogicalPlan;
use datafusion::physical_plan::display::DisplayableExecutionPlan;
use datafusion::physical_plan::joins::{CrossJoinExec, NestedLoopJoinExec};
use datafusion::physical_plan::recursive_query::RecursiveQueryExec;
use datafusion::physical_plan::statistics::{StatisticsArgs, StatisticsContext};
use datafusion::physical_plan::{ExecutionPlan, execute_stream};
use futures::TryStreamExt;
use silt_core::{Error, Result};
use tokio::sync::mpsc;

use super::{Engine, subqueries};
use crate::error::from_datafusion;
use crate::planner::Wanted;

/// One query's state and memory, which its subqueries share.
pub(super) struct Execution {
    engine: Engine,
    state: SessionState,
    context: Arc<TaskContext>,
}

impl Execution {
    pub(super) fn new(engine: Engine, state: SessionState) -> Self {
        let context = Arc::new(TaskContext::from(&state).with_runtime(engine.0.memory.for_query()));
        Self { engine, state, context }
    }

    pub(super) async fn send_rows(&self, plan: LogicalPlan, batches: mpsc::Sender<RecordBatch>) -> Result<()> {
        self.stream(&self.optimise(plan).await?, batches).await.map(drop)
    }

    pub(super) async fn send_plan(
        &self,
        plan: LogicalPlan,
        wanted: Wanted,
        to: mpsc::Sender<RecordBatch>,
    ) -> Result<()> {
        let plan = self.optimise(plan).await?;
        let text = if wanted == Wanted::PlanWithMetrics {
            let (batches, mut unwanted) = mpsc::channel(1);
            let (ran, ()) =
                tokio::join!(self.stream(&plan, batches), async { while unwanted.recv().await.is_some() {} });
            DisplayableExecutionPlan::with_metrics(&*ran?).indent(false).to_string()
        } else {
            DisplayableExecutionPlan::new(&*self.physical(&plan).await?).indent(false).to_string()
        };
        let lines: ArrayRef = Arc::new(StringViewArray::from_iter_values(text.lines()));
        to.send(RecordBatch::try_from_iter([("plan", lines)]).map_err(Error::internal)?).await.ok();
        Ok(())
    }

    async fn optimise(&self, plan: LogicalPlan) -> Result<LogicalPlan> {
        let plan = subqueries::evaluate(plan, self).await?;
        self.state.optimizer().optimize(plan, &self.state, |_, _| {}).map_err(from_datafusion)
    }

    async fn physical(&self, plan: &LogicalPlan) -> Result<Arc<dyn ExecutionPlan>> {
        self.state.query_planner().create_physical_plan(plan, &self.state).await.map_err(from_datafusion)
    }

    /// Runs an optimised plan until it ends or nobody listens, and returns what ran, with its metrics.
    async fn stream(&self, plan: &LogicalPlan, batches: mpsc::Sender<RecordBatch>) -> Result<Arc<dyn ExecutionPlan>> {
        let physical = self.physical(plan).await?;
        let (running, context) = (Arc::clone(&physical), Arc::clone(&self.context));
        let pump = async move {
            let mut stream = execute_stream(running, context).map_err(from_datafusion)?;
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
