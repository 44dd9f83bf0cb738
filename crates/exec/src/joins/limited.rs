//! Runs a join's input first if a `LIMIT`, or an aggregate without groups, keeps it to a few rows, and puts those rows in its place.
//!
//! "The latest hundred orders, and their players" has a small side whose keys should narrow the other. But a limit need not
//! choose the same rows twice, so it cannot be run once for its keys and again for the join. As a list of values, it can.

use std::collections::HashMap;
use std::sync::Arc;

use datafusion::arrow::array::RecordBatch;
use datafusion::common::ScalarValue;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNodeRecursion};
use datafusion::logical_expr::{EmptyRelation, Expr, FetchType, LogicalPlan, Values, lit};
use silt_core::Result;
use silt_sql::error::from_datafusion;
use silt_sql::plan_walk::Walk;
use tokio::sync::mpsc;

use super::scans::Scan;
use super::transfer::KeyScanner;

/// The most values, in all its rows and columns, that an input may have.
const MOST_VALUES: usize = 1 << 14;

/// Returns `None` if the plan has no such input. `is_forced` runs them even if they are joined only to small tables.
pub async fn run_limited_inputs(
    plan: &LogicalPlan,
    is_forced: bool,
    runner: &impl KeyScanner,
) -> Result<Option<LogicalPlan>> {
    let mut found = HashMap::new();
    for (input, other_side) in limited_inputs(plan).map_err(from_datafusion)? {
        // An input that fails is left in place, where it fails the query only if its rows are needed.
        if (is_forced || has_large_scan(other_side).await?)
            && let Some(values) = values_of(input, runner).await
        {
            found.insert(Arc::as_ptr(input).addr(), Arc::new(values));
        }
    }
    if found.is_empty() {
        return Ok(None);
    }
    let replaced = plan.clone().transform_down(|mut node| {
        let LogicalPlan::Join(join) = &mut node else { return Ok(Transformed::no(node)) };
        for side in [&mut join.left, &mut join.right] {
            if let Some(values) = found.get(&Arc::as_ptr(side).addr()) {
                *side = values.clone();
            }
        }
        Ok(Transformed::yes(node))
    });
    replaced.data().map(Some).map_err(from_datafusion)
}

/// The outermost inputs of joins that a limit keeps small, each with the join's other side.
fn limited_inputs(plan: &LogicalPlan) -> datafusion::common::Result<Vec<(&Arc<LogicalPlan>, &LogicalPlan)>> {
    let mut inputs = Vec::<(&Arc<LogicalPlan>, &LogicalPlan)>::new();
    plan.apply(|node| {
        // A recursion runs its joins again in each round.
        if matches!(node, LogicalPlan::RecursiveQuery(_)) || inputs.iter().any(|it| std::ptr::eq(&**it.0, node)) {
            return Ok(TreeNodeRecursion::Jump);
        }
        if let LogicalPlan::Join(join) = node
            && (!join.on.is_empty() || join.filter.is_some())
        {
            let sides = [(&join.left, &*join.right), (&join.right, &*join.left)];
            inputs.extend(sides.into_iter().filter(|(side, _)| can_be_listed(side)));
        }
        Ok(TreeNodeRecursion::Continue)
    })?;
    Ok(inputs)
}

/// A volatile function is left alone, since even `EXPLAIN` would call it.
fn can_be_listed(input: &LogicalPlan) -> bool {
    let fields = input.schema().fields();
    let is_volatile = |node: &LogicalPlan| Ok(node.expressions().iter().any(Expr::is_volatile));
    most_rows(input).is_some_and(|rows| (1..=MOST_VALUES).contains(&rows.saturating_mul(fields.len())))
        && fields.iter().all(|field| !field.data_type().is_nested())
        && input.exists(is_volatile).is_ok_and(|found| !found)
}

fn most_rows(plan: &LogicalPlan) -> Option<usize> {
    match plan {
        LogicalPlan::Limit(limit) if let Ok(FetchType::Literal(rows)) = limit.get_fetch_type() => rows,
        LogicalPlan::Sort(sort) => sort.fetch,
        LogicalPlan::Aggregate(totals) if totals.group_expr.is_empty() => Some(1),
        LogicalPlan::Projection(_) | LogicalPlan::SubqueryAlias(_) | LogicalPlan::Filter(_) => {
            most_rows(plan.inputs()[0])
        }
        _ => None,
    }
}

pub(crate) async fn has_large_scan(plan: &LogicalPlan) -> Result<bool> {
    let mut pending = vec![plan];
    while let Some(node) = pending.pop() {
        if Scan::of(node).await?.is_some_and(|scan| scan.is_large()) {
            return Ok(true);
        }
        pending.extend(node.inputs());
    }
    Ok(false)
}

async fn values_of(input: &LogicalPlan, runner: &impl KeyScanner) -> Option<LogicalPlan> {
    let rows = rows_of(runner.narrow(input.clone()).await.ok()?, MOST_VALUES, runner).await?;
    let (values, schema) =
        (Vec::from_iter(rows.into_iter().map(|row| row.into_iter().map(lit).collect())), input.schema().clone());
    Some(match values.is_empty() {
        true => LogicalPlan::EmptyRelation(EmptyRelation { produce_one_row: false, schema }),
        false => LogicalPlan::Values(Values { schema, values }),
    })
}

/// Runs a plan. Returns `None` if it fails, or has more than `most_rows`.
pub(crate) async fn rows_of(
    plan: LogicalPlan,
    most_rows: usize,
    runner: &impl KeyScanner,
) -> Option<Vec<Vec<ScalarValue>>> {
    let (sender, mut batches) = mpsc::channel::<RecordBatch>(1);
    let read = async move {
        let mut rows = Vec::new();
        while let Some(batch) = batches.recv().await {
            if rows.len() + batch.num_rows() > most_rows {
                return None;
            }
            for row in 0..batch.num_rows() {
                let row = batch.columns().iter().map(|column| ScalarValue::try_from_array(column, row).ok());
                rows.push(row.collect::<Option<Vec<_>>>()?);
            }
        }
        Some(rows)
    };
    let (ran, rows) = tokio::join!(runner.run(plan, sender), read);
    rows.filter(|_| ran.is_ok())
}
