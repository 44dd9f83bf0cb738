//! One partition of a partial aggregate. Its groups are in a [`GroupArray`] while that is possible and pays, and
//! otherwise in [`HashedGroups`].
//!
//! A bucket has a cost even if no row reaches it, so the array may only grow in proportion to the rows seen. A key with
//! a million values gets an array once some tens of thousands of rows have been hashed, and keys that keep outgrowing
//! their array end up hashed.

use std::sync::Arc;

use datafusion::arrow::array::RecordBatch;
use datafusion::arrow::datatypes::SchemaRef;
use datafusion::common::Result;
use datafusion::execution::memory_pool::MemoryReservation;
use datafusion::physical_plan::metrics::Time;
use futures::stream::BoxStream;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use silt_part::vector::Values;

use super::chain::FilteredBlock;
use super::group_array::GroupArray;
use super::group_key::{GroupKey, KeyColumn};
use super::grouping::Grouping;
use super::hashed::HashedGroups;
use crate::leaf::ARRAY_GROUPS;

/// The most buckets in an array. When there are more hashed groups than this, they are emitted and hashing starts
/// again.
pub const MAX_GROUPS: usize = ARRAY_GROUPS as usize;
/// Making this many buckets, and looking through them at the end, costs about as much as hashing a row.
const BUCKETS_PER_ROW: usize = 16;
const FREE_BUCKETS: usize = 256;
const FREE_WORDS: usize = 64;
const BATCH_ROWS: usize = 8192;

/// One partition's groups so far.
pub struct PartialGroups {
    grouping: Arc<Grouping>,
    schema: SchemaRef,
    array: Option<GroupArray>,
    hashed: Option<HashedGroups>,
    /// The groups of retired arrays, if they are many and hashing would not make them fewer.
    done: Vec<RecordBatch>,
    /// How many rows it has been given, and how many of them have paid for buckets.
    rows: usize,
    rows_spent: usize,
    memory: MemoryReservation,
}

impl PartialGroups {
    /// `schema` is the keys and then the aggregates' states.
    pub fn new(grouping: Arc<Grouping>, schema: SchemaRef, memory: MemoryReservation) -> Result<Self> {
        Ok(Self { grouping, schema, array: None, hashed: None, done: Vec::new(), rows: 0, rows_spent: 0, memory })
    }

    /// Aggregates the blocks, and emits partial states. A key may be emitted more than once.
    pub fn consume(
        self,
        blocks: BoxStream<'static, Result<FilteredBlock>>,
        time: Time,
    ) -> impl Stream<Item = Result<RecordBatch>> {
        let flushes = stream::try_unfold((self, blocks.fuse(), time), async |(mut groups, mut blocks, time)| {
            groups.memory.free();
            let batches = loop {
                let block = blocks.try_next().await?;
                let _timer = time.timer();
                let Some(block) = block else { break groups.flush()? };
                groups.add(block)?;
                if groups.is_full() {
                    break groups.flush()?;
                } else if !groups.done.is_empty() {
                    break std::mem::take(&mut groups.done);
                }
            };
            let is_over = batches.is_empty() && blocks.is_done();
            Result::<_>::Ok((!is_over).then(|| (stream::iter(batches).map(Ok), (groups, blocks, time))))
        });
        flushes.try_flatten()
    }

    pub fn add(&mut self, block: FilteredBlock) -> Result<()> {
        if block.count() == 0 {
            return Ok(());
        }
        self.rows += block.count();
        // A block's words must each be hashed. Those of a joined table are hashed once, for all blocks.
        let rows = |source: &KeyColumn| if source.column.table == 0 { block.count() } else { self.rows };
        let has_large_dictionary = |source: &KeyColumn| match block.vectors[source.column.vector].values() {
            Values::Dictionary { words, .. } => words.len() > 2 * rows(source) + FREE_WORDS,
            _ => false,
        };
        if self.grouping.sources.iter().any(has_large_dictionary) {
            return self.hashed()?.add(block);
        }
        if !self.array.as_mut().is_some_and(|array| array.admit(&block)) {
            let Some(keys) = self.affordable_keys(&block) else { return self.hashed()?.add(block) };
            self.retire_array()?;
            let array = self.array.insert(GroupArray::new(self.grouping.clone(), keys, &block)?);
            assert!(array.admit(&block), "it was made for this block");
        }
        self.array.as_mut().expect("it admitted the block").add(block)
    }

