//! What stands beside a set in a select list. PostgreSQL expands the sets last, and DataFusion first.
//!
//! - DataFusion computes every item that returns no set below the `Unnest`, so in
//!   `SELECT gen_random_uuid(), unnest(tags)` all of one row's tags would have the same UUID.
//! - It sorts above the `Unnest`, so `SELECT id, unnest(tags) … ORDER BY id` would shuffle each row's tags.

use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TransformedResult};
use datafusion::common::{Column, DFSchema, Result};
use datafusion::functions_window::expr_fn::row_number;
use datafusion::logical_expr::{Expr, LogicalPlan, LogicalPlanBuilder, Projection, Unnest, col};
use silt_sql::plan_walk::Walk;

const POSITION: &str = "__position_in_sets";

/// If the node sorts the rows of a select list's sets by other values only, breaks its ties by the order that they had.
pub(crate) fn keep_order_of_sets(node: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
    let LogicalPlan::Sort(sort) = &node else { return Ok(Transformed::no(node)) };
    let LogicalPlan::Projection(items) = &*sort.input else { return Ok(Transformed::no(node)) };
    let LogicalPlan::Unnest(sets) = &*items.input else { return Ok(Transformed::no(node)) };
    let is_element =
        |column: &Column| sets.schema.index_of_column(column).is_ok_and(|at| is_set(sets, sets.dependency_indices[at]));
    let has_element = |column: &Column| {
        items.schema.index_of_column(column).is_ok_and(|at| items.expr[at].column_refs().into_iter().any(is_element))
    };
    if sort.expr.iter().flat_map(|key| key.expr.column_refs()).any(has_element) {
        return Ok(Transformed::no(node));
    }
    let keys = sort.expr.iter().cloned().chain([col(POSITION).sort(true, false)]);
    let numbered = LogicalPlanBuilder::from(sort.input.clone()).window([row_number().alias(POSITION)])?;
    let sorted = numbered.sort_with_limit(keys, sort.fetch)?;
    sorted.project(items.schema.columns().into_iter().map(Expr::Column))?.build().map(Transformed::yes)
}

/// If the node is the last `Unnest` of a select list that has a volatile item, moves the plain items above it.
pub(crate) fn lift_volatile_items(node: LogicalPlan) -> Result<LogicalPlan> {
    match &node {
        LogicalPlan::Unnest(sets) if has_volatile_item(sets) => lifted(sets).map(LogicalPlan::Projection),
        _ => Ok(node),
    }
}

fn has_volatile_item(sets: &Unnest) -> bool {
    let LogicalPlan::Projection(items) = &*sets.input else { return false };
    items.expr.iter().enumerate().any(|(index, item)| !is_set(sets, index) && item.is_volatile())
        || matches!(&*items.input, LogicalPlan::Unnest(inner) if has_volatile_item(inner))
}

fn is_set(sets: &Unnest, item: usize) -> bool {
    sets.list_type_columns.iter().any(|(index, _)| *index == item) || sets.struct_type_columns.contains(&item)
}

/// A projection with the same columns as `sets`, over an `Unnest` that keeps all the columns of the select list's input.
fn lifted(sets: &Unnest) -> Result<Projection> {
    let LogicalPlan::Projection(below) = &*sets.input else { unreachable!("it has a volatile item") };
    let (input, items) = match &*below.input {
        // Sets of sets have an `Unnest` for each level, and the plain items begin below the first.
        LogicalPlan::Unnest(inner) if has_volatile_item(inner) => {
            let inner = lifted(inner)?;
            let items = below
                .expr
                .iter()
                .enumerate()
                .map(|(index, item)| Ok(named_as(expanded(item.clone(), &inner)?, &below.schema, index)));
            (inner.input.clone(), items.collect::<Result<_>>()?)
        }
        _ => (below.input.clone(), below.expr.clone()),
    };
    let arrays = items.iter().enumerate().filter(|(index, _)| is_set(sets, *index)).map(|(_, item)| item.clone());
    let kept = input.schema().columns().into_iter().map(Expr::Column).chain(arrays).collect();
    let kept = Arc::new(LogicalPlan::Projection(Projection::try_new(kept, input)?));
    let rows = LogicalPlan::Unnest(Unnest::try_new(kept, sets.exec_columns.clone(), sets.options.clone())?);
    let columns = sets.schema.columns().into_iter().zip(&sets.dependency_indices);
    let columns = columns.map(|(column, &item)| if is_set(sets, item) { column.into() } else { items[item].clone() });
    Projection::try_new(columns.collect(), Arc::new(rows))
}

/// An expression over a projection's result, as one over its input.
fn expanded(expr: Expr, projection: &Projection) -> Result<Expr> {
    let expanded = expr.transform_up(|expr| match &expr {
        Expr::Column(column) => {
            Ok(Transformed::yes(projection.expr[projection.schema.index_of_column(column)?].clone().unalias()))
        }
        _ => Ok(Transformed::no(expr)),
    });
    expanded.data()
}

fn named_as(expr: Expr, schema: &DFSchema, index: usize) -> Expr {
    let (table, field) = schema.qualified_field(index);
    expr.unalias().alias_qualified(table.cloned(), field.name())
}
