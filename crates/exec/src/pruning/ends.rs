//! Aggregates whose answers lie at one end of a table's order.
//!
//! - `min` and `max` need only the first row in some order, which a [top-k](silt_scan::fused) finds by the zone maps.
//! - The first k groups by a bucket of the sort key are sought among the rows at that end. Once k have been seen there, no later key can be
//!   in the answer, wherever its rows are. So a wrong guess of how far to look costs only time.

use std::sync::Arc;

use datafusion::arrow::datatypes::DataType;
use datafusion::common::Result as DataFusionResult;
use datafusion::logical_expr::{
    Aggregate, Expr, ExprSchemable, Filter, LogicalPlan, LogicalPlanBuilder, Sort, SortExpr, Union, lit,
};
use itertools::Itertools;
use silt_core::Result;
use silt_sql::functions::time::bounds::literal_of;
use silt_sql::types::TimeZone;

use super::{BoundedColumn, below, nodes_with, restricted, scanned, table_of, with_input, with_nodes};
use crate::joins::{KeyScanner, is_steady, rows_of};

/// A scan of fewer rows takes about as long as the query that would narrow it.
const MIN_SCANNED_ROWS: u64 = 1 << 20;
const MAX_GROUPS: usize = 1 << 12;
/// The first look is at this many rows. Each later one is at this many times more, up to that share of the scan.
const FIRST_ROWS: u64 = 1 << 16;
const GROWTH: u64 = 8;

enum EndQuestion<'a> {
    /// The orders of whose first rows the aggregate's answer is made.
    Extremes(&'a Aggregate, Vec<SortExpr>),
    /// The first so many groups, by one of their keys.
    Groups(&'a LogicalPlan, &'a Aggregate, SortExpr, usize),
}

/// Returns `None` if nothing has changed. `is_forced` narrows small scans too.
pub async fn with_ends_found(
    plan: &LogicalPlan,
    zone: &TimeZone,
    is_forced: bool,
    runner: &impl KeyScanner,
) -> Result<Option<LogicalPlan>> {
    let mut changes = Vec::new();
    for (node, end) in nodes_with(plan, &EndQuestion::of) {
        let (EndQuestion::Extremes(totals, _) | EndQuestion::Groups(_, totals, ..)) = &end;
        let Some((scan, table)) = scanned(&totals.input, lit(true)).and_then(|(scan, _)| Some((scan, table_of(scan)?)))
        else {
            continue;
        };
        if !is_forced && table.prune(&scan.filters).await?.rows_visited() < MIN_SCANNED_ROWS {
            continue;
        }
        let change = match end {
            EndQuestion::Extremes(totals, orders) => first_rows(&totals.input, orders).ok().map(|rows| (node, rows)),
            EndQuestion::Groups(node, totals, key, count) => {
                first_groups(totals, key, count, zone, runner).await?.map(|rows| (node, rows))
            }
        };
        changes.extend(change.map(|(node, rows)| (node, with_input(node, 0, rows))));
    }
    Ok(if changes.is_empty() { None } else { with_nodes(plan, &changes) })
}

impl<'a> EndQuestion<'a> {
    fn of(node: &'a LogicalPlan) -> Option<Self> {
        match node {
            LogicalPlan::Aggregate(totals) if totals.group_expr.is_empty() && is_one_scan(&totals.input) => {
                let orders =
                    totals.aggr_expr.iter().map(|call| order_for(call, &totals.input)).collect::<Option<Vec<_>>>()?;
                (!orders.is_empty()).then(|| Self::Extremes(totals, orders.into_iter().unique().collect()))
            }
            LogicalPlan::Sort(Sort { expr, input, fetch: Some(count @ 1..=MAX_GROUPS) }) => {
                let (mut node, mut key) = (&**input, expr.first()?.expr.clone());
                while let LogicalPlan::Projection(_) | LogicalPlan::SubqueryAlias(_) = node {
                    (key, node) = (below(node, key)?.1, node.inputs()[0]);
                }
                let LogicalPlan::Aggregate(totals) = node else { return None };
                let key =
                    totals.group_expr.get(totals.schema.maybe_index_of_column(key.try_as_col()?)?)?.clone().unalias();
                let is_plain =
                    |key: &Expr| !key.is_volatile() && !matches!(key.clone().unalias(), Expr::GroupingSet(_));
                let is_fit = is_one_scan(&totals.input) && totals.group_expr.iter().all(is_plain);
                let origin = BoundedColumn::of(&totals.input, &key).filter(|_| is_fit)?;
                origin
                    .table
                    .is_sorted_by(&origin.column.name)
                    .then(|| Self::Groups(node, totals, expr[0].with_expr(key), *count))
            }
            _ => None,
        }
    }
}

