//! A table at one snapshot, as DataFusion's planner sees it.

use std::sync::Arc;

use async_trait::async_trait;
use datafusion::arrow::datatypes::SchemaRef;
use datafusion::catalog::{Session, TableProvider};
use datafusion::error::Result as DataFusionResult;
use datafusion::logical_expr::{Expr, TableProviderFilterPushDown, TableType};
use datafusion::physical_plan::ExecutionPlan;
use silt_core::Result;
use silt_core::catalog::Table;

use super::condition::{Condition, Span};
use super::exec::{ScanExec, arrow_schema_of};
use super::spec::{Rows, ScanSpec, Slice};
use super::to_datafusion;
use crate::reader::{Found, PartView, ReadSnapshot, Reader};

/// A partition is a task, and in most plans a hash table. It is not worth having for fewer rows than this.
const MIN_PARTITION_ROWS: u64 = 1 << 17;

#[derive(Debug)]
pub struct SiltTable {
    reader: Reader,
    snapshot: ReadSnapshot,
    table: Arc<Table>,
    schema: SchemaRef,
}

impl SiltTable {
    pub fn new(reader: Reader, snapshot: ReadSnapshot, table: Arc<Table>) -> Self {
        Self { reader, snapshot, schema: arrow_schema_of(&table.schema.columns), table }
    }

    /// What a scan under these filters has to visit. It has no columns yet, and one partition.
    pub async fn spec(&self, filters: &[Expr]) -> Result<ScanSpec> {
        let schema = &self.table.schema;
        let mut spec = ScanSpec {
            table: self.table.id,
            table_name: self.table.name.clone(),
            table_rows: 0,
            at: self.snapshot.lsn(),
            columns: Vec::new(),
            condition: Condition::from_filters(filters, schema),
            slices: Vec::new(),
            parts_pruned: 0,
            partitions: 1,
        };
        if let Some(keys) = spec.condition.keys(schema) {
            let slice = |Found { part, rows }| Slice { part, rows: Rows::At(rows.iter().map(|row| row.0).collect()) };
            spec.slices =
                self.reader.locate(&self.snapshot, &self.table, &keys).await?.into_iter().map(slice).collect();
            return Ok(spec);
        }
        for part in self.reader.describe(&self.snapshot, &self.table, &spec.condition.columns()).await?.parts() {
            spec.table_rows += u64::from(part.rows());
            let may_match = spec.condition.may_hold(&|column| Span::of_part(schema.column(column)?, part));
            match may_match.then_some(part).and_then(PartView::to_part).filter(|part| part.live_rows() > 0) {
                Some(part) => spec.slices.push(Slice::whole(&Arc::new(part))),
                None => spec.parts_pruned += 1,
            }
        }
        Ok(spec)
    }
}

#[async_trait]
impl TableProvider for SiltTable {
    fn schema(&self) -> SchemaRef {
        self.schema.clone()
    }

    fn table_type(&self) -> TableType {
        TableType::Base
    }

    fn supports_filters_pushdown(&self, filters: &[&Expr]) -> DataFusionResult<Vec<TableProviderFilterPushDown>> {
        Ok(vec![TableProviderFilterPushDown::Inexact; filters.len()])
    }

    /// The limit is ignored: it counts live rows, so it stays above the masks.
    async fn scan(
        &self,
        session: &dyn Session,
        projection: Option<&Vec<usize>>,
        filters: &[Expr],
        _limit: Option<usize>,
    ) -> DataFusionResult<Arc<dyn ExecutionPlan>> {
        let mut spec = self.spec(filters).await.map_err(to_datafusion)?;
        let columns = &self.table.schema.columns;
        spec.columns = match projection {
            Some(indexes) => indexes.iter().map(|&index| columns[index].clone()).collect(),
            None => columns.clone(),
        };
        let worth_having = spec.rows_visited().div_ceil(MIN_PARTITION_ROWS) as usize;
        spec.partitions = worth_having.clamp(1, session.config().target_partitions());
        Ok(Arc::new(ScanExec::planned(self.reader.clone(), spec, self.snapshot.clone())))
    }
}
