//! Runs DataFusion's hash join within the query's memory, however large its sides are.
//!
//! That join holds all of its left side, and fails if it cannot. So the left side is read here first, and the join is [`fed`] only
//! what the pool has granted. If all of it fits, that is one join, as planned. Otherwise both [`sides`] are divided into buckets on
//! disk, and the [`pairs`] of buckets are joined one by one.
//!
//! - No partition waits for another, except to share a left side, as DataFusion's do.
//! - A row comes out of the partition that DataFusion's join says it will. Only the order of the right side is lost.
//! - [`repeats`] keeps a key that is common on both sides from making a semi or anti join quadratic.

mod fed;
mod pairs;
mod repeats;
mod sides;
#[cfg(test)]
mod tests;

use std::fmt;
use std::pin::Pin;
use std::sync::{Arc, OnceLock};

use datafusion::arrow::array::RecordBatch;
use datafusion::common::runtime::SpawnedTask;
use datafusion::common::utils::memory::RecordBatchMemoryCounter;
use datafusion::common::{DataFusionError, JoinSide, JoinType, Result};
use datafusion::execution::TaskContext;
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryReservation};
use datafusion::execution::runtime_env::RuntimeEnv;
use datafusion::physical_plan::joins::{HashJoinExec, PartitionMode};
use datafusion::physical_plan::metrics::ExecutionPlanMetricsSet;
use datafusion::physical_plan::{ExecutionPlan, ExecutionPlanProperties};
use datafusion::prelude::SessionConfig;
use futures::future::ready;
use futures::stream::{BoxStream, Peekable};
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use silt_core::Error;
use silt_host::Flight;
use silt_sql::error::to_datafusion;

use self::fed::FedJoin;
use self::pairs::Pairs;
use self::sides::{DividedSide, JoinSpiller};
use crate::buckets::{Batches, must_wait};

/// A join, or one of its inputs.
type JoinPlan = Arc<dyn ExecutionPlan>;
/// A join's batches, with a `None` wherever it has run for long without finding one.
pub(super) type Steps = BoxStream<'static, Option<Result<RecordBatch>>>;

/// The name by which the pool knows a left side that has not spilled.
pub const BUILD_SIDE: &str = "a join";
/// What DataFusion's hash table takes for a row, on average.
const TABLE_BYTES_PER_ROW: usize = 32;

/// What the partitions of one join share.
#[derive(Default)]
pub(super) struct SpillingJoin {
    /// It is set only if they all have the same left side.
    left: OnceLock<Flight<SharedLeft>>,
    pub metrics: ExecutionPlanMetricsSet,
}

type SharedLeft = Result<Arc<LeftSide>, Arc<DataFusionError>>;

enum LeftSide {
    InMemory(FedJoin),
    /// With the right sides of the partitions that have divided theirs, if those must be joined together.
    OnDisk(DividedSide, Mutex<Vec<DividedSide>>),
}

impl SpillingJoin {
    /// `plan` is a hash join.
    pub fn execute(&self, plan: &JoinPlan, partition: usize, context: &Arc<TaskContext>) -> Result<Steps> {
        let join = hash_join(plan);
        let disk = JoinSpiller::new(plan, partition, context, &self.metrics);
        let is_collected = *join.partition_mode() != PartitionMode::Partitioned;
        let sharers = if is_collected { join.right().output_partitioning().partition_count() } else { 1 };
        let read_left = |partition| {
            let left = join.left().execute(partition, context.clone()).map(|left| left.boxed());
            LeftSide::read(left, partition, disk.clone()).map(|left| left.map(Arc::new).map_err(Arc::new))
        };
        let left = if sharers == 1 {
            read_left(partition).map(Ok).boxed()
        } else {
            // Unlike a flight's own task, one of DataFusion's is charged to the query.
            let in_task = |read| async { SpawnedTask::spawn(read).join_unwind().await.map_err(Error::internal) };
            self.left.get_or_init(|| Flight::new(in_task(read_left(0)))).clone().wait().boxed()
        };
        let right = join.right().execute(partition, context.clone())?.boxed();
        Ok(once_ready(async move {
            match &*left.await.map_err(to_datafusion)?.map_err(DataFusionError::Shared)? {
                LeftSide::InMemory(join) => join.probe(partition, right),
                LeftSide::OnDisk(left, finished) => {
                    let mut right = disk.divide(right, JoinSide::Right, 0).await?;
                    // A left row's fate depends on all the partitions, so the last to finish does the joining.
                    if reports_on_left_rows(*disk.join().join_type()) {
                        let mut finished = finished.lock();
                        finished.push(right);
                        if finished.len() < sharers {
                            return Ok(stream::empty().boxed());
                        }
                        right = DividedSide::merged(finished.drain(..));
                    }
                    Ok(Pairs::join_all(disk, left.clone(), right))
                }
            }
        }))
    }
}

