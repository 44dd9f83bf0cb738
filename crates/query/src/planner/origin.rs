//! Which of `TEXT`, `VARCHAR`, `JSON` and `JSONB` a column is. To Arrow they are all strings, but drivers decode them
//! differently, so a column is traced back through the plan to the table or the function that it came from.

use datafusion::common::Column;
use datafusion::logical_expr::{Distinct, Expr, LogicalPlan};
use silt_core::ColumnType;
use silt_core::catalog::Catalog;

/// `None` for plain text, and for what is not a string.
pub(super) fn text_type(plan: &LogicalPlan, column: &Column, catalog: Option<&Catalog>) -> Option<ColumnType> {
    let index = plan.schema().maybe_index_of_column(column)?;
    if !plan.schema().field(index).data_type().is_string() {
        return None;
    }
    let by_position = |input: &LogicalPlan| text_type(input, &input.schema().qualified_field(index).into(), catalog);
    match plan {
        LogicalPlan::TableScan(scan) => {
            Some(catalog?.table_named(scan.table_name.table())?.schema.column_named(&column.name)?.ty)
        }
        LogicalPlan::Projection(projection) => of_expr(&projection.expr[index], &projection.input, catalog),
        LogicalPlan::Distinct(Distinct::On(on)) => of_expr(&on.select_expr[index], &on.input, catalog),
        LogicalPlan::SubqueryAlias(alias) => by_position(&alias.input),
        LogicalPlan::Union(union) => {
            union.inputs.iter().map(|input| by_position(input)).reduce(|a, b| a.filter(|_| a == b))?
        }
        LogicalPlan::Aggregate(aggregate) => of_expr(aggregate.group_expr.get(index)?, &aggregate.input, catalog),
        _ => plan.inputs().into_iter().find_map(|input| text_type(input, column, catalog)),
    }
}

pub(super) fn of_expr(expr: &Expr, input: &LogicalPlan, catalog: Option<&Catalog>) -> Option<ColumnType> {
    match expr {
        Expr::Column(column) => text_type(input, column, catalog),
        Expr::Alias(alias) => of_expr(&alias.expr, input, catalog),
        Expr::ScalarSubquery(query) => text_type(&query.subquery, query.subquery.schema().columns().first()?, catalog),
        Expr::ScalarFunction(call) => match call.name() {
            "json" => Some(ColumnType::Json),
            "jsonb" => Some(ColumnType::Jsonb),
            "json_member" | "coalesce" => of_expr(call.args.first()?, input, catalog)
                .filter(|ty| matches!(ty, ColumnType::Json | ColumnType::Jsonb)),
            _ => None,
        },
        _ => None,
    }
}
