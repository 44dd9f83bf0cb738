//! Runs the partitions of one join: in memory if its build side fits, and otherwise on disk.
//!
//! The build side is gathered here, for as long as the query's pool grants what a table of it would take. If it ends first,
//! DataFusion's join is handed those batches and runs as it was planned. Otherwise both sides are divided into
//! [buckets](crate::buckets), which are joined in [pairs](crate::pairs). No input is read twice, and no partition waits for
//! another to be read.

use std::sync::{Arc, OnceLock};

use datafusion::arrow::array::RecordBatch;
use datafusion::common::utils::memory::RecordBatchMemoryCounter;
use datafusion::common::{DataFusionError, JoinSide, Result, SharedResult};
use datafusion::execution::TaskContext;
use datafusion::execution::memory_pool::MemoryReservation;
use datafusion::physical_plan::metrics::{ExecutionPlanMetricsSet, MetricBuilder, MetricsSet, SpillMetrics};
use datafusion::physical_plan::{ChildrenPropertiesMode, ExecutionPlan, ReplaceChildrenOptions};
use futures::future::BoxFuture;
use futures::{FutureExt, StreamExt, TryFutureExt, TryStreamExt, stream};
use parking_lot::Mutex;

use crate::buckets::{BucketScheme, SpilledSide, Spilling};
use crate::memory::{JoinShare, TableSize, optional_reservation, unlimited};
use crate::ranks::by_ranks;
use crate::shape::JoinShape;
use crate::shared_work::SharedWork;
use crate::string_buffers::compact_strings;
use crate::supplied::SuppliedExec;
use crate::{Batches, Plan, pairs};

/// A table this small is built even if the pool refuses it, because spilling would take more.
const TINY_TABLE_BYTES: usize = 16 << 10;

pub(crate) struct RunningJoin {
    planned: Plan,
    shared: Arc<SharedState>,
    /// The build side, if all the partitions have the same.
    collected: OnceLock<Arc<SharedWork<SharedResult<BuildSide>>>>,
}

struct SharedState {
    shape: Arc<JoinShape>,
    /// The planned join, with the next two for its inputs.
    in_memory: Plan,
    left: Arc<SuppliedExec>,
    right: Arc<SuppliedExec>,
    /// The probe sides that partitions have left for the last of them to join.
    handed_over: Mutex<Vec<SpilledSide>>,
    metrics: ExecutionPlanMetricsSet,
}

#[derive(Clone)]
enum BuildSide {
    /// Its batches have been supplied to DataFusion's join.
    InMemory(Arc<HeldTable>),
    OnDisk(Arc<(Spilling, SpilledSide)>),
}

struct HeldTable {
    join: Plan,
    _lasting: MemoryReservation,
    /// What is needed only while the table is being built.
    building: MemoryReservation,
}

impl RunningJoin {
    pub fn new(planned: &Plan) -> Result<Self> {
        let [left, right] = [0, 1].map(|side| SuppliedExec::new(planned.children()[side].properties().clone()));
        let keep = ReplaceChildrenOptions::new(ChildrenPropertiesMode::Keep);
        let shared = SharedState {
            shape: Arc::new(JoinShape::of(planned)),
            in_memory: planned.clone().replace_children(vec![left.clone(), right.clone()], keep)?,
            left,
            right,
            handed_over: Mutex::default(),
            metrics: ExecutionPlanMetricsSet::new(),
        };
        Ok(Self { planned: planned.clone(), shared: Arc::new(shared), collected: OnceLock::new() })
    }

    pub fn execute(&self, partition: usize, context: Arc<TaskContext>) -> Result<Batches> {
        let build_side = self.build_side(partition, &context);
        let probed = self.input(JoinSide::Right, partition, &context)?;
        let shared = self.shared.clone();
        let joined = async move {
            match build_side.await? {
                BuildSide::InMemory(table) => shared.join_in_memory(partition, table, probed, &context),
                BuildSide::OnDisk(built) => Box::pin(shared.join_on_disk(partition, built, probed)).await,
            }
        };
        Ok(joined.try_flatten_stream().boxed())
    }

    /// What the planned operator does not know of its own run. A hash join shares its metrics with its copies.
    pub fn metrics(&self) -> MetricsSet {
        let mut all = self.shared.metrics.clone_inner();
        let of_copy = self.shared.in_memory.metrics().filter(|_| !self.shared.shape.is_hashed());
        of_copy.iter().flat_map(MetricsSet::iter).for_each(|metric| all.push(metric.clone()));
        all
    }

    fn input(&self, side: JoinSide, partition: usize, context: &Arc<TaskContext>) -> Result<Batches> {
        let input = self.planned.children()[usize::from(side == JoinSide::Right)];
        Ok(self.shared.shape.thinned(side, input.execute(partition, context.clone())?.boxed()))
    }

