//! Tells each union which of its columns may be null, once the optimiser has changed its sides.
//!
//! `DISTINCT ON` becomes an aggregate, and a subquery an outer join, and their columns may be null. A union above them goes
//! on saying that they never are, and an aggregate above the union then refuses to run.
//!
//! The tests of `DISTINCT ON` and `EXISTS` below a union, in `random_finds.slt`, show when this can go.

use std::sync::Arc;

use datafusion::arrow::datatypes::Field;
use datafusion::common::tree_node::Transformed;
use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::{LogicalPlan, Union};
use datafusion::optimizer::{OptimizerConfig, OptimizerRule};
use silt_sql::plan_walk::WalkPlan;

/// It is given the whole plan, and must run after all of DataFusion's rules.
#[derive(Debug)]
pub(super) struct RefreshUnionNulls;

impl OptimizerRule for RefreshUnionNulls {
    fn name(&self) -> &str {
        "refresh_union_nulls"
    }

    fn rewrite(&self, plan: LogicalPlan, _: &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>> {
        // Once one node's columns have changed, so may those of any above it.
        let mut is_stale = false;
        plan.transform_up_throughout(|node| match node {
            LogicalPlan::Union(union) => {
                let union = with_nulls_of_sides(union)?;
                is_stale |= union.transformed;
                Ok(union.update_data(LogicalPlan::Union))
            }
            other if is_stale => other.recompute_schema().map(Transformed::yes),
            other => Ok(Transformed::no(other)),
        })
    }
}

fn with_nulls_of_sides(union: Union) -> Result<Transformed<Union>> {
    let may_be_null = |index| union.inputs.iter().any(|side| side.schema().field(index).is_nullable());
    if union.schema.fields().iter().enumerate().all(|(index, field)| field.is_nullable() || !may_be_null(index)) {
        return Ok(Transformed::no(union));
    }
    let fields = union.schema.iter().enumerate().map(|(index, (table, field))| {
        (table.cloned(), Arc::new(Field::clone(field).with_nullable(field.is_nullable() || may_be_null(index))))
    });
    let schema = DFSchema::new_with_metadata(fields.collect(), union.schema.metadata().clone())?;
    Ok(Transformed::yes(Union { schema: schema.into(), ..union }))
}
