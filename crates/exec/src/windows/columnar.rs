//! Computes the usual window functions a column at a time.
//!
//! DataFusion's operators keep a hash table of window partitions, and make a scalar of each row's result. Here the rows are sorted, so
//! one comparison of each key with its neighbour finds the [`RowEdge`]s, and a [`WindowKernel`] is a plain loop over those.
//!
//! A row is computed once all that it depends on has come. That may be the next few rows, its peers, or its whole partition:
//!
//! ```text
//! edge      Partition  None  Peers  Partition  Peers  None │ not read yet
//! ready     for any call ─────────┤
//!           for a running sum ───────────────┤
//!           for lead(x, 1) ─────────────────────────┤
//! ```
//!
//! A batch is returned as it came, with its results beside it, so the columns that are only passed on are never copied.

use std::collections::VecDeque;
use std::sync::Arc;

use datafusion::arrow::array::{Array, ArrayRef, RecordBatch, UInt32Array, new_empty_array};
use datafusion::arrow::compute::{concat, partition, take};
use datafusion::arrow::datatypes::SchemaRef;
use datafusion::common::Result;
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryReservation};
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_expr::PhysicalExpr;
use datafusion::physical_plan::InputOrderMode;
use datafusion::physical_plan::metrics::Time;
use datafusion::physical_plan::windows::{BoundedWindowAggExec, WindowAggExec};
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use silt_join::compact_strings;
use silt_sql::batch_rows::bytes_of_rows;
use silt_sql::error::to_datafusion;

use super::WindowOutput;
use super::kernels::{KernelReach, KernelRows, RowEdge, WindowKernel};
use crate::Plan;

/// What a row takes while it is computed: its edge, its position, and a kernel's lists of rows.
const WORKING_BYTES: usize = 32;
/// What it takes for each call: an argument, a copy of that, and a result.
const CALL_BYTES: usize = 48;

pub(super) struct ColumnarWindow {
    keys: Vec<EdgeKey>,
    calls: Vec<ColumnarCall>,
    reach: KernelReach,
    /// Those of the rows that have not been computed.
    edges: Vec<RowEdge>,
    /// How many rows of the present partition have been.
    position: usize,
    /// The batches that have not been returned, and the bytes that are counted for each.
    waiting: VecDeque<(RecordBatch, usize)>,
    schema: SchemaRef,
    memory: MemoryReservation,
}

struct EdgeKey {
    value: Arc<dyn PhysicalExpr>,
    /// What a change in it starts.
    edge: RowEdge,
    last: Option<ArrayRef>,
}

struct ColumnarCall {
    kernel: WindowKernel,
    argument: Option<Arc<dyn PhysicalExpr>>,
    /// The argument in the rows that have not been computed, and in as many before them as the kernel may need.
    values: Vec<ArrayRef>,
    /// Those that have not been returned.
    results: ArrayRef,
}

impl ColumnarWindow {
    /// `None` unless the operator's input is sorted, and each of its calls has a kernel.
    pub fn of(window: &Plan, context: &TaskContext) -> Option<Self> {
        let written = match window.downcast_ref::<BoundedWindowAggExec>() {
            Some(bounded) => (bounded.input_order_mode == InputOrderMode::Sorted).then(|| bounded.window_expr())?,
            None => window.downcast_ref::<WindowAggExec>()?.window_expr(),
        };
        let (partition_by, order_by) =
            written.iter().map(|call| (call.partition_by(), call.order_by())).all_equal_value().ok()?;
        let schema = window.schema();
        let mut calls = Vec::new();
        for call in written {
            let kernel = WindowKernel::of(&**call, &schema)?;
            let results = new_empty_array(call.field().ok()?.data_type());
            calls.push(ColumnarCall { kernel, argument: call.expressions().first().cloned(), values: vec![], results });
        }
        let minds_peers = calls.iter().any(|call| call.kernel.minds_peers());
        let of_peers = order_by.iter().filter(|_| minds_peers).map(|key| (&key.expr, RowEdge::Peers));
        let keys = of_peers.chain(partition_by.iter().map(|key| (key, RowEdge::Partition)));
        Some(Self {
            keys: keys.map(|(value, edge)| EdgeKey { value: value.clone(), edge, last: None }).collect(),
            reach: calls.iter().map(|call| call.kernel.reach()).reduce(KernelReach::union)?,
            calls,
            edges: Vec::new(),
            position: 0,
            waiting: VecDeque::new(),
            schema,
            memory: MemoryConsumer::new("a window").register(context.memory_pool()),
        })
    }

    pub fn run(self, input: SendableRecordBatchStream, busy: Time) -> WindowOutput {
        let batches = stream::try_unfold((self, input.fuse(), busy), async |(mut window, mut input, busy)| {
            loop {
                if let Some(batch) = window.next_complete()? {
                    // A whole partition may be complete at once.
                    tokio::task::consume_budget().await;
                    return Ok(Some((batch, (window, input, busy))));
                }
                let batch = input.try_next().await?;
                let _timer = busy.timer();
                match batch {
                    Some(batch) if batch.num_rows() == 0 => {}
                    Some(batch) => window.add(batch)?,
                    None if window.edges.is_empty() => return Ok(None),
                    None => window.compute(window.edges.len())?,
                }
            }
        });
        batches.boxed()
    }