    fn build_side(&self, partition: usize, context: &Arc<TaskContext>) -> BoxFuture<'static, Result<BuildSide>> {
        let gather = |partition| {
            let batches = self.input(JoinSide::Left, partition, context);
            let (shared, context) = (self.shared.clone(), context.clone());
            async move { shared.gather(partition, batches?, &context).await }
        };
        if !self.shared.shape.is_collected {
            return gather(partition).boxed();
        }
        let work = self.collected.get_or_init(|| SharedWork::new(gather(0).map_err(Arc::new).boxed()));
        work.clone().outcome().map_err(DataFusionError::Shared).boxed()
    }
}

impl SharedState {
    fn partitions(&self) -> usize {
        self.right.properties().partitioning.partition_count()
    }

    async fn gather(&self, partition: usize, mut batches: Batches, context: &TaskContext) -> Result<BuildSide> {
        let is_hashed = self.shape.is_hashed();
        let memory = optional_reservation(context.memory_pool());
        let mut counter = RecordBatchMemoryCounter::new();
        let mut held = Vec::new();
        let mut size = TableSize::default();
        while let Some(batch) = batches.try_next().await? {
            let batch = if is_hashed { batch } else { compact_strings(batch)? };
            size = size + TableSize::of(&batch, counter.count_batch(&batch));
            held.push(batch);
            let peak_bytes = size.peak_bytes(is_hashed);
            if let Err(refusal) = memory.try_resize(peak_bytes)
                && peak_bytes > TINY_TABLE_BYTES
            {
                let spilling = self.spilling(partition, context).ok_or(refusal)?;
                metrics::counter!("silt_join_spills_total").increment(1);
                memory.resize(memory.size().min(size.held_bytes));
                let all = released_as_read(held, memory).chain(batches).boxed();
                let buckets = Box::pin(spilling.divide(JoinSide::Left, all, spilling.division(usize::MAX, 0))).await?;
                return Ok(BuildSide::OnDisk(Arc::new((spilling, buckets))));
            }
        }
        let join = by_ranks(&self.in_memory, &held, &memory)?.unwrap_or_else(|| self.in_memory.clone());
        self.left.supply(partition, stream::iter(held).map(Ok).boxed());
        // A join that tracks the rows of its table copies them again at its end.
        let building =
            memory.split(if self.shape.tracks_left_rows() { 0 } else { size.copied_bytes.min(memory.size()) });
        Ok(BuildSide::InMemory(Arc::new(HeldTable { join, _lasting: memory, building })))
    }

    fn spilling(&self, partition: usize, context: &TaskContext) -> Option<Spilling> {
        Some(Spilling {
            folder: context.session_config().get_extension()?,
            shape: self.shape.clone(),
            share: JoinShare::new(context.memory_pool(), self.partitions()),
            metrics: SpillMetrics::new(&self.metrics, partition),
            context: unlimited(context),
        })
    }

    fn join_in_memory(
        &self,
        partition: usize,
        table: Arc<HeldTable>,
        probed: Batches,
        context: &TaskContext,
    ) -> Result<Batches> {
        // The join reads its probe side only once it has built its table.
        let built = table.clone();
        self.right.supply(partition, probed.inspect(move |_| _ = built.building.free()).boxed());
        let joined = table.join.execute(partition, unlimited(context))?;
        let give_back = stream::once(async move { drop(table) }).filter_map(async |()| None);
        Ok(joined.chain(give_back).boxed())
    }

    async fn join_on_disk(
        &self,
        partition: usize,
        built: Arc<(Spilling, SpilledSide)>,
        probed: Batches,
    ) -> Result<Batches> {
        let (mut spilling, left) = Arc::unwrap_or_clone(built);
        let division = BucketScheme { buckets: left.by_hash.len(), depth: 0 };
        let mut right = spilling.divide(JoinSide::Right, probed, division).await?;
        if self.shape.is_collected && self.shape.tracks_left_rows() {
            let Some(all) = self.hand_over(right) else { return Ok(stream::empty().boxed()) };
            right = all;
            spilling.share = JoinShare::new(&spilling.share.pool, 1);
        }
        let rows = MetricBuilder::new(&self.metrics).output_rows(partition);
        Ok(pairs::join(spilling, left, right).inspect_ok(move |batch| rows.add(batch.num_rows())).boxed())
    }

    /// Returns the probe sides of all the partitions to the last that brings its own.
    fn hand_over(&self, own: SpilledSide) -> Option<SpilledSide> {
        let mut all = self.handed_over.lock();
        all.push(own);
        if all.len() == self.partitions() { all.drain(..).reduce(SpilledSide::merged_with) } else { None }
    }
}

/// Batches that are held in `memory`, which shrinks as they are taken.
fn released_as_read(batches: Vec<RecordBatch>, memory: MemoryReservation) -> Batches {
    let batch_bytes = memory.size() / batches.len();
    stream::iter(batches).inspect(move |_| memory.shrink(batch_bytes)).map(Ok).boxed()
}
