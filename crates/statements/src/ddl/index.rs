//! `CREATE INDEX`. Silt has no secondary indexes, because zone maps and the sort key do their work.
//!
//! An ordinary index changes no answer, so it is accepted with a notice and not kept. A unique one is a promise, so it is
//! accepted only if the primary key already keeps that promise. It is then kept as a `UNIQUE` constraint of the same
//! name, so that the key cannot be dropped from under it.

use datafusion::sql::sqlparser::ast::{self, Expr};
use itertools::Itertools;
use silt_core::access::Object;
use silt_core::catalog::{Catalog, Table};
use silt_core::names::WrittenName;
use silt_core::{Constraint, ConstraintKind, Error, Result};
use silt_log::ddl::wrong_kind;
use silt_log::{Alteration, Ddl};
use silt_txn::values::literal::Bindings;
use silt_txn::values::syntax;

/// Returns the notice, and the DDL that records a unique index.
pub(super) fn create_index(
    catalog: &Catalog,
    create: &ast::CreateIndex,
    bindings: &Bindings,
) -> Result<(String, Option<Ddl>)> {
    let name = bindings.relation(catalog, &create.table_name)?;
    let table = catalog.table_named(&name).ok_or_else(|| wrong_kind(&name, "table"))?;
    catalog.access.check_owner(bindings.settings.role, &Object::Relation(name.clone()))?;
    let mut indexed = Vec::new();
    for part in &create.columns {
        if let Expr::Identifier(column) = &part.column.expr {
            indexed.push(&table.schema.columns[syntax::column(table, &syntax::name(column))?]);
        }
    }
    if !create.unique {
        return Ok((format!("the index is not kept: Silt skips rows of {name} by its order_by option instead"), None));
    }
    if !table.schema.key.iter().all(|id| indexed.iter().any(|column| column.id == *id)) {
        let message = format!("a unique index on {name} cannot be enforced, unless it includes the whole primary key");
        return Err(Error::unsupported(message));
    }
    let unnamed = || format!("{}_{}_idx", name.name(), indexed.iter().map(|column| &column.name).join("_"));
    let index = create.name.as_ref().and_then(|given| syntax::parts(given).pop()).unwrap_or_else(unnamed);
    let is_new = table.schema.constraints.iter().all(|known| known.name != index);
    let constraint = Constraint { name: index, kind: ConstraintKind::Unique };
    let notice = format!("the index is not kept: the primary key of {name} already makes these columns unique");
    Ok((notice, is_new.then(|| altering(table, Alteration::AddConstraint(constraint)))))
}

/// The DDL that forgets the unique index of this name, if there is one.
pub(super) fn drop_index(catalog: &Catalog, index: &WrittenName, bindings: &Bindings) -> Result<Option<Ddl>> {
    let constraint = Constraint { name: index.name.clone(), kind: ConstraintKind::Unique };
    let tables = catalog.tables.values().filter(|table| table.schema.constraints.contains(&constraint)).collect_vec();
    if tables.is_empty() {
        return Ok(None);
    }
    let schemas = bindings.settings.search_path.searched(catalog, bindings.settings.role, index)?;
    let table = schemas.into_iter().find_map(|schema| tables.iter().find(|table| table.name.schema() == schema));
    Ok(table.map(|table| altering(table, Alteration::DropConstraint { name: constraint.name })))
}

fn altering(table: &Table, alteration: Alteration) -> Ddl {
    Ddl::AlterTable { name: table.name.clone(), if_exists: false, alterations: vec![alteration] }
}
