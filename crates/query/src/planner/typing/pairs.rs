//! `IN`, `BETWEEN` and `CASE x WHEN` compare their subject with each item by that pair's own operator. Where one type for the
//! whole list would give other answers, the list is taken apart.

use datafusion::common::{Result, not_impl_err};
use datafusion::logical_expr::Expr;
use itertools::Itertools;
use silt_sql::plan_walk::Walk;

/// A larger subject is copied as seldom as it can be.
const SMALL_PARTS: usize = 256;
/// For all the copies of a larger one. Lists that are nested in each other's subjects multiply at each level.
const MAX_COPIED_PARTS: usize = 16 << 10;

pub(super) fn subject_of(list: &Expr) -> Option<&Expr> {
    match list {
        Expr::InList(within) => Some(&within.expr),
        Expr::Between(range) => Some(&range.expr),
        Expr::Case(case) => case.expr.as_deref(),
        _ => None,
    }
}

pub(super) fn items_of(list: &Expr) -> Vec<&Expr> {
    match list {
        Expr::InList(within) => within.list.iter().collect(),
        Expr::Between(range) => vec![&range.low, &range.high],
        Expr::Case(case) => case.when_then_expr.iter().map(|(when, _)| &**when).collect(),
        _ => Vec::new(),
    }
}

/// Makes tests of the items, each of which `settle` is given with the positions of its items. As in PostgreSQL, a volatile subject
/// is computed once for each end of a range, for each item that reads a column, and for all the other items together.
pub(super) fn take_apart(list: &mut Expr, settle: &dyn Fn(&[usize], Expr) -> Result<Expr>) -> Result<()> {
    let Some(subject) = subject_of(list) else { return Ok(()) };
    let is_larger_than = |parts| {
        let mut left = 0..parts;
        subject.exists(|_| Ok(left.next().is_none()))
    };
    let items = items_of(list);
    let joins_constants = matches!(list, Expr::InList(_)) && (subject.is_volatile() || is_larger_than(SMALL_PARTS)?);
    let (joined, lone): (Vec<_>, Vec<_>) =
        (0..items.len()).partition(|&at| joins_constants && !items[at].any_column_refs());
    let groups = Vec::from_iter([&joined[..]].into_iter().chain(lone.chunks(1)).filter(|group| !group.is_empty()));
    if matches!(list, Expr::Case(_)) && subject.is_volatile()
        || is_larger_than(SMALL_PARTS.max(MAX_COPIED_PARTS / groups.len().max(1)))?
    {
        return not_impl_err!(
            "this value is volatile or too large to be compared with items of different types: cast them to one type, or \
             compute it in a subquery"
        );
    }
    let test = |group: &[usize]| match (&*list, group) {
        (Expr::Between(_), [0]) => subject.clone().gt_eq(items[0].clone()),
        (Expr::Between(_), _) => subject.clone().lt_eq(items[1].clone()),
        (_, &[at]) => subject.clone().eq(items[at].clone()),
        _ => subject.clone().in_list(group.iter().map(|&at| items[at].clone()).collect(), false),
    };
    let tests: Vec<_> = groups.into_iter().map(|group| settle(group, test(group))).try_collect()?;
    let (whole, is_negated) = match list {
        Expr::Case(case) => {
            case.expr = None;
            case.when_then_expr.iter_mut().zip(tests).for_each(|((when, _), test)| **when = test);
            return Ok(());
        }
        Expr::Between(range) => (tests.into_iter().reduce(Expr::and), range.negated),
        _ => (tests.into_iter().tree_reduce(Expr::or), matches!(list, Expr::InList(within) if within.negated)),
    };
    if let Some(whole) = whole {
        *list = if is_negated { Expr::Not(whole.into()) } else { whole };
    }
    Ok(())
}
