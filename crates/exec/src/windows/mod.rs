//! Runs DataFusion's window operators within the query's memory.
//!
//! Neither of them counts what it holds, and neither can spill. [`CountedWindowExec`] stands above each, and runs a
//! copy of it on input that is counted on the way in:
//!
//! - `BoundedWindowAggExec` returns each row once its frame is complete. A row is counted until it has been returned,
//!   but its strings until its window partition ends, because the operator's buffer keeps them alive until then. If the rows are wide,
//!   it is therefore given [`copied_texts`].
//! - `WindowAggExec` reads all of its input before it returns anything. The input is sorted by `PARTITION BY`, so it is
//!   divided into groups of whole window partitions, and the operator is run on one group at a time.
//!
//! An aggregate such as `array_agg` can return far more than it reads, so its [`results`] are counted as well.
//! And a copy can find [`calendar_frames`], which DataFusion cannot, and be given some [`peers`] in one batch.
//!
//! Ranks, `lag` and `lead` are computed in [`one_pass`] instead, and [`leaders`] spares a window the rows that a filter on its ranks would drop.

mod calendar_frames;
mod copied_texts;
mod leaders;
mod one_pass;
mod peers;
mod results;
#[cfg(test)]
mod tests;

use std::collections::VecDeque;
use std::fmt;
use std::ops::Range;
use std::sync::Arc;

use datafusion::arrow::array::{Array, AsArray, RecordBatch};
use datafusion::arrow::compute::concat_batches;
use datafusion::arrow::datatypes::SchemaRef;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNodeRecursion};
use datafusion::common::utils::evaluate_partition_ranges;
use datafusion::common::{DataFusionError, Result, ScalarValue, internal_err};
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryReservation};
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_expr::{LexOrdering, PhysicalExpr, PhysicalSortExpr};
use datafusion::physical_plan::metrics::{BaselineMetrics, ExecutionPlanMetricsSet, MetricsSet, RecordOutput};
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::windows::{BoundedWindowAggExec, WindowAggExec, WindowExpr};
use datafusion::physical_plan::{DisplayAs, DisplayFormatType, ExecutionPlan, InputOrderMode, PlanProperties};
use futures::stream::BoxStream;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use parking_lot::Mutex;

use silt_scan::fused::read_once_in_order;
use silt_sql::batch_rows::{MAX_BATCH_ROWS, shortened};
use silt_sql::plan_walk::Walk;

use self::copied_texts::{copy_texts, with_types};
pub use self::leaders::{LeadersExec, WantedPlaces, keep_leaders};
use self::one_pass::OnePass;
use crate::Plan;

type WindowOutput = BoxStream<'static, Result<RecordBatch>>;

/// Puts a [`CountedWindowExec`] above each window operator.
pub fn count_memory(plan: Plan) -> Result<Plan> {
    let wrap = |plan: Plan| match plan.is::<WindowAggExec>() || plan.is::<BoundedWindowAggExec>() {
        true => Ok(Transformed::yes(CountedWindowExec::over(plan))),
        false => Ok(Transformed::no(plan)),
    };
    plan.transform_up(wrap).data()
}

#[derive(Debug)]
pub struct CountedWindowExec {
    window: Plan,
    metrics: ExecutionPlanMetricsSet,
}

impl CountedWindowExec {
    pub fn over(window: Plan) -> Plan {
        Arc::new(Self { window, metrics: ExecutionPlanMetricsSet::new() })
    }
}

/// One partition of a window operator, and the memory that it holds.
struct WindowRunner {
    calls: Vec<Arc<dyn WindowExpr>>,
    /// The keys of `PARTITION BY` that the input is sorted by.
    sorted_keys: Vec<PhysicalSortExpr>,
    input_schema: SchemaRef,
    context: Arc<TaskContext>,
    input_memory: MemoryReservation,
    string_memory: MemoryReservation,
    result_memory: Arc<MemoryReservation>,
}

impl WindowRunner {
    fn new(
        calls: &[Arc<dyn WindowExpr>],
        order: &InputOrderMode,
        input_schema: SchemaRef,
        context: Arc<TaskContext>,
    ) -> Result<Self> {
        let keys = calls[0].partition_by();
        let sorted_keys = match order {
            InputOrderMode::Sorted => keys.to_vec(),
            InputOrderMode::PartiallySorted(indexes) => indexes.iter().map(|&index| keys[index].clone()).collect(),
            InputOrderMode::Linear => Vec::new(),
        };
        let sorted_keys = sorted_keys.into_iter().map(PhysicalSortExpr::new_default).collect();
        let input_memory = MemoryConsumer::new("a window").register(context.memory_pool());
        let string_memory = input_memory.new_empty();
        let result_memory = Arc::new(input_memory.new_empty());
        let counted = calls.iter().map(|call| results::counted(call, &input_schema, &result_memory));
        let calls = counted.map(|call| calendar_frames::with_own_frames(call?, &input_schema)).try_collect()?;
        Ok(Self { calls, sorted_keys, input_schema, context, input_memory, string_memory, result_memory })
    }

