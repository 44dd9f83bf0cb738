//! Keeps the sides of a union matched by position, where DataFusion would match them by name.
//!
//! A union has the names of its first side, and the others may have the same names in another order. Two rules overlook that:
//!
//! - One drops the sides that are empty. The next side then stands for the first, and its columns are found by the first's names.
//! - One flattens a union that is below a projection, and gives each side a copy of that projection.
//!
//! So such a side is given the union's names first. `union_sides.slt` shows when this can go.

use std::sync::Arc;

use datafusion::common::tree_node::Transformed;
use datafusion::common::{Column, DFSchema, Result};
use datafusion::logical_expr::{Distinct, Expr, LogicalPlan, Projection, Union};
use silt_sql::plan_walk::Walk;

/// If the first side is empty, names the one that will take its place.
pub(super) fn name_successor(mut union: Union) -> Result<Union> {
    let is_empty = |side: &LogicalPlan| matches!(side, LogicalPlan::EmptyRelation(rows) if !rows.produce_one_row);
    if let Some(first @ 1..) = union.inputs.iter().position(|side| !is_empty(side)) {
        union.inputs[first] = named(&union.inputs[first], &union.schema)?;
    }
    Ok(union)
}

/// Names the sides of each union that may be flattened into this node.
pub(super) fn name_nested(node: LogicalPlan) -> Result<LogicalPlan> {
    let changed = match node {
        LogicalPlan::Distinct(Distinct::All(ref rows)) if matches!(**rows, LogicalPlan::Union(_)) => {
            node.map_children(|union| union.map_children(|side| name_below_projection(side, true)))
        }
        LogicalPlan::Union(_) => node.map_children(|side| name_below_projection(side, false)),
        other => return Ok(other),
    };
    Ok(changed?.data)
}

/// A side of a union that `is_distinct` loses its own `DISTINCT`.
fn name_below_projection(side: LogicalPlan, is_distinct: bool) -> Result<Transformed<LogicalPlan>> {
    match side {
        LogicalPlan::Distinct(Distinct::All(_)) if is_distinct => {
            side.map_children(|rows| name_below_projection(rows, false))
        }
        LogicalPlan::Projection(mut projection) if let LogicalPlan::Union(union) = &*Arc::clone(&projection.input) => {
            let inputs = union.inputs.iter().map(|side| named(side, &union.schema)).collect::<Result<_>>()?;
            projection.input = Arc::new(LogicalPlan::Union(Union { inputs, schema: Arc::clone(&union.schema) }));
            Ok(Transformed::yes(LogicalPlan::Projection(projection)))
        }
        other => Ok(Transformed::no(other)),
    }
}

fn named(side: &Arc<LogicalPlan>, union: &DFSchema) -> Result<Arc<LogicalPlan>> {
    let (own, wanted) = (side.schema().columns(), union.columns());
    if own == wanted {
        return Ok(Arc::clone(side));
    }
    let item = |(own, wanted): (Column, Column)| Expr::Column(own).alias_qualified(wanted.relation, wanted.name);
    let items = own.into_iter().zip(wanted).map(item).collect();
    Ok(Arc::new(LogicalPlan::Projection(Projection::try_new(items, Arc::clone(side))?)))
}
