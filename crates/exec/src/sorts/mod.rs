//! Sorts within the query's memory, however wide the rows or their keys are.
//!
//! DataFusion's sort makes batches of a fixed number of rows, and does not count keys that it computes. So it can find that it
//! has no room to spill what it holds, or to merge what it has spilled. [`ExternalSortExec`] takes its place, and keeps to two
//! invariants:
//!
//! - Every batch that it holds, writes or returns is bounded in bytes, unless it is a single row.
//! - A row's key is computed once, and is counted and spilled with the row. So spilling needs no more memory than one batch.
//!
//! A sort for only a few rows stays DataFusion's, which keeps them in a heap.

mod held;
mod merge;
mod row_sizes;
mod sorter;

use std::fmt;
use std::sync::Arc;

use datafusion::arrow::row::{RowConverter, SortField};
use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNodeRecursion};
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_expr::PhysicalExpr;
use datafusion::physical_plan::metrics::{ExecutionPlanMetricsSet, MetricsSet};
use datafusion::physical_plan::sorts::sort::SortExec;
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::{
    ChildStats, DisplayAs, DisplayFormatType, ExecutionPlan, PlanProperties, Statistics, StatisticsArgs,
};
use futures::{TryStreamExt, stream};
use silt_sql::plan_walk::Walk;

pub(crate) use self::merge::prefix_of;
use self::sorter::Sorter;
use crate::Plan;

/// A sort for more batches of rows than this does not keep them in a heap, which cannot spill.
const MAX_HEAP_BATCHES: usize = 2;

/// Puts an [`ExternalSortExec`] in the place of each sort that may have to spill.
pub fn bound_memory(plan: Plan, batch_rows: usize) -> Result<Plan> {
    let replace = |plan: Plan| match plan.downcast_ref::<SortExec>() {
        Some(sort)
            if sort.fetch().is_none_or(|rows| rows > MAX_HEAP_BATCHES * batch_rows)
                && RowConverter::supports_fields(&key_fields(sort)?) =>
        {
            Ok(Transformed::yes(ExternalSortExec::like(sort, sort.input().clone())))
        }
        _ => Ok(Transformed::no(plan)),
    };
    plan.transform_up(replace).data()
}

fn key_fields(sort: &SortExec) -> Result<Vec<SortField>> {
    let schema = sort.schema();
    sort.expr().iter().map(|key| Ok(SortField::new_with_options(key.expr.data_type(&schema)?, key.options))).collect()
}

#[derive(Debug)]
pub struct ExternalSortExec {
    /// It describes the work, and never runs.
    sort: SortExec,
    metrics: ExecutionPlanMetricsSet,
}

impl ExternalSortExec {
    /// Sorts `input` as `sort` would.
    pub fn like(sort: &SortExec, input: Plan) -> Plan {
        Arc::new(Self { sort: with_input(sort, input), metrics: ExecutionPlanMetricsSet::new() })
    }

    /// DataFusion's operator for the same sort of other rows.
    pub fn describe(&self, input: Plan) -> SortExec {
        with_input(&self.sort, input)
    }

    pub fn preserve_partitioning(&self) -> bool {
        self.sort.preserve_partitioning()
    }
}

fn with_input(sort: &SortExec, input: Plan) -> SortExec {
    SortExec::new(sort.expr().clone(), input)
        .with_preserve_partitioning(sort.preserve_partitioning())
        .with_fetch(sort.fetch())
}

impl ExecutionPlan for ExternalSortExec {
    fn name(&self) -> &str {
        self.sort.name()
    }

    fn properties(&self) -> &Arc<PlanProperties> {
        self.sort.properties()
    }

    fn children(&self) -> Vec<&Plan> {
        vec![self.sort.input()]
    }

    fn with_new_children(self: Arc<Self>, mut children: Vec<Plan>) -> Result<Plan> {
        Ok(Self::like(&self.sort, children.remove(0)))
    }

    fn apply_expressions(
        &self,
        visit: &mut dyn FnMut(&Arc<dyn PhysicalExpr>) -> Result<TreeNodeRecursion>,
    ) -> Result<TreeNodeRecursion> {
        self.sort.apply_expressions(visit)
    }

