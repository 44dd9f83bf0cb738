//! Gives the scan of a series a name that has its arguments in it.
//!
//! DataFusion takes two scans for the same if their names are, and would name every series `generate_series()`. One
//! subquery then stands in for another. `lookalikes.slt` shows when this can go.

use datafusion::arrow::datatypes::DataType;
use datafusion::common::{Column, DFSchema, Result, TableReference, plan_err};
use datafusion::logical_expr::planner::{PlannedRelation, RelationPlanner, RelationPlannerContext, RelationPlanning};
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlanBuilder, cast};
use datafusion::sql::sqlparser::ast::{FunctionArg, FunctionArgExpr, TableFactor};
use itertools::Itertools;
use silt_sql::functions::signature::Type;
use silt_syntax::tree::syntax::last_name;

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
        let is_of_ints = function == "generate_series" && are_ints(&arguments);
        let rows = planner.context_provider().get_table_function_source(&function, arguments)?;
        let mut rows = LogicalPlanBuilder::scan(name, rows, None)?;
        if is_of_ints {
            let column = Column::from(rows.schema().qualified_field(0));
            rows = rows.project([cast(column.clone().into(), DataType::Int32).alias(column.name)])?;
        }
        Ok(RelationPlanning::Planned(Box::new(PlannedRelation::new(rows.build()?, alias))))
    }
}

/// Whether PostgreSQL makes a series of `INT`s of these. DataFusion's is always one of `BIGINT`s.
fn are_ints(arguments: &[Expr]) -> bool {
    let type_of =
        |argument: &Expr| Some(Type::of_argument(&argument.get_type(&DFSchema::empty()).ok()?, argument.as_literal()));
    let known = arguments.iter().filter_map(type_of).filter(|&ty| ty != Type::Unknown);
    matches!(known.max(), Some(Type::Int2 | Type::Int4))
}
