//! Gives the scans of an optimised plan more to prune by. A scan prunes only by comparisons of its columns with constants, and
//! many small questions are not written that way.
//!
//! | step | a question that it makes small |
//! |---|---|
//! | [`ranges`] | `JOIN offers ON at >= opens AND at < closes` |
//! | [`ends`] | `max(at)`, or the latest five hours' totals |
//! | [`with_column_bounds`] | `date_trunc('day', at) = '2025-03-10'` |
//!
//! They come after rollups have been tried and values bound, so they disturb neither matching nor the plan cache. Each filter
//! that a scan gains follows from those of the operator above it. An aggregate that is kept for later queries is known by the operators alone.

mod ends;
mod ranges;

use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNodeRecursion};
use datafusion::common::{Column, JoinType};
use datafusion::datasource::source_as_provider;
use datafusion::logical_expr::{BinaryExpr, Expr, Filter, LogicalPlan, Operator, TableScan};
use silt_core::Result;
use silt_scan::leaf::SiltTable;
use silt_sql::error::from_datafusion;
use silt_sql::functions::time::bounds;
use silt_sql::plan_walk::Walk;
use silt_sql::types::TimeZone;

pub use self::ends::with_ends_found;
pub use self::ranges::with_joined_ranges;

/// Adds to each scan what its filters on functions of columns say of the columns themselves.
pub fn with_column_bounds(plan: LogicalPlan, zone: &TimeZone) -> Result<LogicalPlan> {
    let bounds_of = |node: &LogicalPlan| match node {
        LogicalPlan::TableScan(scan) => {
            let bounds =
                scan.filters.iter().filter_map(|filter| bounds::on_columns(filter, &scan.projected_schema, zone));
            Vec::from_iter(bounds.filter(|bound| !scan.filters.contains(bound) && table_of(scan).is_some()))
        }
        _ => Vec::new(),
    };
    if !plan.exists(|node| Ok(!bounds_of(node).is_empty())).map_err(from_datafusion)? {
        return Ok(plan);
    }
    let bounded = plan.transform_up(|mut node| {
        let bounds = bounds_of(&node);
        if let LogicalPlan::TableScan(scan) = &mut node {
            scan.filters.extend(bounds);
        }
        Ok(Transformed::yes(node))
    });
    bounded.data().map_err(from_datafusion)
}

fn table_of(scan: &TableScan) -> Option<Arc<SiltTable>> {
    SiltTable::from_provider(source_as_provider(&scan.source).ok()?)
}

/// The same value in terms of one of a plan's inputs, if dropping that input's rows by it drops only those of the plan's that have it.
fn below(plan: &LogicalPlan, value: Expr) -> Option<(usize, Expr)> {
    let replaced = |by: &dyn Fn(usize) -> Expr| {
        let replace = |part| match &part {
            Expr::Column(column) => plan.schema().index_of_column(column).map(|index| Transformed::yes(by(index))),
            _ => Ok(Transformed::no(part)),
        };
        value.clone().transform_up(replace).data().ok().filter(|value| !value.is_volatile())
    };
    match plan {
        LogicalPlan::Filter(_) => Some((0, value)),
        LogicalPlan::Projection(projection) => Some((0, replaced(&|index| projection.expr[index].clone().unalias())?)),
        LogicalPlan::SubqueryAlias(alias) => {
            Some((0, replaced(&|index| alias.input.schema().qualified_field(index).into())?))
        }
        LogicalPlan::Join(join) if !join.null_aware => {
            use JoinType::*;
            let is_of = |side: &LogicalPlan| value.column_refs().iter().all(|it| side.schema().has_column(it));
            match join.join_type {
                Inner | Left | LeftSemi | LeftAnti | LeftMark if is_of(&join.left) => Some((0, value)),
                Inner | Right | RightSemi | RightAnti | RightMark if is_of(&join.right) => Some((1, value)),
                _ => None,
            }
        }
        _ => None,
    }
}