    fn add(&mut self, batch: RecordBatch) -> Result<()> {
        let (old_rows, rows) = (self.edges.len(), batch.num_rows());
        let mut bytes = held_bytes(&batch) + rows * (WORKING_BYTES + self.calls.len() * CALL_BYTES);
        self.memory.try_grow(bytes)?;
        for call in &mut self.calls {
            let Some(argument) = &call.argument else { continue };
            let values = argument.evaluate(&batch)?.into_array(rows)?;
            if !values.data_type().is_primitive() && !batch.columns().iter().any(|it| Arc::ptr_eq(it, &values)) {
                let computed_bytes = held_bytes(&RecordBatch::try_from_iter([("", values.clone())])?);
                self.memory.try_grow(computed_bytes)?;
                bytes += computed_bytes;
            }
            call.values.push(values);
        }
        self.find_edges(&batch)?;
        self.waiting.push_back((batch, bytes));

        let KernelReach { ahead, until, .. } = self.reach;
        let is_ready = |&end: &usize| {
            let edge = self.edges.get(end).copied().unwrap_or(RowEdge::None);
            edge == RowEdge::Partition || (edge >= until && end + ahead <= self.edges.len())
        };
        // Any earlier end would have been found with an earlier batch.
        let ready = (old_rows.saturating_sub(ahead).max(1)..=self.edges.len()).rfind(is_ready);
        ready.map_or(Ok(()), |rows| self.compute(rows))
    }

    fn find_edges(&mut self, batch: &RecordBatch) -> Result<()> {
        let start = self.edges.len();
        self.edges.resize(start + batch.num_rows(), RowEdge::None);
        let edges = &mut self.edges[start..];
        // The keys of the partition come last, so their edges prevail.
        for key in &mut self.keys {
            let values = key.value.evaluate(batch)?.into_array(batch.num_rows())?;
            if let Some(last) = key.last.replace(values.slice(values.len() - 1, 1))
                && partition(&[concat(&[&last, &values.slice(0, 1)])?])?.len() > 1
            {
                edges[0] = key.edge;
            }
            partition(&[values])?.ranges()[1..].iter().for_each(|run| edges[run.start] = key.edge);
        }
        if start == 0 && self.position == 0 {
            edges[0] = RowEdge::Partition;
        }
        Ok(())
    }

    /// Computes the next `count` rows.
    fn compute(&mut self, count: usize) -> Result<()> {
        let mut next = self.position;
        let position_of = |&edge: &RowEdge| {
            next = if edge == RowEdge::Partition { 1 } else { next + 1 };
            next - 1
        };
        let positions = self.edges.iter().map(position_of).collect_vec();
        for call in &mut self.calls {
            silt_sql::cancel::check().map_err(to_datafusion)?;
            let values = match call.argument {
                Some(_) => concat(&call.values.iter().map(|piece| &**piece).collect_vec())?,
                None => call.results.slice(0, 0),
            };
            let first = values.len().saturating_sub(positions.len());
            let rows = KernelRows { edges: &self.edges[..count], positions: &positions, values: &values, first };
            let results = call.kernel.compute(&rows)?;
            call.results =
                if call.results.is_empty() { results } else { concat(&[&compacted(&call.results)?, &results])? };
            if call.argument.is_some() {
                let done = (first + count).saturating_sub(call.kernel.reach().behind);
                call.values = vec![compacted(&values.slice(done, values.len() - done))?];
            }
        }
        self.position = positions[count - 1] + 1;
        self.edges.drain(..count);
        Ok(())
    }

    /// The first batch that is waiting, if all its rows have been computed.
    fn next_complete(&mut self) -> Result<Option<RecordBatch>> {
        let computed = self.calls[0].results.len();
        let Some((batch, bytes)) = self.waiting.pop_front_if(|(batch, _)| batch.num_rows() <= computed) else {
            return Ok(None);
        };
        self.memory.shrink(bytes);
        let (_, mut columns, rows) = batch.into_parts();
        for call in &mut self.calls {
            // An operator that kept slices of a long partition's results would count the whole for each of them.
            let is_long = call.results.get_buffer_memory_size() > rows * CALL_BYTES;
            let copy = || compacted(&take(&call.results, &UInt32Array::from_iter_values(0..rows as u32), None)?);
            columns.push(if is_long { copy()? } else { call.results.slice(0, rows) });
            call.results = call.results.slice(rows, computed - rows);
        }
        Ok(Some(RecordBatch::try_new(self.schema.clone(), columns)?))
    }
}

/// Rows may share their strings, and a buffer may hold the values of other batches too.
fn held_bytes(batch: &RecordBatch) -> usize {
    bytes_of_rows(batch).min(batch.get_array_memory_size())
}

/// The same values, without the strings of those that have been sliced off.
fn compacted(values: &ArrayRef) -> Result<ArrayRef> {
    Ok(compact_strings(RecordBatch::try_from_iter([("", values.clone())])?)?.column(0).clone())
}
