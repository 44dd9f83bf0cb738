//! The queries whose whole result is at most one row that needs no operators: constants, and a row by its key.

use datafusion::arrow::array::RecordBatch;
use datafusion::arrow::datatypes::SchemaRef;
use datafusion::execution::SendableRecordBatchStream;
use datafusion::logical_expr::{EmptyRelation, Expr, LogicalPlan};
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use futures::future::ready;
use futures::{TryFutureExt, stream};
use silt_core::Result;
use silt_scan::leaf::OneRow;
use silt_sql::error::to_datafusion;

/// The result of an optimised plan, if it is such a query. Nothing is read until the stream is polled.
pub fn rows_of(plan: &LogicalPlan) -> Option<SendableRecordBatchStream> {
    let schema = plan.schema().inner().clone();
    if let Some(row) = constant_row(plan) {
        return Some(stream_of(schema, ready(Ok(row))));
    }
    Some(stream_of(schema, OneRow::read(plan)?.fetch()))
}

pub fn stream_of(
    schema: SchemaRef,
    row: impl Future<Output = Result<RecordBatch>> + Send + 'static,
) -> SendableRecordBatchStream {
    Box::pin(RecordBatchStreamAdapter::new(schema, stream::once(row.map_err(to_datafusion))))
}

/// The plan's one row, if it only lists constants.
pub fn constant_row(plan: &LogicalPlan) -> Option<RecordBatch> {
    let LogicalPlan::Projection(projection) = plan else { return None };
    let LogicalPlan::EmptyRelation(EmptyRelation { produce_one_row: true, .. }) = *projection.input else {
        return None;
    };
    let array = |expr: &Expr| {
        let value = if let Expr::Alias(alias) = expr { &alias.expr } else { expr };
        value.as_literal()?.to_array().ok()
    };
    RecordBatch::try_new(plan.schema().inner().clone(), projection.expr.iter().map(array).collect::<Option<_>>()?).ok()
}
