//! `RETURNING` and `ON CONFLICT` are queries of their own, so each computes its statement's `WITH` again. They must not read
//! one that would then have other rows.

use std::collections::BTreeSet;
use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{self, Distinct, Expr, Visitor};
use silt_core::{Error, Result};
use silt_sql::walk::{Tree, walk, walk_expressions, walk_relations};

use crate::values::syntax;

/// Fails if `clause` reads a `WITH` query that `varies`, or one that reads such a query.
pub(super) fn refuse_varying(
    with: Option<&ast::With>,
    clause: &impl Tree,
    varies: fn(&ast::Query) -> bool,
) -> Result<()> {
    let Some(with) = with else { return Ok(()) };
    let mut read = bare_names_in(clause);
    for table in with.cte_tables.iter().rev() {
        let name = syntax::name(&table.alias.name);
        if read.contains(&name) {
            if varies(&table.query) {
                let message = format!("\"{name}\" need not give the same rows twice, so it cannot be read here");
                return Err(Error::unsupported(message).with_hint("Put its rows in a temporary table first."));
            }
            read.extend(bare_names_in(&table.query));
        }
    }
    Ok(())
}

pub(super) fn is_random(query: &ast::Query) -> bool {
    let found = walk_expressions(query, |expr| match expr {
        Expr::Function(_) if syntax::calls_any(expr, &["random", "gen_random_uuid"]) => ControlFlow::Break(()),
        _ => ControlFlow::Continue(()),
    });
    found.is_break()
}

/// Whether it has a limit, a `DISTINCT ON` or a window, each of which may break a tie in either way.
pub(super) fn breaks_ties(query: &ast::Query) -> bool {
    struct TieBreakFinder;
    impl Visitor for TieBreakFinder {
        type Break = ();

        fn pre_visit_query(&mut self, query: &ast::Query) -> ControlFlow<()> {
            stop_if(query.limit_clause.is_some() || query.fetch.is_some())
        }

        fn pre_visit_select(&mut self, select: &ast::Select) -> ControlFlow<()> {
            stop_if(matches!(select.distinct, Some(Distinct::On(_))))
        }

        fn pre_visit_expr(&mut self, expr: &Expr) -> ControlFlow<()> {
            stop_if(matches!(expr, Expr::Function(call) if call.over.is_some()))
        }
    }
    walk(query, &mut TieBreakFinder).is_break()
}

fn stop_if(is_found: bool) -> ControlFlow<()> {
    if is_found { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
}

fn bare_names_in(text: &impl Tree) -> BTreeSet<String> {
    let mut names = BTreeSet::new();
    let _ = walk_relations(text, |name| {
        names.extend(syntax::parts(name).pop().filter(|_| name.0.len() == 1));
        ControlFlow::<()>::Continue(())
    });
    names
}
