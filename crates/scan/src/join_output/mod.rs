//! An operator that stands above each of DataFusion's joins and does seven things.
//!
//! - It yields now and then. A query can be cancelled, and its thread given to another, only when it yields. Scans
//!   yield between blocks, but a join can make hours of work out of one block, and DataFusion yields only once in 128
//!   batches of a leaf. A join that finds no rows is interrupted through its [`condition`].
//! - It runs a hash join within the query's memory, by [`spilling`] its sides if it must.
//! - It prunes the lists of [`string_buffers`], which would otherwise multiply from one join to the next.
//! - It merges the [`small_batches`] of a cross join.
//! - If the join carries arrays, it asks for short batches. A join copies an array once for each row that it matches.
//! - It keeps a join from copying [`wide_rows`] thousands of times at once, with another of these above each input.
//! - It keeps a nested-loop join from spilling, since one that does repeats or loses its unmatched rows. Another of these
//!   operators stands above each input of such a join, lets that input spill again, and compacts its strings.
//!
//! It never changes a row, so [`crate::fused`] skips it when it takes over a join.

mod condition;
mod small_batches;
mod spilling;
mod wide_rows;

use std::fmt;
use std::future::ready;
use std::sync::Arc;

use datafusion::arrow::datatypes::DataType;
use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNodeRecursion};
use datafusion::execution::disk_manager::{DiskManagerBuilder, DiskManagerMode};
use datafusion::execution::runtime_env::RuntimeEnv;
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_expr::PhysicalExpr;
use datafusion::physical_plan::joins::{CrossJoinExec, HashJoinExec, NestedLoopJoinExec};
use datafusion::physical_plan::metrics::MetricsSet;
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::{DisplayAs, DisplayFormatType, ExecutionPlan, PlanProperties};
use datafusion::prelude::SessionConfig;
use futures::{StreamExt, TryStreamExt, stream};
use silt_sql::batch_rows::{MAX_BATCH_ROWS, shortened};
use silt_sql::plan_walk::Walk;

pub(crate) use self::condition::JoinCondition;
pub use self::spilling::BUILD_SIDE;
use self::spilling::SpillingJoin;
use self::wide_rows::{WidestRow, is_copied};
use crate::leaf::ScanExec;
use crate::string_buffers;
pub use crate::string_buffers::compact_strings;
use crate::yielding::{TIME_SLICE, yield_periodically};

/// The rows in a batch of a join that carries arrays, records or the results of `string_agg`.
const NESTED_BATCH_ROWS: usize = 64;

/// Puts a [`JoinOutputExec`] above every hash join, cross join and nested-loop join in the plan. If the query's batches are short,
/// one also goes above rows that were computed beforehand, which may have had longer ones.
pub fn wrap_joins(plan: Arc<dyn ExecutionPlan>, batch_rows: usize) -> Result<Arc<dyn ExecutionPlan>> {
    let wrap = |plan: Arc<dyn ExecutionPlan>| {
        if batch_rows < MAX_BATCH_ROWS && plan.children().is_empty() && !plan.is::<ScanExec>() {
            return JoinOutputExec::over(plan).map(Transformed::yes);
        } else if !is_join(&*plan) {
            return Ok(Transformed::no(plan));
        }
        let wraps_inputs = plan.is::<NestedLoopJoinExec>() || copied_side(&*plan).is_some();
        let join = plan.map_children(|input| match wraps_inputs && !input.is::<JoinOutputExec>() {
            true => Ok(Transformed::yes(JoinOutputExec::over(input)?)),
            false => Ok(Transformed::no(input)),
        })?;
        Ok(Transformed::yes(JoinOutputExec::over(join.data)?))
    };
    plan.transform_up(wrap).data()
}

fn is_join(plan: &dyn ExecutionPlan) -> bool {
    plan.is::<HashJoinExec>() || plan.is::<CrossJoinExec>() || plan.is::<NestedLoopJoinExec>()
}