    fn fetch(&self) -> Option<usize> {
        self.sort.fetch()
    }

    fn execute(&self, partition: usize, context: Arc<TaskContext>) -> Result<SendableRecordBatchStream> {
        let input = self.sort.input().execute(partition, context.clone())?;
        let sorter = Sorter::new(&self.sort, partition, &context, &self.metrics)?;
        Ok(Box::pin(RecordBatchStreamAdapter::new(self.schema(), stream::once(sorter.sort(input)).try_flatten())))
    }

    fn metrics(&self) -> Option<MetricsSet> {
        Some(self.metrics.clone_inner())
    }

    fn child_stats_requests(&self, partition: Option<usize>) -> Vec<ChildStats> {
        self.sort.child_stats_requests(partition)
    }

    fn statistics_from_inputs(&self, inputs: &[Arc<Statistics>], args: &StatisticsArgs) -> Result<Arc<Statistics>> {
        self.sort.statistics_from_inputs(inputs, args)
    }
}

impl DisplayAs for ExternalSortExec {
    fn fmt_as(&self, format: DisplayFormatType, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.sort.fmt_as(format, f)
    }
}

#[cfg(test)]
mod tests {
    use datafusion::arrow::array::RecordBatch;
    use datafusion::arrow::compute::concat_batches;
    use datafusion::execution::memory_pool::FairSpillPool;
    use datafusion::execution::runtime_env::RuntimeEnvBuilder;
    use datafusion::physical_plan::collect;
    use datafusion::prelude::{SessionConfig, SessionContext};

    use super::*;

    /// Without a limit on memory, the sort is DataFusion's.
    async fn rows_of(query: &str, memory_bytes: Option<usize>) -> RecordBatch {
        let mut runtime = RuntimeEnvBuilder::new();
        if let Some(bytes) = memory_bytes {
            runtime = runtime.with_memory_pool(Arc::new(FairSpillPool::new(bytes)));
        }
        let config = SessionConfig::new().with_target_partitions(1);
        let session = SessionContext::new_with_config_rt(config, runtime.build_arc().unwrap());
        let plan = session.sql(query).await.unwrap().create_physical_plan().await.unwrap();
        let plan = if memory_bytes.is_some() { bound_memory(plan, 1000).unwrap() } else { plan };
        concat_batches(&plan.schema(), &collect(plan, session.task_ctx()).await.unwrap()).unwrap()
    }

    #[tokio::test]
    async fn rows_come_in_the_order_of_datafusions_sort_however_often_they_spill() {
        let rows = "SELECT value AS id, nullif(value * 7919 % 1009, 3) AS n,
                        arrow_cast(repeat(md5(value::text), CASE WHEN value % 5000 = 4999 THEN 900 ELSE value % 3 END), 'Utf8View') AS text,
                        make_array(arrow_cast(md5((value % 50)::text), 'Utf8View'), NULL) AS list
                    FROM range(30000)";
        for order in [
            "n DESC, id",
            "text, id DESC",
            "list DESC, n NULLS FIRST, id",
            "repeat(text, 3), id LIMIT 10500",
            "repeat('x', 70) || n, -id",
        ] {
            let query = format!("SELECT * FROM ({rows}) ORDER BY {order}");
            let expected = rows_of(&query, None).await;
            for memory_bytes in [1 << 30, 4 << 20, 640 << 10] {
                assert!(rows_of(&query, Some(memory_bytes)).await == expected, "{order} in {memory_bytes} bytes");
            }
        }
    }

    #[tokio::test]
    async fn rows_that_are_sorted_in_several_pieces_come_in_order() {
        for order in ["value * 7919 % 1009, value DESC", "value % 2, md5((value % 1000)::text), value DESC"] {
            let query = format!("SELECT value FROM range(600000) ORDER BY {order}");
            assert!(rows_of(&query, Some(1 << 30)).await == rows_of(&query, None).await, "{order}");
        }
    }
}
