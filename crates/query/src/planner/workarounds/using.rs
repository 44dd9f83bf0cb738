//! `JOIN … USING` and `NATURAL JOIN`, rewritten as `ON`.
//!
//! `a JOIN b USING (k)` has one merged column `k`: that of the side whose rows are all kept, or the first that is not
//! null in a full join. DataFusion has no such column. It calls `k` ambiguous in `WHERE`, and elsewhere picks a side
//! with no regard to the kind of join, which shows nulls for keys. So here every bare `k`, and every `*`, is spelled
//! out:
//!
//! ```text
//! SELECT *                     FROM a FULL JOIN b USING (k)        WHERE k > 3
//! SELECT coalesce(a.k, b.k), … FROM a FULL JOIN b ON a.k = b.k     WHERE coalesce(a.k, b.k) > 3
//! ```
//!
//! The tests of `USING` in `joins.slt` show when this can go.

use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    Expr, OrderByKind, Query, Select, SelectItem, SetExpr, TableFactor, TableWithJoins, VisitorMut,
};
use silt_core::{Error, Result};
use silt_sql::walk::{walk_expressions_mut, walk_mut};

use crate::planner::tree::columns::{NameLookup, Visible, VisibleColumns, merging};
use crate::planner::tree::syntax::{flow, name_of, outcome, quoted};

pub(crate) fn spell_out(query: &mut Query, relations: &dyn NameLookup) -> Result<()> {
    if walk_mut(query, &mut FindsUsing).is_continue() {
        return Ok(());
    }
    outcome(walk_mut(query, &mut UsingRewriter { columns: VisibleColumns::new(relations), scopes: Vec::new() }))
}

struct FindsUsing;

impl VisitorMut for FindsUsing {
    type Break = ();

    fn pre_visit_select(&mut self, select: &mut Select) -> ControlFlow<()> {
        fn merges(from: &mut TableWithJoins) -> bool {
            let nested = |factor: &mut TableFactor| matches!(factor, TableFactor::NestedJoin { .. });
            nested(&mut from.relation)
                || from
                    .joins
                    .iter_mut()
                    .any(|join| nested(&mut join.relation) || merging(&mut join.join_operator).is_some())
        }
        if select.from.iter_mut().any(merges) { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
    }
}

struct UsingRewriter<'a> {
    columns: VisibleColumns<'a>,
    /// The columns of each enclosing `SELECT`, innermost last.
    scopes: Vec<Vec<Visible>>,
}

impl VisitorMut for UsingRewriter<'_> {
    type Break = Error;

    fn pre_visit_query(&mut self, query: &mut Query) -> ControlFlow<Error> {
        flow(self.columns.enter(query).and_then(|()| self.spell_order(query)))
    }

    fn post_visit_query(&mut self, _: &mut Query) -> ControlFlow<Error> {
        self.columns.leave();
        ControlFlow::Continue(())
    }

    fn pre_visit_select(&mut self, select: &mut Select) -> ControlFlow<Error> {
        flow(self.columns.of_from(&mut select.from).map(|columns| {
            if columns.iter().any(|column| column.is_merged) {
                spell_items(&mut select.projection, &columns);
            }
            self.scopes.push(columns);
        }))
    }

    fn post_visit_select(&mut self, _: &mut Select) -> ControlFlow<Error> {
        self.scopes.pop();
        ControlFlow::Continue(())
    }

    fn post_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<Error> {
        let Expr::Identifier(ident) = expr else { return ControlFlow::Continue(()) };
        let name = name_of(ident);
        let scope = self.scopes.iter().rev().find(|scope| scope.iter().any(|column| column.name == name));
        if let Some(merged) = scope.and_then(|scope| merged(scope, &name)) {
            *expr = merged;
        }
        ControlFlow::Continue(())
    }
}

impl UsingRewriter<'_> {
    /// `ORDER BY` lies outside its `SELECT` in the tree, and a bare name in it means a result column first.
    fn spell_order(&mut self, query: &mut Query) -> Result<()> {
        let (SetExpr::Select(select), Some(order)) = (&*query.body, &mut query.order_by) else { return Ok(()) };
        let OrderByKind::Expressions(keys) = &mut order.kind else { return Ok(()) };
        let (results, columns) = (self.columns.of_select(select)?, self.columns.of_from(&mut select.from.clone())?);
        outcome(walk_expressions_mut(keys, |expr| {
            if let Expr::Identifier(ident) = expr
                && !results.contains(&name_of(ident))
                && let Some(merged) = merged(&columns, &name_of(ident))
            {
                *expr = merged;
            }
            ControlFlow::Continue(())
        }))
    }
}

/// What a name means, if it means a merged column and nothing else.
fn merged(columns: &[Visible], name: &str) -> Option<Expr> {
    let mut named = columns.iter().filter(|column| column.name == name);
    named.next().filter(|column| column.is_merged && named.next().is_none()).map(|column| column.expr.clone())
}

fn spell_items(items: &mut Vec<SelectItem>, columns: &[Visible]) {
    let item = |expr: Expr, name: &str| match expr {
        Expr::Function(_) => SelectItem::ExprWithAlias { expr, alias: quoted(name) },
        _ => SelectItem::UnnamedExpr(expr),
    };
    for old in std::mem::take(items) {
        match &old {
            SelectItem::Wildcard(_) => {
                items.extend(columns.iter().map(|column| item(column.expr.clone(), &column.name)))
            }
            SelectItem::UnnamedExpr(Expr::Identifier(ident)) if let Some(expr) = merged(columns, &name_of(ident)) => {
                items.push(item(expr, &name_of(ident)));
            }
            _ => items.push(old),
        }
    }
}
