//! An operator that stands above each of DataFusion's joins and does five things.
//!
//! - It keeps the join within its query's memory, by [`running`] it on disk if its build side does not fit.
//! - It yields now and then. A query can be cancelled, and its thread given to another, only when it yields. Scans
//!   yield between blocks, but a join can make hours of work out of one block, and DataFusion yields only once in 128
//!   batches of a leaf. A join that finds no rows is interrupted through its [`condition`].
//! - It prunes the lists of [`string_buffers`], which would otherwise multiply from one join to the next.
//! - It merges the [`small_batches`] of a cross join.
//! - If the join carries arrays, it asks for short batches. A join copies an array once for each row that it matches.
//!
//! It never changes a row, so the fused scan skips it when it takes over a join.

mod buckets;
mod condition;
mod memory;
mod pairs;
mod ranks;
mod repeats;
mod running;
mod shape;
mod shared_work;
mod small_batches;
mod string_buffers;
mod supplied;
#[cfg(test)]
mod tests;

use std::fmt;
use std::future::ready;
use std::sync::{Arc, OnceLock};

use datafusion::arrow::array::RecordBatch;
use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNodeRecursion};
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_expr::PhysicalExpr;
use datafusion::physical_plan::joins::{CrossJoinExec, HashJoinExec, NestedLoopJoinExec};
use datafusion::physical_plan::metrics::MetricsSet;
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::{DisplayAs, DisplayFormatType, ExecutionPlan, PlanProperties};
use futures::StreamExt;
use futures::stream::BoxStream;
use silt_sql::plan_walk::Walk;
use silt_sql::yielding::{TIME_SLICE, yield_periodically};

pub use self::condition::JoinCondition;
pub use self::memory::{JOIN_CONSUMER, optional_reservation};
use self::running::RunningJoin;
pub use self::string_buffers::compact_strings;

/// A physical plan.
pub type Plan = Arc<dyn ExecutionPlan>;
type Batches = BoxStream<'static, Result<RecordBatch>>;

/// The rows in a batch of a join that carries arrays or records.
const NESTED_BATCH_ROWS: usize = 64;

/// Puts a [`JoinOutputExec`] above every hash join, cross join and nested-loop join in the plan.
pub fn wrap_joins(plan: Plan) -> Result<Plan> {
    let wrap = |plan: Plan| {
        Ok(if is_join(&*plan) { Transformed::yes(JoinOutputExec::over(plan)?) } else { Transformed::no(plan) })
    };
    plan.transform_up(wrap).data()
}

fn is_join(plan: &dyn ExecutionPlan) -> bool {
    plan.is::<HashJoinExec>() || plan.is::<CrossJoinExec>() || plan.is::<NestedLoopJoinExec>()
}

/// Runs the join below it.
pub struct JoinOutputExec {
    input: Plan,
    running: OnceLock<RunningJoin>,
}

impl JoinOutputExec {
    pub fn over(input: Plan) -> Result<Plan> {
        Ok(Arc::new(Self { input: condition::make_interruptible(input)?, running: OnceLock::new() }))
    }

    fn running(&self) -> Result<&RunningJoin> {
        match self.running.get() {
            Some(running) => Ok(running),
            None => RunningJoin::new(&self.input).map(|running| self.running.get_or_init(|| running)),
        }
    }
}

impl ExecutionPlan for JoinOutputExec {
    fn name(&self) -> &str {
        "JoinOutputExec"
    }

    fn properties(&self) -> &Arc<PlanProperties> {
        self.input.properties()
    }

    fn children(&self) -> Vec<&Plan> {
        vec![&self.input]
    }

    fn with_new_children(self: Arc<Self>, mut children: Vec<Plan>) -> Result<Plan> {
        Ok(Arc::new(Self { input: children.remove(0), running: OnceLock::new() }))
    }

    fn apply_expressions(
        &self,
        _: &mut dyn FnMut(&Arc<dyn PhysicalExpr>) -> Result<TreeNodeRecursion>,
    ) -> Result<TreeNodeRecursion> {
        Ok(TreeNodeRecursion::Continue)
    }

    fn execute(&self, partition: usize, context: Arc<TaskContext>) -> Result<SendableRecordBatchStream> {
        if !is_join(&*self.input) {
            return self.input.execute(partition, context);
        }
        let is_nested = self.schema().fields().iter().any(|field| field.data_type().is_nested());
        let context = if is_nested { with_short_batches(&context) } else { context };
        let mut output = self.running()?.execute(partition, context)?;
        if self.input.is::<CrossJoinExec>() {
            output = small_batches::merge(output).boxed();
        }
        let steps = condition::in_steps(&*self.input, output, TIME_SLICE);
        let batches = yield_periodically(steps).filter_map(ready).map(|batch| string_buffers::prune(batch?));
        Ok(Box::pin(RecordBatchStreamAdapter::new(self.schema(), batches)))
    }

    /// They add to those of the join below.
    fn metrics(&self) -> Option<MetricsSet> {
        self.running.get().map(RunningJoin::metrics)
    }
}

fn with_short_batches(context: &TaskContext) -> Arc<TaskContext> {
    let config = context.session_config();
    Arc::new(TaskContext::new(
        context.task_id(),
        context.session_id(),
        config.clone().with_batch_size(config.batch_size().min(NESTED_BATCH_ROWS)),
        context.scalar_functions().clone(),
        context.higher_order_functions().clone(),
        context.aggregate_functions().clone(),
        context.window_functions().clone(),
        context.runtime_env(),
    ))
}

impl DisplayAs for JoinOutputExec {
    fn fmt_as(&self, _: DisplayFormatType, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("JoinOutputExec")
    }
}

impl fmt::Debug for JoinOutputExec {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_tuple(self.name()).field(&self.input).finish()
    }
}
