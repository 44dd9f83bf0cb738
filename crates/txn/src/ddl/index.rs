//! `CREATE INDEX`. Silt has no secondary indexes, because zone maps and the sort key do their work.
//!
//! An ordinary index changes no answer, so it is accepted with a notice and not kept. A unique one is a promise, so it is
//! accepted only if the primary key already keeps that promise.

use datafusion::sql::sqlparser::ast::{self, Expr};
use silt_core::access::Object;
use silt_core::catalog::Catalog;
use silt_core::{Error, Result};
use silt_log::ddl::wrong_kind;

use crate::values::literal::Bindings;
use crate::values::syntax;

/// Returns the notice.
pub(super) fn create_index(catalog: &Catalog, create: &ast::CreateIndex, bindings: &Bindings) -> Result<String> {
    let name = bindings.relation(catalog, &create.table_name)?;
    let table = catalog.table_named(&name).ok_or_else(|| wrong_kind(&name, "table"))?;
    catalog.access.check_owner(bindings.settings.role, &Object::Relation(name.clone()))?;
    let mut indexed = Vec::new();
    for part in &create.columns {
        if let Expr::Identifier(column) = &part.column.expr {
            indexed.push(table.schema.columns[syntax::column(table, &syntax::name(column))?].id);
        }
    }
    if !create.unique {
        return Ok(format!("the index is not kept: Silt skips rows of {name} by its order_by option instead"));
    }
    if !table.schema.key.iter().all(|id| indexed.contains(id)) {
        let message = format!("a unique index on {name} cannot be enforced, unless it includes the whole primary key");
        return Err(Error::unsupported(message));
    }
    Ok(format!("the index is not kept: the primary key of {name} already makes these columns unique"))
}
