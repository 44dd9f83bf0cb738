//! An outer join whose rows of nulls a later join drops, as an inner join.
//!
//! In `a LEFT JOIN b ON … JOIN c ON c.k = b.k`, a row of `a` with no partner has a null for `b.k`, and so no partner in `c`.
//! DataFusion sees that only in a filter. Once the join is an inner one, the keys of `c` can narrow `b`, and those of `b` can narrow `a`.

use std::sync::Arc;

use datafusion::common::{Column, JoinType, NullEquality};
use datafusion::logical_expr::{Join, LogicalPlan};

/// The same join, if it lets some outer join below it be an inner one.
pub(super) fn below(join: &Join) -> Option<LogicalPlan> {
    if join.join_type != JoinType::Inner || join.null_equality != NullEquality::NullEqualsNothing {
        return None;
    }
    let mut keys = join.on.iter().flat_map(|(left, right)| [left, right]).filter_map(|key| key.try_as_col());
    keys.find_map(|key| with_side_changed(join, key, [true, true]))
}

/// A plan that differs from this one only in lacking some rows in which `column` is null, if there is a cheaper one.
fn without_nulls(plan: &LogicalPlan, column: &Column) -> Option<LogicalPlan> {
    let LogicalPlan::Join(join) = plan else { return None };
    let is_of = |side: &LogicalPlan| side.schema().has_column(column);
    match join.join_type {
        JoinType::Left if is_of(&join.right) => Some(as_inner(join)),
        JoinType::Right if is_of(&join.left) => Some(as_inner(join)),
        JoinType::Left => with_side_changed(join, column, [true, false]),
        JoinType::Right => with_side_changed(join, column, [false, true]),
        JoinType::Inner => with_side_changed(join, column, [true, true]),
        _ => None,
    }
}

fn as_inner(join: &Join) -> LogicalPlan {
    LogicalPlan::Join(Join { join_type: JoinType::Inner, ..join.clone() })
}

/// Applies [`without_nulls`] to whichever of the allowed sides has the column.
fn with_side_changed(join: &Join, column: &Column, allowed: [bool; 2]) -> Option<LogicalPlan> {
    let has_column = [&join.left, &join.right].map(|side| side.schema().has_column(column));
    Some(LogicalPlan::Join(match (has_column, allowed) {
        ([true, false], [true, _]) => Join { left: Arc::new(without_nulls(&join.left, column)?), ..join.clone() },
        ([false, true], [_, true]) => Join { right: Arc::new(without_nulls(&join.right, column)?), ..join.clone() },
        _ => return None,
    }))
}
