//! Scalar subqueries that do not refer to the outer query are run first, and replaced by their values.
//!
//! They read the same tables at the same snapshot, so the answer is the same. But the optimiser can then prune by the
//! value, and no worker needs another's result: datafusion-distributed does not carry one (its #471).
//! If one fails for its data, and only some rows need its value, the error takes its place, and is raised if a row does need it.
//! The `WITH` queries that are [`Materialized`] are run before those, since subqueries may read them.

use std::collections::HashMap;
use std::sync::Arc;

use datafusion::arrow::array::RecordBatch;
use datafusion::common::ScalarValue;
use datafusion::common::tree_node::{Transformed, TreeNodeRecursion};
use datafusion::execution::TaskContext;
use datafusion::logical_expr::{Expr, LogicalPlan, Subquery, lit};
use futures::future::{BoxFuture, FutureExt};
use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};
use parking_lot::Mutex;
use silt_core::{Error, Result};
use silt_exec::materialized::Materialized;
use silt_sql::error::from_datafusion;
use silt_sql::functions::limits::{RAISE_ERROR, more_than_one_row};
use silt_sql::plan_walk::{Walk, WalkPlan};
use tokio::sync::{OnceCell, mpsc};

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
            if !table.has_run() {
                let (sender, batches) = mpsc::channel(1);
                let keep = table.keep(batches, context).map_err(from_datafusion);
                match tokio::try_join!(runner.run_subquery(table.query.clone(), sender), keep) {
                    Err(error) if is_about_data(&error) => table.fail(error),
                    outcome => _ = outcome?,
                }
            }
        }
        Ok(())
    }
    .boxed()
}

/// These classes are for more than one row, and for a bad value.
fn is_about_data(error: &Error) -> bool {
    matches!(error.sql_state().0, [b'2', b'1' | b'2', ..])
}

/// Subqueries are told apart by address: two with the same text may differ, as `(SELECT random())` does.
fn address(query: &Subquery) -> usize {
    Arc::as_ptr(&query.subquery).addr()
}

/// The values of one query's subqueries. Copies of one may be in several plans that are run apart, and they must all agree.
/// Whoever computes a value is always polled, since a plan waits for all its subqueries together.
#[derive(Default)]
pub(super) struct SubqueryValues(Mutex<HashMap<usize, Arc<KnownValue>>>);

struct KnownValue {
    /// While this is held, no other subquery can have its address.
    query: Subquery,
    value: OnceCell<ScalarValue>,
}

impl SubqueryValues {
    async fn of(&self, query: &Subquery, runner: &impl SubqueryRunner) -> Result<ScalarValue> {
        let unknown = || Arc::new(KnownValue { query: query.clone(), value: OnceCell::new() });
        let known = Arc::clone(self.0.lock().entry(address(query)).or_insert_with(unknown));
        known.value.get_or_try_init(|| value_of(&known.query, runner)).await.cloned()
    }
}

pub(super) fn evaluate<'a>(
    plan: LogicalPlan,
    runner: &'a impl SubqueryRunner,
    known: &'a SubqueryValues,
) -> BoxFuture<'a, Result<LogicalPlan>> {
    async move {
        let queries = independent(&plan).map_err(from_datafusion)?;
        if queries.is_empty() {
            return Ok(plan);
        }
        let evaluations: Vec<_> = queries
            .iter()
            .map(|(&address, found)| {
                known.of(&found.query, runner).map(move |value| Ok((address, found.replacement(value)?)))
            })
            .collect();
        let values: Result<HashMap<_, _>> = stream::iter(evaluations).buffer_unordered(MAX_AT_ONCE).try_collect().await;
        substitute(plan, &values?).map_err(from_datafusion)
    }
    .boxed()
}

struct Independent {
    query: Subquery,
    /// Whether each place that has it is computed only for some rows.
    is_guarded: bool,
}

impl Independent {
    fn replacement(&self, value: Result<ScalarValue>) -> Result<Expr> {
        match value {
            Err(error) if self.is_guarded && is_about_data(&error) => {
                let (null, code) = (null_of(&self.query.subquery)?, error.sql_state().0.to_vec());
                Ok(RAISE_ERROR.call(vec![lit(null), lit(code), lit(error.message)]))
            }
            value => value.map(lit),
        }
    }
}

/// Finds the outermost uncorrelated subqueries. Those inside them are found when they are run.
fn independent(plan: &LogicalPlan) -> datafusion::common::Result<HashMap<usize, Independent>> {
    let mut queries = HashMap::new();
    plan.apply_throughout(|node| {
        if matches!(node, LogicalPlan::Subquery(query) if queries.contains_key(&address(query))) {
            return Ok(TreeNodeRecursion::Jump);
        }
        each_with_guard(node, &mut |expr, is_guarded| {
            if let Expr::ScalarSubquery(query) = expr
                && query.outer_ref_columns.is_empty()
            {
                let first = || Independent { query: query.clone(), is_guarded };
                queries.entry(address(query)).or_insert_with(first).is_guarded &= is_guarded;
            }
        });
        Ok(TreeNodeRecursion::Continue)
    })?;
    Ok(queries)
}

/// Shows every part of a node's own expressions to `look`, and says whether an earlier operand can keep rows from it.
fn each_with_guard(node: &LogicalPlan, look: &mut dyn FnMut(&Expr, bool)) {
    fn visit(
        expr: &Expr,
        is_guarded: bool,
        look: &mut dyn FnMut(&Expr, bool),
    ) -> datafusion::common::Result<TreeNodeRecursion> {
        look(expr, is_guarded);
        let guards = match expr {
            Expr::BinaryExpr(both) => both.op.is_logic_operator(),
            // This form only says that a subquery may be null.
            Expr::Case(case) if case.expr.is_none() && *case.when_then_expr[0].0 == lit(true) => false,
            other => other.short_circuits() || matches!(other, Expr::HigherOrderFunction(_)),
        };
        let mut is_first = true;
        expr.apply_children(|operand| visit(operand, is_guarded | (guards & !std::mem::take(&mut is_first)), look))
    }
    node.apply_exprs(|root| visit(root, false, look)).expect("the walk cannot fail");
}

fn null_of(query: &LogicalPlan) -> Result<ScalarValue> {
    ScalarValue::try_new_null(query.schema().field(0).data_type()).map_err(from_datafusion)
}

fn value_of<'a>(query: &Subquery, runner: &'a impl SubqueryRunner) -> BoxFuture<'a, Result<ScalarValue>> {
    let plan = LogicalPlan::clone(&query.subquery);
    async move {
        let null = null_of(&plan)?;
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

fn substitute(plan: LogicalPlan, values: &HashMap<usize, Expr>) -> datafusion::common::Result<LogicalPlan> {
    let substituted = plan.transform_down_throughout(|node| {
        each_expr(node, |expr| match &expr {
            Expr::ScalarSubquery(query) if let Some(value) = values.get(&address(query)) => Ok(value.clone()),
            _ => Ok(expr),
        })
    })?;
    // The schemas are computed again, because a subquery whose column cannot be null still gives null if it has no row.
    Ok(substituted.data.transform_up_throughout(|node| node.recompute_schema().map(Transformed::yes))?.data)
}
