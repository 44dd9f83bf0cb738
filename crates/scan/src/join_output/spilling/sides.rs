//! Divides one side of a join among files, so that rows that can be partners are in buckets of the same number.

use std::sync::Arc;

use datafusion::arrow::array::RecordBatch;
use datafusion::arrow::buffer::NullBuffer;
use datafusion::common::{JoinSide, NullEquality, Result};
use datafusion::config::ConfigOptions;
use datafusion::execution::TaskContext;
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryReservation};
use datafusion::physical_plan::joins::HashJoinExec;
use datafusion::physical_plan::metrics::{ExecutionPlanMetricsSet, SpillMetrics};
use datafusion::physical_plan::{ExecutionPlanProperties, SpillManager};

use super::repeats::{Repeats, SideKeys, tested_side};
use super::{Batches, JoinPlan, TABLE_BYTES_PER_ROW, bare_context, hash_join};
use crate::buckets::{self, Bucket};

/// One partition's means to spill. It is cheap to clone.
#[derive(Clone)]
pub(super) struct JoinSpiller {
    join: JoinPlan,
    partition: usize,
    context: Arc<TaskContext>,
    metrics: ExecutionPlanMetricsSet,
}

#[derive(Clone)]
pub(super) struct DividedSide {
    /// Each one's bytes include a hash table of its rows.
    pub by_number: Vec<Bucket>,
    /// For the right side of a `NOT IN`, which must know if that side has any row, and if it has a null: one of each.
    pub examples: Vec<RecordBatch>,
}

impl JoinSpiller {
    pub fn new(
        join: &JoinPlan,
        partition: usize,
        context: &Arc<TaskContext>,
        metrics: &ExecutionPlanMetricsSet,
    ) -> Self {
        // The configuration's extensions may hold the plan that will hold this.
        let context =
            bare_context(ConfigOptions::clone(context.session_config().options()).into(), context.runtime_env());
        Self { join: join.clone(), partition, context, metrics: metrics.clone() }
    }

    pub fn join(&self) -> &HashJoinExec {
        hash_join(&self.join)
    }

    pub fn context(&self) -> &TaskContext {
        &self.context
    }

    pub fn reservation(&self) -> MemoryReservation {
        MemoryConsumer::new("a join on disk").with_can_spill(true).register(self.context.memory_pool())
    }

    /// `depth` is how often these rows have been divided before.
    pub async fn divide(&self, rows: Batches, side: JoinSide, depth: u64) -> Result<DividedSide> {
        let join = self.join();
        let rows = if tested_side(join) == Some(side) { Repeats::dropped(join, side, rows)? } else { rows };
        let schema = if side == JoinSide::Left { join.left() } else { join.right() }.schema();
        let metrics = SpillMetrics::new(&self.metrics, self.partition);
        let spills = SpillManager::new(self.context.runtime_env(), metrics, schema);
        let (keys, mut examples) = (SideKeys::of(join, side), [None, None]);
        let hash = |batch: &RecordBatch| {
            let (keys, hashes) = keys.hashed(batch, depth)?;
            // A row with a null key has no partner.
            let valid =
                keys.iter().fold(None, |all, key| NullBuffer::union(all.as_ref(), key.logical_nulls().as_ref()));
            let valid = valid.filter(|_| join.null_equality() == NullEquality::NullEqualsNothing);
            if join.null_aware && side == JoinSide::Right {
                let null = valid.iter().flatten().position(|is_valid| !is_valid);
                examples[usize::from(null.is_some())] = Some(batch.slice(null.unwrap_or(0), 1));
            }
            Ok((hashes, valid))
        };
        let partitions = self.join.output_partitioning().partition_count();
        let mut by_number =
            buckets::divide(rows, hash, (spills, self.reservation()), partitions, &self.context).await?;
        by_number.iter_mut().for_each(|bucket| bucket.bytes += bucket.rows * TABLE_BYTES_PER_ROW);
        Ok(DividedSide { by_number, examples: examples.into_iter().flatten().collect() })
    }
}

impl DividedSide {
    /// Of the partitions of one side, of which there is at least one.
    pub fn merged(partitions: impl Iterator<Item = Self>) -> Self {
        let merged = partitions.reduce(|mut all, partition| {
            all.by_number.iter_mut().zip(partition.by_number).for_each(|(bucket, more)| bucket.append(more));
            all.examples.extend(partition.examples);
            all
        });
        merged.expect("a side has a partition")
    }
}
