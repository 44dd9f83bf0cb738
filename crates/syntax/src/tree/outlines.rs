//! Expressions without the details in which two spellings of one value may differ.

use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{Expr, Query, VisitorMut};
use silt_sql::walk::{walk_expressions_mut, walk_mut};

use super::syntax::{null, take};

/// `sum(t.a)` and `sum((a))` may be one call. If they are two, then their names differ. A subquery keeps its tables.
pub fn shape_of(mut call: Expr) -> Expr {
    struct Unqualifier {
        depth: usize,
    }
    impl VisitorMut for Unqualifier {
        type Break = ();

        fn pre_visit_query(&mut self, _: &mut Query) -> ControlFlow<()> {
            self.depth += 1;
            ControlFlow::Continue(())
        }

        fn post_visit_query(&mut self, _: &mut Query) -> ControlFlow<()> {
            self.depth -= 1;
            ControlFlow::Continue(())
        }

        fn post_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<()> {
            if let Expr::CompoundIdentifier(path) = expr
                && let Some(column) = path.pop_if(|_| self.depth == 0)
            {
                *expr = Expr::Identifier(column);
            } else if let Expr::Nested(inner) = expr {
                *expr = take(inner);
            }
            ControlFlow::Continue(())
        }
    }
    let _ = walk_mut(&mut call, &mut Unqualifier { depth: 0 });
    call
}

/// The text of a call, less all that DataFusion may leave out of its name.
pub fn outline(mut call: Expr) -> String {
    let _ = walk_expressions_mut(&mut call, |expr| {
        match expr {
            Expr::Subquery(_) | Expr::Exists { .. } => *expr = null(),
            Expr::TypedString(typed) => *expr = Expr::Value(typed.value.clone()),
            Expr::Cast { expr: inner, .. } | Expr::InSubquery { expr: inner, .. } => {
                *expr = take(inner);
            }
            _ => {}
        }
        ControlFlow::<()>::Continue(())
    });
    call.to_string()
}
