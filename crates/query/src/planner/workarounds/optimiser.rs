//! DataFusion's optimiser, kept away from what its rules get wrong.
//!
//! | rule | takes | for |
//! |---|---|---|
//! | simplifying | `a IN (1, b) AND a IN (2, 3)` | false, as if lists were sets of distinct values and `a` never null |
//! | pushing filters down | a constant filter above a total | one below it, which leaves the total's row |
//! | | `1 / a.k > 0` above `a.k = b.k` | a filter of `b` too, which may divide by a zero that `a` lacks |
//! | | `1 = a AND a = 1` | a contradiction |
//! | | `f >= 0` beside `f > '-0'` | the tighter bound |
//! | reordering joins | `=` beside a join on `IS NOT DISTINCT FROM` | the same kind of equality |
//! | | the key of `ON a.x + b.x = c.x` | unwanted, if no join of the new order has it for a key |
//! | propagating emptiness | some `ROLLUP`s of no rows | empty, though they have a total |
//!
//! The queries in `random_finds.slt` show when each of these can go.

use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{NullEquality, Result, ScalarValue};
use datafusion::logical_expr::utils::{conjunction, split_conjunction};
use datafusion::logical_expr::{
    Aggregate, BinaryExpr, Expr, ExprSchemable, Filter, LogicalPlan, Operator, binary_expr, lit, when,
};
use datafusion::optimizer::{ApplyOrder, Optimizer, OptimizerConfig, OptimizerRule};
use itertools::Itertools;

use super::correlated_casts::ComputeCorrelatedCasts;
use super::union_nulls::RefreshUnionNulls;
use crate::planner::rewrite::each_expr;
use crate::planner::rewrites::RewriteRule;

/// An alias that keeps the simplifier from seeing that two lists are side by side.
const SCREEN: &str = "__screen";

