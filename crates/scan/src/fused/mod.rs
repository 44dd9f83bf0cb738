//! Runs filters, joins to small tables, partial aggregates and top-k inside the scan, on its narrow codes.
//!
//! A *code* is how a vector stores a value: a small offset from the vector's minimum, or an index into its dictionary.
//! To *widen* a column is to decode it into an Arrow array. An ordinary plan spends most of its time widening rows that
//! a filter then drops, hashing values that were already small integers, and copying every column once for each
//! operator. So each block goes through these modules instead:
//!
//! 1. [`filter`] tests codes, and clears the bits of the rows that fail.
//! 2. [`mask`] turns the remaining bits into lists of row numbers.
//! 3. [`direct_join`] finds each row's match in a small table, by subtracting from its key. [`layouts`] keeps those
//!    tables ready from one query to the next.
//! 4. [`group_key`] and [`group_array`] compute each row's bucket in an array of groups, without hashing.
//! 5. [`term`], [`plain_term`] and [`accumulator`] compute the aggregates' arguments and add them to their buckets.
//!
//! Where a block has few groups, [`block_totals`] does the last four for many rows at a time, by a [`strip`] or as [`masked_rows`].
//! Where it has many, and most of its rows are wanted, [`packed_rows`] does. Where a filter keeps wanting few of its rows, the block is
//! [`arranged`] so that they lie together.
//!
//! A step takes a block only if the block's codes and bounds allow it, and otherwise falls back to DataFusion's
//! expressions, hash tables and accumulators. The answer is the same either way. Grouping keys and all but the simplest
//! predicates are still evaluated by DataFusion, but on far fewer rows: a dictionary's words, or one row of each group.
//!
//! [`FusedExec`] stands above the ordinary operators, and leaves them in the plan. When it executes, it translates them
//! into a [`Chain`] and does their work itself, or simply runs them if it cannot. So it has no state to send to a
//! worker, and `SET silt.fuse = off` gives the plan that it is tested against.

mod accumulator;
mod arranged;
mod block_totals;
mod chain;
mod direct_join;
mod filter;
mod formula;
mod group_array;
mod group_key;
mod grouping;
mod groups;
mod hashed;
mod integer_keys;
mod known_keys;
mod layouts;
mod mask;
mod masked_rows;
mod merge;
mod occupancy;
mod packed_rows;
mod partial_states;
mod plain_term;
mod reuse;
mod simd;
mod spilled_groups;
mod stream_input;
mod strip;
mod term;
mod top_k;

use std::fmt;
use std::sync::{Arc, OnceLock};

use datafusion::arrow::array::{RecordBatch, RecordBatchOptions};
use datafusion::arrow::datatypes::SchemaRef;
use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNodeRecursion};
use datafusion::execution::memory_pool::MemoryConsumer;
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_expr::PhysicalExpr;
use datafusion::physical_plan::aggregates::{AggregateExec, AggregateMode};
use datafusion::physical_plan::metrics::{
    BaselineMetrics, ExecutionPlanMetricsSet, MetricsSet, RecordOutput, SpillMetrics, Time,
};
use datafusion::physical_plan::sorts::sort::SortExec;
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::{
    ChildStats, DisplayAs, DisplayFormatType, ExecutionPlan, PlanProperties, Statistics, StatisticsArgs,
};
use futures::stream::BoxStream;
use futures::{Stream, StreamExt, TryFutureExt, TryStreamExt, stream};
use silt_sql::batch_rows::shortened;
use silt_sql::plan_walk::Walk;
use silt_sql::scratch::note_batch;

pub use self::arranged::ArrangementCache;
use self::arranged::Arranger;
pub use self::chain::can_join_directly;
use self::chain::{Chain, RunningChain};
use self::formula::{Frame, FrameFormula};
use self::grouping::Grouping;
use self::groups::{MAX_GROUPS, PartialGroups};
pub use self::layouts::{KeepLayouts, LayoutCache};
use self::merge::merge_by_integers;
pub use self::merge::{
    Merged, has_mergeable_states, may_merge_in_arrays, merge_by_hashing, merge_in_arrays, stream_of,
};
pub use self::partial_states::PartialStates;
use self::reuse::Reusing;
pub use self::reuse::{Reuse, SummaryCache};
use self::spilled_groups::{SpillingAggregate, is_last_hashing_step};
pub use self::stream_input::{read_once, read_once_in_order};
use self::top_k::TopK;
use crate::buckets::Batches;

