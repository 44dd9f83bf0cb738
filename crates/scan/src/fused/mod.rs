//! Filters, joins to small tables, and partial aggregates, run inside the scan on its narrow codes.
//!
//! What is slow in a dashboard's plan is widening rows that a filter then drops, hashing and comparing values that are
//! already small numbers, and copying every column once for each operator. So those steps are ours:
//!
//! ```text
//! block ─▶ sieve           ─▶ mask           ─▶ lookup          ─▶ digit, table    ─▶ term, tally
//!          codes to bits      bits to rows      a key to a row     codes to slots     sums of codes
//! ```
//!
//! Each step takes a block only if its codes and bounds allow, and otherwise leaves it to DataFusion's expressions,
//! hash tables and accumulators. Predicates and keys are always evaluated by DataFusion, only on far fewer rows: a
//! dictionary's words, or one row of each group.
//!
//! [`FusedExec`] stands above the ordinary operators, and leaves them in the plan. When it runs, it reads them into a
//! [`Chain`] and does their work itself; if it cannot, it just runs them. So it has nothing to send to a worker, and
//! `SET silt.fuse = off` gives the plan that it is tested against.

mod accumulator;
mod chain;
mod direct_join;
mod filter;
mod formula;
mod group_array;
mod group_key;
mod grouping;
mod groups;
mod hashed;
mod mask;
mod merge;
mod reuse;
mod simd;
mod stream_input;
mod term;
mod top_k;

use std::fmt;
use std::sync::{Arc, OnceLock};

use datafusion::arrow::array::{RecordBatch, RecordBatchOptions};
use datafusion::arrow::datatypes::SchemaRef;
use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode, TreeNodeRecursion};
use datafusion::execution::memory_pool::MemoryConsumer;
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_expr::PhysicalExpr;
use datafusion::physical_plan::aggregates::{AggregateExec, AggregateMode};
use datafusion::physical_plan::metrics::{BaselineMetrics, ExecutionPlanMetricsSet, MetricsSet, RecordOutput, Time};
use datafusion::physical_plan::sorts::sort::SortExec;
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::{
    ChildStats, DisplayAs, DisplayFormatType, ExecutionPlan, PlanProperties, Statistics, StatisticsArgs,
};
use futures::{Stream, StreamExt, TryFutureExt, TryStreamExt, stream};

use self::chain::{Chain, RunningChain};
use self::formula::{Formula, Frame};
use self::grouping::Grouping;
use self::groups::{Groups, MAX_GROUPS};
use self::reuse::Reusing;
pub use self::reuse::{Reuse, SummaryCache};
pub use self::stream_input::{read_once, read_once_in_order};
use self::top_k::TopK;

type Plan = Arc<dyn ExecutionPlan>;
type Expr = Arc<dyn PhysicalExpr>;

/// A hash table of fewer groups stays in the processor's cache, and is left alone.
const MERGED_GROUPS: u64 = 1 << 14;

/// Puts a [`FusedExec`] above each run of operators that it can do better. `groups` is the most that are expected.
pub fn fuse(plan: Plan, groups: u64) -> Result<Plan> {
    let fuse = |plan: Plan| {
        let has_too_many_groups = plan.is::<AggregateExec>() && groups > MAX_GROUPS as u64;
        if has_too_many_groups || Fusion::of(&plan).is_none() {
            return Ok(Transformed::no(plan));
        }
        let fused = match plan.downcast_ref::<AggregateExec>() {
            Some(aggregate) if *aggregate.mode() == AggregateMode::Single => in_two_steps(aggregate)?,
            _ => FusedExec::over(plan),
        };
        Ok(Transformed::new(fused, true, TreeNodeRecursion::Jump))
    };
    let merge = |plan: Plan| match merge::mergeable(&plan) {
        Some(_) if (MERGED_GROUPS..=MAX_GROUPS as u64).contains(&groups) => Ok(Transformed::yes(FusedExec::over(plan))),
        _ => Ok(Transformed::no(plan)),
    };
    plan.transform_down(fuse)?.data.transform_up(merge).data()
}

