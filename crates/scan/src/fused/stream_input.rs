//! Lets one of DataFusion's operators take its input from a stream that is already running.

use std::sync::Arc;

use datafusion::arrow::datatypes::SchemaRef;
use datafusion::common::Result;
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_expr::LexOrdering;
use datafusion::physical_plan::streaming::{PartitionStream, StreamingTableExec};
use datafusion::physical_plan::{ChildrenPropertiesMode, ReplaceChildrenOptions};
use parking_lot::Mutex;

use super::Plan;

/// Runs an operator on these rows, in place of its input.
pub fn run_on(
    plan: &Plan,
    rows: SendableRecordBatchStream,
    context: Arc<TaskContext>,
) -> Result<SendableRecordBatchStream> {
    let options = ReplaceChildrenOptions::new(ChildrenPropertiesMode::Recompute);
    plan.clone().replace_children(vec![read_once(rows)?], options)?.execute(0, context)
}

/// Rows that are already on their way, as a table that is read once.
pub fn read_once(rows: SendableRecordBatchStream) -> Result<Plan> {
    read_once_in_order(rows, None)
}

/// The same, for rows that the operator above is to take as sorted.
pub fn read_once_in_order(rows: SendableRecordBatchStream, order: Option<LexOrdering>) -> Result<Plan> {
    struct Once(SchemaRef, Mutex<Option<SendableRecordBatchStream>>);

    impl PartitionStream for Once {
        fn schema(&self) -> &SchemaRef {
            &self.0
        }

        fn execute(&self, _: Arc<TaskContext>) -> SendableRecordBatchStream {
            self.1.lock().take().expect("it is run once")
        }
    }

    impl std::fmt::Debug for Once {
        fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
            f.write_str("Once")
        }
    }

    let schema = rows.schema();
    let once = Arc::new(Once(schema.clone(), Mutex::new(Some(rows))));
    Ok(Arc::new(StreamingTableExec::try_new(schema, vec![once], None, order, false, None)?))
}
