//! The scan as a DataFusion operator, which decodes the live rows of each block into Arrow batches.

use std::fmt;
use std::sync::{Arc, OnceLock};

use datafusion::arrow::array::{RecordBatch, RecordBatchOptions};
use datafusion::arrow::datatypes::{Field, Schema, SchemaRef};
use datafusion::common::Statistics;
use datafusion::common::stats::Precision;
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::error::Result as DataFusionResult;
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_expr::{EquivalenceProperties, PhysicalExpr};
use datafusion::physical_plan::execution_plan::{Boundedness, EmissionType, SchedulingType};
use datafusion::physical_plan::metrics::{BaselineMetrics, ExecutionPlanMetricsSet, MetricsSet, RecordOutput};
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::{
    DisplayAs, DisplayFormatType, ExecutionPlan, Partitioning, PlanProperties, StatisticsArgs,
};
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryFutureExt, TryStreamExt};
use itertools::Itertools;
use silt_core::{Class, Column, Error, NodeName, Result};
use silt_host::Flight;
use silt_host::memory::MemoryAccount;
use silt_part::arrow_type;
use silt_sql::error::to_datafusion;
use silt_sql::scratch::note_batch;

use super::blocks::{self, BlocksByPartition, PlannedBlock, ResolvedSlice, ScanBlock};
use super::counters::ScanCounters;
use super::read_ahead;
use super::spec::{PartSlice, ScanSpec};
use super::stealing::{self, Shares};
use crate::reader::{ReadContext, ReadPriority, TableReader};
use crate::yielding::yield_periodically;

type BlockStream = BoxStream<'static, Result<ScanBlock>>;

/// Scans the slices in a [`ScanSpec`].
///
/// It does not pin the snapshot, because a worker frees its plans at no particular time. The query's logical plan holds
/// the pin, on the coordinator.
pub struct ScanExec {
    reader: TableReader,
    spec: Arc<ScanSpec>,
    /// The node that these slices are assigned to, if the scan has been divided among several nodes.
    assigned_to: Option<NodeName>,
    /// Whether a plan may rely on how many rows its table has.
    has_exact_count: bool,
    priority: ReadPriority,
    properties: Arc<PlanProperties>,
    metrics: ExecutionPlanMetricsSet,
    shared: OnceLock<SharedScan>,
    /// It is absent unless each partition is sure to be executed once.
    shares: Option<Arc<OnceLock<Arc<Shares>>>>,
}

/// The state that all partitions share. The first partition to execute creates it.
#[derive(Clone)]
struct SharedScan {
    context: ReadContext,
    counters: ScanCounters,
    planned: Flight<BlocksByPartition>,
}

impl ScanExec {
    pub fn new(reader: TableReader, spec: Arc<ScanSpec>, assigned_to: Option<NodeName>) -> Self {
        let properties = PlanProperties::new(
            EquivalenceProperties::new(arrow_schema_of(&spec.columns)),
            Partitioning::UnknownPartitioning(spec.partitions),
            EmissionType::Incremental,
            Boundedness::Bounded,
        );
        Self {
            reader,
            has_exact_count: assigned_to.is_none() && spec.condition.is_always_met(),
            priority: if spec.is_lookup() { ReadPriority::Lookup } else { ReadPriority::Query },
            spec,
            assigned_to,
            properties: Arc::new(properties.with_scheduling_type(SchedulingType::Cooperative)),
            metrics: ExecutionPlanMetricsSet::new(),
            shared: OnceLock::new(),
            shares: None,
        }
    }

    /// Promises that every partition will be executed exactly once, so that they may [steal](stealing) from each other.
    #[must_use]
    pub fn executed_once(self) -> Self {
        Self { shares: Some(Arc::default()), ..self }
    }

    #[must_use]
    pub(crate) fn with_priority(self, priority: ReadPriority) -> Self {
        Self { priority, ..self }
    }

    pub fn spec(&self) -> &Arc<ScanSpec> {
        &self.spec
    }

    pub fn assigned_to(&self) -> Option<&NodeName> {
        self.assigned_to.as_ref()
    }

