//! Chooses each hash join's build side, and whether that side is collected whole or both sides are shuffled.
//!
//! DataFusion takes a join to be no larger than its smaller side. It therefore believes that a fact table joined to a
//! dimension is tiny, and builds the next join's hash table from it. In practice nearly every row has a partner, above
//! all once keys have been [transferred](super::transfer), so here a join is taken to be as large as its larger side.

use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TransformedResult};
use datafusion::common::{JoinSide, JoinType, Result, extensions_options};
use datafusion::config::{ConfigExtension, ConfigOptions};
use datafusion::physical_optimizer::PhysicalOptimizerRule;
use datafusion::physical_plan::aggregates::{AggregateExec, AggregateMode};
use datafusion::physical_plan::filter::FilterExec;
use datafusion::physical_plan::joins::{CrossJoinExec, HashJoinExec, NestedLoopJoinExec, PartitionMode};
use datafusion::physical_plan::statistics::{StatisticsArgs, StatisticsContext};

use silt_scan::fused::can_join_directly;
use silt_scan::leaf::ScanExec;
use silt_sql::plan_walk::Walk;

use crate::Plan;

/// One thread builds a collected table, on every node. This many rows take it no longer than a shuffle takes to start.
const ALWAYS_COLLECTED_ROWS: u64 = 1 << 17;
const MOST_COLLECTED_ROWS: u64 = 1 << 21;
/// Collecting a row costs about as much as shuffling this many.
const SHUFFLES_PER_COLLECTION: u64 = 4;
/// A direct-address join runs inside the scan, and its table is kept from one query to the next. So it is the better one even
/// if it is built on this many times the rows that a hash table would be.
const PLACED_PER_HASHED: u64 = 64;
/// A grouping, or a filter whose rows have not been counted, is taken to leave one row in this many.
const SHRINKAGE: u64 = 4;
/// The estimate for an input that cannot tell its size, such as a generated series or a recursion's work table.
const UNKNOWN_ROWS: u64 = 1000;

extensions_options! {
    /// Carries the query's settings to [`ChooseSides`], which sees only DataFusion's options.
    pub struct JoinOptions {
        /// Whether to build on the larger side. It is for testing what a bad estimate costs.
        pub worst_sides: bool, default = false
        /// Whether to collect only the small tables that each node reads for itself.
        pub shuffles: bool, default = false
    }
}

impl ConfigExtension for JoinOptions {
    const PREFIX: &'static str = "joins";
}

/// The optimiser rule. It runs after DataFusion's own choice, which it keeps when the sides seem equally large.
#[derive(Debug)]
pub struct ChooseSides;

impl PhysicalOptimizerRule for ChooseSides {
    fn name(&self) -> &str {
        "ChooseSides"
    }

    fn schema_check(&self) -> bool {
        true
    }

    fn optimize(&self, plan: Plan, options: &ConfigOptions) -> Result<Plan> {
        let joins = options.extensions.get::<JoinOptions>().cloned().unwrap_or_default();
        plan.transform_up(|node| choose_sides(node, &joins)).data()
    }
}

fn choose_sides(plan: Plan, options: &JoinOptions) -> Result<Transformed<Plan>> {
    let Some(join) = plan.downcast_ref::<HashJoinExec>().filter(|join| !join.null_aware) else {
        return Ok(Transformed::no(plan));
    };
    let left = estimated_rows(join.left());
    let right = estimated_rows(join.right());
    let has_transfer = plan.exists(|node| Ok(rows_after_transfer(node).is_some()))?;
    let prefers_right = match direct_side(join).filter(|_| !has_transfer) {
        _ if options.worst_sides => right > left,
        Some(JoinSide::Left) => right.saturating_mul(PLACED_PER_HASHED) < left,
        Some(_) => right < left.saturating_mul(PLACED_PER_HASHED),
        None => right < left,
    };
    let swaps = prefers_right && join.join_type().supports_swap();
    let (built, probed) = if swaps { (right, left) } else { (left, right) };

    // Keys are transferred only in joins of big tables. Other joins can run inside the scan, if they are collected.
    let most_collected = match has_transfer {
        true => (probed / SHUFFLES_PER_COLLECTION).clamp(ALWAYS_COLLECTED_ROWS, MOST_COLLECTED_ROWS),
        false => MOST_COLLECTED_ROWS,
    };
    let is_direct = || direct_side(join) == Some(if swaps { JoinSide::Right } else { JoinSide::Left });
    let is_collected = built <= most_collected && (!options.shuffles || is_direct());
    let mode = if is_collected { PartitionMode::CollectLeft } else { PartitionMode::Partitioned };
    Ok(Transformed::yes(match swaps {
        true => join.swap_inputs(mode)?,
        false => Arc::new(join.builder().with_partition_mode(mode).build()?),
    }))
}

