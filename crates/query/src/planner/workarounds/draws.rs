//! Draws a random value once, where a later rewrite would copy the expression that has it.
//!
//! | written | would become | so it is |
//! |---|---|---|
//! | `a IN (SELECT …)` | a join, which computes `a` for each pair of rows | drawn in a projection below |
//! | `greatest` and its like, of intervals | a `CASE`, with a copy of each | drawn in a projection below |
//! | a key of `GROUP BY` | a key that finds the group, and an aggregate that shows its value | computed in a projection below |
//!
//! `draws.slt` shows when each of these can go.

use std::sync::Arc;

use datafusion::arrow::datatypes::DataType;
use datafusion::common::tree_node::{Transformed, TreeNodeRecursion};
use datafusion::common::{Column, DFSchema, Result, not_impl_err};
use datafusion::logical_expr::expr::{InSubquery, SetComparison};
use datafusion::logical_expr::utils::{grouping_set_to_exprlist, merge_schema};
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlan, LogicalPlanBuilder};
use itertools::Itertools;
use silt_sql::plan_walk::{Walk, WalkPlan};

use crate::planner::rewrite::{each_expr, each_root};

/// Moves the volatile calls that would be copied to a projection below the node.
pub(crate) fn draw_below(node: LogicalPlan) -> Result<LogicalPlan> {
    if !has_volatile_expression(&node) {
        return Ok(node);
    }
    let node = draw_keys(node)?;
    let schema = merge_schema(&node.inputs());
    let mut draws = Vec::new();
    let changed = each_expr(node.clone(), |mut expr| {
        for operand in copied_operands(&mut expr, &schema) {
            let drawn = std::mem::take(operand).transform_up(|part| match part {
                // A call with no arguments cannot fail, so it does no harm to draw it for a row that will not use it.
                Expr::ScalarFunction(ref call) if part.is_volatile_node() && call.args.is_empty() => {
                    let name = format!("__draw_{}", schema.fields().len() + draws.len());
                    draws.push(part.alias(&name));
                    Ok(Transformed::yes(Column::new_unqualified(name).into()))
                }
                other => Ok(Transformed::no(other)),
            })?;
            *operand = drawn.data;
        }
        Ok(expr)
    })?;
    if draws.is_empty() {
        return Ok(node);
    }
    let input = match &node.inputs()[..] {
        [input] if !node.contains_outer_reference() => Arc::new(LogicalPlan::clone(input)),
        _ => return not_impl_err!("a random value is not supported in this place: compute it in a subquery"),
    };
    let columns = input.schema().columns().into_iter().map(Expr::Column).chain(draws);
    let rows = LogicalPlanBuilder::from(input).project(columns)?.build()?;
    let changed = changed.data.with_new_exprs(changed.data.expressions(), vec![rows])?;
    if changed.schema().fields().len() == node.schema().fields().len() {
        return Ok(changed);
    }
    LogicalPlanBuilder::from(changed).project(node.schema().columns())?.build()
}

/// Makes a grouping read its volatile keys from columns.
fn draw_keys(node: LogicalPlan) -> Result<LogicalPlan> {
    let LogicalPlan::Aggregate(totals) = &node else { return Ok(node) };
    let keys = grouping_set_to_exprlist(&totals.group_expr)?.into_iter().filter(|key| key.is_volatile());
    let keys = Vec::from_iter(keys.map(|key| key.clone().unalias()).unique());
    if keys.is_empty() {
        return Ok(node);
    }
    // Each column has its key's name, so that nothing above the grouping changes.
    let name = |key: &Expr| key.schema_name().to_string();
    let columns = totals.input.schema().columns().into_iter().map(Expr::Column);
    let items = columns.chain(keys.iter().map(|key| key.clone().alias(name(key))));
    let rows = LogicalPlanBuilder::from(Arc::clone(&totals.input)).project(items)?.build()?;
    let drawn = |value: Expr| match keys.iter().find(|key| **key == value.clone().unalias()) {
        Some(key) => Column::new_unqualified(name(key)).into(),
        None => value,
    };
    // The arguments of `grouping` must still be keys. Those of other aggregates have draws of their own.
    let in_grouping = |part: Expr| match &part {
        Expr::AggregateFunction(call) if call.func.name() == "grouping" => {
            part.map_children(|key| Ok(Transformed::yes(drawn(key))))
        }
        _ => Ok(Transformed::no(part)),
    };
    let changed = each_root(node, |root| Ok(drawn(root).transform_up(in_grouping)?.data))?.data;
    changed.with_new_exprs(changed.expressions(), vec![rows])
}

pub(crate) fn has_volatile_expression(node: &LogicalPlan) -> bool {
    let found = node
        .apply_exprs(|root| Ok(if root.is_volatile() { TreeNodeRecursion::Stop } else { TreeNodeRecursion::Continue }));
    found.is_ok_and(|walk| walk == TreeNodeRecursion::Stop)
}

fn copied_operands<'a>(expr: &'a mut Expr, schema: &DFSchema) -> Vec<&'a mut Expr> {
    let is_interval =
        |value: &Expr| matches!(value.get_type(schema), Ok(DataType::Interval(_) | DataType::Duration(_)));
    match expr {
        Expr::InSubquery(InSubquery { expr: needle, .. }) | Expr::SetComparison(SetComparison { expr: needle, .. }) => {
            vec![needle]
        }
        Expr::ScalarFunction(call)
            if ["nullif", "greatest", "least"].contains(&call.name()) && call.args.iter().any(is_interval) =>
        {
            call.args.iter_mut().collect()
        }
        _ => Vec::new(),
    }
}
