//! A leaf that stands in for an input of one of DataFusion's joins, and hands it streams that were started elsewhere.

use std::fmt;
use std::sync::Arc;

use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::common::{Result, internal_err};
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_expr::PhysicalExpr;
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::{DisplayAs, DisplayFormatType, ExecutionPlan, PlanProperties};
use parking_lot::Mutex;

use crate::{Batches, Plan};

pub(crate) struct SuppliedExec {
    properties: Arc<PlanProperties>,
    /// The streams that have not been taken yet, each with its partition.
    streams: Mutex<Vec<(usize, Batches)>>,
}

impl SuppliedExec {
    pub fn new(properties: Arc<PlanProperties>) -> Arc<Self> {
        Arc::new(Self { properties, streams: Mutex::default() })
    }

    /// Sets what the next execution of this partition returns.
    pub fn supply(&self, partition: usize, batches: Batches) {
        self.streams.lock().push((partition, batches));
    }
}

impl ExecutionPlan for SuppliedExec {
    fn name(&self) -> &str {
        "SuppliedExec"
    }

    fn properties(&self) -> &Arc<PlanProperties> {
        &self.properties
    }

    fn children(&self) -> Vec<&Plan> {
        Vec::new()
    }

    fn with_new_children(self: Arc<Self>, _: Vec<Plan>) -> Result<Plan> {
        Ok(self)
    }

    fn apply_expressions(
        &self,
        _: &mut dyn FnMut(&Arc<dyn PhysicalExpr>) -> Result<TreeNodeRecursion>,
    ) -> Result<TreeNodeRecursion> {
        Ok(TreeNodeRecursion::Continue)
    }

    fn execute(&self, partition: usize, _: Arc<TaskContext>) -> Result<SendableRecordBatchStream> {
        let mut streams = self.streams.lock();
        match streams.iter().position(|(supplied, _)| *supplied == partition) {
            Some(place) => Ok(Box::pin(RecordBatchStreamAdapter::new(self.schema(), streams.swap_remove(place).1))),
            None => internal_err!("a join has read partition {partition} of an input twice"),
        }
    }
}

impl DisplayAs for SuppliedExec {
    fn fmt_as(&self, _: DisplayFormatType, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.name())
    }
}

impl fmt::Debug for SuppliedExec {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.name())
    }
}