    /// Returns one node's assignment: the same scan, of only these slices.
    pub fn assign(&self, node: NodeName, slices: Vec<PartSlice>, parts_pruned: usize) -> Self {
        Self::new(self.reader.clone(), Arc::new(ScanSpec { parts_pruned, ..self.spec.of(slices) }), Some(node))
    }

    /// The same scan, with a row count that the optimiser may not treat as exact. A plan that goes into the plan cache
    /// needs this, because it will also run at other snapshots.
    pub fn without_exact_count(&self) -> Arc<dyn ExecutionPlan> {
        Arc::new(Self { has_exact_count: false, ..Self::new(self.reader.clone(), self.spec.clone(), None) })
    }

    /// The same scan with no slices, which is how the plan cache stores it.
    pub fn without_rows(&self) -> Arc<dyn ExecutionPlan> {
        Arc::new(Self::new(self.reader.clone(), Arc::new(self.spec.of(Vec::new())), None))
    }

    pub fn reader(&self) -> &TableReader {
        &self.reader
    }

    /// One partition's blocks, with a vector for each column of the schema. It yields to other tasks now and then.
    pub fn blocks(&self, partition: usize) -> BlockStream {
        let read = self.block_reader();
        self.plan_blocks()
            .map_ok(move |by_partition| read(by_partition[partition].clone()))
            .try_flatten_stream()
            .boxed()
    }

    /// As [`Self::blocks`], for an operator to which it does not matter which partition has a block.
    pub fn any_blocks(&self, partition: usize) -> BlockStream {
        let read = self.sharing_reader(partition);
        self.plan_blocks().map_ok(read).try_flatten_stream().boxed()
    }

    /// The same for blocks that the caller has planned. All partitions must be given the same ones.
    pub(crate) fn any_of(&self, planned: BlocksByPartition, partition: usize) -> BlockStream {
        self.sharing_reader(partition)(planned)
    }

    fn sharing_reader(&self, partition: usize) -> impl FnOnce(BlocksByPartition) -> BlockStream + use<> {
        let shares = self.shares.clone().filter(|_| !self.spec.is_lookup());
        let (spec, context) = (self.spec.clone(), self.shared.get_or_init(|| self.start()).context.clone());
        let watched = self.watcher();
        move |planned| {
            let Some(shares) = shares else {
                return watched(read_ahead::read(spec, context, planned[partition].clone()));
            };
            let shares = shares.get_or_init(|| Arc::new(Shares::new(planned.iter().map(Vec::len)))).clone();
            watched(stealing::read(spec, context, planned, shares, partition))
        }
    }

    /// Fetches the footers and tombstones of its slices, for an operator that may not need to plan all their blocks.
    pub(crate) async fn resolve_slices(&self) -> Result<Vec<ResolvedSlice>> {
        let SharedScan { context, counters, .. } = self.shared.get_or_init(|| self.start());
        counters.parts_pruned.add(self.spec.parts_pruned);
        blocks::resolve_slices(&self.spec, context).await.inspect_err(|_| self.reader.forget(self.spec.table))
    }

    /// Divides the blocks of these slices among its first `busy` partitions, but for those that its condition rules out.
    pub(crate) fn plan_slices(&self, slices: &[ResolvedSlice], busy: usize) -> Result<BlocksByPartition> {
        let SharedScan { context, counters, .. } = self.shared.get_or_init(|| self.start());
        let planned = blocks::plan_slices(&self.spec, context, counters, slices, busy);
        planned.inspect_err(|_| self.reader.forget(self.spec.table))
    }

    /// Decides which blocks each partition has to read. It is the first half of [`Self::blocks`], for an operator that
    /// may not need to read them all.
    pub fn plan_blocks(&self) -> impl Future<Output = Result<BlocksByPartition>> + use<> {
        let table = self.spec.table;
        let reader = self.reader.clone();
        let planned = self.shared.get_or_init(|| self.start()).planned.clone();
        async move {
            let planned = planned.wait().await;
            if planned.is_err() {
                reader.forget(table);
            }
            planned
        }
    }

