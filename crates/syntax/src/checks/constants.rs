//! Constants that PostgreSQL computes earlier than DataFusion does.

use std::sync::Arc;

use datafusion::arrow::array::RecordBatch;
use datafusion::arrow::datatypes::Schema;
use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::execution_props::ExecutionProps;
use datafusion::logical_expr::{Case, Expr};
use datafusion::physical_expr::create_physical_expr;
use itertools::Itertools;
use silt_sql::plan_walk::Walk;

/// PostgreSQL computes the constant results of a `CASE` before it reads a row, so one that fails is an error even if no
/// row would reach it. A constant condition may rule out a result first, so the check stops at one of those.
pub fn check_constant_results(case: &Case) -> Result<()> {
    let depends_on_row =
        |when: &Expr| when.any_column_refs() || case.expr.as_ref().is_some_and(|it| it.any_column_refs());
    let branches = case.when_then_expr.iter().take_while(|(when, _)| depends_on_row(when)).collect_vec();
    let otherwise = case.else_expr.iter().filter(|_| branches.len() == case.when_then_expr.len());
    let is_variable =
        |expr: &Expr| Ok(!matches!(expr, Expr::Literal(..) | Expr::Cast(_) | Expr::BinaryExpr(_) | Expr::Negative(_)));
    for result in branches.iter().map(|(_, then)| then).chain(otherwise) {
        if matches!(**result, Expr::BinaryExpr(_)) && !result.exists(is_variable)? {
            let nothing = RecordBatch::new_empty(Arc::new(Schema::empty()));
            create_physical_expr(result, &DFSchema::empty(), &ExecutionProps::new(), &Default::default())?
                .evaluate(&nothing)?;
        }
    }
    Ok(())
}