/// A physical plan.
pub type Plan = Arc<dyn ExecutionPlan>;
type Expr = Arc<dyn PhysicalExpr>;

/// A hash table of fewer groups stays in the processor's cache, and is left alone.
const MERGED_GROUPS: u64 = 1 << 14;
/// Fewer states than this are hashed sooner than an array that their keys lie far apart in could be cleared.
const MIN_STATES_FOR_ARRAYS: usize = 1 << 10;
/// A query whose batches are this short has rows of half a kilobyte or more.
const WIDE_BATCH_ROWS: usize = 1024;

/// Puts a [`FusedExec`] above each sequence of operators that it can replace. `groups` is the most groups that any
/// aggregate is expected to make, and `batch_rows` the most rows in the query's batches. If groups `may_spill`, one
/// also goes above the last step of each aggregate.
pub fn fuse(plan: Plan, groups: u64, may_spill: bool, batch_rows: usize) -> Result<Plan> {
    let fuse = |plan: Plan| {
        let has_too_many_groups = plan.is::<AggregateExec>() && groups > MAX_GROUPS as u64;
        if has_too_many_groups || may_have_wide_groups(&plan, batch_rows) || Fusion::of(&plan).is_none() {
            return Ok(Transformed::no(plan));
        }
        let fused = match plan.downcast_ref::<AggregateExec>() {
            Some(aggregate) if *aggregate.mode() == AggregateMode::Single => in_two_steps(aggregate)?,
            _ => FusedExec::over(plan),
        };
        Ok(Transformed::new(fused, true, TreeNodeRecursion::Jump))
    };
    let merge = |plan: Plan| match as_last_step(&plan) {
        Some(last) if may_spill || (groups >= MERGED_GROUPS && may_merge_in_arrays(last)) => {
            Ok(Transformed::yes(FusedExec::over(plan)))
        }
        _ => Ok(Transformed::no(plan)),
    };
    plan.transform_down(fuse)?.data.transform_up(merge).data()
}

/// A fused aggregate takes in a whole block before it counts its memory, and a block of wide rows has tens of megabytes.
fn may_have_wide_groups(plan: &Plan, batch_rows: usize) -> bool {
    batch_rows <= WIDE_BATCH_ROWS
        && plan.downcast_ref::<AggregateExec>().is_some_and(|aggregate| !aggregate.group_expr().is_empty())
        && plan.schema().fields().iter().any(|field| !field.data_type().is_primitive())
}

fn as_last_step(plan: &Plan) -> Option<&AggregateExec> {
    plan.downcast_ref().filter(|aggregate| is_last_hashing_step(aggregate))
}

/// Runs one partition of such a step: [in arrays](merge) if it can, and otherwise in a table that [spills](spilled_groups).
async fn run_last_step(
    plan: Plan,
    partition: usize,
    context: Arc<TaskContext>,
    spills: SpillMetrics,
    time: Time,
) -> Result<Batches> {
    let aggregate = as_last_step(&plan).expect("the caller has asked");
    let mut rows = aggregate.input().execute(partition, context.clone())?;
    if may_merge_in_arrays(aggregate) {
        let (schema, mut rest, mut first, mut count) = (rows.schema(), rows.fuse(), Vec::new(), 0);
        while count < MIN_STATES_FOR_ARRAYS
            && let Some(batch) = rest.try_next().await?
        {
            count += batch.num_rows();
            first.push(Ok(batch));
        }
        rows = Box::pin(RecordBatchStreamAdapter::new(schema, stream::iter(first).chain(rest)));
        if count >= MIN_STATES_FOR_ARRAYS {
            let merged = match merge_in_arrays(aggregate, rows, &context, &time).await? {
                Merged::Unfinished(states) => merge_by_integers(aggregate, states, &context, &time).await?,
                whole => whole,
            };
            rows = match merged {
                Merged::Whole(groups, memory) => return Ok(stream_of(groups, memory).boxed()),
                Merged::Unfinished(states) => states,
            };
        }
    }
    SpillingAggregate::run(plan, rows.boxed(), context, spills, time)
}

