//! The scan as an operator, and its second half: from blocks to Arrow batches.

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
use silt_part::arrow_type;
use silt_sql::error::to_datafusion;

use super::blocks::{self, BlocksByPartition, PlannedBlock, ScanBlock};
use super::counters::ScanCounters;
use super::spec::{PartSlice, ScanSpec};
use crate::reader::{ReadContext, TableReader};
use crate::yielding::yield_periodically;

/// It holds no pin, because a worker frees its plans at no particular time. The query's logical plan has the pin.
pub struct ScanExec {
    reader: TableReader,
    spec: Arc<ScanSpec>,
    /// The node that reads these slices, if other nodes read others.
    assigned_to: Option<NodeName>,
    /// Whether a plan may rely on how many rows its table has.
    has_exact_count: bool,
    properties: Arc<PlanProperties>,
    metrics: ExecutionPlanMetricsSet,
    shared: OnceLock<SharedScan>,
}

/// What the partitions share.
#[derive(Clone)]
struct SharedScan {
    read_context: ReadContext,
    counters: ScanCounters,
    plan_blocks: Flight<BlocksByPartition>,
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
            spec,
            assigned_to,
            properties: Arc::new(properties.with_scheduling_type(SchedulingType::Cooperative)),
            metrics: ExecutionPlanMetricsSet::new(),
            shared: OnceLock::new(),
        }
    }

    pub fn spec(&self) -> &Arc<ScanSpec> {
        &self.spec
    }

    pub fn assigned_to(&self) -> Option<&NodeName> {
        self.assigned_to.as_ref()
    }

    /// The same scan, of only these slices.
    pub fn assign(&self, node: NodeName, slices: Vec<PartSlice>, parts_pruned: usize) -> Self {
        Self::new(self.reader.clone(), Arc::new(ScanSpec { parts_pruned, ..self.spec.of(slices) }), Some(node))
    }

    /// For planning what will also run on other snapshots.
    pub fn without_exact_count(&self) -> Arc<dyn ExecutionPlan> {
        Arc::new(Self { has_exact_count: false, ..Self::new(self.reader.clone(), self.spec.clone(), None) })
    }

    /// For keeping such a plan.
    pub fn without_rows(&self) -> Arc<dyn ExecutionPlan> {
        Arc::new(Self::new(self.reader.clone(), Arc::new(self.spec.of(Vec::new())), None))
    }

    pub fn reader(&self) -> &TableReader {
        &self.reader
    }

    /// One partition's blocks, with a vector for each column of the schema. It yields to other tasks now and then.
    pub fn blocks(&self, partition: usize) -> BoxStream<'static, Result<ScanBlock>> {
        let read = self.blocks_of();
        self.plan_blocks()
            .map_ok(move |by_partition| read(by_partition[partition].clone()))
            .try_flatten_stream()
            .boxed()
    }

    /// The first half of [`Self::blocks`], for an operator that may not need to read them all.
    pub fn plan_blocks(&self) -> impl Future<Output = Result<BlocksByPartition>> + use<> {
        let (table, reader) = (self.spec.table, self.reader.clone());
        self.shared.get_or_init(|| self.start()).plan_blocks.clone().wait().inspect_err(move |_| reader.forget(table))
    }

    /// The second half. It takes any blocks of the scan's parts, under any masks.
    pub fn read(&self, planned: Vec<PlannedBlock>) -> BoxStream<'static, Result<ScanBlock>> {
        self.blocks_of()(planned)
    }

    fn blocks_of(&self) -> impl FnOnce(Vec<PlannedBlock>) -> BoxStream<'static, Result<ScanBlock>> + use<> {
        let SharedScan { read_context, counters, .. } = self.shared.get_or_init(|| self.start()).clone();
        let (spec, table, reader) = (self.spec.clone(), self.spec.table, self.reader.clone());
        move |planned| {
            let blocks = blocks::read(spec, read_context, planned).inspect_ok(move |_| counters.blocks_read.add(1));
            yield_periodically(blocks).inspect_err(move |_| reader.forget(table)).boxed()
        }
    }

    fn start(&self) -> SharedScan {
        let (spec, counters) = (self.spec.clone(), ScanCounters::register(&self.metrics));
        let read_context = self.reader.read_context(spec.at, counters.traffic.clone());
        read_context.touch(spec.slices.iter().map(|slice| &*slice.part));
        if !spec.is_lookup() {
            self.reader.usage().record(spec.table, spec.columns.iter().map(|column| column.id), spec.is_of_big_table());
        }
        let plan_blocks = {
            let (read_context, counters) = (read_context.clone(), counters.clone());
            async move { blocks::plan_blocks(&spec, &read_context, &counters).await }
        };
        SharedScan { read_context, counters, plan_blocks: Flight::new(plan_blocks) }
    }
}

pub(super) fn arrow_schema_of(columns: &[Column]) -> SchemaRef {
    let field = |column: &Column| Field::new(&column.name, arrow_type(column.ty), column.nullable);
    Arc::new(Schema::new(columns.iter().map(field).collect_vec()))
}

/// The live rows of a block, a batch at a time, so that each is still in the processor's cache for the next operator.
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
        let (spec, schema, batch_rows) = (self.spec.clone(), self.schema(), context.session_config().batch_size());
        let baseline = BaselineMetrics::new(&self.metrics, partition);
        let batches = self.blocks(partition).map_ok(move |block| {
            let (mut batches, baseline) = (batches(block, spec.clone(), schema.clone(), batch_rows), baseline.clone());
            stream::iter(std::iter::from_fn(move || {
                let _timer = baseline.elapsed_compute().timer();
                Some(batches.next()?.map(|batch| batch.record_output(&baseline)))
            }))
        });
        Ok(Box::pin(RecordBatchStreamAdapter::new(self.schema(), batches.try_flatten().map_err(to_datafusion))))
    }

    fn metrics(&self) -> Option<MetricsSet> {
        Some(self.metrics.clone_inner())
    }

    /// DataFusion answers from exact statistics without scanning. The live count of a whole table is exact, but bounds
    /// cover dead rows too, so there are none.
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
        let width = |column: &Column| if matches!(column.ty.class(), Class::Bytes | Class::Decimal) { 16 } else { 8 };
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
