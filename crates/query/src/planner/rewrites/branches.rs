//! Distinct counts of several values, or one beside other aggregates, as a scan for each.
//!
//! A lone distinct count becomes an ordinary grouping, which runs inside the scan, on all cores, and can spill. Any other needs
//! a hash set for each group, and one thread merges all of a group's sets. Another scan of a few columns costs far less.
//!
//! ```text
//! SELECT k, count(DISTINCT x), sum(y) FROM t GROUP BY k
//!
//! SELECT k, max(a), max(b) FROM (SELECT k, count(DISTINCT x) AS a, NULL AS b FROM t GROUP BY k
//!                                UNION ALL SELECT k, NULL, sum(y) FROM t GROUP BY k) GROUP BY k
//! ```

use std::sync::Arc;

use datafusion::arrow::datatypes::DataType;
use datafusion::common::{Result, ScalarValue};
use datafusion::datasource::source_as_provider;
use datafusion::logical_expr::expr::AggregateFunction;
use datafusion::logical_expr::registry::FunctionRegistry;
use datafusion::logical_expr::{Aggregate, Expr, LogicalPlan, LogicalPlanBuilder, Union, ident, lit};
use itertools::Itertools;
use silt_scan::leaf::SiltTable;
use silt_sql::functions::extremes::FLOAT_MAX;
use silt_sql::plan_walk::Walk;
use silt_sql::types::NUMERIC;

use super::results::{as_count, in_place_of, simple_calls};

const MOST_BRANCHES: usize = 8;

/// `None` unless the aggregate has such calls, and reads one stored table.
pub(super) fn by_branches(totals: &Aggregate, functions: &dyn FunctionRegistry) -> Result<Option<LogicalPlan>> {
    let Some(calls) = simple_calls(totals) else { return Ok(None) };
    let counted = |call: &AggregateFunction| call.params.distinct.then(|| call.params.args[0].clone());
    let branches = calls.iter().copied().map(counted).unique().collect_vec();
    let keys = totals.group_expr.len();
    let types = totals.schema.fields().iter().skip(keys).map(|field| field.data_type()).collect_vec();
    let is_fit = (2..=MOST_BRANCHES).contains(&branches.len())
        && types.len() == calls.len()
        && calls.iter().map(|&call| Expr::AggregateFunction(call.clone()).schema_name().to_string()).all_unique()
        && types.iter().copied().all(is_kept_by_max)
        && !totals.group_expr.iter().any(Expr::is_volatile)
        && is_steady_scan(&totals.input)?;
    if !is_fit {
        return Ok(None);
    }

    let name = |index: usize| format!("__branch{index}");
    let key_columns = || (0..keys).map(|index| ident(name(index)));
    let branch = |value: &Option<Expr>| {
        let (mut own, mut results) = (Vec::new(), key_columns().collect_vec());
        for ((name, &call), ty) in (keys..).map(name).zip(&calls).zip(&types) {
            if counted(call) == *value {
                // DataFusion's rule for a lone distinct aggregate does not look inside an alias.
                own.push(Expr::AggregateFunction(call.clone()));
                results.push(Expr::AggregateFunction(call.clone()).alias(name));
            } else {
                results.push(lit(ScalarValue::try_new_null(ty)?).alias(name));
            }
        }
        let keys = totals.group_expr.iter().enumerate().map(|(index, key)| key.clone().unalias().alias(name(index)));
        let groups = LogicalPlan::Aggregate(Aggregate::try_new(totals.input.clone(), keys.collect(), own)?);
        LogicalPlanBuilder::from(groups).project(results)?.build().map(Arc::new)
    };
    let united = LogicalPlan::Union(Union::try_new(branches.iter().map(branch).try_collect()?)?);

    let (mut picks, mut results) = (Vec::new(), key_columns().collect_vec());
    for ((name, call), ty) in (keys..).map(name).zip(&calls).zip(&types) {
        let picked = format!("{name}_picked");
        let max = if ty.is_floating() { Arc::clone(&FLOAT_MAX) } else { functions.udaf("max")? };
        picks.push(max.call(vec![ident(name)]).alias(&picked));
        results.push(if call.func.name() == "count" { as_count(ident(picked))? } else { ident(picked) });
    }
    in_place_of(totals, Aggregate::try_new(united.into(), key_columns().collect(), picks)?, results).map(Some)
}

/// Whether the `max` of one value of this type is sure to be that very value.
fn is_kept_by_max(ty: &DataType) -> bool {
    ty.is_signed_integer()
        || ty.is_floating()
        || matches!(ty, DataType::Decimal128(..) | &NUMERIC | DataType::Date32 | DataType::Timestamp(..))
}

/// Whether it only filters and projects a stored table, and gives the same rows each time.
fn is_steady_scan(plan: &LogicalPlan) -> Result<bool> {
    let varies = plan.exists(|node| {
        let is_known = match node {
            LogicalPlan::TableScan(scan) => {
                scan.fetch.is_none()
                    && source_as_provider(&scan.source).ok().and_then(SiltTable::from_provider).is_some()
            }
            _ => matches!(node, LogicalPlan::Filter(_) | LogicalPlan::Projection(_) | LogicalPlan::SubqueryAlias(_)),
        };
        Ok(!is_known || node.expressions().iter().any(Expr::is_volatile))
    });
    varies.map(|varies| !varies)
}
