//! Finds a plan's limits, so that the optimiser can be held to leaving each one in its place and at its size.

use datafusion::common::{Result, internal_err};
use datafusion::physical_plan::ExecutionPlanProperties;
use datafusion::physical_plan::aggregates::{AggregateExec, AggregateMode};
use datafusion::physical_plan::coop::CooperativeExec;
use datafusion::physical_plan::filter::FilterExec;
use datafusion::physical_plan::limit::GlobalLimitExec;
use datafusion::physical_plan::projection::ProjectionExec;
use datafusion::physical_plan::sorts::sort::SortExec;
use datafusion::physical_plan::sorts::sort_preserving_merge::SortPreservingMergeExec;
use datafusion::physical_plan::unnest::UnnestExec;
use datafusion::physical_plan::windows::{BoundedWindowAggExec, WindowAggExec};

use super::requirements::passes_rows_on;
use crate::Plan;

/// A limit on all the rows of some part of a query.
#[derive(Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Limit {
    /// Its place: how many operators above it would give another answer if it were moved past them.
    depth: usize,
    skip: usize,
    fetch: Option<usize>,
}

/// Fails if some operator cuts a partition short, though no limit above it makes the rest needless.
pub(super) fn of(plan: &Plan) -> Result<Vec<Limit>> {
    let mut limits = Vec::new();
    collect(plan, 0, None, &mut limits)?;
    // The sides of a join may change places.
    limits.sort();
    Ok(limits)
}

/// `needed` is how many rows of each partition are enough for the limit above.
fn collect(plan: &Plan, mut depth: usize, needed: Option<usize>, limits: &mut Vec<Limit>) -> Result<()> {
    // These two report the limit of their input.
    let is_transparent = plan.is::<ProjectionExec>() || plan.is::<CooperativeExec>();
    let fetch = plan.fetch().filter(|_| !is_transparent);
    let skip = plan.downcast_ref().map(GlobalLimitExec::skip);
    let is_sort = plan.is::<SortExec>() || plan.is::<SortPreservingMergeExec>();
    let mut needed_below = needed.filter(|_| is_transparent || passes_rows_on(plan));
    if skip.is_some() || (is_sort && fetch.is_some() && plan.output_partitioning().partition_count() == 1) {
        let skip = skip.unwrap_or(0);
        limits.push(Limit { depth, skip, fetch });
        needed_below = fetch.filter(|_| !plan.is::<SortExec>()).map(|fetch| fetch.saturating_add(skip));
        depth += 1;
    } else if fetch.is_some_and(|fetch| needed.is_none_or(|needed| fetch < needed)) {
        return internal_err!("the optimiser has made {} drop rows that the query needs", plan.name());
    }
    depth += usize::from(changes_rows(plan));
    plan.children().into_iter().try_for_each(|input| collect(input, depth, needed_below, limits))
}

fn changes_rows(plan: &Plan) -> bool {
    plan.children().len() > 1
        || plan.is::<FilterExec>()
        || plan.is::<UnnestExec>()
        || plan.is::<WindowAggExec>()
        || plan.is::<BoundedWindowAggExec>()
        || plan.downcast_ref::<AggregateExec>().is_some_and(|aggregate| *aggregate.mode() != AggregateMode::Partial)
}
