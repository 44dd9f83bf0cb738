//! Keeps a limit in one task.
//!
//! The library broadcasts a join's build side from below the operator that merges its partitions. If that operator has
//! a limit, each task would then keep the first rows that happen to reach it, and no two tasks the same ones.

use std::sync::Arc;

use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TransformedResult};
use datafusion::physical_plan::coalesce_partitions::CoalescePartitionsExec;
use datafusion::physical_plan::limit::GlobalLimitExec;
use datafusion::physical_plan::sorts::sort_preserving_merge::SortPreservingMergeExec;
use datafusion_distributed::NetworkBoundaryExt;
use silt_sql::plan_walk::Walk;

use crate::Plan;

/// Puts a limit of its own above each merge that has one, so that a broadcast goes above both.
pub(super) fn above_their_merges(plan: Plan) -> Result<Plan> {
    let separate = |node: Plan| match node.fetch().filter(|_| node.is::<CoalescePartitionsExec>()) {
        Some(rows) => Ok(Transformed::yes(Arc::new(GlobalLimitExec::new(node, 0, Some(rows))) as Plan)),
        None => Ok(Transformed::no(node)),
    };
    plan.transform_up(separate).data()
}

/// Whether some limit of a staged plan would be applied by each of several tasks. `tasks` run the plan's root.
pub(super) fn is_any_repeated(plan: &Plan, tasks: usize) -> bool {
    let tasks = plan.as_network_boundary().map_or(tasks, |boundary| boundary.input_stage().task_count());
    let merges = plan.is::<CoalescePartitionsExec>() || plan.is::<SortPreservingMergeExec>();
    let is_limit = plan.is::<GlobalLimitExec>() || (merges && plan.fetch().is_some());
    (is_limit && tasks > 1) || plan.children().into_iter().any(|input| is_any_repeated(input, tasks))
}
