//! The rows of a `WITH` query that is computed once, however often it is read.
//!
//! The planner puts a scan of a [`Materialized`] query in each place that reads it. The engine runs the query before the
//! rest of the plan is optimised, so every reader, and every attempt, gets the same rows. The first few megabytes stay in
//! memory, and the rest are spilled. They are on the coordinator alone, so a stage that reads them has one task.

use std::fmt;
use std::sync::{Arc, OnceLock};

use datafusion::arrow::array::{RecordBatch, RecordBatchOptions};
use datafusion::arrow::compute::cast;
use datafusion::arrow::datatypes::{Field, Schema, SchemaRef};
use datafusion::catalog::{Session, TableProvider};
use datafusion::common::stats::Precision;
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::common::{Result, Statistics, internal_datafusion_err, project_schema};
use datafusion::datasource::source_as_provider;
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryReservation};
use datafusion::execution::{SendableRecordBatchStream, SpillFile, TaskContext};
use datafusion::logical_expr::{Expr, LogicalPlan, SubqueryAlias, TableType};
use datafusion::physical_expr::EquivalenceProperties;
use datafusion::physical_plan::coop::cooperative;
use datafusion::physical_plan::execution_plan::{Boundedness, EmissionType};
use datafusion::physical_plan::metrics::{ExecutionPlanMetricsSet, SpillMetrics};
use datafusion::physical_plan::spill::{SpillManager, get_record_batch_memory_size};
use datafusion::physical_plan::statistics::StatisticsArgs;
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::{DisplayAs, DisplayFormatType, ExecutionPlan, Partitioning, PlanProperties};
use futures::future::BoxFuture;
use futures::{StreamExt, stream};
use silt_sql::error::to_datafusion;
use silt_sql::plan_walk::WalkPlan;
use tokio::sync::mpsc;

use crate::Plan;

const MAX_BYTES_IN_MEMORY: usize = 16 << 20;

/// Until it is replaced, each copy of such a query is under a mark.
/// That is an alias in one of these schemas. A client's aliases have no schema, so none can pass for a mark.
pub const MARKS: &str = "WITH";
/// The other queries of the statement may read these too. They go by the names that they were written with.
pub const STATEMENT_MARKS: &str = "WITH of the statement";

pub fn as_marked(node: &LogicalPlan) -> Option<&SubqueryAlias> {
    match node {
        LogicalPlan::SubqueryAlias(copy) if matches!(copy.alias.schema(), Some(MARKS | STATEMENT_MARKS)) => Some(copy),
        _ => None,
    }
}

#[derive(Debug)]
pub struct Materialized {
    /// It has been through all the planner's passes, but not the optimiser.
    pub query: LogicalPlan,
    schema: SchemaRef,
    rows: OnceLock<Arc<KeptRows>>,
    /// What its readers get instead of the rows, if the query has failed for its data.
    failure: OnceLock<silt_core::Error>,
}

struct KeptRows {
    count: usize,
    first: Vec<RecordBatch>,
    _memory: MemoryReservation,
    rest: Option<Arc<dyn SpillFile>>,
    spills: SpillManager,
}

impl Materialized {
    pub fn new(query: LogicalPlan) -> Self {
        // A scalar subquery that has no row gives a null, whatever the plan says of its column.
        let fields = query.schema().fields().iter().map(|field| Field::clone(field).with_nullable(true));
        let schema = Arc::new(Schema::new(Vec::from_iter(fields)));
        Self { query, schema, rows: OnceLock::new(), failure: OnceLock::new() }
    }

    /// Those that a plan or its subqueries read. One that is read twice is listed twice.
    pub fn read_by(plan: &LogicalPlan) -> Result<Vec<Arc<Self>>> {
        let mut found = Vec::new();
        plan.apply_throughout(|node| {
            if let LogicalPlan::TableScan(scan) = node
                && let Ok(table) = source_as_provider(&scan.source)
            {
                found.extend(Arc::downcast::<Self>(table).ok());
            }
            Ok(TreeNodeRecursion::Continue)
        })?;
        Ok(found)
    }

    pub fn has_columns_of(&self, other: &Self) -> bool {
        self.schema == other.schema
    }

    pub fn has_run(&self) -> bool {
        self.rows.get().is_some() || self.failure.get().is_some()
    }

    /// Leaves an error of its query to whoever reads it. That may be a scalar subquery whose value no row needs.
    pub fn fail(&self, error: silt_core::Error) {
        self.failure.get_or_init(|| error);
    }

