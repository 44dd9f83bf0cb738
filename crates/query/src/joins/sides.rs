//! Which side of a join becomes its hash table, and whether that is collected whole or both sides are shuffled.
//!
//! DataFusion takes a join to be no larger than its smaller side, and so builds on joins of the biggest table. Once
//! keys have been [transferred](super::transfer), nearly every row has a partner, and a join is about as large as its
//! larger side.

use std::sync::Arc;

use datafusion::common::tree_node::Transformed;
use datafusion::common::{JoinType, Result};
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::aggregates::{AggregateExec, AggregateMode};
use datafusion::physical_plan::filter::FilterExec;
use datafusion::physical_plan::joins::{HashJoinExec, PartitionMode};

use crate::scan::ScanExec;

type Plan = Arc<dyn ExecutionPlan>;

/// One thread builds a collected table, on every node. This many rows take it no longer than a shuffle takes to start.
const ALWAYS_COLLECTED_ROWS: u64 = 1 << 17;
const MOST_COLLECTED_ROWS: u64 = 1 << 21;
/// Collecting a row costs about as much as shuffling this many.
const SHUFFLES_PER_COLLECTION: u64 = 4;
/// A filter that is not a scan's, or a grouping, is taken to leave one row in this many.
const SHRINKAGE: u64 = 4;

pub fn choose_sides(plan: Plan) -> Result<Transformed<Plan>> {
    let Some(join) = plan.downcast_ref::<HashJoinExec>().filter(|join| !join.null_aware) else {
        return Ok(Transformed::no(plan));
    };
    let Some((left, right)) = rows(join.left()).zip(rows(join.right())) else { return Ok(Transformed::no(plan)) };
    let swaps = right < left && join.join_type().supports_swap();
    let (built, probed) = if swaps { (right, left) } else { (left, right) };
    let most_collected = (probed / SHUFFLES_PER_COLLECTION).clamp(ALWAYS_COLLECTED_ROWS, MOST_COLLECTED_ROWS);
    let mode = if built <= most_collected { PartitionMode::CollectLeft } else { PartitionMode::Partitioned };
    Ok(Transformed::yes(match swaps {
        true => join.swap_inputs(mode)?,
        false => Arc::new(join.builder().with_partition_mode(mode).build()?),
    }))
}

/// A guess, unless some scan below has none.
fn rows(plan: &Plan) -> Option<u64> {
    if let Some(scan) = plan.downcast_ref::<ScanExec>() {
        return scan.spec().expected_rows;
    }
    let inputs = plan.children().into_iter().map(rows).collect::<Option<Vec<_>>>()?;
    let guess = match (plan.downcast_ref::<HashJoinExec>(), &inputs[..]) {
        (Some(join), &[left, right]) => match join.join_type() {
            JoinType::LeftSemi | JoinType::RightSemi => left.min(right),
            JoinType::LeftAnti | JoinType::LeftMark => left,
            JoinType::RightAnti | JoinType::RightMark => right,
            JoinType::Inner | JoinType::Left | JoinType::Right | JoinType::Full => left.max(right),
        },
        (_, &[input]) => match plan.downcast_ref::<AggregateExec>() {
            Some(totals) if totals.group_expr().is_empty() => 1,
            Some(totals) if *totals.mode() != AggregateMode::Partial => input / SHRINKAGE,
            _ if plan.is::<FilterExec>() && !plan.children()[0].is::<ScanExec>() => input / SHRINKAGE,
            _ => input,
        },
        _ => return None,
    };
    Some(plan.fetch().map_or(guess, |limit| guess.min(limit as u64)))
}
