//! Changing a plan's expressions while its columns keep their names.

use datafusion::common::Result;
use datafusion::common::tree_node::Transformed;
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::{Expr, LogicalPlan};
use silt_host::memory::stop_point;
use silt_sql::plan_walk::{Walk, WalkPlan};

/// Applies `change` to every expression of one node, innermost first.
pub(crate) fn each_expr(
    node: LogicalPlan,
    mut change: impl FnMut(Expr) -> Result<Expr>,
) -> Result<Transformed<LogicalPlan>> {
    each_root(node, |root| {
        let changed = root.transform_up(|expr| {
            stop_point();
            change(expr).map(Transformed::yes)
        });
        Ok(changed?.data)
    })
}

/// Applies `change` to each of a node's expressions as a whole.
pub(crate) fn each_root(
    node: LogicalPlan,
    mut change: impl FnMut(Expr) -> Result<Expr>,
) -> Result<Transformed<LogicalPlan>> {
    let names = NamePreserver::new(&node);
    let mut rewrite = |root: Expr| {
        stop_point();
        let name = names.save(&root);
        Ok(Transformed::yes(name.restore(change(root)?)))
    };
    node.map_exprs(|root| match root {
        // Each member of a grouping set is a column of the result, so each must keep its own name.
        Expr::GroupingSet(_) => root.map_children(&mut rewrite),
        _ => rewrite(root),
    })
}