    /// These rows, as the input of a copy of the operator.
    ///
    /// The operator checks that its input is sorted. The planner made sure of that, but it may have left a key out of
    /// the sort because the key was constant or equal to another, and a worker does not know that of rows that come
    /// from the network. So the order is declared here. Only the adjacency of equal keys matters, not their direction.
    fn input_of(&self, rows: impl Stream<Item = Result<RecordBatch>> + Send + 'static) -> Result<Plan> {
        let rows = Box::pin(RecordBatchStreamAdapter::new(self.input_schema.clone(), rows));
        read_once_in_order(rows, LexOrdering::new(self.sorted_keys.clone()))
    }

    /// The rows of each window partition in a batch.
    fn partitions_of(&self, batch: &RecordBatch) -> Result<Vec<Range<usize>>> {
        let keys: Vec<_> = self.sorted_keys.iter().map(|key| key.evaluate_to_sort_column(batch)).try_collect()?;
        evaluate_partition_ranges(batch.num_rows(), &keys)
    }

    /// Whether a window partition ends between two batches. Those of wide rows are so short that all may end there.
    fn ends_between(&self, before: Option<&RecordBatch>, after: &RecordBatch) -> Result<bool> {
        let Some(before) = before.filter(|before| before.num_rows() > 0 && after.num_rows() > 0) else {
            return Ok(false);
        };
        let neighbours = [before.slice(before.num_rows() - 1, 1), after.slice(0, 1)];
        Ok(self.partitions_of(&concat_batches(&self.input_schema, &neighbours)?)?.len() > 1)
    }

    /// Counts a batch that the operator is about to take, and returns its bytes apart from strings. The operator
    /// concatenates its input, which makes a second copy, and it keeps a scalar for each row while it works on a call.
    fn admit(&self, batch: &RecordBatch) -> Result<usize> {
        let mut bytes = batch.num_rows() * size_of::<ScalarValue>();
        for column in batch.columns() {
            bytes += 2 * column.to_data().get_slice_memory_size()?;
            if let Some(texts) = column.as_string_view_opt() {
                // Rows may share their strings, and a buffer may hold the strings of other batches too.
                self.string_memory.try_grow(texts.total_buffer_bytes_used().min(texts.get_buffer_memory_size()))?;
            }
        }
        self.input_memory.try_grow(bytes)?;
        Ok(bytes)
    }

    fn run_bounded(self, input: SendableRecordBatchStream, order: InputOrderMode) -> Result<WindowOutput> {
        let window = Arc::new(self);
        let unreturned = Arc::new(Mutex::new(Unreturned::default()));
        let admitted = input.map({
            let (window, unreturned) = (window.clone(), unreturned.clone());
            let mut before = None;
            move |batch| {
                let batch = batch?;
                if window.string_memory.size() > 0
                    && (window.partitions_of(&batch)?.len() > 1 || window.ends_between(before.as_ref(), &batch)?)
                {
                    window.string_memory.free();
                }
                before = Some(batch.clone());
                let bytes = window.admit(&batch)?;
                unreturned.lock().add(batch.num_rows(), bytes);
                Ok(batch)
            }
        });
        let operator = BoundedWindowAggExec::try_new(window.calls.clone(), window.input_of(admitted)?, order, false)?;
        let output = operator.execute(0, window.context.clone())?.map(move |batch| {
            let batch = batch?;
            window.input_memory.shrink(unreturned.lock().remove(batch.num_rows()));
            window.result_memory.free();
            Ok(batch)
        });
        Ok(output.boxed())
    }

    fn run_by_partitions(self, input: SendableRecordBatchStream) -> WindowOutput {
        let partitions = PartitionBatches { input: input.fuse().boxed(), carried: None };
        let outputs = stream::try_unfold((self, partitions), async |(window, mut partitions)| {
            window.input_memory.free();
            window.string_memory.free();
            window.result_memory.free();
            let complete = partitions.next(&window, |_| Ok(false)).await?;
            if complete.is_empty() {
                return Ok::<_, DataFusionError>(None);
            }
            let input = window.input_of(stream::iter(complete).map(Ok))?;
            let operator = WindowAggExec::try_new(window.calls.clone(), input, false)?;
            let output = operator.execute(0, window.context.clone())?;
            Ok(Some((output, (window, partitions))))
        });
        outputs.try_flatten().boxed()
    }
}

