//! Sorts one partition. Each slice of the input is given its keys as it comes, and is held for as long as the pool allows. Then
//! all that is [`held`] is sorted into one *run* on disk. At the end the runs are merged, as many at a time as there is room for.

use std::cmp::Reverse;
use std::sync::Arc;

use datafusion::arrow::array::{RecordBatch, RecordBatchOptions, UInt32Array};
use datafusion::arrow::compute::take_record_batch;
use datafusion::arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use datafusion::arrow::row::RowConverter;
use datafusion::common::Result;
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryLimit, MemoryReservation};
use datafusion::execution::{SendableRecordBatchStream, SpillFile, TaskContext};
use datafusion::physical_expr::LexOrdering;
use datafusion::physical_plan::metrics::{BaselineMetrics, ExecutionPlanMetricsSet, RecordOutput, SpillMetrics};
use datafusion::physical_plan::sorts::sort::SortExec;
use datafusion::physical_plan::{ExecutionPlan, SpillManager};
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use silt_scan::join_output::compact_strings;

use super::held::{self, BYTES_PER_ROW, MAX_SLICE_ROWS, MAX_SLICES};
use super::key_fields;
use super::merge::{BatchBounds, SortedBatches, keys_of, merge};
use super::row_sizes::row_sizes;

/// A batch may take this fraction of its partition's share of the query's memory, within the bounds below.
const BATCHES_IN_A_SHARE: usize = 128;
const MIN_BATCH_BYTES: usize = 16 << 10;
const MAX_BATCH_BYTES: usize = 1 << 20;
/// Keys can be far wider than the rows that they are computed from. So the first slice has only this many rows, and later
/// ones grow by at most this factor.
const FIRST_SLICE_ROWS: usize = 256;
const SLICE_GROWTH: usize = 8;
/// What a slice takes beside its rows.
const SLICE_BYTES: usize = 512;
/// Each run is an open file. Once there are this many, the shortest are merged.
const MAX_RUNS: usize = 32;
const MAX_RUNS_MERGED: usize = 16;

pub(super) struct Sorter {
    order: LexOrdering,
    fetch: usize,
    converter: RowConverter,
    schema: SchemaRef,
    /// It has one more column, for the keys.
    keyed_schema: SchemaRef,
    bounds: BatchBounds,
    slice_rows: usize,
    held: Vec<RecordBatch>,
    runs: Vec<SpilledRun>,
    /// The last key of a run that has all the rows that are wanted. No row that sorts after it is needed.
    cutoff: Option<Vec<u8>>,
    memory: MemoryReservation,
    spills: SpillManager,
    metrics: BaselineMetrics,
}

struct SpilledRun {
    file: Arc<dyn SpillFile>,
    rows: usize,
    /// What a merge needs to read it: its largest batch, and the one before, which the next output may still draw on.
    reading_bytes: usize,
}

impl Sorter {
    pub fn new(
        sort: &SortExec,
        partition: usize,
        context: &TaskContext,
        metrics: &ExecutionPlanMetricsSet,
    ) -> Result<Self> {
        let schema = sort.schema();
        let fields = schema.fields().iter().cloned().chain([Field::new("", DataType::Binary, false).into()]);
        let keyed_schema = Arc::new(Schema::new(fields.collect_vec()));
        let share_bytes = match context.memory_pool().memory_limit() {
            MemoryLimit::Finite(bytes) => bytes / sort.properties().partitioning.partition_count().max(1),
            _ => usize::MAX,
        };
        let bytes = (share_bytes / BATCHES_IN_A_SHARE).clamp(MIN_BATCH_BYTES, MAX_BATCH_BYTES);
        let consumer = MemoryConsumer::new(format!("ExternalSorter[{partition}]")).with_can_spill(true);
        Ok(Self {
            order: sort.expr().clone(),
            fetch: sort.fetch().unwrap_or(usize::MAX),
            converter: RowConverter::new(key_fields(sort)?)?,
            schema,
            bounds: BatchBounds { rows: context.session_config().batch_size(), bytes },
            slice_rows: FIRST_SLICE_ROWS,
            held: Vec::new(),
            runs: Vec::new(),
            cutoff: None,
            memory: consumer.register(context.memory_pool()),
            spills: SpillManager::new(
                context.runtime_env(),
                SpillMetrics::new(metrics, partition),
                keyed_schema.clone(),
            ),
            keyed_schema,
            metrics: BaselineMetrics::new(metrics, partition),
        })
    }

    pub async fn sort(mut self, mut input: SendableRecordBatchStream) -> Result<SortedBatches> {
        while let Some(batch) = input.try_next().await? {
            self.add(batch).await?;
        }
        drop(input);
        let sorted = self.finish().await?;
        let Self { schema, memory, metrics, .. } = self;
        let without_keys = sorted.map(move |batch| {
            let batch = batch?;
            let options = RecordBatchOptions::new().with_row_count(Some(batch.num_rows()));
            let columns = batch.columns()[..schema.fields().len()].to_vec();
            Ok(RecordBatch::try_new_with_options(schema.clone(), columns, &options)?.record_output(&metrics))
        });
        let give_back = stream::once(async move { drop(memory) }).filter_map(async |()| None);
        Ok(without_keys.chain(give_back).boxed())
    }

