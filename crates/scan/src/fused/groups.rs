//! One partition of a partial aggregate. Its groups are in a [`GroupArray`] while that is possible and pays, and
//! otherwise in [`HashedGroups`].
//!
//! A bucket has a cost even if no row reaches it, so the array may only grow in proportion to the rows seen. A key with
//! a million values gets an array once some tens of thousands of rows have come, and keys that keep outgrowing their
//! array end up hashed. The first blocks are *deferred* until those rows have come or can be foreseen, so that a long scan hashes nothing, and
//! has all its groups in one array.

use std::sync::Arc;

use datafusion::arrow::array::RecordBatch;
use datafusion::arrow::datatypes::SchemaRef;
use datafusion::common::Result;
use datafusion::execution::memory_pool::MemoryReservation;
use datafusion::physical_plan::metrics::Time;
use futures::stream::BoxStream;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use silt_part::Vector;
use silt_part::vector::Values;

use super::chain::FilteredBlock;
use super::group_array::GroupArray;
use super::group_key::{GroupKey, KeyColumn};
use super::grouping::Grouping;
use super::hashed::HashedGroups;
use super::partial_states::{BATCH_ROWS, PartialStates};
use crate::leaf::ARRAY_GROUPS;

/// The most buckets in an array. When there are more hashed groups than this, they are emitted and hashing starts
/// again.
pub const MAX_GROUPS: usize = ARRAY_GROUPS as usize;
/// Making this many buckets, and looking through them at the end, costs about as much as hashing a row.
const BUCKETS_PER_ROW: usize = 32;
const FREE_BUCKETS: usize = 256;
const FREE_WORDS: usize = 64;
const MAX_DEFERRED_BYTES: usize = 8 << 20;
const MAX_DEFERRED_BLOCKS: usize = 128;

/// One partition's groups so far.
pub struct PartialGroups {
    grouping: Arc<Grouping>,
    schema: SchemaRef,
    array: Option<GroupArray>,
    hashed: Option<HashedGroups>,
    /// The groups of retired arrays, if they are many and hashing would not make them fewer.
    done: Vec<PartialStates>,
    deferred: Vec<FilteredBlock>,
    deferred_bytes: usize,
    /// How many rows it has been given, and how many of them have paid for buckets.
    rows: usize,
    rows_spent: usize,
    memory: MemoryReservation,
}

impl PartialGroups {
    /// `schema` is the keys and then the aggregates' states.
    pub fn new(grouping: Arc<Grouping>, schema: SchemaRef, memory: MemoryReservation) -> Result<Self> {
        Ok(Self {
            grouping,
            schema,
            array: None,
            hashed: None,
            done: Vec::new(),
            deferred: Vec::new(),
            deferred_bytes: 0,
            rows: 0,
            rows_spent: 0,
            memory,
        })
    }

    /// Aggregates the blocks, and emits partial states. A key may be emitted more than once.
    pub fn consume(
        self,
        blocks: BoxStream<'static, Result<FilteredBlock>>,
        time: Time,
    ) -> impl Stream<Item = Result<PartialStates>> {
        let flushes = stream::try_unfold((self, blocks.fuse(), time), async |(mut groups, mut blocks, time)| {
            groups.memory.free();
            let states = loop {
                let block = blocks.try_next().await?;
                let _timer = time.timer();
                let Some(block) = block else { break groups.flush()? };
                groups.add_or_defer(block)?;
                if groups.is_full() {
                    break groups.flush()?;
                } else if !groups.done.is_empty() {
                    break std::mem::take(&mut groups.done);
                }
            };
            let is_over = states.is_empty() && blocks.is_done();
            Result::<_>::Ok((!is_over).then(|| (stream::iter(states).map(Ok), (groups, blocks, time))))
        });
        flushes.try_flatten()
    }

    pub fn add_or_defer(&mut self, block: FilteredBlock) -> Result<()> {
        if self.rows > 0 || block.count() == 0 {
            return self.add(block);
        }
        // The vectors of a joined table are the same for every block.
        let last = self.deferred.last().map_or(&[][..], |last| &last.vectors);
        let is_new = |vector: &&Arc<Vector>| !last.iter().any(|old| Arc::ptr_eq(old, vector));
        self.deferred_bytes += block.vectors.iter().filter(is_new).map(|vector| vector.size_bytes()).sum::<usize>();
        self.deferred.push(block);

        let rows: usize = self.deferred.iter().map(FilteredBlock::count).sum();
        let may_defer = self.deferred_bytes < MAX_DEFERRED_BYTES && self.deferred.len() < MAX_DEFERRED_BLOCKS;
        // A selective filter may leave too few rows in the blocks that can be held. The rest are taken to be like them.
        let rows = if may_defer { rows } else { rows.max(self.expected_rows(rows)) };
        match self.keys_for(&self.deferred).filter(|keys| GroupArray::buckets(keys) <= MAX_GROUPS) {
            Some(keys) if GroupArray::buckets(&keys) > buckets_paid_by(rows) && may_defer => return Ok(()),
            Some(keys) if self.deferred.len() > 1 && self.can_afford(&keys, rows) => {
                self.array = Some(GroupArray::new(self.grouping.clone(), keys, &self.deferred[0])?);
            }
            _ => {}
        }
        self.add_deferred()
    }