/// Splits an aggregate into a fused partial step and an ordinary final step. A partial step may emit its groups at any
/// time, so only the final step needs a way to spill.
fn in_two_steps(whole: &AggregateExec) -> Result<Plan> {
    let keys = whole.group_expr();
    let aggregates = whole.aggr_expr().to_vec();
    let rows = whole.input_schema();
    let filters = whole.filter_expr().to_vec();
    let input = whole.input().clone();
    let partial =
        AggregateExec::try_new(AggregateMode::Partial, keys.clone(), aggregates.clone(), filters, input, rows.clone());
    let fused = FusedExec::over(Arc::new(partial?));
    let unfiltered = vec![None; aggregates.len()];
    Ok(Arc::new(AggregateExec::try_new(AggregateMode::Final, keys.as_final(), aggregates, unfiltered, fused, rows)?))
}

/// Some operators translated for fused execution: the steps that each block goes through, and what is made of the
/// result.
struct Fusion {
    chain: Chain,
    output: FusedOutput,
}

enum FusedOutput {
    Rows(Arc<FrameFormula>),
    /// Rows that go to a sort with a limit, which is the topmost of the fused operators.
    TopK(Arc<FrameFormula>, TopK),
    Groups(Arc<Grouping>),
}

impl Fusion {
    fn of(plan: &Plan) -> Option<Self> {
        if let Some(aggregate) = plan.downcast_ref::<AggregateExec>() {
            let chain = Chain::read(aggregate.input())?;
            return Some(Self { output: FusedOutput::Groups(Arc::new(Grouping::read(aggregate, &chain)?)), chain });
        } else if let Some(sort) = plan.downcast_ref::<SortExec>() {
            let chain = Chain::read(sort.input())?;
            let output = FusedOutput::TopK(Arc::new(chain.formula(&chain.outputs)?), TopK::read(sort, &chain)?);
            return Some(Self { chain, output });
        }
        let chain = Chain::read(plan).filter(Chain::has_steps)?;
        Some(Self { output: FusedOutput::Rows(Arc::new(chain.formula(&chain.outputs)?)), chain })
    }
}

/// Does the work of the operators below it, down to the scan.
pub struct FusedExec {
    operators: Plan,
    /// Shared by the partitions, so that a small table is read once. `None` if the operators must run themselves.
    running: OnceLock<Option<(RunningChain, FusedOutput)>>,
    reusing: OnceLock<Option<Reusing>>,
    metrics: ExecutionPlanMetricsSet,
}

impl FusedExec {
    pub fn over(operators: Plan) -> Plan {
        Arc::new(Self {
            operators,
            running: OnceLock::new(),
            reusing: OnceLock::new(),
            metrics: ExecutionPlanMetricsSet::new(),
        })
    }

    /// Executes one partition of a partial aggregate, for a reader that may not want all of its groups as batches. Returns
    /// `None` for any other operator.
    pub fn partial_states(
        &self,
        partition: usize,
        context: &TaskContext,
    ) -> Option<Result<BoxStream<'static, Result<PartialStates>>>> {
        let Some((running, FusedOutput::Groups(grouping))) = self.running(context) else { return None };
        let metrics = BaselineMetrics::new(&self.metrics, partition);
        let states = self.aggregate(running, grouping, partition, context, metrics.elapsed_compute().clone());
        Some(states.map(|states| states.inspect_ok(move |it| metrics.record_output(it.num_rows())).boxed()))
    }

    fn running(&self, context: &TaskContext) -> &Option<(RunningChain, FusedOutput)> {
        // Translate the operators again, since dividing the plan into stages may have put an exchange between them.
        self.running.get_or_init(|| {
            let Fusion { chain, output } = Fusion::of(&self.operators)?;
            let grouping = if let FusedOutput::Groups(grouping) = &output { Some(&**grouping) } else { None };
            let spec = chain.scan().spec();
            let is_forced =
                context.session_config().get_extension::<Reuse>().is_some_and(|mode| *mode == Reuse::Always);
            let uses = || grouping?.column_uses(spec.columns.len());
            let arranger = if spec.is_lookup() { None } else { Arranger::new(&chain, uses, is_forced, context) };
            Some((chain.start(context).arranged_by(arranger), output))
        })
    }

    fn aggregate(
        &self,
        running: &RunningChain,
        grouping: &Arc<Grouping>,
        partition: usize,
        context: &TaskContext,
        time: Time,
    ) -> Result<BoxStream<'static, Result<PartialStates>>> {
        let memory = MemoryConsumer::new(self.name()).register(context.memory_pool());
        if let Some(reusing) = self.reusing.get_or_init(|| Reusing::start(running, grouping, context, &self.metrics)) {
            return Ok(reusing.groups(partition, running, self.schema(), memory, time));
        }
        let groups = PartialGroups::new(grouping.clone(), self.schema(), memory)?;
        Ok(groups.consume(running.blocks(move |scan| scan.any_blocks(partition)), time).boxed())
    }
}

