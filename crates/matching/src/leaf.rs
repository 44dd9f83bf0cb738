//! The operator that gives a plan its subtotals. They are in the coordinator's memory before the plan starts.

use std::any::Any;
use std::fmt;
use std::sync::Arc;

use datafusion::arrow::array::RecordBatch;
use datafusion::arrow::datatypes::SchemaRef;
use datafusion::catalog::{Session, TableProvider};
use datafusion::common::stats::Precision;
use datafusion::common::{Result, Statistics, internal_err};
use datafusion::execution::memory_pool::MemoryReservation;
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::logical_expr::{Expr, TableType};
use datafusion::physical_expr::EquivalenceProperties;
use datafusion::physical_plan::coop::cooperative;
use datafusion::physical_plan::execution_plan::{Boundedness, EmissionType, SchedulingType};
use datafusion::physical_plan::statistics::StatisticsArgs;
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::{DisplayAs, DisplayFormatType, ExecutionPlan, Partitioning, PlanProperties};
use futures::future::BoxFuture;
use futures::{StreamExt, stream};
use silt_scan::fused::Plan;

#[derive(Clone, Debug)]
pub struct SubtotalsTable {
    /// Which of the plan's [aggregates](crate::Matches) they are for.
    pub aggregate: usize,
    schema: SchemaRef,
    rows: Vec<RecordBatch>,
    _memory: Option<Arc<MemoryReservation>>,
}

impl SubtotalsTable {
    pub(crate) fn empty(aggregate: usize, schema: SchemaRef) -> Self {
        Self { aggregate, schema, rows: Vec::new(), _memory: None }
    }

    pub fn with_rows(&self, rows: Vec<RecordBatch>, memory: MemoryReservation) -> Self {
        Self { rows, _memory: Some(Arc::new(memory)), ..self.clone() }
    }

    pub fn without_rows(&self) -> Self {
        Self::empty(self.aggregate, Arc::clone(&self.schema))
    }

    /// The one of `filled` that is for the same aggregate as `table`, if that has subtotals.
    pub fn in_place_of<'a>(table: &dyn TableProvider, filled: &'a [Self]) -> Option<&'a Self> {
        let empty: &Self = (table as &dyn Any).downcast_ref()?;
        filled.iter().find(|it| it.aggregate == empty.aggregate)
    }

    pub fn operator(&self) -> Plan {
        let properties = PlanProperties::new(
            EquivalenceProperties::new(Arc::clone(&self.schema)),
            Partitioning::UnknownPartitioning(1),
            EmissionType::Incremental,
            Boundedness::Bounded,
        );
        let properties = Arc::new(properties.with_scheduling_type(SchedulingType::Cooperative));
        Arc::new(SubtotalsExec { table: self.clone(), properties })
    }

    pub fn rows(&self) -> &[RecordBatch] {
        &self.rows
    }

    pub fn row_count(&self) -> usize {
        self.rows.iter().map(RecordBatch::num_rows).sum()
    }

    fn plan_scan<'a>(
        &'a self,
        _: &'a dyn Session,
        columns: Option<&'a Vec<usize>>,
        _: &'a [Expr],
        _: Option<usize>,
    ) -> BoxFuture<'a, Result<Plan>> {
        Box::pin(async move {
            if columns.is_none() { Ok(self.operator()) } else { internal_err!("subtotals are read whole") }
        })
    }
}

impl TableProvider for SubtotalsTable {
    fn schema(&self) -> SchemaRef {
        Arc::clone(&self.schema)
    }

    fn table_type(&self) -> TableType {
        TableType::Temporary
    }

    /// The count is not promised, so that the operators above are right for other rows too.
    fn statistics(&self) -> Option<Statistics> {
        Some(Statistics::new_unknown(&self.schema).with_num_rows(Precision::Inexact(self.row_count())))
    }

    silt_scan::scan_by!(plan_scan);
}

#[derive(Debug)]
pub struct SubtotalsExec {
    pub table: SubtotalsTable,
    properties: Arc<PlanProperties>,
}

impl ExecutionPlan for SubtotalsExec {
    silt_scan::without_inputs!("SubtotalsExec");

    fn statistics_from_inputs(&self, _: &[Arc<Statistics>], _: &StatisticsArgs) -> Result<Arc<Statistics>> {
        Ok(Arc::new(self.table.statistics().expect("it has some")))
    }

    fn execute(&self, _: usize, _: Arc<TaskContext>) -> Result<SendableRecordBatchStream> {
        let batches = stream::iter(self.table.rows.clone()).map(Ok);
        Ok(Box::pin(cooperative(RecordBatchStreamAdapter::new(self.schema(), batches))))
    }
}

impl DisplayAs for SubtotalsExec {
    fn fmt_as(&self, _: DisplayFormatType, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(self.name())
    }
}