fn is_one_scan(plan: &LogicalPlan) -> bool {
    let mut node = plan;
    while let LogicalPlan::Filter(_) | LogicalPlan::Projection(_) | LogicalPlan::SubqueryAlias(_) = node {
        node = node.inputs()[0];
    }
    matches!(node, LogicalPlan::TableScan(_))
}

/// The order whose first row has the value of this call, if it is a `min` or `max` of a column that orders the table.
fn order_for(call: &Expr, input: &LogicalPlan) -> Option<SortExpr> {
    let Expr::AggregateFunction(call) = call.clone().unalias() else { return None };
    let ([value], None, name @ ("min" | "max")) = (&call.params.args[..], &call.params.filter, call.func.name()) else {
        return None;
    };
    let (scan, column) = scanned(input, value.clone())?;
    let ty = value.get_type(input.schema()).ok()?;
    let has_zone_maps = literal_of(0, &ty).is_some() || matches!(ty, DataType::Utf8View | DataType::FixedSizeBinary(_));
    let is_fit = has_zone_maps && table_of(scan)?.is_ordered_by(&column.try_as_col()?.name) && is_steady(input);
    is_fit.then(|| value.clone().sort(name == "min", false))
}

fn first_rows(input: &Arc<LogicalPlan>, orders: Vec<SortExpr>) -> DataFusionResult<LogicalPlan> {
    let first = |order| LogicalPlan::Sort(Sort { expr: vec![order], input: input.clone(), fetch: Some(1) });
    Ok(match orders.into_iter().map(first).exactly_one() {
        Ok(first) => first,
        Err(firsts) => {
            LogicalPlan::Union(Union { inputs: firsts.map(Arc::new).collect(), schema: input.schema().clone() })
        }
    })
}

/// The aggregate's input, without the rows of groups that come after the first `count`.
async fn first_groups(
    totals: &Aggregate,
    key: SortExpr,
    count: usize,
    zone: &TimeZone,
    runner: &impl KeyScanner,
) -> Result<Option<LogicalPlan>> {
    let Some(BoundedColumn { scan, table, column }) =
        BoundedColumn::of(&totals.input, &key.expr).filter(|_| is_steady(&totals.input))
    else {
        return Ok(None);
    };
    let spec = table.prune(&scan.filters).await?;
    let up_to = |value: Expr, end| if key.asc { value.lt_eq(lit(end)) } else { value.gt_eq(lit(end)) };
    let groups_up_to = |cut| {
        let column = Expr::Column(column.clone());
        let cut = literal_of(cut, &column.get_type(&scan.projected_schema).ok()?)?;
        let mut node = &*totals.input;
        while let [input] = node.inputs()[..] {
            node = input;
        }

        let rows = with_nodes(&totals.input, &[(node, restricted(node, up_to(column, cut), zone)?)])?;
        let others = totals.group_expr.iter().map(|it| it.clone().unalias()).filter(|it| *it != key.expr).unique();
        let keys = std::iter::once(key.expr.clone())
            .chain(others)
            .enumerate()
            .map(|(index, it)| it.alias(format!("key {index}")));
        let groups = LogicalPlanBuilder::from(LogicalPlan::Aggregate(
            Aggregate::try_new(rows.into(), keys.collect(), Vec::new()).ok()?,
        ));
        let first = Expr::from(groups.schema().qualified_field(0));
        let groups = groups.sort_with_limit([first.sort(key.asc, false)], Some(count)).ok()?;
        groups.select([0]).ok()?.build().ok()
    };
    let looks = std::iter::successors(Some(FIRST_ROWS), |rows| Some(rows * GROWTH));
    for rows in looks.take_while(|&rows| rows == FIRST_ROWS || rows <= spec.rows_visited() / GROWTH) {
        let Some(groups) = table.cut_at(&spec, rows, key.asc).and_then(groups_up_to) else { break };
        let Some(keys) = rows_of(groups, count, runner).await else { break };
        if let Some([last]) = keys.get(count - 1).map(|row| &row[..]).filter(|row| !row[0].is_null()) {
            let filter = up_to(key.expr.clone(), last.clone());
            let filter = if key.nulls_first { filter.or(key.expr.clone().is_null()) } else { filter };
            let rows = restricted(&totals.input, filter.clone(), zone);
            return Ok(rows.and_then(|rows| Filter::try_new(filter, rows.into()).ok()).map(LogicalPlan::Filter));
        }
    }
    Ok(None)
}
