//! Bounds a large scan by the rows of a small input that it is joined to by ranges, or by a function such as its day.
//!
//! The small input is run for its bounds, and then again for the join, so it must give the same rows each time. Its rows are merged
//! into a few ranges, and the scan may drop what lies in none.

use std::cmp::Ordering;

use datafusion::common::{JoinType, NullEquality, ScalarValue};
use datafusion::logical_expr::utils::split_conjunction;
use datafusion::logical_expr::{
    BinaryExpr, Expr, ExprSchemable, Join, LogicalPlan, LogicalPlanBuilder, Operator, binary_expr, lit,
};
use itertools::Itertools;
use silt_core::Result;
use silt_sql::types::TimeZone;

use super::{BoundedColumn, nodes_with, restricted, table_of, with_input, with_nodes};
use crate::joins::{KeyScanner, has_large_scan, is_steady, rows_of};
use crate::materialized::Materialized;

/// An input of more rows is given up.
const MAX_ROWS: usize = 1 << 12;
/// Each block is tested against each range.
const MAX_RANGES: usize = 32;
/// The joins of one plan that are tried.
const MAX_JOINS: usize = 8;

/// `value op bound`, where the value is of the side to be bounded.
struct JoinedBound<'a> {
    value: &'a Expr,
    op: Operator,
    bound: &'a Expr,
}

/// Returns `None` if nothing has changed. `is_forced` bounds small scans too.
pub async fn with_joined_ranges(
    plan: &LogicalPlan,
    zone: &TimeZone,
    is_forced: bool,
    runner: &impl KeyScanner,
) -> Result<Option<LogicalPlan>> {
    let mut changed = None;
    // Joins lie within each other, so they are changed one at a time. A change moves none of them.
    for number in 0..MAX_JOINS {
        let plan = changed.as_ref().unwrap_or(plan);
        let Some((node, join)) = nodes_with(plan, &bounding_join).into_iter().nth(number) else { break };
        for side in 0..2 {
            let (large, small) = if side == 0 { (&join.left, &join.right) } else { (&join.right, &join.left) };
            let comparisons = comparisons(join, side);
            if !comparisons.is_empty()
                && is_repeatable(small)
                && (is_forced || (has_large_scan(large).await? && !has_large_scan(small).await?))
                && let Some(filter) = ranges_of(small, &comparisons, runner).await
                && let Some(bounded) = restricted(large, filter, zone)
            {
                changed = with_nodes(plan, &[(node, with_input(node, side, bounded))]);
                break;
            }
        }
    }
    Ok(changed)
}

fn bounding_join(node: &LogicalPlan) -> Option<&Join> {
    let LogicalPlan::Join(join) = node else { return None };
    (0..2).any(|side| !comparisons(join, side).is_empty()).then_some(join)
}