/// The batches that a bounded window has taken and has not yet returned in full. It returns rows in their order.
#[derive(Default)]
struct Unreturned {
    rows_taken: usize,
    rows_returned: usize,
    /// For each batch, how many rows had been taken by its end, and the bytes that were counted for it.
    batches: VecDeque<(usize, usize)>,
}

impl Unreturned {
    fn add(&mut self, rows: usize, bytes: usize) {
        self.rows_taken += rows;
        self.batches.push_back((self.rows_taken, bytes));
    }

    /// Returns the bytes of the batches that these rows complete.
    fn remove(&mut self, rows: usize) -> usize {
        self.rows_returned += rows;
        let complete = self.batches.partition_point(|&(end, _)| end <= self.rows_returned);
        self.batches.drain(..complete).map(|(_, bytes)| bytes).sum()
    }
}

/// Cuts sorted rows between two window partitions.
struct PartitionBatches {
    input: WindowOutput,
    /// The rows after the last cut.
    carried: Option<RecordBatch>,
}

impl PartitionBatches {
    /// The next few whole partitions, which are counted in the window's memory. It is empty at the end of the input.
    /// A batch that `may_be_last` is not cut, even if a partition goes on after it.
    async fn next(
        &mut self,
        window: &WindowRunner,
        may_be_last: impl Fn(&RecordBatch) -> Result<bool>,
    ) -> Result<Vec<RecordBatch>> {
        let mut complete = Vec::new();
        if let Some(carried) = self.carried.take() {
            window.admit(&carried)?;
            complete.push(carried);
        }
        while let Some(batch) = self.input.try_next().await? {
            window.admit(&batch)?;
            if may_be_last(&batch)? {
                complete.push(batch);
                break;
            }
            let partitions = window.partitions_of(&batch)?;
            if let [_, .., last] = &partitions[..] {
                complete.push(batch.slice(0, last.start));
                self.carried = Some(batch.slice(last.start, last.len()));
                break;
            } else if window.ends_between(complete.last(), &batch)? {
                self.carried = Some(batch);
                break;
            }
            complete.push(batch);
        }
        Ok(complete)
    }
}

impl ExecutionPlan for CountedWindowExec {
    fn name(&self) -> &str {
        "CountedWindowExec"
    }

    fn properties(&self) -> &Arc<PlanProperties> {
        self.window.properties()
    }

    fn children(&self) -> Vec<&Plan> {
        vec![&self.window]
    }

    fn with_new_children(self: Arc<Self>, mut children: Vec<Plan>) -> Result<Plan> {
        Ok(Self::over(children.remove(0)))
    }

    fn apply_expressions(
        &self,
        _: &mut dyn FnMut(&Arc<dyn PhysicalExpr>) -> Result<TreeNodeRecursion>,
    ) -> Result<TreeNodeRecursion> {
        Ok(TreeNodeRecursion::Continue)
    }

    fn execute(&self, partition: usize, context: Arc<TaskContext>) -> Result<SendableRecordBatchStream> {
        let batch_rows = context.session_config().batch_size();
        let output = if let Some(bounded) = self.window.downcast_ref::<BoundedWindowAggExec>() {
            let mut input = bounded.input().execute(partition, context.clone())?;
            let (calls, order, schema) = (bounded.window_expr(), bounded.input_order_mode.clone(), self.schema());
            if let Some(one_pass) = OnePass::of(bounded) {
                one_pass.run(input)
            } else if calls.iter().any(|call| calendar_frames::needs_whole_partition(&**call, &schema)) {
                WindowRunner::new(calls, &order, input.schema(), context)?.run_by_partitions(input)
            } else {
                if batch_rows < MAX_BATCH_ROWS {
                    input = copy_texts(input, calls);
                }
                input = peers::keep_together(input, calls, &order, &context)?;
                let runner = WindowRunner::new(calls, &order, input.schema(), context)?;
                runner.run_bounded(input, order)?.map(move |batch| with_types(batch?, &schema)).boxed()
            }
        } else if let Some(whole) = self.window.downcast_ref::<WindowAggExec>() {
            let input = whole.input().execute(partition, context.clone())?;
            WindowRunner::new(whole.window_expr(), &InputOrderMode::Sorted, input.schema(), context)?
                .run_by_partitions(input)
        } else {
            return internal_err!("{} is not a window", self.window.name());
        };
        let metrics = BaselineMetrics::new(&self.metrics, partition);
        let output = output.map_ok(move |batch| stream::iter(shortened(batch, batch_rows))).try_flatten();
        let output = output.map_ok(move |batch| batch.record_output(&metrics));
        Ok(Box::pin(RecordBatchStreamAdapter::new(self.schema(), output)))
    }

    fn metrics(&self) -> Option<MetricsSet> {
        Some(self.metrics.clone_inner())
    }
}

impl DisplayAs for CountedWindowExec {
    fn fmt_as(&self, _: DisplayFormatType, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.name())
    }
}
