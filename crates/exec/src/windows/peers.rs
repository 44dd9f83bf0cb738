//! Frames of `RANGE` that end with an offset `PRECEDING`.
//!
//! DataFusion takes such a frame to end before its row, and so does not wait for the next batch. But an offset does not move a null,
//! nor a float that is infinite, huge or `NaN`. The frame of such a key has all its peers, so those must come in one batch.

use std::sync::Arc;

use datafusion::arrow::array::{Array, RecordBatch};
use datafusion::arrow::compute::concat_batches;
use datafusion::common::Result;
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::logical_expr::{WindowFrameBound, WindowFrameUnits};
use datafusion::physical_expr::PhysicalSortExpr;
use datafusion::physical_plan::InputOrderMode;
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::windows::WindowExpr;
use futures::{StreamExt, stream};

use super::{PartitionBatches, WindowRunner};

/// The same rows, in batches that divide no such peers.
pub(super) fn keep_together(
    input: SendableRecordBatchStream,
    calls: &[Arc<dyn WindowExpr>],
    order: &InputOrderMode,
    context: &Arc<TaskContext>,
) -> Result<SendableRecordBatchStream> {
    let ends_before = |call: &&Arc<dyn WindowExpr>| {
        let frame = call.get_window_frame();
        frame.units == WindowFrameUnits::Range && matches!(frame.end_bound, WindowFrameBound::Preceding(_))
    };
    let Some(key) = calls.iter().find(ends_before).and_then(|call| call.order_by().first()) else { return Ok(input) };
    let schema = input.schema();
    // Its partitions are the groups of peers.
    let mut peers = WindowRunner::new(calls, order, schema.clone(), context.clone())?;
    peers.sorted_keys.push(key.clone());
    let groups = PartitionBatches { input: input.fuse().boxed(), carried: None };
    let batches = stream::try_unfold((peers, groups, key.clone()), async |(peers, mut groups, key)| {
        let complete = groups.next(&peers, |batch| ends_with_movable(batch, &key)).await?;
        peers.input_memory.free();
        peers.string_memory.free();
        if complete.is_empty() {
            return Ok(None);
        }
        Ok(Some((concat_batches(&peers.input_schema, &complete)?, (peers, groups, key))))
    });
    Ok(Box::pin(RecordBatchStreamAdapter::new(schema, batches)))
}

/// Whether an offset is sure to move the key of the last row.
fn ends_with_movable(batch: &RecordBatch, key: &PhysicalSortExpr) -> Result<bool> {
    let Some(last) = batch.num_rows().checked_sub(1) else { return Ok(false) };
    let value = key.expr.evaluate(&batch.slice(last, 1))?.into_array(1)?;
    Ok(value.logical_null_count() == 0 && !value.data_type().is_floating())
}
