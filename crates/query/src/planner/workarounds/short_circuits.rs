//! Keeps an operand of `AND` or `OR` that may fail from the rows that an earlier operand has settled.
//!
//! [`apply`] is the optimiser's last step, so pushdown has seen the plain operators, and a scan keeps them to prune by. The
//! conditions of a filter stay apart, since they are [tested in turn](super::conjuncts). `guards.slt` shows when this can go.

use std::collections::BTreeSet;

use datafusion::common::tree_node::{Transformed, TreeNodeRecursion};
use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::utils::{conjunction, merge_schema, split_binary_owned, split_conjunction};
use datafusion::logical_expr::{BinaryExpr, Expr, LogicalPlan, Operator, binary_expr, lit};
use itertools::Itertools;
use silt_sql::functions::lazy::LazyOperator;
use silt_sql::plan_walk::{Walk, WalkPlan};

use super::filters::may_fail;
use crate::planner::rewrite::each_root;

/// Each lambda inside another doubles DataFusion's work, so deeper than this the operators stay plain.
const MAX_LAMBDA_DEPTH: usize = 8;

pub(crate) fn apply(plan: LogicalPlan) -> Result<LogicalPlan> {
    let changed = plan.transform_up(|node| {
        if matches!(node, LogicalPlan::TableScan(_)) || !has_logic(&node)? {
            return Ok(Transformed::no(node));
        }
        let schema = merge_schema(&node.inputs());
        let conditions = |all| operands_in_turn(all, Operator::And, &schema, 0);
        match node {
            LogicalPlan::Filter(mut filter) => {
                filter.predicate = conjunction(conditions(filter.predicate)?).expect("there is a condition");
                Ok(Transformed::yes(LogicalPlan::Filter(filter)))
            }
            LogicalPlan::Join(mut join) => {
                for key in join.on.iter_mut().flat_map(|(left, right)| [left, right]) {
                    *key = in_turn(std::mem::take(key), &schema, 0)?;
                }
                if let Some(all) = join.filter.take() {
                    let mut steps = steps(conditions(all)?, Operator::And, &schema);
                    // A condition that is null keeps a pair from the next one too.
                    for step in steps.iter_mut().rev().skip(1) {
                        *step = binary_expr(std::mem::take(step), Operator::IsNotDistinctFrom, lit(true));
                    }
                    join.filter = Some(joined(steps, LazyOperator::And));
                }
                Ok(Transformed::yes(LogicalPlan::Join(join)))
            }
            other => each_root(other, |root| in_turn(root, &schema, 0)),
        }
    })?;
    Ok(changed.data)
}

/// The simplifier would make `(x OR y) AND g` of `(g AND x) OR (g AND y)`, and `x AND (g OR h)` of `(g AND x) OR (h AND x)`. So before
/// it runs, what both sides begin with is put in front, and nothing else that may fail is left for it to take out. A join's
/// key is taken out all the same, as in PostgreSQL, since the join would otherwise try every pair of rows.
pub(crate) fn keep_guards_first(expr: Expr, schema: &DFSchema) -> Expr {
    let Expr::BinaryExpr(BinaryExpr { left, op: Operator::Or, right }) = &expr else { return expr };
    let (ours, theirs) = (split_conjunction(left), split_conjunction(right));
    let is_shared = |it: &Expr| theirs.contains(&it) && !it.is_volatile();
    let must_stay = |it: &Expr| may_fail(it, schema) && !equates_two_tables(it);
    if !ours.iter().any(|it| is_shared(it) && must_stay(it)) {
        return expr;
    }
    let start = ours.iter().zip(&theirs).take_while(|(a, b)| a == b && is_shared(a)).count();
    let harmless = ours[start..].iter().filter(|it| is_shared(it) && !must_stay(it));
    let front = Vec::from_iter(ours[..start].iter().chain(harmless).copied());
    let rest = |side: &[&Expr]| conjunction(side.iter().filter(|it| !front.contains(it)).map(|&it| it.clone()));
    let either = rest(&ours).zip(rest(&theirs)).map(|(left, right)| {
        let shares_more = split_conjunction(&left).into_iter().any(is_shared);
        if shares_more { LazyOperator::Or.call([left, right]) } else { left.or(right) }
    });
    conjunction(front.iter().map(|&it| it.clone()).chain(either)).expect("something is shared")
}

fn equates_two_tables(condition: &Expr) -> bool {
    let Expr::BinaryExpr(BinaryExpr { left, op: Operator::Eq, right }) = condition else { return false };
    let [ours, theirs] =
        [left, right].map(|side| BTreeSet::from_iter(side.column_refs().into_iter().map(|it| &it.relation)));
    let reads_a_table = |side: &Expr| side.any_column_refs() || side.contains_outer();
    reads_a_table(left) && reads_a_table(right) && ours.is_disjoint(&theirs)
}

fn has_logic(node: &LogicalPlan) -> Result<bool> {
    let found = node.apply_exprs(|root| {
        let is_found = root.exists(|expr| Ok(matches!(expr, Expr::BinaryExpr(both) if both.op.is_logic_operator())))?;
        Ok(if is_found { TreeNodeRecursion::Stop } else { TreeNodeRecursion::Continue })
    })?;
    Ok(found == TreeNodeRecursion::Stop)
}

/// `depth` is the number of lambdas that it will be in.
fn in_turn(expr: Expr, schema: &DFSchema, depth: usize) -> Result<Expr> {
    silt_host::memory::stop_point();
    let (op, lazy) = match &expr {
        Expr::BinaryExpr(BinaryExpr { op: Operator::And, .. }) => (Operator::And, LazyOperator::And),
        Expr::BinaryExpr(BinaryExpr { op: Operator::Or, .. }) => (Operator::Or, LazyOperator::Or),
        Expr::Lambda(_) => {
            return Ok(expr.map_children(|body| in_turn(body, schema, depth + 1).map(Transformed::yes))?.data);
        }
        _ => return Ok(expr.map_children(|operand| in_turn(operand, schema, depth).map(Transformed::yes))?.data),
    };
    if depth >= MAX_LAMBDA_DEPTH || !may_fail(&expr, schema) {
        return Ok(expr);
    }
    Ok(joined(steps(operands_in_turn(expr, op, schema, depth)?, op, schema), lazy))
}

/// Those that cannot fail come first, since the simplifier may have moved a guard to the end.
fn operands_in_turn(chain: Expr, op: Operator, schema: &DFSchema, depth: usize) -> Result<Vec<Expr>> {
    let mut operands = split_binary_owned(chain, op);
    operands.sort_by_cached_key(|operand| may_fail(operand, schema));
    operands.into_iter().enumerate().map(|(at, operand)| in_turn(operand, schema, depth + at.min(1))).collect()
}

/// Joins the first operands, which cannot fail, into one.
fn steps(mut operands: Vec<Expr>, op: Operator, schema: &DFSchema) -> Vec<Expr> {
    let risky = operands.split_off(operands.iter().take_while(|operand| !may_fail(operand, schema)).count());
    operands.into_iter().tree_reduce(|a, b| binary_expr(a, op, b)).into_iter().chain(risky).collect()
}

fn joined(mut steps: Vec<Expr>, operator: LazyOperator) -> Expr {
    if steps.len() == 1 { steps.remove(0) } else { operator.call(steps) }
}
