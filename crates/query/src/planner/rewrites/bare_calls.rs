//! A distinct count of texts, in the form that DataFusion's rule turns into groups.
//!
//! Groups run on all cores and can spill, and a set of texts does neither. But that rule does not look inside an alias, and a call has
//! one if any function in it has been respelled, as in `count(DISTINCT lower(email))`. So the names move to a projection above.

use datafusion::arrow::datatypes::DataType;
use datafusion::common::Result;
use datafusion::logical_expr::expr::AggregateFunction;
use datafusion::logical_expr::{Aggregate, Expr, ExprSchemable, LogicalPlan};
use itertools::Itertools;

use super::results::{in_place_of, simple_calls};

/// `None` unless it has one such count, and nothing else but extremes. A sum in two steps might overflow where the whole does not.
pub(super) fn without_aliases(totals: &Aggregate) -> Result<Option<LogicalPlan>> {
    let has_alias = totals.aggr_expr.iter().any(|call| matches!(call, Expr::Alias(_)));
    let Some(calls) = simple_calls(totals).filter(|_| has_alias) else { return Ok(None) };
    let is_extreme = |call: &AggregateFunction| matches!(call.func.name(), "min" | "max") && !call.params.distinct;
    let Ok(count) = calls.iter().filter(|call| !is_extreme(call)).exactly_one() else { return Ok(None) };
    let bare = calls.iter().map(|&call| Expr::AggregateFunction(call.clone())).collect_vec();
    let all = || totals.group_expr.iter().chain(&bare);
    let is_fit = count.func.name() == "count"
        && count.params.distinct
        && count.params.args[0].get_type(totals.input.schema())? == DataType::Utf8View
        && calls.iter().all(|call| call.params.filter.is_none())
        && !all().any(Expr::is_volatile)
        && all().map(|expr| expr.schema_name().to_string()).all_unique();
    if !is_fit {
        return Ok(None);
    }
    let groups = Aggregate::try_new(totals.input.clone(), totals.group_expr.clone(), bare)?;
    let results = groups.schema.columns().into_iter().map(Expr::Column).collect();
    in_place_of(totals, groups, results).map(Some)
}