/// The side on which a direct-address join can be built, if only one is such.
fn direct_side(join: &HashJoinExec) -> Option<JoinSide> {
    let ([(left_key, right_key)], JoinType::Inner) = (join.on(), join.join_type()) else { return None };
    let (left, right) = ((join.left(), left_key), (join.right(), right_key));
    match (can_join_directly(left, right), can_join_directly(right, left)) {
        (true, false) => Some(JoinSide::Left),
        (false, true) => Some(JoinSide::Right),
        _ => None,
    }
}

/// For a scan whose keys were transferred, how many rows should pass its key filters and the query's own filters.
fn rows_after_transfer(plan: &Plan) -> Option<u64> {
    plan.downcast_ref::<ScanExec>()?.spec().expected_rows
}

fn estimated_rows(plan: &Plan) -> u64 {
    let inputs = Vec::from_iter(plan.children().into_iter().map(estimated_rows));
    let rows = match inputs[..] {
        [] => rows_of_leaf(plan),
        [input] => rows_of_unary(plan, input),
        [left, right] if let Some(join) = plan.downcast_ref::<HashJoinExec>() => {
            rows_of_join(*join.join_type(), left, right, left.max(right))
        }
        [left, right] if let Some(join) = plan.downcast_ref::<NestedLoopJoinExec>() => {
            let pairs = left.saturating_mul(right) / SHRINKAGE;
            rows_of_join(*join.join_type(), left, right, pairs.max(left).max(right))
        }
        [left, right] if plan.is::<CrossJoinExec>() => left.saturating_mul(right),
        _ => inputs.into_iter().fold(0, u64::saturating_add),
    };
    plan.fetch().map_or(rows, |limit| rows.min(limit as u64))
}

fn rows_of_leaf(plan: &Plan) -> u64 {
    if let Some(scan) = plan.downcast_ref::<ScanExec>() {
        return scan.spec().expected_rows.unwrap_or_else(|| scan.spec().live_rows());
    }
    let statistics = StatisticsContext::new().compute(&**plan, &StatisticsArgs::new()).ok();
    let rows = statistics.and_then(|statistics| statistics.num_rows.get_value().copied());
    rows.map_or(UNKNOWN_ROWS, |rows| rows as u64)
}

fn rows_of_unary(plan: &Plan, input: u64) -> u64 {
    match plan.downcast_ref::<AggregateExec>() {
        Some(totals) if totals.group_expr().is_empty() => 1,
        Some(totals) if *totals.mode() != AggregateMode::Partial => input.div_ceil(SHRINKAGE),
        _ if plan.is::<FilterExec>() && rows_after_transfer(plan.children()[0]).is_none() => input.div_ceil(SHRINKAGE),
        _ => input,
    }
}

/// `pairs` is the estimate for the kinds of join that return columns of both sides.
fn rows_of_join(kind: JoinType, left: u64, right: u64, pairs: u64) -> u64 {
    match kind {
        JoinType::LeftSemi | JoinType::RightSemi => left.min(right),
        JoinType::LeftAnti | JoinType::LeftMark => left,
        JoinType::RightAnti | JoinType::RightMark => right,
        JoinType::Inner | JoinType::Left | JoinType::Right | JoinType::Full => pairs,
    }
}
