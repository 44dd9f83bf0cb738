//! Numbering a plan's rows, for the passes that keep only some of each group.

use std::sync::Arc;

use datafusion::common::Result;
use datafusion::functions_window::expr_fn::row_number;
use datafusion::logical_expr::{Expr, LogicalPlan, SortExpr, Window, WindowFrame};

/// Adds a column that numbers the rows of each partition from 1.
pub(crate) fn numbered(
    rows: LogicalPlan,
    partition: Vec<Expr>,
    order: Vec<SortExpr>,
    name: &str,
) -> Result<LogicalPlan> {
    let Expr::WindowFunction(mut call) = row_number() else { unreachable!("it is a window function") };
    call.params.window_frame = WindowFrame::new((!order.is_empty()).then_some(true));
    (call.params.partition_by, call.params.order_by) = (partition, order);
    Window::try_new(vec![Expr::WindowFunction(call).alias(name)], Arc::new(rows)).map(LogicalPlan::Window)
}
