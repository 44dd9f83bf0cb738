//! `silt.query_history` is stored as one table, of which a role sees only the statements of the logins whose rights it has.

use std::sync::Arc;

use datafusion::catalog::TableProvider;
use datafusion::catalog::view::ViewTable;
use datafusion::common::{Result, ScalarValue};
use datafusion::datasource::provider_as_source;
use datafusion::logical_expr::{Expr, LogicalPlanBuilder, col, lit};
use silt_core::access::RoleId;
use silt_core::catalog::Catalog;

use super::workarounds::barriers;
use crate::request::QueryScope;

pub(super) fn only(rows: Arc<dyn TableProvider>, role: RoleId, scope: &QueryScope) -> Result<Arc<dyn TableProvider>> {
    if scope.has_rights_of(role, RoleId::READ_ALL_STATS) {
        return Ok(rows);
    }
    let own = scope.catalog.access.roles.keys().filter(|&&other| scope.has_rights_of(role, other));
    let own = Vec::from_iter(own.chain([&role]).map(|role| lit(i64::from(role.0))));
    let is_own = col("login_oid").in_list(own, false);
    let plan = LogicalPlanBuilder::scan("silt.query_history", provider_as_source(rows), None)?.filter(is_own)?;
    // What a query has read, or held, tells of the rows that policies hide from it.
    let has_policies = |catalog: &Arc<Catalog>| catalog.tables.values().any(|table| table.row_security.is_enabled);
    let hides_sizes = scope.present.iter().chain([&scope.catalog]).any(has_policies);
    let shown = plan.schema().columns().into_iter().map(|column| match &*column.name {
        name @ ("bytes_read" | "peak_bytes") if hides_sizes => lit(ScalarValue::Int64(None)).alias(name),
        _ => Expr::Column(column),
    });
    let shown = Vec::from_iter(shown);
    Ok(Arc::new(ViewTable::new(barriers::around(plan.project(shown)?.build()?), None)))
}
