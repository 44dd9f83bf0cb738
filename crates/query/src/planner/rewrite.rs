//! Changing a plan's expressions while its columns keep their names.

use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::{Expr, LogicalPlan};

/// Applies `change` to every expression of one node, innermost first.
pub(crate) fn each_expr(
    node: LogicalPlan,
    mut change: impl FnMut(Expr) -> Result<Expr>,
) -> Result<Transformed<LogicalPlan>> {
    let names = NamePreserver::new(&node);
    let mut rewrite = |root: Expr| {
        let name = names.save(&root);
        let changed = root.transform_up(|expr| change(expr).map(Transformed::yes))?;
        Ok(changed.update_data(|expr| name.restore(expr)))
    };
    node.map_expressions(|root| match root {
        // Each of its members is a column.
        Expr::GroupingSet(_) => root.map_children(&mut rewrite),
        _ => rewrite(root),
    })
}
