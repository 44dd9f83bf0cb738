//! Joins a bucket of the left side to the same bucket of the right.
//!
//! The table is built on the smaller, so a key that is common on only one side costs nothing more. If even that does not fit, both are
//! divided again. Once that no longer makes them smaller, one is joined to all of the other a memory's worth at a time.

use std::future::ready;
use std::sync::Arc;

use datafusion::arrow::array::{RecordBatch, RecordBatchOptions};
use datafusion::common::{JoinSide, JoinType, Result};
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::joins::HashJoinExec;
use futures::stream::Peekable;
use futures::{StreamExt, TryStreamExt, stream};

use super::fed::FedJoin;
use super::sides::{DividedSide, JoinSpiller};
use super::{Batches, BuildRows, JoinPlan, Steps, hash_join, once_ready, reports_on_left_rows};
use crate::buckets::{Bucket, must_wait};
use crate::join_output::condition::make_interruptible;
use crate::join_output::wide_rows::WidestRow;
use crate::yielding::yield_periodically;

/// Reading the other side this many times costs about as much as dividing both again.
const MAX_CHUNKS: usize = 3;

pub(super) struct Pairs {
    disk: JoinSpiller,
    /// Rows of the right side that every right bucket is taken to have. A second copy of one changes no `NOT IN`.
    examples: Vec<RecordBatch>,
}

#[derive(Clone)]
struct Pair {
    left: Bucket,
    right: Bucket,
}

impl Pairs {
    pub fn join_all(disk: JoinSpiller, left: DividedSide, mut right: DividedSide) -> Steps {
        let schema = disk.join().schema();
        let pairs = Arc::new(Self { disk, examples: std::mem::take(&mut right.examples) });
        // The parts of a full join have columns that cannot be null.
        let as_planned = move |batch: RecordBatch| {
            let options = RecordBatchOptions::new().with_row_count(Some(batch.num_rows()));
            Ok(RecordBatch::try_new_with_options(schema.clone(), batch.columns().to_vec(), &options)?)
        };
        pairs.join_each(left, right, 1, usize::MAX).map(move |step| Some(step?.and_then(&as_planned))).boxed()
    }

    /// These buckets have been divided `depth` times, lastly from a pair of `divided_bytes`.
    fn join_each(self: Arc<Self>, left: DividedSide, right: DividedSide, depth: u64, divided_bytes: usize) -> Steps {
        let pairs = left.by_number.into_iter().zip(right.by_number).map(|(left, right)| Pair { left, right });
        stream::iter(pairs).flat_map(move |pair| once_ready(self.clone().join(pair, depth, divided_bytes))).boxed()
    }

    async fn join(self: Arc<Self>, pair: Pair, depth: u64, divided_bytes: usize) -> Result<Steps> {
        let join = self.disk.join();
        let kind = *join.join_type();
        if (pair.left.is_empty() && !reports_on_left_rows(kind.swap()))
            || (pair.right.is_empty() && !reports_on_left_rows(kind))
        {
            return Ok(stream::empty().boxed());
        }
        let (side, built_bytes) = match pair.right.bytes < pair.left.bytes && !join.null_aware {
            true => (JoinSide::Right, pair.right.bytes),
            false => (JoinSide::Left, pair.left.bytes),
        };
        let room_bytes = match self.hold(&mut self.read(&pair, side).peekable()).await? {
            (held, true) => return self.in_memory(join, side, held, self.read(&pair, side.negate())),
            (held, false) => held.memory.size(),
        };
        let bytes = pair.left.bytes + pair.right.bytes;
        if built_bytes > MAX_CHUNKS * room_bytes && bytes < divided_bytes / 10 * 9 {
            let left = self.disk.divide(pair.left.read(), JoinSide::Left, depth).await?;
            let right = self.disk.divide(pair.right.read(), JoinSide::Right, depth).await?;
            return Ok(self.join_each(left, right, depth + 1, bytes));
        }

        // The side whose rows are reported on must meet all of the other at once.
        let as_kind = |kind| join.builder().with_type(kind);
        let side = match (reports_on_left_rows(kind), reports_on_left_rows(kind.swap())) {
            (false, false) => side,
            (true, false) => JoinSide::Left,
            (false, true) => JoinSide::Right,
            (true, true) => {
                let with_left = self.in_chunks(as_kind(JoinType::Left).build_exec()?, JoinSide::Left, pair.clone());
                let anti = as_kind(JoinType::RightAnti).with_projection(None).with_fetch(None).build_exec()?;
                let unmatched = self.in_chunks(make_interruptible(anti)?, JoinSide::Right, pair);
                // A full join to no rows gives them their nulls.
                let nothing = BuildRows { batches: Vec::new(), memory: self.disk.reservation() };
                let unmatched = yield_periodically(unmatched).filter_map(ready).boxed();
                return Ok(with_left.chain(self.in_memory(join, JoinSide::Left, nothing, unmatched)?).boxed());
            }
        };
        Ok(self.in_chunks(as_kind(kind).build_exec()?, side, pair))
    }

    /// Joins as much of one side as fits to all of the other, and so on.
    fn in_chunks(self: &Arc<Self>, join: JoinPlan, side: JoinSide, pair: Pair) -> Steps {
        let pairs = self.clone();
        let chunks = stream::try_unfold(Some(self.read(&pair, side).peekable()), move |rows| {
            let (pairs, join, pair) = (pairs.clone(), join.clone(), pair.clone());
            async move {
                let Some(mut rows) = rows else { return Ok(None) };
                let (held, is_all) = pairs.hold(&mut rows).await?;
                let steps = pairs.in_memory(hash_join(&join), side, held, pairs.read(&pair, side.negate()))?;
                Ok(Some((steps, (!is_all).then_some(rows))))
            }
        });
        chunks.flat_map(|steps| once_ready(ready(steps))).boxed()
    }

    /// Returns what fits, and whether that is all. It fails if there is no room even for a batch or two.
    async fn hold(&self, rows: &mut Peekable<Batches>) -> Result<(BuildRows, bool)> {
        match BuildRows::read(rows, self.disk.reservation()).await? {
            (held, Some(refusal)) if held.batches.is_empty() || must_wait(&refusal) => Err(refusal),
            (held, refusal) => Ok((held, refusal.is_none())),
        }
    }

    fn in_memory(&self, join: &HashJoinExec, side: JoinSide, held: BuildRows, other: Batches) -> Result<Steps> {
        let (widest, context) = (WidestRow::default(), self.disk.context());
        held.batches.iter().for_each(|batch| widest.measure(batch));
        let batch_rows = context.session_config().batch_size();
        let other = other.map_ok(move |batch| stream::iter(widest.cut(batch, Some(batch_rows)))).try_flatten();
        FedJoin::building_on(join, side, held, context)?.probe(0, other.boxed())
    }

    fn read(&self, pair: &Pair, side: JoinSide) -> Batches {
        match side {
            JoinSide::Left => pair.left.read(),
            _ => stream::iter(self.examples.clone()).map(Ok).chain(pair.right.read()).boxed(),
        }
    }
}