    /// Keeps the query's result. If the query fails, nothing reads what was kept.
    pub async fn keep(&self, mut batches: mpsc::Receiver<RecordBatch>, context: &TaskContext) -> Result<()> {
        let memory = MemoryConsumer::new("the rows of a WITH query").register(context.memory_pool());
        let metrics = SpillMetrics::new(&ExecutionPlanMetricsSet::new(), 0);
        let spills = SpillManager::new(context.runtime_env(), metrics, self.schema.clone());
        let (mut count, mut first, mut file) = (0, Vec::new(), None);
        while let Some(batch) = batches.recv().await {
            let batch = self.with_own_schema(&batch)?;
            count += batch.num_rows();
            let bytes = get_record_batch_memory_size(&batch);
            if file.is_none() && (memory.size() + bytes > MAX_BYTES_IN_MEMORY || memory.try_grow(bytes).is_err()) {
                file = Some(spills.create_in_progress_file("the rows of a WITH query")?);
            }
            match &mut file {
                Some(file) => drop(file.append_batch(&batch)?),
                None => first.push(batch),
            }
        }
        let rest = file.map(|mut file| file.finish()).transpose()?.flatten();
        let rows = Arc::new(KeptRows { count, first, _memory: memory, rest, spills });
        self.rows.set(rows).map_err(|_| internal_datafusion_err!("a WITH query was computed twice"))
    }

    /// The optimiser may have changed a nested type's names, or what it says of nulls.
    fn with_own_schema(&self, batch: &RecordBatch) -> Result<RecordBatch> {
        let columns = batch.columns().iter().zip(self.schema.fields());
        let columns = columns.map(|(column, field)| cast(column, field.data_type())).collect::<Result<_, _>>()?;
        let options = RecordBatchOptions::new().with_row_count(Some(batch.num_rows()));
        Ok(RecordBatch::try_new_with_options(self.schema.clone(), columns, &options)?)
    }
}

impl Materialized {
    fn plan_scan<'a>(
        &'a self,
        _: &'a dyn Session,
        columns: Option<&'a Vec<usize>>,
        _: &'a [Expr],
        _: Option<usize>,
    ) -> BoxFuture<'a, Result<Plan>> {
        Box::pin(async move {
            if let Some(error) = self.failure.get() {
                return Err(to_datafusion(error.clone()));
            }
            let rows =
                self.rows.get().ok_or_else(|| internal_datafusion_err!("a WITH query was read before it had run"))?;
            let properties = PlanProperties::new(
                EquivalenceProperties::new(project_schema(&self.schema, columns)?),
                Partitioning::UnknownPartitioning(1),
                EmissionType::Incremental,
                Boundedness::Bounded,
            );
            let columns = columns.map_or_else(|| (0..self.schema.fields().len()).collect(), |it| it[..].into());
            Ok(Arc::new(MaterializedScanExec { rows: rows.clone(), columns, properties: Arc::new(properties) }) as _)
        })
    }
}

impl TableProvider for Materialized {
    fn schema(&self) -> SchemaRef {
        self.schema.clone()
    }

    fn table_type(&self) -> TableType {
        TableType::Temporary
    }

    silt_scan::scan_by!(plan_scan);
}

#[derive(Debug)]
struct MaterializedScanExec {
    rows: Arc<KeptRows>,
    columns: Arc<[usize]>,
    properties: Arc<PlanProperties>,
}

impl ExecutionPlan for MaterializedScanExec {
    silt_scan::without_inputs!("MaterializedScanExec");

    fn statistics_from_inputs(&self, _: &[Arc<Statistics>], _: &StatisticsArgs) -> Result<Arc<Statistics>> {
        Ok(Arc::new(Statistics::new_unknown(&self.schema()).with_num_rows(Precision::Inexact(self.rows.count))))
    }

    fn execute(&self, _: usize, _: Arc<TaskContext>) -> Result<SendableRecordBatchStream> {
        let KeptRows { first, rest, spills, .. } = &*self.rows;
        let rest = rest.clone().map(|file| spills.read_spill_as_stream_unbuffered(file, None)).transpose()?;
        let batches = stream::iter(first.clone()).map(Ok).chain(stream::iter(rest).flatten());
        let columns = self.columns.clone();
        let batches = batches.map(move |batch| Ok(batch?.project(&columns)?));
        Ok(Box::pin(cooperative(RecordBatchStreamAdapter::new(self.schema(), batches.boxed()))))
    }
}

impl DisplayAs for MaterializedScanExec {
    fn fmt_as(&self, _: DisplayFormatType, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "MaterializedScanExec: rows={}", self.rows.count)
    }
}

impl fmt::Debug for KeptRows {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{} rows", self.count)
    }
}
