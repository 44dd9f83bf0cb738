//! A sorted `DISTINCT ON`, as the rows that a window numbers first.
//!
//! DataFusion makes a `first_value` of each item, and each of those keeps and compares its own copy of the order. A window compares
//! rows once, and [most of them](silt_exec::windows::drop_outranked) never reach its sort.
//!
//! ```text
//! SELECT DISTINCT ON (k) x, y FROM t ORDER BY k, at DESC
//!
//! SELECT x, y FROM (SELECT *, row_number() OVER (PARTITION BY k ORDER BY at DESC) AS n FROM t) WHERE n = 1 ORDER BY k
//! ```

use datafusion::common::Result;
use datafusion::logical_expr::{DistinctOn, Expr, LogicalPlan, LogicalPlanBuilder, Sort, ident, lit};
use itertools::Itertools;

use crate::planner::numbering::numbered;

const NUMBER: &str = "__first row";

/// `None` unless the order begins with the keys, and goes on to choose among their rows.
pub(super) fn by_window(on: &DistinctOn) -> Result<Option<LogicalPlan>> {
    let keys = on.on_expr.iter().cloned().map(Expr::unalias).collect_vec();
    let order = on.sort_expr.iter().flatten().map(|key| key.with_expr(key.expr.clone().unalias())).collect_vec();
    let Some((of_keys, of_rows @ [_, ..])) = order.split_at_checked(keys.len()) else { return Ok(None) };
    let sorted = || order.iter().map(|key| &key.expr);
    // The keys are computed once for the window, and again for the sort.
    let is_fit = sorted().take(keys.len()).eq(&keys)
        && sorted().all_unique()
        && sorted().all(|key| key.any_column_refs() && !key.is_volatile() && !key.contains_outer())
        && !on.input.schema().has_column_with_unqualified_name(NUMBER);
    if !is_fit {
        return Ok(None);
    }
    let rows = numbered(LogicalPlan::clone(&on.input), keys, of_rows.to_vec(), NUMBER)?;
    let firsts = LogicalPlanBuilder::from(rows).filter(ident(NUMBER).eq(lit(1_u64)))?.build()?;
    let sorted = LogicalPlan::Sort(Sort { expr: of_keys.to_vec(), input: firsts.into(), fetch: None });
    let items = on.select_expr.iter().zip(on.schema.iter());
    let items =
        items.map(|(item, (table, field))| item.clone().unalias().alias_qualified(table.cloned(), field.name()));
    LogicalPlanBuilder::from(sorted).project(items)?.build().map(Some)
}
