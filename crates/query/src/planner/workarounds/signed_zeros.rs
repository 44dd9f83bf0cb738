//! Keeps the sign of a float zero that is the key of a group.

use std::sync::Arc;

use datafusion::common::{Column, Result, ScalarValue};
use datafusion::functions_aggregate::expr_fn::min;
use datafusion::logical_expr::utils::grouping_set_to_exprlist;
use datafusion::logical_expr::{Aggregate, Distinct, Expr, LogicalPlan, Projection, lit};
use silt_sql::functions::extremes::{SIGN_BIT, SIGNED_KEY};

/// DataFusion shows the key of a group of zeros as 0. This shows -0 if they all are. It asks the `min` of an integer, which
/// every rewrite can take in two steps. So a distinct count beside it still becomes a grouping, which can spill.
pub(crate) fn with_signs_of_zeros(node: &LogicalPlan) -> Result<Option<LogicalPlan>> {
    let schema = node.schema();
    let columns = || Vec::from_iter(schema.columns().into_iter().map(Expr::Column));
    let (input, keys, mut calls) = match node {
        _ if !schema.fields().iter().any(|field| field.data_type().is_floating()) => return Ok(None),
        LogicalPlan::Distinct(Distinct::All(input)) => (input, columns(), Vec::new()),
        LogicalPlan::Aggregate(totals) => (&totals.input, totals.group_expr.clone(), totals.aggr_expr.clone()),
        _ => return Ok(None),
    };
    let (mut columns, own_calls) = (columns(), calls.len());
    for (index, key) in grouping_set_to_exprlist(&keys)?.into_iter().enumerate() {
        let (name, (table, field)) = (format!("__signed zero {index}"), schema.qualified_field(index));
        if field.data_type().is_floating() && !key.is_volatile() && may_be_negative_zero(key) {
            calls.push(min(SIGN_BIT.call(vec![key.clone().unalias()])).alias(&name));
            let shown = SIGNED_KEY.call(vec![columns[index].clone(), Expr::Column(Column::new_unqualified(name))]);
            columns[index] = shown.alias_qualified(table.cloned(), field.name());
        }
    }
    (calls.len() > own_calls).then(|| regrouped(input, keys, calls, own_calls, columns)).transpose()
}

/// A field of a time never is, and asking would compute it again for each row.
fn may_be_negative_zero(key: &Expr) -> bool {
    match key {
        Expr::Alias(alias) => may_be_negative_zero(&alias.expr),
        Expr::ScalarFunction(call) => !call.name().starts_with("date_part("),
        _ => true,
    }
}

/// A grouping that has gained calls after its first `own_calls`, and shows these columns in place of those that it had.
pub(crate) fn regrouped(
    input: &Arc<LogicalPlan>,
    keys: Vec<Expr>,
    calls: Vec<Expr>,
    own_calls: usize,
    mut columns: Vec<Expr>,
) -> Result<LogicalPlan> {
    let groups = Aggregate::try_new(Arc::clone(input), keys, calls)?;
    if matches!(groups.group_expr[..], [Expr::GroupingSet(_)]) {
        // The number of the set comes after the keys. Nothing above reads it, and DataFusion drops it where `grouping` is called.
        let set_number = columns.len() - own_calls - 1;
        let zero = ScalarValue::new_zero(groups.schema.field(set_number).data_type())?;
        columns[set_number] = lit(zero).alias(Aggregate::INTERNAL_GROUPING_ID);
    }
    Projection::try_new(columns, Arc::new(LogicalPlan::Aggregate(groups))).map(LogicalPlan::Projection)
}
