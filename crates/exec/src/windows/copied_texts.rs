//! Gives a bounded window its own copies of the texts that it only sorts by or passes on.
//!
//! The operator appends each batch to what is left of those before it. For string views that also appends the lists of their
//! buffers, so all of a window partition's texts stay alive, even for `row_number()`. Plain strings go with their rows.

use std::sync::Arc;

use datafusion::arrow::array::RecordBatch;
use datafusion::arrow::compute::cast;
use datafusion::arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use datafusion::common::Result;
use datafusion::execution::SendableRecordBatchStream;
use datafusion::physical_expr::expressions::Column;
use datafusion::physical_expr::utils::collect_columns;
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::windows::WindowExpr;
use futures::StreamExt;
use itertools::Itertools;

/// The same rows, with plain strings in the columns of text that no call computes with.
pub(super) fn copy_texts(rows: SendableRecordBatchStream, calls: &[Arc<dyn WindowExpr>]) -> SendableRecordBatchStream {
    let computed = calls.iter().flat_map(|call| {
        let all = call.all_expressions();
        let keys = all.partition_by_exprs.into_iter().chain(all.order_by_exprs);
        keys.filter(|key| !key.is::<Column>()).chain(all.args)
    });
    let needed = computed.flat_map(|expr| collect_columns(&expr)).map(|column| column.index()).collect_vec();
    let schema = rows.schema();
    let fields = schema.fields().iter().enumerate().map(|(index, field)| match field.data_type() {
        DataType::Utf8View if !needed.contains(&index) => Field::clone(field).with_data_type(DataType::Utf8),
        _ => Field::clone(field),
    });
    let copied = Arc::new(Schema::new(fields.collect_vec()));
    Box::pin(RecordBatchStreamAdapter::new(copied.clone(), rows.map(move |batch| with_types(batch?, &copied))))
}

pub(super) fn with_types(batch: RecordBatch, schema: &SchemaRef) -> Result<RecordBatch> {
    if batch.schema_ref().fields() == schema.fields() {
        return Ok(batch);
    }
    let columns = batch.columns().iter().zip(schema.fields()).map(|(column, field)| cast(column, field.data_type()));
    Ok(RecordBatch::try_new(schema.clone(), columns.try_collect()?)?)
}