/// Ours is only ever the partial step, which may give up its groups at any time and so needs no way to spill.
fn in_two_steps(whole: &AggregateExec) -> Result<Plan> {
    let (keys, aggregates, rows) = (whole.group_expr(), whole.aggr_expr().to_vec(), whole.input_schema());
    let (filters, input) = (whole.filter_expr().to_vec(), whole.input().clone());
    let partial =
        AggregateExec::try_new(AggregateMode::Partial, keys.clone(), aggregates.clone(), filters, input, rows.clone());
    let (fused, unfiltered) = (FusedExec::over(Arc::new(partial?)), vec![None; aggregates.len()]);
    Ok(Arc::new(AggregateExec::try_new(AggregateMode::Final, keys.as_final(), aggregates, unfiltered, fused, rows)?))
}

/// The work of some operators.
struct Fusion {
    chain: Chain,
    output: FusedOutput,
}

enum FusedOutput {
    Rows(Arc<Formula>),
    /// Rows, for a sort with a limit that is the topmost of the operators.
    TopK(Arc<Formula>, TopK),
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

pub struct FusedExec {
    operators: Plan,
    /// Shared by the partitions, so that a small table is read once. `None` if the operators must run themselves.
    running: OnceLock<Option<(RunningChain, FusedOutput)>>,
    reusing: OnceLock<Option<Reusing>>,
    metrics: ExecutionPlanMetricsSet,
}

impl FusedExec {
    pub fn over(operators: Plan) -> Plan {
        let (running, reusing) = Default::default();
        Arc::new(Self { operators, running, reusing, metrics: ExecutionPlanMetricsSet::new() })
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
        if merge::mergeable(&self.operators).is_some() {
            let metrics = BaselineMetrics::new(&self.metrics, partition);
            let batches = merge::merge(self.operators.clone(), partition, context, metrics.elapsed_compute().clone());
            let batches = batches.try_flatten_stream().map_ok(move |batch| batch.record_output(&metrics));
            return Ok(Box::pin(RecordBatchStreamAdapter::new(self.schema(), batches)));
        }
        // Cutting the plan into stages may have put a network between the operators.
        let start = || Fusion::of(&self.operators).map(|Fusion { chain, output }| (chain.start(&context), output));
        let Some((running, output)) = self.running.get_or_init(start) else {
            return self.operators.execute(partition, context);
        };
        let (schema, metrics) = (self.schema(), BaselineMetrics::new(&self.metrics, partition));
        let (blocks, time) = (running.blocks(partition), metrics.elapsed_compute().clone());
        let batches = match output {
            FusedOutput::Rows(outputs) => {
                let frames = blocks.map_ok(|block| stream::iter(block.frames())).try_flatten();
                widened(frames, outputs.clone(), schema.clone(), time).boxed()
            }
            FusedOutput::TopK(outputs, top_k) => {
                let rows = widened(top_k.clone().frames(running, partition), outputs.clone(), schema.clone(), time);
                let rows = Box::pin(RecordBatchStreamAdapter::new(schema.clone(), rows));
                stream_input::run_on(&self.operators, rows, context)?.boxed()
            }
            FusedOutput::Groups(grouping) => {
                let memory = MemoryConsumer::new(self.name()).register(context.memory_pool());
                match self.reusing.get_or_init(|| Reusing::start(running, grouping, &context, &self.metrics)) {
                    Some(reusing) => reusing.groups(partition, running, schema.clone(), memory, time),
                    None => Groups::new(grouping.clone(), schema.clone(), memory)?.consume(blocks, time).boxed(),
                }
            }
        };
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
    outputs: Arc<Formula>,
    schema: SchemaRef,
    time: Time,
) -> impl Stream<Item = Result<RecordBatch>> {
    frames.map(move |frame| {
        let (_timer, frame) = (time.timer(), frame?);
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
