//! DataFusion's hash join, over rows that it is handed instead of those of its planned inputs.

use std::collections::HashMap;
use std::fmt;
use std::sync::Arc;

use datafusion::arrow::array::{AsArray, RecordBatch};
use datafusion::arrow::compute::{cast, max, min};
use datafusion::arrow::datatypes::{DataType, Int64Type};
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::common::{JoinSide, Result, internal_datafusion_err};
use datafusion::execution::memory_pool::{MemoryReservation, UnboundedMemoryPool};
use datafusion::execution::runtime_env::RuntimeEnv;
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_expr::PhysicalExpr;
use datafusion::physical_plan::empty::EmptyExec;
use datafusion::physical_plan::joins::{HashJoinExec, PartitionMode};
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::{DisplayAs, DisplayFormatType, ExecutionPlan, PlanProperties};
use futures::future::ready;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;

use super::repeats::{self, Repeats};
use super::{Batches, BuildRows, JoinPlan, Steps, TABLE_BYTES_PER_ROW, bare_context};
use crate::join_output::condition::in_steps;
use crate::yielding::TIME_SLICE;

/// DataFusion looks integer keys up in an array only if they fill a seventh of it, and each partition has just its share of a table's
/// keys. An array is still quicker than a hash table with this many places for each row.
const MAX_PLACES_PER_ROW: u64 = 32;
/// The hash table of fewer rows stays in the processor's caches.
const MIN_ROWS_FOR_ARRAY: usize = 1 << 15;

/// A join that has been given the rows to build its table from. Its metrics go to the planned join.
pub(super) struct FedJoin {
    join: Arc<HashJoinExec>,
    /// The same, or the join with its sides swapped.
    plan: JoinPlan,
    probed: Arc<FeedExec>,
    /// The probed side, if its repeated keys are to be dropped.
    thinned: Option<JoinSide>,
    context: Arc<TaskContext>,
    memory: Arc<MemoryReservation>,
}

impl FedJoin {
    /// For one partition of the left side. The right side has its planned partitions.
    pub fn as_planned(join: &HashJoinExec, left: BuildRows, partition: usize, context: &TaskContext) -> Result<Self> {
        let feeds = [join.left(), join.right()].map(|input| FeedExec::new(input.properties()));
        let join = join.builder().with_new_children(feeds.iter().map(|feed| feed.clone() as JoinPlan).collect())?;
        // A join that collects its left side keeps the table for as long as the plan, which only a shared one needs.
        let is_alone = feeds[1].properties.partitioning.partition_count() == 1;
        let join = if is_alone { join.with_partition_mode(PartitionMode::Partitioned) } else { join };
        Self::new(join.build()?, feeds, JoinSide::Left, (left, partition), context)
    }

    /// A join of one partition, in no order, which builds on either side.
    pub fn building_on(join: &HashJoinExec, side: JoinSide, held: BuildRows, context: &TaskContext) -> Result<Self> {
        let feeds = [join.left(), join.right()].map(|input| FeedExec::new(EmptyExec::new(input.schema()).properties()));
        let join = join.builder().with_new_children(feeds.iter().map(|feed| feed.clone() as JoinPlan).collect())?;
        // In this mode a join shares no table with the one that it was made from.
        Self::new(join.with_partition_mode(PartitionMode::Partitioned).build()?, feeds, side, (held, 0), context)
    }

    fn new(
        join: HashJoinExec,
        [left, right]: [Arc<FeedExec>; 2],
        side: JoinSide,
        (held, partition): (BuildRows, usize),
        context: &TaskContext,
    ) -> Result<Self> {
        let join = Arc::new(join);
        let (plan, built, probed) = match side {
            JoinSide::Right => (join.swap_inputs(PartitionMode::Partitioned)?, right, left),
            _ => (join.clone() as JoinPlan, left, right),
        };
        let thinned = match repeats::tested_side(&join) {
            Some(tested) if repeats::has_common_key(&join, side, &held.batches)? => Some(tested),
            _ => None,
        };
        let mut config = context.session_config().clone();
        if let Some(bytes) = array_bytes(&join, side, &held.batches)?
            && held.memory.try_grow(bytes).is_ok()
        {
            config.options_mut().execution.perfect_hash_join_min_key_density = 0.0;
        }
        let batches = stream::iter(held.batches).map(Ok).boxed();
        built.feed(partition, if thinned == Some(side) { Repeats::dropped(&join, side, batches)? } else { batches });

        // Its memory has been reserved for it.
        let memory_pool = Arc::new(UnboundedMemoryPool::default());
        let runtime = Arc::new(RuntimeEnv { memory_pool, ..RuntimeEnv::clone(&context.runtime_env()) });
        let context = bare_context(config, runtime);
        let thinned = thinned.filter(|&tested| tested != side);
        Ok(Self { join, plan, probed, thinned, context, memory: Arc::new(held.memory) })
    }

