//! Optimiser rules of our own. Each replaces one operator by others that give the same rows for less.
//!
//! | module | rewrites |
//! |---|---|
//! | [`bitmaps`] | `count(DISTINCT integer)`, as the bits of a bitmap |
//! | [`branches`] | Distinct counts of several values, or one beside other aggregates, as a scan for each |
//! | [`finest_set`] | `ROLLUP` and `CUBE`, as totals of the groups of their finest set |
//! | [`first_rows`] | A sorted `DISTINCT ON`, as the rows that a window numbers first |
//! | [`outer_joins`] | An outer join whose rows of nulls a later join drops, as an inner join |
//!
//! `SET silt.rewrites = off` gives the plans that they are tested against.

mod bitmaps;
mod branches;
mod finest_set;
mod first_rows;
mod outer_joins;
mod results;

use datafusion::common::tree_node::Transformed;
use datafusion::common::{Result, extensions_options};
use datafusion::config::ConfigExtension;
use datafusion::logical_expr::{Distinct, Expr, LogicalPlan};
use datafusion::optimizer::{ApplyOrder, OptimizerConfig, OptimizerRule};

extensions_options! {
    /// Carries the session's `silt.rewrites` to the rule, which sees only DataFusion's options.
    pub struct RewriteOptions {
        /// Whether the rule is to change nothing.
        pub is_off: bool, default = false
    }
}

impl ConfigExtension for RewriteOptions {
    const PREFIX: &'static str = "rewrites";
}

fn is_on(config: &dyn OptimizerConfig) -> bool {
    config.options().extensions.get::<RewriteOptions>().is_none_or(|options| !options.is_off)
}

/// What takes the place of a `DISTINCT`, if it is not left to DataFusion's rule.
pub(super) fn distinct(node: &LogicalPlan, config: &dyn OptimizerConfig) -> Result<Option<LogicalPlan>> {
    match node {
        LogicalPlan::Distinct(Distinct::On(on)) if is_on(config) => first_rows::by_window(on),
        _ => Ok(None),
    }
}

/// It must run before DataFusion's own rule for distinct aggregates.
#[derive(Debug)]
pub struct RewriteRule;

impl OptimizerRule for RewriteRule {
    fn name(&self) -> &str {
        "rewrites"
    }

    fn apply_order(&self) -> Option<ApplyOrder> {
        Some(ApplyOrder::TopDown)
    }

    fn rewrite(&self, node: LogicalPlan, config: &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>> {
        let rewritten = match (&node, config.function_registry()) {
            (LogicalPlan::Join(join), _) if is_on(config) => outer_joins::below(join),
            (LogicalPlan::Aggregate(totals), Some(functions)) if is_on(config) => {
                if totals.group_expr.iter().any(|key| matches!(key.clone().unalias(), Expr::GroupingSet(_))) {
                    finest_set::grouped_first(totals)?
                } else if let Some(by_bitmaps) = bitmaps::by_bitmaps(totals, functions)? {
                    Some(by_bitmaps)
                } else {
                    branches::by_branches(totals, functions)?
                }
            }
            _ => None,
        };
        Ok(rewritten.map_or(Transformed::no(node), Transformed::yes))
    }
}
