//! Drops columns sooner, but computes no value for a row that the query keeps from it.
//!
//! DataFusion's `ProjectionPushdown` moves a whole projection below a filter or a top-k, so `SELECT b, a / b … HAVING b <> 0`
//! divides by zero. It also takes the parts of a join's condition that read only one side out of their `CASE`.
//! `guards.slt` shows when this can go.
//!
//! Nor are projections merged if their casts would nest deeply. A cast asks its operand both for its field and whether it may be
//! null, so the work of planning can double at each level, in one call that nothing can stop. `tests/cluster/hangs.rs` shows that.

use std::sync::Arc;

use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TransformedResult};
use datafusion::config::ConfigOptions;
use datafusion::physical_expr::PhysicalExpr;
use datafusion::physical_expr::expressions::{CaseExpr, CastExpr, Column, LambdaExpr};
use datafusion::physical_optimizer::PhysicalOptimizerRule;
use datafusion::physical_optimizer::projection_pushdown::ProjectionPushdown;
use datafusion::physical_plan::empty::EmptyExec;
use datafusion::physical_plan::filter::FilterExec;
use datafusion::physical_plan::joins::NestedLoopJoinExec;
use datafusion::physical_plan::projection::{ProjectionExec, remove_unnecessary_projections, try_embed_projection};
use silt_sql::plan_walk::Walk;

use crate::Plan;

const MAX_MERGED_CASTS: usize = 8;

pub(super) fn push_down(plan: Plan, options: &ConfigOptions) -> Result<Plan> {
    let plan = plan.transform_up(|node| compute_before_pairing(node, options))?.data;
    plan.transform_down(push_down_one).data()
}

fn push_down_one(plan: Plan) -> Result<Transformed<Plan>> {
    let Some(projection) = plan.downcast_ref::<ProjectionExec>() else { return Ok(Transformed::no(plan)) };
    // DataFusion merges projections that are next to each other, and pushes them on at once.
    let (mut rows, mut computes) = (&plan, false);
    let (mut steps, mut casts) = (0, 0);
    while let Some(step) = rows.downcast_ref::<ProjectionExec>() {
        computes |= !step.expr().iter().all(|column| column.expr.is::<Column>());
        steps += 1;
        casts += step.expr().iter().map(|column| nested_casts(&column.expr)).max().unwrap_or(0);
        rows = step.input();
    }
    if steps > 1 && casts > MAX_MERGED_CASTS {
        return Ok(Transformed::no(plan));
    }
    if !computes || !(rows.is::<FilterExec>() || rows.fetch().is_some()) {
        return remove_unnecessary_projections(plan);
    }
    let narrowed =
        projection.input().downcast_ref::<FilterExec>().map(|filter| try_embed_projection(projection, filter));
    Ok(narrowed.transpose()?.flatten().map_or(Transformed::no(plan), Transformed::yes))
}

fn nested_casts(expr: &Arc<dyn PhysicalExpr>) -> usize {
    expr.children().into_iter().map(nested_casts).max().unwrap_or(0) + usize::from(expr.is::<CastExpr>())
}

/// Computes what a nested-loop join's condition needs of one side for each row, and not for each pair of rows.
fn compute_before_pairing(plan: Plan, options: &ConfigOptions) -> Result<Transformed<Plan>> {
    let Some(condition) = plan.downcast_ref().and_then(NestedLoopJoinExec::filter) else {
        return Ok(Transformed::no(plan));
    };
    if condition.expression().exists(|expr| Ok(expr.is::<CaseExpr>() || expr.is::<LambdaExpr>()))? {
        return Ok(Transformed::no(plan));
    }
    // The rule would go on into the join's inputs, so it is shown empty ones.
    let mut inputs = Vec::new();
    let alone = plan.map_children(|input| {
        let empty = Arc::new(EmptyExec::new(input.schema()));
        inputs.insert(0, input);
        Ok(Transformed::yes(empty as Plan))
    })?;
    ProjectionPushdown::new().optimize(alone.data, options)?.transform_up(|node| {
        Ok(inputs.pop_if(|_| node.is::<EmptyExec>()).map_or(Transformed::no(node), Transformed::yes))
    })
}