    /// How many rows the whole partition is likely to have, if the deferred blocks have so many.
    fn expected_rows(&self, deferred_rows: usize) -> usize {
        let visited: usize = self.deferred.iter().map(|block| block.rows_visited).sum();
        let spec = self.deferred[0].chain().scan().spec();
        deferred_rows * (spec.rows_visited() as usize / spec.partitions / visited.max(1))
    }

    fn add_deferred(&mut self) -> Result<()> {
        self.deferred_bytes = 0;
        std::mem::take(&mut self.deferred).into_iter().try_for_each(|block| self.add(block))
    }

    fn add(&mut self, block: FilteredBlock) -> Result<()> {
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
        let is_affordable = |keys: &Vec<GroupKey>| self.can_afford(keys, self.rows - self.rows_spent);
        let grown = |array: &GroupArray| array.keys().zip(sources()).map(|(key, it)| key.grown(it.1)).collect();
        let fresh = || self.keys_for(std::slice::from_ref(block));
        let keys =
            self.array.as_ref().and_then(grown).filter(is_affordable).or_else(|| fresh().filter(is_affordable))?;
        self.rows_spent = self.rows.min(self.rows_spent + GroupArray::buckets(&keys) / BUCKETS_PER_ROW);
        Some(keys)
    }

    fn keys_for(&self, blocks: &[FilteredBlock]) -> Option<Vec<GroupKey>> {
        let key =
            |&source: &KeyColumn| GroupKey::new(source, blocks.iter().map(|it| &*it.vectors[source.column.vector]));
        self.grouping.sources.iter().map(key).collect()
    }

    /// Whether this many rows justify an array with these keys. If so, its memory has been reserved.
    fn can_afford(&self, keys: &[GroupKey], rows: usize) -> bool {
        let buckets = GroupArray::buckets(keys);
        buckets <= buckets_paid_by(rows)
            && self.memory.try_resize(self.size_bytes() + buckets * 8 * (1 + self.grouping.calls.len())).is_ok()
    }

    fn hashed(&mut self) -> Result<&mut HashedGroups> {
        let hashed = self.hashed.take().map_or_else(|| HashedGroups::new(self.grouping.clone(), &self.schema), Ok)?;
        Ok(self.hashed.insert(hashed))
    }

    fn take_array(&mut self) -> Result<Option<PartialStates>> {
        let finished = self.array.take().map(GroupArray::finish).transpose()?;
        Ok(finished.map(|array| PartialStates::of_array(array, self.schema.clone())).filter(|it| it.num_rows() > 0))
    }

    fn retire_array(&mut self) -> Result<()> {
        match self.take_array()? {
            Some(states) if states.has_unique_keys && states.num_rows() > BATCH_ROWS => self.done.push(states),
            Some(states) => self.hash(states)?,
            None => {}
        }
        Ok(())
    }

    fn hash(&mut self, states: PartialStates) -> Result<()> {
        states.into_batches().try_for_each(|batch| self.hashed()?.merge(&batch?))
    }

    fn hashed_batch(&mut self) -> Result<RecordBatch> {
        match self.hashed.take().filter(|hashed| hashed.groups > 0) {
            Some(hashed) => Ok(RecordBatch::try_new(self.schema.clone(), hashed.finish()?)?),
            None => Ok(RecordBatch::new_empty(self.schema.clone())),
        }
    }

    /// Emits all its groups, and starts again.
    fn flush(&mut self) -> Result<Vec<PartialStates>> {
        self.add_deferred()?;
        let last = if self.grouping.is_one_to_one && self.hashed.is_none() {
            self.take_array()?
        } else {
            self.retire_array()?;
            Some(PartialStates::of_batch(self.hashed_batch()?, true)).filter(|states| states.num_rows() > 0)
        };
        Ok(self.done.drain(..).chain(last).collect())
    }

    /// Emits all its groups as one batch, in which each key appears once.
    pub fn finish(&mut self) -> Result<RecordBatch> {
        let all = self.flush()?;
        self.memory.free();
        if let [only] = &all[..] {
            return only.slice(0..only.num_rows());
        }
        all.into_iter().try_for_each(|states| self.hash(states))?;
        self.hashed_batch()
    }

    pub fn size_bytes(&self) -> usize {
        let done: usize = self.done.iter().map(PartialStates::size_bytes).sum();
        done + self.deferred_bytes
            + self.array.as_ref().map_or(0, GroupArray::size_bytes)
            + self.hashed.as_ref().map_or(0, HashedGroups::size_bytes)
    }

    pub fn is_full(&self) -> bool {
        self.hashed.as_ref().is_some_and(|hashed| hashed.groups > MAX_GROUPS)
            || self.memory.try_resize(self.size_bytes()).is_err()
    }
}

fn buckets_paid_by(rows: usize) -> usize {
    (rows * BUCKETS_PER_ROW + FREE_BUCKETS).min(MAX_GROUPS)
}

pub fn in_batches(all: RecordBatch) -> impl Iterator<Item = RecordBatch> {
    (0..all.num_rows()).step_by(BATCH_ROWS).map(move |start| all.slice(start, BATCH_ROWS.min(all.num_rows() - start)))
}
