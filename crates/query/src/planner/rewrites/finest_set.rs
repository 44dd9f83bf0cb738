//! `ROLLUP` and `CUBE`, as totals of the groups of their finest set.
//!
//! DataFusion hashes every row once for each set. Here the rows are first grouped by all the keys, which can be done inside
//! the scan, and only those groups are hashed for each set.
//!
//! ```text
//! SELECT a, b, count(*) FROM t GROUP BY ROLLUP (a, b)
//!
//! SELECT a, b, sum(n) FROM (SELECT a, b, count(*) AS n FROM t GROUP BY a, b) GROUP BY ROLLUP (a, b)
//! ```
//!
//! The finest set must be one of the query's own. So if one of its sums overflows, the query would have failed in any case.

use datafusion::arrow::datatypes::DataType;
use datafusion::common::{Column, Result};
use datafusion::functions_aggregate::count::count_udaf;
use datafusion::logical_expr::expr::AggregateFunction;
use datafusion::logical_expr::{Aggregate, Expr, ExprSchemable, GroupingSet, LogicalPlan, ident};
use itertools::Itertools;
use silt_sql::functions::casts::NAMED_CAST;
use silt_sql::functions::numeric::NUMERIC_DIV;
use silt_sql::functions::sum::{EXACT_SUM, MOST_AVERAGED_DIGITS};
use silt_sql::types::NUMERIC;

use super::results::{as_count, in_place_of, simple_calls};

/// It begins the name of each column that the first step makes.
const PREFIX: &str = "__finest";

/// `None` unless the keys are columns, one set has them all, and every call can be taken in two steps.
pub(super) fn grouped_first(totals: &Aggregate) -> Result<Option<LogicalPlan>> {
    let (Some(keys), Some(calls)) = (finest_keys(totals), simple_calls(totals)) else { return Ok(None) };
    let is_second_step = totals.input.schema().fields().iter().any(|field| field.name().starts_with(PREFIX));
    if is_second_step || calls.is_empty() || calls.iter().any(|call| call.params.distinct) {
        return Ok(None);
    }

    let (mut first, mut second) = (Vec::new(), Vec::new());
    let mut in_two_steps = |call: AggregateFunction| {
        let name = format!("{PREFIX}{}", first.len());
        let combiner = if call.func.name() == "count" { EXACT_SUM.clone() } else { call.func.clone() };
        first.push(Expr::AggregateFunction(call).alias(&name));
        second.push(combiner.call(vec![ident(&name)]).alias(format!("{name}_total")));
        ident(format!("{name}_total"))
    };
    let key_columns = totals.schema.columns().into_iter().take(totals.schema.fields().len() - calls.len());
    let mut results = key_columns.map(Expr::Column).collect_vec();
    for call in calls {
        let ty = call.params.args[0].get_type(totals.input.schema())?;
        results.push(match (call.func.name(), &ty) {
            ("count", _) => as_count(in_two_steps(call.clone()))?,
            ("min" | "max", _) | ("sum", DataType::Int32 | DataType::Int64 | DataType::Decimal128(..) | &NUMERIC) => {
                in_two_steps(call.clone())
            }
            (
                "avg",
                DataType::Int32 | DataType::Int64 | DataType::Decimal128(..=MOST_AVERAGED_DIGITS, _) | &NUMERIC,
            ) => {
                let sum = AggregateFunction { func: EXACT_SUM.clone(), ..call.clone() };
                let count = AggregateFunction { func: count_udaf(), ..call.clone() };
                NUMERIC_DIV.call(vec![in_two_steps(sum), in_two_steps(count)])
            }
            _ => return Ok(None),
        });
    }
    let keys = keys.into_iter().cloned().map(Expr::Column).collect();
    let finest = LogicalPlan::Aggregate(Aggregate::try_new(totals.input.clone(), keys, first)?);
    in_place_of(totals, Aggregate::try_new(finest.into(), totals.group_expr.clone(), second)?, results).map(Some)
}

fn finest_keys(totals: &Aggregate) -> Option<Vec<&Column>> {
    let [Expr::GroupingSet(GroupingSet::GroupingSets(sets))] = &totals.group_expr[..] else { return None };
    let keys = sets.iter().flatten().unique().collect_vec();
    let has_finest = sets.iter().any(|set| keys.iter().all(|key| set.contains(key)));
    let columns = keys.into_iter().map(column_of).collect::<Option<Vec<_>>>()?;
    (has_finest && !columns.is_empty()).then(|| columns.into_iter().unique().collect())
}

/// Each key has been wrapped in a function that changes nothing, to hide it from the optimiser.
fn column_of(key: &Expr) -> Option<&Column> {
    match key {
        Expr::Alias(alias) => column_of(&alias.expr),
        Expr::ScalarFunction(call) if call.func == *NAMED_CAST => column_of(&call.args[0]),
        _ => key.try_as_col(),
    }
}
