//! Divides one side of a join into buckets on disk, by a hash of its keys.
//!
//! Rows are gathered in a buffer. When that is full, each bucket's rows are written as a block of one file, and the bucket
//! remembers its blocks. So a side has one open file and one buffer, however many buckets it has.

use std::sync::Arc;

use datafusion::arrow::array::{Array, RecordBatch, RecordBatchOptions};
use datafusion::arrow::buffer::{Buffer, NullBuffer};
use datafusion::arrow::compute::interleave;
use datafusion::arrow::datatypes::{Schema, SchemaRef};
use datafusion::arrow::ipc::reader::StreamDecoder;
use datafusion::arrow::ipc::writer::StreamWriter;
use datafusion::common::hash_utils::{RandomState, with_hashes};
use datafusion::common::utils::memory::RecordBatchMemoryCounter;
use datafusion::common::{JoinSide, NullEquality, Result, internal_datafusion_err};
use datafusion::execution::TaskContext;
use datafusion::physical_expr_common::utils::evaluate_expressions_to_arrays;
use datafusion::physical_plan::metrics::SpillMetrics;
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use silt_spill::{Block, BlockFile, SpillFolder};
use silt_sql::batch_rows::{MAX_BATCH_ROWS, bytes_of_rows};
use silt_sql::error::to_datafusion;

use crate::Batches;
use crate::memory::{JoinShare, TableSize, optional_reservation};
use crate::shape::JoinShape;
use crate::string_buffers::compact_strings;

const MAX_BUFFER_BYTES: usize = 32 << 20;
/// A full buffer should give each bucket at least this much, because each block has a fixed cost.
const GOOD_BLOCK_BYTES: usize = 32 << 10;
const MAX_BLOCK_BYTES: usize = 256 << 10;
const MIN_BUCKETS: usize = 8;
const MAX_BUCKETS: usize = 256;
/// Each call to the disk is made on another thread, so blocks are written and read together until they have this many bytes.
const CALL_BYTES: usize = 256 << 10;

/// What one partition of a join needs in order to spill.
#[derive(Clone)]
pub(crate) struct Spilling {
    pub shape: Arc<JoinShape>,
    pub share: JoinShare,
    pub folder: Arc<SpillFolder>,
    pub metrics: SpillMetrics,
    /// The one for DataFusion's joins.
    pub context: Arc<TaskContext>,
}

/// Some rows of one side, on disk. It is cheap to clone, and a file is removed when no bucket has a block of it.
#[derive(Clone, Default)]
pub(crate) struct JoinBucket(Arc<Vec<StoredBatch>>);

#[derive(Clone)]
struct StoredBatch {
    block: Block,
    file: BlockFile,
    size: TableSize,
}

/// All the rows of one side.
#[derive(Clone)]
pub(crate) struct SpilledSide {
    pub by_hash: Vec<JoinBucket>,
    /// The rows that equal no other, because they have a null key.
    pub with_nulls: JoinBucket,
}

/// Both sides of a join must be divided alike.
#[derive(Clone, Copy)]
pub(crate) struct BucketScheme {
    pub buckets: usize,
    /// How often the rows have been divided before. Each time has a hash of its own.
    pub depth: u64,
}

impl JoinBucket {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn batch_sizes(&self) -> impl Iterator<Item = TableSize> {
        self.0.iter().map(|batch| batch.size)
    }

    /// Cuts it into the longest pieces that fit. Each has at least one batch.
    pub fn pieces(&self, fits: impl Fn(TableSize) -> bool) -> Vec<Self> {
        let mut pieces = Vec::<(TableSize, Vec<StoredBatch>)>::new();
        for batch in self.0.iter().cloned() {
            match pieces.last_mut() {
                Some((size, piece)) if fits(*size + batch.size) => {
                    *size = *size + batch.size;
                    piece.push(batch);
                }
                _ => pieces.push((batch.size, vec![batch])),
            }
        }
        pieces.into_iter().map(|(_, piece)| Self(piece.into())).collect()
    }

    pub fn read(&self) -> Batches {
        let read = async |piece: Self| {
            let blocks = piece.0.iter().map(|batch| (batch.file.clone(), batch.block)).collect();
            let blocks = BlockFile::read_all(blocks).await.map_err(to_datafusion)?;
            Result::<_>::Ok(stream::iter(blocks).map(|bytes| decode(bytes.into())))
        };
        stream::iter(self.pieces(|size| size.held_bytes <= CALL_BYTES)).then(read).try_flatten().boxed()
    }

