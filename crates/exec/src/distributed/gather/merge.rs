//! The final step of an aggregate whose groups were estimated to be few.
//!
//! One thread merges a few groups sooner than they could be repartitioned among several, so such a plan has no exchange.
//! But the estimate can be far too low, because nothing tells how many values a text column or an expression has. So
//! [`MergeExec`] counts the rows that arrive, and if there are many it merges them in arrays, or else
//! repartitions them after all.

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

use datafusion::physical_plan::metrics::Time;
use silt_scan::fused::{FusedExec, Merged, may_merge_in_arrays, merge_in_arrays, read_once, stream_of};

use crate::Plan;
use crate::settings::QuerySettings;

/// One thread merges this many batches of partial groups in a millisecond or two.
const FEW_BATCHES: usize = 8;

#[derive(Debug)]
pub struct MergeExec {
    aggregate: Plan,
}

impl MergeExec {
    /// Wraps the final step of a grouped aggregate. Any other operator is returned as it is.
    pub fn over(plan: Plan) -> Plan {
        let is_final = |it: &AggregateExec| *it.mode() == AggregateMode::Final && !it.group_expr().is_empty();
        if plan.downcast_ref().is_some_and(is_final) && plan.output_ordering().is_none() {
            Arc::new(Self { aggregate: plan })
        } else {
            plan
        }
    }
}

async fn merge(plan: Plan, context: Arc<TaskContext>) -> Result<SendableRecordBatchStream> {
    let aggregate: &AggregateExec = plan.downcast_ref().expect("it stands only above an aggregate");
    let mut input = aggregate.input().execute(0, context.clone())?.fuse();
    let schema = aggregate.input().schema();
    let few_rows = FEW_BATCHES * context.session_config().batch_size();
    let mut first = Vec::new();
    let mut rows = 0;
    while rows <= few_rows
        && let Some(batch) = input.try_next().await?
    {
        rows += batch.num_rows();
        first.push(Ok(batch));
    }
    let mut states: SendableRecordBatchStream =
        Box::pin(RecordBatchStreamAdapter::new(schema, stream::iter(first).chain(input)));
    let may_fuse = context.session_config().get_extension::<QuerySettings>().is_some_and(|settings| settings.fuse);
    if rows > few_rows && may_fuse && may_merge_in_arrays(aggregate) {
        states = match merge_in_arrays(aggregate, states, &context, &Time::new()).await? {
            Merged::Whole(groups, memory) => return Ok(stream_of(groups, memory)),
            Merged::Unfinished(states) => states,
        };
    }
    let all = read_once(states)?;
    let threads = context.session_config().target_partitions();
    let spilling = |last: Plan| if rows > few_rows && may_fuse { FusedExec::over(last) } else { last };
    if rows <= few_rows || threads == 1 {
        let keep = ReplaceChildrenOptions::new(ChildrenPropertiesMode::Keep);
        return spilling(plan.replace_children(vec![all], keep)?).execute(0, context);
    }
    let keys = aggregate.group_expr();
    let repartitioned = Arc::new(RepartitionExec::try_new(all, Partitioning::Hash(keys.input_exprs(), threads))?);
    let merged = AggregateExec::try_new(
        AggregateMode::FinalPartitioned,
        keys.clone(),
        aggregate.aggr_expr().to_vec(),
        aggregate.filter_expr().to_vec(),
        repartitioned,
        aggregate.input_schema(),
    )?;
    CoalescePartitionsExec::new(spilling(Arc::new(merged))).execute(0, context)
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