impl fmt::Debug for SpillingJoin {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("SpillingJoin")
    }
}

impl LeftSide {
    async fn read(left: Result<Batches>, partition: usize, disk: JoinSpiller) -> Result<Self> {
        let mut left = left?.peekable();
        let memory = MemoryConsumer::new(BUILD_SIDE).with_can_spill(true).register(disk.context().memory_pool());
        let (held, refusal) = BuildRows::read(&mut left, memory).await?;
        match refusal {
            None => return FedJoin::as_planned(disk.join(), held, partition, disk.context()).map(Self::InMemory),
            Some(refusal) if must_wait(&refusal) => return Err(refusal),
            Some(_) => {}
        }
        let left = held.into_stream().chain(left);
        Ok(Self::OnDisk(disk.divide(left.boxed(), JoinSide::Left, 0).await?, Mutex::default()))
    }
}

/// Rows for which the pool has granted room, and room for their hash table.
struct BuildRows {
    batches: Vec<RecordBatch>,
    memory: MemoryReservation,
}

impl BuildRows {
    /// Reads until the rows end, or until the pool refuses a batch, which then stays unread.
    async fn read(rows: &mut Peekable<Batches>, memory: MemoryReservation) -> Result<(Self, Option<DataFusionError>)> {
        let mut held = Self { batches: Vec::new(), memory };
        let mut counter = RecordBatchMemoryCounter::new();
        while let Some(next) = Pin::new(&mut *rows).peek().await {
            let bytes =
                next.as_ref().map_or(0, |batch| counter.count_batch(batch) + batch.num_rows() * TABLE_BYTES_PER_ROW);
            if let Err(refusal) = held.memory.try_grow(bytes) {
                return Ok((held, Some(refusal)));
            }
            held.batches.extend(rows.try_next().await?);
        }
        Ok((held, None))
    }

    /// The memory is given back as the rows are taken.
    fn into_stream(self) -> Batches {
        let Self { batches, memory } = self;
        let bytes_each = memory.size() / batches.len().max(1);
        let batches = stream::iter(batches).inspect(move |_| memory.shrink(bytes_each)).map(Ok);
        crate::yielding::yield_periodically(batches).boxed()
    }
}

/// A join needs no functions, since its expressions hold their own.
fn bare_context(config: SessionConfig, runtime: Arc<RuntimeEnv>) -> Arc<TaskContext> {
    let (scalar, higher_order, aggregate, window) = Default::default();
    Arc::new(TaskContext::new(None, String::new(), config, scalar, higher_order, aggregate, window, runtime))
}

fn hash_join(plan: &JoinPlan) -> &HashJoinExec {
    plan.downcast_ref().expect("it is a hash join")
}

/// Whether the join returns something for a left row once it knows if that row has any partner.
fn reports_on_left_rows(kind: JoinType) -> bool {
    use JoinType::*;
    matches!(kind, Left | Full | LeftSemi | LeftAnti | LeftMark)
}

fn once_ready(steps: impl Future<Output = Result<Steps>> + Send + 'static) -> Steps {
    let or_error = |steps: Result<Steps>| steps.unwrap_or_else(|error| stream::once(ready(Some(Err(error)))).boxed());
    steps.map(or_error).flatten_stream().boxed()
}
