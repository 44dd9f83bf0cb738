//! Running DataFusion's analyser and optimiser on a plan whose subqueries are nested deeply.
//!
//! Both check the plan. That check enters each subquery twice for each one that encloses it, and cannot be stopped meanwhile. So for
//! a deep plan their rules are run from here, and each level is checked by itself. Other plans take DataFusion's quicker loop.

use std::collections::HashSet;
use std::hash::BuildHasher;
use std::sync::Arc;

use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TreeNodeRecursion};
use datafusion::execution::SessionState;
use datafusion::logical_expr::{EmptyRelation, InvariantLevel, LogicalPlan, assert_expected_schema};
use datafusion::optimizer::ApplyOrder;
use silt_host::memory::stop_point;

use crate::plan_walk::{Walk, WalkPlan};

/// DataFusion checks this many nodes of a plan in about a quarter of a second.
const QUICKLY_CHECKED_NODES: u64 = 1 << 20;

pub fn analyse(plan: LogicalPlan, state: &SessionState) -> Result<LogicalPlan> {
    if checked_nodes(&plan)? <= QUICKLY_CHECKED_NODES {
        return state.analyzer().execute_and_check(plan, state.config_options(), |_, _| {});
    }
    analyse_unchecked(plan, state).and_then(checked)
}

pub fn analyse_unchecked(plan: LogicalPlan, state: &SessionState) -> Result<LogicalPlan> {
    state.analyzer().rules.iter().try_fold(plan, |plan, rule| rule.analyze(plan, state.config_options()))
}

pub fn optimise(plan: LogicalPlan, state: &SessionState) -> Result<LogicalPlan> {
    if checked_nodes(&plan)? <= QUICKLY_CHECKED_NODES {
        return state.optimizer().optimize(plan, state, |_, _| {});
    }
    let mut plan = checked(plan)?;
    let schema = Arc::clone(plan.schema());
    let mut seen = HashSet::new();
    for _ in 0..state.config_options().optimizer.max_passes {
        if !seen.insert(seen.hasher().hash_one(&plan)) {
            break;
        }
        for rule in &state.optimizer().rules {
            let rewrite = |node| rule.rewrite(node, state);
            let rewritten = match rule.apply_order() {
                Some(ApplyOrder::TopDown) => plan.transform_down_throughout(rewrite),
                Some(ApplyOrder::BottomUp) => plan.transform_up_throughout(rewrite),
                None => rewrite(plan),
            };
            plan = rewritten?.data;
            assert_expected_schema(&schema, &plan)?;
        }
    }
    checked(plan)
}

/// How many nodes DataFusion's check would visit.
pub fn checked_nodes(plan: &LogicalPlan) -> Result<u64> {
    let mut nodes = 0_u64;
    plan.apply(|node| {
        node.apply_exprs(|root| {
            root.apply(|_| {
                nodes = nodes.saturating_add(1);
                Ok(TreeNodeRecursion::Continue)
            })
        })?;
        node.apply_subqueries(|subquery| {
            nodes = nodes.saturating_add(checked_nodes(subquery)?.saturating_add(1).saturating_mul(2));
            Ok(TreeNodeRecursion::Continue)
        })
    })?;
    Ok(nodes)
}

fn checked(plan: LogicalPlan) -> Result<LogicalPlan> {
    check_one_level(plan.clone())?;
    plan.apply_throughout(|node| {
        if let LogicalPlan::Subquery(inner) = node {
            check_one_level(LogicalPlan::clone(&inner.subquery))?;
        }
        Ok(TreeNodeRecursion::Continue)
    })?;
    Ok(plan)
}

/// Checks a query and its own subqueries, with theirs left empty.
fn check_one_level(query: LogicalPlan) -> Result<()> {
    stop_point();
    let empty = |query: LogicalPlan| {
        Ok(LogicalPlan::EmptyRelation(EmptyRelation { produce_one_row: false, schema: Arc::clone(query.schema()) }))
    };
    map_own_subqueries(query, &|inner| map_own_subqueries(inner, &empty))?.check_invariants(InvariantLevel::Executable)
}

fn map_own_subqueries(query: LogicalPlan, change: &dyn Fn(LogicalPlan) -> Result<LogicalPlan>) -> Result<LogicalPlan> {
    let changed = query.transform_up(|node| {
        node.map_subqueries(|mut found| {
            if let LogicalPlan::Subquery(inner) = &mut found {
                inner.subquery = Arc::new(change(LogicalPlan::clone(&inner.subquery))?);
            }
            Ok(Transformed::yes(found))
        })
    })?;
    Ok(changed.data)
}
