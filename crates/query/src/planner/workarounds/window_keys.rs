//! Computes the keys of a window in a projection below it.
//!
//! DataFusion cannot tell that rows are sorted by a key such as `abs(a - 2)`, even just after it has sorted them, and its window
//! then fails. It would also draw a volatile key once for the sort and again for the window. `orderings.slt` shows when this can go.

use std::sync::Arc;

use datafusion::common::tree_node::Transformed;
use datafusion::common::{Column, Result};
use datafusion::logical_expr::{Expr, LogicalPlan, LogicalPlanBuilder, Window};
use datafusion::optimizer::{ApplyOrder, OptimizerConfig, OptimizerRule};

use crate::planner::rewrite::each_expr;

#[derive(Debug)]
pub(super) struct ComputeWindowKeys;

impl OptimizerRule for ComputeWindowKeys {
    fn name(&self) -> &str {
        "compute_window_keys"
    }

    fn apply_order(&self) -> Option<ApplyOrder> {
        Some(ApplyOrder::BottomUp)
    }

    fn rewrite(&self, node: LogicalPlan, _: &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>> {
        let LogicalPlan::Window(window) = &node else { return Ok(Transformed::no(node)) };
        // Rows of no columns cannot be sorted, so then even a constant key becomes one.
        let has_columns = !window.input.schema().fields().is_empty();
        let mut keys = Vec::new();
        let changed = each_expr(node.clone(), |mut expr| {
            let Expr::WindowFunction(call) = &mut expr else { return Ok(expr) };
            let params = &mut call.params;
            for key in params.order_by.iter_mut().map(|key| &mut key.expr).chain(&mut params.partition_by) {
                let is_plain = matches!(key, Expr::Column(_)) || (has_columns && matches!(key, Expr::Literal(..)));
                if !is_plain && !key.contains_outer() {
                    let index = keys.iter().position(|known| known == key).unwrap_or(keys.len());
                    let computed = std::mem::replace(key, Column::new_unqualified(name(index)).into());
                    keys.extend((index == keys.len()).then_some(computed));
                }
            }
            Ok(expr)
        })?;
        if keys.is_empty() {
            return Ok(Transformed::no(node));
        }
        let columns = window.input.schema().columns().into_iter().map(Expr::Column);
        let keys = keys.into_iter().enumerate().map(|(index, key)| key.alias(name(index)));
        let rows = LogicalPlanBuilder::from(Arc::clone(&window.input)).project(columns.chain(keys))?.build()?;
        let window = LogicalPlan::Window(Window::try_new(changed.data.expressions(), rows.into())?);
        LogicalPlanBuilder::from(window).project(node.schema().columns())?.build().map(Transformed::yes)
    }
}

fn name(index: usize) -> String {
    format!("__window_key_{index}")
}