    /// Joins one partition of the other side.
    pub fn probe(&self, partition: usize, rows: Batches) -> Result<Steps> {
        let rows = match self.thinned {
            Some(side) => Repeats::dropped(&self.join, side, rows)?,
            None => rows,
        };
        self.probed.feed(partition, rows);
        let steps = in_steps(&*self.join, self.plan.execute(partition, self.context.clone())?, TIME_SLICE);
        let memory = self.memory.clone();
        let give_back = stream::once(async move { drop(memory) }).filter_map(|()| ready(None));
        Ok(steps.chain(give_back).boxed())
    }
}

/// What an array with a place for each key would take beyond a hash table, if it is worth having.
fn array_bytes(join: &HashJoinExec, side: JoinSide, batches: &[RecordBatch]) -> Result<Option<usize>> {
    let rows: usize = batches.iter().map(RecordBatch::num_rows).sum();
    let ([(left, right)], MIN_ROWS_FOR_ARRAY..) = (join.on(), rows) else { return Ok(None) };
    let key = if side == JoinSide::Left { left } else { right };
    if !key.data_type(&batches[0].schema())?.is_signed_integer() {
        return Ok(None);
    }
    let (mut least, mut greatest) = (i64::MAX, i64::MIN);
    for batch in batches {
        let keys = cast(&key.evaluate(batch)?.into_array(batch.num_rows())?, &DataType::Int64)?;
        let keys = keys.as_primitive::<Int64Type>();
        (least, greatest) = (min(keys).unwrap_or(least).min(least), max(keys).unwrap_or(greatest).max(greatest));
    }
    let places = Some(greatest.abs_diff(least)).filter(|&places| places <= rows as u64 * MAX_PLACES_PER_ROW);
    Ok(places.map(|places| ((places as usize + rows) * size_of::<u32>()).saturating_sub(rows * TABLE_BYTES_PER_ROW)))
}

/// Stands for an input of a join. Each of its partitions gives, once, the rows that it was fed.
struct FeedExec {
    properties: Arc<PlanProperties>,
    partitions: Mutex<HashMap<usize, Batches>>,
}

impl FeedExec {
    fn new(properties: &Arc<PlanProperties>) -> Arc<Self> {
        Arc::new(Self { properties: properties.clone(), partitions: Mutex::default() })
    }

    fn feed(&self, partition: usize, rows: Batches) {
        self.partitions.lock().insert(partition, rows.try_filter(|batch| ready(batch.num_rows() > 0)).boxed());
    }
}

impl ExecutionPlan for FeedExec {
    fn name(&self) -> &str {
        "FeedExec"
    }

    fn properties(&self) -> &Arc<PlanProperties> {
        &self.properties
    }

    fn children(&self) -> Vec<&JoinPlan> {
        Vec::new()
    }

    fn with_new_children(self: Arc<Self>, _: Vec<JoinPlan>) -> Result<JoinPlan> {
        Ok(self)
    }

    fn apply_expressions(
        &self,
        _: &mut dyn FnMut(&Arc<dyn PhysicalExpr>) -> Result<TreeNodeRecursion>,
    ) -> Result<TreeNodeRecursion> {
        Ok(TreeNodeRecursion::Continue)
    }

    fn execute(&self, partition: usize, _: Arc<TaskContext>) -> Result<SendableRecordBatchStream> {
        let rows = self.partitions.lock().remove(&partition);
        let rows = rows.ok_or_else(|| internal_datafusion_err!("a join has read its input twice"))?;
        Ok(Box::pin(RecordBatchStreamAdapter::new(self.schema(), rows)))
    }
}

impl DisplayAs for FeedExec {
    fn fmt_as(&self, _: DisplayFormatType, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.name())
    }
}

impl fmt::Debug for FeedExec {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.name())
    }
}
