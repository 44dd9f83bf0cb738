//! The final step of an aggregate whose groups were guessed to be few.
//!
//! A few groups are merged on one thread sooner than they could be dealt out to several, so the plan has no exchange.
//! But nothing tells how many values a text or an expression has. So this looks at what arrives, and if that is much,
//! deals it out after all.

use std::fmt;
use std::sync::Arc;

use datafusion::common::Result;
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_expr::PhysicalExpr;
use datafusion::physical_plan::aggregates::{AggregateExec, AggregateMode};
use datafusion::physical_plan::coalesce_partitions::CoalescePartitionsExec;
use datafusion::physical_plan::repartition::RepartitionExec;
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::{
    ChildrenPropertiesMode, DisplayAs, DisplayFormatType, ExecutionPlan, ExecutionPlanProperties, Partitioning,
    PlanProperties, ReplaceChildrenOptions,
};
use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};

use silt_scan::fused::read_once;

type Plan = Arc<dyn ExecutionPlan>;

/// One thread merges this many partial groups in a millisecond or two.
const FEW_ROWS: usize = 1 << 16;

#[derive(Debug)]
pub struct MergeExec {
    aggregate: Plan,
}

impl MergeExec {
    /// Any other operator is left as it is.
    pub fn over(plan: Plan) -> Plan {
        let is_final = |it: &AggregateExec| *it.mode() == AggregateMode::Final && !it.group_expr().is_empty();
        match plan.downcast_ref().is_some_and(is_final) && plan.output_ordering().is_none() {
            true => Arc::new(Self { aggregate: plan }),
            false => plan,
        }
    }
}

async fn merge(plan: Plan, context: Arc<TaskContext>) -> Result<SendableRecordBatchStream> {
    let aggregate: &AggregateExec = plan.downcast_ref().expect("it stands only above an aggregate");
    let mut input = aggregate.input().execute(0, context.clone())?.fuse();
    let (schema, mut first, mut rows) = (aggregate.input().schema(), Vec::new(), 0);
    while rows <= FEW_ROWS
        && let Some(batch) = input.try_next().await?
    {
        rows += batch.num_rows();
        first.push(Ok(batch));
    }
    let all = read_once(Box::pin(RecordBatchStreamAdapter::new(schema, stream::iter(first).chain(input))))?;
    let threads = context.session_config().target_partitions();
    if rows <= FEW_ROWS || threads == 1 {
        let keep = ReplaceChildrenOptions::new(ChildrenPropertiesMode::Keep);
        return plan.replace_children(vec![all], keep)?.execute(0, context);
    }
    let keys = aggregate.group_expr();
    let dealt = Arc::new(RepartitionExec::try_new(all, Partitioning::Hash(keys.input_exprs(), threads))?);
    let (aggregates, filters) = (aggregate.aggr_expr().to_vec(), aggregate.filter_expr().to_vec());
    let (mode, rows) = (AggregateMode::FinalPartitioned, aggregate.input_schema());
    let merged = AggregateExec::try_new(mode, keys.clone(), aggregates, filters, dealt, rows)?;
    CoalescePartitionsExec::new(Arc::new(merged)).execute(0, context)
}

impl ExecutionPlan for MergeExec {
    fn name(&self) -> &str {
        "MergeExec"
    }

    fn properties(&self) -> &Arc<PlanProperties> {
        self.aggregate.properties()
    }

    fn children(&self) -> Vec<&Plan> {
        vec![&self.aggregate]
    }

    fn with_new_children(self: Arc<Self>, mut children: Vec<Plan>) -> Result<Plan> {
        Ok(Self::over(children.remove(0)))
    }

    fn apply_expressions(
        &self,
        _: &mut dyn FnMut(&Arc<dyn PhysicalExpr>) -> Result<TreeNodeRecursion>,
    ) -> Result<TreeNodeRecursion> {
        Ok(TreeNodeRecursion::Continue)
    }

    fn execute(&self, _: usize, context: Arc<TaskContext>) -> Result<SendableRecordBatchStream> {
        let rows = merge(self.aggregate.clone(), context).try_flatten_stream();
        Ok(Box::pin(RecordBatchStreamAdapter::new(self.schema(), rows)))
    }
}

impl DisplayAs for MergeExec {
    fn fmt_as(&self, _: DisplayFormatType, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.name())
    }
}