/// The left side of a join that copies each of its rows many times, if those may be wide.
fn copied_side(plan: &dyn ExecutionPlan) -> Option<&Arc<dyn ExecutionPlan>> {
    let left = is_join(plan).then(|| plan.children()[0]);
    left.filter(|left| left.schema().fields().iter().any(|field| is_copied(field.data_type())))
}

/// Passes on a join's batches with their string buffers pruned, and yields to other tasks now and then.
#[derive(Debug)]
pub struct JoinOutputExec {
    input: Arc<dyn ExecutionPlan>,
    /// All partitions of a join share its left side.
    widest: Arc<WidestRow>,
    spilling: SpillingJoin,
}

/// What the inputs of a join with a [`copied_side`] find in their context.
struct CopyingJoin {
    join: Arc<dyn ExecutionPlan>,
    batch_rows: usize,
    widest: Arc<WidestRow>,
}

impl JoinOutputExec {
    pub fn over(input: Arc<dyn ExecutionPlan>) -> Result<Arc<dyn ExecutionPlan>> {
        Ok(Arc::new(Self {
            input: condition::make_interruptible(input)?,
            widest: Arc::default(),
            spilling: SpillingJoin::default(),
        }))
    }

    /// Measures or cuts the batches, if this is an input of a join that copies wide rows.
    fn fit_for_join(&self, batches: SendableRecordBatchStream, above: &CopyingJoin) -> SendableRecordBatchStream {
        let widest = above.widest.clone();
        let gathered_rows = above.join.is::<HashJoinExec>().then_some(above.batch_rows);
        let batches = match above.join.children().iter().position(|input| std::ptr::addr_eq(Arc::as_ptr(input), self)) {
            None => return batches,
            Some(0) => batches.inspect_ok(move |batch| widest.measure(batch)).boxed(),
            Some(_) => {
                batches.map_ok(move |batch| stream::iter(widest.cut(batch, gathered_rows))).try_flatten().boxed()
            }
        };
        Box::pin(RecordBatchStreamAdapter::new(self.schema(), batches))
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
        Ok(Arc::new(Self { input: children.remove(0), widest: Arc::default(), spilling: SpillingJoin::default() }))
    }

    fn apply_expressions(
        &self,
        _: &mut dyn FnMut(&Arc<dyn PhysicalExpr>) -> Result<TreeNodeRecursion>,
    ) -> Result<TreeNodeRecursion> {
        Ok(TreeNodeRecursion::Continue)
    }

    fn execute(&self, partition: usize, context: Arc<TaskContext>) -> Result<SendableRecordBatchStream> {
        let is_long = |ty: &DataType| ty.is_nested() || *ty == DataType::LargeUtf8;
        let has_long_values = self.schema().fields().iter().any(|field| is_long(field.data_type()));
        let config = context.session_config();
        let batch_rows = config.batch_size();
        let context = match has_long_values && is_join(&*self.input) {
            true => changed(
                &context,
                config.clone().with_batch_size(config.batch_size().min(NESTED_BATCH_ROWS)),
                context.runtime_env(),
            ),
            false => context,
        };
        let context = with_spilling(context, !self.input.is::<NestedLoopJoinExec>())?;
        let above = context.session_config().get_extension::<CopyingJoin>();
        let context = match copied_side(&*self.input) {
            Some(_) => {
                let join = Arc::new(CopyingJoin {
                    join: self.input.clone(),
                    batch_rows: context.session_config().batch_size(),
                    widest: self.widest.clone(),
                });
                changed(&context, context.session_config().clone().with_extension(join), context.runtime_env())
            }
            None => context,
        };
        let steps = if self.input.is::<HashJoinExec>() {
            self.spilling.execute(&self.input, partition, &context)?
        } else {
            let mut output = self.input.execute(partition, context)?;
            if self.input.is::<CrossJoinExec>() {
                output = Box::pin(RecordBatchStreamAdapter::new(self.schema(), small_batches::merge(output)));
            }
            condition::in_steps(&*self.input, output, TIME_SLICE).boxed()
        };
        let tidy = if is_join(&*self.input) { string_buffers::prune } else { compact_strings };
        let batches = yield_periodically(steps).filter_map(ready).map(move |batch| tidy(batch?));
        let batches = batches.map_ok(move |batch| stream::iter(shortened(batch, batch_rows))).try_flatten();
        let batches = Box::pin(RecordBatchStreamAdapter::new(self.schema(), batches));
        Ok(if let Some(above) = above { self.fit_for_join(batches, &above) } else { batches })
    }

