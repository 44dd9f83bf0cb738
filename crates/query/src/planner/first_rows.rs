//! `DISTINCT ON (player) … ORDER BY player, at DESC`, as the rows whose `row_number` is one.
//!
//! DataFusion would find the first value of each column apart, comparing the order each time. A window is given only each group's leaders.

use datafusion::common::Result;
use datafusion::common::tree_node::Transformed;
use datafusion::logical_expr::{Distinct, DistinctOn, LogicalPlan};
use datafusion::optimizer::{ApplyOrder, OptimizerConfig, OptimizerRule};
use silt_sql::plan_walk::Walk;

use super::decorrelation::distinct_on_as_window;
use super::rewrites;

/// It must run before DataFusion's own rule for `DISTINCT`. `SET silt.rewrites = off` turns it off too.
#[derive(Debug)]
pub(super) struct FirstRowsRule;

impl OptimizerRule for FirstRowsRule {
    fn name(&self) -> &str {
        "first_rows"
    }

    fn apply_order(&self) -> Option<ApplyOrder> {
        Some(ApplyOrder::TopDown)
    }

    fn rewrite(&self, node: LogicalPlan, config: &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>> {
        match node {
            LogicalPlan::Distinct(Distinct::On(on)) if rewrites::are_on(config) && is_worth_it(&on)? => {
                distinct_on_as_window(on).map(Transformed::yes)
            }
            _ => Ok(Transformed::no(node)),
        }
    }
}

fn is_worth_it(on: &DistinctOn) -> Result<bool> {
    let Some(order) = on.sort_expr.as_ref().filter(|order| order.len() > on.on_expr.len()) else { return Ok(false) };
    // A key would be computed twice. And of rows that tie, a query may rely on getting the first of a sorted subquery.
    let is_volatile = order.iter().map(|key| &key.expr).chain(&on.select_expr).any(|value| value.is_volatile());
    let has_order = on.input.exists(|node| Ok(matches!(node, LogicalPlan::Sort(_))))?;
    let has_table = on.input.exists(|node| Ok(matches!(node, LogicalPlan::TableScan(_))))?;
    Ok(has_table && !is_volatile && !has_order)
}