    /// Chooses keys for a new array: the present ones, grown to take this block too, or failing that keys for this
    /// block alone. Returns `None` if the rows seen so far, or the memory, do not justify either.
    fn affordable_keys(&mut self, block: &FilteredBlock) -> Option<Vec<GroupKey>> {
        let sources = || self.grouping.sources.iter().map(|source| (*source, &*block.vectors[source.column.vector]));
        let is_affordable = |keys: &Vec<GroupKey>| {
            let buckets = GroupArray::buckets(keys);
            buckets <= ((self.rows - self.rows_spent) * BUCKETS_PER_ROW + FREE_BUCKETS).min(MAX_GROUPS)
                && self.memory.try_resize(self.size_bytes() + buckets * 8 * (1 + self.grouping.calls.len())).is_ok()
        };
        let grown = |array: &GroupArray| array.keys().zip(sources()).map(|(key, it)| key.grown(it.1)).collect();
        let fresh = || sources().map(|(source, vector)| GroupKey::new(source, vector)).collect::<Option<_>>();
        let keys =
            self.array.as_ref().and_then(grown).filter(is_affordable).or_else(|| fresh().filter(is_affordable))?;
        self.rows_spent = self.rows.min(self.rows_spent + GroupArray::buckets(&keys) / BUCKETS_PER_ROW);
        Some(keys)
    }

    fn hashed(&mut self) -> Result<&mut HashedGroups> {
        let hashed = self.hashed.take().map_or_else(|| HashedGroups::new(self.grouping.clone(), &self.schema), Ok)?;
        Ok(self.hashed.insert(hashed))
    }

    fn array_batches(&mut self) -> Result<Vec<RecordBatch>> {
        let columns = self.array.take().map_or(Ok(Vec::new()), |array| array.finish(BATCH_ROWS))?;
        columns.into_iter().map(|arrays| Ok(RecordBatch::try_new(self.schema.clone(), arrays)?)).collect()
    }

    fn retire_array(&mut self) -> Result<()> {
        let batches = self.array_batches()?;
        if self.grouping.is_one_to_one && batches.len() > 1 {
            self.done.extend(batches);
            return Ok(());
        }
        batches.iter().try_for_each(|batch| self.hashed()?.merge(batch))
    }

    fn hashed_batch(&mut self) -> Result<RecordBatch> {
        match self.hashed.take().filter(|hashed| hashed.groups > 0) {
            Some(hashed) => Ok(RecordBatch::try_new(self.schema.clone(), hashed.finish()?)?),
            None => Ok(RecordBatch::new_empty(self.schema.clone())),
        }
    }

    /// Emits all its groups, and starts again.
    fn flush(&mut self) -> Result<Vec<RecordBatch>> {
        if self.grouping.is_one_to_one && self.hashed.is_none() {
            return Ok([std::mem::take(&mut self.done), self.array_batches()?].concat());
        }
        self.retire_array()?;
        let hashed = self.hashed_batch()?;
        Ok(self.done.drain(..).chain(in_batches(hashed)).collect())
    }

    /// Emits all its groups as one batch, in which each key appears once.
    pub fn finish(&mut self) -> Result<RecordBatch> {
        let mut batches = self.flush()?;
        self.memory.free();
        if batches.len() == 1 {
            return Ok(batches.remove(0));
        }
        batches.iter().try_for_each(|batch| self.hashed()?.merge(batch))?;
        self.hashed_batch()
    }

    pub fn size_bytes(&self) -> usize {
        let done: usize = self.done.iter().map(RecordBatch::get_array_memory_size).sum();
        done + self.array.as_ref().map_or(0, GroupArray::size_bytes)
            + self.hashed.as_ref().map_or(0, HashedGroups::size_bytes)
    }

    pub fn is_full(&self) -> bool {
        self.hashed.as_ref().is_some_and(|hashed| hashed.groups > MAX_GROUPS)
            || self.memory.try_resize(self.size_bytes()).is_err()
    }
}

pub fn in_batches(all: RecordBatch) -> impl Iterator<Item = RecordBatch> {
    (0..all.num_rows()).step_by(BATCH_ROWS).map(move |start| all.slice(start, BATCH_ROWS.min(all.num_rows() - start)))
}
