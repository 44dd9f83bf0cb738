//! The first copy of a large shard is committed in pieces, to a table that others read meanwhile. Until it is whole, the table is
//! planned as a view that leaves its rows out.

use std::sync::Arc;

use datafusion::catalog::TableProvider;
use datafusion::catalog::view::ViewTable;
use datafusion::common::{Column, Result, ScalarValue, TableReference};
use datafusion::datasource::provider_as_source;
use datafusion::logical_expr::{Expr, LogicalPlanBuilder, lit};
use silt_core::RelationName;
use silt_scan::leaf::SiltTable;

use crate::request::QueryScope;

pub(super) fn leave_out(
    rows: Arc<dyn TableProvider>,
    name: &RelationName,
    scope: &QueryScope,
) -> Result<Arc<dyn TableProvider>> {
    let Some(named) = scope.catalog.table_named(name) else { return Ok(rows) };
    let table = SiltTable::from_provider(Arc::clone(&rows)).map_or(named.id, |stored| stored.id());
    let hidden = scope.snapshot.catalog().sources.hidden_shards(table);
    if hidden.is_empty() {
        return Ok(rows);
    }
    let shard = Expr::Column(Column::new_unqualified(rows.schema().field(0).name()));
    let hidden = hidden.iter().map(|name| lit(ScalarValue::Utf8View(Some(name.clone())))).collect();
    let all =
        LogicalPlanBuilder::scan(TableReference::partial(name.schema(), name.name()), provider_as_source(rows), None)?;
    Ok(Arc::new(ViewTable::new(all.filter(shard.in_list(hidden, true))?.build()?, None)))
}