type Rule = Arc<dyn OptimizerRule + Send + Sync>;
type RuleWrapper = fn(&Rule, LogicalPlan, &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>>;

pub(crate) fn rules() -> Vec<Rule> {
    let wrap = |rule: Rule| -> Rule {
        match rule.name() {
            "simplify_expressions" => Arc::new(WrappedRule(rule, simplify)),
            "push_down_filter" => Arc::new(WrappedRule(rule, push_down_filter)),
            "extract_equijoin_predicate" => Arc::new(WrappedRule(rule, extract_join_keys)),
            "eliminate_cross_join" => Arc::new(WrappedRule(rule, reorder_joins)),
            "propagate_empty_relation" => Arc::new(WrappedRule(rule, propagate_emptiness)),
            "single_distinct_aggregation_to_group_by" => Arc::new(WrappedRule(rule, count_distinct)),
            _ => rule,
        }
    };
    let mut rules = Vec::from_iter(Optimizer::new().rules.into_iter().map(wrap));
    let decorrelation = rules.iter().position(|rule| rule.name() == "decorrelate_predicate_subquery");
    rules.insert(decorrelation.expect("DataFusion has this rule"), Arc::new(ComputeCorrelatedCasts));
    let distinct = rules.iter().position(|rule| rule.name() == "single_distinct_aggregation_to_group_by");
    rules.insert(distinct.expect("DataFusion has this rule"), Arc::new(RewriteRule));
    rules.push(Arc::new(RefreshUnionNulls));
    rules
}

#[derive(Debug)]
struct WrappedRule(Rule, RuleWrapper);

impl OptimizerRule for WrappedRule {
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
    let node = columns_first(node)?;
    let mut below = &node;
    while let LogicalPlan::Filter(filter) = below {
        below = &filter.input;
    }
    match below {
        LogicalPlan::Aggregate(totals) if totals.group_expr.is_empty() || has_sets(totals) => Ok(Transformed::no(node)),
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

/// Turns `1 < a` into `a > 1`, and `-0` into `0`, in this filter and those just below it.
fn columns_first(node: LogicalPlan) -> Result<LogicalPlan> {
    let LogicalPlan::Filter(mut filter) = node else { return Ok(node) };
    let turned = filter.predicate.transform_down(|expr| {
        Ok(match expr {
            Expr::BinaryExpr(BinaryExpr { op: Operator::And, .. }) => Transformed::no(expr),
            Expr::BinaryExpr(BinaryExpr { left, op, right })
                if let (Expr::Literal(..), Expr::Column(_), Some(op)) = (&*left, &*right, op.swap())
                    && op.supports_propagation() =>
            {
                Transformed::new(binary_expr(*right, op, *left), true, TreeNodeRecursion::Jump)
            }
            _ => Transformed::new(expr, false, TreeNodeRecursion::Jump),
        })
    })?;
    filter.predicate = turned.data.transform_up(one_zero)?.data;
    if matches!(*filter.input, LogicalPlan::Filter(_)) {
        filter.input = columns_first(Arc::unwrap_or_clone(filter.input))?.into();
    }
    Ok(LogicalPlan::Filter(filter))
}

/// The two zeros compare alike, so a comparison need only ever name one.
fn one_zero(mut expr: Expr) -> Result<Transformed<Expr>> {
    if let Expr::BinaryExpr(BinaryExpr { op, right, .. }) = &mut expr
        && op.supports_propagation()
    {
        match &mut **right {
            Expr::Literal(ScalarValue::Float64(Some(float)), _) => *float += 0.0,
            Expr::Literal(ScalarValue::Float32(Some(float)), _) => *float += 0.0,
            _ => {}
        }
    }
    Ok(Transformed::no(expr))
}

/// A join in which nulls match becomes an ordinary one, on keys with their nulls filled in, and then a filter.
fn extract_join_keys(rule: &Rule, node: LogicalPlan, config: &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>> {
    let mut extracted = rule.rewrite(node, config)?;
    if let LogicalPlan::Join(join) = &mut extracted.data
        && extracted.transformed
        && join.null_equality == NullEquality::NullEqualsNull
    {
        for (left, right) in std::mem::take(&mut join.on) {
            let filler = lit(ScalarValue::new_default(&left.get_type(join.left.schema())?)?);
            let filled = |key: &Expr| when(key.clone().is_null(), filler.clone()).otherwise(key.clone());
            join.on.push((filled(&left)?, filled(&right)?));
            join.filter = conjunction(join.filter.take().into_iter().chain([binary_expr(
                left,
                Operator::IsNotDistinctFrom,
                right,
            )]));
        }
        join.null_equality = NullEquality::NullEqualsNothing;
    }
    Ok(extracted)
}

/// It is given the whole plan.
fn reorder_joins(rule: &Rule, plan: LogicalPlan, config: &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>> {
    let spans_tables = |key: &Expr| {
        let columns = key.column_refs();
        columns.len() != 1 && !matches!(columns.iter().map(|column| &column.relation).all_equal_value(), Ok(Some(_)))
    };
    let found = plan.apply_with_subqueries(|node| {
        Ok(match node {
            LogicalPlan::Join(join) if join.on.iter().any(|(a, b)| spans_tables(a) || spans_tables(b)) => {
                TreeNodeRecursion::Stop
            }
            _ => TreeNodeRecursion::Continue,
        })
    })?;
    if found == TreeNodeRecursion::Stop { Ok(Transformed::no(plan)) } else { rule.rewrite(plan, config) }
}

fn propagate_emptiness(
    rule: &Rule,
    node: LogicalPlan,
    config: &dyn OptimizerConfig,
) -> Result<Transformed<LogicalPlan>> {
    match &node {
        LogicalPlan::Aggregate(totals) if has_sets(totals) => Ok(Transformed::no(node)),
        _ => rule.rewrite(node, config),
    }
}

fn count_distinct(rule: &Rule, node: LogicalPlan, config: &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>> {
    rule.rewrite(node, config)?.transform_data(super::distinct_texts::rewrite)
}

fn has_sets(totals: &Aggregate) -> bool {
    totals.group_expr.iter().any(|key| key.exists(|expr| Ok(matches!(expr, Expr::GroupingSet(_)))).unwrap_or(true))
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
    Ok(root.contains_outer() || !subjects.into_iter().all_unique())
}
