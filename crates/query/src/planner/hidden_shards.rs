//! A large shard is [rewritten](silt_core::catalog::ShardRewrite) in pieces, in a table that others read meanwhile. Until that is
//! done, the table is planned as a view that has either all of the shard's old rows or all of its new ones.

use std::sync::Arc;

use datafusion::catalog::TableProvider;
use datafusion::catalog::view::ViewTable;
use datafusion::common::{Result, ScalarValue, TableReference};
use datafusion::datasource::provider_as_source;
use datafusion::logical_expr::{Case, Expr, LogicalPlan, LogicalPlanBuilder, Projection, lit};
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
    let sources = &scope.snapshot.catalog().sources;
    let text = |value: String| lit(ScalarValue::Utf8View(Some(value)));
    let hidden = Vec::from_iter(sources.hidden_values(table).map(text));
    let aliases = sources.rewrites(table).filter(|it| it.shows_alias());
    let aliases = Vec::from_iter(aliases.map(|it| (text(it.alias()).into(), text(it.shard.clone()).into())));
    if hidden.is_empty() && aliases.is_empty() {
        return Ok(rows);
    }
    let reference = TableReference::partial(name.schema(), name.name());
    let mut plan = LogicalPlanBuilder::scan(reference.clone(), provider_as_source(rows), None)?.build()?;
    let schema = Arc::clone(plan.schema());
    let mut columns = Vec::from_iter(schema.columns().into_iter().map(Expr::Column));
    let shard = columns[0].clone();
    if !hidden.is_empty() {
        plan = LogicalPlanBuilder::new(plan).filter(shard.clone().in_list(hidden, true))?.build()?;
    }
    if !aliases.is_empty() {
        let named = Case::new(Some(shard.clone().into()), aliases, Some(shard.into()));
        columns[0] = Expr::Case(named).alias_qualified(Some(reference), schema.field(0).name());
        // The table's own schema keeps its key, on which `GROUP BY` may rely.
        plan = LogicalPlan::Projection(Projection::try_new_with_schema(columns, plan.into(), schema)?);
    }
    Ok(Arc::new(ViewTable::new(plan, None)))
}
