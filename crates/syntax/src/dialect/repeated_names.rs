//! Subqueries and unions that have two columns of one name, as `SELECT * FROM a JOIN b ON …` often has.
//!
//! DataFusion renames the second to `id:1` or `id_1`, so a client would be shown a name that the query does not have.

use datafusion::common::Column;
use datafusion::logical_expr::{self as logical, LogicalPlan, LogicalPlanBuilder};
use silt_core::Result;
use silt_sql::error::from_datafusion;

use crate::tree::names;

/// Gives the results that DataFusion has renamed the names that are `written` for them.
pub fn restore(plan: LogicalPlan, written: &[String]) -> Result<LogicalPlan> {
    let columns = plan.schema().columns();
    let is_renamed = |(column, name): (&Column, &String)| {
        column.name.strip_prefix(name).is_some_and(|suffix| suffix.starts_with([':', '_']))
    };
    if columns.len() != written.len() || !columns.iter().zip(written).any(is_renamed) {
        return Ok(plan);
    }
    let items = columns.iter().zip(written).enumerate().map(|(index, (column, name))| {
        let item = logical::Expr::Column(column.clone());
        // One suffix might be that of another result.
        if is_renamed((column, name)) { item.alias(names::repeated(&names::repeated(name, 0), index)) } else { item }
    });
    LogicalPlanBuilder::from(plan).project(items).and_then(LogicalPlanBuilder::build).map_err(from_datafusion)
}
