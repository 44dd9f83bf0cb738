//! Optimiser rules of our own. Each replaces one operator by others that give the same rows for less.
//!
//! | module | rewrites |
//! |---|---|
//! | [`bare_calls`] | `count(DISTINCT text)` with a function in it or beside it, as a grouping by that text |
//! | [`bitmaps`] | `count(DISTINCT integer)`, as the bits of a bitmap |
//! | [`branches`] | Distinct counts of several values, or one beside other aggregates, as a scan for each |
//! | [`finest_set`] | `ROLLUP` and `CUBE`, as totals of the groups of their finest set |
//! | [`listed_rows`] | A long `IN` list of rows, as a join |
//! | [`outer_joins`] | An outer join whose rows of nulls a later join drops, as an inner join |
//! | [`quotients`] | A filter's comparison of a quotient, as one of floats wherever those decide it; a sum of quotients, as one step |
//!
//! `SET silt.rewrites = off` gives the plans that they are tested against.

mod bare_calls;
mod bitmaps;
mod branches;
mod finest_set;
mod listed_rows;
mod outer_joins;
mod quotients;
mod results;

use datafusion::common::tree_node::Transformed;
use datafusion::common::{Result, extensions_options};
use datafusion::config::ConfigExtension;
use datafusion::logical_expr::{Expr, LogicalPlan};
use datafusion::optimizer::{ApplyOrder, OptimizerConfig, OptimizerRule};

pub use self::quotients::absorb_divisions;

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

pub(super) fn are_on(config: &dyn OptimizerConfig) -> bool {
    config.options().extensions.get::<RewriteOptions>().is_none_or(|options| !options.is_off)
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
        let is_on = || are_on(config);
        let rewritten = match (&node, config.function_registry()) {
            (LogicalPlan::Filter(filter), _) if is_on() => listed_rows::as_join(filter)?,
            (LogicalPlan::Join(join), _) if is_on() => outer_joins::below(join),
            (LogicalPlan::Aggregate(totals), Some(functions)) if is_on() => {
                if totals.group_expr.iter().any(|key| matches!(key.clone().unalias(), Expr::GroupingSet(_))) {
                    finest_set::grouped_first(totals)?
                } else if let Some(by_bitmaps) = bitmaps::by_bitmaps(totals, functions)? {
                    Some(by_bitmaps)
                } else if let Some(by_branches) = branches::by_branches(totals, functions)? {
                    Some(by_branches)
                } else {
                    bare_calls::without_aliases(totals)?
                }
            }
            _ => None,
        };
        Ok(rewritten.map_or(Transformed::no(node), Transformed::yes))
    }
}