    fn append(&mut self, other: Self) {
        Arc::make_mut(&mut self.0).extend(Arc::unwrap_or_clone(other.0));
    }
}

impl SpilledSide {
    /// Adds rows that were divided in the same way.
    pub fn merged_with(mut self, other: Self) -> Self {
        self.by_hash.iter_mut().zip_eq(other.by_hash).for_each(|(bucket, more)| bucket.append(more));
        self.with_nulls.append(other.with_nulls);
        self
    }
}

impl BucketScheme {
    /// An exchange has divided the rows by a similar hash, and the join's table will use one, so the bits are mixed again.
    fn bucket_of(self, hash: u64) -> usize {
        const ODD: u64 = 0x9e37_79b9_7f4a_7c15;
        let mix = |bits: u64| (bits ^ (bits >> 32)).wrapping_mul(ODD);
        let mixed = mix(mix(hash.wrapping_add(ODD.wrapping_mul(self.depth + 1))));
        ((u128::from(mixed) * self.buckets as u128) >> 64) as usize
    }
}

impl Spilling {
    fn buffer_bytes(&self) -> usize {
        (self.share.bytes / 2).min(MAX_BUFFER_BYTES)
    }

    /// A division into as nearly this many buckets as the buffer can serve.
    pub fn division(&self, wanted_buckets: usize, depth: u64) -> BucketScheme {
        let buckets = wanted_buckets.min(self.buffer_bytes() / GOOD_BLOCK_BYTES).clamp(MIN_BUCKETS, MAX_BUCKETS);
        BucketScheme { buckets: if self.shape.is_hashed() { buckets } else { 1 }, depth }
    }

    pub async fn divide(&self, side: JoinSide, mut batches: Batches, division: BucketScheme) -> Result<SpilledSide> {
        // The branches of a union may disagree on which columns can be null.
        let fields = self.shape.side(side).schema.fields().iter().map(|field| (**field).clone().with_nullable(true));
        let mut writer = BucketWriter {
            spilling: self,
            side,
            division,
            schema: Arc::new(Schema::new(fields.collect_vec())),
            file: self.folder.create().map_err(to_datafusion)?,
            buffer: RowBuffer::new(division),
            written: vec![Vec::new(); division.buckets + 1],
        };
        self.metrics.spill_file_count.add(1);
        let memory = optional_reservation(&self.share.pool);
        while let Some(batch) = batches.try_next().await? {
            writer.add(compact_strings(batch)?)?;
            let bytes = writer.buffer.held_bytes;
            let is_refused = memory.try_resize(bytes).is_err();
            if bytes >= if is_refused { self.share.floor_bytes().min(self.buffer_bytes()) } else { self.buffer_bytes() }
            {
                writer.flush().await?;
                memory.free();
            }
        }
        drop(batches);
        writer.flush().await?;
        let mut by_hash = writer.written.into_iter().map(|batches| JoinBucket(batches.into())).collect_vec();
        let with_nulls = by_hash.pop().expect("there is one more than the division has");
        Ok(SpilledSide { by_hash, with_nulls })
    }
}

struct BucketWriter<'a> {
    spilling: &'a Spilling,
    side: JoinSide,
    division: BucketScheme,
    schema: SchemaRef,
    file: BlockFile,
    buffer: RowBuffer,
    /// By bucket. The last has the rows with null keys.
    written: Vec<Vec<StoredBatch>>,
}

struct RowBuffer {
    batches: Vec<RecordBatch>,
    /// For each bucket, the batch and the place there of each of its rows.
    rows: Vec<Vec<(u32, u32)>>,
    counter: RecordBatchMemoryCounter,
    held_bytes: usize,
    /// What the rows will take once they share no strings.
    unshared_bytes: usize,
}

impl RowBuffer {
    fn new(division: BucketScheme) -> Self {
        let rows = vec![Vec::new(); division.buckets + 1];
        Self { batches: Vec::new(), rows, counter: RecordBatchMemoryCounter::new(), held_bytes: 0, unshared_bytes: 0 }
    }
}

