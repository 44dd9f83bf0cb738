//! DataFusion's optimiser, kept away from what its rules get wrong.
//!
//! | rule | takes | for |
//! |---|---|---|
//! | simplifying | `a IN (1, b) AND a IN (2, 3)` | false, as if lists were sets of distinct values and `a` never null |
//! | pushing filters down | a constant filter above a total | one below it, which leaves the total's row |
//! | | `1 / a.k > 0` above `a.k = b.k` | a filter of `b` too, which may divide by a zero that `a` lacks |
//! | the same, in the physical plan | `a.x OR b.x` above an outer join | `a.x OR a.x`: it finds columns by name |

use std::sync::Arc;

use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::logical_expr::utils::{conjunction, split_conjunction};
use datafusion::logical_expr::{BinaryExpr, Expr, Filter, LogicalPlan, Operator};
use datafusion::optimizer::{ApplyOrder, Optimizer, OptimizerConfig, OptimizerRule};
use datafusion::physical_optimizer::PhysicalOptimizerRule;
use datafusion::physical_optimizer::optimizer::PhysicalOptimizer;
use itertools::Itertools;

use super::rewrite::each_expr;

/// An alias that keeps the simplifier from seeing that two lists are side by side.
const SCREEN: &str = "__screen";

type Rule = Arc<dyn OptimizerRule + Send + Sync>;
type Rewrite = fn(&Rule, LogicalPlan, &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>>;

pub(crate) fn rules() -> Vec<Rule> {
    let guard = |rule: Rule| -> Rule {
        match rule.name() {
            "simplify_expressions" => Arc::new(Guarded(rule, simplify)),
            "push_down_filter" => Arc::new(Guarded(rule, push_down_filter)),
            _ => rule,
        }
    };
    Optimizer::new().rules.into_iter().map(guard).collect()
}

/// Filters have been pushed down already, by the rule that knows which table a column is from.
pub(crate) fn physical_rules() -> Vec<Arc<dyn PhysicalOptimizerRule + Send + Sync>> {
    PhysicalOptimizer::new().rules.into_iter().filter(|rule| !rule.name().starts_with("FilterPushdown")).collect()
}

#[derive(Debug)]
struct Guarded(Rule, Rewrite);

impl OptimizerRule for Guarded {
    fn name(&self) -> &str {
        self.0.name()
    }

    fn apply_order(&self) -> Option<ApplyOrder> {
        self.0.apply_order()
    }

    fn rewrite(&self, node: LogicalPlan, config: &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>> {
        self.1(&self.0, node, config)
    }
}

fn push_down_filter(rule: &Rule, node: LogicalPlan, config: &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>> {
    let mut below = &node;
    while let LogicalPlan::Filter(filter) = below {
        below = &filter.input;
    }
    match below {
        LogicalPlan::Aggregate(totals) if matches!(totals.group_expr[..], [] | [Expr::GroupingSet(_), ..]) => {
            Ok(Transformed::no(node))
        }
        LogicalPlan::Join(join) if let LogicalPlan::Filter(filter) = &node => {
            let keys: Vec<_> =
                join.on.iter().flat_map(|(left, right)| [left, right]).filter_map(Expr::try_as_col).collect();
            let (held, pushed): (Vec<_>, Vec<_>) =
                split_conjunction(&filter.predicate).into_iter().cloned().partition(|condition| {
                    divides(condition) && condition.column_refs().iter().any(|column| keys.contains(column))
                });
            match (conjunction(held), conjunction(pushed)) {
                (None, _) => rule.rewrite(node, config),
                (_, None) => Ok(Transformed::no(node)),
                (Some(held), Some(pushed)) => {
                    let below =
                        rule.rewrite(LogicalPlan::Filter(Filter::try_new(pushed, filter.input.clone())?), config)?;
                    Ok(Transformed::yes(LogicalPlan::Filter(Filter::try_new(held, below.data.into())?)))
                }
            }
        }
        _ => rule.rewrite(node, config),
    }
}

/// Whether it divides by a column.
fn divides(condition: &Expr) -> bool {
    let found = condition.exists(|expr| {
        Ok(match expr {
            Expr::BinaryExpr(BinaryExpr { op: Operator::Divide | Operator::Modulo, right, .. }) => {
                right.any_column_refs()
            }
            Expr::ScalarFunction(call) => {
                call.name().ends_with("_div") && call.args.last().is_some_and(Expr::any_column_refs)
            }
            _ => false,
        })
    });
    found.unwrap_or(true)
}

fn simplify(rule: &Rule, node: LogicalPlan, config: &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>> {
    let mut is_at_risk = false;
    node.apply_expressions(|root| {
        is_at_risk |= lists_a_subject_twice(root)?;
        Ok(TreeNodeRecursion::Continue)
    })?;
    if !is_at_risk {
        return rule.rewrite(node, config);
    }
    let screened = each_expr(node, |expr| match expr {
        Expr::InList(_) => Ok(expr.alias(SCREEN)),
        // It makes a list of `a = 1 OR a = 2`.
        Expr::BinaryExpr(BinaryExpr { op: Operator::And, .. }) | Expr::Not(_) => Ok(expr
            .map_children(|operand| match operand {
                Expr::BinaryExpr(BinaryExpr { op: Operator::Or, .. }) => Ok(Transformed::yes(operand.alias(SCREEN))),
                _ => Ok(Transformed::no(operand)),
            })?
            .data),
        _ => Ok(expr),
    })?;
    each_expr(rule.rewrite(screened.data, config)?.data, |expr| match expr {
        Expr::Alias(alias) if alias.name == SCREEN => Ok(*alias.expr),
        _ => Ok(expr),
    })
}

fn lists_a_subject_twice(root: &Expr) -> Result<bool> {
    let mut subjects = Vec::new();
    root.apply(|expr| {
        match expr {
            Expr::InList(within) => subjects.extend(within.expr.column_refs()),
            Expr::BinaryExpr(BinaryExpr { op: Operator::Or, right, .. })
                if matches!(**right, Expr::BinaryExpr(BinaryExpr { op: Operator::Eq, .. })) =>
            {
                subjects.extend(right.column_refs());
            }
            _ => {}
        }
        Ok(TreeNodeRecursion::Continue)
    })?;
    Ok(!subjects.into_iter().all_unique())
}