impl ExecutionPlan for FusedExec {
    fn name(&self) -> &str {
        "FusedExec"
    }

    fn properties(&self) -> &Arc<PlanProperties> {
        self.operators.properties()
    }

    fn children(&self) -> Vec<&Plan> {
        vec![&self.operators]
    }

    fn with_new_children(self: Arc<Self>, mut children: Vec<Plan>) -> Result<Plan> {
        Ok(Self::over(children.remove(0)))
    }

    fn apply_expressions(&self, _: &mut dyn FnMut(&Expr) -> Result<TreeNodeRecursion>) -> Result<TreeNodeRecursion> {
        Ok(TreeNodeRecursion::Continue)
    }

    fn execute(&self, partition: usize, context: Arc<TaskContext>) -> Result<SendableRecordBatchStream> {
        if as_last_step(&self.operators).is_some() {
            let metrics = BaselineMetrics::new(&self.metrics, partition);
            let (spills, time) = (SpillMetrics::new(&self.metrics, partition), metrics.elapsed_compute().clone());
            let batches = run_last_step(self.operators.clone(), partition, context, spills, time);
            let batches = batches.try_flatten_stream().map_ok(move |batch| batch.record_output(&metrics));
            return Ok(Box::pin(RecordBatchStreamAdapter::new(self.schema(), batches)));
        }
        let Some((running, output)) = self.running(&context) else {
            return self.operators.execute(partition, context);
        };
        let schema = self.schema();
        let metrics = BaselineMetrics::new(&self.metrics, partition);
        let time = metrics.elapsed_compute().clone();
        let batch_rows = context.session_config().batch_size();
        let batches = match output {
            FusedOutput::Rows(outputs) => {
                let blocks = running.blocks(move |scan| scan.blocks(partition));
                let frames = blocks.map_ok(|block| stream::iter(block.frames())).try_flatten();
                widened(frames, outputs.clone(), schema.clone(), time).boxed()
            }
            FusedOutput::TopK(outputs, top_k) => {
                let rows = widened(top_k.clone().frames(running, partition), outputs.clone(), schema.clone(), time);
                let rows = Box::pin(RecordBatchStreamAdapter::new(schema.clone(), rows));
                stream_input::run_on(&self.operators, rows, context)?.boxed()
            }
            FusedOutput::Groups(grouping) => {
                let states = self.aggregate(running, grouping, partition, &context, time)?;
                states.map_ok(|states| stream::iter(states.into_batches())).try_flatten().boxed()
            }
        };
        let batches = batches
            .inspect_ok(note_batch)
            .map_ok(move |batch| stream::iter(shortened(batch, batch_rows)))
            .try_flatten();
        Ok(Box::pin(RecordBatchStreamAdapter::new(schema, batches.map_ok(move |batch| batch.record_output(&metrics)))))
    }

    fn metrics(&self) -> Option<MetricsSet> {
        Some(self.metrics.clone_inner())
    }

    fn child_stats_requests(&self, partition: Option<usize>) -> Vec<ChildStats> {
        vec![ChildStats::At(partition)]
    }

    fn statistics_from_inputs(&self, inputs: &[Arc<Statistics>], _: &StatisticsArgs) -> Result<Arc<Statistics>> {
        Ok(inputs[0].clone())
    }
}

fn widened(
    frames: impl Stream<Item = Result<Frame>>,
    outputs: Arc<FrameFormula>,
    schema: SchemaRef,
    time: Time,
) -> impl Stream<Item = Result<RecordBatch>> {
    frames.map(move |frame| {
        let _timer = time.timer();
        let frame = frame?;
        let options = RecordBatchOptions::new().with_row_count(Some(frame.len()));
        Ok(RecordBatch::try_new_with_options(schema.clone(), outputs.evaluate(&frame)?, &options)?)
    })
}

impl DisplayAs for FusedExec {
    fn fmt_as(&self, _: DisplayFormatType, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.name())
    }
}

impl fmt::Debug for FusedExec {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.name())
    }
}
