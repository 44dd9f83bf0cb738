//! Keeps the order of a sorted subquery in `FROM`, when the query around it has subqueries of its own.
//!
//! A subquery in a select list or a condition becomes a join, which shuffles the rows. SQL allows that, but PostgreSQL keeps
//! their order, and queries rely on it. So they are sorted again where their order shows: in the result, and below a limit.

use datafusion::common::Result;
use datafusion::common::tree_node::Transformed;
use datafusion::logical_expr::{Expr, Limit, LogicalPlan, LogicalPlanBuilder, Sort};
use silt_sql::plan_walk::{Walk, WalkPlan};

use super::decorrelation::is_correlated;
use super::workarounds::ordering::{by_key_columns, with_sort_keys};

pub(super) fn keep(plan: LogicalPlan) -> Result<LogicalPlan> {
    let limited = plan.transform_up_throughout(|node| match node {
        LogicalPlan::Limit(limit) if is_shuffled(&limit.input, false) => limited_in_order(limit).map(Transformed::yes),
        other => Ok(Transformed::no(other)),
    })?;
    sorted_again(limited.data)
}

/// The limit goes below a select list, whose subqueries are then computed only for the rows that it keeps.
fn limited_in_order(limit: Limit) -> Result<LogicalPlan> {
    let over = |input| Limit { input, ..limit.clone() };
    Ok(match LogicalPlan::clone(&limit.input) {
        LogicalPlan::Projection(mut items) => {
            items.input = limited_in_order(over(items.input))?.into();
            LogicalPlan::Projection(items)
        }
        rows => LogicalPlan::Limit(over(sorted_again(rows)?.into())),
    })
}

fn sorted_again(plan: LogicalPlan) -> Result<LogicalPlan> {
    if is_shuffled(&plan, false)
        && let Some((wider, order)) = with_sort_keys(&plan)?
    {
        let (expr, input) = (by_key_columns(&wider, &order)?, wider.into());
        let sorted = LogicalPlan::Sort(Sort { expr, input, fetch: None });
        return LogicalPlanBuilder::from(sorted).project(plan.schema().columns())?.build();
    }
    Ok(plan)
}

/// Whether its rows come from a sort, whose keys can be computed again, and then meet a subquery. They may have `met` one above.
fn is_shuffled(plan: &LogicalPlan, met: bool) -> bool {
    let is_joined = |expr: &Expr| {
        Ok(match expr {
            Expr::ScalarSubquery(query) => is_correlated(&query.subquery),
            _ => matches!(expr, Expr::Exists(_) | Expr::InSubquery(_) | Expr::SetComparison(_)),
        })
    };
    let joins = |root: &Expr| root.exists(is_joined).unwrap_or(false);
    match plan {
        LogicalPlan::Sort(sort) => met && !sort.expr.iter().any(|key| key.expr.is_volatile() || joins(&key.expr)),
        LogicalPlan::Projection(items) => is_shuffled(&items.input, met || items.expr.iter().any(joins)),
        LogicalPlan::Filter(filter) => is_shuffled(&filter.input, met || joins(&filter.predicate)),
        LogicalPlan::SubqueryAlias(_) | LogicalPlan::Limit(_) => is_shuffled(plan.inputs()[0], met),
        _ => false,
    }
}
