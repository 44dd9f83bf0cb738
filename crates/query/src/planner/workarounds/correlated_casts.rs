//! Correlated conditions that cast an inner column, such as `WHERE n::boolean = outer.flag`.
//!
//! To join an aggregating subquery to its outer rows, DataFusion groups it by the inner columns that are matched. For a
//! cast it groups by the column itself, although the cast may make one value of many. An outer row then matches several
//! groups, and is repeated with a partial aggregate for each. This rule computes such a cast below the filter, so that
//! the groups are those of its result.
//!
//! The last tests of `subqueries.slt` show when this can go.

use std::sync::Arc;

use datafusion::arrow::datatypes::DataType;
use datafusion::common::tree_node::Transformed;
use datafusion::common::{Column, DFSchema, Result};
use datafusion::logical_expr::utils::{conjunction, split_conjunction};
use datafusion::logical_expr::{BinaryExpr, Expr, ExprSchemable, LogicalPlan, LogicalPlanBuilder, Operator};
use datafusion::optimizer::{ApplyOrder, OptimizerConfig, OptimizerRule};

/// It must run just before the rules that turn subqueries into joins, or another rule would undo it.
#[derive(Debug)]
pub(super) struct ComputeCorrelatedCasts;

impl OptimizerRule for ComputeCorrelatedCasts {
    fn name(&self) -> &str {
        "compute_correlated_casts"
    }

    fn apply_order(&self) -> Option<ApplyOrder> {
        Some(ApplyOrder::BottomUp)
    }

    fn rewrite(&self, node: LogicalPlan, _: &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>> {
        let LogicalPlan::Filter(filter) = &node else { return Ok(Transformed::no(node)) };
        if !filter.predicate.contains_outer() {
            return Ok(Transformed::no(node));
        }
        let schema = filter.input.schema();
        let mut casts = Vec::new();
        let mut conditions = Vec::new();
        for condition in split_conjunction(&filter.predicate) {
            match lossy_cast_and_outer_side(condition, schema) {
                Some((cast, outer)) => {
                    let name = format!("__cast {} {cast}", casts.len());
                    casts.push(cast.clone().alias(&name));
                    conditions.push(Expr::Column(Column::new_unqualified(name)).eq(outer.clone()));
                }
                None => conditions.push(condition.clone()),
            }
        }
        if casts.is_empty() {
            return Ok(Transformed::no(node));
        }
        let columns = Vec::from_iter(schema.columns().into_iter().map(Expr::Column));
        let predicate = conjunction(conditions).expect("there is a condition for each cast");
        let rows = LogicalPlanBuilder::from(Arc::clone(&filter.input)).project([columns.clone(), casts].concat())?;
        rows.filter(predicate)?.project(columns)?.build().map(Transformed::yes)
    }
}

fn lossy_cast_and_outer_side<'a>(condition: &'a Expr, schema: &DFSchema) -> Option<(&'a Expr, &'a Expr)> {
    let Expr::BinaryExpr(BinaryExpr { left, op: Operator::Eq, right }) = condition else { return None };
    let is_outer = |side: &Expr| side.contains_outer() && !side.any_column_refs();
    let sides = [(&**left, &**right), (&**right, &**left)];
    sides.into_iter().find(|(inner, outer)| is_lossy_cast(inner, schema) && is_outer(outer))
}

/// Whether it is a cast of a column that may give two different values the same result.
fn is_lossy_cast(expr: &Expr, schema: &DFSchema) -> bool {
    let Expr::Cast(cast) = expr else { return false };
    let (Expr::Column(_), Ok(from), Ok(to)) = (&*cast.expr, cast.expr.get_type(schema), expr.get_type(schema)) else {
        return false;
    };
    let keeps_values_apart = match (&from, &to) {
        (DataType::Decimal128(_, from_scale), DataType::Decimal128(_, to_scale)) => from_scale <= to_scale,
        (_, DataType::Decimal128(_, scale)) => from.is_integer() && *scale >= 0,
        _ => (from.is_integer() && to.is_integer()) || (from.is_string() && to.is_string()),
    };
    !keeps_values_apart
}
