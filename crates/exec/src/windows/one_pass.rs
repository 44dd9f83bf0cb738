//! Ranks, `lag` and `lead`, computed a batch at a time.
//!
//! DataFusion's operator spends a microsecond or two on each window partition, and makes a scalar of each value. That is most of the work when
//! partitions are short, as each customer's orders are. These calls need only to know where partitions and peers begin, and a few rows
//! on either side of a batch. So they hold no more than that, however long a partition is.

use std::sync::Arc;

use datafusion::arrow::array::{Array, ArrayRef, BooleanBufferBuilder, RecordBatch, RecordBatchOptions, UInt64Array};
use datafusion::arrow::buffer::BooleanBuffer;
use datafusion::arrow::compute::kernels::cmp::distinct;
use datafusion::arrow::compute::{concat_batches, interleave};
use datafusion::arrow::datatypes::{Field, Schema, SchemaRef};
use datafusion::common::{Result, ScalarValue};
use datafusion::execution::SendableRecordBatchStream;
use datafusion::physical_expr::PhysicalExprRef;
use datafusion::physical_expr::expressions::Literal;
use datafusion::physical_expr::window::StandardWindowExpr;
use datafusion::physical_plan::windows::{BoundedWindowAggExec, WindowExpr, WindowUDFExpr};
use datafusion::physical_plan::{ExecutionPlan, InputOrderMode};
use futures::future::ready;
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use silt_scan::join_output::compact_strings;

use super::WindowOutput;

/// The rows within this distance are copied for each batch.
const MAX_OFFSET: i64 = 256;

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum RankKind {
    RowNumber,
    Sparse,
    Dense,
}

enum OnePassCall {
    Rank(RankKind),
    /// The place of its values among the operands, how far ahead it looks, and its default.
    Shift(usize, isize, ArrayRef),
}

pub(super) struct OnePass {
    calls: Vec<OnePassCall>,
    /// The keys of the partitions, then those of the peers, and then the values that are shifted.
    operands: Vec<PhysicalExprRef>,
    partition_keys: usize,
    order_keys: usize,
    /// How many rows it needs before a row, and after.
    behind: usize,
    ahead: usize,
    schema: SchemaRef,
    /// The last rows that came, with their operands for further columns, and how many of them have been returned.
    kept: Option<(RecordBatch, usize)>,
    /// Each kind of [`RankKind`] of the last row that was returned.
    ranks: [u64; 3],
}

/// The function of a call that is no aggregate, if it is called in the plain way.
fn function_of(call: &dyn WindowExpr) -> Option<&WindowUDFExpr> {
    let call = call.as_any().downcast_ref::<StandardWindowExpr>()?;
    let function = call.get_standard_func_expr().as_any().downcast_ref::<WindowUDFExpr>()?;
    // Nothing else tells these two. If it comes to print otherwise, DataFusion's operator does the work, and a test fails.
    format!("{function:?}").ends_with("is_reversed: false, ignore_nulls: false }").then_some(function)
}

impl RankKind {
    pub fn of(call: &dyn WindowExpr) -> Option<Self> {
        match function_of(call)?.fun().name() {
            "row_number" => Some(Self::RowNumber),
            "rank" => Some(Self::Sparse),
            "dense_rank" => Some(Self::Dense),
            _ => None,
        }
    }
}

/// Whether all of a window's calls have the same partitions, in the same order, and its rows are sorted by those.
pub(super) fn has_one_order(window: &BoundedWindowAggExec) -> bool {
    let mut keys = window.window_expr().iter().map(|call| (call.partition_by(), call.order_by()));
    window.input_order_mode == InputOrderMode::Sorted && keys.all_equal()
}

impl OnePass {
    /// Returns `None` unless it can compute all of the window's calls.
    pub fn of(window: &BoundedWindowAggExec) -> Option<Self> {
        let (first, input) = (window.window_expr().first().filter(|_| has_one_order(window))?, window.input().schema());
        let has_peers = window
            .window_expr()
            .iter()
            .any(|call| matches!(RankKind::of(&**call), Some(RankKind::Sparse | RankKind::Dense)));
        let order = first.order_by().iter().filter(|_| has_peers).map(|key| key.expr.clone());
        let mut operands = Vec::from_iter(first.partition_by().iter().cloned().chain(order));
        let (partition_keys, keys) = (first.partition_by().len(), operands.len());
        operands.iter().all(|key| key.data_type(&input).is_ok_and(|ty| !ty.is_nested())).then_some(())?;

        let mut calls = Vec::new();
        for call in window.window_expr() {
            if let Some(rank) = RankKind::of(&**call) {
                calls.push(OnePassCall::Rank(rank));
                continue;
            }
            let function = function_of(&**call)?;
            let constant = |index: usize, default| match function.args().get(index) {
                Some(argument) => argument.downcast_ref::<Literal>().map(|it| it.value().clone()),
                None => Some(default),
            };
            let value = function.args().first()?;
            let ty = value.data_type(&input).ok()?;
            let ScalarValue::Int64(Some(offset @ 1..=MAX_OFFSET)) = constant(1, 1_i64.into())? else { return None };
            let default = constant(2, ScalarValue::try_new_null(&ty).ok()?)?
                .to_array()
                .ok()
                .filter(|it| *it.data_type() == ty)?;
            let offset = match function.fun().name() {
                "lag" => -offset,
                "lead" => offset,
                _ => return None,
            };
            calls.push(OnePassCall::Shift(operands.len(), offset as isize, default));
            operands.push(value.clone());
        }
        let offsets = || calls.iter().map(|call| if let OnePassCall::Shift(_, offset, _) = *call { offset } else { 0 });
        let (behind, ahead) =
            (offsets().fold(-1, isize::min).unsigned_abs(), offsets().fold(0, isize::max).unsigned_abs());
        let (order_keys, schema) = (keys - partition_keys, window.schema());
        Some(Self { calls, operands, partition_keys, order_keys, behind, ahead, schema, kept: None, ranks: [0; 3] })
    }