    fn metrics(&self) -> Option<MetricsSet> {
        Some(self.spilling.metrics.clone_inner())
    }
}

/// The runtime that a query had before a nested-loop join was denied its disk.
struct RuntimeWithDisk(Arc<RuntimeEnv>);

fn with_spilling(context: Arc<TaskContext>, may_spill: bool) -> Result<Arc<TaskContext>> {
    let config = context.session_config();
    let runtime = match config.get_extension::<RuntimeWithDisk>() {
        Some(original) => Arc::clone(&original.0),
        None if may_spill => return Ok(context),
        None => context.runtime_env(),
    };
    if may_spill {
        return Ok(changed(&context, config.clone(), runtime));
    }
    let disk_manager = Arc::new(DiskManagerBuilder::default().with_mode(DiskManagerMode::Disabled).build()?);
    let without_disk = Arc::new(RuntimeEnv { disk_manager, ..RuntimeEnv::clone(&runtime) });
    Ok(changed(&context, config.clone().with_extension(Arc::new(RuntimeWithDisk(runtime))), without_disk))
}

fn changed(context: &TaskContext, config: SessionConfig, runtime: Arc<RuntimeEnv>) -> Arc<TaskContext> {
    Arc::new(TaskContext::new(
        context.task_id(),
        context.session_id(),
        config,
        context.scalar_functions().clone(),
        context.higher_order_functions().clone(),
        context.aggregate_functions().clone(),
        context.window_functions().clone(),
        runtime,
    ))
}

impl DisplayAs for JoinOutputExec {
    fn fmt_as(&self, _: DisplayFormatType, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("JoinOutputExec")
    }
}

#[cfg(test)]
mod tests {
    use datafusion::common::DataFusionError;
    use datafusion::execution::runtime_env::RuntimeEnvBuilder;
    use datafusion::physical_plan::collect;
    use datafusion::prelude::SessionContext;

    use super::*;

    /// How many rows a query returns with 4 MiB of memory. Its joins keep their sides.
    async fn rows_of(query: &str) -> Result<usize> {
        let mut config = SessionConfig::new().with_target_partitions(2);
        config.options_mut().optimizer.join_reordering = false;
        let runtime = RuntimeEnvBuilder::new().with_memory_limit(4 << 20, 1.0).build_arc()?;
        let session = SessionContext::new_with_config_rt(config, runtime);
        let plan = wrap_joins(session.sql(query).await?.create_physical_plan().await?, MAX_BATCH_ROWS)?;
        Ok(collect(plan, session.task_ctx()).await?.iter().map(|batch| batch.num_rows()).sum())
    }

    #[tokio::test]
    async fn a_nested_loop_join_that_is_short_of_memory_fails_and_repeats_no_row() {
        let query = "SELECT a.value FROM range(1000000) a LEFT JOIN (VALUES (1), (2) UNION ALL VALUES (3)) b (n)
                     ON a.value + n < 0";
        let outcome = rows_of(query).await;
        let is_refused = |error: &DataFusionError| matches!(error.find_root(), DataFusionError::ResourcesExhausted(_));
        assert!(outcome.as_ref().is_err_and(is_refused), "{outcome:?}");
    }

    #[test]
    fn the_inputs_of_such_a_join_may_spill_again() {
        let may_spill = |context: &TaskContext| context.runtime_env().disk_manager.tmp_files_enabled();
        let join = with_spilling(Arc::default(), false).unwrap();
        let input = with_spilling(Arc::clone(&join), true).unwrap();
        let inner_join = with_spilling(Arc::clone(&input), false).unwrap();
        assert_eq!([&join, &input, &inner_join].map(|context| may_spill(context)), [false, true, false]);
    }
}