    /// Whether this node has cached at least three quarters of the blocks that the scan would read from the store. To
    /// find those it plans the scan, which may fetch footers and tombstones.
    pub async fn is_mostly_cached(&self) -> Result<bool> {
        // A look-up costs about the same on any node, and its blocks have no footers to ask.
        if self.spec.is_lookup() {
            return Ok(true);
        }
        let planned = self.plan_blocks().await?;
        let context = &self.shared.get_or_init(|| self.start()).context;
        let blocks = || planned.iter().flatten();
        let missing = blocks().filter(|block| context.needs_store(&block.id, &self.spec.columns)).count();
        Ok(missing * 4 <= blocks().count())
    }

    /// Reads blocks, as the second half of [`Self::blocks`]. They may be any blocks of the scan's parts, under any
    /// masks.
    pub fn read(&self, planned: Vec<PlannedBlock>) -> BlockStream {
        self.block_reader()(planned)
    }

    /// As [`Self::read`], but it decodes the rows.
    pub fn read_batches(
        &self,
        planned: Vec<PlannedBlock>,
        batch_rows: usize,
    ) -> BoxStream<'static, Result<RecordBatch>> {
        let (spec, schema) = (self.spec.clone(), self.schema());
        let decode = move |block| stream::iter(batches(block, spec.clone(), schema.clone(), batch_rows));
        self.read(planned).map_ok(decode).try_flatten().boxed()
    }

    fn block_reader(&self) -> impl FnOnce(Vec<PlannedBlock>) -> BlockStream + use<> {
        let (spec, context) = (self.spec.clone(), self.shared.get_or_init(|| self.start()).context.clone());
        let watched = self.watcher();
        move |planned| watched(read_ahead::read(spec, context, planned))
    }

    /// Makes a stream of blocks yield now and then, and records its blocks and its failures.
    fn watcher(&self) -> impl FnOnce(BlockStream) -> BlockStream + use<> {
        let counters = self.shared.get_or_init(|| self.start()).counters.clone();
        let table = self.spec.table;
        let reader = self.reader.clone();
        move |blocks| {
            let record = move |block: Result<ScanBlock>| {
                match &block {
                    Ok(block) => {
                        counters.blocks_read.add(1);
                        MemoryAccount::note_read(block.vectors.iter().map(|vector| vector.size_bytes() as u64).sum());
                    }
                    Err(_) => reader.forget(table),
                }
                block
            };
            yield_periodically(blocks).map(record).boxed()
        }
    }

    fn start(&self) -> SharedScan {
        let spec = self.spec.clone();
        let counters = ScanCounters::register(&self.metrics);
        let context = self.reader.read_context(spec.at, counters.reads.clone()).with_priority(self.priority);
        context.touch(spec.slices.iter().map(|slice| &*slice.part));
        if !spec.is_lookup() {
            self.reader.usage().record(spec.table, spec.columns.iter().map(|column| column.id));
            if !spec.is_of_big_table() {
                self.reader.expect_reread(spec.table, spec.slices.iter().map(|slice| &slice.part), &spec.columns);
            }
        }
        let planning = {
            let context = context.clone();
            let counters = counters.clone();
            async move { blocks::plan_blocks(&spec, &context, &counters).await }
        };
        SharedScan { context, counters, planned: Flight::new(planning) }
    }
}

pub fn arrow_schema_of(columns: &[Column]) -> SchemaRef {
    let field = |column: &Column| Field::new(&column.name, arrow_type(column.ty), column.nullable);
    Arc::new(Schema::new(columns.iter().map(field).collect_vec()))
}

/// Decodes the live rows of a block one batch at a time, so that each batch is still in the processor's cache when the
/// next operator gets it.
fn batches(
    block: ScanBlock,
    spec: Arc<ScanSpec>,
    schema: SchemaRef,
    batch_rows: usize,
) -> impl Iterator<Item = Result<RecordBatch>> {
    let live = match &block.live {
        Some(live) => {
            let mut rows = Vec::with_capacity(live.count_set_bits());
            rows.extend(live.set_indices_u32());
            rows
        }
        None => (0..block.id.rows).collect(),
    };
    (0..live.len()).step_by(batch_rows).map(move |start| {
        let rows = &live[start..live.len().min(start + batch_rows)];
        let arrays =
            block.vectors.iter().zip(&spec.columns).map(|(vector, column)| vector.to_arrow_at(column.ty, rows));
        let options = RecordBatchOptions::new().with_row_count(Some(rows.len()));
        RecordBatch::try_new_with_options(schema.clone(), arrays.try_collect()?, &options).map_err(Error::corrupt)
    })
}

