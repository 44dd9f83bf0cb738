//! Finds the quoted literals that a query reads as a `TIMESTAMPTZ`, so that a view can store them with their offset.
//!
//! The operands must have been given their types, and so each such literal is below a cast.

use std::collections::HashSet;

use datafusion::common::Result;
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::logical_expr::{Expr, LogicalPlan};
use silt_core::ColumnType;
use silt_sql::plan_walk::{Walk, WalkPlan};
use silt_sql::types::{BaseType, PgType};

use super::sides::literal_in;

pub(crate) fn note(plan: &LogicalPlan, found: &mut HashSet<String>) -> Result<()> {
    plan.apply_throughout(|node| {
        let inputs = node.inputs();
        node.apply_exprs(|root| note_in(root, &inputs, found))
    })
    .map(drop)
}

pub(crate) fn note_in(root: &Expr, inputs: &[&LogicalPlan], found: &mut HashSet<String>) -> Result<TreeNodeRecursion> {
    root.apply(|expr| {
        if let Expr::Cast(cast) = expr
            && PgType::of(cast.field.data_type()).base == BaseType::Column(ColumnType::TimestampTz)
        {
            let values = match &*cast.expr {
                Expr::ScalarFunction(call) if call.name() == "make_array" => &call.args[..],
                value => std::slice::from_ref(value),
            };
            found.extend(values.iter().filter_map(|value| text_of(value, inputs)).map(str::to_owned));
        }
        Ok(TreeNodeRecursion::Continue)
    })
}

fn text_of<'a>(value: &'a Expr, inputs: &[&'a LogicalPlan]) -> Option<&'a str> {
    match (value, inputs) {
        // One side of a `UNION` is cast to the type of the other.
        (Expr::Column(column), [side]) => literal_in(side, side.schema().maybe_index_of_column(column)?),
        _ => value.as_literal()?.try_as_str()?,
    }
}
