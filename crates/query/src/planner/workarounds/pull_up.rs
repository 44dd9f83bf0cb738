//! Refuses the correlated subqueries that DataFusion would turn into the wrong join.
//!
//! DataFusion pulls a condition that mentions the outer row up to the top of the subquery, and joins on it there. It
//! does so even past a node whose result depends on which rows the condition has removed:
//!
//! ```text
//! LATERAL (SELECT rank() OVER (ORDER BY id) FROM b WHERE b.k = a.k)      ranks all of b, and then filters
//! ```
//!
//! `subqueries.slt` has a query for each such node, with the answer to expect once its refusal can go.

use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::common::{Result, not_impl_err};
use datafusion::logical_expr::utils::split_conjunction;
use datafusion::logical_expr::{BinaryExpr, Expr, JoinType, LogicalPlan, Operator};

/// Checks one node of a plan.
pub(crate) fn check(node: &LogicalPlan) -> Result<()> {
    let is_correlated = |input| has_outer_condition(input, |_| true);
    let obstacle = match node {
        LogicalPlan::Window(window) if is_correlated(&window.input)? => "a window function",
        LogicalPlan::Aggregate(totals)
            if matches!(totals.group_expr[..], [Expr::GroupingSet(_)]) && is_correlated(&totals.input)? =>
        {
            "grouping sets"
        }
        LogicalPlan::Join(join) => {
            let left_is_optional = matches!(join.join_type, JoinType::Right | JoinType::Full);
            let right_is_optional = !matches!(join.join_type, JoinType::Inner | JoinType::Right);
            if (left_is_optional && is_correlated(&join.left)?) || (right_is_optional && is_correlated(&join.right)?) {
                "an outer join or a set operation"
            } else if lateral_groups_too_finely(&join.right)? {
                "DISTINCT or GROUP BY, except by equality with a column"
            } else {
                return Ok(());
            }
        }
        _ => return Ok(()),
    };
    not_impl_err!("a subquery cannot be matched to its outer row below {obstacle}")
}

/// The columns of a condition that is pulled past a grouping become keys of it. That splits no group only if the
/// condition fixes their values.
fn lateral_groups_too_finely(side: &LogicalPlan) -> Result<bool> {
    let is_column = |expr: &Expr| matches!(expr, Expr::Column(_));
    let fixes_its_columns = |condition: &Expr| match condition {
        Expr::BinaryExpr(BinaryExpr { left, op: Operator::Eq, right }) => {
            [(left, right), (right, left)].iter().any(|(inner, outer)| is_column(inner) && !outer.any_column_refs())
        }
        _ => false,
    };
    let splits_groups = |condition: &Expr| condition.any_column_refs() && !fixes_its_columns(condition);
    match side {
        LogicalPlan::SubqueryAlias(alias) => lateral_groups_too_finely(&alias.input),
        LogicalPlan::Subquery(lateral) => lateral.subquery.exists(|node| match node {
            LogicalPlan::Distinct(_) => has_outer_condition(node, splits_groups),
            LogicalPlan::Aggregate(totals) if !totals.group_expr.is_empty() => has_outer_condition(node, splits_groups),
            _ => Ok(false),
        }),
        _ => Ok(false),
    }
}

/// Whether a filter in `plan` has a condition that mentions the outer row and passes `test`. A `LATERAL` subquery
/// inside the plan does not count, because its outer row is inside the plan too.
fn has_outer_condition(plan: &LogicalPlan, test: impl Fn(&Expr) -> bool) -> Result<bool> {
    let search = plan.apply(|node| {
        let is_wanted = |condition: &Expr| condition.contains_outer() && test(condition);
        Ok(match node {
            LogicalPlan::Subquery(_) => TreeNodeRecursion::Jump,
            LogicalPlan::Filter(filter) if split_conjunction(&filter.predicate).into_iter().any(is_wanted) => {
                TreeNodeRecursion::Stop
            }
            _ => TreeNodeRecursion::Continue,
        })
    })?;
    Ok(search == TreeNodeRecursion::Stop)
}
