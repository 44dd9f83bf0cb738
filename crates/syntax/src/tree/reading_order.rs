//! The order in which PostgreSQL reads the clauses of a query, which decides the type of a parameter that has several places.
//!
//! It is `FROM`, the select list, `WHERE`, `HAVING`, `ORDER BY`, `GROUP BY`, `DISTINCT ON`, `LIMIT`, and then the definitions of windows.
//! A subquery comes before the value that is compared with its rows.
//! An aggregate has its arguments, `WITHIN GROUP`, `FILTER`, and then its `ORDER BY`.

use std::mem::take;
use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    Distinct, Expr, FunctionArgumentClause, FunctionArguments, GroupByExpr, LimitClause, NamedWindowExpr, OrderByKind,
    Query, Select, SetExpr, VisitorMut, WindowFrameBound, WindowSpec, WindowType,
};
use silt_sql::walk::{Tree, walk_expressions_mut, walk_mut};

/// A copy whose clauses after `FROM` a walk meets in that order. It is good for nothing else: what is read late is in `QUALIFY`.
pub fn rearranged(query: &Query) -> Query {
    let mut query = query.clone();
    let _ = walk_mut(&mut query, &mut LateClauses);
    query
}

/// The keys of a window, and then the offsets of its frame.
fn keys_of(window: WindowSpec) -> impl Iterator<Item = Expr> {
    let bounds = window.window_frame.into_iter().flat_map(|it| std::iter::once(it.start_bound).chain(it.end_bound));
    let offsets = bounds.filter_map(|bound| match bound {
        WindowFrameBound::Preceding(offset) | WindowFrameBound::Following(offset) => offset.map(|it| *it),
        WindowFrameBound::CurrentRow => None,
    });
    window.order_by.into_iter().map(|key| key.expr).chain(window.partition_by).chain(offsets)
}

fn take_windows(tree: &mut impl Tree, keys: &mut Vec<Expr>) {
    let _ = walk_expressions_mut(tree, |expr| {
        if let Expr::Function(call) = expr
            && let Some(WindowType::WindowSpec(window)) = call.over.take()
        {
            keys.extend(keys_of(window));
        }
        ControlFlow::<()>::Continue(())
    });
}

struct LateClauses;

impl VisitorMut for LateClauses {
    type Break = ();

    fn post_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<()> {
        if let Expr::Function(call) = expr
            && let FunctionArguments::List(list) = &mut call.args
            && let Some(filter) = call.filter.take()
        {
            let mut late = Vec::from_iter(take(&mut call.within_group).into_iter().map(|key| key.expr));
            late.push(*filter);
            for clause in &mut list.clauses {
                if let FunctionArgumentClause::OrderBy(keys) = clause {
                    late.extend(take(keys).into_iter().map(|key| key.expr));
                }
            }
            call.filter = Some(Box::new(Expr::Tuple(late)));
        }
        match expr {
            Expr::InSubquery { expr: value, subquery, .. } => {
                *expr = Expr::Tuple(vec![Expr::Subquery(subquery.clone()), Expr::clone(value)]);
            }
            Expr::AnyOp { left, right, .. } | Expr::AllOp { left, right, .. }
                if matches!(**right, Expr::Subquery(_)) =>
            {
                std::mem::swap(left, right);
            }
            _ => {}
        }
        ControlFlow::Continue(())
    }

    fn post_visit_select(&mut self, select: &mut Select) -> ControlFlow<()> {
        let (mut groups, mut windows) = (Vec::from_iter(select.qualify.take()), Vec::new());
        if let GroupByExpr::Expressions(keys, _) = &mut select.group_by {
            groups.append(keys);
        }
        if let Some(Distinct::On(keys)) = &mut select.distinct {
            groups.append(keys);
        }
        for definition in take(&mut select.named_window) {
            if let NamedWindowExpr::WindowSpec(window) = definition.1 {
                windows.extend(keys_of(window));
            }
        }
        take_windows(&mut select.projection, &mut windows);
        select.qualify = Some(Expr::Tuple(vec![Expr::Tuple(groups), Expr::Tuple(windows)]));
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, query: &mut Query) -> ControlFlow<()> {
        let SetExpr::Select(select) = &mut *query.body else { return ControlFlow::Continue(()) };
        let Some(Expr::Tuple(late)) = &mut select.qualify else { return ControlFlow::Continue(()) };
        let [Expr::Tuple(groups), Expr::Tuple(windows)] = &mut late[..] else { return ControlFlow::Continue(()) };
        if let Some(OrderByKind::Expressions(keys)) = query.order_by.as_mut().map(|order| &mut order.kind) {
            take_windows(keys, windows);
            groups.splice(..0, take(keys).into_iter().map(|key| key.expr));
        }
        if let Some(LimitClause::LimitOffset { limit, offset, .. }) = &mut query.limit_clause {
            groups.extend(offset.take().map(|offset| offset.value).into_iter().chain(limit.take()));
        }
        groups.extend(query.fetch.take().and_then(|fetch| fetch.quantity));
        ControlFlow::Continue(())
    }
}
