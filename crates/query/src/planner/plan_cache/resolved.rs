//! What the names in a statement meant when it was planned. Whatever is kept of that plan is valid while they mean the same.

use std::collections::BTreeMap;
use std::sync::Arc;

use silt_core::catalog::{Catalog, Relation, RolePolicies};
use silt_core::names::WrittenName;
use silt_core::{RelationName, Schema, TableId};
use silt_exec::settings::QuerySettings;

use crate::planner::relations::Named;
use crate::rights::RelationRead;

#[derive(Default)]
pub(super) struct ResolvedNames {
    /// The relation that each name in the statement's text meant.
    written: BTreeMap<WrittenName, RelationName>,
    /// Every table and view that it reads, those behind its views included.
    names: Vec<(RelationName, Relation)>,
    /// The columns that each of those tables had.
    schemas: Vec<(TableId, Arc<Schema>)>,
    /// The policies that each read of a table was given.
    policies: BTreeMap<RelationRead, Option<RolePolicies>>,
}

impl ResolvedNames {
    /// Returns `None` if a relation is not in the catalog.
    pub fn of(named: &Named, catalog: Option<&Catalog>) -> Option<Self> {
        let meaning = |name: &RelationName| Some((name.clone(), catalog?.names.get(name)?.clone()));
        let names: Vec<_> = named.all.iter().map(meaning).collect::<Option<_>>()?;
        let schemas = names.iter().filter_map(|(name, _)| catalog?.table_named(name));
        let schemas = schemas.map(|table| (table.id, table.schema.clone())).collect();
        Some(Self { written: named.directly.clone(), names, schemas, policies: named.policies.clone() })
    }

    /// A view that has been replaced lives on here.
    pub fn bytes_of_views(&self) -> usize {
        let text_bytes = |relation: &Relation| if let Relation::View(view) = relation { view.query.len() } else { 0 };
        self.names.iter().map(|(_, relation)| text_bytes(relation)).sum()
    }

    /// Whether they mean the same for a session with these settings, under this catalog.
    pub fn hold_in(&self, catalog: &Catalog, settings: &QuerySettings) -> bool {
        let find = |written| settings.search_path.find(catalog, settings.role, written);
        self.written.iter().all(|(written, meant)| find(written).is_ok_and(|found| found.as_ref() == Some(meant)))
            && self.names.iter().all(|(name, relation)| catalog.names.get(name) == Some(relation))
            && self.schemas.iter().all(|(id, schema)| catalog.tables.get(id).is_some_and(|it| it.schema == *schema))
            && self.policies.iter().all(|(read, policies)| {
                let table = catalog.table_named(&read.name);
                table.is_some_and(|table| catalog.policies_for(read.reader(settings.role, catalog), table) == *policies)
            })
    }
}