    async fn add(&mut self, batch: RecordBatch) -> Result<()> {
        let sizes = row_sizes(&batch);
        let mut start = 0;
        while start < sizes.len() {
            let mut bytes = 0;
            let fits = |size: &&usize| {
                bytes += **size;
                bytes < self.bounds.bytes
            };
            let rows = sizes[start..].iter().take(self.slice_rows).take_while_inclusive(fits).count();
            let slice = self.keyed(&batch.slice(start, rows), bytes)?;
            start += rows;
            if slice.num_rows() > 0 {
                self.hold(slice).await?;
            }
        }
        Ok(())
    }

    /// The rows of a slice that may be wanted, with their keys. They are a copy, so they keep no other rows alive.
    fn keyed(&mut self, slice: &RecordBatch, bytes: usize) -> Result<RecordBatch> {
        let _timer = self.metrics.elapsed_compute().timer();
        let values: Vec<_> = self.order.iter().map(|key| key.evaluate_to_sort_column(slice)).try_collect()?;
        let keys = self.converter.convert_columns(&values.into_iter().map(|key| key.values).collect_vec())?;
        let keys = keys.try_into_binary()?;
        let row_bytes = (bytes + keys.values().len()).div_ceil(slice.num_rows()).max(1);
        self.slice_rows = (self.bounds.bytes / row_bytes).clamp(1, MAX_SLICE_ROWS.min(self.slice_rows * SLICE_GROWTH));

        let rows = (0..slice.num_rows() as u32).map(|row| (keys.value(row as usize), row));
        let wanted = rows.filter(|(key, _)| self.cutoff.as_deref().is_none_or(|cutoff| *key < cutoff));
        let wanted = UInt32Array::from_iter_values(wanted.map(|(_, row)| row));
        let columns = slice.columns().iter().cloned().chain([Arc::new(keys) as _]).collect();
        compact_strings(take_record_batch(&RecordBatch::try_new(self.keyed_schema.clone(), columns)?, &wanted)?)
    }

    async fn hold(&mut self, slice: RecordBatch) -> Result<()> {
        let bytes = slice.get_array_memory_size() + slice.num_rows() * BYTES_PER_ROW + SLICE_BYTES;
        if self.held.len() == MAX_SLICES || self.memory.try_grow(bytes).is_err() {
            self.spill_held().await?;
            if self.runs.len() >= MAX_RUNS {
                self.merge_shortest_runs().await?;
            }
            self.memory.try_grow(bytes)?;
        }
        self.held.push(slice);
        Ok(())
    }

    async fn finish(&mut self) -> Result<SortedBatches> {
        if self.runs.is_empty() {
            // Nothing will compare these rows again. But a batch must have a column.
            return Ok(self.sort_held(self.schema.fields().len().max(1)).await);
        }
        self.spill_held().await?;
        loop {
            let merged = self.open_shortest_runs().await?;
            if self.runs.is_empty() {
                return Ok(merged);
            }
            self.spill(merged).await?;
        }
    }

    async fn spill_held(&mut self) -> Result<()> {
        let sorted = self.sort_held(self.keyed_schema.fields().len()).await;
        self.spill(sorted).await
    }

    async fn sort_held(&mut self, columns: usize) -> SortedBatches {
        held::sort(
            std::mem::take(&mut self.held),
            columns,
            self.bounds,
            self.fetch,
            self.metrics.elapsed_compute().clone(),
        )
        .await
    }

    async fn merge_shortest_runs(&mut self) -> Result<()> {
        let merged = self.open_shortest_runs().await?;
        self.spill(merged).await
    }

    /// Takes at least two runs if there are as many, and returns their rows.
    async fn open_shortest_runs(&mut self) -> Result<SortedBatches> {
        self.runs.sort_by_key(|run| Reverse(run.rows));
        let mut taken = self.runs.split_off(self.runs.len().saturating_sub(2));
        // The pool tells an operator to spill only if it holds something, so what is indispensable is asked for at once.
        self.memory.try_grow(self.bounds.bytes + taken.iter().map(|run| run.reading_bytes).sum::<usize>())?;
        while taken.len() < MAX_RUNS_MERGED
            && let Some(run) = self.runs.pop_if(|run| self.memory.try_grow(run.reading_bytes).is_ok())
        {
            taken.push(run);
        }
        let read = |run: SpilledRun| self.spills.read_spill_as_stream_unbuffered(run.file, None).map(StreamExt::boxed);
        let runs = taken.into_iter().map(read).try_collect()?;
        merge(runs, self.bounds, self.fetch, self.metrics.elapsed_compute().clone()).await
    }

    /// Writes these rows as a run, and gives back the memory that they came from.
    async fn spill(&mut self, mut sorted: SortedBatches) -> Result<()> {
        let Some(first) = sorted.try_next().await? else { return Ok(()) };
        let mut file = self.spills.create_in_progress_file("a sort")?;
        let (mut next, mut rows, mut largest_bytes) = (Some(first), 0, 0);
        while let Some(batch) = next {
            let bytes = file.append_batch(&batch)? + batch.num_rows() * size_of::<usize>();
            largest_bytes = largest_bytes.max(bytes);
            rows += batch.num_rows();
            if rows == self.fetch {
                let last = keys_of(&batch).value(batch.num_rows() - 1).to_vec();
                self.cutoff = self.cutoff.take().into_iter().chain([last]).min();
            }
            next = sorted.try_next().await?;
        }
        self.runs.extend(file.finish()?.map(|file| SpilledRun { file, rows, reading_bytes: 2 * largest_bytes }));
        self.memory.free();
        Ok(())
    }
}
