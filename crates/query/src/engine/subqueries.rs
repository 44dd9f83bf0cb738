//! Scalar subqueries that do not refer to the outer query are run first, and replaced by their values.
//!
//! They read the same tables at the same snapshot, so the answer is the same. But the optimiser can then prune by the
//! value, and no worker needs another's result: datafusion-distributed does not carry one (its #471).
//! The `WITH` queries that are [`Materialized`] are run before those, since subqueries may read them.

use std::collections::HashMap;

use datafusion::arrow::array::RecordBatch;
use datafusion::common::ScalarValue;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::execution::TaskContext;
use datafusion::logical_expr::{Expr, LogicalPlan, Subquery, lit};
use futures::future::{BoxFuture, FutureExt};
use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};
use silt_core::Result;
use silt_sql::error::from_datafusion;
use silt_sql::functions::limits::more_than_one_row;
use tokio::sync::mpsc;

use crate::materialized::Materialized;
use crate::planner::rewrite::each_expr;

const MAX_AT_ONCE: usize = 8;

/// Optimises and runs a subquery with the snapshot, settings and memory of the query that contains it.
pub(super) trait SubqueryRunner: Sync {
    fn run_subquery(
        &self,
        plan: LogicalPlan,
        batches: mpsc::Sender<RecordBatch>,
    ) -> impl Future<Output = Result<()>> + Send;
}

/// Runs the `WITH` queries that the plan reads and that have not run yet.
pub(super) fn materialize<'a>(
    plan: &'a LogicalPlan,
    runner: &'a impl SubqueryRunner,
    context: &'a TaskContext,
) -> BoxFuture<'a, Result<()>> {
    async move {
        for table in Materialized::read_by(plan).map_err(from_datafusion)? {
            if !table.has_rows() {
                let (sender, batches) = mpsc::channel(1);
                let keep = table.keep(batches, context).map_err(from_datafusion);
                tokio::try_join!(runner.run_subquery(table.query.clone(), sender), keep)?;
            }
        }
        Ok(())
    }
    .boxed()
}

/// Subqueries are told apart by address: two with the same text may differ, as `(SELECT random())` does.
fn address(query: &Subquery) -> usize {
    std::sync::Arc::as_ptr(&query.subquery).addr()
}

pub(super) fn evaluate(plan: LogicalPlan, runner: &impl SubqueryRunner) -> BoxFuture<'_, Result<LogicalPlan>> {
    async move {
        let queries = independent(&plan).map_err(from_datafusion)?;
        if queries.is_empty() {
            return Ok(plan);
        }
        let evaluations: Vec<_> = queries
            .iter()
            .map(|(&address, query)| value_of(query, runner).map(move |value| Ok((address, value?))))
            .collect();
        let values: Result<HashMap<_, _>> = stream::iter(evaluations).buffer_unordered(MAX_AT_ONCE).try_collect().await;
        substitute(plan, &values?).map_err(from_datafusion)
    }
    .boxed()
}

/// Finds the outermost uncorrelated subqueries. Those inside them are found when they are run.
fn independent(plan: &LogicalPlan) -> datafusion::common::Result<HashMap<usize, Subquery>> {
    let mut queries = HashMap::new();
    plan.apply_with_subqueries(|node| {
        if matches!(node, LogicalPlan::Subquery(query) if queries.contains_key(&address(query))) {
            return Ok(TreeNodeRecursion::Jump);
        }
        node.apply_expressions(|root| {
            root.apply(|expr| {
                if let Expr::ScalarSubquery(query) = expr
                    && query.outer_ref_columns.is_empty()
                {
                    queries.insert(address(query), query.clone());
                }
                Ok(TreeNodeRecursion::Continue)
            })
        })
    })?;
    Ok(queries)
}

fn value_of<'a>(query: &Subquery, runner: &'a impl SubqueryRunner) -> BoxFuture<'a, Result<ScalarValue>> {
    let plan = LogicalPlan::clone(&query.subquery);
    async move {
        let null = ScalarValue::try_new_null(plan.schema().field(0).data_type()).map_err(from_datafusion)?;
        let (sender, mut batches) = mpsc::channel(1);
        let only_row = async {
            let Some(batch): Option<RecordBatch> = batches.recv().await else {
                return Ok(null);
            };
            if batch.num_rows() > 1 || batches.recv().await.is_some() {
                return Err(more_than_one_row());
            }
            ScalarValue::try_from_array(batch.column(0), 0).map_err(from_datafusion)
        };
        let ((), value) = tokio::try_join!(runner.run_subquery(plan, sender), only_row)?;
        Ok(value)
    }
    .boxed()
}

fn substitute(plan: LogicalPlan, values: &HashMap<usize, ScalarValue>) -> datafusion::common::Result<LogicalPlan> {
    let substituted = plan.transform_down_with_subqueries(|node| {
        each_expr(node, |expr| match &expr {
            Expr::ScalarSubquery(query) if let Some(value) = values.get(&address(query)) => Ok(lit(value.clone())),
            _ => Ok(expr),
        })
    })?;
    // The schemas are computed again, because a subquery whose column cannot be null still gives null if it has no row.
    Ok(substituted.data.transform_up_with_subqueries(|node| node.recompute_schema().map(Transformed::yes))?.data)
}
