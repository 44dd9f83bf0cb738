//! The columns of its own table in a [policy's](silt_core::catalog::PolicyCondition) condition, which are kept as numbers.

use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{self, Expr, Ident, SetExpr, VisitorMut};
use silt_core::catalog::POLICY_ROW;
use silt_core::{Error, Result};
use silt_sql::walk::walk_mut;

use super::syntax::{flow, outcome, quoted};

pub fn numbered_column(number: usize) -> Ident {
    quoted(format!("{POLICY_ROW} {number}"))
}

pub fn column_number(expr: &Expr) -> Option<usize> {
    let Expr::Identifier(name) = expr else { return None };
    name.value.strip_prefix(POLICY_ROW)?.trim_start().parse().ok()
}

/// Takes the condition out of the query in which it is kept.
pub fn condition_of(query: ast::Query) -> Result<Expr> {
    let condition = if let SetExpr::Select(select) = *query.body { select.selection } else { None };
    condition.ok_or_else(|| Error::corrupt("a policy has no condition"))
}

/// Calls `change` on each part of a condition, the innermost first, and says whether that is inside a subquery.
pub fn for_each_part(condition: &mut Expr, change: impl FnMut(&mut Expr, bool) -> Result<()>) -> Result<()> {
    struct ConditionParts<F> {
        change: F,
        depth: usize,
    }
    impl<F: FnMut(&mut Expr, bool) -> Result<()>> VisitorMut for ConditionParts<F> {
        type Break = Error;

        fn pre_visit_query(&mut self, _: &mut ast::Query) -> ControlFlow<Error> {
            self.depth += 1;
            ControlFlow::Continue(())
        }

        fn post_visit_query(&mut self, _: &mut ast::Query) -> ControlFlow<Error> {
            self.depth -= 1;
            ControlFlow::Continue(())
        }

        fn post_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<Error> {
            flow((self.change)(expr, self.depth > 0))
        }
    }
    outcome(walk_mut(condition, &mut ConditionParts { change, depth: 0 }))
}
