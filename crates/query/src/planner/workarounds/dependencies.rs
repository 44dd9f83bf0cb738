//! Keeps DataFusion from seeing any functional dependency, since Silt has proved none.
//!
//! DataFusion notes that the key of a group determines its other columns, and goes on believing so above a join or an
//! `unnest`. On that word its planner adds keys to `GROUP BY` and narrows a window's frame, and its rules drop keys of groups
//! and sorts, and `DISTINCT`. It works them out again whenever it builds a node, so they are cleared wherever they would be read:
//! in each item of a `FROM` clause, and before each such rule. `dependencies.slt` shows when this can go.

use std::sync::Arc;

use datafusion::common::tree_node::Transformed;
use datafusion::common::{DFSchema, FunctionalDependencies, Result};
use datafusion::logical_expr::planner::{PlannedRelation, RelationPlanner, RelationPlannerContext, RelationPlanning};
use datafusion::logical_expr::{Distinct, LogicalPlan};
use datafusion::optimizer::{ApplyOrder, OptimizerConfig, OptimizerRule};
use datafusion::sql::sqlparser::ast::{TableAlias, TableFactor};
use silt_sql::plan_walk::Walk;
use silt_syntax::tree::syntax::quoted;

/// The alias of an item that has been handed back to DataFusion, which offers it to us again. No client can write it.
const HANDED_BACK: &str = "\0";

#[derive(Debug)]
pub(crate) struct ForgetDependencies;

/// Plans each item of a `FROM` clause, changes it by this function, and clears its dependencies.
#[derive(Debug)]
pub(crate) struct FromItems(pub fn(LogicalPlan) -> Result<LogicalPlan>);

impl RelationPlanner for FromItems {
    fn plan_relation(
        &self,
        mut item: TableFactor,
        planner: &mut dyn RelationPlannerContext,
    ) -> Result<RelationPlanning> {
        if let TableFactor::Table { alias, .. } | TableFactor::Derived { alias, .. } = &mut item
            && alias.take_if(|alias| alias.name.value == HANDED_BACK).is_none()
        {
            let mark = TableAlias { explicit: true, name: quoted(HANDED_BACK), columns: Vec::new(), at: None };
            let alias = alias.replace(mark);
            let plan = forget(self.0(planner.plan(item)?)?)?.data;
            return Ok(RelationPlanning::Planned(Box::new(PlannedRelation::new(plan, alias))));
        }
        Ok(RelationPlanning::Original(Box::new(item)))
    }
}

impl OptimizerRule for ForgetDependencies {
    fn name(&self) -> &str {
        "forget_dependencies"
    }

    fn apply_order(&self) -> Option<ApplyOrder> {
        Some(ApplyOrder::BottomUp)
    }

    fn rewrite(&self, node: LogicalPlan, _: &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>> {
        forget(node)
    }
}

/// Clears the dependencies among a node's own columns.
pub(super) fn forget(mut node: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
    if node.schema().functional_dependencies().is_empty() {
        return Ok(Transformed::no(node));
    }
    let schema = match &mut node {
        LogicalPlan::Projection(node) => &mut node.schema,
        LogicalPlan::Aggregate(node) => &mut node.schema,
        LogicalPlan::Window(node) => &mut node.schema,
        LogicalPlan::Join(node) => &mut node.schema,
        LogicalPlan::Union(node) => &mut node.schema,
        LogicalPlan::SubqueryAlias(node) => &mut node.schema,
        LogicalPlan::Unnest(node) => &mut node.schema,
        LogicalPlan::Distinct(Distinct::On(node)) => &mut node.schema,
        LogicalPlan::RecursiveQuery(node) => &mut node.schema,
        LogicalPlan::EmptyRelation(node) => &mut node.schema,
        LogicalPlan::Values(node) => &mut node.schema,
        LogicalPlan::TableScan(node) => &mut node.projected_schema,
        // The others have the schema of their input.
        _ => return node.map_children(forget),
    };
    *schema = Arc::new(DFSchema::clone(schema).with_functional_dependencies(FunctionalDependencies::empty())?);
    Ok(Transformed::yes(node))
}