impl BucketWriter<'_> {
    fn add(&mut self, batch: RecordBatch) -> Result<()> {
        if batch.num_rows() == 0 {
            return Ok(());
        }
        let Self { spilling: Spilling { shape, .. }, division, buffer, .. } = self;
        let keys = evaluate_expressions_to_arrays(&shape.side(self.side).keys, &batch)?;
        let nulls = keys.iter().filter(|_| shape.nulls == NullEquality::NullEqualsNothing);
        let nulls = nulls.fold(None, |all, key| NullBuffer::union(all.as_ref(), key.logical_nulls().as_ref()));
        let number = buffer.batches.len() as u32;
        if keys.is_empty() {
            buffer.rows[0].extend((0..batch.num_rows() as u32).map(|row| (number, row)));
        } else {
            with_hashes(&keys, &RandomState::default(), |hashes| {
                for (row, &hash) in hashes.iter().enumerate() {
                    let is_null = nulls.as_ref().is_some_and(|nulls| nulls.is_null(row));
                    let bucket = if is_null { division.buckets } else { division.bucket_of(hash) };
                    buffer.rows[bucket].push((number, row as u32));
                }
                Ok(())
            })?;
        }
        buffer.held_bytes += buffer.counter.count_batch(&batch) + batch.num_rows() * size_of::<(u32, u32)>();
        buffer.unshared_bytes += bytes_of_rows(&batch);
        buffer.batches.push(batch);
        Ok(())
    }

    async fn flush(&mut self) -> Result<()> {
        let buffer = std::mem::replace(&mut self.buffer, RowBuffer::new(self.division));
        let rows: usize = buffer.rows.iter().map(Vec::len).sum();
        let block_bytes = self.spilling.share.floor_bytes().min(MAX_BLOCK_BYTES);
        let block_rows = (block_bytes * rows / buffer.unshared_bytes.max(1)).clamp(1, MAX_BATCH_ROWS);
        let column = |index| buffer.batches.iter().map(|batch| batch.column(index).as_ref()).collect_vec();
        let columns = (0..self.schema.fields().len()).map(column).collect_vec();

        let mut unwritten = Vec::new();
        let mut unwritten_bytes = 0;
        for (bucket, rows) in buffer.rows.iter().enumerate() {
            for rows in rows.chunks(block_rows) {
                let batch = gather(&self.schema, &columns, rows)?;
                let bytes = encode(&batch)?;
                unwritten_bytes += bytes.len();
                unwritten.push(((bucket, TableSize::of(&batch, bytes.len())), bytes));
                if unwritten_bytes >= CALL_BYTES {
                    self.write(std::mem::take(&mut unwritten)).await?;
                    unwritten_bytes = 0;
                }
            }
        }
        self.write(unwritten).await
    }

    /// Each block comes with its bucket and its size.
    async fn write(&mut self, blocks: Vec<((usize, TableSize), Vec<u8>)>) -> Result<()> {
        let (labels, contents): (Vec<_>, Vec<_>) = blocks.into_iter().unzip();
        let blocks = self.file.append_all(contents).await.map_err(to_datafusion)?;
        for ((bucket, size), block) in labels.into_iter().zip(blocks) {
            self.spilling.metrics.spilled_rows.add(size.rows);
            self.spilling.metrics.spilled_bytes.add(size.held_bytes);
            self.written[bucket].push(StoredBatch { block, file: self.file.clone(), size });
        }
        Ok(())
    }
}

/// Makes one batch of some rows of many. `columns` has each column of each of those.
fn gather(schema: &SchemaRef, columns: &[Vec<&dyn Array>], rows: &[(u32, u32)]) -> Result<RecordBatch> {
    let rows = rows.iter().map(|&(batch, row)| (batch as usize, row as usize)).collect_vec();
    let columns = columns.iter().map(|column| interleave(column, &rows)).try_collect()?;
    let options = RecordBatchOptions::new().with_row_count(Some(rows.len()));
    compact_strings(RecordBatch::try_new_with_options(schema.clone(), columns, &options)?)
}

fn encode(batch: &RecordBatch) -> Result<Vec<u8>> {
    const HEADER_BYTES_PER_COLUMN: usize = 512;
    let capacity = bytes_of_rows(batch) + (batch.num_columns() + 1) * (HEADER_BYTES_PER_COLUMN + batch.num_rows() / 8);
    let mut writer = StreamWriter::try_new(Vec::with_capacity(capacity), batch.schema_ref())?;
    writer.write(batch)?;
    Ok(writer.into_inner()?)
}

fn decode(mut bytes: Buffer) -> Result<RecordBatch> {
    // SAFETY: this process encoded the bytes from valid arrays, and they have passed their checksum.
    let mut decoder = unsafe { StreamDecoder::new().with_skip_validation(true) };
    decoder.decode(&mut bytes)?.ok_or_else(|| internal_datafusion_err!("a spilled block has no batch"))
}
