//! An operator that stands above each of DataFusion's joins and does three things to its output.
//!
//! - It yields now and then. A query can be cancelled, and its thread given to another, only when it yields. Scans
//!   yield between blocks, but a join can make hours of work out of one block, and DataFusion yields only once in 128
//!   batches of a leaf.
//! - It prunes the lists of [`string_buffers`], which would otherwise multiply from one join to the next.
//! - If the join carries arrays, it asks for short batches. A join copies an array once for each row that it matches.
//!
//! It never changes a row, so [`crate::fused`] skips it when it takes over a join.

mod string_buffers;

use std::fmt;
use std::sync::Arc;

use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode, TreeNodeRecursion};
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_expr::PhysicalExpr;
use datafusion::physical_plan::joins::{CrossJoinExec, HashJoinExec, NestedLoopJoinExec};
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::{DisplayAs, DisplayFormatType, ExecutionPlan, PlanProperties};
use futures::StreamExt;

use crate::yielding::yield_periodically;

/// The rows in a batch of a join that carries arrays or records.
const NESTED_BATCH_ROWS: usize = 64;

/// Puts a [`JoinOutputExec`] above every hash join, cross join and nested-loop join in the plan.
pub fn wrap_joins(plan: Arc<dyn ExecutionPlan>) -> Result<Arc<dyn ExecutionPlan>> {
    let wrap = |plan: Arc<dyn ExecutionPlan>| {
        let is_join = plan.is::<HashJoinExec>() || plan.is::<CrossJoinExec>() || plan.is::<NestedLoopJoinExec>();
        Ok(if is_join { Transformed::yes(JoinOutputExec::over(plan)) } else { Transformed::no(plan) })
    };
    plan.transform_up(wrap).data()
}

/// Passes on a join's batches with their string buffers pruned, and yields to other tasks now and then.
#[derive(Debug)]
pub struct JoinOutputExec {
    input: Arc<dyn ExecutionPlan>,
}

impl JoinOutputExec {
    pub fn over(input: Arc<dyn ExecutionPlan>) -> Arc<dyn ExecutionPlan> {
        Arc::new(Self { input })
    }
}

impl ExecutionPlan for JoinOutputExec {
    fn name(&self) -> &str {
        "JoinOutputExec"
    }

    fn properties(&self) -> &Arc<PlanProperties> {
        self.input.properties()
    }

    fn children(&self) -> Vec<&Arc<dyn ExecutionPlan>> {
        vec![&self.input]
    }

    fn with_new_children(self: Arc<Self>, mut children: Vec<Arc<dyn ExecutionPlan>>) -> Result<Arc<dyn ExecutionPlan>> {
        Ok(Self::over(children.remove(0)))
    }

    fn apply_expressions(
        &self,
        _: &mut dyn FnMut(&Arc<dyn PhysicalExpr>) -> Result<TreeNodeRecursion>,
    ) -> Result<TreeNodeRecursion> {
        Ok(TreeNodeRecursion::Continue)
    }

    fn execute(&self, partition: usize, context: Arc<TaskContext>) -> Result<SendableRecordBatchStream> {
        let is_nested = self.schema().fields().iter().any(|field| field.data_type().is_nested());
        let context = if is_nested { with_short_batches(&context) } else { context };
        let batches = self.input.execute(partition, context)?.map(|batch| string_buffers::prune(batch?));
        Ok(Box::pin(RecordBatchStreamAdapter::new(self.schema(), yield_periodically(batches))))
    }
}

fn with_short_batches(context: &TaskContext) -> Arc<TaskContext> {
    Arc::new(TaskContext::new(
        context.task_id(),
        context.session_id(),
        context.session_config().clone().with_batch_size(NESTED_BATCH_ROWS),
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
