//! `IN` and `CASE x WHEN` compare their subject with each item by that pair's own operator. Where one type for the whole list
//! would give other answers, the list is taken apart.

use datafusion::common::Result;
use datafusion::logical_expr::Expr;
use itertools::Itertools;
use silt_sql::plan_walk::Walk;

/// Lists that are nested in each other's subjects multiply at each level.
const MAX_COPIED_PARTS: usize = 256;

/// The subject of such a list, if it may be computed once for each item.
pub(super) fn subject_of(list: &Expr) -> Option<&Expr> {
    let subject = match list {
        Expr::InList(within) => &*within.expr,
        Expr::Case(case) => case.expr.as_deref()?,
        _ => return None,
    };
    let mut parts = 0..MAX_COPIED_PARTS;
    (!subject.exists(|_| Ok(parts.next().is_none())).ok()? && !subject.is_volatile()).then_some(subject)
}

pub(super) fn items_of(list: &Expr) -> Vec<&Expr> {
    match list {
        Expr::InList(within) => within.list.iter().collect(),
        Expr::Case(case) => case.when_then_expr.iter().map(|(when, _)| &**when).collect(),
        _ => Vec::new(),
    }
}

/// Makes a comparison of each item, which `settle` is given with the item's position.
pub(super) fn take_apart(list: &mut Expr, settle: &dyn Fn(usize, Expr) -> Result<Expr>) -> Result<()> {
    let Some(subject) = subject_of(list) else { return Ok(()) };
    let items = items_of(list).into_iter().enumerate();
    let tests: Vec<_> = items.map(|(at, item)| settle(at, subject.clone().eq(item.clone()))).try_collect()?;
    if let Expr::Case(case) = list {
        case.expr = None;
        case.when_then_expr.iter_mut().zip(tests).for_each(|((when, _), test)| **when = test);
    } else if let Some(any) = tests.into_iter().tree_reduce(Expr::or) {
        *list = if matches!(list, Expr::InList(within) if within.negated) { Expr::Not(any.into()) } else { any };
    }
    Ok(())
}
