//! The operator at the top of each task. It stops the task when its [lease](super::lease) is over, and makes sure that a
//! failure reaches the coordinator intact.
//!
//! datafusion-distributed needs help with two kinds of failure. If a partition panics on a worker, its stream just ends,
//! and the query would return the other partitions' rows as the answer. And one of our errors would cross the network as
//! bare text, losing its SQLSTATE, so it goes as a [`SentError`].

use std::fmt;
use std::panic::AssertUnwindSafe;
use std::sync::Arc;

use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::error::{DataFusionError, Result as DataFusionResult};
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_expr::PhysicalExpr;
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::{DisplayAs, DisplayFormatType, ExecutionPlan, PlanProperties};
use futures::StreamExt;
use metrics::{Gauge, gauge};
use silt_core::Error;
use silt_sql::cancel;
use silt_sql::error::from_datafusion;

use super::lease::Lease;
use crate::runtime::{SentError, check_broadcasts, execute_counted};

/// The library says this if a task's plan is ten seconds late, or if it has forgotten a task that was not read for ten minutes.
const PLAN_IS_MISSING: &str = "timed-out while waiting for the plan";

#[derive(Debug)]
pub struct TaskRootExec {
    input: Arc<dyn ExecutionPlan>,
}

impl TaskRootExec {
    pub fn over(input: Arc<dyn ExecutionPlan>) -> Arc<dyn ExecutionPlan> {
        Arc::new(Self { input })
    }
}

fn causes(error: &DataFusionError) -> impl Iterator<Item = &(dyn std::error::Error + 'static)> {
    std::iter::successors(Some(error as &dyn std::error::Error), |error| error.source())
}

/// As [`from_datafusion`], for an error that may have come from another node or from the network.
pub fn decode_error(error: DataFusionError) -> Error {
    if let Some(sent) = causes(&error).find_map(|cause| SentError::parse(&cause.to_string())) {
        return sent;
    }
    if matches!(error.find_root(), DataFusionError::Execution(text) if text.contains(PLAN_IS_MISSING)) {
        return Error::retry("a worker waited in vain for the plan of its task");
    }
    network_failure(&error).unwrap_or_else(|| from_datafusion(error))
}

/// Returns a retryable error if the cause of this one is a failed gRPC call.
pub fn network_failure(error: &DataFusionError) -> Option<Error> {
    let status = causes(error).find_map(|cause| cause.downcast_ref::<tonic::Status>())?;
    Some(Error::retry(format!("lost a worker: {}", status.message())))
}

impl ExecutionPlan for TaskRootExec {
    fn name(&self) -> &str {
        "TaskRootExec"
    }

    fn properties(&self) -> &Arc<PlanProperties> {
        self.input.properties()
    }

    fn children(&self) -> Vec<&Arc<dyn ExecutionPlan>> {
        vec![&self.input]
    }

    fn with_new_children(
        self: Arc<Self>,
        mut children: Vec<Arc<dyn ExecutionPlan>>,
    ) -> DataFusionResult<Arc<dyn ExecutionPlan>> {
        Ok(Self::over(children.remove(0)))
    }

    fn apply_expressions(
        &self,
        _: &mut dyn FnMut(&Arc<dyn PhysicalExpr>) -> DataFusionResult<TreeNodeRecursion>,
    ) -> DataFusionResult<TreeNodeRecursion> {
        Ok(TreeNodeRecursion::Continue)
    }

    fn execute(&self, partition: usize, context: Arc<TaskContext>) -> DataFusionResult<SendableRecordBatchStream> {
        let lease = context.session_config().get_extension::<Lease>();
        let held = lease.clone();
        let scope = cancel::Scope::current().or_when(move || held.as_ref().is_some_and(|lease| !lease.is_running()));
        let batches = scope.enter(|| execute_counted(&context, || self.input.execute(partition, context.clone())));
        let batches = batches.map_err(|error| SentError(decode_error(error)))?;
        let batches = AssertUnwindSafe(batches).catch_unwind().map(move |batch| match batch {
            Ok(batch) => check_broadcasts(&context).and(batch.map_err(decode_error)),
            Err(_) => Err(Error::internal("a worker panicked")),
        });
        // Ending the stream drops everything below it. Scans yield between blocks, so this is seen at once.
        let over = async move {
            match lease {
                Some(lease) => lease.over().await,
                None => std::future::pending().await,
            }
        };
        let batches =
            futures::stream::unfold(Some((batches, Box::pin(over), RunningPartition::new())), async |running| {
                let (mut batches, mut over, running_partition) = running?;
                tokio::select! {
                    biased;
                    error = &mut over => Some((Err(error), None)),
                    batch = batches.next() => Some((batch?, Some((batches, over, running_partition)))),
                }
            });
        Ok(Box::pin(RecordBatchStreamAdapter::new(
            self.schema(),
            batches.map(|batch| batch.map_err(|error| SentError(error).into())).fuse(),
        )))
    }
}

/// Counts one partition of a task in the metrics, until it is dropped.
struct RunningPartition(Gauge);

impl RunningPartition {
    fn new() -> Self {
        let running = gauge!("silt_query_task_partitions");
        running.increment(1);
        Self(running)
    }
}

impl Drop for RunningPartition {
    fn drop(&mut self) {
        self.0.decrement(1);
    }
}

impl DisplayAs for TaskRootExec {
    fn fmt_as(&self, _: DisplayFormatType, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("TaskRootExec")
    }
}

#[cfg(test)]
mod tests {
    use datafusion::arrow::array::RecordBatch;
    use datafusion::arrow::datatypes::{Schema, SchemaRef};
    use datafusion::physical_plan::streaming::{PartitionStream, StreamingTableExec};

    use super::*;

    #[derive(Debug)]
    struct PanicsAfterOneBatch(SchemaRef);

    impl PartitionStream for PanicsAfterOneBatch {
        fn schema(&self) -> &SchemaRef {
            &self.0
        }

        fn execute(&self, _: Arc<TaskContext>) -> SendableRecordBatchStream {
            let batches = futures::stream::iter([Some(RecordBatch::new_empty(self.0.clone())), None]);
            Box::pin(RecordBatchStreamAdapter::new(self.0.clone(), batches.map(|batch| Ok(batch.expect("a bug")))))
        }
    }

    /// The partition is read as a worker reads it: by a task whose own fate nobody asks about.
    #[tokio::test]
    async fn a_panic_in_a_partition_is_an_error_and_not_the_end_of_its_rows() {
        let schema = Arc::new(Schema::empty());
        let partition = Arc::new(PanicsAfterOneBatch(schema.clone()));
        let table = StreamingTableExec::try_new(schema, vec![partition], None, [], false, None).unwrap();
        let batches = TaskRootExec::over(Arc::new(table)).execute(0, Arc::default()).unwrap();
        let (sender, received) = futures::channel::mpsc::unbounded();
        let mut worker = tokio::task::JoinSet::new();
        worker.spawn(batches.map(Ok).forward(sender));

        let received: Vec<_> =
            received.map(|batch| batch.map(drop).map_err(|error| decode_error(error).to_string())).collect().await;
        assert_eq!(received, [Ok(()), Err(Error::internal("a worker panicked").to_string())]);
    }
}
