//! Gives the scan of a series a name that has its arguments in it.
//!
//! DataFusion takes two scans for the same if their names are, and would name every series `generate_series()`. One
//! subquery then stands in for another. `lookalikes.slt` shows when this can go.

use datafusion::common::{DFSchema, Result, TableReference, plan_err};
use datafusion::logical_expr::LogicalPlanBuilder;
use datafusion::logical_expr::planner::{PlannedRelation, RelationPlanner, RelationPlannerContext, RelationPlanning};
use datafusion::sql::sqlparser::ast::{FunctionArg, FunctionArgExpr, TableFactor};
use itertools::Itertools;

use crate::planner::tree::syntax::last_name;

#[derive(Debug)]
pub(crate) struct NamesSeries;

impl RelationPlanner for NamesSeries {
    fn plan_relation(&self, item: TableFactor, planner: &mut dyn RelationPlannerContext) -> Result<RelationPlanning> {
        let TableFactor::Table { name, alias, args: Some(call), .. } = item else {
            return Ok(RelationPlanning::Original(Box::new(item)));
        };
        let argument = |argument| match argument {
            FunctionArg::Unnamed(FunctionArgExpr::Expr(value)) => planner.sql_to_expr(value, &DFSchema::empty()),
            _ => plan_err!("a function in FROM takes only plain arguments"),
        };
        let arguments: Vec<_> = call.args.into_iter().map(argument).try_collect()?;
        let function = last_name(&name);
        let name = TableReference::bare(format!("{function}({})", arguments.iter().format(", ")));
        let rows = planner.context_provider().get_table_function_source(&function, arguments)?;
        let scan = LogicalPlanBuilder::scan(name, rows, None)?.build()?;
        Ok(RelationPlanning::Planned(Box::new(PlannedRelation::new(scan, alias))))
    }
}
