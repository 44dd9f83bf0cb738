//! Makes a plan compare, sort and group `JSONB` by its keys, and not by its text. [`super::text_types`] finds the places.

use std::sync::Arc;

use datafusion::arrow::datatypes::DataType;
use datafusion::common::{DFSchema, Result, not_impl_err};
use datafusion::functions_aggregate::expr_fn::first_value;
use datafusion::logical_expr::{Aggregate, Distinct, Expr, ExprSchemable, LogicalPlan, Projection};
use silt_sql::functions::json::order::JSONB_KEY;

/// Replaces a value with its key.
pub(super) fn use_key(value: &mut Expr) {
    *value = JSONB_KEY.call(vec![std::mem::take(value).unalias()]);
}

/// The keys of a plan's first column.
pub(super) fn keys_of_rows(rows: Arc<LogicalPlan>) -> Result<Arc<LogicalPlan>> {
    let key = JSONB_KEY.call(vec![Expr::from(rows.schema().qualified_field(0))]).alias("__key");
    Ok(Arc::new(LogicalPlan::Projection(Projection::try_new(vec![key], rows)?)))
}

/// Makes a node that groups its rows do so by the keys of the columns for which `is_jsonb` is true. Each group shows the
/// value of one of its rows, as in PostgreSQL.
pub(super) fn group_by_keys(node: LogicalPlan, is_jsonb: &[bool]) -> Result<LogicalPlan> {
    let schema = Arc::clone(node.schema());
    let groups_by_jsonb = |keys: usize| is_jsonb[..keys].contains(&true);
    let (input, mut keys, mut totals) = match node {
        LogicalPlan::Distinct(Distinct::All(input)) if groups_by_jsonb(is_jsonb.len()) => {
            (input, schema.columns().into_iter().map(Expr::Column).collect(), Vec::new())
        }
        LogicalPlan::Aggregate(totals) if groups_by_jsonb(is_jsonb.len() - totals.aggr_expr.len()) => {
            (totals.input, totals.group_expr, totals.aggr_expr)
        }
        LogicalPlan::RecursiveQuery(query) if query.is_distinct && groups_by_jsonb(is_jsonb.len()) => {
            return not_impl_err!("a recursive query that has JSONB columns needs UNION ALL");
        }
        other => return Ok(other),
    };
    if matches!(keys[..], [Expr::GroupingSet(_)]) {
        return not_impl_err!("grouping sets cannot have JSONB keys: cast them to text");
    }
    let mut columns = Vec::from_iter(schema.columns().into_iter().map(Expr::Column));
    for (index, key) in keys.iter_mut().enumerate().filter(|(index, _)| is_jsonb[*index]) {
        let (name, (table, field)) = (format!("__value {index}"), schema.qualified_field(index));
        totals.push(first_value(key.clone().unalias(), Vec::new()).alias(&name));
        columns[index] = Expr::Column(datafusion::common::Column::new_unqualified(name))
            .alias_qualified(table.cloned(), field.name());
        use_key(key);
        *key = std::mem::take(key).alias(format!("__key {index}"));
    }
    let groups = LogicalPlan::Aggregate(Aggregate::try_new(input, keys, totals)?);
    Projection::try_new(columns, Arc::new(groups)).map(LogicalPlan::Projection)
}

/// A row value that has a JSON field is marked with that field's type, but it is not JSON itself.
pub(super) fn is_row(value: &Expr, schema: &DFSchema) -> bool {
    matches!(value.get_type(schema), Ok(DataType::Struct(_)))
}
