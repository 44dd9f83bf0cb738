//! Tests a condition that may fail only on the rows that have passed the conditions before it.
//!
//! DataFusion may compute both sides of an `AND` for every row, and it joins a query's filter to that of its subquery. So
//! `… FROM (SELECT * FROM t WHERE b <> 0) s WHERE a / b > 1` would divide by zero. `guards.slt` shows when this can go.

use std::sync::Arc;

use datafusion::common::Result;
use datafusion::common::tree_node::Transformed;
use datafusion::physical_expr::expressions::{
    BinaryExpr, Column, InListExpr, IsNotNullExpr, IsNullExpr, Literal, NotExpr,
};
use datafusion::physical_expr::{PhysicalExpr, conjunction, split_conjunction};
use datafusion::physical_plan::filter::{FilterExec, FilterExecBuilder};
use silt_sql::plan_walk::Walk;

use crate::Plan;

/// Each step is an operator, and a plan must not grow as deep as a condition is long.
const MAX_STEPS: usize = 16;

/// Turns a filter into several, one above the other. Even one just above a scan, since a plan may not stay fused.
pub(super) fn test_in_turn(plan: Plan) -> Result<Transformed<Plan>> {
    let Some(filter) = plan.downcast_ref::<FilterExec>() else {
        return Ok(Transformed::no(plan));
    };
    let conditions = split_conjunction(filter.predicate());
    let steps = Vec::from_iter(conditions.chunk_by(|_, next| !may_fail(next)).take(MAX_STEPS));
    let (mut rows, mut tested) = (Arc::clone(filter.input()), 0);
    for step in &steps[..steps.len() - 1] {
        // It must not wait for a whole batch, since a limit above may want only a few rows of an endless input.
        let lower = FilterExecBuilder::new(conjunction(step.iter().copied().cloned()), rows).with_batch_size(1);
        rows = Arc::new(lower.build()?);
        tested += step.len();
    }
    if tested == 0 {
        return Ok(Transformed::no(plan));
    }
    let rest = conjunction(conditions[tested..].iter().copied().cloned());
    Ok(Transformed::yes(Arc::new(FilterExecBuilder::from(filter).with_input(rows).with_predicate(rest).build()?)))
}

/// When in doubt, it may.
fn may_fail(condition: &Arc<dyn PhysicalExpr>) -> bool {
    let is_safe = |expr: &Arc<dyn PhysicalExpr>| match expr.downcast_ref::<BinaryExpr>() {
        Some(both) => both.op().supports_propagation() || both.op().is_logic_operator(),
        None if expr.is::<Column>() || expr.is::<Literal>() => true,
        None => {
            expr.is::<InListExpr>() || expr.is::<IsNullExpr>() || expr.is::<IsNotNullExpr>() || expr.is::<NotExpr>()
        }
    };
    condition.exists(|expr| Ok(!is_safe(expr))).unwrap_or(true)
}
