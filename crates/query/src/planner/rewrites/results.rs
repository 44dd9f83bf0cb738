//! What the rewrites of an aggregate have in common: reading its calls, and giving their results the old names.

use datafusion::arrow::datatypes::DataType;
use datafusion::common::Result;
use datafusion::logical_expr::expr::AggregateFunction;
use datafusion::logical_expr::{Aggregate, Expr, ExprSchemable, LogicalPlan, LogicalPlanBuilder, cast, lit, when};

/// The aggregate's calls, if each has one argument and no order.
pub fn simple_calls(totals: &Aggregate) -> Option<Vec<&AggregateFunction>> {
    totals.aggr_expr.iter().map(simple_call).collect()
}

fn simple_call(aggregate: &Expr) -> Option<&AggregateFunction> {
    match aggregate {
        Expr::Alias(alias) => simple_call(&alias.expr),
        Expr::AggregateFunction(call) if call.params.args.len() == 1 && call.params.order_by.is_empty() => Some(call),
        _ => None,
    }
}

/// A count that was made by another aggregate, which may give a null where a count never does.
pub fn as_count(total: Expr) -> Result<Expr> {
    when(total.clone().is_not_null(), cast(total, DataType::Int64)).otherwise(lit(0_i64))
}

/// Projects `results` from `groups`, with the names and types of the columns of `old`. A sum of sums may be of a wider type.
pub fn in_place_of(old: &Aggregate, groups: Aggregate, results: Vec<Expr>) -> Result<LogicalPlan> {
    assert_eq!(results.len(), old.schema.fields().len(), "each column has its result");
    let mut named = Vec::new();
    for (result, (table, field)) in results.into_iter().zip(old.schema.iter()) {
        named.push(result.cast_to(field.data_type(), &groups.schema)?.alias_qualified(table.cloned(), field.name()));
    }
    LogicalPlanBuilder::from(LogicalPlan::Aggregate(groups)).project(named)?.build()
}