/// What a row of this side must pass to matter, of one of its scans. It is empty if plain keys, which have
/// [filters of their own](crate::joins), are all that there is.
fn comparisons(join: &Join, side: usize) -> Vec<JoinedBound<'_>> {
    use JoinType::*;
    let needs_partner = match join.join_type {
        Inner | LeftSemi | RightSemi => true,
        Left | LeftAnti | LeftMark => side == 1,
        Right | RightAnti | RightMark => side == 0,
        Full => false,
    };
    let is_by_columns = join.on.iter().all(|(left, right)| [left, right][side].try_as_col().is_some());
    if !needs_partner
        || join.null_aware
        || join.null_equality != NullEquality::NullEqualsNothing
        || (is_by_columns && join.filter.is_none())
    {
        return Vec::new();
    }
    let (own, other) = ([&join.left, &join.right][side], [&join.right, &join.left][side]);
    let is_of = |expr: &Expr, side: &LogicalPlan| expr.column_refs().iter().all(|it| side.schema().has_column(it));
    let tests = join.filter.iter().flat_map(split_conjunction).filter_map(|test| match test {
        Expr::BinaryExpr(BinaryExpr {
            left,
            op: op @ (Operator::Lt | Operator::LtEq | Operator::Gt | Operator::GtEq),
            right,
        }) => Some((&**left, *op, &**right)),
        _ => None,
    });
    let tests = tests.chain(join.on.iter().map(|(left, right)| (left, Operator::Eq, right)));
    let either_way = tests.flat_map(|(left, op, right)| [(left, op, right), (right, op.swap().unwrap_or(op), left)]);
    let usable = either_way.filter_map(|(value, op, bound)| {
        let is_fit = is_of(value, own) && is_of(bound, other) && !bound.is_volatile();
        let is_alike = value.get_type(own.schema()).ok()? == bound.get_type(other.schema()).ok()?;
        Some((BoundedColumn::of(own, value).filter(|_| is_fit && is_alike)?, JoinedBound { value, op, bound }))
    });
    let usable = usable.collect_vec();
    let is_news = |(origin, test): &&(BoundedColumn<'_>, JoinedBound<'_>)| {
        let is_key = test.op == Operator::Eq && is_plain(test.value);
        !is_key && origin.table.is_ordered_by(&origin.column.name)
    };
    let Some(scan) = usable.iter().find(is_news).map(|(origin, _)| origin.scan) else { return Vec::new() };
    usable.into_iter().filter(|(origin, _)| std::ptr::eq(origin.scan, scan)).map(|(_, test)| test).collect()
}

/// Whether it is a column, perhaps as a wider integer.
fn is_plain(key: &Expr) -> bool {
    match key {
        Expr::Cast(cast) => cast.field.data_type().is_integer() && is_plain(&cast.expr),
        _ => key.try_as_col().is_some(),
    }
}

fn is_repeatable(input: &LogicalPlan) -> bool {
    let is_foreign = |node: &LogicalPlan| match node {
        LogicalPlan::TableScan(scan) if table_of(scan).is_none() => {
            Materialized::read_by(node).map_or(Some(()), |tables| tables.is_empty().then_some(()))
        }
        _ => None,
    };
    is_steady(input) && nodes_with(input, &is_foreign).is_empty()
}

/// A filter that each row with a partner passes.
async fn ranges_of(small: &LogicalPlan, comparisons: &[JoinedBound<'_>], runner: &impl KeyScanner) -> Option<Expr> {
    let bounds = comparisons.iter().enumerate().map(|(index, test)| test.bound.clone().alias(format!("bound {index}")));
    let plan = LogicalPlanBuilder::from(small.clone()).project(bounds).ok()?.build().ok()?;
    let mut rows = rows_of(plan, MAX_ROWS, runner).await?;
    rows.retain(|row| !row.iter().any(ScalarValue::is_null));
    let order = |a: &&ScalarValue, b: &&ScalarValue| a.partial_cmp(b).unwrap_or(Ordering::Equal);
    rows.sort_by(|a, b| order(&&a[0], &&b[0]));
    let range = |rows: &[Vec<ScalarValue>]| {
        let tests = comparisons.iter().enumerate().flat_map(|(index, &JoinedBound { value, op, .. })| {
            let (least, greatest) =
                rows.iter().map(|row| &row[index]).minmax_by(order).into_option().expect("it has rows");
            let test = |op, bound: &ScalarValue| binary_expr(value.clone(), op, lit(bound.clone()));
            match op {
                Operator::Gt | Operator::GtEq => vec![test(op, least)],
                Operator::Lt | Operator::LtEq => vec![test(op, greatest)],
                _ => vec![test(Operator::GtEq, least), test(Operator::LtEq, greatest)],
            }
        });
        tests.reduce(Expr::and)
    };
    let ranges = rows.chunks(rows.len().div_ceil(MAX_RANGES).max(1)).filter_map(range);
    Some(ranges.tree_reduce(Expr::or).unwrap_or(lit(false)))
}
