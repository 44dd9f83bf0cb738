//! Which primary keys a view needs, because it groups by one and selects other columns of its table.
//!
//! `pg_dump` adds keys last, and must be told to create such a view later still. The answer comes from the view's text alone, so
//! a key may be listed that it could do without.

use std::collections::BTreeMap;

use datafusion::sql::sqlparser::ast::ObjectName;
use silt_core::catalog::{Catalog, Table, View};
use silt_core::names::WrittenName;
use silt_core::{ColumnId, RelationName};

use super::dialect::{key_groups, row_in};
use super::query_of;
use super::tree::columns::NameLookup;
use super::tree::parse::parse_stored;
use super::tree::syntax::name_of;
use super::workarounds::grouping;

/// The tables whose keys the view needs.
pub(crate) fn needed_keys(view: &View, catalog: &Catalog) -> Vec<RelationName> {
    if !view.query.contains("GROUP BY") {
        return Vec::new();
    }
    #[expect(clippy::disallowed_methods, reason = "a view's text was checked when it was printed")]
    let parsed = parse_stored(&view.query).and_then(query_of);
    let Ok((mut query, _)) = parsed else { return Vec::new() };
    if grouping::spell_out(&mut query, true).is_err() {
        return Vec::new();
    }
    let bindings = view.bindings();
    let is_needed = |name: &&RelationName| {
        let Some(table) = catalog.table_named(*name).filter(|table| !table.schema.has_hidden_key()) else {
            return false;
        };
        let mut completed = query.clone();
        key_groups::spell_out(&mut completed, &OneTable { table, bindings: &bindings });
        completed != query
    };
    view.depends_on.iter().filter(is_needed).cloned().collect()
}

/// Knows the columns and the key of no other relation.
struct OneTable<'a> {
    table: &'a Table,
    bindings: &'a BTreeMap<WrittenName, RelationName>,
}

impl OneTable<'_> {
    fn columns(&self, name: &ObjectName, is_wanted: impl Fn(ColumnId) -> bool) -> Option<Vec<String>> {
        let parts = Vec::from_iter(name.0.iter().filter_map(|part| part.as_ident()).map(name_of));
        let meant = self.bindings.get(&WrittenName::from_parts(&parts).ok()?)?;
        let columns = self.table.schema.visible_columns().iter().filter(|column| is_wanted(column.id));
        (*meant == self.table.name).then(|| columns.map(|column| column.name.clone()).collect())
    }
}

impl NameLookup for OneTable<'_> {
    fn column_names(&self, name: &ObjectName) -> Option<Vec<String>> {
        self.columns(name, |_| true)
    }

    fn key_names(&self, name: &ObjectName) -> Option<Vec<String>> {
        self.columns(name, |id| self.table.schema.key.contains(&id))
    }

    fn is_aggregate(&self, name: &str) -> bool {
        row_in::names_aggregate(name)
    }

    fn is_scalar_function(&self, _: &str) -> bool {
        false
    }
}