    pub fn run(mut self, input: SendableRecordBatchStream) -> WindowOutput {
        let batches =
            input.try_filter(|batch| ready(batch.num_rows() > 0)).map_ok(Some).chain(stream::iter([Ok(None)]));
        batches.try_filter_map(move |batch| ready(self.advance(batch))).boxed()
    }

    /// Takes the next batch, or `None` at the end, and returns the rows that have become complete.
    fn advance(&mut self, batch: Option<RecordBatch>) -> Result<Option<RecordBatch>> {
        let waiting = if batch.is_some() { self.ahead } else { 0 };
        let (rows, start) = match (self.kept.take(), batch.map(|batch| self.with_operands(&batch)).transpose()?) {
            (Some((kept, returned)), Some(batch)) => (concat_batches(&kept.schema(), [&kept, &batch])?, returned),
            (Some(kept), None) => kept,
            (None, Some(batch)) => (batch, 0),
            (None, None) => return Ok(None),
        };
        let end = rows.num_rows().saturating_sub(waiting).max(start);
        let first_kept = end.saturating_sub(self.behind);
        self.kept = Some((compact_strings(rows.slice(first_kept, rows.num_rows() - first_kept))?, end - first_kept));
        if start == end {
            return Ok(None);
        }

        let (columns, operands) = rows.columns().split_at(self.schema.fields().len() - self.calls.len());
        let starts_partition = starts(&operands[..self.partition_keys], rows.num_rows())?;
        let starts_peers = starts(&operands[self.partition_keys..][..self.order_keys], rows.num_rows())?;
        let mut ranks = [const { Vec::new() }; 3];
        if self.calls.iter().any(|call| matches!(call, OnePassCall::Rank(_))) {
            for row in start..end {
                let [number, sparse, dense] = self.ranks;
                self.ranks = match (starts_partition.value(row), starts_peers.value(row)) {
                    (true, _) => [1; 3],
                    (_, true) => [number + 1, number + 1, dense + 1],
                    _ => [number + 1, sparse, dense],
                };
                ranks.iter_mut().zip(self.ranks).for_each(|(ranks, rank)| ranks.push(rank));
            }
        }
        let partitions = Vec::from_iter(starts_partition.iter().scan(0_u32, |count, starts| {
            *count += u32::from(starts);
            Some(*count)
        }));
        let result = |call: &OnePassCall| match call {
            OnePassCall::Rank(rank) => Ok(Arc::new(UInt64Array::from(ranks[*rank as usize].clone())) as ArrayRef),
            OnePassCall::Shift(values, offset, default) => {
                let pick = |row: usize| match row.checked_add_signed(*offset) {
                    Some(other) if partitions.get(other) == Some(&partitions[row]) => (0, other),
                    _ => (1, 0),
                };
                interleave(&[&operands[*values], default], &(start..end).map(pick).collect_vec())
            }
        };
        let columns =
            columns.iter().map(|column| Ok(column.slice(start, end - start))).chain(self.calls.iter().map(result));
        Ok(Some(RecordBatch::try_new(self.schema.clone(), columns.try_collect()?)?))
    }

    fn with_operands(&self, batch: &RecordBatch) -> Result<RecordBatch> {
        let operands = self.operands.iter().map(|operand| operand.evaluate(batch)?.into_array(batch.num_rows()));
        let columns: Vec<ArrayRef> = batch.columns().iter().cloned().map(Ok).chain(operands).try_collect()?;
        let fields = columns.iter().map(|column| Field::new("", column.data_type().clone(), true)).collect_vec();
        let options = RecordBatchOptions::new().with_row_count(Some(batch.num_rows()));
        Ok(RecordBatch::try_new_with_options(Schema::new(fields).into(), columns, &options)?)
    }
}

/// Whether each row's keys differ from those of the row before it. The first row's do.
fn starts(keys: &[ArrayRef], rows: usize) -> Result<BooleanBuffer> {
    let mut differ = BooleanBuffer::new_unset(rows - 1);
    for key in keys {
        differ = &differ | distinct(&key.slice(0, rows - 1), &key.slice(1, rows - 1))?.values();
    }
    let mut starts = BooleanBufferBuilder::new(rows);
    starts.append(true);
    starts.append_buffer(&differ);
    Ok(starts.finish())
}
