//! Finds the plans that a worker could not decode, because their messages are nested more than 100 deep.
//!
//! The worker would say so, but perhaps only after the client has had rows from elsewhere, when the query cannot be run again.
//! So the coordinator decodes the messages of any deep plan itself, before it starts an attempt.

use std::sync::Arc;

use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNodeRecursion};
use datafusion::physical_expr::PhysicalExpr;
use datafusion::physical_plan::empty::EmptyExec;
use datafusion_distributed::{DistributedLeafExec, NetworkBoundaryExt};
use datafusion_proto::bytes::physical_plan_to_bytes_with_extension_codec;
use datafusion_proto::physical_plan::{AsExecutionPlan, PhysicalExtensionCodec};
use datafusion_proto::protobuf::PhysicalPlanNode;
use silt_sql::plan_walk::Walk;

use crate::Plan;

/// An operator or an expression takes two or three messages, so a plan of no more levels than this is spared the trial.
const MAX_SAFE_LEVELS: usize = 24;

/// Fails if no worker could decode these bytes of a gather's fragment.
pub fn check_fragment(fragment: &Plan, encoded: &[u8]) -> Result<()> {
    if levels(fragment) > MAX_SAFE_LEVELS { PhysicalPlanNode::try_decode(encoded).map(drop) } else { Ok(()) }
}

/// Whether a stage of several tasks could be encoded, but not decoded.
pub fn has_too_deep_stage(plan: &Plan, codec: &dyn PhysicalExtensionCodec) -> bool {
    let is_too_deep = |stage: &Plan| {
        let encode = |stage| physical_plan_to_bytes_with_extension_codec(stage, codec);
        levels(stage) > MAX_SAFE_LEVELS
            && without_inputs(stage).and_then(encode).is_ok_and(|bytes| PhysicalPlanNode::try_decode(&bytes).is_err())
    };
    let is_sent = plan.as_network_boundary().is_some_and(|boundary| boundary.input_stage().task_count() > 1);
    plan.children().into_iter().any(|input| (is_sent && is_too_deep(input)) || has_too_deep_stage(input, codec))
}

/// A stage without its scans and the stages below it, which cannot be encoded until their tasks have been placed.
fn without_inputs(stage: &Plan) -> Result<Plan> {
    let cut = |operator: Plan| {
        let is_input = operator.as_network_boundary().is_some() || operator.is::<DistributedLeafExec>();
        Ok(if is_input {
            let partitions = operator.properties().partitioning.partition_count();
            Transformed::yes(Arc::new(EmptyExec::new(operator.schema()).with_partitions(partitions)) as Plan)
        } else {
            Transformed::no(operator)
        })
    };
    Arc::clone(stage).transform_down(cut).data()
}

/// The most operators and expressions that lie within each other in one stage.
fn levels(plan: &Plan) -> usize {
    fn of_expr(expr: &Arc<dyn PhysicalExpr>, most: usize) -> usize {
        let operands = expr.children().into_iter().filter(|_| most > 0);
        1 + operands.map(|operand| of_expr(operand, most - 1)).max().unwrap_or(0)
    }
    let inputs = plan.children().into_iter().filter(|_| plan.as_network_boundary().is_none());
    let mut deepest = inputs.map(levels).max().unwrap_or(0);
    let _ = plan.apply_expressions(&mut |root| {
        deepest = deepest.max(of_expr(root, MAX_SAFE_LEVELS));
        Ok(TreeNodeRecursion::Continue)
    });
    deepest + 1
}
