//! An estimate of the memory that a kept plan holds, with all that is later made from it.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use datafusion::common::tree_node::TreeNodeRecursion::Continue;
use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::{Expr, LogicalPlan};
use silt_sql::plan_walk::{Walk, WalkPlan};

const NODE_BYTES: usize = 1 << 10;
const COLUMN_BYTES: usize = 256;
/// Vectors have room to spare, and names and types are on the heap.
const EXPR_BYTES: usize = 2 * size_of::<Expr>();

/// Physical operators count for as much as the logical plan that they are made from.
pub(crate) struct PlanWeight {
    own_bytes: u64,
    /// A plan shares this with those that are derived from it.
    total_bytes: Arc<AtomicU64>,
}

impl PlanWeight {
    /// `other_bytes` is what is kept beside the plan.
    pub(crate) fn of(plan: &LogicalPlan, other_bytes: usize) -> Result<Self> {
        let own_bytes = bytes_of(plan)?;
        // The first operators count from the start, because the plan may never be found, and so weighed, again.
        Ok(Self { own_bytes, total_bytes: Arc::new(AtomicU64::new(2 * own_bytes + other_bytes as u64)) })
    }

    /// The weight of a plan that is kept inside this one.
    pub(crate) fn derive(&self, plan: &LogicalPlan) -> Result<Self> {
        Ok(Self { own_bytes: bytes_of(plan)?, total_bytes: Arc::clone(&self.total_bytes) })
    }

    /// Counts a derived plan, or one more set of operators, that has been kept.
    pub(crate) fn add_copy(&self) {
        self.total_bytes.fetch_add(self.own_bytes, Relaxed);
    }

    pub(crate) fn total_bytes(&self) -> u64 {
        self.total_bytes.load(Relaxed)
    }
}

fn bytes_of(plan: &LogicalPlan) -> Result<u64> {
    let mut bytes = 0;
    plan.apply_throughout(|node| {
        bytes += NODE_BYTES + bytes_of_columns(node.schema());
        if let LogicalPlan::TableScan(scan) = node {
            bytes += COLUMN_BYTES * scan.source.schema().fields().len();
        }
        node.apply_exprs(|root| {
            root.apply(|expr| {
                bytes += EXPR_BYTES + bytes_of_contents(expr);
                Ok(Continue)
            })
        })
    })?;
    Ok(bytes as u64)
}

fn bytes_of_columns(schema: &DFSchema) -> usize {
    schema.fields().iter().map(|field| COLUMN_BYTES + field.name().len()).sum()
}

/// A computed column is named after its expression, constants included.
fn bytes_of_contents(expr: &Expr) -> usize {
    match expr {
        Expr::Literal(value, _) => value.size(),
        Expr::Alias(alias) => alias.name.len(),
        Expr::Column(column) => column.name.len(),
        _ => 0,
    }
}

#[cfg(test)]
mod tests {
    use datafusion::logical_expr::{LogicalPlanBuilder, lit};

    use super::*;

    #[test]
    fn every_item_of_a_list_counts_in_every_copy() {
        let test = lit(0).in_list((0..1000).map(lit).collect(), false);
        let plan = LogicalPlanBuilder::empty(true).filter(test).and_then(LogicalPlanBuilder::build).unwrap();
        let list_bytes = 1000 * size_of::<Expr>() as u64;
        let weight = PlanWeight::of(&plan, 0).unwrap();
        let at_first = weight.total_bytes();
        assert!(at_first > list_bytes);
        weight.derive(&plan).unwrap().add_copy();
        assert!(weight.total_bytes() > at_first + list_bytes);
    }
}
