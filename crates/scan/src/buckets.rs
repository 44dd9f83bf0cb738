//! Divides rows among files by the hashes of their keys, so that a join or an aggregate can take them one bucket at a time.
//!
//! The rows of a bucket stay in the order that they came in.

use std::sync::Arc;

use datafusion::arrow::array::{Array, ArrayRef, RecordBatch, RecordBatchOptions};
use datafusion::arrow::buffer::NullBuffer;
use datafusion::arrow::compute::interleave;
use datafusion::common::hash_utils::{QualityRandomState, create_hashes};
use datafusion::common::utils::memory::get_record_batch_memory_size;
use datafusion::common::{DataFusionError, Result};
use datafusion::execution::memory_pool::{MemoryLimit, MemoryReservation};
use datafusion::execution::{SpillFile, TaskContext};
use datafusion::physical_plan::SpillManager;
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use silt_sql::error::{CROWDED_OUT, SHOULD_SPILL};

use crate::string_buffers::prune;
use crate::yielding::TimeSlice;

pub type Batches = BoxStream<'static, Result<RecordBatch>>;

/// Each bucket is an open file with a buffer. There is one for this much of a partition's share of the query's memory.
const SHARE_BYTES_PER_BUCKET: usize = 1 << 20;
const MIN_BUCKETS: usize = 8;
const MAX_BUCKETS: usize = 32;
/// Rows wait until each bucket can be given about this much.
const WAITING_BYTES_PER_BUCKET: usize = 128 << 10;

#[derive(Clone, Default)]
pub struct Bucket {
    files: Vec<(SpillManager, Arc<dyn SpillFile>)>,
    pub rows: usize,
    /// What its rows would take in memory.
    pub bytes: usize,
}

/// Whether an operator that has been refused had better fail, so that its query starts again once other queries have made room.
pub fn must_wait(refusal: &DataFusionError) -> bool {
    let message = refusal.to_string();
    message.contains(CROWDED_OUT) && !message.contains(SHOULD_SPILL)
}

/// Hashes with different seeds are independent of each other, and of DataFusion's own.
pub fn hashes_of(keys: &[ArrayRef], rows: usize, seed: u64) -> Result<Vec<u64>> {
    let mut hashes = vec![0; rows];
    create_hashes(keys, &QualityRandomState::with_seed(seed.wrapping_add(0x5117)), &mut hashes)?;
    Ok(hashes)
}

/// Each of an operator's `partitions` makes the same number of buckets. `hash` gives the hashes of a batch's rows, and may mark
/// some as null. Those can go in any bucket, and are dealt out evenly.
pub async fn divide(
    mut rows: Batches,
    mut hash: impl FnMut(&RecordBatch) -> Result<(Vec<u64>, Option<NullBuffer>)>,
    (spills, memory): (SpillManager, MemoryReservation),
    partitions: usize,
    context: &TaskContext,
) -> Result<Vec<Bucket>> {
    let count = match context.memory_pool().memory_limit() {
        MemoryLimit::Finite(bytes) => (bytes / partitions / SHARE_BYTES_PER_BUCKET).clamp(MIN_BUCKETS, MAX_BUCKETS),
        _ => MAX_BUCKETS,
    };
    let mut files = Vec::from_iter((0..count).map(|_| (None, Bucket::default())));
    let mut waiting = UnwrittenRows { batches: Vec::new(), places: vec![Vec::new(); count] };
    let (mut is_over, mut time_slice) = (false, TimeSlice::start());
    while !is_over {
        match rows.try_next().await? {
            Some(batch) if batch.num_rows() == 0 => continue,
            Some(batch) => {
                let (hashes, valid) = hash(&batch)?;
                let bytes = get_record_batch_memory_size(&batch) + batch.num_rows() * size_of::<RowPlace>();
                waiting.add(batch, &hashes, valid.as_ref());
                if memory.size() + bytes < count * WAITING_BYTES_PER_BUCKET && memory.try_grow(bytes).is_ok() {
                    continue;
                }
            }
            None => is_over = true,
        }
        for (places, (file, bucket)) in waiting.places.iter().zip(&mut files) {
            for places in places.chunks(context.session_config().batch_size()) {
                let file = match file {
                    Some(file) => file,
                    None => file.insert(spills.create_in_progress_file("a bucket")?),
                };
                bucket.bytes += file.append_batch(&waiting.rows_at(places)?)?;
                bucket.rows += places.len();
                time_slice.yield_if_over().await;
            }
        }
        waiting.clear();
        memory.free();
    }

    let mut buckets = Vec::new();
    for (file, mut bucket) in files {
        let file = file.map(|mut file| file.finish()).transpose()?.flatten();
        bucket.files.extend(file.map(|file| (spills.clone(), file)));
        buckets.push(bucket);
    }
    Ok(buckets)
}

/// A batch, and a row of it.
type RowPlace = (usize, usize);

/// Rows that have yet to be written.
struct UnwrittenRows {
    batches: Vec<RecordBatch>,
    /// Each bucket's.
    places: Vec<Vec<RowPlace>>,
}

impl UnwrittenRows {
    fn add(&mut self, batch: RecordBatch, hashes: &[u64], valid: Option<&NullBuffer>) {
        let count = self.places.len();
        for (row, &hash) in hashes.iter().enumerate() {
            let bucket = match valid {
                Some(valid) if valid.is_null(row) => row % count,
                _ => (((hash >> 32) * count as u64) >> 32) as usize,
            };
            self.places[bucket].push((self.batches.len(), row));
        }
        self.batches.push(batch);
    }

    fn rows_at(&self, places: &[RowPlace]) -> Result<RecordBatch> {
        let column =
            |index| interleave(&self.batches.iter().map(|it| &**it.column(index)).collect::<Vec<&dyn Array>>(), places);
        let columns = (0..self.batches[0].num_columns()).map(column).try_collect()?;
        let options = RecordBatchOptions::new().with_row_count(Some(places.len()));
        prune(RecordBatch::try_new_with_options(self.batches[0].schema(), columns, &options)?)
    }

    fn clear(&mut self) {
        self.batches.clear();
        self.places.iter_mut().for_each(|places| *places = Vec::new());
    }
}

impl Bucket {
    pub fn is_empty(&self) -> bool {
        self.files.is_empty()
    }

    pub fn append(&mut self, more: Self) {
        self.files.extend(more.files);
        self.rows += more.rows;
        self.bytes += more.bytes;
    }

    pub fn read(&self) -> Batches {
        let files = stream::iter(self.files.clone());
        files.map(|(spills, file)| spills.read_spill_as_stream_unbuffered(file, None)).try_flatten().boxed()
    }
}