impl ExecutionPlan for ScanExec {
    fn name(&self) -> &str {
        "ScanExec"
    }

    fn properties(&self) -> &Arc<PlanProperties> {
        &self.properties
    }

    fn children(&self) -> Vec<&Arc<dyn ExecutionPlan>> {
        Vec::new()
    }

    fn with_new_children(self: Arc<Self>, _: Vec<Arc<dyn ExecutionPlan>>) -> DataFusionResult<Arc<dyn ExecutionPlan>> {
        Ok(self)
    }

    fn apply_expressions(
        &self,
        _: &mut dyn FnMut(&Arc<dyn PhysicalExpr>) -> DataFusionResult<TreeNodeRecursion>,
    ) -> DataFusionResult<TreeNodeRecursion> {
        Ok(TreeNodeRecursion::Continue)
    }

    fn execute(&self, partition: usize, context: Arc<TaskContext>) -> DataFusionResult<SendableRecordBatchStream> {
        let spec = self.spec.clone();
        let schema = self.schema();
        let batch_rows = context.session_config().batch_size();
        let baseline = BaselineMetrics::new(&self.metrics, partition);
        let batches = self.blocks(partition).map_ok(move |block| {
            let mut batches = batches(block, spec.clone(), schema.clone(), batch_rows);
            let baseline = baseline.clone();
            stream::iter(std::iter::from_fn(move || {
                let _timer = baseline.elapsed_compute().timer();
                Some(batches.next()?.inspect(note_batch).map(|batch| batch.record_output(&baseline)))
            }))
        });
        Ok(Box::pin(RecordBatchStreamAdapter::new(self.schema(), batches.try_flatten().map_err(to_datafusion))))
    }

    fn metrics(&self) -> Option<MetricsSet> {
        Some(self.metrics.clone_inner())
    }

    /// DataFusion answers queries from exact statistics without scanning. The count of a whole table's live rows is
    /// exact. Minimum and maximum values also cover dead rows, so they are not reported.
    fn statistics_from_inputs(
        &self,
        _: &[Arc<Statistics>],
        args: &StatisticsArgs,
    ) -> DataFusionResult<Arc<Statistics>> {
        let spec = &self.spec;
        let live = spec.live_rows() as usize;
        let num_rows = match args.partition() {
            None if self.has_exact_count => Precision::Exact(live),
            None => Precision::Inexact(live),
            Some(_) => Precision::Inexact(live / spec.partitions),
        };
        let width = |column: &Column| {
            if matches!(column.ty.class(), Class::Bytes | Class::Decimal | Class::Numeric) { 16 } else { 8 }
        };
        let row_bytes: usize = spec.columns.iter().map(width).sum();
        let total_byte_size = num_rows.map(|rows| rows * row_bytes).to_inexact();
        Ok(Arc::new(Statistics { num_rows, total_byte_size, ..Statistics::new_unknown(&self.schema()) }))
    }
}

impl DisplayAs for ScanExec {
    fn fmt_as(&self, _: DisplayFormatType, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let spec = &self.spec;
        write!(f, "ScanExec: table={}", spec.table_name)?;
        if let Some(node) = &self.assigned_to {
            write!(f, ", node={node}")?;
        }
        let columns = spec.columns.iter().map(|column| &column.name).join(", ");
        let by_key = if spec.is_lookup() && !spec.slices.is_empty() { " by key" } else { "" };
        write!(f, ", columns=[{columns}], parts={}, rows={}{by_key}", spec.slices.len(), spec.rows_visited())?;
        spec.key_filters.iter().try_for_each(|(column, keys)| write!(f, ", {} in {keys:?}", spec.columns[*column].name))
    }
}

impl fmt::Debug for ScanExec {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.fmt_as(DisplayFormatType::Default, f)
    }
}
