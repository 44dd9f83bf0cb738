//! The order in which PostgreSQL reads the clauses of a query, which decides the type of a parameter that has several places.
//!
//! It is `FROM`, the select list, `WHERE`, `HAVING`, `ORDER BY`, `GROUP BY`, `DISTINCT ON`, and then the definitions of windows.
//! The `SET` of an `UPDATE` comes after its `WHERE`, and a `MERGE` has each condition just before its clause's values.
//! An aggregate has its arguments, `WITHIN GROUP`, `FILTER`, and then its `ORDER BY`.

use std::mem::take;
use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    Distinct, Expr, FunctionArgumentClause, FunctionArguments, GroupByExpr, NamedWindowExpr, OrderByKind, Query,
    Select, SelectItem, SetExpr, VisitorMut, WindowSpec, WindowType,
};

use crate::walk::{Tree, walk_expressions_mut, walk_mut};

/// A copy whose clauses after `FROM` a walk meets in that order. It is good for nothing else: what is read late is in `QUALIFY`,
/// and the frames of windows are left out.
/// If `is_update`, the select list stands for a `SET`.
pub fn rearranged(query: &Query, is_update: bool) -> Query {
    let mut query = query.clone();
    let _ = walk_mut(&mut query, &mut LateClauses);
    if is_update && let SetExpr::Select(select) = &mut *query.body {
        let values = take(&mut select.projection).into_iter().filter_map(|item| match item {
            SelectItem::UnnamedExpr(expr) | SelectItem::ExprWithAlias { expr, .. } => Some(expr),
            _ => None,
        });
        let values = Vec::from_iter(values);
        put_first(select, merge_clauses(&values).into_iter().chain(values));
    }
    query
}

/// The conditions and values of a `MERGE`, clause by clause. Its first output is a `CASE` of the conditions, which gives a clause's
/// number, and each value is `CASE WHEN that = number THEN value END`.
fn merge_clauses(outputs: &[Expr]) -> Vec<Expr> {
    let [Expr::Case { conditions: clauses, .. }, rest @ ..] = outputs else { return Vec::new() };
    let values = Vec::from_iter(rest.iter().filter_map(|output| {
        let Expr::Case { conditions, .. } = output else { return None };
        let [only] = &conditions[..] else { return None };
        let Expr::BinaryOp { left, right, .. } = &only.condition else { return None };
        matches!(**left, Expr::Case { .. }).then_some((&**right, &only.result))
    }));
    let mut read = Vec::new();
    for clause in clauses.iter().filter(|_| !values.is_empty()) {
        read.push(clause.condition.clone());
        read.extend(values.iter().filter(|(number, _)| **number == clause.result).map(|&(_, value)| value.clone()));
    }
    read
}

/// Puts these before the others that are read late.
fn put_first(select: &mut Select, late: impl Iterator<Item = Expr>) {
    select.qualify = Some(Expr::Tuple(late.chain(select.qualify.take()).collect()));
}

pub(crate) fn keys_of(window: WindowSpec) -> impl Iterator<Item = Expr> {
    window.order_by.into_iter().map(|key| key.expr).chain(window.partition_by)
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
        ControlFlow::Continue(())
    }

    fn post_visit_select(&mut self, select: &mut Select) -> ControlFlow<()> {
        let mut late = Vec::new();
        if let GroupByExpr::Expressions(keys, _) = &mut select.group_by {
            late.append(keys);
        }
        if let Some(Distinct::On(keys)) = &mut select.distinct {
            late.append(keys);
        }
        for definition in take(&mut select.named_window) {
            if let NamedWindowExpr::WindowSpec(window) = definition.1 {
                late.extend(keys_of(window));
            }
        }
        take_windows(&mut select.projection, &mut late);
        put_first(select, late.into_iter());
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, query: &mut Query) -> ControlFlow<()> {
        if let (SetExpr::Select(select), Some(order)) = (&mut *query.body, &mut query.order_by)
            && let OrderByKind::Expressions(keys) = &mut order.kind
        {
            let mut late = Vec::from_iter(select.qualify.take());
            take_windows(keys, &mut late);
            put_first(select, take(keys).into_iter().map(|key| key.expr).chain(late));
        }
        ControlFlow::Continue(())
    }
}