/// Where a value of a plan comes from, if a bound on it bounds a column of a table of ours.
struct BoundedColumn<'a> {
    scan: &'a TableScan,
    table: Arc<SiltTable>,
    column: Column,
}

impl<'a> BoundedColumn<'a> {
    fn of(plan: &'a LogicalPlan, value: &Expr) -> Option<Self> {
        let (scan, value) = scanned(plan, value.clone())?;
        let column = bounds::bounded_column(&value, &scan.projected_schema)?.clone();
        Some(Self { scan, table: table_of(scan)?, column })
    }
}

/// The scan that a plan's value is computed from, and the value in its terms.
fn scanned(plan: &LogicalPlan, value: Expr) -> Option<(&TableScan, Expr)> {
    match plan {
        LogicalPlan::TableScan(scan) => scan.fetch.is_none().then_some((scan, value)),
        _ => below(plan, value).and_then(|(input, value)| scanned(plan.inputs()[input], value)),
    }
}

/// The same plan, except that it may lack any of the rows that do not pass this filter.
fn restricted(plan: &LogicalPlan, filter: Expr, zone: &TimeZone) -> Option<LogicalPlan> {
    if let LogicalPlan::TableScan(scan) = plan {
        let filter = bounds::on_columns(&filter, &scan.projected_schema, zone).unwrap_or(filter);
        // It will see the rows that other filters guard against, or that a policy hides. So it must not be able to fail.
        let filter = Some(filter).filter(only_compares)?;
        let filters = scan.filters.iter().cloned().chain([filter.clone()]).collect();
        let scan = LogicalPlan::TableScan(TableScan { filters, ..scan.clone() });
        return Filter::try_new(filter, scan.into()).ok().map(LogicalPlan::Filter);
    }
    let (input, filter) = below(plan, filter)?;
    Some(with_input(plan, input, restricted(plan.inputs()[input], filter, zone)?))
}

fn only_compares(filter: &Expr) -> bool {
    match filter {
        Expr::BinaryExpr(BinaryExpr { left, op, right }) => {
            use Operator::*;
            matches!(op, And | Or | Lt | LtEq | Gt | GtEq) && only_compares(left) && only_compares(right)
        }
        Expr::IsNull(value) => only_compares(value),
        _ => matches!(filter, Expr::Column(_) | Expr::Literal(..)),
    }
}

/// The new input must have the columns of the old.
fn with_input(plan: &LogicalPlan, index: usize, input: LogicalPlan) -> LogicalPlan {
    let mut inputs = std::iter::repeat_n(None, index).chain([Some(input)]);
    let replaced = plan.clone().map_children(|old| Ok(Transformed::yes(inputs.next().flatten().unwrap_or(old))));
    replaced.expect("nothing in it fails").data
}

/// Puts each new node in the place of its old one, which is a node of this very plan. None may lie within another.
fn with_nodes(plan: &LogicalPlan, changes: &[(&LogicalPlan, LogicalPlan)]) -> Option<LogicalPlan> {
    if let Some((_, new)) = changes.iter().find(|(old, _)| std::ptr::eq(*old, plan)) {
        return Some(new.clone());
    }
    let changed =
        plan.inputs().into_iter().enumerate().filter_map(|(index, input)| Some((index, with_nodes(input, changes)?)));
    changed.fold(None, |so_far, (index, input)| Some(with_input(so_far.as_ref().unwrap_or(plan), index, input)))
}

/// Each node for which `find` has something, from the root down. A recursion would run its nodes again in each round.
fn nodes_with<'a, T>(plan: &'a LogicalPlan, find: &impl Fn(&'a LogicalPlan) -> Option<T>) -> Vec<(&'a LogicalPlan, T)> {
    let mut found = Vec::new();
    let walked = plan.apply(|node| {
        if matches!(node, LogicalPlan::RecursiveQuery(_)) {
            return Ok(TreeNodeRecursion::Jump);
        }
        found.extend(find(node).map(|it| (node, it)));
        Ok(TreeNodeRecursion::Continue)
    });
    walked.expect("nothing in it fails");
    found
}
